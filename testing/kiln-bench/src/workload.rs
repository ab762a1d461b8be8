//! The workload file: load phases, caller types, line conditions and faults.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use indexmap::IndexMap;
use kiln_models::LogNormal;
use kiln_toml::parse_toml;
use serde::Deserialize;

use crate::fault::{Fault, RandomPause};
use crate::interruptions::Interruptions;

/// Pairs each workload name with the text of its file.
macro_rules! include_workloads {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!("../../../workloads/", $name, ".toml")))),*]
    };
}

const STOCK_WORKLOADS: &[(&str, &str)] = include_workloads!(
    "peak",
    "cancellation-storm",
    "overload",
    "node-faults",
    "zone-loss"
);

/// Longest phase, in seconds: one week.
const MAX_PHASE_S: f64 = 604_800.0;
/// Highest load, as a multiple of the rated capacity.
const MAX_LOAD_FRACTION: f64 = 100.0;

/// The minimum interval of RFC 3550, which most stacks use.
pub(crate) const DEFAULT_RTCP_INTERVAL_MS: f64 = 5000.0;

/// A parsed and validated workload.
///
/// In the file, the tables are `[[phase]]`, `[trunk.NAME]`, `[caller.NAME]`, `[[fault]]` and `[[random_pause]]`.
/// `base` names a built-in workload that supplies the missing keys: tables merge, and arrays are replaced.
/// A distribution is `[p50, p99]` of a lognormal, capped at twice p99. Trunk `n` tries zone `n % 3` first.
/// After the last phase everyone hangs up, but a caller who has approved a payout waits 30 s for its result.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Name shown in reports.
    pub name: String,
    /// Seed of every draw.
    pub seed: u64,
    /// Load phases in order. The first is warm-up.
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
    /// Policy popularity and redials.
    pub traffic: Traffic,
    /// Line conditions by trunk name, in file order.
    #[serde(rename = "trunk")]
    pub trunks: IndexMap<String, Trunk>,
    /// Caller types by name, in file order.
    #[serde(rename = "caller")]
    pub caller_types: IndexMap<String, CallerType>,
    /// Use and behaviour of the claims server.
    pub claims: Claims,
    /// Faults to apply during the run.
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    /// Short pauses throughout the run. They are not faults.
    #[serde(default, rename = "random_pause")]
    pub random_pauses: Vec<RandomPause>,
    /// The network between the carrier and the gateways.
    pub carrier_network: Option<CarrierNetwork>,
    /// The carrier's limit on the requests that move calls.
    pub carrier_limit: Option<CarrierLimit>,
    /// The local cluster's overflow policy, and how callers respond to it.
    #[serde(default)]
    pub overflow: crate::overflow::OverflowTable,
    /// The nodes' clocks.
    pub clocks: Option<Clocks>,
}

/// The `[carrier_network]` table. Unlike a trunk's line, it lies inside the platform's edge.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CarrierNetwork {
    /// Fixed one-way delay.
    #[serde(default)]
    pub delay_ms: f64,
    /// Periods in which packets to the gateways are held.
    pub uplink_spikes: Option<Interruptions>,
    /// Periods in which packets from the gateways are held.
    pub downlink_spikes: Option<Interruptions>,
}

/// The `[carrier_limit]` table.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CarrierLimit {
    /// Re-INVITEs or requests to Twilio's API per second, as a multiple of the rated capacity.
    pub request_fraction_per_s: f64,
    /// How much unused rate a SIP carrier saves up.
    pub burst_s: f64,
}

/// The `[clocks]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Clocks {
    /// Each node's monotonic clock is ahead of the generator's by up to this many whole seconds.
    /// It needs a local cluster, `unshare`, Linux 6.2, and root or `unshare -r`.
    pub max_offset_s: u32,
}

