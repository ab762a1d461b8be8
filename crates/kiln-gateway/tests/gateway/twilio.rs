use base64_simd::STANDARD;
use kiln_gateway::sign_request;
use kiln_protocol::Epoch;
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::ingest::SourceState;
use kiln_protocol::ingest::controller_control::Kind;
use kiln_protocol::record::CloseReason;
use serde_json::{Value, json};
use tungstenite::client::ClientRequestBuilder;
use tungstenite::{Message, WebSocket};

use crate::cluster::{
    APOLOGY_SAMPLE, ByteStream, Certificate, Cluster, Gateway, connect_stream, wait_until,
};
use crate::controller::{CALL_ID, ControllerState};

pub const VOICE_FORM: &str = "From=%2B15550100&CallSid=CA1";
const APOLOGY_PAUSE_FRAME_COUNT: usize = 205;

#[derive(Default)]
pub struct Twilio<'a> {
    pub certificate: Option<&'a Certificate>,
    pub auth_token: &'a str,
}

pub struct Stream(WebSocket<Box<dyn ByteStream>>);

impl Twilio<'_> {
    /// Returns the whole HTTP response.
    pub fn post_form(&self, gateway: &Gateway, path: &str, form: &str) -> String {
        let fields: Vec<_> = form_urlencoded::parse(form.as_bytes())
            .into_owned()
            .collect();
        let signature = sign_request(
            self.auth_token,
            &format!("https://localhost{path}"),
            &fields,
        );
        let mut stream = connect_stream(gateway.twilio_address, self.certificate);
        let headers =
            format!("Host: localhost\r\nConnection: close\r\nX-Twilio-Signature: {signature}");
        write!(
            stream,
            "POST {path} HTTP/1.1\r\n{headers}\r\nContent-Length: {}\r\n\r\n{form}",
            form.len()
        )
        .unwrap();
        std::io::read_to_string(stream).unwrap()
    }

    pub fn open_stream(&self, gateway: &Gateway, twiml: &str) -> Option<Stream> {
        let url = extract_text(twiml, "url=\"", '"');
        let request = ClientRequestBuilder::new(url.parse().unwrap()).with_header(
            "X-Twilio-Signature",
            sign_request(self.auth_token, url, &[]),
        );
        let mut stream = Stream(
            tungstenite::client(
                request,
                connect_stream(gateway.twilio_address, self.certificate),
            )
            .ok()?
            .0,
        );
        let [call_id, token] = ["call_id", "token"]
            .map(|name| extract_text(twiml, &format!("\"{name}\" value=\""), '"'));
        let role = twiml
            .split("</Stream>")
            .next()?
            .contains(r#"value="copy""#)
            .then_some("copy");
        stream.send_json(json!({"event": "connected"}));
        stream.send_json(json!({"event": "start", "start": {"streamSid": "MZ1", "callSid": "CA1", "customParameters": {"call_id": call_id, "token": token, "role": role}}}));
        Some(stream)
    }

    /// Retries after a 503, as Twilio does, because a CPU-starved gateway refuses new calls.
    pub fn post_voice_webhook(&self, gateway: &Gateway, path: &str) -> String {
        let mut response = String::new();
        wait_until(|| {
            response = self.post_form(gateway, path, VOICE_FORM);
            !response.starts_with("HTTP/1.1 503")
        });
        response
    }

    /// Starts a call and logs one frame of the sample 1. Returns the stream and the redirect path.
    pub fn start_call(&self, cluster: &Cluster, gateway: &Gateway) -> (Stream, String) {
        let twiml = self.post_voice_webhook(gateway, "/twilio/voice");
        let mut stream = self.open_stream(gateway, &twiml).unwrap();
        stream.send_audio(0, &[1; 160]);
        cluster.wait_for_controller(|state| state.frames.len() == 1);
        (stream, extract_text(&twiml, "<Redirect>", '#').to_owned())
    }
}

impl Stream {
    pub fn send_json(&mut self, message: Value) {
        self.0.send(message.to_string().into()).unwrap();
    }

    pub fn send_audio(&mut self, timestamp_ms: u32, samples: &[u8]) {
        self.send_json(json!({"event": "media", "media": {"timestamp": timestamp_ms.to_string(), "payload": STANDARD.encode_to_string(samples)}}));
    }

    /// Sends `frame_count` frames of silence, which follow the previous audio without a gap.
    fn send_silence(&mut self, frame_count: usize) {
        for _ in 0..frame_count {
            self.send_audio(0, &[0xFF; 160]);
        }
    }

    /// Skips to the next message of the kind `event`. Returns `None` if the stream closes first.
    fn receive_event(&mut self, event: &str) -> Option<Value> {
        loop {
            match self.0.read() {
                Ok(Message::Text(text)) => {
                    let message: Value = serde_json::from_str(&text).unwrap();
                    assert_eq!(message["streamSid"], "MZ1");
                    if message["event"] == event {
                        return Some(message);
                    }
                }
                Ok(_) => {}
                Err(tungstenite::Error::Io(error))
                    if error.kind() == std::io::ErrorKind::WouldBlock =>
                {
                    panic!("no {event} and no close")
                }
                Err(_) => return None,
            }
        }
    }

