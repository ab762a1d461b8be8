//! A call's stage request and its dispatches to workers: choice, hedging, resending and timeouts.

use std::cmp::Reverse;
use std::time::Duration;

use kiln_protocol::node::Stage;
use kiln_protocol::worker::{FailureReason, Priority, Request, request, response};
use kiln_protocol::{ResponseValidator, Timestamp};
use smallvec::SmallVec;

use super::Scheduler;
use super::failure_budget::{FailureBudget, FailureCause};
use super::latency::Quantiles;
use super::pool::{MAX_PLAYOUT_GAP, RESULT_DELAY};
use super::worker::Health;

/// The low bits of a wire request id are the job's index.
pub(super) const JOB_INDEX_BITS: u32 = 24;
const MAX_CONCURRENT_DISPATCHES: usize = 3;
/// An unanswered request is resent at its own priority after this multiple of its pool's slow latency.
const RESEND_DELAY_FACTOR: f64 = 2.5;
const MIN_RESEND_DELAY: Duration = Duration::from_millis(100);
/// The resend delay until the pool has latency samples.
const INITIAL_RESEND_DELAY: Duration = Duration::from_millis(700);
/// No hedge is sent to prevent a response from being this little late.
const DEADLINE_TOLERANCE: Duration = Duration::from_millis(20);
const HEDGE_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Delay after a refusal, so that a full pool causes no busy loop.
pub(super) const REFUSAL_BACKOFF: Duration = Duration::from_millis(25);

/// One copy of a request on one worker.
#[derive(Clone, Copy)]
pub(super) struct Dispatch {
    pub worker_index: usize,
    pub wire_id: u64,
    pub is_hedge: bool,
    /// The start of the wait by which the worker is judged: for the first response, or for `asr`'s
    /// final transcript. `None` once the result is recorded.
    pub awaited_since: Option<Timestamp>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum JobState {
    /// It waits for the pool's load to fall.
    Deferred { latest_start: Timestamp },
    /// It waits for the pool to have a worker.
    Waiting,
    /// It is on one or more workers, or due for one at its deadline.
    Started,
    /// The call has received a response, so the only dispatch cannot be replaced.
    Responding,
}

pub(super) struct Job {
    pub call_index: usize,
    pub stage: Stage,
    pub pool_index: usize,
    /// Has the call's request id, not a wire id.
    pub request: Request,
    pub dispatches: SmallVec<[Dispatch; 2]>,
    pub deadline: Timestamp,
    /// The time of this job's live entry in the timer heap.
    pub timer_at: Timestamp,
    pub started_at: Timestamp,
    resend_at: Timestamp,
    pub state: JobState,
    /// The call's failures before this job.
    pub budget: FailureBudget,
    /// When the call needs the first response.
    needed_at: Option<Timestamp>,
    pub validator: ResponseValidator,
    /// The audio that the call has received.
    pub audio_bytes: usize,
}

impl Job {
    pub fn new(
        call_index: usize,
        request: Request,
        needed_at: Option<Timestamp>,
        now: Timestamp,
    ) -> Self {
        let stage = match request.kind.as_ref().expect("a call sets the request kind") {
            request::Kind::Asr(_) => Stage::Asr,
            request::Kind::TurnDetector(_) => Stage::TurnDetector,
            request::Kind::Reasoning(_) => Stage::Reasoning,
            request::Kind::Tts(_) => Stage::Tts,
            request::Kind::Tool(_) => Stage::Tool,
        };
        Self {
            call_index,
            stage,
            pool_index: stage as usize,
            request,
            dispatches: SmallVec::new(),
            deadline: Timestamp::MAX,
            timer_at: Timestamp::MAX,
            started_at: now,
            resend_at: Timestamp::MAX,
            state: JobState::Started,
            budget: FailureBudget::default(),
            needed_at,
            validator: ResponseValidator::default(),
            audio_bytes: 0,
        }
    }

    /// Whether the request is self-contained and has no side effect.
    ///
    /// Only such a request is duplicated. The call times the others.
    pub fn is_pure(&self) -> bool {
        !matches!(self.stage, Stage::Asr | Stage::Tool)
    }

    /// Returns the time after which the first response delays the call.
    fn get_hedge_deadline(&self) -> Option<Timestamp> {
        Some(self.needed_at? + DEADLINE_TOLERANCE)
    }

