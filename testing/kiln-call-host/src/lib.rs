//! Hosts one [`Call`] in virtual time, with a client, a log and an archive in memory.
//!
//! `kiln-call`'s tests run it on the simulated models, and `kiln-text` on an agent and its tools.

mod client;
mod snapshots;
mod stages;

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_archive::MemoryArchive;
use kiln_call::{
    Call, Context, Output, Prompts, Receipt, RequestId, RestoredLog, Settings, StageRequest,
};
use kiln_client::PlayoutQueue;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::node::Stage;
use kiln_protocol::record::{CallOpened, CloseReason, PlayoutPosition, Record, record::Kind};
use kiln_protocol::sequence::{Append, Entry};
use kiln_protocol::worker::{
    Failure, FailureReason, Fence, StreamAudio, ToWorker, request, response,
};
use kiln_protocol::{Audio, CallId, Epoch, ResponseValidator, Timestamp};

use self::client::Downlink;
use self::snapshots::check_snapshots;
pub use self::stages::{Stages, build_prompts, select_prompt_text};

/// The time from a worker's response to its arrival at the call.
pub const RESPONSE_DELAY: Duration = Duration::from_millis(1);

/// What happens to a worker's response on its way to the call.
#[derive(Clone, Copy, Debug)]
pub enum Delivery {
    /// It takes this many milliseconds longer.
    Delay(u64),
    /// It is lost.
    Drop,
    /// It arrives again 30 ms later.
    Duplicate,
    /// The worker dies before it responds.
    Fail,
}

/// Chooses the [`Delivery`] of each response.
pub type ResponseFilter = Box<dyn FnMut(&response::Kind) -> Delivery>;
/// Changes a response before it is validated, as an imperfect worker would.
pub type ResponseRewriter = Box<dyn FnMut(&mut response::Kind)>;

enum Event {
    CallerFrame(Box<Audio>, u8, u8),
    Downlink(u32, Downlink),
    Play,
    Durable(u32, Receipt),
    Response(u64, response::Kind),
    Sequence(u32, Box<Append>, Vec<Entry>),
}

/// An agent frame that the caller has heard.
pub struct PlayedFrame<W> {
    /// When it played.
    pub time: Timestamp,
    /// The client's position after it.
    pub position: PlayoutPosition,
    /// Its content.
    pub word: W,
}

/// A call, and everything that a controller connects it to.
pub struct Host<S: Stages> {
    /// The call's id.
    pub call_id: CallId,
    /// The call under its present owner.
    pub call: Call,
    /// The virtual time, the settings and the outputs that [`Self::run_until`] has yet to handle.
    pub context: Context,
    /// The workers.
    pub stages: S,
    /// Holds the sequences of business keys.
    pub archive: MemoryArchive,
    /// The time from an append to a sequence to its reply.
    pub sequence_delay: Duration,
    /// The time from an append to the log to its sync.
    pub sync_delay: Duration,
    /// The time from the call to the client.
    pub downlink_delay: Duration,
    /// By stage: the requests that were sent to workers.
    pub request_counts: [u64; 5],
    /// Injects faults of delivery.
    pub filter_response: ResponseFilter,
    /// Injects faults of content.
    pub rewrite_response: ResponseRewriter,
    /// While set, caller frames wait in the client.
    pub is_uplink_stalled: bool,
    /// While set, the client plays the agent's frames, and the network beyond it drops them.
    pub is_playout_lost: bool,
    /// The caller frames that have reached the client.
    pub frames: Vec<CallerFrame>,
    /// Each record and when it is durable.
    pub records: Vec<(Timestamp, Record)>,
    /// The agent frames that the caller has heard.
    pub played_frames: Vec<PlayedFrame<S::WordFrame>>,
    /// The batches of agent frames that the call has sent.
    pub batch_count: u32,
    /// The index after the last agent frame that the call has sent.
    pub sent_end_index: u32,
    /// The transfers that the client was asked for.
    pub transfers: Vec<kiln_protocol::ingest::Transfer>,
    /// The transfer attempts whose webhook was asked for.
    pub announced_attempts: Vec<u32>,
    /// The requests to the client to hang up or to transfer.
    pub end_requests: Vec<(Timestamp, CloseReason)>,
    /// The stage and the `agent_version` of each request.
    pub agent_versions: Vec<(Stage, u32)>,
    /// The `reply_due` of each `tts` request.
    pub clause_due_times: Vec<Timestamp>,
    /// See `RestoredLog::idle_duration`.
    pub idle_duration: Duration,
    /// The stage and the `language` of each request.
    pub languages: Vec<(Stage, Option<String>)>,
    /// The archive's clock is real, so this replaces each `Entry::age_ms`.
    pub refusal_age_ms: Option<u64>,
    /// Present once the last record is durable.
    pub close_reason: Option<CloseReason>,
    played: PlayoutPosition,
    queue: PlayoutQueue,
    is_playout_scheduled: bool,
    /// The revocation whose confirmation waits in the client.
    confirmed_serial: Option<u32>,
    /// The stage of each request of this term.
    requests: BTreeMap<u64, Stage>,
    validators: BTreeMap<u64, (request::Kind, ResponseValidator)>,
    events: BTreeMap<(Timestamp, u64), Event>,
    event_count: u64,
}

