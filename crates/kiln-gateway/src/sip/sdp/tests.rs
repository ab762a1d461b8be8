use super::*;

const KEY: &str = "inline:AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwd";

fn build_offer(ip: &str, media_lines: &str) -> Vec<u8> {
    format!("v=0\no=- 1 1 IN IP4 {ip}\ns=-\nc=IN IP4 {ip}\nt=0 0\n{media_lines}\n")
        .replace('\n', "\r\n")
        .into_bytes()
}

fn create_negotiation() -> Negotiation {
    Negotiation::new([192, 0, 2, 1].into(), false)
}

fn answer_offer(negotiation: &mut Negotiation, media_lines: &str) -> Result<String, SdpError> {
    negotiation.apply_remote_description(&build_offer("192.0.2.9", media_lines))?;
    Ok(
        String::from_utf8(negotiation.build_description(([192, 0, 2, 1], 10_000).into(), false))
            .unwrap(),
    )
}

#[test]
fn answer_takes_the_first_g711_format_and_rejects_other_streams_in_order() {
    let mut negotiation = create_negotiation();
    let offer = "m=video 5000 RTP/AVP 31\nm=audio 4000 RTP/AVP 9 8 0 96\na=rtpmap:96 telephone-event/8000\na=rtcp:4100";
    let answer = answer_offer(&mut negotiation, offer).unwrap();
    let streams: Vec<&str> = answer
        .lines()
        .filter(|line| line.starts_with("m="))
        .collect();
    assert_eq!(
        streams,
        ["m=video 0 RTP/AVP 31", "m=audio 10000 RTP/AVP 8 96"]
    );
    assert_eq!(negotiation.remote.unwrap().rtcp_address.port(), 4100);
}

#[test]
fn direction_is_mirrored_and_the_version_rises_only_on_a_change() {
    let mut negotiation = create_negotiation();
    let steps = [
        ("sendrecv", "sendrecv", 1),
        ("sendrecv", "sendrecv", 1),
        ("sendonly", "recvonly", 2),
        ("inactive", "inactive", 3),
        ("recvonly", "sendonly", 4),
    ];
    for (offered, expected, expected_version) in steps {
        let answer = answer_offer(
            &mut negotiation,
            &format!("m=audio 4000 RTP/AVP 0\na={offered}"),
        )
        .unwrap();
        assert!(answer.ends_with(&format!("a={expected}\r\n")), "{answer}");
        assert_eq!(negotiation.version, expected_version);
    }
}

#[test]
fn unspecified_address_is_a_hold() {
    let mut negotiation = create_negotiation();
    negotiation
        .apply_remote_description(&build_offer("0.0.0.0", "m=audio 4000 RTP/AVP 0"))
        .unwrap();
    assert!(negotiation.remote.unwrap().is_on_hold);
}

#[test]
fn unusable_offers_are_rejected() {
    for offer in [
        "m=audio 4000 RTP/AVP 18",
        "m=audio 0 RTP/AVP 0",
        "m=audio 4000 RTP/SAVP 0",
        "m=audio 65535 RTP/AVP 0",
    ] {
        assert_eq!(
            answer_offer(&mut create_negotiation(), offer),
            Err(SdpError::NoUsableStream),
            "{offer}"
        );
    }
}

#[test]
fn srtp_session_cannot_be_downgraded_and_its_keys_are_not_serialized() {
    let mut negotiation = create_negotiation();
    let offer = format!(
        "m=audio 4000 RTP/SAVP 0\na=crypto:1 F8_128_HMAC_SHA1_80 {KEY}\na=crypto:2 AES_CM_128_HMAC_SHA1_32 {KEY}|2^31"
    );
    assert!(
        answer_offer(&mut negotiation, &offer)
            .unwrap()
            .contains("a=crypto:2 AES_CM_128_HMAC_SHA1_32 inline:")
    );
    assert_eq!(
        answer_offer(&mut negotiation, "m=audio 4000 RTP/AVP 0"),
        Err(SdpError::SrtpRequired)
    );
    assert!(!serde_json::to_string(&negotiation).unwrap().contains("key"));
}

#[test]
fn description_is_found_in_a_multipart_body() {
    let body = b"--b\r\nContent-Type: application/isup\r\n\r\n\xff\x00\r\n--b\r\ncontent-type: application/sdp\r\n\r\nv=0\r\n\r\n--b--\r\n";
    assert_eq!(
        extract_body_part("multipart/mixed; boundary=\"b\"", body, "application/sdp").unwrap(),
        b"v=0\r\n"
    );
    assert_eq!(
        extract_body_part("text/plain", body, "application/sdp"),
        None
    );
}

#[test]
fn white_space_at_the_end_of_a_line_changes_nothing() {
    let offer = String::from_utf8(build_offer(
        "192.0.2.9",
        "m=audio 4000 RTP/AVP 0\na=rtcp-mux\na=sendonly",
    ))
    .unwrap();
    let [clean, spaced] = [
        offer.clone(),
        offer.replace("\r\n", " \r\n").replace("s=-", "s="),
    ]
    .map(|offer| {
        let mut negotiation = create_negotiation();
        negotiation
            .apply_remote_description(offer.as_bytes())
            .unwrap();
        negotiation.remote.unwrap()
    });
    assert!(clean.is_on_hold);
    assert_eq!(clean, spaced);
}
