//! Joins the pieces of one `tts` request, and synthesizes those that are not cached.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kiln_audio::FRAME_BYTES;
use kiln_protocol::worker::{AudioChunk, response};
use kiln_protocol::{CallId, FRAME_DURATION};

use super::Shared;
use super::phrases::Piece;
use super::piper::{Recording, Vocoding};
use crate::executor::{Job, Progress, StepContext};

/// Piper starts every text with at least this much silence.
const LEADING_FRAMES: u32 = 2;
/// A later deadline would let the controller's `progress_timeout_ms` pass under load.
const MAX_SLICE_SLACK: Duration = Duration::from_secs(1);

/// A piece whose word times are known.
struct PlannedPiece {
    piece: Piece,
    recording: Arc<Recording>,
    /// `None` once `recording` is complete.
    vocoding: Option<Vocoding>,
    /// The bytes of the complete recording that remain to be sent.
    unsent: std::ops::Range<usize>,
}

pub(super) struct Clause {
    shared: Arc<Shared>,
    call_id: CallId,
    /// When the next chunk is needed.
    deadline: Instant,
    unplanned: VecDeque<Piece>,
    planned: VecDeque<PlannedPiece>,
    /// Moves to the first chunk.
    word_frame_counts: Vec<u32>,
}

impl Clause {
    pub fn new(shared: Arc<Shared>, text: &str, call_id: CallId, deadline: Instant) -> Self {
        Self {
            unplanned: shared.phrases.split_clause(text).into(),
            shared,
            call_id,
            deadline,
            planned: VecDeque::new(),
            word_frame_counts: Vec::new(),
        }
    }

    fn add_piece(&mut self, piece: Piece, recording: Arc<Recording>, vocoding: Option<Vocoding>) {
        let mut counts = recording.word_frame_counts[piece.words.clone()].to_vec();
        let mut start = recording.word_frame_counts[..piece.words.start]
            .iter()
            .sum();
        if start == 0 {
            start = LEADING_FRAMES.min(counts[0] - 1);
            counts[0] -= start;
        }
        let end = start + counts.iter().sum::<u32>();
        self.word_frame_counts.extend(counts);
        self.planned.push_back(PlannedPiece {
            piece,
            recording,
            vocoding,
            unsent: start as usize * FRAME_BYTES..end as usize * FRAME_BYTES,
        });
    }

    /// Returns the audio that is ready, and removes the pieces that it completes.
    fn take_audio(&mut self) -> Vec<u8> {
        let mut audio = Vec::new();
        while let Some(PlannedPiece {
            recording,
            unsent,
            vocoding,
            ..
        }) = self.planned.front_mut()
        {
            // The last frame ends the request, so it waits until the recording can be cached.
            let withheld_count = FRAME_BYTES * usize::from(vocoding.is_some());
            let end = (unsent.end - withheld_count).min(recording.audio.len());
            audio.extend(recording.audio.get(unsent.start..end).unwrap_or_default());
            unsent.start = unsent.start.max(end);
            if vocoding.is_some() {
                break;
            }
            self.planned.pop_front();
        }
        audio
    }
}

impl Job for Clause {
    /// Runs the model at most once.
    fn run_step(&mut self, context: &mut StepContext) -> Result<Progress> {
        while let Some(piece) = self.unplanned.pop_front() {
            let cached = self.shared.cache.lock().get_recording(&piece.source);
            let Some(recording) = cached else {
                let (recording, vocoding) =
                    self.shared.piper.plan_text(context.runner, &piece.source)?;
                self.add_piece(piece, Arc::new(recording), Some(vocoding));
                return Ok(Progress::Runnable(self.deadline));
            };
            self.add_piece(piece, recording, None);
        }
        ensure!(!self.planned.is_empty(), "the text has no words");
        let next = &mut self.planned[0];
        if let Some(vocoding) = &mut next.vocoding {
            let recording = Arc::make_mut(&mut next.recording);
            if vocoding.extend_audio(&self.shared.piper, context.runner, recording)? {
                let (source, recording) = (next.piece.source.clone(), next.recording.clone());
                let mut cache = self.shared.cache.lock();
                match next.piece.is_fixed {
                    true => cache.insert_fixed(source, recording),
                    false => cache.insert_if_shared(source, recording, self.call_id),
                }
                next.vocoding = None;
            }
        }
        let audio = self.take_audio();
        self.deadline += FRAME_DURATION * (audio.len() / FRAME_BYTES) as u32;
        let is_last = self.planned.is_empty();
        if !audio.is_empty() {
            context.outputs.push(response::Kind::Chunk(AudioChunk {
                audio: audio.into(),
                word_frame_counts: std::mem::take(&mut self.word_frame_counts),
                is_last,
            }));
        }
        Ok(match is_last {
            true => Progress::Finished,
            false => Progress::Runnable(self.deadline.min(Instant::now() + MAX_SLICE_SLACK)),
        })
    }
}
