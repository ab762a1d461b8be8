use kiln_protocol::ingest::{ClientReport, Detach, Open, Opened, RefusalReason, Uplink};
use kiln_protocol::node::Role;

use crate::cluster::*;

const DIALOG_STATE: &[u8] = b"dialog";

/// Returns a gateway with a call that has carrier state.
fn start_carrier_call() -> (Cluster, usize, Opened) {
    let mut cluster = Cluster::start(10);
    let gateway = cluster.connect_client(0, Role::Gateway);
    let call = cluster.open_call(gateway, 0);
    cluster.run_request(gateway, 0, Request::CarrierState(DIALOG_STATE.into()));
    cluster.advance_time(200);
    (cluster, gateway, call)
}

#[test]
fn another_gateway_is_asked_to_adopt_a_call_without_a_live_gateway() {
    let failures: [fn(&mut Cluster, usize); 3] = [
        Cluster::disconnect_client,
        |cluster, gateway| cluster.clients[gateway].is_paused = true,
        // The call becomes an orphan, as when its gateway and controller fail together.
        |cluster, gateway| {
            cluster.run_request(gateway, 0, Request::Detach(Detach::default()));
            cluster.disconnect_client(gateway);
        },
    ];
    for fail_gateway in failures {
        let (mut cluster, gateway, call) = start_carrier_call();
        let load_generator = cluster.connect_client(0, Role::Client);
        let spares = [0, 1].map(|controller| cluster.connect_client(controller, Role::Gateway));
        let find_adoption = |cluster: &Cluster| {
            spares
                .iter()
                .find_map(|spare| cluster.clients[*spare].adoptions.first().cloned())
        };
        cluster.advance_time(2000);
        assert_eq!(find_adoption(&cluster), None);

        fail_gateway(&mut cluster, gateway);
        cluster.wait_until(|cluster| find_adoption(cluster).is_some());
        let adoption = find_adoption(&cluster).unwrap();
        assert_eq!(
            (
                adoption.call_id,
                &adoption.resume_token,
                &adoption.carrier_state[..]
            ),
            (call.call_id, &call.resume_token, DIALOG_STATE)
        );
        assert_eq!(cluster.clients[load_generator].adoptions, []);
        let invited = spares
            .into_iter()
            .find(|spare| !cluster.clients[*spare].adoptions.is_empty());
        let response = cluster.run_request(invited.unwrap(), 0, build_resume(&call, None, 1));
        assert!(
            matches!(&response, Response::Resumed(resumed) if resumed.carrier_state() == DIALOG_STATE),
            "{response:?}"
        );
    }
}

#[test]
fn adoption_is_prompt_when_the_gateway_fails_during_its_resume() {
    for (failure_delay_ms, leg) in (0..30).zip([Some(0), None].into_iter().cycle()) {
        let (mut cluster, gateway, call) = start_carrier_call();
        let [reconnected, spare] = [1, 1].map(|index| cluster.connect_client(index, Role::Gateway));
        cluster.advance_time(300);
        cluster.disconnect_client(gateway);
        let first_spare = cluster.connect_client(0, Role::Gateway);
        cluster.send_request(reconnected, 0, build_resume(&call, leg, 1));
        cluster.advance_time(failure_delay_ms);
        cluster.disconnect_client(reconnected);
        cluster.advance_time(500);
        let is_asked = |client: usize| !cluster.clients[client].adoptions.is_empty();
        assert!(
            is_asked(first_spare) || is_asked(spare),
            "leg {leg:?}, failure after {failure_delay_ms} ms"
        );
    }
}

#[test]
fn carrier_state_is_durable_before_the_call_is_reported_adoptable() {
    let mut cluster = Cluster::start(10);
    let [gateway, spare] = [0, 1].map(|index| cluster.connect_client(index, Role::Gateway));
    let call = cluster.open_call(gateway, 0);
    cluster.stalled_disk_count = 2;
    cluster.send_request(gateway, 0, Request::CarrierState(DIALOG_STATE.into()));
    cluster.advance_time(200);
    assert_eq!(cluster.clients[gateway].responses, []);
    cluster.stalled_disk_count = 0;
    assert!(matches!(
        cluster.receive_response(gateway, 0),
        Response::Adoptable(_)
    ));
    cluster.send_request(gateway, 0, Request::Detach(Detach::default()));
    cluster.run_request(spare, 1, build_resume(&call, Some(0), 1));
    let response = cluster.run_request(spare, 0, build_resume(&call, None, 1));
    assert!(
        matches!(&response, Response::Resumed(resumed) if resumed.carrier_state() == DIALOG_STATE),
        "{response:?}"
    );
}

