//! Blind transfer by REFER (RFC 3515). The call stays until a NOTIFY reports the outcome.

use std::time::Duration;

use kiln_protocol::ingest::TransferFailed;
use kiln_protocol::record::{CloseReason, TransferFailureCause};
use rsipstack::sip::prelude::*;
use rsipstack::sip::{Method, StatusCode};
use rsipstack::transaction::Transaction;
use tokio::time::Instant;

use super::{OWNERSHIP_TIMEOUT, Phase, Session};
use crate::desk::{Desk, build_target_uri};
use crate::leg::Command;
use crate::sip::server::{request_retry, send_reply};
use crate::sip::{CALL_ID_HEADER, build_header};

/// The wait for the first NOTIFY (timer N of RFC 6665).
const NOTIFY_TIMEOUT: Duration = Duration::from_secs(32);
/// The limit on the target's ringing (timer C of RFC 3261), unless the subscription expires sooner.
const RINGING_TIMEOUT: Duration = Duration::from_secs(180);
/// The time that a carrier gets to report that a desk's `Expires` has passed.
const REPORT_MARGIN: Duration = Duration::from_secs(3);
/// Bounds the logged state of a call with many transfers.
const MAX_REFER_ATTEMPT_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Transfer {
    pub reason: CloseReason,
    pub expires_at: Instant,
    /// When the desk has rung for its timeout. Absent until the carrier reports progress.
    unanswered_at: Option<Instant>,
    /// When to repeat a REFER whose rejection had `Retry-After`.
    pub retry_at: Option<Instant>,
}

impl Transfer {
    fn new(reason: CloseReason) -> Self {
        Self {
            reason,
            expires_at: Instant::now() + NOTIFY_TIMEOUT,
            unanswered_at: None,
            retry_at: None,
        }
    }

    /// Handles a report of progress, whose subscription lasts for `subscription_timeout`.
    fn extend_timeout(&mut self, subscription_timeout: Duration, desk: Option<&Desk>) {
        let now = Instant::now();
        let ring_timeout = desk.map_or(RINGING_TIMEOUT, |desk| desk.ring_timeout + REPORT_MARGIN);
        let unanswered_at = *self.unanswered_at.get_or_insert(now + ring_timeout);
        self.expires_at = unanswered_at.min(now + subscription_timeout);
    }
}

impl Session {
    pub(super) async fn start_transfer(&mut self, reason: CloseReason, desk: Option<Box<Desk>>) {
        if self.phase != Phase::Active {
            return;
        }
        self.desk = desk;
        // An earlier owner's REFER reports its outcome here, and a second one would ring the target twice.
        // Its last NOTIFY may have gone to that owner, so only a new one extends the wait.
        let transfer = if self.state.has_pending_refer {
            Some(Transfer::new(reason))
        } else {
            self.send_refer(reason)
        };
        self.phase = transfer.map_or(Phase::Active, Phase::Transferring);
        self.leg
            .send_command(
                transfer.map_or(Command::FailTransfer(Default::default()), |_| {
                    Command::StartTransfer
                }),
            )
            .await;
    }

    /// Tries to transfer a call that has left the event loop, and then hangs up.
    pub(super) fn rescue_call(&mut self) {
        let transfer = match self.phase {
            Phase::Active => self.send_refer(CloseReason::PlatformFailure),
            phase => phase.get_transfer(),
        };
        match transfer {
            Some(transfer) => self.phase = Phase::Rescuing(transfer),
            None => self.send_bye(true),
        }
    }

    /// Returns `None` if no target is configured.
    fn send_refer(&mut self, reason: CloseReason) -> Option<Transfer> {
        let is_rescue = reason == CloseReason::PlatformFailure;
        let redirect_uri = self
            .server
            .overflow
            .build_redirect_uri()
            .filter(|_| is_rescue);
        let target = redirect_uri
            .or_else(|| Some(build_target_uri(&self.desk.as_ref()?.target)))
            .or_else(|| self.server.settings.transfer_to.clone())?;
        let call_id = self.call_id?;
        // The carrier copies the headers in the target's URI into its INVITE, and `Expires` ends the ringing.
        let separator = if target.contains('?') { '&' } else { '?' };
        let uri_header = if target.starts_with("tel:") {
            String::new()
        } else {
            let expires = (self.desk.as_ref())
                .map(|desk| format!("&Expires={}", desk.ring_timeout.as_secs()));
            format!(
                "{separator}{CALL_ID_HEADER}={call_id}{}",
                expires.unwrap_or_default()
            )
        };
        let headers = vec![
            self.server.transport.build_contact(self.state.protocol),
            build_header("Refer-To", format!("<{target}{uri_header}>")),
            build_header(CALL_ID_HEADER, call_id),
        ];
        let sequence = self.state.dialog.get_next_sequence();
        let attempts = &mut self.state.refer_attempts;
        attempts.extend(self.desk.as_ref().map(|desk| (sequence, desk.attempt)));
        attempts.drain(..attempts.len().saturating_sub(MAX_REFER_ATTEMPT_COUNT));
        self.send_request(Method::Refer, headers, Vec::new());
        Some(Transfer::new(reason))
    }

