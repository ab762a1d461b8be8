//! The call's actions that need consent or a release in a sequence, as its log records describe them.
//!
//! `kiln-consent` has the rules. This module keeps the state between a request and its outcome, and
//! `call::consent` acts on it.

mod losses;
mod pending;
mod playout;
mod rejections;
mod sequence_client;
mod speech;
mod voice;

use std::time::Duration;

use kiln_consent::{Evidence, Script};
use kiln_protocol::dialogue::{Action, ActionId, ActionResult, ActionStatus, Ending, Plan};
use kiln_protocol::record::{
    ConsentStepKind, EpochCause, PlayoutEvidence, Record, StepCommitted, record::Kind,
};
use kiln_protocol::sequence::{Append, EntryKind};
use kiln_protocol::{CallId, Timestamp};

use self::losses::Losses;
pub(crate) use self::pending::{PendingConsent, REFUSAL_GRACE, Stage};
use self::playout::PlayoutMonitor;
use self::rejections::Rejections;
use self::sequence_client::SequenceClient;
use self::speech::Speech;
pub(crate) use self::speech::{TemplateReply, find_unspoken_request};
use self::voice::CallerVoice;
use crate::commit::{DurableStep, StepId};

#[derive(Debug)]
pub(crate) struct Consents {
    call_id: CallId,
    pub pending: Vec<PendingConsent>,
    pub losses: Losses,
    pub playout: PlayoutMonitor,
    pub speech: Speech,
    pub caller_voice: CallerVoice,
    pub rejections: Rejections,
    is_line_closed: bool,
    /// The last closing step or the closing actions are committed, so the agent gets no further step.
    pub has_agent_finished: bool,
    closing_step_count: u8,
    pub sequence_client: SequenceClient,
    /// After the line has closed, the end of this owner's wait for the last transcript.
    pub transcript_deadline: Option<Timestamp>,
}

impl Consents {
    pub fn new(call_id: CallId) -> Self {
        Self {
            call_id,
            pending: Vec::new(),
            losses: Losses::default(),
            playout: PlayoutMonitor::default(),
            speech: Speech::default(),
            caller_voice: CallerVoice::default(),
            rejections: Rejections::default(),
            is_line_closed: false,
            has_agent_finished: false,
            closing_step_count: 0,
            sequence_client: SequenceClient::default(),
            transcript_deadline: None,
        }
    }

    pub fn find_consent(&self, id: ActionId) -> Option<&PendingConsent> {
        self.pending.iter().find(|consent| consent.id == id)
    }

