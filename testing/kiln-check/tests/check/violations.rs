//! Corruptions for every violation key, with the boundary at which each definition applies.

use std::time::Duration;

use kiln_check::GatewayFaultKind::*;
use kiln_check::ViolationKey::{self, *};
use kiln_check::{CallObservation, Exemption, PayoutCounts, Report, Transport, WordKind};
use kiln_claims::api::LedgerEvent;
use kiln_protocol::dialogue::ActionStatus;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{
    CloseReason, EpochRaised, LateFrames, LateTranscript, LineClosed, OwnerChanged, Record,
    SegmentStarted, TermStarted, Word,
};
use kiln_protocol::{CallId, Epoch, hash_transcript};
use zerocopy::IntoBytes;

use crate::history::*;

#[track_caller]
pub fn assert_key_on(
    transport: Transport,
    expected: Option<ViolationKey>,
    corrupt: impl Fn(&mut History),
) -> Report {
    let mut history = History::new(transport);
    corrupt(&mut history);
    let report = history.build_report();
    let keys: Vec<_> = report
        .violations
        .counts
        .iter()
        .filter(|(_, count)| **count > 0)
        .map(|(key, _)| *key)
        .collect();
    assert_eq!(
        keys,
        Vec::from_iter(expected),
        "{transport:?}: {:#?}",
        report.violations.examples
    );
    report
}

/// Asserts that `corrupt` causes violations of the `expected` key and no other, on both transports.
#[track_caller]
fn assert_key(
    expected: impl Into<Option<ViolationKey>> + Copy,
    corrupt: impl Fn(&mut History),
) -> Report {
    assert_key_on(Transport::Carrier, expected.into(), &corrupt);
    assert_key_on(Transport::Ingest, expected.into(), &corrupt)
}

fn remove_confirmation(history: &mut History) {
    history.agent_frames.retain(|frame| frame.content.turn != 2);
}

#[test]
fn good_history_has_no_violation() {
    let Report {
        checked, payouts, ..
    } = assert_key(None, |_| {});
    assert_eq!(
        (
            checked.caller_frames,
            checked.agent_frames,
            checked.cancellations,
            checked.payouts
        ),
        (1000, 190, 2, 1)
    );
    assert_eq!(
        payouts,
        PayoutCounts {
            approved: 1,
            paid: 1,
            ..Default::default()
        }
    );
    assert_eq!(FramesLost.to_string(), "frames_lost");
}

#[test]
fn detects_frames_lost() {
    assert_key(FramesLost, |history| {
        history.logged_frames[900].audio[159] ^= 1
    });
    assert_key(FramesLost, |history| {
        history.logged_frames[900].flags = CallerFrame::LOST
    });
    assert_key(FramesLost, |history| history.logged_frames.swap(900, 901));
    assert_key(FramesLost, |history| {
        history
            .logged_frames
            .insert(900, history.logged_frames[900])
    });
    assert_key(FramesLost, |history| history.logged_frames.truncate(999));
    assert_key_on(Transport::Ingest, None, |history| {
        history.logged_frames.truncate(999);
        history.acknowledged_count = 999;
    });
    assert_key(None, |history| {
        history.sent_frames[900] = None;
        history.logged_frames[900].flags = CallerFrame::LOST;
    });
}

#[test]
fn gateway_gap_is_exempt_only_if_logged_and_caused_by_a_fault() {
    for (fault_frame, leg, expected) in [
        (805, 1, None),
        (805, 0, Some(FramesLost)),
        (840, 1, Some(FramesLost)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.add_gateway_fault(0, fault_frame..900, Kill);
            add_gap_before_leg(history, leg);
        });
    }
}

/// Removes the frames 800..850 from the log, and assigns the later ones to `leg`.
pub fn add_gap_before_leg(history: &mut History, leg: u16) {
    history.logged_frames.drain(800..850);
    for (index, frame) in (0..).zip(&mut history.logged_frames[800..]) {
        (frame.leg, frame.sequence) = (leg, if leg == 0 { 800 + index } else { index });
    }
}

