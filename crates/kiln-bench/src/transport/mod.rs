//! How callers reach the platform.

pub mod ingest;

use kiln_protocol::{Audio, CallId, Epoch, Timestamp};

/// A dense index that names a call in one transport. It is reused only after
/// [`TransportEventKind::Released`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CallKey(pub usize);

/// How the caller's side ends a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disconnection {
    /// The caller hung up.
    HangUp,
    /// Her trunk failed.
    LineFailure,
}

/// Something that happened to a call at the platform's edge.
#[derive(Clone, Debug)]
pub struct TransportEvent {
    /// The call.
    pub call: CallKey,
    /// When it happened. For carrier audio this is the kernel's receive timestamp.
    pub time: Timestamp,
    /// What happened.
    pub kind: TransportEventKind,
}

/// The kinds of [`TransportEvent`].
#[derive(Clone, Debug)]
pub enum TransportEventKind {
    /// The platform admitted the call under this id.
    Answered(CallId),
    /// This many frames, gaps included, are durable.
    Acknowledged(u32),
    /// A frame of agent audio arrived.
    AgentFrame {
        /// The samples.
        audio: Audio,
        /// The frame's epoch and its index in the epoch, if the protocol carries them.
        position: Option<(Epoch, u32)>,
    },
    /// The call moved to another controller.
    Resumed,
    /// The carrier leg moved to another gateway.
    LegReplaced,
    /// The agent hung up or transferred the call.
    AgentDisconnected(String),
    /// The last event of every call, with its cause. Before `Answered`, it is a refusal.
    Released(String),
}

/// Carries the calls of one generator. No method blocks.
pub trait Transport {
    /// Returns the current time.
    fn read_clock(&self) -> Timestamp;

    /// Starts a call, trying an entry point in `zone` first.
    fn dial(&mut self, call: CallKey, caller_number: &str, zone: u32);

    /// Sends an answered call's next frame; `None` is a frame that the line lost.
    fn send_frame(&mut self, now: Timestamp, call: CallKey, audio: Option<&Audio>);

    /// Ends an answered call. `Released` follows within a bounded time.
    fn disconnect(&mut self, call: CallKey, disconnection: Disconnection);

    /// Returns the next event.
    fn poll_event(&mut self) -> Option<TransportEvent>;
}

/// A transport on real sockets.
pub trait NetworkTransport: Transport {
    /// Writes queued output, then waits for input until `deadline` at the latest.
    fn exchange_io(&mut self, deadline: Timestamp) -> anyhow::Result<()>;
}

/// A map with small, dense integer keys.
#[derive(Debug)]
pub(crate) struct DenseMap<T>(Vec<Option<T>>);

impl<T> DenseMap<T> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn insert(&mut self, index: usize, value: T) {
        if index >= self.0.len() {
            self.0.resize_with(index + 1, || None);
        }
        self.0[index] = Some(value);
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut T> {
        self.0.get_mut(index)?.as_mut()
    }

    pub fn remove(&mut self, index: usize) -> Option<T> {
        self.0.get_mut(index)?.take()
    }
}
