//! The placement function.

use kiln_protocol::ingest::NodeLoad;
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::LinkState;

/// A node whose load exceeds its peers' by more than this passes new calls on.
pub const LOAD_MARGIN: f64 = 0.1;
/// Calls move between healthy nodes only if their loads differ by more than this.
const REBALANCE_MARGIN: f64 = 2.0 * LOAD_MARGIN;
/// The headroom that a full node is drawn with, as a share of its limit.
const MIN_HEADROOM_SHARE: f64 = 0.001;

/// The calls of a node, or of a set of nodes, and how many it can serve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// The calls in progress.
    pub call_count: u32,
    /// The calls that it can serve.
    pub limit: u32,
}

impl Load {
    /// The load of a node that has reported none.
    pub const UNKNOWN: Self = Self {
        call_count: 0,
        limit: u32::MAX,
    };

    /// Returns `call_count / limit`.
    pub fn compute_ratio(self) -> f64 {
        f64::from(self.call_count) / f64::from(self.limit.max(1))
    }

    /// Returns how many more calls fit.
    pub fn compute_headroom(self) -> u32 {
        self.limit.saturating_sub(self.call_count)
    }

    /// Returns the load after `delta` calls have arrived, or left if it is negative.
    pub fn add_calls(self, delta: i32) -> Self {
        Self {
            call_count: self.call_count.saturating_add_signed(delta),
            ..self
        }
    }
}

impl std::iter::Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), |sum, load| Self {
            call_count: sum.call_count.saturating_add(load.call_count),
            limit: sum.limit.saturating_add(load.limit),
        })
    }
}

impl From<NodeLoad> for Load {
    fn from(NodeLoad { call_count, limit }: NodeLoad) -> Self {
        Self { call_count, limit }
    }
}

impl From<Load> for NodeLoad {
    fn from(Load { call_count, limit }: Load) -> Self {
        Self { call_count, limit }
    }
}

/// A node that could get a call.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    /// The user's index of the node.
    pub index: usize,
    /// From [`crate::LinkMonitor::get_state`].
    pub state: LinkState,
    /// The node is stable, and not busy with takeovers.
    pub accepts_moves: bool,
    /// The node is in the caller's zone.
    pub is_local: bool,
    /// Its latest report, plus the calls placed on it since.
    pub load: Load,
}

/// Why a call needs a node.
#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// It is new. It goes to the caller's zone unless that is busier than the others.
    NewCall,
    /// Its node is `Down` or has released it. It goes to the best node, regardless of room.
    Failover,
    /// Its node is `Slow`. It moves only to a better node with room.
    Evacuation,
    /// Its node is healthy and has this load. Evaluate it once a second for each call: the
    /// probability of a move then halves the difference in load in about that time.
    Rebalance(Load),
}

/// Draws the index of one of the healthiest `candidates`, in proportion to their headroom.
/// Returns `None` if the call should stay where it is, or if every candidate is `Down`.
pub fn place_call(
    purpose: Purpose,
    candidates: impl IntoIterator<Item = Candidate>,
    rng: &mut impl Rng,
) -> Option<usize> {
    let is_eligible = |candidate: &Candidate| match purpose {
        Purpose::NewCall | Purpose::Failover => candidate.state != LinkState::Down,
        Purpose::Evacuation | Purpose::Rebalance(_) => {
            candidate.accepts_moves && candidate.load.compute_headroom() > 0
        }
    };
    let mut candidates: Vec<Candidate> = candidates.into_iter().filter(is_eligible).collect();
    let best_state = candidates.iter().map(|candidate| candidate.state).min()?;
    candidates.retain(|candidate| candidate.state == best_state);
    if let Purpose::NewCall = purpose {
        // Filling the zone further would only start moves to the other zones.
        let ratios = candidates.iter().map(|other| other.load.compute_ratio());
        let max_ratio = (ratios.fold(f64::INFINITY, f64::min) + LOAD_MARGIN).min(1.0);
        let is_preferred =
            |other: &Candidate| other.is_local && other.load.compute_ratio() < max_ratio;
        if candidates.iter().any(is_preferred) {
            candidates.retain(is_preferred);
        }
    }
    let target = candidates
        .choose_weighted(rng, |Candidate { load, .. }| {
            f64::from(load.compute_headroom())
                .max(MIN_HEADROOM_SHARE * f64::from(load.limit.max(1)))
        })
        .expect("`candidates` is not empty and every weight is positive");
    if let Purpose::Rebalance(source) = purpose {
        // The loads after the move, so that a call does not alternate between two small nodes.
        let source_ratio = source.add_calls(-1).compute_ratio();
        let difference = source_ratio - target.load.add_calls(1).compute_ratio();
        if difference <= REBALANCE_MARGIN || !rng.random_bool(difference / (2.0 * source_ratio)) {
            return None;
        }
    }
    Some(target.index)
}
