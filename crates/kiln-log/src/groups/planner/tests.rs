use kiln_archive::SlotState;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

/// Hosts with equal views, whose replicas are ready after 3 s and empty `call_duration_s` after a seal.
#[derive(Default)]
struct Pool {
    table: GroupTable,
    hosts: Vec<(LogHost, Planner, Option<Timestamp>)>,
    seal_times: BTreeMap<u32, u64>,
    claim_times: BTreeMap<(u32, u64), u64>,
    call_duration_s: u64,
    time_s: u64,
}

impl Pool {
    fn start(call_duration_s: u64) -> Self {
        let mut pool = Self {
            call_duration_s,
            ..Default::default()
        };
        (10..13).for_each(|id| pool.add_host(id));
        pool.run_until_stable();
        pool
    }

    /// The last digit of `id` is the zone.
    fn add_host(&mut self, id: u64) {
        let host = LogHost {
            id,
            zone: id as u32 % 10,
            is_leaving: false,
            replica_count: 1,
        };
        self.hosts.push((host, Planner::new(id, host.zone), None));
    }

    fn remove_host(&mut self, id: u64, timeout_s: u64) {
        let (host, _, deadline) = self
            .hosts
            .iter_mut()
            .find(|entry| entry.0.id == id)
            .unwrap();
        host.is_leaving = true;
        *deadline = Some(Timestamp::ZERO + Duration::from_secs(self.time_s + timeout_s));
    }

    fn run_step(&mut self) {
        self.time_s += 1;
        let views = Vec::from_iter(self.hosts.iter().map(|entry| entry.0));
        for (_, planner, deadline) in &mut self.hosts {
            planner.set_hosts(
                &views,
                *deadline,
                Timestamp::ZERO + Duration::from_secs(self.time_s),
            );
            planner.plan_changes(&mut self.table);
        }
        for group in &mut self.table.groups {
            let is_empty = group.is_sealed
                && self.time_s
                    >= *self.seal_times.entry(group.number).or_insert(self.time_s)
                        + self.call_duration_s;
            for slot in (group.slots.iter_mut())
                .filter(|slot| views.iter().any(|host| host.id == slot.host_id))
            {
                let claimed_s = *self
                    .claim_times
                    .entry((group.number, slot.host_id))
                    .or_insert(self.time_s);
                slot.process_id = 1;
                slot.set_state(match self.time_s - claimed_s {
                    0..3 => SlotState::Recovering,
                    _ if is_empty => SlotState::Finished,
                    _ => SlotState::Ready,
                });
            }
        }
        retire_empty_groups(&mut self.table);
        (self.hosts).retain(|(host, planner, _)| {
            !host.is_leaving || !planner.list_own_groups(&self.table).is_empty()
        });
    }

    /// Checks at every step that a group takes calls, and that no host has too many replicas.
    fn run_for(&mut self, duration_s: u64) {
        for _ in 0..duration_s {
            self.run_step();
            assert!(
                self.table
                    .groups
                    .iter()
                    .any(|group| !group.is_sealed && is_serving(group)),
                "{:?}",
                self.table
            );
            for (host, ..) in &self.hosts {
                assert!(count_replicas(&self.table, host.id) <= MAX_REPLICAS_PER_HOST.into());
            }
        }
    }

    fn run_until_stable(&mut self) {
        (0..self.call_duration_s * 4 + 60).for_each(|_| self.run_step());
    }

    fn list_groups(&self) -> Vec<[u64; 3]> {
        (self.table.groups.iter())
            .map(|group| [0, 1, 2].map(|zone| group.slots[zone].host_id))
            .collect()
    }

    fn count_formed_groups(&self) -> u32 {
        self.table.last_number + 1 - u32::from(FIRST_POOL_GROUP)
    }
}

#[test]
fn hosts_that_join_together_share_one_group() {
    let mut pool = Pool::start(10);
    (20..23).for_each(|id| pool.add_host(id));
    pool.run_for(100);
    assert_eq!(pool.list_groups(), [[10, 11, 12], [20, 21, 22]]);
    assert_eq!(pool.count_formed_groups(), 2);
}

#[test]
fn hosts_that_join_one_by_one_end_with_one_group_each() {
    let mut pool = Pool::start(720);
    for id in (2..=10).flat_map(|row| (0..3).map(move |zone| row * 10 + zone)) {
        pool.add_host(id);
        pool.run_for(10);
        assert!(count_replicas(&pool.table, id) > 0, "host {id} is idle");
    }
    pool.run_for(800);
    let mut host_ids = pool.list_groups().concat();
    host_ids.sort_unstable();
    assert_eq!(
        host_ids,
        Vec::from_iter(pool.hosts.iter().map(|entry| entry.0.id))
    );
}

