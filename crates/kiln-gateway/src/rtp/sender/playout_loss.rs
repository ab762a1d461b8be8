//! Compares the carrier's reception reports (RFC 3550, section 6.4) with the packets that were sent.

use std::time::Duration;

use kiln_protocol::Timestamp;
use rtcp_types::ReportBlock;

/// This many packets (200 ms) could be most of a word.
const MIN_BURST_PACKET_COUNT: i32 = 10;
/// Speech stays intelligible at a steady loss of up to this share of the packets.
const MAX_STEADY_LOSS_SHARE: f32 = 0.1;
/// A report must account for the packets that are older than this.
const MAX_REPORT_DELAY: Duration = Duration::from_secs(1);
/// No report counts the lost packets at the end of a talkspurt. This many cannot hide a word.
const MAX_UNREPORTED_PACKET_COUNT: u32 = 5;
/// Exceeds the number of packets in [`MAX_REPORT_DELAY`].
const SEND_TIME_COUNT: u32 = 64;

/// What one reception report shows about the agent's audio.
#[derive(Default)]
pub(in crate::rtp) struct PlayoutReport {
    /// The loss since the previous report could hide a word.
    pub has_loss: bool,
    /// Until this time, the report accounts for all packets older than [`MAX_REPORT_DELAY`].
    pub expires_at: Option<Timestamp>,
}

/// The packets of one source of this gateway, and the carrier's last report about them.
pub(super) struct PlayoutLoss {
    first_sequence: u16,
    sent_count: u32,
    /// By packet index, modulo the length.
    send_times: [Timestamp; SEND_TIME_COUNT as usize],
    reported_count: u32,
    lost_count: i32,
    /// Some report has been current, so one that does not advance shows that nothing arrives.
    has_current_reports: bool,
    /// The share of lost packets in each of the last report intervals, newest first.
    loss_shares: [Option<f32>; 3],
    /// No report counts the previous source's last packets, or those before the first that arrived.
    has_unreported_handover: bool,
}

impl PlayoutLoss {
    /// `is_replacement` means that another source sent the call's earlier audio.
    pub fn new(first_sequence: u16, is_replacement: bool) -> Self {
        Self {
            first_sequence,
            sent_count: 0,
            send_times: [Timestamp::ZERO; SEND_TIME_COUNT as usize],
            reported_count: 0,
            lost_count: 0,
            has_current_reports: false,
            loss_shares: [None; 3],
            has_unreported_handover: is_replacement,
        }
    }

    pub fn record_packet(&mut self, now: Timestamp) {
        self.send_times[(self.sent_count % SEND_TIME_COUNT) as usize] = now;
        self.sent_count += 1;
    }

    /// `scattered_share` is the share of the caller's packets that were lost in short runs.
    pub fn handle_report(
        &mut self,
        now: Timestamp,
        block: &ReportBlock,
        scattered_share: f32,
    ) -> PlayoutReport {
        // The cycle count is ignored, because a carrier that resets its statistics restarts it.
        let last_sequence =
            (self.first_sequence.wrapping_add(self.sent_count as u16)).wrapping_sub(1);
        let unreported_count = last_sequence.wrapping_sub(block.extended_sequence_number() as u16);
        // `None` if the report names a packet that was never sent.
        let reported_count = self.sent_count.checked_sub(unreported_count.into());
        if reported_count.is_some_and(|count| count < self.reported_count) {
            return PlayoutReport::default();
        }
        // The field is a signed 24-bit integer, because duplicates count as received.
        let lost_count = (block.cumulative_lost() << 8) as i32 >> 8;
        let expires_at = reported_count
            .and_then(|count| self.get_send_time(now, count + MAX_UNREPORTED_PACKET_COUNT))
            .map(|sent_at| sent_at + MAX_REPORT_DELAY)
            .filter(|expires_at| *expires_at > now);
        let has_outage = self.has_current_reports
            && expires_at.is_none()
            && reported_count == Some(self.reported_count);
        self.has_current_reports |= expires_at.is_some();
        let has_burst = self.record_interval(
            reported_count.unwrap_or(self.reported_count),
            lost_count,
            scattered_share,
        );
        PlayoutReport {
            has_loss: std::mem::take(&mut self.has_unreported_handover) || has_burst || has_outage,
            expires_at,
        }
    }

    /// Returns whether the loss since the previous report could hide a word. A report has only
    /// counts, so the loss beyond the lowest rate of the last intervals is taken for one burst.
    /// Recurring bursts have a steady rate too, so at most `scattered_share` is excused.
    fn record_interval(
        &mut self,
        reported_count: u32,
        lost_count: i32,
        scattered_share: f32,
    ) -> bool {
        if lost_count <= self.lost_count - MIN_BURST_PACKET_COUNT {
            // The carrier has reset its statistics.
            self.lost_count = 0;
        }
        let interval_lost_count = (lost_count - self.lost_count) as f32;
        let interval_packet_count = (reported_count - self.reported_count) as f32;
        (self.reported_count, self.lost_count) = (reported_count, lost_count);
        let steady_share = (self.loss_shares.into_iter().flatten().reduce(f32::min))
            .map_or(0.0, |share| {
                share.clamp(0.0, scattered_share.min(MAX_STEADY_LOSS_SHARE))
            });
        if interval_packet_count > 0.0 {
            self.loss_shares.rotate_right(1);
            self.loss_shares[0] = Some(interval_lost_count / interval_packet_count);
        }
        interval_lost_count - steady_share * interval_packet_count >= MIN_BURST_PACKET_COUNT as f32
    }

    /// Returns `now` for a packet that has not been sent, and `None` for one whose time is not retained.
    fn get_send_time(&self, now: Timestamp, packet_index: u32) -> Option<Timestamp> {
        match self.sent_count.saturating_sub(packet_index) {
            0 => Some(now),
            1..=SEND_TIME_COUNT => Some(self.send_times[(packet_index % SEND_TIME_COUNT) as usize]),
            _ => None,
        }
    }
}
