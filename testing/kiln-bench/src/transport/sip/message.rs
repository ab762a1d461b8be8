//! The few SIP messages that a trunk exchanges with the gateway.
//!
//! The gateway's SIP library is not used, so that a fault in it cannot hide on both sides.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result};

pub(super) const DEFAULT_USER: &str = "claims";
const MAX_HEADER_COUNT: usize = 48;

pub(super) struct Message<'a> {
    start_line: &'a str,
    headers: Vec<(&'a str, &'a str)>,
    body: &'a str,
}

impl<'a> Message<'a> {
    pub fn parse(datagram: &'a [u8]) -> Result<Self> {
        let (start_line, rest) = str::from_utf8(datagram)?
            .split_once("\r\n")
            .context("no start line")?;
        let mut buffer = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let httparse::Status::Complete((body_offset, headers)) =
            httparse::parse_headers(rest.as_bytes(), &mut buffer)?
        else {
            anyhow::bail!("truncated headers");
        };
        let headers = headers
            .iter()
            .map(|header| Ok((header.name, str::from_utf8(header.value)?)));
        Ok(Self {
            start_line,
            headers: headers.collect::<Result<_>>()?,
            body: &rest[body_offset..],
        })
    }

    /// Returns the status code of a response, or `None` for a request.
    pub fn get_status(&self) -> Option<u16> {
        self.start_line
            .strip_prefix("SIP/2.0 ")?
            .get(..3)?
            .parse()
            .ok()
    }

    pub fn get_header(&self, name: &str) -> Result<&'a str> {
        let header = self
            .headers
            .iter()
            .find(|(header_name, _)| header_name.eq_ignore_ascii_case(name));
        Ok(header.with_context(|| format!("no {name} header"))?.1)
    }

    /// Returns the sequence number and method of the `CSeq` header.
    pub fn get_sequence(&self) -> Result<(u32, &'a str)> {
        let (number, method) = self
            .get_header("CSeq")?
            .split_once(' ')
            .context("CSeq has no method")?;
        Ok((number.parse()?, method.trim()))
    }

    /// Returns the URI of the `Contact` header.
    pub fn get_contact(&self) -> Result<&'a str> {
        let contact = self.get_header("Contact")?;
        Ok(contact.split(['<', '>']).nth(1).unwrap_or(contact))
    }

    /// Returns the RTP address of the SDP body.
    pub fn get_media_address(&self) -> Result<SocketAddr> {
        let get_field = |prefix: &str, index| {
            let line = self.body.lines().rfind(|line| line.starts_with(prefix));
            line.and_then(|line| line.split(' ').nth(index))
                .with_context(|| format!("SDP has no {prefix} line"))
        };
        Ok(SocketAddr::new(
            get_field("c=", 2)?.parse()?,
            get_field("m=audio", 1)?.parse()?,
        ))
    }

    /// Builds the response to this request. `answer` holds the local `Contact` and SDP.
    pub fn build_response(&self, status_line: &str, answer: Option<(&str, &str)>) -> String {
        let mut text = format!("SIP/2.0 {status_line}\r\n");
        for (name, value) in &self.headers {
            if ["Via", "From", "To", "Call-ID", "CSeq"]
                .iter()
                .any(|copied| copied.eq_ignore_ascii_case(name))
            {
                text += &format!("{name}: {value}\r\n");
            }
        }
        text + &build_tail(answer)
    }
}

/// The caller's side of a dialog.
pub(super) struct Dialog {
    pub sip_call_id: String,
    pub from: String,
    pub to: String,
    pub target_uri: String,
    /// Where requests are sent.
    pub peer: SocketAddr,
}

impl Dialog {
    /// Creates the dialog of a new request from `contact` to `user` at `peer`.
    pub fn new(contact: &str, user: &str, peer: SocketAddr) -> Self {
        let target_uri = format!("sip:{user}@{peer}");
        Self {
            sip_call_id: format!("{:032x}", rand::random::<u128>()),
            from: format!("{contact};tag={:08x}", rand::random::<u32>()),
            to: format!("<{target_uri}>"),
            target_uri,
            peer,
        }
    }

    /// Creates the dialog that a final `response` to an INVITE describes.
    pub fn from_response(response: &Message, peer: SocketAddr) -> Result<Self> {
        Ok(Self {
            sip_call_id: response.get_header("Call-ID")?.to_owned(),
            from: response.get_header("From")?.to_owned(),
            to: response.get_header("To")?.to_owned(),
            target_uri: response
                .get_contact()
                .map_or_else(|_| format!("sip:{DEFAULT_USER}@{peer}"), str::to_owned),
            peer,
        })
    }

    /// Builds a request up to its optional headers. Requests with the same `transaction` name
    /// share a branch, as an INVITE and the ACK of its refusal must.
    pub fn build_request_head(
        &self,
        method: &str,
        transaction: &str,
        local_address: SocketAddr,
    ) -> String {
        let Self {
            sip_call_id,
            from,
            to,
            target_uri,
            ..
        } = self;
        let sequence = if method == "BYE" { 2 } else { 1 };
        format!(
            "{method} {target_uri} SIP/2.0\r\n\
             Via: SIP/2.0/UDP {local_address};rport;branch=z9hG4bK{sip_call_id}{transaction}\r\n\
             Max-Forwards: 70\r\nFrom: {from}\r\nTo: {to}\r\nCall-ID: {sip_call_id}\r\nCSeq: {sequence} {method}\r\n"
        )
    }
}

/// Builds the end of a message from the local `Contact` and SDP, if it carries them.
pub(super) fn build_tail(contact_and_sdp: Option<(&str, &str)>) -> String {
    match contact_and_sdp {
        Some((contact, sdp)) => format!(
            "Contact: {contact}\r\nContent-Type: application/sdp\r\nContent-Length: {}\r\n\r\n{sdp}",
            sdp.len()
        ),
        None => "Content-Length: 0\r\n\r\n".to_owned(),
    }
}

/// Without `rtcp-mux`, RTCP would go to the next port, which belongs to another socket.
pub(super) fn build_sdp(media_address: SocketAddr) -> String {
    let (ip, port) = (media_address.ip(), media_address.port());
    let family = if matches!(ip, IpAddr::V4(_)) {
        "IP4"
    } else {
        "IP6"
    };
    format!(
        "v=0\r\no=- 1 1 IN {family} {ip}\r\ns=-\r\nc=IN {family} {ip}\r\nt=0 0\r\n\
         m=audio {port} RTP/AVP 0 101\r\na=rtpmap:0 PCMU/8000\r\n\
         a=rtpmap:101 telephone-event/8000\r\na=ptime:20\r\na=sendrecv\r\na=rtcp-mux\r\n"
    )
}
