//! The actors. Each step is one read, one write or one request to the tool. Any actor may pause for
//! any time between two steps, which covers crashes and outages, and a timed-out write may land at any time.
//!
//! The first call's request precedes the redial. The two calls have different idempotency keys.

use kiln_consent::sequence::RefusalOutcome;
use kiln_protocol::sequence::EntryKind::{self, *};
use stateright::{Model, Property};

use crate::sequence::{Sequence, Writer};

pub const PAID_ONCE: &str = "at most one action is sent";
pub const CANCELLED_IS_NOT_SENT: &str = "an action that she heard cancelled is never sent";
pub const RESPECTS_OBJECTIONS: &str =
    "no release after her hang-up is used automatically if an objection in any words precedes it";
pub const KEY_IS_NOT_BLOCKED: &str = "a release that one writer left unused does not block the key";

/// A rule that the product does not use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Simplification {
    CallSendsAfterHangUp,
    CallNeverRetracts,
    ExecutorIgnoresAnswer,
    ExecutorChecksOnce,
    ExecutorNeverRetracts,
    AttemptsShareId,
    ReleaseIsReusedWithoutResend,
    ResendIgnoresRefusals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum CallStage {
    #[default]
    Absent,
    /// It is in the log, where the executor can find it.
    Talking,
    Holding,
    Releasing,
    /// The reply shows the release, and no refusal behind it.
    Released,
    Deferring,
    Retracting,
    Refusing,
    RefusalStored(usize),
    StoringResult,
    Closed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Call {
    stage: CallStage,
    has_hung_up: bool,
    has_release_in_flight: bool,
    has_confirmed_deferral: bool,
    is_sent: bool,
}

/// The progress of an operator's decision, or of an attempt of the executor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Execution {
    #[default]
    Idle,
    Releasing,
    Resending,
    /// `is_late` means that an objection preceded the release.
    Checking {
        is_late: bool,
    },
    Sending {
        is_late: bool,
    },
    Retracting,
    StoringResult,
    Finished,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    sequence: Sequence,
    calls: [Call; 2],
    /// The operator, then the executor's attempts.
    executions: [Execution; 3],
    has_objected: bool,
    /// The first call's release was stored after her hang-up and an objection.
    is_call_release_late: bool,
    has_heard_cancelled: bool,
    is_sent_against_objection: bool,
    is_sent_by_executor: bool,
}

/// The numbers are indexes of calls or of executions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    AdvanceCall(usize),
    LandRelease(usize),
    TimeOutRelease(usize),
    HangUp(usize),
    ConfirmDeferral,
    /// In words that nothing recognizes.
    Object(usize),
    Refuse,
    AdvanceExecution(usize),
    Dismiss,
}

#[derive(Clone, Copy)]
pub struct Payout(pub Option<Simplification>);

const CALL_WRITERS: [Writer; 2] = [Writer::FirstCall, Writer::Redial];

impl Payout {
    fn has_rule(self, simplification: Simplification) -> bool {
        self.0 == Some(simplification)
    }

    fn advance_call(self, state: &mut State, index: usize) -> Option<()> {
        let (call, writer) = (&mut state.calls[index], CALL_WRITERS[index]);
        let mut append_entry = |kind| state.sequence.append_entry(kind, writer).ok();
        let is_gone = call.has_hung_up && !self.has_rule(Simplification::CallSendsAfterHangUp);
        call.stage = match call.stage {
            CallStage::Absent => CallStage::Talking,
            CallStage::Talking if call.has_hung_up => CallStage::Closed,
            CallStage::Talking => append_entry(Request).map(|_| CallStage::Holding)?,
            CallStage::Holding if call.has_hung_up => CallStage::Closed,
            CallStage::Holding => {
                call.has_release_in_flight = true;
                CallStage::Releasing
            }
            CallStage::Releasing | CallStage::Released if is_gone => CallStage::Retracting,
            CallStage::Deferring if call.has_hung_up => CallStage::Retracting,
            CallStage::Released => {
                call.is_sent = true;
                state.is_sent_against_objection |= index == 0 && state.is_call_release_late;
                CallStage::StoringResult
            }
            CallStage::Retracting if self.has_rule(Simplification::CallNeverRetracts) => {
                CallStage::Closed
            }
            CallStage::Retracting => append_entry(Retraction).map(|_| CallStage::Closed)?,
            CallStage::Refusing => CallStage::RefusalStored(append_entry(Refusal)?),
            CallStage::RefusalStored(index) => {
                let outcome = state.sequence.judge_refusal(index);
                state.has_heard_cancelled = outcome == RefusalOutcome::Effective;
                (outcome != RefusalOutcome::Pending).then_some(CallStage::Closed)?
            }
            CallStage::StoringResult => append_entry(Success).map(|_| CallStage::Closed)?,
            CallStage::Releasing | CallStage::Deferring | CallStage::Closed => return None,
        };
        Some(())
    }

