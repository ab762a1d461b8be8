//! Where the time of each turn went.

use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{AttemptTiming, StepCommitted};
use kiln_protocol::{FRAME_DURATION, Timestamp};

use super::CallCheck;
use super::frames::LogIndexes;
use crate::findings::TurnPhases;

const FRAME_MS: i64 = FRAME_DURATION.as_millis() as i64;

impl CallCheck<'_> {
    pub(super) fn measure_turn_phases(&mut self, log_indexes: &LogIndexes) {
        let mut final_frame = None;
        let mut last_turn = None;
        for (index, record) in self.log.records.iter().enumerate() {
            match &record.kind {
                Some(Kind::UtteranceFinalized(utterance)) if !utterance.words.is_empty() => {
                    final_frame = Some(record.frame_count)
                }
                Some(Kind::StepStarted(step) | Kind::StepCommitted(step))
                    if step.step == 0 && last_turn.replace(step.turn) != Some(step.turn) =>
                {
                    let phases = final_frame
                        .and_then(|frame| self.measure_turn(index, step, frame, log_indexes));
                    self.findings.timings.turns.extend(phases);
                }
                _ => {}
            }
        }
    }

    /// Returns `None` unless the caller's words started `step`, and the caller heard its reply.
    fn measure_turn(
        &self,
        record_index: usize,
        step: &StepCommitted,
        final_frame: u32,
        log_indexes: &LogIndexes,
    ) -> Option<TurnPhases> {
        let (wait, end_frame) = (step.wait?, step.words.last()?.end_frame);
        let last_frame = log_indexes.count_sent_frames(end_frame).checked_sub(1)?;
        let end_time: Timestamp = self.observation.get_delivery_time(last_frame);
        let heard_at = (self.observation.heard_runs.iter())
            .find(|run| !run.first.is_fixed_prompt && run.first.turn == step.turn)?
            .first_arrival;
        let records = &self.log.records[record_index..];
        let (segment_frame, segment) = records.iter().find_map(|record| match &record.kind {
            Some(Kind::SegmentStarted(segment)) if segment.turn == Some(step.turn) => {
                Some((record.frame_count, segment))
            }
            _ => None,
        })?;
        let AttemptTiming {
            first_word_frame,
            first_audio_frame,
            ..
        } = step.timing?;
        let convert = |frame: u32| (i64::from(frame) - i64::from(end_frame)) * FRAME_MS;
        Some(TurnPhases {
            end_time_us: end_time.as_micros(),
            final_transcript_ms: convert(final_frame),
            first_words_ms: convert(first_word_frame.unwrap_or(records[0].frame_count)),
            // Audio that came after the commit started its segment at once.
            first_audio_ms: convert(first_audio_frame.unwrap_or(segment_frame)),
            wait_end_ms: convert(wait.start_frame) + i64::from(wait.duration_ms),
            sent_ms: convert(segment_frame + segment.queued_frame_count()),
            heard_ms: (heard_at - end_time).as_millis() as i64,
        })
    }
}
