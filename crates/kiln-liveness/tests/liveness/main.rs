//! Tests of the link monitor and the placement function, in virtual time.

mod monitor;
mod placement;
