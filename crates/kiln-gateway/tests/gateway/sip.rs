use std::io::BufReader;
use std::net::TcpListener;
use std::sync::mpsc::RecvTimeoutError;
use std::time::Duration;

use base64_simd::STANDARD;
use kiln_gateway::{Listeners, Settings};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::record::CloseReason;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use webrtc_srtp::context::Context;
use webrtc_srtp::protection_profile::ProtectionProfile;

use crate::cluster::{
    APOLOGY_SAMPLE, Certificate, Cluster, Gateway, TIMEOUT, connect_stream, wait_until,
};
use crate::controller::CALL_ID;
use crate::sip_carrier::{
    Carrier, bind_socket, build_rtp_packet, find_line, parse_media_address, parse_sequence,
};

/// Starts a call over UDP and logs one frame of the sample 1. Also returns the answer.
pub fn start_call(cluster: &Cluster, gateway: &Gateway) -> (Carrier, String) {
    let mut carrier = Carrier::new(gateway.sip_address);
    let answer = carrier.send_invite("sendrecv");
    carrier.send_audio(parse_media_address(&answer), 0, 1);
    cluster.wait_for_controller(|state| {
        state.list_audio() == [(0, 1)] && !state.carrier_state.is_empty()
    });
    (carrier, answer)
}

/// Sends the silent packet that shows the failed call to be still on `gateway`.
pub fn receive_apology(gateway: &Gateway, carrier: &Carrier, answer: &str) {
    wait_until(|| gateway.node.get_status().counters["carrier_calls_stalled"] == 1);
    // The silence during a stall fills the receive buffer, which would then drop the apology.
    carrier.discard_silence();
    // After a pause of this process, the gateway requires a recent packet.
    let (socket, address) = (
        carrier.media_socket.try_clone().unwrap(),
        parse_media_address(answer),
    );
    let (_stop_sender, stop_receiver) = std::sync::mpsc::channel::<()>();
    std::thread::spawn(move || {
        while socket.send_to(&build_rtp_packet(2, 0xFF), address).is_ok()
            && stop_receiver.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout)
        {
        }
    });
    assert_eq!(carrier.receive_rtp().0[12..], [APOLOGY_SAMPLE; 160]);
}

/// Waits until `carrier_state` contains `json_field`. A mere change may be the save of the first answer.
fn wait_for_saved_field(cluster: &Cluster, json_field: &str) {
    cluster.wait_for_controller(|state| {
        String::from_utf8_lossy(&state.carrier_state).contains(json_field)
    });
}

fn wait_for_handover(target: &Gateway) {
    wait_until(|| target.node.get_status().gauges["carrier_calls"] == 1.0);
}

pub fn create_srtp_context(description: &str) -> Context {
    let key = STANDARD
        .decode_to_vec(find_line(
            description,
            "a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:",
        ))
        .unwrap();
    Context::new(
        &key[..16],
        &key[16..],
        ProtectionProfile::Aes128CmHmacSha1_80,
        None,
        None,
    )
    .unwrap()
}

#[test]
fn call_works_over_udp_and_tcp() {
    for is_tcp in [false, true] {
        let mut cluster = Cluster::start();
        let gateway = cluster.start_gateway();
        let mut carrier = Carrier::new(gateway.sip_address);
        carrier.stream = is_tcp.then(|| BufReader::new(connect_stream(gateway.sip_address, None)));
        let answer = carrier.send_invite("sendrecv");
        assert_eq!(find_line(&answer, "X-Kiln-Call-Id: "), CALL_ID.to_string());
        assert_eq!(
            find_line(&answer, "Contact: ").contains("transport=tcp"),
            is_tcp
        );

        cluster.lock_controller().play_frame([9; 160]);
        let (packet, source) = carrier.receive_rtp();
        assert_eq!(
            (&packet[12..], source),
            (&[9; 160][..], parse_media_address(&answer))
        );
        carrier.send_audio(source, 0, 1);
        assert!(
            carrier
                .send_request("BYE", "", "")
                .starts_with("SIP/2.0 200")
        );
        cluster.wait_for_controller(|state| state.close_reason == Some(CloseReason::CallerHungUp));
        let state = cluster.lock_controller();
        assert_eq!(
            (state.caller_number.as_str(), state.list_audio()),
            ("+15550100", vec![(0, 1)])
        );
    }
}

#[test]
fn media_is_accepted_only_from_the_negotiated_address() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut carrier, answer) = start_call(&cluster, &gateway);
    let media_address = parse_media_address(&answer);
    let old_socket = std::mem::replace(&mut carrier.media_socket, bind_socket());
    carrier.send_audio(media_address, 1, 66);
    assert_eq!(
        parse_media_address(&carrier.send_invite("sendrecv")),
        media_address
    );
    carrier.send_audio(media_address, 1, 2);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (0, 2)]);
    old_socket
        .send_to(&build_rtp_packet(2, 77), media_address)
        .unwrap();
    carrier.send_audio(media_address, 2, 3);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (0, 2), (0, 3)]);
}

#[test]
fn calls_with_one_carrier_address_get_different_ports() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (first_carrier, first_answer) = start_call(&cluster, &gateway);
    let mut second_carrier = Carrier::new(gateway.sip_address);
    // The branch comes from the sequence number, and must differ from the first INVITE's.
    second_carrier.sequence = 10;
    let second_answer =
        second_carrier.send_request("INVITE", "", &first_carrier.build_sdp("sendrecv"));
    assert_ne!(
        parse_media_address(&first_answer),
        parse_media_address(&second_answer)
    );
}

