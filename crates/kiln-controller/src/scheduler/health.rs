//! Judges a pool's workers by their messages and their results.

use std::time::Duration;

use kiln_liveness::{Heartbeat, LinkState, MAX_LINK_DELAY};
use kiln_protocol::Timestamp;
use kiln_protocol::node::{NodeStatus, Problem, Stage};

use super::job::Dispatch;
use super::pool::Pool;
use super::worker::Health;

/// An idle worker is probed at this interval, so that the status shows a frozen one.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// A report of other controllers' load is refreshed by a probe at this age.
const MAX_REPORT_AGE: Duration = Duration::from_secs(2);
/// A worker reports its event loop only with its responses, so after this silence the loop is idle.
const MAX_LOOP_SAMPLE_AGE: Duration = Duration::from_secs(1);
/// The weight of one result in the pool's failure rate.
const RESULT_WEIGHT: f64 = 0.1;
/// Above this failure rate, avoiding workers has not helped, so their dependency is at fault.
const DEPENDENCY_FAILURE_RATE: f64 = 0.7;
/// How long the failure rate counts without another result.
const FAILURE_RATE_LIFETIME: Duration = Duration::from_secs(25);

impl Pool {
    /// Records a message whose `round_trip` is known if the worker echoes the controller's clock.
    pub fn record_message(&mut self, index: usize, round_trip: Option<Duration>, now: Timestamp) {
        let worker = &mut self.workers[index];
        worker.last_heard_at = now;
        worker.expected_since = (worker.in_flight_count > 0).then_some(now);
        worker.is_overdue = false;
        worker.is_link_late = round_trip > Some(MAX_LINK_DELAY);
        let heartbeat = Heartbeat {
            is_late: worker.is_link_late,
            ..Heartbeat::default()
        };
        self.monitor.record_heartbeat(now, index, heartbeat);
        self.refresh_health(index);
    }

    pub fn record_result(&mut self, index: usize, is_failure: bool, now: Timestamp) {
        self.failure_rate += (f64::from(is_failure) - self.failure_rate) * RESULT_WEIGHT;
        self.last_result_at = now;
        self.monitor.record_result(index, is_failure);
        self.refresh_health(index);
    }

    /// Ends the wait for `dispatch`, if any. Without a response, only a late one is a result.
    pub fn record_wait(&mut self, dispatch: &mut Dispatch, has_response: bool, now: Timestamp) {
        let Some(awaited_since) = dispatch.awaited_since.take() else {
            return;
        };
        let is_late = now - awaited_since >= self.latency.get_late_threshold();
        if is_late || has_response {
            self.latency.adapt_late_threshold(is_late);
            self.record_result(dispatch.worker_index, is_late, now);
        }
    }

    /// Probes the silent workers. Returns those that have just gone `Down`.
    ///
    /// A worker speaks only when it has something to say, so its silence counts only once it is
    /// overdue: a message has been expected for `probe_timeout`, and a probe has followed.
    pub fn check_links(&mut self, probe_timeout: Duration, now: Timestamp) -> Vec<usize> {
        self.monitor.read_clock(now);
        let needs_reports = self.needs_reports();
        let mut probed_indexes = Vec::new();
        for (index, worker) in &mut self.workers {
            if now - worker.last_heard_at > MAX_LOOP_SAMPLE_AGE {
                worker.load.loop_utilization = None;
            }
            if worker.is_overdue {
                continue;
            }
            self.monitor.excuse_silence(index);
            let probe_interval = if worker.is_link_late {
                probe_timeout
            } else if needs_reports || worker.foreign_count > 0 {
                MAX_REPORT_AGE
            } else {
                IDLE_PROBE_INTERVAL
            };
            match worker.expected_since {
                Some(since) if now - since >= probe_timeout => worker.is_overdue = true,
                None if now - worker.last_heard_at >= probe_interval => {
                    worker.expected_since = Some(now)
                }
                _ => continue,
            }
            probed_indexes.push(index);
        }
        self.monitor.update_links(now);
        let indexes: Vec<usize> = self.workers.iter().map(|(index, _)| index).collect();
        self.has_healthy_worker = indexes
            .iter()
            .any(|index| self.monitor.get_state(*index) == LinkState::Healthy);
        let mut lost_indexes = indexes.clone();
        lost_indexes.retain(|index| self.refresh_health(*index) == Some(Health::Down));
        if !lost_indexes.is_empty() {
            // Workers often fail together, and a retry must not find the others one at a time.
            probed_indexes = indexes;
            for (_, worker) in &mut self.workers {
                worker.is_overdue |= !worker.is_link_late;
            }
        }
        for index in probed_indexes {
            self.get_batch(index, now).requests_load = true;
        }
        lost_indexes
    }

    /// Ranks the worker by the monitor's verdict. Returns its health if that has changed.
    fn refresh_health(&mut self, index: usize) -> Option<Health> {
        let health = match self.monitor.get_state(index) {
            LinkState::Down => Health::Down,
            LinkState::Suspect => Health::Avoided,
            _ if !self.is_steering || !self.has_healthy_worker => Health::Healthy,
            LinkState::Slow => Health::Avoided,
            LinkState::Healthy if self.monitor.is_recovering(index) => Health::Recovering,
            LinkState::Healthy => Health::Healthy,
        };
        if health == self.workers[index].health {
            return None;
        }
        self.metrics.penalty_count += u64::from(health == Health::Avoided);
        self.metrics.unresponsive_count += u64::from(health == Health::Down);
        self.update_worker(index, |worker| worker.health = health);
        Some(health)
    }

    /// Reports the workers that are not `Down`, those that are avoided, and a failing dependency.
    pub fn write_health(&self, stage: Stage, now: Timestamp, status: &mut NodeStatus) {
        let is_dependency_failing = self.failure_rate > DEPENDENCY_FAILURE_RATE
            && now - self.last_result_at < FAILURE_RATE_LIFETIME;
        if is_dependency_failing {
            status.problems.push(Problem {
                kind: "dependency_failing".to_owned(),
                subject: stage.name().to_owned(),
                detail: "requests fail or are late on every worker that was tried".to_owned(),
            });
        }
        for (index, worker) in &self.workers {
            if worker.health != Health::Down {
                status.workers.insert(worker.name.clone(), worker.load);
            }
            if worker.health == Health::Down || (self.has_healthy_worker && !is_dependency_failing)
            {
                status
                    .problems
                    .extend(self.monitor.build_problem(index, &worker.name));
            }
        }
    }
}
