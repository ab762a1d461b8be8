//! One call at Twilio: runs its TwiML verb by verb, and feeds its streams.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use kiln_net::read_clock;
use kiln_protocol::{Audio, CallId, Timestamp};
use mio::Token;

use super::api::{CallUpdate, OutboundCall};
use super::network::Network;
use super::stream::{MediaStream, StreamEvent};
use super::twiml::{SPOKEN_WORD_DURATION, StreamTarget, Verb};
use super::webhook::{WebhookRequest, WebhookResponse};
use crate::transport::{CallKey, Disconnection, TransportEventKind};

/// Twilio's limit for a call. A stream's token is its slot plus this many for each call key.
pub(super) const STREAM_SLOT_COUNT: usize = 4;
/// The slot of the two-way stream. The others hold one-way copies.
const PRIMARY_SLOT: usize = 0;
const VOICE_URL: &str = "/twilio/voice#rc=2&rp=ct,rt,5xx";
/// Limit on connecting to a gateway, and on a WebSocket's closing handshake.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// The audio lost in one developer's measurement of a live change of stream.
const STREAM_CHANGE_DELAY: Duration = Duration::from_millis(850);

struct Stream {
    media: MediaStream,
    gateway_index: usize,
    name: String,
    /// A partition held back input, which no readiness event will report again.
    has_unread_input: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Dialled,
    Diverted,
    Admitted,
}

enum State {
    /// `text` ends at `deadline`, and the next verb runs `timeout` later. A key meanwhile is posted to `action`.
    Saying {
        text: String,
        action: Option<String>,
        timeout: Duration,
    },
    /// The next verb runs at `deadline`.
    Waiting,
    Requesting(Box<WebhookRequest>),
    Streaming,
    /// The caller has hung up, and the gateway is yet to close the stream.
    Closing,
    Released,
}

pub(super) struct Call {
    key: CallKey,
    pub call_sid: String,
    caller_number: String,
    call_id: CallId,
    stage: Stage,
    /// Present in a callback.
    status_url: Option<String>,
    state: State,
    deadline: Timestamp,
    /// The gateway of the last webhook.
    gateway_index: usize,
    verbs: VecDeque<Verb>,
    streams: [Option<Box<Stream>>; STREAM_SLOT_COUNT],
}

impl Call {
    pub fn dial(
        key: CallKey,
        call_sid: String,
        caller_number: &str,
        zone: u32,
        network: &mut Network,
    ) -> Self {
        let mut call = Self::new(key, call_sid, caller_number.to_owned(), VOICE_URL);
        call.post_webhook(Some(zone), network);
        call
    }

    pub fn answer(
        key: CallKey,
        call_sid: String,
        request: OutboundCall,
        network: &mut Network,
    ) -> Self {
        let mut call = Self::new(key, call_sid, request.number, &request.url);
        (call.status_url, call.stage) = (Some(request.status_url), Stage::Diverted);
        call.post_webhook(None, network);
        call
    }

    fn new(key: CallKey, call_sid: String, caller_number: String, url: &str) -> Self {
        Self {
            key,
            call_sid,
            caller_number,
            status_url: None,
            call_id: CallId::default(),
            stage: Stage::Dialled,
            state: State::Requesting(Box::new(WebhookRequest::new(url, read_clock()))),
            deadline: Timestamp::MAX,
            gateway_index: 0,
            verbs: VecDeque::new(),
            streams: Default::default(),
        }
    }

    fn divert_call(&mut self, network: &mut Network) {
        if std::mem::replace(&mut self.stage, Stage::Diverted) != Stage::Diverted {
            network.callbacks.register_number(&self.caller_number);
            network.events.push(self.key, TransportEventKind::Diverted);
        }
    }

    pub fn is_released(&self) -> bool {
        matches!(self.state, State::Released)
    }

    fn post_webhook(&mut self, zone: Option<u32>, network: &mut Network) {
        let State::Requesting(request) = &mut self.state else {
            return;
        };
        let now = read_clock();
        request.attempt_id = rand::random();
        self.gateway_index = network.balancer.choose_gateway(now, zone);
        if network.can_receive(self.gateway_index) {
            self.deadline = Timestamp::MAX;
            let address = network.balancer.get_address(self.gateway_index);
            network.webhook.post_webhook(
                self.key,
                address,
                request,
                &self.call_sid,
                &self.caller_number,
                self.status_url.is_some(),
            );
        } else {
            network.balancer.report_failure(now, self.gateway_index);
            self.deadline = now + CONNECT_TIMEOUT;
        }
    }

