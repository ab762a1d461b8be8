//! The lossless encoding of caller frames in journals and packs. Audio is stored as it is.
//!
//! ```text
//! group  = frame_count byte_count header* sent_frame* audio*
//! header = played_frame_count increase (u8, below 255), client_clock_us increase (u16)
//!        | 255, every field as a varint
//! ```
//!
//! `byte_count` covers the headers and the packed [`SentFrame`]s, which release 0.1.0 did not write.
//! The short header is for a frame that has the next sequence number and otherwise equal fields.

use prost::encoding::{decode_varint, encode_varint};
use zerocopy::{FromZeros, IntoBytes};

use crate::frame::{Audio, CallerFrame, FRAME_BYTES, SentFrame, parse_packed};

const FULL_HEADER: u8 = 255;

/// Appends `frames` and the agent's `sent_frames` to `output` as one group.
#[inline]
pub fn encode_frames(frames: &[CallerFrame], sent_frames: &[SentFrame], output: &mut Vec<u8>) {
    encode_varint(frames.len() as u64, output);
    let headers_start = output.len();
    let mut previous = None;
    for frame in frames {
        match previous.and_then(|previous| build_short_header(previous, frame)) {
            Some(header) => output.extend_from_slice(&header),
            None => encode_full_header(frame, output),
        }
        previous = Some(frame);
    }
    let headers_end = output.len();
    encode_varint(
        (headers_end - headers_start + size_of_val(sent_frames)) as u64,
        output,
    );
    let varint_length = output.len() - headers_end;
    output[headers_start..].rotate_right(varint_length);
    output.extend_from_slice(sent_frames.as_bytes());
    for frame in frames {
        output.extend_from_slice(&frame.audio);
    }
}

#[inline]
fn build_short_header(previous: &CallerFrame, frame: &CallerFrame) -> Option<[u8; 3]> {
    let clock_increase = frame.client_clock_us.wrapping_sub(previous.client_clock_us);
    let [low, high] = u16::try_from(clock_increase).ok()?.to_le_bytes();
    let played_increase = (frame.played_frame_count).wrapping_sub(previous.played_frame_count);
    let get_constant_fields =
        |frame: &CallerFrame| (frame.leg, frame.flags, frame.keypad, frame.played_epoch);
    (played_increase < FULL_HEADER.into()
        && frame.sequence == previous.sequence.wrapping_add(1)
        && get_constant_fields(frame) == get_constant_fields(previous))
    .then_some([played_increase as u8, low, high])
}

#[inline]
fn encode_full_header(frame: &CallerFrame, output: &mut Vec<u8>) {
    output.push(FULL_HEADER);
    encode_varint(frame.sequence.into(), output);
    let leg_keypad_flags =
        u64::from(frame.leg) << 16 | u64::from(frame.keypad) << 8 | u64::from(frame.flags);
    encode_varint(leg_keypad_flags, output);
    encode_varint(frame.client_clock_us, output);
    encode_varint(frame.played_epoch.term.into(), output);
    encode_varint(frame.played_epoch.attempt.into(), output);
    encode_varint(frame.played_frame_count.into(), output);
}

/// Reads a varint and advances `bytes` past it. The usual short ones need no call.
#[inline]
pub fn read_varint(bytes: &mut &[u8]) -> Option<u64> {
    let (value, rest) = match **bytes {
        [low @ ..=0x7F, ref rest @ ..] => (low.into(), rest),
        [low, high @ ..=0x7F, ref rest @ ..] => {
            (u64::from(low & 0x7F) | u64::from(high) << 7, rest)
        }
        _ => return decode_varint(bytes).ok(),
    };
    *bytes = rest;
    Some(value)
}

/// One group of encoded frames.
#[derive(Clone, Copy)]
pub struct EncodedFrames<'a> {
    bytes: &'a [u8],
    headers: &'a [u8],
    audio: &'a [Audio],
}