impl<S: Stages> Host<S> {
    /// Opens a call from `caller_number` at `now`.
    pub fn new(
        call_id: CallId,
        caller_number: &str,
        settings: Settings,
        prompts: Prompts,
        stages: S,
        now: Timestamp,
    ) -> Self {
        let mut context = Context {
            now,
            settings,
            has_long_fence: true,
            prompts,
            ..Default::default()
        };
        let opened = Kind::CallOpened(CallOpened {
            caller_number: caller_number.into(),
            ..Default::default()
        });
        Self {
            call_id,
            call: Call::open(call_id, 1, caller_number.into(), &mut context),
            context,
            stages,
            archive: MemoryArchive::default(),
            sequence_delay: Duration::from_millis(30),
            sync_delay: Duration::from_millis(10),
            downlink_delay: Duration::from_millis(2),
            request_counts: [0; 5],
            filter_response: Box::new(|_| Delivery::Delay(0)),
            rewrite_response: Box::new(|_| {}),
            validators: BTreeMap::new(),
            is_uplink_stalled: false,
            is_playout_lost: false,
            frames: Vec::new(),
            records: vec![(
                now,
                Record {
                    kind: Some(opened),
                    ..Default::default()
                },
            )],
            played_frames: Vec::new(),
            batch_count: 0,
            sent_end_index: 0,
            transfers: Vec::new(),
            announced_attempts: Vec::new(),
            end_requests: Vec::new(),
            clause_due_times: Vec::new(),
            idle_duration: Duration::ZERO,
            agent_versions: Vec::new(),
            languages: Vec::new(),
            refusal_age_ms: None,
            close_reason: None,
            played: PlayoutPosition::default(),
            queue: PlayoutQueue::default(),
            is_playout_scheduled: false,
            confirmed_serial: None,
            requests: BTreeMap::new(),
            events: BTreeMap::new(),
            event_count: 0,
        }
    }

    /// Makes a caller frame reach the client at `time`.
    pub fn submit_frame(&mut self, time: Timestamp, audio: Audio, flags: u8, keypad: u8) {
        self.schedule_event(
            time - self.context.now,
            Event::CallerFrame(Box::new(audio), flags, keypad),
        );
    }

    fn get_deadline(&self) -> Timestamp {
        let next_event = self
            .events
            .keys()
            .next()
            .map_or(Timestamp::MAX, |key| key.0);
        next_event
            .min(self.call.get_deadline())
            .min(self.stages.get_deadline())
    }

    /// Handles every event up to `end`.
    pub fn run_until(&mut self, end: Timestamp) {
        for _ in 0..100_000 {
            self.drain_outputs();
            let next = self.get_deadline();
            self.context.now = self.context.now.max(next.min(end));
            if self.call.get_frame_count() as usize == self.frames.len() && !self.is_uplink_stalled
            {
                self.context.client_clock_us = self.context.now.as_micros();
            }
            if next > end {
                return;
            } else if let Some(entry) = self
                .events
                .first_entry()
                .filter(|entry| entry.key().0 == next)
            {
                let event = entry.remove();
                self.handle_event(event);
            } else {
                self.call.handle_timeout(&mut self.context);
            }
        }
        panic!("the call makes no progress at {:?}", self.context.now);
    }

