//! The dialogue as the call's log records describe it.
//!
//! A live call and a new owner both build it with [`History::apply_record`], so a takeover cannot
//! arrive at a different state.

use std::ops::Range;

use kiln_protocol::dialogue::{
    Action, ActionId, ActionResult, ActionStatus, AnswerKind, Ending, Expectation, StepInput,
    Trigger,
};
use kiln_protocol::record::{
    ConsentStepKind, PlayoutPosition, Record, StepCommitted, UtteranceFinalized, Word, record::Kind,
};
use kiln_protocol::{Message, hash_transcript};

use crate::commit::{StepId, count_words};
use crate::consent::find_unspoken_request;
use crate::heard::{PlayedPrompts, Reply};
use crate::policy::PauseStatistics;
use crate::timing::FRAME_MS;
use crate::{Context, Prompts};

/// Speech that begins before the caller has heard more words than this continues the last turn.
const MAX_WORDS_BEFORE_CONTINUATION: u32 = 2;
const MAX_GAPS: usize = 16;
/// A new owner receives all of a call's records in one message of at most 60 MiB. The rest of that
/// is left for the records of the transfer.
const MAX_RECORD_BYTES: usize = 48 << 20;

#[derive(Debug, Default, serde::Deserialize, serde::Serialize)]
pub(crate) struct History {
    pub caller_number: String,
    record_bytes: usize,
    pub last_step: StepId,
    /// The last step, with its logged words, while it has no plan.
    pub open_step: Option<Box<StepCommitted>>,
    /// The last step, if it was abandoned.
    pub abandoned_step: Option<Box<StepCommitted>>,
    /// The last step is open or was abandoned, so the next one takes over its input.
    lacks_plan: bool,
    /// The last step's reply ends with a request for consent.
    is_last_step_request: bool,
    /// Labels the audio of every step of the last turn.
    pub transcript_hash: u32,
    state: String,
    /// The version of the agent that wrote `state`.
    pub state_version: Option<u32>,
    /// The same for the state in the last step's input.
    input_state_version: Option<u32>,
    /// The steps whose plans changed `state_version`.
    version_changes: Vec<(StepId, u32)>,
    /// The steps whose plans switched the language.
    language_changes: Vec<(StepId, String)>,
    expectation: Expectation,
    /// Only a turn of the caller or a failed transfer cancels it.
    pub ending: Ending,
    /// The consecutive turns whose plans have announced an ending.
    pub ending_count: u32,
    /// Those of the agent's last plan.
    pub closing_actions: Vec<Action>,
    /// A plan has set `accepts_last_words`.
    pub accepts_last_words: bool,
    /// That of the agent's last plan.
    pub needs_closing_step: bool,
    /// That of the last plan. Another step follows its reply.
    pub is_provisional: bool,
    pub reprompt_delay_ms: Option<u32>,
    /// The unfinished actions, and those with unreported results, that the caller does not wait for.
    background_ids: Vec<ActionId>,
    /// The deferrable foreground actions whose first result no step has received.
    deferrable_ids: Vec<ActionId>,
    pub prompts: PlayedPrompts,
    /// The index after the last utterance with words.
    pub speech_end_frame: u32,
    /// The replies since the last turn.
    pub replies: Vec<Reply>,
    /// Action results that no step has received.
    pub results: Vec<ActionResult>,
    /// Final utterances whose words no step has committed.
    pub utterances: Vec<UtteranceFinalized>,
    /// A change of source has left a gap since the last turn, or in that turn.
    has_leg_gap: bool,
    answers_leg_gap: bool,
    /// The log index of the last change of source without a gap. A copy before it may lack key presses.
    pub source_change_frame: Option<u32>,
    /// Frames have arrived after their gap was logged, since the last turn.
    has_late_frames: bool,
    /// Gaps since the last committed word.
    pub gaps: Vec<Range<u32>>,
    /// The index after the caller's last final word other than a backchannel.
    pub word_end_frame: u32,
    last_word: String,
    is_last_word_digit: bool,
    /// The index after the frames of the last turn.
    pub committed_end_frame: u32,
    /// Every sound below this index has a logged transcript.
    pub sound_end_frame: u32,
    /// Every key press below this index is logged.
    pub keypad_end_frame: u32,
    pub pauses: PauseStatistics,
    /// The position after the last prompt that began an epoch. Until the caller speaks, that is the
    /// greeting.
    greeting_end: Option<PlayoutPosition>,
    /// The input of the last turn and what it answered, while that turn has had no effect.
    revocable_turn: Option<(StepInput, Expectation)>,
}

