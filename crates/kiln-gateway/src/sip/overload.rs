//! Refuses a new call over UDP without the SIP library's parser.
//!
//! A carrier offers each refused call to every gateway, so a full gateway refuses a hundred calls for
//! each that it answers. Any unusual request is left to the parser, which refuses it in the same way.

use std::fmt::Write;
use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;
use std::time::Duration;

use rustc_hash::FxHashSet;

use super::address::select_caller_number;

/// The `To` tag of a refusal that has no transaction.
pub(super) const STATELESS_TAG: &str = "kiln";
pub(super) const NO_CAPACITY: &str = "no capacity";
/// More INVITEs than can be pending at once.
const REMEMBERED_INVITE_COUNT: usize = 1 << 15;
/// After this many datagrams in a row needed no parsing, the next ones are read in batches.
const MIN_FILTERED_COUNT: u32 = 16;
const BATCH_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, PartialEq)]
pub(super) enum Decision {
    Parse,
    /// The datagram is the ACK of a refusal.
    Discard,
    /// This response goes to the datagram's source.
    Refuse(String),
}

/// The header values that a refusal needs.
#[derive(Default)]
struct Head<'a> {
    vias: Vec<&'a str>,
    from: Option<&'a str>,
    to: Option<&'a str>,
    call_id: Option<&'a str>,
    sequence: Option<&'a str>,
    asserted_identity: Option<&'a str>,
    is_unusual: bool,
}

impl<'a> Head<'a> {
    fn scan_lines(text: &'a str) -> Self {
        let mut head = Self::default();
        for line in text.lines().skip(1).take_while(|line| !line.is_empty()) {
            let (name, value) = line.split_once(':').unwrap_or_default();
            let (name, value) = (name.trim_end(), value.trim());
            let has_name =
                |names: &[&str]| names.iter().any(|other| name.eq_ignore_ascii_case(other));
            // A folded line, or a recording session.
            head.is_unusual |= line.starts_with([' ', '\t'])
                || has_name(&["Require"])
                || value.contains("+sip.src");
            head.vias.extend(has_name(&["Via", "v"]).then_some(value));
            for (field, names) in [
                (&mut head.from, &["From", "f"][..]),
                (&mut head.to, &["To", "t"]),
                (&mut head.call_id, &["Call-ID", "i"]),
                (&mut head.sequence, &["CSeq"]),
                (&mut head.asserted_identity, &["P-Asserted-Identity"]),
            ] {
                if has_name(names) {
                    field.get_or_insert(value);
                }
            }
        }
        head
    }

    /// Returns `None` for a request within a dialog, or if the response would not go to `source`.
    fn build_refusal(&self, source: SocketAddr) -> Option<String> {
        let (from, to, call_id, sequence) = (self.from?, self.to?, self.call_id?, self.sequence?);
        let (top_via, other_vias) = self.vias.split_first()?;
        let to_parameters = to.rsplit('>').next()?;
        if self.is_unusual || to_parameters.contains(';') || top_via.contains(',') {
            return None;
        }
        let (sent_by, parameters) = top_via.split_once(';')?;
        let mut is_for_source = sent_by.rsplit(' ').next()?.parse() == Ok(source);
        let mut response = String::with_capacity(512);
        write!(
            response,
            "SIP/2.0 503 Service Unavailable\r\nVia: {sent_by}"
        )
        .ok()?;
        for parameter in parameters.split(';') {
            if parameter == "rport" {
                is_for_source = true;
                write!(
                    response,
                    ";received={};rport={}",
                    source.ip(),
                    source.port()
                )
                .ok()?;
            } else {
                response.extend([";", parameter]);
            }
        }
        response.extend(other_vias.iter().flat_map(|via| ["\r\nVia: ", via]));
        write!(
            response,
            "\r\nFrom: {from}\r\nTo: {to};tag={STATELESS_TAG}\r\nCall-ID: {call_id}\r\n\
             CSeq: {sequence}\r\nWarning: 399 kiln \"{NO_CAPACITY}\"\r\nContent-Length: 0\r\n\r\n"
        )
        .ok()?;
        is_for_source.then_some(response)
    }
}

#[derive(Default)]
pub(super) struct OverloadFilter {
    /// Two generations of the hashed `Call-ID`s of parsed INVITEs, whose retransmissions belong to a transaction.
    parsed_calls: [FxHashSet<u64>; 2],
    hasher: RandomState,
    /// The datagrams since the last one that was parsed.
    filtered_count: u32,
}

impl OverloadFilter {
    /// Awaits `receive`. While the thread does nothing but refuse, it sleeps whenever the socket is
    /// empty, because a wake-up costs more than a refusal. A timer would not stop those wake-ups.
    pub async fn wait_for_datagram<T>(&self, receive: impl Future<Output = T>) -> T {
        let (mut receive, mut may_sleep) = (
            std::pin::pin!(receive),
            self.filtered_count >= MIN_FILTERED_COUNT,
        );
        std::future::poll_fn(|context| {
            let result = receive.as_mut().poll(context);
            if result.is_pending()
                && tokio::task::coop::has_budget_remaining()
                && std::mem::take(&mut may_sleep)
            {
                std::thread::sleep(BATCH_INTERVAL);
            }
            result
        })
        .await
    }

