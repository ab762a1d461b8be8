//! Faults of gateways. The checker excuses lost frames only for a gateway that died without a copy.

use std::time::Duration;

use kiln_bench::timeline::CallEvent;
use kiln_protocol::record::record::Kind;
use kiln_sim::{
    Action, Fault, NodeKind, Outcome, Protocol, Scenario, Target, TraceEntry, TraceEvent, Trigger,
    run_scenario,
};

const CARRIERS: [Protocol; 2] = [Protocol::Sip, Protocol::Twilio];

fn build_scenario(protocol: Protocol) -> Scenario {
    let mut scenario = Scenario::new(1, Duration::from_secs(30));
    (scenario.protocol, scenario.call_count) = (protocol, 4);
    scenario
}

fn build_fault(action: Action, zones: &[u32], start_s: u64, duration_s: u64) -> Fault {
    Fault {
        trigger: Trigger::Start,
        delay: Duration::from_secs(start_s),
        duration: Duration::from_secs(duration_s),
        action,
        target: Target::Nodes(zones.iter().copied().map(NodeKind::Gateway).collect()),
    }
}

#[track_caller]
fn run_without_failures(scenario: &Scenario) -> Outcome {
    let outcome = run_scenario(scenario);
    assert_eq!(
        outcome.failures,
        [],
        "{:?} {:?}",
        scenario.protocol,
        scenario.faults
    );
    outcome
}

fn get_count(outcome: &Outcome, name: &str) -> u64 {
    outcome.coverage.0.get(name).copied().unwrap_or(0)
}

/// Returns the length in milliseconds of each logged gap.
fn list_gaps(outcome: &Outcome) -> Vec<u32> {
    (outcome.records.values().flatten())
        .filter_map(|record| match record.kind.as_ref()? {
            Kind::LegStarted(started) if !started.is_continuous() => Some(started.gap_ms),
            Kind::GapDetected(gap) => Some(20 * (gap.end_frame - gap.first_frame)),
            _ => None,
        })
        .collect()
}

#[test]
fn audio_of_a_paused_cut_off_or_drained_gateway_is_logged() {
    for protocol in CARRIERS {
        for (action, duration_s) in [
            (Action::Pause, 3),
            (Action::Pause, 12),
            (Action::Partition, 12),
            (Action::Drain, 20),
        ] {
            let mut scenario = build_scenario(protocol);
            scenario
                .faults
                .push(build_fault(action, &[0], 8, duration_s));
            let outcome = run_without_failures(&scenario);
            assert!(get_count(&outcome, "controller.owner_changes") > 0);
            let late_count = get_count(&outcome, "controller.late_frames");
            assert_eq!(
                late_count > 0,
                action != Action::Drain,
                "{protocol:?} {action:?}"
            );
        }
    }
}

#[test]
fn no_fault_of_a_gateway_leaves_a_gap_in_a_call_with_a_copy() {
    for protocol in CARRIERS {
        for action in [
            Action::Kill,
            Action::PowerLoss,
            Action::Pause,
            Action::Partition,
            Action::Drain,
        ] {
            let mut scenario = build_scenario(protocol);
            scenario.has_redundant_media = true;
            scenario.faults.push(build_fault(action, &[0], 8, 12));
            let outcome = run_without_failures(&scenario);
            assert!(get_count(&outcome, "controller.owner_changes") > 0);
            assert_eq!(list_gaps(&outcome), [0; 0], "{protocol:?} {action:?}");
        }
    }
}

#[test]
fn call_returns_at_once_if_the_target_of_a_drain_dies_after_its_reinvite() {
    let mut scenario = build_scenario(Protocol::Sip);
    let death = Fault {
        trigger: Trigger::ReinviteAccepted,
        ..build_fault(Action::Kill, &[1, 2], 0, 5)
    };
    scenario.faults = vec![build_fault(Action::Drain, &[0], 8, 20), death];
    let mut outcome = run_without_failures(&scenario);
    assert_eq!(get_count(&outcome, "fault.Kill"), 1);
    let has_returned = |record: &kiln_protocol::record::Record| matches!(record.kind, Some(Kind::OwnerChanged(owner)) if owner.source == 0);
    outcome
        .records
        .retain(|_, records| records.iter().any(has_returned));
    assert!(!outcome.records.is_empty());
    assert!(
        list_gaps(&outcome).iter().all(|gap_ms| *gap_ms < 300),
        "{:?}",
        list_gaps(&outcome)
    );
}

