//! A new call or a copy of one, from its INVITE through ringing to its answer or refusal.

use std::sync::Arc;
use std::time::Duration;

use kiln_client::CallCredentials;
use kiln_protocol::record::{CloseReason, PlayoutEvidence};
use rsipstack::sip::prelude::*;
use rsipstack::sip::{Header, Method, Request, StatusCode};
use rsipstack::transaction::Transaction;
use tokio::time::Instant;

use super::{Input, ProbeSupport, Session, SessionState, wait_until};
use crate::leg::{CallSource, CarrierState, Command, Leg, LegOutcome, LocalCaller};
use crate::overflow::{Caller, OverflowPolicy};
use crate::sip::address::{parse_caller_number, parse_dialled_number, parse_peer_address};
use crate::sip::build_header;
use crate::sip::dialog::Dialog;
use crate::sip::hosts::resolve_hosts;
use crate::sip::limits::PendingInvite;
use crate::sip::recording::{is_recording_invite, parse_recorded_call};
use crate::sip::sdp::Negotiation;
use crate::sip::server::{
    DialogQueue, SipServer, complete_transaction, send_reply, wait_for_request,
};
use crate::sip::transport::Protocol;

/// A call that is admitted sooner than this gets no 180.
const RINGING_DELAY: Duration = Duration::from_millis(250);
/// T1 of RFC 3261.
const FIRST_RETRANSMISSION_DELAY: Duration = Duration::from_millis(500);

pub(super) type Rejection = (StatusCode, Option<Header>);
/// Makes the carrier try another gateway. With `Retry-After`, it would avoid this one after a restart
/// too, and so all of them during a rolling restart.
const REFUSAL: Rejection = (StatusCode::ServiceUnavailable, None);

/// Serves a new call from its INVITE to its end.
pub(in crate::sip) async fn answer_call(
    server: Arc<SipServer>,
    mut transaction: Box<Transaction>,
    pending_invite: PendingInvite,
) {
    let Some(registration) = server.register_invite(&transaction.original) else {
        return complete_transaction(transaction, StatusCode::LoopDetected, Vec::new()).await;
    };
    match admit_call(server, &mut transaction).await {
        Ok(mut session) => {
            pending_invite.record_answer(Instant::now().into_std());
            session.pending_invite = Some(pending_invite);
            session.connection = transaction.connection.clone();
            session.accept_request(transaction).await;
            if let (None, Some(caller)) = (session.call_id, session.state.caller.clone()) {
                Box::pin(session.serve_refused_caller(&caller)).await;
            }
            session.run().await;
        }
        Err((status, header)) => {
            drop(registration);
            complete_transaction(transaction, status, Vec::from_iter(header)).await
        }
    }
}

async fn admit_call(
    server: Arc<SipServer>,
    transaction: &mut Transaction,
) -> Result<Session, Rejection> {
    resolve_hosts(&mut transaction.original.body).await;
    let protocol = Protocol::from_connection(transaction.connection.as_ref());
    let (state, source) = parse_invite(&server, &transaction.original, protocol)?;
    let mut queue = (server.register_dialog(&state.dialog.key)).ok_or(REFUSAL)?;
    // If the connection has failed, sending the answer reports it.
    let _ = transaction.send_trying().await;
    let to_header = build_header("To", &state.dialog.local_party);
    transaction.original.headers.unique_push(to_header);
    let mut leg = server.link.start_leg(source).await;
    let contact = server.transport.build_contact(state.protocol);
    let result = tokio::select! {
        biased;
        () = ring_until_cancelled(transaction, &mut queue, contact) => {
            leg.send_command(Command::Close(CloseReason::CallerHungUp)).await;
            return Err((StatusCode::RequestTerminated, None));
        }
        result = leg.wait_until_started() => result,
    };
    let call_id = match (result, &state.caller) {
        (Ok(call), _) => Some(call.credentials.call_id),
        // The call of a copy is over, so no other gateway would accept it.
        (Err(LegOutcome::Completed), None) => return Err((StatusCode::NotFound, None)),
        (Err(LegOutcome::GatewayFull), _) | (_, None) => return Err(REFUSAL),
        (Err(_), Some(_)) => {
            leg = start_overflow(&server).await?;
            None
        }
    };
    let mut session = Session::new(server, queue, leg, call_id, state);
    if !session.configure_media().await {
        return Err(REFUSAL);
    }
    if let (Some(_), Some(caller)) = (call_id, session.state.caller.clone()) {
        // After a pause of this gateway, the INVITE may be one that the carrier has long since sent
        // to another, which has promised the caller a callback.
        let (has_media, overflow) = (
            session.leg.wait_for_media(),
            session.server.overflow.clone(),
        );
        tokio::spawn(async move {
            if has_media.await {
                overflow.record_admission(&caller);
            }
        });
    }
    Ok(session)
}

