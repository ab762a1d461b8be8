//! Brings the index up to date with the archive's change lists.

use std::collections::HashSet;

use kiln_net::read_unix_ms;
use kiln_protocol::CallId;
use rayon::prelude::*;
use rusqlite::params;

use super::{Entry, SearchIndex, encode_id, read_id, store_entry};
use crate::Error;

/// Every change list older than this cursor's time has been read.
const CHANGE_CURSOR: &str = "changes";
/// The cursor advances in steps, so that most refreshes of an idle archive write nothing.
const CURSOR_STEP_MS: u64 = 60_000;
const CHANGE_LISTS_PER_TRANSACTION: usize = 2000;
const CALLS_PER_TRANSACTION: u32 = 20_000;

impl SearchIndex {
    /// Indexes every call that was archived or erased before this method was called.
    pub fn refresh(&self) -> Result<(), Error> {
        let _guard = self.refresh_lock.lock();
        let settled_unix_ms = read_unix_ms().saturating_sub(kiln_archive::MAX_CLOCK_SKEW_MS);
        self.read_change_lists(settled_unix_ms)?;
        let mut last_id = Some(CallId::default());
        while let Some(after_id) = last_id {
            last_id = self.index_pending_calls(after_id, settled_unix_ms)?;
        }
        Ok(())
    }

    /// Makes the next refresh read all change lists again.
    pub fn rewind(&self) -> Result<(), Error> {
        self.connection
            .lock()
            .execute("DELETE FROM change_lists", [])?;
        self.set_cursor(CHANGE_CURSOR, 0)
    }

    /// Adds the calls of each unread change list to `pending_calls`.
    fn read_change_lists(&self, settled_unix_ms: u64) -> Result<(), Error> {
        let cursor = (self.get_cursor(CHANGE_CURSOR)? as u64).min(settled_unix_ms);
        let mut list_ids = self.archive.list_change_lists(cursor..=u64::MAX)?;
        let read_ids: HashSet<String> = self
            .connection
            .lock()
            .prepare("SELECT id FROM change_lists")?
            .query_map([], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        list_ids.retain(|id| !read_ids.contains(&id.to_string()));

        for ids in list_ids.chunks(CHANGE_LISTS_PER_TRANSACTION) {
            let lists = ids
                .par_iter()
                .map(|&id| skip_corrupt(self.archive.read_change_list(id)));
            let lists: Vec<_> = lists.collect::<Result<_, _>>()?;
            self.run_transaction(|connection| {
                let mut insert_list = connection.prepare("REPLACE INTO change_lists VALUES (?, ?)")?;
                let mut insert_call = connection.prepare(
                    "INSERT INTO pending_calls VALUES (?1, ?2, ?3)
                     ON CONFLICT DO UPDATE SET is_erasure = is_erasure OR ?2, unix_ms = max(unix_ms, ?3)",
                )?;
                for (id, list) in ids.iter().zip(lists) {
                    let unix_ms = id.unix_ms() as i64;
                    insert_list.execute(params![unix_ms, id.to_string()])?;
                    for call_id in list.call_ids {
                        insert_call.execute(params![encode_id(call_id), list.is_erasure, unix_ms])?;
                    }
                }
                Ok(())
            })?;
        }
        if settled_unix_ms > cursor + CURSOR_STEP_MS {
            self.set_cursor(CHANGE_CURSOR, settled_unix_ms as i64)?;
            self.connection.lock().execute(
                "DELETE FROM change_lists WHERE unix_ms < ?",
                [settled_unix_ms as i64],
            )?;
        }
        Ok(())
    }

    /// Indexes one batch of the pending calls after `after_id`, and returns the batch's last id.
    /// A call stays pending until its manifest shows the change or the announcement has expired.
    fn index_pending_calls(
        &self,
        after_id: CallId,
        settled_unix_ms: u64,
    ) -> Result<Option<CallId>, Error> {
        let call_ids: Vec<CallId> = self
            .connection
            .lock()
            .prepare("SELECT id FROM pending_calls WHERE id > ? ORDER BY id LIMIT ?")?
            .query_map(params![encode_id(after_id), CALLS_PER_TRANSACTION], read_id)?
            .collect::<Result<_, _>>()?;
        let Some(&last_id) = call_ids.last() else {
            return Ok(None);
        };
        let entries = call_ids
            .par_iter()
            .map(|&id| Ok(skip_corrupt(self.archive.read_manifest(id))?.map(Entry::from)));
        let entries: Vec<Option<Entry>> = entries.collect::<Result<_, Error>>()?;
        self.run_transaction(|connection| {
            let mut delete = connection.prepare(
                "DELETE FROM pending_calls WHERE id = ? AND (is_erasure <= ? OR unix_ms < ?)",
            )?;
            for (&call_id, entry) in call_ids.iter().zip(&entries) {
                entry
                    .iter()
                    .try_for_each(|entry| store_entry(connection, entry))?;
                let is_erased = entry.as_ref().map(|entry| entry.is_erased);
                delete.execute(params![
                    encode_id(call_id),
                    is_erased,
                    settled_unix_ms as i64
                ])?;
            }
            Ok(())
        })?;
        Ok(Some(last_id))
    }
}

/// One corrupt object must not make every other call unsearchable.
fn skip_corrupt<T: Default>(result: Result<T, kiln_archive::Error>) -> Result<T, Error> {
    match result {
        Err(error @ kiln_archive::Error::Corrupt { .. }) => {
            tracing::error!(%error, "omitting a corrupt object from the search index");
            Ok(T::default())
        }
        result => Ok(result?),
    }
}
