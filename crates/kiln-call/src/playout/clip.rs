//! A fixed prompt or one clause of a reply, and the `tts` request that fills it.

use std::sync::Arc;

use kiln_protocol::worker::{AudioChunk, TtsRequest};
use kiln_protocol::{Audio, Timestamp};

use crate::commit::{DurableStep, StepId};
use crate::request::{Requester, Urgency};
use crate::timing::{Wakeup, compute_stage_backoff, to_duration};
use crate::{Context, Output, Prompt, RequestBody, RequestId};

#[derive(Debug)]
enum ClipAudio {
    Shared(Arc<[Audio]>),
    Owned(Vec<Audio>),
}

/// The fields that each frame reads come first.
#[derive(Debug)]
#[repr(C)]
pub(crate) struct Clip {
    audio: ClipAudio,
    /// The index in the epoch of the first frame; set when the clip passes the playout gate.
    pub start_index: Option<u32>,
    /// The step whose reply this is part of; `None` for a fixed prompt.
    pub step_id: Option<StepId>,
    pub first_word_index: u32,
    /// When the first chunk arrived.
    pub first_audio_at: Option<Timestamp>,
    /// `None` once all audio has arrived.
    synthesis: Option<Box<Synthesis>>,
    pub text: String,
    pub word_frame_counts: Vec<u32>,
}

#[derive(Debug)]
struct Synthesis {
    body: TtsRequest,
    request: Option<RequestId>,
    is_speculative: bool,
    /// The timeout of `request`, or without one, when to send it.
    deadline: Timestamp,
    /// Frames that `request` has returned. A repeated request returns earlier frames again.
    received_frame_count: usize,
    failure_count: u32,
}

/// A repeated request returned different speech, which cannot continue the earlier audio.
#[derive(Debug)]
pub(crate) struct InconsistentAudio;

impl Clip {
    /// The words before `first_word_index` get no frames. They stay in the text, which identifies the prompt.
    pub fn from_prompt(prompt: &Prompt, first_word_index: usize) -> Self {
        let mut word_frame_counts = prompt.word_frame_counts.clone();
        let skipped_count: u32 = word_frame_counts.iter().take(first_word_index).sum();
        let audio = match prompt.audio.get(skipped_count as usize..) {
            Some(audio @ [_, ..]) if skipped_count > 0 => {
                (word_frame_counts.iter_mut().take(first_word_index)).for_each(|count| *count = 0);
                ClipAudio::Shared(audio.into())
            }
            _ => ClipAudio::Shared(prompt.audio.clone()),
        };
        Self {
            audio,
            start_index: None,
            first_audio_at: None,
            step_id: None,
            first_word_index: 0,
            synthesis: None,
            text: prompt.text.clone(),
            word_frame_counts,
        }
    }

    pub fn from_request(step_id: StepId, body: TtsRequest) -> Self {
        Self {
            audio: ClipAudio::Owned(Vec::new()),
            start_index: None,
            first_audio_at: None,
            step_id: Some(step_id),
            first_word_index: body.first_word_index,
            text: body.text.clone(),
            word_frame_counts: Vec::new(),
            synthesis: Some(Box::new(Synthesis {
                body,
                request: None,
                is_speculative: false,
                deadline: Timestamp::ZERO,
                received_frame_count: 0,
                failure_count: 0,
            })),
        }
    }

    #[inline]
    pub fn get_audio(&self) -> &[Audio] {
        match &self.audio {
            ClipAudio::Shared(audio) => audio,
            ClipAudio::Owned(audio) => audio,
        }
    }

    #[inline]
    pub fn is_complete(&self) -> bool {
        self.synthesis.is_none()
    }

    /// Returns whether the clip is a fixed prompt or `proof` shows that its words are durable.
    pub fn is_authorized(&self, proof: Option<DurableStep>) -> bool {
        self.step_id.is_none_or(|id| {
            proof.is_some_and(|proof| {
                proof.covers_words(
                    id,
                    self.first_word_index + self.word_frame_counts.len() as u32,
                )
            })
        })
    }

