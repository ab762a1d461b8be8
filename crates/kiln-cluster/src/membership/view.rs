//! One supervisor's view of the hosts, and the protocol that keeps it. It does no I/O.
//!
//! Every host sends heartbeats to three hubs: the longest-running host of each zone. A hub relays changes to
//! the hosts that are connected to it. A host counts as running while any hub hears from it. Hubs hold
//! nothing durable, and any listening host acts as one for whoever connects. They also probe the
//! addresses that nobody hears from, which merges the sides of a partition.
//! `journal/elastic-membership.md` compares this with SWIM.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::{ConnectionId, Message, Timestamp};

use super::record::{
    Contact, Heartbeat, HostRecord, HostState, NodeLoad, Report, Update, mark_if_down,
};

/// The interval of [`View::handle_timeout`], which batches changes.
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(100);
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// A connection that is silent for this long is closed.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// A host has this long to reconnect before it counts as down.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A connection stays open for this long after it was last needed, by when its successors have every host.
const LINGER_DURATION: Duration = Duration::from_secs(4);
const HUB_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The same for an address that has answered, and may be another name of a running host.
const ANSWERED_PROBE_INTERVAL: Duration = Duration::from_secs(30);
const HUB_COUNT: usize = 3;
/// A host that is not in the file is forgotten this long after it has failed, or after it has left.
pub(super) const DOWN_RETENTION: Duration = Duration::from_secs(300);
const LEFT_RETENTION: Duration = Duration::from_secs(60);
/// A failed host's controllers keep their workers for this long, so that a failure moves no worker.
const CONTROLLER_RETENTION: Duration = Duration::from_secs(60);

/// The connections of a supervisor.
pub(super) trait Network {
    fn connect(&mut self, address: &str) -> ConnectionId;
    fn send(&mut self, connection: ConnectionId, payload: Bytes);
    fn close(&mut self, connection: ConnectionId);
}

struct Entry {
    record: HostRecord,
    /// The host counts as running until then.
    reachable_until: Timestamp,
    /// How long it had been unreachable when this view learned of it.
    earlier_downtime: Duration,
    contact: Contact,
    /// The id, version and contact that were last relayed.
    relayed: Option<(u64, u64, Contact)>,
}

impl Entry {
    fn is_reachable(&self, now: Timestamp) -> bool {
        now < self.reachable_until
    }

    fn get_downtime(&self, now: Timestamp) -> Duration {
        (now - self.reachable_until) + self.earlier_downtime
    }

    fn extend_reachability(&mut self, until: Timestamp) {
        (self.reachable_until, self.earlier_downtime) =
            (self.reachable_until.max(until), Duration::ZERO);
    }

    fn build_report(&self, now: Timestamp) -> Report {
        let unreachable_ms = if self.is_reachable(now) {
            0
        } else {
            self.get_downtime(now).as_millis().max(1) as u64
        };
        Report {
            record: self.record.clone(),
            contact: self.contact.into(),
            unreachable_ms,
        }
    }
}

/// A connection to a hub, or to a probed address.
struct Uplink {
    connection: ConnectionId,
    heard_at: Timestamp,
    needed_at: Timestamp,
    /// The hosts whose heartbeats the peer has, by name with their ids.
    direct_hosts: BTreeMap<String, u64>,
    sent_version: u64,
    /// The newest version of this host's record that the peer has relayed.
    echoed_version: u64,
    load: NodeLoad,
}

/// A connection from another host, or from a command that only reads the hosts.
struct Downlink {
    heard_at: Timestamp,
    has_worker_certificate: bool,
    /// Its name and id.
    host: Option<(String, u64)>,
    load: NodeLoad,
}

pub(super) struct View {
    own: HostRecord,
    relayed_version: u64,
    pub own_load: NodeLoad,
    pub setting_digests: BTreeMap<String, u32>,
    /// The file's hosts.
    pub declared: BTreeMap<String, HostRecord>,
    /// Membership addresses from the archive or DNS.
    pub seeds: BTreeSet<String>,
    entries: BTreeMap<String, Entry>,
    /// Their zones, by address. This host may be one.
    hubs: BTreeMap<String, u32>,
    uplinks: BTreeMap<String, Uplink>,
    downlinks: BTreeMap<ConnectionId, Downlink>,
    /// When each address was last dialled, and how long to wait before probing it again.
    attempts: BTreeMap<String, (Timestamp, Duration)>,
    heartbeat_at: Timestamp,
}

