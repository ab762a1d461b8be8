//! The Tokio thread that serves HTTP and SIP.

use std::sync::Arc;
use std::time::Duration;

use kiln_client::Invitation;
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
}

impl Signalling {
    /// Binds the listeners and starts the thread.
    pub fn start(
        settings: &Settings,
        listeners: &Listeners,
        gateway_name: &str,
        link: MediaLink,
    ) -> anyhow::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("signalling")
            .enable_all()
            .build()?;
        let sip_server = runtime.block_on(async {
            if let Some(address) = listeners.twilio {
                twilio::start_server(address, settings, gateway_name, link.clone())?;
            }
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
        })
    }

    /// Adopts a SIP call. Twilio brings its calls back itself, by redirect.
    pub fn adopt_call(&self, invitation: Invitation) {
        if let Some(CarrierState::Sip(state)) = CarrierState::decode(&invitation.carrier_state)
            && let Some(server) = &self.sip_server
        {
            self.runtime
                .spawn(server.clone().adopt_call(invitation, *state));
        }
    }

    pub fn shut_down(self) {
        std::thread::sleep(SHUTDOWN_DELAY);
        self.runtime.shutdown_timeout(SHUTDOWN_DELAY);
    }
}
