use std::time::Duration;

use kiln_client::ClientEvent;
use kiln_protocol::Epoch;
use kiln_protocol::frame::{AgentFrame, SILENCE};
use kiln_protocol::ingest::Rewind;
use kiln_protocol::ingest::controller_control::Kind;

use crate::harness::Harness;

const EPOCH: Epoch = Epoch::new(1, 1);

fn start_call() -> Harness {
    let mut harness = Harness::new(2, 10);
    harness.open_calls(1);
    harness
}

/// Has controller 0 send a frame whose stamp is `age_ms` old on arrival. Returns whether it played.
fn deliver_frame(harness: &mut Harness, epoch: Epoch, index: u32, age_ms: u64) -> bool {
    let stamp_us = (harness.now - Duration::from_millis(age_ms - 1)).as_micros();
    harness.controllers[0].frames.push(AgentFrame {
        stream: 0,
        epoch,
        index,
        stamp_us,
        audio: SILENCE,
    });
    harness.events.clear();
    harness.advance_ms(20);
    harness
        .events
        .iter()
        .any(|event| matches!(event, ClientEvent::AgentFrame { .. }))
}

#[test]
fn playout_stops_when_the_lease_of_the_last_acknowledged_frame_ends() {
    for (is_log_stalled, frame_count, expected) in
        [(false, 60, true), (true, 20, true), (true, 26, false)]
    {
        let harness = &mut Harness::new(1, 10);
        let call = harness.open_calls(1)[0];
        harness.controllers[0].is_log_unavailable = is_log_stalled;
        for _ in 0..frame_count {
            harness.advance_ms(20);
            harness.client.send_frame(harness.now, call, &SILENCE);
        }
        assert_eq!(
            deliver_frame(harness, EPOCH, 0, 1),
            expected,
            "frame_count {frame_count}"
        );
    }
}

#[test]
fn call_without_frames_renews_its_lease_only_through_the_log() {
    for is_log_stalled in [false, true] {
        let harness = &mut start_call();
        harness.controllers[0].is_log_unavailable = is_log_stalled;
        let played_count = (0..60)
            .take_while(|index| deliver_frame(harness, EPOCH, *index, 20))
            .count();
        assert_eq!(
            played_count == 60,
            !is_log_stalled,
            "played_count {played_count}"
        );
    }
}

#[test]
fn late_frame_is_dropped_and_requested_again_once() {
    let harness = &mut start_call();
    assert!(deliver_frame(harness, EPOCH, 0, 80));
    assert!(!deliver_frame(harness, EPOCH, 1, 81));
    assert!(
        !deliver_frame(harness, EPOCH, 2, 1),
        "a frame after a hole must not play"
    );
    assert_eq!(
        harness.controllers[0].rewinds,
        [Rewind {
            epoch: EPOCH,
            next_index: 1,
            is_interrupted: None,
        }]
    );
    assert!(
        !deliver_frame(harness, EPOCH, 0, 1),
        "a repeated frame must not play"
    );
    assert!(deliver_frame(harness, EPOCH, 1, 1));
}

#[test]
fn cancelled_epoch_does_not_play() {
    let harness = &mut start_call();
    assert!(deliver_frame(harness, EPOCH, 0, 1));
    harness.controllers[0].push_control(0, Kind::Fence(EPOCH.next()));
    assert!(!deliver_frame(harness, EPOCH, 1, 1));
    assert!(matches!(
        harness.events[..],
        [ClientEvent::AudioCancelled { .. }]
    ));
}

#[test]
fn older_epoch_does_not_follow_a_newer_one() {
    let harness = &mut start_call();
    assert!(deliver_frame(harness, EPOCH.next(), 0, 1));
    assert!(!deliver_frame(harness, EPOCH, 0, 1));
}

#[test]
fn continually_late_audio_moves_the_call_and_mutes_the_old_controller() {
    let harness = &mut start_call();
    harness.controllers[0].round_trip_ms = 200;
    for _ in 0..56 {
        assert!(!deliver_frame(harness, EPOCH, 0, 200));
    }
    assert_eq!(harness.controllers[1].streams.len(), 1);
    assert!(!deliver_frame(harness, EPOCH, 0, 1));
}

