//! The `kiln-sim` crate.
