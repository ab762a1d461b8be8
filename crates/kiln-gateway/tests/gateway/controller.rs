//! A controller that hosts one call at a time on the real media paths, acknowledges at once and records its input.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiln_media::{Attachment, Effect, GatewayHealth, Gateways, MediaPaths, Route};
use kiln_net::{ConnectionId, Event, Node, read_clock};
use kiln_protocol::frame::{AgentFrame, CallerFrame, UplinkFrame, parse_packed};
use kiln_protocol::ingest::client_control::Kind as Request;
use kiln_protocol::ingest::controller_control::Kind as Reply;
use kiln_protocol::ingest::*;
use kiln_protocol::record::{CloseReason, SourceStarted, record};
use kiln_protocol::{Audio, CallId, Epoch, Message};
use zerocopy::IntoBytes;

pub const CALL_ID: CallId = CallId::from_u128(42);
const OTHER_CALL_ID: CallId = CallId::from_u128(43);
const TOKEN: Bytes = Bytes::from_static(b"secret");
/// Longer than the 500 ms for which a gateway reports `is_slow` after one pause.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);
/// More than any test opens on one gateway.
const MAX_STREAM_COUNT: u32 = 64;
/// A call that has no stream at one attempt has requested another by a later one.
const END_ATTEMPT_COUNT: u32 = 10;

struct Link {
    connection: ConnectionId,
    name: String,
    downlink: Downlink,
    health: GatewayHealth,
    /// The time of the first of the latest consecutive reports with `is_slow`.
    slow_since: Option<Instant>,
}

#[derive(Default)]
struct Links(Vec<Link>);

impl Gateways for Links {
    fn get_health(&self, route: Route) -> GatewayHealth {
        self.0[route.client_index as usize].health
    }

    fn has_restarted(&self, _: &SourceStarted) -> bool {
        false
    }

    fn is_in_grace_period(&self) -> bool {
        false
    }
}

#[derive(Default)]
pub struct ControllerState {
    pub has_test_ended: bool,
    pub is_shed: bool,
    pub is_full: bool,
    /// An open is answered only after this is cleared.
    pub is_open_delayed: bool,
    pub delayed_open: Option<(Route, Request)>,
    pub free_call_count: Option<u32>,
    pub dropped_callers: Vec<u32>,
    /// `Open::uses_reserve` of the hosted call.
    pub uses_reserve: bool,
    /// Frames are recorded but not acknowledged.
    pub is_log_stalled: bool,
    /// Only acknowledgements extend a lease.
    pub has_expiring_leases: bool,
    pub caller_number: String,
    pub frames: Vec<CallerFrame>,
    pub late_packets: Vec<kiln_protocol::record::LatePacket>,
    pub close_reason: Option<CloseReason>,
    pub transfer_failure_count: usize,
    pub answered_attempt: Option<u32>,
    pub carrier_state: Bytes,
    /// The gateway to which the controller reports that it has no quorum.
    pub gateway_without_quorum: String,
    /// The gateway to which the controller reports that it hears nothing.
    pub unheard_gateway: String,
    pub hears_no_gateway: bool,
    pub is_speech_interrupted: bool,
    /// Some gateway cannot read a masked resume token.
    pub has_old_gateway: bool,
    /// The gateway to which the controller reports a round trip of 150 ms.
    pub slow_gateway: String,
    paths: Option<MediaPaths>,
    /// The records that wait for the end of `is_log_stalled`.
    unsynced_record_count: usize,
    links: Links,
    /// The gateway that gets the invitations. Default: any healthy one.
    pub adopter_name: Option<String>,
    pub next_frame_index: u32,
    /// The `call_sid` of each unanswered call to which a gateway has attached.
    pub duplicate_sids: Vec<Bytes>,
    /// The `hears_carrier` of each report.
    pub carrier_verdicts: Vec<Option<bool>>,
}

impl ControllerState {
    pub fn send_control(&mut self, kind: Reply) {
        self.push_control(self.paths.as_ref().unwrap().get_feed_route().unwrap(), kind);
    }

