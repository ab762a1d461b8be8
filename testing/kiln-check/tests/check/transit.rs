//! Audio that was held between the carrier and a gateway is reported apart, and only on evidence.

use std::time::Duration;

use kiln_check::Exemption::{FramesHeldInTransit, FramesInLatePackets, SpeechHeldInTransit};
use kiln_check::ViolationKey::{ActionsUncommitted, FramesLost, StaleAudio, TalkOvers, WordsLost};
use kiln_check::{PacketTransit, Transport, WordKind};
use kiln_protocol::Epoch;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{CloseReason, EpochRaised, LatePacket, LegStarted, LineClosed};

use crate::history::*;
use crate::violations::assert_key_on;

/// The offer has 8 words, and the confirmation follows it in `agent_frames`.
const OFFER_FRAME_COUNT: usize = 8 * WORD_FRAMES as usize;

/// Holds the agent frames at `indexes` until the time of the caller's `release_frame`.
fn hold_frames(history: &mut History, indexes: std::ops::Range<usize>, release_frame: u32) {
    for frame in &mut history.agent_frames[indexes] {
        frame.transit.hold = get_frame_time(release_frame) - frame.arrived_at;
        frame.arrived_at = get_frame_time(release_frame);
    }
}

fn cancel_offer(history: &mut History, frame: u32) {
    history.records[3].frame_count = frame;
    history.records[3].client_clock_us = history.get_client_clock(frame);
}

fn count_unreceived_frames(findings: &kiln_check::Findings) -> u64 {
    (findings.unreceived_frames.values())
        .map(|frames| frames.within_legs + frames.at_leg_ends)
        .sum()
}

#[test]
fn held_audio_is_stale_if_it_left_the_gateway_late() {
    // The offer's last frame leaves at frame 179, and arrives 400 ms later.
    for (cancellation_frame, expected) in [(174, None), (173, Some(StaleAudio))] {
        let report = assert_key_on(Transport::Carrier, expected, |history| {
            history.faults.has_carrier_network = true;
            hold_frames(history, 75..OFFER_FRAME_COUNT, 199);
            cancel_offer(history, cancellation_frame);
        });
        let expected_count = if expected.is_none() { 5 } else { 0 };
        assert_eq!(
            report.excused.get_count(FramesHeldInTransit),
            expected_count
        );
    }
}

#[test]
fn only_one_frame_can_be_held_without_a_network() {
    for (first_index, expected) in [(79, None), (78, Some(StaleAudio))] {
        assert_key_on(Transport::Carrier, expected, |history| {
            hold_frames(history, first_index..OFFER_FRAME_COUNT, 199);
            cancel_offer(history, 179);
        });
    }
}

#[test]
fn late_audio_without_evidence_of_a_hold_is_stale_on_any_network() {
    assert_key_on(Transport::Carrier, Some(StaleAudio), |history| {
        history.faults.has_carrier_network = true;
        history.agent_frames[79].arrived_at = get_frame_time(199);
        cancel_offer(history, 179);
    });
}

#[test]
fn held_start_is_a_talk_over_if_it_left_the_gateway_120_ms_into_speech() {
    for (word_frame, expected) in [(596, None), (595, Some(TalkOvers))] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.faults.has_carrier_network = true;
            (history.spoken_words).push(("also", word_frame, WordKind::Speech));
            history.agent_frames[OFFER_FRAME_COUNT]
                .transit
                .starts_talkspurt = true;
            hold_frames(history, OFFER_FRAME_COUNT..OFFER_FRAME_COUNT + 3, 603);
        });
    }
}

#[test]
fn gap_is_a_restart_only_if_the_gateway_made_it() {
    // Frames 20 to 27 of the confirmation arrive at the end of the caller's word.
    for (restart_index, expected) in [
        (None, None),
        (Some(20), Some(TalkOvers)),
        (Some(26), Some(TalkOvers)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.faults.has_carrier_network = true;
            for first_frame in [CONFIRMATION_FRAME + 10, CONFIRMATION_FRAME + 20] {
                (history.spoken_words).push(("mm-hmm", first_frame, WordKind::Backchannel));
            }
            let indexes = OFFER_FRAME_COUNT + 20..OFFER_FRAME_COUNT + 28;
            hold_frames(history, indexes, CONFIRMATION_FRAME + 28);
            if let Some(index) = restart_index {
                history.agent_frames[OFFER_FRAME_COUNT + index]
                    .transit
                    .starts_talkspurt = true;
            }
        });
    }
}

