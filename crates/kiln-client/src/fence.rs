//! The last fence: only the next frame of the live epoch plays, and only with a recent stamp.

use kiln_protocol::Epoch;
use kiln_protocol::ingest::Rewind;

/// The fence's decision on one agent frame.
#[derive(Debug, PartialEq)]
pub(crate) enum Verdict {
    Play,
    Drop,
    /// Drop the frame and ask the controller to continue from the playout position.
    Rewind(Rewind),
}

/// One call's playout position and lowest live epoch.
#[derive(Debug, Default)]
pub(crate) struct PlayoutFence {
    pub played_epoch: Epoch,
    pub played_frame_count: u32,
    live_epoch: Epoch,
    /// The last rewind sent. Frames that were in flight behind a dropped one do not repeat it.
    requested_rewind: Option<Rewind>,
}

impl PlayoutFence {
    /// Raises the lowest live epoch. Returns whether that cancelled the epoch that played last.
    pub fn raise_epoch(&mut self, epoch: Epoch) -> bool {
        let was_playing = self.played_frame_count > 0 && self.played_epoch == self.live_epoch;
        self.live_epoch = self.live_epoch.max(epoch);
        was_playing && self.played_epoch < self.live_epoch
    }

    /// Returns whether the live epoch waits for a frame that was dropped.
    pub fn is_rewinding(&self) -> bool {
        self.requested_rewind == Some(self.find_next_frame())
    }

    fn find_next_frame(&self) -> Rewind {
        let is_playing = self.live_epoch == self.played_epoch;
        Rewind {
            epoch: self.live_epoch,
            next_index: if is_playing {
                self.played_frame_count
            } else {
                0
            },
        }
    }

    /// Forgets a rewind that was sent to a previous controller.
    pub fn clear_rewind(&mut self) {
        self.requested_rewind = None;
    }

    /// Decides on frame `index` of `epoch`, and advances the position if it plays.
    pub fn check_frame(&mut self, epoch: Epoch, index: u32, is_on_time: bool) -> Verdict {
        if epoch < self.live_epoch {
            return Verdict::Drop;
        }
        self.live_epoch = epoch;
        let rewind @ Rewind { next_index, .. } = self.find_next_frame();
        if index == next_index && is_on_time {
            self.played_epoch = epoch;
            self.played_frame_count = index + 1;
            return Verdict::Play;
        }
        if index < next_index || (index > next_index && self.requested_rewind == Some(rewind)) {
            return Verdict::Drop;
        }
        self.requested_rewind = Some(rewind);
        Verdict::Rewind(rewind)
    }
}
