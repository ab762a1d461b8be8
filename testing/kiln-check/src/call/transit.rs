//! Delay between the carrier and a gateway, which the RTP timestamps of its packets prove.

use std::ops::Range;
use std::time::Duration;

use kiln_protocol::Timestamp;

use super::CallCheck;
use super::clocks::ClockOffsets;
use super::frames::LogIndexes;
use super::held::count_frames;
use crate::faults::MAX_FRAMES_HELD_IN_PAUSE;
use crate::observation::{HeardRun, MAX_SENDER_LAG};

/// A gateway starts no audio once the caller's newest frame is older than this.
const MAX_INPUT_AGE: Duration = Duration::from_millis(60);

impl CallCheck<'_> {
    /// Returns whether the held ones of `runs` can have been held after the gateway's fence. Without
    /// a network, only a pause of the gateway between its fence and its write can do that.
    pub(super) fn can_hold_runs<'r>(&self, runs: impl Iterator<Item = &'r HeardRun>) -> bool {
        self.faults.has_carrier_network
            || count_frames(runs.filter(|run| run.is_held())) <= MAX_FRAMES_HELD_IN_PAUSE
    }

    /// Returns the part of the time from the delivery of `frame` to `read_time` that the gateway's
    /// own lag cannot explain. The log has no earlier time of a frame than its read.
    fn measure_network_delay(&self, frame: u32, read_time: Timestamp) -> Duration {
        let delivery_time = self.observation.get_delivery_time(frame);
        let pause = (self.observation).measure_sender_gaps(delivery_time..read_time);
        (read_time - delivery_time).saturating_sub(pause.max(MAX_SENDER_LAG))
    }

    /// Returns the network's delay of the newest frame that the gateway had read by `time`. Returns `None`
    /// without a network, or if the gateway had read nothing shortly before: its input may have been unread.
    pub(super) fn measure_uplink_delay(
        &self,
        time: Timestamp,
        log_indexes: &LogIndexes,
        offsets: &ClockOffsets,
    ) -> Option<Duration> {
        let observation = self.observation;
        let (frame, read_time) = (0..observation.count_frames_by(time))
            .rev()
            .filter_map(|frame| {
                Some((frame, self.map_read_time(log_indexes.get(frame)?, offsets)?))
            })
            .find(|(_, read_time)| *read_time <= time)?;
        (self.faults.has_carrier_network && time - read_time <= MAX_SENDER_LAG + MAX_INPUT_AGE)
            .then(|| self.measure_network_delay(frame, read_time))
    }

    /// Returns the longest time for which the network held any of the caller's `frames`, if the gateway
    /// kept sending from their delivery until `end_time`, or was still reading earlier frames then.
    pub(super) fn measure_uplink_hold(
        &self,
        frames: Range<u32>,
        end_time: Timestamp,
        log_indexes: &LogIndexes,
        offsets: &ClockOffsets,
    ) -> Duration {
        let observation = self.observation;
        let period = observation.get_delivery_time(frames.start)..end_time;
        let is_reading_earlier_frames = (self.measure_uplink_delay(end_time, log_indexes, offsets))
            .is_some_and(|delay| end_time - delay < observation.get_delivery_time(frames.end - 1));
        if !self.faults.has_carrier_network
            || !(is_reading_earlier_frames || observation.has_gateway_sent_throughout(period))
        {
            return Duration::ZERO;
        }
        let delays = frames.filter_map(|frame| {
            let read_time = self.map_read_time(log_indexes.get(frame)?, offsets)?;
            Some(self.measure_network_delay(frame, read_time))
        });
        delays.max().unwrap_or_default()
    }
}
