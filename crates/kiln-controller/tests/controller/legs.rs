//! Competing legs, with real ingest clients as the gateways.

use std::time::Duration;

use kiln_client::{CallCredentials, CallHandle, CallOutcome, ClientEvent, ClientSettings};
use kiln_protocol::frame::SILENCE;
use kiln_protocol::ingest::Uplink;
use kiln_protocol::node::{Member, Role};
use kiln_protocol::record::CloseReason;

use crate::cluster::Cluster;

/// A gateway with at most one call.
struct Gateway {
    client: kiln_client::Client<usize>,
    connections: Vec<usize>,
    call: Option<CallHandle>,
    /// The carrier sends this gateway a frame every 20 ms.
    has_media: bool,
    is_sending_blocked: bool,
    is_receiving_blocked: bool,
    /// Uplinks on this connection are dropped.
    blocked_connection: Option<usize>,
    blocked_uplinks: Vec<(usize, Uplink)>,
    sent_count: u32,
    acknowledged_count: u32,
    leg: Option<u16>,
    outcome: Option<CallOutcome>,
}

struct Harness {
    cluster: Cluster,
    gateways: [Gateway; 3],
    credentials: Option<CallCredentials>,
    step_count: u32,
}

impl Harness {
    /// Gateway 0 has a call with media.
    fn start() -> Self {
        let settings = ClientSettings {
            resume_timeout: Duration::from_secs(600),
            ..Default::default()
        };
        let mut harness = Self {
            cluster: Cluster::start(10),
            gateways: [0, 1, 2].map(|seed| Gateway {
                client: kiln_client::Client::new(settings.clone(), seed),
                connections: Vec::new(),
                call: None,
                has_media: false,
                is_sending_blocked: false,
                is_receiving_blocked: false,
                blocked_connection: None,
                blocked_uplinks: Vec::new(),
                sent_count: 0,
                acknowledged_count: 0,
                leg: None,
                outcome: None,
            }),
            credentials: None,
            step_count: 0,
        };
        (0..3).for_each(|index| harness.connect_gateway(index));
        harness.run_for(100);
        let gateway = &mut harness.gateways[0];
        gateway.call = Some(
            gateway
                .client
                .open_call(harness.cluster.now, "+15550100", 0),
        );
        gateway.has_media = true;
        harness.run_for(500);
        harness
    }

    fn connect_gateway(&mut self, index: usize) {
        for controller_index in 0..2 {
            let connection = self.cluster.connect_named_client(
                controller_index,
                Role::Gateway,
                &index.to_string(),
            );
            // The client sends its own heartbeats.
            self.cluster.clients[connection].is_paused = true;
            let gateway = &mut self.gateways[index];
            gateway
                .client
                .handle_connected(self.cluster.now, connection, 0);
            gateway.connections.push(connection);
        }
    }

    fn disconnect_gateway(&mut self, index: usize) {
        let gateway = &mut self.gateways[index];
        gateway.blocked_uplinks.clear();
        for connection in gateway.connections.drain(..) {
            self.cluster.disconnect_client(connection);
            gateway
                .client
                .handle_disconnected(self.cluster.now, connection);
        }
    }

    fn claim_leg(&mut self, index: usize, carrier_sequence: Option<u32>) {
        let (now, client) = (self.cluster.now, &mut self.gateways[index].client);
        let credentials = self.credentials.clone().unwrap();
        self.gateways[index].call = Some(match carrier_sequence {
            None => client.adopt_call(now, credentials),
            Some(sequence) => {
                let call = client.prepare_adoption(now, credentials);
                client.claim_leg(now, call, sequence);
                call
            }
        });
    }

    /// Moves the carrier's audio to a gateway that already has a call.
    fn move_media(&mut self, index: usize, carrier_sequence: u32) {
        for (other_index, gateway) in self.gateways.iter_mut().enumerate() {
            gateway.has_media = other_index == index;
        }
        let gateway = &mut self.gateways[index];
        gateway
            .client
            .claim_leg(self.cluster.now, gateway.call.unwrap(), carrier_sequence);
    }

