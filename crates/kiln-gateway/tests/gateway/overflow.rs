//! Callers for whom the cluster has no room.

use std::time::Duration;

use kiln_archive::{Archive, AttemptState, Callback, CallbackCarrier};
use kiln_gateway::{CallbackSettings, OverflowPolicy, Prompt, PromptSettings};

use crate::cluster::{Cluster, Gateway, wait_until};
use crate::controller::CALL_ID;
use crate::redundancy::{MockApi, TWILIO};
use crate::sip::{receive_apology, start_call};
use crate::sip_carrier::{Carrier, find_line, parse_media_address, parse_sequence};
use crate::twilio::{VOICE_FORM, extract_text};

const CALLER_NUMBER: &str = "+15550100";

/// Each prompt is two frames of one sample.
fn get_sample(prompt: Prompt) -> u8 {
    0x40 + prompt as u8
}

fn set_policy(cluster: &mut Cluster, policy: OverflowPolicy) {
    let setup = &mut cluster.overflow;
    setup.settings.policy = policy;
    for &prompt in setup.settings.list_prompts() {
        (setup.prompts).insert(prompt, [[get_sample(prompt); 160]; 2].into());
    }
}

fn start_full_cluster(policy: OverflowPolicy) -> Cluster {
    let mut cluster = Cluster::start();
    set_policy(&mut cluster, policy);
    set_full(&cluster, true);
    cluster
}

fn set_full(cluster: &Cluster, is_full: bool) {
    let mut state = cluster.lock_controller();
    (state.is_full, state.free_call_count) = (is_full, Some(u32::from(!is_full)));
}

fn enable_callbacks(cluster: &mut Cluster, archive: &Archive, trunk: Option<&Carrier>) {
    cluster.overflow.archive = Some(archive.clone());
    cluster.overflow.settings.callback = Some(CallbackSettings {
        allowed_prefixes: vec!["+1555".to_owned()],
        caller_id: "+15550199".to_owned(),
        max_calls_per_s: 10.0,
        sip_trunk: trunk.map(|trunk| format!("sip:{}", trunk.contact)),
        max_attempts: 2,
        retry_interval_s: 1,
        expiry_s: 3600,
    });
    set_policy(cluster, OverflowPolicy::Callback);
}

/// Stores a callback that is due.
fn store_callback(archive: &Archive, carrier: CallbackCarrier) {
    request_callback(archive, carrier, kiln_net::read_unix_ms() - 60_000);
}

fn request_callback(archive: &Archive, carrier: CallbackCarrier, unix_ms: u64) {
    archive
        .put_callback(build_callback(carrier, unix_ms))
        .unwrap();
}

fn build_callback(carrier: CallbackCarrier, unix_ms: u64) -> Callback {
    Callback {
        caller_number: CALLER_NUMBER.to_owned(),
        dialled_number: None,
        carrier,
        requested_unix_ms: unix_ms,
        renewed_unix_ms: unix_ms,
        is_abandoned: false,
        attempt_count: 0,
    }
}

/// Repeats the INVITE after a 503, because a gateway that is short of CPU refuses new calls.
fn dial(gateway: &Gateway) -> (Carrier, String) {
    let (mut carrier, mut response) = (Carrier::new(gateway.sip_address), String::new());
    wait_until(|| {
        response = carrier.send_invite("sendrecv");
        !response.starts_with("SIP/2.0 503")
    });
    (carrier, response)
}

/// Skips other audio until `prompt` plays.
fn receive_prompt(carrier: &Carrier, prompt: Prompt) {
    while carrier.receive_rtp().0[12..] != [get_sample(prompt); 160] {}
}

fn press_accept_key(carrier: &mut Carrier) {
    let response = carrier.send_request(
        "INFO",
        "Content-Type: application/dtmf-relay\r\n",
        "Signal=1\r\n",
    );
    assert!(response.starts_with("SIP/2.0 200"), "{response}");
}

/// Accepts the re-INVITE of an admission, and checks that the log starts with the audio that follows it.
fn accept_admission(cluster: &Cluster, carrier: &mut Carrier) -> String {
    let reinvite = carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    assert_eq!(
        find_line(&reinvite, "X-Kiln-Call-Id: "),
        CALL_ID.to_string()
    );
    carrier.send_audio(parse_media_address(&reinvite), 9, 2);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 2)]);
    assert_eq!(cluster.lock_controller().caller_number, CALLER_NUMBER);
    reinvite
}