    fn receive_audio(&mut self) -> Option<Vec<u8>> {
        Some(
            STANDARD
                .decode_to_vec(
                    self.receive_event("media")?["media"]["payload"]
                        .as_str()
                        .unwrap(),
                )
                .unwrap(),
        )
    }
}

pub fn extract_text<'a>(document: &'a str, prefix: &str, terminator: char) -> &'a str {
    let (_, tail) = document
        .split_once(prefix)
        .unwrap_or_else(|| panic!("no {prefix} in {document}"));
    tail.split(terminator).next().unwrap()
}

#[track_caller]
fn assert_redirect_refused(twilio: &Twilio, gateway: &Gateway, redirect: &str) {
    let response = twilio.post_form(gateway, redirect, VOICE_FORM);
    assert!(response.contains("<Response><Redirect>"), "{response}");
}

#[test]
fn call_carries_audio_gaps_keys_marks_and_clear() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut stream, _) = Twilio::default().start_call(&cluster, &gateway);

    cluster.lock_controller().play_frame([9; 160]);
    assert_eq!(stream.receive_audio().unwrap(), [9; 160]);
    assert!(stream.receive_event("mark").is_some());
    cluster
        .lock_controller()
        .send_control(Kind::Fence(Epoch::new(1, 2)));
    assert!(stream.receive_event("clear").is_some());

    stream.send_audio(60, &[2; 320]);
    stream.send_json(json!({"event": "dtmf", "dtmf": {"digit": "#"}}));
    stream.send_audio(101, &[3; 160]);
    stream.send_json(json!({"event": "stop"}));
    cluster.wait_for_controller(|state| state.close_reason == Some(CloseReason::CallerHungUp));
    let state = cluster.lock_controller();
    let frames: Vec<_> = state
        .frames
        .iter()
        .map(|frame| (frame.audio[0], frame.flags, frame.keypad))
        .collect();
    let gap = (0xFF, CallerFrame::LOST, 0);
    assert_eq!(
        frames,
        [(1, 0, 0), gap, gap, (2, 0, 0), (2, 0, 0), (3, 0, b'#')]
    );
    assert_eq!(state.caller_number, "+15550100");
}

#[test]
fn logged_clock_of_a_frame_is_never_before_its_arrival() {
    const FRAME_COUNT: u32 = 750;
    // A longer unpaced stream would end its call.
    for _ in 0..3 {
        let mut cluster = Cluster::start();
        let gateway = cluster.start_gateway();
        let (mut stream, _) = Twilio::default().start_call(&cluster, &gateway);
        // Without pacing, many frames arrive after the start of the iteration that reads them.
        let mut send_times = Vec::new();
        for index in 1..=FRAME_COUNT {
            send_times.push(kiln_net::read_clock());
            stream.send_audio(20 * index, &[2; 160]);
        }
        cluster.wait_for_controller(|state| state.frames.len() > send_times.len());
        let state = cluster.lock_controller();
        let early_count = std::iter::zip(&state.frames[1..], send_times)
            .filter(|(frame, sent_at)| frame.client_clock_us < sent_at.as_micros())
            .count();
        assert_eq!(early_count, 0);
    }
}

#[test]
fn overload_and_the_call_rate_limit_reject_the_call() {
    for (is_full, max_calls_per_second, expected) in
        [(true, 1000, "<Reject"), (false, 0, "HTTP/1.1 503")]
    {
        let mut cluster = Cluster::start();
        cluster.lock_controller().is_full = is_full;
        cluster.settings.max_calls_per_second = max_calls_per_second;
        assert!(
            Twilio::default()
                .post_form(&cluster.start_gateway(), "/twilio/voice", VOICE_FORM)
                .contains(expected)
        );
    }
}

#[test]
fn requests_over_tls_need_a_valid_signature() {
    let (certificate, token_file) = (
        Certificate::generate(),
        tempfile::NamedTempFile::new().unwrap(),
    );
    std::fs::write(&token_file, "token\r\n").unwrap();
    let mut cluster = Cluster::start();
    cluster.settings.twilio.tls = Some(certificate.settings.clone());
    cluster.settings.twilio.auth_token_file = Some(token_file.path().into());
    let gateway = cluster.start_gateway();
    let [twilio, wrong_account] = ["token", "other"].map(|auth_token| Twilio {
        certificate: Some(&certificate),
        auth_token,
    });

    assert!(
        wrong_account
            .post_form(&gateway, "/twilio/voice", VOICE_FORM)
            .starts_with("HTTP/1.1 403")
    );
    let twiml = twilio.post_voice_webhook(&gateway, "/twilio/voice");
    assert!(wrong_account.open_stream(&gateway, &twiml).is_none());
    let mut stream = twilio.open_stream(&gateway, &twiml).unwrap();
    for index in 0..200 {
        stream.send_audio(20 * index, &[1; 160]);
    }
    cluster.wait_for_controller(|state| state.frames.len() == 200);
    cluster.lock_controller().play_frame([9; 160]);
    assert_eq!(stream.receive_audio().unwrap(), [9; 160]);
}

