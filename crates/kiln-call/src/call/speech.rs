//! Queues prompts, receives synthesized audio and operates the playout gate.

use kiln_protocol::record::{AttemptTiming, EpochCause, record::Kind};
use kiln_protocol::worker::AudioChunk;
use kiln_protocol::{FRAME_BYTES, FRAME_DURATION, has_word_times};

use super::Call;
use super::attempt::Attempt;
use super::turn::OpenTurn;
use crate::playout::Clip;
use crate::{Context, PromptKind, RequestId};

/// A call in which more clauses than this have played invalid audio is transferred.
const MAX_CLAUSE_RESTARTS: u32 = 5;

/// Returns the timing of `attempt` if `clip` is part of its reply.
pub(super) fn find_timing<'a>(
    attempt: &'a mut Option<Box<Attempt>>,
    clip: &Clip,
) -> Option<&'a mut AttemptTiming> {
    attempt
        .as_mut()
        .filter(|attempt| clip.step_id == Some(attempt.id))
        .map(|attempt| &mut attempt.timing)
}

impl Call {
    /// Returns whether a prompt or a committed reply is not yet played in full.
    pub(super) fn has_unfinished_speech(&self) -> bool {
        let last_step = self.history.last_step;
        self.history.open_step.is_some()
            || self
                .playout
                .clips
                .iter()
                .any(|clip| clip.step_id.is_none_or(|id| id <= last_step))
            || self
                .history
                .replies
                .iter()
                .any(|reply| reply.requested_word_count < reply.word_count)
    }

    pub(super) fn queue_prompt(&mut self, kind: PromptKind, context: &Context) {
        let prompt = self.history.get_prompts(context).get_prompt(kind);
        if !prompt.audio.is_empty() {
            let first_word_index = match kind {
                PromptKind::Greeting
                | PromptKind::SayAgain
                | PromptKind::Transfer
                | PromptKind::TransferFailed
                | PromptKind::Goodbye => self.history.prompts.find_first_word_index(&prompt.text),
                // A takeover does not repeat the others.
                _ => 0,
            };
            self.playout
                .insert_prompt(Clip::from_prompt(prompt, first_word_index));
        }
    }

    /// Queues the due prompt, again if an epoch raise has discarded it.
    pub(super) fn queue_due_prompt(&mut self, has_open_turn: bool, context: &Context) {
        if let Some(kind) = self.due_prompt.get_unstarted_kind()
            && !(kind == PromptKind::Goodbye && has_open_turn)
            && !self.has_queued_prompt()
        {
            self.queue_prompt(kind, context);
        }
    }

    /// Tells the caller of a gap in which she may have interrupted the agent, before the agent goes on.
    /// After any other gap, her turn's reply or [`PromptKind::SayAgain`] tells her.
    pub(super) fn queue_gap_notice(&mut self, has_open_turn: bool, context: &Context) {
        if self.repeat_requests.is_gap_unannounced
            && !has_open_turn
            && self.recognizer.is_caller_silent()
            && (self.has_unfinished_speech() || self.actions.has_foreground_request())
            && self.due_prompt.get_unstarted_kind().is_none()
            && !self.has_queued_prompt()
        {
            self.queue_prompt(PromptKind::LineFault, context);
        }
    }

    fn has_queued_prompt(&self) -> bool {
        (self.playout.clips.iter()).any(|clip| clip.step_id.is_none() && clip.start_index.is_none())
    }

    pub(super) fn handle_audio_chunk(
        &mut self,
        id: RequestId,
        chunk: AudioChunk,
        context: &mut Context,
    ) {
        let is_running = self.playout.is_running();
        let Some(clip) = self
            .playout
            .clips
            .iter_mut()
            .find(|clip| clip.has_request(id))
        else {
            return;
        };
        if let Some(timing) = find_timing(&mut self.attempt, clip) {
            timing
                .first_audio_frame
                .get_or_insert(self.line.frame_count);
        }
        context.metrics.synthesized_frames += (chunk.audio.len() / FRAME_BYTES) as u64;
        let is_awaited = !is_running && (clip.start_index.is_some() || clip.get_audio().is_empty());
        self.playout.has_untimed_clause |=
            !chunk.word_frame_counts.is_empty() && !has_word_times(&chunk.word_frame_counts);
        match clip.handle_chunk(chunk, self.requester.epoch, context) {
            Err(_) => self.raise_epoch(EpochCause::StageFailure, context.now, context),
            Ok(Some(timed)) => self.append_record(Kind::SegmentTimed(timed), context),
            Ok(None) if !is_awaited && !clip.is_complete() => return,
            Ok(None) => {}
        }
        self.advance_state(context);
    }

    /// Returns whether the next clause may come without word times.
    pub(super) fn lacks_word_times(&self, context: &Context) -> bool {
        self.playout.has_untimed_clause || self.history.get_prompts(context).lacks_word_times()
    }

    /// Gives each clause the language of its plan, which may arrive after its words.
    pub(super) fn assign_clause_languages(&mut self, context: &mut Context) {
        for clip in &mut self.playout.clips {
            let planned_language = (self.attempt.as_ref())
                .filter(|attempt| clip.step_id == Some(attempt.id))
                .and_then(|attempt| attempt.plan.as_ref()?.language.as_deref());
            let language =
                planned_language.or_else(|| self.history.get_step_language(clip.step_id?));
            clip.set_language(language, context);
        }
    }

    /// Cancels the audio of `tts` request `id`, which did not match its word marks. None of its
    /// words counts as heard, so the whole clause plays again.
    pub(super) fn discard_invalid_audio(&mut self, id: RequestId, context: &mut Context) {
        let Some(clip) = self
            .playout
            .clips
            .iter_mut()
            .find(|clip| clip.has_request(id))
        else {
            return;
        };
        let Some(start_index) = clip.start_index else {
            return clip.clear_audio();
        };
        context.metrics.stage_failures += 1;
        self.request_raise(EpochCause::StageFailure, context.now, start_index, context);
        self.playout.restart_count += 1;
        if self.playout.restart_count > MAX_CLAUSE_RESTARTS {
            self.start_failure_transfer("`tts` repeatedly returned invalid audio", context);
        }
    }

    /// Opens or closes the playout gate. No audio leaves by another path.
    pub(super) fn advance_playout(&mut self, turn: Option<&OpenTurn>, context: &mut Context) {
        let is_open = !self.playout.clips.is_empty()
            && !self.line.is_on_hold
            && self
                .find_gate_wait(turn)
                .is_none_or(|wait| self.has_wait_ended(wait, context.now));
        if !is_open {
            return self.playout.pause(context);
        }
        if let Some(segment) = self.playout.start_next_clip(self.durable_step, context.now) {
            if !segment.is_fixed_prompt {
                self.silence.note_reply();
                if let Some(wait) = self.committed_wait.take() {
                    context.metrics.late_replies += u64::from(
                        context.now > self.estimate_reply_due(wait, context) + FRAME_DURATION,
                    );
                    context
                        .metrics
                        .reply_latency
                        .record(context.now - self.line.estimate_time(wait.start_frame));
                }
            }
            self.append_record(Kind::SegmentStarted(segment), context);
        }
        self.playout
            .resume(self.line.frame_count, &mut self.wakeup, context);
        self.update_fence(context);
    }
}
