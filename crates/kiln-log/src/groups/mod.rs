//! Disposable log groups: pools of hosts form, seal and retire them through the archive's group table.
//!
//! A host's [`Planner`] decides which groups exist. It acts on hints, and no mistake of it loses a call.
//! Safety rests on each replica's [`SlotHolder`], whose rules `kiln-log-model` checks.

mod keeper;
mod planner;
mod roster;
mod slot_holder;

pub use keeper::{AssignedReplica, Assignment, GroupKeeper, get_replica_directory};
use kiln_archive::{Archive, Group, GroupTable, Slot, SlotState};
pub use planner::{LogHost, MAX_REPLICAS_PER_HOST, Planner};
pub use slot_holder::{SlotHolder, SlotReport, SlotUpdate};

use crate::REPLICA_COUNT;

/// The number of the first group that a pool forms. Lower ones are left to the cluster file.
pub const FIRST_POOL_GROUP: u16 = 1024;

/// Whether two slots may have voted on a call that is not archived.
pub(crate) fn may_hold_calls(group: &Group) -> bool {
    count_slots(group, |slot| {
        matches!(slot.state(), SlotState::Recovering | SlotState::Ready)
    }) > REPLICA_COUNT / 2
}

/// Whether writers have had time to connect to a quorum.
pub(crate) fn is_serving(group: &Group) -> bool {
    count_slots(group, |slot| slot.state() == SlotState::Ready) > REPLICA_COUNT / 2
}

/// Whether a pool has formed the group `number`, which may have retired since.
pub(crate) fn has_formed(table: &GroupTable, number: u16) -> bool {
    number >= FIRST_POOL_GROUP && u32::from(number) <= table.last_number
}

fn count_slots(group: &Group, predicate: impl Fn(&Slot) -> bool) -> usize {
    group.slots.iter().filter(|slot| predicate(slot)).count()
}

fn find_group(table: &mut GroupTable, number: u16) -> Option<&mut Group> {
    (table.groups.iter_mut()).find(|group| group.number == u32::from(number))
}

fn retire_empty_groups(table: &mut GroupTable) {
    (table.groups).retain(|group| !group.is_sealed || may_hold_calls(group));
}

/// Gives `slot` to another host, or to none. Unless it is new, that host recovers from both peers.
fn reassign_slot(slot: &mut Slot, host_id: u64) {
    let is_new = slot.state() == SlotState::New;
    *slot = Slot {
        host_id,
        ..Default::default()
    };
    slot.set_state(if is_new {
        SlotState::New
    } else {
        SlotState::Recovering
    });
}

/// Lets any host of `zone` replace the replica of the pool's group `number`, whose disk is lost.
/// Returns whether the group exists.
pub fn vacate_slot(archive: &Archive, number: u16, zone: u8) -> Result<bool, kiln_archive::Error> {
    let mut table = GroupTable::default();
    archive.update_group_table(&mut table, |table| {
        if let Some(slot) =
            find_group(table, number).and_then(|group| group.slots.get_mut(usize::from(zone)))
        {
            reassign_slot(slot, 0);
        }
    })?;
    Ok(find_group(&mut table, number).is_some())
}

/// Retires the pool's group `number` although it may hold calls.
pub fn forget_group(archive: &Archive, number: u16) -> Result<(), kiln_archive::Error> {
    archive.update_group_table(&mut GroupTable::default(), |table| {
        (table.groups).retain(|group| group.number != u32::from(number));
    })
}
