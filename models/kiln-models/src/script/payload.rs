//! Layout of the 80 bytes that a loud frame carries. Builders start from random padding.

use super::{AgentWordFrame, CallerWordFrame, ScriptFrame, WordText};

pub(super) type Payload = [u8; kiln_audio::FRAME_BYTES / 2];

/// First bytes of every word payload. Silence demodulates to other nibbles (6, 7, 14 and 15).
pub(super) const SYNC_PATTERN: [u8; 3] = [0x4B, 0x1D, 0xA2];

const KIND_CALLER: u8 = 1;
const KIND_REPLY: u8 = 2;
const KIND_FIXED_PROMPT: u8 = 3;

/// Byte offsets of the fields.
mod offset {
    pub const KIND: usize = 3;
    pub const POSITION: usize = 4;
    pub const FRAME_COUNT: usize = 5;
    pub const TEXT: usize = 43;
    pub const CHECKSUM: usize = 76;

    pub const SCORE: usize = 6;
    pub const MISHEARING: usize = 10;

    pub const WORD_INDEX: usize = 6;
    pub const FRAME_INDEX: usize = 8;
    pub const TURN: usize = 12;
    pub const STEP: usize = 16;
    pub const TERM: usize = 20;
    pub const ATTEMPT: usize = 24;
    pub const TRANSCRIPT_HASH: usize = 28;
}

const SCORE_SCALE: f32 = u16::MAX as f32;

pub(super) fn build_noise(mut payload: Payload) -> Payload {
    if payload[0] == SYNC_PATTERN[0] {
        payload[0] = !SYNC_PATTERN[0];
    }
    payload
}

pub(super) fn build_caller_word(word: &CallerWordFrame, mut payload: Payload) -> Payload {
    let score = (word.score * SCORE_SCALE + 0.5) as u16;
    write_bytes(
        &mut payload,
        offset::KIND,
        [KIND_CALLER, word.position, word.frame_count],
    );
    write_bytes(&mut payload, offset::SCORE, score.to_le_bytes());
    word.mishearing
        .unwrap_or_default()
        .write_field(&mut payload[offset::MISHEARING..]);
    seal_payload(&word.text, payload)
}

pub(super) fn build_agent_word(word: &AgentWordFrame, mut payload: Payload) -> Payload {
    let kind = if word.is_fixed_prompt {
        KIND_FIXED_PROMPT
    } else {
        KIND_REPLY
    };
    write_bytes(
        &mut payload,
        offset::KIND,
        [kind, word.position, word.frame_count],
    );
    write_bytes(
        &mut payload,
        offset::WORD_INDEX,
        word.word_index.to_le_bytes(),
    );
    write_bytes(
        &mut payload,
        offset::FRAME_INDEX,
        word.frame_index.to_le_bytes(),
    );
    if !word.is_fixed_prompt {
        write_bytes(&mut payload, offset::TURN, word.turn.to_le_bytes());
        write_bytes(&mut payload, offset::STEP, word.step.to_le_bytes());
        write_bytes(&mut payload, offset::TERM, word.term.to_le_bytes());
        write_bytes(&mut payload, offset::ATTEMPT, word.attempt.to_le_bytes());
        write_bytes(
            &mut payload,
            offset::TRANSCRIPT_HASH,
            word.transcript_hash.to_le_bytes(),
        );
    }
    seal_payload(&word.text, payload)
}

/// Parses a payload that starts with [`SYNC_PATTERN`]. Returns `None` if a field is invalid.
pub(super) fn parse_payload(payload: &Payload) -> Option<ScriptFrame> {
    let read_u16 = |offset| u16::from_le_bytes(read_bytes(payload, offset));
    let read_u32 = |offset| u32::from_le_bytes(read_bytes(payload, offset));
    let (position, frame_count) = (payload[offset::POSITION], payload[offset::FRAME_COUNT]);
    if read_u32(offset::CHECKSUM) != compute_checksum(payload) || position >= frame_count {
        return None;
    }
    let text = WordText::read_field(&payload[offset::TEXT..])?;
    let fixed_prompt = || AgentWordFrame {
        text,
        word_index: read_u16(offset::WORD_INDEX),
        position,
        frame_count,
        frame_index: read_u32(offset::FRAME_INDEX),
        is_fixed_prompt: true,
        ..Default::default()
    };
    match payload[offset::KIND] {
        KIND_CALLER => {
            let mishearing = WordText::read_field(&payload[offset::MISHEARING..])?;
            Some(ScriptFrame::Caller(CallerWordFrame {
                text,
                mishearing: (!mishearing.as_bytes().is_empty()).then_some(mishearing),
                position,
                frame_count,
                score: f32::from(read_u16(offset::SCORE)) / SCORE_SCALE,
            }))
        }
        KIND_FIXED_PROMPT => Some(ScriptFrame::Agent(fixed_prompt())),
        KIND_REPLY => Some(ScriptFrame::Agent(AgentWordFrame {
            is_fixed_prompt: false,
            turn: read_u32(offset::TURN),
            step: read_u32(offset::STEP),
            term: read_u32(offset::TERM),
            attempt: read_u32(offset::ATTEMPT),
            transcript_hash: u64::from_le_bytes(read_bytes(payload, offset::TRANSCRIPT_HASH)),
            ..fixed_prompt()
        })),
        _ => None,
    }
}

#[inline]
fn seal_payload(text: &WordText, mut payload: Payload) -> Payload {
    write_bytes(&mut payload, 0, SYNC_PATTERN);
    text.write_field(&mut payload[offset::TEXT..]);
    let checksum = compute_checksum(&payload);
    write_bytes(&mut payload, offset::CHECKSUM, checksum.to_le_bytes());
    payload
}

/// Sums the 32-bit words before the checksum, weighted 19 down to 1, modulo the prime 2³² - 5.
#[inline]
fn compute_checksum(payload: &Payload) -> u32 {
    let (mut sum, mut weighted_sum) = (0_u64, 0_u64);
    for &word in payload[..offset::CHECKSUM].as_chunks().0 {
        sum += u64::from(u32::from_le_bytes(word));
        weighted_sum += sum;
    }
    (weighted_sum % 4_294_967_291) as u32
}

#[inline]
fn write_bytes<const N: usize>(payload: &mut Payload, offset: usize, bytes: [u8; N]) {
    payload[offset..offset + N].copy_from_slice(&bytes);
}

#[inline]
fn read_bytes<const N: usize>(payload: &Payload, offset: usize) -> [u8; N] {
    std::array::from_fn(|index| payload[offset + index])
}
