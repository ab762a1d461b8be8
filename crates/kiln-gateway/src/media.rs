//! A call's media path, in either carrier protocol.

use std::sync::Arc;

use kiln_protocol::{Audio, Timestamp, prefetch_bytes};

use crate::outbox::Outbox;
use crate::rtp::{Datagram, RtpSession};
use crate::timeline::Timeline;
use crate::twilio::TwilioStream;

/// Why a media path ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MediaEnd {
    /// The carrier reported that the caller hung up.
    HungUp,
    /// The stream failed or was closed, and the carrier may reconnect through any gateway.
    Disconnected,
    /// The stream timed out, so the carrier may not see its end.
    TimedOut,
    /// The carrier stopped sending without ending the call, or exceeded a rate limit.
    Failed,
}

/// A call's pair of UDP ports.
pub trait RtpPort: Send + Sync {
    /// Sends `datagram`. A failure is a lost packet.
    fn send_datagram(&self, datagram: Datagram);

    /// Returns how many RTP packets the host has received but not delivered, modulo 2³².
    fn read_drop_count(&self) -> u32 {
        0
    }
}

/// A non-blocking WebSocket.
pub trait StreamSocket: Send {
    /// Passes the text messages that have arrived to `handle_message`, until it fails. Returns whether
    /// more may be waiting. With `must_exhaust`, an end of stream that came with data is found too.
    fn read_texts(
        &mut self,
        must_exhaust: bool,
        handle_message: &mut dyn FnMut(&str) -> Result<(), MediaEnd>,
    ) -> Result<bool, MediaEnd>;

    /// Sends one message that consists of `parts`. Returns false if the write buffer is full.
    fn write_text(&mut self, parts: &[&[u8]]) -> bool;

    /// The same for a message that another follows at once, so that both can share a write.
    fn queue_text(&mut self, parts: &[&[u8]]) -> bool {
        self.write_text(parts)
    }

    /// Starts the closing handshake. Idempotent.
    fn write_close(&mut self);
}

pub(crate) enum Media {
    None,
    Twilio(Box<TwilioStream<dyn StreamSocket>>),
    Rtp(Box<RtpSession>, Arc<dyn RtpPort>),
}

impl Media {
    pub fn prefetch_state(&self) {
        match self {
            Self::None => {}
            Self::Twilio(stream) => prefetch_bytes(
                (&raw const **stream).cast::<u8>(),
                size_of::<TwilioStream>(),
            ),
            Self::Rtp(session, port) => {
                prefetch_bytes(&**session, size_of::<RtpSession>());
                prefetch_bytes(Arc::as_ptr(port).cast::<u8>(), size_of_val(&**port));
            }
        }
    }

    pub fn play_frame(&mut self, now: Timestamp, audio: &Audio, outbox: &mut Outbox) {
        match self {
            Self::None => {}
            Self::Twilio(stream) => stream.play_frame(now, audio),
            Self::Rtp(session, port) => {
                session.set_sending(true);
                session.play_frame(now, audio, &mut |datagram| {
                    outbox.push_datagram(port, datagram)
                })
            }
        }
    }

    /// Returns whether this gateway may have caused a loss that it detects at `now`.
    #[cold]
    pub fn may_have_caused_loss(&mut self, now: Timestamp) -> bool {
        match self {
            Self::None | Self::Twilio(_) => false,
            Self::Rtp(session, port) => session.may_have_caused_loss(now, port.read_drop_count()),
        }
    }

    /// Discards audio that the carrier has queued. RTP has no such request.
    pub fn clear_audio(&mut self, now: Timestamp, timeline: &mut Timeline) {
        if let Self::Twilio(stream) = self {
            stream.clear_audio(now, timeline);
        }
    }

    /// Returns whether the carrier has yet to accept this gateway's re-INVITE.
    pub fn is_move_pending(&self) -> bool {
        matches!(self, Self::Rtp(session, _) if session.is_move_pending())
    }

    /// Returns whether the carrier has yet to report that it has played the last frame.
    pub fn is_playing(&self) -> bool {
        matches!(self, Self::Twilio(stream) if stream.is_playing())
    }

    pub fn handle_timeout(
        &mut self,
        now: Timestamp,
        timeline: &mut Timeline,
        outbox: &mut Outbox,
    ) -> Result<(), MediaEnd> {
        match self {
            Self::None => Ok(()),
            Self::Twilio(stream) => stream.handle_timeout(now, timeline),
            Self::Rtp(session, port) => session.handle_timeout(now, timeline, &mut |datagram| {
                outbox.push_datagram(port, datagram)
            }),
        }
    }

    pub fn poll_timeout(&self) -> Timestamp {
        match self {
            Self::None => Timestamp::MAX,
            Self::Twilio(stream) => stream.poll_timeout(),
            Self::Rtp(session, _) => session.poll_timeout(),
        }
    }
}
