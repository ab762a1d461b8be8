//! A replica that uploads slowly, or returns from a pause, must not burden its peers.

use std::time::Duration;

use kiln_liveness::LoopSample;
use kiln_store::MemoryDisk;

use crate::cluster::{Cluster, Owner, WRITERS};

const CALL_COUNT: usize = 96;
/// The time between two frames of any calls.
const FRAME_INTERVAL: Duration = Duration::from_micros(20_000 / CALL_COUNT as u64);

fn start_calls() -> (Cluster, Vec<Owner>) {
    let mut cluster =
        Cluster::start_with_residence(1, || MemoryDisk::new(64 << 10, 256 << 20), [6000; 2]);
    let owners = Vec::from_iter((0..CALL_COUNT).map(|index| cluster.open_call(WRITERS[index % 3])));
    cluster.stream_entries(&owners, 4000);
    (cluster, owners)
}

fn mark_busy(cluster: &mut Cluster, slot: usize) {
    let saturated_loop = LoopSample {
        utilization: 1.0,
        run_share: 0.5,
        ..Default::default()
    };
    let replica = cluster.replicas[slot].as_mut().unwrap();
    replica.record_load_sample(saturated_loop, None, Duration::ZERO, cluster.now);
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
    // That is 40% of the rate that its third of the calls needs.
    cluster.upload_time_per_frame[1] = FRAME_INTERVAL.div_f64(0.4 / 3.0);
    mark_busy(&mut cluster, 1);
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

fn list_archived_frames(cluster: &Cluster) -> [u64; 3] {
    [0, 1, 2].map(|slot| cluster.get_replica(slot).statistics().archived_frames)
}

#[test]
fn survivors_share_the_uploads_of_a_lost_replica() {
    let (mut cluster, owners) = start_calls();
    cluster.is_paused[0] = true;
    cluster.stream_entries(&owners, 20_000);
    let [_, first, second] = list_archived_frames(&cluster);
    assert!(
        first.max(second) * 2 < first.min(second) * 3,
        "{first} and {second} frames"
    );
}

/// The shares of the needed rate are those of a run of 40,000 calls. Two replicas do not suffice.
#[test]
fn group_with_little_upload_capacity_recovers_from_the_loss_of_a_zone() {
    let (mut cluster, owners) = start_calls();
    let usual_bytes = measure_peak_journal_bytes(&mut cluster, &owners, 5);
    cluster.upload_time_per_frame = [0.6, 0.13, 0.6].map(|share| FRAME_INTERVAL.div_f64(share));
    mark_busy(&mut cluster, 1);
    let slow_bytes = measure_peak_journal_bytes(&mut cluster, &owners, 30);
    cluster.is_paused[0] = true;
    cluster.reset_connections(0, false);
    let fault_bytes = measure_peak_journal_bytes(&mut cluster, &owners, 25);
    cluster.is_paused[0] = false;
    let later_bytes = [(); 4].map(|()| measure_peak_journal_bytes(&mut cluster, &owners, 30));
    println!("journal bytes: {usual_bytes}, {slow_bytes}, {fault_bytes}, {later_bytes:?}");
    assert!(later_bytes[3] < usual_bytes * 5);
    assert!(cluster.manifest_lookup_count < 2 * CALL_COUNT);
    owners
        .into_iter()
        .for_each(|owner| cluster.finish_call(owner));
}
