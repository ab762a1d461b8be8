//! The raw results of one machine's share of a run.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use anyhow::Result;
use kiln_check::{AnonymousRequests, Findings, Violation, Violations};
use kiln_protocol::{CallId, Timestamp};
use serde::{Deserialize, Serialize};

use super::phases::PhaseTable;
use crate::generator::Shard;
use crate::histogram::LatencyHistogram;
use crate::host::HostMeasurements;
use crate::metrics::{Merge, Metrics, define_mergeable};
use crate::schedule::{Period, Schedule};
use crate::target::TransportKind;

const MAX_EXAMPLES_PER_KEY: usize = 5;
/// A generator that is later than this at p99 is invalid.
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
    /// What the generator's machine dropped before it left. Like lateness, it makes only the generator invalid.
    pub(crate) packet_drops: Vec<String>,
    /// The RTP and RTCP packets sent, by the gateway's host.
    pub(crate) sent_packets: BTreeMap<IpAddr, u64>,
    /// See [`Findings::unreceived_frames`].
    pub(crate) unreceived_frames: BTreeMap<IpAddr, kiln_check::UnreceivedFrames>,
    /// By the index of a workload's fault, the hosts that must apply it.
    pub(crate) host_faults: BTreeMap<usize, BTreeSet<String>>,
    /// The machine of a local cluster.
    pub(crate) local_host: Option<HostMeasurements>,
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
    /// Of one generator's calls.
    pub mean_call_age_s: f64,
    /// By role, since the previous sample.
    pub cpu_cores: BTreeMap<String, f64>,
    /// Of all replicas, since the previous sample.
    pub journal_bytes_per_s: f64,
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
        /// Steady turns.
        pub turn_phases: PhaseTable,
        pub stop_to_silence: LatencyHistogram,
        pub moved_calls: BTreeMap<String, u64>,
        pub carrier_moves: crate::transport::MoveMetrics,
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
            packet_drops: Vec::new(),
            sent_packets: BTreeMap::new(),
            unreceived_frames: BTreeMap::new(),
            host_faults: BTreeMap::new(),
            local_host: None,
            problems: Vec::new(),
        }
    }

    /// Returns whether these are one machine's share of a larger run.
    pub fn is_partial(&self) -> bool {
        self.shard.count > 1 || !self.host_faults.is_empty()
    }

    /// Returns the result of this share alone.
    pub fn get_verdict(&self) -> Verdict {
        judge_totals(&self.totals, &self.list_problems())
    }

    /// Lists the reasons why this share is invalid.
    pub fn list_problems(&self) -> Vec<String> {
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
            .chain(self.list_generator_problems())
            .chain(inconclusive)
            .collect()
    }

    /// Lists the reasons why the generator itself is invalid: its lateness and its dropped packets.
    pub(super) fn list_generator_problems(&self) -> Vec<String> {
        let lateness = (self.totals.callers.generator_lateness.get_quantile_ms(0.99))
            .filter(|lateness_ms| *lateness_ms > MAX_LATENESS_MS)
            .map(|lateness_ms| {
                format!("was {lateness_ms} ms late at p99 (limit {MAX_LATENESS_MS} ms); it needs more CPU or --threads")
            });
        (lateness.iter().chain(&self.packet_drops))
            .map(|problem| format!("generator {} {problem}", self.shard.index))
            .collect()
    }

    /// Adds what the history check measured in a run that began at `start`.
    pub(crate) fn add_findings(
        &mut self,
        findings: &Findings,
        start: Timestamp,
        schedule: &Schedule,
    ) -> Result<()> {
        for turn in &findings.timings.turns {
            let end_time = Timestamp::from_micros(turn.end_time_us) - start;
            let heard_time = end_time + std::time::Duration::from_millis(turn.heard_ms as u64);
            if end_time <= schedule.get_end()
                && schedule.get_interval_period(end_time, heard_time) == Period::Steady
            {
                self.totals.turn_phases.record_turn(turn);
            }
        }
        for duration in &findings.timings.stops_to_silence {
            self.totals.stop_to_silence.record_rounded(*duration);
        }
        self.totals.moved_calls = convert_counts(&findings.moved_calls)?;
        self.unreceived_frames = findings.unreceived_frames.clone();
        Ok(())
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
                let name = match violation.unreceived_at {
                    Some(site) if site.is_at_leg_end => "unreceived_leg_end".to_owned(),
                    Some(_) => "unreceived_frames".to_owned(),
                    None => violation.key.to_string(),
                };
                self.examples.add_call(&name, call_id);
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