/// Returns the leg on which a refused caller hears the overflow policy, or else the response.
async fn start_overflow(server: &SipServer) -> Result<Leg, Rejection> {
    if let Some(uri) = server.overflow.build_redirect_uri() {
        server
            .overflow
            .counters
            .increment("overflow_calls_redirected");
        return Err((
            StatusCode::MovedTemporarily,
            Some(build_header("Contact", format!("<{uri}>"))),
        ));
    }
    match server.overflow.settings.policy {
        OverflowPolicy::Busy => Err(REFUSAL),
        _ => server
            .link
            .start_local_leg(LocalCaller::Refused)
            .await
            .ok_or(REFUSAL),
    }
}

fn parse_invite(
    server: &SipServer,
    invite: &Request,
    protocol: Protocol,
) -> Result<(SessionState, CallSource), Rejection> {
    const MALFORMED: Rejection = (StatusCode::BadRequest, None);
    let recorded_call = is_recording_invite(invite)
        .then(|| parse_recorded_call(invite))
        .transpose()
        .map_err(|error| {
            (
                StatusCode::BadRequest,
                Some(build_header("Warning", format!("399 kiln \"{error}\""))),
            )
        })?;
    let mut negotiation =
        Negotiation::new(server.transport.public_ip, server.settings.require_srtp);
    negotiation.signalling_ip = parse_peer_address(invite).map(|address| address.ip());
    negotiation.is_recording = recorded_call.is_some();
    negotiation.required_label = recorded_call
        .as_ref()
        .and_then(|call| call.caller_label.clone());
    let mut state = SessionState::new(
        Dialog::accept(invite).ok_or(MALFORMED)?,
        negotiation,
        protocol,
    );
    state.probe_support = ProbeSupport::from_invite(invite);
    (state.apply_request(invite)).map_err(|(status, header)| (status, Some(header)))?;
    if let Some(call) = recorded_call {
        let credentials = CallCredentials {
            call_id: call.call_id,
            resume_token: Default::default(),
        };
        return Ok((state, CallSource::Redundant(credentials)));
    }
    let caller = Caller {
        number: parse_caller_number(invite).ok_or(MALFORMED)?,
        dialled_number: parse_dialled_number(invite),
    };
    state.caller = Some(caller.clone());
    // The RTP port is not known yet, but a re-INVITE must have a higher SDP version than the answer.
    let mut answered_state = Box::new(state.clone());
    answered_state
        .negotiation
        .build_description((server.transport.public_ip, 0).into(), false);
    let carrier_state = Some(CarrierState::Sip(answered_state).encode());
    let source = caller.build_source(PlayoutEvidence::Reports, carrier_state, false);
    Ok((state, source))
}

/// Sends 180, reliably if the carrier requires that (RFC 3262). Returns when the caller hangs up.
async fn ring_until_cancelled(
    transaction: &mut Transaction,
    queue: &mut DialogQueue,
    contact: Header,
) {
    let invite = &transaction.original;
    let is_reliable = invite.header_contains_token("Require", "100rel");
    let mut headers = vec![contact];
    headers.extend(
        invite
            .record_route_headers()
            .into_iter()
            .cloned()
            .map(Header::RecordRoute),
    );
    if is_reliable {
        headers.extend([build_header("Require", "100rel"), build_header("RSeq", 1)]);
    }
    let mut send_at = Some(Instant::now() + RINGING_DELAY);
    let mut retransmission_delay = FIRST_RETRANSMISSION_DELAY;
    loop {
        tokio::select! {
            _ = wait_for_request(transaction, Method::Cancel) => return,
            () = wait_until(send_at) => {
                // A lost 180 costs the caller only the ringing tone.
                let _ = transaction.reply_with(StatusCode::Ringing, headers.clone(), None).await;
                send_at = is_reliable.then(|| Instant::now() + retransmission_delay);
                retransmission_delay *= 2;
            }
            Some(Input::Request(request)) = queue.receiver.recv() => match request.original.method {
                Method::Bye => return send_reply(request, StatusCode::OK, None),
                Method::PRack => {
                    send_at = None;
                    send_reply(request, StatusCode::OK, None);
                }
                _ => send_reply(request, StatusCode::ServerInternalError, [build_header("Retry-After", 1)]),
            },
        }
    }
}
