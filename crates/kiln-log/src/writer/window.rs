//! Keeps a group's queue in the writer, where it can be ordered, and measures the group's capacity.
//!
//! The window limits the bytes that a quorum has not answered. As in FAST TCP, each round trip scales it
//! toward a target delay, and adds a share for each call, so that writers converge on equal shares. The
//! target includes the latency of the disks and the links, which no shedding would shorten.

use std::time::Duration;

use kiln_protocol::frame::PLAYOUT_LEASE;
use kiln_protocol::{FRAME_DURATION, Timestamp};

/// The queue that a full window keeps at the bottleneck.
const QUEUE_DELAY: Duration = Duration::from_millis(100);
/// A batch waits for the sync in flight and then for its own, so the target has this multiple of the latency.
const LATENCY_FACTOR: u32 = 3;
/// What a call appends, with its records.
const CALL_BYTES_PER_S: f64 = 12_000.0;
/// What each round trip adds to a full window, as a time of the calls' appends.
const INCREASE_DURATION: Duration = Duration::from_millis(4);
const MIN_WINDOW_BYTES: f64 = 16_384.0;
const MAX_GROWTH_FACTOR: f64 = 2.0;
/// The share of the window that background calls get in a round trip without a queue, and in any other.
const IDLE_BACKGROUND_SHARE: f64 = 1.0 / 8.0;
const MIN_BACKGROUND_SHARE: f64 = 1.0 / 256.0;
/// The throughput of a window that has been full for this long, and for this many rounds, is the group's capacity.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(1);
const MIN_ROUND_COUNT: u32 = 5;
/// Only if the rounds averaged this share of the target. Otherwise the window itself was the limit.
const MIN_DELAY_RATIO: f64 = 0.8;
/// Only if no round trip outlasted a gateway's lease, so that the oldest calls were served.
const MAX_DELAY: Duration = PLAYOUT_LEASE;
/// And only once it has fallen this far behind the calls, divided by the measurements in a row. So a slight
/// shortage needs a longer proof, although it starves its few calls completely.
const MIN_DEFICIT: Duration = Duration::from_millis(600);

/// A time in which the window was full.
#[derive(Clone, Copy)]
struct Measurement {
    started_at: Timestamp,
    frame_count: u32,
    round_count: u32,
    /// The sum of each round trip's ratio to the target.
    ratio_sum: f64,
}

/// What limits a window, besides the round trips.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// The calls other than those in the background.
    pub call_count: usize,
    /// Some of them wait for the window.
    pub is_waiting: bool,
    /// Of a quorum's disks and links.
    pub latency: Duration,
}

#[derive(Default)]
pub(super) struct Window {
    /// Above the minimum.
    limit_bytes: f64,
    /// The round ends with the reply to the first batch that is sent from this time on. It is
    /// [`Timestamp::MAX`] while the batches in flight exceed a reduced window.
    round_started_at: Timestamp,
    measurement: Option<Measurement>,
    /// How far consecutive measurements have fallen behind the calls' appends.
    deficit_s: f64,
    measurement_count: u32,
    capacity: Option<u32>,
    /// What background calls may send before the next round.
    background_bytes: f64,
}

impl Demand {
    fn compute_bytes(self, duration: Duration) -> f64 {
        self.call_count as f64 * CALL_BYTES_PER_S * duration.as_secs_f64()
    }
}

impl Window {
    /// Returns whether more may be sent with `in_flight_bytes` unanswered.
    pub fn check_room(&mut self, in_flight_bytes: usize, demand: Demand, now: Timestamp) -> bool {
        // A long latency makes rounds too rare to grow the window in time.
        let latency_bytes =
            demand.compute_bytes((LATENCY_FACTOR * demand.latency).saturating_sub(2 * QUEUE_DELAY));
        let has_room =
            (in_flight_bytes as f64) < self.limit_bytes.max(latency_bytes).max(MIN_WINDOW_BYTES);
        if has_room {
            self.round_started_at = self.round_started_at.min(now);
        }
        has_room
    }

