//! Each figure equals what the mock platform is set to do.

use kiln_bench::LatencyHistogram;
use kiln_bench::timeline::CallEvent;
use kiln_models::LogNormal;

use crate::platform::{
    ACKNOWLEDGEMENT_MS, Behavior, assert_near, build_fluent_workload, play_workload,
};

fn build_behavior() -> Behavior {
    Behavior {
        reply_frames: 25,
        yield_frames: 4,
        ..Behavior::default()
    }
}

#[track_caller]
fn assert_constant(histogram: &LatencyHistogram, expected_ms: f64) {
    for quantile in [0.0, 1.0] {
        assert_near(
            histogram.get_quantile_ms(quantile).unwrap(),
            expected_ms,
            1.0 + expected_ms / 1000.0,
        );
    }
}

#[test]
fn acknowledgement_time_is_exact_for_a_long_backlog() {
    let behavior = Behavior {
        acknowledgement_lag_frames: 40,
        ..build_behavior()
    };
    assert_constant(
        &play_workload(&build_fluent_workload(), 30, behavior)
            .metrics
            .frame_ack,
        800.5,
    );
}

#[test]
fn latencies_exclude_the_fixed_line_delay() {
    let mut workload = build_fluent_workload();
    workload.trunks["carrier_b"].delay_ms = 150.0;
    let metrics = play_workload(
        &workload,
        30,
        Behavior {
            tool_frames: 50,
            acknowledgement_lag_frames: 2,
            ..build_behavior()
        },
    )
    .metrics;
    let turns = &metrics.steady_turns;
    assert_constant(&turns.voice_to_voice, 500.0);
    assert_constant(&metrics.by_trunk["carrier_b"].voice_to_voice, 500.0);
    assert_constant(&turns.answer, 500.0 + ACKNOWLEDGEMENT_MS + 1000.0);
    assert_constant(&metrics.frame_ack, 40.5);
    assert_eq!(
        [
            turns.cut_offs,
            turns.early_starts,
            turns.stutters,
            turns.fillers,
            turns.unanswered,
            metrics.calls.dropped
        ],
        [0; 6]
    );
    assert_eq!(
        metrics
            .by_caller_type
            .values()
            .map(|turns| turns.count)
            .sum::<u64>(),
        turns.count
    );
}

#[test]
fn filler_does_not_stop_the_clock() {
    let turns = play_workload(
        &build_fluent_workload(),
        5,
        Behavior {
            has_filler: true,
            ..build_behavior()
        },
    )
    .metrics
    .steady_turns;
    assert_constant(&turns.voice_to_voice, 1100.0);
    assert_eq!(turns.fillers, turns.count);
}

#[test]
fn reply_inside_a_number_is_a_cut_off_with_infinite_latency() {
    let mut workload = build_fluent_workload();
    workload.claims.lookup_probability = 0.0;
    // The opening turns end in warm-up.
    workload.phases[0].duration_s = 300.0;
    for caller_type in workload.caller_types.values_mut() {
        caller_type.call_duration_s = LogNormal::new(500.0, 500.0).unwrap();
        caller_type.digit_pause_ms = LogNormal::new(600.0, 600.0).unwrap();
        (
            caller_type.digit_turn_probability,
            caller_type.payout_probability,
        ) = (1.0, 0.0);
    }
    let turns = play_workload(&workload, 5, build_behavior())
        .metrics
        .steady_turns;
    assert!(turns.count > 0);
    assert_eq!(
        (turns.cut_offs, turns.early_starts, turns.unanswered),
        (turns.count, 0, 0)
    );
    assert_eq!(turns.voice_to_voice.get_quantile_ms(0.0), None);

    let turns = play_workload(
        &workload,
        5,
        Behavior {
            reply_frames: 31,
            ..build_behavior()
        },
    )
    .metrics
    .steady_turns;
    assert_constant(&turns.voice_to_voice, 620.0);
}