impl View {
    pub fn new(own: HostRecord) -> Self {
        Self {
            own,
            relayed_version: 0,
            own_load: NodeLoad::default(),
            setting_digests: BTreeMap::new(),
            declared: BTreeMap::new(),
            seeds: BTreeSet::new(),
            entries: BTreeMap::new(),
            hubs: BTreeMap::new(),
            uplinks: BTreeMap::new(),
            downlinks: BTreeMap::new(),
            attempts: BTreeMap::new(),
            heartbeat_at: Timestamp::ZERO,
        }
    }

    pub fn get_own_record(&self) -> &HostRecord {
        &self.own
    }

    pub fn update_own_record(&mut self, update: impl FnOnce(&mut HostRecord)) {
        let previous = self.own.clone();
        update(&mut self.own);
        self.own.version = previous.version + u64::from(self.own != previous);
    }

    /// Lists every host, this one included, with the state [`HostState::Down`] for those that have failed.
    pub fn list_records(&self, now: Timestamp) -> Vec<HostRecord> {
        let others = (self.entries.values()).map(|entry| {
            let mut record = mark_if_down(&entry.record, entry.is_reachable(now));
            if entry.get_downtime(now) >= CONTROLLER_RETENTION {
                record.controller_count = 0;
            }
            record
        });
        others.chain([self.own.clone()]).collect()
    }

    /// Yields the other hosts that have not left, and for how long each has been unreachable.
    pub fn iter_others(
        &self,
        now: Timestamp,
    ) -> impl Iterator<Item = (&HostRecord, Option<Duration>)> {
        let entries =
            (self.entries.values()).filter(|entry| entry.record.state() != HostState::Left);
        entries.map(move |entry| {
            (
                &entry.record,
                (!entry.is_reachable(now)).then(|| entry.get_downtime(now)),
            )
        })
    }

    #[cfg(test)]
    pub fn has_connection(&self, connection: ConnectionId) -> bool {
        self.downlinks.contains_key(&connection)
            || self
                .uplinks
                .values()
                .any(|link| link.connection == connection)
    }

    pub fn is_hub(&self) -> bool {
        self.own.is_listening && self.hubs.contains_key(&self.own.get_membership_address())
    }

    /// Returns whether no other host is known to run.
    pub fn is_alone(&self) -> bool {
        self.entries
            .values()
            .all(|entry| entry.contact == Contact::None)
    }

    /// Counts the zones whose hub has relayed `version` of this host's record, and with it every earlier change of other hosts.
    pub fn count_confirming_zones(&self, version: u64) -> usize {
        let own_address = self
            .own
            .is_listening
            .then(|| self.own.get_membership_address());
        let has_confirmed = |address: &String| {
            Some(address) == own_address.as_ref()
                || self
                    .uplinks
                    .get(address)
                    .is_some_and(|link| link.echoed_version >= version.max(1))
        };
        let hubs = self
            .hubs
            .iter()
            .filter(|(address, _)| has_confirmed(address));
        BTreeSet::from_iter(hubs.map(|(_, zone)| zone)).len()
    }

    /// Returns the load of the whole cluster, by the hub that hears the most.
    pub fn get_cluster_load(&self) -> NodeLoad {
        let loads = self
            .uplinks
            .values()
            .map(|link| link.load)
            .chain([self.sum_direct_loads()]);
        loads
            .max_by_key(|load| (load.active_call_count, load.refused_call_count))
            .unwrap_or_default()
    }

    fn sum_direct_loads(&self) -> NodeLoad {
        // A host that reconnects has two connections for a moment.
        let loads = BTreeMap::from_iter(
            self.downlinks
                .values()
                .filter_map(|link| Some((link.host.as_ref()?, link.load))),
        );
        loads.into_values().chain([self.own_load]).sum()
    }

    pub fn handle_accepted(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        has_worker_certificate: bool,
        network: &mut impl Network,
    ) {
        let link = Downlink {
            heard_at: now,
            has_worker_certificate,
            host: None,
            load: NodeLoad::default(),
        };
        self.downlinks.insert(connection, link);
        let reports = self.entries.values().map(|entry| entry.build_report(now));
        let update = Update {
            reports: reports.chain([self.build_own_report()]).collect(),
            load: self.sum_direct_loads(),
            setting_digests: self.setting_digests.clone(),
        };
        network.send(connection, update.encode_to_vec().into());
    }