#[test]
fn caller_still_hears_the_agent_while_the_carrier_rejects_every_handover() {
    let mut scenario = build_scenario(Protocol::Sip);
    scenario.reinvite_rejection_probability = 1.0;
    scenario
        .faults
        .push(build_fault(Action::Drain, &[0], 8, 20));
    // The calls fail when the gateway exits, 20 s into the drain.
    let count_replies = |scenario: &Scenario| {
        let is_reply = |entry: &TraceEntry| {
            matches!(entry.event, TraceEvent::Caller(_, CallEvent::TurnEnded))
                && entry.time < Duration::from_secs(28)
        };
        let outcome = run_scenario(scenario);
        (
            outcome.trace.iter().filter(|entry| is_reply(entry)).count(),
            get_count(&outcome, "controller.owner_changes"),
        )
    };
    let (reply_count, change_count) = count_replies(&scenario);
    let (expected_count, _) = count_replies(&build_scenario(Protocol::Sip));
    assert!(
        change_count > 4 && 4 * reply_count >= 3 * expected_count,
        "{change_count} {reply_count} {expected_count}"
    );
}

#[test]
fn equally_starved_gateways_keep_their_calls_and_lose_no_frame() {
    for protocol in CARRIERS {
        let mut scenario = build_scenario(protocol);
        scenario
            .faults
            .push(build_fault(Action::Starve, &[0, 1, 2], 8, 4));
        let outcome = run_without_failures(&scenario);
        assert_eq!(
            get_count(&outcome, "controller.owner_changes"),
            0,
            "{protocol:?}"
        );
    }
}

#[test]
fn crash_during_a_rolling_restart_invites_no_draining_gateway() {
    let mut scenario = build_scenario(Protocol::Sip);
    scenario.call_count = 8;
    let mut crash = build_fault(Action::Kill, &[0], 8, 10);
    crash.delay += Duration::from_millis(300);
    scenario.faults = vec![build_fault(Action::Drain, &[1], 8, 20), crash];
    let gaps = list_gaps(&run_without_failures(&scenario));
    assert!(
        !gaps.is_empty() && gaps.iter().all(|gap_ms| *gap_ms < 300),
        "{gaps:?}"
    );
}

#[test]
fn draining_gateway_that_is_cut_off_exits_only_after_its_frames_are_logged() {
    let mut scenario = build_scenario(Protocol::Sip);
    scenario.faults = vec![
        build_fault(Action::PartitionOutbound, &[0], 5, 24),
        build_fault(Action::Drain, &[0], 6, 24),
    ];
    let outcome = run_without_failures(&scenario);
    assert!(get_count(&outcome, "controller.late_frames") > 0);
}

#[test]
fn calls_leave_a_delayed_gateway_within_two_seconds() {
    let mut scenario = build_scenario(Protocol::Sip);
    scenario.call_count = 12;
    scenario.faults = vec![build_fault(Action::Delay, &[0], 8, 2)];
    let outcome = run_without_failures(&scenario);
    assert!(get_count(&outcome, "controller.owner_changes") > 0);
}

#[test]
fn audio_after_a_rejected_bye_is_logged() {
    // Each rejected re-INVITE raises the CSeq above that of the first gateway's BYE.
    let mut scenario = build_scenario(Protocol::Sip);
    scenario.reinvite_rejection_probability = 1.0;
    for caller in scenario.workload.caller_types.values_mut() {
        caller.silence_timeout_ms = 12_000.0;
    }
    scenario.faults = vec![build_fault(Action::Partition, &[0], 8, 35)];
    scenario.fault_period = Duration::from_secs(45);
    let outcome = run_scenario(&scenario);
    assert!(get_count(&outcome, "gateway.carrier_calls_failed") > 0);
    let mut failures = outcome.failures;
    failures.retain(|failure| failure.check != "no_progress");
    assert_eq!(failures, []);
}

