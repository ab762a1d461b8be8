//! How many hosts each pool needs.

use std::collections::VecDeque;
use std::time::Duration;

use kiln_protocol::{Timestamp, ZONE_COUNT};

use super::record::NodeLoad;
use crate::{ClusterConfig, NodeKind, Pool};

/// The growth of the load is measured over this long.
const GROWTH_WINDOW: Duration = Duration::from_secs(20);
/// It starts from the highest load in this first part of the window.
const BASELINE_DURATION: Duration = Duration::from_secs(5);

/// The cluster's recent load.
#[derive(Default)]
pub(super) struct Demand(VecDeque<(Timestamp, NodeLoad)>);

impl Demand {
    pub fn record_load(&mut self, now: Timestamp, load: NodeLoad) {
        while self
            .0
            .pop_front_if(|(time, _)| now - *time > GROWTH_WINDOW)
            .is_some()
        {}
        self.0.push_back((now, load));
    }

    pub fn get_load(&self) -> NodeLoad {
        self.0.back().map(|sample| sample.1).unwrap_or_default()
    }

    /// Returns the calls to expect after `lead_time`: those in progress, those that were just refused, and their growth.
    pub fn forecast_calls(&self, lead_time: Duration) -> u32 {
        let load = self.get_load();
        let (Some((start, _)), Some((end, _))) = (self.0.front(), self.0.back()) else {
            return 0;
        };
        // The load dips while a host's calls move or its report is missing, and its return is no growth.
        let baseline_end = *start + BASELINE_DURATION;
        let baseline = self.0.iter().take_while(|(time, _)| *time <= baseline_end);
        let baseline_count = baseline
            .map(|(_, load)| load.active_call_count)
            .max()
            .unwrap_or(0);
        let growth = match *end - baseline_end {
            interval if interval < BASELINE_DURATION => 0.0,
            interval => {
                f64::from(load.active_call_count.saturating_sub(baseline_count))
                    * lead_time.div_duration_f64(interval)
            }
        };
        (load
            .active_call_count
            .saturating_add(load.refused_call_count))
        .saturating_add(growth as u32)
    }
}

fn list_roles(pool: &Pool) -> Vec<NodeKind> {
    let counts = [
        (NodeKind::Gateway, pool.gateways.into()),
        (NodeKind::Controller, pool.controllers.into()),
        (NodeKind::Log { group: 0 }, pool.log_replicas.into()),
    ];
    let workers = (pool.workers.iter()).map(|(&stage, &count)| (NodeKind::Worker { stage }, count));
    (counts.into_iter().chain(workers))
        .filter_map(|(kind, count)| (count > 0).then_some(kind))
        .collect()
}

/// Returns the hosts that `pool` needs in each zone for `call_count` calls, with one zone lost.
///
/// In each role, the file's hosts carry the file's `calls`, and the pools with that role equal parts of the rest.
pub(super) fn count_needed_hosts_per_zone(
    config: &ClusterConfig,
    pool: &Pool,
    call_count: u32,
) -> u32 {
    let count_for_role = |kind: NodeKind| {
        let topology = config.get_file_topology();
        // Every zone logs every call, so the loss of one adds no load to the others.
        let (is_declared, loaded_zone_count) = match kind {
            NodeKind::Log { .. } => (!topology.list_log_groups().is_empty(), ZONE_COUNT),
            _ => (topology.count_nodes(kind, None) > 0, ZONE_COUNT - 1),
        };
        let declared_count = if is_declared {
            config.settings.calls / ZONE_COUNT * loaded_zone_count
        } else {
            0
        };
        let pool_count = config
            .settings
            .pools
            .values()
            .filter(|other| list_roles(other).contains(&kind))
            .count();
        let host_count = (call_count.saturating_sub(declared_count))
            .div_ceil(pool_count as u32 * loaded_zone_count * pool.calls);
        host_count.max((!is_declared).into())
    };
    list_roles(pool)
        .into_iter()
        .map(count_for_role)
        .max()
        .unwrap_or(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_hosts(text: &str, name: &str, call_count: u32) -> u32 {
        let config = ClusterConfig {
            settings: toml::from_str(text).unwrap(),
            topology: toml::from_str(text).unwrap(),
            ..Default::default()
        };
        count_needed_hosts_per_zone(&config, &config.settings.pools[name], call_count)
    }

    #[test]
    fn two_zones_carry_the_load_except_in_a_pool_of_log_replicas() {
        let text = "pool.main = { calls = 100, controllers = 1 }\npool.log = { calls = 100, log_replicas = 1 }";
        let counts = [0, 200, 201, 600]
            .map(|calls| ["main", "log"].map(|name| count_hosts(text, name, calls)));
        assert_eq!(counts, [[1, 1], [1, 1], [2, 1], [3, 2]]);
    }

    #[test]
    fn declared_hosts_and_other_pools_take_their_part_of_the_load() {
        let text = "calls = 300\npool.a = { calls = 100, controllers = 1 }\npool.b = { calls = 50, controllers = 1 }\n\
            host = [{ name = 'h', address = 'localhost', zone = 0, controllers = 1 }]";
        let counts = [200, 1000].map(|calls| ["a", "b"].map(|name| count_hosts(text, name, calls)));
        assert_eq!(counts, [[0, 0], [2, 4]]);
    }

    #[test]
    fn recovery_from_a_short_dip_is_no_growth() {
        let mut demand = Demand::default();
        for second in 0..60 {
            let active_call_count = if (22..26).contains(&second) {
                600
            } else {
                1000
            };
            demand.record_load(
                Timestamp::from_millis(1000 * second),
                NodeLoad {
                    active_call_count,
                    refused_call_count: 0,
                },
            );
            assert_eq!(
                demand.forecast_calls(Duration::from_secs(60)),
                active_call_count
            );
        }
    }

    #[test]
    fn forecast_adds_refusals_and_growth_but_no_decline() {
        for (calls_per_second, expected) in [(10, 1200 + 7 + 600), (-10, 800 + 7)] {
            let mut demand = Demand::default();
            for second in 0..=20_i32 {
                let load = NodeLoad {
                    active_call_count: (1000 + calls_per_second * second) as u32,
                    refused_call_count: 7,
                };
                demand.record_load(Timestamp::from_millis(1000 * second as u64), load);
            }
            assert_eq!(demand.forecast_calls(Duration::from_secs(60)), expected);
        }
    }
}
