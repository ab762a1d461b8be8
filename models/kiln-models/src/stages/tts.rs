//! The simulated `tts` stage.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kiln_audio::{FRAME_BYTES, FRAME_MS};
use kiln_protocol::FRAME_DURATION;
use kiln_protocol::worker::{AudioChunk, Request, TtsRequest, response};

use super::latency::InputKey;
use super::{JobContext, Step, count_frames};
use crate::script::{AgentWordFrame, ScriptEncoder, ScriptFrame, WordText};

/// A chunk may wait for later ones until this share of the audio before it could have played.
/// The rest is slack for the network and the controller. See `journal/worker-wake-ups.md`.
const MAX_PLAYOUT_SHARE: f64 = 0.71;
/// Longest time for which a chunk waits, which is well below the controller's progress timeout.
const MAX_HOLD_TIME: Duration = Duration::from_millis(1200);
/// Most frames in one message, unless a single chunk is longer.
const MAX_MESSAGE_FRAME_COUNT: u32 = 200;

/// The words of one request and their frames.
pub(super) struct Clause {
    /// The fields that all frames share; `word_index` is that of the first word.
    template: AgentWordFrame,
    words: Vec<WordText>,
    /// The segment's frame index at which each word starts, followed by the end of the last word.
    boundaries: Vec<u32>,
}

pub(super) fn start_job(context: &mut JobContext, request: &Request, input: &TtsRequest) {
    let (now, profile) = (context.now, &context.profile.tts);
    let word_count = input.text.split_whitespace().count();
    let can_start = word_count >= profile.min_clause_words as usize
        || input.ends_reply
        || input.transcript_hash.is_none();
    if !can_start || input.first_word_index as usize + word_count > usize::from(u16::MAX) {
        return context.fail_job();
    }
    let clause = Arc::new(Clause::new(request, input, profile.speech_rate_wpm));
    let key = InputKey::new(request.call_id, request.turn, input.text.as_bytes());
    let first_audio_at = now
        + context
            .latency
            .draw_latency(now, profile.first_audio_ms, key)
        + context.latency.draw_stall(profile.stall_probability);

    let chunk_frame_count = count_frames(profile.chunk_ms.get());
    let chunk_ms = f64::from(chunk_frame_count * FRAME_MS);
    let chunk_interval = context
        .latency
        .apply_slow_spell(now, chunk_ms * profile.real_time_factor);
    let frames = clause.get_frames();
    let chunk_count = (frames.len() as u32).div_ceil(chunk_frame_count).max(1);
    let get_chunk_start =
        |chunk_index: u32| (frames.start + chunk_index * chunk_frame_count).min(frames.end);
    let playout_delay = now + Duration::from_millis(request.slack_ms().into()) - first_audio_at;
    let mut first_chunk = 0;
    while first_chunk < chunk_count {
        let send_deadline = match first_chunk {
            0 => Duration::ZERO,
            _ => (playout_delay + FRAME_DURATION * first_chunk * chunk_frame_count)
                .mul_f64(MAX_PLAYOUT_SHARE)
                .min(chunk_interval * first_chunk + MAX_HOLD_TIME),
        };
        let last_chunk = (first_chunk..chunk_count)
            .take((MAX_MESSAGE_FRAME_COUNT / chunk_frame_count) as usize)
            .take_while(|&chunk_index| chunk_interval * chunk_index <= send_deadline)
            .last()
            .unwrap_or(first_chunk);
        let step = Step::Synthesize(
            clause.clone(),
            get_chunk_start(first_chunk)..get_chunk_start(last_chunk + 1),
        );
        context.schedule_step(first_audio_at + chunk_interval * last_chunk, step);
        first_chunk = last_chunk + 1;
    }
    context.schedule_step(
        first_audio_at + chunk_interval * (chunk_count - 1),
        Step::Finish,
    );
}

impl Clause {
    fn new(request: &Request, input: &TtsRequest, speech_rate_wpm: f64) -> Self {
        let words: Vec<_> = input.text.split_whitespace().map(WordText::new).collect();
        // Boundaries depend only on the word index, so separately synthesized clauses line up.
        let frames_per_word = 60_000.0 / f64::from(FRAME_MS) / speech_rate_wpm;
        let boundaries = (input.first_word_index..)
            .take(words.len() + 1)
            .map(|word_index| (f64::from(word_index) * frames_per_word).round() as u32)
            .collect();
        let template = AgentWordFrame {
            word_index: input.first_word_index as u16,
            is_fixed_prompt: input.transcript_hash.is_none(),
            turn: request.turn,
            step: input.step,
            term: request.epoch.term,
            attempt: request.epoch.attempt,
            transcript_hash: input.transcript_hash.unwrap_or_default().into(),
            ..Default::default()
        };
        Self {
            template,
            words,
            boundaries,
        }
    }

    fn get_frames(&self) -> Range<u32> {
        self.boundaries[0]..self.boundaries[self.words.len()]
    }

    pub(super) fn synthesize_chunk(
        &self,
        frames: Range<u32>,
        encoder: &mut ScriptEncoder,
    ) -> response::Kind {
        let mut audio = Vec::with_capacity(frames.len() * FRAME_BYTES);
        let mut word_frame_counts = Vec::new();
        for (offset, (&text, &[start, end])) in self
            .words
            .iter()
            .zip(self.boundaries.array_windows())
            .enumerate()
        {
            if frames.start == self.boundaries[0] {
                word_frame_counts.push(end - start);
            }
            for frame_index in start.max(frames.start)..end.min(frames.end) {
                audio.extend_from_slice(&encoder.encode_frame(&ScriptFrame::Agent(
                    AgentWordFrame {
                        text,
                        word_index: self.template.word_index + offset as u16,
                        position: (frame_index - start) as u8,
                        frame_count: (end - start) as u8,
                        frame_index,
                        ..self.template
                    },
                )));
            }
        }
        let is_last = frames.end == self.get_frames().end;
        response::Kind::Chunk(AudioChunk {
            audio: audio.into(),
            word_frame_counts,
            is_last,
        })
    }
}
