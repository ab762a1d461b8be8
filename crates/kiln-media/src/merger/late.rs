//! Positions the frames that the log has passed, and moves them to records.

use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{LateFrames, LossEnded};
use zerocopy::IntoBytes;

use super::input::{Alignment, Input};
use super::{Anchor, FEED_TIMEOUT, Merger, OVERLAP_FRAME_COUNT};
use crate::Effect;

/// The flags that say nothing about the caller's audio.
const PLAYOUT_FLAGS: u8 =
    CallerFrame::PLAYOUT_LOSS | CallerFrame::PLAYOUT_LATE | CallerFrame::PLAYOUT_REPORTED;

impl Merger {
    /// Logs `anchor`, which follows a loss, so that the next controller can position the lost audio.
    pub(super) fn log_loss_end(&mut self, anchor: Anchor, effects: &mut Vec<Effect>) {
        let may_deliver_loss = |input: &Input| {
            input.is_aligned()
                && input.position < anchor.index
                && anchor.matches_frame(input, Some(anchor.digest))
        };
        if self.inputs.iter().any(may_deliver_loss) {
            let ended = LossEnded {
                frame_index: anchor.index,
                audio_digest: anchor.digest,
            };
            self.append_record(Kind::LossEnded(ended), effects);
        }
    }

    /// Returns the first position from that of `input` where the log can lack its pending audio. A gateway
    /// limits the placeholders of one loss, so a loss also covers the logged audio after them.
    fn find_loss_end(&self, input: &Input) -> u32 {
        let lost_count = (input.pending.iter())
            .take_while(|pending| pending.digest.is_none())
            .filter(|pending| pending.frame.has_flag(CallerFrame::LOST))
            .count() as u32;
        let has_audio = |index: u32| {
            (self.anchors)
                .binary_search_by_key(&index, |anchor| anchor.index)
                .is_ok()
        };
        if lost_count == 0 && input.position > input.cursor && !has_audio(input.position - 1) {
            return input.position;
        }
        let end_index = self
            .find_next_gap(input.position)
            .unwrap_or(self.mark.frame_count);
        (input.position + lost_count..end_index)
            .find(|index| !has_audio(*index))
            .unwrap_or(end_index)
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
        self.log_late_run(index, passed_count, None, effects);
    }

    /// Only other audio shows that the samples of a copy differ. After a takeover, `content_end` may follow fillers.
    fn has_audio_since_start(&self, index: usize) -> bool {
        (self.anchors.back()).is_some_and(|anchor| anchor.index >= self.inputs[index].start.1)
    }

    /// Resolves pending frames that the log has passed.
    pub(super) fn expire_pending_frames(&mut self, index: usize, effects: &mut Vec<Effect>) {
        let input = &self.inputs[index];
        if !input.is_aligned() || input.position < input.min_late_position {
            let gap_index =
                self.find_next_gap(input.estimate_position().max(input.min_late_position));
            self.inputs[index].position = gap_index.unwrap_or(self.mark.frame_count);
        } else {
            let was_continuous = self.is_continuous(input) || self.is_superseded(input);
            self.inputs[index].position = self.find_loss_end(input);
            // The input can now feed the log, although these frames and its loss are not in line.
            self.has_unlogged_loss |= !was_continuous && self.is_continuous(&self.inputs[index]);
        }
        self.log_late_frames(index, self.inputs[index].pending.len(), effects);
        let has_mismatch = self.has_audio_since_start(index);
        let input = &mut self.inputs[index];
        let is_behind_gap = input.is_aligned() && input.logged_offset.is_none();
        if input.is_redundant && !self.is_closed && !is_behind_gap && has_mismatch {
            input.alignment = Alignment::Mismatched;
            let overlap_start = self.mark.frame_count.saturating_sub(OVERLAP_FRAME_COUNT);
            input.cursor = input.cursor.max(overlap_start);
        }
    }

    /// Moves the first `frame_count` pending frames to records, one for each gap that they span.
    pub(super) fn log_late_frames(
        &mut self,
        index: usize,
        mut frame_count: usize,
        effects: &mut Vec<Effect>,
    ) {
        while let Some((run_length, gap_index)) =
            self.find_gap_end(&self.inputs[index], frame_count)
        {
            let loss_end = Some(gap_index).filter(|index| self.loss_ends.contains(index));
            let input = &mut self.inputs[index];
            input.position = loss_end.unwrap_or(input.position);
            self.log_late_run(index, run_length, loss_end, effects);
            self.inputs[index].position = gap_index + 1;
            frame_count -= run_length;
        }
        self.log_late_run(index, frame_count, None, effects);
    }

    /// Searches the first `frame_count` pending frames of `input` for the audio next to a gap that
    /// precedes the anchors. Returns the offset and the log index of that frame.
    fn find_gap_end(&self, input: &Input, frame_count: usize) -> Option<(usize, u32)> {
        if !input.is_aligned() {
            return None;
        }
        (self.gap_anchors.iter())
            .filter(|anchor| (input.position..self.first_restored_index).contains(&anchor.index))
            .find_map(|anchor| {
                let mut frames = input.pending.range(..frame_count);
                Some((
                    frames.position(|frame| anchor.matches_frame(input, frame.digest))?,
                    anchor.index,
                ))
            })
    }

    /// Moves the first `frame_count` pending frames to one record, at `gap_index` if they end there.
    fn log_late_run(
        &mut self,
        index: usize,
        frame_count: usize,
        gap_index: Option<u32>,
        effects: &mut Vec<Effect>,
    ) {
        let next_gap_index = gap_index.or(self.find_next_gap(self.inputs[index].position));
        let has_mismatch = self.has_audio_since_start(index);
        let input = &mut self.inputs[index];
        // The log may have these frames of a copy in another encoding, or before its anchors.
        let is_unrelated = input.is_redundant
            && match input.alignment {
                Alignment::Unknown => {
                    next_gap_index != Some(input.position)
                        && has_mismatch
                        && (input.is_delivering || input.position < self.mark.frame_count)
                }
                Alignment::Aligned => false,
                Alignment::Mismatched => true,
            };
        if input.is_aligned() && input.position < self.first_restored_index {
            // Up to the next gap, these are probably duplicates that have no anchor.
            let end_index = next_gap_index.unwrap_or(self.first_restored_index);
            input.position = end_index.min(input.position + frame_count as u32);
        }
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
            self.append_record(Kind::LateFrames(late), effects);
        }
    }
}