/// Posts `form` to the first URL in `twiml` that follows `prefix`.
fn follow_url(gateway: &Gateway, twiml: &str, prefix: &str, form: &str) -> String {
    let path = extract_text(twiml, prefix, '#').trim_start_matches("https://localhost");
    TWILIO.post_form(gateway, path, form)
}

#[test]
fn announcement_plays_without_a_controllers_call() {
    let mut cluster = start_full_cluster(OverflowPolicy::Announcement);
    let settings = PromptSettings {
        text: Some("Busy <now> & later".to_owned()),
        audio_file: None,
    };
    (cluster.overflow.settings.prompts).insert(Prompt::Announcement, settings);
    let gateway = cluster.start_gateway();
    let (mut carrier, answer) = dial(&gateway);
    assert!(!answer.contains("X-Kiln-Call-Id"), "{answer}");
    receive_prompt(&carrier, Prompt::Announcement);
    carrier.answer_request("BYE", "200 OK", "");
    let twiml = TWILIO.post_voice_webhook(&gateway, "/twilio/voice");
    assert!(
        twiml.contains("<Say>Busy &lt;now&gt; &amp; later</Say><Hangup/>"),
        "{twiml}"
    );
    wait_until(|| gateway.node.get_status().gauges["carrier_calls"] == 0.0);
    assert_eq!(cluster.lock_controller().caller_number, "");
}

#[test]
fn redirect_names_its_target_on_both_carriers() {
    let mut cluster = start_full_cluster(OverflowPolicy::Redirect);
    cluster.overflow.settings.redirect_to = Some("+1 555 0142".to_owned());
    let gateway = cluster.start_gateway();
    let (_, response) = dial(&gateway);
    assert!(response.starts_with("SIP/2.0 302"), "{response}");
    assert_eq!(find_line(&response, "Contact: "), "<tel:+15550142>");
    let twiml = TWILIO.post_voice_webhook(&gateway, "/twilio/voice");
    assert!(
        twiml.contains("<Dial><Number>+1 555 0142</Number></Dial>"),
        "{twiml}"
    );
}

#[test]
fn queued_sip_caller_is_admitted_by_a_reinvite_and_can_then_fail_over() {
    let mut cluster = start_full_cluster(OverflowPolicy::Queue);
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, answer) = dial(&gateways[0]);
    carrier.send_audio(parse_media_address(&answer), 8, 1);
    receive_prompt(&carrier, Prompt::Hold);
    set_full(&cluster, false);
    let admission = accept_admission(&cluster, &mut carrier);
    (cluster.lock_controller()).request_adoption(&gateways[1].name);
    let failover = carrier.receive_request("INVITE");
    assert!(parse_sequence(&failover) > parse_sequence(&admission));
    assert_eq!(carrier.gateway_address, gateways[1].sip_address);
}

#[test]
fn wait_ends_with_the_announcement_at_its_timeout_or_at_a_drain() {
    for is_draining in [false, true] {
        let mut cluster = start_full_cluster(OverflowPolicy::Queue);
        cluster.overflow.settings.max_wait_s = if is_draining { 600 } else { 2 };
        let gateway = cluster.start_gateway();
        let (mut carrier, _) = dial(&gateway);
        if is_draining {
            gateway.node.request_drain();
        }
        receive_prompt(&carrier, Prompt::Announcement);
        carrier.answer_request("BYE", "200 OK", "");
    }
}

#[test]
fn queued_twilio_caller_continues_at_any_gateway() {
    let mut cluster = start_full_cluster(OverflowPolicy::Queue);
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let mut twiml = TWILIO.post_voice_webhook(&gateways[0], "/twilio/voice");
    assert!(twiml.contains("stay on the line"), "{twiml}");
    set_full(&cluster, false);
    wait_until(|| {
        twiml = follow_url(&gateways[1], &twiml, "<Redirect>", VOICE_FORM);
        twiml.contains("<Connect>")
    });
    assert_eq!(cluster.lock_controller().caller_number, CALLER_NUMBER);
}

#[test]
fn dropped_caller_joins_the_queue_on_the_same_dialog() {
    let mut cluster = Cluster::start();
    set_policy(&mut cluster, OverflowPolicy::Queue);
    let gateway = cluster.start_gateway();
    let (mut carrier, answer) = start_call(&cluster, &gateway);
    set_full(&cluster, true);
    cluster.lock_controller().report_call_closed();
    receive_apology(&gateway, &carrier, &answer);
    let reinvite = carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    assert!(!reinvite.contains("X-Kiln-Call-Id"), "{reinvite}");
    receive_prompt(&carrier, Prompt::Hold);
    cluster.lock_controller().frames.clear();
    set_full(&cluster, false);
    accept_admission(&cluster, &mut carrier);
}

