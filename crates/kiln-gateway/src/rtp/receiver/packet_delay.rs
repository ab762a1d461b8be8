//! Measures from the RTP timestamps how far a stream lags its fastest packets.

use std::time::Duration;

use kiln_protocol::Timestamp;

use crate::timeline::SAMPLE_DURATION;

/// A delay that persists is forgotten at a quarter of real time.
const DECAY_DIVISOR: u32 = 4;

#[derive(Default)]
pub(super) struct PacketDelay {
    /// The newest packet's RTP timestamp and arrival time.
    last_packet: Option<(u32, Timestamp)>,
    /// The delay of that packet. The network still holds about this much audio.
    pub delay: Duration,
}

impl PacketDelay {
    #[inline]
    pub fn record_packet(&mut self, now: Timestamp, timestamp: u32) {
        if let Some((last_timestamp, last_arrival)) = self.last_packet.replace((timestamp, now)) {
            let sample_count = (timestamp.wrapping_sub(last_timestamp) as i32).max(0) as u32;
            let step = SAMPLE_DURATION * (sample_count + sample_count / DECAY_DIVISOR);
            self.delay = (self.delay + (now - last_arrival)).saturating_sub(step);
        }
    }
}
