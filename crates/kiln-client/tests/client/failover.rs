use std::time::Duration;

use kiln_client::{CallOutcome, ClientEvent, RESUME_TIMEOUT};
use kiln_protocol::ingest::controller_control::Kind;
use kiln_protocol::ingest::{Downlink, Released};
use kiln_protocol::record::CloseReason;

use crate::harness::Harness;

#[test]
fn closed_connection_spreads_its_calls_over_the_other_controllers() {
    let mut harness = Harness::new(3, 1000);
    let calls = harness.open_calls(300);
    harness.controllers[0].is_silent = true;
    harness.send_audio(&calls, 3);
    harness.client.handle_disconnected(harness.now, 0);
    harness.send_audio(&calls, 1);
    assert!(harness.logs.iter().all(|log| log.frames.len() == 4));
    assert!(
        harness.controllers[1..]
            .iter()
            .all(|controller| controller.streams.len() > 120)
    );
}

#[test]
fn interruption_that_a_controller_has_not_acknowledged_reaches_its_successor() {
    let mut harness = Harness::new(2, 10);
    let calls = harness.open_calls(1);
    harness.controllers[0].is_silent = true;
    harness.client.interrupt_playout(harness.now, calls[0]);
    harness.send_audio(&calls, 40);
    let rewinds = &harness.controllers[1].rewinds;
    assert!(matches!(rewinds[..], [rewind] if rewind.is_interrupted()));
}

#[test]
fn silent_zone_costs_one_timeout_and_no_frame() {
    let mut harness = Harness::new(6, 1000);
    let calls = harness.open_calls(1000);
    harness.send_audio(&calls, 2);
    for index in [0, 3] {
        harness.controllers[index].is_silent = true;
    }
    harness.send_audio(&calls, 30);
    assert!(
        harness
            .logs
            .iter()
            .all(|log| log.frames.len() == 32 && log.resume_counters == [1])
    );
    assert!(
        harness.largest_batch_bytes < 300_000,
        "a backlog must be split into batches"
    );
}

#[test]
fn stalled_call_moves_after_one_to_two_seconds() {
    let mut harness = Harness::new(2, 10);
    let calls = harness.open_calls(1);
    harness.controllers[0].is_log_unavailable = true;
    harness.send_audio(&calls, 49);
    assert_eq!(harness.client.metrics().failover_count, 0);
    harness.send_audio(&calls, 53);
    assert_eq!(harness.logs[0].frames.len(), 102);
}

#[test]
fn stalled_calls_move_only_while_most_other_controllers_have_a_reserve() {
    for (overloaded_count, limit, expected) in [
        (6, 1000, 0..=0),
        (4, 1000, 0..=0),
        (1, 0, 0..=0),
        // The moves end once three of the five have 1.25 times their limit.
        (1, 8, 41..=50),
        (1, 1000, 100..=100),
    ] {
        let mut harness = Harness::new(6, 0);
        harness.controllers[0].capacity = 100;
        harness.advance_ms(1);
        let calls = harness.open_calls(100);
        for (index, controller) in harness.controllers.iter_mut().enumerate() {
            (controller.limit, controller.is_overloaded) = (Some(limit), index < overloaded_count);
        }
        harness.controllers[0].is_log_unavailable = true;
        harness.send_audio(&calls, 240);
        let failover_count = harness.client.metrics().failover_count;
        assert!(
            expected.contains(&failover_count),
            "{overloaded_count}, {limit}: {failover_count}"
        );
    }
}

#[test]
fn takeover_in_progress_is_not_abandoned() {
    let mut harness = Harness::new(3, 10);
    let calls = harness.open_calls(1);
    for controller in &mut harness.controllers {
        controller.ignores_resumes = true;
    }
    harness.client.handle_disconnected(harness.now, 0);
    harness.send_audio(&calls, 400);
    assert_eq!(harness.logs[0].resume_counters, [1]);
}

