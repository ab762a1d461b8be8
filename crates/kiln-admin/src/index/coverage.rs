//! Reads the manifests that precede the index's stream cursors, newest first and only as far as a
//! search needs them.

use std::collections::HashSet;
use std::ops::Range;

use kiln_archive::Marker;
use kiln_protocol::CallId;
use rusqlite::params;

use super::refresh::{CALLS_PER_TRANSACTION, GENERATION};
use super::{MAX_UNIX_MS, SearchIndex, Term, encode_id};
use crate::search::list_all_ids;
use crate::{CallListing, Error};

/// Stands for all partitions in `covered_partitions`.
const ALL_PARTITIONS: i64 = -1;
/// Batches of partitions double up to this size, because one partition can satisfy a search.
const MAX_CONCURRENT_PARTITIONS: usize = 64;
/// The manifests of this many of the newest calls back up their parked markers.
const RECENT_CALL_COUNT: u32 = 1000;

impl SearchIndex {
    /// Like [`Self::find_calls`], after reading all of the archive that could change the result.
    /// `is_live` selects the calls that may have a marker but no manifest yet.
    pub fn search_archive(
        &self,
        terms: &[Term],
        ids: Range<CallId>,
        limit: u32,
        is_live: impl Fn(CallId) -> bool,
    ) -> Result<Vec<CallListing>, Error> {
        loop {
            self.refresh()?;
            let generation = self.get_cursor(GENERATION)?;
            if terms == [Term::Unresolved] {
                self.cover_unresolved_calls(generation, &is_live)?;
            } else {
                self.cover_search(terms, ids.clone(), limit, generation)?;
            }
            let calls = self.find_calls(terms, ids.clone(), limit)?;
            if self.get_cursor(GENERATION)? == generation {
                return Ok(calls);
            }
        }
    }

    /// Indexes every manifest.
    pub fn cover_archive(&self) -> Result<(), Error> {
        self.cover_calls(list_all_ids()).map(drop)
    }

    /// Indexes every manifest in `ids`. They stay indexed while the generation is the returned one.
    pub fn cover_calls(&self, ids: Range<CallId>) -> Result<i64, Error> {
        self.refresh()?;
        let generation = self.get_generation()?;
        self.cover_search(&[], ids, u32::MAX, generation)?;
        Ok(generation)
    }

    pub fn get_generation(&self) -> Result<i64, Error> {
        self.get_cursor(GENERATION)
    }

    /// Gives a parked marker to every archived call that may need an operator.
    pub fn restore_parked_markers(&self) -> Result<(), Error> {
        let calls = self.search_archive(&[Term::Parked], list_all_ids(), u32::MAX, |_| false)?;
        let mut call_ids: Vec<_> = calls.iter().map(|call| call.id).collect();
        call_ids.extend(self.list_problems(list_all_ids())?.into_keys());
        let put_marker = |&call_id: &CallId| self.archive.put_call_marker(Marker::Parked, call_id);
        let results = self.archive.map_concurrently(&call_ids, put_marker);
        results.into_iter().collect::<Result<(), _>>()?;
        Ok(self.archive.confirm_parked_markers()?)
    }

    fn cover_unresolved_calls(
        &self,
        generation: i64,
        is_live: impl Fn(CallId) -> bool,
    ) -> Result<(), Error> {
        if !self.archive.has_all_parked_markers()? {
            self.restore_parked_markers()?;
        }
        self.cover_search(&[], list_all_ids(), RECENT_CALL_COUNT, generation)?;
        let mut call_ids = self.archive.list_marked_calls(Marker::Parked)?;
        call_ids.retain(|&call_id| !is_live(call_id));
        self.index_new_calls(&call_ids)?;
        // A restore can bring back the marker of a call that this index knows as resolved.
        self.run_transaction(|connection| {
            let mut insert = connection.prepare(
                "INSERT OR IGNORE INTO terms SELECT ?, id FROM terms WHERE term = ? AND id = ?",
            )?;
            call_ids.iter().try_for_each(|&id| {
                (insert.execute(params![Term::Unresolved, Term::Parked, encode_id(id)])).map(drop)
            })
        })
    }

