//! Applies the call's log records to its consents.

use kiln_consent::{Evidence, PhraseClass, Script};
use kiln_protocol::dialogue::{Action, ActionResult, ActionStatus};
use kiln_protocol::record::{
    ConsentStepKind, EpochCause, PlayoutEvidence, Record, StepCommitted, record::Kind,
};
use kiln_protocol::sequence::{Append, EntryKind};

use super::pending::{Approval, ReleaseProgress};
use super::{Consents, PendingConsent, Stage, find_unspoken_request, has_same_effect};

impl Consents {
    /// Applies a log record. Returns the action that it releases, or the notification about the
    /// action that it parks.
    pub fn apply_record(&mut self, record: &Record, sound_end_frame: u32) -> Option<Action> {
        if let Some(Kind::StepCommitted(step)) = &record.kind {
            self.add_agent_step(step);
            self.add_actions(step, sound_end_frame, record.frame_count);
            self.add_template_step(step, record);
        }
        for consent in &mut self.pending {
            // Once the agent speaks again, a "no" may answer another question.
            if consent.controls_dialogue || (consent.script.is_none() && consent.is_undecided()) {
                consent.evidence.apply_record(record);
            }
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
            Kind::LegStarted(_) | Kind::OwnerChanged(_) => {
                (self.pending.iter_mut()).for_each(|consent| consent.request_clock_us = None)
            }
            Kind::LineClosed(_) => self.is_line_closed = true,
            Kind::TransferFailed(_) => self.speech.reset_request_count(),
            Kind::ConsentPlayed(_) => self.speech.advance_mark(),
            Kind::EpochRaised(raised) if raised.cause() == EpochCause::StageFailure => {
                self.speech.handle_stage_failure()
            }
            Kind::SequenceRead(read) => {
                self.find_consent_mut(read.id)?.sequence_length = Some(read.length);
                (self.pending).retain(|consent| {
                    (consent.id, consent.stage) != (read.id, Stage::StoringRequest)
                });
            }
            Kind::HoldCompleted(completed) => {
                self.speech.reset_request_count();
                let consent = self.find_consent_mut(completed.id)?;
                consent.approval = Approval::Held;
                consent.stage = match consent.evidence.is_deferral() {
                    true => Stage::Deferred,
                    false => Stage::Releasing(ReleaseProgress::Logging),
                };
            }
            Kind::ExecutionDeferred(deferred) => {
                let consent = self.find_consent_mut(deferred.id)?;
                // The executor sends the notification, unless the action succeeds.
                (consent.approval, consent.notification) = (Approval::Deferred, None);
            }
            Kind::ActionReleased(released) => {
                let consent = self.find_consent_mut(released.id)?;
                (consent.stage, consent.approval) = (Stage::Sent, Approval::Announced);
                return Some(consent.action.clone());
            }
            Kind::ActionFinished(result) => return self.apply_result(result),
            Kind::ResultStored(stored) => {
                (self.final_appends).retain(|append| append.entry.action_id != stored.id)
            }
            _ => {}
        }
        None
    }

    fn add_agent_step(&mut self, step: &StepCommitted) {
        let plan = &step.plan;
        // The first step after the line's end has any notifications. The agent has no part in that step.
        let is_notification_step =
            self.is_line_closed && std::mem::take(&mut self.rejections).is_notified_by(plan);
        if (step.consent.is_some() && plan.consent.is_none()) || is_notification_step {
            return;
        }
        self.has_agent_finished = self.is_line_closed;
        self.speech.add_agent_step(step);
        if !step.is_abandoned() {
            (self.rejections).add_agent_step(&step.input, &self.speech.outcome_text);
        }
        (self.pending.iter_mut()).for_each(|consent| consent.controls_dialogue = false);
        self.remove_withdrawn(|action| {
            (action.business_key.as_ref()).is_some_and(|key| plan.withdrawn_keys.contains(key))
        });
    }

