//! Frames and records that wait for the archive on disk.

use kiln_log::CallLog;
use kiln_protocol::CallId;

use crate::cluster::{Cluster, EntryKind, Owner, WRITERS};

/// Returns three open calls and a closed one, none of which has archived its last 20 s.
fn build_backlog() -> (Cluster, [Owner; 3], CallId) {
    let mut cluster = Cluster::start(1);
    let [closed_owner, open_owners @ ..] = [(); 4].map(|()| cluster.open_call(WRITERS[0]));
    let owners = [&open_owners[..], &[closed_owner]].concat();
    cluster.stream_entries(&owners, 2000);
    cluster.archive.is_unavailable = true;
    cluster.stream_entries(&owners, 20_000);
    let closed_id = cluster.owners[&closed_owner].call_id;
    cluster
        .append_entry(closed_owner, EntryKind::Close)
        .unwrap();
    cluster.wait_until_durable(closed_owner);
    cluster.release_call(closed_owner);
    cluster.stream_entries(&open_owners, 5000);
    (cluster, open_owners, closed_id)
}

fn finish_backlog(cluster: &mut Cluster, owners: [Owner; 3], closed_id: CallId) {
    cluster.archive.is_unavailable = false;
    cluster.stream_entries(&owners, 4000);
    assert!(cluster.archive.archive.has_manifest(closed_id).unwrap());
    cluster.check_archived_call(closed_id);
    owners
        .into_iter()
        .for_each(|owner| cluster.finish_call(owner));
}

#[test]
fn backlog_is_held_by_the_disk_and_uploaded_whole() {
    let (mut cluster, owners, closed_id) = build_backlog();
    cluster.run_for(300);
    let read_calls = |cluster: &Cluster| -> Vec<CallLog> {
        let call_ids = cluster.histories.keys();
        call_ids
            .filter_map(|&call_id| cluster.get_replica(0).read_call(call_id))
            .collect()
    };
    assert_eq!(
        read_calls(&cluster)
            .iter()
            .inspect(|log| cluster.check_call_log(log))
            .count(),
        4
    );
    cluster.disks[0].wipe();
    assert!(
        read_calls(&cluster).is_empty(),
        "the backlog must not be in memory"
    );
    cluster.kill_node(0, false);
    finish_backlog(&mut cluster, owners, closed_id);
    assert!(cluster.get_replica(1).journals().usage().used_bytes < 200 << 10);
}

#[test]
fn idle_open_calls_leave_memory_and_continue_after_the_outage() {
    let (mut cluster, mut owners, closed_id) = build_backlog();
    let get_journal_bytes =
        |cluster: &Cluster| cluster.get_replica(0).journals().usage().used_bytes;
    cluster.run_for(17_000);
    assert_eq!(cluster.get_replica(0).count_resident_records(), 0);
    cluster.stream_entries(&owners[..1], 6000);
    let call_id = cluster.owners[&owners[1]].call_id;
    owners[1] = cluster.resume_call(WRITERS[1], call_id, 0, 1);
    let backlog_bytes = get_journal_bytes(&cluster);

    cluster.archive.is_unavailable = false;
    cluster.run_for(10_000);
    for slot in 0..3 {
        let entries = &cluster.get_replica(slot).journals().entries;
        assert!(entries.usage().used_bytes < backlog_bytes / 20);
    }
    finish_backlog(&mut cluster, owners, closed_id);
}

#[test]
fn call_that_closes_while_it_is_evicted_is_archived_whole() {
    let (mut cluster, owners, _) = build_backlog();
    cluster.run_for(17_000);
    cluster.archive.is_unavailable = false;
    owners
        .into_iter()
        .for_each(|owner| cluster.finish_call(owner));
}

#[test]
fn idle_journal_does_not_grow_during_an_outage() {
    let (mut cluster, owners, _) = build_backlog();
    for owner in owners {
        cluster.append_entry(owner, EntryKind::Close).unwrap();
        cluster.wait_until_durable(owner);
        cluster.release_call(owner);
    }
    cluster.run_for(5000);
    let get_segment =
        |cluster: &Cluster| cluster.get_replica(0).journals().entries.active_segment();
    let expected_segment = get_segment(&cluster);
    cluster.run_for(65_000);
    assert_eq!(get_segment(&cluster), expected_segment);
}

#[test]
fn backlog_survives_the_replacement_of_every_disk_and_a_power_loss() {
    let (mut cluster, owners, closed_id) = build_backlog();
    for slot in 0..3 {
        cluster.kill_node(slot, false);
        cluster.disks[slot] = kiln_store::MemoryDisk::new(16 << 10, 8 << 20);
        cluster.start_node(slot);
        cluster.wait_until_ready();
        cluster.stream_entries(&owners, 4000);
    }
    (0..3).for_each(|slot| cluster.kill_node(slot, false));
    (0..3).for_each(|slot| cluster.start_node(slot));
    cluster.run_for(4000);
    finish_backlog(&mut cluster, owners, closed_id);
}

