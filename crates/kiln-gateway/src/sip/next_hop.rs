//! Chooses among the addresses of a request's next hop (RFC 3263, section 4.3, without SRV records).

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rsipstack::sip::Uri;
use rsipstack::transaction::endpoint::TargetLocator;
use rsipstack::transport::SipAddr;
use rustc_hash::FxHashMap;

use super::address::parse_next_hop;

/// How long an address has to respond or to accept a connection before the name's next one is tried.
pub(super) const ADDRESS_TIMEOUT: Duration = Duration::from_millis(1250);
/// How long an address that has failed is tried last.
const FAILURE_LIFETIME: Duration = Duration::from_secs(300);
pub(super) const DEFAULT_PORT: u16 = 5060;

#[derive(Clone)]
pub(super) struct NextHops {
    /// The address of the UDP socket, which can send only to its own family.
    local_ip: IpAddr,
    failure_times: Arc<Mutex<FxHashMap<SocketAddr, Instant>>>,
}

impl NextHops {
    pub fn new(local_ip: IpAddr) -> Self {
        Self {
            local_ip,
            failure_times: Arc::default(),
        }
    }

    /// Returns the addresses of `host`, those that have failed most recently last.
    pub async fn list_addresses(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        Ok(self.sort_addresses(tokio::net::lookup_host((host, port)).await?.collect()))
    }

    pub fn record_failure(&self, address: SocketAddr) {
        let mut failure_times = self.failure_times.lock();
        failure_times.retain(|_, time| time.elapsed() < FAILURE_LIFETIME);
        failure_times.insert(address, Instant::now());
    }

    fn sort_addresses(&self, mut addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
        let failure_times = self.failure_times.lock();
        addresses.sort_by_cached_key(|address| {
            (failure_times.get(address)).filter(|time| time.elapsed() < FAILURE_LIFETIME)
        });
        addresses
    }
}

/// Returns the host of `hop`, without the brackets of an IPv6 address, and its port.
pub(super) fn split_address(hop: &SipAddr, default_port: u16) -> (String, u16) {
    let host = hop.addr.host.to_string();
    let port = hop.addr.port.map_or(default_port, u16::from);
    (host.trim_matches(['[', ']']).to_owned(), port)
}

/// The transaction layer sends requests over UDP, and the ACK of a 2xx, to this address.
#[async_trait::async_trait]
impl TargetLocator for NextHops {
    async fn locate(&self, uri: &Uri) -> rsipstack::Result<SipAddr> {
        let mut hop = parse_next_hop(uri)?;
        let (host, port) = split_address(&hop, DEFAULT_PORT);
        // After a failure, the transaction layer repeats the lookup at each retransmission.
        let addresses = self.list_addresses(&host, port).await.unwrap_or_default();
        if let Some(address) =
            (addresses.into_iter()).find(|address| address.is_ipv6() == self.local_ip.is_ipv6())
        {
            hop.addr = address.into();
        }
        Ok(hop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_are_tried_in_turn_as_they_fail() {
        let hops = NextHops::new([192, 0, 2, 1].into());
        let addresses = [2, 3, 4].map(|host| SocketAddr::from(([192, 0, 2, host], DEFAULT_PORT)));
        for expected in addresses.repeat(2) {
            assert_eq!(hops.sort_addresses(addresses.into())[0], expected);
            hops.record_failure(expected);
        }
    }
}