    fn build_own_report(&self) -> Report {
        Report {
            record: self.own.clone(),
            contact: Contact::Direct.into(),
            unreachable_ms: 0,
        }
    }

    pub fn handle_message(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        payload: Bytes,
        network: &mut impl Network,
    ) {
        let is_valid = match self.downlinks.contains_key(&connection) {
            true => Heartbeat::decode(payload)
                .is_ok_and(|heartbeat| self.handle_heartbeat(now, connection, heartbeat)),
            false => Update::decode(payload)
                .is_ok_and(|update| self.handle_update(now, connection, update)),
        };
        if !is_valid {
            network.close(connection);
            self.handle_disconnected(now, connection);
        }
    }

    /// Returns false if the connection must be closed.
    fn handle_heartbeat(
        &mut self,
        now: Timestamp,
        connection: ConnectionId,
        heartbeat: Heartbeat,
    ) -> bool {
        let Some(link) = self.downlinks.get_mut(&connection) else {
            return false;
        };
        link.heard_at = now;
        if !link.has_worker_certificate {
            link.load = heartbeat.load;
        }
        let Some(record) = heartbeat.record else {
            return true;
        };
        let host = (record.name.clone(), record.id);
        if record.name == self.own.name || *link.host.get_or_insert_with(|| host.clone()) != host {
            return false;
        }
        if link.has_worker_certificate {
            let known = (self.entries.get(&record.name).map(|entry| &entry.record))
                .or(self.declared.get(&record.name));
            if [&record]
                .into_iter()
                .chain(known)
                .any(|record| record.is_listening || record.to_host().has_listeners())
            {
                tracing::warn!(
                    host = record.name,
                    "refusing a host with a worker's certificate that does not only run workers"
                );
                return false;
            }
        }
        self.merge_report(
            now,
            Report {
                record,
                contact: Contact::Direct.into(),
                unreachable_ms: 0,
            },
        )
    }

    fn handle_update(&mut self, now: Timestamp, connection: ConnectionId, update: Update) -> bool {
        let Some((address, link)) =
            (self.uplinks.iter_mut()).find(|(_, link)| link.connection == connection)
        else {
            return false;
        };
        (link.heard_at, link.load) = (now, update.load);
        self.attempts
            .insert(address.clone(), (now, ANSWERED_PROBE_INTERVAL));
        for Report {
            record, contact, ..
        } in &update.reports
        {
            if *contact != Contact::Direct as i32 {
                link.direct_hosts.remove(&record.name);
            } else if record.name != self.own.name {
                link.direct_hosts.insert(record.name.clone(), record.id);
            } else if record.id == self.own.id && record.version <= link.sent_version {
                link.echoed_version = record.version;
            }
        }
        self.merge_update(now, update);
        true
    }

    /// Takes over what another host knows.
    pub fn merge_update(&mut self, now: Timestamp, update: Update) {
        for report in update.reports {
            self.merge_report(now, report);
        }
    }

    /// Returns false if the record is invalid, or another machine has its name.
    fn merge_report(&mut self, now: Timestamp, report: Report) -> bool {
        let (has_contact, record) = (report.contact() != Contact::None, report.record);
        if record.name == self.own.name {
            // An earlier process of this host had a clock that was ahead.
            if record.id == self.own.id && record.version > self.own.version {
                self.own.version = record.version.saturating_add(1);
            }
            return true;
        }
        // The file says which machine has a declared name.
        let is_displaced =
            |declared: &HostRecord| declared.address != record.address || record.pool.is_some();
        if record.validate().is_err() || self.declared.get(&record.name).is_some_and(is_displaced) {
            return false;
        }
        let earlier_downtime = Duration::from_millis(report.unreachable_ms);
        let is_known = match self.entries.get(&record.name) {
            Some(entry) if entry.record.id == record.id => true,
            Some(entry)
                if !has_contact
                    || (entry.contact != Contact::None && entry.record.state().is_running()) =>
            {
                return false;
            }
            None if earlier_downtime >= self.get_retention(&record) => return true,
            _ => false,
        };
        let name = record.name.clone();
        if !is_known {
            let entry = Entry {
                record: record.clone(),
                reachable_until: now,
                earlier_downtime,
                contact: Contact::None,
                relayed: None,
            };
            self.entries.insert(name.clone(), entry);
        }
        let entry = self
            .entries
            .get_mut(&name)
            .expect("the entry is known or was just inserted");
        if record.version > entry.record.version {
            entry.record = record;
        }
        // Hearsay lasts until the host's hubs can be reached. It is not passed on, so it cannot circulate.
        if has_contact && !entry.is_reachable(now) {
            entry.extend_reachability(now + SILENCE_TIMEOUT);
        }
        true
    }