    pub fn find_consent_mut(&mut self, id: ActionId) -> Option<&mut PendingConsent> {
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

    /// Returns whether a later request, whose outcome may supersede it, follows the consent at `index`.
    pub fn has_later_request(&self, index: usize) -> bool {
        let action = &self.pending[index].action;
        (self.pending[index + 1..].iter())
            .any(|later| later.stage == Stage::Deciding && has_same_effect(&later.action, action))
    }

    /// Returns whether the call or an operator may yet judge what the caller says now.
    pub fn needs_evidence(&self) -> bool {
        self.pending.iter().any(|consent| {
            consent.needs_approval()
                && !matches!(consent.stage, Stage::Sent | Stage::StoringResult(_))
        })
    }

    /// Returns whether the dialogue is waiting for a decision or for the sequence.
    pub fn is_result_expected(&self) -> bool {
        self.pending.iter().any(|consent| {
            matches!(consent.stage, Stage::Deciding | Stage::Releasing { .. })
                && !consent.is_reported_delayed
                && (consent.needs_approval() || !consent.action.is_background())
        })
    }

    /// Returns the request that `plan`, which is for step `step_id`, adds to its reply.
    pub fn build_planned_request(
        &self,
        step_id: StepId,
        plan: &Plan,
        frame_count: u32,
    ) -> Result<Option<TemplateReply>, String> {
        if plan.closing_actions.iter().any(|action| action.needs_hold) {
            return Err("a closing action must not need a hold".into());
        }
        let Some(request) = &plan.consent else {
            return Ok(None);
        };
        let script = Script::new(request).map_err(|error| error.to_string())?;
        if request.is_refused() {
            return Ok(None);
        } else if plan.ending() != Ending::Continue {
            return Err("a plan that asks for consent must not end the call".into());
        }
        let id = ActionId {
            turn: step_id.turn,
            step: step_id.step,
            index: plan.actions.len() as u32,
        };
        let kind = self
            .speech
            .limit_requests(ConsentStepKind::Request, request.action.business_key());
        let invites_key = self.losses.is_line_unreliable(frame_count);
        let evidence = self.playout.select_evidence(frame_count);
        Ok(Some(TemplateReply::new(
            id,
            &script,
            kind,
            invites_key,
            evidence,
        )))
    }

    /// Returns the next entry to store. A refusal overtakes a release but no retraction, and both a refusal and a
    /// rejection precede the request that follows them.
    pub fn find_next_append(&self, has_input_ended: bool) -> Option<Append> {
        let unstored = (self.pending.iter())
            .filter_map(|consent| Some((consent, consent.find_unstored_entry(has_input_ended)?)));
        let (consent, kind) = unstored
            .min_by_key(|(_, kind)| !matches!(kind, EntryKind::Refusal | EntryKind::Retraction))?;
        Some(consent.build_append(self.call_id, kind))
    }

    /// Notes that this owner has committed `step` at `now`.
    pub fn note_request_time(&mut self, step: &StepCommitted, now: Timestamp) {
        if let Some(consent) = (step.consent)
            .filter(|step| step.kind() == ConsentStepKind::Request)
            .and_then(|step| self.find_consent_mut(step.id))
        {
            consent.requested_at = Some(now);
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
            if consent.is_refused(false) || matches!(consent.stage, Stage::Releasing { .. }) {
                consent.storing_since.get_or_insert(time);
            }
        }
    }

    /// Notes that the `HoldCompleted` record of action `id` is synced on a quorum.
    pub fn handle_durable_hold(&mut self, id: ActionId) {
        if let Some(PendingConsent {
            stage: Stage::Releasing { is_durable },
            ..
        }) = self.find_consent_mut(id)
        {
            *is_durable = true;
        }
    }

    /// Notes that the steps of `proof`, which release the actions that need no approval, are synced.
    pub fn handle_durable_step(&mut self, proof: DurableStep) {
        for consent in &mut self.pending {
            let ActionId { turn, step, .. } = consent.id;
            if consent.stage == (Stage::Releasing { is_durable: false })
                && !consent.needs_approval()
                && proof.covers_step(StepId { turn, step })
            {
                consent.stage = Stage::Releasing { is_durable: true };
            }
        }
    }

    /// Applies a log record. Returns the action that it releases, or the notification about the
    /// action that it parks.
    pub fn apply_record(&mut self, record: &Record, sound_end_frame: u32) -> Option<Action> {
        if let Some(Kind::StepCommitted(step)) = &record.kind {
            let line_evidence = self.playout.select_evidence(record.frame_count);
            self.add_step(step, sound_end_frame, line_evidence);
        }
        for consent in &mut self.pending {
            // Once the agent speaks again, a "no" may answer another question.
            if consent.stage == Stage::Deciding || consent.controls_dialogue {
                consent.evidence.apply_record(record);
            }
            consent.update_request_clock(record);
        }
        match record.kind.as_ref()? {
            Kind::StepCommitted(step)
                if step.step == 0
                    && step.plan.consent.is_none()
                    && (step.consent.and_then(|step| self.find_consent(step.id)))
                        .is_some_and(|consent| consent.is_refused(false)) =>
            {
                self.speech.add_refusal_words(&step.input.transcript)
            }
            Kind::UtteranceFinalized(utterance) => {
                self.playout.report_frame = utterance.playout_report_frame;
                // Another voice does not become the caller's by repeating its answer.
                if let Some(voice) = utterance.voice
                    && !(utterance.is_other_voice() && self.needs_evidence())
                {
                    self.caller_voice.add_voice(voice);
                }
            }
            Kind::CallOpened(opened) => self.playout.declared_evidence = opened.playout_evidence(),
            Kind::LineClosed(_) => self.is_line_closed = true,
            Kind::TransferFailed(_) => self.speech.reset_request_count(),
            Kind::ConsentPlayed(_) => self.speech.advance_mark(),
            Kind::EpochRaised(raised) if raised.cause() == EpochCause::StageFailure => {
                self.speech.handle_stage_failure()
            }
            Kind::SequenceRead(read) => {
                let consent = self.find_consent_mut(read.id)?;
                consent.sequence_length = Some(read.length);
                if consent.stage == Stage::StoringResult(EntryKind::Request) {
                    self.finish_consent(read.id);
                }
            }
            Kind::HoldCompleted(completed) => {
                self.speech.reset_request_count();
                self.find_consent_mut(completed.id)?.stage = Stage::Releasing { is_durable: false };
            }
            Kind::ActionReleased(released) => {
                let consent = self.find_consent_mut(released.id)?;
                consent.stage = Stage::Sent;
                return Some(consent.action.clone());
            }
            Kind::ActionFinished(result) => return self.apply_result(result),
            Kind::ResultStored(stored) => self.finish_consent(stored.id),
            _ => {}
        }
        None
    }

    /// Returns whether `step`, which is not yet applied, is a closing step that another one follows.
    pub fn needs_further_closing_step(&self, step: &StepCommitted) -> bool {
        const MAX_CLOSING_STEP_COUNT: u8 = 32;
        let plan = &step.plan;
        step.input.is_closing()
            && plan.needs_closing_step()
            && (plan.consent.is_some() || plan.actions.iter().any(|action| !action.is_background()))
            && self.closing_step_count + 1 < MAX_CLOSING_STEP_COUNT
    }

    fn add_step(
        &mut self,
        step: &StepCommitted,
        sound_end_frame: u32,
        line_evidence: PlayoutEvidence,
    ) {
        let plan = &step.plan;
        // The first step after the line's end has any notifications. The agent has no part in that step.
        let is_notification_step =
            self.is_line_closed && std::mem::take(&mut self.rejections).is_notified_by(plan);
        if (step.consent.is_none() || plan.consent.is_some()) && !is_notification_step {
            self.has_agent_finished = self.is_line_closed && !self.needs_further_closing_step(step);
            self.closing_step_count += u8::from(step.input.is_closing());
            self.speech.add_agent_step(step);
            if !step.is_abandoned() {
                (self.rejections).add_agent_step(&step.input, &self.speech.outcome_text);
            }
            self.pending
                .iter_mut()
                .for_each(|consent| consent.add_agent_step(step));
        }
        self.remove_withdrawn(|action| {
            action
                .business_key
                .as_ref()
                .is_some_and(|key| plan.withdrawn_keys.contains(key))
        });
        for (id, action) in step.iter_actions() {
            if let Some(request) = plan
                .consent
                .as_ref()
                .filter(|_| id.index as usize == plan.actions.len())
            {
                // The request was validated before its commit.
                let Ok(script) = Script::new(request) else {
                    continue;
                };
                for earlier in &mut self.pending {
                    earlier.is_refused_by_plan |=
                        request.is_refused() && has_same_effect(&earlier.action, action);
                }
                let is_unconfirmed = request.is_refused() && request.is_unconfirmed();
                self.pending.push(PendingConsent {
                    notification: request.notification.clone(),
                    is_refused_by_plan: request.is_refused(),
                    is_refusal_unconfirmed: is_unconfirmed,
                    // The dialogue does not wait for an unconfirmed refusal.
                    controls_dialogue: !is_unconfirmed,
                    is_reported_delayed: is_unconfirmed,
                    ..PendingConsent::new(
                        id,
                        action,
                        Evidence::for_request(id, &script),
                        Some(script),
                    )
                });
            } else if action.needs_hold {
                self.remove_withdrawn(|earlier| has_same_effect(earlier, action));
                let evidence = Evidence::for_hold(id, step, sound_end_frame);
                self.pending.push(PendingConsent {
                    playout_evidence: line_evidence,
                    ..PendingConsent::new(id, action, evidence, None)
                });
            } else if action.needs_sequence() {
                let evidence = Evidence::for_hold(id, step, sound_end_frame);
                self.pending.push(PendingConsent {
                    stage: Stage::Releasing { is_durable: false },
                    ..PendingConsent::new(id, action, evidence, None)
                });
            }
        }
        if let Some(consent) = find_unspoken_request(step).and_then(|id| self.find_consent_mut(id))
        {
            consent.is_unspoken = true;
        }
        let consent = step.consent.and_then(|step| {
            self.pending
                .iter_mut()
                .find(|consent| consent.id == step.id)
        });
        if (consent.as_ref()).is_some_and(|consent| consent.is_key_voided_by_line()) {
            self.speech.discount_request();
        }
        self.speech.add_step(
            step,
            consent
                .as_ref()
                .map_or("", |consent| consent.action.business_key()),
            (consent.as_ref()).map_or("", |consent| consent.evidence.get_terms()),
        );
        let Some((consent, step)) = consent.zip(step.consent) else {
            return;
        };
        if step.kind() == ConsentStepKind::Request {
            consent.playout_evidence =
                (step.playout_evidence).map_or(line_evidence, |_| step.playout_evidence());
        } else if step.kind() == ConsentStepKind::Announcement {
            consent.was_approved = true;
            let action = consent.action.clone();
            self.remove_withdrawn(|earlier| has_same_effect(earlier, &action));
        }
    }

    fn apply_result(&mut self, result: &ActionResult) -> Option<Action> {
        let index = self
            .pending
            .iter()
            .position(|consent| consent.id == result.id)?;
        let consent = &mut self.pending[index];
        if std::mem::take(&mut consent.controls_dialogue) && consent.has_refusing_turn() {
            self.speech.is_refusal_unreported = true;
        }
        match result.status() {
            ActionStatus::Delayed => consent.is_reported_delayed = true,
            ActionStatus::Withdrawn if consent.may_be_approved() => {
                consent.stage = Stage::Withdrawn
            }
            ActionStatus::Succeeded if consent.has_sequence() => {
                consent.stage = Stage::StoringResult(EntryKind::Success)
            }
            ActionStatus::Rejected if consent.has_sequence() => {
                consent.stage = Stage::StoringResult(EntryKind::Rejection);
                if let Some(notification) = consent.notification.take() {
                    self.rejections.add_result(result, notification);
                }
            }
            ActionStatus::Parked => {
                let (action, notification) = (consent.action.clone(), consent.notification.take());
                consent.is_parked = consent.stage != Stage::Sent;
                self.abandon_consent(index);
                self.remove_withdrawn(|earlier| has_same_effect(earlier, &action));
                return notification;
            }
            ActionStatus::Duplicate if consent.is_refused(true) => {
                if let Some(notification) = self.pending.remove(index).notification {
                    self.rejections.add_result(result, notification);
                }
            }
            ActionStatus::Refused => {
                let (action, is_refused_by_plan) = (
                    consent.action.clone(),
                    consent.is_refused_by_plan && !consent.is_refusal_unconfirmed,
                );
                for later in &mut self.pending[index + 1..] {
                    later.is_refusal_stored |= is_refused_by_plan
                        && later.is_refused_by_plan
                        && later.is_refused(false)
                        && has_same_effect(&later.action, &action);
                }
                self.abandon_consent(index);
                self.speech.reset_request_count();
                self.remove_withdrawn(|earlier| has_same_effect(earlier, &action));
            }
            _ => drop(self.pending.remove(index)),
        }
        None
    }

    /// Removes the consent at `index`, after a retraction if its release may be stored.
    fn abandon_consent(&mut self, index: usize) {
        let consent = &mut self.pending[index];
        if matches!(consent.stage, Stage::Releasing { .. }) {
            consent.stage = Stage::StoringResult(EntryKind::Retraction);
            consent.is_refusal_stored = false;
        } else {
            let id = consent.id;
            self.finish_consent(id);
        }
    }

    /// Removes consent `id`. A parked one first stores its request, which orders it after the old refusals.
    fn finish_consent(&mut self, id: ActionId) {
        match self.find_consent_mut(id) {
            Some(consent) if consent.is_parked && consent.has_unstored_request() => {
                consent.stage = Stage::StoringResult(EntryKind::Request)
            }
            _ => self.pending.retain(|consent| consent.id != id),
        }
    }

    /// Forgets the withdrawn actions that a later decision supersedes.
    fn remove_withdrawn(&mut self, is_superseded: impl Fn(&Action) -> bool) {
        (self.pending)
            .retain(|consent| consent.stage != Stage::Withdrawn || !is_superseded(&consent.action));
    }
}

fn has_same_effect(first: &Action, second: &Action) -> bool {
    first == second || (first.business_key.is_some() && first.business_key == second.business_key)
}
