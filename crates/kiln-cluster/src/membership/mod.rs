//! Which hosts run. A supervisor announces its host, follows the others, and tells its nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use kiln_archive::Archive;
use kiln_net::{ClusterAccess, Event, Node, NodeOptions, Tls, read_clock};
use kiln_protocol::node::{Member, Service};
use kiln_protocol::{ConnectionId, Message, Timestamp, ZONE_COUNT};
use xxhash_rust::xxh3::xxh3_64;

use self::demand::{Demand, count_needed_hosts_per_zone};
use self::discovery::{Registration, Registry, check_join, find_cluster_to_join};
pub(crate) use self::discovery::{fetch_host_list, parse_discovery};
pub use self::publish::GatewayFormat;
pub(crate) use self::record::HostList;
use self::record::Update;
pub use self::record::{HostRecord, HostState, NodeLoad};
use self::slots::SlotLease;
use self::view::{Network, TICK_INTERVAL, View};
use crate::topology::{MEMBERSHIP_PORT_OFFSET, TOOL};
use crate::{ClusterConfig, HostOptions};

mod demand;
mod discovery;
mod publish;
mod record;
mod slots;
#[cfg(test)]
mod tests;
mod view;

/// In the host's directory.
const ID_FILE: &str = "id";
/// With it, a host returns and commands work during an outage of the archive or of DNS.
const LAST_HOSTS_FILE: &str = "last-hosts";
/// How often a hub, or a host that is alone, reads the registry.
const REGISTRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a host waits for the hubs: at its start to answer, and at its end to confirm.
const HUB_TIMEOUT: Duration = Duration::from_secs(1);

/// This host's membership of the cluster. It is kept on threads of its own, until every clone is dropped.
#[derive(Clone)]
pub struct Membership(Arc<Mutex<State>>);

/// What [`Membership::save_hosts`] last wrote.
#[derive(Default)]
pub struct SavedHosts {
    bytes: Vec<u8>,
    worker_inputs: (Vec<HostRecord>, Vec<Member>),
}

/// The nodes that a change of the hosts concerns.
#[derive(Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Readers {
    None,
    Members,
    MembersAndWorkers,
}

struct State {
    view: View,
    lease: SlotLease,
    demand: Demand,
    config: ClusterConfig,
    access: ClusterAccess,
    /// The event loop must replace its node, because the address or the certificates may have changed.
    has_reloaded: bool,
    is_registered: bool,
}

impl Network for Node {
    fn connect(&mut self, address: &str) -> ConnectionId {
        Node::connect(self, address, Service::Hosts)
    }

    fn send(&mut self, connection: ConnectionId, payload: Bytes) {
        self.send_parts(connection, &[payload]);
    }

    fn close(&mut self, connection: ConnectionId) {
        Node::close(self, connection);
    }
}