    /// Records that a quorum has answered the batch of `sent_at`.
    pub fn record_reply(&mut self, sent_at: Timestamp, demand: Demand, now: Timestamp) {
        if sent_at < self.round_started_at {
            return;
        }
        let target_delay = QUEUE_DELAY + LATENCY_FACTOR * demand.latency;
        let ratio = (now - sent_at).div_duration_f64(target_delay);
        let factor = ratio.recip().min(MAX_GROWTH_FACTOR);
        // A small difference is mostly the phase of the group commit, so it has half the effect.
        let factor = if factor < 0.5 { factor } else { factor.sqrt() };
        self.limit_bytes = match demand.is_waiting || ratio > 1.0 {
            true => (self.limit_bytes.max(MIN_WINDOW_BYTES) * factor
                + demand.compute_bytes(INCREASE_DURATION))
            .min(u32::MAX.into()),
            false => demand.compute_bytes(target_delay),
        };
        self.round_started_at = if factor < 0.5 { Timestamp::MAX } else { now };
        self.background_bytes = match !demand.is_waiting && ratio < 0.5 {
            true => IDLE_BACKGROUND_SHARE * self.limit_bytes.max(MIN_WINDOW_BYTES),
            false => self.background_bytes.min(0.0) + MIN_BACKGROUND_SHARE * self.limit_bytes,
        };
        self.measure_capacity(demand, now - sent_at, ratio, now);
    }

    fn measure_capacity(&mut self, demand: Demand, delay: Duration, ratio: f64, now: Timestamp) {
        let is_served = demand.is_waiting && delay < MAX_DELAY;
        let mut capacity = None;
        if let Some(measurement) = self.measurement.as_mut().filter(|_| is_served) {
            measurement.round_count += 1;
            measurement.ratio_sum += ratio;
            let duration = now - measurement.started_at;
            if duration < MEASUREMENT_DURATION || measurement.round_count < MIN_ROUND_COUNT {
                return;
            }
            let served_count =
                (FRAME_DURATION * measurement.frame_count).div_duration_f64(duration);
            let unserved_share = 1.0 - served_count / demand.call_count.max(1) as f64;
            self.deficit_s = (self.deficit_s + unserved_share * duration.as_secs_f64()).max(0.0);
            self.measurement_count += 1;
            let mean_ratio = measurement.ratio_sum / f64::from(measurement.round_count);
            capacity = (mean_ratio >= MIN_DELAY_RATIO).then_some(served_count as u32);
        }
        if capacity.is_none() || self.deficit_s == 0.0 {
            (self.deficit_s, self.measurement_count) = (0.0, 0);
        }
        let min_deficit =
            MIN_DEFICIT / self.measurement_count.max(1) + LATENCY_FACTOR * demand.latency;
        self.capacity = capacity.take_if(|_| self.deficit_s >= min_deficit.as_secs_f64());
        if self.capacity.is_some() {
            (self.deficit_s, self.measurement_count) = (0.0, 0);
        }
        // Nothing is sent while the batches in flight exceed a reduced window.
        let is_steady = is_served && self.round_started_at == now;
        self.measurement = is_steady.then_some(Measurement {
            started_at: now,
            frame_count: 0,
            round_count: 0,
            ratio_sum: 0.0,
        });
    }

    #[inline]
    pub fn record_frames(&mut self, count_frames: impl FnOnce() -> u32) {
        if let Some(measurement) = &mut self.measurement {
            measurement.frame_count += count_frames();
        }
    }

    /// Returns whether a background call may be sent, which then takes `byte_count` from their allowance.
    pub fn take_background_bytes(&mut self, byte_count: usize) -> bool {
        let is_allowed = self.background_bytes > 0.0;
        if is_allowed {
            self.background_bytes -= byte_count as f64;
        }
        is_allowed
    }

