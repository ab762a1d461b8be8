//! Plays a local filler in dead air that an outage of the log or of the controller has caused.
//!
//! The controller's own fillers need the lease, and a caller may hang up long before the apology is due.

use std::time::Duration;

use kiln_protocol::Timestamp;

use super::apology::{MIN_SILENCE, is_packet_overdue};
use super::{Call, Context, Phase};
use crate::media::Media;

/// A filler starts this long after it is due. A controller that waited for the same silence replies
/// meanwhile, and the packets of a call that has moved become overdue.
const START_DELAY: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(super) struct FillerTimer {
    /// When the agent's audio or a filler last played, or the caller could not have heard one.
    silent_since: Option<Timestamp>,
    /// The last check that found the lease expired.
    lease_expired_at: Option<Timestamp>,
    due_since: Option<Timestamp>,
}

impl FillerTimer {
    #[inline]
    pub fn restart_silence(&mut self, now: Timestamp) {
        (self.silent_since, self.due_since) = (Some(now), None);
    }

    /// Returns whether both sides have been silent for `MIN_SILENCE` and then `START_DELAY`, with an
    /// expired lease in the first of those.
    fn poll_due(&mut self, now: Timestamp, has_lease: bool, caller_silence: Duration) -> bool {
        if !has_lease {
            self.lease_expired_at = Some(now);
        }
        let silence = caller_silence.min(now - *self.silent_since.get_or_insert(now));
        let is_due = silence >= MIN_SILENCE
            && (self.lease_expired_at).is_some_and(|time| now - time < MIN_SILENCE);
        self.due_since = is_due.then(|| self.due_since.unwrap_or(now));
        (self.due_since).is_some_and(|time| now - time >= START_DELAY)
    }
}

impl Call {
    pub fn check_filler(&mut self, now: Timestamp, context: &mut Context) {
        if !self.may_play_filler() || context.prompts.filler.is_empty() {
            return self.filler_timer.restart_silence(now);
        }
        let has_lease = context.driver.client.has_lease(now, self.handle);
        if (self.filler_timer).poll_due(now, has_lease, self.caller_silence)
            && !self.is_filler_held(now, context)
            && context.driver.client.are_interruptions_logged()
        {
            context.metrics.filler_count += 1;
            context.driver.client.interrupt_playout(now, self.handle);
            self.filler_timer.restart_silence(now);
            self.start_prompt(now, context.prompts.filler.clone());
        }
    }

    /// Returns whether the next frame of the filler may play now. Ends a filler that is no longer needed.
    pub(super) fn gate_filler(&mut self, now: Timestamp, context: &Context) -> bool {
        if !self.may_play_filler() || self.caller_silence < MIN_SILENCE {
            self.prompt = None;
        }
        !self.is_filler_held(now, context)
    }

    fn may_play_filler(&self) -> bool {
        self.phase == Phase::Active
            && self.has_started
            && self.role.serves_caller()
            && self.requested_end.is_none()
            && !(self.is_muted() || self.media.is_move_pending())
            && !matches!(self.media, Media::None)
            && (self.apology.is_none() || self.is_apology_deferred())
    }

    /// Returns whether the caller may be speaking, or another gateway may have the call.
    fn is_filler_held(&self, now: Timestamp, context: &Context) -> bool {
        let Media::Rtp(session, _) = &self.media else {
            return false;
        };
        session.may_withhold_speech(now)
            || match session.get_packet_due_time() {
                Some(due_at) => is_packet_overdue(now, due_at),
                None => context.is_ownership_uncertain(now),
            }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the start times of the fillers in 12 s without the agent's audio.
    fn list_start_times_ms(outage_ms: std::ops::Range<u64>, speech_end_ms: u64) -> Vec<u64> {
        let mut timer = FillerTimer::default();
        let starts_filler = |time_ms: &u64| {
            let now = Timestamp::from_millis(*time_ms);
            let silence = now - Timestamp::from_millis(speech_end_ms);
            let is_due = timer.poll_due(now, !outage_ms.contains(time_ms), silence);
            if is_due {
                timer.restart_silence(now);
            }
            is_due
        };
        (0..12_000).step_by(100).filter(starts_filler).collect()
    }

    #[test]
    fn filler_needs_a_protected_pause_with_an_expired_lease() {
        for (outage_ms, speech_end_ms, expected) in [
            (0..0, 0, &[][..]),
            (0..12_000, 0, &[4400, 8800]),
            (1000..3000, 0, &[4400]),
            (0..12_000, 5000, &[9400]),
            (1000..3000, 5000, &[]),
        ] {
            let actual = list_start_times_ms(outage_ms.clone(), speech_end_ms);
            assert_eq!(actual, expected, "{outage_ms:?}, {speech_end_ms}");
        }
    }
}
