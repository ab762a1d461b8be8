//! One action's way from the request for consent to its result. `docs/architecture.md` has the diagram.

use std::time::Duration;

use kiln_consent::{Defect, Evidence, PhraseClass, Script, Template, Verdict, decide};
use kiln_protocol::Timestamp;
use kiln_protocol::dialogue::{Action, ActionId, ActionResult, ActionStatus};
use kiln_protocol::record::{
    ActionReleased, ExecutionDeferred, HoldCompleted, PlayoutEvidence, record::Kind,
};

use super::playout::PlayoutMonitor;
use super::{CallView, CallerInput};
use crate::Context;
use crate::timing::{Wakeup, to_duration, to_frame_count};

/// How long after the hold the call may store and use the release of an approved action.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);
/// The wait for the sequence to store a "no" to the question whether to send the action later.
const DEFERRAL_NOTICE_DELAY: Duration = Duration::from_secs(2);
/// How long after the hold's end a packet may confirm its silence. It covers an RTCP interval.
const CONFIRMATION_TIMEOUT_FRAMES: u32 = to_frame_count(5_000);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stage {
    /// The call is about to end, so the request was not put to the caller.
    Unspoken,
    /// A request, its answer or its hold is in progress. That is the offer, or the question whether to send it later.
    Deciding,
    /// The hold is complete, and the sequence has yet to store the release.
    Releasing(ReleaseProgress),
    /// The caller has confirmed a later execution, and the call is ending.
    Deferred,
    /// A plan reported a refusal, which the sequence has yet to store.
    Refusing,
    /// The tool has the action.
    Sent,
    /// Something interrupted the hold. Without a later decision, the call's end parks the action.
    Withdrawn,
    /// It is parked, and the sequence has yet to store its request, which orders it after the old refusals.
    StoringRequest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReleaseProgress {
    /// The record that authorizes the release is not yet durable.
    Logging,
    Storing,
    /// Another action with the business key has a release and no outcome.
    Blocked,
}

/// The furthest that the caller's approval has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Approval {
    Absent,
    /// A hold has begun, even if the request was repeated since.
    Announced,
    /// A hold is complete, so a release may be stored or in flight, and needs a retraction unless it is used.
    Held,
    /// The log has `ExecutionDeferred`.
    Deferred,
}

#[derive(Debug)]
pub(crate) struct PendingConsent {
    pub id: ActionId,
    pub stage: Stage,
    pub evidence: Evidence,
    /// What the hold waits for.
    pub playout_evidence: PlayoutEvidence,
    pub(super) action: Action,
    /// `None` if the agent asked in its own words and set `needs_hold`, or did not ask.
    pub(super) script: Option<Script>,
    pub(super) notification: Option<Action>,
    pub(super) approval: Approval,
    /// Templates answer the caller, and the agent's other results wait.
    pub(super) controls_dialogue: bool,
    pub(super) is_reported_delayed: bool,
    pub(super) sequence_length: Option<u32>,
    /// The client's clock at the request, while the same client feeds the log.
    pub(super) request_clock_us: Option<u64>,
    /// A time, and a bound on the age of the request then.
    pub(super) max_request_age: Option<(Timestamp, Duration)>,
    /// When the call began to store the refusal or the release.
    pub(super) storing_since: Option<Timestamp>,
}

impl PendingConsent {
    pub(super) fn new(
        id: ActionId,
        action: &Action,
        evidence: Evidence,
        script: Option<Script>,
    ) -> Self {
        Self {
            id,
            stage: Stage::Deciding,
            evidence,
            playout_evidence: PlayoutEvidence::None,
            action: action.clone(),
            notification: None,
            approval: match script {
                Some(_) => Approval::Absent,
                None => Approval::Announced,
            },
            controls_dialogue: script.is_some(),
            script,
            is_reported_delayed: false,
            sequence_length: None,
            request_clock_us: None,
            max_request_age: None,
            storing_since: None,
        }
    }

    pub(super) fn handle_durable_cause(&mut self) {
        if self.stage == Stage::Releasing(ReleaseProgress::Logging) {
            self.stage = Stage::Releasing(ReleaseProgress::Storing);
        }
    }