    pub fn handle_response(&mut self, response: WebhookResponse, network: &mut Network) {
        if matches!(&self.state, State::Requesting(request) if request.attempt_id == response.attempt_id)
        {
            match response.verbs {
                Ok(verbs) => {
                    self.verbs = verbs;
                    self.run_verbs(network);
                }
                Err(error) => self.handle_request_failure(&error, network),
            }
        }
    }

    fn handle_request_failure(&mut self, error: &anyhow::Error, network: &mut Network) {
        let now = read_clock();
        // An HTTP status concerns one call; no response at all concerns the gateway.
        if error
            .downcast_ref::<reqwest::Error>()
            .is_some_and(|error| !error.is_status())
        {
            network.balancer.report_failure(now, self.gateway_index);
        }
        if let State::Requesting(request) = &mut self.state
            && request.take_retry(error, now)
        {
            self.post_webhook(None, network);
        } else {
            self.release_call(format!("{error:#}"), network);
        }
    }

    /// Runs verbs up to the first that takes time.
    fn run_verbs(&mut self, network: &mut Network) {
        let now = read_clock();
        loop {
            match self
                .verbs
                .pop_front()
                .unwrap_or_else(|| Verb::End("the TwiML ended".to_owned()))
            {
                // Twilio goes on without a stream that it cannot start.
                Verb::Start(target) => drop(self.start_copy(&target, network)),
                Verb::Stop(name) => {
                    if let Some(slot) = self.find_copy(&name) {
                        self.stop_stream(slot, network);
                    }
                }
                Verb::Connect(target) => {
                    let call_id = target
                        .parameters
                        .get("call_id")
                        .and_then(|text| text.parse().ok());
                    let Some(call_id) = call_id else {
                        return self
                            .release_call("the Stream has no valid call_id".to_owned(), network);
                    };
                    (self.call_id, self.state, self.deadline) =
                        (call_id, State::Streaming, now + CONNECT_TIMEOUT);
                    if let Err(error) = self.open_stream(PRIMARY_SLOT, &target, network) {
                        self.handle_stream_end(PRIMARY_SLOT, &error, network);
                    }
                    return;
                }
                Verb::Say {
                    text,
                    action,
                    timeout,
                } => {
                    if self.stage == Stage::Dialled {
                        self.divert_call(network);
                    }
                    self.deadline =
                        now + SPOKEN_WORD_DURATION * text.split_whitespace().count() as u32;
                    self.state = State::Saying {
                        text,
                        action,
                        timeout,
                    };
                    return;
                }
                Verb::Redirect(url) => {
                    if url.contains("/twilio/overflow/") {
                        self.divert_call(network);
                    }
                    self.state = State::Requesting(Box::new(WebhookRequest::new(&url, now)));
                    return self.post_webhook(None, network);
                }
                Verb::Wait(duration) => {
                    (self.state, self.deadline) = (State::Waiting, now + duration);
                    return;
                }
                Verb::End(cause) => {
                    if self.stage == Stage::Admitted {
                        network.events.push(
                            self.key,
                            TransportEventKind::AgentDisconnected(cause.clone()),
                        );
                    }
                    return self.release_call(cause, network);
                }
            }
        }
    }

    /// Applies a request of the REST API.
    pub fn apply_update(&mut self, update: CallUpdate, network: &mut Network) -> Result<()> {
        ensure!(!matches!(self.state, State::Closing), "the call has ended");
        match update {
            CallUpdate::StartStream(target) => self.start_copy(&target, network)?,
            CallUpdate::ReplaceTwiml(verbs) => {
                self.stop_stream(PRIMARY_SLOT, network);
                (self.verbs, self.state, self.deadline) =
                    (verbs, State::Waiting, read_clock() + STREAM_CHANGE_DELAY);
            }
        }
        Ok(())
    }

    fn find_copy(&self, name: &str) -> Option<usize> {
        (1..STREAM_SLOT_COUNT).find(|&slot| {
            self.streams[slot]
                .as_ref()
                .is_some_and(|stream| stream.name == name)
        })
    }

