use kiln_liveness::LinkState::{self, Down, Healthy, Slow, Suspect};
use kiln_liveness::{Candidate, Load, Purpose, place_call};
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
        is_local: index == 0,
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
    let rebalance = Rebalance(build_load(800));
    for (purpose, nodes, expected) in [
        (Failover, [(Healthy, 700), (Healthy, 900)], [75, 25]),
        (Failover, [(Healthy, 2000), (Slow, 0)], [100, 0]),
        (Failover, [(Down, 0), (Suspect, 0)], [0, 100]),
        (Failover, [(Down, 0), (Down, 0)], [0, 0]),
        (NewCall, [(Healthy, 550), (Healthy, 500)], [100, 0]),
        (NewCall, [(Healthy, 800), (Healthy, 200)], [20, 80]),
        (NewCall, [(Slow, 0), (Healthy, 900)], [0, 100]),
        (Evacuation, [(Slow, 0), (Healthy, 1000)], [0, 0]),
        (Evacuation, [(Slow, 0), (Healthy, 999)], [0, 100]),
        (rebalance, [(Healthy, 0), (Healthy, 0)], [25, 25]),
        (rebalance, [(Healthy, 620), (Slow, 0)], [0, 0]),
    ] {
        assert_eq!(
            measure_shares(purpose, nodes),
            expected,
            "{purpose:?} {nodes:?}"
        );
    }
}
