//! When each node had recovered from a fault, from a series of its statuses.

use std::ops::Range;

use kiln_protocol::node::{Histogram, NodeStatus, Role};
use serde::{Deserialize, Serialize};

/// A node has taken over its calls when it has this share of them, because a few move at any time.
const MOVED_SHARE: f64 = 0.95;
/// A gateway is slow while over [`MAX_SLOW_SHARE`] of its frames wait longer for their acknowledgement.
const MAX_ACK_MS: f64 = 300.0;
const MAX_SLOW_SHARE: f64 = 0.01;

/// The end of one phase of a node's recovery from one fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Recovery {
    pub fault_start_s: f64,
    pub phase: String,
    pub node: String,
    pub host: String,
    /// From the fault's start, or from its end for a target. `None` if the phase did not end.
    pub duration_s: Option<f64>,
    /// The calls that the node took over during the fault.
    pub moved_calls: u64,
}

/// The part of a node's status that shows its recovery.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct StatusSample {
    pub time_s: f64,
    pub call_count: f64,
    /// False also if the node did not answer. The counts are then those of its last answer.
    is_ready: bool,
    moved_count: u64,
    frame_count: u64,
    slow_frame_count: u64,
}

impl StatusSample {
    pub fn new(time_s: f64, status: Option<&NodeStatus>, previous: Option<&Self>) -> Self {
        let Some(status) = status else {
            return Self {
                time_s,
                is_ready: false,
                ..previous.copied().unwrap_or_default()
            };
        };
        let get_counter = |name| status.counters.get(name).copied().unwrap_or(0);
        let get_gauge = |name| status.gauges.get(name).copied().unwrap_or(0.0);
        let acks = (status.histograms.get("frame_ack_ms")).map_or(&[][..], |acks| &acks.counts);
        let fast_bucket_count = Histogram::BOUNDS_MS.partition_point(|bound| *bound <= MAX_ACK_MS);
        Self {
            time_s,
            call_count: get_gauge("carrier_calls"),
            is_ready: status.is_ready && get_gauge("log_unrecovered_calls") == 0.0,
            moved_count: get_counter("carrier_calls_adopted") + get_counter("takeovers"),
            frame_count: acks.iter().sum(),
            slow_frame_count: acks.iter().skip(fast_bucket_count).sum(),
        }
    }
}

/// Returns the calls that a node took over during `fault`, and the name and length of each phase of
/// its recovery. `samples` ends before the next fault starts.
pub(super) fn measure_recovery(
    role: Role,
    samples: &[StatusSample],
    fault: &Range<f64>,
) -> (u64, Vec<(String, Option<f64>)>) {
    let first_index = samples.partition_point(|sample| sample.time_s <= fault.start);
    let end_index = samples.partition_point(|sample| sample.time_s < fault.end);
    let during = &samples[first_index.saturating_sub(1)..end_index.max(first_index)];
    let ([first, .., last], role_name) = (during, role.name()) else {
        return (0, Vec::new());
    };
    if during[1..].iter().filter(|sample| sample.is_ready).count() * 2 < during.len() - 1 {
        let ready = samples[end_index..].iter().find(|sample| sample.is_ready);
        let duration_s = ready.map(|sample| sample.time_s - fault.end);
        return (0, vec![(format!("{role_name}_ready_again"), duration_s)]);
    }
    let mut phases = Vec::new();
    let count_moves = |sample: &StatusSample| sample.moved_count.saturating_sub(first.moved_count);
    let moved_count = count_moves(last);
    if moved_count > 0 {
        let has_moved =
            |sample: &&StatusSample| count_moves(sample) as f64 >= MOVED_SHARE * moved_count as f64;
        let duration_s = (during.iter().find(has_moved)).map(|sample| sample.time_s - fault.start);
        phases.push((format!("{role_name}_has_its_calls"), duration_s));
    }
    if role == Role::Gateway {
        let is_slow = |pair: &[StatusSample]| {
            let frame_count = pair[1].frame_count.saturating_sub(pair[0].frame_count);
            let slow_count = (pair[1].slow_frame_count).saturating_sub(pair[0].slow_frame_count);
            slow_count as f64 > MAX_SLOW_SHARE * frame_count as f64
                || (frame_count == 0 && pair[1].call_count > 0.0)
        };
        let duration_s = match during.windows(2).rposition(is_slow) {
            None => Some(0.0),
            Some(index) if index + 2 == during.len() => None,
            Some(index) => Some(during[index + 1].time_s - fault.start),
        };
        phases.push(("gateway_frames_acknowledged_in_time".to_owned(), duration_s));
    }
    (moved_count, phases)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Measures a fault from 2 to 8 s, with one sample a second.
    fn measure_phases(change: impl Fn(u64, &mut StatusSample)) -> Vec<Option<f64>> {
        let build_sample = |second: u64| {
            let mut sample = StatusSample {
                time_s: second as f64,
                is_ready: true,
                frame_count: second * 1000,
                ..StatusSample::default()
            };
            change(second, &mut sample);
            sample
        };
        let samples: Vec<_> = (0..12).map(build_sample).collect();
        let (_, phases) = measure_recovery(Role::Gateway, &samples, &(2.0..8.0));
        phases.into_iter().map(|(_, duration)| duration).collect()
    }

    #[test]
    fn survivor_has_recovered_with_95_percent_of_its_calls_and_its_last_slow_second() {
        let phases = measure_phases(|second, sample| {
            sample.moved_count = [7, 7, 7, 57, 103, 104, 106, 107][second.min(7) as usize];
            sample.slow_frame_count = 100 * second.clamp(3, 5);
        });
        assert_eq!(phases, [Some(2.0), Some(3.0)]);
    }

    #[test]
    fn gateway_that_is_slow_until_the_faults_end_has_not_recovered() {
        let phases = measure_phases(|second, sample| sample.slow_frame_count = 100 * second);
        assert_eq!(phases, [None]);
    }

    #[test]
    fn target_recovers_from_the_faults_end() {
        let phases = measure_phases(|second, sample| sample.is_ready = !(3..11).contains(&second));
        assert_eq!(phases, [Some(3.0)]);
    }
}
