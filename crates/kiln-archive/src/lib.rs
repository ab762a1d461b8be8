//! Long-term storage of calls in a directory or an S3 bucket.
//!
//! | Object | Content |
//! |---|---|
//! | `packs/…` | A few seconds of the frames of many calls, with an index |
//! | `calls/…` | One [`Manifest`] for each closed call, which is also its tombstone |
//! | `changes/…` | The ids of new or erased manifests, which keep search indexes current |
//! | `documents/…` | Named documents, such as the audit records of resolved actions |
//!
//! [`Archive`] is blocking and can be shared by threads. An event loop uses [`ArchiveWorker`], and
//! a simulation uses [`MemoryArchive`].

mod changes;
mod documents;
mod envelope;
mod erasure;
mod error;
mod identity;
mod large_object;
mod manifest;
mod object_id;
mod pack;
mod request;
mod s3;
mod settings;
mod store;
mod summary;
mod worker;

pub use changes::ChangeList;
pub use error::Error;
pub use manifest::{LoggedRecord, Manifest};
pub use object_id::ObjectId;
pub use pack::{AudioPart, PackPart};
pub use request::{MemoryArchive, Request, Response};
pub use settings::{S3Settings, Secret, Settings};
pub use store::Archive;
pub use summary::CallSummary;
pub use worker::ArchiveWorker;

/// The largest assumed difference between two nodes' wall clocks plus the duration of a write.
/// Only search and erasure depend on it.
pub const MAX_CLOCK_SKEW_MS: u64 = 15 * 60 * 1000;
