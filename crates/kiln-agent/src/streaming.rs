//! Agents that await and stream their replies, such as those built on a language model.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use kiln_protocol::dialogue::AgentId;
use kiln_protocol::worker::{AgentDescription, Translation};
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::{Dialogue, Plan, Prompts, Reply, StepError, StepInput, finish_step, parse_state};

/// Why a [`StreamingAgent`] has no reply. The message is logged, so it must not quote the caller.
pub type AgentError = Box<dyn std::error::Error + Send + Sync>;

/// An asynchronous [`Agent`](crate::Agent), whose first words are synthesized while it writes the rest.
///
/// When a guess is cancelled, its future is dropped, which closes its requests.
///
/// ```
/// use kiln_agent::{AgentError, Prompts, Reply, Speech, StepInput, StreamingAgent};
///
/// struct Echo;
///
/// impl StreamingAgent for Echo {
///     type State = ();
///
///     fn prompts(&self) -> Prompts {
///         Prompts::with_greeting("Hello.")
///     }
///
///     async fn stream_reply(&self, _: &mut (), input: &StepInput, speech: &mut Speech) -> Result<Reply, AgentError> {
///         speech.say_text("You said: ");
///         Ok(Reply::new(&input.transcript))
///     }
/// }
/// ```
pub trait StreamingAgent: Send + Sync + 'static {
    /// See [`Agent::State`](crate::Agent::State).
    type State: Default + Serialize + DeserializeOwned + Send;

    /// Whether the agent continues from [`Speech::get_text`] instead of starting its reply again.
    /// Only then may the first clause play before the reply is complete.
    const CAN_CONTINUE: bool = false;

    /// See [`Agent::VERSION`](crate::Agent::VERSION).
    const VERSION: u32 = 0;

    /// See [`Agent::migrate_state`](crate::Agent::migrate_state).
    fn migrate_state(_version: u32, state: Value) -> Value {
        state
    }

    /// The texts that the platform plays without running a step.
    fn prompts(&self) -> Prompts;

    /// Runs one step. The text of the returned reply follows what was passed to `speech`.
    /// After an error, the platform runs the step again.
    fn stream_reply(
        &self,
        state: &mut Self::State,
        input: &StepInput,
        speech: &mut Speech,
    ) -> impl Future<Output = Result<Reply, AgentError>> + Send;
}

/// The text of a reply in progress.
pub struct Speech {
    text: String,
    /// The bytes of `text` that the platform has.
    sent_length: usize,
    send_words: Box<dyn FnMut(String) + Send>,
    on_timeout_extended: Box<dyn FnMut(Duration) + Send>,
}

impl Speech {
    /// Starts after `prefix`, and passes each run of complete words to `send_words`.
    pub fn new(prefix: &str, send_words: impl FnMut(String) + Send + 'static) -> Self {
        let text = if prefix.is_empty() {
            String::new()
        } else {
            format!("{prefix} ")
        };
        Self {
            sent_length: text.len(),
            text,
            send_words: Box::new(send_words),
            on_timeout_extended: Box::new(drop),
        }
    }

    /// Passes the argument of each [`Self::extend_timeout`] to `listener`.
    #[must_use]
    pub fn with_timeout_listener(
        mut self,
        listener: impl FnMut(Duration) + Send + 'static,
    ) -> Self {
        self.on_timeout_extended = Box::new(listener);
        self
    }

    /// Lets the step run for `timeout` from now without a word. Otherwise it has 10 s from its start or its last word.
    pub fn extend_timeout(&mut self, timeout: Duration) {
        (self.on_timeout_extended)(timeout);
    }

    /// Returns the reply so far. After a failover, it starts with the words that are already logged.
    pub fn get_text(&self) -> &str {
        &self.text
    }

    /// Appends `fragment`, which may end inside a word.
    pub fn say_text(&mut self, fragment: &str) {
        self.text.push_str(fragment);
        if let Some(length) = self.text[self.sent_length..].rfind(char::is_whitespace) {
            let words = join_words(&self.text[self.sent_length..][..length]);
            self.sent_length += length;
            if !words.is_empty() {
                (self.send_words)(words);
            }
        }
    }
}

fn join_words(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}

/// The object-safe form of a [`StreamingAgent`].
trait StreamingDialogue: Send + Sync {
    fn run_step<'a>(
        &'a self,
        input: &'a StepInput,
        speech: &'a mut Speech,
    ) -> BoxFuture<'a, Result<(String, Plan), StepError>>;
}

impl<A: StreamingAgent> StreamingDialogue for A {
    fn run_step<'a>(
        &'a self,
        input: &'a StepInput,
        speech: &'a mut Speech,
    ) -> BoxFuture<'a, Result<(String, Plan), StepError>> {
        Box::pin(async move {
            let mut state: A::State = parse_state(input, A::VERSION, A::migrate_state)?;
            let mut reply = self
                .stream_reply(&mut state, input, speech)
                .await
                .map_err(StepError::Agent)?;
            if let Some(next_input) = reply.build_follow_up_input(input) {
                speech.say_text(&format!(" {} ", std::mem::take(&mut reply.text)));
                let follow_up = self.stream_reply(&mut state, &next_input, speech).await;
                reply = reply.append_follow_up(follow_up.map_err(StepError::Agent)?);
            }
            let output = finish_step(&state, A::VERSION, input, reply)?;
            let last_words = format!("{} {}", &speech.text[speech.sent_length..], output.reply);
            Ok((join_words(&last_words), output.plan))
        })
    }
}

/// An agent of either kind. A clone shares it.
#[derive(Clone)]
pub struct AnyAgent {
    prompts: Arc<Prompts>,
    version: u32,
    kind: AgentKind,
}

