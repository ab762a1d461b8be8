//! Paces a replica's reads, so that one wake-up and one sync serve the batches of many writers.

use std::time::Duration;

use kiln_protocol::{ConnectionId, Timestamp};

/// The time between two reads that lead to a sync. See `journal/call-log-throughput.md`.
const READ_INTERVAL: Duration = Duration::from_millis(8);
/// With this much on one connection, the socket's buffer may be what limits its throughput.
const BULK_BYTES: usize = 384 << 10;
/// How long reads are not paced after bulk traffic.
const UNPACED_DURATION: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Pacing {
    pub next_read_at: Timestamp,
    bulk_until: Timestamp,
    /// The connection of the latest message in this pass, and its consecutive bytes.
    burst: Option<(ConnectionId, usize)>,
}

impl Pacing {
    /// Records a received or sent message.
    pub fn record_message(&mut self, connection: ConnectionId, byte_count: usize, now: Timestamp) {
        self.burst.take_if(|(previous, _)| *previous != connection);
        let (_, burst_bytes) = self.burst.get_or_insert((connection, 0));
        *burst_bytes += byte_count;
        if *burst_bytes >= BULK_BYTES {
            self.bulk_until = now + UNPACED_DURATION;
        }
    }

    /// Ends a pass of the event loop that started at `now`.
    pub fn finish_pass(&mut self, has_appended: bool, now: Timestamp) {
        self.burst = None;
        if has_appended && now >= self.bulk_until {
            self.next_read_at = now + READ_INTERVAL;
        }
    }
}
