//! The end of a call: goodbye, transfer, hang-up, loss and the close record.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::dialogue::{Action, Ending, StepInput, Trigger};
use kiln_protocol::node::Stage;
use kiln_protocol::record::{
    CallClosed, CloseReason, EpochCause, LineClosed, PlatformFailed, record::Kind,
};

use super::{Call, Client};
use crate::due_prompt::DuePrompt;
use crate::timing::to_duration;
use crate::{Context, PromptKind, RequestId};

/// How long the apology before a failure transfer may take.
const APOLOGY_TIMEOUT: Duration = Duration::from_secs(15);
/// How long the client may take to report a hang-up.
const HANG_UP_TIMEOUT: Duration = Duration::from_secs(90);
/// How long the caller may keep the call on hold.
const CARRIER_HOLD_TIMEOUT: Duration = Duration::from_secs(15 * 60);
/// After this many consecutive farewells that were talked over, words over the next one end the call at once.
const MAX_INTERRUPTED_ENDINGS: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Phase {
    Talking,
    /// The platform cannot continue, and plays an apology until `timeout_at` at the latest.
    Apologizing {
        timeout_at: Timestamp,
    },
    /// The client has been asked to hang up or to transfer.
    Ending {
        reason: CloseReason,
        timeout_at: Timestamp,
    },
    /// The caller is gone and actions are unfinished.
    LineClosed(CloseReason),
    /// The close record is appended.
    Closed,
}

impl Phase {
    pub fn apply_record(&mut self, kind: &Kind) {
        match kind {
            Kind::TransferFailed(_) => *self = Self::Talking,
            Kind::LineClosed(closed) => *self = Self::LineClosed(closed.reason()),
            Kind::CallClosed(_) => *self = Self::Closed,
            _ => {}
        }
    }

    pub fn is_failure_transfer(self) -> bool {
        matches!(
            self,
            Self::Apologizing { .. }
                | Self::Ending {
                    reason: CloseReason::PlatformFailure,
                    ..
                }
        )
    }

    pub fn is_line_closed(self) -> bool {
        matches!(self, Self::LineClosed(_) | Self::Closed)
    }
}

impl Call {
    /// Handles the client's report that the caller is gone, after the last frame. Idempotent.
    pub fn handle_close(&mut self, reason: CloseReason, context: &mut Context) {
        // The gateway that learns of a transfer's success may not know its cause.
        let reason = match reason {
            CloseReason::Transferred if self.phase.is_failure_transfer() => {
                CloseReason::PlatformFailure
            }
            _ => reason,
        };
        self.close_line(reason, context);
        self.advance_state(context);
    }

    /// Keeps the log open until `deadline`, so that the call gets a new owner if this one fails.
    pub fn defer_log_close(&mut self, deadline: Timestamp) {
        self.log_open_until = deadline;
        self.wakeup.wake_at(deadline);
    }

    /// Handles the stop of the owner's stream, which is a hang-up unless another stream follows.
    pub fn handle_stream_stop(&mut self, context: &mut Context) {
        if !self.has_stream_stopped && !self.phase.is_line_closed() {
            self.append_record(Kind::StreamStopped(Default::default()), context);
        }
    }

    /// Returns whether the caller is on hold for a transfer, or about to be, so that the agent has
    /// no speech to miss.
    pub(super) fn is_in_transfer(&self) -> bool {
        match self.phase {
            Phase::Ending { reason, .. } => reason != CloseReason::AgentHungUp,
            _ => {
                self.line.is_on_hold
                    && (self.is_transfer_announced()
                        || self.due_prompt.get_unstarted_kind() == Some(PromptKind::TransferFailed))
            }
        }
    }

    fn is_transfer_announced(&self) -> bool {
        self.history.ending == Ending::Transfer
            || self.due_prompt.get_started_kind() == Some(PromptKind::Transfer)
    }

    /// Continues the transfer that an earlier owner started, or the ending that its prompt began to announce.
    pub(super) fn restore_ending(&mut self, context: &Context) {
        if let (Phase::Talking, Some(attempt)) = (self.phase, self.transfers.attempts.last()) {
            self.enter_transfer(attempt.reason(), context);
        }
        match self.due_prompt.get_started_kind() {
            _ if self.phase != Phase::Talking => {}
            Some(PromptKind::Transfer) => {
                let timeout_at = context.now + APOLOGY_TIMEOUT;
                self.phase = Phase::Apologizing { timeout_at };
            }
            Some(PromptKind::Goodbye) => self.silence.note_goodbye(context),
            // The failure may have been the earlier owner's alone.
            _ if self.due_prompt.get_unstarted_kind() == Some(PromptKind::Transfer) => {
                self.due_prompt = DuePrompt::default()
            }
            _ => {}
        }
    }

