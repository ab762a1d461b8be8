//! Tests of the call log: writers and replicas in virtual time, and the driver on real sockets.

mod agent_audio;
mod appends;
mod archiving;
mod backlog;
mod cluster;
mod history;
mod lifecycle;
mod malformed_input;
mod network;
mod overload;
mod pools;
mod processes;
mod random_faults;
mod recovery;
mod sequences;
mod takeover;
mod two_zones;
mod uneven_replicas;
