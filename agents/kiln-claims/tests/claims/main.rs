//! Tests of the Kinross agent, its tools and the claims server.

mod conversation;
mod dialogue;
mod faulty_systems;
mod intents;
mod payout;
mod read_back;
mod repetition;
mod server;
