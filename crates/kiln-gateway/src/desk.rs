//! The target of a transfer.

use std::time::Duration;

use kiln_protocol::ingest::Transfer;
use serde::{Deserialize, Serialize};

use crate::overflow::{is_sip_uri, parse_phone_number};

/// A desk of the cluster file, as a controller has chosen it for one attempt.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Desk {
    pub(crate) attempt: u32,
    pub(crate) target: String,
    pub(crate) ring_timeout: Duration,
}

impl Desk {
    /// Returns `None` if the gateway's own `transfer_to` applies.
    pub(crate) fn from_transfer(transfer: &Transfer) -> Option<Self> {
        Some(Self {
            attempt: transfer.attempt,
            target: transfer.target.clone()?,
            ring_timeout: Duration::from_secs(transfer.ring_timeout_s().into()),
        })
    }
}

/// Returns a phone number without its separators, or a SIP URI. Returns `None` for any other `text`.
pub fn parse_transfer_target(text: &str) -> Option<String> {
    parse_phone_number(text.strip_prefix("tel:").unwrap_or(text))
        .or_else(|| is_sip_uri(text).then(|| text.to_owned()))
}

/// Returns a phone number as a `tel:` URI, and any other `target` unchanged.
pub fn build_target_uri(target: &str) -> String {
    parse_phone_number(target).map_or_else(|| target.to_owned(), |number| format!("tel:{number}"))
}