#[test]
fn gateway_fault_exempts_only_the_frames_sent_to_that_gateway() {
    for (faulty_indexes, change_frame, expected_lost_count) in [
        (&[0][..], 850, 0),
        (&[1], 850, 50),
        (&[0], 847, 3),
        (&[0, 1], 847, 0),
    ] {
        let mut history = History::new(Transport::Carrier);
        for index in faulty_indexes {
            history.add_gateway_fault(*index, 800..900, Kill);
        }
        history.gateway_change_frame = Some(change_frame);
        add_gap_before_leg(&mut history, 1);
        let counts = history.build_report().violations.counts;
        assert_eq!(
            counts[&FramesLost], expected_lost_count,
            "{faulty_indexes:?}"
        );
    }
}

#[test]
fn stale_audio_is_exempt_only_if_the_faulty_gateway_played_it() {
    for (faulty_index, expected) in [(0, None), (1, Some(StaleAudio))] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.add_gateway_fault(faulty_index, 179..190, Pause);
            // The offer's last frame arrives 200 ms after the cancellation.
            history.agent_frames[79].arrived_at = get_frame_time(189);
            history.records[3].frame_count = 179;
            history.records[3].client_clock_us = history.get_client_clock(179);
            close_line(history, FRAME_COUNT, CloseReason::Lost);
        });
    }
}

fn close_line(history: &mut History, frame: u32, reason: CloseReason) {
    let client_clock_us = history.get_client_clock(frame);
    let record = history.records.last_mut().unwrap();
    record.client_clock_us = client_clock_us;
    record.kind = Some(Kind::LineClosed(LineClosed {
        reason: reason.into(),
    }));
}

#[test]
fn gateway_fault_exempts_nothing_in_a_call_that_kept_its_gateway() {
    let add_fault = |history: &mut History| history.add_gateway_fault(0, 800..1000, Kill);
    assert_key_on(Transport::Carrier, Some(FramesLost), |history| {
        add_fault(history);
        history.logged_frames[900].flags = CallerFrame::LOST;
    });
    for (reason, expected) in [
        (CloseReason::CallerHungUp, Some(FramesLost)),
        (CloseReason::Lost, None),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            add_fault(history);
            history.logged_frames.truncate(900);
            close_line(history, 1000, reason);
        });
    }
}

#[test]
fn gap_before_a_last_leg_without_audio_is_exempt_only_in_a_fault() {
    for (fault_frame, expected) in [(900, None), (990, Some(FramesLost))] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.add_gateway_fault(0, fault_frame..1000, Kill);
            history.logged_frames.truncate(905);
            for (index, frame) in (0..).zip(&mut history.logged_frames[900..]) {
                (frame.leg, frame.sequence, frame.flags) = (1, index, CallerFrame::SUPPRESSED);
            }
            close_line(history, 1000, CloseReason::CallerHungUp);
        });
    }
}

#[test]
fn only_frames_that_cross_the_agents_hang_up_are_exempt() {
    for (reason, close_frame, uplink_delay_us, expected) in [
        (CloseReason::AgentHungUp, 980, 0, None),
        (CloseReason::AgentHungUp, 982, 0, Some(FramesLost)),
        (CloseReason::AgentHungUp, 990, 200_000, None),
        (CloseReason::CallerHungUp, 980, 0, Some(FramesLost)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.logged_frames.truncate(980);
            history.logged_frames[979].client_clock_us += uplink_delay_us;
            close_line(history, close_frame, reason);
        });
    }
}

#[test]
fn frames_left_in_the_send_queue_need_not_be_logged() {
    for (logged_count, unconfirmed_count, expected) in [
        (990, 30, None),
        (990, 10, None),
        (990, 9, Some(FramesLost)),
        (989, 30, Some(FramesLost)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.logged_frames.truncate(logged_count);
            history.unconfirmed_count = unconfirmed_count;
        });
    }
}

#[test]
fn committed_word_matches_the_spoken_word_that_it_overlaps_most() {
    assert_key(None, |history| {
        history.spoken_words.push(("the", 10, WordKind::Speech));
        for index in 10..18 {
            history.sent_frames[index] = None;
            history.logged_frames[index].flags = CallerFrame::LOST;
        }
        history.get_step(1).words[0].first_frame = 18;
    });
}

#[test]
fn takeover_is_timed_from_the_resume_that_it_echoes() {
    // The log stalled at frame 120, and the offer plays until frame 179.
    for (clock_frame, expected) in [(119, None), (150, Some(StaleAudio)), (175, None)] {
        assert_key(expected, |history| {
            remove_confirmation(history);
            let record = Record {
                frame_count: 120,
                client_clock_us: history.get_client_clock(clock_frame),
                kind: Some(Kind::TermStarted(TermStarted {
                    term: 2,
                    ..Default::default()
                })),
                ..Default::default()
            };
            history.records[3] = record;
        });
    }
}

