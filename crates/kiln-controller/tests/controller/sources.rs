//! Calls with several sources, and changes of their owner.

use std::time::Duration;

use kiln_client::CallOutcome;
use kiln_protocol::ingest::{GatewayReport, SourceKind};
use kiln_protocol::record::CloseReason;

use crate::gateways::{Gateway, Harness};

fn start_with_spare_gateways() -> Harness {
    let mut harness = Harness::start();
    (1..3).for_each(|index| harness.gateways[index].accepts_invitations = true);
    // Only a gateway that has been healthy for 2 s gets the calls of a silent one.
    harness.run_for(2000);
    harness
}

/// Every frame of primary sources is in the log once, in order or late.
#[track_caller]
fn assert_logged_once(harness: &Harness) {
    let sent_count: u32 = harness
        .gateways
        .iter()
        .map(|gateway| gateway.sent_count)
        .sum();
    let logged_count: u64 = harness
        .get_counters(["caller_frames", "late_frames"])
        .iter()
        .sum();
    assert_eq!(logged_count, u64::from(sent_count));
}

#[test]
fn failed_gateway_is_replaced_within_its_timeout_without_a_takeover() {
    type Fault = fn(&mut Harness);
    let cases: [(Fault, u64); 3] = [
        (|harness| harness.disconnect_gateway(0), 130),
        (|harness| harness.gateways[0].is_sending_blocked = true, 680),
        (
            |harness| harness.gateways[0].is_receiving_blocked = true,
            760,
        ),
    ];
    for (fail_gateway, limit_ms) in cases {
        let mut harness = start_with_spare_gateways();
        fail_gateway(&mut harness);
        let (index, elapsed) = harness.wait_for_new_owner();
        assert!(elapsed <= Duration::from_millis(limit_ms), "{elapsed:?}");
        harness.move_media(index);
        harness.run_for(3000);
        harness.assert_all_frames_logged(index, None);
        assert_eq!(harness.get_counters(["owner_changes", "takeovers"]), [1, 0]);
    }
}

#[test]
fn gateway_that_fails_just_after_the_spares_start_is_replaced_once_they_are_stable() {
    // The greeting is playing, so the long fence must expire first.
    for (is_silent, limit_ms) in [(false, 580), (true, 2130)] {
        let mut harness = Harness::start();
        (1..3).for_each(|index| harness.gateways[index].accepts_invitations = true);
        match is_silent {
            true => harness.gateways[0].is_sending_blocked = true,
            false => harness.disconnect_gateway(0),
        }
        let (index, elapsed) = harness.wait_for_new_owner();
        assert!(elapsed <= Duration::from_millis(limit_ms), "{elapsed:?}");
        harness.move_media(index);
        harness.run_for(3000);
        harness.assert_all_frames_logged(index, None);
    }
}

#[test]
fn frames_of_a_gateway_that_was_cut_off_arrive_late_without_a_takeover() {
    for loses_connections in [false, true] {
        let mut harness = start_with_spare_gateways();
        harness.gateways[0].is_sending_blocked = true;
        let (index, _) = harness.wait_for_new_owner();
        harness.move_media(index);
        harness.run_for(3000);
        if loses_connections {
            harness.disconnect_gateway(0);
            harness.connect_gateway(0);
        }
        harness.gateways[0].is_sending_blocked = false;
        harness.run_for(1000);
        harness.assert_all_frames_logged(0, Some(CallOutcome::Superseded));
        harness.assert_all_frames_logged(index, None);
        assert_logged_once(&harness);
        let [late_count, takeover_count] = harness.get_counters(["late_frames", "takeovers"]);
        assert!(
            late_count >= 25 && takeover_count == 0,
            "{late_count} {takeover_count}"
        );
    }
}

#[test]
fn gateway_that_only_lost_its_connections_keeps_its_call() {
    let mut harness = start_with_spare_gateways();
    harness.disconnect_gateway(0);
    harness.connect_gateway(0);
    harness.run_for(5000);
    harness.assert_all_frames_logged(0, None);
    assert_eq!(harness.gateways[0].owner_number, Some(0));
}

#[test]
fn gateway_death_loses_no_frame_of_a_call_with_a_copy() {
    let mut harness = Harness::start();
    harness.credentials.as_mut().unwrap().resume_token.clear();
    harness.attach_source(1, SourceKind::Redundant);
    let first_frame = harness.gateways[0].sent_count;
    harness.gateways[1].has_media = true;
    harness.run_for(1000);
    harness.disconnect_gateway(0);
    harness.run_for(1000);
    harness.assert_all_frames_logged(1, None);
    let expected_count = u64::from(first_frame + harness.gateways[1].sent_count);
    assert_eq!(
        harness.get_counters(["caller_frames", "late_frames", "takeovers"]),
        [expected_count, 0, 0]
    );
}

