//! Carriers that use the less common parts of SIP, and peers that exceed its limits.

use std::io::{BufReader, Read};
use std::sync::mpsc::RecvTimeoutError;

use kiln_gateway::{Listeners, Settings, SipCredentials};
use kiln_protocol::FRAME_DURATION;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::ingest::SourceState;
use kiln_protocol::ingest::controller_control::Kind;
use kiln_protocol::record::CloseReason;

use crate::cluster::{Cluster, connect_stream, wait_until};
use crate::sip::{receive_apology, start_call};
use crate::sip_carrier::{
    Carrier, bind_socket, build_rtp_packet, find_line, parse_media_address, parse_sequence,
};

#[track_caller]
fn assert_status(response: &str, expected: &str) {
    assert!(
        response.starts_with(&format!("SIP/2.0 {expected}")),
        "{response}"
    );
}

#[track_caller]
fn wait_for_sample(cluster: &Cluster, sample: u8) {
    cluster.wait_for_controller(|state| state.frames.iter().any(|frame| frame.audio[0] == sample));
}

#[track_caller]
fn wait_for_keys(cluster: &Cluster, expected: &[u8]) {
    cluster.wait_for_controller(|state| {
        let keys = state.frames.iter().map(|frame| frame.keypad);
        Vec::from_iter(keys.filter(|key| *key != 0)) == expected
    });
}

fn receive_response(carrier: &mut Carrier, status: &str) -> String {
    std::iter::repeat_with(|| carrier.receive_message())
        .find(|message| message.starts_with(&format!("SIP/2.0 {status}")))
        .unwrap()
}

/// Sends an INVITE without SDP and `answer` in its ACK. Returns the gateway's offer.
fn request_offer(carrier: &mut Carrier, answer: &str) -> String {
    carrier.sequence += 1;
    carrier.write_request("INVITE", "", "");
    let offer = receive_response(carrier, "200");
    carrier.to_header = find_line(&offer, "To: ").to_owned();
    carrier.write_request("ACK", "", answer);
    // Requests are handled in order, so the answer has been applied when this one is answered.
    assert_status(&carrier.send_request("OPTIONS", "", ""), "200");
    offer
}

#[test]
fn unusual_invites_start_a_call() {
    let rewrites: [fn(String) -> Vec<u8>; 4] = [
        |message| message.replace("Content-Length", "X-Length").into(),
        |message| {
            message
                .replace("c=IN IP4 127.0.0.1", "c=IN IP4 localhost")
                .into()
        },
        |message| {
            let message = message.replace("From: ", "From: \"Ren\u{e9}e\" ");
            message.chars().map(|character| character as u8).collect()
        },
        |message| {
            let headers = "P-Asserted-Identity: Ren\u{e9}e <tel:+15550100>\r\nFrom: <sip:anonymous";
            let message = message.replace("From: <sip:+15550100", headers);
            message.chars().map(|character| character as u8).collect()
        },
    ];
    for rewrite_message in rewrites {
        let mut cluster = Cluster::start();
        let mut carrier = Carrier::new(cluster.start_gateway().sip_address);
        carrier.rewrite_message = rewrite_message;
        let answer = carrier.send_invite("sendrecv");
        carrier.send_audio(parse_media_address(&answer), 0, 1);
        wait_for_sample(&cluster, 1);
        assert_eq!(cluster.lock_controller().caller_number, "+15550100");
    }
}

#[test]
fn response_goes_to_the_source_port_only_with_rport() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let [mut sender, mut listener] = [(); 2].map(|()| Carrier::new(gateway.sip_address));
    sender.contact = listener.contact.clone();
    sender.write_request("INVITE", "", &sender.build_sdp("sendrecv"));
    receive_response(&mut listener, "200");
    sender.rewrite_message = |message| message.replace(";branch", ";rport;branch").into();
    assert_status(&sender.send_request("REGISTER", "", ""), "405");
}

