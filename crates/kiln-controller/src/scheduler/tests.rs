//! The scheduler against scripted workers, in virtual time.

mod agents;
mod health;

use kiln_protocol::node::WorkerLoad;
use kiln_protocol::worker::{AudioChunk, Failure, FailureReason, ToWorker, request, response};

use super::*;
use crate::Output;

const CALL_INDEX: usize = 7;
/// The only worker in another zone.
const REMOTE_WORKER: u32 = 3;

/// A request as a worker received it.
#[derive(Clone, Debug)]
struct Received {
    worker: u32,
    request: Request,
}

struct Fixture {
    scheduler: Scheduler,
    stage: Stage,
    now: Timestamp,
    max_compute_ms: Option<u32>,
    paused_workers: Vec<u32>,
    /// The workers whose round trip is 250 ms.
    distant_workers: Vec<u32>,
    requests: VecDeque<Received>,
    messages: Vec<(u32, ToWorker)>,
}

fn build_chunk(is_last: bool) -> response::Kind {
    response::Kind::Chunk(AudioChunk {
        is_last,
        ..Default::default()
    })
}

impl Fixture {
    fn new(stage: Stage, worker_count: u32, settings: SchedulerSettings) -> Self {
        let mut fixture = Self {
            scheduler: Scheduler::new(settings, 1),
            stage,
            now: Timestamp::from_millis(1000),
            max_compute_ms: None,
            paused_workers: Vec::new(),
            distant_workers: Vec::new(),
            requests: VecDeque::new(),
            messages: Vec::new(),
        };
        (0..worker_count).for_each(|worker| fixture.connect_worker(worker));
        fixture
    }

    /// Creates a `tts` pool whose latency history is 100 ms for every request.
    fn with_history(worker_count: u32) -> Self {
        let mut fixture = Self::new(Stage::Tts, worker_count, SchedulerSettings::default());
        for request_id in 1000..1032 {
            let received = fixture.dispatch_request(request_id);
            fixture.advance_time(100);
            fixture.send_response(&received, build_chunk(true));
        }
        fixture.take_responses();
        fixture
    }

    fn connect_worker(&mut self, worker: u32) {
        self.scheduler.handle_accepted(
            ConnectionId::new(worker, 0),
            format!("worker-{worker}"),
            worker != REMOTE_WORKER,
        );
        self.send_message(worker, self.build_load(), Vec::new());
    }

    fn build_load(&self) -> WorkerLoad {
        WorkerLoad {
            stage: self.stage.into(),
            max_compute_ms: self.max_compute_ms,
            slot_count: 3,
            controller_count: 3,
            ..Default::default()
        }
    }

    fn send_message(&mut self, worker: u32, load: WorkerLoad, responses: Vec<Response>) {
        let payload = FromWorker {
            load: Some(load),
            responses,
            echoed_clock_us: self
                .distant_workers
                .contains(&worker)
                .then(|| self.now.as_micros() - 250_000),
            ..Default::default()
        }
        .encode_to_vec();
        self.scheduler
            .handle_message(ConnectionId::new(worker, 0), payload.into(), self.now)
            .unwrap();
    }

    fn send_response(&mut self, received: &Received, kind: response::Kind) {
        let response = Response {
            request_id: received.request.request_id,
            epoch: received.request.epoch,
            kind: Some(kind),
            ..Default::default()
        };
        self.send_message(received.worker, self.build_load(), vec![response]);
        self.run_iteration();
    }

    fn start_request(&mut self, request_id: u64, attempt: u32, priority: Priority) {
        self.submit_request(request_id, attempt, priority);
        self.run_iteration();
    }

    fn submit_request(&mut self, request_id: u64, attempt: u32, priority: Priority) {
        let kind = match self.stage {
            Stage::Asr => request::Kind::Asr(Default::default()),
            Stage::Tool => request::Kind::Tool(Default::default()),
            _ => request::Kind::Tts(Default::default()),
        };
        let request = Request {
            request_id,
            epoch: Epoch::new(1, attempt),
            priority: priority.into(),
            kind: Some(kind),
            ..Default::default()
        };
        self.scheduler
            .start_request(CALL_INDEX, request, Urgency::Unknown, self.now);
    }

