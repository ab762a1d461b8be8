//! Finds a running host through the file's hosts, a DNS name or the archive, where the hubs list their addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::net::ToSocketAddrs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use kiln_archive::Archive;
use kiln_net::{ClusterAccess, Event, Node, NodeOptions, read_clock};
use kiln_protocol::Message;
use kiln_protocol::node::Service;
use rand::seq::SliceRandom;

use super::LAST_HOSTS_FILE;
use super::record::{HostList, HostRecord, HostState, Update};
use super::view::{DOWN_RETENTION, SILENCE_TIMEOUT};
use crate::ClusterConfig;
use crate::topology::{
    MEMBERSHIP_PORT_OFFSET, format_address, get_default_first_port, is_valid_name,
};

const COLLECTION: &str = "hubs";
/// Each of these connections brings the whole list, so the next starts only after this delay.
const DIAL_INTERVAL: Duration = Duration::from_millis(20);
/// Exceeds the time in which the hubs find that a host has failed.
const NAME_TIMEOUT: Duration = Duration::from_secs(8);
const NAME_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// In the reason of a failed connection: the peer runs, and the handshake failed.
const REFUSAL_TEXTS: [&str; 5] = [
    "certificate",
    "fatal alert",
    "corrupt message",
    "another cluster",
    "incompatible build",
];

/// Splits the `discovery` setting into a name and its hosts' first port.
pub(crate) fn parse_discovery(text: &str) -> Result<(&str, u16)> {
    let (name, port) = match text.rsplit_once(':') {
        Some((name, port)) => (
            name,
            port.parse()
                .ok()
                .filter(|port| *port <= u16::MAX - MEMBERSHIP_PORT_OFFSET),
        ),
        None => (text, Some(get_default_first_port())),
    };
    (port
        .filter(|_| is_valid_name(name))
        .map(|port| (name, port)))
    .with_context(|| format!("`discovery`: {text:?} is not a DNS name, or NAME:FIRST_PORT"))
}

/// The source of membership addresses besides the file.
pub(super) enum Registry {
    /// The file has no pools, so it lists every host.
    None,
    Dns(String),
    Archive(Archive),
}

impl Registry {
    pub fn open(config: &ClusterConfig) -> Result<Self> {
        Ok(match &config.settings.discovery {
            _ if config.settings.pools.is_empty() => Self::None,
            Some(text) => {
                let (name, first_port) = parse_discovery(text)?;
                Self::Dns(format_address(name, first_port + MEMBERSHIP_PORT_OFFSET))
            }
            None => Self::Archive(Archive::open(&config.load_archive_settings()?)?),
        })
    }

    pub fn list_addresses(&self) -> Result<BTreeSet<String>> {
        Ok(match self {
            Self::None => BTreeSet::new(),
            Self::Dns(name) => (name
                .to_socket_addrs()
                .with_context(|| format!("`discovery`: cannot resolve {name}"))?)
            .map(|address| address.to_string())
            .collect(),
            Self::Archive(archive) => (archive
                .list_documents(COLLECTION)
                .context("cannot list the hosts in the archive")?
                .iter())
            .filter_map(|name| decode_address(name))
            .collect(),
        })
    }

    fn set_listed(&self, address: &str, is_listed: bool) -> Result<()> {
        let name = String::from_iter(address.bytes().map(|byte| format!("{byte:02x}")));
        match self {
            Self::Archive(archive) if is_listed => {
                archive.replace_document(COLLECTION, &name, address.to_owned().into())?
            }
            Self::Archive(archive) => archive.delete_document(COLLECTION, &name)?,
            _ => {}
        }
        Ok(())
    }
}

/// A document's name is its address in hexadecimal, so that one listing reads them all.
fn decode_address(name: &str) -> Option<String> {
    let bytes = (0..name.len())
        .step_by(2)
        .map(|index| u8::from_str_radix(name.get(index..index + 2)?, 16).ok());
    String::from_utf8(bytes.collect::<Option<_>>()?).ok()
}

/// Keeps the registry's list equal to the hubs.
#[derive(Default)]
pub(super) struct Registration {
    listed_address: Option<String>,
    /// Since when each listed address has been that of no running host.
    stale_since: BTreeMap<String, Instant>,
}

impl Registration {
    pub fn is_listed(&self) -> bool {
        self.listed_address.is_some()
    }

