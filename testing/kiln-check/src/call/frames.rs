//! `frames_lost`: compares the acknowledged frames with the log.

use std::ops::Range;
use std::time::Duration;

use kiln_protocol::record::CloseReason;
use kiln_protocol::record::record::Kind;
use kiln_protocol::{FRAME_DURATION, Timestamp};

use super::CallCheck;
use crate::findings::Exemption;
use crate::findings::ViolationKey::FramesLost;
use crate::observation::{NO_AUDIO, Transport};

/// The age of the oldest frame that a gateway may have in flight when it fails.
const MAX_IN_FLIGHT_TIME: Duration = Duration::from_millis(500);

/// The index in the log of each frame that the caller sent.
pub(super) struct LogIndexes(Vec<Option<u32>>);

impl LogIndexes {
    /// Returns `None` if the frame's audio is not in the log.
    pub(super) fn get(&self, frame: u32) -> Option<u32> {
        *self.0.get(frame as usize)?
    }

    /// Returns the smallest range of the log that holds every logged frame of `frames`.
    pub(super) fn map_range(&self, frames: Range<u32>) -> Option<Range<u32>> {
        let first = frames.clone().find_map(|frame| self.get(frame))?;
        Some(first..frames.rev().find_map(|frame| self.get(frame))? + 1)
    }
}