    /// Returns `false` for an action that only waits for its release in the sequence.
    pub(super) fn needs_approval(&self) -> bool {
        self.script.is_some() || self.action.needs_hold
    }

    pub(super) fn has_sequence(&self) -> bool {
        self.script.is_some() || self.action.needs_sequence()
    }

    /// Returns whether the call may still send the action, or let the executor do so.
    pub(super) fn is_undecided(&self) -> bool {
        matches!(
            self.stage,
            Stage::Deciding | Stage::Releasing(_) | Stage::Deferred
        )
    }

    pub(super) fn was_approved(&self) -> bool {
        self.approval >= Approval::Announced
    }

    /// Returns whether the caller approved, even if the evidence of that had a defect.
    pub(super) fn may_be_approved(&self) -> bool {
        self.was_approved() || self.evidence.has_earlier_approval()
    }

    /// Returns whether the caller has pressed the key, and only missing audio voids that.
    pub(super) fn is_key_voided_by_line(&self) -> bool {
        (self.evidence.get_turns().first()).is_some_and(|answer| !answer.keys.is_empty())
            && decide(&self.evidence, 0, 0) == Verdict::Unclear(Defect::MissingAudio)
    }

    /// Returns whether any turn since the request, even the open one, has `class`.
    pub(super) fn has_turn(&self, class: PhraseClass) -> bool {
        (self.evidence.get_turns().iter()).any(|turn| turn.class == class)
    }

    /// Returns whether the sequence must store a refusal. The open turn counts once the caller's
    /// input has ended; before that, "no" may be the start of "no problem".
    pub(super) fn is_refused(&self, has_input_ended: bool) -> bool {
        let turns = self.evidence.get_turns();
        let open_count = usize::from(!has_input_ended && self.evidence.get_open_turn().is_some());
        let mut ended_turns = turns[..turns.len() - open_count].iter();
        self.stage == Stage::Refusing
            || (self.script.is_some()
                && self.is_undecided()
                && ended_turns.any(|turn| turn.class == PhraseClass::Refusal))
    }

    pub(super) fn decide_verdict(&self, view: &CallView) -> Verdict {
        decide(
            &self.evidence,
            view.hold_frame_count,
            view.confirmed_end_frame,
        )
    }

    /// Returns whether the call has run out of time for the release, and will never use it.
    pub(super) fn has_release_timed_out(&self, now: Timestamp) -> bool {
        matches!(self.stage, Stage::Releasing(_))
            && (self.storing_since).is_some_and(|since| now >= since + RELEASE_TIMEOUT)
    }

    /// Returns whether the call may store and use the release. With an approval, the caller must be on
    /// the line with nothing unanswered, so that neither her words nor a redial can have overtaken it.
    pub(super) fn can_release(&self, view: &CallView) -> bool {
        matches!(self.stage, Stage::Releasing(progress) if progress != ReleaseProgress::Logging)
            && (!self.needs_approval()
                || (view.input == CallerInput::Answered && !self.has_release_timed_out(view.now)))
    }

    /// Returns the next record about the action, other than a step.
    pub(super) fn poll_record(
        &mut self,
        view: &CallView,
        playout: &PlayoutMonitor,
        wakeup: &mut Wakeup,
        context: &Context,
    ) -> Option<Kind> {
        let has_input_ended = view.input == CallerInput::Ended;
        let status = match self.stage {
            Stage::Sent | Stage::StoringRequest => return None,
            Stage::Refusing => self.poll_delay_notice(wakeup, context)?,
            _ if self.is_refused(has_input_ended) || !self.needs_approval() => {
                self.poll_delay_notice(wakeup, context)?
            }
            _ if has_input_ended => return Some(self.build_last_record(view)),
            Stage::Unspoken => ActionStatus::Withdrawn,
            Stage::Withdrawn | Stage::Deferred => return None,
            // The agent that asked must judge any further words.
            _ if self.script.is_none() && self.evidence.get_turns().len() > 1 => {
                ActionStatus::Withdrawn
            }
            Stage::Releasing(progress) => self.poll_release(progress, view, wakeup)?,
            Stage::Deciding => return self.poll_hold(view, playout, wakeup),
        };
        Some(self.build_finish_record(status))
    }

