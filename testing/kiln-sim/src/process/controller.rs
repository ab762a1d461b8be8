//! A controller.

use kiln_agent::Dialogue;
use kiln_claims::KinrossAgent;
use kiln_controller::{Budget, Controller, Output, Resource, Settings};
use kiln_log::Writer;
use kiln_protocol::node::{Hello, Member, Service, Stage};
use kiln_protocol::{PROTOCOL_VERSION, Timestamp};
use rand::Rng;

use super::{Context, Process};
use crate::network::{Input, Segment};
use crate::{Action, Coverage, NodeKind};

/// Holds the controller, and when it next hears of the pool's replicas.
pub(super) struct ControllerProcess(Controller, Timestamp);

impl ControllerProcess {
    pub(super) fn new(context: &mut Context) -> Self {
        let seed = context.environment.rng.random();
        // Simulated calls are short, so that at the default ratio few takeovers would read a snapshot.
        let mut settings = Settings::default();
        settings.process.snapshot_size_ratio = 0.5;
        if let Some(benchmark) = &context.environment.scenario.benchmark {
            settings.clone_from(&benchmark.settings);
        }
        let controller = Controller::new(
            settings,
            &context.node.build_member(),
            &KinrossAgent.prompts(),
            seed,
            context.now,
        );
        let mut process = Self(controller, Timestamp::MAX);
        process.update_members(context);
        process
    }

    fn update_members(&mut self, context: &mut Context) {
        let environment = &mut *context.environment;
        let others = NodeKind::list_all()
            .filter(|node| matches!(node, NodeKind::Gateway(_) | NodeKind::Controller(_)));
        let replicas = environment
            .list_replicas(context.node)
            .into_iter()
            .map(|(_, member)| member);
        self.0.set_members(&Vec::from_iter(
            others.map(NodeKind::build_member).chain(replicas),
        ));
        if environment.scenario.log_pool.is_some() {
            self.1 = context.now + environment.draw_delay(50_000..1_000_000);
        }
    }
}

impl Process for ControllerProcess {
    fn handle_input(
        &mut self,
        context: &mut Context,
        Input {
            connection,
            service,
            segment,
        }: Input,
    ) {
        let (controller, now) = (&mut self.0, context.now);
        controller.set_unix_ms(context.unix_ms);
        match segment {
            Segment::Open(node) => {
                let Member {
                    name, role, zone, ..
                } = node.build_member();
                let hello = Hello {
                    protocol_version: PROTOCOL_VERSION,
                    service: service.into(),
                    name,
                    role,
                    zone,
                    ..Default::default()
                };
                controller.handle_accepted(connection, &hello, now);
            }
            Segment::Established => controller.handle_connected(connection, now),
            Segment::Message(payload) => {
                controller.handle_message(connection, service, payload, now)
            }
            Segment::Close => controller.handle_disconnected(connection, service, now),
        }
    }

    fn run_iteration(&mut self, context: &mut Context) -> Option<Timestamp> {
        if context.now >= self.1 {
            self.update_members(context);
        }
        let (controller, now) = (&mut self.0, context.now);
        controller.set_unix_ms(context.unix_ms);
        if context.is_draining {
            controller.start_draining(now);
        }
        controller.dial_log_replicas(now, |address| {
            let replica = (context.environment.scenario.list_nodes())
                .find(|node| node.to_string() == address);
            context.open_connection(
                replica.expect("`address` is a replica's name"),
                Service::Log,
            )
        });
        controller.handle_timeout(now);
        if (context.environment.faults).has_fault(context.node, Action::Shortage) {
            let budget = Budget {
                // A call that is shed for CPU may move instead, and one for `tts` finishes its turn.
                resource: match context.environment.scenario.seed % 4 {
                    0 => Resource::ControllerCpu,
                    2 => Resource::Pool(Stage::Tts),
                    _ => Resource::Log,
                },
                limit: 1,
                capacity: 1,
            };
            controller.shed_excess_calls(budget);
        }
        while let Some(output) = controller.poll_output() {
            match output {
                Output::Send {
                    connection,
                    payload,
                } => context.send_message(connection, payload),
                Output::Close(connection) => context.close_connection(connection),
            }
        }
        (!controller.is_drained()).then(|| controller.poll_timeout())
    }

    fn describe_pending_work(&self, now: Timestamp) -> Option<String> {
        match self.0.log_writer().list_durable_logs().next() {
            Some((call_id, ..)) => Some(format!("owns call {call_id}")),
            None => (!self.0.is_ready(now)).then(|| "not ready".to_owned()),
        }
    }

    fn report_coverage(&self, now: Timestamp, coverage: &mut Coverage) {
        for (name, count) in self.0.build_status(now).counters {
            coverage.add_count(format_args!("controller.{name}"), count);
        }
    }

    fn get_writer(&self) -> Option<&Writer> {
        Some(self.0.log_writer())
    }
}
