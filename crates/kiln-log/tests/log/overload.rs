//! Admitted calls on replicas that are short of disk space, disk bandwidth or CPU.

use std::time::Duration;

use kiln_liveness::LoopSample;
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
        writer.attach_agent_frames(owner.1, &[AgentFrame::new_zeroed()]);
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
