//! The hosts in the formats that dispatchers, load balancers and Prometheus read.

use kiln_protocol::node::Role;
use serde_json::json;

use super::record::HostState;
use crate::{NodeKind, NodeSpec, Port, Topology};

/// How to print the ready gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GatewayFormat {
    /// Each gateway's name, zone and addresses
    Json,
    /// Set 1 of the `dispatcher` module of Kamailio
    Dispatcher,
}

impl Topology {
    /// Lists the gateways that take new calls. Where membership is not followed, that is all of them.
    pub fn list_ready_gateways(&self) -> Vec<NodeSpec> {
        let is_ready = |node: &NodeSpec| {
            self.find_host(&node.host).is_some_and(|host| {
                host.get_state() == Some(HostState::Up)
                    && host
                        .get_record()
                        .is_none_or(|record| record.ready_gateways.contains(&node.index))
            })
        };
        (self.iter_selected_nodes(|kind| kind == NodeKind::Gateway))
            .filter(is_ready)
            .collect()
    }

    /// Formats the gateways that take new calls.
    pub fn format_gateways(&self, format: GatewayFormat) -> String {
        let gateways = self.list_ready_gateways().into_iter();
        match format {
            GatewayFormat::Dispatcher => gateways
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
                let describe = |node: NodeSpec| {
                    json!({
                        "name": node.name,
                        "zone": node.zone,
                        "sip": node.get_public_address(Port::Sip),
                        "sip_tls": node.get_public_address(Port::SipTls),
                        "twilio": node.get_address(Port::Twilio),
                    })
                };
                format!(
                    "{:#}\n",
                    serde_json::Value::from_iter(gateways.map(describe))
                )
            }
        }
    }

    /// Formats the metrics endpoints of the hosts that have not left, for Prometheus's `http_sd_configs`.
    pub fn format_scrape_targets(&self) -> String {
        let hosts = (self.hosts.iter())
            .filter(|host| host.has_listeners() && host.get_state() != Some(HostState::Left));
        let hosts = std::collections::BTreeMap::from_iter(hosts.map(|host| (&host.name, host)));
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