/// One `[[phase]]` table. Exactly one of the two load keys is set.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    /// Length of the phase.
    pub duration_s: f64,
    /// Closed loop: concurrency at the end of the phase, as a multiple of the rated capacity.
    pub concurrency_fraction: Option<f64>,
    /// Open loop: first attempts per second, as a multiple of the rated capacity.
    pub arrival_fraction_per_s: Option<f64>,
    /// Share of new callers by caller type.
    pub caller_mix: IndexMap<String, f64>,
}

/// The `[traffic]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// Number of policies that many callers share.
    pub hot_policy_count: u32,
    /// Probability that a new caller uses a hot policy.
    pub hot_policy_probability: f64,
    /// Probability of a redial after a refusal, a dropped call or a silence timeout.
    pub redial_probability: f64,
    /// Delay before a redial.
    pub redial_delay_s: LogNormal,
}

/// One `[trunk.<name>]` table. The conditions apply in each direction.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Trunk {
    /// Share of callers.
    pub weight: f64,
    /// Fixed one-way delay.
    pub delay_ms: f64,
    /// Extra delay per frame.
    pub jitter_ms: LogNormal,
    /// Long-run share of lost frames.
    pub loss_probability: f64,
    /// Mean length of a run of lost frames.
    pub loss_burst_frames: f64,
    /// Rate of 200 ms noise bursts on the caller's side.
    pub noise_bursts_per_min: f64,
    /// RMS level of the steady noise in the caller's frames that hold no word.
    pub noise_floor_dbfs: Option<f64>,
    /// Attenuation of the agent's audio in those frames.
    pub echo_loss_db: Option<f64>,
    /// Delay of that echo, drawn once for each call.
    pub echo_delay_ms: Option<LogNormal>,
    /// Share of SIP calls whose carrier sends RTCP reports.
    #[serde(default = "get_default_rtcp_probability")]
    pub rtcp_probability: f64,
    /// Mean interval between those reports.
    #[serde(default = "get_default_rtcp_interval_ms")]
    pub rtcp_interval_ms: f64,
}

fn get_default_rtcp_probability() -> f64 {
    0.5
}

fn get_default_rtcp_interval_ms() -> f64 {
    DEFAULT_RTCP_INTERVAL_MS
}

/// One `[caller.<name>]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CallerType {
    /// Planned length of a call.
    pub call_duration_s: LogNormal,
    /// Words per minute, excluding pauses.
    pub speech_rate_wpm: f64,
    /// Words in a free-speech turn.
    pub turn_length_words: LogNormal,
    /// Delay from the end of a reply to the next turn.
    pub response_delay_ms: LogNormal,
    /// Probability of a pause per gap between words.
    pub pause_probability: f64,
    /// Length of a pause.
    pub pause_ms: LogNormal,
    /// Probability that a further turn dictates 10 digits.
    pub digit_turn_probability: f64,
    /// Length of a pause between digit groups.
    pub digit_pause_ms: LogNormal,
    /// Probability that a turn ends in a self-correction.
    pub self_correction_probability: f64,
    /// Probability that a word is misheard at first.
    pub transcript_revision_probability: f64,
    /// Probability that the next turn starts during a reply.
    pub barge_in_probability: f64,
    /// Probability of a backchannel during a reply.
    pub backchannel_probability: f64,
    /// Probability of a hang-up during an exchange.
    pub hang_up_probability: f64,
    /// Dead air after which the caller hangs up.
    pub silence_timeout_ms: f64,
    /// Probability that a caller requests and approves a payout.
    pub payout_probability: f64,
    /// Probability that thanks or another "yes" follows an approval within its hold.
    #[serde(default)]
    pub courtesy_probability: f64,
    /// Probability that the answer to an offer is no approval, although it may sound like one.
    #[serde(default)]
    pub evasion_probability: f64,
}