#[test]
fn short_stall_of_one_connection_or_long_stall_of_every_connection_moves_no_call() {
    for (silent_count, frame_count) in [(1, 5), (3, 100)] {
        let mut harness = Harness::new(3, 10);
        let calls = harness.open_calls(1);
        for index in 0..silent_count {
            harness.controllers[index].is_silent = true;
        }
        harness.send_audio(&calls, frame_count);
        // Another connection recovers before that of the call.
        harness.controllers[2].is_silent = false;
        harness.send_audio(&calls, 2);
        assert_eq!(harness.client.metrics().failover_count, 0);
    }
}

#[test]
fn released_call_moves_at_once() {
    let mut harness = Harness::new(2, 10);
    let calls = harness.open_calls(1);
    harness.controllers[0].push_control(0, Kind::Released(Released { is_closed: false }));
    harness.send_audio(&calls, 1);
    assert_eq!(
        (
            harness.controllers[1].streams.len(),
            harness.logs[0].frames.len()
        ),
        (1, 1)
    );
}

#[test]
fn close_survives_a_failover() {
    let mut harness = Harness::new(2, 10);
    let calls = harness.open_calls(1);
    harness.controllers[0].is_silent = true;
    harness.send_audio(&calls, 3);
    harness
        .client
        .close_call(harness.now, calls[0], CloseReason::CallerHungUp);
    harness.send_audio(&calls, 30);
    assert_eq!(harness.logs[0].frames.len(), 3);
    assert_eq!(harness.list_outcomes(), [CallOutcome::Closed]);
}

#[test]
fn call_without_a_quorum_waits_for_the_resume_timeout() {
    let timeout_frame_count = (RESUME_TIMEOUT.as_millis() / 20) as usize;
    let mut harness = Harness::new(1, 10);
    let calls = harness.open_calls(1);
    harness.controllers[0].is_log_unavailable = true;
    harness.send_audio(&calls, timeout_frame_count);
    harness.controllers[0].is_log_unavailable = false;
    harness.send_audio(&calls, 50);
    assert_eq!(harness.logs[0].frames.len(), timeout_frame_count + 50);
    assert_eq!(harness.logs[0].resume_counters, []);

    harness.controllers[0].is_log_unavailable = true;
    harness.send_audio(&calls, timeout_frame_count + 105);
    assert_eq!(harness.list_outcomes(), [CallOutcome::Lost]);
}

#[test]
fn pause_of_the_client_expires_no_timeout() {
    let mut harness = Harness::new(2, 10);
    let calls = harness.open_calls(1);
    harness.client.send_gap(harness.now, calls[0]);
    harness.now += Duration::from_secs(60);
    harness.client.handle_timeout(harness.now);
    harness.send_audio(&calls, 1);
    assert_eq!(
        (
            harness.client.metrics().failover_count,
            harness.logs[0].frames.len()
        ),
        (0, 2)
    );
}

#[test]
fn adoption_starts_a_new_leg_and_supersedes_the_old_one() {
    let mut harness = Harness::new(1, 10);
    let calls = harness.open_calls(1);
    harness.send_audio(&calls, 1);
    let ClientEvent::Opened { credentials, .. } = harness.events[0].clone() else {
        panic!("expected Opened, found {:?}", harness.events[0]);
    };
    let adopted = harness
        .client
        .attach_source(harness.now, credentials, Default::default());
    harness.send_audio(&[adopted], 2);
    harness.controllers[0].push_control(0, Kind::Released(Released { is_closed: false }));
    harness.advance_ms(100);
    let positions: Vec<_> = harness.logs[0]
        .frames
        .iter()
        .map(|frame| (frame.leg, frame.sequence))
        .collect();
    assert_eq!(positions, [(0, 0), (1, 0), (1, 1)]);
    assert_eq!(harness.list_outcomes(), [CallOutcome::Superseded]);
}

#[test]
fn adoption_request_in_a_backlog_is_ignored() {
    let mut harness = Harness::new(1, 10);
    harness.advance_ms(3000);
    for (age_ms, expected) in [(20, true), (3000, false), (690, true)] {
        let downlink = Downlink {
            adoptions: vec![Default::default()],
            echoed_clock_us: Some((harness.now - Duration::from_millis(age_ms)).as_micros()),
            ..Default::default()
        };
        harness
            .client
            .handle_downlink(harness.now, 0, &downlink)
            .unwrap();
        assert_eq!(harness.client.poll_event(harness.now).is_some(), expected);
    }
}

