//! The supervisor of one host: it joins the cluster, runs the host's nodes, and leaves on SIGTERM.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use anyhow::Result;
use kiln_cluster::{
    ClusterConfig, HostOptions, HostState, Membership, NodeKind, NodeLoad, NodeSpec, Port,
    PortReservation, Supervisor,
};
use kiln_protocol::node::Role;
use rustix::process::Signal;
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};

use super::cluster::find_program_path;

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const STATUS_INTERVAL: Duration = Duration::from_secs(1);
/// A gateway that does not answer for this long is no longer published.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// A refused call counts as demand for this long.
const REFUSAL_WINDOW: Duration = Duration::from_secs(10);
/// Between the announcement of a departure and the drain, other workers take over this host's controllers, and
/// dispatchers drop its gateways.
const ANNOUNCEMENT_DELAY: Duration = Duration::from_secs(2);
/// How long each role may take to hand its calls to other hosts.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

struct HostSupervisor<'a> {
    name: &'a str,
    options: &'a HostOptions,
    membership: &'a Membership,
    supervisor: &'a Supervisor,
    /// The cluster file as it was last applied.
    config: ClusterConfig,
    saved_hosts: Vec<u8>,
}

pub(super) fn supervise_host(
    mut config: ClusterConfig,
    name: &str,
    options: &HostOptions,
) -> Result<()> {
    let mut signals = signal_hook::iterator::Signals::new([SIGHUP, SIGINT, SIGQUIT, SIGTERM])?;
    let record = config.build_host_record(name, options)?;
    let hosts_path = config.get_hosts_path(name);
    config.hosts_path = Some(hosts_path.clone());
    let supervisor = Supervisor::new(find_program_path()?, config.clone(), Some(name))?;
    let host = record.to_host();
    let listener = host
        .has_listeners()
        .then(|| PortReservation::bind_host(&host))
        .transpose()?;
    config.assign_archive_id()?;
    let membership = Membership::join(&config, record, options)?;
    if let Some(listener) = listener {
        let settings = crate::nodes::console::load_settings(&config)?;
        kiln_admin::spawn_host_endpoint(listener, membership.clone(), &settings)?;
    }
    let observed_membership = membership.clone();
    std::thread::Builder::new()
        .name("status".into())
        .spawn(move || observe_nodes(&observed_membership, &host.name))?;

    let mut host = HostSupervisor {
        name,
        options,
        membership: &membership,
        supervisor: &supervisor,
        config,
        saved_hosts: Vec::new(),
    };
    for node in host.list_nodes() {
        let _ = std::fs::remove_file(host.config.get_ready_path(&node.name));
    }
    host.start_nodes()?;
    supervisor.resume_removed_replicas(Some(name))?;
    std::thread::scope(|scope| {
        let mut drain = None;
        while !drain
            .as_ref()
            .is_some_and(std::thread::ScopedJoinHandle::is_finished)
        {
            for signal in signals.pending() {
                match signal {
                    // The nodes receive SIGKILL when their supervisor exits.
                    SIGQUIT => std::process::exit(0),
                    _ if drain.is_some() => {}
                    SIGHUP => host
                        .reload()
                        .unwrap_or_else(|error| tracing::error!("cannot reload: {error:#}")),
                    _ => drain = Some(scope.spawn(|| drain_host(&membership, &supervisor))),
                }
            }
            host.update_state();
            host.notify_nodes()
                .unwrap_or_else(|error| tracing::error!("{error:#}"));
            std::thread::sleep(POLL_INTERVAL);
        }
    });
    supervisor.drain_nodes(|_| true, DRAIN_TIMEOUT);
    membership.leave();
    let _ = std::fs::remove_file(hosts_path);
    Ok(())
}

