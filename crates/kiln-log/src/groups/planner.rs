//! One host's decisions to form and seal groups. A host decides only on its own groups, and the
//! table orders the decisions, so hosts whose views differ cannot undo each other's work.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use kiln_archive::{Group, GroupTable, Slot, SlotState};
use kiln_protocol::Timestamp;

use super::{
    FIRST_POOL_GROUP, count_slots, is_serving, may_hold_calls, reassign_slot, retire_empty_groups,
};
use crate::REPLICA_COUNT;

/// A host has ports for this many replicas, those of sealed groups included.
pub const MAX_REPLICAS_PER_HOST: u16 = 8;
/// Of those, this many are used only when the cluster would otherwise have no open group.
const RESERVED_REPLICA_COUNT: usize = 2;
/// A group is replaced once one of its hosts has been absent for this long. Its replica never is.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(30);
/// A host waits this long for others that join or leave with it, so that they share one new group.
const FORMING_DELAY: Duration = Duration::from_millis(1500);
/// A leaving host waits this long for the other hosts of its groups to get new ones.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(15);
/// How long before its deadline a host hands its slots over, unless that is over half of its time.
const HANDOVER_MARGIN: Duration = Duration::from_secs(60);

/// A host with the log role that seems to be alive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogHost {
    /// From [`kiln_archive::draw_host_id`]. A host with a new disk has a new id.
    pub id: u64,
    /// The slot that its replicas have.
    pub zone: u32,
    /// It has announced its departure.
    pub is_leaving: bool,
    /// The open groups that it should be in.
    pub replica_count: u16,
}

/// Plans the changes of the group table that one host makes.
pub struct Planner {
    own: LogHost,
    /// The hosts that are alive and not leaving.
    staying_hosts: Vec<LogHost>,
    leaving_ids: Vec<u64>,
    /// When each host that is in the table was first missed.
    absence_times: BTreeMap<u64, Timestamp>,
    /// When this host began to leave, and its deadline.
    departure: Option<(Timestamp, Timestamp)>,
    /// Since when this host has had too few open groups.
    underused_since: Option<Timestamp>,
    now: Timestamp,
}

impl Planner {
    /// Creates the planner of the host `id`.
    pub fn new(id: u64, zone: u32) -> Self {
        Self {
            own: LogHost {
                id,
                zone,
                is_leaving: false,
                replica_count: 1,
            },
            staying_hosts: Vec::new(),
            leaving_ids: Vec::new(),
            absence_times: BTreeMap::new(),
            departure: None,
            underused_since: None,
            now: Timestamp::ZERO,
        }
    }

    /// Records the live `hosts`, and the `deadline` by which this host must have left.
    pub fn set_hosts(&mut self, hosts: &[LogHost], deadline: Option<Timestamp>, now: Timestamp) {
        let own_id = self.own.id;
        self.now = now;
        self.departure =
            deadline.map(|deadline| (self.departure.map_or(now, |(start, _)| start), deadline));
        self.own = *hosts
            .iter()
            .find(|host| host.id == own_id)
            .unwrap_or(&self.own);
        self.own.is_leaving = deadline.is_some();
        let hosts = (hosts.iter().filter(|host| host.id != own_id)).chain([&self.own]);
        self.leaving_ids = (hosts.clone().filter(|host| host.is_leaving))
            .map(|host| host.id)
            .collect();
        self.staying_hosts = hosts.filter(|host| !host.is_leaving).copied().collect();
    }

    /// Lists the groups whose replica this host must run.
    pub fn list_own_groups(&self, table: &GroupTable) -> Vec<u16> {
        let groups = table
            .groups
            .iter()
            .filter(|group| has_host(group, self.own.id));
        groups.map(|group| group.number as u16).collect()
    }

    /// Makes this host's changes to `table`.
    pub fn plan_changes(&mut self, table: &mut GroupTable) {
        let host_ids =
            (table.groups.iter().flat_map(|group| &group.slots)).map(|slot| slot.host_id);
        self.absence_times = host_ids
            .filter(|id| !self.is_running(*id))
            .map(|id| (id, *self.absence_times.get(&id).unwrap_or(&self.now)))
            .collect();
        for index in 0..table.groups.len() {
            self.plan_own_slot(table, index);
            table.groups[index].is_sealed |= self.should_seal(table, &table.groups[index]);
        }
        retire_empty_groups(table);
        if self.own.is_leaving || self.count_spare_groups(table, &self.own) >= 0 {
            self.underused_since = None;
        } else if self.now >= *self.underused_since.get_or_insert(self.now) + FORMING_DELAY {
            self.form_group(table);
        }
    }

