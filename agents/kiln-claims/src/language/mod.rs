//! English understanding for the claims line: the caller's statements, requests and numbers, and
//! the inverse direction, which lets a simulated caller interpret the agent's replies.

pub(crate) mod explanation;
mod heard;
mod intent;
pub(crate) mod loss;
pub(crate) mod number;
mod utterance;

pub use heard::{HeardReply, PayoutStatement, Question, classify_reply};
pub use intent::{Intent, classify_utterance};
pub(crate) use utterance::{Rule, Utterance};
