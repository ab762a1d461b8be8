//! Limits what each SIP peer, an address and port, can make the gateway remember.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use slab::Slab;

/// The transaction layer keeps each response for 32 s.
const MAX_REQUESTS_PER_SECOND: Limit = Limit {
    per_peer: 2500,
    total: 10_000,
};
/// New calls that are ringing, or whose final response has no ACK yet.
const MAX_PENDING_INVITES: Limit = Limit {
    per_peer: 512,
    total: 2048,
};
/// A peer with this many answers that have lacked an ACK for [`ACK_DELAY`] gets no new call.
const MAX_OVERDUE_ACK_COUNT: usize = 32;
/// Three transmissions of a response over UDP.
pub(super) const ACK_DELAY: Duration = Duration::from_secs(2);

struct Limit {
    per_peer: usize,
    total: usize,
}

#[derive(Default)]
struct Usage {
    second_started_at: Option<Instant>,
    request_counts: FxHashMap<SocketAddr, usize>,
    request_count: usize,
    /// Each pending INVITE's peer, and the time of its answer.
    invites: Slab<(SocketAddr, Option<Instant>)>,
}

#[derive(Clone, Default)]
pub(super) struct PeerLimits(Arc<Mutex<Usage>>);

impl PeerLimits {
    /// Counts a new request, or returns the limit that it exceeds.
    pub fn admit_request(
        &self,
        now: Instant,
        peer: SocketAddr,
        starts_call: bool,
    ) -> Result<(), &'static str> {
        let usage = &mut *self.lock_usage();
        if (usage.second_started_at).is_none_or(|time| now - time >= Duration::from_secs(1)) {
            (usage.second_started_at, usage.request_count) = (Some(now), 0);
            usage.request_counts.clear();
        }
        if usage.request_count >= MAX_REQUESTS_PER_SECOND.total
            || usage.request_counts.get(&peer) >= Some(&MAX_REQUESTS_PER_SECOND.per_peer)
        {
            return Err("too many SIP requests a second");
        }
        if starts_call {
            let answer_times = (usage.invites.iter()).filter_map(|(_, (address, answered_at))| {
                (*address == peer).then_some(*answered_at)
            });
            let overdue_answers = answer_times
                .clone()
                .flatten()
                .filter(|time| now - *time >= ACK_DELAY);
            if usage.invites.len() >= MAX_PENDING_INVITES.total
                || answer_times.count() >= MAX_PENDING_INVITES.per_peer
                || overdue_answers.count() >= MAX_OVERDUE_ACK_COUNT
            {
                return Err("too many INVITEs are ringing or lack an ACK");
            }
        }
        usage.request_count += 1;
        *usage.request_counts.entry(peer).or_default() += 1;
        Ok(())
    }

    pub fn start_invite(&self, peer: SocketAddr) -> PendingInvite {
        PendingInvite {
            index: self.lock_usage().invites.insert((peer, None)),
            limits: self.clone(),
        }
    }

    fn lock_usage(&self) -> MutexGuard<'_, Usage> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Counts a new call against its peer until it is dropped.
pub(super) struct PendingInvite {
    limits: PeerLimits,
    index: usize,
}

impl PendingInvite {
    pub fn record_answer(&self, now: Instant) {
        self.limits.lock_usage().invites[self.index].1 = Some(now);
    }
}

impl Drop for PendingInvite {
    fn drop(&mut self) {
        self.limits.lock_usage().invites.remove(self.index);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_peers() -> [SocketAddr; 2] {
        [1, 2].map(|port| ([192, 0, 2, 9], port).into())
    }

    #[test]
    fn peer_that_acknowledges_nothing_loses_only_its_own_new_calls() {
        let (limits, now, [peer, other_peer]) =
            (PeerLimits::default(), Instant::now(), build_peers());
        let mut invites =
            Vec::from_iter((0..MAX_OVERDUE_ACK_COUNT).map(|_| limits.start_invite(peer)));
        invites.iter().for_each(|invite| invite.record_answer(now));
        assert!(limits.admit_request(now, peer, true).is_ok());
        let now = now + ACK_DELAY;
        assert!(limits.admit_request(now, peer, true).is_err());
        assert!(limits.admit_request(now, peer, false).is_ok());
        assert!(limits.admit_request(now, other_peer, true).is_ok());
        invites.pop();
        assert!(limits.admit_request(now, peer, true).is_ok());
    }

    #[test]
    fn request_rate_is_limited_for_each_peer_and_second() {
        let (limits, now, [peer, other_peer]) =
            (PeerLimits::default(), Instant::now(), build_peers());
        let admitted = (0..30_000).filter(|_| limits.admit_request(now, peer, false).is_ok());
        assert_eq!(admitted.count(), MAX_REQUESTS_PER_SECOND.per_peer);
        assert!(limits.admit_request(now, other_peer, false).is_ok());
        assert!(
            limits
                .admit_request(now + Duration::from_secs(1), peer, false)
                .is_ok()
        );
    }
}