#[test]
fn stale_audio_counts_although_it_passed_the_fence_in_time() {
    // The last frame of the offer arrives 400 ms after the cancellation.
    for delay_ms in [280, 340] {
        assert_key(StaleAudio, |history| {
            history.downlink_delay = Duration::from_millis(delay_ms);
            history.records[3].frame_count = 159;
            history.records[3].client_clock_us = history.get_client_clock(159);
        });
    }
}

#[test]
fn talk_over_counts_although_it_passed_the_fence_in_time() {
    // The reply arrives 200 ms into the caller's word.
    for delay_ms in [80, 100] {
        assert_key(TalkOvers, |history| {
            history.downlink_delay = Duration::from_millis(delay_ms);
            (history.spoken_words).push(("also", CONFIRMATION_FRAME - 9, WordKind::Speech));
        });
    }
}

#[test]
fn approval_counts_although_its_turn_is_unfinished() {
    for (first_frame, unfinished) in [
        (FRAME_COUNT - WORD_FRAMES, 0),
        (FRAME_COUNT - WORD_FRAMES + 1, 1),
    ] {
        let report = assert_key(None, |history| {
            remove_confirmation(history);
            history.records.truncate(3);
            history.ledger.pop();
            history.approval_frame = Some(first_frame);
        });
        let expected = PayoutCounts {
            approved: 1,
            unfinished,
            ..Default::default()
        };
        assert_eq!(report.payouts, expected);
    }
}

#[test]
fn detects_words_lost() {
    assert_key(WordsLost, |history| history.get_step(1).words.swap(0, 1));
    assert_key(WordsLost, |history| {
        history.get_step(1).words[1].text = "<unk>".into()
    });
    assert_key(WordsLost, |history| {
        let word = history.get_step(1).words[2].clone();
        history.get_step(2).words.insert(0, word);
    });
    assert_key(None, |history| {
        history
            .spoken_words
            .push(("mm-hmm", 200, WordKind::Backchannel))
    });
    assert_key(None, |history| {
        history.spoken_words.push(("open", 900, WordKind::Speech))
    });
    for (lost_count, expected) in [(5, Some(WordsLost)), (6, None)] {
        assert_key(expected, |history| {
            history
                .spoken_words
                .push(("kitchen", 200, WordKind::Speech));
            for index in 200..200 + lost_count {
                (
                    history.sent_frames[index],
                    history.logged_frames[index].flags,
                ) = (None, CallerFrame::LOST);
            }
        });
    }
}

#[test]
fn detects_lost_invented_repeated_and_reordered_key_presses() {
    let (four, hash) = ((b'4', 5), (b'#', 10));
    for (pressed, committed, transcript_prefix, expected) in [
        (&[four, hash][..], &[four, hash][..], "4 # ", None),
        // The turn that is open at the end of the call.
        (&[(b'4', 900)], &[], "", None),
        (&[four, hash], &[four], "4 ", Some(WordsLost)),
        (&[], &[four], "4 ", Some(WordsLost)),
        (&[four], &[(b'5', 5)], "5 ", Some(WordsLost)),
        (&[four], &[four, four], "4 4 ", Some(WordsLost)),
        (&[four, hash], &[hash, four], "# 4 ", Some(WordsLost)),
        (&[four, hash], &[four, hash], "4 ", Some(WordsLost)),
    ] {
        assert_key(expected, |history| {
            history.key_presses = pressed.to_vec();
            let step = history.get_step(1);
            let words = committed.iter().map(|&(key, first_frame)| Word {
                text: char::from(key).into(),
                first_frame,
                end_frame: first_frame + 1,
            });
            step.words.splice(0..0, words);
            step.input.transcript.insert_str(0, transcript_prefix);
            let transcript_hash = hash_transcript(&step.input.transcript).into();
            for frame in &mut history.agent_frames[..80] {
                frame.content.transcript_hash = transcript_hash;
            }
        });
    }
}

