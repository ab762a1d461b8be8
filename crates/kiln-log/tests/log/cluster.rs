//! One log group and its writers in virtual time. Every writer event is checked against a history.

use std::collections::BTreeMap;
use std::time::Duration;

use kiln_archive::{MemoryArchive, Request, Response};
use kiln_log::{
    AgentAudioCopies, AppendError, CallHandle, CallLog, Claim, CrashRecordUpdate, Flush, Replay,
    Replica, ReplicaId, ReplicaSettings, TakeoverError, Writer, WriterEvent, WriterSettings,
};
use kiln_protocol::frame::{AgentFrame, CallerFrame, parse_packed};
use kiln_protocol::{CallId, Timestamp};
use kiln_store::{JournalPair, MemoryDisk};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::history::{History, pack_frames};
use crate::network::Network;

/// Nodes 0 to 2 are the replicas, by slot. These nodes are the writers.
pub const WRITERS: [usize; 3] = [3, 4, 5];
pub const NODE_COUNT: usize = 6;
pub const STEP_MS: u64 = 4;

/// A call's handle in one writer node.
pub type Owner = (usize, CallHandle);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnerState {
    TakingOver,
    Owning { term: u32, leg: u32 },
    Fenced,
    Failed(TakeoverError),
}

pub struct Ownership {
    pub call_id: CallId,
    pub state: OwnerState,
    pub claim: Option<Claim>,
    pub appended_count: u32,
    pub durable_count: u32,
    pub is_closed: bool,
    /// The first frame of the latest completed read.
    pub first_frame_read: Option<u32>,
    /// The frames of a read that must be flagged as lost.
    pub lost_frames: std::ops::Range<u32>,
    pub idle_duration: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum EntryKind {
    Frame,
    Record,
    Close,
}

enum ArchiveOperation {
    Execute(Request),
    Respond(Option<Response>),
}

/// Returns the agent frame that precedes about one in four caller frames.
fn build_agent_frame(frame: &CallerFrame) -> Option<(AgentFrame, AgentAudioCopies)> {
    let mut agent_frame = AgentFrame {
        index: frame.sequence,
        audio: frame.audio.map(|code| !code),
        ..zerocopy::FromZeros::new_zeroed()
    };
    agent_frame.epoch.term = frame.client_clock_us as u32;
    match frame.sequence % 8 {
        0 => Some((agent_frame, AgentAudioCopies::Journals)),
        4 => Some((agent_frame, AgentAudioCopies::Uploader)),
        _ => None,
    }
}

pub fn create_disk() -> MemoryDisk {
    MemoryDisk::new(16 << 10, 2 << 20)
}

pub struct Cluster {
    pub now: Timestamp,
    pub rng: StdRng,
    pub network: Network,
    pub disks: [MemoryDisk; 3],
    /// The memory of each replica's machine.
    pub crash_records: [Vec<u8>; 3],
    pub replicas: [Option<Replica>; 3],
    pub writers: BTreeMap<usize, Writer>,
    pub archive: MemoryArchive,
    pub owners: BTreeMap<Owner, Ownership>,
    pub histories: BTreeMap<CallId, History>,
    /// Orphan reports, each with the writer node that received it.
    pub orphans: Vec<(usize, CallId)>,
    pub is_paused: [bool; NODE_COUNT],
    /// The probability that a disk completes a write in one step.
    pub sync_probabilities: [f64; 3],
    /// The shortest time between two packs, of any replicas.
    pub pack_interval: Duration,
    next_pack_at: Timestamp,
    max_resident_ms: [u32; 2],
    /// Limits the rate of each replica's uploads.
    pub upload_time_per_frame: [Duration; 3],
    uploading_until: [Timestamp; 3],
    pub manifest_lookup_count: usize,
    /// The archive answers no request of this slot.
    pub hung_archive_slot: Option<usize>,
    pub is_archive_paused: bool,
    pub max_delay_ms: u64,
    /// Writers declare a replay start at each multiple of this frame count.
    pub replay_start_interval: u32,
    /// If present, collects every delivered message.
    pub captured_messages: Option<Vec<bytes::Bytes>>,
    /// Each with its slot, which is `None` once that incarnation is dead, and its request id.
    archive_operations: Vec<(Option<usize>, u64, ArchiveOperation)>,
}

impl Cluster {
    /// Starts all nodes and waits until they are ready.
    pub fn start(seed: u64) -> Self {
        Self::start_with_disks(seed, create_disk)
    }

