//! Tests of the Kinross agent, its tools and the claims server.

mod conversation;
mod dialogue;
mod faulty_systems;
mod intents;
mod late_results;
mod limits;
mod outage;
mod payout;
mod random_interpreter;
mod server;
mod upgrade;
