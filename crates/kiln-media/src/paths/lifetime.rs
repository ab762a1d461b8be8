//! Starts and ends sources, and decides whether the end of one ends the call.

use std::time::Duration;

use kiln_protocol::ingest::controller_control::Kind as Control;
use kiln_protocol::ingest::{RefusalReason, Released, SourceKind};
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{CloseReason, SourceEnded};
use kiln_protocol::{FRAME_DURATION, Timestamp};

use super::owner::Condition;
use super::source::{Attachment, Phase, Source};
use super::{GatewayHealth, Gateways, Line, MediaPaths};
use crate::{Effect, Route};

/// How long the log waits for an unreachable gateway's frames: a 60 s partition, and a reconnection.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(65);
/// How often an unreachable source's gateway is checked for a restart.
pub(super) const RESTART_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_OPEN_SOURCE_COUNT: usize = 16;
/// A frame has 16 bits for its source, and the highest range of CSeq numbers is kept for a BYE.
const MAX_NUMBER: u32 = 60_000;

impl MediaPaths {
    /// Attaches a source, which is logged first if it is new. [`Effect::Accept`] follows.
    pub fn attach_source(
        &mut self,
        now: Timestamp,
        attachment: &Attachment,
        gateways: &impl Gateways,
        effects: &mut Vec<Effect>,
    ) -> Result<(), RefusalReason> {
        let index =
            match (self.sources.iter()).position(|source| source.matches_attachment(attachment)) {
                Some(index) => index,
                None => self.start_source(now, attachment, gateways, effects)?,
            };
        let source = &mut self.sources[index];
        if attachment.resume_counter < source.resume_counter {
            return Err(RefusalReason::Superseded);
        }
        if !source.is_gateway() && matches!(self.line, Line::Closed(_)) {
            return Err(RefusalReason::CallClosed);
        }
        if let Some(route) = source.route.replace(attachment.route) {
            effects.push(Effect::Release(
                route,
                Control::Released(Released { is_closed: false }),
            ));
        }
        if !source.identity.is_redundant && attachment.kind == SourceKind::Stream {
            source.kind = SourceKind::Stream;
        }
        (source.resume_counter, source.played) = (attachment.resume_counter, attachment.played);
        (source.is_accepted, source.announced) = (false, None);
        (self.merger).skip_acknowledged_frames(source.get_number(), attachment.acknowledged_count);
        let backlog_count = attachment.age_ms.unwrap_or(0) / FRAME_DURATION.as_millis() as u32;
        (self.merger).record_backlog(source.get_number(), backlog_count);
        if source.get_number() == self.ownership.source {
            self.ownership.record_attachment();
        }
        Ok(())
    }

    fn start_source(
        &mut self,
        now: Timestamp,
        attachment: &Attachment,
        gateways: &impl Gateways,
        effects: &mut Vec<Effect>,
    ) -> Result<usize, RefusalReason> {
        if attachment.source >= Some(self.next_number) {
            // A later controller has logged the source.
            return Err(RefusalReason::NotHosted);
        }
        let is_invitation_stale = attachment.kind == SourceKind::Invited
            && (self.ownership.candidate.is_some()
                || self.ownership.assess_owner(now, &self.sources, gateways) == Condition::Serving);
        match self.line {
            Line::Closed(_) => return Err(RefusalReason::CallClosed),
            Line::Closing => return Err(RefusalReason::Unavailable),
            Line::Open => {}
        }
        if attachment.source.is_some() || is_invitation_stale || self.next_number > MAX_NUMBER {
            return Err(RefusalReason::Superseded);
        }
        // Copies must leave room for an owner.
        let limit = MAX_OPEN_SOURCE_COUNT >> u32::from(attachment.kind == SourceKind::Redundant);
        if self.sources.len() >= limit {
            return Err(RefusalReason::Unavailable);
        }
        let mut source = Source::new(attachment.build_record(self.next_number));
        self.next_number += 1;
        (self.merger).add_source(&source.identity);
        source.start_record_count =
            (self.merger).append_record(Kind::SourceStarted(source.identity.clone()), effects);
        self.sources.push(source);
        Ok(self.sources.len() - 1)
    }

    /// Records that the routes which satisfy `is_lost` no longer exist.
    pub fn detach_routes(&mut self, is_lost: impl Fn(Route) -> bool) {
        for source in &mut self.sources {
            source.route.take_if(|route| is_lost(*route));
        }
        self.feed_route.take_if(|route| is_lost(*route));
    }

    /// Ends the source on `route` after `frame_count` frames. With a `reason`, the call ends too
    /// unless the carrier has left that source.
    pub fn end_source(&mut self, route: Route, frame_count: u32, reason: Option<CloseReason>) {
        // A carrier also rejects a re-INVITE as unknown while a slow gateway has yet to answer the call.
        let is_unanswered = self.merger.get_mark().frame_count == 0
            && self.get_feed_route().is_some_and(|other| other != route);
        let reason = reason.filter(|reason| *reason != CloseReason::Lost || !is_unanswered);
        let source = (self.sources.iter_mut()).find(|source| source.route == Some(route));
        if let Some(source) = source.filter(|source| !source.has_ended()) {
            source.phase = Phase::Ending {
                frame_count,
                reason,
            };
        }
    }

