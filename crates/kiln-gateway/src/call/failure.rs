//! Releases the caller of a call that no controller can continue.

use std::time::Duration;

use kiln_protocol::record::CloseReason;
use kiln_protocol::{FRAME_DURATION, Timestamp};

use super::apology::{Apology, Step};
use super::{Call, Context, Phase};
use crate::leg::LegOutcome;
use crate::media::Media;

/// How many frames' time the call stays open after the gateway has hung up.
const FRAMES_IN_FLIGHT_AT_HANG_UP: usize = 5;
/// The same after an apology over Twilio, whose redirect may still continue or transfer the call.
const REDIRECT_FRAME_COUNT: usize = 500;
/// For this long after it was cut off, a gateway may not know that its SIP calls were adopted.
const UNCERTAIN_OWNERSHIP_PERIOD: Duration = Duration::from_secs(60);
/// With no packet for this long, the call is released without a request to the carrier.
const MOVED_CALL_TIMEOUT: Duration = Duration::from_secs(40);

impl Call {
    /// Lets the caller of a stalled call go. The call stays until its frames are logged.
    pub fn check_stall(&mut self, now: Timestamp, context: &mut Context) {
        if self.is_handle_released || !context.driver.client.is_stalled(now, self.handle) {
            return;
        }
        match self.phase {
            // A source that has retained audio continues to look for the call.
            _ if !self.has_started && self.sent_frame_count == 0 => {
                self.end_leg(LegOutcome::Failed);
                context.driver.client.abandon_call(self.handle);
            }
            Phase::Active | Phase::Transferring(_) if !self.role.serves_caller() => {}
            Phase::Active | Phase::Transferring(_) => self.start_apology(now, context),
            Phase::Closing(CloseReason::PlatformFailure) => {
                self.release_carrier(LegOutcome::Aborted)
            }
            // The caller has hung up before the apology was due.
            Phase::Closing(_) => {
                context.metrics.failed_count +=
                    u64::from(self.events.is_some() && self.role.serves_caller());
                self.release_carrier(LegOutcome::Completed)
            }
            Phase::Disconnected | Phase::Apologizing(_) | Phase::Finished => {}
        }
    }

    pub(super) fn start_apology(&mut self, now: Timestamp, context: &mut Context) {
        context.metrics.failed_count += 1;
        self.phase = Phase::Apologizing(Apology::new(now));
    }

    fn release_carrier(&mut self, outcome: LegOutcome) {
        self.media = Media::None;
        self.end_leg(outcome);
    }

    pub(super) fn advance_apology(&mut self, now: Timestamp, context: &mut Context) {
        let Phase::Apologizing(apology) = &mut self.phase else {
            return;
        };
        let was_cut_off = context
            .last_cut_off_at
            .is_some_and(|time| now - time < UNCERTAIN_OWNERSHIP_PERIOD);
        if let Media::Rtp(session, _) = &self.media
            && self.events.is_some()
            && apology.may_have_moved(
                now,
                session.last_received_at,
                session.expects_continuous_packets(),
                was_cut_off,
            )
        {
            // The prompt and the BYE would disturb a call that another gateway now serves.
            apology.due_at = now + FRAME_DURATION;
            if now - session.last_received_at >= MOVED_CALL_TIMEOUT {
                self.release_carrier(LegOutcome::Moved);
            }
            return;
        }
        let is_on_hold = matches!(&self.media, Media::Rtp(session, _) if session.is_on_hold());
        // Twilio's redirect may still continue the call, so the webhook that gives up says the apology.
        let is_deferred = !matches!(self.media, Media::Rtp(..)) && !self.is_handle_released;
        let frame_count = if is_deferred {
            1
        } else {
            context.apology.len()
        };
        match apology.poll_step(now, self.caller_silence, is_on_hold, frame_count) {
            None => {}
            Some(Step::Play { .. }) if is_deferred => {}
            Some(Step::Play { frame_index }) => {
                self.media.play_frame(now, &context.apology[frame_index])
            }
            Some(Step::Finished {
                elapsed_frame_count,
            }) => match elapsed_frame_count {
                _ if self.is_handle_released => self.finish(LegOutcome::Failed),
                0 => {
                    self.end_leg(LegOutcome::Failed);
                    if let Media::Twilio(stream) = &mut self.media {
                        stream.start_close(now);
                    }
                }
                1..FRAMES_IN_FLIGHT_AT_HANG_UP => {}
                ..REDIRECT_FRAME_COUNT if !matches!(self.media, Media::Rtp(..)) => {}
                _ => self.close(now, context, CloseReason::PlatformFailure),
            },
        }
    }
}