#[test]
fn power_loss_at_any_point_of_the_drain_loses_nothing() {
    for drain_ms in (200..2400).step_by(200) {
        let (mut cluster, owners, closed_id) = build_backlog();
        cluster.archive.is_unavailable = false;
        cluster.stream_entries(&owners, drain_ms);
        (0..3).for_each(|slot| cluster.kill_node(slot, false));
        (0..3).for_each(|slot| cluster.start_node(slot));
        finish_backlog(&mut cluster, owners, closed_id);
    }
}

#[test]
fn new_owner_reads_evicted_frames_during_the_outage() {
    let (mut cluster, mut owners, closed_id) = build_backlog();
    let call_id = cluster.owners[&owners[0]].call_id;
    let owner = cluster.resume_call(WRITERS[1], call_id, 0, 1);
    cluster.read_frames(owner, 333);
    cluster.wait_until(100, |cluster| {
        cluster.owners[&owner].first_frame_read == Some(333)
    });
    owners[0] = owner;
    finish_backlog(&mut cluster, owners, closed_id);
}

#[test]
fn hundreds_of_closed_calls_are_recovered_and_archived_once_after_an_outage() {
    let mut cluster = Cluster::start(2);
    let replace_disk = |cluster: &mut Cluster, slot: usize| {
        cluster.kill_node(slot, false);
        cluster.disks[slot] = kiln_store::MemoryDisk::new(16 << 10, 64 << 20);
        cluster.start_node(slot);
        cluster.wait_until_ready();
        cluster.run_for(4000);
    };
    (0..3).for_each(|slot| replace_disk(&mut cluster, slot));
    cluster.archive.is_unavailable = true;
    for _ in 0..60 {
        let owners = [(); 10].map(|()| cluster.open_call(WRITERS[0]));
        cluster.stream_entries(&owners, 200);
        owners
            .iter()
            .for_each(|&owner| cluster.append_entry(owner, EntryKind::Close).unwrap());
        cluster.run_for(40);
        owners
            .into_iter()
            .for_each(|owner| cluster.release_call(owner));
    }
    cluster.run_for(4000);
    replace_disk(&mut cluster, 0);
    cluster.archive.is_unavailable = false;
    cluster.wait_until(20_000, |cluster| {
        (0..3).all(|slot| cluster.get_replica(slot).call_count() == 0)
    });
    cluster
        .histories
        .keys()
        .for_each(|&call_id| cluster.check_archived_call(call_id));
    let frame_count: u64 = (0..3)
        .map(|slot| cluster.get_replica(slot).statistics().archived_frames)
        .sum();
    assert!(frame_count < 6600, "{frame_count} uploads of 6000 frames");
}

#[test]
fn peers_archive_the_calls_of_a_replica_whose_requests_hang() {
    for restarts in [false, true] {
        let mut cluster = Cluster::start(1);
        let owners = [(); 9].map(|()| cluster.open_call(WRITERS[0]));
        cluster.stream_entries(&owners, 1000);
        cluster.hung_archive_slot = Some(0);
        if restarts {
            cluster.kill_node(0, false);
            cluster.start_node(0);
        }
        // The outage gives every replica a backlog.
        cluster.archive.is_unavailable = true;
        cluster.stream_entries(&owners, 14_000);
        cluster.archive.is_unavailable = false;
        for owner in owners {
            cluster.finish_call(owner);
        }
        assert!(cluster.get_replica(0).statistics().archive_errors > 0);
    }
}

#[test]
fn call_that_exceeds_the_message_limit_is_recovered_during_an_outage() {
    let mut cluster = Cluster::start_with_disks(1, kiln_store::MemoryDisk::default);
    cluster.archive.is_unavailable = true;
    let (owner, call_id) = cluster.start_call(100);
    while cluster.get_replica(0).statistics().journal_bytes < 70 << 20 {
        let agent_frames = [zerocopy::FromZeros::new_zeroed(); 60];
        let writer = cluster.writers.get_mut(&owner.0).unwrap();
        writer.attach_agent_frames(owner.1, &agent_frames, kiln_log::AgentAudioCopies::Journals);
        cluster.append_entry(owner, EntryKind::Frame).unwrap();
        cluster.run_for(8);
    }
    cluster.wait_until_durable(owner);
    cluster.kill_node(0, false);
    cluster.disks[0].wipe();
    cluster.start_node(0);
    cluster.wait_until_ready();
    let [recovered, expected] = [0, 1].map(|slot| cluster.get_replica(slot).get_log_head(call_id));
    assert_eq!(recovered, expected);
}

#[test]
fn restart_in_an_outage_keeps_the_records_of_closed_calls_out_of_memory() {
    let (mut cluster, owners, closed_id) = build_backlog();
    let record_count = cluster.get_replica(0).count_resident_records();
    for slot in [0, 1, 2, 0] {
        cluster.kill_node(slot, false);
        cluster.start_node(slot);
        assert!(cluster.get_replica(slot).count_resident_records() <= record_count);
        cluster.wait_until_ready();
        cluster.run_for(4000);
    }
    finish_backlog(&mut cluster, owners, closed_id);
}
