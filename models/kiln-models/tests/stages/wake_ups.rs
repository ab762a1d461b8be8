//! Events that share a wake-up happen late, never early, and change no slot time.

use std::num::NonZeroU32;

use kiln_protocol::node::Stage;
use kiln_protocol::worker::{Request, ToWorker, response};

use crate::harness::*;

fn list_times(outputs: &[Output]) -> Vec<f64> {
    outputs.iter().map(|output| output.time_ms).collect()
}

/// Returns a worker whose only slot holds a request that was aborted at time 0.
fn start_aborted_request() -> Harness {
    let mut profile = build_constant_profile();
    profile.reasoning.slots_per_worker = NonZeroU32::MIN;
    let mut harness = Harness::new(Stage::Reasoning, profile, 1);
    harness.send_requests([build_reasoning_request(1, "yes")]);
    harness.send_message(ToWorker {
        cancelled_request_ids: vec![1],
        ..Default::default()
    });
    harness
}

#[test]
fn abort_delay_needs_a_wake_up_only_if_a_request_waits() {
    for (arrival_ms, expected_time_ms, expected_count) in [(5, 120.0, 2), (500, 600.0, 1)] {
        let mut harness = start_aborted_request();
        assert_eq!(harness.worker.poll_latest_timeout(), None);
        harness.skip_time(arrival_ms);
        harness.send_requests([build_reasoning_request(2, "yes")]);
        let (outputs, wake_up_count) = harness.run_lazily();
        assert_eq!(list_times(&outputs), [expected_time_ms]);
        assert_eq!(wake_up_count, expected_count);
        assert_eq!(harness.worker.report_load().total_busy_us, 120_000);
    }
}

#[test]
fn draining_worker_wakes_to_release_its_last_slot() {
    let mut harness = start_aborted_request();
    harness.worker.start_draining();
    harness.run_lazily();
    assert!(harness.worker.is_idle());
}

#[test]
fn only_a_partial_in_the_middle_of_speech_lingers() {
    for (silent_frame_count, expected_time_ms) in [(0, 140.0), (1, 40.0)] {
        let mut harness = Harness::new(Stage::Asr, build_constant_profile(), 1);
        harness.send_requests([build_asr_request(1)]);
        let audio = encode_audio(&build_word("kitchen", None), silent_frame_count);
        harness.send_audio(1, 0, &audio, false);
        assert_eq!(list_times(&harness.run_lazily().0), [expected_time_ms]);
    }
}

#[test]
fn slack_merges_later_chunks_which_still_precede_their_playout() {
    for (slack_ms, expected_count) in [(0, 5), (400, 4), (1700, 2)] {
        let mut harness = Harness::new(Stage::Tts, build_constant_profile(), 1);
        harness.send_requests([Request {
            slack_ms: Some(slack_ms),
            ..build_tts_request(1, &"word ".repeat(9), 5, true)
        }]);
        let (outputs, wake_up_count) = harness.run_lazily();
        assert_eq!((outputs[0].time_ms, wake_up_count), (110.0, expected_count));
        let mut playout_ms = f64::from(slack_ms.max(110));
        for output in &outputs {
            let response::Kind::Chunk(chunk) = &output.kind else {
                panic!("unexpected {output:?}")
            };
            assert!(output.time_ms <= playout_ms);
            playout_ms += chunk.audio.len() as f64 / 8.0;
        }
        assert_eq!(harness.worker.report_load().total_busy_us, 1_040_000);
    }
}
