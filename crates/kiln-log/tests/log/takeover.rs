use std::time::Duration;

use kiln_log::{AppendError, Claim, TakeoverError};
use kiln_protocol::CallId;

use crate::cluster::{Cluster, EntryKind, OwnerState, STEP_MS, WRITERS};

#[test]
fn paused_owner_is_fenced_when_it_wakes() {
    let mut cluster = Cluster::start(1);
    let (old_owner, call_id) = cluster.start_call(1000);
    cluster.append_entry(old_owner, EntryKind::Record).unwrap();
    cluster.is_paused[old_owner.0] = true;
    let new_owner = cluster.resume_call(WRITERS[1], call_id, 0, 1);
    cluster.is_paused[old_owner.0] = false;
    cluster.wait_until(100, |cluster| {
        cluster.owners[&old_owner].state == OwnerState::Fenced
    });
    assert_eq!(cluster.count_pending_entries(old_owner), 1);
    assert_eq!(
        cluster.append_entry(old_owner, EntryKind::Frame),
        Err(AppendError::NotOwner)
    );
    cluster.finish_call(new_owner);
}

#[test]
fn invalid_claims_do_not_disturb_the_owner() {
    let mut cluster = Cluster::start(2);
    let (_, call_id) = cluster.start_call(100);
    let owner = cluster.resume_call(WRITERS[1], call_id, 0, 2);
    let cases = [
        (
            cluster.build_resume(call_id, 0, 1),
            TakeoverError::StaleClaim,
        ),
        (
            Claim::Resume {
                token: "wrong".into(),
                leg: 9,
                resume_counter: 0,
            },
            TakeoverError::InvalidToken,
        ),
        (Claim::Orphan, TakeoverError::NotOrphaned),
    ];
    for (claim, expected) in cases {
        assert_eq!(cluster.take_over(WRITERS[2], call_id, claim), Err(expected));
    }
    cluster.finish_call(owner);
}

#[test]
fn new_leg_excludes_older_legs() {
    let mut cluster = Cluster::start(3);
    let (_, call_id) = cluster.start_call(100);
    let owner = cluster.resume_call(WRITERS[1], call_id, 1, 0);
    assert_eq!(
        cluster.owners[&owner].state,
        OwnerState::Owning { term: 2, leg: 1 }
    );
    let result = cluster.take_over(WRITERS[2], call_id, cluster.build_resume(call_id, 0, 99));
    assert_eq!(result, Err(TakeoverError::StaleClaim));
}

#[test]
fn raised_claim_refuses_the_resume_of_a_former_owner() {
    let mut cluster = Cluster::start(3);
    let (owner, call_id) = cluster.start_call(100);
    cluster
        .writers
        .get_mut(&owner.0)
        .unwrap()
        .raise_claim(owner.1, call_id, 1);
    cluster.stream_entries(&[owner], 100);
    let result = cluster.take_over(WRITERS[2], call_id, cluster.build_resume(call_id, 0, 99));
    assert_eq!(result, Err(TakeoverError::StaleClaim));
    cluster.finish_call(owner);
}

#[test]
fn takeover_reports_unknown_closed_and_unavailable_calls() {
    let mut cluster = Cluster::start(4);
    let (owner, call_id) = cluster.start_call(100);
    let claim = cluster.build_resume(call_id, 0, 1);
    cluster.finish_call(owner);
    let cases = [
        (call_id, TakeoverError::Closed),
        (CallId::new(0, 0, 1), TakeoverError::NotFound),
        (CallId::new(0, 7, 1), TakeoverError::Unavailable),
    ];
    for (call_id, expected) in cases {
        assert_eq!(
            cluster.take_over(WRITERS[1], call_id, claim.clone()),
            Err(expected)
        );
    }
}

