use kiln_liveness::{Budget, Resource};
use kiln_protocol::ingest::{Close, Open, RefusalReason};
use kiln_protocol::node::Role;

use crate::cluster::*;

#[test]
fn open_is_refused_until_the_controller_is_ready() {
    let mut cluster = Cluster::new(10);
    let client = cluster.connect_client(0, Role::Client);
    assert_eq!(
        cluster.run_request(client, 0, Request::Open(Open::default())),
        build_refusal(RefusalReason::Overloaded)
    );
    cluster.wait_until(|cluster| cluster.clients[client].free_call_count > 0);
    cluster.open_call(client, 0);
}

#[test]
fn burst_stops_at_the_limit_and_a_hang_up_frees_one_slot() {
    let mut cluster = Cluster::start(10);
    let client = cluster.connect_client(0, Role::Client);
    (0..100)
        .for_each(|stream| cluster.send_request(client, stream, Request::Open(Open::default())));
    let opened_count = (0..100)
        .filter(|stream| {
            matches!(
                cluster.receive_response(client, *stream),
                Response::Opened(_)
            )
        })
        .count();
    assert_eq!(
        (opened_count, cluster.clients[client].free_call_count),
        (11, 0)
    );

    assert_eq!(
        cluster.run_request(client, 3, Request::Close(Close::default())),
        build_release(true)
    );
    assert_eq!(cluster.clients[client].free_call_count, 1);
    cluster.open_call(client, 3);
    assert_eq!(
        cluster.run_request(client, 50, Request::Open(Open::default())),
        build_refusal(RefusalReason::Overloaded)
    );
}

#[test]
fn full_controller_accepts_takeovers() {
    let mut cluster = Cluster::start(4);
    let clients = [0, 1].map(|controller| cluster.connect_client(controller, Role::Client));
    let calls = clients.map(|client| {
        (0..5)
            .map(|stream| cluster.open_call(client, stream))
            .collect::<Vec<_>>()
    });
    assert_eq!(cluster.clients[clients[1]].free_call_count, 0);
    for (stream, call) in (5..).zip(&calls[0]) {
        assert!(matches!(
            cluster.run_request(clients[1], stream, build_resume(call, Some(0), 1)),
            Response::Resumed(_)
        ));
    }
    cluster.wait_until(|cluster| cluster.clients[clients[0]].free_call_count == 5);
}

#[test]
fn dropped_caller_is_announced_to_gateways_and_may_use_a_small_reserve() {
    let mut cluster = Cluster::start(10);
    let client = cluster.connect_client(0, Role::Client);
    let gateway = cluster.connect_named_client(0, Role::Gateway, "gateway");
    (0..11).for_each(|stream| drop(cluster.open_call(client, stream)));
    let mut is_admitted = |stream, uses_reserve| {
        let open = Open {
            caller_number: "+15550123".to_owned(),
            uses_reserve: Some(uses_reserve),
            ..Default::default()
        };
        matches!(
            cluster.run_request(client, stream, Request::Open(open)),
            Response::Opened(_)
        )
    };
    assert_eq!(
        [
            is_admitted(20, false),
            is_admitted(21, true),
            is_admitted(22, true)
        ],
        [false, true, false]
    );

    cluster.send_frames(client, [(21, 0, 0)]);
    // Only a paused client retains its downlinks.
    cluster.clients[gateway].is_paused = true;
    let close = Close {
        frame_count: 1,
        reason: kiln_protocol::record::CloseReason::PlatformFailure.into(),
        ..Default::default()
    };
    cluster.run_request(client, 21, Request::Close(close));
    cluster.run_request(client, 0, Request::Close(Close::default()));
    cluster.advance_time(300);
    let downlinks = cluster.clients[gateway].downlinks.iter();
    let hashes = Vec::from_iter(downlinks.flat_map(|downlink| downlink.dropped_callers.clone()));
    assert_eq!(hashes, [kiln_protocol::hash_caller_number("+15550123")]);
}

#[test]
fn shed_caller_is_announced_before_the_close() {
    let mut cluster = Cluster::start(10);
    let client = cluster.connect_client(0, Role::Client);
    let gateway = cluster.connect_named_client(0, Role::Gateway, "gateway");
    for stream in 0..2 {
        let open = Open {
            caller_number: "+15550121".to_owned(),
            ..Default::default()
        };
        cluster.run_request(client, stream, Request::Open(open));
        cluster.send_frames(client, [(stream, 0, 0)]);
        cluster.advance_time(20);
    }
    cluster.clients[gateway].is_paused = true;
    cluster.controllers[0].shed_excess_calls(Budget {
        capacity: 1,
        ..Budget::new(Resource::Log, 1)
    });
    cluster.advance_time(100);
    let downlinks = cluster.clients[gateway].downlinks.iter();
    let hashes = Vec::from_iter(downlinks.flat_map(|downlink| downlink.dropped_callers.clone()));
    assert_eq!(hashes, [kiln_protocol::hash_caller_number("+15550121")]);
}
