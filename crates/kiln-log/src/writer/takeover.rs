//! Takeover, in three rounds.
//!
//! 1. **Probe** a quorum for the call's origin, term and client claim. It changes nothing, so a
//!    wrong token, a stale resume or a false orphan report does not disturb the owner.
//! 2. **Fence** a quorum with a higher term, and choose the best log among the replies.
//! 3. **Start** the term on a quorum, while reading the records from the replica with the best log.
//!    A replica that lacks part of that log copies it from a peer.

use std::time::Duration;

use kiln_protocol::frame::CallerFrame;
use kiln_protocol::{CallId, Timestamp};
use zerocopy::FromBytes;

use super::replication::Stall;
use super::tail::Tail;
use super::{Call, CallHandle, CallKey, Claim, TakeoverError, Writer, WriterEvent, find_call};
use crate::incarnation::{Origin, hash_token};
use crate::run::TermStart;
use crate::wire::{Body, ClientClaim, Fence, FenceOutcome, FenceReply, LogVersion, ReadReply};
use crate::{ProtocolError, REPLICA_COUNT};

/// The adoption of an orphan waits for the third replica, which may know of a writer, until that has
/// left a request unanswered for this long.
const ORPHAN_PROBE_TIMEOUT: Duration = Duration::from_millis(200);
/// A term that has not started by then is abandoned, because the best log may be unreachable.
const START_TIMEOUT: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Probe,
    Fence {
        term: u32,
        claim: Option<ClientClaim>,
    },
    Start {
        source_slot: usize,
    },
}

/// The state of the current round's request to one replica.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reply {
    NotRequested,
    Awaited,
    Unknown,
    Probed,
    Granted(LogVersion),
}

pub(super) struct Takeover {
    call_id: CallId,
    claim: Claim,
    token_hash: Option<[u8; 32]>,
    deadline: Timestamp,
    phase: Phase,
    phase_deadline: Timestamp,
    replies: [Reply; REPLICA_COUNT],
    origin: Option<Origin>,
    highest_term: u32,
    /// The shortest idle time among the replicas that granted a term.
    idle_duration: Duration,
    pub adopted_log: Option<ReadReply>,
}

impl Takeover {
    pub fn discard_reply(&mut self, slot: usize) {
        self.replies[slot] = Reply::NotRequested;
        if self.phase == (Phase::Start { source_slot: slot }) {
            self.phase_deadline = Timestamp::ZERO;
        }
    }

    /// Checks the claim against what a replica knows of the call.
    fn check_claim(&self, origin: &Origin, reply: &FenceReply) -> Result<(), TakeoverError> {
        match self.claim {
            _ if self
                .token_hash
                .is_some_and(|hash| hash != origin.token_hash) =>
            {
                Err(TakeoverError::InvalidToken)
            }
            Claim::Resume {
                leg,
                resume_counter,
                ..
            } if (ClientClaim {
                leg,
                resume_counter,
            }) < reply.claim =>
            {
                Err(TakeoverError::StaleClaim)
            }
            Claim::Orphan if reply.has_active_writer => Err(TakeoverError::NotOrphaned),
            _ => Ok(()),
        }
    }

    fn build_fence_phase(&mut self) -> Phase {
        let claim = match self.claim {
            Claim::Resume {
                leg,
                resume_counter,
                ..
            } => Some(ClientClaim {
                leg,
                resume_counter,
            }),
            Claim::Orphan => None,
        };
        self.highest_term = self.highest_term.saturating_add(1);
        Phase::Fence {
            term: self.highest_term,
            claim,
        }
    }
}

impl Writer {
    /// Starts a takeover, which ends in [`WriterEvent::TakenOver`] or
    /// [`WriterEvent::TakeoverFailed`]. If this writer owns the call, its older handle is fenced.
    pub fn take_over(&mut self, call_id: CallId, claim: Claim, now: Timestamp) -> CallHandle {
        let token_hash = match &claim {
            Claim::Resume { token, .. } => Some(hash_token(token)),
            Claim::Orphan => None,
        };
        let takeover = Takeover {
            call_id,
            claim,
            token_hash,
            deadline: now + Duration::from_millis(self.settings.takeover_timeout_ms),
            phase: Phase::Probe,
            phase_deadline: now + ORPHAN_PROBE_TIMEOUT,
            replies: [Reply::NotRequested; REPLICA_COUNT],
            origin: None,
            highest_term: super::FIRST_TERM,
            idle_duration: Duration::MAX,
            adopted_log: None,
        };
        let call = self.insert_call(call_id);
        call.takeover = Some(Box::new(takeover));
        let key = call.key;
        self.send_fences(key);
        key.handle
    }

