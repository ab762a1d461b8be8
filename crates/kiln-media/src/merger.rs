//! Merges the frames of a call's sources into one log.
//!
//! One source at a time *feeds* the log. A frame of another source is a duplicate if the log has
//! the same audio, late if the log has passed it, and pending until one of those is known. A source
//! whose frames stay pending while the log stands still becomes the feed.

mod input;
mod lag;
mod late;
mod restore;
mod silence;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{LegStarted, SourceAligned, SourceStarted};
use kiln_protocol::{Epoch, FRAME_DURATION, Timestamp};
use smallvec::{SmallVec, smallvec};

use self::input::{Alignment, Input, PendingFrame, compute_digest};
use crate::{Effect, LogMark};

/// How long the feed may lag behind another source. It covers the jitter of the carrier's paths.
const FEED_TIMEOUT: Duration = Duration::from_millis(300);
/// How long a frame waits for its duplicate while the log advances with other audio.
const MATCH_TIMEOUT: Duration = FEED_TIMEOUT.saturating_mul(3);
/// A new source, and any source after a takeover, is compared with this many logged frames.
const OVERLAP_FRAME_COUNT: u32 = 50;
/// A loss of this length (60 ms) could hide a word.
const MIN_WORD_FRAME_COUNT: u32 = 3;
/// Sources count silence differently. A larger change of their offset is logged.
const MAX_DRIFT_FRAME_COUNT: u32 = OVERLAP_FRAME_COUNT / 2;
/// The most frames that a client retains, and so the most that can be pending or be compared.
const MAX_BACKLOG_FRAME_COUNT: usize = 3500;

/// A frame does not follow the previous one of its source.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("frame has (source, sequence) {actual:?}, expected {expected:?}")]
pub struct SequenceError {
    expected: (u32, u32),
    actual: (u32, u32),
}

/// A logged frame that is not a filler.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Anchor {
    digest: u64,
    index: u32,
    keypad: u8,
    is_redundant: bool,
}

impl Anchor {
    /// Returns whether the frame has only a key, which the carrier may not send to `input`.
    fn is_silence_for(&self, input: &Input) -> bool {
        input.is_redundant && self.digest == u64::from(self.keypad)
    }

    /// The carrier sends a frame to one primary source only, so two of those never match.
    fn matches_frame(&self, input: &Input, digest: Option<u64>) -> bool {
        Some(self.digest) == digest
            && (self.is_redundant || input.is_redundant)
            && !self.is_key_before_stream(input)
            && !self.is_lost_key(input)
    }

    /// Returns whether `input` had a loss at this key, and has passed the time of the press.
    fn is_lost_key(&self, input: &Input) -> bool {
        self.digest == u64::from(self.keypad)
            && self.index < input.loss_end
            && self.index + MAX_DRIFT_FRAME_COUNT < input.position
    }

    /// Presses of one key look alike, but a primary source has none from before its start.
    fn is_key_before_stream(&self, input: &Input) -> bool {
        let (source_count, log_count) = input.start;
        !input.is_redundant
            && self.digest == u64::from(self.keypad)
            && self.index + source_count < log_count
    }
}

/// A gap between sources, or a loss that ended a `next_rank`.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Gap {
    index: u32,
    /// An estimate.
    frame_count: u32,
    /// The source does not change here, so its placeholders show how much audio is missing.
    is_loss: bool,
}

/// The input side of a call's media paths.
// The fields that each frame touches come first.
#[derive(Clone, Debug, PartialEq, Hash)]
#[repr(C)]
pub struct Merger {
    mark: LogMark,
    /// The source of the last logged frame.
    feed: u32,
    /// The source whose frames are logged without a wait.
    preferred: u32,
    /// Whether a redundant source can attach, so that anchors are kept.
    has_anchors: bool,
    is_closed: bool,
    is_on_hold: bool,
    /// The feed receives the audio of that hold. Twilio sends it none while a transfer rings.
    discards_hold_audio: bool,
    /// The next logged frame must reveal a loss.
    has_unlogged_loss: bool,
    /// The anchors below this log index are in a record, or no source needs them.
    first_unlogged_anchor: u32,
    appended_at: Timestamp,
    deadline: Timestamp,
    inputs: SmallVec<[Input; 1]>,
    anchors: VecDeque<Anchor>,
    /// When the last frame that is not a filler was logged, and the index after it.
    content_at: Timestamp,
    content_end: u32,
    /// The playout position in the last frame of a primary source.
    played: (Epoch, u32),
    owner: u32,
    /// The last change of the feed is durable once this many records are.
    feed_record_count: u32,
    /// The highest rank whose audio is in the log. The audio of lower ranks is older.
    logged_rank: u32,
    gaps: Vec<Gap>,
    /// The source of the late audio with the highest position, and that position.
    last_late: Option<(u32, u32)>,
    /// A copy has matched the log, so the carrier's copies have the caller's own samples.
    has_exact_copies: bool,
    /// The owner's record is durable. Until then the carrier cannot have moved back to it.
    is_owner_announced: bool,
    /// Each increase of `logged_rank`, and the log index of the last gap before it.
    rank_gaps: Vec<(u32, u32)>,
    /// The frames before this index were logged by an earlier controller, and have anchors only if a source lagged.
    first_restored_index: u32,
    /// When the first frame after the last hold was logged.
    hold_ended_at: Timestamp,
    /// No wait starts before this time.
    waits_start_at: Timestamp,
}

impl Merger {
    /// The length of the fields that each frame touches.
    pub const HOT_BYTES: usize = std::mem::offset_of!(Self, feed_record_count);

