//! Copies each caller's audio to a gateway in another zone by SIPREC (RFC 7866), and restores a lost
//! copy, as a session border controller does.

use std::net::SocketAddr;
use std::time::Duration;

use kiln_net::read_clock;
use kiln_protocol::{CallId, Timestamp};
use rustc_hash::FxHashMap;

use super::message::{DEFAULT_USER, Dialog};
use super::network::Network;
use crate::transport::{CallKey, DenseMap, TransportEventKind};

/// The interval of OPTIONS requests to each gateway, and of a session's INVITEs.
const REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// A gateway that leaves this many OPTIONS requests unanswered loses its copies.
const MAX_UNANSWERED_COUNT: u32 = 3;
/// A copy stays this long in the zone to which its call has moved.
const RELOCATION_DELAY: Duration = Duration::from_secs(1);

struct Recording {
    call_id: CallId,
    /// The call's own `Contact` and SDP.
    contact: String,
    sdp: String,
    primary_zone: u32,
    relocate_at: Timestamp,
    /// When to send the INVITE again. `MAX` once it is accepted.
    invite_at: Timestamp,
    /// With the index of its gateway.
    dialog: Option<(usize, Dialog)>,
}

pub(super) struct Recordings {
    recordings: DenseMap<Recording>,
    /// By `Call-ID`.
    keys: FxHashMap<String, CallKey>,
    /// By gateway index.
    unanswered_counts: Vec<u32>,
    next_probe_at: Timestamp,
}

impl Recordings {
    pub fn new(gateway_count: usize) -> Self {
        Self {
            recordings: DenseMap::new(),
            keys: FxHashMap::default(),
            unanswered_counts: vec![0; gateway_count],
            next_probe_at: Timestamp::ZERO,
        }
    }

    pub fn start_recording(
        &mut self,
        key: CallKey,
        call_id: CallId,
        (contact, sdp): (&str, &str),
        primary: SocketAddr,
        network: &mut Network,
    ) {
        let recording = Recording {
            call_id,
            contact: contact.to_owned(),
            sdp: sdp.replace("a=sendrecv", "a=sendonly\r\na=label:1"),
            primary_zone: 0,
            relocate_at: Timestamp::MAX,
            invite_at: Timestamp::ZERO,
            dialog: None,
        };
        self.recordings.insert(key.0, recording);
        self.set_primary(key, primary, network);
        self.send_invite(key, network);
    }

    /// Notes that the call is now at the gateway that listens on `primary`.
    pub fn set_primary(&mut self, key: CallKey, primary: SocketAddr, network: &Network) {
        if let Some(recording) = self.recordings.get_mut(key.0)
            && let Some(index) = network.balancer.find_gateway(primary)
        {
            recording.primary_zone = network.balancer.get_zone(index);
            recording.relocate_at = read_clock() + RELOCATION_DELAY;
        }
    }

    pub fn stop_recording(&mut self, key: CallKey, network: &mut Network) {
        self.close_dialog(key, network);
        self.recordings.remove(key.0);
    }

    pub fn handle_probe_response(&mut self, source: SocketAddr, network: &Network) {
        if let Some(count) = (network.balancer.find_gateway(source))
            .and_then(|index| self.unanswered_counts.get_mut(index))
        {
            *count = 0;
        }
    }

    pub fn find_call(&self, sip_call_id: &str) -> Option<CallKey> {
        self.keys.get(sip_call_id).copied()
    }

    /// Starts to send the copy, whose INVITE was accepted.
    pub fn confirm_dialog(
        &mut self,
        key: CallKey,
        confirmed: Dialog,
        media_address: SocketAddr,
        network: &mut Network,
    ) {
        if let Some(recording) = self.recordings.get_mut(key.0)
            && let Some((_, dialog)) = &mut recording.dialog
        {
            (*dialog, recording.invite_at) = (confirmed, Timestamp::MAX);
            let link = network.balancer.find_link(dialog.peer);
            network.media.set_copy(key, Some((media_address, link)));
            network.events.push(
                key,
                TransportEventKind::RedundantGatewayAssigned(Some(dialog.peer)),
            );
        }
    }