#[test]
fn malformed_or_oversized_message_closes_only_the_stream_and_the_redirect_resumes_the_call() {
    for message in [
        "{".to_owned(),
        format!(r#"{{"event":"{}"}}"#, "x".repeat(20_000)),
    ] {
        let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
        let gateways = [(); 2].map(|()| cluster.start_gateway());
        let (mut stream, redirect) = twilio.start_call(&cluster, &gateways[0]);
        stream.0.send(message.into()).unwrap();
        assert_eq!(stream.receive_audio(), None);

        assert!(
            twilio
                .post_form(&gateways[1], &format!("{redirect}AAAA"), VOICE_FORM)
                .contains("<Hangup/>")
        );
        let mut stream = twilio
            .open_stream(
                &gateways[1],
                &twilio.post_form(&gateways[1], &redirect, VOICE_FORM),
            )
            .unwrap();
        stream.send_audio(0, &[2; 160]);
        cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (1, 2)]);

        cluster
            .lock_controller()
            .request_end(CloseReason::AgentHungUp);
        assert_eq!(stream.receive_audio(), None);
        assert!(
            twilio
                .post_form(&gateways[0], &redirect, VOICE_FORM)
                .contains("<Hangup/>")
        );
    }
}

#[test]
fn transfer_dials_from_any_gateway_and_a_failure_returns_to_the_agent() {
    for (dial_status, is_successful, reason) in [
        ("completed", true, CloseReason::Transferred),
        ("busy", false, CloseReason::Transferred),
        ("busy", false, CloseReason::PlatformFailure),
    ] {
        let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
        cluster.settings.twilio.transfer_to = Some("+15550142".to_owned());
        let gateways = [(); 2].map(|()| cluster.start_gateway());
        let (mut stream, redirect) = twilio.start_call(&cluster, &gateways[0]);
        cluster.lock_controller().request_end(reason);
        cluster
            .wait_for_controller(|state| state.carrier_state.starts_with(br#"{"twilio_transfer""#));
        stream.send_audio(20, &[1; 160]);
        assert_eq!(stream.receive_audio(), None);

        let dial = twilio.post_form(&gateways[1], &redirect, VOICE_FORM);
        assert!(dial.contains("<Number>+15550142</Number>"), "{dial}");
        // The log shows the dial before Twilio starts it.
        let last_frame = *cluster.lock_controller().frames.last().unwrap();
        assert!(last_frame.has_flag(CallerFrame::ON_HOLD));
        let twiml = twilio.post_form(
            &gateways[0],
            extract_text(&dial, "action=\"", '#'),
            &format!("CallSid=CA1&DialCallStatus={dial_status}"),
        );
        assert_eq!(twiml.contains("<Connect>"), !is_successful, "{twiml}");
        let expected = (
            is_successful.then_some(CloseReason::Transferred),
            usize::from(!is_successful),
        );
        cluster.wait_for_controller(|state| {
            (state.close_reason, state.transfer_failure_count) == expected
        });
    }
}

#[test]
fn lost_call_gets_the_whole_apology_before_the_stream_closes() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut stream, _) = Twilio::default().start_call(&cluster, &gateway);
    cluster.lock_controller().report_call_closed();
    stream.send_silence(APOLOGY_PAUSE_FRAME_COUNT);
    assert_eq!(
        std::iter::from_fn(|| stream.receive_audio()).collect::<Vec<_>>(),
        [[APOLOGY_SAMPLE; 160]; 2]
    );
}

#[test]
fn drain_closes_the_stream_and_leaves_the_call_open() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut stream, redirect) = Twilio::default().start_call(&cluster, &gateways[1]);
    gateways[1].node.request_drain();
    wait_until(|| {
        cluster.lock_controller().play_frame([9; 160]);
        stream.receive_audio().is_none()
    });
    wait_until(|| gateways[1].thread.is_finished());
    assert!(
        Twilio::default()
            .post_form(&gateways[0], &redirect, VOICE_FORM)
            .contains("<Connect>")
    );
}

#[test]
fn gateway_with_slow_links_gives_up_its_streams() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut stream, redirect) = twilio.start_call(&cluster, &gateways[1]);
    stream.send_silence(50);
    cluster.lock_controller().slow_gateway = gateways[1].name.clone();
    assert_eq!(stream.receive_audio(), None);
    assert_redirect_refused(&twilio, &gateways[1], &redirect);
}

