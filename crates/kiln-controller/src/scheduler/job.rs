//! A call's stage request and its dispatches to workers: choice, hedging, resending and timeouts.

use std::cmp::Reverse;
use std::time::Duration;

use kiln_protocol::node::Stage;
use kiln_protocol::worker::{
    Failure, FailureReason, Priority, Request, Response, request, response,
};
use kiln_protocol::{ResponseValidator, Timestamp};
use smallvec::SmallVec;

use super::latency::Quantiles;
use super::{Scheduler, StageResponse};

/// The low bits of a wire request id are the job's index.
const JOB_INDEX_BITS: u32 = 24;
const MAX_CONCURRENT_DISPATCHES: usize = 3;
/// An unanswered request is resent at its own priority after this multiple of the hedge delay.
const RESEND_DELAY_FACTOR: f64 = 2.5;
const MIN_RESEND_DELAY: Duration = Duration::from_millis(100);
/// The resend delay until the pool has latency samples.
const INITIAL_RESEND_DELAY: Duration = Duration::from_millis(700);
/// No hedge is sent to prevent a response from being this little late.
const DEADLINE_TOLERANCE: Duration = Duration::from_millis(40);
/// A second hedge leaves this multiple of the median latency before the deadline.
const SECOND_HEDGE_LEAD_FACTOR: f64 = 1.5;
const HEDGE_RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// Delay after a refusal, so that a full pool causes no busy loop.
const REFUSAL_BACKOFF: Duration = Duration::from_millis(25);

/// One copy of a request on one worker.
#[derive(Clone, Copy)]
pub(super) struct Dispatch {
    pub worker_index: usize,
    pub wire_id: u64,
    pub is_hedge: bool,
    is_duplicate: bool,
    sent_at: Timestamp,
}

pub(super) struct Job {
    pub call_index: usize,
    pub stage: Stage,
    /// Has the call's request id, not a wire id.
    pub request: Request,
    pub dispatches: SmallVec<[Dispatch; 2]>,
    pub deadline: Timestamp,
    /// The time of this job's live entry in the timer heap.
    pub timer_at: Timestamp,
    started_at: Timestamp,
    resend_at: Timestamp,
    /// The call has received a response, so the only dispatch cannot be replaced.
    has_response: bool,
    is_waiting: bool,
    /// When the call needs the first response.
    needed_at: Option<Timestamp>,
    deferred_until: Option<Timestamp>,
    validator: ResponseValidator,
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
            request,
            dispatches: SmallVec::new(),
            deadline: Timestamp::MAX,
            timer_at: Timestamp::MAX,
            started_at: now,
            resend_at: Timestamp::MAX,
            has_response: false,
            is_waiting: false,
            needed_at,
            deferred_until: None,
            validator: ResponseValidator::default(),
        }
    }

    /// Whether the request is self-contained and has no side effect.
    ///
    /// Only such a request is duplicated. The call times and retries the others.
    pub fn is_pure(&self) -> bool {
        !matches!(self.stage, Stage::Asr | Stage::Tool)
    }

    /// Returns when to send the next hedge, or `resend_at` if none is useful before then.
    fn compute_hedge_time(&self, quantiles: Quantiles, now: Timestamp) -> Timestamp {
        let time = match (self.get_hedge_deadline(now), self.dispatches.len()) {
            // The last moment at which a hedge would probably respond in time.
            (Some(deadline), 1) => deadline - quantiles.hedge_delay,
            // Only `reasoning` varies enough between workers to repay a third copy.
            (Some(deadline), 2) if self.stage == Stage::Reasoning => {
                deadline - quantiles.median.mul_f64(SECOND_HEDGE_LEAD_FACTOR)
            }
            (None, 1) => now + quantiles.hedge_delay,
            _ => self.resend_at,
        };
        time.clamp(now, self.resend_at)
    }

    fn get_hedge_deadline(&self, now: Timestamp) -> Option<Timestamp> {
        Some(self.needed_at? + DEADLINE_TOLERANCE).filter(|deadline| *deadline > now)
    }

    fn is_finished_by(&self, kind: &response::Kind) -> bool {
        match kind {
            response::Kind::Transcript(transcript) => {
                transcript.is_final
                    && matches!(self.request.kind, Some(request::Kind::Asr(asr)) if asr.is_single_utterance)
            }
            response::Kind::Words(words) => words.plan.is_some(),
            response::Kind::Chunk(chunk) => chunk.is_last,
            _ => true,
        }
    }
}

