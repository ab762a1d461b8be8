//! The interface between the scheduler and a stage's implementation.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{Request, StreamAudio, response};

/// Identifies an accepted request within one worker. Ids rise in arrival order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct JobId(pub u64);

/// Progress of a running job.
#[derive(Clone, Debug, PartialEq)]
pub enum JobEvent {
    /// The job has output for its controller.
    Output(JobId, response::Kind),
    /// The job stopped at this time, and its slot is free. Exactly one for each started job.
    Finished(JobId, Timestamp),
}

/// A stage's implementation. The [`Worker`](crate::Worker) decides which requests run and when.
///
/// No method may block. A model that computes on other threads queues its events and wakes the
/// node's event loop.
pub trait Model {
    /// The stage whose requests the model serves.
    fn stage(&self) -> Stage;

    /// The number of jobs that may run at once. It may change, and be 0.
    fn slot_count(&self) -> u32;

    /// For a model whose slots share a few cores: the longest normal time to a first response or a
    /// final transcript. Controllers then send no duplicate sooner, because it would slow both copies.
    fn max_compute_time(&self) -> Option<Duration> {
        None
    }

    /// The oldest `PROTOCOL_VERSION` whose controllers can use the model's output. It serves no older one.
    fn get_min_protocol_version(&self) -> u32 {
        0
    }

    /// For `asr`: how much audio of the turn's earlier utterances each request should carry.
    fn max_context_duration(&self) -> Option<Duration> {
        None
    }

    /// Starts `request`, whose kind matches [`Self::stage`], in a free slot.
    fn start_job(&mut self, now: Timestamp, job_id: JobId, request: Request);

    /// Passes whole frames of audio to a running `asr` stream.
    fn push_audio(&mut self, _now: Timestamp, _job_id: JobId, _audio: StreamAudio) {}

    /// Asks a running job to stop. Its later output is discarded, but it keeps its slot until the
    /// model reports [`JobEvent::Finished`].
    fn abort_job(&mut self, now: Timestamp, job_id: JobId);

    /// Returns the next event that is due at `now`.
    fn poll_event(&mut self, now: Timestamp) -> Option<JobEvent>;

    /// Returns the time of the next event, if a timer produces it.
    fn poll_timeout(&self) -> Option<Timestamp>;

    /// Returns the latest time at which to poll while no request waits for a slot. Events that
    /// are due earlier, but send nothing urgent, then share a wake-up with it.
    fn poll_output_deadline(&self) -> Option<Timestamp> {
        self.poll_timeout()
    }
}
