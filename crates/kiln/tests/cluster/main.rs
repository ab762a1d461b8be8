//! Real clusters on loopback, operated through the `kiln` command.

mod directory;
mod local;
mod operation;
mod released_data;
mod settings;
mod storage;
