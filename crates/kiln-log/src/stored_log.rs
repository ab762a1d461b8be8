//! One replica's durable state of one call, and the rules that change it. The same rules apply to
//! live requests and to the replay of the journal.

mod eviction;

use std::ops::Range;

use bytes::Bytes;
use kiln_archive::AudioPart;
use kiln_protocol::CallId;
use kiln_protocol::frame::parse_packed;
use kiln_protocol::frame_codec::EncodedFrames;
use rustc_hash::FxHashSet;

pub(crate) use self::eviction::EvictedItem;
use self::eviction::RecordSpill;
use crate::frame_buffer::FrameBuffer;
use crate::incarnation::Origin;
use crate::run::{Payload, Run};
use crate::wire::{CallState, ClientClaim, LogSuffix, LogVersion};
use crate::{LogLength, LoggedRecord};

/// A replay of up to 2 minutes is kept in memory even if it is archived.
const MAX_REPLAY_FRAMES: u32 = 6000;

/// Why a run was not appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rejection {
    /// A higher term is promised.
    Fenced,
    /// The log lacks entries that precede the run, or the start of its term.
    Gap,
}

#[derive(Clone)]
pub(crate) struct StoredLog {
    pub promised_term: u32,
    /// The log is a prefix of the log of this term's writer, and includes all that it adopted.
    last_term: u32,
    /// A lower bound on the committed entries. No later term changes them.
    committed_count: u32,
    /// The first frame that a new owner needs.
    pub replay_start: u32,
    is_closed: bool,
    pub frames: FrameBuffer,
    /// The records after the first `evicted_record_count`, which are committed.
    pub records: Vec<LoggedRecord>,
    evicted_record_count: u32,
    record_spill: Option<Box<RecordSpill>>,
    pub claim: ClientClaim,
    /// The archived frames, from frame 0. Only committed frames are archived, so the parts of
    /// different replicas agree wherever they overlap.
    pub parts: Vec<AudioPart>,
    /// The highest end of a part.
    archived_frame_count: u32,
    pub origin: Box<Origin>,
    /// The highest committed count that any replica has found in its journal at start.
    pub replayed_committed_count: u32,
    /// Committed entries that a recovery found on no replica, because two disks were damaged.
    pub lost_entry_count: u32,
}

impl StoredLog {
    pub fn new(origin: Origin) -> Self {
        Self {
            promised_term: 0,
            last_term: 0,
            committed_count: 0,
            replay_start: 0,
            is_closed: false,
            frames: FrameBuffer::default(),
            records: Vec::new(),
            evicted_record_count: 0,
            record_spill: None,
            claim: ClientClaim::default(),
            parts: Vec::new(),
            archived_frame_count: 0,
            origin: Box::new(origin),
            replayed_committed_count: 0,
            lost_entry_count: 0,
        }
    }

    #[inline]
    pub fn entry_count(&self) -> u32 {
        self.frames.end() + self.record_count()
    }

    #[inline]
    pub fn record_count(&self) -> u32 {
        self.records.len() as u32 + self.evicted_record_count
    }

    pub fn version(&self) -> LogVersion {
        LogVersion {
            last_term: self.last_term,
            entry_count: self.entry_count(),
        }
    }

    pub fn committed_count(&self) -> u32 {
        self.committed_count
    }

