//! Acts as a SIP trunk over UDP: INVITE, RTP and BYE, following a re-INVITE to another gateway.

mod callbacks;
mod media;
mod message;
mod network;
mod recording;

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use kiln_net::read_clock;
use kiln_protocol::{Audio, Timestamp, ZONE_COUNT};
use rustc_hash::FxHashMap;

use self::callbacks::Callbacks;
use self::media::{AgentPacket, MediaSockets};
use self::message::{DEFAULT_USER, Dialog, Message, build_sdp, build_tail};
use self::network::Network;
use self::recording::Recordings;
use super::balancer::Balancer;
use super::carrier::{EventQueue, Poller};
use super::delayed_socket::DelayedSocket;
use super::rtcp::Reception;
use super::timestamping::DatagramReader;
use super::{
    CallKey, CarrierPath, DenseMap, Disconnection, GatewayAddress, MoveLimit, NetworkTransport,
    Transport, TransportEvent, TransportEventKind,
};

/// Timer T1 of RFC 3261.
const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(500);
/// A request without a final response for this long has failed.
const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(4);
const RING_TIMEOUT: Duration = Duration::from_secs(10);
const CALL_ID_HEADER: &str = "X-Kiln-Call-Id";
const MAX_DATAGRAM_BYTES: usize = 8192;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Inviting {
        gateway_index: usize,
        attempt_count: u32,
    },
    Established,
    Closing(Disconnection),
}

struct Call {
    state: State,
    dialog: Dialog,
    is_admitted: bool,
    caller_number: String,
    contact: String,
    sdp: String,
    /// The highest `CSeq` of the gateways' requests.
    remote_sequence: u32,
    /// When the outstanding INVITE or BYE was first and last sent.
    first_send_time: Timestamp,
    last_send_time: Timestamp,
    request_timeout: Duration,
}

pub(super) struct SipTransport {
    poller: Poller,
    network: Network,
    signalling_reader: DatagramReader,
    dialled_user: String,
    move_limit: Option<Arc<MoveLimit>>,
    callbacks: Option<Callbacks>,
    recordings: Option<Recordings>,
    calls: DenseMap<Call>,
    /// By `Call-ID`.
    keys: FxHashMap<String, CallKey>,
    /// A local failure that the next `exchange_io` returns.
    error: Option<anyhow::Error>,
}

impl SipTransport {
    pub fn new(
        gateways: &[GatewayAddress],
        has_redundant_media: bool,
        path: &CarrierPath,
    ) -> Result<Self> {
        let balancer = Balancer::new(gateways)?;
        // Connecting a UDP socket sends nothing, and selects the interface that reaches the gateway.
        let gateway = balancer.get_address(0);
        let any_ip = if gateway.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let route = std::net::UdpSocket::bind(SocketAddr::new(any_ip, 0))?;
        route.connect(gateway)?;
        let local_ip = route.local_addr()?.ip();

        let poller = Poller::new()?;
        let signalling = DelayedSocket::bind(local_ip, 0, path)?;
        Ok(Self {
            poller,
            signalling_reader: DatagramReader::new(MAX_DATAGRAM_BYTES),
            recordings: has_redundant_media.then(|| Recordings::new(balancer.count_gateways())),
            network: Network {
                local_address: signalling.local_addr()?,
                signalling,
                media: MediaSockets::new(local_ip, path)?,
                balancer,
                events: EventQueue::default(),
            },
            dialled_user: DEFAULT_USER.to_owned(),
            move_limit: path.move_limit.clone(),
            callbacks: path.outbound_trunk.clone().map(Callbacks::new),
            calls: DenseMap::new(),
            keys: FxHashMap::default(),
            error: None,
        })
    }

    fn start_invite(
        &mut self,
        key: CallKey,
        caller_number: String,
        zone: Option<u32>,
        attempt_count: u32,
    ) -> Result<()> {
        let now = read_clock();
        let gateway_index = self.network.balancer.choose_gateway(now, zone);
        let peer = self.network.balancer.get_address(gateway_index);
        let contact = format!("<sip:{caller_number}@{}>", self.network.local_address);
        let dialog = Dialog::new(&contact, &self.dialled_user, peer);
        self.keys.insert(dialog.sip_call_id.clone(), key);
        let call = Call {
            state: State::Inviting {
                gateway_index,
                attempt_count,
            },
            dialog,
            is_admitted: false,
            caller_number,
            contact,
            sdp: build_sdp(
                self.network
                    .media
                    .bind_call(key)
                    .context("cannot bind an RTP socket")?,
            ),
            remote_sequence: 0,
            first_send_time: now,
            last_send_time: now,
            request_timeout: TRANSACTION_TIMEOUT,
        };
        self.calls.insert(key.0, call);
        self.send_request(key);
        Ok(())
    }

