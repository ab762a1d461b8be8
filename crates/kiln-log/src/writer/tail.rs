//! The entries of one term of a call that are not yet durable, and the replicas' votes on them.

use std::collections::VecDeque;

use bytes::Bytes;
use kiln_protocol::frame::{CallerFrame, SentFrame, slice_sent_frames};
use kiln_protocol::{CallId, Timestamp};

use super::group::{BatchBuilder, Group};
use super::{CallKey, Priority};
use crate::incarnation::Origin;
use crate::run::{Payload, Run, TermStart};
use crate::{FRAME_SIZE, LogLength, REPLICA_COUNT};

/// The capacity that the frame buffer returns to after a stall.
const RETAINED_CAPACITY: usize = 32;
/// The most agent frames that wait for one caller frame: the newest 30 s.
const MAX_SENT_FRAMES: usize = 1500;

pub(super) struct Tail {
    pub call_id: CallId,
    pub term: u32,
    /// Present until the start of the term is durable.
    term_start: Option<Box<TermStart>>,
    /// The entries before the tail: the durable ones, or the adopted log during `term_start`.
    base_count: u32,
    /// The records among the first `base_count` entries.
    pub base_record_count: u32,
    end_count: u32,
    /// The entries sent to the group; `None` until the start of the term is sent.
    pub sent_count: Option<u32>,
    /// The committed count that the group was last told.
    announced_count: u32,
    /// The entries that each replica has synced in this term, on its current connection.
    pub synced_counts: [Option<u32>; REPLICA_COUNT],
    frames: Vec<CallerFrame>,
    /// The agent frames that are stored with `frames`, or with the next caller frame.
    sent_frames: Vec<SentFrame>,
    /// Each record with its entry index.
    records: VecDeque<(u32, Bytes)>,
    record_bytes: usize,
    /// The replay start of a committed prefix.
    pub replay_start: u32,
    /// The oldest and the newest uncommitted replay start, each with the entry count that it needs.
    pending_replay_starts: [(u32, u32); 2],
    /// No deferred entry has been appended in this term.
    pub is_new: bool,
    pub is_closed: bool,
    /// The call is in its group's `deferred_calls` or `background_calls`.
    pub is_deferred: bool,
    pub priority: Priority,
    pub sent_at: Timestamp,
}

impl Tail {
    pub fn new(call_id: CallId, term: u32, term_start: TermStart, base_count: u32) -> Self {
        Self {
            call_id,
            term,
            term_start: Some(Box::new(term_start)),
            base_count,
            base_record_count: 0,
            end_count: base_count,
            sent_count: None,
            announced_count: 0,
            synced_counts: [None; REPLICA_COUNT],
            frames: Vec::new(),
            sent_frames: Vec::new(),
            records: VecDeque::new(),
            record_bytes: 0,
            replay_start: 0,
            pending_replay_starts: [(0, 0); 2],
            is_new: true,
            is_closed: false,
            is_deferred: false,
            priority: Priority::default(),
            sent_at: Timestamp::ZERO,
        }
    }

    /// The durable entries; `None` until the start of the term is durable.
    #[inline]
    pub fn committed_count(&self) -> Option<u32> {
        self.term_start.is_none().then_some(self.base_count)
    }

    /// Returns the origin of a new call until its open is durable.
    pub fn get_pending_origin(&self) -> Option<&Origin> {
        let start = self.term_start.as_ref()?;
        (self.term == super::FIRST_TERM).then_some(&start.origin)
    }

    pub fn has_unannounced_commit(&self) -> bool {
        self.committed_count() > Some(self.announced_count)
    }

    /// 0 until the start of the term is sent.
    #[inline]
    pub fn count_unsent_entries(&self) -> u32 {
        self.sent_count.map_or(0, |count| self.end_count - count)
    }

    pub fn count_unsent_frames(&self) -> u32 {
        let first_index = self.sent_count.unwrap_or(self.end_count);
        let records = self
            .records
            .iter()
            .rev()
            .take_while(|record| record.0 >= first_index);
        self.count_unsent_entries() - records.count() as u32
    }

    pub fn has_unsent_entries(&self) -> bool {
        self.sent_count < Some(self.end_count)
    }

    #[inline]
    pub fn pending_bytes(&self) -> usize {
        self.frames.len() * FRAME_SIZE + self.record_bytes
    }

    #[inline]
    pub fn base_length(&self) -> LogLength {
        LogLength {
            frame_count: self.base_count - self.base_record_count,
            record_count: self.base_record_count,
        }
    }

    #[inline]
    pub fn end_length(&self) -> LogLength {
        let record_count = self.base_record_count + self.records.len() as u32;
        LogLength {
            frame_count: self.end_count - record_count,
            record_count,
        }
    }

    #[inline]
    pub fn push_frames(&mut self, frames: &[CallerFrame]) {
        for frame in frames {
            self.frames.push(*frame);
        }
        self.end_count += frames.len() as u32;
    }

    /// Attaches `frames` to the next caller frame.
    pub fn push_sent_frames(&mut self, frames: impl Iterator<Item = SentFrame>) {
        let (caller_index, start) = (self.end_length().frame_count, self.count_attached());
        (self.sent_frames).extend(frames.map(|frame| SentFrame {
            caller_index,
            ..frame
        }));
        let excess_count = (self.sent_frames.len() - start).saturating_sub(MAX_SENT_FRAMES);
        self.sent_frames.drain(start..start + excess_count);
    }

    /// Removes the agent frames that wait for the next caller frame.
    pub fn drain_unattached(&mut self) -> impl Iterator<Item = SentFrame> {
        self.sent_frames.drain(self.count_attached()..)
    }

