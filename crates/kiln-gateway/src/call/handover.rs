//! Gives a call's leg to another gateway, once its frames are logged.

use std::time::Duration;

use kiln_client::CallCredentials;
use kiln_protocol::ingest::Adopt;
use kiln_protocol::{FRAME_DURATION, Timestamp};

use super::{Call, Context, Phase};
use crate::media::Media;

/// Twilio sends audio continuously, so a claim that follows this much silence is not a stale one.
const STREAM_IDLE_TIMEOUT: Duration = Duration::from_millis(200);
/// After the carrier has moved, its last RTP packets have arrived once none does for this long.
const RTP_IDLE_TIMEOUT: Duration = Duration::from_millis(60);

impl Call {
    /// Returns whether the agent is speaking and the caller has not for `min_silence`.
    pub fn is_caller_listening(&self, now: Timestamp, min_silence: Duration) -> bool {
        self.caller_silence >= min_silence && now - self.last_agent_frame_at <= 2 * FRAME_DURATION
    }

    /// Starts to move the call. For SIP, returns the request to send to another gateway.
    pub fn start_handover(&mut self, now: Timestamp) -> Option<Adopt> {
        match &mut self.media {
            Media::Twilio(stream) => {
                stream.start_close(now);
                None
            }
            Media::Rtp(_) if !self.carrier_state.is_empty() => {
                let CallCredentials {
                    call_id,
                    resume_token,
                } = self.credentials.clone()?;
                Some(Adopt {
                    call_id,
                    resume_token,
                    carrier_state: self.carrier_state.clone(),
                    ..Default::default()
                })
            }
            Media::Rtp(_) | Media::None => None,
        }
    }

    /// Ends the media path if the carrier has left it. The leg ends once its frames are logged.
    pub(super) fn handle_leg_request(&mut self, now: Timestamp, context: &mut Context) {
        let is_idle = now - self.idle_since >= STREAM_IDLE_TIMEOUT && self.is_logging();
        match &mut self.media {
            Media::Rtp(_) => self.yield_at = self.yield_at.min(now + RTP_IDLE_TIMEOUT),
            // The closing handshake delivers any audio that is still in flight.
            Media::Twilio(stream) if is_idle => stream.start_close(now),
            Media::None if is_idle => self.yield_leg(now, context),
            Media::Twilio(_) | Media::None => {}
        }
    }

    pub(super) fn yield_leg(&mut self, now: Timestamp, context: &mut Context) {
        self.yield_at = Timestamp::MAX;
        if !self.is_logging() {
            return;
        }
        self.flush_frames(now, context);
        self.media = Media::None;
        self.phase = Phase::Disconnected;
        self.abandon_if_disconnected(context);
    }

    pub(super) fn abandon_if_disconnected(&self, context: &mut Context) {
        if self.phase == Phase::Disconnected
            && self.acknowledged_frame_count == self.sent_frame_count
        {
            context.driver.client.abandon_call(self.handle);
        }
    }
}
