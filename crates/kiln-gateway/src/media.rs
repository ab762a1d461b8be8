//! A call's media path, in either carrier protocol.

use std::rc::Rc;

use kiln_protocol::{Audio, Timestamp, prefetch_bytes};

use crate::rtp::{Port, RtpSession};
use crate::timeline::Timeline;
use crate::twilio::TwilioStream;

/// Why a media path ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MediaEnd {
    /// The carrier reported that the caller hung up.
    HungUp,
    /// The stream failed or was closed, and the carrier may reconnect through any gateway.
    Disconnected,
    /// The carrier stopped sending without ending the call, or exceeded a rate limit.
    Failed,
}

pub(crate) enum Media {
    None,
    Twilio(Box<TwilioStream>),
    Rtp(Box<RtpSession>, Rc<Port>),
}

impl Media {
    pub fn prefetch_state(&self) {
        match self {
            Self::None => {}
            Self::Twilio(stream) => prefetch_bytes(&**stream, size_of::<TwilioStream>()),
            Self::Rtp(session, _) => prefetch_bytes(&**session, size_of::<RtpSession>()),
        }
    }

    pub fn play_frame(&mut self, now: Timestamp, audio: &Audio) {
        match self {
            Self::None => {}
            Self::Twilio(stream) => stream.play_frame(now, audio),
            Self::Rtp(session, port) => {
                session.play_frame(now, audio, &mut |datagram| port.send_datagram(datagram))
            }
        }
    }

    /// Discards audio that the carrier has queued. RTP has no such request.
    pub fn clear_audio(&mut self, now: Timestamp) {
        if let Self::Twilio(stream) = self {
            stream.clear_audio(now);
        }
    }

    pub fn handle_timeout(
        &mut self,
        now: Timestamp,
        timeline: &mut Timeline,
    ) -> Result<(), MediaEnd> {
        match self {
            Self::None => Ok(()),
            Self::Twilio(stream) => stream.handle_timeout(now, timeline),
            Self::Rtp(session, port) => {
                session.handle_timeout(now, timeline, &mut |datagram| port.send_datagram(datagram))
            }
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