    fn start_copy(&mut self, target: &StreamTarget, network: &mut Network) -> Result<()> {
        ensure!(
            self.find_copy(&target.name).is_none(),
            "the stream's name is in use"
        );
        let slot = (1..STREAM_SLOT_COUNT).find(|&slot| self.streams[slot].is_none());
        self.open_stream(
            slot.context("the call has too many streams")?,
            target,
            network,
        )
    }

    fn open_stream(
        &mut self,
        slot: usize,
        target: &StreamTarget,
        network: &mut Network,
    ) -> Result<()> {
        let gateway_index = match target
            .url
            .split('/')
            .nth(2)
            .and_then(|host| host.parse().ok())
        {
            Some(address) => network
                .balancer
                .find_gateway(address)
                .context("no gateway has the stream's address")?,
            // The load balancer routes by the gateway's name, if the URL has one.
            None => (target.url.split(['/', '.', ':']))
                .find_map(|part| network.balancer.find_by_name(part))
                .unwrap_or(self.gateway_index),
        };
        let media = MediaStream::connect(
            network.balancer.get_stream_address(gateway_index),
            target,
            network.webhook.sign_request(&target.url, &[]),
            &self.call_sid,
            network.poller.registry(),
            Token(self.key.0 * STREAM_SLOT_COUNT + slot),
        )?;
        self.streams[slot] = Some(Box::new(Stream {
            media,
            gateway_index,
            name: target.name.clone(),
            has_unread_input: false,
        }));
        Ok(())
    }

    pub fn read_stream(&mut self, slot: usize, network: &mut Network) {
        let Some(stream) = &mut self.streams[slot] else {
            return;
        };
        let is_blocked = !network.can_receive(stream.gateway_index);
        let was_blocked = std::mem::replace(&mut stream.has_unread_input, is_blocked);
        if is_blocked {
            return;
        }
        let drained_at = if was_blocked {
            Timestamp::ZERO
        } else {
            network.poller.get_drain_time()
        };
        let address = network.balancer.get_address(stream.gateway_index);
        let result = stream
            .media
            .handle_readiness(drained_at, |event| match event {
                StreamEvent::Started if slot != PRIMARY_SLOT => network.events.push(
                    self.key,
                    TransportEventKind::RedundantGatewayAssigned(Some(address)),
                ),
                StreamEvent::Started => {
                    let kind =
                        if std::mem::replace(&mut self.stage, Stage::Admitted) == Stage::Admitted {
                            TransportEventKind::LegReplaced
                        } else {
                            TransportEventKind::Answered(self.call_id)
                        };
                    self.deadline = Timestamp::MAX;
                    network.events.push(self.key, kind);
                    network
                        .events
                        .push(self.key, TransportEventKind::GatewayAssigned(address));
                }
                StreamEvent::AgentFrame { .. } if slot != PRIMARY_SLOT => {}
                StreamEvent::AgentFrame {
                    time,
                    uncertainty,
                    audio,
                } => {
                    network.events.push_uncertainty(self.key, time, uncertainty);
                    network.events.push_agent_frame(self.key, time, audio);
                }
            });
        match result {
            Ok(()) if stream.media.is_started() => network.note_input(stream.gateway_index),
            Ok(()) => {}
            Err(error) => self.handle_stream_end(slot, &error, network),
        }
    }

    /// Returns whether any stream carried the frame.
    pub fn send_frame(
        &mut self,
        now: Timestamp,
        audio: Option<&Audio>,
        network: &mut Network,
    ) -> bool {
        let mut is_sent = false;
        for slot in 0..STREAM_SLOT_COUNT {
            let Some(stream) = self.streams[slot]
                .as_mut()
                .filter(|stream| stream.media.is_started())
            else {
                continue;
            };
            let can_send = network.can_send(stream.gateway_index);
            let mut result = stream.media.send_frame(audio.filter(|_| can_send));
            if network.take_ping(stream.gateway_index, now) && can_send {
                result = result.and_then(|()| stream.media.send_ping());
            }
            match result {
                Ok(()) => is_sent |= can_send,
                Err(error) => self.handle_stream_end(slot, &error, network),
            }
        }
        is_sent
    }

