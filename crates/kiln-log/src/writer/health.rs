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
/// The same soon after that hold has ended, when the agent's audio is the likely cause.
const SATURATED_AGAIN: Threshold = Threshold {
    latency: SLOW.latency,
    window: STRAINED.window,
    hold: SATURATED.hold,
};
/// An early finding may be wrong, so it costs less of the agent's audio.
const FIRST_SATURATION_HOLD: Duration = Duration::from_secs(2);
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
        if is_just_after(self.saturated.exceeded_until, now) {
            (self.saturated).record_latency(latency, &SATURATED_AGAIN, now);
        } else {
            self.saturated.record_latency(own_latency, &SATURATED, now);
        }
        if gap_count > 1 + run_count / 8 {
            self.lagging_until = now + LAG_STATE_DURATION;
        }
    }

    /// Acts on the replica's own finding, which comes before a backlog has built up.
    pub fn record_falling_behind(&mut self, now: Timestamp) {
        let hold_end = &mut self.saturated.exceeded_until;
        *hold_end = match is_just_after(*hold_end, now) {
            true => now + SATURATED.hold,
            false => (now + FIRST_SATURATION_HOLD).max(*hold_end),
        };
    }

    pub fn is_slow(&self, now: Timestamp) -> bool {
        now < self.slow.exceeded_until
    }

    pub fn is_saturated(&self, now: Timestamp) -> bool {
        now < self.saturated.exceeded_until
    }

    pub fn is_strained(&self, now: Timestamp) -> bool {
        now < self.strained.exceeded_until
    }

    /// A lagging replica replies quickly because it rejects runs, so its replies are few votes.
    pub fn is_lagging(&self, now: Timestamp) -> bool {
        now < self.lagging_until
    }
}

fn is_just_after(hold_end: Timestamp, now: Timestamp) -> bool {
    hold_end > Timestamp::ZERO && (hold_end..hold_end + SATURATED.window * 2).contains(&now)
}
