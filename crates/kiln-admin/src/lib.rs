//! The `kiln-admin` crate.
