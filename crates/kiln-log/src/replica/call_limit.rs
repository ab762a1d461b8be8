//! Estimates how many open calls a replica has CPU, disk bandwidth and disk space for.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_liveness::{
    CpuBudget, CpuPlan, LimitEstimator, Load, MIN_NODE_LIMIT, compute_batch_utilization,
};
use kiln_protocol::Timestamp;
use kiln_store::Usage;

use super::bandwidth_probe::BandwidthProbe;

/// Uploads come in bursts, and a replica that falls behind spends more CPU on each call.
const CPU_PLAN: CpuPlan = CpuPlan {
    run_share: 0.9,
    pass_duration: Duration::from_millis(30),
    core_utilization: 0.65,
};
/// How much longer than on an idle disk an append may wait for its sync.
const MAX_ADDED_SYNC_DELAY: Duration = Duration::from_millis(30);
/// A shorter delay is mostly the wake-ups of the threads.
const MIN_FIXED_SYNC_DELAY: Duration = Duration::from_millis(2);
/// The planned share of the free space that the journal grows by in `JOURNAL_HORIZON_S`.
const MAX_GROWTH_SHARE: f64 = 0.85;
/// The free space must last for this long at the journal's current growth, so that calls can end.
const JOURNAL_HORIZON_S: f64 = 300.0;
/// The growth is the largest of those over 10, 60 and 300 s, because few calls fill a segment slowly.
const GROWTH_SAMPLE_COUNTS: [usize; 3] = [40, 240, 1200];
/// What an open call appends while the archive works.
const USUAL_CALL_BYTES_PER_S: f64 = 10_000.0;
/// The same in a sample with few records.
const MIN_CALL_BYTES_PER_S: f64 = 9_000.0;
/// The same with the agent's audio, as in an outage. Space is allocated by segments, so a faster growth is only rounding.
pub(super) const CALL_BYTES_PER_S: f64 = 14_000.0;
/// How much of an open call the journal holds while the archive works.
const WORKING_SET_S: f64 = 15.0;

pub(super) struct CallLimit {
    call_count: u32,
    rated_call_count: u32,
    pub cpu: CpuBudget,
    bandwidth: LimitEstimator,
    /// The lowest sync delay since the calls were last too few to cause it.
    pub fixed_sync_delay: Duration,
    /// Syncs are quick only because uploads are suspended.
    pub is_disk_insufficient: bool,
    probe: BandwidthProbe,
    padded_at: Timestamp,
    /// Its time and `appended_bytes`.
    last_sample: (Timestamp, u64),
    journal: LimitEstimator,
    /// The journal's size less the open calls' working set, newest first.
    backlog_samples: VecDeque<(Timestamp, f64)>,
}

impl CallLimit {
    pub fn new(rated_call_count: u32) -> Self {
        Self {
            call_count: 0,
            rated_call_count,
            cpu: CpuBudget::new(CPU_PLAN),
            bandwidth: LimitEstimator::default(),
            fixed_sync_delay: Duration::ZERO,
            is_disk_insufficient: false,
            probe: BandwidthProbe::default(),
            padded_at: Timestamp::ZERO,
            last_sample: Default::default(),
            journal: LimitEstimator::default(),
            backlog_samples: VecDeque::new(),
        }
    }

    /// `sync_delay` is the median time from an append to its sync, and `appended_bytes` the journal's total.
    pub fn record_disk_sample(
        &mut self,
        call_count: usize,
        sync_delay: Duration,
        usage: &Usage,
        appended_bytes: u64,
        now: Timestamp,
    ) {
        self.call_count = call_count as u32;
        let call_count = call_count as f64;
        if self.call_count <= MIN_NODE_LIMIT || sync_delay < self.fixed_sync_delay {
            self.fixed_sync_delay = sync_delay;
        }
        let fixed_delay = self.fixed_sync_delay.max(MIN_FIXED_SYNC_DELAY);
        let [utilization, planned_utilization] = [sync_delay, fixed_delay + MAX_ADDED_SYNC_DELAY]
            .map(|delay| compute_batch_utilization(delay, fixed_delay));
        self.bandwidth
            .record_sample(call_count, utilization / planned_utilization);
        let is_late = utilization > planned_utilization;
        let (sampled_at, earlier_bytes) =
            std::mem::replace(&mut self.last_sample, (now, appended_bytes));
        let bytes_per_s =
            (appended_bytes - earlier_bytes) as f64 / (now - sampled_at).as_secs_f64();
        (self.probe).record_sample(
            self.call_count,
            bytes_per_s / MIN_CALL_BYTES_PER_S,
            self.rated_call_count,
            is_late,
            now,
        );

        let append_rate = call_count * CALL_BYTES_PER_S;
        let backlog = usage.used_bytes as f64 - append_rate * WORKING_SET_S;
        self.backlog_samples.truncate(GROWTH_SAMPLE_COUNTS[2]);
        let growth_rate = (GROWTH_SAMPLE_COUNTS.iter())
            .filter_map(|count| {
                self.backlog_samples
                    .get(count - 1)
                    .or(self.backlog_samples.back())
            })
            .map(|(time, earlier_backlog)| {
                (backlog - earlier_backlog) / (now - *time).as_secs_f64()
            })
            .fold(0.0, f64::max)
            .min(append_rate);
        self.backlog_samples.push_front((now, backlog));
        let free_bytes = usage.quota_bytes.saturating_sub(usage.used_bytes).max(1);
        let growth_share = growth_rate * JOURNAL_HORIZON_S / free_bytes as f64;
        (self.journal).record_sample(call_count, growth_share / MAX_GROWTH_SHARE);
    }

