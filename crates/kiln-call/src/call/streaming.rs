//! Commits a step in parts, so that its first clause plays while `reasoning` is still writing.
//!
//! The step is *open* from its `step_started` record to its `step_committed` record. A new worker or
//! owner continues its logged words. If the caller speaks instead, the step is abandoned.

use kiln_protocol::FRAME_DURATION;
use kiln_protocol::record::record::Kind;

use super::Call;
use crate::Context;
use crate::timing::to_frame_count;

/// With more audio than this queued, a step that reports results waits for its plan.
const MAX_QUEUED_FRAMES: u32 = to_frame_count(300);

impl Call {
    /// Returns whether the attempt is writing the rest of the open step's reply.
    pub(super) fn is_attempt_streaming(&self) -> bool {
        self.history.open_step.is_some()
            && self
                .attempt
                .as_ref()
                .is_some_and(|attempt| attempt.id == self.history.last_step)
    }

    /// Returns whether the attempt has its plan, or a first clause that should play without it.
    pub(super) fn can_commit_attempt(&mut self, context: &Context) -> bool {
        let Some(attempt) = &self.attempt else {
            return false;
        };
        if attempt.plan.is_some() {
            return true;
        }
        let can_stream = attempt.can_continue
            && attempt.reply.split(' ').count() >= context.settings.first_clause_words as usize
            && !self.is_attempt_streaming()
            && !self.consents.is_result_expected()
            && !self.is_consent_pending();
        let excess_frame_count = self
            .playout
            .count_remaining_frames(context.now)
            .saturating_sub(MAX_QUEUED_FRAMES);
        if can_stream && attempt.id.step > 0 && excess_frame_count > 0 {
            self.wakeup
                .wake_at(context.now + FRAME_DURATION * excess_frame_count);
            return false;
        }
        can_stream && (self.wakeup).has_passed(attempt.compute_split_time(context), context.now)
    }

    /// Logs the open step's new words, if they make a clause.
    pub(super) fn extend_open_step(&mut self, context: &mut Context) {
        let (Some(step), Some(attempt), true) = (
            &self.history.open_step,
            &self.attempt,
            self.is_attempt_streaming(),
        ) else {
            return;
        };
        let text = attempt.reply[step.reply.len()..].trim_start();
        if text.split_whitespace().count() >= context.settings.first_clause_words as usize {
            self.append_record(Kind::ReplyExtended(text.into()), context);
        }
    }

    /// Closes the open step, if any, with a plan that changes nothing.
    pub(super) fn abandon_open_step(&mut self, context: &mut Context) {
        if let Some(mut step) = self.history.open_step.as_deref().cloned() {
            step.plan.next_state.clone_from(&step.input.state);
            step.is_abandoned = Some(true);
            self.append_record(Kind::StepCommitted(step), context);
        }
    }
}