    /// Sends or retransmits the call's outstanding request.
    fn send_request(&mut self, key: CallKey) {
        let Some(call) = self.calls.get_mut(key.0) else {
            return;
        };
        call.last_send_time = read_clock();
        let build_head = |method| {
            call.dialog
                .build_request_head(method, method, self.network.local_address)
        };
        let text = match call.state {
            State::Inviting { .. } => {
                build_head("INVITE") + &build_tail(Some((&call.contact, &call.sdp)))
            }
            State::Closing(Disconnection::HangUp) => build_head("BYE") + &build_tail(None),
            State::Closing(Disconnection::LineFailure) => {
                build_head("BYE") + "Reason: Q.850;cause=38\r\n" + &build_tail(None)
            }
            State::Established => return,
        };
        self.network.send_datagram(&text, call.dialog.peer);
    }

    fn read_signalling(&mut self) -> Result<()> {
        let mut datagrams = Vec::new();
        (self.network.signalling)
            .read_datagrams(&mut self.signalling_reader, |bytes, source, _| {
                datagrams.push((bytes.to_vec(), source))
            });
        for (bytes, source) in datagrams {
            if !self.network.balancer.find_link(source).can_receive() {
                continue;
            }
            let result = Message::parse(&bytes).and_then(|message| match message.get_status() {
                Some(status) => self.handle_response(&message, status, source),
                None => self.handle_request(&message, source),
            });
            result.with_context(|| format!("invalid SIP message from {source}"))?;
        }
        Ok(())
    }

    fn handle_response(
        &mut self,
        response: &Message,
        status: u16,
        source: SocketAddr,
    ) -> Result<()> {
        let key = self.keys.get(response.get_header("Call-ID")?).copied();
        if let (Some(recordings), "OPTIONS") = (&mut self.recordings, response.get_sequence()?.1) {
            recordings.handle_probe_response(source, &self.network);
            return Ok(());
        }
        if status < 200 {
            if let Some(call) = key.and_then(|key| self.calls.get_mut(key.0))
                && status > 100
                && matches!(call.state, State::Inviting { .. })
            {
                call.request_timeout = RING_TIMEOUT;
            }
            return Ok(());
        }
        if response.get_sequence()?.1 == "BYE" {
            if let Some(key) = key {
                self.release_call(key, format!("SIP {status}"));
            }
            return Ok(());
        }
        let dialog = Dialog::from_response(response, source)?;
        let is_accepted = status < 300;
        self.network
            .send_plain_request(&dialog, "ACK", if is_accepted { "ACK" } else { "INVITE" });
        if let Some(recordings) = &mut self.recordings
            && let Some(key) = recordings.find_call(&dialog.sip_call_id)
        {
            if is_accepted {
                recordings.confirm_dialog(
                    key,
                    dialog,
                    response.get_media_address()?,
                    &mut self.network,
                );
            } else {
                recordings.remove_dialog(key, &mut self.network);
            }
            return Ok(());
        }
        let Some((key, call)) = key.and_then(|key| Some((key, self.calls.get_mut(key.0)?))) else {
            if is_accepted {
                // The INVITE had timed out.
                self.network.send_plain_request(&dialog, "BYE", "BYE");
            }
            return Ok(());
        };
        match call.state {
            State::Inviting { .. } if is_accepted => {
                (call.state, call.dialog) = (State::Established, dialog);
                self.network.media.set_peer(
                    key,
                    response.get_media_address()?,
                    self.network.balancer.find_link(source),
                );
                self.record_admission(key, response, source)
            }
            // The caller's own carrier would follow the redirect.
            State::Inviting { .. } if status < 400 => {
                self.release_call(key, format!("SIP {status}"));
                Ok(())
            }
            State::Inviting { .. } => self.handle_request_failure(key, format!("SIP {status}")),
            State::Established | State::Closing(_) => Ok(()),
        }
    }

    /// Announces whether the session of `message` is admitted, which it is if that names the call's id.
    fn record_admission(
        &mut self,
        key: CallKey,
        message: &Message,
        source: SocketAddr,
    ) -> Result<()> {
        let call = self
            .calls
            .get_mut(key.0)
            .context("the call does not exist")?;
        let call_id = message
            .get_header(CALL_ID_HEADER)
            .ok()
            .map(str::parse)
            .transpose()?;
        call.is_admitted = call_id.is_some();
        let Some(call_id) = call_id else {
            (self.callbacks.iter())
                .for_each(|callbacks| callbacks.register_number(&call.caller_number));
            if let Some(recordings) = &mut self.recordings {
                recordings.stop_recording(key, &mut self.network);
            }
            self.network.events.push(key, TransportEventKind::Diverted);
            return Ok(());
        };
        (self.network.events).push(key, TransportEventKind::Answered(call_id));
        (self.network.events).push(key, TransportEventKind::GatewayAssigned(source));
        if let Some(recordings) = &mut self.recordings {
            recordings.start_recording(
                key,
                call_id,
                (&call.contact, &call.sdp),
                source,
                &mut self.network,
            );
        }
        Ok(())
    }

