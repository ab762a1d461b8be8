//! Blind transfer by REFER (RFC 3515). The call stays until a NOTIFY reports the outcome.

use std::time::Duration;

use kiln_protocol::record::CloseReason;
use rsipstack::sip::prelude::*;
use rsipstack::sip::{Method, StatusCode};
use rsipstack::transaction::Transaction;
use tokio::time::Instant;

use super::Session;
use crate::leg::Command;
use crate::sip::server::send_reply;
use crate::sip::{CALL_ID_HEADER, build_header};

const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub(super) struct Transfer {
    pub reason: CloseReason,
    pub expires_at: Instant,
}

impl Session {
    pub(super) async fn start_transfer(&mut self, reason: CloseReason) {
        if self.is_terminated || self.transfer.is_some() {
            return;
        }
        self.transfer = Some(Transfer {
            reason,
            expires_at: Instant::now() + TRANSFER_TIMEOUT,
        });
        let Some(target) = &self.server.settings.transfer_to else {
            return self.finish_transfer(false).await;
        };
        // The carrier copies a header in the target's URI into its INVITE to the target.
        let separator = if target.contains('?') { '&' } else { '?' };
        let uri_header = if target.starts_with("tel:") {
            String::new()
        } else {
            format!("{separator}{CALL_ID_HEADER}={}", self.call_id)
        };
        let headers = vec![
            self.server.transport.build_contact(self.state.protocol),
            build_header("Refer-To", format!("<{target}{uri_header}>")),
            build_header(CALL_ID_HEADER, self.call_id),
        ];
        self.leg.send_command(Command::StartTransfer).await;
        self.send_request(Method::Refer, headers, Vec::new());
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
        // The reply precedes our BYE. If it cannot be sent, the outcome still holds.
        let _ = transaction.reply(StatusCode::OK).await;
        if status >= Some(200) || is_last {
            self.finish_transfer(matches!(status, Some(200..300))).await;
        }
    }

    pub(super) async fn finish_transfer(&mut self, is_successful: bool) {
        let Some(transfer) = self.transfer.take() else {
            return;
        };
        if self.has_leg_ended {
            self.send_bye(true);
        } else if is_successful {
            self.close_call(transfer.reason).await;
        } else {
            self.leg.send_command(Command::FailTransfer).await;
        }
    }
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
