use kiln_liveness::LinkState::{self, Down, Healthy, Slow, Suspect};
use kiln_liveness::{Affinity, Candidate, Load, Purpose, place_call};
use rand::SeedableRng;
use rand::rngs::SmallRng;

fn build_load(call_count: u32) -> Load {
    Load {
        call_count,
        limit: 1000,
    }
}

/// Returns the percentage of calls that each node gets, to the nearest 5. Node 0 is local.
fn measure_shares(purpose: Purpose, nodes: [(LinkState, u32); 2]) -> [u32; 2] {
    let candidates = [0, 1].map(|index| Candidate {
        index,
        state: nodes[index].0,
        accepts_moves: nodes[index].0 == Healthy,
        affinity: [Affinity::LocalSubset, Affinity::None][index],
        load: build_load(nodes[index].1),
    });
    let (mut counts, mut rng) = ([0; 2], SmallRng::seed_from_u64(1));
    for index in (0..10_000).filter_map(|_| place_call(purpose, candidates, &mut rng)) {
        counts[index] += 1;
    }
    counts.map(|count| (count + 250) / 500 * 5)
}

#[test]
fn calls_are_placed_by_health_headroom_and_zone() {
    use Purpose::*;
    let rebalance = Rebalance(build_load(2000));
    for (purpose, nodes, expected) in [
        (Failover, [(Healthy, 400), (Healthy, 800)], [70, 30]),
        (Failover, [(Healthy, 950), (Healthy, 2000)], [95, 5]),
        (Failover, [(Healthy, 2000), (Slow, 0)], [100, 0]),
        (Failover, [(Down, 0), (Suspect, 0)], [0, 100]),
        (Failover, [(Down, 0), (Down, 0)], [0, 0]),
        (NewCall, [(Healthy, 550), (Healthy, 500)], [100, 0]),
        (NewCall, [(Healthy, 800), (Healthy, 200)], [0, 100]),
        (NewCall, [(Slow, 0), (Healthy, 900)], [0, 100]),
        (Evacuation, [(Slow, 0), (Healthy, 1000)], [0, 0]),
        (Evacuation, [(Slow, 0), (Healthy, 999)], [0, 100]),
        (rebalance, [(Healthy, 200), (Healthy, 800)], [20, 5]),
        (rebalance, [(Healthy, 1000), (Slow, 0)], [0, 0]),
        (
            Rebalance(build_load(1100)),
            [(Healthy, 950), (Healthy, 0)],
            [0, 5],
        ),
    ] {
        assert_eq!(
            measure_shares(purpose, nodes),
            expected,
            "{purpose:?} {nodes:?}"
        );
    }
}

#[test]
fn failover_spreads_although_few_nodes_are_healthy_or_one_reports_a_far_higher_limit() {
    for (healthy_count, first_limit) in [(2, 1000), (10, 100_000)] {
        let candidates = (0..10).map(|index| Candidate {
            index,
            state: if index < healthy_count { Healthy } else { Slow },
            accepts_moves: false,
            affinity: Affinity::None,
            load: Load {
                call_count: 500,
                limit: if index == 0 { first_limit } else { 1000 },
            },
        });
        let (mut call_counts, mut rng) = ([500; 10], SmallRng::seed_from_u64(1));
        for _ in 0..4000 {
            call_counts[place_call(Purpose::Failover, candidates.clone(), &mut rng).unwrap()] += 1;
        }
        let max_count = call_counts.into_iter().max().unwrap();
        assert!(max_count < 900 * 5 / 4, "{call_counts:?}");
    }
}

/// Places `call_count` calls on healthy nodes that report each call at once. Returns their calls.
fn place_calls(purpose: Purpose, loads: &[(u32, u32)], call_count: usize) -> Vec<u32> {
    let mut candidates = Vec::from_iter(loads.iter().enumerate().map(
        |(index, &(call_count, limit))| Candidate {
            index,
            state: Healthy,
            accepts_moves: false,
            affinity: Affinity::None,
            load: Load { call_count, limit },
        },
    ));
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..call_count {
        let index = place_call(purpose, candidates.iter().copied(), &mut rng).unwrap();
        candidates[index].load.call_count += 1;
    }
    Vec::from_iter(candidates.iter().map(|candidate| candidate.load.call_count))
}

#[test]
fn calls_even_out_whatever_the_limits_and_a_low_limit_stops_a_node() {
    let loads = [
        (420, 3600),
        (420, 1400),
        (220, 2800),
        (220, 1400),
        (40, 100),
    ];
    for purpose in [Purpose::Failover, Purpose::NewCall] {
        let call_counts = place_calls(purpose, &loads, 2400);
        let is_even = |count: &u32| (800..1000).contains(count);
        assert!(
            call_counts[..4].iter().all(is_even) && call_counts[4] < 140,
            "{purpose:?} {call_counts:?}"
        );
    }
}

#[test]
fn failover_evens_out_nodes_that_are_all_past_their_limits() {
    let loads = [[(150, 100); 6], [(420, 100); 6]].concat();
    let call_counts = place_calls(Purpose::Failover, &loads, 5600);
    let max_count = *call_counts.iter().max().unwrap();
    assert!(max_count < 752 * 115 / 100, "{call_counts:?}");
}
