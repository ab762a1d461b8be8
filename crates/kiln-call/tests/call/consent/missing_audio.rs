//! Loss, suppressed silence, stalls and the key.

use kiln_consent::Defect;
use kiln_models::script::ScriptFrame::Silence;
use kiln_protocol::dialogue::ActionStatus::{Parked, Refused, Succeeded, Withdrawn};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::LegStarted;

use super::*;
use crate::session::assert_contains;

const KEY_REQUEST: &str = "2400 pounds. To approve, press 1.";
const SHORT_REQUEST: &str = "That's not done yet. To approve, press 1.";

fn start_after_key_request() -> Session {
    let mut session = start_call();
    session.send_frames(Silence, CallerFrame::LOST, 60);
    session.send_silence(3_000);
    assert_contains(&session.take_turn("payout"), KEY_REQUEST);
    session
}

#[test]
fn losses_add_up_within_a_second() {
    for (interval_ms, is_paid) in [(460, false), (500, true)] {
        let mut session = start_in_hold();
        for _ in 0..3 {
            session.send_frame(Silence, CallerFrame::LOST, 0);
            session.send_silence(interval_ms);
        }
        assert_eq!(session.settle_call() == [Succeeded], is_paid);
    }
}

#[test]
fn recent_loss_invites_a_key_which_tolerates_no_loss_that_may_hide_a_word() {
    for (loss_ms, loss_count, expected) in [
        (40, 10, Succeeded),
        (60, 1, Parked),
        (380, 1, Parked),
        (400, 1, Parked),
    ] {
        let mut session = start_after_key_request();
        session.send_frame(Silence, 0, b'1');
        assert!(session.wait_for_agent() < 700);
        for _ in 0..loss_count {
            session.send_frames(Silence, CallerFrame::LOST, loss_ms);
            session.send_silence(160);
        }
        assert_eq!(session.settle_call(), [expected], "{loss_ms} ms");
    }
}

#[test]
fn key_tolerates_an_earlier_loss_under_400_ms() {
    for (loss_ms, is_paid) in [(380, true), (400, false)] {
        let mut session = start_after_key_request();
        session.send_frames(Silence, CallerFrame::LOST, loss_ms);
        session.send_silence(100);
        session.send_frame(Silence, 0, b'1');
        assert_eq!(session.settle_call() == [Succeeded], is_paid);
    }
}

#[test]
fn no_loss_hides_a_withdrawal_after_a_key() {
    for delay_ms in [100, 1_500, 2_900] {
        for lost_frames in [0..2, 1..3, 2..4, 0..3, 1..4, 0..4] {
            let mut session = start_after_key_request();
            session.send_frame(Silence, 0, b'1');
            session.send_silence(delay_ms);
            for (index, frame) in build_frames("no:4").into_iter().enumerate() {
                let flags = CallerFrame::LOST * u8::from(lost_frames.contains(&index));
                session.send_frame(frame, flags, 0);
            }
            let statuses = session.settle_call();
            assert!(
                !statuses.contains(&Succeeded),
                "{delay_ms} ms, {lost_frames:?}"
            );
        }
    }
}

#[test]
fn approval_with_a_defect_is_parked_if_the_repeated_request_gets_no_decision() {
    for (words, expected) in [
        (None, vec![Parked]),
        (Some("hello"), vec![Withdrawn, Parked]),
    ] {
        let mut session = start_after_request();
        session.send_frames(Silence, CallerFrame::LOST, 60);
        assert_contains(&session.take_turn("yes please"), SHORT_REQUEST);
        words.map(|words| session.take_turn(words));
        assert_eq!(session.close_call(CloseReason::CallerHungUp), expected);
        assert_eq!(session.count_requests("test_notify"), 1);
    }
}

#[test]
fn yes_pays_only_after_terms_that_played_without_a_loss() {
    for loss_ms in [400, 600] {
        for delay_ms in (0..7_000).step_by(100) {
            let mut session = start_call();
            session.say_sentence("payout");
            session.wait_for_words("Our");
            let start = session.get_time();
            session.send_frames(Silence, CallerFrame::LOST, loss_ms);
            session.send_silence(delay_ms);
            let terms_count = session.get_heard_text(start).matches("pounds.").count();
            session.say_sentence("yes");
            let is_paid = session.settle_call() == [Succeeded];
            assert!(!is_paid || terms_count == 2, "{loss_ms} ms, {delay_ms} ms");
        }
    }
}

