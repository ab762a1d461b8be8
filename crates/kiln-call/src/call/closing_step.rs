//! Gives the agent the caller's words and the results that no step received before the line closed.
//!
//! The step's reply is discarded, and its actions run in the background.

use kiln_protocol::dialogue::{ActionStatus, Ending, Plan, StepInput, Trigger};
use kiln_protocol::record::{CloseReason, StepCommitted, record::Kind};
use kiln_protocol::{Message, Timestamp};

use super::attempt::strip_outcome;
use super::{Call, Phase};
use crate::history::{TurnText, order_key_presses};
use crate::timing::{Backoff, to_duration};
use crate::{Context, Output, RequestBody, RequestId};

/// This owner's requests for the closing step.
#[derive(Debug)]
pub(super) struct ClosingStep {
    input: StepInput,
    reply_prefix: Option<String>,
    /// The running request and its timeout.
    request: Option<(RequestId, Timestamp)>,
    backoff: Backoff,
    /// From this time, the call closes without the step.
    deadline: Timestamp,
}

impl ClosingStep {
    fn has_request(&self, id: RequestId) -> bool {
        self.request.is_some_and(|(request_id, _)| request_id == id)
    }

    /// Schedules a retry if request `id` is the running one.
    pub fn handle_request_failure(&mut self, id: RequestId, now: Timestamp) {
        if self.has_request(id) {
            self.request = None;
            self.backoff.record_failure(now);
        }
    }

    /// Ends the retries if request `id`, which has failed on every worker, is the running one.
    pub fn handle_exhaustion(&mut self, id: RequestId) {
        if self.has_request(id) {
            self.deadline = Timestamp::ZERO;
        }
    }
}

impl Call {
    /// Runs the closing step if one is due. Returns whether the call must wait for it.
    pub(super) fn advance_closing_step(&mut self, context: &mut Context) -> bool {
        if self.closing_step.is_none() && !self.consents.has_agent_finished {
            if self.history.accepts_last_words && self.actions.has_foreground_request() {
                return true;
            }
            let Some((input, reply_prefix)) =
                (self.build_closing_input().map(|input| (input, None)))
                    .or_else(|| self.build_resumed_input())
            else {
                return false;
            };
            self.closing_step = Some(Box::new(ClosingStep {
                input,
                reply_prefix,
                request: None,
                backoff: Backoff::default(),
                deadline: context.now + to_duration(context.settings.reply_timeout_ms),
            }));
        }
        let Some(step) = &mut self.closing_step else {
            return false;
        };
        let is_overdue = self.wakeup.has_passed(step.deadline, context.now);
        if let Some((id, timeout_at)) = step.request
            && (is_overdue || self.wakeup.has_passed(timeout_at, context.now))
        {
            context.outputs.push(Output::Abort(id));
            step.handle_request_failure(id, context.now);
        }
        if !is_overdue
            && step.request.is_none()
            && self.wakeup.has_passed(step.backoff.retry_at, context.now)
        {
            let body = RequestBody::Reasoning {
                input: step.input.clone(),
                reply_prefix: step.reply_prefix.clone(),
            };
            let timeout_at = context.now + to_duration(context.settings.stage_timeout_ms);
            step.request = Some((self.requester.start_request(body, context), timeout_at));
            self.wakeup.wake_at(timeout_at);
        }
        !is_overdue
    }

    /// Returns the input and the logged words of an unfinished step, which may have announced an action,
    /// or of the call's only turn, whose plan says whether the agent accepts last words.
    fn build_resumed_input(&self) -> Option<(StepInput, Option<String>)> {
        let step = self.history.abandoned_step.as_ref();
        // After a platform failure, the agent has already failed to answer it.
        let is_only_turn = self.history.last_step == Default::default()
            && self.phase != Phase::LineClosed(CloseReason::PlatformFailure);
        let (mut input, reply_prefix) = match self.history.iter_turn_utterances().last() {
            None => {
                let outcome_text = self.consents.speech.build_outcome_text(&step?.input);
                (
                    step?.input.clone(),
                    Some(strip_outcome(&step?.reply, &outcome_text)),
                )
            }
            Some(_) if step.is_none() && !is_only_turn => {
                return None;
            }
            Some(last) => {
                let has_gap = last.sound_end_frame() >= self.line.frame_count
                    || !self.history.gaps.is_empty();
                let text = TurnText {
                    transcript: self.list_open_words().join(" "),
                    has_gap,
                    has_long_gap: has_gap,
                    played: self.history.iter_turn_utterances().next()?.played,
                    is_keypad: last.is_keypad,
                };
                (
                    self.history.build_turn_input(&text, self.playout.played),
                    None,
                )
            }
        };
        input.is_closing = Some(true);
        Some((input, reply_prefix))
    }

