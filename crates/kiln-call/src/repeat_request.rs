//! Derives from the log whether the caller has been asked to repeat the words that entered no turn.

use std::ops::Range;

use kiln_protocol::Epoch;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{ConsentMark, ConsentStepKind, Record, StepCommitted};

use crate::line::MIN_GAP_FRAMES;
use crate::timing::to_frame_count;
use crate::{PromptKind, Prompts};

/// A loss of this length in the caller's audio is an outage, which the agent's audio may share.
const MIN_OUTAGE_FRAMES: u32 = to_frame_count(600);
/// A request has said that words are missing within this time.
const NOTICE_FRAMES: u32 = to_frame_count(2_000);

/// Each request is identified by the log's frame count at its start.
#[derive(Debug, Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct RepeatRequests {
    /// The log index of the last late words, or of the last step that acted despite a long gap.
    late_position: Option<u32>,
    /// The last request that no later record can revoke.
    completed: Option<u32>,
    /// A [`PromptKind::SayAgain`] of the live epoch, and the playout position of its end.
    prompt: Option<(u32, (Epoch, u32))>,
    /// The reply to the last turn with a long gap, and that turn's number.
    gap_reply: Option<(u32, u32)>,
    /// From the agent's request for consent to the last playout of its terms. That asks for the
    /// answer again, but for no earlier words.
    consent_frames: Range<u32>,
    /// The last prompt was cancelled before its end, and the caller has not spoken since it began.
    pub is_prompt_unheard: bool,
    has_caller_spoken: bool,
    /// A gap between two sources may hide a word, and neither a turn nor any speech has followed it.
    pub is_gap_unannounced: bool,
}

impl RepeatRequests {
    /// Returns whether no request has followed the last late words.
    pub fn is_due(&self) -> bool {
        let prompt = self.prompt.map(|(frame_count, _)| frame_count);
        let gap_reply = self.gap_reply.map(|(frame_count, _)| frame_count);
        self.late_position > self.completed.max(prompt).max(gap_reply)
            && (self.late_position).is_some_and(|position| !self.consent_frames.contains(&position))
    }

    /// Returns whether the last late words follow the last playout of a request's terms.
    pub fn may_hide_consent_answer(&self) -> bool {
        self.is_due() && self.late_position >= Some(self.consent_frames.end)
    }

    pub fn apply_record(&mut self, record: &Record, prompts: &Prompts) {
        match &record.kind {
            Some(Kind::LegStarted(started)) if !started.is_continuous() => {
                self.is_gap_unannounced |= to_frame_count(started.gap_ms) >= MIN_GAP_FRAMES
            }
            Some(Kind::SegmentStarted(_) | Kind::StepCommitted(StepCommitted { step: 0, .. })) => {
                self.is_gap_unannounced = false
            }
            _ => {}
        }
        match &record.kind {
            Some(Kind::LateTranscript(late))
                if (late.words.iter()).any(|word| !prompts.lexicon.is_backchannel(&word.text)) =>
            {
                self.late_position = self.late_position.max(Some(late.position))
            }
            Some(Kind::SegmentStarted(segment))
                if segment.is_fixed_prompt
                    && segment.text == prompts.get_prompt(PromptKind::SayAgain).text =>
            {
                let end_index =
                    segment.first_frame_index + segment.word_frame_counts.iter().sum::<u32>();
                let previous =
                    (self.prompt).replace((record.frame_count, (segment.epoch, end_index)));
                self.complete_request(previous);
                self.has_caller_spoken = false;
            }
            Some(Kind::EpochRaised(raised)) => {
                let played = raised.played.unwrap_or_default();
                let heard =
                    (self.prompt).take_if(|(_, end)| (played.epoch, played.frame_count) >= *end);
                self.complete_request(heard);
                self.is_prompt_unheard = self.prompt.take().is_some() && !self.has_caller_spoken;
            }
            Some(Kind::GapDetected(gap))
                if gap.end_frame >= gap.first_frame + MIN_OUTAGE_FRAMES =>
            {
                let starts = gap.first_frame.saturating_sub(NOTICE_FRAMES)..gap.end_frame;
                self.completed.take_if(|start| starts.contains(start));
                self.prompt.take_if(|(start, _)| starts.contains(start));
                self.gap_reply.take_if(|(start, _)| starts.contains(start));
            }
            Some(Kind::UtteranceFinalized(utterance)) => {
                self.has_caller_spoken |= !utterance.is_backchannel && !utterance.words.is_empty()
            }
            Some(Kind::ConsentPlayed(played)) if played.mark() == ConsentMark::Terms => {
                self.consent_frames.end = record.frame_count
            }
            Some(Kind::StepCommitted(step)) => self.add_step(step, record.frame_count),
            _ => {}
        }
    }

    fn add_step(&mut self, step: &StepCommitted, frame_count: u32) {
        if step.plan.consent.is_some() {
            self.consent_frames = frame_count..frame_count;
        }
        let has_long_gap = step.input.has_gap && !step.input.is_gap_short();
        if has_long_gap && step.step == 0 && is_answered_by_result(step) {
            self.late_position = self.late_position.max(Some(frame_count));
        }
        match step.consent.filter(|_| step.plan.consent.is_none()) {
            Some(_) => {}
            None if has_long_gap => {
                let previous = self.gap_reply.replace((frame_count, step.turn));
                self.complete_request(previous);
            }
            // A further step reports a result, so the agent acted on the words around the gap.
            None => drop(self.gap_reply.take_if(|(_, turn)| *turn == step.turn)),
        }
    }

    fn complete_request<T>(&mut self, request: Option<(u32, T)>) {
        self.completed = (self.completed).max(request.map(|(frame_count, _)| frame_count));
    }
}

/// Returns whether the reply to an action's result, which knows of no gap, will follow that of `step`.
fn is_answered_by_result(step: &StepCommitted) -> bool {
    match (&step.plan.consent, step.consent) {
        (Some(request), _) => request.is_refused(),
        (None, Some(template)) => template.kind() == ConsentStepKind::Acknowledgement,
        (None, None) => (step.plan.actions.iter()).any(|action| !action.is_background()),
    }
}
