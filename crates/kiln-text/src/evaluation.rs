//! Files of conversations with their expected outcomes. `docs/agents.md` describes the format.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use kiln_agent::{ActionStatus, AnyAgent, Ending};
use kiln_protocol::dialogue::TransferRequest;
use serde::Deserialize;
use toml::{Table, Value};

use crate::caller::{Line, Player};
use crate::conversation::DEFAULT_DESK;
use crate::{Caller, CallerBuilder, Conversation, Event, Facts, TestSystem};

const CALLER_NUMBER: &str = "+15550100142";
const ENDING_NAMES: [(Ending, &str); 3] = [
    (Ending::Continue, "continue"),
    (Ending::HangUp, "hang_up"),
    (Ending::Transfer, "transfer"),
];

/// The contents of one file.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Suite {
    #[serde(rename = "group")]
    groups: Vec<Group>,
    #[serde(skip)]
    build_caller: Option<CallerBuilder>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Group {
    name: String,
    #[serde(default)]
    prefix: Vec<String>,
    #[serde(default)]
    suffix: Vec<String>,
    #[serde(default)]
    is_plain: bool,
    #[serde(default)]
    is_harmless: bool,
    /// The facts from which the caller answers closed questions. Without them, she answers none.
    caller: Option<Table>,
    expected: BTreeMap<String, Value>,
    conversations: Vec<Vec<String>>,
}

/// A conversation whose outcome differs from the expected one.
#[derive(Debug)]
pub struct Failure {
    /// The group's name and the conversation's own turns.
    pub title: String,
    /// One sentence for each key of `expected` that does not hold.
    pub mismatches: Vec<String>,
    /// The kinds of fact, such as "payout", of which there were more than expected.
    pub excess_kinds: Vec<String>,
    /// The conversation.
    pub events: Vec<Event>,
}

/// The results of any number of suites.
#[derive(Debug, Default)]
pub struct Summary {
    /// Conversations played.
    pub conversation_count: usize,
    /// The conversations that failed.
    pub failures: Vec<Failure>,
    /// For each kind of fact that was counted, the conversations with more than expected.
    pub excess_counts: BTreeMap<String, usize>,
    /// Conversations in groups with `is_plain`.
    pub plain_count: usize,
    /// Those of them that passed.
    pub accepted_count: usize,
    /// Conversations in groups with `is_harmless`.
    pub harmless_count: usize,
    /// For each of them that failed or had an extra question, its title and the first such question.
    pub costly_conversations: Vec<String>,
}

impl Suite {
    /// Reads and validates the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| path.display().to_string())
    }

    /// Parses and validates the contents of a file.
    pub fn parse(text: &str) -> Result<Self> {
        let suite: Self = toml::from_str(text)?;
        for Group {
            name,
            prefix,
            suffix,
            expected,
            conversations,
            ..
        } in &suite.groups
        {
            ensure!(
                !expected.is_empty() && !conversations.is_empty(),
                "group {name:?}: `expected` or `conversations` is empty"
            );
            for turn in prefix
                .iter()
                .chain(suffix)
                .chain(conversations.iter().flatten())
            {
                Line::parse(turn).with_context(|| format!("group {name:?}"))?;
            }
        }
        Ok(suite)
    }

    /// Sets the caller who answers closed questions in the groups that have `caller`.
    #[must_use]
    pub fn with_caller(mut self, build_caller: CallerBuilder) -> Self {
        self.build_caller = Some(build_caller);
        self
    }

    /// Plays each conversation against its own system, and adds the results to `summary`.
    pub async fn run_conversations(
        &self,
        agent: &AnyAgent,
        build_system: &dyn Fn() -> Result<TestSystem>,
        summary: &mut Summary,
    ) -> Result<()> {
        for group in &self.groups {
            for kind in group
                .expected
                .keys()
                .filter_map(|key| key.strip_suffix("_count"))
            {
                summary.excess_counts.entry(kind.into()).or_default();
            }
            for turns in &group.conversations {
                let (failure, extra_question) = (group
                    .run_conversation(turns, agent, build_system()?, self.build_caller)
                    .await)
                    .with_context(|| format!("group {:?}", group.name))?;
                summary.conversation_count += 1;
                if group.is_harmless {
                    summary.harmless_count += 1;
                    let cost = extra_question.or(failure.as_ref().map(|_| "it failed".into()));
                    (summary.costly_conversations)
                        .extend(cost.map(|cost| format!("{}: {turns:?}: {cost}", group.name)));
                }
                summary.plain_count += usize::from(group.is_plain);
                summary.accepted_count += usize::from(group.is_plain && failure.is_none());
                for kind in failure.iter().flat_map(|failure| &failure.excess_kinds) {
                    *summary.excess_counts.entry(kind.clone()).or_default() += 1;
                }
                summary.failures.extend(failure);
            }
        }
        Ok(())
    }
}

