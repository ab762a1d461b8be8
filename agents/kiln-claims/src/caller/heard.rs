//! Interprets the agent's English words as a caller hears them, whole or interrupted.

use std::collections::BTreeSet;

use kiln_agent::spoken::split_words;
use kiln_consent::number_names::SMALL_NAMES;
use kiln_protocol::UNKNOWN_WORD;

use crate::language::number::POLICY_DIGITS;

/// The question that ends a reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Question {
    /// "... policy number?"
    PolicyNumber,
    /// "... what happened?"
    Loss,
    /// "A new claim for ... Is that right?"
    ClaimConfirmation,
    /// "You want a separate claim for ... Is that right?"
    SeparateClaimConfirmation,
    /// "This pays ... Is that right?"
    PayoutConfirmation,
    /// "You want to cancel ... Is that right?"
    CancellationConfirmation,
    /// "You want us to call you on ... Is that right?"
    ContactConfirmation,
    /// "I have 3 March 2027. Is that right?"
    ReadBackConfirmation,
    /// "... Is that right?", after words that the line lost.
    UnknownConfirmation,
    /// "... what is the code?"
    SecurityCode,
    /// "... do you approve?", or "To approve, press 1."
    Approval,
    /// "To approve, say or key the amount."
    Amount,
    /// "Shall I send it as soon as I can?"
    Deferral,
    /// "... say that again?"
    Repeat,
    /// "... anything else?", or an offer that the caller may ignore.
    AnythingElse,
    /// "... still there?"
    StillThere,
}

impl Question {
    /// Returns whether the question ends in "Is that right?".
    pub fn is_confirmation(self) -> bool {
        matches!(self, Self::ReadBackConfirmation | Self::UnknownConfirmation)
            || STATEMENT_STARTS
                .iter()
                .any(|(_, question)| *question == self)
    }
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

/// The facts that a confirmation states. One that it does not mention is empty or false.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Statement {
    /// The words that name the loss.
    pub loss: String,
    /// The words that name the claims from which the loss is said to differ.
    pub earlier_losses: String,
    /// All or the last digits of the policy number.
    pub policy_digits: String,
    /// The last digits of the account.
    pub account_digits: String,
    /// The phone number to call.
    pub contact_number: String,
    /// "Your own loss".
    pub is_own_loss: bool,
    /// "Your policy".
    pub is_own_policy: bool,
    /// "Not paid elsewhere".
    pub is_unpaid: bool,
}

/// The meaning of the agent's words.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct HeardReply {
    /// The last question, unless the acknowledgement of a request follows it.
    pub question: Option<Question>,
    /// What `question` asks to confirm, if she heard all its digits and nearly all its other words.
    pub statement: Option<Statement>,
    /// The policy number of `statement`, if it has all ten digits.
    pub policy_number: Option<u64>,
    /// The offered amount in pounds, if it was heard in full.
    pub offer_amount: Option<u64>,
    /// The last statement about the payout.
    pub payout: Option<PayoutStatement>,
    /// The amount in pounds that was said to be paid.
    pub paid_amount: Option<u64>,
    /// The payment reference.
    pub payment_reference: Option<u64>,
    /// The agent named a claim that was open before the reply.
    pub has_disclosure: bool,
    /// The agent is filing a report instead of a claim.
    pub is_report_filed: bool,
    /// The agent acknowledged a request and has not stated the result yet.
    pub is_awaiting_result: bool,
    /// The agent said goodbye or announced a transfer.
    pub is_call_ending: bool,
    /// The canonical words, each between spaces.
    pub words: String,
}

const QUESTIONS: [(&str, Question); 13] = [
    ("is that right", Question::UnknownConfirmation),
    ("your policy number", Question::PolicyNumber),
    ("what happened", Question::Loss),
    ("what is the code", Question::SecurityCode),
    ("do you approve", Question::Approval),
    ("to approve press", Question::Approval),
    ("key the amount", Question::Amount),
    ("send it as soon as i can", Question::Deferral),
    ("sent as soon as i can press", Question::Deferral),
    ("say that again", Question::Repeat),
    ("anything else", Question::AnythingElse),
    ("when you are ready", Question::AnythingElse),
    ("still there", Question::StillThere),
];
const STATEMENT_STARTS: [(&str, Question); 5] = [
    ("a new claim for", Question::ClaimConfirmation),
    (
        "you want a separate claim for",
        Question::SeparateClaimConfirmation,
    ),
    ("this pays", Question::PayoutConfirmation),
    (
        "you want to cancel the payout for this claim",
        Question::CancellationConfirmation,
    ),
    ("you want us to call you on", Question::ContactConfirmation),
];
const PAYOUT_STATEMENTS: [(&str, PayoutStatement); 3] = [
    ("has been paid", PayoutStatement::Paid),
    ("has not been paid", PayoutStatement::NotPaid),
    ("can not confirm", PayoutStatement::Unknown),
];
/// The fixed words of the confirmations. One that the line lost follows from the others.
const FIXED_PHRASES: [&str; 10] = [
    "claim for your own loss",
    "you want a separate claim for your own loss",
    "this pays your own loss",
    "you want to cancel the payout for this claim",
    "you want us to call you on",
    "you already have a claim",
    "not paid elsewhere your policy",
    "the account that we hold",
    "is that right",
    "your policy ending",
];
const EXISTING_CLAIM: &str = " you already have a claim ";

