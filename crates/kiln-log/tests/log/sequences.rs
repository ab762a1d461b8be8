//! The order of the appends of two calls to one business key.

use kiln_log::Claim;
use kiln_protocol::sequence::{Append, Entry, EntryKind};

use crate::cluster::{Cluster, Owner, WRITERS};

fn build_append(cluster: &Cluster, owner: Owner, kind: EntryKind) -> Append {
    Append {
        business_key: "claim".into(),
        entry: Entry {
            kind: kind.into(),
            call_id: cluster.owners[&owner].call_id,
            ..Default::default()
        },
        known_length: 0,
    }
}

fn append_to_sequence(cluster: &mut Cluster, owner: Owner, kind: EntryKind, attempt: u32) {
    let append = build_append(cluster, owner, kind);
    let writer = cluster.writers.get_mut(&owner.0).unwrap();
    writer.append_to_sequence(owner.1, append, attempt);
    cluster.run_for(1_500);
}

fn take_reply(cluster: &mut Cluster, owner: Owner) -> Vec<EntryKind> {
    let writer = cluster.writers.get_mut(&owner.0).unwrap();
    let (_, _, entries) = writer.poll_sequence_reply().unwrap();
    entries.iter().map(Entry::kind).collect()
}

#[test]
fn no_replica_stores_a_release_before_the_refusal_of_a_failed_writer() {
    for attempt in 0..3 {
        let mut cluster = Cluster::start(1);
        let [first, redial] = [0, 1].map(|index| cluster.open_call(WRITERS[index]));
        cluster.archive.is_unavailable = true;
        for attempt in 0..2 {
            append_to_sequence(&mut cluster, redial, EntryKind::Refusal, attempt);
        }
        cluster.kill_node(redial.0, false);
        cluster.archive.is_unavailable = false;
        append_to_sequence(&mut cluster, first, EntryKind::Release, attempt);
        assert_eq!(take_reply(&mut cluster, first), [EntryKind::Refusal]);
    }
}

#[test]
fn reply_to_a_hung_release_has_the_refusal_that_followed_it() {
    let mut cluster = Cluster::start(1);
    let [first, redial] = [0, 1].map(|index| cluster.open_call(WRITERS[index]));
    (cluster.archive.is_unavailable, cluster.hung_archive_slot) = (true, Some(0));
    append_to_sequence(&mut cluster, first, EntryKind::Release, 0);
    append_to_sequence(&mut cluster, redial, EntryKind::Refusal, 1);
    (cluster.archive.is_unavailable, cluster.hung_archive_slot) = (false, None);
    cluster.run_for(2_000);
    assert_eq!(
        take_reply(&mut cluster, first),
        [EntryKind::Release, EntryKind::Refusal]
    );
}

#[test]
fn append_is_repeated_only_once_it_is_slower_than_earlier_ones() {
    let mut cluster = Cluster::start(1);
    let (owner, _) = cluster.start_call(200);
    for (kind, latency_ms, expected_count) in [
        (EntryKind::Request, 700, 1),
        (EntryKind::Release, 900, 1),
        (EntryKind::Success, 2_400, 2),
    ] {
        let append = build_append(&cluster, owner, kind);
        cluster.is_archive_paused = true;
        for attempt in 0..latency_ms / 100 {
            let writer = cluster.writers.get_mut(&owner.0).unwrap();
            writer.append_to_sequence(owner.1, append.clone(), attempt);
            cluster.run_for(100);
        }
        cluster.is_archive_paused = false;
        cluster.run_for(500);
        let writer = cluster.writers.get_mut(&owner.0).unwrap();
        let replies = std::iter::from_fn(|| writer.poll_sequence_reply());
        assert_eq!(replies.count(), expected_count, "{kind:?}");
    }
}

#[test]
fn append_to_a_paused_replica_is_repeated_before_its_timeout() {
    let mut cluster = Cluster::start(1);
    let (owner, _) = cluster.start_call(200);
    let append = build_append(&cluster, owner, EntryKind::Request);
    cluster.is_paused[0] = true;
    for attempt in 0..2 {
        let writer = cluster.writers.get_mut(&owner.0).unwrap();
        writer.append_to_sequence(owner.1, append.clone(), attempt);
        cluster.run_for(500);
    }
    assert_eq!(take_reply(&mut cluster, owner), [EntryKind::Request]);
}

/// Returns the sequence after a late release, unless that gets no reply.
fn try_late_release(cluster: &mut Cluster, owner: Owner, attempt: u32) -> Option<Vec<EntryKind>> {
    let append = build_append(cluster, owner, EntryKind::Release);
    let writer = cluster.writers.get_mut(&owner.0).unwrap();
    writer.append_after_refusals(owner.1, append, attempt);
    cluster.run_for(1_500);
    let (_, _, entries) = cluster.writers.get_mut(&owner.0)?.poll_sequence_reply()?;
    Some(entries.iter().map(Entry::kind).collect())
}

#[test]
fn late_release_follows_a_refusal_that_its_replica_has_missed() {
    for attempt in 0..3 {
        let mut cluster = Cluster::start(1);
        let [first, redial] = [0, 1].map(|index| cluster.open_call(WRITERS[index]));
        cluster.archive.is_unavailable = true;
        append_to_sequence(&mut cluster, redial, EntryKind::Refusal, 1);
        cluster.kill_node(0, false);
        cluster.archive.is_unavailable = false;
        cluster.start_node(0);
        cluster.wait_until_ready();
        assert_eq!(
            try_late_release(&mut cluster, first, attempt),
            Some(vec![EntryKind::Refusal])
        );
    }
}

#[test]
fn late_release_needs_only_a_quorum() {
    let mut cluster = Cluster::start(1);
    let (owner, _) = cluster.start_call(200);
    cluster.kill_node(0, false);
    cluster.run_for(1_000);
    assert_eq!(
        try_late_release(&mut cluster, owner, 0),
        Some(vec![EntryKind::Release])
    );
}

#[test]
fn late_release_waits_for_an_unreachable_group_for_ten_minutes() {
    let mut cluster = Cluster::start(1);
    let (owner, _) = cluster.start_call(200);
    cluster.writers.get_mut(&owner.0).unwrap().register_group(7);
    cluster.run_for(590_000);
    assert_eq!(try_late_release(&mut cluster, owner, 0), None);
    cluster.run_for(30_000);
    assert_eq!(
        try_late_release(&mut cluster, owner, 1),
        Some(vec![EntryKind::Release])
    );
}

#[test]
fn late_release_waits_until_the_calls_of_a_restarted_group_have_writers() {
    let mut cluster = Cluster::start(1);
    let [first, redial] = [0, 1].map(|index| cluster.open_call(WRITERS[index]));
    cluster.stream_entries(&[first, redial], 500);
    let redial_id = cluster.owners[&redial].call_id;
    for node in [0, 1, 2, redial.0] {
        cluster.kill_node(node, false);
    }
    (0..3).for_each(|slot| cluster.start_node(slot));
    cluster.wait_until_ready();
    cluster.run_for(20_000);
    assert_eq!(try_late_release(&mut cluster, first, 0), None);
    let _ = cluster.take_over(WRITERS[2], redial_id, Claim::Orphan);
    cluster.run_for(1_000);
    assert_eq!(
        try_late_release(&mut cluster, first, 1),
        Some(vec![EntryKind::Release])
    );
}
