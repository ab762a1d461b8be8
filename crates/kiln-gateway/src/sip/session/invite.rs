//! INVITE and UPDATE in both directions: offers, answers, hold and session refreshes.

use std::net::SocketAddr;
use std::time::Duration;

use kiln_protocol::record::CloseReason;
use rsipstack::sip::prelude::*;
use rsipstack::sip::{Header, Method, Request, Response, StatusCode};
use rsipstack::transaction::Transaction;
use tokio::time::Instant;

use super::{Input, OWNERSHIP_TIMEOUT, Role, Session, SessionState, is_success};
use crate::leg::{CarrierState, Command};
use crate::rtp::RtpParameters;
use crate::sip::client::read_retry_delay;
use crate::sip::hosts::resolve_hosts;
use crate::sip::sdp::extract_body_part;
use crate::sip::server::{request_retry, send_reply, wait_for_request};
use crate::sip::session_timer::{MIN_INTERVAL_SECONDS, SessionTimer};
use crate::sip::transport::Protocol;
use crate::sip::{ALLOWED_METHODS, CALL_ID_HEADER, build_header};

/// The longest wait before another re-INVITE, for the side that did not choose the Call-ID
/// (RFC 3261, section 14.1).
const MAX_RETRY_DELAY: Duration = Duration::from_secs(2);
/// After this many consecutive rejections, re-INVITEs are [`SLOW_RETRY_DELAY`] apart.
const MAX_FAST_RETRY_COUNT: u32 = 40;
const SLOW_RETRY_DELAY: Duration = Duration::from_secs(10);
/// How long a re-INVITE may lack a final response before the call is lost.
const REINVITE_TIMEOUT: Duration = Duration::from_secs(40);

impl SessionState {
    /// Applies an INVITE or UPDATE, or changes nothing and returns the rejection.
    pub(super) fn apply_request(&mut self, request: &Request) -> Result<(), (StatusCode, Header)> {
        let timer = SessionTimer::from_request(request);
        if timer.is_some_and(|timer| timer.interval_seconds < MIN_INTERVAL_SECONDS) {
            return Err((422.into(), build_header("Min-SE", MIN_INTERVAL_SECONDS)));
        }
        if !request.body.is_empty() {
            let content_type = request.header_value("Content-Type").unwrap_or_default();
            let description = extract_body_part(&content_type, &request.body, "application/sdp")
                .ok_or_else(|| {
                    (
                        StatusCode::UnsupportedMediaType,
                        build_header("Accept", "application/sdp"),
                    )
                })?;
            self.negotiation
                .apply_remote_description(&description)
                .map_err(|error| {
                    (
                        StatusCode::NotAcceptableHere,
                        build_header("Warning", format!("399 kiln \"{error}\"")),
                    )
                })?;
        }
        self.timer = timer;
        self.dialog.refresh_target(request);
        if self.protocol == Protocol::Udp {
            self.dialog.refresh_route(request);
        }
        Ok(())
    }
}

impl Session {
    pub(super) async fn handle_session_update(&mut self, mut transaction: Box<Transaction>) {
        let request = &mut transaction.original;
        let content_type = request.header_value("Content-Type").unwrap_or_default();
        // An update of a recording's metadata changes nothing here.
        if self.role == Role::Copy
            && extract_body_part(&content_type, &request.body, "application/sdp").is_none()
        {
            request.body.clear();
        }
        resolve_hosts(&mut request.body).await;
        let request = &transaction.original;
        let requests_offer = request.method == Method::Invite && request.body.is_empty();
        if self.is_offer_pending && (request.method == Method::Invite || !request.body.is_empty()) {
            send_reply(transaction, StatusCode::RequestPending, None);
        } else if let Err((status, header)) = self.state.apply_request(request) {
            send_reply(transaction, status, [header]);
        } else if !self.phase.has_leg() || self.send_media_parameters(requests_offer).await {
            self.accept_request(transaction).await;
        } else {
            send_reply(transaction, StatusCode::ServerInternalError, None);
        }
    }

