//! The call's actions that need consent or a release in a sequence, from the request to the stored outcome.
//!
//! `kiln-consent` has the rules. [`Consents`] changes only by log records, apart from its timers, so
//! a new owner rebuilds it. Given a [`CallView`], it names the next record, entry and template.
//!
//! | Module | Job |
//! |---|---|
//! | `pending` | One action's [`Stage`], and the record that follows from it |
//! | `records` | Applies a record |
//! | `sequence` | Chooses the next entry, and interprets the reply |
//! | `route`, `speech` | Choose and render the templates |
//! | `losses`, `playout`, `voice` | What the line has shown |

mod losses;
mod pending;
mod playout;
mod records;
mod rejections;
mod route;
mod sequence;
mod sequence_client;
mod speech;
mod voice;

use std::time::Duration;

use kiln_audio::Frame;
use kiln_protocol::dialogue::{Action, ActionId};
use kiln_protocol::record::{ConsentStepKind, StepCommitted, Voice, Word, record::Kind};
use kiln_protocol::sequence::Append;
use kiln_protocol::{CallId, Timestamp};

use self::losses::Losses;
pub(crate) use self::pending::{PendingConsent, Stage};
use self::playout::PlayoutMonitor;
use self::rejections::Rejections;
pub(crate) use self::route::{Route, SilentStep};
use self::sequence_client::SequenceClient;
use self::speech::Speech;
pub(crate) use self::speech::{TemplateReply, find_unspoken_request};
use self::voice::CallerVoice;
use crate::Context;
use crate::commit::{DurableStep, StepId};
use crate::timing::Wakeup;

/// What the call knows about the caller's words.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CallerInput {
    /// She is on the line and silent, and every word has an answer.
    Answered,
    /// She may be objecting: a sound or a turn is open, or no client delivers her frames.
    Pending,
    /// The line has closed, and every sound has its transcript.
    Ended,
}

/// What the rest of the call contributes to a decision.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CallView {
    pub now: Timestamp,
    pub input: CallerInput,
    pub is_line_closed: bool,
    pub frame_count: u32,
    /// A packet has confirmed the frames below this index.
    pub verified_frame_count: u32,
    /// The log has every sound and loss below this index. It is 0 while no hold may end.
    pub confirmed_end_frame: u32,
    pub hold_frame_count: u32,
    /// `tts` gives no word times, so nothing shows that it spoke every word of the terms.
    pub lacks_word_times: bool,
}

#[derive(Debug, serde::Deserialize, serde::Serialize)]
pub(crate) struct Consents {
    call_id: CallId,
    /// No snapshot is taken while there is one.
    #[serde(skip)]
    pending: Vec<PendingConsent>,
    /// The results and retractions that the sequence has yet to store, oldest first.
    final_appends: Vec<Append>,
    #[serde(skip)]
    sequence_client: SequenceClient,
    is_line_closed: bool,
    is_executor_notified: bool,
    #[serde(skip)]
    pub losses: Losses,
    /// Steady noise makes a spoken approval likely to be misheard, so requests invite the key.
    pub is_line_noisy: bool,
    pub playout: PlayoutMonitor,
    pub speech: Speech,
    pub caller_voice: CallerVoice,
    pub rejections: Rejections,
    /// The closing step or the closing actions are committed, so the agent gets no further step.
    pub has_agent_finished: bool,
    /// After the line has closed, the end of this owner's wait for the last transcript.
    pub transcript_deadline: Option<Timestamp>,
}

impl Consents {
    pub fn new(call_id: CallId) -> Self {
        Self {
            is_line_noisy: false,
            call_id,
            pending: Vec::new(),
            final_appends: Vec::new(),
            sequence_client: SequenceClient::default(),
            is_line_closed: false,
            is_executor_notified: false,
            losses: Losses::default(),
            playout: PlayoutMonitor::default(),
            speech: Speech::default(),
            caller_voice: CallerVoice::default(),
            rejections: Rejections::default(),
            has_agent_finished: false,
            transcript_deadline: None,
        }
    }