#[test]
fn hold_replaces_the_audio_with_flagged_frames() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut carrier, answer) = start_call(&cluster, &gateway);
    assert!(carrier.send_invite("sendonly").contains("a=recvonly"));
    carrier.send_audio(parse_media_address(&answer), 1, 66);
    cluster.wait_for_controller(|state| {
        state
            .frames
            .iter()
            .any(|frame| frame.has_flag(CallerFrame::ON_HOLD))
    });
    assert!(carrier.send_invite("sendrecv").contains("a=sendrecv"));
    carrier.send_audio(parse_media_address(&answer), 2, 2);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (0, 2)]);
}

#[test]
fn hold_keeps_the_packets_that_wait_for_a_missing_one() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut carrier, answer) = start_call(&cluster, &gateway);
    carrier.send_audio(parse_media_address(&answer), 2, 2);
    carrier.send_invite("sendonly");
    cluster.wait_for_controller(|state| {
        state
            .frames
            .iter()
            .any(|frame| frame.has_flag(CallerFrame::ON_HOLD))
    });
    assert_eq!(cluster.lock_controller().list_audio(), [(0, 1), (0, 2)]);
}

#[test]
fn agent_frame_does_not_count_as_played_on_hold() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut carrier, _) = start_call(&cluster, &gateway);
    carrier.send_invite("sendonly");
    cluster.lock_controller().play_frame([8; 160]);
    let frame_count = cluster.lock_controller().frames.len();
    cluster.wait_for_controller(|state| state.frames.len() > frame_count + 10);
    assert!(
        cluster
            .lock_controller()
            .frames
            .iter()
            .all(|frame| frame.played_frame_count == 0)
    );

    carrier.send_invite("sendrecv");
    cluster.lock_controller().next_frame_index = 0;
    cluster.lock_controller().play_frame([9; 160]);
    assert_eq!(carrier.receive_rtp().0[12..], [9; 160]);
}

#[test]
fn unacceptable_requests_get_their_status() {
    let mut cluster = Cluster::start();
    cluster.lock_controller().is_full = true;
    let mut carrier = Carrier::new(cluster.start_gateway().sip_address);
    let sdp = carrier.build_sdp("sendrecv");
    let cases = [
        ("INVITE", "", sdp.as_str(), "503"),
        ("INVITE", "", "not SDP", "488"),
        ("INVITE", "Session-Expires: 30\r\n", &sdp, "422"),
        ("INVITE", "Require: precondition\r\n", &sdp, "420"),
        ("BYE", "", "", "481"),
        ("REGISTER", "", "", "405"),
    ];
    for (method, headers, body, expected_status) in cases {
        let response = carrier.send_request(method, headers, body);
        assert!(
            response[8..].starts_with(expected_status) && !response.contains("Retry-After"),
            "{response}"
        );
    }
}

#[test]
fn call_is_refused_without_an_open_if_no_controller_reports_room() {
    let mut cluster = Cluster::start();
    cluster.lock_controller().free_call_count = Some(0);
    let mut carrier = Carrier::new(cluster.start_gateway().sip_address);
    assert!(carrier.send_invite("sendrecv").starts_with("SIP/2.0 503"));
    assert_eq!(cluster.lock_controller().caller_number, "");
}

#[test]
fn address_outside_the_allow_list_gets_no_answer() {
    let mut cluster = Cluster::start();
    cluster.settings.sip.allowed_networks = vec!["127.0.78.1/32".parse().unwrap()];
    let gateway = cluster.start_gateway();
    assert_eq!(
        std::io::read_to_string(connect_stream(gateway.sip_address, None)).unwrap(),
        ""
    );

    let mut carrier = Carrier::new(gateway.sip_address);
    carrier.write_request("REGISTER", "", "");
    let allowed_socket = std::net::UdpSocket::bind("127.0.78.1:0").unwrap();
    allowed_socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    carrier.contact = allowed_socket.local_addr().unwrap().to_string();
    let other_socket = std::mem::replace(&mut carrier.signalling_socket, allowed_socket);
    // Requests are answered in order, so an answer to the first would have arrived before this one.
    assert!(
        carrier
            .send_request("REGISTER", "", "")
            .starts_with("SIP/2.0 405")
    );
    other_socket.set_nonblocking(true).unwrap();
    assert!(other_socket.recv(&mut [0; 16]).is_err());
}

#[test]
fn listener_beyond_loopback_needs_a_carrier_check() {
    let address = Some(([192, 0, 2, 1], 5060).into());
    for (twilio, sip, expected_key) in [
        (address, None, "auth_token_file"),
        (None, address, "allowed_networks"),
    ] {
        let error = Settings::default()
            .validate(&Listeners {
                twilio,
                sip,
                sip_tls: None,
            })
            .unwrap_err();
        assert!(error.to_string().contains(expected_key), "{error}");
    }
}

#[test]
fn adopting_gateway_moves_the_call_with_a_reinvite_and_retries_after_a_loss_and_a_collision() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, answer) = start_call(&cluster, &gateways[0]);
    cluster
        .lock_controller()
        .request_adoption(&gateways[1].name);
    let lost_request = carrier.drop_message();
    assert_eq!(
        carrier.answer_request("INVITE", "491 Request Pending", ""),
        lost_request
    );
    let reinvite = carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    assert_eq!(find_line(&reinvite, "From: "), find_line(&answer, "To: "));
    assert_eq!(
        find_line(&reinvite, "o="),
        find_line(&answer, "o=").replace(" 1 IN", " 32769 IN")
    );
    assert!(find_line(&reinvite, "Contact: ").contains(&gateways[1].sip_address.to_string()));
    carrier.send_audio(parse_media_address(&reinvite), 50, 2);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (1, 2)]);

    cluster
        .lock_controller()
        .request_end(CloseReason::AgentHungUp);
    carrier.answer_request("BYE", "200 OK", "");
    assert_eq!(
        carrier.gateway_address, gateways[1].sip_address,
        "the superseded gateway must send nothing"
    );
}

