//! The network between the carrier and the gateways: a fixed delay, and spikes that hold packets.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kiln_protocol::Timestamp;

use crate::interruptions::Interruptions;
use crate::random::{convert_ms, derive_rng};
use crate::workload::CarrierNetwork;

/// Both directions of the network. The default delays nothing.
#[derive(Clone, Debug, Default)]
pub struct CarrierPath {
    /// From the carrier to the gateways.
    pub uplink: PathDelay,
    /// From the gateways to the carrier.
    pub downlink: PathDelay,
    /// The carrier's limit on re-INVITEs or API requests.
    pub move_limit: Option<Arc<super::MoveLimit>>,
    /// Where the gateways send their outbound INVITEs.
    pub outbound_trunk: Option<Arc<super::OutboundTrunk>>,
}

impl CarrierPath {
    /// Draws the spikes of `network` that start in `period`.
    pub fn draw(network: &CarrierNetwork, period: Range<Timestamp>, seed: u64) -> Self {
        let draw_direction = |spikes: Option<Interruptions>, label| {
            let offsets = spikes.map_or_else(Vec::new, |spikes| {
                spikes.draw_until(period.end - period.start, &mut derive_rng(seed, label, 0))
            });
            PathDelay {
                fixed_delay: convert_ms(network.delay_ms),
                spikes: (offsets.iter())
                    .map(|spike| period.start + spike.start..period.start + spike.end)
                    .collect(),
            }
        };
        Self {
            uplink: draw_direction(network.uplink_spikes, "uplink spikes"),
            downlink: draw_direction(network.downlink_spikes, "downlink spikes"),
            ..Self::default()
        }
    }
}

/// One direction of the network. Packets stay in order.
#[derive(Clone, Debug, Default)]
pub struct PathDelay {
    pub(super) fixed_delay: Duration,
    /// In order. A packet that is sent during a spike is held until its end.
    pub(super) spikes: Arc<[Range<Timestamp>]>,
}

impl PathDelay {
    /// Returns whether every packet arrives when it is sent.
    pub fn is_zero(&self) -> bool {
        self.fixed_delay.is_zero() && self.spikes.is_empty()
    }

    /// Returns when a packet that is sent at `send_time` arrives.
    pub fn get_arrival_time(&self, send_time: Timestamp) -> Timestamp {
        let index = self.spikes.partition_point(|spike| spike.end <= send_time);
        let spike = (self.spikes.get(index)).filter(|spike| spike.contains(&send_time));
        spike.map_or(send_time, |spike| spike.end) + self.fixed_delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spike_holds_only_the_packets_that_are_sent_during_it() {
        let convert = |milliseconds: u64| Timestamp::from_micros(milliseconds * 1000);
        let delay = PathDelay {
            fixed_delay: Duration::from_millis(5),
            spikes: [convert(100)..convert(300), convert(400)..convert(450)].into(),
        };
        assert_eq!(
            [99, 100, 299, 301, 420, 500].map(|time| delay.get_arrival_time(convert(time))),
            [104, 305, 305, 306, 455, 505].map(convert)
        );
    }
}
