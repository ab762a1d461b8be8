//! A replica's part in the forming, sealing and retiring of its pool's group.

use std::time::Duration;

use kiln_archive::SlotState;
use kiln_protocol::Timestamp;

use super::Replica;
use crate::groups::{SlotReport, SlotUpdate};
use crate::wire::GroupRoster;

/// The time in which writers learn of a new replica, or of a seal.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Open,
    /// Holds the time of the seal. A call that a writer opened before it knew is still accepted.
    Sealed(Timestamp),
    /// The replica is empty and takes no call again.
    Finished,
}

pub(super) struct Lifecycle {
    stage: Stage,
    started_at: Timestamp,
}

impl Replica {
    /// Makes this a replica of a pool's group. Call it before any input. The first process of a slot
    /// has lost nothing, so it needs no peer to know that.
    pub fn join_pool(&mut self, is_first_process: bool, now: Timestamp) {
        self.has_complete_journal |= is_first_process;
        self.lifecycle = Some(Lifecycle {
            stage: Stage::Open,
            started_at: now,
        });
    }

    /// Finishes if that is due, and returns what the group table must know.
    pub fn poll_slot_report(&mut self, now: Timestamp) -> SlotReport {
        let (is_complete, is_drained) = (self.is_complete(), self.is_drained(now));
        let mut state = SlotState::Recovering;
        if let Some(lifecycle) = &mut self.lifecycle {
            // A call that only the peers have yet would continue without a third replica.
            if is_complete && is_drained && self.peers.are_drained(now) {
                lifecycle.stage = Stage::Finished;
            }
            if lifecycle.stage == Stage::Finished {
                state = SlotState::Finished;
            } else if is_complete && now >= lifecycle.started_at + ANNOUNCEMENT_DURATION {
                state = SlotState::Ready;
            }
        }
        SlotReport {
            incarnation: self.incarnation,
            state,
            can_hand_over: self.peers.are_current(now),
        }
    }

    /// Applies the group table's answer to a report.
    pub fn handle_slot_update(&mut self, update: SlotUpdate, now: Timestamp) {
        self.set_roster(Some(update.roster));
        if update.incarnation == self.incarnation {
            self.confirmed_incarnation = self.incarnation;
        }
        if let Some(lifecycle) = &mut self.lifecycle
            && update.is_sealed
            && lifecycle.stage == Stage::Open
        {
            lifecycle.stage = Stage::Sealed(now);
        }
    }

    /// Sets what the replica tells its writers about the pools' groups.
    pub(crate) fn set_roster(&mut self, roster: Option<GroupRoster>) {
        self.roster = roster;
    }

    /// Whether the replica may create or recover a call.
    pub(super) fn may_take_calls(&self) -> bool {
        !self.is_finished()
            && (self.lifecycle.is_none() || self.confirmed_incarnation == self.incarnation)
    }

    /// Whether a process that resumes from this one's current disk may take calls without the table.
    pub(super) fn is_open(&self) -> bool {
        self.confirmed_incarnation == self.incarnation && !self.is_sealed()
    }

    pub(super) fn is_finished(&self) -> bool {
        self.get_stage() == Stage::Finished
    }

    /// Whether the replica's group is about to retire.
    pub fn is_sealed(&self) -> bool {
        self.get_stage() != Stage::Open
    }

    /// Whether the replica has no call and expects none.
    pub(super) fn is_drained(&self, now: Timestamp) -> bool {
        match self.get_stage() {
            Stage::Open => false,
            Stage::Sealed(sealed_at) => {
                now >= sealed_at + ANNOUNCEMENT_DURATION
                    && self.calls.len() + self.unrecovered_calls.len() + self.catch_up.count_jobs()
                        == 0
            }
            Stage::Finished => true,
        }
    }

    fn get_stage(&self) -> Stage {
        (self.lifecycle.as_ref()).map_or(Stage::Open, |lifecycle| lifecycle.stage)
    }
}
