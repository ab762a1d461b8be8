//! Assembles agent frames into the words that the caller has heard.

use std::time::Duration;

use kiln_claims::{HeardReply, Question, classify_reply};
use kiln_protocol::dialogue::Ending;
use kiln_protocol::{Epoch, UNKNOWN_WORD, prefetch_bytes};

use super::{HeardFrame, MAX_FRAME_SPACING};
use crate::FRAME_DURATION;
use crate::timeline::{CallEvent, Timeline};

/// Heard text beyond this length is discarded, in case the agent never stops speaking.
const MAX_TEXT_BYTES: usize = 8192;

#[derive(Debug, Default)]
pub(super) struct Listener {
    /// Words heard since the last [`Self::take_reply`], each followed by a space.
    text: String,
    /// The meaning of `text` when the agent last fell silent.
    reply: HeardReply,
    pub last_frame: Option<HeardFrame>,
    /// The word of `last_frame` is not in `text` yet.
    is_word_open: bool,
    /// Frames of that word that the line or the network lost.
    lost_frame_count: u8,
    /// The line made a word unintelligible since the last [`Self::take_reply`].
    pub has_missed_word: bool,
    /// The ending that a reply has announced since the last [`Self::take_reply`], even if the line lost its words.
    pub sent_ending: Ending,
    /// Start time and offset in `text` of the current run of speech.
    run_start: Option<(Duration, usize)>,
    /// Frames of replies, but not of fixed prompts, since the last [`Self::take_reply`].
    pub reply_frame_count: u32,
}

impl Listener {
    #[inline]
    pub fn prefetch_text(&self) {
        if let Some(last_byte) = self.text.as_bytes().last() {
            prefetch_bytes(last_byte, 1);
        }
    }

    pub fn handle_frame(&mut self, frame: &HeardFrame, timeline: &mut Timeline) {
        let word = &frame.word;
        match &self.last_frame {
            Some(previous)
                if frame.shares_segment(previous)
                    && word.frame_index > previous.word.frame_index =>
            {
                if word.word_index == previous.word.word_index {
                    let step = word.position.saturating_sub(previous.word.position);
                    self.add_lost_frames(step.saturating_sub(1));
                } else {
                    self.add_lost_frames(previous.count_remaining_word_frames());
                    self.close_word();
                    self.lost_frame_count = word.position;
                }
            }
            _ => {
                self.end_run(timeline);
                self.lost_frame_count = word.position;
            }
        }
        if self.run_start.is_none() && self.text.len() > MAX_TEXT_BYTES {
            self.text.clear();
        }
        self.run_start.get_or_insert((frame.time, self.text.len()));
        self.sent_ending = match word.text.as_bytes() {
            b"transferring" if !word.is_fixed_prompt => Ending::Transfer,
            b"Goodbye." if !word.is_fixed_prompt => Ending::HangUp,
            _ => self.sent_ending,
        };
        self.last_frame = Some(*frame);
        self.is_word_open = true;
        self.reply_frame_count += u32::from(!word.is_fixed_prompt && !frame.is_lost);
        self.add_lost_frames(frame.is_lost.into());
        if frame.count_remaining_word_frames() == 0 {
            self.close_word();
        }
    }

    fn add_lost_frames(&mut self, frame_count: u8) {
        self.lost_frame_count = self.lost_frame_count.saturating_add(frame_count);
    }

    /// Adds the open word to `text`, as unknown if over half of its frames were lost.
    fn close_word(&mut self) {
        if let (true, Some(frame)) = (std::mem::take(&mut self.is_word_open), &self.last_frame) {
            let is_missed = std::mem::take(&mut self.lost_frame_count) > frame.word.frame_count / 2;
            self.has_missed_word |= is_missed;
            self.text.push_str(if is_missed {
                UNKNOWN_WORD
            } else {
                frame.word.text.as_str()
            });
            self.text.push(' ');
        }
    }

