//! The sans-IO scheduler of one worker process.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use kiln_protocol::node::{Stage, WorkerLoad};
use kiln_protocol::worker::{
    Failure, FailureReason, Fence, FromWorker, Priority, Request, Response, StreamAudio, ToWorker,
    request, response,
};
use kiln_protocol::{CallId, ConnectionId, Epoch, FRAME_BYTES, Timestamp};
use rustc_hash::FxHashMap;

use crate::clock_offset::ClockOffset;
use crate::slot_time::{SlotTime, SlotUsage};
use crate::{JobEvent, JobId, Model};

/// Requests that may wait for each slot.
const QUEUE_LENGTH_PER_SLOT: usize = 8;
/// How long a request may wait past its slack for those of callers who have heard nothing yet.
const PREFETCH_TOLERANCE: Duration = Duration::from_millis(400);

/// Runs controllers' requests on a [`Model`]: committed work first, then speculation by
/// confidence, then work that has slack by its deadline, then hedges.
///
/// After any `handle_*` call, drain [`Self::poll_transmit`] and read [`Self::poll_timeout`].
pub struct Worker<M> {
    model: M,
    process_id: u64,
    /// The model's slots when the controllers were last told.
    slot_count: u32,
    connections: BTreeMap<ConnectionId, Connection>,
    /// Queued, running and aborting jobs.
    jobs: FxHashMap<JobId, Job>,
    /// Queued and running jobs.
    job_ids: FxHashMap<RequestKey, JobId>,
    queue: BTreeMap<(Rank, JobId), Request>,
    next_job_id: u64,
    slot_time: SlotTime,
    abort_count: u64,
    /// The time of the latest input.
    now: Timestamp,
    is_draining: bool,
}

type RequestKey = (ConnectionId, u64);

#[derive(Default)]
struct Connection {
    clock_offset: ClockOffset,
    /// The latest `ToWorker.clock_us`, and when it was read.
    latest_clock: Option<(Timestamp, Timestamp)>,
    responses: Vec<Response>,
    needs_load: bool,
    is_draining: bool,
    /// Absent if it is the current one.
    protocol_version: Option<u32>,
}

struct Job {
    key: RequestKey,
    call_id: CallId,
    epoch: Epoch,
    rank: Rank,
    received_at: Timestamp,
    /// `None` while the job is queued.
    started_at: Option<Timestamp>,
    invalidated_at: Option<Timestamp>,
    is_aborting: bool,
}

/// Scheduling order; the lowest runs first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Committed,
    Speculative {
        confidence: Reverse<u16>,
    },
    /// Committed work that follows queued audio. It ranks as `Committed` from `due_at`, and once it runs.
    Prefetch {
        due_at: Timestamp,
    },
    Hedge,
}

impl<M: Model> Worker<M> {
    /// Creates a worker. `process_id` must differ for each start of the process.
    pub fn new(model: M, process_id: u64) -> Self {
        Self {
            slot_count: model.slot_count(),
            model,
            process_id,
            connections: BTreeMap::new(),
            jobs: FxHashMap::default(),
            job_ids: FxHashMap::default(),
            queue: BTreeMap::new(),
            next_job_id: 0,
            slot_time: SlotTime::default(),
            abort_count: 0,
            now: Timestamp::ZERO,
            is_draining: false,
        }
    }

    /// Registers an established connection.
    pub fn handle_connected(&mut self, controller: ConnectionId) {
        self.connections.insert(controller, Connection::default());
        self.broadcast_load();
    }

    /// Records the negotiated version, to which an agent adapts its results for `controller`.
    pub fn set_protocol_version(&mut self, controller: ConnectionId, protocol_version: u32) {
        if let Some(connection) = self.connections.get_mut(&controller) {
            connection.protocol_version =
                Some(protocol_version).filter(|version| *version < kiln_protocol::PROTOCOL_VERSION);
        }
    }

    /// Aborts the requests of a closed connection.
    pub fn handle_disconnected(&mut self, now: Timestamp, controller: ConnectionId) {
        self.now = now;
        if self.connections.remove(&controller).is_some() {
            for job_id in self.find_jobs(|job| job.key.0 == controller) {
                self.abort_job(now, job_id);
            }
            self.broadcast_load();
        }
    }