#[test]
fn replica_that_missed_the_whole_call_completes_a_quorum() {
    let mut cluster = Cluster::start(5);
    cluster.network.blocked_routes.insert((WRITERS[0], 2));
    let (_, call_id) = cluster.start_call(4000);
    cluster.kill_node(WRITERS[0], false);
    cluster.kill_node(0, false);
    let owner = cluster.resume_call(WRITERS[1], call_id, 0, 1);
    cluster.finish_call(owner);
}

#[test]
fn new_owner_reads_frames_from_memory_and_from_the_archive() {
    let mut cluster = Cluster::start(6);
    let (_, call_id) = cluster.start_call(6000);
    let owner = cluster.resume_call(WRITERS[1], call_id, 0, 1);
    for first_frame in [295, 10, 300] {
        cluster.read_frames(owner, first_frame);
        cluster.wait_until(1000, |cluster| {
            cluster.owners[&owner].first_frame_read == Some(first_frame)
        });
    }
}

#[test]
fn orphan_is_adopted_and_can_still_be_resumed() {
    let mut cluster = Cluster::start(7);
    let (_, call_id) = cluster.start_call(100);
    cluster.run_for(10_000);
    assert_eq!(
        cluster.orphans,
        [],
        "an idle call with a live writer is not an orphan"
    );
    cluster.kill_node(WRITERS[0], false);
    cluster.wait_until(350, |cluster| cluster.orphans.len() == 3);
    assert_eq!(
        cluster.orphans,
        [(cluster.orphans[0].0, call_id); 3],
        "the replicas must choose the same writer"
    );
    cluster
        .take_over(WRITERS[1], call_id, Claim::Orphan)
        .unwrap();
    let owner = cluster.resume_call(WRITERS[2], call_id, 0, 1);
    cluster.finish_call(owner);
}

#[test]
fn restarted_replicas_report_an_orphan_after_the_writer_silence_timeout() {
    let mut cluster = Cluster::start(7);
    cluster.start_call(100);
    cluster.kill_node(WRITERS[0], false);
    (0..3).for_each(|index| cluster.kill_node(index, false));
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.run_for(1950);
    assert_eq!(cluster.orphans, []);
    cluster.wait_until(350, |cluster| !cluster.orphans.is_empty());
}

#[test]
fn restarted_replica_does_not_block_an_adoption() {
    let mut cluster = Cluster::start(7);
    let (_, call_id) = cluster.start_call(100);
    cluster.kill_node(WRITERS[0], false);
    cluster.kill_node(0, false);
    cluster.start_node(0);
    cluster.wait_until_ready();
    cluster.run_for(400);
    // The only remaining quorum includes the restarted replica.
    cluster.kill_node(1, false);
    cluster
        .take_over(WRITERS[1], call_id, Claim::Orphan)
        .unwrap();
}

#[test]
fn frame_read_waits_for_an_unavailable_archive() {
    let mut cluster = Cluster::start(8);
    let (_, call_id) = cluster.start_call(6000);
    cluster.archive.is_unavailable = true;
    let owner = cluster.resume_call(WRITERS[1], call_id, 0, 1);
    cluster.read_frames(owner, 0);
    cluster.run_for(2000);
    assert_eq!(cluster.owners[&owner].first_frame_read, None);
    cluster.archive.is_unavailable = false;
    cluster.wait_until(1000, |cluster| {
        cluster.owners[&owner].first_frame_read == Some(0)
    });
}

