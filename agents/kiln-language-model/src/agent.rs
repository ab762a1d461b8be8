//! One step: updates the chat history, asks the model, and plans its tool call.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use kiln_agent::{
    Action, ActionResult, ActionStatus, AgentError, Consent, Ending, Prompts, Reply, Speech,
    StepInput, StreamingAgent, Trigger,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::Settings;
use crate::chat::{ChatEndpoints, ChatRequest, FunctionCall};
use crate::replies::{REPLY_TOOL, Replies};
use crate::tool_call::ActionFields;

/// The state is logged with every step, so the messages of earlier turns are dropped beyond this size.
const MAX_HISTORY_BYTES: usize = 16 << 10;
/// Completions in one step. Each after the first follows an invalid tool call or the token limit.
const MAX_COMPLETION_COUNT: usize = 2;
/// Actions between two turns of the caller.
const MAX_ACTION_COUNT: u32 = 6;
pub(crate) const ENDING_TOOLS: [(&str, Ending, &str); 2] = [
    (
        "end_call",
        Ending::HangUp,
        "Hang up, after the caller has said goodbye.",
    ),
    (
        "transfer_call",
        Ending::Transfer,
        "Transfer the caller to a person.",
    ),
];

/// An agent that a language model drives.
pub struct LanguageModelAgent {
    settings: Settings,
    prompts: Prompts,
    endpoints: ChatEndpoints,
    /// `None` if the model's text is spoken.
    replies: Option<Replies>,
    tool_declarations: Vec<Value>,
}

/// The state of one call.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct State {
    /// Chat messages, in groups that are valid only together.
    history: Vec<Vec<Value>>,
    /// The calls whose results are outstanding; at most one for each tool.
    pending_calls: Vec<FunctionCall>,
    /// `caller_number`, and the last successful result of each tool.
    trusted_values: Value,
    /// The last write of each tool, unless it was rejected.
    writes: BTreeMap<String, ActionFields>,
    /// Actions since the caller's last turn.
    action_count: u32,
    /// Tool calls in the whole call, which gives each its id.
    exchange_count: u32,
    /// An ending follows this step's reply.
    #[serde(skip)]
    is_ending: bool,
    /// This step has the words of a refusal, or the last words before a hang-up.
    #[serde(skip)]
    has_refusal: bool,
}

/// What the valid tool calls of one completion do.
#[derive(Default)]
struct PlannedCalls {
    /// The selected replies.
    sentences: Vec<String>,
    actions: Vec<Action>,
    consent: Option<(Action, Consent)>,
    ending: Option<Ending>,
    has_invalid_call: bool,
}

fn find_ending(call: &FunctionCall) -> Option<Ending> {
    let tool = ENDING_TOOLS.iter().find(|(name, ..)| *name == call.name);
    tool.map(|(_, ending, _)| *ending)
}

impl LanguageModelAgent {
    /// Validates `settings` and reads its API key. A step requires a Tokio runtime.
    pub fn new(settings: Settings) -> Result<Self> {
        settings.validate()?;
        let ending_declarations = ENDING_TOOLS.map(|(name, _, description)| {
            let function = json!({"name": name, "description": description, "parameters": {"type": "object", "properties": {}}});
            json!({"type": "function", "function": function})
        });
        let mut prompts = Prompts::from_texts(&settings.prompts)?;
        prompts.word_lists.number_length = settings.number_length.into();
        let replies = Replies::new(&settings, &prompts);
        Ok(Self {
            prompts,
            endpoints: ChatEndpoints::new(settings.list_endpoints())?,
            tool_declarations: settings
                .tools
                .iter()
                .map(|(name, tool)| tool.build_declaration(name))
                .chain(replies.iter().map(Replies::build_declaration))
                .chain(ending_declarations)
                .collect(),
            replies,
            settings,
        })
    }