#[test]
fn former_owner_plays_nothing_after_a_partition_in_which_the_copy_delivered_a_sound() {
    let mut harness = Harness::start();
    harness.attach_source(1, SourceKind::Redundant);
    harness.gateways[1].has_media = true;
    harness.run_for(100);
    let set_blocked = |harness: &mut Harness, is_blocked| {
        harness.gateways[0].is_sending_blocked = is_blocked;
        harness.gateways[0].is_receiving_blocked = is_blocked;
    };
    set_blocked(&mut harness, true);
    harness.is_caller_speaking = true;
    harness.run_for(100);
    harness.is_caller_speaking = false;
    harness.run_for(700);
    harness.attach_source(2, SourceKind::Stream);
    harness.gateways[2].has_media = true;
    harness.wait_for_new_owner();
    let played_count = harness.gateways[0].played_count;
    set_blocked(&mut harness, false);
    harness.run_for(500);
    assert!(played_count > 0);
    assert_eq!(harness.gateways[0].played_count, played_count);
}

#[test]
fn stream_needs_the_resume_token() {
    for token in ["", "wrong"] {
        let mut harness = Harness::start();
        harness.credentials.as_mut().unwrap().resume_token = token.into();
        harness.attach_source(1, SourceKind::Stream);
        harness.run_for(200);
        assert_eq!(harness.gateways[1].outcome, Some(CallOutcome::UnknownCall));
    }
}

#[test]
fn redirect_without_a_stream_neither_takes_nor_ends_the_call() {
    let mut harness = Harness::start();
    harness.attach_source(1, SourceKind::Stream);
    harness.run_for(2000);
    let gateway = &mut harness.gateways[1];
    gateway.client.close_call(
        harness.cluster.now,
        gateway.call.unwrap(),
        CloseReason::Lost,
    );
    harness.run_for(200);
    assert_eq!(harness.gateways[1].outcome, Some(CallOutcome::Superseded));
    harness.assert_all_frames_logged(0, None);
    assert_eq!(harness.get_counters(["owner_changes"]), [0]);
}

#[test]
fn rejected_reinvite_does_not_end_a_call_that_a_slow_gateway_has_yet_to_answer() {
    let mut harness = Harness::start_call(false);
    harness.gateways[1].accepts_invitations = true;
    harness.gateways[0].is_sending_blocked = true;
    harness.wait_for_new_owner();
    let gateway = &mut harness.gateways[1];
    gateway.accepts_invitations = false;
    gateway.client.close_call(
        harness.cluster.now,
        gateway.call.unwrap(),
        CloseReason::Lost,
    );
    harness.run_for(200);
    harness.gateways[0].is_sending_blocked = false;
    harness.move_media(0);
    harness.run_for(1000);
    harness.assert_all_frames_logged(0, None);
    assert_eq!(harness.gateways[0].owner_number, Some(2));
}

#[test]
fn stop_of_a_stream_during_a_redirect_is_not_a_hang_up() {
    for (silence_ms, expected) in [(0, CallOutcome::Closed), (1000, CallOutcome::Superseded)] {
        let mut harness = Harness::start();
        harness.gateways[0].is_sending_blocked = true;
        harness.run_for(silence_ms);
        let gateway = &mut harness.gateways[0];
        gateway.is_sending_blocked = false;
        gateway
            .client
            .report_stream_stop(harness.cluster.now, gateway.call.unwrap());
        harness.assert_all_frames_logged(0, Some(expected));
    }
}

#[test]
fn redirect_at_the_end_of_an_outage_loses_no_retained_frame() {
    for outage_ms in [3000, 12_000, 21_000] {
        let mut harness = Harness::start();
        harness.cluster.stalled_disk_count = 2;
        harness.run_for(outage_ms);
        harness.attach_source(1, SourceKind::Stream);
        harness.move_media(1);
        harness.run_for(300);
        harness.cluster.stalled_disk_count = 0;
        harness.wait_for_new_owner();
        harness.run_for(6000);
        harness.assert_all_frames_logged(0, Some(CallOutcome::Superseded));
        harness.assert_all_frames_logged(1, None);
    }
}

#[test]
fn controller_that_was_cut_off_keeps_the_call_open_for_the_retained_frames() {
    let mut harness = Harness::start();
    for is_cut_off in [true, false] {
        harness.cluster.stalled_disk_count = if is_cut_off { 3 } else { 0 };
        harness.gateways[0].is_sending_blocked = is_cut_off;
        harness.gateways[0].is_receiving_blocked = is_cut_off;
        harness.run_for(14_000);
    }
    harness.assert_all_frames_logged(0, None);
}

