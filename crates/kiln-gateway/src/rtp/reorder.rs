//! Puts a source's packets in sequence order. After the start, a packet that is in order is not
//! delayed or copied.

use std::hash::BuildHasher;
use std::num::NonZeroU16;
use std::time::Duration;

use kiln_protocol::Timestamp;
use rtp_types::RtpPacket;
use rustc_hash::FxBuildHasher;

use super::{COMFORT_NOISE, PCMA, PCMU};
use crate::timeline::SAMPLE_DURATION;

/// How long later packets wait for a missing one. A packet that comes too late raises it, up to the maximum.
const REORDER_TIMEOUT: Duration = Duration::from_millis(40);
const MAX_REORDER_TIMEOUT: Duration = Duration::from_millis(200);
/// The wait has the maximum length until it has expired this many times, so the line loses packets.
const EXTENDED_WAIT_COUNT: u8 = 3;
/// A longer run of missing packets is an outage, and does not extend the wait.
const MAX_LATE_RUN_LENGTH: i16 = 4;
const MAX_BUFFERED_COUNT: usize = 16;
/// The limits of RFC 3550, appendix A.1. A packet beyond them may start a new sequence.
const MAX_DROPOUT: i16 = 3000;
const MAX_MISORDER: i16 = 128;
/// Two packets whose sequence numbers differ by at most this are taken for one sequence.
const MAX_NEIGHBOUR_DISTANCE: u16 = 3;
/// How long after a restart the previous sequence's packets count as delayed.
const RESTART_PERIOD: Duration = Duration::from_millis(200);

/// A packet's relation to the one delivered before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Continuity {
    /// No packet was delivered before it.
    Starts,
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

pub(super) struct ReorderBuffer {
    /// A packet has been delivered.
    pub has_started: bool,
    ssrc: Option<u32>,
    timeout: Duration,
    /// How many more waits of [`MAX_REORDER_TIMEOUT`] may expire.
    pub extended_wait_count: u8,
    /// A buffered packet must not wait for longer than `timeout`.
    pub has_urgent_packet: bool,
    /// The current sequence has had audio or comfort noise, so it is no recording of a key press.
    has_audio: bool,
    previous_source: Option<(u32, Timestamp)>,
    next_sequence: u16,
    /// When the last packet of the current sequence arrived.
    accepted_at: Timestamp,
    /// In sequence order.
    buffered: Vec<BufferedPacket>,
    /// A packet outside the sequence, which starts a new one if its neighbour follows.
    probation: Option<BufferedPacket>,
    /// The timestamp of the last delivered packet.
    last_timestamp: u32,
    /// A hash of each recently delivered packet, by sequence number. It tells a duplicate from new
    /// audio whose sequence number has dropped.
    fingerprints: [Option<NonZeroU16>; MAX_MISORDER as usize],
}

impl Default for ReorderBuffer {
    fn default() -> Self {
        Self {
            has_started: false,
            ssrc: None,
            timeout: REORDER_TIMEOUT,
            extended_wait_count: EXTENDED_WAIT_COUNT,
            has_urgent_packet: false,
            has_audio: false,
            previous_source: None,
            next_sequence: 0,
            accepted_at: Timestamp::ZERO,
            buffered: Vec::new(),
            probation: None,
            last_timestamp: 0,
            fingerprints: [None; MAX_MISORDER as usize],
        }
    }
}

impl ReorderBuffer {
    pub fn ssrc(&self) -> Option<u32> {
        self.ssrc
    }

