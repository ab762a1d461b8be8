//! `frames_lost`: compares the acknowledged frames with the log.

use std::collections::BTreeMap;
use std::ops::Range;

use kiln_protocol::frame::list_late_frames;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{CloseReason, LegStarted};
use kiln_protocol::{Audio, FRAME_DURATION, Timestamp};

use super::CallCheck;
use crate::findings::ViolationKey::FramesLost;
use crate::findings::{Exemption, LossSite};
use crate::logged::compute_frame_digest;
use crate::observation::{NO_AUDIO, Transport, compute_digest};

/// A loss of 60 ms must not be logged as silence.
const MIN_GAP_FRAMES: usize = 3;
/// The caller's line must close within 2 s of the agent's hang-up or transfer.
const MAX_FRAMES_AFTER_CLOSE: usize = 100;
/// TCP delays an acknowledgement by at most 200 ms.
const MAX_UNCONFIRMED_FRAMES: u32 = 10;

/// A gateway cannot detect a loss of up to 500 ms at the start of a call or before a hang-up.
const MAX_UNDETECTABLE_FRAMES: usize = 25;

/// Of the packets that cross a hang-up, one may be overtaken by up to 500 ms of newer ones.
const MAX_OVERTAKEN_FRAMES: usize = 25;

/// What the log says about frames that it lacks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum GapKind {
    /// It shows no gap.
    Unlogged,
    /// A gateway failed or changed.
    Gateway,
    /// The gateway flagged them as lost, and may have dropped them itself.
    LostAtGateway,
    /// The gateway flagged them as lost before they reached it.
    LostInNetwork,
    /// They precede the call's first packet or follow its last, so no sequence number reveals them.
    Undetectable,
}

/// Where the log has each frame that the caller sent.
pub(super) struct LogIndexes {
    indexes: Vec<Option<u32>>,
    /// The frames that are only in `LateFrames` records, with their source and sequence number.
    pub(super) late_frames: BTreeMap<u32, (u16, u32)>,
}

impl LogIndexes {
    /// Returns `None` if the frame's audio is not in the log.
    pub(super) fn get(&self, frame: u32) -> Option<u32> {
        *self.indexes.get(frame as usize)?
    }

