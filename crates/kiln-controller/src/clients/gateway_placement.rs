//! Decides which gateways pass new calls on: those that are busier than the others, or pause more often.

use kiln_liveness::{LOAD_MARGIN, Load};
use kiln_protocol::ingest::GatewayReport;

use super::{Clients, get_gateway_report};

/// A gateway is avoided if it pauses more often than this, and than this multiple of the median.
const MIN_PAUSES_PER_MINUTE: f32 = 2.5;
const MIN_PAUSE_RATIO: f32 = 2.0;
/// At most one in this many gateways is avoided, so that a carrier's three attempts find another.
const GATEWAYS_PER_AVOIDED: usize = 10;
/// An avoided gateway keeps this many calls, because a small trunk may reach no other.
const MIN_AVOIDED_CALL_COUNT: u32 = 32;
/// Above this median load, the cluster needs every gateway.
const MAX_AVOIDANCE_LOAD: f32 = 0.6;

impl Clients {
    /// Compares the healthy gateways that have calls. With a mean, or with all gateways, one that the
    /// carrier does not reach could make all others pass their calls on.
    pub fn update_max_gateway_load(&mut self) {
        let reports: Vec<_> = (self.connections.iter())
            .filter(|(index, _)| self.monitor.is_stable(*index))
            .map(|(index, client)| (index, get_gateway_report(client)))
            .filter(|(_, report)| !report.is_draining && report.load.call_count > 0)
            .collect();
        let max_load = find_median(&reports, get_load).map(|median| median + LOAD_MARGIN as f32);
        let avoided_indexes = list_avoided_gateways(reports);
        for (index, client) in &mut self.connections {
            client.max_gateway_load = match avoided_indexes.contains(&index) {
                true => Some(0.0),
                false => max_load,
            };
        }
    }
}

fn get_load(report: &GatewayReport) -> f32 {
    Load::from(report.load).compute_ratio() as f32
}

/// Of two middle values, returns the lower.
fn find_median(
    reports: &[(usize, GatewayReport)],
    get_value: fn(&GatewayReport) -> f32,
) -> Option<f32> {
    let mut values = Vec::from_iter(reports.iter().map(|(_, report)| get_value(report)));
    values.sort_by(|left, right| right.total_cmp(left));
    values.get(values.len() / 2).copied()
}

/// Returns the indexes of the gateways that should take no new call because of their pauses.
fn list_avoided_gateways(mut reports: Vec<(usize, GatewayReport)>) -> Vec<usize> {
    let Some(median_rate) = find_median(&reports, GatewayReport::pauses_per_minute)
        .filter(|_| find_median(&reports, get_load) < Some(MAX_AVOIDANCE_LOAD))
    else {
        return Vec::new();
    };
    let max_rate = MIN_PAUSES_PER_MINUTE.max(MIN_PAUSE_RATIO * median_rate);
    reports.sort_by(|left, right| {
        (right.1.pauses_per_minute()).total_cmp(&left.1.pauses_per_minute())
    });
    (reports
        .iter()
        .take(reports.len().div_ceil(GATEWAYS_PER_AVOIDED)))
    .filter(|(_, report)| {
        report.pauses_per_minute() > max_rate && report.load.call_count >= MIN_AVOIDED_CALL_COUNT
    })
    .map(|(index, _)| *index)
    .collect()
}

#[cfg(test)]
mod tests {
    use kiln_protocol::ingest::NodeLoad;

    use super::*;

    #[test]
    fn only_the_worst_outliers_are_avoided_and_only_while_others_have_room() {
        let many_rates = [[0.0; 7].as_slice(), &[9.0, 20.0, 5.0, 30.0]].concat();
        for (rates, call_count, expected) in [
            (&[0.0, 20.0, 1.0][..], 100, &[1][..]),
            (&[0.0, 2.0, 0.0], 100, &[]),
            (&[15.0, 20.0, 18.0], 100, &[]),
            (&[20.0], 100, &[]),
            (&[0.0, 20.0, 1.0], 31, &[]),
            (&[0.0, 20.0, 1.0], 700, &[]),
            (&many_rates, 100, &[10, 8]),
        ] {
            let reports = rates.iter().map(|rate| GatewayReport {
                load: NodeLoad {
                    call_count,
                    limit: 1000,
                },
                pauses_per_minute: Some(*rate),
                ..Default::default()
            });
            let actual = list_avoided_gateways(reports.enumerate().collect());
            assert_eq!(actual, expected, "{rates:?} with {call_count} calls");
        }
    }
}
