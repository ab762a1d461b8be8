//! A fixed prompt or one clause of a reply, and the `tts` request that fills it.

use std::sync::Arc;

use kiln_protocol::record::SegmentTimed;
use kiln_protocol::worker::{AudioChunk, TtsRequest};
use kiln_protocol::{Audio, Epoch, Timestamp, has_word_times};

use crate::commit::{DurableStep, StepId, count_words};
use crate::request::{Requester, Urgency};
use crate::timing::{Wakeup, compute_stage_backoff, to_duration};
use crate::{Context, Output, Prompt, RequestId};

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
    word_count: u32,
    /// The rest of the `tts` request.
    ends_reply: bool,
    transcript_hash: Option<u32>,
    language: Option<String>,
    /// Empty until `tts` has sent them, or its last chunk.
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
    /// `None` before its first chunk.
    received_frame_count: Option<usize>,
    failure_count: u32,
}

/// A repeated request may return different speech, which cannot continue the earlier audio.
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
            word_count: word_frame_counts.len() as u32,
            ends_reply: true,
            transcript_hash: None,
            language: None,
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
            word_count: count_words(&body.text),
            ends_reply: body.ends_reply,
            transcript_hash: body.transcript_hash,
            language: None,
            word_frame_counts: Vec::new(),
            synthesis: Some(Box::new(Synthesis {
                body,
                request: None,
                is_speculative: false,
                deadline: Timestamp::ZERO,
                received_frame_count: None,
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
                proof.covers_words(id, self.first_word_index + self.word_count)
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
                let (body, language) = (synthesis.body.clone(), self.language.clone());
                synthesis.request =
                    Some(requester.start_synthesis(body, language, urgency, context));
                synthesis.is_speculative = urgency.confidence.is_some();
                synthesis.received_frame_count = None;
                synthesis.deadline = context.now + to_duration(context.settings.stage_timeout_ms);
            }
        }
    }

    /// Synthesizes a clause that has not started in `language`, again if it had another.
    pub fn set_language(&mut self, language: Option<&str>, context: &mut Context) {
        let Some(step_id) = self.step_id else {
            return;
        };
        if self.start_index.is_some() || self.language.as_deref() == language {
            return;
        }
        let request = (self.synthesis.as_ref()).and_then(|synthesis| synthesis.request);
        context.outputs.extend(request.map(Output::Abort));
        let body = TtsRequest {
            text: std::mem::take(&mut self.text),
            step: step_id.step,
            first_word_index: self.first_word_index,
            ends_reply: self.ends_reply,
            transcript_hash: self.transcript_hash,
        };
        *self = Self {
            language: language.map(String::from),
            ..Self::from_request(step_id, body)
        };
    }

    pub fn clear_audio(&mut self) {
        self.audio = ClipAudio::Owned(Vec::new());
    }

    pub fn handle_failure(&mut self, context: &mut Context) {
        if let Some(synthesis) = &mut self.synthesis {
            synthesis.record_failure(context);
        }
    }

    /// Adds a chunk that a [`kiln_protocol::ResponseValidator`] has accepted. Returns the record
    /// to append if the clip has started without the chunk's word times.
    pub fn handle_chunk(
        &mut self,
        chunk: AudioChunk,
        epoch: Epoch,
        context: &Context,
    ) -> Result<Option<SegmentTimed>, InconsistentAudio> {
        let (Some(synthesis), ClipAudio::Owned(audio)) = (&mut self.synthesis, &mut self.audio)
        else {
            return Ok(None);
        };
        self.first_audio_at.get_or_insert(context.now);
        let mut timed = None;
        let counts = chunk.word_frame_counts;
        match (synthesis.received_frame_count, self.start_index) {
            (None, None) => {
                audio.clear();
                audio.reserve_exact(counts.iter().sum::<u32>() as usize);
                self.word_frame_counts = counts;
            }
            // Only equal word times show that the audio is the same.
            (None, Some(_)) if has_word_times(&counts) && counts == self.word_frame_counts => {}
            (None, Some(_)) => return Err(InconsistentAudio),
            (Some(_), _) if counts.is_empty() => {}
            (Some(_), start_index) => {
                timed = start_index.map(|first_frame_index| SegmentTimed {
                    epoch,
                    first_frame_index,
                    word_frame_counts: counts.clone(),
                });
                self.word_frame_counts = counts;
            }
        }
        let (frames, _) = chunk.audio.as_chunks();
        let received_count = synthesis.received_frame_count.get_or_insert(0);
        let repeated_count = audio.len().saturating_sub(*received_count);
        audio.extend_from_slice(frames.get(repeated_count..).unwrap_or_default());
        *received_count += frames.len();
        synthesis.deadline = context.now + to_duration(context.settings.stage_timeout_ms);
        if chunk.is_last {
            self.synthesis = None;
        }
        Ok(timed)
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
