//! One caller's calls, with this module in the controller's role.

use std::collections::BTreeMap;
use std::sync::mpsc;

use anyhow::{Result, bail, ensure};
use kiln_agent::{AnyAgent, Speech, ToolCall, Toolbox};
use kiln_consent::{MAX_REQUEST_COUNT, Script, Template, Verdict, decide_text};
use kiln_protocol::dialogue::{
    Action, ActionResult, ActionStatus, Ending, HeardReply, StepInput, TransferRequest, Trigger,
};
use kiln_protocol::worker::ToolStatus;

use crate::Turn;

pub(crate) const DEFAULT_DESK: &str = "default";
/// Steps after one turn, past which the agent is taken to be in a loop.
const MAX_STEP_COUNT: usize = 32;
/// Attempts at an action with an unknown outcome, after which it is parked.
const MAX_ATTEMPT_COUNT: usize = 3;

/// Something that happened in a conversation.
#[derive(Debug, Clone, PartialEq)]
pub enum Event {
    /// The caller said this transcript.
    Caller(String),
    /// The caller heard this.
    Agent(String),
    /// A tool was invoked.
    Tool(ToolCall, ActionStatus),
    /// A reply named the desk or the summary of its transfer.
    Transfer(TransferRequest),
}

impl std::fmt::Display for Event {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Caller(text) => write!(formatter, "caller: {text}"),
            Self::Agent(text) => write!(formatter, "agent:  {text}"),
            Self::Transfer(request) => {
                let desk = request.desk.as_deref().unwrap_or(DEFAULT_DESK);
                write!(formatter, "desk:   {desk}: {}", request.summary())
            }
            Self::Tool(call, status) => write!(
                formatter,
                "tool:   {} {} {status:?}",
                call.tool, call.arguments
            ),
        }
    }
}

/// A request for consent that has no outcome yet.
struct OpenRequest {
    action: Action,
    notification: Option<Action>,
    script: Script,
    /// The approval and the turns since. The hold is running if there are any.
    turns: Vec<String>,
}

/// The state that a redial resets.
#[derive(Default)]
struct Call {
    /// The next step's input so far.
    input: StepInput,
    request: Option<OpenRequest>,
    request_count: u32,
    ending: Ending,
    closing_actions: Vec<Action>,
    /// The input of the last step, if its plan is provisional.
    held_input: Option<StepInput>,
}

/// A text conversation with an agent.
pub struct Conversation {
    agent: AnyAgent,
    toolbox: Toolbox,
    caller_number: String,
    call: Call,
    /// The business keys that were released and not rejected.
    released_keys: Vec<String>,
    /// Everything that has happened, in order.
    pub events: Vec<Event>,
    /// The labels of the plans so far.
    pub labels: BTreeMap<String, String>,
    /// The business keys of the refusals that the agent has stored outside a request for consent.
    pub cancelled_keys: Vec<String>,
    pub(crate) call_count: usize,
    /// The index in `events` of the current call's greeting.
    pub(crate) call_start_index: usize,
}

impl Conversation {
    /// Starts a call from `caller_number`, and plays the greeting.
    pub fn start(agent: AnyAgent, toolbox: Toolbox, caller_number: &str) -> Self {
        let mut conversation = Self {
            agent,
            toolbox,
            caller_number: caller_number.into(),
            call: Call::default(),
            released_keys: Vec::new(),
            events: Vec::new(),
            labels: BTreeMap::new(),
            cancelled_keys: Vec::new(),
            call_count: 0,
            call_start_index: 0,
        };
        conversation.start_call();
        conversation
    }

    /// Returns how the call has ended. After that, only [`Turn::Redial`] has an effect.
    pub fn get_ending(&self) -> Ending {
        self.call.ending
    }

    pub(crate) fn get_caller_number(&self) -> &str {
        &self.caller_number
    }

    /// Returns whether the caller has approved an action and can still withdraw.
    pub fn is_in_hold(&self) -> bool {
        self.call
            .request
            .as_ref()
            .is_some_and(|request| !request.turns.is_empty())
    }

