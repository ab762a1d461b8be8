//! A controller that hosts one call at a time, acknowledges at once and records its input.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use kiln_net::{ConnectionId, Event, Lane, Node, read_clock};
use kiln_protocol::frame::{AgentFrame, CallerFrame, FrameAck, UplinkFrame, parse_packed};
use kiln_protocol::ingest::client_control::Kind as Request;
use kiln_protocol::ingest::controller_control::Kind as Reply;
use kiln_protocol::ingest::*;
use kiln_protocol::record::CloseReason;
use kiln_protocol::{Audio, CallId, Epoch, Message};
use zerocopy::IntoBytes;

pub const CALL_ID: CallId = CallId::from_u128(42);
const TOKEN: Bytes = Bytes::from_static(b"secret");

#[derive(Default)]
pub struct ControllerState {
    pub is_full: bool,
    /// An open is answered only after this is cleared.
    pub is_open_delayed: bool,
    delayed_open: Option<((ConnectionId, u32), Request)>,
    pub free_call_count: Option<u32>,
    /// Frames are recorded but not acknowledged.
    pub is_log_stalled: bool,
    pub caller_number: String,
    pub frames: Vec<CallerFrame>,
    pub close_reason: Option<CloseReason>,
    pub transfer_failure_count: usize,
    pub carrier_state: Bytes,
    /// The gateway to which the controller reports that it has no quorum.
    pub gateway_without_quorum: String,
    /// The gateway that the controller omits from `LiveGateways`.
    pub unheard_gateway: String,
    /// The gateway to which the controller reports a round trip of 150 ms.
    pub slow_gateway: String,
    leg_query_count: u64,
    /// The gateway that must agree to a new leg.
    leg_holder: Option<ConnectionId>,
    pending_claim: Option<((ConnectionId, u32), Resume)>,
    leg: u32,
    owner: Option<(ConnectionId, u32)>,
    /// Each gateway's connection, name and pending batch.
    gateways: Vec<(ConnectionId, String, Downlink)>,
    pub next_frame_index: u32,
}

impl ControllerState {
    pub fn send_control(&mut self, kind: Reply) {
        self.push_control(self.owner.unwrap(), kind);
    }

    /// Tells the gateway that its call is closed, although it sent no close.
    pub fn report_call_closed(&mut self) {
        self.send_control(Reply::Released(Released { is_closed: true }));
    }

    pub fn request_end(&mut self, reason: CloseReason) {
        self.send_control(Reply::EndCall(EndCall {
            reason: reason.into(),
        }));
    }

    /// The stamp never expires, so that these tests do not depend on scheduling.
    pub fn play_frame(&mut self, audio: Audio) {
        let Some((connection, stream)) = self.owner else {
            return;
        };
        let frame = AgentFrame {
            stream,
            epoch: Epoch::new(1, 1),
            index: self.next_frame_index,
            stamp_us: u64::MAX,
            audio,
        };
        self.next_frame_index += 1;
        if let Some(downlink) = self.find_downlink(connection) {
            downlink.frames = [&downlink.frames, frame.as_bytes()].concat().into();
        }
    }

    /// Acts as if the call's gateway had failed, so that the next claim is granted without a query.
    pub fn fail_leg_holder(&mut self) {
        self.leg_holder = None;
    }

    pub fn request_adoption(&mut self, gateway_name: &str) {
        self.fail_leg_holder();
        let (_, _, downlink) = self
            .gateways
            .iter_mut()
            .find(|(_, name, _)| name == gateway_name)
            .unwrap();
        downlink.adoptions.push(Adopt {
            call_id: CALL_ID,
            resume_token: TOKEN,
            carrier_state: self.carrier_state.clone(),
            ..Default::default()
        });
    }

    /// Returns the leg and first sample of each frame that holds received audio.
    pub fn list_audio(&self) -> Vec<(u16, u8)> {
        self.frames
            .iter()
            .filter(|frame| frame.audio[0] != 0xFF)
            .map(|frame| (frame.leg, frame.audio[0]))
            .collect()
    }

    fn find_downlink(&mut self, connection: ConnectionId) -> Option<&mut Downlink> {
        self.gateways
            .iter_mut()
            .find(|(id, ..)| *id == connection)
            .map(|(_, _, downlink)| downlink)
    }

    fn push_control(&mut self, (connection, stream): (ConnectionId, u32), kind: Reply) {
        if let Some(downlink) = self.find_downlink(connection) {
            downlink.controls.push(ControllerControl {
                stream,
                kind: Some(kind),
            });
        }
    }

    fn release_owner(&mut self, is_closed: bool) {
        if let Some(owner) = self.owner.take() {
            self.push_control(owner, Reply::Released(Released { is_closed }));
        }
    }

    fn handle_uplink(&mut self, connection: ConnectionId, uplink: Uplink) {
        for &UplinkFrame { stream, frame } in parse_packed(&uplink.frames).unwrap() {
            if self.owner == Some((connection, stream)) {
                self.frames.push(frame);
                if self.is_log_stalled {
                    continue;
                }
                let ack = FrameAck {
                    stream,
                    next_sequence: frame.sequence + 1,
                };
                self.find_downlink(connection).unwrap().acks = ack.as_bytes().to_vec().into();
            }
        }
        for ClientControl { stream, kind } in uplink.controls {
            let result = self.handle_request((connection, stream), kind.unwrap());
            self.send_refusal_on_error((connection, stream), result);
        }
        for answer in uplink.leg_answers {
            if answer.query_id == self.leg_query_count
                && let Some((route, resume)) = self.pending_claim.take()
            {
                let result = if answer.objection.is_some() {
                    Err(answer.objection())
                } else {
                    self.leg_holder = None;
                    self.handle_request(route, Request::Resume(resume))
                };
                self.send_refusal_on_error(route, result);
            }
        }
    }

