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
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

impl Call {
    pub fn is_caller_silent(&self, min_silence: Duration) -> bool {
        self.caller_silence >= min_silence
    }

    /// Returns whether the agent is speaking and the caller has not for `min_silence`.
    pub fn is_caller_listening(&self, now: Timestamp, min_silence: Duration) -> bool {
        self.is_caller_silent(min_silence) && now - self.last_agent_frame_at <= 2 * FRAME_DURATION
    }

    pub fn can_attempt_handover(&self, now: Timestamp) -> bool {
        self.phase == Phase::Active && now >= self.next_handover_at
    }

    /// Starts to move the call. For SIP, returns the request to send to another gateway.
    pub fn attempt_handover(&mut self, now: Timestamp) -> Option<Adopt> {
        self.handover_attempt_count += 1;
        self.next_handover_at = now + RETRY_INTERVAL;
        self.redirect_stream(now);
        if !matches!(self.media, Media::Rtp(..)) || self.carrier_state.is_empty() {
            return None;
        }
        let CallCredentials {
            call_id,
            resume_token,
        } = self.credentials.clone()?;
        Some(Adopt {
            call_id,
            resume_token,
            carrier_state: self.carrier_state.clone(),
            handover_attempt: Some(self.handover_attempt_count),
            ..Default::default()
        })
    }

    /// Stops playout as soon as the carrier leaves during the current attempt. Over slow links,
    /// the new gateway's claim would arrive too late for a barge-in.
    pub fn expect_move(&self, context: &mut Context) {
        (context.driver.client).expect_move(self.handle, self.next_handover_at);
    }

    /// Closes a Twilio stream, so that Twilio follows the redirect.
    pub fn redirect_stream(&mut self, now: Timestamp) {
        if let Media::Twilio(stream) = &mut self.media {
            stream.start_close(now);
        }
    }

    /// Ends the media path if the carrier has left it. The leg ends once its frames are logged.
    pub(super) fn handle_leg_request(&mut self, now: Timestamp, context: &mut Context) {
        let is_idle = now - self.idle_since >= STREAM_IDLE_TIMEOUT && self.is_logging();
        match &mut self.media {
            Media::Rtp(..) => self.yield_at = self.yield_at.min(now + RTP_IDLE_TIMEOUT),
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