#[test]
fn secure_call_is_adopted_over_a_new_tls_connection_with_a_new_key() {
    let certificate = Certificate::generate();
    let mut cluster = Cluster::start();
    cluster.settings.sip.tls = Some(certificate.settings.clone());
    cluster.settings.sip.carrier_ca_file = certificate.settings.certificate_file.clone();
    cluster.settings.sip.require_srtp = true;
    cluster.settings.sip.suppress_silence = true;
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut carrier = Carrier::new(gateways[0].sip_address);
    // The certificate has only the name in `From`.
    carrier.contact = listener.local_addr().unwrap().to_string();
    carrier.stream = Some(BufReader::new(connect_stream(
        gateways[0].sip_tls_address,
        Some(&certificate),
    )));
    assert!(carrier.send_invite("sendrecv").starts_with("SIP/2.0 488"));

    let sdp = carrier.build_sdp(
        "crypto:1 AES_CM_128_HMAC_SHA1_80 inline:AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwd",
    );
    let answer = carrier.send_request("INVITE", "", &sdp);
    let mut encryptor = create_srtp_context(&sdp);
    let mut send_encrypted = |carrier: &Carrier, description, sequence, sample| {
        let packet = encryptor
            .encrypt_rtp(&build_rtp_packet(sequence, sample))
            .unwrap();
        carrier
            .media_socket
            .send_to(&packet, parse_media_address(description))
            .unwrap();
    };
    carrier.send_audio(parse_media_address(&answer), u16::MAX, 66);
    send_encrypted(&carrier, &answer, u16::MAX, 1);
    cluster.wait_for_controller(|state| {
        state.list_audio() == [(0, 1)] && !state.carrier_state.is_empty()
    });

    cluster
        .lock_controller()
        .request_adoption(&gateways[1].name);
    let key = PrivatePkcs8KeyDer::from(certificate.certified_key.signing_key.serialize_der());
    let config =
        ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()
            .and_then(|builder| {
                builder.with_no_client_auth().with_single_cert(
                    vec![certificate.certified_key.cert.der().clone()],
                    key.into(),
                )
            })
            .unwrap();
    socket2::SockRef::from(&listener)
        .set_read_timeout(Some(TIMEOUT))
        .unwrap();
    let stream = StreamOwned::new(
        ServerConnection::new(config.into()).unwrap(),
        listener.accept().unwrap().0,
    );
    carrier.stream = Some(BufReader::new(Box::new(stream)));
    let reinvite = carrier.answer_request("INVITE", "200 OK", &sdp);
    // The leg logs silence once it has the answer. The carrier's rollover counter is then 1.
    cluster.wait_for_controller(|state| state.frames.iter().any(|frame| frame.leg == 1));
    send_encrypted(&carrier, &reinvite, 5, 2);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (1, 2)]);
    cluster.lock_controller().play_frame([9; 160]);
    assert_ne!(
        find_line(&reinvite, "a=crypto:"),
        find_line(&answer, "a=crypto:")
    );
    assert_eq!(
        create_srtp_context(&reinvite)
            .decrypt_rtp(&carrier.receive_rtp().0)
            .unwrap()[12..],
        [9; 160]
    );
}

#[test]
fn failed_transfer_keeps_the_call_and_a_successful_one_ends_it() {
    let mut cluster = Cluster::start();
    cluster.settings.sip.transfer_to = Some("sip:desk@localhost".to_owned());
    let gateway = cluster.start_gateway();
    let (mut carrier, _) = start_call(&cluster, &gateway);
    let headers = "Event: refer\r\nSubscription-State: terminated\r\n";

    cluster
        .lock_controller()
        .request_end(CloseReason::Transferred);
    let refer = carrier.answer_request("REFER", "202 Accepted", "");
    assert_eq!(
        find_line(&refer, "Refer-To: "),
        format!("<sip:desk@localhost?X-Kiln-Call-Id={CALL_ID}>")
    );
    carrier.send_request("NOTIFY", headers, "SIP/2.0 486 Busy Here\r\n");
    cluster.wait_for_controller(|state| state.transfer_failure_count == 1);
    // The acknowledgement of a later frame tells the client that the failure was handled.
    let frame_count = cluster.lock_controller().frames.len();
    cluster.wait_for_controller(|state| state.frames.len() > frame_count);

    cluster
        .lock_controller()
        .request_end(CloseReason::Transferred);
    carrier.answer_request("REFER", "202 Accepted", "");
    carrier.send_request(
        "NOTIFY",
        "Event: refer\r\nSubscription-State: active\r\n",
        "SIP/2.0 180 Ringing\r\n",
    );
    carrier.send_request("NOTIFY", headers, "SIP/2.0 200 OK\r\n");
    carrier.answer_request("BYE", "200 OK", "");
    cluster.wait_for_controller(|state| state.close_reason.is_some());
    let state = cluster.lock_controller();
    assert_eq!(
        (state.close_reason, state.transfer_failure_count),
        (Some(CloseReason::Transferred), 1)
    );
}

