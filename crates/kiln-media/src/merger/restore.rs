//! Rebuilds the merger from a call's log.

use kiln_protocol::Timestamp;
use kiln_protocol::frame::{CallerFrame, parse_packed};
use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;

use super::Merger;
use super::input::Alignment;

impl Merger {
    /// Applies the `records` of a log of `frame_count` frames. [`Self::restore_frames`] follows.
    pub fn restore(records: &[Record], frame_count: u32) -> Self {
        let mut merger = Self::new(Timestamp::ZERO, false);
        for record in records {
            merger.skip_fed_frames(record.frame_count);
            if let Some(kind) = &record.kind {
                merger.apply_record(kind);
            }
        }
        merger.skip_fed_frames(frame_count);
        for input in &mut merger.inputs {
            input.acknowledged_count = input.next_sequence;
            input.is_sequence_known = input.source == merger.feed;
            input.is_delivering = false;
            if input.is_redundant && input.logged_offset.is_some() {
                // Its acknowledged frames are all in the log, so the next is a duplicate or follows it.
                input.position = frame_count;
            }
        }
        merger
    }

    /// Indexes the last `frames` of the log, of which the last was logged at about `appended_at`.
    pub fn restore_frames(
        &mut self,
        now: Timestamp,
        appended_at: Timestamp,
        records: &[Record],
        frames: &[CallerFrame],
    ) {
        let redundant_sources: Vec<u32> = (records.iter())
            .filter_map(|record| match &record.kind {
                Some(Kind::SourceStarted(started)) if started.is_redundant => Some(started.source),
                _ => None,
            })
            .collect();
        (self.appended_at, self.content_at) = (appended_at, now);
        let first_index = self.mark.frame_count - frames.len() as u32;
        (self.content_end, self.first_restored_index) = (first_index, first_index);
        self.first_unlogged_anchor = first_index;
        self.anchors.retain(|anchor| anchor.index < first_index);
        let has_anchors = self.has_anchors;
        for (index, frame) in (first_index..).zip(frames).filter(|_| has_anchors) {
            self.record_line_state(frame);
            if let Some(digest) = super::compute_digest(frame) {
                self.content_end = index + 1;
                self.anchors.push_back(super::Anchor {
                    digest,
                    index,
                    keypad: frame.keypad,
                    is_redundant: redundant_sources.contains(&frame.leg.into()),
                });
            }
        }
    }

    /// Counts the logged frames up to `frame_count` as those of the feed.
    fn skip_fed_frames(&mut self, frame_count: u32) {
        let fed_count = frame_count.saturating_sub(self.mark.frame_count);
        self.mark.frame_count += fed_count;
        if let Some(index) = self.find_input(self.feed) {
            let input = &mut self.inputs[index];
            input.next_sequence += fed_count;
            (input.cursor, input.position) = (self.mark.frame_count, self.mark.frame_count);
            if fed_count > 0 {
                self.advance_successors(index);
            }
        }
    }

    fn apply_record(&mut self, kind: &Kind) -> Option<()> {
        match kind {
            Kind::SourceStarted(started) if started.source == 0 => self.has_anchors = true,
            Kind::SourceStarted(started) => self.add_source(started),
            Kind::SourceEnded(ended) => {
                if ended.is_complete {
                    self.complete_source(ended.source);
                }
                self.remove_source(ended.source)
            }
            Kind::OwnerChanged(owner) => self.set_owner(owner.source, owner.number),
            Kind::LineClosed(_) => self.close_line(),
            Kind::SourceAligned(aligned) => {
                let index = self.find_input(aligned.source)?;
                self.inputs[index].alignment = Alignment::Aligned;
                self.has_exact_copies |= self.inputs[index].is_redundant;
                self.inputs[index].logged_offset = aligned.offset;
                self.inputs[index].position_sequence = None;
                self.inputs[index].position = self.mark.frame_count;
                self.raise_aligned_rank(index);
            }
            Kind::SourcesLagging(lagging) => self.restore_lagging_sources(lagging),
            Kind::LegStarted(started) => {
                let previous_feed = self.feed;
                (self.feed, self.preferred) = (started.leg, started.leg);
                if !started.is_continuous() {
                    for input in &mut self.inputs {
                        if input.logged_offset.is_some() {
                            input.position = self.mark.frame_count;
                        }
                    }
                    self.record_gap(started, previous_feed);
                }
                let index = self.find_input(started.leg)?;
                let input = &mut self.inputs[index];
                // A superseded source can have become the feed only with its next rank.
                let has_returned = !started.is_continuous() || input.rank < Some(self.logged_rank);
                input.rank = input.next_rank.take_if(|_| has_returned).or(input.rank);
                (input.next_sequence, input.position_sequence) = (started.first_sequence(), None);
                self.inputs[index].logged_offset =
                    Some(i64::from(self.mark.frame_count) - i64::from(started.first_sequence()));
                self.inputs[index].alignment = Alignment::Aligned;
                self.raise_logged_rank(index);
            }
            Kind::LateFrames(late) => {
                let frames = parse_packed::<CallerFrame>(&late.frames).ok()?;
                self.record_late_frames(late.source, late.position, frames);
                let index = self.find_input(late.source)?;
                let input = &mut self.inputs[index];
                input.next_sequence = frames.last()?.sequence + 1;
                (input.position, input.position_sequence) =
                    (input.position.max(late.position), None);
            }
            _ => {}
        }
        Some(())
    }
}
