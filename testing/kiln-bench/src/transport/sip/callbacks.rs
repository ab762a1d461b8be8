//! Receives the platform's outbound calls.

use std::collections::VecDeque;
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result};
use kiln_net::read_clock;
use rustc_hash::FxHashMap;

use super::message::{Dialog, Message, build_sdp};
use super::network::Network;
use super::{Call, MAX_DATAGRAM_BYTES, SipTransport, State, TRANSACTION_TIMEOUT};
use crate::transport::directory::Datagram;
use crate::transport::{CallKey, OutboundTrunk};

pub(super) struct Callbacks {
    trunk: Arc<OutboundTrunk>,
    sender: mpsc::Sender<Datagram>,
    requests: mpsc::Receiver<Datagram>,
    /// The INVITE that rings at each number.
    invites: FxHashMap<String, Datagram>,
    pub ringing_numbers: VecDeque<String>,
}

fn parse_called_number<'a>(request: &Message<'a>) -> Result<&'a str> {
    let user = request.get_header("To")?.split([':', '@']).nth(1);
    user.context("To has no user")
}

/// Builds a response that has our tag.
fn build_tagged_response(
    request: &Message,
    status_line: &str,
    answer: Option<(&str, &str)>,
) -> Result<String> {
    let to_line = format!("To: {}", request.get_header("To")?);
    Ok((request.build_response(status_line, answer)).replacen(
        &to_line,
        &format!("{to_line};tag=called"),
        1,
    ))
}

impl Callbacks {
    pub fn new(trunk: Arc<OutboundTrunk>) -> Self {
        let (sender, requests) = mpsc::channel();
        Self {
            trunk,
            sender,
            requests,
            invites: FxHashMap::default(),
            ringing_numbers: VecDeque::new(),
        }
    }

    pub fn register_number(&self, number: &str) {
        self.trunk.directory.register_number(number, &self.sender);
    }

    /// Routes the trunk's requests to their threads, and answers those of this thread.
    pub fn read_requests(
        &mut self,
        network: &Network,
        is_answered: impl Fn(&str) -> bool,
    ) -> Result<()> {
        self.trunk
            .route_requests(&mut [0; MAX_DATAGRAM_BYTES], |bytes| {
                Ok(parse_called_number(&Message::parse(bytes)?)?.to_owned())
            })?;
        while let Ok((bytes, source)) = self.requests.try_recv() {
            let request = Message::parse(&bytes)?;
            let (number, call_id) = (
                parse_called_number(&request)?,
                request.get_header("Call-ID")?,
            );
            let ringing_invite = (self
                .invites
                .get(number)
                .map(|(bytes, _)| Message::parse(bytes))
                .transpose()?)
            .filter(|invite| invite.get_header("Call-ID").is_ok_and(|id| id == call_id));
            let respond = |request, status_line| {
                build_tagged_response(request, status_line, None)
                    .map(|text| network.send_datagram(&text, source))
            };
            match (request.get_sequence()?.1, &ringing_invite) {
                ("INVITE", Some(_)) => respond(&request, "180 Ringing")?,
                ("INVITE", None) if !is_answered(call_id) => {
                    respond(&request, "180 Ringing")?;
                    self.ringing_numbers.push_back(number.to_owned());
                    self.invites
                        .insert(number.to_owned(), (bytes.clone(), source));
                }
                ("CANCEL", Some(invite)) => {
                    respond(&request, "200 OK")?;
                    respond(invite, "487 Request Terminated")?;
                    self.invites.remove(number);
                }
                _ => {}
            }
        }
        Ok(())
    }
}

impl SipTransport {
    /// Returns whether a call to `number` was ringing.
    pub(super) fn accept_invite(&mut self, key: CallKey, number: &str) -> Result<bool> {
        let Some((bytes, source)) =
            (self.callbacks.as_mut()).and_then(|callbacks| callbacks.invites.remove(number))
        else {
            return Ok(false);
        };
        let (invite, network) = (Message::parse(&bytes)?, &mut self.network);
        let call = Call {
            state: State::Established,
            dialog: Dialog {
                sip_call_id: invite.get_header("Call-ID")?.to_owned(),
                from: format!("{};tag=called", invite.get_header("To")?),
                to: invite.get_header("From")?.to_owned(),
                target_uri: invite.get_contact()?.to_owned(),
                peer: source,
            },
            is_admitted: false,
            caller_number: number.to_owned(),
            contact: format!("<sip:{number}@{}>", network.local_address),
            sdp: build_sdp(network.media.bind_call(key)?),
            remote_sequence: invite.get_sequence()?.0,
            first_send_time: read_clock(),
            last_send_time: read_clock(),
            request_timeout: TRANSACTION_TIMEOUT,
        };
        network.send_datagram(
            &build_tagged_response(&invite, "200 OK", Some((&call.contact, &call.sdp)))?,
            source,
        );
        // If the gateway failed while this rang, its port may now be another call's. A carrier's own port
        // for each call would keep the two apart, which a shared socket cannot.
        let peer = invite.get_media_address()?;
        if !network.media.is_route_in_use(key, peer) {
            (network.media).set_peer(key, peer, network.balancer.find_link(source));
        }
        self.keys.insert(call.dialog.sip_call_id.clone(), key);
        self.calls.insert(key.0, call);
        Ok(true)
    }
}
