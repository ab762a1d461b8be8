//! One source's frames, from their arrival to their acknowledgement.

use std::collections::VecDeque;
use std::ops::Range;

use kiln_protocol::frame::CallerFrame;
use kiln_protocol::{FRAME_BYTES, FRAME_DURATION, Timestamp};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::silence::SkippedAudio;
use super::{MAX_DRIFT_FRAME_COUNT, MIN_WORD_FRAME_COUNT};
use crate::LogMark;

/// Identifies a frame by its audio, or else its key. A *filler* has neither: it is digital silence,
/// or a placeholder for audio that was lost, suppressed or on hold.
#[inline]
pub(super) fn compute_digest(frame: &CallerFrame) -> Option<u64> {
    if frame.audio != [frame.audio[0]; FRAME_BYTES] {
        return Some(xxh3_64(&frame.audio));
    }
    (frame.keypad != 0).then_some(frame.keypad.into())
}

/// A frame that is neither logged nor known to be a duplicate.
#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) struct PendingFrame {
    pub frame: CallerFrame,
    pub digest: Option<u64>,
    pub arrived_at: Timestamp,
    /// The log indexes of the fillers after the last audio, at `arrived_at`.
    pub log_tail: Range<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub(super) enum Alignment {
    Unknown,
    /// The source has fed the log, or delivered a duplicate or live audio, so `position` is valid.
    Aligned,
    /// A redundant source delivers other samples than the log has, for example after transcoding.
    Mismatched,
}

/// The frames below `next_sequence` are durable at `mark`.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Checkpoint {
    mark: LogMark,
    next_sequence: u32,
    /// This many of those frames are the last ones before `mark`, so each is durable earlier.
    run_length: u32,
}

// The fields that each frame touches come first.
#[derive(Clone, Debug, PartialEq, Hash)]
#[repr(C)]
pub(super) struct Input {
    pub source: u32,
    pub next_sequence: u32,
    pub acknowledged_count: u32,
    /// The log index after the last frame that this source fed or matched.
    pub cursor: u32,
    /// The sequence number that followed that frame.
    pub cursor_sequence: u32,
    /// `cursor`, advanced by the fillers since: the estimated log index of the next frame.
    /// Before the alignment it is a lower bound.
    pub position: u32,
    pub is_redundant: bool,
    /// False after a takeover, because only the client knows which duplicates were acknowledged.
    pub is_sequence_known: bool,
    /// Whether more frames can arrive now.
    pub is_delivering: bool,
    /// This copy has been unreachable, and has delivered no frame since.
    pub is_absent_copy: bool,
    pub alignment: Alignment,
    pub pending: VecDeque<PendingFrame>,
    checkpoints: SmallVec<[Checkpoint; 1]>,
    /// Orders the primary sources as the carrier does: the source's number, or a later owner number.
    /// `None` while it waits to become the owner.
    pub rank: Option<u32>,
    /// The owner number of a source that got its call back. It applies from the source's next loss,
    /// because until then the carrier may still move to the owner in between.
    pub next_rank: Option<u32>,
    /// The frames below this sequence number cannot have `next_rank`.
    pub backlog_end: u32,
    /// The offset of the last `SourceAligned`. `None` if a gap has followed it.
    pub logged_offset: Option<i64>,
    /// The fillers that stood for frames of the gap at `position`.
    pub gap_filler_count: u32,
    /// The fillers since the last audio that claimed silence where the log has audio.
    pub unmatched_filler_count: u32,
    /// After a takeover and until the source attaches, the sequence number that belongs at `position`.
    pub position_sequence: Option<u32>,
    /// The length of a loss that the source has revealed beyond the end of the log.
    pub unlogged_loss_count: u32,
    /// The source has reported a loss where the log ends in another source's fillers.
    pub has_unlogged_loss: bool,
    /// The audio since the source got its call back follows this log index.
    pub min_late_position: u32,
    /// The frame counts of the source and of the log when the source was added, or became the owner
    /// without a frame.
    pub start: (u32, u32),
    pub skipped_audio: SkippedAudio,
    pub silence_confirmed_at: Timestamp,
    /// The copy has disproved another source's loss, and none of its audio has matched since.
    pub is_witness: bool,
    /// The copy became the feed while it was `Mismatched`, so no other source will match its audio.
    pub has_fed_mismatched: bool,
    /// The `position` after the last placeholder for a loss that stood for a logged frame.
    pub loss_end: u32,
}

impl Input {
    pub fn new(source: u32, is_redundant: bool, cursor: u32, position: u32) -> Self {
        Self {
            source,
            next_sequence: 0,
            acknowledged_count: 0,
            cursor,
            cursor_sequence: 0,
            position,
            is_redundant,
            is_sequence_known: true,
            is_delivering: true,
            is_absent_copy: false,
            alignment: Alignment::Unknown,
            pending: VecDeque::new(),
            checkpoints: SmallVec::new(),
            rank: Some(if is_redundant { 0 } else { source }),
            next_rank: None,
            backlog_end: 0,
            logged_offset: None,
            gap_filler_count: 0,
            position_sequence: None,
            unlogged_loss_count: 0,
            unmatched_filler_count: 0,
            has_unlogged_loss: false,
            min_late_position: 0,
            start: (0, 0),
            skipped_audio: SkippedAudio::default(),
            silence_confirmed_at: Timestamp::ZERO,
            is_witness: false,
            has_fed_mismatched: false,
            loss_end: 0,
        }
    }