    /// Plays `turn`, and every step and tool that follows from it. A hold stays open.
    /// An interruption of a hold's announcement is a turn in that hold.
    pub async fn play_turn(&mut self, mut turn: &Turn) -> Result<()> {
        if self.continues_held_turn(turn) {
            return self.continue_held_turn(turn).await;
        } else if !matches!(turn, Turn::InHold(_) | Turn::Interruption(..)) {
            self.finish_hold().await?;
        }
        self.finish_held_turn().await?;
        loop {
            let input = &mut self.call.input;
            turn = match turn {
                Turn::InHold(inner) => inner,
                Turn::Fragment(inner) => {
                    input.has_gap = true;
                    input
                        .heard
                        .iter_mut()
                        .for_each(|reply| reply.word_count_before_turn = 0);
                    inner
                }
                Turn::Interruption(word_count, inner) => {
                    if let Some(reply) = input.heard.last_mut() {
                        reply.heard_word_count = reply.heard_word_count.min(*word_count);
                        reply.word_count_before_turn = reply.heard_word_count;
                    }
                    inner
                }
                _ => break,
            };
        }
        match turn {
            Turn::Redial | Turn::RedialFrom(_) => {
                let parked_request = self
                    .call
                    .request
                    .take_if(|request| !request.turns.is_empty());
                if let Some(notification) = parked_request.and_then(|request| request.notification)
                {
                    self.run_action(&notification).await;
                }
                self.finish_call().await?;
                if let Turn::RedialFrom(number) = turn {
                    self.caller_number.clone_from(number);
                }
                self.start_call();
            }
            _ if self.call.ending != Ending::Continue => {}
            Turn::Speech(transcript) => self.answer_turn(Trigger::Speech, transcript).await?,
            Turn::Keys(keys) => self.answer_turn(Trigger::Keypad, keys).await?,
            _ if self.is_in_hold() => self.finish_hold().await?,
            _ => match self.call.request.take() {
                Some(request) => self.play_request(String::new(), request),
                None => self.play_text(self.agent.get_prompts().still_there.clone(), true),
            },
        }
        self.call.input.has_gap = false;
        Ok(())
    }

    /// Returns whether `turn` is speech that begins during a provisional reply.
    pub(crate) fn continues_held_turn(&self, turn: &Turn) -> bool {
        let reply_word_count =
            (self.call.input.heard.last()).map_or(0, |reply| reply.heard_word_count);
        self.call.held_input.is_some()
            && match turn {
                Turn::Interruption(word_count, _) if *word_count >= reply_word_count => false,
                Turn::InHold(inner) | Turn::Interruption(_, inner) => {
                    matches!(**inner, Turn::Speech(_))
                }
                _ => false,
            }
    }

    async fn continue_held_turn(&mut self, turn: &Turn) -> Result<()> {
        if let Turn::InHold(inner) | Turn::Interruption(_, inner) = turn
            && let Turn::Speech(text) = &**inner
            && let Some(input) = self.call.held_input.take()
        {
            let text = format!("{} {text}", input.transcript);
            self.call.input = input;
            self.answer_turn(Trigger::Speech, &text).await?;
            self.call.input.has_gap = false;
        }
        Ok(())
    }

    /// Runs the step that follows a provisional reply, if one has just played.
    pub async fn finish_held_turn(&mut self) -> Result<()> {
        match self.call.held_input.take() {
            Some(_) => self.run_steps(Trigger::ActionResult, "").await,
            None => Ok(()),
        }
    }

    /// Ends the hold, if one is running, and runs its action.
    pub async fn finish_hold(&mut self) -> Result<()> {
        self.finish_held_turn().await?;
        if let Some(request) = self
            .call
            .request
            .take_if(|request| !request.turns.is_empty())
        {
            self.resolve_request(request, true).await;
            self.run_steps(Trigger::ActionResult, "").await?;
        }
        Ok(())
    }

    /// Ends the hold, if one is running, and runs the closing actions of the last step.
    pub async fn finish_call(&mut self) -> Result<()> {
        self.finish_hold().await?;
        for action in std::mem::take(&mut self.call.closing_actions) {
            self.run_action(&action).await;
        }
        Ok(())
    }

