//! The `kiln-models` crate.