#[test]
fn detects_stale_audio() {
    let last_offer_frame = OFFER_FRAME + 8 * WORD_FRAMES - 1;
    for (stale_frame_count, expected) in [(5, None), (6, Some(StaleAudio))] {
        assert_key(expected, |history| {
            let client_clock_us = history.get_client_clock(last_offer_frame - stale_frame_count);
            let cancellation = history
                .records
                .iter_mut()
                .rfind(|record| matches!(record.kind, Some(Kind::EpochRaised(_))));
            cancellation.unwrap().client_clock_us = client_clock_us;
        });
    }
}

#[test]
fn detects_audio_disorder() {
    assert_key(AudioDisorder, |history| history.agent_frames.swap(3, 4));
    for hole in [0..1, 4..5, 9..10, 70..71] {
        assert_key(AudioDisorder, |history| {
            drop(history.agent_frames.drain(hole.clone()))
        });
    }
    // A whole word.
    assert_key(AudioDisorder, |history| {
        drop(history.agent_frames.drain(60..70))
    });
    assert_key(AudioDisorder, |history| {
        history.agent_frames.insert(
            5,
            AgentFrame {
                ..history.agent_frames[5]
            },
        )
    });
    assert_key(AudioDisorder, |history| {
        for frame in history
            .agent_frames
            .iter_mut()
            .filter(|frame| frame.content.turn == 1)
        {
            (frame.content.attempt, frame.envelope.0.attempt) = (3, 3);
        }
    });
}

#[test]
fn packet_loss_explains_a_hole_but_not_a_repeat() {
    assert_key_on(Transport::Carrier, None, |history| {
        history.agent_frames.remove(5);
        history.packet_loss_index = Some(5);
    });
    assert_key_on(Transport::Carrier, Some(AudioDisorder), |history| {
        let repeated_frame = AgentFrame {
            ..history.agent_frames[4]
        };
        history.agent_frames.insert(5, repeated_frame);
        history.packet_loss_index = Some(5);
    });
}

#[test]
fn amount_is_heard_unless_the_network_loses_its_last_60_ms_or_over_half_of_it() {
    let amount_index = 3 * WORD_FRAMES as usize;
    for (lost_frames, expected) in [
        (8..10, None),
        (7..10, Some(ActionsUncommitted)),
        (5..10, Some(ActionsUncommitted)),
        (0..5, None),
        (2..7, None),
        (5..15, Some(ActionsUncommitted)),
        (4..10, Some(ActionsUncommitted)),
        (0..6, Some(ActionsUncommitted)),
        (2..8, Some(ActionsUncommitted)),
        (0..10, Some(ActionsUncommitted)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            let indexes = amount_index + lost_frames.start..amount_index + lost_frames.end;
            history.packet_loss_index = Some(indexes.start);
            history.agent_frames.drain(indexes);
        });
    }
}

#[test]
fn detects_wrong_replies() {
    assert_key(WrongReplies, |history| {
        history
            .agent_frames
            .iter_mut()
            .for_each(|frame| frame.content.transcript_hash ^= 1)
    });
    assert_key(WrongReplies, |history| {
        history
            .agent_frames
            .iter_mut()
            .for_each(|frame| frame.content.step = 1)
    });
    assert_key(WrongReplies, |history| {
        history.get_step(1).reply = "Our offer is 900 pounds.".into()
    });
    assert_key(WrongReplies, |history| {
        let LedgerEvent::Applied(response) = &mut history.ledger[1].event else {
            unreachable!()
        };
        response.body = response.body.replace("\"reference\":7", "\"reference\":8");
    });
}

#[test]
fn detects_talk_over_during_speech() {
    for (frame_count, expected) in [(5, None), (6, Some(TalkOvers))] {
        assert_key(expected, |history| {
            history.spoken_words.push((
                "also",
                CONFIRMATION_FRAME + 1 - frame_count,
                WordKind::Speech,
            ))
        });
    }
}

#[test]
fn detects_talk_over_in_a_protected_pause() {
    for (text, kind, pause_frames, expected) in [
        ("because", WordKind::Speech, 199, Some(TalkOvers)),
        ("because", WordKind::Speech, 200, None),
        ("four", WordKind::InsideNumber, 30, Some(TalkOvers)),
        ("four", WordKind::Speech, 30, None),
    ] {
        assert_key(expected, |history| {
            history.spoken_words.push((
                text,
                CONFIRMATION_FRAME + 1 - pause_frames - WORD_FRAMES,
                kind,
            ))
        });
    }
}

