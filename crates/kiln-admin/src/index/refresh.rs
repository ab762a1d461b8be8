//! Follows the archive's change streams. Where one cannot be followed, the index forgets what it
//! has covered, and later searches list the manifests instead.

use std::fs::File;

use kiln_archive::{ERASURE_STREAM, RETENTION_STREAM, build_manifest_path};
use kiln_protocol::CallId;
use rusqlite::{Connection, OptionalExtension, params};

use super::{Entry, SearchIndex, encode_id, read_id, store_entry};
use crate::Error;
use crate::restore_guard::{read_lost_calls, read_restore_stamp};

/// 1 once the streams have cursors. A stream that appears later is read from its start.
const IS_FOLLOWING: &str = "is_following";
/// Rises whenever the index forgets its coverage.
pub(super) const GENERATION: &str = "generation";
/// Precedes a stream's name. From the list with this index on, its calls are indexed or pending.
const FIRST_READ_LIST: &str = "first_read_list:";
const LISTS_PER_READ: u64 = 256;
const RETENTION_STAMP: &str = "retention_stamp";
const RESTORE_STAMP: &str = "restore_stamp";
/// With more unread lists, listing only what a search needs is faster.
const MAX_UNREAD_LISTS: u64 = 5000;
/// A new index starts this far before the end of each stream, and so has the latest calls at once.
const INITIAL_LIST_COUNT: u64 = 4;
pub(super) const CALLS_PER_TRANSACTION: usize = 2000;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Cursor {
    length: u64,
    /// The nonce of the last list, or 0 if that is unreadable.
    nonce: u64,
}

enum Changes {
    Calls(Vec<CallId>),
    UnknownAdditions,
    /// Unknown calls were erased, or the archive was restored from a backup.
    UnknownRemovals,
}

impl SearchIndex {
    /// Applies every change that was announced before this method was called.
    pub fn refresh(&self) -> Result<(), Error> {
        self.reopen_if_deleted()?;
        // Excludes other threads and processes.
        let lock = File::open(&self.directory)?;
        lock.lock()?;
        // A backup can hold manifests that no change list names.
        let stamp = read_restore_stamp(&self.archive)?;
        if self.get_cursor(RESTORE_STAMP)? != stamp {
            self.run_transaction(|connection| {
                apply_changes(connection, &Changes::UnknownAdditions)
            })?;
            self.set_cursor(RESTORE_STAMP, stamp)?;
        }
        let (stamp, known_stamp) = (
            crate::retention_stamp::read_stamp(&self.archive)?,
            self.get_cursor(RETENTION_STAMP)?,
        );
        if stamp < known_stamp {
            self.clear()?;
        }
        if stamp != known_stamp {
            self.set_cursor(RETENTION_STAMP, stamp)?;
        }
        self.read_streams()?;
        let call_ids: Vec<CallId> = (self.connection.lock())
            .prepare("SELECT id FROM pending_calls")?
            .query_map([], read_id)?
            .collect::<Result<_, _>>()?;
        self.index_calls(&call_ids)
    }

    /// Indexes the calls that were announced from `since_unix_ms` on. Unlike a listing of the
    /// manifests, this finds those that are missing.
    pub fn cover_announced_calls(&self, since_unix_ms: u64) -> Result<(), Error> {
        let generation = self.get_generation()?;
        for stream in self.archive.list_call_streams()? {
            let name = format!("{FIRST_READ_LIST}{stream}");
            let length = self.get_stream_cursor(&stream)?.length;
            let mut end = self
                .find_cursor(&name)?
                .map_or(length, |index| index as u64);
            while end > 0 && !self.archive.is_list_older(&stream, end - 1, since_unix_ms) {
                let start = end.saturating_sub(LISTS_PER_READ);
                let read_list = |&index: &u64| Ok(self.archive.read_change_list(&stream, index)?);
                let mut call_ids = Vec::new();
                for list in self
                    .archive
                    .map_concurrently(&Vec::from_iter(start..end), read_list)
                {
                    let list = Error::collect_damage(list, &mut Vec::new())?;
                    call_ids.extend(list.into_iter().flat_map(|list| list.call_ids));
                }
                self.index_new_calls(&call_ids)?;
                end = start;
            }
            self.connection.lock().execute(
                "REPLACE INTO cursors
                 SELECT ?, ? WHERE ? = coalesce((SELECT value FROM cursors WHERE name = ?), 0)",
                params![name, end as i64, generation, GENERATION],
            )?;
        }
        Ok(())
    }

    /// Forgets every call.
    pub fn clear(&self) -> Result<(), Error> {
        self.run_transaction(|connection| apply_changes(connection, &Changes::UnknownRemovals))
    }

