//! Tests of the Kinross agent, its tools and the claims server.

mod conversation;
mod details;
mod dialogue;
mod faulty_systems;
mod intents;
mod late_results;
mod objections;
mod payout;
mod random_callers;
mod read_back;
mod redials;
mod repetition;
mod server;
mod wording;