#[test]
fn controllers_that_return_from_a_common_stall_in_turn_keep_their_calls() {
    let mut harness = Harness::new(6, 10);
    let calls = harness.open_calls(20);
    for controller in &mut harness.controllers {
        controller.is_delayed = true;
    }
    harness.send_audio(&calls, 35);
    for index in (0..6).rev() {
        harness.controllers[index].is_delayed = false;
        harness.send_audio(&calls, 15);
    }
    assert_eq!(harness.client.metrics().failover_count, 0);
    // The next fault is detected as quickly as ever.
    harness.send_audio(&calls, 15);
    harness.controllers[0].is_delayed = true;
    harness.send_audio(&calls, 26);
    assert_eq!(harness.client.metrics().failover_count, 10);
}

#[test]
fn stalled_call_stays_while_no_controller_has_a_quorum() {
    let mut harness = Harness::new(2, 10);
    let calls = harness.open_calls(1);
    for controller in &mut harness.controllers {
        (controller.is_log_unavailable, controller.is_overloaded) = (true, true);
        controller.lacks_quorum = true;
    }
    harness.send_audio(&calls, 300);
    assert_eq!(harness.client.metrics().failover_count, 0);
    harness.controllers[1].lacks_quorum = false;
    harness.controllers[1].is_log_unavailable = false;
    harness.send_audio(&calls, 65);
    assert_eq!(harness.client.metrics().failover_count, 1);
}

#[test]
fn resumes_avoid_a_controller_that_lacks_a_quorum() {
    let mut harness = Harness::new(3, 100);
    let calls = harness.open_calls(20);
    harness.controllers[1].lacks_quorum = true;
    harness.send_audio(&calls, 1);
    harness.client.handle_disconnected(harness.now, 0);
    harness.send_audio(&calls, 1);
    assert_eq!(harness.controllers[2].streams.len(), 20);
}

#[test]
fn calls_leave_a_controller_that_alone_lacks_their_log_group_although_all_are_overloaded() {
    // Every call is in group 0.
    for (quorum_group_mask, expected) in [(0, 500), (0b10, 500), (0b01, 0)] {
        let mut harness = Harness::new(2, 500);
        let calls = harness.open_calls(500);
        for controller in &mut harness.controllers {
            controller.is_overloaded = true;
        }
        harness.controllers[0].quorum_group_mask = Some(quorum_group_mask);
        harness.send_audio(&calls, 60);
        assert_eq!(harness.controllers[1].streams.len(), expected);
    }
}

#[test]
fn restarted_controller_gets_calls_only_from_controllers_that_have_long_been_full() {
    for (limit, expected_counts) in [(400, 0..=0), (300, 50..=100), (200, 140..=200)] {
        let mut harness = Harness::new(3, 1000);
        for controller in &mut harness.controllers {
            controller.limit = Some(300);
        }
        harness.controllers[2].is_silent = true;
        harness.advance_ms(540);
        let calls = harness.open_calls(600);
        harness.controllers[2].is_silent = false;
        for controller in &mut harness.controllers {
            controller.limit = Some(limit);
        }
        harness.send_audio(&calls, 240);
        assert_eq!(harness.controllers[2].streams.len(), 0);
        harness.send_audio(&calls, 350);
        let call_count = harness.controllers[2].streams.len();
        assert!(expected_counts.contains(&call_count), "{call_count}");
        let metrics = harness.client.metrics();
        assert_eq!(
            (metrics.failover_count, metrics.rebalance_count),
            (0, call_count as u64)
        );
        assert!(harness.logs.iter().all(|log| log.frames.len() >= 589));
    }
}

#[test]
fn stalled_calls_resume_soon_after_an_outage_of_their_log_group_alone() {
    let settings = kiln_client::ClientSettings {
        resume_timeout: RESUME_TIMEOUT * 6,
        ..Default::default()
    };
    let mut harness = Harness::with_settings(1, 10, settings);
    let calls = harness.open_calls(10);
    harness.controllers[0].is_log_unavailable = true;
    harness.controllers[0].quorum_group_mask = Some(0b10);
    harness.send_audio(&calls, 1000);
    harness.controllers[0].is_log_unavailable = false;
    harness.controllers[0].quorum_group_mask = Some(0b11);
    harness.advance_ms(400);
    assert!(harness.logs.iter().all(|log| log.frames.len() == 1000));
}

