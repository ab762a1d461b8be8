//! The claims system. Its ledger survives a crash; its running requests do not.

use std::time::Duration;

use kiln_claims::api::{LedgerEntry, LedgerEvent, Operation, Request, Response};
use kiln_claims::system::{Admission, Behavior, ClaimsSystem};
use kiln_protocol::{ConnectionId, Timestamp};
use rand::Rng;

use super::{Context, Process};
use crate::network::{Input, Segment};
use crate::{Action, TraceEvent, Trigger};

const BROWNOUT_LATENCY: Duration = Duration::from_secs(8);

pub(super) struct ClaimsProcess {
    system: ClaimsSystem,
    running_requests: Vec<(Timestamp, ConnectionId, Request)>,
}

impl ClaimsProcess {
    pub(super) fn new(context: &mut Context) -> Self {
        let scenario = context.environment.scenario;
        let behavior = Behavior {
            seed: context.environment.rng.random(),
            ..scenario.workload.build_claims_behavior(scenario.call_count)
        };
        let mut system =
            ClaimsSystem::new(behavior).expect("the scenario's claims settings are valid");
        for entry in &context.environment.ledger {
            system.apply_entry(entry);
        }
        Self {
            system,
            running_requests: Vec::new(),
        }
    }
}

impl Process for ClaimsProcess {
    fn handle_input(
        &mut self,
        context: &mut Context,
        Input {
            connection,
            segment,
            ..
        }: Input,
    ) {
        let Segment::Message(payload) = segment else {
            return;
        };
        let request: Request = serde_json::from_slice(&payload).expect("a tool worker sends JSON");
        if request.operation == Operation::PayOffer {
            context.environment.fire_trigger(Trigger::PayoutRequested);
        }
        let is_slow = context
            .environment
            .faults
            .has_fault(context.node, Action::ClaimsBrownout);
        self.system.set_added_latency(if is_slow {
            BROWNOUT_LATENCY
        } else {
            Duration::ZERO
        });
        match self.system.start_request(&request) {
            (entry, Admission::Answered(response)) => {
                commit_entry(context, entry, connection, Some(response))
            }
            (entry, Admission::Running(latency)) => {
                commit_entry(context, entry, connection, None);
                self.running_requests
                    .push((context.now + latency, connection, request));
            }
        }
    }

    fn run_iteration(&mut self, context: &mut Context) -> Option<Timestamp> {
        let now = context.now;
        for (_, connection, request) in self
            .running_requests
            .extract_if(.., |(deadline, ..)| *deadline <= now)
        {
            let (entry, response) = self.system.finish_request(request);
            commit_entry(context, entry, connection, response);
        }
        Some(
            self.running_requests
                .iter()
                .map(|(deadline, ..)| *deadline)
                .fold(Timestamp::MAX, Timestamp::min),
        )
    }

    fn describe_pending_work(&self, _now: Timestamp) -> Option<String> {
        (!self.running_requests.is_empty())
            .then(|| format!("{} requests running", self.running_requests.len()))
    }
}

/// Appends `entry` to the ledger, and then sends `response` if there is one.
fn commit_entry(
    context: &mut Context,
    entry: LedgerEntry,
    connection: ConnectionId,
    response: Option<Response>,
) {
    let environment = &mut *context.environment;
    match entry.event {
        LedgerEvent::Replayed => environment.outcome.coverage.add_count(
            format_args!("claims.replayed.{:?}", entry.request.operation),
            1,
        ),
        LedgerEvent::Rejected(status) => environment
            .outcome
            .coverage
            .add_count(format_args!("claims.status.{status}"), 1),
        _ => {}
    }
    environment.record_event(context.node, TraceEvent::Ledger(entry.clone()));
    environment.ledger.push(entry);
    if let Some(response) = response {
        context.send_message(
            connection,
            serde_json::to_vec(&response).expect("a response is valid JSON"),
        );
    }
}
