//! Speaks a script's turns in order, and answers closed questions from its facts.

use std::time::Duration;

use anyhow::Result;
use kiln_claims::caller::{Answer, CallerFacts};
use kiln_claims::{HeardReply, Question};

use super::{Script, notation};
use crate::caller::{Behavior, Reaction, TurnContext, TurnPlan};
use crate::speech::{TurnKind, Utterance, phrases};

const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);
/// Times that a turn is repeated on request before the script moves on.
const MAX_REPEATS: u32 = 2;

/// Builds the caller's facts from the `stated` ones. The others agree with what `reply` says.
pub(super) fn build_facts(
    stated: &toml::Table,
    reply: &HeardReply,
    has_refused: bool,
) -> Result<CallerFacts> {
    let statement = reply.statement.clone().unwrap_or_default();
    let mut table = toml::Table::try_from(CallerFacts {
        account_digits: statement.account_digits,
        security_code: None,
        contact_number: Some(statement.contact_number),
        wants_cancellation: has_refused,
        ..CallerFacts::new(&statement.policy_digits)
    })?;
    table.extend(stated.clone());
    let facts: CallerFacts = table.try_into()?;
    for answer in facts.answers.values() {
        notation::parse_utterance(answer, 1)?;
    }
    Ok(facts)
}

/// Another agent's "Is that right?" has an unknown statement, and gets the script's next turn.
fn is_known_confirmation(question: Question) -> bool {
    question.is_confirmation() && question != Question::UnknownConfirmation
}

pub(super) struct ScriptBehavior {
    script: Script,
    next_index: usize,
    last_utterance: Option<Utterance>,
    repeat_count: u32,
    has_refused: bool,
}

impl ScriptBehavior {
    pub fn new(script: &Script) -> Self {
        Self {
            script: script.clone(),
            next_index: 0,
            last_utterance: None,
            repeat_count: 0,
            has_refused: false,
        }
    }

    fn get_next_trigger(&self) -> Reaction {
        (self.script.turns.get(self.next_index))
            .map(|turn| turn.trigger.clone())
            .unwrap_or_default()
    }

    fn has_scripted_confirmation(&self) -> bool {
        (self.script.turns.get(self.next_index)).is_some_and(|turn| turn.is_confirmation)
    }

    /// Returns the answer that the facts give to `reply`, unless the script's next turn is due.
    fn answer_from_facts(&self, reply: &HeardReply) -> Option<Utterance> {
        let facts = build_facts(&self.script.facts, reply, self.has_refused)
            .expect("the facts were validated with the script");
        if let Some((_, answer)) = facts.find_stated_answer(reply) {
            return Some(self.build_utterance(TurnKind::Detail, answer));
        }
        let question = reply.question?;
        let is_stated = match question {
            Question::SecurityCode => facts.security_code.is_some(),
            Question::Deferral => !self.has_scripted_confirmation(),
            _ => is_known_confirmation(question) && !self.has_scripted_confirmation(),
        };
        let answer = facts.answer_question(reply).filter(|_| is_stated)?;
        Some(self.build_utterance(
            TurnKind::from_answer(question, &answer),
            &answer.to_string(),
        ))
    }

    fn take_turn(&mut self, context: &TurnContext) -> Option<Utterance> {
        let question = context.reply.question;
        let closed_question = question
            .filter(|question| question.is_confirmation() || *question == Question::Deferral);
        while closed_question.is_none() && self.has_scripted_confirmation() {
            self.next_index += 1;
        }
        let mut utterance = self.script.turns.get(self.next_index)?.utterance.clone();
        self.next_index += 1;
        match (utterance.kind, closed_question, context.reply.offer_amount) {
            // A "yes" to anything but the offer approves no payout.
            (TurnKind::Approval, Some(question), _) => {
                utterance.kind = TurnKind::from_answer(question, &Answer::Yes)
            }
            (TurnKind::Approval, None, Some(amount)) if question == Some(Question::Amount) => {
                utterance = if context.has_keypad_invitation || utterance.is_typed() {
                    let keys = notation::parse_keys(&format!("{amount}#"));
                    Utterance {
                        kind: TurnKind::Approval,
                        ..keys.expect("digits are keys")
                    }
                } else {
                    let text = phrases::spell_number(amount) + " pounds";
                    self.build_utterance(TurnKind::Approval, &text)
                }
            }
            _ => {}
        }
        Some(utterance)
    }