    /// Ends the current run of speech if the agent has been silent for long enough at `time`.
    pub fn detect_silence(&mut self, time: Duration, timeline: &mut Timeline) {
        if self.is_agent_speaking() && time > self.get_last_audio_time() + MAX_FRAME_SPACING {
            self.end_run(timeline);
            // A word that lacks only its last frame is understood, but stays open: it may resume.
            self.reply = match self
                .last_frame
                .filter(|frame| frame.count_remaining_word_frames() == 1)
            {
                Some(frame) => interpret_reply(&format!("{}{}", self.text, frame.word.text)),
                None => interpret_reply(&self.text),
            };
        }
    }

    fn end_run(&mut self, timeline: &mut Timeline) {
        if let (Some((start_time, offset)), Some(HeardFrame { time, word, .. })) =
            (self.run_start.take(), self.last_frame)
        {
            let event = CallEvent::AgentSpoke {
                text: self.text[offset..].trim_end().to_owned(),
                duration: time + FRAME_DURATION - start_time,
                reply: (!word.is_fixed_prompt)
                    .then(|| (Epoch::new(word.term, word.attempt), word.turn, word.step)),
            };
            timeline.push((start_time, event));
        }
    }

    pub fn is_agent_speaking(&self) -> bool {
        self.run_start.is_some()
    }

    /// Returns whether the agent is in the last word of a question.
    pub fn is_question_ending(&self) -> bool {
        self.last_frame
            .as_ref()
            .is_some_and(HeardFrame::ends_question)
    }

    pub fn get_last_audio_time(&self) -> Duration {
        self.last_frame
            .as_ref()
            .map_or(Duration::ZERO, |frame| frame.time)
    }

    /// Returns whether the agent has asked a question, and is silent.
    pub fn is_reply_complete(&self) -> bool {
        !self.is_agent_speaking() && (self.reply.question.is_some() || self.text.ends_with("? "))
    }

    /// Returns whether the agent has ended the conversation, and is silent.
    pub fn is_call_ending(&self) -> bool {
        !self.is_agent_speaking() && self.reply.is_call_ending
    }

    pub fn get_question(&self) -> Option<Question> {
        self.reply.question
    }

    /// Returns whether the words since the last [`Self::take_reply`] invite the use of the keypad.
    pub fn has_keypad_invitation(&self) -> bool {
        ends_in_key_request(&self.text) || self.text.contains("keypad")
    }

    /// Returns the meaning of the words since the last [`Self::take_reply`].
    pub fn interpret_words(&self) -> HeardReply {
        interpret_reply(&self.text)
    }

    /// Returns the confirmation that the words so far begin, if they begin one.
    pub fn predict_question(&self) -> Option<Question> {
        classify_reply(&format!("{} is that right", self.text)).question
    }

    pub fn is_prompted(&self) -> bool {
        self.reply.question == Some(Question::StillThere)
    }

    /// Returns the meaning of the words heard so far, and clears them.
    pub fn take_reply(&mut self, timeline: &mut Timeline) -> HeardReply {
        if self.is_agent_speaking() {
            self.end_run(timeline);
            self.reply = interpret_reply(&self.text);
        }
        self.text.clear();
        self.reply_frame_count = 0;
        (self.has_missed_word, self.sent_ending) = (false, Ending::Continue);
        std::mem::take(&mut self.reply)
    }
}

fn interpret_reply(text: &str) -> HeardReply {
    // She can answer a confirmation as soon as its question begins.
    let mut reply = match text.strip_suffix("Is that ").or(text.strip_suffix("Is ")) {
        Some(statement) => Some(classify_reply(&format!("{statement} is that right")))
            .filter(|reply| reply.statement.is_some()),
        None => None,
    }
    .unwrap_or_else(|| classify_reply(text));
    if ends_in_key_request(text) {
        reply.question = (reply.question)
            .filter(|question| matches!(question, Question::Amount | Question::Deferral))
            .or(Some(Question::Approval));
    }
    reply
}

/// Recognizes "... press 1." and "... press hash.", even if the line has cut off the last word.
fn ends_in_key_request(text: &str) -> bool {
    (text.split_whitespace().rev().take(2)).any(|word| word == "press")
}