    pub fn start_with_disks(seed: u64, create_disk: fn() -> MemoryDisk) -> Self {
        Self::start_with_residence(seed, create_disk, [0, 6000])
    }

    /// Each start of a replica draws one of `max_resident_ms`.
    pub fn start_with_residence(
        seed: u64,
        create_disk: fn() -> MemoryDisk,
        max_resident_ms: [u32; 2],
    ) -> Self {
        let mut cluster = Self {
            max_resident_ms,
            now: Timestamp::ZERO,
            rng: StdRng::seed_from_u64(seed),
            network: Network::default(),
            disks: [(); 3].map(|()| create_disk()),
            crash_records: Default::default(),
            replicas: [None, None, None],
            writers: BTreeMap::new(),
            archive: MemoryArchive::default(),
            owners: BTreeMap::new(),
            histories: BTreeMap::new(),
            orphans: Vec::new(),
            is_paused: [false; NODE_COUNT],
            sync_probabilities: [1.0; 3],
            pack_interval: Duration::ZERO,
            next_pack_at: Timestamp::ZERO,
            upload_time_per_frame: [Duration::ZERO; 3],
            uploading_until: [Timestamp::ZERO; 3],
            manifest_lookup_count: 0,
            hung_archive_slot: None,
            is_archive_paused: false,
            max_delay_ms: 0,
            replay_start_interval: 1,
            captured_messages: None,
            archive_operations: Vec::new(),
        };
        (0..NODE_COUNT).for_each(|node| cluster.start_node(node));
        cluster.wait_until_ready();
        cluster.run_for(200);
        cluster
    }

    pub fn start_node(&mut self, node: usize) {
        if WRITERS.contains(&node) {
            let settings = WriterSettings {
                max_in_flight_bytes: 64 << 10,
                ..Default::default()
            };
            self.writers
                .entry(node)
                .or_insert_with(|| Writer::new(settings, node as u32 % 3, self.rng.random()));
        } else if self.replicas[node].is_none() {
            let mut replay = Replay::default();
            let journals =
                JournalPair::open_in_memory(&self.disks[node], |kind, location, blob| {
                    replay.apply_blob(kind, location, blob)
                })
                .unwrap();
            let settings = ReplicaSettings {
                part_interval_ms: 1500,
                checkpoint_interval_ms: 4000,
                max_resident_ms: self.max_resident_ms[self.rng.random_range(0..2)],
                orphan_timeout_ms: 2000,
                ..Default::default()
            };
            let id = ReplicaId {
                group: 0,
                slot: node as u8,
            };
            let mut replica =
                Replica::new(id, settings, self.rng.random(), journals, replay, self.now);
            replica.resume_after_crash(&std::mem::take(&mut self.crash_records[node]));
            self.replicas[node] = Some(replica);
        }
    }

    /// Stops a node; its unsynced writes are lost. See `Network::close_all` for `delivers_sent`.
    pub fn kill_node(&mut self, node: usize, delivers_sent: bool) {
        self.kill_process(node, delivers_sent);
        if let Some(record) = self.crash_records.get_mut(node) {
            record.clear();
        }
    }

    /// Like [`Self::kill_node`], but the machine keeps its memory.
    pub fn kill_process(&mut self, node: usize, delivers_sent: bool) {
        self.network.close_all(node, delivers_sent, self.now);
        self.is_paused[node] = false;
        self.writers.remove(&node);
        self.owners.retain(|owner, _| owner.0 != node);
        if !WRITERS.contains(&node) && self.replicas[node].is_some() {
            self.disks[node].crash(self.rng.random());
            self.replicas[node] = None;
            self.fail_archive_requests(node);
        }
    }

    /// Stops a replica cleanly, if its disk completes the last sync.
    pub fn stop_replica(&mut self, slot: usize) {
        self.try_stop_replica(slot);
    }

