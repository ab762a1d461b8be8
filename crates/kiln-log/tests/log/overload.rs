//! Admitted calls on replicas that are short of disk space, disk bandwidth or CPU.

use std::time::Duration;

use kiln_liveness::LoopSample;
use kiln_log::AgentAudioCopies::{self, Journals, Uploader};
use kiln_protocol::frame::AgentFrame;
use zerocopy::FromZeros;

use crate::cluster::{Cluster, EntryKind, Owner, WRITERS};

fn record_load_samples(cluster: &mut Cluster, event_loop: LoopSample, sync_delay: Duration) {
    for replica in cluster.replicas.iter_mut().flatten() {
        replica.record_load_sample(event_loop, None, sync_delay, cluster.now);
    }
}

/// Appends frames while the agent speaks.
fn stream_with_agent_audio(cluster: &mut Cluster, owner: Owner, duration_s: u32) {
    for index in 0..duration_s * 50 {
        let writer = cluster.writers.get_mut(&owner.0).unwrap();
        writer.attach_agent_frames(owner.1, &[AgentFrame::new_zeroed()], Uploader);
        cluster.append_entry(owner, EntryKind::Frame).unwrap();
        cluster.run_for(20);
        if index % 12 == 0 {
            record_load_samples(cluster, LoopSample::default(), Duration::ZERO);
        }
    }
}

#[test]
fn last_disk_space_of_an_archive_outage_is_kept_for_the_entries() {
    let mut cluster = Cluster::start(1);
    let (owner, call_id) = cluster.start_call(0);
    let count_agent_frames = |cluster: &Cluster| {
        let log = cluster.get_replica(0).read_call(call_id).unwrap();
        log.read_sent_frames(&cluster.archive.archive)
            .unwrap()
            .len()
    };
    cluster.archive.is_unavailable = true;
    let mut admitting_s = 0;
    while cluster.writers[&WRITERS[0]].can_open(cluster.now) {
        stream_with_agent_audio(&mut cluster, owner, 1);
        admitting_s += 1;
    }
    assert!(count_agent_frames(&cluster) >= admitting_s as usize * 50);
    // At the same rate, the last quarter of the quota would last a third of that time.
    stream_with_agent_audio(&mut cluster, owner, admitting_s / 2);
    cluster.wait_until_durable(owner);

    cluster.archive.is_unavailable = false;
    stream_with_agent_audio(&mut cluster, owner, 2);
    let previous_count = count_agent_frames(&cluster);
    stream_with_agent_audio(&mut cluster, owner, 2);
    assert!(count_agent_frames(&cluster) >= previous_count + 100);
}

/// Lets each disk write `bytes_per_s`, and returns the most entries that were pending.
fn stream_on_limited_disks(
    cluster: &mut Cluster,
    owner: Owner,
    bytes_per_s: u64,
    copies: AgentAudioCopies,
) -> u32 {
    // Fewer calls never reach a replica's call limit.
    (cluster.owners.len()..=64).for_each(|_| _ = cluster.open_call(WRITERS[1]));
    cluster.run_for(200);
    cluster.sync_probabilities = [0.0; 3];
    let mut sync_delay = Duration::ZERO;
    let (mut completions, mut max_pending_count) = ([cluster.now; 3], 0);
    for index in 0..120 * 50 {
        if index % 12 == 0 {
            record_load_samples(cluster, LoopSample::default(), sync_delay);
        }
        let writer = cluster.writers.get_mut(&owner.0).unwrap();
        writer.attach_agent_frames(owner.1, &[AgentFrame::new_zeroed()], copies);
        cluster.append_entry(owner, EntryKind::Frame).unwrap();
        let is_due = completions.map(|time| time <= cluster.now);
        let due_slots = (0..3).filter(|&slot| is_due[slot]);
        due_slots
            .clone()
            .for_each(|slot| _ = cluster.disks[slot].complete_write());
        // After one step, the backlog is the next batch.
        cluster.run_for(4);
        for slot in due_slots {
            let byte_count = cluster
                .get_replica(slot)
                .journals()
                .entries
                .usage()
                .backlog_bytes;
            sync_delay = Duration::from_millis(byte_count * 1000 / bytes_per_s);
            completions[slot] = cluster.now + sync_delay;
        }
        cluster.run_for(16);
        max_pending_count = max_pending_count.max(cluster.count_pending_entries(owner));
    }
    max_pending_count
}

