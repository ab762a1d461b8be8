//! The pending steps of a worker's jobs, in time order.

use std::ops::Range;
use std::sync::Arc;

use kiln_protocol::Timestamp;
use kiln_protocol::worker::response;
use kiln_worker::JobId;

use super::tts::Clause;

pub(super) enum Step {
    Respond(response::Kind),
    /// Encodes these frames of the clause when they are due, so an abort wastes no CPU.
    Synthesize(Arc<Clause>, Range<u32>),
    Finish,
}

pub(super) struct ScheduledStep {
    pub(super) due_at: Timestamp,
    /// The latest time at which to run the step. Until then it may share another wake-up.
    pub(super) deadline: Timestamp,
    pub(super) job_id: JobId,
    pub(super) step: Step,
}

/// Steps that are due at the same time keep their insertion order.
#[derive(Default)]
pub(super) struct Schedule {
    /// Latest first. There are a few dozen at most, and an array has the fewest cache misses.
    steps: Vec<ScheduledStep>,
}

impl Schedule {
    pub(super) fn insert_step(&mut self, step: ScheduledStep) {
        let index = self
            .steps
            .partition_point(|other| other.due_at > step.due_at);
        self.steps.insert(index, step);
    }

    pub(super) fn remove_steps(
        &mut self,
        job_id: JobId,
        predicate: impl Fn(Timestamp, &Step) -> bool,
    ) {
        self.steps
            .retain(|entry| entry.job_id != job_id || !predicate(entry.due_at, &entry.step));
    }

    pub(super) fn pop_due_step(&mut self, now: Timestamp) -> Option<ScheduledStep> {
        self.steps.pop_if(|entry| entry.due_at <= now)
    }

    pub(super) fn get_next_due_time(&self) -> Option<Timestamp> {
        self.steps.last().map(|entry| entry.due_at)
    }

    pub(super) fn get_next_deadline(&self) -> Option<Timestamp> {
        let mut deadline = Timestamp::MAX;
        for entry in self.steps.iter().rev() {
            if entry.due_at >= deadline {
                break;
            }
            deadline = deadline.min(entry.deadline);
        }
        (deadline != Timestamp::MAX).then_some(deadline)
    }
}
