//! Follows the call's media paths: changes of source, and whether any source can play.

use kiln_protocol::dialogue::StepInput;
use kiln_protocol::record::record::Kind;
use kiln_protocol::record::{PlayoutPosition, Record};
use kiln_protocol::worker::Transcript;
use kiln_protocol::{Epoch, FRAME_DURATION, Timestamp};

use super::{Call, Client};
use crate::timing::to_frame_count;
use crate::{Context, RequestId};

/// A failed gateway may have reported this much audio as played that never reached the carrier.
const UNDELIVERED_FRAME_COUNT: u32 = to_frame_count(500);
/// At most this much of a gap between sources counts as a pause, which may have begun inside it.
const MAX_GAP_PAUSE_MS: u32 = 2_000;

impl Call {
    /// Stops the conversation until [`Self::resume_playout`]. The caller's frames are still recognized.
    pub fn suspend_playout(&mut self, context: &mut Context) {
        if !self.phase.is_line_closed() {
            self.client = Client::Suspended { since: context.now };
            self.needs_takeover_epoch = true;
            self.advance_state(context);
        }
    }

    /// Starts the wait for the next stream anew.
    pub fn restart_resume_timeout(&mut self, context: &Context) {
        self.last_frame_at = context.now;
        if let Client::Suspended { since } = &mut self.client {
            *since = context.now;
        }
    }

    /// Returns the number that the call came from.
    pub fn get_caller_number(&self) -> &str {
        &self.history.caller_number
    }

    /// Keeps the call open, because its move waits for the carrier.
    pub fn record_waiting_move(&mut self, now: Timestamp) {
        self.move_reported_at = now;
    }

    /// Continues the conversation at the next frame, with a client whose position is `played`.
    pub fn resume_playout(
        &mut self,
        played: PlayoutPosition,
        is_new_owner: bool,
        context: &mut Context,
    ) {
        if self.phase.is_line_closed() {
            return;
        }
        self.recall_audio(context);
        if is_new_owner {
            self.playout.fence.forget_client();
        }
        let position = &mut self.playout.played;
        if is_new_owner
            && (self.history.replies.iter())
                .any(|reply| reply.count_heard_words(*position) < reply.word_count)
        {
            position.frame_count = position.frame_count.saturating_sub(UNDELIVERED_FRAME_COUNT);
        }
        self.client = Client::Connecting(played);
        self.needs_takeover_epoch = true;
        self.advance_state(context);
    }

    /// Handles the client's report that it played a prompt of its own after `frame_count` frames of `epoch`.
    pub fn handle_interruption(&mut self, epoch: Epoch, frame_count: u32, context: &mut Context) {
        if self.phase.is_line_closed() {
            return;
        }
        self.append_record(Kind::PlayoutInterrupted(Default::default()), context);
        if epoch == self.requester.epoch && self.client == Client::Streaming {
            match frame_count {
                0 => self.handle_rewind(epoch, 0, context),
                _ => self.resume_playout(PlayoutPosition { epoch, frame_count }, false, context),
            }
        }
        // An attempt's input may have changed.
        self.wakeup.wake_at_frame(0);
    }

    /// Returns whether a change of gateway now would fall in no utterance, and in a payout only if
    /// the caller needs to hear something.
    pub fn is_caller_silent(&self) -> bool {
        self.recognizer.is_idle() && (self.playout.is_running() || !self.has_open_action())
    }

    /// Returns whether it would fall in neither, while the agent speaks, so that the caller is unlikely to start.
    pub fn is_caller_listening(&self) -> bool {
        self.recognizer.is_idle() && self.playout.is_running() && !self.has_open_action()
    }

    /// Returns whether the caller's frames have stopped in an utterance.
    pub fn is_speech_interrupted(&self, now: Timestamp) -> bool {
        self.recognizer.is_in_utterance() && now - self.last_frame_at > FRAME_DURATION
    }

    fn has_open_action(&self) -> bool {
        !self.actions.is_empty() || self.consents.is_result_expected()
    }

    /// Handles a record of the media paths, which the host has appended.
    pub fn handle_media_record(&mut self, kind: &Kind, context: &mut Context) {
        let frame_count = self.line.frame_count;
        // Twilio's copy of a stream has no key presses.
        let is_typing = (self.history.utterances.last()).is_some_and(|last| last.is_keypad);
        if matches!(kind, Kind::LegStarted(started) if is_typing || !started.is_continuous())
            && !self.is_in_transfer()
        {
            // The current utterance goes on, because a short gap may fall inside a word.
            // The previous source can no longer report a loss in its suppressed frames.
            self.log_gap(self.line.get_unverified_start()..frame_count, context);
            self.silence.note_gap(frame_count);
        }
        if let Kind::LegStarted(started) = kind {
            // After a takeover, `gap_ms` rests on wall clocks.
            let restored_end = self.line.restored_end.filter(|end| end.0 == frame_count);
            let last_frame_at = restored_end.map_or(self.last_frame_at, |end| end.1);
            let observed_ms = (context.now - last_frame_at).as_millis() as u32;
            self.line.leg_gap = (
                frame_count,
                started.gap_ms.min(observed_ms).min(MAX_GAP_PAUSE_MS),
            );
        }
        self.apply_record(
            &Record {
                frame_count,
                kind: Some(kind.clone()),
                ..Default::default()
            },
            context,
        );
        self.advance_state(context);
    }

    pub(super) fn log_late_transcript(
        &mut self,
        id: RequestId,
        transcript: &Transcript,
        context: &mut Context,
    ) {
        if let Some(late) = self.late_speech.handle_transcript(id, transcript) {
            self.append_record(Kind::LateTranscript(late), context);
        }
    }

    /// Adds a long gap to a turn's `input` while the caller has yet to be asked for late words.
    pub(super) fn report_late_words(&self, input: &mut StepInput) {
        if self.repeat_requests.is_due() {
            (input.has_gap, input.is_gap_short) = (true, None);
        }
    }
}