#[test]
fn gateway_that_reaches_no_other_node_gives_up_its_streams() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut stream, redirect) = twilio.start_call(&cluster, &gateways[1]);
    cluster.lock_controller().unheard_gateway = gateways[1].name.clone();
    assert_eq!(stream.receive_audio(), None);
    assert_redirect_refused(&twilio, &gateways[1], &redirect);
}

#[test]
fn streams_stay_open_while_no_gateway_has_a_controller() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateways = [0, 1].map(|zone| {
        cluster.zone = zone;
        cluster.start_gateway()
    });
    let (mut stream, _) = twilio.start_call(&cluster, &gateways[1]);
    cluster.lock_controller().hears_no_gateway = true;
    // A gateway that is cut off has closed its streams after 3.5 s.
    std::thread::sleep(std::time::Duration::from_millis(4500));
    stream.send_audio(20, &[2; 160]);
    cluster.lock_controller().hears_no_gateway = false;
    cluster.wait_for_controller(|state| state.list_audio().contains(&(0, 2)));
}

#[test]
fn redirect_whose_client_has_left_does_not_take_the_call() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateway = cluster.start_gateway();
    let (mut first_stream, redirect) = twilio.start_call(&cluster, &gateway);
    // Corking delivers the request and the close together, as a paused gateway would find them.
    let abandoned =
        socket2::Socket::from(std::net::TcpStream::connect(gateway.twilio_address).unwrap());
    abandoned.set_tcp_cork(true).unwrap();
    abandoned
        .send(
            format!("POST {redirect} HTTP/1.1\r\nHost: localhost\r\nContent-Length: 3\r\n\r\na=b")
                .as_bytes(),
        )
        .unwrap();
    drop(abandoned);

    let twiml = twilio.post_form(&gateway, &redirect, VOICE_FORM);
    cluster.lock_controller().play_frame([8; 160]);
    assert_eq!(first_stream.receive_audio().unwrap(), [8; 160]);
    let mut stream = twilio.open_stream(&gateway, &twiml).unwrap();
    stream.send_audio(0, &[2; 160]);
    cluster.wait_for_controller(|state| matches!(state.list_audio()[..], [(0, 1), (1.., 2)]));
}

/// An uplink between two parts of a backlog would claim that the rest had been handled.
#[test]
fn backlog_is_read_in_one_iteration() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut stream, _) = Twilio::default().start_call(&cluster, &gateway);
    let payload = STANDARD.encode_to_string([2; 8]);
    for timestamp_ms in 20..120 {
        let message = json!({"event": "media", "media": {"timestamp": timestamp_ms.to_string(), "payload": payload}});
        stream.0.write(message.to_string().into()).unwrap();
    }
    stream.0.flush().unwrap();
    cluster.wait_for_controller(|state| state.frames.len() == 6);
    let frames = &cluster.lock_controller().frames;
    assert_eq!({ frames[1].client_clock_us }, { frames[5].client_clock_us });
}

#[test]
fn redirect_continues_a_stalled_call_without_an_apology_once_the_retained_frames_are_logged() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    cluster.lock_controller().is_log_stalled = true;
    let (mut stream, redirect) = twilio.start_call(&cluster, &gateways[0]);
    // The call has left the controller, so only the gateway has the next frame.
    cluster.lock_controller().release_call();
    wait_until(|| gateways[0].node.get_status().counters["failovers"] >= 1);
    stream.send_audio(20, &[2; 160]);
    stream.send_silence(APOLOGY_PAUSE_FRAME_COUNT);
    assert_eq!(std::iter::from_fn(|| stream.receive_audio()).count(), 0);

    cluster.lock_controller().is_log_stalled = false;
    let twiml = twilio.post_form(&gateways[1], &redirect, VOICE_FORM);
    let mut stream = twilio.open_stream(&gateways[1], &twiml).unwrap();
    stream.send_audio(0, &[3; 160]);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (0, 2), (1, 3)]);
}

#[test]
fn stalled_stream_stays_open_while_no_controller_has_a_quorum() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    // A controller in another zone shows that the gateway is not cut off.
    cluster.zone = 1;
    let gateway = cluster.start_gateway();
    let (mut stream, _) = twilio.start_call(&cluster, &gateway);
    cluster.lock_controller().adopter_name = Some("none".to_owned());
    cluster.lock_controller().gateway_without_quorum = gateway.name.clone();
    cluster.lock_controller().is_log_stalled = true;
    let get_counter = |name: &str| gateway.node.get_status().counters[name];
    stream.send_silence(APOLOGY_PAUSE_FRAME_COUNT);
    // Each frame takes one status interval of 100 ms.
    let mut stalled_frame_count = 0;
    while stalled_frame_count < 5 {
        let frame_count = get_counter("carrier_frames");
        stream.send_silence(1);
        wait_until(|| {
            get_counter("carrier_frames") + get_counter("carrier_calls_failed") > frame_count
        });
        assert_eq!(get_counter("carrier_calls_failed"), 0);
        stalled_frame_count += get_counter("carrier_calls_stalled");
    }
    stream.send_audio(0, &[2; 160]);
    cluster.lock_controller().gateway_without_quorum.clear();
    cluster.lock_controller().is_log_stalled = false;
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (0, 2)]);
}

