//! Each adapter against the mock.

mod harness;
mod settings;

use std::sync::atomic::Ordering;
use std::time::Duration;

use harness::*;
use kiln_protocol::Timestamp;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::FailureReason;
use kiln_speech_mock::{FaultKind, Settings};
use kiln_worker::{JobEvent, Model};
use serde_json::json;

/// Long enough for Deepgram to finalize a part by itself.
const TEXT: &str = "no please do not pay the 2400 pounds until next monday morning";

fn iter_adapters() -> impl Iterator<Item = Adapter> {
    RECOGNIZERS.into_iter().chain(SYNTHESIZERS)
}

fn start_adapter(adapter: Adapter) -> (MockServer, Harness) {
    let server = MockServer::start(Settings::default());
    let harness = Harness::new(adapter.0, server.build_table(adapter));
    (server, harness)
}

#[test]
fn consecutive_requests_share_one_connection_and_no_words() {
    for adapter in iter_adapters() {
        let (server, mut harness) = start_adapter(adapter);
        for text in [TEXT, "yes", "señora O'Neil said \"no\"", TEXT] {
            assert_eq!(
                harness.run_job(text).get_text().as_deref(),
                Some(text),
                "{adapter:?}"
            );
        }
        assert!(
            server.mock.connection_count.load(Ordering::Relaxed) <= 1,
            "{adapter:?}"
        );
    }
}

#[test]
fn transcripts_have_the_frames_of_the_call() {
    for adapter in RECOGNIZERS {
        let (_server, mut harness) = start_adapter(adapter);
        harness.run_job("earlier words");
        let transcripts = harness.run_job(TEXT).transcripts;
        let last = transcripts.last().unwrap();
        let expected_frames = (FIRST_FRAME, FIRST_FRAME + 12 * WORD_FRAMES + 10);
        assert_eq!((last.first_frame, last.end_frame), expected_frames);
        assert_eq!(
            last.end_of_turn_score.is_some(),
            adapter.2.starts_with("flux")
        );
        if adapter.1 == "deepgram" {
            assert!(transcripts.len() > 3);
            let expected_starts = (0..12).map(|index| FIRST_FRAME + index * WORD_FRAMES);
            assert!(
                last.words
                    .iter()
                    .map(|word| word.first_frame)
                    .eq(expected_starts)
            );
        }
    }
}

#[test]
fn sound_without_words_is_not_declared_noise() {
    for adapter in RECOGNIZERS {
        let (_server, mut harness) = start_adapter(adapter);
        let outcome = harness.run_job("");
        assert_eq!(outcome.get_text().as_deref(), Some(""));
        assert_eq!(outcome.transcripts.last().unwrap().has_speech, None);
    }
}

#[test]
fn word_times_are_exact_or_absent() {
    for adapter in SYNTHESIZERS {
        let (_server, mut harness) = start_adapter(adapter);
        let expected = match adapter.1 {
            "openai" => [3 * WORD_FRAMES, 0, 0],
            _ => [WORD_FRAMES; 3],
        };
        assert_eq!(
            harness.run_job("Pay 2400 pounds").word_frame_counts,
            expected
        );
        assert!(harness.run_job("...").is_complete);
    }
}

#[test]
fn aborted_request_frees_its_slot_and_leaks_nothing_into_the_next() {
    for adapter in iter_adapters() {
        let chunk_interval = Duration::from_millis(5);
        let server = MockServer::start(Settings {
            chunk_interval,
            ..Default::default()
        });
        let mut table = server.build_table(adapter);
        table["max_concurrency"] = 1.into();
        let mut harness = Harness::new(adapter.0, table);
        harness.start_job(TEXT);
        harness.send_speech(TEXT, false);
        if adapter != RECOGNIZERS[2] {
            assert!(matches!(harness.wait_for_event(), JobEvent::Output(..)));
        }
        harness.model.abort_job(Timestamp::ZERO, harness.job_id);
        while let JobEvent::Output(..) = harness.wait_for_event() {}
        assert_eq!(
            harness.run_job("yes").get_text().as_deref(),
            Some("yes"),
            "{adapter:?}"
        );
        assert!(
            server.mock.connection_count.load(Ordering::Relaxed) <= 1,
            "{adapter:?}"
        );
    }
}

