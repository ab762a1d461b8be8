//! Interprets the agent's words as a caller hears them, for simulated callers and the checker.

use super::Words;

/// The question that ends a reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Question {
    /// "... policy number?"
    PolicyNumber,
    /// "... what happened?"
    Loss,
    /// "... do you approve?"
    Approval,
    /// "... say that again?"
    Repeat,
    /// "... anything else?"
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

const QUESTIONS: [(&str, Question); 6] = [
    ("policy number", Question::PolicyNumber),
    ("what happened", Question::Loss),
    ("do you approve", Question::Approval),
    ("say that again", Question::Repeat),
    ("anything else", Question::AnythingElse),
    ("still there", Question::StillThere),
];
const PAYOUT_STATEMENTS: [(&str, PayoutStatement); 3] = [
    ("has been paid", PayoutStatement::Paid),
    ("has not been paid", PayoutStatement::NotPaid),
    ("cannot confirm", PayoutStatement::Unknown),
];

/// Classifies agent words, complete or interrupted. Case and punctuation are ignored.
pub fn classify_reply(text: &str) -> HeardReply {
    let words = Words::parse(text);
    // Every acknowledgement and filler contains "moment", and no other sentence does.
    let acknowledgement_offset = words.find_last("moment");
    let question = find_last_phrase(&words, &QUESTIONS)
        .filter(|(offset, _)| Some(*offset) > acknowledgement_offset)
        .map(|(_, question)| question);
    let is_call_ending = question.is_none() && words.contains_any("goodbye|transferring you");
    let mut reply = HeardReply {
        question,
        payout: find_last_phrase(&words, &PAYOUT_STATEMENTS).map(|(_, statement)| statement),
        is_awaiting_result: acknowledgement_offset.is_some()
            && question.is_none()
            && !is_call_ending,
        is_call_ending,
        ..HeardReply::default()
    };
    let word_list: Vec<&str> = words.iter().collect();
    for index in 0..word_list.len() {
        match word_list[index..] {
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

fn find_last_phrase<T: Copy>(words: &Words, phrases: &[(&str, T)]) -> Option<(usize, T)> {
    phrases
        .iter()
        .filter_map(|&(phrase, value)| Some((words.find_last(phrase)?, value)))
        .max_by_key(|(offset, _)| *offset)
}
