//! Decides whether templates or the agent answer, from a request for consent to its outcome.
//!
//! A reply from templates is an ordinary step that needs no `reasoning`, so it is committed, played,
//! interrupted and restored like any other.

use kiln_consent::{PhraseClass, Script, Template, Verdict, can_omit_terms, is_question_void};
use kiln_protocol::Timestamp;
use kiln_protocol::dialogue::{ActionResult, ActionStatus, StepInput};
use kiln_protocol::record::{ConsentStep, ConsentStepKind, EpochCause, record::Kind};

use super::Call;
use super::turn::OpenTurn;
use crate::Context;
use crate::consent::{PendingConsent, Stage, TemplateReply};

/// The wait after the invited key or the amount. It allows a closing "#".
const KEY_WAIT_MS: u32 = 500;

/// Who answers the caller's open turn.
pub(super) enum Route {
    Agent,
    /// The agent, after this result has closed the request.
    Withdraw(ActionResult),
    Template(TemplateReply),
}

impl Route {
    pub fn get_consent_step(&self) -> Option<ConsentStep> {
        match self {
            Self::Template(reply) => Some(reply.step),
            Self::Agent | Self::Withdraw(_) => None,
        }
    }
}

impl Call {
    /// Returns whether templates control the dialogue. Turns then wait for their final transcripts.
    pub fn is_consent_pending(&self) -> bool {
        self.consents.find_controlling().is_some()
    }

    /// Returns whether the caller has yet to answer a request for consent.
    pub(super) fn is_consent_unanswered(&self, context: &Context) -> bool {
        self.consents.find_controlling().is_some_and(|consent| {
            !consent.is_refused(false)
                && self.decide_consent(consent, context) == Verdict::Unanswered
        })
    }