    /// Stops the copy without a BYE, and schedules a new one.
    pub fn remove_dialog(&mut self, key: CallKey, network: &mut Network) -> Option<Dialog> {
        let recording = self.recordings.get_mut(key.0)?;
        let (_, dialog) = recording.dialog.take()?;
        self.keys.remove(&dialog.sip_call_id);
        if recording.invite_at != Timestamp::MAX {
            return None;
        }
        recording.invite_at = read_clock() + REQUEST_INTERVAL;
        network.media.set_copy(key, None);
        network
            .events
            .push(key, TransportEventKind::RedundantGatewayAssigned(None));
        Some(dialog)
    }

    fn close_dialog(&mut self, key: CallKey, network: &mut Network) {
        if let Some(dialog) = self.remove_dialog(key, network) {
            network.send_plain_request(&dialog, "BYE", "BYE");
        }
    }

    pub fn check_timeouts(&mut self, now: Timestamp, network: &mut Network) {
        (self.unanswered_counts).resize(network.balancer.count_gateways(), 0);
        if now >= self.next_probe_at {
            self.next_probe_at = now + REQUEST_INTERVAL;
            self.send_probes(now, network);
        }
        let (mut invalid_keys, mut due_keys) = (Vec::new(), Vec::new());
        for (index, recording) in self.recordings.iter_mut() {
            let is_invalid = recording.dialog.as_ref().is_some_and(|(gateway_index, _)| {
                self.unanswered_counts[*gateway_index] > MAX_UNANSWERED_COUNT
                    || (network.balancer.get_zone(*gateway_index) == recording.primary_zone
                        && now >= recording.relocate_at)
            });
            if is_invalid {
                recording.relocate_at = now + RELOCATION_DELAY;
                invalid_keys.push(CallKey(index));
            }
            if is_invalid || now >= recording.invite_at {
                due_keys.push(CallKey(index));
            }
        }
        invalid_keys
            .into_iter()
            .for_each(|key| self.close_dialog(key, network));
        due_keys
            .into_iter()
            .for_each(|key| self.send_invite(key, network));
    }

    fn send_probes(&mut self, now: Timestamp, network: &mut Network) {
        let contact = format!("<sip:recorder@{}>", network.local_address);
        for (index, unanswered_count) in self.unanswered_counts.iter_mut().enumerate() {
            *unanswered_count += 1;
            if *unanswered_count > MAX_UNANSWERED_COUNT {
                network.balancer.report_failure(now, index);
            }
            let dialog = Dialog::new(&contact, DEFAULT_USER, network.balancer.get_address(index));
            network.send_plain_request(&dialog, "OPTIONS", "OPTIONS");
        }
    }

    /// Sends or retransmits the INVITE of the call's recording session.
    fn send_invite(&mut self, key: CallKey, network: &mut Network) {
        let Some(recording) = self.recordings.get_mut(key.0) else {
            return;
        };
        let now = read_clock();
        recording.invite_at = now + REQUEST_INTERVAL;
        let tail = recording.build_invite_tail();
        let (_, dialog) = recording.dialog.get_or_insert_with(|| {
            let index = network
                .balancer
                .choose_by_zone(now, |zone| zone != recording.primary_zone);
            let dialog = Dialog::new(
                &recording.contact,
                DEFAULT_USER,
                network.balancer.get_address(index),
            );
            self.keys.insert(dialog.sip_call_id.clone(), key);
            (index, dialog)
        });
        let head = dialog.build_request_head("INVITE", "INVITE", network.local_address);
        network.send_datagram(&(head + &tail), dialog.peer);
    }
}

impl Recording {
    fn build_invite_tail(&self) -> String {
        let Self {
            call_id,
            contact,
            sdp,
            ..
        } = self;
        let caller_uri = contact.trim_matches(['<', '>']);
        let body = format!(
            "--part\r\nContent-Type: application/sdp\r\n\r\n{sdp}\r\n\
             --part\r\nContent-Type: application/rs-metadata+xml\r\n\
             Content-Disposition: recording-session\r\n\r\n\
             <recording xmlns=\"urn:ietf:params:xml:ns:recording:1\"><datamode>complete</datamode>\
             <participant participant_id=\"AQ==\"><nameID aor=\"{caller_uri}\"/></participant>\
             <stream stream_id=\"Ag==\"><label>1</label></stream>\
             <participantstreamassoc participant_id=\"AQ==\"><send>Ag==</send></participantstreamassoc>\
             </recording>\r\n--part--\r\n"
        );
        format!(
            "Require: siprec\r\nX-Kiln-Call-Id: {call_id}\r\nContact: {contact};+sip.src\r\n\
             Content-Type: multipart/mixed;boundary=part\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        )
    }
}