    /// Replaces the call's owner, as after a crash. Unsynced records survive only if
    /// `keeps_unsynced` is set. The client resumes unless `is_orphan` is set.
    ///
    /// # Panics
    /// If the log cannot be restored, or a snapshot would restore another call.
    pub fn take_over(&mut self, keeps_unsynced: bool, is_orphan: bool) {
        let now = self.context.now;
        let synced_count = self
            .records
            .partition_point(|(durable_at, _)| keeps_unsynced || *durable_at <= now);
        let lost_records = self.records.split_off(synced_count);
        self.records
            .iter_mut()
            .for_each(|(durable_at, _)| *durable_at = now.min(*durable_at));
        let records: Vec<Record> = self
            .records
            .iter()
            .map(|(_, record)| record.clone())
            .collect();
        let (first_frame, end_frame) = match lost_records.first() {
            Some((_, lost)) => (Call::find_replay_start(&records), lost.frame_count),
            None => (self.call.get_replay_start(), self.call.get_frame_count()),
        };
        let term = self.call.get_epoch().term + 1;
        self.requests.clear();
        self.queue.reset_controller();
        self.confirmed_serial = None;
        self.send_fence(Epoch::new(term, 0), now);
        let frames = &self.frames[first_frame as usize..end_frame as usize];
        let log = RestoredLog {
            idle_duration: self.idle_duration,
            has_open_source: false,
            call_id: self.call_id,
            term,
            age: now - self.records[0].0,
            records: &records,
            omitted_record_count: 0,
            first_frame,
            frames,
        };
        let played = (!is_orphan).then_some(self.played);
        check_snapshots(log, played, &self.context);
        self.call = Call::restore(log, played, &mut self.context).unwrap();
    }

    /// Starts a new leg under a new owner.
    pub fn replace_gateway(&mut self) {
        (self.played, self.queue) = Default::default();
        self.take_over(true, false);
        self.append_media_record(Kind::LegStarted(Default::default()));
        self.call
            .resume_playout(self.played, true, &mut self.context);
    }

    /// Appends a record of the media paths, and passes it to the call.
    pub fn append_media_record(&mut self, kind: Kind) {
        let record = Box::new(Record {
            frame_count: self.call.get_frame_count(),
            client_clock_us: self.context.client_clock_us,
            kind: Some(kind.clone()),
            ..Default::default()
        });
        self.context.outputs.push(Output::Append {
            record,
            receipt: None,
        });
        self.call.handle_media_record(&kind, &mut self.context);
    }

