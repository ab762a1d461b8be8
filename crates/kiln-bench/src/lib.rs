//! The `kiln-bench` crate.