#[derive(Clone)]
enum AgentKind {
    Synchronous(Arc<dyn Dialogue>),
    Streaming {
        dialogue: Arc<dyn StreamingDialogue>,
        can_continue: bool,
    },
}

impl AnyAgent {
    /// Wraps an [`Agent`](crate::Agent).
    pub fn from_synchronous(agent: impl Dialogue) -> Self {
        Self {
            prompts: Arc::new(agent.prompts()),
            version: agent.get_version(),
            kind: AgentKind::Synchronous(Arc::new(agent)),
        }
    }

    /// Wraps a [`StreamingAgent`].
    pub fn from_streaming<A: StreamingAgent>(agent: A) -> Self {
        Self {
            prompts: Arc::new(agent.prompts()),
            version: A::VERSION,
            kind: AgentKind::Streaming {
                dialogue: Arc::new(agent),
                can_continue: A::CAN_CONTINUE,
            },
        }
    }

    /// Returns the agent's fixed texts.
    pub fn get_prompts(&self) -> &Prompts {
        &self.prompts
    }

    /// Builds what a worker tells its controllers when it serves the agent as `name`.
    pub fn build_description(&self, name: &str) -> AgentDescription {
        AgentDescription {
            id: AgentId {
                name: name.into(),
                version: self.version,
            },
            prompts: self.prompts.list_texts(),
            line_fault: self.prompts.line_fault.clone(),
            word_lists: Some(self.prompts.word_lists.clone()),
            language: Some(self.prompts.language.clone()),
            translations: (self.prompts.translations.iter())
                .map(|prompts| {
                    let translation = Translation {
                        prompts: prompts.list_texts(),
                        line_fault: prompts.line_fault.clone(),
                        word_lists: Some(prompts.word_lists.clone()),
                    };
                    (prompts.language.clone(), translation)
                })
                .collect(),
        }
    }

    /// Returns whether the agent needs no runtime, and so works as a [`Dialogue`].
    pub fn is_synchronous(&self) -> bool {
        matches!(self.kind, AgentKind::Synchronous(_))
    }

    /// See [`StreamingAgent::CAN_CONTINUE`].
    pub fn can_continue(&self) -> bool {
        matches!(
            self.kind,
            AgentKind::Streaming {
                can_continue: true,
                ..
            }
        )
    }

    /// Runs one step, and returns the words that `speech` has not sent, and the plan.
    pub async fn run_step(
        &self,
        input: &StepInput,
        speech: &mut Speech,
    ) -> Result<(String, Plan), StepError> {
        match &self.kind {
            _ if !speech.text.is_empty() && !self.can_continue() => Err(StepError::CannotContinue),
            AgentKind::Synchronous(dialogue) => dialogue
                .run_step(input)
                .map(|output| (join_words(&output.reply), output.plan)),
            AgentKind::Streaming { dialogue, .. } => {
                crate::panics::catch_async_panic(dialogue.run_step(input, speech))
                    .await
                    .unwrap_or(Err(StepError::Panic))
            }
        }
    }
}

impl Dialogue for AnyAgent {
    fn prompts(&self) -> Prompts {
        self.get_prompts().clone()
    }

    fn get_version(&self) -> u32 {
        self.version
    }

    fn run_step(&self, input: &StepInput) -> Result<crate::StepOutput, StepError> {
        match &self.kind {
            AgentKind::Synchronous(dialogue) => dialogue.run_step(input),
            AgentKind::Streaming { .. } => {
                Err(StepError::Agent("a streaming agent needs a runtime".into()))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Spelling;

    impl StreamingAgent for Spelling {
        type State = u32;
        const CAN_CONTINUE: bool = true;
        const VERSION: u32 = 2;

        fn migrate_state(_: u32, state: Value) -> Value {
            state["count"].clone()
        }

        fn prompts(&self) -> Prompts {
            Prompts::with_greeting("")
        }

        async fn stream_reply(
            &self,
            state: &mut u32,
            input: &StepInput,
            speech: &mut Speech,
        ) -> Result<Reply, AgentError> {
            assert!(!input.has_gap);
            for fragment in ["He", "llo  the", "re,\nKi", "ara."] {
                speech.say_text(fragment);
            }
            *state += 1;
            Ok(Reply::new("Goodbye."))
        }
    }

    #[test]
    fn state_of_an_earlier_version_is_migrated_once() {
        for (state, state_version, expected_version) in
            [(r#"{"count":4}"#, None, Some(2)), ("4", Some(2), None)]
        {
            let input = StepInput {
                state: state.into(),
                state_version,
                ..Default::default()
            };
            let (_, plan) = futures::executor::block_on(
                AnyAgent::from_streaming(Spelling).run_step(&input, &mut Speech::new("", drop)),
            )
            .unwrap();
            assert_eq!(
                (plan.next_state.as_str(), plan.agent_version),
                ("5", expected_version)
            );
        }
    }

    #[test]
    fn sends_whole_new_words_and_contains_a_panic() {
        let agent = AnyAgent::from_streaming(Spelling);
        let (sender, receiver) = std::sync::mpsc::channel();
        let mut speech = Speech::new("Well.", move |words| sender.send(words).unwrap());
        let mut run_step = |has_gap| {
            futures::executor::block_on(agent.run_step(
                &StepInput {
                    has_gap,
                    ..Default::default()
                },
                &mut speech,
            ))
        };
        let (last_words, plan) = run_step(false).unwrap();
        assert_eq!(receiver.try_iter().collect::<Vec<_>>(), ["Hello", "there,"]);
        assert_eq!(
            (last_words.as_str(), plan.next_state.as_str()),
            ("Kiara. Goodbye.", "1")
        );
        assert!(matches!(run_step(true), Err(StepError::Panic)));
    }
}
