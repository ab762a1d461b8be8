//! A SIP or Twilio carrier, as a transport for the benchmark's callers.

mod media;
pub(crate) mod network;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kiln_bench::transport::rtcp::{PacketHeader, Reception, Reporter, SenderState};
use kiln_bench::transport::transit::TransitMeter;
use kiln_bench::transport::{
    CallKey, Disconnection, Transport, TransportEvent, TransportEventKind,
};
use kiln_client::CallCredentials;
use kiln_gateway::core::{LegId, LegOutcome};
use kiln_protocol::frame::SILENCE;
use kiln_protocol::{Audio, FRAME_BYTES, Timestamp, ZONE_COUNT};
use rand::Rng;

use self::network::{LATENCY, Leg, Reply, Request, get_gateway_address};
use crate::environment::Environment;
use crate::{Action, NodeKind, Protocol, Trigger};

/// The wait for a gateway's answer, after which the carrier tries the next gateway.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The carrier gives up a call after this many attempts to reach a gateway.
const MAX_ATTEMPT_COUNT: u32 = 12;
/// The time from the end of a stream to the webhook of its redirect.
const REDIRECT_DELAY: Duration = Duration::from_millis(500);
const COPY_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// See [`Action::StallCarrier`].
const STALL_PERIOD_US: u64 = 2_000_000;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// A request to `leg` is unanswered.
    Connecting {
        timeout_at: Timestamp,
        attempt_count: u32,
    },
    /// Audio goes to `leg`, whose stream started at this frame.
    Connected { first_frame_index: u32 },
}

struct Call {
    key: CallKey,
    caller_number: String,
    credentials: Option<CallCredentials>,
    leg: Leg,
    phase: Phase,
    /// The redundant leg and the frame at which it started.
    copy: Option<(Leg, u32)>,
    is_copy_accepted: bool,
    next_copy_at: Timestamp,
    frame_count: u32,
    reported_gateways: Vec<u32>,
    /// The highest CSeq received.
    sequence: u32,
    reporter: Option<Reporter>,
    transit_meters: BTreeMap<LegId, TransitMeter>,
}

#[derive(Default)]
pub(crate) struct Calls {
    calls: BTreeMap<u64, Call>,
    call_count: u64,
    events: VecDeque<TransportEvent>,
}

/// The carrier during one step.
pub(crate) struct Carrier<'a, 'scenario> {
    pub now: Timestamp,
    pub state: &'a mut Calls,
    pub environment: &'a mut Environment<'scenario>,
}

impl Carrier<'_, '_> {
    /// Handles the gateways' messages and the timeouts.
    pub fn advance(&mut self) {
        let true_time = self.environment.true_time;
        while let Some((arrived_at, leg, reply)) =
            self.environment.carrier_network.pop_reply(true_time)
        {
            if let Reply::Bye { .. } = reply {
                self.send_request(leg, Request::ByeResponse);
            }
            if self.state.calls.contains_key(&leg.call) {
                self.handle_reply(self.now - (true_time - arrived_at), leg, reply);
            } else if let Reply::Reinvite { .. } = reply {
                self.send_request(leg, Request::Response(481));
            }
        }
        for number in Vec::from_iter(self.state.calls.keys().copied()) {
            self.restore_copy(number);
            let Call { leg, phase, .. } = self.state.calls[&number];
            match phase {
                Phase::Connecting { timeout_at, .. }
                    if self.now >= timeout_at || self.is_reset(leg) =>
                {
                    self.try_next_gateway(number)
                }
                Phase::Connected { .. } if self.is_twilio() && self.is_reset(leg) => {
                    self.try_next_gateway(number)
                }
                _ => {}
            }
        }
        for number in Vec::from_iter(self.state.calls.keys().copied()) {
            self.report_receivers(number);
        }
    }

    /// Returns the legs that the call's next frame reaches, each with the frame at which it started.
    fn list_receivers(&self, number: u64) -> [Option<(Leg, u32)>; 2] {
        let call = &self.state.calls[&number];
        let primary = match call.phase {
            Phase::Connected { first_frame_index } => Some((call.leg, first_frame_index)),
            Phase::Connecting { .. } => None,
        };
        [primary, call.copy.filter(|_| call.is_copy_accepted)].map(|receiver| {
            receiver.filter(|(leg, _)| !self.is_lost(*leg) && !self.is_cut_off(*leg))
        })
    }

