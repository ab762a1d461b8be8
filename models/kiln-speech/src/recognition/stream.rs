//! Decides which parts of a growing utterance to decode, because the model cannot stream.
//!
//! A pass that starts in a pause becomes the final transcript if no speech follows it. A long
//! utterance is settled in segments, which bounds the time of a step and of the final.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kiln_audio::g711::decode_frame;
use kiln_audio::{FRAME_BYTES, SILENT_FRAME};
use kiln_protocol::dialogue::AnswerKind;
use kiln_protocol::worker::{AsrRequest, StreamAudio, Transcript, Word, response};

use super::decoder::{DecodedWord, Dictation};
use super::parakeet::{MAX_PASS_FRAMES, convert_position_to_frame};
use super::silero::{Detection, WINDOW_SAMPLES};
use crate::executor::{Job, Progress, StepContext};
use crate::runtime::Runner;

/// Two minutes, which exceeds a controller's longest utterance.
const MAX_STREAM_FRAMES: usize = 6_000;
/// The quiet frames that make a pause.
const PAUSE_FRAMES: usize = 4;
/// A final leaves at most this many quiet frames at its end undecoded.
const MAX_UNDECODED_FRAMES: usize = 8;
/// The new audio that starts a partial in mid-speech, or twice the decoded audio if that is more.
const MIN_PARTIAL_FRAMES: usize = 40;
/// How long work in mid-speech yields to work that a reply waits for.
const MID_SPEECH_SLACK: Duration = Duration::from_secs(1);
const SPEECH_PROBABILITY: f32 = 0.5;
/// Noise often passes `SPEECH_PROBABILITY` for a moment, and sometimes this.
const LIKELY_PROBABILITY: f32 = 0.8;
/// Either model alone is believed at this probability.
const CERTAIN_PROBABILITY: f32 = 0.95;
/// The model has no evidence of its own. With this score a reply meets the latency goal, unless the
/// last words suggest an unfinished clause. See `journal/recognizer.md`.
const END_OF_TURN_SCORE: f32 = 0.9;
/// The weakest sounds of speech have this share of the energy of its peaks.
const SPEECH_ENERGY_RANGE: f32 = 0.000_5;

/// The models behind a stream.
pub(super) trait Backend: Send {
    type Inference: Send;

    fn detect_speech(
        &self,
        runner: &Runner,
        samples: &[f32],
        detection: &mut Detection,
    ) -> Result<()>;

    fn start_inference(&self, samples: &[f32]) -> Self::Inference;

    /// Returns the words after the last step.
    fn advance_inference(
        &self,
        inference: &mut Self::Inference,
        dictation: Dictation,
    ) -> Option<Vec<DecodedWord>>;
}

/// One decoding of the frames from `Stream::settled_end` to `end`.
struct Pass<Inference> {
    end: usize,
    /// The words will not be revised.
    is_segment: bool,
    inference: Inference,
}

/// One utterance. Frame indexes count from its start, except in `words`.
pub(super) struct Stream<B: Backend> {
    backend: B,
    options: AsrRequest,
    first_frame: Option<u32>,
    samples: Vec<f32>,
    frame_energies: Vec<f32>,
    detection: Detection,
    is_finalized: bool,
    deadline: Instant,
    pass: Option<Pass<B::Inference>>,
    words: Vec<Word>,
    /// The end of the frames that `words` describes.
    decoded_end: usize,
    settled_end: usize,
    settled_word_count: usize,
}

impl<B: Backend> Stream<B> {
    pub fn new(backend: B, options: AsrRequest) -> Self {
        Self {
            backend,
            options,
            first_frame: None,
            samples: Vec::new(),
            frame_energies: Vec::new(),
            detection: Detection::default(),
            is_finalized: false,
            deadline: Instant::now(),
            pass: None,
            words: Vec::new(),
            decoded_end: 0,
            settled_end: 0,
            settled_word_count: 0,
        }
    }

    fn count_frames(&self) -> usize {
        self.frame_energies.len()
    }

    fn convert_to_call_frame(&self, index: usize) -> u32 {
        self.first_frame.unwrap_or(0).saturating_add(index as u32)
    }