#[test]
fn faulty_output_is_never_a_result_and_the_next_request_succeeds() {
    use FaultKind::*;
    for adapter in iter_adapters() {
        let (server, mut harness) = start_adapter(adapter);
        for kind in [Close, Malformed, Truncate] {
            server.add_fault(adapter.0, kind, 1);
            let outcome = harness.run_job(TEXT);
            let expected = (false, Some(FailureReason::Error));
            assert_eq!(
                (outcome.is_complete, outcome.failure),
                expected,
                "{adapter:?} {kind:?}"
            );
            assert_eq!(harness.run_job(TEXT).get_text().as_deref(), Some(TEXT));
        }
    }
}

#[test]
fn stall_ends_at_the_timeout() {
    for adapter in iter_adapters() {
        let server = MockServer::start(Settings::default());
        let mut table = server.build_table(adapter);
        table["timeout_ms"] = 200.into();
        server.add_fault(adapter.0, FaultKind::Stall, 1);
        let outcome = Harness::new(adapter.0, table).run_job(TEXT);
        assert_eq!(
            (outcome.is_complete, outcome.failure),
            (false, Some(FailureReason::Error))
        );
    }
}

#[test]
fn rate_limit_lowers_the_slots_until_a_probe_succeeds() {
    for adapter in iter_adapters() {
        let (server, mut harness) = start_adapter(adapter);
        server.add_fault(adapter.0, FaultKind::RateLimit, u32::MAX);
        assert_eq!(
            harness.run_job(TEXT).failure,
            Some(FailureReason::QueueFull),
            "{adapter:?}"
        );
        assert_eq!(harness.model.slot_count(), 0);
        server.mock.faults.lock().clear();
        while harness.model.slot_count() == 0 {
            harness.wait_for_wake_up();
        }
        assert_eq!(harness.run_job(TEXT).get_text().as_deref(), Some(TEXT));
    }
}

#[test]
fn fallback_of_another_protocol_completes_the_request_in_its_own_voice() {
    for (first, second, kind) in [
        (RECOGNIZERS[0], RECOGNIZERS[2], FaultKind::Close),
        (RECOGNIZERS[2], RECOGNIZERS[1], FaultKind::Malformed),
        (SYNTHESIZERS[0], SYNTHESIZERS[1], FaultKind::RateLimit),
    ] {
        let [server, fallback] = [(); 2].map(|()| MockServer::start(Settings::default()));
        server.add_fault(first.0, kind, u32::MAX);
        let mut table = server.build_table(first);
        table["fallback"] = json!([fallback.build_table(second)]);
        let mut harness = Harness::new(first.0, table);
        harness.speech.voice = Some("brian".into());
        assert_eq!(harness.run_job(TEXT).get_text().as_deref(), Some(TEXT));
        assert!(!fallback.get_last_input().contains("brian"));
    }
}

#[test]
fn language_and_voice_of_the_agent_reach_the_server() {
    for adapter in iter_adapters() {
        let (server, mut harness) = start_adapter(adapter);
        harness.run_job("hello");
        harness.speech.language = Some("es-MX".into());
        harness.speech.voice = Some("lucía/2?".into());
        assert!(harness.run_job("hola").is_complete);
        let input = server.get_last_input();
        assert_eq!(
            input.contains(":\"es"),
            adapter != SYNTHESIZERS[2],
            "{input}"
        );
        assert_eq!(
            input.contains("\"lucía/2?\""),
            adapter.0 == Stage::Tts,
            "{input}"
        );
    }
}

#[test]
fn unknown_voice_of_one_agent_suspends_nothing() {
    for adapter in SYNTHESIZERS {
        let (_server, mut harness) = start_adapter(adapter);
        harness.speech.voice = Some("unknown".into());
        for _ in 0..5 {
            assert_eq!(harness.run_job("hello").failure, Some(FailureReason::Error));
            assert!(harness.model.slot_count() > 0, "{adapter:?}");
        }
    }
}