fn compute_resend_delay(hedge_delay: Option<Duration>) -> Duration {
    hedge_delay.map_or(INITIAL_RESEND_DELAY, |delay| {
        delay.mul_f64(RESEND_DELAY_FACTOR).max(MIN_RESEND_DELAY)
    })
}

impl Scheduler {
    /// Starts a new job. In a busy pool, one with slack is deferred, which leaves the free slots to urgent jobs.
    pub(super) fn submit_job(&mut self, job_index: usize, now: Timestamp) {
        let job = &mut self.jobs[job_index];
        let pool = &mut self.pools[job.stage as usize];
        // This leaves time for the request and a hedge.
        let latest_start =
            job.needed_at.unwrap_or(now) - compute_resend_delay(pool.latency.get_hedge_delay());
        if latest_start <= now
            || pool.deferred_jobs.is_empty() && pool.is_below(self.settings.deferral_utilization)
        {
            return self.start_job(job_index, now);
        }
        job.deferred_until = Some(latest_start);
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
        if let Some(latest_start) = job.deferred_until.take() {
            self.pools[job.stage as usize]
                .deferred_jobs
                .remove(&(latest_start, job_index));
            job.started_at = now;
        }
        if self.dispatch_job(job_index, false, now) {
            return;
        }
        let job = &mut self.jobs[job_index];
        let deadline = if job.is_pure() {
            job.is_waiting = true;
            self.pools[job.stage as usize].waiting_jobs.push(job_index);
            Timestamp::MAX
        } else {
            now + REFUSAL_BACKOFF
        };
        self.set_job_deadline(job_index, deadline);
    }

    /// Dispatches waiting jobs, most important first, while the stage has a worker for them.
    pub(super) fn dispatch_waiting_jobs(&mut self, stage: Stage, now: Timestamp) {
        while self.pools[stage as usize].get_available_count() > 0
            && let Some((position, &job_index)) = self.pools[stage as usize]
                .waiting_jobs
                .iter()
                .enumerate()
                .min_by_key(|(_, index)| self.jobs[**index].request.priority)
            && self.dispatch_job(job_index, false, now)
        {
            self.pools[stage as usize].waiting_jobs.remove(position);
            self.jobs[job_index].is_waiting = false;
        }
        while let Some(&(_, job_index)) = self.pools[stage as usize].deferred_jobs.first()
            && self.pools[stage as usize].is_below(self.settings.deferral_utilization)
        {
            self.start_job(job_index, now);
        }
    }

    /// Sends a copy of the job to a worker that has none. Returns false if there is no such worker.
    fn dispatch_job(&mut self, job_index: usize, is_hedge: bool, now: Timestamp) -> bool {
        let job = &mut self.jobs[job_index];
        let pool = &mut self.pools[job.stage as usize];
        let has_dispatch = |index| {
            job.dispatches
                .iter()
                .any(|dispatch| dispatch.worker_index == index)
        };
        let Some(worker_index) = pool.choose_worker(
            self.settings.worker_choice,
            &mut self.rng,
            now,
            has_dispatch,
        ) else {
            return false;
        };
        assert!(
            job_index < 1 << JOB_INDEX_BITS,
            "the call limit bounds the job count"
        );
        self.dispatch_count += 1;
        let wire_id = self.dispatch_count << JOB_INDEX_BITS | job_index as u64;
        let is_duplicate = !job.dispatches.is_empty();
        job.dispatches.push(Dispatch {
            worker_index,
            wire_id,
            is_hedge,
            is_duplicate,
            sent_at: now,
        });
        let mut request = Request {
            request_id: wire_id,
            slack_ms: job
                .needed_at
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
            job.resend_at = now + compute_resend_delay(pool.latency.get_hedge_delay());
            let deadline = match pool.latency.quantiles {
                Some(quantiles) if !is_duplicate => job.compute_hedge_time(quantiles, now),
                _ => job.resend_at,
            };
            self.set_job_deadline(job_index, deadline);
        }
        true
    }

