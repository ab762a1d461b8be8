//! Chooses the call's next entry in the sequence of a business key, and turns the reply into a record.

use std::time::Duration;

use kiln_consent::sequence::{self, Admission, Obstacle, RefusalOutcome};
use kiln_protocol::dialogue::{Action, ActionId, ActionStatus};
use kiln_protocol::record::{ActionReleased, ResultStored, SequenceRead, record::Kind};
use kiln_protocol::sequence::{Append, Entry, EntryKind};
use kiln_protocol::{CallId, Timestamp};

use super::pending::ReleaseProgress;
use super::{CallView, CallerInput, Consents, PendingConsent, Stage};
use crate::Context;
use crate::timing::Wakeup;

/// How long a refusal, or a release that needs no approval, waits for the outcome of another action with its business key.
const OTHER_OUTCOME_TIMEOUT: Duration = Duration::from_secs(60);

impl Consents {
    /// Sends the next entry if it is new or overdue. The entries of finished actions come first,
    /// and a refusal precedes any request or release.
    pub fn drive_sequence(&mut self, view: &CallView, wakeup: &mut Wakeup, context: &mut Context) {
        let append = self.final_appends.first().cloned().or_else(|| {
            let unstored = (self.pending.iter())
                .filter_map(|consent| Some((consent, consent.find_unstored_entry(view)?)));
            let (consent, kind) = unstored.min_by_key(|(_, kind)| *kind != EntryKind::Refusal)?;
            Some(consent.build_append(self.call_id, kind))
        });
        self.sequence_client.drive_append(append, wakeup, context);
    }

    /// Queues the entry that lists the call for the executor, which then reads all its actions.
    pub fn notify_executor(&mut self, id: ActionId, action: &Action) {
        if !std::mem::replace(&mut self.is_executor_notified, true) {
            self.final_appends.push(Append {
                business_key: id.format_with_call(self.call_id),
                entry: sequence::build_entry(EntryKind::Request, self.call_id, id, action),
                known_length: 0,
                is_deferred: Some(true),
            });
        }
    }

    /// Returns the record that follows from `entries`, the sequence after an attempt at `append`.
    pub fn handle_sequence(
        &mut self,
        append: &Append,
        entries: &[Entry],
        has_pending_sound: bool,
        view: &CallView,
    ) -> Option<Kind> {
        let id = append.entry.action_id;
        let admission = sequence::check_append(entries, append);
        if !self.sequence_client.is_pending(append) || admission == Ok(Admission::Store) {
            return None;
        }
        let kind = match (self.final_appends.contains(append), admission) {
            (true, _) => Kind::ResultStored(ResultStored { id }),
            (false, Ok(Admission::Stored(index))) => {
                let consent = self.find_consent(id)?;
                match append.entry.kind() {
                    EntryKind::Request => Kind::SequenceRead(SequenceRead {
                        id,
                        length: consent.count_known_entries(
                            &entries[..=index],
                            has_pending_sound,
                            view.now,
                        ),
                    }),
                    EntryKind::Refusal => consent.interpret_refusal(entries, index, view.now)?,
                    _ => consent.interpret_release(append, &entries[index..], view)?,
                }
            }
            (false, _) => {
                let consent = self.find_consent_mut(id)?;
                let status =
                    consent.interpret_obstacle(admission.err()?, append, entries, view.now)?;
                consent.build_finish_record(status)
            }
        };
        self.sequence_client.finish_append();
        Some(kind)
    }
}

/// Returns whether a refusal in `entries` is confirmed, and no older than call `call_id`. `None` means that there is no refusal.
fn is_newest_refusal_binding(entries: &[Entry], call_id: CallId) -> Option<bool> {
    (entries.iter())
        .filter(|entry| entry.kind() == EntryKind::Refusal)
        .map(|entry| !entry.is_unconfirmed() && entry.call_id >= call_id)
        .max()
}

impl PendingConsent {
    pub(super) fn has_unstored_request(&self) -> bool {
        self.script.is_some() && self.sequence_length.is_none()
    }

    fn find_unstored_entry(&self, view: &CallView) -> Option<EntryKind> {
        if self.is_refused(view.input == CallerInput::Ended) {
            Some(EntryKind::Refusal)
        } else if self.has_unstored_request() {
            (self.is_undecided() || self.stage == Stage::StoringRequest)
                .then_some(EntryKind::Request)
        } else {
            self.can_release(view).then_some(EntryKind::Release)
        }
    }

