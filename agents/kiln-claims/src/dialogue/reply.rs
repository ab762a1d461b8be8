//! Composes a step's reply: the statements, the remark, and what the agent needs next.

use std::time::Duration;

use kiln_agent::{AnswerKind, Ending, HeardHistory, Reply, Trigger};
use kiln_protocol::{NO_OBJECTION, OBJECTION_LABEL};

use super::numbers::CODE_DIGITS;
use super::state::{
    Confirmation, Interruption, KnownClaim, Notice, NumberKind, Payout, Phase, Request,
};
use super::{ConsentPlan, Step};
use crate::api::{Claim, ClaimStatus, NoteKind};
use crate::language::Text;
use crate::language::number::POLICY_DIGITS;

/// The silence before a reprompt, after the caller has asked for time.
const PAUSE_DURATION: Duration = Duration::from_secs(90);

impl Step<'_> {
    /// Adds to the reply each statement that the caller did not hear in full.
    pub(super) fn restate_unheard_notices(&mut self) {
        if self.input.state.is_empty() {
            self.state.notices.push(Notice::Text(Text::Introduction));
        }
        let notices = self.state.notices.iter().copied();
        let unheard = notices.filter(|notice| !self.input.has_heard(&self.render_notice(*notice)));
        self.output.notices = unheard.collect();
    }

    pub(super) fn repeat_notices(&mut self) {
        for notice in self.state.notices.clone() {
            self.add_notice(notice);
        }
        // The platform says a payout's outcome, and repeats it only if it went unheard.
        let outcome = self
            .state
            .claim_index
            .map(|index| (index, self.render_status(&self.state.claims[index], false)));
        if let Some((index, _)) = outcome.filter(|(_, sentence)| self.input.has_heard(sentence))
            && !self.output.notices.contains(&Notice::Status(index))
        {
            self.add_notice(Notice::Outcome(index));
        }
    }

    fn render_notice(&self, notice: Notice) -> String {
        let (state, language) = (&*self.state, self.language);
        let (index, statement) = match notice {
            Notice::Text(text @ (Text::PolicyUnknown | Text::PolicyUnchecked)) => {
                return language.render_digits(text, &state.policy_number);
            }
            Notice::Text(text) => return language.get_text(text).into(),
            Notice::Answer => {
                return String::from_iter(
                    state
                        .questionnaire
                        .iter()
                        .map(|questionnaire| &*questionnaire.response),
                );
            }
            Notice::ClaimNumber(index) => {
                let claim = &state.claims[index].claim;
                let number = claim.claim_number.as_ref().unwrap_or(&claim.claim_id);
                (index, language.render_digits(Text::ClaimNumber, number))
            }
            Notice::Existence(index) => {
                return language
                    .render_text(Text::ExistingClaim, &[("loss", &state.claims[index].quote)]);
            }
            Notice::Cover(None) => {
                return self.render_cover(&Claim {
                    cover: state.cover.unwrap_or_default(),
                    ..Claim::default()
                });
            }
            Notice::Cover(Some(index)) => (index, self.render_cover(&state.claims[index].claim)),
            Notice::Status(index) => (index, self.render_status(&state.claims[index], true)),
            Notice::Outcome(index) => (index, self.render_status(&state.claims[index], false)),
        };
        self.render_claim_name(Text::ClaimName, index)
            .map_or(statement.clone(), |name| format!("{name} {statement}"))
    }

    /// Returns the sentence that says which of several claims a statement is about.
    fn render_claim_name(&self, text: Text, index: usize) -> Option<String> {
        let claims = &self.state.claims;
        (claims.len() > 1).then(|| {
            self.language
                .render_text(text, &[("loss", &claims[index].quote)])
        })
    }

    fn render_cover(&self, claim: &Claim) -> String {
        self.language.render_text(
            Text::Cover,
            &[
                ("limit", &claim.cover.cover_limit.to_string()),
                ("excess", &claim.cover.excess.to_string()),
                (
                    "currency",
                    self.language.get_currency_name(claim.get_currency()),
                ),
            ],
        )
    }

    /// Says whether the claim is paid. With `has_decision`, an unpaid one gets the insurer's decision instead.
    fn render_status(&self, known: &KnownClaim, has_decision: bool) -> String {
        let claim = &known.claim;
        if let Some(payment) = &claim.payment {
            return self.language.render_text(
                Text::Paid,
                &[
                    ("amount", &payment.amount.to_string()),
                    (
                        "currency",
                        self.language.get_currency_name(claim.get_currency()),
                    ),
                    ("reference", &payment.reference.to_string()),
                ],
            );
        }
        let text = match (known.payout, claim.status) {
            _ if claim.is_payment_pending => Text::PaymentPending,
            (Payout::Unconfirmed | Payout::Sent, _) => Text::PaymentUnconfirmed,
            (Payout::Refused, _) if known.open_action_count > 0 => Text::CancellationUnconfirmed,
            (payout, _) if !has_decision || payout == Payout::Rejected => Text::NotPaid,
            (_, ClaimStatus::Accepted) if claim.offer.is_some() => Text::StatusOffered,
            (_, ClaimStatus::Accepted) => Text::StatusAccepted,
            (_, ClaimStatus::UnderReview) => Text::StatusUnderReview,
            (_, ClaimStatus::Declined) => Text::StatusDeclined,
        };
        self.language.get_text(text).into()
    }

    pub(super) fn compose_reply(mut self) -> Reply {
        let is_transferring = self.state.requests.first() == Some(&Request::Transfer);
        let is_referral = self.state.interruption == Some(Interruption::Emergency)
            && self.output.consent.is_none();
        let reply = if self.input.is_closing() {
            self.output.actions.extend(self.build_closing_report());
            // The lookup shows operators and the executor which policy the last words are about.
            if matches!(self.state.requests.first(), Some(Request::Policy(_))) {
                self.serve_requests();
            }
            self.drop_requests();
            self.send_final_answers(true);
            Reply::default()
        } else if is_referral && !is_transferring {
            // The caller's next turn gets the statements, as ones that went unheard.
            self.state.notices.append(&mut self.output.notices);
            let sentences = [Text::Referral, Text::ReferralPause];
            Reply::new(sentences.map(|text| self.language.get_text(text)).join(" "))
                .with_reprompt_delay(PAUSE_DURATION)
        } else {
            if is_referral {
                self.output.notices.insert(0, Notice::Text(Text::Referral));
            }
            self.compose_sentences()
        };
        self.attach_plan(reply)
    }

    fn compose_sentences(&mut self) -> Reply {
        let mut ending = self.serve_requests();
        let is_waiting = matches!(self.state.phase, Phase::Hold(_) | Phase::Result(_));
        let is_paused = self.state.interruption == Some(Interruption::Pause);
        if ending == Ending::Continue && !is_waiting {
            let is_idle = self.state.phase == Phase::Idle && self.state.requests.is_empty();
            if is_idle && !is_paused && self.state.partial_number.is_none() {
                self.record_progress();
            } else if !self.output.has_new_digits {
                self.count_question();
            }
            if self.end_stalled_call() {
                ending = self.serve_requests();
            }
        }
        self.send_final_answers(ending != Ending::Continue);
        let language = self.language;
        let mut sentences = Vec::from_iter(
            self.output
                .outcome_claim_index
                .and_then(|index| self.render_claim_name(Text::OutcomeClaimName, index)),
        );
        sentences.extend(
            self.output
                .notices
                .iter()
                .map(|notice| self.render_notice(*notice)),
        );
        let remark = self.output.remark.filter(|remark| match remark {
            Text::RequestDeferred | Text::LossDeferred => {
                matches!(self.state.phase, Phase::PolicyNumber | Phase::Loss)
                    && ending == Ending::Continue
            }
            Text::NextQuestion
            | Text::QuestionFirst
            | Text::DateHint
            | Text::AmountHint
            | Text::ChoiceHint => self.state.phase == Phase::Question && ending == Ending::Continue,
            Text::Thanks | Text::PolicyHint | Text::AnswerHint => {
                !is_waiting && ending == Ending::Continue
            }
            _ => true,
        });
        sentences.extend(remark.map(|text| language.get_text(text).into()));
        let has_failed_dictation = remark == Some(Text::InvalidPolicyNumber)
            || matches!(self.state.partial_number, Some((NumberKind::Policy, _)))
            || (self.state.phase == Phase::Confirmation(Confirmation::Claim)
                && self.state.dictations.is_read_back_corrected())
            || (self.state.phase == Phase::PolicyNumber && self.state.counts.failure > 0);
        if has_failed_dictation
            && ending == Ending::Continue
            && !is_paused
            && !matches!(remark, Some(Text::KeypadHint | Text::AnswerHint))
            && self.input.trigger() != Trigger::Keypad
        {
            sentences.push(language.get_text(Text::KeypadHint).into());
        }
        let (question, answer_kind) = match ending {
            Ending::Transfer => (language.get_text(Text::Transfer).into(), AnswerKind::Open),
            Ending::HangUp => (language.get_text(Text::Goodbye).into(), AnswerKind::Open),
            Ending::Continue => self.render_question(),
        };
        sentences.extend(
            (!matches!(self.output.consent, Some(ConsentPlan::Offer(..)))).then_some(question),
        );
        // The platform repeats an unheard outcome, and what precedes its own request.
        if self.output.consent.is_none() {
            let notices = self
                .output
                .notices
                .iter()
                .filter(|notice| !self.state.notices.contains(notice));
            self.state.notices.extend(Vec::from_iter(notices.copied()));
        }
        let mut reply = Reply::new(sentences.join(" ")).with_ending(ending);
        if let Some(transfer) = self
            .state
            .transfer
            .as_ref()
            .filter(|_| ending == Ending::Transfer)
        {
            reply = (transfer.desk.iter()).fold(
                reply.with_summary(self.render_summary(&transfer.reason)),
                Reply::transfer_to_desk,
            );
        }
        let reply = if is_paused {
            reply.with_reprompt_delay(PAUSE_DURATION)
        } else {
            reply
        };
        match answer_kind {
            // An incomplete number may be started again, so the missing digits alone do not end the turn.
            AnswerKind::Digits if self.state.phase == Phase::SecurityCode => {
                reply.expect_digits(CODE_DIGITS as u32)
            }
            AnswerKind::Digits => reply.expect_digits(POLICY_DIGITS as u32),
            AnswerKind::YesNo if remark == Some(Text::AnswerHint) => reply.expect_yes_no_or_key(),
            kind => reply.expect_answer(kind),
        }
    }

    /// Tells the desk why it gets the call, the loss, and the answers to the insurer's questions.
    fn render_summary(&self, reason: &str) -> String {
        let state = &*self.state;
        let loss = (state.get_claim()).map_or(&state.submitted_description, |known| {
            &known.claim.description
        });
        let answers = state
            .questionnaire
            .iter()
            .flat_map(|questionnaire| &questionnaire.answers);
        let mut parts = vec![reason.to_owned()];
        parts.extend((!loss.is_empty()).then(|| format!("Loss: {loss}")));
        parts.extend(answers.map(|(field, value)| format!("{field}: {value}")));
        parts.join(". ") + "."
    }

    fn render_question(&self) -> (String, AnswerKind) {
        let (state, language) = (&*self.state, self.language);
        let (text, answer_kind) = match (&state.phase, &state.partial_number) {
            (Phase::Result(_), _) if self.output.is_announced => return Default::default(),
            (Phase::Hold(confirmation), _) => (
                confirmation
                    .get_announcement()
                    .unwrap_or(Text::Acknowledgement),
                AnswerKind::Open,
            ),
            (Phase::Result(_), _) => (Text::Acknowledgement, AnswerKind::Open),
            _ if state.interruption == Some(Interruption::Pause) => (Text::Pause, AnswerKind::Open),
            (_, Some((NumberKind::Policy, digits))) => {
                return (
                    language.render_digits(Text::PartialPolicyQuestion, digits),
                    AnswerKind::Digits,
                );
            }
            (_, Some(_)) => (Text::PartialNumberQuestion, AnswerKind::Digits),
            (Phase::Confirmation(confirmation), _) => {
                let statement = self.render_statement(*confirmation).unwrap_or_default();
                return (self.render_confirmation(&statement), AnswerKind::YesNo);
            }
            (Phase::Question, _) => return self.render_prompt().unwrap_or_default(),
            (Phase::PolicyNumber, _) => (Text::PolicyQuestion, AnswerKind::Digits),
            (Phase::SecurityCode, _) => (Text::CodeQuestion, AnswerKind::Digits),
            (Phase::Loss, _) => (Text::LossQuestion, AnswerKind::Description),
            (Phase::Idle, _) if state.requests.is_empty() => (Text::IdleQuestion, AnswerKind::Open),
            (Phase::Idle, _) => (Text::RepeatQuestion, AnswerKind::Open),
        };
        (language.get_text(text).into(), answer_kind)
    }

    fn attach_plan(self, mut reply: Reply) -> Reply {
        let mut closing_actions = self.build_notes(NoteKind::Detail, &self.state.transcript);
        closing_actions.extend(self.build_closing_report());
        closing_actions.extend(self.build_field_update());
        if self.definition.languages.len() > 1 || !self.state.language.is_empty() {
            reply = reply.switch_language(self.language.get_tag());
        }
        let (state, output) = (self.state, self.output);
        reply = closing_actions
            .into_iter()
            .fold(reply.accept_last_words(), Reply::with_closing_action);
        reply = output.actions.into_iter().fold(reply, Reply::with_action);
        reply = (output.declined_claim_id.into_iter()).fold(reply, Reply::with_withdrawal);
        if matches!(state.phase, Phase::Hold(_)) && !self.input.is_closing() {
            reply = reply.hold_turn();
        }
        let objection = if state.may_object() {
            "possible"
        } else {
            NO_OBJECTION
        };
        reply = reply.with_label(OBJECTION_LABEL, objection);
        if state.has_policy() {
            reply = reply.with_label("policy", &state.policy_number);
        }
        // A label of one claim says that the call is about no other, so it is never a guess.
        let only_index = output
            .fresh_claim_indexes
            .first()
            .copied()
            .filter(|_| state.claims.len() == 1);
        if let Some(index) = output.label_claim_index.or(only_index) {
            reply = reply.with_label("claim", &state.claims[index].claim.claim_id);
        }
        match output.consent {
            Some(ConsentPlan::Offer(action, consent)) => reply.request_consent(action, consent),
            Some(ConsentPlan::Cancellation(action, consent)) => {
                reply.cancel_action(action, consent)
            }
            None => reply,
        }
    }
}
