//! The carrier's side of RTP and of Twilio's stream messages.

use base64::prelude::*;
use kiln_protocol::{Audio, FRAME_BYTES};

const RTP_HEADER_BYTES: usize = 12;
pub(super) const STOP_MESSAGE: &[u8] = br#"{"event":"stop"}"#;

pub(super) fn build_rtp_packet(ssrc: u32, frame_index: u32, audio: &Audio) -> Vec<u8> {
    let sequence = (frame_index as u16).to_be_bytes();
    let timestamp = (frame_index * FRAME_BYTES as u32).to_be_bytes();
    [
        &[0x80, 0][..],
        &sequence,
        &timestamp,
        &ssrc.to_be_bytes(),
        audio,
    ]
    .concat()
}

/// Returns `None` for RTCP.
pub(super) fn parse_rtp_packet(packet: &[u8]) -> Option<Audio> {
    packet.get(RTP_HEADER_BYTES..)?.try_into().ok()
}

pub(super) fn build_media_message(frame_index: u32, audio: &Audio) -> Vec<u8> {
    let (timestamp, payload) = (frame_index * 20, BASE64_STANDARD.encode(audio));
    format!(r#"{{"event":"media","media":{{"timestamp":"{timestamp}","payload":"{payload}"}}}}"#)
        .into()
}

pub(super) fn build_key_message(key: u8) -> Vec<u8> {
    format!(
        r#"{{"event":"dtmf","dtmf":{{"digit":"{}"}}}}"#,
        char::from(key)
    )
    .into()
}

/// Returns `None` for a message other than `media`.
pub(super) fn parse_media_message(message: &[u8]) -> Option<Audio> {
    let message: serde_json::Value = serde_json::from_slice(message).expect("a gateway sends JSON");
    let audio = BASE64_STANDARD.decode(message["media"]["payload"].as_str()?);
    Some(
        audio
            .expect("the payload is base64")
            .try_into()
            .expect("the payload is one frame"),
    )
}

pub(super) fn is_mark_message(message: &[u8]) -> bool {
    let message: serde_json::Value = serde_json::from_slice(message).expect("a gateway sends JSON");
    message["event"] == "mark"
}
