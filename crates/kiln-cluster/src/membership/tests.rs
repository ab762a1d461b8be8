//! Many views on a simulated network, in virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::node::Stage;
use kiln_protocol::{ConnectionId, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::record::{HostRecord, HostState};
use super::slots::SlotLease;
use super::view::{DOWN_RETENTION, Network, TICK_INTERVAL, View};

const SLOT_LIMIT: u32 = 100;

enum Packet {
    Open,
    Data(Bytes),
    Close,
}

/// Delivers each packet at the next tick. Both ends of a connection have the same id.
#[derive(Default)]
struct Wire {
    sender: usize,
    endpoints: Vec<[usize; 2]>,
    packets: VecDeque<(usize, ConnectionId, Packet)>,
    message_count: usize,
    byte_count: usize,
}

impl Wire {
    fn push_packet(&mut self, connection: ConnectionId, packet: Packet) {
        let [first, second] = self.endpoints[connection.index()];
        self.packets
            .push_back((first + second - self.sender, connection, packet));
    }
}

impl Network for Wire {
    fn connect(&mut self, address: &str) -> ConnectionId {
        let connection = ConnectionId::new(self.endpoints.len() as u32, 0);
        self.endpoints.push([
            self.sender,
            address[1..].split(':').next().unwrap().parse().unwrap(),
        ]);
        self.push_packet(connection, Packet::Open);
        connection
    }

    fn send(&mut self, connection: ConnectionId, payload: Bytes) {
        self.message_count += 1;
        self.byte_count += payload.len();
        self.push_packet(connection, Packet::Data(payload));
    }

    fn close(&mut self, connection: ConnectionId) {
        self.push_packet(connection, Packet::Close);
    }
}

#[derive(Default)]
struct Simulation {
    now: Timestamp,
    wire: Wire,
    hosts: BTreeMap<usize, (View, SlotLease)>,
    /// These hosts reach only each other.
    isolated: BTreeSet<usize>,
    worker_certificates: BTreeSet<usize>,
    /// A connection that has lost a packet delivers no later one.
    broken_connections: BTreeSet<ConnectionId>,
}

impl Simulation {
    fn start(host_count: usize) -> Self {
        let mut simulation = Self {
            now: Timestamp::from_millis(1_000_000),
            ..Self::default()
        };
        (0..host_count).for_each(|index| simulation.add_host(index));
        simulation.run_for(5.0);
        simulation
    }

    /// The host's seeds are the hubs, as in the archive.
    fn add_host(&mut self, index: usize) {
        let mut view = View::new(HostRecord {
            name: format!("h{index}"),
            address: format!("h{index}"),
            id: index as u64,
            version: self.now.as_micros(),
            start_unix_ms: self.now.as_micros(),
            state: HostState::Up.into(),
            zone: index as u32 % 3,
            first_port: 7000,
            worker_counts: [(Stage::Tool.into(), 2)].into(),
            is_listening: true,
            ..HostRecord::default()
        });
        let hubs = self
            .hosts
            .values()
            .map(|host| &host.0)
            .filter(|view| view.is_hub());
        view.seeds = hubs
            .map(|view| view.get_own_record().get_membership_address())
            .collect();
        view.seeds.insert("h0:7038".to_owned());
        self.hosts.insert(index, (view, SlotLease::default()));
    }

    fn update_record(&mut self, index: usize, update: impl FnOnce(&mut HostRecord)) {
        self.hosts
            .get_mut(&index)
            .unwrap()
            .0
            .update_own_record(update);
    }

    /// Checks the shared limit after every tick.
    fn run_for(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.now += TICK_INTERVAL;
            for (receiver, connection, packet) in std::mem::take(&mut self.wire.packets) {
                let [first, second] = self.wire.endpoints[connection.index()];
                let is_cut = self.isolated.contains(&first) != self.isolated.contains(&second);
                let host = (self.hosts.get_mut(&receiver))
                    .filter(|_| !is_cut && !self.broken_connections.contains(&connection));
                let Some((view, _)) = host else {
                    self.broken_connections.insert(connection);
                    continue;
                };
                self.wire.sender = receiver;
                match packet {
                    Packet::Open => view.handle_accepted(
                        self.now,
                        connection,
                        self.worker_certificates.contains(&first),
                        &mut self.wire,
                    ),
                    Packet::Data(payload) if view.has_connection(connection) => {
                        view.handle_message(self.now, connection, payload, &mut self.wire)
                    }
                    Packet::Data(_) => {}
                    Packet::Close => view.handle_disconnected(self.now, connection),
                }
            }
            for (index, (view, lease)) in &mut self.hosts {
                self.wire.sender = *index;
                lease.update_grant(self.now, SLOT_LIMIT, view);
                view.handle_timeout(self.now, &mut self.wire);
            }
            assert!(
                self.sum_grants() <= SLOT_LIMIT,
                "{} slots are granted",
                self.sum_grants()
            );
        }
    }

    fn sum_grants(&self) -> u32 {
        self.hosts
            .values()
            .filter_map(|host| host.0.get_own_record().granted_slot_count)
            .sum()
    }

    fn get_state(&self, observer: usize, index: usize) -> Option<HostState> {
        let records = self.hosts[&observer].0.list_records(self.now);
        records
            .iter()
            .find(|record| record.id == index as u64)
            .map(HostRecord::state)
    }

    #[track_caller]
    fn assert_converged(&self) {
        let expected = BTreeSet::from_iter(self.hosts.keys().map(|index| *index as u64));
        for (index, (view, _)) in &self.hosts {
            let records = view
                .list_records(self.now)
                .into_iter()
                .filter(|record| record.state().is_running());
            assert_eq!(
                BTreeSet::from_iter(records.map(|record| record.id)),
                expected,
                "the view of host {index}"
            );
        }
    }
}

