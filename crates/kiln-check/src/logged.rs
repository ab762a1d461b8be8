//! A call's log as read back, with each frame reduced to a digest.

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

    /// Returns the leg of the frame at `index`, or of the last frame if `index` is past the end.
    pub(crate) fn get_leg(&self, index: u32) -> u16 {
        let sample_count = self.samples.partition_point(|sample| sample.index <= index);
        self.samples[..sample_count]
            .last()
            .map_or(0, |sample| sample.leg)
    }
}
