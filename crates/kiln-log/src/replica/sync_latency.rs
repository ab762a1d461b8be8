//! Separates a disk's latency from its bandwidth, because fewer calls help only a shortage of the latter.

use std::time::Duration;

use kiln_protocol::Timestamp;

/// Two syncs show the latency only if their sizes differ by this factor.
const MIN_SIZE_RATIO: f64 = 1.5;
/// The weight of one estimate that is above the average, and of one that is below.
const RISE_WEIGHT: f64 = 0.5;
const FALL_WEIGHT: f64 = 0.25;
/// What appends that no vote needs may add to a sync, and the bytes that they always may.
const MAX_SPARE_DELAY: Duration = Duration::from_millis(80);
const MIN_SPARE_BYTES: u64 = 64 << 10;

/// Fits `duration = latency + bytes / bandwidth` to consecutive syncs.
#[derive(Default)]
pub(crate) struct SyncLatency {
    /// The start of the sync in flight, and the total of appended bytes then.
    pending: Option<(Timestamp, u64)>,
    synced_bytes: u64,
    /// The bytes and the seconds of the last sync.
    previous: (f64, f64),
    latency_s: f64,
}

impl SyncLatency {
    /// Records that a sync of the first `total_bytes` starts, unless one is in flight.
    pub fn record_start(&mut self, total_bytes: u64, now: Timestamp) {
        if total_bytes > self.synced_bytes {
            self.pending.get_or_insert((now, total_bytes));
        }
    }

    pub fn record_end(&mut self, now: Timestamp) {
        let Some((started_at, total_bytes)) = self.pending.take() else {
            return;
        };
        let byte_count = total_bytes - std::mem::replace(&mut self.synced_bytes, total_bytes);
        let current = (byte_count as f64, (now - started_at).as_secs_f64());
        let mut syncs = [std::mem::replace(&mut self.previous, current), current];
        syncs.sort_by(|left, right| left.0.total_cmp(&right.0));
        let [(small_bytes, small_s), (large_bytes, large_s)] = syncs;
        let estimate_s = match large_bytes >= MIN_SIZE_RATIO * small_bytes {
            true => (small_s * large_bytes - large_s * small_bytes) / (large_bytes - small_bytes),
            false => self.latency_s,
        };
        let change_s = estimate_s.clamp(0.0, small_s.midpoint(large_s)) - self.latency_s;
        self.latency_s += change_s
            * if change_s > 0.0 {
                RISE_WEIGHT
            } else {
                FALL_WEIGHT
            };
    }

    /// Returns how many unsynced bytes would add [`MAX_SPARE_DELAY`] to a sync, at the last one's rate.
    pub fn compute_spare_bytes(&self) -> u64 {
        let (byte_count, duration_s) = self.previous;
        let bytes_per_s = byte_count.max(1.0) / duration_s;
        ((bytes_per_s * (MAX_SPARE_DELAY.as_secs_f64() + 3.0 * self.latency_s)) as u64)
            .max(MIN_SPARE_BYTES)
    }

    pub fn get_latency(&self) -> Duration {
        Duration::from_secs_f64(self.latency_s)
    }
}
