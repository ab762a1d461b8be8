//! Replaces the owner of playout and signalling, once the previous one can no longer play.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::frame::PLAYOUT_LEASE;
use kiln_protocol::ingest::SourceKind;
use kiln_protocol::record::OwnerChanged;
use kiln_protocol::record::record::Kind;

use super::source::{Phase, Source};
use super::{GatewayHealth, Gateways};
use crate::{Effect, Merger};

/// The client's lease, with a margin for the rates of the two clocks.
const LEASE_WAIT: Duration = PLAYOUT_LEASE.saturating_add(Duration::from_millis(50));
/// An owner that has only lost its connection resumes the call within this time.
const RESUME_WAIT: Duration = Duration::from_millis(25);
/// An owner that has not fed the log for this long is replaced. It allows two SIP retransmissions.
const AUDIO_TIMEOUT: Duration = Duration::from_secs(2);
/// After that, a third gateway has this long before the call returns to a former owner. The carrier
/// may yet accept the re-INVITE, and only a new source's audio is certain to follow that owner's.
const RETURN_DELAY: Duration = Duration::from_secs(1);
/// The interval after the first invitation. It doubles three times.
const INVITATION_INTERVAL: Duration = Duration::from_millis(500);

/// The time that a gateway gets to report that it has a call without frames under another id.
const DUPLICATE_CHECK_TIME: Duration = Duration::from_millis(150);
/// The least time between two requests to redirect a call.
pub(super) const REDIRECT_INTERVAL: Duration = Duration::from_millis(2500);
/// How long after an invitation the redirect that it causes may stop a stream. The timeout of the
/// gateway's request does not cancel it at the carrier.
pub(super) const REDIRECT_TIMEOUT: Duration = Duration::from_secs(60);

/// Whether the call needs another owner.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Condition {
    Serving,
    /// The owner serves the call, but its gateway is draining or slow.
    Leaving {
        may_interrupt: bool,
    },
    Failed,
}

#[derive(Clone, Debug, PartialEq, Hash)]
#[repr(C)]
pub(super) struct Ownership {
    /// Until this time the owner may play the audio of this controller.
    pub silent_at: Timestamp,
    pub number: u32,
    pub source: u32,
    /// The owner's record is durable once this many records are.
    pub record_count: u32,
    /// The next owner. No audio is sent while there is one.
    pub candidate: Option<u32>,
    /// Until this time the owner may play the audio of an earlier controller.
    lease_ends_at: Timestamp,
    /// Since when another source has fed the log.
    unheard_since: Option<Timestamp>,
    next_invitation_at: Option<Timestamp>,
    invitation_count: u32,
    /// Those of them that preceded the owner's failure, which must not delay its replacement.
    planned_invitation_count: u32,
    /// The owner was asked to close its stream, or that timed out. The carrier may not see its end.
    pub may_keep_ended_stream: bool,
    /// The `record_count` of the `OwnerSuspected` that the due invitation waits for.
    suspicion_record_count: Option<u32>,
    /// When a gateway was last told to have the carrier redirect the call.
    pub redirect_requested_at: Option<Timestamp>,
    /// When a gateway first reported that the present move waits for the carrier.
    pub deferred_since: Option<Timestamp>,
}

impl Ownership {
    pub fn new(now: Timestamp) -> Self {
        Self {
            silent_at: Timestamp::ZERO,
            number: 0,
            source: 0,
            record_count: 0,
            candidate: None,
            lease_ends_at: now + LEASE_WAIT,
            unheard_since: None,
            next_invitation_at: None,
            invitation_count: 0,
            planned_invitation_count: 0,
            may_keep_ended_stream: false,
            suspicion_record_count: None,
            redirect_requested_at: None,
            deferred_since: None,
        }
    }

    /// Returns whether a redirect was requested in the `period` before `now`.
    pub fn has_requested_redirect(&self, now: Timestamp, period: Duration) -> bool {
        (self.redirect_requested_at).is_some_and(|time| now - time < period)
    }

    /// Returns whether a working gateway has a source that is newer than the owner's.
    pub fn has_successor(&self, sources: &[Source], gateways: &impl Gateways) -> bool {
        sources.iter().any(|source| {
            source.kind != SourceKind::Redundant
                && source.get_number() > self.source
                && (source.route)
                    .is_some_and(|route| gateways.get_health(route) != GatewayHealth::Down)
        })
    }