    fn prepare_handover(&mut self, index: usize) {
        let (gateway, credentials) = (&mut self.gateways[index], self.credentials.clone().unwrap());
        gateway.call = Some(
            gateway
                .client
                .prepare_adoption(self.cluster.now, credentials),
        );
    }

    /// Gateway 0 has failed, and gateway 2 has the leg of an adoption but no media yet.
    fn start_with_adoption() -> Self {
        let mut harness = Self::start();
        harness.disconnect_gateway(0);
        harness.claim_leg(2, Some(0));
        harness.wait_for_leg(2);
        harness
    }

    /// Advances by 4 ms.
    fn run_step(&mut self) {
        self.cluster.advance_time(4);
        self.step_count += 1;
        let now = self.cluster.now;
        for gateway in &mut self.gateways {
            let client = &mut gateway.client;
            for &connection in gateway
                .connections
                .iter()
                .filter(|_| !gateway.is_receiving_blocked)
            {
                for downlink in self.cluster.clients[connection].downlinks.drain(..) {
                    client.handle_downlink(now, connection, &downlink).unwrap();
                }
            }
            if let Some(call) = gateway.call
                && gateway.has_media
                && self.step_count.is_multiple_of(5)
            {
                client.send_frame(now, call, &SILENCE);
                gateway.sent_count += 1;
            }
            client.handle_timeout(now);
            while let Some(event) = client.poll_event(now) {
                match event {
                    ClientEvent::Opened { credentials, .. } => self.credentials = Some(credentials),
                    ClientEvent::Adopted { leg, .. } => gateway.leg = Some(leg),
                    ClientEvent::Acknowledged { frame_count, .. } => {
                        gateway.acknowledged_count = frame_count
                    }
                    ClientEvent::LegRequested { call }
                        if !gateway.has_media
                            && gateway.acknowledged_count == gateway.sent_count =>
                    {
                        client.abandon_call(call)
                    }
                    ClientEvent::Ended { outcome, .. } => {
                        (gateway.call, gateway.outcome) = (None, Some(outcome))
                    }
                    _ => {}
                }
            }
            gateway.blocked_uplinks.extend(
                std::iter::from_fn(|| client.poll_uplink(now))
                    .filter(|(connection, _)| Some(*connection) != gateway.blocked_connection),
            );
            if !gateway.is_sending_blocked {
                for (connection, uplink) in gateway.blocked_uplinks.drain(..) {
                    self.cluster.send_uplink(connection, uplink);
                }
            }
        }
    }

    fn run_for(&mut self, duration_ms: u64) {
        (0..duration_ms / 4).for_each(|_| self.run_step());
    }

    /// Returns the time until the gateway had a leg.
    #[track_caller]
    fn wait_for_leg(&mut self, index: usize) -> Duration {
        let start = self.cluster.now;
        while self.gateways[index].leg.is_none() {
            assert!(
                self.cluster.now - start < Duration::from_secs(5),
                "gateway {index} has no leg after 5 s"
            );
            self.run_step();
        }
        self.cluster.now - start
    }

    #[track_caller]
    fn assert_all_frames_logged(&mut self, index: usize, expected_outcome: Option<CallOutcome>) {
        self.gateways[index].has_media = false;
        self.run_for(200);
        let gateway = &self.gateways[index];
        assert!(gateway.sent_count > 0);
        assert_eq!(
            (gateway.acknowledged_count, gateway.outcome),
            (gateway.sent_count, expected_outcome)
        );
    }
}

#[test]
fn delayed_leg_request_does_not_supersede_the_gateway_that_has_the_media() {
    let mut harness = Harness::start();
    harness.gateways[0].has_media = false;
    harness.gateways[1].is_sending_blocked = true;
    harness.claim_leg(1, None);
    harness.run_for(1000);
    harness.claim_leg(2, None);
    harness.wait_for_leg(2);
    harness.gateways[2].has_media = true;
    harness.run_for(200);
    harness.gateways[1].is_sending_blocked = false;
    harness.run_for(2000);
    let delayed = &mut harness.gateways[1];
    assert_eq!(delayed.leg, None);
    delayed.client.abandon_call(delayed.call.unwrap());
    harness.run_for(100);
    harness.assert_all_frames_logged(2, None);
}

