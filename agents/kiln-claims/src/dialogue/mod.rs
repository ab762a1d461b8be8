//! The claims dialogue. `docs/claims-agent.md` has its state diagram.
//!
//! A step applies the action results ([`results`]) and the caller's turn ([`turn`], [`intents`]), which queue
//! requests. It then serves the first request ([`requests`]) and composes the reply ([`reply`]).
//! Only [`confirmation`] opens a claim, offers or cancels a payout, or changes the contact number.

mod confirmation;
mod dictations;
mod intents;
mod limits;
mod migration;
mod notes;
mod numbers;
mod reply;
mod requests;
mod results;
mod state;
mod turn;

use kiln_agent::{Action, Agent, Consent, Prompts, Reply, StepInput, Trigger};
use serde::Serialize;
use serde_json::Value;

use self::state::{Notice, State};
use crate::api::Operation;
use crate::interpreter::{GrammarInterpreter, Interpreter};
use crate::language::number::POLICY_DIGITS;
use crate::language::{Language, Text};

/// Takes a claim from the policy number to the payout.
#[derive(Debug)]
pub struct ClaimsAgent<I> {
    /// The templates, and the grammar of closed answers.
    pub language: &'static Language,
    /// Proposes what each other turn asks for.
    pub interpreter: I,
}

impl<I: Interpreter> Agent for ClaimsAgent<I> {
    type State = State;

    const VERSION: u32 = 4;

    fn migrate_state(_version: u32, state: Value) -> Value {
        serde_json::json!(migration::convert_state(&state))
    }

    fn prompts(&self) -> Prompts {
        let greeting =
            [Text::Introduction, Text::PolicyQuestion].map(|text| self.language.get_text(text));
        let mut prompts = Prompts::with_greeting(greeting.join(" "));
        prompts.word_lists.number_length = POLICY_DIGITS as u32;
        prompts
    }

    fn build_reply(&self, state: &mut State, input: &StepInput) -> Reply {
        let mut step = Step {
            language: self.language,
            interpreter: &self.interpreter,
            state,
            input,
            output: Output::default(),
        };
        if input.trigger() != Trigger::ActionResult {
            step.restate_unheard_notices();
        }
        for result in &input.results {
            step.apply_result(result);
        }
        step.finish_hold();
        step.apply_words();
        step.compose_reply()
    }
}

/// The [`ClaimsAgent`] in English, with the [`GrammarInterpreter`].
#[derive(Debug, Clone, Copy, Default)]
pub struct KinrossAgent;

impl KinrossAgent {
    fn build_agent() -> ClaimsAgent<GrammarInterpreter> {
        ClaimsAgent {
            language: Language::get_english(),
            interpreter: GrammarInterpreter,
        }
    }
}

impl Agent for KinrossAgent {
    type State = State;

    const VERSION: u32 = ClaimsAgent::<GrammarInterpreter>::VERSION;

    fn migrate_state(version: u32, state: Value) -> Value {
        ClaimsAgent::<GrammarInterpreter>::migrate_state(version, state)
    }

    fn prompts(&self) -> Prompts {
        Self::build_agent().prompts()
    }

    fn build_reply(&self, state: &mut State, input: &StepInput) -> Reply {
        Self::build_agent().build_reply(state, input)
    }
}

/// One step in progress.
struct Step<'a> {
    language: &'static Language,
    interpreter: &'a dyn Interpreter,
    state: &'a mut State,
    input: &'a StepInput,
    output: Output,
}

/// What a step has decided so far.
#[derive(Default)]
struct Output {
    /// The statements of the reply.
    notices: Vec<Notice>,
    /// The response to the caller's words, which follows the statements.
    remark: Option<Text>,
    actions: Vec<Action>,
    consent: Option<ConsentPlan>,
    /// The id of a claim whose offer the caller has declined.
    declined_claim_id: Option<String>,
    /// The index of the claim that the platform's outcome before this reply is about.
    outcome_claim_index: Option<usize>,
    /// The index of the claim whose offer this turn interrupted.
    withdrawn_claim_index: Option<usize>,
    /// The indexes of the claims that this step has received from the claims system.
    fresh_claim_indexes: Vec<usize>,
    /// The index of the claim that the turn names.
    named_claim_index: Option<usize>,
    /// The index of the claim that operators and the executor may take this call to be about.
    label_claim_index: Option<usize>,
    has_started_action: bool,
    /// The caller has just heard that this step's action is starting.
    is_announced: bool,
    is_note_requested: bool,
    /// The turn extended an incomplete number, so the next question counts toward no limit.
    has_new_digits: bool,
}

enum ConsentPlan {
    Offer(Action, Consent),
    Cancellation(Action, Consent),
}

impl Step<'_> {
    fn add_notice(&mut self, notice: Notice) {
        if !self.output.notices.contains(&notice) {
            self.output.notices.push(notice);
        }
    }

    /// Runs an action whose result the dialogue waits for.
    fn start_action(&mut self, operation: Operation, arguments: &impl Serialize) {
        self.output.actions.push(build_action(operation, arguments));
        self.wait_for_result(operation);
    }

    fn wait_for_result(&mut self, operation: Operation) {
        self.state.phase = state::Phase::Result(operation);
        self.output.has_started_action = true;
    }
}

fn build_action(operation: Operation, arguments: &impl Serialize) -> Action {
    let action = Action::new(operation.tool_name(), serde_json::json!(arguments));
    match operation {
        Operation::PayOffer => action,
        _ => action.allow_deferral(),
    }
}
