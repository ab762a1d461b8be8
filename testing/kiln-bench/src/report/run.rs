//! Merges the generators and the hosts of one run.
//!
//! A generator is invalid if it is over 20 ms late at p99, or, over `sip`, if an interface of its machine drops outgoing packets.
//! Nothing that its calls experience can make it invalid. A run is valid if 80% of its generators are. The report then leaves the
//! others' calls out, except from `mean_concurrent`, `wrong_replies` and the `actions_` violations. `all_generators` has the figures with them.

use std::collections::BTreeMap;
use std::net::IpAddr;

use anyhow::{Result, ensure};
use kiln_check::{AnonymousRequests, LossSite, Violation, ViolationKey, Violations};

use super::measurements::{Measurements, Totals, UsageSample};
use crate::host::HostMeasurements;
use crate::metrics::Merge;

/// A run is valid if this share of its generators is.
const MIN_VALID_GENERATOR_SHARE: f64 = 0.8;
/// A generator's lateness or dropped packets cannot cause these, so they count on any generator.
const UNCONDITIONAL_KEYS: [ViolationKey; 4] = [
    ViolationKey::WrongReplies,
    ViolationKey::ActionsUncommitted,
    ViolationKey::ActionsDuplicated,
    ViolationKey::ActionsMissing,
];

/// The merged shards of one run.
#[derive(Default)]
pub(super) struct RunTotals {
    pub seed: u64,
    /// Without the invalid generators' callers, unless they are too many.
    pub totals: Totals,
    /// With every generator.
    pub all_totals: Totals,
    /// The reasons why each generator that `totals` leaves out is invalid.
    pub excluded_generators: Vec<String>,
    pub series: Vec<UsageSample>,
    pub hosts: Vec<HostMeasurements>,
    /// By gateway host, the packets that generators sent and that never arrived.
    pub packet_deficits: BTreeMap<IpAddr, i64>,
    pub violation_examples: Vec<Violation>,
    pub unpaid_examples: Vec<String>,
    pub problems: Vec<String>,
}

impl RunTotals {
    /// `shards` is sorted and not empty.
    pub fn new(shards: &[Measurements], hosts: Vec<HostMeasurements>) -> Result<Self> {
        let (seed, shard_count) = (shards[0].seed, shards[0].shard.count as usize);
        ensure!(
            shards
                .windows(2)
                .all(|pair| pair[0].shard.index < pair[1].shard.index
                    && pair[0].shard.count == pair[1].shard.count),
            "the run with seed {seed} has a repeated shard or unequal shard counts"
        );
        let mut run = Self {
            seed,
            series: shards[0].series.clone(),
            packet_deficits: compute_packet_deficits(shards, &hosts),
            hosts,
            ..Self::default()
        };
        if shards.len() != shard_count {
            run.problems.push(format!(
                "the run with seed {seed} has {} of its {shard_count} shards",
                shards.len()
            ));
        }
        let is_valid = |part: &&Measurements| part.list_generator_problems().is_empty();
        let valid_share = shards.iter().filter(is_valid).count() as f64 / shard_count as f64;
        for part in shards {
            let is_excluded = !is_valid(&part) && valid_share >= MIN_VALID_GENERATOR_SHARE;
            run.add_shard(part, shards, is_excluded);
        }
        if let Some(violations) = find_unmatched_requests(shards) {
            run.totals.add_violations(&violations)?;
            run.all_totals.add_violations(&violations)?;
            run.violation_examples.extend(violations.examples);
        }
        for part in &shards[1..] {
            (run.series.iter_mut().zip(&part.series))
                .for_each(|(sample, other)| sample.concurrent_calls += other.concurrent_calls);
        }
        run.add_hosts(&shards[0]);
        if run.totals.callers.calls.admitted == 0 {
            run.problems.push("no call was admitted".to_owned());
        }
        Ok(run)
    }

