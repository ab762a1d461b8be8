//! Logs the evidence of consent, and acts on the verdict.

use std::ops::Range;
use std::time::Duration;

use kiln_consent::{PhraseClass, Verdict};
use kiln_protocol::Timestamp;
use kiln_protocol::dialogue::ActionStatus;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::{
    ActionReleased, AudioMissing, HoldCompleted, MissingCause, record::Kind,
};
use kiln_protocol::sequence::{Append, Entry, EntryKind};

use super::{Call, Client, Phase};
use crate::Context;
use crate::consent::{PendingConsent, REFUSAL_GRACE, Stage};
use crate::timing::{to_duration, to_frame_count};

/// How long after the line's end a sound may still get its transcript.
const LAST_TRANSCRIPT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long after the hold's end a packet may confirm its silence. It covers an RTCP interval.
const CONFIRMATION_TIMEOUT_FRAMES: u32 = to_frame_count(5_000);

impl Call {
    /// Handles the sequence of a business key as it was after an [`Output::AppendToSequence`].
    ///
    /// [`Output::AppendToSequence`]: crate::Output::AppendToSequence
    pub fn handle_sequence(&mut self, append: &Append, entries: &[Entry], context: &mut Context) {
        if !self.consents.sequence_client.is_pending(append) {
            return;
        }
        let has_pending_sound = !self.recognizer.is_idle();
        let may_object = self.may_object();
        let consent = self.consents.find_consent_mut(append.entry.action_id);
        if let Some(kind) = consent.and_then(|consent| {
            // A stored release is not used before the caller's newest words are judged.
            let is_paused = may_object && consent.needs_approval();
            (consent.interpret_sequence(append, entries, has_pending_sound, context.now))
                .filter(|kind| !(is_paused && matches!(kind, Kind::ActionReleased(_))))
        }) {
            self.consents.sequence_client.finish_append();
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
        if let Some(frames) = self.consents.losses.unlogged_playout_loss.take() {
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
        if (self.consents.pending.iter()).any(|consent| self.has_unreported_terms(consent)) {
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
        self.recognizer.detector.transcribes_loud_echo = self.is_consent_pending()
            && self
                .consents
                .pending
                .iter()
                .any(|consent| consent.was_approved);
        if self.consents.pending.is_empty() {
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
        while let Some(kind) =
            (0..self.consents.pending.len()).find_map(|index| self.poll_consent(index, context))
        {
            self.append_record(kind, context);
        }
        let append = self.consents.find_next_append(self.has_input_ended());
        let is_late =
            (append.as_ref()).is_some_and(|append| self.is_late_release(append, context.now));
        let append = append.and_then(|append| self.defer_release(append, context.now));
        self.consents
            .sequence_client
            .drive_append(append, is_late, &mut self.wakeup, context);
    }

    fn is_late_release(&self, append: &Append, now: Timestamp) -> bool {
        append.entry.kind() == EntryKind::Release
            && self.phase.is_line_closed()
            && (self.consents.find_consent(append.entry.action_id))
                .is_some_and(|consent| consent.is_release_late(now))
    }

    /// Returns what to store instead of `append`. The outage that has delayed a release may also hold back
    /// the refusal of a redial, so the release follows a successful probe by [`REFUSAL_GRACE`].
    fn defer_release(&mut self, append: Append, now: Timestamp) -> Option<Append> {
        let consent = self.consents.find_consent(append.entry.action_id)?;
        let build_probe = || consent.build_append(append.entry.call_id, EntryKind::Request);
        if append.entry.kind() != EntryKind::Release {
            return Some(append);
        } else if consent.needs_approval() && self.may_object() {
            // The agent first judges the caller's newest words. Another call may refuse meanwhile.
            return consent.script.is_some().then(build_probe);
        } else if !self.is_late_release(&append, now) {
            return Some(append);
        }
        match consent
            .probed_at
            .filter(|time| now - *time < 2 * REFUSAL_GRACE)
        {
            Some(time) => self
                .wakeup
                .has_passed(time + REFUSAL_GRACE, now)
                .then_some(append),
            None => Some(build_probe()),
        }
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

    fn has_input_ended(&self) -> bool {
        self.phase.is_line_closed() && self.recognizer.is_idle()
    }

    /// Returns whether the caller has words, or a sound that may be words, that no plan has answered,
    /// or the agent is asking what they meant.
    fn may_object(&self) -> bool {
        !self.recognizer.is_caller_silent()
            || self.history.iter_turn_utterances().next().is_some()
            || self.history.has_unplanned_turn()
            || self.history.pauses_release
    }

    pub(super) fn decide_consent(&self, consent: &PendingConsent, context: &Context) -> Verdict {
        let is_complete = self.recognizer.is_caller_silent()
            && self.consents.playout.has_caught_up(self.line.frame_count)
            && self.client == Client::Streaming
            && self.phase == Phase::Talking;
        kiln_consent::decide(
            &consent.evidence,
            to_frame_count(context.settings.action_hold_ms),
            if is_complete {
                // Background sound may never stop, so only its transcripts so far are awaited.
                self.recognizer
                    .find_pending_start(self.line.verified_frame_count)
            } else {
                0
            },
        )
    }

    /// Returns whether no packet has confirmed the silence of the hold that ends at `end_frame`.
    pub(super) fn is_confirmation_overdue(&self, end_frame: u32) -> bool {
        self.line.verified_frame_count <= end_frame
            && self.line.frame_count > end_frame + CONFIRMATION_TIMEOUT_FRAMES
    }

    /// Returns the next record about the consent at `index`, other than a step.
    fn poll_consent(&mut self, index: usize, context: &Context) -> Option<Kind> {
        let has_input_ended = self.has_input_ended();
        let may_object = self.may_object();
        let consent = &mut self.consents.pending[index];
        if consent.is_refusal_stored {
            return Some(Kind::ActionFinished(
                consent.build_result(ActionStatus::Refused),
            ));
        } else if (has_input_ended && may_object || consent.has_ignored_cancellation)
            && consent.needs_approval()
            && matches!(consent.stage, Stage::Releasing { .. })
            && !consent.is_refused(true)
        {
            return Some(Kind::ActionFinished(
                consent.build_result(ActionStatus::Parked),
            ));
        }
        if consent.is_refused(has_input_ended) || matches!(consent.stage, Stage::Releasing { .. }) {
            let notice_at = *consent.storing_since.get_or_insert(context.now)
                + to_duration(context.settings.action_delay_notice_ms);
            return (!consent.is_reported_delayed
                && self.wakeup.has_passed(notice_at, context.now))
            .then(|| Kind::ActionFinished(consent.build_result(ActionStatus::Delayed)));
        }
        let consent = &self.consents.pending[index];
        let (id, evidence) = (consent.id, &consent.evidence);
        let is_agent_judged = consent.script.is_none();
        let status = match consent.stage {
            Stage::Withdrawn if self.consents.has_later_request(index) => return None,
            Stage::Deciding | Stage::Withdrawn if has_input_ended => {
                let mut turns = evidence.get_turns().iter();
                if consent.may_be_approved()
                    || turns.any(|turn| turn.class == PhraseClass::Approval)
                {
                    ActionStatus::Parked
                } else {
                    ActionStatus::Withdrawn
                }
            }
            Stage::Deciding if consent.is_unspoken => ActionStatus::Withdrawn,
            Stage::Deciding if is_agent_judged && evidence.get_open_turn().is_some() => {
                ActionStatus::Withdrawn
            }
            Stage::Deciding => match self.decide_consent(consent, context) {
                Verdict::Approved if !consent.has_sequence() => {
                    return Some(Kind::ActionReleased(ActionReleased { id }));
                }
                Verdict::Approved => return Some(Kind::HoldCompleted(HoldCompleted { id })),
                Verdict::Holding {
                    end_frame: Some(frame),
                } if !(is_agent_judged && self.is_confirmation_overdue(frame)) => {
                    self.wakeup
                        .wake_at_frame(frame.max(self.line.frame_count) + 1);
                    return None;
                }
                Verdict::Holding { end_frame: None }
                    if !self.is_playout_report_overdue(consent) =>
                {
                    return None;
                }
                _ if is_agent_judged && !self.phase.is_line_closed() => ActionStatus::Withdrawn,
                _ => return None,
            },
            _ => return None,
        };
        Some(Kind::ActionFinished(consent.build_result(status)))
    }
}