    fn start_call(&mut self) {
        self.call = Call::default();
        (self.call_count, self.call_start_index) = (self.call_count + 1, self.events.len());
        self.call
            .input
            .caller_number
            .clone_from(&self.caller_number);
        self.play_text(self.agent.get_prompts().greeting.clone(), true);
    }

    async fn answer_turn(&mut self, trigger: Trigger, text: &str) -> Result<()> {
        let transcript = text.trim_end_matches('?');
        self.call.input.is_question = (transcript != text).then_some(true);
        self.events.push(Event::Caller(transcript.into()));
        let backchannels = &self.agent.get_prompts().word_lists.backchannels;
        let words = Vec::from_iter(transcript.split(' '));
        if words
            .iter()
            .all(|word| backchannels.iter().any(|backchannel| backchannel == word))
            && !words
                .windows(2)
                .any(|pair| kiln_protocol::is_negative_hum(pair[0], pair[1]))
        {
            return Ok(());
        }
        let Some(mut request) = self.call.request.take() else {
            return self.run_steps(trigger, transcript).await;
        };
        request.turns.push(text.into());
        let turns: Vec<&str> = request.turns.iter().map(String::as_str).collect();
        let input = &self.call.input;
        let question_word_count = request.script.render_request(false).question_word_count;
        let is_early = turns.len() == 1
            && input.heard.last().is_some_and(|reply| {
                reply.heard_word_count + question_word_count < reply.text.split(' ').count() as u32
            });
        match decide_text(&request.script, &turns) {
            Verdict::Approved if input.has_gap || is_early => {
                self.play_request(String::new(), request)
            }
            Verdict::Approved => {
                let template = if turns.len() == 1 {
                    Template::Announcement
                } else {
                    Template::Acknowledgement
                };
                self.call.input.heard.clear();
                self.play_text(request.script.render(template), false);
                self.call.request = Some(request);
            }
            Verdict::Refused => {
                self.call.input.heard.clear();
                self.resolve_request(request, false).await;
                self.run_steps(Trigger::ActionResult, transcript).await?;
            }
            Verdict::Other => {
                self.call
                    .input
                    .results
                    .push(build_result(&request.action, ActionStatus::Withdrawn));
                self.run_steps(trigger, transcript).await?;
            }
            _ => self.play_request(String::new(), request),
        }
        Ok(())
    }

    /// Runs a step, and further steps for as long as they have results to report.
    async fn run_steps(&mut self, mut trigger: Trigger, mut transcript: &str) -> Result<()> {
        for _ in 0..MAX_STEP_COUNT {
            let input = StepInput {
                transcript: transcript.into(),
                trigger: trigger.into(),
                ..self.call.input.clone()
            };
            self.call.input.results.clear();
            (self.call.input.is_question, self.call.input.has_gap) = (None, false);
            if trigger != Trigger::ActionResult {
                self.call.input.heard.clear();
            }
            if !self.run_step(input).await? || self.call.ending != Ending::Continue {
                return Ok(());
            }
            (trigger, transcript) = (Trigger::ActionResult, "");
        }
        bail!("the agent ran {MAX_STEP_COUNT} steps without waiting for the caller")
    }

    /// Returns whether a result needs another step.
    async fn run_step(&mut self, input: StepInput) -> Result<bool> {
        let (sender, receiver) = mpsc::channel();
        let mut speech = Speech::new("", move |words| drop(sender.send(words)));
        let (last_words, plan) = self.agent.run_step(&input, &mut speech).await?;
        self.call.held_input = plan.is_provisional().then(|| input.clone());
        let outcomes = input
            .results
            .into_iter()
            .filter_map(|result| result.spoken_text);
        let reply = outcomes
            .chain(receiver.try_iter())
            .chain([last_words])
            .collect::<Vec<_>>()
            .join(" ");
        (self.call.ending, self.call.input.state) = (plan.ending(), plan.next_state);
        self.call.input.state_version = plan.agent_version.or(input.state_version);
        self.labels.extend(plan.labels);
        self.call.closing_actions = plan.closing_actions;
        let mut has_result = false;
        if let Some(consent) = plan.consent {
            ensure!(
                self.call.ending == Ending::Continue,
                "a reply that asks for consent must not end the call"
            );
            let script = Script::new(&consent)?;
            has_result = consent.is_refused();
            let request = OpenRequest {
                action: consent.action,
                notification: consent.notification,
                script,
                turns: Vec::new(),
            };
            if has_result {
                self.cancelled_keys
                    .push(request.action.business_key().into());
                self.play_text(reply, false);
                self.resolve_request(request, false).await;
            } else {
                self.play_request(reply, request);
            }
        } else if !reply.trim().is_empty() {
            self.play_text(reply, false);
        }
        if self.call.ending == Ending::Transfer {
            self.events
                .extend(plan.transfer.map(|request| Event::Transfer(*request)));
        }
        for action in &plan.actions {
            let result = if action.needs_sequence() {
                self.release_action(action).await
            } else {
                self.run_action(action).await
            };
            self.call.input.results.push(result);
            has_result |= !action.is_background();
        }
        Ok(has_result && self.call.request.is_none())
    }