    fn get_retention(&self, record: &HostRecord) -> Duration {
        match record.state() {
            _ if self.declared.contains_key(&record.name) => Duration::MAX,
            HostState::Left => LEFT_RETENTION,
            _ => DOWN_RETENTION,
        }
    }

    pub fn handle_disconnected(&mut self, now: Timestamp, connection: ConnectionId) {
        self.downlinks.remove(&connection);
        let Some((address, link)) = (self
            .uplinks
            .extract_if(.., |_, link| link.connection == connection))
        .next() else {
            return;
        };
        // The loss of a hub says nothing about its other hosts.
        for name in link.direct_hosts.keys() {
            if let Some(entry) = self.entries.get_mut(name)
                && entry.record.get_membership_address() != address
                && !self.uplinks.values().any(|other| {
                    other.direct_hosts.contains_key(name) && now - other.heard_at < SILENCE_TIMEOUT
                })
            {
                entry.extend_reachability(link.heard_at + SILENCE_TIMEOUT);
            }
        }
    }

    /// Forgets every connection, because the network is replaced.
    pub fn reset_connections(&mut self, now: Timestamp) {
        (self.uplinks, self.downlinks, self.attempts) = Default::default();
        for entry in self
            .entries
            .values_mut()
            .filter(|entry| entry.is_reachable(now))
        {
            entry.extend_reachability(now + SILENCE_TIMEOUT);
        }
    }

    /// Call it every [`TICK_INTERVAL`], after the input.
    pub fn handle_timeout(&mut self, now: Timestamp, network: &mut impl Network) {
        self.close_unused_connections(now, network);
        self.update_contacts(now);
        self.choose_hubs(now);
        self.dial_hubs_and_probes(now, network);
        self.send_changes(now, network);
    }

    fn close_unused_connections(&mut self, now: Timestamp, network: &mut impl Network) {
        let uplinks = (self.uplinks.values()).filter(|link| {
            now - link.heard_at >= SILENCE_TIMEOUT || now - link.needed_at >= LINGER_DURATION
        });
        let downlinks =
            (self.downlinks.iter()).filter(|(_, link)| now - link.heard_at >= SILENCE_TIMEOUT);
        for connection in Vec::from_iter(
            uplinks
                .map(|link| link.connection)
                .chain(downlinks.map(|(connection, _)| *connection)),
        ) {
            network.close(connection);
            self.handle_disconnected(now, connection);
        }
    }

    fn update_contacts(&mut self, now: Timestamp) {
        let direct_hosts = BTreeSet::from_iter(
            self.downlinks
                .values()
                .filter_map(|link| link.host.as_ref())
                .map(|(name, id)| (name, *id)),
        );
        for (name, entry) in &mut self.entries {
            let id = entry.record.id;
            entry.contact = if direct_hosts.contains(&(name, id)) {
                Contact::Direct
            } else if (self.uplinks.values()).any(|link| link.direct_hosts.get(name) == Some(&id)) {
                Contact::Indirect
            } else {
                entry.contact = Contact::None;
                continue;
            };
            entry.extend_reachability(now + RECONNECT_TIMEOUT);
        }
        let expired = (self.entries.values()).filter(|entry| {
            !entry.is_reachable(now) && entry.get_downtime(now) >= self.get_retention(&entry.record)
        });
        for name in Vec::from_iter(expired.map(|entry| entry.record.name.clone())) {
            self.entries.remove(&name);
        }
    }

    /// Takes the first candidate of each zone, and further ones while a zone has none.
    fn choose_hubs(&mut self, now: Timestamp) {
        let reachable = self
            .entries
            .values()
            .filter(|entry| entry.is_reachable(now));
        let records = reachable.map(|entry| &entry.record).chain([&self.own]);
        let mut candidates = Vec::from_iter(
            records.filter(|record| record.is_listening && record.state().is_running()),
        );
        candidates.sort_by_key(|record| {
            (
                record.state() == HostState::Leaving,
                record.start_unix_ms,
                &record.name,
            )
        });
        let mut zones = BTreeSet::new();
        let (first, others): (Vec<_>, Vec<_>) = candidates
            .into_iter()
            .partition(|record| zones.insert(record.zone));
        let hubs = first.into_iter().chain(others).take(HUB_COUNT);
        self.hubs = hubs
            .map(|record| (record.get_membership_address(), record.zone))
            .collect();
    }