#[test]
fn invite_that_is_repeated_under_a_new_branch_is_a_loop() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let _call = start_call(&cluster, &gateway);
    let mut carrier = Carrier::new(gateway.sip_address);
    carrier.rewrite_message = |message| message.replace("z9hG4bK", "z9hG4bKother").into();
    assert_status(&carrier.send_invite("sendrecv"), "482");
}

#[test]
fn keys_arrive_by_info() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut carrier, _) = start_call(&cluster, &gateway);
    assert_status(&carrier.send_request("INFO", "", "Signal=1"), "415");
    carrier.rewrite_message = |message| message.replace("/sdp", "/dtmf-relay").into();
    for key in ["7", "7", "#"] {
        assert_status(
            &carrier.send_request("INFO", "", &format!("Signal={key}\r\nDuration=160\r\n")),
            "200",
        );
    }
    wait_for_keys(&cluster, b"77#");
}

#[test]
fn offer_after_a_hold_has_telephone_events_and_their_offered_type_is_accepted() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut carrier, _) = start_call(&cluster, &gateway);
    let hold = carrier.build_sdp("inactive");
    request_offer(&mut carrier, &hold);
    let answer = carrier
        .build_sdp("rtpmap:122 telephone-event/8000")
        .replace("AVP 0", "AVP 0 122");
    let offer = request_offer(&mut carrier, &answer);
    assert!(
        offer.contains("a=rtpmap:101 telephone-event/8000"),
        "{offer}"
    );
    for (payload_type, code) in [(101, 1), (122, 2)] {
        let mut packet = build_rtp_packet(code.into(), 0);
        packet[1] = payload_type;
        packet.splice(12.., [code, 0x80, 0, 160]);
        carrier
            .media_socket
            .send_to(&packet, parse_media_address(&offer))
            .unwrap();
    }
    wait_for_keys(&cluster, b"12");
}

#[test]
fn invite_without_sdp_is_never_offered_the_port_of_another_call() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (first_carrier, first_answer) = start_call(&cluster, &gateway);
    let mut second_carrier = Carrier::new(gateway.sip_address);
    second_carrier.sequence = 10;
    let address = parse_media_address(&request_offer(
        &mut second_carrier,
        &first_carrier.build_sdp("sendrecv"),
    ));
    assert_ne!(address, parse_media_address(&first_answer));
    // The controller records and plays to its newest call.
    first_carrier.send_audio(address, 1, 2);
    wait_for_sample(&cluster, 2);
    cluster.lock_controller().play_frame([9; 160]);
    assert_eq!(first_carrier.receive_rtp().1, address);
}

#[test]
fn media_from_another_port_than_the_sdp_names_is_heard_and_silence_is_sent() {
    let mut cluster = Cluster::start();
    let mut carrier = Carrier::new(cluster.start_gateway().sip_address);
    let address = parse_media_address(&carrier.send_invite("sendrecv"));
    let mut packet = [0; 172];
    while packet[12..] != [0xFF; 160] {
        carrier.media_socket.recv(&mut packet).unwrap();
    }
    let sending_socket = bind_socket();
    for sequence in 0..3 {
        sending_socket
            .send_to(&build_rtp_packet(sequence, 1), address)
            .unwrap();
    }
    wait_for_sample(&cluster, 1);
}

#[test]
fn slow_admission_rings_reliably_if_the_carrier_requires_it() {
    let mut cluster = Cluster::start();
    let mut carrier = Carrier::new(cluster.start_gateway().sip_address);
    cluster.lock_controller().is_open_delayed = true;
    carrier.write_request(
        "INVITE",
        "Require: 100rel\r\n",
        &carrier.build_sdp("sendrecv"),
    );
    receive_response(&mut carrier, "100");
    let ringing = carrier.drop_message();
    assert!(
        ringing.starts_with("SIP/2.0 180") && ringing.contains("RSeq: 1\r\n"),
        "{ringing}"
    );
    assert_eq!(carrier.receive_message(), ringing);
    carrier.to_header = find_line(&ringing, "To: ").to_owned();
    assert_status(
        &carrier.send_request("PRACK", "RAck: 1 0 INVITE\r\n", ""),
        "200",
    );
    cluster.lock_controller().is_open_delayed = false;
    assert_eq!(
        find_line(&receive_response(&mut carrier, "200"), "To: "),
        carrier.to_header
    );
}

