"""The messages of crates/kiln-protocol/proto, generated when the package is built."""
