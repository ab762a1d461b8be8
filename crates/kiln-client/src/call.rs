//! The client's state for one call.

use kiln_protocol::ingest::{Attach, EndCall, Open, Resume, SourceKind, Transfer, client_control};
use kiln_protocol::{FRAME_DURATION, Timestamp, prefetch_bytes};
use smallvec::SmallVec;

use crate::gaps::GapCause;
use crate::lease::Lease;
use crate::playout_queue::PlayoutQueue;
use crate::retention::{FrameQueue, Retention};
use crate::{CallCredentials, ClientMetrics};

/// A stream on a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Route {
    pub connection_index: usize,
    pub stream: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    /// The call has no stream, and makes its next attempt at `retry_at`.
    Backoff {
        retry_at: Timestamp,
    },
    /// An open or a resume is unanswered.
    Requested(Route),
    Attached(Route),
    /// The `Ended` event is queued.
    Ended,
}

pub(crate) enum Identity {
    /// Not yet admitted.
    New {
        open: Open,
        zone: u32,
    },
    Admitted(CallCredentials),
}

/// The fields up to `unacknowledged_frames` are those that every frame uses.
#[repr(C, align(64))]
pub(crate) struct Call {
    pub state: State,
    /// The start of the wait for progress, across all controllers tried.
    pub stalled_since: Timestamp,
    /// The start of the wait for an acknowledgement from the current controller that is in time for the lease.
    pub late_acks_since: Timestamp,
    pub lease: Lease,
    pub next_sequence: u32,
    /// The source's number. Absent until a controller has logged the source.
    pub leg: Option<u16>,
    /// The first frame that a shed call retains without sending it. The controls from there on wait too.
    pub withheld_from: Option<u32>,
    pub is_closing: bool,
    pub is_playout_stopped: bool,
    /// The call is in the playout timer.
    pub is_scheduled: bool,
    /// No frame has been acknowledged since the call left a controller.
    pub is_failing_over: bool,
    /// Controls to resend after a resume, each with the sequence number of the following frame.
    /// The acknowledgement of that frame shows that the control was handled.
    pub unacknowledged_controls: Vec<(u32, client_control::Kind)>,
    /// Since when the fence has held the next agent frame, on the link monitor's clock.
    pub held_since: Option<Timestamp>,
    /// Why the next agent frame is late, if it was queued in time.
    pub gap_cause: Option<GapCause>,
    pub playout: PlayoutQueue,
    pub unacknowledged_frames: FrameQueue,
    pub identity: Identity,
    /// Present while the source is the owner, as far as this client knows. Only the owner moves the call.
    pub owner_number: Option<u32>,
    pub source_kind: SourceKind,
    pub source_key: u64,
    /// The connection that the latest `RequestRelease` was sent for a move to.
    pub rebalance_target: Option<usize>,
    /// The stream that the call left last.
    pub detached_route: Option<Route>,
    /// Connections that failed since the last backoff.
    pub tried_connections: SmallVec<[usize; 2]>,
    pub resume_counter: u32,
    /// From the latest `EndCall`.
    pub turn_end_clock_us: Option<u64>,
    /// From the latest `EndCall`.
    pub transfer: Option<Box<Transfer>>,
}

impl Call {
    pub fn new(now: Timestamp, identity: Identity) -> Self {
        Self {
            state: State::Backoff { retry_at: now },
            owner_number: matches!(identity, Identity::New { .. }).then_some(0),
            leg: matches!(identity, Identity::New { .. }).then_some(0),
            identity,
            source_kind: SourceKind::Stream,
            source_key: 0,
            next_sequence: 0,
            unacknowledged_frames: FrameQueue::default(),
            unacknowledged_controls: Vec::new(),
            withheld_from: None,
            is_closing: false,
            is_playout_stopped: false,
            rebalance_target: None,
            detached_route: None,
            is_scheduled: false,
            held_since: None,
            gap_cause: None,
            playout: PlayoutQueue::default(),
            late_acks_since: now,
            stalled_since: now,
            lease: Lease::default(),
            tried_connections: SmallVec::new(),
            resume_counter: 0,
            turn_end_clock_us: None,
            transfer: None,
            is_failing_over: false,
        }
    }

