//! A replica that uploads slowly, or returns from a pause, must not burden its peers.

use std::time::Duration;

use kiln_liveness::LoopSample;
use kiln_store::MemoryDisk;

use crate::cluster::{Cluster, Owner, WRITERS};

const CALL_COUNT: usize = 24;

fn start_calls() -> (Cluster, Vec<Owner>) {
    let mut cluster = Cluster::start_with_disks(1, || MemoryDisk::new(64 << 10, 256 << 20));
    let owners = Vec::from_iter((0..CALL_COUNT).map(|index| cluster.open_call(WRITERS[index % 3])));
    cluster.stream_entries(&owners, 4000);
    (cluster, owners)
}

/// Streams for `duration_s`, and returns the largest size of the entry journal of slot 2.
fn measure_peak_journal_bytes(cluster: &mut Cluster, owners: &[Owner], duration_s: u32) -> u64 {
    let sizes = (0..duration_s).map(|_| {
        cluster.stream_entries(owners, 1000);
        cluster.get_replica(2).journals().entries.usage().used_bytes
    });
    sizes.max().unwrap()
}

#[test]
fn journals_stay_small_while_a_busy_replica_uploads_too_slowly() {
    let (mut cluster, owners) = start_calls();
    let usual_bytes = measure_peak_journal_bytes(&mut cluster, &owners, 5);
    // Its third of the calls needs 2.5 ms a frame.
    cluster.upload_time_per_frame[1] = Duration::from_millis(6);
    let saturated_loop = LoopSample {
        utilization: 1.0,
        run_share: 0.5,
        ..Default::default()
    };
    let replica = cluster.replicas[1].as_mut().unwrap();
    replica.record_load_sample(saturated_loop, None, Duration::ZERO, cluster.now);
    let peak_bytes = measure_peak_journal_bytes(&mut cluster, &owners, 60);
    println!("usual_bytes {usual_bytes}, peak_bytes {peak_bytes}");
    assert!(peak_bytes < usual_bytes * 5);
    owners
        .into_iter()
        .for_each(|owner| cluster.finish_call(owner));
}

#[test]
fn replica_that_returns_reports_no_orphan_and_uploads_nothing_stale() {
    let (mut cluster, owners) = start_calls();
    cluster.is_paused[0] = true;
    cluster.reset_connections(0, false);
    cluster.stream_entries(&owners, 25_000);
    cluster.is_paused[0] = false;
    // Writers and peers reconnect one after the other.
    cluster.network.blocked_routes = WRITERS[1..].iter().map(|&node| (node, 0)).collect();
    let archived_count = cluster.get_replica(0).statistics().archived_frames;
    cluster.stream_entries(&owners, 1000);
    assert_eq!(cluster.orphans, []);
    assert_eq!(
        cluster.get_replica(0).statistics().archived_frames,
        archived_count
    );

    cluster.network.blocked_routes.clear();
    cluster.stream_entries(&owners, 8000);
    assert!(cluster.get_replica(0).statistics().archived_frames > archived_count);
    owners
        .into_iter()
        .for_each(|owner| cluster.finish_call(owner));
}
