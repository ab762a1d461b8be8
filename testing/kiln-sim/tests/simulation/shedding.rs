//! Controllers that shed calls. The checker allows no lost frame, and no dropped call.

use std::collections::BTreeSet;
use std::time::Duration;

use kiln_bench::timeline::{CallEvent, EndReason};
use kiln_protocol::CallId;
use kiln_protocol::record::record::Kind;
use kiln_sim::{
    Action, Fault, NodeKind, Outcome, Protocol, Scenario, Target, TraceEvent, Trigger, run_scenario,
};

const PROTOCOLS: [Protocol; 3] = [Protocol::Ingest, Protocol::Sip, Protocol::Twilio];

fn build_fault(action: Action, start_ms: u64, duration_ms: u64) -> Fault {
    Fault {
        trigger: Trigger::Start,
        delay: Duration::from_millis(start_ms),
        duration: Duration::from_millis(duration_ms),
        action,
        target: Target::Nodes((0..3).map(NodeKind::Controller).collect()),
    }
}

#[track_caller]
fn run_faults(protocol: Protocol, faults: Vec<Fault>) -> Outcome {
    let mut scenario = Scenario::new(1, Duration::from_secs(70));
    (scenario.protocol, scenario.call_count, scenario.faults) = (protocol, 12, faults);
    let outcome = run_scenario(&scenario);
    assert_eq!(outcome.failures, [], "{protocol:?}");
    outcome
}

fn list_logged_sheddings(outcome: &Outcome) -> BTreeSet<CallId> {
    let calls = outcome.records.iter().filter(|(_, records)| {
        (records.iter()).any(|record| matches!(&record.kind, Some(Kind::PlatformFailed(failed)) if failed.cause.starts_with("shed")))
    });
    calls.map(|(call_id, _)| *call_id).collect()
}

#[test]
fn newest_callers_are_told_and_lose_no_frame() {
    for protocol in PROTOCOLS {
        let outcome = run_faults(protocol, vec![build_fault(Action::Shortage, 10_000, 100)]);
        let told_ids: BTreeSet<CallId> = (outcome.trace.iter())
            .filter_map(|entry| match entry.event {
                TraceEvent::Caller(call_id, CallEvent::Ended(EndReason::Shed)) => Some(call_id),
                _ => None,
            })
            .collect();
        let shed_ids = list_logged_sheddings(&outcome);
        assert!(shed_ids.len() >= 9 && told_ids.len() >= 6, "{protocol:?}");
        assert!(told_ids.is_subset(&shed_ids), "{protocol:?}");
        let oldest_id = outcome
            .records
            .keys()
            .min_by_key(|call_id| call_id.unix_ms());
        assert!(!shed_ids.contains(oldest_id.unwrap()), "{protocol:?}");
    }
}

fn assert_tts_shortage_drops_no_call(noise_bursts_per_min: f64) {
    for protocol in [Protocol::Sip, Protocol::Twilio] {
        // This seed selects the resource.
        let mut scenario = Scenario::new(2, Duration::from_secs(40));
        (scenario.protocol, scenario.call_count) = (protocol, 24);
        scenario.faults = vec![build_fault(Action::Shortage, 14_000, 100)];
        for trunk in scenario.workload.trunks.values_mut() {
            trunk.noise_bursts_per_min = noise_bursts_per_min;
        }
        for caller in scenario.workload.caller_types.values_mut() {
            caller.silence_timeout_ms = 6000.0;
        }
        let outcome = run_scenario(&scenario);
        assert_eq!(outcome.failures, [], "{protocol:?}");
        assert!(list_logged_sheddings(&outcome).len() >= 15, "{protocol:?}");
    }
}

#[test]
fn tts_shortage_on_quiet_lines_drops_no_call() {
    assert_tts_shortage_drops_no_call(0.0);
}

#[test]
#[should_panic(expected = "SilenceTimeout")]
fn known_issue_noise_during_the_apology_drops_no_call() {
    assert_tts_shortage_drops_no_call(4.0);
}

#[test]
fn call_in_a_consent_exchange_is_spared_until_its_payout() {
    let shortage = Fault {
        trigger: Trigger::PayoutRequested,
        ..build_fault(Action::Shortage, 0, 100)
    };
    let mut scenario = Scenario::new(3, Duration::from_secs(90));
    (scenario.call_count, scenario.faults) = (12, vec![shortage; 6]);
    scenario.class = kiln_sim::ScenarioClass::Overlapping;
    let outcome = run_scenario(&scenario);
    assert_eq!(outcome.failures, []);
    let counts = &outcome.coverage.0;
    assert!(!list_logged_sheddings(&outcome).is_empty() && counts["payouts.approved"] >= 6);
    assert_eq!(counts["payouts.paid"], counts["payouts.approved"]);
}

#[test]
fn backlog_of_a_shed_call_survives_its_controller() {
    for protocol in [Protocol::Sip, Protocol::Twilio] {
        let mut kill = build_fault(Action::Kill, 13_000, 5000);
        kill.target = Target::Nodes(vec![NodeKind::Controller(0)]);
        let outcome = run_faults(
            protocol,
            vec![build_fault(Action::Shortage, 10_000, 100), kill],
        );
        assert!(list_logged_sheddings(&outcome).len() >= 9, "{protocol:?}");
    }
}
