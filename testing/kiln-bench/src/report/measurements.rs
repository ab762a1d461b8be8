//! The raw results of one machine's share of a run.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use kiln_check::{AnonymousRequests, Violation, Violations};
use kiln_protocol::CallId;
use serde::{Deserialize, Serialize};

use crate::generator::Shard;
use crate::histogram::LatencyHistogram;
use crate::metrics::{Merge, Metrics, define_mergeable};
use crate::target::TransportKind;

const MAX_EXAMPLES_PER_KEY: usize = 5;
/// A run whose generator is later than this at p99 is invalid.
const MAX_LATENESS_MS: f64 = 20.0;

/// The overall result of a benchmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// A valid run without violations.
    Passed = 0,
    /// A promise of safety was broken, or a valid run dropped a call or made too little progress.
    Violated = 1,
    /// The figures cannot be trusted.
    Invalid = 2,
}

/// Everything that a report is computed from. Shards of a run and runs with other seeds merge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Measurements {
    pub(crate) description: RunDescription,
    pub(crate) seed: u64,
    pub(crate) start_unix_s: u64,
    pub(crate) shard: Shard,
    pub(crate) totals: Totals,
    pub(crate) series: Vec<UsageSample>,
    pub(crate) violation_examples: Vec<Violation>,
    pub(crate) unpaid_examples: Vec<String>,
    /// `None` unless the ledger was checked.
    pub(crate) anonymous_requests: Option<AnonymousRequests>,
    /// Reasons why the run is invalid.
    pub(crate) problems: Vec<String>,
}

