//! Tests of [`Stream`] on a backend that transcribes each run of loud samples as one word.

use kiln_protocol::dialogue::AnswerKind;
use kiln_protocol::worker::{AsrRequest, EarlierUtterance, Transcript};
use parking_lot::Mutex;

use super::silero::WINDOW_SAMPLES;
use super::*;

const LOUD_SAMPLE: u8 = 0xA0;

/// Records the length of each pass in frames.
#[derive(Clone, Default)]
struct RunCounter(Arc<Mutex<Vec<usize>>>);

impl Backend for RunCounter {
    type Decoding = String;

    fn detect_speech(&self, _: &Runner, samples: &[f32], detection: &mut Detection) -> Result<()> {
        let windows = samples.chunks_exact(WINDOW_SAMPLES);
        detection.probabilities = windows
            .map(|window| f32::from(window.iter().any(|sample| *sample > 0.0)))
            .collect();
        Ok(())
    }

    fn encode_audio(&self, _: &Runner, samples: &[f32], _: Hints) -> Result<String> {
        self.0.lock().push(samples.len() / FRAME_BYTES);
        Ok("one. ".repeat(
            samples
                .split(|sample| *sample == 0.0)
                .filter(|run| !run.is_empty())
                .count(),
        ))
    }

    fn decode_token(&self, _: &Runner, text: &mut String) -> Result<Option<String>> {
        Ok(Some(text.clone()))
    }

    fn score_text(&self, _: &Runner, text: &str) -> Result<f32> {
        Ok(1.0 / text.split(' ').count() as f32)
    }
}

fn build_audio(
    first_frame: u32,
    loud_count: usize,
    silent_count: usize,
    finalize: bool,
) -> StreamAudio {
    let mut audio = vec![LOUD_SAMPLE; loud_count * FRAME_BYTES];
    audio.resize((loud_count + silent_count) * FRAME_BYTES, ULAW_SILENCE);
    StreamAudio {
        first_frame,
        audio: audio.into(),
        finalize,
        ..Default::default()
    }
}

/// Returns the transcripts of `messages` and the length of each pass.
fn run_stream(messages: impl IntoIterator<Item = StreamAudio>) -> (Vec<Transcript>, Vec<usize>) {
    let backend = RunCounter::default();
    let mut stream = Stream::new(backend.clone(), Default::default());
    let outputs = messages
        .into_iter()
        .flat_map(|audio| stream.run_until_blocked(vec![audio]).unwrap());
    let transcripts = outputs.map(|output| match output {
        response::Kind::Transcript(transcript) => transcript,
        other => panic!("expected a transcript, got {other:?}"),
    });
    (transcripts.collect(), backend.0.lock().clone())
}

#[test]
fn partial_at_a_pause_becomes_the_final_without_another_pass() {
    let (transcripts, pass_lengths) =
        run_stream([build_audio(100, 20, 4, false), build_audio(124, 0, 6, true)]);
    assert_eq!(pass_lengths, [24]);
    let [partial, last] = &transcripts[..] else {
        panic!("{transcripts:?}")
    };
    assert!(!partial.is_final && last.is_final && last.has_speech());
    assert_eq!(partial.words, last.words);
    assert_eq!(
        (last.first_frame, last.words[0].end_frame, last.end_frame),
        (100, 120, 130)
    );
    assert_eq!(last.end_of_turn_score, Some(1.0));
}

#[test]
fn speech_after_a_partial_is_decoded() {
    let (transcripts, pass_lengths) =
        run_stream([build_audio(0, 20, 4, false), build_audio(26, 2, 2, true)]);
    assert_eq!(pass_lengths, [24, 30]);
    assert_eq!(transcripts[1].words.len(), 2);
}

#[test]
fn nothing_is_decoded_in_mid_speech() {
    let messages = (0..4).map(|index| build_audio(index * 48, 48, 0, false));
    assert_eq!(run_stream(messages), (Vec::new(), Vec::new()));
}

#[test]
fn group_of_a_number_is_decoded_after_the_earlier_ones_and_scored_with_them() {
    for (earlier_text, expected_lengths, revised_count) in
        [("one", &[60][..], 0), ("won", &[60, 30], 1)]
    {
        let backend = RunCounter::default();
        let options = AsrRequest {
            expected_answer: Some(AnswerKind::Digits.into()),
            earlier_utterances: vec![EarlierUtterance {
                first_frame: 0,
                audio: build_audio(0, 20, 10, false).audio,
                text: earlier_text.into(),
            }],
            ..Default::default()
        };
        let outputs = Stream::new(backend.clone(), options)
            .run_until_blocked(vec![build_audio(50, 20, 10, true)]);
        let [response::Kind::Transcript(last)] = &outputs.unwrap()[..] else {
            panic!("expected one transcript")
        };
        assert_eq!(*backend.0.lock(), expected_lengths);
        assert_eq!(
            (last.words.len(), last.revised_words.len()),
            (1, revised_count)
        );
        assert_eq!(last.end_of_turn_score, Some(0.5));
    }
}

#[test]
fn final_without_speech_is_decoded_and_has_a_verdict() {
    let (transcripts, pass_lengths) =
        run_stream([build_audio(0, 0, 48, false), build_audio(48, 0, 5, true)]);
    assert_eq!(pass_lengths, [53]);
    assert_eq!(transcripts[0].has_speech, Some(false));
}

#[test]
fn long_utterance_is_split_between_words_and_keeps_each_once() {
    let (transcripts, pass_lengths) =
        run_stream((0..60).map(|index| build_audio(index * 30, 22, 8, index == 59)));
    assert!(
        pass_lengths.iter().all(|length| *length <= 400),
        "{pass_lengths:?}"
    );
    let words = &transcripts.last().unwrap().words;
    assert_eq!(words.len(), 60);
    assert!(words.is_sorted_by_key(|word| word.first_frame));
}

#[test]
fn frame_index_beyond_the_limit_fails_the_stream() {
    let audio = vec![
        build_audio(0, 1, 0, false),
        build_audio(u32::MAX, 1, 0, true),
    ];
    assert!(
        Stream::new(RunCounter::default(), Default::default())
            .run_until_blocked(audio)
            .is_err()
    );
}
