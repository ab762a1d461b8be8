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
mod questionnaire;
mod reply;
mod requests;
mod results;
mod state;
mod turn;

use std::sync::Arc;

use kiln_agent::{Action, Agent, Consent, Ending, Prompts, Reply, StepInput, Trigger};
use serde::Serialize;
use serde_json::Value;

use self::state::{Notice, Request, State};
use crate::Definition;
use crate::api::Operation;
use crate::interpreter::{GrammarInterpreter, Interpreter};
use crate::language::{Language, Rule, Text, Utterance};

/// Takes a claim from the policy number to the payout.
#[derive(Debug)]
pub struct ClaimsAgent<I> {
    /// The languages and the insurer's own questions.
    pub definition: Arc<Definition>,
    /// Proposes what each turn asks for, other than a closed answer.
    pub interpreter: I,
}

impl<I: Interpreter> Agent for ClaimsAgent<I> {
    type State = State;

    const VERSION: u32 = 5;

    fn migrate_state(version: u32, state: Value) -> Value {
        match version {
            4 => state,
            _ => serde_json::json!(migration::convert_state(&state)),
        }
    }

    fn prompts(&self) -> Prompts {
        self.definition.build_prompts()
    }

    fn build_reply(&self, state: &mut State, input: &StepInput) -> Reply {
        let languages = &self.definition.languages;
        let current = languages
            .iter()
            .find(|language| language.get_tag() == state.language);
        let current = current.unwrap_or(&languages[0]);
        let requested = languages.iter().find(|language| {
            language.get_tag() != current.get_tag()
                && input.trigger() != Trigger::ActionResult
                && Utterance::parse(language, &input.transcript).matches(Rule::LanguageRequest)
        });
        if let Some(language) = requested {
            state.language = language.get_tag().into();
        }
        if input.pending_ending() != Ending::Transfer
            && !state.requests.contains(&Request::Transfer)
        {
            state.transfer = None;
        }
        let mut step = Step {
            definition: &self.definition,
            language: requested.unwrap_or(current),
            interpreter: &self.interpreter,
            state,
            input,
            output: Output {
                is_language_request: requested.is_some(),
                ..Output::default()
            },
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
            definition: Arc::clone(Definition::get_default()),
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
    definition: &'a Definition,
    language: &'a Language,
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
    /// The words of the turn that state an answer to one of the insurer's questions.
    answer_word_count: usize,
    is_language_request: bool,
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
