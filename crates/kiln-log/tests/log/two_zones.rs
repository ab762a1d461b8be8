//! A group that has lost replica 2, and restarts replica 0.

use kiln_log::TakeoverError;

use crate::cluster::{Cluster, EntryKind, Owner, WRITERS};

fn start_without_third_zone(call_count: usize) -> (Cluster, Vec<Owner>) {
    let mut cluster = Cluster::start(1);
    let owners: Vec<_> = (0..call_count)
        .map(|_| cluster.open_call(WRITERS[0]))
        .collect();
    cluster.stream_entries(&owners, 100);
    cluster.kill_node(2, false);
    cluster.stream_entries(&owners, 200);
    cluster.run_for(1200);
    (cluster, owners)
}

#[track_caller]
fn assert_call_has_no_quorum(cluster: &mut Cluster, owner: Owner) {
    let call_id = cluster.owners[&owner].call_id;
    let result = cluster.take_over(WRITERS[1], call_id, cluster.build_resume(call_id, 0, 1));
    assert_eq!(result, Err(TakeoverError::Unavailable));
    assert_eq!(cluster.get_replica(0).statistics().resumed_calls, 0);
}

#[test]
fn calls_continue_through_clean_restarts_of_both_survivors() {
    let (mut cluster, owners) = start_without_third_zone(5);
    for slot in [0, 1, 1, 0] {
        cluster.stream_entries(&owners, 2300);
        cluster.stop_replica(slot);
        cluster.stream_entries(&owners, 1000);
        cluster.start_node(slot);
        cluster.wait_until(500, |cluster| {
            owners
                .iter()
                .all(|&owner| cluster.count_pending_entries(owner) == 0)
        });
    }
    owners
        .into_iter()
        .for_each(|owner| cluster.finish_call(owner));
}

#[test]
fn copy_of_a_cleanly_stopped_disk_does_not_resume_twice() {
    for witness_restarts in [false, true] {
        let (mut cluster, owners) = start_without_third_zone(1);
        cluster.stop_replica(0);
        let snapshot = cluster.disks[0].snapshot();
        cluster.start_node(0);
        cluster.stream_entries(&owners, 200);
        cluster.wait_until_durable(owners[0]);
        cluster.kill_node(0, false);
        cluster.disks[0].restore(&snapshot);
        if witness_restarts {
            // Then no process remembers the incarnation that resumed.
            cluster.is_paused[WRITERS[0]] = true;
            cluster.reset_connections(WRITERS[0], false);
            for node in [1, WRITERS[1], WRITERS[2]] {
                cluster.kill_node(node, false);
                cluster.start_node(node);
            }
        }
        cluster.start_node(0);
        assert_call_has_no_quorum(&mut cluster, owners[0]);
    }
}

#[test]
fn cleanly_stopped_disk_that_is_damaged_or_emptied_does_not_resume() {
    for is_emptied in [false, true] {
        let (mut cluster, owners) = start_without_third_zone(1);
        cluster.stream_entries(&owners, 1000);
        cluster.stop_replica(0);
        if is_emptied {
            cluster.disks[0].wipe();
        } else {
            (0..4).for_each(|seed| assert!(cluster.disks[0].corrupt(seed)));
        }
        cluster.start_node(0);
        assert_call_has_no_quorum(&mut cluster, owners[0]);
    }
}

#[test]
fn calls_that_cannot_continue_after_a_crash_do_not_block_new_ones() {
    let (mut cluster, owners) = start_without_third_zone(35);
    cluster.kill_node(0, false);
    cluster.start_node(0);
    cluster.stream_entries(&owners, 500);
    for _ in 0..20 {
        cluster.stream_entries(&owners, 100);
        let owner = cluster.open_call(WRITERS[0]);
        cluster.append_entry(owner, EntryKind::Record).unwrap();
        cluster.wait_until(200, |cluster| cluster.count_pending_entries(owner) == 0);
    }
    assert_call_has_no_quorum(&mut cluster, owners[0]);
}

#[test]
fn replica_whose_syncs_hang_is_not_a_healthy_peer() {
    let mut cluster = Cluster::start(1);
    let (owner, _) = cluster.start_call(100);
    cluster.sync_probabilities[0] = 0.0;
    cluster.stream_entries(&[owner], 1400);
    assert!(cluster.get_replica(0).is_sync_stalled());
    assert!(!cluster.get_replica(1).has_healthy_peers(cluster.now));
    cluster.sync_probabilities[0] = 1.0;
    cluster.wait_until(300, |cluster| {
        cluster.get_replica(1).has_healthy_peers(cluster.now)
    });
}

#[test]
fn stop_completes_although_a_write_is_in_flight() {
    let (mut cluster, owners) = start_without_third_zone(5);
    cluster.sync_probabilities[0] = 0.0;
    cluster.stream_entries(&owners, 100);
    assert!(cluster.disks[0].has_pending_write());
    assert!(cluster.try_stop_replica(0));
}

#[test]
fn calls_continue_through_process_crashes_of_both_survivors() {
    let (mut cluster, mut owners) = start_without_third_zone(5);
    for slots in [&[0][..], &[1], &[1], &[0, 1]] {
        cluster.stream_entries(&owners, 2300);
        owners.push(cluster.start_call(20).0);
        slots
            .iter()
            .for_each(|&slot| cluster.kill_process(slot, false));
        cluster.stream_entries(&owners, 1000);
        slots.iter().for_each(|&slot| cluster.start_node(slot));
        cluster.wait_until(500, |cluster| {
            (owners.iter()).all(|&owner| cluster.count_pending_entries(owner) == 0)
        });
    }
    owners
        .into_iter()
        .for_each(|owner| cluster.finish_call(owner));
}

#[test]
fn crashed_process_does_not_resume_with_an_old_damaged_or_empty_disk() {
    for fault_index in 0..3 {
        let (mut cluster, owners) = start_without_third_zone(1);
        let snapshot = cluster.disks[0].snapshot();
        cluster.append_entry(owners[0], EntryKind::Record).unwrap();
        cluster.wait_until_durable(owners[0]);
        cluster.kill_process(0, false);
        match fault_index {
            0 => cluster.disks[0].restore(&snapshot),
            1 => assert!(cluster.disks[0].corrupt(1)),
            _ => cluster.disks[0].wipe(),
        }
        cluster.start_node(0);
        assert_call_has_no_quorum(&mut cluster, owners[0]);
        // The second process has an intact journal, but has recovered nothing.
        cluster.kill_process(0, false);
        cluster.start_node(0);
        assert_call_has_no_quorum(&mut cluster, owners[0]);
    }
}

#[test]
fn calls_continue_when_a_paused_replica_returns_after_another_has_failed() {
    let mut cluster = Cluster::start(1);
    let (owner, _) = cluster.start_call(100);
    cluster.is_paused[2] = true;
    cluster.stream_entries(&[owner], 20_000);
    cluster.kill_node(1, false);
    cluster.is_paused[2] = false;
    cluster.stream_entries(&[owner], 100);
    cluster.finish_call(owner);
}

#[test]
#[should_panic(expected = "the call has no quorum")]
fn known_issue_calls_continue_after_a_survivors_machine_crashes() {
    let (mut cluster, owners) = start_without_third_zone(1);
    cluster.kill_node(0, false);
    cluster.start_node(0);
    cluster.stream_entries(&owners, 100);
    cluster.run_for(8000);
    assert_eq!(
        cluster.count_pending_entries(owners[0]),
        0,
        "the call has no quorum"
    );
}
