//! Starts a local cluster with the proxy routes, disks and cores that its faults need.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::Result;
use kiln_cluster::{ClusterConfig, LaunchOptions, LocalCluster, LocalOptions, NodeKind, Port};
use kiln_protocol::node::Stage;

use super::cores::{CoreAssignment, CorePlan};
use super::disk::MemoryDisk;
use super::pools::get_slot_limit_path;
use super::proxy::Proxy;
use super::table::{Fault, FaultAction};
use crate::Workload;
use crate::random::derive_seed;
use crate::transport::CarrierPath;

pub(crate) struct TestCluster {
    pub local: LocalCluster,
    /// Carries only the traffic that a fault will affect.
    pub proxy: Proxy,
    pub cores: CorePlan,
    /// By replica name. Empty unless a fault fills a disk.
    pub(super) disks: BTreeMap<String, MemoryDisk>,
}

impl TestCluster {
    /// Starts the nodes, and confines the calling thread and its future threads to the generator's cores.
    pub fn start(
        options: &LocalOptions,
        workload: &Workload,
        assignments: &[CoreAssignment],
    ) -> Result<Self> {
        let faults = &workload.faults;
        let reserved_count = faults.iter().filter_map(|fault| fault.core_count).max();
        let cores = CorePlan::new(
            &rustix::thread::sched_getaffinity(None)?,
            assignments,
            reserved_count.map_or(0, |count| count.get().into()),
        )?;
        rustix::thread::sched_setaffinity(None, &cores.get_generator_cores())?;
        let proxy = Proxy::start(CarrierPath::default())?;
        let has_action = |action| faults.iter().any(|fault| fault.action == action);
        let mut disks = BTreeMap::new();
        let local = LocalCluster::start_with(options, |config| {
            let nodes = config.topology.list_nodes();
            let claims_server = nodes
                .iter()
                .find(|node| node.kind == NodeKind::ClaimsServer)
                .filter(|_| faults.iter().any(Fault::needs_claims_proxy));
            let mut launch_options = BTreeMap::new();
            for node in &nodes {
                let name = &node.name;
                let mut extra_arguments = Vec::new();
                if node.kind.is_member() && faults.iter().any(Fault::needs_node_proxy) {
                    let address =
                        proxy.add_route(None, name, node.get_listen_address(Port::Main))?;
                    config
                        .topology
                        .advertise
                        .insert(name.clone(), address.to_string());
                }
                if let (Some(server), NodeKind::Worker { stage: Stage::Tool }) =
                    (claims_server, node.kind)
                {
                    // HTTP does not name its sender, so each tool worker has its own route.
                    let address = proxy.add_route(
                        Some(name),
                        &server.name,
                        server.get_listen_address(Port::Main),
                    )?;
                    extra_arguments.push(format!("--set=claims.url=http://{address}"));
                }
                if matches!(node.kind, NodeKind::Worker { .. })
                    && has_action(FaultAction::LimitSlots)
                {
                    let path = get_slot_limit_path(config, name);
                    extra_arguments.push(format!("--slot-limit-file={}", path.display()));
                }
                let is_replica = matches!(node.kind, NodeKind::Log { .. });
                if is_replica
                    && (has_action(FaultAction::Slow) || has_action(FaultAction::ThrottleDisk))
                {
                    let path = get_sync_delay_path(config, name);
                    extra_arguments.push(format!(
                        "--set=log.store.sync_delay_file={}",
                        path.display()
                    ));
                }
                if is_replica && has_action(FaultAction::FillDisk) {
                    disks.insert(
                        name.clone(),
                        MemoryDisk::create(&config.get_data_path(name))?,
                    );
                }
                let cores = Some(cores.get_node_cores(node.kind));
                launch_options.insert(
                    name.clone(),
                    LaunchOptions {
                        wrapper: build_clock_wrapper(workload, name),
                        extra_arguments,
                        cores,
                    },
                );
            }
            Ok(launch_options)
        })?;
        Ok(Self {
            local,
            proxy,
            cores,
            disks,
        })
    }
}

/// Returns the command that runs the node `name` in a time namespace with its own monotonic clock.
fn build_clock_wrapper(workload: &Workload, name: &str) -> Vec<String> {
    let Some(clocks) = &workload.clocks else {
        return Vec::new();
    };
    let offset_s = derive_seed(workload.seed, name, 0) % (u64::from(clocks.max_offset_s) + 1);
    let offset_option = format!("--monotonic={offset_s}");
    vec!["unshare".to_owned(), "--time".to_owned(), offset_option]
}

/// Returns the file whose number of milliseconds the replica `name` adds to each disk sync.
pub(super) fn get_sync_delay_path(config: &ClusterConfig, name: &str) -> PathBuf {
    config.get_data_path(&format!("run/{name}.sync-delay"))
}
