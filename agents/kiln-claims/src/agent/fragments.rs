//! Turns of which the line may have lost words.
//!
//! A short gap hides a word at most. Such a turn is used if a missing word can do no harm: the
//! caller must confirm it, or it only causes a lookup, or it is a note that says so. Any other is
//! asked again.

use kiln_agent::spoken::{Match, find_digit_runs};
use kiln_protocol::UNKNOWN_WORD;

use super::Step;
use super::state::{Payout, Phase};
use crate::language::explanation::mentions_loss;
use crate::language::number::{POLICY_DIGITS, find_dictation};
use crate::language::{Rule, Utterance};

/// In a shorter turn, any missing word is likely to change the meaning.
const MIN_WORD_COUNT: usize = 4;
/// A turn that matches one of these needs each of its words.
const EXACT_RULES: [Rule; 9] = [
    Rule::Transfer,
    Rule::Goodbye,
    Rule::PaymentRefusal,
    Rule::Withdrawal,
    Rule::SensitiveSubject,
    Rule::SeparateLoss,
    Rule::Recording,
    Rule::Repeat,
    Rule::Wait,
];

impl Step<'_> {
    pub(super) fn apply_fragment(&mut self, utterance: &Utterance) {
        let partial_digits = std::mem::take(&mut self.state.partial_digits);
        let is_applied = self.input.is_gap_short()
            && self.find_handover_reason(utterance).is_none()
            && match find_dictation(utterance, "", "") {
                Some(number) => self.apply_damaged_number(utterance, number),
                None => partial_digits.is_empty() && self.apply_damaged_words(utterance),
            };
        if is_applied {
            return;
        }
        // The caller may not repeat the words, so they become a detail. Part of a number is of no use.
        self.is_text_stored =
            !mentions_loss(utterance) || find_dictation(utterance, "", "").is_some();
        if self.is_unclear_policy_correction(utterance) {
            self.state.phase = Phase::AwaitingPolicy;
        }
        self.state.has_missed_words = true;
        self.ask_to_repeat("Sorry, the line broke up.");
    }

    /// Looks up a complete policy number, or keeps the digits before the first lost one. Other
    /// numbers have no fixed length, so nothing would reveal a digit that was lost whole.
    fn apply_damaged_number(&mut self, utterance: &Utterance, number: Match<String>) -> bool {
        if self.state.phase != Phase::AwaitingPolicy || utterance.matches(Rule::ContactContext) {
            return false;
        } else if number.value.len() == POLICY_DIGITS {
            self.apply_policy_number(utterance, &number.value);
            self.is_text_stored = true;
            return true;
        }
        let words = &utterance.words[number.range.start..];
        let digit_count: usize = find_digit_runs(words)
            .iter()
            .map(|run| run.value.len())
            .sum();
        if digit_count + words.iter().filter(|word| *word == UNKNOWN_WORD).count() == POLICY_DIGITS
        {
            self.state.partial_digits = number.value;
        }
        false
    }

    fn apply_damaged_words(&mut self, utterance: &Utterance) -> bool {
        if self.state.payout != Payout::Idle
            || utterance.words.len() < MIN_WORD_COUNT
            || utterance.is_unintelligible()
            || EXACT_RULES.into_iter().any(|rule| utterance.matches(rule))
        {
            return false;
        }
        let confirmation = self.state.confirmation.take();
        if self.apply_business(utterance) {
            return true;
        }
        let is_detail = self.state.get_claim().is_some() && !utterance.matches(Rule::Question);
        if is_detail {
            self.apply_detail(utterance);
        } else {
            self.state.confirmation = confirmation;
        }
        is_detail
    }
}
