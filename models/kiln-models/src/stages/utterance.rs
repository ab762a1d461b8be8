//! The words in the audio of one utterance.

use kiln_audio::FRAME_BYTES;
use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::worker::{StreamAudio, Transcript, Word};

use crate::script::{CallerWordFrame, ScriptFrame, StreamDecoder};

pub(super) struct Utterance {
    pub(super) first_frame: u32,
    pub(super) end_frame: u32,
    decoder: StreamDecoder,
    words: Vec<DecodedWord>,
    lost_frames: Vec<u32>,
}

struct DecodedWord {
    /// The latest frame received of the word.
    frame: CallerWordFrame,
    first_frame: u32,
    end_frame: u32,
    received_frame_count: u8,
    /// Partials that end at or after this frame show the right text.
    revision_frame: u32,
}

impl Utterance {
    pub(super) fn new(first_frame: u32) -> Self {
        Self {
            first_frame,
            end_frame: first_frame,
            decoder: StreamDecoder::new(),
            words: Vec::new(),
            lost_frames: Vec::new(),
        }
    }

    /// Decodes `input`, which starts at or after `self.end_frame`. For a misheard word,
    /// `draw_revision_delay` maps its end frame to the frames for which the mishearing stands.
    pub(super) fn push_audio(
        &mut self,
        input: &StreamAudio,
        mut draw_revision_delay: impl FnMut(u32) -> u32,
    ) {
        const FRAME_SAMPLES: u64 = FRAME_BYTES as u64;
        if input.first_frame > self.end_frame {
            self.decoder
                .skip_samples(u64::from(input.first_frame - self.end_frame) * FRAME_SAMPLES);
        }
        let frames = input.audio.chunks(FRAME_BYTES);
        self.end_frame = input.first_frame + frames.len() as u32;
        self.lost_frames
            .extend(input.lost_frames.iter().take(frames.len()));
        let mut add_frame = |sample_offset: u64, content| {
            let ScriptFrame::Caller(frame) = content else {
                return;
            };
            let frame_index =
                self.first_frame + ((sample_offset + FRAME_SAMPLES / 2) / FRAME_SAMPLES) as u32;
            let end_frame = frame_index + u32::from(frame.frame_count - frame.position);
            if let Some(word) = self.words.last_mut()
                && word.is_continued_by(&frame, end_frame, &self.lost_frames)
            {
                word.frame.position = frame.position;
                word.received_frame_count += 1;
                word.revision_frame =
                    end_frame.saturating_add(word.revision_frame - word.end_frame);
                word.end_frame = end_frame;
                return;
            }
            let revision_delay = frame
                .mishearing
                .map_or(0, |_| draw_revision_delay(end_frame));
            self.words.push(DecodedWord {
                frame,
                first_frame: frame_index
                    .saturating_sub(frame.position.into())
                    .max(self.first_frame),
                end_frame,
                received_frame_count: 1,
                revision_frame: end_frame.saturating_add(revision_delay),
            });
        };
        for frame in frames {
            self.decoder.push_samples(frame, &mut add_frame);
        }
    }

    pub(super) fn get_last_word_end(&self) -> Option<u32> {
        self.words.last().map(|word| word.end_frame)
    }

    /// Counts the word completions and revisions up to `end_frame`. Two partials with the same
    /// count have the same words.
    pub(super) fn count_changes(&self, end_frame: u32) -> usize {
        let change_frames = self
            .words
            .iter()
            .flat_map(|word| [word.end_frame, word.revision_frame]);
        change_frames.filter(|&frame| frame <= end_frame).count()
    }

    /// Builds the transcript of the audio up to `end_frame`. A partial has only completed words.
    pub(super) fn build_transcript(&self, end_frame: u32, is_final: bool) -> Transcript {
        let words = self
            .words
            .iter()
            .filter(|word| is_final || word.end_frame <= end_frame)
            .map(|word| Word {
                text: word
                    .get_text(is_final || word.revision_frame <= end_frame)
                    .to_owned(),
                first_frame: word.first_frame,
                end_frame: word.end_frame.min(end_frame),
            });
        Transcript {
            first_frame: self.first_frame,
            end_frame,
            words: words.collect(),
            is_final,
            has_speech: is_final.then_some(!self.words.is_empty()),
            ..Default::default()
        }
    }
}

impl DecodedWord {
    /// `end_frame` is where `frame` implies that its word ends. A repetition of the word moves it
    /// by the word's length. So can filler frames from a gateway whose input stalled, but those
    /// skip no position and are not among `lost_frames`.
    fn is_continued_by(
        &self,
        frame: &CallerWordFrame,
        end_frame: u32,
        lost_frames: &[u32],
    ) -> bool {
        let follows_stall = || {
            let lost_since_start = lost_frames
                .iter()
                .filter(|index| (self.first_frame..end_frame).contains(index));
            frame.position == self.frame.position + 1
                && lost_since_start.count() < frame.frame_count.into()
        };
        frame.position > self.frame.position
            && (frame.frame_count, frame.score) == (self.frame.frame_count, self.frame.score)
            && frame.text == self.frame.text
            && (end_frame.abs_diff(self.end_frame) < frame.frame_count.into() || follows_stall())
    }

    fn get_text(&self, is_revised: bool) -> &str {
        let missing_frame_count = self.frame.frame_count - self.received_frame_count;
        match &self.frame.mishearing {
            _ if missing_frame_count > self.received_frame_count => UNKNOWN_WORD,
            Some(mishearing) if !is_revised => mishearing.as_str(),
            _ => self.frame.text.as_str(),
        }
    }
}
