use kiln_log::TakeoverError;
use kiln_store::{DiskSnapshot, MemoryDisk};

use crate::cluster::{Cluster, EntryKind, NODE_COUNT, OwnerState, WRITERS};

fn replace_first_replica(cluster: &mut Cluster) {
    cluster.kill_node(0, false);
    cluster.disks[0].wipe();
    cluster.start_node(0);
    cluster.wait_until_ready();
}

#[test]
fn replica_with_a_bad_disk_votes_only_after_reading_both_peers() {
    let disk_faults: [fn(&MemoryDisk, &DiskSnapshot); 3] = [
        |disk, _| disk.wipe(),
        |disk, snapshot| disk.restore(snapshot),
        |disk, _| assert!(disk.corrupt(1)),
    ];
    for damage_disk in disk_faults {
        let mut cluster = Cluster::start(1);
        let (owner, call_id) = cluster.start_call(200);
        let snapshot = cluster.disks[0].snapshot();
        // Only replicas 0 and 1 get the next entries.
        cluster.network.blocked_routes.insert((owner.0, 2));
        cluster.stream_entries(&[owner], 400);
        cluster.kill_node(owner.0, false);
        cluster.kill_node(0, false);
        damage_disk(&cluster.disks[0], &snapshot);
        cluster.is_paused[1] = true;
        cluster.start_node(0);
        let claim = cluster.build_resume(call_id, 0, 1);
        assert_eq!(
            cluster.take_over(WRITERS[1], call_id, claim.clone()),
            Err(TakeoverError::Unavailable)
        );
        assert!(!cluster.get_replica(0).is_ready());

        cluster.is_paused[1] = false;
        cluster.wait_until_ready();
        cluster.kill_node(1, false);
        let owner = cluster.take_over(WRITERS[1], call_id, claim).unwrap();
        cluster.finish_call(owner);
    }
}

#[test]
fn vote_of_a_dead_incarnation_does_not_complete_a_quorum() {
    let mut cluster = Cluster::start(2);
    let (owner, _) = cluster.start_call(200);
    cluster
        .network
        .blocked_routes
        .extend([(owner.0, 1), (owner.0, 2)]);
    cluster.append_entry(owner, EntryKind::Record).unwrap();
    cluster.run_for(40);
    // The writer has the vote of replica 0, and does not learn that it lost the record.
    cluster.network.blocked_routes.insert((0, owner.0));
    replace_first_replica(&mut cluster);
    cluster.network.blocked_routes.remove(&(owner.0, 1));
    cluster.run_for(500);
    assert_eq!(cluster.count_pending_entries(owner), 1);
    cluster.network.blocked_routes.clear();
    cluster.finish_call(owner);
}

#[test]
fn wiped_replica_recovers_its_promise() {
    let mut cluster = Cluster::start(3);
    let (old_owner, call_id) = cluster.start_call(200);
    cluster.is_paused[old_owner.0] = true;
    cluster
        .network
        .blocked_routes
        .extend([(WRITERS[1], 2), (old_owner.0, 1)]);
    cluster.resume_call(WRITERS[1], call_id, 0, 1);
    cluster.kill_node(WRITERS[1], false);
    cluster.kill_node(0, false);
    cluster.disks[0].wipe();
    cluster.start_node(0);
    cluster.is_paused[old_owner.0] = false;
    cluster.append_entry(old_owner, EntryKind::Record).unwrap();
    cluster.wait_until(2000, |cluster| {
        cluster.owners[&old_owner].state == OwnerState::Fenced
    });
    assert_eq!(cluster.count_pending_entries(old_owner), 1);
}

#[test]
fn calls_survive_a_power_loss_of_every_node() {
    // The durations cover states before and after parts, checkpoints and segment deletions.
    for duration_ms in (300..9000).step_by(700) {
        let mut cluster = Cluster::start(duration_ms);
        let (owner, call_id) = cluster.start_call(100);
        cluster.stream_entries(&[owner], duration_ms);
        (0..NODE_COUNT).for_each(|node| cluster.kill_node(node, false));
        (0..NODE_COUNT).for_each(|node| cluster.start_node(node));
        let owner = cluster.resume_call(WRITERS[1], call_id, 0, 1);
        cluster.finish_call(owner);
    }
}

#[test]
fn rolling_replacement_keeps_the_owner() {
    let mut cluster = Cluster::start(5);
    let (owner, _) = cluster.start_call(3000);
    for slot in 0..3 {
        cluster.kill_node(slot, false);
        cluster.disks[slot].wipe();
        cluster.stream_entries(&[owner], 1000);
        cluster.start_node(slot);
        cluster.stream_entries(&[owner], 1000);
        assert!(cluster.get_replica(slot).is_ready());
    }
    cluster.finish_call(owner);
}