    /// Returns whether the caller is gone. Such a call cannot be resumed.
    pub fn is_line_closed(&self) -> bool {
        self.phase.is_line_closed()
    }

    fn close_line(&mut self, reason: CloseReason, context: &mut Context) {
        if self.phase.is_line_closed() {
            return;
        }
        if !self.needs_takeover_epoch && (self.attempt.is_some() || !self.playout.clips.is_empty())
        {
            self.raise_epoch(EpochCause::CallEnding, context.now, context);
        }
        self.complete_last_raises(context);
        if let Some(gap) = self.line.get_open_gap() {
            self.log_gap(gap, context);
        }
        self.abandon_open_step(context);
        self.log_truncated_evidence(context);
        self.client = Client::Absent;
        self.append_record(
            Kind::LineClosed(LineClosed {
                reason: reason.into(),
            }),
            context,
        );
    }

    pub(super) fn detect_lost_client(&mut self, context: &mut Context) {
        let served_at = match self.client {
            Client::Suspended { since } => since,
            _ => self.last_frame_at,
        };
        let resume_timeout = to_duration(context.settings.resume_timeout_ms);
        // A gateway logs hold frames while the transfer's target rings.
        let (timeout, reason) = if self.is_transfer_announced() && self.line.is_on_hold {
            let reason = match self.due_prompt.get_started_kind() {
                Some(PromptKind::Transfer) => CloseReason::PlatformFailure,
                _ => CloseReason::Transferred,
            };
            (
                resume_timeout.max(self.compute_ringing_timeout(context)),
                reason,
            )
        } else if self.has_stream_stopped {
            (resume_timeout, CloseReason::CallerHungUp)
        } else {
            (resume_timeout, CloseReason::Lost)
        };
        let timeout_at = served_at
            .max(context.last_outage_at)
            .max(self.move_reported_at)
            + timeout;
        if !self.phase.is_line_closed() && self.wakeup.has_passed(timeout_at, context.now) {
            self.close_line(reason, context);
        }
        if let Phase::Ending { reason, timeout_at } = self.phase
            && self.wakeup.has_passed(timeout_at, context.now)
        {
            self.close_line(reason, context);
        }
    }

    /// Gives up on a call whose requests keep failing on every worker of the stage of request `id`.
    pub(super) fn handle_exhausted_stage(&mut self, id: RequestId, context: &mut Context) {
        if let Some(step) = &mut self.closing_step {
            step.handle_exhaustion(id);
        }
        let stage = if self
            .attempt
            .as_ref()
            .is_some_and(|attempt| attempt.request == Some(id))
        {
            Stage::Reasoning
        } else if self.playout.clips.iter().any(|clip| clip.has_request(id)) {
            Stage::Tts
        } else if self
            .recognizer
            .iter_pending()
            .any(|utterance| utterance.has_stream(id))
        {
            Stage::Asr
        } else {
            // A turn can end without its score.
            return;
        };
        if self.phase == Phase::Talking {
            let cause = format!(
                "too many `{}` requests failed or lost their worker",
                stage.name()
            );
            self.start_failure_transfer(&cause, context);
        }
    }

    /// Returns whether the caller has been asked for consent, and has yet to hear the outcome.
    pub fn is_in_consent_exchange(&self) -> bool {
        let may_have_outcome =
            !self.consents.speech.outcome_text.is_empty() || self.history.has_awaited_results();
        !self.consents.is_empty() || may_have_outcome && !self.build_unheard_outcome().is_empty()
    }

    /// Returns whether the call may be ended to relieve the others. One that is ending anyway may not.
    pub fn can_shed(&self) -> bool {
        self.phase == Phase::Talking
            && self.history.ending == Ending::Continue
            && !self.is_in_consent_exchange()
    }

    /// Logs that the platform gives the call up for `cause`, and cancels its replies.
    pub fn shed(&mut self, cause: &str, context: &mut Context) {
        self.start_failure_transfer(cause, context);
        self.advance_state(context);
    }

    pub(super) fn start_failure_transfer(&mut self, cause: &str, context: &mut Context) {
        self.append_record(
            Kind::PlatformFailed(PlatformFailed {
                cause: cause.into(),
            }),
            context,
        );
        context.metrics.platform_failures += 1;
        self.raise_epoch(EpochCause::CallEnding, context.now, context);
        self.queue_due_prompt(false, context);
        self.phase = Phase::Apologizing {
            timeout_at: context.now + APOLOGY_TIMEOUT,
        };
    }

