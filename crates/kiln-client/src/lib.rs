//! The ingest client: it carries many calls over shared connections to the controllers.
//!
//! [`Client`] is the sans-IO core. It numbers caller frames and retains them until they are
//! acknowledged, moves a call to another controller when its owner fails, and is the last fence
//! for agent audio. [`ClientDriver`] runs it on real connections.
//! `docs/protocols.md` describes the protocol.

mod call;
mod client;
mod connection;
mod driver;
mod event;
mod fence;
mod gaps;
mod lease;
mod playout_queue;
mod playout_timer;
mod retention;
mod settings;

pub use client::Client;
pub use driver::ClientDriver;
pub use event::{CallCredentials, CallHandle, CallOutcome, ClientEvent, ClientMetrics, Invitation};
pub use fence::Fence;
pub use gaps::GapCounts;
pub use playout_queue::PlayoutQueue;
pub use settings::{ClientSettings, MAX_STAMP_AGE, RESUME_TIMEOUT};