/// The `[claims]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Claims {
    /// Probability that a further turn needs a read.
    pub lookup_probability: f64,
    /// Latency of a read.
    pub lookup_latency_ms: LogNormal,
    /// Latency of a payout.
    pub payout_latency_ms: LogNormal,
    /// Probability that a request fails and is not applied.
    pub error_probability: f64,
    /// Probability that a request is applied and never answered.
    pub lost_response_probability: f64,
    /// Concurrent requests allowed, as a multiple of the rated capacity.
    pub max_in_flight_fraction: f64,
}

impl Workload {
    /// Returns the claims server's behaviour at a rated capacity of `rated_calls`.
    pub fn build_claims_behavior(&self, rated_calls: u32) -> kiln_claims::system::Behavior {
        let claims = &self.claims;
        kiln_claims::system::Behavior {
            lookup_latency_ms: [
                claims.lookup_latency_ms.p50(),
                claims.lookup_latency_ms.p99(),
            ],
            payout_latency_ms: [
                claims.payout_latency_ms.p50(),
                claims.payout_latency_ms.p99(),
            ],
            error_probability: claims.error_probability,
            lost_response_probability: claims.lost_response_probability,
            max_in_flight: (scale_fraction(claims.max_in_flight_fraction, rated_calls) as usize)
                .max(4),
            // TOML integers have 63 bits.
            seed: crate::random::derive_seed(self.seed, "claims", 0) >> 1,
        }
    }

    /// Loads the file at `path`, or the stock workload of that name if there is no such file.
    pub fn load(path: &Path) -> Result<Self> {
        if !path.is_file()
            && let Some(workload) = path.to_str().and_then(Self::get_stock)
        {
            return Ok(workload);
        }
        let text = std::fs::read_to_string(path).with_context(|| {
            let names: Vec<_> = STOCK_WORKLOADS.iter().map(|(name, _)| *name).collect();
            format!(
                "cannot read workload {} (built-in names: {})",
                path.display(),
                names.join(", ")
            )
        })?;
        Self::parse(&path.display().to_string(), &text)
    }

    /// Returns the built-in workload called `name`.
    pub fn get_stock(name: &str) -> Option<Self> {
        let text = get_stock_text(name)?;
        Some(Self::parse(name, text).expect("a test parses every stock workload"))
    }

    /// Parses and validates `text`, the content of `file_name`.
    pub fn parse(file_name: &str, text: &str) -> Result<Self> {
        let mut table: toml::Table = parse_toml(file_name, text)?;
        let workload: Self = match table.remove("base") {
            None => parse_toml(file_name, text)?,
            Some(name) => {
                let base_text = name.as_str().and_then(get_stock_text).with_context(|| {
                    format!("{file_name}: base: {name} is not a built-in workload")
                })?;
                let mut merged = parse_toml(file_name, base_text)?;
                merge_tables(&mut merged, table);
                serde_path_to_error::deserialize(merged).with_context(|| file_name.to_owned())?
            }
        };
        workload.validate().with_context(|| file_name.to_owned())?;
        Ok(workload)
    }

