//! Ends a dialogue that makes no progress. Every cycle reaches one of these limits.

use kiln_agent::Trigger;

use super::Step;
use super::state::Request;
use crate::language::Text;
use crate::language::loss::TURN_SEPARATOR;

/// Answers to one confirmation that are neither a yes nor a no.
pub(super) const MAX_UNCLEAR_ANSWER_COUNT: u8 = 3;
pub(super) const MAX_CODE_ATTEMPT_COUNT: u8 = 2;
/// Consecutive turns that the agent could not use.
const MAX_FAILURE_COUNT: u8 = 4;
/// Questions about one request.
const MAX_QUESTION_COUNT: u8 = 8;
/// Further questions about one request, which replace one that the caller could not hear or answer.
const MAX_RETRY_COUNT: u8 = 24;
/// Consecutive turns that the line damaged.
const MAX_LINE_FAULT_COUNT: u8 = 8;
const MAX_REPETITION_COUNT: u8 = 6;
/// Recorded announcements after which the agent hangs up. A person may say one by chance.
const MAX_RECORDING_COUNT: u8 = 3;

impl Step<'_> {
    fn has_line_fault(&self) -> bool {
        self.input.trigger() != Trigger::ActionResult
            && (self.input.has_gap || self.input.heard.iter().any(|reply| reply.has_gap()))
    }

    pub(super) fn reject_turn(&mut self, remark: Text) {
        self.output.remark = Some(remark);
        self.count_failure();
    }

    pub(super) fn count_failure(&mut self) {
        let increment = u8::from(!self.has_line_fault());
        self.state.counts.failure = self.state.counts.failure.saturating_add(increment);
    }

    /// Counts a detail that repeats an earlier one word for word, as a recording does.
    pub(super) fn count_repetition(&mut self, text: &str) {
        let state = &mut *self.state;
        let is_repeated = state
            .transcript
            .split(TURN_SEPARATOR)
            .any(|turn| turn == text);
        state.counts.repetition = if is_repeated {
            state.counts.repetition.saturating_add(1)
        } else {
            0
        };
    }

    pub(super) fn count_recording(&mut self) {
        let state = &mut *self.state;
        state.counts.recording = state.counts.recording.saturating_add(1);
        if state.counts.recording >= MAX_RECORDING_COUNT {
            state.requests = vec![Request::HangUp];
        }
    }

    pub(super) fn record_progress(&mut self) {
        let counts = &mut self.state.counts;
        (counts.question, counts.retry, counts.line_fault) = (0, 0, 0);
    }

    /// Counts the question or the pause that ends the reply.
    pub(super) fn count_question(&mut self) {
        let has_line_fault = self.has_line_fault();
        let is_interrupted = (self.input.heard.last())
            .is_some_and(|reply| (reply.heard_word_count as usize) < reply.text.split(' ').count());
        // Before the policy number, a television that talks over the agent gets the lower limit.
        let is_retry = has_line_fault || (is_interrupted && self.state.has_policy());
        let counts = &mut self.state.counts;
        counts.line_fault = if has_line_fault {
            counts.line_fault + 1
        } else {
            0
        };
        *if is_retry {
            &mut counts.retry
        } else {
            &mut counts.question
        } += 1;
    }

    /// Replaces the requests with a transfer if a limit is reached. If that transfer fails, the
    /// caller gets each limit once more, and then a hang-up.
    pub(super) fn end_stalled_call(&mut self) -> bool {
        let counts = &mut self.state.counts;
        let is_stalled = counts.failure >= MAX_FAILURE_COUNT
            || counts.question > MAX_QUESTION_COUNT
            || counts.retry > MAX_RETRY_COUNT
            || counts.line_fault > MAX_LINE_FAULT_COUNT
            || counts.repetition >= MAX_REPETITION_COUNT;
        if is_stalled {
            let is_first = counts.stall == 0;
            (counts.stall, counts.failure, counts.repetition) = (1, 0, 0);
            self.record_progress();
            self.drop_requests();
            match is_first {
                true => (self.state).request_transfer("The dialogue made no progress", None),
                false => self.state.add_request(Request::HangUp),
            }
            (self.state.interruption, self.output.remark) = (None, Some(Text::Stalled));
        }
        is_stalled
    }
}