    fn dispatch_request(&mut self, request_id: u64) -> Received {
        self.start_request(request_id, 0, Priority::Speculative);
        self.take_request()
    }

    #[track_caller]
    fn take_request(&mut self) -> Received {
        assert_eq!(self.requests.len(), 1, "{:?}", self.requests);
        self.requests.pop_front().unwrap()
    }

    /// Returns `(request id, is failure)` of each response that reached the call.
    fn take_responses(&mut self) -> Vec<(u64, bool)> {
        std::iter::from_fn(|| self.scheduler.poll_response())
            .map(|StageResponse { response, .. }| {
                (
                    response.request_id,
                    matches!(response.kind, Some(response::Kind::Failure(_))),
                )
            })
            .collect()
    }

    fn run_iteration(&mut self) {
        let mut outputs = OutputQueue::default();
        self.scheduler.handle_timeout(self.now);
        self.scheduler.flush_batches(self.now, &mut outputs);
        while let Some(Output::Send {
            connection,
            payload,
            ..
        }) = outputs.pop()
        {
            let (worker, message) = (
                connection.index() as u32,
                ToWorker::decode(payload).unwrap(),
            );
            if message.requests_load && !self.paused_workers.contains(&worker) {
                self.send_message(worker, self.build_load(), Vec::new());
            }
            self.requests
                .extend(message.requests.iter().map(|request| Received {
                    worker,
                    request: request.clone(),
                }));
            self.messages.push((worker, message));
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now += Duration::from_millis(1);
            self.run_iteration();
        }
    }

    fn disconnect_worker(&mut self, worker: u32) {
        self.scheduler
            .handle_disconnected(ConnectionId::new(worker, 0), self.now);
        self.run_iteration();
    }

    fn was_cancelled(&self, received: &Received) -> bool {
        self.messages.iter().any(|(worker, message)| {
            *worker == received.worker
                && message
                    .cancelled_request_ids
                    .contains(&received.request.request_id)
        })
    }
}

#[test]
fn request_goes_to_the_least_loaded_local_worker_and_overflows_to_a_remote_one() {
    let mut fixture = Fixture::new(Stage::Tts, 4, SchedulerSettings::default());
    let received: [_; 10] = std::array::from_fn(|index| fixture.dispatch_request(index as u64));
    assert_eq!(
        received.each_ref().map(|received| received.worker),
        [0, 1, 2, 0, 1, 2, 0, 1, 2, REMOTE_WORKER]
    );
    fixture.send_response(&received[2], build_chunk(true));
    assert_eq!(fixture.dispatch_request(10).worker, 2);
}

#[test]
fn requests_of_one_pass_share_a_write_while_the_worker_has_spare_slots() {
    let mut fixture = Fixture::new(Stage::Tts, 3, SchedulerSettings::default());
    (0..3).for_each(|request_id| fixture.submit_request(request_id, 0, Priority::Committed));
    fixture.run_iteration();
    let messages = fixture.messages.iter();
    let batch_sizes: Vec<_> = messages
        .map(|(_, message)| message.requests.len())
        .collect();
    assert_eq!(batch_sizes, [2, 1]);
}

#[test]
fn promotion_waits_until_another_request_competes_for_the_worker() {
    for is_foreign_request in [false, true] {
        let mut fixture = Fixture::new(Stage::Tts, 1, SchedulerSettings::default());
        let received = fixture.dispatch_request(0);
        fixture
            .scheduler
            .promote_request(CALL_INDEX, 0, fixture.now);
        fixture.advance_time(50);
        assert_eq!(fixture.messages.len(), 1);
        if is_foreign_request {
            let load = WorkerLoad {
                busy_count: 2,
                ..fixture.build_load()
            };
            fixture.send_message(0, load, Vec::new());
            fixture.run_iteration();
        } else {
            fixture.start_request(1, 0, Priority::Committed);
        }
        assert_eq!(
            fixture.messages[1].1.promoted_request_ids,
            [received.request.request_id]
        );
    }
}

