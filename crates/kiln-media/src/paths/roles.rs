//! Tells each source's client what the durable records say about that source.

use kiln_protocol::ingest::controller_control::Kind as Control;
use kiln_protocol::ingest::{
    RefusalReason, Refused, Released, SourceKind, SourceRole, SourceState,
};

use super::source::{Phase, Source};
use super::{GatewayHealth, Gateways, Line, MediaPaths};
use crate::Effect;

impl MediaPaths {
    /// Answers, updates and releases the sources, as far as the records behind that are durable.
    pub(super) fn announce_states(&mut self, gateways: &impl Gateways, effects: &mut Vec<Effect>) {
        let durable_count = self.durable.record_count;
        let is_closed = matches!(self.line, Line::Closed(_));
        self.sources.retain(|source| {
            let has_ended = match source.phase {
                Phase::Ended { record_count } => record_count <= durable_count,
                _ => false,
            };
            let is_released =
                is_closed && !source.is_gateway() || self.line != Line::Closing && has_ended;
            let terminal = match is_closed {
                true => Control::Released(Released { is_closed }),
                false => Control::Refused(Refused {
                    reason: RefusalReason::Superseded.into(),
                }),
            };
            effects.extend(
                (source.route.filter(|_| is_released))
                    .map(|route| Effect::Release(route, terminal)),
            );
            if is_released {
                self.merger.remove_source(source.get_number());
            }
            !is_released
        });
        for index in 0..self.sources.len() {
            let mut state = self.compute_state(&self.sources[index]);
            state.has_copy = (state.owner_number.is_some()
                && self.has_copy(&self.sources[index], gateways))
            .then_some(true);
            let source = &mut self.sources[index];
            let Some(route) = source
                .route
                .filter(|_| source.start_record_count <= durable_count)
            else {
                continue;
            };
            if source.has_ended() {
                continue;
            }
            if !std::mem::replace(&mut source.is_accepted, true) {
                let source = source.get_number();
                let (_, next_sequence) = self.merger.count_frames(source);
                effects.push(Effect::Accept {
                    route,
                    source,
                    next_sequence,
                });
            }
            if self.ownership.record_count <= durable_count
                && source.announced.as_ref() != Some(&state)
            {
                source.announced = Some(state.clone());
                effects.push(Effect::Announce(route, state));
            }
        }
    }

    pub(super) fn compute_state(&self, source: &Source) -> SourceState {
        let mut state = SourceState::default();
        if source.get_number() == self.ownership.source {
            state.set_role(SourceRole::Owner);
            state.owner_number = Some(self.ownership.number);
        } else if self.is_retired(source) {
            state.set_role(SourceRole::Retired);
        }
        if let Line::Closed(reason) = self.line {
            state.set_close_reason(reason);
        }
        state
    }

    /// Returns whether a healthy gateway other than that of `owner` has a redundant source.
    fn has_copy(&self, owner: &Source, gateways: &impl Gateways) -> bool {
        let owner_index = owner.route.map(|route| route.client_index);
        let copies = (self.sources.iter())
            .filter(|copy| copy.kind == SourceKind::Redundant && !copy.has_ended());
        copies.filter_map(|copy| copy.route).any(|route| {
            Some(route.client_index) != owner_index
                && gateways.get_health(route) == GatewayHealth::Healthy
        })
    }

    /// Returns whether the carrier has left `source` for the owner, or will never move to it.
    pub(super) fn is_retired(&self, source: &Source) -> bool {
        let (number, ownership) = (source.get_number(), &self.ownership);
        match source.kind {
            SourceKind::Redundant => false,
            SourceKind::Invited if number > ownership.number => ownership.candidate != Some(number),
            // The frames of a returning owner do not show that the carrier has moved back to it.
            _ if ownership.number > ownership.source => false,
            _ => {
                number < self.played_source
                    || number < ownership.source && self.merger.count_frames(ownership.source).0 > 0
            }
        }
    }
}
