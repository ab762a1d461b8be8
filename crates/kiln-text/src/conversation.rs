//! One caller's calls: turns become caller frames, and the log's records become events.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use kiln_agent::{AnyAgent, ToolCall, Toolbox};
use kiln_call::{Settings, SpeculationMode, SynthesisMode};
use kiln_call_host::{Host, RESPONSE_DELAY, build_prompts};
use kiln_protocol::dialogue::{ActionStatus, Ending, TransferRequest};
use kiln_protocol::frame::{CallerFrame, SILENCE};
use kiln_protocol::record::{CloseReason, record::Kind};
use kiln_protocol::{Audio, CallId, FRAME_DURATION, Timestamp};

use crate::Turn;
use crate::progress::Progress;
use crate::stages::{CALLER_AUDIO, CALLER_WORD_FRAME_COUNT, TextStages, synthesize_prompt};

pub(crate) use kiln_call::DEFAULT_DESK;

const START_TIME: Timestamp = Timestamp::from_millis(100_000);
/// Requests to the agent and its tools in one frame, past which it is taken to be in a loop.
const MAX_REQUEST_ROUND_COUNT: usize = 64;
/// Exceeds the longest silence that a plan can allow, which is 10 minutes.
const MAX_WAIT_FRAME_COUNT: u32 = 35_000;
/// The silence before an answer to a request for consent, so that it cannot be the request's echo.
const ECHO_FRAME_COUNT: u32 = 52;
/// The call takes a word for heard only this long after the client has played it.
const LINE_DELAY_FRAME_COUNT: u32 = 2;
/// The audio that `[gap]` loses, which is long enough to hide a phrase.
const GAP_FRAME_COUNT: u32 = 30;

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

/// A text conversation with an agent.
///
/// Each method returns when the agent's last reply is committed, but before it has played, because
/// the next turn may interrupt it.
pub struct Conversation {
    host: Host<TextStages>,
    progress: Progress,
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

/// Opens a call, and runs it to the start of the greeting.
fn open_call(agent: AnyAgent, toolbox: Toolbox, caller_number: &str) -> Host<TextStages> {
    let settings = Settings {
        // A speculative step would cost the agent's model a request, and save no real time.
        speculation: SpeculationMode::Off,
        synthesis: SynthesisMode::WholeReply,
        // No reply is late, so fillers would only cover the hold.
        filler_delay_ms: 600_000,
        ..Settings::default()
    };
    let mut host = Host::new(
        CallId::new(1, 0, rand::random()),
        caller_number,
        settings,
        build_prompts(agent.get_prompts(), &mut synthesize_prompt),
        TextStages::new(agent, toolbox),
        START_TIME,
    );
    (host.sync_delay, host.sequence_delay) = (Duration::ZERO, Duration::ZERO);
    host.downlink_delay = Duration::ZERO;
    host.submit_frame(START_TIME, SILENCE, 0, 0);
    host.run_until(START_TIME);
    host
}

impl Conversation {
    /// Starts a call from `caller_number`, which begins with the greeting.
    pub fn start(agent: AnyAgent, toolbox: Toolbox, caller_number: &str) -> Self {
        let mut conversation = Self {
            host: open_call(agent, toolbox, caller_number),
            progress: Progress::default(),
            events: Vec::new(),
            labels: BTreeMap::new(),
            cancelled_keys: Vec::new(),
            call_count: 1,
            call_start_index: 0,
        };
        conversation.read_records();
        conversation
    }

    /// Returns how the call has ended. After that, only [`Turn::Redial`] has an effect.
    pub fn get_ending(&self) -> Ending {
        match self.host.end_requests.last() {
            None => Ending::Continue,
            Some((_, CloseReason::AgentHungUp)) => Ending::HangUp,
            Some(_) => Ending::Transfer,
        }
    }

    pub(crate) fn get_caller_number(&self) -> &str {
        self.host.call.get_caller_number()
    }

    /// Returns whether the caller has approved an action and can still withdraw.
    pub fn is_in_hold(&self) -> bool {
        !self.progress.held_action_ids.is_empty()
    }