#[test]
fn start_is_excused_by_its_timestamp_or_by_a_later_and_faster_packet() {
    // The confirmation arrives 200 ms into the caller's word.
    for (has_network, continues_audio, hold_ms, expected) in [
        (true, true, 0, None),
        (false, true, 0, Some(TalkOvers)),
        (true, false, 120, None),
        (true, false, 40, Some(TalkOvers)),
        (false, false, 120, Some(TalkOvers)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.faults.has_carrier_network = has_network;
            (history.spoken_words).push(("also", 591, WordKind::Speech));
            let first = &mut history.agent_frames[OFFER_FRAME_COUNT];
            first.transit.continues_audio = continues_audio;
            first.transit.starts_talkspurt = !continues_audio;
            let hold = (first.arrived_at, Duration::from_millis(hold_ms));
            history.agent_frames[OFFER_FRAME_COUNT + 20]
                .transit
                .first_audio_hold = Some(hold);
        });
    }
}

#[test]
fn late_speech_excuses_a_start_only_if_the_gateway_was_reading_earlier_frames() {
    // The reply starts 200 ms into the caller's word. Until `read_frame`, the gateway reads
    // either nothing or a stream whose delay grows. Its own pause is no delay of the network.
    for (has_network, read_frame, is_reading, sender_gap_ms, expected) in [
        (true, 605, true, 0, None),
        (true, 605, false, 0, Some(TalkOvers)),
        (true, 605, true, 80, None),
        (true, 605, true, 200, Some(TalkOvers)),
        (true, 605, false, 200, Some(TalkOvers)),
        (true, 600, true, 200, Some(TalkOvers)),
        (true, 595, true, 0, Some(TalkOvers)),
        (false, 605, true, 0, Some(TalkOvers)),
    ] {
        let report = assert_key_on(Transport::Carrier, expected, |history| {
            history.faults.has_carrier_network = has_network;
            (history.spoken_words).push(("also", 591, WordKind::Speech));
            for frame in 591..read_frame {
                history.logged_frames[frame as usize].client_clock_us =
                    history.get_client_clock(read_frame);
            }
            for frame in (577..591).filter(|_| is_reading) {
                history.logged_frames[frame as usize].client_clock_us =
                    history.get_client_clock(read_frame.min(2 * frame - 577));
            }
            history.agent_frames[0].transit.sender_gap = Duration::from_secs(1);
            history.agent_frames[OFFER_FRAME_COUNT].transit = PacketTransit {
                sender_gap: Duration::from_millis(sender_gap_ms),
                ..Default::default()
            };
        });
        let expected_count = u64::from(expected.is_none());
        assert_eq!(
            report.excused.get_count(SpeechHeldInTransit),
            expected_count
        );
    }
}

#[test]
fn late_speech_excuses_audio_that_plays_on_only_if_the_gateway_was_reading_earlier_frames() {
    // The caller speaks from frame 613 to 653, and the gateway reads all of that after the reply.
    for (is_reading, expected) in [(true, None), (false, Some(StaleAudio))] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.faults.has_carrier_network = true;
            for first_frame in (613..653).step_by(WORD_FRAMES as usize) {
                (history.spoken_words).push(("also", first_frame, WordKind::Speech));
            }
            history.agent_frames[0].transit.sender_gap = Duration::from_secs(1);
            history.agent_frames[OFFER_FRAME_COUNT + 15]
                .transit
                .sender_gap = Duration::from_millis(100);
            let first_frame = if is_reading { 490 } else { 610 };
            for frame in first_frame..730 {
                history.logged_frames[frame as usize].client_clock_us =
                    history.get_client_clock((frame + 120).min(730));
            }
        });
    }
}

