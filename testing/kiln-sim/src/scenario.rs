//! The inputs of one simulation, and their derivation from a seed.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use kiln_bench::Workload;
use kiln_bench::interruptions::Interruptions;
use kiln_bench::workload::CarrierNetwork;
use kiln_log::ReplicaSettings;
use kiln_models::{LogNormal, Profile};
use rand::{Rng, SeedableRng};

use crate::environment::SimulationRng;
use crate::fault_schedule::{add_gateway_faults, draw_faults};
use crate::{Benchmark, Fault, LogPool, NodeKind};

/// Callers continue for this long after the last fault.
const QUIET_PERIOD: Duration = Duration::from_secs(25);
/// A gateway waits for up to this long for a shed caller to pause.
const NOTICE_PERIOD: Duration = Duration::from_secs(50);
const RAMP_DURATION_S: f64 = 2.0;

static STOCK_INPUTS: LazyLock<(Workload, Profile)> = LazyLock::new(|| {
    (
        Workload::get_stock("peak").expect("`peak` is built in"),
        Profile::reference(),
    )
});

/// The kind of fault schedule, which decides how much progress is required.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScenarioClass {
    /// One fault in one zone at a time. No call may be dropped.
    SingleZone,
    /// Overlapping faults anywhere, including the loss of a quorum.
    Overlapping,
    /// Many short, overlapping faults on controllers and log replicas.
    LogStress,
}

/// How the callers reach the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// Through one ingest client, without gateways.
    Ingest,
    /// By SIP and RTP.
    Sip,
    /// By Twilio Media Streams.
    Twilio,
}

/// Everything that determines a simulation.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Seeds the network, the disks, the clocks and each process.
    pub seed: u64,
    /// The kind of `faults`.
    pub class: ScenarioClass,
    /// The faults.
    pub faults: Vec<Fault>,
    /// Every fault ends by this time.
    pub fault_period: Duration,
    /// Concurrent calls.
    pub call_count: u32,
    /// How the callers reach the cluster. With a carrier, the client's faults go to a gateway.
    pub protocol: Protocol,
    /// Whether the carrier sends each call's audio to a second gateway too.
    pub has_redundant_media: bool,
    /// The probability that a re-INVITE takes up to 2.5 s to reach the carrier.
    pub reinvite_delay_probability: f64,
    /// The probability that the carrier rejects a re-INVITE.
    pub reinvite_rejection_probability: f64,
    /// The short pauses of each node of the cluster, which continue after the faults.
    pub random_pauses: Option<Interruptions>,
    /// The periods in which the network loses the RTP packets that the carrier sends.
    pub uplink_losses: Option<Interruptions>,
    /// The periods whose RTP packets arrive late by the period's length, after newer ones.
    pub uplink_reorderings: Option<Interruptions>,
    /// Each clock's origin is drawn from a range of this length.
    pub clock_spread: Duration,
    /// The callers, their lines, the carrier's network and the claims system.
    pub workload: Workload,
    /// The simulated models.
    pub profile: Arc<Profile>,
    /// The replicas' intervals for archiving and checkpoints.
    pub replica_settings: ReplicaSettings,
    /// Log hosts that join and leave. A fault of a zone's declared replica also hits those of the zone.
    pub log_pool: Option<LogPool>,
    /// Replaces the default cluster. It excludes `log_pool`.
    pub benchmark: Option<Benchmark>,
}