    /// Iterates over the packets that wait for an earlier one.
    #[inline]
    pub fn iter_waiting_packets(&self) -> impl Iterator<Item = RtpPacket<'_>> {
        (self.buffered.iter()).filter_map(|packet| RtpPacket::parse(&packet.bytes).ok())
    }

    /// Returns whether a packet with `sequence` would continue the current sequence.
    pub fn is_next_sequence(&self, sequence: u16) -> bool {
        usize::from(sequence.wrapping_sub(self.next_sequence))
            < usize::from(MAX_NEIGHBOUR_DISTANCE) + self.buffered.len()
    }

    /// Adds `packet`, parsed from `bytes`, to the sequence of `ssrc`. Passes the packets that are now
    /// in order to `deliver`. Returns whether `packet` has missed its wait, and is no duplicate.
    pub fn handle_packet(
        &mut self,
        now: Timestamp,
        ssrc: u32,
        (packet, bytes): (&RtpPacket, &[u8]),
        deliver: &mut impl FnMut(&RtpPacket, Continuity),
    ) -> bool {
        let sequence = packet.sequence_number();
        if self.ssrc.is_none() && !self.has_started {
            // The first packet to arrive may have overtaken others, so it waits for them too.
            self.ssrc = Some(ssrc);
            self.next_sequence = sequence.wrapping_sub(MAX_BUFFERED_COUNT as u16);
        }
        if self.ssrc != Some(ssrc) {
            self.change_source(now, packet, deliver);
            return false;
        }
        if self.probation.is_some() {
            self.end_probation(packet, deliver);
        }
        let copy_packet = || BufferedPacket {
            sequence,
            received_at: now,
            bytes: bytes.to_vec(),
        };
        match self.get_offset(sequence) {
            0 => {
                let delay = now - self.get_wait_start().unwrap_or(now);
                if delay > self.timeout {
                    self.raise_timeout(delay);
                }
                self.deliver_packet(packet, Continuity::Follows { lost_count: 0 }, deliver)
            }
            offset @ 1..=MAX_DROPOUT => {
                self.has_urgent_packet &= !self.buffered.is_empty();
                if let Err(index) = self
                    .buffered
                    .binary_search_by_key(&offset, |packet| self.get_offset(packet.sequence))
                {
                    self.buffered.insert(index, copy_packet());
                }
            }
            _ => {
                // A sender that plays recorded presses repeats their numbers after a pause.
                let may_start_replay = !self.has_audio
                    && packet.marker_bit()
                    && now - self.accepted_at > REORDER_TIMEOUT;
                if may_start_replay || !self.is_stale(packet) {
                    self.probation = Some(copy_packet());
                } else if self.fingerprints[get_slot(sequence)].is_none() {
                    let delay =
                        SAMPLE_DURATION * self.last_timestamp.wrapping_sub(packet.timestamp());
                    self.raise_timeout(delay);
                    self.fingerprints[get_slot(sequence)] = Some(compute_fingerprint(packet));
                    return true;
                }
                return false;
            }
        }
        self.accepted_at = now;
        self.release_packets(Timestamp::ZERO, deliver);
        false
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
            self.extended_wait_count -= u8::from(lost_count > 0 && self.is_wait_extended());
            let packet = self.buffered.remove(0);
            self.deliver_packet(&packet.parse(), Continuity::Follows { lost_count }, deliver);
        }
    }

    pub fn flush(&mut self, deliver: &mut impl FnMut(&RtpPacket, Continuity)) {
        self.release_packets(Timestamp::MAX, deliver);
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        let timeout = match self.is_wait_extended() {
            true => MAX_REORDER_TIMEOUT,
            false => self.timeout,
        };
        Some(self.get_wait_start()? + timeout)
    }

    /// Returns whether packets are waiting for [`MAX_REORDER_TIMEOUT`].
    pub fn is_wait_extended(&self) -> bool {
        (self.buffered.first())
            .is_some_and(|first| self.get_offset(first.sequence) <= MAX_LATE_RUN_LENGTH)
            && self.has_started
            && self.extended_wait_count > 0
            && !self.has_urgent_packet
    }

    fn get_wait_start(&self) -> Option<Timestamp> {
        self.buffered.iter().map(|packet| packet.received_at).min()
    }

    fn raise_timeout(&mut self, delay: Duration) {
        self.timeout = (delay + REORDER_TIMEOUT).clamp(self.timeout, MAX_REORDER_TIMEOUT);
    }

    fn change_source(
        &mut self,
        now: Timestamp,
        packet: &RtpPacket,
        deliver: &mut impl FnMut(&RtpPacket, Continuity),
    ) {
        let is_delayed = (self.previous_source)
            .is_some_and(|(ssrc, expires_at)| ssrc == packet.ssrc() && now < expires_at);
        if !is_delayed {
            self.flush(deliver);
            let previous_ssrc = self.ssrc.replace(packet.ssrc());
            self.previous_source = previous_ssrc.map(|ssrc| (ssrc, now + RESTART_PERIOD));
            self.has_started &= previous_ssrc.is_some();
            (self.probation, self.accepted_at) = (None, now);
            self.deliver_packet(packet, Continuity::Restarts, deliver);
        }
    }

    /// Restarts the sequence at the packet on probation if `packet` is its neighbour.
    fn end_probation(
        &mut self,
        packet: &RtpPacket,
        deliver: &mut impl FnMut(&RtpPacket, Continuity),
    ) {
        let sequence = packet.sequence_number();
        let Some(first) = self.probation.take_if(|first| first.sequence != sequence) else {
            return;
        };
        let distance = sequence.wrapping_sub(first.sequence) as i16;
        // A delayed duplicate is followed by new packets, and a replay by more stale ones.
        let was_duplicate = self.is_stale(&first.parse()) && !self.is_stale(packet);
        if distance.unsigned_abs() <= MAX_NEIGHBOUR_DISTANCE && !was_duplicate {
            self.flush(deliver);
            self.deliver_packet(&first.parse(), Continuity::Restarts, deliver);
        }
    }

    /// Returns whether `packet` is a duplicate, or belongs in a gap that has been reported.
    fn is_stale(&self, packet: &RtpPacket) -> bool {
        let sequence = packet.sequence_number();
        (-MAX_MISORDER..0).contains(&self.get_offset(sequence))
            && match self.fingerprints[get_slot(sequence)] {
                Some(fingerprint) => fingerprint == compute_fingerprint(packet),
                None => packet.timestamp().wrapping_sub(self.last_timestamp) as i32 <= 0,
            }
    }

    fn get_offset(&self, sequence: u16) -> i16 {
        sequence.wrapping_sub(self.next_sequence) as i16
    }

    fn deliver_packet(
        &mut self,
        packet: &RtpPacket,
        mut continuity: Continuity,
        deliver: &mut impl FnMut(&RtpPacket, Continuity),
    ) {
        if !std::mem::replace(&mut self.has_started, true) {
            continuity = Continuity::Starts;
        }
        self.has_audio &= continuity != Continuity::Restarts;
        self.has_audio |= matches!(packet.payload_type(), PCMU | PCMA | COMFORT_NOISE);
        let skipped_count = match continuity {
            Continuity::Follows { lost_count } => lost_count.min(MAX_MISORDER as u16),
            Continuity::Starts | Continuity::Restarts => MAX_MISORDER as u16,
        };
        for offset in 0..skipped_count {
            self.fingerprints[get_slot(self.next_sequence.wrapping_add(offset))] = None;
        }
        let sequence = packet.sequence_number();
        self.fingerprints[get_slot(sequence)] = Some(compute_fingerprint(packet));
        (self.next_sequence, self.last_timestamp) = (sequence.wrapping_add(1), packet.timestamp());
        deliver(packet, continuity);
    }
}

impl BufferedPacket {
    fn parse(&self) -> RtpPacket<'_> {
        RtpPacket::parse(&self.bytes).expect("the packet was parsed on arrival")
    }
}

fn get_slot(sequence: u16) -> usize {
    usize::from(sequence) % MAX_MISORDER as usize
}

fn compute_fingerprint(packet: &RtpPacket) -> NonZeroU16 {
    let hash = FxBuildHasher.hash_one((packet.timestamp(), packet.payload()));
    NonZeroU16::new(hash as u16).unwrap_or(NonZeroU16::MAX)
}
