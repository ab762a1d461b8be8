//! Decides what a dictated number is, and looks up a policy number.

use std::ops::{Range, RangeInclusive};

use kiln_agent::Trigger;
use kiln_agent::spoken::{Match, find_digit_runs, spell_digits};

use super::details::{has_content, redact_text};
use super::doubts::Doubt;
use super::limits::has_line_fault;
use super::read_back::ReadBack;
use super::state::{Confirmation, Notice, Payout, Phase};
use super::{Step, build_action};
use crate::api::{NoteKind, Operation, PolicyQuery};
use crate::language::loss::is_loss;
use crate::language::number::{
    MIN_DICTATED_DIGITS, POLICY_DIGITS, find_dictation, find_policy_digits,
};
use crate::language::{Rule, Utterance};

/// From a national number without its zero to one with an international prefix.
const PHONE_DIGITS: RangeInclusive<usize> = 10..=14;
pub(super) const CARD_DIGITS: RangeInclusive<usize> = 15..=19;
const MAX_MISHEARD_DIGITS: usize = 3;
const OTHER_NUMBER_RULES: [Rule; 3] = [
    Rule::ContactContext,
    Rule::ReferenceContext,
    Rule::AccountContext,
];

/// Returns whether two numbers of one length differ in few enough digits for one to be a mishearing.
fn are_nearly_equal(left: &str, right: &str) -> bool {
    std::iter::zip(left.bytes(), right.bytes())
        .filter(|(left, right)| left != right)
        .count()
        <= MAX_MISHEARD_DIGITS
}

/// Returns whether `number` is a phone number that may not be the caller's current one.
fn is_foreign_phone_number(utterance: &Utterance, number: &Match<String>) -> bool {
    const MAX_PREFIX_WORDS: usize = 12;
    let Range { start, end } = number.range;
    // The rest of an incomplete number may follow in the next turn.
    PHONE_DIGITS.contains(&number.value.len())
        && utterance.matches(Rule::ContactContext)
        && (utterance.matches_in(
            Rule::ForeignNumberPrefix,
            start.saturating_sub(MAX_PREFIX_WORDS)..start,
        ) || utterance.matches_in(Rule::ForeignNumberSuffix, end..utterance.words.len()))
}

