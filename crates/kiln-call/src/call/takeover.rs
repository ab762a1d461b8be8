//! Rebuilds a call from its log, and continues it when a client connects.

use std::time::Duration;

use kiln_protocol::frame::{CallerFrame, LONG_FENCE_AGE};
use kiln_protocol::record::{EpochCause, PlayoutPosition, Record, record::Kind};
use kiln_protocol::{CallId, FRAME_DURATION, Timestamp};

use super::{Call, Client, Phase, SnapshotError};
use crate::actions::StartTime;
use crate::late_speech::LateSpeech;
use crate::line::Line;
use crate::timing::to_frame_count;
use crate::{Context, PromptKind, Receipt};

/// A new owner replays at most this much unconfirmed silence.
const MAX_UNVERIFIED_REPLAY_FRAMES: u32 = to_frame_count(4_000);

/// What a new owner has recovered of a call's log. All of it is durable on a quorum.
#[derive(Clone, Copy, Debug)]
pub struct RestoredLog<'a> {
    /// The call.
    pub call_id: CallId,
    /// The new owner's term.
    pub term: u32,
    /// Wall-clock time since [`CallId::unix_ms`]. It only limits how long actions are retried.
    pub age: Duration,
    /// For at least this long, nothing had been appended to the log.
    pub idle_duration: Duration,
    /// A gateway may still deliver frames, so the log stays open until [`Call::defer_log_close`].
    pub has_open_source: bool,
    /// The control records, in order.
    pub records: &'a [Record],
    /// How many records the first snapshot among `records` replaces. With 0, snapshots are ignored.
    pub omitted_record_count: u32,
    /// The index in the call of the first of `frames`. It is at most a value that
    /// [`Call::get_replay_start`] or [`Call::find_replay_start`] returned for a prefix of the log.
    pub first_frame: u32,
    /// The frames from `first_frame` to the end of the log.
    pub frames: &'a [CallerFrame],
}

impl RestoredLog<'_> {
    /// Returns bounds on when `record` was appended. The frames before and after it take real time,
    /// and after the line has closed it has the call's age.
    fn estimate_record_time(
        &self,
        record: &Record,
        is_line_closed: bool,
        now: Timestamp,
    ) -> StartTime {
        if is_line_closed {
            let record_age = record.call_age_ms.map_or(self.age, Duration::from_millis);
            return StartTime {
                earliest: now - self.age.saturating_sub(record_age),
                latest: now,
            };
        }
        let end_frame = self.first_frame + self.frames.len() as u32;
        let latest = now - FRAME_DURATION * end_frame.saturating_sub(record.frame_count);
        let earliest = now - self.age.saturating_sub(FRAME_DURATION * record.frame_count);
        StartTime {
            earliest: earliest.min(latest),
            latest,
        }
    }
}

impl Call {
    /// Returns the first frame that a new owner would need, once the records output so far are in
    /// the log.
    #[inline]
    pub fn get_replay_start(&self) -> u32 {
        // The last frame has the playout position.
        let last_frame = self
            .line
            .frame_count
            .saturating_sub(self.line.lost_run_length + 1);
        // The last verified frame bounds the gap that a later packet or a new leg may reveal.
        let last_frame = (self.line.get_unverified_start().saturating_sub(1)).clamp(
            last_frame.saturating_sub(MAX_UNVERIFIED_REPLAY_FRAMES),
            last_frame,
        );
        let context_start = self.late_speech.get_replay_start(self.line.frame_count);
        self.recognizer
            .find_pending_start(last_frame)
            .min(context_start)
    }

    /// Returns a frame from which a new owner can replay, given only the control `records`. It is
    /// usually earlier than [`Self::get_replay_start`].
    pub fn find_replay_start(records: &[Record]) -> u32 {
        let find_start = |record: &Record| match &record.kind {
            // A key press during the utterance is logged before it.
            Some(Kind::UtteranceFinalized(utterance)) if !utterance.is_keypad => {
                Some(utterance.end_frame)
            }
            Some(Kind::StepCommitted(commit)) if commit.step == 0 => Some(commit.end_frame),
            _ => None,
        };
        records
            .iter()
            .rev()
            .find_map(find_start)
            .unwrap_or(0)
            .saturating_sub(1)
            .min(LateSpeech::find_replay_start(records))
    }

    /// Returns whether a change of owner now would be inaudible and would repeat no tool request.
    pub fn can_move(&self) -> bool {
        self.attempt.is_none()
            && self.actions.is_empty()
            && !self.consents.is_result_expected()
            && self.phase == Phase::Talking
            && !self.has_unfinished_speech()
    }

