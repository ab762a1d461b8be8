//! The sans-IO core: it routes packets, signalling commands and ingest events to the calls.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kiln_client::{CallHandle, ClientDriver, ClientEvent, ClientSettings, Invitation};
use kiln_liveness::{LinkState, LoopSample, MachineSample};
use kiln_protocol::ingest::{GatewayReport, Open, SourceKind};
use kiln_protocol::node::NodeStatus;
use kiln_protocol::{Timestamp, prefetch_bytes};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustc_hash::{FxHashMap, FxHashSet};
use slab::Slab;
use tokio::sync::mpsc;

use crate::Settings;
use crate::admission::Admission;
use crate::call::{Call, Context};
use crate::carrier_silence::{CarrierSilence, get_silence_weight};
use crate::invitations::InvitationQueue;
use crate::isolation::{Isolation, LACKS_CONTROLLER_GAUGE};
use crate::leg::{CallSource, Command, LegEvent, LegId, LegOutcome, LocalCaller};
use crate::media::{Media, MediaEnd, RtpPort, StreamSocket};
use crate::outbox::RtpWrite;
use crate::overflow::{OverflowPolicy, SharedCapacity};
use crate::pauses::PauseMeter;
use crate::rtp::{RtpParameters, RtpSession};
use crate::twilio::TwilioStream;
use crate::waiting_moves::WaitingMoves;

