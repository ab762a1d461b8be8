//! A call's log as read back, with each frame reduced to a digest.

use std::ops::Range;

use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::Record;
use kiln_protocol::{CallId, FRAME_DURATION, Timestamp};

use crate::observation::{NO_AUDIO, compute_digest};

/// The resolution of [`FrameOffsets::clock_ticks`].
const CLOCK_TICK_US: i64 = 250;
const FRAME_US: u64 = FRAME_DURATION.as_micros() as u64;

/// One call's log.
#[derive(Debug, Clone, Default)]
pub struct LoggedCall {
    /// The call's id.
    pub call_id: CallId,
    /// The control records in order.
    pub records: Vec<Record>,
    /// The caller's frames.
    pub frames: LoggedFrames,
}

/// Consecutive logged frames, at about 5 bytes each.
#[derive(Debug, Clone, Default)]
pub struct LoggedFrames {
    pub(crate) digests: Vec<u32>,
    /// Includes every frame whose number does not follow its predecessor's.
    pub(crate) samples: Vec<FrameSample>,
    offsets: Vec<FrameOffsets>,
    /// The frames that are flagged as lost, or as following a loss.
    loss_indexes: Vec<u32>,
    /// Those whose loss the gateway itself may have caused.
    client_loss_indexes: Vec<u32>,
    /// Those that reveal a loss in the suppressed frames before them.
    revealing_indexes: Vec<u32>,
    /// The suppressed frames that neither confirm a silence nor show a loss. A run can span parts of the log.
    unconfirmed_runs: Vec<Range<u32>>,
}

/// The fields of one frame, to which the [`FrameOffsets`] of it and the following frames refer.
#[derive(Debug, Clone, Copy)]
pub(crate) struct FrameSample {
    pub(crate) index: u32,
    pub(crate) sequence: u32,
    pub(crate) leg: u16,
    client_clock_us: u64,
}

#[derive(Debug, Clone, Copy, Default)]
struct FrameOffsets {
    /// The frame's clock, rounded down, less the sample's clock and 20 ms for each frame since.
    clock_ticks: i8,
}

/// The client's state when it was given a frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct FrameArrival {
    pub(crate) leg: u16,
    pub(crate) clock: Timestamp,
}

impl FrameSample {
    /// Returns whether the frame at `index` has the number that this sample implies for it.
    pub(crate) fn implies_number(&self, index: u32, leg: u16, sequence: u32) -> bool {
        self.leg == leg && self.sequence.wrapping_add(index - self.index) == sequence
    }

    fn advance_to(self, index: u32) -> Self {
        let frame_count = index - self.index;
        Self {
            index,
            sequence: self.sequence.wrapping_add(frame_count),
            client_clock_us: self
                .client_clock_us
                .wrapping_add(u64::from(frame_count) * FRAME_US),
            ..self
        }
    }

    /// Returns `None` if `frame` cannot be expressed relative to this sample.
    fn compute_offsets(&self, frame: &Self) -> Option<FrameOffsets> {
        if !self.implies_number(frame.index, frame.leg, frame.sequence) {
            return None;
        }
        let clock_offset_us = frame
            .client_clock_us
            .wrapping_sub(self.advance_to(frame.index).client_clock_us)
            as i64;
        Some(FrameOffsets {
            clock_ticks: clock_offset_us.div_euclid(CLOCK_TICK_US).try_into().ok()?,
        })
    }
}

impl LoggedFrames {
    /// Appends the next frames of the log.
    pub fn append_frames(&mut self, frames: &[CallerFrame]) {
        self.digests.reserve(frames.len());
        self.offsets.reserve(frames.len());
        for frame in frames {
            let sample = FrameSample {
                index: self.len(),
                sequence: frame.sequence,
                leg: frame.leg,
                client_clock_us: frame.client_clock_us,
            };
            let offsets = self
                .samples
                .last()
                .and_then(|last| last.compute_offsets(&sample));
            if offsets.is_none() {
                self.samples.push(sample);
            }
            self.offsets.push(offsets.unwrap_or_default());
            if frame.has_flag(CallerFrame::REVEALS_LOSS) {
                self.revealing_indexes.push(sample.index);
            }
            let is_resolved = frame.has_flag(
                CallerFrame::LOST | CallerFrame::REVEALS_LOSS | CallerFrame::CONFIRMS_SILENCE,
            );
            if frame.has_flag(CallerFrame::SUPPRESSED) && !is_resolved {
                self.add_unconfirmed_run(sample.index..sample.index + 1);
            }
            if frame.has_flag(CallerFrame::LOST | CallerFrame::REVEALS_LOSS) {
                self.loss_indexes.push(sample.index);
                if frame.has_flag(CallerFrame::CLIENT_LOSS) {
                    self.client_loss_indexes.push(sample.index);
                }
            }
            self.digests.push(compute_frame_digest(frame));
        }
    }

    fn add_unconfirmed_run(&mut self, indexes: Range<u32>) {
        match self.unconfirmed_runs.last_mut() {
            Some(run) if run.end == indexes.start => run.end = indexes.end,
            _ => self.unconfirmed_runs.push(indexes),
        }
    }

