//! Workers whose responses arrive in time but are wrong.

use kiln_check::WordKind;
use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::record::{CloseReason, UtteranceFinalized, record};
use kiln_protocol::worker::response::Kind;
use kiln_protocol::worker::{AudioChunk, Transcript};

use crate::session::{Session, assert_contains};

/// Passes `rewrite` each chunk of the `tts` requests numbered `requests`, with its index in its request.
fn rewrite_chunks(
    session: &mut Session,
    requests: std::ops::Range<u32>,
    mut rewrite: impl FnMut(&mut AudioChunk, u32) + 'static,
) {
    let (mut request_count, mut chunk_index) = (0, 0);
    session.host.rewrite_response = Box::new(move |response| {
        if let Kind::Chunk(chunk) = response {
            chunk_index += 1;
            if !chunk.word_frame_counts.is_empty() {
                (request_count, chunk_index) = (request_count + 1, 0);
            }
            if requests.contains(&(request_count - 1)) {
                rewrite(chunk, chunk_index);
            }
        }
    });
}

pub fn rewrite_transcripts(
    session: &mut Session,
    mut rewrite: impl FnMut(&mut Transcript) + 'static,
) {
    session.host.rewrite_response = Box::new(move |response| {
        if let Kind::Transcript(transcript) = response {
            rewrite(transcript);
        }
    });
}

/// Makes `asr` give no verdict on whether a sound is speech.
pub fn remove_speech_verdicts(session: &mut Session) {
    rewrite_transcripts(session, |transcript| transcript.has_speech = None);
}

pub fn get_last_utterance(session: &Session) -> &UtteranceFinalized {
    let mut utterances = session.iter_records().filter_map(|kind| match kind {
        record::Kind::UtteranceFinalized(utterance) => Some(utterance),
        _ => None,
    });
    utterances.next_back().unwrap()
}

const CHUNK_FAULTS: [fn(&mut AudioChunk, u32); 4] = [
    |chunk, index| chunk.is_last |= index == 0,
    |chunk, index| chunk.audio = chunk.audio.repeat(1 + usize::from(index == 0)).into(),
    |chunk, index| chunk.audio = chunk.audio.repeat(usize::from(index != 1)).into(),
    |chunk, index| chunk.word_frame_counts.extend((index == 0).then_some(0)),
];

#[test]
fn clause_whose_audio_contradicts_its_marks_plays_again_in_full() {
    for (fault_index, fault) in CHUNK_FAULTS.into_iter().enumerate() {
        for request_index in 0..2 {
            let mut session = Session::start_with_open_claim();
            rewrite_chunks(&mut session, request_index..request_index + 1, fault);
            // The safety advice gives the reply a second clause.
            session.say_sentence("my knee is sore");
            let (start, record_count) = (session.get_time(), session.host.records.len());
            session.wait_for_words("Anything else?");
            session.send_silence(4_000);
            assert!(
                session.host.context.metrics.stage_failures > 0,
                "fault {fault_index}"
            );
            for kind in session.iter_records().skip(record_count) {
                if let record::Kind::SegmentStarted(segment) = kind {
                    assert_contains(&session.get_heard_text(start), &segment.text);
                }
            }
        }
    }
}

#[test]
fn call_whose_audio_is_always_invalid_is_transferred_unpaid() {
    for fault in CHUNK_FAULTS {
        let mut session = Session::start_with_open_claim();
        rewrite_chunks(&mut session, 0..u32::MAX, fault);
        session.say_sentence("i would like the payout");
        session.send_silence(7_000);
        session.say_sentence("yes");
        session.wait_until(|session| !session.host.end_requests.is_empty());
        assert_eq!(session.host.end_requests[0].1, CloseReason::PlatformFailure);
        assert!(!session.is_payout_released());
    }
}

#[test]
fn chunks_that_are_not_whole_frames_play_unchanged() {
    let expected = Session::start_with_open_claim().take_turn("the floor is ruined");
    let (mut session, mut pending) = (Session::start_with_open_claim(), Vec::new());
    rewrite_chunks(&mut session, 0..u32::MAX, move |chunk, _| {
        pending.extend_from_slice(&chunk.audio);
        let length = if chunk.is_last {
            pending.len()
        } else {
            pending.len() / 1_024 * 1_024
        };
        chunk.audio = pending.drain(..length).collect();
    });
    assert_eq!(session.take_turn("the floor is ruined"), expected);
    session.finish_call();
}