    /// Counts the frames that have arrived and whose index in the epoch is `index` or higher.
    pub fn count_frames_from(&self, index: u32) -> u32 {
        let skipped_count = self
            .start_index
            .map_or(0, |start| index.saturating_sub(start));
        (self.get_audio().len() as u32).saturating_sub(skipped_count)
    }

    pub fn has_request(&self, id: RequestId) -> bool {
        self.synthesis
            .as_ref()
            .is_some_and(|synthesis| synthesis.request == Some(id))
    }

    /// Sends, promotes or times out the request. It is speculative while `urgency` has a confidence.
    pub fn drive_synthesis(
        &mut self,
        urgency: Urgency,
        requester: &mut Requester,
        wakeup: &mut Wakeup,
        context: &mut Context,
    ) {
        let Some(synthesis) = &mut self.synthesis else {
            return;
        };
        if synthesis.is_speculative && urgency.confidence.is_none() {
            synthesis.is_speculative = false;
            context
                .outputs
                .extend(synthesis.request.map(Output::Promote));
        }
        while wakeup.has_passed(synthesis.deadline, context.now) {
            if let Some(id) = synthesis.request {
                context.outputs.push(Output::Abort(id));
                synthesis.record_failure(context);
            } else if synthesis.failure_count > 0 && urgency.confidence.is_some() {
                // Speculation that a worker has shed waits for the final transcript.
                return;
            } else {
                let body = RequestBody::Tts(synthesis.body.clone());
                synthesis.request = Some(requester.start_with_urgency(body, urgency, context));
                synthesis.is_speculative = urgency.confidence.is_some();
                synthesis.received_frame_count = 0;
                synthesis.deadline = context.now + to_duration(context.settings.stage_timeout_ms);
            }
        }
    }

    pub fn clear_audio(&mut self) {
        self.audio = ClipAudio::Owned(Vec::new());
    }

    pub fn handle_failure(&mut self, context: &mut Context) {
        if let Some(synthesis) = &mut self.synthesis {
            synthesis.record_failure(context);
        }
    }

    /// Adds a chunk that a [`kiln_protocol::ResponseValidator`] has accepted.
    pub fn handle_chunk(
        &mut self,
        chunk: AudioChunk,
        context: &Context,
    ) -> Result<(), InconsistentAudio> {
        let (Some(synthesis), ClipAudio::Owned(audio)) = (&mut self.synthesis, &mut self.audio)
        else {
            return Ok(());
        };
        self.first_audio_at.get_or_insert(context.now);
        if !chunk.word_frame_counts.is_empty() {
            if self.start_index.is_none() {
                audio.clear();
                let frame_count: usize = chunk
                    .word_frame_counts
                    .iter()
                    .map(|count| *count as usize)
                    .sum();
                audio.reserve_exact(frame_count);
                self.word_frame_counts = chunk.word_frame_counts;
            } else if chunk.word_frame_counts != self.word_frame_counts {
                return Err(InconsistentAudio);
            }
        }
        let (frames, _) = chunk.audio.as_chunks();
        let repeated_count = audio.len().saturating_sub(synthesis.received_frame_count);
        audio.extend_from_slice(frames.get(repeated_count..).unwrap_or_default());
        synthesis.received_frame_count += frames.len();
        synthesis.deadline = context.now + to_duration(context.settings.stage_timeout_ms);
        if chunk.is_last {
            self.synthesis = None;
        }
        Ok(())
    }
}

impl Synthesis {
    fn record_failure(&mut self, context: &mut Context) {
        context.metrics.stage_failures += 1;
        self.request = None;
        self.failure_count += 1;
        self.deadline = context.now + compute_stage_backoff(self.failure_count);
    }
}