    /// Tells the gateway that its call is closed, although it sent no close.
    pub fn report_call_closed(&mut self) {
        self.send_control(Reply::Released(Released { is_closed: true }));
    }

    /// Releases the open call, as a controller does whose log refuses its writes.
    pub fn release_call(&mut self) {
        self.send_control(Reply::Released(Released { is_closed: false }));
        self.paths.as_mut().unwrap().detach_routes(|_| true);
    }

    pub fn request_transfer(&mut self, attempt: u32) {
        self.send_control(Reply::EndCall(EndCall {
            reason: CloseReason::Transferred.into(),
            transfer: Some(Box::new(kiln_protocol::ingest::Transfer {
                attempt,
                desk: "housing".to_owned(),
                target: Some("sip:housing@localhost".to_owned()),
                ring_timeout_s: Some(20),
            })),
            ..Default::default()
        }));
    }

    pub fn request_end(&mut self, reason: CloseReason) {
        self.send_control(Reply::EndCall(EndCall {
            reason: reason.into(),
            ..Default::default()
        }));
    }

    /// The stamp never expires, so that these tests do not depend on scheduling.
    pub fn play_frame(&mut self, audio: Audio) {
        let Some(route) = self.paths.as_ref().and_then(MediaPaths::get_playout_route) else {
            return;
        };
        let frame = AgentFrame {
            stream: route.stream,
            epoch: Epoch::new(1, 1),
            index: self.next_frame_index,
            stamp_us: u64::MAX,
            audio,
        };
        self.next_frame_index += 1;
        let downlink = &mut self.links.0[route.client_index as usize].downlink;
        downlink.frames = [&downlink.frames, frame.as_bytes()].concat().into();
    }

    /// Takes the gateway that feeds the call for failed, and invites another.
    pub fn request_adoption(&mut self, gateway_name: &str) {
        self.adopter_name = Some(gateway_name.to_owned());
        match self.paths.as_ref().and_then(MediaPaths::get_feed_route) {
            Some(route) => self.links.0[route.client_index as usize].health = GatewayHealth::Down,
            None => _ = self.send_invitation(true),
        }
    }

    /// Tells every gateway that the hosted call has had no audio.
    pub fn report_hosted_call_unanswered(&mut self) {
        for link in &mut self.links.0 {
            link.downlink.unanswered_calls.push(Adopt {
                call_id: CALL_ID,
                resume_token: TOKEN,
                carrier_state: self.carrier_state.clone(),
                ..Default::default()
            });
        }
    }

