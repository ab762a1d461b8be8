//! Copies of a call's audio at a second gateway, and the requests that move a call.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;

use kiln_protocol::record::CloseReason;

use crate::cluster::{Cluster, TIMEOUT};
use crate::controller::CALL_ID;
use crate::sip::start_call;
use crate::sip_carrier::{
    Carrier, build_rtp_packet, find_line, parse_media_address, parse_sequence,
};
use crate::twilio::{Twilio, extract_text};

pub const TWILIO: Twilio = Twilio {
    certificate: None,
    auth_token: "token",
};

/// Twilio's REST API.
pub struct MockApi {
    listener: TcpListener,
    token_file: tempfile::NamedTempFile,
}

impl MockApi {
    pub fn start(cluster: &mut Cluster) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        socket2::SockRef::from(&listener)
            .set_read_timeout(Some(TIMEOUT))
            .unwrap();
        let token_file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&token_file, "token").unwrap();
        let settings = &mut cluster.settings.twilio;
        settings.api_url = Some(format!("http://{}", listener.local_addr().unwrap()));
        settings.account_sid = Some("AC1".to_owned());
        settings.auth_token_file = Some(token_file.path().into());
        settings.public_url = Some("https://localhost".to_owned());
        settings.stream_url = Some("wss://localhost/{gateway}/twilio/stream".to_owned());
        Self {
            listener,
            token_file,
        }
    }

    /// Answers a request for `resource` with `status`, and returns its form.
    pub fn answer_request(&self, resource: &str, status: u16) -> BTreeMap<String, String> {
        self.answer_request_with_token("token", resource, status)
    }

    fn answer_request_with_token(
        &self,
        token: &str,
        resource: &str,
        status: u16,
    ) -> BTreeMap<String, String> {
        let mut stream = BufReader::new(self.listener.accept().unwrap().0);
        let mut head = String::new();
        while stream.read_line(&mut head).unwrap() > 2 {}
        assert!(
            head.starts_with(&format!("POST /2010-04-01/Accounts/AC1/Calls{resource} ")),
            "{head}"
        );
        assert_eq!(
            find_line(&head, "authorization: Basic "),
            base64_simd::STANDARD.encode_to_string(format!("AC1:{token}"))
        );
        let mut body = vec![0; find_line(&head, "content-length: ").parse().unwrap()];
        stream.read_exact(&mut body).unwrap();
        write!(
            stream.get_mut(),
            "HTTP/1.1 {status} \r\nConnection: close\r\n\r\n"
        )
        .unwrap();
        form_urlencoded::parse(&body).into_owned().collect()
    }
}

/// Builds audio that differs from all other frames, so that sources can be aligned by it.
fn build_audio(first_sample: u8) -> Vec<u8> {
    Vec::from_iter(first_sample..first_sample + 160)
}

fn send_audio(carrier: &Carrier, description: &str, index: u8) {
    let mut packet = build_rtp_packet(index.into(), 0);
    packet.splice(12.., build_audio(index + 1));
    carrier
        .media_socket
        .send_to(&packet, parse_media_address(description))
        .unwrap();
}

#[test]
fn recording_session_supplies_the_audio_that_the_owner_misses() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, answer) = start_call(&cluster, &gateways[0]);
    let mut recorder = Carrier::new(gateways[1].sip_address);
    let offer = recorder.build_sdp("label:7\r\na=sendonly");
    let headers = format!("Require: siprec\r\nX-Kiln-Call-Id: {CALL_ID}\r\n");
    for (headers, expected_status) in [
        ("Require: siprec\r\n", "400"),
        (&headers.replace("2a", "2b"), "404"),
    ] {
        let response = recorder.send_request("INVITE", headers, &offer);
        assert!(response[8..].starts_with(expected_status), "{response}");
    }
    let copy = recorder.send_request("INVITE", &headers, &offer);
    assert!(
        copy.contains("a=label:7") && copy.contains("a=recvonly"),
        "{copy}"
    );
    send_audio(&carrier, &answer, 1);
    cluster.wait_for_controller(|state| state.list_audio().len() == 2);
    (1..4).for_each(|index| send_audio(&recorder, &copy, index));
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (0, 2), (1, 3), (1, 4)]);

    carrier.send_request("BYE", "", "");
    recorder.answer_request("BYE", "200 OK", "");
    assert_eq!(
        cluster.lock_controller().close_reason,
        Some(CloseReason::CallerHungUp)
    );
}

#[test]
fn end_of_a_recording_session_leaves_the_call_open() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let _call = start_call(&cluster, &gateways[0]);
    let mut recorder = Carrier::new(gateways[1].sip_address);
    let headers = format!("Require: siprec\r\nX-Kiln-Call-Id: {CALL_ID}\r\n");
    recorder.send_request("INVITE", &headers, &recorder.build_sdp("sendonly"));
    let count_calls = || gateways[1].node.get_status().gauges["carrier_calls"];
    crate::cluster::wait_until(|| count_calls() == 1.0);
    recorder.send_request("BYE", "", "");
    crate::cluster::wait_until(|| count_calls() == 0.0);
    assert_eq!(cluster.lock_controller().close_reason, None);
}

