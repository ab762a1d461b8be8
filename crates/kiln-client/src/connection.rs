//! One connection to a controller: its streams, its pending batch and its latest report.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::BytesMut;
use kiln_liveness::Load;
use kiln_protocol::frame::{CallerFrame, UplinkFrame};
use kiln_protocol::ingest::{
    ClientControl, ClientReport, FenceConfirmation, Uplink, client_control,
};
use kiln_protocol::{FRAME_DURATION, Timestamp, prefetch_bytes};
use slab::Slab;
use zerocopy::IntoBytes;

use crate::CallHandle;

/// The heartbeat interval with streams. It adds to the age of the controller's stamps.
const ACTIVE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);
const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(40);
/// The size at which a batch is completed and another is started.
const BATCH_BYTES: usize = 256 * 1024;
const BATCH_CONTROL_COUNT: usize = 256;

pub(crate) struct Connection<Id> {
    pub id: Id,
    pub zone: u32,
    /// Random. The client's subset of a zone's controllers is those with the lowest values.
    pub subset_rank: u32,
    /// The call on each stream. A detached or released stream has none.
    pub streams: Slab<Option<CallHandle>>,
    /// The former call of each detached stream, whose acknowledgements still count.
    pub detached_calls: BTreeMap<u32, CallHandle>,
    pub last_received_at: Timestamp,
    /// See `Downlink::stamp_us`.
    pub stamp: Option<Timestamp>,
    /// The latest `Downlink` answered an `Uplink`, but had no stamp.
    pub omits_stamps: bool,
    /// See `Downlink::batch_interval_ms` and `Downlink::idle_interval_ms`; zero without them.
    pub batch_interval: Duration,
    pub idle_interval: Duration,
    /// The controller's last report, less the opens sent since.
    pub free_call_count: u32,
    pub is_draining: bool,
    /// Since when every round trip has been too long, for whatever reason.
    pub late_since: Option<Timestamp>,
    /// The controller is overloaded and has been late for a while.
    pub is_saturated: bool,
    /// By bit of `quorum_group_mask`, when the link or the log last delayed that group's acknowledgements.
    group_late_times: [Timestamp; u64::BITS as usize],
    /// When the controller last reported `is_overloaded`, or regained a quorum and so had a backlog.
    pub overloaded_at: Option<Timestamp>,
    /// Since when its `load` has been excessive or imbalanced.
    pub excessive_since: Option<Timestamp>,
    pub is_ringing: bool,
    pub controller_id: u32,
    pub refused_callers: Vec<u32>,
    pub waiting_moves: Vec<kiln_protocol::CallId>,
    pub withdrawn_moves: Vec<kiln_protocol::CallId>,
    pub dropped_callers: Vec<u32>,
    pub max_gateway_load: f32,
    pub allows_masked_tokens: bool,
    pub quorum_group_mask: u64,
    pub stage_mask: u32,
    pub agent_mask: Option<u64>,
    /// The controller's last report, plus the calls sent to it since.
    pub load: Load,
    /// Goes with the next batch.
    pub report: Option<ClientReport>,
    /// Streams that become free once the pending batch, which may still name them, is sent.
    released_streams: Vec<u32>,
    controls: Vec<ClientControl>,
    confirmations: Vec<FenceConfirmation>,
    frames: BytesMut,
    full_batches: VecDeque<Uplink>,
    last_sent_at: Timestamp,
}

impl<Id> Connection<Id> {
    pub fn new(now: Timestamp, id: Id, zone: u32, subset_rank: u32) -> Self {
        Self {
            id,
            zone,
            subset_rank,
            streams: Slab::new(),
            detached_calls: BTreeMap::new(),
            last_received_at: now,
            stamp: None,
            omits_stamps: false,
            batch_interval: Duration::ZERO,
            idle_interval: Duration::ZERO,
            free_call_count: u32::MAX,
            is_draining: false,
            late_since: None,
            is_saturated: false,
            group_late_times: [Timestamp::ZERO; _],
            overloaded_at: None,
            excessive_since: None,
            is_ringing: false,
            controller_id: 0,
            refused_callers: Vec::new(),
            waiting_moves: Vec::new(),
            withdrawn_moves: Vec::new(),
            dropped_callers: Vec::new(),
            max_gateway_load: f32::INFINITY,
            allows_masked_tokens: false,
            quorum_group_mask: 0,
            stage_mask: 0,
            agent_mask: None,
            load: Load::UNKNOWN,
            report: None,
            released_streams: Vec::new(),
            controls: Vec::new(),
            confirmations: Vec::new(),
            frames: BytesMut::new(),
            full_batches: VecDeque::new(),
            last_sent_at: now,
        }
    }