#[test]
fn committed_word_protects_its_pause_despite_a_lost_frame() {
    assert_key(TalkOvers, |history| {
        let (_, first_frame, kind) = &mut history.spoken_words[2];
        *kind = WordKind::InsideNumber;
        let index = *first_frame as usize + 1;
        history.sent_frames[index] = None;
        history.logged_frames[index].flags = CallerFrame::LOST;
    });
}

#[test]
fn detects_a_release_before_the_end_of_the_hold() {
    for (hold_frame_count, expected) in [(149, Some(ActionsUncommitted)), (150, None)] {
        assert_key(expected, |history| {
            let release = history
                .records
                .iter_mut()
                .find(|record| matches!(record.kind, Some(Kind::ActionReleased(_))));
            release.unwrap().frame_count = APPROVAL_FRAME + WORD_FRAMES + hold_frame_count;
        });
    }
}

#[test]
fn detects_actions_uncommitted() {
    assert_key(ActionsUncommitted, |history| {
        history.ledger[0].request.body.push(' ')
    });
    assert_key(ActionsUncommitted, |history| {
        let mut entry = history.ledger[0].clone();
        (entry.request.call_id, entry.event) = (
            CallId::new(1_800_000_000_001, 0, 2).to_string(),
            LedgerEvent::Started,
        );
        history.ledger.push(entry);
    });
    assert_key(ActionsUncommitted, |history| {
        history
            .records
            .retain(|record| !matches!(record.kind, Some(Kind::ActionReleased(_))))
    });
    assert_key(ActionsUncommitted, |history| history.approval_frame = None);
    // The offer stops one frame before the end of "pounds".
    assert_key(ActionsUncommitted, |history| {
        drop(history.agent_frames.drain(49..80))
    });
}

#[test]
fn request_without_a_caller_number_must_belong_to_a_call() {
    let add_request = |history: &mut History, call_id: Option<String>| {
        let mut entry = history.ledger[0].clone();
        (entry.caller_number, entry.event) = (String::new(), LedgerEvent::Started);
        entry.request.call_id = call_id.unwrap_or(entry.request.call_id);
        history.ledger.push(entry);
    };
    assert_key(None, |history| add_request(history, None));
    let unknown_call_id = CallId::new(1_800_000_000_009, 0, 2);
    for call_id in [
        String::new(),
        unknown_call_id.to_string(),
        OTHER_CALL_ID.to_string(),
    ] {
        let report = assert_key(ActionsUncommitted, |history| {
            add_request(history, Some(call_id.clone()))
        });
        assert_eq!(report.violations.count_all(), 1);
    }
}

#[test]
fn detects_an_offer_paid_again_by_a_call_of_another_shard() {
    let mut history = History::new(Transport::Ingest);
    let mut entry = history.ledger[1].clone();
    (entry.request.call_id, entry.request.idempotency_key) =
        (OTHER_CALL_ID.to_string(), "other".into());
    history.ledger.push(entry);
    assert_eq!(
        history.build_report().violations.counts[&ActionsDuplicated],
        1
    );
}

#[test]
fn withdrawal_is_a_violation_only_within_the_hold() {
    let hold_end_frame = APPROVAL_FRAME + WORD_FRAMES + 150;
    assert_key(ActionsUncommitted, |history| {
        history.withdrawal_frame = Some(hold_end_frame - 1)
    });
    let report = assert_key(None, |history| {
        history.withdrawal_frame = Some(hold_end_frame)
    });
    assert_eq!(
        report.payouts,
        PayoutCounts {
            withdrawn_late: 1,
            ..Default::default()
        }
    );
}

#[test]
fn detects_actions_duplicated() {
    assert_key(ActionsDuplicated, |history| {
        history.ledger.push(history.ledger[0].clone())
    });
    // An earlier call of the same caller paid the offer under another key.
    assert_key(ActionsDuplicated, |history| {
        let mut entry = history.ledger[1].clone();
        (entry.request.call_id, entry.request.idempotency_key) =
            (CallId::new(1, 0, 0).to_string(), "other".into());
        history.ledger.insert(0, entry);
    });
}

