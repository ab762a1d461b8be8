//! Builds the RTP and RTCP packets that a call sends.

mod playout_loss;

use std::net::SocketAddr;
use std::time::Duration;

use kiln_audio::g711::convert_ulaw_to_alaw;
use kiln_protocol::frame::SILENCE;
use kiln_protocol::{Audio, FRAME_BYTES, FRAME_DURATION, Timestamp};
use rand::Rng;
use rtcp_types::prelude::*;
use rtcp_types::{Compound, ReceiverReport, ReportBlock, Sdes, SdesChunk, SdesItem, SenderReport};
use rtp_types::RtpPacketBuilder;
use webrtc_srtp::context::Context;

use self::playout_loss::{PlayoutLoss, PlayoutReport};
use super::{PCMA, SrtpKey};
use crate::timeline::SAMPLE_DURATION;

const RTP_HEADER_BYTES: usize = 12;
/// A frame that is later than this starts a new talkspurt.
pub(super) const TALKSPURT_GAP: Duration = Duration::from_millis(60);
/// From 1900 to 1970.
const NTP_EPOCH_OFFSET_MS: u64 = 2_208_988_800_000;

/// A packet for the carrier.
#[allow(missing_docs, reason = "the names describe the fields")]
pub struct Datagram<'a> {
    /// The packet leaves from the port above the call's RTP port.
    pub is_rtcp_port: bool,
    pub destination: SocketAddr,
    pub bytes: &'a [u8],
}

pub(super) struct RtpSender {
    encryptor: Option<Box<Context>>,
    ssrc: u32,
    next_sequence: u16,
    /// The RTP timestamp of the next frame of the talkspurt, and the time that it stands for.
    next_timestamp: u32,
    pub next_frame_at: Timestamp,
    sent_packet_count: u32,
    /// When the last frame was sent, unless it was silent.
    last_sound_at: Option<Timestamp>,
    playout_loss: PlayoutLoss,
}

impl RtpSender {
    /// Creates a new source. Its SRTP rollover counter is 0, which the peer can assume.
    /// `is_replacement` means that another source sent the call's earlier audio.
    pub fn new(
        now: Timestamp,
        key: Option<&SrtpKey>,
        is_replacement: bool,
        rng: &mut impl Rng,
    ) -> Self {
        let ssrc = rng.random();
        // A low start keeps an early loss from hiding a rollover from an SRTP receiver.
        let next_sequence = rng.random_range(0..0x8000);
        Self {
            encryptor: key.map(|key| Box::new(key.create_context())),
            ssrc,
            next_sequence,
            next_timestamp: rng.random(),
            next_frame_at: now - TALKSPURT_GAP,
            sent_packet_count: 0,
            last_sound_at: None,
            playout_loss: PlayoutLoss::new(next_sequence, is_replacement),
        }
    }

    /// Passes the packet for `audio` to `send`. Its RTP timestamp stands for `now`.
    pub fn send_frame(
        &mut self,
        now: Timestamp,
        payload_type: u8,
        audio: &Audio,
        send: impl FnOnce(&[u8]),
    ) {
        let delay = now - self.next_frame_at;
        let last_sound_at =
            std::mem::replace(&mut self.last_sound_at, (*audio != SILENCE).then_some(now));
        // A skip is inaudible after silence or a gap, and leaves the sound all of the carrier's jitter buffer.
        let starts_sound = *audio != SILENCE
            && last_sound_at.is_none_or(|time| now - time > FRAME_DURATION + TALKSPURT_GAP);
        let starts_talkspurt = delay
            >= if starts_sound {
                FRAME_DURATION
            } else {
                TALKSPURT_GAP
            };
        let skipped_frame_count = if starts_talkspurt {
            delay.div_duration_f64(FRAME_DURATION) as u32
        } else {
            0
        };
        let timestamp = self
            .next_timestamp
            .wrapping_add(skipped_frame_count.wrapping_mul(FRAME_BYTES as u32));
        let mut samples = *audio;
        if payload_type == PCMA {
            convert_ulaw_to_alaw(&mut samples);
        }
        let mut packet = [0; RTP_HEADER_BYTES + FRAME_BYTES];
        RtpPacketBuilder::<&[u8], &[u8]>::new()
            .marker_bit(starts_talkspurt)
            .payload_type(payload_type)
            .sequence_number(self.next_sequence)
            .timestamp(timestamp)
            .ssrc(self.ssrc)
            .payload(&samples)
            .write_into_unchecked(&mut packet);
        self.next_sequence = self.next_sequence.wrapping_add(1);
        self.next_timestamp = timestamp.wrapping_add(FRAME_BYTES as u32);
        self.next_frame_at += FRAME_DURATION * (skipped_frame_count + 1);
        self.sent_packet_count = self.sent_packet_count.wrapping_add(1);
        self.playout_loss.record_packet(now);
        match &mut self.encryptor {
            Some(encryptor) => drop(encryptor.encrypt_rtp(&packet).map(|packet| send(&packet))),
            None => send(&packet),
        }
    }

    /// Returns the one of `blocks` that is about this source.
    pub fn find_report_block<'a>(
        &self,
        mut blocks: impl Iterator<Item = ReportBlock<'a>>,
    ) -> Option<ReportBlock<'a>> {
        blocks.find(|block| block.ssrc() == self.ssrc)
    }

    /// Returns what that `block` shows about this source's audio.
    pub fn handle_report_block(
        &mut self,
        now: Timestamp,
        block: &ReportBlock,
        scattered_share: f32,
    ) -> PlayoutReport {
        self.playout_loss.handle_report(now, block, scattered_share)
    }

    /// Builds an RTCP report for `now`, which is `unix_ms` on the wall clock.
    pub fn build_report(&mut self, now: Timestamp, unix_ms: u64) -> Option<Vec<u8>> {
        let name = format!("{:08x}@kiln", self.ssrc);
        let compound = if self.sent_packet_count == 0 {
            Compound::builder().add_packet(ReceiverReport::builder(self.ssrc))
        } else {
            let ntp_ms = u128::from(unix_ms + NTP_EPOCH_OFFSET_MS);
            let elapsed_samples =
                (now - self.next_frame_at).div_duration_f64(SAMPLE_DURATION) as u32;
            Compound::builder().add_packet(
                SenderReport::builder(self.ssrc)
                    .ntp_timestamp(((ntp_ms << 32) / 1000) as u64)
                    .rtp_timestamp(self.next_timestamp.wrapping_add(elapsed_samples))
                    .packet_count(self.sent_packet_count)
                    .octet_count(self.sent_packet_count.wrapping_mul(FRAME_BYTES as u32)),
            )
        };
        let description =
            SdesChunk::builder(self.ssrc).add_item(SdesItem::builder(SdesItem::CNAME, &name));
        let mut buffer = [0; 128];
        let length = compound
            .add_packet(Sdes::builder().add_chunk(description))
            .write_into(&mut buffer)
            .ok()?;
        match &mut self.encryptor {
            Some(encryptor) => Some(encryptor.encrypt_rtcp(&buffer[..length]).ok()?.into()),
            None => Some(buffer[..length].to_vec()),
        }
    }
}
