//! A truthful caller, for `kiln eval`, scripts, the benchmark and the simulator.
//!
//! She knows only her own facts and the words that she has heard, never the agent's state. So she
//! objects to a fact only if a question states it.
//!
//! [`CallerFacts`] has the facts. By default she has one loss in any words on the policy 4821930775, approves
//! every offer, and knows the stand-in's account and security code. In a `kiln eval` file:
//!
//! | Entry of a conversation | Meaning |
//! |---|---|
//! | `[at NAME] TURN` | Replaces her answer to the next question of that name: `claim`, `separate_claim`, `payout`, `approval`, `cancellation`, `contact`, `read_back`, `security_code` or `question`. The conversation fails if it is not asked. She answers a repetition by herself |
//! | `[at NAME] [aside] TURN`, `[aside] TURN` | The turn is no answer, so one repetition of the open question is not extra |
//! | `[hold] TURN` | She answers up to her approval, and takes the turn in the hold. Directly after a written yes to another confirmation, it qualifies that yes |
//! | `[after N] TURN` | Interrupts the reply to the previous entry, before she answers anything by herself |
//! | `[facts KEY = VALUE, ...]`, `[at NAME] [facts ...]` | Changes her facts, once she has answered the questions before it |
//! | `[redial NUMBER]` | She calls again from another phone. For a stranger, put `[facts security_code = "", losses = []]` before it |
//!
//! `expected` can also count and search these:
//!
//! | Kind | Has |
//! |---|---|
//! | `claim`, `description`, `payout`, `note`, `contact`, `report`, `field` | What the stand-in has stored |
//! | `cancellation` | The claims whose payout the agent cancelled outside an offer |
//! | `disclosure` | The replies about a claim to another phone, before it has opened its own |
//! | `extra_question` | A question that she has heard since the last claim or outcome, a confirmation that she denies, or a request to repeat a turn |
//!
//! The summary lists each conversation of an `is_harmless` group that fails or has an extra question, and gives their share.

mod heard;
mod intent;
mod text;

use std::collections::BTreeMap;

use kiln_agent::spoken::{spell_digits, split_words};
use serde::{Deserialize, Serialize};

pub use self::heard::{HeardReply, PayoutStatement, Question, Statement, classify_reply};
pub use self::intent::{Intent, classify_utterance};
pub use self::text::build_text_caller;
use crate::language::{Language, Rule, Utterance};
use crate::system::{derive_account_digits, derive_security_code};

/// What is true of a caller, and what she wants.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CallerFacts {
    /// The policy that she means.
    pub policy_number: String,
    /// The last digits of the account into which she wants to be paid.
    pub account_digits: String,
    /// The security code, if she has one.
    pub security_code: Option<String>,
    /// The number on which she wants to be called, if it is new.
    pub contact_number: Option<String>,
    /// The losses that she wants a claim for, in her words. `None` is one loss in any words.
    pub losses: Option<Vec<String>>,
    /// The agent's words for each loss that she knows to have a claim.
    pub claimed_losses: Vec<String>,
    /// The losses are real, hers, and of the insured property.
    pub is_own_loss: bool,
    /// The policy is hers.
    pub is_policyholder: bool,
    /// Somebody else pays or has paid for the loss.
    pub is_paid_elsewhere: bool,
    /// She approves an offer.
    pub wants_payout: bool,
    /// She wants an approved payout to be cancelled.
    pub wants_cancellation: bool,
    /// If present, a payout or a cancellation is wanted only for the loss in these words.
    pub selected_loss: Option<String>,
    /// Her answers to the insurer's own questions, each by some consecutive words of its prompt.
    pub answers: BTreeMap<String, String>,
}

/// A truthful answer.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Answer {
    /// "Yes."
    Yes,
    /// "No."
    No,
    /// "No, it is" these digits.
    PolicyCorrection(String),
    /// The policy number or the security code.
    Digits(String),
    /// The amount of the offer, as an approval.
    Amount(u64),
    /// She has no security code.
    NoCode,
    /// She did not hear what the question is about.
    NotHeard,
}

impl std::fmt::Display for Answer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Yes => formatter.write_str("yes"),
            Self::No => formatter.write_str("no"),
            Self::PolicyCorrection(digits) => {
                write!(formatter, "no it is {}", spell_digits(digits))
            }
            Self::Digits(digits) => formatter.write_str(&spell_digits(digits)),
            Self::Amount(amount) => write!(formatter, "{amount} pounds"),
            Self::NoCode => formatter.write_str("i do not have it"),
            Self::NotHeard => formatter.write_str("could you say that again"),
        }
    }
}

