//! What `asr` and `turn_detector` read from scripted audio, and when.

use kiln_audio::FRAME_BYTES;
use kiln_models::Profile;
use kiln_models::script::ScriptFrame;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{FailureReason, NoScore, TurnDetectorRequest, request, response};
use kiln_worker::build_failure;

use crate::harness::*;

/// Streams `audio` in real time. Returns the time, text and finality of each transcript.
fn recognize_audio(profile: Profile, seed: u64, audio: &[u8]) -> Vec<(f64, String, bool)> {
    let mut harness = Harness::new(Stage::Asr, profile, seed);
    harness.send_requests([build_asr_request(seed)]);
    for (index, frame) in audio.chunks(FRAME_BYTES).enumerate() {
        harness.advance_time(20);
        harness.send_audio(
            seed,
            100 + index as u32,
            frame,
            (index + 1) * FRAME_BYTES == audio.len(),
        );
    }
    let outputs = harness.run_until_idle();
    assert!(harness.worker.is_idle());
    let convert_output = |output: Output| {
        let response::Kind::Transcript(transcript) = output.kind else {
            panic!("unexpected {output:?}")
        };
        let words: Vec<_> = transcript.words.into_iter().map(|word| word.text).collect();
        (output.time_ms, words.join(" "), transcript.is_final)
    };
    outputs.into_iter().map(convert_output).collect()
}

fn recognize_final_text(audio: &[u8]) -> String {
    recognize_audio(build_constant_profile(), 1, audio)
        .pop()
        .unwrap()
        .1
}

#[test]
fn partials_show_completed_words_and_revise_a_mishearing() {
    let frames = [
        build_word("kitchen", Some("chicken")),
        build_word("flooded", Some("floated")),
    ]
    .concat();
    let expected = [
        (360.0, "chicken", false),
        (520.0, "kitchen", false),
        (680.0, "kitchen floated", false),
        (840.0, "kitchen flooded", false),
        (910.0, "kitchen flooded", true),
    ];
    assert_eq!(
        recognize_audio(build_constant_profile(), 1, &encode_audio(&frames, 10)),
        expected.map(|(time_ms, text, is_final)| (time_ms, text.to_owned(), is_final))
    );
}

#[test]
fn finalizing_early_does_not_shorten_the_context() {
    let transcripts = recognize_audio(
        build_constant_profile(),
        1,
        &encode_audio(&build_word("yes", None), 2),
    );
    assert_eq!(transcripts.last().unwrap().0, 320.0 + 200.0 + 70.0);
}

#[test]
fn a_word_with_over_half_its_frames_missing_is_unknown() {
    for (lost_frames, expected) in [
        (0..8, "five five"),
        (8..24, "five five"),
        (3..12, "<unk> five"),
        (23..32, "five <unk>"),
    ] {
        let mut audio = encode_audio(&build_word("five", None).repeat(2), 10);
        audio.as_chunks_mut().0[lost_frames].fill(kiln_audio::SILENT_FRAME);
        assert_eq!(recognize_final_text(&audio), expected);
    }
}

#[test]
fn filler_frames_inside_a_word_do_not_split_it() {
    for filler_count in 1..100 {
        for position in [1, 8, 15] {
            let mut frames = build_word("five", None).repeat(2);
            frames.splice(position..position, vec![ScriptFrame::Silence; filler_count]);
            assert_eq!(
                recognize_final_text(&encode_audio(&frames, 10)),
                "five five",
                "{filler_count} frames at {position}"
            );
        }
    }
}

#[test]
fn noise_has_no_words() {
    assert_eq!(
        recognize_final_text(&encode_audio(&[ScriptFrame::Noise; 10], 10)),
        ""
    );
}

#[test]
fn misaligned_audio_is_recognized() {
    for shift in [1, 79, 80, 159] {
        let mut audio = encode_audio(&build_word("five", None).repeat(2), 11);
        audio.rotate_right(shift);
        assert_eq!(recognize_final_text(&audio), "five five", "shift {shift}");
    }
}

#[test]
fn transcripts_stay_in_order_under_random_delays() {
    let audio = encode_audio(&build_word("word", Some("ward")).repeat(6), 10);
    for seed in 0..300 {
        let transcripts = recognize_audio(build_steady_profile(), seed, &audio);
        assert!(
            transcripts.is_sorted_by_key(|(_, text, is_final)| (text.len(), *is_final)),
            "{transcripts:?}"
        );
        assert!(transcripts.last().unwrap().2, "{transcripts:?}");
    }
}

#[test]
fn invalid_audio_fails_only_its_stream() {
    let mut harness = Harness::new(Stage::Asr, build_constant_profile(), 1);
    harness.send_requests([1, 2, 3].map(build_asr_request));
    harness.send_audio(1, 0, &[0; 100], false);
    harness.send_audio(2, u32::MAX, &[0; FRAME_BYTES], false);
    let failures: Vec<_> = harness
        .run_until_idle()
        .into_iter()
        .map(|output| (output.request_id, output.kind))
        .collect();
    assert_eq!(
        failures,
        [1, 2].map(|request_id| (request_id, build_failure(FailureReason::Error)))
    );
    assert_eq!(harness.worker.report_load().busy_count, 1);
}

#[test]
fn the_score_needs_a_word_and_its_context() {
    let no_score = response::Kind::NoScore(NoScore {});
    for (frames, silent_frame_count, expected) in [
        (build_word("yes", None), 10, response::Kind::Score(1.0)),
        (build_word("yes", None), 9, no_score.clone()),
        (vec![ScriptFrame::Noise; 10], 10, no_score),
    ] {
        let mut harness = Harness::new(Stage::TurnDetector, build_constant_profile(), 1);
        let audio = encode_audio(&frames, silent_frame_count).into();
        harness.send_requests([build_request(
            1,
            request::Kind::TurnDetector(TurnDetectorRequest { audio }),
        )]);
        let output = harness.run_until_idle().remove(0);
        assert_eq!((output.time_ms, output.kind), (20.0, expected));
    }
}
