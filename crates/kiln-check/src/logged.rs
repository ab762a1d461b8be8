//! A call's log as read back, with each frame reduced to a digest.

use std::ops::Range;

use kiln_protocol::CallId;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::Record;

use crate::observation::{NO_AUDIO, compute_digest};

/// The client clock of one in this many frames is kept, to map a gateway's clock to the caller's.
const CLOCK_SAMPLE_INTERVAL: u32 = 16;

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
}

#[derive(Debug, Clone, Copy)]
pub(crate) struct FrameSample {
    pub(crate) index: u32,
    pub(crate) sequence: u32,
    pub(crate) leg: u16,
    pub(crate) client_clock_us: u64,
    /// False if `client_clock_us` is that of an earlier frame.
    pub(crate) is_clock_exact: bool,
}

impl FrameSample {
    /// Returns whether the frame at `index` has the number that this sample implies for it.
    pub(crate) fn implies_number(&self, index: u32, leg: u16, sequence: u32) -> bool {
        self.leg == leg && self.sequence.wrapping_add(index - self.index) == sequence
    }
}

impl LoggedFrames {
    /// Appends the next frames of the log.
    pub fn append_frames(&mut self, frames: &[CallerFrame]) {
        self.digests.reserve(frames.len());
        for frame in frames {
            let index = self.digests.len() as u32;
            let CallerFrame {
                sequence,
                leg,
                client_clock_us,
                ..
            } = *frame;
            let is_implied = self.samples.last().is_some_and(|sample| {
                index - sample.index < CLOCK_SAMPLE_INTERVAL
                    && sample.implies_number(index, leg, sequence)
            });
            if !is_implied {
                self.samples.push(FrameSample {
                    index,
                    sequence,
                    leg,
                    client_clock_us,
                    is_clock_exact: true,
                });
            }
            let has_no_audio =
                frame.has_flag(CallerFrame::LOST | CallerFrame::SUPPRESSED | CallerFrame::ON_HOLD);
            self.digests.push(if has_no_audio {
                NO_AUDIO
            } else {
                compute_digest(&frame.audio)
            });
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
            let skipped_count = range.start.saturating_sub(sample.index);
            self.samples.push(FrameSample {
                index: first_index + sample.index + skipped_count - range.start,
                sequence: sample.sequence.wrapping_add(skipped_count),
                is_clock_exact: sample.is_clock_exact && skipped_count == 0,
                ..*sample
            });
        }
        self.digests
            .extend(&other.digests[range.start as usize..range.end as usize]);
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

#[cfg(test)]
mod tests {
    use kiln_protocol::Epoch;

    use super::*;

    #[test]
    fn overlapping_parts_join_into_consecutive_frames() {
        let digest_range = |sequences: Range<u32>| {
            let mut frames = LoggedFrames::default();
            for sequence in sequences {
                frames.append_frames(&[CallerFrame {
                    sequence,
                    leg: 0,
                    flags: 0,
                    keypad: 0,
                    client_clock_us: sequence.into(),
                    played_epoch: Epoch::default(),
                    played_frame_count: 0,
                    audio: [sequence as u8; 160],
                }]);
            }
            frames
        };
        let mut joined = digest_range(0..50);
        joined.append_range(&digest_range(30..120), 20..70);
        assert_eq!(joined.digests, digest_range(0..100).digests);
        for sample in joined.samples {
            assert_eq!(sample.sequence, sample.index);
            assert_eq!(
                sample.is_clock_exact,
                sample.client_clock_us == u64::from(sample.index)
            );
        }
    }
}