impl Scenario {
    /// Creates a scenario without faults, in which one caller at a time asks for a payout at once.
    pub fn new(seed: u64, fault_period: Duration) -> Self {
        let (mut workload, mut profile) = STOCK_INPUTS.clone();
        workload.seed = seed;
        workload.phases[0].duration_s = RAMP_DURATION_S;
        workload.phases[1].duration_s =
            (fault_period + QUIET_PERIOD).as_secs_f64() - RAMP_DURATION_S;
        workload.traffic.redial_probability = 1.0;
        workload.traffic.redial_delay_s = build_distribution(1.0, 2.0);
        for caller in workload.caller_types.values_mut() {
            caller.call_duration_s = build_distribution(10.0, 60.0);
            caller.turn_length_words = build_distribution(6.0, 16.0);
            caller.payout_probability = 1.0;
            caller.self_correction_probability = 0.0;
            caller.hang_up_probability = 0.0;
        }
        // Short replies bring more payouts per simulated second.
        profile.tts.speech_rate_wpm = 600.0;
        Self {
            seed,
            class: ScenarioClass::SingleZone,
            faults: Vec::new(),
            fault_period,
            call_count: 1,
            protocol: Protocol::Ingest,
            has_redundant_media: false,
            reinvite_delay_probability: 0.0,
            reinvite_rejection_probability: 0.0,
            random_pauses: None,
            uplink_losses: None,
            uplink_reorderings: None,
            clock_spread: Duration::from_secs(99_999),
            workload,
            profile: Arc::new(profile),
            replica_settings: ReplicaSettings::default(),
            log_pool: None,
            benchmark: None,
        }
    }

    /// Derives random callers, settings and faults from `seed`.
    pub fn from_seed(seed: u64) -> Self {
        Self::draw_scenario(seed, false)
    }

    /// The same with a carrier, eight calls and, if faults overlap, twice as many of gateways.
    pub fn with_gateway_stress(seed: u64) -> Self {
        Self {
            call_count: 8,
            ..Self::draw_scenario(seed, true)
        }
    }

    /// Adds three shortages in which the controllers shed calls, and the time to tell their callers.
    pub fn add_shortages(mut self) -> Self {
        let mut rng = SimulationRng::seed_from_u64(self.seed.rotate_left(16));
        self.faults.extend([(); 3].map(|()| Fault {
            trigger: crate::Trigger::Start,
            delay: self.fault_period.mul_f64(rng.random_range(0.2..1.0)),
            duration: Duration::from_millis(200),
            action: crate::Action::Shortage,
            target: crate::Target::Nodes((0..3).map(crate::NodeKind::Controller).collect()),
        }));
        // Another fault may delay the notice, and the call then counts as dropped.
        if self.class == ScenarioClass::SingleZone {
            self.class = ScenarioClass::Overlapping;
        }
        self.call_count = self.call_count.max(8);
        self.fault_period += NOTICE_PERIOD;
        self.workload.phases[1].duration_s += NOTICE_PERIOD.as_secs_f64();
        self
    }

    /// Adds the noise of virtual machines: short pauses, clocks with nearly equal values, and
    /// delay spikes, reordering and loss between a SIP carrier and the gateways. Twilio's audio has no timestamps by
    /// which the checker could tell such a delay from a violation.
    pub fn add_machine_noise(mut self) -> Self {
        let mut rng = SimulationRng::seed_from_u64(self.seed.rotate_left(32));
        let mut draw_interruptions = |max_share: f64, max_ms: f64| {
            rng.random_bool(0.75).then(|| Interruptions {
                share: rng.random_range(0.0..max_share),
                min_ms: 30.0,
                max_ms: rng.random_range(100.0..max_ms),
            })
        };
        self.random_pauses = draw_interruptions(0.06, 300.0);
        self.clock_spread = Duration::from_secs(3);
        self.workload.carrier_network = (self.protocol == Protocol::Sip).then(|| CarrierNetwork {
            delay_ms: 1.0,
            uplink_spikes: draw_interruptions(0.05, 300.0),
            downlink_spikes: draw_interruptions(0.2, 900.0),
        });
        // The checker reconciles no loss of a frame that was sent to two gateways.
        if self.protocol == Protocol::Sip && !self.has_redundant_media {
            self.uplink_losses = draw_interruptions(0.02, 300.0);
            self.uplink_reorderings = draw_interruptions(0.02, 300.0);
        }
        self
    }

