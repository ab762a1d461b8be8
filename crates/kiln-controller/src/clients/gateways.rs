//! The gateways, as one call's media paths see them.

use std::time::Duration;

use kiln_call::Call;
use kiln_liveness::{AvoidanceReason, LinkState, Load, Purpose};
use kiln_media::{GatewayHealth, Gateways, Route};
use kiln_protocol::Timestamp;
use kiln_protocol::record::SourceStarted;

use super::{Clients, get_gateway_report};

/// For this long, a draining gateway's calls move only while their callers listen.
const QUIET_DRAIN_PERIOD: Duration = Duration::from_secs(15);
/// A move interrupts the agent, so only a gateway this far above its limit sheds calls.
const MAX_LOAD_RATIO: f64 = 1.1;

impl Clients {
    /// Returns why the calls of the gateway at `index` should move, although it is not `Down`.
    pub fn find_move_purpose(&self, index: usize) -> Option<Purpose> {
        self[index].gateway_name.as_ref()?;
        let report = get_gateway_report(&self[index]);
        let load = Load::from(report.load);
        // Any other gateway is better than one that does not hear its callers.
        if report.is_draining
            || self.monitor.get_avoidance_reason(index) == Some(AvoidanceReason::Failing)
        {
            Some(Purpose::Failover)
        } else if self.monitor.get_state(index) == LinkState::Slow {
            Some(Purpose::Evacuation)
        } else {
            (load.compute_ratio() > MAX_LOAD_RATIO).then_some(Purpose::Rebalance(load))
        }
    }
}

pub(crate) struct GatewayView<'a> {
    pub clients: &'a Clients,
    pub call: Option<&'a Call>,
    pub now: Timestamp,
}

impl Gateways for GatewayView<'_> {
    fn get_health(&self, route: Route) -> GatewayHealth {
        let index = route.client_index as usize;
        let client = &self.clients[index];
        let may_interrupt = match self.clients.find_move_purpose(index) {
            _ if !client.is_live => return GatewayHealth::Down,
            None => return GatewayHealth::Healthy,
            // The caller is not heard, so there is no pause to wait for.
            Some(_)
                if self.clients.monitor.get_avoidance_reason(index)
                    == Some(AvoidanceReason::Failing) =>
            {
                true
            }
            // A slow gateway plays little or nothing.
            Some(Purpose::Evacuation) => self.call.is_some_and(Call::is_caller_silent),
            Some(_) => {
                self.call.is_some_and(Call::is_caller_listening)
                    || (client.draining_since)
                        .is_some_and(|time| self.now - time >= QUIET_DRAIN_PERIOD)
            }
        };
        GatewayHealth::Leaving { may_interrupt }
    }

    fn has_restarted(&self, source: &SourceStarted) -> bool {
        let mut instance_ids = (self.clients.iter())
            .filter(|(_, client)| client.gateway_name.as_ref() == Some(&source.gateway))
            .map(|(_, client)| client.instance_id)
            .peekable();
        instance_ids.peek().is_some() && instance_ids.all(|id| id != 0 && id != source.instance_id)
    }

    fn is_in_grace_period(&self) -> bool {
        self.clients.monitor.is_in_grace_period()
    }
}
