//! The hosted calls and their deadlines.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::mem::offset_of;
use std::ops::{Index, IndexMut};

use bytes::Bytes;
use kiln_call::{Call, Receipt, Snapshotter};
use kiln_log::CallHandle;
use kiln_media::{MediaPaths, Route};
use kiln_protocol::{CallId, Timestamp};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::takeover::Takeover;

/// What follows once a record is durable.
pub(super) enum Continuation {
    /// Answer the client's `Open`.
    ConfirmOpen,
    /// Tell the gateway that it may answer the carrier.
    ConfirmAdoptable,
    /// Pass the receipt to the call.
    Redeem(Receipt),
    /// Tell the media paths, and for an `OwnerChanged` the replicas.
    ConfirmMediaRecord { owner_number: Option<u32> },
    /// Return the clock value of a `renew_lease`.
    RenewLease { route: Route, clock_us: u64 },
}

// The fields that each frame touches come first.
#[repr(C)]
pub(super) struct HostedCall {
    pub handle: CallHandle,
    /// The number of frames in the log, and how many of them are durable.
    pub frame_count: u32,
    pub durable_frame_count: u32,
    /// The latest clock of the client that feeds the log.
    pub client_clock_us: u64,
    pub agent: crate::agents::CallAgent,
    pub shed: Option<Box<super::shedding::ShedCall>>,
    pub pending_shed: Option<Box<super::shedding::PendingShed>>,
    /// Each with the record count at which it is due, in log order.
    pub continuations: VecDeque<(u32, Continuation)>,
    /// `None` until a takeover completes.
    pub call: Option<Box<Call>>,
    pub paths: MediaPaths,
    pub takeover: Option<Box<Takeover>>,
    /// `None` until a takeover completes.
    pub snapshotter: Option<Box<Snapshotter>>,
    pub call_id: CallId,
    pub resume_token: Bytes,
    /// The latest dialog state of a call that another gateway can adopt.
    pub carrier_state: Option<Bytes>,
    /// The client's clock at its latest `Close`.
    pub close_clock_us: Option<u64>,
    /// A gateway may still deliver frames.
    pub has_open_source: bool,
    /// When the gateway will have told the carrier of the agent's hang-up.
    pub hang_up_confirmed_at: Timestamp,
}

impl HostedCall {
    pub fn new(
        handle: CallHandle,
        call_id: CallId,
        resume_token: Bytes,
        paths: MediaPaths,
    ) -> Self {
        Self {
            handle,
            frame_count: 0,
            durable_frame_count: 0,
            client_clock_us: 0,
            paths,
            continuations: VecDeque::new(),
            call: None,
            agent: Default::default(),
            takeover: None,
            snapshotter: None,
            call_id,
            resume_token,
            carrier_state: None,
            close_clock_us: None,
            has_open_source: false,
            hang_up_confirmed_at: Timestamp::ZERO,
            shed: None,
            pending_shed: None,
        }
    }
}

/// Like an `Option`, whose tag would be in a field that frames do not touch, and cost each a cache miss.
#[repr(C, align(64))]
#[expect(clippy::large_enum_variant, reason = "nearly every slot has a call")]
enum Slot {
    Vacant,
    Occupied(HostedCall),
}

impl Slot {
    #[inline]
    fn get(&self) -> Option<&HostedCall> {
        match self {
            Self::Vacant => None,
            Self::Occupied(hosted) => Some(hosted),
        }
    }

    #[inline]
    fn get_mut(&mut self) -> Option<&mut HostedCall> {
        match self {
            Self::Vacant => None,
            Self::Occupied(hosted) => Some(hosted),
        }
    }
}

/// A call's index is that of its log handle.
#[derive(Default)]
pub(super) struct CallTable {
    calls: Vec<Slot>,
    /// A deadline moves with each frame, so a scan of this array costs less than a timer queue.
    deadlines: Vec<Timestamp>,
    /// A lower bound of `deadlines`.
    earliest_deadline: Timestamp,
    /// A call that resumes on its own controller has two entries until the older term is fenced.
    indexes_by_id: FxHashMap<CallId, SmallVec<[u32; 2]>>,
    call_count: usize,
}

impl CallTable {
    pub fn insert(&mut self, hosted: HostedCall) -> usize {
        let index = hosted.handle.index();
        if self.calls.len() <= index {
            self.calls.resize_with(index + 1, || Slot::Vacant);
            self.deadlines.resize(index + 1, Timestamp::MAX);
        }
        self.indexes_by_id
            .entry(hosted.call_id)
            .or_default()
            .push(index as u32);
        self.call_count += 1;
        self.calls[index] = Slot::Occupied(hosted);
        index
    }

    pub fn remove(&mut self, index: usize) -> HostedCall {
        let Slot::Occupied(hosted) = std::mem::replace(&mut self.calls[index], Slot::Vacant) else {
            panic!("no call is hosted at `index` {index}");
        };
        self.deadlines[index] = Timestamp::MAX;
        self.call_count -= 1;
        if let Entry::Occupied(mut entry) = self.indexes_by_id.entry(hosted.call_id) {
            entry.get_mut().retain(|other| *other as usize != index);
            if entry.get().is_empty() {
                entry.remove();
            }
        }
        hosted
    }

    pub fn get_mut(&mut self, index: usize) -> Option<&mut HostedCall> {
        self.calls[index].get_mut()
    }

    #[inline]
    pub fn prefetch_entry(&self, index: usize) {
        kiln_protocol::prefetch_bytes(
            &self.calls[index],
            align_of::<HostedCall>() + offset_of!(HostedCall, paths) + MediaPaths::HOT_BYTES,
        );
    }

    /// Starts to load all of a call's state, so that the cache misses of an event overlap.
    #[inline]
    pub fn prefetch_call(&self, index: usize) {
        if let Some(Slot::Occupied(HostedCall {
            call: Some(call), ..
        })) = self.calls.get(index)
        {
            kiln_protocol::prefetch_bytes(&**call, size_of::<Call>());
        }
    }

    pub fn len(&self) -> usize {
        self.call_count
    }

    /// Returns the index of the call's newest entry.
    pub fn find_index(&self, call_id: CallId) -> Option<usize> {
        Some(*self.indexes_by_id.get(&call_id)?.last()? as usize)
    }

    pub fn find_indexes(&self, predicate: impl Fn(&HostedCall) -> bool) -> Vec<usize> {
        (self
            .calls
            .iter()
            .filter_map(Slot::get)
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
        self.calls[index].get().expect("the call is hosted")
    }
}

impl IndexMut<usize> for CallTable {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut HostedCall {
        self.calls[index].get_mut().expect("the call is hosted")
    }
}
