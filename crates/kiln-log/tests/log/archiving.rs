use std::time::Duration;

use kiln_log::{OpenError, TakeoverError};

use crate::cluster::{Cluster, EntryKind, Owner, WRITERS};

#[test]
fn long_call_keeps_the_journal_flat_and_is_uploaded_once() {
    let mut cluster = Cluster::start(1);
    let (owner, call_id) = cluster.start_call(100);
    let (_idle_owner, _) = cluster.start_call(100);
    for _ in 0..60 {
        cluster.stream_entries(&[owner], 1000);
        let used_bytes = cluster.get_replica(0).journals().usage().used_bytes;
        assert!(
            used_bytes <= 128 << 10,
            "the journal has {used_bytes} bytes"
        );
    }
    cluster.run_for(300);
    cluster.check_call_log(&cluster.get_replica(0).read_call(call_id).unwrap());
    cluster.finish_call(owner);
    let frame_count: u64 = (0..3)
        .map(|slot| cluster.get_replica(slot).statistics().archived_frames)
        .sum();
    assert_eq!(frame_count, 3010);
}

#[test]
fn idle_journal_becomes_empty() {
    let mut cluster = Cluster::start(2);
    let (owner, _) = cluster.start_call(500);
    cluster.finish_call(owner);
    cluster.wait_until(70_000, |cluster| {
        (0..3).all(|slot| cluster.get_replica(slot).journals().usage().used_bytes == 0)
    });
}

#[test]
fn archive_outage_stops_admission_then_appends_and_loses_nothing() {
    let mut cluster = Cluster::start(3);
    cluster.archive.is_unavailable = true;
    let owners = [(); 10].map(|()| cluster.open_call(WRITERS[0]));
    cluster.stream_entries(&owners, 15_000);
    let writer = cluster.writers.get_mut(&WRITERS[1]).unwrap();
    assert_eq!(
        writer.open_call(0, cluster.now).unwrap_err(),
        OpenError::DiskFull
    );
    cluster.wait_until_durable(owners[0]);
    cluster.stream_entries(&owners, 10_000);
    assert!(cluster.count_pending_entries(owners[0]) > 100);
    for ownership in cluster.owners.values() {
        let logs = (0..3).filter_map(|slot| cluster.get_replica(slot).read_call(ownership.call_id));
        let readable_count = logs.map(|log| log.length.entry_count()).max();
        assert_eq!(readable_count, Some(ownership.durable_count));
    }
    cluster.archive.is_unavailable = false;
    owners
        .into_iter()
        .for_each(|owner| cluster.finish_call(owner));
    cluster.wait_until(5000, |cluster| {
        cluster.writers[&WRITERS[1]].can_open(cluster.now)
    });
}

#[test]
fn stale_replica_does_not_revive_an_archived_call() {
    let mut cluster = Cluster::start(4);
    let (owner, call_id) = cluster.start_call(200);
    cluster.kill_node(2, false);
    cluster.stream_entries(&[owner], 200);
    cluster.finish_call(owner);
    // Replicas 0 and 1 delete their segments and restart, so only the manifest knows of the close.
    cluster.run_for(70_000);
    cluster.archive.is_unavailable = true;
    (0..2).for_each(|slot| cluster.kill_node(slot, false));
    (0..3).for_each(|slot| cluster.start_node(slot));
    let claim = cluster.build_resume(call_id, 0, 1);
    assert_eq!(
        cluster.take_over(WRITERS[1], call_id, claim.clone()),
        Err(TakeoverError::Unavailable)
    );
    cluster.archive.is_unavailable = false;
    assert_eq!(
        cluster.take_over(WRITERS[1], call_id, claim),
        Err(TakeoverError::Closed)
    );
    cluster.wait_until_ready();
    assert_eq!(cluster.get_replica(2).call_count(), 0);
}