#[test]
fn adoption_is_refused_while_the_gateway_is_running() {
    for resets_connections in [false, true] {
        let mut harness = Harness::start();
        harness.gateways[0].is_sending_blocked = true;
        harness.run_for(800);
        harness.gateways[0].is_sending_blocked = false;
        harness.claim_leg(1, Some(0));
        if resets_connections {
            harness.disconnect_gateway(0);
            harness.run_for(32);
            harness.connect_gateway(0);
        }
        harness.run_for(1000);
        harness.assert_all_frames_logged(0, None);
        assert_eq!(harness.gateways[1].outcome, Some(CallOutcome::Superseded));
    }
}

#[test]
fn redirect_at_the_end_of_an_outage_waits_for_the_retained_frames() {
    for outage_ms in [3000, 12_000, 21_000] {
        let mut harness = Harness::start();
        harness.cluster.stalled_disk_count = 2;
        harness.run_for(outage_ms);
        harness.gateways[0].has_media = false;
        harness.claim_leg(1, None);
        harness.run_for(300);
        harness.cluster.stalled_disk_count = 0;
        harness.wait_for_leg(1);
        harness.assert_all_frames_logged(0, Some(CallOutcome::Abandoned));
    }
}

#[test]
fn handovers_during_an_outage_get_their_legs_in_the_order_of_the_audio() {
    let mut harness = Harness::start();
    harness.cluster.stalled_disk_count = 2;
    for index in [1, 2] {
        harness.gateways[index - 1].has_media = false;
        harness.gateways[index].has_media = true;
        harness.claim_leg(index, Some(100 * index as u32));
        harness.run_for(1000);
    }
    harness.cluster.stalled_disk_count = 0;
    harness.wait_for_leg(2);
    assert_eq!(
        [1, 2].map(|index| harness.gateways[index].leg),
        [Some(1), Some(2)]
    );
    harness.assert_all_frames_logged(0, Some(CallOutcome::Abandoned));
    harness.assert_all_frames_logged(1, Some(CallOutcome::Abandoned));
    harness.assert_all_frames_logged(2, None);
}

#[test]
fn later_claim_ends_the_backoff_of_the_handover_that_blocks_it() {
    let mut harness = Harness::start();
    // Gateway 0 keeps its leg until gateway 1 retries only every few seconds.
    harness.gateways[1].has_media = true;
    harness.claim_leg(1, Some(100));
    harness.run_for(10_500);
    harness.disconnect_gateway(0);
    harness.prepare_handover(2);
    harness.move_media(2, 200);
    let elapsed = harness.wait_for_leg(2);
    assert!(elapsed < Duration::from_millis(500), "{elapsed:?}");
    harness.assert_all_frames_logged(1, Some(CallOutcome::Abandoned));
}

#[test]
fn unanswered_later_claim_does_not_block_an_earlier_handover() {
    let mut harness = Harness::start();
    harness.prepare_handover(2);
    harness.move_media(2, 200);
    // No controller answers this claim.
    while harness.gateways[2]
        .client
        .poll_uplink(harness.cluster.now)
        .is_some()
    {}
    harness.gateways[1].has_media = true;
    harness.claim_leg(1, Some(100));
    let elapsed = harness.wait_for_leg(1);
    assert!(elapsed < Duration::from_millis(500), "{elapsed:?}");
}

