//! A takeover continues the timeouts of actions and replies.

use kiln_protocol::dialogue::ActionStatus::{Delayed, Parked};
use kiln_protocol::worker::response;

use super::*;
use crate::host::Delivery;
use crate::session::is_tool_response;

fn has_status(session: &Session, status: ActionStatus) -> bool {
    (session.iter_records())
        .any(|kind| matches!(kind, Kind::ActionFinished(result) if result.status() == status))
}

/// Returns the milliseconds until `condition` holds, with a takeover every 7 s.
fn measure_wait(session: &mut Session, condition: impl Fn(&Session) -> bool) -> u32 {
    let mut takeover_at = session.get_time() + Duration::from_secs(7);
    session.before_frame = Box::new(move |host| {
        if host.context.now >= takeover_at {
            takeover_at += Duration::from_secs(7);
            host.take_over(true, false);
        }
        0
    });
    session.wait_until(condition)
}

/// Hangs up, and returns the minutes until an action is parked, with a takeover every 7 minutes.
fn measure_minutes_until_parked(mut session: Session) -> Option<u32> {
    let host = &mut session.host;
    host.call
        .handle_close(CloseReason::CallerHungUp, &mut host.context);
    (1..100).find(|minute_count| {
        let host = &mut session.host;
        if minute_count % 7 == 0 {
            host.take_over(true, true);
        }
        host.run_until(host.context.now + Duration::from_secs(60));
        has_status(&session, Parked)
    })
}

fn start_with_failing_tool() -> Session {
    let mut session = start_in_hold();
    session.inject_fault(is_tool_response, u32::MAX, Delivery::Fail);
    session
}

#[test]
fn takeovers_do_not_postpone_the_delay_notice() {
    let mut slow_tool = start_with_failing_tool();
    slow_tool.wait_until(Session::is_payout_released);
    let mut unstored_refusal = start_after_request();
    unstored_refusal.host.archive.is_unavailable = true;
    unstored_refusal.say_sentence("no");
    for mut session in [slow_tool, unstored_refusal] {
        let wait_ms = measure_wait(&mut session, |session| has_status(session, Delayed));
        assert!((14_900..16_500).contains(&wait_ms), "{wait_ms} ms");
    }
}

#[test]
fn takeovers_do_not_postpone_the_reply_timeout() {
    let mut session = start_call();
    let is_reply = |response: &response::Kind| matches!(response, response::Kind::Words(_));
    session.inject_fault(is_reply, u32::MAX, Delivery::Drop);
    session.say_sentence("hello");
    let wait_ms = measure_wait(&mut session, |session| {
        (session.iter_records()).any(|kind| matches!(kind, Kind::PlatformFailed(_)))
    });
    assert!((45_000..53_000).contains(&wait_ms), "{wait_ms} ms");
}

#[test]
fn takeovers_do_not_postpone_the_retry_limit() {
    let mut session = start_with_failing_tool();
    session.wait_until(Session::is_payout_released);
    assert_eq!(measure_minutes_until_parked(session), Some(61));
}

#[test]
fn new_owner_sends_one_request_after_the_retry_limit() {
    let mut session = start_with_failing_tool();
    session.wait_until(Session::is_payout_released);
    session.send_silence(2_000);
    session.host.context.settings.action_retry_limit_ms = 1_000;
    session.inject_fault(is_tool_response, 0, Delivery::Fail);
    session.host.take_over(true, false);
    assert_eq!(session.settle_call(), [ActionStatus::Succeeded]);
}

#[test]
fn wall_clock_of_a_new_owner_does_not_park_an_action_at_its_first_failure() {
    for (is_line_closed, duration_s) in [(false, 200), (true, 100)] {
        let mut session = start_with_failing_tool();
        session.wait_until(Session::is_payout_released);
        let host = &mut session.host;
        if is_line_closed {
            host.call
                .handle_close(CloseReason::CallerHungUp, &mut host.context);
        }
        host.context.settings.action_retry_limit_ms = 300_000;
        // The host derives the call's age from this clock.
        host.context.now += Duration::from_secs(1_000);
        host.take_over(true, true);
        host.run_until(host.context.now + Duration::from_secs(duration_s));
        assert!(!has_status(&session, Parked), "{is_line_closed}");
    }
}