    fn play_request(&mut self, preface: String, mut request: OpenRequest) {
        self.call.request_count += 1;
        if self.call.request_count > MAX_REQUEST_COUNT {
            self.call.ending = Ending::Transfer;
            return self.play_text(request.script.render(Template::Transfer), false);
        }
        self.play_text(
            format!("{preface} {}", request.script.render_request(false).text),
            false,
        );
        request.turns.clear();
        self.call.request = Some(request);
    }

    /// Queues the result of a request that the caller approved or refused.
    async fn resolve_request(
        &mut self,
        OpenRequest { action, script, .. }: OpenRequest,
        is_approved: bool,
    ) {
        let mut result = if is_approved || self.is_released(&action) {
            self.release_action(&action).await
        } else {
            build_result(&action, ActionStatus::Refused)
        };
        result.spoken_text = script.render_outcome(result.status(), &result.body);
        self.call.input.results.push(result);
        self.call.request_count = 0;
    }

    fn is_released(&self, action: &Action) -> bool {
        self.released_keys
            .iter()
            .any(|key| key == action.business_key())
    }

    /// Runs `action`, unless its business key has been released.
    async fn release_action(&mut self, action: &Action) -> ActionResult {
        if self.is_released(action) {
            return build_result(action, ActionStatus::Duplicate);
        }
        let result = self.run_action(action).await;
        if result.status() != ActionStatus::Rejected {
            self.released_keys.push(action.business_key().into());
        }
        result
    }

    async fn run_action(&mut self, action: &Action) -> ActionResult {
        let key = action
            .idempotency_key
            .as_ref()
            .or(action.business_key.as_ref());
        let call = ToolCall {
            tool: action.tool.clone(),
            arguments: action.arguments.clone(),
            idempotency_key: key
                .cloned()
                .unwrap_or_else(|| format!("{:032x}", rand::random::<u128>())),
            ..Default::default()
        };
        let mut result = build_result(action, ActionStatus::Parked);
        for _ in 0..MAX_ATTEMPT_COUNT {
            let response = self.toolbox.invoke(call.clone()).await;
            match response.status() {
                ToolStatus::Retry => continue,
                ToolStatus::Succeeded => result.set_status(ActionStatus::Succeeded),
                ToolStatus::Rejected => result.set_status(ActionStatus::Rejected),
                ToolStatus::NeedsOperator => {}
            }
            result.body = response.body;
            break;
        }
        self.events.push(Event::Tool(call, result.status()));
        result
    }

    fn play_text(&mut self, text: String, is_fixed_prompt: bool) {
        let (text, heard) = (text.trim(), &mut self.call.input.heard);
        if is_fixed_prompt {
            heard
                .iter_mut()
                .for_each(|reply| reply.word_count_before_turn = 0);
        }
        let word_count = text.split_whitespace().count() as u32;
        heard.push(HeardReply {
            text: text.into(),
            heard_word_count: word_count,
            word_count_before_turn: word_count,
            is_fixed_prompt: is_fixed_prompt.then_some(true),
            ..Default::default()
        });
        self.events.push(Event::Agent(text.into()));
    }
}

fn build_result(action: &Action, status: ActionStatus) -> ActionResult {
    ActionResult {
        tool: action.tool.clone(),
        status: status.into(),
        ..Default::default()
    }
}
