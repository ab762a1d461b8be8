//! A client and minimal controllers that share one log.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_client::{CallHandle, CallOutcome, Client, ClientEvent, ClientSettings};
use kiln_protocol::frame::{AgentFrame, CallerFrame, FrameAck, UplinkFrame, parse_packed};
use kiln_protocol::ingest::client_control::Kind as Request;
use kiln_protocol::ingest::controller_control::Kind as Reply;
use kiln_protocol::ingest::*;
use kiln_protocol::{CallId, FRAME_BYTES, Timestamp};
use zerocopy::IntoBytes;

#[derive(Default)]
pub struct Controller {
    /// The index in `Harness::logs` of each stream's call.
    pub streams: BTreeMap<u32, usize>,
    pub capacity: usize,
    /// The slots above `capacity` for an open that uses the reserve.
    pub reserve: usize,
    pub is_silent: bool,
    /// Handles its input but sends nothing.
    pub is_delayed: bool,
    pub is_overloaded: bool,
    pub is_ringing: bool,
    /// The limit in `Downlink.load`. `None` reports no load.
    pub limit: Option<u32>,
    /// The calls of other clients in `Downlink.load`.
    pub foreign_call_count: u32,
    pub lacks_quorum: bool,
    pub is_log_unavailable: bool,
    /// The log holds each frame for this long.
    pub log_delay_ms: u64,
    /// Every call has another owner, so a source can only attach.
    pub has_other_owners: bool,
    /// No takeover completes.
    pub ignores_resumes: bool,
    pub quorum_group_mask: Option<u64>,
    pub late_group_mask: Option<u64>,
    /// The round trip that the echoed clock shows.
    pub round_trip_ms: u64,
    /// From this time it receives nothing, but still sends.
    pub uplink_blocked_at: Option<Timestamp>,
    /// Sets `Downlink.stamp_us`.
    pub sends_stamps: bool,
    pub confirmed_serials: Vec<u32>,
    pub rewinds: Vec<Rewind>,
    pub controls: Vec<ControllerControl>,
    pub frames: Vec<AgentFrame>,
    unlogged_frames: Vec<UplinkFrame>,
    acks: Vec<FrameAck>,
    closing_streams: Vec<u32>,
}

#[derive(Default)]
pub struct CallLog {
    pub frames: Vec<CallerFrame>,
    pub leg: u32,
    pub resume_counters: Vec<u32>,
}

impl CallLog {
    fn count_leg_frames(&self) -> u32 {
        self.frames
            .last()
            .filter(|frame| u32::from(frame.leg) == self.leg)
            .map_or(0, |frame| frame.sequence + 1)
    }
}

pub struct Harness {
    pub client: Client<usize>,
    pub now: Timestamp,
    /// Controller `index` is in zone `index % 3`.
    pub controllers: Vec<Controller>,
    pub logs: Vec<CallLog>,
    pub events: Vec<ClientEvent>,
    pub largest_batch_bytes: usize,
}

impl Harness {
    pub fn new(controller_count: usize, capacity: usize) -> Self {
        Self::with_settings(
            controller_count,
            capacity,
            ClientSettings {
                needs_lease: true,
                ..Default::default()
            },
        )
    }

    pub fn with_settings(
        controller_count: usize,
        capacity: usize,
        settings: ClientSettings,
    ) -> Self {
        let mut harness = Self::connect(controller_count, capacity, Client::new(settings, 1));
        harness.advance_ms(2100);
        harness
    }

    /// Connects `client` to controllers that have sent nothing yet.
    pub fn connect(controller_count: usize, capacity: usize, client: Client<usize>) -> Self {
        let mut harness = Self {
            client,
            now: Timestamp::from_millis(10_000),
            controllers: (0..controller_count)
                .map(|_| Controller {
                    capacity,
                    ..Default::default()
                })
                .collect(),
            logs: Vec::new(),
            events: Vec::new(),
            largest_batch_bytes: 0,
        };
        for index in 0..controller_count {
            harness
                .client
                .handle_connected(harness.now, index, index as u32 % 3);
        }
        harness
    }

    /// Opens calls that prefer zone 0.
    pub fn open_calls(&mut self, call_count: usize) -> Vec<CallHandle> {
        let calls = (0..call_count)
            .map(|_| self.client.open_call(self.now, "+15550100", 0))
            .collect();
        self.advance_ms(10);
        calls
    }

    pub fn send_audio(&mut self, calls: &[CallHandle], frame_count: usize) {
        for _ in 0..frame_count {
            for call in calls {
                self.client.send_frame(self.now, *call, &[1; FRAME_BYTES]);
            }
            self.advance_ms(20);
        }
    }

    pub fn list_outcomes(&self) -> Vec<CallOutcome> {
        let get_outcome = |event: &ClientEvent| match event {
            ClientEvent::Ended { outcome, .. } => Some(*outcome),
            _ => None,
        };
        self.events.iter().filter_map(get_outcome).collect()
    }

    pub fn advance_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            while let Some((index, uplink)) = self.client.poll_uplink(self.now) {
                self.largest_batch_bytes = self.largest_batch_bytes.max(uplink.frames.len());
                if !self.controllers[index].is_silent
                    && self.controllers[index].uplink_blocked_at.is_none()
                {
                    self.controllers[index].handle_uplink(uplink, &mut self.logs);
                }
            }
            self.now += Duration::from_millis(1);
            for (index, controller) in self.controllers.iter_mut().enumerate() {
                if !controller.is_silent && !controller.is_delayed {
                    self.client
                        .handle_downlink(self.now, index, &controller.take_downlink(self.now))
                        .unwrap();
                }
            }
            self.client.handle_timeout(self.now);
            self.events
                .extend(std::iter::from_fn(|| self.client.poll_event(self.now)));
        }
    }
}