#[test]
fn fence_reaches_only_holders_and_drops_late_responses() {
    let mut fixture = Fixture::new(Stage::Tts, 3, SchedulerSettings::default());
    let stale = fixture.dispatch_request(1);
    fixture.start_request(2, 1, Priority::Committed);
    let live = fixture.take_request();
    fixture
        .scheduler
        .fence_call(CALL_INDEX, Epoch::new(1, 1), fixture.now, fixture.now);
    fixture.send_response(&stale, build_chunk(true));
    fixture.send_response(&live, build_chunk(true));
    let fenced = fixture
        .messages
        .iter()
        .filter(|(_, message)| !message.fences.is_empty());
    assert_eq!(
        fenced.map(|(worker, _)| *worker).collect::<Vec<_>>(),
        [stale.worker]
    );
    assert_eq!(fixture.take_responses(), [(2, false)]);
}

#[test]
fn first_dispatch_to_respond_supplies_every_response() {
    let mut fixture = Fixture::with_history(3);
    let original = fixture.dispatch_request(1);
    fixture.advance_time(110);
    let hedge = fixture.take_request();
    assert_ne!(hedge.worker, original.worker);
    assert_eq!(hedge.request.priority(), Priority::Hedge);
    fixture.send_response(&hedge, build_chunk(false));
    assert!(fixture.was_cancelled(&original));
    fixture.send_response(&original, build_chunk(false));
    fixture.send_response(&original, build_chunk(true));
    fixture.send_response(&hedge, build_chunk(true));
    assert_eq!(fixture.take_responses(), [(1, false), (1, false)]);
}

#[test]
fn declared_compute_time_spreads_requests_and_delays_duplicates() {
    let asr_fixture = Fixture::new(Stage::Asr, 2, SchedulerSettings::default());
    for (mut fixture, expected_hint_ms) in [(Fixture::with_history(2), 0), (asr_fixture, 900)] {
        fixture.max_compute_ms = Some(900);
        (0..2).for_each(|worker| fixture.send_message(worker, fixture.build_load(), Vec::new()));
        fixture.advance_time(100);
        assert_eq!(
            fixture.scheduler.compute_load_hint().asr_compute_ms,
            expected_hint_ms
        );
        (0..2).for_each(|request_id| fixture.start_request(request_id, 0, Priority::Committed));
        fixture.advance_time(900);
        let workers = fixture.scheduler.pools[fixture.stage as usize]
            .workers
            .iter();
        let request_counts: Vec<_> = workers.map(|(_, worker)| worker.in_flight_count).collect();
        assert_eq!(request_counts, [1, 1]);
    }
}

#[test]
fn hedges_stay_within_the_budget_when_every_request_is_slow() {
    let mut fixture = Fixture::with_history(100);
    (0..100).for_each(|request_id| _ = fixture.dispatch_request(request_id));
    fixture.advance_time(200);
    assert_eq!(fixture.requests.len(), pool::MAX_HEDGE_TOKENS as usize);
}

#[test]
fn hedge_waits_for_the_last_time_that_meets_the_deadline_or_else_for_a_stall() {
    for (due_ms, expected_delay_ms) in [(80, 0), (300, 220), (60, 100)] {
        let mut fixture = Fixture::with_history(3);
        let request = Request {
            kind: Some(request::Kind::Tts(Default::default())),
            ..Default::default()
        };
        let started_at = fixture.now;
        let urgency = Urgency::ResponseDue(started_at + Duration::from_millis(due_ms));
        fixture
            .scheduler
            .start_request(CALL_INDEX, request, urgency, started_at);
        fixture.run_iteration();
        while fixture.requests.len() < 2 {
            fixture.advance_time(1);
        }
        assert_eq!(
            fixture.now - started_at,
            Duration::from_millis(expected_delay_ms)
        );
    }
}