impl CallCheck<'_> {
    pub(super) fn check_frames(&mut self) -> LogIndexes {
        let acknowledged = self
            .observation
            .iter_delivered(0..self.observation.count_acknowledged_frames());
        self.findings.checked.caller_frames += acknowledged.count() as u64;
        self.check_numbering();
        match self.observation.transport {
            Transport::Ingest => LogIndexes(self.match_by_index()),
            Transport::Carrier => self.match_by_digest(),
        }
    }

    /// Each leg's sequence numbers count from 0, and legs ascend.
    fn check_numbering(&mut self) {
        let samples = &self.log.frames.samples;
        for (position, sample) in samples.iter().enumerate() {
            let previous = samples[..position].last();
            let starts_leg =
                sample.sequence == 0 && previous.is_none_or(|previous| previous.leg < sample.leg);
            if !starts_leg
                && !previous.is_some_and(|previous| {
                    previous.implies_number(sample.index, sample.leg, sample.sequence)
                })
            {
                let explanation = format!(
                    "log index {} has the out-of-order number (leg {}, sequence {})",
                    sample.index, sample.leg, sample.sequence
                );
                self.report_violation(FramesLost, explanation);
            }
        }
    }

    fn match_by_index(&mut self) -> Vec<Option<u32>> {
        let (sent, logged) = (&self.observation.digests, &self.log.frames.digests);
        let acknowledged_count = self.observation.count_acknowledged_frames() as usize;
        let mut mismatches = (0..acknowledged_count.max(logged.len()))
            .filter(|&index| sent.get(index) != logged.get(index));
        if let Some(first) = mismatches.next() {
            let count = 1 + mismatches.count();
            let explanation = format!(
                "{count} frames are missing or changed, starting at index {first}; {} were sent, {acknowledged_count} acknowledged and {} logged",
                sent.len(),
                logged.len()
            );
            self.report_violations(FramesLost, count, explanation);
        }
        (0..)
            .zip(sent.iter().zip(logged))
            .map(|(index, (sent, logged))| (sent == logged && *sent != NO_AUDIO).then_some(index))
            .collect()
    }

    /// A gateway renumbers frames, so they are identified by their samples, which include noise.
    fn match_by_digest(&mut self) -> LogIndexes {
        let (sent, logged) = (&self.observation.digests, &self.log.frames);
        let mut log_indexes = vec![None; sent.len()];
        let (mut next_frame, mut next_index) = (0, 0);
        let get_previous_leg = |index: u32| {
            index
                .checked_sub(1)
                .map_or(0, |previous| logged.get_leg(previous))
        };
        for (index, digest) in (0..)
            .zip(&logged.digests)
            .filter(|(_, digest)| **digest != NO_AUDIO)
        {
            let Some(skipped_count) = sent[next_frame..].iter().position(|sent| sent == digest)
            else {
                let explanation = match sent.iter().position(|sent| sent == digest) {
                    Some(frame) => {
                        format!("frame {frame} is repeated or out of order at log index {index}")
                    }
                    None => format!("log index {index} has audio that the caller never sent"),
                };
                self.report_violation(FramesLost, explanation);
                continue;
            };
            if skipped_count > 0 {
                let has_logged_gap = logged.get_leg(index) > get_previous_leg(next_index);
                self.check_missing_frames(next_frame..next_frame + skipped_count, has_logged_gap);
            }
            log_indexes[next_frame + skipped_count] = Some(index);
            (next_frame, next_index) = (next_frame + skipped_count + 1, index + 1);
        }
        let log_indexes = LogIndexes(log_indexes);
        let end_frame = self
            .find_first_frame_after_close(&log_indexes)
            .map_or(sent.len(), |frame| next_frame.max(frame as usize));
        self.findings
            .excused
            .add(Exemption::FramesAfterClose, (sent.len() - end_frame) as u64);
        // A call that its gateway's failure ended has no next leg, or one without audio.
        let has_logged_gap =
            self.has_lost_last_leg() || logged.get_leg(u32::MAX) > get_previous_leg(next_index);
        self.check_missing_frames(next_frame..end_frame, has_logged_gap);
        log_indexes
    }

    /// If the agent ended the call, returns the first frame that can have reached the gateway after
    /// that, had it taken one frame period longer than the slowest logged frame of its leg.
    fn find_first_frame_after_close(&self, log_indexes: &LogIndexes) -> Option<u32> {
        let close = self.log.records.iter().find(|record| {
            matches!(&record.kind, Some(Kind::LineClosed(closed))
                if !matches!(closed.reason(), CloseReason::CallerHungUp | CloseReason::Lost))
        })?;
        let last_leg = self.log.frames.get_leg(u32::MAX);
        let offset = self
            .iter_clock_differences(log_indexes)
            .filter_map(|(leg, offset)| (leg == last_leg).then_some(offset))
            .min()?;
        let sent_at = Timestamp::from_micros(close.client_clock_us.saturating_add_signed(offset));
        Some(self.observation.count_frames_by(sent_at - FRAME_DURATION))
    }

    fn check_missing_frames(&mut self, frames: Range<usize>, has_logged_gap: bool) {
        let observation = self.observation;
        let (unconfirmed, delivered): (Vec<_>, Vec<_>) = observation
            .iter_delivered(frames.start as u32..frames.end as u32)
            .partition(|frame| {
                observation
                    .unconfirmed_frames
                    .iter()
                    .any(|range| range.contains(frame))
            });
        self.findings
            .excused
            .add(Exemption::FramesUnconfirmed, unconfirmed.len() as u64);
        for frames in delivered.chunk_by(|left, right| {
            observation.find_gateway(*left) == observation.find_gateway(*right)
        }) {
            self.check_gateway_gap(frames[0], frames.len(), has_logged_gap);
        }
    }

    /// Judges `count` missing frames, from `first` on, that were all delivered to one gateway.
    fn check_gateway_gap(&mut self, first: u32, count: usize, has_logged_gap: bool) {
        let delivered_at = self.observation.get_delivery_time(first);
        let starts_in_gateway_fault =
            self.is_gateway_faulty(first, delivered_at, MAX_IN_FLIGHT_TIME);
        if starts_in_gateway_fault && has_logged_gap {
            self.findings
                .excused
                .add(Exemption::FramesInGatewayGaps, count as u64);
            return;
        }
        let explanation = format!(
            "{count} frames delivered to the gateway are not in the log, starting with frame {first} of {} at {}; {}",
            self.observation.digests.len(),
            self.observation.format_time(delivered_at),
            if starts_in_gateway_fault {
                "the call kept its gateway"
            } else {
                "that gateway had not failed"
            }
        );
        self.report_violations(FramesLost, count, explanation);
    }
}