impl HostSupervisor<'_> {
    fn list_nodes(&self) -> Vec<NodeSpec> {
        let topology = self.membership.get_config().topology;
        topology
            .iter_nodes()
            .filter(|node| node.host == self.name)
            .collect()
    }

    fn start_nodes(&mut self) -> Result<()> {
        self.notify_nodes()?;
        let mut nodes = self.list_nodes();
        nodes.retain(|node| !node.is_assigned);
        self.supervisor.set_nodes(&self.config, nodes);
        Ok(())
    }

    /// `kiln cluster reload` checks the roles' settings, because it may be a newer binary.
    fn reload(&mut self) -> Result<()> {
        let config = ClusterConfig {
            hosts_path: self.config.hosts_path.clone(),
            ..ClusterConfig::load(self.config.find_current_path(), &[])?
        };
        let record = match (&self.options.pool, config.topology.find_host(self.name)) {
            (None, None) => self.membership.get_record().without_nodes(),
            _ => config.build_host_record(self.name, self.options)?,
        };
        self.membership.reload(&config, record)?;
        self.config = config;
        self.notify_nodes()?;
        self.supervisor.reload_nodes();
        self.start_nodes()
    }

    fn notify_nodes(&mut self) -> Result<()> {
        if self.membership.save_hosts(&mut self.saved_hosts)? {
            self.supervisor
                .signal_nodes(&self.supervisor.list_names(|_| true), Signal::URG);
        }
        Ok(())
    }

    /// The host is up once its workers can serve the controllers that the other workers will leave to them.
    fn update_state(&self) {
        let are_workers_ready = || {
            let names = self
                .supervisor
                .list_names(|node| node.kind.role() == Role::Worker);
            names
                .iter()
                .all(|name| self.config.get_ready_path(name).exists())
        };
        if self.membership.get_record().state() == HostState::Joining && are_workers_ready() {
            self.membership
                .update_record(|record| record.state = record.state.max(HostState::Up.into()));
        }
    }
}

/// Announces the departure, and drains every node but the log replicas and the claims server.
fn drain_host(membership: &Membership, supervisor: &Supervisor) {
    membership.update_record(|record| record.set_state(HostState::Leaving));
    std::thread::sleep(ANNOUNCEMENT_DELAY);
    supervisor.drain_nodes(|node| node.kind >= NodeKind::Controller, DRAIN_TIMEOUT);
    membership.update_record(|record| {
        (
            record.gateway_count,
            record.controller_count,
            record.has_console,
        ) = (0, 0, false)
    });
    supervisor.drain_nodes(|node| node.kind.role() == Role::Worker, DRAIN_TIMEOUT);
    membership.update_record(|record| record.worker_counts.clear());
}

/// Announces which of the host's gateways are ready and, for the pools' autoscalers, its controllers' load.
fn observe_nodes(membership: &Membership, name: &str) {
    let (mut refusal_totals, mut refusals) = (BTreeMap::new(), VecDeque::new());
    loop {
        let config = membership.get_config();
        let has_pools = !config.settings.pools.is_empty();
        let is_observed =
            |kind| kind == NodeKind::Gateway || (kind == NodeKind::Controller && has_pools);
        let nodes = Vec::from_iter(
            config
                .topology
                .iter_selected_nodes(is_observed)
                .filter(|node| node.host == name),
        );
        let addresses = Vec::from_iter(nodes.iter().map(|node| node.get_address(Port::Main)));
        let statuses = kiln_net::fetch_statuses(
            addresses.iter().map(String::as_str),
            &membership.get_access(),
            STATUS_TIMEOUT,
        );
        let (mut ready_gateways, mut load) = (Vec::new(), NodeLoad::default());
        for (node, status) in nodes.iter().zip(statuses.unwrap_or_default()) {
            let Ok(status) = status else { continue };
            if node.kind == NodeKind::Gateway {
                ready_gateways.extend(status.is_ready.then_some(node.index));
                continue;
            }
            load.active_call_count += status
                .gauges
                .get("calls_active")
                .map_or(0, |count| *count as u32);
            let total = status.counters.get("calls_refused").copied().unwrap_or(0);
            let previous_total = refusal_totals.insert(node.index, total).unwrap_or(total);
            refusals.push_back((Instant::now(), total.saturating_sub(previous_total) as u32));
        }
        refusals.retain(|(time, _)| time.elapsed() < REFUSAL_WINDOW);
        load.refused_call_count = refusals.iter().map(|(_, count)| count).sum();
        membership.set_load(load);
        membership.update_record(|record| record.ready_gateways = ready_gateways);
        std::thread::sleep(STATUS_INTERVAL);
    }
}