#[test]
fn reply_before_a_self_correction_is_an_early_start_timed_from_the_real_end() {
    let mut workload = build_fluent_workload();
    for caller_type in workload.caller_types.values_mut() {
        caller_type.pause_ms = LogNormal::new(900.0, 900.0).unwrap();
        caller_type.call_duration_s = LogNormal::new(500.0, 500.0).unwrap();
        (
            caller_type.self_correction_probability,
            caller_type.payout_probability,
        ) = (1.0, 0.0);
    }
    let turns = play_workload(&workload, 5, build_behavior())
        .metrics
        .steady_turns;
    assert_eq!((turns.early_starts, turns.cut_offs), (turns.count, 0));
    assert_constant(&turns.voice_to_voice, 500.0);
}

#[test]
fn stutter_is_a_gap_of_over_60_ms() {
    for (gap_frames, expected_rate) in [(3, 0.0), (4, 1.0)] {
        let turns = play_workload(
            &build_fluent_workload(),
            5,
            Behavior {
                gap_frames,
                ..build_behavior()
            },
        )
        .metrics
        .steady_turns;
        assert_near(
            turns.stutters as f64 / turns.count as f64,
            expected_rate,
            0.04,
        );
    }
}

#[test]
fn barge_ins_have_the_workload_rate_and_are_timed_to_the_last_agent_frame() {
    let mut workload = build_fluent_workload();
    workload
        .caller_types
        .values_mut()
        .for_each(|caller_type| caller_type.barge_in_probability = 0.3);
    let turns = play_workload(&workload, 60, build_behavior())
        .metrics
        .steady_turns;
    assert_near(
        turns.barge_in_silence.get_count() as f64 / turns.count as f64,
        0.3,
        0.05,
    );
    assert_near(
        turns.barge_in_silence.get_quantile_ms(0.5).unwrap(),
        100.0,
        1.5,
    );
    assert_constant(&turns.voice_to_voice, 500.0);
}

#[test]
fn dead_air_drops_the_call_and_leaves_the_turn_unanswered() {
    let outcome = play_workload(
        &build_fluent_workload(),
        20,
        Behavior {
            reply_frames: u32::MAX,
            ..build_behavior()
        },
    );
    let (turns, counts) = (outcome.metrics.get_all_turns(), outcome.metrics.calls);
    assert!(counts.dropped > 20 && counts.redials > 0);
    assert_eq!(
        (turns.unanswered, counts.silence_timeouts),
        (turns.count, counts.dropped)
    );
    let unanswered_calls = outcome.calls.iter().filter(|call| {
        call.timeline
            .iter()
            .any(|(_, event)| *event == CallEvent::Unanswered)
    });
    assert_eq!(unanswered_calls.count() as u64, turns.unanswered);
}

#[test]
fn reply_after_ten_seconds_is_unanswered() {
    let mut workload = build_fluent_workload();
    workload
        .caller_types
        .values_mut()
        .for_each(|caller_type| caller_type.silence_timeout_ms = 20_000.0);
    let metrics = play_workload(
        &workload,
        5,
        Behavior {
            reply_frames: 510,
            ..build_behavior()
        },
    )
    .metrics;
    assert!(metrics.steady_turns.count > 0);
    assert_eq!(
        (metrics.steady_turns.unanswered, metrics.calls.dropped),
        (metrics.steady_turns.count, 0)
    );
}

#[test]
fn silence_timer_interrupts_the_stock_callers() {
    // Ignoring sounds shorter than 320 ms lets a backchannel pass.
    let behavior = Behavior {
        reply_frames: 30,
        yield_frames: 15,
        ..Behavior::default()
    };
    let turns = play_workload(
        &kiln_bench::Workload::get_stock("peak").unwrap(),
        200,
        behavior,
    )
    .metrics
    .steady_turns;
    assert_near(turns.cut_offs as f64 / turns.count as f64, 0.21, 0.04);
    assert_near(turns.early_starts as f64 / turns.count as f64, 0.081, 0.025);
}