    fn schedule_event(&mut self, delay: Duration, event: Event) {
        self.event_count += 1;
        self.events
            .insert((self.context.now + delay, self.event_count), event);
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::CallerFrame(audio, flags, keypad) => {
                self.frames.push(CallerFrame {
                    sequence: self.frames.len() as u32,
                    leg: 0,
                    flags,
                    keypad,
                    client_clock_us: self.context.now.as_micros(),
                    played_epoch: self.played.epoch,
                    played_frame_count: self.played.frame_count,
                    audio: *audio,
                });
                (self.queue.fence).record_caller_frame(self.frames.last().unwrap());
                if !self.is_uplink_stalled {
                    self.context.client_clock_us = self.context.now.as_micros();
                    self.call.handle_frames(
                        &self.frames[self.call.get_frame_count() as usize..],
                        &mut self.context,
                    );
                    self.send_confirmation();
                }
            }
            Event::Downlink(term, downlink) if term == self.call.get_epoch().term => {
                self.handle_downlink(downlink)
            }
            Event::Play => self.play_frame(),
            Event::Durable(term, receipt) if term == self.call.get_epoch().term => {
                self.call.handle_durable(receipt, &mut self.context);
            }
            Event::Response(wire_id, kind) if self.requests.contains_key(&wire_id) => {
                self.call
                    .handle_response(RequestId(wire_id as u32), kind, &mut self.context);
            }
            Event::Sequence(term, append, entries) if term == self.call.get_epoch().term => {
                self.call
                    .handle_sequence(&append, &entries, &mut self.context);
            }
            Event::Downlink(..)
            | Event::Durable(..)
            | Event::Response(..)
            | Event::Sequence(..) => {}
        }
    }

    fn drain_outputs(&mut self) {
        let frames = std::mem::take(&mut self.context.frames);
        for output in std::mem::take(&mut self.context.outputs) {
            self.handle_output(output);
        }
        if let Some(last) = frames.last() {
            (self.batch_count, self.sent_end_index) = (self.batch_count + 1, last.index + 1);
            self.send_downlink(Downlink::Frames(frames));
        }
        for response in self.stages.poll_responses(self.context.now) {
            self.deliver_response(response.request_id, response.kind.unwrap());
        }
    }

    fn handle_output(&mut self, output: Output) {
        let (now, term) = (self.context.now, self.call.get_epoch().term);
        let to_wire_id = |id: RequestId| u64::from(term) << 32 | u64::from(id.0);
        match output {
            Output::Append { record, receipt } => {
                let durable_at = (now + self.sync_delay).max(self.records.last().unwrap().0);
                self.records.push((durable_at, *record));
                if let Some(receipt) = receipt {
                    self.schedule_event(durable_at - now, Event::Durable(term, receipt));
                }
            }
            Output::Fence {
                epoch,
                invalidated_at,
            } => {
                self.send_downlink(Downlink::Fence(epoch));
                self.send_fence(epoch, invalidated_at)
            }
            Output::Start(request) => {
                let (wire_id, stage) = (to_wire_id(request.id), request.get_stage());
                self.requests.insert(wire_id, stage);
                self.agent_versions.push((stage, request.agent_version));
                (self.clause_due_times).extend((stage == Stage::Tts).then_some(request.reply_due));
                self.languages.push((stage, request.language.clone()));
                self.send_request(wire_id, *request);
            }
            Output::AsrAudio {
                id,
                first_frame,
                audio,
                lost_frames,
                finalize,
                is_mid_speech,
            } => {
                let audio = StreamAudio {
                    request_id: to_wire_id(id),
                    first_frame,
                    audio,
                    lost_frames,
                    finalize,
                    is_mid_speech: is_mid_speech.then_some(true),
                };
                self.stages.send_message(
                    Stage::Asr,
                    now,
                    ToWorker {
                        audio: vec![audio],
                        ..Default::default()
                    },
                );
            }
            Output::Abort(id) => {
                // Responses that are already on their way still reach the call.
                self.cancel_request(to_wire_id(id))
            }
            Output::AppendToSequence { .. } if self.archive.is_unavailable => {}
            Output::AppendToSequence { append, .. } => {
                if append.is_deferred() {
                    (self.archive.archive)
                        .add_deferred_call(self.call_id)
                        .unwrap();
                }
                let mut entries = self.archive.archive.append_to_sequence(&append).unwrap();
                for entry in &mut entries {
                    entry.age_ms = entry.age_ms.and(self.refusal_age_ms);
                }
                self.schedule_event(self.sequence_delay, Event::Sequence(term, append, entries));
            }
            Output::EndCall(reason, transfer) => {
                self.end_requests.push((now, reason));
                self.transfers.extend(transfer.map(|transfer| *transfer));
            }
            Output::AnnounceTransfer(attempt) => self.announced_attempts.push(attempt),
            Output::Closed(reason) => self.close_reason = Some(reason),
            Output::Pause => self.send_downlink(Downlink::Pause),
            Output::SetFence(request) => self.send_downlink(Downlink::SetFence(request)),
            Output::Promote(_) | Output::LineClosed(_) => {}
        }
    }

    fn send_fence(&mut self, epoch: Epoch, invalidated_at: Timestamp) {
        let fence = Fence {
            call_id: self.call_id,
            epoch,
            invalidated_at_us: invalidated_at.as_micros(),
            ..Default::default()
        };
        for stage in [
            Stage::Asr,
            Stage::TurnDetector,
            Stage::Reasoning,
            Stage::Tts,
        ] {
            if epoch.attempt == 0 || matches!(stage, Stage::Reasoning | Stage::Tts) {
                self.stages.send_message(
                    stage,
                    self.context.now,
                    ToWorker {
                        fences: vec![fence],
                        ..Default::default()
                    },
                );
            }
        }
    }

    fn send_request(&mut self, wire_id: u64, request: StageRequest) {
        let stage = request.get_stage();
        self.request_counts[stage as usize] += 1;
        let request = request.into_message(self.call_id, wire_id);
        let kind = request.kind.clone().unwrap();
        self.validators
            .insert(wire_id, (kind, ResponseValidator::default()));
        let message = ToWorker {
            requests: vec![request],
            ..Default::default()
        };
        self.stages.send_message(stage, self.context.now, message);
    }

    fn cancel_request(&mut self, wire_id: u64) {
        let message = ToWorker {
            cancelled_request_ids: vec![wire_id],
            ..Default::default()
        };
        (self.stages).send_message(self.requests[&wire_id], self.context.now, message);
    }

    fn deliver_response(&mut self, wire_id: u64, mut kind: response::Kind) {
        if !self.requests.contains_key(&wire_id) {
            return;
        }
        (self.rewrite_response)(&mut kind);
        if let Some((request, validator)) = self.validators.get_mut(&wire_id)
            && validator.validate_response(request, &mut kind).is_err()
        {
            self.cancel_request(wire_id);
            kind = response::Kind::Failure(Failure {
                reason: FailureReason::InvalidOutput.into(),
            });
        }
        let mut delay = RESPONSE_DELAY;
        match (self.filter_response)(&kind) {
            Delivery::Delay(extra_ms) => delay += Duration::from_millis(extra_ms),
            Delivery::Drop => return,
            Delivery::Duplicate => self.schedule_event(
                Duration::from_millis(30),
                Event::Response(wire_id, kind.clone()),
            ),
            Delivery::Fail => {
                self.cancel_request(wire_id);
                kind = response::Kind::Failure(Default::default());
            }
        }
        self.schedule_event(delay, Event::Response(wire_id, kind));
    }
}
