//! One call's RTP session: sending, reports, encryption and the media timeout.

use std::rc::Rc;
use std::time::Duration;

use kiln_audio::g711::convert_ulaw_to_alaw;
use kiln_protocol::{Audio, FRAME_BYTES, FRAME_DURATION, Timestamp};
use rtcp_types::prelude::*;
use rtcp_types::{Compound, Packet, ReceiverReport, Sdes, SdesChunk, SdesItem, SenderReport};
use rtp_types::RtpPacketBuilder;
use webrtc_srtp::context::Context;

use super::ports::Port;
use super::receiver::RtpReceiver;
use super::srtp::SrtpDecryptor;
use super::{PCMA, RtpParameters};
use crate::media::MediaEnd;
use crate::timeline::{SAMPLE_DURATION, Timeline};

const RTP_HEADER_BYTES: usize = 12;
const REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// The time without RTP or RTCP after which the call is lost.
const MEDIA_TIMEOUT: Duration = Duration::from_secs(60);
const HOLD_TIMEOUT: Duration = Duration::from_secs(30 * 60);
/// A frame that is later than this starts a new talkspurt.
const TALKSPURT_GAP: Duration = Duration::from_millis(60);
/// The second byte of an RTCP packet (RFC 5761, section 4).
const RTCP_PACKET_TYPES: std::ops::RangeInclusive<u8> = 192..=223;
/// From 1900 to 1970.
const NTP_EPOCH_OFFSET_MS: u64 = 2_208_988_800_000;
/// How long a packet waits for the answer to an adoption. A handover must have its first frame within
/// the 200 ms for which it blocks other gateways' claims.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_EARLY_PACKET_COUNT: usize = 1024;

pub(crate) struct RtpSession {
    port: Rc<Port>,
    parameters: RtpParameters,
    receiver: RtpReceiver,
    encryptor: Option<Box<Context>>,
    decryptor: Option<Box<SrtpDecryptor>>,
    ssrc: u32,
    next_sequence: u16,
    /// The RTP timestamp of the next frame of the talkspurt, and the time that it stands for.
    next_timestamp: u32,
    next_frame_at: Timestamp,
    sent_packet_count: u32,
    next_report_at: Timestamp,
    pub last_received_at: Timestamp,
    /// The packets that precede the answer to an adoption, with their arrival times. Only that answer
    /// shows whether they are hold music, because the logged direction may be stale.
    early_packets: Option<Vec<(Timestamp, Vec<u8>)>>,
}

impl RtpSession {
    pub fn new(now: Timestamp, port: Rc<Port>, parameters: RtpParameters) -> Self {
        let mut session = Self {
            port: port.clone(),
            parameters: RtpParameters {
                local_key: None,
                remote_key: None,
                ..parameters.clone()
            },
            receiver: RtpReceiver::new(parameters.is_adopted),
            encryptor: None,
            decryptor: None,
            ssrc: rand::random(),
            // A low start keeps an early loss from hiding a rollover from an SRTP receiver.
            next_sequence: rand::random_range(0..0x8000),
            next_timestamp: rand::random(),
            next_frame_at: now - TALKSPURT_GAP,
            sent_packet_count: 0,
            next_report_at: now + draw_report_interval(),
            last_received_at: now,
            early_packets: parameters.is_adopted.then(Vec::new),
        };
        session.reconfigure(now, port, parameters);
        session
    }

    pub fn reconfigure(&mut self, now: Timestamp, port: Rc<Port>, parameters: RtpParameters) {
        if parameters.local_key != self.parameters.local_key {
            // A new source starts with a rollover counter of 0, which the peer can assume.
            (self.ssrc, self.sent_packet_count) = (rand::random(), 0);
            self.encryptor = parameters
                .local_key
                .as_ref()
                .map(|key| Box::new(key.create_context()));
        }
        if parameters.remote_key != self.parameters.remote_key {
            let is_mid_stream = parameters.is_adopted || self.decryptor.is_some();
            self.decryptor = parameters
                .remote_key
                .clone()
                .map(|key| Box::new(SrtpDecryptor::new(key, is_mid_stream)));
        }
        let event_payload_type = parameters
            .remote
            .as_ref()
            .and_then(|remote| remote.event_payload_type);
        self.receiver
            .configure(now, event_payload_type, parameters.is_established);
        (self.port, self.parameters, self.last_received_at) = (port, parameters, now);
    }

