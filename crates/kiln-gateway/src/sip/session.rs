//! One dialog's task. `session/invite.rs` has the offers and answers, `session/transfer.rs` REFER.

mod adoption;
mod invite;
#[cfg(test)]
mod tests;
mod transfer;

use std::sync::Arc;

use kiln_protocol::CallId;
use kiln_protocol::record::CloseReason;
use rsipstack::sip::{Header, Method, Request, Response, SipMessage, StatusCode, StatusCodeKind};
use rsipstack::transaction::Transaction;
use rsipstack::transport::SipConnection;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

pub(super) use self::adoption::{adopt_call, receive_handover};
use super::address::parse_caller_number;
use super::build_header;
use super::dialog::Dialog;
use super::sdp::Negotiation;
use super::server::{DialogQueue, SipServer, send_capabilities, send_reply, wait_for_request};
use super::session_timer::SessionTimer;
use super::transport::Protocol;
use crate::leg::{CallSource, CarrierState, Command, Leg, LegEvent, LegOutcome};

/// How long RTP is still accepted after a BYE, which may have overtaken it.
const LAST_PACKET_DELAY: std::time::Duration = std::time::Duration::from_millis(150);

/// What a replacement gateway needs to continue the dialog.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct SessionState {
    pub(super) dialog: Dialog,
    negotiation: Negotiation,
    protocol: Protocol,
    timer: Option<SessionTimer>,
}

pub(super) enum Input {
    Request(Box<Transaction>),
    /// The ACK for our 2xx, or `None` if it timed out.
    Ack {
        request: Option<Box<Request>>,
        carries_answer: bool,
    },
    /// The final response to our request, or `None` if the request could not be sent.
    Response(Method, Option<Box<Response>>),
}

struct Session {
    server: Arc<SipServer>,
    queue: DialogQueue,
    leg: Leg,
    call_id: CallId,
    state: SessionState,
    /// The TCP or TLS connection of the carrier's last request.
    connection: Option<SipConnection>,
    rtp_port: u16,
    is_adopted: bool,
    /// The carrier has this gateway's media address.
    is_established: bool,
    /// Our offer, in a request or a response, has no answer yet.
    is_offer_pending: bool,
    /// When to send a re-INVITE, for a session refresh or after a collision.
    reinvite_at: Option<Instant>,
    /// When to take the audio back from a superseded gateway that may have diverted it.
    reclaim_at: Option<Instant>,
    expires_at: Option<Instant>,
    transfer: Option<transfer::Transfer>,
    /// A BYE was sent or received.
    is_terminated: bool,
    /// The call has left the event loop; only a last transfer keeps the task alive.
    has_leg_ended: bool,
}

/// Serves a new call from its INVITE to its end.
pub(super) async fn answer_call(server: Arc<SipServer>, mut transaction: Box<Transaction>) {
    let invite = &transaction.original;
    let (Some(dialog), Some(caller_number)) = (Dialog::accept(invite), parse_caller_number(invite))
    else {
        return send_reply(transaction, StatusCode::BadRequest, None);
    };
    let mut state = SessionState {
        dialog,
        negotiation: Negotiation::new(server.transport.public_ip, server.settings.require_srtp),
        protocol: Protocol::from_connection(transaction.connection.as_ref()),
        timer: None,
    };
    if let Err((status, header)) = state.apply_request(invite) {
        return send_reply(transaction, status, [header]);
    }
    let Some(queue) = server.register_dialog(&state.dialog.key) else {
        return server.refuse_request(transaction);
    };
    if transaction.send_trying().await.is_err() {
        return;
    }
    // The RTP port is not known yet, but a re-INVITE must have a higher SDP version than the answer.
    let mut answered_state = Box::new(state.clone());
    answered_state
        .negotiation
        .build_description((server.transport.public_ip, 0).into(), false);
    let source = CallSource::New {
        caller_number,
        carrier_state: Some(CarrierState::Sip(answered_state).encode()),
    };
    let mut leg = server.link.start_leg(source).await;
    let admission = tokio::select! {
        biased;
        _ = wait_for_request(&mut transaction, Method::Cancel) => None,
        result = leg.wait_until_started() => Some(result),
    };
    match admission {
        None => {
            leg.send_command(Command::Close(CloseReason::CallerHungUp))
                .await;
            send_reply(transaction, StatusCode::RequestTerminated, None);
        }
        Some(Err(_)) => server.refuse_request(transaction),
        Some(Ok(call)) => {
            let mut session = Session::new(server, queue, leg, call.credentials.call_id, state);
            session.connection = transaction.connection.clone();
            if session.configure_media().await {
                session.accept_request(transaction).await;
                session.run().await;
            } else {
                session.server.refuse_request(transaction);
            }
        }
    }
}

impl Session {
    fn new(
        server: Arc<SipServer>,
        queue: DialogQueue,
        leg: Leg,
        call_id: CallId,
        state: SessionState,
    ) -> Self {
        Self {
            server,
            queue,
            leg,
            call_id,
            state,
            connection: None,
            rtp_port: 0,
            is_adopted: false,
            is_established: false,
            is_offer_pending: false,
            reinvite_at: None,
            reclaim_at: None,
            expires_at: None,
            transfer: None,
            is_terminated: false,
            has_leg_ended: false,
        }
    }