#[test]
fn writer_discards_the_votes_of_a_closed_connection() {
    let mut cluster = Cluster::start(6);
    let (owner, call_id) = cluster.start_call(200);
    cluster
        .network
        .blocked_routes
        .extend([(owner.0, 1), (owner.0, 2)]);
    cluster.append_entry(owner, EntryKind::Record).unwrap();
    cluster.run_for(40);
    replace_first_replica(&mut cluster);
    // Replica 0 can now get the record only from the writer.
    cluster.network.blocked_routes = [(1, 0), (1, 2), (owner.0, 2)].into();
    cluster.wait_until_durable(owner);
    cluster.kill_node(owner.0, false);
    cluster.kill_node(1, false);
    let owner = cluster.resume_call(WRITERS[1], call_id, 0, 1);
    cluster.finish_call(owner);
}

#[test]
fn wiped_replica_recovers_a_promise_whose_term_has_not_started() {
    let mut cluster = Cluster::start(7);
    let (old_owner, call_id) = cluster.start_call(200);
    cluster.is_paused[old_owner.0] = true;
    cluster
        .network
        .blocked_routes
        .extend([(WRITERS[1], 2), (old_owner.0, 1)]);
    cluster.start_takeover(WRITERS[1], call_id, cluster.build_resume(call_id, 0, 1));
    cluster.wait_until(100, |cluster| {
        (0..2).all(|slot| cluster.get_replica(slot).statistics().granted_fences == 1)
    });
    cluster.is_paused[WRITERS[1]] = true;
    cluster.run_for(40);
    cluster.kill_node(0, true);
    cluster.disks[0].wipe();
    cluster.start_node(0);
    cluster.wait_until_ready();
    cluster.is_paused[old_owner.0] = false;
    cluster.append_entry(old_owner, EntryKind::Record).unwrap();
    cluster.wait_until(3000, |cluster| {
        cluster.owners[&old_owner].state == OwnerState::Fenced
    });
    assert_eq!(cluster.count_pending_entries(old_owner), 1);
}

#[test]
fn entries_lost_from_two_disks_are_reported() {
    let mut cluster = Cluster::start(8);
    cluster.archive.is_unavailable = true;
    let (owner, call_id) = cluster.start_call(100);
    cluster.kill_node(2, false);
    cluster.stream_entries(&[owner], 900);
    cluster.run_for(300);
    let durable_count = cluster.owners[&owner].durable_count;
    (0..NODE_COUNT).for_each(|node| cluster.kill_node(node, false));
    (0..2).for_each(|slot| assert!(cluster.disks[slot].corrupt(slot as u64)));
    cluster.archive.is_unavailable = false;
    (0..3).for_each(|slot| cluster.start_node(slot));
    cluster.wait_until_ready();
    let replicas = [0, 1, 2].map(|slot| cluster.get_replica(slot));
    assert!(
        replicas
            .iter()
            .any(|replica| replica.statistics().damaged_calls == 1)
    );
    for replica in replicas {
        let kept_count = replica.get_log_head(call_id).unwrap().1.entry_count();
        assert_eq!(
            kept_count + replica.read_call(call_id).unwrap().lost_entry_count,
            durable_count
        );
    }
}

/// Removes the last 2 s from the only two journals that have them, and counts the reports.
fn count_reports_of_lost_journal_ends(kill: fn(&mut Cluster, usize, bool)) -> u64 {
    let mut cluster = Cluster::start(8);
    cluster.archive.is_unavailable = true;
    let (owner, _) = cluster.start_call(100);
    cluster.kill_node(2, false);
    let snapshots = cluster.disks.each_ref().map(MemoryDisk::snapshot);
    cluster.stream_entries(&[owner], 2000);
    (0..NODE_COUNT).for_each(|node| kill(&mut cluster, node, false));
    (0..2).for_each(|slot| cluster.disks[slot].restore(&snapshots[slot]));
    cluster.archive.is_unavailable = false;
    (0..3).for_each(|slot| cluster.start_node(slot));
    cluster.wait_until_ready();
    (0..3)
        .map(|slot| cluster.get_replica(slot).statistics().damaged_calls)
        .sum()
}

#[test]
fn entries_lost_from_the_ends_of_two_journals_are_reported() {
    assert!(count_reports_of_lost_journal_ends(Cluster::kill_process) > 0);
}

#[test]
#[should_panic(expected = "the loss is not reported")]
fn known_issue_entries_lost_from_the_ends_of_two_journals_are_reported_after_a_reboot() {
    let report_count = count_reports_of_lost_journal_ends(Cluster::kill_node);
    assert!(report_count > 0, "the loss is not reported");
}

#[test]
fn opens_that_every_replica_has_lost_are_given_up() {
    let mut cluster = Cluster::start(13);
    (0..3).for_each(|slot| cluster.kill_node(slot, false));
    let owners = [(); 3].map(|()| cluster.open_call(WRITERS[0]));
    cluster.stream_entries(&owners, 100);
    (0..3).for_each(|slot| cluster.start_node(slot));
    cluster.run_for(2000);
    for _ in 0..100 {
        cluster.run_for(20);
        assert!(cluster.writers[&WRITERS[0]].can_open(cluster.now));
    }
    for owner in owners {
        assert_eq!(cluster.owners[&owner].state, OwnerState::Fenced);
    }
}
