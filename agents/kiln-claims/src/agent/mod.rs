//! The Kinross Mutual claims dialogue.
//!
//! A step applies the action results ([`results`]), then the caller's turn ([`turn`]), and then
//! composes the reply from the new state ([`compose`]). The platform decides on consent.

mod answers;
mod cancellations;
mod compose;
mod details;
mod dictations;
mod doubts;
mod earlier_claims;
mod endings;
mod fragments;
mod limits;
mod losses;
mod numbers;
mod objections;
mod payout;
mod read_back;
mod results;
mod selection;
mod state;
mod turn;

use kiln_agent::{Action, Agent, Ending, HeardHistory, Prompts, Reply, StepInput, Trigger};
use serde::Serialize;

use self::state::{Notice, State};
use crate::api::Operation;
use crate::language::number::POLICY_DIGITS;

/// Starts the greeting, and a later reply if the caller talked over it.
const INTRODUCTION: &str = "Kinross Mutual claims. This call is automated and recorded.";

/// Takes a claim from the policy number to the payout.
#[derive(Debug, Clone, Copy, Default)]
pub struct KinrossAgent;

impl Agent for KinrossAgent {
    type State = State;

    /// Release 0.2.0 is version 0. Its states parse unchanged, but it cannot read the newer ones.
    const VERSION: u32 = 3;

    fn prompts(&self) -> Prompts {
        let mut prompts =
            Prompts::with_greeting(format!("Hello, {INTRODUCTION} What is your policy number?"));
        prompts.word_lists.number_length = POLICY_DIGITS as u32;
        prompts
    }

    fn build_reply(&self, state: &mut State, input: &StepInput) -> Reply {
        state.restore_claim_order();
        let mut step = Step {
            previous_digit_count: state.partial_digits.len(),
            state,
            input,
            preface: Vec::new(),
            remark: String::new(),
            notices: Vec::new(),
            actions: Vec::new(),
            withdrawn_claim_id: None,
            closing: Closing::NextQuestion,
            is_refusal_stored: false,
            is_text_stored: false,
            has_raised_doubt: false,
            has_failed: false,
            is_handover: false,
            is_emergency: false,
        };
        let is_caller_turn = matches!(input.trigger(), Trigger::Speech | Trigger::Keypad);
        if is_caller_turn {
            step.restate_unheard_notices();
        }
        for result in &input.results {
            step.apply_result(result);
        }
        step.update_payout_pause();
        if is_caller_turn {
            match input.refusal_transcript() {
                "" => step.apply_turn(),
                refusal => step.apply_turn_after_refusal(refusal),
            }
            if step.state.has_emergency && !input.has_heard("999") {
                step.repeat_referral();
            }
        } else {
            step.restore_conclusion();
            if !input.transcript.is_empty() {
                step.apply_refusal_reason(&input.transcript);
            }
        }
        step.compose_reply()
    }
}

/// One step in progress.
struct Step<'a> {
    state: &'a mut State,
    input: &'a StepInput,
    /// Names the claim of each outcome that the platform says before this reply.
    preface: Vec<String>,
    /// The direct response to the caller's words.
    remark: String,
    /// The results that the reply states.
    notices: Vec<Notice>,
    actions: Vec<Action>,
    /// A claim that was dropped while its offer was open.
    withdrawn_claim_id: Option<String>,
    closing: Closing,
    /// A result of this step reports a stored refusal of the current claim's payout.
    is_refusal_stored: bool,
    /// A description or a note has the words that are being applied.
    is_text_stored: bool,
    /// The turn may be a reason not to pay, so a note must have its words.
    has_raised_doubt: bool,
    /// The agent could not use the turn.
    has_failed: bool,
    /// A person must judge the turn, so it opens no claim.
    is_handover: bool,
    /// The reply refers to the emergency services, so no limit may replace it.
    is_emergency: bool,
    /// The length of the incomplete number before this step.
    previous_digit_count: usize,
}

/// How a reply ends.
#[derive(Debug, Clone, Copy, PartialEq)]
enum Closing {
    /// With what the state needs next.
    NextQuestion,
    /// With a request to repeat the turn.
    RepeatRequest,
    /// Without a question, and with a long wait for the caller.
    Pause,
    /// With a hang-up or a transfer.
    End(Ending),
}

fn build_action(operation: Operation, arguments: &impl Serialize) -> Action {
    Action::new(operation.tool_name(), serde_json::json!(arguments))
}