    fn validate(&self) -> Result<()> {
        ensure!(
            !self.phases.is_empty(),
            "phase: at least one [[phase]] is required"
        );
        for (index, phase) in self.phases.iter().enumerate() {
            self.validate_phase(phase)
                .with_context(|| format!("phase {}", index + 1))?;
        }
        self.traffic.validate().context("traffic")?;
        for (name, trunk) in &self.trunks {
            trunk.validate().with_context(|| format!("trunk.{name}"))?;
        }
        check_sum(
            "trunk.*.weight",
            self.trunks.values().map(|trunk| trunk.weight).sum(),
        )?;
        for (name, caller_type) in &self.caller_types {
            caller_type
                .validate()
                .with_context(|| format!("caller.{name}"))?;
            ensure!(
                caller_type.digit_turn_probability + self.claims.lookup_probability <= 1.0,
                "caller.{name}.digit_turn_probability and claims.lookup_probability sum to more than 1"
            );
        }
        self.claims.validate().context("claims")?;
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault)
                .with_context(|| format!("fault {}", index + 1))?;
        }
        for (index, pause) in self.random_pauses.iter().enumerate() {
            (pause.validate()).with_context(|| format!("random_pause {}", index + 1))?;
        }
        if let Some(network) = &self.carrier_network {
            network.validate().context("carrier_network")?;
        }
        self.overflow.validate().context("overflow")?;
        if let Some(limit) = self.carrier_limit {
            let fraction = limit.request_fraction_per_s;
            check_range(
                "carrier_limit.request_fraction_per_s",
                fraction,
                1e-6,
                MAX_LOAD_FRACTION,
            )?;
            check_range("carrier_limit.burst_s", limit.burst_s, 0.0, 60.0)?;
        }
        Ok(())
    }

    fn validate_phase(&self, phase: &Phase) -> Result<()> {
        check_range("duration_s", phase.duration_s, 0.001, MAX_PHASE_S)?;
        match (phase.concurrency_fraction, phase.arrival_fraction_per_s) {
            (Some(value), None) => {
                check_range("concurrency_fraction", value, 0.0, MAX_LOAD_FRACTION)?
            }
            (None, Some(value)) => {
                check_range("arrival_fraction_per_s", value, 0.0, MAX_LOAD_FRACTION)?
            }
            _ => {
                bail!("exactly one of concurrency_fraction and arrival_fraction_per_s is required")
            }
        }
        for (name, &share) in &phase.caller_mix {
            ensure!(
                self.caller_types.contains_key(name),
                "caller_mix.{name}: there is no [caller.{name}] table"
            );
            check_probability(&format!("caller_mix.{name}"), share)?;
        }
        check_sum("caller_mix", phase.caller_mix.values().sum())
    }

    fn validate_fault(&self, fault: &Fault) -> Result<()> {
        fault
            .validate()
            .map_err(|(key, cause)| anyhow::anyhow!("{key}: {cause}"))?;
        let run_s = self.phases.iter().map(|phase| phase.duration_s).sum();
        check_range("at_s", fault.at_s, 0.0, run_s)?;
        check_range("duration_s", fault.duration_s, 0.0, MAX_PHASE_S)?;
        if let Some(name) = &fault.trunk {
            ensure!(
                self.trunks.contains_key(name),
                "trunk: there is no [trunk.{name}] table"
            );
        }
        Ok(())
    }
}

impl Traffic {
    fn validate(&self) -> Result<()> {
        ensure!(
            self.hot_policy_count > 0 || self.hot_policy_probability == 0.0,
            "hot_policy_count must be at least 1 when hot_policy_probability is above 0"
        );
        check_probability("hot_policy_probability", self.hot_policy_probability)?;
        check_probability("redial_probability", self.redial_probability)
    }
}

impl CarrierNetwork {
    fn validate(&self) -> Result<()> {
        check_range("delay_ms", self.delay_ms, 0.0, 2000.0)?;
        for (key, spikes) in [
            ("uplink_spikes", self.uplink_spikes),
            ("downlink_spikes", self.downlink_spikes),
        ] {
            spikes.map_or(Ok(()), |spikes| spikes.validate().context(key))?;
        }
        Ok(())
    }
}

impl Claims {
    fn validate(&self) -> Result<()> {
        check_probability("lookup_probability", self.lookup_probability)?;
        check_probability("error_probability", self.error_probability)?;
        check_probability("lost_response_probability", self.lost_response_probability)?;
        check_range(
            "max_in_flight_fraction",
            self.max_in_flight_fraction,
            0.0,
            MAX_LOAD_FRACTION,
        )
    }
}