    /// Tells the connected replicas to refuse the resumes of clients below `leg`. This only spares
    /// the call a needless takeover, so it is not retried.
    pub fn raise_claim(&mut self, handle: CallHandle, call_id: CallId, leg: u32) {
        let call = &self.calls[handle.index()];
        let fence = Fence {
            request_id: call.key.to_request_id(),
            call_id,
            claim: Some(ClientClaim {
                leg,
                resume_counter: 0,
            }),
            ..Default::default()
        };
        let links = &self.groups[usize::from(call.group_index)].links;
        for link in links.iter().flatten() {
            self.outbox.send_control(link, Body::Fence(fence.clone()));
        }
    }

    pub(super) fn handle_fence_reply(
        &mut self,
        slot: usize,
        reply: FenceReply,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let key = CallKey::from_request_id(reply.request_id);
        let Some(Call {
            takeover: Some(takeover),
            group_index,
            ..
        }) = find_call(&mut self.calls, key)
        else {
            return Ok(());
        };
        let link = self.groups[usize::from(*group_index)].links[slot].as_ref();
        if link.and_then(|link| link.incarnation_digest) != Some(reply.incarnation_digest) {
            return Err(ProtocolError::OutOfOrder);
        }
        if !reply.origin.is_empty() {
            let origin = Origin::parse(&reply.origin)?;
            if let Err(error) = takeover.check_claim(&origin, &reply) {
                self.fail_takeover(key, error);
                return Ok(());
            }
            takeover.origin = Some(origin);
            takeover.highest_term = takeover.highest_term.max(reply.promised_term);
        }
        takeover.replies[slot] = match (reply.outcome(), takeover.phase) {
            (FenceOutcome::Closed, _) => {
                self.fail_takeover(key, TakeoverError::Closed);
                return Ok(());
            }
            (FenceOutcome::Unknown, Phase::Probe) => Reply::Unknown,
            (_, Phase::Probe) => Reply::Probed,
            (FenceOutcome::Granted, _) => {
                takeover.idle_duration =
                    Duration::from_millis(reply.idle_ms.into()).min(takeover.idle_duration);
                Reply::Granted(reply.version)
            }
            // The replica has begun to recover the call; the next tick asks again.
            (FenceOutcome::Recovering | FenceOutcome::Unknown, _) => Reply::NotRequested,
            (FenceOutcome::NotGranted, _) => {
                // Unless the other replicas grant the term first, the next tick starts again.
                takeover.phase_deadline = now;
                return Ok(());
            }
        };
        self.advance_takeover(key, now);
        Ok(())
    }

    pub(super) fn handle_takeover_tick(&mut self, key: CallKey, now: Timestamp) {
        let Some(Call {
            takeover: Some(takeover),
            tail,
            read,
            ..
        }) = find_call(&mut self.calls, key)
        else {
            return;
        };
        // A started term that waits for its turn to read has its quorum.
        if read.as_ref().is_some_and(|read| !read.is_sent())
            && (tail.as_ref()).is_some_and(|tail| tail.committed_count().is_some())
            && takeover.phase_deadline > now
        {
            takeover.phase_deadline = now + START_TIMEOUT;
            takeover.deadline = takeover.deadline.max(takeover.phase_deadline);
        }
        if now >= takeover.deadline {
            self.fail_takeover(key, TakeoverError::Unavailable);
        } else if takeover.phase != Phase::Probe && now >= takeover.phase_deadline {
            self.restart_takeover(key, now);
        } else {
            self.send_fences(key);
            self.advance_takeover(key, now);
        }
    }

    /// Enters the next round if the replies allow it.
    pub(super) fn advance_takeover(&mut self, key: CallKey, now: Timestamp) {
        let Some(Call {
            takeover: Some(takeover),
            group_index,
            ..
        }) = find_call(&mut self.calls, key)
        else {
            return;
        };
        let replies = takeover.replies;
        let probe_count = replies
            .iter()
            .filter(|reply| matches!(reply, Reply::Probed | Reply::Unknown))
            .count();
        match (takeover.phase, takeover.origin) {
            (Phase::Probe, _) if replies == [Reply::Unknown; REPLICA_COUNT] => {
                self.fail_takeover(key, TakeoverError::NotFound);
            }
            (Phase::Probe, Some(_)) => {
                let links = &self.groups[usize::from(*group_index)].links;
                let awaits_all = matches!(takeover.claim, Claim::Orphan)
                    && replies.iter().zip(links).any(|(reply, link)| {
                        *reply == Reply::Awaited
                            && link.as_ref().is_some_and(|link| {
                                link.has_answered_through(now - ORPHAN_PROBE_TIMEOUT)
                            })
                    })
                    && now < takeover.phase_deadline;
                if probe_count == REPLICA_COUNT || (probe_count > REPLICA_COUNT / 2 && !awaits_all)
                {
                    let phase = takeover.build_fence_phase();
                    self.enter_phase(key, phase, Timestamp::MAX);
                }
            }
            (Phase::Fence { term, .. }, Some(origin)) => {
                // Among equal logs the handle selects the source, which spreads the reads.
                let rank_slot = |slot: usize| (slot + key.handle.index()) % REPLICA_COUNT;
                let best_log = self.groups[usize::from(*group_index)]
                    .iter_quorums()
                    .find_map(|(first, second)| {
                        let (Reply::Granted(first_version), Reply::Granted(second_version)) =
                            (replies[first], replies[second])
                        else {
                            return None;
                        };
                        Some((first_version, rank_slot(first), first).max((
                            second_version,
                            rank_slot(second),
                            second,
                        )))
                    });
                if let Some((version, _, source_slot)) = best_log {
                    let queue_delay =
                        self.groups[usize::from(*group_index)].compute_queue_delay(now);
                    let term_start = TermStart {
                        origin,
                        base_term: version.last_term,
                    };
                    let tail = Tail::new(takeover.call_id, term, term_start, version.entry_count);
                    let key = self.enter_phase(
                        key,
                        Phase::Start { source_slot },
                        now + START_TIMEOUT + queue_delay * 2,
                    );
                    self.calls[key.handle.index()].tail = Some(tail);
                    self.urgent_calls.push(key);
                    self.start_read(key, None, source_slot);
                }
            }
            _ => {}
        }
    }

