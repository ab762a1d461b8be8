//! Chooses the controller for an open or a resume.

use kiln_protocol::Timestamp;
use rand::Rng;
use slab::Slab;

use crate::connection::Connection;

/// Ranks a controller. Health only orders the candidates: the worst is still tried last.
fn rank_health<Id>(connection: &Connection<Id>, now: Timestamp) -> (bool, bool, bool, bool) {
    (
        !connection.is_silent(now),
        !connection.is_draining,
        !connection.lacks_quorum,
        connection.slow_until <= now,
    )
}

/// Prefers a healthy controller with room, then `zone`, then the most free capacity.
pub(crate) fn choose_for_open<Id>(
    connections: &Slab<Connection<Id>>,
    excluded: &[usize],
    zone: u32,
    now: Timestamp,
    rng: &mut impl Rng,
) -> Option<usize> {
    choose_best(connections, excluded, |connection| {
        // The random factor keeps clients with equal reports from all choosing one controller.
        let weight = u64::from(connection.free_call_count.max(1)) * rng.random_range(1024..2048);
        (
            rank_health(connection, now),
            connection.free_call_count > 0,
            connection.suspect_until <= now,
            connection.zone == zone,
            weight,
        )
    })
}

/// Chooses uniformly among the healthiest controllers, which spreads a failed controller's calls.
pub(crate) fn choose_for_resume<Id>(
    connections: &Slab<Connection<Id>>,
    excluded: &[usize],
    now: Timestamp,
    rng: &mut impl Rng,
) -> Option<usize> {
    choose_best(connections, excluded, |connection| {
        (
            rank_health(connection, now),
            connection.suspect_until <= now,
            rng.random::<u32>(),
        )
    })
}

fn choose_best<Id, Rank: Ord>(
    connections: &Slab<Connection<Id>>,
    excluded: &[usize],
    mut compute_rank: impl FnMut(&Connection<Id>) -> Rank,
) -> Option<usize> {
    connections
        .iter()
        .filter(|(index, _)| !excluded.contains(index))
        .max_by_key(|(_, connection)| compute_rank(connection))
        .map(|(index, _)| index)
}
