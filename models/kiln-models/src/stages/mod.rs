//! The simulated stages. They wait on timers and hold slots; they do not burn CPU.

mod asr;
mod latency;
mod reasoning;
mod schedule;
mod tts;
mod turn_detector;
mod utterance;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use kiln_agent::Dialogue;
use kiln_protocol::Timestamp;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{FailureReason, Request, StreamAudio, request};
use kiln_worker::{JobEvent, JobId, Model, build_failure};
use rustc_hash::FxHashMap;

use self::latency::LatencySampler;
use self::schedule::{Schedule, ScheduledStep, Step};
use crate::Profile;
use crate::script::ScriptEncoder;
use crate::slot_limit::SlotLimit;

/// One worker's simulated `asr`, `turn_detector`, `reasoning` or `tts` model.
pub struct SimulatedModel {
    stage: Stage,
    slot_count: u32,
    slot_limit: Option<SlotLimit>,
    profile: Arc<Profile>,
    dialogue: Arc<dyn Dialogue>,
    latency: LatencySampler,
    schedule: Schedule,
    encoder: ScriptEncoder,
    streams: FxHashMap<JobId, asr::Stream>,
}

/// What a stage needs to schedule the steps of one job.
struct JobContext<'a> {
    now: Timestamp,
    job_id: JobId,
    profile: &'a Profile,
    latency: &'a mut LatencySampler,
    schedule: &'a mut Schedule,
}

impl JobContext<'_> {
    fn schedule_step(&mut self, due_at: Timestamp, step: Step) {
        let deadline = match step {
            Step::Finish => Timestamp::MAX,
            _ => due_at,
        };
        self.schedule_step_within(due_at, deadline, step);
    }

    fn schedule_step_within(&mut self, due_at: Timestamp, deadline: Timestamp, step: Step) {
        self.schedule.insert_step(ScheduledStep {
            due_at,
            deadline,
            job_id: self.job_id,
            step,
        });
    }

    /// Schedules `step`, and frees the slot at the same time.
    fn schedule_last_step(&mut self, due_at: Timestamp, step: Step) {
        self.schedule_step(due_at, step);
        self.schedule_step(due_at, Step::Finish);
    }

    fn fail_job(&mut self) {
        self.schedule.remove_steps(self.job_id, |_, _| true);
        self.schedule_last_step(self.now, Step::Respond(build_failure(FailureReason::Error)));
    }
}

impl SimulatedModel {
    /// Creates the model of `stage`. `reasoning` runs `dialogue`. `seed` must differ between workers.
    ///
    /// # Panics
    /// If `stage` is [`Stage::Tool`], which is not simulated.
    pub fn new(
        stage: Stage,
        profile: Arc<Profile>,
        dialogue: Arc<dyn Dialogue>,
        seed: u64,
    ) -> Self {
        let slot_count = match stage {
            Stage::Asr => profile.asr.streams_per_worker,
            Stage::TurnDetector => profile.turn_detector.slots_per_worker,
            Stage::Reasoning => profile.reasoning.slots_per_worker,
            Stage::Tts => profile.tts.slots_per_worker,
            Stage::Tool => panic!("the `tool` stage has no simulated model"),
        };
        Self {
            stage,
            slot_count: slot_count.get(),
            slot_limit: None,
            latency: LatencySampler::new(profile.common.clone(), seed),
            profile,
            dialogue,
            schedule: Schedule::default(),
            encoder: ScriptEncoder::new(seed),
            streams: FxHashMap::default(),
        }
    }

    /// Limits the slots to the number in the file at `path`, while that exists.
    #[must_use]
    pub fn with_slot_limit(self, path: Option<PathBuf>) -> Self {
        Self {
            slot_limit: path.map(SlotLimit::new),
            ..self
        }
    }
}

impl Model for SimulatedModel {
    fn stage(&self) -> Stage {
        self.stage
    }

    fn slot_count(&self) -> u32 {
        let limit = self.slot_limit.as_ref().and_then(|limit| limit.slot_count);
        self.slot_count.min(limit.unwrap_or(u32::MAX))
    }

    fn start_job(&mut self, now: Timestamp, job_id: JobId, request: Request) {
        let Self {
            profile,
            latency,
            schedule,
            ..
        } = self;
        let mut context = JobContext {
            now,
            job_id,
            profile,
            latency,
            schedule,
        };
        match &request.kind {
            Some(request::Kind::Asr(options)) => {
                self.streams
                    .insert(job_id, asr::Stream::new(request.call_id, options));
            }
            Some(request::Kind::TurnDetector(input)) => {
                turn_detector::start_job(&mut context, &request, &input.audio)
            }
            Some(request::Kind::Reasoning(input)) => {
                reasoning::start_job(&mut context, &request, input, &*self.dialogue)
            }
            Some(request::Kind::Tts(input)) => tts::start_job(&mut context, &request, input),
            Some(request::Kind::Tool(_)) | None => context.fail_job(),
        }
    }

    fn push_audio(&mut self, now: Timestamp, job_id: JobId, audio: StreamAudio) {
        let Self {
            profile,
            latency,
            schedule,
            streams,
            ..
        } = self;
        let mut context = JobContext {
            now,
            job_id,
            profile,
            latency,
            schedule,
        };
        if let Some(stream) = streams.get_mut(&job_id)
            && stream.push_audio(&mut context, &audio).is_break()
        {
            streams.remove(&job_id);
        }
    }

    fn abort_job(&mut self, now: Timestamp, job_id: JobId) {
        let abort_delay = Duration::from_millis(self.profile.common.abort_delay_ms.into());
        self.streams.remove(&job_id);
        self.schedule.remove_steps(job_id, |_, _| true);
        self.schedule.insert_step(ScheduledStep {
            due_at: now + abort_delay,
            deadline: Timestamp::MAX,
            job_id,
            step: Step::Finish,
        });
    }

    fn poll_event(&mut self, now: Timestamp) -> Option<JobEvent> {
        if let Some(limit) = &mut self.slot_limit {
            limit.refresh(now);
        }
        let ScheduledStep {
            due_at,
            job_id,
            step,
            ..
        } = self.schedule.pop_due_step(now)?;
        Some(match step {
            Step::Respond(kind) => JobEvent::Output(job_id, kind),
            Step::Synthesize(clause, frames) => {
                JobEvent::Output(job_id, clause.synthesize_chunk(frames, &mut self.encoder))
            }
            Step::Finish => JobEvent::Finished(job_id, due_at),
        })
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        self.schedule.get_next_due_time()
    }

    fn poll_output_deadline(&self) -> Option<Timestamp> {
        self.schedule.get_next_deadline()
    }
}

/// Returns the number of frames that cover `duration_ms`.
fn count_frames(duration_ms: u16) -> u32 {
    u32::from(duration_ms).div_ceil(kiln_audio::FRAME_MS)
}
