//! Workers that fail in part, and requests that fail everywhere.

use kiln_protocol::node::NodeStatus;
use kiln_protocol::worker::{ToolResponse, ToolStatus};

use super::*;

/// Starts a request every 50 ms for `duration_s`, each from its own call, and retries failures.
/// Returns the share that took longer than `max_latency_ms`, and each worker's request count.
fn run_requests(
    fixture: &mut Fixture,
    duration_s: u64,
    max_latency_ms: u64,
    mut draw_latency_ms: impl FnMut(u32) -> u64,
) -> (f64, [u32; 9]) {
    let (request_kind, response_kind) = match fixture.stage {
        Stage::Tool => (
            request::Kind::Tool(Default::default()),
            response::Kind::Tool(ToolResponse {
                status: ToolStatus::Succeeded.into(),
                ..Default::default()
            }),
        ),
        _ => (request::Kind::Tts(Default::default()), build_chunk(true)),
    };
    let start_request = |fixture: &mut Fixture, started_at_us: u64| {
        let request = Request {
            kind: Some(request_kind.clone()),
            ..Default::default()
        };
        fixture.scheduler.start_request(
            started_at_us as usize,
            request,
            Urgency::Unknown,
            fixture.now,
        );
    };
    let (mut running, mut request_counts, mut timely_count) = (Vec::new(), [0; 9], 0);
    for step in 0..(duration_s + 10) * 100 {
        if step % 5 == 0 && step < duration_s * 100 {
            start_request(fixture, fixture.now.as_micros());
        }
        fixture.now += Duration::from_millis(10);
        fixture.run_iteration();
        let now = fixture.now;
        for received in fixture.requests.drain(..) {
            request_counts[received.worker as usize] += 1;
            running.push((
                now + Duration::from_millis(draw_latency_ms(received.worker)),
                received,
            ));
        }
        for (_, received) in running.extract_if(.., |(due_at, _)| *due_at <= now) {
            fixture.send_response(&received, response_kind.clone());
        }
        while let Some(StageResponse {
            call_index,
            response,
        }) = fixture.scheduler.poll_response()
        {
            match response.kind {
                Some(response::Kind::Failure(_)) => start_request(fixture, call_index as u64),
                _ => {
                    timely_count +=
                        u32::from(now.as_micros() - call_index as u64 <= max_latency_ms * 1000)
                }
            }
        }
    }
    (
        1.0 - f64::from(timely_count) / (duration_s * 20) as f64,
        request_counts,
    )
}

fn list_problems(fixture: &Fixture) -> Vec<String> {
    let mut status = NodeStatus::default();
    fixture.scheduler.add_to_status(&mut status);
    let problems = status.problems.iter();
    problems
        .map(|problem| format!("{} {}", problem.kind, problem.subject))
        .collect()
}

#[test]
fn slow_zone_is_avoided_and_used_again_whatever_the_models_timing() {
    for latency_ms in [10, 40, 80] {
        let fixture = &mut Fixture::new(Stage::Tts, 4, SchedulerSettings::default());
        for worker in 4..9 {
            fixture
                .scheduler
                .handle_accepted(ConnectionId::new(worker, 0), String::new(), false);
            fixture.send_message(worker, fixture.build_load(), Vec::new());
        }
        let mut rng = SmallRng::seed_from_u64(latency_ms);
        let mut draw_ms = || rng.random_range(latency_ms..latency_ms * 3 / 2);
        run_requests(fixture, 60, 0, |_| draw_ms());
        let (late_share, _) = run_requests(fixture, 60, latency_ms * 3 / 2 + 100, |worker| {
            draw_ms() + if worker >= REMOTE_WORKER { 0 } else { 200 }
        });
        assert!(late_share < 0.05, "latency_ms {latency_ms}: {late_share}");
        let (_, request_counts) = run_requests(fixture, 120, 0, |_| draw_ms());
        assert!(
            request_counts[3..].iter().sum::<u32>() < 800,
            "{request_counts:?}"
        );
        assert_eq!(list_problems(fixture), [""; 0]);
    }
}

