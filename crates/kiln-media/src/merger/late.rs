//! Positions the frames that the log has passed, and moves them to records.

use std::ops::Range;

use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::LateFrames;
use kiln_protocol::record::record::Kind;
use zerocopy::IntoBytes;

use super::input::{Alignment, Input, compute_digest};
use super::{FEED_TIMEOUT, MAX_DRIFT_FRAME_COUNT, Merger, OVERLAP_FRAME_COUNT};
use crate::Effect;

/// The flags that say nothing about the caller's audio.
const PLAYOUT_FLAGS: u8 =
    CallerFrame::PLAYOUT_LOSS | CallerFrame::PLAYOUT_LATE | CallerFrame::PLAYOUT_REPORTED;

impl Merger {
    /// Returns the first of `indexes` where the log can lack `frame_count` frames of audio: in a run of
    /// as many fillers, or at a gap between sources. Otherwise returns their end.
    fn find_hole(&self, indexes: Range<u32>, frame_count: u32) -> u32 {
        let gap = (self.gaps.iter())
            .find(|gap| !gap.is_loss && (indexes.start..=indexes.end).contains(&gap.index));
        let end_index = gap.map_or(indexes.end, |gap| gap.index);
        let next_anchor = (self.anchors).partition_point(|anchor| anchor.index < indexes.start);
        let previous = self.anchors.range(..next_anchor).next_back();
        let mut hole_start = previous.map_or(0, |anchor| anchor.index + 1);
        for anchor in
            (self.anchors.range(next_anchor..)).take_while(|anchor| anchor.index <= end_index)
        {
            if anchor.index - hole_start >= frame_count {
                return indexes.start.max(hole_start);
            }
            hole_start = anchor.index + 1;
        }
        end_index
    }

    /// Returns where the log lacks the first `frame_count` pending frames of `input`, whose next frame is
    /// at `match_index`. Only a filler among them can stand for logged audio, and after a long loss for more.
    pub(super) fn find_hole_before_match(
        &self,
        input: &Input,
        frame_count: usize,
        match_index: u32,
    ) -> u32 {
        let filler_count = (input.pending.iter().take(frame_count))
            .skip_while(|pending| pending.digest.is_none())
            .filter(|pending| pending.digest.is_none())
            .count();
        let end_anchor = (self.anchors).partition_point(|anchor| anchor.index < match_index);
        let min_position = (self.anchors.range(..end_anchor).rev())
            .filter(|anchor| !anchor.is_silence_for(input))
            .nth(filler_count)
            .filter(|_| filler_count < MAX_DRIFT_FRAME_COUNT as usize)
            .map_or(0, |anchor| anchor.index + 1);
        let audio_count = input.count_first_audio(frame_count);
        self.find_hole(input.position.max(min_position)..match_index, audio_count)
    }

    /// Returns where the log lacks the pending audio of `input`, which is aligned. A gateway limits
    /// the placeholders of one loss, so a loss also covers the logged audio after them.
    fn find_loss_end(&self, input: &Input) -> u32 {
        let lost_count = (input.pending.iter())
            .take_while(|pending| pending.digest.is_none())
            .filter(|pending| pending.frame.has_flag(CallerFrame::LOST))
            .count() as u32;
        let end_index = (self.find_next_gap(input.position)).unwrap_or(self.mark.frame_count);
        self.find_hole(
            end_index.min(input.position + lost_count)..end_index,
            input.count_first_audio(usize::MAX),
        )
    }

    pub(super) fn record_late_frames(
        &mut self,
        source: u32,
        position: u32,
        frames: &[CallerFrame],
    ) {
        if frames.iter().any(|frame| compute_digest(frame).is_some())
            && self.last_late.is_none_or(|(_, last)| last <= position)
        {
            self.last_late = Some((source, position));
        }
    }

    /// Returns a lower bound on the log index of a returning owner's audio of `rank`. It follows the
    /// audio of lower ranks, and directly precedes that of the next higher one.
    pub(super) fn find_return_position(&self, rank: u32) -> u32 {
        let mut lower_inputs =
            (self.inputs.iter()).filter(|input| !input.is_redundant && input.rank < Some(rank));
        match self
            .rank_gaps
            .iter()
            .find(|(logged_rank, _)| *logged_rank > rank)
        {
            Some((_, gap_index)) => *gap_index,
            None if lower_inputs.any(|input| input.source == self.feed) => self.mark.frame_count,
            None => 0,
        }
    }

    /// Prepares an input to follow a feed with other samples. That feed has logged the time in which
    /// the input waited for a match, so the input's frames of that time are late.
    pub(super) fn leave_mismatched_feed(&mut self, index: usize, effects: &mut Vec<Effect>) {
        let Some(feed) = (self.inputs.iter_mut())
            .find(|feed| feed.source == self.feed && feed.has_fed_mismatched)
        else {
            return;
        };
        feed.alignment = Alignment::Mismatched;
        let input = &mut self.inputs[index];
        let passed_count = (input.pending)
            .partition_point(|pending| pending.arrived_at <= self.content_at)
            .min(input.pending.len() - 1);
        input.position = self.mark.frame_count;
        self.log_late_frames(index, passed_count, effects);
    }