    /// Asks the client to end the call once the caller has heard the last words.
    pub(super) fn advance_ending(&mut self, has_open_turn: bool, context: &mut Context) {
        if self.phase == Phase::Talking
            && self.line.is_on_hold
            && self.wakeup.has_passed(
                self.silence.counted_from + CARRIER_HOLD_TIMEOUT,
                context.now,
            )
        {
            return self.request_end(CloseReason::AgentHungUp, context);
        }
        let reason = match (self.phase, self.history.ending) {
            (Phase::Apologizing { .. }, _) => CloseReason::PlatformFailure,
            (Phase::Talking, Ending::Transfer) => CloseReason::Transferred,
            (Phase::Talking, Ending::HangUp) => CloseReason::AgentHungUp,
            (Phase::Talking, _) if self.silence.has_said_goodbye(context) => {
                CloseReason::AgentHungUp
            }
            _ => return,
        };
        let is_ready = match self.phase {
            Phase::Apologizing { timeout_at } => {
                self.playout.clips.is_empty() || self.wakeup.has_passed(timeout_at, context.now)
            }
            _ => {
                let is_farewell_over = match has_open_turn {
                    true => {
                        self.history.ending_count > MAX_INTERRUPTED_ENDINGS
                            && (self.history.replies.iter()).any(|reply| {
                                reply.count_heard_words(self.playout.played) < reply.word_count
                            })
                    }
                    false => self.recognizer.is_caller_silent() && !self.has_unfinished_speech(),
                };
                is_farewell_over
                    && !self.is_result_awaited()
                    && self.late_speech.is_idle()
                    && !self.silence.is_repetition_awaited
                    && (self.history.replies.is_empty()
                        || self
                            .durable_step
                            .is_some_and(|proof| proof.covers_step(self.history.last_step)))
            }
        };
        if is_ready {
            self.request_end(reason, context);
        }
    }

    fn request_end(&mut self, reason: CloseReason, context: &mut Context) {
        if reason != CloseReason::AgentHungUp {
            return self.start_transfer(reason, context);
        }
        self.append_record(Kind::HangUpRequested(Default::default()), context);
        let timeout_at = context.now + HANG_UP_TIMEOUT;
        self.phase = Phase::Ending { reason, timeout_at };
        self.wakeup.wake_at(timeout_at);
        self.send_end_request(context);
    }

    /// Returns whether the caller is waiting to hear the result of an action.
    pub(super) fn is_result_awaited(&self) -> bool {
        (self.actions.is_result_expected()
            || self.consents.is_result_expected()
            || self.history.is_provisional
            || self.history.has_awaited_results())
            && !self.consents.is_ending_call()
    }

    /// Returns the notifications of the approved actions whose rejection the caller has not heard.
    fn list_rejection_notifications(&self) -> Vec<Action> {
        if self.consents.rejections.is_empty() {
            return Vec::new();
        }
        (self.consents.rejections).list_notifications(&self.build_unheard_outcome())
    }

    /// Returns the outcomes that the caller has not heard, which a further turn would repeat.
    fn build_unheard_outcome(&self) -> String {
        let input = StepInput {
            trigger: Trigger::Speech.into(),
            ..self.build_empty_step().input
        };
        self.consents.speech.build_outcome_text(&input)
    }

    /// Commits a step that runs `actions` in the background, and leaves `closing_actions` for later.
    fn commit_background_actions(
        &mut self,
        mut actions: Vec<Action>,
        closing_actions: Vec<Action>,
        context: &mut Context,
    ) {
        for action in &mut actions {
            (action.is_background, action.needs_hold) = (Some(true), false);
        }
        let mut step = self.build_empty_step();
        (step.plan.actions, step.plan.closing_actions) = (actions, closing_actions);
        self.append_record(Kind::StepCommitted(step), context);
    }

    pub(super) fn close_if_finished(&mut self, context: &mut Context) {
        let Phase::LineClosed(reason) = self.phase else {
            return;
        };
        if self.consents.has_open_action() {
            return;
        }
        let notifications = self.list_rejection_notifications();
        if !notifications.is_empty() {
            let closing_actions = self.history.closing_actions.clone();
            self.commit_background_actions(notifications, closing_actions, context);
        }
        if !self.recognizer.is_idle() && !self.has_last_transcript_timed_out(context) {
            return;
        }
        self.recognizer.abort_all(context);
        if self.advance_closing_step(context) {
            return;
        }
        let closing_actions = std::mem::take(&mut self.history.closing_actions);
        if !closing_actions.is_empty() {
            self.commit_background_actions(closing_actions, Vec::new(), context);
        }
        if self.actions.is_empty()
            && self.consents.is_empty()
            && self.late_speech.is_idle()
            && self.wakeup.has_passed(self.log_open_until, context.now)
        {
            self.append_record(
                Kind::CallClosed(CallClosed {
                    reason: reason.into(),
                }),
                context,
            );
        }
    }
}