#[test]
fn apology_waits_for_silent_audio_after_a_key_press() {
    for is_pause_complete in [false, true] {
        let mut cluster = Cluster::start();
        let gateway = cluster.start_gateway();
        let (mut stream, _) = Twilio::default().start_call(&cluster, &gateway);
        cluster.lock_controller().report_call_closed();
        wait_until(|| gateway.node.get_status().counters["carrier_calls_stalled"] == 1);
        stream.send_silence(APOLOGY_PAUSE_FRAME_COUNT - 1);
        stream.send_json(json!({"event": "dtmf", "dtmf": {"digit": "5"}}));
        // The first of these frames has the key.
        stream.send_silence(APOLOGY_PAUSE_FRAME_COUNT + usize::from(is_pause_complete));
        // After an incomplete pause, the stream times out.
        assert_eq!(stream.receive_audio().is_some(), is_pause_complete);
    }
}

#[test]
fn idle_gateway_that_no_node_hears_fails_its_health_check() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    gateways[0].node.request_drain();
    cluster.lock_controller().unheard_gateway = gateways[1].name.clone();
    wait_until(|| {
        let mut stream = connect_stream(gateways[1].twilio_address, None);
        write!(stream, "GET /twilio/health HTTP/1.0\r\n\r\n").unwrap();
        std::io::read_to_string(stream).unwrap().contains(" 503 ")
    });
}

#[test]
fn waiting_redirect_is_refused_when_its_gateway_is_cut_off() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (_stream, redirect) = twilio.start_call(&cluster, &gateways[0]);
    cluster.lock_controller().is_log_stalled = true;
    cluster.lock_controller().gateway_without_quorum = gateways[1].name.clone();
    assert_redirect_refused(&twilio, &gateways[1], &redirect);
}

#[test]
fn redirect_waits_12_s_while_every_gateway_is_cut_off() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut stream, mut redirect) = twilio.start_call(&cluster, &gateways[1]);
    cluster.lock_controller().gateway_without_quorum = gateways[1].name.clone();
    assert_eq!(stream.receive_audio(), None);
    for wait_count in 0..15 {
        let twiml = twilio.post_form(&gateways[1], &redirect, VOICE_FORM);
        assert_eq!(twiml.contains("<Pause"), wait_count >= 3, "{twiml}");
        redirect = extract_text(&twiml, "<Redirect>", '#').to_owned();
    }
    for (index, expected_verb) in [(1, "<Say>"), (0, "<Connect>")] {
        let twiml = twilio.post_form(&gateways[index], &redirect, VOICE_FORM);
        assert!(twiml.contains(expected_verb), "{twiml}");
    }
}

#[test]
fn gateway_whose_controllers_alone_lack_a_quorum_gives_up_its_streams() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut stream, redirect) = twilio.start_call(&cluster, &gateways[1]);
    cluster.lock_controller().gateway_without_quorum = gateways[1].name.clone();
    assert_eq!(stream.receive_audio(), None);
    assert_redirect_refused(&twilio, &gateways[1], &redirect);
    assert!(
        twilio
            .post_form(&gateways[0], &redirect, VOICE_FORM)
            .contains("<Connect>")
    );
}

#[test]
fn gateway_that_reaches_only_a_controller_without_a_quorum_gives_up_its_streams() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut stream, redirect) = twilio.start_call(&cluster, &gateways[1]);
    gateways[0].node.request_drain();
    wait_until(|| gateways[0].thread.is_finished());
    cluster.lock_controller().gateway_without_quorum = gateways[1].name.clone();
    assert_eq!(stream.receive_audio(), None);
    assert_redirect_refused(&twilio, &gateways[1], &redirect);
}

#[test]
fn newer_stream_closes_the_older_one_only_after_its_audio_has_stopped() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut stream, redirect) = twilio.start_call(&cluster, &gateways[0]);
    let twiml = twilio.post_form(&gateways[1], &redirect, VOICE_FORM);
    let mut newer_stream = twilio.open_stream(&gateways[1], &twiml).unwrap();
    let sent_at = std::time::Instant::now();
    stream.send_audio(20, &[2; 160]);
    cluster.wait_for_controller(|state| state.list_audio().len() == 2);
    newer_stream.send_audio(0, &[3; 160]);
    assert_eq!(stream.receive_audio(), None);
    assert!(sent_at.elapsed().as_millis() >= 140);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (0, 2), (1, 3)]);
}