    fn send_refusal_on_error(
        &mut self,
        route: (ConnectionId, u32),
        result: Result<(), RefusalReason>,
    ) {
        if let Err(reason) = result {
            self.push_control(
                route,
                Reply::Refused(Refused {
                    reason: reason.into(),
                }),
            );
        }
    }

    fn refuse_pending_claim(&mut self) {
        if let Some((route, _)) = self.pending_claim.take() {
            self.send_refusal_on_error(route, Err(RefusalReason::Unavailable));
        }
    }

    fn handle_request(
        &mut self,
        route: (ConnectionId, u32),
        request: Request,
    ) -> Result<(), RefusalReason> {
        match request {
            Request::Open(_) if self.is_full => return Err(RefusalReason::Overloaded),
            Request::Open(_) if self.is_open_delayed => self.delayed_open = Some((route, request)),
            Request::Open(open) => {
                (self.owner, self.caller_number) = (Some(route), open.caller_number);
                self.leg_holder = Some(route.0);
                self.send_control(Reply::Opened(Opened {
                    call_id: CALL_ID,
                    resume_token: TOKEN,
                }));
            }
            Request::Resume(resume) if resume.resume_token != TOKEN => {
                return Err(RefusalReason::UnknownCall);
            }
            Request::Resume(_) if self.is_log_stalled => return Err(RefusalReason::Unavailable),
            Request::Resume(_) if self.close_reason.is_some() => {
                return Err(RefusalReason::CallClosed);
            }
            Request::Resume(resume) if resume.leg.is_some_and(|leg| leg < self.leg) => {
                return Err(RefusalReason::Superseded);
            }
            Request::Resume(resume) if resume.leg.is_none() && self.leg_holder.is_some() => {
                self.refuse_pending_claim();
                self.leg_query_count += 1;
                let connection = self.leg_holder.unwrap();
                let query = LegQuery {
                    query_id: self.leg_query_count,
                    call_id: CALL_ID,
                    stamp_us: u64::MAX,
                    carrier_sequence: resume.carrier_sequence,
                    claimant_stream: (route.0 == connection).then_some(route.1),
                };
                self.find_downlink(connection)
                    .unwrap()
                    .leg_queries
                    .push(query);
                self.pending_claim = Some((route, resume));
            }
            Request::Resume(resume) => {
                self.release_owner(false);
                (self.owner, self.next_frame_index) = (Some(route), resume.played_frame_count);
                self.leg_holder = Some(route.0);
                self.leg += u32::from(resume.leg.is_none());
                let next_sequence = self
                    .frames
                    .iter()
                    .filter(|frame| u32::from(frame.leg) == self.leg)
                    .count() as u32;
                self.send_control(Reply::Resumed(Resumed {
                    leg: self.leg,
                    next_sequence,
                    carrier_state: Some(self.carrier_state.clone()),
                    is_provisional: Some(resume.carrier_sequence == Some(0)),
                    ..Default::default()
                }));
            }
            Request::Detach(_)
                if self
                    .pending_claim
                    .as_ref()
                    .is_some_and(|claim| claim.0 == route) =>
            {
                self.refuse_pending_claim()
            }
            _ if self.owner != Some(route) => {}
            Request::Close(close) => {
                self.close_reason = Some(close.reason());
                self.release_owner(true);
            }
            Request::Detach(_) => self.release_owner(false),
            Request::CarrierState(state) => {
                self.carrier_state = state;
                self.send_control(Reply::Adoptable(Adoptable {}));
            }
            Request::TransferFailed(_) => self.transfer_failure_count += 1,
            Request::ConfirmLeg(_) => self.send_control(Reply::LegConfirmed(Default::default())),
            Request::Rewind(_) | Request::RequestRelease(_) => {}
        }
        Ok(())
    }
}

pub fn run_controller(mut node: Node, state: Arc<Mutex<ControllerState>>) {
    while !node.is_draining() {
        node.poll(read_clock() + Duration::from_millis(5)).unwrap();
        let Ok(mut state) = state.lock() else { return };
        while let Some(event) = node.next_event() {
            match event {
                Event::Accepted { connection, hello } => {
                    state
                        .gateways
                        .push((connection, hello.name, Downlink::default()))
                }
                Event::Message {
                    connection,
                    payload,
                    ..
                } => state.handle_uplink(connection, Uplink::decode(payload).unwrap()),
                Event::Disconnected { connection, .. } if state.leg_holder == Some(connection) => {
                    state.leg_holder = None;
                    state.refuse_pending_claim();
                }
                _ => {}
            }
        }
        let state = &mut *state;
        if let Some((route, open)) = state.delayed_open.take_if(|_| !state.is_open_delayed) {
            state.handle_request(route, open).unwrap();
        }
        for (connection, name, downlink) in &mut state.gateways {
            downlink.live_gateways = Some(LiveGateways {
                names: Vec::from_iter((*name != state.unheard_gateway).then(|| name.clone())),
            });
            downlink.free_call_count = state.free_call_count;
            downlink.lacks_quorum = Some(*name == state.gateway_without_quorum);
            downlink.echoed_clock_us = Some(if *name == state.slow_gateway {
                read_clock().as_micros() - 150_000
            } else {
                u64::MAX
            });
            node.send(*connection, Lane::Bulk, &std::mem::take(downlink));
        }
    }
}