#[test]
fn lost_call_gets_the_apology_a_transfer_attempt_and_a_bye_with_a_reason() {
    let mut cluster = Cluster::start();
    cluster.settings.sip.transfer_to = Some("sip:desk@localhost".to_owned());
    let gateway = cluster.start_gateway();
    let (mut carrier, answer) = start_call(&cluster, &gateway);
    cluster.lock_controller().report_call_closed();
    receive_apology(&gateway, &carrier, &answer);
    carrier.answer_request("REFER", "403 Forbidden", "");
    assert_eq!(
        find_line(&carrier.answer_request("BYE", "200 OK", ""), "Reason: "),
        "SIP;cause=503"
    );
}

#[test]
fn draining_gateway_hands_its_call_to_another_gateway() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, answer) = start_call(&cluster, &gateways[1]);
    gateways[1].node.request_drain();
    let response = Carrier::new(gateways[1].sip_address).send_request("OPTIONS", "", "");
    assert!(
        response.starts_with("SIP/2.0 503") && !response.contains("Retry-After"),
        "{response}"
    );
    wait_for_handover(&gateways[0]);
    // The re-INVITE is unanswered, so the old leg must still be logging.
    carrier.send_audio(parse_media_address(&answer), 1, 2);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (0, 2)]);
    let reinvite = carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    carrier.send_audio(parse_media_address(&reinvite), 2, 3);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (0, 2), (1, 3)]);
    wait_until(|| gateways[1].thread.is_finished());
}

#[test]
fn gateway_with_slow_links_hands_over_its_call_and_refuses_new_ones_until_they_recover() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[1]);
    cluster.lock_controller().slow_gateway = gateways[1].name.clone();
    let reinvite = carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    assert_eq!(carrier.gateway_address, gateways[0].sip_address);
    carrier.send_audio(parse_media_address(&reinvite), 1, 2);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (1, 2)]);

    let mut prober = Carrier::new(gateways[1].sip_address);
    prober.sequence = 10;
    assert!(prober.send_invite("sendrecv").starts_with("SIP/2.0 503"));
    wait_until(|| {
        prober
            .send_request("OPTIONS", "", "")
            .starts_with("SIP/2.0 503")
    });
    cluster.lock_controller().slow_gateway.clear();
    cluster.wait_for_controller(|state| !state.has_slow_report());
    wait_until(|| {
        prober
            .send_request("OPTIONS", "", "")
            .starts_with("SIP/2.0 200")
    });
}

#[test]
fn handover_logs_the_audio_of_a_late_acceptance_whose_response_is_lost() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[1]);
    gateways[1].node.request_drain();
    wait_for_handover(&gateways[0]);
    // The carrier gets the fourth transmission, after 3.5 s.
    let transmissions = [(); 4].map(|()| carrier.drop_message());
    carrier.send_audio(parse_media_address(&transmissions[0]), 1, 2);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (1, 2)]);
}

#[test]
fn adopted_call_on_hold_logs_no_frame_until_the_carrier_has_moved() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[0]);
    let has_hold_frame = |leg| {
        let frames = &cluster.lock_controller().frames;
        frames
            .iter()
            .any(|frame| frame.leg == leg && frame.has_flag(CallerFrame::ON_HOLD))
    };
    carrier.send_invite("sendonly");
    wait_until(|| has_hold_frame(0));
    // The hold's carrier state precedes any frame that is generated from now on.
    let frame_count = cluster.lock_controller().frames.len();
    cluster.wait_for_controller(|state| state.frames.len() > frame_count + 5);
    cluster
        .lock_controller()
        .request_adoption(&gateways[1].name);
    let reinvite = carrier.drop_message();
    carrier.send_audio(parse_media_address(&reinvite), 1, 2);
    assert_eq!(carrier.drop_message(), reinvite);
    assert!(
        cluster
            .lock_controller()
            .frames
            .iter()
            .all(|frame| frame.leg == 0)
    );
    carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendonly"));
    wait_until(|| has_hold_frame(1));
}

/// Returns the logged audio of a call whose packets overtake the answer to its adoption, and an upper
/// bound on the time by which they do.
fn overtake_answer(logged_direction: &str, direction: &str) -> (Vec<(u16, u8)>, Duration) {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[0]);
    carrier.send_invite(logged_direction);
    wait_for_saved_field(&cluster, r#""remote_sequence":2"#);
    cluster
        .lock_controller()
        .request_adoption(&gateways[1].name);
    let reinvite = carrier.receive_message();
    let sent_at = std::time::Instant::now();
    // More than the reorder buffer holds, so that it delivers them at once.
    for sequence in 1..20 {
        carrier.send_audio(
            parse_media_address(&reinvite),
            sequence,
            if sequence == 1 { 2 } else { 0xFF },
        );
    }
    carrier.send_response(&reinvite, "200 OK", &carrier.build_sdp(direction));
    assert!(carrier.receive_message().starts_with("ACK"));
    wait_until(|| carrier.send_invite("sendrecv").starts_with("SIP/2.0 200"));
    let answer_delay = sent_at.elapsed();
    carrier.send_audio(parse_media_address(&reinvite), 20, 3);
    cluster.wait_for_controller(|state| state.list_audio().ends_with(&[(1, 3)]));
    (cluster.lock_controller().list_audio(), answer_delay)
}

#[test]
fn packet_that_overtakes_the_answer_to_an_adoption_has_its_direction() {
    for (logged_direction, direction, expected_audio) in [
        ("sendonly", "sendrecv", &[(0, 1), (1, 2), (1, 3)][..]),
        ("sendrecv", "sendonly", &[(0, 1), (1, 3)]),
    ] {
        wait_until(|| {
            let (audio, answer_delay) = overtake_answer(logged_direction, direction);
            // Packets wait 100 ms for the answer, so a call with a longer pause is repeated.
            if answer_delay < Duration::from_millis(100) {
                assert_eq!(audio, expected_audio);
            }
            audio == expected_audio
        });
    }
}

