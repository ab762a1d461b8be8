//! The end of a dispatch: its responses, its failure or its cancellation.

use std::time::Duration;

use kiln_protocol::node::Stage;
use kiln_protocol::worker::{Failure, FailureReason, Response, ToolResponse, ToolStatus, response};
use kiln_protocol::{ResponseValidator, Timestamp};

use super::failure_budget::FailureCause;
use super::job::{JOB_INDEX_BITS, JobState, REFUSAL_BACKOFF};
use super::worker::Health;
use super::{Job, Scheduler, StageResponse};

impl Scheduler {
    pub(super) fn handle_response(
        &mut self,
        pool_index: usize,
        worker_index: usize,
        response: Response,
        now: Timestamp,
    ) {
        let job_index = (response.request_id & ((1 << JOB_INDEX_BITS) - 1)) as usize;
        // Responses to fenced and cancelled requests may still be in flight.
        let stage = self.pools[pool_index].stage;
        let is_match =
            |job: &&mut Job| job.pool_index == pool_index && job.request.epoch == response.epoch;
        let Some(job) = self.jobs.get_mut(job_index).filter(is_match) else {
            return;
        };
        let dispatch_index = job.dispatches.iter().position(|dispatch| {
            dispatch.wire_id == response.request_id && dispatch.worker_index == worker_index
        });
        let (Some(dispatch_index), Some(mut kind)) = (dispatch_index, response.kind) else {
            return;
        };
        let pool = &mut self.pools[pool_index];
        let request = job.request.kind.as_ref().expect("a job has a request kind");
        if let Err(error) = job.validator.validate_response(request, &mut kind) {
            let worker = &pool.workers[worker_index];
            if !job.budget.has_failures() {
                tracing::warn!(worker = worker.name, %error, "invalid response");
            }
            job.validator = ResponseValidator::default();
            pool.cancel_dispatch(job.dispatches[dispatch_index], now);
            kind = build_failure(FailureReason::InvalidOutput);
        }
        let awaited_since = job.dispatches[0].awaited_since;
        let connection = pool.workers[worker_index].connection;
        let is_retry =
            matches!(&kind, response::Kind::Tool(tool) if tool.status() == ToolStatus::Retry);
        match &kind {
            response::Kind::Failure(failure) => {
                return self.handle_failure(job_index, worker_index, failure.reason(), now);
            }
            response::Kind::Transcript(transcript) if !transcript.is_final => {}
            _ if is_retry => pool.record_result(worker_index, true, now),
            // A late outcome of a background request may only show that its tool queued it.
            _ if job.is_background()
                && now - job.started_at >= pool.latency.get_late_threshold() => {}
            _ if job.is_background() => pool.record_result(worker_index, false, now),
            _ => {
                pool.record_wait(&mut job.dispatches[dispatch_index], true, now);
                let sent_at =
                    (stage == Stage::Tool && !job.is_background()).then_some(job.started_at);
                if let Some(since) = awaited_since.or(sent_at) {
                    pool.latency
                        .record_sample(now - since, self.settings.hedge_quantile);
                }
            }
        }
        if let response::Kind::Chunk(chunk) = &kind {
            job.audio_bytes += chunk.audio.len();
            if job.call_index == crate::prompts::PROMPT_CALL_INDEX {
                self.prompt_sources.add_source(connection);
            }
        }
        let (is_finished, is_pure) = (job.is_finished_by(&kind), job.is_pure());
        if job.state != JobState::Responding {
            self.select_winner(job_index, dispatch_index, now);
        }
        if is_finished
            || matches!(&kind, response::Kind::Transcript(transcript) if transcript.is_final)
        {
            self.failure_budgets
                .remove(&self.jobs[job_index].get_budget_key());
        }
        if is_retry {
            let key = self.jobs[job_index].get_budget_key();
            self.failure_budgets.entry(key).or_default().last_worker = Some(connection);
        }
        self.push_response(job_index, kind);
        if is_finished {
            self.remove_job(job_index, now);
        } else if is_pure {
            let progress_timeout = Duration::from_millis(self.settings.progress_timeout_ms);
            self.set_job_deadline(job_index, now + progress_timeout);
        }
    }

    /// Keeps the dispatch that responded first and cancels the others.
    fn select_winner(&mut self, job_index: usize, dispatch_index: usize, now: Timestamp) {
        let job = &mut self.jobs[job_index];
        let pool = &mut self.pools[job.pool_index];
        job.state = JobState::Responding;
        pool.metrics.first_response.record(now - job.started_at);
        pool.metrics.duplicate_win_count += u64::from(dispatch_index > 0);
        let winner = job.dispatches.remove(dispatch_index);
        for mut dispatch in job.dispatches.drain(..) {
            pool.cancel_dispatch(dispatch, now);
            pool.record_wait(&mut dispatch, false, now);
            pool.add_in_flight(dispatch.worker_index, -1);
        }
        job.dispatches.push(winner);
    }

    fn handle_failure(
        &mut self,
        job_index: usize,
        worker_index: usize,
        reason: FailureReason,
        now: Timestamp,
    ) {
        let cause = match reason {
            FailureReason::QueueFull | FailureReason::Preempted | FailureReason::Draining => {
                FailureCause::Capacity
            }
            _ => FailureCause::Error,
        };
        let job = &self.jobs[job_index];
        if reason == FailureReason::QueueFull {
            self.pools[job.pool_index].refused_at = Some(now);
        }
        // A request that has failed before says nothing about this worker.
        if reason != FailureReason::Preempted && !job.budget.has_failures() {
            self.pools[job.pool_index].record_result(worker_index, true, now);
        }
        self.remove_dispatch(job_index, worker_index, cause, reason, now);
    }

