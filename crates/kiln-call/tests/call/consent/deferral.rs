//! A release that cannot be stored during the call.

use kiln_models::script::ScriptFrame::Silence;
use kiln_protocol::dialogue::ActionStatus::{Delayed, Parked, Refused, Succeeded, Withdrawn};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::sequence::EntryKind;

use super::*;

const QUESTION: &str = "I cannot send that just now. Shall I send it as soon as I can?";
const FAREWELL: &str = "It will be sent as soon as possible. Goodbye.";

impl Session {
    fn has_completed_hold(&self) -> bool {
        (self.iter_records()).any(|kind| matches!(kind, Kind::HoldCompleted(_)))
    }

    /// Ends the outage and the call, and returns whether the executor may send the parked action.
    #[track_caller]
    fn is_deferred(&mut self) -> bool {
        self.host.archive.is_unavailable = false;
        assert_eq!(self.close_call(CloseReason::CallerHungUp), [Parked]);
        let is_deferred =
            (self.iter_records()).any(|kind| matches!(kind, Kind::ExecutionDeferred(_)));
        assert_eq!(self.count_requests("test_notify") == 0, is_deferred);
        assert!(!is_deferred || self.decide_from_log() == Verdict::Ended);
        let entries = self.host.archive.archive.read_sequence("claim").unwrap();
        assert!(
            entries
                .iter()
                .any(|entry| entry.kind() == EntryKind::Retraction)
        );
        is_deferred
    }
}

fn start_after_hold() -> Session {
    let mut session = start_in_hold();
    session.host.archive.is_unavailable = true;
    session.wait_until(Session::has_completed_hold);
    session
}

fn start_after_question() -> Session {
    let mut session = start_after_hold();
    session.wait_for_words(QUESTION);
    session.send_silence(400);
    session
}

#[test]
fn release_is_used_only_within_five_seconds_of_the_hold() {
    for (outage_ms, is_paid) in [(3_500, true), (5_100, false)] {
        let mut session = start_after_hold();
        session.send_silence(outage_ms);
        session.host.archive.is_unavailable = false;
        session.send_silence(6_000);
        assert_eq!(session.is_payout_released(), is_paid, "{outage_ms} ms");
    }
}

#[test]
fn takeovers_do_not_postpone_the_question() {
    let mut session = start_after_hold();
    for _ in 0..4 {
        session.send_silence(1_000);
        session.host.take_over(true, false);
    }
    let wait_ms = session.wait_until(|session| {
        (session.iter_records())
            .any(|kind| matches!(kind, Kind::StepCommitted(step) if step.reply == QUESTION))
    });
    assert!((900..1_300).contains(&wait_ms), "{wait_ms} ms");
}

#[test]
fn plain_yes_ends_the_call_and_defers_the_action() {
    for courtesy in [None, Some("thank you bye")] {
        let mut session = start_after_question();
        assert_eq!(session.take_turn("yes please"), FAREWELL);
        if let Some(text) = courtesy {
            assert_eq!(session.take_turn(text), "Goodbye.");
        }
        session.wait_until(|session| !session.host.end_requests.is_empty());
        assert_eq!(session.host.end_requests[0].1, CloseReason::AgentHungUp);
        session.hang_up(600_000);
        assert_eq!(session.host.close_reason, None);
        assert!(session.is_deferred());
    }
}

#[test]
fn deferral_survives_a_takeover_at_any_frame() {
    for takeover_offset in (0..700).step_by(7) {
        let mut session = start_after_hold();
        let takeover_frame = session.host.frames.len() + takeover_offset;
        session.before_frame = Box::new(move |host| {
            if host.frames.len() == takeover_frame {
                host.take_over(false, false);
            }
            0
        });
        session.wait_for_words("I can?");
        session.send_silence(400);
        session.say_sentence("yes");
        session.wait_until(|session| !session.host.end_requests.is_empty());
        assert!(session.is_deferred(), "{takeover_offset}");
    }
}

#[test]
fn hang_up_defers_only_after_a_complete_yes() {
    assert!(!start_after_hold().is_deferred());
    assert!(!start_after_question().is_deferred());
    for (silence_ms, expected) in [(0, false), (400, true), (2_000, true)] {
        let mut session = start_after_question();
        session.say_sentence("yes");
        session.send_silence(silence_ms);
        assert_eq!(session.is_deferred(), expected, "{silence_ms} ms");
    }
}

