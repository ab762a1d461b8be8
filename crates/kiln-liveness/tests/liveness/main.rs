//! Tests of the link monitor and the placement function, in virtual time.

mod capacity;
mod cpu;
mod monitor;
mod placement;
