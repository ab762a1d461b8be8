//! The benchmark's callers, on an ingest client or a carrier.

use std::time::Duration;

use kiln_bench::transport::ingest::{ClientHost, IngestTransport};
use kiln_bench::{Generator, GeneratorOutput, GeneratorSettings, Schedule, Shard};
use kiln_client::{Client, ClientSettings};
use kiln_protocol::{ConnectionId, Timestamp};
use rand::Rng;

use super::ingest::IngestConnections;
use super::{Context, Process};
use crate::carrier::{Calls, Carrier};
use crate::network::Input;
use crate::{Coverage, Protocol};

/// When the workload starts. By then the controllers have usually synthesized their prompts.
pub(crate) const CALLER_START_TIME: Duration = Duration::from_millis(1500);
const CARRIER_POLL_INTERVAL: Duration = Duration::from_millis(8);

struct SimulatedHost {
    client: Client<ConnectionId>,
    now: Timestamp,
}

impl ClientHost for SimulatedHost {
    type ConnectionId = ConnectionId;

    fn get_client(&mut self) -> &mut Client<ConnectionId> {
        &mut self.client
    }

    fn read_clock(&self) -> Timestamp {
        self.now
    }
}

pub(super) struct ClientProcess {
    generator: Generator,
    transport: IngestTransport<SimulatedHost>,
    connections: IngestConnections,
    carrier_calls: Calls,
}

impl ClientProcess {
    pub(super) fn new(context: &mut Context) -> Self {
        let scenario = context.environment.scenario;
        let mut schedule = Schedule::new(&scenario.workload, scenario.call_count, 1.0);
        for fault in
            (scenario.faults.iter()).filter(|fault| fault.action == crate::Action::Shortage)
        {
            let start = fault.delay.saturating_sub(CALLER_START_TIME);
            schedule.add_shortage(start..start + fault.duration);
        }
        for fault in (scenario.faults.iter()).filter(|_| scenario.benchmark.is_some()) {
            let start = fault.delay.saturating_sub(CALLER_START_TIME);
            schedule.add_fault(start..start + fault.duration);
        }
        let generator = Generator::new(&GeneratorSettings {
            workload: scenario.workload.clone(),
            schedule,
            scores: scenario.profile.end_of_turn_score.clone(),
            start: context.now + CALLER_START_TIME,
            shard: Shard::ALL,
            number_prefix: 1,
        });
        let client = Client::new(ClientSettings::default(), context.environment.rng.random());
        Self {
            generator,
            transport: IngestTransport::new(SimulatedHost {
                client,
                now: context.now,
            }),
            connections: IngestConnections::new(),
            carrier_calls: Calls::default(),
        }
    }
}

impl Process for ClientProcess {
    fn handle_input(&mut self, context: &mut Context, input: Input) {
        self.connections
            .handle_input(context, &mut self.transport.host.client, input);
    }

    fn run_iteration(&mut self, context: &mut Context) -> Option<Timestamp> {
        let has_carrier = context.environment.scenario.protocol != Protocol::Ingest;
        if has_carrier {
            let mut carrier = Carrier {
                now: context.now,
                state: &mut self.carrier_calls,
                environment: context.environment,
            };
            carrier.advance();
            self.generator.advance(&mut carrier);
        } else {
            self.transport.host.now = context.now;
            self.transport.host.client.handle_timeout(context.now);
            self.generator.advance(&mut self.transport);
        }
        while let Some(output) = self.generator.poll_output() {
            if let GeneratorOutput::Finished(call) = output {
                context.environment.finished_calls.push(*call);
                if self.generator.is_finished() {
                    context.environment.outcome.metrics = self.generator.get_metrics().clone();
                }
            }
        }
        if has_carrier {
            return Some(
                self.generator
                    .get_deadline()
                    .min(context.now + CARRIER_POLL_INTERVAL),
            );
        }
        let client = &mut self.transport.host.client;
        Some(
            self.connections
                .flush_uplinks(context, client)
                .min(self.generator.get_deadline()),
        )
    }

    fn describe_pending_work(&self, _now: Timestamp) -> Option<String> {
        (!self.generator.is_finished()).then(|| "calls are not released".to_owned())
    }

    fn report_coverage(&self, _now: Timestamp, coverage: &mut Coverage) {
        let (client, calls) = (
            self.transport.host.client.metrics(),
            &self.generator.get_metrics().calls,
        );
        coverage.add_count("client.failovers", client.failover_count);
        coverage.add_count("client.fenced_frames", client.dropped_frame_count);
        coverage.add_count("client.rewinds", client.rewind_count);
        coverage.add_count("client.playout_holds", client.hold_count);
        coverage.add_count("calls.refused", calls.refused);
        coverage.add_count("calls.redials", calls.redials);
        coverage.add_count("calls.dropped", calls.dropped);
    }
}
