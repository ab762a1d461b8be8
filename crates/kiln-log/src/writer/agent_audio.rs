//! Sends the agent's audio to the replica that uploads the call, and keeps it until it is archived.
//!
//! That replica holds a *chunk* in memory only, and adds it to the call's next part. Every replica
//! confirms the chunk when it learns of that part, so that any of them can write the manifest. A
//! chunk that is not confirmed in time is *attached* to a caller frame instead, which all replicas journal.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::frame::{AgentFrame, SentFrame};
use kiln_protocol::{CallId, Timestamp};

use super::group::{Group, Link, Outbox};
use super::{AgentAudioCopies, Call, CallHandle, CallKey, Writer, find_call};
use crate::REPLICA_COUNT;
use crate::chunk::{Chunk, ChunkId, MAX_CHUNK_AGE};
use crate::upload_order::UploadOrder;
use crate::wire::AGENT_AUDIO_TAG;

/// Fewer frames wait for more of their call, until the next [`SEAL_INTERVAL`].
const MIN_CHUNK_FRAMES: usize = 10;
const SEAL_INTERVAL: Duration = Duration::from_millis(150);
/// A smaller batch is sent at the next tick.
const MAX_BATCH_BYTES: usize = 128 << 10;

/// A set of slots, with one bit for each.
type SlotMask = u8;

struct RetainedChunk {
    key: CallKey,
    group_index: u16,
    /// The number of the call's previous chunk.
    previous_number: Option<u32>,
    sent_at: Timestamp,
    confirmed_slots: SlotMask,
    /// An encoded [`Chunk`], or empty once it is archived or attached.
    bytes: Vec<u8>,
}

/// The chunks of all calls that may not be archived yet, by consecutive numbers.
#[derive(Default)]
pub(super) struct RetainedChunks {
    chunks: VecDeque<RetainedChunk>,
    first_number: u32,
    seal_deadline: Timestamp,
}

impl RetainedChunks {
    fn get_mut(&mut self, number: u32) -> Option<&mut RetainedChunk> {
        (self.chunks).get_mut(number.wrapping_sub(self.first_number) as usize)
    }
}

/// The agent audio of one call.
#[derive(Default)]
pub(super) struct CallAudio {
    unsent_frames: Vec<SentFrame>,
    last_chunk_number: Option<u32>,
}

struct Targets([SlotMask; UploadOrder::COUNT]);

impl Default for Targets {
    fn default() -> Self {
        Self([0; UploadOrder::COUNT])
    }
}

impl Targets {
    #[inline]
    fn get_slots(&self, call_id: CallId) -> SlotMask {
        self.0[UploadOrder::from_call_id(call_id).index()]
    }
}

/// Where a group gets agent audio.
#[derive(Default)]
pub(super) struct AudioRoutes {
    /// By a call's upload order, the replicas that get its chunks. Empty if its audio is attached.
    targets: Targets,
    /// The replicas that must confirm a chunk. The others learn of its part when they catch up.
    answering_slots: SlotMask,
    confirmation_timeout: Duration,
    /// No chunk is attached before this time, because the disks have been short of space or bandwidth.
    attach_after: Timestamp,
    batches: [Vec<u8>; REPLICA_COUNT],
}

impl AudioRoutes {
    fn is_archived(&self, chunk: &RetainedChunk) -> bool {
        self.answering_slots & !chunk.confirmed_slots == 0
            && chunk.confirmed_slots.count_ones() as usize > REPLICA_COUNT / 2
    }
}

impl Group {
    /// Follows the replicas' own choice of an uploader. A wrong guess only costs a timeout.
    fn update_audio_routes(&mut self, zone: usize, now: Timestamp) {
        let is_disk_exhausted = self.is_disk_exhausted(now);
        let links = (self.links.each_ref()).map(|link| {
            link.as_ref()
                .filter(|link| link.is_answering() && !link.has_overflowed())
        });
        let get_timeout_ms = |link: &Link| link.status().agent_audio_timeout_ms;
        let routes = &mut self.audio_routes;
        routes.answering_slots = (0..REPLICA_COUNT)
            .map(|slot| SlotMask::from(links[slot].is_some()) << slot)
            .sum();
        let timeouts_ms = links.iter().flatten().map(|link| get_timeout_ms(link));
        // A replica of an earlier release has no timeout, and confirms nothing.
        let can_confirm = timeouts_ms.clone().flatten().count() > REPLICA_COUNT / 2
            && timeouts_ms.clone().all(|timeout_ms| timeout_ms.is_some());
        if let Some(timeout_ms @ 1..) = timeouts_ms.flatten().max() {
            routes.confirmation_timeout = Duration::from_millis(timeout_ms.into());
        }
        if is_disk_exhausted
            || (links.iter().flatten()).any(|link| link.status().is_deferring_uploads())
        {
            routes.attach_after = now + routes.confirmation_timeout;
        }
        let shares = links.map(|link| link.map_or(0, |link| link.status().upload_share()));
        routes.targets.0 = UploadOrder::build_table(|order| {
            let mut uploaders = order
                .list_slots(shares)
                .into_iter()
                .filter(|&slot| links[slot].is_some_and(|link| link.status().is_archiving()));
            let uploader = uploaders
                .next()
                .filter(|&slot| can_confirm && links[slot].and_then(get_timeout_ms) > Some(0));
            // The loss of the writer's zone must leave a copy.
            let standby = uploaders.next().filter(|_| uploader == Some(zone));
            (uploader.into_iter().chain(standby)).fold(0, |mask, slot| mask | 1 << slot)
        });
    }

