//! Runs a [`Gateway`] on a node's event loop, with real sockets and the signalling thread.

mod input;
mod outage_probe;
mod standby;

use std::io::ErrorKind;
use std::net::Ipv4Addr;
use std::time::Duration;

use kiln_liveness::LoopMeter;
use kiln_net::{CpuSampler, Event, Node, read_clock, read_unix_ms};
use kiln_protocol::Timestamp;
use kiln_protocol::node::Service;
use mio::Token;
use tokio::sync::mpsc;

use self::input::CarrierInput;
use self::outage_probe::OutageProbe;
use self::standby::{Step, SteppedLoop, ThreadUsage, run_with_standbys};
use crate::gateway::Gateway;
use crate::leg::{Command, LegId, LegOutcome};
use crate::outbox::RtpWrite;
use crate::rtp::PortPool;
use crate::signalling::Signalling;
use crate::{Listeners, Settings};

/// The minimum duration of an iteration, so that a wake-up handles many packets.
const TICK: Duration = Duration::from_millis(4);
/// The same without calls. An idle loop still measures its host's pauses.
const IDLE_TICK: Duration = Duration::from_millis(10);
/// Keeps an iteration under 20 ms when thousands of calls start or end at once.
const MAX_COMMANDS_PER_ITERATION: usize = 128;
const STATUS_INTERVAL: Duration = Duration::from_millis(100);

/// Where an iteration is. Any thread can continue it after a write.
enum Phase {
    Idle,
    Playout(Iteration, Vec<(LegId, Command)>),
    Timers(Iteration),
}

#[derive(Clone, Copy)]
struct Iteration {
    /// The times before and after the sockets were polled.
    polled_at: Timestamp,
    started_at: Timestamp,
}

pub(crate) struct Driver {
    phase: Phase,
    gateway: Gateway,
    node: Node,
    signalling: Signalling,
    commands: mpsc::Receiver<(LegId, Command)>,
    input: CarrierInput,
    outage_probe: OutageProbe,
    next_status_at: Timestamp,
    /// How signalling has refused new calls since the previous iteration.
    refusal: Option<LegOutcome>,
    loop_meter: LoopMeter,
    cpu_sampler: CpuSampler,
}

impl SteppedLoop for Driver {
    type Write = RtpWrite;

    fn run_step(&mut self, usage: ThreadUsage) -> anyhow::Result<Step<RtpWrite>> {
        loop {
            if !matches!(self.phase, Phase::Idle)
                && let Some(write) = self.gateway.poll_write(&read_clock)
            {
                return Ok(Step::Write(write));
            }
            self.phase = match std::mem::replace(&mut self.phase, Phase::Idle) {
                Phase::Idle if self.gateway.is_drained(read_clock()) => return Ok(Step::Exit),
                Phase::Idle => self.start_iteration()?,
                Phase::Playout(iteration, commands) => {
                    self.handle_input(iteration.started_at, commands);
                    Phase::Timers(iteration)
                }
                Phase::Timers(iteration) => {
                    return Ok(Step::WaitUntil(self.finish_iteration(iteration, usage)));
                }
            };
        }
    }

    fn send_write(write: &RtpWrite) {
        write.send_packets();
    }

    fn finish_write(&mut self, write: RtpWrite) {
        self.gateway.finish_write(write);
    }
}

impl Driver {
    pub fn new(
        settings: &Settings,
        listeners: &Listeners,
        gateway: Gateway,
        node: Node,
        signalling: Signalling,
        commands: mpsc::Receiver<(LegId, Command)>,
    ) -> Self {
        let rtp_ip = (listeners.sip).map_or(Ipv4Addr::LOCALHOST.into(), |address| address.ip());
        let mut ports = PortPool::new(rtp_ip, &settings.sip);
        if listeners.sip.is_some() {
            if settings.sip.packet_ring
                && let Err(error) = ports.enable_ring()
            {
                tracing::info!("sip.packet_ring is unavailable, so RTP takes more CPU: {error:#}");
            }
            if settings.sip.raw_socket
                && let Err(error) = ports.enable_raw_socket(settings.sip.public_ip)
            {
                tracing::info!("sip.raw_socket is unavailable, so RTP takes more CPU: {error}");
            }
            ports.open_spare_ports(read_clock(), node.registry());
        }
        Self {
            phase: Phase::Idle,
            gateway,
            node,
            signalling,
            commands,
            input: CarrierInput::new(ports),
            outage_probe: OutageProbe::default(),
            next_status_at: Timestamp::ZERO,
            refusal: None,
            loop_meter: LoopMeter::new(read_clock()),
            cpu_sampler: CpuSampler::default(),
        }
    }

    pub fn run(mut self) -> anyhow::Result<()> {
        run_with_standbys(std::thread::sleep, &mut self)?;
        drop((self.gateway, self.commands));
        self.signalling.shut_down();
        Ok(())
    }

    fn start_iteration(&mut self) -> anyhow::Result<Phase> {
        let commands = Vec::from_iter(
            std::iter::from_fn(|| self.commands.try_recv().ok()).take(MAX_COMMANDS_PER_ITERATION),
        );
        let polled_at = read_clock();
        self.node.poll(polled_at)?;
        let now = read_clock();
        if self.node.is_draining() {
            self.gateway.start_draining(now);
        }
        while let Some(event) = self.node.next_event() {
            self.handle_node_event(now, event);
        }
        self.gateway.start_iteration(polled_at);
        let iteration = Iteration {
            polled_at,
            started_at: now,
        };
        Ok(Phase::Playout(iteration, commands))
    }