#[test]
fn cancellation_is_timed_by_its_own_leg_although_another_legs_clock_had_the_same_value() {
    // From frame 100, the call is on a gateway whose clock is 1.5 s behind. The offer ends at frame 179.
    for (cancellation_frame, expected) in [(175, None), (170, Some(StaleAudio))] {
        assert_key_on(Transport::Carrier, expected, |history| {
            // Jitter makes the checker keep the clock of one of the last frames of the first leg.
            history.logged_frames[98].client_clock_us += 40_000;
            for frame in &mut history.logged_frames[100..] {
                (frame.leg, frame.sequence) = (1, frame.sequence - 100);
                frame.client_clock_us -= 1_500_000;
            }
            cancel_offer(history, cancellation_frame);
            // The controller's clock value follows a pause of the gateway.
            history.records[3].frame_count -= 3;
            let started = LegStarted {
                leg: 1,
                is_continuous: Some(true),
                ..Default::default()
            };
            history.add_record(100, Kind::LegStarted(started));
            history.records.sort_by_key(|record| record.frame_count);
            for record in history
                .records
                .iter_mut()
                .filter(|record| record.frame_count >= 100)
            {
                record.client_clock_us -= 1_500_000;
            }
        });
    }
}

#[test]
fn late_packet_stands_for_a_frame_only_with_its_audio_a_logged_gap_and_a_network() {
    for (has_network, stored_frame, flags, expected) in [
        (true, 900, CallerFrame::LOST, None),
        (false, 900, CallerFrame::LOST, Some(FramesLost)),
        (true, 901, CallerFrame::LOST, Some(FramesLost)),
        (true, 900, CallerFrame::SUPPRESSED, Some(FramesLost)),
    ] {
        let report = assert_key_on(Transport::Carrier, expected, |history| {
            history.faults.has_carrier_network = has_network;
            history.logged_frames[900].flags = flags;
            let audio = history.sent_frames[stored_frame].unwrap().to_vec().into();
            history.add_record(
                905,
                Kind::LatePacket(LatePacket {
                    source: 0,
                    sequence: 900,
                    audio,
                }),
            );
        });
        let expected_count = u64::from(expected.is_none());
        assert_eq!(
            report.excused.get_count(FramesInLatePackets),
            expected_count
        );
    }
}

#[test]
fn missing_frame_awaits_reconciliation_only_if_flagged_as_the_networks_loss() {
    for (flags, expected_count) in [
        (CallerFrame::LOST, 1),
        (CallerFrame::LOST | CallerFrame::CLIENT_LOSS, 0),
        (CallerFrame::SUPPRESSED, 0),
    ] {
        let mut history = History::new(Transport::Carrier);
        history.logged_frames[900].flags = flags;
        let (findings, _) = history.build_findings();
        assert_eq!(findings.violations.counts[&FramesLost], 1);
        assert_eq!(count_unreceived_frames(&findings), expected_count);
    }
}

#[test]
fn unflagged_loss_awaits_reconciliation_only_at_the_start_or_end_of_a_call_on_a_network() {
    for (has_network, frames, expected_count) in [
        (true, 0..3, 3),
        (true, 997..1000, 3),
        (true, 974..1000, 0),
        (true, 900..903, 0),
        (false, 997..1000, 0),
    ] {
        let mut history = History::new(Transport::Carrier);
        history.faults.has_carrier_network = has_network;
        let closed = LineClosed {
            reason: CloseReason::CallerHungUp.into(),
        };
        history.add_record(FRAME_COUNT, Kind::LineClosed(closed));
        for frame in &mut history.logged_frames[frames.clone()] {
            frame.flags = CallerFrame::SUPPRESSED;
        }
        let (findings, _) = history.build_findings();
        assert_eq!(findings.violations.counts[&FramesLost], frames.len() as u64);
        let unreceived_count = count_unreceived_frames(&findings);
        assert_eq!(unreceived_count, expected_count, "{frames:?}");
    }
}

#[test]
fn known_network_losses_excuse_no_other_frame() {
    for (lost_frame, expected_count) in [(900, 1), (100, 0)] {
        let mut history = History::new(Transport::Carrier);
        history.logged_frames[900].flags = CallerFrame::LOST;
        let audio = history.sent_frames[lost_frame].unwrap();
        history.faults.set_network_losses(&[audio]);
        let (findings, _) = history.build_findings();
        let unreceived_count = count_unreceived_frames(&findings);
        assert_eq!(unreceived_count, expected_count);
    }
}

#[test]
fn frame_that_crosses_a_hang_up_may_be_overtaken_by_500_ms() {
    // One slow frame makes all frames from 950 on appear to cross the hang-up.
    for (has_network, frame, expected) in [
        (true, 975, None),
        (true, 974, Some(FramesLost)),
        (false, 975, Some(FramesLost)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.faults.has_carrier_network = has_network;
            history.logged_frames[999].client_clock_us += 1_000_000;
            history.logged_frames[frame].flags = CallerFrame::LOST;
            let reason = CloseReason::AgentHungUp.into();
            history.add_record(FRAME_COUNT, Kind::LineClosed(LineClosed { reason }));
        });
    }
}