    /// Returns whether another hedge should follow the one that is due. Only `reasoning` varies enough
    /// between workers to repay that, and only if it starts late on an input that is no guess.
    fn needs_second_hedge(&self, quantiles: Quantiles) -> bool {
        self.stage == Stage::Reasoning
            && self.dispatches.len() == 1
            && self.request.priority() == Priority::Committed
            && quantiles.compute_hedge_time(self.get_hedge_deadline(), self.started_at)
                == self.started_at
    }

    /// No caller waits for such a request, and its tool may queue it behind the others. So it counts
    /// neither against its worker nor in admission.
    pub fn is_background(&self) -> bool {
        matches!(&self.request.kind, Some(request::Kind::Tool(tool)) if tool.is_background())
    }

    /// Background requests have their own failure budget, so that they cannot park a payout.
    pub fn get_budget_key(&self) -> (usize, Stage, bool) {
        (self.call_index, self.stage, self.is_background())
    }

    pub fn find_dispatch(&self, worker_index: usize) -> Option<Dispatch> {
        self.dispatches
            .iter()
            .copied()
            .find(|dispatch| dispatch.worker_index == worker_index)
    }

    pub fn is_finished_by(&self, kind: &response::Kind) -> bool {
        match kind {
            response::Kind::Transcript(transcript) => {
                transcript.is_final
                    && matches!(&self.request.kind, Some(request::Kind::Asr(asr)) if asr.is_single_utterance)
            }
            response::Kind::Words(words) => words.plan.is_some(),
            response::Kind::Chunk(chunk) => chunk.is_last,
            _ => true,
        }
    }
}

fn compute_resend_delay(slow_latency: Option<Duration>) -> Duration {
    slow_latency.map_or(INITIAL_RESEND_DELAY, |delay| {
        delay.mul_f64(RESEND_DELAY_FACTOR).max(MIN_RESEND_DELAY)
    })
}

impl Scheduler {
    /// Starts a new job. In a busy pool, a clause that continues a reply or tells a result is deferred, which leaves
    /// the free slots to the jobs whose callers have heard no answer yet.
    pub(super) fn submit_job(&mut self, job_index: usize, now: Timestamp) {
        let job = &mut self.jobs[job_index];
        let pool = &mut self.pools[job.pool_index];
        if job.budget.is_exhausted() {
            return self.set_job_deadline(job_index, now + REFUSAL_BACKOFF);
        } else if job.budget.is_suspect() && job.is_pure() {
            let start_at = now + job.budget.draw_delay(&mut self.rng);
            return self.schedule_job(job_index, start_at);
        }
        let Some(needed_at) = job.request.slack_ms.and(job.needed_at) else {
            return self.start_job(job_index, now);
        };
        let is_result = matches!(&job.request.kind, Some(request::Kind::Tts(clause)) if clause.first_word_index == 0);
        let latest_start = needed_at + MAX_PLAYOUT_GAP + RESULT_DELAY * u32::from(is_result);
        if pool.deferred_jobs.is_empty()
            && pool.can_start_deferred(latest_start, &self.settings, now)
        {
            return self.start_job(job_index, now);
        }
        job.state = JobState::Deferred { latest_start };
        pool.deferred_jobs.insert((latest_start, job_index));
        pool.metrics.deferral_count += 1;
        self.set_job_deadline(job_index, latest_start);
    }

    /// Starts a new job at `start_at`.
    pub(super) fn schedule_job(&mut self, job_index: usize, start_at: Timestamp) {
        self.jobs[job_index].started_at = start_at;
        self.set_job_deadline(job_index, start_at);
    }

    /// Dispatches a job that is on no worker, or makes it wait for one.
    fn start_job(&mut self, job_index: usize, now: Timestamp) {
        let job = &mut self.jobs[job_index];
        if let JobState::Deferred { latest_start } =
            std::mem::replace(&mut job.state, JobState::Started)
        {
            self.pools[job.pool_index]
                .deferred_jobs
                .remove(&(latest_start, job_index));
            job.started_at = now;
        }
        if self.dispatch_job(job_index, false, now) {
            return;
        }
        let job = &mut self.jobs[job_index];
        let deadline = if job.is_pure() {
            job.state = JobState::Waiting;
            self.pools[job.pool_index].waiting_jobs.push(job_index);
            Timestamp::MAX
        } else {
            now + REFUSAL_BACKOFF
        };
        self.set_job_deadline(job_index, deadline);
    }

