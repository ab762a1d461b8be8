use bytes::Bytes;
use kiln_protocol::ConnectionId;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::cluster::{Cluster, WRITERS};

#[test]
fn mutated_messages_never_panic_a_replica() {
    let mut error_count = 0;
    for seed in 0..30 {
        let mut cluster = Cluster::start(seed);
        cluster.captured_messages = Some(Vec::new());
        let (_, call_id) = cluster.start_call(2000);
        let owner = cluster.resume_call(WRITERS[1], call_id, 0, 1);
        cluster.read_frames(owner, 0);
        cluster.kill_node(0, false);
        cluster.start_node(0);
        cluster.stream_entries(&[owner], 2000);
        let messages = cluster.captured_messages.take().unwrap();
        let replica = cluster.replicas[1].as_mut().unwrap();
        for _ in 0..5000 {
            let mut message = messages.choose(&mut cluster.rng).unwrap().to_vec();
            let index = cluster.rng.random_range(0..message.len());
            if cluster.rng.random_bool(0.1) {
                message.truncate(index);
            } else {
                message[index] = cluster.rng.random();
            }
            cluster.now += std::time::Duration::from_millis(2);
            error_count += u32::from(
                replica
                    .handle_message(ConnectionId::new(0, 0), Bytes::from(message), cluster.now)
                    .is_err(),
            );
            replica.handle_timeout(cluster.now).unwrap();
        }
    }
    assert!(
        error_count > 10_000,
        "only {error_count} messages were refused"
    );
}