    /// Restarts the time in which the owner must feed the log.
    pub fn defer_audio_timeout(&mut self, now: Timestamp) {
        if let Some(unheard_since) = &mut self.unheard_since {
            *unheard_since = now;
            self.deferred_since.get_or_insert(now);
        }
    }

    pub fn shorten_lease_wait(&mut self, idle_duration: Duration) {
        self.lease_ends_at = self.lease_ends_at - idle_duration;
    }

    /// Records that the owner has left every earlier controller.
    pub fn record_attachment(&mut self) {
        self.lease_ends_at = Timestamp::ZERO;
    }

    /// Records whether the owner knows of its ownership and yet does not feed the log.
    pub fn set_unheard(&mut self, now: Timestamp, is_unheard: bool) {
        self.unheard_since = is_unheard.then(|| self.unheard_since.unwrap_or(now));
    }

    pub fn assess_owner(
        &self,
        now: Timestamp,
        sources: &[Source],
        gateways: &impl Gateways,
    ) -> Condition {
        let owner = sources
            .iter()
            .find(|source| source.get_number() == self.source);
        let route = owner.and_then(|owner| match owner.phase {
            Phase::Open
            | Phase::Ending {
                reason: Some(_), ..
            } => owner.route,
            Phase::Ending { reason: None, .. } | Phase::Ended { .. } => None,
        });
        match route.map(|route| gateways.get_health(route)) {
            _ if (self.unheard_since).is_some_and(|time| now - time >= AUDIO_TIMEOUT) => {
                Condition::Failed
            }
            None | Some(GatewayHealth::Down) => Condition::Failed,
            Some(GatewayHealth::Leaving { may_interrupt }) => Condition::Leaving { may_interrupt },
            Some(GatewayHealth::Healthy) => Condition::Serving,
        }
    }

    /// Chooses the candidate: the carrier's newest stream, or if the call needs another owner, a
    /// former owner that still feeds the log or else the invited gateway.
    pub fn update_candidate(
        &mut self,
        now: Timestamp,
        sources: &[Source],
        merger: &Merger,
        gateways: &impl Gateways,
    ) {
        let condition = self.assess_owner(now, sources, gateways);
        let may_return =
            self.assess_owner(now - RETURN_DELAY, sources, gateways) == Condition::Failed;
        let usable_sources = sources.iter().filter(|source| {
            source.phase == Phase::Open
                && source.kind != SourceKind::Redundant
                && source.get_number() != self.source
                && (source.route)
                    .is_some_and(|route| gateways.get_health(route) != GatewayHealth::Down)
        });
        let rank_source = |source: &Source| {
            let number = source.get_number();
            let priority = match source.kind {
                SourceKind::Stream if number > self.source => {
                    (merger.count_frames(number).0 > 0).then_some(2)
                }
                _ if merger.has_current_audio(number) => may_return.then_some(1),
                _ => (number > self.number && condition != Condition::Serving).then_some(0),
            };
            Some((priority?, number))
        };
        self.candidate = usable_sources
            .filter_map(rank_source)
            .max()
            .map(|(_, number)| number);
    }

    /// Logs the candidate as the owner if no other source can still play. Returns the next deadline.
    pub fn promote_candidate(
        &mut self,
        now: Timestamp,
        source: u32,
        sources: &[Source],
        next_number: &mut u32,
        merger: &mut Merger,
        effects: &mut Vec<Effect>,
    ) -> Timestamp {
        // A client stops playing before it ends its source.
        let is_open =
            |owner: &Source| owner.get_number() == self.source && owner.phase == Phase::Open;
        let silent_at = match sources.iter().any(is_open) {
            true => self.lease_ends_at.max(self.silent_at),
            false => self.lease_ends_at,
        };
        if now < silent_at {
            return silent_at;
        }
        // A client that has not learnt its owner number claims the log with its source's number.
        let number = if source > self.number {
            source
        } else {
            *next_number
        };
        *next_number = (*next_number).max(number + 1);
        (self.number, self.source) = (number, source);
        (self.candidate, self.unheard_since) = (None, None);
        self.record_count =
            merger.append_record(Kind::OwnerChanged(OwnerChanged { number, source }), effects);
        merger.set_owner(source, number);
        Timestamp::MAX
    }