    /// Returns this process's slots at the model's endpoints.
    pub fn get_capacity(&self) -> kiln_endpoint::Capacity {
        self.endpoints.get_capacity()
    }

    fn build_request(&self, state: &State, last_messages: Vec<Value>) -> ChatRequest {
        let instructions = json!({"role": "system", "content": self.settings.instructions});
        let messages: Vec<&Value> = [&instructions]
            .into_iter()
            .chain(state.history.iter().flatten())
            .chain(&last_messages)
            .collect();
        ChatRequest {
            messages: json!(messages),
            tools: Some(json!(self.tool_declarations)),
            requires_tool_call: self.replies.is_some(),
        }
    }

    /// Returns the reply that performs the valid ones of `calls`, if any. The model is told of the others.
    fn plan_calls(
        &self,
        state: &mut State,
        mut calls: Vec<FunctionCall>,
        has_spoken: bool,
    ) -> Option<Reply> {
        // A reply or an ending depends on the other calls, and a transfer takes precedence over a hang-up.
        calls.sort_by_key(|call| {
            let ending = find_ending(call).map(|ending| ending != Ending::Transfer);
            (ending, call.name == REPLY_TOOL)
        });
        let mut planned = PlannedCalls::default();
        for mut call in calls {
            if let Err(error) = self.plan_call(state, &call, &mut planned) {
                planned.has_invalid_call = true;
                // Servers refuse a history with malformed arguments.
                call.arguments = "{}".into();
                state.add_exchange(&call, json!({"error": error.to_string()}));
            }
        }
        let default_text = match planned.ending {
            Some(Ending::HangUp) => "Goodbye.",
            Some(_) => &self.prompts.transfer,
            None if planned.consent.is_some() => "",
            None if planned.actions.is_empty() && planned.sentences.is_empty() => return None,
            None => &self.prompts.filler,
        };
        if planned.sentences.is_empty() && !has_spoken {
            planned.sentences.push(default_text.into());
        }
        let reply = Reply::new(planned.sentences.join(" "))
            .with_ending(planned.ending.unwrap_or(Ending::Continue));
        let reply = planned.actions.into_iter().fold(reply, Reply::with_action);
        Some(match planned.consent {
            Some((action, consent)) => reply.request_consent(action, consent),
            None => reply,
        })
    }

    /// Adds `call` to `planned`. An error is a message for the model.
    fn plan_call(
        &self,
        state: &mut State,
        call: &FunctionCall,
        planned: &mut PlannedCalls,
    ) -> Result<()> {
        if let Some(ending) = find_ending(call) {
            ensure!(
                !planned.has_invalid_call && planned.consent.is_none() && planned.ending.is_none(),
                "not done, because another tool call of this reply failed or is unfinished"
            );
            (planned.ending, state.is_ending) = (Some(ending), true);
            let call = FunctionCall {
                arguments: "{}".into(),
                ..call.clone()
            };
            let status = "it happens after your reply, unless the caller speaks again";
            state.add_exchange(&call, json!({"status": status}));
            return Ok(());
        }
        if let (REPLY_TOOL, Some(replies)) = (call.name.as_str(), &self.replies) {
            ensure!(
                !planned.has_invalid_call,
                "not said, because another tool call of this reply failed"
            );
            (planned.sentences).push(replies.render_reply(&call.arguments, &state.trusted_values)?);
            return Ok(());
        }
        let tool = self
            .settings
            .tools
            .get(&call.name)
            .context("no tool has this name")?;
        ensure!(
            state.action_count < MAX_ACTION_COUNT,
            "answer the caller before calling another tool"
        );
        ensure!(
            state
                .pending_calls
                .iter()
                .all(|pending| pending.name != call.name),
            "this tool is still running"
        );
        if tool.consent.is_some() {
            ensure!(!state.is_ending, "the call is ending");
            ensure!(!state.has_refusal, "the caller has just refused");
            ensure!(
                planned.consent.is_none(),
                "the caller can approve only one tool call at a time"
            );
        }
        let fields = tool.build_action(&call.arguments, &state.trusted_values)?;
        // The result of a repetition would be `Duplicate`, and replace the one that other tools use.
        ensure!(
            tool.consent.is_some()
                || state.trusted_values[&call.name].is_null()
                || (state.writes.get(&call.name)).is_none_or(|earlier| !fields.repeats(earlier)),
            "not done again: it was done earlier, and this tool cannot change it"
        );
        let action = fields.to_action(&call.name);
        if tool.is_write() {
            state.writes.insert(call.name.clone(), fields);
        }
        state.action_count += 1;
        state.pending_calls.push(call.clone());
        // Until this call succeeds, no other tool may use the result of an earlier one.
        state.trusted_values[&call.name] = Value::Null;
        match &tool.consent {
            Some(templates) => {
                planned.consent = Some((action, Consent::from_templates(templates.clone())))
            }
            None => planned.actions.push(action),
        }
        Ok(())
    }
}