    fn poll_delay_notice(
        &mut self,
        wakeup: &mut Wakeup,
        context: &Context,
    ) -> Option<ActionStatus> {
        let mut delay = to_duration(context.settings.action_delay_notice_ms);
        if self.evidence.is_deferral() {
            // The sequence has just failed to answer for longer.
            delay = delay.min(DEFERRAL_NOTICE_DELAY);
        }
        let notice_at = *self.storing_since.get_or_insert(context.now) + delay;
        (!self.is_reported_delayed && wakeup.has_passed(notice_at, context.now))
            .then_some(ActionStatus::Delayed)
    }

    /// Returns the next record once the caller can say no more.
    fn build_last_record(&self, view: &CallView) -> Kind {
        if self.evidence.is_deferral()
            && self.approval == Approval::Held
            && self.decide_verdict(view) == Verdict::Ended
        {
            Kind::ExecutionDeferred(ExecutionDeferred { id: self.id })
        } else if self.may_be_approved() || self.has_turn(PhraseClass::Approval) {
            self.build_finish_record(ActionStatus::Parked)
        } else {
            self.build_finish_record(ActionStatus::Withdrawn)
        }
    }

    fn poll_release(
        &mut self,
        progress: ReleaseProgress,
        view: &CallView,
        wakeup: &mut Wakeup,
    ) -> Option<ActionStatus> {
        // Only the log of an earlier release has the agent speak after the hold.
        if self.script.is_some() && !self.controls_dialogue {
            return Some(ActionStatus::Parked);
        } else if progress == ReleaseProgress::Logging {
            return None;
        }
        let deadline = *self.storing_since.get_or_insert(view.now) + RELEASE_TIMEOUT;
        let can_defer = progress != ReleaseProgress::Blocked
            && self.script.as_ref().is_some_and(Script::can_defer);
        (wakeup.has_passed(deadline, view.now) && !can_defer).then_some(ActionStatus::Parked)
    }

    fn poll_hold(
        &self,
        view: &CallView,
        playout: &PlayoutMonitor,
        wakeup: &mut Wakeup,
    ) -> Option<Kind> {
        let id = self.id;
        let has_failed = match self.decide_verdict(view) {
            Verdict::Approved if self.has_sequence() => {
                return Some(Kind::HoldCompleted(HoldCompleted { id }));
            }
            Verdict::Approved => return Some(Kind::ActionReleased(ActionReleased { id })),
            Verdict::Holding { end_frame } => {
                if let Some(frame) = end_frame {
                    wakeup.wake_at_frame(frame.max(view.frame_count) + 1);
                }
                self.is_report_overdue(view, playout)
                    || end_frame.is_some_and(|frame| is_confirmation_overdue(view, frame))
            }
            _ => true,
        };
        // With a script, a template asks again.
        (has_failed && self.script.is_none() && !view.is_line_closed)
            .then(|| self.build_finish_record(ActionStatus::Withdrawn))
    }

    /// Returns whether the carrier has stopped reporting before the report that the hold waits for.
    pub(super) fn is_report_overdue(&self, view: &CallView, playout: &PlayoutMonitor) -> bool {
        self.playout_evidence == PlayoutEvidence::Reports
            && !self.evidence.has_audio_arrived()
            && playout.is_report_overdue(view.frame_count)
    }

    pub(super) fn build_result(&self, status: ActionStatus) -> ActionResult {
        ActionResult {
            id: self.id,
            tool: self.action.tool.clone(),
            status: status.into(),
            ..Default::default()
        }
    }

    pub(super) fn build_finish_record(&self, status: ActionStatus) -> Kind {
        Kind::ActionFinished(self.build_result(status))
    }

    pub fn render_outcome(&self, result: &ActionResult) -> Option<String> {
        let script = self.script.as_ref()?;
        match result.status() {
            ActionStatus::Delayed if self.is_refused(false) => {
                Some(script.render(Template::CancellationUnconfirmed))
            }
            status => script.render_outcome(status, &result.body),
        }
    }
}

/// Returns whether no packet has confirmed the silence of the hold that ends at `end_frame`.
pub(super) fn is_confirmation_overdue(view: &CallView, end_frame: u32) -> bool {
    view.verified_frame_count <= end_frame
        && view.frame_count > end_frame + CONFIRMATION_TIMEOUT_FRAMES
}