#[test]
fn slow_archive_stops_neither_admission_nor_appends() {
    let mut cluster = Cluster::start(5);
    let mut owners = Vec::new();
    for _ in 0..40 {
        owners.push(cluster.open_call(WRITERS[0]));
        cluster.run_for(40);
    }
    let append_frames = |cluster: &mut Cluster, round_count| {
        for _ in 0..round_count {
            for &owner in &owners {
                cluster.append_entry(owner, EntryKind::Frame).unwrap();
            }
            cluster.run_for(250);
            assert!(cluster.writers[&WRITERS[1]].can_open(cluster.now));
        }
    };
    cluster.pack_interval = Duration::from_millis(3200);
    append_frames(&mut cluster, 60);
    assert_eq!(cluster.count_pending_entries(owners[0]), 0);
    cluster.pack_interval = Duration::ZERO;
    append_frames(&mut cluster, 30);
    cluster.finish_call(owners[0]);
}

#[test]
fn parts_are_deferred_while_syncs_are_slow() {
    for seed in 0..8 {
        let mut cluster = Cluster::start(seed);
        let owner = cluster.open_call(WRITERS[0]);
        let list_packs = |cluster: &Cluster| cluster.archive.archive.list_packs(0..=0).unwrap();
        cluster.sync_probabilities = [0.0; 3];
        // Each sync takes 300 ms. Frames start once that has lasted for 1.5 s.
        for round in 0..20 {
            for _ in 0..15 {
                let kind = if round < 5 {
                    EntryKind::Record
                } else {
                    EntryKind::Frame
                };
                cluster.append_entry(owner, kind).unwrap();
                cluster.run_for(20);
            }
            (0..3).for_each(|slot| _ = cluster.disks[slot].complete_write());
        }
        assert_eq!(list_packs(&cluster), []);
        cluster.sync_probabilities = [1.0; 3];
        cluster.wait_until(2000, |cluster| !list_packs(cluster).is_empty());
    }
}

#[test]
fn remote_archive_gets_parts_once_and_on_time_while_syncs_are_slow() {
    let mut cluster = Cluster::start(6);
    (cluster.replicas.iter_mut().flatten()).for_each(|replica| replica.set_remote_archive(true));
    let (owner, _) = cluster.start_call(100);
    cluster.sync_probabilities = [0.0; 3];
    for _ in 0..50 {
        cluster.stream_entries(&[owner], 300);
        (0..3).for_each(|slot| while cluster.disks[slot].complete_write() {});
    }
    let statistics = [0, 1, 2].map(|slot| cluster.get_replica(slot).statistics());
    let archived_count: u64 = statistics
        .iter()
        .map(|replica| replica.archived_frames)
        .sum();
    let frame_count = statistics[0].appended_frames;
    assert!((frame_count - 150..=frame_count).contains(&archived_count));
}

#[test]
fn checkpoints_do_not_repeat_the_frames_that_arrive_during_a_slow_upload() {
    let mut cluster = Cluster::start(7);
    let (mut owner, call_id) = cluster.start_call(100);
    cluster.pack_interval = Duration::from_millis(2900);
    for resume_counter in 1..=8 {
        cluster.stream_entries(&[owner], 3700);
        cluster.release_call(owner);
        let claim = cluster.build_resume(call_id, 0, resume_counter);
        owner = cluster.take_over(WRITERS[0], call_id, claim).unwrap();
    }
    let statistics = cluster.get_replica(0).statistics();
    assert!((1..statistics.journal_bytes / 20).contains(&statistics.checkpoint_bytes));
}

#[test]
fn call_survives_a_power_loss_at_any_point_between_its_checkpoints() {
    let mut cluster = Cluster::start(8);
    let (mut owner, call_id) = cluster.start_call(100);
    for round in 1..=40 {
        cluster.stream_entries(&[owner], round * 220);
        (0..3).for_each(|slot| cluster.kill_node(slot, false));
        cluster.release_call(owner);
        (0..3).for_each(|slot| cluster.start_node(slot));
        cluster.wait_until_ready();
        let claim = cluster.build_resume(call_id, 0, round as u32);
        owner = cluster.take_over(WRITERS[0], call_id, claim).unwrap();
    }
    cluster.finish_call(owner);
}