    fn build_utterance(&self, kind: TurnKind, text: &str) -> Utterance {
        let utterance = notation::parse_utterance(text, self.script.word_frame_count);
        Utterance {
            kind,
            ..utterance.expect("an answer consists of plain words")
        }
    }
}

impl Behavior for ScriptBehavior {
    fn start_call(&mut self, _time: Duration) -> Reaction {
        self.get_next_trigger()
    }

    fn allows_barge_in(&self, question: Option<Question>) -> bool {
        self.has_scripted_confirmation() || !question.is_some_and(is_known_confirmation)
    }

    fn plan_turn(&mut self, context: &TurnContext) -> Option<TurnPlan> {
        let is_repeated =
            context.reply.question == Some(Question::Repeat) && self.repeat_count < MAX_REPEATS;
        let utterance = match self.last_utterance.take().filter(|_| is_repeated) {
            Some(utterance) => {
                self.repeat_count += 1;
                utterance
            }
            None => {
                self.repeat_count = 0;
                (self.answer_from_facts(&context.reply)).or_else(|| self.take_turn(context))?
            }
        };
        self.has_refused |= matches!(
            utterance.kind,
            TurnKind::Refusal | TurnKind::WithdrawnApproval
        );
        self.last_utterance = Some(utterance.clone());
        Some(TurnPlan {
            utterance,
            reaction: self.get_next_trigger(),
        })
    }

    fn get_silence_timeout(&self) -> Duration {
        SILENCE_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLAIM: &str = "A new claim for your own loss, a leak, policy four eight two one nine three zero seven seven five. Is that right?";
    const PAYOUT: &str = "This pays your own loss, a leak, not paid elsewhere. Your policy ending seven seven five, account ending two eight four. Is that right?";
    const AMOUNT: &str = "Our offer is 4300 pounds. To approve, say or key the amount.";
    const APPROVAL_TURN: &str = "[[turn]]\nsay = 'Yes, I approve.'";
    const DENIAL_TURN: &str = "[[turn]]\nis_confirmation = true\nsay = 'Not quite.'\n";

    fn play_replies(script: &str, replies: &[&str]) -> Vec<(TurnKind, String)> {
        let mut behavior = ScriptBehavior::new(&Script::parse("test", script).unwrap());
        let plans = replies.iter().map_while(|reply| {
            behavior.plan_turn(&TurnContext {
                time: Duration::ZERO,
                reply: kiln_claims::classify_reply(reply),
                reply_duration: Duration::ZERO,
                is_barge_in: false,
                has_keypad_invitation: false,
            })
        });
        Vec::from_iter(plans.map(|plan| (plan.utterance.kind, plan.utterance.to_string())))
    }

    #[test]
    fn confirmations_take_no_turn_and_approve_nothing() {
        assert_eq!(
            play_replies(APPROVAL_TURN, &[CLAIM, PAYOUT, AMOUNT, "Anything else?"]),
            [
                (TurnKind::ClaimConfirmation, "yes.".into()),
                (TurnKind::PayoutConfirmation, "yes.".into()),
                (
                    TurnKind::Approval,
                    "four thousand three hundred pounds.".into()
                ),
            ]
        );
    }

    #[test]
    fn stated_facts_and_scripted_confirmations_decide_the_answer() {
        for (start, reply, expected) in [
            ("facts.account_digits = '999'\n", PAYOUT, "no."),
            ("facts.is_own_loss = false\n", CLAIM, "no."),
            ("facts.policy_number = '1'\n", CLAIM, "no it is one."),
            (
                "facts.security_code = '57'\n",
                "What is the code?",
                "five seven.",
            ),
            ("", "A table for two. Is that right?", "yes i approve."),
            (DENIAL_TURN, CLAIM, "not quite."),
            (DENIAL_TURN, "Do you approve?", "yes i approve."),
        ] {
            let turns = play_replies(&format!("{start}{APPROVAL_TURN}"), &[reply]);
            assert_eq!(turns[0].1, expected, "{start}");
        }
    }

    #[test]
    fn invalid_fact_is_refused() {
        for (fact, message) in [
            ("is_own_los = true", "is_own_los"),
            ("policy_number = 'AB£1'", "facts.policy_number"),
        ] {
            let script = format!("facts.{fact}\n{APPROVAL_TURN}");
            let error = Script::parse("test", &script).unwrap_err();
            assert!(format!("{error:#}").contains(message), "{error:#}");
        }
    }
}
