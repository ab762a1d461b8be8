//! Starts, cancels and commits attempts at a dialogue step.

use kiln_protocol::dialogue::{Ending, Plan, StepInput};
use kiln_protocol::record::{
    AttemptTiming, ConsentStep, EpochCause, RevisionCause, StepCommitted, TurnWait, record::Kind,
};
use kiln_protocol::worker::ReplyWords;
use kiln_protocol::{Message, Timestamp};

use super::Call;
use super::consent_steps::Route;
use super::turn::OpenTurn;
use crate::commit::StepId;
use crate::request::Urgency;
use crate::timing::{Backoff, to_duration};
use crate::{Context, Output, RequestBody, RequestId, SpeculationMode};

/// A longer reply counts as a failure of `reasoning`.
const MAX_REPLY_BYTES: usize = 16 * 1024;
/// From this confidence, finishing an early attempt takes no more slot time than repeating it.
const MIN_KEPT_CONFIDENCE: f32 = 0.03;

/// A step that `reasoning` has started and whose plan is not committed.
#[derive(Debug)]
pub(super) struct Attempt {
    pub id: StepId,
    pub input: StepInput,
    /// `None` once the plan has arrived.
    pub request: Option<RequestId>,
    /// `Some` while the input may still be revised.
    pub confidence: Option<f32>,
    started_at: Timestamp,
    timeout_at: Timestamp,
    pub first_words_at: Option<Timestamp>,
    pub reply: String,
    pub plan: Option<Plan>,
    consent_step: Option<ConsentStep>,
    /// A worker can continue `reply` from any of its words.
    pub can_continue: bool,
    /// Words of `reply` that are requested from `tts`.
    pub requested_word_count: u32,
    pub timing: AttemptTiming,
    /// Set just before a revision cancels the attempt.
    pub revision_cause: Option<RevisionCause>,
}

impl Attempt {
    fn find_revision_cause(&self, input: &StepInput) -> RevisionCause {
        match &self.input {
            old if old.transcript != input.transcript => RevisionCause::Transcript,
            old if old.has_gap != input.has_gap => RevisionCause::Gap,
            old if old.results != input.results => RevisionCause::Results,
            old if old.heard != input.heard => RevisionCause::Heard,
            _ => RevisionCause::State,
        }
    }

    /// Returns `None` if the agent writes this step, even if its plan adds a request to the reply.
    fn get_template_step(&self) -> Option<ConsentStep> {
        self.consent_step.filter(|_| {
            self.plan
                .as_ref()
                .is_some_and(|plan| plan.consent.is_none())
        })
    }
}

/// Returns the agent's part of `reply`, which follows the platform's `outcome_text`.
pub(super) fn strip_outcome(reply: &str, outcome_text: &str) -> String {
    let text = reply.strip_prefix(outcome_text).unwrap_or(reply);
    text.trim_start().into()
}

impl Call {
    pub(super) fn advance_attempt(&mut self, turn: Option<&OpenTurn>, context: &mut Context) {
        if let Some(attempt) = &self.attempt
            && attempt.request.is_some()
            && self.wakeup.has_passed(attempt.timeout_at, context.now)
        {
            self.fail_attempt(context);
        }
        if self.is_attempt_streaming() && self.can_commit_attempt(context) && turn.is_none() {
            self.commit_attempt(None, context);
        }
        match turn {
            Some(turn) => self.advance_turn_attempt(turn, context),
            None => self.advance_result_attempt(context),
        }
    }