#[test]
fn saturated_disks_keep_their_bandwidth_for_the_entries() {
    // The calls append about 12 kB/s of entries and keepalives, and 9 kB/s of agent audio.
    for (bytes_per_s, is_saturated) in [(17_000, true), (40_000, false)] {
        let mut cluster = Cluster::start_with_disks(2, kiln_store::MemoryDisk::default);
        let (owner, _) = cluster.start_call(0);
        let max_pending_count = stream_on_limited_disks(&mut cluster, owner, bytes_per_s, Journals);
        assert!(
            max_pending_count < 50,
            "{max_pending_count} frames were pending"
        );
        let statistics = cluster.writers[&owner.0].statistics();
        assert_eq!(statistics.journaled_agent_frames < 120 * 50, is_saturated);
        assert_eq!(statistics.omitted_agent_frames, 0);
    }
}

#[test]
fn end_of_the_omission_does_not_slow_calls_on_disks_that_are_still_saturated() {
    let mut cluster = Cluster::start_with_disks(2, kiln_store::MemoryDisk::default);
    let (owner, _) = cluster.start_call(0);
    stream_on_limited_disks(&mut cluster, owner, 17_000, Journals);
    let max_pending_count = stream_on_limited_disks(&mut cluster, owner, 17_000, Journals);
    assert!(
        max_pending_count < 35,
        "{max_pending_count} frames were pending"
    );
}

#[test]
fn uploads_that_saturate_the_disk_are_suspended_and_new_calls_are_refused() {
    let mut cluster = Cluster::start_with_disks(6, kiln_store::MemoryDisk::default);
    let (owner, _) = cluster.start_call(0);
    (0..70).for_each(|_| _ = cluster.open_call(WRITERS[1]));
    let count_archived_frames = |cluster: &Cluster| -> u64 {
        let replicas = cluster.replicas.iter().flatten();
        replicas
            .map(|replica| replica.statistics().archived_frames)
            .sum()
    };
    // Returns the shares of the time with late acknowledgements, and with room for more calls.
    let mut run_with_stalls = |stall_per_upload: Duration, duration_s: u32| {
        let mut archived_count = count_archived_frames(&cluster);
        let (mut stalled_at, mut counts) = (None, [0, 0]);
        for index in 0..duration_s * 50 {
            if std::mem::replace(&mut archived_count, count_archived_frames(&cluster))
                < archived_count
            {
                stalled_at.get_or_insert(cluster.now);
            }
            stalled_at.take_if(|time| cluster.now >= *time + stall_per_upload);
            cluster.sync_probabilities = [f64::from(stalled_at.is_none()); 3];
            if index % 12 == 0 {
                let sync_delay = stalled_at.map_or(Duration::ZERO, |time| cluster.now - time);
                record_load_samples(&mut cluster, LoopSample::default(), sync_delay);
            }
            cluster.append_entry(owner, EntryKind::Frame).unwrap();
            cluster.run_for(20);
            let mut limits = cluster.get_replica(0).list_call_limits();
            counts[0] += u32::from(cluster.count_pending_entries(owner) > 10);
            counts[1] += u32::from(limits.all(|(_, limit)| limit > 71));
        }
        counts.map(|count| f64::from(count) / f64::from(duration_s * 50))
    };
    let stall_per_upload = Duration::from_secs(2);
    run_with_stalls(stall_per_upload, 45);
    let [late_share, admitting_share] = run_with_stalls(stall_per_upload, 180);
    assert!(late_share < 0.1, "late_share {late_share}");
    assert_eq!(admitting_share, 0.0);
    run_with_stalls(Duration::ZERO, 60);
    assert_eq!(run_with_stalls(Duration::ZERO, 5), [0.0, 1.0]);
    assert!(count_archived_frames(&cluster) >= 285 * 50);
}