    /// Returns when to invite a gateway, if the call needs another owner, or else when to check again.
    pub fn schedule_invitation(
        &mut self,
        now: Timestamp,
        condition: Condition,
        is_playing: bool,
        is_gateway_down: impl FnOnce() -> bool,
    ) -> Timestamp {
        match condition {
            Condition::Serving if is_playing => {
                (self.next_invitation_at, self.invitation_count) = (None, 0);
                (self.planned_invitation_count, self.deferred_since) = (0, None);
                self.may_keep_ended_stream = false;
                self.suspicion_record_count = None;
                return Timestamp::MAX;
            }
            Condition::Serving
            | Condition::Leaving {
                may_interrupt: false,
            } => {
                return (self.unheard_since).map_or(Timestamp::MAX, |time| time + AUDIO_TIMEOUT);
            }
            Condition::Leaving {
                may_interrupt: true,
            }
            | Condition::Failed => {}
        }
        if condition == Condition::Failed && self.planned_invitation_count == self.invitation_count
        {
            // A carrier's own redirect gets the time of the first two intervals.
            let latest = now + 3 * INVITATION_INTERVAL;
            self.next_invitation_at = self.next_invitation_at.map(|time| time.min(latest));
        }
        *(self.next_invitation_at)
            .get_or_insert_with(|| now + RESUME_WAIT * u32::from(!is_gateway_down()))
    }

    /// Sends the invitation that is due, and starts the backoff. Returns the next deadline.
    pub fn invite_gateway(
        &mut self,
        now: Timestamp,
        gateways: &impl Gateways,
        sources: &[Source],
        merger: &mut Merger,
        durable_record_count: u32,
        effects: &mut Vec<Effect>,
    ) -> Timestamp {
        let owner = sources
            .iter()
            .find(|source| source.get_number() == self.source);
        let condition = self.assess_owner(now, sources, gateways);
        self.may_keep_ended_stream |= condition != Condition::Failed;
        // A carrier redirects by itself if the owner's process has died or has closed the stream, and
        // another redirect would restart that one. But the end of the stream may not have reached it.
        let open_owner = owner.filter(|owner| owner.phase == Phase::Open);
        let is_live = open_owner.map(|owner| gateways.is_live(&owner.identity));
        let is_redirect_overdue =
            (self.may_keep_ended_stream || is_live == Some(None)) && self.invitation_count >= 2;
        let keeps_stream =
            is_live == Some(Some(false)) || open_owner.is_some_and(|owner| owner.route.is_some());
        // A log without a frame may belong to a retried webhook, whose caller is in another call.
        // From the fourth invitation on, each redirect directly follows a check for that.
        let has_frames = merger.get_mark().frame_count > 0;
        let is_last_check =
            !has_frames && self.invitation_count >= 3 && self.invitation_count % 2 == 1;
        let is_checked = has_frames || self.invitation_count >= 3 && !is_last_check;
        let is_owner_silent = condition == Condition::Failed
            && is_checked
            && gateways.may_need_redirect()
            && !self.has_requested_redirect(now, REDIRECT_INTERVAL)
            && !self.has_successor(sources, gateways)
            && (keeps_stream || is_redirect_overdue);
        if is_owner_silent {
            // The record shows that this controller still hosts the call, and warns its successor.
            let record_count = *self.suspicion_record_count.get_or_insert_with(|| {
                merger.append_record(Kind::OwnerSuspected(Default::default()), effects)
            });
            if durable_record_count < record_count {
                return Timestamp::MAX;
            }
            self.redirect_requested_at = Some(now);
        }
        let mut copies = sources
            .iter()
            .rev()
            .filter(|source| source.kind == SourceKind::Redundant);
        effects.push(Effect::InviteOwner {
            is_owner_silent,
            excluded: (sources.iter())
                .filter(|source| source.kind != SourceKind::Redundant)
                .filter_map(|source| source.route)
                .collect(),
            owner: owner.and_then(|owner| owner.route),
            standby: copies
                .find_map(|copy| copy.route)
                .filter(|_| self.invitation_count == 0),
            has_owner_failed: condition == Condition::Failed,
        });
        let attempt_count = match condition {
            Condition::Failed => {
                self.invitation_count - self.planned_invitation_count.saturating_sub(1)
            }
            _ => {
                self.planned_invitation_count = self.invitation_count + 1;
                self.invitation_count
            }
        };
        let interval = match is_last_check {
            true => DUPLICATE_CHECK_TIME,
            false => INVITATION_INTERVAL * (1 << attempt_count.min(3)),
        };
        self.invitation_count += 1;
        self.suspicion_record_count = None;
        *self.next_invitation_at.insert(now + interval)
    }
}
