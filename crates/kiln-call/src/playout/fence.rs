//! What the controller knows of its client's fence, and so when it may cancel audio.
//!
//! Under the short fence a frame stops within 80 ms of the last stamp, so a cancellation needs no
//! answer. Under the long one it may play for 500 ms, so that fence is revoked first.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::frame::{LONG_FENCE_AGE, SHORT_FENCE_AGE};
use kiln_protocol::ingest::{SetFence, SoundThresholds};

/// The fence ages on the controller's clock, with a margin for the rates of the two clocks.
const SHORT_FENCE_WAIT: Duration = SHORT_FENCE_AGE.saturating_add(Duration::from_millis(20));
const LONG_FENCE_WAIT: Duration = LONG_FENCE_AGE.saturating_add(Duration::from_millis(50));
/// A threshold that has changed by at most 1 dB is not sent again.
const THRESHOLD_TOLERANCE: u32 = 2;

/// The newest client clock that the controller has handled, which is its newest stamp.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
pub struct Stamp {
    /// The value on the client's clock.
    pub clock: Timestamp,
    /// When the value arrived, on the controller's clock.
    pub received_at: Timestamp,
}

/// A revocation that the client has not confirmed.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Revocation {
    serial: u32,
    /// No later stamp precedes the revocation on the connection.
    last_stamp: Stamp,
}

/// The grants and revocations of the long fence in one call.
#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct FenceTracker {
    serial: u32,
    /// Present while the long fence is granted.
    thresholds: Option<SoundThresholds>,
    revocation: Option<Revocation>,
    /// When the recalled audio expires under the short fence.
    recall_expires_at: Timestamp,
}

impl FenceTracker {
    /// Returns the message that grants the long fence, unless the client has similar `thresholds`.
    pub fn grant(&mut self, thresholds: SoundThresholds) -> Option<SetFence> {
        let is_similar = |granted: SoundThresholds| {
            let start_change = granted.start_level.abs_diff(thresholds.start_level);
            let change = (granted.continuation_level).abs_diff(thresholds.continuation_level);
            start_change.max(change) <= THRESHOLD_TOLERANCE
        };
        (!self.thresholds.is_some_and(is_similar)).then(|| self.build_message(Some(thresholds)))
    }

    /// Returns the message that revokes the long fence, if it is granted. `has_audio` is whether
    /// the client may have frames queued.
    pub fn revoke(&mut self, last_stamp: Stamp, has_audio: bool) -> Option<SetFence> {
        self.thresholds?;
        let message = self.build_message(None);
        if has_audio {
            let serial = message.serial;
            self.revocation = Some(Revocation { serial, last_stamp });
        }
        Some(message)
    }

    fn build_message(&mut self, thresholds: Option<SoundThresholds>) -> SetFence {
        (self.serial, self.thresholds) = (self.serial + 1, thresholds);
        SetFence {
            serial: self.serial,
            thresholds,
        }
    }

    /// Records that a `Pause` or a `Fence` follows `last_stamp`.
    pub fn record_recall(&mut self, last_stamp: Stamp) {
        self.recall_expires_at = last_stamp.received_at + SHORT_FENCE_WAIT;
    }

    /// Handles the client's confirmation of the revocation `serial`.
    pub fn confirm_revocation(&mut self, serial: u32) {
        self.revocation.take_if(|pending| pending.serial == serial);
    }

    /// Forgets the revocation of a client that can no longer play.
    pub fn forget_client(&mut self) {
        self.revocation = None;
    }

    /// Returns the least client clock at which the audio may be cancelled.
    pub fn find_cancellation_clock(&self, has_audio: bool) -> Timestamp {
        match self.revocation {
            _ if has_audio && self.thresholds.is_some() => Timestamp::MAX,
            Some(pending) => pending.last_stamp.clock + LONG_FENCE_AGE,
            None => Timestamp::ZERO,
        }
    }

    /// Returns when the recalled audio can no longer play, on the controller's clock.
    pub fn find_silence_time(&self) -> Timestamp {
        let expires_at =
            (self.revocation).map(|pending| pending.last_stamp.received_at + LONG_FENCE_WAIT);
        expires_at.unwrap_or_default().max(self.recall_expires_at)
    }
}
