//! Defers parts while the journal's syncs are slow, because the archive may share its disk.
//! See `journal/disk-overload.md`. Also slows the upload of a backlog while calls need the CPU.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_store::Usage;

use super::HEARTBEAT_INTERVAL;
use crate::REPLICA_COUNT;

const MAX_PACKS_IN_FLIGHT: usize = 4;
/// The disk is overloaded once parts have been deferred for this long.
const MAX_DEFERRAL_DURATION: Duration = Duration::from_millis(1500);
/// How long the disk counts as overloaded after that has ended.
const SLOW_STATE_DURATION: Duration = Duration::from_secs(2);
/// After a slow sync, parts wait for this long.
const DEFERRAL_DURATION: Duration = Duration::from_millis(500);
/// Larger journals defer parts only once syncs have been slow for `SATURATION_DURATION`. Some
/// disks slow down with the number of blocks in use, so a short stall must not grow the journals.
const MAX_DEFERRED_BYTES: u64 = 512 << 20;
const SATURATION_DURATION: Duration = Duration::from_secs(3);
/// With CPU to spare, a backlog is loaded at the rate at which frames arrive, which is three times
/// a replica's usual rate of uploads, but at least at this many frames in each round.
const MIN_LOADED_FRAMES: u32 = 40_000;
/// Above this, a backlog is loaded more slowly. Admission starts to limit calls at 0.5.
const MAX_BACKLOG_UTILIZATION: f64 = 0.4;
const MAX_BACKLOG_HALVINGS: f64 = 4.0;
/// One halving is undone in 2 s, so that few of admission's samples include a rate that is too high.
const HALVINGS_RECOVERED_PER_SAMPLE: f64 = 0.125;

pub(super) struct UploadLimits {
    /// The parts of open calls wait.
    pub is_deferring: bool,
    /// The limit on packs in flight.
    pub max_pack_count: usize,
}

#[derive(Default)]
pub(super) struct ArchiveThrottle {
    /// Since when parts have been deferred.
    deferred_since: Option<Timestamp>,
    slow_until: Timestamp,
    /// When an append last took longer than a heartbeat interval to sync.
    slow_sync_at: Option<Timestamp>,
    /// Rises while syncs are slow, and falls otherwise.
    slow_sync_duration: Duration,
    /// How many times the rate of loading a backlog is halved.
    backlog_halvings: f64,
}

impl ArchiveThrottle {
    /// Whether the disk is too slow for both the journal and the uploads.
    pub fn is_slow(&self, now: Timestamp) -> bool {
        now < self.slow_until
    }

    pub fn compute_limits(&self, usage: Usage, now: Timestamp) -> UploadLimits {
        let is_saturated = self.slow_sync_duration >= SATURATION_DURATION;
        let can_defer = (is_saturated || usage.used_bytes < MAX_DEFERRED_BYTES)
            && usage.used_bytes < usage.quota_bytes / 4 * 3;
        UploadLimits {
            is_deferring: can_defer && self.has_slow_sync_within(DEFERRAL_DURATION, now),
            max_pack_count: if can_defer && self.has_slow_sync_within(DEFERRAL_DURATION * 2, now) {
                1
            } else {
                MAX_PACKS_IN_FLIGHT
            },
        }
    }

    /// Records whether the appends of the previous heartbeat interval are still unsynced.
    pub fn record_sync_delay(&mut self, is_slow: bool, now: Timestamp) {
        self.slow_sync_duration = if is_slow {
            self.slow_sync_at = Some(now);
            (self.slow_sync_duration + HEARTBEAT_INTERVAL).min(SATURATION_DURATION * 2)
        } else {
            self.slow_sync_duration.saturating_sub(HEARTBEAT_INTERVAL)
        };
    }

    /// Records the replica's CPU `utilization`, every 250 ms.
    pub fn record_cpu_utilization(&mut self, utilization: f64) {
        let change = if utilization > MAX_BACKLOG_UTILIZATION {
            1.0
        } else {
            -HALVINGS_RECOVERED_PER_SAMPLE
        };
        self.backlog_halvings = (self.backlog_halvings + change).clamp(0.0, MAX_BACKLOG_HALVINGS);
    }

    /// Returns how many frames of a backlog to load in a round in which `arriving_frames` arrive.
    /// It is at least this replica's share of those, so that the backlog does not grow.
    pub fn compute_frame_budget(&self, arriving_frames: u32) -> u32 {
        let full_budget = f64::from(MIN_LOADED_FRAMES.max(arriving_frames));
        ((full_budget / self.backlog_halvings.exp2()) as u32)
            .max(arriving_frames / REPLICA_COUNT as u32)
    }

    /// Records whether any due part is deferred.
    pub fn record_deferral(&mut self, has_deferred_part: bool, now: Timestamp) {
        self.deferred_since = has_deferred_part.then(|| self.deferred_since.unwrap_or(now));
        if (self.deferred_since).is_some_and(|since| now >= since + MAX_DEFERRAL_DURATION) {
            self.slow_until = now + SLOW_STATE_DURATION;
        }
    }

    pub fn has_slow_sync_within(&self, duration: Duration, now: Timestamp) -> bool {
        self.slow_sync_at.is_some_and(|time| now < time + duration)
    }
}

#[cfg(test)]
mod tests {
    use kiln_liveness::LimitEstimator;

    use super::*;

    #[test]
    fn backlog_uses_spare_cpu_and_does_not_lower_the_call_limit() {
        for (call_utilization, min_mean_budget) in [(0.05_f64, 10_000), (0.2, 8333), (0.45, 8333)] {
            let (mut throttle, mut estimator) =
                (ArchiveThrottle::default(), LimitEstimator::default());
            let mut loaded_frames = 0;
            for _ in 0..400 {
                let frame_budget = throttle.compute_frame_budget(25_000);
                loaded_frames += frame_budget;
                let utilization = (call_utilization + f64::from(frame_budget) / 40_000.0).min(1.0);
                throttle.record_cpu_utilization(utilization);
                estimator.record_loop_sample(2000.0, utilization, 20_000.0);
                assert!(
                    estimator.compute_limit(20_000.0) > 2020,
                    "call_utilization {call_utilization}"
                );
            }
            assert!(
                loaded_frames / 400 >= min_mean_budget,
                "loaded_frames {loaded_frames}"
            );
            (0..32).for_each(|_| throttle.record_cpu_utilization(0.1));
            assert_eq!(throttle.compute_frame_budget(25_000), MIN_LOADED_FRAMES);
        }
    }
}
