//! The messages between one controller and many real clients.

use std::time::Duration;

use kiln_client::Client;
use kiln_protocol::frame::SILENCE;
use kiln_protocol::ingest::Uplink;
use kiln_protocol::node::Role;

use crate::cluster::Cluster;

/// Runs `client_count` clients, of which `active_count` have five calls whose frames are 4 ms apart.
/// Returns the uplinks and the downlinks of one second.
fn count_messages(client_count: usize, active_count: usize, accepts_intervals: bool) -> [usize; 2] {
    let mut cluster = Cluster::start(10_000);
    let mut clients = Vec::from_iter((0..client_count).map(|seed| {
        let index = cluster.connect_client(0, Role::Client);
        cluster.clients[index].is_paused = true;
        let mut client = Client::new(Default::default(), seed as u64);
        client.handle_connected(cluster.now, index, 0);
        let call_count = if index < active_count { 5 } else { 0 };
        let calls = (0..call_count).map(|_| client.open_call(cluster.now, "+15550100", 0));
        (Vec::from_iter(calls), client)
    }));
    let (mut counts, counted_from) = ([0; 2], cluster.now + Duration::from_secs(3));
    for step in 0..2000 {
        cluster.advance_time(2);
        let now = cluster.now;
        for (index, (calls, client)) in clients.iter_mut().enumerate() {
            for downlink in std::mem::take(&mut cluster.clients[index].downlinks) {
                client.handle_downlink(now, index, &downlink).unwrap();
                counts[1] += usize::from(now > counted_from);
            }
            if let Some(call) = calls.get(step / 2 % 5).filter(|_| step % 2 == 0) {
                client.send_frame(now, *call, &SILENCE);
            }
            client.handle_timeout(now);
            while client.poll_event(now).is_some() {}
            while let Some((_, uplink)) = client.poll_uplink(now) {
                let accepts_intervals = Some(accepts_intervals);
                cluster.send_uplink(
                    index,
                    Uplink {
                        accepts_intervals,
                        ..uplink
                    },
                );
                counts[0] += usize::from(now > counted_from);
            }
        }
    }
    for (calls, client) in &clients {
        assert_eq!(client.count_live_controllers(), 1);
        assert!(
            calls
                .iter()
                .all(|call| client.has_lease(cluster.now, *call))
        );
    }
    counts
}

#[test]
fn few_clients_keep_the_shortest_intervals() {
    assert_eq!(count_messages(3, 3, true)[0], 3 * 250);
}

#[test]
fn messages_do_not_grow_with_the_clients() {
    for active_count in [14, 48] {
        let counts = count_messages(88, active_count, true);
        assert!(counts.iter().all(|count| *count < 4300), "{counts:?}");
    }
}

#[test]
fn client_that_does_not_accept_intervals_gets_a_heartbeat_every_20_ms() {
    assert_eq!(count_messages(88, 0, false)[1], 88 * 50);
}
