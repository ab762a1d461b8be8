//! Acts as Twilio: posts the voice webhook, streams media, and follows the redirect when a stream ends.

mod stream;
mod webhook;

use std::time::Duration;

use anyhow::{Result, anyhow};
use kiln_net::read_clock;
use kiln_protocol::{Audio, Timestamp, ZONE_COUNT};
use mio::{Token, Waker};

use self::stream::{MediaStream, StreamEvent};
use self::webhook::{Instruction, REQUEST_TIMEOUT, StreamTarget, WebhookClient};
use super::balancer::Balancer;
use super::carrier::{EventQueue, Poller, SCAN_INTERVAL};
use super::{
    CallKey, DenseMap, Disconnection, GatewayAddress, NetworkTransport, Transport, TransportEvent,
    TransportEventKind, TwilioCredentials,
};

const WAKER_TOKEN: Token = Token(usize::MAX);
/// A gateway that sends nothing for this long after a ping loses all its streams.
const PING_TIMEOUT: Duration = Duration::from_millis(700);
/// Limit on a WebSocket's opening or closing handshake.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// An answered call that has no stream for this long is lost.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(10);

struct Call {
    call_sid: String,
    caller_number: String,
    gateway_index: usize,
    /// The latest `Connect` instruction.
    target: Option<StreamTarget>,
    stream: Option<MediaStream>,
    /// When the handshake times out, or the next request is due.
    deadline: Option<Timestamp>,
    /// Requests since the last started stream, and the time of the first.
    attempts: Option<(u32, Timestamp)>,
    is_answered: bool,
    is_closing: bool,
}

#[derive(Clone, Copy, Default)]
struct Liveness {
    last_ping: Timestamp,
    /// Time of the first ping since the gateway's last input.
    unanswered_since: Option<Timestamp>,
}

pub(super) struct TwilioTransport {
    poller: Poller,
    webhook: WebhookClient,
    balancer: Balancer,
    /// By gateway index.
    liveness: Vec<Liveness>,
    calls: DenseMap<Call>,
    /// Abandoned streams and their gateways' indexes, kept open so that no close crosses a partition.
    partitioned_streams: Vec<(usize, MediaStream)>,
    events: EventQueue,
}

impl TwilioTransport {
    pub fn new(
        gateways: &[GatewayAddress],
        credentials: Option<&TwilioCredentials>,
    ) -> Result<Self> {
        let poller = Poller::new()?;
        Ok(Self {
            webhook: WebhookClient::new(credentials, Waker::new(poller.registry(), WAKER_TOKEN)?)?,
            poller,
            balancer: Balancer::new(gateways)?,
            liveness: vec![Liveness::default(); gateways.len()],
            calls: DenseMap::new(),
            partitioned_streams: Vec::new(),
            events: EventQueue::default(),
        })
    }

    /// Posts the voice webhook of a new call, or the redirect of an answered one.
    fn post_webhook(&mut self, key: CallKey, zone: Option<u32>) {
        let Some(call) = self.calls.get_mut(key.0) else {
            return;
        };
        let now = read_clock();
        call.attempts.get_or_insert((0, now)).0 += 1;
        call.deadline = None;
        call.gateway_index = self.balancer.choose_gateway(now, zone);
        if !self.balancer.get_link(call.gateway_index).can_receive() {
            self.balancer.report_failure(now, call.gateway_index);
            call.deadline = Some(now + REQUEST_TIMEOUT);
            return;
        }
        let path = call
            .target
            .as_ref()
            .filter(|_| call.is_answered)
            .map_or("/twilio/voice", |target| &target.redirect_path);
        self.webhook.post_webhook(
            key,
            self.balancer.get_address(call.gateway_index),
            path,
            &call.call_sid,
            &call.caller_number,
        );
    }

