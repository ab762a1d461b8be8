//! What operators and other calls have done about a parked action, from its business key's sequence.

use jiff::Timestamp;
use kiln_archive::MAX_WRITE_DURATION;
use kiln_consent::sequence::{
    Obstacle, check_append, find_effective_release, get_known_length, is_retracted, is_same_action,
};
use kiln_protocol::CallId;
use kiln_protocol::record::{Record, record::Kind};
use kiln_protocol::sequence::{Entry, EntryKind};
use serde::{Deserialize, Serialize};

use crate::detail::{
    ActionDetail, ActionState, EvidenceVerdict, ParkReason, format_enum_name, list_actions,
    to_milliseconds,
};
use crate::{Admin, Error};

/// The documents in which version 0.1.0 recorded a resolution, in order.
const DOCUMENT_COLLECTIONS: [&str; 3] = ["decisions", "dismissals", "outcomes"];
/// The caller has this long after the call to redial and refuse before a batch may execute.
const BATCH_DELAY_MS: u64 = 10 * 60 * 1000;

/// One step in the resolution of an action.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditEntry {
    /// What happened.
    pub event: AuditEvent,
    /// When.
    pub at: Timestamp,
    /// Who caused it.
    pub operator: String,
    /// The operator's note.
    pub note: String,
    /// The operator stated that the action had not been applied.
    pub is_verified_unapplied: bool,
    /// The tool's result, as JSON text.
    pub result: Option<String>,
}

/// The kind of an [`AuditEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AuditEvent {
    /// The operator decided to send the request.
    ExecutionRequested,
    /// The operator closed the action.
    Dismissed,
    /// The external system applied the request, now or earlier.
    Succeeded,
    /// The external system refused the request.
    Rejected,
    /// The operator's decision came too late or was not allowed, or the executor retracted its release.
    NoEffect,
}

/// Something that happened to another action with the same business key.
#[derive(Clone, Debug, Serialize)]
pub struct RelatedEvent {
    /// The call of that action.
    pub call_id: CallId,
    /// The start of that call.
    pub call_started_at: Timestamp,
    /// `request`, `refusal`, `release`, `dismissal`, `success` or `rejection`.
    pub event: String,
    /// That action has other arguments.
    pub has_other_terms: bool,
}

impl Admin {
    /// Returns the actions in `records`. Those that were parked have their current state.
    pub(crate) fn read_actions(
        &self,
        call_id: CallId,
        records: &[Record],
    ) -> Result<Vec<ActionDetail>, Error> {
        let mut actions = list_actions(call_id, records);
        let is_closed = records
            .last()
            .is_some_and(|record| matches!(record.kind, Some(Kind::CallClosed(_))));
        let duration_ms = to_milliseconds(records.last().map_or(0, |record| record.frame_count));
        let is_batch_due =
            kiln_net::read_unix_ms() >= call_id.unix_ms() + duration_ms + BATCH_DELAY_MS;
        for action in actions
            .iter_mut()
            .filter(|action| action.state == ActionState::Parked)
        {
            if action.needs_external_deduplication() {
                self.read_audit_documents(action)?;
            }
            let entries = (self.reader.archive()).read_sequence(&action.release.business_key)?;
            action.apply_sequence(&entries);
            // The operator may have meant the offer, and not only another call's approval of it.
            let has_later_dismissal = (entries.iter().skip(action.release.known_length as usize))
                .any(|entry| entry.kind() == EntryKind::Dismissal);
            // Until the log closes, a gateway may still deliver the caller's last words.
            action.needs_audio_review |= !is_closed && !action.is_sent;
            action.needs_audio_review &= action.state == ActionState::Parked;
            action.is_batch_eligible = is_batch_due
                && !self.may_lack_later_calls(call_id)?
                && action.state == ActionState::Parked
                && action.obstacle.is_none()
                && !has_later_dismissal
                && !action.is_sent
                && !action.needs_audio_review;
        }
        Ok(actions)
    }

    /// Returns whether a restore or an erasure may have removed a later call's refusal unseen.
    pub(crate) fn may_lack_later_calls(&self, call_id: CallId) -> Result<bool, Error> {
        let safeguards = self.safeguards.lock().clone();
        if call_id.unix_ms() < safeguards.rollback_unix_ms
            || safeguards.has_erasure_during_damage(call_id)
        {
            return Ok(true);
        }
        let Some(erased_ms) = safeguards.find_unchecked_erasure_unix_ms(call_id) else {
            return Ok(false);
        };
        // The erasure has checked the calls that were archived before it.
        let archived_ms = self.reader.archive().get_archived_unix_ms(call_id)?;
        Ok(archived_ms
            .is_none_or(|unix_ms| unix_ms + MAX_WRITE_DURATION.as_millis() as u64 >= erased_ms))
    }

    pub(crate) fn redact_audit_documents(&self, action_id: &str) -> Result<(), Error> {
        for collection in DOCUMENT_COLLECTIONS {
            if let Some(mut entry) = self.read_json::<AuditEntry>(collection, action_id)? {
                crate::tombstone::redact_result(&mut entry.result);
                self.put_json(collection, action_id, &entry)?;
            }
        }
        Ok(())
    }

