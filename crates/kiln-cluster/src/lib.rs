//! The `kiln-cluster` crate.