#[test]
fn frames_of_a_stalled_call_are_logged_after_the_gateway_has_hung_up() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut carrier, answer) = start_call(&cluster, &gateway);
    // This carrier would not answer the re-INVITE of a new owner after the BYE.
    cluster.lock_controller().adopter_name = Some("none".to_owned());
    cluster.lock_controller().is_log_stalled = true;
    cluster.lock_controller().release_call();
    wait_until(|| gateway.node.get_status().counters["failovers"] >= 1);
    carrier.send_audio(parse_media_address(&answer), 1, 2);
    receive_apology(&gateway, &carrier, &answer);
    carrier.answer_request("BYE", "200 OK", "");
    cluster.lock_controller().is_log_stalled = false;
    cluster.wait_for_controller(|state| state.close_reason == Some(CloseReason::PlatformFailure));
    assert_eq!(cluster.lock_controller().list_audio(), [(0, 1), (0, 2)]);
}

#[test]
fn call_continues_if_the_log_returns_before_the_apology_ends() {
    let mut cluster = Cluster::start();
    // Silence would fill the carrier's socket during the stall.
    cluster.settings.sip.suppress_silence = true;
    let gateway = cluster.start_gateway();
    let (carrier, answer) = start_call(&cluster, &gateway);
    cluster.lock_controller().adopter_name = Some("none".to_owned());
    cluster.lock_controller().is_log_stalled = true;
    let get_counter = |name: &str| gateway.node.get_status().counters[name];
    wait_until(|| get_counter("carrier_calls_stalled") == 1);
    cluster.lock_controller().is_log_stalled = false;
    wait_until(|| {
        let mut controller = cluster.lock_controller();
        controller.next_frame_index = 0;
        controller.play_frame([8; 160]);
        get_counter("agent_frames_played") == 1
    });
    // This packet would have started the prompt.
    carrier.send_audio(parse_media_address(&answer), 1, 0xFF);
    let frame_count = get_counter("carrier_frames");
    wait_until(|| get_counter("carrier_frames") > frame_count + 50);
    cluster.lock_controller().play_frame([9; 160]);
    for sample in [8, 9] {
        assert_eq!(carrier.receive_rtp().0[12..], [sample; 160]);
    }
    assert_eq!(get_counter("carrier_calls_failed"), 0);
}

#[test]
fn gateway_that_is_cut_off_apologizes_only_if_the_carrier_still_sends_to_it() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, answer) = start_call(&cluster, &gateways[1]);
    for node in &cluster.nodes[..2] {
        node.request_drain();
    }
    let get_counter = |name: &str| gateways[1].node.get_status().counters[name];
    wait_until(|| get_counter("carrier_calls_stalled") == 1);
    // The apology would end the call, and its suppressed frames, well within these 50.
    let frame_count = get_counter("carrier_frames");
    wait_until(|| get_counter("carrier_frames") > frame_count + 50);

    receive_apology(&gateways[1], &carrier, &answer);
    carrier.answer_request("BYE", "200 OK", "");
}

#[test]
fn adopter_of_a_closed_call_sends_the_bye() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, answer) = start_call(&cluster, &gateways[0]);
    cluster.lock_controller().close_reason = Some(CloseReason::AgentHungUp);
    cluster
        .lock_controller()
        .request_adoption(&gateways[1].name);
    let bye = carrier.answer_request("BYE", "200 OK", "");
    assert_eq!(find_line(&bye, "From: "), find_line(&answer, "To: "));
    assert!(find_line(&bye, "Via: ").contains(&gateways[1].sip_address.to_string()));
}

#[test]
fn lost_call_does_not_stop_the_playout_of_the_call_that_reuses_its_handle() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut lost_carrier, _) = start_call(&cluster, &gateway);
    cluster.lock_controller().report_call_closed();
    wait_until(|| gateway.node.get_status().counters["carrier_calls_stalled"] == 1);
    let mut carrier = Carrier::new(gateway.sip_address);
    carrier.sequence = 10;
    assert!(carrier.send_invite("sendrecv").starts_with("SIP/2.0 200"));
    cluster.lock_controller().play_frame([8; 160]);
    assert_eq!(carrier.receive_rtp().0[12..], [8; 160]);
    let response = lost_carrier.send_invite("sendrecv");
    assert!(response.starts_with("SIP/2.0 200"), "{response}");
    cluster.lock_controller().play_frame([9; 160]);
    assert_eq!(carrier.receive_rtp().0[12..], [9; 160]);
}

#[test]
fn former_owner_takes_the_call_back_after_a_rejected_or_unanswered_handover() {
    for status in [Some("488 Not Acceptable Here"), None] {
        let mut cluster = Cluster::start();
        let gateways = [(); 2].map(|()| cluster.start_gateway());
        let (mut carrier, answer) = start_call(&cluster, &gateways[1]);
        gateways[1].node.request_drain();
        let mut handovers = Vec::new();
        // If the former owner is slow, the controller invites the other gateway again first.
        let reinvite = loop {
            let request = carrier.receive_request("INVITE");
            if carrier.gateway_address == gateways[1].sip_address {
                break request;
            }
            cluster.lock_controller().adopter_name = Some("none".to_owned());
            status.inspect(|status| carrier.send_response(&request, status, ""));
            handovers.push(request);
        };
        carrier.send_response(&reinvite, "200 OK", &carrier.build_sdp("sendrecv"));
        assert!(!handovers.is_empty());
        // A carrier rejects a handover's re-INVITE if it arrives after this one.
        for handover in &handovers {
            assert!(parse_sequence(&reinvite) > parse_sequence(handover));
            assert_ne!(find_line(&reinvite, "o="), find_line(handover, "o="));
        }
        assert_eq!(parse_media_address(&reinvite), parse_media_address(&answer));
        carrier.send_audio(parse_media_address(&answer), 1, 2);
        cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (0, 2)]);
    }
}

