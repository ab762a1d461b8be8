//! The `kiln-check` crate.
