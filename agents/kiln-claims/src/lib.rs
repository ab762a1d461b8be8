//! The Kinross Mutual claims agent, its tools and a stand-in claims server.

mod agent;
pub mod api;
mod client;
pub mod conformance;
mod language;
mod limiter;
pub mod server;
mod stand_in;
pub mod system;
pub mod tools;
mod validation;

pub use agent::KinrossAgent;
pub use client::{ClaimsClient, ClientError};
pub use language::{
    HeardReply, Intent, PayoutStatement, Question, classify_reply, classify_utterance,
};
pub use stand_in::StandIn;
pub use tools::{ToolSettings, build_toolbox};
