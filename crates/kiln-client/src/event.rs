//! What the client reports to its user.

use bytes::Bytes;
use kiln_protocol::ingest::SourceState;
use kiln_protocol::node::{Histogram, NodeStatus};
use kiln_protocol::record::CloseReason;
use kiln_protocol::{Audio, CallId, Epoch};

use crate::GapCounts;

/// Names a call in one client. It is reused only after [`ClientEvent::Ended`] has been polled.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallHandle(pub(crate) u32);

impl CallHandle {
    /// The inverse of [`Self::index`].
    #[inline]
    pub const fn from_index(index: usize) -> Self {
        Self(index as u32)
    }

    /// A dense index, suitable for a vector of per-call state.
    #[inline]
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

/// What a client needs to resume a call.
#[derive(Clone, PartialEq, Eq)]
pub struct CallCredentials {
    /// The call's id.
    pub call_id: CallId,
    /// The secret that the controller issued at the open.
    pub resume_token: Bytes,
}

impl std::fmt::Debug for CallCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "CallCredentials({})", self.call_id)
    }
}

/// A controller's request that this gateway become the owner of a call.
#[derive(Clone, Debug, PartialEq)]
pub struct Invitation {
    /// The call.
    pub credentials: CallCredentials,
    /// The latest logged carrier state.
    pub carrier_state: Bytes,
    /// The owner has not answered, so a carrier that moves only by a redirect must be told to.
    pub is_owner_silent: bool,
    /// The owner still serves the call, so only a gateway with room should accept.
    pub is_optional: bool,
    /// Do not accept: every gateway gets this call, which never had audio, to check for a duplicate.
    pub is_duplicate_check: bool,
    /// The owner works but hears no carrier.
    pub is_carrier_unheard: bool,
    /// Orders the requests to a carrier that limits them.
    pub cause: kiln_protocol::ingest::MoveCause,
    pub(crate) connection_index: usize,
}

/// An output of [`crate::Client::poll_event`].
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum ClientEvent {
    /// A controller admitted the call.
    Opened {
        call: CallHandle,
        credentials: CallCredentials,
    },
    /// A new source is logged. `carrier_state` is the latest logged, or empty.
    Attached {
        call: CallHandle,
        carrier_state: Bytes,
    },
    /// The source's role may have changed, or the line has closed. The event can repeat.
    StateChanged {
        call: CallHandle,
        state: SourceState,
    },
    /// A carrier state is durable, so another gateway could adopt the call. The event can repeat.
    Adoptable { call: CallHandle },
    /// The call failed over to the controller that owns `term`.
    Resumed { call: CallHandle, term: u32 },
    /// The first `frame_count` frames of the source are durable.
    Acknowledged { call: CallHandle, frame_count: u32 },
    /// Frame `index` of `epoch` passed the fence. Play `audio` at once.
    AgentFrame {
        call: CallHandle,
        epoch: Epoch,
        index: u32,
        audio: Audio,
    },
    /// The epoch that was playing is cancelled. Discard any of its audio that is still queued.
    AudioCancelled { call: CallHandle },
    /// The agent asks to hang up or to transfer. Answer with `close_call` or
    /// `report_transfer_failure`. The request can repeat after a failover.
    /// If [`crate::Client::is_shed`], nobody has told the caller yet.
    EndRequested {
        call: CallHandle,
        reason: CloseReason,
    },
    /// Another gateway is ready for the call. If the carrier moves only by a redirect, start one.
    MoveRequested { call: CallHandle },
    /// The last event of every call.
    Ended {
        call: CallHandle,
        outcome: CallOutcome,
    },
    /// Answer with `accept_invitation`, or ignore it.
    Invited(Invitation),
}

impl ClientEvent {
    /// The call that the event is about. An invitation has none yet.
    #[inline]
    pub fn call(&self) -> Option<CallHandle> {
        match self {
            Self::Opened { call, .. }
            | Self::Attached { call, .. }
            | Self::StateChanged { call, .. }
            | Self::Adoptable { call }
            | Self::Resumed { call, .. }
            | Self::Acknowledged { call, .. }
            | Self::AgentFrame { call, .. }
            | Self::AudioCancelled { call }
            | Self::EndRequested { call, .. }
            | Self::MoveRequested { call }
            | Self::Ended { call, .. } => Some(*call),
            Self::Invited(_) => None,
        }
    }
}

/// How a call left the client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallOutcome {
    /// No controller admitted the call.
    Refused,
    /// The call's close record is durable.
    Closed,
    /// The source has ended, and the call continues without it.
    Superseded,
    /// The call id or the resume token is wrong.
    UnknownCall,
    /// No controller made progress within the resume timeout, for example without a log quorum.
    Lost,
    /// The call was shed and takes no new stream. Its owner has told the caller.
    Shed,
    /// The user called `abandon_call`.
    Abandoned,
}

/// Totals since the client was created.
#[derive(Clone, Debug, Default)]
pub struct ClientMetrics {
    /// Each frame's wait for its acknowledgement.
    pub frame_ack: Histogram,
    /// The longest wait for an acknowledgement in each failover.
    pub failover: Histogram,
    /// Failovers started.
    pub failover_count: u64,
    /// Moves between turns to a less loaded controller.
    pub rebalance_count: u64,
    /// By cause, the moves away from a controller that was still heard. Each is a failover too.
    pub move_counts: std::collections::BTreeMap<&'static str, u64>,
    /// Agent frames that passed the fence.
    pub played_frame_count: u64,
    /// Agent frames that arrived for a call that could not play them.
    pub dropped_frame_count: u64,
    /// Times that the fence or the lease held a frame that was due.
    pub hold_count: u64,
    /// Audible gaps inside the agent's audio.
    pub gap_counts: GapCounts,
    /// Requests to resend audio.
    pub rewind_count: u64,
}

impl ClientMetrics {
    /// Writes the metrics into a node's `status`.
    pub fn write_status(&self, status: &mut NodeStatus) {
        let counters = [
            ("failovers", self.failover_count),
            ("rebalances", self.rebalance_count),
            ("agent_frames_played", self.played_frame_count),
            ("agent_frames_dropped", self.dropped_frame_count),
            ("playout_holds", self.hold_count),
            ("rewinds", self.rewind_count),
        ];
        status
            .counters
            .extend(counters.map(|(name, count)| (name.to_owned(), count)));
        for (cause, count) in &self.move_counts {
            (status.counters).insert(format!("controller_moves{{cause=\"{cause}\"}}"), *count);
        }
        self.gap_counts.write_status(status);
        status
            .histograms
            .insert("frame_ack_ms".to_owned(), self.frame_ack.clone());
        status
            .histograms
            .insert("failover_ms".to_owned(), self.failover.clone());
    }
}
