//! Acts as Twilio behind a load balancer: webhooks, TwiML, media streams and the REST API.

mod api;
mod call;
mod callbacks;
mod network;
mod stream;
mod twiml;
mod webhook;

use std::sync::mpsc;

use anyhow::Result;
use kiln_net::read_clock;
use kiln_protocol::{Audio, Timestamp};

pub use self::api::TwilioApi;
use self::api::{ApiRequest, create_call_sid};
use self::call::{Call, STREAM_SLOT_COUNT};
use self::network::Network;
pub use self::webhook::TwilioAccount;
use super::{
    CallKey, DenseMap, Disconnection, GatewayAddress, NetworkTransport, Transport, TransportEvent,
};

pub(super) struct TwilioTransport {
    network: Network,
    calls: DenseMap<Call>,
    transport_index: usize,
    api_requests: mpsc::Receiver<ApiRequest>,
}

impl TwilioTransport {
    pub fn new(gateways: &[GatewayAddress], account: &TwilioAccount) -> Result<Self> {
        let (transport_index, api_requests) = match &account.api {
            Some(api) => api.register_transport(),
            None => (0, mpsc::channel().1),
        };
        Ok(Self {
            network: Network::new(gateways, account)?,
            calls: DenseMap::new(),
            transport_index,
            api_requests,
        })
    }

    /// Applies `update` to the call if it exists, and removes the call if that released it.
    fn update_call<T>(
        &mut self,
        key: CallKey,
        update: impl FnOnce(&mut Call, &mut Network) -> T,
    ) -> Option<T> {
        let call = self.calls.get_mut(key.0)?;
        let output = update(call, &mut self.network);
        if call.is_released() {
            self.calls.remove(key.0);
        }
        Some(output)
    }
}

impl Transport for TwilioTransport {
    fn has_keyless_copy(&self) -> bool {
        true
    }

    fn dial(&mut self, key: CallKey, caller_number: &str, zone: u32) {
        let call_sid = create_call_sid(self.transport_index, key);
        self.calls.insert(
            key.0,
            Call::dial(key, call_sid, caller_number, zone, &mut self.network),
        );
    }

    fn prefetch_calls(&mut self, calls: &mut dyn Iterator<Item = CallKey>) {
        calls.for_each(|key| self.calls.prefetch(key.0));
    }

    fn send_frame(&mut self, now: Timestamp, key: CallKey, audio: Option<&Audio>) -> bool {
        self.update_call(key, |call, network| call.send_frame(now, audio, network)) == Some(true)
    }

    fn press_key(&mut self, call_key: CallKey, key: u8) {
        self.update_call(call_key, |call, network| call.press_key(key, network));
    }

    fn disconnect(&mut self, key: CallKey, disconnection: Disconnection) {
        self.update_call(key, |call, network| call.disconnect(disconnection, network));
    }

    fn poll_ringing_number(&mut self) -> Option<String> {
        self.network.callbacks.ringing_numbers.pop_front()
    }

    fn answer_callback(&mut self, key: CallKey, number: &str) -> bool {
        let Some(request) = self.network.callbacks.ringing_calls.remove(number) else {
            return false;
        };
        let call_sid = create_call_sid(self.transport_index, key);
        (self.calls).insert(
            key.0,
            Call::answer(key, call_sid, request, &mut self.network),
        );
        true
    }

    fn poll_event(&mut self) -> Option<TransportEvent> {
        self.network.events.pop()
    }
}

impl NetworkTransport for TwilioTransport {
    fn set_dialled_number(&mut self, number: &str) {
        self.network.webhook.dialled_number = number.to_owned();
    }

    fn exchange_io(&mut self, _deadline: Timestamp) -> Result<()> {
        let ready_sockets = self.network.poller.poll_sockets()?;
        for (token, _) in &ready_sockets {
            self.calls.prefetch(token.0 / STREAM_SLOT_COUNT);
        }
        for (token, is_closed) in ready_sockets {
            // The first pass stops at a short read, before it would see the end of the stream.
            for _ in 0..=usize::from(is_closed) {
                self.update_call(CallKey(token.0 / STREAM_SLOT_COUNT), |call, network| {
                    call.read_stream(token.0 % STREAM_SLOT_COUNT, network)
                });
            }
        }
        while let Ok(response) = self.network.webhook.responses.try_recv() {
            self.update_call(response.call, |call, network| {
                call.handle_response(response, network)
            });
        }
        while let Ok(request) = self.api_requests.try_recv() {
            self.update_call(request.call, |call, network| {
                if call.call_sid == request.call_sid
                    && call.apply_update(request.update, network).is_ok()
                {
                    let _ = request.acceptance.send(());
                }
            });
        }
        let now = read_clock();
        if self.network.poller.take_scan(now) {
            self.network.check_gateways(now);
            for call in self.network.callbacks.poll_unanswered_calls(now) {
                (self.network).post_call_status(&call.status_url, &call.number, "no-answer");
            }
            let keys: Vec<_> = self
                .calls
                .iter_mut()
                .map(|(index, _)| CallKey(index))
                .collect();
            for key in keys {
                self.update_call(key, |call, network| call.check_timeouts(now, network));
            }
        }
        Ok(())
    }
}