    fn dial_hubs_and_probes(&mut self, now: Timestamp, network: &mut impl Network) {
        let own_address = self
            .own
            .is_listening
            .then(|| self.own.get_membership_address());
        let mut addresses = Vec::new();
        for address in self
            .hubs
            .keys()
            .filter(|address| Some(*address) != own_address.as_ref())
        {
            match self.uplinks.get_mut(address) {
                Some(link) => link.needed_at = now,
                None if self
                    .attempts
                    .get(address)
                    .is_some_and(|(time, _)| now - *time < HUB_RETRY_INTERVAL) => {}
                None => addresses.push(address.clone()),
            }
        }
        if self.is_hub() || self.is_alone() {
            addresses.extend(self.choose_probe(now));
        }
        for address in addresses {
            self.attempts
                .insert(address.clone(), (now, PROBE_RETRY_INTERVAL));
            let link = Uplink {
                connection: network.connect(&address),
                heard_at: now,
                needed_at: now,
                direct_hosts: BTreeMap::new(),
                sent_version: 0,
                echoed_version: 0,
                load: NodeLoad::default(),
            };
            self.uplinks.insert(address, link);
        }
    }

    /// Returns the address that has waited longest among those of no running host.
    fn choose_probe(&mut self, now: Timestamp) -> Option<String> {
        self.attempts
            .retain(|_, (time, _)| now - *time < DOWN_RETENTION);
        let (mut addresses, mut skipped_addresses) = (self.seeds.clone(), BTreeSet::new());
        let unheard =
            (self.declared.values()).filter(|record| !self.entries.contains_key(&record.name));
        addresses.extend(
            unheard
                .filter(|record| record.is_listening)
                .map(HostRecord::get_membership_address),
        );
        for entry in self
            .entries
            .values()
            .filter(|entry| entry.record.is_listening)
        {
            if entry.is_reachable(now) {
                skipped_addresses.insert(entry.record.get_membership_address());
            } else if entry.record.state() != HostState::Left {
                addresses.insert(entry.record.get_membership_address());
            }
        }
        skipped_addresses.extend(
            self.own
                .is_listening
                .then(|| self.own.get_membership_address()),
        );
        let get_due_time = |address: &&String| {
            (self.attempts.get(*address))
                .map_or(Timestamp::ZERO, |(time, interval)| *time + *interval)
        };
        (addresses.difference(&skipped_addresses))
            .filter(|address| !self.uplinks.contains_key(*address) && get_due_time(address) <= now)
            .min_by_key(get_due_time)
            .cloned()
    }

    fn send_changes(&mut self, now: Timestamp, network: &mut impl Network) {
        let is_heartbeat_due = now >= self.heartbeat_at;
        if is_heartbeat_due {
            self.heartbeat_at = now + HEARTBEAT_INTERVAL;
        }
        for link in self.uplinks.values_mut() {
            let has_changed =
                std::mem::replace(&mut link.sent_version, self.own.version) != self.own.version;
            if has_changed || is_heartbeat_due {
                let heartbeat = Heartbeat {
                    record: has_changed.then(|| self.own.clone()),
                    load: self.own_load,
                };
                network.send(link.connection, heartbeat.encode_to_vec().into());
            }
        }
        let mut reports = Vec::new();
        for entry in self.entries.values_mut() {
            let current = Some((entry.record.id, entry.record.version, entry.contact));
            if std::mem::replace(&mut entry.relayed, current) != current
                && !self.downlinks.is_empty()
            {
                reports.push(entry.build_report(now));
            }
        }
        if std::mem::replace(&mut self.relayed_version, self.own.version) != self.own.version {
            reports.push(self.build_own_report());
        }
        if is_heartbeat_due || !reports.is_empty() {
            let update = Update {
                reports,
                load: self.sum_direct_loads(),
                ..Update::default()
            };
            let payload = Bytes::from(update.encode_to_vec());
            for connection in self.downlinks.keys() {
                network.send(*connection, payload.clone());
            }
        }
    }
}