    /// Adds log hosts that join and leave, and so form and retire several groups.
    pub fn add_log_pool(mut self) -> Self {
        let mut rng = SimulationRng::seed_from_u64(self.seed.rotate_left(16));
        self.log_pool = Some(LogPool::draw(&mut rng, self.class, self.fault_period));
        self
    }

    pub(crate) fn list_nodes(&self) -> impl Iterator<Item = NodeKind> + use<> {
        NodeKind::list_with_pool(
            self.log_pool
                .as_ref()
                .map_or(0, |pool| pool.hosts.len() as u32),
        )
        .chain(
            (self.benchmark.as_ref().map(Benchmark::list_further_workers))
                .into_iter()
                .flatten(),
        )
    }

    fn draw_scenario(seed: u64, has_gateway_stress: bool) -> Self {
        let mut rng = SimulationRng::seed_from_u64(!seed);
        let (class, period_s) = match rng.random_range(0..10) {
            0..2 => (ScenarioClass::SingleZone, 60),
            2..6 => (ScenarioClass::Overlapping, 65),
            _ => (ScenarioClass::LogStress, 15),
        };
        let mut scenario = Self::new(seed, Duration::from_secs(period_s));
        scenario.class = class;
        scenario.faults = draw_faults(&mut rng, class, scenario.fault_period);
        scenario.call_count = rng.random_range(1..=4);
        scenario.replica_settings.part_interval_ms = rng.random_range(1000..=10_000);
        scenario.replica_settings.checkpoint_interval_ms = rng.random_range(1000..=15_000);
        for caller in scenario.workload.caller_types.values_mut() {
            caller.self_correction_probability = rng.random_range(0.0..0.5);
            caller.barge_in_probability = rng.random_range(0.0..0.3);
            caller.hang_up_probability = rng.random_range(
                0.0..if class == ScenarioClass::LogStress {
                    0.6
                } else {
                    0.04
                },
            );
            caller.pause_ms = build_distribution(rng.random_range(300.0..1200.0), 2800.0);
        }
        if class == ScenarioClass::Overlapping && rng.random() {
            scenario.degrade_dependencies(&mut rng);
        }
        if rng.random() || has_gateway_stress {
            scenario.protocol = if rng.random() {
                Protocol::Sip
            } else {
                Protocol::Twilio
            };
            scenario.has_redundant_media = rng.random();
            scenario.reinvite_delay_probability = 0.25;
            scenario.reinvite_rejection_probability = 0.1;
            add_gateway_faults(&mut rng, class, scenario.fault_period, &mut scenario.faults);
            if has_gateway_stress {
                add_gateway_faults(&mut rng, class, scenario.fault_period, &mut scenario.faults);
            }
        }
        scenario
    }

    /// Raises the error rates of the lines, the models and the claims system.
    fn degrade_dependencies(&mut self, rng: &mut SimulationRng) {
        self.workload.claims.error_probability = rng.random_range(0.0..0.3);
        self.workload.claims.lost_response_probability = rng.random_range(0.0..0.3);
        for trunk in self.workload.trunks.values_mut() {
            trunk.loss_probability = rng.random_range(0.0..0.02);
            trunk.loss_burst_frames = rng.random_range(1.0..8.0);
            trunk.noise_bursts_per_min = rng.random_range(0.0..10.0);
        }
        let profile = Arc::make_mut(&mut self.profile);
        for probability in [
            &mut profile.asr.stall_probability,
            &mut profile.asr.missing_final_probability,
            &mut profile.reasoning.stall_probability,
            &mut profile.tts.stall_probability,
        ] {
            *probability = rng
                .random_range(0.0..0.05)
                .try_into()
                .expect("the value is below 1");
        }
    }
}

fn build_distribution(p50: f64, p99: f64) -> LogNormal {
    LogNormal::new(p50, p99).expect("`p50` is positive and at most `p99`")
}