#[test]
fn only_a_late_reasoning_request_with_a_final_input_gets_two_hedges() {
    for (priority, due_ms, expected_count) in [
        (Priority::Committed, 120, 3),
        (Priority::Speculative, 120, 2),
        (Priority::Committed, 250, 2),
    ] {
        let mut fixture = Fixture::new(Stage::Reasoning, 6, SchedulerSettings::default());
        let pool = &mut fixture.scheduler.pools[Stage::Reasoning as usize];
        for index in 0..32 {
            let latency = Duration::from_millis(if index < 30 { 100 } else { 300 });
            pool.latency.record_sample(latency, 0.7);
        }
        pool.add_hedge_tokens(pool::MAX_HEDGE_TOKENS);
        let request = Request {
            priority: priority.into(),
            kind: Some(request::Kind::Reasoning(Default::default())),
            ..Default::default()
        };
        let urgency = Urgency::ResponseDue(fixture.now + Duration::from_millis(due_ms));
        (fixture.scheduler).start_request(CALL_INDEX, request, urgency, fixture.now);
        fixture.advance_time(200);
        assert_eq!(
            fixture.requests.len(),
            expected_count,
            "{priority:?}, {due_ms} ms"
        );
    }
}

#[test]
fn request_that_is_never_answered_is_resent_and_then_fails() {
    let mut fixture = Fixture::new(
        Stage::Tts,
        2,
        SchedulerSettings {
            hedge_budget: 0.0,
            ..Default::default()
        },
    );
    let original = fixture.dispatch_request(1);
    fixture.advance_time(1000);
    let duplicate = fixture.take_request();
    assert_eq!(duplicate.request.priority(), Priority::Speculative);
    assert_eq!(fixture.take_responses(), []);
    fixture.advance_time(9000);
    assert_eq!(fixture.take_responses(), [(1, true)]);
    assert!(fixture.was_cancelled(&original) && fixture.was_cancelled(&duplicate));
}

#[test]
fn worker_loss_fails_a_request_at_once_unless_it_has_another_copy() {
    let mut fixture = Fixture::with_history(3);
    let original = fixture.dispatch_request(1);
    fixture.advance_time(110);
    let hedge = fixture.take_request();
    fixture.disconnect_worker(original.worker);
    assert_eq!(fixture.take_responses(), []);
    fixture.disconnect_worker(hedge.worker);
    assert_eq!(fixture.take_responses(), [(1, true)]);
    assert!(fixture.requests.is_empty());
}

#[test]
fn tool_request_is_never_duplicated_or_fenced_and_fails_when_its_worker_pauses() {
    let mut fixture = Fixture::new(Stage::Tool, 2, SchedulerSettings::default());
    let received = fixture.dispatch_request(1);
    fixture
        .scheduler
        .fence_call(CALL_INDEX, Epoch::new(1, 5), fixture.now, fixture.now);
    fixture.advance_time(20_000);
    assert_eq!(fixture.take_responses(), []);
    fixture.paused_workers.push(received.worker);
    fixture.advance_time(650);
    assert_eq!(fixture.take_responses(), [(1, true)]);
    assert!(fixture.requests.is_empty());

    assert!(
        (2..6).all(|request_id| fixture.dispatch_request(request_id).worker != received.worker)
    );
    fixture.send_message(received.worker, fixture.build_load(), Vec::new());
    assert_eq!(fixture.dispatch_request(6).worker, received.worker);
}

#[test]
fn refused_request_is_resent_after_a_backoff() {
    let mut fixture = Fixture::new(Stage::Tts, 1, SchedulerSettings::default());
    let refused = fixture.dispatch_request(1);
    let failure = Failure {
        reason: FailureReason::QueueFull.into(),
        ..Default::default()
    };
    fixture.send_response(&refused, response::Kind::Failure(failure));
    assert!(fixture.requests.is_empty());
    fixture.advance_time(30);
    assert_ne!(
        fixture.take_request().request.request_id,
        refused.request.request_id
    );
    assert_eq!(fixture.take_responses(), []);
}

