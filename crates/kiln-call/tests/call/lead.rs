//! Audio that is sent far ahead, and its cancellation.

use std::time::Duration;

use kiln_check::WordKind;
use kiln_models::script::ScriptFrame;
use kiln_protocol::Timestamp;
use kiln_protocol::record::record::Kind;

use crate::session::Session;

fn start_reply(has_long_fence: bool) -> Session {
    let mut session = Session::start_with_open_claim();
    session.host.context.has_long_fence = has_long_fence;
    // The safety advice makes the reply longer than the lead.
    session.say_sentence("my knee is sore");
    session.wait_for_agent();
    session.send_silence(600);
    session
}

/// Returns when the last cancellation was logged, and when the controller chose it.
fn find_cancellation(session: &Session) -> (Timestamp, Timestamp) {
    let mut records = session.host.records.iter().rev();
    let clocks = records.find_map(|(_, record)| match &record.kind {
        Some(Kind::EpochRaised(raised)) if raised.stop_clock_us.is_some() => {
            Some([record.client_clock_us, raised.stop_clock_us()])
        }
        _ => None,
    });
    clocks.unwrap().map(Timestamp::from_micros).into()
}

#[test]
fn lead_and_batch_size_follow_the_fence_of_the_client() {
    for (has_long_fence, expected_leads_ms, expected_batch_counts) in
        [(true, 400..=640, 4..=6), (false, 20..=80, 49..=51)]
    {
        let mut session = start_reply(has_long_fence);
        let first_batch_count = session.host.batch_count;
        for _ in 0..50 {
            session.send_silence(20);
            let played_count = session
                .host
                .played_frames
                .last()
                .unwrap()
                .position
                .frame_count;
            let lead_ms = 20 * (session.host.sent_end_index - played_count);
            assert!(expected_leads_ms.contains(&lead_ms), "lead_ms={lead_ms}");
        }
        let batch_count = session.host.batch_count - first_batch_count;
        assert!(
            expected_batch_counts.contains(&batch_count),
            "batch_count={batch_count}"
        );
    }
}

#[test]
fn key_is_logged_as_a_cancellation_once_the_client_confirms_or_its_stamp_expires() {
    for (downlink_delay_ms, expected_delay_ms) in
        [(10, 10..=10), (300, 300..=300), (2_000, 500..=560)]
    {
        let mut session = start_reply(true);
        session.host.downlink_delay = Duration::from_millis(downlink_delay_ms);
        session.send_frame(ScriptFrame::Silence, 0, b'1');
        session.send_silence(700);
        let (logged_at, chosen_at) = find_cancellation(&session);
        let delay_ms = (logged_at - chosen_at).as_millis();
        assert!(expected_delay_ms.contains(&delay_ms), "delay_ms={delay_ms}");
        // The client has flagged the key, so the audio stops although no message arrives.
        let played_at = session.host.played_frames.last().unwrap().time;
        assert!(played_at - chosen_at <= Duration::from_millis(80));
    }
}

#[test]
fn spoken_barge_in_waits_for_no_confirmation() {
    let mut session = start_reply(true);
    session.say_words("wait a moment", 0.9, WordKind::Speech);
    session.listen_to_reply();
    let metrics = &session.host.context.metrics;
    assert_eq!((metrics.barge_ins, metrics.deferred_raises), (1, 0));
    session.finish_call();
}

#[test]
fn lost_client_is_cancelled_no_earlier_than_its_last_frame() {
    let mut session = start_reply(true);
    session.host.is_uplink_stalled = true;
    session.host.context.client_heard_at = Some(session.get_time());
    session.send_silence(16_000);
    let (logged_at, chosen_at) = find_cancellation(&session);
    let played_at = session.host.played_frames.last().unwrap().time;
    assert!(chosen_at + Duration::from_millis(400) < played_at && played_at <= logged_at);
}