#[test]
fn frames_after_the_replay_start_need_no_archive() {
    let mut cluster = Cluster::start(9);
    cluster.replay_start_interval = u32::MAX;
    let (owner, call_id) = cluster.start_call(2000);
    cluster
        .writers
        .get_mut(&owner.0)
        .unwrap()
        .set_replay_start(owner.1, 90);
    cluster.stream_entries(&[owner], 6000);
    cluster.archive.is_unavailable = true;
    // This value depends on a record that never becomes durable.
    cluster.sync_probabilities = [0.0; 3];
    cluster.append_entry(owner, EntryKind::Record).unwrap();
    cluster
        .writers
        .get_mut(&owner.0)
        .unwrap()
        .set_replay_start(owner.1, 399);
    cluster.stream_entries(&[owner], 200);
    cluster.kill_node(owner.0, false);
    cluster.sync_probabilities = [1.0; 3];
    let owner = cluster.resume_call(WRITERS[1], call_id, 0, 1);
    let writer = cluster.writers.get_mut(&owner.0).unwrap();
    assert_eq!(writer.get_replay_start(owner.1), 90);
    writer.read_frames(owner.1, 95, cluster.now);
    cluster.run_for(STEP_MS);
    assert_eq!(cluster.owners[&owner].first_frame_read, Some(95));
}

#[test]
fn utterance_from_the_first_frame_needs_no_archive() {
    let mut cluster = Cluster::start(9);
    cluster.replay_start_interval = u32::MAX;
    let (owner, call_id) = cluster.start_call(6000);
    cluster.archive.is_unavailable = true;
    cluster.kill_node(owner.0, false);
    let owner = cluster.resume_call(WRITERS[1], call_id, 0, 1);
    let writer = cluster.writers.get_mut(&owner.0).unwrap();
    writer.read_frames(owner.1, 0, cluster.now);
    cluster.run_for(100);
    assert_eq!(
        cluster.owners[&owner].first_frame_read,
        Some(0),
        "the takeover waits for the archive"
    );
}

/// Restarts replicas during an utterance, and returns whether a new owner can read it in an outage.
fn can_read_after_restarts(restart_count: usize, is_archive_down_at_restart: bool) -> bool {
    let mut cluster = Cluster::start(9);
    cluster.replay_start_interval = u32::MAX;
    let (owner, call_id) = cluster.start_call(6000);
    cluster.run_for(3000);
    cluster.archive.is_unavailable = is_archive_down_at_restart;
    for slot in 0..restart_count {
        cluster.kill_node(slot, false);
        cluster.start_node(slot);
        cluster.wait_until_ready();
    }
    cluster.stream_entries(&[owner], 3000);
    cluster.archive.is_unavailable = true;
    let claim = cluster.build_resume(call_id, 0, 1);
    let owner = cluster.take_over(WRITERS[1], call_id, claim).unwrap();
    let writer = cluster.writers.get_mut(&owner.0).unwrap();
    writer.read_frames(owner.1, 7, cluster.now);
    cluster.run_for(1000);
    cluster.owners[&owner].first_frame_read == Some(7)
}

#[test]
fn open_utterance_needs_no_archive_after_restarts() {
    assert!(can_read_after_restarts(2, true));
    assert!(can_read_after_restarts(3, false));
}

#[test]
fn open_utterance_needs_no_archive_after_three_restarts_in_the_outage() {
    assert!(
        can_read_after_restarts(3, true),
        "the takeover waits for the archive"
    );
}

/// Crashes all replicas twice in an outage, each time after `interval_ms`.
fn can_read_after_simultaneous_crashes(seed: u64, interval_ms: u64) -> bool {
    let mut cluster = Cluster::start(seed);
    cluster.replay_start_interval = u32::MAX;
    let (owner, call_id) = cluster.start_call(9000);
    cluster.archive.is_unavailable = true;
    for _ in 0..2 {
        cluster.stream_entries(&[owner], interval_ms);
        (0..3).for_each(|slot| cluster.kill_process(slot, false));
        (0..3).for_each(|slot| cluster.start_node(slot));
    }
    let claim = cluster.build_resume(call_id, 0, 1);
    let owner = cluster.take_over(WRITERS[1], call_id, claim).unwrap();
    let writer = cluster.writers.get_mut(&owner.0).unwrap();
    writer.read_frames(owner.1, 7, cluster.now);
    cluster.run_for(1000);
    cluster.owners[&owner].first_frame_read == Some(7)
}

