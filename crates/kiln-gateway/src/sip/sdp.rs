//! SDP offer and answer (RFC 3264) for one G.711 stream.

use std::net::{IpAddr, SocketAddr};

use base64_simd::STANDARD;
use serde::{Deserialize, Serialize};

use crate::rtp::{COMFORT_NOISE, CryptoSuite, PCMA, PCMU, RemoteMedia, SrtpKey};

const DEFAULT_EVENT_PAYLOAD_TYPE: u8 = 101;

/// Why the carrier's description is not acceptable.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum SdpError {
    #[error("the body is not SDP")]
    Malformed,
    #[error(
        "no audio stream has PCMU or PCMA at a known address, over RTP/AVP or RTP/SAVP with a supported key"
    )]
    NoUsableStream,
    #[error("SRTP is required")]
    SrtpRequired,
}

/// The state of a dialog's offers and answers.
#[derive(Clone, Deserialize, Serialize)]
pub(super) struct Negotiation {
    pub remote: Option<RemoteMedia>,
    /// The source of the first INVITE.
    pub signalling_ip: Option<IpAddr>,
    /// The session is a SIPREC copy, which only receives.
    #[serde(skip)]
    pub is_recording: bool,
    /// Only the stream with this `label` is used.
    #[serde(skip)]
    pub required_label: Option<String>,
    #[serde(default)]
    labels: Vec<String>,
    #[serde(skip)]
    pub local_key: Option<SrtpKey>,
    #[serde(skip)]
    pub remote_key: Option<SrtpKey>,
    /// The tag and suite of the `crypto` attribute, if the session uses SRTP.
    crypto: Option<(u32, CryptoSuite)>,
    has_comfort_noise: bool,
    /// The type of telephone events in our last offer.
    offered_event_payload_type: Option<u8>,
    is_remote_sending: bool,
    /// The other streams' `m=` lines with port 0, and the audio stream's index among them.
    rejected_streams: Vec<String>,
    audio_index: usize,
    /// The origin keeps the first gateway's address (RFC 3264, section 8).
    origin_ip: IpAddr,
    session_id: u32,
    version: u64,
    /// Our last description after its origin line. The version rises only if this changes.
    #[serde(skip)]
    last_description: String,
}

impl Negotiation {
    pub fn new(origin_ip: IpAddr, requires_srtp: bool) -> Self {
        let mut negotiation = Self {
            remote: None,
            signalling_ip: None,
            is_recording: false,
            required_label: None,
            labels: Vec::new(),
            local_key: None,
            remote_key: None,
            crypto: requires_srtp.then_some((1, CryptoSuite::Tag80)),
            has_comfort_noise: true,
            offered_event_payload_type: None,
            is_remote_sending: true,
            rejected_streams: Vec::new(),
            audio_index: 0,
            origin_ip,
            session_id: rand::random(),
            version: 0,
            last_description: String::new(),
        };
        negotiation.update_local_key();
        negotiation
    }

    /// Generates a key if the session uses SRTP and has no key for its suite.
    pub fn update_local_key(&mut self) {
        let suite = self.crypto.map(|(_, suite)| suite);
        if self.local_key.as_ref().map(|key| key.suite) != suite {
            self.local_key = suite.map(SrtpKey::generate);
        }
    }

    /// Applies the carrier's offer or answer. An error changes nothing. A session that uses SRTP
    /// cannot return to plain RTP.
    pub fn apply_remote_description(&mut self, body: &[u8]) -> Result<(), SdpError> {
        let lines = body
            .split(|byte| *byte == b'\n')
            .map(<[u8]>::trim_ascii_end);
        let body = Vec::from_iter(lines).join(&b"\r\n"[..]);
        let session = sdp_types::Session::parse(&body).map_err(|_| SdpError::Malformed)?;
        let (audio_index, stream) = (session.medias.iter().enumerate())
            .filter_map(|(index, media)| Some((index, parse_stream(&session, media)?)))
            .filter(|(_, stream)| {
                self.required_label
                    .as_ref()
                    .is_none_or(|label| stream.labels.contains(label))
            })
            .min_by_key(|(_, stream)| stream.crypto.is_none())
            .ok_or(SdpError::NoUsableStream)?;
        if self.crypto.is_some() && stream.crypto.is_none() {
            return Err(SdpError::SrtpRequired);
        }
        self.rejected_streams = session
            .medias
            .iter()
            .map(|media| format!("m={} 0 {} {}", media.media, media.proto, media.fmt))
            .collect();
        self.rejected_streams.remove(audio_index);
        self.audio_index = audio_index;
        self.crypto = stream.crypto.as_ref().map(|(tag, key)| (*tag, key.suite));
        self.remote_key = stream.crypto.map(|(_, key)| key);
        let is_private =
            matches!(stream.remote.rtp_address.ip(), IpAddr::V4(ip) if ip.is_private());
        self.remote = Some(RemoteMedia {
            offered_event_payload_type: self.offered_event_payload_type,
            is_on_hold: if self.is_recording {
                !stream.is_sending
            } else {
                stream.remote.is_on_hold
            },
            nat_ip: self.signalling_ip.filter(|_| is_private),
            ..stream.remote
        });
        self.labels = stream.labels;
        self.has_comfort_noise = stream.has_comfort_noise;
        self.is_remote_sending = stream.is_sending;
        self.update_local_key();
        Ok(())
    }

