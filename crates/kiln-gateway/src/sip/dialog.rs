//! A dialog with the carrier (RFC 3261, section 12).

use rsipstack::sip::prelude::*;
use rsipstack::sip::{Header, Method, Request, Response, Version};
use rsipstack::transaction::random_text;
use serde::{Deserialize, Serialize};

use super::address::{build_verbatim_uri, extract_uri, find_translated_source};
use super::build_header;

const TAG_LENGTH: usize = 16;
const SEQUENCES_PER_OWNER: u32 = 1 << 15;

/// The Call-ID, the local tag and the remote tag.
pub(super) type DialogKey = (String, String, String);

/// Returns the key of the dialog that `request` belongs to. The local tag is empty outside one.
pub(super) fn parse_dialog_key(request: &Request) -> Option<DialogKey> {
    let [local_tag, remote_tag] = [
        request.to_header().ok()?.tag().ok()?,
        request.from_header().ok()?.tag().ok()?,
    ]
    .map(|tag| tag.map(|tag| tag.to_string()).unwrap_or_default());
    Some((request.header_value("Call-ID")?, local_tag, remote_tag))
}

pub(super) fn read_sequence(request: &Request) -> u32 {
    request
        .cseq_header()
        .and_then(|header| header.seq())
        .unwrap_or(0)
}

#[derive(Clone, Deserialize, Serialize)]
pub(super) struct Dialog {
    pub key: DialogKey,
    /// The `From` of our requests.
    pub local_party: String,
    remote_party: String,
    remote_target: String,
    route_set: Vec<String>,
    /// `route_set` is only the source of a peer behind NAT, which cannot be reached at its `Contact`.
    #[serde(default)]
    is_route_translated: bool,
    pub remote_sequence: u32,

    local_sequence: u32,
    /// The CSeq of our last INVITE, which is logged before it is sent.
    invite_sequence: Option<u32>,
}

impl Dialog {
    /// Returns `None` if `invite` lacks a header that a dialog needs.
    pub fn accept(invite: &Request) -> Option<Self> {
        let (call_id, _, remote_tag) = parse_dialog_key(invite)?;
        let local_tag = random_text(TAG_LENGTH);
        Some(Self {
            local_party: format!("{};tag={local_tag}", invite.header_value("To")?),
            key: (call_id, local_tag, remote_tag),
            remote_party: invite.header_value("From")?,
            remote_target: extract_uri(invite, "Contact")?,
            route_set: invite
                .record_route_headers()
                .iter()
                .map(|header| header.value().to_owned())
                .collect(),
            is_route_translated: false,
            remote_sequence: invite.cseq_header().ok()?.seq().ok()?,
            local_sequence: 0,
            invite_sequence: None,
        })
    }

    /// Starts the dialog of a call from `caller_id` to `number`, at the URI `trunk`. [`Self::confirm`] follows.
    pub fn start(trunk: &str, number: &str, caller_id: &str, local_ip: std::net::IpAddr) -> Self {
        let (scheme, address) = trunk.split_once(':').unwrap_or_default();
        let host = address.split(';').next().unwrap_or_default();
        let local_host = rsipstack::sip::HostWithPort::from(local_ip);
        let local_tag = random_text(TAG_LENGTH);
        Self {
            local_party: format!("<{scheme}:{caller_id}@{local_host}>;tag={local_tag}"),
            key: (random_text(2 * TAG_LENGTH), local_tag, String::new()),
            remote_party: format!("<{scheme}:{number}@{host}>"),
            remote_target: format!("{scheme}:{number}@{address}"),
            route_set: Vec::new(),
            is_route_translated: false,
            remote_sequence: 0,
            local_sequence: 0,
            invite_sequence: None,
        }
    }

    /// Applies the 2xx to our first INVITE. Returns `None` if it lacks a header that a dialog needs.
    pub fn confirm(&mut self, response: &Response) -> Option<()> {
        self.key.2 = response.to_header().ok()?.tag().ok()??.to_string();
        self.remote_party = response.header_value("To")?;
        self.remote_target = extract_uri(response, "Contact")?;
        for header in response.record_route_headers() {
            let routes = header
                .value()
                .split('<')
                .filter_map(|route| route.split_once('>'));
            self.route_set
                .extend(routes.map(|(uri, _)| format!("<{uri}>")));
        }
        self.route_set.reverse();
        Some(())
    }

