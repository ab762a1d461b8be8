use std::time::Duration;

use kiln_check::ViolationKey;

use super::measurements::Totals;
use super::*;
use crate::Shard;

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
        ("calls", "offered admitted refused dropped mean_concurrent"),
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
