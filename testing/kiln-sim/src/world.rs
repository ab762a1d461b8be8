//! The event loop of a simulation.

use std::ops::Range;
use std::time::Duration;

use kiln_check::GatewayFaultKind;
use kiln_protocol::Timestamp;
use rand::Rng;

use crate::carrier::network::get_gateway_address;
use crate::clock::Clock;
use crate::environment::{Environment, Event};
use crate::log_invariant::LogInvariant;
use crate::network::Network;
use crate::process::{Context, Process, start_process};
use crate::verdict::check_history;
use crate::{Action, NodeKind, Outcome, Scenario, ScenarioClass, Trigger};

/// Time after the last fault by which the callers are gone and every node is idle and ready.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(120);
const SETTLE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Node {
    pub(crate) process: Option<Box<dyn Process>>,
    pub(crate) clock: Clock,
    pub(crate) is_draining: bool,
    /// The true time of the node's valid [`Event::Wake`]. Other wake events are stale.
    wake_at: Timestamp,
    /// A starved node does not run before this true time.
    runnable_at: Timestamp,
    /// The current or next random pause, in true time since the start.
    next_pause: Range<Duration>,
}

pub(crate) struct World<'a> {
    pub(crate) environment: Environment<'a>,
    pub(crate) network: Network,
    /// By [`NodeKind::index`].
    pub(crate) nodes: Vec<Node>,
    log_invariant: LogInvariant,
}

impl<'a> World<'a> {
    pub(crate) fn new(scenario: &'a Scenario) -> Self {
        let mut environment = Environment::new(scenario);
        while environment.fire_trigger(Trigger::Start) {}
        let create_node = |kind| {
            environment.schedule_event(Timestamp::ZERO, Event::Wake(kind));
            let clock = Clock::new(
                &mut environment.rng,
                scenario.clock_spread,
                kind.has_skewed_clock() && scenario.benchmark.is_none(),
            );
            Node {
                process: None,
                clock,
                is_draining: false,
                wake_at: Timestamp::ZERO,
                runnable_at: Timestamp::ZERO,
                next_pause: Duration::ZERO..Duration::ZERO,
            }
        };
        let nodes = scenario.list_nodes().map(create_node).collect();
        Self {
            environment,
            network: Network::new(scenario),
            nodes,
            log_invariant: LogInvariant::default(),
        }
    }

    pub(crate) fn run_to_end(mut self) -> Outcome {
        let fault_end = Timestamp::ZERO + self.environment.scenario.fault_period;
        if self.environment.scenario.benchmark.is_some() {
            self.measure_after_warm_up();
        }
        self.run_until(fault_end);
        while let Some(pending_work) = self.describe_pending_work() {
            if self.environment.true_time > fault_end + SETTLE_TIMEOUT {
                self.environment
                    .outcome
                    .add_failure("not_settled", pending_work);
                break;
            }
            self.run_until(self.environment.true_time + SETTLE_CHECK_INTERVAL);
        }
        for kind in self.environment.scenario.list_nodes() {
            self.stop_process(kind);
        }
        check_history(self.environment, &self.log_invariant)
    }

    pub(crate) fn run_until(&mut self, deadline: Timestamp) {
        while self.environment.true_time <= deadline {
            match self
                .environment
                .pop_event()
                .expect("a running cluster always has a timer")
            {
                Event::Wake(kind) => self.run_node(kind),
                Event::Deliver(endpoint) => {
                    if let Some(kind) = self
                        .network
                        .deliver_segment(&mut self.environment, endpoint)
                    {
                        self.schedule_wake(kind, Timestamp::ZERO);
                    }
                }
                Event::Reassign(kind) => self.schedule_wake(kind, Timestamp::ZERO),
                Event::StartFault(index) => self.start_fault(index),
                Event::EndFault(index) => self.end_fault(index),
            }
        }
    }

    /// Wakes `kind` a random scheduling delay after the true time `deadline`, unless it wakes earlier.
    pub(crate) fn schedule_wake(&mut self, kind: NodeKind, deadline: Timestamp) {
        let wake_at = deadline
            .max(self.environment.true_time)
            .max(self.nodes[kind.index()].runnable_at)
            + self.environment.draw_delay(20..1500);
        let node = &mut self.nodes[kind.index()];
        if wake_at < node.wake_at {
            node.wake_at = wake_at;
            self.environment.schedule_event(wake_at, Event::Wake(kind));
        }
    }

