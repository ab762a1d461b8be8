//! A gateway. Its media core is the production one; `signalling` stands in for the SIP and HTTP stacks.

mod signalling;

use std::time::Duration;

use kiln_gateway::core::Gateway;
use kiln_gateway::{APOLOGY_TEXT, FILLER_TEXT, FailurePrompts};
use kiln_models::script::encode_fixed_prompt;
use kiln_protocol::Timestamp;
use kiln_protocol::frame::SILENCE;
use rand::Rng;

use self::signalling::Signalling;
use super::ingest::IngestConnections;
use super::{Context, Process};
use crate::Coverage;
use crate::network::Input;

const TICK: Duration = Duration::from_millis(4);

pub(super) struct GatewayProcess {
    gateway: Gateway,
    connections: IngestConnections,
    signalling: Signalling,
}

impl GatewayProcess {
    pub(super) fn new(context: &mut Context, zone: u32) -> Self {
        context.environment.carrier_network.reset_gateway(zone);
        // A shed call needs words. Otherwise a short prompt lets a failed call end within its fault period.
        let mut faults = context.environment.scenario.faults.iter();
        let apology = match faults.any(|fault| fault.action == crate::Action::Shortage) {
            true => encode_fixed_prompt(APOLOGY_TEXT, 0),
            false => vec![SILENCE; 50],
        };
        let filler = encode_fixed_prompt(FILLER_TEXT, 0).into();
        Self {
            gateway: Gateway::new(
                &Default::default(),
                zone,
                FailurePrompts { apology, filler },
                context.environment.rng.random(),
            ),
            connections: IngestConnections::new(),
            signalling: Signalling::new(zone, context.environment.scenario.protocol),
        }
    }
}

impl Process for GatewayProcess {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        self.connections
            .handle_input(context, &mut self.gateway.ingest().client, input);
    }

    fn run_iteration(&mut self, context: &mut Context) -> Option<Timestamp> {
        let (gateway, now) = (&mut self.gateway, context.now);
        if context.is_draining {
            gateway.start_draining(now);
        }
        gateway.start_iteration(now);
        gateway.send_packets(&|| now);
        self.signalling.handle_requests(context, gateway);
        gateway.start_timers(&|| now);
        gateway.send_packets(&|| now);
        gateway.finish_iteration();
        self.signalling.handle_events(context, gateway);
        while gateway.poll_removed_call().is_some() {}
        let deadline = self
            .connections
            .flush_uplinks(context, &mut gateway.ingest().client);
        (!gateway.is_drained(now)).then_some(if gateway.call_count() > 0 {
            now + TICK
        } else {
            deadline
        })
    }

    fn describe_pending_work(&self, _now: Timestamp) -> Option<String> {
        (self.gateway.call_count() > 0).then(|| "calls are not released".to_owned())
    }

    fn report_coverage(&self, _now: Timestamp, coverage: &mut Coverage) {
        for (name, count) in self.gateway.build_status().counters {
            coverage.add_count(format_args!("gateway.{name}"), count);
        }
    }
}

/// Takes a gateway's place in a scenario without a carrier.
pub(super) struct IdleProcess;

impl Process for IdleProcess {
    fn handle_input(&mut self, _context: &mut Context, _input: Input) {}

    fn run_iteration(&mut self, context: &mut Context) -> Option<Timestamp> {
        Some(context.now + Duration::from_secs(60))
    }

    fn describe_pending_work(&self, _now: Timestamp) -> Option<String> {
        None
    }
}
