//! What the media paths ask of the controller.

use kiln_protocol::frame::CallerFrame;
use kiln_protocol::ingest::{SourceState, controller_control};
use kiln_protocol::record::{CloseReason, PlayoutPosition, record};

/// A source's stream on an ingest connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    /// The controller's index of the connection.
    pub client_index: u32,
    /// The stream on that connection.
    pub stream: u32,
}

/// A point in the call's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LogMark {
    /// The number of frames.
    pub frame_count: u32,
    /// The number of [`Effect::AppendRecord`] records of this term.
    pub record_count: u32,
}

/// An effect that the controller must carry out, in order.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "each variant describes its fields")]
pub enum Effect {
    /// Append the record, and report when it is durable.
    AppendRecord(Box<record::Kind>),
    /// Append the frames and pass them to the call.
    AppendFrames(Vec<CallerFrame>),
    /// Answer the `Resume` on `route`. The frames of `source` below `next_sequence` are durable.
    Accept {
        route: Route,
        source: u32,
        next_sequence: u32,
    },
    /// Tell a source its role.
    Announce(Route, SourceState),
    /// Send the stream's terminal message and free the stream.
    Release(Route, controller_control::Kind),
    /// No source can play the agent's audio. Recall it from the route that played, if that still
    /// exists, and call [`crate::MediaPaths::set_silence_time`]. Apply it before the other effects of the same input.
    SuspendPlayout(Option<Route>),
    /// The owner, whose position is `played`, can play. `is_new_owner` if another source played last.
    ResumePlayout {
        played: PlayoutPosition,
        is_new_owner: bool,
    },
    /// Ask a gateway other than those of `excluded` to take the call from `owner`, that of `standby` if possible.
    InviteOwner {
        owner: Option<Route>,
        excluded: Vec<Route>,
        standby: Option<Route>,
        has_owner_failed: bool,
        is_owner_silent: bool,
    },
    /// The caller is gone.
    CloseLine(CloseReason),
    /// Whether a gateway may still have frames, so that the log must stay open.
    KeepLogOpen(bool),
}
