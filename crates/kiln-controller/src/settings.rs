//! The controller's settings.

use serde::{Deserialize, Serialize};

use crate::SettingsError;

/// Settings of one controller.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// When new calls are refused.
    pub admission: AdmissionSettings,
    /// How requests are assigned to workers.
    pub scheduler: SchedulerSettings,
    /// The behaviour of each call.
    pub call: kiln_call::Settings,
    /// The log writer.
    pub log_writer: kiln_log::WriterSettings,
    /// The event loop.
    pub process: ProcessSettings,
    /// The name of the agent for each normalized dialled number, and for `*`.
    #[serde(skip)]
    pub agent_routes: std::collections::BTreeMap<String, String>,
    /// The speech settings by the agent's name.
    #[serde(skip)]
    pub agent_voices: std::collections::BTreeMap<String, crate::AgentVoices>,
}

/// Limits on new calls. Takeovers are exempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionSettings {
    /// This controller's share of the cluster's rated capacity, in concurrent calls.
    pub rated_call_count: u32,
    /// The number of controllers in the cluster file. The rating stays whole while some are down.
    #[serde(skip)]
    pub controller_count: u32,
    /// Calls are admitted until their expected requests, without hedges, fill this share of a model pool.
    pub planned_utilization: f64,
    /// What a call is expected to need until measurements replace it.
    pub initial_slots_per_call: SlotsPerCall,
    /// The most CPU that a call needs on the controller's machine, over all roles. A lower measurement replaces it.
    /// With 0, admission ignores the idle CPU.
    pub cores_per_new_call: f64,
}

/// The mean number of each pool's slots that one call occupies.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs)]
pub struct SlotsPerCall {
    pub asr: f64,
    pub turn_detector: f64,
    pub reasoning: f64,
    pub tts: f64,
}

impl Default for SlotsPerCall {
    fn default() -> Self {
        Self {
            asr: 0.35,
            turn_detector: 0.006,
            reasoning: 0.04,
            tts: 0.16,
        }
    }
}

impl Default for AdmissionSettings {
    fn default() -> Self {
        Self {
            rated_call_count: 100,
            controller_count: 1,
            planned_utilization: 0.85,
            initial_slots_per_call: SlotsPerCall::default(),
            cores_per_new_call: 0.0006,
        }
    }
}

/// Timing of the event loop.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProcessSettings {
    /// The shortest interval between polls of the sockets. A longer one saves wake-ups, and adds
    /// half its length to each hop through the controller.
    pub poll_interval_us: u64,
    /// How long a drain waits for calls to reach a point between replies before it moves them anyway.
    pub drain_timeout_ms: u64,
    /// A call's snapshot follows records of this many times its size. Only a simulation changes it.
    #[serde(skip)]
    pub snapshot_size_ratio: f64,
}

impl Default for ProcessSettings {
    fn default() -> Self {
        Self {
            poll_interval_us: 3000,
            drain_timeout_ms: 8000,
            snapshot_size_ratio: 6.0,
        }
    }
}

/// How requests are assigned to workers. Utilization is a pool's running and queued requests per slot.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SchedulerSettings {
    /// The fraction of an `asr` worker's streams that is filled before the next worker is used, which
    /// lets streams share writes and wake-ups. 0 spreads streams evenly, which suits a model on a CPU.
    pub asr_packing: f64,
    /// The longest that `asr` audio from the middle of an utterance waits to share a write.
    pub audio_linger_ms: u64,
    /// Hedges allowed per request. 0 turns hedging off.
    pub hedge_budget: f64,
    /// A request is hedged this quantile of its pool's recent latencies before its deadline.
    /// A higher value sends more hedges. `journal/model-requests.md` has the trade-off.
    pub hedge_quantile: f64,
    /// Time a `reasoning` hedge by the reply's deadline: at once if it is near, late if it is far.
    pub deadline_hedging: bool,
    /// Hedging stops at this utilization.
    pub hedge_max_utilization: f64,
    /// At this utilization, clauses that playout does not need yet wait in the controller.
    pub deferral_utilization: f64,
    /// Above this `reasoning` utilization, speculation needs more and more confidence.
    pub speculation_max_utilization: f64,
    /// Prefer other workers over one that is slow or failing. Turn it off only to measure its gain.
    pub steering: bool,
    /// Let workers serve committed requests first. Turn it off only to measure its gain.
    pub priorities: bool,
    /// A worker with requests is probed after this much silence, and abandoned after as much again.
    pub probe_timeout_ms: u64,
    /// A `turn_detector`, `reasoning` or `tts` request fails if no worker responds within this time.
    pub response_timeout_ms: u64,
    /// A `reasoning` or `tts` request fails after this much time between two of its responses.
    pub progress_timeout_ms: u64,
}

impl Default for SchedulerSettings {
    fn default() -> Self {
        Self {
            asr_packing: 0.75,
            audio_linger_ms: 100,
            hedge_budget: 1.0,
            hedge_quantile: 0.7,
            deadline_hedging: true,
            hedge_max_utilization: 1.0,
            deferral_utilization: 0.92,
            speculation_max_utilization: 0.85,
            steering: true,
            priorities: true,
            probe_timeout_ms: 250,
            response_timeout_ms: 10_000,
            progress_timeout_ms: 2000,
        }
    }
}

impl Settings {
    /// Checks that every value is in its valid range.
    pub fn validate(&self) -> Result<(), SettingsError> {
        macro_rules! check_ranges {
            ($($section:ident$(.$key:ident)+: $minimum:literal..=$maximum:literal,)*) => {$(
                let (value, minimum, maximum) = (self.$section$(.$key)+ as f64, $minimum as f64, $maximum as f64);
                if !(minimum..=maximum).contains(&value) {
                    let key = concat!(stringify!($section)$(, ".", stringify!($key))+);
                    return Err(SettingsError::OutOfRange { key, value, minimum, maximum });
                }
            )*};
        }
        check_ranges! {
            admission.rated_call_count: 1..=100_000,
            admission.planned_utilization: 0.1..=100,
            admission.initial_slots_per_call.asr: 0..=10,
            admission.initial_slots_per_call.turn_detector: 0..=10,
            admission.initial_slots_per_call.reasoning: 0..=10,
            admission.initial_slots_per_call.tts: 0..=10,
            admission.cores_per_new_call: 0..=1,
            process.poll_interval_us: 0..=10_000,
            process.drain_timeout_ms: 0..=600_000,
            scheduler.asr_packing: 0..=1,
            scheduler.audio_linger_ms: 0..=1000,
            scheduler.hedge_budget: 0..=1,
            scheduler.hedge_quantile: 0..=1,
            scheduler.deferral_utilization: 0.1..=100,
            scheduler.hedge_max_utilization: 0..=100,
            scheduler.speculation_max_utilization: 0..=100,
            scheduler.probe_timeout_ms: 50..=60_000,
            scheduler.response_timeout_ms: 100..=600_000,
            scheduler.progress_timeout_ms: 100..=600_000,
            log_writer.linger_ms: 0..=200,
            log_writer.max_pending_bytes: 262_144..=1_000_000_000,
            log_writer.max_in_flight_bytes: 65_536..=1_000_000_000,
            log_writer.takeover_timeout_ms: 100..=600_000,
        }
        Ok(self.call.validate()?)
    }
}