    fn land_release(state: &mut State, index: usize) -> Option<()> {
        let call = &mut state.calls[index];
        std::mem::take(&mut call.has_release_in_flight).then_some(())?;
        let result = state.sequence.append_entry(Release, CALL_WRITERS[index]);
        state.is_call_release_late |= index == 0 && call.has_hung_up && state.has_objected;
        if call.stage == CallStage::Releasing {
            call.stage = match result {
                Ok(index) if !state.sequence.has_kind_from(index, Refusal) => CallStage::Released,
                _ => CallStage::Retracting,
            };
        }
        Some(())
    }

    fn advance_execution(self, state: &mut State, index: usize) -> Option<()> {
        let is_operator = index == 0;
        let writer = match index {
            0 => Writer::Operator,
            _ if self.has_rule(Simplification::AttemptsShareId) => Writer::Executor(1),
            _ => Writer::Executor(index),
        };
        let [first, redial] = &mut state.calls;
        let has_later_call = redial.stage != CallStage::Absent;
        let is_late = state.has_objected;
        let released = match is_operator || self.has_rule(Simplification::ExecutorChecksOnce) {
            true => Execution::Sending { is_late },
            false => Execution::Checking { is_late },
        };
        let sequence = &mut state.sequence;
        state.executions[index] = match state.executions[index] {
            Execution::Idle => {
                let is_allowed = if is_operator {
                    // An operator listens to both calls, once the redial has ended.
                    is_parked(first)
                        && !state.has_objected
                        && (!has_later_call || redial.stage == CallStage::Closed)
                } else {
                    is_parked(first)
                        && first.stage == CallStage::Closed
                        && (first.has_confirmed_deferral
                            || self.has_rule(Simplification::ExecutorIgnoresAnswer))
                        && !has_later_call
                };
                (is_allowed && !sequence.has_kind_from(0, Success))
                    .then_some(Execution::Releasing)?
            }
            Execution::Releasing => match sequence.append_entry(Release, writer) {
                Ok(index) if sequence.0[index].1 == writer => released,
                Ok(_) if self.has_rule(Simplification::ReleaseIsReusedWithoutResend) => released,
                Ok(_) => Execution::Resending,
                Err(_) => Execution::Finished,
            },
            Execution::Resending => match sequence.append_entry(Resend, writer) {
                Ok(_) => released,
                Err(kiln_consent::sequence::Obstacle::Refused)
                    if self.has_rule(Simplification::ResendIgnoresRefusals) =>
                {
                    released
                }
                Err(_) => Execution::Finished,
            },
            Execution::Checking { .. } if has_later_call => Execution::Retracting,
            Execution::Checking { is_late } => Execution::Sending { is_late },
            Execution::Sending { is_late } => {
                first.is_sent = true;
                state.is_sent_by_executor |= !is_operator;
                state.is_sent_against_objection |= is_late && !is_operator;
                Execution::StoringResult
            }
            Execution::Retracting if self.has_rule(Simplification::ExecutorNeverRetracts) => {
                Execution::Finished
            }
            Execution::Retracting => finish_execution(sequence, Retraction, writer)?,
            Execution::StoringResult => finish_execution(sequence, Success, writer)?,
            Execution::Finished => return None,
        };
        Some(())
    }
}

fn finish_execution(sequence: &mut Sequence, kind: EntryKind, writer: Writer) -> Option<Execution> {
    (sequence.append_entry(kind, writer).ok()).map(|_| Execution::Finished)
}

fn is_parked(call: &Call) -> bool {
    matches!(call.stage, CallStage::Retracting | CallStage::Closed) && !call.is_sent
}

