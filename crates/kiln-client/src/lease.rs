//! The lease within which a gateway may play.
//!
//! A controller that is cut off together with this gateway cannot know that the call has another
//! owner. But it completes no round of the log's quorum either, and its successor waits for the lease.

use kiln_protocol::Timestamp;
use kiln_protocol::frame::PLAYOUT_LEASE;

#[derive(Default)]
pub(crate) struct Lease {
    expires_at: Timestamp,
    /// When the last open, takeover or renewal was requested. Unlike timeouts, this includes pauses.
    pub requested_at: Timestamp,
}

impl Lease {
    /// Records that a quorum round of the call's controller followed the clock value `start`.
    #[inline]
    pub fn extend_from(&mut self, start: Timestamp) {
        self.expires_at = self.expires_at.max(start + PLAYOUT_LEASE);
    }

    #[inline]
    pub fn is_valid(&self, now: Timestamp) -> bool {
        now < self.expires_at
    }

    /// Returns whether a renewal must be requested now, in a call that has no frame to be acknowledged.
    #[inline]
    pub fn start_renewal(&mut self, now: Timestamp) -> bool {
        let is_due =
            !self.is_valid(now + PLAYOUT_LEASE / 2) && now - self.requested_at >= PLAYOUT_LEASE / 4;
        if is_due {
            self.requested_at = now;
        }
        is_due
    }
}
