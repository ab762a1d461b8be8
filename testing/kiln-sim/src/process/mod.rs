//! Drivers that connect the production state machines to the simulated environment.

mod claims;
mod client;
mod controller;
mod dialer;
mod gateway;
mod ingest;
mod log_host;
mod replica;
mod slot;
mod tool;
mod worker;

use bytes::Bytes;
use kiln_log::{Replica, Writer};
use kiln_protocol::node::{Service, Stage};
use kiln_protocol::{ConnectionId, Timestamp};

pub(crate) use self::client::CALLER_START_TIME;
use crate::environment::{DiskKey, Environment};
use crate::network::{Input, Network};
use crate::{Coverage, NodeKind, Protocol};

/// One run of a node's program, from its start to its crash or exit.
pub(crate) trait Process {
    fn handle_input(&mut self, context: &mut Context, input: Input);

    /// Runs timers and sends output. Returns the next deadline, or `None` to exit.
    fn run_iteration(&mut self, context: &mut Context) -> Option<Timestamp>;

    /// Describes the work that the process still has, or returns `None` if it is idle and ready.
    fn describe_pending_work(&self, now: Timestamp) -> Option<String>;

    /// Adds the process's counters to `coverage`. Called once, at its end.
    fn report_coverage(&self, _now: Timestamp, _coverage: &mut Coverage) {}

    fn get_writer(&self) -> Option<&Writer> {
        None
    }

    fn get_replica(&self) -> Option<(&Replica, DiskKey)> {
        None
    }
}

/// A process's view of the world during one step.
pub(crate) struct Context<'a, 'scenario> {
    pub(crate) node: NodeKind,
    /// The node's monotonic clock.
    pub(crate) now: Timestamp,
    /// The node's wall clock.
    pub(crate) unix_ms: u64,
    pub(crate) is_draining: bool,
    pub(crate) environment: &'a mut Environment<'scenario>,
    pub(crate) network: &'a mut Network,
}

impl Context<'_, '_> {
    fn open_connection(&mut self, destination: NodeKind, service: Service) -> ConnectionId {
        self.network
            .open_connection(self.environment, self.node, destination, service)
    }

    fn send_message(&mut self, connection: ConnectionId, payload: impl Into<Bytes>) {
        self.network
            .send_message(self.environment, self.node, connection, payload.into());
    }

    fn close_connection(&mut self, connection: ConnectionId) {
        self.network
            .close_connection(self.environment, self.node, connection);
    }

    /// Fails the simulation. No fault alters a message, so a rejected one is a bug.
    fn report_protocol_error(&mut self, error: impl std::fmt::Display) {
        let evidence = format!(
            "{} at {:?}: {error}",
            self.node,
            self.environment.get_elapsed_time()
        );
        self.environment
            .outcome
            .add_failure("protocol_error", evidence);
    }
}

pub(crate) fn start_process(context: &mut Context) -> Box<dyn Process> {
    match context.node {
        NodeKind::Client => Box::new(client::ClientProcess::new(context)),
        NodeKind::Gateway(_) if context.environment.scenario.protocol == Protocol::Ingest => {
            Box::new(gateway::IdleProcess)
        }
        NodeKind::Gateway(zone) => Box::new(gateway::GatewayProcess::new(context, zone)),
        NodeKind::Claims => Box::new(claims::ClaimsProcess::new(context)),
        NodeKind::Controller(_) => Box::new(controller::ControllerProcess::new(context)),
        NodeKind::Log(_) | NodeKind::PoolReplica(..) => {
            Box::new(replica::ReplicaProcess::new(context))
        }
        NodeKind::LogHost(host) => Box::new(log_host::LogHostProcess::new(host)),
        NodeKind::Worker(Stage::Tool, _) => Box::new(tool::ToolProcess::new(context)),
        NodeKind::Worker(stage, _) => {
            Box::new(worker::WorkerProcess::with_simulated_model(context, stage))
        }
    }
}