impl StreamingAgent for LanguageModelAgent {
    type State = State;
    const CAN_CONTINUE: bool = true;

    fn prompts(&self) -> Prompts {
        self.prompts.clone()
    }

    async fn stream_reply(
        &self,
        state: &mut State,
        input: &StepInput,
        speech: &mut Speech,
    ) -> Result<Reply, AgentError> {
        state.apply_input(input);
        let follow_up = self.settings.get_follow_up();
        // The platform states the outcome of consent, and the model gets no chance to contradict it.
        if input.trigger() == Trigger::ActionResult
            && input.transcript.is_empty()
            && input
                .results
                .iter()
                .all(|result| result.spoken_text.is_some())
        {
            return Ok(Reply::new(if state.is_ending { "" } else { follow_up }));
        }
        if self.replies.is_none() {
            return self.stream_text(state, speech).await;
        }
        self.select_reply(state, input, speech).await
    }
}

impl LanguageModelAgent {
    /// States the outcomes of `input`, and then what the model selects.
    async fn select_reply(
        &self,
        state: &mut State,
        input: &StepInput,
        speech: &mut Speech,
    ) -> Result<Reply, AgentError> {
        let outcomes = input
            .results
            .iter()
            .filter_map(|result| (self.settings.tools.get(&result.tool))?.render_outcome(result));
        let outcomes = Vec::from_iter(outcomes).join(" ");
        // A step that continues after a failover may have said them.
        if speech.get_text().is_empty() {
            speech.say_text(&format!("{outcomes} "));
        } else if let Some(rest) = outcomes.strip_prefix(speech.get_text()) {
            speech.say_text(&format!("{rest} "));
        }
        let mut has_text = false;
        for _ in 0..MAX_COMPLETION_COUNT {
            let hint =
                json!({"role": "user", "content": "(The caller has not heard that. Call a tool.)"});
            let request = self.build_request(state, Vec::from_iter(has_text.then_some(hint)));
            let calls = (self
                .endpoints
                .stream_completion(&request, false, speech)
                .await?)
                .unwrap_or_default();
            has_text = calls.is_empty();
            if let Some(reply) = self.plan_calls(state, calls, false) {
                return Ok(reply);
            }
        }
        Ok(Reply::new(match (state.is_ending, outcomes.is_empty()) {
            (true, _) => "",
            (false, true) => self.settings.get_apology(),
            (false, false) => self.settings.get_follow_up(),
        }))
    }

