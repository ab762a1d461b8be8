//! What each resource can serve, and which one limits the cluster.

use std::collections::BTreeMap;

use kiln_protocol::ZONE_COUNT;
use kiln_protocol::node::{NodeStatus, Role};
use serde::Serialize;

use crate::{ClusterStatus, NodeKind, NodeSpec};

/// The cluster's calls and its resources.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Capacity {
    /// Answered calls.
    pub active_calls: u32,
    /// Calls that ring or wait in a queue.
    pub waiting_calls: u32,
    /// The resources that would be over their limit after the loss of a zone.
    pub short_without_zone: Vec<String>,
    /// The lowest limit first, so the first is the bottleneck.
    pub resources: Vec<ResourceRoom>,
}

/// One resource's room, in calls of the whole cluster.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ResourceRoom {
    /// The `resource` of the gauge `call_budget`, or `STAGE of AGENT` for a named agent's pool.
    pub name: String,
    /// The calls that it admits. Absent for a named agent's pool, whose calls are not counted apart.
    pub limit: Option<u32>,
    /// The same after the loss of the zone that has most of the resource.
    pub limit_without_zone: Option<u32>,
    /// The share of `limit` that is in use, or of a named agent's slots.
    pub utilization: f64,
}

impl Capacity {
    /// Combines the estimates of the ready members in `status`. `nodes` gives the workers' zones.
    pub fn from_status(nodes: &[NodeSpec], status: &ClusterStatus) -> Self {
        let list_ready = |role| {
            let members = status.members.values();
            Vec::from_iter(members.filter(|status| {
                status.member.role() == role && status.is_ready && !status.is_draining
            }))
        };
        let (controllers, gateways) = (list_ready(Role::Controller), list_ready(Role::Gateway));
        let active_calls = sum_gauge(status.members.values(), "calls_active");
        let build_room =
            |name: &str, call_count: f64, limit: f64, surviving_share: f64| ResourceRoom {
                name: name.to_owned(),
                limit: Some(limit as u32),
                limit_without_zone: Some((limit * surviving_share) as u32),
                utilization: call_count / limit.max(1.0),
            };
        let list_weights = |members: &[&NodeStatus], gauge| {
            Vec::from_iter(
                members
                    .iter()
                    .map(|status| (status.member.zone, sum_gauge([*status], gauge))),
            )
        };
        let mut resources = Vec::new();
        for (labels, limit) in compute_medians(&controllers, "call_budget") {
            let name = find_label(labels, "resource").unwrap_or(labels);
            let weights = match name {
                "controller_cpu" => list_weights(&controllers, "call_capacity"),
                "worker_cpu" => list_worker_slots(nodes, status, None),
                // Other resources have no weights: every zone has the whole log, for example.
                stage => list_worker_slots(nodes, status, Some(stage)),
            };
            resources.push(build_room(
                name,
                active_calls,
                limit,
                compute_surviving_share(&weights),
            ));
        }
        if !gateways.is_empty() {
            let weights = list_weights(&gateways, "carrier_call_limit");
            resources.push(build_room(
                "gateway_cpu",
                sum_gauge(gateways.iter().copied(), "carrier_calls"),
                weights.iter().map(|(_, limit)| limit).sum(),
                compute_surviving_share(&weights),
            ));
        }
        resources.sort_by_key(|room| room.limit);
        for (labels, utilization) in compute_medians(&controllers, "utilization") {
            if let Some((stage, agent)) =
                find_label(labels, "stage").zip(find_label(labels, "agent"))
            {
                resources.push(ResourceRoom {
                    name: format!("{stage} of {agent}"),
                    limit: None,
                    limit_without_zone: None,
                    utilization,
                });
            }
        }
        Self {
            active_calls: active_calls as u32,
            waiting_calls: (sum_gauge(status.members.values(), "calls_ringing")
                + sum_gauge(gateways.iter().copied(), "overflow_waiting_calls"))
                as u32,
            short_without_zone: (resources.iter().filter(|room| room.is_short_without_zone()))
                .map(|room| room.name.clone())
                .collect(),
            resources,
        }
    }

    /// Returns the resource with the lowest limit.
    pub fn get_bottleneck(&self) -> Option<&ResourceRoom> {
        self.resources.first()
    }
}

impl ResourceRoom {
    fn is_short_without_zone(&self) -> bool {
        (self.limit.zip(self.limit_without_zone)).is_some_and(|(limit, rest)| {
            (self.utilization * f64::from(limit.max(1))).round() > rest.into()
        })
    }
}

/// Returns the calls that the node of `status` has given up because of a failure. A gateway counts
/// those that no controller could continue.
pub fn count_failed_calls(status: &NodeStatus) -> u64 {
    sum_counter(status, "platform_failures") + sum_counter(status, "carrier_calls_failed")
}