    /// Only other audio shows that the samples of a copy differ. After a takeover, `content_end` may follow fillers.
    fn has_audio_since_start(&self, index: usize) -> bool {
        (self.anchors.back()).is_some_and(|anchor| anchor.index >= self.inputs[index].start.1)
    }

    /// Returns where the pending audio of `input` arrived live, unless a backlog has since been logged there.
    fn find_live_hole(&self, input: &Input) -> Option<u32> {
        input.find_live_position().filter(|position| {
            let audio_count = input.count_first_audio(usize::MAX);
            self.find_hole(*position..self.mark.frame_count, audio_count) == *position
        })
    }

    /// Returns whether the log can lack the first `frame_count` pending frames of a copy at its position.
    fn is_at_hole(&self, input: &Input, frame_count: usize) -> bool {
        let audio_count = input.count_first_audio(frame_count);
        self.find_next_gap(input.position) == Some(input.position)
            || self.find_live_hole(input) == Some(input.position)
            || input.find_content_arrival() > Some(self.content_at)
                && input.position >= self.content_end
            || self.has_exact_copies
                && input.position < self.content_end
                && self.find_hole(input.position..self.mark.frame_count, audio_count)
                    == input.position
                && (self.anchors.front()).is_some_and(|anchor| anchor.index < input.position)
    }

    /// Returns where the log lacks the pending audio of `input`, which no match has positioned.
    fn estimate_late_position(&self, input: &Input) -> u32 {
        let end_index = self.mark.frame_count;
        // A live copy would have matched any logged audio that follows its own.
        if input.is_redundant
            && input.is_delivering
            && input.find_content_arrival() > Some(self.content_at)
        {
            return end_index;
        }
        if let Some(position) = self.find_live_hole(input) {
            return position;
        }
        let mut position = input.estimate_position().max(input.min_late_position);
        let has_anchors = (self.anchors.front()).is_some_and(|anchor| anchor.index < position);
        if !self.has_exact_copies || !has_anchors {
            position = self.find_next_gap(position).unwrap_or(end_index);
        }
        self.find_hole(position..end_index, input.count_first_audio(usize::MAX))
    }

    /// Resolves pending frames that the log has passed.
    pub(super) fn expire_pending_frames(&mut self, index: usize, effects: &mut Vec<Effect>) {
        let input = &self.inputs[index];
        if input.is_redundant && self.is_on_hold {
            // The call has ended in the hold, so this is music or a conversation after a transfer.
            return self.inputs[index].pending.clear();
        }
        if !input.is_aligned() || input.position < input.min_late_position {
            let is_live_primary = !input.is_redundant && self.find_live_hole(input).is_some();
            self.inputs[index].position = self.estimate_late_position(input);
            if is_live_primary {
                self.inputs[index].alignment = Alignment::Aligned;
            }
        } else {
            let was_continuous = self.is_continuous(input) || self.is_superseded(input);
            self.inputs[index].position = self.find_loss_end(input);
            // The input can now feed the log, although these frames and its loss are not in line.
            self.has_unlogged_loss |= !was_continuous && self.is_continuous(&self.inputs[index]);
        }
        let frame_count = self.inputs[index].pending.len();
        // Fillers show nothing about the samples of a copy.
        let has_mismatch = self.inputs[index].find_content_arrival().is_some()
            && self.has_audio_since_start(index)
            && !self.is_at_hole(&self.inputs[index], frame_count);
        self.log_late_frames(index, frame_count, effects);
        let input = &mut self.inputs[index];
        let is_behind_gap = input.is_aligned() && input.logged_offset.is_none();
        if input.is_redundant && !self.is_closed && !is_behind_gap && has_mismatch {
            input.alignment = Alignment::Mismatched;
            let overlap_start = self.mark.frame_count.saturating_sub(OVERLAP_FRAME_COUNT);
            input.cursor = input.cursor.max(overlap_start);
        }
    }

    /// Moves the first `frame_count` pending frames to a record.
    pub(super) fn log_late_frames(
        &mut self,
        index: usize,
        frame_count: usize,
        effects: &mut Vec<Effect>,
    ) {
        let input = &self.inputs[index];
        // The log may have these frames of a copy in another encoding, or before its anchors.
        let is_unrelated = input.is_redundant
            && match input.alignment {
                Alignment::Unknown => {
                    !self.is_at_hole(input, frame_count)
                        && self.has_audio_since_start(index)
                        && (input.is_delivering || input.position < self.mark.frame_count)
                }
                Alignment::Aligned => false,
                Alignment::Mismatched => true,
            };
        let input = &mut self.inputs[index];
        let frames: Vec<CallerFrame> = (input.pending.drain(..frame_count))
            .filter(|pending| match pending.digest {
                // The log has no encoding of what arrived well after its last audio.
                Some(_) => !is_unrelated || pending.arrived_at > self.content_at + FEED_TIMEOUT,
                None => pending.frame.flags & !PLAYOUT_FLAGS == 0 && !input.is_redundant,
            })
            .map(|pending| pending.frame)
            .collect();
        if !frames.is_empty() {
            let late = LateFrames {
                source: input.source,
                position: input.position,
                frames: frames.as_bytes().to_vec().into(),
            };
            self.record_late_frames(late.source, late.position, &frames);
            self.append_record(Kind::LateFrames(late), effects);
        }
    }
}