#[test]
fn new_owner_acknowledges_the_invite_of_the_previous_one() {
    let mut cluster = Cluster::start();
    let gateways = [(); 3].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[0]);
    cluster
        .lock_controller()
        .request_adoption(&gateways[1].name);
    let reinvite = carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    assert!(carrier.receive_message().starts_with("ACK"));
    send_audio(&carrier, &reinvite, 1);
    cluster.wait_for_controller(|state| state.list_audio().len() == 2);

    cluster
        .lock_controller()
        .request_adoption(&gateways[2].name);
    let ack = carrier.receive_message();
    assert_eq!(
        find_line(&ack, "CSeq: "),
        format!("{} ACK", parse_sequence(&reinvite))
    );
    assert_eq!(carrier.gateway_address, gateways[2].sip_address);
}

#[test]
fn call_of_a_frozen_gateway_is_redirected_through_the_api_until_that_succeeds() {
    let mut cluster = Cluster::start();
    let api = MockApi::start(&mut cluster);
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut old_stream, _) = TWILIO.start_call(&cluster, &gateways[0]);
    cluster
        .lock_controller()
        .request_adoption(&gateways[1].name);
    api.answer_request("/CA1.json", 429);
    let twiml = &api.answer_request("/CA1.json", 200)["Twiml"];
    assert!(
        twiml.contains(&gateways[1].name) && twiml.contains("<Redirect>https://localhost/twilio/"),
        "{twiml}"
    );
    old_stream.send_json(serde_json::json!({"event": "stop"}));
    let mut stream = TWILIO.open_stream(&gateways[1], twiml).unwrap();
    stream.send_audio(0, &build_audio(2));
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (1, 2)]);
    assert_eq!(cluster.lock_controller().close_reason, None);
}

#[test]
fn auth_token_is_rotated_without_a_restart() {
    let mut cluster = Cluster::start();
    let api = MockApi::start(&mut cluster);
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let is_accepted = |auth_token| {
        let twilio = Twilio {
            auth_token,
            ..TWILIO
        };
        let response = twilio.post_form(&gateways[0], "/twilio/unknown", "");
        !response.starts_with("HTTP/1.1 403")
    };
    // A file that is being rewritten is empty, and leaves the tokens unchanged.
    for (text, expected) in [
        ("token", [true, false]),
        ("next", [false, true]),
        ("", [false, true]),
        ("next\r\ntoken\r\n", [true, true]),
    ] {
        std::fs::write(&api.token_file, text).unwrap();
        assert_eq!(["token", "next"].map(is_accepted), expected, "{text:?}");
    }
    let _call = TWILIO.start_call(&cluster, &gateways[0]);
    (cluster.lock_controller()).request_adoption(&gateways[1].name);
    api.answer_request_with_token("next", "/CA1.json", 401);
    api.answer_request_with_token("token", "/CA1.json", 200);
}

#[test]
fn redundant_stream_goes_to_another_gateway_and_is_restored() {
    let mut cluster = Cluster::start();
    let api = MockApi::start(&mut cluster);
    cluster.settings.twilio.redundant_stream = true;
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let twiml = TWILIO.post_voice_webhook(&gateways[1], "/twilio/voice");
    let (start, connect) = twiml.split_once("</Start>").unwrap();
    let copy_url = extract_text(start, "url=\"", '"');
    assert!(copy_url.contains(&gateways[0].name), "{copy_url}");
    let mut copy = TWILIO.open_stream(&gateways[0], start).unwrap();
    let mut stream = TWILIO.open_stream(&gateways[1], connect).unwrap();
    stream.send_audio(0, &build_audio(1));
    cluster.wait_for_controller(|state| state.list_audio().len() == 1);
    copy.send_audio(0, &[build_audio(1), build_audio(2)].concat());
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (1, 2)]);

    drop(copy);
    let form = api.answer_request("/CA1/Streams.json", 201);
    assert_eq!(
        [
            &form["Url"],
            &form["Parameter1.Value"],
            &form["Parameter3.Value"]
        ],
        [copy_url, &CALL_ID.to_string(), "copy"]
    );
}

#[test]
fn twilio_listener_beyond_loopback_requires_the_rest_api() {
    let token_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token_file, "token").unwrap();
    let mut settings = kiln_gateway::Settings::default();
    settings.twilio.auth_token_file = Some(token_file.path().into());
    let listeners = kiln_gateway::Listeners {
        twilio: Some(([192, 0, 2, 1], 8080).into()),
        sip: None,
        sip_tls: None,
    };
    let error = settings.validate(&listeners).unwrap_err();
    assert!(error.to_string().contains("account_sid"), "{error}");
    settings.twilio.account_sid = Some("AC1".to_owned());
    settings.twilio.public_url = Some("https://voice.example.com".to_owned());
    settings.validate(&listeners).unwrap();
}

#[test]
fn recording_session_ends_once_its_gateway_owns_the_call() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[0]);
    let mut recorder = Carrier::new(gateways[1].sip_address);
    let headers = format!("Require: siprec\r\nX-Kiln-Call-Id: {CALL_ID}\r\n");
    recorder.send_request("INVITE", &headers, &recorder.build_sdp("sendonly"));
    (cluster.lock_controller()).request_adoption(&gateways[1].name);
    let reinvite = carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    // 2 s of audio, and ten packets for any that a full queue drops.
    for index in 1..=110 {
        carrier.send_audio(parse_media_address(&reinvite), index, 2);
    }
    recorder.answer_request("BYE", "200 OK", "");
    assert_eq!(cluster.lock_controller().close_reason, None);
}