#[test]
fn shed_twilio_caller_joins_the_queue_without_a_second_apology() {
    let mut cluster = Cluster::start();
    set_policy(&mut cluster, OverflowPolicy::Queue);
    let gateway = cluster.start_gateway();
    let (_stream, redirect) = TWILIO.start_call(&cluster, &gateway);
    cluster.lock_controller().is_shed = true;
    let twiml = TWILIO.post_form(&gateway, &redirect, VOICE_FORM);
    assert!(
        twiml.contains("<Response><Redirect>/twilio/overflow/dropped"),
        "{twiml}"
    );
}

#[test]
fn only_a_dropped_callers_redial_reaches_a_full_controller() {
    let mut cluster = Cluster::start();
    cluster.lock_controller().free_call_count = Some(0);
    let gateway = cluster.start_gateway();
    cluster.lock_controller().dropped_callers =
        vec![kiln_protocol::hash_caller_number(CALLER_NUMBER)];
    let (_, answer) = dial(&gateway);
    assert!(answer.contains("X-Kiln-Call-Id") && cluster.lock_controller().uses_reserve);
    let response = TWILIO.post_form(&gateway, "/twilio/voice", "From=%2B15550101&CallSid=CA2");
    assert!(response.contains("<Reject"), "{response}");
}

#[test]
fn callback_is_promised_only_once_it_is_stored() {
    let directory = tempfile::tempdir().unwrap();
    let settings = kiln_archive::Settings {
        directory: directory.path().to_owned(),
        ..Default::default()
    };
    // A directory without its marker is an archive that is not mounted.
    for (archive, is_available) in [
        (Archive::open(&settings).unwrap(), false),
        (Archive::in_memory(), true),
    ] {
        let mut cluster = start_full_cluster(OverflowPolicy::Busy);
        let _api = MockApi::start(&mut cluster);
        let trunk = Carrier::new(([127, 0, 0, 1], 9).into());
        enable_callbacks(&mut cluster, &archive, Some(&trunk));
        let gateway = cluster.start_gateway();
        let (mut carrier, _) = dial(&gateway);
        receive_prompt(&carrier, Prompt::CallbackOffer);
        press_accept_key(&mut carrier);
        receive_prompt(
            &carrier,
            [Prompt::CallbackFailure, Prompt::CallbackConfirmation][usize::from(is_available)],
        );
        assert_eq!(
            matches!(archive.read_callback(CALLER_NUMBER), Ok(Some(_))),
            is_available
        );

        let offer = TWILIO.post_voice_webhook(&gateway, "/twilio/voice");
        let twiml = follow_url(
            &gateway,
            &offer,
            "action=\"",
            &format!("{VOICE_FORM}&Digits=1"),
        );
        assert_eq!(
            twiml.contains("We will call you back"),
            is_available,
            "{twiml}"
        );
        assert_eq!(twiml.contains("cannot arrange a call back"), !is_available);
        assert_eq!(
            archive
                .list_callbacks()
                .map_or(0, |(callbacks, _)| callbacks.len()),
            usize::from(is_available)
        );

        // Another number gets no offer, and no callback through another caller's URL.
        let form = "From=%2B449090900123&CallSid=CA2";
        assert!(
            !TWILIO
                .post_form(&gateway, "/twilio/voice", form)
                .contains("<Gather")
        );
        let twiml = follow_url(&gateway, &offer, "action=\"", &format!("{form}&Digits=1"));
        assert!(!twiml.contains("We will call you back"), "{twiml}");
    }
}

#[test]
fn admitted_redial_cancels_the_callback() {
    let (mut cluster, archive) = (Cluster::start(), Archive::in_memory());
    let trunk = Carrier::new(([127, 0, 0, 1], 9).into());
    enable_callbacks(&mut cluster, &archive, Some(&trunk));
    store_callback(&archive, CallbackCarrier::Sip);
    let gateway = cluster.start_gateway();
    start_call(&cluster, &gateway);
    wait_until(|| archive.read_callback(CALLER_NUMBER) == Ok(None));
}

