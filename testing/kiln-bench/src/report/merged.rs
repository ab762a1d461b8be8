//! Merges shards and runs, and judges the result.

use anyhow::{Context, Result};
use kiln_check::Violation;

use super::measurements::{Measurements, RunDescription, Totals, Verdict, judge_totals};
use super::run::RunTotals;
use crate::histogram::LatencyHistogram;
use crate::host::HostMeasurements;
use crate::metrics::Merge;
use crate::target::TransportKind;

/// Shorter replies would understate the load on `reasoning` and `tts`.
const MIN_MEAN_REPLY_WORDS: f64 = 14.0;
/// Some callers hang up in the hold at random, and in a small run one or two of them exceed 2%.
const MIN_FAILING_UNPAID_COUNT: u64 = 3;

/// The figures of one or more runs of the same benchmark. `Display` writes the summary.
pub struct Report {
    pub(super) description: RunDescription,
    pub(super) runs: Vec<RunTotals>,
    /// All runs pooled.
    pub(super) totals: Totals,
    pub(super) violation_examples: Vec<Violation>,
    pub(super) unpaid_examples: Vec<String>,
    pub(super) problems: Vec<String>,
}

impl Report {
    /// Merges the shards of each run, and pools the runs.
    pub fn new(parts: Vec<Measurements>) -> Result<Self> {
        Self::with_hosts(parts, Vec::new())
    }

    /// Like [`Self::new`], with what the runs' hosts measured.
    pub fn with_hosts(
        mut parts: Vec<Measurements>,
        mut hosts: Vec<HostMeasurements>,
    ) -> Result<Self> {
        let description = parts
            .first()
            .context("there are no measurements")?
            .description
            .clone();
        if let Some(other) = parts.iter().find(|part| part.description != description) {
            anyhow::bail!(
                "the measurements are of different benchmarks: {description:?} and {:?}",
                other.description
            );
        }
        let mut report = Self {
            description,
            runs: Vec::new(),
            totals: Totals::default(),
            violation_examples: Vec::new(),
            unpaid_examples: Vec::new(),
            problems: Vec::new(),
        };
        parts.sort_by_key(|part| (part.start_unix_s, part.seed, part.shard));
        for shards in parts.chunk_by(|left, right| {
            (left.start_unix_s, left.seed) == (right.start_unix_s, right.seed)
        }) {
            let run_hosts =
                hosts.extract_if(.., |host| host.start_unix_s == shards[0].start_unix_s);
            let mut run = RunTotals::new(shards, run_hosts.collect())?;
            report.totals.merge(&run.totals);
            report
                .violation_examples
                .append(&mut run.violation_examples);
            report.unpaid_examples.append(&mut run.unpaid_examples);
            report.problems.append(&mut run.problems);
            report.runs.push(run);
        }
        if let Some(host) = hosts.first() {
            anyhow::bail!(
                "no generator's measurements have the --start-at of --monitor {}",
                host.host
            );
        }
        Ok(report)
    }

    /// Returns the overall result.
    pub fn get_verdict(&self) -> Verdict {
        match judge_totals(&self.totals, &self.problems) {
            Verdict::Passed if !self.judge_progress(MIN_FAILING_UNPAID_COUNT).is_empty() => {
                Verdict::Violated
            }
            verdict => verdict,
        }
    }

    /// Returns the time after warm-up of all runs.
    pub(super) fn get_measured_s(&self) -> f64 {
        self.description.measured_s * self.runs.len() as f64
    }

    /// Returns the acknowledgement and failover times, from whichever side runs the ingest client.
    pub(super) fn get_client_histograms(&self) -> [&LatencyHistogram; 2] {
        let Totals {
            callers, cluster, ..
        } = &self.totals;
        match self.description.transport {
            TransportKind::Ingest => [&callers.frame_ack, &callers.failover],
            TransportKind::Twilio | TransportKind::Sip => {
                [&cluster.gateway_frame_ack, &cluster.gateway_failover]
            }
        }
    }

    /// Lists the progress requirements that the runs miss.
    pub(super) fn list_progress_failures(&self) -> Vec<String> {
        self.judge_progress(0)
    }

    /// The share of paid approvals is judged only if at least `min_unpaid_count` are unpaid.
    fn judge_progress(&self, min_unpaid_count: u64) -> Vec<String> {
        let Totals {
            callers,
            payouts,
            faults_scheduled,
            faults_declared,
            ..
        } = &self.totals;
        let turns = callers.get_all_turns();
        // Each entry is a share, its highest allowed value and its meaning.
        let mut shares = vec![(
            divide_counts(
                turns.unanswered.saturating_sub(callers.calls.shed_turns),
                turns.count,
            ),
            0.001,
            "of turns were unanswered",
        )];
        if let Some(target) = self.description.mean_target.filter(|target| {
            *target <= self.description.calls.into() && faults_scheduled + faults_declared == 0
        }) {
            let get_payouts = |key| payouts.get(key).copied().unwrap_or(0);
            shares.extend([
                (
                    1.0 - callers.calls.connected_s / self.get_measured_s() / target,
                    0.02,
                    "of the target concurrency was missing",
                ),
                (
                    divide_counts(callers.calls.refused, callers.calls.offered),
                    0.001,
                    "of calls were refused",
                ),
            ]);
            let unpaid_count = get_payouts("approved") - get_payouts("paid");
            shares.extend((unpaid_count >= min_unpaid_count).then(|| {
                (
                    divide_counts(unpaid_count, get_payouts("approved")),
                    0.02,
                    "of approved payouts were not paid",
                )
            }));
        }
        let get_checked = |key| self.totals.checked.get(key).copied().unwrap_or(0);
        let unfiled_count = get_checked("reports") - get_checked("filed_reports");
        shares.push((
            divide_counts(unfiled_count, get_checked("reports")),
            0.0,
            "of reports were not filed",
        ));
        let failures = shares
            .into_iter()
            .filter(|(share, limit, _)| share > limit)
            .map(|(share, limit, meaning)| {
                format!("{:.2}% {meaning} (limit {}%)", share * 100.0, limit * 100.0)
            });
        let mean_words = divide_counts(turns.reply_words, turns.complete_replies);
        let short_replies = (turns.complete_replies >= 100 && mean_words < MIN_MEAN_REPLY_WORDS)
            .then(|| {
                format!("replies averaged {mean_words:.1} words (minimum {MIN_MEAN_REPLY_WORDS})")
            });
        let dropped_count = callers.calls.dropped;
        let dropped_calls =
            (dropped_count > 0).then(|| format!("{dropped_count} admitted calls were dropped"));
        failures.chain(short_replies).chain(dropped_calls).collect()
    }
}

/// Returns NaN, which JSON writes as `null`, if there is nothing to divide.
pub(super) fn divide_counts(count: u64, total: u64) -> f64 {
    count as f64 / total as f64
}
