//! Tells hold music from a caller whose speech precedes the signalling that ends the hold.

use std::time::Duration;

use kiln_protocol::Timestamp;

/// A sound after a pause of this length is a new one.
const MIN_PAUSE: Duration = Duration::from_millis(100);
/// How much later than its media a re-INVITE may arrive. This covers two retransmissions.
const MAX_SIGNALLING_DELAY: Duration = Duration::from_millis(1600);
/// T1 of RFC 3261, less an allowance for jitter.
const MIN_RETRANSMISSION_DELAY: Duration = Duration::from_millis(400);

/// The sound in one hold's discarded audio.
pub(super) struct HoldSound {
    /// The current source has sent a sound in this hold.
    pub has_sound: bool,
    last_sound_at: Timestamp,
    last_onset_at: Option<Timestamp>,
}

impl HoldSound {
    pub fn new(started_at: Timestamp) -> Self {
        Self {
            has_sound: false,
            last_sound_at: started_at,
            last_onset_at: None,
        }
    }

    pub fn record_sound(&mut self, now: Timestamp) {
        self.has_sound = true;
        if now - std::mem::replace(&mut self.last_sound_at, now) >= MIN_PAUSE {
            self.last_onset_at = Some(now);
        }
    }

    /// Returns whether the caller may have spoken in the `duration` before the answer that ends the
    /// hold. If that allows for a lost ACK, the caller may have followed the music without a pause.
    pub fn may_caller_precede_answer(&self, duration: Duration) -> bool {
        !self.has_sound || duration >= MIN_RETRANSMISSION_DELAY
    }

    /// Returns whether the last sound may be the caller's, if the hold ends at `now`.
    pub fn may_be_caller(&self, now: Timestamp) -> bool {
        self.last_onset_at
            .is_some_and(|onset_at| now - onset_at <= MAX_SIGNALLING_DELAY)
    }
}