    /// Returns whether the record of the stop was synced.
    pub fn try_stop_replica(&mut self, slot: usize) -> bool {
        let mut has_stopped = false;
        if let Some(replica) = &mut self.replicas[slot] {
            replica.stop(self.now);
            loop {
                replica.handle_timeout(self.now).unwrap();
                has_stopped = replica.has_stopped();
                if has_stopped || !self.disks[slot].complete_write() {
                    break;
                }
            }
        }
        self.kill_node(slot, true);
        has_stopped
    }

    pub fn fail_archive_requests(&mut self, node: usize) {
        for (slot, request_id, _) in &mut self.archive_operations {
            if slot.take_if(|slot| *slot == node).is_some()
                && let Some(replica) = &mut self.replicas[node]
            {
                replica.handle_archive_response(*request_id, None, self.now);
            }
        }
    }

    pub fn reset_connections(&mut self, node: usize, delivers_sent: bool) {
        for connection in self.network.close_all(node, delivers_sent, self.now) {
            if let Some(writer) = self.writers.get_mut(&node) {
                writer.handle_disconnected(connection, self.now);
            } else if let Some(replica) = &mut self.replicas[node] {
                replica.handle_disconnected(connection);
            }
        }
    }

    pub fn get_replica(&self, slot: usize) -> &Replica {
        self.replicas[slot].as_ref().unwrap()
    }

    pub fn open_call(&mut self, node: usize) -> Owner {
        let call = self
            .writers
            .get_mut(&node)
            .unwrap()
            .open_call(0, self.now)
            .unwrap();
        self.histories
            .insert(call.call_id, History::new(call.resume_token));
        self.insert_owner(
            (node, call.handle),
            call.call_id,
            OwnerState::Owning {
                term: call.term,
                leg: 0,
            },
            None,
        )
    }

    pub fn start_takeover(&mut self, node: usize, call_id: CallId, claim: Claim) -> Owner {
        let handle =
            self.writers
                .get_mut(&node)
                .unwrap()
                .take_over(call_id, claim.clone(), self.now);
        self.insert_owner((node, handle), call_id, OwnerState::TakingOver, Some(claim))
    }

    /// Runs a takeover until it succeeds or fails.
    pub fn take_over(
        &mut self,
        node: usize,
        call_id: CallId,
        claim: Claim,
    ) -> Result<Owner, TakeoverError> {
        let owner = self.start_takeover(node, call_id, claim);
        self.wait_until(10_000, |cluster| {
            cluster.owners[&owner].state != OwnerState::TakingOver
        });
        match self.owners[&owner].state {
            OwnerState::Failed(error) => Err(error),
            _ => Ok(owner),
        }
    }

    /// Runs a client's takeover, which must succeed.
    #[track_caller]
    pub fn resume_call(
        &mut self,
        node: usize,
        call_id: CallId,
        leg: u32,
        resume_counter: u32,
    ) -> Owner {
        let claim = self.build_resume(call_id, leg, resume_counter);
        self.take_over(node, call_id, claim).unwrap()
    }

    pub fn read_frames(&mut self, owner: Owner, first_frame: u32) {
        let writer = self.writers.get_mut(&owner.0).unwrap();
        writer.read_frames(owner.1, first_frame, self.now);
    }

    pub fn build_resume(&self, call_id: CallId, leg: u32, resume_counter: u32) -> Claim {
        Claim::Resume {
            token: self.histories[&call_id].resume_token.clone(),
            leg,
            resume_counter,
        }
    }

    pub fn release_call(&mut self, owner: Owner) {
        self.writers
            .get_mut(&owner.0)
            .unwrap()
            .release_call(owner.1);
        self.owners.remove(&owner);
    }

    pub fn append_entry(&mut self, owner: Owner, kind: EntryKind) -> Result<(), AppendError> {
        let ownership = self.owners.get_mut(&owner).unwrap();
        let history = self.histories.get_mut(&ownership.call_id).unwrap();
        let writer = self.writers.get_mut(&owner.0).unwrap();
        let OwnerState::Owning { term, .. } = ownership.state else {
            return Err(writer.append_frames(owner.1, &[]).unwrap_err());
        };
        let entry = history.build_next_entry(term, kind != EntryKind::Frame);
        if kind == EntryKind::Frame
            && let Some((frame, copies)) = build_agent_frame(&entry.to_frame())
        {
            writer.attach_agent_frames(owner.1, &[frame], copies);
        }
        let length = match kind {
            EntryKind::Frame => writer.append_frames(owner.1, &[entry.to_frame()]),
            EntryKind::Record => writer.append_record(owner.1, entry.to_record(), Flush::Immediate),
            EntryKind::Close => writer.close_call(owner.1, entry.to_record()),
        }?;
        if length.frame_count % self.replay_start_interval == 0 {
            writer.set_replay_start(owner.1, length.frame_count);
        }
        history.push_entry(entry, length);
        ownership.appended_count = length.entry_count();
        ownership.is_closed = kind == EntryKind::Close;
        Ok(())
    }

