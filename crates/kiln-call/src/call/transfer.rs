//! A transfer: the choice of a desk, its announcement by webhook, and the fallback after a failure.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::dialogue::Ending;
use kiln_protocol::ingest;
use kiln_protocol::record::{
    CloseReason, TransferFailed, TransferFailureCause, TransferStarted, record::Kind,
};

use super::{Call, Client, Phase};
use crate::timing::to_duration;
use crate::{Context, DEFAULT_DESK, Output};

/// How long the client may take to report the result of a transfer. The SIP gateway waits 32 s for
/// its progress, and then lets it ring for up to 180 s.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(240);
/// How long Twilio rings a desk that the cluster file does not define.
const DEFAULT_RING_TIMEOUT_S: u32 = 20;
/// Twilio may ring for 5 s longer, and retry its report of a failure for 20 s.
const RING_MARGIN: Duration = Duration::from_secs(25);

/// This owner's progress with the webhook of the latest attempt.
#[derive(Debug, Default)]
pub(super) struct Announcement {
    /// The last attempt that was passed to the host.
    requested_attempt: u32,
    /// Present while the client's request waits for the delivery.
    deadline: Option<Timestamp>,
}

impl Call {
    /// Handles the client's report that a transfer failed and the caller is still on the line.
    pub fn handle_transfer_failure(
        &mut self,
        failure: ingest::TransferFailed,
        context: &mut Context,
    ) {
        // A new owner may get the report of a transfer that the previous owner asked for.
        let is_expected = match self.phase {
            Phase::Ending { .. } | Phase::Apologizing { .. } => true,
            Phase::Talking => self.history.ending == Ending::Transfer,
            _ => false,
        };
        if !is_expected
            || (failure.attempt).is_some_and(|attempt| attempt < self.transfers.last_attempt)
        {
            return;
        }
        let cause = failure.cause();
        let fallback = self.transfers.attempts.last().and_then(|attempt| {
            let desk = context.settings.desks.find_fallback(&attempt.desk, cause)?;
            (!self.transfers.has_tried_desk(desk)).then(|| (desk.to_owned(), attempt.reason()))
        });
        if let Some((desk, reason)) = fallback {
            self.try_desk(desk, reason, Some(cause), context);
        } else if self.phase.is_failure_transfer()
            && std::mem::replace(&mut self.has_continued_after_failure, true)
        {
            // The cause persists, so the client apologizes and hangs up.
            return self.handle_close(CloseReason::PlatformFailure, context);
        } else {
            let cause = Some(cause.into());
            self.append_record(Kind::TransferFailed(TransferFailed { cause }), context);
        }
        // The wait for the next stream starts now.
        self.last_frame_at = context.now;
        if let Client::Suspended { since } = &mut self.client {
            *since = context.now;
        }
        self.wakeup.wake_at_frame(0);
    }

    /// Handles the delivery of the webhook that [`Output::AnnounceTransfer`] asked for.
    pub fn handle_transfer_announcement(&mut self, attempt: u32, context: &mut Context) {
        if self.phase != Phase::Closed {
            self.append_record(Kind::TransferAnnounced(attempt), context);
            self.advance_state(context);
        }
    }

    /// Handles the client's report that the desk of `attempt` answered after its timeout.
    pub fn handle_transfer_answer(&mut self, attempt: u32, context: &mut Context) {
        if self.phase != Phase::Closed && attempt < self.transfers.last_attempt {
            self.append_record(Kind::TransferAnswered(attempt), context);
        }
    }

    /// Tries the desk that the plans have named, or the default one.
    pub(super) fn start_transfer(&mut self, reason: CloseReason, context: &mut Context) {
        let name = (self.transfers.request.desk.as_deref()).unwrap_or(DEFAULT_DESK);
        let is_known = name == DEFAULT_DESK || context.settings.desks.find_desk(name).is_some();
        context.metrics.unknown_desks += u64::from(!is_known);
        let desk = if is_known { name } else { DEFAULT_DESK };
        self.try_desk(desk.to_owned(), reason, None, context);
    }

    fn try_desk(
        &mut self,
        desk: String,
        reason: CloseReason,
        previous_failure: Option<TransferFailureCause>,
        context: &mut Context,
    ) {
        let started = TransferStarted {
            attempt: self.transfers.last_attempt + 1,
            desk,
            reason: reason.into(),
            summary: self.transfers.request.summary.clone(),
            previous_failure: previous_failure.map(Into::into),
        };
        self.append_record(Kind::TransferStarted(started), context);
        self.enter_transfer(reason, context);
        self.send_end_request(context);
    }

    /// Waits for the outcome of the latest attempt, and first for its webhook.
    pub(super) fn enter_transfer(&mut self, reason: CloseReason, context: &Context) {
        let timeout_at = context.now + TRANSFER_TIMEOUT;
        self.phase = Phase::Ending { reason, timeout_at };
        self.announcement.deadline = (self.needs_announcement(context))
            .then(|| context.now + to_duration(context.settings.transfer_webhook_timeout_ms));
        (self.wakeup).wake_at(self.announcement.deadline.unwrap_or(timeout_at));
    }

    fn needs_announcement(&self, context: &Context) -> bool {
        context.settings.announces_transfers
            && !self.transfers.attempts.is_empty()
            && self.transfers.last_announced_attempt < self.transfers.last_attempt
    }

    /// Has the latest attempt announced once it is durable, because the event is built from the log.
    pub(super) fn advance_announcement(&mut self, context: &mut Context) {
        let (attempt, is_needed) = (
            self.transfers.last_attempt,
            self.needs_announcement(context),
        );
        if is_needed
            && self.transfers.last_durable_attempt == attempt
            && std::mem::replace(&mut self.announcement.requested_attempt, attempt) != attempt
        {
            context.outputs.push(Output::AnnounceTransfer(attempt));
        }
        if let Some(deadline) = self.announcement.deadline
            && (!is_needed || self.wakeup.has_passed(deadline, context.now))
        {
            context.metrics.transfer_webhook_timeouts += u64::from(is_needed);
            self.announcement.deadline = None;
            self.send_end_request(context);
        }
    }

    /// Asks the client for the hang-up or the transfer that is due, unless that waits for its webhook.
    pub(super) fn send_end_request(&self, context: &mut Context) {
        let (Phase::Ending { reason, .. }, None) = (self.phase, self.announcement.deadline) else {
            return;
        };
        let transfer = self.transfers.attempts.last().map(|started| {
            let desk = context.settings.desks.find_desk(&started.desk);
            Box::new(ingest::Transfer {
                attempt: started.attempt,
                desk: started.desk.clone(),
                target: desk.map(|desk| desk.to.clone()),
                ring_timeout_s: desk.map(|desk| desk.ring_timeout_s),
            })
        });
        context.outputs.push(Output::EndCall(reason, transfer));
    }

    /// Returns how long the result of a ringing transfer may take without a client. Twilio reports a
    /// success only when the transferred call ends.
    pub(super) fn compute_ringing_timeout(&self, context: &Context) -> Duration {
        let desk = (self.transfers.attempts.last())
            .and_then(|attempt| context.settings.desks.find_desk(&attempt.desk));
        let ring_timeout_s = desk.map_or(DEFAULT_RING_TIMEOUT_S, |desk| desk.ring_timeout_s);
        Duration::from_secs(ring_timeout_s.into()) + RING_MARGIN
    }
}
