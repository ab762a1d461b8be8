//! The latencies that a controller observes follow the reference profile.

use kiln_models::{LogNormal, Profile};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{ToWorker, TurnDetectorRequest, request, response};

use crate::harness::*;

const SAMPLE_COUNT: u64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Latency {
    Partial,
    Final,
    Inference,
    FirstToken,
    FirstAudio,
}

/// Sends one request for each of `SAMPLE_COUNT` calls, 2 s apart. A missing response is infinite.
fn measure_latencies(latency: Latency, profile: Profile, seed: u64) -> Vec<f64> {
    let stage = match latency {
        Latency::Partial | Latency::Final => Stage::Asr,
        Latency::Inference => Stage::TurnDetector,
        Latency::FirstToken => Stage::Reasoning,
        Latency::FirstAudio => Stage::Tts,
    };
    let is_final = latency == Latency::Final;
    let audio = encode_audio(&build_word("yes", None)[7..], 10);
    let mut harness = Harness::new(stage, profile, seed);
    let mut measure_request = |request_id| {
        harness.advance_time(2000);
        let start_ms = harness.elapsed_ms();
        harness.send_requests([match stage {
            Stage::Asr => build_asr_request(request_id),
            Stage::Reasoning => build_reasoning_request(request_id, "yes"),
            Stage::Tts => build_tts_request(request_id, "", 0, true),
            _ => build_request(
                request_id,
                request::Kind::TurnDetector(TurnDetectorRequest::default()),
            ),
        }]);
        if stage == Stage::Asr {
            harness.send_audio(request_id, 0, &audio, is_final);
        }
        let output = harness.run_until_idle().into_iter().find(|output| {
            !matches!(&output.kind, response::Kind::Transcript(transcript) if transcript.is_final != is_final)
        });
        harness.send_message(ToWorker {
            cancelled_request_ids: vec![request_id],
            ..Default::default()
        });
        output.map_or(f64::INFINITY, |output| output.time_ms - start_ms)
    };
    (0..SAMPLE_COUNT).map(&mut measure_request).collect()
}

fn get_quantile(values: &[f64], quantile: f64) -> f64 {
    let index = (quantile * (values.len() - 1) as f64) as usize;
    *values
        .to_vec()
        .select_nth_unstable_by(index, f64::total_cmp)
        .1
}

/// Asserts that the count of matching `values` is within four standard deviations of `probability`.
#[track_caller]
fn assert_share(values: &[f64], probability: f64, predicate: impl Fn(f64) -> bool) {
    let count = values.iter().filter(|value| predicate(**value)).count() as f64;
    let expected = probability * values.len() as f64;
    assert!(
        (count - expected).abs() <= 4.0 * expected.sqrt(),
        "count {count}, expected {expected}"
    );
}

#[track_caller]
fn assert_distribution(values: &[f64], expected: LogNormal) {
    assert_share(values, 0.5, |value| value > expected.p50());
    assert_share(values, 0.1, |value| {
        value > expected.transform_z_score(1.2816)
    });
    assert_share(values, 0.01, |value| value > expected.p99());
    assert!(get_quantile(values, 1.0) <= 2.0 * expected.p99() + 0.01);
}

#[test]
fn latencies_have_the_profile_percentiles() {
    let profile = build_steady_profile();
    for (latency, expected) in [
        (Latency::Partial, profile.asr.partial_delay_ms),
        (Latency::Final, profile.asr.final_delay_ms),
        (Latency::Inference, profile.turn_detector.inference_ms),
        (Latency::FirstToken, profile.reasoning.first_token_ms),
        (Latency::FirstAudio, profile.tts.first_audio_ms),
    ] {
        assert_distribution(&measure_latencies(latency, profile.clone(), 1), expected);
    }
}

#[test]
fn a_hedge_on_another_worker_repeats_half_of_the_log_variance() {
    let [first, second] = [1, 2].map(|seed| {
        let latencies = measure_latencies(Latency::FirstToken, build_steady_profile(), seed);
        latencies
            .iter()
            .map(|latency_ms| (latency_ms / 100.0).ln())
            .collect::<Vec<_>>()
    });
    let sum_products = |left: &[f64], right: &[f64]| {
        left.iter()
            .zip(right)
            .map(|(left, right)| left * right)
            .sum::<f64>()
    };
    let correlation = sum_products(&first, &second)
        / (sum_products(&first, &first) * sum_products(&second, &second)).sqrt();
    assert!(
        (correlation - 0.5).abs() < 0.03,
        "correlation {correlation}"
    );
}

#[test]
fn stalls_and_missing_finals_have_their_rates_and_are_drawn_per_request() {
    let mut profile = Profile::reference();
    profile.common.slow_spell_duration_s = 0.0;
    let zero = LogNormal::new(0.0, 0.0).unwrap();
    (
        profile.asr.final_delay_ms,
        profile.reasoning.first_token_ms,
        profile.tts.first_audio_ms,
    ) = (zero, zero, zero);
    for (latency, stall_probability, missing_probability) in [
        (Latency::Final, 0.005, 0.001),
        (Latency::FirstToken, 0.01, 0.0),
        (Latency::FirstAudio, 0.005, 0.0),
    ] {
        let [first, second] = [1, 2].map(|seed| measure_latencies(latency, profile.clone(), seed));
        assert_share(&first, missing_probability, f64::is_infinite);
        assert_share(
            &first,
            stall_probability + missing_probability,
            |latency_ms| latency_ms > 0.0,
        );
        let repeat_count = first
            .iter()
            .zip(&second)
            .filter(|(left, right)| left.min(**right) > 0.0)
            .count();
        assert!(
            repeat_count < 10,
            "{latency:?}: {repeat_count} stalls repeated on another worker"
        );
        let stalls: Vec<_> = [first, second]
            .concat()
            .into_iter()
            .filter(|value| value.is_normal())
            .collect();
        assert_distribution(&stalls, profile.common.stall_ms);
    }
}

#[test]
fn slow_spells_triple_latencies_for_their_share_of_the_time() {
    let mut profile = build_constant_profile();
    profile.common = Profile::reference().common;
    let latencies: Vec<_> = (0..8)
        .flat_map(|seed| measure_latencies(Latency::Inference, profile.clone(), seed))
        .collect();
    assert!(
        latencies
            .iter()
            .all(|latency_ms| [20.0, 60.0].contains(&latency_ms.round()))
    );
    let slow_share = latencies
        .iter()
        .filter(|latency_ms| **latency_ms > 30.0)
        .count() as f64
        / latencies.len() as f64;
    assert!(
        (slow_share - 5.0 / 500.0).abs() < 0.0016,
        "slow share {slow_share}"
    );
}
