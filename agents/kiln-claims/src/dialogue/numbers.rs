//! Decides what a dictated number is. The caller confirms it before anything depends on it.

use std::ops::RangeInclusive;

use kiln_agent::Trigger;
use kiln_agent::spoken::{Match, find_digit_runs};

use super::Step;
use super::state::{Confirmation, NumberKind, Phase, Request};
use crate::api::{Operation, PolicyQuery};
use crate::language::number::{
    MIN_DICTATED_DIGITS, POLICY_DIGITS, find_dictation, find_policy_digits,
};
use crate::language::{Rule, Text, Utterance};

pub(super) const CODE_DIGITS: usize = 6;
/// From a national number without its zero to one with an international prefix.
const PHONE_DIGITS: RangeInclusive<usize> = 10..=14;
const MAX_MISHEARD_DIGITS: usize = 3;
/// The words before a number that may say what it is.
const MAX_CONTEXT_WORDS: usize = 8;
/// Among contexts that end at the same word, the later entry wins.
const CONTEXT_RULES: [Rule; 4] = [
    Rule::ContactContext,
    Rule::PolicyContext,
    Rule::ReferenceContext,
    Rule::CardContext,
];

/// Returns the rule that introduces the number at the word `index`.
pub(super) fn find_number_context(utterance: &Utterance, index: usize) -> Option<Rule> {
    let ends = index.saturating_sub(MAX_CONTEXT_WORDS)..=index;
    (CONTEXT_RULES.into_iter())
        .flat_map(|rule| {
            utterance
                .iter_matches(rule)
                .map(move |range| (range.end, rule))
        })
        .filter(|(end, _)| ends.contains(end))
        .max_by_key(|(end, _)| *end)
        .map(|(_, rule)| rule)
}

/// Returns whether `digits` has the prefix and the length of a whole British phone number.
pub(super) fn is_phone_number(digits: &str) -> bool {
    (digits.starts_with('0') && digits.len() == 11)
        || (digits.starts_with("44") && digits.len() == 12)
}