#[test]
fn sip_callback_is_given_up_after_its_attempts_and_a_trunk_failure_is_not_one() {
    let (mut cluster, archive) = (Cluster::start(), Archive::in_memory());
    let mut trunk = Carrier::new(([127, 0, 0, 1], 9).into());
    enable_callbacks(&mut cluster, &archive, Some(&trunk));
    store_callback(&archive, CallbackCarrier::Sip);
    let _gateways = [(); 2].map(|()| cluster.start_gateway());
    for status in [
        "503 Service Unavailable",
        "486 Busy Here",
        "480 Temporarily Unavailable",
    ] {
        let invite = trunk.answer_request("INVITE", status, "");
        assert!(
            invite.starts_with(&format!("INVITE sip:{CALLER_NUMBER}@{} ", trunk.contact)),
            "{invite}"
        );
        assert!(find_line(&invite, "From: ").starts_with("<sip:+15550199@"));
    }
    wait_until(|| {
        archive
            .read_callback(CALLER_NUMBER)
            .unwrap()
            .unwrap()
            .is_abandoned
    });
}

#[test]
fn twilio_callback_waits_for_room_needs_the_key_and_logs_the_called_number() {
    let (mut cluster, archive) = (
        start_full_cluster(OverflowPolicy::Busy),
        Archive::in_memory(),
    );
    let api = MockApi::start(&mut cluster);
    enable_callbacks(&mut cluster, &archive, None);
    store_callback(&archive, CallbackCarrier::Twilio);
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let list_states = || {
        Vec::from_iter(
            archive
                .read_callback_queue(1)
                .unwrap()
                .attempts
                .into_values(),
        )
    };
    assert_eq!(list_states(), []);
    set_full(&cluster, false);
    let form = "Direction=outbound-api&From=%2B15550199&To=%2B15550100&CallSid=CA1";
    let first_call = api.answer_request(".json", 201);
    assert_eq!(
        [&first_call["To"], &first_call["From"]],
        [CALLER_NUMBER, "+15550199"]
    );
    follow_url(
        &gateways[1],
        &first_call["StatusCallback"],
        "https://localhost",
        &format!("{form}&CallStatus=no-answer"),
    );

    let second_call = api.answer_request(".json", 201);
    assert_eq!(
        list_states(),
        [AttemptState::Unanswered, AttemptState::Claimed]
    );
    let greeting = follow_url(&gateways[0], &second_call["Url"], "https://localhost", form);
    assert!(
        greeting.ends_with("</Gather><Hangup/></Response>"),
        "{greeting}"
    );
    let mut twiml = follow_url(
        &gateways[1],
        &greeting,
        "action=\"",
        &format!("{form}&Digits=1"),
    );
    while !twiml.contains("<Connect>") {
        twiml = follow_url(&gateways[1], &twiml, "<Redirect>", form);
    }
    assert_eq!(cluster.lock_controller().caller_number, CALLER_NUMBER);
    wait_until(|| archive.read_callback(CALLER_NUMBER) == Ok(None));
}

#[test]
fn second_request_is_called_after_its_confirmation_although_the_last_attempt_was_ringing() {
    let (mut cluster, archive) = (Cluster::start(), Archive::in_memory());
    let mut trunk = Carrier::new(([127, 0, 0, 1], 9).into());
    enable_callbacks(&mut cluster, &archive, Some(&trunk));
    (cluster.overflow.settings.callback.as_mut().unwrap()).max_attempts = 1;
    store_callback(&archive, CallbackCarrier::Sip);
    let _gateway = cluster.start_gateway();
    let invite = trunk.receive_request("INVITE");
    let renewed_unix_ms = kiln_net::read_unix_ms() - 7_000;
    request_callback(&archive, CallbackCarrier::Sip, renewed_unix_ms);
    trunk.send_response(&invite, "486 Busy Here", "");
    while find_line(&trunk.receive_request("INVITE"), "Call-ID: ")
        == find_line(&invite, "Call-ID: ")
    {}
    assert!(kiln_net::read_unix_ms() >= renewed_unix_ms + 10_000);
}

#[test]
fn admitted_call_that_the_carrier_has_given_up_keeps_the_callback() {
    let (mut cluster, archive) = (Cluster::start(), Archive::in_memory());
    let mut trunk = Carrier::new(([127, 0, 0, 1], 9).into());
    enable_callbacks(&mut cluster, &archive, Some(&trunk));
    request_callback(&archive, CallbackCarrier::Sip, kiln_net::read_unix_ms());
    let gateway = cluster.start_gateway();
    // So does a carrier whose INVITE waited in the socket of a frozen gateway.
    let (mut carrier, answer) = dial(&gateway);
    assert!(answer.contains("X-Kiln-Call-Id"), "{answer}");
    carrier.send_request("BYE", "", "");
    trunk.receive_request("INVITE");
}

