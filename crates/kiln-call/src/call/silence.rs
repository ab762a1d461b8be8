//! Bounds dead air: fillers while the platform is late, and prompts while the caller is silent.

use std::time::Duration;

use kiln_protocol::Timestamp;
use kiln_protocol::dialogue::Ending;
use kiln_protocol::record::{ConsentStepKind, EpochCause, Record, record::Kind};

use super::turn::{OpenTurn, Wait};
use super::{Call, Client};
use crate::due_prompt::DuePrompt;
use crate::timing::to_duration;
use crate::{Context, PromptKind, Prompts};

/// No filler starts this soon after a turn's wait, when the reply is about to be ready.
const FILLER_GRACE: Duration = Duration::from_millis(600);
/// Speech that follows a long silence has this long to start before a filler plays, unless `tts` is full.
const OVERDUE_SPEECH_MS: u32 = 400;
/// After this many fillers for one reply, their interval grows by half.
const FILLERS_BEFORE_BACKOFF: u32 = 2;
/// Logged fillers belong to one wait if at most this many `filler_delay_ms` separate them.
const MAX_FILLER_DELAY_COUNT: u32 = 5;
/// Silence after a sound without words before the caller is asked to repeat.
const UNRECOGNIZED_SOUND_WAIT_MS: u32 = 2_500;
/// Silence after a gap before the caller is asked to repeat.
const GAP_WAIT_MS: u32 = 800;
/// Silence after a loss that may hide the approval key before the request is repeated.
const LOST_KEY_WAIT: Duration = Duration::from_millis(1_500);
/// The longest silence that a plan may allow.
const MAX_REPROMPT_DELAY_MS: u32 = 600_000;
/// A call whose open turn has a longer transcript is transferred. This bounds its memory.
const MAX_TRANSCRIPT_BYTES: usize = 32 * 1024;
/// A call with more utterances that await their transcripts is transferred.
const MAX_PENDING_UTTERANCES: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Silence {
    /// Silence before this time does not count: the call was elsewhere, on hold or prompted.
    pub counted_from: Timestamp,
    /// When a filler plays if overdue speech has not started.
    overdue_filler_time: Option<Timestamp>,
    /// The wait after something that may have been an answer but yielded no words.
    missed_answer: Option<Wait>,
    /// The caller was asked to repeat late words, and still has time to.
    pub is_repetition_awaited: bool,
    /// A request for consent was repeated since the caller's last words.
    has_repeated_request: bool,
    /// Prompts since the caller's last words or the last reply.
    reprompt_count: u32,
    /// When the first filler since the last reply audio was due.
    late_since: Option<Timestamp>,
    /// Fillers since `late_since`.
    filler_count: u32,
    /// When an earlier owner's last filler started.
    restored_filler_at: Timestamp,
}

impl Silence {
    pub fn note_words(&mut self) {
        self.overdue_filler_time = None;
        self.is_repetition_awaited = false;
        self.has_repeated_request = false;
        self.missed_answer = None;
        self.reprompt_count = 0;
    }

    pub fn note_unrecognized_sound(&mut self, end_frame: u32) {
        self.missed_answer = Some(Wait {
            start_frame: end_frame,
            duration_ms: UNRECOGNIZED_SOUND_WAIT_MS,
        });
    }

    pub fn note_gap(&mut self, end_frame: u32) {
        self.missed_answer = Some(Wait {
            start_frame: end_frame,
            duration_ms: GAP_WAIT_MS,
        });
    }

    pub fn note_reply(&mut self) {
        self.overdue_filler_time = None;
        self.missed_answer = None;
        self.late_since = None;
        self.reprompt_count = 0;
    }

    /// Continues an earlier owner's wait for a reply. `record` was appended by `time`.
    pub fn restore_fillers(
        &mut self,
        record: &Record,
        prompts: &Prompts,
        time: Timestamp,
        context: &Context,
    ) {
        match &record.kind {
            Some(Kind::SegmentStarted(segment))
                if segment.is_fixed_prompt
                    && segment.text == prompts.get_prompt(PromptKind::Filler).text =>
            {
                self.forget_old_fillers(time, context);
                if self.late_since.is_none() {
                    (self.late_since, self.filler_count) = (Some(time), 0);
                }
                self.filler_count += 1;
                self.restored_filler_at = time;
            }
            Some(Kind::SegmentStarted(_) | Kind::PlatformFailed(_)) => {
                (self.late_since, self.filler_count) = (None, 0);
                self.restored_filler_at = Timestamp::ZERO;
            }
            _ => {}
        }
    }

