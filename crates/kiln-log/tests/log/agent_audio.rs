//! The agent's audio, which normally reaches the archive through one replica's memory.

use kiln_log::{AgentAudioCopies, Claim};
use kiln_protocol::frame::AgentFrame;
use rand::Rng;
use zerocopy::FromZeros;

use crate::cluster::{Cluster, EntryKind, Owner, WRITERS};

fn count_journal_bytes(cluster: &Cluster) -> u64 {
    (0..3)
        .map(|slot| cluster.get_replica(slot).statistics().journal_bytes)
        .sum()
}

/// Returns the journal bytes of a call in which the agent speaks for all of 20 s.
fn measure_journal_bytes(copies: Option<AgentAudioCopies>) -> u64 {
    let mut cluster = Cluster::start(1);
    let (owner, _) = cluster.start_call(100);
    for _ in 0..40 {
        if let Some(copies) = copies {
            let writer = cluster.writers.get_mut(&owner.0).unwrap();
            writer.attach_agent_frames(owner.1, &[AgentFrame::new_zeroed(); 25], copies);
        }
        cluster.stream_entries(&[owner], 500);
    }
    count_journal_bytes(&cluster)
}

#[test]
fn only_audio_that_asks_for_it_is_journaled() {
    let copies = [AgentAudioCopies::Uploader, AgentAudioCopies::Journals].map(Some);
    let [uploader_bytes, journal_bytes] = copies.map(measure_journal_bytes);
    let silent_bytes = measure_journal_bytes(None);
    assert!(uploader_bytes < silent_bytes * 21 / 20);
    assert!(journal_bytes > silent_bytes + 3 * 1000 * 160);
}

#[test]
fn audio_that_follows_the_last_part_gets_a_part_of_its_own() {
    let mut cluster = Cluster::start(1);
    let (owner, call_id) = cluster.start_call(500);
    cluster.run_for(5_000);
    let frames = [AgentFrame::new_zeroed(); 3];
    let writer = cluster.writers.get_mut(&owner.0).unwrap();
    writer.attach_agent_frames(owner.1, &frames, AgentAudioCopies::Uploader);
    writer.attach_agent_frames(owner.1, &frames, AgentAudioCopies::Journals);
    cluster.finish_call(owner);
    let archive = &cluster.archive.archive;
    let manifest = archive.read_manifest(call_id).unwrap().unwrap();
    let sent_frames = archive.read_sent_frames(&manifest.parts).unwrap();
    let own_frames = sent_frames.iter().filter(|frame| frame.epoch.term == 0);
    assert_eq!(own_frames.count(), 6);
}

/// Starts one fault, which `heal_cluster` ends. A replica's slot is `seed % 3`.
fn inject_fault(cluster: &mut Cluster, seed: u64) {
    let (slot, other_slot) = (seed as usize % 3, (seed as usize + 1) % 3);
    let blocked_routes = &mut cluster.network.blocked_routes;
    match seed / 3 % 8 {
        0 => cluster.kill_node(slot, false),
        1 => cluster.is_paused[slot] = true,
        2 => cluster.archive.is_unavailable = true,
        3 => cluster.hung_archive_slot = Some(slot),
        4 => blocked_routes.extend([(slot, other_slot), (other_slot, slot)]),
        5 => blocked_routes.extend((0..3).flat_map(|peer| [(slot, peer), (peer, slot)])),
        6 => blocked_routes.extend(
            WRITERS
                .iter()
                .flat_map(|&node| [(node, slot), (slot, node)]),
        ),
        _ => cluster.stop_replica(slot),
    }
}

fn heal_cluster(cluster: &mut Cluster) {
    cluster.network.blocked_routes.clear();
    (cluster.archive.is_unavailable, cluster.hung_archive_slot) = (false, None);
    cluster.is_paused = Default::default();
    (0..3).for_each(|slot| cluster.start_node(slot));
}

#[test]
fn no_single_fault_of_a_replica_the_network_or_the_archive_loses_audio() {
    for seed in 0..192 {
        let mut cluster = Cluster::start(seed);
        let mut owners = Vec::from_iter((0..6).map(|index| cluster.open_call(WRITERS[index % 3])));
        let call_ids = Vec::from_iter(owners.iter().map(|owner| cluster.owners[owner].call_id));
        // One call closes after each phase.
        for phase in 0..6 {
            match phase {
                1 => inject_fault(&mut cluster, seed),
                4 => heal_cluster(&mut cluster),
                _ => {}
            }
            let duration_ms = [300, 3_000][cluster.rng.random_range(0..2)];
            let duration_ms = cluster.rng.random_range(20..duration_ms);
            cluster.stream_entries(&owners, duration_ms);
            let owner = owners.swap_remove(cluster.rng.random_range(0..owners.len()));
            cluster.append_entry(owner, EntryKind::Close).unwrap();
        }
        for call_id in call_ids {
            cluster.wait_until(30_000, |cluster| {
                cluster.archive.archive.has_manifest(call_id).unwrap()
            });
            let log = cluster.read_archived_call(call_id);
            assert_eq!(cluster.list_lost_agent_frames(&log), [0; 0], "seed {seed}");
        }
    }
}

