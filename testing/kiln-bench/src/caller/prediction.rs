//! Predicts the frames that a caller sends before the next decision.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_models::script::ScriptFrame;

use super::{Behavior, Caller, HeardFrame, MAX_PROMPTED_DELAY, SpeakerFrame};
use crate::FRAME_DURATION;

/// The results of the next calls of [`Caller::poll_frame`]. A new agent frame invalidates them.
#[derive(Debug)]
pub(crate) struct Prediction {
    /// The first frame. The others are silence too, or the following frames of the same word.
    pub content: ScriptFrame,
    pub frame_count: u32,
    /// The remaining frames of the agent's current word do not invalidate the prediction.
    pub allows_rest_of_word: bool,
}

impl<B: Behavior> Caller<B> {
    /// Predicts the caller's frames from the one at `time`. `unheard_frames` are still on the line.
    pub fn predict_frames(
        &self,
        time: Duration,
        unheard_frames: &VecDeque<HeardFrame>,
    ) -> Prediction {
        let count_frames_before = |end: Option<Duration>| {
            let length = end.unwrap_or(Duration::MAX).saturating_sub(time);
            let length_ns = u32::try_from(length.as_nanos()).unwrap_or(u32::MAX);
            length_ns.div_ceil(FRAME_DURATION.subsec_nanos())
        };
        let silent_count = count_frames_before(self.noise_start);
        let (content, frame_count) = match self.speaker.peek_frame() {
            Some((SpeakerFrame::Word(word), frame_count)) => {
                (ScriptFrame::Caller(word), frame_count)
            }
            Some((SpeakerFrame::Key { .. }, _)) => (ScriptFrame::Silence, 0),
            Some((SpeakerFrame::Pause(_), frame_count)) => {
                (ScriptFrame::Silence, frame_count.min(silent_count))
            }
            None => {
                let reaction_time = self.find_earliest_reaction(unheard_frames);
                (
                    ScriptFrame::Silence,
                    count_frames_before(Some(reaction_time))
                        .min(count_frames_before(self.get_courtesy_time()))
                        .min(silent_count),
                )
            }
        };
        Prediction {
            content,
            frame_count: frame_count.min(count_frames_before(self.reaction.hang_up_time)),
            allows_rest_of_word: self.listener.is_agent_speaking(),
        }
    }

    /// Returns a time before which [`Self::react_to_agent`] does nothing.
    fn find_earliest_reaction(&self, unheard_frames: &VecDeque<HeardFrame>) -> Duration {
        // A limit of zero is reached even before the silence starts.
        let get_limit_time = |limit: Duration| {
            if limit.is_zero() {
                limit
            } else {
                self.get_silence_start() + limit
            }
        };
        if !self.listener.is_agent_speaking() {
            let limit_time = get_limit_time(self.get_silence_limit().0);
            return unheard_frames
                .front()
                .map_or(limit_time, |frame| frame.time.min(limit_time));
        }
        if self.may_interrupt(unheard_frames) {
            return Duration::ZERO;
        }
        // The agent may stop now, and the silence limit depends on words not heard yet.
        get_limit_time(
            self.reaction
                .response_delay
                .min(MAX_PROMPTED_DELAY)
                .min(self.silence_timeout),
        )
    }

    /// Returns whether a barge-in or a backchannel can be due by the end of the agent's current word.
    fn may_interrupt(&self, unheard_frames: &VecDeque<HeardFrame>) -> bool {
        let backchannel_offset = self
            .reaction
            .backchannel
            .as_ref()
            .map(|(offset, _)| *offset);
        let Some(due_offset) = backchannel_offset
            .into_iter()
            .chain(self.reaction.barge_in_offset)
            .min()
        else {
            return false;
        };
        let mut frames = self.listener.last_frame.iter().chain(unheard_frames);
        let remaining_count = frames
            .clone()
            .next_back()
            .map_or(0, HeardFrame::count_remaining_word_frames);
        let max_frame_count = self.listener.reply_frame_count
            + unheard_frames.len() as u32
            + u32::from(remaining_count);
        FRAME_DURATION * max_frame_count >= due_offset || frames.any(HeardFrame::ends_question)
    }
}
