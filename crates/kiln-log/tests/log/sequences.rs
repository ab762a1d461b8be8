//! The order of the appends of two calls to one business key.

use kiln_protocol::sequence::{Append, Entry, EntryKind};

use crate::cluster::{Cluster, Owner, WRITERS};

fn append_to_sequence(cluster: &mut Cluster, owner: Owner, kind: EntryKind, attempt: u32) {
    let append = Append {
        business_key: "claim".into(),
        entry: Entry {
            kind: kind.into(),
            call_id: cluster.owners[&owner].call_id,
            ..Default::default()
        },
        known_length: 0,
    };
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