    fn get_expiry(&self, job: &Job) -> Timestamp {
        job.started_at + Duration::from_millis(self.settings.response_timeout_ms)
    }

    fn set_job_deadline(&mut self, job_index: usize, mut deadline: Timestamp) {
        let job = &self.jobs[job_index];
        if !job.has_response {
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
        let (pool_index, resend_at) = (job.stage as usize, job.resend_at);
        if job.has_response || !job.is_pure() || now >= self.get_expiry(job) {
            self.fail_job(job_index, FailureReason::Error, now);
        } else if job.dispatches.is_empty() {
            self.pools[pool_index].metrics.resend_count += u64::from(job.deferred_until.is_none());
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

    /// Sends a hedge that is due. A job with a deadline spends no hedge on a guess, and tries again
    /// until it is promoted and the pool has room.
    fn hedge_job(&mut self, job_index: usize, now: Timestamp) {
        let job = &self.jobs[job_index];
        let (pool_index, mut deadline) = (job.stage as usize, job.resend_at);
        let can_retry = job.get_hedge_deadline(now).is_some();
        let awaits_promotion = can_retry && job.request.priority() == Priority::Speculative;
        if !awaits_promotion
            && self.pools[pool_index].can_hedge(&self.settings)
            && self.dispatch_job(job_index, true, now)
        {
            let pool = &mut self.pools[pool_index];
            pool.add_hedge_tokens(-1.0);
            pool.metrics.hedge_count += 1;
            if let Some(quantiles) = pool.latency.quantiles {
                deadline = self.jobs[job_index].compute_hedge_time(quantiles, now);
            }
        } else if can_retry {
            deadline = deadline.min(now + HEDGE_RETRY_INTERVAL);
        }
        self.set_job_deadline(job_index, deadline);
    }

    pub(super) fn handle_response(
        &mut self,
        stage: Stage,
        worker_index: usize,
        response: Response,
        now: Timestamp,
    ) {
        let job_index = (response.request_id & ((1 << JOB_INDEX_BITS) - 1)) as usize;
        // Responses to fenced and cancelled requests may still be in flight.
        let is_match = |job: &&mut Job| job.stage == stage && job.request.epoch == response.epoch;
        let Some(job) = self.jobs.get_mut(job_index).filter(is_match) else {
            return;
        };
        let is_source = |dispatch: &&Dispatch| {
            dispatch.wire_id == response.request_id && dispatch.worker_index == worker_index
        };
        let (Some(&dispatch), Some(mut kind)) =
            (job.dispatches.iter().find(is_source), response.kind)
        else {
            return;
        };
        let request = job.request.kind.as_ref().expect("a job has a request kind");
        if let Err(error) = job.validator.validate_response(request, &mut kind) {
            let worker = &self.pools[stage as usize].workers[worker_index];
            if worker.penalized_until.is_none() {
                tracing::warn!(worker = worker.name, %error, "invalid response");
            }
            job.validator = ResponseValidator::default();
            kind = response::Kind::Failure(Failure {
                reason: FailureReason::InvalidOutput.into(),
            });
        }
        if let response::Kind::Failure(failure) = kind {
            if failure.reason() != FailureReason::Preempted {
                self.pools[stage as usize]
                    .update_worker(worker_index, |worker| worker.apply_penalty(now));
            }
            if job.has_response && failure.reason() == FailureReason::InvalidOutput {
                return self.fail_job(job_index, failure.reason(), now);
            }
            return self.remove_dispatch(job_index, worker_index, now + REFUSAL_BACKOFF);
        }
        let (is_finished, is_pure) = (job.is_finished_by(&kind), job.is_pure());
        if !job.has_response {
            self.select_winner(job_index, dispatch, now);
        }
        self.push_response(job_index, kind);
        if is_finished {
            self.remove_job(job_index);
        } else if is_pure {
            self.set_job_deadline(
                job_index,
                now + Duration::from_millis(self.settings.progress_timeout_ms),
            );
        }
    }

    /// Keeps the dispatch that responded first and cancels the others.
    fn select_winner(&mut self, job_index: usize, winner: Dispatch, now: Timestamp) {
        let job = &mut self.jobs[job_index];
        let pool = &mut self.pools[job.stage as usize];
        job.has_response = true;
        pool.metrics.first_response.record(now - job.started_at);
        pool.metrics.duplicate_win_count += u64::from(winner.is_duplicate);
        if !job.is_pure() {
            return;
        }
        pool.latency.record_sample(
            now - job.dispatches[0].sent_at,
            self.settings.hedge_quantile,
        );
        for dispatch in job.dispatches.drain(..) {
            // The age of a loser that was sent earlier is a lower bound of its latency.
            if self.settings.steering && dispatch.sent_at <= winner.sent_at {
                pool.record_worker_latency(dispatch.worker_index, now - dispatch.sent_at, now);
            }
            if dispatch.wire_id != winner.wire_id {
                pool.get_batch(dispatch.worker_index, now)
                    .cancelled_request_ids
                    .push(dispatch.wire_id);
                pool.add_in_flight(dispatch.worker_index, -1);
            }
        }
        job.dispatches.push(winner);
    }

    /// Discards a dispatch that will not finish. If it was the last, the job is resent or fails at `retry_at`.
    pub(super) fn remove_dispatch(
        &mut self,
        job_index: usize,
        worker_index: usize,
        retry_at: Timestamp,
    ) {
        let job = &mut self.jobs[job_index];
        job.dispatches
            .retain(|dispatch| dispatch.worker_index != worker_index);
        self.pools[job.stage as usize].add_in_flight(worker_index, -1);
        if job.dispatches.is_empty() {
            self.set_job_deadline(job_index, retry_at);
        }
    }

    fn push_response(&mut self, job_index: usize, kind: response::Kind) {
        let job = &self.jobs[job_index];
        let response = Response {
            request_id: job.request.request_id,
            epoch: job.request.epoch,
            kind: Some(kind),
            ..Default::default()
        };
        self.responses.push_back(StageResponse {
            call_index: job.call_index,
            response,
        });
    }

    fn fail_job(&mut self, job_index: usize, reason: FailureReason, now: Timestamp) {
        self.pools[self.jobs[job_index].stage as usize]
            .metrics
            .failure_count += 1;
        let failure = Failure {
            reason: reason.into(),
        };
        self.push_response(job_index, response::Kind::Failure(failure));
        self.cancel_job(job_index, now);
    }

    pub(super) fn cancel_job(&mut self, job_index: usize, now: Timestamp) {
        let job = self.remove_job(job_index);
        for dispatch in job.dispatches {
            let batch = self.pools[job.stage as usize].get_batch(dispatch.worker_index, now);
            batch.cancelled_request_ids.push(dispatch.wire_id);
        }
    }

    /// Removes a job without notifying its workers.
    pub(super) fn remove_job(&mut self, job_index: usize) -> Job {
        let job = self.jobs.remove(job_index);
        let pool = &mut self.pools[job.stage as usize];
        for dispatch in &job.dispatches {
            pool.add_in_flight(dispatch.worker_index, -1);
        }
        if let Some(latest_start) = job.deferred_until {
            pool.deferred_jobs.remove(&(latest_start, job_index));
        }
        if job.is_waiting {
            pool.waiting_jobs.retain(|index| *index != job_index);
        }
        if let Some(entries) = self.jobs_by_call.get_mut(&job.call_index) {
            entries.retain(|(_, index)| *index != job_index);
        }
        job
    }
}