    /// Returns the writer's calls whose frames the group can take, while a standing queue shows that.
    pub fn get_capacity(&self) -> Option<u32> {
        self.capacity
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::replica::SyncLatency;

    const CALL_COUNTS: [usize; 3] = [300, 400, 500];
    const FRAME_BYTES: usize = 200;
    const FAULT_START_MS: u64 = 2000;

    #[derive(Default)]
    struct ModelWriter {
        window: Window,
        waiting_count: usize,
        /// Each batch's time and bytes.
        batches: VecDeque<(Timestamp, usize)>,
        /// The time after the fault's start at which the capacity was first below the calls, and its value.
        shortage: Option<(u64, u32)>,
    }

    /// Runs three writers on one disk with group commit for 20 s. From the fault on, a sync of some
    /// seconds of the calls' appends takes `get_sync_ms`. Returns the writers.
    fn run_writers(mut get_sync_ms: impl FnMut(f64) -> f64) -> [ModelWriter; 3] {
        let mut writers: [ModelWriter; 3] = Default::default();
        let (mut latency, mut total_bytes) = (SyncLatency::default(), 0);
        let bytes_per_s = CALL_COUNTS.iter().sum::<usize>() * 50 * FRAME_BYTES;
        // Its end, and the batches of each writer in it.
        let mut sync: Option<(u64, [usize; 3])> = None;
        for time_ms in 0..22_000 {
            let now = Timestamp::from_millis(time_ms);
            let batch_counts = sync.take_if(|sync| sync.0 <= time_ms).map(|sync| sync.1);
            batch_counts.inspect(|_| latency.record_end(now));
            for (index, writer) in writers.iter_mut().enumerate() {
                let demand = Demand {
                    call_count: CALL_COUNTS[index],
                    is_waiting: writer.waiting_count > CALL_COUNTS[index] / 5,
                    latency: latency.get_latency(),
                };
                for (sent_at, _) in writer
                    .batches
                    .drain(..batch_counts.map_or(0, |counts| counts[index]))
                {
                    writer.window.record_reply(sent_at, demand, now);
                }
                writer.waiting_count += demand.call_count / 20;
                if time_ms % 4 == index as u64 {
                    let in_flight_bytes: usize = writer.batches.iter().map(|batch| batch.1).sum();
                    let mut byte_count = 0;
                    while writer.waiting_count > 0
                        && (writer.window).check_room(in_flight_bytes + byte_count, demand, now)
                    {
                        (writer.waiting_count, byte_count) =
                            (writer.waiting_count - 1, byte_count + FRAME_BYTES);
                        writer.window.record_frames(|| 1);
                    }
                    // Keepalives do not wait.
                    writer.batches.push_back((now, byte_count + 100));
                    total_bytes += byte_count as u64 + 100;
                }
                let capacity = (writer.window.get_capacity())
                    .filter(|count| (*count as usize) < demand.call_count);
                writer.shortage =
                    (writer.shortage).or(capacity.map(|count| (time_ms - FAULT_START_MS, count)));
            }
            let batches = writers.iter().flat_map(|writer| &writer.batches);
            let appended_s =
                batches.map(|batch| batch.1).sum::<usize>() as f64 / bytes_per_s as f64;
            if sync.is_none() && appended_s > 0.0 {
                latency.record_start(total_bytes, now);
                let sync_ms = if time_ms < FAULT_START_MS {
                    3.0
                } else {
                    get_sync_ms(appended_s)
                };
                sync = Some((
                    time_ms + sync_ms as u64,
                    writers.each_ref().map(|writer| writer.batches.len()),
                ));
            }
        }
        writers
    }

    #[test]
    fn writers_soon_find_the_capacity_of_a_slow_disk() {
        for (share, timeout_ms) in [(0.25, 2500), (0.5, 3000), (0.1, 4000)] {
            let shortages = run_writers(|appended_s| 3.0 + 1000.0 * appended_s / share)
                .map(|writer| writer.shortage.expect("the shortage is found"));
            let capacity: u32 = shortages.iter().map(|shortage| shortage.1).sum();
            let ratio = f64::from(capacity) / (share * CALL_COUNTS.iter().sum::<usize>() as f64);
            assert!(
                shortages.iter().all(|shortage| shortage.0 <= timeout_ms)
                    && (0.9..1.05).contains(&ratio),
                "share {share}: {shortages:?}"
            );
        }
    }

    #[test]
    fn latency_and_stalls_are_no_shortage_and_starve_no_call() {
        let mut rng = StdRng::seed_from_u64(1);
        for (min_ms, max_ms, stall_probability) in [
            (40.0, 40.0, 0.0),
            (80.0, 80.0, 0.0),
            (150.0, 150.0, 0.0),
            (400.0, 400.0, 0.0),
            (1000.0, 1000.0, 0.0),
            (0.0, 200.0, 0.0),
            (0.0, 600.0, 0.0),
            (3.0, 3.0, 0.005),
        ]
        .repeat(10)
        {
            let writers = run_writers(|appended_s| match rng.random_bool(stall_probability) {
                true => rng.random_range(30.0..1500.0),
                false => rng.random_range(min_ms..=max_ms) + 100.0 * appended_s,
            });
            for (writer, call_count) in std::iter::zip(writers, CALL_COUNTS) {
                let waiting_s = writer.waiting_count as f64 / (50 * call_count) as f64;
                assert!(
                    writer.shortage.is_none() && waiting_s < 2.0,
                    "max_ms {max_ms}: shortage {:?}, waiting_s {waiting_s}",
                    writer.shortage
                );
            }
        }
    }
}