    fn list_open_words(&self) -> Vec<&str> {
        let mut words = Vec::from_iter(self.history.iter_turn_utterances().flat_map(|utterance| {
            (utterance.words.iter()).map(|word| (word, utterance.is_keypad))
        }));
        order_key_presses(&mut words, |(word, is_keypad)| {
            (word.first_frame, *is_keypad)
        });
        words.iter().map(|(word, _)| word.text.as_str()).collect()
    }

    /// Returns `None` if the agent needs no closing step.
    fn build_closing_input(&self) -> Option<StepInput> {
        let has_refusal = self.consents.speech.has_unreported_refusal();
        // The words may object to an approved action whose outcome the caller has not heard.
        let has_outcome = (self.history.results.iter()).any(|result| result.spoken_text.is_some());
        if !has_refusal && !has_outcome && !self.history.accepts_last_words {
            return None;
        }
        let mut input = self.history.build_result_input(self.playout.played);
        let open_words = self.list_open_words();
        let refusal_words = self.consents.speech.refusal_text.split_whitespace();
        let unplanned = self.history.get_unplanned_input();
        if let Some(turn) = unplanned {
            // If it continued a turn, the last plan's state already has some of its words.
            (input.state, input.state_version) = (turn.state.clone(), turn.state_version);
            input.results.splice(..0, turn.results.iter().cloned());
        }
        let unplanned_words =
            (unplanned.iter()).flat_map(|turn| turn.transcript.split_whitespace());
        input.transcript =
            Vec::from_iter(refusal_words.chain(unplanned_words).chain(open_words)).join(" ");
        // The line's end may have cut the turn short.
        let has_words = !input.transcript.is_empty();
        input.has_gap = has_words && !has_refusal;
        // The agent may have kept earlier words until this result.
        let has_tool_result = self.history.accepts_last_words
            && self.history.iter_awaited_results().any(|result| {
                result.spoken_text.is_none() && result.status() != ActionStatus::Withdrawn
            });
        input.is_closing = Some(true);
        (has_refusal || has_words || has_tool_result || self.history.needs_closing_step)
            .then_some(input)
    }

    /// Commits `plan` if it answers the closing step's request.
    pub(super) fn commit_closing_step(
        &mut self,
        id: RequestId,
        plan: &Plan,
        context: &mut Context,
    ) {
        let Some(step) = self
            .closing_step
            .as_mut()
            .filter(|step| step.has_request(id))
        else {
            return;
        };
        (step.request, step.deadline) = (None, Timestamp::ZERO);
        if step.input.trigger() != Trigger::ActionResult {
            if plan.accepts_last_words() && !self.history.accepts_last_words {
                // The step runs again, in the form that such an agent expects.
                (self.history.accepts_last_words, self.closing_step) = (true, None);
                return;
            } else if self.history.abandoned_step.is_none() {
                return;
            }
        }
        let mut commit = StepCommitted {
            input: std::mem::take(&mut step.input),
            words: self.history.take_words(),
            plan: plan.clone(),
            ..self.build_empty_step()
        };
        // The caller can no longer approve an action.
        let plan = &mut commit.plan;
        plan.set_ending(Ending::Continue);
        plan.consent
            .take_if(|request| !request.is_refused() || request.is_unconfirmed());
        for actions in [&mut plan.actions, &mut plan.closing_actions] {
            actions.retain(|action| !action.needs_hold);
        }
        for action in &mut plan.actions {
            action.is_background = Some(true);
        }
        if (self
            .history
            .check_log_space("the step", commit.encoded_len()))
        .is_ok()
        {
            self.append_record(Kind::StepCommitted(commit), context);
        }
    }
}