/// What must be equal in measurements that are merged.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RunDescription {
    pub workload: String,
    pub profile: String,
    pub transport: TransportKind,
    pub redundant_media: bool,
    pub calls: u32,
    pub duration_scale: f64,
    /// Length of the run after warm-up.
    pub measured_s: f64,
    pub mean_target: Option<f64>,
    pub line_delay_ms: BTreeMap<String, f64>,
    pub processes: BTreeMap<String, u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct UsageSample {
    pub time_s: f64,
    pub concurrent_calls: u64,
    /// Empty unless the cluster is local.
    pub roles: BTreeMap<String, RoleSample>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RoleSample {
    pub memory_bytes: u64,
    pub descriptors: u64,
    pub disk_bytes: u64,
}

define_mergeable! {
    pub struct Totals {
        pub callers: Metrics,
        pub cluster: ClusterMetrics,
        pub violations: BTreeMap<String, u64>,
        pub checked: BTreeMap<String, u64>,
        pub excused: BTreeMap<String, u64>,
        pub payouts: BTreeMap<String, u64>,
        pub faults_scheduled: u64,
        pub faults_applied: u64,
        pub faults_declared: u64,
        /// The length of each thread's random pauses.
        pub random_pauses: LatencyHistogram,
        pub examples: Examples,
    }

    /// What the nodes and the kernel report for the time after warm-up.
    pub struct ClusterMetrics {
        /// By role.
        pub cpu_cores: BTreeMap<String, f64>,
        /// By role, then by name.
        pub counters: BTreeMap<String, BTreeMap<String, u64>>,
        pub stages: BTreeMap<String, StageMetrics>,
        pub gateway_frame_ack: LatencyHistogram,
        pub gateway_failover: LatencyHistogram,
    }

    pub struct StageMetrics {
        /// Available slot time.
        pub slot_s: f64,
        pub busy_us: u64,
        pub dead_us: u64,
        pub aborts: u64,
    }
}

impl Measurements {
    pub(crate) fn new(description: RunDescription) -> Self {
        Self {
            description,
            seed: 0,
            start_unix_s: 0,
            shard: Shard::ALL,
            totals: Totals::default(),
            series: Vec::new(),
            violation_examples: Vec::new(),
            unpaid_examples: Vec::new(),
            anonymous_requests: None,
            problems: Vec::new(),
        }
    }

    /// Returns whether these are one machine's share of a larger run.
    pub fn is_partial(&self) -> bool {
        self.shard.count > 1
    }

    /// Returns the result of this share alone.
    pub fn get_verdict(&self) -> Verdict {
        judge_totals(&self.totals, &self.list_problems())
    }

    /// Lists the reasons why this share is invalid.
    pub fn list_problems(&self) -> Vec<String> {
        let lateness = self.get_excessive_lateness_ms().map(|lateness_ms| {
            format!("generator {} was {lateness_ms} ms late at p99 (limit {MAX_LATENESS_MS} ms); it needs more CPU or --threads", self.shard.index)
        });
        let inconclusive = (self.totals.excused.iter())
            .filter(|(key, _)| key.starts_with("inconclusive_"))
            .map(|(key, count)| {
                format!(
                    "generator {} has {count} {key}, which its timestamps neither prove nor refute",
                    self.shard.index
                )
            });
        self.problems
            .iter()
            .cloned()
            .chain(lateness)
            .chain(inconclusive)
            .collect()
    }

    /// Returns the generator's p99 lateness if that makes the run invalid.
    fn get_excessive_lateness_ms(&self) -> Option<f64> {
        let lateness_ms = self.totals.callers.generator_lateness.get_quantile_ms(0.99);
        lateness_ms.filter(|lateness_ms| *lateness_ms > MAX_LATENESS_MS)
    }

    /// Adds the verdict of the history check.
    pub(crate) fn add_check(&mut self, check: kiln_check::Report) -> Result<()> {
        self.totals.add_violations(&check.violations)?;
        self.totals.checked = convert_counts(&check.checked)?;
        self.totals.excused = convert_counts(&check.excused)?;
        self.totals
            .excused
            .insert("frames_lost".to_owned(), check.excused.count_lost_frames());
        self.totals.payouts = convert_counts(&check.payouts)?;
        self.violation_examples = check.violations.examples;
        for (call_id, description) in check.unpaid_examples {
            self.totals.examples.add_call("unpaid", call_id);
            self.unpaid_examples.push(description);
        }
        Ok(())
    }
}

impl Totals {
    pub(crate) fn add_violations(&mut self, violations: &Violations) -> Result<()> {
        Merge::merge(&mut self.violations, &convert_counts(&violations.counts)?);
        for violation in &violations.examples {
            if let Ok(call_id) = violation.call.parse() {
                self.examples.add_call(&violation.key.to_string(), call_id);
            }
        }
        Ok(())
    }
}

pub(super) fn judge_totals(totals: &Totals, problems: &[String]) -> Verdict {
    if totals.violations.values().any(|count| *count > 0) {
        Verdict::Violated
    } else if !problems.is_empty() {
        Verdict::Invalid
    } else if totals.callers.calls.dropped > 0 {
        Verdict::Violated
    } else {
        Verdict::Passed
    }
}

/// Converts a struct of counts to a map by field name.
fn convert_counts(counts: &impl Serialize) -> Result<BTreeMap<String, u64>> {
    Ok(serde_json::from_value(serde_json::to_value(counts)?)?)
}

/// A few call ids for each kind of anomaly.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Examples(BTreeMap<String, BTreeSet<CallId>>);

impl Examples {
    pub fn add_call(&mut self, key: &str, call_id: CallId) {
        let call_ids = self.0.entry(key.to_owned()).or_default();
        if call_ids.len() < MAX_EXAMPLES_PER_KEY {
            call_ids.insert(call_id);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, CallId)> {
        self.0
            .iter()
            .flat_map(|(key, call_ids)| call_ids.iter().map(|call_id| (key.as_str(), *call_id)))
    }
}

impl Merge for Examples {
    fn merge(&mut self, other: &Self) {
        other
            .iter()
            .for_each(|(key, call_id)| self.add_call(key, call_id));
    }
}
