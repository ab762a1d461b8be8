//! What a pool's replica may do before the group table names it, and after it has finished.

use std::time::Duration;

use kiln_archive::GroupTable;
use kiln_log::{FIRST_POOL_GROUP, LogHost, Planner, ReplicaId, SlotHolder};
use kiln_protocol::Timestamp;
use rand::Rng;

use crate::cluster::{Cluster, EntryKind, WRITERS};

struct PooledCluster {
    cluster: Cluster,
    holders: Vec<SlotHolder>,
}

fn change_table(cluster: &Cluster, change: impl FnMut(&mut GroupTable)) -> GroupTable {
    let mut table = GroupTable::default();
    cluster
        .archive
        .archive
        .update_group_table(&mut table, change)
        .unwrap();
    table
}

impl PooledCluster {
    fn start() -> Self {
        let mut cluster = Cluster::start(1);
        let hosts = [0, 1, 2].map(|zone| LogHost {
            id: u64::from(zone) + 1,
            zone,
            is_leaving: false,
            replica_count: 1,
        });
        let mut planner = Planner::new(1, 0);
        for time_s in [0, 10] {
            planner.set_hosts(&hosts, None, Timestamp::ZERO + Duration::from_secs(time_s));
            change_table(&cluster, |table| planner.plan_changes(table));
        }
        let holders = (0..3).map(|slot| join_pool(&mut cluster, slot)).collect();
        let mut pooled = Self { cluster, holders };
        pooled.exchange_states(&[0, 1, 2], 3000);
        pooled
    }

    fn restart_replica(&mut self, slot: usize, stop: fn(&mut Cluster, usize)) {
        stop(&mut self.cluster, slot);
        self.cluster.start_node(slot);
        self.holders[slot] = join_pool(&mut self.cluster, slot);
        self.cluster.run_for(3000);
    }

    fn exchange_states(&mut self, slots: &[usize], duration_ms: u64) {
        let cluster = &mut self.cluster;
        for _ in 0..duration_ms / 200 {
            for &slot in slots {
                let replica = cluster.replicas[slot].as_mut().unwrap();
                let report = replica.poll_slot_report(cluster.now);
                let update = self.holders[slot].exchange_state(&cluster.archive.archive, report);
                (update.unwrap().into_iter())
                    .for_each(|update| replica.handle_slot_update(update, cluster.now));
            }
            cluster.run_for(200);
        }
    }

    fn can_open(&self) -> bool {
        self.cluster.writers[&WRITERS[0]].can_open(self.cluster.now)
    }

    fn has_retired(&self) -> bool {
        change_table(&self.cluster, |_| {}).groups.is_empty()
    }
}

fn join_pool(cluster: &mut Cluster, slot: usize) -> SlotHolder {
    cluster.replicas[slot]
        .as_mut()
        .unwrap()
        .join_pool(false, cluster.now);
    let id = ReplicaId {
        group: FIRST_POOL_GROUP,
        slot: slot as u8,
    };
    SlotHolder::new(id, slot as u64 + 1, cluster.rng.random(), String::new())
}

#[test]
fn only_a_replica_whose_disk_is_not_known_to_be_current_waits_for_the_table() {
    let mut pooled = PooledCluster::start();
    pooled.restart_replica(0, |cluster, slot| cluster.kill_process(slot, false));
    pooled.restart_replica(1, Cluster::stop_replica);
    pooled.restart_replica(2, |cluster, slot| cluster.kill_node(slot, false));
    let (_, call_id) = pooled.cluster.start_call(1000);
    assert_eq!(pooled.cluster.get_replica(2).get_log_head(call_id), None);

    pooled.restart_replica(1, |cluster, slot| cluster.kill_node(slot, false));
    assert!(!pooled.can_open());
    pooled.exchange_states(&[0, 1, 2], 3000);
    assert!(pooled.can_open());
    assert!(
        pooled
            .cluster
            .get_replica(2)
            .get_log_head(call_id)
            .is_some()
    );
}

#[test]
fn sealed_group_serves_its_last_call_and_then_retires() {
    let mut pooled = PooledCluster::start();
    let (owner, _) = pooled.cluster.start_call(1000);
    change_table(&pooled.cluster, |table| table.groups[0].is_sealed = true);
    pooled.exchange_states(&[0, 1, 2], 10_000);
    assert!(!pooled.can_open() && !pooled.has_retired());
    pooled.cluster.finish_call(owner);
    pooled.exchange_states(&[0, 1, 2], 2000);
    assert!(pooled.has_retired());
}

#[test]
fn retired_group_acknowledges_no_late_call_even_with_old_disks() {
    let mut pooled = PooledCluster::start();
    let old_disk = pooled.cluster.disks[0].snapshot();
    // The writer and replica 2 never learn of the seal.
    let routes = [0, 1]
        .into_iter()
        .flat_map(|slot| [(slot, WRITERS[0]), (slot, 2), (2, slot)]);
    // The writer opens a call before its probes time out, and the network holds that call until the end.
    let writer_routes = (0..3).map(|slot| (WRITERS[0], slot));
    pooled.cluster.network.blocked_routes = routes.chain(writer_routes).collect();
    let owner = pooled.cluster.open_call(WRITERS[0]);
    change_table(&pooled.cluster, |table| table.groups[0].is_sealed = true);
    pooled.exchange_states(&[0, 1], 4000);
    assert!(pooled.has_retired());

    pooled
        .cluster
        .append_entry(owner, EntryKind::Record)
        .unwrap();
    pooled.cluster.network.blocked_routes.clear();
    pooled.cluster.run_for(3000);
    pooled.cluster.kill_node(0, false);
    pooled.cluster.disks[0].restore(&old_disk);
    pooled.restart_replica(0, |_, _| {});
    assert_eq!(pooled.cluster.get_replica(2).call_count(), 1);
    assert_eq!(pooled.cluster.count_pending_entries(owner), 1);
    assert!(!pooled.can_open());
}
