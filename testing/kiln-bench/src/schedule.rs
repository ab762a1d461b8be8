//! The timeline of a run: load targets, warm-up and fault windows.
//!
//! Every time in this crate is an offset from the start of the run.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use crate::fault::{Fault, FaultAction, FaultRole, FaultScope};
use crate::workload::{Workload, scale_fraction};

/// A fault's window extends this long past its end.
const FAULT_WINDOW_TAIL: Duration = Duration::from_secs(10);

/// The part of a run that a measurement belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Period {
    /// The first phase.
    WarmUp,
    /// From a fault's start to 10 s after its end.
    Fault,
    /// Any other time.
    Steady,
}

/// The load that a phase offers, in calls.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Load {
    Closed { start_target: f64, end_target: f64 },
    Open { arrivals_per_s: f64 },
}

#[derive(Clone, Debug)]
pub(crate) struct ScheduledPhase {
    pub interval: Range<Duration>,
    pub load: Load,
}

/// A workload's phases and faults, scaled to a capacity and a duration.
#[derive(Clone, Debug, Default)]
pub struct Schedule {
    pub(crate) phases: Vec<ScheduledPhase>,
    fault_intervals: Vec<Range<Duration>>,
    quorum_outages: Vec<Range<Duration>>,
    shortages: Vec<Range<Duration>>,
    trunk_outages: Vec<(usize, Range<Duration>)>,
}

impl Schedule {
    /// Scales `workload` to `rated_calls`, and its phase and fault times by `duration_scale`.
    pub fn new(workload: &Workload, rated_calls: u32, duration_scale: f64) -> Self {
        let scale = |seconds: f64| Duration::from_secs_f64(seconds * duration_scale);
        let calls = f64::from(rated_calls);
        let mut schedule = Self::default();
        let mut target = 0.0;
        for phase in &workload.phases {
            let load = match phase.concurrency_fraction {
                Some(fraction) => {
                    let end_target = scale_fraction(fraction, rated_calls);
                    Load::Closed {
                        start_target: std::mem::replace(&mut target, end_target),
                        end_target,
                    }
                }
                None => Load::Open {
                    arrivals_per_s: phase.arrival_fraction_per_s.unwrap_or(0.0) * calls,
                },
            };
            let start = schedule.get_end();
            schedule.phases.push(ScheduledPhase {
                interval: start..start + scale(phase.duration_s),
                load,
            });
        }

        let mut log_outages: Vec<(Option<u32>, Range<Duration>)> = Vec::new();
        for fault in &workload.faults {
            let interval = fault.get_interval(duration_scale);
            if let Some(index) = fault
                .trunk
                .as_ref()
                .and_then(|name| workload.trunks.get_index_of(name))
            {
                schedule.trunk_outages.push((index, interval.clone()));
            }
            if removes_zone_replicas(fault) && fault.zone.is_none() {
                schedule.add_quorum_outage(interval.clone());
            } else if removes_zone_replicas(fault) {
                for (_, other) in log_outages.iter().filter(|(zone, _)| *zone != fault.zone) {
                    schedule.add_quorum_outage(intersect(&interval, other));
                }
                log_outages.push((fault.zone, interval.clone()));
            }
            if fault.is_shortage() {
                schedule.add_shortage(interval.clone());
            }
            schedule.add_fault(interval);
        }
        schedule
    }

    /// Declares a fault that is applied from outside the workload.
    pub fn add_fault(&mut self, interval: Range<Duration>) {
        self.fault_intervals.push(interval);
    }

    /// Declares that a fault cuts the capacity below the admitted load.
    pub fn add_shortage(&mut self, interval: Range<Duration>) {
        self.shortages.push(interval);
    }

    /// Iterates over the times in which the capacity is below the admitted load.
    pub(crate) fn iter_shortages(&self) -> impl Iterator<Item = &Range<Duration>> {
        self.shortages.iter()
    }

    /// Declares a fault that leaves the log groups without a quorum.
    pub fn add_quorum_outage(&mut self, mut interval: Range<Duration>) {
        if interval.is_empty() {
            return;
        }
        self.add_fault(interval.clone());
        // Outages stay disjoint, so that their lengths can be summed.
        self.quorum_outages.retain(|other| {
            let is_disjoint = intersect(&interval, other).is_empty();
            if !is_disjoint {
                interval = interval.start.min(other.start)..interval.end.max(other.end);
            }
            is_disjoint
        });
        self.quorum_outages.push(interval);
    }

    /// Returns the end of the last phase.
    pub fn get_end(&self) -> Duration {
        self.phases
            .last()
            .map_or(Duration::ZERO, |phase| phase.interval.end)
    }

    /// Returns the end of the first phase.
    pub fn get_warm_up_end(&self) -> Duration {
        self.phases
            .first()
            .map_or(Duration::ZERO, |phase| phase.interval.end)
    }

    /// Returns the period of a wait from `start` to `end`. Any overlap with a fault window counts.
    pub fn get_interval_period(&self, start: Duration, end: Duration) -> Period {
        if self
            .fault_intervals
            .iter()
            .any(|fault| fault.start <= end && start < fault.end + FAULT_WINDOW_TAIL)
        {
            Period::Fault
        } else if start < self.get_warm_up_end() {
            Period::WarmUp
        } else {
            Period::Steady
        }
    }