#[test]
fn log_stays_open_until_an_absent_gateway_delivers_restarts_or_times_out() {
    for (does_return, does_restart, wait_ms) in [
        (true, false, 6000),
        (true, true, 1200),
        (false, false, 40_000),
    ] {
        let mut harness = start_with_spare_gateways();
        harness.disconnect_gateway(0);
        let (index, _) = harness.wait_for_new_owner();
        harness.move_media(index);
        harness.run_for(500);
        let gateway = &mut harness.gateways[index];
        gateway.client.close_call(
            harness.cluster.now,
            gateway.call.unwrap(),
            CloseReason::CallerHungUp,
        );
        harness.assert_all_frames_logged(index, Some(CallOutcome::Closed));
        harness.run_for(30_000);
        assert_eq!(harness.get_counters(["calls_closed"]), [0]);
        if does_restart {
            harness.gateways[0] = Gateway::new(9);
        }
        if does_return {
            harness.connect_gateway(0);
        }
        harness.run_for(wait_ms);
        assert_eq!(harness.get_counters(["calls_closed"]), [1]);
        if does_return && !does_restart {
            assert_logged_once(&harness);
        }
    }
}

#[test]
fn call_left_by_a_retried_open_is_not_offered_for_adoption() {
    let mut harness = Harness::start();
    let (now, gateway) = (harness.cluster.now, &mut harness.gateways[1]);
    let call = gateway.client.open_call(now, "+15550101", 0);
    gateway
        .client
        .save_carrier_state(now, call, "dialog".into());
    gateway.is_receiving_blocked = true;
    harness.run_for(100);
    harness.disconnect_gateway(1);
    harness.gateways[1].is_receiving_blocked = false;
    harness.connect_gateway(1);
    harness.run_for(8000);
    assert_eq!(
        harness.get_counters(["calls_admitted", "adoption_requests"]),
        [3, 0]
    );
}

#[test]
fn closed_call_is_offered_for_adoption_only_if_its_gateway_fails_at_once() {
    for (delay_ms, expected_count) in [(4, 2), (500, 2), (2500, 0)] {
        let mut harness = Harness::start();
        let gateway = &mut harness.gateways[0];
        gateway.client.close_call(
            harness.cluster.now,
            gateway.call.unwrap(),
            CloseReason::AgentHungUp,
        );
        gateway.has_media = false;
        harness.run_for(delay_ms);
        harness.disconnect_gateway(0);
        harness.run_for(3000);
        assert_eq!(
            harness.get_counters(["calls_closed", "adoption_requests"]),
            [1, expected_count]
        );
    }
}

#[test]
fn retained_frames_are_logged_soon_after_a_long_outage() {
    for outage_ms in [12_000, 14_000, 16_000] {
        let mut harness = Harness::start();
        harness.cluster.stalled_disk_count = 3;
        harness.disconnect_gateway(0);
        harness.run_for(outage_ms);
        let retained_count = harness.gateways[0].sent_count;
        harness.cluster.stalled_disk_count = 0;
        harness.connect_gateway(0);
        harness.run_for(800);
        assert!(
            harness.gateways[0].acknowledged_count >= retained_count,
            "outage_ms {outage_ms}"
        );
    }
}

#[test]
fn call_is_redirected_if_no_stream_follows_a_requested_close() {
    for has_new_stream in [false, true] {
        let mut harness = Harness::start();
        harness.run_for(2000);
        harness.gateways[0]
            .client
            .set_gateway_report(GatewayReport {
                is_draining: true,
                ..Default::default()
            });
        let has_request = |harness: &Harness| {
            harness
                .gateways
                .iter()
                .any(|gateway| gateway.has_redirect_request)
        };
        for _ in 0..1000 {
            if harness.get_counters(["adoption_requests"]) == [0] {
                harness.run_for(20);
            }
        }
        let gateway = &mut harness.gateways[0];
        gateway.has_media = false;
        gateway
            .client
            .end_source(harness.cluster.now, gateway.call.unwrap());
        harness.run_for(1000);
        assert!(!has_request(&harness));
        if has_new_stream {
            harness.attach_source(1, SourceKind::Stream);
        }
        harness.run_for(1000);
        assert_eq!(has_request(&harness), !has_new_stream);
    }
}

