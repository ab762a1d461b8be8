//! The `kiln-worker` crate.