    /// Returns whether the carrier is expected to send packets during silence too.
    pub fn expects_continuous_packets(&self) -> bool {
        self.receiver.is_source_continuous() && !self.is_on_hold()
    }

    /// Returns whether the carrier has yet to accept the re-INVITE of an adoption or a handover.
    pub fn is_move_pending(&self) -> bool {
        self.parameters.is_adopted && !self.parameters.is_established
    }

    pub fn is_on_hold(&self) -> bool {
        self.parameters
            .remote
            .as_ref()
            .is_some_and(|remote| remote.is_on_hold)
    }

    /// Handles a datagram from the peer. Returns `None` if it is malformed or not authentic.
    #[inline]
    pub fn handle_packet(
        &mut self,
        now: Timestamp,
        datagram: &[u8],
        timeline: &mut Timeline,
    ) -> Option<()> {
        let is_rtcp = RTCP_PACKET_TYPES.contains(datagram.get(1)?);
        let plaintext;
        let mut packet = datagram;
        if self.encryptor.is_some() {
            let decryptor = self.decryptor.as_mut()?;
            plaintext = if is_rtcp {
                decryptor.decrypt_rtcp(packet)
            } else {
                decryptor.decrypt_rtp(packet)
            }?;
            packet = &plaintext;
        }
        if is_rtcp {
            if let Packet::Sr(report) = Compound::parse(packet).ok()?.next()?.ok()? {
                self.receiver.handle_sender_report(
                    now,
                    report.ssrc(),
                    report.rtp_timestamp(),
                    report.packet_count(),
                    timeline,
                );
            }
        } else if let Some(packets) = &mut self.early_packets {
            if packets.len() < MAX_EARLY_PACKET_COUNT {
                packets.push((now, packet.to_vec()));
            }
        } else {
            self.receiver.handle_packet(now, packet, timeline)?;
        }
        self.last_received_at = now;
        Some(())
    }

    /// Starts or ends the hold in `timeline`, after the packets that precede the change.
    pub fn set_hold(&mut self, now: Timestamp, is_on_hold: bool, timeline: &mut Timeline) {
        self.receiver.set_hold(now, is_on_hold, timeline);
        if !self.is_move_pending() {
            self.release_early_packets(timeline);
        }
    }

    fn release_early_packets(&mut self, timeline: &mut Timeline) {
        for (received_at, packet) in self.early_packets.take().into_iter().flatten() {
            self.receiver.handle_packet(received_at, &packet, timeline);
        }
    }

    /// Returns when the early packets count as speech without an answer. On hold they never do.
    fn get_answer_deadline(&self) -> Option<Timestamp> {
        let (received_at, _) = self.early_packets.as_ref()?.first()?;
        (!self.is_on_hold()).then(|| *received_at + ANSWER_TIMEOUT)
    }

    /// Delivers the packets that are waiting for a missing one or for the answer.
    pub fn flush_packets(&mut self, now: Timestamp, timeline: &mut Timeline) {
        if self.get_answer_deadline().is_some() {
            self.release_early_packets(timeline);
        }
        self.receiver.flush_packets(now, timeline);
    }

    pub fn handle_hang_up(&mut self, now: Timestamp, timeline: &mut Timeline) {
        self.receiver.handle_hang_up(now, timeline);
    }