#[test]
fn earlier_frames_of_a_returning_owner_retire_no_source() {
    let mut harness = Harness::start();
    harness.gateways[1].accepts_invitations = true;
    for (old, new) in [(0, 1), (1, 0), (0, 1)] {
        harness.run_for(3000);
        harness.gateways[old].is_sending_blocked = true;
        harness.run_for(1500);
        assert!(harness.gateways[new].owner_number.is_some());
        harness.gateways[old].has_media = true;
        harness.run_for(100);
        harness.gateways[old].is_sending_blocked = false;
    }
    // The re-INVITE is delayed, and the carrier suppresses the caller's silence.
    harness.gateways[0].has_media = false;
    harness.run_for(500);
    assert_eq!(harness.gateways[0].outcome, None);
}

#[test]
fn delayed_request_does_not_supersede_the_gateway_that_has_the_media() {
    for kind in [SourceKind::Stream, SourceKind::Invited] {
        let mut harness = Harness::start();
        harness.gateways[1].is_sending_blocked = true;
        harness.attach_source(1, kind);
        harness.run_for(40);
        harness.attach_source(2, SourceKind::Stream);
        harness.move_media(2);
        assert_eq!(harness.wait_for_new_owner().0, 2);
        harness.run_for(200);
        harness.gateways[1].is_sending_blocked = false;
        harness.run_for(2000);
        assert_eq!(harness.gateways[1].owner_number, None);
        assert_eq!(harness.get_counters(["owner_changes"]), [1]);
        harness.assert_all_frames_logged(2, None);
    }
}

#[test]
fn carrier_is_asked_to_redirect_at_once_only_if_the_failed_owner_keeps_its_stream() {
    type Fault = fn(&mut Harness);
    let cases: [(Fault, u64); 2] = [
        (|harness| harness.disconnect_gateway(0), 1400),
        (
            |harness| {
                (harness.gateways[0].client).set_gateway_report(GatewayReport {
                    hears_carrier: Some(false),
                    ..Default::default()
                })
            },
            100,
        ),
    ];
    for (fail_gateway, wait_ms) in cases {
        let mut harness = Harness::start();
        harness.run_for(2000);
        fail_gateway(&mut harness);
        for (duration_ms, expected) in [(wait_ms, false), (400, true)] {
            harness.run_for(duration_ms);
            let mut gateways = harness.gateways.iter();
            assert_eq!(
                gateways.any(|gateway| gateway.has_redirect_request),
                expected,
                "wait_ms {wait_ms}"
            );
        }
        let is_owner_connected = !harness.gateways[0].connections.is_empty();
        assert_eq!(
            (harness.gateways.iter()).any(|gateway| gateway.has_probe_request),
            is_owner_connected
        );
    }
}

#[test]
fn gateway_keeps_a_new_stream_after_a_partition_in_which_its_calls_moved_away() {
    let mut harness = Harness::start();
    harness.run_for(2000);
    for (is_cut_off, hears_carrier, duration_ms) in [
        (true, None, 700),
        // The gateway does not know that its calls have moved, so it misses their audio.
        (true, Some(false), 1800),
        (false, None, 500),
    ] {
        let gateway = &mut harness.gateways[1];
        (gateway.is_sending_blocked, gateway.is_receiving_blocked) = (is_cut_off, is_cut_off);
        gateway.client.set_gateway_report(GatewayReport {
            hears_carrier,
            ..Default::default()
        });
        harness.run_for(duration_ms);
    }
    harness.attach_source(1, SourceKind::Stream);
    harness.move_media(1);
    let (index, elapsed) = harness.wait_for_new_owner();
    assert!(
        index == 1 && elapsed <= Duration::from_millis(200),
        "{elapsed:?}"
    );
    harness.run_for(3000);
    assert_eq!(
        harness.get_counters(["owner_changes", "adoption_requests"]),
        [1, 0]
    );
}

#[test]
fn gateway_keeps_a_new_stream_as_soon_as_it_hears_the_carrier_again() {
    let mut harness = Harness::start();
    harness.run_for(2000);
    for (hears_carrier, duration_ms) in [(false, 1500), (true, 120)] {
        (harness.gateways[1].client).set_gateway_report(GatewayReport {
            hears_carrier: Some(hears_carrier),
            ..Default::default()
        });
        harness.run_for(duration_ms);
    }
    harness.attach_source(1, SourceKind::Stream);
    harness.move_media(1);
    harness.run_for(200);
    assert!(harness.gateways[1].owner_number.is_some());
    harness.run_for(3000);
    assert_eq!(harness.get_counters(["adoption_requests"]), [0]);
}

#[test]
fn new_owner_learns_whether_the_frames_stopped_in_speech() {
    for is_speech in [false, true] {
        let mut harness = start_with_spare_gateways();
        harness.is_caller_speaking = is_speech;
        harness.run_for(200);
        harness.disconnect_gateway(0);
        let (index, _) = harness.wait_for_new_owner();
        assert_eq!(harness.gateways[index].is_speech_interrupted, is_speech);
    }
}