/// Classifies agent words, complete or interrupted. Case and punctuation are ignored.
pub fn classify_reply(text: &str) -> HeardReply {
    let mut words = split_words(text);
    restore_fixed_words(&mut words);
    let text = format!(" {} ", words.join(" "));
    // Every acknowledgement and filler contains "moment", and the announcement "paying".
    let acknowledgement_offset = text.rfind(" moment ").max(text.rfind(" paying "));
    let question = find_last_phrase(&text, &QUESTIONS)
        .filter(|(offset, ..)| Some(*offset) > acknowledgement_offset);
    let is_call_ending =
        question.is_none() && (text.contains(" goodbye ") || text.contains(" transferring you "));
    let find_number_after = |phrase: &str| text.rsplit_once(phrase)?.1.split_once(' ');
    let mut reply = HeardReply {
        question: question.map(|(.., question)| question),
        offer_amount: find_number_after(" offer is ")
            .filter(|(_, rest)| rest.starts_with("pounds "))
            .and_then(|(amount, _)| amount.parse().ok()),
        payout: find_last_phrase(&text, &PAYOUT_STATEMENTS).map(|(.., statement)| statement),
        paid_amount: (text.rsplit_once(" pounds has been paid "))
            .and_then(|(start, _)| start.rsplit(' ').next()?.parse().ok()),
        payment_reference: find_number_after(" reference is ")
            .and_then(|(reference, _)| reference.parse().ok()),
        has_disclosure: [
            EXISTING_CLAIM,
            " you reported ",
            " this pays ",
            " for this claim ",
        ]
        .iter()
        .any(|phrase| text.contains(phrase)),
        is_awaiting_result: acknowledgement_offset.is_some()
            && question.is_none()
            && !is_call_ending,
        is_call_ending,
        is_report_filed: text.contains(" filing your report "),
        ..HeardReply::default()
    };
    if let Some((end, _, Question::UnknownConfirmation)) = question {
        // A statement does not reach back past an earlier confirmation.
        let text = text[..=end]
            .rsplit(" is that right")
            .next()
            .unwrap_or_default();
        if let Some((start, length, question)) = find_last_phrase(text, &STATEMENT_STARTS) {
            reply.question = Some(question);
            reply.statement = parse_statement(question, &text[..start], &text[start + length..]);
        } else if (text.strip_prefix(" i have "))
            .is_some_and(|value| value.starts_with(char::is_numeric))
        {
            reply.question = Some(Question::ReadBackConfirmation);
        }
    }
    let policy_digits = reply
        .statement
        .as_ref()
        .map(|statement| &statement.policy_digits);
    reply.policy_number = policy_digits
        .filter(|digits| digits.len() == POLICY_DIGITS)
        .and_then(|digits| digits.parse().ok());
    reply.words = text;
    reply
}

/// Replaces each unrecognized word that is the only one missing from one of [`FIXED_PHRASES`],
/// unless another word would complete an equally long one.
fn restore_fixed_words(words: &mut [String]) {
    for index in 0..words.len() {
        if words[index] != UNKNOWN_WORD {
            continue;
        }
        let find_word = |phrase: &&'static str| {
            let phrase = Vec::from_iter(phrase.split(' '));
            let offset = (0..phrase.len().min(index + 1)).find(|offset| {
                let window = words.get(index - offset..index - offset + phrase.len());
                window.is_some_and(|window| {
                    (0..phrase.len())
                        .all(|other| other == *offset || window[other] == phrase[other])
                })
            })?;
            Some((phrase.len(), phrase[offset]))
        };
        let candidates = BTreeSet::from_iter(FIXED_PHRASES.iter().filter_map(find_word));
        let mut longest = candidates.into_iter().rev();
        if let Some((word_count, word)) = longest.next()
            && longest
                .next()
                .is_none_or(|(other_count, _)| other_count < word_count)
        {
            words[index] = word.into();
        }
    }
}

