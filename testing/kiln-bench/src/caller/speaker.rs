//! Plays words frame by frame.

use kiln_models::script::CallerWordFrame;

use crate::prefetch::prefetch_value;
use crate::speech::{Boundary, Word};

/// The content of one frame of a turn.
pub(crate) enum SpeakerFrame {
    Word(CallerWordFrame),
    /// The frame at `position` in the press of `key`.
    Key {
        key: u8,
        position: u32,
    },
    Pause(Boundary),
}

#[derive(Debug, Default)]
pub(crate) struct Speaker {
    words: Vec<Word>,
    word_index: usize,
    /// Frames played of the current word and its pause.
    frame_offset: u32,
}

impl Speaker {
    pub fn new(words: Vec<Word>) -> Self {
        Self {
            words,
            word_index: 0,
            frame_offset: 0,
        }
    }

    #[inline]
    pub fn prefetch_word(&self) {
        if let Some(word) = self.words.get(self.word_index) {
            prefetch_value(word);
        }
    }

    pub fn is_finished(&self) -> bool {
        self.word_index == self.words.len()
    }

    /// Returns the next frame, and the number of frames left of its word or pause, itself included.
    #[inline]
    pub fn peek_frame(&self) -> Option<(SpeakerFrame, u32)> {
        let word = self.words.get(self.word_index)?;
        let word_end = u32::from(word.frame_count);
        if self.frame_offset >= word_end {
            let remaining_count = word_end + word.pause_frames - self.frame_offset;
            return Some((SpeakerFrame::Pause(word.boundary), remaining_count));
        }
        if let Some(key) = word.get_key() {
            let position = self.frame_offset;
            return Some((SpeakerFrame::Key { key, position }, word_end - position));
        }
        let frame = SpeakerFrame::Word(CallerWordFrame {
            text: word.text,
            mishearing: word.mishearing,
            position: self.frame_offset as u8,
            frame_count: word.frame_count,
            score: word.score,
        });
        Some((frame, word_end - self.frame_offset))
    }
}

impl Iterator for Speaker {
    type Item = SpeakerFrame;

    #[inline]
    fn next(&mut self) -> Option<SpeakerFrame> {
        let (frame, _) = self.peek_frame()?;
        let word = &self.words[self.word_index];
        self.frame_offset += 1;
        if self.frame_offset == u32::from(word.frame_count) + word.pause_frames {
            (self.word_index, self.frame_offset) = (self.word_index + 1, 0);
        }
        Some(frame)
    }
}