    /// Whether the open calls could continue for `JOURNAL_HORIZON_S` without the archive.
    pub fn has_space_for_outage(&self, usage: &Usage) -> bool {
        let required_bytes = f64::from(self.call_count) * CALL_BYTES_PER_S * JOURNAL_HORIZON_S;
        usage.quota_bytes.saturating_sub(usage.used_bytes) >= required_bytes as u64
    }

    /// Returns the bytes of padding that have become due since the previous call.
    pub fn take_padding_bytes(&mut self, now: Timestamp) -> usize {
        let elapsed = (now - std::mem::replace(&mut self.padded_at, now)).min(MAX_ADDED_SYNC_DELAY);
        (self.probe.padding_count * USUAL_CALL_BYTES_PER_S * elapsed.as_secs_f64()) as usize
    }

    /// Lists each resource's name and limit, which is `u32::MAX` while it is far off.
    pub fn list_limits(&self) -> [(&'static str, u32); 3] {
        let bandwidth_limit = match self.is_disk_insufficient {
            true => 0,
            false => self.bandwidth.get_limit().min(self.probe.compute_limit()),
        };
        [
            ("cpu", self.cpu.get_limit()),
            ("disk_bandwidth", bandwidth_limit.max(MIN_NODE_LIMIT)),
            ("disk_space", self.journal.get_limit()),
        ]
    }

    /// Returns `None` while every limit is far off, so that the status rarely changes.
    pub fn compute_load(&self) -> Option<Load> {
        let limit = self
            .list_limits()
            .into_iter()
            .map(|(_, limit)| limit)
            .min()?;
        let call_count = self.call_count;
        (limit < u32::MAX).then_some(Load { call_count, limit })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT_BYTES: u64 = 32 << 20;

    /// Offers `offered_count` calls of 200 s. Returns the fewest open calls after the ramp, the
    /// final number, and the least free space.
    fn run_outage(offered_count: usize, quota_bytes: u64, outage_s: u64) -> (usize, usize, u64) {
        let (mut limit, mut end_times, mut backlog_bytes) = (CallLimit::new(0), Vec::new(), 0);
        let (mut min_call_count, mut min_free_bytes) = (usize::MAX, u64::MAX);
        let mut free_bytes = quota_bytes;
        for time_ms in (250..(outage_s + 200) * 1000).step_by(250) {
            end_times.retain(|end_ms| *end_ms > time_ms);
            let call_limit = limit.compute_load().map_or(u32::MAX, |load| load.limit) as usize;
            // The replica also keeps the last quarter for admitted calls.
            let call_limit = if free_bytes > quota_bytes / 4 {
                call_limit
            } else {
                0
            };
            for index in end_times.len()
                ..call_limit
                    .min(offered_count)
                    .min(end_times.len() + offered_count / 100 + 1)
            {
                end_times.push(time_ms + 40_000 + (time_ms * 31 + index as u64 * 7919) % 320_000);
            }
            let call_count = end_times.len();
            let is_archive_down = (60..60 + outage_s).contains(&(time_ms / 1000));
            backlog_bytes = if is_archive_down {
                backlog_bytes + call_count as u64 * 2400
            } else {
                0
            };
            let usage = Usage {
                used_bytes: (backlog_bytes + call_count as u64 * 100_000)
                    .next_multiple_of(SEGMENT_BYTES),
                quota_bytes,
                backlog_bytes: 0,
                max_backlog_bytes: u64::MAX,
                is_disk_full: false,
            };
            limit.record_disk_sample(
                call_count,
                Duration::ZERO,
                &usage,
                time_ms << 20,
                Timestamp::from_millis(time_ms),
            );
            free_bytes = quota_bytes.saturating_sub(usage.used_bytes);
            min_free_bytes = min_free_bytes.min(free_bytes);
            if time_ms > 30_000 {
                min_call_count = min_call_count.min(call_count);
            }
        }
        (min_call_count, end_times.len(), min_free_bytes)
    }

    #[test]
    fn journal_that_would_fill_in_half_an_archive_outage_lasts_for_all_of_it() {
        for call_count in [100, 500, 5000] {
            let (_, final_count, min_free_bytes) =
                run_outage(call_count, call_count as u64 * 9600 * 300, 600);
            assert!(min_free_bytes > 0, "call_count {call_count}");
            assert_eq!(final_count, call_count);
        }
    }

    #[test]
    fn group_commit_limits_calls_by_the_disk_bandwidth_whatever_its_latency() {
        let usage = Usage {
            used_bytes: 0,
            quota_bytes: u64::MAX,
            backlog_bytes: 0,
            max_backlog_bytes: u64::MAX,
            is_disk_full: false,
        };
        for (fixed_delay_ms, max_call_count, expected) in [
            (3, 10_000.0, 8500..=9500),
            (2, 10_000.0, 9000..=9900),
            (30, 10_000.0, 4500..=5500),
            (50, 100_000.0, 12_000..=12_000),
        ] {
            let (mut limit, mut call_count) = (CallLimit::new(0), 0_u32);
            for time_ms in (250..=30_000).step_by(250) {
                let delay = Duration::from_millis(fixed_delay_ms)
                    .div_f64((1.0 - f64::from(call_count) / max_call_count).max(0.001));
                let now = Timestamp::from_millis(time_ms);
                limit.record_disk_sample(call_count as usize, delay, &usage, time_ms << 20, now);
                call_count += (limit.compute_load())
                    .map_or(u32::MAX, Load::compute_headroom)
                    .min(100);
            }
            assert!(
                expected.contains(&call_count),
                "fixed_delay_ms {fixed_delay_ms}, call_count {call_count}"
            );
        }
    }

    #[test]
    fn small_journal_refuses_no_call_while_the_archive_works() {
        assert_eq!(run_outage(2000, 1 << 30, 0).0, 2000);
    }
}