#[test]
fn host_that_joins_250_is_known_within_a_second_and_costs_six_messages_a_second() {
    let mut simulation = Simulation::start(250);
    simulation.add_host(250);
    simulation.run_for(1.0);
    simulation.assert_converged();
    simulation.run_for(45.0);
    (simulation.wire.message_count, simulation.wire.byte_count) = (0, 0);
    simulation.run_for(10.0);
    assert_eq!(simulation.wire.message_count, 10 * 6 * 250);
    assert!(simulation.wire.byte_count < 10 * simulation.wire.message_count);
}

#[test]
fn host_that_leaves_differs_from_one_that_fails_and_both_are_forgotten() {
    let mut simulation = Simulation::start(9);
    simulation.update_record(7, |record| record.set_state(HostState::Left));
    simulation.run_for(0.3);
    simulation.hosts.retain(|index, _| *index < 7);
    simulation.run_for(4.5);
    simulation.add_host(9);
    simulation.run_for(0.5);
    for observer in [0, 5, 9] {
        let states = [7, 8].map(|index| simulation.get_state(observer, index));
        assert_eq!(states, [Some(HostState::Left), Some(HostState::Down)]);
    }
    simulation.run_for(DOWN_RETENTION.as_secs_f64() + 5.0);
    for (view, _) in simulation.hosts.values() {
        assert_eq!(view.list_records(simulation.now).len(), 8);
    }
}

#[test]
fn replacing_every_hub_makes_no_other_host_look_down() {
    for is_graceful in [true, false] {
        let mut simulation = Simulation::start(12);
        let hubs = Vec::from_iter((0..12).filter(|index| simulation.hosts[index].0.is_hub()));
        assert_eq!(hubs.len(), 3);
        for tick in 0..250 {
            for (order, &hub) in hubs.iter().enumerate() {
                if is_graceful && tick == 0 {
                    simulation.update_record(hub, |record| record.set_state(HostState::Leaving));
                } else if tick == if is_graceful { 20 } else { 70 * order } {
                    simulation.hosts.remove(&hub);
                }
            }
            simulation.run_for(0.1);
            let others = Vec::from_iter((0..12).filter(|index| !hubs.contains(index)));
            for (&observer, &index) in others
                .iter()
                .flat_map(|observer| others.iter().map(move |index| (observer, index)))
            {
                assert_eq!(
                    simulation.get_state(observer, index),
                    Some(HostState::Up),
                    "tick {tick}"
                );
            }
        }
        simulation.assert_converged();
    }
}

#[test]
fn isolated_zone_returns_its_slots_and_rejoins_after_it_was_forgotten() {
    let mut simulation = Simulation::start(9);
    simulation.isolated = [1, 4, 7].into();
    simulation.run_for(DOWN_RETENTION.as_secs_f64() + 10.0);
    assert_eq!(
        (simulation.get_state(0, 1), simulation.sum_grants()),
        (None, SLOT_LIMIT)
    );
    assert_eq!(
        simulation.hosts[&4].0.get_own_record().granted_slot_count,
        Some(0)
    );
    simulation.isolated.clear();
    simulation.run_for(7.0);
    simulation.assert_converged();
}

#[test]
fn new_host_gets_its_slots_once_the_others_report_them_unused() {
    let mut simulation = Simulation::start(3);
    simulation.run_for(40.0);
    simulation.add_host(3);
    for (held_count, expected_count) in [(34, 0), (20, 24)] {
        simulation.run_for(2.0);
        for (view, lease) in simulation.hosts.values_mut() {
            lease.release_unused_slots(simulation.now, held_count + 1, view.get_own_record());
        }
        simulation.run_for(1.0);
        assert_eq!(
            simulation.hosts[&3].0.get_own_record().granted_slot_count,
            Some(expected_count)
        );
    }
}

#[test]
fn worker_certificate_announces_only_a_new_host_of_workers() {
    let mut simulation = Simulation::start(4);
    simulation.hosts.remove(&3);
    simulation.run_for(5.0);
    for (index, name, gateway_count) in [(10, "h10", 0), (11, "h11", 1), (12, "h3", 0)] {
        simulation.add_host(index);
        simulation.worker_certificates.insert(index);
        simulation.update_record(index, |record| {
            (record.name, record.is_listening, record.gateway_count) =
                (name.to_owned(), false, gateway_count);
        });
    }
    simulation.run_for(2.0);
    let states = [10, 11, 12].map(|index| simulation.get_state(0, index));
    assert_eq!(states, [Some(HostState::Up), None, None]);
}

#[test]
fn limit_holds_and_views_converge_under_random_joins_failures_and_partitions() {
    for seed in 0..12 {
        let (mut rng, mut simulation) = (SmallRng::seed_from_u64(seed), Simulation::start(6));
        for next_index in 6..40 {
            let index = *simulation
                .hosts
                .keys()
                .nth(rng.random_range(0..simulation.hosts.len()))
                .unwrap();
            let zone_hosts = simulation
                .hosts
                .keys()
                .copied()
                .filter(|other| other % 3 == index % 3);
            match rng.random_range(0..8) {
                0 if zone_hosts.clone().count() > 1 && index != 0 => {
                    drop(simulation.hosts.remove(&index))
                }
                1 => simulation.isolated = zone_hosts.collect(),
                2 => simulation.isolated = [index].into(),
                3 => simulation.isolated.clear(),
                _ => simulation.add_host(next_index),
            }
            simulation.run_for([0.0, 0.1, 1.0, 10.0][rng.random_range(0..4)]);
        }
        simulation.isolated.clear();
        simulation.run_for(90.0);
        simulation.assert_converged();
        assert_eq!(simulation.sum_grants(), SLOT_LIMIT, "seed {seed}");
    }
}