    /// Dispatches waiting jobs, most important first, while the stage has a worker for them.
    pub(super) fn dispatch_waiting_jobs(&mut self, pool_index: usize, now: Timestamp) {
        if self.pools[pool_index].get_available_count() > 0 {
            let mut job_indexes = std::mem::take(&mut self.pools[pool_index].waiting_jobs);
            job_indexes.sort_by_key(|index| self.jobs[*index].request.priority);
            // A job that waits for a newer version of its agent must not block the others.
            job_indexes.retain(|&job_index| {
                let is_dispatched = self.dispatch_job(job_index, false, now);
                if is_dispatched {
                    self.jobs[job_index].state = JobState::Started;
                }
                !is_dispatched
            });
            self.pools[pool_index].waiting_jobs = job_indexes;
        }
        while let Some(&(latest_start, job_index)) = self.pools[pool_index].deferred_jobs.first()
            && self.pools[pool_index].can_start_deferred(latest_start, &self.settings, now)
        {
            self.start_job(job_index, now);
        }
    }

    /// Prefers a worker that has not just failed the call, and does not owe it a final transcript.
    fn choose_worker(&self, job: &Job, now: Timestamp) -> Option<usize> {
        if job.budget.is_suspect() && !job.dispatches.is_empty() {
            return None;
        }
        let pool = &self.pools[job.pool_index];
        let has_copy = |index| job.find_dispatch(index).is_some();
        if let Some(version) = job.get_agent_version()
            && (pool.has_versions || version > 0)
        {
            return pool.choose_versioned_worker(job, version, now);
        }
        let has_failed = pool.build_retry_filter(job);
        let owes_transcript = |index| {
            job.stage == Stage::Asr
                && (self.jobs_by_call[&job.call_index].iter())
                    .map(|(_, job_index)| &self.jobs[*job_index])
                    .filter(|other| other.stage == Stage::Asr)
                    .any(|other| {
                        other
                            .find_dispatch(index)
                            .is_some_and(|dispatch| dispatch.awaited_since.is_some())
                    })
        };
        pool.choose_worker(now, |index| {
            has_copy(index)
                || owes_transcript(index)
                // It gives no result, so it would only block the probe of a recovering worker.
                || (job.is_background() && pool.workers[index].trusted_count == 1)
                || has_failed(&pool.workers[index])
        })
        .or_else(|| pool.choose_worker(now, has_copy))
    }

    /// Sends a copy of the job to a worker that has none. Returns false if there is no such worker.
    fn dispatch_job(&mut self, job_index: usize, is_hedge: bool, now: Timestamp) -> bool {
        let job = &self.jobs[job_index];
        let Some(worker_index) = self.choose_worker(job, now) else {
            return false;
        };
        let job = &mut self.jobs[job_index];
        let pool = &mut self.pools[job.pool_index];
        assert!(
            job_index < 1 << JOB_INDEX_BITS,
            "the call limit bounds the job count"
        );
        self.dispatch_count += 1;
        let wire_id = self.dispatch_count << JOB_INDEX_BITS | job_index as u64;
        let is_duplicate = !job.dispatches.is_empty();
        // The wait in a full worker's queue says nothing about that worker or its model.
        let will_queue = job.is_pure() && pool.workers[worker_index].is_full();
        let awaited_since =
            (job.stage != Stage::Asr && !job.is_background() && !will_queue).then_some(now);
        job.dispatches.push(Dispatch {
            worker_index,
            wire_id,
            is_hedge,
            awaited_since,
        });
        let mut request = Request {
            request_id: wire_id,
            // A reply's first clause may play before it is due, so only queued audio is slack.
            slack_ms: job
                .request
                .slack_ms
                .and(job.needed_at)
                .filter(|needed_at| now < *needed_at + MAX_PLAYOUT_GAP)
                .map(|needed_at| (needed_at - now).as_millis() as u32),
            ..job.request.clone()
        };
        if !self.settings.priorities {
            request.set_priority(Priority::Committed);
        } else if is_hedge {
            request.set_priority(Priority::Hedge);
        }
        // An `asr` stream has nothing to do until its first audio, which flushes the batch.
        let flush_at = if job.stage == Stage::Asr {
            now + super::ASR_OPEN_DELAY
        } else {
            now
        };
        pool.get_batch(worker_index, flush_at)
            .requests
            .push(request);
        pool.workers[worker_index]
            .expected_since
            .get_or_insert(flush_at);
        pool.add_in_flight(worker_index, 1);

        if job.is_pure() && !is_hedge {
            job.resend_at = now + compute_resend_delay(pool.latency.get_slow_latency());
            let deadline = match pool.latency.quantiles {
                Some(quantiles) if !is_duplicate => quantiles
                    .compute_hedge_time(job.get_hedge_deadline(), now)
                    .min(job.resend_at),
                _ => job.resend_at,
            };
            self.set_job_deadline(job_index, deadline);
        } else if job.stage == Stage::Tool && !job.is_background() {
            let late_at = now + pool.latency.get_late_threshold();
            self.set_job_deadline(job_index, late_at);
        }
        true
    }

