//! The network between the carrier and the gateways, which the cluster's partitions do not affect.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use kiln_bench::interruptions::Interruptions;
use kiln_bench::transport::CarrierPath;
use kiln_client::CallCredentials;
use kiln_gateway::core::{LegId, LegOutcome};
use kiln_protocol::{Audio, Timestamp, ZONE_COUNT};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use crate::Scenario;

pub(crate) const LATENCY: Duration = Duration::from_micros(200);

/// A call's dialog or stream at one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Leg {
    /// The carrier's number for the call.
    pub call: u64,
    pub gateway: u32,
    pub id: LegId,
}

/// The carrier's messages. Signalling is reduced to its effect; media is real RTP or Twilio JSON.
pub(crate) enum Request {
    /// An INVITE or a webhook for a new call from this number.
    Call(String),
    /// The webhook of a redirect, and the number of the attempt, from 1.
    Redirect(CallCredentials, u32),
    /// A SIPREC session or a second stream.
    Copy(CallCredentials),
    /// The ACK of the answer, or the start of the stream.
    Connect,
    /// The status of the response to a re-INVITE.
    Response(u16),
    /// The response to a BYE, of any status.
    ByeResponse,
    Media(Vec<u8>),
    /// A SIP `INFO` request with a key.
    Key(u8),
    /// A BYE or a CANCEL, or the close of the stream or of a webhook's connection.
    Close,
}

/// A gateway's messages.
pub(crate) enum Reply {
    Started(CallCredentials),
    Refused(LegOutcome),
    Reinvite {
        sequence: u32,
    },
    Bye {
        sequence: u32,
    },
    /// A request to Twilio's REST API.
    Redirect,
    Media(Vec<u8>),
    /// The close of the stream, or the end of a copy.
    Close,
}

/// Messages by arrival time, and then by order of sending.
type Inbox<T> = BTreeMap<(Timestamp, u64), (Leg, T)>;

#[derive(Default)]
pub(crate) struct CarrierNetwork {
    requests: [Inbox<Request>; ZONE_COUNT as usize],
    replies: Inbox<Reply>,
    /// Each gateway's legs up to this id ended with a process.
    last_lost_ids: [LegId; ZONE_COUNT as usize],
    counter: u64,
    /// In true time.
    path: CarrierPath,
    losses: Vec<Range<Duration>>,
    reorderings: Vec<Range<Duration>>,
    last_audio_at: Timestamp,
    /// The audio of the RTP packets that `losses` have discarded.
    pub lost_frames: Vec<Audio>,
}

pub(crate) fn get_gateway_address(gateway: u32) -> SocketAddr {
    ([192, 0, 2, gateway as u8 + 1], 5060).into()
}

fn pop_due<T>(inbox: &mut Inbox<T>, true_time: Timestamp) -> Option<(Timestamp, Leg, T)> {
    let entry = inbox
        .first_entry()
        .filter(|entry| entry.key().0 <= true_time)?;
    let ((arrived_at, _), (leg, message)) = entry.remove_entry();
    Some((arrived_at, leg, message))
}

impl CarrierNetwork {
    pub fn new(scenario: &Scenario) -> Self {
        let period = Timestamp::ZERO..Timestamp::ZERO + 2 * scenario.fault_period;
        let path = (scenario.workload.carrier_network.as_ref())
            .map(|network| CarrierPath::draw(network, period, scenario.seed));
        let mut rng = SmallRng::seed_from_u64(scenario.seed);
        let mut draw_periods = |interruptions: Option<Interruptions>| {
            interruptions.map_or_else(Vec::new, |interruptions| {
                interruptions.draw_until(2 * scenario.fault_period, &mut rng)
            })
        };
        Self {
            path: path.unwrap_or_default(),
            losses: draw_periods(scenario.uplink_losses),
            reorderings: draw_periods(scenario.uplink_reorderings),
            ..Self::default()
        }
    }

    pub fn create_leg(&mut self, call: u64, gateway: u32) -> Leg {
        self.counter += 1;
        Leg {
            call,
            gateway,
            id: self.counter,
        }
    }

    pub fn send_request(&mut self, arrives_at: Timestamp, leg: Leg, request: Request) {
        // A hang-up overtakes no audio.
        let arrives_at = match request {
            Request::Close => arrives_at.max(self.last_audio_at),
            _ => arrives_at,
        };
        let arrives_at = self.path.uplink.get_arrival_time(arrives_at);
        self.counter += 1;
        self.requests[leg.gateway as usize].insert((arrives_at, self.counter), (leg, request));
    }

    /// Sends a `packet` with the caller's `audio`, which the network may lose or reorder.
    pub fn send_audio(&mut self, arrives_at: Timestamp, leg: Leg, packet: Vec<u8>, audio: &Audio) {
        let find_length = |periods: &[Range<Duration>]| {
            let mut periods = periods.iter();
            let period = periods.find(|period| period.contains(&(arrives_at - Timestamp::ZERO)))?;
            Some(period.end - period.start)
        };
        if find_length(&self.losses).is_some() {
            self.lost_frames.push(*audio);
        } else {
            let delay = find_length(&self.reorderings).unwrap_or_default();
            self.last_audio_at = self.last_audio_at.max(arrives_at + delay);
            self.send_request(arrives_at + delay, leg, Request::Media(packet));
        }
    }

    pub fn send_reply(&mut self, arrives_at: Timestamp, leg: Leg, reply: Reply) {
        let arrives_at = self.path.downlink.get_arrival_time(arrives_at);
        self.counter += 1;
        self.replies
            .insert((arrives_at, self.counter), (leg, reply));
    }

    pub fn pop_request(&mut self, true_time: Timestamp, gateway: u32) -> Option<(Leg, Request)> {
        pop_due(&mut self.requests[gateway as usize], true_time)
            .map(|(_, leg, request)| (leg, request))
    }

    pub fn pop_reply(&mut self, true_time: Timestamp) -> Option<(Timestamp, Leg, Reply)> {
        pop_due(&mut self.replies, true_time)
    }

    /// Closes a gateway's sockets, at the end of its process and again at the start of the next.
    pub fn reset_gateway(&mut self, gateway: u32) {
        self.requests[gateway as usize].clear();
        self.last_lost_ids[gateway as usize] = self.counter;
    }

    pub fn is_lost(&self, leg: Leg) -> bool {
        leg.id <= self.last_lost_ids[leg.gateway as usize]
    }
}