    fn add_shard(&mut self, part: &Measurements, shards: &[Measurements], is_excluded: bool) {
        let mut totals = part.totals.clone();
        let lost_count: u64 = (part.unreceived_frames.iter())
            .flat_map(|(&host, frames)| {
                [(false, frames.within_legs), (true, frames.at_leg_ends)].map(
                    |(is_at_leg_end, count)| {
                        (
                            LossSite {
                                host,
                                is_at_leg_end,
                            },
                            count,
                        )
                    },
                )
            })
            .filter_map(|(site, count)| self.is_reconciled(site, shards).then_some(count))
            .sum();
        if lost_count > 0 {
            *totals
                .violations
                .entry(ViolationKey::FramesLost.to_string())
                .or_default() -= lost_count;
            totals
                .excused
                .insert("frames_lost_in_network".to_owned(), lost_count);
        }
        self.all_totals.merge(&totals);
        if is_excluded {
            self.excluded_generators
                .push(part.list_generator_problems().join("; "));
            self.problems.extend_from_slice(&part.problems);
            totals = remove_callers(totals);
        } else {
            self.problems.extend(part.list_problems());
            self.unpaid_examples
                .extend_from_slice(&part.unpaid_examples);
        }
        let is_counted = |example: &&Violation| {
            (totals.violations.get(&example.key.to_string())).is_some_and(|count| *count > 0)
                && (example.unreceived_at).is_none_or(|site| !self.is_reconciled(site, shards))
        };
        let examples = Vec::from_iter(part.violation_examples.iter().filter(is_counted).cloned());
        self.violation_examples.extend(examples);
        self.totals.merge(&totals);
    }

    /// Returns whether the network lost the unreceived frames of `site`. A gateway's word is not enough:
    /// its machine must have received fewer packets than were sent, by at least all that it blames on the network.
    /// Losses that sequence numbers show are reconciled first, and those at a leg's end with the remainder.
    fn is_reconciled(&self, site: LossSite, shards: &[Measurements]) -> bool {
        let counts = (shards.iter())
            .filter_map(|part| part.unreceived_frames.get(&site.host))
            .map(|frames| frames.within_legs + frames.at_leg_ends * u64::from(site.is_at_leg_end));
        let unreceived_count = counts.sum::<u64>() as i64;
        (self.packet_deficits.get(&site.host)).is_some_and(|deficit| unreceived_count <= *deficit)
    }

    /// Counts the faults that every host with a target has applied.
    fn add_hosts(&mut self, first_shard: &Measurements) {
        self.hosts.extend(first_shard.local_host.clone());
        (self.problems).extend(self.hosts.iter().flat_map(|host| host.problems.clone()));
        for host in &self.hosts {
            self.totals.random_pauses.merge(&host.random_pauses);
        }
        for (index, target_hosts) in &first_shard.host_faults {
            let has_applied = |name: &&String| {
                (self.hosts.iter())
                    .any(|host| host.host == **name && host.applied_faults.contains(index))
            };
            match target_hosts.iter().find(|name| !has_applied(name)) {
                None => self.totals.faults_applied += 1,
                Some(name) => self.problems.push(format!(
                    "no measurements of --monitor {name} show that it applied fault {}",
                    index + 1
                )),
            }
        }
    }
}

/// Keeps the parts of an invalid generator's totals that do not depend on its timing.
fn remove_callers(totals: Totals) -> Totals {
    let mut violations = totals.violations;
    for (name, count) in &mut violations {
        *count *= u64::from(
            UNCONDITIONAL_KEYS
                .iter()
                .any(|key| key.to_string() == *name),
        );
    }
    let mut kept = Totals {
        violations,
        cluster: totals.cluster,
        faults_scheduled: totals.faults_scheduled,
        faults_applied: totals.faults_applied,
        faults_declared: totals.faults_declared,
        ..Totals::default()
    };
    // Its calls loaded the cluster all the same.
    kept.callers.calls.connected_s = totals.callers.calls.connected_s;
    kept
}

fn compute_packet_deficits(
    shards: &[Measurements],
    hosts: &[HostMeasurements],
) -> BTreeMap<IpAddr, i64> {
    let arrivals = hosts.iter().filter_map(|host| host.packet_arrivals);
    arrivals
        .map(|arrivals| {
            let sent_counts = shards
                .iter()
                .filter_map(|part| part.sent_packets.get(&arrivals.address));
            (
                arrivals.address,
                sent_counts.sum::<u64>() as i64 - arrivals.packet_count as i64,
            )
        })
        .collect()
}

/// Returns the violations for claims requests that belong to no shard's call, or `None` if a shard
/// is missing or did not check the ledger, which makes the run invalid.
fn find_unmatched_requests(shards: &[Measurements]) -> Option<Violations> {
    let mut requests = AnonymousRequests::default();
    for index in 0..shards[0].shard.count as usize {
        requests.merge(shards.get(index)?.anonymous_requests.clone()?);
    }
    let mut violations = Violations::default();
    requests.report_unmatched(&mut violations);
    Some(violations)
}
