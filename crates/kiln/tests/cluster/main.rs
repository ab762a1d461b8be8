//! Real clusters on loopback, operated through the `kiln` command.

mod directory;
mod local;
mod released_data;
