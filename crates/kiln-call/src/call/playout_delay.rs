//! Keeps consent right while the carrier plays the agent's audio later than the client sent it.

use kiln_consent::PhraseClass;
use kiln_protocol::frame::CallerFrame;

use super::Call;
use crate::consent::{PendingConsent, Stage};
use crate::timing::to_frame_count;

/// The hold's time after the announcement, with its margin for jitter.
const REACTION_FRAMES: u32 = to_frame_count(1_200);
const MAX_RUN_COUNT: usize = 64;

impl Call {
    /// Notes what the `flags` of the next frame say about the agent's audio.
    #[cold]
    pub(super) fn record_playout_flags(&mut self, flags: u8) {
        let is_late = flags & CallerFrame::PLAYOUT_LATE != 0;
        // Late audio that is discarded after the answer is none of the terms.
        let is_answered = |consent: &PendingConsent| !consent.evidence.get_turns().is_empty();
        if flags & CallerFrame::PLAYOUT_LOSS != 0
            && !(is_late && self.iter_deciding().all(is_answered))
        {
            self.record_playout_loss();
        }
        let (index, runs) = (
            self.line.frame_count,
            &mut self.consents.losses.late_playout_runs,
        );
        match runs.last_mut() {
            _ if !is_late => {}
            Some(run) if run.end == index => run.end += 1,
            _ => runs.push(index..index + 1),
        }
        if runs.len() > MAX_RUN_COUNT {
            // Overstating a delay is safe.
            runs[0].start = runs.remove(0).start;
        }
    }

    /// Reports an approval that began while the terms may not have played, once.
    pub(super) fn check_answer_after_playout(&mut self) {
        let answer_start = (self.iter_deciding())
            .filter_map(|consent| consent.evidence.get_turns().first())
            .filter(|answer| answer.class == PhraseClass::Approval)
            .map(|answer| answer.frames.start)
            .max();
        let mut runs = self.consents.losses.late_playout_runs.iter_mut();
        if let Some(start) = answer_start
            && let Some(run) = runs.find(|run| run.contains(&start))
        {
            run.start = start + 1;
            self.record_playout_loss();
        }
    }

    /// Returns whether the caller has had time to react to the last audio that played late.
    pub(super) fn has_playout_caught_up(&self) -> bool {
        (self.consents.losses.late_playout_runs.last())
            .is_none_or(|run| run.end + REACTION_FRAMES <= self.line.frame_count)
    }

    fn iter_deciding(&self) -> impl Iterator<Item = &PendingConsent> {
        (self.consents.pending.iter()).filter(|consent| consent.stage == Stage::Deciding)
    }
}
