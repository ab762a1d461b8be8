//! Places a callback over SIP.

use std::sync::Arc;

use anyhow::{Context, bail};
use kiln_archive::AttemptState;
use rsipstack::sip::Method;
use tokio::time::Instant;

use super::{Session, SessionState, is_success};
use crate::leg::LocalCaller;
use crate::overflow::{CallbackSettings, OutboundCall, RING_TIMEOUT, parse_phone_number};
use crate::sip::client::{RequestOptions, exchange_request};
use crate::sip::dialog::Dialog;
use crate::sip::sdp::Negotiation;
use crate::sip::server::SipServer;
use crate::sip::transport::Protocol;

impl SipServer {
    /// Serves a callback until it is admitted or over. Returns the attempt's outcome unless it is admitted.
    pub async fn place_callback(
        self: Arc<Self>,
        settings: &CallbackSettings,
        call: &OutboundCall,
    ) -> anyhow::Result<Option<AttemptState>> {
        let Some(mut session) = dial_caller(self, settings, call).await? else {
            return Ok(Some(AttemptState::Unanswered));
        };
        let state = session.serve_callback(&call.caller, call.attempt).await;
        let state = session.call_id.is_none().then_some(state);
        tokio::spawn(session.run());
        Ok(state)
    }
}

/// Returns `None` if the caller does not answer, and an error if the trunk or this gateway fails.
async fn dial_caller(
    server: Arc<SipServer>,
    settings: &CallbackSettings,
    call: &OutboundCall,
) -> anyhow::Result<Option<Session>> {
    let trunk = settings
        .sip_trunk
        .as_deref()
        .context("overflow.callback.sip_trunk is not set")?;
    let caller_id = parse_phone_number(&settings.caller_id).unwrap_or_default();
    let public_ip = server.transport.public_ip;
    let dialog = Dialog::start(trunk, &call.destination, &caller_id, public_ip);
    let mut state = SessionState::new(
        dialog,
        Negotiation::new(public_ip, server.settings.require_srtp),
        Protocol::from_uri(trunk),
    );
    state.caller = Some(call.caller.clone());
    let queue = server
        .register_dialog(&state.dialog.key)
        .context("the dialog exists")?;
    let leg = server
        .link
        .start_local_leg(LocalCaller::CalledBack)
        .await
        .context("the gateway is full")?;
    let mut session = Session::new(server.clone(), queue, leg, None, state);
    if !session.configure_media().await {
        bail!("no RTP port is free");
    }
    let (body, headers) = (
        session.build_description(true),
        session.build_session_headers(true, true),
    );
    let request = session
        .state
        .dialog
        .build_request(Method::Invite, headers, body);
    session.state.dialog.skip_sequence();
    let options = RequestOptions {
        credential: server.credential.as_ref(),
        cancel_at: Some(Instant::now() + RING_TIMEOUT),
        report_progress: &|| {},
    };
    let response = exchange_request(
        &server.transport,
        request,
        session.state.protocol,
        None,
        options,
    )
    .await?;
    match response.status_code.code() {
        _ if is_success(&response) => {}
        // These describe the called party. A 408 is also the transaction's own timeout.
        404 | 410 | 480 | 484 | 486 | 487 | 600.. => return Ok(None),
        _ => bail!("the trunk answered {}", response.status_code),
    }
    session
        .state
        .dialog
        .confirm(&response)
        .context("the 2xx lacks To or Contact")?;
    session.queue.set_key(&session.state.dialog.key);
    session.handle_reinvite_response(Some(&response)).await;
    Ok(Some(session))
}