    /// Schedules a filler before speech that the caller has already waited for, and returns its time.
    pub fn expect_overdue_speech(&mut self, context: &Context) -> Timestamp {
        let delay_ms = OVERDUE_SPEECH_MS * u32::from(!context.load.has_tts_backlog);
        *(self.overdue_filler_time).insert(context.now + to_duration(delay_ms))
    }

    /// Returns whether a filler has played since the last reply audio.
    pub fn has_played_filler(&self) -> bool {
        self.late_since.is_some()
    }

    /// Ends a restored wait that has had no filler shortly before `time`.
    pub fn forget_old_fillers(&mut self, time: Timestamp, context: &Context) {
        let max_interval = to_duration(context.settings.filler_delay_ms * MAX_FILLER_DELAY_COUNT);
        if time > self.restored_filler_at + max_interval {
            self.late_since = None;
        }
    }

    /// Returns the silence before the next filler.
    pub fn get_filler_delay(&self, context: &Context) -> Duration {
        let is_repeated = self.late_since.is_some() && self.filler_count >= FILLERS_BEFORE_BACKOFF;
        to_duration(context.settings.filler_delay_ms) * (2 + u32::from(is_repeated)) / 2
    }

    pub fn note_goodbye(&mut self, context: &Context) {
        self.reprompt_count = context.settings.max_reprompts + 1;
    }

    /// Returns whether the last prompt was the goodbye.
    pub fn has_said_goodbye(&self, context: &Context) -> bool {
        self.reprompt_count > context.settings.max_reprompts
    }
}

impl Call {
    /// Returns whether the caller's turn is over, so that audio could start now.
    pub fn has_turn_ended(&mut self, context: &Context) -> bool {
        let turn = self.assess_turn(context);
        self.client == Client::Streaming
            && self.recognizer.is_idle()
            && (self.find_gate_wait(turn.as_ref()))
                .is_none_or(|wait| self.has_wait_ended(wait, context.now))
    }

    pub(super) fn advance_silence(&mut self, turn: Option<&OpenTurn>, context: &mut Context) {
        if turn.is_some_and(|turn| turn.input.transcript.len() > MAX_TRANSCRIPT_BYTES)
            || self.recognizer.iter_pending().count() > MAX_PENDING_UTTERANCES
            || self.recognizer.is_saturated()
        {
            return self.start_failure_transfer(
                "the caller's turn exceeds the limits on its length",
                context,
            );
        }
        self.queue_due_prompt(turn.is_some(), context);
        if self.line.is_on_hold
            || self.playout.is_running()
            || self.playout.clips.iter().any(|clip| clip.step_id.is_none())
        {
            self.silence.overdue_filler_time = None;
            return;
        }
        let is_agent_late = turn.is_some()
            || !self.recognizer.is_caller_silent()
            || ((self.is_result_awaited() || self.actions.has_foreground_request())
                && !self.is_consent_unanswered(context))
            || self.has_unfinished_speech();
        let silent_since = (self.playout.next_due)
            .max(self.line.estimate_time(self.history.word_end_frame))
            .max(self.silence.counted_from);
        let prompt = if is_agent_late {
            self.choose_filler(turn, silent_since, context)
        } else {
            (self.silence.late_since, self.silence.overdue_filler_time) = (None, None);
            self.choose_reprompt(silent_since, context)
        };
        if let Some(kind) = prompt {
            if kind == PromptKind::Goodbye {
                self.due_prompt = DuePrompt::new(kind);
            }
            self.queue_prompt(kind, context);
            self.silence.counted_from = context.now;
            self.wakeup.wake_at_frame(self.line.frame_count + 1);
        }
    }

