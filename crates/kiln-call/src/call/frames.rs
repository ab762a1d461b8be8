//! The per-frame path, and the logging of what the frames contained.

use std::ops::Range;
use std::time::Duration;

use kiln_audio::vad;
use kiln_protocol::UNKNOWN_WORD;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::{GapDetected, PlayoutPosition, UtteranceFinalized, record::Kind};

use super::{Call, Client, Phase};
use crate::Context;
use crate::recognizer::{Recognizer, Utterance};

/// An agent frame may leave this early with a caller frame, so steady playout needs no timer.
const PLAYOUT_LEAD: Duration = Duration::from_millis(19);

impl Call {
    /// Starts to load the fields that each frame touches into the cache.
    #[inline]
    pub fn prefetch_state(&self) {
        kiln_protocol::prefetch_bytes(
            self,
            std::mem::offset_of!(Self, recognizer) + Recognizer::HOT_BYTES,
        );
    }

    /// The same for the memory that those fields point to.
    #[inline]
    pub fn prefetch_buffers(&self) {
        self.recognizer.prefetch_next_frame();
        if let Some(clip) = self
            .playout
            .clips
            .front()
            .filter(|_| self.playout.is_running())
        {
            kiln_protocol::prefetch_bytes(clip, 32);
        }
    }

    /// The same, after [`Self::prefetch_buffers`], for the audio of the next agent frame.
    #[inline]
    pub fn prefetch_agent_frame(&self) {
        self.playout.prefetch_next_frame();
    }

    /// Handles the next caller frames, which the host has deduplicated and appended to the log.
    #[inline]
    pub fn handle_frames<'a>(
        &mut self,
        frames: impl IntoIterator<Item = &'a CallerFrame>,
        context: &mut Context,
    ) {
        let first_index = self.line.frame_count;
        let mut has_event = false;
        for frame in frames {
            has_event |= self.push_frame(frame, context);
        }
        if self.line.frame_count == first_index {
            return;
        }
        self.last_frame_at = context.now;
        self.line.update_clock(context.now);
        if has_event
            || self.line.frame_count >= self.wakeup.frame_count
            || context.now >= self.wakeup.time
        {
            if let Client::Connecting(played) = self.client {
                self.start_streaming(played, context);
            }
            self.advance_state(context);
        }
        if self
            .playout
            .send_due_frames(context.now + PLAYOUT_LEAD, context)
        {
            self.advance_state(context);
        }
    }

    /// Returns whether `frame` may change a decision.
    #[inline]
    pub(super) fn push_frame(&mut self, frame: &CallerFrame, context: &mut Context) -> bool {
        let played = PlayoutPosition {
            epoch: frame.played_epoch,
            frame_count: frame.played_frame_count,
        };
        self.playout.update_position(played, self.line.frame_count);
        let was_on_hold = self.line.is_on_hold;
        let gap = self.line.push_frame(frame.flags);
        let has_sound = vad::is_speech(&frame.audio);
        let starts_sound = has_sound && !self.recognizer.is_in_utterance();
        let has_event = starts_sound
            || gap.is_some()
            || frame.keypad != 0
            || was_on_hold != self.line.is_on_hold;
        if has_event {
            if was_on_hold != self.line.is_on_hold {
                self.silence.counted_from = context.now;
            }
            self.handle_line_event(starts_sound, frame.keypad, gap, context);
        }
        self.recognizer
            .push_frame(frame, has_sound, &mut self.requester, context)
            || has_event
    }

    /// Handles the newest frame's sound onset, key press or gap, unless the log already has it.
    #[cold]
    fn handle_line_event(
        &mut self,
        starts_sound: bool,
        key: u8,
        gap: Option<Range<u32>>,
        context: &mut Context,
    ) {
        if self.phase == Phase::Closed {
            return;
        }
        let index = self.line.frame_count - 1;
        if let Some(gap) = gap.filter(|gap| gap.end >= self.history.committed_end_frame) {
            self.log_gap(gap, context);
        }
        let played = self.playout.estimate_heard_position(index);
        let overlaps_agent =
            self.requester.turn == self.history.last_step.turn && self.has_unfinished_speech();
        let create_utterance = || Utterance::new(index, played, overlaps_agent);
        if starts_sound && index >= self.history.sound_end_frame {
            self.line.reset_clock(context.now);
            self.recognizer
                .start_utterance(create_utterance(), context.now);
        }
        if key.is_ascii_graphic() && index >= self.history.keypad_end_frame {
            self.recognizer
                .push_key(char::from(key), create_utterance(), context.now);
        }
    }

    pub(super) fn log_gap(&mut self, gap: Range<u32>, context: &mut Context) {
        if !self.history.gaps.contains(&gap) {
            self.silence.note_gap(gap.end);
            self.append_record(
                Kind::GapDetected(GapDetected {
                    first_frame: gap.start,
                    end_frame: gap.end,
                }),
                context,
            );
        }
    }

    pub(super) fn log_final_utterances(&mut self, context: &mut Context) {
        while let Some(mut utterance) = self.recognizer.pop_final() {
            if let Some(word) = utterance.words.first_mut()
                && self.history.is_word_remainder(word)
            {
                word.text = UNKNOWN_WORD.into();
            }
            let is_backchannel = utterance.is_backchannel();
            if !utterance.words.is_empty() && !is_backchannel {
                self.silence.note_words();
            } else if !utterance.overlaps_agent {
                self.silence
                    .note_unrecognized_sound(utterance.sound_end_frame);
            }
            let finalized = UtteranceFinalized {
                first_frame: utterance.first_frame,
                end_frame: utterance.logged_end_frame,
                words: utterance.words,
                is_backchannel,
                is_keypad: utterance.is_keypad,
                played: utterance.played,
                score: self.recognizer.get_score(utterance.first_frame),
                ..Default::default()
            };
            self.append_record(Kind::UtteranceFinalized(finalized), context);
        }
    }
}
