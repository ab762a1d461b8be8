//! Relates the packets seen to the count in the source's sender reports.

/// A loss of up to this many consecutive packets is scattered.
const MAX_SCATTERED_RUN_LENGTH: u32 = 4;
/// This many packets (60 ms) could hide a word.
const MIN_HIDDEN_LOSS_COUNT: i32 = 3;

#[derive(Default)]
pub(super) struct PacketCounts {
    /// Packets that were delivered or logged as lost.
    packet_count: u32,
    /// Packets that were lost in runs of up to [`MAX_SCATTERED_RUN_LENGTH`].
    scattered_loss_count: u32,
    /// Packets that the source sent before the first one seen here, once a report has shown that.
    offset: Option<u32>,
    /// The RTP timestamp and the difference of the counts, of a report that no packet has followed.
    report: Option<(u32, u32)>,
}

impl PacketCounts {
    /// Returns whether the report's `packet_count` shows that nothing is missing.
    pub fn record_report(&mut self, timestamp: u32, packet_count: u32) -> bool {
        let offset = packet_count.wrapping_sub(self.packet_count);
        self.report = Some((timestamp, offset));
        let is_complete = !self.has_missing_packets();
        if is_complete {
            self.offset = Some(offset);
        }
        is_complete
    }

    pub fn has_missing_packets(&self) -> bool {
        (self.report).is_some_and(|(_, offset)| offset != self.offset.unwrap_or(0))
    }

    /// Counts a packet that follows `lost_count` lost ones. `pause` is the RTP timestamps of the last
    /// audio's end and of the packet. Returns whether a report in that pause counted packets that no
    /// sequence number accounts for, as behind a relay that renumbers them.
    pub fn record_packet(&mut self, lost_count: u32, pause: Option<(u32, u32)>) -> bool {
        self.packet_count = self.packet_count.wrapping_add(lost_count + 1);
        if lost_count <= MAX_SCATTERED_RUN_LENGTH {
            self.scattered_loss_count = self.scattered_loss_count.saturating_add(lost_count);
        }
        let (Some((timestamp, offset)), 0) = (self.report.take(), lost_count) else {
            return false;
        };
        let has_grown = (self.offset.replace(offset))
            .is_some_and(|previous| offset.wrapping_sub(previous) as i32 >= MIN_HIDDEN_LOSS_COUNT);
        // A later report has overtaken this packet, and counts it.
        has_grown
            && pause.is_some_and(|(start, end)| {
                timestamp.wrapping_sub(start) as i32 > 0 && end.wrapping_sub(timestamp) as i32 >= 0
            })
    }

    pub fn compute_scattered_loss_share(&self) -> f32 {
        self.scattered_loss_count as f32 / self.packet_count.max(1) as f32
    }
}