    fn append_audio(&mut self, message: &StreamAudio) -> Result<()> {
        let first_frame = *self.first_frame.get_or_insert(message.first_frame);
        let start =
            (message.first_frame.saturating_sub(first_frame) as usize).max(self.count_frames());
        let frames = message.audio.as_chunks().0;
        ensure!(
            start + frames.len() <= MAX_STREAM_FRAMES,
            "the utterance exceeds {MAX_STREAM_FRAMES} frames"
        );
        for frame in std::iter::repeat_n(&SILENT_FRAME, start - self.count_frames()).chain(frames) {
            let samples = decode_frame(frame).map(|sample| f32::from(sample) / 32_768.0);
            self.frame_energies
                .push(samples.iter().map(|sample| sample * sample).sum());
            self.samples.extend(samples);
        }
        self.is_finalized |= message.finalize;
        Ok(())
    }

    /// Returns the span of the speech in `frames`. Energy sharpens the detector's slow edges.
    fn find_speech(&self, frames: Range<usize>) -> Option<Range<usize>> {
        let peak_energy = self.frame_energies[frames.clone()]
            .iter()
            .copied()
            .fold(0.0, f32::max);
        let probabilities = &self.detection.probabilities;
        let mut speech_indexes = frames.filter(|index| {
            let probability = probabilities
                .get(index * FRAME_BYTES / WINDOW_SAMPLES)
                .or(probabilities.last());
            probability >= Some(&SPEECH_PROBABILITY)
                && self.frame_energies[*index] > peak_energy * SPEECH_ENERGY_RANGE
        });
        let start = speech_indexes.next()?;
        Some(start..speech_indexes.next_back().unwrap_or(start) + 1)
    }

    /// Returns the detector's highest probability of speech in `frames`.
    fn find_max_probability(&self, frames: Range<usize>) -> f32 {
        let [start, end] =
            [frames.start, frames.end].map(|index| index * FRAME_BYTES / WINDOW_SAMPLES);
        let probabilities = &self.detection.probabilities[start..end];
        probabilities.iter().copied().fold(0.0, f32::max)
    }

    /// Returns whether `frames` have speech, or `None` if the detector is unsure.
    fn judge_speech(&self, frames: Range<usize>) -> Option<bool> {
        match self.find_max_probability(frames) {
            ..SPEECH_PROBABILITY => Some(false),
            CERTAIN_PROBABILITY.. => Some(true),
            _ => None,
        }
    }

    /// Returns whether all speech so far, and a pause, precede `end`.
    fn is_complete_at(&self, end: usize) -> bool {
        let speech = self.find_speech(0..self.count_frames());
        (self.is_finalized && end == self.count_frames())
            || (end + MAX_UNDECODED_FRAMES >= self.count_frames()
                && speech.is_some_and(|speech| speech.end + PAUSE_FRAMES <= end))
    }

    /// Returns the quietest point in the second half of the next segment, once that is full.
    fn find_segment_end(&self) -> Option<usize> {
        let start = self.settled_end + MAX_PASS_FRAMES / 2;
        let energies = self
            .frame_energies
            .get(start..self.settled_end + MAX_PASS_FRAMES)?;
        let window_energies = energies
            .windows(2 * PAUSE_FRAMES)
            .map(|window| window.iter().sum::<f32>());
        let (offset, _) = window_energies
            .enumerate()
            .min_by(|left, right| left.1.total_cmp(&right.1))?;
        Some(start + offset + PAUSE_FRAMES)
    }

    fn needs_pass(&self) -> bool {
        let end = self.count_frames();
        if self.is_complete_at(end) {
            return !self.is_complete_at(self.decoded_end);
        }
        end - self.decoded_end >= MIN_PARTIAL_FRAMES.max(2 * (self.decoded_end - self.settled_end))
            && self.find_speech(self.decoded_end..end).is_some()
    }

