//! Runs the gateway's own requests, and answers a carrier's digest challenge.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use rsipstack::dialog::authenticate::{Credential, handle_client_authenticate};
use rsipstack::sip::prelude::*;
use rsipstack::sip::{Header, Headers, Method, Request, Response, SipMessage, StatusCodeKind};
use rsipstack::transaction::Transaction;
use rsipstack::transport::SipConnection;
use tokio::time::Instant;

use super::build_header;
use super::transport::{Protocol, SipTransport};

/// A CANCEL is repeated at this interval until its INVITE has a final response.
const CANCEL_INTERVAL: Duration = Duration::from_secs(4);

/// The carrier has rejected a retransmitted REFER, perhaps because it had accepted the first.
#[derive(Debug, thiserror::Error)]
#[error("the response was lost with its connection")]
pub(super) struct UnknownOutcome;

#[derive(Clone, Copy)]
pub(super) struct RequestOptions<'a> {
    /// After a challenge, the request is repeated once with this and the next CSeq, which the dialog must leave unused.
    pub credential: Option<&'a Credential>,
    /// When to cancel an INVITE that is still ringing.
    pub cancel_at: Option<Instant>,
    /// Is called at each provisional response.
    pub report_progress: &'a (dyn Fn() + Sync),
}

/// Returns the final response to `request`.
pub(super) async fn exchange_request(
    transport: &Arc<SipTransport>,
    request: Request,
    protocol: Protocol,
    connection: Option<SipConnection>,
    options: RequestOptions<'_>,
) -> anyhow::Result<Response> {
    let sequence = request.cseq_header()?.seq()?;
    let mut transaction = transport
        .send_request(request, protocol, connection)
        .await?;
    let mut response = receive_final_response(transport, &mut transaction, options).await?;
    if let Some(credential) = options.credential.filter(|_| is_challenge(&response)) {
        select_auth_quality(&mut response);
        rename_algorithm(&mut response.headers, "=SHA-256", "=SHA256");
        transaction =
            handle_client_authenticate(sequence + 1, &transaction, response, credential).await?;
        rename_algorithm(&mut transaction.original.headers, "=SHA256", "=SHA-256");
        transaction.send().await?;
        response = receive_final_response(transport, &mut transaction, options).await?;
    }
    if is_challenge(&response) {
        tracing::warn!(
            "the carrier requires authentication, and gateway.sip.credentials is missing or wrong"
        );
    }
    // An INVITE transaction acknowledges retransmitted responses until its timeout.
    if !transaction.is_terminated() {
        tokio::spawn(async move { while transaction.receive().await.is_some() {} });
    }
    Ok(response)
}

async fn receive_final_response(
    transport: &Arc<SipTransport>,
    transaction: &mut Transaction,
    mut options: RequestOptions<'_>,
) -> anyhow::Result<Response> {
    let mut is_retransmitted = false;
    loop {
        // A CANCEL may only follow a provisional response (RFC 3261, section 9.1).
        let cancel_at = options
            .cancel_at
            .filter(|_| transaction.last_response.is_some());
        let message = tokio::select! {
            message = transport.receive_response(transaction, &mut is_retransmitted) => message,
            () = wait_until(cancel_at) => {
                options.cancel_at = cancel_at.map(|time| time + CANCEL_INTERVAL);
                transaction.send_cancel(build_cancel(&transaction.original)?).await?;
                continue;
            }
        };
        let message = message.context("the transaction ended without a response")?;
        if let SipMessage::Response(response) = message
            && response.status_code.kind() != StatusCodeKind::Provisional
        {
            let rejects_duplicate = matches!(response.status_code.code(), 400 | 482 | 491 | 500);
            anyhow::ensure!(
                !(is_retransmitted
                    && rejects_duplicate
                    && transaction.original.method == Method::Refer),
                UnknownOutcome
            );
            return Ok(response);
        }
        (options.report_progress)();
    }
}

fn build_cancel(invite: &Request) -> anyhow::Result<Request> {
    let mut cancel = invite.clone();
    (cancel.method, cancel.body) = (Method::Cancel, Vec::new());
    let copied_names = ["Via", "From", "To", "Call-ID", "Route", "Max-Forwards"];
    (cancel.headers).retain(|header| {
        copied_names
            .iter()
            .any(|name| name.eq_ignore_ascii_case(header.name()))
    });
    let sequence = invite.cseq_header()?.seq()?;
    (cancel.headers).extend(vec![
        build_header("CSeq", format!("{sequence} CANCEL")),
        build_header("Content-Length", 0),
    ]);
    Ok(cancel)
}

pub(super) async fn wait_until(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => tokio::time::sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}

/// Returns how long to wait before a request is repeated, if its rejection has `Retry-After`. The jitter
/// spreads the requests of calls that were rejected together.
pub(super) fn read_retry_delay(response: &Response) -> Option<Duration> {
    Some(read_retry_after(response)? + Duration::from_secs_f64(rand::random_range(0.1..1.0)))
}

/// Returns the least wait before a repetition, if `response` says that the carrier is overloaded.
pub(super) fn read_throttle_delay(response: &Response) -> Option<Duration> {
    read_retry_after(response)
        .or_else(|| matches!(response.status_code.code(), 429 | 503).then_some(Duration::ZERO))
}

fn read_retry_after(response: &Response) -> Option<Duration> {
    let value = response.header_value("Retry-After")?;
    let seconds: u16 = value.trim().split([' ', '(', ';']).next()?.parse().ok()?;
    // The other codes say that the dialog or the user is gone.
    matches!(
        response.status_code.code(),
        413 | 429 | 480 | 486 | 500 | 503
    )
    .then(|| Duration::from_secs(seconds.into()))
}

fn is_challenge(response: &Response) -> bool {
    matches!(response.status_code.code(), 401 | 407)
}

/// rsipstack cannot parse a challenge that offers both values of `qop`.
fn select_auth_quality(response: &mut Response) {
    for header in response.headers.iter_mut() {
        if matches!(
            header,
            Header::WwwAuthenticate(_) | Header::ProxyAuthenticate(_)
        ) && let Some((head, tail)) = header.value().split_once("qop=\"")
            && let Some((values, tail)) = tail.split_once('"')
            && values.contains(',')
        {
            *header = build_header(header.name(), format!("{head}qop=\"auth\"{tail}"));
        }
    }
}

/// rsipstack spells the algorithm of RFC 8760 without its hyphen.
fn rename_algorithm(headers: &mut Headers, old_name: &str, new_name: &str) {
    for header in headers
        .iter_mut()
        .filter(|header| header.value().starts_with("Digest "))
    {
        *header = build_header(header.name(), header.value().replace(old_name, new_name));
    }
}