    /// Returns whether every action has its outcome, and the sequence has every entry.
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.final_appends.is_empty()
    }

    /// Returns whether an action has yet to get its final result.
    pub fn has_open_action(&self) -> bool {
        (self.pending.iter()).any(|consent| consent.stage != Stage::StoringRequest)
    }

    pub fn find_consent(&self, id: ActionId) -> Option<&PendingConsent> {
        self.pending.iter().find(|consent| consent.id == id)
    }

    fn find_consent_mut(&mut self, id: ActionId) -> Option<&mut PendingConsent> {
        self.pending.iter_mut().find(|consent| consent.id == id)
    }

    /// Returns the consent whose templates answer the caller.
    pub fn find_controlling(&self) -> Option<&PendingConsent> {
        self.pending
            .iter()
            .find(|consent| consent.controls_dialogue)
    }

    pub fn iter_deciding(&self) -> impl Iterator<Item = &PendingConsent> {
        (self.pending.iter()).filter(|consent| consent.stage == Stage::Deciding)
    }

    /// Returns whether the call or an operator may yet judge what the caller says now.
    pub fn needs_evidence(&self) -> bool {
        self.pending.iter().any(|consent| {
            consent.needs_approval()
                && !matches!(consent.stage, Stage::Sent | Stage::StoringRequest)
        })
    }

    /// Returns whether the next utterance is an answer, or one of those that answers are compared with.
    pub fn needs_pitch(&self) -> bool {
        self.caller_voice.needs_reference() || self.iter_deciding().next().is_some()
    }

    /// Returns whether an utterance with `voice` and `audio` does not sound like the caller.
    pub fn is_other_voice(&self, voice: Voice, audio: &[Frame]) -> bool {
        let is_answer = self.iter_deciding().next().is_some();
        self.caller_voice.differs_from(voice) || (is_answer && self.caller_voice.is_noise(audio))
    }

    /// Returns whether `words`, which are backchannels, may object to an action that the call can still send.
    pub fn may_be_objection(&self, words: &[Word]) -> bool {
        (self.pending.iter()).any(|consent| {
            consent.is_undecided()
                && consent.needs_approval()
                && (consent.evidence).may_be_objection(
                    &Vec::from_iter(words.iter().map(|word| &*word.text)).join(" "),
                )
        })
    }

    /// Returns whether the caller can object to an approval while templates speak.
    pub fn is_in_hold(&self) -> bool {
        self.find_controlling().is_some() && self.pending.iter().any(PendingConsent::was_approved)
    }

    /// Returns whether the caller has confirmed a later execution, so the call only has to end.
    pub fn is_ending_call(&self) -> bool {
        (self.pending.iter())
            .any(|consent| consent.stage == Stage::Deferred && !consent.is_refused(false))
    }

    /// Returns whether the dialogue is waiting for a decision or for the sequence.
    pub fn is_result_expected(&self) -> bool {
        self.pending.iter().any(|consent| {
            (matches!(consent.stage, Stage::Deciding | Stage::Releasing(_))
                || consent.is_refused(false))
                && !consent.is_reported_delayed
                && (consent.needs_approval() || !consent.action.is_background())
        })
    }

    /// Returns the next record about any action, other than a step.
    pub fn poll_record(
        &mut self,
        view: &CallView,
        wakeup: &mut Wakeup,
        context: &Context,
    ) -> Option<Kind> {
        (0..self.pending.len()).find_map(|index| {
            let (consent, later) = self.pending[index..].split_first_mut()?;
            // The outcome of a later request may supersede a withdrawn action.
            let may_be_superseded = consent.stage == Stage::Withdrawn
                && later.iter().any(|later| {
                    matches!(later.stage, Stage::Deciding | Stage::Refusing)
                        && has_same_effect(&later.action, &consent.action)
                });
            (!may_be_superseded)
                .then(|| consent.poll_record(view, &self.playout, wakeup, context))?
        })
    }

    /// Notes that this owner has committed `step` at `now`.
    pub fn note_request_time(&mut self, step: &StepCommitted, now: Timestamp) {
        if let Some(consent) = (step.consent)
            .filter(|step| step.kind() == ConsentStepKind::Request && !step.is_deferral())
            .and_then(|step| self.find_consent_mut(step.id))
        {
            consent.max_request_age = Some((now, Duration::ZERO));
        }
    }

    /// Bounds the ages of an earlier owner's requests. The client's clock reached `clock_us` after `time`.
    pub fn bound_request_ages(&mut self, time: Timestamp, clock_us: u64) {
        for consent in &mut self.pending {
            if let Some(age_us) = (consent.request_clock_us).and_then(|us| clock_us.checked_sub(us))
            {
                (consent.max_request_age).get_or_insert((time, Duration::from_micros(age_us)));
            }
        }
    }

    /// Notes that an earlier owner had begun by `time` to store each unstored refusal and release.
    pub fn restore_storing_time(&mut self, time: Timestamp) {
        for consent in &mut self.pending {
            if consent.is_refused(false) || matches!(consent.stage, Stage::Releasing(_)) {
                consent.storing_since.get_or_insert(time);
            }
        }
    }

    /// Notes that the `HoldCompleted` record of action `id` is synced on a quorum.
    pub fn handle_durable_hold(&mut self, id: ActionId) {
        if let Some(consent) = self.find_consent_mut(id) {
            consent.handle_durable_cause();
        }
    }

    /// Notes that the steps of `proof`, which release the actions that need no approval, are synced.
    pub fn handle_durable_step(&mut self, proof: DurableStep) {
        for consent in &mut self.pending {
            let ActionId { turn, step, .. } = consent.id;
            if !consent.needs_approval() && proof.covers_step(StepId { turn, step }) {
                consent.handle_durable_cause();
            }
        }
    }
}

fn has_same_effect(first: &Action, second: &Action) -> bool {
    first == second || (first.business_key.is_some() && first.business_key == second.business_key)
}
