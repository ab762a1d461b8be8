//! The supervisor of one host: it joins the cluster, runs the host's nodes, and leaves on SIGTERM.

use std::collections::{BTreeMap, VecDeque};
use std::thread::ScopedJoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use kiln_cluster::{
    ClusterConfig, HostOptions, HostState, Membership, NodeKind, NodeLoad, NodeSpec, Port,
    PortReservation, Readers, SavedHosts, Supervisor, Topology,
};
use kiln_log::{GroupKeeper, LogHost};
use kiln_protocol::node::{Role, Stage};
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
/// Only a controller closes a call. Without one, log groups have this long to archive the calls that are closed.
const CLUSTER_STOP_TIMEOUT: Duration = Duration::from_secs(15);
const KEEP_DISK_ADVICE: &str = "but this host's log replicas hold calls that are not archived; keep its disk, and start it again";

struct HostSupervisor<'a> {
    name: &'a str,
    options: &'a HostOptions,
    membership: &'a Membership,
    supervisor: &'a Supervisor,
    /// The cluster file as it was last applied.
    config: ClusterConfig,
    /// The controllers that it gives this host.
    controller_count: u32,
    saved_hosts: SavedHosts,
    /// Present on a pool's host with log replicas.
    keeper: Option<GroupKeeper>,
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
        keeper: None,
        controller_count: 0,
        name,
        options,
        membership: &membership,
        supervisor: &supervisor,
        config,
        saved_hosts: SavedHosts::default(),
    };
    for node in host.list_nodes(false) {
        let _ = std::fs::remove_file(host.config.get_ready_path(&node.name));
    }
    host.start_nodes()?;
    supervisor.resume_removed_replicas(Some(name))?;
    let result = std::thread::scope(|scope| {
        let mut controller_seen_at = Instant::now();
        let mut drain: Option<(ScopedJoinHandle<()>, Instant)> = None;
        loop {
            for signal in signals.pending() {
                match signal {
                    // The nodes receive SIGKILL when their supervisor exits.
                    SIGQUIT => std::process::exit(0),
                    _ if drain.is_some() => {}
                    SIGHUP => host
                        .reload()
                        .unwrap_or_else(|error| tracing::error!("cannot reload: {error:#}")),
                    _ => {
                        drain = Some((
                            scope.spawn(|| drain_host(&membership, &supervisor)),
                            Instant::now() + host.get_leave_timeout(),
                        ))
                    }
                }
            }
            host.update_state();
            let has_replicas = host.update_replicas(drain.as_ref().map(|drain| drain.1));
            match host.notify_nodes() {
                Ok(()) => supervisor.set_assigned_replicas(host.list_nodes(true)),
                Err(error) => tracing::error!("{error:#}"),
            }
            match &drain {
                Some((thread, deadline)) if thread.is_finished() => {
                    if !has_replicas {
                        return Ok(());
                    }
                    if host.has_staying_controller() {
                        controller_seen_at = Instant::now();
                    }
                    ensure!(
                        Instant::now() < *deadline,
                        "`leave_timeout_s` has passed, {KEEP_DISK_ADVICE}"
                    );
                    ensure!(
                        controller_seen_at.elapsed() < CLUSTER_STOP_TIMEOUT,
                        "every host with a controller has stopped, {KEEP_DISK_ADVICE}"
                    );
                }
                _ => controller_seen_at = Instant::now(),
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    });
    supervisor.drain_nodes(|_| true, DRAIN_TIMEOUT);
    membership.leave();
    let _ = std::fs::remove_file(hosts_path);
    result
}

impl HostSupervisor<'_> {
    /// Lists the host's assigned log replicas, or its other nodes.
    fn list_nodes(&self, is_assigned: bool) -> Vec<NodeSpec> {
        let topology = Topology {
            hosts: vec![self.membership.get_record().to_host()],
            ..Topology::default()
        };
        (topology
            .iter_nodes()
            .filter(|node| node.is_assigned == is_assigned))
        .collect()
    }

    fn start_nodes(&mut self) -> Result<()> {
        self.notify_nodes()?;
        self.supervisor
            .set_nodes(&self.config, self.list_nodes(false));
        let record = self.membership.get_record();
        self.controller_count = record.controller_count;
        if record.log_replica_count > 0 && self.keeper.is_none() {
            let directory = crate::nodes::log::get_pool_directory(&self.config, self.name);
            std::fs::create_dir_all(&directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
            let archive = self.config.load_archive_settings()?;
            self.keeper = Some(GroupKeeper::spawn(
                &archive,
                &directory,
                record.id,
                record.zone,
            )?);
        }
        Ok(())
    }

    /// A host that is down counts, because this one may be cut off from it.
    fn has_staying_controller(&self) -> bool {
        let config = self.membership.get_config();
        config.topology.hosts.iter().any(|host| {
            let pool = (host.get_record())
                .and_then(|record| config.settings.pools.get(record.pool.as_ref()?));
            (host.controllers > 0 || pool.is_some_and(|pool| pool.controllers > 0))
                && !matches!(host.get_state(), Some(HostState::Leaving | HostState::Left))
        })
    }

    fn get_leave_timeout(&self) -> Duration {
        let pool =
            (self.options.pool.as_ref()).and_then(|name| self.config.settings.pools.get(name));
        Duration::from_secs(pool.map_or(0, |pool| pool.leave_timeout_s).into())
    }

    /// Announces the log replicas that the host must run. Returns whether a log group needs it.
    fn update_replicas(&self, deadline: Option<Instant>) -> bool {
        let Some(keeper) = &self.keeper else {
            return false;
        };
        let hosts = (self.membership.list_hosts().into_iter())
            .filter(|record| record.log_replica_count > 0 && record.state().is_running())
            .map(|record| LogHost {
                id: record.id,
                zone: record.zone,
                is_leaving: record.state() == HostState::Leaving,
                replica_count: record.log_replica_count as u16,
            });
        let assignment = keeper.update(hosts.collect(), deadline);
        let replicas = (assignment.replicas.iter())
            .map(|replica| (replica.index.into(), replica.group.into()));
        self.membership
            .update_record(|record| record.assigned_replicas = replicas.collect());
        !assignment.has_left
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
        ensure!(
            self.keeper.is_none() || record.log_replica_count > 0,
            "`log_replicas`: a host gives up its log replicas only by leaving"
        );
        self.membership.reload(&config, record)?;
        self.config = config;
        self.notify_nodes()?;
        self.supervisor.reload_nodes();
        self.start_nodes()
    }

    fn notify_nodes(&mut self) -> Result<()> {
        let readers = self.membership.save_hosts(&mut self.saved_hosts)?;
        let names = self.supervisor.list_names(|node| match node.kind {
            NodeKind::Worker { .. } => readers == Readers::MembersAndWorkers,
            kind => kind.is_member() && readers != Readers::None,
        });
        self.supervisor.signal_nodes(&names, Signal::URG);
        Ok(())
    }

    /// The host is up once its workers can serve the controllers that the other workers will leave to them.
    /// A controller that a reload has removed is announced until it has drained.
    fn update_state(&self) {
        let nodes = self.supervisor.list_running_nodes().into_iter();
        let running_count = (nodes
            .filter(|(node, _)| node.kind == NodeKind::Controller)
            .map(|(node, _)| node.index + 1))
        .max();
        self.membership.update_record(|record| {
            let configured_count = if record.state() == HostState::Leaving {
                0
            } else {
                self.controller_count
            };
            record.controller_count = running_count.unwrap_or(0).max(configured_count);
        });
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
    membership.update_record(|record| (record.gateway_count, record.has_console) = (0, false));
    supervisor.drain_nodes(|node| node.kind.role() == Role::Worker, DRAIN_TIMEOUT);
    membership.update_record(|record| record.worker_counts.clear());
}

/// Announces which of the host's gateways are ready and, for the pools' autoscalers, its controllers' load.
/// Also passes on what the `tool` workers report.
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
        let (mut ready_gateways, mut load) = (BTreeMap::new(), NodeLoad::default());
        for (node, status) in nodes.iter().zip(statuses.unwrap_or_default()) {
            let Ok(status) = status else { continue };
            let read_gauge = |name| status.gauges.get(name).map_or(0, |count| *count as u32);
            if node.kind == NodeKind::Gateway {
                let entry = (node.index, read_gauge("carrier_calls"));
                ready_gateways.extend(status.is_ready.then_some(entry));
                continue;
            }
            load.active_call_count += read_gauge("calls_active");
            let total = status.counters.get("calls_refused").copied().unwrap_or(0);
            let previous_total = refusal_totals.insert(node.index, total).unwrap_or(total);
            refusals.push_back((Instant::now(), total.saturating_sub(previous_total) as u32));
        }
        refusals.retain(|(time, _)| time.elapsed() < REFUSAL_WINDOW);
        load.refused_call_count = refusals.iter().map(|(_, count)| count).sum();
        membership.set_load(load);
        if has_pools {
            let tools = config
                .topology
                .iter_selected_nodes(|kind| kind == NodeKind::Worker { stage: Stage::Tool });
            let read_count = |node: NodeSpec| {
                std::fs::read_to_string(config.get_slots_path(&node.name))
                    .ok()?
                    .strip_suffix('\n')?
                    .parse::<u64>()
                    .ok()
            };
            if let Some(held_count) = tools.filter(|node| node.host == name).map(read_count).sum() {
                membership.report_held_slots(held_count);
            }
        }
        membership.update_record(|record| record.set_ready_gateways(ready_gateways));
        std::thread::sleep(STATUS_INTERVAL);
    }
}
