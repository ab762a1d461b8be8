//! Follows the role that the controller gives this source of a call, and ends the source.

use std::time::Duration;

use kiln_protocol::frame::PLAYOUT_LEASE;
use kiln_protocol::ingest::{SourceRole, SourceState};
use kiln_protocol::record::CloseReason;
use kiln_protocol::{CallId, Timestamp};

use super::{Call, Context, Phase};
use crate::leg::{CallSource, LegEvent, LegOutcome, Ownership};
use crate::media::Media;

/// The wait before a source ends, in which a gateway that was paused reads its sockets.
const IDLE_TIMEOUT: Duration = Duration::from_millis(150);
/// After the carrier has moved, its last RTP packet has arrived once none does for this long. A call
/// often leaves a gateway because of a stalled network path, which can hold packets for seconds.
const RTP_DRAIN_TIMEOUT: Duration = Duration::from_secs(4);
/// With the controller's own 2 s, this covers a re-INVITE's fourth transmission.
const SLOW_MOVE_ALLOWANCE: Duration = Duration::from_secs(2);
/// A new owner feeds the log by the time that it has received this many frames (2 s).
const HANDOVER_FRAME_COUNT: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    /// The owner with this number.
    Owner(u32),
    /// The carrier's newest stream, which becomes the owner with its first frame.
    NewStream,
    /// A source that is not the owner yet, or no longer.
    Standby,
    /// A copy of the audio.
    Redundant,
}

impl Role {
    pub fn from_source(source: &CallSource) -> Self {
        match source {
            CallSource::New { .. } | CallSource::Local(_) => Self::Owner(0),
            CallSource::Adopted(_) => Self::NewStream,
            CallSource::Invited(_) => Self::Standby,
            CallSource::Redundant(_) => Self::Redundant,
        }
    }

    /// Returns whether the caller depends on this source, as far as the gateway knows.
    pub fn serves_caller(self) -> bool {
        matches!(self, Self::Owner(_) | Self::NewStream)
    }
}

/// Why a source is about to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    /// The carrier has moved to another source. Any audio restarts the wait.
    Retired,
    LineClosed(CloseReason),
}

impl Call {
    pub fn is_redundant(&self) -> bool {
        self.role == Role::Redundant
    }

    /// Returns whether the carrier has left this source, so that its silence says nothing about the gateway.
    pub fn is_retired(&self) -> bool {
        self.ending.is_some() && !self.role.serves_caller()
            || matches!(self.phase, Phase::HangingUp(_))
    }

    /// Returns whether the log has ended the call, so that no controller will continue it.
    pub(super) fn is_line_closed(&self) -> bool {
        self.phase == Phase::Released || matches!(self.ending, Some((Ending::LineClosed(_), _)))
    }

    /// Returns whether this source is the owner, or `None` if it may have been replaced unannounced.
    pub(super) fn check_ownership(&self, now: Timestamp, context: &Context) -> Option<bool> {
        if !self.role.serves_caller() || self.is_local() {
            return Some(self.is_local());
        }
        let client = &context.driver.client;
        let was_unreachable = (context.last_cut_off_at.max(context.last_outage_at))
            .is_some_and(|time| now - time < PLAYOUT_LEASE);
        // Without frames, no acknowledgement renews the lease.
        (client.has_lease(now, self.handle) || client.is_idle(self.handle) && !was_unreachable)
            .then_some(true)
    }

    /// Closes a Twilio stream, so that Twilio follows the redirect.
    pub fn redirect_stream(&mut self, now: Timestamp) {
        if let Media::Twilio(stream) = &mut self.media {
            stream.start_close(now);
        }
    }

    pub fn get_call_id(&self) -> Option<CallId> {
        Some(self.credentials.as_ref()?.call_id)
    }

    /// Returns the id of a SIP call once, when its move to this gateway is complete.
    pub fn poll_completed_move(&mut self) -> Option<CallId> {
        self.handover_frame_count.take_if(|count| *count == 0)?;
        self.get_call_id()
            .filter(|_| matches!(self.media, Media::Rtp(..)))
    }

    /// Asks for more time for a re-INVITE without a response, at a gateway that hears the carrier. The
    /// carrier is then more likely slow than unreachable, and a successor would mute this owner and wait as long.
    pub fn report_slow_move(&self, now: Timestamp, context: &mut Context) {
        if now - self.owned_since < SLOW_MOVE_ALLOWANCE
            && self.is_open()
            && self.role.serves_caller()
            && self.media.is_move_pending()
        {
            context.driver.client.report_waiting_source(self.handle);
        }
    }

