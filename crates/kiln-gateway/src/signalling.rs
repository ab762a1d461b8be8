//! The Tokio thread that serves HTTP and SIP.

use std::sync::Arc;
use std::time::Duration;

use kiln_client::Invitation;
use kiln_protocol::node::Member;
use tokio::runtime::{Builder, Runtime};

use crate::leg::{CarrierState, MediaLink};
use crate::sip::SipServer;
use crate::{Listeners, Settings, twilio};

/// The time allowed for each of a connect, a TLS handshake, a request and a stream's `start`.
pub(crate) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// The limit on a caller's number, in bytes.
pub(crate) const MAX_CALLER_NUMBER_LENGTH: usize = 128;
/// The time that tasks get at exit to send their last responses and BYE requests.
const SHUTDOWN_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct Signalling {
    pub link: MediaLink,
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
    ) -> anyhow::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("signalling")
            .enable_all()
            .build()?;
        let start_twilio = |address| twilio::start_server(address, settings, member, link.clone());
        let twilio_failover =
            runtime.block_on(async { listeners.twilio.map(start_twilio).transpose() })?;
        let sip_server = runtime.block_on(async {
            match listeners.sip {
                Some(address) => SipServer::start(address, listeners, settings, link.clone())
                    .await
                    .map(Some),
                None => Ok(None),
            }
        })?;
        Ok(Self {
            link,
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