#[test]
fn handover_that_an_adoption_overtakes_logs_its_frames_first() {
    for has_claimed in [true, false] {
        let mut harness = Harness::start_with_adoption();
        harness.prepare_handover(1);
        if has_claimed {
            harness.move_media(1, 100);
            harness.run_for(300);
        }
        harness.move_media(2, 1 << 15);
        if !has_claimed {
            // The handover's audio and response are still in flight.
            harness.run_for(100);
            harness.gateways[1].has_media = true;
            harness.run_for(100);
            let gateway = &mut harness.gateways[1];
            gateway.has_media = false;
            gateway
                .client
                .claim_leg(harness.cluster.now, gateway.call.unwrap(), 100);
        }
        harness.run_for(2000);
        harness.assert_all_frames_logged(1, Some(CallOutcome::Abandoned));
        harness.assert_all_frames_logged(2, None);
        assert_eq!(
            [1, 2].map(|index| harness.gateways[index].leg),
            [Some(2), Some(3)]
        );
    }
}

#[test]
fn close_of_an_adopted_call_waits_for_the_frames_of_a_handover() {
    let mut harness = Harness::start_with_adoption();
    harness.prepare_handover(1);
    harness.move_media(1, 100);
    harness.run_for(300);
    harness.move_media(2, 1 << 15);
    let gateway = &mut harness.gateways[2];
    gateway.client.close_call(
        harness.cluster.now,
        gateway.call.unwrap(),
        CloseReason::CallerHungUp,
    );
    harness.run_for(2000);
    harness.assert_all_frames_logged(1, Some(CallOutcome::Abandoned));
    assert_eq!(harness.gateways[2].outcome, Some(CallOutcome::Closed));
}

#[test]
fn retained_frames_are_not_logged_after_later_audio_of_a_failed_gateway() {
    for (is_first_adoption, is_second_adoption) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let mut harness = Harness::start();
        harness.disconnect_gateway(0);
        for (index, is_adoption) in [(1, is_first_adoption), (2, is_second_adoption)] {
            if is_adoption {
                harness.claim_leg(index, Some(0));
                harness.wait_for_leg(index);
            } else {
                harness.prepare_handover(index);
            }
            harness.disconnect_gateway(1);
            harness.move_media(index, 100 * index as u32);
            harness.run_for(1000);
        }
        harness.assert_all_frames_logged(2, None);
        harness.disconnect_gateway(2);
        harness.connect_gateway(1);
        harness.run_for(2000);
        let gateway = &harness.gateways[1];
        assert_eq!(
            (gateway.acknowledged_count, gateway.outcome),
            (0, Some(CallOutcome::Superseded))
        );

        harness.connect_gateway(0);
        harness.run_for(1000);
        harness.claim_leg(0, Some(0));
        harness.wait_for_leg(0);
    }
}

#[test]
fn uncontested_adoption_needs_one_takeover() {
    let mut harness = Harness::start_with_adoption();
    harness.move_media(2, 1 << 15);
    harness.run_for(60);
    assert!(harness.gateways[2].acknowledged_count > 0);
    harness.assert_all_frames_logged(2, None);
    assert_eq!(harness.cluster.sum_counter("takeovers"), 1);
}

#[test]
fn unanswered_handover_does_not_block_an_adoption() {
    let mut harness = Harness::start_with_adoption();
    harness.prepare_handover(1);
    harness.move_media(2, 1 << 15);
    harness.run_for(300);
    harness.assert_all_frames_logged(2, None);
}

#[test]
fn call_is_offered_again_if_its_gateway_fails_during_the_confirmation() {
    let mut harness = Harness::start_with_adoption();
    let gateway = &mut harness.gateways[2];
    gateway
        .client
        .save_carrier_state(harness.cluster.now, gateway.call.unwrap(), "dialog".into());
    gateway.is_receiving_blocked = true;
    harness.move_media(2, 1 << 15);
    harness.run_for(60);
    harness.disconnect_gateway(2);
    // The adoption delay, one scan interval and one log write.
    harness.run_for(25 + 100 + 25);
    assert_eq!(harness.cluster.sum_counter("adoption_requests"), 1);
}

#[test]
fn simultaneous_adoptions_start_one_leg() {
    let mut harness = Harness::start();
    harness.disconnect_gateway(0);
    for index in [1, 2] {
        harness.claim_leg(index, Some(0));
    }
    harness.run_for(2000);
    let results =
        [1, 2].map(|index| (harness.gateways[index].leg, harness.gateways[index].outcome));
    assert!(
        results.contains(&(Some(1), None))
            && results.contains(&(None, Some(CallOutcome::Superseded))),
        "{results:?}"
    );
}