#[test]
fn no_audio_is_discarded_while_the_close_after_a_hang_up_is_delayed() {
    for protocol in CARRIERS {
        let mut scenario = Scenario::new(1, Duration::from_secs(90));
        scenario.protocol = protocol;
        for caller in scenario.workload.caller_types.values_mut() {
            caller.call_duration_s = kiln_models::LogNormal::new(10.0, 10.0).unwrap();
        }
        let close_time = find_hang_up_time(&run_without_failures(&scenario));
        let replicas = Target::Nodes((0..3).map(NodeKind::Log).collect());
        let gateways = Target::Nodes((0..3).map(NodeKind::Gateway).collect());
        for (action, target) in [(Action::Pause, replicas), (Action::Partition, gateways)] {
            for lead_ms in [3, 10, 30, 300] {
                scenario.faults = vec![Fault {
                    delay: close_time - Duration::from_millis(lead_ms),
                    target: target.clone(),
                    ..build_fault(action, &[], 0, 4)
                }];
                let mut failures = run_scenario(&scenario).failures;
                failures.retain(|failure| failure.check != "no_progress");
                assert_eq!(failures, [], "{protocol:?} {action:?} {lead_ms}");
            }
        }
    }
}

/// Returns when the agent first hung up.
fn find_hang_up_time(outcome: &Outcome) -> Duration {
    let is_hang_up = |entry: &&TraceEntry| {
        matches!(
            entry.event,
            TraceEvent::Caller(_, CallEvent::Disconnected(_))
        )
    };
    outcome.trace.iter().find(is_hang_up).unwrap().time
}

#[test]
fn rejected_handovers_of_a_drain_do_not_delay_the_failover() {
    let mut scenario = build_scenario(Protocol::Sip);
    scenario.reinvite_rejection_probability = 1.0;
    scenario.faults = vec![
        build_fault(Action::Drain, &[0], 4, 20),
        build_fault(Action::Kill, &[0], 20, 5),
    ];
    let outcome = run_scenario(&scenario);
    // The log of a call without a gateway gets no more frames.
    let attempt_counts = outcome.records.values().map(|records| {
        let is_late_attempt = |record: &&kiln_protocol::record::Record| {
            matches!(record.kind, Some(Kind::OwnerChanged(_)))
                && record.frame_count == records.last().unwrap().frame_count
        };
        records.iter().filter(is_late_attempt).count()
    });
    let fewest = attempt_counts.filter(|count| *count > 0).min();
    assert!(fewest >= Some(5), "{fewest:?}");
}

#[test]
#[should_panic(expected = "callers gave up on the starved gateways")]
fn known_issue_calls_survive_gateways_that_lose_most_of_their_cpu() {
    let mut scenario = build_scenario(Protocol::Sip);
    scenario.faults.extend((25..150).map(|index| Fault {
        delay: Duration::from_millis(200 * index),
        duration: Duration::from_micros(199_900),
        ..build_fault(Action::Pause, &[0, 1, 2], 0, 0)
    }));
    let outcome = run_scenario(&scenario);
    assert!(
        !(outcome.format_trace()).any(|line| line.contains("SilenceTimeout")),
        "callers gave up on the starved gateways"
    );
}

#[test]
fn owner_is_not_replaced_while_the_carrier_applies_its_reinvite_late() {
    for seed in 0..3 {
        let mut scenario = build_scenario(Protocol::Sip);
        (scenario.seed, scenario.call_count) = (seed, 12);
        scenario.reinvite_delay_probability = 1.0;
        let zone = [NodeKind::Gateway, NodeKind::Controller, NodeKind::Log].map(|kind| kind(0));
        scenario.faults = vec![Fault {
            target: Target::Nodes(zone.into()),
            ..build_fault(Action::PowerLoss, &[], 8, 20)
        }];
        let outcome = run_without_failures(&scenario);
        let change_counts = outcome.records.values().map(|records| {
            let is_change = |kind: &Kind| matches!(kind, Kind::OwnerChanged(_));
            records
                .iter()
                .filter(|record| record.kind.as_ref().is_some_and(is_change))
                .count()
        });
        assert_eq!(change_counts.max(), Some(1), "seed {seed}");
    }
}