#[test]
fn calls_are_taken_while_random_hosts_join_and_leave() {
    for seed in 0..30 {
        let (mut pool, mut rng) = (Pool::start(120), StdRng::seed_from_u64(seed));
        for row in 2..40 {
            let mut staying = Vec::from_iter(
                pool.hosts
                    .iter()
                    .map(|entry| entry.0)
                    .filter(|host| !host.is_leaving),
            );
            staying.shuffle(&mut rng);
            let host = staying[0];
            if rng.random() && staying[1..].iter().any(|other| other.zone == host.zone) {
                pool.remove_host(host.id, 100_000);
            } else {
                pool.add_host(row * 10 + rng.random_range(0..3));
            }
            pool.run_for(rng.random_range(0..20));
        }
        pool.run_for(1000);
        let formed_count = pool.count_formed_groups();
        pool.run_for(100);
        assert_eq!(pool.count_formed_groups(), formed_count, "seed {seed}");
        assert!(pool.table.groups.iter().all(|group| !group.is_sealed));
        let list_loads = |zone| {
            let hosts = pool.hosts.iter().filter(|entry| entry.0.zone == zone);
            Vec::from_iter(hosts.map(|entry| count_replicas(&pool.table, entry.0.id)))
        };
        let loads = [0, 1, 2].map(list_loads);
        let is_zone_full = |loads: &Vec<usize>| {
            loads
                .iter()
                .all(|load| load + RESERVED_REPLICA_COUNT >= MAX_REPLICAS_PER_HOST.into())
        };
        assert!(
            !loads.concat().contains(&0) || loads.iter().any(is_zone_full),
            "seed {seed}: {loads:?}"
        );
        assert!(pool.hosts.iter().all(|entry| !entry.0.is_leaving));
    }
}

#[test]
fn group_starts_with_two_hosts_and_gets_the_third_later() {
    let mut pool = Pool::start(10);
    pool.remove_host(10, 1000);
    pool.run_for(60);
    assert_eq!(pool.list_groups(), [[0, 11, 12]]);
    pool.add_host(20);
    pool.run_for(60);
    assert_eq!(pool.list_groups(), [[20, 11, 12]]);
    assert_eq!(pool.count_formed_groups(), 2);
}

#[test]
fn absent_host_loses_its_group_but_never_its_slot() {
    let mut pool = Pool::start(100);
    (20..23).for_each(|id| pool.add_host(id));
    pool.run_for(10);
    pool.hosts.remove(0);
    pool.run_for(25);
    assert_eq!(pool.count_formed_groups(), 2);
    pool.run_for(25);
    assert_eq!(
        pool.list_groups(),
        [[10, 11, 12], [20, 21, 22], [20, 11, 12]]
    );
    pool.run_for(100);
    assert_eq!(pool.list_groups(), [[20, 21, 22], [20, 11, 12]]);
}

/// Returns the id of the host in `zone` after `disk_index` losses of its disk.
fn build_named_id(zone: u64, disk_index: u64) -> u64 {
    (zone + 1) << 32 | (10 * disk_index + zone)
}

#[test]
fn host_that_has_lost_its_disk_takes_its_slot_again_unless_a_peer_has_too() {
    for (lost_zones, expected_disks) in [(0..1, [1, 0, 0]), (0..2, [0, 0, 0]), (0..3, [0, 0, 0])] {
        let mut pool = Pool {
            call_duration_s: 1000,
            ..Default::default()
        };
        (0..3).for_each(|zone| pool.add_host(build_named_id(zone, 0)));
        (0..10).for_each(|_| pool.run_step());
        pool.hosts.drain(..lost_zones.end as usize);
        lost_zones.for_each(|zone| pool.add_host(build_named_id(zone, 1)));
        (0..60).for_each(|_| pool.run_step());
        let expected = [0, 1, 2].map(|zone| build_named_id(zone, expected_disks[zone as usize]));
        assert_eq!(pool.list_groups()[0], expected);
    }
}

#[test]
fn loss_of_a_zone_changes_no_group() {
    let mut pool = Pool::start(10);
    pool.hosts.remove(0);
    pool.run_for(600);
    assert_eq!(pool.list_groups(), [[10, 11, 12]]);
}

#[test]
fn host_names_a_successor_shortly_before_its_deadline() {
    let mut pool = Pool::start(1000);
    pool.add_host(20);
    pool.remove_host(10, 200);
    pool.run_for(130);
    assert_eq!(pool.table.groups[0].slots[0].successor_id, 0);
    pool.run_for(20);
    assert_eq!(pool.table.groups[0].slots[0].successor_id, 20);
}

#[test]
fn stop_of_every_host_retires_every_group() {
    let mut pool = Pool::start(10);
    (10..13).for_each(|id| pool.remove_host(id, 1000));
    pool.run_until_stable();
    assert!(pool.hosts.is_empty() && pool.table.groups.is_empty());
}

#[test]
fn last_number_is_not_reused() {
    let mut pool = Pool::start(10);
    pool.table.last_number = u16::MAX.into();
    (20..23).for_each(|id| pool.add_host(id));
    pool.run_for(60);
    assert_eq!(pool.list_groups(), [[10, 11, 12]]);
}
