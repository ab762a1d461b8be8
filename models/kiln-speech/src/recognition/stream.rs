//! Decides which parts of a growing utterance to decode, because the model cannot stream.
//!
//! Passes start in pauses, and one becomes the final transcript if no speech follows it. A long
//! utterance is settled in segments, which bounds the time of a step and of the final.

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kiln_audio::g711::decode_ulaw;
use kiln_audio::{FRAME_BYTES, SILENT_FRAME};
use kiln_protocol::worker::{AsrRequest, StreamAudio, Transcript, Word, response};

use super::dictation::{Dictation, Recognition};
use super::moonshine::Hints;
use super::silero::{Detection, WINDOW_SAMPLES};
use crate::executor::{Job, Progress, StepContext};
use crate::runtime::Runner;

/// Two minutes, which exceeds a controller's longest utterance.
const MAX_STREAM_FRAMES: usize = 6_000;
const MAX_SEGMENT_FRAMES: usize = 400;
/// A longer utterance needs no earlier groups to be heard well.
const MAX_GROUP_FRAMES: usize = 250;
/// The quiet frames that make a pause.
const PAUSE_FRAMES: usize = 4;
/// A final leaves at most this many quiet frames at its end undecoded.
const MAX_UNDECODED_FRAMES: usize = 16;
/// How long work in mid-speech yields to work that a reply waits for.
const MID_SPEECH_SLACK: Duration = Duration::from_secs(1);
const SPEECH_PROBABILITY: f32 = 0.5;
/// Noise often passes `SPEECH_PROBABILITY` for a moment, so only this is a verdict of speech.
const CERTAIN_PROBABILITY: f32 = 0.8;
/// The weakest sounds of speech have this share of the energy of its peaks.
const SPEECH_ENERGY_RANGE: f32 = 0.000_5;

/// The models behind a stream.
pub(super) trait Backend: Send {
    type Decoding: Send;

    fn detect_speech(
        &self,
        runner: &Runner,
        samples: &[f32],
        detection: &mut Detection,
    ) -> Result<()>;

    fn encode_audio(
        &self,
        runner: &Runner,
        samples: &[f32],
        hints: Hints,
    ) -> Result<Self::Decoding>;

    /// Returns the text after its last token.
    fn decode_token(
        &self,
        runner: &Runner,
        decoding: &mut Self::Decoding,
    ) -> Result<Option<String>>;

    /// Returns the probability that a pause after `text` ends the turn.
    fn score_text(&self, runner: &Runner, text: &str) -> Result<f32>;
}

/// What a pass is decoding.
enum Scope {
    Utterance,
    /// The utterance after the earlier groups of a number.
    Number,
    /// The utterance, because the number's text disagrees with the earlier groups.
    LastGroup(String),
}

/// One decoding of the frames from `Stream::settled_end` to `end`.
struct Pass<Decoding> {
    end: usize,
    /// The words will not be revised.
    is_segment: bool,
    scope: Scope,
    decoding: Decoding,
}

/// One utterance. Frame indexes count from its start, except in `words`.
pub(super) struct Stream<B: Backend> {
    backend: B,
    options: AsrRequest,
    dictation: Dictation,
    first_frame: Option<u32>,
    samples: Vec<f32>,
    frame_energies: Vec<f32>,
    detection: Detection,
    is_finalized: bool,
    deadline: Instant,
    pass: Option<Pass<B::Decoding>>,
    words: Vec<Word>,
    revised_words: Vec<Word>,
    /// The end of the frames that `words` describes.
    decoded_end: usize,
    settled_end: usize,
    settled_word_count: usize,
}

fn convert_sample(code: u8) -> f32 {
    f32::from(decode_ulaw(code)) / 32_768.0
}