    /// Runs one iteration of a node's event loop. A node without a process starts one.
    fn run_node(&mut self, kind: NodeKind) {
        let Self {
            environment,
            network,
            nodes,
            ..
        } = self;
        let (node, true_time) = (&mut nodes[kind.index()], environment.true_time);
        if node.wake_at != true_time {
            return;
        }
        node.wake_at = Timestamp::MAX;
        let is_drained = node.process.is_none()
            && (environment.faults.has_fault(kind, Action::Drain)
                || environment.is_unassigned(kind));
        if is_drained
            || environment.faults.is_down(kind)
            || environment.faults.has_fault(kind, Action::Pause)
        {
            return;
        }
        if let Some(pauses) = environment
            .scenario
            .random_pauses
            .filter(|_| kind.zone().is_some())
        {
            let time = environment.get_elapsed_time();
            while node.next_pause.end <= time {
                node.next_pause = pauses.draw_after(node.next_pause.end, &mut environment.rng);
            }
            if node.next_pause.contains(&time) {
                node.runnable_at = Timestamp::ZERO + node.next_pause.end;
                environment.outcome.coverage.add_count("random_pauses", 1);
                return self.schedule_wake(kind, true_time);
            }
        }
        if environment.faults.has_fault(kind, Action::Starve) {
            node.runnable_at = true_time
                + environment
                    .draw_delay(0..700_000)
                    .mul_f64(environment.rng.random());
        }
        let (now, unix_ms) = (
            node.clock.convert_to_local(true_time),
            node.clock.read_unix_ms(true_time),
        );
        let mut context = Context {
            node: kind,
            now,
            unix_ms,
            is_draining: node.is_draining,
            environment,
            network,
        };
        let process = node
            .process
            .get_or_insert_with(|| start_process(&mut context));
        context.network.start_listening(kind);
        while let Some(input) = context.network.pop_input(kind) {
            process.handle_input(&mut context, input);
        }
        let deadline = process
            .run_iteration(&mut context)
            .map(|deadline| node.clock.convert_to_true(deadline));
        if self.environment.scenario.benchmark.is_none() {
            self.log_invariant
                .check_step(kind, &self.nodes, &mut self.environment);
        }
        if deadline.is_none() {
            self.stop_process(kind);
        }
        self.schedule_wake(kind, deadline.unwrap_or(Timestamp::ZERO));
    }

    pub(crate) fn stop_process(&mut self, kind: NodeKind) {
        let node = &mut self.nodes[kind.index()];
        node.is_draining = false;
        if let Some(process) = node.process.take() {
            process.report_coverage(
                node.clock.convert_to_local(self.environment.true_time),
                &mut self.environment.outcome.coverage,
            );
            self.network.remove_process(&mut self.environment, kind);
            if let Some((_, is_running)) = self.environment.pool.replicas.get_mut(&kind) {
                *is_running = false;
            }
            if let NodeKind::Gateway(zone) = kind {
                self.environment.carrier_network.reset_gateway(zone);
                if process.describe_pending_work(Timestamp::ZERO).is_some() {
                    self.excuse_lost_frames(zone);
                }
            }
        }
    }

    /// Lets the checker accept the loss of a dead gateway's unacknowledged frames, unless a copy has them.
    fn excuse_lost_frames(&mut self, zone: u32) {
        let Environment {
            scenario,
            true_time,
            gateway_deaths,
            ..
        } = &mut self.environment;
        let now = self.nodes[NodeKind::Client.index()]
            .clock
            .convert_to_local(*true_time);
        let start = match scenario.class {
            ScenarioClass::SingleZone => now,
            // Another fault may have delayed the acknowledgements.
            _ => now - scenario.fault_period,
        };
        gateway_deaths.record_gateway_fault(
            get_gateway_address(zone),
            start..now,
            GatewayFaultKind::Kill,
        );
    }

    fn describe_pending_work(&self) -> Option<String> {
        let describe_node = |(kind, node): (NodeKind, &Node)| {
            let work = match &node.process {
                Some(process) => process.describe_pending_work(
                    node.clock.convert_to_local(self.environment.true_time),
                )?,
                None if self.environment.is_unassigned(kind) => return None,
                None => "not running".to_owned(),
            };
            Some(format!("{kind}: {work}"))
        };
        let descriptions: Vec<_> = self
            .environment
            .scenario
            .list_nodes()
            .zip(&self.nodes)
            .filter_map(describe_node)
            .collect();
        (!descriptions.is_empty()).then(|| descriptions.join("; "))
    }
}