#[test]
fn one_stall_of_every_disk_omits_no_agent_audio() {
    let mut cluster = Cluster::start(3);
    let (owner, _) = cluster.start_call(100);
    for probability in [0.0, 1.0] {
        cluster.sync_probabilities = [probability; 3];
        stream_with_agent_audio(&mut cluster, owner, 8);
    }
    assert_eq!(
        cluster.writers[&owner.0].statistics().omitted_agent_frames,
        0
    );
}

#[test]
fn fixed_sync_latency_and_stalls_omit_no_agent_audio_of_many_calls() {
    let mut cluster = Cluster::start_with_disks(3, kiln_store::MemoryDisk::default);
    let (owner, _) = cluster.start_call(100);
    (0..70).for_each(|_| _ = cluster.open_call(WRITERS[1]));
    cluster.sync_probabilities = [0.0; 3];
    for sync_ms in [vec![200; 50], [20, 20, 900, 40].repeat(10)].concat() {
        for _ in 0..sync_ms / 20 {
            cluster.append_entry(owner, EntryKind::Frame).unwrap();
            cluster.run_for(20);
        }
        (0..3).for_each(|slot| while cluster.disks[slot].complete_write() {});
    }
    assert_eq!(
        cluster.writers[&owner.0].statistics().omitted_agent_frames,
        0
    );
}

/// Appends frames while each sync takes the next of `durations_ms`. Returns the lowest call limit at the end.
fn stream_with_sync_durations(cluster: &mut Cluster, owner: Owner, durations_ms: &[u64]) -> u32 {
    cluster.sync_probabilities = [0.0; 3];
    for &sync_ms in durations_ms {
        for elapsed_ms in (0..sync_ms).step_by(20) {
            if cluster.now.as_micros() % 240_000 < 20_000 {
                record_load_samples(
                    cluster,
                    LoopSample::default(),
                    Duration::from_millis(elapsed_ms),
                );
            }
            cluster.append_entry(owner, EntryKind::Frame).unwrap();
            cluster.run_for(20);
        }
        (0..3).for_each(|slot| while cluster.disks[slot].complete_write() {});
    }
    let limits = cluster.get_replica(0).list_call_limits();
    limits.map(|(_, limit)| limit).fold(u32::MAX, u32::min)
}

fn start_many_calls() -> (Cluster, Owner) {
    let mut cluster = Cluster::start_with_disks(3, kiln_store::MemoryDisk::default);
    let (owner, _) = cluster.start_call(100);
    (0..70).for_each(|_| _ = cluster.open_call(WRITERS[1]));
    (cluster, owner)
}

#[test]
fn agent_audio_is_logged_again_soon_after_each_short_rise_in_sync_latency() {
    let (mut cluster, owner) = start_many_calls();
    let count_omitted =
        |cluster: &Cluster| cluster.writers[&owner.0].statistics().omitted_agent_frames;
    for _ in 0..4 {
        stream_with_sync_durations(&mut cluster, owner, &[60, 80, 120, 160, 200]);
        stream_with_sync_durations(&mut cluster, owner, &[20; 50]);
        let omitted_count = count_omitted(&cluster);
        stream_with_sync_durations(&mut cluster, owner, &[20; 250]);
        assert_eq!(count_omitted(&cluster), omitted_count);
    }
}

#[test]
fn stalls_that_uploads_do_not_cause_do_not_stop_admission() {
    for interval_s in [4, 5, 7, 9] {
        let (mut cluster, owner) = start_many_calls();
        for _ in 0..10 {
            stream_with_sync_durations(&mut cluster, owner, &[2000]);
            let limit = stream_with_sync_durations(&mut cluster, owner, &vec![20; interval_s * 50]);
            assert!(limit > 71, "interval_s {interval_s}, limit {limit}");
        }
    }
}

