//! Synthesizes the fixed prompts of one agent in one language.

use std::time::Duration;

use kiln_call::policy::Lexicon;
use kiln_call::{Prompt, PromptKind, Prompts};
use kiln_protocol::frame::parse_packed;
use kiln_protocol::worker::{Request, Response, SpeechOptions, TtsRequest, request, response};
use kiln_protocol::{Audio, ConnectionId, Timestamp};
use rustc_hash::FxHashSet;

use crate::scheduler::{Scheduler, Urgency};

/// The call index under which the scheduler runs prompt requests.
pub(crate) const PROMPT_CALL_INDEX: usize = usize::MAX;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Lets the worker's replacement start, and merges the restarts of several workers.
const RENEWAL_DELAY: Duration = Duration::from_secs(5);

/// The `tts` workers that have synthesized prompts. The replacement of one may have another voice.
#[derive(Default)]
pub(crate) struct PromptSources {
    connections: FxHashSet<ConnectionId>,
    outdated_at: Option<Timestamp>,
}

impl PromptSources {
    pub fn add_source(&mut self, connection: ConnectionId) {
        self.connections.insert(connection);
    }

    pub fn handle_disconnected(&mut self, connection: ConnectionId, now: Timestamp) {
        if self.connections.remove(&connection) {
            self.outdated_at.get_or_insert(now + RENEWAL_DELAY);
        }
    }

    /// Returns `true` once when the prompts are due to be synthesized again.
    pub fn poll_outdated(&mut self, now: Timestamp) -> bool {
        self.outdated_at.take_if(|time| *time <= now).is_some()
    }
}

#[derive(Default)]
struct PartialPrompt {
    word_frame_counts: Vec<u32>,
    audio: Vec<Audio>,
}

pub(crate) struct PromptSynthesis {
    texts: [String; PromptKind::ALL.len()],
    partial_prompts: [PartialPrompt; PromptKind::ALL.len()],
    requested_at: [Timestamp; PromptKind::ALL.len()],
    completed_count: usize,
    /// A request's id is this plus its index in `PromptKind::ALL`.
    first_request_id: usize,
    /// Moves to the calls' prompts with the first response.
    lexicon: Option<Lexicon>,
    options: Option<Box<SpeechOptions>>,
}

impl PromptSynthesis {
    pub fn start(
        texts: &kiln_agent::Prompts,
        options: Option<Box<SpeechOptions>>,
        first_request_id: usize,
        scheduler: &mut Scheduler,
        now: Timestamp,
    ) -> Self {
        let lexicon = Some(Lexicon::from(&texts.word_lists));
        let texts = PromptKind::ALL.map(|kind| match kind {
            PromptKind::Greeting => texts.greeting.as_str(),
            PromptKind::Filler => &texts.filler,
            PromptKind::StillThere => &texts.still_there,
            PromptKind::SayAgain => &texts.say_again,
            PromptKind::Transfer => &texts.transfer,
            PromptKind::TransferFailed => &texts.transfer_failed,
            PromptKind::Goodbye => &texts.goodbye,
            PromptKind::LineFault => texts.line_fault.as_deref().unwrap_or_default(),
        });
        let mut synthesis = Self {
            texts: texts.map(String::from),
            partial_prompts: Default::default(),
            requested_at: [now; _],
            completed_count: 0,
            first_request_id,
            lexicon,
            options,
        };
        for (index, text) in texts.iter().enumerate() {
            if text.trim().is_empty() {
                synthesis.completed_count += 1;
            } else {
                synthesis.request_prompt(index, Urgency::Unknown, scheduler, now);
            }
        }
        synthesis
    }

    pub fn is_complete(&self) -> bool {
        self.completed_count == self.texts.len()
    }

    /// Adds a chunk to its prompt and stores a finished prompt in `prompts`. A failure starts the prompt again.
    pub fn handle_response(
        &mut self,
        response: Response,
        prompts: &mut Prompts,
        scheduler: &mut Scheduler,
        now: Timestamp,
    ) {
        if let Some(lexicon) = self.lexicon.take() {
            prompts.lexicon = lexicon;
        }
        let index = response.request_id as usize - self.first_request_id;
        if let Some(response::Kind::Chunk(chunk)) = response.kind
            && let Ok(audio) = parse_packed::<Audio>(&chunk.audio)
        {
            let partial = &mut self.partial_prompts[index];
            partial.audio.extend_from_slice(audio);
            partial.word_frame_counts.extend(chunk.word_frame_counts);
            if chunk.is_last {
                let PartialPrompt {
                    word_frame_counts,
                    audio,
                } = std::mem::take(partial);
                let prompt = Prompt {
                    text: self.texts[index].clone(),
                    word_frame_counts,
                    audio: audio.into(),
                };
                prompts.set_prompt(PromptKind::ALL[index], prompt);
                self.completed_count += 1;
            }
        } else {
            scheduler.cancel_request(PROMPT_CALL_INDEX, response.request_id, now);
            let retry_at = now.max(self.requested_at[index] + RETRY_INTERVAL);
            self.requested_at[index] = retry_at;
            self.request_prompt(index, Urgency::NotBefore(retry_at), scheduler, now);
        }
    }

    fn request_prompt(
        &mut self,
        index: usize,
        urgency: Urgency,
        scheduler: &mut Scheduler,
        now: Timestamp,
    ) {
        self.partial_prompts[index] = PartialPrompt::default();
        let tts = TtsRequest {
            text: self.texts[index].clone(),
            ends_reply: true,
            ..Default::default()
        };
        let request = Request {
            request_id: (self.first_request_id + index) as u64,
            confidence: 1.0,
            speech: self.options.clone(),
            kind: Some(request::Kind::Tts(tts)),
            ..Default::default()
        };
        scheduler.start_request(PROMPT_CALL_INDEX, request, urgency, now);
    }
}