    pub fn committed_length(&self) -> LogLength {
        self.split_entry_count(self.committed_count)
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    pub fn is_close_committed(&self) -> bool {
        self.is_closed && self.committed_count == self.entry_count()
    }

    pub fn archived_frame_count(&self) -> u32 {
        self.archived_frame_count
    }

    /// Appends the part of `run` that is new. Repeating a run changes nothing. `run` is part of
    /// `message`, and the journal's copy ends at `end_address`.
    #[inline]
    pub fn apply_run(
        &mut self,
        run: &Run<'_>,
        message: &Bytes,
        end_address: u64,
    ) -> Result<(), Rejection> {
        if run.term < self.promised_term {
            return Err(Rejection::Fenced);
        }
        let held_count = self
            .entry_count()
            .checked_sub(run.first_index)
            .ok_or(Rejection::Gap)?;
        match run.payload {
            Payload::TermStart(start) if run.term > self.last_term => {
                self.start_term(run, start.base_term)?
            }
            _ if run.term != self.last_term => return Err(Rejection::Gap),
            Payload::Frames(group) => {
                let address = end_address - group.as_bytes().len() as u64;
                self.frames
                    .push_group(group, message, held_count, Some(address))
            }
            Payload::Record { body, is_close } if held_count == 0 => {
                let body = Bytes::copy_from_slice(body);
                self.records.push(LoggedRecord {
                    frame_count: self.frames.end(),
                    body,
                });
                self.is_closed = is_close;
            }
            Payload::Record { .. } | Payload::TermStart(_) => {}
        }
        self.raise_committed_count(run.committed_count);
        self.replay_start = self.replay_start.max(run.replay_start);
        Ok(())
    }

    /// Takes from `state` whatever is newer. The entry journal's copy of it ends at `end_address`.
    pub fn merge_state(&mut self, state: &CallState, end_address: Option<u64>) {
        self.claim = self.claim.max(state.claim);
        self.replayed_committed_count = self
            .replayed_committed_count
            .max(state.replayed_committed_count());
        self.lost_entry_count = self.lost_entry_count.max(state.lost_entry_count());
        self.merge_parts(&state.parts);
        if let Some(suffix) = state
            .suffix
            .as_ref()
            .filter(|_| state.version > self.version())
        {
            self.replace_suffix(suffix, state, end_address);
        }
        // Every log of the sender's term or a later one holds what the sender knew as committed.
        if self.last_term >= state.version.last_term {
            self.raise_committed_count(state.committed_count);
        }
        self.promised_term = self
            .promised_term
            .max(state.promised_term)
            .max(self.last_term);
        self.replay_start = self.replay_start.max(state.replay_start);
        self.drop_archived_frames();
    }

    /// Adds `part` if it extends the archived frames without a gap, and returns whether it does.
    pub fn add_part(&mut self, part: &AudioPart) -> bool {
        let is_next = (part.first_frame..part.end_frame()).contains(&self.archived_frame_count());
        if is_next {
            self.parts.push(*part);
            self.archived_frame_count = part.end_frame();
        }
        is_next
    }

    /// Adds each new part that leaves no gap. One that adds no caller frame may hold agent audio.
    pub fn merge_parts(&mut self, parts: &[AudioPart]) {
        let pairs = parts.iter().zip(&self.parts);
        let common_count = pairs.take_while(|(new, known)| new == known).count();
        let mut known_parts = None;
        for part in &parts[common_count..] {
            if self.add_part(part) || part.first_frame > self.archived_frame_count {
                continue;
            }
            let own_parts = self.parts[common_count..].iter().copied();
            if (known_parts.get_or_insert_with(|| FxHashSet::from_iter(own_parts))).insert(*part) {
                self.parts.push(*part);
            }
        }
    }

    pub fn drop_archived_frames(&mut self) {
        let first_frame = self.find_first_retained_frame();
        self.frames
            .drop_frames_before(first_frame.min(self.find_resident_replay_start()));
        self.frames.compact_groups_before(first_frame);
    }

    /// Returns the frames that [`Self::build_state`] includes for `first_index`, or more of them
    /// while the records are evicted.
    pub fn find_suffix_frames(&self, first_index: u32) -> Range<u32> {
        let frame_count = match self.evicted_record_count {
            0 => {
                self.split_entry_count(first_index.min(self.entry_count()))
                    .frame_count
            }
            _ => first_index.saturating_sub(self.record_count()),
        };
        frame_count
            .saturating_sub(1)
            .max(self.find_first_retained_frame())..self.frames.end()
    }

    /// Builds the state that records the promised term and the claim, but no entries.
    pub fn build_promise(&self, call_id: CallId) -> CallState {
        CallState {
            call_id,
            origin: self.origin.encode(),
            promised_term: self.promised_term,
            claim: self.claim,
            replayed_committed_count: Some(self.replayed_committed_count)
                .filter(|&count| count > self.committed_count),
            lost_entry_count: Some(self.lost_entry_count).filter(|&count| count > 0),
            ..Default::default()
        }
    }

    /// Builds the whole state. With `first_index`, which the receiver must know as committed, it
    /// includes the records and the unarchived frames from that entry on, which must be resident.
    pub fn build_state(&self, call_id: CallId, first_index: Option<u32>) -> CallState {
        CallState {
            parts: self.parts.clone(),
            ..self.build_state_without_parts(call_id, first_index)
        }
    }

    pub fn build_state_without_parts(
        &self,
        call_id: CallId,
        first_index: Option<u32>,
    ) -> CallState {
        let suffix = first_index.map(|index| {
            let start = self.split_entry_count(index.min(self.entry_count()));
            let first_frame = self.find_suffix_frames(index).start;
            LogSuffix {
                first_record: start.record_count,
                records: self.records[start.record_count as usize..].to_vec(),
                first_frame,
                frames: None,
                is_closed: self.is_closed,
            }
        });
        CallState {
            version: self.version(),
            committed_count: self.committed_count,
            replay_start: self.replay_start,
            frame_groups: suffix.as_ref().map_or_else(Bytes::new, |suffix| {
                self.copy_groups(suffix.first_frame..self.frames.end())
            }),
            suffix,
            ..self.build_promise(call_id)
        }
    }

    /// Returns the committed prefix that ends with the last archived frame.
    pub fn find_archived_prefix(&self) -> LogLength {
        let frame_count = (self.archived_frame_count()).min(self.committed_length().frame_count);
        let mut records = self.records.iter();
        let last_record = records.rposition(|record| record.frame_count < frame_count);
        LogLength {
            frame_count,
            record_count: last_record.map_or(0, |index| index as u32 + 1),
        }
    }

    /// Like [`Self::build_state_without_parts`], for a log that ends after [`Self::find_archived_prefix`].
    pub fn build_archived_state(&self, call_id: CallId, first_index: u32) -> CallState {
        let (start, end) = (
            self.split_entry_count(first_index),
            self.find_archived_prefix(),
        );
        let mut first_frame = self.find_first_retained_frame();
        if first_frame < self.frames.evicted_end() {
            // Later frames exist, so a takeover does not need this one.
            first_frame = first_frame.max(end.frame_count);
        }
        CallState {
            version: LogVersion {
                last_term: self.last_term,
                entry_count: end.entry_count(),
            },
            committed_count: end.entry_count(),
            suffix: Some(LogSuffix {
                first_record: start.record_count,
                records: self.records[start.record_count as usize..end.record_count as usize]
                    .to_vec(),
                first_frame,
                frames: None,
                is_closed: false,
            }),
            frame_groups: self.copy_groups(first_frame..end.frame_count),
            ..self.build_state_without_parts(call_id, None)
        }
    }

    fn copy_groups(&self, frames: Range<u32>) -> Bytes {
        self.frames.share_range(frames).concat().into()
    }

    /// Returns the first frame that stays in memory for a takeover.
    pub fn find_resident_replay_start(&self) -> u32 {
        let is_recent = self.replay_start >= self.frames.end().saturating_sub(MAX_REPLAY_FRAMES);
        if is_recent && !self.is_close_committed() {
            self.replay_start
        } else {
            u32::MAX
        }
    }

    /// The last committed frame is retained even if it is archived, because a takeover needs it at once.
    fn find_first_retained_frame(&self) -> u32 {
        let last_frame = self.committed_length().frame_count.saturating_sub(1);
        last_frame
            .min(self.archived_frame_count)
            .max(self.frames.start())
    }

    /// Counts the frames and the records among the first `entry_count` entries. It searches from
    /// the end, because callers ask about recent entries. Those must include all evicted records.
    fn split_entry_count(&self, entry_count: u32) -> LogLength {
        let mut records = self
            .records
            .iter()
            .zip(self.evicted_record_count..self.record_count());
        let last_included =
            records.rfind(|(record, index)| record.frame_count + index < entry_count);
        let record_count = last_included.map_or(self.evicted_record_count, |(_, index)| index + 1);
        LogLength {
            frame_count: entry_count - record_count,
            record_count,
        }
    }

    #[inline]
    fn raise_committed_count(&mut self, count: u32) {
        self.committed_count = self.committed_count.max(count.min(self.entry_count()));
    }

    /// Truncates the log to the one that the writer adopted, if that is a prefix of this log. The
    /// term changes only together with the whole adopted log, never for part of it.
    #[cold]
    fn start_term(&mut self, run: &Run<'_>, base_term: u32) -> Result<(), Rejection> {
        let length = self.split_entry_count(run.first_index.max(self.committed_count));
        let is_prefix = run.first_index == self.committed_count
            || (run.first_index > self.committed_count && base_term == self.last_term);
        if !is_prefix || length.frame_count < self.frames.start() {
            return Err(Rejection::Gap);
        }
        self.is_closed &= run.first_index == self.entry_count();
        self.records
            .truncate((length.record_count - self.evicted_record_count) as usize);
        self.frames.truncate(length.frame_count);
        self.last_term = run.term;
        self.promised_term = run.term;
        Ok(())
    }

    /// Does nothing unless the entries before `suffix` are committed here or archived.
    fn replace_suffix(&mut self, suffix: &LogSuffix, state: &CallState, end_address: Option<u64>) {
        let last_term = state.version.last_term;
        if self.is_close_committed() {
            self.last_term = last_term;
            return;
        }
        let committed = self.committed_length();
        let Ok(packed_frames) = parse_packed(suffix.frames()) else {
            return;
        };
        if suffix.first_record > committed.record_count {
            return;
        }
        if (self.frames.start()..=committed.frame_count).contains(&suffix.first_frame) {
            // Evicted frames are committed, so `suffix` has the same ones.
            self.frames
                .truncate(suffix.first_frame.max(self.frames.evicted_end()));
        } else if suffix.first_frame <= self.archived_frame_count() {
            self.frames = FrameBuffer::starting_at(suffix.first_frame);
        } else {
            return;
        }
        let held_count = self.frames.end() - suffix.first_frame;
        self.frames.extend(
            packed_frames.get(held_count as usize..).unwrap_or_default(),
            &[],
        );
        let (mut groups, mut first_frame) = (&state.frame_groups[..], suffix.first_frame);
        while let Some(group) = EncodedFrames::parse(&mut groups) {
            let address =
                end_address.map(|end| end - (group.as_bytes().len() + groups.len()) as u64);
            self.frames.push_group(
                group,
                &state.frame_groups,
                self.frames.end() - first_frame,
                address,
            );
            first_frame += group.frame_count();
        }
        let first_record = suffix.first_record.max(self.evicted_record_count);
        self.records
            .truncate((first_record - self.evicted_record_count) as usize);
        let new_records = suffix
            .records
            .iter()
            .skip((first_record - suffix.first_record) as usize);
        // Copied, so that a record does not keep the whole message allocated.
        self.records.extend(new_records.map(|record| LoggedRecord {
            frame_count: record.frame_count,
            body: Bytes::copy_from_slice(&record.body),
        }));
        self.is_closed = suffix.is_closed;
        self.last_term = last_term;
        self.committed_count = self.committed_count.min(self.entry_count());
    }
}