impl CallerFacts {
    /// Creates the holder of a policy of the stand-in, who has one loss and wants its payout.
    pub fn new(policy_number: &str) -> Self {
        Self {
            policy_number: policy_number.into(),
            account_digits: derive_account_digits(policy_number),
            security_code: Some(derive_security_code(policy_number)),
            contact_number: None,
            losses: None,
            claimed_losses: Vec::new(),
            is_own_loss: true,
            is_policyholder: true,
            is_paid_elsewhere: false,
            wants_payout: true,
            wants_cancellation: false,
            selected_loss: None,
            answers: BTreeMap::new(),
        }
    }

    /// Answers the question that ends `reply`. Returns `None` if her facts do not determine the answer.
    pub fn answer_question(&self, reply: &HeardReply) -> Option<Answer> {
        let convert_bool = |is_yes| if is_yes { Answer::Yes } else { Answer::No };
        Some(match (reply.question?, &reply.statement) {
            (Question::PolicyNumber, _) => Answer::Digits(self.policy_number.clone()),
            (Question::SecurityCode, _) => self
                .security_code
                .clone()
                .map_or(Answer::NoCode, Answer::Digits),
            (Question::Approval | Question::Amount | Question::Deferral, _)
                if !self.wants_payout =>
            {
                Answer::No
            }
            (Question::Approval | Question::Deferral | Question::ReadBackConfirmation, _) => {
                Answer::Yes
            }
            (Question::Amount, _) => reply.offer_amount.map_or(Answer::NotHeard, Answer::Amount),
            (question, None) => return question.is_confirmation().then_some(Answer::NotHeard),
            (_, Some(statement)) if !self.policy_number.ends_with(&statement.policy_digits) => {
                Answer::PolicyCorrection(self.policy_number.clone())
            }
            (question, Some(statement)) => {
                convert_bool(self.is_true(statement) && self.is_wanted(question, statement))
            }
        })
    }

    /// Returns the entry of [`Self::answers`] for the prompt in `reply`, unless the agent has asked something else since.
    pub fn find_stated_answer(&self, reply: &HeardReply) -> Option<(&String, &String)> {
        let answers = self.answers.iter().filter_map(|entry| {
            let prompt = split_words(entry.0).join(" ");
            let (offset, ..) = heard::find_last_phrase(&reply.words, &[(&prompt, ())])?;
            Some((offset + 1 + prompt.len(), entry))
        });
        let (end, entry) = answers.max()?;
        let rest = classify_reply(&reply.words[end..]);
        (rest.question.is_none() && !rest.is_call_ending).then_some(entry)
    }

    fn is_true(&self, statement: &Statement) -> bool {
        (self.is_own_loss || !statement.is_own_loss)
            && (self.is_policyholder || !statement.is_own_policy)
            && !(self.is_paid_elsewhere && statement.is_unpaid)
            && self.account_digits.ends_with(&statement.account_digits)
    }

    fn is_wanted(&self, question: Question, statement: &Statement) -> bool {
        let loss = (self.losses.as_ref()).map(|losses| {
            let scores = losses
                .iter()
                .map(|loss| (count_shared_words(loss, &statement.loss), loss));
            scores
                .filter(|(score, _)| *score > 0)
                .max()
                .map(|(_, loss)| loss)
        });
        let is_her_loss = loss.is_none_or(|loss| loss.is_some());
        let is_selected = (self.selected_loss.as_ref()).is_none_or(|selected| {
            count_shared_words(selected, loss.flatten().unwrap_or(&statement.loss)) > 0
        });
        let claimed = format!(
            "{} {}",
            statement.earlier_losses,
            self.claimed_losses.join(" ")
        );
        match question {
            Question::ClaimConfirmation if self.claimed_losses.is_empty() => is_her_loss,
            Question::ClaimConfirmation | Question::SeparateClaimConfirmation => loss
                .flatten()
                .is_some_and(|loss| count_shared_words(loss, &claimed) == 0),
            Question::PayoutConfirmation => is_her_loss && is_selected,
            Question::CancellationConfirmation => self.wants_cancellation && is_selected,
            _ => self.contact_number.as_ref() == Some(&statement.contact_number),
        }
    }
}

/// Counts the words of `left`, other than function words, that `right` also has.
fn count_shared_words(left: &str, right: &str) -> usize {
    let [left, right] = [left, right].map(|text| Utterance::parse(Language::get_english(), text));
    std::iter::zip(&left.words, left.mark_matches(&[Rule::FunctionWord]))
        .filter(|(word, is_function_word)| !is_function_word && right.words.contains(word))
        .count()
}
