//! Relates the clocks of a call's gateways, which the log echoes, to the caller's.
//!
//! Agent audio counts when it reaches the caller, and speech when it reaches the gateway's socket. Frames that arrive together count as speech only as fast as real time.
//! A takeover's cancellation is timed from the client's resume.
//!
//! On a carrier leg, two times are known only within bounds:
//!
//! | Time | Recorded | Other bound |
//! |---|---|---|
//! | A Twilio agent frame that other input followed before it was read | The kernel's timestamp, which TCP takes from the newest unread segment | When the socket was last known to be empty |
//! | A caller frame whose write ended over 1 ms after the clock reading | That reading | The end of the write |

use std::collections::BTreeMap;

use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;
use kiln_protocol::{FRAME_DURATION, Timestamp};

use super::CallCheck;
use super::frames::LogIndexes;
use crate::observation::Transport;

/// For each leg, the microseconds to add to its client's clock to get the caller's.
pub(super) type ClockOffsets = BTreeMap<u16, i64>;

impl CallCheck<'_> {
    /// Iterates over the logged frames: each one's leg, and its delivery time less the client's clock.
    pub(super) fn iter_clock_differences(
        &self,
        log_indexes: &LogIndexes,
    ) -> impl Iterator<Item = (u16, i64)> {
        (0..self.observation.digests.len() as u32).filter_map(|frame| {
            let arrival = self.log.frames.get_arrival(log_indexes.get(frame)?);
            let delivered_at_us = self.observation.get_delivery_time(frame).as_micros();
            Some((
                arrival.leg,
                delivered_at_us.wrapping_sub(arrival.clock.as_micros()) as i64,
            ))
        })
    }

    /// A gateway stamps a frame no earlier than its delivery, so the largest difference is the best
    /// estimate, and it never maps a cancellation to a later time than the true one.
    pub(super) fn estimate_clock_offsets(&self, log_indexes: &LogIndexes) -> ClockOffsets {
        let mut offsets = ClockOffsets::new();
        if self.observation.transport == Transport::Carrier {
            for (leg, offset) in self.iter_clock_differences(log_indexes) {
                let best_offset = offsets.entry(leg).or_insert(offset);
                *best_offset = offset.max(*best_offset);
            }
        }
        offsets
    }

    /// Returns when the gateway read the frame at `log_index`, on the caller's clock.
    pub(super) fn map_read_time(
        &self,
        log_index: u32,
        offsets: &ClockOffsets,
    ) -> Option<Timestamp> {
        let frames = &self.log.frames;
        let arrival = (log_index < frames.len()).then(|| frames.get_arrival(log_index))?;
        map_clock(arrival.clock.as_micros(), arrival.leg, offsets)
    }

    /// Returns the time of `record` on the caller's clock, if a logged frame relates the two clocks.
    ///
    /// A record echoes the clock of the source that feeds the log. Around a change of source it can
    /// be another's, so a leg that puts it between the frames beside it is used. The clocks'
    /// values cannot decide this, because two machines' clocks may be only seconds apart.
    pub(super) fn map_record_time(
        &self,
        record: &Record,
        offsets: &ClockOffsets,
    ) -> Option<Timestamp> {
        if self.observation.transport == Transport::Ingest {
            return Some(Timestamp::from_micros(record.client_clock_us));
        }
        let previous_index = record.frame_count.saturating_sub(1);
        let earliest_time = (self.map_read_time(previous_index, offsets))
            .map_or(Timestamp::ZERO, |time| time - FRAME_DURATION);
        let latest_time = (self.map_read_time(record.frame_count, offsets))
            .map_or(Timestamp::MAX, |time| time + FRAME_DURATION);
        let earlier_records = (self.log.records.iter())
            .take_while(|other| !std::ptr::eq(*other, record))
            .filter(|other| other.frame_count == record.frame_count);
        let started_leg = earlier_records
            .filter_map(|other| match &other.kind {
                Some(Kind::LegStarted(started)) => u16::try_from(started.leg).ok(),
                _ => None,
            })
            .last();
        let feed = started_leg.unwrap_or(self.log.frames.get_leg(previous_index));
        let feed_time = map_clock(record.client_clock_us, feed, offsets)?;
        let is_beside_frames = |time: &Timestamp| (earliest_time..=latest_time).contains(time);
        // Inside a leg, a backlog makes the clock later than the frames.
        let last_time = self.map_read_time(self.log.frames.len().saturating_sub(1), offsets);
        let is_in_backlog = self.log.frames.get_leg(record.frame_count) == feed
            && (earliest_time..=last_time.unwrap_or(Timestamp::MAX)).contains(&feed_time);
        if is_beside_frames(&feed_time) || is_in_backlog {
            return Some(feed_time);
        }
        let times =
            (offsets.keys()).filter_map(|leg| map_clock(record.client_clock_us, *leg, offsets));
        times.filter(is_beside_frames).min().or(Some(feed_time))
    }
}

fn map_clock(clock_us: u64, leg: u16, offsets: &ClockOffsets) -> Option<Timestamp> {
    let offset = offsets.get(&leg)?;
    Some(Timestamp::from_micros(
        clock_us.saturating_add_signed(*offset),
    ))
}
