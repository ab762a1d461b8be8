//! The gateway's counters.

use kiln_protocol::node::{Histogram, NodeStatus};

/// Totals since the start of the process.
#[derive(Default)]
pub(crate) struct Metrics {
    pub admitted_count: u64,
    pub refused_count: u64,
    pub adopted_count: u64,
    /// Calls whose apology became due. A call that a controller serves again in time continues.
    pub stalled_count: u64,
    /// Calls that ended with the local apology.
    pub failed_count: u64,
    /// Local fillers that started.
    pub filler_count: u64,
    pub caller_frame_count: u64,
    pub lost_frame_count: u64,
    /// Datagrams from an address that no call negotiated, or that are malformed or not authentic.
    pub rejected_packet_count: u64,
    /// From sending a Twilio mark to its echo: the round trip plus the carrier's playout queue.
    pub mark_delay: Histogram,
}

impl Metrics {
    pub fn write_status(&self, status: &mut NodeStatus) {
        let counters = [
            ("carrier_calls_admitted", self.admitted_count),
            ("carrier_calls_refused", self.refused_count),
            ("carrier_calls_adopted", self.adopted_count),
            ("carrier_calls_stalled", self.stalled_count),
            ("carrier_calls_failed", self.failed_count),
            ("carrier_fillers", self.filler_count),
            ("carrier_frames", self.caller_frame_count),
            ("carrier_frames_lost", self.lost_frame_count),
            ("carrier_packets_rejected", self.rejected_packet_count),
        ];
        status
            .counters
            .extend(counters.map(|(name, count)| (name.to_owned(), count)));
        status
            .histograms
            .insert("mark_delay_ms".to_owned(), self.mark_delay.clone());
    }
}