impl Membership {
    /// Announces the host `record`. A pool's host first finds the cluster, and fails if that refuses it, or if
    /// it cannot tell whether a cluster runs.
    pub fn join(
        config: &ClusterConfig,
        mut record: HostRecord,
        options: &HostOptions,
    ) -> Result<Self> {
        let directory = config.get_host_directory(&record.name);
        record.id = load_host_id(&directory, &record.name)
            .with_context(|| format!("cannot keep the host's id in {}", directory.display()))?;
        record.start_unix_ms = kiln_net::read_unix_ms();
        record.version = record.start_unix_ms;
        let mut state = State {
            view: View::new(record.clone()),
            lease: SlotLease::default(),
            demand: Demand::default(),
            config: config.clone(),
            access: config.load_access()?,
            has_reloaded: false,
            is_registered: false,
        };
        state.configure(config, record)?;
        if state.view.get_own_record().pool.is_some() {
            state.find_cluster(options)?;
        }
        let node = start_node(state.view.get_own_record(), state.access.clone())?;
        let membership = Self(Arc::new(Mutex::new(state)));
        let (state, registry_state) =
            (Arc::downgrade(&membership.0), Arc::downgrade(&membership.0));
        std::thread::Builder::new()
            .name("membership".into())
            .spawn(move || run_event_loop(&state, node))?;
        std::thread::Builder::new()
            .name("registry".into())
            .spawn(move || follow_registry(&registry_state))?;
        membership.wait_until(|state| state.view.count_confirming_zones(0) >= 2);
        Ok(membership)
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn wait_until(&self, is_done: impl Fn(&State) -> bool) {
        let start = Instant::now();
        while !is_done(&self.lock_state()) && start.elapsed() < HUB_TIMEOUT {
            std::thread::sleep(TICK_INTERVAL / 4);
        }
    }

    /// Applies a reloaded file, in which this host is `record`.
    pub fn reload(&self, config: &ClusterConfig, record: HostRecord) -> Result<()> {
        let access = config.load_access()?;
        let mut state = self.lock_state();
        (state.access, state.has_reloaded) = (access, true);
        state.configure(config, record)
    }

    /// Changes what this host announces.
    pub fn update_record(&self, update: impl FnOnce(&mut HostRecord)) {
        self.lock_state().view.update_own_record(update);
    }

    /// Returns what this host announces.
    pub fn get_record(&self) -> HostRecord {
        self.lock_state().view.get_own_record().clone()
    }

    /// Returns the credentials of the file as it was last applied.
    pub fn get_access(&self) -> ClusterAccess {
        self.lock_state().access.clone()
    }

    /// Sets the load of this host's controllers.
    pub fn set_load(&self, load: NodeLoad) {
        self.lock_state().view.own_load = load;
    }

    /// Records that this host's `tool` workers can have at most `held_count` requests in flight.
    pub fn report_held_slots(&self, held_count: u64) {
        let state = &mut *self.lock_state();
        (state.lease).release_unused_slots(read_clock(), held_count, state.view.get_own_record());
    }

    /// Lists every known host.
    pub fn list_hosts(&self) -> Vec<HostRecord> {
        self.lock_state().view.list_records(read_clock())
    }

    /// Returns the cluster file with the hosts that are known now.
    pub fn get_config(&self) -> ClusterConfig {
        let mut config = self.lock_state().config.clone();
        config.set_hosts(&self.list_hosts());
        config
    }

    /// Writes the file that this host's nodes read, unless it would equal `saved`. Returns which of them must read it.
    pub fn save_hosts(&self, saved: &mut SavedHosts) -> Result<Readers> {
        let (HostRecord { name, zone, .. }, mut hosts) = (self.get_record(), self.list_hosts());
        // Nodes are not woken for what they do not use.
        for host in &mut hosts {
            (host.version, host.reserved_slot_count, host.ready_gateways) = Default::default();
            if host.name != name {
                host.granted_slot_count = host
                    .granted_slot_count
                    .map(|count| count.min(host.count_tool_workers()));
            }
        }
        let list = HostList { hosts };
        let bytes = list.encode_to_vec();
        if bytes == saved.bytes {
            return Ok(Readers::None);
        }
        let mut config = self.lock_state().config.clone();
        for path in [
            config.get_hosts_path(&name),
            config.get_host_directory(&name).join(LAST_HOSTS_FILE),
        ] {
            replace_file(&path, &bytes)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        config.set_hosts(&list.hosts);
        // A host may have hundreds of workers. Another zone's workers concern them only if they
        // share a named agent's endpoint.
        let has_agents = !config.settings.agents.is_empty();
        let worker_hosts = (list.hosts.into_iter())
            .filter(|host| (host.zone == zone || has_agents) && !host.worker_counts.is_empty())
            .map(|host| HostRecord {
                assigned_replicas: BTreeMap::new(),
                ..host
            });
        let worker_inputs = (
            worker_hosts.collect(),
            config.topology.list_served_controllers(),
        );
        let previous = std::mem::replace(
            saved,
            SavedHosts {
                bytes,
                worker_inputs,
            },
        );
        Ok(if previous.worker_inputs == saved.worker_inputs {
            Readers::Members
        } else {
            Readers::MembersAndWorkers
        })
    }

    /// Returns the gauges that an autoscaler reads.
    pub fn build_gauges(&self) -> BTreeMap<String, f64> {
        let (config, hosts, state) = (self.get_config(), self.list_hosts(), self.lock_state());
        let mut gauges = BTreeMap::from([
            (
                "cluster_calls_active".to_owned(),
                state.demand.get_load().active_call_count,
            ),
            ("cluster_calls_rated".to_owned(), config.compute_rating()),
        ]);
        gauges.extend(
            state
                .view
                .get_own_record()
                .granted_slot_count
                .map(|count| ("host_claims_slots".to_owned(), count)),
        );
        for (name, pool) in &config.settings.pools {
            let call_count = state
                .demand
                .forecast_calls(Duration::from_secs(pool.start_time_s.into()));
            let needed_count = count_needed_hosts_per_zone(&config, pool, call_count);
            gauges.insert(
                format!("pool_hosts_needed{{pool=\"{name}\"}}"),
                needed_count * ZONE_COUNT,
            );
            for host_state in HostState::ALL {
                let count = (hosts.iter())
                    .filter(|host| host.pool.as_ref() == Some(name) && host.state() == host_state)
                    .count();
                gauges.insert(
                    format!(
                        "pool_hosts{{pool=\"{name}\",state=\"{}\"}}",
                        host_state.get_name()
                    ),
                    count as u32,
                );
            }
        }
        gauges
            .into_iter()
            .map(|(name, value)| (name, value.into()))
            .collect()
    }

    /// Announces that this host has drained, and waits briefly for the hubs to relay that.
    pub fn leave(self) {
        self.update_record(|record| record.set_state(HostState::Left));
        let record = self.get_record();
        // A hub needs one tick to relay it, and to stop counting itself as one.
        std::thread::sleep(2 * TICK_INTERVAL);
        self.wait_until(|state| {
            !state.is_registered
                && (state.view.is_alone() || state.view.count_confirming_zones(record.version) > 0)
        });
    }
}

impl State {
    fn configure(&mut self, config: &ClusterConfig, record: HostRecord) -> Result<()> {
        self.view.setting_digests = config.compute_setting_digests()?;
        let settings_digest = xxh3_64(format!("{:?}", self.view.setting_digests).as_bytes()) as u32;
        self.view.declared = (config.get_file_topology().hosts.iter())
            .map(|host| {
                (
                    host.name.clone(),
                    HostRecord {
                        is_listening: host.has_listeners(),
                        ..HostRecord::from_host(host)
                    },
                )
            })
            .collect();
        self.view.update_own_record(|own| {
            *own = HostRecord {
                id: own.id,
                version: own.version,
                start_unix_ms: own.start_unix_ms,
                state: own.state,
                assigned_replicas: std::mem::take(&mut own.assigned_replicas),
                ready_gateways: std::mem::take(&mut own.ready_gateways),
                reserved_slot_count: own.reserved_slot_count,
                granted_slot_count: (!config.settings.pools.is_empty())
                    .then(|| own.granted_slot_count.unwrap_or(0)),
                settings_digest,
                is_listening: record.to_host().has_listeners(),
                ..record
            }
        });
        self.config = config.clone();
        Ok(())
    }

    /// The first hosts of a cluster also create its archive.
    fn find_cluster(&mut self, options: &HostOptions) -> Result<()> {
        let own = self.view.get_own_record();
        ensure!(
            !own.is_listening || !self.access.tls.as_ref().is_some_and(Tls::is_worker_only),
            "`tls_directory` holds a worker's certificate, but the hosts of this pool do not only run workers"
        );
        let directory = self.config.get_host_directory(&own.name);
        // A host that has run before has seen the archive, so a missing one is an outage.
        let may_create_archive = own.is_listening && !directory.join(LAST_HOSTS_FILE).exists();
        let uses_archive = self.config.settings.discovery.is_none() || own.log_replica_count > 0;
        let mut result = find_cluster_to_join(&self.config, own);
        let is_archive_missing = |error: &anyhow::Error| {
            matches!(
                error.downcast_ref(),
                Some(kiln_archive::Error::MissingMarker { .. })
            )
        };
        let has_no_log = |update: &Update| {
            update.reports.iter().all(|report| {
                report.record.assigned_replicas.is_empty()
                    && report.record.declared_groups.is_empty()
            })
        };
        if may_create_archive
            && uses_archive
            && result.as_ref().map_or_else(is_archive_missing, |update| {
                update.as_ref().is_none_or(has_no_log)
            })
        {
            Archive::create(&self.config.load_archive_settings()?)?;
            result = find_cluster_to_join(&self.config, own);
        }
        match result? {
            Some(update) => {
                let digests =
                    (!options.allow_changed_settings).then_some(&self.view.setting_digests);
                check_join(own, digests, &update)?;
                self.view.merge_update(read_clock(), update);
            }
            None => tracing::info!("no other host runs, so this one starts the cluster"),
        }
        Ok(())
    }

    fn handle_timeout(&mut self, now: Timestamp, node: &mut Node) {
        if !self.config.settings.pools.is_empty() {
            // Declared workers get at least one slot each, as they do without pools.
            let limit = (self.config.settings.get_claims_concurrency_limit())
                .max(self.config.get_file_topology().count_nodes(TOOL, None));
            self.lease.update_grant(now, limit, &mut self.view);
        }
        self.view.handle_timeout(now, node);
        self.demand.record_load(now, self.view.get_cluster_load());
    }
}

fn start_node(record: &HostRecord, access: ClusterAccess) -> Result<Node> {
    let access = ClusterAccess {
        seeds: Vec::new(),
        ..access
    };
    let mut node = Node::start(NodeOptions::for_client(&record.name, record.zone, access))?;
    if record.is_listening {
        node.listen(record.to_host().get_listen_address(MEMBERSHIP_PORT_OFFSET))?;
    }
    Ok(node)
}

fn run_event_loop(state: &Weak<Mutex<State>>, mut node: Node) {
    let mut tick_at = Timestamp::ZERO;
    loop {
        node.poll(tick_at)
            .expect("polling fails only for an invalid descriptor");
        let Some(membership) = state.upgrade().map(Membership) else {
            return;
        };
        let (state, now) = (&mut *membership.lock_state(), read_clock());
        while let Some(event) = node.next_event() {
            match event {
                Event::Accepted { connection, hello } => {
                    match node.has_worker_certificate(connection) {
                        Some(is_worker) if hello.service() == Service::Hosts => state
                            .view
                            .handle_accepted(now, connection, is_worker, &mut node),
                        _ => node.close(connection),
                    }
                }
                Event::Message {
                    connection,
                    payload,
                    ..
                } => state
                    .view
                    .handle_message(now, connection, payload, &mut node),
                Event::Disconnected { connection, .. } => {
                    state.view.handle_disconnected(now, connection)
                }
                _ => {}
            }
        }
        if std::mem::take(&mut state.has_reloaded) {
            let access = state.access.clone();
            // The old listener must be closed before the new one binds its port.
            node = start_node(&HostRecord::default(), access.clone())
                .expect("a node that does not listen starts");
            state.view.reset_connections(now);
            match start_node(state.view.get_own_record(), access) {
                Ok(new_node) => node = new_node,
                Err(error) => {
                    tracing::error!("other hosts cannot reach this supervisor: {error:#}")
                }
            }
        }
        if now >= tick_at {
            tick_at = now + TICK_INTERVAL;
            state.handle_timeout(now, &mut node);
        }
    }
}

/// Blocks on the archive or on DNS, so it has its own thread.
fn follow_registry(state: &Weak<Mutex<State>>) {
    let (mut registration, mut registry, mut has_failed) = (Registration::default(), None, false);
    let (mut synchronized_at, mut previous_hub_address) = (None::<Instant>, None);
    while let Some(membership) = state.upgrade().map(Membership) {
        let (hub_address, is_alone) = {
            let view = &membership.lock_state().view;
            (
                view.is_hub()
                    .then(|| view.get_own_record().get_membership_address()),
                view.is_alone(),
            )
        };
        let is_due = (hub_address.is_some() || is_alone || registration.is_listed())
            && synchronized_at.is_none_or(|time| {
                time.elapsed() >= REGISTRY_INTERVAL * if is_alone { 1 } else { 5 }
            });
        if is_due || hub_address != previous_hub_address {
            let hosts = membership
                .list_hosts()
                .into_iter()
                .filter(|record| record.state().is_running());
            let running_addresses =
                BTreeSet::from_iter(hosts.map(|record| record.get_membership_address()));
            let config = membership.lock_state().config.clone();
            let mut synchronize = || {
                let registry = match &mut registry {
                    Some(registry) if !matches!(registry, Registry::None) => registry,
                    registry => registry.insert(Registry::open(&config)?),
                };
                registration.synchronize(registry, hub_address.clone(), &running_addresses)
            };
            match synchronize() {
                Ok(addresses) => {
                    (membership.lock_state().view.seeds, has_failed) = (addresses, false)
                }
                Err(error) if !std::mem::replace(&mut has_failed, true) => {
                    tracing::warn!("new hosts may not find the cluster: {error:#}")
                }
                Err(_) => {}
            }
            membership.lock_state().is_registered = registration.is_listed();
            (synchronized_at, previous_hub_address) = (Some(Instant::now()), hub_address);
        }
        drop(membership);
        std::thread::sleep(TICK_INTERVAL);
    }
}

/// Reads the host's id, or draws one. An emptied disk makes a new host.
fn load_host_id(directory: &Path, name: &str) -> Result<u64> {
    let path = directory.join(ID_FILE);
    match std::fs::read_to_string(&path) {
        Ok(text) => return Ok(u64::from_str_radix(text.trim(), 16)?),
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
        Err(error) => return Err(error.into()),
    }
    let id = kiln_archive::draw_host_id(name);
    std::fs::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    writeln!(file, "{id:016x}")?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    std::fs::File::open(directory)?.sync_all()?;
    Ok(id)
}

fn replace_file(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    let temporary_path = path.with_added_extension("new");
    std::fs::write(&temporary_path, bytes)?;
    std::fs::rename(temporary_path, path)
}
