//! The messages of one media stream. This owns no socket or clock.

use std::time::Duration;

use base64_simd::{AsOut, STANDARD};
use kiln_protocol::{Audio, Timestamp};
use smallvec::SmallVec;

use super::marks::Marks;
use super::message::{EventKind, InboundMessage};
use super::receiver::{ChunkReceiver, ENCODED_FRAME_BYTES};
use crate::media::MediaEnd;
use crate::metrics::Metrics;
use crate::pacing::{AudioBudget, MAX_LEAD};
use crate::timeline::Timeline;

/// After this long without a message, a mark asks for an echo.
const PROBE_DELAY: Duration = Duration::from_secs(1);
/// A stream without a message, or without the echo of a mark, for this long has failed.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(10);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);
/// An approval begins at least this long after the terms were sent. A caller who answers while audio
/// of this age is unplayed may not have heard them.
const MAX_PLAYOUT_DELAY: Duration = Duration::from_millis(500);
/// What any message counts as in the limit on messages (5 ms).
const MESSAGE_SAMPLE_COST: usize = 40;

/// Each `send` parameter takes the parts of one text message.
pub(crate) struct StreamProtocol {
    /// `{"streamSid":"...",`, inline for a SID of Twilio's length.
    message_prefix: SmallVec<[u8; 64]>,
    pub(super) receiver: ChunkReceiver,
    marks: Marks,
    last_received_at: Timestamp,
    /// When the stream ends if Twilio does not complete our close.
    close_deadline: Option<Timestamp>,
    message_budget: AudioBudget,
}

impl StreamProtocol {
    pub fn new(now: Timestamp, stream_sid: &str) -> Self {
        let prefix = format!(r#"{{"streamSid":{},"#, serde_json::Value::from(stream_sid));
        Self {
            message_prefix: prefix.as_bytes().into(),
            receiver: ChunkReceiver::new(now),
            marks: Marks::default(),
            last_received_at: now,
            close_deadline: None,
            message_budget: Default::default(),
        }
    }

    pub fn handle_message(
        &mut self,
        now: Timestamp,
        text: &str,
        timeline: &mut Timeline,
        metrics: &mut Metrics,
    ) -> Result<(), MediaEnd> {
        const MALFORMED: MediaEnd = MediaEnd::Disconnected;
        self.message_budget.record_samples(now, MESSAGE_SAMPLE_COST);
        if self.receiver.budget.is_exceeded(now) || self.message_budget.is_exceeded(now) {
            tracing::warn!(
                "ending a call whose media stream is over {MAX_LEAD:?} ahead of real time, or has over 200 messages a second"
            );
            return Err(MediaEnd::Failed);
        }
        let message: InboundMessage = serde_json::from_str(text).map_err(|_| MALFORMED)?;
        self.last_received_at = now;
        timeline.set_playout_late(self.is_playout_late(now));
        match message.event {
            EventKind::Media => {
                let chunk = message.media.ok_or(MALFORMED)?;
                (self.receiver.handle_chunk(now, &chunk, timeline)).ok_or(MALFORMED)?;
            }
            EventKind::Dtmf => {
                if let digit @ ('0'..='9' | '*' | '#' | 'A'..='D') =
                    message.dtmf.ok_or(MALFORMED)?.digit
                {
                    self.receiver.handle_key(now, digit as u8, timeline);
                }
            }
            EventKind::Mark => {
                if let Ok(number) = message.mark.ok_or(MALFORMED)?.name.parse()
                    && let Some(sent_at) = self.marks.handle_echo(number)
                {
                    self.receiver.handle_echo(now, sent_at, timeline);
                    metrics.mark_delay.record(now - sent_at);
                }
            }
            // After our own close, `stop` reports the end of the stream and not of the call.
            EventKind::Stop if self.is_closing() => return Err(MediaEnd::Disconnected),
            EventKind::Stop => return Err(MediaEnd::HungUp),
            EventKind::Start | EventKind::Other => {}
        }
        Ok(())
    }

    /// An echo precedes any reaction to its audio, because the stream is ordered.
    fn is_playout_late(&self, now: Timestamp) -> bool {
        (self.marks.find_unplayed_frame()).is_some_and(|sent_at| now - sent_at >= MAX_PLAYOUT_DELAY)
    }

    /// Returns whether an echo will show that Twilio has played the rest of the audio.
    pub fn is_playing(&self) -> bool {
        self.marks.has_echo() && self.marks.find_unplayed_frame().is_some()
    }

    pub fn play_frame(&mut self, now: Timestamp, audio: &Audio, send: &mut impl FnMut(&[&[u8]])) {
        self.marks.record_frame(now);
        let mut buffer = [0; ENCODED_FRAME_BYTES];
        let payload = STANDARD.encode(audio, buffer.as_mut_slice().as_out());
        send(&[
            &self.message_prefix,
            br#""event":"media","media":{"payload":""#,
            payload,
            br#""}}"#,
        ]);
    }

    pub fn clear_audio(
        &mut self,
        now: Timestamp,
        timeline: &mut Timeline,
        send: &mut impl FnMut(&[&[u8]]),
    ) {
        if self.marks.find_unplayed_frame().is_some() {
            // `clear` echoes the pending marks although their audio never plays.
            if self.is_playout_late(now) {
                timeline.report_playout_loss();
            }
            send(&[&self.message_prefix, br#""event":"clear"}"#]);
        }
    }

    pub fn is_closing(&self) -> bool {
        self.close_deadline.is_some()
    }

    /// Notes that our close frame is being sent. Audio is still read until Twilio completes the close.
    pub fn start_close(&mut self, now: Timestamp) {
        self.close_deadline.get_or_insert(now + CLOSE_TIMEOUT);
    }

    pub fn handle_timeout(
        &mut self,
        now: Timestamp,
        timeline: &mut Timeline,
        send: &mut impl FnMut(&[&[u8]]),
    ) -> Result<(), MediaEnd> {
        if now >= self.get_expiry_time() {
            return Err(MediaEnd::TimedOut);
        }
        timeline.set_playout_late(self.is_playout_late(now));
        self.receiver.handle_timeout(now, timeline);
        if now >= self.get_mark_time() {
            self.send_mark(now, send);
        }
        Ok(())
    }

    /// Returns whether a mark should follow a frame that plays at `now`, rather than take a write of its own.
    pub fn is_mark_due_with_frame(&self, now: Timestamp) -> bool {
        self.marks.is_interval_ending(now)
    }

    pub fn send_mark(&mut self, now: Timestamp, send: &mut impl FnMut(&[&[u8]])) {
        let name = self.marks.add_mark(now).to_string();
        send(&[
            &self.message_prefix,
            br#""event":"mark","mark":{"name":""#,
            name.as_bytes(),
            br#""}}"#,
        ]);
    }

    pub fn poll_timeout(&self) -> Timestamp {
        (self.get_expiry_time().min(self.get_mark_time())).min(self.receiver.poll_timeout())
    }

    fn get_expiry_time(&self) -> Timestamp {
        let awaited_at = self.marks.find_awaited_mark().unwrap_or(Timestamp::MAX);
        (self.close_deadline).unwrap_or(self.last_received_at.min(awaited_at) + RECEIVE_TIMEOUT)
    }

    fn get_mark_time(&self) -> Timestamp {
        self.marks.get_due_time(self.last_received_at, PROBE_DELAY)
    }
}

#[cfg(test)]
mod tests;