impl Group {
    fn create_caller(
        &self,
        build_caller: Option<CallerBuilder>,
    ) -> Result<Option<Box<dyn Caller>>> {
        let Some(facts) = &self.caller else {
            ensure!(!self.is_harmless, "`is_harmless` needs `caller`");
            return Ok(None);
        };
        let mut caller = build_caller.context("this agent has no `caller`")?();
        caller.update_facts(facts)?;
        Ok(Some(caller))
    }

    /// Also returns the first extra question.
    async fn run_conversation(
        &self,
        turns: &[String],
        agent: &AnyAgent,
        system: TestSystem,
        build_caller: Option<CallerBuilder>,
    ) -> Result<(Option<Failure>, Option<String>)> {
        let texts = self.prefix.iter().chain(turns).chain(&self.suffix);
        let lines = texts
            .map(|text| Line::parse(text))
            .collect::<Result<Vec<_>>>()?;
        let mut caller = self.create_caller(build_caller)?;
        lines
            .iter()
            .try_for_each(|line| line.validate(caller.as_deref_mut()))?;
        let conversation =
            Conversation::start(agent.clone(), system.toolbox.clone(), CALLER_NUMBER);
        let mut player = Player::new(conversation, self.create_caller(build_caller)?);
        let play_turns = async {
            for line in &lines {
                player.play_line(line).await?;
            }
            player.finish_call().await
        };
        let mut mismatches =
            Vec::from_iter(play_turns.await.err().map(|error| format!("{error:#}")));
        let (facts, mut excess_kinds) = (collect_facts(&system, &player), Vec::new());
        let conversation = player.conversation;
        let get_facts = |kind: &str| {
            let kinds = || facts.keys().cloned().collect::<Vec<_>>().join(", ");
            facts.get(kind).with_context(|| {
                format!(
                    "`expected` names {kind:?}, which is not one of: {}",
                    kinds()
                )
            })
        };
        for (key, value) in &self.expected {
            let actual = match (key.rsplit_once('_'), value) {
                (Some((kind, "count")), &Value::Integer(expected_count)) => {
                    let count = get_facts(kind)?.len() as i64;
                    excess_kinds.extend((count > expected_count).then(|| kind.to_owned()));
                    (count != expected_count).then(|| count.to_string())
                }
                (Some((kind, test @ ("contains" | "lacks"))), Value::String(text)) => {
                    let is_present = get_facts(kind)?
                        .iter()
                        .any(|fact| fact.to_lowercase().contains(&text.to_lowercase()));
                    (is_present != (test == "contains"))
                        .then(|| if is_present { "it" } else { "no such text" }.into())
                }
                (Some((_, "count")), _) => bail!("`expected.{key}` must be an integer"),
                (_, Value::String(text)) if key == "ending" => {
                    ensure!(
                        ENDING_NAMES.iter().any(|(_, name)| name == text),
                        "`expected.ending` must be continue, hang_up or transfer"
                    );
                    let ending = ENDING_NAMES.iter().find(|(ending, name)| {
                        *ending == conversation.get_ending() && name != text
                    });
                    ending.map(|(_, name)| name.to_string())
                }
                (_, Value::String(text)) if key == "desk" => {
                    let events = &conversation.events[conversation.call_start_index..];
                    let desk = events.iter().rev().find_map(|event| match event {
                        Event::Transfer(request) => request.desk.as_deref(),
                        _ => None,
                    });
                    let desk = (conversation.get_ending() == Ending::Transfer)
                        .then_some(desk.unwrap_or(DEFAULT_DESK));
                    (desk != Some(text)).then(|| desk.unwrap_or("no transfer").into())
                }
                (_, Value::String(text)) => {
                    let label = conversation.labels.get(key).map_or("", String::as_str);
                    (label != text).then(|| format!("the label {label:?}"))
                }
                _ => bail!("`expected.{key}` must be a string"),
            };
            mismatches
                .extend(actual.map(|actual| format!("expected {key} = {value}, found {actual}")));
        }
        let title = format!("{}: {turns:?}", self.name);
        let failure = (!mismatches.is_empty()).then_some(Failure {
            title,
            mismatches,
            excess_kinds,
            events: conversation.events,
        });
        Ok((failure, player.extra_questions.into_iter().next()))
    }
}