#[test]
fn superseded_adopter_cannot_keep_the_audio_whenever_its_reinvite_arrives() {
    for is_accepted_first in [false, true] {
        let mut cluster = Cluster::start();
        let gateways = [(); 3].map(|()| cluster.start_gateway());
        let (mut carrier, _) = start_call(&cluster, &gateways[0]);
        cluster
            .lock_controller()
            .request_adoption(&gateways[1].name);
        let superseded = carrier.receive_message();
        cluster.lock_controller().adopter_name = Some(gateways[2].name.clone());
        let reinvite = std::iter::repeat_with(|| carrier.receive_message())
            .find(|message| message.starts_with("INVITE") && *message != superseded)
            .unwrap();
        // So a carrier rejects `superseded` if it arrives second, and applies `reinvite` in any case.
        assert!(parse_sequence(&reinvite) > parse_sequence(&superseded));
        assert_ne!(find_line(&reinvite, "o="), find_line(&superseded, "o="));

        let sdp = carrier.build_sdp("sendrecv");
        let mut expected_audio = vec![(0, 1)];
        carrier.gateway_address = gateways[1].sip_address;
        if is_accepted_first {
            carrier.send_response(&superseded, "200 OK", &sdp);
            carrier.send_audio(parse_media_address(&superseded), 1, 2);
            expected_audio.push((1, 2));
        } else {
            carrier.send_response(&superseded, "500 Server Internal Error", "");
        }
        carrier.gateway_address = gateways[2].sip_address;
        carrier.send_response(&reinvite, "200 OK", &sdp);
        carrier.send_audio(parse_media_address(&reinvite), 2, 3);
        expected_audio.push((2, 3));
        cluster.wait_for_controller(|state| state.list_audio() == expected_audio);
        wait_until(|| gateways[1].node.get_status().gauges["carrier_calls"] == 0.0);
        assert_eq!(cluster.lock_controller().close_reason, None);
    }
}

#[test]
fn slow_gateway_plays_again_after_a_rejected_handover_while_the_carrier_suppresses_silence() {
    let mut cluster = Cluster::start();
    cluster.settings.sip.suppress_silence = true;
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, answer) = start_call(&cluster, &gateways[1]);
    cluster.lock_controller().slow_gateway = gateways[1].name.clone();
    let handover = carrier.receive_message();
    cluster.lock_controller().adopter_name = Some("none".to_owned());
    carrier.send_response(&handover, "488 Not Acceptable Here", "");
    let reinvite = std::iter::repeat_with(|| carrier.receive_message())
        .find(|message| message.starts_with("INVITE") && *message != handover)
        .unwrap();
    assert_eq!(parse_media_address(&reinvite), parse_media_address(&answer));
    carrier.gateway_address = gateways[1].sip_address;
    carrier.send_response(&reinvite, "200 OK", &carrier.build_sdp("sendrecv"));
    wait_until(|| {
        let mut controller = cluster.lock_controller();
        controller.next_frame_index = 0;
        controller.play_frame([9; 160]);
        gateways[1].node.get_status().counters["agent_frames_played"] == 1
    });
    assert_eq!(carrier.receive_rtp().0[12..], [9; 160]);
}

/// Sends the keys 1, 2 and 3 as `INFO` requests, of which the second overtakes the first. With
/// `is_late`, the first follows only once the second is logged. Returns the logged keys.
fn send_overtaken_key(cluster: &mut Cluster, is_late: bool) -> Vec<u8> {
    let gateway = cluster.start_gateway();
    let (mut carrier, _) = start_call(cluster, &gateway);
    carrier.rewrite_message = |message| {
        message
            .replace("application/sdp", "application/dtmf")
            .into_bytes()
    };
    for (previous_sequence, key, late_status) in [(2, "2", "200"), (1, "1", "500"), (3, "3", "200")]
    {
        carrier.sequence = previous_sequence;
        if is_late {
            let response = carrier.send_request("INFO", "", key);
            assert!(response[8..].starts_with(late_status), "{response}");
            cluster
                .wait_for_controller(|state| state.frames.iter().any(|frame| frame.keypad == b'2'));
        } else {
            carrier.sequence += 1;
            carrier.write_request("INFO", "", key);
        }
    }
    if !is_late {
        let responses = std::iter::repeat_with(|| carrier.receive_message());
        for response in responses
            .filter(|message| message.contains(" INFO\r\n"))
            .take(3)
        {
            assert!(response.starts_with("SIP/2.0 200"), "{response}");
        }
    }
    cluster.wait_for_controller(|state| state.frames.iter().any(|frame| frame.keypad == b'3'));
    let controller = cluster.lock_controller();
    let keys = controller.frames.iter().map(|frame| frame.keypad);
    keys.filter(|key| *key != 0).collect()
}

#[test]
fn overtaken_info_key_is_logged_in_order() {
    let keys = send_overtaken_key(&mut Cluster::start(), false);
    assert_eq!(keys, b"123", "the overtaken key is missing");
}

#[test]
fn info_key_that_misses_the_reorder_timeout_is_a_gap() {
    let mut cluster = Cluster::start();
    assert_eq!(send_overtaken_key(&mut cluster, true), b"23");
    let controller = cluster.lock_controller();
    let frames = controller.frames.iter();
    assert_eq!(
        frames
            .filter(|frame| frame.has_flag(CallerFrame::LOST))
            .count(),
        30
    );
}