impl<'a> EncodedFrames<'a> {
    /// Parses the first group of `bytes` and advances `bytes` past it. `None` if it is truncated.
    #[inline]
    pub fn parse(bytes: &mut &'a [u8]) -> Option<Self> {
        let start = Some(*bytes).filter(|bytes| !bytes.is_empty())?;
        let frame_count = read_varint(bytes)? as usize;
        let header_byte_count = read_varint(bytes)? as usize;
        let headers = bytes.split_off(..header_byte_count)?;
        let (audio, _) = (bytes.split_off(..frame_count.checked_mul(FRAME_BYTES)?)?).as_chunks();
        let bytes = &start[..start.len() - bytes.len()];
        Some(Self {
            bytes,
            headers,
            audio,
        })
    }

    /// Iterates over consecutive groups.
    pub fn iter_groups(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || Self::parse(&mut bytes))
    }

    /// The encoded group.
    #[inline]
    pub fn as_bytes(&self) -> &'a [u8] {
        self.bytes
    }

    /// The number of frames.
    #[inline]
    pub fn frame_count(&self) -> u32 {
        self.audio.len() as u32
    }

    /// Calls `visit` for each frame, and returns the agent's frames. A field that a malformed header
    /// lacks is 0.
    #[inline]
    pub fn decode_frames(mut self, mut visit: impl FnMut(&CallerFrame)) -> &'a [SentFrame] {
        let mut frame = CallerFrame::new_zeroed();
        for audio in self.audio {
            if let [played_increase, low, high, ref rest @ ..] = *self.headers
                && played_increase != FULL_HEADER
            {
                self.headers = rest;
                let clock_increase = u16::from_le_bytes([low, high]);
                frame.sequence = frame.sequence.wrapping_add(1);
                frame.client_clock_us = frame.client_clock_us.wrapping_add(clock_increase.into());
                frame.played_frame_count =
                    (frame.played_frame_count).wrapping_add(played_increase.into());
            } else {
                self.headers.split_off_first();
                let mut read_field = || read_varint(&mut self.headers).unwrap_or(0);
                frame.sequence = read_field() as u32;
                let leg_keypad_flags = read_field();
                frame.leg = (leg_keypad_flags >> 16) as u16;
                [frame.flags, frame.keypad] = (leg_keypad_flags as u16).to_le_bytes();
                frame.client_clock_us = read_field();
                frame.played_epoch.term = read_field() as u32;
                frame.played_epoch.attempt = read_field() as u32;
                frame.played_frame_count = read_field() as u32;
            }
            frame.audio = *audio;
            visit(&frame);
        }
        parse_packed(self.headers).unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use zerocopy::FromBytes;

    use super::*;

    fn build_regular_frames(frame_count: u32) -> Vec<CallerFrame> {
        let build_frame = |index: u32| CallerFrame {
            sequence: 1000 + index,
            client_clock_us: u64::from(50_000 + index) * 20_000,
            played_frame_count: index,
            audio: [index as u8; FRAME_BYTES],
            ..CallerFrame::new_zeroed()
        };
        (0..frame_count).map(build_frame).collect()
    }

    /// Returns the encoded length.
    fn check_round_trip(frames: &[CallerFrame], sent_count: usize) -> usize {
        let (mut encoded, mut decoded) = (Vec::new(), Vec::new());
        let sent_frames =
            vec![SentFrame::read_from_bytes(&[7; size_of::<SentFrame>()]).unwrap(); sent_count];
        encode_frames(frames, &sent_frames, &mut encoded);
        let mut remaining = &encoded[..];
        let group = EncodedFrames::parse(&mut remaining).unwrap();
        assert_eq!(
            group.decode_frames(|frame| decoded.push(*frame)),
            sent_frames
        );
        assert_eq!((&decoded[..], remaining.len()), (frames, 0));
        assert!(EncodedFrames::parse(&mut &encoded[..encoded.len() - 1]).is_none());
        encoded.len()
    }

    #[test]
    fn regular_frame_has_a_three_byte_header() {
        let [_, one, four, _] =
            [0, 1, 4, 500].map(|count| check_round_trip(&build_regular_frames(count), 0));
        assert_eq!(four - one, 3 * (FRAME_BYTES + 3));
    }

    #[test]
    fn every_value_of_every_header_byte_is_preserved() {
        for offset in 0..std::mem::offset_of!(CallerFrame, audio) {
            for value in 0..=u8::MAX {
                let mut frames = build_regular_frames(3);
                frames[1].as_mut_bytes()[offset] = value;
                check_round_trip(&frames, usize::from(value) / 2);
            }
        }
    }
}
