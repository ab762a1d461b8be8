//! Tests of the link monitor and the placement function, in virtual time.

mod capacity;
mod monitor;
mod placement;
