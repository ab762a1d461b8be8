//! Operating a cluster: call search and export, parked actions, erasure, the web console with its
//! admin API, and each node's monitoring endpoint.
//!
//! The commands and the API share [`Admin`], which reads the log replicas and the archive.

mod access_log;
mod audit;
pub mod console;
pub mod detail;
mod erasure;
mod error;
mod index;
mod masking;
mod monitoring;
mod operators;
mod parked;
mod prometheus;
mod recording;
mod resolution;
mod retention;
mod search;
mod settings;
mod tombstone;
mod tool_runner;
mod traces;
mod verify;
mod webhook;

use std::path::Path;
use std::sync::LazyLock;

use kiln_log::{CallLog, LogReader};
use kiln_protocol::CallId;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use access_log::{Access, AccessKind, AccessList};
pub use audit::{AuditEntry, AuditEvent, RelatedEvent};
pub use erasure::{ErasureReport, ErasureTarget};
pub use error::Error;
pub use monitoring::spawn_monitoring_endpoint;
pub use operators::{Operator, Role};
pub use parked::{ActionList, ActionQuery};
pub use resolution::{Batch, BatchReport, Decision, Resolution};
pub use search::{CallList, CallListing, CallQuery, CallState};
pub use settings::Settings;
pub use tool_runner::{ClusterTools, ToolRunner};
pub use verify::ArchiveReport;
pub use webhook::Webhook;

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
    reader: LogReader,
    index: index::SearchIndex,
    live_calls: search::LiveCallCache,
}

impl Admin {
    /// Opens the search index in `index_directory`, creating it if needed. The index is a cache:
    /// it can be deleted, and processes can share it.
    pub fn open(
        settings: Settings,
        reader: LogReader,
        index_directory: &Path,
    ) -> Result<Self, Error> {
        let index = index::SearchIndex::open(index_directory, reader.archive().clone())?;
        Ok(Self {
            settings,
            reader,
            index,
            live_calls: Default::default(),
        })
    }

    fn read_json<T: DeserializeOwned>(
        &self,
        collection: &str,
        name: &str,
    ) -> Result<Option<T>, Error> {
        let document = self.reader.archive().read_document(collection, name)?;
        (document
            .map(|json| serde_json::from_slice(&json))
            .transpose())
        .map_err(|error| Error::Decode(format!("{collection}/{name}: {error}")))
    }

    fn put_json(&self, collection: &str, name: &str, value: &impl Serialize) -> Result<(), Error> {
        let json = serde_json::to_vec(value).map_err(std::io::Error::from)?;
        Ok(self
            .reader
            .archive()
            .replace_document(collection, name, json.into())?)
    }

    fn read_log(&self, call_id: CallId) -> Result<CallLog, Error> {
        self.reader
            .read_call(call_id)?
            .ok_or_else(|| Error::NotFound(format!("call {call_id}")))
    }
}

fn to_timestamp(unix_ms: u64) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or(jiff::Timestamp::MAX)
}

fn to_unix_ms(timestamp: jiff::Timestamp) -> u64 {
    timestamp.as_millisecond().max(0) as u64
}