    /// Appends a frame every 20 ms and a record every 500 ms.
    pub fn stream_entries(&mut self, owners: &[Owner], duration_ms: u64) {
        for frame_index in 0..duration_ms / 20 {
            for &owner in owners {
                if frame_index % 25 == 0 {
                    self.append_entry(owner, EntryKind::Record).unwrap();
                }
                self.append_entry(owner, EntryKind::Frame).unwrap();
            }
            self.run_for(20);
        }
    }

    /// Opens a call on the first writer and makes `duration_ms` of it durable.
    pub fn start_call(&mut self, duration_ms: u64) -> (Owner, CallId) {
        let owner = self.open_call(WRITERS[0]);
        self.stream_entries(&[owner], duration_ms);
        self.wait_until_durable(owner);
        (owner, self.owners[&owner].call_id)
    }

    /// Closes a call, and checks it once it is archived.
    pub fn finish_call(&mut self, owner: Owner) {
        let call_id = self.owners[&owner].call_id;
        self.append_entry(owner, EntryKind::Close).unwrap();
        self.wait_until_durable(owner);
        self.release_call(owner);
        self.wait_until(20_000, |cluster| {
            cluster.archive.archive.has_manifest(call_id).unwrap()
        });
        self.check_archived_call(call_id);
    }

    pub fn check_archived_call(&self, call_id: CallId) {
        match self.archive.archive.read_manifest(call_id).unwrap() {
            Some(manifest) => self.check_call_log(&manifest.into()),
            None => assert_eq!(
                self.histories[&call_id].durable_entries,
                [],
                "call {call_id} was lost"
            ),
        }
    }

    pub fn check_call_log(&self, log: &CallLog) {
        let frames = log.read_frames(&self.archive.archive, 0..u32::MAX).unwrap();
        self.histories[&log.call_id].check_content(&log.records, &frames);
        self.list_lost_agent_frames(log);
    }

    pub fn read_archived_call(&self, call_id: CallId) -> CallLog {
        let manifest = self.archive.archive.read_manifest(call_id).unwrap();
        manifest.unwrap().into()
    }

    /// Returns the entry index of each caller frame whose agent frame is missing. None that went to
    /// the journals may be.
    pub fn list_lost_agent_frames(&self, log: &CallLog) -> Vec<u32> {
        let sent_frames = log.read_sent_frames(&self.archive.archive).unwrap();
        let logged: BTreeMap<_, _> = (sent_frames.iter())
            .map(|frame| ((frame.epoch, frame.index), frame.audio))
            .collect();
        let frames = log.read_frames(&self.archive.archive, 0..u32::MAX).unwrap();
        let frames = parse_packed::<CallerFrame>(&frames).unwrap();
        let mut lost_indexes = Vec::new();
        for (frame, copies) in frames.iter().filter_map(build_agent_frame) {
            match logged.get(&(frame.epoch, frame.index)) {
                None if copies == AgentAudioCopies::Uploader => lost_indexes.push(frame.index),
                audio => assert!(
                    audio == Some(&frame.audio),
                    "call {} lost agent audio",
                    log.call_id
                ),
            }
        }
        lost_indexes
    }

    pub fn count_pending_entries(&self, owner: Owner) -> u32 {
        self.owners[&owner].appended_count - self.owners[&owner].durable_count
    }

    #[track_caller]
    pub fn wait_until_durable(&mut self, owner: Owner) {
        self.wait_until(5000, |cluster| cluster.count_pending_entries(owner) == 0);
    }

    #[track_caller]
    pub fn wait_until_ready(&mut self) {
        self.wait_until(5000, |cluster| {
            (0..3).all(|slot| cluster.get_replica(slot).is_ready())
        });
    }