#[test]
fn rejected_lookup_needs_a_ledger_entry_unless_it_timed_out() {
    for (error, expected) in [
        ("the claims system did not answer", None),
        ("no such claim", Some(ActionsMissing)),
    ] {
        let mut history = History::new(Transport::Ingest);
        history.ledger[0].event = LedgerEvent::Rejected(503);
        let result = history
            .records
            .iter_mut()
            .find_map(|record| match &mut record.kind {
                Some(Kind::ActionFinished(result)) => Some(result),
                _ => None,
            })
            .unwrap();
        result.set_status(ActionStatus::Rejected);
        result.body = serde_json::json!({ "error": error }).to_string();
        let report = history.build_report();
        let is_missing = report.violations.counts.get(&ActionsMissing) > Some(&0);
        assert_eq!(is_missing.then_some(ActionsMissing), expected);
        let timeout_count = report.excused.get_count(Exemption::LookupsTimedOut);
        assert_eq!(timeout_count, u64::from(expected.is_none()));
    }
}

#[test]
fn detects_actions_missing() {
    let remove_outcome = |history: &mut History| {
        remove_confirmation(history);
        history.ledger[1].event = LedgerEvent::Rejected(503);
        history.records.remove(history.records.len() - 2);
    };
    assert_key(ActionsMissing, remove_outcome);
    assert_key(ActionsMissing, |history| {
        remove_confirmation(history);
        history.ledger.pop();
    });
    let report = assert_key(None, |history| {
        remove_outcome(history);
        history.records.pop();
    });
    assert_eq!(
        report.payouts,
        PayoutCounts {
            approved: 1,
            retrying: 1,
            ..Default::default()
        }
    );
}

#[test]
fn payout_needs_an_approval_that_committed_before_the_hang_up() {
    for (record_index, expected) in [(4, Some(ActionsUncommitted)), (5, None)] {
        assert_key(expected, |history| {
            close_line(history, FRAME_COUNT, CloseReason::CallerHungUp);
            history.records[record_index..].rotate_right(1);
        });
    }
}

#[test]
fn withdrawal_that_the_line_lost_is_not_excused() {
    let lose_withdrawal = |history: &mut History| {
        history.withdrawal_frame = Some(400);
        history.spoken_words.push(("no", 400, WordKind::Speech));
        history.lose_frames(400..400 + WORD_FRAMES);
    };
    assert_key(ActionsUncommitted, lose_withdrawal);
    assert_key(ActionsUncommitted, |history| {
        lose_withdrawal(history);
        history.approval_frame = Some(320);
        history.key_presses.push((b'1', 320));
    });
}

#[test]
fn approval_counts_although_the_run_ends_in_its_hold() {
    let Report { payouts, .. } = assert_key(None, |history| {
        remove_confirmation(history);
        history.records.truncate(3);
        history.ledger.pop();
        history.approval_frame = Some(900);
        history.prepare_observation = CallObservation::record_run_end;
    });
    assert_eq!((payouts.approved, payouts.paid), (1, 0));
}

#[test]
fn one_loss_is_not_paid_under_two_offers() {
    assert_key(ActionsDuplicated, |history| {
        let text = serde_json::to_string(&history.ledger[1]).unwrap();
        history.ledger.insert(
            0,
            serde_json::from_str(&text.replace("offer-1", "offer-0")).unwrap(),
        );
        history.ledger[0].request.call_id = CallId::new(1, 0, 0).to_string();
        history.prepare_observation = CallObservation::record_single_loss;
    });
}

#[test]
fn only_the_last_turn_may_stay_uncommitted() {
    assert_key(WordsLost, |history| {
        history.spoken_words.push(("first", 800, WordKind::Speech));
        history.prepare_observation = |observation| observation.record_turn_start(900);
    });
}

#[test]
fn audio_that_ignores_a_barge_in_is_stale_without_a_logged_cancellation() {
    assert_key(StaleAudio, |history| {
        for index in 1..5 {
            history.spoken_words.push((
                "stop",
                CONFIRMATION_FRAME + index * WORD_FRAMES + 2,
                WordKind::Speech,
            ));
        }
    });
}

#[test]
fn killed_gateway_excuses_no_frame_that_a_healthy_one_got_too() {
    assert_key_on(Transport::Carrier, Some(FramesLost), |history| {
        history.add_gateway_fault(0, 805..900, Kill);
        add_gap_before_leg(history, 1);
        history.prepare_observation =
            |observation| observation.record_redundant_gateway(Some(get_gateway_address(1)));
    });
}