    /// Builds our description. An offer is always `sendrecv`, because only the carrier holds, and
    /// always has telephone events, whatever the last answer listed (RFC 3261, section 14.2).
    pub fn build_description(&mut self, address: SocketAddr, is_offer: bool) -> Vec<u8> {
        if is_offer {
            let negotiated_type = self
                .remote
                .as_ref()
                .and_then(|remote| remote.event_payload_type);
            self.offered_event_payload_type = negotiated_type
                .or(self.offered_event_payload_type)
                .or(Some(DEFAULT_EVENT_PAYLOAD_TYPE));
        }
        let (before, after) = self
            .rejected_streams
            .split_at(self.audio_index.min(self.rejected_streams.len()));
        let header = [
            "s=-".to_owned(),
            format!("c={}", format_address(address.ip())),
            "t=0 0".to_owned(),
        ];
        let description = [
            &header,
            before,
            &self.build_audio_lines(address.port(), is_offer),
            after,
        ]
        .concat()
        .join("\r\n");
        if description != self.last_description {
            self.version += 1;
            self.last_description = description;
        }
        let origin = format!(
            "kiln {} {} {}",
            self.session_id,
            self.version,
            format_address(self.origin_ip)
        );
        format!("v=0\r\no={origin}\r\n{}\r\n", self.last_description).into_bytes()
    }

    /// Gives each owner its own range of versions, because a carrier ignores a repeated one.
    pub fn start_owner(&mut self, owner_number: u16) {
        self.version = self.version.max(u64::from(owner_number) << 15);
    }

    fn build_audio_lines(&self, port: u16, is_offer: bool) -> Vec<String> {
        let remote = self.remote.as_ref();
        let mut formats = vec![(PCMU, "PCMU"), (PCMA, "PCMA")];
        formats.retain(|(payload_type, _)| {
            remote.is_none_or(|remote| remote.payload_type == *payload_type)
        });
        formats.extend(self.has_comfort_noise.then_some((COMFORT_NOISE, "CN")));
        let event_payload_type = if is_offer {
            self.offered_event_payload_type
        } else {
            remote.and_then(|remote| remote.event_payload_type)
        };
        formats.extend(event_payload_type.map(|payload_type| (payload_type, "telephone-event")));

        let protocol = if self.crypto.is_some() {
            "RTP/SAVP"
        } else {
            "RTP/AVP"
        };
        let payload_types: Vec<String> = formats
            .iter()
            .map(|(payload_type, _)| payload_type.to_string())
            .collect();
        let mut lines = vec![format!(
            "m=audio {port} {protocol} {}",
            payload_types.join(" ")
        )];
        lines.extend(
            formats
                .iter()
                .map(|(payload_type, name)| format!("a=rtpmap:{payload_type} {name}/8000")),
        );
        lines.extend(event_payload_type.map(|payload_type| format!("a=fmtp:{payload_type} 0-15")));
        lines.push("a=ptime:20".to_owned());
        lines.extend(self.labels.iter().map(|label| format!("a=label:{label}")));
        if remote.is_some_and(|remote| remote.rtcp_address == remote.rtp_address) {
            lines.push("a=rtcp-mux".to_owned());
        }
        if let (Some((tag, suite)), Some(key)) = (self.crypto, &self.local_key) {
            lines.push(format!(
                "a=crypto:{tag} {} inline:{}",
                suite.name(),
                STANDARD.encode_to_string(key.key_and_salt)
            ));
        }
        let is_sending =
            !self.is_recording && (is_offer || !remote.is_some_and(|remote| remote.is_on_hold));
        let direction = match (is_sending, is_offer || self.is_remote_sending) {
            (true, true) => "sendrecv",
            (true, false) => "sendonly",
            (false, true) => "recvonly",
            (false, false) => "inactive",
        };
        lines.push(format!("a={direction}"));
        lines
    }
}

/// Returns the content of `part_type` in a body of `content_type`, which may be multipart.
pub(super) fn extract_body_part(
    content_type: &str,
    body: &[u8],
    part_type: &str,
) -> Option<Vec<u8>> {
    let is_match = |value: &str| value.trim().to_ascii_lowercase().starts_with(part_type);
    if is_match(content_type) {
        return Some(body.to_vec());
    }
    let (_, boundary) = content_type
        .split(';')
        .filter_map(|parameter| parameter.split_once('='))
        .find(|(name, _)| name.trim().eq_ignore_ascii_case("boundary"))?;
    let delimiter = format!("--{}", boundary.trim().trim_matches('"'));
    String::from_utf8_lossy(body)
        .split(&delimiter)
        .find_map(|part| {
            let (head, content) = part.split_once("\r\n\r\n")?;
            let mut headers = head.lines().filter_map(|line| line.split_once(':'));
            headers
                .any(|(name, value)| name.eq_ignore_ascii_case("Content-Type") && is_match(value))
                .then(|| format!("{}\r\n", content.trim_end()).into_bytes())
        })
}