/// Returns the calls that the node of `status` has shed.
pub fn count_shed_calls(status: &NodeStatus) -> u64 {
    sum_counter(status, "calls_shed")
}

/// Adds the series of the counter `name`, whatever their labels.
fn sum_counter(status: &NodeStatus, name: &str) -> u64 {
    let series = (status.counters.iter()).filter(|(key, _)| key.split('{').next() == Some(name));
    series.map(|(_, count)| count).sum()
}

fn sum_gauge<'a>(members: impl IntoIterator<Item = &'a NodeStatus>, name: &str) -> f64 {
    let values = members
        .into_iter()
        .filter_map(|status| status.gauges.get(name));
    values.fold(0.0, |sum, value| sum + value)
}

/// Returns the median over `members` of each series of the gauge `name`, by its labels.
fn compute_medians<'a>(
    members: &[&'a NodeStatus],
    name: &str,
) -> impl Iterator<Item = (&'a str, f64)> {
    let mut series = BTreeMap::<_, Vec<f64>>::new();
    for (key, value) in members.iter().flat_map(|status| &status.gauges) {
        if let Some((_, labels)) = key.split_once('{').filter(|(prefix, _)| *prefix == name) {
            series.entry(labels).or_default().push(*value);
        }
    }
    series.into_iter().map(|(labels, mut values)| {
        values.sort_by(f64::total_cmp);
        (labels, values[values.len() / 2])
    })
}

fn find_label<'a>(labels: &'a str, name: &str) -> Option<&'a str> {
    labels
        .split_once(&format!("{name}=\""))?
        .1
        .split('"')
        .next()
}

/// Lists the zone and the slots of each worker, or of each that serves `stage_name`.
fn list_worker_slots(
    nodes: &[NodeSpec],
    status: &ClusterStatus,
    stage_name: Option<&str>,
) -> Vec<(u32, f64)> {
    let is_selected = |node: &&NodeSpec| matches!(node.kind, NodeKind::Worker { stage } if stage_name.is_none_or(|name| name == stage.name()));
    (nodes.iter().filter(is_selected))
        .filter_map(|node| {
            let load = status
                .workers
                .get(&node.name)
                .filter(|load| !load.is_draining)?;
            Some((node.zone, load.slot_count.into()))
        })
        .collect()
}

/// Returns the share of the weights that lies outside the zone with most of them.
fn compute_surviving_share(weights: &[(u32, f64)]) -> f64 {
    let sums = (0..ZONE_COUNT).map(|zone| {
        let weights = weights.iter().filter(|(other, _)| *other == zone);
        weights.map(|(_, weight)| weight).sum::<f64>()
    });
    1.0 - sums.clone().fold(0.0, f64::max) / sums.sum::<f64>().max(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_member(cluster: &mut ClusterStatus, role: Role, zone: u32, gauges: &[(&str, f64)]) {
        let mut status = NodeStatus {
            is_ready: true,
            gauges: (gauges.iter().map(|&(name, value)| (name.to_owned(), value))).collect(),
            ..Default::default()
        };
        status.member.zone = zone;
        status.member.set_role(role);
        (cluster.members).insert(cluster.members.len().to_string(), status);
    }

    #[test]
    fn bottleneck_is_the_lowest_median_and_a_zone_takes_its_own_share() {
        let mut cluster = ClusterStatus::default();
        for (zone, log_limit, gateway_limit) in
            [(0, 5.0, 800.0), (1, 700.0, 400.0), (2, 720.0, 400.0)]
        {
            let gauges = [
                ("calls_active", 220.0),
                ("call_capacity", 300.0),
                ("call_budget{resource=\"controller_cpu\"}", 901.0),
                ("call_budget{resource=\"log\"}", log_limit),
                ("utilization{stage=\"tts\"}", 0.5),
                ("utilization{stage=\"reasoning\",agent=\"hotel\"}", 0.9),
            ];
            add_member(&mut cluster, Role::Controller, zone, &gauges);
            let gauges = [
                ("carrier_calls", 100.0),
                ("carrier_call_limit", gateway_limit),
            ];
            add_member(&mut cluster, Role::Gateway, zone, &gauges);
        }
        let capacity = Capacity::from_status(&[], &cluster);
        let rows = (capacity.resources.iter())
            .map(|room| (&*room.name, room.limit, room.limit_without_zone));
        assert_eq!(
            Vec::from_iter(rows),
            [
                ("log", Some(700), Some(700)),
                ("controller_cpu", Some(901), Some(600)),
                ("gateway_cpu", Some(1600), Some(800)),
                ("reasoning of hotel", None, None),
            ]
        );
        assert_eq!(capacity.short_without_zone, ["controller_cpu"]);
    }
}
