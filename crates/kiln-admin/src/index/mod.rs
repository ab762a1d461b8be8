//! A SQLite index of the archived calls. It is a cache of the manifests.

mod coverage;
mod deliveries;
mod refresh;
mod terms;

use std::collections::BTreeMap;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use kiln_archive::{Archive, CallSummary, Manifest, Marker};
use kiln_protocol::{CallId, Message};
use parking_lot::Mutex;
use rusqlite::{Connection, OptionalExtension, Row, ToSql, TransactionBehavior, params};

pub(crate) use self::deliveries::StreamPositions;
pub(crate) use self::terms::{CallerNumber, LabelValue, NationalNumber, Term, list_terms};
use crate::masking::{list_possible_policies, mask_summary};
use crate::private_files::{create_private_directory, inherit_owner};
use crate::{CallListing, CallState, Error};

/// The name holds the schema version, so another version builds its own index.
const FILE_NAME: &str = "calls-4.sqlite";
/// Deleted, because erasures no longer reach them.
const PREVIOUS_FILE_NAMES: [&str; 3] = ["calls-1.sqlite", "calls-2.sqlite", "calls-3.sqlite"];
const SCHEMA: &str = "
    PRAGMA secure_delete = ON;
    PRAGMA cache_size = -262144;
    CREATE TABLE IF NOT EXISTS calls (
        sequence INTEGER PRIMARY KEY AUTOINCREMENT, id BLOB UNIQUE,
        frame_count INTEGER, is_erased INTEGER, summary BLOB);
    CREATE TABLE IF NOT EXISTS terms (term TEXT, id BLOB, PRIMARY KEY (term, id)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS pending_calls (id BLOB PRIMARY KEY, problem TEXT) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS streams (name TEXT PRIMARY KEY, length INTEGER, nonce INTEGER);
    CREATE TABLE IF NOT EXISTS covered_partitions (unix_ms INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS deliveries (
        id BLOB PRIMARY KEY, failure_count INTEGER, due_unix_ms INTEGER) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS due_deliveries ON deliveries (due_unix_ms);
    CREATE TABLE IF NOT EXISTS delivery_positions (name TEXT PRIMARY KEY, length INTEGER);
    CREATE TABLE IF NOT EXISTS cursors (name TEXT PRIMARY KEY, value INTEGER);
";
/// The largest time that a call id can hold.
pub(crate) const MAX_UNIX_MS: u64 = (1 << 48) - 1;

pub(crate) struct SearchIndex {
    connection: Mutex<Connection>,
    archive: Archive,
    directory: PathBuf,
    /// The inode of the file that `connection` has open.
    inode: Mutex<u64>,
}

impl SearchIndex {
    pub fn open(directory: &Path, archive: Archive) -> Result<Self, Error> {
        create_private_directory(directory)?;
        for name in PREVIOUS_FILE_NAMES {
            let path = directory.join(name);
            // The older release's console runs until the upgrade restarts it.
            if kiln_cluster::is_file_open(&path) {
                continue;
            }
            match std::fs::remove_file(path) {
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        let mut connection = Connection::open(directory.join(FILE_NAME))?;
        inherit_owner(&directory.join(FILE_NAME))?;
        connection.busy_timeout(Duration::from_secs(60))?;
        connection.set_transaction_behavior(TransactionBehavior::Immediate);
        connection.execute_batch(SCHEMA)?;
        Ok(Self {
            connection: connection.into(),
            archive,
            directory: directory.to_owned(),
            inode: std::fs::metadata(directory.join(FILE_NAME))?.ino().into(),
        })
    }

    /// Opens a new file if an operator has deleted this one.
    fn reopen_if_deleted(&self) -> Result<(), Error> {
        let mut inode = self.inode.lock();
        let metadata = std::fs::metadata(self.directory.join(FILE_NAME));
        if metadata.is_ok_and(|metadata| metadata.ino() == *inode) {
            return Ok(());
        }
        let index = Self::open(&self.directory, self.archive.clone())?;
        // A search that began on the old file must see another generation.
        index.set_cursor(refresh::GENERATION, kiln_net::read_unix_ms() as i64)?;
        *self.connection.lock() = index.connection.into_inner();
        *inode = index.inode.into_inner();
        Ok(())
    }

    /// Returns the newest `limit` calls in `ids` that have all `terms`. The first term drives the
    /// query, so it should be the most selective.
    pub fn find_calls(
        &self,
        terms: &[Term],
        ids: Range<CallId>,
        limit: u32,
    ) -> Result<Vec<CallListing>, Error> {
        let source = if terms.is_empty() {
            "calls"
        } else {
            "terms CROSS JOIN calls USING (id)"
        };
        let mut sql = format!(
            "SELECT id, frame_count, is_erased, summary FROM {source} WHERE id >= ? AND id < ?"
        );
        for index in 0..terms.len() {
            sql += match index {
                0 => " AND term = ?",
                _ => {
                    " AND (SELECT count(*) FROM terms other WHERE other.term = ? AND other.id = terms.id)"
                }
            };
        }
        sql += &format!(" ORDER BY id DESC LIMIT {limit}");
        let (start, end) = (encode_id(ids.start), encode_id(ids.end));
        let mut parameters: Vec<&dyn ToSql> = vec![&start, &end];
        parameters.extend(terms.iter().map(|term| term as &dyn ToSql));
        let read_listing = |row: &Row| {
            let state = if row.get("is_erased")? {
                CallState::Erased
            } else {
                CallState::Archived
            };
            Ok(CallListing::new(
                read_id(row)?,
                state,
                row.get("frame_count")?,
                read_summary(row)?,
            ))
        };
        Ok(self
            .connection
            .lock()
            .prepare(&sql)?
            .query_map(&*parameters, read_listing)?
            .collect::<Result<_, _>>()?)
    }

    /// Describes each manifest in `ids` that is damaged or missing.
    pub fn list_problems(&self, ids: Range<CallId>) -> Result<BTreeMap<CallId, String>, Error> {
        Ok((self.connection.lock())
            .prepare("SELECT id, problem FROM pending_calls WHERE id >= ? AND id < ? AND problem NOT NULL")?
            .query_map([ids.start, ids.end].map(encode_id), |row| Ok((read_id(row)?, row.get(1)?)))?
            .collect::<Result<_, _>>()?)
    }

    /// Records that closed calls need no operator.
    pub fn mark_resolved(&self, call_ids: &[CallId]) -> Result<(), Error> {
        if call_ids.is_empty() {
            return Ok(());
        }
        let delete_marker =
            |&call_id: &CallId| self.archive.delete_call_marker(Marker::Parked, call_id);
        let results = self.archive.map_concurrently(call_ids, delete_marker);
        results.into_iter().collect::<Result<(), _>>()?;
        self.run_transaction(|connection| {
            call_ids
                .iter()
                .try_for_each(|&id| delete_term(connection, Term::Unresolved, id))
        })
    }

    /// Returns up to `limit` calls that were indexed after `sequence`, with their sequence numbers.
    pub fn list_calls_after(&self, sequence: i64, limit: u32) -> Result<Vec<(i64, CallId)>, Error> {
        let connection = self.connection.lock();
        let mut statement = connection.prepare(
            "SELECT sequence, id FROM calls WHERE sequence > ? ORDER BY sequence LIMIT ?",
        )?;
        let rows = statement.query_map(params![sequence, limit], |row| {
            Ok((row.get(0)?, read_id(row)?))
        })?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    /// Returns a named cursor, which starts at 0.
    pub fn get_cursor(&self, name: &str) -> Result<i64, Error> {
        Ok(self.find_cursor(name)?.unwrap_or(0))
    }

    fn find_cursor(&self, name: &str) -> Result<Option<i64>, Error> {
        let value = self.connection.lock().query_row(
            "SELECT value FROM cursors WHERE name = ?",
            [name],
            |row| row.get(0),
        );
        Ok(value.optional()?)
    }

    pub fn set_cursor(&self, name: &str, value: i64) -> Result<(), Error> {
        self.connection
            .lock()
            .execute("REPLACE INTO cursors VALUES (?, ?)", params![name, value])?;
        Ok(())
    }

    fn run_transaction(
        &self,
        operation: impl FnOnce(&Connection) -> rusqlite::Result<()>,
    ) -> Result<(), Error> {
        let mut connection = self.connection.lock();
        let transaction = connection.transaction()?;
        operation(&transaction)?;
        Ok(transaction.commit()?)
    }
}

/// What the index keeps of a manifest.
struct Entry {
    call_id: CallId,
    frame_count: u32,
    is_erased: bool,
    summary: CallSummary,
}

impl From<Manifest> for Entry {
    fn from(manifest: Manifest) -> Self {
        let summary = build_summary(&manifest.records);
        Self {
            call_id: manifest.call_id,
            frame_count: manifest.frame_count,
            is_erased: manifest.erased_unix_ms.is_some(),
            summary,
        }
    }
}

/// Returns the summary from which a call's terms derive.
pub(crate) fn build_summary(records: &[kiln_archive::LoggedRecord]) -> CallSummary {
    let mut summary = CallSummary::from_records(records);
    mask_summary(&mut summary);
    // A hang-up can precede the lookup.
    if summary.policy_hashes.is_empty() {
        let records = crate::detail::decode_records(records).unwrap_or_default();
        list_possible_policies(&records).for_each(|digits| summary.add_policy(&digits));
    }
    summary
}

/// Inserts `entry`. Only an erasure replaces an existing row, so a stale read cannot undo one.
fn store_entry(connection: &Connection, entry: &Entry) -> rusqlite::Result<()> {
    let id = encode_id(entry.call_id);
    let mut select =
        connection.prepare_cached("SELECT is_erased, summary FROM calls WHERE id = ?")?;
    match select
        .query_row([id], |row| Ok((row.get(0)?, read_summary(row)?)))
        .optional()?
    {
        Some((false, summary)) if entry.is_erased => {
            list_terms(&summary, false)
                .try_for_each(|term| delete_term(connection, term, entry.call_id))?;
        }
        Some(_) => return Ok(()),
        None => {}
    }
    connection
        .prepare_cached("INSERT INTO calls VALUES (NULL, ?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET is_erased = ?3, summary = ?4")?
        .execute(params![id, entry.frame_count, entry.is_erased, entry.summary.encode_to_vec()])?;
    let mut insert = connection.prepare_cached("INSERT OR IGNORE INTO terms VALUES (?, ?)")?;
    list_terms(&entry.summary, entry.is_erased)
        .try_for_each(|term| insert.execute(params![term, id]).map(drop))
}

fn delete_term(connection: &Connection, term: Term, call_id: CallId) -> rusqlite::Result<()> {
    let mut statement = connection.prepare_cached("DELETE FROM terms WHERE term = ? AND id = ?")?;
    statement
        .execute(params![term, encode_id(call_id)])
        .map(drop)
}

fn encode_id(call_id: CallId) -> [u8; 16] {
    call_id.to_u128().to_be_bytes()
}

fn read_id(row: &Row) -> rusqlite::Result<CallId> {
    Ok(CallId::from_u128(u128::from_be_bytes(row.get("id")?)))
}

fn read_summary(row: &Row) -> rusqlite::Result<CallSummary> {
    let summary = CallSummary::decode(row.get_ref("summary")?.as_blob()?);
    Ok(summary.map_err(rusqlite::types::FromSqlError::other)?)
}