    pub fn can_host_calls(&self) -> bool {
        !self.is_draining && self.quorum_group_mask != 0
    }

    pub fn record_late_groups(&mut self, now: Timestamp, mut group_mask: u64) {
        while group_mask != 0 {
            self.group_late_times[group_mask.trailing_zeros() as usize] = now;
            group_mask &= group_mask - 1;
        }
    }

    /// Returns when the acknowledgements of the one group in `group_mask` were last late.
    pub fn get_late_time(&self, group_mask: u64) -> Timestamp {
        self.group_late_times[group_mask.trailing_zeros() as usize]
    }

    #[inline]
    pub fn get_call(&self, stream: u32) -> Option<CallHandle> {
        *self.streams.get(stream as usize)?
    }

    /// Frees `stream` after the controller's last message on it. Returns the call that used it.
    pub fn release_stream(&mut self, stream: u32) -> Option<CallHandle> {
        let call = self.streams.get_mut(stream as usize)?.take();
        self.detached_calls.remove(&stream);
        self.released_streams.push(stream);
        call
    }

    pub fn push_control(&mut self, stream: u32, kind: client_control::Kind) {
        self.controls.push(ClientControl {
            stream,
            kind: Some(kind),
        });
        self.split_full_batch();
    }

    pub fn push_confirmation(&mut self, stream: u32, serial: u32) {
        (self.confirmations).push(FenceConfirmation { stream, serial });
    }

    /// Appends `frames` to a single batch, so that the controller never sees half of a backlog.
    #[inline]
    pub fn push_frames<'a>(
        &mut self,
        stream: u32,
        frames: impl IntoIterator<Item = &'a CallerFrame>,
    ) {
        for frame in frames {
            self.frames.extend_from_slice(stream.as_bytes());
            self.frames.extend_from_slice(frame.as_bytes());
        }
        prefetch_bytes(self.frames.as_ptr_range().end, size_of::<UplinkFrame>());
        self.split_full_batch();
    }

    /// Returns when the next batch or heartbeat is due.
    pub fn get_send_deadline(&self, batch_interval: Duration) -> Timestamp {
        let batch_interval = batch_interval.max(self.batch_interval.min(FRAME_DURATION));
        let interval = if !self.controls.is_empty() || !self.full_batches.is_empty() {
            Duration::ZERO
        } else if !self.frames.is_empty() || !self.confirmations.is_empty() {
            batch_interval
        } else if !self.streams.is_empty() {
            ACTIVE_HEARTBEAT_INTERVAL.max(batch_interval)
        } else {
            IDLE_HEARTBEAT_INTERVAL.max(self.idle_interval)
        };
        self.last_sent_at + interval
    }

    pub fn poll_uplink(&mut self, now: Timestamp, batch_interval: Duration) -> Option<Uplink> {
        if let Some(uplink) = self.full_batches.pop_front() {
            return Some(uplink);
        }
        if now < self.get_send_deadline(batch_interval) {
            return None;
        }
        self.last_sent_at = now;
        Some(self.take_batch())
    }

    #[inline]
    fn split_full_batch(&mut self) {
        if self.frames.len() >= BATCH_BYTES || self.controls.len() >= BATCH_CONTROL_COUNT {
            // The batch repeats the previous clock value, because newer input may follow it.
            let batch = self.take_batch();
            self.full_batches.push_back(batch);
        }
    }

    fn take_batch(&mut self) -> Uplink {
        for stream in self.released_streams.drain(..) {
            self.streams.try_remove(stream as usize);
        }
        Uplink {
            clock_us: self.last_sent_at.as_micros(),
            controls: std::mem::take(&mut self.controls),
            frames: self.frames.split().freeze(),
            downlink_age_us: Some((self.last_sent_at - self.last_received_at).as_micros() as u64),
            has_long_fence: Some(true),
            accepts_intervals: Some(true),
            fence_confirmations: std::mem::take(&mut self.confirmations),
            report: self.report.take(),
            refused_callers: std::mem::take(&mut self.refused_callers),
            waiting_moves: std::mem::take(&mut self.waiting_moves),
            ..Default::default()
        }
    }
}