#[test]
fn caller_who_was_admitted_in_an_archive_outage_is_not_called_back() {
    let directory = tempfile::tempdir().unwrap();
    let settings = kiln_archive::Settings {
        directory: directory.path().to_owned(),
        ..Default::default()
    };
    let archive = Archive::create(&settings).unwrap();
    store_callback(&archive, CallbackCarrier::Sip);
    let [marker, moved_marker] = ["kiln-archive", "moved"].map(|name| directory.path().join(name));
    std::fs::rename(&marker, &moved_marker).unwrap();
    let (mut cluster, trunk) = (Cluster::start(), Carrier::new(([127, 0, 0, 1], 9).into()));
    enable_callbacks(&mut cluster, &archive, Some(&trunk));
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let _call = start_call(&cluster, &gateways[0]);
    // The deletion's own repetitions are then 8 s apart.
    std::thread::sleep(Duration::from_secs(8));
    std::fs::rename(&moved_marker, &marker).unwrap();
    wait_until(|| archive.read_callback(CALLER_NUMBER) == Ok(None));
    for gateway in gateways {
        let counters = gateway.node.get_status().counters;
        assert_eq!(counters.get("callbacks_placed"), None);
    }
}

/// Returns a carrier whose dialog differs from every other's.
fn build_other_carrier(gateway: &Gateway) -> Carrier {
    let mut carrier = Carrier::new(gateway.sip_address);
    carrier.rewrite_message = |message| {
        let address = extract_text(&message, "UDP ", ';');
        message.replace("call-1", address).into_bytes()
    };
    carrier
}

/// Returns a gateway whose room for callers who are not admitted is used by the returned ones.
fn start_gateway_with_full_queue(
    cluster: &mut Cluster,
) -> (Gateway, Carrier, String, Vec<Carrier>) {
    cluster.settings.max_calls = 5;
    let gateway = cluster.start_gateway();
    let (carrier, answer) = start_call(cluster, &gateway);
    set_full(cluster, true);
    let mut waiting_carriers = Vec::new();
    wait_until(|| {
        let mut carrier = build_other_carrier(&gateway);
        let response = carrier.send_invite("sendrecv");
        if response.starts_with("SIP/2.0 200") {
            waiting_carriers.push(carrier);
        }
        response.starts_with("SIP/2.0 503") && waiting_carriers.len() >= 3
    });
    (gateway, carrier, answer, waiting_carriers)
}

#[test]
fn dropped_caller_joins_a_queue_that_takes_no_new_caller() {
    let mut cluster = Cluster::start();
    set_policy(&mut cluster, OverflowPolicy::Queue);
    let (gateway, mut carrier, answer, _waiting) = start_gateway_with_full_queue(&mut cluster);
    cluster.lock_controller().report_call_closed();
    receive_apology(&gateway, &carrier, &answer);
    carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    receive_prompt(&carrier, Prompt::Hold);
}

#[test]
fn callback_is_placed_while_later_callers_fill_the_queue() {
    let (mut cluster, archive) = (Cluster::start(), Archive::in_memory());
    let mut trunk = Carrier::new(([127, 0, 0, 1], 9).into());
    enable_callbacks(&mut cluster, &archive, Some(&trunk));
    let _callers = start_gateway_with_full_queue(&mut cluster);
    let mut callback = build_callback(CallbackCarrier::Sip, kiln_net::read_unix_ms() - 60_000);
    callback.caller_number = "+15550101".to_owned();
    archive.put_callback(callback).unwrap();
    // The slot is reported, but the callers in the queue cannot take it.
    cluster.lock_controller().free_call_count = Some(1);
    trunk.receive_request("INVITE");
}

#[test]
#[should_panic(expected = "the gateway answered 503")]
fn known_issue_full_gateway_applies_the_policy_while_the_controllers_have_room() {
    let mut cluster = Cluster::start();
    set_policy(&mut cluster, OverflowPolicy::Redirect);
    cluster.overflow.settings.redirect_to = Some("+15550142".to_owned());
    cluster.settings.max_calls = 1;
    let gateway = cluster.start_gateway();
    let _call = start_call(&cluster, &gateway);
    let response = build_other_carrier(&gateway).send_invite("sendrecv");
    assert!(
        response.starts_with("SIP/2.0 302"),
        "the gateway answered {}",
        &response["SIP/2.0 ".len()..]
    );
}
