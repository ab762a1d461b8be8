//! Who read, listened to, exported or erased a call.
//!
//! An entry is stored before the access, under its day and under its call. It holds no caller's data,
//! so it outlives an erasure.

use jiff::Timestamp;
use kiln_protocol::CallId;
use serde::{Deserialize, Serialize};

use crate::detail::ActionDetail;
use crate::{Admin, DAY_MS, Error, to_timestamp, to_unix_ms};

pub(crate) const DEFAULT_DAY_COUNT: u64 = 7;
const MAX_DAY_COUNT: u64 = 3660;

/// What an operator did with a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AccessKind {
    /// Requested the transcript.
    Read,
    /// Requested the recording.
    Listen,
    /// Requested the call or its recording as a file.
    Export,
    /// Requested its erasure.
    Erase,
}

/// One entry of the access log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Access {
    /// When.
    pub at: Timestamp,
    /// Who.
    pub operator: String,
    /// What.
    pub kind: AccessKind,
    /// The call.
    pub call_id: CallId,
}

/// Entries of the access log, oldest first.
#[derive(Clone, Debug, Default, Serialize)]
pub struct AccessList {
    /// The entries.
    pub accesses: Vec<Access>,
    /// A description of each damaged entry.
    pub damaged_objects: Vec<String>,
}

pub(crate) fn build_day_collection(unix_ms: u64) -> String {
    format!("access-day-{}", to_timestamp(unix_ms).strftime("%F"))
}

pub(crate) fn build_call_collection(call_id: CallId) -> String {
    format!("access-call-{call_id}")
}

impl Admin {
    /// Stores an entry. If this fails, the access must not happen.
    pub fn record_access(
        &self,
        operator: &str,
        kind: AccessKind,
        call_id: CallId,
    ) -> Result<(), Error> {
        let access = Access {
            at: Timestamp::now(),
            operator: operator.to_owned(),
            kind,
            call_id,
        };
        let unix_ms = to_unix_ms(access.at);
        let name = format!("{unix_ms}-{:016x}", rand::random::<u64>());
        let collection = build_day_collection(unix_ms);
        self.put_json(&collection, &name, &access)?;
        self.put_json(&build_call_collection(call_id), &name, &access)?;
        self.restore_guard.copy_access(&collection, &name, &access)
    }

    /// Stores a read of each call of `actions`, whose evidence quotes its transcript.
    pub fn record_evidence_reads(
        &self,
        operator: &str,
        actions: &[ActionDetail],
    ) -> Result<(), Error> {
        let mut call_ids = Vec::from_iter(actions.iter().map(|action| action.call_id));
        call_ids.dedup();
        let record_read =
            |&call_id: &CallId| self.record_access(operator, AccessKind::Read, call_id);
        self.reader
            .archive()
            .map_concurrently(&call_ids, record_read)
            .into_iter()
            .collect()
    }

    /// Returns the entries of one call or of all. Without either argument, it covers seven days.
    pub fn list_accesses(
        &self,
        call_id: Option<CallId>,
        since: Option<Timestamp>,
    ) -> Result<AccessList, Error> {
        let today = kiln_net::read_unix_ms() / DAY_MS;
        let first_day = since.map_or(today - DEFAULT_DAY_COUNT, |since| {
            to_unix_ms(since) / DAY_MS
        });
        let collections = match call_id {
            Some(call_id) => vec![build_call_collection(call_id)],
            None if first_day + MAX_DAY_COUNT < today => {
                return Err(Error::InvalidRequest(format!(
                    "`since` is over {MAX_DAY_COUNT} days ago"
                )));
            }
            // Another host's clock may be ahead.
            None => (first_day..=today + 1)
                .map(|day| build_day_collection(day * DAY_MS))
                .collect(),
        };
        (self.restore_guard).restore_accesses(call_id.map_or(first_day, |_| 0))?;
        let (archive, mut list) = (self.reader.archive(), AccessList::default());
        let listings = archive.map_concurrently(&collections, |collection| {
            archive.list_documents(collection)
        });
        for (collection, names) in collections.iter().zip(listings) {
            for result in
                archive.map_concurrently(&names?, |name| self.read_json::<Access>(collection, name))
            {
                let access = Error::collect_damage(result, &mut list.damaged_objects)?.flatten();
                list.accesses
                    .extend(access.filter(|access| Some(access.at) >= since));
            }
        }
        list.accesses.sort_by_key(|access| access.at);
        Ok(list)
    }
}
