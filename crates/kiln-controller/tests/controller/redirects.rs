//! Calls that have no stream for a while, because the carrier redirects them or dials a transfer's target.

use kiln_client::CallOutcome;
use kiln_protocol::frame::{CallerFrame, SILENCE};
use kiln_protocol::ingest::{GatewayReport, SourceKind};
use kiln_protocol::record::CloseReason;

use crate::gateways::Harness;

/// Gateway 2 has a copy without audio, which shows how the line closes.
fn start_observed_call() -> Harness {
    let mut harness = Harness::start();
    harness.attach_source(2, SourceKind::Redundant);
    harness.run_for(2000);
    harness
}

fn has_redirect_request(harness: &Harness) -> bool {
    (harness.gateways.iter()).any(|gateway| gateway.has_redirect_request)
}

#[track_caller]
fn assert_new_stream_continues_call(harness: &mut Harness) {
    harness.move_media(1);
    harness.run_for(2000);
    assert!(harness.gateways[1].owner_number.is_some());
    harness.assert_all_frames_logged(1, None);
}

#[test]
fn call_is_redirected_if_no_stream_follows_one_that_timed_out() {
    // A carrier that has seen the end may be playing the apology, or have dialled a person after it.
    for has_timed_out in [true, false] {
        let mut harness = start_observed_call();
        let (now, gateway) = (harness.cluster.now, &mut harness.gateways[0]);
        gateway.has_media = false;
        match has_timed_out {
            true => (gateway.client).report_stream_timeout(now, gateway.call.unwrap()),
            false => gateway.client.end_source(now, gateway.call.unwrap()),
        }
        harness.run_for(1000);
        assert!(!has_redirect_request(&harness));
        harness.run_for(1000);
        assert_eq!(has_redirect_request(&harness), has_timed_out);
    }
}

#[test]
fn stop_long_after_a_redirect_request_is_a_hang_up_only_if_no_stream_follows() {
    for (delay_ms, has_new_stream) in [(6000, true), (40_000, true), (6000, false)] {
        let mut harness = start_observed_call();
        harness.gateways[0].is_sending_blocked = true;
        harness.run_for(1000);
        assert!(has_redirect_request(&harness));
        harness.gateways[0].is_sending_blocked = false;
        harness.run_for(delay_ms);
        let (now, gateway) = (harness.cluster.now, &mut harness.gateways[0]);
        gateway
            .client
            .report_stream_stop(now, gateway.call.unwrap());
        harness.assert_all_frames_logged(0, Some(CallOutcome::Superseded));
        if has_new_stream {
            harness.attach_source(1, SourceKind::Stream);
            assert_new_stream_continues_call(&mut harness);
        } else {
            harness.run_for(16_000);
            assert_eq!(
                harness.gateways[2].close_reason,
                Some(CloseReason::CallerHungUp)
            );
        }
    }
}

#[test]
fn call_outlives_the_gateway_that_holds_it_while_a_transfer_rings() {
    for is_answered in [false, true] {
        let mut harness = start_observed_call();
        let (now, gateway) = (harness.cluster.now, &mut harness.gateways[0]);
        (gateway.client).send_flagged_frame(now, now, gateway.call.unwrap(), &SILENCE, 0, b'#');
        harness.run_for(10_000);
        assert!(harness.gateways[0].has_end_request);
        harness.gateways[0].frame_flags = CallerFrame::ON_HOLD;
        harness.run_for(100);
        harness.disconnect_gateway(0);
        harness.run_for(25_000);
        assert_eq!(harness.gateways[2].close_reason, None);
        if is_answered {
            harness.run_for(25_000);
            assert_eq!(
                harness.gateways[2].close_reason,
                Some(CloseReason::Transferred)
            );
        } else {
            harness.attach_source(1, SourceKind::Stream);
            let (now, gateway) = (harness.cluster.now, &mut harness.gateways[1]);
            (gateway.client).report_transfer_failure(now, gateway.call.unwrap());
            harness.run_for(500);
            assert_new_stream_continues_call(&mut harness);
        }
    }
}

#[test]
fn call_without_audio_is_redirected_only_after_every_gateway_has_checked_for_a_duplicate() {
    let mut harness = Harness::start_call(false);
    harness.run_for(2000);
    harness.gateways[0].is_sending_blocked = true;
    harness.run_for(3000);
    assert!(!has_redirect_request(&harness));
    let check_counts = [1, 2].map(|index| harness.gateways[index].duplicate_check_count);
    assert_eq!(check_counts, [3, 3]);
    // A retry that is answered after the last check is redirected too, so that time must be short.
    let mut check_times_ms = Vec::new();
    let redirect_ms = (0..2000).step_by(4).find(|elapsed_ms| {
        let previous_count = harness.gateways[1].duplicate_check_count;
        harness.run_for(4);
        if harness.gateways[1].duplicate_check_count > previous_count {
            check_times_ms.push(*elapsed_ms);
        }
        has_redirect_request(&harness)
    });
    let redirect_ms = redirect_ms.expect("the call is redirected");
    assert!(
        (check_times_ms.iter()).any(|check_ms| (100..200).contains(&(redirect_ms - check_ms))),
        "checks at {check_times_ms:?} ms, redirect at {redirect_ms} ms"
    );
}

#[test]
fn retried_webhook_continues_a_call_that_was_about_to_time_out() {
    let mut harness = Harness::start_call(false);
    harness.gateways[0].is_sending_blocked = true;
    harness.run_for(14_000);
    harness.attach_source(1, SourceKind::Stream);
    harness.run_for(3000);
    assert_eq!(harness.gateways[1].close_reason, None);
    assert_new_stream_continues_call(&mut harness);
}

#[test]
fn tokens_are_masked_only_once_every_gateway_reads_them() {
    let mut harness = Harness::start();
    for upgraded_count in [2, 3] {
        for (index, gateway) in harness.gateways.iter_mut().enumerate() {
            gateway.client.set_gateway_report(GatewayReport {
                reads_masked_tokens: (index < upgraded_count).then_some(true),
                ..Default::default()
            });
        }
        harness.run_for(500);
        let is_allowed = harness.gateways[0].client.allows_masked_tokens();
        assert_eq!(is_allowed, Some(upgraded_count == 3));
    }
}
