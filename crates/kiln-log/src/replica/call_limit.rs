//! Estimates how many open calls a replica's event loop, cores and journal can serve.

use std::collections::VecDeque;

use kiln_liveness::{CoreLimit, LimitEstimator, Load, MIN_CPU_LIMIT, TARGET_UTILIZATION};
use kiln_protocol::Timestamp;
use kiln_store::Usage;

/// About what one core can log. It only sets how far a limit recovers.
const CONFIGURED_LIMIT: f64 = 20_000.0;
/// The planned share of the available CPU time. A replica that is short of it batches more.
const CORE_TARGET_UTILIZATION: f64 = 0.8;
/// The free space must last for this long at the journal's current growth, so that calls can end.
const JOURNAL_HORIZON_S: f64 = 300.0;
/// The growth is the largest of those over 10, 60 and 300 s, because few calls fill a segment slowly.
const GROWTH_SAMPLE_COUNTS: [usize; 3] = [40, 240, 1200];
/// What an open call appends. Space is allocated by segments, so a faster growth is only rounding.
const CALL_BYTES_PER_S: f64 = 14_000.0;
/// How much of an open call the journal holds while the archive works.
const WORKING_SET_S: f64 = 15.0;

#[derive(Default)]
pub(super) struct CallLimit {
    call_count: u32,
    event_loop: LimitEstimator,
    /// Includes the disk and archive threads.
    pub cores: CoreLimit,
    journal: LimitEstimator,
    /// The journal's size less the open calls' working set, newest first.
    backlog_samples: VecDeque<(Timestamp, f64)>,
}

impl CallLimit {
    pub fn record_sample(
        &mut self,
        call_count: usize,
        loop_utilization: f64,
        usage: &Usage,
        now: Timestamp,
    ) {
        self.call_count = call_count as u32;
        let call_count = call_count as f64;
        self.event_loop
            .record_loop_sample(call_count, loop_utilization, CONFIGURED_LIMIT);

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
        let utilization = growth_rate * JOURNAL_HORIZON_S / free_bytes as f64;
        let capacity = TARGET_UTILIZATION * call_count / utilization;
        self.journal
            .record_estimate(capacity, utilization, CONFIGURED_LIMIT);
    }

    /// Returns `None` while the limit is far above the open calls, so that the status rarely changes.
    pub fn compute_load(&self) -> Option<Load> {
        let [loop_limit, journal_limit] = [&self.event_loop, &self.journal]
            .map(|estimator| estimator.compute_limit(CONFIGURED_LIMIT));
        let core_limit = self
            .cores
            .compute_limit(CORE_TARGET_UTILIZATION)
            .max(MIN_CPU_LIMIT as u32);
        let call_count = self.call_count;
        let limit = loop_limit.min(journal_limit).min(core_limit);
        (limit < 2 * call_count + 1000).then_some(Load { call_count, limit })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEGMENT_BYTES: u64 = 32 << 20;

    /// Offers `offered_count` calls of 200 s. Returns the fewest open calls after the ramp, the
    /// final number, and the least free space.
    fn run_outage(offered_count: usize, quota_bytes: u64, outage_s: u64) -> (usize, usize, u64) {
        let (mut limit, mut end_times, mut backlog_bytes) = (CallLimit::default(), Vec::new(), 0);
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
            limit.record_sample(call_count, 0.1, &usage, Timestamp::from_millis(time_ms));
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
    fn small_journal_refuses_no_call_while_the_archive_works() {
        assert_eq!(run_outage(2000, 1 << 30, 0).0, 2000);
    }
}
