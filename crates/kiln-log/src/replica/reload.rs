//! Restores the archived frames of open turns after a restart or a recovery, so that a later
//! takeover does not depend on the archive. They come from the journal, a peer or the archive.

use std::ops::Range;
use std::time::Duration;

use kiln_archive::{Recording, Request, Response};
use kiln_protocol::frame::{CallerFrame, parse_packed};
use kiln_protocol::{CallId, Timestamp};
use zerocopy::IntoBytes;

use super::Replica;
use super::archiver::ArchiveJob;
use super::calls::Call;
use crate::wire::{Body, OpenTurn};

/// Leaves most of the archive's threads to the requests that callers wait for.
const MAX_RELOADS_IN_FLIGHT: usize = 4;
/// An archive that stores no part of a call for this many part intervals may be hanging.
const MAX_PART_INTERVALS: u64 = 3;

/// Frames that precede those of a call's log.
pub(super) struct ReloadedFrames {
    range: Range<u32>,
    /// Empty until they are read, and if their pack is damaged.
    frames: Vec<CallerFrame>,
}

impl Call {
    /// Returns the frames that a new owner needs and the log does not hold.
    fn find_missing_frames(&self) -> Range<u32> {
        self.log.find_resident_replay_start()..self.log.frames.start()
    }

    pub fn lacks_open_turn(&self) -> bool {
        let missing = self.find_missing_frames();
        !missing.is_empty()
            && (self.reloaded_frames.as_ref()).is_none_or(|reloaded| {
                reloaded.frames.is_empty() || reloaded.range.end < missing.end
            })
    }

    /// Returns the open turn's committed frames that are archived or precede `min_end`.
    fn find_open_turn(&self, min_end: u32) -> Range<u32> {
        // A log always holds its last committed frame.
        let last_frame = self.log.committed_length().frame_count.saturating_sub(1);
        let end = (self.log.archived_frame_count().max(min_end)).min(last_frame);
        self.log.find_resident_replay_start()..end.max(self.log.frames.start())
    }

    /// Copies the frames of [`Self::find_open_turn`], if there are any and all are in memory.
    pub fn copy_open_turn(&self, call_id: CallId, min_end: u32) -> Option<OpenTurn> {
        let range = Some(self.find_open_turn(min_end)).filter(|range| !range.is_empty())?;
        let held = range.start.max(self.log.frames.start())..range.end;
        let mut recording = match range.start < held.start {
            true => self.copy_reloaded_frames(&(range.start..held.start))?,
            false => Recording::default(),
        };
        if self.log.frames.find_resident_prefix(held.clone()) != held {
            return None;
        }
        if !held.is_empty() {
            recording.push_frames(&self.log.frames.copy_range(held));
        }
        Some(OpenTurn {
            call_id,
            first_frame: range.start,
            frames: recording.frames.as_bytes().to_vec().into(),
        })
    }

    pub fn restore_open_turn(&mut self, turn: &OpenTurn) {
        if let Ok(frames) = parse_packed::<CallerFrame>(&turn.frames)
            && self.lacks_open_turn()
        {
            let end = turn.first_frame.saturating_add(frames.len() as u32);
            self.reloaded_frames = Some(Box::new(ReloadedFrames {
                range: turn.first_frame..end,
                frames: frames.to_vec(),
            }));
        }
    }

    pub fn copy_reloaded_frames(&self, range: &Range<u32>) -> Option<Recording> {
        let reloaded = self.reloaded_frames.as_ref()?;
        let offset = range.start.checked_sub(reloaded.range.start)? as usize;
        let mut recording = Recording::default();
        recording.push_frames(
            reloaded
                .frames
                .get(offset..offset + range.len())?
                .as_bytes(),
        );
        Some(recording)
    }
}

impl Replica {
    /// Writes the archived frames of open turns to the journal while the archive could not return them.
    pub(super) fn save_open_turns(&mut self, now: Timestamp) {
        if !self.has_disk_capacity() || self.disk.is_overloaded(now) {
            return;
        }
        let timeout = Duration::from_millis(self.settings.part_interval_ms * MAX_PART_INTERVALS);
        let oldest_segment = self.disk.journals.entries.oldest_segment();
        for (&call_id, call) in &mut self.calls.awake {
            if !self.archiver.is_failing() && now < call.archived_at + timeout {
                continue;
            }
            let end = call.find_open_turn(0).end;
            let is_saved = (call.saved_turn)
                .is_some_and(|(saved_end, segment)| saved_end >= end && segment >= oldest_segment);
            if !is_saved
                && self.disk.has_spare_capacity()
                && let Some(turn) = call.copy_open_turn(call_id, 0)
            {
                self.disk.append_entry(Body::OpenTurn(turn));
                call.saved_turn = Some((end, self.disk.journals.entries.active_segment()));
            }
        }
    }

    pub(super) fn queue_reloads(&mut self) {
        self.reload_queue.clear();
        for (&call_id, call) in &mut self.calls.awake {
            let missing = call.find_missing_frames();
            (call.reloaded_frames)
                .take_if(|reloaded| missing.is_empty() || reloaded.range.end < missing.end);
            if !missing.is_empty() && call.is_trusted && call.reloaded_frames.is_none() {
                self.reload_queue.push(call_id);
            }
        }
        self.submit_reloads();
    }

    fn submit_reloads(&mut self) {
        while !self.archiver.is_failing()
            && self
                .archiver
                .count_jobs(|job| matches!(job, ArchiveJob::Reload(..)))
                < MAX_RELOADS_IN_FLIGHT
            && let Some(call_id) = self.reload_queue.pop()
        {
            let Some(call) = self.calls.get_mut(&call_id) else {
                continue;
            };
            let range = call.find_missing_frames();
            let request = Request::ReadFrames {
                parts: call.log.parts.clone(),
                frames: range.clone(),
            };
            let job = ArchiveJob::Reload(call_id, range.start);
            if !range.is_empty() && self.archiver.try_submit_lookup(request, job).is_some() {
                call.reloaded_frames = Some(Box::new(ReloadedFrames {
                    range,
                    frames: Vec::new(),
                }));
            }
        }
    }

    pub(super) fn finish_reload(
        &mut self,
        call_id: CallId,
        first_frame: u32,
        response: Option<Response>,
    ) {
        let reloaded = match response {
            Some(Response::Frames(recording)) => Some(Box::new(ReloadedFrames {
                range: first_frame..first_frame + recording.frames.len() as u32,
                frames: if recording.gaps.is_empty() {
                    recording.frames
                } else {
                    Vec::new()
                },
            })),
            _ => None,
        };
        let has_failed = reloaded.is_none();
        // A peer's copy may have arrived meanwhile.
        if let Some(call) = (self.calls.get_mut(&call_id)).filter(|call| call.lacks_open_turn()) {
            call.reloaded_frames = reloaded;
        }
        if !has_failed {
            self.submit_reloads();
        }
    }
}
