//! Puts a source's packets in sequence order. After the start, a packet that is in order is not
//! delayed or copied.

use std::time::Duration;

use kiln_protocol::Timestamp;
use rtp_types::RtpPacket;

/// How long later packets wait for a missing one.
const REORDER_TIMEOUT: Duration = Duration::from_millis(40);
const MAX_BUFFERED_COUNT: usize = 16;
/// The limits of RFC 3550, appendix A.1. A packet beyond them may start a new sequence.
const MAX_DROPOUT: i16 = 3000;
const MAX_MISORDER: i16 = 100;
/// How long after a change of SSRC the previous source's packets count as delayed.
const SOURCE_CHANGE_PERIOD: Duration = Duration::from_millis(200);

/// A packet's relation to the one delivered before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Continuity {
    /// This many packets between them never arrived.
    Follows { lost_count: u16 },
    /// The sequence numbers and timestamps have a new base.
    Restarts,
}

struct BufferedPacket {
    sequence: u16,
    received_at: Timestamp,
    bytes: Vec<u8>,
}

#[derive(Default)]
pub(super) struct ReorderBuffer {
    /// A packet has been delivered.
    pub has_started: bool,
    ssrc: Option<u32>,
    previous_source: Option<(u32, Timestamp)>,
    next_sequence: u16,
    /// In sequence order.
    buffered: Vec<BufferedPacket>,
    /// A packet far from the sequence, which is used if its successor follows.
    probation: Option<BufferedPacket>,
}

impl ReorderBuffer {
    pub fn ssrc(&self) -> Option<u32> {
        self.ssrc
    }

    /// Passes the packets that are now in order to `deliver`. Returns `None` if `bytes` is not RTP.
    pub fn handle_packet(
        &mut self,
        now: Timestamp,
        bytes: &[u8],
        deliver: &mut impl FnMut(&RtpPacket, Continuity),
    ) -> Option<()> {
        let packet = RtpPacket::parse(bytes).ok()?;
        let (ssrc, sequence) = (packet.ssrc(), packet.sequence_number());
        if self.ssrc.is_none() && !self.has_started {
            // The first packet to arrive may have overtaken others, so it waits for them too.
            self.ssrc = Some(ssrc);
            self.next_sequence = sequence.wrapping_sub(MAX_BUFFERED_COUNT as u16);
        }
        let offset = self.get_offset(sequence);
        let copy_packet = || BufferedPacket {
            sequence,
            received_at: now,
            bytes: bytes.to_vec(),
        };
        if self.ssrc != Some(ssrc) {
            if self
                .previous_source
                .is_none_or(|(previous_ssrc, expires_at)| {
                    previous_ssrc != ssrc || expires_at <= now
                })
            {
                self.flush(deliver);
                self.previous_source = self
                    .ssrc
                    .replace(ssrc)
                    .map(|ssrc| (ssrc, now + SOURCE_CHANGE_PERIOD));
                self.deliver_packet(&packet, Continuity::Restarts, deliver);
            }
        } else if offset == 0 {
            self.deliver_packet(&packet, Continuity::Follows { lost_count: 0 }, deliver);
        } else if (1..=MAX_DROPOUT).contains(&offset) {
            if let Err(index) = self
                .buffered
                .binary_search_by_key(&offset, |packet| self.get_offset(packet.sequence))
            {
                self.buffered.insert(index, copy_packet());
            }
        } else if (-MAX_MISORDER..0).contains(&offset) {
            // A duplicate, or a packet that has already been logged as a gap.
        } else if let Some(first) = self
            .probation
            .take_if(|first| first.sequence.wrapping_add(1) == sequence)
        {
            self.flush(deliver);
            deliver(&RtpPacket::parse(&first.bytes).ok()?, Continuity::Restarts);
            self.deliver_packet(&packet, Continuity::Follows { lost_count: 0 }, deliver);
        } else {
            self.probation = Some(copy_packet());
        }
        self.release_packets(Timestamp::ZERO, deliver);
        Some(())
    }

    /// Delivers the buffered packets that are in order, or whose wait has ended at `now`.
    #[inline]
    pub fn release_packets(
        &mut self,
        now: Timestamp,
        deliver: &mut impl FnMut(&RtpPacket, Continuity),
    ) {
        while let Some(first) = self.buffered.first() {
            let lost_count = first.sequence.wrapping_sub(self.next_sequence);
            if lost_count > 0
                && self.buffered.len() <= MAX_BUFFERED_COUNT
                && self.poll_timeout() > Some(now)
            {
                return;
            }
            let bytes = self.buffered.remove(0).bytes;
            let packet = RtpPacket::parse(&bytes).expect("the packet was parsed on arrival");
            self.deliver_packet(&packet, Continuity::Follows { lost_count }, deliver);
        }
    }

    pub fn flush(&mut self, deliver: &mut impl FnMut(&RtpPacket, Continuity)) {
        self.release_packets(Timestamp::MAX, deliver);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.buffered
            .iter()
            .map(|packet| packet.received_at + REORDER_TIMEOUT)
            .min()
    }

    fn get_offset(&self, sequence: u16) -> i16 {
        sequence.wrapping_sub(self.next_sequence) as i16
    }

    fn deliver_packet(
        &mut self,
        packet: &RtpPacket,
        continuity: Continuity,
        deliver: &mut impl FnMut(&RtpPacket, Continuity),
    ) {
        self.next_sequence = packet.sequence_number().wrapping_add(1);
        if std::mem::replace(&mut self.has_started, true) {
            deliver(packet, continuity);
        } else {
            deliver(packet, Continuity::Restarts);
        }
    }
}