    /// Reports the takeover once the term has started and the records are read.
    pub(super) fn finish_takeover(&mut self, key: CallKey) {
        let call = &mut self.calls[key.handle.index()];
        let (Some(takeover), Some(tail)) = (&mut call.takeover, &mut call.tail) else {
            return;
        };
        let Some(log) = takeover
            .adopted_log
            .take_if(|_| tail.committed_count().is_some())
        else {
            return;
        };
        tail.replay_start = log.replay_start;
        tail.base_record_count = log.omitted_record_count() + log.records.len() as u32;

        let (handle, length) = (key.handle, tail.base_length());
        let event = if log.is_closed {
            // Tells the replicas that the close is committed.
            let group = &mut self.groups[usize::from(call.group_index)];
            tail.encode_unsent(key, &mut group.batch, tail.sent_at);
            self.urgent_calls.push(key);
            call.tail = None;
            WriterEvent::TakeoverFailed {
                handle,
                error: TakeoverError::Closed,
            }
        } else {
            WriterEvent::TakenOver {
                handle,
                term: tail.term,
                length,
                last_frame: CallerFrame::read_from_suffix(&log.frames)
                    .ok()
                    .map(|(_, frame)| frame),
                records: log.records,
                idle_duration: takeover.idle_duration,
            }
        };
        call.adopted_frame_count = length.frame_count;
        call.adopted_frames = log.frames;
        call.takeover = None;
        self.emit_event(key, event);
    }

    pub(super) fn restart_takeover(&mut self, key: CallKey, now: Timestamp) {
        self.outbox.statistics.takeover_retries += 1;
        self.enter_phase(key, Phase::Probe, now + ORPHAN_PROBE_TIMEOUT);
    }

    /// Starts a round under a new key, which it returns.
    fn enter_phase(&mut self, key: CallKey, phase: Phase, phase_deadline: Timestamp) -> CallKey {
        let key = self.allocate_key(key.handle);
        let call = &mut self.calls[key.handle.index()];
        call.key = key;
        call.tail = None;
        call.read = None;
        call.stall = Stall::default();
        if let Some(takeover) = &mut call.takeover {
            takeover.phase = phase;
            takeover.phase_deadline = phase_deadline;
            takeover.replies = [Reply::NotRequested; REPLICA_COUNT];
            takeover.adopted_log = None;
        }
        self.send_fences(key);
        key
    }

    /// Sends the current round's probe or fence to the connected replicas that lack it.
    fn send_fences(&mut self, key: CallKey) {
        let call = &mut self.calls[key.handle.index()];
        let Some(takeover) = &mut call.takeover else {
            return;
        };
        let mut fence = Fence {
            request_id: key.to_request_id(),
            call_id: takeover.call_id,
            ..Default::default()
        };
        match (takeover.phase, &takeover.origin) {
            (Phase::Probe, _) => {}
            (Phase::Fence { term, claim }, Some(origin)) => {
                fence.term = term;
                fence.claim = claim;
                fence.origin = origin.encode();
            }
            _ => return,
        }
        let links = &self.groups[usize::from(call.group_index)].links;
        for (link, reply) in links.iter().zip(&mut takeover.replies) {
            if let (Some(link), Reply::NotRequested) = (link, *reply) {
                *reply = Reply::Awaited;
                self.outbox.send_control(link, Body::Fence(fence.clone()));
            }
        }
    }

    pub(super) fn fail_takeover(&mut self, key: CallKey, error: TakeoverError) {
        let call = &mut self.calls[key.handle.index()];
        call.takeover = None;
        call.tail = None;
        call.read = None;
        self.emit_event(
            key,
            WriterEvent::TakeoverFailed {
                handle: key.handle,
                error,
            },
        );
    }
}
