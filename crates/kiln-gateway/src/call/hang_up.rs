//! Logs the caller's RTP from this gateway's BYE until the carrier has stopped sending.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::record::CloseReason;

use super::{Call, Context, Phase};
use crate::leg::LegOutcome;
use crate::media::Media;
use crate::rtp::MAX_HANG_UP_DELAY;
use crate::timeline::JITTER_ALLOWANCE;

/// The timeout of a SIP transaction. A carrier that still sends then has not received the BYE.
const BYE_TIMEOUT: Duration = Duration::from_secs(32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct HangUp {
    reason: CloseReason,
    started_at: Timestamp,
    /// When the dialog ended, unless the caller's packets were overdue then.
    confirmed_at: Option<Timestamp>,
}

impl Call {
    /// Sends the BYE of a call that Kiln ends for `reason`. Returns false if no RTP can be in flight.
    pub(super) fn start_hang_up(
        &mut self,
        now: Timestamp,
        context: &mut Context,
        reason: CloseReason,
    ) -> bool {
        let outcome = match reason {
            CloseReason::AgentHungUp | CloseReason::Transferred => LegOutcome::Completed,
            CloseReason::PlatformFailure if self.apology.is_none() => LegOutcome::Aborted,
            _ => return false,
        };
        let is_receiving = matches!(self.media, Media::Rtp(..)) && !self.media.is_move_pending();
        if !is_receiving || !self.role.serves_caller() {
            return false;
        }
        self.phase = Phase::HangingUp(HangUp {
            reason,
            started_at: now,
            confirmed_at: None,
        });
        self.update_playout(context);
        self.end_leg(outcome);
        true
    }

    /// Records that the dialog has ended, so that the carrier has sent its last packet.
    pub(super) fn confirm_hang_up(&mut self, now: Timestamp) {
        if let (Phase::HangingUp(hang_up), Media::Rtp(session, _)) = (&mut self.phase, &self.media)
            && (session.get_packet_due_time()).is_none_or(|due_at| now - due_at <= JITTER_ALLOWANCE)
        {
            hang_up.confirmed_at = Some(now);
        }
    }

    /// Returns when the call closes, unless another packet arrives.
    pub(super) fn get_close_time(&self, hang_up: HangUp) -> Timestamp {
        let Media::Rtp(session, _) = &self.media else {
            return hang_up.started_at;
        };
        let (start, idle_timeout) = match hang_up.confirmed_at {
            Some(confirmed_at) => (confirmed_at, MAX_HANG_UP_DELAY),
            None => (hang_up.started_at, self.get_drain_timeout()),
        };
        (start.max(session.last_received_at) + idle_timeout).min(hang_up.started_at + BYE_TIMEOUT)
    }

    /// Replaces the call's other timers, which would log silence that the caller never sent.
    pub(super) fn advance_hang_up(
        &mut self,
        now: Timestamp,
        context: &mut Context,
        hang_up: HangUp,
    ) {
        if now >= self.get_close_time(hang_up) {
            self.send_close(now, context, hang_up.reason);
            self.media = Media::None;
        }
    }
}
