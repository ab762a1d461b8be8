//! Translates between the carrier's messages and the commands and events of a gateway's calls.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kiln_gateway::core::*;
use kiln_protocol::record::{CloseReason, PlayoutEvidence};
use rand::Rng;
use tokio::sync::mpsc;

use crate::Protocol;
use crate::carrier::network::{LATENCY, Leg, Reply, Request};
use crate::process::Context;

const CARRIER_ADDRESS: SocketAddr =
    SocketAddr::new(IpAddr::V4(Ipv4Addr::new(192, 0, 2, 100)), 4000);
const SEQUENCES_PER_OWNER: u32 = 1 << 15;

/// A leg's RTP port or WebSocket.
#[derive(Clone)]
struct Socket {
    leg: Leg,
    /// The stream's unread messages. `None` is its end.
    input: Arc<Mutex<VecDeque<Option<Vec<u8>>>>>,
    replies: Arc<Mutex<Vec<(Leg, Reply)>>>,
}

impl Socket {
    fn send_reply(&self, reply: Reply) {
        self.replies.lock().unwrap().push((self.leg, reply));
    }
}

impl RtpPort for Socket {
    fn send_datagram(&self, datagram: Datagram) {
        self.send_reply(Reply::Media(datagram.bytes.to_vec()));
    }
}

impl StreamSocket for Socket {
    fn read_texts(
        &mut self,
        _: bool,
        handle_message: &mut dyn FnMut(&str) -> Result<(), MediaEnd>,
    ) -> Result<bool, MediaEnd> {
        for message in std::mem::take(&mut *self.input.lock().unwrap()) {
            handle_message(&String::from_utf8_lossy(
                &message.ok_or(MediaEnd::Disconnected)?,
            ))?;
        }
        Ok(false)
    }

    fn write_text(&mut self, parts: &[&[u8]]) -> bool {
        self.send_reply(Reply::Media(parts.concat()));
        true
    }

    fn write_close(&mut self) {
        self.send_reply(Reply::Close);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    /// The carrier waits for the answer.
    Answering,
    /// A controller has invited this gateway, and the carrier has not moved to it.
    Invited,
    Established,
    Copying,
}

struct Session {
    socket: Socket,
    events: mpsc::Receiver<LegEvent>,
    phase: Phase,
    /// The CSeq of the last request.
    sequence: u32,
    /// The CSeq of the re-INVITE that has no response yet.
    pending_sequence: Option<u32>,
    /// An earlier owner has reported that the carrier sends RTP during silence.
    is_source_continuous: bool,
}

/// Encodes the carrier's number for the call, and [`Session::is_source_continuous`].
fn encode_state(call: u64, is_source_continuous: bool) -> Bytes {
    Bytes::from_iter((call.to_le_bytes().into_iter()).chain([is_source_continuous.into()]))
}

fn decode_state(state: &[u8]) -> (u64, bool) {
    let (call, flags) = (state.split_first_chunk()).expect("`state` is from `encode_state`");
    (u64::from_le_bytes(*call), flags == [1])
}

pub(super) struct Signalling {
    zone: u32,
    is_sip: bool,
    sessions: BTreeMap<LegId, Session>,
    /// A stream outlives its session, until the closing handshake ends.
    sockets: BTreeMap<LegId, Socket>,
    replies: Arc<Mutex<Vec<(Leg, Reply)>>>,
}

impl Signalling {
    pub fn new(zone: u32, protocol: Protocol) -> Self {
        Self {
            zone,
            is_sip: protocol == Protocol::Sip,
            sessions: BTreeMap::new(),
            sockets: BTreeMap::new(),
            replies: Arc::default(),
        }
    }

    pub fn handle_requests(&mut self, context: &mut Context, gateway: &mut Gateway) {
        let true_time = context.environment.true_time;
        while let Some((leg, request)) = context
            .environment
            .carrier_network
            .pop_request(true_time, self.zone)
        {
            self.handle_request(context, gateway, leg, request);
        }
    }

