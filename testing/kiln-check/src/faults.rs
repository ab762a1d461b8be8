//! The injected faults that the definitions of violations refer to, on the callers' clock.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use kiln_protocol::{Audio, Timestamp};

use crate::observation::compute_digest;

/// The age of the oldest frame that a gateway may have in flight when it fails.
const MAX_IN_FLIGHT_TIME: Duration = Duration::from_millis(500);
/// After a gateway's fault ends, TCP retransmission and the carrier's reconnection take this long.
const RECOVERY_TIME: Duration = Duration::from_secs(5);
const MAX_LOSSLESS_FAULT: Duration = Duration::from_secs(60);
/// A gateway checks its fence directly before each write.
pub(crate) const MAX_FRAMES_HELD_IN_PAUSE: u32 = 1;
/// The fence admits at most 80 ms of audio after the last contact with the controller.
const MAX_FRAMES_HELD_IN_PARTITION: u32 = 5;

/// What happened to a gateway. Nothing else, such as slowness or a drain, excuses anything.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum GatewayFaultKind {
    /// Its process ended at once.
    Kill,
    /// Its process was frozen.
    Pause,
    /// It was cut off from the cluster or the carrier.
    Partition,
}

/// The faults of gateways, and of the network that reaches them.
#[derive(Debug, Clone, Default)]
pub struct FaultHistory {
    /// Whether a network that can hold packets lies between the carrier and the gateways.
    pub has_carrier_network: bool,
    gateway_faults: Vec<(SocketAddr, Range<Timestamp>, GatewayFaultKind)>,
    /// The digests of the caller frames that the network lost, if all of them are known.
    network_losses: Option<BTreeSet<u32>>,
}

impl FaultHistory {
    /// Declares that the network lost exactly the caller's `frames`, which only a simulation knows.
    pub fn set_network_losses(&mut self, frames: &[Audio]) {
        self.network_losses = Some(frames.iter().map(compute_digest).collect());
    }

    pub(crate) fn can_be_lost_in_network(&self, digest: u32) -> bool {
        (self.network_losses.as_ref()).is_none_or(|digests| digests.contains(&digest))
    }

    /// Records a fault of the gateway whose carrier-facing listener is `address`.
    pub fn record_gateway_fault(
        &mut self,
        address: SocketAddr,
        period: Range<Timestamp>,
        kind: GatewayFaultKind,
    ) {
        self.gateway_faults.push((address, period, kind));
    }

    /// Returns whether any fault of `gateway` affected a frame that was sent to it at `time`.
    pub(crate) fn has_gateway_fault(&self, gateway: SocketAddr, time: Timestamp) -> bool {
        (self.gateway_faults.iter())
            .any(|(address, period, _)| *address == gateway && affects_delivery(period, time))
    }

    /// Returns whether `gateway` may lose a frame that was delivered to it at `time`.
    pub(crate) fn excuses_lost_frame(&self, gateway: SocketAddr, time: Timestamp) -> bool {
        self.gateway_faults.iter().any(|(address, period, kind)| {
            let can_lose_frames = match kind {
                GatewayFaultKind::Kill => true,
                GatewayFaultKind::Pause | GatewayFaultKind::Partition => {
                    period.end - period.start > MAX_LOSSLESS_FAULT
                }
            };
            *address == gateway && can_lose_frames && affects_delivery(period, time)
        })
    }

    /// Returns whether a fault can have held `frame_count` frames that arrived from `gateway` at `time`.
    pub(crate) fn excuses_held_audio(
        &self,
        gateway: SocketAddr,
        time: Timestamp,
        frame_count: u32,
    ) -> bool {
        self.gateway_faults.iter().any(|(address, period, kind)| {
            let max_frame_count = match kind {
                GatewayFaultKind::Kill => 0,
                GatewayFaultKind::Pause => MAX_FRAMES_HELD_IN_PAUSE,
                GatewayFaultKind::Partition => MAX_FRAMES_HELD_IN_PARTITION,
            };
            *address == gateway
                && frame_count <= max_frame_count
                && (period.start..period.end + RECOVERY_TIME).contains(&time)
        })
    }
}

fn affects_delivery(period: &Range<Timestamp>, time: Timestamp) -> bool {
    (period.start - MAX_IN_FLIGHT_TIME..period.end + RECOVERY_TIME).contains(&time)
}
