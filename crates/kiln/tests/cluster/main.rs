//! Real clusters on loopback, operated through the `kiln` command.

mod certificates;
mod directory;
mod erasure;
mod executor;
mod local;
mod membership;
mod operation;
mod released_data;
mod settings;
mod settings_reference;
mod storage;