    pub fn is_admitted(&self) -> bool {
        matches!(self.identity, Identity::Admitted(_))
    }

    /// Returns the bit of the call's log group in a `quorum_group_mask`, or every bit for a new call.
    pub fn get_group_mask(&self) -> u64 {
        match &self.identity {
            Identity::New { .. } => u64::MAX,
            Identity::Admitted(credentials) => {
                1u64.rotate_left(credentials.call_id.log_group().into())
            }
        }
    }

    /// Returns whether a close or its transfer's failure is in flight, so that `end_call` is a repeat.
    pub fn has_answered_end_request(&self, end_call: &EndCall) -> bool {
        let attempt = end_call.transfer.as_ref().map(|transfer| transfer.attempt);
        self.is_closing
            || self.unacknowledged_controls.iter().any(|(_, control)| {
                matches!(control, client_control::Kind::TransferFailed(failure)
                    if failure.attempt.is_none() || failure.attempt >= attempt)
            })
    }

    /// Returns whether a frame or a close is unacknowledged.
    #[inline]
    pub fn has_pending_input(&self) -> bool {
        self.is_closing || !self.unacknowledged_frames.is_empty()
    }

    /// Returns whether the call expects a message from a controller.
    #[inline]
    pub fn is_waiting(&self) -> bool {
        match self.state {
            State::Attached(_) => self.has_pending_input() && self.withheld_from.is_none(),
            State::Backoff { .. } | State::Requested(_) => true,
            State::Ended => false,
        }
    }

    #[inline]
    pub fn restart_timers(&mut self, now: Timestamp) {
        self.late_acks_since = now;
        self.stalled_since = now;
    }

    /// Prefetches the fields that every frame uses.
    #[inline]
    pub fn prefetch_header(&self) {
        prefetch_bytes(
            self,
            std::mem::offset_of!(Self, unacknowledged_frames) + FrameQueue::HEADER_BYTES,
        );
    }

    /// Builds the open or the resume for the next attempt.
    pub fn build_request(&mut self) -> client_control::Kind {
        match &self.identity {
            Identity::New { open, .. } => client_control::Kind::Open(open.clone()),
            Identity::Admitted(credentials) => {
                let attach = Attach {
                    kind: self.source_kind.into(),
                    source_key: self.source_key,
                    age_ms: Some((FRAME_DURATION * self.next_sequence).as_millis() as u32),
                    may_adopt: self.resume_counter > 0 && self.tried_connections.is_empty(),
                };
                self.resume_counter += 1;
                client_control::Kind::Resume(Resume {
                    call_id: credentials.call_id,
                    resume_token: credentials.resume_token.clone(),
                    leg: self.leg.map(u32::from),
                    resume_counter: self.resume_counter,
                    owner_number: self.owner_number,
                    attach: self.owner_number.is_none().then_some(attach),
                    acknowledged_count: Some(
                        self.next_sequence - self.unacknowledged_frames.len() as u32,
                    ),
                    played_epoch: self.playout.played_epoch,
                    played_frame_count: self.playout.played_frame_count,
                    ..Default::default()
                })
            }
        }
    }

    /// Discards the frames below `next_sequence`. Returns whether there were any.
    #[inline]
    pub fn acknowledge_frames(
        &mut self,
        now: Timestamp,
        next_sequence: u32,
        retention: &mut Retention,
        metrics: &mut ClientMetrics,
    ) -> bool {
        let remaining_count = (self.next_sequence - next_sequence) as usize;
        if self.unacknowledged_frames.len() <= remaining_count {
            return false;
        }
        while self.unacknowledged_frames.len() > remaining_count
            && let Some(received_at) = retention.pop_frame(&mut self.unacknowledged_frames)
        {
            self.lease.extend_from(received_at);
            let wait = now - received_at;
            metrics.frame_ack.record(wait);
            if std::mem::take(&mut self.is_failing_over) {
                metrics.failover.record(wait);
            }
        }
        self.unacknowledged_controls
            .retain(|(sequence, _)| *sequence >= next_sequence);
        self.stalled_since = now;
        if self.lease.is_valid(now) {
            self.late_acks_since = now;
        }
        true
    }
}
