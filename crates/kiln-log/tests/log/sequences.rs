//! The retries of an append to the sequence of a business key.

use kiln_protocol::sequence::{Append, Entry, EntryKind};

use crate::cluster::{Cluster, Owner};

fn build_append(cluster: &Cluster, owner: Owner, kind: EntryKind) -> Append {
    Append {
        business_key: "claim".into(),
        entry: Entry {
            kind: kind.into(),
            call_id: cluster.owners[&owner].call_id,
            ..Default::default()
        },
        ..Default::default()
    }
}

fn take_reply(cluster: &mut Cluster, owner: Owner) -> Vec<EntryKind> {
    let writer = cluster.writers.get_mut(&owner.0).unwrap();
    let (_, _, entries) = writer.poll_sequence_reply().unwrap();
    entries.iter().map(Entry::kind).collect()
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
