//! The caller's acceptance of a spoken policy number.
//!
//! A misheard number may be another real policy. So no claim opens until the whole read-back has
//! played and the very next turn accepts it. Any other turn gets the read-back again.

use kiln_agent::spoken::find_digit_runs;
use kiln_agent::{HeardHistory, StepInput};
use kiln_protocol::UNKNOWN_WORD;
use serde::{Deserialize, Serialize};

use super::Step;
use super::state::{Notice, Phase};
use super::turn::TOPIC_RULES;
use crate::language::loss::is_loss;
use crate::language::{Rule, Utterance};

const MIN_CORRECTION_DIGITS: usize = 3;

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

/// After "Are you still there?", a "yes" answers that, and a correction may have been taken for noise.
fn follows_fixed_prompt(input: &StepInput) -> bool {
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
        let answers_read_back = !follows_fixed_prompt(input)
            && (previous == ReadBack::Checking
                || sentence.is_some_and(|sentence| input.has_heard(&sentence)));
        let has_business =
            is_loss(utterance) || TOPIC_RULES.iter().any(|(rule, _)| utterance.matches(*rule));
        let is_damaged = input.has_gap || input.transcript.contains(UNKNOWN_WORD);
        let may_be_correction = (is_damaged && !has_business)
            || (input.has_gap && !input.is_gap_short())
            || utterance.matches(Rule::ReadBackObjection)
            || (may_have_corrected_digits(utterance) && !utterance.matches(Rule::ContactContext));
        self.state.read_back = if may_be_correction {
            ReadBack::Doubted
        } else if answers_read_back && utterance.matches(Rule::ReadBackAgreement) {
            ReadBack::Accepted
        } else if previous == ReadBack::Doubted {
            previous
        } else if answers_read_back && has_business {
            ReadBack::Accepted
        } else if answers_read_back && utterance.matches(Rule::Wait) {
            ReadBack::Checking
        } else {
            ReadBack::Pending
        };
        self.state.read_back == ReadBack::Accepted
    }

    /// Returns whether the caller answers the read-back with another number that was not recognized.
    pub(super) fn is_unclear_policy_correction(&self, utterance: &Utterance) -> bool {
        let has_digits = may_have_corrected_digits(utterance);
        let names_number = utterance
            .words
            .windows(2)
            .any(|pair| pair == ["policy", "number"]);
        matches!(
            self.state.phase,
            Phase::VerifyingPolicy | Phase::AwaitingDescription
        ) && self.state.other_claims.is_empty()
            && (names_number || (has_digits && utterance.matches(Rule::CorrectionMarker)))
            && !is_loss(utterance)
    }

    pub(super) fn discard_policy(&mut self) {
        self.state.phase = Phase::AwaitingPolicy;
        self.reject_turn("I am sorry, I did not get exactly ten digits.");
    }
}
