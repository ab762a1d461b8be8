//! One action's way from the request for consent to its stored result.

use std::time::Duration;

use kiln_consent::sequence::{self, Admission, Obstacle};
use kiln_consent::{Defect, Evidence, PhraseClass, Script, Template, Verdict, decide};
use kiln_protocol::dialogue::{Action, ActionId, ActionResult, ActionStatus};
use kiln_protocol::record::{
    ActionReleased, ConsentStepKind, PlayoutEvidence, Record, ResultStored, SequenceRead,
    StepCommitted, record::Kind,
};
use kiln_protocol::sequence::{Append, Entry, EntryKind};
use kiln_protocol::{CallId, Timestamp};

/// How long a release or a refusal waits for the outcome of another action with its business key.
const OTHER_OUTCOME_TIMEOUT: Duration = Duration::from_secs(60);
/// A release that is unstored for this long after a hang-up may have been overtaken by a redial.
const LATE_RELEASE_AGE: Duration = Duration::from_secs(2);
/// From the archive's return, another call needs this long to store a refusal: two retries and their latency.
/// A late release is then tried for as long, before the archive counts as down again.
pub(crate) const REFUSAL_GRACE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// The request, the answer or the hold is in progress.
    Deciding,
    /// The hold is complete, and the sequence has yet to store the release.
    Releasing { is_durable: bool },
    /// The tool has the action.
    Sent,
    /// The sequence has yet to store this result, or the request of a parked action.
    StoringResult(EntryKind),
    /// Something interrupted the hold. Without a later decision, the call's end parks the action.
    Withdrawn,
}

#[derive(Debug)]
pub(crate) struct PendingConsent {
    pub id: ActionId,
    pub action: Action,
    /// `None` if the agent asked in its own words and set `needs_hold`, or did not ask.
    pub script: Option<Script>,
    pub notification: Option<Action>,
    pub evidence: Evidence,
    /// What the hold waits for.
    pub playout_evidence: PlayoutEvidence,
    pub stage: Stage,
    /// Templates answer the caller, and the agent's other results wait.
    pub controls_dialogue: bool,
    /// Its plan or a later one reported a refusal.
    pub is_refused_by_plan: bool,
    pub is_refusal_unconfirmed: bool,
    /// That refusal is stored as the entry of an earlier action.
    pub is_refusal_stored: bool,
    /// The call is about to end, so the request was not put to the caller.
    pub is_unspoken: bool,
    /// A hold has begun, even if the request was repeated since.
    pub was_approved: bool,
    pub sequence_length: Option<u32>,
    /// When the request was committed, unless an earlier owner did that.
    pub requested_at: Option<Timestamp>,
    /// The client's clock at the request, while the same client feeds the log.
    pub request_clock_us: Option<u64>,
    /// A time, and a bound on the age of the request then.
    pub max_request_age: Option<(Timestamp, Duration)>,
    /// When the call began to store the refusal or the release.
    pub storing_since: Option<Timestamp>,
    /// When a probe for a late release found the archive working.
    pub probed_at: Option<Timestamp>,
    pub is_reported_delayed: bool,
    /// It was parked without being sent.
    pub is_parked: bool,
    /// A plan has paused its release, so the agent judges the caller's objections.
    pub was_paused: bool,
    /// The caller has called it off since the hold, and the agent's plan did not react.
    pub has_ignored_cancellation: bool,
}

impl PendingConsent {
    pub fn new(id: ActionId, action: &Action, evidence: Evidence, script: Option<Script>) -> Self {
        Self {
            id,
            action: action.clone(),
            notification: None,
            evidence,
            playout_evidence: PlayoutEvidence::None,
            stage: Stage::Deciding,
            controls_dialogue: script.is_some(),
            is_refused_by_plan: false,
            is_refusal_unconfirmed: false,
            is_refusal_stored: false,
            is_unspoken: false,
            was_approved: script.is_none(),
            script,
            sequence_length: None,
            requested_at: None,
            request_clock_us: None,
            max_request_age: None,
            storing_since: None,
            probed_at: None,
            is_reported_delayed: false,
            is_parked: false,
            was_paused: false,
            has_ignored_cancellation: false,
        }
    }

    pub fn update_request_clock(&mut self, record: &Record) {
        match &record.kind {
            Some(Kind::StepCommitted(step))
                if (step.consent).is_some_and(|step| {
                    step.id == self.id && step.kind() == ConsentStepKind::Request
                }) =>
            {
                self.request_clock_us = Some(record.client_clock_us)
            }
            Some(Kind::LegStarted(_) | Kind::OwnerChanged(_)) => self.request_clock_us = None,
            _ => {}
        }
    }

