//! Membership among listening nodes: foca's SWIM protocol over the authenticated connections.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::time::Duration;

use foca::{
    AccumulatingRuntime, Foca, NoCustomBroadcast, OwnedNotification, PeriodicParams, PostcardCodec,
    Timer,
};
use kiln_protocol::node::{Member, Role, Service};
use kiln_protocol::{ConnectionId, Timestamp};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::transport::Transport;

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// A seed is presumed to be up for this long after this node starts.
const JOIN_TIMEOUT: Duration = Duration::from_secs(15);
/// A member that stays down this long leaves the member list, unless it is a log replica and a seed.
const REMOVAL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Identity {
    /// `is_down` means that the member will not return once it has stopped.
    member: Member,
    generation: u64,
}

impl foca::Identity for Identity {
    type Addr = String;

    fn renew(&self) -> Option<Self> {
        Some(Self {
            member: self.member.clone(),
            generation: self.generation + 1,
        })
    }

    fn addr(&self) -> String {
        self.member.name.clone()
    }

    fn win_addr_conflict(&self, other: &Self) -> bool {
        self.generation > other.generation
    }
}

pub(crate) struct Gossip {
    foca: Foca<Identity, PostcardCodec, SmallRng, NoCustomBroadcast>,
    runtime: AccumulatingRuntime<Identity>,
    timers: BTreeMap<(Timestamp, u64), Timer<Identity>>,
    timer_count: u64,
    connections: FxHashMap<String, ConnectionId>,
    seeds: Vec<Member>,
    /// Each member by name, with the time until which it was known or presumed to be up.
    known: BTreeMap<String, (Member, Timestamp)>,
    refresh_at: Timestamp,
}

impl Gossip {
    pub(crate) fn new(member: Member, seeds: Vec<Member>, now: Timestamp) -> Self {
        let cluster_size = NonZero::new(seeds.len() as u32).unwrap_or(NonZero::<u32>::MIN);
        let every = |seconds| {
            Some(PeriodicParams {
                frequency: Duration::from_secs(seconds),
                num_members: NonZero::<usize>::MIN,
            })
        };
        let defaults = foca::Config::new_lan(cluster_size);
        let config = foca::Config {
            // Every recipient of a node's last round of gossip must get the update.
            max_transmissions: (defaults.max_transmissions).max(
                defaults
                    .num_indirect_probes
                    .try_into()
                    .unwrap_or(NonZero::<u8>::MAX),
            ),
            suspect_to_down_after: Duration::from_secs(4),
            // Also bounds how long a node that restarted with its clock set back is ignored.
            remove_down_after: Some(Duration::from_secs(20)),
            max_packet_size: NonZero::new(60_000).expect("the literal is not zero"),
            periodic_announce: every(5),
            periodic_announce_to_down_members: every(2),
            ..defaults
        };
        let identity = Identity {
            member,
            generation: crate::read_unix_ms(),
        };
        Self {
            foca: Foca::new(identity, config, rand::make_rng(), PostcardCodec),
            runtime: AccumulatingRuntime::new(),
            timers: BTreeMap::new(),
            timer_count: 0,
            connections: FxHashMap::default(),
            known: seeds
                .iter()
                .map(|seed| (seed.name.clone(), (seed.clone(), now + JOIN_TIMEOUT)))
                .collect(),
            seeds,
            refresh_at: now,
        }
    }

    pub(crate) fn set_seeds(&mut self, seeds: Vec<Member>) {
        self.seeds = seeds;
    }

    pub(crate) fn get_deadline(&self) -> Timestamp {
        self.timers
            .keys()
            .next()
            .map_or(Timestamp::MAX, |key| key.0)
            .min(self.refresh_at)
    }

    /// Tells the others whether to drop this node from their lists as soon as it is down. Returns whether that has changed.
    pub(crate) fn set_removed(&mut self, is_removed: bool, transport: &mut Transport) -> bool {
        let has_changed = self.foca.identity().member.is_down != is_removed;
        if has_changed {
            let mut identity = self.foca.identity().clone();
            identity.member.is_down = is_removed;
            identity.generation += 1;
            if let Err(error) = self.foca.change_identity(identity, &mut self.runtime) {
                tracing::debug!(%error, "cannot announce the removal");
            }
            self.send_messages(transport);
        }
        has_changed
    }