    /// Starts an empty log that source 0 feeds. `accepts_redundancy` enables redundant sources.
    pub fn new(now: Timestamp, accepts_redundancy: bool) -> Self {
        let mut input = Input::new(0, false, 0, 0);
        (input.alignment, input.logged_offset) = (Alignment::Aligned, Some(0));
        Self {
            mark: LogMark::default(),
            feed: 0,
            preferred: 0,
            has_anchors: accepts_redundancy,
            is_closed: false,
            is_on_hold: false,
            discards_hold_audio: false,
            has_unlogged_loss: false,
            first_unlogged_anchor: 0,
            appended_at: now,
            deadline: Timestamp::MAX,
            inputs: smallvec![input],
            anchors: VecDeque::new(),
            content_at: Timestamp::ZERO,
            content_end: 0,
            played: Default::default(),
            owner: 0,
            feed_record_count: 0,
            logged_rank: 0,
            gaps: Vec::new(),
            last_late: None,
            has_exact_copies: false,
            is_owner_announced: true,
            rank_gaps: Vec::new(),
            first_restored_index: 0,
            hold_ended_at: Timestamp::ZERO,
            waits_start_at: Timestamp::ZERO,
        }
    }

    /// Starts to load the anchors that the next frame adds and removes.
    #[inline]
    pub fn prefetch_anchors(&self) {
        for anchor in self.anchors.front().into_iter().chain(self.anchors.back()) {
            kiln_protocol::prefetch_bytes(anchor, 2 * size_of::<Anchor>());
        }
    }

    /// Returns the end of the log.
    #[inline]
    pub fn get_mark(&self) -> LogMark {
        self.mark
    }

    /// Returns the source of the last logged frame.
    #[inline]
    pub fn get_feed(&self) -> u32 {
        self.feed
    }

    /// Returns the `record_count` at which the last change of the feed is durable.
    pub fn get_feed_record_count(&self) -> u32 {
        self.feed_record_count
    }

    /// Returns whether `source` feeds the log, or keeps up with the copy that does.
    pub fn has_current_audio(&self, source: u32) -> bool {
        source == self.feed
            || self.inputs.iter().any(|input| {
                input.source == source
                    && input.logged_offset.is_some()
                    && !self.is_superseded(input)
                    && FRAME_DURATION * self.content_end.saturating_sub(input.cursor) < FEED_TIMEOUT
            })
    }

