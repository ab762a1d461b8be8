//! Whole-cluster simulations.

mod payout_crashes;
mod seeds;
