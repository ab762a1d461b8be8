//! The `kiln-archive` crate.
