//! The Kinross Mutual claims agent, its tools and a stand-in claims server.

pub mod api;
pub mod caller;
mod client;
pub mod conformance;
mod definition;
mod dialogue;
pub mod interpreter;
mod language;
mod limiter;
mod model_interpreter;
mod questions;
pub mod server;
mod stand_in;
pub mod system;
pub mod tools;
mod validation;

pub use caller::{
    HeardReply, Intent, PayoutStatement, Question, classify_reply, classify_utterance,
};
pub use client::{ClaimsClient, ClientError};
pub use definition::{Definition, DialogueSettings};
pub use dialogue::{ClaimsAgent, KinrossAgent};
pub use model_interpreter::ModelClaimsAgent;
pub use stand_in::StandIn;
pub use tools::{ToolSettings, build_toolbox};