#[test]
fn stream_stays_open_if_the_log_returns_before_the_apology() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    cluster.lock_controller().is_log_stalled = true;
    let (mut stream, _) = Twilio::default().start_call(&cluster, &gateway);
    // The caller's speech defers the apology, and these messages keep the stream alive.
    wait_until(|| {
        stream.send_json(json!({"event": "connected"}));
        gateway.node.get_status().counters["carrier_calls_stalled"] == 1
    });
    cluster.lock_controller().is_log_stalled = false;
    wait_until(|| {
        let mut controller = cluster.lock_controller();
        controller.next_frame_index = 0;
        controller.play_frame([8; 160]);
        gateway.node.get_status().counters["agent_frames_played"] == 1
    });
    assert_eq!(stream.receive_audio(), Some(vec![8; 160]));
    // The pause after which the stream would have been closed.
    stream.send_silence(APOLOGY_PAUSE_FRAME_COUNT);
    cluster.wait_for_controller(|state| state.frames.len() == 1 + APOLOGY_PAUSE_FRAME_COUNT);
    cluster.lock_controller().play_frame([9; 160]);
    assert_eq!(stream.receive_audio(), Some(vec![9; 160]));
}

#[test]
fn signed_requests_work_behind_a_path_prefix_and_at_another_gateway() {
    let token_file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&token_file, "token").unwrap();
    let mut cluster = Cluster::start();
    cluster.settings.twilio.auth_token_file = Some(token_file.path().into());
    cluster.settings.twilio.public_url = Some("https://localhost/claims/".to_owned());
    cluster.settings.twilio.stream_url =
        Some("wss://localhost/claims/{gateway}/twilio/stream".to_owned());
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let [twilio, wrong_account] = ["token", "other"].map(|auth_token| Twilio {
        certificate: None,
        auth_token,
    });
    let twiml = twilio.post_voice_webhook(&gateways[0], "/claims/twilio/voice");
    assert!(wrong_account.open_stream(&gateways[1], &twiml).is_none());
    let mut stream = twilio.open_stream(&gateways[1], &twiml).unwrap();
    stream.send_audio(0, &[1; 160]);
    cluster.wait_for_controller(|state| state.frames.len() == 1);
    drop(stream);

    let (path, overrides) = extract_text(&twiml, "<Redirect>", '<')
        .split_once('#')
        .unwrap();
    assert!(path.starts_with("/claims/twilio/reconnect/"), "{path}");
    assert!(
        overrides.starts_with("rc=5&amp;rp=ct,rt,5xx"),
        "{overrides}"
    );
    assert!(
        twilio
            .post_form(&gateways[0], path, VOICE_FORM)
            .contains("<Connect>")
    );
}

#[test]
fn unpaced_stream_ends_its_call() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut stream, _) = Twilio::default().start_call(&cluster, &gateway);
    let media = json!({"timestamp": "0", "payload": STANDARD.encode_to_string([1; 160])});
    let message = json!({"event": "media", "media": media}).to_string();
    wait_until(|| (0..100).any(|_| stream.0.send(message.as_str().into()).is_err()));
    cluster.wait_for_controller(|state| state.close_reason == Some(CloseReason::Lost));
}

#[test]
fn redirect_that_no_controller_answers_ends_with_the_apology() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateway = cluster.start_gateway();
    let (_stream, redirect) = twilio.start_call(&cluster, &gateway);
    cluster.lock_controller().is_log_stalled = true;
    let mut twiml = twilio.post_form(&gateway, &redirect, VOICE_FORM);
    // Three attempts of 4 s outlast an outage of 10 s.
    for _ in 0..2 {
        twiml = twilio.post_form(
            &gateway,
            extract_text(&twiml, "<Redirect>", '#'),
            VOICE_FORM,
        );
    }
    assert!(
        twiml.ends_with("cannot continue this call.</Say><Hangup/></Response>"),
        "{twiml}"
    );
}

#[test]
fn call_whose_streams_never_arrive_pauses_and_then_ends() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateway = cluster.start_gateway();
    let twiml = twilio.post_voice_webhook(&gateway, "/twilio/voice");
    for expected_verb in ["<Pause", "<Pause", "<Say>"] {
        let response = twilio.post_form(
            &gateway,
            extract_text(&twiml, "<Redirect>", '#'),
            VOICE_FORM,
        );
        assert!(response.contains(expected_verb), "{response}");
    }
    cluster.wait_for_controller(|state| state.close_reason == Some(CloseReason::PlatformFailure));
}

#[test]
fn only_the_silence_of_a_continuous_stream_soon_counts_as_a_cut_from_the_carrier() {
    for (quiet_frame_count, expected) in [(0, false), (60, true)] {
        let mut cluster = Cluster::start();
        let gateway = cluster.start_gateway();
        let (mut stream, _) = Twilio::default().start_call(&cluster, &gateway);
        stream.send_silence(quiet_frame_count);
        cluster.lock_controller().carrier_verdicts.clear();
        cluster.wait_for_controller(|state| state.carrier_verdicts.len() >= 40);
        let verdicts = &cluster.lock_controller().carrier_verdicts;
        assert_eq!(verdicts.contains(&Some(false)), expected);
    }
}

