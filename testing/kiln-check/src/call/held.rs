//! Tells audio that a carrier leg delayed from audio that the platform played too late.
//!
//! Each logged frame has the gateway's clock and playout position at the frame's arrival, so the
//! log bounds the time at which agent audio passed the gateway's fence.

use std::ops::Range;
use std::time::Duration;

use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{CloseReason, Record};
use kiln_protocol::{Epoch, FRAME_DURATION, Timestamp};

use super::CallCheck;
use super::frames::LogIndexes;
use crate::findings::Exemption;
use crate::logged::FrameArrival;
use crate::observation::{HeardRun, MAX_FRAME_INTERVAL, Transport};

/// How much longer than its leg's fastest frame a caller frame may take to be read.
const MAX_READ_DELAY: Duration = FRAME_DURATION;

impl CallCheck<'_> {
    /// Exempts `runs`, and counts them apart, if a faulty gateway can have held them past its fence
    /// and lost the call before it logged its playout position.
    pub(super) fn exempt_audio_held_by_gateway<'r>(
        &mut self,
        runs: impl Iterator<Item = &'r HeardRun> + Clone,
    ) -> bool {
        let frame_count = count_frames(runs.clone());
        let is_in_fault = |run: &HeardRun| {
            let sent_count = self.observation.count_frames_by(run.last_arrival);
            let gateway = self.observation.find_gateway(sent_count.saturating_sub(1));
            gateway.is_some_and(|gateway| {
                self.faults
                    .excuses_held_audio(gateway, run.last_arrival, frame_count)
            })
        };
        let is_held = self.observation.transport == Transport::Carrier
            && (self.log.frames.samples.iter().any(|sample| sample.leg > 0)
                || self.has_lost_last_leg())
            && runs.into_iter().all(is_in_fault);
        if is_held {
            self.findings
                .excused
                .add(Exemption::FramesHeldByGateways, u64::from(frame_count));
        }
        is_held
    }

    /// Returns whether the leg of the last logged frame did not close the call itself.
    pub(super) fn has_lost_last_leg(&self) -> bool {
        let last_leg = u32::from(self.log.frames.get_leg(u32::MAX));
        let frame_count = self.log.frames.len();
        (self.log.records.iter())
            .find_map(|record| match record.kind.as_ref()? {
                Kind::LegStarted(started)
                    if record.frame_count == frame_count && started.leg != last_leg =>
                {
                    Some(true)
                }
                Kind::SourceEnded(ended) if ended.source == last_leg && !ended.is_complete => {
                    Some(true)
                }
                Kind::OwnerChanged(owner)
                    if record.frame_count == frame_count && owner.source != last_leg =>
                {
                    Some(true)
                }
                Kind::LineClosed(closed) => Some(closed.reason() == CloseReason::Lost),
                _ => None,
            })
            .unwrap_or(true)
    }

    /// Returns whether the log shows that the gateway had stopped playing the epochs below
    /// `new_epoch` by `max_delay` after the `cancellation` record.
    pub(super) fn has_stopped_in_time(
        &self,
        cancellation: &Record,
        new_epoch: Epoch,
        max_delay: Duration,
    ) -> bool {
        let deadline = Timestamp::from_micros(cancellation.client_clock_us) + max_delay;
        let frames = &self.log.frames;
        // The record may have been appended after frames that arrived later than its clock.
        let first_index = (0..cancellation.frame_count.min(frames.len()))
            .rfind(|&index| frames.get_arrival(index).clock <= deadline)
            .unwrap_or(0);
        let mut late_pairs = frames
            .iter_arrival_pairs(first_index + 1..frames.len())
            .take_while(|[previous, next]| previous.leg == next.leg)
            .filter(|[_, next]| next.clock > deadline)
            .peekable();
        self.observation.transport == Transport::Carrier
            && late_pairs.peek().is_some()
            && late_pairs.all(|[previous, next]| {
                next.played_epoch >= new_epoch || next.count_played_since(&previous) == 0
            })
    }

    /// Returns whether the log shows that the gateway started no audio between the time when it
    /// had `min_frame_count` frames of the speech that began at `frames.start`, and the arrival of
    /// the frame at `frames.end`.
    pub(super) fn has_started_in_time(
        &self,
        frames: Range<u32>,
        min_frame_count: u32,
        log_indexes: &LogIndexes,
    ) -> bool {
        let logged = &self.log.frames;
        let iter_logged = |first_frame| {
            (first_frame..self.observation.digests.len() as u32)
                .filter_map(|frame| log_indexes.get(frame))
        };
        let (Transport::Carrier, Some(onset_index), Some(ongoing_index), Some(end_index)) = (
            self.observation.transport,
            iter_logged(frames.start).next(),
            iter_logged(frames.start).nth(min_frame_count as usize - 1),
            iter_logged(frames.end).next(),
        ) else {
            return false;
        };
        let onset = logged.get_arrival(onset_index);
        let deadline = onset.clock + FRAME_DURATION * (min_frame_count - 1);
        // Speech that waits in the gateway's socket has arrived, although the log dates it later.
        let ongoing_frame = log_indexes.count_sent_frames(ongoing_index);
        let delivered_at = (self.observation.get_delivery_time(ongoing_frame)).max(
            self.observation
                .get_delivery_time(log_indexes.count_sent_frames(onset_index))
                + FRAME_DURATION * (min_frame_count - 1),
        ) + self.observation.get_delivery_uncertainty(frames.clone());
        let offset_us = self.estimate_clock_offsets(log_indexes)[&onset.leg];
        let read_deadline =
            Timestamp::from_micros(delivered_at.as_micros().saturating_add_signed(-offset_us))
                + MAX_READ_DELAY;
        // The earliest time at which the latest agent frame can have passed the fence.
        let mut played_at = None;
        let first_index = onset_index.saturating_sub(min_frame_count);
        (first_index.max(1)..)
            .zip(logged.iter_arrival_pairs(first_index..end_index + 1))
            .all(|(index, [previous, next])| {
                let is_start = update_playout_time(&mut played_at, &previous, &next);
                if next.leg != onset.leg {
                    return index <= ongoing_index;
                }
                !is_start
                    || (next.clock <= read_deadline
                        && (index <= ongoing_index || next.clock <= deadline))
            })
    }
}

/// Advances `played_at` past the audio that played between two arrivals. Returns whether that
/// audio can have followed a gap.
fn update_playout_time(
    played_at: &mut Option<Timestamp>,
    previous: &FrameArrival,
    next: &FrameArrival,
) -> bool {
    let Some(later_count) = next.count_played_since(previous).checked_sub(1) else {
        return false;
    };
    let span = FRAME_DURATION * later_count;
    let previous_time = played_at.replace(previous.clock + span);
    previous_time.is_none_or(|time| next.clock - time > span + MAX_FRAME_INTERVAL)
}

pub(super) fn count_frames<'r>(runs: impl Iterator<Item = &'r HeardRun>) -> u32 {
    runs.map(|run| run.frame_count).sum()
}
