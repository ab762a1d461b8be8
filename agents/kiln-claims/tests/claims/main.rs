//! Tests of the Kinross agent, its tools and the claims server.

mod conversation;
mod definitions;
mod dialogue;
mod faulty_systems;
mod intents;
mod languages;
mod late_results;
mod limits;
mod model_interpreter;
mod outage;
mod payout;
mod questions;
mod random_interpreter;
mod server;
mod third_independent;
mod upgrade;