    fn handle_input(&mut self, now: Timestamp, commands: Vec<(LegId, Command)>) {
        self.signalling.link.set_cut_off(self.gateway.is_cut_off());
        self.input
            .read_sockets(now, &mut self.gateway, &mut self.node);
        for (leg_id, command) in commands {
            self.input.release_ports(now, &mut self.gateway);
            self.handle_command(now, leg_id, command);
        }
        self.gateway.start_timers(&read_clock);
    }

    /// Returns when the next iteration is due.
    fn finish_iteration(&mut self, iteration: Iteration, usage: ThreadUsage) -> Timestamp {
        let now = iteration.started_at;
        self.gateway.finish_iteration();
        while let Some(invitation) = self.gateway.poll_invitation() {
            self.signalling.adopt_call(invitation);
        }
        self.update_refusal(now);
        if now >= self.next_status_at {
            self.next_status_at = now + STATUS_INTERVAL;
            self.publish_status(now, usage);
        }
        self.gateway
            .ingest()
            .flush(&mut self.node, iteration.polled_at);
        let ended_at = read_clock();
        self.record_load(ended_at, usage);
        let has_input = !self.commands.is_empty() || !self.input.ready_sockets.is_empty();
        let due_at = match (has_input, self.gateway.call_count()) {
            (true, _) => ended_at,
            (false, 0) => now + IDLE_TICK,
            (false, _) => now + TICK,
        };
        self.loop_meter.record_wait(due_at - ended_at);
        due_at
    }

    fn update_refusal(&mut self, now: Timestamp) {
        (self.signalling.link).set_rtp_port_free(self.input.ports.has_free_port(now));
        let previous_refusal =
            std::mem::replace(&mut self.refusal, self.gateway.find_sip_refusal());
        let refused_callers = self.signalling.link.set_refusing(self.refusal.is_some());
        if let Some(outcome) = previous_refusal {
            for caller_number in refused_callers {
                self.gateway.record_refusal(outcome, &caller_number);
            }
        }
    }

    fn publish_status(&mut self, now: Timestamp, usage: ThreadUsage) {
        let link = &self.signalling.link;
        link.set_healthy(self.gateway.is_healthy());
        (self.input.ports).retry_exhausted_range(now, self.node.registry());
        if let Some(is_allowed) = self.gateway.ingest().client.allows_masked_tokens() {
            link.set_token_masking(is_allowed);
        }
        let mut status = self.gateway.build_status();
        let counters = [
            ("standby_iterations", usage.standby_iteration_count),
            ("rtp_packets_received", self.input.packet_count),
            ("rtp_ring_packets", self.input.ring_packet_count),
        ];
        (status.counters).extend(counters.map(|(name, count)| (name.to_owned(), count)));
        self.signalling.overflow.write_status(&mut status);
        self.node.publish_status(status);
        let needs_probe = self.gateway.needs_outage_probe();
        if self.outage_probe.poll_outage(&mut self.node, needs_probe) {
            self.gateway.record_connectivity(now);
        }
    }

    fn record_load(&mut self, now: Timestamp, usage: ThreadUsage) {
        if let Some(sample) = self.loop_meter.finish_pass(now, || usage.cpu_time) {
            (self.cpu_sampler).set_members(self.node.member(), self.node.members());
            (self.gateway).record_cpu_sample(sample, self.cpu_sampler.poll_sample(now));
        }
    }

    fn handle_node_event(&mut self, now: Timestamp, event: Event) {
        match &event {
            &Event::Socket {
                token, is_closed, ..
            } => return self.input.ready_sockets.push((token, is_closed)),
            Event::Message {
                connection,
                service: Service::Status,
                payload,
            } => self.outage_probe.handle_status(*connection, payload),
            Event::MembersChanged => self.signalling.link.set_members(self.node.members()),
            Event::Disconnected { reason, .. } if reason.contains("Connection refused") => {
                self.gateway.record_connectivity(now)
            }
            _ => {}
        }
        self.gateway
            .ingest()
            .handle_event(&mut self.node, now, event);
    }

    fn handle_command(&mut self, now: Timestamp, leg_id: LegId, command: Command) {
        match (command, self.gateway.find_call(leg_id)) {
            (Command::AttachStream(stream), Some(index)) => {
                // A Twilio stream's token is its call's index.
                let result = stream.register(self.node.registry(), Token(index));
                self.gateway.attach_stream(now, index, stream, result);
                self.input.ready_sockets.push((Token(index), true));
                self.input
                    .read_sockets(now, &mut self.gateway, &mut self.node);
            }
            (Command::ConfigureRtp(parameters, reply), Some(index)) => {
                let remote = parameters.remote.as_ref();
                match self
                    .input
                    .ports
                    .assign_port(now, self.node.registry(), index, remote)
                {
                    Ok(port) => {
                        self.update_refusal(now);
                        _ = reply.send(Some(port.number));
                        (self.gateway).configure_rtp(now, read_unix_ms(), index, port, *parameters);
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => _ = reply.send(None),
                    Err(error) => tracing::warn!(%error, "cannot allocate an RTP port"),
                }
            }
            (command, _) => self.gateway.handle_command(now, leg_id, command),
        }
    }
}
