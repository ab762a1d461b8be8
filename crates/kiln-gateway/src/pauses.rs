//! Counts the event loop's audible pauses, by which new calls avoid a host that pauses often.

use std::time::Duration;

/// With the 20 ms between two frames, a longer pause is heard as stutter.
const AUDIBLE_PAUSE: Duration = Duration::from_millis(40);
/// The age at which a pause's weight has fallen to 1/e.
const DECAY_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct PauseMeter {
    pub pause_count: u64,
    /// The sum of the pauses' weights.
    pub pauses_per_minute: f32,
}

impl PauseMeter {
    /// Records the `interval` between two iterations.
    pub fn record_interval(&mut self, interval: Duration) {
        self.pauses_per_minute *= (-interval.div_duration_f32(DECAY_TIME)).exp();
        if interval > AUDIBLE_PAUSE {
            self.pause_count += 1;
            self.pauses_per_minute += 1.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_follows_the_audible_pauses() {
        let mut meter = PauseMeter::default();
        for (pause_ms, expected_rate) in [(41, 12.0), (40, 0.0)] {
            // One pause every 5 s, for 5 minutes.
            for _ in 0..60 {
                meter.record_interval(Duration::from_millis(pause_ms));
                (0..1240).for_each(|_| meter.record_interval(Duration::from_millis(4)));
            }
            let rate = meter.pauses_per_minute;
            assert!((rate - expected_rate).abs() < 1.0, "{rate}");
        }
        assert_eq!(meter.pause_count, 60);
    }
}