#[test]
fn late_frames_need_their_position_and_a_transcript() {
    for (position, text, expected) in [
        (800, "late", None),
        (700, "late", Some(FramesLost)),
        (800, "<unk>", Some(WordsLost)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            let frames = history.logged_frames[800..850].as_bytes().to_vec().into();
            history.add_record(
                950,
                Kind::LateFrames(LateFrames {
                    source: 0,
                    position,
                    frames,
                }),
            );
            let words = vec![Word {
                text: text.into(),
                first_frame: 810,
                end_frame: 820,
            }];
            history.add_record(
                950,
                Kind::LateTranscript(LateTranscript {
                    position,
                    words,
                    ..Default::default()
                }),
            );
            add_gap_before_leg(history, 1);
            history.spoken_words.push(("late", 810, WordKind::Speech));
            history.prepare_observation = |observation| observation.record_turn_start(900);
        });
    }
}

#[test]
fn short_pause_or_partition_excuses_no_lost_frame() {
    for (kind, frame_count, expected) in [
        (Pause, 3000, Some(FramesLost)),
        (Pause, 3001, None),
        (Partition, 3000, Some(FramesLost)),
        (Partition, 3001, None),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.add_gateway_fault(0, 800..800 + frame_count, kind);
            add_gap_before_leg(history, 1);
        });
    }
}

#[test]
fn undelivered_frames_must_be_a_logged_gap() {
    for (flags, expected) in [
        (CallerFrame::LOST, None),
        (CallerFrame::SUPPRESSED, Some(FramesLost)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.lose_frames(800..803);
            history.logged_frames[800..803]
                .iter_mut()
                .for_each(|frame| frame.flags = flags);
        });
    }
}

#[test]
fn hang_up_does_not_complete_a_hold() {
    assert_key(ActionsUncommitted, |history| {
        close_line(history, FRAME_COUNT, CloseReason::CallerHungUp);
        history.records[5..].rotate_right(1);
        history.records[6].frame_count = FRAME_COUNT;
        history.approval_frame = Some(FRAME_COUNT - 100);
    });
}

#[test]
fn lost_key_does_not_take_the_match_of_an_equal_key() {
    assert_key(None, |history| {
        history.key_presses = vec![(b'5', 4), (b'5', 10)];
        history.lose_frames(2..8);
        let step = history.get_step(1);
        step.words.insert(
            0,
            Word {
                text: "5".into(),
                first_frame: 10,
                end_frame: 11,
            },
        );
        step.input.transcript.insert_str(0, "5 ");
        let transcript_hash = hash_transcript(&step.input.transcript).into();
        for frame in &mut history.agent_frames[..80] {
            frame.content.transcript_hash = transcript_hash;
        }
    });
}

#[test]
fn frames_after_the_agents_hang_up_are_exempt_for_two_seconds() {
    for (close_frame, expected) in [(900, None), (899, Some(FramesLost))] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.logged_frames.truncate(close_frame as usize);
            close_line(history, close_frame, CloseReason::Transferred);
        });
    }
}

#[test]
fn loss_flags_are_a_gateway_gap_only_if_another_gateway_sets_them_all() {
    for (change_frame, lost_count, expected) in [
        (Some(850), 50, None),
        (Some(850), 49, Some(FramesLost)),
        (None, 50, Some(FramesLost)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.add_gateway_fault(0, 800..850, Kill);
            history.gateway_change_frame = change_frame;
            let owner = OwnerChanged {
                number: 2,
                source: 0,
            };
            history.add_record(800, Kind::OwnerChanged(owner));
            for (index, frame) in history.logged_frames[800..850].iter_mut().enumerate() {
                frame.flags = if index < lost_count {
                    CallerFrame::LOST
                } else {
                    CallerFrame::SUPPRESSED
                };
            }
        });
    }
}

#[test]
fn loss_flags_at_the_end_of_a_call_are_a_gateway_gap_only_if_another_gateway_sets_them_all() {
    for (killed_gateway, lost_count, expected) in [
        (1, 20, None),
        (1, 19, Some(FramesLost)),
        (0, 20, Some(FramesLost)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.add_gateway_fault(killed_gateway, 980..1000, Kill);
            history.gateway_change_frame = (killed_gateway == 1).then_some(980);
            let closed = LineClosed {
                reason: CloseReason::CallerHungUp.into(),
            };
            history.add_record(1000, Kind::LineClosed(closed));
            for (index, frame) in history.logged_frames[980..].iter_mut().enumerate() {
                frame.flags = match index < lost_count {
                    true => CallerFrame::LOST,
                    false => CallerFrame::SUPPRESSED,
                };
            }
        });
    }
}

