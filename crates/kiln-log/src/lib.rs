//! The `kiln-log` crate.
