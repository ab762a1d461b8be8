//! The controller's side of the ingest protocol, with real log replicas and workers in virtual time.

mod admission;
mod cluster;
mod gateways;
mod handover;
mod ingest;
mod intervals;
mod redirects;
mod sources;
mod takeover;
mod waiting_moves;
