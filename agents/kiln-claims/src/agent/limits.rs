//! Ends a dialogue that makes no progress. Every cycle reaches one of these limits.

use kiln_agent::{Ending, StepInput, Trigger};

use super::read_back::ReadBack;
use super::turn::TOPIC_RULES;
use super::{Closing, Step};
use crate::language::Utterance;
use crate::language::explanation::mentions_loss;
use crate::language::number::find_dictation;

/// Consecutive turns that the agent could not use.
const MAX_FAILURE_COUNT: u32 = 4;
/// Questions about one request.
const MAX_QUESTION_COUNT: u32 = 8;
/// Consecutive turns that the line damaged.
const MAX_LINE_FAULT_COUNT: u32 = 8;
/// Further questions about one request, which replace one that the caller could not hear or answer.
const MAX_RETRY_COUNT: u32 = 24;

/// Returns whether the line lost part of the caller's turn, or of the replies that it answers.
pub(super) fn has_line_fault(input: &StepInput) -> bool {
    input.has_gap || input.heard.iter().any(|reply| reply.has_gap())
}

/// Tells a caller who talks over the agent from a recording or a television.
fn is_about_claim(transcript: &str) -> bool {
    let utterance = Utterance::parse(transcript);
    mentions_loss(&utterance)
        || TOPIC_RULES.iter().any(|(rule, _)| utterance.matches(*rule))
        || find_dictation(&utterance, "", "").is_some()
}

impl Step<'_> {
    pub(super) fn count_failure(&mut self) {
        let is_excused =
            self.input.trigger() != Trigger::ActionResult && has_line_fault(self.input);
        self.state.failure_count += u32::from(!is_excused);
        self.has_failed = true;
        if self.state.failure_count >= MAX_FAILURE_COUNT {
            self.end_stalled_call();
        }
    }

    pub(super) fn reset_question_counts(&mut self) {
        let state = &mut *self.state;
        (
            state.question_count,
            state.retry_count,
            state.line_fault_count,
        ) = (0, 0, 0);
    }

    /// Counts the question that ends the reply.
    pub(super) fn count_question(&mut self) {
        let state = &*self.state;
        let milestones = [
            state.has_policy(),
            state.has_policy() && state.read_back == ReadBack::Accepted,
            !state.description.is_empty(),
        ];
        let milestone_count = milestones.into_iter().map(u32::from).sum();
        if state.get_claim().is_none() && milestone_count > state.milestone_count {
            self.state.milestone_count = milestone_count;
            self.reset_question_counts();
        }
        let (state, has_fault) = (&mut *self.state, has_line_fault(self.input));
        let is_interrupted = (self.input.heard.last())
            .is_some_and(|reply| (reply.heard_word_count as usize) < reply.text.split(' ').count());
        state.line_fault_count = if has_fault {
            state.line_fault_count + 1
        } else {
            0
        };
        match has_fault || (is_interrupted && is_about_claim(&self.input.transcript)) {
            true => state.retry_count += 1,
            false => state.question_count += 1,
        }
        if state.question_count > MAX_QUESTION_COUNT
            || state.retry_count > MAX_RETRY_COUNT
            || state.line_fault_count > MAX_LINE_FAULT_COUNT
        {
            self.end_stalled_call();
        }
    }

    /// Transfers the call. If that fails, the caller gets each limit once more, and then a hang-up.
    pub(super) fn end_stalled_call(&mut self) {
        self.state.failure_count = 0;
        self.state.proposed_cancellations.clear();
        self.reset_question_counts();
        self.remark = "I am sorry, I am having trouble with this request.".into();
        let has_stalled = std::mem::replace(&mut self.state.has_stalled, true);
        self.closing = Closing::End(if has_stalled {
            Ending::HangUp
        } else {
            Ending::Transfer
        });
    }
}