#[test]
fn failed_gateway_delays_a_new_leg_by_at_most_its_timeout_and_one_backoff() {
    type Fault = fn(&mut Harness);
    let cases: [(Fault, u64); 3] = [
        (|harness| harness.disconnect_gateway(0), 50),
        (|harness| harness.gateways[0].is_sending_blocked = true, 500),
        (
            |harness| harness.gateways[0].is_receiving_blocked = true,
            1500,
        ),
    ];
    for (fail_gateway, timeout_ms) in cases {
        let mut harness = Harness::start();
        fail_gateway(&mut harness);
        harness.claim_leg(1, None);
        let elapsed = harness.wait_for_leg(1);
        assert!(
            elapsed <= Duration::from_millis(timeout_ms + timeout_ms / 4 + 50),
            "{elapsed:?}"
        );
    }
}

#[test]
fn earlier_silences_do_not_lengthen_the_gateway_timeout() {
    for (silences_ms, timeout_ms) in [(&[3000][..], 500), (&[600; 3], 500)] {
        let mut harness = Harness::start();
        for &silence_ms in silences_ms {
            harness.gateways[0].is_sending_blocked = true;
            harness.run_for(silence_ms);
            harness.gateways[0].is_sending_blocked = false;
            harness.run_for(400);
        }
        harness.gateways[0].is_sending_blocked = true;
        harness.claim_leg(1, None);
        harness.run_for(timeout_ms - 40);
        assert_eq!(harness.gateways[1].leg, None);
        assert!(harness.wait_for_leg(1) < Duration::from_millis(400));
    }
}

#[test]
fn controller_that_was_cut_off_keeps_the_call_open_for_the_retained_frames() {
    let mut harness = Harness::start();
    for is_cut_off in [true, false] {
        harness.cluster.stalled_disk_count = if is_cut_off { 3 } else { 0 };
        harness.gateways[0].is_sending_blocked = is_cut_off;
        harness.gateways[0].is_receiving_blocked = is_cut_off;
        harness.run_for(14_000);
    }
    harness.assert_all_frames_logged(0, None);
}

#[test]
fn call_of_a_gateway_that_can_send_but_not_receive_is_offered_for_adoption() {
    let mut harness = Harness::start();
    let gateway = &mut harness.gateways[0];
    gateway
        .client
        .save_carrier_state(harness.cluster.now, gateway.call.unwrap(), "dialog".into());
    gateway.is_receiving_blocked = true;
    harness.run_for(1000);
    assert_eq!(harness.cluster.sum_counter("adoption_requests"), 1);
}

#[test]
fn controller_that_alone_has_lost_the_gateway_grants_no_leg() {
    for controller_index in 0..2 {
        let mut harness = Harness::start();
        let connection = harness.gateways[0].connections.remove(controller_index);
        harness.cluster.disconnect_client(connection);
        harness.gateways[0]
            .client
            .handle_disconnected(harness.cluster.now, connection);
        harness.claim_leg(1, None);
        harness.run_for(3000);
        assert_eq!(harness.gateways[1].leg, None);
    }
}

#[test]
fn call_left_by_a_retried_open_is_not_offered_for_adoption() {
    let mut harness = Harness::start();
    let (now, gateway) = (harness.cluster.now, &mut harness.gateways[1]);
    let call = gateway.client.open_call(now, "+15550101", 0);
    gateway
        .client
        .save_carrier_state(now, call, "dialog".into());
    gateway.is_receiving_blocked = true;
    harness.run_for(100);
    harness.disconnect_gateway(1);
    harness.gateways[1].is_receiving_blocked = false;
    harness.connect_gateway(1);
    harness.run_for(8000);
    let counters =
        ["calls_admitted", "adoption_requests"].map(|name| harness.cluster.sum_counter(name));
    assert_eq!(counters, [3, 0]);
}

