//! The inputs of a call, and the pass that follows each one.
//!
//! An input only updates state. [`Call::advance_state`] then compares the state with what should be
//! happening and acts on the difference, so the order of inputs needs no special cases. Most
//! frames skip that pass.

mod attempt;
mod cancellation;
mod closing_step;
mod consent;
mod consent_playout;
mod consent_steps;
mod ending;
mod frames;
mod media;
mod silence;
mod snapshot;
mod speech;
mod streaming;
mod synthesis;
mod takeover;
mod transfer;
mod turn;

use std::time::Duration;

use kiln_protocol::dialogue::ActionStatus;
use kiln_protocol::record::{PlayoutPosition, Record, record::Kind};
use kiln_protocol::worker::{FailureReason, ToolResponse, ToolStatus, response};
use kiln_protocol::{CallId, Epoch, Timestamp};

use self::attempt::Attempt;
use self::cancellation::PendingRaise;
use self::closing_step::ClosingStep;
use self::ending::Phase;
use self::silence::Silence;
pub use self::snapshot::{SNAPSHOT_FORMAT, SnapshotError, Snapshotter};
pub use self::takeover::RestoredLog;
use self::transfer::Announcement;
use self::turn::Wait;
use crate::actions::{Actions, StartTime};
use crate::commit::{Durable, DurableStep};
use crate::consent::Consents;
use crate::due_prompt::DuePrompt;
use crate::history::History;
use crate::late_speech::LateSpeech;
use crate::line::Line;
use crate::playout::Playout;
use crate::recognizer::Recognizer;
use crate::repeat_request::RepeatRequests;
use crate::request::Requester;
use crate::timing::{Backoff, Wakeup, to_duration};
use crate::transfers::Transfers;
use crate::{Context, Output, PromptKind, Receipt, RequestId};

/// One call under one owner term.
// The fields that each frame touches come first.
#[derive(Debug)]
#[repr(C, align(64))]
pub struct Call {
    wakeup: Wakeup,
    last_frame_at: Timestamp,
    /// The log stays open until this time, even if the line has closed.
    log_open_until: Timestamp,
    line: Line,
    playout: Playout,
    recognizer: Recognizer,
    requester: Requester,
    client: Client,
    /// The client may hold audio of an earlier owner or leg, which its first frame must cancel.
    needs_takeover_epoch: bool,
    pending_raises: Vec<PendingRaise>,
    phase: Phase,
    history: History,
    /// When this owner got the call, and the call's age then.
    first_age: (Timestamp, Duration),
    actions: Actions,
    consents: Consents,
    /// When a gateway last reported that the call's move waits for the carrier.
    move_reported_at: Timestamp,
    attempt: Option<Box<Attempt>>,
    /// What the agent has planned with the last committed step for the next one.
    prepared_step: Option<Box<kiln_protocol::dialogue::PreparedStep>>,
    closing_step: Option<Box<ClosingStep>>,
    /// Failures of `reasoning` since the last commit.
    reasoning_backoff: Backoff,
    durable_step: Option<DurableStep>,
    /// The wait of the last committed turn, which outlasts its commit by `commit_lead_ms`.
    committed_wait: Option<Wait>,
    /// When the caller's last final word ended, as estimated when it was logged.
    last_word_at: Timestamp,
    /// No wait ends before this. A gateway that fills delays with silence makes the log outrun the
    /// clock, so frames alone cannot guarantee a protected pause.
    protected_until: Timestamp,
    /// The frame count at which the open turn got its end-of-turn score.
    score_frame: Option<u32>,
    silence: Silence,
    late_speech: LateSpeech,
    repeat_requests: RepeatRequests,
    due_prompt: DuePrompt,
    transfers: Transfers,
    announcement: Announcement,
    /// The owner's stream has stopped, and no other has followed.
    has_stream_stopped: bool,
    /// A transfer after a platform failure has failed in this term.
    has_continued_after_failure: bool,
    /// A prompt to queue once the client is streaming.
    pending_prompt: Option<PromptKind>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Client {
    /// The call was adopted without a client.
    Absent,
    /// The client opened or resumed the call at this position and has sent no frame since.
    Connecting(PlayoutPosition),
    Streaming,
    /// Frames may arrive, but no client can play.
    Suspended {
        since: Timestamp,
    },
}

impl Call {
    /// Starts a new call, whose `CallOpened` record the host has appended. The greeting follows
    /// the first caller frame.
    pub fn open(call_id: CallId, term: u32, caller_number: String, context: &mut Context) -> Self {
        let mut call = Self::new(call_id, term, Duration::ZERO, context);
        call.history.caller_number = caller_number;
        call.client = Client::Connecting(PlayoutPosition::default());
        call.advance_state(context);
        call
    }

