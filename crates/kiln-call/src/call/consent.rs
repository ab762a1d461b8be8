//! Logs the evidence of consent, and the records that follow from it.

use std::ops::Range;
use std::time::Duration;

use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::{AudioMissing, MissingCause, record::Kind};
use kiln_protocol::sequence::{Append, Entry};

use super::{Call, Client, Phase};
use crate::Context;
use crate::consent::{CallView, CallerInput};
use crate::timing::to_frame_count;

/// How long after the line's end a sound may still get its transcript.
const LAST_TRANSCRIPT_TIMEOUT: Duration = Duration::from_secs(10);

impl Call {
    /// Handles the sequence of a business key as it was after an [`Output::AppendToSequence`].
    ///
    /// [`Output::AppendToSequence`]: crate::Output::AppendToSequence
    pub fn handle_sequence(&mut self, append: &Append, entries: &[Entry], context: &mut Context) {
        let (view, has_pending_sound) = (self.build_view(context), !self.recognizer.is_idle());
        if let Some(kind) =
            (self.consents).handle_sequence(append, entries, has_pending_sound, &view)
        {
            self.append_record(kind, context);
        }
        self.advance_state(context);
    }

    /// Notes that the next frame, which has `flags`, is lost or reveals a loss.
    #[cold]
    pub(super) fn record_loss(&mut self, flags: u8) {
        let index = self.line.frame_count;
        let reveals_loss = flags & CallerFrame::REVEALS_LOSS != 0;
        let first_frame = if reveals_loss {
            self.line.get_unverified_start()
        } else {
            index
        };
        let end_frame = index + u32::from(flags & CallerFrame::LOST != 0);
        self.consents.losses.add_loss(first_frame..end_frame);
        if flags & CallerFrame::CLIENT_LOSS != 0 {
            self.consents.losses.unlogged_platform_loss = Some(first_frame..end_frame);
        }
        if self.consents.needs_evidence() {
            self.wakeup.wake_at_frame(0);
        }
    }

    fn log_missing_audio(
        &mut self,
        frames: Range<u32>,
        cause: MissingCause,
        context: &mut Context,
    ) {
        if self.consents.needs_evidence() {
            let missing = AudioMissing {
                first_frame: frames.start,
                end_frame: frames.end,
                cause: cause.into(),
            };
            self.append_record(Kind::AudioMissing(missing), context);
        }
    }

    /// Logs the losses that end below `end_frame`.
    fn log_losses(&mut self, end_frame: u32, context: &mut Context) {
        if let Some(frames) = self.consents.losses.unlogged_platform_loss.take() {
            self.log_missing_audio(frames, MissingCause::Platform, context);
        }
        let losses = &mut self.consents.losses;
        let playout_losses = [
            losses.unlogged_playout_loss.take(),
            losses.unlogged_reported_loss.take(),
        ];
        for frames in playout_losses.into_iter().flatten() {
            self.log_missing_audio(frames, MissingCause::Playout, context);
        }
        while let Some(frames) = self.consents.losses.pop_unlogged_run(end_frame) {
            self.log_missing_audio(frames, MissingCause::Line, context);
        }
    }

    /// Logs what the end of the line leaves unknown.
    pub(super) fn log_truncated_evidence(&mut self, context: &mut Context) {
        self.log_losses(u32::MAX, context);
        let frame_count = self.line.frame_count;
        if self.line.verified_frame_count + self.line.lost_run_length < frame_count {
            self.log_missing_audio(
                self.line.get_unverified_start()..frame_count,
                MissingCause::Unconfirmed,
                context,
            );
        }
        if self.has_unreported_terms() {
            self.log_missing_audio(frame_count..frame_count, MissingCause::Playout, context);
        }
        let truncated_sound = (self.recognizer.iter_pending())
            .find(|utterance| !utterance.is_keypad && utterance.sound_end_frame >= frame_count)
            .map(|utterance| utterance.first_frame..frame_count);
        if let Some(frames) = truncated_sound {
            self.log_missing_audio(frames, MissingCause::Untranscribed, context);
        }
    }

    pub(super) fn advance_consents(&mut self, context: &mut Context) {
        self.recognizer.detector.transcribes_loud_echo = self.consents.is_in_hold();
        if self.consents.is_empty() {
            return;
        }
        let played = self.playout.played;
        if played.epoch.term == self.requester.epoch.term && played.frame_count > 0 {
            // The clock value follows this owner's audio, so it is from no backlog.
            (self.consents).bound_request_ages(self.first_age.0, context.client_clock_us);
        }
        if self.consents.needs_evidence() {
            self.log_evidence(context);
        }
        let view = self.build_view(context);
        while let Some(kind) = self.consents.poll_record(&view, &mut self.wakeup, context) {
            self.append_record(kind, context);
        }
        (self.consents).drive_sequence(&view, &mut self.wakeup, context);
    }

    fn log_evidence(&mut self, context: &mut Context) {
        let frame_count = self.line.frame_count;
        self.check_answer_after_playout();
        self.log_losses(frame_count, context);
        self.log_playout(context);
        if self.consents.losses.has_unlogged_run() {
            self.wakeup.wake_at_frame(frame_count + 1);
        }
        if !self.phase.is_line_closed() || self.recognizer.is_idle() {
            return;
        }
        if self.has_last_transcript_timed_out(context) {
            let frames = self.recognizer.find_pending_start(frame_count)..frame_count;
            self.log_missing_audio(frames, MissingCause::Untranscribed, context);
            self.recognizer.abort_all(context);
        }
    }

    /// Ends the sound that the line's end cut off, and returns whether its transcript is overdue.
    pub(super) fn has_last_transcript_timed_out(&mut self, context: &mut Context) -> bool {
        self.recognizer.end_utterance(&mut self.requester, context);
        let deadline = (self.consents.transcript_deadline)
            .get_or_insert(context.now + LAST_TRANSCRIPT_TIMEOUT);
        self.wakeup.has_passed(*deadline, context.now)
    }

    pub(super) fn build_view(&self, context: &Context) -> CallView {
        let is_listening = self.recognizer.is_caller_silent()
            && self.client == Client::Streaming
            && self.phase == Phase::Talking;
        let has_unanswered_words = self.history.iter_turn_utterances().next().is_some();
        let input = if self.phase.is_line_closed() && self.recognizer.is_idle() {
            CallerInput::Ended
        } else if is_listening && !has_unanswered_words {
            CallerInput::Answered
        } else {
            CallerInput::Pending
        };
        let can_end_hold =
            is_listening && self.consents.playout.has_caught_up(self.line.frame_count);
        CallView {
            now: context.now,
            input,
            is_line_closed: self.phase.is_line_closed(),
            frame_count: self.line.frame_count,
            verified_frame_count: self.line.verified_frame_count,
            confirmed_end_frame: match can_end_hold {
                // Background sound may never stop, so only its transcripts so far are awaited.
                true => (self.recognizer).find_pending_start(self.line.verified_frame_count),
                false => 0,
            },
            hold_frame_count: to_frame_count(context.settings.action_hold_ms),
            lacks_word_times: self.lacks_word_times(context),
        }
    }
}