/// The caller's uncommitted words.
#[derive(Debug)]
pub(crate) struct TurnText {
    pub transcript: String,
    /// A gap may hide some of the words.
    pub has_gap: bool,
    /// A gap may hide a whole phrase.
    pub has_long_gap: bool,
    /// What the caller had heard when the turn began.
    pub played: PlayoutPosition,
    pub is_keypad: bool,
}

/// Moves each key press in `words` behind the spoken words that began before it. A key press is
/// final at once, so it overtakes them. `locate_word` returns a word's first frame and whether it is
/// a key press. Spoken words keep their order, because their frames may overlap around a gap.
pub(crate) fn order_key_presses<T>(words: &mut Vec<T>, locate_word: impl Fn(&T) -> (u32, bool)) {
    let key_presses: Vec<T> = words.extract_if(.., |word| locate_word(word).1).collect();
    for key_press in key_presses {
        let (frame, _) = locate_word(&key_press);
        let previous_index = words.iter().rposition(|word| locate_word(word).0 <= frame);
        words.insert(previous_index.map_or(0, |index| index + 1), key_press);
    }
}

impl History {
    pub fn apply_record(&mut self, record: &Record) {
        self.record_bytes += record.encoded_len();
        self.prompts.apply_record(record, &self.replies);
        match &record.kind {
            Some(Kind::CallOpened(opened)) => self.caller_number.clone_from(&opened.caller_number),
            Some(Kind::LegStarted(started)) if !started.is_continuous() => {
                self.has_leg_gap = true;
                self.add_gap(record.frame_count..record.frame_count)
            }
            Some(Kind::LegStarted(_)) => self.source_change_frame = Some(record.frame_count),
            Some(Kind::GapDetected(gap)) => self.add_gap(gap.first_frame..gap.end_frame),
            Some(Kind::UtteranceFinalized(utterance)) => self.add_utterance(utterance),
            Some(Kind::StepStarted(step)) => {
                self.start_step(step);
                self.open_step = Some(Box::new(step.clone()));
            }
            Some(Kind::ReplyExtended(text)) => {
                if let Some(step) = &mut self.open_step {
                    let reply = format!("{} {text}", step.reply);
                    step.reply.clone_from(&reply);
                    self.set_last_reply(reply);
                }
            }
            Some(Kind::StepCommitted(commit)) => {
                match self.open_step.take() {
                    Some(step) => {
                        self.set_last_reply(commit.reply.clone());
                        self.abandoned_step = commit.is_abandoned().then_some(step);
                    }
                    None => self.start_step(commit),
                }
                self.apply_plan(commit);
            }
            Some(Kind::ActionFinished(result)) => {
                self.results.retain(|earlier| earlier.id != result.id);
                self.results.push(result.clone());
            }
            Some(Kind::EpochRaised(raised)) => {
                for reply in &mut self.replies {
                    reply.handle_cancellation(raised);
                }
            }
            Some(Kind::SegmentStarted(segment)) if !segment.is_fixed_prompt => {
                let id = StepId {
                    turn: segment.turn(),
                    step: segment.step(),
                };
                if let Some(reply) = self.replies.iter_mut().find(|reply| reply.id == id) {
                    reply.add_segment(segment);
                }
            }
            Some(Kind::SegmentTimed(timed)) => {
                (self.replies.iter_mut()).for_each(|reply| reply.add_times(timed))
            }
            Some(Kind::SegmentStarted(prompt)) if prompt.first_frame_index == 0 => {
                let frame_count = prompt.word_frame_counts.iter().sum();
                self.greeting_end = Some(PlayoutPosition {
                    epoch: prompt.epoch,
                    frame_count,
                });
            }
            Some(Kind::TransferFailed(_)) => {
                (self.ending, self.ending_count) = (Ending::Continue, 0)
            }
            Some(Kind::LateFrames(_)) => self.has_late_frames = true,
            _ => {}
        }
    }

    /// Checks that the log has space for `subject`, whose `byte_count` a later step's input may repeat.
    pub fn check_log_space(&self, subject: &str, byte_count: usize) -> Result<(), String> {
        if self.record_bytes + 2 * byte_count <= MAX_RECORD_BYTES {
            return Ok(());
        }
        Err(format!(
            "{subject} has {byte_count} bytes, and the call's records have {} of at most {MAX_RECORD_BYTES}",
            self.record_bytes
        ))
    }