    /// Plays `turn`, and every step and tool that follows from it. A hold stays open.
    /// An interruption of a hold's announcement is a turn in that hold.
    pub async fn play_turn(&mut self, mut turn: &Turn) -> Result<()> {
        let mut heard_word_count = u32::MAX;
        if self.continues_held_turn(turn) {
            if let Turn::InHold(_) = turn {
                heard_word_count = 0;
            }
        } else {
            if !matches!(turn, Turn::InHold(_) | Turn::Interruption(..)) {
                self.finish_hold().await?;
            }
            self.finish_held_turn().await?;
        }
        let mut has_gap = false;
        loop {
            turn = match turn {
                Turn::InHold(inner) => inner,
                Turn::Fragment(inner) => {
                    has_gap = true;
                    inner
                }
                Turn::Interruption(word_count, inner) => {
                    heard_word_count = heard_word_count.min(*word_count);
                    inner
                }
                _ => break,
            };
        }
        self.listen_to_reply(heard_word_count).await?;
        match turn {
            Turn::Redial => self.redial(self.get_caller_number().into()).await,
            Turn::RedialFrom(number) => self.redial(number.clone()).await,
            _ if self.is_line_closed() => Ok(()),
            Turn::Speech(text) | Turn::Keys(text) => {
                if heard_word_count == u32::MAX
                    && self.host.call.is_consent_pending()
                    && !self.is_in_hold()
                {
                    self.send_frames(ECHO_FRAME_COUNT, SILENCE, 0, 0).await?;
                }
                let gap_frame_count = GAP_FRAME_COUNT * u32::from(has_gap);
                self.send_frames(gap_frame_count, SILENCE, CallerFrame::LOST, 0)
                    .await?;
                self.send_turn(text, matches!(turn, Turn::Keys(_))).await
            }
            _ if self.is_in_hold() => self.finish_hold().await,
            _ => {
                let event_count = self.events.len();
                self.wait_for_reply(|this| this.events.len() > event_count)
                    .await
            }
        }
    }

    /// Returns whether `turn` is speech that begins during a provisional reply.
    pub(crate) fn continues_held_turn(&self, turn: &Turn) -> bool {
        self.progress.is_turn_held
            && match turn {
                Turn::Interruption(count, _) if *count >= self.progress.get_word_count() => false,
                Turn::InHold(inner) | Turn::Interruption(_, inner) => {
                    matches!(**inner, Turn::Speech(_))
                }
                _ => false,
            }
    }

    /// Runs the step that follows a provisional reply, if that is the last one.
    pub async fn finish_held_turn(&mut self) -> Result<()> {
        self.wait_for_reply(|this| !this.progress.is_turn_held)
            .await
    }

    /// Ends the hold, if one is running, and runs its action.
    pub async fn finish_hold(&mut self) -> Result<()> {
        self.finish_held_turn().await?;
        self.wait_for_reply(|this| !this.is_in_hold()).await
    }

    /// Ends the hold, if one is running, hangs up after the last reply, and runs the closing step and actions.
    pub async fn finish_call(&mut self) -> Result<()> {
        self.finish_hold().await?;
        self.listen_to_reply(u32::MAX).await?;
        self.hang_up().await
    }

    async fn redial(&mut self, caller_number: String) -> Result<()> {
        self.hang_up().await?;
        let stages = &self.host.stages;
        let mut host = open_call(stages.agent.clone(), stages.toolbox.clone(), &caller_number);
        std::mem::swap(&mut host.archive, &mut self.host.archive);
        (self.host, self.progress) = (host, Progress::default());
        (self.call_count, self.call_start_index) = (self.call_count + 1, self.events.len());
        self.read_records();
        Ok(())
    }

    async fn hang_up(&mut self) -> Result<()> {
        let host = &mut self.host;
        let reason = (host.end_requests.last()).map_or(CloseReason::CallerHungUp, |end| end.1);
        host.call.handle_close(reason, &mut host.context);
        for _ in 0..MAX_WAIT_FRAME_COUNT {
            self.run_until(self.host.context.now + FRAME_DURATION)
                .await?;
            if self.host.close_reason.is_some() {
                return Ok(());
            }
        }
        bail!("the call's log is open {MAX_WAIT_FRAME_COUNT} frames after the hang-up")
    }

    fn is_line_closed(&self) -> bool {
        !self.host.end_requests.is_empty() || self.host.call.is_line_closed()
    }

