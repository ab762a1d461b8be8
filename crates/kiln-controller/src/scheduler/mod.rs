//! Runs the calls' stage requests on workers. `journal/worker-choice.md` and `journal/pool-shortage.md` have the reasons for the policies.

mod agents;
mod failure_budget;
mod health;
mod job;
mod latency;
mod load;
mod pool;
mod responses;
#[cfg(test)]
mod tests;
mod worker;

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{Fence, FromWorker, Priority, Request, Response, StreamAudio};
use kiln_protocol::{ConnectionId, Epoch, Message, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustc_hash::FxHashMap;
use slab::Slab;
use smallvec::SmallVec;

use self::failure_budget::{FailureBudget, FailureCause};
use self::job::Job;
use self::pool::{CHECK_INTERVAL, Pool};
use self::worker::Worker;
use crate::error::ProtocolError;
use crate::output::OutputQueue;
use crate::settings::SchedulerSettings;

/// The longest that the request which opens an `asr` stream waits for its first audio.
const ASR_OPEN_DELAY: Duration = Duration::from_millis(1200);

const PROMOTION_LINGER: Duration = Duration::from_secs(1);
/// Bounds the probes that workers on pausing hosts cause.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// A response for a call, under the call's own request id.
///
/// All responses to one request come from one worker. A failure means that the scheduler cannot
/// complete the request by itself.
pub(crate) struct StageResponse {
    pub call_index: usize,
    pub response: Response,
}

/// When a call needs a request's first response.
#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    /// As soon as possible.
    Unknown,
    /// At this time.
    ResponseDue(Timestamp),
    /// Early enough for `tts` to deliver its first audio at this time.
    ReplyDue(Timestamp),
    /// The request is a retry that must not start before this time.
    NotBefore(Timestamp),
}

enum WorkerConnection {
    /// The worker has not reported its stage yet.
    Accepted {
        name: String,
        is_local: bool,
    },
    Registered {
        pool_index: usize,
        index: usize,
    },
}

/// `(request id, job index)` of each unfinished request of a call.
type CallJobs = SmallVec<[(u64, usize); 4]>;

pub(crate) struct Scheduler {
    settings: SchedulerSettings,
    rng: SmallRng,
    /// One for each stage, and then those of the named agents.
    pools: Vec<Pool>,
    /// The agent's name and prompts of each new `reasoning` worker.
    pub prompt_sources: crate::prompts::PromptSources,
    declared_prompts: VecDeque<(String, kiln_agent::Prompts)>,

    connections: FxHashMap<ConnectionId, WorkerConnection>,
    jobs: Slab<Job>,
    jobs_by_call: FxHashMap<usize, CallJobs>,
    /// By [`Job::get_budget_key`]. A call without failures has no entry.
    failure_budgets: FxHashMap<(usize, Stage, bool), FailureBudget>,
    /// `(time, job index)`. An entry is obsolete unless the time equals the job's `timer_at`.
    timers: BinaryHeap<Reverse<(Timestamp, usize)>>,
    /// Starts at random, so that no wire id repeats one of an earlier process.
    dispatch_count: u64,
    responses: VecDeque<StageResponse>,
    next_check_at: Timestamp,
    next_sweep_at: Timestamp,
    next_flush_at: Timestamp,
}

impl Scheduler {
    pub fn new(settings: SchedulerSettings, seed: u64) -> Self {
        let pools = Stage::ALL.map(|stage| Pool::new(stage, &settings));
        let mut rng = SmallRng::seed_from_u64(seed);
        Self {
            settings,
            dispatch_count: rng.random::<u32>().into(),
            rng,
            pools: pools.into(),
            prompt_sources: Default::default(),
            declared_prompts: VecDeque::new(),
            connections: FxHashMap::default(),
            jobs: Slab::new(),
            jobs_by_call: FxHashMap::default(),
            failure_budgets: FxHashMap::default(),
            timers: BinaryHeap::new(),
            responses: VecDeque::new(),
            next_check_at: Timestamp::ZERO,
            next_sweep_at: Timestamp::ZERO,
            next_flush_at: Timestamp::MAX,
        }
    }

    pub fn start_request(
        &mut self,
        call_index: usize,
        request: Request,
        urgency: Urgency,
        now: Timestamp,
    ) {
        let request_id = request.request_id;
        let needed_at = match urgency {
            Urgency::ReplyDue(time) if self.settings.deadline_hedging => {
                let synthesis = self.pools[Stage::Tts as usize].latency.quantiles;
                synthesis.map(|quantiles| time - quantiles.median)
            }
            Urgency::ResponseDue(time) => Some(time),
            _ => request.slack_ms.map(|_| now),
        };
        let mut job = Job::new(call_index, request, needed_at, now);
        job.pool_index = self.get_pool_index(job.stage, job.get_pool_name());
        if let Some(budget) = self.failure_budgets.get_mut(&job.get_budget_key()) {
            job.budget = *budget;
            budget.last_worker = None;
        }
        let pool = &mut self.pools[job.pool_index];
        pool.metrics.request_count += 1;
        pool.add_hedge_tokens(self.settings.hedge_budget);
        let job_index = self.jobs.insert(job);
        self.jobs_by_call
            .entry(call_index)
            .or_default()
            .push((request_id, job_index));
        match urgency {
            Urgency::NotBefore(time) => self.schedule_job(job_index, time),
            _ => self.submit_job(job_index, now),
        }
    }