    pub fn play_frame(&mut self, now: Timestamp, audio: &Audio) {
        let Some(remote) = self
            .parameters
            .remote
            .as_ref()
            .filter(|remote| !remote.is_on_hold)
        else {
            return;
        };
        let delay = now - self.next_frame_at;
        let starts_talkspurt = delay >= TALKSPURT_GAP;
        let skipped_frame_count = if starts_talkspurt {
            delay.div_duration_f64(FRAME_DURATION) as u32
        } else {
            0
        };
        let timestamp = self
            .next_timestamp
            .wrapping_add(skipped_frame_count.wrapping_mul(FRAME_BYTES as u32));
        let mut samples = *audio;
        if remote.payload_type == PCMA {
            convert_ulaw_to_alaw(&mut samples);
        }
        let mut packet = [0; RTP_HEADER_BYTES + FRAME_BYTES];
        RtpPacketBuilder::<&[u8], &[u8]>::new()
            .marker_bit(starts_talkspurt)
            .payload_type(remote.payload_type)
            .sequence_number(self.next_sequence)
            .timestamp(timestamp)
            .ssrc(self.ssrc)
            .payload(&samples)
            .write_into_unchecked(&mut packet);
        self.next_sequence = self.next_sequence.wrapping_add(1);
        self.next_timestamp = timestamp.wrapping_add(FRAME_BYTES as u32);
        self.next_frame_at += FRAME_DURATION * (skipped_frame_count + 1);
        self.sent_packet_count = self.sent_packet_count.wrapping_add(1);
        // A failed send is a lost packet, which the peer sees in the sequence numbers.
        let send = |packet: &[u8]| drop(self.port.rtp_socket.send_to(packet, remote.rtp_address));
        match &mut self.encryptor {
            Some(encryptor) => encryptor
                .encrypt_rtp(&packet)
                .iter()
                .for_each(|packet| send(packet)),
            None => send(&packet),
        }
    }

    pub fn handle_timeout(
        &mut self,
        now: Timestamp,
        timeline: &mut Timeline,
    ) -> Result<(), MediaEnd> {
        if self
            .get_answer_deadline()
            .is_some_and(|deadline| deadline <= now)
        {
            self.release_early_packets(timeline);
        }
        self.receiver.handle_timeout(now, timeline);
        if now < self.next_report_at {
            return Ok(());
        }
        if now - self.last_received_at
            >= if timeline.is_on_hold() {
                HOLD_TIMEOUT
            } else {
                MEDIA_TIMEOUT
            }
        {
            return Err(MediaEnd::TimedOut);
        }
        self.next_report_at = now + draw_report_interval();
        self.send_report(now);
        Ok(())
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        self.receiver
            .poll_timeout()
            .min(self.next_report_at)
            .min(self.get_answer_deadline().unwrap_or(Timestamp::MAX))
    }

    /// Sends an RTCP report, which also keeps the media path open while the agent is silent.
    fn send_report(&mut self, now: Timestamp) -> Option<usize> {
        let remote = self
            .parameters
            .remote
            .as_ref()
            .filter(|remote| !remote.rtp_address.ip().is_unspecified())?;
        let name = format!("{:08x}@kiln", self.ssrc);
        let compound = if self.sent_packet_count == 0 {
            Compound::builder().add_packet(ReceiverReport::builder(self.ssrc))
        } else {
            let ntp_ms = u128::from(kiln_net::read_unix_ms() + NTP_EPOCH_OFFSET_MS);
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
        let socket = if remote.rtcp_address == remote.rtp_address {
            &self.port.rtp_socket
        } else {
            &self.port.rtcp_socket
        };
        match &mut self.encryptor {
            Some(encryptor) => socket.send_to(
                &encryptor.encrypt_rtcp(&buffer[..length]).ok()?,
                remote.rtcp_address,
            ),
            None => socket.send_to(&buffer[..length], remote.rtcp_address),
        }
        .ok()
    }
}

fn draw_report_interval() -> Duration {
    REPORT_INTERVAL.mul_f64(rand::random_range(0.5..1.5))
}
