use kiln_net::{Event, read_clock};
use kiln_protocol::node::{Role, Service};

use crate::cluster::{Cluster, wait_until};

#[test]
fn probes_use_a_connection_from_before_the_outage() {
    let mut cluster = Cluster::start();
    let mut peer = cluster.start_node(Role::Gateway);
    let gateway = cluster.start_gateway();
    let (mut connection_count, mut probe_count) = (0, 0);
    wait_until(|| {
        peer.poll(read_clock()).unwrap();
        while let Some(event) = peer.next_event() {
            match event {
                Event::Accepted { .. } => {
                    connection_count += 1;
                    cluster.lock_controller().gateway_without_quorum = gateway.name.clone();
                }
                Event::Message {
                    service: Service::Admin,
                    ..
                } => probe_count += 1,
                _ => {}
            }
        }
        probe_count >= 2
    });
    assert_eq!(connection_count, 1);
}
