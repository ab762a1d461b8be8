//! The Kinross Mutual claims agent, its tools and a stand-in claims server.

pub mod api;
mod language;
pub mod system;

pub use language::{
    HeardReply, Intent, PayoutStatement, Question, classify_reply, classify_utterance,
};
