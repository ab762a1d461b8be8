//! A carrier's RTCP reports (RFC 3550, section 6.4) on the packets that reached the caller.
//!
//! The workload's line lies between the carrier's socket and the caller. So packets are queued when
//! they reach the socket, and counted once a [`Reception`] shows that they have crossed the line.

use std::collections::VecDeque;

use kiln_protocol::{FRAME_BYTES, Timestamp};
use rtcp_types::prelude::*;
use rtcp_types::{
    Compound, Packet, ReportBlock, ReportBlockBuilder, Sdes, SdesChunk, SdesItem, SenderReport,
};
use rtp_types::RtpPacket;

/// The second byte of an RTCP packet (RFC 5761, section 4).
const RTCP_PACKET_TYPES: std::ops::RangeInclusive<u8> = 192..=223;
/// A call that has moved is reported for its previous gateway too.
const MAX_SOURCE_COUNT: usize = 2;

/// Returns whether `datagram` is RTCP and not RTP.
pub fn is_rtcp(datagram: &[u8]) -> bool {
    (datagram.get(1)).is_some_and(|packet_type| RTCP_PACKET_TYPES.contains(packet_type))
}

/// What the line has delivered to the caller. All times are arrival times at the carrier's socket.
#[derive(Clone, Debug, Default)]
pub struct Reception {
    /// The time of a packet without jitter that reaches the caller as the report leaves her.
    pub report_time: Timestamp,
    /// Packets from this time on are still on the line.
    pub pending_time: Timestamp,
    /// The packets that the line has lost since the previous report, in order.
    pub lost_times: Vec<Timestamp>,
}

/// The carrier's own RTP stream.
#[derive(Clone, Copy, Debug)]
pub struct SenderState {
    /// The stream's SSRC.
    pub ssrc: u32,
    /// The timestamp of the last packet.
    pub rtp_timestamp: u32,
    /// The packets sent, including those that the line lost.
    pub packet_count: u32,
}

/// The part of a gateway's packet that a report needs.
#[derive(Clone, Copy, Debug)]
pub struct PacketHeader {
    ssrc: u32,
    kind: PacketKind,
}

#[derive(Clone, Copy, Debug)]
enum PacketKind {
    /// With its sequence number and timestamp.
    Rtp(u16, u32),
    /// With the middle 32 bits of its NTP timestamp.
    SenderReport(u32),
}

impl PacketHeader {
    /// Returns `None` unless `datagram` is RTP or starts with a sender report.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let (ssrc, kind) = if !is_rtcp(datagram) {
            let packet = RtpPacket::parse(datagram).ok()?;
            (
                packet.ssrc(),
                PacketKind::Rtp(packet.sequence_number(), packet.timestamp()),
            )
        } else if let Packet::Sr(report) = Compound::parse(datagram).ok()?.next()?.ok()? {
            let timestamp = (report.ntp_timestamp() >> 16) as u32;
            (report.ssrc(), PacketKind::SenderReport(timestamp))
        } else {
            return None;
        };
        Some(Self { ssrc, kind })
    }

    /// Returns the SSRC, the sequence number and the timestamp of an RTP packet.
    pub fn get_rtp_time(&self) -> Option<(u32, u16, u32)> {
        match self.kind {
            PacketKind::Rtp(sequence, timestamp) => Some((self.ssrc, sequence, timestamp)),
            PacketKind::SenderReport(_) => None,
        }
    }

    /// Returns the sequence number of an RTP packet.
    pub(super) fn get_sequence_number(&self) -> Option<u16> {
        match self.kind {
            PacketKind::Rtp(sequence_number, _) => Some(sequence_number),
            PacketKind::SenderReport(_) => None,
        }
    }
}

/// The statistics of one SSRC (RFC 3550, appendix A.3).
#[derive(Debug)]
struct Source {
    ssrc: u32,
    first_sequence: u32,
    /// Extended by the cycle count.
    highest_sequence: u32,
    received_count: u32,
    /// The expected and the lost packets at the previous report.
    previous_counts: (u32, u32),
    last_sender_report: Option<(u32, Timestamp)>,
}

impl Source {
    fn build_block(&mut self, report_time: Timestamp) -> ReportBlockBuilder {
        let expected_count = self.highest_sequence - self.first_sequence + 1;
        let lost_count = expected_count.saturating_sub(self.received_count);
        let (previous_expected_count, previous_lost_count) =
            std::mem::replace(&mut self.previous_counts, (expected_count, lost_count));
        let fraction_lost = (lost_count.saturating_sub(previous_lost_count) << 8)
            .checked_div(expected_count - previous_expected_count);
        let (timestamp, delay) = self.last_sender_report.map_or((0, 0), |(timestamp, time)| {
            (
                timestamp,
                ((report_time - time).as_secs_f64() * 65536.0) as u32,
            )
        });
        ReportBlock::builder(self.ssrc)
            .fraction_lost(fraction_lost.unwrap_or(0).min(255) as u8)
            .cumulative_lost(lost_count.min(0x7f_ffff))
            .extended_sequence_number(self.highest_sequence)
            .last_sender_report_timestamp(timestamp)
            .delay_since_last_sender_report_timestamp(delay)
    }
}

