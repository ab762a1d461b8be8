//! The `kiln-agent` crate.