#[test]
fn audio_that_the_network_holds_until_after_a_move_is_logged() {
    let mut scenario = build_scenario(Protocol::Sip);
    scenario.faults = vec![
        build_fault(Action::StallCarrier, &[0], 8, 12),
        build_fault(Action::Drain, &[0], 9, 20),
    ];
    let outcome = run_without_failures(&scenario);
    assert!(get_count(&outcome, "controller.late_frames") > 0);
}

#[test]
fn gateway_that_all_calls_have_left_does_not_count_as_cut_off_from_the_carrier() {
    let mut scenario = build_scenario(Protocol::Sip);
    scenario.call_count = 8;
    scenario.faults = vec![
        build_fault(Action::Pause, &[2], 6, 2),
        build_fault(Action::PartitionCarrier, &[0], 16, 12),
    ];
    run_without_failures(&scenario);
}

#[test]
fn late_audio_of_a_returning_gateway_is_logged_gradually() {
    let mut scenario = build_scenario(Protocol::Sip);
    scenario.call_count = 60;
    scenario.faults = vec![build_fault(Action::Pause, &[0], 15, 5)];
    let outcome = run_without_failures(&scenario);
    let is_late_audio = |entry: &&TraceEntry| match entry.event {
        TraceEvent::RecordDurable {
            call_id,
            record_index,
            ..
        } => matches!(
            outcome.records[&call_id][record_index as usize].kind,
            Some(Kind::LateFrames(_))
        ),
        _ => false,
    };
    let entries = Vec::from_iter(outcome.trace.iter().filter(is_late_audio));
    let duration = entries.last().unwrap().time - entries[0].time;
    // A scan, every 100 ms, ends with the backlog that exceeds 200 frames.
    let scan_count = get_count(&outcome, "controller.late_frames") / 300;
    assert!(
        scan_count >= 2 && duration >= Duration::from_millis(100 * (scan_count - 1)),
        "{duration:?} for {scan_count} scans"
    );
}

/// Creates a scenario whose SIP calls the agent ends.
fn build_hang_up_scenario() -> Scenario {
    let mut scenario = Scenario::new(1, Duration::from_secs(90));
    scenario.protocol = Protocol::Sip;
    for caller in scenario.workload.caller_types.values_mut() {
        caller.call_duration_s = kiln_models::LogNormal::new(10.0, 10.0).unwrap();
    }
    scenario
}

#[test]
fn audio_that_the_network_holds_at_the_agents_hang_up_is_logged() {
    let mut scenario = build_hang_up_scenario();
    let close_time = find_hang_up_time(&run_without_failures(&scenario));
    // The stall ends as it releases its packets, so that no newer one overtakes them.
    let end_time = Duration::from_secs((close_time.as_secs() + 1).next_multiple_of(2));
    for lead_ms in [50, 150, 300] {
        let delay = close_time - Duration::from_millis(lead_ms);
        scenario.faults = vec![Fault {
            delay,
            duration: end_time - delay,
            ..build_fault(Action::StallCarrier, &[0, 1, 2], 0, 0)
        }];
        let outcome = run_without_failures(&scenario);
        assert_eq!(get_count(&outcome, "excused.FramesAfterClose"), 0);
    }
}

#[test]
#[should_panic(expected = "the log has no gap there")]
fn known_issue_gap_covers_the_packets_that_are_overtaken_in_a_new_calls_second_stall() {
    let mut scenario = build_scenario(Protocol::Sip);
    // Only with a network does the checker accept late packets.
    scenario.workload.carrier_network = Some(kiln_bench::workload::CarrierNetwork {
        delay_ms: 0.0,
        uplink_spikes: None,
        downlink_spikes: None,
    });
    // The stall ends 900 ms before it releases its last packets.
    scenario.faults = vec![Fault {
        duration: Duration::from_millis(5_100),
        ..build_fault(Action::StallCarrier, &[0, 1, 2], 0, 0)
    }];
    run_without_failures(&scenario);
}
