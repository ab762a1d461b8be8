//! Playout with a controller that sends audio far ahead.

use std::time::Duration;

use kiln_client::CallHandle;
use kiln_protocol::frame::{AgentFrame, CallerFrame, SILENCE};
use kiln_protocol::ingest::controller_control::Kind;
use kiln_protocol::ingest::{SetFence, SoundThresholds};
use kiln_protocol::{Audio, Epoch, FRAME_BYTES};

use crate::harness::Harness;

/// -8 dBFS, above both thresholds.
const LOUD: Audio = build_square_wave(0x18);
/// -32 dBFS, between them.
const QUIET: Audio = build_square_wave(0x51);

const fn build_square_wave(code: u8) -> Audio {
    let (mut audio, mut index) = ([code; FRAME_BYTES], 0);
    while index < FRAME_BYTES {
        audio[index] |= 0x80;
        index += 2;
    }
    audio
}

fn set_fence(harness: &mut Harness, serial: u32, is_granted: bool) {
    let thresholds = is_granted.then_some(SoundThresholds {
        start_level: 171,
        continuation_level: 211,
    });
    harness.controllers[0].push_control(0, Kind::SetFence(SetFence { serial, thresholds }));
}

/// Has controller 0 grant the long fence and send `frame_count` frames.
fn send_reply(harness: &mut Harness, frame_count: u32) {
    set_fence(harness, 1, true);
    let age = Duration::from_millis(harness.controllers[0].round_trip_ms);
    let stamp_us = (harness.now - age).as_micros();
    (harness.controllers[0].frames).extend((0..frame_count).map(|index| AgentFrame {
        stream: 0,
        epoch: Epoch::new(1, 1),
        index,
        stamp_us,
        audio: SILENCE,
    }));
}

fn start_call() -> (Harness, CallHandle) {
    let mut harness = Harness::with_settings(2, 10, Default::default());
    harness.controllers[0].sends_stamps = true;
    let call = harness.open_calls(1)[0];
    (harness, call)
}

/// Starts a reply of 1 s, of which one frame plays, and pauses its controller.
fn start_paused_reply() -> (Harness, CallHandle) {
    let (mut harness, call) = start_call();
    send_reply(&mut harness, 50);
    harness.advance_ms(1);
    harness.controllers[0].is_delayed = true;
    (harness, call)
}

fn count_played_frames(harness: &Harness) -> u64 {
    harness.client.metrics().played_frame_count
}

#[test]
fn audio_plays_through_a_pause_of_the_controller_and_no_call_moves() {
    let (mut harness, _) = start_paused_reply();
    harness.advance_ms(450);
    assert_eq!(count_played_frames(&harness), 23);
    harness.controllers[0].is_delayed = false;
    harness.advance_ms(550);
    let metrics = harness.client.metrics();
    assert_eq!(
        [
            metrics.played_frame_count,
            metrics.hold_count,
            metrics.failover_count
        ],
        [50, 0, 0]
    );
}

#[test]
fn deferred_playout_does_not_catch_up() {
    let (mut harness, call) = start_paused_reply();
    (harness.client).defer_playout(call, harness.now + Duration::from_millis(70));
    harness.advance_ms(60);
    assert_eq!(count_played_frames(&harness), 1);
    harness.advance_ms(20);
    assert_eq!(count_played_frames(&harness), 2);
}

#[test]
fn long_fence_ends_500_ms_after_the_stamp() {
    let (mut harness, _) = start_call();
    harness.client.handle_disconnected(harness.now, 1);
    send_reply(&mut harness, 50);
    harness.advance_ms(1);
    harness.controllers[0].is_delayed = true;
    harness.advance_ms(1000);
    assert_eq!(count_played_frames(&harness), 26);
}

#[test]
fn flagged_frame_applies_the_short_fence_until_the_controller_has_handled_it() {
    for (audio, flags, keypad, is_flagged) in [
        (LOUD, 0, 0, true),
        (SILENCE, 0, b'1', true),
        (SILENCE, CallerFrame::ON_HOLD, 0, true),
        (QUIET, 0, 0, false),
        (SILENCE, CallerFrame::LOST, 0, false),
    ] {
        let (mut harness, call) = start_paused_reply();
        harness.advance_ms(110);
        let now = harness.now;
        (harness.client).send_flagged_frame(now, now, call, &audio, flags, keypad);
        harness.advance_ms(100);
        assert_eq!(
            count_played_frames(&harness),
            if is_flagged { 6 } else { 11 }
        );
        harness.controllers[0].is_delayed = false;
        for _ in 0..50 {
            harness.client.send_frame(harness.now, call, &SILENCE);
            harness.advance_ms(20);
        }
        assert_eq!(count_played_frames(&harness), 50);
        assert_eq!(harness.controllers[0].rewinds, []);
        let mut status = Default::default();
        harness.client.metrics().write_status(&mut status);
        status.counters.retain(|name, _| name.contains("gaps"));
        let sound_count = status.counters["playout_gaps{cause=\"sound\"}"];
        let total_count = status.counters.values().sum();
        assert_eq!([sound_count, total_count], [u64::from(is_flagged); 2]);
    }
}

