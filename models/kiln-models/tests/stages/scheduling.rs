//! Priorities, preemption, fences and dead-work accounting. Each request runs for 100 ms.

use std::num::NonZeroU32;

use kiln_protocol::node::Stage;
use kiln_protocol::worker::FailureReason::{self, Draining, Preempted, QueueFull};
use kiln_protocol::worker::Priority::{self, Committed, Hedge, Speculative};
use kiln_protocol::worker::{Fence, Request, ToWorker, response};
use kiln_protocol::{CallId, Epoch};

use crate::harness::*;

fn create_harness(slot_count: u32) -> Harness {
    let mut profile = build_constant_profile();
    profile.reasoning.slots_per_worker = NonZeroU32::new(slot_count).unwrap();
    Harness::new(Stage::Reasoning, profile, 1)
}

fn build_ranked_request(request_id: u64, priority: Priority, confidence: f32) -> Request {
    Request {
        priority: priority.into(),
        confidence,
        ..build_reasoning_request(request_id, "yes")
    }
}

fn build_fence(call: u128, epoch: Epoch, invalidated_at_ms: u64) -> ToWorker {
    let fence = Fence {
        call_id: CallId::from_u128(call),
        epoch,
        invalidated_at_us: invalidated_at_ms * 1000,
    };
    ToWorker {
        fences: vec![fence],
        ..Default::default()
    }
}

/// Returns the request id, time and failure reason of each response.
fn collect_outcomes(harness: &mut Harness) -> Vec<(u64, u32, Option<FailureReason>)> {
    let convert_output = |output: Output| match output.kind {
        response::Kind::Failure(failure) => (
            output.request_id,
            output.time_ms as u32,
            Some(failure.reason()),
        ),
        _ => (output.request_id, output.time_ms as u32, None),
    };
    harness
        .run_until_idle()
        .into_iter()
        .map(convert_output)
        .collect()
}

fn get_busy_and_dead_ms(harness: &Harness) -> (u64, u64) {
    let load = harness.worker.report_load();
    (load.total_busy_us / 1000, load.total_dead_us / 1000)
}

#[test]
fn queue_serves_committed_then_speculation_by_confidence_then_hedges() {
    let mut harness = create_harness(1);
    harness.send_requests([
        build_ranked_request(1, Hedge, 1.0),
        build_ranked_request(2, Speculative, 0.2),
        build_ranked_request(3, Speculative, 0.9),
        build_ranked_request(4, Committed, 0.0),
    ]);
    assert_eq!(
        collect_outcomes(&mut harness),
        [
            (4, 100, None),
            (3, 200, None),
            (2, 300, None),
            (1, 400, None)
        ]
    );
}

#[test]
fn work_with_slack_yields_until_it_is_overdue_and_is_never_preempted() {
    let build_prefetch = |request_id, slack_ms| Request {
        slack_ms: Some(slack_ms),
        ..build_ranked_request(request_id, Committed, 1.0)
    };
    let mut harness = create_harness(1);
    harness.send_requests([build_prefetch(1, 2_000)]);
    harness.send_requests([build_prefetch(2, 2_000), build_prefetch(3, 1_000)]);
    harness.send_requests([build_prefetch(4, 0)]);
    harness.send_requests([build_ranked_request(5, Speculative, 0.9)]);
    harness.send_requests((6..10).map(|id| build_ranked_request(id, Committed, 1.0)));
    let outcomes = collect_outcomes(&mut harness);
    assert!(outcomes.iter().all(|(.., failure)| failure.is_none()));
    let request_ids = Vec::from_iter(outcomes.iter().map(|(id, ..)| *id));
    assert_eq!(request_ids, [1, 6, 7, 8, 9, 4, 5, 3, 2]);
}

#[test]
fn committed_work_preempts_only_the_least_valuable_job() {
    let mut harness = create_harness(2);
    harness.send_requests([
        build_ranked_request(1, Speculative, 0.2),
        build_ranked_request(2, Speculative, 0.9),
    ]);
    harness.advance_time(10);
    harness.send_requests([build_ranked_request(3, Committed, 0.0)]);
    harness.send_message(ToWorker::default());
    assert_eq!(
        collect_outcomes(&mut harness),
        [(1, 10, Some(Preempted)), (2, 100, None), (3, 130, None)]
    );
}

