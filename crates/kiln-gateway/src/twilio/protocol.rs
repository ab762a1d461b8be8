//! The messages of one media stream. This owns no socket or clock.

use std::time::Duration;

use base64_simd::{AsOut, STANDARD};
use kiln_protocol::{Audio, Timestamp};
use smallvec::SmallVec;

use super::message::{EventKind, InboundMessage};
use super::receiver::{ChunkReceiver, ENCODED_FRAME_BYTES};
use crate::media::MediaEnd;
use crate::metrics::Metrics;
use crate::pacing::{AudioBudget, MAX_LEAD};
use crate::timeline::Timeline;

/// After this long without a message, a mark asks for an echo.
const PROBE_DELAY: Duration = Duration::from_secs(1);
/// A stream without a message for this long has failed.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(10);
const CLOSE_TIMEOUT: Duration = Duration::from_millis(500);
/// The pause in the agent's audio after which a mark is sent.
const MARK_DELAY: Duration = Duration::from_millis(60);
/// What any message counts as in the limit on messages (5 ms).
const MESSAGE_SAMPLE_COST: usize = 40;

/// What is known about the audio in Twilio's playout queue.
#[derive(Clone, Copy, PartialEq)]
enum Playout {
    Empty,
    Playing {
        last_frame_at: Timestamp,
    },
    /// The echo of the latest mark will show that the queue is empty.
    Marked,
}

/// Each `send` parameter takes the parts of one text message.
pub(crate) struct StreamProtocol {
    /// `{"streamSid":"...",`, inline for a SID of Twilio's length.
    message_prefix: SmallVec<[u8; 64]>,
    pub(super) receiver: ChunkReceiver,
    playout: Playout,
    mark_count: u32,
    last_mark_at: Timestamp,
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
            playout: Playout::Empty,
            mark_count: 0,
            last_mark_at: now,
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
        match message.event {
            EventKind::Media => message
                .media
                .and_then(|chunk| self.receiver.handle_chunk(now, &chunk, timeline))
                .ok_or(MALFORMED)?,
            EventKind::Dtmf => {
                if let digit @ ('0'..='9' | '*' | '#' | 'A'..='D') =
                    message.dtmf.ok_or(MALFORMED)?.digit
                {
                    self.receiver.handle_key(now, digit as u8, timeline);
                }
            }
            EventKind::Mark => {
                if self.playout == Playout::Marked
                    && message.mark.ok_or(MALFORMED)?.name.parse() == Ok(self.mark_count)
                {
                    self.playout = Playout::Empty;
                    self.receiver.handle_echo(now, self.last_mark_at, timeline);
                    metrics.mark_delay.record(now - self.last_mark_at);
                }
            }
            // After our own close, `stop` reports the end of the stream and not of the call.
            EventKind::Stop if self.is_closing() => return Err(MediaEnd::Disconnected),
            EventKind::Stop => return Err(MediaEnd::HungUp),
            EventKind::Start | EventKind::Other => {}
        }
        Ok(())
    }

    pub fn play_frame(&mut self, now: Timestamp, audio: &Audio, send: &mut impl FnMut(&[&[u8]])) {
        self.playout = Playout::Playing { last_frame_at: now };
        let mut buffer = [0; ENCODED_FRAME_BYTES];
        let payload = STANDARD.encode(audio, buffer.as_mut_slice().as_out());
        send(&[
            &self.message_prefix,
            br#""event":"media","media":{"payload":""#,
            payload,
            br#""}}"#,
        ]);
    }

    pub fn clear_audio(&mut self, send: &mut impl FnMut(&[&[u8]])) {
        // `clear` also echoes a pending mark, which the new state ignores.
        if std::mem::replace(&mut self.playout, Playout::Empty) != Playout::Empty {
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
            return Err(MediaEnd::Disconnected);
        }
        self.receiver.handle_timeout(now, timeline);
        if now >= self.get_mark_time() {
            (self.playout, self.last_mark_at) = (Playout::Marked, now);
            self.mark_count += 1;
            let name = self.mark_count.to_string();
            send(&[
                &self.message_prefix,
                br#""event":"mark","mark":{"name":""#,
                name.as_bytes(),
                br#""}}"#,
            ]);
        }
        Ok(())
    }

    pub fn poll_timeout(&self) -> Timestamp {
        (self.get_expiry_time().min(self.get_mark_time())).min(self.receiver.poll_timeout())
    }

    fn get_expiry_time(&self) -> Timestamp {
        (self.close_deadline).unwrap_or(self.last_received_at + RECEIVE_TIMEOUT)
    }

    fn get_mark_time(&self) -> Timestamp {
        let probe_at = self.last_received_at.max(self.last_mark_at) + PROBE_DELAY;
        match self.playout {
            Playout::Playing { last_frame_at } => probe_at.min(last_frame_at + MARK_DELAY),
            Playout::Empty | Playout::Marked => probe_at,
        }
    }
}

#[cfg(test)]
mod tests;
