//! Lengthens the intervals between messages as clients are added, because a controller's cost is
//! for each message. `journal/gateway-mesh.md` has the measurements.

use std::time::Duration;

/// The longest interval between messages on a connection with calls.
pub(super) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(20);
/// All connections with calls together send about 3,000 batches a second.
const BATCH_INTERVAL_PER_CLIENT: Duration = Duration::from_micros(333);
/// A client's own interval, which needs no announcement.
const DEFAULT_BATCH_INTERVAL: Duration = Duration::from_millis(4);
/// All idle connections together send 500 heartbeats a second.
const IDLE_INTERVAL_PER_CLIENT: Duration = Duration::from_millis(2);
/// An idle link to a lost zone is then `Suspect` 100 ms before the calls of that zone move.
const MAX_IDLE_INTERVAL: Duration = Duration::from_millis(150);

/// The intervals that a controller asks of its clients. `None` leaves the default.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Intervals {
    /// See `Downlink::batch_interval_ms`.
    pub batch: Option<Duration>,
    /// See `Downlink::idle_interval_ms`.
    pub idle: Option<Duration>,
}

impl Intervals {
    /// Returns the intervals for `active_count` connections with calls and `idle_count` without.
    pub fn new(active_count: u32, idle_count: u32) -> Self {
        let batch = BATCH_INTERVAL_PER_CLIENT * active_count;
        let idle = IDLE_INTERVAL_PER_CLIENT * idle_count;
        Self {
            batch: (batch > DEFAULT_BATCH_INTERVAL).then_some(batch.min(HEARTBEAT_INTERVAL)),
            idle: (idle > HEARTBEAT_INTERVAL).then_some(idle.min(MAX_IDLE_INTERVAL)),
        }
    }
}