/// Parses the words `body` that follow the start of a statement, and the words `preface` before that.
fn parse_statement(question: Question, preface: &str, body: &str) -> Option<Statement> {
    let mut statement = Statement::default();
    let mut rest = body.trim_end();
    let mut take_suffix = |phrase: &str| {
        let (start, suffix) = rest.rsplit_once(phrase)?;
        rest = start;
        Some(suffix)
    };
    match question {
        Question::ContactConfirmation => statement.contact_number = parse_digits(body)?,
        Question::CancellationConfirmation => {}
        Question::PayoutConfirmation => {
            statement.account_digits = match take_suffix(" account ending ") {
                Some(digits) => parse_digits(digits)?,
                None => take_suffix(" the account that we hold")?.into(),
            };
            statement.policy_digits =
                parse_digits(take_suffix(" your policy ")?.trim_start_matches("ending "))?;
            (statement.is_own_policy, statement.is_unpaid) =
                (true, take_suffix(" not paid elsewhere").is_some());
        }
        _ => {
            statement.policy_digits =
                parse_digits(take_suffix(" policy ")?.trim_start_matches("ending "))?
        }
    }
    let own_loss = rest.strip_prefix(" your own loss");
    statement.is_own_loss = own_loss.is_some();
    statement.loss = own_loss.unwrap_or(rest).trim().into();
    // She recognizes her own words without one of them.
    let unknown_count = statement.loss.matches(UNKNOWN_WORD).count();
    let has_loss = question != Question::ContactConfirmation;
    if has_loss && unknown_count > usize::from(statement.loss.split(' ').count() >= 3) {
        return None;
    }
    if question == Question::SeparateClaimConfirmation {
        statement.earlier_losses = preface
            .rsplit_once(EXISTING_CLAIM)
            .map_or("", |(_, losses)| losses)
            .into();
    }
    Some(statement)
}

/// Returns `None` unless `text` consists of one or more digits' names.
fn parse_digits(text: &str) -> Option<String> {
    let parse_digit = |word| {
        char::from_digit(
            SMALL_NAMES.iter().position(|name| *name == word)? as u32,
            10,
        )
    };
    let digits: String = text
        .split_whitespace()
        .map(parse_digit)
        .collect::<Option<_>>()?;
    (!digits.is_empty()).then_some(digits)
}

/// Returns the offset, the length and the value of the phrase that starts last. Both include the space before it.
pub(super) fn find_last_phrase<T: Copy>(
    text: &str,
    phrases: &[(&str, T)],
) -> Option<(usize, usize, T)> {
    let matches = phrases.iter().filter_map(|&(phrase, value)| {
        let (offset, _) = (text.rmatch_indices(phrase)).find(|(offset, _)| {
            text[..*offset].ends_with(' ') && text[offset + phrase.len()..].starts_with(' ')
        })?;
        Some((offset - 1, phrase.len() + 1, value))
    });
    matches.max_by_key(|(offset, ..)| *offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lost_word_that_tells_two_statements_apart_is_not_guessed() {
        let reply = classify_reply(
            "A <unk> claim for your own loss, a fire, policy ending eight four two. Is that right?",
        );
        assert_eq!(reply.question, Some(Question::UnknownConfirmation));
        assert_eq!(reply.statement, None);
    }

    #[test]
    fn statement_survives_one_lost_word_unless_that_is_a_digit_or_names_the_account() {
        let text = "This pays your own loss, a pipe burst, not paid elsewhere. Your policy ending seven seven five, \
            account ending two eight four. Is that right?";
        let expected = classify_reply(text).statement.unwrap();
        assert_eq!(
            (&*expected.policy_digits, &*expected.account_digits),
            ("775", "284")
        );
        for index in 0..text.split(' ').count() {
            let mut words = Vec::from_iter(text.split(' '));
            let lost_word = std::mem::replace(&mut words[index], UNKNOWN_WORD);
            let statement = classify_reply(&words.join(" ")).statement;
            let statement = statement.map(|statement| Statement {
                loss: expected.loss.clone(),
                ..statement
            });
            let is_needed = parse_digits(lost_word.trim_end_matches([',', '.'])).is_some()
                || (17..19).contains(&index);
            assert_eq!(
                statement,
                (!is_needed).then(|| expected.clone()),
                "{lost_word}"
            );
        }
    }
}