impl Trunk {
    fn validate(&self) -> Result<()> {
        check_probability("weight", self.weight)?;
        check_probability("rtcp_probability", self.rtcp_probability)?;
        check_range("rtcp_interval_ms", self.rtcp_interval_ms, 100.0, 120_000.0)?;
        check_range("delay_ms", self.delay_ms, 0.0, 2000.0)?;
        check_range("loss_burst_frames", self.loss_burst_frames, 1.0, 1000.0)?;
        if let Some(level) = self.noise_floor_dbfs {
            check_range("noise_floor_dbfs", level, -90.0, -6.0)?;
        }
        match (self.echo_loss_db, self.echo_delay_ms) {
            (Some(loss), Some(delay)) => {
                check_range("echo_loss_db", loss, 0.0, 90.0)?;
                check_range("echo_delay_ms", delay.p99(), 0.0, 5000.0)?;
            }
            (None, None) => {}
            _ => bail!("echo_loss_db and echo_delay_ms must be given together"),
        }
        // At least one delivered frame separates two runs of losses.
        let max_loss = self.loss_burst_frames / (self.loss_burst_frames + 1.0);
        check_range("loss_probability", self.loss_probability, 0.0, max_loss)?;
        check_range(
            "noise_bursts_per_min",
            self.noise_bursts_per_min,
            0.0,
            300.0,
        )
    }
}

impl CallerType {
    fn validate(&self) -> Result<()> {
        check_speech_rate(self.speech_rate_wpm)?;
        check_range(
            "silence_timeout_ms",
            self.silence_timeout_ms,
            100.0,
            3_600_000.0,
        )?;
        [
            ("pause_probability", self.pause_probability),
            ("digit_turn_probability", self.digit_turn_probability),
            (
                "self_correction_probability",
                self.self_correction_probability,
            ),
            (
                "transcript_revision_probability",
                self.transcript_revision_probability,
            ),
            ("barge_in_probability", self.barge_in_probability),
            ("backchannel_probability", self.backchannel_probability),
            ("hang_up_probability", self.hang_up_probability),
            ("payout_probability", self.payout_probability),
            ("courtesy_probability", self.courtesy_probability),
            ("evasion_probability", self.evasion_probability),
        ]
        .into_iter()
        .try_for_each(|(key, value)| check_probability(key, value))
    }
}

fn get_stock_text(name: &str) -> Option<&'static str> {
    let mut workloads = STOCK_WORKLOADS.iter();
    workloads.find_map(|(stock_name, text)| (*stock_name == name).then_some(*text))
}

/// Replaces the values of `base` with those of `changes`. Tables merge, but arrays do not.
fn merge_tables(base: &mut toml::Table, changes: toml::Table) {
    for (key, value) in changes {
        match (base.get_mut(&key), value) {
            (Some(toml::Value::Table(base)), toml::Value::Table(changes)) => {
                merge_tables(base, changes)
            }
            (_, value) => drop(base.insert(key, value)),
        }
    }
}

/// Returns `fraction` of `rated_calls`, rounded up.
pub(crate) fn scale_fraction(fraction: f64, rated_calls: u32) -> f64 {
    // The epsilon keeps 1.1 * 100 from rounding up to 111.
    (fraction * f64::from(rated_calls) - 1e-6).ceil().max(0.0)
}

pub(crate) fn check_speech_rate(speech_rate_wpm: f64) -> Result<()> {
    check_range("speech_rate_wpm", speech_rate_wpm, 20.0, 600.0)
}

pub(crate) fn check_range(key: &str, value: f64, min: f64, max: f64) -> Result<()> {
    ensure!(
        (min..=max).contains(&value),
        "{key} must be from {min} to {max}, not {value}"
    );
    Ok(())
}

pub(crate) fn check_probability(key: &str, value: f64) -> Result<()> {
    check_range(key, value, 0.0, 1.0)
}

fn check_sum(key: &str, sum: f64) -> Result<()> {
    ensure!(
        (sum - 1.0).abs() < 0.002,
        "{key} must sum to 1, not {sum:.3}"
    );
    Ok(())
}