#[test]
fn gateway_fault_voids_even_an_approval_by_key() {
    let mut session = start_in_hold();
    session.send_frames(Silence, CallerFrame::LOST, 60);
    session.wait_for_words(KEY_REQUEST);
    let continuous_leg = LegStarted {
        is_continuous: Some(true),
        ..Default::default()
    };
    for kind in [
        Kind::LegStarted(continuous_leg),
        Kind::OwnerChanged(Default::default()),
        Kind::LateFrames(Default::default()),
    ] {
        session.send_frame(Silence, 0, b'1');
        session.send_silence(1_000);
        session.host.append_media_record(kind);
        session.wait_for_words(KEY_REQUEST);
    }
    session.send_frame(Silence, 0, b'1');
    session.send_silence(1_000);
    session.send_frame(Silence, CallerFrame::LOST | CallerFrame::CLIENT_LOSS, 0);
    session.wait_for_words(KEY_REQUEST);
    assert_eq!(session.count_requests("test_pay"), 0);
    session.send_frame(Silence, 0, b'1');
    assert_eq!(session.settle_call(), [Succeeded]);
}

#[test]
fn terms_that_played_during_a_long_loss_are_repeated() {
    let mut session = start_call();
    session.say_sentence("payout");
    let start = session.get_time();
    session.wait_for_words("Our");
    session.send_frames(Silence, CallerFrame::LOST, 400);
    session.wait_for_words("press 1.");
    assert_eq!(
        session.get_heard_text(start),
        "Please stay on the line. Our offer is 2400 pounds. \
         Please stay on the line. Our offer is 2400 pounds. To approve, press 1."
    );
    session.send_frame(Silence, 0, b'1');
    assert_eq!(session.settle_call(), [Succeeded]);
}

#[test]
fn request_is_repeated_soon_after_a_loss_that_may_hide_the_key() {
    for (loss_ms, expected_ms) in [(60, 3_000..5_500), (120, 1_400..2_000)] {
        let mut session = start_after_request();
        session.send_frames(Silence, CallerFrame::LOST, loss_ms);
        assert!(expected_ms.contains(&session.wait_for_agent()), "{loss_ms}");
    }
}

#[test]
fn long_loss_voids_a_key_only_from_the_start_of_the_terms() {
    for (last_word, is_paid) in [
        ("stay", true),
        ("line.", false),
        ("is", false),
        ("pounds.", false),
        ("press 1.", false),
    ] {
        let mut session = start_call();
        session.send_frames(Silence, CallerFrame::LOST, 60);
        session.send_silence(3_000);
        session.say_sentence("payout");
        session.wait_for_agent();
        let request_end = session.get_time() + Duration::from_millis(5_000);
        session.wait_for_words(last_word);
        session.send_frames(Silence, CallerFrame::LOST, 400);
        // The caller presses the key when the first request would have ended.
        session.wait_until(|session| session.get_time() >= request_end);
        session.send_frame(Silence, 0, b'1');
        assert_eq!(session.settle_call() == [Succeeded], is_paid, "{last_word}");
    }
}

#[test]
fn suppressed_silence_counts_only_once_a_packet_confirms_it() {
    for (flag, expected) in [
        (CallerFrame::CONFIRMS_SILENCE, Succeeded),
        (CallerFrame::REVEALS_LOSS, Parked),
    ] {
        for has_takeover in [false, true] {
            let mut session = start_in_hold();
            session.send_frames(Silence, CallerFrame::SUPPRESSED, 7_000);
            if has_takeover {
                session.host.take_over(true, false);
            }
            session.send_frames(Silence, CallerFrame::SUPPRESSED, 200);
            assert!(!session.is_payout_released());
            session.send_frame(Silence, CallerFrame::SUPPRESSED | flag, 0);
            assert_eq!(session.settle_call(), [expected]);
        }
    }
    let mut session = start_in_hold();
    session.send_frames(Silence, CallerFrame::SUPPRESSED, 320);
    assert_eq!(session.close_call(CloseReason::CallerHungUp), [Parked]);
    assert_eq!(
        session.decide_from_log(),
        Verdict::Unclear(Defect::MissingAudio)
    );
}

