//! How many calls a resource can serve. `journal/budgets.md` has the measurements.
//!
//! A resource reports its saturation: its use divided by the planned share of what is available, which
//! is 1 when it is full. A pause changes neither of the two, so it does not move the budget.

use std::time::Duration;

use kiln_protocol::node::Stage;

/// The interval between two samples.
pub const ESTIMATE_INTERVAL: Duration = Duration::from_millis(250);
/// An estimate averages this many samples, which covers the cycle of a replica's uploads.
const SAMPLE_COUNT: usize = 12;
/// The saturation with at most this many calls is the resource's fixed cost, up to the maximum.
const IDLE_CALL_COUNT: f64 = 4.0;
const MAX_IDLE_SATURATION: f64 = 0.7;
/// The first calls start messages that later calls share. So this much of the load is not extrapolated
/// at first, and none from half load on.
const FIRST_CALLS_SHARE: f64 = 0.25;
/// A limit that was exceeded rises with the square of the time since, and doubles in this time.
/// Overloaded calls pause together, and a quiet moment must not admit more of them.
const RECOVERY_DURATION: Duration = Duration::from_secs(12);
/// Below this saturation the capacity itself has returned, and that time passes faster by the factor.
const RECOVERED_SATURATION: f64 = 0.7;
const RECOVERED_SPEED: f64 = 6.0;
/// This many calls use too little of a node's CPU or disk for their refusal to help the others.
pub const MIN_NODE_LIMIT: u32 = 64;

/// Something that calls use up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    /// The calls that the cluster is configured for.
    Rating,
    /// The controllers' event loops and cores.
    ControllerCpu,
    /// The gateways' event loops and cores.
    GatewayCpu,
    /// The workers' cores.
    WorkerCpu,
    /// The replicas' CPU and disks, and the links to them.
    Log,
    /// A stage's slots.
    Pool(Stage),
}

impl Resource {
    /// The value of a metric's `resource` label.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Rating => "rating",
            Self::ControllerCpu => "controller_cpu",
            Self::GatewayCpu => "gateway_cpu",
            Self::WorkerCpu => "worker_cpu",
            Self::Log => "log",
            Self::Pool(stage) => stage.name(),
        }
    }
}

/// The calls that a resource can serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// What the calls use.
    pub resource: Resource,
    /// New calls are admitted up to this number, which leaves headroom.
    pub limit: u32,
    /// Admitted calls above this number are shed. It is `u32::MAX` unless a standing queue proves a shortage.
    pub capacity: u32,
}

impl Budget {
    /// Returns the budget of a resource that serves all its calls.
    pub const fn new(resource: Resource, limit: u32) -> Self {
        Self {
            resource,
            limit,
            capacity: u32::MAX,
        }
    }
}

/// Turns a resource's saturation into its limit, which falls within 3 s and rises more slowly.
#[derive(Clone, Debug, Default)]
pub struct LimitEstimator {
    /// The calls and the saturation, newest first.
    samples: [(f64, f64); SAMPLE_COUNT],
    /// The lowest mean saturation since the resource was last idle.
    idle_saturation: f64,
    limit: Option<u32>,
    /// From when the calls last exceeded the estimate.
    excess: Option<Ceiling>,
    /// From the last proven shortage, which the samples' mean follows too slowly.
    shortage: Option<Ceiling>,
}

/// A limit that rises with its age.
#[derive(Clone, Copy, Debug)]
struct Ceiling {
    limit: f64,
    age: Duration,
}

impl Ceiling {
    fn new(limit: f64) -> Self {
        Self {
            limit,
            age: Duration::ZERO,
        }
    }
}

