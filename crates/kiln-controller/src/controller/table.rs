//! The hosted calls and their deadlines.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::mem::offset_of;
use std::ops::{Index, IndexMut};

use bytes::Bytes;
use kiln_call::{Call, Receipt};
use kiln_log::CallHandle;
use kiln_protocol::ingest::Close;
use kiln_protocol::{CallId, Timestamp};
use rustc_hash::FxHashMap;

use super::takeover::Takeover;
use crate::clients::Route;

/// What follows once a record is durable.
pub(super) enum Continuation {
    /// Answer the client's `Open`.
    ConfirmOpen,
    /// Tell the gateway that it may answer the carrier.
    ConfirmAdoptable,
    /// Pass the receipt to the call.
    Redeem(Receipt),
    /// Ask another gateway to adopt the call, which this controller evidently still owns.
    RequestAdoption,
}

// The fields that each frame touches come first.
#[repr(C, align(64))]
pub(super) struct HostedCall {
    pub handle: CallHandle,
    /// `None` without a client.
    pub route: Option<Route>,
    /// True from the open or the end of the takeover until the stream is released.
    pub accepts_frames: bool,
    pub leg: u32,
    /// The sequence number of the leg's next frame.
    pub next_sequence: u32,
    /// The index in the log of the leg's frame 0.
    pub leg_first_frame: u32,
    /// The client's `Close`, until its last frame has arrived.
    pub pending_close: Option<Close>,
    /// Each with the record count at which it is due, in log order.
    pub continuations: VecDeque<(u32, Continuation)>,
    /// `None` until a takeover completes.
    pub call: Option<Box<Call>>,
    pub takeover: Option<Box<Takeover>>,
    /// The id of the latest `LegQuery`, or 0.
    pub leg_query_id: u64,
    pub call_id: CallId,
    /// The client clock for records while there is no `route`.
    pub detached_clock_us: u64,
    pub resume_token: Bytes,
    /// The latest dialog state of a call that another gateway can adopt.
    pub carrier_state: Option<Bytes>,
    /// The latest `carrier_sequence` that is logged with the carrier state.
    pub carrier_sequence: Option<u32>,
}

impl HostedCall {
    pub fn new(
        handle: CallHandle,
        call_id: CallId,
        resume_token: Bytes,
        route: Option<Route>,
    ) -> Self {
        Self {
            handle,
            route,
            accepts_frames: false,
            leg: 0,
            next_sequence: 0,
            leg_first_frame: 0,
            pending_close: None,
            continuations: VecDeque::new(),
            call: None,
            takeover: None,
            leg_query_id: 0,
            call_id,
            detached_clock_us: 0,
            resume_token,
            carrier_state: None,
            carrier_sequence: None,
        }
    }
}

/// A call's index is that of its log handle.
#[derive(Default)]
pub(super) struct CallTable {
    calls: Vec<Option<HostedCall>>,
    /// A deadline moves with each frame, so a scan of this array costs less than a timer queue.
    deadlines: Vec<Timestamp>,
    /// A lower bound of `deadlines`.
    earliest_deadline: Timestamp,
    /// A call that resumes on its own controller has two entries until the older term is fenced.
    entry_counts: FxHashMap<CallId, u32>,
    call_count: usize,
}

impl CallTable {
    pub fn insert(&mut self, hosted: HostedCall) -> usize {
        let index = hosted.handle.index();
        if self.calls.len() <= index {
            self.calls.resize_with(index + 1, || None);
            self.deadlines.resize(index + 1, Timestamp::MAX);
        }
        *self.entry_counts.entry(hosted.call_id).or_default() += 1;
        self.call_count += 1;
        self.calls[index] = Some(hosted);
        index
    }

    pub fn remove(&mut self, index: usize) -> HostedCall {
        let hosted = self.calls[index].take().expect("the call is hosted");
        self.deadlines[index] = Timestamp::MAX;
        self.call_count -= 1;
        if let Entry::Occupied(mut entry) = self.entry_counts.entry(hosted.call_id) {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
        hosted
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut HostedCall> {
        self.calls[index].as_mut()
    }

    #[inline]
    pub fn prefetch_entry(&self, index: usize) {
        kiln_protocol::prefetch_bytes(&self.calls[index], offset_of!(HostedCall, takeover));
    }

    /// Starts to load all of a call's state, so that the cache misses of an event overlap.
    #[inline]
    pub fn prefetch_call(&self, index: usize) {
        if let Some(Some(HostedCall {
            call: Some(call), ..
        })) = self.calls.get(index)
        {
            kiln_protocol::prefetch_bytes(&**call, size_of::<Call>());
        }
    }

    pub fn len(&self) -> usize {
        self.call_count
    }

    pub fn contains(&self, call_id: CallId) -> bool {
        self.entry_counts.contains_key(&call_id)
    }

    pub fn find_indexes(&self, predicate: impl Fn(&HostedCall) -> bool) -> Vec<usize> {
        (self
            .calls
            .iter()
            .flatten()
            .filter(|hosted| predicate(hosted)))
        .map(|hosted| hosted.handle.index())
        .collect()
    }

    #[inline]
    pub fn set_deadline(&mut self, index: usize, deadline: Timestamp) {
        self.deadlines[index] = deadline;
        self.earliest_deadline = self.earliest_deadline.min(deadline);
    }

    pub fn get_earliest_deadline(&self) -> Timestamp {
        self.earliest_deadline
    }

    /// Returns the calls whose deadline has passed. The caller sets a new deadline for each.
    pub fn take_due_indexes(&mut self, now: Timestamp) -> Vec<usize> {
        let mut due_indexes = Vec::new();
        if self.earliest_deadline <= now {
            let mut earliest_deadline = Timestamp::MAX;
            for (index, deadline) in self.deadlines.iter().enumerate() {
                if *deadline <= now {
                    due_indexes.push(index);
                } else {
                    earliest_deadline = earliest_deadline.min(*deadline);
                }
            }
            self.earliest_deadline = earliest_deadline;
        }
        due_indexes
    }
}

impl Index<usize> for CallTable {
    type Output = HostedCall;

    #[inline]
    fn index(&self, index: usize) -> &HostedCall {
        self.calls[index].as_ref().expect("the call is hosted")
    }
}

impl IndexMut<usize> for CallTable {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut HostedCall {
        self.calls[index].as_mut().expect("the call is hosted")
    }
}
