//! What a caller can wait for, derived from the call's records.

use kiln_protocol::dialogue::{ActionId, Ending};
use kiln_protocol::record::{
    ConsentStepKind, PlayoutPosition, Record, SegmentStarted, StepCommitted, record::Kind,
};

use crate::stages::WORD_FRAME_COUNT;

/// The agent's last reply or fixed prompt.
#[derive(Default)]
struct Speech {
    /// The turn and the step of a reply.
    step_id: Option<(u32, u32)>,
    word_count: u32,
    /// Its segments so far: the position of each one's first frame, and the index of its first word.
    segments: Vec<(PlayoutPosition, u32)>,
}

#[derive(Default)]
pub(crate) struct Progress {
    /// The records that have been applied.
    pub record_count: usize,
    /// The caller's words below this frame index are committed, or need no reply.
    pub answered_end_frame: u32,
    /// The approved actions whose hold is running.
    pub held_action_ids: Vec<ActionId>,
    /// The last plan is provisional.
    pub is_turn_held: bool,
    /// A plan has announced a hang-up or a transfer.
    pub is_ending_due: bool,
    pub failure_cause: Option<String>,
    speech: Speech,
}

impl Progress {
    pub fn apply_record(&mut self, record: &Record) {
        self.record_count += 1;
        match &record.kind {
            Some(Kind::StepCommitted(step)) => self.apply_step(step),
            Some(Kind::SegmentStarted(segment)) => self.apply_segment(segment),
            Some(Kind::UtteranceFinalized(utterance)) if utterance.is_backchannel => {
                self.answered_end_frame = utterance.end_frame
            }
            Some(Kind::ActionFinished(result)) => {
                self.held_action_ids.retain(|id| *id != result.id)
            }
            Some(Kind::PlatformFailed(failure)) => self.failure_cause = Some(failure.cause.clone()),
            _ => {}
        }
    }

    fn apply_step(&mut self, step: &StepCommitted) {
        self.answered_end_frame = self.answered_end_frame.max(step.end_frame);
        self.is_turn_held = step.plan.is_provisional();
        self.is_ending_due |= step.plan.ending() != Ending::Continue;
        if let Some(consent) = step.consent {
            self.held_action_ids.retain(|id| *id != consent.id);
            if let ConsentStepKind::Announcement | ConsentStepKind::Acknowledgement = consent.kind()
            {
                self.held_action_ids.push(consent.id);
            }
        }
        let actions = step.iter_actions().take(step.plan.actions.len());
        (self.held_action_ids)
            .extend(actions.filter_map(|(id, action)| action.needs_hold.then_some(id)));
        // A turn of the caller cancels the previous speech, even if it has no reply.
        if step.step == 0 || !step.reply.is_empty() {
            self.speech = Speech::new(Some((step.turn, step.step)), &step.reply);
        }
    }

    fn apply_segment(&mut self, segment: &SegmentStarted) {
        if segment.is_fixed_prompt {
            self.speech = Speech::new(None, &segment.text);
        }
        if self.speech.step_id == segment.turn.zip(segment.step) {
            let start = PlayoutPosition {
                epoch: segment.epoch,
                frame_count: segment.first_frame_index,
            };
            self.speech
                .segments
                .push((start, segment.first_word_index()));
        }
    }

    /// Returns the length of the last reply or prompt.
    pub fn get_word_count(&self) -> u32 {
        self.speech.word_count
    }

    /// Returns how many of its words a client at `played` has played.
    pub fn count_heard_words(&self, played: PlayoutPosition) -> u32 {
        let segment = (self.speech.segments.iter()).rfind(|(start, _)| {
            start.epoch == played.epoch && start.frame_count <= played.frame_count
        });
        segment.map_or(0, |(start, first_word_index)| {
            first_word_index + (played.frame_count - start.frame_count) / WORD_FRAME_COUNT
        })
    }
}

impl Speech {
    fn new(step_id: Option<(u32, u32)>, text: &str) -> Self {
        Self {
            step_id,
            word_count: text.split_whitespace().count() as u32,
            segments: Vec::new(),
        }
    }
}