    fn read_audit_documents(&self, action: &mut ActionDetail) -> Result<(), Error> {
        for collection in DOCUMENT_COLLECTIONS {
            if let Some(entry) = self.read_json(collection, &action.id)? {
                action.add_audit_entry(entry);
            }
        }
        Ok(())
    }
}

impl ActionDetail {
    fn add_audit_entry(&mut self, entry: AuditEntry) {
        match entry.event {
            AuditEvent::ExecutionRequested => self.is_sent = true,
            AuditEvent::Dismissed if self.state == ActionState::Parked => {
                self.state = ActionState::Dismissed
            }
            AuditEvent::Succeeded => self.state = ActionState::Succeeded,
            AuditEvent::Rejected if self.state != ActionState::Succeeded => {
                self.state = ActionState::Rejected
            }
            _ => return self.audit.push(entry),
        }
        self.result = entry.result.clone().or(self.result.take());
        self.audit.push(entry);
    }

    fn apply_sequence(&mut self, entries: &[Entry]) {
        self.sequence_length = entries.len() as u32;
        self.release.known_length = get_known_length(entries, &self.release);
        (entries.iter())
            .filter(|entry| entry.execution_id.is_none() || !is_retracted(entries, entry))
            .for_each(|entry| self.add_sequence_entry(entry));
        if self.state != ActionState::Parked {
            return;
        } else if self.is_sent {
            self.park_reason = Some(ParkReason::OutcomeUnknown);
            // Another request could be the first that takes effect.
            let is_refused = (entries.iter().enumerate()).any(|(index, entry)| {
                entry.kind() == EntryKind::Refusal
                    && !entry.is_unconfirmed()
                    && match self.release.known_length {
                        0 => entry.call_id > self.call_id,
                        known_length => index >= known_length as usize,
                    }
            });
            self.obstacle = is_refused.then(|| Obstacle::Refused.to_string());
            return;
        }
        let is_refused = self
            .evidence
            .as_ref()
            .is_some_and(|evidence| evidence.verdict == EvidenceVerdict::Refused);
        self.skip_unordered_refusals(entries);
        let obstacle = check_append(entries, &self.release).err();
        // An earlier call's refusal may have been stored late, so it leaves the action to an operator.
        let is_later_refusal = |entry: &Entry| {
            entry.kind() == EntryKind::Refusal
                && !entry.is_unconfirmed()
                && (entry.call_id > self.call_id
                    || entry.call_id == self.call_id && self.release.known_length > 0)
        };
        let is_applied = |release| {
            (entries.iter())
                .any(|entry| entry.kind() == EntryKind::Success && is_same_action(entry, release))
        };
        self.state = match obstacle {
            Some(Obstacle::Refused) if entries.iter().any(is_later_refusal) => ActionState::Refused,
            Some(Obstacle::OtherRelease)
                if find_effective_release(entries).is_some_and(is_applied) =>
            {
                ActionState::Duplicate
            }
            _ => ActionState::Parked,
        };
        self.obstacle = obstacle
            .or(is_refused.then_some(Obstacle::Refused))
            .map(|obstacle| obstacle.to_string());
        self.needs_audio_review = self.evidence.as_ref().is_none_or(|evidence| {
            evidence.is_agent_judged || evidence.verdict != EvidenceVerdict::Ended
        });
    }

    /// Leaves the refusals of earlier calls that precede a late request to [`Admin::check_later_calls`].
    fn skip_unordered_refusals(&mut self, entries: &[Entry]) {
        let request_index = entries.iter().position(|entry| {
            entry.kind() == EntryKind::Request && is_same_action(entry, &self.release.entry)
        });
        let refusals = (1..)
            .zip(&entries[..request_index.unwrap_or(0)])
            .filter(|(_, entry)| entry.kind() == EntryKind::Refusal && !entry.is_unconfirmed());
        if self.release.known_length == 0
            && (refusals.clone()).all(|(_, entry)| entry.call_id < self.call_id)
        {
            for (length, entry) in refusals {
                self.release.known_length = length;
                self.unordered_call_ids.push(entry.call_id);
            }
        }
    }

    fn add_sequence_entry(&mut self, entry: &Entry) {
        if !is_same_action(entry, &self.release.entry) {
            if !matches!(entry.kind(), EntryKind::Resend | EntryKind::Conflict) {
                self.related_events.push(RelatedEvent {
                    call_id: entry.call_id,
                    call_started_at: crate::to_timestamp(entry.call_id.unix_ms()),
                    event: format_enum_name(entry.kind().as_str_name()),
                    has_other_terms: entry.terms_hash != self.release.entry.terms_hash,
                });
            }
        } else if let Some(operator) = &entry.operator {
            self.add_audit_entry(AuditEntry {
                event: match entry.kind() {
                    EntryKind::Release | EntryKind::Resend => AuditEvent::ExecutionRequested,
                    EntryKind::Dismissal => AuditEvent::Dismissed,
                    EntryKind::Success => AuditEvent::Succeeded,
                    EntryKind::Rejection => AuditEvent::Rejected,
                    _ => AuditEvent::NoEffect,
                },
                at: crate::to_timestamp(operator.unix_ms),
                operator: operator.name.clone(),
                note: operator.note.clone(),
                is_verified_unapplied: operator.is_verified_unapplied,
                result: entry.result.clone(),
            });
        }
    }
}
