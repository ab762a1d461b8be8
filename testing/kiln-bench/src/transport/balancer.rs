//! Chooses a gateway for each attempt, as a carrier's load balancer would.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};
use std::time::Duration;

use kiln_protocol::{Timestamp, ZONE_COUNT};

use crate::Shard;

/// A gateway that failed is avoided for this long.
const FAILURE_BACKOFF: Duration = Duration::from_secs(2);

/// One carrier-facing listener of a gateway.
#[derive(Clone, Debug)]
pub struct GatewayAddress {
    /// The gateway's node name.
    pub name: String,
    /// The gateway's zone.
    pub zone: u32,
    /// The listener's address.
    pub address: SocketAddr,
    /// The state of the network path to the gateway.
    pub link: Arc<CarrierLink>,
}

/// Applies a local cluster's partitions to carrier traffic, which bypasses the fault proxy.
#[derive(Debug, Default)]
pub struct CarrierLink {
    is_sending_blocked: AtomicBool,
    is_receiving_blocked: AtomicBool,
    /// A TCP proxy that delays the media streams of the gateway.
    pub(crate) stream_proxy: OnceLock<SocketAddr>,
    /// The list from which the carrier learned of the gateway, if that changes.
    pub(crate) publication: OnceLock<Arc<PublishedGateways>>,
}

/// The gateways that a cluster with pools publishes as ready.
pub(crate) type PublishedGateways = Mutex<Arc<[GatewayAddress]>>;

impl CarrierLink {
    /// Blocks or unblocks what the carrier sends to the gateway, and what it receives from it.
    pub fn set_blocked(&self, is_sending_blocked: bool, is_receiving_blocked: bool) {
        self.is_sending_blocked
            .store(is_sending_blocked, Ordering::Relaxed);
        self.is_receiving_blocked
            .store(is_receiving_blocked, Ordering::Relaxed);
    }

    pub(super) fn can_send(&self) -> bool {
        !self.is_sending_blocked.load(Ordering::Relaxed)
    }

    pub(super) fn can_receive(&self) -> bool {
        !self.is_receiving_blocked.load(Ordering::Relaxed)
    }
}

/// Returns the gateways to which `shard` has trunks: in each zone, the fewest that give every gateway
/// the same number of shards, and at least two, so that a refused call has an alternative.
pub(crate) fn select_gateways(gateways: &[GatewayAddress], shard: Shard) -> Vec<GatewayAddress> {
    let mut selected = Vec::new();
    for zone in 0..ZONE_COUNT {
        let candidates = gateways.iter().filter(|gateway| gateway.zone == zone);
        let candidate_count = candidates.clone().count();
        let trunk_count = (2..candidate_count)
            .find(|count| (count * shard.count as usize).is_multiple_of(candidate_count))
            .unwrap_or(candidate_count);
        let first_index = shard.index as usize * trunk_count;
        selected.extend(
            candidates
                .cycle()
                .skip(first_index)
                .take(trunk_count)
                .cloned(),
        );
    }
    selected
}

struct Gateway {
    listener: GatewayAddress,
    /// How often the published list has it.
    weight: u32,
    avoid_until: Timestamp,
    /// The value of `choice_count` when the gateway was last chosen.
    last_choice: u64,
}

pub(super) struct Balancer {
    gateways: Vec<Gateway>,
    choice_count: u64,
    /// The list to follow, and its version that `gateways` reflects.
    publication: Option<(Arc<PublishedGateways>, Arc<[GatewayAddress]>)>,
}

impl Gateway {
    fn new(listener: &GatewayAddress) -> Self {
        Self {
            listener: listener.clone(),
            weight: 1,
            avoid_until: Timestamp::ZERO,
            last_choice: 0,
        }
    }
}

impl Balancer {
    pub fn new(listeners: &[GatewayAddress]) -> anyhow::Result<Self> {
        anyhow::ensure!(
            !listeners.is_empty(),
            "the cluster has no gateway that listens for this transport"
        );
        Ok(Self {
            gateways: listeners.iter().map(Gateway::new).collect(),
            choice_count: 0,
            publication: (listeners[0].link.publication.get())
                .map(|list| (Arc::clone(list), Arc::default())),
        })
    }