    /// Speaks the model's own text.
    async fn stream_text(
        &self,
        state: &mut State,
        speech: &mut Speech,
    ) -> Result<Reply, AgentError> {
        // Whether the model has said something that no invalid tool call has followed.
        let mut has_answered = !speech.get_text().trim().is_empty();
        for _ in 0..MAX_COMPLETION_COUNT {
            let mut continuation = Vec::new();
            if !speech.get_text().trim().is_empty() {
                continuation = vec![
                    json!({"role": "assistant", "content": speech.get_text().trim()}),
                    json!({"role": "user", "content": "(Continue your reply from where it stopped, without repeating it.)"}),
                ];
                speech.say_text(" ");
            }
            let request = self.build_request(state, continuation);
            let text_length = speech.get_text().len();
            let Some(calls) = self
                .endpoints
                .stream_completion(&request, true, speech)
                .await?
            else {
                has_answered = false;
                continue;
            };
            if calls.is_empty() {
                has_answered |= !speech.get_text()[text_length..].trim().is_empty();
                break;
            }
            has_answered = false;
            if let Some(reply) = self.plan_calls(state, calls, !speech.get_text().trim().is_empty())
            {
                return Ok(reply);
            }
        }
        Ok(Reply::new(match has_answered || state.is_ending {
            true => "",
            false => self.settings.get_apology(),
        }))
    }
}

impl State {
    fn apply_input(&mut self, input: &StepInput) {
        self.trusted_values["caller_number"] = input.caller_number.as_str().into();
        for result in &input.results {
            self.apply_result(result);
        }
        if input.trigger() != Trigger::ActionResult {
            let heard_words = input.heard.iter().flat_map(|reply| {
                reply
                    .text
                    .split_whitespace()
                    .take(reply.heard_word_count as usize)
            });
            self.add_message("assistant", heard_words.collect::<Vec<_>>().join(" "));
            self.action_count = 0;
        }
        self.is_ending =
            input.trigger() == Trigger::ActionResult && input.pending_ending() != Ending::Continue;
        self.has_refusal = input.trigger() == Trigger::ActionResult && !input.transcript.is_empty();
        self.add_message("user", input.refusal_transcript().into());
        let warning = if input.has_gap {
            " (The line lost part of this. Ask the caller to repeat it.)"
        } else {
            ""
        };
        self.add_message("user", format!("{}{warning}", input.transcript));
        let turn_index = self
            .history
            .iter()
            .rposition(|group| group[0]["role"] == "user");
        let turn_length = turn_index.map_or(1, |index| self.history.len() - index);
        while self.history.len() > turn_length
            && json!(self.history).to_string().len() > MAX_HISTORY_BYTES
        {
            self.history.remove(0);
        }
    }

    fn apply_result(&mut self, result: &ActionResult) {
        let Some(index) = self
            .pending_calls
            .iter()
            .position(|call| call.name == result.tool)
        else {
            return;
        };
        let call = match result.status() {
            ActionStatus::Delayed => self.pending_calls[index].clone(),
            _ => self.pending_calls.remove(index),
        };
        let body: Value = serde_json::from_str(&result.body).unwrap_or_default();
        let status = match result.status() {
            ActionStatus::Succeeded => {
                self.trusted_values[&result.tool] = body.clone();
                "done"
            }
            ActionStatus::Rejected => {
                self.writes.remove(&result.tool);
                "not done"
            }
            ActionStatus::Delayed | ActionStatus::Parked => "the outcome is unknown",
            ActionStatus::Withdrawn => "not done: the caller has not approved",
            ActionStatus::Refused => "not done: the caller refused",
            ActionStatus::Duplicate => "not done again: it was requested earlier",
        };
        self.add_exchange(&call, json!({"status": status, "result": body}));
    }

    fn add_message(&mut self, role: &str, content: String) {
        if !content.is_empty() {
            self.history
                .push(vec![json!({"role": role, "content": content})]);
        }
    }

    fn add_exchange(&mut self, call: &FunctionCall, result: Value) {
        self.exchange_count += 1;
        let id = format!("call{:05}", self.exchange_count);
        self.history.push(vec![
            json!({"role": "assistant", "content": "", "tool_calls": [{"id": id, "type": "function", "function": call}]}),
            json!({"role": "tool", "tool_call_id": id, "content": result.to_string()}),
        ]);
    }
}
