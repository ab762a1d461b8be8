//! Deterministic subsetting: which controllers a worker connects to.

use kiln_protocol::node::{Member, Role};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// What a worker knows about the other workers, and about the hosts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subset {
    /// Identifies this worker.
    pub key: u64,
    /// The keys of the workers that divide the controllers among themselves. A worker that is not among them serves none.
    pub peer_keys: Vec<u64>,
    /// The controllers to serve, if the worker's supervisor knows them.
    pub controllers: Option<Vec<Member>>,
    /// For `tool`: this worker's share of the external system's concurrency limit, which admission plans for.
    pub external_slot_count: Option<u32>,
}

/// A worker that serves every controller.
impl Default for Subset {
    fn default() -> Self {
        Self {
            key: 0,
            peer_keys: vec![0],
            controllers: None,
            external_slot_count: None,
        }
    }
}

impl Subset {
    /// Lists the supervisor's controllers, or else those of `members`, by zone and name. Those that
    /// are down are included, so a failure moves no worker.
    pub(crate) fn list_controllers<'a>(&'a self, members: &'a [Member]) -> Vec<&'a Member> {
        let members = self.controllers.as_deref().unwrap_or(members).iter();
        let mut controllers =
            Vec::from_iter(members.filter(|member| member.role() == Role::Controller));
        controllers.sort_by_key(|member| (member.zone, &member.name));
        controllers
    }

    /// Selects the fewest controllers in each zone such that the workers of one stage and zone cover
    /// every controller evenly.
    pub(crate) fn select_controllers<'a>(&'a self, members: &'a [Member]) -> Vec<&'a Member> {
        let controllers = self.list_controllers(members);
        let Some(own_index) = self.peer_keys.iter().position(|key| *key == self.key) else {
            return Vec::new();
        };
        controllers
            .chunk_by(|left, right| left.zone == right.zone)
            .flat_map(|zone| {
                (match_workers(zone, &self.peer_keys).into_iter())
                    .filter(move |(index, _)| *index == own_index)
                    .map(|(_, controller_index)| zone[controller_index])
            })
            .collect()
    }
}

/// Returns `(worker index, controller index)` pairs by rendezvous hashing with bounded loads, so a
/// controller or worker that joins or leaves moves few workers beyond its own share.
///
/// Each member of the larger side gets one partner, and the smaller side's loads differ by at most one.
fn match_workers(controllers: &[&Member], worker_keys: &[u64]) -> Vec<(usize, usize)> {
    let worker_count = worker_keys.len();
    let mut pairs: Vec<(usize, usize)> = (0..worker_count)
        .flat_map(|worker| (0..controllers.len()).map(move |controller| (worker, controller)))
        .collect();
    pairs.sort_by_cached_key(|&(worker, controller)| {
        xxh3_64_with_seed(controllers[controller].name.as_bytes(), worker_keys[worker])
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

    fn build_controllers(count: u32, zone_count: u32) -> Vec<Member> {
        let build = |index| Member {
            name: format!("controller-{index}"),
            role: Role::Controller.into(),
            zone: index % zone_count,
            ..Default::default()
        };
        (0..count).map(build).collect()
    }

    fn select_members(
        key: u64,
        peer_keys: std::ops::Range<u64>,
        members: &[Member],
    ) -> Vec<Member> {
        let subset = Subset {
            key,
            peer_keys: peer_keys.collect(),
            ..Subset::default()
        };
        subset
            .select_controllers(members)
            .into_iter()
            .cloned()
            .collect()
    }

    #[test]
    fn most_workers_keep_their_controller_when_another_leaves() {
        let controllers = build_controllers(8, 1);
        let moved_count = (0..120)
            .filter(|&key| {
                select_members(key, 0..120, &controllers)
                    != select_members(key, 0..120, &controllers[1..])
            })
            .count();
        assert!((15..=30).contains(&moved_count), "{moved_count}");
    }

    #[test]
    fn most_workers_keep_their_controller_when_other_workers_leave() {
        let controllers = build_controllers(8, 1);
        let moved_count = (10..120)
            .filter(|&key| {
                select_members(key, 0..120, &controllers)
                    != select_members(key, 10..120, &controllers)
            })
            .count();
        assert!(moved_count <= 20, "{moved_count}");
    }

    #[test]
    fn every_controller_gets_an_even_share_of_workers() {
        for controller_count in 1..20 {
            let controllers = build_controllers(controller_count, 3);
            for worker_count in 1..20 {
                let mut counts = BTreeMap::new();
                for key in 0..worker_count {
                    for member in select_members(key, 0..worker_count, &controllers) {
                        *counts.entry((member.zone, member.name)).or_insert(0_u32) += 1;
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