    fn handle_instruction(&mut self, key: CallKey, instruction: Result<Instruction>) -> Result<()> {
        let Some(call) = self.calls.get_mut(key.0) else {
            return Ok(());
        };
        let now = read_clock();
        let report_failure = |error: &anyhow::Error| {
            // An HTTP status concerns one call; no response at all concerns the gateway.
            if error
                .downcast_ref::<reqwest::Error>()
                .is_some_and(|error| !error.is_status())
            {
                self.balancer.report_failure(now, call.gateway_index);
            }
        };
        match instruction.inspect_err(report_failure)? {
            Instruction::Connect(target) => {
                let address = self.balancer.get_address(call.gateway_index);
                let signature = self.webhook.sign_request(&target.url, &[]);
                call.stream = Some(MediaStream::connect(
                    address,
                    &target,
                    signature,
                    &call.call_sid,
                    self.poller.registry(),
                    Token(key.0),
                )?);
                call.target = Some(target);
                call.deadline = Some(now + HANDSHAKE_TIMEOUT);
            }
            Instruction::End(verb) => {
                if call.is_answered {
                    self.events
                        .push(key, TransportEventKind::AgentDisconnected(verb.clone()));
                }
                self.release_call(key, verb);
            }
        }
        Ok(())
    }

    fn read_stream(&mut self, key: CallKey) -> Result<()> {
        let Some(call) = self.calls.get_mut(key.0) else {
            return Ok(());
        };
        let (Some(stream), Some(target)) = (&mut call.stream, &call.target) else {
            return Ok(());
        };
        if !self.balancer.get_link(call.gateway_index).can_receive() {
            return Ok(());
        }
        let was_started = stream.is_started();
        stream.handle_readiness(self.poller.get_drain_time(), |event| match event {
            StreamEvent::Started => {
                let kind = if std::mem::replace(&mut call.is_answered, true) {
                    TransportEventKind::LegReplaced
                } else {
                    TransportEventKind::Answered(target.call_id)
                };
                self.events.push(key, kind);
                let address = self.balancer.get_address(call.gateway_index);
                self.events
                    .push(key, TransportEventKind::GatewayAssigned(address))
            }
            StreamEvent::AgentFrame {
                time,
                uncertainty,
                audio,
            } => {
                self.events.push_uncertainty(key, time, uncertainty);
                self.events.push_agent_frame(key, time, audio)
            }
        })?;
        if stream.is_started() {
            self.liveness[call.gateway_index].unanswered_since = None;
            if !was_started && call.is_closing {
                stream.send_stop(&call.call_sid)?;
            } else if !was_started {
                (call.attempts, call.deadline) = (None, None);
            }
        }
        Ok(())
    }

    /// Handles the end of a stream or a failed request: tries again, or releases the call.
    fn handle_failure(&mut self, key: CallKey, cause: &anyhow::Error) {
        let Some(call) = self.calls.get_mut(key.0) else {
            return;
        };
        let now = read_clock();
        if let Some(stream) = call.stream.take() {
            let kind = TransportEventKind::FramesUnconfirmed(stream.count_unconfirmed_frames());
            self.events.push(key, kind);
            if !self.balancer.get_link(call.gateway_index).can_send() {
                self.partitioned_streams.push((call.gateway_index, stream));
            }
        }
        let (attempt_count, first_attempt) = call.attempts.unwrap_or((0, now));
        let is_exhausted = if call.is_answered {
            now - first_attempt > RECONNECT_TIMEOUT
        } else {
            attempt_count >= ZONE_COUNT
        };
        if call.is_closing || is_exhausted {
            self.release_call(key, format!("{cause:#}"));
        } else if attempt_count < ZONE_COUNT {
            self.post_webhook(key, None);
        } else {
            call.deadline = Some(now + RETRY_DELAY);
        }
    }

    fn check_timeouts(&mut self, now: Timestamp) {
        self.partitioned_streams
            .retain(|(index, _)| !self.balancer.get_link(*index).can_send());
        let mut is_silent = vec![false; self.liveness.len()];
        for (index, liveness) in self.liveness.iter_mut().enumerate() {
            // An old ping proves nothing if its stream closed and no later one was sent.
            if liveness
                .unanswered_since
                .take_if(|time| now - *time > PING_TIMEOUT)
                .is_some()
                && now - liveness.last_ping < PING_TIMEOUT / 2
            {
                self.balancer.report_failure(now, index);
                is_silent[index] = true;
            }
        }
        let expired: Vec<_> = self
            .calls
            .iter_mut()
            .filter(|(_, call)| {
                call.deadline.is_some_and(|deadline| deadline <= now)
                    || (is_silent[call.gateway_index] && call.stream.is_some())
            })
            .map(|(index, call)| (CallKey(index), call.stream.is_some()))
            .collect();
        for (key, has_stream) in expired {
            if has_stream {
                self.handle_failure(key, &anyhow!("the gateway timed out"));
            } else {
                self.post_webhook(key, None);
            }
        }
    }