struct Stream {
    labels: Vec<String>,
    remote: RemoteMedia,
    crypto: Option<(u32, SrtpKey)>,
    has_comfort_noise: bool,
    is_sending: bool,
}

/// Returns `None` unless `media` is an audio stream that the gateway can use.
fn parse_stream(session: &sdp_types::Session, media: &sdp_types::Media) -> Option<Stream> {
    if media.media != "audio" || media.port == 0 {
        return None;
    }
    let list_values = |name: &'static str| {
        (media.attributes.iter())
            .filter(move |attribute| attribute.attribute == name)
            .map(|attribute| attribute.value.as_deref().unwrap_or_default())
    };
    let crypto = match media.proto.as_str() {
        "RTP/AVP" => None,
        "RTP/SAVP" => Some(list_values("crypto").find_map(parse_crypto)?),
        _ => return None,
    };
    let ip: IpAddr = media
        .connections
        .first()
        .or(session.connection.as_ref())?
        .connection_address
        .parse()
        .ok()?;
    if ip.is_multicast() {
        return None;
    }
    let rtp_address = SocketAddr::new(ip, media.port);
    let rtcp_address = match (list_values("rtcp-mux").next(), list_values("rtcp").next()) {
        (Some(_), _) => rtp_address,
        (None, Some(value)) => parse_rtcp_address(value, ip)?,
        (None, None) => SocketAddr::new(ip, media.port.checked_add(1)?),
    };
    let payload_types: Vec<u8> = media
        .fmt
        .split_whitespace()
        .filter_map(|text| text.parse().ok())
        .collect();
    let event_payload_type = list_values("rtpmap").find_map(|value| {
        let (payload_type, encoding) = value.split_once(' ')?;
        payload_type.parse().ok().filter(|payload_type| {
            payload_types.contains(payload_type)
                && encoding
                    .trim()
                    .trim_end_matches("/1")
                    .eq_ignore_ascii_case("telephone-event/8000")
        })
    });
    let direction = (media.attributes.iter().chain(&session.attributes))
        .map(|attribute| attribute.attribute.as_str())
        .find(|name| matches!(*name, "sendrecv" | "sendonly" | "recvonly" | "inactive"))
        .unwrap_or("sendrecv");
    Some(Stream {
        labels: list_values("label")
            .map(|label| label.trim().to_owned())
            .collect(),
        remote: RemoteMedia {
            rtp_address,
            rtcp_address,
            payload_type: *payload_types
                .iter()
                .find(|payload_type| matches!(**payload_type, PCMU | PCMA))?,
            event_payload_type,
            offered_event_payload_type: None,
            nat_ip: None,
            is_on_hold: matches!(direction, "sendonly" | "inactive") || ip.is_unspecified(),
        },
        crypto,
        has_comfort_noise: payload_types.contains(&COMFORT_NOISE),
        is_sending: matches!(direction, "sendrecv" | "sendonly"),
    })
}

/// Parses `port [IN IP4 address]` (RFC 3605).
fn parse_rtcp_address(value: &str, default_ip: IpAddr) -> Option<SocketAddr> {
    let mut fields = value.split_whitespace();
    let port = fields.next()?.parse().ok()?;
    Some(SocketAddr::new(
        fields
            .nth(2)
            .and_then(|ip| ip.parse().ok())
            .unwrap_or(default_ip),
        port,
    ))
}

/// Parses `tag suite inline:key[|lifetime]`. Key indexes (MKI) are not supported, nor any session
/// parameter but the window size hint.
fn parse_crypto(value: &str) -> Option<(u32, SrtpKey)> {
    let [tag, suite, key_parameters] = value
        .split_whitespace()
        .filter(|field| !field.starts_with("WSH="))
        .collect::<Vec<_>>()[..]
    else {
        return None;
    };
    let key_information = key_parameters
        .strip_prefix("inline:")
        .filter(|text| !text.contains(':'))?;
    let key_and_salt = STANDARD
        .decode_to_vec(key_information.split('|').next()?)
        .ok()?
        .try_into()
        .ok()?;
    Some((
        tag.parse().ok()?,
        SrtpKey {
            suite: CryptoSuite::parse(suite)?,
            key_and_salt,
        },
    ))
}

fn format_address(ip: IpAddr) -> String {
    format!("IN {} {ip}", if ip.is_ipv4() { "IP4" } else { "IP6" })
}

#[cfg(test)]
mod tests;