#[test]
fn streams_stay_open_in_a_general_outage_although_each_probe_is_answered_late() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    cluster.zone = 1;
    let mut peer = cluster.start_node(kiln_protocol::node::Role::Gateway);
    peer.publish_status(kiln_protocol::node::NodeStatus {
        gauges: [("lacks_controller".to_owned(), 1.0)].into(),
        ..Default::default()
    });
    cluster.zone = 0;
    let gateway = cluster.start_gateway();
    let (mut stream, _) = twilio.start_call(&cluster, &gateway);
    cluster.lock_controller().hears_no_gateway = true;
    // A gateway that is cut off has closed its streams after 3.5 s.
    for _ in 0..5 {
        std::thread::sleep(std::time::Duration::from_secs(1));
        for _ in 0..3 {
            peer.poll(kiln_net::read_clock()).unwrap();
            while peer.next_event().is_some() {}
            peer.flush();
        }
    }
    stream.send_audio(20, &[2; 160]);
    cluster.lock_controller().hears_no_gateway = false;
    cluster.wait_for_controller(|state| state.list_audio().contains(&(0, 2)));
}

#[test]
fn hang_up_and_transfer_wait_for_the_echo_of_the_last_mark() {
    for reason in [CloseReason::AgentHungUp, CloseReason::Transferred] {
        let mut cluster = Cluster::start();
        let gateway = cluster.start_gateway();
        let (mut stream, _) = Twilio::default().start_call(&cluster, &gateway);
        let mut last_mark = None;
        for _ in 0..2 {
            if let Some(mark) = last_mark {
                stream.send_json(mark);
            }
            cluster.lock_controller().play_frame([9; 160]);
            stream.receive_audio().unwrap();
            last_mark = stream.receive_event("mark");
        }
        cluster.lock_controller().request_end(reason);
        // The gateway has handled the request once it has played this frame.
        cluster.lock_controller().play_frame([8; 160]);
        assert_eq!(stream.receive_audio(), Some(vec![8; 160]));
        let last_mark = stream.receive_event("mark").unwrap();
        stream.send_audio(20, &[2; 160]);
        cluster.wait_for_controller(|state| state.list_audio().contains(&(0, 2)));
        // Without `transfer_to`, a transfer fails at once.
        let has_ended = |state: &ControllerState| {
            state.close_reason.is_some() || state.transfer_failure_count > 0
        };
        assert!(!has_ended(&cluster.lock_controller()));
        stream.send_json(last_mark);
        cluster.wait_for_controller(has_ended);
    }
}

#[test]
fn audio_that_is_discarded_during_an_apology_does_not_count_as_heard() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut stream, _) = Twilio::default().start_call(&cluster, &gateway);
    cluster.lock_controller().play_frame([9; 160]);
    stream.receive_audio().unwrap();
    let mut state = SourceState {
        owner_number: Some(0),
        ..Default::default()
    };
    state.set_close_reason(CloseReason::Lost);
    cluster
        .lock_controller()
        .send_control(Kind::SourceState(state));
    // The caller's speech defers the prompt.
    wait_until(|| gateway.node.get_status().counters["carrier_calls_stalled"] == 1);
    (0..50).for_each(|_| cluster.lock_controller().play_frame([9; 160]));
    wait_until(|| {
        stream.send_json(json!({"event": "connected"}));
        let counters = &gateway.node.get_status().counters;
        counters["agent_frames_played"] + counters["agent_frames_dropped"] == 51
    });
    stream.send_audio(20, &[2; 160]);
    cluster.wait_for_controller(|state| state.frames.len() == 2);
    let played_count = cluster.lock_controller().frames[1].played_frame_count;
    assert_eq!(played_count, 1);
}

