use std::time::Duration;

use kiln_check::ViolationKey;

use super::measurements::Totals;
use super::*;
use crate::Shard;
use crate::host::{HostMeasurements, PacketArrivals};

/// Builds one shard of two, with 100 turns of `latency_ms`, as read back from its file.
fn build_part(seed: u64, index: u32, latency_ms: u64) -> Measurements {
    let processes = ["gateway", "controller", "log", "worker"]
        .map(|role| (role.to_owned(), 3))
        .into();
    let mut part = Measurements::new(RunDescription {
        calls: 10,
        measured_s: 90.0,
        mean_target: Some(10.0),
        processes,
        ..Default::default()
    });
    (part.seed, part.shard) = (seed, Shard { index, count: 2 });
    part.add_check(kiln_check::Report::default()).unwrap();
    let callers = &mut part.totals.callers;
    (
        callers.calls.offered,
        callers.calls.admitted,
        callers.calls.connected_s,
    ) = (5, 5, 450.0);
    for _ in 0..100 {
        callers
            .steady_turns
            .voice_to_voice
            .record(Duration::from_millis(latency_ms));
        callers
            .windows
            .entry(index.into())
            .or_default()
            .record(Duration::from_millis(latency_ms));
    }
    serde_json::from_str(&serde_json::to_string(&part).unwrap()).unwrap()
}

fn build_report(change: impl FnOnce(&mut Measurements)) -> Report {
    let mut part = build_part(1, 1, 900);
    change(&mut part);
    Report::new(vec![part, build_part(1, 0, 500)]).unwrap()
}

#[test]
fn report_has_every_stable_field() {
    let json = build_report(|_| {}).to_json();
    let latency = "p50 p90 p99 count";
    for (object, fields) in [
        (
            "calls",
            "offered admitted refused dropped shed mean_concurrent",
        ),
        ("processes", "gateway controller log worker"),
        ("cpu_cores", "gateway controller log worker generator"),
        ("voice_to_voice_ms", "p50 p90 p99 count worst_window_p90"),
        ("voice_to_voice_fault_ms", latency),
        ("answer_ms", latency),
        ("barge_in_silence_ms", latency),
        ("frame_ack_ms", latency),
        ("failover_ms", latency),
        (
            "turns",
            "count cut_off_rate early_start_rate stutter_rate filler_rate unanswered_rate",
        ),
        (
            "payouts",
            "approved paid withdrawn withdrawn_late parked retrying",
        ),
        (
            "speculation",
            "attempts miss_rate aborts_per_s dead_work_share",
        ),
        (
            "checked",
            "caller_frames agent_frames cancellations payouts",
        ),
        (
            "violations",
            "frames_lost words_lost stale_audio audio_disorder wrong_replies talk_overs",
        ),
        (
            "violations",
            "actions_uncommitted actions_duplicated actions_missing",
        ),
        ("faults", "scheduled applied"),
    ] {
        for field in fields.split(' ') {
            assert!(
                json[object].get(field).is_some(),
                "{object}.{field} is missing"
            );
        }
    }
}

