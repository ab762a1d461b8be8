//! Detects a peer that fails where its peers succeed, by a CUSUM test. The test compares peers
//! with each other, so it needs no knowledge of a model's timing or a carrier's behaviour.

use std::time::Duration;

use kiln_protocol::Timestamp;

use crate::AvoidanceReason;

/// A kind of result, and the failure rates that the test tells apart.
pub(crate) struct ResultKind {
    reason: AvoidanceReason,
    /// Healthy peers are assumed to fail at least this often.
    healthy_rate: f64,
    broken_rate: f64,
}

pub(crate) const WORK_KIND_INDEX: usize = 0;
pub(crate) const PACKET_KIND_INDEX: usize = 1;
/// The test detects three failed units of work in a row, and 10% loss in about 100 packets.
pub(crate) const RESULT_KINDS: [ResultKind; 2] = [
    ResultKind {
        reason: AvoidanceReason::Failing,
        healthy_rate: 0.05,
        broken_rate: 0.8,
    },
    ResultKind {
        reason: AvoidanceReason::Lossy,
        healthy_rate: 0.02,
        broken_rate: 0.1,
    },
];

/// From a baseline of this share of `broken_rate`, the cause is common and failures count against no peer.
const MAX_BASELINE_SHARE: f64 = 0.625;
/// The log-likelihood ratio at which a peer is avoided.
const SCORE_THRESHOLD: f64 = 8.0;
/// The weight of one sample in a peer's failure rate.
const SAMPLE_WEIGHT: f64 = 0.2;
/// A peer is avoided for twice as long as its fault has lasted, within these limits.
const MIN_AVOIDANCE: Duration = Duration::from_secs(2);
const MAX_AVOIDANCE: Duration = Duration::from_secs(20);
/// A peer without a result in this time is assumed to be healthy, so that it is tried.
const RESULT_LIFETIME: Duration = Duration::from_secs(25);

#[derive(Default)]
pub(crate) struct ResultHistory {
    failure_rate: f64,
    score: f64,
    last_result_at: Timestamp,
    fault: Option<Fault>,
}

/// A failure within `RESULT_LIFETIME` of the avoidance continues it: the peer had only lost its load.
struct Fault {
    reason: AvoidanceReason,
    started_at: Timestamp,
    /// From `started_at` to the last time that the peer was found to fail.
    duration: Duration,
    avoided_until: Timestamp,
    /// When the score returned to 0.
    recovered_at: Option<Timestamp>,
}

impl ResultHistory {
    pub fn record_results(
        &mut self,
        (failure_count, total_count): (u32, u32),
        kind: &ResultKind,
        baseline: f64,
        clock: Timestamp,
    ) {
        let rate = (f64::from(failure_count) / f64::from(total_count.max(1))).min(1.0);
        self.failure_rate += (rate - self.failure_rate) * SAMPLE_WEIGHT;
        self.last_result_at = clock;
        let baseline = baseline.max(kind.healthy_rate);
        self.score = if baseline < kind.broken_rate * MAX_BASELINE_SHARE {
            let mean_score = rate * (kind.broken_rate / baseline).ln()
                + (1.0 - rate) * ((1.0 - kind.broken_rate) / (1.0 - baseline)).ln();
            (self.score + mean_score * f64::from(total_count)).max(0.0)
        } else {
            0.0
        };
        if self.score >= SCORE_THRESHOLD {
            self.start_avoidance(kind.reason, clock);
        } else if let Some(fault) = self.fault.as_mut().filter(|_| self.score == 0.0) {
            fault.recovered_at.get_or_insert(clock);
        }
    }

    pub fn start_avoidance(&mut self, reason: AvoidanceReason, clock: Timestamp) {
        let fault =
            (self.fault.as_ref()).filter(|fault| clock - fault.avoided_until < RESULT_LIFETIME);
        let started_at = fault.map_or(clock, |fault| fault.started_at);
        let duration = clock - started_at;
        (self.score, self.last_result_at) = (SCORE_THRESHOLD, clock);
        self.fault = Some(Fault {
            reason,
            started_at,
            duration,
            avoided_until: clock + compute_avoidance(duration),
            recovered_at: None,
        });
    }

    /// Drops the part of the avoidance that rests only on the peer's earlier failures.
    pub fn shorten_avoidance(&mut self) {
        if let Some(fault) = &mut self.fault {
            fault.avoided_until = fault.started_at + fault.duration + MIN_AVOIDANCE;
        }
    }

    pub fn get_avoidance_reason(&self, clock: Timestamp) -> Option<AvoidanceReason> {
        let fault = self.fault.as_ref()?;
        (fault.recovered_at.is_none() && clock < fault.avoided_until).then_some(fault.reason)
    }

    /// Returns the share of its capacity that the peer is trusted with: a slow start after a fault.
    pub fn compute_share(&self, clock: Timestamp) -> f64 {
        self.fault.as_ref().map_or(1.0, |fault| {
            let elapsed = clock - fault.recovered_at.unwrap_or(clock);
            (elapsed.div_duration_f64(compute_avoidance(fault.duration))).min(1.0)
        })
    }

    /// Returns the reason of a fault that has lasted for `duration`, also while the peer is probed.
    pub fn find_lasting_fault(
        &self,
        duration: Duration,
        clock: Timestamp,
    ) -> Option<AvoidanceReason> {
        let fault =
            (self.fault.as_ref()).filter(|_| clock - self.last_result_at < RESULT_LIFETIME)?;
        (fault.recovered_at.is_none() && fault.duration >= duration).then_some(fault.reason)
    }
}

fn compute_avoidance(fault_duration: Duration) -> Duration {
    (fault_duration * 2).clamp(MIN_AVOIDANCE, MAX_AVOIDANCE)
}

/// Returns the lower median of the peers' failure rates.
pub(crate) fn compute_baseline<'a>(
    histories: impl Iterator<Item = &'a ResultHistory>,
    clock: Timestamp,
) -> f64 {
    let mut rates: Vec<f64> = histories
        .map(|history| {
            history.failure_rate * f64::from(clock - history.last_result_at < RESULT_LIFETIME)
        })
        .collect();
    rates.sort_unstable_by(f64::total_cmp);
    let median_index = rates.len().saturating_sub(1) / 2;
    rates.get(median_index).copied().unwrap_or(0.0)
}