    pub fn add_agent_step(&mut self, step: &StepCommitted) {
        self.controls_dialogue = false;
        self.was_paused |= step.plan.pauses_release();
        self.has_ignored_cancellation |= matches!(self.stage, Stage::Releasing { .. })
            && !(self.was_paused || step.is_abandoned())
            && !(step.plan.consent.as_ref()).is_some_and(|request| request.is_refused())
            && (self.script.as_ref()).is_some_and(|script| {
                script
                    .get_grammar()
                    .has_cancellation(&step.input.transcript)
            });
    }

    /// Returns `false` for an action that only waits for its release in the sequence.
    pub fn needs_approval(&self) -> bool {
        self.script.is_some() || self.action.needs_hold
    }

    pub fn has_sequence(&self) -> bool {
        self.script.is_some() || self.action.needs_sequence()
    }

    pub fn has_unstored_request(&self) -> bool {
        self.script.is_some() && self.sequence_length.is_none()
    }

    /// Returns whether the caller approved, even if the evidence of that had a defect.
    pub fn may_be_approved(&self) -> bool {
        self.was_approved || self.evidence.has_earlier_approval()
    }

    /// Returns whether the caller has pressed the key, and only missing audio voids that.
    pub fn is_key_voided_by_line(&self) -> bool {
        (self.evidence.get_turns().first()).is_some_and(|answer| !answer.keys.is_empty())
            && decide(&self.evidence, 0, 0) == Verdict::Unclear(Defect::MissingAudio)
    }

    /// Returns whether any turn since the request, even the open one, is a refusal.
    pub fn has_refusing_turn(&self) -> bool {
        (self.evidence.get_turns().iter()).any(|turn| turn.class == PhraseClass::Refusal)
    }

    /// Returns whether the sequence must store a refusal. The open turn counts once the caller's
    /// input has ended; before that, "no" may be the start of "no problem".
    pub fn is_refused(&self, has_input_ended: bool) -> bool {
        let turns = self.evidence.get_turns();
        let open_count = usize::from(!has_input_ended && self.evidence.get_open_turn().is_some());
        let mut ended_turns = turns[..turns.len() - open_count].iter();
        self.script.is_some()
            && matches!(self.stage, Stage::Deciding | Stage::Releasing { .. })
            && (self.is_refused_by_plan
                || ended_turns.any(|turn| turn.class == PhraseClass::Refusal))
    }

    /// Returns the kind of entry that the sequence has yet to store.
    pub fn find_unstored_entry(&self, has_input_ended: bool) -> Option<EntryKind> {
        match self.stage {
            _ if self.is_refused(has_input_ended) => Some(EntryKind::Refusal),
            Stage::Deciding | Stage::Releasing { .. } if self.has_unstored_request() => {
                Some(EntryKind::Request)
            }
            Stage::Releasing { is_durable: true } => Some(EntryKind::Release),
            Stage::StoringResult(kind) => Some(kind),
            _ => None,
        }
    }

    /// Returns whether the release of this request has been delayed, or may have been under an earlier owner.
    pub fn is_release_late(&self, now: Timestamp) -> bool {
        self.script.is_some()
            && (self.requested_at.is_none()
                || self
                    .storing_since
                    .is_some_and(|since| now - since >= LATE_RELEASE_AGE))
    }

    pub fn build_append(&self, call_id: CallId, kind: EntryKind) -> Append {
        Append {
            business_key: self.action.business_key().into(),
            entry: Entry {
                is_unconfirmed: self.is_refusal_unconfirmed.then_some(true),
                ..sequence::build_entry(kind, call_id, self.id, &self.action)
            },
            known_length: match self.script {
                Some(_) => self.sequence_length.unwrap_or(0),
                // No refusal can follow a request that the platform did not make.
                None => u32::MAX,
            },
        }
    }