    /// Forwards audio to an `asr` stream.
    pub fn send_audio(&mut self, call_index: usize, audio: StreamAudio, now: Timestamp) {
        let Some(job_index) = self.find_job(call_index, audio.request_id) else {
            return;
        };
        let pool_index = self.jobs[job_index].pool_index;
        // Without a dispatch, the stream is about to fail and the call will replay it.
        let Some(dispatch) = self.jobs[job_index].dispatches.first_mut() else {
            return;
        };
        if audio.finalize {
            dispatch.awaited_since.get_or_insert(now);
        }
        let linger_ms = if audio.is_mid_speech() {
            self.settings.audio_linger_ms
        } else {
            0
        };
        let batch = self.pools[pool_index].get_batch(
            dispatch.worker_index,
            now + Duration::from_millis(linger_ms),
        );
        batch.audio.push(StreamAudio {
            request_id: dispatch.wire_id,
            ..audio
        });
    }

    /// Gives a speculative request the priority of committed work.
    pub fn promote_request(&mut self, call_index: usize, request_id: u64, now: Timestamp) {
        let Some(job_index) = self.find_job(call_index, request_id) else {
            return;
        };
        let job = &mut self.jobs[job_index];
        job.request.set_priority(Priority::Committed);
        for dispatch in job
            .dispatches
            .iter()
            .filter(|dispatch| !dispatch.is_hedge || job.dispatches.len() == 1)
        {
            let pool = &mut self.pools[job.pool_index];
            // Only a later request could preempt this one, and that request's batch has the promotion.
            let flush_at = if pool.workers[dispatch.worker_index].is_uncontended() {
                now + PROMOTION_LINGER
            } else {
                now
            };
            let batch = pool.get_batch(dispatch.worker_index, flush_at);
            batch.promoted_request_ids.push(dispatch.wire_id);
        }
    }

    pub fn cancel_request(&mut self, call_index: usize, request_id: u64, now: Timestamp) {
        if let Some(job_index) = self.find_job(call_index, request_id) {
            self.cancel_job(job_index, now);
        }
    }

    /// Aborts the call's attempts below `epoch` on exactly the workers that hold their requests.
    pub fn fence_call(
        &mut self,
        call_index: usize,
        epoch: Epoch,
        invalidated_at: Timestamp,
        now: Timestamp,
    ) {
        for (_, job_index) in self
            .jobs_by_call
            .get(&call_index)
            .cloned()
            .unwrap_or_default()
        {
            let job = &self.jobs[job_index];
            if !matches!(job.stage, Stage::Reasoning | Stage::Tts) || job.request.epoch >= epoch {
                continue;
            }
            let job = self.remove_job(job_index, now);
            let pool = &mut self.pools[job.pool_index];
            pool.metrics.fenced_count += 1;
            for dispatch in job.dispatches {
                pool.get_batch(dispatch.worker_index, now)
                    .fences
                    .push(Fence {
                        call_id: job.request.call_id,
                        epoch,
                        invalidated_at_us: invalidated_at.as_micros(),
                        ..Default::default()
                    });
            }
        }
    }

    /// Cancels every request of the call, after which `call_index` may be reused.
    pub fn remove_call(&mut self, call_index: usize, now: Timestamp) {
        for (_, job_index) in self.jobs_by_call.remove(&call_index).unwrap_or_default() {
            self.cancel_job(job_index, now);
        }
        for stage in Stage::ALL {
            self.failure_budgets.remove(&(call_index, stage, false));
        }
        self.failure_budgets
            .remove(&(call_index, Stage::Tool, true));
        self.responses
            .retain(|response| response.call_index != call_index);
    }

    fn find_job(&self, call_index: usize, request_id: u64) -> Option<usize> {
        let entries = self.jobs_by_call.get(&call_index)?;
        entries
            .iter()
            .find(|(id, _)| *id == request_id)
            .map(|(_, index)| *index)
    }

    /// `is_local` says that the worker is in this controller's zone.
    pub fn handle_accepted(&mut self, connection: ConnectionId, name: String, is_local: bool) {
        self.connections
            .insert(connection, WorkerConnection::Accepted { name, is_local });
    }

    pub fn handle_disconnected(&mut self, connection: ConnectionId, now: Timestamp) {
        if let Some(WorkerConnection::Registered { pool_index, index }) =
            self.connections.remove(&connection)
        {
            self.handle_worker_loss(pool_index, index, now);
            self.pools[pool_index].remove_worker(index);
            self.prompt_sources.handle_disconnected(connection, now);
        }
    }

