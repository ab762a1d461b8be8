//! The workload's `[overflow]` table, and the counts of people.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use kiln_cluster::Override;
use kiln_models::LogNormal;
use serde::Deserialize;

use crate::histogram::LatencyHistogram;
use crate::metrics::define_mergeable;
use crate::workload::{check_probability, check_range};

/// A person counts as settled if one of this many attempts is admitted or ends with a callback's promise.
pub(crate) const MAX_ATTEMPT_COUNT: u32 = 3;

/// The `[overflow]` table.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OverflowTable {
    /// The `overflow.policy` of a local cluster.
    pub policy: Option<String>,
    /// Its limit on callbacks per second, as a multiple of the rated capacity.
    pub callback_fraction_per_s: f64,
    /// Its `overflow.callback.retry_interval_s`.
    pub retry_interval_s: u32,
    /// How long a caller waits in the queue.
    pub wait_timeout_s: LogNormal,
    /// Probability that a caller accepts the offer of a callback.
    pub accept_probability: f64,
    /// Probability that a caller answers an attempt to call back.
    pub answer_probability: f64,
    /// How long that attempt rings first.
    pub answer_delay_s: LogNormal,
}

impl Default for OverflowTable {
    fn default() -> Self {
        let build_distribution =
            |[p50, p99]: [f64; 2]| LogNormal::new(p50, p99).expect("p50 is below p99");
        Self {
            policy: None,
            callback_fraction_per_s: 0.01,
            retry_interval_s: 60,
            wait_timeout_s: build_distribution([180.0, 900.0]),
            accept_probability: 1.0,
            answer_probability: 1.0,
            answer_delay_s: build_distribution([5.0, 14.0]),
        }
    }
}

impl OverflowTable {
    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(
            (self.policy.as_deref()).is_none_or(|policy| [
                "busy",
                "announcement",
                "queue",
                "callback"
            ]
            .contains(&policy)),
            "policy must be busy, announcement, queue or callback"
        );
        check_range(
            "callback_fraction_per_s",
            self.callback_fraction_per_s,
            1e-6,
            1.0,
        )?;
        check_probability("accept_probability", self.accept_probability)?;
        check_probability("answer_probability", self.answer_probability)
    }

    pub(crate) fn has_callbacks(&self) -> bool {
        self.policy.as_deref() == Some("callback")
    }

    /// Returns the settings of a local cluster for `rated_calls`, whose SIP callbacks go to `trunk_uri`.
    pub(crate) fn list_overrides(
        &self,
        rated_calls: u32,
        trunk_uri: Option<String>,
    ) -> Result<Vec<Override>> {
        let mut settings =
            Vec::from_iter(self.policy.iter().map(|policy| format!("policy={policy}")));
        if self.has_callbacks() {
            let rate = (self.callback_fraction_per_s * f64::from(rated_calls)).max(1.0);
            settings.extend([
                r#"callback.allowed_prefixes=["+1"]"#.to_owned(),
                r#"callback.caller_id="+15550100000""#.to_owned(),
                format!("callback.max_calls_per_s={rate:?}"),
                format!("callback.retry_interval_s={}", self.retry_interval_s),
            ]);
            settings.extend(trunk_uri.map(|uri| format!("callback.sip_trunk={uri}")));
        }
        (settings
            .iter()
            .map(|setting| format!("overflow.{setting}").parse()))
        .collect()
    }
}

define_mergeable! {
    /// Outcomes by person, over all of that person's attempts.
    pub struct PeopleMetrics {
        /// The counts.
        pub counts: PeopleCounts,
        /// The people who have each sequence of outcomes, such as `refused > promised > admitted`.
        pub histories: BTreeMap<String, u64>,
        /// The count of each outcome, by the index of its window in the run.
        pub outcome_series: BTreeMap<u64, BTreeMap<String, u64>>,
        /// From joining the queue to admission from it.
        pub queue_wait: LatencyHistogram,
        /// From a callback's promise to its first ring.
        pub callback_wait: LatencyHistogram,
        /// At each first ring, how much older the oldest promise of the same thread is that has not rung.
        pub callback_overtaking: LatencyHistogram,
    }

    /// Counts of people, and of their callbacks.
    pub struct PeopleCounts {
        /// People who dialled.
        pub count: u64,
        /// People who were admitted at some time.
        pub served: u64,
        /// People who were admitted or were promised a callback within three attempts.
        pub settled: u64,
        /// People who gave up, or used three attempts, without either. The others were still trying at the end.
        pub unsettled: u64,
        /// Promises of a callback.
        pub callbacks_promised: u64,
        /// Those that have rung.
        pub callbacks_rung: u64,
        /// Those that ended in an admitted call.
        pub callbacks_served: u64,
        /// Calls to a person who held no promise, or who was already answering one.
        pub callbacks_unexpected: u64,
    }
}
