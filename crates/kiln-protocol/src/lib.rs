//! The `kiln-protocol` crate.
