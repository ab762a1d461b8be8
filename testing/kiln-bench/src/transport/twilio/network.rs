//! The sockets, gateways and event queue that all Twilio calls of a thread share.

use std::time::Duration;

use anyhow::Result;
use kiln_protocol::Timestamp;

use super::callbacks::Callbacks;
use super::stream::MediaStream;
use super::webhook::{TwilioAccount, WebhookClient};
use crate::transport::GatewayAddress;
use crate::transport::balancer::Balancer;
use crate::transport::carrier::{EventQueue, Poller, SCAN_INTERVAL};

/// The load balancer avoids a gateway that sends nothing for this long after a ping. Its open
/// streams stay, because Twilio documents no timeout for them.
const PING_TIMEOUT: Duration = Duration::from_millis(700);

#[derive(Clone, Copy, Default)]
struct Liveness {
    last_ping: Timestamp,
    /// Time of the first ping since the gateway's last input.
    unanswered_since: Option<Timestamp>,
}

pub(super) struct Network {
    pub poller: Poller,
    pub webhook: WebhookClient,
    pub callbacks: Callbacks,
    pub balancer: Balancer,
    pub events: EventQueue,
    /// By gateway index.
    liveness: Vec<Liveness>,
    /// Ended streams and their gateways' indexes, kept open so that no close crosses a partition.
    partitioned_streams: Vec<(usize, MediaStream)>,
}

impl Network {
    /// Tells the platform how a callback to `number` has ended. The response is ignored.
    pub fn post_call_status(&mut self, url: &str, number: &str, status: &str) {
        let now = kiln_net::read_clock();
        let mut request = super::webhook::WebhookRequest::new(url, now);
        request.fields.push(("CallStatus", status.to_owned()));
        let gateway_index = self.balancer.choose_gateway(now, None);
        let address = self.balancer.get_address(gateway_index);
        (self.webhook).post_webhook(
            crate::transport::CallKey(usize::MAX),
            address,
            &request,
            "CA0",
            number,
            true,
        );
    }

    pub fn new(gateways: &[GatewayAddress], account: &TwilioAccount) -> Result<Self> {
        Ok(Self {
            poller: Poller::new()?,
            callbacks: Callbacks::new(account.api.clone()),
            webhook: WebhookClient::new(account)?,
            balancer: Balancer::new(gateways)?,
            events: EventQueue::default(),
            liveness: Vec::new(),
            partitioned_streams: Vec::new(),
        })
    }

    pub fn can_send(&self, gateway_index: usize) -> bool {
        self.balancer.get_link(gateway_index).can_send()
    }

    pub fn can_receive(&self, gateway_index: usize) -> bool {
        self.balancer.get_link(gateway_index).can_receive()
    }

    fn get_liveness(&mut self, gateway_index: usize) -> &mut Liveness {
        (self.liveness).resize(self.balancer.count_gateways(), Liveness::default());
        &mut self.liveness[gateway_index]
    }

    /// Returns whether the gateway is due a ping, which the caller must then send.
    pub fn take_ping(&mut self, gateway_index: usize, now: Timestamp) -> bool {
        let liveness = self.get_liveness(gateway_index);
        let is_due = now - liveness.last_ping >= SCAN_INTERVAL;
        if is_due {
            liveness.last_ping = now;
            liveness.unanswered_since.get_or_insert(now);
        }
        is_due
    }

    pub fn note_input(&mut self, gateway_index: usize) {
        self.get_liveness(gateway_index).unanswered_since = None;
    }

    pub fn discard_stream(&mut self, gateway_index: usize, stream: MediaStream) {
        if !self.can_send(gateway_index) {
            self.partitioned_streams.push((gateway_index, stream));
        }
    }

    pub fn check_gateways(&mut self, now: Timestamp) {
        self.partitioned_streams
            .retain(|(index, _)| !self.balancer.get_link(*index).can_send());
        for (index, liveness) in self.liveness.iter_mut().enumerate() {
            // An old ping proves nothing if its stream closed and no later one was sent.
            if liveness
                .unanswered_since
                .take_if(|time| now - *time > PING_TIMEOUT)
                .is_some()
                && now - liveness.last_ping < PING_TIMEOUT / 2
            {
                self.balancer.report_failure(now, index);
            }
        }
    }
}