    fn handle_request(&mut self, request: &Message, source: SocketAddr) -> Result<()> {
        let (sequence, method) = request.get_sequence()?;
        let key = self.keys.get(request.get_header("Call-ID")?).copied();
        if let Some(recordings) = &mut self.recordings
            && let Some(key) = recordings.find_call(request.get_header("Call-ID")?)
            && method != "ACK"
        {
            self.network
                .send_datagram(&request.build_response("200 OK", None), source);
            if method == "BYE" {
                recordings.remove_dialog(key, &mut self.network);
            }
            return Ok(());
        }
        let respond = |status_line: &str, answer: Option<(&str, &str)>| {
            self.network
                .send_datagram(&request.build_response(status_line, answer), source)
        };
        match (
            method,
            key.and_then(|key| Some((key, self.calls.get_mut(key.0)?))),
        ) {
            ("ACK", _) => {}
            (
                _,
                None
                | Some((
                    _,
                    Call {
                        state: State::Inviting { .. },
                        ..
                    },
                )),
            ) => respond("481 Call/Transaction Does Not Exist", None),
            (_, Some((_, call))) if sequence < call.remote_sequence => {
                respond("500 Server Internal Error", None)
            }
            ("INVITE", Some((_, call)))
                if sequence > call.remote_sequence
                    && (self.move_limit.as_ref()).is_some_and(|limit| {
                        !limit.admit_request(read_clock(), Some(&call.dialog.sip_call_id))
                    }) =>
            {
                respond("503 Service Unavailable\r\nRetry-After: 1", None)
            }
            ("INVITE", Some((key, call))) => {
                respond("200 OK", Some((&call.contact, &call.sdp)));
                let is_retransmission =
                    std::mem::replace(&mut call.remote_sequence, sequence) == sequence;
                call.dialog.target_uri = request.get_contact()?.to_owned();
                call.dialog.peer = source;
                if !is_retransmission {
                    if call.is_admitted
                        && let Some(silence) =
                            self.network.media.measure_peer_silence(key, read_clock())
                    {
                        (self.network.events).push(key, TransportEventKind::SilentLegLeft(silence));
                    }
                    self.network.media.set_peer(
                        key,
                        request.get_media_address()?,
                        self.network.balancer.find_link(source),
                    );
                    if request.get_header(CALL_ID_HEADER).is_ok() != call.is_admitted {
                        return self.record_admission(key, request, source);
                    }
                    self.network
                        .events
                        .push(key, TransportEventKind::LegReplaced);
                    self.network
                        .events
                        .push(key, TransportEventKind::GatewayAssigned(source));
                    if let Some(recordings) = &mut self.recordings {
                        recordings.set_primary(key, source, &self.network);
                    }
                }
            }
            ("BYE", Some((key, _))) => {
                respond("200 OK", None);
                let cause = format!("BYE {}", request.get_header("Reason").unwrap_or_default());
                self.network
                    .events
                    .push(key, TransportEventKind::AgentDisconnected(cause.clone()));
                self.release_call(key, cause);
            }
            ("OPTIONS" | "UPDATE", _) => respond("200 OK", None),
            _ => respond("501 Not Implemented", None),
        }
        Ok(())
    }

    /// Tries a failed INVITE on another gateway, or releases the call.
    fn handle_request_failure(&mut self, key: CallKey, cause: String) -> Result<()> {
        if let Some(call) = self.calls.get_mut(key.0)
            && let State::Inviting { attempt_count, .. } = call.state
            && attempt_count < ZONE_COUNT
        {
            self.keys.remove(&call.dialog.sip_call_id);
            let caller_number = std::mem::take(&mut call.caller_number);
            return self.start_invite(key, caller_number, None, attempt_count + 1);
        }
        self.release_call(key, cause);
        Ok(())
    }

