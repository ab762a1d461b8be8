//! The checks at the end of a simulation: violations and progress.

use std::time::Duration;

use kiln_archive::Archive;
use kiln_bench::FinishedCall;
use kiln_bench::timeline::CallEvent;
use kiln_check::{Findings, LoggedCall, Report};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::Record;
use kiln_protocol::{CallId, Message};
use zerocopy::FromBytes;

use crate::environment::Environment;
use crate::log_invariant::LogInvariant;
use crate::process::CALLER_START_TIME;
use crate::{NodeKind, Outcome, Scenario, ScenarioClass, TraceEntry, TraceEvent};

/// Time after the last fault in which callers may still give up because of it: the longest
/// `silence_timeout_ms` of the workload, and a second for reconnection.
const RECOVERY_PERIOD: Duration = Duration::from_secs(13);

pub(crate) fn check_history(environment: Environment, log_invariant: &LogInvariant) -> Outcome {
    let Environment {
        scenario,
        archive,
        ledger,
        finished_calls,
        mut gateway_deaths,
        carrier_network,
        mut outcome,
        ..
    } = environment;
    gateway_deaths.set_network_losses(&carrier_network.lost_frames);
    let mut findings = Findings::default();
    for FinishedCall {
        call_id,
        observation,
        timeline,
        ..
    } in finished_calls
    {
        let log = read_archived_call(&archive, call_id).unwrap_or_else(|error| {
            outcome.add_failure("archive_unreadable", format!("call {call_id}: {error}"));
            None
        });
        findings.check_call(
            &observation,
            log.as_ref().map(|(log, _)| log),
            &gateway_deaths,
        );
        if let Some((log, frame_count)) = log {
            log_invariant.check_archived_log(call_id, &log.records, frame_count, &mut outcome);
            log_invariant.trace_last_records(call_id, log.records.len() as u32, &mut outcome);
            outcome.records.insert(call_id, log.records);
        }
        outcome
            .trace
            .extend(timeline.into_iter().map(|(time, event)| TraceEntry {
                time: CALLER_START_TIME + time,
                node: NodeKind::Client,
                event: TraceEvent::Caller(call_id, event),
            }));
    }
    outcome.trace.sort_by_key(|entry| entry.time);
    for frames in findings.unreceived_frames.values() {
        (outcome.coverage).add_count(
            "excused.FramesLostInNetwork",
            frames.within_legs + frames.at_leg_ends,
        );
    }
    let mut report = findings.check_ledger(&ledger);
    (report.violations.examples).retain(|example| example.unreceived_at.is_none());
    add_report(report, &mut outcome);
    if let Some(evidence) = find_progress_failure(scenario, &outcome.trace) {
        outcome.add_failure("no_progress", evidence);
    }
    outcome
}

/// Returns the call's log and its frame count.
fn read_archived_call(
    archive: &Archive,
    call_id: CallId,
) -> Result<Option<(LoggedCall, u32)>, Box<dyn std::error::Error>> {
    let Some(manifest) = archive.read_manifest(call_id)? else {
        return Ok(None);
    };
    let records = manifest
        .records
        .iter()
        .map(|record| Record::decode(&*record.body))
        .collect::<Result<_, _>>()?;
    let mut log = LoggedCall {
        call_id,
        records,
        ..Default::default()
    };
    let frames = archive.read_frames(&manifest.parts, 0..manifest.frame_count)?;
    log.frames.append_frames(
        <[CallerFrame]>::ref_from_bytes(&frames).map_err(|error| error.to_string())?,
    );
    Ok(Some((log, manifest.frame_count)))
}

fn add_report(
    Report {
        violations,
        checked,
        excused,
        payouts,
        ..
    }: Report,
    outcome: &mut Outcome,
) {
    for violation in violations.examples {
        if outcome.failures.is_empty() {
            outcome.packet_trace = violation.packet_trace;
        }
        outcome.add_failure(
            &violation.key.to_string(),
            format!("call {}: {}", violation.call, violation.explanation),
        );
    }
    for (exemption, count) in excused.iter_counts() {
        (outcome.coverage).add_count(format_args!("excused.{exemption:?}"), count);
    }
    for (name, count) in [
        ("checked.calls", checked.calls),
        ("checked.caller_frames", checked.caller_frames),
        ("checked.agent_frames", checked.agent_frames),
        ("checked.cancellations", checked.cancellations),
        ("payouts.approved", payouts.approved),
        ("payouts.paid", payouts.paid),
        ("payouts.withdrawn", payouts.withdrawn),
        ("payouts.withdrawn_late", payouts.withdrawn_late),
        ("payouts.parked", payouts.parked),
    ] {
        outcome.coverage.add_count(name, count);
    }
}

/// Once the cluster has recovered, no call may be dropped, no turn may go unanswered, and some
/// caller must hear the agent. Faults in a single zone may drop no call at any time.
fn find_progress_failure(scenario: &Scenario, trace: &[TraceEntry]) -> Option<String> {
    let recovered_at = scenario.fault_period + RECOVERY_PERIOD;
    let mut has_agent_spoken = false;
    for TraceEntry { time, event, .. } in trace {
        let TraceEvent::Caller(call_id, event) = event else {
            continue;
        };
        let is_failure = match event {
            CallEvent::Unanswered => *time > recovered_at,
            CallEvent::Ended(reason) => {
                reason.is_platform_failure()
                    && (*time > recovered_at || scenario.class == ScenarioClass::SingleZone)
            }
            _ => false,
        };
        if is_failure {
            return Some(format!("call {call_id} at {time:?}: {event:?}"));
        }
        has_agent_spoken |=
            *time > scenario.fault_period && matches!(event, CallEvent::AgentSpoke { .. });
    }
    (!has_agent_spoken).then(|| "no caller heard the agent after the last fault".to_owned())
}