    fn new(call_id: CallId, term: u32, age: Duration, context: &Context) -> Self {
        let epoch = Epoch::new(term, 0);
        let key_lifetime = to_duration(context.settings.idempotency_window_ms).saturating_sub(age);
        Self {
            wakeup: Wakeup::NEVER,
            last_frame_at: context.now,
            move_reported_at: Timestamp::ZERO,
            log_open_until: Timestamp::ZERO,
            line: Line::new(0, context.now),
            playout: Playout::new(epoch),
            recognizer: Recognizer::default(),
            requester: Requester::new(epoch),
            client: Client::Absent,
            needs_takeover_epoch: false,
            pending_raises: Vec::new(),
            phase: Phase::Talking,
            history: History::default(),
            first_age: (context.now, age),
            actions: Actions::new(call_id, context.now + key_lifetime),
            consents: Consents::new(call_id),
            attempt: None,
            prepared_step: None,
            closing_step: None,
            reasoning_backoff: Backoff::default(),
            durable_step: None,
            committed_wait: None,
            last_word_at: Timestamp::ZERO,
            protected_until: Timestamp::ZERO,
            score_frame: None,
            silence: Silence::default(),
            late_speech: LateSpeech::default(),
            repeat_requests: RepeatRequests::default(),
            due_prompt: DuePrompt::default(),
            transfers: Transfers::default(),
            announcement: Announcement::default(),
            has_stream_stopped: false,
            has_continued_after_failure: false,
            pending_prompt: None,
        }
    }

    /// Returns when [`Self::handle_timeout`] is due. It may change with every input.
    #[inline]
    pub fn get_deadline(&self) -> Timestamp {
        self.wakeup.time.min(self.playout.get_deadline())
    }

    /// Returns the live epoch.
    pub fn get_epoch(&self) -> Epoch {
        self.requester.epoch
    }

    /// Returns the number of caller frames in the call's log.
    #[inline]
    pub fn get_frame_count(&self) -> u32 {
        self.line.frame_count
    }

    /// Handles the passing of time. Calling it before the deadline is cheap and harmless.
    pub fn handle_timeout(&mut self, context: &mut Context) {
        if context.now >= self.wakeup.time || self.send_due_frames(context.now, context) {
            self.advance_state(context);
        }
    }

    /// Handles a worker's response to request `id`. Responses to ended requests are ignored.
    pub fn handle_response(
        &mut self,
        id: RequestId,
        response: response::Kind,
        context: &mut Context,
    ) {
        match response {
            response::Kind::Transcript(transcript) => {
                self.log_late_transcript(id, &transcript, context);
                self.recognizer.handle_transcript(id, transcript, context)
            }
            response::Kind::Score(score) => self.recognizer.handle_score(id, Some(score)),
            response::Kind::NoScore(_) => self.recognizer.handle_score(id, None),
            response::Kind::Words(words) => {
                if let Some(plan) = &words.plan {
                    self.commit_closing_step(id, plan, context);
                }
                self.handle_reply_words(id, words, context)
            }
            response::Kind::Tool(response) => self.handle_tool_response(id, response, context),
            response::Kind::Failure(failure) => {
                match failure.reason() {
                    FailureReason::InvalidOutput => self.discard_invalid_audio(id, context),
                    FailureReason::Exhausted => self.handle_exhausted_stage(id, context),
                    _ => {}
                }
                return self.handle_request_failure(id, context);
            }
            response::Kind::Chunk(chunk) => return self.handle_audio_chunk(id, chunk, context),
        }
        self.advance_state(context);
    }