    /// Fills a slot of this zone that no process has claimed or whose disk this host has lost, or finds a
    /// successor for this host's.
    fn plan_own_slot(&self, table: &mut GroupTable, index: usize) {
        let zone = self.own.zone as usize;
        let best_id =
            (self.choose_host(table, zone, MAX_REPLICAS_PER_HOST.into())).map_or(0, |host| host.id);
        let can_recover = self.can_recover_slot(table, &table.groups[index]);
        let Some(slot) = table.groups[index].slots.get_mut(zone) else {
            return;
        };
        if can_recover && slot.is_of_earlier_disk(self.own.id) {
            reassign_slot(slot, self.own.id);
        } else if slot.process_id == 0 && !self.is_member(slot.host_id) {
            if best_id == self.own.id || slot.host_id == self.own.id {
                reassign_slot(slot, best_id);
            }
        } else if slot.host_id == self.own.id {
            let is_due = self.departure.is_some_and(|(start, deadline)| {
                self.now + HANDOVER_MARGIN.min((deadline - start) / 2) >= deadline
            });
            if !is_due || self.find_staying_host(slot.successor_id).is_none() {
                slot.successor_id = if is_due { best_id } else { 0 };
            }
        }
    }

    /// Whether this host has room for a replica of `group`, and both peers run with their own disks.
    /// Hosts that all start without their volumes must not replace the group with empty replicas.
    fn can_recover_slot(&self, table: &GroupTable, group: &Group) -> bool {
        let is_healthy_peer = |(zone, slot): &(usize, &Slot)| {
            *zone != self.own.zone as usize
                && slot.state() == SlotState::Ready
                && self.is_running(slot.host_id)
        };
        !self.own.is_leaving
            && count_replicas(table, self.own.id) < MAX_REPLICAS_PER_HOST.into()
            && group
                .slots
                .iter()
                .enumerate()
                .filter(is_healthy_peer)
                .count()
                == REPLICA_COUNT - 1
    }

    fn should_seal(&self, table: &GroupTable, group: &Group) -> bool {
        if !has_host(group, self.own.id) {
            return !may_hold_calls(group)
                && group.slots.iter().all(|slot| !self.is_member(slot.host_id));
        }
        let replacements = (table.groups.iter()).filter(|other| {
            other.number != group.number && self.is_lasting(other) && is_serving(other)
        });
        let is_replaced = |slot: &Slot| {
            let count = replacements
                .clone()
                .filter(|other| has_host(other, slot.host_id))
                .count();
            (self.find_staying_host(slot.host_id))
                .is_none_or(|host| count >= get_group_target(host))
        };
        let has_waited =
            (self.departure).is_some_and(|(start, _)| self.now >= start + REPLACEMENT_TIMEOUT);
        let zone_count = (0..REPLICA_COUNT)
            .filter(|&zone| self.iter_zone(zone).next().is_some())
            .count();
        match replacements.clone().next() {
            Some(_) => has_waited || group.slots.iter().all(is_replaced),
            // The whole cluster stops.
            None => self.own.is_leaving && zone_count <= REPLICA_COUNT / 2,
        }
    }