    /// Declares this node down.
    pub(crate) fn leave_cluster(&mut self, transport: &mut Transport) {
        if let Err(error) = self.foca.leave_cluster(&mut self.runtime) {
            tracing::debug!(%error, "cannot announce the exit");
        }
        self.send_messages(transport);
    }

    pub(crate) fn handle_message(&mut self, payload: &[u8]) {
        if let Err(error) = self.foca.handle_data(payload, &mut self.runtime) {
            tracing::debug!(%error, "ignoring a gossip message");
        }
    }

    /// Runs timers and sends pending messages. Returns the member list if it was refreshed.
    pub(crate) fn run_timers(
        &mut self,
        now: Timestamp,
        transport: &mut Transport,
    ) -> Option<Vec<Member>> {
        while let Some(entry) = self
            .timers
            .first_entry()
            .filter(|entry| entry.key().0 <= now)
        {
            if let Err(error) = self.foca.handle_timer(entry.remove(), &mut self.runtime) {
                tracing::debug!(%error, "gossip timer failed");
            }
        }
        let mut has_changed = false;
        while let Some(notification) = self.runtime.to_notify() {
            // An idle node's removal and exit arrive together.
            if let OwnedNotification::MemberDown(identity) = notification
                && let Some((member, _)) = self.known.get_mut(&identity.member.name)
            {
                member.is_down = identity.member.is_down;
            }
            has_changed = true;
        }
        if self.refresh_at <= now {
            self.refresh_at = now + REFRESH_INTERVAL;
            self.connections
                .retain(|_, connection| transport.get_connection(*connection).is_some());
            self.announce_to_missing_seed();
            has_changed = true;
        }
        while let Some((delay, timer)) = self.runtime.to_schedule() {
            self.timer_count += 1;
            self.timers.insert((now + delay, self.timer_count), timer);
        }
        self.send_messages(transport);
        has_changed.then(|| self.list_members(now))
    }

    fn send_messages(&mut self, transport: &mut Transport) {
        while let Some((peer, payload)) = self.runtime.to_send() {
            let connection = self
                .connections
                .entry(peer.member.address)
                .or_insert_with_key(|address| transport.connect(address, Service::Gossip));
            transport.enqueue_message(*connection, |outbox| outbox.push_parts(&[payload]));
        }
    }

    fn iter_active(&self) -> impl Iterator<Item = &Member> {
        self.foca
            .iter_members()
            .map(foca::Member::id)
            .chain([self.foca.identity()])
            .map(|identity| &identity.member)
    }

    fn announce_to_missing_seed(&mut self) {
        let active_names = FxHashSet::from_iter(self.iter_active().map(|member| &member.name));
        let missing_seeds = (self.seeds.iter()).filter(|seed| !active_names.contains(&seed.name));
        for seed in missing_seeds.cloned().sample(&mut rand::rng(), 2) {
            if let Err(error) = self.foca.announce(
                Identity {
                    member: seed,
                    generation: 0,
                },
                &mut self.runtime,
            ) {
                tracing::debug!(%error, "cannot announce to a seed");
            }
        }
    }

    fn list_members(&mut self, now: Timestamp) -> Vec<Member> {
        let active: Vec<Member> = self.iter_active().cloned().collect();
        self.known.extend(
            active
                .into_iter()
                .map(|member| (member.name.clone(), (member, now))),
        );
        self.known.retain(|_, (member, up_until)| {
            *up_until >= now
                || (member.role() == Role::Log
                    && self.seeds.iter().any(|seed| seed.name == member.name))
                || (!member.is_down && now - *up_until < REMOVAL_TIMEOUT)
        });
        self.known
            .values()
            .map(|(member, up_until)| Member {
                is_down: *up_until < now,
                ..member.clone()
            })
            .collect()
    }
}
