//! Chooses a spoken caller's next turn.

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
    /// Agrees with the read-back.
    Confirmation,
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
    is_settled: bool,
}

impl Dialogue {
    /// Returns the answer to `text`, which is all that the agent has said since the last turn.
    pub fn choose_turn(&mut self, caller: &Caller, text: &str) -> Option<TurnKind> {
        let reply = classify_reply(text);
        self.is_settled |= reply.payout == Some(PayoutStatement::Paid)
            || (caller.refuses && self.last_turn == TurnKind::Answer);
        let readback = text.rsplit_once("I found ").map(|(_, rest)| rest);
        let has_wrong_number = text.contains("So far I have")
            || readback.is_some_and(|rest| {
                !rest.starts_with(&kiln_agent::spoken::spell_digits(&caller.policy_number))
            });
        self.last_turn = match reply.question {
            None if !text.ends_with('?') => return None,
            _ if has_wrong_number => TurnKind::Correction,
            Some(Question::PolicyNumber) => TurnKind::Number,
            Some(Question::PolicyConfirmation) => TurnKind::Confirmation,
            Some(Question::Loss) => TurnKind::Loss,
            Some(Question::Approval) => TurnKind::Answer,
            Some(Question::AnythingElse) if self.is_settled => TurnKind::Goodbye,
            Some(Question::AnythingElse | Question::Cancellation) => TurnKind::Request,
            Some(Question::Repeat | Question::StillThere) | None => self.last_turn,
        };
        Some(self.last_turn)
    }
}

impl Caller {
    pub(super) fn take_speech(&mut self, kind: TurnKind) -> Option<Speech> {
        let index = self.turns.iter().position(|(other, _)| *other == kind)?;
        self.turns[index..].rotate_left(1);
        Some(self.turns.last()?.1.clone())
    }
}
