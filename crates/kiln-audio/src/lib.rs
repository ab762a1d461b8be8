//! The `kiln-audio` crate.
