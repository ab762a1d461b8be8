//! Random calls under random faults. `KILN_LOG_SEEDS=FIRST..END` selects other seeds.

use std::collections::BTreeMap;

use kiln_log::{Claim, Replica};
use kiln_protocol::CallId;
use kiln_store::{DiskSnapshot, MemoryDisk};
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::cluster::{Cluster, EntryKind, NODE_COUNT, Owner, OwnerState, WRITERS, create_disk};

struct Scenario {
    cluster: Cluster,
    /// The client's leg and resume counter, for each call that may still be resumed.
    clients: BTreeMap<CallId, (u32, u32)>,
    snapshots: [DiskSnapshot; 3],
    /// At most one replica has lost synced data and not yet recovered it.
    bad_disk: Option<usize>,
    /// The incarnation of the replaced process that returned last. It reports itself ready until it
    /// learns of its successor, but its disk is old.
    returned_incarnation: Option<u64>,
    /// The processes that were replaced while they were only cut off, with their disks and crash records.
    replaced_machines: [(Option<Replica>, MemoryDisk, Vec<u8>); 3],
    /// The probability that a killed replica's machine keeps its memory.
    process_crash_probability: Option<f64>,
    takeover_probability: f64,
}

impl Scenario {
    /// Runs 20 ms of traffic. With `is_ending`, writers only close the calls that they own or adopt.
    fn run_traffic(&mut self, is_ending: bool) {
        for (node, call_id) in std::mem::take(&mut self.cluster.orphans) {
            if self.cluster.writers.contains_key(&node) {
                self.cluster.start_takeover(node, call_id, Claim::Orphan);
            }
        }
        if !is_ending {
            self.open_or_resume_call();
        }
        for owner in self.cluster.owners.keys().copied().collect::<Vec<_>>() {
            self.run_owner(owner, is_ending);
        }
        self.cluster.run_for(20);
    }

    fn open_or_resume_call(&mut self) {
        let cluster = &mut self.cluster;
        let Some(&node) = cluster.writers.keys().choose(&mut cluster.rng) else {
            return;
        };
        if self.clients.len() < 5
            && cluster.rng.random_bool(0.1)
            && cluster.writers[&node].can_open(cluster.now)
        {
            let owner = cluster.open_call(node);
            self.clients.insert(cluster.owners[&owner].call_id, (0, 0));
        }
        if cluster.rng.random_bool(self.takeover_probability)
            && let Some((&call_id, (leg, resume_counter))) =
                self.clients.iter_mut().choose(&mut cluster.rng)
        {
            *resume_counter += 1;
            let claim = match cluster.rng.random_range(0..10) {
                0 => cluster.build_resume(call_id, *leg + 1, 0),
                1 => cluster.build_resume(call_id, *leg, *resume_counter / 2),
                _ => cluster.build_resume(call_id, *leg, *resume_counter),
            };
            cluster.start_takeover(node, call_id, claim);
        }
        // A late resume, usually of a call that is already archived.
        if cluster.rng.random_bool(0.02)
            && let Some(&call_id) = cluster.histories.keys().choose(&mut cluster.rng)
        {
            let leg = self
                .clients
                .get(&call_id)
                .map_or(u32::MAX, |(leg, _)| leg + 1);
            cluster.start_takeover(node, call_id, cluster.build_resume(call_id, leg, 0));
        }
    }

