//! `words_lost`: judges by what the caller heard whether a late word or key was asked for again.

use std::ops::Range;

use kiln_claims::{PayoutStatement, Question, classify_reply};
use kiln_protocol::frame::{CallerFrame, parse_packed};
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{CloseReason, ConsentStep, ConsentStepKind, StepCommitted};

use super::CallCheck;
use crate::findings::Exemption;
use crate::observation::HeardRun;

/// Each tells the caller that the agent lacks some words.
const LOSS_NOTICES: [&str; 3] = ["say that again", "line broke up", "I missed that"];
/// These say nothing in a withdrawal but that the caller withdraws.
const REFUSAL_WORDS: [&str; 7] = ["no", "not", "wait", "don't", "pay", "it", "that"];
/// These say nothing in an approval but that the caller approves.
const APPROVAL_WORDS: [&str; 8] = ["yes", "go", "ahead", "please", "i", "approve", "pay", "it"];

impl CallCheck<'_> {
    /// Judges the input at `frames`, which is in the late transcript at `record_index`. Returns
    /// `None` if the conversation continued without a request for it.
    pub(super) fn find_late_input_exemption(
        &self,
        frames: Range<u32>,
        record_index: usize,
    ) -> Option<Exemption> {
        if self.has_heard_request(frames.clone()) {
            Some(Exemption::WordsInLateTranscripts)
        } else {
            let next_question = (self.iter_runs_after(frames.end))
                .filter(|run| {
                    // A reply from before the late transcript counts only if it was heard to its end.
                    self.iter_record_kinds().enumerate().any(|(index, kind)| {
                        matches!(kind, Kind::StepCommitted(step) if is_last_word(run, step)
                            || index > record_index && is_part_of_step(run, step))
                    })
                })
                .find_map(|run| self.find_question(run));
            (next_question != Some(Question::AnythingElse)
                && !self.has_continued_after(record_index))
            .then_some(Exemption::LateWordsAtCallEnd)
        }
    }

    /// Returns whether, after `frames`, the caller heard of the loss, the question that they answered,
    /// or that the refusal in them, or of the approval in them, took effect.
    fn has_heard_request(&self, frames: Range<u32>) -> bool {
        let runs = &self.observation.heard_runs;
        let earlier_runs = &runs[..runs.len() - self.iter_runs_after(frames.start + 1).count()];
        // The greeting, which is no step, asks for the policy number.
        let answered_question = (earlier_runs.iter().rev())
            .find_map(|run| self.find_question(run))
            .or(Some(Question::PolicyNumber))
            .filter(|question| *question != Question::AnythingElse);
        let is_approving = self.observation.key_presses.contains(&(frames.start, b'1'))
            || (self.observation.spoken_words.iter())
                .any(|word| word.frames == frames && APPROVAL_WORDS.contains(&word.text.as_str()));
        let is_withdrawn_approval = is_approving
            && self.observation.decisions.windows(2).any(|pair| {
                (pair[0].is_approval && pair[0].first_frame <= frames.start)
                    && (!pair[1].is_approval && frames.end <= pair[1].first_frame)
            });
        let is_refusal = answered_question == Some(Question::Approval)
            && (self.observation.decisions.iter())
                .rfind(|decision| decision.first_frame <= frames.start)
                .is_some_and(|decision| !decision.is_approval)
            && (self.observation.spoken_words.iter())
                .any(|word| word.frames == frames && REFUSAL_WORDS.contains(&word.text.as_str()));
        let mut text = String::new();
        let mut later_runs = self
            .iter_runs_after(frames.end)
            .filter(|run| run.ends_word());
        later_runs.any(|run| {
            text.extend([" ", run.first.text.as_str()]);
            let reply = classify_reply(&text);
            let question = reply
                .offer_amount
                .map(|_| Question::Approval)
                .or(reply.question);
            LOSS_NOTICES.iter().any(|notice| text.contains(notice))
                || (question.is_some() && question == answered_question)
                || ((is_refusal || is_withdrawn_approval)
                    && reply.payout == Some(PayoutStatement::NotPaid))
        })
    }

    /// Returns the question of the reply that `run` is part of, which the caller may have interrupted.
    fn find_question(&self, run: &HeardRun) -> Option<Question> {
        let step = self.iter_steps().find(|step| is_part_of_step(run, step))?;
        // A request for consent by key ends in "press 1", which is not phrased as a question.
        match step.consent.as_ref().map(ConsentStep::kind) {
            Some(ConsentStepKind::Request | ConsentStepKind::KeyRequest) => {
                Some(Question::Approval)
            }
            _ => classify_reply(&step.reply).question,
        }
    }

    /// Returns whether the agent hung up after the audio of `record_index`, or after that record committed
    /// a reply that the caller heard to its end and that was answered or closed the subject.
    fn has_continued_after(&self, record_index: usize) -> bool {
        let observation = self.observation;
        self.find_hang_up_index() > Some(self.find_late_audio_index(record_index))
            || self.iter_record_kinds().skip(record_index).any(|kind| {
                let Kind::StepCommitted(step) = kind else {
                    return false;
                };
                let reply = classify_reply(&step.reply);
                (observation.heard_runs.iter())
                    .filter(|run| is_last_word(run, step))
                    .any(|run| {
                        observation.count_frames_by(run.last_arrival) <= observation.last_turn_frame
                            || reply.is_call_ending
                            || reply.question == Some(Question::AnythingElse)
                    })
            })
    }

    /// Returns the index of the first record with audio of the words in the late transcript at
    /// `record_index`. For a late packet that is `record_index`.
    fn find_late_audio_index(&self, record_index: usize) -> usize {
        let Some(Kind::LateTranscript(transcript)) = self.iter_record_kinds().nth(record_index)
        else {
            return record_index;
        };
        let first_sequence = (transcript.words.iter().map(|word| word.first_frame)).min();
        let has_audio = |kind: &Kind| {
            matches!(kind, Kind::LateFrames(late) if late.source == transcript.source
                && (parse_packed::<CallerFrame>(&late.frames).unwrap_or_default().iter())
                    .any(|frame| Some(frame.sequence) >= first_sequence))
        };
        (self
            .iter_record_kinds()
            .take(record_index)
            .position(has_audio))
        .unwrap_or(record_index)
    }

    /// If the agent ended the call, returns the index of its last request to hang up. A log of an
    /// earlier release has only the line's close.
    fn find_hang_up_index(&self) -> Option<usize> {
        let close_index = self.iter_record_kinds().position(|kind| {
            matches!(kind, Kind::LineClosed(closed) if closed.reason() == CloseReason::AgentHungUp)
        })?;
        (self.iter_record_kinds().enumerate())
            .filter_map(|(index, kind)| matches!(kind, Kind::HangUpRequested(_)).then_some(index))
            .last()
            .or(Some(close_index))
    }
}

fn is_last_word(run: &HeardRun, step: &StepCommitted) -> bool {
    is_part_of_step(run, step)
        && usize::from(run.first.word_index) + 1 == step.reply.split_whitespace().count()
}

fn is_part_of_step(run: &HeardRun, step: &StepCommitted) -> bool {
    !run.first.is_fixed_prompt && (run.first.turn, run.first.step) == (step.turn, step.step)
}
