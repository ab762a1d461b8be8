//! One replica process's claim on its slot of the group table.

use kiln_archive::{Archive, Error, GroupTable, SlotState};

use super::{count_slots, find_group, has_formed, reassign_slot, retire_empty_groups};
use crate::wire::GroupRoster;
use crate::{REPLICA_COUNT, ReplicaId};

/// What a replica tells the table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotReport {
    pub(crate) incarnation: u64,
    pub(crate) state: SlotState,
    /// Both peers have every call, so the slot may go to a successor.
    pub(crate) can_hand_over: bool,
}

impl Default for SlotReport {
    /// The report of a process that has not started its replica.
    fn default() -> Self {
        Self {
            incarnation: 0,
            state: SlotState::Recovering,
            can_hand_over: false,
        }
    }
}

/// What the table tells a replica that still holds its slot.
#[derive(Clone, Debug)]
pub struct SlotUpdate {
    /// The table named this process after that incarnation had started.
    pub(crate) incarnation: u64,
    pub(crate) is_sealed: bool,
    pub(crate) roster: GroupRoster,
}

/// Claims a slot, and writes the replica's state to it.
pub struct SlotHolder {
    id: ReplicaId,
    host_id: u64,
    process_id: u64,
    address: String,
    table: GroupTable,
    has_claimed: bool,
    is_first_process: bool,
}

impl SlotHolder {
    /// `process_id` must be drawn at random for each start.
    pub fn new(id: ReplicaId, host_id: u64, process_id: u64, address: String) -> Self {
        Self {
            id,
            host_id,
            process_id: process_id.max(1),
            address,
            table: GroupTable::default(),
            has_claimed: false,
            is_first_process: false,
        }
    }

    /// Whether the claim has shown that no earlier process has voted in the slot.
    pub fn is_first_process(&self) -> bool {
        self.has_claimed && self.is_first_process
    }

    pub(crate) fn table(&self) -> &GroupTable {
        &self.table
    }

    /// Claims the slot if necessary, and stores `report`. Returns `None` once the group has retired or
    /// the slot has another holder; the process must then exit.
    pub fn exchange_state(
        &mut self,
        archive: &Archive,
        report: SlotReport,
    ) -> Result<Option<SlotUpdate>, Error> {
        let (number, index) = (self.id.group, usize::from(self.id.slot));
        archive.update_group_table(&mut self.table, |table| {
            let Some(group) = find_group(table, number) else {
                return;
            };
            let recovering_count = count_slots(group, |slot| {
                matches!(slot.state(), SlotState::New | SlotState::Recovering)
            });
            let Some(slot) =
                (group.slots.get_mut(index)).filter(|slot| slot.host_id == self.host_id)
            else {
                return;
            };
            if slot.process_id != self.process_id {
                if self.has_claimed {
                    return;
                }
                self.is_first_process = slot.state() == SlotState::New;
                (slot.process_id, slot.address) = (self.process_id, self.address.clone());
            }
            // A claim also undoes an earlier process's finish.
            slot.set_state(report.state);
            if slot.successor_id != 0 && report.can_hand_over && recovering_count == 0 {
                reassign_slot(slot, slot.successor_id);
            }
            retire_empty_groups(table);
        })?;
        if !has_formed(&self.table, number) {
            return Err(Error::Unavailable(format!(
                "its group table is older than log group {number}"
            )));
        }
        let roster = GroupRoster::from_table(&self.table);
        let group = find_group(&mut self.table, number).filter(|group| {
            group.slots.len() == REPLICA_COUNT && group.slots[index].process_id == self.process_id
        });
        self.has_claimed |= group.is_some();
        Ok(group.map(|group| SlotUpdate {
            incarnation: report.incarnation,
            is_sealed: group.is_sealed,
            roster,
        }))
    }
}