    fn release_call(&mut self, key: CallKey, cause: String) {
        self.calls.remove(key.0);
        self.events.push(key, TransportEventKind::Released(cause));
    }
}

impl Transport for TwilioTransport {
    fn dial(&mut self, key: CallKey, caller_number: &str, zone: u32) {
        let call = Call {
            call_sid: format!("CA{:032x}", rand::random::<u128>()),
            caller_number: caller_number.to_owned(),
            gateway_index: 0,
            target: None,
            stream: None,
            deadline: None,
            attempts: None,
            is_answered: false,
            is_closing: false,
        };
        self.calls.insert(key.0, call);
        self.post_webhook(key, Some(zone));
    }

    fn prefetch_calls(&mut self, calls: &mut dyn Iterator<Item = CallKey>) {
        calls.for_each(|key| self.calls.prefetch(key.0));
    }

    fn send_frame(&mut self, now: Timestamp, key: CallKey, audio: Option<&Audio>) -> bool {
        let Some(call) = self.calls.get_mut(key.0) else {
            return false;
        };
        let Some(stream) = call.stream.as_mut().filter(|stream| stream.is_started()) else {
            return false;
        };
        let can_send = self.balancer.get_link(call.gateway_index).can_send();
        let mut result = stream.send_frame(audio.filter(|_| can_send));
        let liveness = &mut self.liveness[call.gateway_index];
        if now - liveness.last_ping >= SCAN_INTERVAL {
            liveness.last_ping = now;
            liveness.unanswered_since.get_or_insert(now);
            if can_send {
                result = result.and_then(|()| stream.send_ping());
            }
        }
        result
            .inspect_err(|error| self.handle_failure(key, error))
            .is_ok()
            && can_send
    }

    fn press_key(&mut self, call_key: CallKey, key: u8) {
        if let Some(call) = self.calls.get_mut(call_key.0)
            && let Some(stream) = call.stream.as_mut().filter(|stream| stream.is_started())
            && self.balancer.get_link(call.gateway_index).can_send()
            && let Err(error) = stream.send_key(key)
        {
            self.handle_failure(call_key, &error);
        }
    }

    fn disconnect(&mut self, key: CallKey, disconnection: Disconnection) {
        let Some(call) = self.calls.get_mut(key.0) else {
            return;
        };
        call.is_closing = true;
        // A call without a stream sends `stop` once the attempt in progress has opened one.
        let Some(stream) = call.stream.as_mut().filter(|stream| stream.is_started()) else {
            return;
        };
        call.deadline = Some(read_clock() + HANDSHAKE_TIMEOUT);
        let result = match disconnection {
            Disconnection::HangUp => stream.send_stop(&call.call_sid),
            Disconnection::LineFailure => stream.shut_down(),
        };
        if let Err(error) = result {
            self.handle_failure(key, &error);
        }
    }

    fn poll_event(&mut self) -> Option<TransportEvent> {
        self.events.pop()
    }
}

impl NetworkTransport for TwilioTransport {
    fn exchange_io(&mut self, _deadline: Timestamp) -> Result<()> {
        let ready_sockets = self.poller.poll_sockets()?;
        let now = read_clock();
        for (token, _) in &ready_sockets {
            self.calls.prefetch(token.0);
        }
        for &(token, is_closed) in ready_sockets
            .iter()
            .filter(|(token, _)| *token != WAKER_TOKEN)
        {
            let key = CallKey(token.0);
            // The first pass stops at a short read, before it would see the end of the stream.
            let pass_count = if is_closed { 2 } else { 1 };
            if let Err(error) = (0..pass_count).try_for_each(|_| self.read_stream(key)) {
                self.handle_failure(key, &error);
            }
        }
        while let Ok((key, instruction)) = self.webhook.responses.try_recv() {
            if let Err(error) = self.handle_instruction(key, instruction) {
                self.handle_failure(key, &error);
            }
        }
        if self.poller.take_scan(now) {
            self.check_timeouts(now);
        }
        Ok(())
    }
}
