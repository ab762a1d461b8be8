//! Paces the audio that gateways deliver after their calls have moved away.
//!
//! A returning zone delivers about a second of audio for most calls at once. No caller waits for it,
//! and handling it on arrival would delay the live audio of all calls.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_media::Route;
use kiln_protocol::Timestamp;
use kiln_protocol::frame::CallerFrame;

use super::Controller;
use super::host::Removed;

/// Fewer frames are no backlog, but the last ones of a planned move.
const MIN_BACKLOG_FRAME_COUNT: usize = 10;
/// A scan handles a frame for every two calls, which is a tenth of the live audio, and at least this many.
const MIN_FRAMES_PER_SCAN: usize = 200;
/// A client takes a longer wait for a stall.
const MAX_DELAY: Duration = Duration::from_secs(6);

/// The unhandled frames of a source that the carrier has left.
pub(super) struct LateBacklog {
    route: Route,
    frames: Vec<CallerFrame>,
}

#[derive(Default)]
pub(super) struct LateBacklogs {
    by_call: rustc_hash::FxHashMap<usize, LateBacklog>,
    /// Call indexes with their deadlines, oldest first. An entry may outlive its backlog.
    queue: VecDeque<(usize, Timestamp)>,
}

impl LateBacklogs {
    /// Discards the backlog of a call that is no longer hosted. Its client sends the frames again.
    pub fn remove_call(&mut self, index: usize) {
        self.by_call.remove(&index);
    }
}

impl Controller {
    /// Keeps `frames` for a later scan and returns true, if they are a late backlog or follow one.
    #[inline]
    pub(super) fn defer_late_frames(
        &mut self,
        index: usize,
        client_index: usize,
        frames: &[CallerFrame],
    ) -> bool {
        let (backlogs, now) = (&mut self.late_backlogs, self.context.now);
        if let Some(backlog) = backlogs.by_call.get_mut(&index) {
            let is_same_source = backlog.route.client_index as usize == client_index
                && backlog.frames[0].leg == frames[0].leg;
            if is_same_source {
                backlog.frames.extend_from_slice(frames);
            }
            return is_same_source;
        }
        if frames.len() >= MIN_BACKLOG_FRAME_COUNT
            && let Some(hosted) = self.calls.get_mut(index)
            && let Some(route) = hosted.paths.find_retired_route(now, frames[0].leg.into())
            && route.client_index as usize == client_index
        {
            let frames = frames.to_vec();
            backlogs
                .by_call
                .insert(index, LateBacklog { route, frames });
            backlogs.queue.push_back((index, now + MAX_DELAY));
            return true;
        }
        false
    }

    /// Handles a scan's share of the backlogs, and those that are due.
    pub(super) fn advance_late_backlogs(&mut self) {
        let mut allowance = MIN_FRAMES_PER_SCAN.max(self.calls.len() / 2);
        while let Some((index, _)) = (self.late_backlogs.queue)
            .pop_front_if(|(_, deadline)| allowance > 0 || *deadline <= self.context.now)
        {
            let backlog = self.late_backlogs.by_call.get(&index);
            allowance = allowance.saturating_sub(backlog.map_or(0, |backlog| backlog.frames.len()));
            _ = self.handle_late_backlog(index);
        }
    }

    /// Handles the backlog of a call now, if it has one. A client that has left sends the frames again.
    pub(super) fn handle_late_backlog(&mut self, index: usize) -> Result<(), Removed> {
        let Some(LateBacklog { route, frames }) = self.late_backlogs.by_call.remove(&index) else {
            return Ok(());
        };
        if self.calls[index]
            .paths
            .iter_routes()
            .any(|other| other == route)
            && let Err(error) = self.handle_frames(index, route.client_index as usize, &frames)
        {
            tracing::warn!(%error, "releasing a call whose late frames are out of sequence");
            return Err(self.remove_call(index));
        }
        // The source's end may have waited for these frames.
        self.advance_paths(index)
    }
}