    pub fn handle_message(
        &mut self,
        connection: ConnectionId,
        payload: Bytes,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let message = FromWorker::decode(payload)?;
        let Some(state) = self.connections.get_mut(&connection) else {
            return Ok(());
        };
        let (pool_index, index) = match state {
            WorkerConnection::Registered { pool_index, index } => (*pool_index, *index),
            WorkerConnection::Accepted { name, is_local } => {
                let load = message.load.ok_or(ProtocolError::MissingLoad)?;
                let stage = Stage::try_from(load.stage)
                    .map_err(|_| ProtocolError::UnknownStage(load.stage))?;
                let mut worker =
                    Worker::new(connection, std::mem::take(name), *is_local, load, now);
                let (pool_index, agent_version) =
                    self.register_worker(stage, message.agent, message.pool)?;
                worker.agent_version = agent_version;
                let pool = &mut self.pools[pool_index];
                let index = pool.workers.insert(worker);
                pool.monitor.add_peer(index);
                self.connections.insert(
                    connection,
                    WorkerConnection::Registered { pool_index, index },
                );
                (pool_index, index)
            }
        };
        self.pools[pool_index].monitor.read_clock(now);
        for response in message.responses {
            self.handle_response(pool_index, index, response, now);
        }
        let pool = &mut self.pools[pool_index];
        let round_trip = message
            .echoed_clock_us
            .map(|clock_us| now - Timestamp::from_micros(clock_us));
        pool.record_message(index, round_trip, now);
        pool.update_worker(index, |worker| {
            if let Some(load) = message.load {
                worker.load = load;
                worker.foreign_count = load
                    .busy_count
                    .saturating_add(load.queued_count)
                    .saturating_sub(worker.in_flight_count);
            }
            if !worker.batch.promoted_request_ids.is_empty() && !worker.is_uncontended() {
                worker.flush_at = now;
            }
        });
        Ok(())
    }

    pub fn handle_timeout(&mut self, now: Timestamp) {
        for pool in &mut self.pools {
            pool.monitor.read_clock(now);
        }
        if now >= self.next_check_at {
            let probe_timeout = Duration::from_millis(self.settings.probe_timeout_ms);
            self.next_check_at = now + CHECK_INTERVAL;
            for pool_index in 0..self.pools.len() {
                for index in self.pools[pool_index].check_links(probe_timeout, now) {
                    self.handle_worker_loss(pool_index, index, now);
                }
                self.pools[pool_index].sample_utilization();
            }
            self.probe_after_silence(probe_timeout, now);
            for pool_index in 0..self.pools.len() {
                if self.pools[pool_index].stage == Stage::Asr {
                    for index in self.pools[pool_index].list_workers_to_evacuate() {
                        self.withdraw_dispatches(pool_index, index, FailureCause::Capacity, now);
                    }
                }
            }
        }
        while let Some(&Reverse((time, job_index))) = self.timers.peek()
            && time <= now
        {
            self.timers.pop();
            let Some(job) = self
                .jobs
                .get_mut(job_index)
                .filter(|job| job.timer_at == time)
            else {
                continue;
            };
            job.timer_at = Timestamp::MAX;
            if job.deadline <= now {
                self.handle_job_deadline(job_index, now);
            } else {
                self.arm_job_timer(job_index);
            }
        }
        for pool_index in 0..self.pools.len() {
            self.dispatch_waiting_jobs(pool_index, now);
        }
    }

    /// Workers of all stages fail together with their host or zone. So one silent worker has all the
    /// idle ones probed, before they get the requests of the calls that such a fault moves here.
    fn probe_after_silence(&mut self, probe_timeout: Duration, now: Timestamp) {
        let mut has_new_silence = false;
        for pool in &mut self.pools {
            has_new_silence |= std::mem::take(&mut pool.has_new_silence);
        }
        if has_new_silence && now >= self.next_sweep_at {
            self.next_sweep_at = now + MIN_SWEEP_INTERVAL;
            for pool in &mut self.pools {
                pool.probe_quiet_workers(now - probe_timeout, now);
            }
        }
    }

    /// Returns what [`Self::poll_response`] will return.
    pub fn get_responses(&self) -> &VecDeque<StageResponse> {
        &self.responses
    }

    pub fn poll_response(&mut self) -> Option<StageResponse> {
        self.responses.pop_front()
    }

    /// Sends at most one message per lane to each worker whose batch is due.
    pub fn flush_batches(&mut self, now: Timestamp, outputs: &mut OutputQueue) {
        self.next_flush_at = Timestamp::MAX;
        for pool in &mut self.pools {
            self.next_flush_at = self.next_flush_at.min(pool.flush_batches(now, outputs));
        }
    }

    pub fn poll_timeout(&self) -> Timestamp {
        let timer_at = self
            .timers
            .peek()
            .map_or(Timestamp::MAX, |Reverse((time, _))| *time);
        timer_at.min(self.next_check_at).min(self.next_flush_at)
    }
}