impl Step<'_> {
    /// Returns whether `utterance` dictates all or part of a number that the agent takes.
    pub(super) fn apply_number(&mut self, utterance: &Utterance) -> bool {
        let partial_number = self.state.partial_number.take();
        let runs = utterance.find_values(find_digit_runs);
        if runs.is_empty() {
            self.state.partial_number =
                partial_number.filter(|_| self.state.interruption.is_some());
            return false;
        }
        let all_digits = String::from_iter(runs.iter().map(|run| &*run.value));
        // They may correct the policy number, so the next confirmation reads all of it.
        self.state.is_policy_confirmed = false;
        let (partial_kind, partial_digits) = partial_number.unzip();
        let partial_digits = partial_digits.unwrap_or_default();
        let contact = match (&self.state.phase, self.state.requests.first()) {
            (Phase::Confirmation(Confirmation::Contact), Some(Request::Contact(digits))) => {
                Some(digits.clone())
            }
            _ => None,
        };
        // A pause before the last group makes ten digits of a longer phone number look complete.
        if let Some(digits) = contact
            .as_ref()
            .map(|digits| format!("{digits}{all_digits}"))
            .filter(|digits| is_phone_number(digits))
        {
            self.state.add_request(Request::Contact(digits));
            return true;
        }
        let last_number = contact.as_ref().unwrap_or(&self.state.policy_number);
        let Some(number) = find_dictation(utterance, &partial_digits, last_number) else {
            return self.state.phase == Phase::PolicyNumber && self.repair_dictation(&all_digits);
        };
        let expected_kind = partial_kind.or(contact.map(|_| NumberKind::Contact));
        let Some(kind) = self.classify_number(utterance, &number, expected_kind) else {
            return false;
        };
        let (digits, min_length) = match kind {
            NumberKind::Policy => (find_policy_digits(utterance, &number), POLICY_DIGITS),
            NumberKind::Contact => (&*number.value, *PHONE_DIGITS.start()),
            NumberKind::SecurityCode => (&*number.value, CODE_DIGITS),
        };
        match kind {
            NumberKind::Policy if digits.len() == POLICY_DIGITS => {
                self.apply_policy_number(utterance, digits)
            }
            NumberKind::Policy
                if partial_digits.is_empty() && self.repair_dictation(&all_digits) => {}
            _ if digits.len() < min_length => {
                self.output.has_new_digits = digits.len() > partial_digits.len();
                self.state.partial_number = Some((kind, digits.into()));
            }
            NumberKind::Policy => self.reject_turn(Text::InvalidPolicyNumber),
            NumberKind::Contact if PHONE_DIGITS.contains(&digits.len()) => {
                self.state.add_request(Request::Contact(digits.into()))
            }
            NumberKind::Contact => self.reject_turn(Text::InvalidContactNumber),
            NumberKind::SecurityCode if digits.len() == CODE_DIGITS => {
                self.state.counts.code_attempt += 1;
                self.look_up_policy(Some(digits.into()));
            }
            NumberKind::SecurityCode => self.reject_turn(Text::CodeRejected),
        }
        true
    }

    /// Returns `None` for a number that only a note needs.
    fn classify_number(
        &self,
        utterance: &Utterance,
        number: &Match<String>,
        expected_kind: Option<NumberKind>,
    ) -> Option<NumberKind> {
        let (state, digits) = (&*self.state, &number.value);
        let is_bare = utterance.matches_in(Rule::DictationPadding, 0..number.range.start);
        let is_last = utterance.matches_in(
            Rule::DictationPadding,
            number.range.end..utterance.words.len(),
        );
        let is_long = digits.len() >= POLICY_DIGITS;
        let is_whole_policy = find_policy_digits(utterance, number).len() == POLICY_DIGITS;
        let change_count = std::iter::zip(digits.bytes(), state.policy_number.bytes())
            .filter(|(new, old)| new != old)
            .count();
        let is_policy_open = !state.has_policy_claim()
            || matches!(
                state.phase,
                Phase::Loss | Phase::PolicyNumber | Phase::Confirmation(_)
            );
        match find_number_context(utterance, number.range.start) {
            _ if state.phase == Phase::SecurityCode && !is_whole_policy => {
                Some(NumberKind::SecurityCode)
            }
            Some(Rule::PolicyContext) => (is_long || is_last).then_some(NumberKind::Policy),
            Some(Rule::ContactContext) => (is_long || is_last).then_some(NumberKind::Contact),
            // No card number has ten digits, and the policy number is read back before it has an effect.
            Some(Rule::CardContext) if is_whole_policy && state.phase == Phase::PolicyNumber => {
                Some(NumberKind::Policy)
            }
            Some(_) => None,
            None if expected_kind.is_some() && is_bare => expected_kind,
            None if is_phone_number(digits) && !is_whole_policy => Some(NumberKind::Contact),
            None if state.phase == Phase::PolicyNumber => Some(NumberKind::Policy),
            None if is_whole_policy && (change_count <= MAX_MISHEARD_DIGITS || is_policy_open) => {
                Some(NumberKind::Policy)
            }
            None if is_bare && !state.has_policy_claim() && digits.len() >= MIN_DICTATED_DIGITS => {
                Some(NumberKind::Policy)
            }
            None => (is_bare && is_whole_policy && !self.follows_reference_context())
                .then_some(NumberKind::Contact),
        }
    }

    /// Applies the number of a turn with a short gap, if it has one. Returns whether that is a whole
    /// policy number, and otherwise keeps its digits before the first lost one. Other numbers have
    /// no fixed length, so nothing would reveal a digit that was lost whole.
    pub(super) fn apply_damaged_number(&mut self, utterance: &Utterance) -> Option<bool> {
        let had_partial_number = self.state.partial_number.take().is_some();
        let Some(number) = find_dictation(utterance, "", "") else {
            return had_partial_number.then_some(false);
        };
        self.state.is_policy_confirmed = false;
        if self.classify_number(utterance, &number, None) != Some(NumberKind::Policy) {
            return Some(false);
        } else if number.value.len() == POLICY_DIGITS {
            self.apply_policy_number(utterance, &number.value);
            return Some(true);
        }
        let digit_count: usize = (utterance.find_values(find_digit_runs).iter())
            .map(|run| run.value.len())
            .sum();
        let is_prefix = !utterance.words[..number.range.start]
            .iter()
            .any(|word| word == kiln_protocol::UNKNOWN_WORD);
        if is_prefix && digit_count + utterance.count_unknown_words() == POLICY_DIGITS {
            self.state.partial_number = Some((NumberKind::Policy, number.value));
        }
        Some(false)
    }

    /// Looks up the number that `digits` and the earlier dictations agree on, if there is one.
    fn repair_dictation(&mut self, digits: &str) -> bool {
        let state = &mut *self.state;
        let number = (MIN_DICTATED_DIGITS..=*PHONE_DIGITS.end())
            .contains(&digits.len())
            .then(|| {
                state
                    .dictations
                    .add_dictation(digits, Some(&state.policy_number))
            });
        number
            .flatten()
            .map(|number| state.add_request(Request::Policy(number)))
            .is_some()
    }

    fn apply_policy_number(&mut self, utterance: &Utterance, heard: &str) {
        let state = &mut *self.state;
        if self.input.trigger() == Trigger::Keypad {
            state.dictations = Default::default();
        }
        let is_correction =
            heard != state.policy_number || utterance.matches(Rule::CorrectionMarker);
        let rejected = is_correction.then_some(state.policy_number.as_str());
        let number = state
            .dictations
            .add_dictation(heard, rejected)
            .unwrap_or(heard.into());
        let is_current =
            state.has_policy() || state.phase == Phase::Result(Operation::LookUpPolicy);
        if number != state.policy_number || !is_current {
            state.add_request(Request::Policy(number));
        }
    }

    pub(super) fn look_up_policy(&mut self, security_code: Option<String>) {
        let query = PolicyQuery {
            policy_number: self.state.policy_number.clone(),
            caller_number: self.input.caller_number.clone(),
            security_code,
        };
        self.start_action(Operation::LookUpPolicy, &query);
    }
}