#[test]
fn objection_in_the_hold_counts_whatever_its_word_times() {
    for (is_zero, is_range_relative) in [(true, false), (false, false), (false, true)] {
        let mut session = Session::start_after_offer();
        session.send_silence(600);
        rewrite_transcripts(&mut session, move |transcript| {
            let offset = transcript.first_frame;
            for word in &mut transcript.words {
                word.first_frame = (word.first_frame - offset) * u32::from(!is_zero);
                word.end_frame = (word.end_frame - offset) * u32::from(!is_zero);
            }
            if is_range_relative {
                (transcript.first_frame, transcript.end_frame) = (0, transcript.end_frame - offset);
            }
        });
        session.approve_payout();
        session.send_silence(2_000);
        session.withdraw_approval();
        session.send_silence(8_000);
        assert_eq!(session.finish_call(), 0);
    }
}

#[test]
fn final_that_covers_part_of_the_sound_is_completed() {
    let mut session = Session::start_after_offer();
    session.send_silence(600);
    rewrite_transcripts(&mut session, |transcript| {
        if transcript.is_final && transcript.words.len() > 1 {
            transcript.words.truncate(1);
            transcript.end_frame = transcript.words[0].end_frame;
        }
    });
    let text = "yes if you make it three thousand";
    session.take_turn(text);
    assert_eq!(session.get_last_turn().input.transcript, text);
    assert_eq!(session.finish_call(), 0);
}

#[test]
fn capitals_and_punctuation_do_not_end_a_number() {
    let mut session = Session::start_after_greeting();
    rewrite_transcripts(&mut session, |transcript| {
        for word in &mut transcript.words {
            word.text = format!(" “{},” …", word.text.to_uppercase());
        }
    });
    session.say_words("four eight two one", 0.99, WordKind::InsideNumber);
    assert!(session.wait_for_agent() >= 4_000);
    assert_eq!(
        session.get_last_turn().input.transcript,
        "four eight two one"
    );
    session.finish_call();
}

#[test]
fn sound_without_words_is_noise_only_on_a_verdict() {
    for has_speech in [None, Some(false), Some(true)] {
        let mut session = Session::start_after_greeting();
        rewrite_transcripts(&mut session, move |transcript| {
            transcript.has_speech = has_speech
        });
        let first_frame = session.host.frames.len() as u32;
        session.send_noise();
        session.send_silence(400);
        let utterance = get_last_utterance(&session);
        assert_eq!(
            utterance.first_frame..utterance.sound_end_frame(),
            first_frame..first_frame + 10
        );
        assert_eq!(utterance.may_be_speech(), has_speech.is_none());
        let texts: Vec<_> = utterance
            .words
            .iter()
            .map(|word| word.text.as_str())
            .collect();
        assert_eq!(texts == [UNKNOWN_WORD], has_speech == Some(true));
    }
}

#[test]
fn recognizer_score_decides_the_wait_only_without_a_detector_score() {
    let measure_wait_ms = |detector_response: Kind, recognizer_score| {
        let mut session = Session::start_with_open_claim();
        session.host.rewrite_response = Box::new(move |response| match response {
            Kind::Transcript(transcript) => transcript.end_of_turn_score = Some(recognizer_score),
            Kind::Score(_) => *response = detector_response.clone(),
            _ => {}
        });
        session.say_sentence("the floor is ruined");
        session.wait_for_words("Anything else?");
        let mut waits = session.iter_records().filter_map(|kind| match kind {
            record::Kind::StepCommitted(step) => step.wait,
            _ => None,
        });
        waits.next_back().unwrap().duration_ms
    };
    assert!(measure_wait_ms(Kind::NoScore(Default::default()), 0.99) < 700);
    assert!(measure_wait_ms(Kind::NoScore(Default::default()), 0.01) > 700);
    assert!(measure_wait_ms(Kind::Score(0.01), 0.99) > 700);
}