    fn choose_filler(
        &mut self,
        turn: Option<&OpenTurn>,
        silent_since: Timestamp,
        context: &mut Context,
    ) -> Option<PromptKind> {
        if self.silence.late_since.is_none() {
            self.silence.filler_count = 0;
        }
        let mut due = (self.silence.overdue_filler_time)
            .unwrap_or(silent_since + self.silence.get_filler_delay(context));
        if let Some(wait) = self.find_gate_wait(turn) {
            if !self.has_wait_ended(wait, context.now) {
                return None;
            }
            // After a gap the caller has also waited through the outage.
            if turn.is_none_or(|turn| !turn.input.has_gap) {
                due = due.max(self.estimate_wait_end(wait) + FILLER_GRACE);
            }
        }
        // Audio that is about to pass the gate needs no filler.
        if !self.wakeup.has_passed(due, context.now)
            || self.playout.has_playable_audio(self.durable_step)
        {
            return None;
        }
        let late_since = *self.silence.late_since.get_or_insert(context.now);
        if context.now - late_since >= to_duration(context.settings.reply_timeout_ms) {
            self.silence.late_since = None;
            self.start_failure_transfer("no reply within `reply_timeout_ms`", context);
            return None;
        }
        if self
            .playout
            .clips
            .iter()
            .any(|clip| clip.start_index.is_some() && !clip.is_complete())
        {
            // A filler cannot start inside a clip, so the reply restarts at its next word.
            self.raise_epoch(EpochCause::StageFailure, context.now, context);
        }
        self.silence.overdue_filler_time = None;
        self.silence.filler_count += 1;
        context.metrics.fillers += 1;
        Some(PromptKind::Filler)
    }

    fn choose_reprompt(
        &mut self,
        silent_since: Timestamp,
        context: &mut Context,
    ) -> Option<PromptKind> {
        if self.repeat_requests.is_due() && !self.is_consent_pending() {
            self.silence.missed_answer = None;
            self.silence.is_repetition_awaited = true;
            return Some(PromptKind::SayAgain);
        }
        let planned_delay_ms = self
            .history
            .reprompt_delay_ms
            .map(|delay_ms| delay_ms.clamp(1_000, MAX_REPROMPT_DELAY_MS));
        let mut due = silent_since
            + to_duration(planned_delay_ms.unwrap_or(context.settings.reprompt_delay_ms));
        // Equal waits would never let a slower caller answer.
        if self.silence.has_repeated_request && self.is_consent_unanswered(context) {
            due += to_duration(context.settings.reprompt_delay_ms / 2);
        }
        // What the line lost while the agent was speaking was not an answer. Resending the last frames
        // during an outage moves `next_due`, but not the frame that reports them as played.
        let missed_answer = (self.silence.missed_answer).filter(|wait| {
            self.line.estimate_time(wait.start_frame) >= self.playout.next_due
                || self
                    .playout
                    .count_frames_since_playout(wait.start_frame + 1)
                    > 0
        });
        // A caller who asked for time makes noise while searching.
        if let Some(wait) = missed_answer.filter(|_| planned_delay_ms.is_none()) {
            due = due.min(self.estimate_wait_end(wait));
        }
        if self.is_consent_unanswered(context)
            && let Some(end_frame) = self.consents.losses.find_hidden_key_end()
            && self.line.estimate_time(end_frame) >= self.playout.next_due
        {
            due = due.min(self.line.estimate_time(end_frame) + LOST_KEY_WAIT);
        }
        // The late words may be the answer.
        if self.is_consent_unanswered(context) && self.repeat_requests.may_hide_consent_answer() {
            due = due.min(silent_since + LOST_KEY_WAIT);
        }
        if !self.wakeup.has_passed(due, context.now) {
            return None;
        }
        let is_ending_due = std::mem::take(&mut self.silence.is_repetition_awaited)
            && self.history.ending != Ending::Continue;
        if is_ending_due || self.silence.has_said_goodbye(context) {
            return None;
        }
        self.silence.missed_answer = None;
        context.metrics.reprompts += 1;
        if self.is_consent_unanswered(context) {
            self.silence.has_repeated_request = true;
            self.repeat_request(ConsentStepKind::Request, context);
            self.silence.expect_overdue_speech(context);
            return None;
        }
        self.silence.reprompt_count += 1;
        Some(match missed_answer {
            _ if self.silence.has_said_goodbye(context) => PromptKind::Goodbye,
            // Repeated sounds without words may be noise on a line that the caller has left.
            Some(_) if self.silence.reprompt_count != 2 => PromptKind::SayAgain,
            _ => PromptKind::StillThere,
        })
    }
}
