//! The content and timing of `reasoning` and `tts` output.

use kiln_audio::FRAME_BYTES;
use kiln_models::script::{ScriptFrame, decode_frame};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{AudioChunk, FailureReason, response};
use kiln_worker::build_failure;

use crate::harness::*;

fn synthesize_clause(text: &str, first_word_index: u32) -> Vec<(f64, AudioChunk)> {
    let mut harness = Harness::new(Stage::Tts, build_constant_profile(), 1);
    harness.send_requests([build_tts_request(1, text, first_word_index, true)]);
    let convert_output = |output: Output| match output.kind {
        response::Kind::Chunk(chunk) => (output.time_ms, chunk),
        other => panic!("unexpected {other:?}"),
    };
    let chunks: Vec<_> = harness
        .run_until_idle()
        .into_iter()
        .map(convert_output)
        .collect();
    assert_eq!(
        harness.worker.report_load().total_busy_us as f64,
        chunks.last().unwrap().0 * 1000.0
    );
    chunks
}

#[test]
fn reasoning_sends_the_first_clause_and_then_the_rest_with_the_plan() {
    let mut harness = Harness::new(Stage::Reasoning, build_constant_profile(), 1);
    harness.send_requests([build_reasoning_request(1, "a b c d e f g h")]);
    let convert_output = |output: Output| match output.kind {
        response::Kind::Words(words) => (output.time_ms.round(), words.text, words.plan.is_some()),
        other => panic!("unexpected {other:?}"),
    };
    let outputs: Vec<_> = harness
        .run_until_idle()
        .into_iter()
        .map(convert_output)
        .collect();
    assert_eq!(
        outputs,
        [
            (138.0, "a b c d e".into(), false),
            (167.0, "f g h".into(), true)
        ]
    );
}

#[test]
fn audio_is_sent_after_its_synthesis_and_before_its_playout() {
    let chunks = synthesize_clause(&"word ".repeat(17), 0);
    let mut audio_ms = 0.0;
    for (time_ms, chunk) in &chunks {
        assert!(
            *time_ms <= 110.0 + 0.71 * audio_ms,
            "chunk at {audio_ms} ms is late: {time_ms}"
        );
        audio_ms += (chunk.audio.len() / FRAME_BYTES * 20) as f64;
        assert!((time_ms - (110.0 + 0.3 * (audio_ms - 100.0))).abs() < 0.001);
        assert_eq!(chunk.is_last, audio_ms == 6000.0);
    }
    assert_eq!(audio_ms, 6000.0, "17 words at 170 words a minute");
}

#[test]
fn clauses_join_into_consecutive_frames() {
    let chunks = [
        synthesize_clause("Your claim is now open,", 0),
        synthesize_clause("thank you.", 5),
    ]
    .concat();
    let audio: Vec<u8> = chunks
        .iter()
        .flat_map(|(_, chunk)| chunk.audio.to_vec())
        .collect();
    let frame_counts: Vec<u32> = chunks
        .iter()
        .flat_map(|(_, chunk)| chunk.word_frame_counts.clone())
        .collect();
    let mut words = Vec::new();
    for (index, frame) in audio.as_chunks().0.iter().enumerate() {
        let ScriptFrame::Agent(frame) = decode_frame(frame) else {
            panic!("frame {index} is not the agent's")
        };
        assert_eq!(
            (
                frame.frame_index as usize,
                frame.term,
                frame.attempt,
                frame.step,
                frame.transcript_hash
            ),
            (index, 1, 1, 2, 77)
        );
        assert_eq!(
            u32::from(frame.frame_count),
            frame_counts[usize::from(frame.word_index)]
        );
        if frame.position == 0 {
            words.push(frame.text.to_string());
        }
    }
    assert_eq!(words.join(" "), "Your claim is now open, thank you.");
}

#[test]
fn an_empty_reply_ends_with_an_empty_chunk() {
    assert_eq!(
        synthesize_clause("", 0),
        [(
            110.0,
            AudioChunk {
                is_last: true,
                ..Default::default()
            }
        )]
    );
}

#[test]
fn tts_refuses_a_short_clause_before_the_end_of_the_reply() {
    let mut harness = Harness::new(Stage::Tts, build_constant_profile(), 1);
    harness.send_requests([build_tts_request(1, "only four words here", 0, false)]);
    assert_eq!(
        harness.run_until_idle()[0].kind,
        build_failure(FailureReason::Error)
    );
}