#[test]
fn a_promoted_request_is_not_preempted_even_if_the_promotion_comes_with_it() {
    let mut harness = create_harness(2);
    harness.send_requests([build_ranked_request(1, Speculative, 0.5)]);
    harness.send_message(ToWorker {
        promoted_request_ids: vec![1, 2],
        requests: vec![build_ranked_request(2, Speculative, 0.5)],
        ..Default::default()
    });
    harness.send_requests([build_ranked_request(3, Committed, 0.0)]);
    assert_eq!(
        collect_outcomes(&mut harness),
        [(1, 100, None), (2, 100, None), (3, 200, None)]
    );
}

#[test]
fn a_fence_frees_the_slot_after_the_abort_delay_and_purges_the_queue() {
    let mut harness = create_harness(1);
    let same_call = Request {
        request_id: 2,
        ..build_reasoning_request(1, "yes")
    };
    let next_epoch = Request {
        request_id: 3,
        epoch: Epoch::new(1, 2),
        ..same_call.clone()
    };
    harness.send_requests([build_reasoning_request(1, "yes"), same_call, next_epoch]);
    harness.advance_time(50);
    harness.send_message(build_fence(1, Epoch::new(1, 2), 45));
    assert_eq!(collect_outcomes(&mut harness), [(3, 170, None)]);
    assert_eq!(get_busy_and_dead_ms(&harness), (170, 25));
    assert_eq!(harness.worker.report_load().total_aborts, 1);
}

#[test]
fn a_fence_or_cancellation_applies_to_the_requests_of_its_own_message() {
    let mut harness = create_harness(2);
    harness.send_message(ToWorker {
        cancelled_request_ids: vec![2],
        requests: [1, 2]
            .map(|request_id| build_reasoning_request(request_id, "yes"))
            .into(),
        ..build_fence(1, Epoch::new(1, 2), 0)
    });
    assert!(harness.worker.is_idle());
}

#[test]
fn work_that_finished_while_its_fence_was_in_flight_is_dead_once() {
    let mut harness = create_harness(1);
    harness.send_requests([build_reasoning_request(1, "yes")]);
    harness.advance_time(150);
    for attempt in [2, 3] {
        harness.send_message(build_fence(1, Epoch::new(1, attempt), 60));
        assert_eq!(get_busy_and_dead_ms(&harness), (100, 40));
    }
}

#[test]
fn streams_survive_a_new_attempt_but_not_a_new_term() {
    let mut harness = Harness::new(Stage::Asr, build_constant_profile(), 1);
    harness.send_requests([build_asr_request(1)]);
    for (epoch, is_idle) in [(Epoch::new(1, 9), false), (Epoch::new(2, 0), true)] {
        harness.send_message(build_fence(1, epoch, 0));
        harness.run_until_idle();
        assert_eq!(harness.worker.is_idle(), is_idle, "epoch {epoch}");
    }
}

#[test]
fn streams_are_refused_when_the_slots_are_full() {
    let mut harness = Harness::new(Stage::Asr, build_constant_profile(), 1);
    harness.send_requests((1..=67).map(build_asr_request));
    assert_eq!(collect_outcomes(&mut harness), [(67, 0, Some(QueueFull))]);
}

#[test]
fn a_full_queue_sheds_its_lowest_priority() {
    let mut harness = create_harness(1);
    harness.send_requests([
        build_ranked_request(1, Committed, 0.0),
        build_ranked_request(2, Hedge, 0.0),
    ]);
    harness.send_requests(
        (3..11).map(|request_id| build_ranked_request(request_id, Speculative, 0.5)),
    );
    let outcomes = collect_outcomes(&mut harness);
    assert_eq!(outcomes[0], (2, 0, Some(QueueFull)));
    assert_eq!(
        outcomes
            .iter()
            .filter(|outcome| outcome.2.is_none())
            .count(),
        9
    );
}

#[test]
fn a_closed_connection_aborts_its_requests() {
    let mut harness = create_harness(1);
    harness.send_requests([1, 2].map(|request_id| build_reasoning_request(request_id, "yes")));
    harness
        .worker
        .handle_disconnected(harness.now(), CONTROLLER);
    harness.advance_time(20);
    assert!(harness.worker.is_idle());
    assert_eq!(harness.worker.poll_timeout(), None);
}

#[test]
fn a_draining_worker_finishes_accepted_requests_and_refuses_others() {
    let mut harness = create_harness(1);
    harness.send_requests([build_reasoning_request(1, "yes")]);
    harness.worker.start_draining();
    harness.send_requests([build_reasoning_request(2, "yes"), build_asr_request(3)]);
    assert_eq!(
        collect_outcomes(&mut harness),
        [
            (2, 0, Some(Draining)),
            (3, 0, Some(FailureReason::Error)),
            (1, 100, None)
        ]
    );
}
