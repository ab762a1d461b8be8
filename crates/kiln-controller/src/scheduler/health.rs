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
/// A silent worker has returned once it answers within this time.
const MAX_RETURN_DELAY: Duration = Duration::from_millis(300);
/// The weight of one result in the pool's failure rate.
const RESULT_WEIGHT: f64 = 0.1;
/// A call makes few `tool` requests. So that a quiet line reports an outage too, such a result weighs
/// the time since the previous one over `FAILURE_RATE_WINDOW`, up to this.
const MAX_TOOL_RESULT_WEIGHT: f64 = 0.4;
const FAILURE_RATE_WINDOW: Duration = Duration::from_secs(10);
/// Above this failure rate, avoiding workers has not helped, so their dependency is at fault.
const DEPENDENCY_FAILURE_RATE: f64 = 0.7;
/// How long the failure rate counts without another result.
const FAILURE_RATE_LIFETIME: Duration = Duration::from_secs(25);

impl Pool {
    /// Records a message whose `round_trip` is known if the worker echoes the controller's clock.
    pub fn record_message(&mut self, index: usize, round_trip: Option<Duration>, now: Timestamp) {
        self.metrics.received_message_count += 1;
        let worker = &mut self.workers[index];
        let silence = now - std::mem::replace(&mut worker.last_heard_at, now);
        worker.expected_since = (worker.in_flight_count > 0).then_some(now);
        // A worker that returns from a long pause answers old messages first, and may stall again.
        worker.is_silent &= round_trip > Some(MAX_RETURN_DELAY);
        (worker.is_overdue, worker.probed_at) = (false, None);
        worker.is_link_late = round_trip > Some(MAX_LINK_DELAY);
        let heartbeat = Heartbeat {
            idle_interval: Duration::ZERO,
            is_late: worker.is_link_late,
            ..Heartbeat::default()
        };
        self.monitor.record_heartbeat(now, index, heartbeat);
        // The messages that one stall delays arrive together, and count as one failure.
        if heartbeat.is_late && silence > MAX_LINK_DELAY {
            self.monitor.record_result(index, true);
        }
        self.refresh_health(index);
    }

    pub fn record_result(&mut self, index: usize, is_failure: bool, now: Timestamp) {
        let weight = match self.stage {
            Stage::Tool => ((now - self.last_result_at).div_duration_f64(FAILURE_RATE_WINDOW))
                .clamp(RESULT_WEIGHT, MAX_TOOL_RESULT_WEIGHT),
            _ => RESULT_WEIGHT,
        };
        self.failure_rate += (f64::from(is_failure) - self.failure_rate) * weight;
        self.last_result_at = now;
        // An avoided worker may succeed only because it has lost its load.
        if is_failure || self.workers[index].health != Health::Avoided {
            self.monitor.record_result(index, is_failure);
        }
        self.refresh_health(index);
    }

