//! Runs jobs in short steps on a few threads, earliest deadline first.
//!
//! Between two steps a job yields to more urgent ones, and an aborted job takes no further step.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use kiln_protocol::Timestamp;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{FailureReason, Request, StreamAudio, response};
use kiln_worker::{JobEvent, JobId, Model, build_failure};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::runtime::Runner;

/// Lets the event loops on the same machine, which carry live audio, preempt inference.
const THREAD_NICENESS: i32 = 4;
const MIN_RESPONSE_TIME: Duration = Duration::from_secs(1);
const MAX_RESPONSE_TIME: Duration = Duration::from_secs(4);
/// The declared response time as a multiple of the warm-up's, which allows for queueing.
const RESPONSE_TIME_FACTOR: u32 = 4;

/// What a job needs after a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Progress {
    /// Another step, whose result is needed at this time.
    Runnable(Instant),
    AwaitingAudio,
    Finished,
}

/// The inputs and outputs of one step.
pub(crate) struct StepContext<'a> {
    pub runner: &'a Runner,
    /// The audio that has arrived since the previous step.
    pub audio: Vec<StreamAudio>,
    pub outputs: Vec<response::Kind>,
}

pub(crate) trait Job: Send {
    fn run_step(&mut self, context: &mut StepContext) -> Result<Progress>;

    /// Runs steps until the job finishes or needs more than `audio`, and returns their outputs.
    fn run_until_blocked(&mut self, audio: Vec<StreamAudio>) -> Result<Vec<response::Kind>> {
        let mut context = StepContext {
            runner: &Runner::new(),
            audio,
            outputs: Vec::new(),
        };
        while let Progress::Runnable(_) = self.run_step(&mut context)? {}
        Ok(context.outputs)
    }
}

/// A loaded model.
pub(crate) trait Engine {
    fn get_stage(&self) -> Stage;

    fn get_slots_per_thread(&self) -> u32;

    /// See [`Model::max_context_duration`].
    fn get_context_duration(&self) -> Option<Duration> {
        None
    }

    /// Serves a typical request, which also proves that the model files work.
    fn warm_up(&self) -> Result<()>;

    /// `deadline` is when the first response is needed.
    fn create_job(&self, request: Request, deadline: Instant) -> Box<dyn Job>;
}

struct Entry {
    /// `None` while a thread runs a step.
    job: Option<Box<dyn Job>>,
    audio: Vec<StreamAudio>,
    /// `None` while the job has nothing to do.
    deadline: Option<Instant>,
    is_aborted: bool,
}

impl Entry {
    fn schedule_step(&mut self, deadline: Instant) {
        self.deadline = Some(self.deadline.map_or(deadline, |other| other.min(deadline)));
    }
}

#[derive(Default)]
struct State {
    entries: BTreeMap<JobId, Entry>,
    /// Outputs, and `None` for the end of a job.
    events: VecDeque<(JobId, Option<response::Kind>)>,
    is_closed: bool,
}

impl State {
    fn take_next_job(&mut self) -> Option<(JobId, Box<dyn Job>, Vec<StreamAudio>)> {
        let (job_id, entry) = (self.entries.iter_mut())
            .filter(|(_, entry)| entry.job.is_some() && entry.deadline.is_some())
            .min_by_key(|(_, entry)| entry.deadline)?;
        entry.deadline = None;
        Some((*job_id, entry.job.take()?, std::mem::take(&mut entry.audio)))
    }

    fn finish_job(&mut self, job_id: JobId) {
        self.entries.remove(&job_id);
        self.events.push_back((job_id, None));
    }
}

struct Shared {
    state: Mutex<State>,
    has_work: Condvar,
    wake_worker: Box<dyn Fn() + Send + Sync>,
}