    /// Handles a controller's message.
    pub fn handle_message(&mut self, now: Timestamp, controller: ConnectionId, message: ToWorker) {
        let Some(connection) = self.connections.get_mut(&controller) else {
            return;
        };
        connection.clock_offset.record_sample(now, message.clock_us);
        connection.needs_load |= message.requests_load;
        connection.latest_clock = Some((Timestamp::from_micros(message.clock_us), now));
        let protocol_version = connection.protocol_version;
        // Free the slots of finished jobs before refusing a stream or preempting.
        self.drain_model_events(now);
        for mut request in message.requests {
            if let Some(request::Kind::Reasoning(input)) = &mut request.kind {
                input.protocol_version = protocol_version;
            }
            self.enqueue_request(controller, request);
        }
        for fence in &message.fences {
            self.apply_fence(now, controller, fence);
        }
        for request_id in message.cancelled_request_ids {
            if let Some(&job_id) = self.job_ids.get(&(controller, request_id)) {
                self.abort_job(now, job_id);
            }
        }
        for request_id in message.promoted_request_ids {
            self.promote_request((controller, request_id));
        }
        self.schedule_jobs(now);
        for audio in message.audio {
            self.forward_audio(now, controller, audio);
        }
    }

    /// Collects the model's due events and starts queued jobs in the slots that they free.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.drain_model_events(now);
        self.schedule_jobs(now);
        let slot_count = self.model.slot_count();
        if std::mem::replace(&mut self.slot_count, slot_count) != slot_count {
            self.broadcast_load();
        }
    }

    /// Refuses new requests from now on and tells the controllers. Accepted requests finish.
    pub fn start_draining(&mut self) {
        self.is_draining = true;
        self.broadcast_load();
    }

    /// Sets whether `controller` is told to send no new requests. Those that it sends still run.
    pub fn set_connection_draining(&mut self, controller: ConnectionId, is_draining: bool) {
        if let Some(connection) = self.connections.get_mut(&controller) {
            connection.needs_load |= connection.is_draining != is_draining;
            connection.is_draining = is_draining;
        }
    }

    /// Returns the next message to send: everything pending for one controller.
    pub fn poll_transmit(&mut self) -> Option<(ConnectionId, FromWorker)> {
        let (&controller, connection) = self
            .connections
            .iter_mut()
            .find(|(_, connection)| connection.needs_load || !connection.responses.is_empty())?;
        connection.needs_load = false;
        let responses = std::mem::take(&mut connection.responses);
        let echoed_clock = connection
            .latest_clock
            .map(|(clock, read_at)| clock + (self.now - read_at));
        let load = WorkerLoad {
            is_draining: self.is_draining || connection.is_draining,
            ..self.report_load()
        };
        Some((
            controller,
            FromWorker {
                agent: None,
                pool: None,
                load: Some(load),
                responses,
                echoed_clock_us: echoed_clock.map(Timestamp::as_micros),
            },
        ))
    }

    /// Returns when to call [`Self::handle_timeout`]. An idle worker has no deadline.
    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.model.poll_timeout()
    }

    /// Like [`Self::poll_timeout`], but skips events that can wait for a later call: the release of
    /// a slot that no request needs, and output that is not urgent.
    pub fn poll_latest_timeout(&self) -> Option<Timestamp> {
        if self.queue.is_empty() && !self.is_draining {
            self.model.poll_output_deadline()
        } else {
            self.model.poll_timeout()
        }
    }

    /// Returns the current load and the totals since the start.
    pub fn report_load(&self) -> WorkerLoad {
        WorkerLoad {
            stage: self.model.stage().into(),
            process_id: self.process_id,
            slot_count: self.model.slot_count(),
            busy_count: (self.jobs.len() - self.queue.len()) as u32,
            queued_count: self.queue.len() as u32,
            controller_count: self.connections.len() as u32,
            is_draining: self.is_draining,
            total_busy_us: self.slot_time.busy.as_micros() as u64,
            total_dead_us: self.slot_time.dead.as_micros() as u64,
            total_aborts: self.abort_count,
            max_compute_ms: self
                .model
                .max_compute_time()
                .map(|time| time.as_millis() as u32),
            max_context_ms: (self.model.max_context_duration()).map(|time| time.as_millis() as u32),
            ..Default::default()
        }
    }

    /// Returns whether no job is queued or holds a slot.
    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Returns whether a request from `controller` is queued or running.
    pub fn has_requests_from(&self, controller: ConnectionId) -> bool {
        self.job_ids.keys().any(|key| key.0 == controller)
    }

    /// Returns the model, for a driver that passes it completions.
    pub fn model_mut(&mut self) -> &mut M {
        &mut self.model
    }

    fn apply_fence(&mut self, now: Timestamp, controller: ConnectionId, fence: &Fence) {
        let invalidated_at = self.connections[&controller]
            .clock_offset
            .convert_to_local(fence.invalidated_at_us)
            .min(now);
        let live_epoch = match self.model.stage() {
            // These requests outlive attempts.
            Stage::Asr | Stage::Tool => Epoch::new(fence.epoch.term, 0),
            _ => fence.epoch,
        };
        let is_stale = |call_id, epoch| call_id == fence.call_id && epoch < live_epoch;
        self.slot_time
            .invalidate_finished_jobs(invalidated_at, is_stale);
        for job_id in self.find_jobs(|job| is_stale(job.call_id, job.epoch)) {
            let job = self
                .jobs
                .get_mut(&job_id)
                .expect("`find_jobs` returns existing jobs");
            job.invalidated_at.get_or_insert(invalidated_at);
            self.abort_job(now, job_id);
        }
    }

    fn promote_request(&mut self, key: RequestKey) {
        if let Some(&job_id) = self.job_ids.get(&key) {
            let job = self
                .jobs
                .get_mut(&job_id)
                .expect("`job_ids` refers to existing jobs");
            if let Some(request) = self.queue.remove(&(job.rank, job_id)) {
                self.queue.insert((Rank::Committed, job_id), request);
            }
            job.rank = Rank::Committed;
        }
    }

    fn enqueue_request(&mut self, controller: ConnectionId, request: Request) {
        let key = (controller, request.request_id);
        let (call_id, epoch) = (request.call_id, request.epoch);
        let rank = match request.priority() {
            Priority::Committed => request.slack_ms.map_or(Rank::Committed, |slack_ms| {
                let due_at = self.now + Duration::from_millis(slack_ms.into()) + PREFETCH_TOLERANCE;
                Rank::Prefetch { due_at }
            }),
            Priority::Speculative => Rank::Speculative {
                confidence: Reverse((request.confidence * f32::from(u16::MAX)) as u16),
            },
            Priority::Hedge => Rank::Hedge,
        };
        if self.job_ids.contains_key(&key) {
            return;
        }
        if let Err(reason) = self.check_admission(&request) {
            return self.send_failure(key, epoch, reason);
        }
        let job_id = JobId(self.next_job_id);
        self.next_job_id += 1;
        self.jobs.insert(
            job_id,
            Job {
                key,
                call_id,
                epoch,
                rank,
                received_at: self.now,
                started_at: None,
                invalidated_at: None,
                is_aborting: false,
            },
        );
        self.job_ids.insert(key, job_id);
        self.queue.insert((rank, job_id), request);
    }

    fn check_admission(&self, request: &Request) -> Result<(), FailureReason> {
        let stage = self.model.stage();
        if request.kind.as_ref().map(get_request_stage) != Some(stage) {
            Err(FailureReason::Error)
        } else if self.is_draining {
            Err(FailureReason::Draining)
        } else if stage == Stage::Asr && self.jobs.len() >= self.model.slot_count() as usize {
            Err(FailureReason::QueueFull)
        } else {
            Ok(())
        }
    }

    fn forward_audio(&mut self, now: Timestamp, controller: ConnectionId, audio: StreamAudio) {
        let Some(&job_id) = self.job_ids.get(&(controller, audio.request_id)) else {
            return;
        };
        if self.model.stage() == Stage::Asr && audio.audio.len().is_multiple_of(FRAME_BYTES) {
            self.model.push_audio(now, job_id, audio);
        } else {
            self.fail_job(now, job_id, FailureReason::Error);
        }
    }

    /// Fills free slots, preempts for committed requests that still wait, and trims the queue.
    /// A fence removes its queued requests at once, so every request here is live.
    fn schedule_jobs(&mut self, now: Timestamp) {
        let slot_count = self.model.slot_count() as usize;
        let rank_prefetch = |due_at| (Rank::Prefetch { due_at }, JobId(0));
        while let Some((&(_, job_id), _)) = (self.queue)
            .range(rank_prefetch(Timestamp::ZERO)..rank_prefetch(now))
            .next()
        {
            self.promote_request(self.jobs[&job_id].key);
        }
        while self.jobs.len() - self.queue.len() < slot_count {
            let Some(((rank, job_id), mut request)) = self.queue.pop_first() else {
                return;
            };
            let job = (self.jobs.get_mut(&job_id)).expect("a queued request has a job");
            job.started_at = Some(now);
            if let Rank::Prefetch { .. } = rank {
                // Its caller would lose the audio, which costs more than the wait for a slot.
                job.rank = Rank::Committed;
            }
            let wait_ms = (now - job.received_at).as_millis() as u32;
            request.slack_ms = (request.slack_ms).map(|slack_ms| slack_ms.saturating_sub(wait_ms));
            self.model.start_job(now, job_id, request);
        }
        self.preempt_jobs(now);
        while self.queue.len() > slot_count * QUEUE_LENGTH_PER_SLOT
            && let Some((&(_, job_id), _)) = self.queue.last_key_value()
        {
            self.fail_job(now, job_id, FailureReason::QueueFull);
        }
    }

    /// Aborts the least valuable running jobs until a slot is being freed for each committed request.
    fn preempt_jobs(&mut self, now: Timestamp) {
        let committed_count = self
            .queue
            .keys()
            .take_while(|(rank, _)| *rank == Rank::Committed)
            .count();
        let aborting_count = self.jobs.values().filter(|job| job.is_aborting).count();
        for _ in aborting_count..committed_count {
            let candidates = self.jobs.iter().filter(|(_, job)| {
                job.started_at.is_some() && !job.is_aborting && job.rank != Rank::Committed
            });
            let Some((_, job_id)) = candidates.map(|(&job_id, job)| (job.rank, job_id)).max()
            else {
                return;
            };
            self.fail_job(now, job_id, FailureReason::Preempted);
        }
    }

    fn drain_model_events(&mut self, now: Timestamp) {
        self.now = now;
        while let Some(event) = self.model.poll_event(now) {
            match event {
                JobEvent::Output(job_id, kind) => {
                    if let Some(job) = self.jobs.get(&job_id).filter(|job| !job.is_aborting) {
                        self.send_response(job.key, job.epoch, kind);
                    }
                }
                JobEvent::Finished(job_id, finished_at) => self.release_slot(finished_at, job_id),
            }
        }
    }

    fn release_slot(&mut self, finished_at: Timestamp, job_id: JobId) {
        let job = self
            .jobs
            .remove(&job_id)
            .expect("the model finishes each job once");
        let started_at = job
            .started_at
            .expect("the model finishes only started jobs");
        if !job.is_aborting {
            self.job_ids.remove(&job.key);
        }
        let usage = SlotUsage {
            call_id: job.call_id,
            epoch: job.epoch,
            started_at,
            finished_at,
        };
        self.slot_time.record_usage(usage, job.invalidated_at);
    }

    fn fail_job(&mut self, now: Timestamp, job_id: JobId, reason: FailureReason) {
        let job = &self.jobs[&job_id];
        self.send_failure(job.key, job.epoch, reason);
        self.abort_job(now, job_id);
    }

    fn abort_job(&mut self, now: Timestamp, job_id: JobId) {
        let Some(job) = self.jobs.get_mut(&job_id).filter(|job| !job.is_aborting) else {
            return;
        };
        self.job_ids.remove(&job.key);
        if job.started_at.is_some() {
            job.is_aborting = true;
            self.abort_count += 1;
            self.model.abort_job(now, job_id);
        } else {
            self.queue.remove(&(job.rank, job_id));
            self.jobs.remove(&job_id);
        }
    }

    fn find_jobs(&self, predicate: impl Fn(&Job) -> bool) -> Vec<JobId> {
        self.jobs
            .iter()
            .filter(|(_, job)| predicate(job))
            .map(|(&job_id, _)| job_id)
            .collect()
    }

    fn send_failure(&mut self, key: RequestKey, epoch: Epoch, reason: FailureReason) {
        self.send_response(key, epoch, build_failure(reason));
    }

    fn send_response(
        &mut self,
        (controller, request_id): RequestKey,
        epoch: Epoch,
        kind: response::Kind,
    ) {
        if let Some(connection) = self.connections.get_mut(&controller) {
            connection.responses.push(Response {
                request_id,
                epoch,
                kind: Some(kind),
            });
        }
    }

    fn broadcast_load(&mut self) {
        for connection in self.connections.values_mut() {
            connection.needs_load = true;
        }
    }
}

/// Builds the response of a request that ends without its result.
pub fn build_failure(reason: FailureReason) -> response::Kind {
    response::Kind::Failure(Failure {
        reason: reason.into(),
    })
}

fn get_request_stage(kind: &request::Kind) -> Stage {
    match kind {
        request::Kind::Asr(_) => Stage::Asr,
        request::Kind::TurnDetector(_) => Stage::TurnDetector,
        request::Kind::Reasoning(_) => Stage::Reasoning,
        request::Kind::Tts(_) => Stage::Tts,
        request::Kind::Tool(_) => Stage::Tool,
    }
}
