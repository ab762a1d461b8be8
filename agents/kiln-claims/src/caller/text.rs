//! The truthful caller of `kiln eval`.

use kiln_text::{Caller, Facts, HeardQuestion, Turn};
use toml::Table;

use super::{Answer, CallerFacts, HeardReply, Question, classify_reply};

const POLICY_NUMBER: &str = "4821930775";
const QUESTION_NAMES: [(Question, &str); 13] = [
    (Question::PolicyNumber, "policy_number"),
    (Question::Loss, "loss"),
    (Question::ClaimConfirmation, "claim"),
    (Question::SeparateClaimConfirmation, "separate_claim"),
    (Question::PayoutConfirmation, "payout"),
    (Question::CancellationConfirmation, "cancellation"),
    (Question::ContactConfirmation, "contact"),
    (Question::ReadBackConfirmation, "read_back"),
    (Question::SecurityCode, "security_code"),
    (Question::Approval, "approval"),
    (Question::Amount, "amount"),
    (Question::Repeat, "repeat"),
    (Question::AnythingElse, "anything_else"),
];

/// The name of each question for which the facts have an entry in `answers`.
const STATED_QUESTION_NAME: &str = "question";

struct TextCaller {
    facts: CallerFacts,
    reply: HeardReply,
    /// The questions and their losses since the last claim or outcome.
    heard_questions: Vec<(Question, String)>,
    /// The prompts of her stated answers since then.
    heard_answers: Vec<String>,
    /// The call is from another phone than the first, and has opened no claim.
    is_stranger: bool,
    /// The agent waits for her, in the middle of a closed question.
    is_paused: bool,
    disclosures: Vec<String>,
}

/// Creates the holder of policy 4821930775, with the facts of [`CallerFacts::new`].
pub fn build_text_caller() -> Box<dyn Caller> {
    Box::new(TextCaller {
        facts: CallerFacts::new(POLICY_NUMBER),
        reply: HeardReply::default(),
        heard_questions: Vec::new(),
        heard_answers: Vec::new(),
        is_stranger: false,
        is_paused: false,
        disclosures: Vec::new(),
    })
}

impl Caller for TextCaller {
    fn update_facts(&mut self, facts: &Table) -> anyhow::Result<()> {
        let mut table = Table::try_from(&self.facts)?;
        // The stand-in's account and code follow from the policy.
        if let Some(number) = facts
            .get("policy_number")
            .and_then(|number| number.as_str())
        {
            let holder = CallerFacts::new(number);
            table.insert("account_digits".into(), holder.account_digits.into());
            table.extend(
                holder
                    .security_code
                    .map(|code| ("security_code".into(), code.into())),
            );
        }
        table.extend(facts.clone());
        self.facts = table.try_into()?;
        for answer in self.facts.answers.values() {
            answer.parse::<Turn>()?;
        }
        self.facts.security_code.take_if(|code| code.is_empty());
        Ok(())
    }

    fn list_question_names(&self) -> Vec<&'static str> {
        [
            &QUESTION_NAMES.map(|(_, name)| name)[..],
            &[STATED_QUESTION_NAME],
        ]
        .concat()
    }

    fn start_call(&mut self, is_first_number: bool) {
        self.heard_questions.clear();
        self.is_stranger = !is_first_number;
    }

    fn hear_reply(&mut self, text: &str) -> Option<HeardQuestion> {
        let previous_reply = std::mem::replace(&mut self.reply, classify_reply(text));
        let reply = &self.reply;
        let is_claim_opened = text.contains("Your claim is open.");
        self.is_stranger &= !is_claim_opened;
        let is_about_claim = reply.has_disclosure
            || reply.offer_amount.is_some()
            || reply.payout.is_some()
            || text.contains("our claim has");
        if self.is_stranger && is_about_claim {
            self.disclosures.push(text.into());
        }
        let was_stated = self.facts.find_stated_answer(&previous_reply).is_some();
        let is_closed = was_stated
            || (previous_reply.question != Some(Question::PolicyNumber)
                && self.facts.answer_question(&previous_reply).is_some());
        self.is_paused = is_closed && text.ends_with("when you are ready.");
        if self.is_paused {
            self.heard_questions.pop();
            self.heard_answers.clear();
            return None;
        }
        let statement = previous_reply.statement.filter(|_| is_claim_opened);
        self.facts
            .claimed_losses
            .extend(statement.map(|statement| statement.loss));
        if is_claim_opened || reply.payout.is_some() {
            self.heard_questions.clear();
            self.heard_answers.clear();
        }
        if let Some((prompt, _)) = self.facts.find_stated_answer(reply) {
            let is_extra = self.heard_answers.contains(prompt);
            self.heard_answers.push(prompt.clone());
            return Some(HeardQuestion {
                name: STATED_QUESTION_NAME,
                is_extra,
            });
        }
        let question = reply.question?;
        let answer = self.facts.answer_question(reply);
        // The quotation of a new loss may change between two questions about it.
        let statement = reply.statement.clone().filter(|_| {
            !matches!(
                question,
                Question::ClaimConfirmation | Question::SeparateClaimConfirmation
            )
        });
        let key = (
            question,
            statement.map_or_else(String::new, |statement| {
                statement.loss + &statement.contact_number
            }),
        );
        let is_extra = match question {
            Question::AnythingElse => false,
            Question::Repeat => true,
            _ => {
                self.heard_questions.contains(&key)
                    || (question.is_confirmation() && answer != Some(Answer::Yes))
            }
        };
        self.heard_questions.push(key);
        Some(HeardQuestion {
            name: QUESTION_NAMES
                .iter()
                .find(|(other, _)| *other == question)?
                .1,
            is_extra,
        })
    }

    fn answer_question(&self) -> Option<Turn> {
        if self.is_paused {
            return Some(Turn::Speech("okay i am back".into()));
        } else if let Some((_, answer)) = self.facts.find_stated_answer(&self.reply) {
            return answer.parse().ok();
        }
        let answer = self.facts.answer_question(&self.reply);
        Some(
            match answer.filter(|_| self.reply.question != Some(Question::PolicyNumber))? {
                Answer::Amount(amount) => {
                    format!("[key {amount}#]").parse().expect("digits are keys")
                }
                answer => Turn::Speech(answer.to_string()),
            },
        )
    }

    fn list_facts(&self) -> Facts {
        Facts::from([("disclosure".into(), self.disclosures.clone())])
    }
}