    fn push_chunk(&mut self, slots: SlotMask, bytes: &[u8], outbox: &mut Outbox) {
        for slot in (0..REPLICA_COUNT).filter(|slot| slots & 1 << slot != 0) {
            let batch = &mut self.audio_routes.batches[slot];
            if batch.is_empty() {
                batch.push(AGENT_AUDIO_TAG);
            }
            batch.extend_from_slice(bytes);
            if batch.len() >= MAX_BATCH_BYTES {
                self.flush_audio_batch(slot, outbox);
            }
        }
    }

    /// Sends a chunk to each replica that may lack it, because any may upload the call's last part.
    fn broadcast_chunk(&mut self, chunk: &RetainedChunk, outbox: &mut Outbox) {
        self.push_chunk(!chunk.confirmed_slots, &chunk.bytes, outbox);
    }

    fn flush_audio_batch(&mut self, slot: usize, outbox: &mut Outbox) {
        let batch = &mut self.audio_routes.batches[slot];
        let link = self.links[slot].as_ref();
        if let Some(link) = link.filter(|link| !link.has_overflowed())
            && link.status().agent_audio_timeout_ms.is_some()
            && !batch.is_empty()
        {
            let message = std::mem::replace(batch, Vec::with_capacity(batch.len() * 3 / 2));
            outbox.messages.push_back((link.connection, message.into()));
        }
        batch.clear();
    }

    fn flush_audio_batches(&mut self, outbox: &mut Outbox) {
        (0..REPLICA_COUNT).for_each(|slot| self.flush_audio_batch(slot, outbox));
    }
}

impl Writer {
    /// Stores agent frames that were sent before the next caller frame. They are not entries, and
    /// nothing waits for them. Those that need the journals are omitted while the group needs all of
    /// its disks' space or bandwidth for the entries.
    #[inline]
    pub fn attach_agent_frames(
        &mut self,
        handle: CallHandle,
        frames: &[AgentFrame],
        copies: AgentAudioCopies,
    ) {
        let Some(Call {
            key,
            tail: Some(tail),
            group_index,
            audio,
            ..
        }) = self.calls.get_mut(handle.index())
        else {
            return;
        };
        let caller_index = tail.end_length().frame_count;
        let frames = frames.iter().map(|frame| SentFrame {
            caller_index,
            epoch: frame.epoch,
            index: frame.index,
            audio: frame.audio,
        });
        let group = &self.groups[usize::from(*group_index)];
        let has_uploader = group.audio_routes.targets.get_slots(tail.call_id) != 0;
        let is_disk_exhausted = || group.is_disk_exhausted(self.now);
        if has_uploader && (copies == AgentAudioCopies::Uploader || is_disk_exhausted()) {
            audio.unsent_frames.extend(frames);
            if audio.unsent_frames.len() >= MIN_CHUNK_FRAMES {
                let key = *key;
                self.seal_chunk(key);
            }
        } else if is_disk_exhausted() {
            self.outbox.statistics.omitted_agent_frames += frames.len() as u64;
        } else {
            self.outbox.statistics.journaled_agent_frames += frames.len() as u64;
            tail.push_sent_frames(frames);
        }
    }

