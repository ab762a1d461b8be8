//! A pool of log hosts that join and leave, and the groups that they form.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use kiln_archive::{Archive, GroupTable, SlotState};
use kiln_log::{FIRST_POOL_GROUP, MAX_REPLICAS_PER_HOST};
use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::Member;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::environment::{DiskKey, Environment, SimulationRng};
use crate::{Action, NodeKind, ScenarioClass};

pub(crate) const POOL_HOST_COUNT: u32 = 4 * ZONE_COUNT;

/// The log hosts of a scenario.
#[derive(Clone, Debug)]
pub struct LogPool {
    /// Whether controllers also use the group that the cluster file declares.
    pub uses_declared_group: bool,
    /// By host. Its zone is its index modulo 3.
    pub hosts: Vec<HostPlan>,
}

/// When one host joins and leaves, in time since the start.
#[derive(Clone, Debug)]
pub struct HostPlan {
    /// The host's start.
    pub join_time: Duration,
    /// From its SIGTERM to its deadline. A host that misses the deadline stops, and returns with its
    /// disk after the last fault.
    pub departure: Option<Range<Duration>>,
}

impl LogPool {
    /// Draws up to four hosts for each zone. The last one of a zone stays.
    pub(crate) fn draw(rng: &mut SimulationRng, class: ScenarioClass, period: Duration) -> Self {
        let host_count = ZONE_COUNT * rng.random_range(2..=POOL_HOST_COUNT / ZONE_COUNT);
        let mut hosts: Vec<HostPlan> = Vec::new();
        for index in 0..host_count as usize {
            let predecessor = index.checked_sub(ZONE_COUNT as usize);
            let join_time = match predecessor {
                None => Duration::ZERO,
                // Hosts often come in threes.
                Some(_) if index % ZONE_COUNT as usize > 0 && rng.random() => {
                    hosts[index - 1].join_time
                }
                Some(_) => period.mul_f64(rng.random()),
            };
            if let Some(predecessor) = predecessor.filter(|_| rng.random_bool(0.8)) {
                // Only a zone's own fault may leave a group of a single-zone scenario with two replicas.
                let is_gentle = class == ScenarioClass::SingleZone || rng.random_bool(0.3);
                let earliest = hosts[predecessor]
                    .join_time
                    .max(join_time * u32::from(is_gentle));
                let start = earliest + (period - earliest).mul_f64(rng.random::<f64>().powi(2));
                let timeout = Duration::from_secs(if is_gentle {
                    3600
                } else {
                    rng.random_range(1..30)
                });
                hosts[predecessor].departure = Some(start..start + timeout);
            }
            hosts.push(HostPlan {
                join_time,
                departure: None,
            });
        }
        Self {
            uses_declared_group: rng.random_bool(0.2),
            hosts,
        }
    }
}

/// What the pool's processes share.
#[derive(Default)]
pub(crate) struct PoolState {
    /// The archive's latest table.
    pub(crate) table: GroupTable,
    /// The group that each replica node must run, as its host last decided.
    pub(crate) assignments: BTreeMap<NodeKind, u16>,
    /// The group of each replica node's latest process, as gossip remembers it, and whether it runs.
    pub(crate) replicas: BTreeMap<NodeKind, (u16, bool)>,
    /// The hosts that are running, and whether each is leaving.
    pub(crate) live_hosts: BTreeMap<u32, bool>,
}

impl PoolState {
    pub(crate) fn refresh_table(&mut self, archive: &Archive) {
        archive
            .refresh_group_table(&mut self.table)
            .expect("the archive is in memory");
    }

    pub(crate) fn find_group(&self, number: u16) -> Option<&kiln_archive::Group> {
        (self.table.groups.iter()).find(|group| group.number == u32::from(number))
    }

    /// Whether the table names the host of `key` for its slot. A declared replica always has its slot.
    pub(crate) fn has_slot(&self, key: DiskKey) -> bool {
        key.group < FIRST_POOL_GROUP
            || self.find_group(key.group).is_some_and(|group| {
                group.slots[key.get_zone() as usize].host_id == get_host_id(key.host)
            })
    }

    /// Whether readers would look for calls in the group `number`.
    pub(crate) fn is_listed(&self, number: u16) -> bool {
        number < FIRST_POOL_GROUP
            || self.find_group(number).is_some_and(|group| {
                group
                    .slots
                    .iter()
                    .filter(|slot| slot.state() == SlotState::New)
                    .count()
                    < 2
            })
    }
}

pub(crate) fn get_host_id(host: u32) -> u64 {
    u64::from(host) + 1
}

pub(crate) fn list_host_nodes(host: u32) -> impl Iterator<Item = NodeKind> {
    (0..MAX_REPLICAS_PER_HOST)
        .map(move |index| NodeKind::PoolReplica(host, index))
        .chain([NodeKind::LogHost(host)])
}

impl Environment<'_> {
    /// Lists the replicas as the gossip of `viewer` has them.
    pub(crate) fn list_replicas(&self, viewer: NodeKind) -> Vec<(NodeKind, Member)> {
        let uses_declared_group =
            (self.scenario.log_pool.as_ref()).is_none_or(|pool| pool.uses_declared_group);
        let declared = (0..ZONE_COUNT)
            .map(NodeKind::Log)
            .filter(|_| uses_declared_group);
        let pooled = self
            .pool
            .replicas
            .iter()
            .map(|(&node, &(group, is_running))| {
                let is_down = !is_running || !self.can_reach(viewer, node);
                (
                    node,
                    Member {
                        log_group: group.into(),
                        is_down,
                        ..node.build_member()
                    },
                )
            });
        declared
            .map(|node| (node, node.build_member()))
            .chain(pooled)
            .collect()
    }

    pub(crate) fn can_reach(&self, viewer: NodeKind, node: NodeKind) -> bool {
        !self.faults.is_blocked(node, viewer)
            && !self.faults.is_down(node)
            && !self.faults.has_fault(node, Action::Pause)
    }

    /// Adds one or all of a zone's pool hosts to each declared replica among `targets`.
    pub(crate) fn add_pool_targets(
        &mut self,
        action: Action,
        targets: Vec<NodeKind>,
    ) -> Vec<NodeKind> {
        let Some(pool) = &self.scenario.log_pool else {
            return targets;
        };
        let mut expanded = Vec::new();
        for &node in &targets {
            let NodeKind::Log(zone) = node else {
                expanded.push(node);
                continue;
            };
            if action == Action::BlockLink {
                let replicas =
                    (self.pool.assignments.keys()).filter(|replica| replica.zone() == Some(zone));
                expanded.push(
                    replicas
                        .choose(&mut self.rng)
                        .map_or(node, |&replica| replica),
                );
                continue;
            }
            let mut hosts =
                Vec::from_iter((zone..pool.hosts.len() as u32).step_by(ZONE_COUNT as usize));
            if targets.len() == 1 && self.rng.random() {
                hosts.retain(|host| self.pool.live_hosts.contains_key(host));
                hosts = Vec::from_iter(hosts.into_iter().choose(&mut self.rng));
            }
            // A replica's process also fails by itself, while its host keeps running.
            let spares_host = targets.len() == 1 && action.ends_process() && self.rng.random();
            let nodes = hosts.into_iter().flat_map(list_host_nodes);
            expanded.extend(
                nodes
                    .filter(|node| !spares_host || !matches!(node, NodeKind::LogHost(_)))
                    .chain([node]),
            );
        }
        expanded
    }
}