    /// Returns the record that follows from `entries`, the sequence after an attempt at `append`.
    pub fn interpret_sequence(
        &mut self,
        append: &Append,
        entries: &[Entry],
        has_pending_sound: bool,
        now: Timestamp,
    ) -> Option<Kind> {
        // A request that is already stored is the probe for a late or paused release.
        if append.entry.kind() == EntryKind::Request && self.sequence_length.is_some() {
            let release = self.build_append(append.entry.call_id, EntryKind::Release);
            if sequence::check_append(entries, &release) == Ok(Admission::Store) {
                self.probed_at = Some(now);
            }
            return self.interpret_sequence(&release, entries, has_pending_sound, now);
        }
        let id = self.id;
        let finish_action = |status| Kind::ActionFinished(self.build_result(status));
        let has_success = (entries.iter()).any(|entry| entry.kind() == EntryKind::Success);
        let is_outcome_overdue =
            (self.storing_since).is_some_and(|since| now - since >= OTHER_OUTCOME_TIMEOUT);
        // An unconfirmed refusal gives `Some(None)`, and parks the action as an earlier call's does.
        let find_newest_refusing_call = |first_index: usize| {
            (entries.iter().skip(first_index))
                .filter(|entry| entry.kind() == EntryKind::Refusal)
                .map(|entry| (!entry.is_unconfirmed()).then_some(entry.call_id))
                .max()
        };
        let index = match sequence::check_append(entries, append) {
            Ok(Admission::Stored(index)) => index,
            Ok(Admission::Store) => return None,
            Err(Obstacle::OtherRelease) if has_success => {
                return Some(finish_action(ActionStatus::Duplicate));
            }
            // The other action may yet be rejected, so the append is repeated.
            Err(Obstacle::OtherRelease) => {
                return is_outcome_overdue.then(|| finish_action(ActionStatus::Parked));
            }
            Err(Obstacle::Refused)
                if append.known_length > 0
                    && find_newest_refusing_call(append.known_length as usize)
                        >= Some(Some(append.entry.call_id)) =>
            {
                return Some(finish_action(ActionStatus::Refused));
            }
            // With an unknown length, or from an earlier call, the refusal may be older than this approval.
            Err(_) => return Some(finish_action(ActionStatus::Withdrawn)),
        };
        Some(match append.entry.kind() {
            EntryKind::Request => {
                // Once the answer has begun, an earlier entry may be a refusal that follows it.
                let is_timely = !self.was_approved && !self.evidence.has_played_terms()
                    || !has_pending_sound && self.evidence.get_turns().is_empty();
                let elapsed = self.max_request_age.map(|(time, age)| age + (now - time));
                // The call may have refused since it parked the action.
                let is_overtaken = self.is_parked
                    && entries[..index].iter().any(|entry| {
                        (entry.kind(), entry.call_id) == (EntryKind::Refusal, append.entry.call_id)
                            && (entry.action_id.turn, entry.action_id.step) > (id.turn, id.step)
                    });
                let length = if is_timely && !self.is_parked
                    || !is_overtaken
                        && sequence::are_refusals_older(&entries[..index], &append.entry, elapsed)
                {
                    index as u32 + 1
                } else {
                    0
                };
                Kind::SequenceRead(SequenceRead { id, length })
            }
            EntryKind::Refusal => match sequence::find_effective_release(entries) {
                Some(release)
                    if entries[..index].contains(release)
                        && !sequence::is_same_action(release, &append.entry) =>
                {
                    // Another call that has not used its release retracts it when it reads this refusal.
                    let is_sent = has_success
                        || release.call_id == append.entry.call_id
                        || release.operator.is_some()
                        || is_outcome_overdue;
                    is_sent.then(|| finish_action(ActionStatus::Duplicate))?
                }
                // The action's own release is unused, and a retraction follows.
                _ => finish_action(ActionStatus::Refused),
            },
            EntryKind::Release => {
                match find_newest_refusing_call(index).filter(|_| self.script.is_some()) {
                    None => Kind::ActionReleased(ActionReleased { id }),
                    Some(call_id) if call_id >= Some(append.entry.call_id) => {
                        finish_action(ActionStatus::Refused)
                    }
                    // An earlier call's refusal may be older than this approval.
                    Some(_) => finish_action(ActionStatus::Parked),
                }
            }
            _ => Kind::ResultStored(ResultStored { id }),
        })
    }

    pub fn build_result(&self, status: ActionStatus) -> ActionResult {
        ActionResult {
            id: self.id,
            tool: self.action.tool.clone(),
            status: status.into(),
            ..Default::default()
        }
    }

    pub fn render_outcome(&self, result: &ActionResult) -> Option<String> {
        let script = self
            .script
            .as_ref()
            .filter(|_| !self.is_refusal_unconfirmed)?;
        match result.status() {
            ActionStatus::Delayed if self.is_refused(false) => {
                Some(script.render(Template::CancellationUnconfirmed))
            }
            status => script.render_outcome(status, &result.body),
        }
    }
}