#[test]
fn open_utterance_needs_no_archive_after_simultaneous_crashes_in_the_outage() {
    for seed in 0..8 {
        assert!(
            can_read_after_simultaneous_crashes(seed, 4000),
            "seed {seed}"
        );
    }
}

#[test]
#[should_panic(expected = "the takeover waits for the archive")]
fn known_issue_open_utterance_needs_no_archive_after_crashes_at_the_start_of_the_outage() {
    assert!(
        can_read_after_simultaneous_crashes(0, 20),
        "the takeover waits for the archive"
    );
}

#[test]
fn frames_of_a_missing_pack_are_read_as_a_gap() {
    let mut cluster = Cluster::start(10);
    let (_, call_id) = cluster.start_call(6000);
    let part = cluster.get_replica(0).read_call(call_id).unwrap().parts[1];
    cluster.archive.archive.delete_pack(part.pack_id).unwrap();
    let owner = cluster.resume_call(WRITERS[1], call_id, 0, 1);
    cluster.owners.get_mut(&owner).unwrap().lost_frames = part.first_frame..part.end_frame();
    cluster.read_frames(owner, 0);
    cluster.wait_until(1000, |cluster| {
        cluster.owners[&owner].first_frame_read == Some(0)
    });
}

#[test]
fn silent_writer_orphans_its_calls_but_a_stall_of_every_node_does_not() {
    let mut cluster = Cluster::start(11);
    cluster.start_call(100);
    cluster.is_paused.fill(true);
    cluster.run_for(1500);
    cluster.is_paused[..3].fill(false);
    cluster.run_for(300);
    cluster.is_paused.fill(false);
    cluster.run_for(2000);
    assert_eq!(cluster.orphans, []);
    cluster.is_paused[WRITERS[0]] = true;
    cluster.wait_until(1100, |cluster| !cluster.orphans.is_empty());
}

#[test]
fn takeover_reports_at_most_the_time_since_the_last_quorum_round() {
    for idle_ms in [0, 200, 900] {
        let mut cluster = Cluster::start(12);
        let (_, call_id) = cluster.start_call(100);
        cluster.is_paused[WRITERS[0]] = true;
        let paused_at = cluster.now;
        cluster.run_for(idle_ms);
        let claim = cluster.build_resume(call_id, 0, 1);
        let owner = cluster.take_over(WRITERS[1], call_id, claim).unwrap();
        let idle_duration = cluster.owners[&owner].idle_duration;
        assert!(
            (Duration::from_millis(idle_ms)..=cluster.now - paused_at).contains(&idle_duration),
            "idle_ms={idle_ms}, idle_duration={idle_duration:?}"
        );
    }
}

#[test]
fn calls_of_a_writer_that_hears_no_replica_are_adopted() {
    let mut cluster = Cluster::start(11);
    let (owner, call_id) = cluster.start_call(3000);
    (cluster.network.blocked_routes).extend([0, 1, 2].map(|slot| (slot, owner.0)));
    cluster.stream_entries(&[owner], 1500);
    assert!(!cluster.orphans.is_empty(), "the call is not reported");
    assert!(cluster.orphans.iter().all(|report| report.0 != owner.0));
    cluster
        .take_over(WRITERS[1], call_id, Claim::Orphan)
        .unwrap();
}

#[test]
fn stall_of_every_replica_or_disk_orphans_no_call() {
    for (is_pause, duration_ms) in [(true, 700), (true, 1300), (true, 4500), (false, 4500)] {
        let mut cluster = Cluster::start(12);
        cluster.max_delay_ms = 60;
        let (owner, _) = cluster.start_call(3000);
        for is_stalled in [true, false] {
            cluster.is_paused[..3].fill(is_stalled && is_pause);
            cluster.sync_probabilities = [f64::from(!is_stalled); 3];
            cluster.stream_entries(&[owner], duration_ms);
        }
        cluster.stream_entries(&[owner], 2000);
        assert_eq!(cluster.orphans, [], "duration_ms {duration_ms}");
    }
}