    /// Routes the open turn by its final transcripts.
    pub(super) fn route_turn(&self, context: &Context) -> Route {
        let Some((consent, script)) = self.find_controlling_script() else {
            return Route::Agent;
        };
        let kind = if consent.stage == Stage::Deciding && !consent.is_refused(false) {
            match self.decide_consent(consent, context) {
                Verdict::Other => {
                    return Route::Withdraw(consent.build_result(ActionStatus::Withdrawn));
                }
                Verdict::Unanswered | Verdict::Unclear(_) => {
                    return Route::Template(self.build_repetition(
                        consent,
                        script,
                        ConsentStepKind::Request,
                    ));
                }
                Verdict::Holding { .. } if consent.evidence.get_last_sent_frame().is_none() => {
                    ConsentStepKind::Announcement
                }
                _ => ConsentStepKind::Acknowledgement,
            }
        } else if consent
            .evidence
            .get_open_turn()
            .is_some_and(|turn| match turn.class {
                // Only the agent can answer a refusal of an action that the tool already has.
                PhraseClass::Refusal => consent.stage != Stage::Sent,
                class => class != PhraseClass::Other,
            })
        {
            ConsentStepKind::Acknowledgement
        } else {
            return Route::Agent;
        };
        Route::Template(TemplateReply::new(
            consent.id,
            script,
            kind,
            false,
            consent.playout_evidence,
        ))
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
        let Some(evidence) = (self.consents.find_controlling()).map(|consent| &consent.evidence)
        else {
            return;
        };
        // The invited key or the amount is complete, although a number usually may continue.
        let is_complete = evidence.get_open_turn().is_some_and(|answer| {
            answer.class == PhraseClass::Approval
                && match evidence.asks_amount() {
                    true => answer.has_amount,
                    false => answer.text.is_empty(),
                }
        });
        if is_complete && turn.is_final {
            turn.wait.duration_ms = turn.wait.duration_ms.min(KEY_WAIT_MS);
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

    /// Asks again if the request or the hold has failed while the caller said nothing.
    pub(super) fn advance_silent_hold(&mut self, context: &mut Context) {
        let consent = self
            .consents
            .find_controlling()
            .filter(|_| self.recognizer.is_idle() && self.attempt.is_none());
        match consent.map(|consent| self.decide_consent(consent, context)) {
            Some(Verdict::Unclear(_))
                if consent.is_some_and(|consent| !consent.is_refused(false)) =>
            {
                self.repeat_request(ConsentStepKind::Request, context)
            }
            Some(Verdict::Unanswered)
                if consent.is_some_and(|consent| {
                    !consent.is_refused(false) && is_question_void(&consent.evidence)
                }) =>
            {
                self.raise_epoch(EpochCause::NextReply, context.now, context);
                if !self.is_raise_pending() {
                    self.repeat_request(ConsentStepKind::Request, context)
                }
            }
            Some(Verdict::Holding { end_frame: None })
                if consent.is_some_and(|consent| self.is_playout_report_overdue(consent)) =>
            {
                self.repeat_request(ConsentStepKind::Request, context)
            }
            Some(Verdict::Holding {
                end_frame: Some(frame),
            }) if self.is_confirmation_overdue(frame) => {
                self.repeat_request(ConsentStepKind::KeyRequest, context)
            }
            _ => {}
        }
    }

    /// Commits a step that asks again. The caller must have no open turn.
    pub(super) fn repeat_request(&mut self, kind: ConsentStepKind, context: &mut Context) {
        let Some((consent, script)) = self.find_controlling_script() else {
            return;
        };
        let mut step = self.build_empty_step();
        let reply = self.build_repetition(consent, script, kind);
        step.consent = Some(reply.complete_step(&mut step.reply, &mut step.plan));
        self.append_record(Kind::StepCommitted(step), context);
        self.silence.counted_from = context.now;
    }

    fn find_controlling_script(&self) -> Option<(&PendingConsent, &Script)> {
        let consent = self.consents.find_controlling()?;
        Some((consent, consent.script.as_ref()?))
    }

    /// Returns the sentences before the last request that have not played in full. They may say what it is about.
    fn find_unheard_preface(&self, script: &Script) -> Option<String> {
        let reply = self.history.replies.last()?;
        let request = [Template::Instruction, Template::Terms].map(|part| script.render(part));
        let (preface, _) = reply.text.rsplit_once(&request.join(" "))?;
        let words = Vec::from_iter(preface.split_whitespace());
        let heard_count = reply.count_heard_words(self.playout.played) as usize;
        (heard_count < words.len()).then(|| {
            let last_end =
                (words[..heard_count].iter()).rposition(|word| word.ends_with(['.', '?', '!']));
            words[last_end.map_or(0, |index| index + 1)..].join(" ")
        })
    }

    fn build_repetition(
        &self,
        consent: &PendingConsent,
        script: &Script,
        kind: ConsentStepKind,
    ) -> TemplateReply {
        let kind = self
            .consents
            .speech
            .limit_requests(kind, consent.action.business_key());
        let invites_key = match kind {
            // A key that arrives by signalling confirms no silence, and speech does.
            ConsentStepKind::KeyRequest => !consent.evidence.is_key_request_answered_by_key(),
            _ => {
                consent.evidence.invites_key()
                    || (self.consents.losses).is_line_unreliable(self.line.frame_count)
                    // Only the holder of the telephone can press a key.
                    || (consent.evidence.get_turns().iter()).any(|turn| turn.has_other_voice)
            }
        };
        let playout_evidence = (self.consents.playout).select_evidence(self.line.frame_count);
        if kind == ConsentStepKind::Request
            && can_omit_terms(&consent.evidence)
            && playout_evidence == consent.playout_evidence
        {
            return TemplateReply::without_terms(consent.id, script, playout_evidence);
        }
        let mut reply = TemplateReply::new(consent.id, script, kind, invites_key, playout_evidence);
        if kind == ConsentStepKind::Request
            && let Some(preface) = self.find_unheard_preface(script)
        {
            reply.prepend_sentence(&preface);
        }
        // Only the announcement commits an answer without a new request.
        let is_announced = consent.evidence.get_turns().len()
            > usize::from(consent.evidence.get_open_turn().is_some());
        if is_announced && kind != ConsentStepKind::KeyRequest {
            reply.prepend_sentence(&script.render(Template::Interrupted));
        }
        reply
    }
}