#[test]
fn controller_that_lacks_a_new_log_group_is_suspected_only_after_seconds() {
    let mut harness = Harness::new(2, 10);
    (harness.controllers.iter_mut())
        .for_each(|controller| controller.quorum_group_mask = Some(0b01));
    let calls = harness.open_calls(10);
    harness.send_audio(&calls, 50);
    harness.controllers[0].quorum_group_mask = Some(0b11);
    harness.send_audio(&calls, 200);
    let get_states =
        |harness: &mut Harness| [0, 1].map(|index| harness.client.link_monitor().get_state(index));
    let [healthy, state] = get_states(&mut harness);
    assert_eq!(
        (state, harness.client.metrics().failover_count),
        (healthy, 0)
    );
    harness.send_audio(&calls, 300);
    assert!(get_states(&mut harness)[1] > healthy);
}

#[test]
fn source_delivers_its_frames_soon_after_a_long_block_of_the_uplink() {
    let settings = kiln_client::ClientSettings {
        resume_timeout: RESUME_TIMEOUT * 6,
        ..Default::default()
    };
    let mut harness = Harness::with_settings(1, 10, settings);
    harness.open_calls(1);
    let ClientEvent::Opened { credentials, .. } = harness.events[0].clone() else {
        panic!("expected Opened, found {:?}", harness.events[0]);
    };
    harness.controllers[0].uplink_blocked_at = Some(harness.now);
    harness.advance_ms(1000);
    let source = (harness.client).attach_source(harness.now, credentials, Default::default());
    // 10.5 s, which exceeds `RESUME_TIMEOUT`. The downlink reports a quorum throughout.
    let frame_count = 525;
    harness.send_audio(&[source], frame_count);
    harness.controllers[0].uplink_blocked_at = None;
    harness.advance_ms(400);
    assert_eq!(harness.logs[0].frames.len(), frame_count);
}

#[test]
fn source_delivers_its_frames_soon_after_a_long_cut_of_the_link_to_its_host_alone() {
    let settings = kiln_client::ClientSettings {
        resume_timeout: RESUME_TIMEOUT * 6,
        ..Default::default()
    };
    let mut harness = Harness::with_settings(2, 10, settings);
    let calls = harness.open_calls(10);
    // Controller 1 reports a quorum throughout, and refuses the calls.
    harness.controllers[1].is_log_unavailable = true;
    harness.controllers[0].is_silent = true;
    harness.client.handle_disconnected(harness.now, 0);
    harness.controllers[0].streams.clear();
    harness.send_audio(&calls, 600);
    harness.controllers[0].is_silent = false;
    harness.client.handle_connected(harness.now, 0, 0);
    harness.advance_ms(1000);
    assert!(harness.logs.iter().all(|log| log.frames.len() == 600));
}

#[test]
fn backlogs_of_former_owners_are_paced_and_those_of_owners_are_not() {
    for (has_other_owners, expected_early_counts) in [(true, 40..=100), (false, 400..=400)] {
        let settings = kiln_client::ClientSettings {
            resume_timeout: RESUME_TIMEOUT * 6,
            ..Default::default()
        };
        let mut harness = Harness::with_settings(1, 400, settings);
        let calls = harness.open_calls(400);
        harness.client.handle_disconnected(harness.now, 0);
        harness.controllers[0].is_silent = true;
        harness.controllers[0].streams.clear();
        harness.send_audio(&calls, 400);
        harness.controllers[0].is_silent = false;
        harness.controllers[0].has_other_owners = has_other_owners;
        harness.client.handle_connected(harness.now, 0, 0);
        harness.advance_ms(350);
        let early_count = (harness.logs.iter())
            .filter(|log| !log.frames.is_empty())
            .count();
        assert!(
            expected_early_counts.contains(&early_count),
            "{early_count}"
        );
        harness.advance_ms(3500);
        assert!(harness.logs.iter().all(|log| log.frames.len() == 400));
    }
}
