//! Chooses the log group of a new call.
//!
//! Writers and replicas spend CPU time on each batch, whatever its size. So a writer keeps its calls in
//! a few *preferred* groups, and the groups' reported call counts balance them. See `journal/log-mesh.md`.

use kiln_protocol::Timestamp;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{OpenError, Writer};

/// A choice between two balances the groups, and halves the rate of each connection.
pub(super) const PREFERRED_GROUP_COUNT: usize = 2;
/// Another group gets a call only if the preferred ones have this multiple of its calls.
const MAX_IMBALANCE: f64 = 1.2;
/// A group without three healthy replicas gets calls only while the others have this multiple of its calls.
const DEGRADED_COST_FACTOR: f64 = 4.0;

/// How well a group can serve another call, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    Healthy,
    /// A replica has failed, drains or recovers.
    Degraded,
    /// The group is at its call limit, so it gets a call only if all are.
    Full,
}

#[derive(Clone, Copy)]
struct Candidate {
    log_group: u16,
    availability: Availability,
    own_call_count: usize,
    /// The calls of all writers. Replicas of an earlier release do not report them.
    total_call_count: Option<usize>,
}

impl Writer {
    pub(super) fn choose_group(&self, now: Timestamp) -> Result<u16, OpenError> {
        let mut error = OpenError::NoQuorum;
        let mut candidates = SmallVec::<[Candidate; 16]>::new();
        for (&log_group, &index) in &self.group_indexes {
            let group = &self.groups[usize::from(index)];
            match group.assess_availability(now) {
                Ok(availability) => candidates.push(Candidate {
                    log_group,
                    availability,
                    own_call_count: group.call_count,
                    total_call_count: group.estimate_total_call_count(),
                }),
                Err(OpenError::DiskFull) => error = OpenError::DiskFull,
                Err(_) => {}
            }
        }
        select_group(&mut candidates, self.outbox.writer_id).ok_or(error)
    }
}

/// Prefers groups by rendezvous hashing, so one that forms or fails changes few writers' preferences.
fn select_group(candidates: &mut [Candidate], writer_id: u64) -> Option<u16> {
    candidates.sort_unstable_by_key(|candidate| {
        let hash = xxh3_64_with_seed(&candidate.log_group.to_le_bytes(), writer_id);
        (candidate.availability, hash)
    });
    let has_totals = (candidates.iter()).all(|candidate| candidate.total_call_count.is_some());
    let costs = candidates.iter().enumerate().map(|(rank, candidate)| {
        let call_count =
            (candidate.total_call_count.filter(|_| has_totals)).unwrap_or(candidate.own_call_count);
        let mut cost = call_count as f64 + 1.0;
        if rank >= PREFERRED_GROUP_COUNT {
            cost *= MAX_IMBALANCE;
        }
        if candidate.availability == Availability::Degraded {
            cost *= DEGRADED_COST_FACTOR;
        }
        let is_full = candidate.availability == Availability::Full;
        ((is_full, cost as u64), candidate.log_group)
    });
    let (_, log_group) = costs.min_by_key(|(cost, _)| *cost)?;
    Some(log_group)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const CALL_COUNT: usize = 40_000;

    /// Opens `CALL_COUNT` calls and replaces them twice. Returns each writer's calls in each group.
    fn place_calls(
        writer_count: usize,
        availabilities: &[Availability],
        reports_totals: bool,
        seed: u64,
    ) -> Vec<Vec<usize>> {
        let mut rng = StdRng::seed_from_u64(seed);
        let writer_ids = Vec::from_iter((0..writer_count).map(|_| rng.random()));
        let mut counts = vec![vec![0; availabilities.len()]; writer_count];
        let (mut totals, mut calls) = (vec![0; availabilities.len()], Vec::new());
        for index in 0..3 * CALL_COUNT {
            if calls.len() == CALL_COUNT {
                let (writer, group): (usize, usize) =
                    calls.swap_remove(rng.random_range(0..CALL_COUNT));
                counts[writer][group] -= 1;
                totals[group] -= 1;
            }
            let writer = index % writer_count;
            let mut candidates = Vec::from_iter((0..availabilities.len()).map(|group| Candidate {
                log_group: group as u16,
                availability: availabilities[group],
                own_call_count: counts[writer][group],
                total_call_count: reports_totals.then_some(totals[group]),
            }));
            let group = usize::from(select_group(&mut candidates, writer_ids[writer]).unwrap());
            counts[writer][group] += 1;
            totals[group] += 1;
            calls.push((writer, group));
        }
        counts
    }

    fn sum_by_group(counts: &[Vec<usize>]) -> Vec<usize> {
        Vec::from_iter((0..counts[0].len()).map(|group| counts.iter().map(|row| row[group]).sum()))
    }

    fn compute_imbalance(counts: &[Vec<usize>]) -> f64 {
        let totals = sum_by_group(counts);
        (totals.iter().max().unwrap() * totals.len()) as f64 / CALL_COUNT as f64
    }

    #[test]
    fn many_writers_balance_the_groups_with_few_groups_each() {
        for seed in 0..3 {
            let counts = place_calls(30, &[Availability::Healthy; 8], true, seed);
            let used_count = counts.iter().flatten().filter(|count| **count > 0).count();
            assert!(used_count <= 30 * 3, "seed {seed}: used_count {used_count}");
            assert!(compute_imbalance(&counts) < 1.1, "seed {seed}: {counts:?}");
        }
    }

    #[test]
    fn groups_that_no_writer_prefers_or_that_report_no_total_get_their_share() {
        for (writer_count, reports_totals) in [(1, true), (30, false)] {
            let counts = place_calls(writer_count, &[Availability::Healthy; 8], reports_totals, 0);
            assert!(compute_imbalance(&counts) < MAX_IMBALANCE, "{counts:?}");
        }
    }

    #[test]
    fn degraded_group_gets_a_quarter_of_a_share_and_a_full_one_none() {
        use Availability::*;
        let totals = sum_by_group(&place_calls(3, &[Full, Degraded, Healthy], true, 0));
        assert_eq!(totals[0], 0);
        assert!(totals[1].abs_diff(CALL_COUNT / 5) < 100, "{totals:?}");
    }
}
