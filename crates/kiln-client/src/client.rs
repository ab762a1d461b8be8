//! The client's public interface. `client/downlink.rs` handles the controllers' messages,
//! `client/failover.rs` the attempts and timeouts, and `client/moves.rs` the optional moves.

mod downlink;
mod failover;
mod health;
mod moves;
mod placement;
mod playout;
mod shedding;
mod sources;
mod transfer;

use std::collections::VecDeque;

use bytes::Bytes;
use kiln_liveness::LinkMonitor;
use kiln_protocol::frame::{CallerFrame, SILENCE};
use kiln_protocol::ingest::{Close, GatewayReport, Open, Uplink, client_control};
use kiln_protocol::record::{CloseReason, LatePacket};
use kiln_protocol::{Audio, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use slab::Slab;

use crate::call::{Call, Identity, State};
use crate::connection::Connection;
use crate::playout_timer::PlayoutTimer;
use crate::retention::Retention;
use crate::{CallHandle, CallOutcome, ClientEvent, ClientMetrics, ClientSettings, RESUME_TIMEOUT};

/// 70 s of audio: a pause or partition of 60 s, and the reconnection.
const MAX_RETAINED_FRAME_COUNT: usize = 3500;
/// A shed call sends its frames unasked before it would lose them.
const MAX_WITHHELD_FRAME_COUNT: usize = MAX_RETAINED_FRAME_COUNT - STALLED_FRAME_COUNT;
/// A call with this many unacknowledged frames (15 s) is stalled.
const STALLED_FRAME_COUNT: usize = 750;

/// A queued event. The frequent ones have small variants of their own.
enum Output {
    Event(Box<ClientEvent>),
    Acknowledged(CallHandle, u32),
}

/// The sans-IO ingest client. `Id` is the driver's name for a connection to a controller.
///
/// After feeding inputs, drain [`Self::poll_event`] and then [`Self::poll_uplink`].
pub struct Client<Id> {
    settings: ClientSettings,
    calls: Slab<Call>,
    /// See `Uplink::instance_id`.
    instance_id: u64,
    source_count: u64,
    connections: Slab<Connection<Id>>,
    /// Has the indexes of `connections`.
    monitor: LinkMonitor,
    retention: Retention,
    outputs: VecDeque<Output>,
    playout_timer: PlayoutTimer,
    /// The latest `now` of [`Self::poll_uplink`].
    input_read_at: Timestamp,
    /// The calls whose last agent frame another thread may still be writing.
    writing_calls: Vec<CallHandle>,
    metrics: ClientMetrics,
    rng: SmallRng,
    last_scan_at: Timestamp,
    scan_count: usize,

    next_report_at: Timestamp,
    gateway_report: Option<GatewayReport>,
    /// The log groups in which some live controller has a quorum.
    quorum_group_mask: u64,
    /// By bit, when a group that has just formed enters that mask.
    group_due_times: [Timestamp; u64::BITS as usize],
    /// The stages of which some live controller reaches a worker.
    stage_mask: u32,
    /// When the backlogs that have been started would end at their rate limit.
    backlog_ends_at: Timestamp,
}

impl<Id: Copy + Eq> Client<Id> {
    /// Creates a client with no connections. `seed` drives its choice of controllers.
    pub fn new(settings: ClientSettings, seed: u64) -> Self {
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            settings,
            calls: Slab::new(),
            instance_id: rng.random_range(1..=u64::MAX),
            source_count: 0,
            connections: Slab::new(),
            retention: Retention::default(),
            outputs: VecDeque::new(),
            playout_timer: PlayoutTimer::default(),
            input_read_at: Timestamp::ZERO,
            writing_calls: Vec::new(),
            metrics: ClientMetrics::default(),
            rng,
            last_scan_at: Timestamp::ZERO,
            monitor: LinkMonitor::new(failover::CONTROLLER_TIMEOUT)
                .with_lateness_timeout(failover::LATENESS_TIMEOUT),
            scan_count: 0,

            next_report_at: Timestamp::ZERO,
            gateway_report: None,
            quorum_group_mask: 0,
            group_due_times: [Timestamp::ZERO; _],
            stage_mask: 0,
            backlog_ends_at: Timestamp::ZERO,
        }
    }

    /// Opens a call, on a controller in `zone` if one has room. `Opened` or `Ended` follows.
    pub fn open_call(&mut self, now: Timestamp, caller_number: &str, zone: u32) -> CallHandle {
        let open = Open {
            caller_number: caller_number.to_owned(),
            ..Default::default()
        };
        self.send_open(now, open, zone)
    }

    /// The same with all fields of the request.
    pub fn send_open(&mut self, now: Timestamp, open: Open, zone: u32) -> CallHandle {
        let handle = self.insert_call(now, Identity::New { open, zone });
        self.start_attempt(now, handle);
        handle
    }

    /// Prefetches the state that the next frame of each call in `handles` uses. With thousands of
    /// calls, pass about 16 at a time before sending their frames, so that the cache misses overlap.
    #[inline]
    pub fn prefetch_calls(&self, handles: impl Iterator<Item = CallHandle>) {
        for call in handles.filter_map(|handle| self.calls.get(handle.index())) {
            call.prefetch_header();
            self.retention.prefetch_links(&call.unacknowledged_frames);
        }
    }

    /// Sends the call's next 20 ms. Frames may be sent before the call is admitted.
    #[inline]
    pub fn send_frame(&mut self, now: Timestamp, handle: CallHandle, audio: &Audio) {
        self.send_flagged_frame(now, now, handle, audio, 0, 0);
    }

    /// Logs the call's next 20 ms as lost on the line.
    pub fn send_gap(&mut self, now: Timestamp, handle: CallHandle) {
        self.send_flagged_frame(now, now, handle, &SILENCE, CallerFrame::LOST, 0);
    }

    /// Sends the call's next 20 ms with the `flags` and `keypad` of [`CallerFrame`].
    ///
    /// The wait for the acknowledgement counts from `now`. `received_at` is logged with the playout
    /// position, so it must not precede the frame's arrival or the last [`Self::poll_event`].
    #[inline]
    pub fn send_flagged_frame(
        &mut self,
        now: Timestamp,
        received_at: Timestamp,
        handle: CallHandle,
        audio: &Audio,
        flags: u8,
        keypad: u8,
    ) {
        let Some(call) = get_writable_call(&mut self.calls, now, handle) else {
            return;
        };
        if call.unacknowledged_frames.len() >= MAX_RETAINED_FRAME_COUNT {
            return self.end_call(handle, CallOutcome::Lost);
        }
        let frame = CallerFrame {
            sequence: call.next_sequence,
            leg: call.leg.unwrap_or_default(),
            flags,
            keypad,
            client_clock_us: received_at.as_micros(),
            played_epoch: call.playout.played_epoch,
            played_frame_count: call.playout.played_frame_count,
            audio: *audio,
        };
        call.next_sequence += 1;
        call.playout.record_input(received_at);
        if call.is_scheduled {
            call.playout.fence.record_caller_frame(&frame);
        }
        self.retention
            .push_frame(&mut call.unacknowledged_frames, &frame, now);
        if let (State::Attached(route), None) = (call.state, call.withheld_from) {
            self.connections[route.connection_index].push_frames(route.stream, [&frame]);
        } else if call.unacknowledged_frames.len() >= MAX_WITHHELD_FRAME_COUNT {
            self.send_backlog(now, handle);
        }
    }

    /// Logs the carrier's dialog state. It is durable once a later frame is acknowledged.
    pub fn save_carrier_state(&mut self, now: Timestamp, handle: CallHandle, state: Bytes) {
        self.send_control(now, handle, client_control::Kind::CarrierState(state));
    }

    /// Logs μ-law `audio` that belongs in the frame with `sequence`, which was sent as lost. It is
    /// durable once a later frame is acknowledged.
    pub fn send_late_packet(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        sequence: u32,
        audio: Bytes,
    ) {
        if let Some(source) = self.calls.get(handle.index()).and_then(|call| call.leg) {
            let packet = LatePacket {
                source: source.into(),
                sequence,
                audio,
            };
            self.send_control(now, handle, client_control::Kind::LatePacket(packet));
        }
    }

    /// Closes the call after the frames sent so far. `Ended` follows once the close is durable.
    pub fn close_call(&mut self, now: Timestamp, handle: CallHandle, reason: CloseReason) {
        self.close_transferred_call(now, handle, reason, None);
    }

    /// Closes the call as a hang-up, unless the controller has just asked for a redirect.
    pub fn report_stream_stop(&mut self, now: Timestamp, handle: CallHandle) {
        self.send_close(now, handle, CloseReason::CallerHungUp, Some(true), None);
    }

    fn send_close(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        reason: CloseReason,
        may_be_redirect: Option<bool>,
        answered_attempt: Option<u32>,
    ) {
        self.send_last_control(now, handle, |frame_count| {
            client_control::Kind::Close(Close {
                frame_count,
                reason: reason.into(),
                may_be_redirect,
                answered_attempt,
                clock_us: Some(now.as_micros()),
            })
        });
    }

    /// Sends the control that `build_control` makes of the source's frame count.
    fn send_last_control(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        build_control: impl FnOnce(u32) -> client_control::Kind,
    ) {
        let Some(call) = get_writable_call(&mut self.calls, now, handle) else {
            return;
        };
        let control = build_control(call.next_sequence);
        self.send_control(now, handle, control);
        self.calls[handle.index()].is_closing = true;
        self.set_playout_stopped(handle, true);
        self.offer_backlog(handle);
    }

    /// Leaves the call open for another client to adopt, and discards unacknowledged frames.
    pub fn abandon_call(&mut self, handle: CallHandle) {
        if self.calls.contains(handle.index()) {
            self.end_call(handle, CallOutcome::Abandoned);
        }
    }

    /// Adds an established connection to a controller in `zone`.
    pub fn handle_connected(&mut self, now: Timestamp, id: Id, zone: u32) {
        self.handle_disconnected(now, id);
        let connection = Connection::new(now, id, zone, self.rng.random());
        let index = self.connections.insert(connection);
        self.monitor.add_peer_in_zone(index, zone);
    }

    /// Returns the next event. `now` must be current, because the fence checks stamps against it.
    #[inline]
    pub fn poll_event(&mut self, now: Timestamp) -> Option<ClientEvent> {
        match self.outputs.pop_front() {
            Some(Output::Event(event)) => {
                if let ClientEvent::Ended { call, .. } = *event {
                    self.remove_call(call);
                }
                Some(*event)
            }
            Some(Output::Acknowledged(call, frame_count)) => {
                Some(ClientEvent::Acknowledged { call, frame_count })
            }
            None => self.poll_agent_frame(now),
        }
    }

    /// Returns the next batch or heartbeat that is due. Send the batches of a connection in order.
    /// Every caller frame that arrived before `now` must have been sent.
    pub fn poll_uplink(&mut self, now: Timestamp) -> Option<(Id, Uplink)> {
        self.input_read_at = self.input_read_at.max(now);
        let batch_interval = self.settings.batch_interval;
        self.connections.iter_mut().find_map(|(_, connection)| {
            let mut uplink = connection.poll_uplink(now, batch_interval)?;
            uplink.instance_id = Some(self.instance_id);
            Some((connection.id, uplink))
        })
    }

    /// Returns when [`Self::handle_timeout`], [`Self::poll_event`] and [`Self::poll_uplink`] must next be called.
    pub fn poll_timeout(&self) -> Timestamp {
        let scan_deadline = self.last_scan_at + failover::SCAN_INTERVAL;
        self.connections
            .iter()
            .map(|(_, connection)| connection.get_send_deadline(self.settings.batch_interval))
            .fold(
                scan_deadline.min(self.playout_timer.get_deadline()),
                Timestamp::min,
            )
    }

    /// Returns whether a call has made no progress for [`RESUME_TIMEOUT`], or is 15 s behind.
    pub fn is_stalled(&self, now: Timestamp, handle: CallHandle) -> bool {
        self.calls.get(handle.index()).is_some_and(|call| {
            call.is_waiting()
                && (now - call.stalled_since >= RESUME_TIMEOUT
                    || call.unacknowledged_frames.len() >= STALLED_FRAME_COUNT)
        })
    }

    /// Returns whether the call's lease is valid. Otherwise another owner may exist unannounced.
    pub fn has_lease(&self, now: Timestamp, handle: CallHandle) -> bool {
        (self.calls.get(handle.index())).is_some_and(|call| call.lease.is_valid(now))
    }

    /// Returns whether the call waits for nothing from a controller.
    pub fn is_idle(&self, handle: CallHandle) -> bool {
        (self.calls.get(handle.index())).is_some_and(|call| !call.is_waiting())
    }

    /// Returns whether a call retains frames that no controller is acknowledging in time.
    pub fn has_backlog(&self, now: Timestamp) -> bool {
        (self.calls.iter())
            .any(|(_, call)| !call.unacknowledged_frames.is_empty() && !call.lease.is_valid(now))
    }

    /// The number of calls whose `Ended` event has not been polled.
    pub fn call_count(&self) -> usize {
        self.calls.len()
    }

    /// The client's totals.
    pub fn metrics(&self) -> &ClientMetrics {
        &self.metrics
    }

    fn insert_call(&mut self, now: Timestamp, identity: Identity) -> CallHandle {
        CallHandle(self.calls.insert(Call::new(now, identity)) as u32)
    }

    fn remove_call(&mut self, handle: CallHandle) {
        let mut call = self.calls.remove(handle.index());
        self.retention
            .gather_frames(&mut call.unacknowledged_frames);
    }

    fn send_control(&mut self, now: Timestamp, handle: CallHandle, kind: client_control::Kind) {
        let Some(call) = get_writable_call(&mut self.calls, now, handle) else {
            return;
        };
        if let (State::Attached(route), None) = (call.state, call.withheld_from) {
            self.connections[route.connection_index].push_control(route.stream, kind.clone());
        }
        call.unacknowledged_controls
            .push((call.next_sequence, kind));
    }

    fn find_connection(&self, id: Id) -> Option<usize> {
        self.connections
            .iter()
            .find_map(|(index, connection)| (connection.id == id).then_some(index))
    }

    fn push_event(&mut self, event: ClientEvent) {
        self.outputs.push_back(Output::Event(Box::new(event)));
    }
}

/// Returns the call if it still accepts input, and starts its timers if it was not waiting.
#[inline]
fn get_writable_call(
    calls: &mut Slab<Call>,
    now: Timestamp,
    handle: CallHandle,
) -> Option<&mut Call> {
    let call = calls.get_mut(handle.index())?;
    if call.is_closing || call.state == State::Ended {
        return None;
    }
    if !call.is_waiting() {
        call.restart_timers(now);
    }
    Some(call)
}