    /// Appends new gateways, so that an index stays valid.
    fn follow_publication(&mut self) {
        let Some((publication, applied)) = &mut self.publication else {
            return;
        };
        let current = Arc::clone(&publication.lock().unwrap_or_else(PoisonError::into_inner));
        if Arc::ptr_eq(&std::mem::replace(applied, Arc::clone(&current)), &current) {
            return;
        }
        (self.gateways.iter_mut()).for_each(|gateway| gateway.weight = 0);
        for listener in current.iter() {
            match self.find_gateway(listener.address) {
                Some(index) => self.gateways[index].weight += 1,
                None => self.gateways.push(Gateway::new(listener)),
            }
        }
    }

    /// Returns the index of the least recently chosen healthy gateway, in `zone` if there is one.
    /// From a published list, it draws one by weight instead.
    pub fn choose_gateway(&mut self, now: Timestamp, zone: Option<u32>) -> usize {
        self.choose_by_zone(now, |other| {
            zone.is_none_or(|zone| zone % ZONE_COUNT == other)
        })
    }

    /// Like [`Self::choose_gateway`], for any set of preferred zones.
    pub fn choose_by_zone(&mut self, now: Timestamp, is_preferred: impl Fn(u32) -> bool) -> usize {
        self.follow_publication();
        let get_rank = |gateway: &Gateway| {
            // Every thread of every shard follows the same list, so round robins would choose in step.
            let order = match self.publication {
                Some(_) => (0..gateway.weight).map(|_| rand::random()).min(),
                None => Some(gateway.last_choice),
            };
            (
                gateway.weight == 0,
                gateway.avoid_until > now,
                !is_preferred(gateway.listener.zone),
                order,
            )
        };
        let index = (0..self.gateways.len())
            .min_by_key(|&index| get_rank(&self.gateways[index]))
            .unwrap_or(0);
        self.choice_count += 1;
        self.gateways[index].last_choice = self.choice_count;
        index
    }

    pub fn get_address(&self, index: usize) -> SocketAddr {
        self.gateways[index].listener.address
    }

    /// Returns the address to which a media stream for the gateway at `index` connects.
    pub fn get_stream_address(&self, index: usize) -> SocketAddr {
        let proxy = self.get_link(index).stream_proxy.get();
        proxy.copied().unwrap_or(self.get_address(index))
    }

    pub fn get_zone(&self, index: usize) -> u32 {
        self.gateways[index].listener.zone
    }

    pub fn count_gateways(&self) -> usize {
        self.gateways.len()
    }

    /// Returns the index of the gateway that listens on `address`.
    pub fn find_gateway(&self, address: SocketAddr) -> Option<usize> {
        self.gateways
            .iter()
            .position(|gateway| gateway.listener.address == address)
    }

    pub fn find_by_name(&self, name: &str) -> Option<usize> {
        self.gateways
            .iter()
            .position(|gateway| gateway.listener.name == name)
    }

    pub fn get_link(&self, index: usize) -> &CarrierLink {
        &self.gateways[index].listener.link
    }

    /// Returns the link to the gateway that listens on `address`, or an open one if none does.
    pub fn find_link(&self, address: SocketAddr) -> Arc<CarrierLink> {
        self.find_gateway(address)
            .map(|index| Arc::clone(&self.gateways[index].listener.link))
            .unwrap_or_default()
    }

    pub fn report_failure(&mut self, now: Timestamp, index: usize) {
        self.gateways[index].avoid_until = now + FAILURE_BACKOFF;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_use_few_gateways_and_load_them_equally() {
        for (gateway_count, shard_count, expected_trunk_count) in
            [(5, 1, 5), (1, 4, 1), (36, 72, 2), (6, 4, 3)]
        {
            let gateways: Vec<_> = (0..gateway_count)
                .map(|port| GatewayAddress {
                    name: String::new(),
                    zone: 1,
                    address: ([127, 0, 0, 1], port).into(),
                    link: Arc::default(),
                })
                .collect();
            let mut shard_counts = vec![0; gateways.len()];
            for index in 0..shard_count {
                let selected = select_gateways(&gateways, Shard::ALL.split(index, shard_count));
                assert_eq!(selected.len(), expected_trunk_count);
                for gateway in selected {
                    shard_counts[usize::from(gateway.address.port())] += 1;
                }
            }
            assert!(shard_counts.iter().all(|count| *count == shard_counts[0]));
        }
    }
}