    fn count_attached(&self) -> usize {
        slice_sent_frames(&self.sent_frames, 0..self.end_length().frame_count).len()
    }

    #[inline]
    pub fn set_replay_start(&mut self, frame: u32) {
        self.pending_replay_starts[1] = (frame, self.end_count);
    }

    /// Also prefetches the unsent frames if the next one completes a run of `run_length`.
    #[inline]
    pub fn prefetch_next_frame(&self, run_length: u32) {
        let is_last = self.count_unsent_entries() + 1 == run_length;
        let frame_count = if is_last { run_length as usize } else { 1 };
        let start = self.frames.as_ptr_range().end.wrapping_sub(frame_count - 1);
        kiln_protocol::prefetch_bytes(start, frame_count * FRAME_SIZE);
        if !self.sent_frames.is_empty() {
            let unsent_count = (frame_count - 1).min(self.sent_frames.len());
            let start = self
                .sent_frames
                .as_ptr_range()
                .end
                .wrapping_sub(unsent_count);
            kiln_protocol::prefetch_bytes(start, (unsent_count + 1) * size_of::<SentFrame>());
        }
    }

    pub fn push_record(&mut self, body: Bytes) {
        self.record_bytes += body.len();
        self.records.push_back((self.end_count, body));
        self.end_count += 1;
    }

    /// Adds the unsent entries to `batch`, or a keepalive if there are none.
    #[inline]
    pub fn encode_unsent(&mut self, key: CallKey, batch: &mut BatchBuilder, now: Timestamp) {
        let start = self.sent_count.replace(self.end_count);
        self.encode_for_group(start, key, batch, now);
    }

    /// Adds a run that carries only the committed count. The start of the term must have been sent.
    pub fn encode_keepalive(&mut self, key: CallKey, batch: &mut BatchBuilder, now: Timestamp) {
        self.encode_for_group(self.sent_count, key, batch, now);
    }

    #[inline]
    fn encode_for_group(
        &mut self,
        start: Option<u32>,
        key: CallKey,
        batch: &mut BatchBuilder,
        now: Timestamp,
    ) {
        self.encode_sent_after(start, key, batch);
        self.announced_count = self.committed_count().unwrap_or(0);
        self.sent_at = now;
    }

    /// Adds the sent entries that follow the first `start` to `batch`. `None` includes the start of
    /// the term. `start` must be at least `committed_count`.
    #[inline]
    pub fn encode_sent_after(&self, start: Option<u32>, key: CallKey, batch: &mut BatchBuilder) {
        let mut push_run = |first_index, payload| {
            let committed_count = self.committed_count().unwrap_or(0);
            let Self { call_id, term, .. } = *self;
            batch.push_run(
                key,
                Run {
                    call_id,
                    term,
                    first_index,
                    committed_count,
                    replay_start: self.replay_start,
                    payload,
                },
            );
        };
        let end = self.sent_count.unwrap_or(self.base_count);
        let mut index = start.unwrap_or(self.base_count);
        match (start, &self.term_start) {
            (None, Some(term_start)) => push_run(index, Payload::TermStart(term_start)),
            _ if index == end => push_run(index, Payload::Frames((&[][..], &[][..]))),
            _ => {}
        }
        let mut record_offset = self.records.partition_point(|record| record.0 < index);
        while index < end {
            match self.records.get(record_offset) {
                Some((record_index, body)) if *record_index == index => {
                    let is_close = self.is_closed && index + 1 == self.end_count;
                    push_run(index, Payload::Record { body, is_close });
                    record_offset += 1;
                    index += 1;
                }
                next_record => {
                    let run_end = next_record.map_or(end, |record| record.0.min(end));
                    let to_offset = |index: u32| (index - self.base_count) as usize - record_offset;
                    let frames = &self.frames[to_offset(index)..to_offset(run_end)];
                    let first_frame = self.base_length().frame_count + to_offset(index) as u32;
                    let sent_frames = slice_sent_frames(
                        &self.sent_frames,
                        first_frame..first_frame + frames.len() as u32,
                    );
                    push_run(index, Payload::Frames((frames, sent_frames)));
                    index = run_end;
                }
            }
        }
    }

    /// Drops the entries that a quorum has synced. Returns whether `committed_count` rose.
    #[inline]
    pub fn advance_commit(&mut self, group: &Group) -> bool {
        let quorum_count = group
            .iter_quorums()
            .filter_map(|(first, second)| self.synced_counts[first].min(self.synced_counts[second]))
            .max();
        let Some(count) = quorum_count.filter(|&count| Some(count) > self.committed_count()) else {
            return false;
        };
        let mut frame_count = (count - self.base_count) as usize;
        while let Some((_, body)) = self.records.pop_front_if(|record| record.0 < count) {
            self.record_bytes -= body.len();
            self.base_record_count += 1;
            frame_count -= 1;
        }
        self.frames.drain(..frame_count);
        let sent_count =
            slice_sent_frames(&self.sent_frames, 0..count - self.base_record_count).len();
        self.sent_frames.drain(..sent_count);
        if self.frames.len() <= RETAINED_CAPACITY / 4 {
            self.frames.shrink_to(RETAINED_CAPACITY);
            self.sent_frames.shrink_to(RETAINED_CAPACITY);
        }
        for (frame, entry_count) in self.pending_replay_starts {
            if entry_count <= count {
                self.replay_start = self.replay_start.max(frame);
                self.pending_replay_starts[0] = self.pending_replay_starts[1];
            }
        }
        self.base_count = count;
        self.term_start = None;
        true
    }
}