    /// Tells the history checker which gateways get the call's next frames.
    fn report_receivers(&mut self, number: u64) {
        let gateways: Vec<u32> = (self.list_receivers(number).iter().flatten())
            .map(|(leg, _)| leg.gateway)
            .collect();
        let call = self.get_call(number);
        if !gateways.is_empty()
            && std::mem::replace(&mut call.reported_gateways, gateways.clone()) != gateways
        {
            let (key, copy) = (call.key, gateways.get(1).copied().map(get_gateway_address));
            self.push_event(
                key,
                TransportEventKind::GatewayAssigned(get_gateway_address(gateways[0])),
            );
            self.push_event(key, TransportEventKind::RedundantGatewayAssigned(copy));
        }
    }

    fn handle_reply(&mut self, arrived_at: Timestamp, leg: Leg, reply: Reply) {
        if self.is_cut_off(leg) && matches!(reply, Reply::Media(_)) {
            self.push_event(
                self.state.calls[&leg.call].key,
                TransportEventKind::AgentPacketsLost(1),
            );
            return;
        }
        let is_twilio = self.is_twilio();
        let call = self.get_call(leg.call);
        let (key, is_connected) = (call.key, matches!(call.phase, Phase::Connected { .. }));
        match reply {
            Reply::Media(message) if is_twilio && media::is_mark_message(&message) => {
                self.send_request(leg, Request::Media(message))
            }
            // Like many carriers, this one plays RTP from any of the call's gateways.
            Reply::Media(bytes) if !is_twilio || leg == call.leg => {
                if let (Some(reporter), Some(header)) =
                    (&mut call.reporter, PacketHeader::parse(&bytes))
                {
                    reporter.push_packet(arrived_at, header);
                }
                let parse = if is_twilio {
                    media::parse_media_message
                } else {
                    media::parse_rtp_packet
                };
                let audio = parse(&bytes);
                let transit = (PacketHeader::parse(&bytes).filter(|_| !is_twilio))
                    .and_then(|header| header.get_rtp_time())
                    .and_then(|rtp_time| {
                        let has_audio = audio.is_some_and(|audio| audio != SILENCE);
                        (call.transit_meters.entry(leg.id).or_default())
                            .handle_packet(arrived_at, rtp_time, has_audio)
                    });
                self.state
                    .events
                    .extend(transit.map(|transit| TransportEvent {
                        call: key,
                        time: arrived_at,
                        kind: TransportEventKind::PacketTransit(transit),
                    }));
                self.state.events.extend(audio.map(|audio| TransportEvent {
                    call: key,
                    time: arrived_at,
                    kind: TransportEventKind::AgentFrame {
                        audio,
                        position: None,
                    },
                }));
            }
            Reply::Reinvite { sequence } => {
                let is_in_order = sequence > call.sequence;
                call.sequence = call.sequence.max(sequence);
                let is_accepted = is_in_order
                    && is_connected
                    && !self
                        .environment
                        .rng
                        .random_bool(self.environment.scenario.reinvite_rejection_probability);
                self.send_request(leg, Request::Response(if is_accepted { 200 } else { 500 }));
                if is_accepted {
                    self.environment.fire_trigger(Trigger::ReinviteAccepted);
                    self.connect_leg(leg, TransportEventKind::LegReplaced);
                }
            }
            Reply::Bye { sequence } if sequence > call.sequence && is_connected => {
                self.end_call(leg.call, true)
            }
            Reply::Redirect if is_connected => {
                let old_leg = call.leg;
                self.send_request(old_leg, Request::Media(media::STOP_MESSAGE.into()));
                self.try_next_gateway(leg.call);
            }
            Reply::Refused(_) | Reply::Close if call.copy.is_some_and(|(copy, _)| copy == leg) => {
                call.copy = None;
            }
            Reply::Started(_) if call.copy.is_some_and(|(copy, _)| copy == leg) => {
                (call.copy, call.is_copy_accepted) = (Some((leg, call.frame_count)), true);
            }
            _ if leg != call.leg => {}
            Reply::Started(credentials) => {
                let event = match call.credentials.replace(credentials.clone()) {
                    None => TransportEventKind::Answered(credentials.call_id),
                    Some(_) => TransportEventKind::LegReplaced,
                };
                self.send_request(leg, Request::Connect);
                self.connect_leg(leg, event);
            }
            Reply::Refused(LegOutcome::GatewayFull) | Reply::Close => {
                self.try_next_gateway(leg.call)
            }
            Reply::Refused(_) => self.end_call(leg.call, true),
            Reply::Media(_) | Reply::Bye { .. } | Reply::Redirect => {}
        }
    }