/// Moves a call to `node`, and streams 4 s of it.
fn move_call(cluster: &mut Cluster, owner: Owner, node: usize, resume_counter: u32) -> Owner {
    let claim: Claim = cluster.build_resume(cluster.owners[&owner].call_id, 0, resume_counter);
    let owner = (cluster.take_over(node, cluster.owners[&owner].call_id, claim)).unwrap();
    cluster.stream_entries(&[owner], 4_000);
    owner
}

#[test]
fn loss_of_the_writers_zone_loses_only_the_audio_that_it_has_not_sent() {
    // After the move, the call's uploader is in the writer's zone for half of the seeds.
    for seed in 0..12 {
        let mut cluster = Cluster::start(seed);
        let (owner, call_id) = cluster.start_call(1_000);
        let owner = move_call(&mut cluster, owner, WRITERS[1], 1);
        let end_index = cluster.owners[&owner].appended_count;
        cluster.kill_node(WRITERS[1], false);
        cluster.kill_node(1, false);
        let claim = cluster.build_resume(call_id, 0, 2);
        let owner = cluster.take_over(WRITERS[2], call_id, claim).unwrap();
        cluster.stream_entries(&[owner], 1_000);
        cluster.finish_call(owner);
        let lost_indexes = cluster.list_lost_agent_frames(&cluster.read_archived_call(call_id));
        assert!(
            (lost_indexes.iter()).all(|index| (end_index - 12..end_index).contains(index)),
            "seed {seed}: {lost_indexes:?} of {end_index}"
        );
    }
}

/// Restarts a replica, lets the writer exit 2 s later, and counts the agent frames that are lost.
fn count_frames_lost_at_exit(seed: u64, is_broadcast: bool) -> usize {
    let mut cluster = Cluster::start(seed);
    let (owner, call_id) = cluster.start_call(2_000);
    cluster.stop_replica(seed as usize % 3);
    cluster.start_node(seed as usize % 3);
    cluster.wait_until_ready();
    cluster.stream_entries(&[owner], 2_000);
    if is_broadcast {
        let writer = cluster.writers.get_mut(&owner.0).unwrap();
        writer.broadcast_call_audio(owner.1);
    }
    cluster.run_for(300);
    cluster.kill_node(owner.0, true);
    let claim = cluster.build_resume(call_id, 0, 1);
    let owner = cluster.take_over(WRITERS[2], call_id, claim).unwrap();
    cluster.stream_entries(&[owner], 1_000);
    cluster.finish_call(owner);
    let log = cluster.read_archived_call(call_id);
    cluster.list_lost_agent_frames(&log).len()
}

#[test]
fn broadcast_before_a_writers_exit_restores_the_audio_of_a_restarted_uploader() {
    let count_lost_frames = |is_broadcast| -> usize {
        (0..24)
            .map(|seed| count_frames_lost_at_exit(seed, is_broadcast))
            .sum()
    };
    assert!(count_lost_frames(false) > 0);
    assert_eq!(count_lost_frames(true), 0);
}

#[test]
fn restarted_uploader_gets_the_audio_that_its_peers_hold_of_an_exited_writer() {
    // The replica stops either before or after the broadcast.
    for seed in 0..48 {
        let (slot, is_stopped_first) = (seed as usize % 3, seed % 2 == 0);
        let mut cluster = Cluster::start(seed);
        let (owner, call_id) = cluster.start_call(2_000);
        if is_stopped_first {
            cluster.stop_replica(slot);
        }
        let writer = cluster.writers.get_mut(&owner.0).unwrap();
        writer.broadcast_call_audio(owner.1);
        cluster.run_for(100);
        cluster.kill_node(owner.0, false);
        let claim = cluster.build_resume(call_id, 0, 1);
        let owner = cluster.take_over(WRITERS[2], call_id, claim).unwrap();
        if !is_stopped_first {
            cluster.stop_replica(slot);
        }
        cluster.stream_entries(&[owner], 300);
        cluster.start_node(slot);
        cluster.stream_entries(&[owner], 5_000);
        cluster.finish_call(owner);
        let log = cluster.read_archived_call(call_id);
        assert_eq!(cluster.list_lost_agent_frames(&log), [0; 0], "seed {seed}");
    }
}