impl Shared {
    fn run_jobs(&self, runner: &Runner) {
        // On Linux this affects only the calling thread. A refusal only costs latency.
        let _ = rustix::process::nice(THREAD_NICENESS);
        let mut state = self.state.lock();
        while !state.is_closed {
            let Some((job_id, mut job, audio)) = state.take_next_job() else {
                self.has_work.wait(&mut state);
                continue;
            };
            let mut context = StepContext {
                runner,
                audio,
                outputs: Vec::new(),
            };
            let progress = MutexGuard::unlocked(&mut state, || {
                job.run_step(&mut context).unwrap_or_else(|error| {
                    tracing::warn!("request failed: {error:#}");
                    context.outputs.push(build_failure(FailureReason::Error));
                    Progress::Finished
                })
            });
            state.events.extend(
                context
                    .outputs
                    .into_iter()
                    .map(|output| (job_id, Some(output))),
            );
            let entry = state
                .entries
                .get_mut(&job_id)
                .expect("only its thread removes a running job");
            entry.job = Some(job);
            if entry.is_aborted || progress == Progress::Finished {
                state.finish_job(job_id);
            } else if let Progress::Runnable(deadline) = progress {
                entry.schedule_step(deadline);
            }
            if !state.events.is_empty() {
                MutexGuard::unlocked(&mut state, &self.wake_worker);
            }
        }
    }
}

/// The [`Model`] of a real `asr` or `tts` worker.
pub struct SpeechModel {
    engine: Box<dyn Engine>,
    shared: Arc<Shared>,
    thread_count: u8,
    response_time: Duration,
}

impl SpeechModel {
    pub(crate) fn start(
        engine: impl Engine + 'static,
        thread_count: u8,
        wake_worker: impl Fn() + Send + Sync + 'static,
    ) -> Result<Self> {
        let started_at = Instant::now();
        engine.warm_up()?;
        let model = Self {
            engine: Box::new(engine),
            shared: Arc::new(Shared {
                state: Mutex::default(),
                has_work: Condvar::new(),
                wake_worker: Box::new(wake_worker),
            }),
            thread_count,
            response_time: (started_at.elapsed() * RESPONSE_TIME_FACTOR)
                .clamp(MIN_RESPONSE_TIME, MAX_RESPONSE_TIME),
        };
        for _ in 0..thread_count {
            let (shared, runner) = (model.shared.clone(), Runner::new());
            // The loop moves to the runner's own thread, so that no step switches threads.
            std::thread::Builder::new().spawn(move || runner.0.run(|| shared.run_jobs(&runner)))?;
        }
        Ok(model)
    }
}

impl Drop for SpeechModel {
    fn drop(&mut self) {
        self.shared.state.lock().is_closed = true;
        self.shared.has_work.notify_all();
    }
}

impl Model for SpeechModel {
    fn stage(&self) -> Stage {
        self.engine.get_stage()
    }

    fn slot_count(&self) -> u32 {
        u32::from(self.thread_count) * self.engine.get_slots_per_thread()
    }

    fn max_compute_time(&self) -> Option<Duration> {
        Some(self.response_time)
    }

    fn max_context_duration(&self) -> Option<Duration> {
        self.engine.get_context_duration()
    }

    fn start_job(&mut self, _now: Timestamp, job_id: JobId, request: Request) {
        let deadline = Instant::now() + Duration::from_millis(request.slack_ms().into());
        let entry = Entry {
            job: Some(self.engine.create_job(request, deadline)),
            audio: Vec::new(),
            deadline: Some(deadline),
            is_aborted: false,
        };
        self.shared.state.lock().entries.insert(job_id, entry);
        self.shared.has_work.notify_one();
    }

    fn push_audio(&mut self, _now: Timestamp, job_id: JobId, audio: StreamAudio) {
        if let Some(entry) = self.shared.state.lock().entries.get_mut(&job_id) {
            entry.audio.push(audio);
            entry.schedule_step(Instant::now());
            self.shared.has_work.notify_one();
        }
    }

    fn abort_job(&mut self, _now: Timestamp, job_id: JobId) {
        let mut state = self.shared.state.lock();
        match state.entries.get_mut(&job_id) {
            Some(entry) if entry.job.is_none() => entry.is_aborted = true,
            Some(_) => state.finish_job(job_id),
            None => {}
        }
    }

    fn poll_event(&mut self, now: Timestamp) -> Option<JobEvent> {
        Some(match self.shared.state.lock().events.pop_front()? {
            (job_id, Some(output)) => JobEvent::Output(job_id, output),
            (job_id, None) => JobEvent::Finished(job_id, now),
        })
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
}

#[cfg(test)]
mod tests;