    /// Fails the transfer, unless the carrier asks for a repetition before its timeout.
    pub(super) async fn handle_refer_rejection(&mut self, retry_delay: Option<Duration>) {
        match (
            &mut self.phase,
            retry_delay.map(|delay| Instant::now() + delay),
        ) {
            (Phase::Transferring(transfer) | Phase::Rescuing(transfer), Some(retry_at))
                if retry_at < transfer.expires_at =>
            {
                transfer.retry_at = Some(retry_at)
            }
            _ => self.finish_transfer(Err(TransferFailureCause::Busy)).await,
        }
    }

    pub(super) fn repeat_refer(&mut self) {
        if let Phase::Transferring(transfer) | Phase::Rescuing(transfer) = &mut self.phase {
            transfer.retry_at = None;
            let reason = transfer.reason;
            self.send_refer(reason);
        }
    }

    pub(super) async fn handle_notify(&mut self, mut transaction: Box<Transaction>) {
        let request = &transaction.original;
        let has_prefix = |name, prefix| {
            request
                .header_value(name)
                .is_some_and(|value| value.to_ascii_lowercase().starts_with(prefix))
        };
        if !has_prefix("Event", "refer") {
            return send_reply(transaction, 489.into(), None);
        }
        let (status, is_last) = (
            parse_fragment_status(&request.body),
            has_prefix("Subscription-State", "terminated"),
        );
        let timeout = parse_ringing_timeout(
            &request
                .header_value("Subscription-State")
                .unwrap_or_default(),
        );
        let sequence = parse_refer_sequence(&request.header_value("Event").unwrap_or_default());
        let is_stale = sequence < self.state.first_live_refer;
        let is_outcome = status >= Some(200) || is_last;
        if is_outcome
            && self.phase.has_leg()
            && self.leg.check_ownership(Duration::ZERO).await != Some(true)
        {
            // The log ignores a former owner's report, so the carrier must repeat it to the new one.
            let is_owner = self.leg.check_ownership(OWNERSHIP_TIMEOUT);
            tokio::spawn(async move {
                match is_owner.await {
                    Some(false) => request_retry(transaction),
                    _ => send_reply(transaction, StatusCode::OK, None),
                }
            });
        } else {
            // The reply precedes our BYE. If it cannot be sent, the outcome still holds.
            let _ = transaction.reply(StatusCode::OK).await;
        }
        let outcome = match status {
            Some(200..300) => Ok(()),
            Some(..200 | 408 | 480 | 487) | None => Err(TransferFailureCause::NoAnswer),
            Some(_) => Err(TransferFailureCause::Busy),
        };
        if is_stale
            && outcome.is_ok()
            && let Some(&(_, attempt)) =
                (self.state.refer_attempts.iter()).find(|refer| refer.0 == sequence)
        {
            self.leg
                .send_command(Command::RecordLateAnswer(attempt))
                .await;
        }
        match &mut self.phase {
            // The caller has left, although the transfer had timed out.
            Phase::Active if outcome.is_ok() => self.close_call(CloseReason::Transferred).await,
            _ if is_stale && outcome.is_err() => {}
            _ if is_outcome => self.finish_transfer(outcome).await,
            Phase::Transferring(transfer) | Phase::Rescuing(transfer) => {
                transfer.extend_timeout(timeout, self.desk.as_deref())
            }
            _ => {}
        }
    }

    pub(super) async fn handle_transfer_timeout(&mut self) {
        self.state.first_live_refer = self.state.dialog.get_next_sequence();
        self.finish_transfer(Err(TransferFailureCause::NoAnswer))
            .await
    }

    async fn finish_transfer(&mut self, outcome: Result<(), TransferFailureCause>) {
        if outcome.is_err() && std::mem::take(&mut self.state.has_pending_refer) {
            self.save_state().await;
        }
        match self.phase {
            Phase::Rescuing(_) => self.send_bye(true),
            Phase::Transferring(transfer) => {
                (self.phase, self.desk) = (Phase::Active, None);
                match outcome {
                    Ok(()) => self.close_call(transfer.reason).await,
                    Err(cause) => {
                        let failure = TransferFailed {
                            attempt: None,
                            cause: Some(cause.into()),
                        };
                        self.leg.send_command(Command::FailTransfer(failure)).await
                    }
                }
            }
            _ => {}
        }
    }
}

/// Returns the CSeq of the REFER that an `Event` header names. Only a dialog's first may have none.
fn parse_refer_sequence(event: &str) -> u32 {
    find_parameter(event, "id=").unwrap_or(0)
}

fn find_parameter(header: &str, prefix: &str) -> Option<u32> {
    (header.split(';')).find_map(|parameter| parameter.trim().strip_prefix(prefix)?.parse().ok())
}

fn parse_ringing_timeout(subscription_state: &str) -> Duration {
    find_parameter(subscription_state, "expires=")
        .map_or(RINGING_TIMEOUT, |seconds| {
            Duration::from_secs(seconds.into())
        })
        .min(RINGING_TIMEOUT)
}

/// Returns the status code in a `message/sipfrag` body.
fn parse_fragment_status(body: &[u8]) -> Option<u16> {
    str::from_utf8(body)
        .ok()?
        .trim_start()
        .strip_prefix("SIP/2.0")?
        .split_whitespace()
        .next()?
        .parse()
        .ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn target_may_ring_until_the_subscription_expires() {
        for (state, expected_seconds) in [
            ("active; expires=60", 60),
            ("active", 180),
            ("active;expires=3600", 180),
        ] {
            assert_eq!(parse_ringing_timeout(state).as_secs(), expected_seconds);
        }
    }
}
