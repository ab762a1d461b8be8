//! The `kiln-store` crate.