    /// Says or keys the words of `text`, and waits for the reply unless they are a backchannel.
    async fn send_turn(&mut self, text: &str, is_keypad: bool) -> Result<()> {
        self.events
            .push(Event::Caller(text.trim_end_matches('?').into()));
        for word in text.split(' ') {
            if is_keypad {
                self.send_frames(1, SILENCE, 0, word.as_bytes()[0]).await?;
            } else {
                self.host
                    .stages
                    .add_caller_word(word, self.host.frames.len() as u32);
                self.send_frames(CALLER_WORD_FRAME_COUNT, CALLER_AUDIO, 0, 0)
                    .await?;
            }
        }
        let end_frame = self.host.frames.len() as u32;
        self.wait_for_reply(|this| this.progress.answered_end_frame >= end_frame)
            .await
    }

    /// Waits until the caller has heard `word_count` words of the last reply, or all of it.
    async fn listen_to_reply(&mut self, word_count: u32) -> Result<()> {
        let word_count = word_count.min(self.progress.get_word_count());
        self.wait_until(|this| {
            let played = this.host.played_frames.last().map(|frame| frame.position);
            this.progress.count_heard_words(played.unwrap_or_default()) >= word_count
        })
        .await?;
        self.send_frames(LINE_DELAY_FRAME_COUNT, SILENCE, 0, 0)
            .await
    }

    /// Waits until `condition` holds, and then for the end of the call if the reply announces it.
    async fn wait_for_reply(&mut self, condition: impl Fn(&Self) -> bool) -> Result<()> {
        self.wait_until(condition).await?;
        self.wait_until(|this| !this.progress.is_ending_due).await
    }

    /// Sends silence until `condition` holds or the line closes.
    async fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) -> Result<()> {
        for _ in 0..MAX_WAIT_FRAME_COUNT {
            if condition(self) || self.is_line_closed() {
                return Ok(());
            }
            self.send_frames(1, SILENCE, 0, 0).await?;
        }
        bail!("the call made no progress in {MAX_WAIT_FRAME_COUNT} frames of silence")
    }

    async fn send_frames(&mut self, count: u32, audio: Audio, flags: u8, key: u8) -> Result<()> {
        for _ in 0..count {
            let time = START_TIME + FRAME_DURATION * self.host.frames.len() as u32;
            let time = time.max(self.host.context.now);
            self.host.submit_frame(time, audio, flags, key);
            self.run_until(time).await?;
        }
        Ok(())
    }

    /// Runs the call to `time`, and on for as long as it has requests for its workers.
    async fn run_until(&mut self, mut time: Timestamp) -> Result<()> {
        let mut result = Ok(());
        for _ in 0..MAX_REQUEST_ROUND_COUNT {
            self.host.run_until(time);
            self.read_records();
            if let Some(cause) = self.progress.failure_cause.take() {
                bail!("the call cannot continue: {cause}");
            }
            if self.host.stages.is_idle() {
                return result;
            }
            result = result.and(self.host.stages.serve_requests(&mut self.events).await);
            self.host.run_until(time);
            time += RESPONSE_DELAY;
        }
        bail!(
            "the agent ran {MAX_REQUEST_ROUND_COUNT} steps and tools without waiting for the caller"
        )
    }

    fn read_records(&mut self) {
        for (_, record) in &self.host.records[self.progress.record_count..] {
            self.progress.apply_record(record);
            match &record.kind {
                Some(Kind::SegmentStarted(segment)) if segment.is_fixed_prompt => {
                    self.events.push(Event::Agent(segment.text.clone()))
                }
                Some(Kind::StepCommitted(step)) => {
                    let plan = &step.plan;
                    if !step.reply.is_empty() && record.call_age_ms.is_none() {
                        self.events.push(Event::Agent(step.reply.clone()));
                    }
                    if let (Ending::Transfer, Some(request)) = (plan.ending(), &plan.transfer) {
                        self.events.push(Event::Transfer((**request).clone()));
                    }
                    self.labels.extend(plan.labels.clone());
                    let refusal = plan.consent.as_ref().filter(|consent| consent.is_refused());
                    (self.cancelled_keys)
                        .extend(refusal.map(|consent| consent.action.business_key().into()));
                }
                _ => {}
            }
        }
    }
}