    /// `try_refuse_call` takes a new caller's number, and returns whether the gateway is full.
    pub fn filter_datagram(
        &mut self,
        datagram: &[u8],
        source: SocketAddr,
        try_refuse_call: impl FnOnce(String) -> bool,
    ) -> Decision {
        let decision = self.classify_datagram(datagram, source, try_refuse_call);
        self.filtered_count = match decision {
            Decision::Parse => 0,
            _ => self.filtered_count.saturating_add(1),
        };
        decision
    }

    fn classify_datagram(
        &mut self,
        datagram: &[u8],
        source: SocketAddr,
        try_refuse_call: impl FnOnce(String) -> bool,
    ) -> Decision {
        let is_ack = datagram.starts_with(b"ACK ");
        let (Ok(text), true) = (
            str::from_utf8(datagram),
            is_ack || datagram.starts_with(b"INVITE "),
        ) else {
            return Decision::Parse;
        };
        let head = Head::scan_lines(text);
        if is_ack {
            return match head.to.and_then(|to| to.rsplit_once(";tag=")) {
                Some((_, STATELESS_TAG)) => Decision::Discard,
                _ => Decision::Parse,
            };
        }
        let hash = self.hasher.hash_one(head.call_id);
        if !self.parsed_calls.iter().any(|calls| calls.contains(&hash))
            && let Some(response) = head.build_refusal(source)
            && select_caller_number(head.from, head.asserted_identity).is_some_and(try_refuse_call)
        {
            return Decision::Refuse(response);
        }
        if self.parsed_calls[0].len() >= REMEMBERED_INVITE_COUNT {
            self.parsed_calls[1] = std::mem::take(&mut self.parsed_calls[0]);
        }
        self.parsed_calls[0].insert(hash);
        Decision::Parse
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INVITE: &str = "INVITE sip:1@a SIP/2.0\r\nv: SIP/2.0/UDP b;rport;branch=1\r\nVIA : SIP/2.0/UDP c\r\n\
        From: \"A\" <sip:+15550100@b>;tag=2\r\nTo: <sip:1@a;user=phone>\r\nCall-ID: 3\r\nCSeq: 4 INVITE\r\n\r\nt:0";

    fn filter_text(filter: &mut OverloadFilter, text: &str, is_full: bool) -> Decision {
        filter.filter_datagram(text.as_bytes(), ([192, 0, 2, 1], 5).into(), |number| {
            assert_eq!(number, "+15550100");
            is_full
        })
    }

    #[test]
    fn new_call_is_refused_and_the_ack_is_discarded() {
        let mut filter = OverloadFilter::default();
        let expected = "SIP/2.0 503 Service Unavailable\r\nVia: SIP/2.0/UDP b;received=192.0.2.1;rport=5;branch=1\r\n\
            Via: SIP/2.0/UDP c\r\nFrom: \"A\" <sip:+15550100@b>;tag=2\r\nTo: <sip:1@a;user=phone>;tag=kiln\r\n\
            Call-ID: 3\r\nCSeq: 4 INVITE\r\nWarning: 399 kiln \"no capacity\"\r\nContent-Length: 0\r\n\r\n";
        assert_eq!(
            filter_text(&mut filter, INVITE, true),
            Decision::Refuse(expected.into())
        );
        for (tag, expected) in [("kiln", Decision::Discard), ("kiln2", Decision::Parse)] {
            let ack = INVITE
                .replace("INVITE", "ACK")
                .replace("phone>", &format!("phone>;tag={tag}"));
            assert_eq!(filter_text(&mut filter, &ack, true), expected);
        }
    }

    #[test]
    fn full_gateway_parses_retransmissions_requests_in_dialogs_and_unusual_requests() {
        let mut filter = OverloadFilter::default();
        for is_full in [false, true] {
            assert_eq!(filter_text(&mut filter, INVITE, is_full), Decision::Parse);
        }
        for (pattern, replacement) in [
            ("phone>", "phone> ; TAG=9"),
            ("phone>", "phone>\r\n ;tag=9"),
            ("CSeq", "Require: siprec\r\nCSeq"),
            ("CSeq", "m: <sip:b>;+sip.src\r\nCSeq"),
            (";rport", ""),
            ("branch=1", "branch=1, SIP/2.0/UDP d"),
            ("Call-ID: 3\r\n", ""),
        ] {
            let text = INVITE.replace(pattern, replacement);
            let decision = filter_text(&mut OverloadFilter::default(), &text, true);
            assert_eq!(decision, Decision::Parse, "{replacement:?}");
        }
    }
}
