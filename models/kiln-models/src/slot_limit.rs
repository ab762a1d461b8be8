//! A limit on a simulated model's slots that a fault test can change, as a model server's rate limit would.

use std::path::PathBuf;
use std::time::Duration;

use kiln_protocol::Timestamp;

const READ_INTERVAL: Duration = Duration::from_millis(100);

/// The number in a file. A missing file sets no limit.
pub(crate) struct SlotLimit {
    path: PathBuf,
    next_read_at: Timestamp,
    pub slot_count: Option<u32>,
}

impl SlotLimit {
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            next_read_at: Timestamp::ZERO,
            slot_count: None,
        }
    }

    pub fn refresh(&mut self, now: Timestamp) {
        if now >= self.next_read_at {
            self.next_read_at = now + READ_INTERVAL;
            let text = std::fs::read_to_string(&self.path);
            self.slot_count = text.ok().and_then(|text| text.parse().ok());
        }
    }
}