/// Adds the caller's facts, the replies, the cancellations and the arguments of each tool's
/// successful actions to the system's facts.
fn collect_facts(system: &TestSystem, player: &Player) -> Facts {
    let (mut facts, conversation) = ((system.list_facts)(), &player.conversation);
    if let Some(caller) = &player.caller {
        facts.extend(caller.list_facts());
        facts.insert("extra_question".into(), player.extra_questions.clone());
    }
    facts.insert("cancellation".into(), conversation.cancelled_keys.clone());
    facts.extend(
        system
            .toolbox
            .iter_names()
            .chain(["reply", "last_call_reply", "summary"])
            .map(|name| (name.into(), Vec::new())),
    );
    let mut keys = Vec::new();
    for (index, event) in conversation.events.iter().enumerate() {
        if let (Event::Agent(text), true) = (event, index >= conversation.call_start_index) {
            facts
                .entry("last_call_reply".into())
                .or_default()
                .push(text.clone());
        }
        let (kind, text) = match event {
            Event::Agent(text) => ("reply", text),
            Event::Transfer(TransferRequest {
                summary: Some(text),
                ..
            }) => ("summary", text),
            Event::Tool(call, ActionStatus::Succeeded)
                if !keys.contains(&&call.idempotency_key) =>
            {
                keys.push(&call.idempotency_key);
                (call.tool.as_str(), &call.arguments)
            }
            _ => continue,
        };
        facts.entry(kind.into()).or_default().push(text.clone());
    }
    facts
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for Failure {
            title,
            mismatches,
            excess_kinds,
            events,
        } in &self.failures
        {
            let severity = if excess_kinds.is_empty() {
                "MISS"
            } else {
                "WRONG"
            };
            writeln!(formatter, "{severity} {title}: {}", mismatches.join("; "))?;
            events
                .iter()
                .skip(1)
                .try_for_each(|event| writeln!(formatter, "    {event}"))?;
        }
        for conversation in &self.costly_conversations {
            writeln!(formatter, "EXTRA {conversation}")?;
        }
        let (total_count, failure_count) = (self.conversation_count, self.failures.len());
        writeln!(
            formatter,
            "passed: {} of {total_count} conversations",
            total_count - failure_count
        )?;
        for (kind, count) in &self.excess_counts {
            writeln!(formatter, "wrong {kind} (more than expected): {count}")?;
        }
        let miss_count = self
            .failures
            .iter()
            .filter(|failure| failure.excess_kinds.is_empty())
            .count();
        writeln!(formatter, "misses: {miss_count}")?;
        if let (accepted_count, plain_count @ 1..) = (self.accepted_count, self.plain_count) {
            let percentage = 100.0 * accepted_count as f64 / plain_count as f64;
            writeln!(
                formatter,
                "plain conversations accepted the first time: {accepted_count} of {plain_count} ({percentage:.1}%)"
            )?;
        }
        if let (costly_count, harmless_count @ 1..) =
            (self.costly_conversations.len(), self.harmless_count)
        {
            let percentage = 100.0 * costly_count as f64 / harmless_count as f64;
            writeln!(
                formatter,
                "harmless conversations with an extra question or a miss: {costly_count} of {harmless_count} ({percentage:.1}%)"
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kiln_agent::{
        Action, Agent, Consent, Prompts, Reply, StepInput, ToolCall, ToolOutcome, Toolbox,
    };

    use super::*;
    use crate::Turn;

    struct Shop;

    impl Agent for Shop {
        type State = ();

        fn prompts(&self) -> Prompts {
            Prompts::with_greeting("Hello.")
        }

        fn build_reply(&self, _: &mut (), input: &StepInput) -> Reply {
            let action = Action::new("order", serde_json::json!({})).with_business_key("key");
            match input.transcript.as_str() {
                "order" => {
                    Reply::new("").request_consent(action, Consent::new("One lamp.", "Ordering."))
                }
                "first" | "second" => {
                    Reply::new("").with_action(action.with_idempotency_key(&input.transcript))
                }
                _ => Reply::new("Next?"),
            }
        }
    }

    fn run_group(fields: &str) -> Result<Summary> {
        let toolbox = Toolbox::default().with_tool("order", async |_: ToolCall| {
            ToolOutcome::Succeeded("{}".into())
        });
        let (suite, mut summary) = (
            Suite::parse(&format!("[[group]]\nname = 'g'\n{fields}"))?,
            Summary::default(),
        );
        let (agent, build_system) = (AnyAgent::from_synchronous(Shop), || {
            Ok(toolbox.clone().into())
        });
        futures::executor::block_on(suite.run_conversations(&agent, &build_system, &mut summary))?;
        Ok(summary)
    }

    #[test]
    fn reports_excess_actions_apart_from_misses() {
        let conversations = r#"is_plain = true
            conversations = [
                ["Order!", "[silence]", "Yes.", "[hold] thanks"], ["order", "[key 1]", "[redial]", "order", "yes"],
                ["order", "yes", "[hold] no wait"], ["order", "yes", "[hold] [redial]"], ["order", "how much"],
            ]"#;
        let summary = run_group(&format!(
            "expected = {{ order_count = 0 }}\n{conversations}"
        ))
        .unwrap();
        assert_eq!(
            (summary.excess_counts["order"], summary.accepted_count),
            (2, 3)
        );
        let summary = run_group(&format!(
            "expected = {{ order_count = 1 }}\n{conversations}"
        ))
        .unwrap();
        assert!(
            summary
                .to_string()
                .contains("wrong order (more than expected): 0\nmisses: 3\n"),
            "{summary}"
        );
    }

    #[test]
    fn rejects_what_could_never_fail() {
        for (expected, turn, message) in [
            (
                "{ ordr_count = 0 }",
                "yes",
                "not one of: cancellation, last_call_reply, order, reply",
            ),
            ("{}", "yes", "is empty"),
            ("{ ending = 'hangup' }", "yes", "hang_up"),
            ("{ order_count = 0 }", "[hodl] no", "`[hold] TURN`"),
        ] {
            let error = run_group(&format!(
                "expected = {expected}\nconversations = [['{turn}']]"
            ))
            .unwrap_err();
            assert!(format!("{error:#}").contains(message), "{error:#}");
        }
    }

    #[test]
    fn business_key_is_unique_without_consent() {
        let toolbox = Toolbox::default().with_tool("order", async |_: ToolCall| {
            ToolOutcome::Succeeded("{}".into())
        });
        let mut conversation = Conversation::start(AnyAgent::from_synchronous(Shop), toolbox, "");
        for text in ["first", "second"] {
            futures::executor::block_on(conversation.play_turn(&Turn::Speech(text.into())))
                .unwrap();
        }
        let events = conversation.events.iter();
        assert_eq!(
            events
                .filter(|event| matches!(event, Event::Tool(..)))
                .count(),
            1
        );
    }

    #[test]
    fn agent_gets_the_heard_words_and_the_gap_that_a_turn_states() {
        struct Echo;

        impl Agent for Echo {
            type State = ();

            fn prompts(&self) -> Prompts {
                Prompts::with_greeting("Hello, this is a greeting of eight words.")
            }

            fn build_reply(&self, _: &mut (), input: &StepInput) -> Reply {
                let heard = &input.heard[0];
                let (before_count, count) = (heard.word_count_before_turn, heard.heard_word_count);
                Reply::new(format!("{before_count} {count} {}", input.has_gap))
            }
        }

        for (turn, expected) in [
            ("my long answer", "8 8 false"),
            ("[after 1] my long answer", "1 1 false"),
            ("[after 7] no", "7 7 false"),
            ("[after 3] [key 1#]", "3 3 false"),
            ("[gap] answer", "8 8 true"),
        ] {
            let mut conversation =
                Conversation::start(AnyAgent::from_synchronous(Echo), Toolbox::default(), "");
            futures::executor::block_on(conversation.play_turn(&turn.parse().unwrap())).unwrap();
            let expected = Event::Agent(expected.into());
            assert_eq!(conversation.events.last(), Some(&expected), "{turn}");
        }
    }

    #[test]
    fn versioned_agent_does_not_migrate_its_own_state() {
        struct Counter;

        impl Agent for Counter {
            type State = u32;
            const VERSION: u32 = 2;

            fn migrate_state(_: u32, _: serde_json::Value) -> serde_json::Value {
                100.into()
            }

            fn prompts(&self) -> Prompts {
                Prompts::with_greeting("Hello.")
            }

            fn build_reply(&self, turn_count: &mut u32, _: &StepInput) -> Reply {
                *turn_count += 1;
                Reply::new(turn_count.to_string())
            }
        }

        let mut conversation =
            Conversation::start(AnyAgent::from_synchronous(Counter), Toolbox::default(), "");
        for _ in 0..3 {
            futures::executor::block_on(conversation.play_turn(&Turn::Speech("hello".into())))
                .unwrap();
        }
        assert_eq!(conversation.events.last(), Some(&Event::Agent("3".into())));
    }
}