#[test]
fn backlog_is_uploaded_more_slowly_while_it_delays_syncs() {
    let [idle_duration, loaded_duration] = [0, 25].map(|sync_delay_ms| {
        let mut cluster = Cluster::start_with_disks(4, kiln_store::MemoryDisk::default);
        let owners = [(); 70].map(|()| cluster.open_call(WRITERS[0]));
        cluster.archive.is_unavailable = true;
        while cluster.get_replica(0).statistics().journal_bytes < 70 << 20 {
            for owner in owners {
                let writer = cluster.writers.get_mut(&owner.0).unwrap();
                writer.attach_agent_frames(owner.1, &[AgentFrame::new_zeroed(); 4], Journals);
                cluster.append_entry(owner, EntryKind::Frame).unwrap();
            }
            cluster.run_for(80);
        }
        cluster.run_for(20_000);
        cluster.archive.is_unavailable = false;
        let started_at = cluster.now;
        let count_archived_frames = |cluster: &Cluster| -> u64 {
            (0..3)
                .map(|slot| cluster.get_replica(slot).statistics().archived_frames)
                .sum()
        };
        let frame_count =
            owners.len() as u64 * u64::from(cluster.owners[&owners[0]].appended_count);
        while count_archived_frames(&cluster) < frame_count {
            assert!(
                cluster.now < started_at + Duration::from_secs(60),
                "the backlog remains"
            );
            let sync_delay = Duration::from_millis(sync_delay_ms);
            record_load_samples(&mut cluster, LoopSample::default(), sync_delay);
            cluster.run_for(248);
        }
        cluster.now - started_at
    });
    assert!(
        loaded_duration > idle_duration * 3 / 2,
        "{loaded_duration:?}, and {idle_duration:?} when idle"
    );
}

#[test]
#[should_panic(expected = "the call has stalled")]
fn known_issue_admitted_calls_continue_once_the_journals_are_full() {
    let mut cluster = Cluster::start(5);
    let owners = [(); 10].map(|()| cluster.open_call(WRITERS[0]));
    cluster.archive.is_unavailable = true;
    cluster.stream_entries(&owners, 25_000);
    cluster.run_for(1000);
    assert_eq!(
        cluster.count_pending_entries(owners[0]),
        0,
        "the call has stalled"
    );
}

fn assert_timely_acknowledgements(bytes_per_s: u64, copies: AgentAudioCopies) {
    let mut cluster = Cluster::start_with_disks(2, kiln_store::MemoryDisk::default);
    let (owner, _) = cluster.start_call(0);
    let max_pending_count = stream_on_limited_disks(&mut cluster, owner, bytes_per_s, copies);
    assert!(
        max_pending_count < 25,
        "acknowledgements are late: {max_pending_count} frames at bytes_per_s {bytes_per_s}"
    );
}

#[test]
fn admitted_calls_are_not_slowed_by_saturated_disks() {
    assert_timely_acknowledgements(17_000, Journals);
    assert_timely_acknowledgements(13_000, Uploader);
}

#[test]
#[should_panic(expected = "acknowledgements are late")]
fn known_issue_admitted_calls_are_not_slowed_by_disks_that_barely_hold_their_entries() {
    assert_timely_acknowledgements(13_000, Journals);
}

/// Heartbeats wait behind the appends, so a writer takes the link's queue for its latency.
#[test]
#[should_panic(expected = "has proven no shortage")]
fn known_issue_shortage_of_a_shared_links_bandwidth_is_proven_to_every_writer() {
    const CALL_COUNT: u32 = 100;
    let mut cluster = Cluster::start(1);
    let nodes = WRITERS
        .iter()
        .cycle()
        .take(CALL_COUNT as usize * WRITERS.len());
    let owners = Vec::from_iter(nodes.map(|node| cluster.open_call(*node)));
    cluster.stream_entries(&owners, 1000);
    // Half of what the frames need.
    cluster.network.bytes_per_s = Some(0.5 * owners.len() as f64 * 50.0 * 200.0);
    let mut unproven_nodes = WRITERS.to_vec();
    for _ in 0..500 {
        for &owner in &owners {
            cluster.append_entry(owner, EntryKind::Frame).unwrap();
        }
        cluster.run_for(20);
        unproven_nodes.retain(|node| {
            let mut capacities = cluster.writers[node].list_capacities();
            !capacities.any(|(_, capacity)| (1..CALL_COUNT).contains(&capacity))
        });
    }
    assert!(
        unproven_nodes.is_empty(),
        "{unproven_nodes:?} has proven no shortage within 10 s"
    );
}
