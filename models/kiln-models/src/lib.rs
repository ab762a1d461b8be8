//! Scripted audio, model profiles and the simulated stages.

pub mod distribution;
pub mod profile;
pub mod script;
mod slot_limit;
mod stages;

pub use distribution::{LogNormal, Probability, ScoreTable};
pub use profile::{Fleet, Profile};
pub use stages::SimulatedModel;
