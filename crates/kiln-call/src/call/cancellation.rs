//! Raises the epoch, once the client's fence lets no cancelled frame play more than 100 ms later.
//!
//! While the caller makes a sound, the long fence is revoked, so her words cancel at once. Any
//! other cancellation pauses the audio, and is pending until the client confirms that or its last
//! stamp has expired. The call makes no decision meanwhile.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::record::{EpochCause, EpochRaised, record::Kind};

use super::{Call, Client};
use crate::{Context, Output};

/// A pending raise is checked at this interval, because no input shows that a stamp has expired.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(40);

#[derive(Debug)]
pub(super) struct PendingRaise {
    /// The record, without its `epoch` and `played`.
    raised: EpochRaised,
    invalidated_at: Timestamp,
    /// Later frames of the epoch do not count as heard.
    valid_frame_count: u32,
}

impl Call {
    /// Cancels the live epoch's attempt, requests and audio. See [`Self::is_raise_pending`].
    pub(super) fn raise_epoch(
        &mut self,
        cause: EpochCause,
        invalidated_at: Timestamp,
        context: &mut Context,
    ) {
        self.request_raise(cause, invalidated_at, u32::MAX, context);
    }

    /// The same, if only the first `valid_frame_count` frames of the epoch hold their words.
    pub(super) fn request_raise(
        &mut self,
        cause: EpochCause,
        invalidated_at: Timestamp,
        valid_frame_count: u32,
        context: &mut Context,
    ) {
        if !self.may_cancel_audio(context) {
            self.playout.pause(context);
        }
        context.metrics.discarded_frames += u64::from(self.playout.count_unplayed_reply_frames());
        self.playout.discard_clips();
        let missed_attempt =
            (self.attempt.take()).filter(|attempt| attempt.id.turn > self.history.last_step.turn);
        context.metrics.speculation_misses += u64::from(missed_attempt.is_some());
        let raised = EpochRaised {
            cause: cause.into(),
            timing: missed_attempt.as_ref().map(|attempt| attempt.timing),
            revision_cause: (missed_attempt.as_ref())
                .and_then(|attempt| attempt.revision_cause.map(Into::into)),
            cancelled_transcript: missed_attempt.map(|attempt| attempt.input.transcript),
            ..Default::default()
        };
        self.pending_raises.push(PendingRaise {
            raised,
            invalidated_at,
            valid_frame_count,
        });
        self.advance_raises(context);
        context.metrics.deferred_raises += u64::from(self.is_raise_pending());
    }

    /// Returns whether a cancelled epoch is still the live one, so that no work may start in it.
    pub(super) fn is_raise_pending(&self) -> bool {
        !self.pending_raises.is_empty()
    }

    fn may_cancel_audio(&self, context: &Context) -> bool {
        // While playout is suspended, the clock may be that of another source.
        let clock_us = context.client_clock_us * u64::from(self.client == Client::Streaming);
        self.playout.find_cancellation_clock().as_micros() <= clock_us
    }

    pub(super) fn advance_raises(&mut self, context: &mut Context) {
        if !self.is_raise_pending() {
            return;
        }
        if self.phase.is_line_closed() || self.may_cancel_audio(context) {
            self.complete_raises(context);
        } else {
            self.wakeup.wake_at(context.now + EXPIRY_CHECK_INTERVAL);
        }
    }

    /// Completes the pending raises of a line that closes. Its client has stopped playing or is lost.
    pub(super) fn complete_last_raises(&mut self, context: &mut Context) {
        if self.needs_takeover_epoch || !self.is_raise_pending() {
            return;
        }
        // The clock of a lost client has passed this value, although no message has shown that.
        if self.playout.fence.find_silence_time() <= context.now {
            let clock_us = self.playout.find_cancellation_clock().as_micros();
            context.client_clock_us = context.client_clock_us.max(clock_us);
        }
        self.complete_raises(context);
    }

    fn complete_raises(&mut self, context: &mut Context) {
        for pending in std::mem::take(&mut self.pending_raises) {
            let mut played = self.playout.played;
            if played.epoch == self.requester.epoch {
                played.frame_count = played.frame_count.min(pending.valid_frame_count);
            }
            let epoch = self.requester.epoch.next();
            let raised = EpochRaised {
                epoch,
                played: Some(played),
                stop_clock_us: self.playout.stop_clock_us,
                ..pending.raised
            };
            self.requester.epoch = epoch;
            self.playout.start_epoch(epoch, context);
            context.outputs.push(Output::Fence {
                epoch,
                invalidated_at: pending.invalidated_at,
            });
            // After the line has closed there is no audio to cancel, and no client clock to echo.
            if !self.phase.is_line_closed() {
                self.append_record(Kind::EpochRaised(raised), context);
            }
        }
    }

    /// Handles the client's confirmation of the [`Output::SetFence`] with `serial`.
    pub fn handle_fence_confirmation(&mut self, serial: u32, context: &mut Context) {
        self.playout.fence.confirm_revocation(serial);
        if self.is_raise_pending() {
            self.advance_state(context);
        }
    }

    /// Recalls the client's audio and revokes its long fence, because it is no longer the one that plays.
    pub fn recall_audio(&mut self, context: &mut Context) {
        self.playout.pause(context);
        self.playout.revoke_long_fence(context);
    }

    /// Returns when the audio of [`Self::recall_audio`] can no longer play.
    pub fn find_silence_time(&self) -> Timestamp {
        self.playout.fence.find_silence_time()
    }

    /// Sends the agent frames that are due by `horizon`. Returns whether playout ran out of frames.
    #[inline]
    pub(super) fn send_due_frames(&mut self, horizon: Timestamp, context: &mut Context) -> bool {
        if self.playout.get_deadline() > horizon {
            return false;
        }
        let has_run_out = self.playout.send_frames(horizon, context);
        self.update_fence(context);
        has_run_out
    }

    /// Grants the long fence for the audio that is sent, unless a sound may yet cancel it.
    pub(super) fn update_fence(&mut self, context: &mut Context) {
        if !context.has_long_fence || !self.playout.has_queued_audio() {
            return;
        }
        match self.recognizer.is_idle() {
            true => (self.playout).grant_long_fence(&self.recognizer.detector, context),
            false => self.playout.revoke_long_fence(context),
        }
    }
}