    /// Records that the first frame that is pending or yet to arrive has `log_index`.
    #[inline]
    pub fn move_cursor(&mut self, log_index: u32) {
        (self.cursor, self.position) = (log_index, log_index);
        (self.unmatched_filler_count, self.unlogged_loss_count) = (0, 0);
        self.cursor_sequence = self.next_sequence - self.pending.len() as u32;
    }

    /// Returns a lower bound on the log index of the next frame. A new controller knows of a short lag
    /// only once the source has attached.
    pub fn get_min_position(&self) -> u32 {
        (self.position).saturating_sub(MAX_DRIFT_FRAME_COUNT * u32::from(!self.is_sequence_known))
    }

    /// Records that `frame` stood for the logged frame before `position`.
    pub fn record_skipped_filler(&mut self, frame: &CallerFrame) {
        if frame.has_flag(CallerFrame::LOST) {
            self.loss_end = self.position;
        }
    }

    pub fn is_aligned(&self) -> bool {
        self.alignment == Alignment::Aligned
    }

    /// Returns whether this primary source has fed the log, and the carrier has not moved back to it.
    pub fn is_former_feed(&self) -> bool {
        self.is_aligned() && self.rank == Some(self.source)
    }

    /// Returns whether the pending audio has arrived otherwise than in real time.
    pub fn has_backlog(&self, now: Timestamp) -> bool {
        self.find_content_arrival().is_some_and(|arrived_at| {
            let frames = self
                .pending
                .iter()
                .skip_while(|frame| frame.digest.is_none());
            let elapsed = now - arrived_at;
            !(elapsed / 2..=elapsed * 3 / 2).contains(&(FRAME_DURATION * frames.count() as u32))
                || self
                    .pending
                    .back()
                    .is_some_and(|last| now - last.arrived_at > elapsed / 2)
        })
    }

    /// Returns the log index at which the pending audio arrived, if it did so in real time
    /// while the log got no audio. The carrier then sent that audio to this source alone.
    pub fn find_live_position(&self) -> Option<u32> {
        let mut audio = self.pending.iter().filter(|frame| frame.digest.is_some());
        let (first, last) = (audio.next()?, audio.next_back()?);
        let frame_count = last.frame.sequence - first.frame.sequence;
        (self.alignment == Alignment::Unknown
            && frame_count >= MIN_WORD_FRAME_COUNT
            && last.arrived_at - first.arrived_at >= FRAME_DURATION * frame_count / 2
            && first.log_tail.start == last.log_tail.start)
            .then_some(last.log_tail.end)
    }

    /// Returns a lower bound on the log index of the pending audio, for a source that is not aligned.
    pub fn estimate_position(&self) -> u32 {
        let (source_count, log_count) = self.start;
        let content = self.pending.iter().find(|frame| frame.digest.is_some());
        let age = source_count.saturating_sub(content.map_or(0, |first| first.frame.sequence));
        self.position.max(log_count.saturating_sub(age))
    }

    /// Treats the frames so far and the next `frame_count` as acknowledged.
    pub fn skip_frames(&mut self, frame_count: u32) {
        self.next_sequence += frame_count;
        self.acknowledged_count = self.next_sequence;
        self.pending.clear();
        self.checkpoints.clear();
    }

    /// Returns `cursor` less the sequence number of the first frame that is pending or yet to arrive.
    pub fn compute_offset(&self) -> i64 {
        i64::from(self.cursor) - i64::from(self.next_sequence) + self.pending.len() as i64
    }

    /// Returns when the oldest pending frame that is not a filler arrived.
    pub fn find_content_arrival(&self) -> Option<Timestamp> {
        let content = self.pending.iter().find(|frame| frame.digest.is_some());
        content.map(|frame| frame.arrived_at)
    }

    /// Returns the length of the first run of audio in the first `frame_count` pending frames, or else 1.
    pub fn count_first_audio(&self, frame_count: usize) -> u32 {
        let frames =
            (self.pending.iter().take(frame_count)).skip_while(|frame| frame.digest.is_none());
        frames
            .take_while(|frame| frame.digest.is_some())
            .count()
            .max(1) as u32
    }

    /// Notes that every frame that is not pending is durable at `mark`, where this source has just
    /// appended `appended_count` frames.
    #[inline]
    pub fn push_checkpoint(&mut self, mark: LogMark, appended_count: u32) {
        let next_sequence = self.next_sequence - self.pending.len() as u32;
        match self.checkpoints.last_mut() {
            Some(last) if last.next_sequence == next_sequence => {}
            None if self.acknowledged_count == next_sequence => {}
            Some(last)
                if last.next_sequence + appended_count == next_sequence
                    && last.mark.frame_count + appended_count == mark.frame_count
                    && last.mark.record_count == mark.record_count =>
            {
                (last.mark, last.next_sequence) = (mark, next_sequence);
                last.run_length += appended_count;
            }
            _ => self.checkpoints.push(Checkpoint {
                mark,
                next_sequence,
                run_length: appended_count,
            }),
        }
    }

    /// Advances `acknowledged_count` to `durable`. Returns whether it changed.
    #[inline]
    pub fn acknowledge_frames(&mut self, durable: LogMark) -> bool {
        let previous_count = self.acknowledged_count;
        let mut complete_count = 0;
        for checkpoint in &self.checkpoints {
            let missing_count = (checkpoint.mark.frame_count).saturating_sub(durable.frame_count);
            if checkpoint.mark.record_count > durable.record_count
                || missing_count > checkpoint.run_length
            {
                break;
            }
            self.acknowledged_count = checkpoint.next_sequence - missing_count;
            if missing_count > 0 {
                break;
            }
            complete_count += 1;
        }
        self.checkpoints.drain(..complete_count);
        self.acknowledged_count != previous_count
    }
}