    #[track_caller]
    pub fn wait_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) {
        let deadline = self.now + Duration::from_millis(timeout_ms);
        while !condition(self) {
            assert!(
                self.now < deadline,
                "the condition is false after {timeout_ms} ms"
            );
            self.run_step();
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / STEP_MS).for_each(|_| self.run_step());
    }

    fn insert_owner(
        &mut self,
        owner: Owner,
        call_id: CallId,
        state: OwnerState,
        claim: Option<Claim>,
    ) -> Owner {
        let ownership = Ownership {
            call_id,
            state,
            claim,
            appended_count: 0,
            durable_count: 0,
            is_closed: false,
            first_frame_read: None,
            lost_frames: 0..0,
            idle_duration: Duration::ZERO,
        };
        assert!(
            self.owners.insert(owner, ownership).is_none(),
            "a live handle was reused"
        );
        owner
    }

    fn run_step(&mut self) {
        self.now += Duration::from_millis(STEP_MS);
        if !self.is_archive_paused {
            self.run_archive();
        }
        for node in 0..NODE_COUNT {
            if !self.is_paused[node] {
                self.run_replica(node);
                self.run_writer(node);
            }
        }
    }

    fn run_archive(&mut self) {
        for (slot, request_id, operation) in std::mem::take(&mut self.archive_operations) {
            let next_operation = match operation {
                operation if self.rng.random_bool(0.9) => operation,
                operation if slot.is_some() && slot == self.hung_archive_slot => operation,
                ArchiveOperation::Execute(Request::PutPack { .. })
                    if self.now < self.next_pack_at
                        || slot.is_some_and(|slot| self.now < self.uploading_until[slot]) =>
                {
                    operation
                }
                ArchiveOperation::Execute(request) => {
                    self.manifest_lookup_count +=
                        usize::from(matches!(request, Request::HasManifest(_)));
                    if let Request::PutPack { parts } = &request {
                        self.next_pack_at = self.now + self.pack_interval;
                        if let Some(slot) = slot {
                            let frame_count: u32 = parts.iter().map(|part| part.frame_count).sum();
                            self.uploading_until[slot] =
                                self.now + self.upload_time_per_frame[slot] * frame_count;
                        }
                    }
                    ArchiveOperation::Respond(self.archive.execute(request).ok())
                }
                operation if slot.is_some_and(|slot| self.is_paused[slot]) => operation,
                ArchiveOperation::Respond(response) => {
                    if let Some(replica) = slot.and_then(|slot| self.replicas[slot].as_mut()) {
                        replica.handle_archive_response(request_id, response, self.now);
                    }
                    continue;
                }
            };
            self.archive_operations
                .push((slot, request_id, next_operation));
        }
    }

    fn dial_replicas(&mut self, node: usize) -> Vec<(kiln_protocol::ConnectionId, u8)> {
        let slots = (0..3).filter(|&slot| self.replicas[slot].is_some());
        slots
            .filter_map(|slot| Some((self.network.connect(node, slot)?, slot as u8)))
            .collect()
    }

    fn send_message(
        &mut self,
        node: usize,
        (connection, message): (kiln_protocol::ConnectionId, bytes::Bytes),
    ) {
        assert!(
            message.len() <= 64 << 20,
            "a message exceeds the transport's limit"
        );
        if let Some(messages) = &mut self.captured_messages {
            messages.push(message.clone());
        }
        let delay = Duration::from_millis(self.rng.random_range(0..=self.max_delay_ms));
        self.network
            .send(node, connection, Some(message), self.now + delay);
    }

    fn run_replica(&mut self, node: usize) {
        let Some(mut replica) = self.replicas.get_mut(node).and_then(Option::take) else {
            return;
        };
        for (connection, slot) in self.dial_replicas(node) {
            replica.handle_peer_connected(connection, slot);
        }
        if self.rng.random_bool(self.sync_probabilities[node]) {
            self.disks[node].complete_write();
        }
        while let Some((connection, message)) = self.network.receive(node, self.now) {
            match message {
                Some(message) => replica
                    .handle_message(connection, message, self.now)
                    .unwrap(),
                None => replica.handle_disconnected(connection),
            }
        }
        replica.handle_timeout(self.now).unwrap();
        match replica.poll_crash_record(self.now) {
            Some(CrashRecordUpdate::Replace(bytes)) => self.crash_records[node] = bytes,
            Some(CrashRecordUpdate::Append(bytes)) => self.crash_records[node].extend(bytes),
            None => {}
        }
        while let Some(transmission) = replica.poll_transmit() {
            self.send_message(node, transmission);
        }
        while let Some((request_id, request)) = replica.poll_archive_request() {
            self.archive_operations.push((
                Some(node),
                request_id,
                ArchiveOperation::Execute(request),
            ));
        }
        self.replicas[node] = Some(replica);
    }

