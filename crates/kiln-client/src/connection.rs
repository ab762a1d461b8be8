//! One connection to a controller: its streams, its pending batch and its health.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::BytesMut;
use kiln_protocol::frame::{CallerFrame, UplinkFrame};
use kiln_protocol::ingest::{ClientControl, LegAnswer, Uplink, client_control};
use kiln_protocol::{Timestamp, prefetch_bytes};
use slab::Slab;
use zerocopy::IntoBytes;

use crate::CallHandle;

/// The heartbeat interval with streams. It adds to the age of the controller's stamps.
const ACTIVE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);
const IDLE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// Eight of the controller's heartbeats.
const SILENCE_THRESHOLD: Duration = Duration::from_millis(160);
/// After this much silence the client stops sending. If it alone cannot receive, the controller
/// then takes it for failed and has its calls adopted.
const SEND_SUSPENSION_THRESHOLD: Duration = Duration::from_secs(1);
/// Under CPU starvation the controllers are late in turn, so a short time on time shows nothing.
const MIN_ON_TIME_DURATION: Duration = Duration::from_secs(2);
/// The size at which a batch is completed and another is started.
const BATCH_BYTES: usize = 256 * 1024;
const BATCH_CONTROL_COUNT: usize = 256;

pub(crate) struct Connection<Id> {
    pub id: Id,
    pub zone: u32,
    /// The call on each stream. A detached or released stream has none.
    pub streams: Slab<Option<CallHandle>>,
    pub last_received_at: Timestamp,
    /// Until this time, messages may be the backlog of a pause or a partition.
    pub backlog_until: Timestamp,
    /// The controller's last report, less the opens sent since.
    pub free_call_count: u32,
    pub is_draining: bool,
    pub is_overloaded: bool,
    pub lacks_quorum: bool,
    /// The names of the gateways that the controller hears.
    pub live_gateways: BTreeSet<String>,
    /// When an agent frame from this controller was last late.
    pub last_late_at: Option<Timestamp>,
    /// The first and the latest rewind since an agent frame from this controller last played.
    pub late_period: Option<(Timestamp, Timestamp)>,
    /// Other controllers are preferred until this time, because a call timed out here.
    pub suspect_until: Timestamp,
    /// The controller last reported that it has had no recent uplink.
    pub is_uplink_overdue: bool,
    /// How long every round trip has been too long for the fence, or every uplink overdue.
    pub slow_duration: Duration,
    /// Other controllers are preferred until this time, because of `slow_duration`.
    pub slow_until: Timestamp,
    /// Streams that become free once the pending batch, which may still name them, is sent.
    released_streams: Vec<u32>,
    controls: Vec<ClientControl>,
    leg_answers: Vec<LegAnswer>,
    frames: BytesMut,
    full_batches: VecDeque<Uplink>,
    last_sent_at: Timestamp,
}

impl<Id> Connection<Id> {
    pub fn new(now: Timestamp, id: Id, zone: u32) -> Self {
        Self {
            id,
            zone,
            streams: Slab::new(),
            last_received_at: Timestamp::ZERO,
            backlog_until: Timestamp::ZERO,
            free_call_count: u32::MAX,
            is_draining: false,
            is_overloaded: false,
            lacks_quorum: false,
            live_gateways: BTreeSet::new(),
            last_late_at: None,
            late_period: None,
            suspect_until: Timestamp::ZERO,
            is_uplink_overdue: false,
            slow_duration: Duration::ZERO,
            slow_until: Timestamp::ZERO,
            released_streams: Vec::new(),
            controls: Vec::new(),
            leg_answers: Vec::new(),
            frames: BytesMut::new(),
            full_batches: VecDeque::new(),
            last_sent_at: now,
        }
    }

    pub fn is_silent(&self, now: Timestamp) -> bool {
        now - self.last_received_at >= SILENCE_THRESHOLD
    }

    pub fn can_take_calls(&self, now: Timestamp) -> bool {
        !self.is_silent(now) && !self.is_draining && !self.lacks_quorum
    }

    /// Returns whether calls should move here from a controller that is slow but live.
    pub fn has_headroom(&self, now: Timestamp) -> bool {
        self.can_take_calls(now)
            && !self.is_overloaded
            && self.slow_until <= now
            && self
                .last_late_at
                .is_none_or(|time| now - time >= MIN_ON_TIME_DURATION)
    }

    #[inline]
    pub fn get_call(&self, stream: u32) -> Option<CallHandle> {
        *self.streams.get(stream as usize)?
    }

    /// Frees `stream` after the controller's last message on it. Returns the call that used it.
    pub fn release_stream(&mut self, stream: u32) -> Option<CallHandle> {
        let call = self.streams.get_mut(stream as usize)?.take();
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

    pub fn push_leg_answer(&mut self, answer: LegAnswer) {
        self.leg_answers.push(answer);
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

    fn is_sending_suspended(&self) -> bool {
        self.last_sent_at - self.last_received_at >= SEND_SUSPENSION_THRESHOLD
    }

    /// Returns when the next batch or heartbeat is due.
    pub fn get_send_deadline(&self, batch_interval: Duration) -> Timestamp {
        if self.is_sending_suspended() {
            return Timestamp::MAX;
        }
        let interval = if !self.controls.is_empty()
            || !self.leg_answers.is_empty()
            || !self.full_batches.is_empty()
        {
            Duration::ZERO
        } else if !self.frames.is_empty() {
            batch_interval
        } else if !self.streams.is_empty() {
            ACTIVE_HEARTBEAT_INTERVAL
        } else {
            IDLE_HEARTBEAT_INTERVAL
        };
        self.last_sent_at + interval
    }

    pub fn poll_uplink(&mut self, now: Timestamp, batch_interval: Duration) -> Option<Uplink> {
        if !self.is_sending_suspended()
            && let Some(uplink) = self.full_batches.pop_front()
        {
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
            leg_answers: std::mem::take(&mut self.leg_answers),
            frames: self.frames.split().freeze(),
            ..Default::default()
        }
    }
}