#[test]
fn unreceived_frames_displace_no_example_of_another_loss() {
    let mut history = History::new(Transport::Carrier);
    for frame in history.logged_frames[800..880].iter_mut().step_by(4) {
        frame.flags = CallerFrame::LOST;
    }
    history.logged_frames[900].flags = CallerFrame::SUPPRESSED;
    let (findings, _) = history.build_findings();
    let example = findings.violations.examples.last().unwrap();
    assert_eq!(example.unreceived_at, None);
    let expected_line = "caller frame 900 \"\", written within 0ns: not logged";
    assert!(example.packet_trace.contains(expected_line), "{example:?}");
}

#[test]
fn word_in_late_packets_must_be_asked_for_again() {
    assert_key_on(Transport::Carrier, Some(WordsLost), |history| {
        history.faults.has_carrier_network = true;
        history.prepare_observation = |observation| observation.record_turn_start(APPROVAL_FRAME);
        (history.spoken_words).insert(0, ("not", 5, WordKind::Speech));
        for sequence in 5..5 + WORD_FRAMES {
            history.logged_frames[sequence as usize].flags = CallerFrame::LOST;
            let audio = history.sent_frames[sequence as usize].unwrap();
            let packet = LatePacket {
                source: 0,
                sequence,
                audio: audio.to_vec().into(),
            };
            history.add_record(18, Kind::LatePacket(packet));
        }
        history.records.sort_by_key(|record| record.frame_count);
    });
}

#[test]
fn gap_of_lost_packets_is_a_restart_only_if_the_gateway_made_one_too() {
    // Without a network, only the gateway can have lost the packets.
    for (has_network, starts_talkspurt, expected) in [
        (true, false, None),
        (true, true, Some(TalkOvers)),
        (false, false, Some(TalkOvers)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.faults.has_carrier_network = has_network;
            (history.spoken_words).push(("mm-hmm", CONFIRMATION_FRAME + 50, WordKind::Backchannel));
            let index = OFFER_FRAME_COUNT + 53;
            history.agent_frames.drain(index..index + 5);
            history.packet_loss_index = Some(index);
            history.agent_frames[index].transit.starts_talkspurt = starts_talkspurt;
        });
    }
}

#[test]
fn time_to_silence_counts_from_the_decision_to_stop() {
    let mut history = History::new(Transport::Carrier);
    cancel_offer(&mut history, 190);
    let stop_clock_us = history.get_client_clock(177);
    let Some(Kind::EpochRaised(raised)) = &mut history.records[3].kind else {
        panic!("record 3 cancels the offer");
    };
    raised.stop_clock_us = Some(stop_clock_us);
    let (findings, _) = history.build_findings();
    assert_eq!(
        findings.timings.stops_to_silence,
        [Duration::from_millis(40)]
    );
}

#[test]
fn cancellation_on_a_leg_without_audio_is_not_timed_by_another_legs_clock() {
    // From frame 900, the call is on a gateway that receives nothing, and whose clock is 6 s behind.
    assert_key_on(Transport::Carrier, None, |history| {
        history.lose_frames(900..FRAME_COUNT);
        for frame in &mut history.logged_frames[900..] {
            (frame.leg, frame.sequence) = (1, frame.sequence - 900);
            frame.client_clock_us -= 6_000_000;
        }
        let raised = EpochRaised {
            epoch: Epoch::new(1, 3),
            ..Default::default()
        };
        history.add_record(910, Kind::EpochRaised(raised));
        history.records.last_mut().unwrap().client_clock_us -= 6_000_000;
        history.records.sort_by_key(|record| record.frame_count);
    });
}

#[test]
fn network_may_lose_the_end_of_the_currency_but_not_that_of_the_amount() {
    // "2400" ends at index 40, and "pounds" at 50.
    for (lost_indexes, expected) in [
        (46..50, None),
        (44..50, Some(ActionsUncommitted)),
        (38..40, None),
        (37..40, Some(ActionsUncommitted)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.faults.has_carrier_network = true;
            history.packet_loss_index = Some(lost_indexes.start);
            history.agent_frames.drain(lost_indexes.clone());
        });
    }
}
