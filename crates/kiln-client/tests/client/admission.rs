use kiln_client::CallOutcome;
use kiln_protocol::ingest::Open;

use crate::harness::Harness;

fn list_call_counts(harness: &Harness) -> Vec<usize> {
    harness
        .controllers
        .iter()
        .map(|controller| controller.streams.len())
        .collect()
}

#[test]
fn calls_fill_the_preferred_zone_and_then_the_whole_cluster() {
    let mut harness = Harness::new(6, 10);
    harness.open_calls(20);
    assert_eq!(list_call_counts(&harness), [10, 0, 0, 10, 0, 0]);
    harness.open_calls(40);
    assert_eq!(list_call_counts(&harness), [10; 6]);
    assert_eq!(harness.list_outcomes(), []);
}

#[test]
fn full_cluster_refuses_without_a_timeout() {
    let mut harness = Harness::new(30, 1);
    harness.open_calls(32);
    assert_eq!(harness.list_outcomes(), [CallOutcome::Refused; 2]);
    assert_eq!(harness.client.call_count(), 30);
}

#[test]
fn redial_finds_the_reserve_of_any_controller() {
    for index in 0..3 {
        let mut harness = Harness::new(3, 0);
        harness.controllers[index].reserve = 1;
        let open = Open {
            uses_reserve: Some(true),
            ..Default::default()
        };
        for _ in 0..2 {
            harness.client.send_open(harness.now, open.clone(), 0);
            harness.advance_ms(50);
            assert_eq!(list_call_counts(&harness)[index], 1);
        }
        assert_eq!(harness.list_outcomes(), [CallOutcome::Refused]);
    }
}

#[test]
fn unanswered_open_is_retried_on_another_controller_with_its_frames() {
    let mut harness = Harness::new(2, 10);
    harness.controllers[0].is_silent = true;
    let calls = harness.open_calls(1);
    harness.send_audio(&calls, 30);
    assert_eq!(list_call_counts(&harness), [0, 1]);
    assert_eq!(harness.logs[0].frames.len(), 30);
}

#[test]
fn open_without_controllers_is_refused_at_the_open_timeout() {
    let mut harness = Harness::new(0, 0);
    harness.open_calls(1);
    harness.advance_ms(5900);
    assert_eq!(harness.list_outcomes(), []);
    harness.advance_ms(200);
    assert_eq!(harness.list_outcomes(), [CallOutcome::Refused]);
}
