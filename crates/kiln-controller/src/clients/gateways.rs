//! The gateways, as one call's media paths see them.

use std::time::Duration;

use kiln_call::Call;
use kiln_liveness::{AvoidanceReason, LinkState, Load, MOVE_DELAY, Purpose};
use kiln_media::{GatewayHealth, Gateways, Route};
use kiln_protocol::Timestamp;
use kiln_protocol::record::{PlayoutEvidence, SourceStarted};

use super::{Clients, get_gateway_report};

/// For this long, a draining gateway's calls move only while their callers listen.
const QUIET_DRAIN_PERIOD: Duration = Duration::from_secs(15);

impl Clients {
    pub fn is_draining(&self, index: usize) -> bool {
        get_gateway_report(&self[index]).is_draining
    }

    pub fn is_gateway_live(&self, name: &str) -> bool {
        self.iter().any(|(index, client)| {
            client.gateway_name.as_deref() == Some(name)
                && self.monitor.get_state(index) < LinkState::Suspect
        })
    }

    /// Returns whether the gateway at `index` is live but hears no carrier.
    pub fn is_carrier_unheard(&self, index: usize) -> bool {
        self[index].is_live
            && self.monitor.get_avoidance_reason(index) == Some(AvoidanceReason::Failing)
            && !get_gateway_report(&self[index]).hears_carrier()
    }

    /// Returns why the calls of the gateway at `index` should move, although it is not `Down`.
    pub fn find_move_purpose(&self, index: usize) -> Option<Purpose> {
        self[index].gateway_name.as_ref()?;
        let report = get_gateway_report(&self[index]);
        let load = Load::from(report.load);
        // A gateway that has just recovered is still avoided, but it may keep the calls that reach it.
        let has_recovered = !report.is_slow
            && match self.monitor.get_avoidance_reason(index) {
                Some(AvoidanceReason::Failing) => report.hears_carrier(),
                reason => reason == Some(AvoidanceReason::Slow),
            };
        if report.is_draining {
            Some(Purpose::Failover)
        } else if self.monitor.get_state(index) == LinkState::Slow && !has_recovered {
            Some(Purpose::Evacuation)
        } else {
            (self[index].overloaded_since)
                .filter(|time| self[index].last_heard_at - *time >= MOVE_DELAY)
                .map(|_| Purpose::Rebalance(load))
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
        // A gateway that does not hear its callers is as useless as a silent one.
        if !client.is_live || self.clients.is_carrier_unheard(index) {
            return GatewayHealth::Down;
        }
        let may_interrupt = match self.clients.find_move_purpose(index) {
            None => return GatewayHealth::Healthy,
            // A slow gateway plays little or nothing.
            Some(Purpose::Evacuation) => self.call.is_some_and(Call::is_caller_silent),
            Some(_) => {
                self.call.is_some_and(Call::is_caller_listening)
                    || Duration::from_millis(get_gateway_report(client).drain_age_ms().into())
                        >= QUIET_DRAIN_PERIOD
                    || (client.draining_since)
                        .is_some_and(|time| self.now - time >= QUIET_DRAIN_PERIOD)
            }
        };
        GatewayHealth::Leaving { may_interrupt }
    }

    fn is_live(&self, source: &SourceStarted) -> Option<bool> {
        (self.clients.iter())
            .filter(|(_, client)| client.gateway_name.as_ref() == Some(&source.gateway))
            .map(|(_, client)| client.is_live)
            .max()
    }

    fn may_need_redirect(&self) -> bool {
        // Only an RTP carrier sends reception reports, and a re-INVITE moves its calls.
        (self.call).is_none_or(|call| call.get_playout_evidence() != PlayoutEvidence::Reports)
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
