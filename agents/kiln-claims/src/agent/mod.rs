//! The Kinross Mutual claims dialogue.
//!
//! A step applies the action results ([`results`]), then the caller's turn ([`turn`]), and then
//! composes the reply from the new state ([`compose`]).

mod compose;
mod results;
mod state;
mod turn;

use kiln_agent::{Agent, Ending, Prompts, Reply, StepInput, Trigger};

use self::state::{Notice, State};

/// Takes a claim from the policy number to the payout.
#[derive(Debug, Clone, Copy, Default)]
pub struct KinrossAgent;

impl Agent for KinrossAgent {
    type State = State;

    fn prompts(&self) -> Prompts {
        Prompts::with_greeting("Hello, this is Kinross Mutual claims. What is your policy number?")
    }

    fn build_reply(&self, state: &mut State, input: &StepInput) -> Reply {
        let mut step = Step {
            previous_digit_count: state.partial_digits.len(),
            state,
            input,
            remark: String::new(),
            notices: Vec::new(),
            actions: Vec::new(),
            withdrawn_key: None,
            ending: Ending::Continue,
            asks_to_repeat: false,
        };
        let is_caller_turn = matches!(input.trigger(), Trigger::Speech | Trigger::Keypad);
        if is_caller_turn {
            step.restate_unheard_notices();
        }
        for result in &input.results {
            step.apply_result(result);
        }
        if is_caller_turn {
            step.apply_turn();
        }
        step.compose_reply()
    }
}

/// One step in progress.
struct Step<'a> {
    state: &'a mut State,
    input: &'a StepInput,
    /// The direct response to the caller's words; the reply's first sentence.
    remark: String,
    /// The results that the reply states.
    notices: Vec<Notice>,
    actions: Vec<kiln_agent::Action>,
    withdrawn_key: Option<String>,
    ending: Ending,
    asks_to_repeat: bool,
    /// The length of the incomplete number before this step.
    previous_digit_count: usize,
}
