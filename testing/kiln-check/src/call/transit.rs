//! Delay between the carrier and a gateway, which the RTP timestamps of its packets prove.
//!
//! These rules apply over SIP, if the gateways are not on a loopback address or the workload has a `[carrier_network]`. Otherwise only the first does, and to
//! one frame, which a pause can hold between the gateway's fence and its write. What they do not explain is a violation.
//!
//! | Key | Evidence |
//! |---|---|
//! | `frames_held_in_transit` | A gateway gives a packet a new RTP timestamp if it is 60 ms late. So a packet that arrives later than that, against the stream's fastest one, was held for the excess. It is judged at the time before that hold. A gap that held or lost packets explain is no restart |
//! | `speech_held_in_transit` | A start is judged earlier by the delay of the newest frame that the gateway had read, if it read one in the last 120 ms. A barge-in is judged later by its delay, if the gateway was still reading earlier frames or kept sending. The gateway's own pauses, and at least 60 ms, are subtracted from each delay |
//! | `frames_lost_in_network` | The log has a gap that is not the gateway's own loss, or they are a call's first or last 500 ms. Its machine also received fewer packets than the generators sent to it, by at least all such frames. Losses within a leg are reconciled first, and those at its ends with the remainder. Received means read by the gateway, dropped by the kernel or sent to a closed port. This needs a `--monitor` on that machine, and no restart of its gateways. The simulation knows each lost packet, and excuses only those |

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