#[test]
fn stage_usage_counts_duplicates_and_named_agents_for_each_turn_after_warm_up() {
    let report = build_report(|part| {
        let Totals {
            callers, cluster, ..
        } = &mut part.totals;
        (callers.steady_turns.count, callers.fault_turns.count) = (8, 2);
        callers.warm_up_turns.count = 5;
        let counters = [
            (r#"requests{stage="reasoning"}"#, 12),
            (r#"requests{stage="reasoning",agent="sales"}"#, 5),
            (r#"hedges{stage="reasoning"}"#, 2),
            (r#"resends{stage="reasoning"}"#, 1),
            (r#"requests_fenced{stage="reasoning"}"#, 7),
            (r#"requests{stage="tts"}"#, 30),
        ];
        let counters = counters.map(|(name, count)| (name.to_owned(), count));
        (cluster.counters).insert("controller".into(), counters.into());
        let stage = cluster.stages.entry("reasoning".into()).or_default();
        stage.busy_us = 4_000_000;
    });
    assert_eq!(
        report.to_json()["stage_usage_per_turn"]["reasoning"],
        serde_json::json!({"requests": 2.0, "duplicates": 0.3, "slot_ms": 400.0})
    );
}

#[test]
fn shards_add_up_and_seeds_are_pooled() {
    let parts = vec![
        build_part(1, 0, 500),
        build_part(2, 1, 900),
        build_part(1, 1, 500),
        build_part(2, 0, 500),
    ];
    let report = Report::new(parts).unwrap();
    let json = report.to_json();
    let get_ms = |pointer| json.pointer(pointer).unwrap().as_f64().unwrap().round();
    assert_eq!(report.get_verdict(), Verdict::Passed);
    assert_eq!(json["calls"]["admitted"], 20);
    assert_eq!(json["calls"]["mean_concurrent"], 10.0);
    assert_eq!(
        [
            "/voice_to_voice_ms/p50",
            "/voice_to_voice_ms/worst_window_p90",
            "/runs/0/voice_to_voice_ms/p90",
            "/runs/1/voice_to_voice_ms/p90"
        ]
        .map(get_ms),
        [500.0, 900.0, 500.0, 900.0]
    );
    assert!(json["failover_ms"]["p99"].is_null());
}

#[test]
fn missing_repeated_or_unrelated_shards_are_not_accepted() {
    assert_eq!(
        Report::new(vec![build_part(1, 0, 500)])
            .unwrap()
            .get_verdict(),
        Verdict::Invalid
    );
    assert!(Report::new(vec![build_part(1, 0, 500), build_part(1, 0, 500)]).is_err());
    let mut unrelated = build_part(1, 1, 500);
    unrelated.description.calls = 20;
    assert!(Report::new(vec![build_part(1, 0, 500), unrelated]).is_err());
}

#[test]
fn one_late_generator_makes_the_run_invalid() {
    let report = build_report(|part| {
        part.totals
            .callers
            .generator_lateness
            .record(Duration::from_millis(21))
    });
    assert_eq!(report.get_verdict(), Verdict::Invalid);
    assert!(report.to_string().contains("generator 1 was 21 ms late"));
}

#[test]
fn violation_in_one_shard_fails_the_run() {
    let mut check = kiln_check::Report::default();
    check.violations.counts.insert(ViolationKey::StaleAudio, 1);
    let report = build_report(|part| part.add_check(check).unwrap());
    assert_eq!(report.get_verdict(), Verdict::Violated);
    assert!(report.to_string().contains("Violation stale_audio: 1"));
}

#[test]
fn insufficient_progress_fails_the_run() {
    assert!(build_report(|_| {}).list_progress_failures().is_empty());
    let report = build_report(|part| part.totals.callers.calls.refused = 1);
    assert_eq!(
        report.list_progress_failures(),
        ["10.00% of calls were refused (limit 0.1%)"]
    );
    assert_eq!(report.get_verdict(), Verdict::Violated);
}

#[test]
fn dropped_call_fails_its_shard_and_the_run_despite_faults() {
    let report = build_report(|part| {
        (
            part.totals.faults_scheduled,
            part.totals.callers.calls.dropped,
        ) = (1, 2);
        assert_eq!(part.get_verdict(), Verdict::Violated);
    });
    assert_eq!(
        report.list_progress_failures(),
        ["2 admitted calls were dropped"]
    );
    assert_eq!(report.get_verdict(), Verdict::Violated);
}

#[test]
fn inconclusive_finding_makes_the_run_invalid() {
    for key in ["inconclusive_stale_audio", "inconclusive_talk_overs"] {
        let check = kiln_check::Report {
            excused: serde_json::from_value(serde_json::json!({key: 1})).unwrap(),
            ..Default::default()
        };
        let report = build_report(|part| part.add_check(check).unwrap());
        assert_eq!(report.get_verdict(), Verdict::Invalid);
    }
}

#[test]
fn short_replies_are_reported() {
    let report = build_report(|part| {
        let turns = &mut part.totals.callers.steady_turns;
        (turns.complete_replies, turns.reply_words) = (100, 1390);
    });
    assert_eq!(
        report.list_progress_failures(),
        ["replies averaged 13.9 words (minimum 14)"]
    );
}

#[test]
fn request_of_no_shard_is_one_violation_of_the_merged_run() {
    let ledger = [serde_json::from_value(serde_json::json!({
        "request": {"operation": "look_up_claim", "idempotency_key": "key", "call_id": "", "body": ""},
        "caller_number": "",
        "event": "started",
    }))
    .unwrap()];
    let parts = [0, 1].map(|index| {
        let mut part = build_part(1, index, 500);
        part.anonymous_requests = Some(
            kiln_check::Findings::default()
                .check_shard_ledger(&ledger)
                .1,
        );
        part
    });
    assert_eq!(
        Report::new(parts[..1].to_vec()).unwrap().get_verdict(),
        Verdict::Invalid
    );
    let report = Report::new(parts.into()).unwrap();
    assert_eq!(report.get_verdict(), Verdict::Violated);
    assert_eq!(report.to_json()["violations"]["actions_uncommitted"], 1);
}

#[test]
fn unpaid_approvals_are_always_reported_and_three_fail_the_run() {
    for (paid_count, expected) in [(8, Verdict::Passed), (7, Verdict::Violated)] {
        let report = build_report(|part| {
            part.totals.payouts = [("approved".into(), 10), ("paid".into(), paid_count)].into()
        });
        assert_eq!(report.list_progress_failures().len(), 1);
        assert_eq!(report.get_verdict(), expected);
    }
}

#[test]
fn result_line_names_the_cause_of_a_failure() {
    for (lost_count, expected) in [
        (
            0,
            "Result: INSUFFICIENT PROGRESS: 0.11% of calls were refused",
        ),
        (3, "Result: VIOLATIONS: frames_lost 3"),
    ] {
        let report = build_report(|part| {
            let calls = &mut part.totals.callers.calls;
            (calls.offered, calls.refused) = (4570, 5);
            part.totals.violations = [("frames_lost".into(), lost_count)].into();
        });
        let summary = report.to_string();
        assert!(summary.contains(expected), "{summary}");
    }
}

/// Builds a run of five generators. The first `late_count` are late, and the first has a violation of `key`.
fn build_late_report(late_count: u32, key: ViolationKey) -> Report {
    let build_shard = |index| {
        let mut part = build_part(1, index, if index < late_count { 900 } else { 500 });
        (part.shard.count, part.totals.callers.calls.connected_s) = (5, 180.0);
        let lateness = Duration::from_millis(if index < late_count { 21 } else { 19 });
        part.totals.callers.generator_lateness.record(lateness);
        (part.totals.violations).insert(key.to_string(), u64::from(index == 0));
        part
    };
    Report::new((0..5).map(build_shard).collect()).unwrap()
}

#[test]
fn late_generator_is_reported_apart_if_80_percent_are_punctual() {
    let report = build_late_report(1, ViolationKey::TalkOvers);
    let json = report.to_json();
    assert_eq!(report.get_verdict(), Verdict::Passed);
    assert_eq!(json["voice_to_voice_ms"]["count"], 400);
    assert_eq!(json["calls"]["mean_concurrent"], 10.0);
    assert_eq!(json["all_generators"]["voice_to_voice_ms"]["count"], 500);
    assert_eq!(json["all_generators"]["violations"]["talk_overs"], 1);

    let json = build_late_report(2, ViolationKey::TalkOvers).to_json();
    assert_eq!(json["valid"], false);
    assert_eq!(json["violations"]["talk_overs"], 1);
}

#[test]
fn violation_counts_on_a_punctual_generator_and_a_wrong_payout_on_any() {
    for (late_count, key) in [
        (0, ViolationKey::TalkOvers),
        (1, ViolationKey::ActionsUncommitted),
        (1, ViolationKey::ActionsDuplicated),
    ] {
        let verdict = build_late_report(late_count, key).get_verdict();
        assert_eq!(verdict, Verdict::Violated, "{key}");
    }
}

#[test]
fn lost_frames_are_the_networks_only_if_as_many_packets_never_reached_the_host() {
    let address = [192, 0, 2, 1].into();
    // Each of two generators sent 500 packets, and lacks 2 frames within a leg, 1 at its end and 1 that is no loss of the network.
    for (arrival_count, expected_count) in [
        (Some(994), 2),
        (Some(995), 4),
        (Some(996), 4),
        (Some(997), 8),
        (None, 8),
    ] {
        let parts = [0, 1].map(|index| {
            let mut part = build_part(1, index, 500);
            part.totals.violations.insert("frames_lost".to_owned(), 4);
            part.sent_packets.insert(address, 500);
            let frames = kiln_check::UnreceivedFrames {
                within_legs: 2,
                at_leg_ends: 1,
            };
            part.unreceived_frames.insert(address, frames);
            part
        });
        let host = HostMeasurements {
            packet_arrivals: arrival_count.map(|packet_count| PacketArrivals {
                address,
                packet_count,
            }),
            ..HostMeasurements::default()
        };
        let json = Report::with_hosts(parts.into(), vec![host])
            .unwrap()
            .to_json();
        assert_eq!(json["violations"]["frames_lost"], expected_count);
        let excused_count = json["excused"]["frames_lost_in_network"].as_u64();
        assert_eq!(excused_count.unwrap_or(0), 8 - expected_count);
    }
}

#[test]
fn run_is_invalid_unless_every_host_with_a_target_has_applied_the_fault() {
    for (applied_faults, expected) in [(vec![0], Verdict::Passed), (vec![], Verdict::Invalid)] {
        let mut parts = vec![build_part(1, 0, 500), build_part(1, 1, 500)];
        parts[0]
            .host_faults
            .insert(0, ["a".to_owned(), "b".to_owned()].into());
        let hosts = [("a", vec![0]), ("b", applied_faults)].map(|(name, applied_faults)| {
            HostMeasurements {
                host: name.to_owned(),
                applied_faults,
                ..HostMeasurements::default()
            }
        });
        assert_eq!(
            Report::with_hosts(parts, hosts.into())
                .unwrap()
                .get_verdict(),
            expected
        );
    }
}

#[test]
fn phases_of_the_slowest_turns_are_apart_from_the_typical_ones() {
    let report = build_report(|part| {
        for (turn_count, first_audio_ms, wait_end_ms) in [(198, 480, 300), (2, 900, 4700)] {
            let sent_ms = first_audio_ms.max(wait_end_ms);
            let turn = kiln_check::TurnPhases {
                end_time_us: 0,
                final_transcript_ms: 280,
                first_words_ms: 360,
                first_audio_ms,
                wait_end_ms,
                sent_ms,
                heard_ms: sent_ms + 10,
            };
            (0..turn_count).for_each(|_| part.totals.turn_phases.record_turn(&turn));
        }
    });
    let phases = &report.to_json()["turn_phases_ms"];
    let get_figures = |group: &str| {
        ["heard", "set_by_wait_share"].map(|key| phases[group][key].as_f64().unwrap().round())
    };
    assert_eq!(get_figures("typical"), [490.0, 0.0]);
    assert_eq!(get_figures("slowest_percent"), [4710.0, 1.0]);
}