#[test]
fn refusal_stops_hedges_for_ten_seconds() {
    let mut fixture = Fixture::with_history(3);
    let refused = fixture.dispatch_request(0);
    let failure = Failure {
        reason: FailureReason::QueueFull.into(),
    };
    fixture.send_response(&refused, response::Kind::Failure(failure));
    (fixture.scheduler).cancel_request(CALL_INDEX, 0, fixture.now);
    for (request_id, expected_hedge_count) in [(1, 0), (2, 1)] {
        fixture.dispatch_request(request_id);
        fixture.advance_time(200);
        assert_eq!(fixture.requests.len(), expected_hedge_count);
        (fixture.scheduler).cancel_request(CALL_INDEX, request_id, fixture.now);
        fixture.advance_time(10_000);
    }
}

#[test]
fn request_waits_for_a_replacement_of_a_draining_worker() {
    let mut fixture = Fixture::new(Stage::Tts, 1, SchedulerSettings::default());
    fixture.send_message(
        0,
        WorkerLoad {
            is_draining: true,
            ..fixture.build_load()
        },
        Vec::new(),
    );
    fixture.start_request(1, 0, Priority::Committed);
    assert!(fixture.requests.is_empty());
    fixture.connect_worker(1);
    fixture.run_iteration();
    assert_eq!(fixture.take_request().worker, 1);
}

#[test]
fn load_from_other_controllers_limits_speculation_until_a_probe_refreshes_the_report() {
    let mut fixture = Fixture::new(Stage::Reasoning, 1, SchedulerSettings::default());
    assert_eq!(fixture.scheduler.compute_load_hint(), Default::default());
    fixture.send_message(
        0,
        WorkerLoad {
            busy_count: 3,
            queued_count: 2,
            ..fixture.build_load()
        },
        Vec::new(),
    );
    fixture.advance_time(1500);
    let hint = fixture.scheduler.compute_load_hint();
    assert!(
        !hint.is_tts_saturated && hint.min_speculation_confidence > 1.0,
        "{hint:?}"
    );
    fixture.advance_time(2000);
    assert_eq!(fixture.scheduler.compute_load_hint(), Default::default());
}

fn start_later_clause(fixture: &mut Fixture, turn: u32, slack_ms: u32) {
    start_deferrable_clause(fixture, turn, slack_ms, 5);
}

fn start_deferrable_clause(fixture: &mut Fixture, turn: u32, slack_ms: u32, first_word_index: u32) {
    let request = Request {
        request_id: turn.into(),
        turn,
        slack_ms: Some(slack_ms),
        kind: Some(request::Kind::Tts(kiln_protocol::worker::TtsRequest {
            first_word_index,
            ..Default::default()
        })),
        ..Default::default()
    };
    let urgency = Urgency::ResponseDue(fixture.now + Duration::from_millis(slack_ms.into()));
    (fixture.scheduler).start_request(CALL_INDEX, request, urgency, fixture.now);
}

#[test]
fn later_clauses_wait_in_a_full_pool_and_start_by_deadline() {
    let mut fixture = Fixture::with_history(1);
    let running = [1, 2, 3].map(|request_id| fixture.dispatch_request(request_id));
    start_later_clause(&mut fixture, 4, 1500);
    start_later_clause(&mut fixture, 5, 1000);
    fixture.advance_time(100);
    assert!(fixture.requests.is_empty());
    fixture.send_response(&running[0], build_chunk(true));
    assert_eq!(fixture.take_request().request.turn, 5);
    for _ in 0..22 {
        fixture.advance_time(100);
        assert!(fixture.requests.iter().all(|sent| sent.request.turn != 4));
    }
    fixture.advance_time(200);
    assert!(fixture.requests.iter().any(|sent| sent.request.turn == 4));
}

