//! The checks of one call against its log.

mod actions;
mod audio;
mod frames;
mod held;
mod key_presses;
mod replies;
mod talk_over;
mod words;

use std::time::Duration;

use kiln_protocol::record::StepCommitted;
use kiln_protocol::record::record::Kind;

use crate::findings::{Findings, ViolationKey};
use crate::ledger::CallFacts;
use crate::logged::LoggedCall;
use crate::observation::{CallObservation, FaultHistory};

impl Findings {
    /// Checks one finished call. `log` is `None` if the call has no log.
    pub fn check_call(
        &mut self,
        observation: &CallObservation,
        log: Option<&LoggedCall>,
        faults: &FaultHistory,
    ) {
        let call_id = log.map(|log| log.call_id).or(observation.call_id);
        let empty_log = LoggedCall::default();
        let mut check = CallCheck {
            observation,
            log: log.unwrap_or(&empty_log),
            faults,
            call_name: call_id.map_or_else(
                || observation.caller_number.clone(),
                |call_id| call_id.to_string(),
            ),
            findings: self,
        };
        let log_indexes = check.check_frames();
        let word_steps = check.check_words(&log_indexes);
        check.check_key_presses(&log_indexes);
        check.check_audio_order();
        check.check_stale_audio(&log_indexes);
        check.check_talk_overs(&log_indexes, &word_steps);
        let facts = CallFacts {
            call_id,
            caller_number: observation.caller_number.clone(),
            statements: check.check_replies(),
            actions: check.collect_actions(&word_steps),
            unpaid_approval: check.describe_unpaid_approval(),
            last_decision: check.find_last_decision(),
            is_hold_ended_by_run: check.is_hold_ended_by_run(),
            has_finished_approval: check.has_finished_approval(),
        };
        self.checked.calls += 1;
        self.calls.push(facts);
    }
}

struct CallCheck<'a> {
    observation: &'a CallObservation,
    log: &'a LoggedCall,
    faults: &'a FaultHistory,
    call_name: String,
    findings: &'a mut Findings,
}

impl<'a> CallCheck<'a> {
    fn report_violations(&mut self, key: ViolationKey, count: usize, explanation: String) {
        self.findings
            .violations
            .add(key, count as u64, &self.call_name, explanation);
    }

    fn report_violation(&mut self, key: ViolationKey, explanation: String) {
        self.report_violations(key, 1, explanation);
    }

    /// Reports a violation at the recorded times. It `is_conclusive` if it also holds at the other
    /// bound of their `uncertainty`.
    fn report_timing_violation(
        &mut self,
        key: ViolationKey,
        explanation: String,
        uncertainty: Duration,
        is_conclusive: bool,
    ) {
        if is_conclusive {
            return self.report_violation(key, explanation);
        }
        let explanation = format!(
            "{explanation}; inconclusive, because the caller's timestamps are uncertain by {uncertainty:.1?}"
        );
        self.findings
            .violations
            .add_inconclusive(key, &self.call_name, explanation);
    }

    fn iter_record_kinds(&self) -> impl Iterator<Item = &'a Kind> + use<'a> {
        self.log
            .records
            .iter()
            .filter_map(|record| record.kind.as_ref())
    }

    fn iter_steps(&self) -> impl Iterator<Item = &'a StepCommitted> + use<'a> {
        self.iter_record_kinds().filter_map(|kind| match kind {
            Kind::StepCommitted(step) => Some(step),
            _ => None,
        })
    }
}
