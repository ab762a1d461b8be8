//! The workers of a text conversation: the agent, its tools, and speech stages without latency or errors.

use std::sync::mpsc;

use anyhow::Result;
use kiln_agent::{AnyAgent, Speech, ToolCall, Toolbox};
use kiln_call::Prompt;
use kiln_call_host::Stages;
use kiln_protocol::dialogue::{ActionStatus, Plan, StepInput};
use kiln_protocol::frame::SILENCE;
use kiln_protocol::node::Stage;
use kiln_protocol::worker::{
    AudioChunk, ReplyWords, Request, Response, StreamAudio, ToWorker, ToolResponse, ToolStatus,
    Transcript, Word, request, response,
};
use kiln_protocol::{Audio, FRAME_BYTES, Timestamp};
use kiln_worker::build_tool_call;

use crate::Event;

/// The length of each word of the agent. An interruption must fit into one.
pub(crate) const WORD_FRAME_COUNT: u32 = 5;
pub(crate) const CALLER_WORD_FRAME_COUNT: u32 = 2;
/// A loud square wave of 1 kHz in mu-law, which the voice detector takes for the caller at once.
pub(crate) const CALLER_AUDIO: Audio = {
    let (mut audio, mut index) = (SILENCE, 0);
    while index < FRAME_BYTES {
        audio[index] = if index % 8 < 4 { 0x20 } else { 0xA0 };
        index += 1;
    }
    audio
};
/// Attempts at an action with an unknown outcome, after which it is parked.
const MAX_ATTEMPT_COUNT: usize = 3;

pub(crate) struct TextStages {
    pub agent: AnyAgent,
    pub toolbox: Toolbox,
    /// The caller's words that no transcript has covered.
    caller_words: Vec<Word>,
    requests: Vec<Request>,
    /// The last audio of the `asr` streams that await their final transcript.
    finalized_streams: Vec<StreamAudio>,
    responses: Vec<Response>,
}

/// Returns silence with the word times of `text`.
pub(crate) fn synthesize_prompt(text: &str) -> Prompt {
    let word_count = text.split_whitespace().count();
    Prompt {
        text: text.into(),
        word_frame_counts: vec![WORD_FRAME_COUNT; word_count],
        audio: vec![SILENCE; word_count * WORD_FRAME_COUNT as usize].into(),
    }
}

impl TextStages {
    pub fn new(agent: AnyAgent, toolbox: Toolbox) -> Self {
        Self {
            agent,
            toolbox,
            caller_words: Vec::new(),
            requests: Vec::new(),
            finalized_streams: Vec::new(),
            responses: Vec::new(),
        }
    }

    /// Makes `text` the transcript of the word that starts at `first_frame`.
    pub fn add_caller_word(&mut self, text: &str, first_frame: u32) {
        self.caller_words.push(Word {
            text: text.into(),
            first_frame,
            end_frame: first_frame + CALLER_WORD_FRAME_COUNT,
        });
    }

    pub fn is_idle(&self) -> bool {
        self.requests.is_empty() && self.finalized_streams.is_empty()
    }

    /// Answers the call's requests so far, and adds the tools' to `events`. A step that fails
    /// has no words and changes nothing, so that the conversation can continue after the error.
    pub async fn serve_requests(&mut self, events: &mut Vec<Event>) -> Result<()> {
        let mut result = Ok(());
        for audio in std::mem::take(&mut self.finalized_streams) {
            let transcript = self.transcribe_audio(&audio);
            self.queue_response(audio.request_id, response::Kind::Transcript(transcript));
        }
        for request in std::mem::take(&mut self.requests) {
            let request_id = request.request_id;
            let kind = match &request.kind {
                None | Some(request::Kind::Asr(_)) => continue,
                Some(request::Kind::TurnDetector(_)) => response::Kind::Score(1.0),
                Some(request::Kind::Tts(clause)) => {
                    let speech = synthesize_prompt(&clause.text);
                    response::Kind::Chunk(AudioChunk {
                        audio: speech.audio.concat().into(),
                        word_frame_counts: speech.word_frame_counts,
                        is_last: true,
                    })
                }
                Some(request::Kind::Reasoning(input)) => {
                    let (text, plan) = self.run_step(input).await.unwrap_or_else(|error| {
                        result = Err(error);
                        let plan = Plan {
                            next_state: input.state.clone(),
                            ..Default::default()
                        };
                        (String::new(), plan)
                    });
                    response::Kind::Words(ReplyWords {
                        text,
                        plan: Some(plan),
                        ..Default::default()
                    })
                }
                Some(request::Kind::Tool(_)) => {
                    let call = build_tool_call(request);
                    let (response, status) = self.run_tool(&call).await;
                    events.push(Event::Tool(call, status));
                    response::Kind::Tool(response)
                }
            };
            self.queue_response(request_id, kind);
        }
        result
    }

    fn transcribe_audio(&mut self, audio: &StreamAudio) -> Transcript {
        let end_frame = audio.first_frame + (audio.audio.len() / FRAME_BYTES) as u32;
        let word_count = (self.caller_words).partition_point(|word| word.first_frame < end_frame);
        let words = Vec::from_iter(self.caller_words.drain(..word_count));
        Transcript {
            first_frame: words
                .first()
                .map_or(audio.first_frame, |word| word.first_frame),
            end_frame,
            has_speech: Some(!words.is_empty()),
            words,
            is_final: true,
            ..Default::default()
        }
    }

    async fn run_step(&self, input: &StepInput) -> Result<(String, Plan)> {
        let (sender, receiver) = mpsc::channel();
        let mut speech = Speech::new("", move |words| drop(sender.send(words)));
        let (last_words, plan) = self.agent.run_step(input, &mut speech).await?;
        let texts = Vec::from_iter(receiver.try_iter().chain([last_words]));
        Ok((texts.join(" "), plan))
    }

    /// Retries here, because the call's backoff is in virtual time, and the tool may be real.
    async fn run_tool(&self, call: &ToolCall) -> (ToolResponse, ActionStatus) {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let response = self.toolbox.invoke(call.clone()).await;
            let status = match response.status() {
                ToolStatus::Retry => continue,
                ToolStatus::Succeeded => ActionStatus::Succeeded,
                ToolStatus::Rejected => ActionStatus::Rejected,
                ToolStatus::NeedsOperator => ActionStatus::Parked,
            };
            return (response, status);
        }
        (
            kiln_agent::ToolOutcome::NeedsOperator.into(),
            ActionStatus::Parked,
        )
    }

    fn queue_response(&mut self, request_id: u64, kind: response::Kind) {
        self.responses.push(Response {
            request_id,
            kind: Some(kind),
            ..Default::default()
        });
    }
}

impl Stages for TextStages {
    type WordFrame = ();

    fn send_message(&mut self, _: Stage, _: Timestamp, message: ToWorker) {
        self.requests.extend(message.requests);
        (self.finalized_streams).extend(message.audio.into_iter().filter(|audio| audio.finalize));
    }

    fn get_deadline(&self) -> Timestamp {
        Timestamp::MAX
    }

    fn poll_responses(&mut self, _: Timestamp) -> Vec<Response> {
        std::mem::take(&mut self.responses)
    }

    fn decode_frame(_: &Audio) {}
}