#[test]
fn challenged_request_is_repeated_with_a_digest() {
    let password_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&password_file, "\u{feff}secret\r\n").unwrap();
    let mut cluster = Cluster::start();
    cluster.settings.sip.credentials = Some(SipCredentials {
        username: "kinross".to_owned(),
        password_file: password_file.path().into(),
    });
    let gateway = cluster.start_gateway();
    let (mut carrier, _) = start_call(&cluster, &gateway);
    cluster
        .lock_controller()
        .request_end(CloseReason::AgentHungUp);
    let challenge = "407 Authenticate\r\nProxy-Authenticate: Digest realm=\"trunk\", nonce=\"n\", qop=\"auth,auth-int\", algorithm=SHA-256";
    let first_bye = carrier.answer_request("BYE", challenge, "");
    let bye = carrier.answer_request("BYE", "200 OK", "");
    assert_eq!(parse_sequence(&bye), parse_sequence(&first_bye) + 1);

    let header = find_line(&bye, "Proxy-Authorization: ");
    let compute_hash = |text: String| -> String {
        let digest = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, text.as_bytes());
        digest
            .as_ref()
            .iter()
            .map(|byte| format!("{byte:02x}"))
            .collect()
    };
    let client_nonce = header
        .split("cnonce=\"")
        .nth(1)
        .unwrap()
        .split('"')
        .next()
        .unwrap();
    let [user_hash, request_hash] = [
        "kinross:trunk:secret".to_owned(),
        format!("BYE:sip:{}", carrier.contact),
    ]
    .map(compute_hash);
    let expected = compute_hash(format!(
        "{user_hash}:n:00000001:{client_nonce}:auth:{request_hash}"
    ));
    assert!(
        header.contains(&expected) && header.contains("algorithm=SHA-256"),
        "{header}"
    );
}

#[test]
fn transfer_that_succeeds_after_its_timeout_ends_the_call() {
    let mut cluster = Cluster::start();
    cluster.settings.sip.transfer_to = Some("sip:desk@localhost".to_owned());
    let gateway = cluster.start_gateway();
    let (mut carrier, _) = start_call(&cluster, &gateway);
    cluster
        .lock_controller()
        .request_end(CloseReason::Transferred);
    carrier.answer_request("REFER", "202 Accepted", "");
    let headers = "Event: refer\r\nSubscription-State: active;expires=0\r\n";
    carrier.send_request("NOTIFY", headers, "SIP/2.0 180 Ringing\r\n");
    cluster.wait_for_controller(|state| state.transfer_failure_count == 1);
    carrier.send_request("NOTIFY", headers, "SIP/2.0 200 OK\r\n");
    carrier.answer_request("BYE", "200 OK", "");
    cluster.wait_for_controller(|state| state.close_reason == Some(CloseReason::Transferred));
}

#[test]
fn idle_connections_make_room_for_new_ones_and_active_ones_stay() {
    let mut cluster = Cluster::start();
    cluster.settings.max_connections = 2;
    let gateway = cluster.start_gateway();
    let connect_carrier = |sequence| {
        let mut carrier = Carrier::new(gateway.sip_address);
        carrier.stream = Some(BufReader::new(connect_stream(gateway.sip_address, None)));
        carrier.sequence = sequence;
        assert_status(&carrier.send_request("REGISTER", "", ""), "405");
        carrier
    };
    let mut first_carrier = connect_carrier(10);
    let mut idle_connection = connect_stream(gateway.sip_address, None);
    let _second_carrier = connect_carrier(20);
    assert_eq!(idle_connection.read(&mut [0]).unwrap(), 0);
    assert_eq!(
        connect_stream(gateway.sip_address, None)
            .read(&mut [0])
            .unwrap(),
        0
    );
    assert_status(&first_carrier.send_request("REGISTER", "", ""), "405");
}