impl LimitEstimator {
    /// Records the `saturation` of a resource that serves `call_count` calls, every [`ESTIMATE_INTERVAL`].
    pub fn record_sample(&mut self, call_count: f64, saturation: f64) {
        self.samples.rotate_right(1);
        self.samples[0] = (call_count, saturation);
        let [mean_call_count, mean_saturation] = [
            self.samples.map(|sample| sample.0),
            self.samples.map(|sample| sample.1),
        ]
        .map(|values| values.iter().sum::<f64>() / SAMPLE_COUNT as f64);
        if call_count <= IDLE_CALL_COUNT || mean_saturation < self.idle_saturation {
            self.idle_saturation = mean_saturation.min(MAX_IDLE_SATURATION);
        }
        let call_share = (mean_saturation - self.idle_saturation) / (1.0 - self.idle_saturation);
        let used_share = call_share - FIRST_CALLS_SHARE * (1.0 - 2.0 * call_share).max(0.0);
        let estimate =
            (used_share > 0.0).then(|| mean_call_count / used_share.min(mean_saturation));
        if let Some(limit) =
            estimate.filter(|limit| mean_saturation > 1.0 && *limit > MIN_NODE_LIMIT.into())
        {
            self.excess = Some(Ceiling::new(limit));
        }
        let elapsed = match mean_saturation < RECOVERED_SATURATION {
            true => ESTIMATE_INTERVAL.mul_f64(RECOVERED_SPEED),
            false => ESTIMATE_INTERVAL,
        };
        let ceilings = [&mut self.excess, &mut self.shortage].map(|ceiling| {
            ceiling.take_if(|ceiling| ceiling.age > 2 * RECOVERY_DURATION);
            let Ceiling { limit, age } = ceiling.as_mut()?;
            *age += elapsed;
            Some(*limit * (1.0 + age.div_duration_f64(RECOVERY_DURATION).powi(2)))
        });
        self.limit = (ceilings.into_iter().flatten().chain(estimate))
            .map(|limit| limit.round() as u32)
            .min();
    }

    /// Lowers the limit to `limit` at once, from where it recovers gradually.
    pub fn record_shortage(&mut self, limit: f64) {
        self.limit = Some(self.get_limit().min(limit.round() as u32));
        self.shortage = Some(Ceiling::new(limit.max(MIN_NODE_LIMIT.into())));
    }

    /// Returns the number of calls that the resource may have, or `u32::MAX` while their cost is too small to measure.
    pub fn get_limit(&self) -> u32 {
        self.limit.unwrap_or(u32::MAX)
    }
}

/// Returns the utilization of a resource that works in batches, as an event loop or a group commit does.
///
/// Such a resource is busy all the time long before it is full. But a batch holds what arrived during
/// the previous one, so `delay = fixed_delay / (1 - utilization)`.
pub fn compute_batch_utilization(delay: Duration, fixed_delay: Duration) -> f64 {
    (1.0 - fixed_delay.div_duration_f64(delay)).max(0.0)
}

/// Measures the standing delay of a resource that works in batches.
///
/// A pause lengthens one batch and the few that catch up, whereas a queue lengthens most.
#[derive(Clone, Debug, Default)]
pub struct DelayMeter {
    delays: Vec<Duration>,
}

impl DelayMeter {
    /// Adds one batch's `delay`.
    pub fn record_delay(&mut self, delay: Duration) {
        self.delays.push(delay);
    }

    /// Returns the mean of the delays up to `max_delay`, each weighted by its length.
    pub(crate) fn compute_mean(&self, max_delay: Duration) -> Duration {
        let (sum_s, sum_of_squares) = (self.delays.iter())
            .filter(|delay| **delay <= max_delay)
            .map(Duration::as_secs_f64)
            .fold((0.0, 0.0), |sums, delay_s| {
                (sums.0 + delay_s, sums.1 + delay_s * delay_s)
            });
        Duration::try_from_secs_f64(sum_of_squares / sum_s).unwrap_or_default()
    }

    /// Returns the lower median of the delays since the previous call.
    pub fn take_median(&mut self) -> Option<Duration> {
        let index = self.delays.len().checked_sub(1)? / 2;
        let median = *self.delays.select_nth_unstable(index).1;
        self.delays.clear();
        Some(median)
    }
}
