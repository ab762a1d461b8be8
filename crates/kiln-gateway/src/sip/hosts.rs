//! Resolves the host names in a description's `c=` lines.

use std::time::Duration;

const LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_LOOKUP_COUNT: usize = 2;

/// Replaces each name in `body` with its address. A name without one stays, and its stream is unusable.
pub(super) async fn resolve_hosts(body: &mut Vec<u8>) {
    let (mut resolved_body, mut lookup_count) = (Vec::with_capacity(body.len()), 0);
    for line in body.split_inclusive(|byte| *byte == b'\n') {
        let mut resolved_line = None;
        if let Some((family, host)) = parse_host(line).filter(|_| lookup_count < MAX_LOOKUP_COUNT) {
            lookup_count += 1;
            resolved_line = resolve_line(family, host).await;
        }
        resolved_body.extend(resolved_line.as_ref().map_or(line, String::as_bytes));
    }
    *body = resolved_body;
}

fn parse_host(line: &[u8]) -> Option<(&str, &str)> {
    let (family, host) = str::from_utf8(line.strip_prefix(b"c=IN ")?)
        .ok()?
        .trim()
        .split_once(' ')?;
    host.parse::<std::net::IpAddr>()
        .is_err()
        .then_some((family, host))
}

async fn resolve_line(family: &str, host: &str) -> Option<String> {
    let lookup = tokio::time::timeout(LOOKUP_TIMEOUT, tokio::net::lookup_host((host, 0)));
    let address =
        (lookup.await.ok()?.ok()?).find(|address| address.is_ipv6() == (family == "IP6"))?;
    Some(format!("c=IN {family} {}\r\n", address.ip()))
}