    async fn run(mut self) {
        while !self.has_leg_ended || self.transfer.is_some() {
            tokio::select! {
                Some(input) = self.queue.receiver.recv() => self.handle_input(input).await,
                event = self.leg.next_event(), if !self.has_leg_ended => self.handle_leg_event(event).await,
                () = wait_until(self.reinvite_at) => self.send_reinvite().await,
                () = wait_until(self.reclaim_at), if !self.has_leg_ended => self.reclaim_media().await,
                () = wait_until(self.transfer.map(|transfer| transfer.expires_at)) => self.finish_transfer(false).await,
                () = wait_until(self.expires_at) => {
                    self.expires_at = None;
                    self.close_call(CloseReason::Lost).await;
                }
            }
        }
    }

    async fn handle_input(&mut self, input: Input) {
        match input {
            Input::Request(transaction) => self.handle_request(transaction).await,
            Input::Ack {
                request: Some(ack),
                carries_answer,
            } => self.handle_ack(&ack, carries_answer).await,
            Input::Ack { request: None, .. } => self.close_call(CloseReason::Lost).await,
            Input::Response(Method::Invite, response) => {
                self.handle_reinvite_response(response.as_deref()).await
            }
            Input::Response(Method::Refer, response)
                if !response.as_deref().is_some_and(is_success) =>
            {
                self.finish_transfer(false).await
            }
            Input::Response(..) => {}
        }
    }

    async fn handle_request(&mut self, transaction: Box<Transaction>) {
        if self.is_terminated {
            return send_reply(transaction, StatusCode::CallTransactionDoesNotExist, None);
        }
        if !self.state.dialog.accept_sequence(&transaction.original) {
            return send_reply(transaction, StatusCode::ServerInternalError, None);
        }
        if Protocol::from_connection(transaction.connection.as_ref()) == self.state.protocol {
            self.connection = transaction.connection.clone();
        }
        match transaction.original.method {
            Method::Invite | Method::Update => self.handle_session_update(transaction).await,
            Method::Notify => self.handle_notify(transaction).await,
            Method::Info => {
                if let Some(key) = super::info::answer_info(transaction) {
                    self.leg.send_command(Command::PressKey(key)).await;
                }
            }
            Method::Bye => {
                self.is_terminated = true;
                // Some carriers complete a transfer with a BYE and no final NOTIFY.
                let reason = self
                    .transfer
                    .take()
                    .map_or(CloseReason::CallerHungUp, |transfer| transfer.reason);
                send_reply(transaction, StatusCode::OK, None);
                tokio::time::sleep(LAST_PACKET_DELAY).await;
                self.close_call(reason).await;
            }
            _ => send_capabilities(transaction),
        }
    }

    async fn handle_leg_event(&mut self, event: LegEvent) {
        match event {
            LegEvent::TransferRequested(reason) => self.start_transfer(reason).await,
            LegEvent::Ended(outcome) => {
                self.has_leg_ended = true;
                if outcome == LegOutcome::Failed {
                    return self.start_transfer(CloseReason::PlatformFailure).await;
                }
                self.transfer = None;
                if outcome != LegOutcome::Moved {
                    self.send_bye(outcome != LegOutcome::Completed);
                }
            }
            LegEvent::Started(call) => self.fence_earlier_legs(call.leg_number).await,
            LegEvent::StateSaved => {}
        }
    }

    /// Closes the call in the log. The BYE, if one is due, follows the end of the leg.
    async fn close_call(&self, reason: CloseReason) {
        self.leg.send_command(Command::Close(reason)).await;
    }

    fn send_bye(&mut self, is_platform_failure: bool) {
        if !std::mem::replace(&mut self.is_terminated, true) {
            let headers = is_platform_failure.then(|| build_header("Reason", "SIP;cause=503"));
            self.send_request(Method::Bye, headers.into_iter().collect(), Vec::new());
        }
    }

    /// Runs a client transaction in the background. Its final response becomes an [`Input`].
    fn send_request(&mut self, method: Method, headers: Vec<Header>, body: Vec<u8>) {
        let request = self.state.dialog.build_request(method, headers, body);
        let (transport, inputs) = (self.server.transport.clone(), self.queue.sender.clone());
        let (protocol, connection) = (self.state.protocol, self.connection.clone());
        tokio::spawn(async move {
            let exchange = async {
                let mut transaction = (transport.send_request(request, protocol, connection).await)
                    .inspect_err(
                        |error| tracing::warn!(%method, %error, "cannot send a SIP request"),
                    )
                    .ok()?;
                loop {
                    match transaction.receive().await? {
                        SipMessage::Response(response)
                            if response.status_code.kind() != StatusCodeKind::Provisional =>
                        {
                            return Some((Box::new(response), transaction));
                        }
                        _ => {}
                    }
                }
            };
            let (response, transaction) = exchange.await.unzip();
            // The session may have ended, as it has after a BYE.
            let _ = inputs.send(Input::Response(method, response)).await;
            // An INVITE transaction acknowledges retransmitted responses until its timeout.
            if let Some(mut transaction) = transaction {
                while transaction.receive().await.is_some() {}
            }
        });
    }
}

fn is_success(response: &Response) -> bool {
    response.status_code.kind() == StatusCodeKind::Successful
}

async fn wait_until(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}
