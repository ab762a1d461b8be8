use std::time::Duration;

use kiln_client::CallHandle;
use kiln_liveness::LinkState;
use kiln_protocol::Epoch;
use kiln_protocol::frame::{AgentFrame, SILENCE};
use kiln_protocol::ingest::PacketCounts;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::harness::Harness;

/// Opens 20 calls on controller 0 of three.
fn start_calls() -> Harness {
    let mut harness = Harness::new(3, 100);
    harness.open_calls(20);
    harness
}

fn run_with_round_trips(harness: &mut Harness, round_trips_ms: [u64; 3], duration_ms: u64) {
    for (controller, round_trip_ms) in harness.controllers.iter_mut().zip(round_trips_ms) {
        controller.round_trip_ms = round_trip_ms;
    }
    harness.advance_ms(duration_ms);
}

#[test]
fn calls_leave_a_controller_that_has_long_been_late_only_for_spare_budget() {
    for (limit, is_overloaded, expected) in [(100, false, 20), (5, false, 5), (100, true, 0)] {
        let harness = &mut start_calls();
        harness.controllers[2].limit = Some(limit);
        harness.controllers[2].is_overloaded = is_overloaded;
        run_with_round_trips(harness, [300, 300, 0], 4900);
        assert_eq!(harness.client.metrics().failover_count, 0);
        run_with_round_trips(harness, [300, 300, 0], 3000);
        assert_eq!(harness.controllers[2].streams.len(), expected);
    }
}

#[test]
fn lateness_of_overloaded_controllers_is_not_a_slow_link() {
    let harness = &mut start_calls();
    for controller in &mut harness.controllers {
        controller.is_overloaded = true;
    }
    run_with_round_trips(harness, [300; 3], 8000);
    assert_eq!(harness.client.get_best_link_state(), LinkState::Healthy);
    assert_eq!(harness.client.metrics().failover_count, 0);
}

#[test]
fn calls_stay_while_the_other_links_are_slow_in_turn() {
    let harness = &mut start_calls();
    for _ in 0..5 {
        run_with_round_trips(harness, [150, 150, 0], 500);
        run_with_round_trips(harness, [150, 0, 150], 500);
    }
    assert_eq!(harness.client.get_best_link_state(), LinkState::Healthy);
    run_with_round_trips(harness, [150; 3], 1001);
    assert_eq!(harness.client.get_best_link_state(), LinkState::Slow);
    assert_eq!(harness.client.metrics().failover_count, 0);
}

#[test]
fn earlier_faults_avoid_a_controller_only_while_most_are_healthy() {
    let harness = &mut start_calls();
    for _ in 0..3 {
        run_with_round_trips(harness, [0, 0, 150], 1500);
        run_with_round_trips(harness, [0; 3], 3000);
    }
    assert_eq!(harness.client.link_monitor().get_state(2), LinkState::Slow);
    run_with_round_trips(harness, [150, 150, 0], 6100);
    assert_eq!(harness.controllers[2].streams.len(), 20);
}

#[test]
fn pause_of_the_client_is_not_a_slow_link() {
    let harness = &mut start_calls();
    run_with_round_trips(harness, [150, 0, 0], 20);
    harness.now += Duration::from_secs(3);
    run_with_round_trips(harness, [3000, 0, 0], 20);
    run_with_round_trips(harness, [0; 3], 100);
    assert_eq!(harness.client.metrics().failover_count, 0);
}

#[test]
fn quick_link_to_a_controller_without_a_quorum_does_not_count() {
    let harness = &mut start_calls();
    harness.controllers[2].lacks_quorum = true;
    run_with_round_trips(harness, [150, 150, 0], 1100);
    assert_eq!(harness.client.get_best_link_state(), LinkState::Slow);
}