/// Calls whose state is prefetched together, so that their cache misses overlap.
pub(crate) const PREFETCH_BATCH_SIZE: usize = 16;
/// How long a stalled call's frames and close are retried, long after its caller has gone.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(600);
const TIMER_INTERVAL: Duration = Duration::from_millis(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// At this time a draining gateway exits, and its remaining calls fail over as after a crash.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
/// It stays up to this much longer to deliver a backlog, which no other node has.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(60);
/// And this long after a backlog, during which no controller could move its calls.
const MOVE_TIMEOUT: Duration = Duration::from_secs(5);

/// Serves many carrier calls. It owns no socket, clock or thread. A frame that passes the fence is
/// written to its [`StreamSocket`] at once, or returned as an [`RtpWrite`].
///
/// In each iteration the driver notes the time, polls its sockets, passes the controllers' messages to
/// [`Self::ingest`] and calls [`Self::start_iteration`]. It then passes in the carriers' input and the
/// signalling commands, calls [`Self::start_timers`] and [`Self::finish_iteration`], and sends the uplinks
/// with the noted time. After each `start_` call it calls [`Self::poll_write`] until that returns `None`.
pub struct Gateway {
    pub(crate) capacity: Arc<SharedCapacity>,
    pub(crate) overflow_policy: OverflowPolicy,
    zone: u32,
    context: Context,
    calls: Slab<Call>,
    /// Each call's next timeout, in a dense array that is cheap to scan.
    deadlines: Vec<Timestamp>,
    /// The calls whose timers have yet to run in this iteration, with the next one last.
    due_indexes: Vec<usize>,
    played_frame_count: usize,
    indexes_by_leg: FxHashMap<LegId, usize>,
    indexes_by_handle: Vec<usize>,
    invitations: InvitationQueue<Invitation>,
    waiting_moves: WaitingMoves,
    removed_indexes: Vec<usize>,
    admission: Admission,
    carrier_silence: CarrierSilence,
    /// The retired sources among `calls`, at the last check.
    retired_count: usize,
    /// The callers among `calls` who are not admitted: those at the last check, and the new ones.
    local_count: usize,
    isolation: Isolation,
    pauses: PauseMeter,
    /// The gateway is slow, and a controller has found a better one.
    is_evacuating: bool,
    rng: StdRng,
    /// The iteration reads all carrier input that arrived before this time, so it is the time for
    /// timeouts. With a later one, a pause would let the agent start over speech that is still in a socket.
    polled_at: Timestamp,
    next_timer_at: Timestamp,
    next_check_at: Timestamp,
    drain_deadline: Option<Timestamp>,
    /// [`MOVE_TIMEOUT`] after the last backlog of a drain.
    move_deadline: Timestamp,
}

impl Gateway {
    /// Creates a gateway in `zone`.
    pub fn new(
        settings: &Settings,
        zone: u32,
        prompts: crate::FailurePrompts,
        seed: [u8; 32],
    ) -> Self {
        let mut rng = StdRng::from_seed(seed);
        let client_settings = ClientSettings {
            resume_timeout: DELIVERY_TIMEOUT,
            needs_lease: true,
            ..Default::default()
        };
        Self {
            capacity: Arc::default(),
            overflow_policy: OverflowPolicy::Busy,
            zone,
            context: Context::new(
                ClientDriver::with_seed(client_settings, rng.random()),
                prompts,
            ),
            calls: Slab::new(),
            deadlines: Vec::new(),
            due_indexes: Vec::new(),
            played_frame_count: 0,
            indexes_by_leg: FxHashMap::default(),
            indexes_by_handle: Vec::new(),
            invitations: InvitationQueue::new(),
            waiting_moves: WaitingMoves::default(),
            removed_indexes: Vec::new(),
            admission: Admission::new(settings),
            carrier_silence: CarrierSilence::default(),
            retired_count: 0,
            local_count: 0,
            isolation: Isolation::new(settings.twilio.account_sid.is_some()),
            pauses: PauseMeter::default(),
            is_evacuating: false,
            rng,
            polled_at: Timestamp::MAX,
            next_timer_at: Timestamp::ZERO,
            next_check_at: Timestamp::ZERO,
            drain_deadline: None,
            move_deadline: Timestamp::ZERO,
        }
    }

    /// The ingest client and its connections.
    pub fn ingest(&mut self) -> &mut ClientDriver {
        &mut self.context.driver
    }

    /// Agent audio that is due follows. It precedes the carriers' input, because its stamps expire.
    pub fn start_iteration(&mut self, polled_at: Timestamp) {
        let interval = polled_at - std::mem::replace(&mut self.polled_at, polled_at);
        self.context.record_poll_interval(polled_at, interval);
        self.pauses.record_interval(interval);
        // Without calls, the event loop sleeps until its next event.
        let busy_interval = interval * u32::from(!self.calls.is_empty());
        self.invitations.start_iteration(busy_interval);
    }

    /// Finds the calls whose timers are due.
    pub fn start_timers(&mut self, read_clock: &impl Fn() -> Timestamp) {
        let now = self.polled_at;
        self.context.driver.client.handle_timeout(read_clock());
        if now >= self.next_timer_at {
            self.next_timer_at = now + TIMER_INTERVAL;
            let indexes = (0..self.deadlines.len()).rev();
            (self.due_indexes).extend(indexes.filter(|index| self.deadlines[*index] <= now));
        }
    }

    /// Handles the client's events and then the timers, until a call has packets to send. That call
    /// sends no more until [`Self::finish_write`], so another thread may go on with the others.
    #[inline]
    pub fn poll_write(&mut self, read_clock: &impl Fn() -> Timestamp) -> Option<RtpWrite> {
        let write = (self.handle_client_events(read_clock)).or_else(|| self.run_timers())?;
        self.context.driver.client.start_write(write.call);
        Some(write)
    }

    /// Records that the packets of `write` were sent.
    #[inline]
    pub fn finish_write(&mut self, write: RtpWrite) {
        self.context.driver.client.finish_write(write.call);
    }

    /// Makes every write of [`Self::poll_write`], for a driver with one thread.
    pub fn send_packets(&mut self, read_clock: &impl Fn() -> Timestamp) {
        while let Some(write) = self.poll_write(read_clock) {
            write.send_packets();
            self.finish_write(write);
        }
    }

    /// Runs the periodic checks.
    pub fn finish_iteration(&mut self) {
        let now = self.polled_at;
        if now >= self.next_check_at {
            self.next_check_at = now + CHECK_INTERVAL;
            self.check_health(self.context.latest_time);
        }
    }

    /// Returns the index of the call that `leg_id` controls.
    pub fn find_call(&self, leg_id: LegId) -> Option<usize> {
        self.indexes_by_leg.get(&leg_id).copied()
    }

    /// Handles a command other than `AttachStream` and `ConfigureRtp`, which need the driver's sockets.
    pub fn handle_command(&mut self, now: Timestamp, leg_id: LegId, command: Command) {
        self.carrier_silence.has_input |= matches!(command, Command::PressKey(_));
        match (command, self.find_call(leg_id)) {
            (Command::Start(source, events), _) => self.start_call(now, leg_id, source, events),
            (Command::RecordProbe { is_answered }, _) => {
                self.carrier_silence.record_probe(is_answered)
            }
            (Command::ReportMove(waiting_move), _) => {
                self.waiting_moves.push(leg_id, *waiting_move)
            }
            (command, Some(index)) => self.update_call(index, |call, context| {
                call.handle_command(now, context, command)
            }),
            (_, None) => {}
        }
    }

    /// Gives a call its Twilio stream, whose registration had `result`.
    pub fn attach_stream(
        &mut self,
        now: Timestamp,
        index: usize,
        stream: Box<TwilioStream<dyn StreamSocket>>,
        result: Result<(), MediaEnd>,
    ) {
        self.update_call(index, |call, context| {
            call.media = Media::Twilio(stream);
            call.handle_media_result(now, context, result);
        });
    }

    /// Starts or changes a call's RTP session.
    pub fn configure_rtp(
        &mut self,
        now: Timestamp,
        unix_ms: u64,
        index: usize,
        port: Arc<dyn RtpPort>,
        parameters: RtpParameters,
    ) {
        let seed = self.rng.random();
        self.update_call(index, |call, context| {
            match &mut call.media {
                Media::Rtp(session, current_port) => {
                    session.reconfigure(now, parameters);
                    *current_port = port;
                }
                media => {
                    let mut session = Box::new(RtpSession::new(now, unix_ms, seed, parameters));
                    if call.is_speech_interrupted {
                        session.assume_interrupted_speech();
                    }
                    *media = Media::Rtp(session, port)
                }
            }
            call.update_hold(now, context);
            call.handle_media_result(now, context, Ok(()));
        });
    }

    /// Handles a datagram for the call at `index`, or for no call. `now` must not precede its arrival.
    #[inline]
    pub fn handle_packet(
        &mut self,
        now: Timestamp,
        index: Option<usize>,
        source: SocketAddr,
        packet: &[u8],
    ) {
        if let Some(index) = index
            && let Some(call) = self.calls.get_mut(index)
            && let Media::Rtp(session, _) = &mut call.media
            && session
                .handle_packet(now, source, packet, &mut call.timeline)
                .is_some()
        {
            self.carrier_silence.has_input = true;
            call.handle_media_result(now, &mut self.context, Ok(()));
            self.deadlines[index] = call.poll_timeout();
        } else {
            self.context.metrics.rejected_packet_count += 1;
        }
    }

    /// Reads a call's Twilio stream. Returns whether more messages may be waiting.
    #[inline]
    pub fn read_stream(
        &mut self,
        index: usize,
        must_exhaust: bool,
        read_clock: &impl Fn() -> Timestamp,
    ) -> bool {
        let mut has_more = false;
        self.carrier_silence.has_input = true;
        self.update_call(index, |call, context| {
            if let Media::Twilio(stream) = &mut call.media {
                let result = stream.read_messages(
                    context.latest_time,
                    must_exhaust,
                    &mut call.timeline,
                    &mut context.metrics,
                );
                has_more = result == Ok(true);
                context.latest_time = read_clock();
                call.handle_media_result(context.latest_time, context, result.map(drop));
            }
        });
        has_more
    }

    /// Prefetches the calls at `indexes`, and what their next frames are written to.
    pub fn prefetch_receivers(&self, indexes: impl Iterator<Item = usize> + Clone) {
        self.prefetch_calls(indexes.clone());
        let calls = indexes.filter_map(|index| self.calls.get(index));
        for call in calls.clone() {
            call.timeline.prefetch_next_frame();
        }
        (self.context.driver.client).prefetch_calls(calls.map(|call| call.handle));
    }

    /// Returns an invitation that signalling should accept.
    pub fn poll_invitation(&mut self) -> Option<Invitation> {
        self.invitations.pop()
    }

    /// Returns the index of a call that has ended, whose RTP route must be freed before the index is reused.
    pub fn poll_removed_call(&mut self) -> Option<usize> {
        self.removed_indexes.pop()
    }

    /// Returns whether the gateway cannot yet tell a partition from an outage of every controller.
    pub fn needs_outage_probe(&self) -> bool {
        self.isolation.needs_probe()
    }

    /// Records evidence that the controllers are down, and that the network works.
    pub fn record_connectivity(&mut self, now: Timestamp) {
        let clock = self.context.driver.client.link_monitor().read_clock(now);
        self.isolation.record_connectivity(clock);
    }

    /// Records the load of the event loop and of the cores, every 250 ms. They limit new calls.
    pub fn record_cpu_sample(&mut self, event_loop: LoopSample, machine: Option<MachineSample>) {
        let calls = self
            .calls
            .iter()
            .filter(|(_, call)| !matches!(call.media, Media::None));
        self.admission
            .record_sample(calls.count(), event_loop, machine);
    }

    /// Refuses new calls, and has the controllers move the others. Idempotent.
    pub fn start_draining(&mut self, now: Timestamp) {
        self.drain_deadline.get_or_insert(now + DRAIN_TIMEOUT);
    }

    /// Returns whether a drain has finished, so that the process may exit.
    pub fn is_drained(&self, now: Timestamp) -> bool {
        (self.drain_deadline).is_some_and(|deadline| {
            self.calls.is_empty()
                || now >= deadline + BACKLOG_TIMEOUT
                || now >= deadline.max(self.move_deadline)
                    && !self.context.driver.client.has_backlog(now)
        })
    }

    /// The number of calls, each source counted apart.
    pub fn call_count(&self) -> usize {
        self.calls.len()
    }

    /// Returns whether every request, even for an existing call, should go to another gateway.
    pub fn is_cut_off(&self) -> bool {
        self.isolation.is_unavailable() || self.is_evacuating
    }

    /// Returns whether the gateway reaches a controller that has a log quorum, without delay.
    pub fn is_healthy(&self) -> bool {
        self.context.driver.client.get_best_link_state() < LinkState::Suspect && !self.is_slow()
    }

    /// Builds the status that the node publishes.
    pub fn build_status(&self) -> NodeStatus {
        let controller_count = self.context.driver.client.count_live_controllers();
        let mut status = NodeStatus {
            is_ready: controller_count > 0,
            ..Default::default()
        };
        let gauges = [
            ("carrier_calls", self.calls.len() as f64),
            (
                "carrier_call_limit",
                self.admission.compute_load(0).limit.into(),
            ),
            ("live_controllers", controller_count as f64),
            (
                LACKS_CONTROLLER_GAUGE,
                self.isolation.lacks_controller.into(),
            ),
            (
                "gateway_utilization",
                self.admission.cpu.get_loop_utilization(),
            ),
        ];
        (status.gauges).extend(gauges.map(|(name, value)| (name.to_owned(), value)));
        (status.counters).insert("gateway_pauses".to_owned(), self.pauses.pause_count);
        self.context.metrics.write_status(&mut status);
        self.context.driver.write_status(&mut status);
        status
    }

    /// A controller moves calls only once this has lasted, so it includes links that are not yet `Slow`.
    fn is_slow(&self) -> bool {
        let client = &self.context.driver.client;
        client.get_best_link_state() == LinkState::Slow || client.are_all_links_late()
    }

    /// Counts the calls that load this gateway. A retired source only waits for its last packets.
    fn count_active_calls(&self) -> usize {
        self.calls.len().saturating_sub(self.retired_count)
    }

    fn is_in_service(&self) -> bool {
        self.drain_deadline.is_none() && !self.is_slow()
    }

    /// Callers who are not admitted do not count, or they could keep each other from admission.
    fn has_room(&self) -> bool {
        let admitted_count = self.count_active_calls().saturating_sub(self.local_count);
        self.is_in_service()
            && self
                .admission
                .compute_load(admitted_count)
                .compute_headroom()
                > 0
    }

    fn is_busier_than_peers(&self) -> bool {
        self.admission
            .compute_balancing_load(self.count_active_calls())
            > self.context.driver.client.get_max_gateway_load()
    }

    /// Returns whether a refused caller may have a leg.
    fn has_local_room(&self) -> bool {
        self.is_in_service()
            && self
                .admission
                .has_local_room(self.count_active_calls(), self.local_count)
    }

    /// Returns how signalling refuses an INVITE by itself, unless the overflow policy answers it.
    pub fn find_sip_refusal(&self) -> Option<LegOutcome> {
        self.find_refusal()
            .filter(|outcome| match (outcome, self.overflow_policy) {
                (LegOutcome::GatewayFull, _) | (_, OverflowPolicy::Busy) => true,
                (_, OverflowPolicy::Redirect) => false,
                _ => !self.has_local_room(),
            })
    }

    /// Returns how a new call would be refused, the limit on their rate aside.
    fn find_refusal(&self) -> Option<LegOutcome> {
        let client = &self.context.driver.client;
        // If every live controller reports no room, asking one only adds delay. Without any, the call
        // rings until one returns, unless it would then overtake those who wait.
        let held_count = self.capacity.count_held_slots();
        if client.count_free_slots() <= held_count
            && (client.count_live_controllers() > 0 || held_count > 0)
        {
            return Some(LegOutcome::Refused);
        }
        (!self.has_room() || self.is_busier_than_peers()).then_some(LegOutcome::GatewayFull)
    }

    /// Counts a new call that was refused with `outcome`.
    pub fn record_refusal(&mut self, outcome: LegOutcome, caller_number: &str) {
        self.context.metrics.refused_count += 1;
        if outcome == LegOutcome::Refused {
            self.context.driver.client.record_refusal(caller_number);
        }
    }

    fn admit_call(&mut self, now: Timestamp, source: &CallSource) -> Result<(), LegOutcome> {
        match source {
            CallSource::Redundant(_) if self.drain_deadline.is_some() => {
                Err(LegOutcome::GatewayFull)
            }
            CallSource::Invited(_) if self.invitations.is_starved() => Err(LegOutcome::GatewayFull),
            CallSource::Local(caller) => match caller {
                LocalCaller::Refused => self.has_local_room(),
                LocalCaller::CalledBack => self.has_room(),
                LocalCaller::Dropped => self.drain_deadline.is_none(),
            }
            .then_some(())
            .ok_or(LegOutcome::GatewayFull),
            CallSource::New {
                caller_number,
                has_waited,
                ..
            } if *has_waited || self.capacity.is_dropped_caller(now, caller_number) => {
                self.has_room().then_some(()).ok_or(LegOutcome::GatewayFull)
            }
            CallSource::New { caller_number, .. } => (self.find_refusal())
                .or_else(|| {
                    (!self.admission.check_call_rate(now)).then_some(LegOutcome::GatewayFull)
                })
                .inspect(|outcome| self.record_refusal(*outcome, caller_number))
                .map_or(Ok(()), Err),
            _ => Ok(()),
        }
    }

    fn start_call(
        &mut self,
        now: Timestamp,
        leg_id: LegId,
        source: CallSource,
        events: mpsc::Sender<LegEvent>,
    ) {
        if let Err(outcome) = self.admit_call(now, &source) {
            return drop(events.try_send(LegEvent::Ended(outcome)));
        }
        let client = &mut self.context.driver.client;
        let handle = match &source {
            CallSource::New {
                caller_number,
                dialled_number,
                playout_evidence,
                ..
            } => {
                let open = Open {
                    caller_number: caller_number.clone(),
                    dialled_number: dialled_number.clone(),
                    playout_evidence: Some((*playout_evidence).into()),
                    uses_reserve: self
                        .capacity
                        .is_dropped_caller(now, caller_number)
                        .then_some(true),
                };
                client.send_open(now, open, self.zone)
            }
            CallSource::Local(_) => {
                self.local_count += 1;
                CallHandle::from_index(u32::MAX as usize)
            }
            CallSource::Invited(invitation) => client.accept_invitation(now, invitation),
            CallSource::Adopted(credentials) => {
                client.attach_source(now, credentials.clone(), SourceKind::Stream)
            }
            CallSource::Redundant(credentials) => {
                client.attach_source(now, credentials.clone(), SourceKind::Redundant)
            }
        };
        let index = self
            .calls
            .insert(Call::new(leg_id, handle, &source, events));
        (self.deadlines).resize(self.deadlines.len().max(index + 1), Timestamp::MAX);
        self.indexes_by_leg.insert(leg_id, index);
        if self.calls[index].is_local() {
            return self.calls[index].notify_leg(LegEvent::LocalStarted);
        }
        (self.indexes_by_handle).resize(self.indexes_by_handle.len().max(handle.index() + 1), 0);
        self.indexes_by_handle[handle.index()] = index;
        if let CallSource::New {
            carrier_state: Some(state),
            ..
        } = source
        {
            self.calls[index].handle_command(now, &mut self.context, Command::SaveState(state));
        }
    }

    fn handle_client_events(&mut self, read_clock: &impl Fn() -> Timestamp) -> Option<RtpWrite> {
        loop {
            // The fence is checked directly before each write, so a pause can delay one frame only.
            let now = read_clock();
            self.context.latest_time = now;
            let event = match self.context.driver.client.poll_event(now)? {
                ClientEvent::Invited(invitation) => {
                    if invitation.is_duplicate_check
                        || self.drain_deadline.is_none()
                            && (!invitation.is_optional || self.has_room())
                    {
                        self.invitations.push(invitation);
                    }
                    continue;
                }
                event => event,
            };
            self.is_evacuating |= matches!(event, ClientEvent::MoveRequested { .. });
            let is_frame = matches!(event, ClientEvent::AgentFrame { .. });
            let handle = event.call().expect("only an invitation has no call");
            self.update_call(self.indexes_by_handle[handle.index()], |call, context| {
                call.handle_client_event(now, context, event)
            });
            if is_frame && self.played_frame_count.is_multiple_of(PREFETCH_BATCH_SIZE) {
                let handles = self
                    .context
                    .driver
                    .client
                    .iter_next_played_calls()
                    .take(PREFETCH_BATCH_SIZE);
                self.prefetch_calls(handles.map(|handle| self.indexes_by_handle[handle.index()]));
            }
            self.played_frame_count += usize::from(is_frame);
            if let Some(write) = self.context.outbox.take_write(handle) {
                return Some(write);
            }
        }
    }

    fn run_timers(&mut self) -> Option<RtpWrite> {
        let now = self.polled_at;
        loop {
            if self.due_indexes.len().is_multiple_of(PREFETCH_BATCH_SIZE) {
                let indexes = self.due_indexes.iter().rev().take(PREFETCH_BATCH_SIZE);
                self.prefetch_calls(indexes.copied());
            }
            let index = self.due_indexes.pop()?;
            let Some(handle) = (self.calls.get(index).map(|call| call.handle))
                .filter(|handle| !self.context.driver.client.is_writing(*handle))
            else {
                continue;
            };
            self.update_call(index, |call, context| call.handle_timeout(now, context));
            if let Some(write) = self.context.outbox.take_write(handle) {
                return Some(write);
            }
        }
    }

    fn prefetch_calls(&self, indexes: impl Iterator<Item = usize> + Clone) {
        let calls = indexes.filter_map(|index| self.calls.get(index));
        for call in calls.clone() {
            prefetch_bytes(call, size_of::<Call>());
        }
        calls.for_each(|call| call.media.prefetch_state());
    }

    /// Reports to the controllers, and lets go of the calls that this gateway cannot serve.
    fn check_health(&mut self, now: Timestamp) {
        let retired_calls = self.calls.iter().filter(|(_, call)| call.is_retired());
        self.local_count = self
            .calls
            .iter()
            .filter(|(_, call)| call.is_local())
            .count();
        self.retired_count = retired_calls.count();
        let open_calls =
            (self.calls.iter()).filter(|(_, call)| call.is_open() && !call.is_retired());
        let silence_weight = open_calls
            .map(|(_, call)| get_silence_weight(&call.media))
            .sum();
        if self.drain_deadline.is_some() && self.context.driver.client.has_backlog(now) {
            self.move_deadline = now + MOVE_TIMEOUT;
        }
        let report = GatewayReport {
            drain_age_ms: (self.drain_deadline)
                .map(|deadline| (now + DRAIN_TIMEOUT - deadline).as_millis() as u32),
            load: self.admission.report_load(self.count_active_calls()).into(),
            planned_limit: Some(self.admission.compute_load(0).limit),
            hears_carrier: self
                .carrier_silence
                .check_interval(CHECK_INTERVAL, silence_weight),
            is_draining: self.drain_deadline.is_some(),
            reads_masked_tokens: Some(true),
            pauses_per_minute: Some(self.pauses.pauses_per_minute),
            is_slow: self.is_slow() || now < self.context.starved_until,
        };
        self.is_evacuating &= report.is_slow;
        self.capacity.has_room.store(self.has_room(), Relaxed);
        let client = &mut self.context.driver.client;
        self.capacity
            .free_count
            .store(client.count_free_slots(), Relaxed);
        (self.capacity.used_count).store(client.count_cluster_calls(), Relaxed);
        self.capacity
            .record_dropped_callers(now, client.drain_dropped_callers());
        client.set_gateway_report(report);
        self.waiting_moves.report_moves(now, client, |leg_id| {
            let call = &self.calls[*self.indexes_by_leg.get(&leg_id)?];
            call.is_open().then_some(call.handle)
        });
        self.isolation.update_state(now, client, self.zone);
        if client.get_best_link_state() >= LinkState::Suspect {
            self.context.last_outage_at = Some(now);
        }
        if self.isolation.is_unavailable() {
            self.context.last_cut_off_at = Some(now);
        }
        // The copies protect their calls for as long as the drain has other work.
        let ends_copies =
            report.is_draining && self.calls.iter().all(|(_, call)| call.is_redundant());
        // A copy at the owner's gateway protects nothing. The carrier starts another once it ends.
        let moved_call_ids: FxHashSet<_> = (self.calls.iter_mut())
            .filter_map(|(_, call)| call.poll_completed_move())
            .collect();
        let is_useless_copy = |call: &Call| {
            call.is_redundant()
                && call
                    .get_call_id()
                    .is_some_and(|id| moved_call_ids.contains(&id))
        };
        let is_probe_due = self.carrier_silence.poll_probe();
        let is_partitioned = self.isolation.is_partitioned();
        self.update_all_calls(|call, context| {
            if ends_copies || is_useless_copy(call) {
                call.release_copy(now);
            } else if is_partitioned && !call.is_redundant() {
                call.redirect_stream(now);
            }
            if report.hears_carrier == Some(true) {
                call.report_slow_move(now, context);
            }
            call.report_continuity();
            call.report_confirmed_source();
            if is_probe_due {
                call.request_probe();
            }
            call.check_stall(now, context);
            call.check_filler(now, context);
        });
    }

    fn update_all_calls(&mut self, update: impl Fn(&mut Call, &mut Context)) {
        for index in 0..self.deadlines.len() {
            if index.is_multiple_of(PREFETCH_BATCH_SIZE) {
                self.prefetch_calls(index..index + PREFETCH_BATCH_SIZE);
            }
            self.update_call(index, &update);
        }
    }

    /// Applies `update` to a call, then records its next timeout or removes it.
    #[inline]
    fn update_call(&mut self, index: usize, update: impl FnOnce(&mut Call, &mut Context)) {
        let Some(call) = self.calls.get_mut(index) else {
            return;
        };
        update(call, &mut self.context);
        if call.is_finished() {
            self.deadlines[index] = Timestamp::MAX;
            self.indexes_by_leg.remove(&self.calls.remove(index).leg_id);
            self.removed_indexes.push(index);
        } else {
            self.deadlines[index] = call.poll_timeout();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FailurePrompts;

    #[test]
    fn new_call_does_not_overtake_the_queue_in_an_outage_of_the_controllers() {
        let prompts = FailurePrompts {
            apology: Vec::new(),
            filler: Arc::default(),
        };
        let gateway = Gateway::new(&Settings::default(), 0, prompts, [0; 32]);
        assert_ne!(gateway.find_refusal(), Some(LegOutcome::Refused));
        gateway.capacity.queue_slot_count.store(1, Relaxed);
        assert_eq!(gateway.find_refusal(), Some(LegOutcome::Refused));
    }
}