    fn run_owner(&mut self, owner: Owner, is_ending: bool) {
        let cluster = &mut self.cluster;
        let ownership = &cluster.owners[&owner];
        let call_id = ownership.call_id;
        match ownership.state {
            _ if cluster.is_paused[owner.0] => {}
            OwnerState::TakingOver => {}
            OwnerState::Fenced | OwnerState::Failed(_) => cluster.release_call(owner),
            OwnerState::Owning { .. } if ownership.is_closed => {
                if cluster.count_pending_entries(owner) == 0 {
                    cluster.release_call(owner);
                }
            }
            OwnerState::Owning { leg, .. } => {
                if let Some(client) = self.clients.get_mut(&call_id) {
                    *client = (*client).max((leg, 0));
                }
                let kind = match cluster.rng.random_range(0..200) {
                    draw if draw == 0 || is_ending => EntryKind::Close,
                    1..20 => EntryKind::Record,
                    20..24 => {
                        let first_frame = cluster.rng.random_range(0..300);
                        return cluster.writers.get_mut(&owner.0).unwrap().read_frames(
                            owner.1,
                            first_frame,
                            cluster.now,
                        );
                    }
                    _ => EntryKind::Frame,
                };
                if kind == EntryKind::Close {
                    self.clients.remove(&call_id);
                }
                cluster.append_entry(owner, kind).unwrap();
            }
        }
    }

    fn inject_fault(&mut self) {
        let cluster = &mut self.cluster;
        let has_recovered = |replica: &Replica| {
            replica.is_ready() && Some(replica.incarnation()) != self.returned_incarnation
        };
        self.bad_disk
            .take_if(|slot| cluster.replicas[*slot].as_ref().is_some_and(has_recovered));
        let node = cluster.rng.random_range(0..NODE_COUNT);
        let slot = node % 3;
        let delivers_sent = cluster.rng.random();
        let kill = match self.process_crash_probability {
            Some(probability) if cluster.rng.random_bool(probability) => Cluster::kill_process,
            _ => Cluster::kill_node,
        };
        match cluster.rng.random_range(0..25) {
            0 => kill(cluster, node, delivers_sent),
            1 => cluster.is_paused[node] = true,
            2 => cluster.reset_connections(node, delivers_sent),
            3..7 => {
                let other_node = cluster.rng.random_range(0..NODE_COUNT);
                let route = if cluster.rng.random_bool(0.7) {
                    (other_node, slot)
                } else {
                    (slot, other_node)
                };
                cluster.network.blocked_routes.insert(route);
            }
            7 => cluster
                .network
                .blocked_routes
                .extend(WRITERS.map(|writer| (writer, slot))),
            8 => cluster.sync_probabilities[slot] = 0.02,
            9 => cluster.disks[slot].set_full(true),
            10 => cluster.archive.is_unavailable = true,
            11 => self.snapshots[slot] = cluster.disks[slot].snapshot(),
            12 => {
                let node_count = if cluster.rng.random() { 3 } else { NODE_COUNT };
                (0..node_count).for_each(|node| kill(cluster, node, delivers_sent));
                (0..node_count).for_each(|node| cluster.start_node(node));
            }
            13..16 => {
                let slot = *self.bad_disk.get_or_insert(slot);
                kill(cluster, slot, delivers_sent);
                match cluster.rng.random_range(0..3) {
                    0 => cluster.disks[slot].wipe(),
                    1 => cluster.disks[slot].restore(&self.snapshots[slot]),
                    _ => drop(cluster.disks[slot].corrupt(cluster.rng.random())),
                }
                cluster.start_node(slot);
            }
            16..18 => {
                let slot = *self.bad_disk.get_or_insert(slot);
                cluster.reset_connections(slot, delivers_sent);
                cluster.fail_archive_requests(slot);
                let (replica, disk, crash_record) = &mut self.replaced_machines[slot];
                std::mem::swap(crash_record, &mut cluster.crash_records[slot]);
                std::mem::swap(replica, &mut cluster.replicas[slot]);
                std::mem::swap(disk, &mut cluster.disks[slot]);
                self.returned_incarnation =
                    cluster.replicas[slot].as_ref().map(Replica::incarnation);
                cluster.start_node(slot);
            }
            19..22 => {
                cluster.stop_replica(slot);
                if cluster.rng.random() {
                    self.snapshots[slot] = cluster.disks[slot].snapshot();
                }
                cluster.start_node(slot);
            }
            18 => self.heal_node(node),
            _ => self.heal_all(),
        }
    }

