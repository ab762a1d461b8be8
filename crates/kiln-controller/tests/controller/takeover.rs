use kiln_protocol::ingest::{Close, Detach, Opened, RefusalReason, Resumed};
use kiln_protocol::node::Role;

use crate::cluster::*;

/// Returns a client of each controller and a call on the first, with five durable frames.
fn start_call() -> (Cluster, [usize; 2], Opened) {
    let mut cluster = Cluster::start(10);
    let clients = [0, 1].map(|controller| cluster.connect_client(controller, Role::Client));
    let call = cluster.open_call(clients[0], 0);
    cluster.send_frames(clients[0], (0..5).map(|sequence| (0, 0, sequence)));
    cluster.wait_until(|cluster| cluster.get_acknowledged_count(clients[0], 0) == 5);
    (cluster, clients, call)
}

#[test]
fn resume_continues_after_the_logged_frames_and_fences_the_old_owner() {
    for (controller, stream) in [(1, 0), (0, 1)] {
        let (mut cluster, clients, call) = start_call();
        let response =
            cluster.run_request(clients[controller], stream, build_resume(&call, Some(0), 1));
        assert!(
            matches!(
                response,
                Response::Resumed(Resumed {
                    term: 2..,
                    leg: 0,
                    next_sequence: 5,
                    ..
                })
            ),
            "{response:?}"
        );
        cluster.send_frames(clients[0], [(0, 0, 5)]);
        assert_eq!(
            cluster.receive_response(clients[0], 0),
            build_release(false)
        );
        assert_eq!(cluster.get_acknowledged_count(clients[0], 0), 5);
        cluster.send_frames(
            clients[controller],
            (3..7).map(|sequence| (stream, 0, sequence)),
        );
        cluster
            .wait_until(|cluster| cluster.get_acknowledged_count(clients[controller], stream) == 7);
    }
}

#[test]
fn invalid_resumes_are_refused_and_leave_the_owner_running() {
    let (mut cluster, [first, second], call) = start_call();
    assert!(matches!(
        cluster.run_request(second, 0, build_resume(&call, Some(0), 2)),
        Response::Resumed(_)
    ));
    assert_eq!(
        cluster.run_request(first, 1, build_resume(&call, Some(0), 1)),
        build_refusal(RefusalReason::Superseded)
    );
    let wrong_token = Opened {
        resume_token: vec![0; 16].into(),
        ..call.clone()
    };
    assert_eq!(
        cluster.run_request(first, 1, build_resume(&wrong_token, Some(0), 3)),
        build_refusal(RefusalReason::UnknownCall)
    );
    assert_eq!(
        cluster.run_request(
            second,
            0,
            Request::Close(Close {
                frame_count: 5,
                ..Default::default()
            })
        ),
        build_release(true)
    );
    assert_eq!(
        cluster.run_request(first, 1, build_resume(&call, Some(0), 3)),
        build_refusal(RefusalReason::CallClosed)
    );
}

#[test]
fn new_leg_numbers_its_frames_from_zero_and_supersedes_the_old_leg() {
    let (mut cluster, [first, _], call) = start_call();
    cluster.run_request(first, 0, Request::CarrierState("dialog".into()));
    let second = cluster.connect_client(0, Role::Client);
    let Response::Resumed(Resumed {
        leg: leg @ 1..,
        next_sequence: 0,
        ..
    }) = cluster.run_request(second, 0, build_resume(&call, None, 1))
    else {
        panic!("expected a new leg");
    };
    cluster.send_frames(second, (0..2).map(|sequence| (0, leg as u16, sequence)));
    cluster.advance_time(500);
    assert_eq!(cluster.get_acknowledged_count(second, 0), 2);
    assert_eq!(
        cluster.run_request(first, 1, build_resume(&call, Some(0), 9)),
        build_refusal(RefusalReason::Superseded)
    );
    let response = cluster.run_request(first, 1, build_resume(&call, Some(leg), 2));
    assert!(
        matches!(
            response,
            Response::Resumed(Resumed {
                next_sequence: 2,
                ..
            })
        ),
        "{response:?}"
    );
}

