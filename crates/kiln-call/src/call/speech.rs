//! Cuts replies into `tts` requests and operates the playout gate.

use kiln_protocol::record::{AttemptTiming, EpochCause, record::Kind};
use kiln_protocol::worker::{AudioChunk, TtsRequest};
use kiln_protocol::{FRAME_BYTES, FRAME_DURATION, Timestamp, hash_transcript};

use super::attempt::Attempt;
use super::turn::OpenTurn;
use super::{Call, Phase};
use crate::commit::StepId;
use crate::playout::Clip;
use crate::request::Urgency;
use crate::timing::to_frame_count;
use crate::{Context, PromptKind, RequestId, SynthesisMode};

/// The next clause is requested when this little audio is left, which leaves time for a hedge.
const LOOKAHEAD_FRAMES: u32 = to_frame_count(1_200);
/// Each request holds its slot until its first audio, so later clauses are long.
const MAX_CLAUSE_WORDS: u32 = 20;

/// A call in which more clauses than this have played invalid audio is transferred.
const MAX_CLAUSE_RESTARTS: u32 = 5;

/// The text of a reply, which `reasoning` may still be extending.
struct ReplyText<'a> {
    id: StepId,
    text: &'a str,
    is_complete: bool,
    transcript_hash: u32,
    /// Without word times, the log can only show that a sentence was heard if a clause ends with it.
    splits_sentences: bool,
}

impl ReplyText<'_> {
    /// Cuts a clause of `min_words` to `max_words` words at `requested_word_count`, and advances
    /// that count. Only the end of the reply or a split sentence may be shorter, or up to two words longer.
    fn cut_clause(
        &self,
        requested_word_count: &mut u32,
        min_words: u32,
        max_words: u32,
    ) -> Option<Clip> {
        let mut words: Vec<&str> = self
            .text
            .split_whitespace()
            .skip(*requested_word_count as usize)
            .collect();
        let max_words = max_words.max(min_words) as usize;
        let ends_sentence = |word: &&str| word.ends_with(['.', '?', '!']);
        let sentence_length = (words.iter())
            .take((max_words + 2) * usize::from(self.splits_sentences))
            .position(ends_sentence)
            .map(|index| index + 1);
        let length = match sentence_length {
            Some(length) => length,
            None if self.is_complete && words.len() <= max_words + 2 => words.len(),
            None if words.len() < min_words as usize => 0,
            None => words.len().min(max_words),
        };
        if length == 0 {
            return None;
        }
        let ends_reply = self.is_complete && length == words.len();
        words.truncate(length);
        let request = TtsRequest {
            text: words.join(" "),
            step: self.id.step,
            first_word_index: *requested_word_count,
            ends_reply,
            transcript_hash: Some(self.transcript_hash),
            ..Default::default()
        };
        *requested_word_count += words.len() as u32;
        Some(Clip::from_request(self.id, request))
    }
}

/// Returns the timing of `attempt` if `clip` is part of its reply.
fn find_timing<'a>(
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
        let is_queued = |clip: &Clip| clip.step_id.is_none() && clip.start_index.is_none();
        if let Some(kind) = self.due_prompt.get_unstarted_kind()
            && !(kind == PromptKind::Goodbye && has_open_turn)
            && !self.playout.clips.iter().any(is_queued)
        {
            self.queue_prompt(kind, context);
        }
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
        match clip.handle_chunk(chunk, self.requester.epoch, context) {
            Err(_) => self.raise_epoch(EpochCause::StageFailure, context.now, context),
            Ok(Some(timed)) => self.append_record(Kind::SegmentTimed(timed), context),
            Ok(None) if !is_awaited && !clip.is_complete() => return,
            Ok(None) => {}
        }
        self.advance_state(context);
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

    pub(super) fn advance_synthesis(&mut self, turn: Option<&OpenTurn>, context: &mut Context) {
        if self.phase != Phase::Talking {
            return;
        }
        let is_turn_committed = self.requester.turn == self.history.last_step.turn;
        while let Some(clip) = match turn.filter(|_| !is_turn_committed) {
            Some(turn) => self.cut_speculative_clause(turn, context),
            None => self.cut_committed_clause(context),
        } {
            if let Some(timing) = find_timing(&mut self.attempt, &clip) {
                timing
                    .tts_started_frame
                    .get_or_insert(self.line.frame_count);
            }
            self.playout.clips.push_back(clip);
        }
        self.assign_clause_languages(context);
        let confidence = self.attempt.as_ref().and_then(|attempt| attempt.confidence);
        let wait = turn.map(|turn| turn.wait).or(self.committed_wait);
        let urgency = Urgency {
            confidence,
            reply_due: wait.map_or(Timestamp::MAX, |wait| {
                self.estimate_reply_due(wait, context)
            }),
            ..Urgency::COMMITTED
        };
        self.playout
            .drive_synthesis(urgency, &mut self.requester, &mut self.wakeup, context);
    }

    fn cut_speculative_clause(&mut self, turn: &OpenTurn, context: &Context) -> Option<Clip> {
        let settings = &context.settings;
        let start_at = self.estimate_wait_end(turn.wait.shorten(settings.synthesis_lead_ms));
        let lacks_word_times = self.history.get_prompts(context).lacks_word_times();
        let attempt = self.attempt.as_mut()?;
        let is_first = attempt.requested_word_count == 0;
        let is_due = match settings.synthesis {
            _ if context.load.is_tts_saturated && !turn.is_final => false,
            SynthesisMode::AfterCommit => false,
            SynthesisMode::FirstClause => is_first && self.wakeup.has_passed(start_at, context.now),
            SynthesisMode::WholeReply => true,
        };
        let reply = is_due.then(|| ReplyText {
            id: attempt.id,
            text: &attempt.reply,
            is_complete: attempt.plan.is_some(),
            transcript_hash: hash_transcript(&attempt.input.transcript),
            splits_sentences: lacks_word_times,
        })?;
        let max_words = if is_first {
            settings.first_clause_words
        } else {
            MAX_CLAUSE_WORDS
        };
        reply.cut_clause(
            &mut attempt.requested_word_count,
            settings.first_clause_words,
            max_words,
        )
    }

    fn cut_committed_clause(&mut self, context: &mut Context) -> Option<Clip> {
        let open_id = self
            .history
            .open_step
            .as_ref()
            .map(|_| self.history.last_step);
        let index = (self.history.replies.iter()).position(|reply| {
            reply.requested_word_count < reply.word_count || Some(reply.id) == open_id
        })?;
        if context.settings.synthesis != SynthesisMode::WholeReply && !self.playout.clips.is_empty()
        {
            // A sound may turn out to be words that cancel the reply.
            if !self.recognizer.is_caller_silent()
                || !self.playout.clips.iter().all(Clip::is_complete)
            {
                return None;
            }
            let excess_frame_count = self
                .playout
                .count_remaining_frames(context.now)
                .saturating_sub(LOOKAHEAD_FRAMES);
            if excess_frame_count > 0 {
                self.wakeup
                    .wake_at(context.now + FRAME_DURATION * excess_frame_count);
                return None;
            }
        }
        self.extend_open_step(context);
        let lacks_word_times = self.history.get_prompts(context).lacks_word_times();
        let reply = &mut self.history.replies[index];
        let text = ReplyText {
            id: reply.id,
            text: &reply.text,
            is_complete: Some(reply.id) != open_id,
            transcript_hash: self.history.transcript_hash,
            splits_sentences: lacks_word_times,
        };
        text.cut_clause(
            &mut reply.requested_word_count,
            context.settings.first_clause_words,
            MAX_CLAUSE_WORDS,
        )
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
