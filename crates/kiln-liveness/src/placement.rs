//! The placement function.

use std::time::Duration;

use kiln_protocol::ingest::NodeLoad;
use rand::Rng;
use rand::distr::weighted::WeightedIndex;

use crate::LinkState;

/// A node whose load exceeds its peers' by more than this passes new calls on.
pub const LOAD_MARGIN: f64 = 0.1;
/// A healthy node passes calls on only above this load, because a move costs more than it evens out.
const OVERLOAD_RATIO: f64 = 1.0 + LOAD_MARGIN;
/// Or above this load, if that exceeds its peers' mean by [`IMBALANCE_MARGIN`].
const BUSY_RATIO: f64 = 0.8;
const IMBALANCE_MARGIN: f64 = 2.0 * LOAD_MARGIN;
/// A node that is within its limit passes on one call in this many a second.
const CALLS_PER_GRADUAL_MOVE: u32 = 50;
/// How long a cause must last before it moves a call that is still served.
pub const MOVE_DELAY: Duration = Duration::from_secs(5);
/// A link or a log group that delays acknowledgements by more, which is half a lease, gets no muted call.
pub const MAX_ACK_DELAY: Duration = Duration::from_millis(250);
/// The headroom that a full node is drawn with, as a share of its limit.
const MIN_HEADROOM_SHARE: f64 = 0.001;
/// The same in a failover, whose calls may exceed all headroom.
const MIN_FAILOVER_HEADROOM_SHARE: f64 = 0.1;
/// A failover fills the nodes toward this multiple of their mean calls, as a zone's loss does.
const FAILOVER_LEVEL: f64 = 1.75;
/// A node can serve this multiple of its limit.
const MAX_FAILOVER_RATIO: f64 = 1.25;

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

    /// Returns whether the calls exceed the limit by enough that some should move.
    pub fn is_excessive(self) -> bool {
        self.compute_ratio() > OVERLOAD_RATIO
    }

    /// Returns whether the node is nearly full, and much fuller than the nodes that sum to `total`.
    pub fn is_imbalanced(self, total: Self) -> bool {
        self.compute_ratio() > BUSY_RATIO.max(total.compute_ratio() + IMBALANCE_MARGIN)
    }

    /// Returns how many more calls fit.
    pub fn compute_headroom(self) -> u32 {
        self.limit.saturating_sub(self.call_count)
    }

    /// Returns whether the node can serve another call, if only with its planned headroom.
    pub fn has_reserve(self) -> bool {
        f64::from(self.call_count) < MAX_FAILOVER_RATIO * f64::from(self.limit)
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

/// How much a client prefers a node for a new call, most preferred first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Affinity {
    /// One of the few nodes that the client uses in the caller's zone.
    LocalSubset,
    /// One of the few that it uses in another zone.
    RemoteSubset,
    /// Another node in the caller's zone.
    Local,
    /// Any other node.
    None,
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
    /// Applies only to [`Purpose::NewCall`].
    pub affinity: Affinity,
    /// Its latest report, plus the calls placed on it since.
    pub load: Load,
}

/// Why a call needs a node.
#[derive(Clone, Copy, Debug)]
pub enum Purpose {
    /// It is new. It goes to the healthiest nodes, and among those whose calls are within
    /// [`LOAD_MARGIN`] of the median limit above the fewest, to the ones with the best [`Affinity`].
    NewCall,
    /// Its node cannot serve it. It goes to any node that is heard, regardless of room.
    Failover,
    /// Its node serves it badly. It moves only to a stable node with room.
    Evacuation,
    /// Its node is healthy and has this excessive or imbalanced load. Evaluate it once a second for
    /// each call: the probability of a move then halves any excess over the limit in about that time.
    Rebalance(Load),
}