#[test]
fn result_yields_to_a_clause_that_continues_a_reply() {
    let mut fixture = Fixture::with_history(1);
    let running = [1, 2, 3].map(|request_id| fixture.dispatch_request(request_id));
    start_deferrable_clause(&mut fixture, 4, 0, 0);
    start_later_clause(&mut fixture, 5, 1200);
    for (request, expected_turn) in running.iter().zip([5, 4]) {
        fixture.send_response(request, build_chunk(true));
        assert_eq!(fixture.take_request().request.turn, expected_turn);
    }
}

#[test]
fn first_clause_is_whole_in_a_full_pool_and_short_in_an_overloaded_one() {
    use kiln_call::FirstClause::{Short, Timely, Whole};
    for (request_count, expected) in [(2, Timely), (3, Whole), (4, Short)] {
        let mut fixture = Fixture::new(Stage::Tts, 1, SchedulerSettings::default());
        (0..request_count).for_each(|request_id| _ = fixture.dispatch_request(request_id));
        fixture.advance_time(1500);
        let hint = fixture.scheduler.compute_load_hint();
        assert_eq!(hint.first_clause, expected, "{request_count} requests");
    }
}

#[test]
fn first_clause_overtakes_a_late_one_until_the_gap_reaches_its_limit() {
    let mut fixture = Fixture::with_history(1);
    (1..=4).for_each(|request_id| _ = fixture.dispatch_request(request_id));
    start_later_clause(&mut fixture, 5, 100);
    fixture.advance_time(500);
    assert_eq!(fixture.dispatch_request(6).request.turn, 0);
    fixture.advance_time(1590);
    assert!(fixture.requests.is_empty());
    fixture.advance_time(20);
    let request = fixture.take_request().request;
    assert_eq!((request.turn, request.slack_ms), (5, None));
}

#[test]
fn full_worker_is_preferred_to_an_idle_one_that_froze_with_another() {
    let mut fixture = Fixture::new(Stage::Tts, 4, SchedulerSettings::default());
    fixture.advance_time(300);
    fixture.paused_workers = vec![0, 2, REMOTE_WORKER];
    assert_eq!(fixture.dispatch_request(0).worker, 0);
    fixture.advance_time(460);
    let workers = [1, 2, 3, 4, 5].map(|request_id| fixture.dispatch_request(request_id).worker);
    assert_eq!(workers, [1; 5]);
}

#[test]
fn worker_that_returns_from_a_pause_gets_no_request_until_it_answers_in_time() {
    let mut fixture = Fixture::new(Stage::Tts, 2, SchedulerSettings::default());
    fixture.paused_workers = vec![0];
    assert_eq!(fixture.dispatch_request(0).worker, 0);
    let paused_at = fixture.now;
    fixture.advance_time(600);
    let message = FromWorker {
        load: Some(fixture.build_load()),
        echoed_clock_us: Some(paused_at.as_micros()),
        ..Default::default()
    };
    (fixture.scheduler)
        .handle_message(
            ConnectionId::new(0, 0),
            message.encode_to_vec().into(),
            fixture.now,
        )
        .unwrap();
    assert!((1..6).all(|request_id| fixture.dispatch_request(request_id).worker == 1));
    fixture.send_message(0, fixture.build_load(), Vec::new());
    assert_eq!(fixture.dispatch_request(6).worker, 0);
}

#[test]
fn reasoning_hedges_stop_below_the_load_that_limits_guesses() {
    for (stage, expected) in [(Stage::Reasoning, false), (Stage::Tts, true)] {
        let mut fixture = Fixture::new(stage, 3, SchedulerSettings::default());
        fixture.run_iteration();
        let pool = &mut fixture.scheduler.pools[stage as usize];
        pool.add_hedge_tokens(1.0);
        pool.add_in_flight(0, 8);
        assert_eq!(
            pool.can_hedge(&SchedulerSettings::default(), fixture.now),
            expected
        );
    }
}