    /// Records the wait for `dispatch` as a result, once it has a response or is late.
    pub fn record_wait(&mut self, dispatch: &mut Dispatch, has_response: bool, now: Timestamp) {
        let Some(awaited_since) = dispatch.awaited_since else {
            return;
        };
        let is_late = now - awaited_since >= self.latency.get_late_threshold();
        if is_late || has_response {
            dispatch.awaited_since = None;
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
        // Workers share links, and the idle local ones would get the requests that a late one loses.
        let is_zone_suspect =
            (self.workers.iter()).any(|(_, worker)| worker.is_local && worker.is_link_late);
        let (mut probed_indexes, mut silent_indexes) = (Vec::new(), Vec::new());
        for (index, worker) in &mut self.workers {
            if now - worker.last_heard_at > MAX_LOOP_SAMPLE_AGE {
                worker.load.loop_utilization = None;
            }
            if !worker.is_silent
                && (worker.probed_at).is_some_and(|time| now - time > MAX_LINK_DELAY)
            {
                worker.is_link_late = true;
                silent_indexes.push(index);
            }
            if worker.is_overdue {
                continue;
            }
            self.monitor.excuse_silence(index);
            let probe_interval = if worker.is_link_late || (is_zone_suspect && worker.is_local) {
                probe_timeout
            } else if needs_reports || worker.foreign_count > 0 {
                MAX_REPORT_AGE
            } else {
                IDLE_PROBE_INTERVAL
            };
            match worker.expected_since {
                Some(since) if now - since >= probe_timeout => {
                    worker.is_overdue = true;
                    self.has_new_silence |= worker.probed_at.is_some();
                }
                None if now - worker.last_heard_at >= probe_interval => {
                    worker.expected_since = Some(now)
                }
                _ => continue,
            }
            probed_indexes.push(index);
        }
        for index in silent_indexes {
            self.has_new_silence |= self.workers[index].is_overdue;
            self.update_worker(index, |worker| worker.is_silent = true);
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
            self.send_probe(index, now);
        }
        lost_indexes
    }

    fn send_probe(&mut self, index: usize, now: Timestamp) {
        self.get_batch(index, now).requests_load = true;
        self.workers[index].probed_at.get_or_insert(now);
    }

    /// Probes the workers that have not been heard since `heard_since`.
    pub fn probe_quiet_workers(&mut self, heard_since: Timestamp, now: Timestamp) {
        let indexes: Vec<usize> = (self.workers.iter())
            .filter(|(_, worker)| worker.last_heard_at < heard_since && worker.probed_at.is_none())
            .map(|(index, _)| index)
            .collect();
        for index in indexes {
            self.workers[index].expected_since.get_or_insert(now);
            self.send_probe(index, now);
        }
    }

    /// Ranks the worker by the monitor's verdict. Returns its health if that has changed.
    fn refresh_health(&mut self, index: usize) -> Option<Health> {
        let is_steering = self.is_steering && self.has_healthy_worker;
        let health = match self.monitor.get_state(index) {
            LinkState::Down => Health::Down,
            LinkState::Suspect => Health::Avoided,
            LinkState::Slow if is_steering => Health::Avoided,
            LinkState::Slow | LinkState::Healthy => Health::Healthy,
        };
        let worker = &self.workers[index];
        let trusted_count = match self.monitor.compute_trusted_share(index) {
            _ if !is_steering => u32::MAX,
            // Choosing another worker for a new request costs little, so one late message is enough.
            _ if worker.is_link_late && !self.monitor.has_recent_stall() => 0,
            share if share < 1.0 => 1 + (share * f64::from(worker.load.slot_count)) as u32,
            _ => u32::MAX,
        };
        let new_health = (health != worker.health).then_some(health);
        if new_health.is_some() || trusted_count != worker.trusted_count {
            self.update_worker(index, |worker| {
                (worker.health, worker.trusted_count) = (health, trusted_count)
            });
        }
        self.metrics.penalty_count += u64::from(new_health == Some(Health::Avoided));
        self.metrics.unresponsive_count += u64::from(new_health == Some(Health::Down));
        new_health
    }

    /// Lists the workers behind a slow link whose requests fit into the healthy workers' free slots.
    /// Those would otherwise stay for a whole utterance, and keep a saturated link full.
    pub fn list_workers_to_evacuate(&self) -> Vec<usize> {
        let mut free_count: f64 = (self.workers.iter())
            .filter(|(_, worker)| {
                worker.is_available() && !worker.is_avoided() && !worker.is_link_late
            })
            .map(|(_, worker)| worker.count_own_slots() - f64::from(worker.in_flight_count))
            .sum();
        (self.workers.iter())
            .filter(|(_, worker)| worker.health == Health::Avoided && worker.is_link_late)
            .take_while(|(_, worker)| {
                free_count -= f64::from(worker.in_flight_count);
                free_count >= 0.0
            })
            .map(|(index, _)| index)
            .collect()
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