#[test]
fn worker_with_a_slow_link_is_used_only_after_the_others_are_full() {
    let fixture = &mut Fixture::new(Stage::Tts, 2, SchedulerSettings::default());
    fixture.distant_workers.push(0);
    fixture.advance_time(17_000);
    assert_eq!(list_problems(fixture), ["node_avoided worker-0"]);
    assert_eq!(
        [1, 2, 3, 4].map(|request_id| fixture.dispatch_request(request_id).worker),
        [1, 1, 1, 0]
    );
}

#[test]
fn worker_whose_link_is_quick_only_while_idle_gets_its_load_back_gradually() {
    let settings = SchedulerSettings {
        hedge_budget: 0.0,
        ..Default::default()
    };
    let fixture = &mut Fixture::new(Stage::Tts, 2, settings);
    let count_requests_on_worker = |fixture: &mut Fixture, request_count| {
        let requests = Vec::from_iter((0..request_count).map(|id| fixture.dispatch_request(id)));
        for received in &requests {
            fixture.send_response(received, build_chunk(true));
        }
        requests
            .iter()
            .filter(|received| received.worker == 0)
            .count()
    };
    fixture.distant_workers.push(0);
    fixture.advance_time(11_000);
    fixture.distant_workers.clear();
    fixture.advance_time(5000);
    assert_eq!(count_requests_on_worker(fixture, 3), 0);
    fixture.advance_time(10_000);
    for _ in 0..10 {
        assert_eq!(count_requests_on_worker(fixture, 4), 1);
    }
    fixture.advance_time(15_000);
    assert_eq!(count_requests_on_worker(fixture, 4), 2);
}

#[test]
fn asr_streams_leave_a_slow_link_only_for_a_healthy_worker_with_room() {
    for (distant_workers, stream_count, expected_failure_count) in
        [(vec![0], 1, 1), (vec![0], 6, 0), (vec![0, 1], 1, 0)]
    {
        let fixture = &mut Fixture::new(Stage::Asr, 2, SchedulerSettings::default());
        (0..stream_count).for_each(|id| fixture.start_request(id, 0, Priority::Committed));
        fixture.advance_time(3000);
        fixture.distant_workers = distant_workers;
        fixture.advance_time(2000);
        assert_eq!(
            fixture.take_responses(),
            vec![(0, true); expected_failure_count]
        );
    }
}

#[test]
fn workers_with_equally_slow_links_are_used_as_before() {
    let fixture = &mut Fixture::new(Stage::Tts, 4, SchedulerSettings::default());
    fixture.distant_workers = vec![0, 1, 2, 3];
    let (late_share, _) = run_requests(fixture, 30, 370, |_| 350);
    assert_eq!((late_share, list_problems(fixture).len()), (0.0, 0));
}

#[test]
fn tool_worker_that_reaches_no_claims_system_loses_its_requests() {
    let fixture = &mut Fixture::new(Stage::Tool, 3, SchedulerSettings::default());
    run_requests(fixture, 30, 0, |_| 200);
    let (late_share, _) = run_requests(
        fixture,
        30,
        1000,
        |worker| if worker == 0 { 30_000 } else { 200 },
    );
    assert!(late_share < 0.01, "{late_share}");
    run_requests(
        fixture,
        30,
        0,
        |worker| if worker == 0 { 30_000 } else { 200 },
    );
    assert_eq!(list_problems(fixture), ["node_avoided worker-0"]);
    fixture.advance_time(25_000);
    assert_eq!(list_problems(fixture), [""; 0]);
}

#[test]
fn stalled_tool_worker_is_avoided_while_the_late_threshold_rises() {
    let fixture = &mut Fixture::new(Stage::Tool, 3, SchedulerSettings::default());
    run_requests(fixture, 2, 0, |_| 2000);
    for request_id in 0..9 {
        let received = fixture.dispatch_request(request_id);
        if received.worker == 0 {
            continue;
        }
        let job_index = fixture.scheduler.find_job(CALL_INDEX, request_id).unwrap();
        // Only worker 0 is judged. Each of its late requests raises the threshold for the next.
        fixture.scheduler.jobs[job_index].dispatches[0].awaited_since = None;
    }
    fixture.advance_time(4000);
    assert_eq!(fixture.take_responses().len(), 3);
}

