//! The sans-IO core: connection events in, messages out.

mod handover;
mod hang_ups;
mod host;
mod ingest;
mod late_backlogs;
mod opening;
mod shedding;
mod sources;
mod status;
mod table;
mod takeover;
mod transfers;
mod waiting_moves;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use kiln_call::{Call, Context, RequestId, SNAPSHOT_FORMAT};
use kiln_liveness::MAX_ACK_DELAY;
use kiln_log::{Writer, WriterEvent};
use kiln_protocol::ingest::Downlink;
use kiln_protocol::node::{Hello, Member, Role, Service};
use kiln_protocol::{ConnectionId, Timestamp};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use self::handover::{Drain, SCAN_INTERVAL};
use self::ingest::FrameGroups;
use self::status::Metrics;
use self::table::CallTable;
use self::takeover::AdoptedLog;
pub use self::transfers::TransferId;
use crate::Settings;
use crate::admission::Admission;
use crate::agents::Agents;
use crate::clients::{ClientConnection, Clients};
use crate::error::ProtocolError;
use crate::log_dialer::LogDialer;
use crate::operator_tools::{FIRST_OPERATOR_CALL_INDEX, OperatorTools};
use crate::output::{Output, OutputQueue};
use crate::prompts::PROMPT_CALL_INDEX;
use crate::scheduler::{Scheduler, StageResponse};

/// Hosts many calls. It owns no socket, clock or thread.
///
/// The driver passes a batch of inputs to the `handle_*` methods, calls
/// [`Self::dial_log_replicas`] and [`Self::handle_timeout`], drains [`Self::poll_output`], and
/// waits for more input until [`Self::poll_timeout`].
pub struct Controller {
    name: String,
    zone: u32,
    unix_ms: u64,
    /// Shared by all calls. `context.now` is the time of the input being handled.
    context: Context,
    calls: CallTable,
    clients: Clients,
    frame_groups: FrameGroups,
    writer: Writer,
    log_dialer: LogDialer,
    scheduler: Scheduler,
    agents: Agents,
    operator_tools: OperatorTools,
    admission: Admission,
    shedding: shedding::Shedding,
    late_backlogs: late_backlogs::LateBacklogs,
    /// Shared by all calls, and empty between inputs.
    media_effects: Vec<kiln_media::Effect>,
    /// Indexes of the calls whose term has started and whose records are not decoded yet.
    restoration_queue: VecDeque<usize>,
    /// When the restorations so far would end if they got only their share of the event loop.
    restoration_backlog_end: Timestamp,
    /// Indexes of the calls whose snapshot may be due.
    snapshot_queue: Vec<usize>,
    unannounced_transfers: Vec<TransferId>,
    snapshot_size_ratio: f64,
    pending_hang_ups: Vec<hang_ups::PendingHangUp>,
    drain: Option<Drain>,
    drain_timeout: Duration,
    agent_reachability: handover::AgentReachability,
    next_scan_at: Timestamp,
    outputs: OutputQueue,
    metrics: Metrics,
}

impl Controller {
    /// Creates a controller that will synthesize `prompts` once a `tts` worker connects.
    ///
    /// `seed` determines call ids and resume tokens, so outside a simulation it must be secret.
    pub fn new(
        settings: Settings,
        member: &Member,
        prompts: &kiln_agent::Prompts,
        seed: [u8; 32],
        now: Timestamp,
    ) -> Self {
        let mut rng = StdRng::from_seed(seed);
        let mut scheduler = Scheduler::new(settings.scheduler, rng.random());
        let mut agents = Agents::new(settings.agent_routes, settings.agent_voices, prompts);
        agents.advance_synthesis(&mut scheduler, now);
        let mut controller = Self {
            name: member.name.clone(),
            zone: member.zone,
            unix_ms: 0,
            context: Context {
                now,
                settings: settings.call,
                ..Context::default()
            },
            calls: CallTable::default(),
            clients: Clients::new(rng.random()),
            frame_groups: FrameGroups::default(),
            writer: Writer::new(settings.log_writer, member.zone, rng.random()),
            log_dialer: LogDialer::default(),
            agents,
            operator_tools: OperatorTools::default(),
            scheduler,
            admission: Admission::new(settings.admission, now),
            shedding: Default::default(),
            late_backlogs: Default::default(),
            media_effects: Vec::new(),
            restoration_queue: VecDeque::new(),
            restoration_backlog_end: now,
            snapshot_queue: Vec::new(),
            unannounced_transfers: Vec::new(),
            snapshot_size_ratio: settings.process.snapshot_size_ratio,
            pending_hang_ups: Vec::new(),
            drain: None,
            agent_reachability: Default::default(),
            drain_timeout: Duration::from_millis(settings.process.drain_timeout_ms),
            next_scan_at: now,
            outputs: OutputQueue::default(),
            metrics: Metrics::default(),
        };
        controller.writer.set_snapshot_format(Some(SNAPSHOT_FORMAT));
        controller
    }