    fn advance_turn_attempt(&mut self, turn: &OpenTurn, context: &mut Context) {
        let id = StepId {
            turn: self.history.last_step.turn + 1,
            step: 0,
        };
        if self.requester.turn != id.turn {
            let cause = if self.has_unfinished_speech() {
                EpochCause::BargeIn
            } else {
                EpochCause::NextReply
            };
            context.metrics.barge_ins += u64::from(cause == EpochCause::BargeIn);
            self.raise_epoch(cause, self.recognizer.get_last_onset(), context);
            self.requester.turn = id.turn;
        }
        self.score_frame =
            (!turn.is_score_assumed).then(|| self.score_frame.unwrap_or(self.line.frame_count));
        let mode = context.settings.speculation;
        let is_usable = turn.is_at_pause || mode == SpeculationMode::EveryPartial;
        if let Some(attempt) = &self.attempt {
            if !is_usable && !turn.may_be_noise {
                let onset = self.recognizer.get_last_onset();
                let invalidated_at = if onset > attempt.started_at {
                    onset
                } else {
                    context.now
                };
                self.raise_epoch(EpochCause::MoreSpeech, invalidated_at, context);
            } else if attempt.input != turn.input
                || attempt.get_template_step() != self.route_turn(context).get_consent_step()
            {
                self.set_revision_cause(attempt.find_revision_cause(&turn.input));
                self.raise_epoch(EpochCause::Revision, context.now, context);
            }
        }

        let may_speculate = (is_usable || turn.may_be_noise)
            && mode != SpeculationMode::Off
            && !self.is_consent_pending()
            && turn.confidence >= context.load.min_speculation_confidence
            && self.reasoning_backoff.failure_count == 0;
        let start_at =
            self.estimate_wait_end(turn.wait.shorten(context.settings.reasoning_lead_ms));
        // A low score has lengthened the wait, so the attempt would almost surely be wasted.
        if context.now < start_at
            && turn.confidence < MIN_KEPT_CONFIDENCE
            && self
                .attempt
                .as_ref()
                .is_some_and(|attempt| attempt.request.is_some())
        {
            self.set_revision_cause(RevisionCause::Wait);
            self.discard_attempt(EpochCause::Revision, context);
        }
        if self.attempt.is_none()
            && (turn.is_final || may_speculate)
            && self.wakeup.has_passed(start_at, context.now)
        {
            let urgency = Urgency {
                confidence: (!turn.is_final).then_some(turn.confidence),
                reply_due: self.estimate_reply_due(turn.wait, context),
                ..Urgency::COMMITTED
            };
            self.start_attempt(id, turn.input.clone(), urgency, context);
        }

        let Some(attempt) = self.attempt.as_mut().filter(|_| turn.is_final) else {
            return;
        };
        if attempt.confidence.take().is_some() {
            context.outputs.extend(attempt.request.map(Output::Promote));
        }
        if self.can_commit_attempt(context)
            && !turn.is_score_assumed
            && self.has_wait_ended(
                turn.wait.shorten(context.settings.commit_lead_ms),
                context.now,
            )
        {
            self.commit_attempt(Some(turn), context);
        }
    }

    fn set_revision_cause(&mut self, cause: RevisionCause) {
        if let Some(attempt) = &mut self.attempt {
            attempt.revision_cause = Some(cause);
        }
    }

    /// Runs the step that tells action results, while the caller has no open turn.
    fn advance_result_attempt(&mut self, context: &mut Context) {
        if self
            .attempt
            .as_ref()
            .is_some_and(|attempt| attempt.id.step == 0)
            && !self.is_attempt_streaming()
        {
            // The final transcript has none of the partial's words.
            self.set_revision_cause(RevisionCause::Transcript);
            self.raise_epoch(EpochCause::Revision, context.now, context);
        }
        let last_step = self.history.last_step;
        self.requester.turn = last_step.turn;
        if self.is_raise_pending() {
            return;
        }
        if let Some(step) = &self.history.open_step {
            if self.attempt.is_none() {
                self.start_attempt(last_step, step.input.clone(), Urgency::COMMITTED, context);
            }
            return;
        }
        match self.attempt.is_some() {
            false if self.is_consent_pending() => self.advance_silent_hold(context),
            false
                if self.history.has_awaited_results()
                    || (self.history.is_provisional && !self.has_unfinished_speech()) =>
            {
                let id = StepId {
                    turn: last_step.turn,
                    step: last_step.step + 1,
                };
                let mut input = self.history.build_result_input(self.playout.played);
                (input.transcript).clone_from(&self.consents.speech.refusal_text);
                self.start_attempt(id, input, Urgency::COMMITTED, context);
            }
            true if self.can_commit_attempt(context) && self.recognizer.is_caller_silent() => {
                self.commit_attempt(None, context);
                self.advance_result_attempt(context);
            }
            _ => {}
        }
    }