    /// Appends the frames of `other` at the indexes in `range`.
    pub(crate) fn append_range(&mut self, other: &Self, range: Range<u32>) {
        let first_index = self.len();
        let first_sample = other
            .samples
            .partition_point(|sample| sample.index <= range.start)
            .saturating_sub(1);
        for sample in other.samples[first_sample..]
            .iter()
            .take_while(|sample| sample.index < range.end)
        {
            let sample = sample.advance_to(sample.index.max(range.start));
            self.samples.push(FrameSample {
                index: first_index + sample.index - range.start,
                ..sample
            });
        }
        for (indexes, other_indexes) in [
            (&mut self.loss_indexes, &other.loss_indexes),
            (&mut self.client_loss_indexes, &other.client_loss_indexes),
            (&mut self.revealing_indexes, &other.revealing_indexes),
        ] {
            let appended = other_indexes.iter().filter(|index| range.contains(index));
            indexes.extend(appended.map(|index| first_index + index - range.start));
        }
        for run in (other.unconfirmed_runs.iter())
            .filter(|run| run.start < range.end && range.start < run.end)
        {
            let [start, end] = [run.start.max(range.start), run.end.min(range.end)]
                .map(|index| first_index + index - range.start);
            self.add_unconfirmed_run(start..end);
        }
        let range = range.start as usize..range.end as usize;
        self.digests.extend(&other.digests[range.clone()]);
        self.offsets.extend(&other.offsets[range]);
    }

    pub(crate) fn get_arrival(&self, index: u32) -> FrameArrival {
        let sample_count = self.samples.partition_point(|sample| sample.index <= index);
        let sample = self.samples[sample_count - 1].advance_to(index);
        let offsets = self.offsets[index as usize];
        let clock_offset_us = i64::from(offsets.clock_ticks) * CLOCK_TICK_US;
        FrameArrival {
            leg: sample.leg,
            clock: Timestamp::from_micros(
                sample
                    .client_clock_us
                    .saturating_add_signed(clock_offset_us),
            ),
        }
    }

    /// Iterates over the frames that are flagged as lost, or whose loss a later frame reveals.
    fn iter_loss_indexes(&self) -> impl Iterator<Item = u32> {
        let revealed_runs = (self.unconfirmed_runs.iter())
            .filter(|run| self.revealing_indexes.binary_search(&run.end).is_ok());
        (self.loss_indexes.iter().copied()).chain(revealed_runs.cloned().flatten())
    }

    pub(crate) fn has_loss(&self, indexes: &Range<u32>) -> bool {
        self.iter_loss_indexes()
            .any(|index| indexes.contains(&index))
    }

    pub(crate) fn has_client_loss(&self, indexes: &Range<u32>) -> bool {
        (self.client_loss_indexes.iter()).any(|index| indexes.contains(index))
    }

    /// Returns whether `frame_count` of `indexes` are flagged as lost, or the last reveals a loss.
    pub(crate) fn flags_as_lost(&self, indexes: &Range<u32>, frame_count: usize) -> bool {
        let flagged = (self.iter_loss_indexes()).filter(|index| indexes.contains(index));
        flagged.count() >= frame_count || self.loss_indexes.contains(&(indexes.end - 1))
    }

    pub(crate) fn len(&self) -> u32 {
        self.digests.len() as u32
    }

    /// Returns the leg of the frame at `index`, or of the last frame if `index` is past the end.
    pub(crate) fn get_leg(&self, index: u32) -> u16 {
        let sample_count = self.samples.partition_point(|sample| sample.index <= index);
        self.samples[..sample_count]
            .last()
            .map_or(0, |sample| sample.leg)
    }
}

#[inline]
pub(crate) fn compute_frame_digest(frame: &CallerFrame) -> u32 {
    if frame.has_flag(CallerFrame::LOST | CallerFrame::SUPPRESSED | CallerFrame::ON_HOLD) {
        NO_AUDIO
    } else {
        compute_digest(&frame.audio)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_frame(sequence: u32, flags: u8) -> CallerFrame {
        CallerFrame {
            sequence,
            leg: 0,
            flags,
            keypad: 0,
            client_clock_us: u64::from(sequence) * 21_000,
            played_epoch: Default::default(),
            played_frame_count: 0,
            audio: [sequence as u8; 160],
        }
    }

    #[test]
    fn revealed_loss_does_not_depend_on_where_a_part_ends() {
        let revealing_flags = CallerFrame::LOST | CallerFrame::REVEALS_LOSS;
        for (last_flags, expected) in [(revealing_flags, true), (CallerFrame::LOST, false)] {
            let frames = Vec::from_iter((0..12).map(|sequence| match sequence {
                1..10 => build_frame(sequence, CallerFrame::SUPPRESSED),
                10 => build_frame(sequence, last_flags),
                _ => build_frame(sequence, 0),
            }));
            for split_index in 1..frames.len() {
                let [mut joined, mut part] = [(); 2].map(|()| LoggedFrames::default());
                joined.append_frames(&frames[..split_index]);
                part.append_frames(&frames[split_index..]);
                joined.append_range(&part, 0..part.len());
                assert_eq!(joined.flags_as_lost(&(1..12), 10), expected);
            }
        }
    }

    #[test]
    fn overlapping_parts_join_into_consecutive_frames() {
        let digest_range = |sequences: Range<u32>| {
            let mut frames = LoggedFrames::default();
            for sequence in sequences {
                frames.append_frames(&[build_frame(sequence, 0)]);
            }
            frames
        };
        let mut joined = digest_range(0..50);
        joined.append_range(&digest_range(30..120), 20..70);
        assert_eq!(joined.digests, digest_range(0..100).digests);
        assert!(
            joined
                .samples
                .iter()
                .all(|sample| sample.sequence == sample.index)
        );
        for index in 0..100 {
            let arrival = joined.get_arrival(index);
            assert_eq!(arrival.clock.as_micros(), u64::from(index) * 21_000);
        }
    }
}
