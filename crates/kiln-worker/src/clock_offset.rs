//! Maps a controller's clock to the worker's. Only the dead-work figure depends on it.

use kiln_protocol::Timestamp;

/// The offset may rise by one part in this many, to follow clock drift.
const DRIFT_DIVISOR: i128 = 10_000;

/// The lowest observed difference between a message's arrival and its send time.
#[derive(Default)]
pub(crate) struct ClockOffset {
    offset_us: Option<i128>,
    updated_at: Timestamp,
}

impl ClockOffset {
    pub(crate) fn record_sample(&mut self, now: Timestamp, remote_us: u64) {
        let sample_us = i128::from(now.as_micros()) - i128::from(remote_us);
        let drift_us = (now - self.updated_at).as_micros() as i128 / DRIFT_DIVISOR;
        if self
            .offset_us
            .is_none_or(|offset_us| sample_us <= offset_us + drift_us)
        {
            *self = Self {
                offset_us: Some(sample_us),
                updated_at: now,
            };
        }
    }

    pub(crate) fn convert_to_local(&self, remote_us: u64) -> Timestamp {
        let local_us = i128::from(remote_us) + self.offset_us.unwrap_or(0);
        Timestamp::from_micros(local_us.clamp(0, u64::MAX.into()) as u64)
    }
}
