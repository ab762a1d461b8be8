//! A call that no controller knows: the gateway plays the overflow policy's prompts, and reports the keys.

use std::sync::Arc;

use kiln_protocol::{Audio, FRAME_DURATION, Timestamp};

use super::{Call, Context, Phase};
use crate::leg::LegEvent;

/// After a pause of the gateway, at most this many late frames are sent at once.
const MAX_LATE_FRAME_COUNT: u32 = 3;

pub(super) struct PromptPlayout {
    audio: Arc<[Audio]>,
    next_index: usize,
    pub due_at: Timestamp,
}

impl Call {
    pub fn is_local(&self) -> bool {
        self.phase == Phase::Local
    }

    /// Replaces the prompt that is playing.
    pub(super) fn start_prompt(&mut self, now: Timestamp, audio: Arc<[Audio]>) {
        self.prompt = Some(Box::new(PromptPlayout {
            audio,
            next_index: 0,
            due_at: now,
        }));
    }

    pub(super) fn advance_prompt(&mut self, now: Timestamp, context: &mut Context) {
        if self.prompt.is_some() && !self.is_local() && !self.gate_filler(now, context) {
            if let Some(prompt) = &mut self.prompt {
                prompt.due_at = now + FRAME_DURATION;
            }
            return;
        }
        while let Some(prompt) = self.prompt.as_mut().filter(|prompt| prompt.due_at <= now) {
            let Some(audio) = prompt.audio.get(prompt.next_index) else {
                self.prompt = None;
                if self.is_local() {
                    self.notify_leg(LegEvent::PromptFinished);
                }
                return;
            };
            self.media.play_frame(now, audio, &mut context.outbox);
            prompt.next_index += 1;
            prompt.due_at = prompt
                .due_at
                .max(now - FRAME_DURATION * MAX_LATE_FRAME_COUNT)
                + FRAME_DURATION;
        }
    }

    /// Discards the caller's audio, and reports the first key in it.
    pub(super) fn report_keys(&mut self) {
        self.timeline.late_packets.clear();
        let key = self
            .timeline
            .drain_frames()
            .map(|frame| frame.keypad)
            .find(|key| *key != 0);
        if let Some(key) = key {
            self.notify_leg(LegEvent::KeyPressed(key));
        }
    }
}