#[test]
fn unconfirmed_silence_asks_for_the_key_without_a_new_hold() {
    for (key, expected) in [(b'1', Succeeded), (0, Parked)] {
        let mut session = start_in_hold();
        session.before_frame = Box::new(|_| CallerFrame::SUPPRESSED);
        session.wait_for_words("To approve, press 1.");
        session.before_frame = Box::new(|_| 0);
        session.send_frame(Silence, 0, key);
        session.send_frames(Silence, CallerFrame::SUPPRESSED, 1_000);
        assert_eq!(session.close_call(CloseReason::CallerHungUp), [expected]);
    }
}

#[test]
fn stall_or_failover_cannot_hide_a_refusal() {
    for has_failover in [false, true] {
        let mut session = start_in_hold();
        session.host.is_uplink_stalled = true;
        if has_failover {
            session.host.take_over(true, true);
        }
        session.send_silence(1_900);
        session.say_sentence("no cancel the payment");
        session.send_silence(8_000);
        if has_failover {
            session.host.take_over(true, false);
        }
        session.host.is_uplink_stalled = false;
        assert_eq!(session.settle_call(), [Refused]);
    }
}

#[test]
fn takeover_in_suppressed_silence_logs_only_that_silence_as_a_gap() {
    for flag in [CallerFrame::SUPPRESSED, CallerFrame::ON_HOLD] {
        let mut session = start_after_request();
        let first_frame = session.host.call.get_frame_count();
        session.send_frames(Silence, flag, 1_000);
        session.host.take_over(true, false);
        session.send_frame(Silence, CallerFrame::REVEALS_LOSS, 0);
        let gap = session.iter_records().find_map(|kind| match kind {
            Kind::GapDetected(gap) => Some(gap.first_frame..gap.end_frame),
            _ => None,
        });
        assert_eq!(gap, Some(first_frame..first_frame + 50));
    }
}

#[test]
fn reported_playout_loss_repeats_the_request_once_the_terms_have_begun() {
    for (last_word, is_paid) in [("stay", true), ("2400", false), ("approve?", false)] {
        let mut session = start_call();
        session.say_sentence("payout");
        session.wait_for_words(last_word);
        session.send_frame(Silence, CallerFrame::PLAYOUT_LOSS, 0);
        session.send_silence(if is_paid { 5_000 } else { 3_000 });
        session.say_sentence("yes");
        assert_eq!(session.settle_call() == [Succeeded], is_paid, "{last_word}");
    }
    let mut session = start_in_hold();
    session.send_frame(Silence, CallerFrame::PLAYOUT_LOSS, 0);
    session.wait_for_words(REQUEST);
    assert_eq!(session.count_requests("test_pay"), 0);
    session.send_silence(500);
    session.say_sentence("yes");
    assert_eq!(session.settle_call(), [Succeeded]);
}

#[test]
fn loss_in_both_directions_that_hides_the_amount_repeats_the_request() {
    for (loss_ms, expected_count) in [(40, 1), (60, 2), (180, 2), (380, 2)] {
        let mut session = start_call();
        session.say_sentence("payout");
        let start = session.get_time();
        session.wait_for_words("offer is");
        session.host.is_playout_lost = true;
        session.send_frames(Silence, CallerFrame::LOST, loss_ms);
        session.host.is_playout_lost = false;
        session.wait_for_words("approve");
        let offer_count = session.get_heard_text(start).matches("offer is").count();
        assert_eq!(offer_count, expected_count, "{loss_ms} ms");
    }
}