    /// Tells the carrier to stop a copy, and ends the source once its audio has stopped.
    pub fn release_copy(&mut self, now: Timestamp) {
        self.redirect_stream(now);
        self.end_leg(LegOutcome::Completed);
        let due_at = now + self.get_drain_timeout();
        self.ending.get_or_insert((Ending::Retired, due_at));
    }

    /// Returns how long a source that the carrier has left waits for further audio. A stream's closing
    /// handshake delivers its last audio, but nothing marks the last RTP packet.
    pub(super) fn get_drain_timeout(&self) -> Duration {
        match self.media {
            Media::Rtp(..) if self.sent_frame_count > 0 => RTP_DRAIN_TIMEOUT,
            _ => IDLE_TIMEOUT,
        }
    }

    /// Ends the media path. The source ends once its frames are logged.
    pub fn end_source(&mut self, now: Timestamp, context: &mut Context) {
        if self.is_open() {
            self.flush_frames(now, context);
            (self.media, self.phase) = (Media::None, Phase::Disconnected);
            context.driver.client.end_source(now, self.handle);
        }
    }

    pub(super) fn handle_state(
        &mut self,
        now: Timestamp,
        context: &mut Context,
        state: SourceState,
    ) {
        self.is_speech_interrupted = state.is_speech_interrupted();
        let role = match (state.owner_number, self.role) {
            // This source has ended, so a re-INVITE would move the audio to a closed port.
            (Some(_), role) if self.phase == Phase::Disconnected => role,
            (Some(number), _) => Role::Owner(number),
            (None, Role::Owner(_)) => Role::Standby,
            (None, role) => role,
        };
        if std::mem::replace(&mut self.role, role) != role {
            let ownership = state.owner_number.map(|number| Ownership {
                number: number as u16,
                carrier_state: state.carrier_state.clone().unwrap_or_default(),
            });
            context.metrics.adopted_count += u64::from(ownership.is_some());
            self.handover_frame_count = ownership.is_some().then_some(HANDOVER_FRAME_COUNT);
            self.owned_since = now;
            self.cancel_apology(context);
            if let Media::Rtp(session, _) = &mut self.media {
                session.set_sending(role.serves_caller());
                self.is_returning |= ownership.is_some();
            }
            self.update_hold(now, context);
            self.notify_leg(LegEvent::OwnershipChanged(ownership));
        }
        if std::mem::replace(&mut self.has_copy, state.has_copy()) != state.has_copy() {
            self.notify_leg(LegEvent::CopyChanged(state.has_copy()));
        }
        let ending = match state.close_reason {
            Some(_) => Some(Ending::LineClosed(state.close_reason())),
            None => (state.role() == SourceRole::Retired).then_some(Ending::Retired),
        };
        let due_at = match (self.ending, ending) {
            // The end of the call does not shorten the wait for the audio from before the move.
            (Some((Ending::Retired, due_at)), Some(_)) => due_at.max(now + IDLE_TIMEOUT),
            _ if state.role() == SourceRole::Retired => now + self.get_drain_timeout(),
            _ => now + IDLE_TIMEOUT,
        };
        self.ending = ending.map(|ending| (ending, due_at));
    }

    pub(super) fn complete_ending(
        &mut self,
        now: Timestamp,
        context: &mut Context,
        ending: Ending,
    ) {
        match (ending, &self.media) {
            _ if !self.is_open() => {}
            // The carrier may still accept this source's re-INVITE.
            (Ending::Retired, _) if self.is_returning => {
                self.ending = Some((ending, now + IDLE_TIMEOUT))
            }
            // The closing handshake delivers any audio that is still in flight.
            (Ending::Retired, Media::Twilio(_)) => self.redirect_stream(now),
            // The caller may still be on the line, so the source lasts until the end of the apology.
            (
                Ending::LineClosed(CloseReason::Lost | CloseReason::PlatformFailure),
                Media::Rtp(..) | Media::Twilio(_),
            ) if self.role.serves_caller() && !self.media.is_move_pending() => {
                self.ending = Some((ending, Timestamp::MAX));
                self.start_apology(now, context);
            }
            (Ending::LineClosed(reason), _) if self.role.serves_caller() => {
                self.flush_frames(now, context);
                context.driver.client.end_source(now, self.handle);
                self.phase = Phase::Closing(reason);
            }
            _ => self.end_source(now, context),
        }
    }
}
