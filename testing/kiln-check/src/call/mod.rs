//! The checks of one call against its log.

mod actions;
mod audio;
mod clocks;
mod consent;
mod frames;
mod held;
mod intent;
mod key_presses;
mod late_input;
mod packet_trace;
mod phases;
mod replies;
mod talk_over;
mod transit;
mod words;

use kiln_protocol::Timestamp;
use kiln_protocol::record::StepCommitted;
use kiln_protocol::record::record::Kind;

use crate::faults::FaultHistory;
use crate::findings::{Exemption, Findings, ViolationKey};
use crate::ledger::{ActionState, CallFacts};
use crate::logged::LoggedCall;
use crate::observation::{CallObservation, HeardRun};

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
        let log = log.unwrap_or(&empty_log);
        let mut check = CallCheck {
            observation,
            log,
            unfinished_step: &build_unfinished_step(log),
            faults,
            call_name: call_id.map_or_else(
                || observation.caller_number.clone(),
                |call_id| call_id.to_string(),
            ),
            findings: self,
            traced_examples: Vec::new(),
        };
        let log_indexes = check.check_frames();
        let word_steps = check.check_words(&log_indexes);
        check.check_key_presses(&log_indexes);
        check.check_audio_order();
        let offsets = check.estimate_clock_offsets(&log_indexes);
        check.check_stale_audio(&offsets);
        check.check_barge_ins(&log_indexes, &offsets);
        check.check_talk_overs(&log_indexes, &offsets, &word_steps);
        check.count_moves();
        check.measure_turn_phases(&log_indexes);
        check.check_cancellations();
        check.add_packet_traces(&log_indexes, &offsets);
        let actions = check.collect_actions(&log_indexes);
        let timeouts = (actions.iter()).filter(|action| action.state == ActionState::TimedOut);
        (check.findings.excused).add(Exemption::LookupsTimedOut, timeouts.count() as u64);
        let facts = CallFacts {
            call_id,
            caller_number: observation.caller_number.clone(),
            statements: check.check_replies(),
            actions,
            unpaid_approval: check.describe_unpaid_approval(),
            last_decision: observation.find_last_decision(),
            is_ended_by_run: observation.is_ended_by_run,
            has_single_loss: observation.has_single_loss,
            has_finished_approval: check.has_finished_approval(),
        };
        self.checked.calls += 1;
        self.calls.push(facts);
    }
}

struct CallCheck<'a> {
    observation: &'a CallObservation,
    log: &'a LoggedCall,
    unfinished_step: &'a Option<StepCommitted>,
    faults: &'a FaultHistory,
    call_name: String,
    findings: &'a mut Findings,
    /// The index of each new example that needs a packet trace, and the time of its violation.
    traced_examples: Vec<(usize, Timestamp)>,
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

    /// Like [`Self::report_violations`], with a trace of the packets around `time`.
    fn report_violations_at(
        &mut self,
        time: Timestamp,
        (key, count): (ViolationKey, usize),
        explanation: String,
        unreceived_at: Option<crate::LossSite>,
    ) {
        let violations = &mut self.findings.violations;
        let index = violations.examples.len();
        if violations.add_at_host(
            key,
            count as u64,
            &self.call_name,
            explanation,
            unreceived_at,
        ) {
            self.traced_examples.push((index, time));
        }
    }

    fn iter_record_kinds(&self) -> impl Iterator<Item = &'a Kind> + use<'a> {
        self.log
            .records
            .iter()
            .filter_map(|record| record.kind.as_ref())
    }

    fn count_moves(&mut self) {
        let has_new_controller = (self.iter_record_kinds())
            .any(|kind| matches!(kind, Kind::TermStarted(started) if started.term > 1));
        let has_new_gateway =
            (self.iter_record_kinds()).any(|kind| matches!(kind, Kind::OwnerChanged(_)));
        let counts = &mut self.findings.moved_calls;
        counts.count += u64::from(has_new_controller || has_new_gateway);
        counts.controller += u64::from(has_new_controller);
        counts.gateway += u64::from(has_new_gateway);
    }

    fn iter_steps(&self) -> impl Iterator<Item = &'a StepCommitted> + use<'a> {
        self.iter_record_kinds()
            .filter_map(|kind| match kind {
                Kind::StepCommitted(step) => Some(step),
                _ => None,
            })
            .chain(self.unfinished_step)
    }

    /// Counts the caller's frames, lost ones included.
    fn count_sent_frames(&self) -> u32 {
        self.observation.digests.len() as u32
    }

    /// Iterates over the agent audio that began after the caller had sent `frame_count` frames.
    fn iter_runs_after(
        &self,
        frame_count: u32,
    ) -> impl Iterator<Item = &'a HeardRun> + Clone + use<'a> {
        let observation = self.observation;
        (observation.heard_runs.iter())
            .skip_while(move |run| observation.count_frames_by(run.first_arrival) < frame_count)
    }
}

/// Returns the streamed step that the end of the call left without a plan, with its logged clauses.
fn build_unfinished_step(log: &LoggedCall) -> Option<StepCommitted> {
    let mut clauses = Vec::new();
    for record in log.records.iter().rev() {
        match &record.kind {
            Some(Kind::StepCommitted(_)) => break,
            Some(Kind::ReplyExtended(clause)) => clauses.push(clause.as_str()),
            Some(Kind::StepStarted(step)) => {
                clauses.push(&step.reply);
                clauses.reverse();
                return Some(StepCommitted {
                    reply: clauses.join(" "),
                    ..step.clone()
                });
            }
            _ => {}
        }
    }
    None
}