    fn get_expiry(&self, job: &Job) -> Timestamp {
        job.started_at + Duration::from_millis(self.settings.response_timeout_ms)
    }

    pub(super) fn set_job_deadline(&mut self, job_index: usize, mut deadline: Timestamp) {
        let job = &self.jobs[job_index];
        if job.is_pure() && job.state != JobState::Responding {
            deadline = deadline.min(self.get_expiry(job));
        }
        self.jobs[job_index].deadline = deadline;
        self.arm_job_timer(job_index);
    }

    pub(super) fn arm_job_timer(&mut self, job_index: usize) {
        let job = &mut self.jobs[job_index];
        if job.deadline < job.timer_at {
            job.timer_at = job.deadline;
            self.timers.push(Reverse((job.deadline, job_index)));
        }
    }

    pub(super) fn handle_job_deadline(&mut self, job_index: usize, now: Timestamp) {
        let job = &self.jobs[job_index];
        let (pool_index, resend_at) = (job.pool_index, job.resend_at);
        if job.stage == Stage::Tool && !job.dispatches.is_empty() {
            self.check_late_tool_job(job_index, now);
        } else if job.state == JobState::Responding
            || !job.is_pure()
            || job.budget.is_exhausted()
            || now >= self.get_expiry(job)
        {
            let cause = if job.dispatches.is_empty() {
                FailureCause::Capacity
            } else {
                FailureCause::Error
            };
            self.fail_job(job_index, cause, FailureReason::Error, now);
        } else if job.dispatches.is_empty() {
            self.pools[pool_index].metrics.resend_count +=
                u64::from(job.state == JobState::Started);
            self.start_job(job_index, now);
        } else if now < resend_at {
            self.hedge_job(job_index, now);
        } else if job.dispatches.len() < MAX_CONCURRENT_DISPATCHES
            // In a saturated pool the request is probably queued, and a duplicate would add to the queues.
            && (self.pools[pool_index].recent_utilization < 1.0 || now >= resend_at + INITIAL_RESEND_DELAY)
            && self.dispatch_job(job_index, false, now)
        {
            self.pools[pool_index].metrics.resend_count += 1;
        } else {
            self.set_job_deadline(job_index, now + MIN_RESEND_DELAY);
        }
    }

    /// Sends a hedge that is due. If the pool is full, it retries while the hedge can meet the deadline.
    fn hedge_job(&mut self, job_index: usize, now: Timestamp) {
        let job = &self.jobs[job_index];
        let (pool_index, mut deadline) = (job.pool_index, job.resend_at);
        let quantiles = self.pools[pool_index].latency.quantiles;
        let can_retry = (quantiles.zip(job.get_hedge_deadline()))
            .is_some_and(|(quantiles, deadline)| quantiles.can_meet_deadline(deadline, now));
        let needs_second_hedge =
            quantiles.is_some_and(|quantiles| job.needs_second_hedge(quantiles));
        if self.pools[pool_index].can_hedge(&self.settings, now)
            && self.dispatch_job(job_index, true, now)
        {
            let pool = &mut self.pools[pool_index];
            pool.add_hedge_tokens(-1.0);
            pool.metrics.hedge_count += 1;
            if needs_second_hedge {
                deadline = now;
            }
        } else if can_retry {
            deadline = deadline.min(now + HEDGE_RETRY_INTERVAL);
        }
        self.set_job_deadline(job_index, deadline);
    }

    /// Counts a late `tool` request against its worker. If that worker is avoided, the request
    /// fails, so that the call repeats it on a healthy one with the same idempotency key.
    fn check_late_tool_job(&mut self, job_index: usize, now: Timestamp) {
        let job = &mut self.jobs[job_index];
        let pool = &mut self.pools[job.pool_index];
        pool.record_wait(&mut job.dispatches[0], false, now);
        let worker = &pool.workers[job.dispatches[0].worker_index];
        if job.budget.last_worker.is_some() {
            // The request has moved before, so the external system is probably slow for all.
            self.set_job_deadline(job_index, Timestamp::MAX);
        } else if worker.health == Health::Avoided && pool.has_healthy_worker {
            job.budget.last_worker = Some(worker.connection);
            self.fail_job(job_index, FailureCause::Capacity, FailureReason::Error, now);
        } else {
            self.set_job_deadline(job_index, now + MIN_RESEND_DELAY);
        }
    }
}