#[test]
fn asr_streams_fill_one_local_worker_first_but_a_replay_avoids_it() {
    let mut fixture = Fixture::new(Stage::Asr, 4, SchedulerSettings::default());
    for worker in 0..4 {
        let load = WorkerLoad {
            slot_count: 4,
            process_id: (9 - worker).into(),
            ..fixture.build_load()
        };
        fixture.send_message(worker, load, Vec::new());
    }
    let open_stream = |fixture: &mut Fixture, request_id| {
        fixture.start_request(request_id, 0, Priority::Committed);
        fixture.scheduler.send_audio(
            CALL_INDEX,
            StreamAudio {
                request_id,
                ..Default::default()
            },
            fixture.now,
        );
        fixture.run_iteration();
        fixture.take_request().worker
    };
    assert_eq!(
        [0, 1, 2, 3].map(|request_id| open_stream(&mut fixture, request_id)),
        [2, 2, 2, 1]
    );
    let finalize = StreamAudio {
        finalize: true,
        ..Default::default()
    };
    fixture
        .scheduler
        .send_audio(CALL_INDEX, finalize, fixture.now);
    assert_eq!(open_stream(&mut fixture, 4), 1);
}

#[test]
fn response_to_an_earlier_process_or_another_epoch_is_ignored() {
    let create_fixture = || Fixture::new(Stage::Tts, 1, SchedulerSettings::default());
    let old_request = create_fixture().dispatch_request(1);
    let mut fixture = create_fixture();
    fixture.scheduler = Scheduler::new(SchedulerSettings::default(), 2);
    fixture.connect_worker(0);
    let received = fixture.dispatch_request(1);
    let mut other_epoch = received.clone();
    other_epoch.request.epoch = Epoch::new(1, 1);

    fixture.send_response(&old_request, build_chunk(true));
    fixture.send_response(&other_epoch, build_chunk(true));
    assert_eq!(fixture.take_responses(), []);
    fixture.send_response(&received, build_chunk(true));
    assert_eq!(fixture.take_responses(), [(1, false)]);
}

#[test]
fn invalid_response_never_reaches_the_call() {
    let mut fixture = Fixture::new(Stage::Tts, 2, SchedulerSettings::default());
    let first = fixture.dispatch_request(1);
    fixture.send_response(&first, response::Kind::Score(0.5));
    assert_eq!(fixture.take_responses(), [(1, true)]);
    let second = fixture.dispatch_request(1);
    assert_ne!(second.worker, first.worker);

    fixture.send_response(&second, build_chunk(false));
    let mismarked_audio = AudioChunk {
        audio: vec![0; 800].into(),
        word_frame_counts: vec![5],
        ..Default::default()
    };
    fixture.send_response(&second, response::Kind::Chunk(mismarked_audio));
    assert_eq!(fixture.take_responses(), [(1, false), (1, true)]);
    assert!(fixture.was_cancelled(&second));
}

#[test]
fn prompt_with_invalid_audio_is_requested_once_a_second() {
    let mut fixture = Fixture::new(Stage::Tts, 1, SchedulerSettings::default());
    let texts = kiln_agent::Prompts::with_greeting("Hello.");
    let mut synthesis = crate::prompts::PromptSynthesis::start(
        &texts,
        None,
        0,
        &mut fixture.scheduler,
        fixture.now,
    );
    let (mut prompts, mut greeting_count) = (Default::default(), 0);
    for _ in 0..9_500 {
        fixture.advance_time(1);
        while let Some(received) = fixture.requests.pop_front() {
            let Some(request::Kind::Tts(tts)) = &received.request.kind else {
                panic!("expected a tts request");
            };
            greeting_count += u32::from(tts.text == texts.greeting);
            let word_frame_counts = tts.text.split(' ').map(|_| 10).collect();
            let marks = AudioChunk {
                word_frame_counts,
                ..Default::default()
            };
            fixture.send_response(&received, response::Kind::Chunk(marks));
            fixture.send_response(&received, build_chunk(true));
        }
        while let Some(StageResponse { response, .. }) = fixture.scheduler.poll_response() {
            synthesis.handle_response(response, &mut prompts, &mut fixture.scheduler, fixture.now);
        }
    }
    assert_eq!(greeting_count, 10);
    assert!(!synthesis.is_complete());
}