/// Draws the index of one of `candidates`, by weights that depend on `purpose`.
/// Returns `None` if the call should stay where it is, or if every candidate is `Down`.
pub fn place_call(
    purpose: Purpose,
    candidates: impl IntoIterator<Item = Candidate>,
    rng: &mut impl Rng,
) -> Option<usize> {
    if let Purpose::Rebalance(Load { call_count, limit }) = purpose
        && let move_count =
            (call_count.saturating_sub(limit) / 2).max(call_count / CALLS_PER_GRADUAL_MOVE)
        && !rng.random_ratio(move_count, call_count.max(1))
    {
        return None;
    }
    let is_eligible = |candidate: &Candidate| match purpose {
        Purpose::NewCall | Purpose::Failover => candidate.state != LinkState::Down,
        Purpose::Evacuation => candidate.accepts_moves && candidate.load.compute_headroom() > 0,
        Purpose::Rebalance(source) => {
            let max_ratio = (source.compute_ratio() - IMBALANCE_MARGIN).min(1.0);
            candidate.accepts_moves && candidate.load.add_calls(1).compute_ratio() <= max_ratio
        }
    };
    let mut candidates: Vec<Candidate> = candidates.into_iter().filter(is_eligible).collect();
    let mut worst_state = candidates.iter().map(|candidate| candidate.state).min()?;
    // Nodes on noisy hosts are slow in turn, and the few that are healthy now cannot take every call.
    let healthy_nodes = (candidates.iter()).filter(|other| other.state == LinkState::Healthy);
    if matches!(purpose, Purpose::Failover) && 2 * healthy_nodes.count() < candidates.len() {
        worst_state = worst_state.max(LinkState::Slow);
    }
    candidates.retain(|candidate| candidate.state <= worst_state);
    let weights = match purpose {
        Purpose::NewCall => compute_new_call_weights(&candidates),
        Purpose::Failover => compute_failover_weights(candidates.iter().map(|other| other.load)),
        _ => compute_headroom_weights(&candidates),
    };
    let distribution = WeightedIndex::new(weights).expect("some weight is positive");
    Some(candidates[rng.sample(distribution)].index)
}

fn compute_headroom_weights(candidates: &[Candidate]) -> Vec<f64> {
    let compute_weight = |Candidate { load, .. }: &Candidate| {
        f64::from(load.compute_headroom()).max(MIN_HEADROOM_SHARE * f64::from(load.limit.max(1)))
    };
    candidates.iter().map(compute_weight).collect()
}

/// Returns the positive weights by which the nodes with `loads` share a lost node's calls.
///
/// They even out the call counts. A limit only stops a node, because it is an extrapolation from
/// the CPU alone, and a host's network may saturate far below a high one.
pub fn compute_failover_weights(loads: impl Iterator<Item = Load> + Clone) -> Vec<f64> {
    let total: Load = loads.clone().sum();
    let level = 1.0 + FAILOVER_LEVEL * f64::from(total.call_count) / loads.clone().count() as f64;
    Vec::from_iter(loads.map(|Load { call_count, limit }| {
        let limit = f64::from(limit).max(MIN_HEADROOM_SHARE);
        let room = (level - f64::from(call_count)).max(MIN_FAILOVER_HEADROOM_SHARE * level);
        // Nodes that are all past their limits are evened out too.
        let min_weight = MIN_FAILOVER_HEADROOM_SHARE * room * (limit / level).min(1.0);
        (MAX_FAILOVER_RATIO * limit - f64::from(call_count)).clamp(min_weight, room)
    }))
}

/// New calls even out the call counts of the nodes that are not busy. A preferred node's weight is
/// its room within the margin, so that a few of them stay level.
fn compute_new_call_weights(candidates: &[Candidate]) -> Vec<f64> {
    let loads = candidates.iter().map(|other| other.load);
    let open_loads =
        loads.filter(|load| f64::from(load.call_count) < BUSY_RATIO * f64::from(load.limit));
    let Some(min_call_count) = open_loads.map(|load| load.call_count).min() else {
        return compute_headroom_weights(candidates);
    };
    let mut limits = Vec::from_iter(candidates.iter().map(|other| other.load.limit));
    let median_limit = *limits.select_nth_unstable(candidates.len() / 2).1;
    let level = f64::from(min_call_count) + LOAD_MARGIN * f64::from(median_limit.max(1));
    let compute_room = |Candidate { load, .. }: &Candidate| {
        (level.min(BUSY_RATIO * f64::from(load.limit)) - f64::from(load.call_count)).max(0.0)
    };
    let nodes_with_room = candidates.iter().filter(|other| compute_room(other) > 0.0);
    let Some(affinity) = nodes_with_room.map(|other| other.affinity).min() else {
        return compute_headroom_weights(candidates);
    };
    let compute_preferred_room =
        |other: &Candidate| compute_room(other) * f64::from(other.affinity == affinity);
    candidates.iter().map(compute_preferred_room).collect()
}