#[test]
fn invites_without_an_ack_are_refused_and_other_peers_are_still_answered() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let mut careless_carrier = Carrier::new(gateway.sip_address);
    let offer = careless_carrier.build_sdp("sendrecv");
    // Acknowledges only a rejection.
    let mut send_invite = |body: &str| {
        careless_carrier.sequence += 1;
        careless_carrier.write_request("INVITE", "", body);
        let sequence = careless_carrier.sequence;
        let response = std::iter::repeat_with(|| careless_carrier.receive_message())
            .find(|message| {
                parse_sequence(message) == sequence && !message.starts_with("SIP/2.0 1")
            })
            .unwrap();
        if !response.starts_with("SIP/2.0 200") {
            careless_carrier.write_request("ACK", "", "");
        }
        response
    };
    // Exactly the limit of overdue ACKs, because one more call may be refused for it on busy CPUs.
    for _ in 0..32 {
        crate::cluster::wait_until(|| send_invite(&offer).starts_with("SIP/2.0 200"));
    }
    // An invalid offer opens no call, so polling with it cannot fill the gateway.
    crate::cluster::wait_until(|| send_invite("not SDP").contains("lack an ACK"));
    crate::cluster::wait_until(|| {
        let response = send_invite(&offer);
        assert_status(&response, "503");
        response.contains("lack an ACK")
    });
    let mut carrier = Carrier::new(gateway.sip_address);
    carrier.sequence = 100_000;
    assert_status(&carrier.send_invite("sendrecv"), "200");
}

#[test]
fn settings_that_cannot_work_are_rejected() {
    for (settings, expected_key) in [
        (
            r#"{"twilio": {"transfer_to": "claims desk"}}"#,
            "twilio.transfer_to",
        ),
        (
            r#"{"sip": {"transfer_to": "sip:claims desk"}}"#,
            "sip.transfer_to",
        ),
        (
            r#"{"twilio": {"auth_token_file": "missing"}}"#,
            "auth_token_file",
        ),
        (
            r#"{"sip": {"tls": {"certificate_file": "missing", "key_file": "missing"}}}"#,
            "sip.tls",
        ),
    ] {
        let settings: Settings = serde_json::from_str(settings).unwrap();
        let error = settings.validate(&Listeners::default()).unwrap_err();
        assert!(error.to_string().contains(expected_key), "{error}");
    }
}

#[test]
fn gateway_with_one_silent_call_reports_a_cut_once_its_probes_are_unanswered() {
    let mut cluster = Cluster::start();
    let mut carrier = Carrier::new(cluster.start_gateway().sip_address);
    let started_at = std::time::Instant::now();
    let allow_header = "Allow: INVITE, ACK, OPTIONS, BYE\r\n";
    let answer = carrier.send_request("INVITE", allow_header, &carrier.build_sdp("sendrecv"));
    let (mut answered_at, mut has_paused) = (started_at, false);
    for status in ["200 OK", "405 Method Not Allowed"].repeat(3) {
        let probe = carrier.answer_request("OPTIONS", status, "");
        assert_eq!(find_line(&probe, "From: "), find_line(&answer, "To: "));
        has_paused |= answered_at.elapsed() >= kiln_gateway::core::CARRIER_PROBE_TIMEOUT;
        answered_at = std::time::Instant::now();
    }
    // A measured pause of this process rightly makes a probe time out.
    assert!(has_paused || !(cluster.lock_controller().carrier_verdicts).contains(&Some(false)));
    cluster.wait_for_controller(|state| state.carrier_verdicts.contains(&Some(false)));
}

#[test]
fn adopter_logs_missing_packets_as_loss_if_the_frames_stopped_in_speech() {
    for (is_in_speech, expected) in [(true, CallerFrame::LOST), (false, CallerFrame::SUPPRESSED)] {
        let mut cluster = Cluster::start();
        let gateways = [(); 2].map(|()| cluster.start_gateway());
        let (mut carrier, _) = start_call(&cluster, &gateways[0]);
        cluster.lock_controller().is_speech_interrupted = is_in_speech;
        (cluster.lock_controller()).request_adoption(&gateways[1].name);
        carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
        cluster.wait_for_controller(|state| state.frames.iter().any(|frame| frame.leg == 1));
        let controller = cluster.lock_controller();
        let first_frame = controller.frames.iter().find(|frame| frame.leg == 1);
        assert_eq!(
            first_frame.unwrap().flags & !CallerFrame::PLAYOUT_LATE,
            expected
        );
    }
}

