//! Tests the path to the carrier with `OPTIONS` in the dialog (RFC 3261, section 11).

use std::sync::Arc;

use rsipstack::sip::{Header, Method, Request};
use rsipstack::transport::SipConnection;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{Input, Phase, Role, Session, SessionState};
use crate::carrier_silence::CARRIER_PROBE_TIMEOUT;
use crate::leg::Command;
use crate::sip::transport::{Protocol, SipTransport};

#[derive(Clone, Copy, Default, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ProbeSupport {
    /// `Allow` lacks `OPTIONS`. Such a peer may end the call at an unexpected request.
    #[default]
    Unsupported,
    Supported,
    /// The last probe had no response. The carrier may ignore them, so the next proves nothing.
    Unanswered,
}

impl ProbeSupport {
    pub fn from_invite(invite: &Request) -> Self {
        let mut methods = (invite.headers.iter())
            .filter(|header| matches!(header, Header::Allow(_)))
            .flat_map(|header| header.value().split(','));
        match methods.any(|method| method.trim() == "OPTIONS") {
            true => Self::Supported,
            false => Self::Unsupported,
        }
    }
}

impl Session {
    pub(super) fn send_probe(&mut self) {
        // A probe that overtook a re-INVITE or a REFER would make the carrier reject that one's CSeq.
        if self.state.probe_support == ProbeSupport::Unsupported
            || (self.phase, self.role) != (Phase::Active, Role::Owner)
            || self.is_offer_pending
        {
            return;
        }
        let request = (self.state.dialog).build_request(Method::Options, Vec::new(), Vec::new());
        let (transport, inputs) = (self.server.transport.clone(), self.queue.sender.clone());
        let (protocol, connection) = (self.state.protocol, self.connection.clone());
        tokio::spawn(async move {
            let is_answered = exchange_probe(&transport, request, protocol, connection).await;
            // The session may have ended.
            let _ = inputs.send(Input::ProbeResult { is_answered }).await;
        });
    }

    pub(super) async fn handle_probe_result(&mut self, is_answered: bool) {
        let support = match is_answered {
            true => ProbeSupport::Supported,
            false => ProbeSupport::Unanswered,
        };
        let has_changed = std::mem::replace(&mut self.state.probe_support, support) != support;
        if has_changed {
            self.save_state().await;
        }
        if has_changed || is_answered {
            (self.leg.send_command(Command::RecordProbe { is_answered })).await;
        }
    }
}

impl SessionState {
    /// Returns whether the carrier answers neither the owner's probes nor this gateway's. A re-INVITE
    /// would then fail too, and mute a call whose media may work.
    pub(super) async fn is_signalling_down(&self, transport: &Arc<SipTransport>) -> bool {
        self.probe_support == ProbeSupport::Unanswered
            && !exchange_probe(
                transport,
                self.dialog.build_standby_probe(),
                self.protocol,
                None,
            )
            .await
    }
}

/// Returns whether `request` gets a response. One of any status shows that the path works.
async fn exchange_probe(
    transport: &Arc<SipTransport>,
    request: Request,
    protocol: Protocol,
    connection: Option<SipConnection>,
) -> bool {
    let exchange = async {
        let transaction = transport.send_request(request, protocol, connection).await;
        transport
            .receive_response(&mut transaction.ok()?, &mut false)
            .await
    };
    matches!(timeout(CARRIER_PROBE_TIMEOUT, exchange).await, Ok(Some(_)))
}