    fn heal_node(&mut self, node: usize) {
        let cluster = &mut self.cluster;
        cluster
            .network
            .blocked_routes
            .retain(|route| route.1 != node);
        cluster.is_paused[node] = false;
        cluster.sync_probabilities[node % 3] = 0.5;
        cluster.disks[node % 3].set_full(false);
        cluster.start_node(node);
    }

    fn heal_all(&mut self) {
        self.cluster.archive.is_unavailable = false;
        (0..NODE_COUNT).for_each(|node| self.heal_node(node));
    }
}

/// Returns the number of durable entries.
fn run_seed(seed: u64, process_crash_probability: Option<f64>) -> usize {
    let mut cluster = Cluster::start(seed);
    cluster.max_delay_ms = [2, 20, 60][cluster.rng.random_range(0..3)];
    cluster.replay_start_interval = if seed.is_multiple_of(2) { 70 } else { 1 };
    let fault_probability = [0.02, 0.06, 0.2][cluster.rng.random_range(0..3)];
    let mut scenario = Scenario {
        snapshots: cluster.disks.each_ref().map(|disk| disk.snapshot()),
        takeover_probability: [0.01, 0.1, 0.3][cluster.rng.random_range(0..3)],
        cluster,
        clients: BTreeMap::new(),
        bad_disk: None,
        returned_incarnation: None,
        replaced_machines: [(); 3].map(|()| (None, create_disk(), Vec::new())),
        process_crash_probability,
    };
    for (_, disk, _) in &scenario.replaced_machines {
        disk.set_first_salt(1 << 31);
    }
    for _ in 0..1000 {
        if scenario.cluster.rng.random_bool(fault_probability) {
            scenario.inject_fault();
        }
        scenario.run_traffic(false);
    }
    scenario.heal_all();
    let is_settled = |cluster: &Cluster| {
        cluster.owners.is_empty()
            && cluster
                .replicas
                .iter()
                .flatten()
                .all(|replica| replica.is_ready() && replica.call_count() == 0)
    };
    let has_settled = (0..3000).any(|_| {
        scenario.run_traffic(true);
        is_settled(&scenario.cluster)
    });
    let owner_states: Vec<_> = scenario
        .cluster
        .owners
        .values()
        .map(|ownership| ownership.state)
        .collect();
    let replicas = scenario.cluster.replicas.iter().flatten();
    let replica_states: Vec<_> = replicas
        .map(|replica| {
            (
                replica.call_count(),
                replica.is_ready(),
                replica.journals().usage(),
            )
        })
        .collect();
    assert!(
        has_settled,
        "not settled 60 s after the last fault: {owner_states:?} {replica_states:?}"
    );
    let histories = &scenario.cluster.histories;
    histories
        .keys()
        .for_each(|&call_id| scenario.cluster.check_archived_call(call_id));
    histories
        .values()
        .map(|history| history.durable_entries.len())
        .sum()
}

#[test]
fn every_durable_entry_is_archived() {
    run_seeds(None);
}

#[test]
fn every_durable_entry_is_archived_when_replicas_resume_after_crashes() {
    run_seeds(Some(0.8));
}

fn run_seeds(process_crash_probability: Option<f64>) {
    let seeds = std::env::var("KILN_LOG_SEEDS").unwrap_or_else(|_| "0..200".to_owned());
    let (first_seed, end_seed) = seeds
        .split_once("..")
        .expect("KILN_LOG_SEEDS must be FIRST..END");
    let seeds: std::ops::Range<u64> = first_seed.parse().unwrap()..end_seed.parse().unwrap();
    let run_named_seed = |seed| {
        std::panic::catch_unwind(|| run_seed(seed, process_crash_probability))
            .unwrap_or_else(|_| panic!("seed {seed} failed"))
    };
    let durable_count: usize = seeds.clone().map(run_named_seed).sum();
    assert!(
        durable_count > 100 * seeds.count(),
        "only {durable_count} entries became durable"
    );
}
