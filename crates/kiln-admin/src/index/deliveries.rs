//! The calls that the webhook has not accepted yet.

use std::collections::BTreeMap;

use kiln_archive::{ERASURE_STREAM, RETENTION_STREAM};
use kiln_protocol::CallId;
use rusqlite::{OptionalExtension, params};

use super::refresh::GENERATION;
use super::{SearchIndex, encode_id, read_id};
use crate::Error;

/// The sequence number of the last call that was considered for the queue.
const DELIVERY_CURSOR: &str = "deliveries";
const FIRST_RETRY_DELAY_MS: i64 = 1000;
/// The delay doubles this many times, to about 4 minutes.
const MAX_BACKOFF_EXPONENT: i64 = 8;
const LISTS_PER_TRANSACTION: usize = 256;

/// A number of change lists for each stream.
pub(crate) type StreamPositions = BTreeMap<String, u64>;

impl SearchIndex {
    /// Returns how far the index has read the streams of new calls.
    pub fn get_stream_positions(&self) -> Result<StreamPositions, Error> {
        let mut positions = self.read_positions("streams")?;
        positions.retain(|stream, _| ![ERASURE_STREAM, RETENTION_STREAM].contains(&&**stream));
        Ok(positions)
    }

    /// Returns how far [`Self::enqueue_late_deliveries`] has read the streams.
    pub fn get_delivery_positions(&self) -> Result<StreamPositions, Error> {
        self.read_positions("delivery_positions")
    }

    fn read_positions(&self, table: &str) -> Result<StreamPositions, Error> {
        Ok((self.connection.lock())
            .prepare(&format!("SELECT name, length FROM {table}"))?
            .query_map([], |row| Ok((row.get(0)?, row.get::<_, i64>(1)? as u64)))?
            .collect::<Result<_, _>>()?)
    }

    /// Queues the calls below `end_id` that are announced between the positions `start` and `end`,
    /// except in the lists that an earlier call has read.
    pub fn enqueue_late_deliveries(
        &self,
        mut start: StreamPositions,
        end: &StreamPositions,
        end_id: CallId,
    ) -> Result<(), Error> {
        start.extend(self.get_delivery_positions()?);
        for (stream, &length) in end {
            let mut position = start.get(stream).copied().unwrap_or(0);
            // After a restore, `position` can exceed `length`.
            while position != length {
                let indexes = Vec::from_iter((position..length).take(LISTS_PER_TRANSACTION));
                position = indexes.last().map_or(length, |index| index + 1);
                let read_list = |&index: &u64| self.archive.read_change_list(stream, index);
                let mut call_ids = Vec::new();
                for result in self.archive.map_concurrently(&indexes, read_list) {
                    let list = Error::collect_damage(result.map_err(Error::from), &mut Vec::new())?;
                    call_ids.extend(list.into_iter().flat_map(|list| list.call_ids));
                }
                self.run_transaction(|connection| {
                    for &call_id in call_ids.iter().filter(|&&call_id| call_id < end_id) {
                        let sql = "INSERT OR IGNORE INTO deliveries VALUES (?, 0, 0)";
                        connection.execute(sql, [encode_id(call_id)])?;
                    }
                    let sql = "REPLACE INTO delivery_positions VALUES (?, ?)";
                    connection
                        .execute(sql, params![stream, position as i64])
                        .map(drop)
                })?;
            }
        }
        Ok(())
    }

    /// Returns whether a call below `end_id` is queued.
    pub fn has_delivery_before(&self, end_id: CallId) -> Result<bool, Error> {
        let sql = "SELECT EXISTS (SELECT * FROM deliveries WHERE id < ?)";
        Ok((self.connection.lock()).query_row(sql, [encode_id(end_id)], |row| row.get(0))?)
    }

    /// Queues the newly indexed calls whose id is at least `min_id`.
    pub fn enqueue_deliveries(&self, min_id: CallId) -> Result<(), Error> {
        self.run_transaction(|connection| {
            let sql = "INSERT OR IGNORE INTO deliveries SELECT id, 0, 0 FROM calls NOT INDEXED
                WHERE sequence > coalesce((SELECT value FROM cursors WHERE name = ?), 0) AND id >= ?";
            connection.execute(sql, params![DELIVERY_CURSOR, encode_id(min_id)])?;
            let sql = "REPLACE INTO cursors SELECT ?, coalesce(max(sequence), 0) FROM calls";
            connection.execute(sql, [DELIVERY_CURSOR]).map(drop)
        })
    }

    /// Returns up to `limit` calls that are due at `unix_ms`. New calls precede retries.
    pub fn list_due_deliveries(&self, unix_ms: u64, limit: u32) -> Result<Vec<CallId>, Error> {
        Ok((self.connection.lock())
            .prepare(
                "SELECT id FROM deliveries WHERE due_unix_ms <= ? ORDER BY due_unix_ms LIMIT ?",
            )?
            .query_map(params![unix_ms as i64, limit], read_id)?
            .collect::<Result<_, _>>()?)
    }

    /// Removes each call that was delivered, and schedules a retry of each other one.
    pub fn record_deliveries(
        &self,
        outcomes: &[(CallId, bool)],
        unix_ms: u64,
    ) -> Result<(), Error> {
        self.run_transaction(|connection| {
            let mut delete = connection.prepare("DELETE FROM deliveries WHERE id = ?")?;
            let mut postpone = connection.prepare(
                "UPDATE deliveries SET due_unix_ms = ? + (? << min(failure_count, ?)),
                 failure_count = failure_count + 1 WHERE id = ?",
            )?;
            for &(call_id, is_delivered) in outcomes {
                let id = encode_id(call_id);
                match is_delivered {
                    true => delete.execute([id])?,
                    false => postpone.execute(params![
                        unix_ms as i64,
                        FIRST_RETRY_DELAY_MS,
                        MAX_BACKOFF_EXPONENT,
                        id
                    ])?,
                };
            }
            Ok(())
        })
    }

    /// Counts the queued calls whose delivery has failed.
    pub fn count_failed_deliveries(&self) -> Result<u32, Error> {
        let sql = "SELECT count(*) FROM deliveries WHERE due_unix_ms > 0";
        Ok(self
            .connection
            .lock()
            .query_row(sql, [], |row| row.get(0))?)
    }

    /// Returns the lowest id from `min_id` of an archived call that may be undelivered.
    pub fn find_oldest_undelivered(&self, min_id: CallId) -> Result<Option<CallId>, Error> {
        let generation = self.get_cursor(GENERATION)?;
        self.cover_archive()?;
        let find_oldest = |table: &str| {
            let sql = format!("SELECT id FROM {table} WHERE id >= ? ORDER BY id LIMIT 1");
            self.connection
                .lock()
                .query_row(&sql, [encode_id(min_id)], read_id)
                .optional()
        };
        // In the order in which a call moves through the tables.
        let pending_id = find_oldest("pending_calls")?;
        self.enqueue_deliveries(min_id)?;
        let queued_id = find_oldest("deliveries")?;
        let uncovered_id = (self.get_cursor(GENERATION)? != generation).then_some(min_id);
        Ok([pending_id, queued_id, uncovered_id]
            .into_iter()
            .flatten()
            .min())
    }
}