    fn start_attempt(
        &mut self,
        id: StepId,
        input: StepInput,
        urgency: Urgency,
        context: &mut Context,
    ) {
        if self.is_raise_pending()
            || !self
                .wakeup
                .has_passed(self.reasoning_backoff.retry_at, context.now)
        {
            return;
        }
        let open_step = self
            .history
            .open_step
            .as_ref()
            .filter(|_| id == self.history.last_step);
        let reply_prefix = open_step.map(|step| step.reply.clone());
        context.metrics.speculation_attempts += u64::from(id.step == 0);
        let timeout_at = context.now + to_duration(context.settings.stage_timeout_ms);
        let mut attempt = Box::new(Attempt {
            id,
            input,
            request: None,
            confidence: urgency.confidence,
            started_at: context.now,
            timeout_at,
            first_words_at: None,
            reply: String::new(),
            can_continue: false,
            plan: None,
            consent_step: None,
            requested_word_count: 0,
            revision_cause: None,
            timing: AttemptTiming {
                started_frame: self.line.frame_count,
                ..Default::default()
            },
        });
        if let Route::Template(reply) = self.route_turn(context) {
            let plan = attempt.plan.insert(Plan {
                next_state: attempt.input.state.clone(),
                ..Default::default()
            });
            attempt.consent_step = Some(reply.complete_step(&mut attempt.reply, plan));
        } else {
            let outcome_text = self.consents.speech.build_outcome_text(&attempt.input);
            if let Some(step) = (self.prepared_step.take())
                .filter(|step| step.input == attempt.input && outcome_text.is_empty())
            {
                attempt.plan = Some(*step.plan);
                self.attempt = Some(attempt);
                self.wakeup.wake_at(context.now);
                return self.accept_plan(context);
            }
            let body = RequestBody::Reasoning {
                input: attempt.input.clone(),
                reply_prefix: (reply_prefix.as_deref())
                    .map(|text| strip_outcome(text, &outcome_text)),
            };
            attempt.reply = reply_prefix.unwrap_or(outcome_text);
            attempt.request = Some(self.requester.start_with_urgency(body, urgency, context));
            self.wakeup.wake_at(timeout_at);
        }
        self.attempt = Some(attempt);
    }

    pub(super) fn handle_reply_words(
        &mut self,
        id: RequestId,
        words: ReplyWords,
        context: &mut Context,
    ) {
        let Some(attempt) = self
            .attempt
            .as_mut()
            .filter(|attempt| attempt.request == Some(id))
        else {
            return;
        };
        for word in words.text.split_whitespace() {
            if !attempt.reply.is_empty() {
                attempt.reply.push(' ');
            }
            attempt.reply.push_str(word);
        }
        attempt.timeout_at = context.now + to_duration(context.settings.stage_timeout_ms);
        attempt.first_words_at.get_or_insert(context.now);
        attempt.request = attempt.request.filter(|_| words.plan.is_none());
        attempt
            .timing
            .first_word_frame
            .get_or_insert(self.line.frame_count);
        attempt.timing.reply_finished_frame = words.plan.is_some().then_some(self.line.frame_count);
        attempt.can_continue = words.can_continue();
        attempt.plan = words.plan;
        if attempt.reply.len() > MAX_REPLY_BYTES {
            self.fail_attempt(context);
        } else {
            self.accept_plan(context);
        }
    }

    /// Checks the attempt's new plan, if it has one, and adds its request for consent to the reply.
    fn accept_plan(&mut self, context: &mut Context) {
        let view = self.build_view(context);
        if let Some(attempt) = &mut self.attempt
            && let Some(plan) = &mut attempt.plan
        {
            let byte_count = plan.encoded_len() + attempt.input.encoded_len();
            match (self.history.check_log_space("the step", byte_count))
                .and_then(|()| (self.consents).build_planned_request(attempt.id, plan, &view))
            {
                Ok(reply) => {
                    // The call ends after this reply, so the caller could not answer a request.
                    let is_ending =
                        attempt.id.step > 0 && attempt.input.pending_ending() != Ending::Continue;
                    attempt.consent_step = (reply.filter(|_| !is_ending))
                        .map(|reply| reply.complete_step(&mut attempt.reply, plan))
                }
                Err(cause) => self.start_failure_transfer(&cause, context),
            }
        }
    }