#[test]
fn drain_refuses_new_work_and_releases_every_call_for_a_resume() {
    let mut cluster = Cluster::start(50);
    let [first, second] = [0, 1].map(|controller| cluster.connect_client(controller, Role::Client));
    let calls: Vec<_> = (0..40)
        .map(|stream| cluster.open_call(first, stream))
        .collect();
    cluster.controllers[0].start_draining(cluster.now);
    assert!(!cluster.controllers[0].is_drained() && !cluster.controllers[0].is_ready(cluster.now));
    for request in [
        Request::Open(Open::default()),
        build_resume(&calls[0], Some(0), 1),
    ] {
        assert_eq!(
            cluster.run_request(first, 40, request),
            build_refusal(RefusalReason::Overloaded)
        );
    }
    for (stream, call) in (0..).zip(&calls) {
        assert_eq!(
            cluster.receive_response(first, stream),
            build_release(false)
        );
        assert!(matches!(
            cluster.run_request(second, stream, build_resume(call, Some(0), 2)),
            Response::Resumed(_)
        ));
    }
    assert!(cluster.controllers[0].is_drained());
}

#[test]
fn gateways_that_stall_together_keep_their_calls() {
    let (mut cluster, gateway, _) = start_carrier_call();
    let other_gateway = cluster.connect_client(0, Role::Gateway);
    for (are_paused, duration_ms, expected_count) in [
        ([true, true], 1500, 0),
        ([true, false], 400, 0),
        ([false, false], 2000, 0),
        ([true, false], 800, 1),
    ] {
        cluster.clients[gateway].is_paused = are_paused[0];
        cluster.clients[other_gateway].is_paused = are_paused[1];
        cluster.advance_time(duration_ms);
        assert_eq!(cluster.sum_counter("adoption_requests"), expected_count);
    }
}

#[test]
fn new_owner_completes_a_hang_up_that_its_predecessor_had_not_confirmed() {
    let (mut cluster, gateway, call) = start_carrier_call();
    let spare = cluster.connect_client(1, Role::Gateway);
    let close = kiln_protocol::ingest::Close {
        frame_count: 0,
        may_be_redirect: None,
        answered_attempt: None,
        clock_us: None,
        reason: kiln_protocol::record::CloseReason::AgentHungUp.into(),
    };
    assert_eq!(
        cluster.run_request(gateway, 0, Request::Close(close)),
        build_release(true)
    );
    // The resume is refused, but controller 1 has then taken the call over.
    cluster.run_request(spare, 0, build_resume(&call, Some(0), 1));
    cluster.wait_until(|cluster| !cluster.clients[spare].adoptions.is_empty());
    assert_eq!(cluster.clients[spare].adoptions[0].call_id, call.call_id);
}

#[test]
fn stream_of_an_orphan_is_redirected_only_if_it_has_audio_and_its_gateway_is_not_heard() {
    for (is_silent, has_audio) in [(false, true), (true, true), (true, false)] {
        let mut cluster = Cluster::start(10);
        let [links, spares] = ["owner", "spare"].map(|name| {
            [0, 1].map(|index| cluster.connect_named_client(index, Role::Gateway, name))
        });
        cluster.open_call(links[0], 0);
        cluster.run_request(links[0], 0, Request::CarrierState(DIALOG_STATE.into()));
        cluster.send_frames(links[0], has_audio.then_some((0, 0, 0)));
        cluster.advance_time(200);
        cluster.run_request(links[0], 0, Request::Detach(Detach::default()));
        for link in links {
            cluster.clients[link].is_paused = is_silent;
        }
        cluster.advance_time(8000);
        let mut adoptions = spares
            .iter()
            .flat_map(|spare| &cluster.clients[*spare].adoptions);
        assert_eq!(
            adoptions.any(|adoption| adoption.is_owner_silent()),
            is_silent && has_audio
        );
    }
}

#[test]
fn only_the_calls_of_a_lost_named_agent_leave_and_only_if_another_controller_reaches_it() {
    let mut cluster = Cluster::with_settings(10, |_, settings| {
        settings.agent_routes = [("7".into(), NAMED_AGENT.into())].into()
    });
    cluster.connect_agent_worker();
    cluster.advance_time(10_000);
    let client = cluster.connect_client(0, Role::Gateway);
    cluster.open_call(client, 0);
    let open = Open {
        dialled_number: Some("7".into()),
        ..Default::default()
    };
    assert!(matches!(
        cluster.run_request(client, 1, Request::Open(open)),
        Response::Opened(_)
    ));
    let report_mask = |cluster: &mut Cluster, agent_mask| {
        let report = Some(ClientReport {
            agent_mask,
            ..Default::default()
        });
        cluster.send_uplink(
            client,
            Uplink {
                report,
                ..Default::default()
            },
        );
        cluster.advance_time(2_500);
        cluster.clients[client].responses.clone()
    };
    assert_eq!(report_mask(&mut cluster, Some(1)), []);
    cluster.disconnect_agent_worker();
    assert_eq!(report_mask(&mut cluster, None), []);
    assert_eq!(
        report_mask(&mut cluster, Some(1)),
        [(1, build_release(false))]
    );
}