    pub fn add_gap(&mut self, gap: Range<u32>) {
        if self.gaps.len() == MAX_GAPS {
            let oldest = self.gaps.remove(0);
            self.gaps[0].start = self.gaps[0].start.min(oldest.start);
        }
        self.gaps.push(gap);
        self.replies.iter_mut().for_each(Reply::handle_gap);
    }

    fn add_utterance(&mut self, utterance: &UtteranceFinalized) {
        if utterance.is_keypad {
            self.keypad_end_frame = utterance.end_frame;
        } else {
            self.sound_end_frame = utterance.end_frame;
        }
        let (Some(first_word), Some(last_word)) = (utterance.words.first(), utterance.words.last())
        else {
            return;
        };
        self.speech_end_frame = self.speech_end_frame.max(utterance.end_frame);
        if let Some(revision) = &utterance.revision {
            revision.apply_to(self.utterances.iter_mut());
        }
        if !utterance.is_backchannel {
            let pause_frames = first_word.first_frame.saturating_sub(self.word_end_frame);
            let pause_ms = pause_frames.saturating_mul(FRAME_MS);
            if !utterance.is_keypad {
                if self.iter_turn_utterances().next().is_some() {
                    self.pauses.add_pause(pause_ms, self.is_last_word_digit);
                } else if self.find_continued_turn(utterance.played).is_some() {
                    self.pauses
                        .add_interrupted_pause(pause_ms, self.is_last_word_digit);
                }
            }
            if !utterance.is_keypad && !utterance.ends_in_digit() {
                self.pauses.add_words(utterance.words.len());
            }
            self.word_end_frame = self.word_end_frame.max(last_word.end_frame);
            self.last_word.clone_from(&last_word.text);
            self.is_last_word_digit = utterance.ends_in_digit();
        }
        self.utterances.push(UtteranceFinalized {
            revision: None,
            ..utterance.clone()
        });
    }

    /// Removes the input's state if the log already has it. Replicas keep records in memory.
    pub fn omit_known_state(&self, commit: &mut StepCommitted) {
        if commit.input.state == self.state {
            (commit.input.state, commit.omits_input_state) = (String::new(), Some(true));
        }
    }

    fn start_step(&mut self, commit: &StepCommitted) {
        let input = &commit.input;
        let revoked_turn = self
            .revocable_turn
            .take()
            .filter(|_| commit.continues_previous_turn());
        if revoked_turn.is_some() {
            (self.language_changes).retain(|(id, _)| id.turn != self.last_step.turn);
        }
        self.input_state_version =
            (revoked_turn.as_ref()).map_or(self.state_version, |(input, _)| input.state_version);
        if commit.step == 0 {
            let expectation = revoked_turn.map_or(self.expectation, |(_, expectation)| expectation);
            let mut whole_input = input.clone();
            whole_input.state_version = self.input_state_version;
            if commit.omits_input_state() {
                whole_input.state.clone_from(&self.state);
            }
            self.revocable_turn = Some((whole_input, expectation));
            self.results
                .retain(|result| !input.results.contains(result));
            // A gateway's gap can hide whole sentences, so it also counts in a turn that interrupts the reply to it.
            self.answers_leg_gap = input.has_gap
                && (self.has_leg_gap || (self.answers_leg_gap && commit.continues_previous_turn()));
            (self.has_leg_gap, self.has_late_frames) = (false, false);
            self.transcript_hash = hash_transcript(&input.transcript);
            self.committed_end_frame = commit.end_frame;
            self.prompts.start_turn(commit);
            self.replies.clear();
            self.utterances.clear();
            self.gaps.retain(|gap| gap.end >= self.word_end_frame);
        }
        let is_request =
            (commit.consent).is_some_and(|step| step.kind() == ConsentStepKind::Request);
        if std::mem::replace(&mut self.is_last_step_request, is_request)
            && is_request
            && let Some(reply) = self.replies.last_mut()
        {
            // A repeated request replaces the unplayed rest of the previous one.
            reply.word_count = reply.requested_word_count;
        }
        self.last_step = StepId {
            turn: commit.turn,
            step: commit.step,
        };
        (self.lacks_plan, self.abandoned_step) = (true, None);
        self.replies
            .push(Reply::new(self.last_step, commit.reply.clone()));
    }

