//! A finding that holds at only one bound of an uncertain time is counted apart.

use std::time::Duration;

use kiln_check::ViolationKey::{self, StaleAudio, TalkOvers};
use kiln_check::{Exemption, Transport, WordKind};

use crate::history::*;

/// The offer has 8 words, and the confirmation follows it in `agent_frames`.
const OFFER_FRAME_COUNT: u32 = 8 * WORD_FRAMES;

/// Asserts that `corrupt` causes exactly one finding.
#[track_caller]
fn assert_violation(key: ViolationKey, is_conclusive: bool, corrupt: impl Fn(&mut History)) {
    let mut history = History::new(Transport::Carrier);
    corrupt(&mut history);
    let report = history.build_report();
    let exemption = match key {
        StaleAudio => Exemption::InconclusiveStaleAudio,
        _ => Exemption::InconclusiveTalkOvers,
    };
    assert_eq!(report.violations.counts[&key], u64::from(is_conclusive));
    assert_eq!(report.violations.count_all(), u64::from(is_conclusive));
    assert_eq!(
        report.excused.get_count(exemption),
        u64::from(!is_conclusive)
    );
}

fn set_uncertainty(history: &mut History, frame_index: u32, uncertainty_ms: u64) {
    history.agent_frames[frame_index as usize].uncertainty = Duration::from_millis(uncertainty_ms);
}

fn add_word(history: &mut History, text: &'static str, first_frame: u32) {
    history
        .spoken_words
        .push((text, first_frame, WordKind::Speech));
}

#[test]
fn stale_audio_is_conclusive_if_its_earliest_arrival_is_late() {
    // The last frame of the offer has a timestamp 400 ms after the cancellation.
    for (uncertainty_ms, is_conclusive) in [(0, true), (299, true), (300, false)] {
        assert_violation(StaleAudio, is_conclusive, |history| {
            history.records[3].client_clock_us = history.get_client_clock(159);
            set_uncertainty(history, OFFER_FRAME_COUNT - 2, 1000);
            set_uncertainty(history, OFFER_FRAME_COUNT - 1, uncertainty_ms);
        });
    }
}

#[test]
fn talk_over_is_conclusive_if_it_follows_120_ms_of_speech_at_both_bounds() {
    // The confirmation has a timestamp 200 ms into the caller's word.
    for (arrival_ms, delivery_ms, is_conclusive) in [
        (0, 0, true),
        (80, 0, true),
        (81, 0, false),
        (0, 80, true),
        (0, 81, false),
        (41, 40, false),
    ] {
        assert_violation(TalkOvers, is_conclusive, |history| {
            let first_frame = CONFIRMATION_FRAME - 9;
            add_word(history, "also", first_frame);
            history.delivery_uncertainty = Some((first_frame, Duration::from_millis(delivery_ms)));
            set_uncertainty(history, OFFER_FRAME_COUNT, arrival_ms);
        });
    }
}

#[test]
fn talk_over_is_conclusive_if_it_is_either_in_her_word_or_in_its_protected_pause() {
    // The confirmation has a timestamp 1,020 ms after the start of the caller's word.
    for (uncertainty_ms, is_conclusive) in [(900, true), (901, false)] {
        assert_violation(TalkOvers, is_conclusive, |history| {
            add_word(history, "because", CONFIRMATION_FRAME - 50);
            history.delivery_uncertainty = Some((0, Duration::from_secs(1)));
            set_uncertainty(history, OFFER_FRAME_COUNT, uncertainty_ms);
        });
    }
}

#[test]
fn restart_is_conclusive_if_a_gap_precedes_its_earliest_arrival() {
    // The caller starts with the confirmation, whose frame 30 has a timestamp 220 ms after frame 29.
    for (uncertainty_ms, is_conclusive) in [(139, true), (140, false)] {
        assert_violation(TalkOvers, is_conclusive, |history| {
            add_word(history, "because", CONFIRMATION_FRAME);
            let restart_index = OFFER_FRAME_COUNT + 30;
            for frame in &mut history.agent_frames[restart_index as usize..] {
                frame.arrived_at += Duration::from_millis(200);
            }
            set_uncertainty(history, restart_index, uncertainty_ms);
        });
    }
}

#[test]
fn gateway_stall_does_not_postpone_a_cancellation() {
    // The last frame of the offer arrives 400 ms after the echoed clock.
    for stall_frames in [160..173, 160..174, 165..179] {
        assert_violation(StaleAudio, true, |history| {
            history.records[3].frame_count = 160;
            history.records[3].client_clock_us = history.get_client_clock(159);
            for frame in stall_frames.clone() {
                history.logged_frames[frame as usize].client_clock_us =
                    history.get_client_clock(stall_frames.end);
            }
        });
    }
}