    /// Returns the number of the owner whose range the last CSeq is in.
    pub fn get_owner_number(&self) -> u16 {
        (self.local_sequence / SEQUENCES_PER_OWNER) as u16
    }

    /// Gives each owner its own range of CSeq numbers. The carrier then rejects requests from a
    /// gateway that has lost the call, whatever that gateway sent after its last saved state.
    pub fn start_owner(&mut self, owner_number: u16) {
        let first_sequence = u32::from(owner_number) * SEQUENCES_PER_OWNER;
        self.local_sequence = self.local_sequence.max(first_sequence);
    }

    /// Records that our next request is an INVITE.
    pub fn record_invite(&mut self) {
        self.invite_sequence = Some(self.local_sequence + 1);
    }

    /// Returns the CSeq of each INVITE that an owner before `owner_number` may have left without an ACK: the
    /// logged one, and the first of each later owner.
    pub fn list_earlier_invites(&self, owner_number: u16) -> Vec<u32> {
        const MAX_OWNER_COUNT: usize = 4;
        let later_owners = self.local_sequence / SEQUENCES_PER_OWNER + 1..u32::from(owner_number);
        let first_sequences = later_owners
            .rev()
            .take(MAX_OWNER_COUNT)
            .rev()
            .map(|number| number * SEQUENCES_PER_OWNER + 1);
        self.invite_sequence
            .into_iter()
            .chain(first_sequences)
            .collect()
    }

    pub fn get_next_sequence(&self) -> u32 {
        self.local_sequence + 1
    }

    /// Builds the ACK of the INVITE with `sequence`, without `Via`.
    pub fn build_ack(&self, sequence: u32) -> Request {
        Self {
            local_sequence: sequence - 1,
            ..self.clone()
        }
        .build_request(Method::Ack, Vec::new(), Vec::new())
    }

    /// Builds an `OPTIONS` with the last CSeq, so that the owner's next request is still in order.
    pub fn build_standby_probe(&self) -> Request {
        Self {
            local_sequence: self.local_sequence.saturating_sub(1),
            ..self.clone()
        }
        .build_request(Method::Options, Vec::new(), Vec::new())
    }

    /// Leaves the next CSeq for a repeat of our latest request with credentials.
    pub fn skip_sequence(&mut self) {
        self.local_sequence += 1;
    }

    /// Records the CSeq of a request. Returns false if the request is out of order.
    pub fn accept_sequence(&mut self, sequence: u32) -> bool {
        let is_in_order = sequence >= self.remote_sequence;
        self.remote_sequence = self.remote_sequence.max(sequence);
        is_in_order
    }

    /// Sends later requests to the source of `request`, if that is a peer behind NAT without a proxy.
    pub fn refresh_route(&mut self, request: &Request) {
        if self.is_route_translated || self.route_set.is_empty() {
            let source = find_translated_source(request);
            self.is_route_translated = source.is_some();
            self.route_set = Vec::from_iter(source.map(|source| format!("<sip:{source};lr>")));
        }
    }

    pub fn refresh_target(&mut self, message: &impl HeadersExt) {
        if let Some(target) = extract_uri(message, "Contact") {
            self.remote_target = target;
        }
    }

    /// Builds the dialog's next request, without `Via`.
    pub fn build_request(
        &mut self,
        method: Method,
        extra_headers: Vec<Header>,
        body: Vec<u8>,
    ) -> Request {
        self.local_sequence += 1;
        let mut headers: Vec<Header> = self
            .route_set
            .iter()
            .map(|route| build_header("Route", route))
            .collect();
        headers.extend([
            build_header("Max-Forwards", 70),
            build_header("From", &self.local_party),
            build_header("To", &self.remote_party),
            build_header("Call-ID", &self.key.0),
            build_header("CSeq", format!("{} {method}", self.local_sequence)),
        ]);
        headers.extend(extra_headers);
        Request {
            method,
            uri: build_verbatim_uri(&self.remote_target),
            version: Version::V2,
            headers: headers.into(),
            body,
        }
    }
}