#[test]
fn request_for_a_dialog_that_may_have_moved_does_not_end_it() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[0]);
    let mut other_carrier = Carrier::new(gateways[0].sip_address);
    other_carrier.to_header += ";tag=previous-process";
    // The branch comes from the sequence number, and must differ from all of `carrier`'s.
    other_carrier.sequence = 1_000_000;
    // The gateway logs suppressed frames in real time.
    let mut is_ended = || {
        other_carrier
            .send_request("UPDATE", "", "")
            .starts_with("SIP/2.0 481")
    };
    assert!(!is_ended());
    while !is_ended() {
        let frame_count = cluster.lock_controller().frames.len();
        cluster.wait_for_controller(|state| state.frames.len() > frame_count + 50);
    }
    (cluster.lock_controller()).request_adoption(&gateways[1].name);
    carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    assert!(carrier.receive_message().starts_with("ACK"));
    wait_until(|| gateways[0].node.get_status().gauges["carrier_calls"] == 0.0);
    carrier.gateway_address = gateways[0].sip_address;
    wait_until(|| {
        carrier
            .send_request("UPDATE", "", "")
            .starts_with("SIP/2.0 500")
    });
}

#[test]
fn failed_transfer_after_a_platform_failure_is_reported_and_a_close_gets_the_apology() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (carrier, answer) = start_call(&cluster, &gateway);
    // Without `transfer_to`, a transfer fails at once.
    (cluster.lock_controller()).request_end(CloseReason::PlatformFailure);
    cluster.wait_for_controller(|state| state.transfer_failure_count == 1);
    let mut state = SourceState {
        owner_number: Some(0),
        ..Default::default()
    };
    state.set_close_reason(CloseReason::PlatformFailure);
    (cluster.lock_controller()).send_control(Kind::SourceState(state));
    receive_apology(&gateway, &carrier, &answer);
}

#[test]
fn white_space_around_parameters_is_accepted() {
    let mut cluster = Cluster::start();
    let mut carrier = Carrier::new(cluster.start_gateway().sip_address);
    carrier.rewrite_message = |message| {
        (message
            .replace(";tag=", " ; tag = ")
            .replace(";branch=", " ; branch = "))
        .into_bytes()
    };
    for response in [
        carrier.send_invite("sendrecv"),
        carrier.send_request("BYE", "", ""),
    ] {
        assert!(response.starts_with("SIP/2.0 200"), "{response}");
    }
}

#[test]
fn rejected_bye_after_the_apology_is_repeated_if_the_audio_has_not_moved() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut carrier, answer) = start_call(&cluster, &gateway);
    cluster.lock_controller().is_log_stalled = true;
    let (socket, address) = (
        carrier.media_socket.try_clone().unwrap(),
        parse_media_address(&answer),
    );
    let (_stop_sender, stop_receiver) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || {
        for sequence in 1.. {
            socket
                .send_to(&build_rtp_packet(sequence, 0xFF), address)
                .unwrap();
            if stop_receiver.recv_timeout(FRAME_DURATION) != Err(RecvTimeoutError::Timeout) {
                return;
            }
        }
    });
    // Another gateway's re-INVITE has raised the dialog's CSeq.
    carrier.answer_request("BYE", "500 Server Internal Error", "");
    assert!(parse_sequence(&carrier.answer_request("BYE", "200 OK", "")) > 1 << 30);
}

