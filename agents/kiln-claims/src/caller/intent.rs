//! A coarse classification of a caller's turn, for simulated callers and their scripts.

use kiln_consent::{Grammar, PhraseClass};
use kiln_protocol::UNKNOWN_WORD;

use crate::language::number::find_dictation;
use crate::language::{Language, Rule, Utterance};

/// What a caller's turn asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Intent {
    /// A request for a human.
    Transfer,
    /// A request to repeat the last reply.
    Repeat,
    /// The caller is ending the call.
    Goodbye,
    /// An unconditional "yes".
    Approve,
    /// A refusal, or the withdrawal of an approval.
    Decline,
    /// A request for the offer or its payment.
    Payout,
    /// A question about the claim's progress.
    Status,
    /// A question about the policy's cover.
    Cover,
    /// A dictated number, complete or not.
    Number,
    /// No recognized word.
    Unrecognized,
    /// Anything else, such as a description of the loss.
    Detail,
}

/// Classifies one turn of the caller, without the dialogue's state.
pub fn classify_utterance(text: &str) -> Intent {
    let utterance = Utterance::parse(Language::get_english(), text);
    let find_intent = |rules: &[(Rule, Intent)]| {
        rules
            .iter()
            .find(|(rule, _)| utterance.matches(*rule))
            .map(|(_, intent)| *intent)
    };
    if utterance.words.iter().all(|word| word == UNKNOWN_WORD) {
        return Intent::Unrecognized;
    } else if find_dictation(&utterance, "", "").is_some() {
        return Intent::Number;
    }
    find_intent(&[
        (Rule::Transfer, Intent::Transfer),
        (Rule::Repeat, Intent::Repeat),
        (Rule::Goodbye, Intent::Goodbye),
    ])
    .or_else(|| match Grammar::get_english().classify(text, "") {
        // "I would like the payout" approves an offer, but usually comes before one.
        PhraseClass::Approval if !utterance.matches(Rule::Wish) => Some(Intent::Approve),
        PhraseClass::Refusal => Some(Intent::Decline),
        _ => None,
    })
    .or_else(|| {
        find_intent(&[
            (Rule::OfferRefusal, Intent::Decline),
            (Rule::Refusal, Intent::Decline),
            (Rule::Dispute, Intent::Decline),
            (Rule::BankChange, Intent::Decline),
            (Rule::Payout, Intent::Payout),
            (Rule::Status, Intent::Status),
            (Rule::Timing, Intent::Status),
            (Rule::Cover, Intent::Cover),
        ])
    })
    .unwrap_or(Intent::Detail)
}