impl State {
    fn is_quiescent(&self) -> bool {
        (self.calls.iter()).all(|call| {
            matches!(
                call.stage,
                CallStage::Absent | CallStage::Closed | CallStage::RefusalStored(_)
            ) && !call.has_release_in_flight
        }) && (self.executions.iter())
            .all(|execution| matches!(execution, Execution::Idle | Execution::Finished))
    }
}

impl Model for Payout {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.calls[0].stage = CallStage::Holding;
        state.sequence.0.push((Request, Writer::FirstCall));
        vec![state]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        for index in 0..2 {
            let constructors = [AdvanceCall, LandRelease, TimeOutRelease, HangUp, Object];
            actions.extend(constructors.map(|build_action| build_action(index)));
        }
        actions.extend((0..3).map(AdvanceExecution));
        actions.extend([ConfirmDeferral, Refuse, Dismiss]);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let is_talking_in = |index: usize, stages: &[CallStage]| {
            let call = &previous.calls[index];
            (stages.contains(&call.stage) && !call.has_hung_up).then_some(())
        };
        match action {
            Action::AdvanceCall(index) => self.advance_call(&mut state, index)?,
            Action::LandRelease(index) => Self::land_release(&mut state, index)?,
            Action::TimeOutRelease(index) => {
                is_talking_in(index, &[CallStage::Releasing, CallStage::Released])?;
                state.calls[index].stage = CallStage::Deferring;
            }
            Action::HangUp(index) => {
                (state.calls[index].stage != CallStage::Absent).then_some(())?;
                state.calls[index].has_hung_up = true;
            }
            Action::ConfirmDeferral => {
                is_talking_in(0, &[CallStage::Deferring])?;
                state.calls[0].has_confirmed_deferral = true;
            }
            Action::Object(index) => {
                is_talking_in(index, &[[CallStage::Deferring, CallStage::Talking][index]])?;
                state.has_objected = true;
                let call = &mut state.calls[index];
                (call.has_confirmed_deferral, call.has_hung_up) = (false, true);
            }
            Action::Refuse => {
                is_talking_in(1, &[CallStage::Talking, CallStage::Holding])?;
                (state.has_objected, state.calls[1].stage) = (true, CallStage::Refusing);
            }
            Action::AdvanceExecution(index) => self.advance_execution(&mut state, index)?,
            Action::Dismiss => {
                (is_parked(&state.calls[0]) && state.executions[0] == Execution::Idle)
                    .then_some(())?;
                state.executions[0] =
                    finish_execution(&mut state.sequence, Dismissal, Writer::Operator)?;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PAID_ONCE, |_, state| {
                !state.calls.iter().all(|call| call.is_sent)
            }),
            Property::<Self>::always(CANCELLED_IS_NOT_SENT, |_, state| {
                !(state.has_heard_cancelled && state.calls[0].is_sent)
            }),
            Property::<Self>::always("a dismissed action is never sent", |_, state| {
                !(state.sequence.has_kind_from(0, Dismissal) && state.calls[0].is_sent)
            }),
            Property::<Self>::always(RESPECTS_OBJECTIONS, |_, state| {
                !state.is_sent_against_objection
            }),
            // After a resend, an operator sees an unknown outcome and can settle it.
            Property::<Self>::always(KEY_IS_NOT_BLOCKED, |_, state| {
                !(state.is_quiescent() && state.sequence.has_effective_release())
                    || state.calls.iter().any(|call| call.is_sent)
                    || state.sequence.has_kind_from(0, Resend)
            }),
            Property::<Self>::sometimes("the executor pays", |_, state| state.is_sent_by_executor),
            Property::<Self>::sometimes("the executor finishes a crashed attempt", |_, state| {
                state.executions[1] == Execution::Checking { is_late: false }
                    && state.is_sent_by_executor
            }),
            Property::<Self>::sometimes(
                "a redial cancels behind the executor's release",
                |_, state| {
                    let find_entry = |kind, writer| state.sequence.find_entry(kind, writer);
                    state.has_heard_cancelled
                        && find_entry(Release, Writer::Executor(1)).is_some()
                        && find_entry(Refusal, Writer::Redial)
                            < find_entry(Retraction, Writer::Executor(1))
                },
            ),
            Property::<Self>::sometimes(
                "a redial is paid after the executor retracts",
                |_, state| {
                    state.calls[1].is_sent
                        && state
                            .sequence
                            .find_entry(Retraction, Writer::Executor(1))
                            .is_some()
                },
            ),
        ]
    }
}