    /// Lists the faults from start to end. Those that start together are joined.
    pub(crate) fn list_faults(&self) -> Vec<Range<Duration>> {
        let mut faults = self.fault_intervals.clone();
        faults.sort_by_key(|fault| (fault.start, std::cmp::Reverse(fault.end)));
        faults.dedup_by_key(|fault| fault.start);
        faults
    }

    /// Divides the time after warm-up into steady periods and fault windows.
    pub(crate) fn list_measured_periods(&self) -> Vec<(Range<Duration>, Period)> {
        let (start, end) = (self.get_warm_up_end(), self.get_end());
        let boundaries: BTreeSet<_> = (self.fault_intervals.iter())
            .flat_map(|fault| [fault.start, fault.end + FAULT_WINDOW_TAIL])
            .map(|time| time.clamp(start, end))
            .chain([start, end])
            .collect();
        std::iter::zip(&boundaries, boundaries.iter().skip(1))
            .map(|(&start, &end)| (start..end, self.get_interval_period(start, start)))
            .collect()
    }

    /// Returns the time since the start of the latest fault whose window contains `time`.
    pub(crate) fn get_fault_age(&self, time: Duration) -> Option<Duration> {
        let faults = self
            .fault_intervals
            .iter()
            .filter(|fault| time < fault.end + FAULT_WINDOW_TAIL);
        faults
            .filter_map(|fault| time.checked_sub(fault.start))
            .min()
    }

    /// Returns the mean concurrency target after warm-up, if all of those phases are closed-loop.
    pub fn get_mean_target(&self) -> Option<f64> {
        let mut call_seconds = 0.0;
        for phase in self.phases.get(1..).filter(|phases| !phases.is_empty())? {
            let Load::Closed {
                start_target,
                end_target,
            } = phase.load
            else {
                return None;
            };
            call_seconds +=
                start_target.midpoint(end_target) * get_length(&phase.interval).as_secs_f64();
        }
        Some(call_seconds / (self.get_end() - self.get_warm_up_end()).as_secs_f64())
    }

    /// Returns the highest closed-loop target.
    pub(crate) fn get_slot_count(&self) -> u64 {
        let get_target = |phase: &ScheduledPhase| match phase.load {
            Load::Closed { end_target, .. } => end_target as u64,
            Load::Open { .. } => 0,
        };
        self.phases.iter().map(get_target).max().unwrap_or(0)
    }

    /// Returns the first time from `earliest` on at which the closed-loop target exceeds `slot`.
    pub(crate) fn find_slot_activation(&self, slot: u64, earliest: Duration) -> Option<Duration> {
        let slot = slot as f64;
        self.phases
            .iter()
            .filter(|phase| phase.interval.end > earliest)
            .find_map(|phase| {
                let Load::Closed {
                    start_target,
                    end_target,
                } = phase.load
                else {
                    return None;
                };
                let length = get_length(&phase.interval);
                let time = earliest.max(phase.interval.start);
                let progress = (time - phase.interval.start).div_duration_f64(length);
                if start_target + (end_target - start_target) * progress > slot {
                    return Some(time);
                }
                let crossing = (slot - start_target) / (end_target - start_target);
                (end_target > slot)
                    .then(|| time.max(phase.interval.start + length.mul_f64(crossing)))
            })
    }

    pub(crate) fn get_phase_index(&self, time: Duration) -> usize {
        self.phases
            .iter()
            .rposition(|phase| phase.interval.start <= time)
            .unwrap_or(0)
    }

    pub(crate) fn is_trunk_down(&self, trunk_index: usize, time: Duration) -> bool {
        self.trunk_outages
            .iter()
            .any(|(index, interval)| *index == trunk_index && interval.contains(&time))
    }

    /// Returns the length of `interval`, less its time without a quorum.
    pub(crate) fn get_time_with_quorum(&self, interval: Range<Duration>) -> Duration {
        let outage = self
            .quorum_outages
            .iter()
            .map(|outage| get_length(&intersect(outage, &interval)))
            .sum();
        get_length(&interval).saturating_sub(outage)
    }
}

/// Returns whether `fault` makes every log replica of a zone unavailable.
fn removes_zone_replicas(fault: &Fault) -> bool {
    matches!(fault.role, FaultRole::Log | FaultRole::All)
        && matches!(fault.scope, Some(FaultScope::Zone | FaultScope::Cluster))
        && matches!(
            fault.action,
            FaultAction::Kill
                | FaultAction::Pause
                | FaultAction::Partition
                | FaultAction::PartitionOutbound
                | FaultAction::WipeDisk
                | FaultAction::RollbackDisk
        )
}

pub(crate) fn intersect(left: &Range<Duration>, right: &Range<Duration>) -> Range<Duration> {
    left.start.max(right.start)..left.end.min(right.end)
}

pub(crate) fn get_length(interval: &Range<Duration>) -> Duration {
    interval.end.saturating_sub(interval.start)
}
