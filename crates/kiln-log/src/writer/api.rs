//! The types of the writer's interface.

use bytes::Bytes;
use kiln_protocol::CallId;
use kiln_protocol::frame::CallerFrame;
use serde::{Deserialize, Serialize};

use crate::{LogLength, LoggedRecord};

/// Configuration of a [`Writer`](crate::Writer).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WriterSettings {
    /// How long a frame waits for others of its call, to share a run header. Jitter and batching
    /// can add 10 ms and two flush intervals.
    pub linger_ms: u64,
    /// The shortest time between two flushes of immediate records. Each flush costs every replica a
    /// wake-up, a sync and a reply.
    pub flush_interval_ms: u64,
    /// The limit on a call's entries that are not yet durable.
    pub max_pending_bytes: usize,
    /// The limit on unacknowledged batches for each replica. A replica that exceeds it, or is silent for 2 s, gets no
    /// appends until it has answered them all, and then catches up from its peers.
    pub max_in_flight_bytes: usize,
    /// A takeover that has no quorum for this long fails.
    pub takeover_timeout_ms: u64,
}

impl Default for WriterSettings {
    fn default() -> Self {
        Self {
            linger_ms: 60,
            flush_interval_ms: 4,
            max_pending_bytes: 1 << 20,
            max_in_flight_bytes: 32 << 20,
            takeover_timeout_ms: 5000,
        }
    }
}

/// The order in which calls get a congested group's bandwidth. Within one priority, older calls go first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// The caller is giving or withholding consent.
    Consent,
    /// A caller waits for the call's entries.
    #[default]
    Conversation,
    /// Nobody waits, so the call gets only spare bandwidth.
    Background,
}

/// Names a call in one writer, until `release_call`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallHandle(pub(super) u32);

impl CallHandle {
    /// A dense index, which is reused after the call is released.
    #[inline]
    pub const fn index(self) -> usize {
        self.0 as usize
    }
}

/// A new call. It can be resumed once any of its entries is durable.
#[derive(Clone, Debug)]
pub struct OpenedCall {
    /// The call's handle in this writer.
    pub handle: CallHandle,
    /// The call's id.
    pub call_id: CallId,
    /// The secret that a client needs to resume the call.
    pub resume_token: Bytes,
    /// The first term.
    pub term: u32,
}

/// No log group can accept a new call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OpenError {
    /// No group has two replicas that keep up with their appends.
    #[error("no log group has a quorum")]
    NoQuorum,
    /// Every group with a quorum is short of disk space or draining.
    #[error("no log group has disk capacity for a new call")]
    DiskFull,
}

/// When a record is sent to the replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flush {
    /// Within `flush_interval_ms`, with the frames that precede it.
    Immediate,
    /// With the call's frames.
    Deferred,
}

/// Where agent audio is kept until it is archived.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AgentAudioCopies {
    /// In the memory of the writer and of a replica in another zone.
    Uploader,
    /// In every replica's journal, like the caller's next frame. For evidence of consent.
    Journals,
}

/// Nothing was appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    /// The call's entries that are not yet durable have reached `max_pending_bytes`.
    #[error("the call's pending entries exceed max_pending_bytes")]
    BufferFull,
    /// The writer is fenced, or its takeover has not succeeded.
    #[error("the writer does not own the call")]
    NotOwner,
    /// The close record was appended earlier.
    #[error("the call is closed")]
    Closed,
}

/// The authority for a takeover.
#[derive(Clone, Debug)]
pub enum Claim {
    /// The client of `leg` moves to this writer.
    Resume {
        /// The call's resume token.
        token: Bytes,
        /// The client's owner number.
        leg: u32,
        /// Rises with each resume of the leg.
        resume_counter: u32,
    },
    /// The call has no writer. The client can still resume it afterwards.
    Orphan,
}

/// Why a takeover failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TakeoverError {
    /// No replica has the call: it never existed, or it was archived long ago.
    #[error("no replica has the call")]
    NotFound,
    /// The close record is durable.
    #[error("the call is closed")]
    Closed,
    /// The resume token is not the call's.
    #[error("invalid resume token")]
    InvalidToken,
    /// A replica has seen a higher leg or resume counter.
    #[error("a later leg or resume has claimed the call")]
    StaleClaim,
    /// The call reported as an orphan has a writer.
    #[error("the call has an active writer")]
    NotOrphaned,
    /// No quorum answered within `takeover_timeout_ms`.
    #[error("the call's log group has no quorum")]
    Unavailable,
}

/// An output of the writer.
#[derive(Clone, Debug, PartialEq)]
#[allow(clippy::large_enum_variant)]
pub enum WriterEvent {
    /// A longer prefix of the log is synced on a quorum.
    Durable {
        /// The call.
        handle: CallHandle,
        /// The durable prefix.
        length: LogLength,
    },
    /// Another writer has a higher term, or every replica restarted before the open was durable.
    /// This is final; entries that were not reported as durable may or may not be in the log.
    Fenced {
        /// The call.
        handle: CallHandle,
    },
    /// The writer owns the call, and all of the adopted log is durable.
    TakenOver {
        /// The call.
        handle: CallHandle,
        /// The new term.
        term: u32,
        /// The length of the adopted log.
        length: LogLength,
        /// The control records, less those that a snapshot replaces: see [`crate::Writer::set_snapshot_format`].
        records: Vec<LoggedRecord>,
        /// The last caller frame.
        last_frame: Option<CallerFrame>,
        /// No earlier term has completed a quorum round that started less than this long ago.
        idle_duration: std::time::Duration,
    },
    /// The writer does not own the call.
    TakeoverFailed {
        /// The call.
        handle: CallHandle,
        /// The cause.
        error: TakeoverError,
    },
    /// The result of `read_frames`.
    FramesRead {
        /// The call.
        handle: CallHandle,
        /// The index of the first returned frame. It is later than requested only if the range was
        /// longer than five minutes.
        first_frame: u32,
        /// Packed caller frames, up to the length of the adopted log.
        frames: Bytes,
    },
    /// A replica reports an unfinished call without a writer. It repeats the report until the call
    /// is adopted with [`Claim::Orphan`].
    Orphan {
        /// The call.
        call_id: CallId,
    },
}

/// Totals since the writer was created.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriterStatistics {
    /// Times that a call's pending entries were resent to a replica.
    pub retransmissions: u64,
    /// Times that a replica exceeded `max_in_flight_bytes`.
    pub replica_overflows: u64,
    /// Times that a takeover started again with a higher term.
    pub takeover_retries: u64,
    /// Agent frames that were not logged, for lack of disk space or bandwidth.
    pub omitted_agent_frames: u64,
    /// Agent frames that went to every journal, as evidence or because no replica uploaded them in time.
    pub journaled_agent_frames: u64,
}
