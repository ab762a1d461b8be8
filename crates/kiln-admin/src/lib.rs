//! Operating a cluster: call search and export, parked actions, erasure, the web console with its
//! admin API, and each node's monitoring endpoint.
//!
//! The commands and the API share [`Admin`], which reads the log replicas and the archive.

mod access_copies;
mod access_log;
mod audit;
mod call_reader;
pub mod console;
pub mod detail;
mod erasure;
mod error;
mod executions;
mod executor;
mod index;
mod later_calls;
mod lost_release;
mod masking;
mod monitoring;
mod operators;
mod orphaned_audio;
mod parked;
mod private_files;
mod prometheus;
mod recording;
mod resolution;
mod restore_guard;
mod retention;
mod retention_stamp;
mod search;
mod settings;
mod tombstone;
mod tool_runner;
mod traces;
mod verify;
mod webhook;

use std::path::Path;
use std::sync::{Arc, LazyLock};

use kiln_log::{CallLog, LogReader};
use kiln_protocol::CallId;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use access_log::{Access, AccessKind, AccessList};
pub use audit::{AuditEntry, AuditEvent, RelatedEvent};
pub use erasure::{ErasureReport, ErasureTarget};
pub use error::Error;
pub use executor::{Executor, ExecutorLease};
pub use monitoring::{spawn_host_endpoint, spawn_monitoring_endpoint};
pub use operators::{Operator, Role};
pub use parked::{ActionList, ActionQuery};
pub use recording::ExportedRecording;
pub use resolution::{Batch, BatchReport, Decision, Resolution};
pub use restore_guard::{RestoreGuard, Safeguards};
pub use search::{CallList, CallListing, CallQuery, CallState};
pub use settings::Settings;
pub use tool_runner::{ClusterTools, ToolAttempt, ToolRunner};
pub use verify::ArchiveReport;
pub use webhook::{TransferAnnouncer, Webhook};

/// The search index's subdirectory of the data directory. It is a cache, and can be deleted.
pub const INDEX_DIRECTORY: &str = "search-index";
const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// Runs the console's server and every outgoing request.
static RUNTIME: LazyLock<tokio::runtime::Runtime> = LazyLock::new(|| {
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(2)
        .enable_all()
        .build();
    runtime.expect("cannot start the admin runtime's threads")
});

/// Administrative access to one cluster's calls. Every method blocks. Threads can share it.
pub struct Admin {
    settings: Settings,
    reader: call_reader::CallReader,
    index: index::SearchIndex,
    live_calls: search::LiveCallCache,
    restore_guard: RestoreGuard,
    /// As of the last [`Self::reapply_decisions`].
    safeguards: parking_lot::Mutex<Arc<Safeguards>>,
}

impl Admin {
    /// Keeps the search index and this host's [`RestoreGuard`] under `data_directory`, which
    /// processes can share.
    pub fn open(
        settings: Settings,
        reader: LogReader,
        data_directory: &Path,
    ) -> Result<Self, Error> {
        let archive = reader.archive().clone();
        Ok(Self {
            settings,
            reader: call_reader::CallReader::new(reader),
            index: index::SearchIndex::open(
                &data_directory.join(INDEX_DIRECTORY),
                archive.clone(),
            )?,
            live_calls: Default::default(),
            restore_guard: RestoreGuard::new(archive, data_directory),
            safeguards: Default::default(),
        })
    }

    /// Also reads the log groups that still drain after their removal from the cluster file.
    pub fn with_removed_groups(mut self, access: kiln_net::ClusterAccess) -> Self {
        self.reader.access = Some(access);
        self
    }

    /// Puts back the revocations and resolutions that a restore has undone.
    pub fn reapply_decisions(&self) -> Result<(), Error> {
        let safeguards = self.restore_guard.synchronize_decisions()?;
        *self.safeguards.lock() = Arc::new(safeguards);
        Ok(())
    }

    fn read_json<T: DeserializeOwned>(
        &self,
        collection: &str,
        name: &str,
    ) -> Result<Option<T>, Error> {
        read_json(self.reader.archive(), collection, name)
    }

    fn put_json(&self, collection: &str, name: &str, value: &impl Serialize) -> Result<(), Error> {
        let json = serde_json::to_vec(value).map_err(std::io::Error::from)?;
        Ok(self
            .reader
            .archive()
            .replace_document(collection, name, json.into())?)
    }

    /// A restored call that has yet to be erased again reads as erased.
    fn read_log(&self, call_id: CallId) -> Result<CallLog, Error> {
        let log = self.reader.read_call(call_id)?;
        let mut log = log.ok_or_else(|| Error::NotFound(format!("call {call_id}")))?;
        if log.erased_unix_ms.is_none() && self.restore_guard.is_erased(call_id) {
            log.erased_unix_ms = Some(kiln_net::read_unix_ms());
            log.records = tombstone::keep_payment_records(&log.records);
            log.parts.clear();
        }
        Ok(log)
    }
}

fn read_json<T: DeserializeOwned>(
    archive: &kiln_archive::Archive,
    collection: &str,
    name: &str,
) -> Result<Option<T>, Error> {
    let document = archive.read_document(collection, name)?;
    (document
        .map(|json| serde_json::from_slice(&json))
        .transpose())
    .map_err(|error| Error::Decode(format!("{collection}/{name}: {error}")))
}

fn to_timestamp(unix_ms: u64) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or(jiff::Timestamp::MAX)
}

fn to_unix_ms(timestamp: jiff::Timestamp) -> u64 {
    timestamp.as_millisecond().max(0) as u64
}
