//! Long-term storage of calls in a directory or an S3 bucket.
//!
//! [`Archive`] is blocking and can be shared by threads. An event loop uses [`ArchiveWorker`], and
//! a simulation uses [`MemoryArchive`].
//!
//! | Key | Content | Cost of losing one |
//! |---|---|---|
//! | `packs/P/ID` | An index with the callers' numbers, then a few seconds of the frames of many calls | A gap in those recordings. Transcripts and payouts are unaffected |
//! | `calls/P/CALL_ID` | The manifest: a closed call's records and references into packs. It is also the call's tombstone | That call |
//! | `sequences/`, `copies/`† | The numbered refusals, releases and results of each business key, and a copy of each | None, because readers use the copy. Without both, that key's actions stop, or for its last entry, `verify` names a refusal or release that a call has logged |
//! | `documents/`† | Operators, the access log, audit records, executions in progress, safeguards and callbacks | That record. A host puts a safeguard or an access back |
//! | `parked/CALL_ID` | Marks a call that may need an operator | A new search index may omit its action until `kiln calls reindex` |
//! | `parked/complete`† | Every such call is marked | The next `actions list` reads all manifests |
//! | `erasing/CALL_ID`† | Marks a recent erasure | The erasure is not repeated |
//! | `streams/` | Numbered lists of new and erased manifests, for the search index | Indexes list the manifests instead. If it was the last list†, run `kiln calls reindex` |
//! | `slots/`†, `active/`† | The machine of each log slot, and the slots that may hold calls | None while the replica runs, because it writes them again |
//! | `groups/`† | The versions of the pools' group table | None. Only the latest is read, and log hosts put it back |
//! | `kiln-archive`, `archive-id` | The marker and the id | The archive counts as down until you restore it |
//!
//! † Nothing refers to these, so `verify` detects their damage but not their deletion.
//!
//! Ids begin with the creation time, and `P` is their first seven digits (17 minutes).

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
pub use groups::{Group, GroupTable, Slot, SlotState, draw_host_id};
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
