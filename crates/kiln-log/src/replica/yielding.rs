//! When a replica leaves its share of the background work to its peers. See `journal/uneven-replicas.md`.

use std::time::Duration;

use kiln_protocol::Timestamp;

/// How long a replica whose uploads fell behind leaves them to its peers.
const SLOW_UPLOADER_HOLD: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Yielding {
    behind_until: Timestamp,
    slow_until: Timestamp,
    /// The start of the interval over which an excessive lag is observed, and the lag at that time.
    excessive_lag: Option<(Timestamp, Duration)>,
}

impl Yielding {
    /// Records that the replica has missed messages, so its view of the calls is stale until `deadline`.
    pub fn record_absence(&mut self, deadline: Timestamp) {
        self.behind_until = deadline;
    }

    /// Compares the mean unarchived audio of this replica's calls with that of the quickest peer's. A
    /// lag that all replicas have is the archive's, and one that shrinks needs no help.
    pub fn record_upload_lags(
        &mut self,
        lags: Option<(Duration, Duration)>,
        part_interval: Duration,
        now: Timestamp,
    ) {
        let Some((lag, _)) = lags.filter(|&(lag, peer_lag)| {
            lag > part_interval / 2 + peer_lag.max(part_interval / 2) * 2
        }) else {
            self.excessive_lag = None;
            return;
        };
        let (observed_at, previous_lag) = *self.excessive_lag.get_or_insert((now, lag));
        if now >= observed_at + part_interval {
            self.excessive_lag = None;
            if lag > previous_lag {
                self.slow_until = now + SLOW_UPLOADER_HOLD;
            }
        }
    }

    /// Whether the replica's view of its calls and their writers is stale.
    pub fn is_behind(&self, now: Timestamp) -> bool {
        now < self.behind_until
    }

    pub fn is_yielding_uploads(&self, now: Timestamp) -> bool {
        now < self.behind_until.max(self.slow_until)
    }
}