    fn form_group(&self, table: &mut GroupTable) {
        let lasting_groups = || table.groups.iter().filter(|group| self.is_lasting(group));
        let limit = usize::from(MAX_REPLICAS_PER_HOST)
            - lasting_groups()
                .next()
                .map_or(0, |_| RESERVED_REPLICA_COUNT);
        let own_zone = self.own.zone as usize;
        // Taking the partners of a neighbour with too many groups makes that group redundant.
        let model = lasting_groups()
            .filter_map(|group| {
                let neighbour = self.find_staying_host(group.slots.get(own_zone)?.host_id)?;
                Some((self.count_spare_groups(table, neighbour), group))
            })
            .filter(|(spare_count, _)| *spare_count > 0)
            .max_by_key(|(spare_count, _)| *spare_count);
        let mut slots = vec![Slot::default(); REPLICA_COUNT];
        for (zone, slot) in slots.iter_mut().enumerate() {
            let best = self.choose_host(table, zone, limit);
            let copied = (model
                .and_then(|(_, group)| self.find_staying_host(group.slots.get(zone)?.host_id)))
            .filter(|host| count_replicas(table, host.id) < limit)
            .filter(|_| best.is_some_and(|host| self.count_spare_groups(table, host) >= 0));
            slot.host_id = match copied.or(best) {
                _ if zone == own_zone => self.own.id,
                Some(host) => host.id,
                None if self.iter_zone(zone).next().is_none() => 0,
                // The zone's hosts have room again once a sealed group retires.
                None => return,
            };
        }
        let number = (table.last_number + 1).max(FIRST_POOL_GROUP.into());
        let group = Group {
            number,
            is_sealed: false,
            slots,
        };
        if number <= u16::MAX.into()
            && self.is_lasting(&group)
            && count_replicas(table, self.own.id) < limit
        {
            table.last_number = number;
            table.groups.push(group);
        }
    }

    /// Returns the least loaded staying host of `zone` that has fewer than `limit` replicas.
    fn choose_host(&self, table: &GroupTable, zone: usize, limit: usize) -> Option<&LogHost> {
        (self.iter_zone(zone))
            .filter(|host| count_replicas(table, host.id) < limit)
            .min_by_key(|host| {
                (
                    self.count_spare_groups(table, host),
                    count_replicas(table, host.id),
                    Reverse(host.id),
                )
            })
    }

    /// Returns how many more lasting groups `host` has than it should.
    fn count_spare_groups(&self, table: &GroupTable, host: &LogHost) -> isize {
        let groups = (table.groups.iter())
            .filter(|group| has_host(group, host.id) && self.is_lasting(group));
        groups.count() as isize - get_group_target(host) as isize
    }

    /// Whether `group` is open, and a new group would be no better.
    fn is_lasting(&self, group: &Group) -> bool {
        let is_acceptable = |(zone, slot): (usize, &Slot)| {
            self.is_member(slot.host_id)
                || slot.process_id == 0
                || (!self.leaving_ids.contains(&slot.host_id)
                    && self.iter_zone(zone).next().is_none())
        };
        !group.is_sealed
            && count_slots(group, |slot| self.is_member(slot.host_id)) > REPLICA_COUNT / 2
            && group.slots.iter().enumerate().all(is_acceptable)
    }

    /// Whether the host `id` is staying, or has been absent only briefly.
    fn is_member(&self, id: u64) -> bool {
        let absent_since = self.absence_times.get(&id).filter(|_| id != 0);
        self.find_staying_host(id).is_some()
            || absent_since.is_some_and(|&time| self.now < time + ABSENCE_TIMEOUT)
    }

    fn is_running(&self, id: u64) -> bool {
        self.find_staying_host(id).is_some() || self.leaving_ids.contains(&id)
    }

    fn find_staying_host(&self, id: u64) -> Option<&LogHost> {
        self.staying_hosts.iter().find(|host| host.id == id)
    }

    fn iter_zone(&self, zone: usize) -> impl Iterator<Item = &LogHost> {
        (self.staying_hosts.iter()).filter(move |host| host.zone as usize == zone)
    }
}

fn has_host(group: &Group, host_id: u64) -> bool {
    group.slots.iter().any(|slot| slot.host_id == host_id)
}

/// Counts the replicas that the host runs or is about to be handed.
fn count_replicas(table: &GroupTable, host_id: u64) -> usize {
    let slots = table.groups.iter().flat_map(|group| &group.slots);
    slots
        .filter(|slot| [slot.host_id, slot.successor_id].contains(&host_id))
        .count()
}

/// Half of a host's ports are left for sealed groups.
fn get_group_target(host: &LogHost) -> usize {
    host.replica_count
        .clamp(1, MAX_REPLICAS_PER_HOST / 2)
        .into()
}

#[cfg(test)]
mod tests;
