//! The hosts in the formats that dispatchers, load balancers and Prometheus read.

use std::collections::BTreeMap;

use kiln_protocol::node::Role;
use serde_json::json;

use super::record::{HostRecord, HostState};
use crate::{NodeKind, NodeSpec, Port, Topology};

/// How to print the ready gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayFormat {
    /// Each gateway's name, zone, weight and addresses
    Json,
    /// Set 1 of the `dispatcher` module of Kamailio
    Dispatcher,
}

/// An empty gateway gets this many new calls for each one of the fullest in its zone.
const MAX_WEIGHT: u32 = 10;
/// Call counts are compared with the fullest gateway's, or with this if it is higher.
const MIN_REFERENCE_CALL_COUNT: u32 = 100;

/// A gateway that takes new calls.
struct ReadyGateway {
    node: NodeSpec,
    /// Its relative share of new calls. With equal shares, long calls would pile up on the oldest hosts.
    weight: u32,
}

fn compute_weight(call_count: u32, max_call_count: u32) -> u32 {
    let deficit = f64::from(max_call_count - call_count)
        / f64::from(max_call_count.max(MIN_REFERENCE_CALL_COUNT));
    1 + (f64::from(MAX_WEIGHT - 1) * deficit).round() as u32
}

impl HostRecord {
    /// Announces the ready gateways' `call_counts`. A change of under 5% is not, because it would reach every host.
    pub fn set_ready_gateways(&mut self, mut call_counts: BTreeMap<u32, u32>) {
        for (index, count) in &mut call_counts {
            let is_close =
                |old: &&u32| 20 * old.abs_diff(*count) < MIN_REFERENCE_CALL_COUNT.max(**old);
            *count = (self.ready_gateways.get(index).filter(is_close)).map_or(*count, |old| *old);
        }
        self.ready_gateways = call_counts;
    }
}

impl Topology {
    /// Lists the gateways that take new calls. Where membership is not followed, that is all of them.
    fn list_ready_gateways(&self) -> Vec<ReadyGateway> {
        let read_call_count = |node: NodeSpec| {
            let host = (self.find_host(&node.host))
                .filter(|host| host.get_state() == Some(HostState::Up))?;
            let call_count = match host.get_record() {
                Some(record) => *record.ready_gateways.get(&node.index)?,
                None => 0,
            };
            Some((node, call_count))
        };
        let nodes = self.iter_selected_nodes(|kind| kind == NodeKind::Gateway);
        let gateways = Vec::from_iter(nodes.filter_map(read_call_count));
        let weigh_gateway = |(node, call_count): &(NodeSpec, u32)| {
            let zone = gateways.iter().filter(|(other, _)| other.zone == node.zone);
            let max_call_count = zone.map(|(_, count)| *count).fold(0, u32::max);
            ReadyGateway {
                node: node.clone(),
                weight: compute_weight(*call_count, max_call_count),
            }
        };
        gateways.iter().map(weigh_gateway).collect()
    }

    /// Lists the ready gateways for a round robin: each occurs as often as its weight says, the emptiest first.
    pub fn build_gateway_rotation(&self) -> Vec<NodeSpec> {
        let gateways = self.list_ready_gateways();
        let list_round = |round| {
            gateways
                .iter()
                .filter(move |gateway| gateway.weight > round)
        };
        let rotation = (0..MAX_WEIGHT).rev().flat_map(list_round);
        rotation.map(|gateway| gateway.node.clone()).collect()
    }

    /// Formats the gateways that take new calls.
    pub fn format_gateways(&self, format: GatewayFormat) -> String {
        match format {
            // Kamailio's own weights are whole percentages, which are too coarse for many gateways.
            GatewayFormat::Dispatcher => self
                .build_gateway_rotation()
                .into_iter()
                .filter_map(|node| {
                    let (address, supervisor) = (
                        node.get_public_address(Port::Sip),
                        self.find_host(&node.host)?.get_http_address(),
                    );
                    Some(format!(
                        "1 sip:{address} 0 0 duid={};zone={};supervisor={supervisor}\n",
                        node.name, node.zone
                    ))
                })
                .collect(),
            GatewayFormat::Json => {
                let describe = |ReadyGateway { node, weight }| {
                    json!({
                        "name": node.name,
                        "zone": node.zone,
                    "weight": weight,
                        "sip": node.get_public_address(Port::Sip),
                        "sip_tls": node.get_public_address(Port::SipTls),
                        "twilio": node.get_address(Port::Twilio),
                    })
                };
                format!(
                    "{:#}\n",
                    serde_json::Value::from_iter(
                        self.list_ready_gateways().into_iter().map(describe)
                    )
                )
            }
        }
    }

    /// Formats the metrics endpoints of the hosts that have not left, for Prometheus's `http_sd_configs`.
    pub fn format_scrape_targets(&self) -> String {
        let hosts = (self.hosts.iter())
            .filter(|host| host.has_listeners() && host.get_state() != Some(HostState::Left));
        let hosts = BTreeMap::from_iter(hosts.map(|host| (&host.name, host)));
        let describe = |address: String, name: &str, host: &str, role: &str| json!({ "targets": [address], "labels": { "instance": name, "host": host, "process": role } });
        let supervisors = (hosts.values()).map(|host| {
            describe(
                host.get_http_address(),
                &host.name,
                &host.name,
                "supervisor",
            )
        });
        let nodes = (self
            .iter_members()
            .filter(|node| hosts.contains_key(&node.host)))
        .map(|node| {
            describe(
                node.get_address(Port::Metrics),
                &node.name,
                &node.host,
                Role::name(node.kind.role()),
            )
        });
        format!(
            "{:#}\n",
            serde_json::Value::from_iter(supervisors.chain(nodes))
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterConfig;

    #[test]
    fn hosts_that_join_during_long_calls_catch_up_with_the_first() {
        let (mut config, mut hosts, mut call_counts) = (ClusterConfig::default(), vec![], vec![]);
        // A host joins every 5 s, and no call ends.
        for second in 0..100 {
            if second % 5 == 0 && second < 75 {
                let name = format!("host{}", hosts.len());
                let mut host = HostRecord {
                    address: name.clone(),
                    name,
                    first_port: 7000,
                    gateway_count: 1,
                    pool: Some("main".into()),
                    ..Default::default()
                };
                host.set_state(HostState::Up);
                hosts.push(host);
                call_counts.push(0);
            }
            for (host, count) in hosts.iter_mut().zip(&call_counts) {
                host.set_ready_gateways([(0, *count)].into());
            }
            config.set_hosts(&hosts);
            let rotation = config.topology.build_gateway_rotation();
            for node in rotation.iter().cycle().skip(second * 75).take(75) {
                call_counts[node.host["host".len()..].parse::<usize>().unwrap()] += 1;
            }
        }
        let (mean, max) = (75 * 100 / 15, call_counts.iter().max().unwrap());
        assert_eq!(call_counts.iter().sum::<u32>(), 15 * mean);
        // With equal weights, the first has 2.7 times the mean.
        assert!(*max < mean * 7 / 4, "{call_counts:?}");
    }
}