    fn start_pass(&mut self, end: usize, is_segment: bool) {
        let samples = &self.samples[self.settled_end * FRAME_BYTES..end * FRAME_BYTES];
        self.pass = Some(Pass {
            end,
            is_segment,
            inference: self.backend.start_inference(samples),
        });
    }

    fn get_dictation(&self) -> Dictation {
        match self.options.expected_answer() {
            AnswerKind::Digits => Dictation::Expected,
            _ if self.options.may_dictate_number() => Dictation::Possible,
            _ => Dictation::Unlikely,
        }
    }

    /// Replaces the unsettled words.
    fn apply_words(&mut self, pass: &Pass<B::Inference>, mut words: Vec<DecodedWord>) {
        let frames = self.settled_end..pass.end;
        if !are_words_credible(&words, self.find_max_probability(frames.clone())) {
            words.clear();
        }
        self.words.truncate(self.settled_word_count);
        // A token comes late in its sound, and an answer must not seem later than it was.
        let mut start = frames.start;
        for word in words {
            let end = (frames.start + convert_position_to_frame(word.positions.end + 1))
                .max(start + 1)
                .min(frames.end);
            self.words.push(Word {
                text: word.text,
                first_frame: self.convert_to_call_frame(start.min(end.saturating_sub(1))),
                end_frame: self.convert_to_call_frame(end),
            });
            start = end;
        }
        self.decoded_end = pass.end;
        if pass.is_segment {
            (self.settled_end, self.settled_word_count) = (pass.end, self.words.len());
        }
    }

    fn build_transcript(&self) -> response::Kind {
        let is_final = self.is_finalized;
        let end = if is_final {
            self.count_frames()
        } else {
            self.decoded_end
        };
        response::Kind::Transcript(Transcript {
            first_frame: self.convert_to_call_frame(0),
            end_frame: self.convert_to_call_frame(end),
            words: self.words.clone(),
            is_final,
            has_speech: self.judge_speech(0..end).filter(|_| is_final),
            end_of_turn_score: is_final
                .then_some(END_OF_TURN_SCORE)
                .filter(|_| !self.words.is_empty()),
        })
    }
}

/// Parakeet hears a word such as "yeah" in much noise, which must not approve a payout. Audio that the
/// detector rejects is decoded too, so both models must doubt a word to lose it.
fn are_words_credible(words: &[DecodedWord], speech_probability: f32) -> bool {
    let min_probability = match speech_probability {
        ..LIKELY_PROBABILITY => CERTAIN_PROBABILITY,
        CERTAIN_PROBABILITY.. => 0.0,
        _ => SPEECH_PROBABILITY,
    };
    words.iter().any(|word| word.probability >= min_probability)
}

impl<B: Backend> Job for Stream<B> {
    fn run_step(&mut self, context: &mut StepContext) -> Result<Progress> {
        if !context.audio.is_empty() {
            context
                .audio
                .drain(..)
                .try_for_each(|message| self.append_audio(&message))?;
            self.backend
                .detect_speech(context.runner, &self.samples, &mut self.detection)?;
            self.deadline = Instant::now();
            if self.is_complete_at(self.count_frames()) {
                self.pass = self
                    .pass
                    .take()
                    .filter(|pass| pass.is_segment || self.is_complete_at(pass.end));
            } else {
                self.deadline += MID_SPEECH_SLACK;
            }
        } else if let Some(mut pass) = self.pass.take() {
            let dictation = self.get_dictation();
            if let Some(words) = self
                .backend
                .advance_inference(&mut pass.inference, dictation)
            {
                self.apply_words(&pass, words);
                context
                    .outputs
                    .extend((!self.is_finalized).then(|| self.build_transcript()));
            } else {
                self.pass = Some(pass);
            }
        } else if self.is_finalized && self.is_complete_at(self.decoded_end) {
            context.outputs.push(self.build_transcript());
            return Ok(Progress::Finished);
        } else if let Some(end) = self.find_segment_end() {
            self.start_pass(end, true);
        } else if self.needs_pass() {
            self.start_pass(self.count_frames(), false);
        } else {
            return Ok(Progress::AwaitingAudio);
        }
        Ok(Progress::Runnable(self.deadline))
    }
}
