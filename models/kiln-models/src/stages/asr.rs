//! The simulated `asr` stage: when partial and final transcripts are sent.

use std::ops::ControlFlow;
use std::time::Duration;

use kiln_audio::{FRAME_BYTES, FRAME_MS};
use kiln_protocol::worker::{AsrRequest, StreamAudio, response};
use kiln_protocol::{CallId, FRAME_DURATION, Timestamp};

use super::latency::InputKey;
use super::utterance::Utterance;
use super::{JobContext, Step, count_frames};

/// Longest utterance: ten minutes.
const MAX_UTTERANCE_FRAME_COUNT: usize = 30_000;
/// Highest accepted frame index, which leaves frame arithmetic room against overflow.
const MAX_FRAME_INDEX: u32 = u32::MAX / 2;
/// How long a partial in the middle of speech may wait for another wake-up.
const PARTIAL_LINGER: Duration = Duration::from_millis(100);

pub(super) struct Stream {
    call_id: CallId,
    is_single_utterance: bool,
    utterance: Option<Utterance>,
    /// [`Utterance::count_changes`] of the utterance's latest partial.
    reported_change_count: usize,
    last_partial_at: Timestamp,
}

impl Stream {
    pub(super) fn new(call_id: CallId, options: &AsrRequest) -> Self {
        Self {
            call_id,
            is_single_utterance: options.is_single_utterance,
            utterance: None,
            reported_change_count: 0,
            last_partial_at: Timestamp::ZERO,
        }
    }

    /// Recognizes `audio`. Returns `Break` if the stream accepts no more.
    pub(super) fn push_audio(
        &mut self,
        context: &mut JobContext,
        audio: &StreamAudio,
    ) -> ControlFlow<()> {
        // Audio that overlaps the open utterance is a replay, and starts it again.
        let open_utterance = self
            .utterance
            .take()
            .filter(|utterance| utterance.end_frame <= audio.first_frame);
        let mut utterance = open_utterance.unwrap_or_else(|| {
            self.reported_change_count = 0;
            Utterance::new(audio.first_frame)
        });
        let frame_count =
            (audio.first_frame - utterance.first_frame) as usize + audio.audio.len() / FRAME_BYTES;
        if frame_count > MAX_UTTERANCE_FRAME_COUNT || audio.first_frame > MAX_FRAME_INDEX {
            context.fail_job();
            return ControlFlow::Break(());
        }
        utterance.push_audio(audio, |word_end_frame| {
            let key = self.build_input_key(word_end_frame, "revision");
            let delay_ms = context
                .latency
                .draw_ms(context.profile.asr.revision_delay_ms, key);
            (delay_ms / f64::from(FRAME_MS)).ceil() as u32
        });
        self.schedule_partial(context, &utterance, audio.is_mid_speech());
        if !audio.finalize {
            self.utterance = Some(utterance);
            return ControlFlow::Continue(());
        }
        let final_at = self.schedule_final(context, &utterance);
        if self.is_single_utterance {
            context.schedule_step(final_at, Step::Finish);
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    }

    /// Schedules the partial for the last whole `partial_interval_ms`, unless its words are unchanged.
    fn schedule_partial(
        &mut self,
        context: &mut JobContext,
        utterance: &Utterance,
        can_linger: bool,
    ) {
        let profile = &context.profile.asr;
        let interval = count_frames(profile.partial_interval_ms.get());
        let end_frame =
            utterance.end_frame - (utterance.end_frame - utterance.first_frame) % interval;
        let change_count = utterance.count_changes(end_frame);
        if std::mem::replace(&mut self.reported_change_count, change_count) != change_count {
            let key = self.build_input_key(end_frame, "partial");
            let delay = context
                .latency
                .draw_latency(context.now, profile.partial_delay_ms, key);
            self.last_partial_at = self.last_partial_at.max(context.now + delay);
            let partial = response::Kind::Transcript(utterance.build_transcript(end_frame, false));
            let deadline = self.last_partial_at + PARTIAL_LINGER * can_linger.into();
            context.schedule_step_within(self.last_partial_at, deadline, Step::Respond(partial));
        }
    }

    /// Schedules the final, unless it goes missing, and returns when it is due.
    fn schedule_final(&mut self, context: &mut JobContext, utterance: &Utterance) -> Timestamp {
        let profile = &context.profile.asr;
        let last_word_end = utterance.get_last_word_end();
        // Finalizing early gains nothing: the model waits for the context that it was not given.
        let context_end = last_word_end.map_or(0, |end_frame| {
            end_frame + count_frames(profile.final_context_ms)
        });
        let key = self.build_input_key(last_word_end.unwrap_or(utterance.first_frame), "final");
        let final_at = context.now
            + FRAME_DURATION * context_end.saturating_sub(utterance.end_frame)
            + context
                .latency
                .draw_latency(context.now, profile.final_delay_ms, key)
            + context.latency.draw_stall(profile.stall_probability);
        if context
            .latency
            .draw_event(profile.missing_final_probability)
        {
            return final_at;
        }
        if self.last_partial_at > final_at {
            context
                .schedule
                .remove_steps(context.job_id, |due_at, step| {
                    matches!(step, Step::Respond(response::Kind::Transcript(partial))
                    if due_at > final_at && partial.first_frame == utterance.first_frame)
                });
        }
        let transcript = utterance.build_transcript(utterance.end_frame, true);
        context.schedule_step(
            final_at,
            Step::Respond(response::Kind::Transcript(transcript)),
        );
        final_at
    }

    /// A frame index identifies both the turn and the input, also in a replay on another stream.
    fn build_input_key(&self, frame_index: u32, latency_name: &str) -> InputKey {
        InputKey::new(self.call_id, frame_index, latency_name.as_bytes())
    }
}