    pub fn press_key(&mut self, key: u8, network: &mut Network) {
        if let State::Saying {
            action: Some(url), ..
        } = &self.state
        {
            let mut request = WebhookRequest::new(url, read_clock());
            request.fields.push(("Digits", char::from(key).into()));
            self.state = State::Requesting(Box::new(request));
            return self.post_webhook(None, network);
        }
        if let Some(Err(error)) = self
            .get_writable_stream(PRIMARY_SLOT, network)
            .map(|stream| stream.send_key(key))
        {
            self.handle_stream_end(PRIMARY_SLOT, &error, network);
        }
    }

    pub fn disconnect(&mut self, disconnection: Disconnection, network: &mut Network) {
        let call_sid = self.call_sid.clone();
        let result = self
            .get_writable_stream(PRIMARY_SLOT, network)
            .map(|stream| match disconnection {
                Disconnection::HangUp => stream.send_stop(&call_sid),
                Disconnection::LineFailure => stream.shut_down(),
            });
        if let Some(Ok(())) = result {
            (self.state, self.deadline) = (State::Closing, read_clock() + CONNECT_TIMEOUT);
            (1..STREAM_SLOT_COUNT).for_each(|slot| self.stop_stream(slot, network));
        } else {
            self.release_call("the caller hung up without a stream".to_owned(), network);
        }
    }

    pub fn check_timeouts(&mut self, now: Timestamp, network: &mut Network) {
        for slot in 0..STREAM_SLOT_COUNT {
            if self.streams[slot]
                .as_ref()
                .is_some_and(|stream| stream.has_unread_input)
            {
                self.read_stream(slot, network);
            }
        }
        if now >= self.deadline {
            let error = anyhow!("the gateway timed out");
            match &mut self.state {
                State::Saying { text, timeout, .. } if !text.is_empty() => {
                    (network.events).push(self.key, TransportEventKind::Said(std::mem::take(text)));
                    self.deadline = now + *timeout;
                }
                State::Waiting | State::Saying { .. } => self.run_verbs(network),
                State::Requesting(_) => self.handle_request_failure(&error, network),
                State::Streaming | State::Closing => {
                    self.handle_stream_end(PRIMARY_SLOT, &error, network)
                }
                State::Released => {}
            }
        }
    }

    fn get_writable_stream(&mut self, slot: usize, network: &Network) -> Option<&mut MediaStream> {
        let stream = self.streams[slot].as_mut()?;
        (stream.media.is_started() && network.can_send(stream.gateway_index))
            .then_some(&mut stream.media)
    }

    fn handle_stream_end(&mut self, slot: usize, cause: &anyhow::Error, network: &mut Network) {
        self.remove_stream(slot, network);
        if slot != PRIMARY_SLOT {
            return;
        }
        // A caller cannot hang up before the answer, so nothing else would end repeated failures.
        if matches!(self.state, State::Closing) || self.stage != Stage::Admitted {
            self.release_call(format!("{cause:#}"), network);
        } else {
            (self.state, self.deadline) = (State::Waiting, read_clock() + STREAM_CHANGE_DELAY);
        }
    }

    fn stop_stream(&mut self, slot: usize, network: &mut Network) {
        let call_sid = self.call_sid.clone();
        // The stream ends whether or not the message can be sent.
        drop(
            self.get_writable_stream(slot, network)
                .map(|stream| stream.send_stop(&call_sid)),
        );
        self.remove_stream(slot, network);
    }

    fn remove_stream(&mut self, slot: usize, network: &mut Network) {
        let Some(stream) = self.streams[slot].take() else {
            return;
        };
        let copy = self.streams[1..]
            .iter()
            .flatten()
            .find(|copy| copy.media.is_started());
        let kind = if slot == PRIMARY_SLOT && copy.is_none() {
            TransportEventKind::FramesUnconfirmed(stream.media.count_unconfirmed_frames())
        } else {
            TransportEventKind::RedundantGatewayAssigned(
                copy.map(|copy| network.balancer.get_address(copy.gateway_index)),
            )
        };
        network.events.push(self.key, kind);
        network.discard_stream(stream.gateway_index, stream.media);
    }

    fn release_call(&mut self, cause: String, network: &mut Network) {
        (0..STREAM_SLOT_COUNT).for_each(|slot| self.stop_stream(slot, network));
        self.state = State::Released;
        if let Some(url) = &self.status_url {
            network.post_call_status(url, &self.caller_number, "completed");
        }
        network
            .events
            .push(self.key, TransportEventKind::Released(cause));
    }
}
