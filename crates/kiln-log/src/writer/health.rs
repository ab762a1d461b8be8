//! What a replica's replies show about its load.

use std::time::Duration;

use kiln_protocol::Timestamp;

/// The disk or the event loop is close to saturation.
const STRAINED: Threshold = Threshold {
    latency: Duration::from_millis(40),
    window: Duration::from_millis(250),
    hold: Duration::from_millis(250),
};
const SLOW: Threshold = Threshold {
    latency: Duration::from_millis(100),
    window: Duration::from_millis(500),
    hold: Duration::from_secs(2),
};
/// The replica is falling behind its admitted calls.
const SATURATED: Threshold = Threshold {
    latency: Duration::from_millis(750),
    window: Duration::from_secs(3),
    hold: Duration::from_secs(60),
};
/// A replica's own finding comes early and may be wrong, so it costs little of the agent's audio.
const MIN_SATURATION_HOLD: Duration = Duration::from_millis(500);
/// Slow replies this soon after that audio returns are attributed to it, and multiply the hold.
const RELAPSE_WINDOW: Duration = Duration::from_millis(1500);
const RELAPSE_HOLD_FACTOR: u32 = 3;
/// How long a replica counts as lagging after it rejected a large share of a batch.
const LAG_STATE_DURATION: Duration = Duration::from_millis(250);

/// Exceeded once replies have been later than `latency` for `window` longer than they have been on
/// time. A single disk stall counts as at most half of `window`.
struct Threshold {
    latency: Duration,
    window: Duration,
    /// How long it counts as exceeded after the last reply that exceeded it.
    hold: Duration,
}

#[derive(Default)]
struct ThresholdState {
    replied_at: Timestamp,
    late_duration: Duration,
    exceeded_until: Timestamp,
}

impl ThresholdState {
    fn record_latency(&mut self, latency: Duration, threshold: &Threshold, now: Timestamp) {
        let elapsed =
            (now - std::mem::replace(&mut self.replied_at, now)).min(threshold.window / 2);
        if latency <= threshold.latency {
            self.late_duration = self.late_duration.saturating_sub(elapsed);
            return;
        }
        self.late_duration = threshold.window.min(self.late_duration + elapsed);
        if self.late_duration == threshold.window {
            self.exceeded_until = now + threshold.hold;
        }
    }
}

#[derive(Default)]
pub(super) struct Health {
    pub replied_at: Timestamp,
    strained: ThresholdState,
    slow: ThresholdState,
    saturated: ThresholdState,
    /// The end and the length of the latest omission of the agent's audio.
    omitted_until: Timestamp,
    omission_hold: Duration,
    lagging_until: Timestamp,
}

impl Health {
    /// `gap_count` of the batch's `run_count` runs were rejected for a cause other than fencing.
    pub fn record_reply(
        &mut self,
        latency: Duration,
        gap_count: usize,
        run_count: usize,
        is_overloaded: bool,
        now: Timestamp,
    ) {
        self.replied_at = now;
        self.strained.record_latency(latency, &STRAINED, now);
        self.slow.record_latency(latency, &SLOW, now);
        // Omitting audio helps only if the calls' own load causes the delay.
        let own_latency = latency * u32::from(is_overloaded);
        self.saturated.record_latency(own_latency, &SATURATED, now);
        if self.saturated.exceeded_until > self.omitted_until {
            (self.omitted_until, self.omission_hold) =
                (self.saturated.exceeded_until, SATURATED.hold);
        }
        if latency > SLOW.latency && self.is_strained(now) && self.is_in_relapse_window(now) {
            self.record_falling_behind(now);
        }
        if gap_count > 1 + run_count / 8 {
            self.lagging_until = now + LAG_STATE_DURATION;
        }
    }

    /// Acts on the replica's own finding, which comes before a backlog has built up.
    pub fn record_falling_behind(&mut self, now: Timestamp) {
        if self.is_in_relapse_window(now) {
            self.omission_hold = SATURATED.hold.min(self.omission_hold * RELAPSE_HOLD_FACTOR);
            self.omitted_until = now + self.omission_hold;
        } else if !self.is_saturated(now) {
            self.omission_hold = MIN_SATURATION_HOLD;
        }
        self.omitted_until = self.omitted_until.max(now + MIN_SATURATION_HOLD);
    }

    fn is_in_relapse_window(&self, now: Timestamp) -> bool {
        !self.omission_hold.is_zero()
            && (self.omitted_until..self.omitted_until + RELAPSE_WINDOW).contains(&now)
    }

    pub fn is_slow(&self, now: Timestamp) -> bool {
        now < self.slow.exceeded_until
    }

    pub fn is_saturated(&self, now: Timestamp) -> bool {
        now < self.omitted_until
    }

    fn is_strained(&self, now: Timestamp) -> bool {
        now < self.strained.exceeded_until
    }

    /// A lagging replica replies quickly because it rejects runs, so its replies are few votes.
    pub fn is_lagging(&self, now: Timestamp) -> bool {
        now < self.lagging_until
    }
}
