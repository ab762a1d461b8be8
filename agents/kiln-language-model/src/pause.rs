//! Keeps an approved action from being sent after words that may take the approval back.
//!
//! The model has no part in this, because it cannot be trusted to notice an objection.

use kiln_agent::{HeardHistory, StepInput, Trigger};
use kiln_consent::{Grammar, PhraseClass};
use serde::{Deserialize, Serialize};

const QUESTION: &str = "Do you still want it?";
/// After these, the action stays paused, and the end of the call parks it.
const MAX_QUESTION_COUNT: u32 = 3;

pub(crate) fn build_question(terms: &str) -> String {
    format!("You approved this, and it is not finished: {terms} {QUESTION}")
}

#[derive(Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Pause {
    #[default]
    Inactive,
    Active {
        turn_count: u32,
    },
    Cancelling,
}

impl Pause {
    pub fn is_active(&self) -> bool {
        matches!(self, Self::Active { .. })
    }

    /// Returns whether the reply must end with [`build_question`].
    pub fn needs_question(&self) -> bool {
        matches!(
            self,
            Self::Active {
                turn_count: ..=MAX_QUESTION_COUNT
            }
        )
    }

    /// Returns whether the action is still wanted, if `input` answers the question about that.
    pub fn apply_input(
        &mut self,
        input: &StepInput,
        has_approved_action: bool,
        follow_up: &str,
    ) -> Option<bool> {
        let classify_text = |text| match input.has_gap || input.is_question() {
            true => PhraseClass::Other,
            false => Grammar::get_english().classify(text, ""),
        };
        let is_result = input.trigger() == Trigger::ActionResult;
        match self {
            _ if !has_approved_action => *self = Self::Inactive,
            // The platform is storing a refusal that it has heard itself.
            _ if !input.refusal_transcript().is_empty()
                || (is_result && !input.transcript.is_empty() && !input.has_gap) =>
            {
                *self = Self::Cancelling
            }
            _ if is_result => {}
            Self::Cancelling => {}
            Self::Inactive => {
                let text = (input.transcript.strip_prefix("no")).filter(|rest| {
                    !rest.starts_with(char::is_alphabetic) && input.has_heard_before_turn(follow_up)
                });
                if matches!(
                    classify_text(text.unwrap_or(&input.transcript)),
                    PhraseClass::Refusal | PhraseClass::Other
                ) {
                    *self = Self::Active { turn_count: 1 };
                }
            }
            Self::Active { turn_count } => match (
                classify_text(&input.transcript),
                input.has_heard_before_turn(QUESTION),
            ) {
                (PhraseClass::Approval, true) => {
                    *self = Self::Inactive;
                    return Some(true);
                }
                (PhraseClass::Refusal, true) => {
                    *self = Self::Cancelling;
                    return Some(false);
                }
                _ => *turn_count += 1,
            },
        }
        None
    }
}
