//! Tests with padding that the disk could carry more calls, before they are admitted.
//!
//! A throttled disk, as every cloud volume is, syncs quickly right up to its cap. Padding finds the
//! cap first, and unlike calls it can be withdrawn. See `journal/admission.md`.

use std::time::Duration;

use kiln_liveness::MIN_NODE_LIMIT;
use kiln_protocol::Timestamp;

/// The disk must have carried this multiple of the calls. It covers their uploads, which start
/// seconds later, and the calls that are admitted while a test fails.
const REQUIRED_FACTOR: f64 = 1.3;
/// A test is a little larger, so that a steady load needs no more.
const TESTED_FACTOR: f64 = 1.35;
/// The consecutive samples after which a test has passed, or failed.
const PASS_SAMPLE_COUNT: usize = 8;
const FAIL_SAMPLE_COUNT: u32 = 2;
/// After this many, the disk has become slower, and earlier tests no longer count.
const EXPIRY_SAMPLE_COUNT: u32 = 12;
/// The range of the doubling delay after a failed test.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(12);

#[derive(Default)]
pub(super) struct BandwidthProbe {
    /// The padding to write now, in calls.
    pub padding_count: f64,
    /// The calls and the padding of each sample, or 0 if its syncs were late. Newest first.
    carried_counts: [f64; PASS_SAMPLE_COUNT],
    /// The most that the disk has carried for a whole test.
    tested_count: f64,
    late_sample_count: u32,
    /// The time of the next test and its delay, if the last one failed.
    retry: Option<(Timestamp, Duration)>,
}

impl BandwidthProbe {
    /// The disk was written for `written_count` calls, which shed calls and padding make differ from `call_count`.
    /// The padding never exceeds the load of `rated_call_count`, so it cannot slow a disk that is fast enough for that.
    pub fn record_sample(
        &mut self,
        call_count: u32,
        written_count: f64,
        rated_call_count: u32,
        is_late: bool,
        now: Timestamp,
    ) {
        self.carried_counts.rotate_right(1);
        self.carried_counts[0] =
            f64::from(!is_late) * (f64::from(call_count) + self.padding_count).min(written_count);
        let carried_count = self.carried_counts.into_iter().fold(f64::MAX, f64::min);
        self.tested_count = self.tested_count.max(carried_count);
        let [required_count, test_count] = [REQUIRED_FACTOR, TESTED_FACTOR]
            .map(|factor| (factor * f64::from(call_count)).min(rated_call_count.into()));
        self.retry.take_if(|_| carried_count >= required_count);
        self.late_sample_count = u32::from(is_late) * (self.late_sample_count + 1);
        if self.late_sample_count >= EXPIRY_SAMPLE_COUNT {
            (self.tested_count, self.retry) = (0.0, Some((now, MIN_RETRY_DELAY / 2)));
        } else if self.late_sample_count >= FAIL_SAMPLE_COUNT && self.padding_count > 0.0 {
            let delay = self
                .retry
                .map_or(MIN_RETRY_DELAY, |(_, delay)| MAX_RETRY_DELAY.min(2 * delay));
            self.retry = Some((now + delay, delay));
        }
        let is_due = call_count >= MIN_NODE_LIMIT
            && self.late_sample_count < FAIL_SAMPLE_COUNT
            && self.tested_count < required_count
            && self.retry.is_none_or(|(time, _)| now >= time);
        self.padding_count = f64::from(is_due) * (test_count - f64::from(call_count)).max(0.0);
    }

    /// Returns `u32::MAX` unless the last test failed. Reaching the limit starts the next one.
    pub fn compute_limit(&self) -> u32 {
        self.retry.map_or(u32::MAX, |_| {
            (1.02 * self.tested_count / REQUIRED_FACTOR).ceil() as u32
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATED_CALL_COUNT: u32 = 4000;

    /// Offers a ramp of 25 s to a disk whose cap at each second is `get_cap` calls, for 300 s. Returns
    /// the most calls, the late samples, and the last second with padding.
    fn offer_calls(get_cap: impl Fn(u64) -> f64) -> (u32, u32, u64) {
        let (mut probe, mut call_count, mut late_count, mut padded_s) =
            (BandwidthProbe::default(), 0, 0, 0);
        for time_ms in (0..300_000).step_by(250) {
            let is_late = f64::from(call_count) + probe.padding_count > get_cap(time_ms / 1000);
            probe.record_sample(
                call_count,
                f64::MAX,
                RATED_CALL_COUNT,
                is_late,
                Timestamp::from_millis(time_ms),
            );
            call_count =
                (probe.compute_limit().min(RATED_CALL_COUNT)).clamp(call_count, call_count + 40);
            late_count += u32::from(is_late);
            if probe.padding_count > 0.0 {
                padded_s = time_ms / 1000;
            }
        }
        (call_count, late_count, padded_s)
    }

    #[test]
    fn admission_stops_below_a_cap_that_gives_no_warning() {
        for cap in [1000.0, 2500.0, 3900.0] {
            let (call_count, late_count, _) = offer_calls(|_| cap);
            assert!(
                (0.7..0.95).contains(&(f64::from(call_count) / cap)),
                "call_count {call_count}"
            );
            assert!(late_count <= 60, "late_count {late_count}");
        }
    }

    #[test]
    fn disk_that_just_carries_the_rating_is_never_slowed() {
        let (call_count, late_count, padded_s) = offer_calls(|_| RATED_CALL_COUNT as f64 + 40.0);
        assert_eq!((call_count, late_count), (RATED_CALL_COUNT, 0));
        assert!(padded_s <= 25);
    }

    #[test]
    fn disk_that_has_become_slower_is_tested_again_and_its_recovery_is_found() {
        let (mut probe, mut call_count) = (BandwidthProbe::default(), RATED_CALL_COUNT);
        for time_ms in (0..230_000).step_by(250) {
            let cap = if (10_000..200_000).contains(&time_ms) {
                1000.0
            } else {
                1e6
            };
            let is_late = f64::from(call_count) + probe.padding_count > cap;
            let now = Timestamp::from_millis(time_ms);
            probe.record_sample(call_count, f64::MAX, RATED_CALL_COUNT, is_late, now);
            match time_ms {
                15_000 => call_count = 600,
                15_001..200_000 => assert!(call_count < 1000, "time_ms {time_ms}"),
                _ => {}
            }
            call_count =
                (probe.compute_limit().min(RATED_CALL_COUNT)).clamp(call_count, call_count + 40);
        }
        assert!(
            call_count >= RATED_CALL_COUNT * 95 / 100,
            "call_count {call_count}"
        );
    }

    #[test]
    fn limit_ends_once_the_disk_is_fast_again() {
        let (call_count, _, padded_s) =
            offer_calls(|second| if (10..12).contains(&second) { 0.0 } else { 1e6 });
        assert_eq!(call_count, RATED_CALL_COUNT);
        assert!(padded_s <= 30);
    }
}