#[test]
fn other_words_at_any_time_leave_the_action_to_an_operator() {
    const OBJECTION: &str = "better sit on it until monday";
    let mut session = start_after_question();
    assert_eq!(
        session.take_turn(OBJECTION),
        "I am sorry, I cannot confirm that yet. I see."
    );
    assert!(!session.is_deferred());
    for delay_ms in (100..6_000).step_by(200) {
        let mut session = start_after_question();
        session.say_sentence("yes");
        session.send_silence(delay_ms);
        session.say_sentence(OBJECTION);
        session.send_silence(2_000);
        assert!(!session.is_deferred(), "{delay_ms} ms");
    }
}

#[test]
fn no_is_a_refusal() {
    for first_answer in [None, Some("yes")] {
        let mut session = start_after_question();
        first_answer.map(|text| session.take_turn(text));
        session.say_sentence("no");
        session.wait_for_words("I cannot confirm the cancellation yet. Anything else?");
        assert_eq!(session.host.end_requests, []);
        session.host.archive.is_unavailable = false;
        assert_eq!(session.settle_call(), [Delayed, Refused]);
    }
}

#[test]
fn loss_that_may_hide_a_word_needs_a_new_answer() {
    for presses_key in [false, true] {
        let mut session = start_after_question();
        session.say_sentence("yes");
        session.send_silence(1_000);
        session.send_frames(Silence, CallerFrame::LOST, 100);
        session.wait_for_words("To have it sent as soon as I can, press 1.");
        assert_eq!(session.host.end_requests, []);
        session.send_frame(Silence, 0, b'1' * u8::from(presses_key));
        session.send_silence(2_000);
        assert_eq!(session.is_deferred(), presses_key);
    }
}

#[test]
fn silent_caller_is_transferred_and_the_action_is_not_deferred() {
    let mut session = start_after_question();
    session.send_silence(120_000);
    assert_eq!(session.host.end_requests[0].1, CloseReason::Transferred);
    session.host.archive.is_unavailable = false;
    assert_eq!(
        session.close_call(CloseReason::Transferred),
        [Withdrawn, Parked]
    );
    assert!(!(session.iter_records()).any(|kind| matches!(kind, Kind::ExecutionDeferred(_))));
}

#[test]
fn words_before_the_release_withdraw_it_and_allow_a_new_approval() {
    for is_release_stored in [false, true] {
        let mut session = start_in_hold();
        session.host.archive.is_unavailable = !is_release_stored;
        session.host.sequence_delay = Duration::from_secs(3);
        session.wait_until(Session::has_completed_hold);
        session.send_silence(200);
        session.take_turn("how long will it take");
        session.host.archive.is_unavailable = false;
        session.host.sequence_delay = Duration::from_millis(30);
        session.take_turn("payout");
        session.say_sentence("yes");
        assert_eq!(session.settle_call(), [Withdrawn, Succeeded]);
    }
}

#[test]
fn action_with_the_agents_own_hold_is_parked_without_the_question() {
    let mut session = start_call();
    session.host.archive.is_unavailable = true;
    session.take_turn("question");
    session.say_sentence("yes to the second offer");
    session.wait_for_words("Anything else?");
    session.host.archive.is_unavailable = false;
    assert_eq!(session.settle_call(), [Parked]);
}

/// An earlier release reported the delay, let the agent speak and sent the action when the archive returned.
#[test]
fn new_owner_parks_an_action_that_an_earlier_release_left_waiting() {
    for has_hung_up in [false, true] {
        let mut session = start_after_hold();
        let id = (session.iter_records()).find_map(|kind| match kind {
            Kind::HoldCompleted(completed) => Some(completed.id),
            _ => None,
        });
        let (durable_at, mut record) = session.host.records.last().unwrap().clone();
        record.kind = Some(Kind::ActionFinished(
            kiln_protocol::dialogue::ActionResult {
                id: id.unwrap(),
                tool: "test_pay".into(),
                status: Delayed.into(),
                ..Default::default()
            },
        ));
        session.host.records.push((durable_at, record));
        session.host.archive.is_unavailable = false;
        session.host.take_over(true, has_hung_up);
        if !has_hung_up {
            session.send_silence(6_000);
        }
        assert_eq!(
            session.close_call(CloseReason::CallerHungUp),
            [Delayed, Parked]
        );
    }
}