    /// Withdraws the dispatches of a worker that has disconnected or is `Down`.
    pub(super) fn handle_worker_loss(
        &mut self,
        pool_index: usize,
        worker_index: usize,
        now: Timestamp,
    ) {
        let pool = &mut self.pools[pool_index];
        // Tools run beside their worker's loop, so a request can end the process but not silence it.
        let worker = &pool.workers[worker_index];
        let cause = match (worker.load.stage(), worker.health) {
            (Stage::Tool, Health::Down) => FailureCause::Capacity,
            _ => FailureCause::WorkerLoss,
        };
        pool.update_worker(worker_index, |worker| worker.health = Health::Down);
        self.withdraw_dispatches(pool_index, worker_index, cause, now);
    }

    pub(super) fn withdraw_dispatches(
        &mut self,
        pool_index: usize,
        worker_index: usize,
        cause: FailureCause,
        now: Timestamp,
    ) {
        let pool = &mut self.pools[pool_index];
        if pool.workers[worker_index].in_flight_count == 0 {
            return;
        }
        let mut job_indexes = Vec::new();
        for (job_index, job) in self
            .jobs
            .iter()
            .filter(|(_, job)| job.pool_index == pool_index)
        {
            if let Some(dispatch) = job.find_dispatch(worker_index) {
                // A paused worker reads this when it resumes.
                pool.cancel_dispatch(dispatch, now);
                job_indexes.push(job_index);
            }
        }
        for job_index in job_indexes {
            self.remove_dispatch(job_index, worker_index, cause, FailureReason::Error, now);
        }
    }

    /// Discards a dispatch that will not finish. If it was the last, the job fails, unless it is
    /// pure and only lacked a slot: it then still needs its first placement.
    fn remove_dispatch(
        &mut self,
        job_index: usize,
        worker_index: usize,
        cause: FailureCause,
        reason: FailureReason,
        now: Timestamp,
    ) {
        let job = &mut self.jobs[job_index];
        let pool = &mut self.pools[job.pool_index];
        job.dispatches
            .retain(|dispatch| dispatch.worker_index != worker_index);
        job.budget.last_worker = Some(pool.workers[worker_index].connection);
        pool.add_in_flight(worker_index, -1);
        match cause {
            _ if !job.dispatches.is_empty() => {}
            FailureCause::Capacity => self.set_job_deadline(job_index, now + REFUSAL_BACKOFF),
            _ => self.fail_job(job_index, cause, reason, now),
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

    /// Reports the job's failure to its call, which decides whether to send the request again.
    pub(super) fn fail_job(
        &mut self,
        job_index: usize,
        cause: FailureCause,
        reason: FailureReason,
        now: Timestamp,
    ) {
        let job = &self.jobs[job_index];
        let metrics = &mut self.pools[job.pool_index].metrics;
        metrics.failure_count += 1;
        let budget = self
            .failure_budgets
            .entry(job.get_budget_key())
            .or_default();
        let was_exhausted = budget.is_exhausted();
        budget.last_worker = job.budget.last_worker;
        // No call is admitted without the fixed prompts, so they are retried for ever.
        if job.call_index != crate::prompts::PROMPT_CALL_INDEX {
            budget.record_progress(job.audio_bytes);
            budget.record_failure(cause, job.started_at, now);
        }
        if budget.is_exhausted() && !was_exhausted {
            metrics.exhausted_count += 1;
            tracing::warn!(call_id = %job.request.call_id, stage = job.stage.name(), "no more requests of this call are sent, because they keep failing");
        }
        let kind = match (budget.is_exhausted(), job.stage) {
            (false, _) => build_failure(reason),
            (true, Stage::Tool) => response::Kind::Tool(ToolResponse {
                status: ToolStatus::NeedsOperator.into(),
                ..Default::default()
            }),
            (true, _) => build_failure(FailureReason::Exhausted),
        };
        self.push_response(job_index, kind);
        self.cancel_job(job_index, now);
    }

    pub(super) fn cancel_job(&mut self, job_index: usize, now: Timestamp) {
        let job = self.remove_job(job_index, now);
        for dispatch in job.dispatches {
            self.pools[job.pool_index].cancel_dispatch(dispatch, now);
        }
    }

    /// Removes a job without notifying its workers.
    pub(super) fn remove_job(&mut self, job_index: usize, now: Timestamp) -> Job {
        let mut job = self.jobs.remove(job_index);
        let pool = &mut self.pools[job.pool_index];
        for dispatch in &mut job.dispatches {
            pool.record_wait(dispatch, false, now);
            pool.add_in_flight(dispatch.worker_index, -1);
        }
        match job.state {
            JobState::Deferred { latest_start } => {
                _ = pool.deferred_jobs.remove(&(latest_start, job_index))
            }
            JobState::Waiting => pool.waiting_jobs.retain(|index| *index != job_index),
            JobState::Started | JobState::Responding => {}
        }
        if let Some(entries) = self.jobs_by_call.get_mut(&job.call_index) {
            entries.retain(|(_, index)| *index != job_index);
        }
        job
    }
}

fn build_failure(reason: FailureReason) -> response::Kind {
    response::Kind::Failure(Failure {
        reason: reason.into(),
    })
}
