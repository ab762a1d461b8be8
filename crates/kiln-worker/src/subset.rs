//! Deterministic subsetting: which controllers a worker connects to.

use kiln_protocol::node::Member;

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
            let count = zone.len().div_ceil(worker.worker_count.max(1));
            (0..count)
                .map(move |offset| zone[(worker.index % zone.len() * count + offset) % zone.len()])
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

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