impl Step<'_> {
    /// Applies `number`, and then the words before and after it.
    pub(super) fn apply_turn_with_number(&mut self, utterance: &Utterance, number: &Match<String>) {
        let mut confirmation = self.state.confirmation.take();
        let is_detail = self.is_detail_number(utterance, number);
        if is_detail && utterance.matches(Rule::PolicyContext) {
            self.add_doubt(Doubt::Policy);
        }
        if !is_detail {
            self.apply_number(utterance, number);
        } else if !is_loss(utterance)
            && self.state.get_claim().is_some()
            && !utterance.matches(Rule::Question)
        {
            self.note_detail(utterance);
        } else {
            self.append_detail(&redact_text(utterance));
            self.is_text_stored = true;
        }
        // Before a policy number, a "yes" or a "no" is about that.
        confirmation.take_if(|_| self.state.last_number == self.state.policy_number);
        let unassigned_loss = (confirmation == Some(Confirmation::SeparateLoss))
            .then(|| self.state.description.clone());
        let is_turn_stored = self.is_text_stored;
        for range in [
            0..number.range.start,
            number.range.end..utterance.words.len(),
        ] {
            let text = utterance.get_text(range);
            let part = Utterance::parse(&text);
            self.is_text_stored = is_turn_stored;
            let confirmation = confirmation.take();
            if !self.is_handover
                && !confirmation.is_some_and(|confirmation| self.apply_answer(&confirmation, &part))
            {
                self.apply_business(&part);
            }
            self.keep_unused_words(&part);
        }
        if let Some(description) = unassigned_loss.filter(|text| *text == self.state.description) {
            self.repeat_separate_loss_question(description);
        }
        self.is_text_stored = true;
    }

    /// Returns whether `number` is a reference, or another party's policy or phone, which only a note needs.
    fn is_detail_number(&self, utterance: &Utterance, number: &Match<String>) -> bool {
        let has_claim = matches!(self.state.phase, Phase::OpeningClaim | Phase::ClaimOpen(_));
        match utterance.matches(Rule::PolicyContext) {
            true if number.value == self.state.policy_number
                || utterance.matches_in(Rule::OwnPolicyContext, 0..number.range.start) =>
            {
                false
            }
            true => {
                has_claim
                    || (self.state.has_policy()
                        && is_loss(utterance)
                        && utterance.matches_in(Rule::OtherPartyContext, 0..number.range.start))
            }
            false if self.state.has_policy() && is_foreign_phone_number(utterance, number) => true,
            false
                if has_claim
                    && number.range.start == 0
                    && self.follows_foreign_prefix(utterance) =>
            {
                true
            }
            false => {
                self.state.has_policy()
                    && utterance.matches_in(Rule::ReferenceContext, 0..number.range.start)
                    && !utterance.matches(Rule::ContactContext)
                    && (has_claim || is_loss(utterance))
            }
        }
    }

    /// Returns whether the last detail introduces `utterance` as another party's phone number.
    fn follows_foreign_prefix(&self, utterance: &Utterance) -> bool {
        let details = Utterance::parse(&self.state.unsent_details);
        let word_count = details.words.len();
        let text = format!(
            "{} {}",
            details.get_text(word_count.saturating_sub(6)..word_count),
            utterance.words.join(" ")
        );
        let sentence = Utterance::parse(&text);
        self.state.unsent_details.ends_with(" is")
            && find_dictation(&sentence, "", "")
                .is_some_and(|number| is_foreign_phone_number(&sentence, &number))
    }

    /// Keeps an incomplete number as a detail if `utterance` does not continue it. It may be an amount or a reference.
    pub(super) fn keep_abandoned_digits(&mut self, utterance: &Utterance) {
        let partial_digits = &self.state.partial_digits;
        if partial_digits.is_empty() || find_dictation(utterance, partial_digits, "").is_some() {
            return;
        }
        // It may also be the start of a corrected policy number.
        self.state.has_unfamiliar_words |= self.state.has_policy();
        let digits = self.state.get_notable_digits().to_owned();
        if !self.state.unsent_details.ends_with(&digits) {
            self.append_detail(&digits);
        }
    }

    fn apply_number(&mut self, utterance: &Utterance, number: &Match<String>) {
        // A pause before the last group makes ten digits of a longer phone number look complete.
        let extended = format!("{}{}", self.state.last_number, number.value);
        if self.state.last_number.len() >= *PHONE_DIGITS.start()
            && self.state.last_number != self.state.policy_number
            && self.state.partial_digits.is_empty()
            && [("0", 11), ("44", 12)]
                .iter()
                .any(|(prefix, length)| extended.starts_with(prefix) && extended.len() == *length)
        {
            return self.note_phone_number(&extended);
        }
        let is_continuation = !std::mem::take(&mut self.state.partial_digits).is_empty();
        let (digits, policy_digits) =
            (number.value.as_str(), find_policy_digits(utterance, number));
        let names_policy = utterance.matches(Rule::PolicyContext);
        let corrects_phone = self.state.has_policy()
            && self.state.last_number != self.state.policy_number
            && digits != self.state.policy_number
            && digits.len() == self.state.last_number.len()
            && are_nearly_equal(digits, &self.state.last_number);
        let names_phone =
            corrects_phone || utterance.matches_in(Rule::ContactContext, 0..number.range.start);
        let names_reference = utterance.matches(Rule::ReferenceContext);
        let is_bare = utterance.matches_in(Rule::DictationPadding, 0..number.range.start);
        let is_whole = policy_digits.len() == POLICY_DIGITS;
        let state = &*self.state;
        let has_marker = utterance.matches_in(Rule::CorrectionMarker, 0..number.range.start);
        let names_other_number = utterance.matches_any(&OTHER_NUMBER_RULES);
        // Unless the caller names it, a number after the policy's may correct that.
        let may_be_policy = !names_other_number
            && state.last_number == state.policy_number
            && !digits.starts_with('0');
        let is_unexplained = !has_content(&Utterance::parse(
            &utterance.get_text(0..number.range.start),
        ));
        let is_similar = are_nearly_equal(policy_digits, &state.policy_number);
        // A correction disowns the policy's claims, so it needs more evidence once there is one.
        let is_correction = is_whole
            && policy_digits != state.policy_number
            && (names_policy || !names_other_number)
            && !utterance.matches_any(&[Rule::SeparateLoss, Rule::OtherPolicy])
            && match state.phase {
                _ if state.is_policy_unused() => {
                    is_similar || (has_marker && may_be_policy && is_unexplained)
                }
                Phase::OpeningClaim | Phase::ClaimOpen(_) if names_policy => {
                    is_bare && (is_similar || has_marker)
                }
                Phase::OpeningClaim | Phase::ClaimOpen(_) => is_similar,
                _ => false,
            };
        let is_policy = is_correction
            || (is_whole && policy_digits == state.policy_number && !names_phone)
            || match state.phase {
                Phase::AwaitingPolicy => names_policy || !names_phone,
                Phase::VerifyingPolicy | Phase::AwaitingDescription => {
                    names_policy || (is_bare && !names_phone)
                }
                Phase::OpeningClaim | Phase::ClaimOpen(_) => names_policy,
            };
        if !is_policy
            && may_be_policy
            && (is_whole || (has_marker && is_unexplained))
            && !is_continuation
            && !state.is_policy_unused()
        {
            self.add_doubt(Doubt::Policy);
        }
        if is_policy && is_whole {
            if !is_correction || self.reject_policy(utterance) {
                self.apply_policy_number(utterance, policy_digits);
            }
            return;
        } else if !corrects_phone && self.repair_dictation(utterance) {
            return;
        }
        if !is_policy
            && !names_reference
            && (utterance.matches(Rule::AccountContext) || CARD_DIGITS.contains(&digits.len()))
            && !names_phone
        {
            self.hand_over(NoteKind::BankDetails, utterance);
        } else if !is_policy
            && !names_phone
            && !names_reference
            && self.is_unclear_policy_correction(utterance)
        {
            self.discard_policy();
        } else if !is_policy && !names_phone && !is_bare {
            self.apply_detail(utterance);
            self.keep_unused_words(utterance);
            self.is_text_stored = true;
        } else if self.state.payout == Payout::Offered
            && !is_continuation
            && (digits.len() == 1
                || (digits.len() < POLICY_DIGITS
                    && !names_phone
                    && utterance.matches(Rule::LeadingYes)))
        {
            self.remark = "I need a clear yes or no.".into();
        } else if digits.len() < POLICY_DIGITS && !digits.is_empty() {
            if is_policy && self.is_unclear_policy_correction(utterance) {
                self.state.phase = Phase::AwaitingPolicy;
            }
            self.state.partial_digits = digits.into();
        } else if is_policy && self.is_unclear_policy_correction(utterance) {
            self.discard_policy();
        } else if is_policy {
            self.reject_turn("I am sorry, I did not get exactly ten digits.");
        } else if !PHONE_DIGITS.contains(&digits.len()) {
            self.reject_turn("I am sorry, I did not get a whole phone number.");
        } else {
            self.note_phone_number(digits);
        }
    }

    fn note_phone_number(&mut self, digits: &str) {
        if self.add_note(NoteKind::ContactNumber, &Utterance::parse(digits)) {
            self.remark = format!(
                "Thank you, I am noting the number ending {}.",
                spell_digits(&digits[digits.len() - 3..])
            );
            self.state.last_number = digits.into();
        } else {
            self.remark = "Please give me that number again once I have found your policy.".into();
        }
    }

    /// Applies a turn that may be a misheard dictation of the policy number: it has the wrong number of
    /// digits, or other words among them. Returns whether that and the earlier dictations give a number.
    pub(super) fn repair_dictation(&mut self, utterance: &Utterance) -> bool {
        let state = &mut *self.state;
        if state.phase != Phase::AwaitingPolicy && state.read_back == ReadBack::Accepted {
            return false;
        }
        let runs = find_digit_runs(&utterance.words).into_iter();
        let digits = String::from_iter(runs.map(|run| run.value));
        if !(MIN_DICTATED_DIGITS..*CARD_DIGITS.start()).contains(&digits.len())
            || OTHER_NUMBER_RULES
                .into_iter()
                .any(|rule| utterance.matches(rule))
            || is_loss(utterance)
        {
            return false;
        }
        let Some(number) = state
            .dictations
            .add_dictation(&digits, Some(&state.policy_number))
        else {
            return false;
        };
        state.partial_digits.clear();
        state.confirmation = None;
        self.look_up_policy(&number);
        self.state.read_back = ReadBack::Doubted;
        true
    }

    pub(super) fn apply_policy_number(&mut self, utterance: &Utterance, heard: &str) {
        let state = &mut *self.state;
        let is_typed = self.input.trigger() == Trigger::Keypad
            && self.input.transcript.replace(' ', "").contains(heard);
        if is_typed {
            state.dictations = Default::default();
        }
        let is_correction =
            heard != state.policy_number || utterance.matches(Rule::CorrectionMarker);
        let rejected = is_correction.then_some(state.policy_number.as_str());
        let number = state
            .dictations
            .add_dictation(heard, rejected)
            .unwrap_or(heard.into());
        let is_new = self.look_up_policy(&number);
        // A gap may have joined parts of two numbers. The platform flags no gap among ten keys.
        if is_typed && !has_line_fault(self.input) {
            self.state.read_back = ReadBack::Accepted;
        } else if number != heard || (is_new && self.input.has_gap) {
            self.state.read_back = ReadBack::Doubted;
        } else if is_new {
            self.state.read_back = ReadBack::Pending;
        }
    }

    /// Returns false, without a lookup, if `number` is already the call's policy.
    fn look_up_policy(&mut self, number: &str) -> bool {
        self.state.last_number = number.into();
        if number == self.state.policy_number && self.state.phase != Phase::AwaitingPolicy {
            if self.state.get_claim().is_some() {
                self.remark = "Thank you, that is the policy that I already have.".into();
            }
            self.add_notice(Notice::PolicyVerified);
            return false;
        }
        self.send_details();
        let query = PolicyQuery {
            policy_number: number.into(),
            caller_number: self.input.caller_number.clone(),
        };
        self.actions
            .push(build_action(Operation::LookUpPolicy, &query));
        if self.state.get_claim().is_some() {
            self.state.description.clear();
        }
        self.state.suspend_claim(Phase::VerifyingPolicy);
        self.state.policy_number = number.into();
        true
    }
}