    /// Handles the end of request `id` without its result. The call sends it again if necessary.
    pub fn handle_request_failure(&mut self, id: RequestId, context: &mut Context) {
        self.recognizer.handle_request_failure(id, context.now);
        if let Some(step) = &mut self.closing_step {
            step.handle_request_failure(id, context.now);
        }
        if self
            .attempt
            .as_ref()
            .is_some_and(|attempt| attempt.request == Some(id))
        {
            self.fail_attempt(context);
        }
        for clip in self
            .playout
            .clips
            .iter_mut()
            .filter(|clip| clip.has_request(id))
        {
            clip.handle_failure(context);
        }
        let unknown_outcome = ToolResponse {
            status: ToolStatus::Retry.into(),
            ..Default::default()
        };
        self.handle_tool_response(id, unknown_outcome, context);
        self.advance_state(context);
    }

    fn handle_tool_response(
        &mut self,
        id: RequestId,
        mut response: ToolResponse,
        context: &mut Context,
    ) {
        if let Err(cause) = self
            .history
            .check_log_space("the tool's result", response.body.len())
            && !response.body.is_empty()
        {
            response.body = format!(r#"{{"error": "{cause}"}}"#);
            if response.status() == ToolStatus::Succeeded {
                response.set_status(ToolStatus::NeedsOperator);
            }
        }
        if let Some(outcome) = self.actions.handle_response(id, response, context) {
            self.append_record(outcome, context);
        }
    }

    /// Handles the sync on a quorum of the record that `receipt` came with.
    pub fn handle_durable(&mut self, receipt: Receipt, context: &mut Context) {
        self.apply_durable_record(receipt, StartTime::new(context.now), context);
        self.advance_state(context);
    }

    fn apply_durable_record(
        &mut self,
        receipt: Receipt,
        start_time: StartTime,
        context: &mut Context,
    ) {
        let proof = receipt.into_proof();
        self.actions
            .handle_durable(&proof, &self.history, start_time, context.now);
        match proof {
            Durable::Step(step) => {
                self.consents.handle_durable_step(step);
                self.durable_step = Some(step)
            }
            Durable::Words(words) => {
                self.durable_step = self.durable_step.map(|step| step.add_words(words))
            }
            Durable::Hold(id) => self.consents.handle_durable_hold(id),
            Durable::Release(_) => {}
            Durable::Transfer(attempt) => self.transfers.last_durable_attempt = attempt,
            Durable::LineClosed(reason) => context.outputs.push(Output::LineClosed(reason)),
            Durable::CallClosed(reason) => context.outputs.push(Output::Closed(reason)),
        }
    }

    /// Handles the client's report that it dropped frame `next_index` of `epoch`.
    pub fn handle_rewind(&mut self, epoch: Epoch, next_index: u32, context: &mut Context) {
        if epoch == self.requester.epoch {
            self.playout.rewind(next_index, context);
            // The rest of a backlog follows. It may close the gate, and it has a newer stamp.
            self.playout.stop();
            self.wakeup.wake_at(context.now + Duration::from_micros(1));
        }
    }

    fn advance_state(&mut self, context: &mut Context) {
        loop {
            self.wakeup = Wakeup::NEVER;
            if self.phase == Phase::Closed {
                return;
            }
            self.playout.remove_played_clips();
            self.requester.set_language(self.history.get_language());
            self.advance_raises(context);
            self.late_speech.capture_context(
                &self.recognizer,
                self.line.frame_count,
                &mut self.wakeup,
            );
            self.log_final_utterances(context);
            while let Some(late) =
                (self.late_speech).advance_request(&mut self.requester, &mut self.wakeup, context)
            {
                self.append_record(Kind::LateTranscript(late), context);
            }
            self.detect_lost_client(context);
            self.advance_announcement(context);
            self.advance_actions(context);
            if !self.is_raise_pending() {
                self.advance_consents(context);
            }
            if self.client != Client::Streaming {
                self.playout.stop();
                self.wakeup.wake_at_frame(0);
            } else if !self.is_raise_pending() {
                self.advance_conversation(context);
            }
            self.close_if_finished(context);
            self.recognizer
                .replay_overdue(&mut self.requester, &mut self.wakeup, context);
            if !self.send_due_frames(context.now, context) {
                return;
            }
        }
    }

    fn advance_actions(&mut self, context: &mut Context) {
        while let Some(kind) =
            self.actions
                .poll_requests(&mut self.requester, &mut self.wakeup, context)
        {
            self.append_record(kind, context);
        }
    }

    fn advance_conversation(&mut self, context: &mut Context) {
        if self.pending_prompt.is_some() && context.prompts.is_empty() {
            // A new owner may get the agent's prompts after its calls. A turn makes the prompt obsolete.
            let has_turn = self.history.iter_turn_utterances().next().is_some();
            self.pending_prompt.take_if(|_| has_turn);
            self.wakeup.wake_at_frame(self.line.frame_count + 1);
        } else if let Some(kind) = self.pending_prompt.take()
            && self.due_prompt.get_unstarted_kind().is_none()
        {
            self.queue_prompt(kind, context);
        }
        let mut turn = self.assess_turn(context);
        if let Some(turn) = &mut turn {
            self.apply_consent_to_turn(turn, context);
            self.report_late_words(&mut turn.input);
        }
        if self.phase == Phase::Talking {
            self.advance_attempt(turn.as_ref(), context);
            self.queue_gap_notice(turn.is_some(), context);
            self.advance_silence(turn.as_ref(), context);
        }
        if self.is_raise_pending() {
            return;
        }
        self.queue_due_prompt(turn.is_some(), context);
        self.advance_synthesis(turn.as_ref(), context);
        self.advance_playout(turn.as_ref(), context);
        self.advance_ending(turn.is_some(), context);
    }

    /// Appends a record to the log and applies it to the state.
    fn append_record(&mut self, mut kind: Kind, context: &mut Context) {
        if let Kind::ActionFinished(result) = &mut kind {
            let consent = self.consents.find_consent(result.id);
            result.spoken_text = consent.and_then(|consent| consent.render_outcome(result));
            context.metrics.actions_withdrawn +=
                u64::from(result.status() == ActionStatus::Withdrawn);
            context.metrics.actions_parked += u64::from(result.status() == ActionStatus::Parked);
        }
        if let Kind::StepCommitted(step) = &mut kind {
            self.history.omit_known_state(step);
        }
        let receipt = Receipt::for_record(&kind);
        let age = self.first_age.1 + (context.now - self.first_age.0);
        let record = Box::new(Record {
            frame_count: self.line.frame_count,
            client_clock_us: context.client_clock_us,
            call_age_ms: self
                .phase
                .is_line_closed()
                .then_some(age.as_millis() as u64),
            kind: Some(kind),
            ..Default::default()
        });
        self.apply_record(&record, context);
        if let Some(Kind::StepCommitted(step)) = &record.kind {
            self.consents.note_request_time(step, context.now);
        }
        context.outputs.push(Output::Append { record, receipt });
    }

    fn apply_record(&mut self, record: &Record, context: &Context) {
        self.history.apply_record(record);
        self.late_speech.apply_record(record);
        let prompts = self.history.get_prompts(context);
        self.repeat_requests.apply_record(record, prompts);
        self.due_prompt.apply_record(record, prompts);
        if let Some(kind) = &record.kind {
            let released = self
                .consents
                .apply_record(record, self.history.speech_end_frame);
            if let Some((id, action)) = self.actions.find_deferred_action(kind) {
                self.consents.notify_executor(id, action);
            }
            self.actions.apply_record(kind, released);
            if !self.consents.is_empty() {
                // The pass may have advanced the consents before this record.
                self.wakeup.wake_at_frame(0);
            }
            match kind {
                Kind::StreamStopped(_) => self.has_stream_stopped = true,
                Kind::OwnerChanged(_) => self.has_stream_stopped = false,
                _ => {}
            }
            self.phase.apply_record(kind);
            self.transfers.apply_record(kind);
            self.playout.recent_segments.apply_record(kind);
        }
    }
}