    /// Discards the attempt. The next one may reply differently, so none of its output is kept.
    pub(super) fn fail_attempt(&mut self, context: &mut Context) {
        context.metrics.stage_failures += 1;
        self.reasoning_backoff.record_failure(context.now);
        self.discard_attempt(EpochCause::StageFailure, context);
    }

    /// Aborts the attempt. The epoch rises only if `tts` has started on its reply.
    fn discard_attempt(&mut self, cause: EpochCause, context: &mut Context) {
        match self
            .attempt
            .take_if(|attempt| attempt.requested_word_count == 0)
        {
            Some(attempt) => {
                context.metrics.speculation_misses += u64::from(attempt.id.step == 0);
                context.outputs.extend(attempt.request.map(Output::Abort));
            }
            None => self.raise_epoch(cause, context.now, context),
        }
    }

    /// Builds the next step without `reasoning`. It has no reply, and leaves the state and the
    /// action results to the agent's next step.
    pub(super) fn build_empty_step(&self) -> StepCommitted {
        let input = StepInput {
            results: Vec::new(),
            ..self.history.build_result_input(self.playout.played)
        };
        StepCommitted {
            turn: self.history.last_step.turn,
            step: self.history.last_step.step + 1,
            epoch: self.requester.epoch,
            first_frame: self.history.committed_end_frame,
            end_frame: self.history.committed_end_frame,
            plan: Plan {
                next_state: input.state.clone(),
                ..Default::default()
            },
            input,
            ..Default::default()
        }
    }

    /// Logs the attempt's plan, or without one, opens its step. Its input equals that of the final `turn`.
    fn commit_attempt(&mut self, turn: Option<&OpenTurn>, context: &mut Context) {
        if !self.is_attempt_streaming() {
            self.abandon_open_step(context);
        }
        let Some(attempt) = &mut self.attempt else {
            return;
        };
        let (id, timing, plan) = (attempt.id, attempt.timing, attempt.plan.take());
        let consent = attempt.consent_step;
        let (mut input, reply) = (std::mem::take(&mut attempt.input), attempt.reply.clone());
        let requested_word_count = std::mem::take(&mut attempt.requested_word_count);
        self.attempt.take_if(|_| plan.is_some());
        self.reasoning_backoff = Backoff::default();
        let build_record = if plan.is_some() {
            Kind::StepCommitted
        } else {
            Kind::StepStarted
        };
        let mut plan = plan.unwrap_or_default();
        self.prepared_step = plan.next_step.take();
        if consent.is_some() && plan.consent.is_none() {
            // The agent has not seen them.
            input.results.clear();
        }
        self.log_reported_withdrawal(&input, context);
        if let Some(started) = self.history.open_step.as_deref().cloned() {
            let commit = StepCommitted {
                reply,
                plan,
                consent,
                ..started
            };
            return self.append_record(Kind::StepCommitted(commit), context);
        }
        let mut commit = StepCommitted {
            turn: id.turn,
            step: id.step,
            epoch: self.requester.epoch,
            first_frame: self.history.committed_end_frame,
            end_frame: self.history.committed_end_frame,
            input,
            reply,
            plan,
            consent,
            timing: Some(timing),
            ..Default::default()
        };
        if let Some(turn) = turn {
            commit.end_frame = self.line.frame_count;
            commit.words = self.history.take_words();
            commit.continues_previous_turn = turn.continues_previous_turn.then_some(true);
            commit.wait = Some(TurnWait {
                start_frame: turn.wait.start_frame,
                duration_ms: turn.wait.duration_ms,
                reason: turn.wait_reason.into(),
                confidence: turn.confidence,
                score_frame: self.score_frame.take(),
            });
            self.committed_wait = Some(turn.wait);
            context.metrics.turns += 1;
            context.metrics.continued_turns += u64::from(turn.continues_previous_turn);
        }
        self.append_record(build_record(commit), context);
        if let Some(reply) = self.history.replies.last_mut() {
            reply.requested_word_count = requested_word_count;
        }
    }
}