#[test]
fn info_key_shows_that_the_gateway_hears_the_carrier() {
    let mut cluster = Cluster::start();
    let mut carrier = Carrier::new(cluster.start_gateway().sip_address);
    carrier.send_invite("sendrecv");
    carrier.rewrite_message = |message| {
        message
            .replace("application/sdp", "application/dtmf")
            .into_bytes()
    };
    // Reports sample the gateway's latest verdict, so they may skip a single one.
    wait_until(|| {
        carrier.send_request("INFO", "", "1");
        cluster
            .lock_controller()
            .carrier_verdicts
            .contains(&Some(true))
    });
}

#[test]
fn multipart_answer_completes_an_adoption() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[0]);
    cluster
        .lock_controller()
        .request_adoption(&gateways[1].name);
    carrier.rewrite_message = |message| {
        message
            .replacen("application/sdp", "multipart/mixed;boundary=b", 1)
            .into_bytes()
    };
    let body = format!(
        "--b\r\nContent-Type: application/sdp\r\n\r\n{}\r\n--b\r\nContent-Type: application/isup\r\n\r\nx\r\n--b--\r\n",
        carrier.build_sdp("sendrecv")
    );
    let reinvite = carrier.answer_request("INVITE", "200 OK", &body);
    // The leg logs silence only once it has applied the answer.
    cluster.wait_for_controller(|state| state.frames.iter().any(|frame| frame.leg == 1));
    carrier.send_audio(parse_media_address(&reinvite), 1, 2);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (1, 2)]);
    assert_eq!(cluster.lock_controller().close_reason, None);
}

#[test]
fn adopter_of_a_continuous_stream_logs_missing_packets_as_loss() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, answer) = start_call(&cluster, &gateways[0]);
    (1..60).for_each(|sequence| carrier.send_audio(parse_media_address(&answer), sequence, 0xFF));
    wait_for_saved_field(&cluster, r#""is_source_continuous":true"#);
    cluster
        .lock_controller()
        .request_adoption(&gateways[1].name);
    carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    cluster.wait_for_controller(|state| state.frames.iter().any(|frame| frame.leg == 1));
    let controller = cluster.lock_controller();
    let first_frame = controller.frames.iter().find(|frame| frame.leg == 1);
    assert_eq!(
        first_frame.unwrap().flags & !CallerFrame::PLAYOUT_LATE,
        CallerFrame::LOST
    );
}

/// Returns once a second gateway holds a call whose REFER the carrier accepted from the first.
fn move_ringing_transfer() -> (Cluster, Carrier) {
    let mut cluster = Cluster::start();
    cluster.settings.sip.transfer_to = Some("sip:desk@localhost".to_owned());
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[0]);
    cluster
        .lock_controller()
        .request_end(CloseReason::Transferred);
    carrier.answer_request("REFER", "202 Accepted", "");
    wait_for_saved_field(&cluster, r#""has_pending_refer":true"#);

    cluster
        .lock_controller()
        .request_adoption(&gateways[1].name);
    carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    assert!(carrier.receive_message().starts_with("ACK"));
    cluster.wait_for_controller(|state| state.frames.iter().any(|frame| frame.leg == 1));
    cluster
        .lock_controller()
        .request_end(CloseReason::Transferred);
    cluster.wait_for_controller(|state| {
        (state.frames.iter()).any(|frame| frame.leg == 1 && frame.has_flag(CallerFrame::ON_HOLD))
    });
    (cluster, carrier)
}

#[test]
fn adopter_fails_a_transfer_without_a_notify() {
    let (cluster, _carrier) = move_ringing_transfer();
    // The gateway logs hold frames in real time, and its wait for a NOTIFY ends after 32 s.
    while cluster.lock_controller().transfer_failure_count == 0 {
        let frame_count = cluster.lock_controller().frames.len();
        assert!(frame_count < 90 * 50, "the caller is still on hold");
        cluster.wait_for_controller(|state| {
            state.transfer_failure_count > 0 || state.frames.len() > frame_count
        });
    }
}

#[test]
fn adopter_waits_for_the_outcome_of_an_accepted_transfer() {
    let (cluster, mut carrier) = move_ringing_transfer();
    let headers = "Event: refer\r\nSubscription-State: terminated\r\n";
    let message = carrier.send_request("NOTIFY", headers, "SIP/2.0 486 Busy Here\r\n");
    assert!(message.starts_with("SIP/2.0 200"), "{message}");
    cluster.wait_for_controller(|state| state.transfer_failure_count == 1);

    // The acknowledgement of a later frame tells the client that the failure was handled.
    let frame_count = cluster.lock_controller().frames.len();
    cluster.wait_for_controller(|state| state.frames.len() > frame_count);
    cluster
        .lock_controller()
        .request_end(CloseReason::Transferred);
    carrier.answer_request("REFER", "202 Accepted", "");
}