    fn run_writer(&mut self, node: usize) {
        let Some(mut writer) = self.writers.remove(&node) else {
            return;
        };
        for (connection, slot) in self.dial_replicas(node) {
            writer.handle_connected(connection, ReplicaId { group: 0, slot }, self.now);
        }
        while let Some((connection, message)) = self.network.receive(node, self.now) {
            match message {
                Some(message) => writer
                    .handle_message(connection, message, self.now)
                    .unwrap(),
                None => writer.handle_disconnected(connection, self.now),
            }
        }
        if writer
            .poll_timeout()
            .is_some_and(|deadline| deadline <= self.now)
        {
            writer.handle_timeout(self.now);
        }
        while let Some(transmission) = writer.poll_transmit() {
            self.send_message(node, transmission);
        }
        while let Some(event) = writer.poll_event() {
            self.check_event(node, event);
        }
        self.writers.insert(node, writer);
    }

    fn check_event(&mut self, node: usize, event: WriterEvent) {
        let handle = match event {
            WriterEvent::Orphan { call_id } => return self.orphans.push((node, call_id)),
            WriterEvent::Durable { handle, .. }
            | WriterEvent::Fenced { handle }
            | WriterEvent::TakenOver { handle, .. }
            | WriterEvent::TakeoverFailed { handle, .. }
            | WriterEvent::FramesRead { handle, .. } => handle,
        };
        let ownership = self
            .owners
            .get_mut(&(node, handle))
            .expect("an event names a released handle");
        let history = self
            .histories
            .entry(ownership.call_id)
            .or_insert_with(|| History::new(bytes::Bytes::new()));
        match (event, ownership.state) {
            (WriterEvent::Durable { length, .. }, OwnerState::Owning { term, .. }) => {
                history.check_durable(term, length);
                ownership.durable_count = length.entry_count();
            }
            (
                WriterEvent::FramesRead {
                    first_frame,
                    frames,
                    ..
                },
                OwnerState::Owning { term, .. },
            ) => {
                let expected = pack_frames(history.get_adopted_entries(term), first_frame);
                let [frames, expected] = [&frames[..], &expected[..]]
                    .map(|bytes| parse_packed::<CallerFrame>(bytes).unwrap());
                assert_eq!(frames.len(), expected.len());
                for ((frame, expected), index) in frames.iter().zip(expected).zip(first_frame..) {
                    match ownership.lost_frames.contains(&index) {
                        true => assert_eq!(frame.flags, CallerFrame::LOST),
                        false => assert!(frame == expected, "frame {index} is wrong"),
                    }
                }
                ownership.first_frame_read = Some(first_frame);
            }
            (WriterEvent::Fenced { .. }, OwnerState::Owning { .. }) => {
                ownership.state = OwnerState::Fenced
            }
            (WriterEvent::TakeoverFailed { error, .. }, OwnerState::TakingOver) => {
                ownership.state = OwnerState::Failed(error)
            }
            (
                WriterEvent::TakenOver {
                    term,
                    length,
                    records,
                    last_frame,
                    idle_duration,
                    ..
                },
                OwnerState::TakingOver,
            ) => {
                ownership.idle_duration = idle_duration;
                let claim = match ownership.claim {
                    Some(Claim::Resume {
                        leg,
                        resume_counter,
                        ..
                    }) => Some((leg, resume_counter)),
                    _ => None,
                };
                history.check_takeover(term, claim, length, &records, last_frame);
                ownership.state = OwnerState::Owning {
                    term,
                    leg: claim.map_or(0, |(leg, _)| leg),
                };
                ownership.appended_count = length.entry_count();
                ownership.durable_count = length.entry_count();
            }
            (event, state) => panic!("unexpected {event:?} in state {state:?}"),
        }
    }
}
