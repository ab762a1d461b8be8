//! The supervisor of a pool's log host, with its planner.

use std::time::Duration;

use kiln_archive::GroupTable;
use kiln_log::{LogHost, Planner};
use kiln_protocol::{Timestamp, ZONE_COUNT};
use rand::Rng;

use super::{Context, Process};
use crate::environment::Event;
use crate::log_pool::{get_host_id, list_host_nodes};
use crate::network::Input;
use crate::{Action, NodeKind};

pub(super) struct LogHostProcess {
    host: u32,
    planner: Planner,
    table: GroupTable,
    /// The hosts as gossip had them one step ago.
    view: Vec<LogHost>,
    step_deadline: Timestamp,
    pending_work: Option<String>,
}

impl LogHostProcess {
    pub(super) fn new(host: u32) -> Self {
        Self {
            host,
            planner: Planner::new(get_host_id(host), host % ZONE_COUNT),
            table: GroupTable::default(),
            view: Vec::new(),
            step_deadline: Timestamp::ZERO,
            pending_work: Some("has not started".to_owned()),
        }
    }

    /// Runs the replicas of `groups`, each on the first free node.
    fn assign_replicas(&self, context: &mut Context, groups: &[u16]) {
        let environment = &mut *context.environment;
        let nodes = Vec::from_iter(list_host_nodes(self.host).filter(|node| *node != context.node));
        let previous = environment.pool.assignments.clone();
        let assignments = &mut environment.pool.assignments;
        assignments.retain(|node, group| !nodes.contains(node) || groups.contains(group));
        for group in groups {
            if nodes
                .iter()
                .all(|node| assignments.get(node) != Some(group))
            {
                let node = nodes.iter().find(|node| !assignments.contains_key(node));
                assignments.insert(
                    *node.expect("the planner respects the host's limit"),
                    *group,
                );
            }
        }
        for node in nodes {
            if environment.pool.assignments.get(&node) != previous.get(&node) {
                environment.schedule_event(environment.true_time, Event::Reassign(node));
            }
        }
    }

    fn run_step(&mut self, context: &mut Context) {
        let environment = &mut *context.environment;
        let (scenario, time) = (environment.scenario, environment.get_elapsed_time());
        let plan = &scenario
            .log_pool
            .as_ref()
            .expect("only a pool has hosts")
            .hosts[self.host as usize];
        let departure = (plan.departure.as_ref()).filter(|departure| time >= departure.start);
        if time < plan.join_time
            || departure
                .is_some_and(|departure| (departure.end..scenario.fault_period).contains(&time))
        {
            if environment.pool.live_hosts.remove(&self.host).is_some() {
                (environment.outcome.coverage).add_count("pool.missed_deadlines", 1);
            }
            *self = Self::new(self.host);
            return self.assign_replicas(context, &[]);
        }
        let deadline = departure.map(|departure| context.now + departure.end.saturating_sub(time));
        self.planner.set_hosts(&self.view, deadline, context.now);
        let live_hosts = (environment.pool.live_hosts.iter())
            .filter(|(host, _)| environment.can_reach(context.node, NodeKind::LogHost(**host)));
        self.view = live_hosts
            .map(|(&host, &is_leaving)| LogHost {
                id: get_host_id(host),
                zone: host % ZONE_COUNT,
                is_leaving,
                replica_count: 1,
            })
            .collect();

        let is_available = !environment
            .faults
            .has_fault(context.node, Action::ArchiveOutage);
        let mut table = self.table.clone();
        if is_available || environment.rng.random_bool(0.1) {
            (environment.archive)
                .update_group_table(&mut table, |table| self.planner.plan_changes(table))
                .expect("the archive is in memory");
            environment.pool.refresh_table(&environment.archive);
        }
        if !is_available {
            return;
        }
        self.table = table;
        let groups = self.planner.list_own_groups(&self.table);
        let has_left = departure.is_some() && groups.is_empty();
        if !has_left {
            environment
                .pool
                .live_hosts
                .insert(self.host, departure.is_some());
        } else if environment.pool.live_hosts.remove(&self.host).is_some() {
            environment.outcome.coverage.add_count("pool.departures", 1);
        }
        let is_settled = groups.is_empty() == departure.is_some()
            && self.table.groups.iter().all(|group| !group.is_sealed);
        self.pending_work = (!is_settled).then(|| format!("is in {groups:?} of {:?}", self.table));
        (environment.disks).retain(|key, _| {
            key.host != self.host || key.group == 0 || groups.contains(&key.group)
        });
        self.assign_replicas(context, &groups);
    }
}

impl Process for LogHostProcess {
    fn handle_input(&mut self, _: &mut Context, _: Input) {}

    fn run_iteration(&mut self, context: &mut Context) -> Option<Timestamp> {
        if context.now >= self.step_deadline {
            self.run_step(context);
            self.step_deadline =
                context.now + Duration::from_millis(context.environment.rng.random_range(200..700));
        }
        Some(self.step_deadline)
    }

    fn describe_pending_work(&self, _now: Timestamp) -> Option<String> {
        self.pending_work.clone()
    }
}
