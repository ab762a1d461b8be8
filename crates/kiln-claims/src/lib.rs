//! The `kiln-claims` crate.
