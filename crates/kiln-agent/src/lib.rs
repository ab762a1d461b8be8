//! The API for writing an agent: dialogue state, replies, tools and business keys.
//!
//! An [`Agent`] runs in `reasoning` workers, often on a partial transcript whose result is
//! discarded, so it must have no side effects. Side effects belong in a [`Tool`], which runs in a
//! `tool` worker only after the step that requested it is durable.
//!
//! ```
//! use kiln_agent::{Agent, Dialogue, Prompts, Reply, StepInput};
//!
//! struct Counter;
//!
//! impl Agent for Counter {
//!     type State = u32;
//!
//!     fn prompts(&self) -> Prompts {
//!         Prompts::with_greeting("Hello. Say something.")
//!     }
//!
//!     fn build_reply(&self, turn_count: &mut u32, _input: &StepInput) -> Reply {
//!         *turn_count += 1;
//!         Reply::new(format!("That was turn {turn_count}."))
//!     }
//! }
//!
//! let first = Counter.run_step(&StepInput::default())?;
//! let input = StepInput { state: first.plan.next_state, ..Default::default() };
//! assert_eq!(Counter.run_step(&input)?.reply, "That was turn 2.");
//! # Ok::<(), kiln_agent::StepError>(())
//! ```

mod heard;
mod limit;
mod older_controller;
mod panics;
mod prepared_step;
mod prompt_texts;
mod reply;
pub mod spoken;
mod streaming;
mod tool;

pub use kiln_consent::{Template, pattern};
pub use kiln_protocol::dialogue::{
    ActionResult, ActionStatus, AnswerKind, Ending, Plan, StepInput, Trigger,
};
pub use kiln_protocol::worker::WordLists;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

pub use crate::heard::HeardHistory;
pub use crate::limit::ConcurrencyLimit;
pub use crate::panics::{is_in_agent_code, mark_agent_thread};
pub use crate::prompt_texts::PromptError;
pub use crate::reply::{Action, Consent, Reply};
pub use crate::streaming::{AgentError, AnyAgent, Speech, StreamingAgent};
pub use crate::tool::{Tool, ToolCall, ToolOutcome, Toolbox};

/// A dialogue with typed state.
pub trait Agent: Send + Sync + 'static {
    /// Everything that the agent remembers about a call. It is logged with each committed step,
    /// and survives the loss of any process.
    type State: Default + Serialize + DeserializeOwned;

    /// Raise it when `State` or the tools change. A live call then stays on workers of its own
    /// version while there are any, and never returns to an older one.
    const VERSION: u32 = 0;

    /// Converts the `state` that an earlier `version` wrote to the JSON of this version's `State`.
    fn migrate_state(_version: u32, state: Value) -> Value {
        state
    }

    /// The texts that the platform plays without running a step.
    fn prompts(&self) -> Prompts;

    /// Answers a caller's turn or reports action results, and updates `state`.
    fn build_reply(&self, state: &mut Self::State, input: &StepInput) -> Reply;
}

/// Texts that are synthesized once, before any call.
#[derive(Debug, Clone, PartialEq)]
pub struct Prompts {
    /// Starts the call.
    pub greeting: String,
    /// Plays while a reply is late.
    pub filler: String,
    /// Plays when the caller stays silent.
    pub still_there: String,
    /// Plays when the caller's speech was recognized as nothing.
    pub say_again: String,
    /// Plays before the agent continues after a change of gateway in which the caller's words may be missing.
    pub line_fault: Option<String>,
    /// Announces a transfer that the platform starts.
    pub transfer: String,
    /// Plays after a failed transfer.
    pub transfer_failed: String,
    /// Plays before the platform ends a silent call.
    pub goodbye: String,
    /// Sentences that replies often contain, with `{placeholders}`. The built-in voice prepares them ahead.
    pub templates: Vec<String>,
    /// What the turn policy knows about the language of the call.
    pub word_lists: WordLists,
    /// The BCP 47 tag of that language. Calls start in it.
    pub language: String,
    /// The prompts of each other language to which [`Reply::switch_language`] may switch.
    pub translations: Vec<Prompts>,
}