    /// Returns whether the call continues without `source`, whose gateway is unreachable. Only its
    /// return, a restart or a timeout changes that.
    pub(super) fn is_abandoned(&self, source: &Source) -> bool {
        source.overdue_since.is_some()
            && (source.phase, self.line) == (Phase::Open, Line::Open)
            && ![self.ownership.source, self.merger.get_feed()].contains(&source.get_number())
    }

    /// Returns the route of source `number` if the carrier has left it, and its frames may wait for some seconds.
    pub fn find_retired_route(&self, now: Timestamp, number: u32) -> Option<Route> {
        let source = (self.sources.iter()).find(|source| source.get_number() == number)?;
        let has_time = (source.overdue_since).is_none_or(|time| now - time < SOURCE_TIMEOUT / 2);
        let is_serving = [self.ownership.source, self.merger.get_feed()].contains(&number);
        (source.route).filter(|_| has_time && !is_serving && self.is_retired(source))
    }

    /// Returns whether the failure of client `client_index` needs no further decision in this call.
    pub fn has_left_client(&self, client_index: u32) -> bool {
        (self.sources.iter())
            .filter(|source| (source.route).is_some_and(|route| route.client_index == client_index))
            .all(|source| self.is_abandoned(source))
    }

    /// Merges the pending frames, and ends the sources that are complete or have failed for good.
    pub(super) fn advance_sources(
        &mut self,
        now: Timestamp,
        gateways: &impl Gateways,
        effects: &mut Vec<Effect>,
    ) {
        let mut finished_indexes = Vec::new();
        for (index, source) in self
            .sources
            .iter_mut()
            .enumerate()
            .filter(|(_, source)| !source.has_ended())
        {
            let number = source.get_number();
            let is_reachable = (source.route)
                .is_some_and(|route| gateways.get_health(route) != GatewayHealth::Down);
            let is_overdue =
                !is_reachable || self.line != Line::Open || source.phase != Phase::Open;
            source.overdue_since = is_overdue.then(|| source.overdue_since.unwrap_or(now));
            let is_complete = matches!(source.phase, Phase::Ending { frame_count, .. }
                if frame_count <= self.merger.count_frames(number).0);
            let has_failed = (source.overdue_since)
                .is_some_and(|time| now - time >= SOURCE_TIMEOUT)
                || !is_reachable && gateways.has_restarted(&source.identity);
            self.merger
                .set_delivering(number, is_reachable && !is_complete);
            finished_indexes.extend((is_complete || has_failed).then_some((index, is_complete)));
        }
        self.merger.advance(now, effects);
        let is_awaited = |source: &Source| {
            source.overdue_since.is_some() && !source.has_ended() && !self.is_abandoned(source)
        };
        if self.sources.iter().any(is_awaited) {
            self.deadline = self.deadline.min(now + RESTART_CHECK_INTERVAL);
        }
        for (index, is_complete) in finished_indexes {
            let source = &self.sources[index];
            let number = source.get_number();
            if self.merger.has_pending_frames(number) {
                continue;
            }
            if let Phase::Ending {
                reason: Some(reason),
                ..
            } = source.phase
                && self.can_close_line(now, source, reason, gateways)
            {
                effects.push(Effect::CloseLine(reason));
                self.close_line(None);
            }
            if is_complete {
                self.merger.complete_source(number);
            }
            let mut record_count = 0;
            if self.sources[index].is_gateway() || self.line == Line::Open {
                let ended = SourceEnded {
                    source: number,
                    is_complete,
                };
                record_count = self.merger.append_record(Kind::SourceEnded(ended), effects);
            }
            self.sources[index].phase = Phase::Ended { record_count };
        }
    }

    /// Only the carrier or the owner ends a call. A gateway that the carrier has left sees a stopped
    /// stream or a timeout, which is not the call's end.
    fn can_close_line(
        &self,
        now: Timestamp,
        source: &Source,
        reason: CloseReason,
        gateways: &impl Gateways,
    ) -> bool {
        let has_successor = (self.sources.iter()).any(|other| {
            self.is_newer_stream(other)
                && other.get_number() > source.get_number()
                && !other.has_ended()
        });
        let is_entitled = match reason {
            _ if source.get_number() == self.ownership.source => true,
            CloseReason::Lost | CloseReason::PlatformFailure => {
                self.is_newer_stream(source)
                    && self.ownership.assess_owner(now, &self.sources, gateways)
                        == Condition::Failed
            }
            _ => source.kind != SourceKind::Redundant && !self.is_retired(source),
        };
        self.line == Line::Open && is_entitled && !has_successor
    }
}
