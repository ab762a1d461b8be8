//! Crashes at every step of a payout. The ledger must always hold exactly one payment.
//!
//! A run without faults gives the time of each step. A run with a crash is identical up to it.

use std::thread::available_parallelism;
use std::time::Duration;

use kiln_bench::timeline::CallEvent;
use kiln_protocol::node::Stage;
use kiln_protocol::record::record::Kind;
use kiln_sim::{
    Action, Fault, NodeKind, Outcome, Scenario, Target, TraceEntry, TraceEvent, Trigger,
    run_scenario, run_scenarios,
};

const SEED: u64 = 1;
/// The tool worker dies this long after the controller: once the new owner has resent the request.
const SECOND_CRASH_DELAY: Duration = Duration::from_millis(100);

fn create_scenario() -> Scenario {
    let mut scenario = Scenario::new(SEED, Duration::from_secs(45));
    for caller in scenario.workload.caller_types.values_mut() {
        caller.barge_in_probability = 0.0;
    }
    scenario
}

/// Counts the payments to the first caller.
fn count_payments(outcome: &Outcome) -> usize {
    let mut entries = outcome
        .trace
        .iter()
        .filter_map(|entry| {
            if let TraceEvent::Ledger(entry) = &entry.event {
                Some(entry)
            } else {
                None
            }
        })
        .peekable();
    let caller_number = &entries
        .peek()
        .expect("the caller's policy is looked up")
        .caller_number;
    entries
        .filter(|entry| entry.caller_number == *caller_number && entry.parse_payment().is_some())
        .count()
}

/// Returns the call's controller and the time of each event from the start of the approval to the
/// commit of the confirmation: every record on every replica and on a quorum, every tool request
/// and response, and every ledger entry.
fn list_payout_steps() -> (NodeKind, Vec<Duration>) {
    let scenario = create_scenario();
    let outcome = run_scenario(&scenario);
    assert_eq!(count_payments(&outcome), 1);
    let get_record = |entry: &TraceEntry| match entry.event {
        TraceEvent::RecordDurable {
            call_id,
            record_index,
            ..
        } => outcome.records[&call_id][record_index as usize]
            .kind
            .as_ref(),
        _ => None,
    };
    let release_index = outcome
        .trace
        .iter()
        .position(|entry| matches!(get_record(entry), Some(Kind::ActionReleased(_))))
        .unwrap();
    let (before, after) = outcome.trace.split_at(release_index);
    let approval_index = before.iter().rposition(|entry| matches!(get_record(entry), Some(Kind::StepCommitted(step)) if !step.plan.actions.is_empty())).unwrap();
    let first_index = before[..approval_index]
        .iter()
        .rposition(|entry| {
            matches!(
                entry.event,
                TraceEvent::Caller(_, CallEvent::TurnStarted(_))
            )
        })
        .unwrap();
    let confirmation_offset = after.iter().position(|entry| matches!(get_record(entry), Some(Kind::StepCommitted(step)) if !step.input.results.is_empty())).unwrap();
    let mut times: Vec<_> = outcome.trace[first_index..=release_index + confirmation_offset]
        .iter()
        .map(|entry| entry.time)
        .collect();
    times.dedup();
    assert!(
        times.len() >= 20
            && times
                .iter()
                .all(|time| *time + SECOND_CRASH_DELAY < scenario.fault_period),
        "{times:?}"
    );
    (after[0].node, times)
}

fn check_every_step(crashes_controller: bool, tool_crash_delay: Option<Duration>) {
    let (controller, times) = list_payout_steps();
    let tool_workers: Vec<_> = (0..3)
        .map(|zone| NodeKind::Worker(Stage::Tool, zone))
        .collect();
    let build_crash = |time: Duration, nodes| Fault {
        trigger: Trigger::Start,
        delay: time + Duration::from_micros(1),
        duration: Duration::from_millis(800),
        action: Action::Kill,
        target: Target::Nodes(nodes),
    };
    let scenarios = times.iter().map(|&time| {
        let controller_crash = crashes_controller.then(|| build_crash(time, vec![controller]));
        let tool_crash =
            tool_crash_delay.map(|delay| build_crash(time + delay, tool_workers.clone()));
        Scenario {
            faults: controller_crash.into_iter().chain(tool_crash).collect(),
            ..create_scenario()
        }
    });
    let mut replay_count = 0;
    run_scenarios(scenarios, available_parallelism().unwrap(), |outcome| {
        let crash = outcome
            .trace
            .iter()
            .find(|entry| matches!(entry.event, TraceEvent::FaultStarted(_)));
        assert_eq!(outcome.failures, [], "{crash:?}");
        assert!(crash.is_some());
        assert_eq!(count_payments(&outcome), 1, "{crash:?}");
        replay_count += outcome
            .coverage
            .0
            .get("claims.replayed.PayOffer")
            .unwrap_or(&0);
    });
    println!(
        "{} steps, {replay_count} payout requests answered from the stored result",
        times.len()
    );
    assert!(
        replay_count > 0,
        "no crash made Kiln resend a payout that had been applied"
    );
}

#[test]
fn a_controller_crash_at_any_step_pays_once() {
    check_every_step(true, None);
}

#[test]
fn a_tool_worker_crash_at_any_step_pays_once() {
    check_every_step(false, Some(Duration::ZERO));
}

#[test]
fn a_controller_crash_and_then_a_tool_worker_crash_at_any_step_pay_once() {
    check_every_step(true, Some(SECOND_CRASH_DELAY));
}
