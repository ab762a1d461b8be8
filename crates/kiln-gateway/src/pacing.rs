//! Limits the audio that one carrier stream can add to a call, so that it cannot slow other calls.

use std::time::Duration;

use kiln_protocol::Timestamp;

use crate::timeline::SAMPLE_DURATION;

/// How far a stream may run ahead of real time. Its start may have been delayed by this much.
pub(crate) const MAX_LEAD: Duration = Duration::from_secs(15);
/// How much audio may arrive at once after a stall of the network or the gateway.
const MAX_BACKLOG: Duration = Duration::from_secs(60);
/// What one sample costs. This is 2% under its duration, for a carrier whose clock is fast.
const SAMPLE_COST_NS: u64 = 122_500;

#[derive(Default)]
pub(crate) struct AudioBudget {
    /// When the audio so far would have ended, had it arrived in real time.
    ends_at: Option<Timestamp>,
    /// The time that was counted twice: as a filled stall, and as the delayed audio after it.
    extra_lead: Duration,
}

impl AudioBudget {
    /// Counts samples that were received, lost or suppressed.
    #[inline]
    pub fn record_samples(&mut self, now: Timestamp, sample_count: usize) {
        let starts_at = self.ends_at.unwrap_or(now).max(now - MAX_BACKLOG);
        self.ends_at = Some(starts_at + Duration::from_nanos(SAMPLE_COST_NS * sample_count as u64));
    }

    /// Allows for `sample_count` filled samples whose audio was only delayed.
    #[inline]
    pub fn allow_delayed_samples(&mut self, sample_count: u32) {
        if sample_count > 0 {
            self.extra_lead = MAX_BACKLOG.min(self.extra_lead + SAMPLE_DURATION * sample_count);
        }
    }

    #[inline]
    pub fn is_exceeded(&self, now: Timestamp) -> bool {
        self.ends_at > Some(now + MAX_LEAD + self.extra_lead)
    }

    /// Returns the number of samples by which the stream is behind real time.
    pub fn count_overdue_samples(&self, now: Timestamp) -> u32 {
        (now - self.ends_at.unwrap_or(now)).div_duration_f64(SAMPLE_DURATION) as u32
    }
}