    /// Indexes calls whose manifests must exist, unless a restore has lost them. One that has a problem stays pending.
    pub(super) fn index_calls(&self, call_ids: &[CallId]) -> Result<(), Error> {
        for call_ids in call_ids.chunks(CALLS_PER_TRANSACTION) {
            let results = self.archive.map_concurrently(call_ids, |&call_id| {
                let missing =
                    kiln_archive::Error::NotFound(build_manifest_path(call_id).to_string());
                match self
                    .archive
                    .read_manifest(call_id)
                    .and_then(|manifest| manifest.ok_or(missing))
                {
                    Ok(manifest) => {
                        Ok((manifest.check_complete().err(), Some(Entry::from(manifest))))
                    }
                    Err(error) if error.is_data_loss() => Ok((Some(error), None)),
                    Err(error) => Err(error),
                }
            });
            let results = results.into_iter().collect::<Result<Vec<_>, _>>()?;
            let is_missing = |error: &_| matches!(error, kiln_archive::Error::NotFound(_));
            let lost_ids = match results
                .iter()
                .flat_map(|(problem, _)| problem)
                .any(is_missing)
            {
                true => read_lost_calls(&self.archive)?,
                false => Default::default(),
            };
            self.run_transaction(|connection| {
                let mut delete = connection.prepare("DELETE FROM pending_calls WHERE id = ?")?;
                let mut insert = connection.prepare("REPLACE INTO pending_calls VALUES (?, ?)")?;
                for (&call_id, (problem, entry)) in call_ids.iter().zip(results) {
                    entry
                        .iter()
                        .try_for_each(|entry| store_entry(connection, entry))?;
                    match problem
                        .filter(|error| !(is_missing(error) && lost_ids.contains(&call_id)))
                    {
                        Some(error) => {
                            insert.execute(params![encode_id(call_id), error.to_string()])?
                        }
                        None => delete.execute([encode_id(call_id)])?,
                    };
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    fn read_streams(&self) -> Result<(), Error> {
        let is_following = self.get_cursor(IS_FOLLOWING)? == 1;
        let mut streams: Vec<String> = (self.connection.lock())
            .prepare("SELECT name FROM streams")?
            .query_map([], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        streams.extend(self.archive.list_streams()?);
        streams.sort_unstable();
        streams.dedup();
        let results = self.archive.map_concurrently(&streams, |stream| {
            let cursor = self.get_stream_cursor(stream)?;
            let length = self.archive.find_stream_length(stream, cursor.length)?;
            let end = self.read_cursor(stream, length)?;
            let changes = match is_following {
                _ if end == cursor => return Ok(()),
                true => self.read_changes(stream, cursor, length)?,
                false => {
                    let start =
                        self.read_cursor(stream, length.saturating_sub(INITIAL_LIST_COUNT))?;
                    self.read_changes(stream, start, length)?
                }
            };
            self.run_transaction(|connection| {
                let values = params![stream, end.length as i64, end.nonce as i64];
                connection.execute("REPLACE INTO streams VALUES (?, ?, ?)", values)?;
                let values = params![format!("{FIRST_READ_LIST}{stream}"), end.length as i64];
                connection.execute("INSERT OR IGNORE INTO cursors VALUES (?, ?)", values)?;
                apply_changes(connection, &changes)
            })
        });
        results.into_iter().collect::<Result<(), Error>>()?;
        if !is_following {
            self.set_cursor(IS_FOLLOWING, 1)?;
        }
        Ok(())
    }

    fn get_stream_cursor(&self, stream: &str) -> Result<Cursor, Error> {
        let sql = "SELECT length, nonce FROM streams WHERE name = ?";
        let cursor = self.connection.lock().query_row(sql, [stream], |row| {
            let (length, nonce): (i64, i64) = row.try_into()?;
            Ok(Cursor {
                length: length as u64,
                nonce: nonce as u64,
            })
        });
        Ok(cursor.optional()?.unwrap_or_default())
    }

    fn read_cursor(&self, stream: &str, length: u64) -> Result<Cursor, Error> {
        let nonce = match length
            .checked_sub(1)
            .map(|index| self.archive.read_change_list(stream, index))
        {
            Some(Ok(list)) => list.nonce,
            Some(Err(error)) if !error.is_data_loss() => return Err(error.into()),
            _ => 0,
        };
        Ok(Cursor { length, nonce })
    }

    fn read_changes(&self, stream: &str, cursor: Cursor, length: u64) -> Result<Changes, Error> {
        if length < cursor.length || self.read_cursor(stream, cursor.length)? != cursor {
            return Ok(Changes::UnknownRemovals);
        }
        let unknown_changes = match stream {
            ERASURE_STREAM | RETENTION_STREAM => Changes::UnknownRemovals,
            _ => Changes::UnknownAdditions,
        };
        if length - cursor.length > MAX_UNREAD_LISTS {
            return Ok(unknown_changes);
        }
        let read_list = |&index: &u64| self.archive.read_change_list(stream, index);
        let mut call_ids = Vec::new();
        for list in self
            .archive
            .map_concurrently(&Vec::from_iter(cursor.length..length), read_list)
        {
            match list {
                Err(error) if error.is_data_loss() => {
                    tracing::warn!(%error, "the search index lists the manifests instead");
                    return Ok(unknown_changes);
                }
                list => call_ids.extend(list?.call_ids),
            }
        }
        Ok(Changes::Calls(call_ids))
    }
}

fn apply_changes(connection: &Connection, changes: &Changes) -> rusqlite::Result<()> {
    match changes {
        Changes::Calls(call_ids) => {
            let mut insert = connection.prepare("REPLACE INTO pending_calls VALUES (?, NULL)")?;
            return call_ids
                .iter()
                .try_for_each(|&id| insert.execute([encode_id(id)]).map(drop));
        }
        // The calls that still exist are queued for delivery again when they are indexed.
        Changes::UnknownRemovals => connection.execute_batch(
            "DELETE FROM calls; DELETE FROM terms; DELETE FROM pending_calls; DELETE FROM deliveries;
             DELETE FROM delivery_positions",
        )?,
        Changes::UnknownAdditions => {}
    }
    connection.execute("DELETE FROM covered_partitions", [])?;
    connection.execute(
        "DELETE FROM cursors WHERE instr(name, ?) = 1",
        [FIRST_READ_LIST],
    )?;
    let sql = "INSERT INTO cursors VALUES (?, 1) ON CONFLICT DO UPDATE SET value = value + 1";
    connection.execute(sql, [GENERATION]).map(drop)
}