    /// Rebuilds a call under a new term.
    ///
    /// `played` is the position of the client that resumes it. Without one the call is an orphan:
    /// it finishes its released actions, and after `resume_timeout_ms` parks the others and closes.
    pub fn restore(
        log: RestoredLog,
        played: Option<PlayoutPosition>,
        context: &mut Context,
    ) -> Result<Self, SnapshotError> {
        let mut call = Self::new(log.call_id, log.term, log.age, context);
        if log.has_open_source {
            call.log_open_until = Timestamp::MAX;
        }
        let is_line_open =
            !(log.records.iter()).any(|record| matches!(record.kind, Some(Kind::LineClosed(_))));
        for record in call.skip_to_snapshot(log.records, log.omitted_record_count)? {
            call.apply_record(record, context);
            let mut time =
                log.estimate_record_time(record, call.phase.is_line_closed(), context.now);
            // Frames cover the whole time of an open line, and do not depend on wall clocks.
            if is_line_open {
                time.earliest = time.latest;
            }
            call.restore_progress(record, time, context);
        }
        call.actions.mark_inherited(context.now);
        call.silence.forget_old_fillers(context.now, context);
        call.requester.turn = call.history.last_step.turn;
        call.needs_takeover_epoch = true;
        call.restore_ending(context);
        call.line = Line::new(log.first_frame, context.now);
        call.recognizer.restore_detector(log.records);
        call.late_speech
            .restore_context(log.first_frame, log.frames);
        for frame in log.frames {
            call.push_frame(frame, context);
        }
        // The frames of a leg that has played nothing, such as a transfer's, have no position.
        if let Some(played) = log
            .records
            .iter()
            .rev()
            .find_map(|record| match &record.kind {
                Some(Kind::EpochRaised(raised)) => raised.played,
                _ => None,
            })
        {
            call.playout.update_position(played, 0);
        }
        call.line.reset_clock(context.now);
        call.line.restored_end = Some((call.line.frame_count, context.now - log.idle_duration));
        if let Some(played) = played.filter(|_| !call.phase.is_line_closed()) {
            call.client = Client::Connecting(played);
        }
        call.advance_state(context);
        Ok(call)
    }

    /// Restores what followed `record`, which is applied and became durable at `time`.
    pub(super) fn restore_progress(
        &mut self,
        record: &Record,
        time: StartTime,
        context: &mut Context,
    ) {
        if let Some(Kind::RetryDeferred(deferred)) = record.kind {
            self.actions.defer_retry(deferred, time.earliest);
        }
        self.consents.restore_storing_time(time.latest);
        let prompts = self.history.get_prompts(context);
        self.silence
            .restore_fillers(record, prompts, time.latest, context);
        if let Some(receipt) = record.kind.as_ref().and_then(Receipt::for_record) {
            self.apply_durable_record(receipt, time, context);
        }
    }

    /// Starts the conversation with a client whose first frames have arrived.
    pub(super) fn start_streaming(&mut self, played: PlayoutPosition, context: &mut Context) {
        self.client = Client::Streaming;
        self.has_stream_stopped = false;
        self.line.reset_clock(context.now);
        self.playout.update_position(played, self.line.frame_count);
        if std::mem::take(&mut self.needs_takeover_epoch) {
            self.raise_epoch(EpochCause::Takeover, context.now, context);
            // Otherwise the caller would never learn that some words were missed.
            // A reply that is due comes first, since each takeover would restart the prompt.
            if self.recognizer.is_idle()
                && self.repeat_requests.is_prompt_unheard
                && self.history.iter_turn_utterances().next().is_none()
                && !self.has_unfinished_speech()
            {
                self.pending_prompt = Some(PromptKind::SayAgain);
            }
        }
        // The previous owner may have been about to play a filler.
        let filler_due = match self.has_unfinished_speech() {
            true => self.silence.expect_overdue_speech(context),
            false => context.now,
        };
        self.silence.counted_from = filler_due - self.silence.get_filler_delay(context);
        if self.has_unfinished_speech() {
            self.playout.interrupted_at = Some(context.now - LONG_FENCE_AGE);
        }
        self.playout.rewind(0, context);
        self.send_end_request(context);
        let has_open_turn = self.requester.turn > self.history.last_step.turn;
        if !has_open_turn
            && self.playout.clips.is_empty()
            && self.history.needs_greeting(self.playout.played)
        {
            self.pending_prompt = Some(PromptKind::Greeting);
        }
    }
}