#[test]
fn loss_at_the_end_of_the_terms_voids_a_key() {
    for delay_ms in (0..700).step_by(20) {
        let mut session = start_call();
        session.send_frames(Silence, CallerFrame::LOST, 60);
        session.send_silence(3_000);
        session.say_sentence("payout");
        session.wait_for_words("2400");
        session.send_silence(delay_ms);
        // The last 100 ms of the agent's audio may still be in transit.
        let loss_start = session.get_time() - Duration::from_millis(100);
        session.send_frames(Silence, CallerFrame::LOST, 80);
        session.send_silence(1_200);
        let overlaps_terms = session.get_heard_text(loss_start).contains("pounds.");
        session.send_frame(Silence, 0, b'1');
        let is_paid = session.settle_call() == [Succeeded];
        assert!(!(is_paid && overlaps_terms), "{delay_ms} ms");
        assert!(is_paid || delay_ms < 680);
    }
}

#[test]
fn carrier_hold_repeats_the_request_once_the_terms_have_begun() {
    for (last_words, expected_count) in
        [("stay", 1), ("offer is", 2), ("approve?", 2), ("Paying", 2)]
    {
        let mut session = start_call();
        session.say_sentence("payout");
        let start = session.get_time();
        if last_words == "Paying" {
            session.listen_to_reply();
            session.say_sentence("yes");
        }
        session.wait_for_words(last_words);
        session.send_frames(Silence, CallerFrame::ON_HOLD, 4_000);
        if last_words == "approve?" {
            session.say_sentence("go ahead");
        }
        session.wait_for_words("approve?");
        assert!(!session.is_payout_released());
        let offer_count = session.get_heard_text(start).matches("offer is").count();
        assert_eq!(offer_count, expected_count, "{last_words}");
        session.send_silence(400);
        session.say_sentence("yes");
        assert_eq!(session.settle_call(), [Succeeded], "{last_words}");
    }
}

#[test]
fn key_that_confirms_no_silence_is_followed_by_a_spoken_question() {
    for (flags, expected) in [
        (CallerFrame::CONFIRMS_SILENCE, Succeeded),
        (CallerFrame::REVEALS_LOSS, Parked),
    ] {
        let mut session = start_in_hold();
        session.before_frame = Box::new(|_| CallerFrame::SUPPRESSED);
        session.wait_for_words("To approve, press 1.");
        session.send_frame(Silence, 0, b'1');
        session.wait_for_words("Do you approve?");
        session.send_silence(400);
        assert!(!session.is_payout_released());
        session.before_frame = Box::new(|_| 0);
        session.send_frame(Silence, flags, 0);
        session.say_sentence("yes");
        // The sender's hangover.
        session.send_silence(200);
        session.send_frames(Silence, CallerFrame::SUPPRESSED, 2_000);
        assert_eq!(session.close_call(CloseReason::CallerHungUp), [expected]);
    }
}

#[test]
fn refusal_with_a_long_gap_is_followed_by_one_request_for_the_lost_words() {
    for (start_session, words) in [
        (start_after_request as fn() -> Session, "no"),
        (start_call, "cancellation"),
    ] {
        for (loss_ms, expected_count) in [(300, 0), (900, 1)] {
            for has_takeover in [false, true] {
                let mut session = start_session();
                let start = session.get_time();
                session.say_sentence(words);
                session.send_frames(Silence, CallerFrame::LOST, loss_ms);
                session.wait_for_words("That is cancelled.");
                if has_takeover {
                    session.host.take_over(true, false);
                }
                session.wait_for_words("still there?");
                let text = session.get_heard_text(start);
                assert_eq!(
                    text.matches("say that again?").count(),
                    expected_count,
                    "{text}"
                );
            }
        }
    }
}

fn start_after_short_request() -> Session {
    let mut session = start_in_hold();
    session.send_frames(Silence, CallerFrame::LOST, 100);
    session.wait_for_words(SHORT_REQUEST);
    session
}

#[test]
fn loss_after_heard_terms_repeats_only_the_question() {
    for loss_ms in [60, 600] {
        for has_takeover in [false, true] {
            let mut session = start_in_hold();
            for _ in 0..3 {
                session.send_frames(Silence, CallerFrame::LOST, loss_ms);
                session.wait_for_words(SHORT_REQUEST);
                if has_takeover {
                    session.host.take_over(true, false);
                }
                session.send_frame(Silence, 0, b'1');
                session.send_silence(3_000);
                assert!(!session.is_payout_released());
            }
            assert_eq!(session.settle_call(), [Succeeded]);
        }
    }
}