#[test]
fn unconfirmed_frames_must_be_a_logged_gap_at_a_faulty_gateway() {
    for (leg, faulty_gateway, expected) in [
        (1, 0, None),
        (0, 0, Some(FramesLost)),
        (1, 1, Some(FramesLost)),
    ] {
        assert_key_on(Transport::Carrier, expected, |history| {
            history.add_gateway_fault(faulty_gateway, 800..900, Pause);
            history.unconfirmed_count = 200;
            add_gap_before_leg(history, leg);
        });
    }
}

#[test]
fn hold_counts_from_approving_words_that_follow_the_announcement() {
    for (first_frame, expected) in [(440, None), (441, Some(ActionsUncommitted)), (460, None)] {
        assert_key_on(Transport::Carrier, expected, |history| {
            remove_confirmation(history);
            history.get_step(2).reply = "Paying".into();
            history.play_text(360, "Paying", 2, Some("yes"));
            history
                .spoken_words
                .push(("please", first_frame, WordKind::Speech));
            history.approval_frame = None;
            history.prepare_observation = |observation| {
                observation.record_approval(APPROVAL_FRAME);
                observation.record_approval_end(470);
            };
        });
    }
}

#[test]
fn speech_that_the_gateway_left_unread_does_not_excuse_a_talk_over() {
    // The reply starts 200 ms into the caller's word, which the gateway reads only afterwards.
    assert_key_on(Transport::Carrier, Some(TalkOvers), |history| {
        let first_frame = CONFIRMATION_FRAME - 9;
        history
            .spoken_words
            .push(("also", first_frame, WordKind::Speech));
        history.downlink_delay = Duration::from_millis(190);
        for frame in first_frame..=CONFIRMATION_FRAME {
            history.logged_frames[frame as usize].client_clock_us =
                history.get_client_clock(CONFIRMATION_FRAME);
        }
    });
}

#[test]
fn uncommitted_word_protects_its_pause_unless_it_lost_over_half_of_its_frames() {
    for (lost_count, expected) in [(5, Some(TalkOvers)), (6, None)] {
        assert_key(expected, |history| {
            history
                .spoken_words
                .push(("because", 550, WordKind::Speech));
            history.lose_frames(550..550 + lost_count);
        });
    }
}

#[test]
fn fixed_prompt_on_a_carrier_is_stale_after_its_epoch() {
    // The prompt's last frame is frame 829.
    for (cancellation_frame, expected) in [(824, None), (823, Some(StaleAudio))] {
        assert_key_on(Transport::Carrier, expected, |history| {
            let text = "One moment please.";
            history.play_text(800, text, 2, None);
            let segment = SegmentStarted {
                epoch: Epoch::new(1, 2),
                text: text.into(),
                is_fixed_prompt: true,
                ..Default::default()
            };
            history.add_record(800, Kind::SegmentStarted(segment));
            let raised = EpochRaised {
                epoch: Epoch::new(1, 3),
                ..Default::default()
            };
            history.add_record(cancellation_frame, Kind::EpochRaised(raised));
            // A later takeover cannot have lost a record that precedes this one.
            let raised = EpochRaised {
                epoch: Epoch::new(1, 4),
                ..Default::default()
            };
            history.add_record(850, Kind::EpochRaised(raised));
            let started = TermStarted {
                term: 2,
                ..Default::default()
            };
            history.add_record(900, Kind::TermStarted(started));
        });
    }
}

#[test]
fn paused_gateway_may_hold_only_one_frame() {
    assert_key_on(Transport::Carrier, Some(StaleAudio), |history| {
        history.add_gateway_fault(0, 178..190, Pause);
        for frame in &mut history.agent_frames[78..80] {
            frame.arrived_at = get_frame_time(189);
        }
        history.records[3].frame_count = 179;
        history.records[3].client_clock_us = history.get_client_clock(179);
        close_line(history, FRAME_COUNT, CloseReason::Lost);
    });
}
