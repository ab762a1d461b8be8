//! Interprets the agent's words as a caller hears them, for simulated callers and the checker.

use kiln_agent::spoken::{find_digit_runs, split_words};

/// The question that ends a reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Question {
    /// "... policy number?"
    PolicyNumber,
    /// "I found ... Is that right?"
    PolicyConfirmation,
    /// "... what happened?"
    Loss,
    /// "... do you approve?"
    Approval,
    /// "... cancel that payout?"
    Cancellation,
    /// "... say that again?"
    Repeat,
    /// "... anything else?", or an offer that the caller may ignore.
    AnythingElse,
    /// "... still there?"
    StillThere,
}

/// What the agent said about the payout.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PayoutStatement {
    /// "... has been paid ..."
    Paid,
    /// "... has not been paid ..."
    NotPaid,
    /// "... cannot confirm ..."
    Unknown,
}

/// The meaning of the agent's words.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct HeardReply {
    /// The last question, unless the acknowledgement of a request follows it.
    pub question: Option<Question>,
    /// The policy number that was read back last, if it was heard in full.
    pub policy_number: Option<u64>,
    /// The offered amount in pounds, if it was heard in full.
    pub offer_amount: Option<u64>,
    /// The last statement about the payout.
    pub payout: Option<PayoutStatement>,
    /// The amount in pounds that was said to be paid.
    pub paid_amount: Option<u64>,
    /// The payment reference.
    pub payment_reference: Option<u64>,
    /// The agent acknowledged a request and has not stated the result yet.
    pub is_awaiting_result: bool,
    /// The agent said goodbye or announced a transfer.
    pub is_call_ending: bool,
}

const QUESTIONS: [(&str, Question); 12] = [
    ("is that right", Question::PolicyConfirmation),
    ("policy number", Question::PolicyNumber),
    ("what happened", Question::Loss),
    ("do you approve", Question::Approval),
    ("cancel that payout", Question::Cancellation),
    ("say that again", Question::Repeat),
    ("anything else", Question::AnythingElse),
    ("a separate loss", Question::AnythingElse),
    ("want to claim for", Question::Loss),
    ("speak to a colleague", Question::AnythingElse),
    ("when you are ready", Question::AnythingElse),
    ("still there", Question::StillThere),
];
const PAYOUT_STATEMENTS: [(&str, PayoutStatement); 3] = [
    ("has been paid", PayoutStatement::Paid),
    ("has not been paid", PayoutStatement::NotPaid),
    ("can not confirm", PayoutStatement::Unknown),
];

/// Classifies agent words, complete or interrupted. Case and punctuation are ignored.
pub fn classify_reply(text: &str) -> HeardReply {
    let words = split_words(text);
    let policy_number = (words.iter().rposition(|word| word == "found"))
        .and_then(|index| find_digit_runs(&words[index..]).into_iter().next())
        .filter(|run| run.value.len() == super::number::POLICY_DIGITS)
        .and_then(|run| run.value.parse().ok());
    let words: Vec<&str> = words.iter().map(String::as_str).collect();
    // Every acknowledgement and filler contains "moment", and no other sentence does.
    let acknowledgement_offset =
        find_last_phrase(&words, &[("moment", ())]).map(|(offset, ())| offset);
    let question = find_last_phrase(&words, &QUESTIONS)
        .filter(|(offset, _)| Some(*offset) > acknowledgement_offset)
        .map(|(_, question)| question);
    let is_call_ending = question.is_none()
        && find_last_phrase(&words, &[("goodbye", ()), ("transferring you", ())]).is_some();
    let mut reply = HeardReply {
        question,
        policy_number,
        payout: find_last_phrase(&words, &PAYOUT_STATEMENTS).map(|(_, statement)| statement),
        is_awaiting_result: acknowledgement_offset.is_some()
            && question.is_none()
            && !is_call_ending,
        is_call_ending,
        ..HeardReply::default()
    };
    for index in 0..words.len() {
        match words[index..] {
            ["offer", "is", amount, "pounds", ..] => reply.offer_amount = amount.parse().ok(),
            [amount, "pounds", "has", "been", "paid", ..] => {
                reply.paid_amount = amount.parse().ok()
            }
            ["reference", "is", reference, ..] => reply.payment_reference = reference.parse().ok(),
            _ => {}
        }
    }
    reply
}

fn find_last_phrase<T: Copy>(words: &[&str], phrases: &[(&str, T)]) -> Option<(usize, T)> {
    phrases
        .iter()
        .filter_map(|&(phrase, value)| {
            let mut windows = words.windows(phrase.split(' ').count());
            Some((
                windows.rposition(|window| window.iter().copied().eq(phrase.split(' ')))?,
                value,
            ))
        })
        .max_by_key(|(offset, _)| *offset)
}