    /// Sets the wall-clock time, which orders call ids. No safety property depends on it.
    pub fn set_unix_ms(&mut self, unix_ms: u64) {
        self.unix_ms = unix_ms;
    }

    /// Sets the cluster's members, of which the controller dials the log replicas.
    pub fn set_members(&mut self, members: &[Member]) {
        self.log_dialer.set_members(members);
    }

    /// Calls `connect` with the address of each log replica that is due a connection attempt.
    pub fn dial_log_replicas(&mut self, now: Timestamp, connect: impl FnMut(&str) -> ConnectionId) {
        self.log_dialer.dial_replicas(now, connect);
    }

    /// Handles a connection that a client or a worker has opened.
    pub fn handle_accepted(&mut self, connection: ConnectionId, hello: &Hello, now: Timestamp) {
        match Service::try_from(hello.service) {
            Ok(Service::Ingest) => {
                let gateway_name = (hello.role() == Role::Gateway).then(|| hello.name.clone());
                let client = ClientConnection::new(connection, gateway_name, now);
                self.clients.insert_client(client, hello.zone, now);
            }
            Ok(Service::Worker) => self.scheduler.handle_accepted(
                connection,
                hello.name.clone(),
                hello.zone == self.zone,
            ),
            Ok(Service::Admin) => {}
            _ => self.outputs.push(Output::Close(connection)),
        }
    }

    /// Handles the success of an attempt from [`Self::dial_log_replicas`].
    pub fn handle_connected(&mut self, connection: ConnectionId, now: Timestamp) {
        if let Some(replica) = self.log_dialer.find_replica(connection) {
            self.writer.handle_connected(connection, replica, now);
        }
    }

    /// Handles one message. A malformed message closes its connection.
    pub fn handle_message(
        &mut self,
        connection: ConnectionId,
        service: Service,
        payload: Bytes,
        now: Timestamp,
    ) {
        self.context.now = now;
        let result = match service {
            Service::Ingest => match self.clients.find_client(connection) {
                Some(client_index) => self.handle_uplink(client_index, payload),
                None => Ok(()),
            },
            Service::Admin => {
                self.operator_tools
                    .start_request(connection, payload, &mut self.scheduler, now)
            }
            Service::Worker => self.scheduler.handle_message(connection, payload, now),
            Service::Log => self
                .writer
                .handle_message(connection, payload, now)
                .map_err(ProtocolError::from),
            _ => Ok(()),
        };
        if let Err(error) = result {
            tracing::warn!(?service, %error, "closing a connection after a malformed message");
            self.metrics.protocol_errors += 1;
            self.outputs.push(Output::Close(connection));
            self.handle_disconnected(connection, service, now);
        }
    }

    /// Handles the end of a connection or of a connection attempt.
    ///
    /// A client's calls stay hosted until it resumes them or their resume deadline passes.
    pub fn handle_disconnected(
        &mut self,
        connection: ConnectionId,
        service: Service,
        now: Timestamp,
    ) {
        self.context.now = now;
        match service {
            Service::Ingest => self.remove_client(connection),
            Service::Worker => self.scheduler.handle_disconnected(connection, now),
            Service::Log => {
                self.log_dialer.handle_disconnected(connection, now);
                self.writer.handle_disconnected(connection, now);
            }
            _ => {}
        }
    }