#[test]
fn calls_leave_a_blocked_uplink_together_unless_all_uplinks_are_blocked() {
    for (blocked_count, expected_failover_count) in [(1, 20), (3, 0)] {
        let harness = &mut Harness::new(3, 100);
        let calls = harness.open_calls(20);
        for controller in &mut harness.controllers[..blocked_count] {
            controller.uplink_blocked_at = Some(harness.now);
        }
        harness.send_audio(&calls, 24);
        assert_eq!(harness.client.metrics().failover_count, 0);
        harness.send_audio(&calls, if blocked_count == 1 { 2 } else { 26 });
        assert_eq!(
            harness.client.metrics().failover_count,
            expected_failover_count
        );
    }
}

/// Reports 40 packets in each direction of each link every 250 ms, lost at `loss_rates`.
fn run_with_loss(harness: &mut Harness, loss_rates: [f64; 3], duration_ms: u64) {
    let mut rng = SmallRng::seed_from_u64(harness.now.as_micros());
    for _ in 0..duration_ms / 250 {
        for (index, loss_rate) in loss_rates.into_iter().enumerate() {
            let counts = [(); 2].map(|()| PacketCounts {
                sent_count: 40,
                lost_count: (0..40).filter(|_| rng.random_bool(loss_rate)).count() as u32,
            });
            harness.client.record_packets(index, counts);
        }
        harness.advance_ms(250);
    }
}

#[test]
fn calls_leave_a_lossy_link_and_use_it_again_only_after_the_loss_ends() {
    let harness = &mut start_calls();
    run_with_loss(harness, [0.1, 0.0, 0.0], 2000);
    assert_eq!(harness.controllers[0].streams.len(), 0);
    for _ in 0..15 {
        run_with_loss(harness, [0.1, 0.0, 0.0], 1000);
        harness.open_calls(1);
    }
    assert_eq!(harness.controllers[0].streams.len(), 0);
    let problem = harness.client.build_problem(0, "controller-0").unwrap();
    assert_eq!(problem.detail, "its link loses packets");
    run_with_loss(harness, [0.0; 3], 1000);
    harness.open_calls(1);
    assert_eq!(harness.controllers[0].streams.len(), 1);
    assert_eq!(harness.client.build_problem(0, "controller-0"), None);
}

#[test]
fn slight_loss_and_loss_on_every_link_move_no_call() {
    for loss_rates in [[0.01, 0.0, 0.0], [0.01; 3], [0.1; 3]] {
        let harness = &mut start_calls();
        run_with_loss(harness, loss_rates, 30_000);
        assert_eq!(harness.client.metrics().failover_count, 0, "{loss_rates:?}");
        assert_eq!(harness.client.get_best_link_state(), LinkState::Healthy);
    }
}

/// Has controller 0 send `frame_count` frames to its first call, while the callers send theirs.
fn play_reply(harness: &mut Harness, calls: &[CallHandle], frame_count: usize) {
    for _ in 0..frame_count {
        harness.controllers[0].frames.push(AgentFrame {
            stream: 0,
            epoch: Epoch::new(1, 1),
            index: harness.client.metrics().played_frame_count as u32,
            stamp_us: harness.now.as_micros(),
            audio: SILENCE,
        });
        harness.send_audio(calls, 1);
    }
}

#[test]
fn call_leaves_a_lossy_link_only_after_its_reply() {
    let harness = &mut Harness::new(3, 100);
    let calls = harness.open_calls(2);
    play_reply(harness, &calls, 5);
    let counts = PacketCounts {
        sent_count: 100,
        lost_count: 10,
    };
    harness.client.record_packets(0, [counts; 2]);
    play_reply(harness, &calls, 50);
    assert_eq!(harness.client.metrics().played_frame_count, 55);
    assert_eq!(harness.controllers[0].streams.len(), 1);
    harness.advance_ms(200);
    assert_eq!(harness.controllers[0].streams.len(), 0);
}

#[test]
fn expired_lease_without_a_backlog_does_not_count_against_the_controller() {
    let harness = &mut start_calls();
    harness.controllers[0].is_log_unavailable = true;
    play_reply(harness, &[], 100);
    assert!(harness.client.metrics().rewind_count > 50);
    assert_eq!(harness.client.metrics().failover_count, 0);
}

