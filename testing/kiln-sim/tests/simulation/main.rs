//! Whole-cluster simulations.

mod gateway_faults;
mod partial_faults;
mod payout_crashes;
mod seeds;
mod shedding;
mod stalls;
