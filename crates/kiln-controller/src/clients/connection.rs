//! One ingest connection: its stream table and outgoing batch.

use std::time::Duration;

use bytes::BytesMut;
use kiln_protocol::frame::{AgentFrame, FrameAck};
use kiln_protocol::ingest::{
    Adopt, ClientReport, ControllerControl, Downlink, PacketCounts, controller_control,
};
use kiln_protocol::{ConnectionId, Timestamp};
use zerocopy::IntoBytes;

use super::intervals::{HEARTBEAT_INTERVAL, Intervals};
use crate::error::ProtocolError;
use crate::output::OutputQueue;

/// The highest stream number on a connection.
pub(crate) const MAX_STREAM: u32 = (1 << 18) - 1;
/// The least interval between batches of acknowledgements, fences and audio that continues a segment.
const BATCH_INTERVAL: Duration = Duration::from_millis(8);

pub(crate) struct ClientConnection {
    pub connection: ConnectionId,
    pub gateway_name: Option<String>,
    /// See `Uplink::instance_id`; 0 without one.
    pub instance_id: u64,
    pub draining_since: Option<Timestamp>,
    /// Since when the gateway has reported an excessive load.
    pub overloaded_since: Option<Timestamp>,
    /// The clock of the latest uplink.
    pub clock_us: u64,
    pub last_heard_at: Timestamp,
    pub has_long_fence: bool,
    pub accepts_intervals: bool,
    /// The latest `Downlink.idle_interval_ms`.
    pub idle_interval: Duration,
    batch_interval: Duration,
    /// The link is not `Down`.
    pub is_live: bool,
    pub report: Option<ClientReport>,
    pub max_gateway_load: Option<f32>,
    pub allows_masked_tokens: bool,
    pub controller_id: u32,
    /// Goes with the next batch.
    pub packet_counts: Option<PacketCounts>,
    /// The call index of each stream.
    streams: Vec<Option<u32>>,
    /// The number of `streams` that have a call.
    call_count: usize,
    controls: Vec<ControllerControl>,
    adoptions: Vec<Adopt>,
    unanswered_calls: Vec<Adopt>,
    pub withdrawn_moves: Vec<kiln_protocol::CallId>,
    pub dropped_callers: Vec<u32>,
    acks: BytesMut,
    frames: BytesMut,
    flushed_at: Timestamp,
    pub flush_at: Timestamp,
}

impl ClientConnection {
    pub fn new(connection: ConnectionId, gateway_name: Option<String>, now: Timestamp) -> Self {
        Self {
            connection,
            gateway_name,
            instance_id: 0,
            draining_since: None,
            overloaded_since: None,
            clock_us: 0,
            last_heard_at: now,
            has_long_fence: false,
            accepts_intervals: false,
            idle_interval: Duration::ZERO,
            batch_interval: BATCH_INTERVAL,
            is_live: true,
            report: None,
            max_gateway_load: None,
            allows_masked_tokens: false,
            controller_id: 0,
            packet_counts: None,
            streams: Vec::new(),
            call_count: 0,
            controls: Vec::new(),
            adoptions: Vec::new(),
            unanswered_calls: Vec::new(),
            withdrawn_moves: Vec::new(),
            dropped_callers: Vec::new(),
            acks: BytesMut::new(),
            frames: BytesMut::new(),
            flushed_at: Timestamp::ZERO,
            flush_at: Timestamp::ZERO,
        }
    }

    #[inline]
    pub fn get_call_index(&self, stream: u32) -> Option<usize> {
        self.streams
            .get(stream as usize)?
            .map(|index| index as usize)
    }

    pub fn has_calls(&self) -> bool {
        self.call_count > 0
    }

    pub fn list_call_indexes(&self) -> Vec<usize> {
        self.streams
            .iter()
            .flatten()
            .map(|index| *index as usize)
            .collect()
    }

    pub fn check_stream_is_free(&self, stream: u32) -> Result<(), ProtocolError> {
        match self.get_call_index(stream) {
            Some(_) => Err(ProtocolError::StreamInUse(stream)),
            None if stream > MAX_STREAM => Err(ProtocolError::StreamOutOfRange(stream)),
            None => Ok(()),
        }
    }

    pub fn set_call_index(&mut self, stream: u32, call_index: Option<usize>) {
        if self.streams.len() <= stream as usize {
            self.streams.resize(stream as usize + 1, None);
        }
        let entry = &mut self.streams[stream as usize];
        self.call_count += usize::from(call_index.is_some());
        self.call_count -= usize::from(entry.is_some());
        *entry = call_index.map(|index| index as u32);
    }

