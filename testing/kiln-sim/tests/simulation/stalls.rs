//! Stalls of the whole log or of every controller, in which no move can help a call.

use std::time::Duration;

use kiln_sim::{
    Action, Fault, NodeKind, Outcome, Protocol, Scenario, Target, Trigger, run_scenario,
};

/// Pauses `nodes` three times for `stall_ms`. Fails on a broken promise or a dropped call.
#[track_caller]
fn run_stalls(mut scenario: Scenario, nodes: &[NodeKind], stall_ms: u64) -> Outcome {
    scenario.faults.extend([8, 22, 36].map(|start_s| Fault {
        trigger: Trigger::Start,
        delay: Duration::from_secs(start_s),
        duration: Duration::from_millis(stall_ms),
        action: Action::Pause,
        target: Target::Nodes(nodes.to_vec()),
    }));
    let outcome = run_scenario(&scenario);
    assert_eq!(outcome.failures, [], "{:?} {nodes:?}", scenario.protocol);
    outcome
}

fn build_scenario(protocol: Protocol, call_count: u32) -> Scenario {
    let mut scenario = Scenario::new(1, Duration::from_secs(45));
    (scenario.protocol, scenario.call_count) = (protocol, call_count);
    scenario
}

/// With one call, two controllers have no append in flight that would show them the stall.
#[test]
fn stalled_log_group_moves_no_call_to_an_idle_controller() {
    for stall_ms in [2000, 4000] {
        let replicas = [NodeKind::Log(0), NodeKind::Log(1)];
        let outcome = run_stalls(build_scenario(Protocol::Sip, 1), &replicas, stall_ms);
        assert_eq!(
            outcome.coverage.0.get("gateway.failovers").unwrap_or(&0),
            &0,
            "stall_ms {stall_ms}"
        );
    }
}

#[test]
fn gateway_filler_keeps_callers_with_a_timeout_of_6_s_through_a_longer_stall() {
    // The simulated gateways cannot ask each other, so without controllers they close Twilio's streams.
    for (protocol, nodes) in [
        (Protocol::Sip, [0, 1, 2].map(NodeKind::Log)),
        (Protocol::Sip, [0, 1, 2].map(NodeKind::Controller)),
        (Protocol::Twilio, [0, 1, 2].map(NodeKind::Log)),
    ] {
        let mut scenario = build_scenario(protocol, 8);
        for caller in scenario.workload.caller_types.values_mut() {
            caller.silence_timeout_ms = 6000.0;
        }
        // The gateway cannot tell a noise from a word, which protects the pause after it.
        for trunk in scenario.workload.trunks.values_mut() {
            trunk.noise_bursts_per_min = 0.0;
        }
        let outcome = run_stalls(scenario, &nodes, 8000);
        assert!(outcome.coverage.0["gateway.carrier_fillers"] >= 8);
    }
}
