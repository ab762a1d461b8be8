//! The pending steps of a worker's jobs, in time order.

use std::collections::BTreeMap;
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

/// Steps that are due at the same time keep their insertion order.
#[derive(Default)]
pub(super) struct Schedule {
    steps: BTreeMap<(Timestamp, u64), (JobId, Step)>,
    next_sequence: u64,
}

impl Schedule {
    pub(super) fn insert_step(&mut self, due_at: Timestamp, job_id: JobId, step: Step) {
        self.steps
            .insert((due_at, self.next_sequence), (job_id, step));
        self.next_sequence += 1;
    }

    pub(super) fn remove_steps(
        &mut self,
        job_id: JobId,
        predicate: impl Fn(Timestamp, &Step) -> bool,
    ) {
        self.steps
            .retain(|&(due_at, _), (owner, step)| *owner != job_id || !predicate(due_at, step));
    }

    pub(super) fn pop_due_step(&mut self, now: Timestamp) -> Option<(JobId, Step)> {
        let entry = self.steps.first_entry()?;
        (entry.key().0 <= now).then(|| entry.remove())
    }

    pub(super) fn get_next_deadline(&self) -> Option<Timestamp> {
        self.steps.first_key_value().map(|(key, _)| key.0)
    }
}
