use kiln_log::{AppendError, OpenError};

use crate::cluster::{Cluster, EntryKind, WRITERS};

#[test]
fn entries_are_durable_only_after_two_replicas_sync() {
    let mut cluster = Cluster::start(1);
    let (owner, _) = cluster.start_call(100);
    cluster.sync_probabilities = [1.0, 0.0, 0.0];
    cluster.append_entry(owner, EntryKind::Record).unwrap();
    cluster.run_for(1000);
    assert_eq!(cluster.count_pending_entries(owner), 1);
    cluster.sync_probabilities[2] = 1.0;
    cluster.wait_until_durable(owner);
}

#[test]
fn one_failed_replica_does_not_delay_acknowledgements() {
    let faults: [fn(&mut Cluster); 4] = [
        |cluster| cluster.kill_node(0, false),
        |cluster| cluster.is_paused[0] = true,
        |cluster| cluster.sync_probabilities[0] = 0.0,
        |cluster| cluster.disks[0].set_full(true),
    ];
    for inject_fault in faults {
        let mut cluster = Cluster::start(2);
        let (owner, _) = cluster.start_call(100);
        inject_fault(&mut cluster);
        for _ in 0..500 {
            cluster.append_entry(owner, EntryKind::Frame).unwrap();
            cluster.append_entry(owner, EntryKind::Record).unwrap();
            cluster.wait_until(20, |cluster| cluster.count_pending_entries(owner) == 0);
        }
    }
}

#[test]
fn slow_replica_overflows_its_buffer_then_catches_up() {
    let mut cluster = Cluster::start(3);
    let (owner, call_id) = cluster.start_call(100);
    cluster.is_paused[2] = true;
    cluster.stream_entries(&[owner], 10_000);
    assert_eq!(cluster.writers[&owner.0].statistics().replica_overflows, 1);
    cluster.is_paused[2] = false;
    cluster.stream_entries(&[owner], 1000);
    cluster.run_for(300);
    cluster.check_call_log(&cluster.get_replica(2).read_call(call_id).unwrap());
    cluster.kill_node(0, false);
    cluster.finish_call(owner);
}

#[test]
fn writer_without_a_quorum_refuses_calls_and_bounds_its_buffer() {
    let mut cluster = Cluster::start(4);
    let (owner, _) = cluster.start_call(100);
    cluster.kill_node(0, false);
    cluster.kill_node(1, false);
    cluster.run_for(100);
    let writer = cluster.writers.get_mut(&WRITERS[0]).unwrap();
    assert_eq!(
        writer.open_call(0, cluster.now).unwrap_err(),
        OpenError::NoQuorum
    );
    let error = (0..10_000).find_map(|_| cluster.append_entry(owner, EntryKind::Frame).err());
    assert_eq!(error, Some(AppendError::BufferFull));
    cluster.run_for(100);
    cluster.start_node(0);
    cluster.start_node(1);
    cluster.finish_call(owner);
}

#[test]
fn closed_call_refuses_appends() {
    let mut cluster = Cluster::start(5);
    let (owner, _) = cluster.start_call(100);
    cluster.append_entry(owner, EntryKind::Close).unwrap();
    assert_eq!(
        cluster.append_entry(owner, EntryKind::Frame),
        Err(AppendError::Closed)
    );
}

#[test]
fn stalled_disks_cause_backpressure_instead_of_retransmissions() {
    let mut cluster = Cluster::start(6);
    let (owner, _) = cluster.start_call(100);
    cluster.sync_probabilities = [0.0; 3];
    cluster.stream_entries(&[owner], 5000);
    assert!(cluster.get_replica(0).journals().usage().backlog_bytes < 32 << 10);
    cluster.sync_probabilities = [1.0; 3];
    cluster.finish_call(owner);
    assert_eq!(cluster.writers[&owner.0].statistics().retransmissions, 0);
    assert_eq!(cluster.orphans, []);
}

#[test]
fn group_with_two_draining_replicas_finishes_calls_but_opens_none() {
    let mut cluster = Cluster::start(7);
    let (owner, _) = cluster.start_call(100);
    for (slot, can_open) in [(0, true), (1, false)] {
        cluster.replicas[slot].as_mut().unwrap().start_drain();
        cluster.run_for(200);
        assert_eq!(cluster.writers[&owner.0].can_open(cluster.now), can_open);
    }
    cluster.finish_call(owner);
}

#[test]
fn releasing_congested_calls_does_not_build_an_unbounded_batch() {
    let mut cluster = Cluster::start(8);
    let owners = [(); 50].map(|()| cluster.open_call(WRITERS[0]));
    cluster.sync_probabilities = [0.0; 3];
    cluster.stream_entries(&owners, 3000);
    cluster.captured_messages = Some(Vec::new());
    owners
        .into_iter()
        .for_each(|owner| cluster.release_call(owner));
    cluster.run_for(100);
    let byte_count = cluster
        .captured_messages
        .iter()
        .flatten()
        .map(bytes::Bytes::len)
        .max();
    assert!(
        byte_count < Some(200 << 10),
        "a message has {byte_count:?} bytes"
    );
}

#[test]
fn slow_group_refuses_calls_and_is_not_loaded_further() {
    let mut cluster = Cluster::start(9);
    let owners = [(); 8].map(|()| cluster.open_call(WRITERS[0]));
    cluster.stream_entries(&owners, 200);
    // Replica 2 cannot recover, so it quickly rejects every run. The other two are slow.
    cluster.kill_node(2, false);
    cluster.network.blocked_routes.insert((2, 0));
    cluster.start_node(2);
    cluster.stream_entries(&owners, 500);
    cluster.sync_probabilities = [0.0, 0.0, 1.0];
    for _ in 0..20 {
        cluster.stream_entries(&owners, 200);
        (0..2).for_each(|slot| while cluster.disks[slot].complete_write() {});
    }
    let writer = &cluster.writers[&WRITERS[0]];
    assert!(!writer.can_open(cluster.now));
    assert_eq!(
        (
            writer.statistics().retransmissions,
            writer.statistics().replica_overflows
        ),
        (0, 0)
    );
    cluster.sync_probabilities = [1.0; 3];
    cluster.wait_until(5000, |cluster| {
        cluster.writers[&WRITERS[0]].can_open(cluster.now)
    });
    owners
        .into_iter()
        .for_each(|owner| cluster.finish_call(owner));
}