    fn set_last_reply(&mut self, text: String) {
        if let Some(reply) = self
            .replies
            .iter_mut()
            .rfind(|reply| reply.id == self.last_step)
        {
            (reply.word_count, reply.text) = (count_words(&text), text);
        }
    }

    fn apply_plan(&mut self, commit: &StepCommitted) {
        if commit.is_abandoned() {
            return;
        }
        let plan = &commit.plan;
        if !plan.actions.is_empty()
            || !plan.withdrawn_keys.is_empty()
            || plan.consent.is_some()
            || commit.consent.is_some()
        {
            self.revocable_turn = None;
        }
        self.lacks_plan = false;
        self.state.clone_from(&plan.next_state);
        let version =
            (plan.agent_version.or(self.input_state_version)).filter(|version| *version > 0);
        if std::mem::replace(&mut self.state_version, version) != version {
            (self.version_changes).push((self.last_step, version.unwrap_or(0)));
        }
        if let Some(language) = &plan.language
            && self.get_language() != Some(language)
        {
            (self.language_changes).push((self.last_step, language.clone()));
        }
        self.expectation = plan.expectation;
        if commit.step == 0 || self.ending == Ending::Continue {
            self.ending = plan.ending();
            self.ending_count = match self.ending {
                Ending::Continue => 0,
                _ => self.ending_count + 1,
            };
        } else if plan.ending() == Ending::Transfer {
            self.ending = Ending::Transfer;
        }
        if commit.consent.is_none() || plan.consent.is_some() {
            self.closing_actions.clone_from(&plan.closing_actions);
            self.needs_closing_step = plan.needs_closing_step();
        }
        self.accepts_last_words |= plan.accepts_last_words();
        self.is_provisional = plan.is_provisional();
        self.reprompt_delay_ms = plan.reprompt_delay_ms;
        self.background_ids.retain(|id| {
            (commit.input.results.iter())
                .all(|result| result.id != *id || result.status() == ActionStatus::Delayed)
        });
        self.background_ids.extend(find_unspoken_request(commit));
        for result in &commit.input.results {
            let ids = self.deferrable_ids.extract_if(.., |id| *id == result.id);
            (self.background_ids).extend(ids.filter(|_| result.status() == ActionStatus::Delayed));
        }
        for (id, action) in commit.iter_actions().take(plan.actions.len()) {
            if action.is_background() {
                self.background_ids.push(id);
            } else if action.can_defer() {
                self.deferrable_ids.push(id);
            }
        }
        self.results
            .retain(|result| !commit.input.results.contains(result));
    }

    /// Returns the language that a plan has switched to.
    pub fn get_language(&self) -> Option<&str> {
        self.get_step_language(self.last_step)
    }

    /// The same for the reply of step `id`.
    pub fn get_step_language(&self, id: StepId) -> Option<&str> {
        let change = self.language_changes.iter().rfind(|change| change.0 <= id);
        change.map(|(_, language)| language.as_str())
    }