#[test]
fn no_loss_hides_a_withdrawal_after_the_repeated_question() {
    for delay_ms in (0..3_000).step_by(100) {
        let mut session = start_after_short_request();
        session.send_frame(Silence, 0, b'1');
        session.send_silence(delay_ms);
        session.send_frames(Silence, CallerFrame::LOST, 80);
        assert_eq!(session.settle_call(), [Parked], "{delay_ms} ms");
    }
}

#[test]
fn only_the_key_approves_without_the_terms() {
    for text in ["okay", "all right", "yes"] {
        for loss_ms in [0, 100] {
            let mut session = start_after_short_request();
            session.send_frames(Silence, CallerFrame::LOST, loss_ms);
            session.send_silence(600);
            assert_contains(&session.take_turn(text), KEY_REQUEST);
            session.say_sentence("yes");
            assert_eq!(session.settle_call(), [Succeeded]);
        }
    }
}

#[test]
fn rest_of_a_lost_objection_does_not_answer_the_repeated_question() {
    for delay_ms in [0, 1_000, 2_000] {
        for pause_ms in (0..2_900).step_by(200) {
            let mut session = start_in_hold();
            session.send_silence(delay_ms);
            // "Do not ..."
            session.send_frames(Silence, CallerFrame::LOST, 300);
            session.send_silence(pause_ms);
            session.say_sentence("go ahead");
            assert_eq!(
                session.settle_call(),
                [Parked],
                "{delay_ms} ms, {pause_ms} ms"
            );
        }
    }
}

#[test]
fn silence_or_a_playout_loss_after_the_repeated_question_repeats_the_terms() {
    for flags in [0, CallerFrame::PLAYOUT_LOSS] {
        let mut session = start_after_short_request();
        session.send_frame(Silence, flags, if flags == 0 { 0 } else { b'1' });
        assert_contains(&session.listen_to_reply(), KEY_REQUEST);
    }
}

#[test]
fn up_to_eight_approvals_that_the_line_voids_do_not_count_towards_the_transfer() {
    for (loss_count, expected) in [(15, SHORT_REQUEST), (16, "transferring you")] {
        let mut session = start_after_key_request();
        for count in 1..=loss_count {
            session.send_frame(Silence, 0, b'1');
            session.send_silence(1_000);
            session.send_frames(Silence, CallerFrame::LOST, 100);
            session.wait_for_words(if count < loss_count {
                SHORT_REQUEST
            } else {
                expected
            });
        }
        assert!(!session.is_payout_released());
    }
}

/// Each loss could hide a withdrawal, so no hold completes.
#[test]
#[should_panic(expected = "the approval was not paid")]
fn known_issue_approval_is_paid_on_a_line_with_frequent_short_losses() {
    let mut session = start_after_key_request();
    session.before_frame =
        Box::new(|host| CallerFrame::LOST * u8::from(host.frames.len() % 150 < 4));
    for _ in 0..3 {
        session.send_frame(Silence, 0, b'1');
        let start = session.get_time();
        session.wait_until(|session| {
            session.is_payout_released() || session.get_heard_text(start).ends_with("press 1.")
        });
    }
    assert!(session.is_payout_released(), "the approval was not paid");
}

/// Each change could hide a withdrawal too.
#[test]
#[should_panic(expected = "the approval was not paid")]
fn known_issue_approval_is_paid_although_the_gateway_changes_in_every_hold() {
    let mut session = start_after_key_request();
    for _ in 0..3 {
        session.send_frame(Silence, 0, b'1');
        session.send_silence(2_000);
        session.host.replace_gateway();
        let start = session.get_time();
        session.wait_until(|session| {
            session.is_payout_released() || session.get_heard_text(start).ends_with("press 1.")
        });
    }
    assert!(session.is_payout_released(), "the approval was not paid");
}