    /// Sends the 200 for an applied INVITE or UPDATE. An INVITE with no offer gets ours.
    pub(super) async fn accept_request(&mut self, mut transaction: Box<Transaction>) {
        let request = &transaction.original;
        let is_invite = request.method == Method::Invite;
        let is_offer = is_invite && request.body.is_empty();
        let body =
            (is_invite || !request.body.is_empty()).then(|| self.build_description(is_offer));
        let mut headers = self.build_session_headers(false, body.is_some());
        // An UPDATE without an offer does not collide with a new owner's re-INVITE. If that has
        // overtaken the response, our `Contact` would move the carrier's requests back here.
        let needs_ownership = body.is_none() && self.role != Role::Copy && self.phase.has_leg();
        headers.extend(
            request
                .record_route_headers()
                .into_iter()
                .cloned()
                .map(Header::RecordRoute),
        );
        if self.state.timer.is_some() && request.header_contains_token("Supported", "timer") {
            headers.push(build_header("Require", "timer"));
        }
        let mut response = transaction
            .endpoint_inner
            .make_response(request, StatusCode::OK, body);
        response
            .headers
            .unique_push(build_header("To", &self.state.dialog.local_party));
        response.headers.extend(headers);

        self.is_offer_pending |= is_offer;
        // After an adoption, only an exchange of descriptions replaces our pending re-INVITE.
        if self.is_established || is_invite {
            self.restart_session_timer();
        }
        self.save_state().await;
        if needs_ownership {
            let is_owner = self.leg.check_ownership(OWNERSHIP_TIMEOUT);
            tokio::spawn(async move {
                match is_owner.await {
                    Some(true) => {}
                    Some(false) => return request_retry(transaction),
                    None => response.headers.retain(|header| header.name() != "Contact"),
                }
                // The carrier's transaction reports a failure.
                let _ = transaction.respond(response).await;
            });
            return;
        }
        if transaction.respond(response).await.is_err() {
            return self.handle_missing_ack(is_offer).await;
        }
        if is_invite {
            let inputs = self.queue.sender.clone();
            tokio::spawn(async move {
                let request = wait_for_request(&mut transaction, Method::Ack)
                    .await
                    .map(Box::new);
                inputs
                    .send(Input::Ack {
                        request,
                        carries_answer: is_offer,
                    })
                    .await
                    .ok()
            });
        }
    }

    pub(super) async fn handle_ack(&mut self, ack: &Request, carries_answer: bool) {
        self.pending_invite = None;
        if carries_answer {
            self.is_offer_pending = false;
            self.apply_answer(ack, &ack.body).await;
        } else if !std::mem::replace(&mut self.is_established, true) {
            self.configure_media().await;
        }
    }

    /// Handles a 2xx that may not have reached the carrier. An established call continues, and a
    /// re-INVITE finds out which session the carrier has, if any.
    pub(super) async fn handle_missing_ack(&mut self, carries_answer: bool) {
        self.is_offer_pending &= !carries_answer;
        if self.is_established {
            self.schedule_retry();
        } else {
            self.close_call(CloseReason::Lost).await;
        }
    }

    /// Offers the current session. This refreshes it, and moves the carrier to this gateway.
    pub(super) async fn send_reinvite(&mut self) {
        self.reinvite_at = None;
        if self.phase.is_terminated() || self.role == Role::Standby {
            return;
        }
        if self.is_offer_pending {
            return self.schedule_retry();
        }
        (self.is_offer_pending, self.is_offer_stale) = (true, false);
        self.expires_at
            .get_or_insert(Instant::now() + REINVITE_TIMEOUT);
        let body = self.build_description(true);
        self.state.dialog.record_invite();
        self.save_state().await;
        self.send_request(Method::Invite, self.build_session_headers(true, true), body);
    }

    pub(super) async fn handle_reinvite_response(&mut self, response: Option<&Response>) {
        self.is_offer_pending = false;
        self.leg.send_command(Command::CompleteReinvite).await;
        if self.requeue_throttled_move(response).await {
            return;
        }
        let code = response.map(|response| response.status_code.code());
        let retry_delay = response.and_then(read_retry_delay);
        match response {
            Some(response) if is_success(response) => {
                self.state.dialog.refresh_target(response);
                self.state.timer = SessionTimer::from_response(response);
                self.restart_session_timer();
                if self.is_offer_stale {
                    self.schedule_retry();
                }
                self.apply_answer(response, &response.body).await;
            }
            _ if retry_delay.is_some() && self.role == Role::Owner => {
                self.handle_rejection(retry_delay)
            }
            // The controller returns the call to its former owner, or chooses another.
            _ if !self.is_established
                && !matches!((code, self.role), (Some(481), _) | (Some(491), Role::Owner)) =>
            {
                self.leg.send_command(Command::EndSource).await
            }
            Some(response) if !matches!(response.status_code.code(), 408 | 481) => {
                self.handle_rejection(None)
            }
            _ => self.close_call(CloseReason::Lost).await,
        }
    }

