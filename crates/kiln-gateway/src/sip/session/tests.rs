use rsipstack::sip::Transport;
use rsipstack::sip::prelude::*;
use rsipstack::transaction::key::{TransactionKey, TransactionRole};

use super::*;
use crate::fuzz::generate_mutations;
use crate::sip::address::{parse_caller_number, parse_next_hop, record_source};
use crate::sip::framing::{parse_datagram, read_message};

const INVITE: &str = "INVITE sip:claims@192.0.2.1:5060;user=phone SIP/2.0
Via: SIP/2.0/UDP [2001:db8::1]:5060;branch=z9hG4bK1;rport, SIP/2.0/TCP carrier.example;branch=z9hG4bK2
Record-Route: <sip:192.0.2.8;lr>, <sip:192.0.2.7;lr;transport=tcp>
From: \"Kiara\" <sip:+15550100;npdi@carrier.example>;tag=a
To: <tel:+15550199>
Call-ID: 1@carrier.example
CSeq: 1 INVITE
Contact: \"K\" <sip:%2B1;tgrp=A@192.0.2.9:5060>;expires=60
Supported: timer
Session-Expires: 1800;refresher=uac
Content-Type: application/sdp
Content-Length: LENGTH

v=0
o=- 1 1 IN IP4 192.0.2.9
s=-
c=IN IP4 192.0.2.9
t=0 0
m=image 5000 udptl t38
m=audio 4000 RTP/SAVP 0 101
a=rtpmap:101 telephone-event/8000
a=rtcp:4001 IN IP4 192.0.2.9
a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwd
";

/// Applies every parser that an INVITE reaches. Returns the caller, target and next hop if all accept it.
fn parse_invite(bytes: &[u8]) -> Option<String> {
    let address = ([192, 0, 2, 1], 5060).into();
    let mut invite = Request::try_from(parse_datagram(bytes).ok()?).ok()?;
    record_source(&mut invite, address, Transport::Udp).ok()?;
    TransactionKey::from_request(&invite, TransactionRole::Server).ok()?;
    SipConnection::parse_target_from_via(invite.via_header().ok()?).ok();
    let caller_number = parse_caller_number(&invite);
    let mut state = SessionState::new(
        Dialog::accept(&invite)?,
        Negotiation::new(address.ip(), false),
        Protocol::Udp,
    );
    state.probe_support = ProbeSupport::from_invite(&invite);
    state.apply_request(&invite).ok()?;
    state.negotiation.build_description(address, false);
    let bye = state
        .dialog
        .build_request(Method::Bye, Vec::new(), Vec::new());
    Some(format!(
        "{} {} {}",
        caller_number?,
        bye.uri,
        parse_next_hop(&bye.destination()).ok()?.addr
    ))
}

#[tokio::test]
async fn mutated_invites_are_accepted_or_rejected_without_a_panic() {
    let invite = INVITE.replace('\n', "\r\n");
    let invite = invite.replace(
        "LENGTH",
        &invite.split_once("\r\n\r\n").unwrap().1.len().to_string(),
    );
    assert_eq!(
        parse_invite(invite.as_bytes()).unwrap(),
        "+15550100 sip:%2B1;tgrp=A@192.0.2.9:5060 192.0.2.8"
    );
    let mut accepted_count = 0;
    for input in generate_mutations(vec![invite.into_bytes()]) {
        read_message(input.as_slice()).await.ok();
        accepted_count += usize::from(parse_invite(&input).is_some());
    }
    assert!(
        accepted_count > 100,
        "only {accepted_count} inputs reached the last parser"
    );
}