#[test]
fn call_moves_after_a_failed_probe_only_to_a_gateway_whose_own_probe_is_answered() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let mut carrier = Carrier::new(gateways[0].sip_address);
    carrier.send_request(
        "INVITE",
        "Allow: OPTIONS\r\n",
        &carrier.build_sdp("sendrecv"),
    );
    cluster.wait_for_controller(|state| state.carrier_verdicts.contains(&Some(false)));
    (cluster.lock_controller()).request_adoption(&gateways[1].name);
    for probe_count in 0.. {
        let request = std::iter::repeat_with(|| carrier.receive_message())
            .find(|message| {
                find_line(message, "Via: ").contains(&gateways[1].sip_address.to_string())
            })
            .unwrap();
        if !request.starts_with("OPTIONS") {
            return assert!(probe_count >= 2, "{request}");
        }
        if probe_count > 0 {
            carrier.send_response(&request, "500 Server Internal Error", "");
        }
    }
}

#[test]
fn former_owner_does_not_refresh_the_target_with_its_answer_to_an_update() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[0]);
    // Its own socket keeps the responses apart from the new owner's re-INVITE.
    let mut refresher = Carrier::new(gateways[0].sip_address);
    (refresher.to_header, refresher.sequence) = (carrier.to_header.clone(), 10);
    refresher.rewrite_message = |message| message.replace("Contact:", "X-Contact:").into_bytes();
    let mut wait_for_response = |status: &str, has_contact: bool| {
        wait_until(|| {
            let response = refresher.send_request("UPDATE", "", "");
            response[8..].starts_with(status) && response.contains("Contact: ") == has_contact
        })
    };
    wait_for_response("200", true);
    (cluster.lock_controller()).request_adoption(&gateways[1].name);
    assert!(carrier.receive_message().starts_with("INVITE"));
    wait_for_response("500", false);
    let response =
        refresher.send_request("NOTIFY", "Event: refer\r\n", "SIP/2.0 486 Busy Here\r\n");
    assert_status(&response, "500");
}

#[test]
fn request_is_retransmitted_on_a_new_connection_if_its_own_closes() {
    let mut cluster = Cluster::start();
    cluster.settings.sip.transfer_to = Some("sip:desk@localhost".to_owned());
    let gateway = cluster.start_gateway();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let timeout = Some(crate::cluster::TIMEOUT);
    socket2::SockRef::from(&listener)
        .set_read_timeout(timeout)
        .unwrap();
    let mut carrier = Carrier::new(gateway.sip_address);
    carrier.contact = listener.local_addr().unwrap().to_string();
    carrier.stream = Some(std::io::BufReader::new(crate::cluster::connect_stream(
        gateway.sip_address,
        None,
    )));
    carrier.send_invite("sendrecv");
    (cluster.lock_controller()).request_end(CloseReason::Transferred);
    let refer = carrier.drop_message();
    carrier.stream = None;
    carrier.stream = Some(std::io::BufReader::new(Box::new(
        listener.accept().unwrap().0,
    )));
    // The carrier had accepted the first transmission.
    assert_eq!(
        carrier.answer_request("REFER", "500 Server Internal Error", ""),
        refer
    );
    let frame_count = cluster.lock_controller().frames.len();
    cluster.wait_for_controller(|state| state.frames.len() > frame_count + 10);
    carrier.send_request("NOTIFY", "Event: refer\r\n", "SIP/2.0 200 OK\r\n");
    cluster.wait_for_controller(|state| state.close_reason == Some(CloseReason::Transferred));
    assert_eq!(cluster.lock_controller().transfer_failure_count, 0);
}

#[test]
fn update_that_waits_for_a_controller_delays_no_later_request() {
    let mut cluster = Cluster::start();
    cluster.lock_controller().has_expiring_leases = true;
    let gateway = cluster.start_gateway();
    let (mut carrier, _) = start_call(&cluster, &gateway);
    cluster.lock_controller().adopter_name = Some("none".to_owned());
    cluster.lock_controller().is_log_stalled = true;
    wait_until(|| {
        for method in ["UPDATE", "INFO"] {
            carrier.sequence += 1;
            carrier.write_request(method, "", "");
        }
        let [_, last_response] = [(); 2].map(|()| carrier.receive_message());
        assert_status(&last_response, "200");
        last_response.contains(" UPDATE\r\n") && !last_response.contains("Contact: ")
    });
}
