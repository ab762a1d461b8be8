//! Conversations with one call in virtual time. Each ends with a run of the history checker.

mod agent_plans;
mod barge_in;
mod consent;
mod desks;
mod endings;
mod host;
mod languages;
mod late_words;
mod lead;
mod line;
mod notes;
mod payout;
mod policy;
mod random_faults;
mod revision;
mod session;
mod sound;
mod stage_faults;
mod streaming;
mod synthesis;
mod takeover;
mod transfers;
mod turn_taking;
mod word_times;
mod worker_faults;