impl Prompts {
    /// Returns generic English prompts with the given `greeting`.
    pub fn with_greeting(greeting: impl Into<String>) -> Self {
        Self {
            greeting: greeting.into(),
            language: kiln_protocol::DEFAULT_LANGUAGE.into(),
            translations: Vec::new(),
            templates: Vec::new(),
            word_lists: spoken::build_english_word_lists(),
            filler: "One moment please.".into(),
            still_there: "Are you still there?".into(),
            say_again: "Sorry, I missed that. Could you say that again?".into(),
            line_fault: None,
            transfer: "Sorry, I cannot continue. I am transferring you to a colleague.".into(),
            transfer_failed:
                "Sorry, the transfer failed, but I am on the line. Can I help with anything else?"
                    .into(),
            goodbye: "I cannot hear you, so please call again. Goodbye.".into(),
        }
    }
}

/// The object-safe form of an [`Agent`], whose state is JSON.
pub trait Dialogue: Send + Sync + 'static {
    /// See [`Agent::prompts`].
    fn prompts(&self) -> Prompts;

    /// See [`Agent::VERSION`].
    fn get_version(&self) -> u32 {
        0
    }

    /// Runs one step. It has no side effects.
    fn run_step(&self, input: &StepInput) -> Result<StepOutput, StepError>;
}

/// The result of one step.
#[derive(Debug, Clone, PartialEq)]
pub struct StepOutput {
    /// The text to speak.
    pub reply: String,
    /// The next state and the actions.
    pub plan: Plan,
}

/// Why a step has no output. The platform runs it again.
#[derive(Debug, thiserror::Error)]
pub enum StepError {
    /// The state does not convert to or from JSON. The message omits the JSON error's text, which
    /// may quote what the caller said.
    #[error("agent state does not match its type: {:?} error at column {}", .0.classify(), .0.column())]
    State(serde_json::Error),
    /// A [`StreamingAgent`] returned an error.
    #[error("the agent failed: {0}")]
    Agent(AgentError),
    /// The agent panicked.
    #[error("the agent panicked")]
    Panic,
    /// Part of the reply is logged, and the agent cannot continue from it.
    #[error("the agent cannot continue a reply")]
    CannotContinue,
}

impl<A: Agent> Dialogue for A {
    fn prompts(&self) -> Prompts {
        Agent::prompts(self)
    }

    fn get_version(&self) -> u32 {
        A::VERSION
    }

    fn run_step(&self, input: &StepInput) -> Result<StepOutput, StepError> {
        let run_step = |input: &StepInput| {
            let step = panics::catch_panic(|| {
                let mut state: A::State = parse_state(input, A::VERSION, A::migrate_state)?;
                let mut reply = self.build_reply(&mut state, input);
                if let Some(next_input) = reply.build_follow_up_input(input) {
                    reply = reply.append_follow_up(self.build_reply(&mut state, &next_input));
                }
                finish_step(&state, A::VERSION, input, reply)
            });
            step.unwrap_or(Err(StepError::Panic))
        };
        let mut output = run_step(input)?;
        output.plan.next_step = prepared_step::prepare_next_step(input, &output, run_step);
        Ok(output)
    }
}

fn parse_state<S: Default + DeserializeOwned>(
    input: &StepInput,
    version: u32,
    migrate_state: fn(u32, Value) -> Value,
) -> Result<S, StepError> {
    match input.state.as_str() {
        "" => Ok(S::default()),
        json if input.state_version() < version => serde_json::from_str(json)
            .and_then(|state| serde_json::from_value(migrate_state(input.state_version(), state)))
            .map_err(StepError::State),
        json => serde_json::from_str(json).map_err(StepError::State),
    }
}

fn finish_step(
    state: &impl Serialize,
    version: u32,
    input: &StepInput,
    reply: Reply,
) -> Result<StepOutput, StepError> {
    let Reply { text, mut plan } = reply;
    older_controller::adapt_plan(&mut plan, input);
    plan.agent_version = (version != input.state_version()).then_some(version);
    plan.next_state = serde_json::to_string(state).map_err(StepError::State)?;
    Ok(StepOutput { reply: text, plan })
}
