//! A replica's calls. In an archive outage most of them are closed and evicted. All but the oldest
//! of those are *dormant*, so that the cost of periodic work does not grow with the outage.

use std::collections::{BTreeMap, BTreeSet};

use kiln_protocol::CallId;
use rustc_hash::FxHashMap;

use super::calls::Call;
use super::disk::NeededSegments;

/// Evicted calls that stay awake, in addition to as many as were open during the outage. Calls
/// that were open together share segments, so they are best uploaded together.
const MIN_AWAKE_EVICTED_CALLS: usize = 256;

#[derive(Default)]
pub(super) struct CallMap {
    /// The calls that periodic work visits.
    pub awake: FxHashMap<CallId, Box<Call>>,
    dormant: BTreeMap<CallId, Box<Call>>,
    /// The first entry segment and the first checkpoint segment of each dormant call.
    dormant_segments: [BTreeSet<(u32, CallId)>; 2],
    /// The most open calls, idle ones aside, since there last was no evicted one.
    peak_open_count: usize,
}

impl Call {
    fn list_first_segments(&self) -> [u32; 2] {
        [
            self.checkpoints.first_entry_segment,
            self.checkpoints.get_first_segment(),
        ]
    }
}

impl FromIterator<(CallId, Box<Call>)> for CallMap {
    fn from_iter<T: IntoIterator<Item = (CallId, Box<Call>)>>(calls: T) -> Self {
        Self {
            awake: calls.into_iter().collect(),
            ..Self::default()
        }
    }
}

impl CallMap {
    pub fn len(&self) -> usize {
        self.awake.len() + self.dormant.len()
    }

    pub fn count_open_calls(&self) -> usize {
        self.awake
            .values()
            .filter(|call| !call.log.is_closed())
            .count()
    }

    pub fn get_peak_open_count(&self) -> usize {
        self.peak_open_count
    }

    pub fn contains_key(&self, call_id: &CallId) -> bool {
        self.get(call_id).is_some()
    }

    #[inline]
    pub fn get(&self, call_id: &CallId) -> Option<&Call> {
        let call = self
            .awake
            .get(call_id)
            .or_else(|| self.dormant.get(call_id))?;
        Some(call)
    }

    /// Wakes the call if it is dormant.
    #[inline]
    pub fn get_mut(&mut self, call_id: &CallId) -> Option<&mut Call> {
        if !self.dormant.is_empty() && !self.awake.contains_key(call_id) {
            self.wake_call(*call_id);
        }
        Some(self.awake.get_mut(call_id)?)
    }

    /// `call_id` must be new.
    pub fn insert(&mut self, call_id: CallId, call: Box<Call>) {
        self.awake.insert(call_id, call);
    }

    pub fn remove(&mut self, call_id: &CallId) -> Option<Box<Call>> {
        self.wake_call(*call_id);
        self.awake.remove(call_id)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&CallId, &Call)> {
        self.awake
            .iter()
            .chain(&self.dormant)
            .map(|(call_id, call)| (call_id, &**call))
    }

    /// Marks every call as one that the replica may not vote on.
    pub fn distrust_calls(&mut self) {
        let calls = self.awake.values_mut().chain(self.dormant.values_mut());
        calls.for_each(|call| call.is_trusted = false);
    }

    /// Lowers `needed` to the segments of the dormant calls.
    pub fn include_dormant_segments(&self, needed: &mut NeededSegments) {
        for (needed, segments) in [&mut needed.entries, &mut needed.checkpoints]
            .into_iter()
            .zip(&self.dormant_segments)
        {
            *needed = segments
                .first()
                .map_or(*needed, |(segment, _)| *segment.min(needed));
        }
    }

    /// Applies `evict` to the awake calls. Then keeps the oldest evicted calls awake, and makes the
    /// others dormant.
    pub fn evict_calls(&mut self, mut evict: impl FnMut(CallId, &mut Call)) {
        let (mut call_ids, mut open_count) = (Vec::new(), 0);
        for (&call_id, call) in &mut self.awake {
            evict(call_id, call);
            match (
                call.log.is_close_committed(),
                call.log.has_evicted_records(),
            ) {
                (false, false) => open_count += 1,
                (true, true) => call_ids.push(call_id),
                _ => {}
            }
        }
        let previous_peak = if call_ids.is_empty() && self.dormant.is_empty() {
            0
        } else {
            self.peak_open_count
        };
        self.peak_open_count = previous_peak.max(open_count);
        let limit = MIN_AWAKE_EVICTED_CALLS + self.peak_open_count;
        if call_ids.len() > limit {
            call_ids.select_nth_unstable(limit);
            call_ids[limit..]
                .iter()
                .for_each(|&call_id| self.make_dormant(call_id));
        }
        let woken_ids = self
            .dormant
            .keys()
            .take(limit.saturating_sub(call_ids.len()));
        Vec::from_iter(woken_ids.copied())
            .into_iter()
            .for_each(|call_id| self.wake_call(call_id));
    }

    fn make_dormant(&mut self, call_id: CallId) {
        let log = &self.awake[&call_id].log;
        if log
            .frames
            .has_resident_block_after(log.archived_frame_count())
        {
            return;
        }
        let call = self.awake.remove(&call_id).expect("the call is awake");
        for (segments, segment) in self
            .dormant_segments
            .iter_mut()
            .zip(call.list_first_segments())
        {
            segments.insert((segment, call_id));
        }
        self.dormant.insert(call_id, call);
    }

    fn wake_call(&mut self, call_id: CallId) {
        if let Some(call) = self.dormant.remove(&call_id) {
            for (segments, segment) in self
                .dormant_segments
                .iter_mut()
                .zip(call.list_first_segments())
            {
                segments.remove(&(segment, call_id));
            }
            self.awake.insert(call_id, call);
        }
    }
}