#[test]
fn returning_replica_uploads_nothing_of_an_archived_call() {
    for is_restarted in [false, true] {
        let mut cluster = Cluster::start(9);
        let (owner, _) = cluster.start_call(1000);
        cluster.is_paused[2] = true;
        cluster
            .network
            .blocked_routes
            .extend([(0, 2), (1, 2), (owner.0, 2)]);
        cluster.finish_call(owner);
        cluster.run_for(20_000);
        let pack_ids = cluster.archive.archive.list_packs(0..=0);
        if is_restarted {
            cluster.kill_node(2, false);
            cluster.start_node(2);
        }
        cluster.is_paused[2] = false;
        cluster.wait_until(5000, |cluster| cluster.get_replica(2).call_count() == 0);
        assert_eq!(cluster.archive.archive.list_packs(0..=0), pack_ids);
    }
}

/// Streams `duration_ms` with 350 bytes of records a second, and returns one replica's checkpoint bytes.
fn measure_checkpoint_bytes(cluster: &mut Cluster, owners: &[Owner], duration_ms: u64) -> u64 {
    let start_bytes = cluster.get_replica(0).statistics().checkpoint_bytes;
    for _ in 0..duration_ms / 80 {
        for &owner in owners {
            cluster.append_entry(owner, EntryKind::Record).unwrap();
            cluster.append_entry(owner, EntryKind::Frame).unwrap();
        }
        cluster.run_for(80);
    }
    cluster.get_replica(0).statistics().checkpoint_bytes - start_bytes
}

#[test]
fn checkpoints_of_old_calls_cost_no_more_than_those_of_new_ones() {
    let mut cluster = Cluster::start_with_disks(1, kiln_store::MemoryDisk::default);
    let owners = [(); 4].map(|()| cluster.open_call(WRITERS[0]));
    let [new_bytes, _, old_bytes] =
        [(); 3].map(|()| measure_checkpoint_bytes(&mut cluster, &owners, 120_000));
    assert!(old_bytes < new_bytes * 5 / 4, "{old_bytes} and {new_bytes}");
}

#[test]
fn purge_deletes_the_checkpoints_that_long_calls_would_keep() {
    let mut cluster = Cluster::start_with_disks(1, kiln_store::MemoryDisk::default);
    let owners = [(); 4].map(|()| cluster.open_call(WRITERS[0]));
    measure_checkpoint_bytes(&mut cluster, &owners, 300_000);
    let replica = cluster.replicas[0].as_mut().unwrap();
    let segment = replica.journals().checkpoints.active_segment();
    replica.purge_archived_calls();
    measure_checkpoint_bytes(&mut cluster, &owners, 8_000);
    assert!(
        cluster
            .get_replica(0)
            .journals()
            .checkpoints
            .oldest_segment()
            > segment
    );
}

#[test]
fn restarted_replica_extends_its_checkpoints() {
    let mut cluster = Cluster::start_with_disks(1, kiln_store::MemoryDisk::default);
    let owners = [(); 4].map(|()| cluster.open_call(WRITERS[0]));
    // Each restart but the first replays checkpoints that several processes have written.
    for duration_ms in [20_000, 2_000, 3_000, 2_000, 6_000] {
        measure_checkpoint_bytes(&mut cluster, &owners, duration_ms);
        cluster.run_for(200);
        let call_ids = owners.map(|owner| cluster.owners[&owner].call_id);
        let list_heads = |cluster: &Cluster| {
            call_ids.map(|call_id| cluster.get_replica(0).read_call(call_id).unwrap().length)
        };
        let expected = list_heads(&cluster);
        cluster.kill_node(0, false);
        cluster.start_node(0);
        assert_eq!(list_heads(&cluster), expected);
        cluster.wait_until_ready();
    }
}