    /// Counts the frames that the caller had sent when the log had `log_frame_count` frames.
    pub(super) fn count_sent_frames(&self, log_frame_count: u32) -> u32 {
        let is_later = |index: &Option<u32>| index.is_some_and(|index| index >= log_frame_count);
        self.indexes
            .iter()
            .position(is_later)
            .unwrap_or(self.indexes.len()) as u32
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
            Transport::Ingest => LogIndexes {
                indexes: self.match_by_index(),
                late_frames: BTreeMap::new(),
            },
            Transport::Carrier => self.match_by_digest(),
        }
    }

    fn find_leg_start(&self, log_index: u32) -> Option<&LegStarted> {
        self.log
            .records
            .iter()
            .rev()
            .find_map(|record| match &record.kind {
                Some(Kind::LegStarted(started)) if record.frame_count == log_index => Some(started),
                _ => None,
            })
    }

    /// Returns whether the log says that audio is missing before one of the frames at `log_indexes`.
    fn has_leg_gap(&self, log_indexes: Range<u32>) -> bool {
        let frames = &self.log.frames;
        log_indexes
            .into_iter()
            .any(|index| match self.find_leg_start(index) {
                Some(started) => !started.is_continuous(),
                None => {
                    frames.get_leg(index)
                        != index
                            .checked_sub(1)
                            .map_or(0, |index| frames.get_leg(index))
                }
            })
    }

    /// A leg's sequence numbers are consecutive, from the one in its record or else from 0.
    fn check_numbering(&mut self) {
        let samples = &self.log.frames.samples;
        for (position, sample) in samples.iter().enumerate() {
            let previous = samples[..position].last();
            let starts_leg = match self.find_leg_start(sample.index) {
                Some(started) => {
                    (started.leg, started.first_sequence()) == (sample.leg.into(), sample.sequence)
                }
                None => {
                    sample.sequence == 0
                        && previous.is_none_or(|previous| previous.leg < sample.leg)
                }
            };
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
        // The frames between two logged ones, and the log positions between them.
        let mut holes = Vec::new();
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
                holes.push((
                    next_frame..next_frame + skipped_count,
                    next_index..index + 1,
                ));
            }
            log_indexes[next_frame + skipped_count] = Some(index);
            (next_frame, next_index) = (next_frame + skipped_count + 1, index + 1);
        }
        let mut log_indexes = LogIndexes {
            indexes: log_indexes,
            late_frames: BTreeMap::new(),
        };
        let last_hole = (next_frame..sent.len(), next_index..logged.len() + 1);
        holes.push(last_hole.clone());
        self.match_late_frames(&holes, &mut log_indexes);
        holes.pop();
        let close_frame = self.find_first_frame_after_close(&log_indexes);
        for (frames, positions) in holes {
            let has_leg_gap = self.has_leg_gap(positions.clone());
            let undelivered_count = (frames.start as u32..frames.end as u32)
                .filter(|frame| !log_indexes.late_frames.contains_key(frame))
                .filter(|&frame| {
                    sent[frame as usize] == NO_AUDIO || self.observation.is_unconfirmed(frame)
                })
                .count();
            if undelivered_count >= MIN_GAP_FRAMES
                && frames.start > 0
                && !has_leg_gap
                && !logged.has_loss(&positions)
            {
                let explanation = format!(
                    "{undelivered_count} of the frames {frames:?} were not delivered, but the log has no gap"
                );
                self.report_violation(FramesLost, explanation);
            }
            let is_flagged = {
                let witness = (frames.end as u32, positions.end - 1);
                self.is_flagged_by_other_gateway(witness, &frames, &positions, &log_indexes)
            };
            let gap_kind = if has_leg_gap || is_flagged {
                GapKind::Gateway
            } else if !logged.flags_as_lost(&positions, frames.len()) {
                self.classify_unlogged_gap(&frames)
            } else if logged.has_client_loss(&positions) {
                GapKind::LostAtGateway
            } else {
                GapKind::LostInNetwork
            };
            // Newer packets can overtake those that cross the hang-up.
            let is_crossing = close_frame.is_some_and(|frame| frames.start >= frame as usize)
                && next_frame - frames.start <= MAX_OVERTAKEN_FRAMES;
            if is_crossing && gap_kind == GapKind::LostInNetwork && self.faults.has_carrier_network
            {
                (self.findings.excused).add(Exemption::FramesAfterClose, frames.len() as u64);
                continue;
            }
            self.check_missing_frames(frames, gap_kind, &log_indexes);
        }
        let end_frame = close_frame.map_or(sent.len(), |frame| next_frame.max(frame as usize));
        let close_end_frame = sent.len().min(end_frame + MAX_FRAMES_AFTER_CLOSE);
        (self.findings.excused).add(
            Exemption::FramesAfterClose,
            (close_end_frame - end_frame) as u64,
        );
        self.check_missing_frames(close_end_frame..sent.len(), GapKind::Gateway, &log_indexes);
        // A call that its gateway's failure ended has no next leg, or one without audio.
        let has_leg_gap = self.has_lost_last_leg() || self.has_leg_gap(last_hole.1.clone());
        // No frame ends the last hole, so the gateway of the last logged frame flags it at the hang-up.
        let is_flagged = next_index > 0 && {
            let witness = (next_frame as u32 - 1, next_index - 1);
            let frames = next_frame..end_frame;
            self.is_flagged_by_other_gateway(witness, &frames, &last_hole.1, &log_indexes)
        };
        let gap_kind = if has_leg_gap || is_flagged {
            GapKind::Gateway
        } else if logged.has_loss(&last_hole.1) && !logged.has_client_loss(&last_hole.1) {
            GapKind::LostInNetwork
        } else {
            self.classify_unlogged_gap(&(next_frame..end_frame))
        };
        self.check_missing_frames(next_frame..end_frame, gap_kind, &log_indexes);
        log_indexes
    }

    fn classify_unlogged_gap(&self, frames: &Range<usize>) -> GapKind {
        let is_at_edge = frames.start == 0 || frames.end == self.observation.digests.len();
        match is_at_edge && frames.len() <= MAX_UNDETECTABLE_FRAMES {
            true => GapKind::Undetectable,
            false => GapKind::Unlogged,
        }
    }

    /// Returns whether the gateway that logged the witness got none of the missing `frames` of the hole
    /// at `positions`, and flagged them all as lost. Its leg continues, so no new leg can mark the gap.
    fn is_flagged_by_other_gateway(
        &self,
        (witness_frame, witness_index): (u32, u32),
        frames: &Range<usize>,
        positions: &Range<u32>,
        log_indexes: &LogIndexes,
    ) -> bool {
        let observation = self.observation;
        let [main_gateway, copy_gateway] = observation.find_gateways(witness_frame);
        let gateway = (copy_gateway.filter(|_| self.is_from_copy(witness_index))).or(main_gateway);
        let missing_frames: Vec<_> = observation
            .iter_delivered(frames.start as u32..frames.end as u32)
            .filter(|frame| !log_indexes.late_frames.contains_key(frame))
            .collect();
        (missing_frames.iter()).all(|frame| !observation.find_gateways(*frame).contains(&gateway))
            && self
                .log
                .frames
                .flags_as_lost(positions, missing_frames.len())
    }

    /// Each late frame must belong to the hole at its position, or repeat a logged frame.
    fn match_late_frames(
        &mut self,
        holes: &[(Range<usize>, Range<u32>)],
        log_indexes: &mut LogIndexes,
    ) {
        for (position, late_frame) in list_late_frames(&self.log.records) {
            let digest = compute_frame_digest(&late_frame);
            if digest == NO_AUDIO {
                continue;
            }
            // The holes come first, because a logged frame can have the same digest by chance.
            let sent = &self.observation.digests;
            let candidates = holes.iter().flat_map(|(frames, positions)| {
                let frames = frames.clone().filter(|frame| sent[*frame] == digest);
                frames.map(move |frame| (frame, positions))
            });
            // So can two missing frames, and then each needs a late frame of its own.
            let Some((frame, positions)) = candidates.min_by_key(|(frame, _)| {
                match log_indexes.late_frames.get(&(*frame as u32)) {
                    Some(id) if *id == (late_frame.leg, late_frame.sequence) => 0,
                    None => 1,
                    Some(_) => 2,
                }
            }) else {
                if !sent.contains(&digest) {
                    let explanation = format!(
                        "a late frame at log index {position} has audio that the caller never sent"
                    );
                    self.report_violation(FramesLost, explanation);
                }
                continue;
            };
            if !positions.contains(&position) {
                let explanation = format!(
                    "the late frame {frame} is at log index {position}, outside {positions:?}"
                );
                self.report_violation(FramesLost, explanation);
            }
            log_indexes
                .late_frames
                .insert(frame as u32, (late_frame.leg, late_frame.sequence));
        }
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

    fn check_missing_frames(
        &mut self,
        frames: Range<usize>,
        gap_kind: GapKind,
        log_indexes: &LogIndexes,
    ) {
        let observation = self.observation;
        let (unconfirmed, delivered): (Vec<_>, Vec<_>) = observation
            .iter_delivered(frames.start as u32..frames.end as u32)
            .filter(|frame| !log_indexes.late_frames.contains_key(frame))
            .partition(|frame| self.is_unconfirmed_frame_exempt(*frame));
        self.findings
            .excused
            .add(Exemption::FramesUnconfirmed, unconfirmed.len() as u64);
        let may_be_late = self.faults.has_carrier_network && gap_kind != GapKind::Unlogged;
        let (stored, delivered): (Vec<_>, Vec<_>) = (delivered.into_iter())
            .partition(|frame| may_be_late && self.find_late_packet(*frame).is_some());
        (self.findings.excused).add(Exemption::FramesInLatePackets, stored.len() as u64);
        let find_gateways = |frame: &u32| observation.find_gateways(*frame);
        for frames in delivered.chunk_by(|left, right| find_gateways(left) == find_gateways(right))
        {
            self.check_gateway_gap(frames, gap_kind);
        }
    }

    /// Returns the index of the `LatePacket` record that has the audio of `frame`.
    pub(super) fn find_late_packet(&self, frame: u32) -> Option<usize> {
        let digest = self.observation.digests[frame as usize];
        self.iter_record_kinds().position(|kind| {
            matches!(kind, Kind::LatePacket(packet)
                if <&Audio>::try_from(&packet.audio[..]).is_ok_and(|audio| compute_digest(audio) == digest))
        })
    }

    /// A healthy gateway must read its socket, so only the frames in flight may be unconfirmed.
    fn is_unconfirmed_frame_exempt(&self, frame: u32) -> bool {
        let observation = self.observation;
        let has_fault = || {
            (observation.find_gateway(frame)).is_some_and(|gateway| {
                (self.faults).has_gateway_fault(gateway, observation.get_delivery_time(frame))
            })
        };
        observation.unconfirmed_frames.iter().any(|frames| {
            frames.contains(&frame) && (frames.end - frame <= MAX_UNCONFIRMED_FRAMES || has_fault())
        })
    }

    /// Judges missing `frames` that were all delivered to the same gateways.
    fn check_gateway_gap(&mut self, frames: &[u32], gap_kind: GapKind) {
        let (first, count) = (frames[0], frames.len());
        let delivered_at = self.observation.get_delivery_time(first);
        let has_failed = |gateway| self.faults.excuses_lost_frame(gateway, delivered_at);
        let starts_in_gateway_fault = self.observation.find_gateway(first).is_some_and(has_failed)
            && self
                .observation
                .find_redundant_gateway(first)
                .is_none_or(has_failed);
        if starts_in_gateway_fault && gap_kind == GapKind::Gateway {
            self.findings
                .excused
                .add(Exemption::FramesInGatewayGaps, count as u64);
            return;
        }
        let may_be_unreceived = match gap_kind {
            GapKind::LostInNetwork => true,
            GapKind::Gateway | GapKind::Undetectable => self.faults.has_carrier_network,
            GapKind::Unlogged | GapKind::LostAtGateway => false,
        } && (frames.iter()).all(|frame| {
            (self.faults).can_be_lost_in_network(self.observation.digests[*frame as usize])
        });
        let unreceived_at = match self.observation.find_gateways(first) {
            [Some(gateway), None] if may_be_unreceived => Some(gateway.ip()),
            _ => None,
        };
        if let Some(host) = unreceived_at {
            let unreceived = self.findings.unreceived_frames.entry(host).or_default();
            match gap_kind {
                GapKind::LostInNetwork => unreceived.within_legs += count as u64,
                _ => unreceived.at_leg_ends += count as u64,
            }
        }
        let explanation = format!(
            "{count} frames delivered to the gateway are not in the log, starting with frame {first} of {} at {}; {}",
            self.observation.digests.len(),
            self.observation.format_time(delivered_at),
            match gap_kind {
                GapKind::Unlogged | GapKind::Undetectable => "the log has no gap there",
                GapKind::Gateway => "a gateway that got them had no fault that excuses this",
                GapKind::LostAtGateway => "the gateway flagged them as its own loss",
                GapKind::LostInNetwork => "the gateway flagged them as the network's loss",
            }
        );
        self.report_violations_at(
            delivered_at,
            (FramesLost, count),
            explanation,
            unreceived_at.map(|host| LossSite {
                host,
                is_at_leg_end: gap_kind != GapKind::LostInNetwork,
            }),
        );
    }
}