    pub fn push_control(&mut self, stream: u32, kind: controller_control::Kind) {
        use controller_control::Kind;
        if self.has_long_fence && matches!(kind, Kind::Pause(_)) {
            self.remove_frames(stream);
        }
        // The audio and the stamps that these apply to are in the same batch or a later one.
        self.schedule_flush(!matches!(kind, Kind::Fence(_) | Kind::SetFence(_)));
        self.controls.push(ControllerControl {
            stream,
            kind: Some(kind),
        });
    }

    /// Removes the frames of `stream` from the batch, because the client handles its `Pause` first.
    fn remove_frames(&mut self, stream: u32) {
        let (frames, _) = self.frames.as_chunks_mut::<{ size_of::<AgentFrame>() }>();
        let mut kept_count = 0;
        for index in 0..frames.len() {
            if !frames[index].starts_with(stream.as_bytes()) {
                frames.copy_within(index..=index, kept_count);
                kept_count += 1;
            }
        }
        self.frames.truncate(kept_count * size_of::<AgentFrame>());
    }

    /// Counts the call until the gateway's next report, once for each controller, because the others
    /// place a lost zone's calls at the same time and by the same report.
    pub fn count_invitation(&mut self) {
        if let Some(report) = &mut self.report
            && let Some(gateway) = &mut report.gateway
        {
            let call_count = &mut gateway.load.call_count;
            *call_count = call_count.saturating_add(report.controller_count);
        }
    }

    pub fn push_adoption(&mut self, adoption: Adopt) {
        self.adoptions.push(adoption);
        self.flush_at = Timestamp::ZERO;
    }

    pub fn push_unanswered_call(&mut self, call: Adopt) {
        self.unanswered_calls.push(call);
        self.schedule_flush(false);
    }

    #[inline]
    pub fn push_ack(&mut self, ack: FrameAck) {
        self.acks.extend_from_slice(ack.as_bytes());
        self.schedule_flush(false);
    }

    #[inline]
    pub fn push_frames(&mut self, frames: &[AgentFrame], starts_segment: bool) {
        self.frames.extend_from_slice(frames.as_bytes());
        self.schedule_flush(starts_segment);
    }

    #[inline]
    fn schedule_flush(&mut self, is_urgent: bool) {
        self.flush_at = if is_urgent {
            Timestamp::ZERO
        } else {
            self.flush_at.min(self.flushed_at + self.batch_interval)
        };
    }

    /// `status` has the fields that are the same for all clients.
    pub fn flush_batch(
        &mut self,
        status: &Downlink,
        intervals: Intervals,
        now: Timestamp,
        outputs: &mut OutputQueue,
    ) {
        let batch_interval = intervals.batch.filter(|_| self.accepts_intervals);
        let idle_interval =
            (intervals.idle).filter(|_| self.accepts_intervals && !self.has_calls());
        self.batch_interval = batch_interval.unwrap_or_default().max(BATCH_INTERVAL);
        self.idle_interval = idle_interval.unwrap_or_default();
        let downlink = Downlink {
            batch_interval_ms: batch_interval.map(|interval| interval.as_millis() as u32),
            idle_interval_ms: idle_interval.map(|interval| interval.as_millis() as u32),
            echoed_clock_us: (self.clock_us != 0).then_some(self.clock_us),
            stamp_us: self.has_long_fence.then_some(self.clock_us),
            uplink_age_us: Some((now - self.last_heard_at).as_micros() as u64),
            max_gateway_load: self.max_gateway_load,
            allows_masked_tokens: self.allows_masked_tokens.then_some(true),
            controller_id: Some(self.controller_id),
            packet_counts: self.packet_counts.take(),
            controls: std::mem::take(&mut self.controls),
            acks: self.acks.split().freeze(),
            frames: self.frames.split().freeze(),
            adoptions: std::mem::take(&mut self.adoptions),
            unanswered_calls: std::mem::take(&mut self.unanswered_calls),
            withdrawn_moves: std::mem::take(&mut self.withdrawn_moves),
            dropped_callers: std::mem::take(&mut self.dropped_callers),
            ..status.clone()
        };
        outputs.push_message(self.connection, &downlink);
        self.flushed_at = now;
        self.flush_at = now + idle_interval.unwrap_or(HEARTBEAT_INTERVAL);
    }
}