    fn cover_search(
        &self,
        terms: &[Term],
        ids: Range<CallId>,
        limit: u32,
        generation: i64,
    ) -> Result<(), Error> {
        let covered: HashSet<i64> = (self.connection.lock())
            .prepare("SELECT unix_ms FROM covered_partitions")?
            .query_map([], |row| row.get(0))?
            .collect::<Result<_, _>>()?;
        if covered.contains(&ALL_PARTITIONS) {
            return Ok(());
        }
        let is_satisfied_from = |start: CallId| -> Result<bool, Error> {
            let ids = start.max(ids.start)..ids.end;
            Ok(limit < u32::MAX && self.find_calls(terms, ids, limit)?.len() == limit as usize)
        };
        let unix_ms = ids.start.unix_ms()..=ids.end.unix_ms();
        let mut periods = self.archive.list_call_partitions(unix_ms.clone())?;
        periods.retain(|period| !covered.contains(&(*period.start() as i64)));
        let mut batch_size = 1;
        while let Some(newest) = periods.last() {
            if is_satisfied_from(crate::search::build_id_bound(newest.end() + 1))? {
                return Ok(());
            }
            let batch = periods.split_off(periods.len().saturating_sub(batch_size));
            batch_size = MAX_CONCURRENT_PARTITIONS.min(batch_size * 2);
            let listings = self
                .archive
                .map_concurrently(&batch, |period| self.archive.list_calls(period.clone()));
            let mut call_ids = listings
                .into_iter()
                .collect::<Result<Vec<_>, _>>()?
                .concat();
            let skipped_ids: Vec<_> = call_ids.extract_if(.., |id| !ids.contains(id)).collect();
            for call_ids in call_ids.rchunks(CALLS_PER_TRANSACTION) {
                self.index_new_calls(call_ids)?;
                if is_satisfied_from(call_ids[0])? {
                    return Ok(());
                }
            }
            let whole_periods = batch
                .iter()
                .filter(|period| !skipped_ids.iter().any(|id| period.contains(&id.unix_ms())));
            self.mark_covered(
                whole_periods.map(|period| *period.start() as i64),
                generation,
            )?;
        }
        if unix_ms == (0..=MAX_UNIX_MS) {
            self.mark_covered([ALL_PARTITIONS], generation)?;
            let sql = "DELETE FROM covered_partitions WHERE unix_ms != ?";
            self.connection.lock().execute(sql, [ALL_PARTITIONS])?;
        }
        Ok(())
    }

    /// Does nothing if the index has forgotten its coverage since `generation`.
    fn mark_covered(
        &self,
        partitions: impl IntoIterator<Item = i64>,
        generation: i64,
    ) -> Result<(), Error> {
        self.run_transaction(|connection| {
            let mut insert = connection.prepare(
                "REPLACE INTO covered_partitions
                 SELECT ? WHERE ? = coalesce((SELECT value FROM cursors WHERE name = ?), 0)",
            )?;
            (partitions.into_iter()).try_for_each(|unix_ms| {
                insert
                    .execute(params![unix_ms, generation, GENERATION])
                    .map(drop)
            })
        })
    }

    pub(super) fn index_new_calls(&self, call_ids: &[CallId]) -> Result<(), Error> {
        let states = self.get_erasure_states(call_ids)?;
        let calls = call_ids.iter().zip(states);
        self.index_calls(&Vec::from_iter(
            calls.filter_map(|(&id, state)| state.is_none().then_some(id)),
        ))
    }

    /// Returns whether each call is erased, or `None` if it is not indexed.
    pub fn get_erasure_states(&self, call_ids: &[CallId]) -> Result<Vec<Option<bool>>, Error> {
        let connection = self.connection.lock();
        let mut select = connection.prepare("SELECT max(is_erased) FROM calls WHERE id = ?")?;
        let states = call_ids
            .iter()
            .map(|&id| select.query_row([encode_id(id)], |row| row.get(0)));
        Ok(states.collect::<Result<_, _>>()?)
    }
}