#[test]
fn orphan_can_be_resumed_and_is_closed_after_the_resume_deadline() {
    let (mut cluster, [first, second], call) = start_call();
    assert_eq!(
        cluster.run_request(first, 0, Request::Detach(Detach::default())),
        build_release(false)
    );
    cluster.advance_time(8000);
    assert!(cluster.sum_counter("orphans_adopted") > 0);
    assert!(matches!(
        cluster.run_request(second, 0, build_resume(&call, Some(0), 1)),
        Response::Resumed(_)
    ));
    cluster.run_request(second, 0, Request::Detach(Detach::default()));
    cluster.advance_time(50_000);
    assert_eq!(cluster.sum_counter("calls_closed"), 1);
}

#[test]
fn burst_of_resumes_is_restored_in_several_passes_and_skips_detached_calls() {
    let mut cluster = Cluster::start(6000);
    let [first, second] = [0, 1].map(|controller| cluster.connect_client(controller, Role::Client));
    let calls: Vec<_> = (0..600)
        .map(|stream| cluster.open_call(first, stream))
        .collect();
    for (stream, call) in (0..).zip(&calls) {
        cluster.send_request(second, stream, build_resume(call, Some(0), 1));
    }
    cluster.wait_until(|cluster| !cluster.clients[second].responses.is_empty());
    let is_queued = |stream: &u32| {
        cluster.clients[second]
            .responses
            .iter()
            .all(|(other, _)| other != stream)
    };
    let detached_stream = (0..600)
        .find(is_queued)
        .expect("one pass restores only some calls");
    assert_eq!(
        cluster.run_request(second, detached_stream, Request::Detach(Detach::default())),
        build_release(false)
    );
    for stream in (0..600).filter(|stream| *stream != detached_stream) {
        assert!(matches!(
            cluster.receive_response(second, stream),
            Response::Resumed(_)
        ));
    }
}

#[test]
fn pending_takeover_of_a_lost_client_does_not_supersede_the_live_leg() {
    let (mut cluster, [first, second], call) = start_call();
    cluster.send_request(second, 0, build_resume(&call, None, 1));
    cluster.disconnect_client(second);
    cluster.advance_time(200);
    cluster.send_frames(first, [(0, 0, 5)]);
    cluster.wait_until(|cluster| cluster.get_acknowledged_count(first, 0) == 6);
}

#[test]
fn resume_is_released_if_the_first_append_of_its_term_fails() {
    // A full buffer fails the append as a fence does whose event is still queued.
    let mut cluster = Cluster::with_settings(10, |index, settings| {
        if index == 1 {
            settings.log_writer.max_pending_bytes = 0;
        }
    });
    cluster.wait_until(|cluster| {
        (cluster.controllers.iter()).all(|controller| controller.is_ready(cluster.now))
    });
    let clients = [0, 1].map(|controller| cluster.connect_client(controller, Role::Client));
    let call = cluster.open_call(clients[0], 0);
    let response = cluster.run_request(clients[1], 0, build_resume(&call, Some(0), 1));
    assert_eq!(response, build_release(false));
    cluster.send_request(clients[1], 0, Request::Detach(Detach {}));
    let response = cluster.run_request(clients[0], 1, build_resume(&call, Some(0), 2));
    assert!(matches!(response, Response::Resumed(_)), "{response:?}");
}

/// Replicas store the claim before any controller has read which sources the log has.
#[test]
#[should_panic(expected = "the refused claim supersedes the client")]
fn known_issue_resume_with_an_unknown_leg_does_not_supersede_the_client() {
    let (mut cluster, [_, second], call) = start_call();
    cluster.run_request(second, 0, build_resume(&call, Some(1), 1));
    let response = cluster.run_request(second, 1, build_resume(&call, Some(0), 2));
    assert!(
        matches!(response, Response::Resumed(_)),
        "the refused claim supersedes the client"
    );
}
