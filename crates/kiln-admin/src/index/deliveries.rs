//! The calls that the webhook has not accepted yet.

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

impl SearchIndex {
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