/// Builds the reports of one call. They do not state the interarrival jitter.
#[derive(Debug, Default)]
pub struct Reporter {
    pending_packets: VecDeque<(Timestamp, PacketHeader)>,
    /// Oldest first.
    sources: Vec<Source>,
}

impl Reporter {
    /// Queues a packet that reached the carrier's socket at `time`.
    pub fn push_packet(&mut self, time: Timestamp, header: PacketHeader) {
        self.pending_packets.push_back((time, header));
    }

    /// Builds a compound packet with a sender report.
    pub fn build_report(&mut self, reception: &Reception, sender: SenderState) -> Vec<u8> {
        let mut lost_times = reception.lost_times.iter().peekable();
        while let Some((time, header)) =
            (self.pending_packets).pop_front_if(|(time, _)| *time < reception.pending_time)
        {
            while lost_times.next_if(|lost_time| **lost_time < time).is_some() {}
            if header.get_sequence_number().is_none() || lost_times.next_if_eq(&&time).is_none() {
                self.count_packet(time, header);
            }
        }
        let ntp_timestamp = (u128::from(reception.report_time.as_micros()) << 32) / 1_000_000;
        let report = SenderReport::builder(sender.ssrc)
            .ntp_timestamp(ntp_timestamp as u64)
            .rtp_timestamp(sender.rtp_timestamp)
            .packet_count(sender.packet_count)
            .octet_count(sender.packet_count.wrapping_mul(FRAME_BYTES as u32));
        let report = self.sources.iter_mut().fold(report, |report, source| {
            report.add_report_block(source.build_block(reception.report_time))
        });
        let name =
            SdesChunk::builder(sender.ssrc).add_item(SdesItem::builder(SdesItem::CNAME, "carrier"));
        let compound = Compound::builder()
            .add_packet(report)
            .add_packet(Sdes::builder().add_chunk(name));
        let mut buffer = [0; 128];
        let length = (compound.write_into(&mut buffer))
            .expect("a report with MAX_SOURCE_COUNT blocks fits in the buffer");
        buffer[..length].to_vec()
    }

    fn count_packet(&mut self, time: Timestamp, PacketHeader { ssrc, kind }: PacketHeader) {
        let source = self.sources.iter_mut().find(|source| source.ssrc == ssrc);
        match (source, kind) {
            (Some(source), PacketKind::Rtp(sequence_number, _)) => {
                let step = sequence_number.wrapping_sub(source.highest_sequence as u16) as i16;
                source.highest_sequence += step.max(0) as u32;
                source.received_count += 1;
            }
            (Some(source), PacketKind::SenderReport(timestamp)) => {
                source.last_sender_report = Some((timestamp, time))
            }
            (None, PacketKind::Rtp(sequence_number, _)) => {
                if self.sources.len() == MAX_SOURCE_COUNT {
                    self.sources.remove(0);
                }
                self.sources.push(Source {
                    ssrc,
                    first_sequence: sequence_number.into(),
                    highest_sequence: sequence_number.into(),
                    received_count: 1,
                    previous_counts: (0, 0),
                    last_sender_report: None,
                });
            }
            (None, PacketKind::SenderReport(_)) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the highest sequence number, the lost count, the loss fraction and the delay since
    /// the last sender report.
    fn read_report(
        reporter: &mut Reporter,
        time_ms: u64,
        lost_times_ms: &[u64],
    ) -> (u32, u32, u8, u32) {
        let time = Timestamp::from_millis(time_ms);
        let reception = Reception {
            report_time: time,
            pending_time: time,
            lost_times: Vec::from_iter(lost_times_ms.iter().copied().map(Timestamp::from_millis)),
        };
        let sender = SenderState {
            ssrc: 1,
            rtp_timestamp: 0,
            packet_count: 0,
        };
        let datagram = reporter.build_report(&reception, sender);
        let Some(Ok(Packet::Sr(report))) = Compound::parse(&datagram).unwrap().next() else {
            panic!("the first packet is not a sender report");
        };
        let block = report.report_blocks().next().unwrap();
        (
            block.extended_sequence_number(),
            block.cumulative_lost(),
            block.fraction_lost(),
            block.delay_since_last_sender_report_timestamp(),
        )
    }

    #[test]
    fn report_counts_only_packets_that_reached_the_caller() {
        let mut reporter = Reporter::default();
        let mut push_packet = |time_ms, kind| {
            reporter.push_packet(
                Timestamp::from_millis(time_ms),
                PacketHeader { ssrc: 7, kind },
            )
        };
        // The network loses packet 12, and the sequence number wraps at packet 6.
        for index in (0..20u16).filter(|index| *index != 12) {
            push_packet(
                u64::from(index) * 20,
                PacketKind::Rtp(index.wrapping_sub(6), 0),
            );
        }
        push_packet(500, PacketKind::SenderReport(9));

        // The line loses packets 2 and 4. No later packet reveals the loss of 4 yet.
        assert_eq!(
            read_report(&mut reporter, 90, &[40, 80]),
            (65_533, 1, 64, 0)
        );
        assert_eq!(
            read_report(&mut reporter, 1000, &[]),
            (65_549, 3, 32, 32_768)
        );
    }
}