    /// Runs the timers and sends the batches that are due. Call it after every batch of inputs.
    ///
    /// Calls get their log and worker results only here, after the batch's caller frames, so that
    /// speech which has already arrived closes the playout gate before a result opens it.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.context.now = now;
        self.detect_outage();
        self.agents.advance_synthesis(&mut self.scheduler, now);
        self.scheduler.handle_timeout(now);
        self.context.load = self.scheduler.compute_load_hint();
        if self.admission.is_loop_late() {
            self.context.load.min_speculation_confidence = f32::INFINITY;
            self.context.load.is_tts_saturated = true;
        }
        self.deliver_log_events();
        self.deliver_stage_responses();
        let due_indexes = self.calls.take_due_indexes(now);
        due_indexes
            .iter()
            .for_each(|index| self.calls.prefetch_call(*index));
        for index in due_indexes {
            if self.calls[index].paths.get_deadline() > now || self.advance_paths(index).is_ok() {
                _ = self.drive_call(index, Call::handle_timeout);
            }
        }
        if self.clients.poll_client_loss() || now >= self.next_scan_at {
            self.next_scan_at = now + SCAN_INTERVAL;
            self.writer.set_load(self.report_load(), now);
            self.check_gateways();
            self.advance_hang_ups();
            self.advance_drain();
            self.advance_shedding();
            self.advance_late_backlogs();
            self.release_calls_without_workers();
        }
        self.advance_admission();
        self.advance_restorations();
        self.append_snapshots();
        self.writer.handle_timeout(now);
        self.deliver_log_events();
        self.flush_batches(now);
    }

    /// Sends every client its batch now. Call it between the inputs of a batch that takes long,
    /// because the clients of a silent controller move their calls.
    pub fn send_heartbeats(&mut self) {
        for (_, client) in self.clients.iter_mut() {
            client.flush_at = Timestamp::ZERO;
        }
        self.writer.send_keepalives();
        self.flush_batches(self.context.now);
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Timestamp {
        (self.clients.iter().map(|(_, client)| client.flush_at))
            .chain(self.restoration_queue.front().map(|_| Timestamp::ZERO))
            .chain(self.writer.poll_timeout())
            .chain([
                self.calls.get_earliest_deadline(),
                self.scheduler.poll_timeout(),
            ])
            .fold(self.next_scan_at, Timestamp::min)
    }

    /// Returns the next effect for the driver.
    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop()
    }

    /// The log writer, for a simulator's invariant checks.
    pub fn log_writer(&self) -> &Writer {
        &self.writer
    }

    fn deliver_log_events(&mut self) {
        while let Some((handle, append, entries)) = self.writer.poll_sequence_reply() {
            _ = self.drive_call(handle.index(), |call, context| {
                call.handle_sequence(&append, &entries, context)
            });
        }
        while let Some(event) = self.writer.poll_event() {
            match event {
                WriterEvent::Durable { handle, length } => {
                    _ = self.handle_durable(handle.index(), length)
                }
                WriterEvent::Fenced { handle } => {
                    self.metrics.calls_fenced += 1;
                    self.remove_call(handle.index());
                }
                WriterEvent::TakenOver {
                    handle,
                    term,
                    length,
                    records,
                    last_frame,
                    idle_duration,
                } => {
                    self.handle_taken_over(
                        handle.index(),
                        AdoptedLog {
                            term,
                            length,
                            records,
                            last_frame,
                            idle_duration,
                        },
                    );
                }
                WriterEvent::TakeoverFailed { handle, error } => {
                    _ = self.handle_takeover_failure(handle.index(), error)
                }
                WriterEvent::FramesRead {
                    handle,
                    first_frame,
                    frames,
                } => _ = self.restore_call(handle.index(), first_frame, &frames),
                WriterEvent::Orphan { call_id } => self.adopt_orphan(call_id),
            }
        }
    }

    fn deliver_stage_responses(&mut self) {
        for response in self.scheduler.get_responses() {
            self.calls.prefetch_call(response.call_index);
        }
        while let Some(StageResponse {
            call_index,
            response,
        }) = self.scheduler.poll_response()
        {
            if call_index == PROMPT_CALL_INDEX {
                self.agents.handle_prompt_response(
                    response,
                    &mut self.context.prompts,
                    &mut self.scheduler,
                    self.context.now,
                );
            } else if call_index >= FIRST_OPERATOR_CALL_INDEX {
                self.operator_tools.finish_request(
                    call_index,
                    &response,
                    &mut self.scheduler,
                    &mut self.outputs,
                    self.context.now,
                );
            } else if let Some(kind) = response.kind {
                let request_id = RequestId(response.request_id as u32);
                _ = self.drive_call(call_index, |call, context| {
                    call.handle_response(request_id, kind, context)
                });
            }
        }
    }

    /// Agent audio goes first, because it has the tightest deadline.
    fn flush_batches(&mut self, now: Timestamp) {
        let quorum_group_mask = build_group_mask(self.writer.list_quorum_groups(now));
        let late_groups = self.writer.list_late_groups(now, MAX_ACK_DELAY);
        let status = Downlink {
            free_call_count: Some(self.count_free_slots(now).unwrap_or(0)),
            load: Some(self.report_load().into()),
            is_ringing: (!self.admission.ringing_calls.is_empty()).then_some(true),
            is_starved: self.shedding.is_starved.then_some(true),
            is_draining: self.drain.is_some().then_some(true),
            is_overloaded: (self.shedding.is_starved
                || self.writer.is_slow(now)
                || self.is_busy_with_takeovers()
                || self.admission.is_loop_busy())
            .then_some(true),
            lacks_quorum: (quorum_group_mask == 0).then_some(true),
            quorum_group_mask: Some(quorum_group_mask),
            late_group_mask: Some(build_group_mask(late_groups)),
            agent_mask: Some(self.agent_reachability.mask)
                .filter(|mask| *mask != 0 && self.can_take_over()),
            stage_mask: (!self.scheduler.has_every_stage())
                .then(|| self.scheduler.compute_stage_mask()),
            ..Default::default()
        };
        self.clients.flush_batches(&status, now, &mut self.outputs);
        while let Some((connection, payload)) = self.writer.poll_transmit() {
            self.outputs.push(Output::Send {
                connection,
                payload,
            });
        }
        self.scheduler.flush_batches(now, &mut self.outputs);
    }
}

/// Builds a `Downlink::quorum_group_mask`.
fn build_group_mask(log_groups: impl Iterator<Item = u16>) -> u64 {
    log_groups.fold(0, |mask, log_group| {
        mask | 1u64.rotate_left(log_group.into())
    })
}
