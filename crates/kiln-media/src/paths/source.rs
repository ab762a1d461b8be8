//! One source's connection and lifetime.

use kiln_protocol::Timestamp;
use kiln_protocol::ingest::{SourceKind, SourceState};
use kiln_protocol::record::{CloseReason, PlayoutPosition, SourceStarted};

use crate::Route;

/// A client's request to deliver a source's frames.
#[derive(Clone, Debug)]
pub struct Attachment {
    /// The request's stream.
    pub route: Route,
    /// `None` until the client has learnt the source's number.
    pub source: Option<u32>,
    /// How the source got its audio.
    pub kind: SourceKind,
    /// The name of the gateway. Empty for another client.
    pub gateway: String,
    /// Identifies the client's process.
    pub instance_id: u64,
    /// Identifies the source in that process.
    pub source_key: u64,
    /// The duration of the source's frames so far.
    pub age_ms: Option<u32>,
    /// Rises with each request for the source.
    pub resume_counter: u32,
    /// The number of frames that the client knows to be durable.
    pub acknowledged_count: u32,
    /// The client's playout position.
    pub played: PlayoutPosition,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) enum Phase {
    Open,
    /// The client has reported its last frame, and with a `reason` the end of the call.
    Ending {
        frame_count: u32,
        reason: Option<CloseReason>,
    },
    /// The source is released once this many records are durable.
    Ended {
        record_count: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) struct Source {
    pub identity: SourceStarted,
    pub kind: SourceKind,
    pub phase: Phase,
    pub route: Option<Route>,
    pub resume_counter: u32,
    pub played: PlayoutPosition,
    /// The source's record is durable once this many records are.
    pub start_record_count: u32,
    /// Whether the request on `route` has been answered.
    pub is_accepted: bool,
    /// The state last sent on `route`.
    pub announced: Option<SourceState>,
    /// The start of the wait for a source that is unreachable, or that outlives the call.
    pub overdue_since: Option<Timestamp>,
}

impl Source {
    pub fn new(identity: SourceStarted) -> Self {
        Self {
            kind: match identity.is_redundant {
                true => SourceKind::Redundant,
                false => SourceKind::Invited,
            },
            identity,
            phase: Phase::Open,
            route: None,
            resume_counter: 0,
            played: PlayoutPosition::default(),
            start_record_count: 0,
            is_accepted: false,
            announced: None,
            overdue_since: None,
        }
    }

    pub fn get_number(&self) -> u32 {
        self.identity.source
    }

    /// Only a gateway receives frames that it cannot refuse, so only its sources keep a log open.
    pub fn is_gateway(&self) -> bool {
        !self.identity.gateway.is_empty()
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.phase, Phase::Ended { .. })
    }

    pub fn matches_attachment(&self, attachment: &Attachment) -> bool {
        match attachment.source {
            Some(number) => number == self.get_number(),
            None => {
                attachment.instance_id != 0
                    && (self.identity.instance_id, self.identity.source_key)
                        == (attachment.instance_id, attachment.source_key)
            }
        }
    }
}

impl Attachment {
    pub(super) fn build_record(&self, source: u32) -> SourceStarted {
        SourceStarted {
            source,
            is_redundant: self.kind == SourceKind::Redundant,
            gateway: self.gateway.clone(),
            instance_id: self.instance_id,
            source_key: self.source_key,
            age_ms: self.age_ms,
        }
    }
}
