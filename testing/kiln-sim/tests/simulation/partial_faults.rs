//! Nodes that answer heartbeats but fail or delay their work.

use std::time::Duration;

use kiln_protocol::node::Stage;
use kiln_sim::{Action, Fault, NodeKind, Protocol, Scenario, Target, Trigger, run_scenario};

/// Applies `action` for 30 s. Returns a reader of the run's counts, after checking that no promise
/// was broken and no call dropped.
fn run_fault(
    protocol: Protocol,
    call_count: u32,
    action: Action,
    nodes: Vec<NodeKind>,
) -> impl Fn(&str) -> u64 {
    let mut scenario = Scenario::new(1, Duration::from_secs(45));
    (scenario.protocol, scenario.call_count) = (protocol, call_count);
    scenario.faults.push(Fault {
        trigger: Trigger::Start,
        delay: Duration::from_secs(10),
        duration: Duration::from_secs(30),
        action,
        target: Target::Nodes(nodes),
    });
    let outcome = run_scenario(&scenario);
    assert_eq!(outcome.failures, []);
    move |prefix| {
        let counts = outcome.coverage.0.iter();
        counts
            .filter(|(name, _)| name.starts_with(prefix))
            .map(|(_, count)| count)
            .sum()
    }
}

#[test]
fn calls_leave_a_gateway_that_hears_no_carrier() {
    let get_count = run_fault(
        Protocol::Sip,
        4,
        Action::PartitionCarrier,
        vec![NodeKind::Gateway(0)],
    );
    assert!((1..=4).contains(&get_count("controller.owner_changes")));
}

#[test]
fn requests_leave_a_tool_worker_that_reaches_no_claims_system() {
    let nodes = vec![NodeKind::Worker(Stage::Tool, 0)];
    let get_count = run_fault(Protocol::Ingest, 8, Action::PartitionClaims, nodes);
    assert!(get_count("controller.slow_worker_penalties") > 0 && get_count("payouts.paid") > 0);
}

#[test]
fn zone_of_slow_workers_is_avoided() {
    let nodes = Stage::ALL.map(|stage| NodeKind::Worker(stage, 0)).into();
    let get_count = run_fault(Protocol::Ingest, 4, Action::SlowLink, nodes);
    assert!(get_count("controller.slow_worker_penalties") >= 5);
}

#[test]
fn calls_leave_a_controller_that_alone_lacks_a_stage() {
    for stage in [Stage::Asr, Stage::Reasoning, Stage::Tts, Stage::Tool] {
        let mut nodes = vec![NodeKind::Controller(0)];
        nodes.extend((0..3).map(|zone| NodeKind::Worker(stage, zone)));
        let get_count = run_fault(Protocol::Ingest, 6, Action::BlockLink, nodes);
        assert!(get_count("controller.takeovers") > 0, "{stage:?}");
    }
}

/// With one replica lost, a controller needs both of its other links for every acknowledgement.
#[test]
fn calls_leave_a_controller_whose_link_to_a_needed_replica_is_late() {
    let mut scenario = Scenario::new(1, Duration::from_secs(35));
    (scenario.protocol, scenario.call_count) = (Protocol::Sip, 12);
    let faults = [
        (8, Action::Pause, vec![NodeKind::Log(0)]),
        (
            10,
            Action::DelayLink,
            vec![NodeKind::Controller(1), NodeKind::Log(2)],
        ),
    ];
    (scenario.faults).extend(faults.map(|(start_s, action, nodes)| Fault {
        trigger: Trigger::Start,
        delay: Duration::from_secs(start_s),
        duration: Duration::from_secs(20),
        action,
        target: Target::Nodes(nodes),
    }));
    let outcome = run_scenario(&scenario);
    assert_eq!(outcome.failures, []);
    assert!(outcome.coverage.0["controller.takeovers"] > 0);
}
