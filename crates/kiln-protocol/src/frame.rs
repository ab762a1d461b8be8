//! Fixed-size, little-endian structs for per-frame traffic, which is read in place without parsing.
//!
//! Write one with `zerocopy::IntoBytes::as_bytes` and read an array with [`parse_packed`]. The
//! structs have no padding, so copy a field (`{ frame.sequence }`) before borrowing it.

mod late;

use std::time::Duration;

use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub use self::late::list_late_frames;
use crate::Epoch;

const _: () = assert!(
    cfg!(target_endian = "little"),
    "the packed structs are little-endian"
);

/// Samples, and bytes, in one frame of 8 kHz G.711.
pub const FRAME_BYTES: usize = 160;

/// The duration of one frame.
pub const FRAME_DURATION: Duration = Duration::from_millis(20);

/// How long a gateway may play after a clock value of its own that preceded a round of the log's quorum.
pub const PLAYOUT_LEASE: Duration = Duration::from_millis(500);

/// The age of a stamp above which an agent frame does not play under the short fence.
pub const SHORT_FENCE_AGE: Duration = Duration::from_millis(80);

/// The same under the long fence, which a controller must revoke before it cancels the audio.
pub const LONG_FENCE_AGE: Duration = Duration::from_millis(500);

/// One frame of μ-law samples.
pub type Audio = [u8; FRAME_BYTES];

/// Digital silence in μ-law.
pub const SILENCE: Audio = [0xFF; FRAME_BYTES];

/// 20 ms of the caller's line, as sent by the client and as logged.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C, packed)]
pub struct CallerFrame {
    /// Index of the frame in its source, from 0.
    pub sequence: u32,
    /// The number of the source: 0 for the client that opened the call.
    pub leg: u16,
    /// A combination of the flag constants of this type.
    pub flags: u8,
    /// The ASCII code of a key whose press began in this frame, or 0.
    pub keypad: u8,
    /// When the client received the frame, on its monotonic clock.
    pub client_clock_us: u64,
    /// The epoch of the last agent frame that the client had played.
    pub played_epoch: Epoch,
    /// The number of frames of `played_epoch` that the client had played.
    pub played_frame_count: u32,
    /// The samples; [`SILENCE`] if the frame is lost or suppressed, or the caller holds the call.
    pub audio: Audio,
}

impl CallerFrame {
    /// The frame never reached the client; it is a gap.
    pub const LOST: u8 = 1;
    /// The carrier sent nothing, which is silence suppression or loss that is not yet visible.
    pub const SUPPRESSED: u8 = 2;
    /// The carrier has shown that nothing was lost in the preceding suppressed frames.
    pub const CONFIRMS_SILENCE: u8 = 4;
    /// The carrier has shown that packets were lost in the preceding suppressed frames.
    pub const REVEALS_LOSS: u8 = 8;
    /// The call is on hold, or a transfer is ringing. Any audio or key is logged, but enters no turn.
    pub const ON_HOLD: u8 = 16;
    /// With `LOST` or `REVEALS_LOSS`: the client itself may have dropped the packets.
    pub const CLIENT_LOSS: u8 = 32;
    /// Without `LOST` and `REVEALS_LOSS`: a reception report of the carrier has just accounted for all agent
    /// audio that was sent over 1 s ago. Any loss in it has set `PLAYOUT_LOSS` on this frame or an earlier one.
    pub const PLAYOUT_REPORTED: u8 = 32;
    /// The carrier has reported a recent loss of the agent's audio that could hide a word.
    pub const PLAYOUT_LOSS: u8 = 64;
    /// The carrier has yet to confirm the playout of agent audio that was sent at least 500 ms ago, or
    /// a SIP gateway read this frame over 100 ms late. Except on SIP, an approval that begins in such a frame
    /// is void, and a hold lasts until 1.2 s after the last one.
    pub const PLAYOUT_LATE: u8 = 128;

    /// Returns whether any of `flags` is set.
    #[inline]
    pub const fn has_flag(&self, flags: u8) -> bool {
        self.flags & flags != 0
    }

    /// Returns whether the frame has [`Self::PLAYOUT_REPORTED`], which shares its bit with [`Self::CLIENT_LOSS`].
    #[inline]
    pub const fn has_playout_report(&self) -> bool {
        self.flags & (Self::PLAYOUT_REPORTED | Self::LOST | Self::REVEALS_LOSS)
            == Self::PLAYOUT_REPORTED
    }
}

/// An agent frame that was sent, as it is logged. The caller's frames show whether it was played.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C, packed)]
pub struct SentFrame {
    /// The index in the call of the next caller frame, with which this one is stored.
    pub caller_index: u32,
    /// The epoch that the audio belongs to.
    pub epoch: Epoch,
    /// Index of the frame in its epoch, from 0.
    pub index: u32,
    /// The samples.
    pub audio: Audio,
}

/// Returns the part of `frames`, which are in order, whose `caller_index` is in `range`.
#[inline]
pub fn slice_sent_frames(frames: &[SentFrame], range: std::ops::Range<u32>) -> &[SentFrame] {
    // A search misses the cache at each step, and the range nearly always includes both ends.
    let count_before = |frames: &[SentFrame], index| match frames {
        [first, ..] if first.caller_index >= index => 0,
        [.., last] if last.caller_index < index => frames.len(),
        _ => frames.partition_point(|frame| frame.caller_index < index),
    };
    let frames = &frames[count_before(frames, range.start)..];
    &frames[..count_before(frames, range.end)]
}

/// A caller frame on an ingest connection.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C, packed)]
pub struct UplinkFrame {
    /// The call's stream on the connection.
    pub stream: u32,
    /// The frame.
    pub frame: CallerFrame,
}

/// A cumulative acknowledgement of a stream's caller frames.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C, packed)]
pub struct FrameAck {
    /// The call's stream on the connection.
    pub stream: u32,
    /// Every frame of the source below this sequence number is synced on a quorum.
    pub next_sequence: u32,
}

/// 20 ms of the agent's speech.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned,
)]
#[repr(C, packed)]
pub struct AgentFrame {
    /// The call's stream on the connection.
    pub stream: u32,
    /// The epoch that the audio belongs to.
    pub epoch: Epoch,
    /// Index of the frame in its epoch, from 0.
    pub index: u32,
    /// The newest client clock value up to which the controller had handled the call's input.
    pub stamp_us: u64,
    /// The samples.
    pub audio: Audio,
}

/// A packed array's length is not a multiple of its element size.
#[derive(Debug, thiserror::Error)]
#[error("packed array of {byte_count} bytes is not a multiple of the element size {element_size}")]
pub struct PackedLengthError {
    byte_count: usize,
    element_size: usize,
}

/// Views `bytes` as an array of packed structs.
#[inline]
pub fn parse_packed<T: FromBytes + Immutable + Unaligned>(
    bytes: &[u8],
) -> Result<&[T], PackedLengthError> {
    <[T]>::ref_from_bytes(bytes).map_err(|_| PackedLengthError {
        byte_count: bytes.len(),
        element_size: size_of::<T>(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_match_the_documented_format() {
        let sizes = [
            size_of::<CallerFrame>(),
            size_of::<UplinkFrame>(),
            size_of::<FrameAck>(),
            size_of::<AgentFrame>(),
        ];
        assert_eq!(sizes, [188, 192, 8, 184]);
    }

    #[test]
    fn truncated_array_is_rejected() {
        assert_eq!(parse_packed::<FrameAck>(&[0; 16]).unwrap().len(), 2);
        assert!(parse_packed::<FrameAck>(&[0; 15]).is_err());
    }
}