#[test]
fn claims_system_that_is_down_for_all_is_blamed_instead_of_the_workers() {
    let fixture = &mut Fixture::new(Stage::Tool, 3, SchedulerSettings::default());
    run_requests(fixture, 30, 0, |_| 200);
    let (_, request_counts) = run_requests(fixture, 20, 0, |_| 60_000);
    assert!(
        request_counts.iter().sum::<u32>() <= 420,
        "{request_counts:?}"
    );
    assert_eq!(list_problems(fixture), ["dependency_failing tool"]);
    fixture.advance_time(25_000);
    assert_eq!(list_problems(fixture), [""; 0]);
}

#[test]
fn frozen_idle_worker_leaves_the_status() {
    let fixture = &mut Fixture::new(Stage::Tts, 3, SchedulerSettings::default());
    fixture.paused_workers.push(1);
    fixture.advance_time(6000);
    let mut status = NodeStatus::default();
    fixture.scheduler.add_to_status(&mut status);
    assert_eq!(
        Vec::from_iter(status.workers.keys()),
        ["worker-0", "worker-2"]
    );
    assert_eq!(list_problems(fixture), ["node_avoided worker-1"]);
}

#[test]
fn poisonous_request_fails_only_its_own_call_after_a_bounded_number_of_attempts() {
    for (kills_worker, expected_attempt_count) in [(true, 4), (false, 6)] {
        let mut fixture = Fixture::with_history(8);
        let (mut attempt_count, mut last_reason) = (0, None);
        fixture.start_request(1, 0, Priority::Committed);
        for _ in 0..1000 {
            fixture.advance_time(10);
            while let Some(received) = fixture.requests.pop_front() {
                attempt_count += 1;
                if kills_worker {
                    fixture.disconnect_worker(received.worker);
                } else {
                    fixture.send_response(&received, response::Kind::Failure(Failure::default()));
                }
            }
            if let Some(response::Kind::Failure(failure)) = fixture
                .scheduler
                .poll_response()
                .and_then(|result| result.response.kind)
            {
                last_reason = Some(failure.reason());
                fixture.start_request(1, 0, Priority::Committed);
            }
        }
        assert_eq!(
            (attempt_count, last_reason),
            (expected_attempt_count, Some(FailureReason::Exhausted))
        );
        fixture.scheduler.remove_call(CALL_INDEX, fixture.now);
        let received = fixture.dispatch_request(2);
        fixture.send_response(&received, build_chunk(true));
        assert_eq!(fixture.take_responses(), [(2, false)]);
    }
}

#[test]
fn clause_that_gets_further_on_each_lost_worker_is_not_given_up() {
    for (progress_frame_count, expected_failure_count) in [(0, Some(4)), (10, None)] {
        let mut fixture = Fixture::with_history(10);
        let failure_count = (1..=8).find(|attempt| {
            let tts = kiln_protocol::worker::TtsRequest { text: "word".into(), ..Default::default() };
            let request = Request { kind: Some(request::Kind::Tts(tts)), ..Default::default() };
            (fixture.scheduler).start_request(CALL_INDEX, request, Urgency::Unknown, fixture.now);
            while fixture.requests.is_empty() {
                fixture.advance_time(2);
            }
            let received = fixture.requests.pop_front().unwrap();
            let chunk = AudioChunk {
                word_frame_counts: vec![100],
                audio: vec![0; 160 * (10 + attempt * progress_frame_count)].into(),
                ..Default::default()
            };
            fixture.send_response(&received, response::Kind::Chunk(chunk));
            fixture.disconnect_worker(received.worker);
            std::iter::from_fn(|| fixture.scheduler.poll_response()).any(|result| {
                matches!(result.response.kind, Some(response::Kind::Failure(failure)) if failure.reason() == FailureReason::Exhausted)
            })
        });
        assert_eq!(failure_count, expected_failure_count);
    }
}

