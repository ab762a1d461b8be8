//! Long-term storage of calls in a directory or an S3 bucket.
//!
//! | Object | Content |
//! |---|---|
//! | `packs/…` | A few seconds of the frames of many calls, with an index |
//! | `calls/…` | One [`Manifest`] for each closed call, which is also its tombstone |
//! | `streams/…` | The ids of new or erased manifests, which keep search indexes current |
//! | `parked/…`, `erasing/…` | A [`Marker`] for each call that needs attention |
//! | `slots/…`, `active/…` | The [`SlotOwner`] of each log slot, and the slots that may hold calls |
//! | `groups/…` | The versions of the [`GroupTable`] |
//! | `sequences/…` | The requests, refusals, releases and results of each business key |
//! | `copies/…` | A copy of each entry of `sequences/…` |
//! | `documents/…` | Named documents, such as the audit records of resolved actions, and each [`Callback`] |
//!
//! [`Archive`] is blocking and can be shared by threads. An event loop uses [`ArchiveWorker`], and
//! a simulation uses [`MemoryArchive`].

mod callbacks;
mod changes;
mod directory_sync;
mod documents;
mod envelope;
mod erasure;
mod error;
mod groups;
mod identity;
mod large_object;
mod manifest;
mod markers;
mod object_id;
mod ownership;
mod pack;
mod request;
mod request_pool;
mod restore;
mod s3;
mod sequence;
mod settings;
mod slots;
mod store;
mod summary;
mod uploader;
mod verify;
mod worker;

pub use callbacks::{
    AttemptId, AttemptState, Callback, CallbackCarrier, CallbackId, CallbackQueue,
};
pub use changes::{ChangeList, ERASURE_STREAM, RETENTION_STREAM};
pub use erasure::DamagedPacks;
pub use error::Error;
pub use groups::{Group, GroupTable, Slot, SlotState};
pub use manifest::{LoggedRecord, Manifest, build_manifest_path};
pub use markers::Marker;
pub use object_id::ObjectId;
pub use ownership::copy_owner;
pub use pack::{AudioPart, PackPart, Recording};
pub use request::{MemoryArchive, Request, Response};
pub use restore::RestoreLoss;
pub use settings::{S3Settings, Secret, Settings};
pub use slots::SlotOwner;
pub use store::Archive;
pub use summary::{CallSummary, ReplacedLabel, hash_policy};
pub use verify::Verification;
pub use worker::ArchiveWorker;

/// A write of a process that has been killed is assumed to land within this time, or never.
pub const MAX_WRITE_DURATION: std::time::Duration = std::time::Duration::from_secs(15 * 60);