    /// Tells every gateway that a call of `call_sid` has had no audio. Its id is [`OTHER_CALL_ID`].
    pub fn report_unanswered_call(&mut self, call_sid: &str) {
        let state = format!(r#"{{"twilio_stream":{{"call_sid":"{call_sid}"}}}}"#);
        for link in &mut self.links.0 {
            link.downlink.unanswered_calls.push(Adopt {
                call_id: OTHER_CALL_ID,
                resume_token: call_sid.to_owned().into(),
                carrier_state: state.clone().into(),
                ..Default::default()
            });
        }
    }

    /// Returns the leg and first sample of each frame that holds received audio.
    pub fn list_audio(&self) -> Vec<(u16, u8)> {
        self.frames
            .iter()
            .filter(|frame| frame.audio[0] != 0xFF)
            .map(|frame| (frame.leg, frame.audio[0]))
            .collect()
    }

    /// Returns whether the latest report of any gateway has `is_slow`.
    pub fn has_slow_report(&self) -> bool {
        self.links.0.iter().any(|link| link.slow_since.is_some())
    }

    fn push_control(&mut self, route: Route, kind: Reply) {
        let control = ControllerControl {
            stream: route.stream,
            kind: Some(kind),
        };
        self.links.0[route.client_index as usize]
            .downlink
            .controls
            .push(control);
    }

    /// Returns `None` if there is no gateway to invite.
    fn send_invitation(&mut self, is_owner_silent: bool) -> Option<()> {
        let link = self.links.0.iter_mut().find(|link| {
            link.health == GatewayHealth::Healthy
                && self
                    .adopter_name
                    .as_ref()
                    .is_none_or(|name| *name == link.name)
        })?;
        link.downlink.adoptions.push(Adopt {
            call_id: CALL_ID,
            resume_token: TOKEN,
            carrier_state: self.carrier_state.clone(),
            is_owner_silent: Some(is_owner_silent),
            is_carrier_unheard: Some(self.carrier_verdicts.contains(&Some(false))),
            ..Default::default()
        });
        Some(())
    }

    fn handle_uplink(&mut self, client_index: u32, uplink: Uplink) {
        let link = &mut self.links.0[client_index as usize];
        if let Some(report) = uplink.report.and_then(|report| report.gateway)
            && link.health != GatewayHealth::Down
        {
            self.carrier_verdicts.push(report.hears_carrier);
            // One pause of the test's process is reported too. A real controller moves no call for that.
            link.slow_since = report
                .is_slow
                .then(|| link.slow_since.unwrap_or_else(Instant::now));
            let is_slow = link.name == self.slow_gateway
                && link
                    .slow_since
                    .is_some_and(|time| time.elapsed() >= MIN_SLOW_DURATION);
            link.health = match report.is_draining || is_slow {
                true => GatewayHealth::Leaving {
                    may_interrupt: true,
                },
                false => GatewayHealth::Healthy,
            };
        }
        for ClientControl { stream, kind } in uplink.controls.clone() {
            let route = Route {
                client_index,
                stream,
            };
            if let Err(reason) = self.handle_request(route, uplink.instance_id(), kind.unwrap()) {
                self.push_control(
                    route,
                    Reply::Refused(Refused {
                        reason: reason.into(),
                    }),
                );
            }
            self.advance_paths(Vec::new());
        }
        for UplinkFrame { stream, frame } in parse_packed::<UplinkFrame>(&uplink.frames)
            .unwrap()
            .iter()
            .copied()
        {
            let (route, mut effects) = (
                Route {
                    client_index,
                    stream,
                },
                Vec::new(),
            );
            if let Some(paths) = &mut self.paths
                && paths.iter_routes().any(|other| other == route)
            {
                self.frames.extend(
                    paths
                        .push_frames(
                            read_clock(),
                            client_index,
                            &[frame],
                            &self.links,
                            &mut effects,
                        )
                        .unwrap(),
                );
                self.advance_paths(effects);
            }
        }
    }

    fn handle_request(
        &mut self,
        route: Route,
        instance_id: u64,
        request: Request,
    ) -> Result<(), RefusalReason> {
        let build_attachment = |resume: Resume| Attachment {
            route,
            source: resume.leg,
            kind: resume.attach.unwrap_or_default().kind(),
            gateway: self.links.0[route.client_index as usize].name.clone(),
            instance_id,
            source_key: resume.attach.unwrap_or_default().source_key,
            age_ms: None,
            resume_counter: resume.resume_counter,
            acknowledged_count: resume.acknowledged_count(),
            played: Default::default(),
        };
        let is_unheard = self.links.0[route.client_index as usize].name == self.unheard_gateway;
        match (request, &mut self.paths) {
            (Request::Open(_), _) if self.is_full => return Err(RefusalReason::Overloaded),
            (request @ Request::Open(_), _) if self.is_open_delayed => {
                self.delayed_open = Some((route, request))
            }
            (Request::Open(open), _) => {
                self.paths = Some(MediaPaths::open(
                    read_clock(),
                    &build_attachment(Resume::default()),
                ));
                (self.uses_reserve, self.caller_number) = (open.uses_reserve(), open.caller_number);
                self.send_control(Reply::Opened(Opened {
                    call_id: CALL_ID,
                    resume_token: TOKEN,
                }));
            }
            (Request::Resume(resume), _) if resume.call_id == OTHER_CALL_ID => {
                self.duplicate_sids.push(resume.resume_token);
                return Err(RefusalReason::CallClosed);
            }
            (Request::Resume(resume), _)
                if ![TOKEN, Bytes::new()].contains(&resume.resume_token) =>
            {
                return Err(RefusalReason::UnknownCall);
            }
            (Request::Resume(resume), _) if self.is_shed && resume.leg.is_none() => {
                return Err(RefusalReason::Shed);
            }
            (Request::Resume(_), _) if self.is_log_stalled || is_unheard => {
                return Err(RefusalReason::Unavailable);
            }
            (Request::Resume(resume), _) if self.close_reason.is_some() && resume.leg.is_none() => {
                return Err(RefusalReason::CallClosed);
            }
            (Request::Resume(resume), Some(paths)) if resume.call_id == CALL_ID => {
                let mut effects = Vec::new();
                paths.attach_source(
                    read_clock(),
                    &build_attachment(resume),
                    &self.links,
                    &mut effects,
                )?;
                self.advance_paths(effects);
            }
            (Request::Resume(_), _) | (_, None) => return Err(RefusalReason::UnknownCall),
            (Request::Close(close), Some(paths)) => {
                self.answered_attempt = close.answered_attempt;
                let is_redirect =
                    close.may_be_redirect() && paths.is_redirect_possible(read_clock());
                paths.end_source(
                    route,
                    close.frame_count,
                    (!is_redirect).then_some(close.reason()),
                )
            }
            (Request::EndSource(end), Some(paths)) => {
                paths.end_source(route, end.frame_count, None)
            }
            (Request::Detach(_), Some(paths)) => {
                paths.detach_routes(|other| other == route);
                self.push_control(route, Reply::Released(Released { is_closed: false }));
            }
            (_, Some(paths)) if !paths.can_signal(route) => {}
            (Request::CarrierState(state), _) => {
                self.carrier_state = state;
                self.push_control(route, Reply::Adoptable(Adoptable {}));
            }
            (Request::LatePacket(packet), _) => self.late_packets.push(packet),
            (Request::TransferFailed(_), _) => self.transfer_failure_count += 1,
            (
                Request::Rewind(_)
                | Request::OfferBacklog(_)
                | Request::RequestRelease(_)
                | Request::RenewLease(_),
                _,
            ) => {}
        }
        Ok(())
    }

    fn advance_paths(&mut self, mut effects: Vec<Effect>) {
        while let Some(paths) = &mut self.paths {
            if !self.is_log_stalled {
                (0..std::mem::take(&mut self.unsynced_record_count))
                    .for_each(|_| paths.handle_durable_record());
                paths.acknowledge_frames(
                    paths.merger().get_mark().frame_count,
                    |client_index, ack| {
                        let downlink = &mut self.links.0[client_index as usize].downlink;
                        downlink.acks = [&downlink.acks, ack.as_bytes()].concat().into();
                    },
                );
            }
            paths.advance(read_clock(), &self.links, &mut effects);
            if effects.is_empty() {
                return;
            }
            effects
                .drain(..)
                .for_each(|effect| self.apply_effect(effect));
        }
    }

    fn apply_effect(&mut self, effect: Effect) {
        let carrier_state = Some(self.carrier_state.clone());
        match effect {
            Effect::AppendFrames(frames) => self.frames.extend(frames),
            Effect::AppendRecord(kind) => {
                self.unsynced_record_count += 1;
                if let record::Kind::LateFrames(late) = *kind {
                    self.frames
                        .extend(parse_packed::<CallerFrame>(&late.frames).unwrap());
                    self.frames.sort_by_key(|frame| frame.leg);
                }
            }
            Effect::Accept {
                route,
                source,
                next_sequence,
            } => self.push_control(
                route,
                Reply::Resumed(Resumed {
                    leg: source,
                    next_sequence,
                    carrier_state,
                    term: 1,
                }),
            ),
            Effect::Announce(route, state) => self.push_control(
                route,
                Reply::SourceState(SourceState {
                    carrier_state,
                    is_speech_interrupted: Some(self.is_speech_interrupted),
                    ..state
                }),
            ),
            Effect::Release(route, terminal) => self.push_control(route, terminal),
            Effect::ResumePlayout {
                is_new_owner: true, ..
            } => self.next_frame_index = 0,
            Effect::InviteOwner {
                owner,
                has_owner_failed,
                is_owner_silent,
                ..
            } => {
                if let (Some(()), Some(route), false) = (
                    self.send_invitation(is_owner_silent),
                    owner,
                    has_owner_failed,
                ) {
                    self.push_control(route, Reply::MoveRequested(MoveRequested {}));
                }
            }
            Effect::CloseLine(reason) => {
                self.close_reason = Some(reason);
                self.paths.as_mut().unwrap().close_line(Some(reason));
            }
            Effect::ResumePlayout { .. } | Effect::SuspendPlayout(_) | Effect::KeepLogOpen(_) => {}
        }
    }
}

/// Supersedes every stream, so that the draining gateways exit.
fn end_all_calls(mut node: Node, links: &Links) {
    let kind = Some(Reply::Refused(Refused {
        reason: RefusalReason::Superseded.into(),
    }));
    let downlink = Downlink {
        controls: Vec::from_iter((0..MAX_STREAM_COUNT).map(|stream| ControllerControl {
            stream,
            kind: kind.clone(),
        })),
        ..Default::default()
    };
    for _ in 0..END_ATTEMPT_COUNT {
        (links.0.iter()).for_each(|link| node.send(link.connection, &downlink));
        node.poll(read_clock()).unwrap();
        while node.next_event().is_some() {}
        std::thread::sleep(Duration::from_millis(200));
    }
}

pub fn run_controller(mut node: Node, state: Arc<Mutex<ControllerState>>) {
    while !node.is_draining() {
        node.poll(read_clock() + Duration::from_millis(5)).unwrap();
        let Ok(mut state) = state.lock() else { return };
        let state = &mut *state;
        if state.has_test_ended {
            let links = std::mem::take(&mut state.links);
            return end_all_calls(node, &links);
        }
        while let Some(event) = node.next_event() {
            let find_link = |connection| {
                (state.links.0.iter())
                    .position(|link| link.connection == connection)
                    .unwrap()
            };
            match event {
                Event::Accepted { connection, hello } => state.links.0.push(Link {
                    connection,
                    name: hello.name,
                    downlink: Downlink::default(),
                    health: GatewayHealth::Healthy,
                    slow_since: None,
                }),
                Event::Message {
                    connection,
                    payload,
                    ..
                } => state.handle_uplink(
                    find_link(connection) as u32,
                    Uplink::decode(payload).unwrap(),
                ),
                Event::Disconnected { connection, .. } => {
                    let index = find_link(connection);
                    state.links.0[index].health = GatewayHealth::Down;
                }
                _ => {}
            }
        }
        if let Some((route, open)) = state.delayed_open.take_if(|_| !state.is_open_delayed) {
            state.handle_request(route, 0, open).unwrap();
        }
        state.advance_paths(Vec::new());
        // Like the stamps, the lease never expires.
        if let Some(route) = state.paths.as_ref().and_then(MediaPaths::get_playout_route)
            && !state.has_expiring_leases
        {
            state.push_control(route, Reply::LeaseRenewed(u64::MAX));
        }
        for Link {
            connection,
            name,
            downlink,
            ..
        } in &mut state.links.0
        {
            downlink.uplink_age_us =
                (state.hears_no_gateway || *name == state.unheard_gateway).then_some(60_000_000);
            downlink.allows_masked_tokens = Some(!state.has_old_gateway);
            downlink.free_call_count = state.free_call_count;
            downlink.dropped_callers.clone_from(&state.dropped_callers);
            downlink.lacks_quorum = Some(*name == state.gateway_without_quorum);
            downlink.echoed_clock_us = Some(if *name == state.slow_gateway {
                read_clock().as_micros() - 150_000
            } else {
                u64::MAX
            });
            node.send(*connection, &std::mem::take(downlink));
        }
    }
}
