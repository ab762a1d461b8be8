//! Session timers (RFC 4028).

use std::time::Duration;

use rsipstack::sip::prelude::*;
use rsipstack::sip::{Header, Request, Response};
use serde::{Deserialize, Serialize};

use super::build_header;

pub(super) const MIN_INTERVAL_SECONDS: u32 = 90;
const MAX_EXPIRY_MARGIN: Duration = Duration::from_secs(32);

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
pub(super) struct SessionTimer {
    pub interval_seconds: u32,
    pub is_local_refresher: bool,
}

impl SessionTimer {
    /// Returns the timer that `request` asks for. The carrier refreshes if it can and may.
    pub fn from_request(request: &Request) -> Option<Self> {
        let (interval_seconds, refresher) = parse_session_expires(request)?;
        let is_local_refresher =
            refresher == "uas" || !request.header_contains_token("Supported", "timer");
        Some(Self {
            interval_seconds,
            is_local_refresher,
        })
    }

    /// Returns the timer that the 2xx `response` to our request sets.
    pub fn from_response(response: &Response) -> Option<Self> {
        let (interval_seconds, refresher) = parse_session_expires(response)?;
        Some(Self {
            interval_seconds: interval_seconds.max(MIN_INTERVAL_SECONDS),
            is_local_refresher: refresher != "uas",
        })
    }

    /// Builds `Session-Expires` for our request or for our response.
    pub fn build_header(self, is_request: bool) -> Header {
        let refresher = if self.is_local_refresher == is_request {
            "uac"
        } else {
            "uas"
        };
        build_header(
            "Session-Expires",
            format!("{};refresher={refresher}", self.interval_seconds),
        )
    }

    /// Returns the time from a refresh to our next refresh, or to our BYE if the carrier refreshes.
    pub fn compute_timeout(self) -> Duration {
        let interval = Duration::from_secs(self.interval_seconds.into());
        if self.is_local_refresher {
            interval / 2
        } else {
            interval - MAX_EXPIRY_MARGIN.min(interval / 3)
        }
    }
}

/// Returns the interval and the `refresher` parameter, which is empty if absent.
fn parse_session_expires(message: &impl HeadersExt) -> Option<(u32, String)> {
    let value = message
        .header_value("Session-Expires")?
        .to_ascii_lowercase()
        .replace([' ', '\t'], "");
    let mut parts = value.split(';');
    let interval_seconds = parts.next()?.parse().ok()?;
    Some((
        interval_seconds,
        parts
            .find_map(|part| part.strip_prefix("refresher="))
            .unwrap_or_default()
            .to_owned(),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_follow_rfc_4028() {
        let compute_seconds = |interval_seconds, is_local_refresher| {
            SessionTimer {
                interval_seconds,
                is_local_refresher,
            }
            .compute_timeout()
            .as_secs()
        };
        assert_eq!(compute_seconds(1800, true), 900);
        assert_eq!(compute_seconds(1800, false), 1768);
        assert_eq!(compute_seconds(90, false), 60);
    }
}