#[test]
fn audio_starts_only_once_overdue_caller_frames_have_arrived_or_timed_out() {
    for (has_input, wait_ms) in [(true, 10), (false, 550)] {
        let (mut harness, call) = start_call();
        harness.client.send_frame(harness.now, call, &SILENCE);
        harness.advance_ms(100);
        send_reply(&mut harness, 1);
        harness.advance_ms(400);
        assert_eq!(count_played_frames(&harness), 0);
        if has_input {
            harness.client.send_frame(harness.now, call, &SILENCE);
        }
        harness.advance_ms(wait_ms);
        let metrics = harness.client.metrics();
        assert_eq!((metrics.played_frame_count, metrics.failover_count), (1, 0));
    }
}

#[test]
fn audio_starts_only_once_withheld_speech_has_been_sent() {
    for (is_withheld, expected_count) in [(false, 1), (true, 0)] {
        let (mut harness, call) = start_call();
        harness.client.send_frame(harness.now, call, &SILENCE);
        if is_withheld {
            harness.client.record_withheld_speech(harness.now, call);
        }
        send_reply(&mut harness, 1);
        harness.advance_ms(30);
        assert_eq!(count_played_frames(&harness), expected_count);
        harness.client.send_frame(harness.now, call, &SILENCE);
        harness.advance_ms(10);
        assert_eq!(count_played_frames(&harness), 1);
    }
}

#[test]
fn audio_continues_while_caller_frames_are_overdue() {
    let (mut harness, call) = start_call();
    harness.client.send_frame(harness.now, call, &SILENCE);
    send_reply(&mut harness, 20);
    harness.advance_ms(400);
    assert_eq!(count_played_frames(&harness), 20);
}

#[test]
fn audio_starts_in_a_sound_only_once_the_controller_has_handled_its_onset_and_its_backlog() {
    for (earlier_frame_count, burst_frame_count, expected_count) in
        [(0, 1, 0), (2, 1, 0), (6, 1, 1), (6, 7, 0)]
    {
        let (mut harness, call) = start_call();
        harness.controllers[0].round_trip_ms = 20;
        harness.controllers[0].is_log_unavailable = true;
        for _ in 0..earlier_frame_count {
            harness.client.send_frame(harness.now, call, &LOUD);
            harness.advance_ms(20);
        }
        send_reply(&mut harness, 1);
        for _ in 0..burst_frame_count {
            harness.client.send_frame(harness.now, call, &LOUD);
        }
        harness.advance_ms(1);
        assert_eq!(count_played_frames(&harness), expected_count);
        harness.advance_ms(50);
        assert_eq!(count_played_frames(&harness), 1);
    }
}

#[test]
fn late_reply_starts_only_if_the_caller_has_been_silent_since_its_stamp() {
    for (audio, flags, expected) in [
        (SILENCE, 0, true),
        (QUIET, 0, false),
        (SILENCE, CallerFrame::LOST, false),
    ] {
        let (mut harness, call) = start_call();
        harness.controllers[0].round_trip_ms = 150;
        harness.controllers[0].is_log_unavailable = true;
        let now = harness.now;
        (harness.client).send_flagged_frame(now, now, call, &audio, flags, 0);
        harness.advance_ms(20);
        send_reply(&mut harness, 5);
        harness.advance_ms(100);
        assert_eq!(count_played_frames(&harness) > 0, expected, "flags={flags}");
    }
}

#[test]
fn no_frame_plays_after_a_pause_of_the_client_until_it_has_read_its_input() {
    let (mut harness, _) = start_paused_reply();
    harness.now += Duration::from_millis(100);
    assert_eq!(harness.client.poll_event(harness.now), None);
    harness.advance_ms(5);
    assert_eq!(count_played_frames(&harness), 2);
}

#[test]
fn audio_continues_at_once_after_a_pause_of_the_client_that_is_not_audible() {
    let (mut harness, _) = start_paused_reply();
    harness.advance_ms(100);
    harness.now += Duration::from_millis(50);
    assert!(harness.client.poll_event(harness.now).is_some());
}

#[test]
fn revocation_is_confirmed_and_applies_the_short_fence() {
    let (mut harness, _) = start_call();
    send_reply(&mut harness, 50);
    set_fence(&mut harness, 2, false);
    harness.advance_ms(1);
    harness.controllers[0].is_delayed = true;
    harness.advance_ms(300);
    assert_eq!(harness.controllers[0].confirmed_serials, [2]);
    assert_eq!(count_played_frames(&harness), 5);
}

#[test]
fn pause_discards_the_queue_but_not_the_frames_of_its_batch() {
    let (mut harness, _) = start_call();
    send_reply(&mut harness, 50);
    harness.advance_ms(1);
    harness.controllers[0].push_control(0, Kind::Pause(Default::default()));
    send_reply(&mut harness, 3);
    harness.advance_ms(300);
    assert_eq!(count_played_frames(&harness), 3);
}
