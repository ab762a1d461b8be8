//! The `kiln-net` crate.
