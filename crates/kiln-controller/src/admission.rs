//! Decides whether a new call is admitted.

use crate::settings::AdmissionSettings;

/// The call limit exceeds the rating by one call in this many. A caller's replacement often arrives
/// before her hang-up, or at another controller, so a cluster without slack refuses calls at its rating.
const CALLS_PER_SLACK_SLOT: u32 = 200;
/// Takeovers are accepted up to this multiple of the rating, which bounds memory.
const TAKEOVER_FACTOR: usize = 8;
const MIN_TAKEOVER_LIMIT: usize = 1024;

/// Why a new call is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Draining,
    /// A stage has no worker, or the fixed prompts are not synthesized yet.
    NotReady,
    /// No log group has a quorum and disk capacity.
    Log,
    Capacity,
    Utilization,
}

impl Refusal {
    pub const NAMES: [&str; 5] = ["draining", "not_ready", "log", "capacity", "utilization"];
}

/// Counts reservations. Each is taken when its call is accepted, so a burst cannot overshoot the limit.
pub(crate) struct Admission {
    settings: AdmissionSettings,
    pub reserved_count: u32,
}

impl Admission {
    pub fn new(settings: AdmissionSettings) -> Self {
        Self {
            settings,
            reserved_count: 0,
        }
    }

    pub fn get_rated_count(&self) -> u32 {
        self.settings.rated_call_count
    }

    /// Returns how many new calls may be admitted, given the `utilization` of the busiest pool.
    pub fn count_free_slots(&self, utilization: f64) -> Result<u32, Refusal> {
        let rated_count = self.get_rated_count();
        let limit = rated_count + rated_count.div_ceil(CALLS_PER_SLACK_SLOT);
        if self.reserved_count >= limit {
            Err(Refusal::Capacity)
        } else if utilization >= self.settings.max_utilization {
            Err(Refusal::Utilization)
        } else {
            Ok(limit - self.reserved_count)
        }
    }

    pub fn get_takeover_limit(&self) -> usize {
        (self.get_rated_count() as usize * TAKEOVER_FACTOR).max(MIN_TAKEOVER_LIMIT)
    }
}
