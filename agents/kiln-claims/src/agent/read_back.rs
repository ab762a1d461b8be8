//! The caller's acceptance of a spoken policy number.
//!
//! A misheard number may be another real policy. So no claim opens until the whole read-back has
//! played and the very next turn accepts it. Any other turn gets the read-back again.

use kiln_agent::spoken::find_digit_runs;
use kiln_agent::{HeardHistory, StepInput};
use serde::{Deserialize, Serialize};

use super::Step;
use super::details::{has_content, redact_text};
use super::doubts::Doubt;
use super::payout::has_payout;
use super::state::{Notice, Payout, Phase, push_unique};
use super::turn::TOPIC_RULES;
use crate::api::NoteKind;
use crate::language::explanation::has_read_back_comment;
use crate::language::loss::is_loss;
use crate::language::number::find_dictation;
use crate::language::{Rule, Utterance};

const MIN_CORRECTION_DIGITS: usize = 3;
/// Remarks about the conversation, which may have an objection beside them.
const ASIDE_RULES: [Rule; 7] = [
    Rule::SmallTalk,
    Rule::Wait,
    Rule::Repeat,
    Rule::ClaimRequest,
    Rule::RecordingQuestion,
    Rule::IdentityQuestion,
    Rule::Affirmation,
];
/// Turns about something other than the policy number.
const OTHER_SUBJECT_RULES: [Rule; 5] = [
    Rule::ContactContext,
    Rule::Disclaimer,
    Rule::ClaimWithdrawal,
    Rule::PossibleLoss,
    Rule::Preamble,
];

/// The caller's response to the read-back of the policy number.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ReadBack {
    /// Also the state of a typed number.
    #[default]
    Accepted,
    Pending,
    /// The last turn answered the whole read-back by asking for time.
    Checking,
    /// A turn may have been a correction, so only an explicit agreement accepts the number.
    Doubted,
}

fn may_have_corrected_digits(utterance: &Utterance) -> bool {
    let runs = find_digit_runs(&utterance.words);
    runs.iter().map(|run| run.value.len()).sum::<usize>() >= MIN_CORRECTION_DIGITS
}

/// Returns false if `utterance` may be an objection in unknown words.
fn is_neutral(utterance: &Utterance) -> bool {
    utterance.matches_any(&OTHER_SUBJECT_RULES)
        || (utterance.matches_any(&ASIDE_RULES) && !has_content(utterance))
}

/// After "Are you still there?", a "yes" answers that, and a correction may have been taken for noise.
pub(super) fn follows_fixed_prompt(input: &StepInput) -> bool {
    (input.heard.last()).is_some_and(|reply| reply.is_fixed_prompt())
}