    /// Returns the fixed prompts and word lists of the call's language.
    pub fn get_prompts<'a>(&self, context: &'a Context) -> &'a Prompts {
        context.prompts.get_translation(self.get_language())
    }

    /// Returns the version of the agent that planned action `id`.
    pub fn get_planning_version(&self, id: ActionId) -> u32 {
        let mut changes = self.version_changes.iter();
        changes
            .rfind(|(step_id, _)| (step_id.turn, step_id.step) <= (id.turn, id.step))
            .map_or(0, |(_, version)| *version)
    }

    /// Returns whether the caller's last turn is committed without a plan.
    pub fn has_unplanned_turn(&self) -> bool {
        self.lacks_plan && self.last_step.step == 0
    }

    /// Returns the input of the caller's last turn if that is committed without a plan.
    pub fn get_unplanned_input(&self) -> Option<&StepInput> {
        (self.revocable_turn.as_ref())
            .filter(|_| self.has_unplanned_turn())
            .map(|(input, _)| input)
    }

    /// Returns whether `results` has one that starts a step by itself.
    pub fn has_awaited_results(&self) -> bool {
        self.iter_awaited_results().next().is_some()
    }

    pub fn iter_awaited_results(&self) -> impl Iterator<Item = &ActionResult> {
        (self.results.iter()).filter(|result| !self.background_ids.contains(&result.id))
    }

    /// Returns whether `word` is the remainder of the last final word, which a stall interrupted.
    pub fn is_word_remainder(&self, word: &Word) -> bool {
        self.gaps.iter().any(|gap| {
            gap.start < self.word_end_frame
                && gap.end == word.first_frame
                && self.word_end_frame + gap.len() as u32 == word.end_frame
        }) && word.text == self.last_word
    }

    /// Returns whether the caller has neither spoken nor, at `played`, heard the greeting.
    pub fn needs_greeting(&self, played: PlayoutPosition) -> bool {
        self.word_end_frame == 0
            && self
                .greeting_end
                .is_none_or(|end| (played.epoch, played.frame_count) < (end.epoch, end.frame_count))
    }

    /// Returns the uncommitted utterances other than backchannels.
    pub fn iter_turn_utterances(&self) -> impl Iterator<Item = &UtteranceFinalized> {
        self.utterances
            .iter()
            .filter(|utterance| !utterance.is_backchannel)
    }

    /// Removes the uncommitted utterances and returns their words in order.
    pub fn take_words(&mut self) -> Vec<Word> {
        let mut words = Vec::new();
        for utterance in self.utterances.drain(..) {
            words.extend(
                utterance
                    .words
                    .into_iter()
                    .map(|word| (word, utterance.is_keypad)),
            );
        }
        order_key_presses(&mut words, |(word, is_keypad)| {
            (word.first_frame, *is_keypad)
        });
        words.into_iter().map(|(word, _)| word).collect()
    }

    /// Returns the last turn if speech that began with the client at `played` continues it.
    fn find_continued_turn(&self, played: PlayoutPosition) -> Option<&(StepInput, Expectation)> {
        let reply = self.replies.first()?;
        let heard_word_count = reply.estimate_heard_words(played);
        self.revocable_turn.as_ref().filter(|_| {
            self.lacks_plan
                || ((heard_word_count <= MAX_WORDS_BEFORE_CONTINUATION || self.is_provisional)
                    && heard_word_count < reply.word_count)
        })
    }

    pub fn is_continuation(&self, text: &TurnText) -> bool {
        self.find_continued_turn(text.played).is_some()
    }

    /// Returns the kind of answer that `text` was asked for.
    pub fn get_expectation(&self, text: &TurnText) -> Expectation {
        self.find_continued_turn(text.played)
            .map_or(self.expectation, |(_, expectation)| *expectation)
    }

    /// Builds the input of the step that answers `text`, with the client now at `played`.
    pub fn build_turn_input(&self, text: &TurnText, played: PlayoutPosition) -> StepInput {
        let mut input = match self.find_continued_turn(text.played) {
            Some((previous, _)) => {
                let mut input = previous.clone();
                input.transcript.push(' ');
                input.results.extend_from_slice(&self.results);
                if self.lacks_plan {
                    input
                        .heard
                        .extend(self.build_input(played, text.played).heard);
                }
                input
            }
            None => self.build_input(played, text.played),
        };
        input.transcript.push_str(&text.transcript);
        // Only the final transcript has the mark, so in other turns it would only cancel speculation.
        if self.get_expectation(text).kind() == AnswerKind::YesNo
            && self
                .iter_turn_utterances()
                .any(UtteranceFinalized::is_question)
        {
            input.is_question = Some(true);
        }
        input.set_trigger(if text.is_keypad {
            Trigger::Keypad
        } else {
            Trigger::Speech
        });
        let has_long_gap = text.has_long_gap
            || (text.has_gap && (self.has_leg_gap || self.has_late_frames))
            || (input.has_gap && !input.is_gap_short())
            || self.answers_leg_gap
                && (self.replies.iter())
                    .any(|reply| reply.count_heard_words(text.played) < reply.word_count);
        input.has_gap |= text.has_gap || has_long_gap;
        input.is_gap_short = (input.has_gap && !has_long_gap).then_some(true);
        input
    }

    /// Builds the input of a step that reports `results`, with the client at `played`.
    pub fn build_result_input(&self, played: PlayoutPosition) -> StepInput {
        self.build_input(played, played)
    }

    fn build_input(
        &self,
        played: PlayoutPosition,
        played_before_turn: PlayoutPosition,
    ) -> StepInput {
        StepInput {
            caller_number: self.caller_number.clone(),
            state: self.state.clone(),
            state_version: self.state_version,
            pending_ending: (self.ending != Ending::Continue).then_some(self.ending.into()),
            trigger: Trigger::ActionResult.into(),
            heard: self
                .prompts
                .merge_heard(&self.replies, played, played_before_turn),
            results: self.results.clone(),
            ..Default::default()
        }
    }
}
