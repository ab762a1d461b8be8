//! Closed questions, and the consequences that only their answers can have.
//!
//! A statement is rendered from the state on which a "yes" would act, and the caller must have heard
//! exactly that statement before she began to answer. Nothing here depends on the interpreter.

use kiln_agent::spoken::find_digit_runs;
use kiln_agent::{Action, Consent, HeardHistory, Template, Trigger};

use super::state::{Confirmation, KnownClaim, Notice, Payout, Phase, Request};
use super::{ConsentPlan, Step, build_action};
use crate::api::{NewClaim, NoteKind, Operation};
use crate::language::loss::quote_loss;
use crate::language::{Rule, Text, Utterance};

/// The digits that name a policy whose whole number the caller has confirmed.
const POLICY_ENDING_DIGITS: usize = 3;
/// Precedes a refused payout's note.
const DENIAL_MARKER: &str = "[the caller did not confirm this]";

/// How a turn answers the pending confirmation.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) enum Answer {
    Yes,
    No,
    /// She heard the statement, and the turn is not wholly a yes or a no.
    Unclear,
    /// She began before the statement had played, or the line lost part of the turn.
    Void,
}

impl Step<'_> {
    /// Returns `None` if the request that `confirmation` is about no longer comes first.
    pub(super) fn render_statement(&self, confirmation: Confirmation) -> Option<String> {
        let (state, language) = (&*self.state, self.language);
        let render_policy =
            |number: &str| match state.is_policy_confirmed && number == state.policy_number {
                true => language.render_digits(
                    Text::PolicyEnding,
                    &number[number.len().saturating_sub(POLICY_ENDING_DIGITS)..],
                ),
                false => language.spell_digits(number),
            };
        Some(match (confirmation, state.requests.first()?) {
            (Confirmation::Claim, Request::Claim(description)) => {
                let quotes =
                    Vec::from_iter(state.iter_policy_claims().map(|(_, known)| &*known.quote));
                let text = if quotes.is_empty() {
                    Text::ClaimStatement
                } else {
                    Text::SeparateClaimStatement
                };
                language.render_text(
                    text,
                    &[
                        (
                            "claims",
                            &quotes.join(language.get_text(Text::ListSeparator)),
                        ),
                        ("loss", &quote_loss(language, description)),
                        ("policy", &render_policy(&state.policy_number)),
                    ],
                )
            }
            (Confirmation::Payout(index), Request::Payout(_)) => {
                let KnownClaim { claim, quote, .. } = &state.claims[index];
                let account = match &claim.account_last_digits {
                    Some(digits) => language.render_digits(Text::AccountEnding, digits),
                    None => language.get_text(Text::UnknownAccount).into(),
                };
                language.render_text(
                    Text::PayoutStatement,
                    &[
                        ("loss", quote),
                        ("policy", &render_policy(&claim.policy_number)),
                        ("account", &account),
                    ],
                )
            }
            (Confirmation::Cancellation(index), Request::Cancellation(_)) => language.render_text(
                Text::CancellationStatement,
                &[("loss", &state.claims[index].quote)],
            ),
            (Confirmation::Contact, Request::Contact(digits)) => {
                language.render_digits(Text::ContactStatement, digits)
            }
            _ => return None,
        })
    }

    /// After a gap during the reply, the platform reports no position for the start of the turn. Her
    /// speech stops a reply, so it is enough that the question played to its end. If the gap hid
    /// words from her, she asks for them; on a weak line, half of all statements have one.
    pub(super) fn is_question_heard(&self, statement: &str, question: &str) -> bool {
        self.input.has_heard_before_turn(statement)
            || self.input.heard.last().is_some_and(|reply| {
                reply.has_gap()
                    && reply.text.ends_with(question)
                    && reply.heard_word_count as usize == reply.text.split_whitespace().count()
            })
    }

    fn get_answer_rules(&self, confirmation: Confirmation) -> (Rule, Rule) {
        match confirmation {
            Confirmation::Claim if self.state.has_policy_claim() => {
                (Rule::SeparateClaimYes, Rule::SeparateClaimNo)
            }
            Confirmation::Claim => (Rule::ClaimYes, Rule::PlainNo),
            Confirmation::Payout(_) => (Rule::PayoutYes, Rule::PlainNo),
            Confirmation::Cancellation(_) => (Rule::CancellationYes, Rule::CancellationNo),
            Confirmation::Contact => (Rule::ContactYes, Rule::PlainNo),
        }
    }

    /// Acts on a held yes if the caller has let its announcement end, or has hung up after courtesies at most.
    /// The platform joins any earlier words to the yes. If it could not, the question is open again.
    pub(super) fn finish_hold(&mut self) {
        let (Phase::Hold(confirmation), input) = (self.state.phase.clone(), self.input) else {
            return;
        };
        let is_final = match input.is_closing() {
            true => {
                let (yes_rule, _) = self.get_answer_rules(confirmation);
                let text = format!(
                    "{} {}",
                    self.language.get_text(Text::YesWord),
                    input.transcript
                );
                Utterance::parse(self.language, &text).matches(yes_rule)
            }
            false => (confirmation.get_announcement())
                .is_some_and(|text| input.has_heard(self.language.get_text(text))),
        };
        if is_final && self.render_statement(confirmation).is_some() {
            self.state.phase = Phase::Idle;
            self.output.is_announced = input.trigger() == Trigger::ActionResult;
            self.apply_yes(confirmation);
        } else if input.trigger() != Trigger::ActionResult {
            self.state.phase = Phase::Confirmation(confirmation);
        }
    }

    pub(super) fn find_answer(&self, confirmation: Confirmation, utterance: &Utterance) -> Answer {
        let rules = self.get_answer_rules(confirmation);
        self.judge_answer(self.render_statement(confirmation), rules, utterance)
    }

    /// Appends the closed question to `statement`.
    pub(super) fn render_confirmation(&self, statement: &str) -> String {
        let question = self.language.get_text(Text::ConfirmationQuestion);
        format!("{statement} {question}")
    }

    /// Judges the turn as the answer to the confirmation of `statement`.
    pub(super) fn judge_answer(
        &self,
        statement: Option<String>,
        (yes_rule, no_rule): (Rule, Rule),
        utterance: &Utterance,
    ) -> Answer {
        let (input, is_key) = (self.input, self.input.trigger() == Trigger::Keypad);
        let is_heard = !input.has_gap
            && statement.as_ref().is_some_and(|statement| {
                self.is_question_heard(statement, &self.render_confirmation(statement))
            });
        // "Yes, two eight four" repeats the digits that end the statement.
        let is_yes_with_digits = || {
            let [run] = &utterance.find_values(find_digit_runs)[..] else {
                return false;
            };
            let rest = [0..run.range.start, run.range.end..utterance.words.len()]
                .map(|range| utterance.get_text(range));
            let digits = format!("{}.", self.language.spell_digits(&run.value));
            run.value.len() >= POLICY_ENDING_DIGITS
                && statement
                    .as_ref()
                    .is_some_and(|statement| statement.ends_with(&digits))
                && Utterance::parse(self.language, &rest.join(" ")).matches(yes_rule)
        };
        match input.transcript.trim_end_matches([' ', '#']) {
            _ if !is_heard => Answer::Void,
            "1" if is_key => Answer::Yes,
            "2" if is_key => Answer::No,
            _ if input.is_question() => Answer::Unclear,
            _ if utterance.matches(no_rule) => Answer::No,
            _ if utterance.matches(yes_rule) || is_yes_with_digits() => Answer::Yes,
            _ => Answer::Unclear,
        }
    }

    pub(super) fn apply_yes(&mut self, confirmation: Confirmation) {
        self.record_progress();
        match (confirmation, self.state.requests.remove(0)) {
            (Confirmation::Claim, Request::Claim(description)) => self.open_claim(description),
            (Confirmation::Payout(index), _) => {
                let state = &mut *self.state;
                state.is_policy_confirmed |=
                    state.claims[index].claim.policy_number == state.policy_number;
                self.offer_payout(index);
            }
            (Confirmation::Cancellation(index), Request::Cancellation(answered)) => {
                self.state
                    .add_request(Request::Cancellation([answered, vec![index]].concat()));
                let plan = self.start_payout_action(index, Payout::Refused);
                self.output.consent =
                    plan.map(|(action, consent)| ConsentPlan::Cancellation(action, consent));
            }
            (_, Request::Contact(digits)) => {
                self.send_note(NoteKind::ContactNumber, &digits);
                self.add_notice(Notice::Text(Text::ContactChanged));
            }
            _ => unreachable!("a statement is rendered only for a matching request"),
        }
    }

    pub(super) fn apply_no(&mut self, confirmation: Confirmation) {
        let statement = self.render_statement(confirmation).unwrap_or_default();
        match (confirmation, self.state.requests.remove(0)) {
            (Confirmation::Claim, Request::Claim(description)) if self.state.has_policy_claim() => {
                // The interpreter then knows these words as part of the claim.
                let quote = quote_loss(self.language, &description);
                if let Some(index) = self.state.claim_index {
                    self.state.claims[index].extend_description(&quote);
                }
                self.output.remark = Some(Text::DetailNoted);
            }
            (Confirmation::Claim, Request::Claim(description)) => {
                self.add_notice(Notice::Text(Text::ClaimNotOpened));
                if self.state.iter_losses().next().is_none() {
                    self.state.add_request(Request::Loss(description));
                    self.output.remark = Some(Text::PolicyHint);
                }
            }
            (Confirmation::Payout(index), Request::Payout(mut declined)) => {
                declined.push(index);
                self.decline_offer();
                if self
                    .state
                    .find_claim_index(&declined, KnownClaim::is_payable)
                    .is_some()
                {
                    self.state.add_request(Request::Payout(declined));
                } else {
                    self.output.remark = Some(Text::NeedsPerson);
                    self.hand_over(NoteKind::Request, format!("{DENIAL_MARKER} {statement}"));
                }
            }
            (Confirmation::Cancellation(index), Request::Cancellation(answered)) => {
                self.state
                    .add_request(Request::Cancellation([answered, vec![index]].concat()));
                self.add_notice(Notice::Text(Text::PayoutNotCancelled));
            }
            _ => self.add_notice(Notice::Text(Text::ContactUnchanged)),
        }
    }

    fn open_claim(&mut self, description: String) {
        let state = &mut *self.state;
        state.is_policy_confirmed = true;
        state.dictations = Default::default();
        let new_claim = NewClaim {
            policy_number: state.policy_number.clone(),
            caller_number: self.input.caller_number.clone(),
            description,
            distinct_from: Vec::from_iter(
                state
                    .iter_policy_claims()
                    .map(|(_, known)| known.claim.claim_id.clone()),
            ),
        };
        self.start_action(Operation::OpenClaim, &new_claim);
        self.state.submitted_description = new_claim.description;
    }

    /// Asks for consent to the offer of a claim whose facts the caller has just confirmed.
    pub(super) fn offer_payout(&mut self, index: usize) {
        // A lookup may have found it paid since the question.
        if !self.state.claims[index].is_payable() {
            return self.add_notice(Notice::Status(index));
        }
        let plan = self.start_payout_action(index, Payout::Unconfirmed);
        self.output.consent = plan.map(|(action, consent)| ConsentPlan::Offer(action, consent));
    }

    /// Builds the action that pays a claim's offer, and the sentences that the platform says for it.
    ///
    /// The business key is the claim, so a revised offer cannot pay it again.
    fn start_payout_action(&mut self, index: usize, payout: Payout) -> Option<(Action, Consent)> {
        let KnownClaim { claim, .. } = &self.state.claims[index];
        let offer = claim.offer.as_ref()?;
        let action = build_action(Operation::PayOffer, offer)
            .with_business_key(&claim.claim_id)
            .with_idempotency_key(&offer.offer_id);
        let mut consent = (self.language.build_consent(claim.get_currency()))
            .with_notification(build_action(Operation::NotifyCaller, offer));
        if claim.is_existing {
            let text = self.language.get_text(Text::EarlierOfferCancelled);
            consent = consent.with_template(Template::Cancelled, text);
        }
        let known = &mut self.state.claims[index];
        (known.payout, known.open_action_count) =
            (payout, known.open_action_count.saturating_add(1));
        self.output.label_claim_index = Some(index);
        self.wait_for_result(Operation::PayOffer);
        Some((action, consent))
    }
}
