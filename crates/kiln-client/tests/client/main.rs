//! The ingest client against scripted controllers, in virtual time.

mod admission;
mod failover;
mod fence;
mod harness;
mod long_fence;
mod mesh;
mod slow_links;