    fn connect_leg(&mut self, leg: Leg, event: TransportEventKind) {
        let call = self.get_call(leg.call);
        (call.leg, call.phase) = (
            leg,
            Phase::Connected {
                first_frame_index: call.frame_count,
            },
        );
        let key = call.key;
        if call.copy.is_some() {
            // A copy on the new gateway is replaced, but not at once.
            self.get_call(leg.call).next_copy_at = self.now + 2 * COPY_RETRY_INTERVAL;
        }
        self.push_event(key, event);
    }

    /// Gives up the call's leg and asks the next gateway, as a load balancer would.
    fn try_next_gateway(&mut self, number: u64) {
        let Call { leg, phase, .. } = self.state.calls[&number];
        self.send_request(leg, Request::Close);
        match phase {
            Phase::Connecting {
                attempt_count: MAX_ATTEMPT_COUNT..,
                ..
            } => self.end_call(number, false),
            Phase::Connecting { attempt_count, .. } => {
                self.request_leg(number, leg.gateway + 1, attempt_count + 1)
            }
            Phase::Connected { .. } => self.request_leg(number, leg.gateway + 1, 1),
        }
    }

    fn request_leg(&mut self, mut number: u64, gateway: u32, attempt_count: u32) {
        let mut call = self.state.calls.remove(&number).expect("the call exists");
        let request = match &call.credentials {
            Some(credentials) => Request::Redirect(credentials.clone(), attempt_count),
            None => {
                // Each attempt is a dialog of its own.
                self.state.call_count += 1;
                (number, call.sequence) = (self.state.call_count, 0);
                Request::Call(call.caller_number.clone())
            }
        };
        call.leg = self
            .environment
            .carrier_network
            .create_leg(number, gateway % ZONE_COUNT);
        let delay = REDIRECT_DELAY * u32::from(call.credentials.is_some() && attempt_count == 1);
        call.phase = Phase::Connecting {
            timeout_at: self.now + delay + ANSWER_TIMEOUT,
            attempt_count,
        };
        let arrives_at = self.environment.true_time + delay + LATENCY;
        if !self.is_cut_off(call.leg) {
            self.environment
                .carrier_network
                .send_request(arrives_at, call.leg, request);
        }
        self.state.calls.insert(number, call);
    }

    /// Keeps a copy of an answered call's audio going to a gateway other than that of its leg.
    fn restore_copy(&mut self, number: u64) {
        let call = &self.state.calls[&number];
        let (Some(credentials), Phase::Connected { .. }) = (&call.credentials, call.phase) else {
            return;
        };
        let is_usable =
            |(copy, _): (Leg, u32)| copy.gateway != call.leg.gateway && !self.is_reset(copy);
        if !self.environment.scenario.has_redundant_media
            || call.copy.is_some_and(is_usable)
            || self.now < call.next_copy_at
        {
            return;
        }
        let credentials = CallCredentials {
            call_id: credentials.call_id,
            resume_token: Default::default(),
        };
        let gateway =
            (call.leg.gateway + self.environment.rng.random_range(1..ZONE_COUNT)) % ZONE_COUNT;
        let (leg, next_copy_at) = (
            self.environment.carrier_network.create_leg(number, gateway),
            self.now + COPY_RETRY_INTERVAL,
        );
        self.send_request(leg, Request::Copy(credentials));
        let call = self.get_call(number);
        (call.next_copy_at, call.is_copy_accepted) = (next_copy_at, false);
        if let Some((old_leg, _)) = call.copy.replace((leg, call.frame_count)) {
            self.send_request(old_leg, Request::Close);
        }
    }

    fn end_call(&mut self, number: u64, is_ended_by_agent: bool) {
        let call = self.state.calls.remove(&number).expect("the call exists");
        if let Some((leg, _)) = call.copy {
            self.send_request(leg, Request::Close);
        }
        if is_ended_by_agent && call.credentials.is_some() {
            self.push_event(
                call.key,
                TransportEventKind::AgentDisconnected("hang-up".to_owned()),
            );
        }
        self.push_event(call.key, TransportEventKind::Released("ended".to_owned()));
    }

    /// Returns whether the process that had `leg` is gone.
    fn is_lost(&self, leg: Leg) -> bool {
        self.environment.carrier_network.is_lost(leg)
            || self
                .environment
                .faults
                .is_down(NodeKind::Gateway(leg.gateway))
    }

    /// Returns whether its host has reported that.
    fn is_reset(&self, leg: Leg) -> bool {
        self.is_lost(leg)
            && !self
                .environment
                .faults
                .has_fault(NodeKind::Gateway(leg.gateway), Action::PowerLoss)
    }

    fn is_cut_off(&self, leg: Leg) -> bool {
        !self.is_twilio()
            && self
                .environment
                .faults
                .has_fault(NodeKind::Gateway(leg.gateway), Action::PartitionCarrier)
    }

