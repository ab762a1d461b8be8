//! A worker.

use std::sync::Arc;

use kiln_agent::AnyAgent;
use kiln_claims::KinrossAgent;
use kiln_models::SimulatedModel;
use kiln_protocol::node::{Service, Stage};
use kiln_protocol::worker::{AgentDescription, ReplyWords, Response, ToWorker, response};
use kiln_protocol::{ConnectionId, DEFAULT_AGENT, Message, Timestamp, ZONE_COUNT};
use kiln_worker::{Model, Worker};
use rand::Rng;

use super::dialer::Dialer;
use super::{Context, Process};
use crate::network::{Input, Segment};
use crate::{Coverage, NodeKind, Trigger};

pub(super) struct WorkerProcess<M> {
    pub(super) worker: Worker<M>,
    dialer: Dialer,
    is_draining: bool,
    agent: Option<AgentDescription>,
    /// The connections whose first message, which describes `agent`, is yet to be sent.
    new_connections: Vec<ConnectionId>,
}

impl WorkerProcess<SimulatedModel> {
    pub(super) fn with_simulated_model(context: &mut Context, stage: Stage) -> Self {
        let (profile, seed) = (
            context.environment.scenario.profile.clone(),
            context.environment.rng.random(),
        );
        Self::new(
            context,
            stage,
            SimulatedModel::new(stage, profile, Arc::new(KinrossAgent), seed),
        )
    }
}

impl<M: Model> WorkerProcess<M> {
    pub(super) fn new(context: &mut Context, stage: Stage, model: M) -> Self {
        Self {
            worker: Worker::new(model, context.environment.rng.random()),
            dialer: Dialer::new(Service::Worker, (0..ZONE_COUNT).map(NodeKind::Controller)),
            is_draining: false,
            agent: matches!(stage, Stage::Reasoning | Stage::Tool)
                .then(|| AnyAgent::from_synchronous(KinrossAgent).build_description(DEFAULT_AGENT)),
            new_connections: Vec::new(),
        }
    }
}

impl<M: Model> Process for WorkerProcess<M> {
    fn handle_input(
        &mut self,
        context: &mut Context,
        Input {
            connection,
            segment,
            ..
        }: Input,
    ) {
        match segment {
            Segment::Open(_) => unreachable!("no node dials a worker"),
            Segment::Established => {
                self.new_connections.push(connection);
                self.worker.handle_connected(connection)
            }
            Segment::Message(payload) => {
                let message = ToWorker::decode(payload).expect("a controller sends valid protobuf");
                self.worker.handle_message(context.now, connection, message);
            }
            Segment::Close => {
                self.dialer.handle_disconnected(context, connection);
                self.worker.handle_disconnected(context.now, connection);
            }
        }
    }

    fn run_iteration(&mut self, context: &mut Context) -> Option<Timestamp> {
        if context.is_draining && !self.is_draining {
            self.is_draining = true;
            self.worker.start_draining();
        }
        self.worker.handle_timeout(context.now);
        while let Some((connection, mut message)) = self.worker.poll_transmit() {
            if self.new_connections.contains(&connection) {
                self.new_connections.retain(|other| *other != connection);
                message.agent.clone_from(&self.agent);
            }
            if message.responses.iter().any(has_payout_plan) {
                context.environment.fire_trigger(Trigger::PayoutPlanned);
            }
            context.send_message(connection, message.encode_to_vec());
        }
        let deadline = self
            .dialer
            .dial_nodes(context)
            .min(self.worker.poll_timeout().unwrap_or(Timestamp::MAX));
        (!self.is_draining || !self.worker.is_idle()).then_some(deadline)
    }

    fn describe_pending_work(&self, _now: Timestamp) -> Option<String> {
        (!self.worker.is_idle())
            .then(|| format!("{} slots busy", self.worker.report_load().busy_count))
    }

    fn report_coverage(&self, _now: Timestamp, coverage: &mut Coverage) {
        let load = self.worker.report_load();
        coverage.add_count("worker.aborts", load.total_aborts);
        let stage = load.stage().name();
        coverage.add_count(
            format_args!("worker.busy_ms.{stage}"),
            load.total_busy_us / 1000,
        );
    }
}

fn has_payout_plan(response: &Response) -> bool {
    matches!(&response.kind, Some(response::Kind::Words(ReplyWords { plan: Some(plan), .. }))
        if plan.actions.iter().any(|action| action.needs_hold))
}