impl<B: Backend> Stream<B> {
    pub fn new(backend: B, options: AsrRequest) -> Self {
        Self {
            backend,
            dictation: Dictation::new(&options),
            options,
            first_frame: None,
            samples: Vec::new(),
            frame_energies: Vec::new(),
            detection: Detection::default(),
            is_finalized: false,
            deadline: Instant::now(),
            pass: None,
            words: Vec::new(),
            revised_words: Vec::new(),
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
            let samples = frame.map(convert_sample);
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

    /// Returns whether `frames` have speech, or `None` if the detector is unsure.
    fn judge_speech(&self, frames: Range<usize>) -> Option<bool> {
        let [start, end] =
            [frames.start, frames.end].map(|index| index * FRAME_BYTES / WINDOW_SAMPLES);
        match self.detection.probabilities[start..end]
            .iter()
            .copied()
            .fold(0.0, f32::max)
        {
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
        let start = self.settled_end + MAX_SEGMENT_FRAMES / 2;
        let energies = self
            .frame_energies
            .get(start..self.settled_end + MAX_SEGMENT_FRAMES)?;
        let window_energies = energies
            .windows(2 * PAUSE_FRAMES)
            .map(|window| window.iter().sum::<f32>());
        let (offset, _) = window_energies
            .enumerate()
            .min_by(|left, right| left.1.total_cmp(&right.1))?;
        Some(start + offset + PAUSE_FRAMES)
    }

    fn encode_audio(
        &self,
        runner: &Runner,
        earlier_audio: &[u8],
        end: usize,
    ) -> Result<B::Decoding> {
        // Audio that the detector rejects is decoded too, so both models must miss a word to lose it.
        let hints = Hints {
            has_speech: !earlier_audio.is_empty()
                || self.judge_speech(self.settled_end..end) == Some(true),
            expects_digits: self.dictation.expects_digits,
            may_dictate_number: self.options.may_dictate_number(),
        };
        let mut samples = Vec::from_iter(earlier_audio.iter().copied().map(convert_sample));
        samples.extend(&self.samples[self.settled_end * FRAME_BYTES..end * FRAME_BYTES]);
        self.backend.encode_audio(runner, &samples, hints)
    }

    fn start_pass(&mut self, runner: &Runner, end: usize, is_segment: bool) -> Result<()> {
        let may_be_group = end <= MAX_GROUP_FRAMES && self.judge_speech(0..end) != Some(false);
        let earlier_audio = if may_be_group && !is_segment {
            self.dictation.join_audio()
        } else {
            Vec::new()
        };
        self.pass = Some(Pass {
            end,
            is_segment,
            scope: if earlier_audio.is_empty() {
                Scope::Utterance
            } else {
                Scope::Number
            },
            decoding: self.encode_audio(runner, &earlier_audio, end)?,
        });
        Ok(())
    }

    /// Decodes a token of `pass`. Returns its result after the last one.
    fn advance_pass(
        &self,
        runner: &Runner,
        pass: &mut Pass<B::Decoding>,
    ) -> Result<Option<Recognition>> {
        let Some(text) = self.backend.decode_token(runner, &mut pass.decoding)? else {
            return Ok(None);
        };
        Ok(match &pass.scope {
            Scope::Utterance => Some(Recognition {
                text,
                revised_words: Vec::new(),
            }),
            Scope::LastGroup(whole) => Some(self.dictation.choose_words(whole, text, pass.end)),
            Scope::Number => {
                let extension = self.dictation.find_extension(&text);
                if extension.is_none() {
                    pass.scope = Scope::LastGroup(text);
                    pass.decoding = self.encode_audio(runner, &[], pass.end)?;
                }
                extension
            }
        })
    }

    /// Replaces the unsettled words. The model gives no times, so words share the speech by length.
    fn apply_words(&mut self, pass: &Pass<B::Decoding>, recognition: Recognition) {
        let text = recognition.text;
        self.revised_words = recognition.revised_words;
        let frames = self.settled_end..pass.end;
        // The detector is late at an onset, and an answer must not seem later than it was.
        let speech = frames.start..self.find_speech(frames.clone()).unwrap_or(frames).end;
        let total_length: usize = text.split_whitespace().map(str::len).sum();
        self.words.truncate(self.settled_word_count);
        let mut offset = 0;
        for word in text.split_whitespace() {
            let start = speech.start + speech.len() * offset / total_length;
            offset += word.len();
            let end = speech.start + (speech.len() * offset).div_ceil(total_length);
            self.words.push(Word {
                text: word.to_owned(),
                first_frame: self.convert_to_call_frame(start),
                end_frame: self.convert_to_call_frame(end),
            });
        }
        self.decoded_end = pass.end;
        if pass.is_segment {
            (self.settled_end, self.settled_word_count) = (pass.end, self.words.len());
        }
    }

    fn score_turn(&self, runner: &Runner) -> Result<Option<f32>> {
        let mut texts = Vec::from_iter(self.revised_words.iter().map(|word| &*word.text));
        if texts.is_empty() {
            texts.extend(
                self.options
                    .earlier_utterances
                    .iter()
                    .map(|earlier| &*earlier.text),
            );
        }
        texts.extend(self.words.iter().map(|word| &*word.text));
        (!self.words.is_empty())
            .then(|| self.backend.score_text(runner, &texts.join(" ")))
            .transpose()
    }

    fn build_transcript(&self, end_of_turn_score: Option<f32>) -> response::Kind {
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
            revised_words: self.revised_words.clone(),
            has_speech: self.judge_speech(0..end).filter(|_| is_final),
            end_of_turn_score,
        })
    }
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
            if let Some(recognition) = self.advance_pass(context.runner, &mut pass)? {
                self.apply_words(&pass, recognition);
                context
                    .outputs
                    .extend((!self.is_finalized).then(|| self.build_transcript(None)));
            } else {
                self.pass = Some(pass);
            }
        } else if self.is_finalized && self.is_complete_at(self.decoded_end) {
            let score = self.score_turn(context.runner)?;
            context.outputs.push(self.build_transcript(score));
            return Ok(Progress::Finished);
        } else if let Some(end) = self.find_segment_end() {
            self.start_pass(context.runner, end, true)?;
        } else if self.is_complete_at(self.count_frames()) && !self.is_complete_at(self.decoded_end)
        {
            self.start_pass(context.runner, self.count_frames(), false)?;
        } else {
            return Ok(Progress::AwaitingAudio);
        }
        Ok(Progress::Runnable(self.deadline))
    }
}