    fn add_actions(&mut self, step: &StepCommitted, sound_end_frame: u32, frame_count: u32) {
        for (id, action) in step.iter_actions() {
            let build_unscripted = || {
                let evidence = Evidence::for_hold(id, step, sound_end_frame);
                PendingConsent::new(id, action, evidence, None)
            };
            let consent = match &step.plan.consent {
                Some(request) if id.index as usize == step.plan.actions.len() => {
                    // The request was validated before its commit.
                    let (Ok(script), false) = (Script::new(request), request.is_unconfirmed())
                    else {
                        continue;
                    };
                    let evidence = Evidence::for_request(id, &script);
                    PendingConsent {
                        notification: request.notification.clone(),
                        stage: match request.is_refused() {
                            true => Stage::Refusing,
                            false => Stage::Deciding,
                        },
                        ..PendingConsent::new(id, action, evidence, Some(script))
                    }
                }
                _ if action.needs_hold => {
                    self.remove_withdrawn(|earlier| has_same_effect(earlier, action));
                    PendingConsent {
                        playout_evidence: self.playout.select_evidence(frame_count),
                        ..build_unscripted()
                    }
                }
                _ if action.needs_sequence() => PendingConsent {
                    stage: Stage::Releasing(ReleaseProgress::Logging),
                    ..build_unscripted()
                },
                _ => continue,
            };
            self.pending.push(consent);
        }
        if let Some(consent) = find_unspoken_request(step).and_then(|id| self.find_consent_mut(id))
        {
            consent.stage = Stage::Unspoken;
        }
    }

    fn add_template_step(&mut self, step: &StepCommitted, record: &Record) {
        let mut consents = self.pending.iter_mut();
        let Some((template, consent)) = (step.consent).and_then(|template| {
            Some((
                template,
                consents.find(|consent| consent.id == template.id)?,
            ))
        }) else {
            return self.speech.add_step(step, "", "");
        };
        if consent.is_key_voided_by_line() {
            self.speech.discount_request();
        }
        (self.speech).add_step(
            step,
            consent.action.business_key(),
            consent.evidence.get_terms(),
        );
        match template.kind() {
            ConsentStepKind::Request => {
                (consent.stage, consent.storing_since) = (Stage::Deciding, None);
                if !template.is_deferral() {
                    consent.request_clock_us = Some(record.client_clock_us);
                }
                consent.playout_evidence = (template.playout_evidence)
                    .and_then(|value| PlayoutEvidence::try_from(value).ok())
                    .unwrap_or(self.playout.select_evidence(record.frame_count));
            }
            ConsentStepKind::Announcement => {
                consent.approval = consent.approval.max(Approval::Announced);
                let action = consent.action.clone();
                self.remove_withdrawn(|earlier| has_same_effect(earlier, &action));
            }
            _ => {}
        }
    }

    fn apply_result(&mut self, result: &ActionResult) -> Option<Action> {
        let index = (self.pending.iter()).position(|consent| consent.id == result.id)?;
        let (consent, status) = (&mut self.pending[index], result.status());
        if std::mem::take(&mut consent.controls_dialogue) && consent.has_turn(PhraseClass::Refusal)
        {
            self.speech.is_refusal_unreported = true;
        }
        let final_kind = match status {
            ActionStatus::Delayed => {
                consent.is_reported_delayed = true;
                return None;
            }
            ActionStatus::Succeeded => Some(EntryKind::Success),
            ActionStatus::Rejected => Some(EntryKind::Rejection),
            _ => (consent.approval >= Approval::Held).then_some(EntryKind::Retraction),
        };
        if let Some(kind) = final_kind.filter(|_| consent.has_sequence()) {
            self.final_appends.push(Append {
                is_deferred: (consent.approval == Approval::Deferred).then_some(true),
                ..consent.build_append(self.call_id, kind)
            });
        }
        consent.approval = consent.approval.min(Approval::Announced);
        if status == ActionStatus::Withdrawn && consent.may_be_approved() {
            consent.stage = Stage::Withdrawn;
            return None;
        }
        let is_failure = status == ActionStatus::Rejected
            || (status == ActionStatus::Duplicate && consent.is_refused(true));
        let (action, mut notification) = (consent.action.clone(), consent.notification.take());
        if let Some(notification) = notification.take_if(|_| is_failure) {
            self.rejections.add_result(result, notification);
        }
        if status == ActionStatus::Parked && consent.has_unstored_request() {
            consent.stage = Stage::StoringRequest;
        } else {
            self.pending.remove(index);
        }
        if status == ActionStatus::Refused {
            self.speech.reset_request_count();
        }
        if matches!(status, ActionStatus::Parked | ActionStatus::Refused) {
            self.remove_withdrawn(|earlier| has_same_effect(earlier, &action));
        }
        notification.filter(|_| status == ActionStatus::Parked)
    }

    /// Forgets the withdrawn actions that a later decision supersedes.
    fn remove_withdrawn(&mut self, is_superseded: impl Fn(&Action) -> bool) {
        (self.pending)
            .retain(|consent| consent.stage != Stage::Withdrawn || !is_superseded(&consent.action));
    }
}