impl Step<'_> {
    /// Confirms the policy if `utterance` agrees with its read-back or goes on to the claim. Returns
    /// whether it does.
    pub(super) fn accept_read_back(&mut self, utterance: &Utterance) -> bool {
        let (input, previous) = (self.input, self.state.read_back);
        if previous == ReadBack::Accepted || self.state.phase == Phase::AwaitingPolicy {
            return false;
        }
        let sentence = Notice::PolicyVerified.build_sentence(self.state);
        let has_heard_number = previous == ReadBack::Checking
            || sentence.is_some_and(|sentence| input.has_heard(&sentence));
        let answers_read_back = has_heard_number && !follows_fixed_prompt(input);
        // A goodbye beside the "yes" must not drop a claim or a refusal that awaits it.
        let is_agreement = utterance.matches(Rule::PolicyAgreement)
            || (utterance.matches(Rule::LeadingYes)
                && utterance.matches(Rule::Goodbye)
                && utterance.matches(Rule::PayoutAgreement));
        let has_business = (self.may_mean_earlier_payout()
            && utterance.matches(Rule::ExplicitRefusal))
            || is_loss(utterance)
            || TOPIC_RULES.iter().any(|(rule, _)| utterance.matches(*rule));
        let is_damaged = input.has_gap || utterance.has_unknown_word();
        let may_be_correction = (is_damaged && !has_business)
            || (input.has_gap && !input.is_gap_short())
            || (utterance.matches(Rule::ReadBackObjection) && !is_agreement)
            || (!has_business && !is_neutral(utterance) && !is_agreement)
            || (may_have_corrected_digits(utterance)
                && !utterance.matches_any(&[Rule::ContactContext, Rule::Preamble]));
        let has_subject =
            has_business || utterance.matches_any(&[Rule::ClaimRequest, Rule::Preamble]);
        let has_comment = !is_agreement
            && (utterance.matches(Rule::PolicyMention) || has_read_back_comment(utterance));
        self.state.read_back = if may_be_correction {
            ReadBack::Doubted
        } else if answers_read_back
            && (is_agreement
                || (utterance.matches(Rule::LeadingYes) && has_subject && !has_comment))
        {
            ReadBack::Accepted
        } else if previous == ReadBack::Doubted {
            previous
        } else if answers_read_back && has_business {
            if has_comment {
                push_unique(&mut self.state.doubts, Doubt::Policy);
            }
            ReadBack::Accepted
        } else if answers_read_back && utterance.matches(Rule::Wait) {
            ReadBack::Checking
        } else {
            ReadBack::Pending
        };
        self.state.read_back == ReadBack::Accepted
    }

    /// Reads the number back before a further claim opens on it, if the caller may mean another policy.
    pub(super) fn check_policy_of_next_claim(&mut self) {
        let state = &mut *self.state;
        if state.is_between_claims() && state.doubts.contains(&Doubt::Policy) {
            state.doubts.retain(|doubt| *doubt != Doubt::Policy);
            state.read_back = ReadBack::Doubted;
        }
    }

    /// Returns whether the caller answers the read-back with another number that was not recognized.
    pub(super) fn is_unclear_policy_correction(&self, utterance: &Utterance) -> bool {
        let has_digits = may_have_corrected_digits(utterance);
        let names_number = utterance
            .words
            .windows(2)
            .any(|pair| pair == ["policy", "number"]);
        self.state.is_policy_unused()
            && (names_number || (has_digits && utterance.matches(Rule::CorrectionMarker)))
            && !is_loss(utterance)
    }

    /// Returns whether `utterance` says that the policy is the wrong one.
    pub(super) fn is_policy_rejection(&self, utterance: &Utterance) -> bool {
        let is_refused_read_back = self.state.is_policy_unused()
            && utterance.matches(Rule::LeadingNo)
            && utterance.matches(Rule::PolicyDoubt)
            || (self.state.is_between_claims()
                && self.state.needs_read_back()
                && self.state.stated_notices.contains(&Notice::PolicyVerified)
                && utterance.matches_any(&[Rule::LeadingNo, Rule::Correction]));
        self.state.phase != Phase::AwaitingPolicy
            && (is_refused_read_back
                || utterance.matches(Rule::PolicyRejection)
                || (self.state.is_between_claims() && utterance.matches(Rule::OtherPolicy)))
    }

    /// Drops the policy, and applies the number and the loss that `utterance` may also have.
    pub(super) fn apply_policy_rejection(&mut self, utterance: &Utterance) {
        if !self.reject_policy(utterance) {
            return;
        }
        self.remark = "I am sorry about that, let us try once more.".into();
        match find_dictation(utterance, "", &self.state.last_number) {
            Some(number) => self.apply_turn_with_number(utterance, &number),
            None if is_loss(utterance) => self.apply_loss(utterance),
            None => self.is_text_stored = true,
        }
    }

    /// Drops the policy and its claims, which a note disowns. Returns false, and hands the call over,
    /// if one of them has a payout, or the caller may mean only one of several.
    pub(super) fn reject_policy(&mut self, utterance: &Utterance) -> bool {
        // The words are about the new loss, so the earlier claims stand.
        if self.state.is_between_claims() {
            self.state.phase = Phase::AwaitingPolicy;
            return true;
        }
        if self
            .state
            .iter_policy_claims()
            .any(|(claim, payout)| has_payout(claim, payout))
            || self.state.iter_policy_claims().count() > 1
        {
            self.hand_over(NoteKind::Request, utterance);
            self.cancel_unsent_payouts();
            self.state.is_payout_blocked = true;
            return false;
        }
        if !self.state.is_policy_unused() {
            let text = format!(
                "[the caller says that this is the wrong policy] {}",
                redact_text(utterance)
            );
            self.actions
                .extend(self.build_notes(NoteKind::Request, &text));
        }
        self.drop_claims();
        // The details wait for the right policy.
        self.state.read_back = ReadBack::Doubted;
        true
    }

    /// Leaves the policy, and forgets its claims unless they have a payout.
    fn drop_claims(&mut self) {
        let state = &mut *self.state;
        if let Some(claim) = state.get_claim() {
            self.withdrawn_claim_id =
                (state.payout == Payout::Offered).then(|| claim.claim_id.clone());
            state.description.clear();
        }
        state.suspend_claim(Phase::AwaitingPolicy);
        (state.other_claims).retain(|(claim, payout)| {
            claim.policy_number != state.policy_number || has_payout(claim, *payout)
        });
        (state.claim_ids).retain(|id| {
            state
                .other_claims
                .iter()
                .any(|(claim, _)| claim.claim_id == *id)
        });
        state.has_several_losses = !state.other_claims.is_empty();
        state.confirmation = None;
        state.proposed_cancellations.clear();
        if state.other_claims.is_empty() {
            state.doubts.retain(|doubt| *doubt != Doubt::Policy);
        }
    }

    pub(super) fn discard_policy(&mut self) {
        self.state.phase = Phase::AwaitingPolicy;
        self.reject_turn("I am sorry, I did not get exactly ten digits.");
    }
}
