//! Keys in `INFO` requests.

use rsipstack::sip::prelude::*;
use rsipstack::sip::{Request, StatusCode};
use rsipstack::transaction::Transaction;

use super::build_header;
use super::server::send_reply;
use crate::rtp::EVENT_KEYS;

const CONTENT_TYPES: [&str; 2] = ["application/dtmf-relay", "application/dtmf"];

/// Answers an `INFO` request and returns its key. One without a body is a keep-alive.
pub(super) fn answer_info(transaction: Box<Transaction>) -> Option<u8> {
    let request = &transaction.original;
    let header = request
        .header_value("Content-Type")
        .unwrap_or_default()
        .to_ascii_lowercase();
    let content_type = header.split(';').next().unwrap_or_default().trim();
    if !request.body.is_empty() && !CONTENT_TYPES.contains(&content_type) {
        let accept = build_header("Accept", CONTENT_TYPES.join(", "));
        send_reply(transaction, StatusCode::UnsupportedMediaType, [accept]);
        return None;
    }
    let key = read_key(request);
    send_reply(transaction, StatusCode::OK, None);
    key
}

pub(super) fn read_key(request: &Request) -> Option<u8> {
    parse_key(&String::from_utf8_lossy(&request.body))
}

/// Parses `Signal=KEY` or a bare key, which is a character or its RFC 4733 event code.
fn parse_key(body: &str) -> Option<u8> {
    let mut fields = body.lines().filter_map(|line| line.split_once('='));
    let signal = fields.find(|(name, _)| name.trim().eq_ignore_ascii_case("Signal"));
    let text = signal
        .map_or(body, |(_, value)| value)
        .trim()
        .to_ascii_uppercase();
    match text.as_bytes() {
        [key] => EVENT_KEYS.contains(key).then_some(*key),
        _ => EVENT_KEYS.get(text.parse::<usize>().ok()?).copied(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_is_read_from_each_form() {
        for (body, expected) in [
            ("Signal=5\r\nDuration=160\r\n", Some(b'5')),
            ("Duration=160\nsignal = #", Some(b'#')),
            ("Signal=10", Some(b'*')),
            ("d\r\n", Some(b'D')),
            ("Signal=16", None),
            ("Signal=\r\nDuration=1", None),
            ("", None),
        ] {
            assert_eq!(parse_key(body), expected, "{body}");
        }
    }
}