    /// Sends the call's unsent frames as a chunk.
    pub(super) fn seal_chunk(&mut self, key: CallKey) {
        let Some(call) = find_call(&mut self.calls, key) else {
            return;
        };
        let Some(tail) = (call.tail.as_ref()).filter(|_| !call.audio.unsent_frames.is_empty())
        else {
            return;
        };
        let retained = &mut self.retained_chunks;
        let number = (retained.first_number).wrapping_add(retained.chunks.len() as u32);
        let id = ChunkId::new(self.outbox.writer_id, number);
        let bytes = Chunk::encode(tail.call_id, id, &call.audio.unsent_frames);
        call.audio.unsent_frames.clear();
        let group = &mut self.groups[usize::from(call.group_index)];
        let slots = group.audio_routes.targets.get_slots(tail.call_id);
        // The route may have ended since the frames were buffered.
        let slots = if slots == 0 { SlotMask::MAX } else { slots };
        group.push_chunk(slots, &bytes, &mut self.outbox);
        retained.chunks.push_back(RetainedChunk {
            key,
            group_index: call.group_index,
            previous_number: call.audio.last_chunk_number.replace(number),
            sent_at: self.now,
            confirmed_slots: 0,
            bytes,
        });
    }

    /// Sends all of a call's unarchived audio to every replica, because this writer will not
    /// repeat it: the call closes, or the process is about to release it and exit.
    pub fn broadcast_call_audio(&mut self, handle: CallHandle) {
        let call = &mut self.calls[handle.index()];
        let unattached_frames = call
            .tail
            .iter_mut()
            .flat_map(|tail| tail.drain_unattached());
        call.audio.unsent_frames.extend(unattached_frames);
        let key = call.key;
        self.seal_chunk(key);
        let call = &self.calls[handle.index()];
        let group = &mut self.groups[usize::from(call.group_index)];
        let mut number = call.audio.last_chunk_number;
        while let Some(chunk) = number.and_then(|number| self.retained_chunks.get_mut(number)) {
            if !chunk.bytes.is_empty() {
                group.broadcast_chunk(chunk, &mut self.outbox);
                chunk.bytes = Vec::new();
            }
            number = chunk.previous_number;
        }
        group.flush_audio_batches(&mut self.outbox);
    }

    pub(super) fn handle_chunk_confirmation(&mut self, slot: usize, numbers: &[u32]) {
        for &number in numbers {
            if let Some(chunk) = self.retained_chunks.get_mut(number) {
                chunk.confirmed_slots |= 1 << slot;
                if (self.groups[usize::from(chunk.group_index)].audio_routes).is_archived(chunk) {
                    chunk.bytes = Vec::new();
                }
            }
        }
    }

    pub(super) fn handle_audio_tick(&mut self, now: Timestamp) {
        for group in &mut self.groups {
            group.update_audio_routes(self.zone, now);
        }
        if now >= self.retained_chunks.seal_deadline {
            self.retained_chunks.seal_deadline = now + SEAL_INTERVAL;
            let calls = self.calls.iter().map(|(_, call)| call);
            let calls = calls.filter(|call| !call.audio.unsent_frames.is_empty());
            for key in Vec::from_iter(calls.map(|call| call.key)) {
                self.seal_chunk(key);
            }
        }
        self.attach_overdue_chunks(now);
        for group in &mut self.groups {
            group.flush_audio_batches(&mut self.outbox);
        }
    }

    /// Attaches about one frame for each call in a tick, which adds at most 40% to the journals' load.
    fn attach_overdue_chunks(&mut self, now: Timestamp) {
        let (retained, mut attached_count) = (&mut self.retained_chunks, 0);
        while let Some(chunk) = retained.chunks.front() {
            let group = &mut self.groups[usize::from(chunk.group_index)];
            if let Some(frames) = Chunk::parse(&mut &chunk.bytes[..]).map(Chunk::decode_frames)
                && !group.audio_routes.is_archived(chunk)
            {
                let frame_count = frames.len() as u64;
                let tail =
                    find_call(&mut self.calls, chunk.key).and_then(|call| call.tail.as_mut());
                if now >= chunk.sent_at + MAX_CHUNK_AGE {
                    self.outbox.statistics.omitted_agent_frames += frame_count;
                } else if now < chunk.sent_at + group.audio_routes.confirmation_timeout
                    || attached_count > self.linger_deadlines.len() as u64
                    || now < group.audio_routes.attach_after
                {
                    return;
                } else if let Some(tail) = tail {
                    attached_count += frame_count;
                    self.outbox.statistics.journaled_agent_frames += frame_count;
                    tail.push_sent_frames(frames.iter().copied());
                } else {
                    attached_count += frame_count;
                    group.broadcast_chunk(chunk, &mut self.outbox);
                }
            }
            retained.chunks.pop_front();
            retained.first_number = retained.first_number.wrapping_add(1);
        }
    }
}
