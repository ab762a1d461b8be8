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

    /// Returns whether the gateway had read a frame shortly before a start that left it by
    /// `departure`. Otherwise its input was unread or overdue, and either forbids a start.
    pub(super) fn is_reading_input(
        &self,
        departure: Timestamp,
        log_indexes: &LogIndexes,
        offsets: &ClockOffsets,
    ) -> bool {
        let period = departure - MAX_SENDER_LAG - MAX_INPUT_AGE..=departure;
        let frames = 0..self.observation.count_frames_by(departure);
        (frames.rev())
            .filter_map(|frame| self.map_read_time(log_indexes.get(frame)?, offsets))
            .take_while(|time| time >= period.start())
            .any(|time| period.contains(&time))
    }

    /// Returns the longest time for which the network held any of the caller's `frames`.
    ///
    /// The log has only the time at which the gateway read a frame. That shows the network's delay
    /// only if the gateway ran, and so kept sending, from the frames' delivery until `end_time`.
    pub(super) fn measure_uplink_hold(
        &self,
        frames: Range<u32>,
        end_time: Timestamp,
        log_indexes: &LogIndexes,
        offsets: &ClockOffsets,
    ) -> Duration {
        let observation = self.observation;
        let period = observation.get_delivery_time(frames.start)..end_time;
        if !self.faults.has_carrier_network || !observation.has_gateway_sent_throughout(period) {
            return Duration::ZERO;
        }
        let delays = frames.filter_map(|frame| {
            let read_time = self.map_read_time(log_indexes.get(frame)?, offsets)?;
            Some(read_time - observation.get_delivery_time(frame))
        });
        (delays.max().unwrap_or_default()).saturating_sub(MAX_SENDER_LAG)
    }
}