#[test]
fn failed_dial_is_reported_after_an_outage() {
    for is_cut_off in [false, true] {
        let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
        cluster.settings.twilio.transfer_to = Some("+15550142".to_owned());
        let gateways = [(); 2].map(|()| cluster.start_gateway());
        let (mut stream, redirect) = twilio.start_call(&cluster, &gateways[0]);
        (cluster.lock_controller()).request_end(CloseReason::Transferred);
        cluster
            .wait_for_controller(|state| state.carrier_state.starts_with(br#"{"twilio_transfer""#));
        stream.send_audio(20, &[1; 160]);
        assert_eq!(stream.receive_audio(), None);
        let dial = twilio.post_form(&gateways[0], &redirect, VOICE_FORM);

        cluster.lock_controller().is_log_stalled = true;
        if is_cut_off {
            cluster.lock_controller().gateway_without_quorum = gateways[1].name.clone();
        }
        let action = extract_text(&dial, "action=\"", '#');
        let twiml = twilio.post_form(&gateways[1], action, "CallSid=CA1&DialCallStatus=busy");
        assert!(twiml.contains("<Response><Redirect>"), "{twiml}");
        // Only the next webhook can report the failure.
        cluster.lock_controller().gateway_without_quorum = gateways[1].name.clone();
        cluster.lock_controller().is_log_stalled = false;
        let redirect = extract_text(&twiml, "<Redirect>", '#');
        let twiml = twilio.post_form(&gateways[0], redirect, VOICE_FORM);
        assert!(twiml.contains("<Connect>"), "{twiml}");
        cluster.wait_for_controller(|state| state.transfer_failure_count > 0);
    }
}

#[test]
fn gateway_objects_to_the_call_of_a_retried_webhook() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let _stream = Twilio::default().start_call(&cluster, &gateway);
    for call_sid in ["CA2", "CA1"] {
        cluster.lock_controller().report_unanswered_call(call_sid);
    }
    cluster.wait_for_controller(|state| state.duplicate_sids == ["CA1"]);
}

#[test]
fn webhook_urls_hold_no_resume_token() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateway = cluster.start_gateway();
    let twiml = twilio.post_voice_webhook(&gateway, "/twilio/voice");
    let redirect = extract_text(&twiml, "<Redirect>", '#');
    assert!(!redirect.contains(extract_text(&twiml, "\"token\" value=\"", '"')));
    for (form, expected_verb) in [("CallSid=CA2", "<Hangup/>"), (VOICE_FORM, "<Connect>")] {
        let response = twilio.post_form(&gateway, redirect, form);
        assert!(response.contains(expected_verb), "{response}");
    }
}

#[test]
fn webhook_urls_keep_their_earlier_format_during_an_upgrade() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    cluster.lock_controller().has_old_gateway = true;
    let (_stream, redirect) = {
        let gateway = cluster.start_gateway();
        twilio.start_call(&cluster, &gateway)
    };
    assert_eq!(redirect, format!("/twilio/reconnect/{CALL_ID}/c2VjcmV0"));
    cluster.lock_controller().has_old_gateway = false;
    let response = twilio.post_form(&cluster.start_gateway(), &redirect, VOICE_FORM);
    assert!(response.contains("<Connect>"), "{response}");
}

#[test]
fn dial_failure_returns_to_the_agent_after_retries_and_gets_the_apology_after_the_close() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    cluster.settings.twilio.transfer_to = Some("+15550142".to_owned());
    let gateway = cluster.start_gateway();
    let (mut stream, redirect) = twilio.start_call(&cluster, &gateway);
    (cluster.lock_controller()).request_end(CloseReason::Transferred);
    cluster.wait_for_controller(|state| state.carrier_state.starts_with(br#"{"twilio_transfer""#));
    stream.send_audio(20, &[1; 160]);
    assert_eq!(stream.receive_audio(), None);
    let dial = twilio.post_form(&gateway, &redirect, VOICE_FORM);
    // The gateway logs hold frames in real time: 25 s of ringing, and one retry.
    for second in 1..=30 {
        cluster.wait_for_controller(|state| {
            state.close_reason.is_some() || state.frames.len() >= 50 * second
        });
    }
    for expected_verb in ["<Connect>", "<Say>"] {
        let action = extract_text(&dial, "action=\"", '#');
        let twiml = twilio.post_form(&gateway, action, "CallSid=CA1&DialCallStatus=no-answer");
        assert!(twiml.contains(expected_verb), "{twiml}");
        cluster.lock_controller().close_reason = Some(CloseReason::Transferred);
    }
}

#[test]
#[should_panic(expected = "no stream has the audio")]
fn known_issue_speech_while_a_transfer_rings_reaches_a_gateway() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    cluster.settings.twilio.transfer_to = Some("+15550142".to_owned());
    let gateway = cluster.start_gateway();
    let (mut stream, redirect) = twilio.start_call(&cluster, &gateway);
    (cluster.lock_controller()).request_end(CloseReason::Transferred);
    cluster.wait_for_controller(|state| state.carrier_state.starts_with(br#"{"twilio_transfer""#));
    stream.send_audio(20, &[1; 160]);
    assert_eq!(stream.receive_audio(), None);
    let dial = twilio.post_form(&gateway, &redirect, VOICE_FORM);
    assert!(dial.contains("<Dial"), "{dial}");
    assert!(dial.contains("<Stream"), "no stream has the audio");
}

#[test]
#[should_panic(expected = "the frame counts as heard")]
fn known_issue_audio_without_an_echo_does_not_count_as_heard() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut stream, _) = Twilio::default().start_call(&cluster, &gateway);
    cluster.lock_controller().play_frame([9; 160]);
    stream.receive_audio().unwrap();
    stream.send_audio(20, &[2; 160]);
    cluster.wait_for_controller(|state| state.list_audio().contains(&(0, 2)));
    let played_frame_count = cluster
        .lock_controller()
        .frames
        .last()
        .unwrap()
        .played_frame_count;
    assert_eq!(played_frame_count, 0, "the frame counts as heard");
}