    /// Sends the negotiated parameters to the event loop. On a failure, gives up the call.
    pub(super) async fn configure_media(&mut self) -> bool {
        self.send_media_parameters(false).await
    }

    async fn send_media_parameters(&mut self, is_answer_pending: bool) -> bool {
        let negotiation = &self.state.negotiation;
        let parameters = RtpParameters {
            remote: negotiation.remote.clone(),
            local_key: negotiation.local_key.clone(),
            remote_key: negotiation.remote_key.clone(),
            is_established: self.is_established,
            is_answer_pending,
            is_adopted: self.is_adopted,
            is_source_continuous: self.state.is_source_continuous,
            sends_all_silence: self.state.sends_all_silence,
            confirmed_source: self.state.confirmed_source,
            sends_silence: self.role != Role::Copy && !self.server.settings.suppress_silence,
        };
        let port = self.leg.configure_rtp(parameters).await;
        match port {
            Some(port) => self.rtp_port = port,
            // Another gateway may have a port.
            None if self.is_adopted && !self.is_established => {
                self.leg.send_command(Command::EndSource).await
            }
            None => self.close_call(CloseReason::PlatformFailure).await,
        }
        port.is_some()
    }

    async fn apply_answer(&mut self, message: &impl HeadersExt, body: &[u8]) {
        let content_type = message.header_value("Content-Type").unwrap_or_default();
        let body = &mut extract_body_part(&content_type, body, "application/sdp")
            .unwrap_or_else(|| body.to_vec());
        resolve_hosts(body).await;
        if self
            .state
            .negotiation
            .apply_remote_description(body)
            .is_err()
        {
            return self.close_call(CloseReason::Lost).await;
        }
        self.is_established = true;
        self.configure_media().await;
        self.save_state().await;
    }

    fn restart_session_timer(&mut self) {
        let now = Instant::now();
        self.rejection_count = 0;
        (self.reinvite_at, self.expires_at) = match self.state.timer {
            None => (None, None),
            Some(timer) if timer.is_local_refresher => (
                Some(now + timer.compute_timeout()),
                Some(now + 2 * timer.compute_timeout()),
            ),
            Some(timer) => (None, Some(now + timer.compute_timeout())),
        };
    }

    /// Retries a rejected re-INVITE. The session continues unchanged (RFC 3261, section 14.1), so only
    /// its session timer or the media timeout ends an established call.
    fn handle_rejection(&mut self, retry_delay: Option<Duration>) {
        if self.is_established && self.state.timer.is_none() {
            self.expires_at = None;
        }
        self.rejection_count += 1;
        if let Some(delay) = retry_delay {
            self.reinvite_at = Some(Instant::now() + delay);
        } else if self.rejection_count > MAX_FAST_RETRY_COUNT {
            self.reinvite_at = Some(Instant::now() + SLOW_RETRY_DELAY);
        } else {
            self.schedule_retry();
        }
    }

    fn schedule_retry(&mut self) {
        self.reinvite_at = Some(Instant::now() + MAX_RETRY_DELAY.mul_f64(rand::random()));
    }

    pub(super) fn build_description(&mut self, is_offer: bool) -> Vec<u8> {
        self.state.negotiation.build_description(
            SocketAddr::new(self.server.transport.public_ip, self.rtp_port),
            is_offer,
        )
    }

    pub(super) fn build_session_headers(&self, is_request: bool, has_body: bool) -> Vec<Header> {
        let mut headers = vec![
            self.server.transport.build_contact(self.state.protocol),
            build_header("Allow", ALLOWED_METHODS),
            build_header("Supported", "timer"),
        ];
        headers.extend(self.call_id.map(|id| build_header(CALL_ID_HEADER, id)));
        headers.extend(self.state.timer.map(|timer| timer.build_header(is_request)));
        headers.extend(has_body.then(|| build_header("Content-Type", "application/sdp")));
        headers
    }

    pub(super) async fn save_state(&self) {
        if self.role == Role::Copy {
            return;
        }
        self.leg
            .save_state(&CarrierState::Sip(Box::new(self.state.clone())))
            .await;
    }
}
