//! Reads the archived frames of open turns back after a restart or a recovery, so that a later
//! takeover does not depend on the archive.

use std::ops::Range;

use kiln_archive::{Recording, Request, Response};
use kiln_protocol::CallId;
use kiln_protocol::frame::CallerFrame;
use zerocopy::IntoBytes;

use super::Replica;
use super::archiver::ArchiveJob;
use super::calls::Call;

/// Leaves most of the archive's threads to the requests that callers wait for.
const MAX_RELOADS_IN_FLIGHT: usize = 4;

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
        if let Some(call) = self.calls.get_mut(&call_id) {
            call.reloaded_frames = reloaded;
        }
        if !has_failed {
            self.submit_reloads();
        }
    }
}
