//! The `kiln-client` crate.
