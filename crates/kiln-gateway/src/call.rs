//! One call on the event loop. This logic is the same for both carrier protocols.

mod apology;
mod commands;
mod failure;
mod filler;
mod hang_up;
mod local;
mod source;

use std::time::Duration;

use bytes::Bytes;
use kiln_client::{
    CallCredentials, CallHandle, CallOutcome, ClientDriver, ClientEvent, MAX_STAMP_AGE,
};
use kiln_protocol::frame::{CallerFrame, PLAYOUT_LEASE};
use kiln_protocol::record::CloseReason;
use kiln_protocol::{FRAME_DURATION, Timestamp};
use tokio::sync::mpsc;

use self::apology::Apology;
use self::filler::FillerTimer;
use self::hang_up::HangUp;
use self::local::PromptPlayout;
use self::source::{Ending, Role};
use crate::FailurePrompts;
use crate::desk::Desk;
use crate::leg::{CallSource, EVENT_QUEUE_LENGTH, LegEvent, LegId, LegOutcome, StartedCall};
use crate::media::{Media, MediaEnd};
use crate::metrics::Metrics;
use crate::outbox::Outbox;
use crate::timeline::Timeline;

/// How long after a late iteration no silence is sent.
const SHEDDING_PERIOD: Duration = Duration::from_secs(1);
/// A gateway is starved while its stalls are less than this apart.
const STARVATION_PERIOD: Duration = Duration::from_millis(500);
/// After a longer stall, RTP may overtake an `INFO` key by more than a hold allows for jitter.
const MAX_SIGNALLING_LAG: Duration = Duration::from_millis(100);
/// For this long after it was cut off, a gateway may not know that its SIP calls were adopted.
const UNCERTAIN_OWNERSHIP_PERIOD: Duration = Duration::from_secs(60);

/// What all calls share.
pub(crate) struct Context {
    pub driver: ClientDriver,
    pub metrics: Metrics,
    pub outbox: Outbox,
    pub prompts: FailurePrompts,
    /// The last time that this gateway was cut off or paused.
    pub last_cut_off_at: Option<Timestamp>,
    /// The last time that this gateway reached no controller with a log quorum.
    pub last_outage_at: Option<Timestamp>,
    /// The latest value read from the clock.
    pub latest_time: Timestamp,
    /// Until this time, the CPU goes to the callers' audio. The fence already drops late agent audio.
    sheds_output_until: Timestamp,
    /// Until this time, the gateway reports that it is too slow for the fence.
    pub starved_until: Timestamp,
    /// The end of the last iteration that was too long for the fence.
    last_stall_end: Option<Timestamp>,
    /// The start of the previous iteration. No input that this one reads is older.
    previous_poll_at: Timestamp,
}

impl Context {
    pub fn new(driver: ClientDriver, prompts: FailurePrompts) -> Self {
        Self {
            driver,
            metrics: Metrics::default(),
            outbox: Outbox::default(),
            prompts,
            last_cut_off_at: None,
            last_outage_at: None,
            latest_time: Timestamp::ZERO,
            sheds_output_until: Timestamp::ZERO,
            starved_until: Timestamp::ZERO,
            last_stall_end: None,
            previous_poll_at: Timestamp::MAX,
        }
    }

    fn is_ownership_uncertain(&self, now: Timestamp) -> bool {
        (self.last_cut_off_at).is_some_and(|time| now - time < UNCERTAIN_OWNERSHIP_PERIOD)
    }

