//! Tests of the link monitor and the placement function, in virtual time.

mod budget;
mod cpu;
mod monitor;
mod placement;