#[test]
fn adopter_reports_the_attempt_whose_desk_answers_after_its_timeout() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[0]);
    cluster.lock_controller().request_transfer(3);
    let refer = carrier.answer_request("REFER", "202 Accepted", "");
    wait_for_saved_field(&cluster, r#""has_pending_refer":true"#);
    let sequence = parse_sequence(&refer);
    let headers = format!("Event: refer;id={sequence}\r\nSubscription-State: active;expires=0\r\n");
    carrier.send_request("NOTIFY", &headers, "SIP/2.0 180 Ringing\r\n");
    wait_for_saved_field(&cluster, r#""has_pending_refer":false"#);

    cluster
        .lock_controller()
        .request_adoption(&gateways[1].name);
    carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    assert!(carrier.receive_message().starts_with("ACK"));
    cluster.wait_for_controller(|state| state.frames.iter().any(|frame| frame.leg == 1));
    carrier.send_request("NOTIFY", &headers, "SIP/2.0 200 OK\r\n");
    carrier.answer_request("BYE", "200 OK", "");
    cluster.wait_for_controller(|state| state.close_reason == Some(CloseReason::Transferred));
    assert_eq!(cluster.lock_controller().answered_attempt, Some(3));
}

#[test]
fn established_call_survives_a_reinvite_without_an_ack() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut carrier, answer) = start_call(&cluster, &gateway);
    carrier.sequence += 1;
    carrier.write_request("INVITE", "", &carrier.build_sdp("sendrecv"));
    // The gateway logs suppressed frames in real time, and its wait for the ACK ends after 32 s.
    for second in 1..=36 {
        carrier.send_audio(parse_media_address(&answer), second, 0xFF);
        let frame_count = cluster.lock_controller().frames.len();
        cluster.wait_for_controller(|state| {
            state.close_reason.is_some() || state.frames.len() >= frame_count + 50
        });
        assert_eq!(cluster.lock_controller().close_reason, None);
    }
    // The carrier may not have applied the answer, so the gateway asks for its session.
    while !carrier.receive_message().starts_with("INVITE") {}
}

#[test]
fn working_call_survives_rejected_reinvites() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, answer) = start_call(&cluster, &gateways[1]);
    cluster.lock_controller().slow_gateway = gateways[1].name.clone();
    // The gateway logs suppressed frames in real time. An unanswered re-INVITE times out after 40 s.
    for sequence in (1..).take_while(|_| cluster.lock_controller().frames.len() < 45 * 50) {
        let request = std::iter::repeat_with(|| carrier.receive_message())
            .find(|message| !message.starts_with("ACK"))
            .unwrap();
        assert!(!request.starts_with("BYE"), "the gateway hung up");
        cluster.lock_controller().adopter_name = Some("none".to_owned());
        carrier.send_response(&request, "488 Not Acceptable Here", "");
        carrier.send_audio(parse_media_address(&answer), sequence, 0xFF);
    }
}

#[test]
fn frames_of_a_stalled_call_are_logged_although_an_adopter_finds_the_dialog_ended() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, answer) = start_call(&cluster, &gateways[0]);
    cluster.lock_controller().is_log_stalled = true;
    cluster.lock_controller().release_call();
    wait_until(|| gateways[0].node.get_status().counters["failovers"] >= 1);
    // A late frame of constant samples would count as silence.
    let mut packet = build_rtp_packet(1, 2);
    packet[13] = 3;
    (carrier
        .media_socket
        .send_to(&packet, parse_media_address(&answer)))
    .unwrap();
    receive_apology(&gateways[0], &carrier, &answer);
    carrier.answer_request("BYE", "200 OK", "");
    cluster.lock_controller().unheard_gateway = gateways[0].name.clone();
    wait_until(|| gateways[0].node.get_status().gauges["live_controllers"] == 0.0);
    cluster.lock_controller().is_log_stalled = false;
    (cluster.lock_controller()).request_adoption(&gateways[1].name);
    carrier.answer_request("INVITE", "481 Call Does Not Exist", "");
    cluster.lock_controller().unheard_gateway.clear();
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (0, 2)]);
}

#[test]
fn packet_that_arrives_after_its_loss_is_logged_with_that_position() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (carrier, answer) = start_call(&cluster, &gateway);
    // More than the reorder buffer holds, so that packet 5 is lost without a wait.
    for sequence in (1..5).chain(6..30).chain([5]) {
        carrier.send_audio(parse_media_address(&answer), sequence, sequence as u8);
    }
    cluster.wait_for_controller(|state| {
        !state.late_packets.is_empty() && state.list_audio().len() == 29
    });
    let controller = cluster.lock_controller();
    let packet = &controller.late_packets[0];
    assert_eq!(packet.audio, [5; 160][..]);
    assert!(controller.frames[packet.sequence as usize].has_flag(CallerFrame::LOST));
}

#[test]
fn dialog_state_records_that_the_carrier_sends_all_its_silence() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (carrier, answer) = start_call(&cluster, &gateway);
    for sequence in 1..=150 {
        carrier.send_audio(parse_media_address(&answer), sequence, 0xFE);
        cluster.wait_for_controller(|state| state.list_audio().len() > sequence.into());
    }
    wait_for_saved_field(&cluster, r#""sends_all_silence":true"#);
}

#[test]
#[should_panic(expected = "the caller hears nothing")]
fn known_issue_agent_is_heard_while_the_carrier_delays_every_reinvite() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, answer) = start_call(&cluster, &gateways[1]);
    gateways[1].node.request_drain();
    let address = parse_media_address(&answer);
    let is_return =
        |message: &str| message.starts_with("INVITE") && parse_media_address(message) == address;
    while !is_return(&carrier.receive_message()) {}
    cluster.lock_controller().adopter_name = Some("none".to_owned());
    for sequence in 1..=50 {
        cluster.lock_controller().next_frame_index = 0;
        cluster.lock_controller().play_frame([9; 160]);
        carrier.send_audio(address, sequence, 0xFE);
        cluster.wait_for_controller(|state| state.list_audio().len() > sequence.into());
    }
    let played_frame_count = cluster
        .lock_controller()
        .frames
        .last()
        .unwrap()
        .played_frame_count;
    assert!(played_frame_count > 0, "the caller hears nothing");
}