impl Controller {
    pub fn push_control(&mut self, stream: u32, kind: Reply) {
        if matches!(kind, Reply::Released(_)) && self.streams.remove(&stream).is_none() {
            return;
        }
        if matches!(kind, Reply::Released(_)) {
            self.unlogged_frames
                .retain(|frame| { frame.stream } != stream);
        }
        self.controls.push(ControllerControl {
            stream,
            kind: Some(kind),
        });
    }

    fn handle_uplink(&mut self, uplink: Uplink, logs: &mut Vec<CallLog>) {
        for ClientControl { stream, kind } in uplink.controls {
            if let Some(reply) = self.handle_request(stream, kind.unwrap(), logs) {
                self.push_control(stream, reply);
            }
        }
        let confirmations = uplink.fence_confirmations.iter();
        (self.confirmed_serials).extend(confirmations.map(|confirmation| confirmation.serial));
        (self.unlogged_frames).extend_from_slice(parse_packed(&uplink.frames).unwrap());
        if self.is_log_unavailable {
            return self.closing_streams.clear();
        }
        let is_due = |unlogged: &mut UplinkFrame| {
            self.log_delay_ms == 0
                || unlogged.frame.client_clock_us + self.log_delay_ms * 1000 <= uplink.clock_us
        };
        for UplinkFrame { stream, frame } in self.unlogged_frames.extract_if(.., is_due) {
            if let Some(index) = self.streams.get(&stream) {
                assert_eq!(
                    { frame.sequence },
                    logs[*index].count_leg_frames(),
                    "frames must be consecutive"
                );
                logs[*index].frames.push(frame);
                self.acks.push(FrameAck {
                    stream,
                    next_sequence: frame.sequence + 1,
                });
            }
        }
        for stream in std::mem::take(&mut self.closing_streams) {
            self.push_control(stream, Reply::Released(Released { is_closed: true }));
        }
    }

    fn handle_request(
        &mut self,
        stream: u32,
        request: Request,
        logs: &mut Vec<CallLog>,
    ) -> Option<Reply> {
        let refuse = |reason: RefusalReason| {
            Some(Reply::Refused(Refused {
                reason: reason.into(),
            }))
        };
        match request {
            Request::Open(open)
                if self.streams.len()
                    >= self.capacity + self.reserve * usize::from(open.uses_reserve()) =>
            {
                return refuse(RefusalReason::Overloaded);
            }
            Request::Open(_) => {
                assert_eq!(
                    self.streams.insert(stream, logs.len()),
                    None,
                    "stream {stream} is in use"
                );
                let call_id = CallId::from_u128(logs.len() as u128);
                logs.push(CallLog::default());
                return Some(Reply::Opened(Opened {
                    call_id,
                    ..Default::default()
                }));
            }
            Request::Resume(_) if self.is_log_unavailable => {
                return refuse(RefusalReason::Unavailable);
            }
            Request::Resume(resume) if self.has_other_owners && resume.attach.is_none() => {
                return refuse(RefusalReason::Superseded);
            }
            Request::Resume(resume) => {
                let index = resume.call_id.to_u128() as usize;
                let log = &mut logs[index];
                if resume.leg.is_some_and(|leg| leg < log.leg) {
                    return refuse(RefusalReason::Superseded);
                }
                log.leg += u32::from(resume.leg.is_none());
                log.resume_counters.push(resume.resume_counter);
                if self.ignores_resumes {
                    return None;
                }
                assert_eq!(
                    self.streams.insert(stream, index),
                    None,
                    "stream {stream} is in use"
                );
                return Some(Reply::Resumed(Resumed {
                    leg: log.leg,
                    next_sequence: log.count_leg_frames(),
                    ..Default::default()
                }));
            }
            Request::Detach(_) | Request::RequestRelease(_) => {
                return Some(Reply::Released(Released { is_closed: false }));
            }
            Request::Close(_) | Request::EndSource(_) => self.closing_streams.push(stream),
            Request::Rewind(rewind) => self.rewinds.push(rewind),
            Request::RenewLease(clock_us) if !self.is_log_unavailable => {
                return Some(Reply::LeaseRenewed(clock_us));
            }
            Request::CarrierState(_)
            | Request::LatePacket(_)
            | Request::OfferBacklog(_)
            | Request::TransferFailed(_)
            | Request::RenewLease(_) => {}
        }
        None
    }

    fn take_downlink(&mut self, now: Timestamp) -> Downlink {
        let read_at = self.uplink_blocked_at.unwrap_or(now);
        let clock_us = read_at.as_micros() - self.round_trip_ms * 1000;
        Downlink {
            uplink_age_us: Some((now - read_at).as_micros() as u64),
            echoed_clock_us: Some(clock_us),
            stamp_us: self.sends_stamps.then_some(clock_us),
            quorum_group_mask: self.quorum_group_mask,
            late_group_mask: self.late_group_mask,
            load: self.limit.map(|limit| NodeLoad {
                call_count: self.streams.len() as u32 + self.foreign_call_count,
                limit,
            }),
            controls: std::mem::take(&mut self.controls),
            acks: std::mem::take(&mut self.acks).as_bytes().to_vec().into(),
            frames: std::mem::take(&mut self.frames).as_bytes().to_vec().into(),
            lacks_quorum: Some(self.lacks_quorum),
            is_overloaded: Some(self.is_overloaded),
            is_ringing: Some(self.is_ringing),
            free_call_count: Some(self.capacity.saturating_sub(self.streams.len()) as u32),
            ..Default::default()
        }
    }
}