    /// Returns when [`Self::advance`] is next due.
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.deadline
    }

    /// Returns the first frame that [`Self::restore_frames`] needs after a takeover.
    #[inline]
    pub fn get_replay_start(&self) -> u32 {
        let overlap_count = OVERLAP_FRAME_COUNT * u32::from(self.has_anchors);
        self.mark.frame_count.saturating_sub(overlap_count)
    }

    /// Adds a source that has delivered nothing yet.
    pub fn add_source(&mut self, started: &SourceStarted) {
        let backlog_count = started.age_ms() / FRAME_DURATION.as_millis() as u32;
        let position = self.mark.frame_count.saturating_sub(backlog_count);
        let mut cursor = position.saturating_sub(OVERLAP_FRAME_COUNT);
        if self.anchors.len() >= OVERLAP_FRAME_COUNT as usize {
            // Earlier anchors are gone, so the start of a longer backlog cannot be compared.
            cursor = cursor.max(self.anchors[0].index);
        }
        let mut input = Input::new(started.source, started.is_redundant, cursor, position);
        // The pending frames of a primary source precede this one's too.
        let primaries = self.inputs.iter().filter(|other| !other.is_redundant);
        let pending_count = primaries.map(|other| other.pending.len() as u32).max();
        input.start = (
            backlog_count,
            self.mark.frame_count + pending_count.unwrap_or(0),
        );
        self.inputs.push(input);
    }

    /// Returns whether `source` has frames that are neither logged nor known to be duplicates.
    pub fn has_pending_frames(&self, source: u32) -> bool {
        (self.find_input(source)).is_some_and(|index| !self.inputs[index].pending.is_empty())
    }

    /// Returns whether the first audio of `source` has arrived, and waits for older audio of the others.
    pub fn is_about_to_feed(&self, source: u32) -> bool {
        self.inputs.iter().any(|input| {
            (input.source, input.alignment) == (source, Alignment::Unknown)
                && !self.is_superseded(input)
                && input.find_content_arrival().is_some()
        })
    }

    /// Records that `source` has reported its last frame. A returning owner takes its next rank once
    /// no other source can have audio that follows the owner's earlier audio.
    pub fn complete_source(&mut self, source: u32) {
        let mut rivals =
            (self.inputs.iter()).filter(|input| !input.is_redundant && input.source != self.owner);
        let is_only_rival = match source > self.owner {
            true => rivals.all(|input| {
                input.source < self.owner || input.source == source && input.next_sequence == 0
            }),
            false => self.feed == self.owner && rivals.map(|input| input.source).eq([source]),
        };
        if let Some(index) = self.find_input(self.owner).filter(|_| is_only_rival) {
            let input = &mut self.inputs[index];
            input.rank = input.next_rank.take().or(input.rank);
        }
    }

    /// Removes a source that has ended.
    pub fn remove_source(&mut self, source: u32) {
        self.inputs.retain(|input| input.source != source);
    }

    /// Records whether more frames of `source` can arrive now. No source waits for one that cannot.
    pub fn set_delivering(&mut self, source: u32, is_delivering: bool) {
        if let Some(index) = self.find_input(source) {
            let input = &mut self.inputs[index];
            input.is_delivering = is_delivering;
            input.is_absent_copy |= input.is_redundant && !is_delivering;
        }
    }

    /// Keeps the frames of `candidate` pending until it is the owner or no longer the candidate.
    pub fn set_candidate(&mut self, candidate: Option<u32>) {
        for input in &mut self.inputs {
            // A rank from a later owner number could not be restored.
            let is_waiting = Some(input.source) == candidate
                && input.source != self.feed
                && input.rank <= Some(input.source);
            input.rank = (!is_waiting).then_some(input.rank.unwrap_or(input.source));
        }
    }

    /// Records that the carrier's later audio goes to `source`, the owner with `number`.
    pub fn set_owner(&mut self, source: u32, number: u32) {
        self.owner = source;
        if let Some(index) = self.find_input(source) {
            let input = &mut self.inputs[index];
            if input.next_sequence == 0 && number == source {
                input.start.1 = input.start.1.max(self.mark.frame_count);
            }
            // A former owner that never fed the log may still have audio that the log has passed.
            let may_have_old_audio = input.is_aligned()
                || source < self.logged_rank
                || input.backlog_end > input.next_sequence
                || input.find_content_arrival().is_some();
            match may_have_old_audio && number > source {
                true => input.next_rank = Some(number),
                false => input.rank = Some(number),
            }
        }
    }

    /// Records that `source` had `frame_count` frames when it attached. They predate any later ownership.
    pub fn record_backlog(&mut self, source: u32, frame_count: u32) {
        if let Some(index) = self.find_input(source)
            && self.inputs[index].next_rank.is_none()
        {
            self.inputs[index].backlog_end = frame_count;
        }
    }

    /// Records whether the owner's record is durable.
    pub fn set_owner_announced(&mut self, is_announced: bool) {
        self.is_owner_announced = is_announced;
    }

    /// Makes all further frames late, because the line has closed.
    pub fn close_line(&mut self) {
        self.is_closed = true;
    }

    /// Restarts every wait, because the delay may be this process's own.
    pub fn restart_waits(&mut self, now: Timestamp) {
        self.waits_start_at = now;
    }

    /// Returns how many frames of `source` have arrived, and how many of those are durable.
    pub fn count_frames(&self, source: u32) -> (u32, u32) {
        self.find_input(source).map_or((0, 0), |index| {
            let input = &self.inputs[index];
            (input.next_sequence, input.acknowledged_count)
        })
    }

    /// Records that an earlier controller acknowledged `frame_count` frames of `source`. A fenced one
    /// may still acknowledge duplicates between two attachments to this one.
    pub fn skip_acknowledged_frames(&mut self, source: u32, frame_count: u32) {
        if let Some(index) = self.find_input(source)
            && (!std::mem::replace(&mut self.inputs[index].is_sequence_known, true)
                || source != self.feed && frame_count > self.inputs[index].next_sequence)
        {
            let input = &mut self.inputs[index];
            let skipped_count = frame_count.saturating_sub(input.next_sequence);
            let position_sequence = input
                .position_sequence
                .take()
                .unwrap_or(input.next_sequence);
            input.skip_frames(skipped_count);
            if let Some(offset) = input.logged_offset
                && let Ok(position) = u32::try_from(i64::from(input.next_sequence) + offset)
            {
                if position + MAX_DRIFT_FRAME_COUNT < self.content_end {
                    (input.position, input.logged_offset) = (position, None);
                } else {
                    input.position = input.position.max(position.min(self.mark.frame_count));
                }
            } else if input.is_aligned() {
                let gap = self.gaps.iter().find(|gap| gap.index >= input.position);
                let end_index = gap.map_or(self.mark.frame_count, |gap| gap.index);
                // The skipped frames were duplicates, which leave no record.
                input.position = (input.position.saturating_add(input.next_sequence))
                    .saturating_sub(position_sequence)
                    .min(end_index);
            }
        }
    }

    /// Calls `acknowledge` with each source that has new durable frames, and their number.
    #[inline]
    pub fn acknowledge_frames(&mut self, durable: LogMark, mut acknowledge: impl FnMut(u32, u32)) {
        for input in &mut self.inputs {
            if input.acknowledge_frames(durable) {
                acknowledge(input.source, input.acknowledged_count);
            }
        }
    }

    /// Appends a record, and returns the `record_count` at which it is durable.
    pub(crate) fn append_record(&mut self, kind: Kind, effects: &mut Vec<Effect>) -> u32 {
        effects.push(Effect::AppendRecord(Box::new(kind)));
        self.mark.record_count += 1;
        self.mark.record_count
    }

    /// Handles the next `frames` of `source`. Returns those to append before any new `effects`.
    #[inline]
    pub fn push_frames<'a>(
        &mut self,
        now: Timestamp,
        source: u32,
        frames: &'a [CallerFrame],
        effects: &mut Vec<Effect>,
    ) -> Result<&'a [CallerFrame], SequenceError> {
        let Some(index) = self.find_input(source) else {
            return Ok(&[]);
        };
        let is_only_source = self.inputs.len() == 1;
        let has_moved = self.has_anchors && self.inputs[index].next_rank.is_some();
        let input = &mut self.inputs[index];
        let is_repeated = |frame: &&CallerFrame| frame.sequence < input.next_sequence;
        let frames = &frames[frames.iter().take_while(is_repeated).count()..];
        for (offset, frame) in (0..).zip(frames) {
            let expected = (source, input.next_sequence.saturating_add(offset));
            let actual = (u32::from(frame.leg), frame.sequence);
            if actual != expected || actual.1 == u32::MAX {
                return Err(SequenceError { expected, actual });
            }
        }
        if frames.is_empty() {
            return Ok(frames);
        }
        input.is_absent_copy = false;
        if (self.feed, self.preferred, self.is_closed) == (source, source, false)
            && input.pending.is_empty()
            && input.skipped_audio.is_empty()
            && !has_moved
            && !self.has_unlogged_loss
            && (is_only_source
                || !frames
                    .iter()
                    .any(|frame| frame.has_flag(CallerFrame::LOST | CallerFrame::REVEALS_LOSS)))
        {
            input.next_sequence += frames.len() as u32;
            self.record_append(now, index, frames, effects);
            if !is_only_source {
                self.advance(now, effects);
            }
            return Ok(frames);
        }
        for frame in frames {
            let frame = self.inputs[index].skipped_audio.mute_duplicate(frame);
            self.record_silence_evidence(now, index, &frame);
            self.classify_frame(now, index, &frame, effects);
        }
        self.advance(now, effects);
        Ok(&[])
    }

    /// Logs the pending frames whose wait is over.
    pub fn advance(&mut self, now: Timestamp, effects: &mut Vec<Effect>) {
        // A source that continues the log goes first, and the others follow in the carrier's order.
        while let Some(index) = (0..self.inputs.len())
            .filter(|index| self.compute_deadline(&self.inputs[*index]) <= now)
            .min_by_key(|index| {
                let input = &self.inputs[*index];
                (
                    // Such a copy may yet match what another source logs.
                    input.is_redundant && !self.can_feed(now, input),
                    !self.is_continuous(input),
                    input.source != self.preferred,
                    input.rank,
                )
            })
        {
            if self.can_feed(now, &self.inputs[index]) {
                self.feed_log(now, index, effects);
            } else {
                self.expire_pending_frames(index, effects);
            }
        }
        let deadlines = self.inputs.iter().map(|input| self.compute_deadline(input));
        self.deadline = deadlines.min().unwrap_or(Timestamp::MAX);
        for input in &mut self.inputs {
            input.push_checkpoint(self.mark, 0);
        }
    }

    #[inline]
    fn find_input(&self, source: u32) -> Option<usize> {
        self.inputs.iter().position(|input| input.source == source)
    }

    /// Returns whether the next frame of `input` follows all logged audio, with none missing.
    fn is_continuous(&self, input: &Input) -> bool {
        input.is_aligned()
            && input.position >= self.content_end
            && !self.is_behind_late_audio(input)
    }

    /// Returns whether another source's late audio may follow the next frame of `input`.
    fn is_behind_late_audio(&self, input: &Input) -> bool {
        input.source != self.feed
            && (self.last_late).is_some_and(|(source, position)| {
                source != input.source && input.position <= position
            })
    }

    /// Returns whether the log has audio that the carrier sent after it left `input`.
    fn is_superseded(&self, input: &Input) -> bool {
        self.is_closed
            || !input.is_redundant && input.rank.is_some_and(|rank| rank < self.logged_rank)
    }

    /// Returns whether `input` is a copy that has stopped, and whose frames may follow the last logged one.
    /// Any number of the frames that the feed has yet to deliver may precede its own.
    fn is_position_unknown(&self, input: &Input) -> bool {
        input.is_redundant
            && !input.is_delivering
            && input.alignment == Alignment::Unknown
            && input.position + input.pending.len() as u32 > self.mark.frame_count
            && self.find_input(self.feed).is_some()
    }

    fn compute_deadline(&self, input: &Input) -> Timestamp {
        let Some(oldest) = input.pending.front() else {
            return Timestamp::MAX;
        };
        if self.is_closed || input.pending.len() > MAX_BACKLOG_FRAME_COUNT {
            return Timestamp::ZERO;
        }
        if self.is_superseded(input) {
            // A carrier can apply a re-INVITE late. Only the rate of arrival tells that from a backlog.
            let may_be_live = input.alignment == Alignment::Unknown
                && oldest.frame.sequence >= input.backlog_end
                && input.next_rank.is_none()
                && oldest.log_tail.start == self.content_end;
            return match may_be_live {
                true => oldest.arrived_at + FEED_TIMEOUT,
                false => Timestamp::ZERO,
            };
        }
        // Only the owner's next frames show whether this is hold music, or a transferred conversation.
        let may_be_hold_music = input.is_redundant && self.is_on_hold;
        if input.rank.is_none() || self.is_position_unknown(input) || may_be_hold_music {
            return Timestamp::MAX;
        }
        // A copy's losses would only split the audio that a delayed feed has yet to deliver.
        if input.is_redundant
            && input.is_delivering
            && input.source != self.feed
            && (input.pending.iter()).all(|pending| pending.frame.has_flag(CallerFrame::LOST))
        {
            return Timestamp::MAX;
        }
        if let Some(arrived_at) = self.find_unverified_loss(input) {
            return arrived_at + FEED_TIMEOUT;
        }
        let is_continuous = self.is_continuous(input);
        let may_have_earlier_frames = |other: &Input| match is_continuous {
            true => {
                other.source == self.preferred
                    && (other.is_delivering || !input.is_delivering && input.is_redundant)
            }
            // A redundant source may still be looking for this controller.
            false => other.is_redundant || other.is_delivering && !self.is_superseded(other),
        };
        let mut others = (self.inputs.iter()).filter(|other| other.source != input.source);
        let may_match = input.is_redundant || input.is_former_feed();
        if !others.any(may_have_earlier_frames) && (is_continuous || !may_match) {
            return Timestamp::ZERO;
        }
        // Sources make fillers by their own timers, so a surplus of them shows no lag.
        let waiting_since = (input.find_content_arrival())
            .unwrap_or(oldest.arrived_at.max(self.get_progress_time(input)))
            .max(self.waits_start_at.max(self.hold_ended_at));
        if is_continuous {
            return waiting_since + FEED_TIMEOUT;
        }
        // A backlog has no position until the copy that fed the log delivers the same frames.
        let is_backlog = |last: &PendingFrame| input.has_backlog(last.arrived_at);
        let is_copy_absent =
            (self.find_input(self.feed)).is_some_and(|index| self.inputs[index].is_absent_copy);
        if is_copy_absent
            && !input.is_redundant
            && self.is_overtaken_by_copy(input)
            && input.pending.back().is_some_and(is_backlog)
        {
            return waiting_since + MATCH_TIMEOUT;
        }
        let stalled_at = waiting_since.max(self.get_progress_time(input)) + FEED_TIMEOUT;
        stalled_at.min(waiting_since + MATCH_TIMEOUT)
    }

    /// Returns when the log last got a frame that keeps `input` waiting. A source that the carrier
    /// has left or cannot reach still makes fillers, which must not delay the caller's audio.
    fn get_progress_time(&self, input: &Input) -> Timestamp {
        match input.source == self.owner
            || (!input.is_redundant
                || self.has_exact_copies && input.alignment == Alignment::Unknown)
                && input.find_content_arrival().is_some()
        {
            true => self.content_at,
            false => self.appended_at,
        }
    }

    /// Returns whether the pending frames of `input`, whose wait is over, follow the log's end.
    fn can_feed(&self, now: Timestamp, input: &Input) -> bool {
        let has_stalled = now - self.get_progress_time(input) >= FEED_TIMEOUT;
        match input.is_redundant {
            _ if self.is_superseded(input) || input.rank.is_none() => false,
            // What arrived in a hold enters no turn.
            true if self.is_on_hold
                || (input.find_content_arrival()).is_some_and(|time| time < self.hold_ended_at) =>
            {
                false
            }
            _ if self.is_continuous(input) => true,
            // Nothing shows where these fillers belong, nor the audio that follows them.
            _ if !input.is_delivering && input.find_content_arrival().is_none() => false,
            _ if input.is_aligned()
                && (!input.is_delivering || input.position < self.first_restored_index)
                && (input.position + input.pending.len() as u32 <= self.content_end
                    || self.is_behind_late_audio(input)) =>
            {
                false
            }
            // An aligned copy that is behind has audio of a gap, or audio from before the anchors.
            true if input.is_aligned() => {
                let is_current = input.logged_offset.is_some()
                    && input.position + MAX_DRIFT_FRAME_COUNT >= self.content_end;
                // In a silence, nothing aligns a copy after a gap or a key that it lacks.
                let is_live = input.is_delivering
                    && input.find_content_arrival() > Some(self.content_at)
                    && !input.has_backlog(now);
                has_stalled && (is_current || is_live)
            }
            // Only a copy that reaches the present has no frames from before the log's last ones.
            true => has_stalled && (input.is_delivering || !input.has_backlog(now)),
            false if self.is_overtaken_by_copy(input) && input.has_backlog(now) => false,
            false => {
                has_stalled
                    || input.source == self.owner
                    || !(self.inputs.iter())
                        .any(|feed| feed.source == self.feed && feed.is_delivering)
            }
        }
    }

    /// Returns whether the log has audio of a copy that started after the stream of primary `input`.
    fn is_overtaken_by_copy(&self, input: &Input) -> bool {
        input.is_former_feed()
            || self
                .anchors
                .back()
                .is_some_and(|anchor| anchor.is_redundant)
                && self.find_next_gap(input.estimate_position()).is_some()
    }

    /// Drops `frame` if it is a duplicate, and makes it pending otherwise.
    fn classify_frame(
        &mut self,
        now: Timestamp,
        index: usize,
        frame: &CallerFrame,
        effects: &mut Vec<Effect>,
    ) {
        // A feed that has logged no filler since its last audio was delayed, not silent.
        let is_delayed =
            self.inputs[index].source == self.feed && self.content_end == self.mark.frame_count;
        let follows_silence = frame.flags & !CallerFrame::PLAYOUT_REPORTED == 0
            && !is_delayed
            && now - self.content_at >= FEED_TIMEOUT;
        if (follows_silence || frame.has_flag(CallerFrame::LOST | CallerFrame::REVEALS_LOSS))
            && frame.sequence >= self.inputs[index].backlog_end
            && (self.is_owner_announced || self.inputs[index].source != self.owner)
            && let Some(rank) = self.inputs[index].next_rank.take()
        {
            self.advance(now, effects);
            self.inputs[index].rank = Some(rank);
            if self.inputs[index].source == self.feed {
                // The other owner may have had these frames, so they are not line loss.
                self.start_leg(
                    self.feed,
                    std::slice::from_ref(frame),
                    Some(FRAME_DURATION),
                    effects,
                );
            } else {
                self.inputs[index].min_late_position = self.find_return_position(rank);
            }
        }
        if frame.has_flag(CallerFrame::REVEALS_LOSS) {
            self.skip_revealed_loss(index);
        }
        self.inputs[index].next_sequence += 1;
        let (digest, end_index) = (compute_digest(frame), self.mark.frame_count);
        let input = &self.inputs[index];
        let first_anchor = (self.anchors).partition_point(|anchor| anchor.index < input.cursor);
        let mut anchors = self.anchors.range(first_anchor..);
        let original = digest
            .and_then(|_| (anchors.clone()).find(|anchor| anchor.matches_frame(input, digest)))
            .copied();
        let is_comparable = digest.is_none() && !self.is_superseded(input);
        if let Some(anchor) = original {
            let skipped_count = input.pending.len();
            self.push_pending_frame(now, index, frame, digest);
            self.record_match(index, skipped_count, anchor, effects);
        } else if input.is_redundant && self.is_on_hold {
            // The feed's next frame discards this as hold music. Without one it may be the caller.
            if digest.is_some() {
                self.push_pending_frame(now, index, frame, digest);
            }
        } else if is_comparable
            && !frame.has_flag(CallerFrame::LOST)
            && self.is_owner_in_common_silence(now, input)
        {
            self.align_in_silence(index, effects);
        } else if is_comparable
            && input.is_aligned()
            && input.pending.is_empty()
            && input.position < end_index
        {
            // A loss stands for any logged frame, but silence only for silence.
            let is_logged = frame.has_flag(CallerFrame::LOST)
                || anchors
                    .all(|anchor| anchor.index != input.position || anchor.is_silence_for(input));
            self.inputs[index].has_unlogged_loss |= input.position >= self.content_end
                && frame.has_flag(CallerFrame::LOST | CallerFrame::REVEALS_LOSS);
            match is_logged {
                true => self.skip_filler(index),
                false => self.inputs[index].unmatched_filler_count += 1,
            }
            self.inputs[index].record_skipped_filler(frame);
        } else {
            self.push_pending_frame(now, index, frame, digest);
        }
        self.prefer_if_owner(index, original.is_some());
    }

    /// Advances an input by one filler, which stands for a frame of the gap at its position, if any.
    fn skip_filler(&mut self, index: usize) {
        let input = &mut self.inputs[index];
        let gap = self.gaps.iter().find(|gap| gap.index == input.position);
        match gap.is_some_and(|gap| input.gap_filler_count < gap.frame_count) {
            true => input.gap_filler_count += 1,
            false => (input.position, input.gap_filler_count) = (input.position + 1, 0),
        }
    }

    /// Advances an input past the logged audio for which it had silence that is now known as a loss.
    fn skip_revealed_loss(&mut self, index: usize) {
        for _ in 0..std::mem::take(&mut self.inputs[index].unmatched_filler_count) {
            if self.inputs[index].position < self.mark.frame_count {
                self.skip_filler(index);
            } else {
                self.inputs[index].unlogged_loss_count += 1;
            }
        }
    }

    /// Returns the log index of the first gap at or after `position`.
    fn find_next_gap(&self, position: u32) -> Option<u32> {
        self.gaps
            .iter()
            .map(|gap| gap.index)
            .find(|index| *index >= position)
    }

    fn get_last_gap(&self) -> Option<u32> {
        self.gaps.last().map(|gap| gap.index)
    }

    /// The owner has the keys and the playout positions, so it feeds the log whenever it keeps up.
    fn prefer_if_owner(&mut self, index: usize, has_matched: bool) {
        let input = &self.inputs[index];
        let lag = FRAME_DURATION * self.mark.frame_count.saturating_sub(input.position);
        if input.source == self.owner
            && input.is_delivering
            && (self.is_continuous(input) || has_matched && lag < FEED_TIMEOUT)
        {
            self.preferred = self.owner;
        }
    }

    fn push_pending_frame(
        &mut self,
        now: Timestamp,
        index: usize,
        frame: &CallerFrame,
        digest: Option<u64>,
    ) {
        self.inputs[index].pending.push_back(PendingFrame {
            frame: *frame,
            digest,
            arrived_at: now,
            log_tail: self.content_end..self.mark.frame_count,
        });
    }

    /// Drops the pending frame that equals `anchor`. The `skipped_count` frames before it are late.
    fn record_match(
        &mut self,
        index: usize,
        skipped_count: usize,
        anchor: Anchor,
        effects: &mut Vec<Effect>,
    ) {
        let input = &mut self.inputs[index];
        self.has_exact_copies = true;
        let keypad = input.pending[skipped_count].frame.keypad;
        let has_new_key = !input.is_redundant && keypad != 0 && keypad != anchor.keypad;
        if !input.is_aligned() {
            let filler_count = input
                .pending
                .iter()
                .take_while(|frame| frame.digest.is_none())
                .count();
            let skipped_indexes = anchor
                .index
                .saturating_sub((skipped_count - filler_count) as u32)
                ..=anchor.index;
            let gap = self
                .gaps
                .iter()
                .rfind(|gap| skipped_indexes.contains(&gap.index));
            input.position = gap.map_or(anchor.index, |gap| gap.index);
            input.start.1 = input.start.1.min(anchor.index);
            // The skipped frames were compared with all that the log has there, so they are new.
            let first_index = input.cursor.max(self.first_restored_index);
            input.alignment = match *skipped_indexes.start() >= first_index {
                true => Alignment::Aligned,
                // The match disproves a mismatch, which would discard them all.
                false => Alignment::Unknown,
            };
        }
        let position = match skipped_count {
            0 => anchor.index,
            _ => self.find_hole_before_match(&self.inputs[index], skipped_count, anchor.index),
        };
        self.inputs[index].position = position.min(anchor.index);
        self.log_late_frames(index, skipped_count + usize::from(has_new_key), effects);
        if !has_new_key {
            self.inputs[index].pending.pop_front();
        }
        self.align_input(index, anchor.index + 1, effects);
    }

    fn align_input(&mut self, index: usize, log_index: u32, effects: &mut Vec<Effect>) {
        let follows_gaps = Some(log_index) > self.get_last_gap();
        let input = &mut self.inputs[index];
        input.move_cursor(log_index);
        (input.has_unlogged_loss, input.is_witness) = (false, false);
        input.alignment = Alignment::Aligned;
        let offset = input.compute_offset();
        if (input.logged_offset)
            .is_none_or(|logged| logged.abs_diff(offset) > MAX_DRIFT_FRAME_COUNT.into())
        {
            input.logged_offset = follows_gaps.then_some(offset);
            if let Some(offset) = input.logged_offset {
                let aligned = SourceAligned {
                    source: input.source,
                    offset: Some(offset),
                };
                self.append_record(Kind::SourceAligned(aligned), effects);
            }
        }
        self.raise_aligned_rank(index);
    }

    /// A match shows an input's rank only if a copy feeds the log. Another primary feed has logged later audio.
    fn raise_aligned_rank(&mut self, index: usize) {
        if self.is_feed_redundant() || self.find_input(self.feed).is_none() {
            self.raise_logged_rank(index);
        }
    }

    fn raise_logged_rank(&mut self, index: usize) {
        let rank = self.inputs[index].rank.unwrap_or(0);
        if rank > self.logged_rank {
            self.logged_rank = rank;
            (self.rank_gaps).extend(self.get_last_gap().map(|gap_index| (rank, gap_index)));
        }
    }

    /// Appends the pending frames of an input, which becomes the feed.
    fn feed_log(&mut self, now: Timestamp, index: usize, effects: &mut Vec<Effect>) {
        let is_continuous = self.is_continuous(&self.inputs[index]);
        let follows_copy = self.is_feed_redundant();
        if is_continuous {
            self.clear_disproved_loss(index);
            self.repair_losses(index);
        } else {
            self.leave_mismatched_feed(index, effects);
        }
        let input = &mut self.inputs[index];
        if input.source != self.feed {
            input.has_fed_mismatched = input.alignment == Alignment::Mismatched;
        }
        while input.alignment == Alignment::Mismatched
            && input.pending.len() > 1
            && input.pending[0].arrived_at < self.appended_at
        {
            input.pending.pop_front();
        }
        if !is_continuous && input.source != self.feed && input.find_content_arrival().is_some() {
            // The gap stands for these fillers, which may predate the end of the log.
            let (is_new, is_copy) = (!input.is_aligned(), input.is_redundant);
            let is_in_gap = |pending: &mut PendingFrame| {
                pending.digest.is_none()
                    && (is_new && (is_copy || pending.arrived_at < self.content_at)
                        || pending.frame.has_flag(CallerFrame::LOST))
            };
            while input.pending.pop_front_if(is_in_gap).is_some() {}
        }
        let mut frames: Vec<_> = input
            .pending
            .drain(..)
            .map(|pending| pending.frame)
            .collect();
        // A copy's silence covers the owner's loss only until the owner has audio that the copy lacks.
        let has_audio = frames.iter().any(|frame| compute_digest(frame).is_some());
        if (std::mem::take(&mut input.has_unlogged_loss) && (input.is_redundant || has_audio))
            | std::mem::take(&mut self.has_unlogged_loss)
        {
            frames[0].flags |= CallerFrame::REVEALS_LOSS;
        }
        for frame in frames.iter_mut().filter(|_| input.is_redundant) {
            (frame.played_epoch, frame.played_frame_count) = self.played;
        }
        if !is_continuous && !has_audio {
            self.skip_logged_audio(index);
        }
        let input = &mut self.inputs[index];
        input.alignment = Alignment::Aligned;
        self.preferred = input.source;
        let previous_feed = std::mem::replace(&mut self.feed, input.source);
        if previous_feed != input.source {
            let gap = (now - self.appended_at).saturating_sub(FRAME_DURATION * frames.len() as u32);
            // An owner in between may have had the frames that a returning owner lacks.
            let is_returning = input.rank > Some(input.source);
            let has_gap = !is_continuous
                || input.unlogged_loss_count >= MIN_WORD_FRAME_COUNT
                || is_returning && (!follows_copy || frames[0].has_flag(CallerFrame::LOST));
            self.start_leg(previous_feed, &frames, has_gap.then_some(gap), effects);
        }
        self.raise_logged_rank(index);
        effects.push(Effect::AppendFrames(frames.clone()));
        self.record_append(now, index, &frames, effects);
        let input = &mut self.inputs[index];
        input.logged_offset = input.logged_offset.or(Some(input.compute_offset()));
    }

    /// Logs that the feed continues with `frames`, after `gap` if audio is missing.
    fn start_leg(
        &mut self,
        previous_feed: u32,
        frames: &[CallerFrame],
        gap: Option<Duration>,
        effects: &mut Vec<Effect>,
    ) {
        let started = LegStarted {
            leg: self.feed,
            gap_ms: gap.map_or(0, |gap| gap.as_millis() as u32),
            first_sequence: Some(frames[0].sequence),
            is_continuous: Some(gap.is_none()),
        };
        if gap.is_some() {
            self.record_gap(&started, previous_feed);
        }
        self.feed_record_count = self.append_record(Kind::LegStarted(started), effects);
    }

    fn is_feed_redundant(&self) -> bool {
        (self.find_input(self.feed)).is_some_and(|index| self.inputs[index].is_redundant)
    }

    fn record_gap(&mut self, started: &LegStarted, previous_feed: u32) {
        self.gaps.push(Gap {
            index: self.mark.frame_count,
            frame_count: started.gap_ms / FRAME_DURATION.as_millis() as u32,
            is_loss: started.leg == previous_feed,
        });
        for input in &mut self.inputs {
            // After a takeover, the duplicates that a source has delivered are not known.
            if input.logged_offset.take().is_some() && !input.is_sequence_known {
                input.position = self.mark.frame_count;
            }
        }
    }

    /// Fills the losses in the pending frames of an input with another source's audio, if the frame
    /// after the loss shows that both count alike.
    fn repair_losses(&mut self, index: usize) {
        for other_index in 0..self.inputs.len() {
            let Ok([input, other]) = self.inputs.get_disjoint_mut([index, other_index]) else {
                continue;
            };
            if !other.is_aligned() || other.position != input.position {
                continue;
            }
            let (mut is_in_step, mut run_length) = (false, 0);
            for (own, copy) in input.pending.iter_mut().zip(&other.pending).rev() {
                if !own.frame.has_flag(CallerFrame::LOST) {
                    is_in_step = own.digest.is_some() && own.digest == copy.digest;
                    run_length = 0;
                } else if is_in_step && copy.frame.flags == 0 {
                    own.frame.audio = copy.frame.audio;
                    own.frame.flags &= !CallerFrame::LOST;
                    run_length += 1;
                    // No copy repairs what the same fault may have cost the agent's audio.
                    if run_length == MIN_WORD_FRAME_COUNT && !input.is_redundant {
                        own.frame.flags |= CallerFrame::PLAYOUT_LOSS;
                    }
                    // Alone, the bit of `CLIENT_LOSS` would pass for a report.
                    if own.frame.has_playout_report() {
                        own.frame.flags &= !CallerFrame::CLIENT_LOSS;
                    }
                }
            }
        }
    }

    /// Records that the feed's `frames` are in the log, and compares them with the pending frames.
    #[inline]
    fn record_append(
        &mut self,
        now: Timestamp,
        index: usize,
        frames: &[CallerFrame],
        effects: &mut Vec<Effect>,
    ) {
        let first_index = self.mark.frame_count;
        self.mark.frame_count += frames.len() as u32;
        self.appended_at = now;
        let input = &mut self.inputs[index];
        input.move_cursor(self.mark.frame_count);
        input.push_checkpoint(self.mark, frames.len() as u32);
        if !self.has_anchors {
            return;
        }
        let is_redundant = input.is_redundant;
        self.advance_successors(index);
        for (log_index, frame) in (first_index..).zip(frames) {
            if self.is_on_hold && !frame.has_flag(CallerFrame::ON_HOLD) {
                self.hold_ended_at = now;
            }
            self.record_line_state(frame);
            let anchor = compute_digest(frame).map(|digest| Anchor {
                digest,
                index: log_index,
                keypad: frame.keypad,
                is_redundant,
            });
            if let Some(anchor) = anchor {
                (self.content_at, self.content_end) = (now, log_index + 1);
                self.anchors.push_back(anchor);
            }
            for other_index in 0..self.inputs.len() {
                self.match_pending_frames(other_index, log_index, anchor, effects);
                let other = &mut self.inputs[other_index];
                if self.discards_hold_audio && other.is_redundant {
                    // The copy was ahead with the hold music, which the owner discards.
                    other.pending.clear();
                }
            }
        }
        let lag_end = self.mark.frame_count.saturating_sub(MAX_DRIFT_FRAME_COUNT);
        self.log_lagging_sources(lag_end, effects);
        self.trim_anchors();
    }

    #[inline]
    fn record_line_state(&mut self, frame: &CallerFrame) {
        self.is_on_hold = frame.has_flag(CallerFrame::ON_HOLD);
        self.discards_hold_audio = self.is_on_hold && !frame.has_flag(CallerFrame::SUPPRESSED);
        self.played = (frame.played_epoch, frame.played_frame_count);
    }

    /// Records that the frames that an input has fed precede the audio of
    /// each later owner that has not fed the log yet.
    #[inline]
    fn advance_successors(&mut self, index: usize) {
        let feed = &self.inputs[index];
        let Some(feed_rank) = feed.rank.filter(|_| !feed.is_redundant) else {
            return;
        };
        for input in &mut self.inputs {
            if !input.is_aligned() && !input.is_redundant && input.source > feed_rank {
                input.position = self.mark.frame_count;
            }
        }
    }

    /// Compares the pending frames of an input with the frame at `log_index`.
    fn match_pending_frames(
        &mut self,
        index: usize,
        log_index: u32,
        anchor: Option<Anchor>,
        effects: &mut Vec<Effect>,
    ) {
        let input = &self.inputs[index];
        let Some(oldest) = input.pending.front() else {
            return;
        };
        if let Some(anchor) = anchor
            && let Some(skipped_count) = (input.pending.iter())
                .position(|pending| anchor.matches_frame(input, pending.digest))
        {
            self.record_match(index, skipped_count, anchor, effects);
            self.prefer_if_owner(index, true);
        } else if oldest.digest.is_none()
            && (anchor.is_none_or(|anchor| anchor.is_silence_for(input))
                || oldest.frame.has_flag(CallerFrame::LOST))
            && (input.is_aligned() || input.is_redundant)
        {
            let is_loss = (oldest.frame).has_flag(CallerFrame::LOST | CallerFrame::REVEALS_LOSS);
            let (frame, input) = (oldest.frame, &mut self.inputs[index]);
            input.has_unlogged_loss |= is_loss && anchor.is_none();
            input.pending.pop_front();
            input.position += u32::from(input.position == log_index);
            input.record_skipped_filler(&frame);
        }
    }

    fn trim_anchors(&mut self) {
        let cursors = self.inputs.iter().map(|input| input.cursor);
        let first_needed_index = cursors.min().unwrap_or(0);
        while self.anchors.len() > MAX_BACKLOG_FRAME_COUNT
            || self.anchors.len() > OVERLAP_FRAME_COUNT as usize
                && self.anchors[0].index < first_needed_index
        {
            self.anchors.pop_front();
        }
    }
}
