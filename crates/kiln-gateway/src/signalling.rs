//! The Tokio thread that serves HTTP and SIP.

use std::sync::Arc;
use std::time::Duration;

use kiln_archive::{AttemptState, CallbackCarrier};
use kiln_client::Invitation;
use kiln_protocol::node::Member;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;

use crate::leg::{CarrierState, MediaLink};
use crate::overflow::{OutboundCall, Overflow, OverflowSetup};
use crate::sip::SipServer;
use crate::{Listeners, Settings, twilio};

/// The time allowed for each of a connect, a TLS handshake, a request and a stream's `start`.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The limit on a caller's number, in bytes.
pub(crate) const MAX_CALLER_NUMBER_LENGTH: usize = 128;
/// The time that tasks get at exit to send their last responses and BYE requests.
const SHUTDOWN_DELAY: Duration = Duration::from_millis(50);
const OUTBOUND_QUEUE_LENGTH: usize = 64;

pub(crate) struct Signalling {
    pub link: MediaLink,
    pub overflow: Arc<Overflow>,
    runtime: Runtime,
    sip_server: Option<Arc<SipServer>>,
    twilio_failover: Option<Arc<twilio::Failover>>,
}

impl Signalling {
    /// Binds the listeners and starts the thread.
    pub fn start(
        settings: &Settings,
        listeners: &Listeners,
        member: &Member,
        link: MediaLink,
        overflow: OverflowSetup,
    ) -> anyhow::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("signalling")
            .enable_all()
            .build()?;
        let has_twilio_api = settings.twilio.account_sid.is_some();
        let overflow = Arc::new(Overflow::new(overflow, has_twilio_api, link.clone()));
        let start_twilio = |address| {
            twilio::start_server(address, settings, member, link.clone(), overflow.clone())
        };
        let twilio_failover =
            runtime.block_on(async { listeners.twilio.map(start_twilio).transpose() })?;
        let sip_server = runtime.block_on(async {
            match listeners.sip {
                Some(address) => {
                    SipServer::start(address, listeners, settings, link.clone(), overflow.clone())
                        .await
                        .map(Some)
                }
                None => Ok(None),
            }
        })?;
        if overflow.has_queue() || overflow.callbacks.is_some() {
            let (sender, outbound_calls) = mpsc::channel(OUTBOUND_QUEUE_LENGTH);
            runtime.spawn(overflow.clone().run_queue());
            runtime.spawn(
                overflow
                    .clone()
                    .dispatch_callbacks(member.name.clone(), sender),
            );
            runtime.spawn(place_callbacks(
                overflow.clone(),
                outbound_calls,
                sip_server.clone(),
                twilio_failover.clone(),
            ));
        }
        Ok(Self {
            link,
            overflow,
            runtime,
            sip_server,
            twilio_failover,
        })
    }

    /// Asks the carrier to move a call here. Twilio needs no request to leave a stream that has closed.
    pub fn adopt_call(&self, invitation: Invitation) {
        match (
            CarrierState::decode(&invitation.carrier_state),
            self.sip_server.clone(),
            self.twilio_failover.clone(),
        ) {
            (Some(CarrierState::TwilioStream { call_sid }), _, Some(failover))
                if invitation.is_duplicate_check =>
            {
                self.runtime.spawn(async move {
                    failover
                        .check_duplicate(&call_sid, invitation.credentials)
                        .await
                });
            }
            _ if invitation.is_duplicate_check => {}
            (Some(CarrierState::Sip(state)), Some(server), _) => {
                self.runtime.spawn(server.adopt_call(invitation, *state));
            }
            (Some(CarrierState::TwilioStream { call_sid }), _, Some(failover))
                if invitation.is_owner_silent =>
            {
                self.runtime
                    .spawn(async move { failover.redirect_call(&call_sid, invitation).await });
            }
            _ => {}
        }
    }

    pub fn shut_down(self) {
        std::thread::sleep(SHUTDOWN_DELAY);
        self.runtime.shutdown_timeout(SHUTDOWN_DELAY);
    }
}

/// Gives each claimed callback to its carrier, and records the outcome if that is known here.
async fn place_callbacks(
    overflow: Arc<Overflow>,
    mut calls: mpsc::Receiver<OutboundCall>,
    sip_server: Option<Arc<SipServer>>,
    twilio_failover: Option<Arc<twilio::Failover>>,
) {
    while let (Some(call), Some(callbacks)) = (calls.recv().await, overflow.callbacks.clone()) {
        let carriers = (call.carrier, sip_server.clone(), twilio_failover.clone());
        tokio::spawn(async move {
            let result = match carriers {
                (CallbackCarrier::Sip, Some(server), _) => {
                    server.place_callback(&callbacks.settings, &call).await
                }
                (CallbackCarrier::Twilio, _, Some(failover)) => failover
                    .place_callback(&callbacks.settings, &call)
                    .await
                    .map(|()| None),
                (carrier, ..) => Err(anyhow::anyhow!("this gateway does not serve {carrier:?}")),
            };
            let state = result.unwrap_or_else(|error| {
                tracing::warn!(attempt = %call.attempt, "cannot place a callback: {error:#}");
                Some(AttemptState::Failed)
            });
            if let Some(state) = state {
                callbacks.finish_attempt(call.attempt, state);
            }
        });
    }
}