    fn is_twilio(&self) -> bool {
        self.environment.scenario.protocol == Protocol::Twilio
    }

    fn get_call(&mut self, number: u64) -> &mut Call {
        self.state.calls.get_mut(&number).expect("the call exists")
    }

    fn find_number(&self, key: CallKey) -> Option<u64> {
        (self.state.calls.iter()).find_map(|(number, call)| (call.key == key).then_some(*number))
    }

    fn send_request(&mut self, leg: Leg, request: Request) {
        let arrives_at = self.environment.true_time + LATENCY;
        self.environment
            .carrier_network
            .send_request(arrives_at, leg, request);
    }

    fn push_event(&mut self, call: CallKey, kind: TransportEventKind) {
        self.state.events.push_back(TransportEvent {
            call,
            time: self.now,
            kind,
        });
    }
}

impl Transport for Carrier<'_, '_> {
    /// Over SIP, this carrier sends keys as `INFO` requests, which only the call's dialog gets.
    fn has_keyless_copy(&self) -> bool {
        true
    }

    fn read_clock(&self) -> Timestamp {
        self.now
    }

    fn poll_event(&mut self) -> Option<TransportEvent> {
        self.state.events.pop_front()
    }

    fn dial(&mut self, key: CallKey, caller_number: &str, zone: u32) {
        let call = Call {
            key,
            caller_number: caller_number.to_owned(),
            credentials: None,
            leg: self.environment.carrier_network.create_leg(0, 0),
            phase: Phase::Connected {
                first_frame_index: 0,
            },
            copy: None,
            is_copy_accepted: false,
            next_copy_at: Timestamp::ZERO,
            frame_count: 0,
            reported_gateways: Vec::new(),
            sequence: 0,
            reporter: None,
            transit_meters: BTreeMap::new(),
        };
        self.state.calls.insert(0, call);
        self.request_leg(0, zone, 1);
    }

    fn send_frame(&mut self, _now: Timestamp, key: CallKey, audio: Option<&Audio>) -> bool {
        let Some(number) = self.find_number(key) else {
            return false;
        };
        let call = self.get_call(number);
        let frame_index = call.frame_count;
        call.frame_count += 1;
        let receivers = self.list_receivers(number);
        for ((leg, first_frame_index), audio) in
            receivers.into_iter().filter_map(|leg| leg.zip(audio))
        {
            let bytes = match self.is_twilio() {
                true => media::build_media_message(frame_index - first_frame_index, audio),
                false => media::build_rtp_packet(number as u32, frame_index, audio),
            };
            let mut arrives_at = self.environment.true_time + LATENCY;
            if (self.environment.faults)
                .has_fault(NodeKind::Gateway(leg.gateway), Action::StallCarrier)
            {
                let time_us = arrives_at.as_micros().next_multiple_of(STALL_PERIOD_US);
                arrives_at = Timestamp::from_micros(time_us);
            }
            (self.environment.carrier_network).send_audio(arrives_at, leg, bytes, audio);
        }
        receivers.iter().any(Option::is_some)
    }

    fn press_key(&mut self, key: CallKey, digit: u8) {
        // A stream carries no key that was pressed before its start.
        if let Some(number) = self.find_number(key)
            && matches!(self.state.calls[&number].phase, Phase::Connected { .. })
        {
            let request = match self.is_twilio() {
                true => Request::Media(media::build_key_message(digit)),
                false => Request::Key(digit),
            };
            self.send_request(self.state.calls[&number].leg, request);
        }
    }

    fn send_report(&mut self, key: CallKey, reception: &Reception) {
        let Some(number) = self.find_number(key).filter(|_| !self.is_twilio()) else {
            return;
        };
        let call = self.get_call(number);
        let sender = SenderState {
            ssrc: number as u32,
            rtp_timestamp: call.frame_count.saturating_sub(1) * FRAME_BYTES as u32,
            packet_count: call.frame_count,
        };
        let report = (call.reporter.get_or_insert_default()).build_report(reception, sender);
        if let [Some((leg, _)), _] = self.list_receivers(number) {
            self.send_request(leg, Request::Media(report));
        }
    }

    fn disconnect(&mut self, key: CallKey, _disconnection: Disconnection) {
        let Some(number) = self.find_number(key) else {
            return;
        };
        let leg = self.state.calls[&number].leg;
        if self.is_twilio() {
            self.send_request(leg, Request::Media(media::STOP_MESSAGE.into()));
        }
        self.send_request(leg, Request::Close);
        self.end_call(number, false);
    }
}
