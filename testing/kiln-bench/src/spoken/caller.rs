//! Chooses a spoken caller's next turn.

use anyhow::{Context, Result};
use kiln_claims::caller::{Answer, CallerFacts, HeardReply};
use kiln_claims::{PayoutStatement, Question, classify_reply};

use super::Speech;

/// What a turn is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TurnKind {
    /// The policy number.
    #[default]
    Number,
    /// The whole number again, after the agent has read back something else.
    Correction,
    /// Agrees with what a confirmation states.
    Confirmation,
    /// Denies it.
    Denial,
    /// What happened.
    Loss,
    /// The request for a payout.
    Request,
    /// The approval or the refusal.
    Answer,
    /// The last turn.
    Goodbye,
}

/// A caller with a claim, and the line.
#[derive(Clone, Debug, Default)]
pub struct Caller {
    /// The number that the call comes from.
    pub caller_number: String,
    /// The zone that the call enters first.
    pub zone: u32,
    /// The digits that the caller dictates.
    pub policy_number: String,
    /// Each [`TurnKind::Answer`] is a refusal.
    pub refuses: bool,
    /// At least one turn of each kind. Those of one kind are used in rotation.
    pub turns: Vec<(TurnKind, Speech)>,
    /// Linear samples that are added in a loop.
    pub noise: Vec<f32>,
    /// The amplitude of the agent's echo, relative to its speech.
    pub echo_gain: f32,
}

#[derive(Default)]
pub(super) struct Dialogue {
    last_turn: TurnKind,
    has_claim: bool,
    is_settled: bool,
    /// The agent has offered the keypad for a number.
    types_numbers: bool,
}

impl Dialogue {
    /// Returns the answer to `text`, which is all that the agent has said since the last turn.
    pub fn choose_turn(
        &mut self,
        caller: &mut Caller,
        text: &str,
    ) -> Result<Option<(TurnKind, Speech)>> {
        let reply = classify_reply(text);
        let offers_answer_keys = ["1 for yes", "press 1"]
            .iter()
            .any(|hint| text.contains(hint));
        self.types_numbers |= text.contains("keypad") && !offers_answer_keys;
        let Some(kind) = self.choose_kind(caller, text, &reply) else {
            return Ok(None);
        };
        let keys = match kind {
            TurnKind::Number | TurnKind::Correction if self.types_numbers => {
                Some(caller.policy_number.clone())
            }
            TurnKind::Answer if caller.refuses => None,
            TurnKind::Answer if reply.question == Some(Question::Amount) => {
                reply.offer_amount.map(|amount| amount.to_string())
            }
            TurnKind::Confirmation | TurnKind::Answer => offers_answer_keys.then(|| "1".into()),
            TurnKind::Denial => text.contains("2 for no").then(|| "2".into()),
            _ => None,
        };
        let speech = (keys.map(Speech::from_keys))
            .or_else(|| caller.take_speech(kind))
            .with_context(|| format!("the caller has no {kind:?} turn"))?;
        Ok(Some((kind, speech)))
    }

    fn choose_kind(&mut self, caller: &Caller, text: &str, reply: &HeardReply) -> Option<TurnKind> {
        self.is_settled |= reply.payout == Some(PayoutStatement::Paid)
            || (caller.refuses && self.last_turn == TurnKind::Answer);
        self.has_claim |= reply.has_disclosure;
        let facts = CallerFacts::new(&caller.policy_number);
        self.last_turn = match (reply.question, facts.answer_question(reply)) {
            (None, _) if !text.ends_with('?') => return None,
            (_, Some(Answer::PolicyCorrection(_))) => TurnKind::Correction,
            (Some(Question::PolicyNumber), _) if text.contains("So far I have") => {
                TurnKind::Correction
            }
            (Some(Question::PolicyNumber), _) => TurnKind::Number,
            (Some(Question::Loss), _) => TurnKind::Loss,
            (Some(Question::Approval | Question::Amount), _) => TurnKind::Answer,
            (_, Some(Answer::Yes)) => TurnKind::Confirmation,
            (_, Some(Answer::No)) => TurnKind::Denial,
            (Some(Question::AnythingElse), _) if self.is_settled => TurnKind::Goodbye,
            (Some(Question::AnythingElse), _) if !self.has_claim => TurnKind::Loss,
            (Some(Question::AnythingElse), _) => TurnKind::Request,
            _ => self.last_turn,
        };
        self.has_claim |= reply.question == Some(Question::ClaimConfirmation)
            && self.last_turn == TurnKind::Confirmation;
        Some(self.last_turn)
    }
}

impl Caller {
    fn take_speech(&mut self, kind: TurnKind) -> Option<Speech> {
        let index = self.turns.iter().position(|(other, _)| *other == kind)?;
        self.turns[index..].rotate_left(1);
        Some(self.turns.last()?.1.clone())
    }
}
