//! Where a turn's time goes, for the typical turn and for the slowest.

use std::collections::BTreeMap;

use kiln_check::TurnPhases;
use serde_json::{Value, json};

use crate::metrics::{Merge, define_mergeable};

/// Each group of turns, and its range of ranks by the time to the reply.
pub(super) const TURN_GROUPS: [(&str, f64, f64); 3] = [
    ("typical", 0.45, 0.55),
    ("p90", 0.88, 0.92),
    ("slowest_percent", 0.99, 1.0),
];

define_mergeable! {
    /// Turns by the lower bound of their time to the reply, in milliseconds.
    pub struct PhaseTable {
        pub buckets: BTreeMap<u64, PhaseSums>,
    }

    /// The sums of some turns' [`TurnPhases`].
    pub struct PhaseSums {
        pub count: f64,
        /// The turns whose audio was ready before the policy's wait ended.
        pub set_by_wait: f64,
        pub sums_ms: BTreeMap<String, f64>,
    }
}

impl PhaseTable {
    pub fn record_turn(&mut self, turn: &TurnPhases) {
        let heard_ms = turn.heard_ms as u64;
        let width_ms = if heard_ms < 1000 { 20 } else { 200 };
        let sums_ms = [
            ("final_transcript", turn.final_transcript_ms),
            ("first_words", turn.first_words_ms),
            ("first_audio", turn.first_audio_ms),
            ("wait_end", turn.wait_end_ms),
            ("sent", turn.sent_ms),
            ("heard", turn.heard_ms),
        ];
        let bucket = self.buckets.entry(heard_ms - heard_ms % width_ms);
        bucket.or_default().merge(&PhaseSums {
            count: 1.0,
            set_by_wait: f64::from(turn.wait_end_ms >= turn.first_audio_ms),
            sums_ms: sums_ms
                .map(|(name, time)| (name.to_owned(), time as f64))
                .into(),
        });
    }

    /// Describes the mean of each of [`TURN_GROUPS`].
    pub(super) fn describe_groups(&self) -> Value {
        let total_count: f64 = self.buckets.values().map(|bucket| bucket.count).sum();
        let describe_group = |(name, low, high): (&'static str, f64, f64)| {
            let (mut rank, mut means) = (0.0_f64, BTreeMap::<&str, f64>::new());
            for bucket in self.buckets.values() {
                let end_rank = rank + bucket.count / total_count;
                let overlap = (end_rank.min(high) - rank.max(low)).max(0.0);
                let weight = overlap / (high - low) / bucket.count;
                let sums = bucket
                    .sums_ms
                    .iter()
                    .map(|(name, sum)| (name.as_str(), sum));
                for (name, sum) in sums.chain([("set_by_wait_share", &bucket.set_by_wait)]) {
                    *means.entry(name).or_default() += weight * sum;
                }
                rank = end_rank;
            }
            (name, json!(means))
        };
        TURN_GROUPS.into_iter().map(describe_group).collect()
    }
}
