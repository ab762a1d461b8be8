//! The phases of a run after its load: the history check, the dump and the deletion of audio.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::Result;
use kiln_check::{ClusterChecker, ScanSettings};
use kiln_cluster::Cluster;
use kiln_net::read_unix_ms;
use kiln_protocol::Timestamp;

use super::dump::{CallHistory, Dumper};
use super::options::RunOptions;
use crate::report::Measurements;
use crate::schedule::Schedule;
use crate::target::{SETTLE_TIMEOUT, open_log_reader, read_ledger};

/// A takeover reads the open utterance from the archive if its replica has restarted or fallen behind,
/// which overload causes without any fault. So each pack is kept this long.
const DELETION_AGE: Duration = Duration::from_secs(45);
/// How long shard 0 waits for the other shards, to delete the remaining audio.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(30);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

pub(super) fn build_scan_settings(options: &RunOptions) -> ScanSettings {
    ScanSettings {
        start_unix_ms: options
            .start_at
            .map_or_else(read_unix_ms, |seconds| u64::from(seconds) * 1000),
        shard_index: options.get_shard().index,
        shard_count: options.get_shard().count,
        deletion_age: (options.cluster.is_none() || options.delete_audio).then_some(DELETION_AGE),
    }
}

pub(super) struct HistoryCheck<'a> {
    pub options: &'a RunOptions,
    pub cluster: &'a Cluster,
    pub checker: &'a ClusterChecker,
}

impl HistoryCheck<'_> {
    /// Adds the verdict to `measurements`, with a problem for each part of the check that timed out.
    pub(super) fn check_history(
        &self,
        start: Timestamp,
        schedule: &Schedule,
        measurements: &mut Measurements,
    ) -> Result<()> {
        let checker = self.checker;
        let findings = run_phase("Checking the call logs", checker, || {
            checker.finish(SETTLE_TIMEOUT)
        });
        measurements.add_findings(&findings, start, schedule)?;
        let mut problems: Vec<_> = findings
            .list_problems()
            .iter()
            .map(|problem| format!("{problem} ({})", checker.get_progress()))
            .collect();
        let report = match run_phase("Reading the ledger", checker, || {
            read_ledger(self.cluster, &findings)
        }) {
            Ok(ledger) => {
                let (report, anonymous_requests) = findings.check_shard_ledger(&ledger);
                measurements.anonymous_requests = Some(anonymous_requests);
                report
            }
            Err(error) => {
                problems.push(format!("{error:#}"));
                kiln_check::Report {
                    violations: findings.violations,
                    checked: findings.checked,
                    excused: findings.excused,
                    ..Default::default()
                }
            }
        };
        let shard_index = measurements.shard.index;
        measurements.problems.extend(
            problems
                .iter()
                .map(|problem| format!("generator {shard_index}: {problem}")),
        );
        measurements.add_check(report)
    }

    pub(super) fn write_dump(
        &self,
        run_start: Timestamp,
        histories: &[CallHistory],
        measurements: &Measurements,
    ) -> Result<()> {
        let Some(directory) = &self.options.dump else {
            return Ok(());
        };
        let dumper = Dumper {
            reader: Arc::new(open_log_reader(self.cluster)?),
            run_start,
            violations: &measurements.violation_examples,
        };
        dumper.write_examples(directory, &measurements.totals.examples, histories)
    }

    pub(super) fn release_audio(&self) {
        let checker = self.checker;
        if !run_phase("Cleaning up the archive", checker, || {
            checker.release_audio(RELEASE_TIMEOUT)
        }) {
            eprintln!(
                "The cleanup timed out after {RELEASE_TIMEOUT:?}, so objects of this run remain in the archive"
            );
        }
    }
}

/// Runs `operation`, and prints the checker's progress meanwhile and the duration afterwards.
fn run_phase<T>(name: &str, checker: &ClusterChecker, operation: impl FnOnce() -> T) -> T {
    let started_at = Instant::now();
    // No message is sent: the receiver returns when the sender is dropped.
    let (running, finished) = mpsc::channel::<()>();
    let output = std::thread::scope(|scope| {
        scope.spawn(move || {
            while finished.recv_timeout(PROGRESS_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                eprintln!(
                    "{name} for {:.0?}: {}",
                    started_at.elapsed(),
                    checker.get_progress()
                );
            }
        });
        let _running = running;
        operation()
    });
    eprintln!("{name} took {:.1} s", started_at.elapsed().as_secs_f64());
    output
}