#[test]
fn gateway_learns_whether_the_controllers_hear_it() {
    let mut harness = Harness::start();
    harness.cluster.stalled_disk_count = 3;
    for is_blocked in [false, true, false] {
        harness.gateways[0].is_sending_blocked = is_blocked;
        harness.run_for(600);
        let client = &harness.gateways[0].client;
        assert_eq!(
            client.is_heard_by_controller(harness.cluster.now, "0"),
            !is_blocked
        );
    }
}

#[test]
fn zone_that_can_send_but_not_receive_does_not_block_a_new_leg() {
    let mut harness = Harness::start();
    // Gateway 0 and controller 0 hear only each other, but the other gateways hear controller 0.
    for (index, controller_index) in [(0, 1), (1, 0), (2, 0)] {
        let gateway = &mut harness.gateways[index];
        gateway.blocked_connection = Some(gateway.connections[controller_index]);
    }
    harness.claim_leg(1, None);
    harness.wait_for_leg(1);
}

#[test]
fn gateway_that_reconnects_late_after_an_outage_keeps_its_leg() {
    let mut harness = Harness::start();
    let member = Member {
        name: "0".to_owned(),
        role: Role::Gateway.into(),
        ..Default::default()
    };
    for controller in &mut harness.cluster.controllers {
        controller.set_members(std::slice::from_ref(&member));
    }
    harness.cluster.stalled_disk_count = 3;
    harness.run_for(100);
    (0..3).for_each(|index| harness.disconnect_gateway(index));
    harness.run_for(2000);
    harness.cluster.stalled_disk_count = 0;
    harness.connect_gateway(1);
    harness.claim_leg(1, Some(0));
    harness.run_for(3000);
    harness.connect_gateway(0);
    harness.run_for(1000);
    harness.assert_all_frames_logged(0, None);
}

#[test]
fn closed_call_is_offered_for_adoption_only_if_its_gateway_fails_at_once() {
    for (delay_ms, expected_count) in [(4, 2), (500, 2), (2500, 0)] {
        let mut harness = Harness::start();
        let (now, gateway) = (harness.cluster.now, &mut harness.gateways[0]);
        let call = gateway.call.unwrap();
        gateway
            .client
            .save_carrier_state(now, call, "dialog".into());
        gateway
            .client
            .close_call(now, call, CloseReason::AgentHungUp);
        gateway.has_media = false;
        harness.run_for(delay_ms);
        harness.disconnect_gateway(0);
        harness.run_for(3000);
        assert_eq!(harness.cluster.sum_counter("calls_closed"), 1);
        assert_eq!(
            harness.cluster.sum_counter("adoption_requests"),
            expected_count
        );
    }
}

#[test]
fn gateway_that_cannot_receive_stays_failed_while_its_frames_accumulate() {
    let mut harness = Harness::start();
    harness.gateways[0].is_receiving_blocked = true;
    harness.run_for(2000);
    let (now, gateway) = (harness.cluster.now, &mut harness.gateways[0]);
    // These fill more than one batch.
    for _ in 0..2000 {
        gateway
            .client
            .send_frame(now, gateway.call.unwrap(), &SILENCE);
    }
    harness.run_for(40);
    harness.claim_leg(1, None);
    assert!(harness.wait_for_leg(1) < Duration::from_millis(100));
}

#[test]
fn retained_frames_are_logged_soon_after_a_long_outage() {
    for outage_ms in [12_000, 14_000, 16_000] {
        let mut harness = Harness::start();
        harness.cluster.stalled_disk_count = 3;
        harness.disconnect_gateway(0);
        harness.run_for(outage_ms);
        let retained_count = harness.gateways[0].sent_count;
        harness.cluster.stalled_disk_count = 0;
        harness.connect_gateway(0);
        harness.run_for(800);
        let acknowledged_count = harness.gateways[0].acknowledged_count;
        assert!(
            acknowledged_count >= retained_count,
            "outage_ms {outage_ms}"
        );
    }
}