    /// Records that the sockets were last polled `interval` before `now`.
    pub fn record_poll_interval(&mut self, now: Timestamp, interval: Duration) {
        self.previous_poll_at = now - interval;
        if interval > MAX_STAMP_AGE / 2 {
            self.sheds_output_until = now + SHEDDING_PERIOD;
        }
        // A single pause is over, so moving the calls would only add gaps.
        if interval > MAX_STAMP_AGE
            && (self.last_stall_end.replace(now))
                .is_some_and(|end| now - interval < end + STARVATION_PERIOD)
        {
            self.starved_until = now + STARVATION_PERIOD;
        }
        if interval > PLAYOUT_LEASE {
            self.last_cut_off_at = Some(now);
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Phase {
    Active,
    /// The signalling task is carrying out a transfer.
    Transferring(CloseReason),
    /// The BYE has been sent, and the caller's last packets are still logged.
    HangingUp(HangUp),
    /// No further frame can be logged, so a caller who is still on the line is released: at once if this
    /// gateway closes the call, and otherwise when its source has ended or its lease does.
    Closing(CloseReason),
    /// The media path is gone. The call is left open once its frames are acknowledged.
    Disconnected,
    /// The ingest client has ended the call, so `handle` may name another one. The apology remains.
    Released,
    /// No controller knows the call, so `handle` names none.
    Local,
    Finished,
}

pub(crate) struct Call {
    pub leg_id: LegId,
    pub media: Media,
    pub timeline: Timeline,
    pub credentials: Option<CallCredentials>,
    pub handle: CallHandle,
    phase: Phase,
    /// Present while no controller serves the call. Frames are still sent.
    apology: Option<Apology>,
    /// The overflow policy's prompt in a local call, and the filler in any other.
    prompt: Option<Box<PromptPlayout>>,
    filler_timer: FillerTimer,
    /// Absent once the signalling task has been told of the end.
    events: Option<mpsc::Sender<LegEvent>>,
    role: Role,
    /// This former owner has the call again, but the carrier may not have returned to it yet.
    is_returning: bool,
    /// A controller has admitted the call or logged this source.
    has_started: bool,
    is_ringing_transfer_target: bool,
    /// The transfer attempt whose desk answered after its timeout.
    answered_attempt: Option<u32>,
    sent_frame_count: u32,
    has_carrier_state: bool,
    has_copy: bool,
    /// When this source last became the owner.
    owned_since: Timestamp,
    /// The received frames after which a copy of the call at this gateway has bridged the move.
    handover_frame_count: Option<u32>,
    /// See `SourceState::is_speech_interrupted`.
    pub is_speech_interrupted: bool,
    /// The value of `sent_frame_count` at a save of the carrier state that is not yet durable.
    unsaved_state_position: Option<u32>,
    /// The audio since the caller's last sound. Elapsed time would count a delay as silence.
    caller_silence: Duration,
    /// The agent's hang-up or transfer, while its last words play.
    requested_end: Option<CloseReason>,
    /// Why and when the source ends.
    ending: Option<(Ending, Timestamp)>,
}

impl Call {
    pub fn new(
        leg_id: LegId,
        handle: CallHandle,
        source: &CallSource,
        events: mpsc::Sender<LegEvent>,
    ) -> Self {
        Self {
            leg_id,
            media: Media::None,
            timeline: Timeline::default(),
            credentials: match source {
                CallSource::New { .. } | CallSource::Local(_) => None,
                CallSource::Invited(invitation) => Some(invitation.credentials.clone()),
                CallSource::Adopted(credentials) | CallSource::Redundant(credentials) => {
                    Some(credentials.clone())
                }
            },
            handle,
            phase: match source {
                CallSource::Local(_) => Phase::Local,
                _ => Phase::Active,
            },
            apology: None,
            prompt: None,
            filler_timer: FillerTimer::default(),
            events: Some(events),
            role: Role::from_source(source),
            is_returning: false,
            has_started: false,
            is_ringing_transfer_target: false,
            answered_attempt: None,
            sent_frame_count: 0,
            has_carrier_state: false,
            has_copy: false,
            owned_since: Timestamp::ZERO,
            handover_frame_count: None,
            is_speech_interrupted: false,
            unsaved_state_position: None,
            // The caller of a moved call may be in a pause inside her sentence.
            caller_silence: match source {
                CallSource::New { .. } | CallSource::Local(_) => Duration::MAX,
                _ => Duration::ZERO,
            },
            requested_end: None,
            ending: None,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Finished
    }

    /// Returns whether the ingest client still accepts frames and a close for the call.
    pub fn is_open(&self) -> bool {
        self.is_connected() || matches!(self.phase, Phase::HangingUp(_))
    }

    /// Returns whether it does, and the dialog has not ended.
    fn is_connected(&self) -> bool {
        matches!(self.phase, Phase::Active | Phase::Transferring(_))
    }

    /// Returns whether the agent's audio reaches the caller.
    fn can_play(&self) -> bool {
        self.is_connected() && self.apology.is_none() && !self.is_muted()
    }

    fn is_muted(&self) -> bool {
        match &self.media {
            Media::Rtp(session, _) => session.is_on_hold() || self.is_returning,
            Media::Twilio(stream) => stream.is_closing(),
            Media::None => false,
        }
    }

    fn update_playout(&self, context: &mut Context) {
        if self.is_open() {
            (context.driver.client).set_playout_stopped(self.handle, !self.can_play());
        }
    }

    pub fn handle_client_event(
        &mut self,
        now: Timestamp,
        context: &mut Context,
        event: ClientEvent,
    ) {
        match event {
            ClientEvent::AudioCancelled { .. } if self.apology.is_some() => {}
            // The next stream repeats the last 500 ms, which include this frame.
            ClientEvent::AgentFrame { .. } if !self.can_play() => self.update_playout(context),
            ClientEvent::AgentFrame { audio, .. } => {
                self.prompt = None;
                self.filler_timer.restart_silence(now);
                self.media.play_frame(now, &audio, &mut context.outbox);
                if let Media::Rtp(session, _) = &self.media {
                    (context.driver.client)
                        .defer_playout(self.handle, session.get_last_frame_time());
                }
            }
            ClientEvent::AudioCancelled { .. } => self.media.clear_audio(now, &mut self.timeline),
            ClientEvent::Acknowledged { frame_count, .. } => {
                if self
                    .unsaved_state_position
                    .take_if(|position| *position < frame_count)
                    .is_some()
                {
                    self.notify_leg(LegEvent::StateSaved);
                }
            }
            ClientEvent::Opened { credentials, .. } => {
                context.metrics.admitted_count += 1;
                self.credentials = Some(credentials);
                if !self.has_carrier_state {
                    self.notify_started(Bytes::new());
                }
            }
            ClientEvent::Adoptable { .. } if !self.has_started => self.notify_started(Bytes::new()),
            ClientEvent::Attached { carrier_state, .. } => self.notify_started(carrier_state),
            ClientEvent::StateChanged { state, .. } => self.handle_state(now, context, state),
            ClientEvent::EndRequested { .. } if context.driver.client.is_shed(self.handle) => {
                self.handle_shedding(now, context)
            }
            // Every source hears of a shedding, which may be over by the time that its event is handled.
            ClientEvent::EndRequested { reason, .. }
                if self.phase == Phase::Active && self.role.serves_caller() =>
            {
                self.requested_end = Some(reason);
                self.advance_requested_end(now, context);
            }
            // The controller repeats the request if it still applies.
            ClientEvent::Resumed { .. } => self.requested_end = None,
            ClientEvent::MoveRequested { .. } => self.redirect_stream(now),
            ClientEvent::Ended { outcome, .. } => self.handle_ended(now, context, outcome),
            ClientEvent::EndRequested { .. }
            | ClientEvent::Adoptable { .. }
            | ClientEvent::Invited(_) => {}
        }
    }

    /// Hangs up or transfers once the carrier has played the agent's last words.
    #[inline]
    fn advance_requested_end(&mut self, now: Timestamp, context: &mut Context) {
        let Some(reason) = self.requested_end.filter(|_| !self.media.is_playing()) else {
            return;
        };
        match (reason, self.check_ownership(now, context)) {
            _ if self.phase != Phase::Active => {}
            (CloseReason::Transferred | CloseReason::PlatformFailure, _) => {
                // After a failed dial, the next desk's request can precede Twilio's new stream.
                if matches!(self.media, Media::None) {
                    return;
                }
                self.phase = Phase::Transferring(reason);
                let transfer = context.driver.client.get_transfer(self.handle);
                let desk = transfer.and_then(Desk::from_transfer).map(Box::new);
                self.notify_leg(LegEvent::TransferRequested(reason, desk));
            }
            // The call may continue at another gateway, so its frames must still be logged.
            (_, None) => return,
            (_, Some(false)) => {}
            (_, Some(true)) => self.close(now, context, reason),
        }
        self.requested_end = None;
    }

    fn flush_frames(&mut self, now: Timestamp, context: &mut Context) {
        if let Media::Rtp(session, _) = &mut self.media {
            session.flush_packets(now, &mut self.timeline);
        }
        self.timeline.flush_partial_frame();
        self.send_frames(now, context);
    }

    /// Sends the frames that a media operation completed, then acts on its `result`.
    #[inline]
    pub fn handle_media_result(
        &mut self,
        now: Timestamp,
        context: &mut Context,
        result: Result<(), MediaEnd>,
    ) {
        self.send_frames(now, context);
        if let Media::Rtp(session, _) = &self.media
            && session.may_withhold_speech(now)
            && self.is_open()
        {
            (context.driver.client).record_withheld_speech(now, self.handle);
        }
        let Err(end) = result else {
            return self.advance_requested_end(now, context);
        };
        self.media = Media::None;
        match end {
            MediaEnd::HungUp if self.is_open() => {
                self.flush_frames(now, context);
                self.phase = Phase::Closing(CloseReason::CallerHungUp);
                context.driver.client.report_stream_stop(now, self.handle);
            }
            MediaEnd::HungUp => {}
            MediaEnd::Failed => self.close(now, context, CloseReason::Lost),
            MediaEnd::TimedOut if self.is_open() => {
                self.flush_frames(now, context);
                self.phase = Phase::Disconnected;
                context
                    .driver
                    .client
                    .report_stream_timeout(now, self.handle);
            }
            MediaEnd::Disconnected | MediaEnd::TimedOut => self.end_source(now, context),
        }
    }

    pub fn update_hold(&mut self, now: Timestamp, context: &mut Context) {
        let Media::Rtp(session, _) = &mut self.media else {
            self.timeline.logs_input_on_hold = true;
            return self.timeline.set_hold(now, self.is_ringing_transfer_target);
        };
        // A leg's first frame must show that the carrier has moved, and a hold generates frames.
        let is_held_by_caller = session.is_on_hold() && !session.is_move_pending();
        let is_on_hold = is_held_by_caller || self.is_ringing_transfer_target;
        session.set_hold(now, is_on_hold, &mut self.timeline);
        self.update_playout(context);
    }

    pub fn report_continuity(&mut self) {
        if let Media::Rtp(session, _) = &mut self.media
            && self.role.serves_caller()
            && let Some(is_continuous) = session.poll_continuity_change()
        {
            self.notify_leg(LegEvent::ContinuityChanged(is_continuous));
        }
        if let Media::Rtp(session, _) = &mut self.media
            && self.role.serves_caller()
            && let Some(sends_all_silence) = session.poll_suppression_change()
        {
            self.notify_leg(LegEvent::SuppressionChanged { sends_all_silence });
        }
    }

    pub fn report_confirmed_source(&mut self) {
        if let Media::Rtp(session, _) = &mut self.media
            && self.role.serves_caller()
            && let Some(source) = session.poll_confirmed_source()
        {
            self.notify_leg(LegEvent::SourceConfirmed(source));
        }
    }

    pub fn request_probe(&self) {
        if self.is_open() && self.role.serves_caller() && matches!(self.media, Media::Rtp(..)) {
            self.notify_leg(LegEvent::ProbeRequested);
        }
    }

    fn close(&mut self, now: Timestamp, context: &mut Context, reason: CloseReason) {
        if self.is_local() {
            return self.finish(LegOutcome::Completed);
        }
        if self.is_connected() && !self.start_hang_up(now, context, reason) {
            self.send_close(now, context, reason);
        }
    }

    fn send_close(&mut self, now: Timestamp, context: &mut Context, reason: CloseReason) {
        let reason = (self.apology).map_or(reason, |_| CloseReason::PlatformFailure);
        if let (CloseReason::CallerHungUp, Media::Rtp(session, _)) = (reason, &mut self.media) {
            session.handle_hang_up(now, &mut self.timeline);
        }
        self.flush_frames(now, context);
        self.phase = Phase::Closing(reason);
        (context.driver.client).close_transferred_call(
            now,
            self.handle,
            reason,
            self.answered_attempt,
        );
        if self.is_discarding_caller() {
            self.release_carrier(LegOutcome::Completed);
        }
    }

    /// Returns whether the agent has ended the call while the caller's audio still arrives here.
    fn is_discarding_caller(&self) -> bool {
        matches!(
            self.phase,
            Phase::Closing(CloseReason::AgentHungUp | CloseReason::Transferred)
        ) && self.role.serves_caller()
            && !matches!(self.media, Media::None)
    }

    pub fn handle_timeout(&mut self, now: Timestamp, context: &mut Context) {
        if let Phase::HangingUp(hang_up) = self.phase {
            return self.advance_hang_up(now, context, hang_up);
        }
        self.timeline.handle_timeout(now);
        let is_connected = self.is_open() || matches!(self.phase, Phase::Released | Phase::Local);
        if let Media::Rtp(session, _) = &mut self.media {
            session.set_sending(is_connected && self.role.serves_caller());
            if now < context.sheds_output_until {
                session.defer_silence(context.sheds_output_until);
            }
        }
        let result = (self.media).handle_timeout(now, &mut self.timeline, &mut context.outbox);
        if self.apology.is_some() {
            self.advance_apology(now, context);
        }
        self.advance_prompt(now, context);
        self.handle_media_result(now, context, result);
        if let Some((ending, _)) = self.ending.take_if(|(_, due_at)| now >= *due_at) {
            self.complete_ending(now, context, ending);
        }
    }

    #[inline]
    pub fn poll_timeout(&self) -> Timestamp {
        if let Phase::HangingUp(hang_up) = self.phase {
            return self.get_close_time(hang_up);
        }
        (self.media.poll_timeout())
            .min(self.timeline.poll_timeout())
            .min(
                self.prompt
                    .as_ref()
                    .map_or(Timestamp::MAX, |prompt| prompt.due_at),
            )
            .min(self.ending.map_or(Timestamp::MAX, |(_, due_at)| due_at))
            .min(
                self.apology
                    .map_or(Timestamp::MAX, |apology| apology.due_at),
            )
    }

    #[inline]
    fn send_frames(&mut self, now: Timestamp, context: &mut Context) {
        if self.is_local() {
            return self.report_keys();
        }
        let is_open = self.is_open();
        // A frame is logged with the playout position, so it must not predate the last agent frame.
        let received_at = now.max(context.latest_time);
        let logs_late_packets = is_open && !self.is_redundant();
        for (index, samples) in self
            .timeline
            .late_packets
            .drain(..)
            .filter(|_| logs_late_packets)
        {
            let sequence = self.sent_frame_count.saturating_add_signed(index);
            (context.driver.client).send_late_packet(now, self.handle, sequence, samples.into());
        }
        let is_backlog = received_at - context.previous_poll_at > MAX_SIGNALLING_LAG
            && matches!(self.media, Media::Rtp(..))
            && !self.is_redundant();
        let drain_timeout = self.get_drain_timeout();
        for mut frame in self.timeline.drain_frames() {
            if frame.is_speech || frame.keypad != 0 {
                self.caller_silence = Duration::ZERO;
            } else if frame.flags & CallerFrame::LOST == 0 {
                self.caller_silence = self.caller_silence.saturating_add(FRAME_DURATION);
            }
            if !is_open {
                continue;
            }
            if frame.flags & (CallerFrame::LOST | CallerFrame::SUPPRESSED | CallerFrame::ON_HOLD)
                == 0
            {
                if let Some((Ending::Retired, due_at)) = &mut self.ending {
                    *due_at = now + drain_timeout;
                }
                if let Some(count) = &mut self.handover_frame_count {
                    *count = count.saturating_sub(1);
                }
            }
            if frame.flags & (CallerFrame::LOST | CallerFrame::REVEALS_LOSS) != 0
                && self.media.may_have_caused_loss(now)
            {
                frame.flags |= CallerFrame::CLIENT_LOSS;
            }
            // Signalling may not have delivered its own backlog of `INFO` keys yet, so these frames must
            // not end a hold. With `PLAYOUT_LOSS`, the flag would mean that only late audio was lost.
            if is_backlog
                && matches!(self.media, Media::Rtp(..))
                && frame.flags & CallerFrame::PLAYOUT_LOSS == 0
            {
                frame.flags |= CallerFrame::PLAYOUT_LATE;
            }
            self.sent_frame_count += 1;
            context.metrics.caller_frame_count += 1;
            context.metrics.lost_frame_count += u64::from(frame.flags & CallerFrame::LOST != 0);
            context.driver.client.send_flagged_frame(
                now,
                received_at,
                self.handle,
                &frame.audio,
                frame.flags,
                frame.keypad,
            );
        }
    }

    fn handle_ended(&mut self, now: Timestamp, context: &mut Context, outcome: CallOutcome) {
        let has_media = !matches!(self.media, Media::None);
        let outcome = match (outcome, std::mem::replace(&mut self.phase, Phase::Released)) {
            (CallOutcome::Refused, _) => {
                context.metrics.refused_count += 1;
                LegOutcome::Refused
            }
            _ if self.is_redundant() => LegOutcome::Completed,
            (CallOutcome::Superseded | CallOutcome::Abandoned, _) | (_, Phase::Disconnected) => {
                LegOutcome::Moved
            }
            (_, Phase::Closing(CloseReason::PlatformFailure)) => LegOutcome::Aborted,
            (_, Phase::Closing(_) | Phase::HangingUp(_)) => LegOutcome::Completed,
            _ if self.apology.is_some() => return,
            _ if self.has_started && !self.role.serves_caller() => LegOutcome::Moved,
            _ if has_media && self.has_started => return self.start_apology(now, context),
            (CallOutcome::Lost, _) => LegOutcome::Failed,
            (CallOutcome::Shed, _) => LegOutcome::Shed,
            (CallOutcome::Closed | CallOutcome::UnknownCall, _) => LegOutcome::Completed,
        };
        self.finish(outcome);
    }

    fn finish(&mut self, outcome: LegOutcome) {
        self.phase = Phase::Finished;
        self.end_leg(outcome);
    }

    fn end_leg(&mut self, outcome: LegOutcome) {
        if let Some(events) = self.events.take() {
            // `notify_leg` leaves a slot free, so this fails only if the task has ended.
            let _ = events.try_send(LegEvent::Ended(outcome));
        }
    }

    fn notify_started(&mut self, carrier_state: Bytes) {
        self.has_started = true;
        if let Some(credentials) = self.credentials.clone() {
            self.notify_leg(LegEvent::Started(StartedCall {
                credentials,
                carrier_state,
            }));
        }
    }

    pub fn notify_leg(&self, event: LegEvent) {
        // Probes repeat, so they must not fill the queue of a busy task.
        let reserved_count = match event {
            LegEvent::ProbeRequested => EVENT_QUEUE_LENGTH - 1,
            _ => 1,
        };
        if let Some(events) = &self.events
            && events.capacity() > reserved_count
        {
            let _ = events.try_send(event);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_stalls_are_starvation() {
        let driver = ClientDriver::with_seed(Default::default(), 0);
        let mut context = Context::new(driver, Default::default());
        for (time_ms, expected) in [(1000, false), (3000, false), (3800, true)] {
            let now = Timestamp::from_millis(time_ms);
            context.record_poll_interval(now, Duration::from_millis(400));
            assert_eq!(now < context.starved_until, expected, "{time_ms}");
        }
    }
}