#[test]
fn caller_frames_carry_the_playout_position() {
    let harness = &mut Harness::new(1, 10);
    let calls = harness.open_calls(1);
    assert!(deliver_frame(harness, EPOCH, 0, 1) && deliver_frame(harness, EPOCH, 1, 1));
    harness.send_audio(&calls, 1);
    let frame = harness.logs[0].frames[0];
    assert_eq!((frame.played_epoch, frame.played_frame_count), (EPOCH, 2));
}

#[test]
fn calls_with_late_audio_leave_a_delayed_link_together_whatever_their_index() {
    let harness = &mut Harness::new(2, 100);
    harness.open_calls(60);
    let stream_count = harness.controllers[0].streams.len() as u32;
    harness.controllers[0].round_trip_ms = 200;
    for _ in 0..56 {
        (harness.controllers[0].frames).extend((0..stream_count).map(|stream| AgentFrame {
            stream,
            epoch: EPOCH,
            index: 0,
            stamp_us: 0,
            audio: SILENCE,
        }));
        harness.advance_ms(20);
    }
    assert_eq!(harness.controllers[1].streams.len(), 60);
}

#[test]
fn late_audio_moves_no_call_from_an_overloaded_controller_or_to_a_late_one() {
    for is_overloaded in [false, true] {
        let harness = &mut start_call();
        harness.controllers[0].round_trip_ms = 200;
        harness.controllers[0].is_overloaded = is_overloaded;
        harness.controllers[1].round_trip_ms = if is_overloaded { 0 } else { 200 };
        for _ in 0..200 {
            assert!(!deliver_frame(harness, EPOCH, 0, 200));
        }
        assert_eq!(harness.client.metrics().failover_count, 0);
    }
}

/// Has controller 0 send the frames at `indexes` with a stamp that is `age_ms` old.
fn send_frames(harness: &mut Harness, indexes: std::ops::Range<u32>, age_ms: u64) {
    let stamp_us = (harness.now - Duration::from_millis(age_ms)).as_micros();
    harness.controllers[0]
        .frames
        .extend(indexes.map(|index| AgentFrame {
            stream: 0,
            epoch: EPOCH,
            index,
            stamp_us,
            audio: SILENCE,
        }));
}

fn count_played_after(harness: &mut Harness, duration_ms: u64) -> u64 {
    harness.advance_ms(duration_ms);
    harness.client.metrics().played_frame_count
}

#[test]
fn frames_that_are_sent_ahead_play_one_period_apart() {
    let harness = &mut start_call();
    send_frames(harness, 0..3, 0);
    let counts = [1, 15, 5, 15, 5].map(|duration_ms| count_played_after(harness, duration_ms));
    assert_eq!(counts, [1, 1, 2, 2, 3]);
}

#[test]
fn pause_or_cancellation_discards_buffered_frames() {
    for control in [Kind::Pause(Default::default()), Kind::Fence(EPOCH.next())] {
        let harness = &mut start_call();
        send_frames(harness, 0..3, 0);
        harness.advance_ms(1);
        harness.controllers[0].push_control(0, control);
        assert_eq!(count_played_after(harness, 100), 1);
        assert_eq!(harness.controllers[0].rewinds, []);
    }
}

#[test]
fn buffered_frames_expire_while_the_client_is_paused() {
    let harness = &mut start_call();
    send_frames(harness, 0..3, 0);
    harness.advance_ms(1);
    harness.now += Duration::from_millis(80);
    assert_eq!(count_played_after(harness, 20), 1);
    assert_eq!(harness.controllers[0].rewinds.len(), 1);
}

#[test]
fn only_the_next_frame_of_the_epoch_renews_a_late_stamp() {
    for (next_index, expected_count) in [(2, 3), (3, 0)] {
        let harness = &mut start_call();
        send_frames(harness, 0..2, 90);
        send_frames(harness, next_index..next_index + 1, 0);
        assert_eq!(count_played_after(harness, 60), expected_count);
    }
}
