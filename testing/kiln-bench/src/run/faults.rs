//! Applies a workload's faults and the rolling restart to a local cluster.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use kiln_check::ClusterChecker;
use kiln_cluster::NodeSpec;
use kiln_net::read_clock;
use kiln_protocol::Timestamp;

use crate::fault::{CARRIER_NAME, Fault, PausedNodes, TestCluster, run_fault};
use crate::transport::GatewayAddress;
use crate::{LatencyHistogram, Workload};

pub(super) struct FaultInjector<'a> {
    pub cluster: &'a TestCluster,
    pub gateways: &'a [GatewayAddress],
    pub checker: &'a ClusterChecker,
    pub progress_bar: &'a ProgressBar,
    pub run_start: Timestamp,
}

impl FaultInjector<'_> {
    /// Applies `fault` with its times multiplied by `duration_scale`, and returns when it is reverted.
    pub fn run_fault(&self, fault: &Fault, duration_scale: f64) -> Result<()> {
        let fault = Fault {
            at_s: fault.at_s * duration_scale,
            duration_s: fault.duration_s * duration_scale,
            ..fault.clone()
        };
        let handle_start = |targets: &[NodeSpec]| {
            let start = read_clock();
            let end = start + Duration::from_secs_f64(fault.duration_s);
            for gateway in self.gateways {
                if let Some(kind) = fault.action.get_gateway_fault_kind()
                    && targets.iter().any(|node| node.name == gateway.name)
                {
                    self.checker
                        .record_gateway_fault(gateway.address, start..end, kind);
                }
            }
            self.print_step(
                &format!("{:?}", fault.action),
                &targets.iter().collect::<Vec<_>>(),
            );
        };
        let result = run_fault(self.cluster, &fault, self.get_start_instant(), handle_start);
        result.with_context(|| {
            format!(
                "cannot apply the {:?} of {:?} at {} s",
                fault.action, fault.role, fault.at_s
            )
        })
    }

    /// Applies the random pauses of `workload` until `is_finished` returns true, and returns their lengths.
    pub fn run_random_pauses(
        &self,
        workload: &Workload,
        is_finished: impl Fn() -> bool,
    ) -> Result<LatencyHistogram> {
        let (tables, start) = (&workload.random_pauses, self.get_start_instant());
        let nodes = PausedNodes {
            nodes: &self.cluster.local.cluster.nodes,
            get_cores: &|kind| self.cluster.cores.get_node_cores(kind),
            find_pid: &|node| self.cluster.local.supervisor.get_pid(&node.name),
        };
        nodes.run_pauses(tables, workload.seed, start, is_finished)
    }

    fn get_start_instant(&self) -> Instant {
        let now = read_clock();
        Instant::now() + (self.run_start - now) - (now - self.run_start)
    }

    /// Drains and restarts every node in turn. It is not a fault, so the check excuses nothing.
    pub fn run_rolling_restart(&self) -> Result<()> {
        self.cluster
            .local
            .cluster
            .restart_nodes(None, |nodes| {
                if !nodes.is_empty() {
                    self.print_step("Restart", nodes);
                }
            })
            .context("the rolling restart failed")
    }

    /// Copies the cluster's partitions to the carrier's links.
    pub fn update_carrier_links(&self) {
        for gateway in self.gateways {
            let is_blocked = |source, destination| {
                self.cluster
                    .proxy
                    .get_link_state(source, destination)
                    .is_blocked
            };
            gateway.link.set_blocked(
                is_blocked(CARRIER_NAME, &gateway.name),
                is_blocked(&gateway.name, CARRIER_NAME),
            );
        }
    }

    fn print_step(&self, action: &str, nodes: &[&NodeSpec]) {
        let targets = match nodes {
            [] => "the archive".to_owned(),
            [node] => node.name.clone(),
            [node, others @ ..] => format!("{} and {} more", node.name, others.len()),
        };
        let time_s = (read_clock() - self.run_start).as_secs_f64();
        self.progress_bar
            .suspend(|| eprintln!("{time_s:6.1} s  {action} {targets}"));
    }
}