#[test]
fn queued_background_requests_count_against_neither_the_worker_nor_admission() {
    let fixture = &mut Fixture::new(Stage::Tool, 2, SchedulerSettings::default());
    for call_index in 0..30 {
        let tool = kiln_protocol::worker::ToolRequest {
            is_background: Some(call_index > 0),
            ..Default::default()
        };
        let request = Request {
            kind: Some(request::Kind::Tool(tool)),
            ..Default::default()
        };
        fixture
            .scheduler
            .start_request(call_index, request, Urgency::Unknown, fixture.now);
    }
    fixture.advance_time(20_000);
    assert_eq!(
        (fixture.take_responses().len(), list_problems(fixture).len()),
        (0, 0)
    );
    // Nor does the request of a caller who has left.
    for (is_established, expected) in [(Some(true), 1.0), (None, 0.0)] {
        let samples = fixture.scheduler.sample_pools(
            crate::admission::ControllerCounts {
                connected: 3,
                rated: 3,
            },
            |_| is_established,
        );
        assert_eq!(samples[Stage::Tool as usize].request_count, expected);
    }
}

#[test]
fn background_request_that_keeps_failing_does_not_park_the_other_actions_of_its_call() {
    let fixture = &mut Fixture::new(Stage::Tool, 2, SchedulerSettings::default());
    let mut fail_request = |is_background| {
        let tool = kiln_protocol::worker::ToolRequest {
            is_background: Some(is_background),
            ..Default::default()
        };
        let request = Request {
            kind: Some(request::Kind::Tool(tool)),
            ..Default::default()
        };
        (fixture.scheduler).start_request(CALL_INDEX, request, Urgency::Unknown, fixture.now);
        fixture.advance_time(50);
        let received = fixture.requests.pop_front()?;
        fixture.send_response(&received, response::Kind::Failure(Failure::default()));
        Some(())
    };
    assert_eq!((0..10).filter_map(|_| fail_request(true)).count(), 6);
    assert!(fail_request(false).is_some());
}

/// Sends a background request of `version`, answers `Retry` after `delay_ms`, and returns its worker.
pub(super) fn retry_background_request(fixture: &mut Fixture, version: u32, delay_ms: u64) -> u32 {
    let tool = kiln_protocol::worker::ToolRequest {
        is_background: Some(true),
        ..Default::default()
    };
    let request = Request {
        kind: Some(request::Kind::Tool(tool)),
        agent: Some(kiln_protocol::dialogue::AgentId {
            name: "default".into(),
            version,
        }),
        ..Default::default()
    };
    (fixture.scheduler).start_request(CALL_INDEX, request, Urgency::Unknown, fixture.now);
    fixture.run_iteration();
    let received = fixture.take_request();
    fixture.advance_time(delay_ms);
    fixture.send_response(&received, response::Kind::Tool(Default::default()));
    received.worker
}

#[test]
fn tool_retry_leaves_the_zone_whose_worker_had_no_outcome() {
    for delay_ms in [1, 30_000] {
        let fixture = &mut Fixture::new(Stage::Tool, 2, SchedulerSettings::default());
        fixture.connect_worker(REMOTE_WORKER);
        assert_ne!(
            retry_background_request(fixture, 0, delay_ms),
            REMOTE_WORKER
        );
        assert_eq!(
            retry_background_request(fixture, 0, delay_ms),
            REMOTE_WORKER
        );
    }
}

#[test]
fn worker_whose_background_requests_fail_at_once_is_avoided() {
    let fixture = &mut Fixture::new(Stage::Tool, 1, SchedulerSettings::default());
    fixture.connect_worker(REMOTE_WORKER);
    fixture.advance_time(10_000);
    for _ in 0..3 {
        assert_eq!(retry_background_request(fixture, 0, 1), 0);
        fixture.scheduler.remove_call(CALL_INDEX, fixture.now);
        fixture.advance_time(100);
    }
    assert_eq!(retry_background_request(fixture, 0, 1), REMOTE_WORKER);
}
