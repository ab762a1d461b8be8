//! Deterministic subsetting: which controllers a worker connects to.

use kiln_protocol::node::Member;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A worker's index among the workers of its stage in its zone.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SubsetIndex {
    /// The index, from 0.
    pub(crate) index: usize,
    /// The number of such workers.
    pub(crate) worker_count: usize,
}

/// Selects the fewest controllers in each zone such that the workers of one stage and zone cover
/// every controller evenly. Controllers that are down are included, so a failure moves no worker.
pub(crate) fn select_controllers<'a>(
    controllers: impl IntoIterator<Item = &'a Member>,
    worker: SubsetIndex,
) -> Vec<&'a Member> {
    let mut controllers: Vec<_> = controllers.into_iter().collect();
    controllers.sort_by_key(|member| (member.zone, &member.name));
    controllers
        .chunk_by(|left, right| left.zone == right.zone)
        .flat_map(|zone| {
            let worker_count = worker.worker_count.max(1);
            (match_workers(zone, worker_count).into_iter())
                .filter(move |(index, _)| *index == worker.index % worker_count)
                .map(|(_, controller_index)| zone[controller_index])
        })
        .collect()
}

/// Returns `(worker index, controller index)` pairs by rendezvous hashing with bounded loads, so a
/// controller that joins or leaves moves few workers beyond its own share.
///
/// Each member of the larger side gets one partner, and the smaller side's loads differ by at most one.
fn match_workers(controllers: &[&Member], worker_count: usize) -> Vec<(usize, usize)> {
    let mut pairs: Vec<(usize, usize)> = (0..worker_count)
        .flat_map(|worker| (0..controllers.len()).map(move |controller| (worker, controller)))
        .collect();
    pairs.sort_by_cached_key(|&(worker, controller)| {
        xxh3_64_with_seed(controllers[controller].name.as_bytes(), worker as u64)
    });
    let mut is_matched = vec![false; worker_count.max(controllers.len())];
    let mut loads = vec![0; worker_count.min(controllers.len())];
    let min_load = is_matched.len() / loads.len();
    let mut matches = Vec::new();
    for max_load in [min_load, min_load + 1] {
        for &(worker, controller) in &pairs {
            let (member, partner) = if worker_count >= controllers.len() {
                (worker, controller)
            } else {
                (controller, worker)
            };
            if !is_matched[member] && loads[partner] < max_load {
                is_matched[member] = true;
                loads[partner] += 1;
                matches.push((worker, controller));
            }
        }
    }
    matches
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn most_workers_keep_their_controller_when_another_leaves() {
        let controllers: [_; 8] = std::array::from_fn(|index| Member {
            name: format!("controller-{index}"),
            ..Default::default()
        });
        let worker_count = 120;
        let moved_count = (0..worker_count)
            .map(|index| SubsetIndex {
                index,
                worker_count,
            })
            .filter(|worker| {
                select_controllers(&controllers, *worker)
                    != select_controllers(&controllers[1..], *worker)
            })
            .count();
        assert!((15..=30).contains(&moved_count), "{moved_count}");
    }

    #[test]
    fn every_controller_gets_an_even_share_of_workers() {
        for controller_count in 1..20 {
            let controllers: Vec<_> = (0..controller_count)
                .map(|index| Member {
                    name: format!("controller-{index}"),
                    zone: index % 3,
                    ..Default::default()
                })
                .collect();
            for worker_count in 1..20 {
                let mut counts = BTreeMap::new();
                for index in 0..worker_count {
                    for member in select_controllers(
                        &controllers,
                        SubsetIndex {
                            index,
                            worker_count,
                        },
                    ) {
                        *counts.entry((member.zone, &member.name)).or_insert(0_u32) += 1;
                    }
                }
                assert_eq!(counts.len(), controllers.len());
                for ((zone, _), count) in &counts {
                    assert!(
                        counts
                            .iter()
                            .all(|(key, other)| key.0 != *zone || count.abs_diff(*other) <= 1)
                    );
                }
            }
        }
    }
}
