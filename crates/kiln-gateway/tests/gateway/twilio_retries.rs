//! Voice webhooks that Twilio repeats at another gateway.

use crate::cluster::{Cluster, Gateway, connect_stream};
use crate::twilio::{Twilio, VOICE_FORM, extract_text};

/// Waits until `gateway` objects to a call whose retry is not admitted yet. By then it has handled
/// all earlier reports.
fn wait_for_objection(cluster: &Cluster, gateway: &Gateway) {
    cluster.lock_controller().is_open_delayed = true;
    let mut webhook = connect_stream(gateway.twilio_address, None);
    let head = "POST /twilio/voice HTTP/1.1\r\nHost: localhost\r\nContent-Length: 18";
    write!(webhook, "{head}\r\n\r\nFrom=1&CallSid=CA9").unwrap();
    cluster.wait_for_controller(|state| state.delayed_open.is_some());
    cluster.lock_controller().report_unanswered_call("CA9");
    cluster.wait_for_controller(|state| state.duplicate_sids == ["CA9"]);
    cluster.lock_controller().delayed_open = None;
    cluster.lock_controller().is_open_delayed = false;
}

#[test]
fn retry_that_follows_the_report_continues_the_first_call() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    twilio.post_voice_webhook(&gateways[0], "/twilio/voice");
    cluster.lock_controller().report_hosted_call_unanswered();
    wait_for_objection(&cluster, &gateways[1]);
    let _stream = twilio.start_call(&cluster, &gateways[1]);
    assert_eq!(cluster.lock_controller().list_audio(), [(1, 1)]);
}

#[test]
fn retry_opens_another_call_if_the_reported_one_has_closed() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    cluster.lock_controller().report_unanswered_call("CA1");
    wait_for_objection(&cluster, &gateway);
    let _stream = Twilio::default().start_call(&cluster, &gateway);
    assert_eq!(cluster.lock_controller().duplicate_sids[1], "CA1");
}

#[test]
fn draining_gateway_passes_a_redirect_on_and_finally_serves_it() {
    let (mut cluster, twilio) = (Cluster::start(), Twilio::default());
    let gateway = cluster.start_gateway();
    let (_old_stream, mut path) = twilio.start_call(&cluster, &gateway);
    gateway.node.request_drain();
    for _ in 0..3 {
        let twiml = twilio.post_form(&gateway, &path, VOICE_FORM);
        assert!(!twiml.contains("<Connect>"), "{twiml}");
        path = extract_text(&twiml, "<Redirect>", '#').to_owned();
    }
    let twiml = twilio.post_form(&gateway, &path, VOICE_FORM);
    let mut stream = twilio.open_stream(&gateway, &twiml).unwrap();
    stream.send_audio(0, &[2; 160]);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (1, 2)]);
}
