//! The `kiln-gateway` crate.
