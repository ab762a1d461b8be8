//! Releases the caller of a call that no controller can continue.

use std::time::Duration;

use kiln_client::RESUME_TIMEOUT;
use kiln_protocol::record::CloseReason;
use kiln_protocol::{FRAME_DURATION, Timestamp};

use super::apology::{Apology, Step};
use super::{Call, Context, Phase};
use crate::leg::LegOutcome;
use crate::media::Media;

/// How many frames' time the call stays open after the gateway has hung up.
const FRAMES_IN_FLIGHT_AT_HANG_UP: usize = 5;
/// The same while the carrier still sends audio: the 32 s of a SIP transaction.
const MAX_FRAMES_AFTER_HANG_UP: usize = 1600;
/// The carrier has stopped sending once no packet arrives for this long.
const HANG_UP_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// With no packet for this long, the call is released without a request to the carrier.
const MOVED_CALL_TIMEOUT: Duration = Duration::from_secs(40);
/// How much longer a stalled Twilio stream stays open in an outage of every controller or of the log.
const OUTAGE_STREAM_TIMEOUT: Duration = Duration::from_secs(12);
/// The controller may not have detected a sound that began this shortly before its last frame.
const ONSET_DURATION: Duration = Duration::from_millis(200);

impl Call {
    /// Lets the caller of a stalled call go. The call stays until its frames are logged.
    pub fn check_stall(&mut self, now: Timestamp, context: &mut Context) {
        if matches!(self.phase, Phase::Released | Phase::Local) {
            return;
        }
        let client = &context.driver.client;
        if self.is_discarding_caller() && !client.has_lease(now, self.handle) {
            return self.release_carrier(LegOutcome::Completed);
        }
        if !client.is_stalled(now, self.handle) && !client.is_shed(self.handle) {
            return self.cancel_apology(context);
        }
        match self.phase {
            // A source that has retained audio continues to look for the call.
            _ if !self.has_started && self.sent_frame_count == 0 => {
                self.end_leg(LegOutcome::Failed);
                context.driver.client.abandon_call(self.handle);
            }
            Phase::Active | Phase::Transferring(_) if !self.role.serves_caller() => {}
            // The caller has heard the agent's last words, so no apology is due.
            Phase::Active if self.requested_end == Some(CloseReason::AgentHungUp) => {
                self.close(now, context, CloseReason::AgentHungUp)
            }
            Phase::Active | Phase::Transferring(_) => self.start_apology(now, context),
            Phase::Closing(reason) => {
                context.metrics.failed_count +=
                    u64::from(self.events.is_some() && self.role.serves_caller());
                self.release_carrier(match reason {
                    CloseReason::PlatformFailure => LegOutcome::Aborted,
                    _ => LegOutcome::Completed,
                })
            }
            Phase::HangingUp(_)
            | Phase::Disconnected
            | Phase::Released
            | Phase::Local
            | Phase::Finished => {}
        }
    }

    /// Tells the caller of a call that the controller has shed. The client retains her frames.
    pub(super) fn handle_shedding(&mut self, now: Timestamp, context: &mut Context) {
        if !self.role.serves_caller() {
            return;
        }
        self.media.clear_audio(now, &mut self.timeline);
        if let Some(frame_count) = context.driver.client.count_frames_after_turn(self.handle)
            && self.caller_silence >= FRAME_DURATION * frame_count + ONSET_DURATION
        {
            self.caller_silence = Duration::MAX;
        }
        self.start_apology(now, context);
        if let Some(apology) = &mut self.apology {
            apology.is_final = true;
        }
    }

    pub(super) fn start_apology(&mut self, now: Timestamp, context: &mut Context) {
        context.metrics.stalled_count += u64::from(self.apology.is_none());
        self.apology.get_or_insert(Apology::new(now));
        self.update_playout(context);
    }

    /// Returns the call to the agent, unless the apology is complete and the carrier has been told.
    pub(super) fn cancel_apology(&mut self, context: &mut Context) {
        if self.events.is_some() && !self.is_failure_final() && self.apology.take().is_some() {
            self.update_playout(context);
        }
    }

    fn is_failure_final(&self) -> bool {
        self.is_line_closed() || self.apology.is_some_and(|apology| apology.is_final)
    }

    /// Twilio's redirect may still continue the call, so the webhook that gives up says the apology.
    pub(super) fn is_apology_deferred(&self) -> bool {
        !matches!(self.media, Media::Rtp(..)) && !self.is_failure_final()
    }

    pub(super) fn release_carrier(&mut self, outcome: LegOutcome) {
        self.media = Media::None;
        self.end_leg(outcome);
    }

    pub(super) fn advance_apology(&mut self, now: Timestamp, context: &mut Context) {
        let is_released = self.phase == Phase::Released;
        self.apology = self.apology.filter(|_| self.is_open() || is_released);
        let (is_deferred, is_open) = (self.is_apology_deferred(), self.is_open());
        let Some(apology) = &mut self.apology else {
            return;
        };
        // No other gateway could continue the call, and the audio until the next stream would be lost.
        // If only this gateway lacks the controllers, `Isolation` closes the stream.
        if is_deferred
            && matches!(self.media, Media::Twilio(_))
            && now - apology.started_at < OUTAGE_STREAM_TIMEOUT
            && (context.last_outage_at).is_some_and(|time| now - time < RESUME_TIMEOUT)
        {
            apology.due_at = now + FRAME_DURATION;
            return;
        }
        if let Media::Rtp(session, _) = &self.media
            && self.events.is_some()
            && apology.may_have_moved(
                now,
                session.last_received_at,
                session.get_packet_due_time(),
                context.is_ownership_uncertain(now),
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
        let is_receiving = matches!(&self.media, Media::Rtp(session, _)
            if now - session.last_received_at < HANG_UP_IDLE_TIMEOUT);
        let frame_count = if is_deferred {
            1
        } else {
            context.prompts.apology.len()
        };
        if !is_deferred && apology.is_at_end(frame_count) && self.media.is_playing() {
            apology.due_at = now + FRAME_DURATION;
            return;
        }
        match apology.poll_step(now, self.caller_silence, is_on_hold, frame_count) {
            None => {}
            Some(Step::Play { .. }) if is_deferred => {}
            Some(Step::Play { frame_index }) => {
                if frame_index == 0 && is_open {
                    context.driver.client.interrupt_playout(now, self.handle);
                }
                let audio = &context.prompts.apology[frame_index];
                self.media.play_frame(now, audio, &mut context.outbox)
            }
            Some(Step::Finished {
                elapsed_frame_count,
            }) => match elapsed_frame_count {
                0 => {
                    context.metrics.failed_count += 1;
                    self.end_leg(LegOutcome::Failed);
                    self.redirect_stream(now);
                }
                _ if is_released => self.finish(LegOutcome::Failed),
                // The call may continue at another gateway, so only this source ends, with its stream.
                _ if matches!(self.media, Media::None) => self.end_source(now, context),
                _ if is_deferred => {}
                1..FRAMES_IN_FLIGHT_AT_HANG_UP => {}
                // The BYE may be lost, or be rejected after another gateway's re-INVITE.
                ..MAX_FRAMES_AFTER_HANG_UP if is_receiving => {}
                _ => self.close(now, context, CloseReason::PlatformFailure),
            },
        }
    }
}