    fn handle_request(
        &mut self,
        context: &Context,
        gateway: &mut Gateway,
        leg: Leg,
        request: Request,
    ) -> Option<()> {
        let now = context.now;
        if let Request::Response(status) = request {
            let session = self.sessions.get_mut(&leg.id)?;
            if session.pending_sequence.take() != Some(session.sequence) && status == 200 {
                session.retry_reinvite();
            }
            gateway.handle_command(now, leg.id, Command::CompleteReinvite);
        }
        match request {
            // A draining gateway serves a redirect that has been passed on three times.
            Request::Call(_) | Request::Redirect(..)
                if gateway.is_cut_off()
                    || context.is_draining && !matches!(request, Request::Redirect(_, 4..)) =>
            {
                self.replies
                    .lock()
                    .unwrap()
                    .push((leg, Reply::Refused(LegOutcome::GatewayFull)))
            }
            Request::Call(caller_number) => {
                let carrier_state = Some(encode_state(leg.call, false));
                self.start_session(
                    context,
                    gateway,
                    leg,
                    Phase::Answering,
                    CallSource::New {
                        has_waited: false,
                        dialled_number: None,
                        playout_evidence: match self.is_sip {
                            true => PlayoutEvidence::Reports,
                            false => PlayoutEvidence::Marks,
                        },
                        caller_number,
                        carrier_state,
                    },
                );
            }
            Request::Redirect(credentials, _) => self.start_session(
                context,
                gateway,
                leg,
                Phase::Answering,
                CallSource::Adopted(credentials),
            ),
            Request::Copy(credentials) => {
                self.start_session(
                    context,
                    gateway,
                    leg,
                    Phase::Copying,
                    CallSource::Redundant(credentials),
                );
                self.attach_media(context, gateway, leg);
            }
            Request::Connect | Request::Response(200) => {
                self.sessions.get_mut(&leg.id)?.phase = Phase::Established;
                self.attach_media(context, gateway, leg);
            }
            Request::Response(481) => {
                gateway.handle_command(now, leg.id, Command::Close(CloseReason::Lost))
            }
            Request::Response(_) if self.sessions.get(&leg.id)?.phase == Phase::Invited => {
                gateway.handle_command(now, leg.id, Command::EndSource)
            }
            Request::Response(_) => self.sessions.get_mut(&leg.id)?.retry_reinvite(),
            Request::ByeResponse => gateway.handle_command(now, leg.id, Command::Cancel),
            Request::Key(key) => gateway.handle_command(now, leg.id, Command::PressKey(key)),
            Request::Media(packet) if self.is_sip => {
                gateway.handle_packet(now, gateway.find_call(leg.id), CARRIER_ADDRESS, &packet)
            }
            Request::Close if self.is_sip => {
                gateway.handle_command(now, leg.id, Command::Close(CloseReason::CallerHungUp))
            }
            Request::Media(message) => {
                self.deliver_message(context, gateway, leg, Some(message))?
            }
            Request::Close => {
                gateway.handle_command(now, leg.id, Command::Cancel);
                self.deliver_message(context, gateway, leg, None)?
            }
        }
        Some(())
    }

    fn deliver_message(
        &self,
        context: &Context,
        gateway: &mut Gateway,
        leg: Leg,
        message: Option<Vec<u8>>,
    ) -> Option<()> {
        self.sockets
            .get(&leg.id)?
            .input
            .lock()
            .unwrap()
            .push_back(message);
        gateway.read_stream(gateway.find_call(leg.id)?, true, &|| context.now);
        Some(())
    }