    fn read_media(&mut self, socket_index: usize, packets: &mut Vec<AgentPacket>) -> Result<()> {
        self.network.media.receive_packets(socket_index, packets);
        for packet in packets.drain(..) {
            if self
                .network
                .media
                .find_call(socket_index, packet.source)
                .is_none()
            {
                // The message that announces this source may still be unread.
                self.read_signalling()?;
            }
            if let Some(call) = self.network.media.find_call(socket_index, packet.source)
                && let Some(lost_count) = self.network.media.accept_packet(call, &packet)
            {
                if lost_count > 0 {
                    self.network
                        .events
                        .push(call, TransportEventKind::AgentPacketsLost(lost_count));
                }
                if let Some(transit) = self.network.media.measure_transit(call, &packet) {
                    self.network.events.push_transit(call, packet.time, transit);
                }
                if let Some(audio) = packet.audio {
                    self.network
                        .events
                        .push_agent_frame(call, packet.time, audio);
                }
            }
        }
        Ok(())
    }

    fn check_timeouts(&mut self, now: Timestamp) -> Result<()> {
        let due: Vec<_> = self
            .calls
            .iter_mut()
            .filter(|(_, call)| {
                call.state != State::Established
                    && now - call.last_send_time >= RETRANSMISSION_INTERVAL
            })
            .map(|(index, call)| {
                (
                    CallKey(index),
                    call.state,
                    call.first_send_time + call.request_timeout,
                )
            })
            .collect();
        for (key, state, deadline) in due {
            if now < deadline {
                self.send_request(key);
                continue;
            }
            if let State::Inviting { gateway_index, .. } = state {
                self.network.balancer.report_failure(now, gateway_index);
            }
            self.handle_request_failure(key, "the gateway timed out".to_owned())?;
        }
        Ok(())
    }

    fn release_call(&mut self, key: CallKey, cause: String) {
        if let Some(call) = self.calls.remove(key.0) {
            self.keys.remove(&call.dialog.sip_call_id);
            if let Some(recordings) = &mut self.recordings {
                recordings.stop_recording(key, &mut self.network);
            }
            self.network.media.stop_stream(key);
            self.network
                .events
                .push(key, TransportEventKind::Released(cause));
        }
    }
}

impl Transport for SipTransport {
    fn dial(&mut self, key: CallKey, caller_number: &str, zone: u32) {
        if let Err(error) = self.start_invite(key, caller_number.to_owned(), Some(zone), 1) {
            self.error = Some(error);
        }
    }

    fn prefetch_calls(&mut self, calls: &mut dyn Iterator<Item = CallKey>) {
        calls.for_each(|key| self.network.media.prefetch_stream(key));
    }

    fn send_frame(&mut self, _now: Timestamp, key: CallKey, audio: Option<&Audio>) -> bool {
        self.network.media.send_frame(key, audio)
    }

    fn press_key(&mut self, call: CallKey, key: u8) {
        self.network.media.press_key(call, key);
    }

    fn send_report(&mut self, call: CallKey, reception: &Reception) {
        self.network.media.send_report(call, reception);
    }

    fn disconnect(&mut self, key: CallKey, disconnection: Disconnection) {
        if let Some(call) = self.calls.get_mut(key.0) {
            (call.state, call.first_send_time) = (State::Closing(disconnection), read_clock());
            call.request_timeout = TRANSACTION_TIMEOUT;
            self.send_request(key);
        }
    }

    fn poll_ringing_number(&mut self) -> Option<String> {
        self.callbacks.as_mut()?.ringing_numbers.pop_front()
    }

    fn answer_callback(&mut self, key: CallKey, number: &str) -> bool {
        self.accept_invite(key, number).unwrap_or_else(|error| {
            self.error = Some(error);
            false
        })
    }

    fn poll_event(&mut self) -> Option<TransportEvent> {
        self.network.events.pop()
    }
}

impl NetworkTransport for SipTransport {
    fn set_dialled_number(&mut self, number: &str) {
        self.dialled_user = number.to_owned();
    }

    fn count_sent_packets(&self) -> BTreeMap<IpAddr, u64> {
        self.network.media.count_sent_packets()
    }

    fn exchange_io(&mut self, _deadline: Timestamp) -> Result<()> {
        self.error.take().map_or(Ok(()), Err)?;
        self.poller.wait_for_tick();
        let now = read_clock();
        let mut packets = Vec::new();
        // Media first, so that a goodbye's last frames are heard before its BYE.
        for socket_index in 0..self.network.media.count_sockets() {
            self.read_media(socket_index, &mut packets)?;
        }
        self.read_signalling()?;
        if self.poller.take_scan(now) {
            self.check_timeouts(now)?;
            if let Some(callbacks) = &mut self.callbacks {
                callbacks
                    .read_requests(&self.network, |call_id| self.keys.contains_key(call_id))?;
            }
            if let Some(recordings) = &mut self.recordings {
                recordings.check_timeouts(now, &mut self.network);
            }
        }
        Ok(())
    }
}