#[test]
fn acknowledgements_that_outlast_the_lease_move_a_call_only_if_the_others_have_a_quick_log() {
    for is_log_slow_for_all in [false, true] {
        let harness = &mut Harness::new(3, 100);
        let calls = harness.open_calls(1);
        for (index, controller) in harness.controllers.iter_mut().enumerate() {
            if index == 0 || is_log_slow_for_all {
                (controller.log_delay_ms, controller.is_overloaded) = (700, true);
            }
        }
        harness.send_audio(&calls, 24);
        assert_eq!(harness.client.metrics().failover_count, 0);
        harness.send_audio(&calls, 110);
        assert_eq!(
            harness.controllers[0].streams.len(),
            is_log_slow_for_all.into()
        );
    }
}

/// After a zone's loss, every controller is over its limit and needs both remaining replicas of a group.
#[test]
fn muted_call_leaves_a_late_link_to_its_log_group_although_all_controllers_are_overloaded() {
    for (other_late_mask, expected_count) in [(0, 1), (0b10, 1), (0b01, 0)] {
        let harness = &mut Harness::new(6, 100);
        let calls = harness.open_calls(1);
        for controller in &mut harness.controllers {
            (controller.limit, controller.foreign_call_count) = (Some(100), 110);
            controller.is_overloaded = true;
            controller.late_group_mask = Some(other_late_mask);
            if !controller.streams.is_empty() {
                (controller.log_delay_ms, controller.late_group_mask) = (1500, Some(0b01));
            }
        }
        harness.send_audio(&calls, 105);
        let failover_count = harness.client.metrics().failover_count;
        assert_eq!(failover_count, expected_count, "{other_late_mask:#b}");
    }
}

#[test]
fn new_call_is_refused_if_only_an_avoided_controller_has_room() {
    let harness = &mut start_calls();
    run_with_loss(harness, [0.2, 0.0, 0.0], 2000);
    (1..3).for_each(|index| harness.controllers[index].capacity = 0);
    run_with_loss(harness, [0.2, 0.0, 0.0], 500);
    harness.open_calls(1);
    harness.advance_ms(50);
    assert_eq!(harness.list_outcomes(), [kiln_client::CallOutcome::Refused]);
}

#[test]
fn call_without_audio_moves_to_a_full_controller() {
    for is_lossy in [false, true] {
        let harness = &mut Harness::new(3, 100);
        let calls = harness.open_calls(1);
        for controller in &mut harness.controllers[1..] {
            (controller.limit, controller.is_overloaded) = (Some(0), is_lossy);
        }
        harness.controllers[0].round_trip_ms = if is_lossy { 0 } else { 200 };
        for _ in 0..200 {
            let counts = PacketCounts {
                sent_count: 5,
                lost_count: is_lossy.into(),
            };
            harness.client.record_packets(0, [counts; 2]);
            harness.controllers[0].frames.push(AgentFrame {
                stream: 0,
                epoch: Epoch::new(1, 1),
                index: 0,
                stamp_us: (harness.now - Duration::from_millis(200)).as_micros(),
                audio: SILENCE,
            });
            harness.send_audio(&calls, 1);
        }
        assert_eq!(
            harness.controllers[0].streams.len(),
            0,
            "is_lossy {is_lossy}"
        );
    }
}

#[test]
fn saturated_controllers_keep_their_calls_through_a_silence_or_a_late_quorum() {
    for is_silent in [false, true] {
        let harness = &mut start_calls();
        for controller in &mut harness.controllers {
            controller.is_overloaded = true;
        }
        run_with_round_trips(harness, [300; 3], 1000);
        let controller = &mut harness.controllers[0];
        (controller.is_silent, controller.lacks_quorum) = (is_silent, !is_silent);
        harness.advance_ms(2900);
        assert_eq!(harness.client.metrics().failover_count, 0);
        harness.advance_ms(200);
        assert_eq!(harness.controllers[0].streams.len(), 20);
        let expected = if is_silent { 20 } else { 0 };
        assert_eq!(harness.client.metrics().failover_count, expected);
    }
}