    fn start_session(
        &mut self,
        context: &Context,
        gateway: &mut Gateway,
        leg: Leg,
        phase: Phase,
        source: CallSource,
    ) {
        let (sender, events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let socket = Socket {
            leg,
            input: Arc::default(),
            replies: self.replies.clone(),
        };
        self.sockets.insert(leg.id, socket.clone());
        self.sessions.insert(
            leg.id,
            Session {
                socket,
                events,
                phase,
                sequence: 0,
                pending_sequence: None,
                is_source_continuous: matches!(&source, CallSource::Invited(invitation)
                    if decode_state(&invitation.carrier_state).1),
            },
        );
        gateway.handle_command(context.now, leg.id, Command::Start(source, sender));
    }

    fn attach_media(&self, context: &Context, gateway: &mut Gateway, leg: Leg) -> Option<()> {
        let (session, index) = (self.sessions.get(&leg.id)?, gateway.find_call(leg.id)?);
        let (socket, now) = (session.socket.clone(), context.now);
        if self.is_sip {
            let mut parameters = RtpParameters::for_plain_audio(
                CARRIER_ADDRESS,
                session.phase != Phase::Invited,
                session.sequence > 0,
            );
            parameters.is_source_continuous = session.is_source_continuous;
            // The checker needs the packets to measure a network's delay. Otherwise they only cost time.
            let has_network = context
                .environment
                .scenario
                .workload
                .carrier_network
                .is_some();
            parameters.sends_silence = has_network && session.phase != Phase::Copying;
            gateway.configure_rtp(now, context.unix_ms, index, Arc::new(socket), parameters);
        } else {
            gateway.attach_stream(
                now,
                index,
                Box::new(TwilioStream::new(now, "MZ0", socket)),
                Ok(()),
            );
        }
        Some(())
    }

    /// Handles the invitations and the calls' events, and sends the replies.
    pub fn handle_events(&mut self, context: &mut Context, gateway: &mut Gateway) {
        while let Some(invitation) = gateway.poll_invitation() {
            // Each of this carrier's attempts is a call of its own.
            if invitation.is_duplicate_check {
                continue;
            }
            let (call, _) = decode_state(&invitation.carrier_state);
            let leg = context
                .environment
                .carrier_network
                .create_leg(call, self.zone);
            let has_dialog = (self.sessions.values())
                .any(|session| session.socket.leg.call == call && session.phase != Phase::Copying);
            if self.is_sip && !has_dialog {
                self.start_session(
                    context,
                    gateway,
                    leg,
                    Phase::Invited,
                    CallSource::Invited(invitation),
                );
            } else if !self.is_sip && invitation.is_owner_silent {
                self.replies.lock().unwrap().push((leg, Reply::Redirect));
            }
        }
        for id in Vec::from_iter(self.sessions.keys().copied()) {
            while let Some(Ok(event)) = self
                .sessions
                .get_mut(&id)
                .map(|session| session.events.try_recv())
            {
                self.handle_event(context, gateway, id, event);
            }
        }
        let environment = &mut *context.environment;
        for (leg, reply) in std::mem::take(&mut *self.replies.lock().unwrap()) {
            let is_slow = matches!(reply, Reply::Reinvite { .. })
                && environment
                    .rng
                    .random_bool(environment.scenario.reinvite_delay_probability);
            let delay = if is_slow {
                environment.draw_delay(0..2_500_000)
            } else {
                LATENCY
            };
            environment
                .carrier_network
                .send_reply(environment.true_time + delay, leg, reply);
        }
    }

    fn handle_event(
        &mut self,
        context: &Context,
        gateway: &mut Gateway,
        id: LegId,
        event: LegEvent,
    ) {
        let session = self
            .sessions
            .get_mut(&id)
            .expect("the event came from the session");
        let socket = session.socket.clone();
        match (event, session.phase) {
            (LegEvent::Started(call), Phase::Answering | Phase::Copying) => {
                socket.send_reply(Reply::Started(call.credentials))
            }
            (LegEvent::OwnershipChanged(Some(ownership)), _) if self.is_sip => {
                session.sequence = u32::from(ownership.number) * SEQUENCES_PER_OWNER;
                session.retry_reinvite();
                self.attach_media(context, gateway, socket.leg);
            }
            (LegEvent::OwnershipChanged(None), _) => session.sequence = session.sequence.min(1),
            (LegEvent::ContinuityChanged(is_continuous), _) => {
                let state = encode_state(socket.leg.call, is_continuous);
                gateway.handle_command(context.now, id, Command::SaveState(state))
            }
            // `PartitionCarrier` stops no request inside a dialog.
            (LegEvent::ProbeRequested, _) => {
                gateway.handle_command(context.now, id, Command::RecordProbe { is_answered: true })
            }
            (LegEvent::TransferRequested(reason, _), _) => {
                gateway.handle_command(context.now, id, Command::Close(reason))
            }
            (LegEvent::Ended(outcome), phase) => {
                let sequence = session.sequence + 1;
                self.sessions.remove(&id);
                socket.send_reply(match (phase, outcome) {
                    (Phase::Answering, _) => Reply::Refused(outcome),
                    (Phase::Invited, LegOutcome::Completed) => Reply::Bye { sequence: u32::MAX },
                    (Phase::Copying, _) => Reply::Close,
                    (Phase::Established, _) if self.is_sip && outcome != LegOutcome::Moved => {
                        Reply::Bye { sequence }
                    }
                    _ => return,
                });
            }
            _ => {}
        }
    }
}

impl Session {
    /// Sends a re-INVITE if the session is an owner other than the first, and has none pending.
    fn retry_reinvite(&mut self) {
        if self.sequence >= SEQUENCES_PER_OWNER && self.pending_sequence.is_none() {
            self.sequence += 1;
            self.pending_sequence = Some(self.sequence);
            self.socket.send_reply(Reply::Reinvite {
                sequence: self.sequence,
            });
        }
    }
}