    pub(super) fn build_append(&self, call_id: CallId, kind: EntryKind) -> Append {
        Append {
            business_key: self.action.business_key().into(),
            entry: sequence::build_entry(kind, call_id, self.id, &self.action),
            known_length: match self.script {
                Some(_) => self.sequence_length.unwrap_or(0),
                // No refusal can follow a request that the platform did not make.
                None => u32::MAX,
            },
            is_deferred: None,
        }
    }

    fn is_other_outcome_overdue(&self, now: Timestamp) -> bool {
        (self.storing_since).is_some_and(|since| now - since >= OTHER_OUTCOME_TIMEOUT)
    }

    /// Returns how many of `entries`, which end with the request, are known to precede the caller's answer.
    fn count_known_entries(
        &self,
        entries: &[Entry],
        has_pending_sound: bool,
        now: Timestamp,
    ) -> u32 {
        let Some((request, earlier)) = entries.split_last() else {
            return 0;
        };
        let is_parked = self.stage == Stage::StoringRequest;
        // Once the answer has begun, an earlier entry may be a refusal that follows it.
        let is_timely = !is_parked
            && !self.evidence.is_deferral()
            && (!self.was_approved() && !self.evidence.has_played_terms()
                || !has_pending_sound && self.evidence.get_turns().is_empty());
        // The call may have refused since it parked the action.
        let is_overtaken = earlier.iter().any(|entry| {
            (entry.kind(), entry.call_id) == (EntryKind::Refusal, request.call_id)
                && (entry.action_id.turn, entry.action_id.step) > (self.id.turn, self.id.step)
        });
        let elapsed = self.max_request_age.map(|(time, age)| age + (now - time));
        let is_ordered =
            is_timely || !is_overtaken && sequence::are_refusals_older(earlier, request, elapsed);
        if is_ordered { entries.len() as u32 } else { 0 }
    }

    fn interpret_refusal(&self, entries: &[Entry], index: usize, now: Timestamp) -> Option<Kind> {
        Some(
            self.build_finish_record(match sequence::judge_refusal(entries, index) {
                RefusalOutcome::Effective => ActionStatus::Refused,
                RefusalOutcome::Pending if !self.is_other_outcome_overdue(now) => return None,
                RefusalOutcome::Pending | RefusalOutcome::TooLate => ActionStatus::Duplicate,
            }),
        )
    }

    /// `later_entries` start with the stored release.
    fn interpret_release(
        &self,
        append: &Append,
        later_entries: &[Entry],
        view: &CallView,
    ) -> Option<Kind> {
        let is_binding = is_newest_refusal_binding(later_entries, append.entry.call_id);
        match is_binding.filter(|_| self.script.is_some()) {
            None => (self.can_release(view))
                .then_some(Kind::ActionReleased(ActionReleased { id: self.id })),
            Some(true) => Some(self.build_finish_record(ActionStatus::Refused)),
            // An earlier call's refusal may be older than this approval.
            Some(false) => Some(self.build_finish_record(ActionStatus::Parked)),
        }
    }

    fn interpret_obstacle(
        &mut self,
        obstacle: Obstacle,
        append: &Append,
        entries: &[Entry],
        now: Timestamp,
    ) -> Option<ActionStatus> {
        let unseen = entries
            .get(append.known_length as usize..)
            .unwrap_or_default();
        Some(match obstacle {
            Obstacle::OtherRelease
                if entries
                    .iter()
                    .any(|entry| entry.kind() == EntryKind::Success) =>
            {
                ActionStatus::Duplicate
            }
            // The other action may yet be rejected, so the append is repeated.
            Obstacle::OtherRelease => {
                self.stage = Stage::Releasing(ReleaseProgress::Blocked);
                self.is_other_outcome_overdue(now)
                    .then_some(ActionStatus::Parked)?
            }
            Obstacle::Refused
                if append.known_length > 0
                    && is_newest_refusal_binding(unseen, append.entry.call_id) == Some(true) =>
            {
                ActionStatus::Refused
            }
            // With an unknown length, or from an earlier call, the refusal may be older than this approval.
            _ => ActionStatus::Withdrawn,
        })
    }
}