    /// Lists `hub_address`, or withdraws it, and returns the listed addresses.
    pub fn synchronize(
        &mut self,
        registry: &Registry,
        hub_address: Option<String>,
        running_addresses: &BTreeSet<String>,
    ) -> Result<BTreeSet<String>> {
        if let Some(old_address) = self
            .listed_address
            .as_ref()
            .filter(|old| Some(*old) != hub_address.as_ref())
        {
            registry.set_listed(old_address, false)?;
        }
        self.listed_address = hub_address;
        let addresses = registry.list_addresses()?;
        let Some(own_address) = &self.listed_address else {
            return Ok(addresses);
        };
        if !addresses.contains(own_address) {
            registry.set_listed(own_address, true)?;
        }
        let stale_addresses = addresses.difference(running_addresses);
        let get_start = |address| {
            self.stale_since
                .get(address)
                .copied()
                .unwrap_or_else(Instant::now)
        };
        self.stale_since = stale_addresses
            .map(|address| (address.clone(), get_start(address)))
            .collect();
        for (address, _) in self
            .stale_since
            .iter()
            .filter(|(_, since)| since.elapsed() >= DOWN_RETENTION)
        {
            registry.set_listed(address, false)?;
        }
        Ok(addresses)
    }
}

/// Lists the membership addresses of the hosts that `config` knows or, failing that, of those that this
/// machine's supervisors knew last. Running hosts come first, in random order.
fn list_known_addresses(config: &ClusterConfig) -> Vec<String> {
    let mut hosts = config.topology.hosts.clone();
    if config.file_topology.is_none() {
        let directories = std::fs::read_dir(config.get_data_path(""))
            .into_iter()
            .flatten()
            .flatten();
        let paths = directories.map(|entry| entry.path().join(LAST_HOSTS_FILE));
        let newest_path =
            paths.max_by_key(|path| path.metadata().and_then(|file| file.modified()).ok());
        let list =
            newest_path.and_then(|path| HostList::decode(&std::fs::read(path).ok()?[..]).ok());
        let records = list.into_iter().flat_map(|list| list.hosts);
        hosts.extend(
            records
                .filter(|record| record.validate().is_ok())
                .map(|record| record.to_host()),
        );
    }
    hosts.retain(|host| host.has_listeners() && host.get_state() != Some(HostState::Left));
    hosts.shuffle(&mut rand::rng());
    hosts.sort_by_key(|host| host.get_state() != Some(HostState::Up));
    hosts
        .iter()
        .map(|host| host.get_membership_address())
        .collect()
}

/// Returns the first list that one of `addresses` sends, or `None` if none runs. Fails if those that run refuse this process.
pub(super) fn fetch_update(
    addresses: impl IntoIterator<Item = String>,
    access: &ClusterAccess,
) -> Result<Option<Update>> {
    let access = ClusterAccess {
        seeds: Vec::new(),
        ..access.clone()
    };
    let mut node = Node::start(NodeOptions::for_client("this host", 0, access))?;
    let (mut addresses, mut pending, mut refusal) =
        (addresses.into_iter().peekable(), BTreeMap::new(), None);
    let (mut dial_at, mut deadline) = (read_clock(), read_clock());
    while addresses.peek().is_some() || (!pending.is_empty() && read_clock() < deadline) {
        if let Some(address) = addresses.next_if(|_| pending.is_empty() || read_clock() >= dial_at)
        {
            pending.insert(node.connect(&address, Service::Hosts), address);
            (dial_at, deadline) = (read_clock() + DIAL_INTERVAL, read_clock() + SILENCE_TIMEOUT);
        }
        node.poll(read_clock() + DIAL_INTERVAL)?;
        while let Some(event) = node.next_event() {
            match event {
                Event::Message { payload, .. } => return Ok(Some(Update::decode(payload)?)),
                Event::Disconnected {
                    connection, reason, ..
                } => {
                    let address = pending.remove(&connection);
                    if REFUSAL_TEXTS.iter().any(|text| reason.contains(text)) {
                        refusal = address.map(|address| (address, reason));
                    }
                }
                _ => {}
            }
        }
    }
    match refusal {
        Some((address, reason))
            if reason.contains("another cluster") || reason.contains("incompatible build") =>
        {
            bail!("the host at {address} refused the connection: {reason}")
        }
        Some((address, reason)) => bail!(
            "the TLS handshake with the host at {address} failed: {reason}; `tls_directory` must hold this cluster's `ca.pem`, `node.pem` and `node.key`"
        ),
        None => Ok(None),
    }
}

