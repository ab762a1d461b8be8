//! Puts the templates of a request for consent into the dialogue.
//!
//! A reply from templates is an ordinary step that needs no `reasoning`, so it is committed, played,
//! interrupted and restored like any other.

use kiln_protocol::Timestamp;
use kiln_protocol::dialogue::StepInput;
use kiln_protocol::record::{ConsentStepKind, EpochCause, record::Kind};

use super::Call;
use super::turn::OpenTurn;
use crate::Context;
pub(super) use crate::consent::Route;
use crate::consent::SilentStep;

/// The wait after the invited key or the amount. It allows a closing "#".
const NUMBER_WAIT_MS: u32 = 500;
/// The same if the question asked for the "#".
const TERMINATOR_WAIT_MS: u32 = 1_500;

impl Call {
    /// Returns whether templates control the dialogue. Turns then wait for their final transcripts.
    pub fn is_consent_pending(&self) -> bool {
        self.consents.find_controlling().is_some()
    }

    /// Returns whether the caller has yet to answer a request for consent.
    pub(super) fn is_consent_unanswered(&self, context: &Context) -> bool {
        self.is_consent_pending() && self.consents.is_unanswered(&self.build_view(context))
    }

    /// Routes the open turn by its final transcripts.
    pub(super) fn route_turn(&self, context: &Context) -> Route {
        match self.is_consent_pending() {
            true => (self.consents).route_turn(&self.build_view(context), self.get_last_reply()),
            false => Route::Agent,
        }
    }

    fn get_last_reply(&self) -> Option<(&str, u32)> {
        let reply = self.history.replies.last()?;
        Some((&reply.text, reply.count_heard_words(self.playout.played)))
    }

    /// Adds to `turn` what an open request changes about it.
    pub(super) fn apply_consent_to_turn(&mut self, turn: &mut OpenTurn, context: &Context) {
        let route = self.route_turn(context);
        let refusal_text = &self.consents.speech.refusal_text;
        if !refusal_text.is_empty() && route.get_consent_step().is_none() {
            turn.input.refusal_transcript = Some(refusal_text.clone());
        }
        if let Route::Withdraw(result) = route {
            turn.input.results.push(result);
        }
        if turn.is_final && self.consents.has_complete_number() {
            turn.wait.duration_ms = match self.consents.is_terminator_due() {
                true => TERMINATOR_WAIT_MS,
                false => turn.wait.duration_ms.min(NUMBER_WAIT_MS),
            };
            self.protected_until = Timestamp::ZERO;
        }
    }

    /// Logs the withdrawal that `input` reports to the agent, before that step is committed.
    pub(super) fn log_reported_withdrawal(&mut self, input: &StepInput, context: &mut Context) {
        let id = self.consents.find_controlling().map(|consent| consent.id);
        if let Some(result) = input.results.iter().find(|result| Some(result.id) == id) {
            self.append_record(Kind::ActionFinished(result.clone()), context);
        }
    }

    /// Asks if the request, the hold or the release has failed while the caller said nothing.
    pub(super) fn advance_silent_hold(&mut self, context: &mut Context) {
        if !self.recognizer.is_idle() || self.attempt.is_some() {
            return;
        }
        match self.consents.find_silent_step(&self.build_view(context)) {
            Some(SilentStep::Ask(kind)) => self.repeat_request(kind, context),
            Some(SilentStep::ReplaceRequest) => {
                self.raise_epoch(EpochCause::NextReply, context.now, context);
                if !self.is_raise_pending() {
                    self.repeat_request(ConsentStepKind::Request, context)
                }
            }
            None => {}
        }
    }

    /// Commits a step that asks again. The caller must have no open turn.
    pub(super) fn repeat_request(&mut self, kind: ConsentStepKind, context: &mut Context) {
        let view = self.build_view(context);
        let Some(reply) = self
            .consents
            .build_question(kind, &view, self.get_last_reply())
        else {
            return;
        };
        let mut step = self.build_empty_step();
        step.consent = Some(reply.complete_step(&mut step.reply, &mut step.plan));
        self.append_record(Kind::StepCommitted(step), context);
        self.silence.counted_from = context.now;
    }
}
