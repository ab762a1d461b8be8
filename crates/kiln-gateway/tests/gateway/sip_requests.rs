//! The gateway's requests reach the carrier, and its answers to probes are true.

use std::io::BufReader;
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use kiln_protocol::record::CloseReason;
use socket2::{SockFilter, SockRef};

use crate::cluster::{Cluster, TIMEOUT, wait_until};
use crate::sip::start_call;
use crate::sip_carrier::{Carrier, bind_socket, parse_media_address, parse_sequence};

fn get_status(response: &str) -> &str {
    &response[8..11]
}

/// Starts a call over TCP with `contact`, and returns a handle of its connection.
fn start_tcp_call(cluster: &mut Cluster, contact: &str) -> (Carrier, TcpStream) {
    let address = cluster.start_gateway().sip_address;
    let (mut carrier, stream) = (Carrier::new(address), TcpStream::connect(address).unwrap());
    stream.set_read_timeout(Some(2 * TIMEOUT)).unwrap();
    carrier.contact = contact.to_owned();
    carrier.stream = Some(BufReader::new(Box::new(stream.try_clone().unwrap())));
    carrier.send_invite("sendrecv");
    // The ACK and this exchange have arrived before the connection is cut.
    carrier.send_request("OPTIONS", "", "");
    (carrier, stream)
}

/// Makes `stream` drop every segment, as a cut network does.
fn cut_connection(stream: &TcpStream) {
    const RETURN_CONSTANT: u16 = 6;
    let filter = [SockFilter::new(RETURN_CONSTANT, 0, 0, 0)];
    SockRef::from(stream).attach_filter(&filter).unwrap();
}

#[test]
fn request_survives_a_cut_of_its_connection_if_the_contact_accepts_no_other() {
    let mut cluster = Cluster::start();
    // Its port is bound for UDP only.
    let contact = bind_socket().local_addr().unwrap().to_string();
    let (mut carrier, stream) = start_tcp_call(&mut cluster, &contact);
    cut_connection(&stream);
    (cluster.lock_controller()).request_end(CloseReason::AgentHungUp);
    cluster.wait_for_controller(|state| state.close_reason.is_some());
    std::thread::sleep(Duration::from_secs(15));
    SockRef::from(&stream).detach_filter().unwrap();
    carrier.answer_request("BYE", "200 OK", "");
}

#[test]
fn request_is_also_sent_on_a_new_connection_if_its_own_is_silent() {
    let mut cluster = Cluster::start();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    (SockRef::from(&listener).set_read_timeout(Some(TIMEOUT))).unwrap();
    let (mut carrier, stream) =
        start_tcp_call(&mut cluster, &listener.local_addr().unwrap().to_string());
    cut_connection(&stream);
    (cluster.lock_controller()).request_end(CloseReason::AgentHungUp);
    carrier.stream = Some(BufReader::new(Box::new(listener.accept().unwrap().0)));
    carrier.answer_request("BYE", "200 OK", "");
}

#[test]
fn requests_of_every_owner_go_to_the_source_of_a_peer_behind_nat() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let mut carrier = Carrier::new(gateways[0].sip_address);
    carrier.contact = bind_socket().local_addr().unwrap().to_string();
    carrier.rewrite_message = |message| message.replace(";branch", ";rport;branch").into();
    let answer = carrier.send_invite("sendrecv");
    carrier.rewrite_message = String::into_bytes;
    carrier.send_audio(parse_media_address(&answer), 0, 1);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1)]);
    (cluster.lock_controller()).request_adoption(&gateways[1].name);
    let reinvite = carrier.answer_request("INVITE", "200 OK", &carrier.build_sdp("sendrecv"));
    assert!(reinvite.starts_with(&format!("INVITE sip:{} ", carrier.contact)));
    assert!(carrier.receive_message().starts_with("ACK"));
}

/// Rejects the next request of `method` with `Retry-After`, and returns its repetition.
fn receive_repetition(carrier: &mut Carrier, method: &str) -> String {
    let request = carrier.receive_request(method);
    let rejected_at = Instant::now();
    carrier.send_response(
        &request,
        "503 Service Unavailable\r\nRetry-After: 1 (busy)",
        "",
    );
    let repetition = carrier.receive_request(method);
    assert!(rejected_at.elapsed() >= Duration::from_secs(1), "{method}");
    assert!(parse_sequence(&repetition) > parse_sequence(&request));
    repetition
}

#[test]
fn refer_and_bye_are_repeated_after_retry_after() {
    let mut cluster = Cluster::start();
    cluster.settings.sip.transfer_to = Some("sip:desk@localhost".to_owned());
    let gateway = cluster.start_gateway();
    let (mut carrier, _) = start_call(&cluster, &gateway);
    (cluster.lock_controller()).request_end(CloseReason::Transferred);
    let refer = receive_repetition(&mut carrier, "REFER");
    carrier.send_response(&refer, "202 Accepted", "");
    carrier.send_request("NOTIFY", "Event: refer\r\n", "SIP/2.0 200 OK\r\n");
    let bye = receive_repetition(&mut carrier, "BYE");
    carrier.send_response(&bye, "200 OK", "");
    cluster.wait_for_controller(|state| state.close_reason.is_some());
    let state = cluster.lock_controller();
    assert_eq!(state.close_reason, Some(CloseReason::Transferred));
    assert_eq!(state.transfer_failure_count, 0);
}

#[test]
fn reinvite_of_an_adoption_is_repeated_after_retry_after() {
    let mut cluster = Cluster::start();
    let gateways = [(); 2].map(|()| cluster.start_gateway());
    let (mut carrier, _) = start_call(&cluster, &gateways[0]);
    (cluster.lock_controller()).request_adoption(&gateways[1].name);
    let reinvite = receive_repetition(&mut carrier, "INVITE");
    carrier.send_response(&reinvite, "200 OK", &carrier.build_sdp("sendrecv"));
    carrier.send_audio(parse_media_address(&reinvite), 1, 2);
    cluster.wait_for_controller(|state| state.list_audio() == [(0, 1), (1, 2)]);
}

#[test]
fn full_cluster_refuses_calls_but_answers_probes() {
    let mut cluster = Cluster::start();
    cluster.lock_controller().free_call_count = Some(0);
    let mut carrier = Carrier::new(cluster.start_gateway().sip_address);
    assert_eq!(get_status(&carrier.send_invite("sendrecv")), "503");
    wait_until(|| get_status(&carrier.send_request("OPTIONS", "", "")) == "200");
}

#[test]
fn gateway_without_an_rtp_port_fails_probes_and_opens_no_call() {
    let mut cluster = Cluster::start();
    cluster.settings.sip.rtp_ports = [20_000, 20_001];
    let gateway = cluster.start_gateway();
    let (mut carrier, _) = start_call(&cluster, &gateway);
    let mut prober = Carrier::new(gateway.sip_address);
    prober.sequence = 10;
    assert_eq!(get_status(&prober.send_request("OPTIONS", "", "")), "503");
    cluster.lock_controller().caller_number.clear();
    assert_eq!(get_status(&prober.send_invite("sendrecv")), "503");
    assert_eq!(cluster.lock_controller().caller_number, "");
    carrier.send_request("BYE", "", "");
    wait_until(|| get_status(&prober.send_request("OPTIONS", "", "")) == "200");
}
