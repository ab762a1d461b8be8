//! The `kiln-controller` crate.
