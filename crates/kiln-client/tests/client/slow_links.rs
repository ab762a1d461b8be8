use std::time::Duration;

use kiln_liveness::LinkState;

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
fn calls_leave_a_slow_link_for_a_healthy_one_although_it_is_overloaded() {
    let harness = &mut start_calls();
    harness.controllers[2].is_overloaded = true;
    run_with_round_trips(harness, [150, 150, 0], 900);
    assert_eq!(harness.client.metrics().failover_count, 0);
    run_with_round_trips(harness, [150, 150, 150], 50);
    run_with_round_trips(harness, [150, 150, 0], 1100);
    assert_eq!(harness.controllers[2].streams.len(), 20);
    harness.open_calls(1);
    assert_eq!(harness.controllers[2].streams.len(), 21);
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
        harness.send_audio(&calls, 7);
        assert_eq!(harness.client.metrics().failover_count, 0);
        harness.send_audio(&calls, if blocked_count == 1 { 2 } else { 26 });
        assert_eq!(
            harness.client.metrics().failover_count,
            expected_failover_count
        );
    }
}