/// Asks the hosts of `config`, and then those of the registry. Fails if none answers and the registry cannot be read.
fn find_cluster(config: &ClusterConfig) -> Result<Option<Update>> {
    let (access, known_addresses) = (config.load_access()?, list_known_addresses(config));
    let known_result = fetch_update(known_addresses, &access);
    if let Ok(Some(update)) = known_result {
        return Ok(Some(update));
    }
    match fetch_update(Registry::open(config)?.list_addresses()?, &access)? {
        None => known_result,
        update => Ok(update),
    }
}

/// Returns the hosts as a running host knows them, or none if no host runs.
pub(crate) fn fetch_host_list(config: &ClusterConfig) -> Result<Vec<HostRecord>> {
    Ok(find_cluster(config)?
        .map(|update| update.list_records())
        .unwrap_or_default())
}

fn list_other_running_hosts(own: &HostRecord, update: &Update) -> Vec<HostRecord> {
    let mut records = update.list_records();
    records.retain(|record| {
        record.state().is_running() && (record.id, &record.name) != (own.id, &own.name)
    });
    records
}

/// Like [`find_cluster`], but waits while a host with the name of `own` may have failed undetected.
pub(super) fn find_cluster_to_join(
    config: &ClusterConfig,
    own: &HostRecord,
) -> Result<Option<Update>> {
    let deadline = Instant::now() + NAME_TIMEOUT;
    loop {
        let update = find_cluster(config)?;
        let is_name_used = (update
            .iter()
            .flat_map(|update| list_other_running_hosts(own, update)))
        .any(|record| record.name == own.name);
        if !is_name_used || Instant::now() >= deadline {
            return Ok(update);
        }
        std::thread::sleep(NAME_POLL_INTERVAL);
    }
}

/// Fails if the host `own`, whose settings have `setting_digests`, must not join the cluster that `update` describes.
pub(super) fn check_join(
    own: &HostRecord,
    setting_digests: Option<&BTreeMap<String, u32>>,
    update: &Update,
) -> Result<()> {
    let running = list_other_running_hosts(own, update);
    if let Some(other) = running.iter().find(|record| record.name == own.name) {
        bail!(
            "--host {}: the running host at {} has this name; pass another with --host or KILN_HOST",
            own.name,
            other.address
        );
    }
    let is_loopback = |record: &HostRecord| record.to_host().is_loopback();
    if let Some(other) = (running.iter()).find(|record| record.is_listening && !is_loopback(record))
        && own.pool.is_some()
        && own.is_listening
        && is_loopback(own)
    {
        bail!(
            "--address {}: the running host {} at {} cannot reach a loopback address; pass this machine's own address with --address or KILN_ADDRESS",
            own.address,
            other.name,
            other.address
        );
    }
    let Some(setting_digests) = setting_digests else {
        return Ok(());
    };
    let keys = BTreeSet::from_iter(setting_digests.keys().chain(update.setting_digests.keys()));
    let changed_keys = keys
        .into_iter()
        .filter(|key| setting_digests.get(*key) != update.setting_digests.get(*key));
    ensure!(
        running.is_empty()
            || running
                .iter()
                .any(|record| record.settings_digest == own.settings_digest),
        "the cluster file differs from that of every running host in {}; copy their file, or to change the settings, reload a running host with this file first or pass --allow-changed-settings",
        Vec::from_iter(changed_keys.map(|key| format!("`{key}`"))).join(", ")
    );
    Ok(())
}

#[cfg(test)]
mod join_tests {
    use super::super::record::Report;
    use super::*;

    #[test]
    fn loopback_host_joins_only_hosts_that_can_reach_it() {
        let build_record = |name: &str, address: &str| HostRecord {
            name: name.into(),
            address: address.into(),
            pool: Some("main".into()),
            first_port: 7000,
            controller_count: 1,
            is_listening: true,
            ..Default::default()
        };
        for (own_address, other_address, expected) in [
            ("127.0.0.2", "127.0.0.1", true),
            ("192.0.2.2", "192.0.2.1", true),
            ("127.0.0.1", "192.0.2.1", false),
            ("localhost", "kiln-0.example.com", false),
        ] {
            let report = Report {
                record: build_record("other", other_address),
                ..Default::default()
            };
            let update = Update {
                reports: vec![report],
                ..Default::default()
            };
            let result = check_join(&build_record("own", own_address), None, &update);
            assert_eq!(result.is_ok(), expected, "{own_address}: {result:?}");
        }
    }
}
