//! Detects losses of the agent's audio in the carrier's reception reports (RFC 3550, section 6.4).

use rtcp_types::ReportBlock;

/// This many packets (200 ms) could be most of a word.
const MIN_BURST_PACKET_COUNT: f64 = 10.0;
/// Speech stays intelligible at a steady loss of up to this share of the packets.
const MAX_STEADY_LOSS_SHARE: f64 = 0.1;

/// The carrier's last report about one source of this gateway.
pub(super) struct PlayoutLoss {
    first_sequence: u32,
    expected_count: u32,
    lost_count: i32,
}

impl PlayoutLoss {
    pub fn new(first_sequence: u16) -> Self {
        Self {
            first_sequence: first_sequence.into(),
            expected_count: 0,
            lost_count: 0,
        }
    }

    /// Returns whether the loss since the previous report could hide a word. A report has only
    /// counts, so the loss beyond the line's steady rate is taken for one burst.
    pub fn handle_report(&mut self, block: &ReportBlock) -> bool {
        let expected_count = (block.extended_sequence_number()).saturating_sub(self.first_sequence);
        // The field is a signed 24-bit integer, because duplicates count as received.
        let lost_count = (block.cumulative_lost() << 8) as i32 >> 8;
        let steady_share = (f64::from(self.lost_count) / f64::from(self.expected_count.max(1)))
            .clamp(0.0, MAX_STEADY_LOSS_SHARE);
        let burst_count = f64::from(lost_count - self.lost_count)
            - steady_share * f64::from(expected_count.saturating_sub(self.expected_count));
        (self.expected_count, self.lost_count) = (expected_count, lost_count);
        burst_count >= MIN_BURST_PACKET_COUNT
    }
}
