//! A call's media paths, as its controller sees them: input is a set, and output has one owner.
//!
//! A *source* is one carrier stream at one gateway. [`Merger`] turns the frames of all sources into
//! one log. [`MediaPaths`] adds the sources' lifetimes and the choice of the *owner*, the one source
//! that plays the agent's audio and signals to the carrier. Both are sans-IO.
//! `journal/media-paths.md` has the reasons for the design.

mod effect;
mod merger;
mod paths;

pub use effect::{Effect, LogMark, Route};
pub use merger::{Merger, SequenceError};
pub use paths::{Attachment, GatewayHealth, Gateways, MediaPaths};
