use bytes::Bytes;
use kiln_protocol::ingest::{Close, Open, Uplink};
use kiln_protocol::node::Role;

use crate::cluster::*;

#[test]
fn frames_are_acknowledged_only_after_a_quorum_has_synced_them() {
    let mut cluster = Cluster::start(10);
    let client = cluster.connect_client(0, Role::Client);
    cluster.open_call(client, 0);
    cluster.stalled_disk_count = 2;
    cluster.send_frames(client, (0..3).map(|sequence| (0, 0, sequence)));
    cluster.advance_time(500);
    assert_eq!(cluster.get_acknowledged_count(client, 0), 0);
    cluster.stalled_disk_count = 1;
    cluster.wait_until(|cluster| cluster.get_acknowledged_count(client, 0) == 3);
}

#[test]
fn interleaved_and_repeated_frames_are_logged_once() {
    let mut cluster = Cluster::start(10);
    let client = cluster.connect_client(0, Role::Client);
    (0..2).for_each(|stream| _ = cluster.open_call(client, stream));
    cluster.send_frames(
        client,
        [
            (0, 0, 0),
            (1, 0, 0),
            (0, 0, 1),
            (9, 0, 5),
            (1, 0, 1),
            (0, 0, 2),
        ],
    );
    cluster.send_frames(client, [(0, 0, 1), (1, 0, 1), (0, 0, 2), (0, 0, 3)]);
    cluster.advance_time(200);
    assert_eq!(
        [0, 1].map(|stream| cluster.get_acknowledged_count(client, stream)),
        [4, 2]
    );
}

#[test]
fn greeting_waits_for_the_first_frame_and_carries_the_clock_of_handled_input() {
    let mut cluster = Cluster::start(10);
    let client = cluster.connect_client(0, Role::Client);
    cluster.open_call(client, 0);
    cluster.advance_time(1000);
    assert_eq!(cluster.clients[client].frames.len(), 0);
    for sequence in 0..25 {
        cluster.advance_time(20);
        cluster.send_frames(client, [(0, 0, sequence)]);
    }
    let last_clock_us = cluster.now.as_micros();
    cluster.clients[client].is_paused = true;
    cluster.advance_time(1000);
    assert_eq!(
        cluster.clients[client]
            .frames
            .iter()
            .map(|frame| frame.stamp_us)
            .max(),
        Some(last_clock_us)
    );
}

#[test]
fn close_waits_for_the_frames_that_it_counts() {
    let mut cluster = Cluster::start(10);
    let client = cluster.connect_client(0, Role::Client);
    cluster.open_call(client, 0);
    cluster.send_request(
        client,
        0,
        Request::Close(Close {
            frame_count: 2,
            ..Default::default()
        }),
    );
    cluster.advance_time(200);
    assert_eq!(cluster.clients[client].responses, []);
    cluster.send_frames(client, [(0, 0, 0), (0, 0, 1)]);
    assert_eq!(cluster.receive_response(client, 0), build_release(true));
    assert_eq!(cluster.get_acknowledged_count(client, 0), 2);
}

#[test]
fn malformed_uplink_closes_only_its_connection() {
    let mut cluster = Cluster::start(20);
    let healthy_client = cluster.connect_client(0, Role::Client);
    cluster.open_call(healthy_client, 0);
    let cases: [fn(&mut Cluster, usize); 8] = [
        |cluster, client| cluster.send_payload(client, Bytes::from_static(&[0xFF; 5])),
        |cluster, client| {
            cluster.send_uplink(
                client,
                Uplink {
                    frames: vec![0; 100].into(),
                    ..Default::default()
                },
            )
        },
        |cluster, client| cluster.send_frames(client, [(0, 0, 0), (0, 0, 2)]),
        |cluster, client| cluster.send_frames(client, [(0, 1, 0)]),
        |cluster, client| cluster.send_request(client, 0, Request::Open(Open::default())),
        |cluster, client| cluster.send_request(client, u32::MAX, Request::Open(Open::default())),
        |cluster, client| {
            cluster.send_request(
                client,
                1,
                Request::Open(Open {
                    caller_number: "1".repeat(1000),
                    ..Default::default()
                }),
            )
        },
        |cluster, client| {
            cluster.send_request(client, 0, Request::CarrierState(vec![0; 100_000].into()))
        },
    ];
    for (case_index, send_malformed) in (0..).zip(cases) {
        let client = cluster.connect_client(0, Role::Client);
        cluster.open_call(client, 0);
        send_malformed(&mut cluster, client);
        cluster.send_frames(healthy_client, [(0, 0, case_index)]);
        cluster
            .wait_until(|cluster| cluster.get_acknowledged_count(healthy_client, 0) > case_index);
        assert!(cluster.clients[client].is_closed, "case {case_index}");
    }
    assert_eq!(cluster.sum_counter("caller_frames"), cases.len() as u64);
}
