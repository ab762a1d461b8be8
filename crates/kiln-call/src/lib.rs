//! The `kiln-call` crate.
