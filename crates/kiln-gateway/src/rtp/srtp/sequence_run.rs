//! The numbers that an SRTP source has used. They tell a sequence reset from a replay.
//!
//! The header is authenticated, so a replay repeats both a sequence number and a timestamp.

/// The timestamps (11 hours) that another gateway may have received before an adopter's first packet.
const MAX_ADOPTED_SAMPLE_COUNT: i64 = 11 * 3600 * 8000;

#[derive(Clone, Copy)]
pub(super) struct PacketNumbers {
    pub ssrc: u32,
    pub sequence: u16,
    pub timestamp: u32,
}

/// The packets of one source between two resets.
pub(super) struct SequenceRun {
    pub ssrc: u32,
    sequences: SerialRange<16>,
    timestamps: SerialRange<32>,
}

impl SequenceRun {
    /// `is_mid_stream` includes the packets that may have preceded `first`.
    pub fn new(first: PacketNumbers, is_mid_stream: bool) -> Self {
        let earlier_count = MAX_ADOPTED_SAMPLE_COUNT * i64::from(is_mid_stream);
        Self {
            ssrc: first.ssrc,
            sequences: SerialRange::new(first.sequence.into(), earlier_count),
            timestamps: SerialRange::new(first.timestamp.into(), earlier_count),
        }
    }

    pub fn record_packet(&mut self, numbers: PacketNumbers) {
        self.sequences.insert(numbers.sequence.into());
        self.timestamps.insert(numbers.timestamp.into());
    }

    pub fn contains_packet(&self, numbers: PacketNumbers) -> bool {
        self.ssrc == numbers.ssrc
            && self.sequences.contains(numbers.sequence.into())
            && self.timestamps.contains(numbers.timestamp.into())
    }
}

/// The range of a counter of `BITS` bits, extended across its wraps.
struct SerialRange<const BITS: u32> {
    min: i64,
    max: i64,
}

impl<const BITS: u32> SerialRange<BITS> {
    fn new(value: i64, earlier_count: i64) -> Self {
        Self {
            min: value - earlier_count,
            max: value,
        }
    }

    fn contains(&self, value: i64) -> bool {
        (value - self.min).rem_euclid(1 << BITS) <= self.max - self.min
    }

    /// Extends the nearer bound to `value`.
    fn insert(&mut self, value: i64) {
        if self.contains(value) {
            return;
        }
        let [above, below] =
            [value - self.max, self.min - value].map(|distance| distance.rem_euclid(1 << BITS));
        if above <= below {
            self.max += above;
        } else {
            self.min -= below;
        }
    }
}
