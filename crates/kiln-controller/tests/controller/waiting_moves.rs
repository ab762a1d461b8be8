//! Moves whose requests a carrier limits or delays.

use kiln_client::Invitation;
use kiln_protocol::ingest::{MoveCause, SourceKind};

use crate::gateways::Harness;

/// Freezes gateway 0 once the others are stable.
fn freeze_owner(accepts_invitations: bool) -> Harness {
    let mut harness = Harness::start();
    (1..3).for_each(|index| harness.gateways[index].accepts_invitations = accepts_invitations);
    harness.run_for(2000);
    harness.gateways[0].is_sending_blocked = true;
    harness
}

fn take_redirect_requests(harness: &mut Harness) -> Vec<(usize, Invitation)> {
    (harness.gateways.iter_mut().enumerate())
        .flat_map(|(index, gateway)| {
            gateway
                .invitations
                .drain(..)
                .map(move |invitation| (index, invitation))
        })
        .filter(|(_, invitation)| invitation.is_owner_silent)
        .collect()
}

/// Reports the move of gateway `index` for `duration_s`. Returns the seconds until its withdrawal, if any.
fn report_move(
    harness: &mut Harness,
    index: usize,
    invitation: Option<&Invitation>,
    duration_s: u64,
) -> Option<u64> {
    let report_index = (0..duration_s * 5).find(|_| {
        let gateway = &mut harness.gateways[index];
        match invitation {
            Some(invitation) => assert!(gateway.client.report_waiting_invitation(invitation)),
            None => gateway.client.report_waiting_source(gateway.call.unwrap()),
        }
        harness.run_for(200);
        harness.gateways[index]
            .client
            .drain_withdrawn_moves()
            .count()
            > 0
    });
    report_index.map(|index| index / 5)
}

#[test]
fn owner_whose_reinvite_waits_keeps_the_call_open_and_is_not_replaced() {
    let mut harness = freeze_owner(true);
    let (index, _) = harness.wait_for_new_owner();
    assert_eq!(report_move(&mut harness, index, None, 80), None);
    harness.move_media(index);
    harness.run_for(1000);
    harness.assert_all_frames_logged(index, None);
    assert_eq!(harness.get_counters(["owner_changes"]), [1]);
    assert_eq!(harness.gateways[index].close_reason, None);
}

#[test]
fn waiting_move_is_withdrawn_when_the_former_owner_recovers() {
    for is_sip in [true, false] {
        let mut harness = freeze_owner(is_sip);
        harness.run_for(1000);
        let (index, invitation) = match take_redirect_requests(&mut harness).pop() {
            Some((index, invitation)) => (index, Some(invitation)),
            None => (harness.wait_for_new_owner().0, None),
        };
        assert_eq!(invitation.is_none(), is_sip);
        assert_eq!(
            report_move(&mut harness, index, invitation.as_ref(), 3),
            None
        );
        harness.gateways[0].is_sending_blocked = false;
        assert!(report_move(&mut harness, index, invitation.as_ref(), 4).is_some());
    }
}

#[test]
fn waiting_redirect_is_not_repeated_and_its_call_is_finally_ended() {
    let mut harness = freeze_owner(false);
    harness.run_for(1000);
    let (index, invitation) = take_redirect_requests(&mut harness).pop().unwrap();
    assert_eq!(invitation.cause, MoveCause::Failover);
    assert_eq!(
        report_move(&mut harness, index, Some(&invitation), 130),
        Some(120)
    );
    assert_eq!(take_redirect_requests(&mut harness), []);
    harness.run_for(16_000);
    let (_, last_request) = (take_redirect_requests(&mut harness).into_iter())
        .find(|(_, invitation)| invitation.cause != MoveCause::Failover)
        .expect("no gateway is asked to end the call");
    assert_eq!(last_request.cause, MoveCause::Abandoned);
}

#[test]
fn call_whose_own_redirect_has_reached_a_gateway_is_not_redirected_again() {
    let mut harness = freeze_owner(false);
    harness.attach_source(1, SourceKind::Stream);
    harness.run_for(2000);
    assert_eq!(take_redirect_requests(&mut harness), []);
}

#[test]
fn owner_is_not_told_to_close_a_stream_that_is_being_redirected() {
    let mut harness = freeze_owner(false);
    harness.run_for(700);
    assert_eq!(take_redirect_requests(&mut harness).len(), 1);
    let owner = &mut harness.gateways[0];
    owner.is_sending_blocked = false;
    owner
        .client
        .set_gateway_report(kiln_protocol::ingest::GatewayReport {
            is_draining: true,
            drain_age_ms: Some(15_000),
            ..Default::default()
        });
    harness.run_for(2000);
    assert!(!harness.gateways[0].has_move_request);
    harness.run_for(5000);
    assert!(harness.gateways[0].has_move_request);
}
