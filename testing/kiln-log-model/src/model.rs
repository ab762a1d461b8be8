//! The transitions and the properties.

use stateright::{Model, Property};

use crate::replica::{CLOSE, CleanStop, Entries, Recovery, Replica, StoredLog};
use crate::writer::{Reply, Vote, Writer};

/// A rule left out on purpose, to show that the properties can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// A takeover reads a replica without a promise.
    NoFence,
    /// A restarted replica votes with whatever its disk holds.
    NoRecovery,
    /// Votes count together although their incarnation sets differ.
    NoIncarnationSets,
    /// Recovery does not look for the call in the archive.
    NoTombstoneCheck,
    /// Any peer may confirm a clean stop.
    NoWitness,
    /// A clean stop is confirmed although the witness knows of a later incarnation.
    NoSuccessorCheck,
    /// A clean stop is confirmed although the disk has lost part of the log.
    NoVersionCheck,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct LogModel {
    /// The highest term, at most 3. Each term may append one entry, which closes the call in the last term.
    pub max_term: u8,
    /// The number of replica restarts, at most 7. Three cover a loss of power everywhere.
    pub max_restart_count: u8,
    /// The rule to leave out, if any.
    pub defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    writers: [Writer; 2],
    replicas: [Replica; 3],
    archive: Option<Entries>,
    restart_count: u8,
    /// The slot whose disk lost data and has not recovered. The protocol assumes at most one.
    bad_disk_slot: Option<usize>,
    /// Everything that any writer has acknowledged, and the term that acknowledged its last entry.
    acknowledged: Entries,
    acknowledged_term: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    Intact,
    Empty,
    /// Rolled back to before the last promise, or else the last entry.
    RolledBack,
    /// Restored from a copy that was made after the clean stop.
    Restored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriterAction {
    BeginTakeover {
        term: u8,
    },
    Fence {
        slot: usize,
        is_answered: bool,
    },
    AddEntry {
        is_close: bool,
    },
    Append {
        slot: usize,
        entry_count: u8,
        is_answered: bool,
    },
    AnnounceCommit {
        slot: usize,
    },
    ReceiveStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReplicaAction {
    Restart(Disk),
    /// At most one restart is clean.
    RestartCleanly {
        witness_slot: usize,
        disk: Disk,
    },
    /// Votes again after hearing from only one peer.
    Resume {
        peer_slot: usize,
    },
    MergeIncarnations {
        peer_slot: usize,
    },
    Fetch {
        peer_slot: usize,
    },
    CheckTombstone,
    FinishRecovery,
    Archive,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Writer(usize, WriterAction),
    Replica(usize, ReplicaAction),
}

impl State {
    /// Clears what only a further restart or a pending recovery reads, so that equivalent states are equal.
    fn clear_restart_state(&mut self) {
        self.bad_disk_slot = None;
        for replica in &mut self.replicas {
            if replica.recovery.is_none() {
                (replica.clean_stop, replica.slot_incarnations) = (None, 0);
            }
        }
        if (self.replicas.iter()).all(|replica| replica.clean_stop.is_none()) {
            (self.replicas.iter_mut()).for_each(|replica| replica.is_witness = false);
        }
    }

    /// After the last restart incarnation sets only grow, so a reply whose set no other replica can
    /// reach is useless until the next status. That status is applied at once, or the reply is dropped.
    fn update_outdated_replies(&mut self) {
        for writer in &mut self.writers {
            writer.first_reply = writer.first_reply.and_then(|reply| {
                let sender = &self.replicas[reply.slot];
                let can_match = |slot: usize| {
                    slot != reply.slot
                        && self.replicas[slot].incarnation_set & !reply.incarnation_set == 0
                };
                if (0..3).any(can_match) {
                    return Some(reply);
                }
                (sender.incarnation == reply.incarnation).then_some(Reply {
                    incarnation_set: sender.incarnation_set,
                    ..reply
                })
            });
        }
    }

    /// Renumbers the slots, which are symmetric, so that equivalent states are equal.
    fn sort_slots(&mut self) {
        let mut order = [0, 1, 2];
        order.sort_by_key(|slot| {
            (
                self.replicas[*slot],
                self.writers
                    .map(|writer| writer.first_reply.is_some_and(|reply| reply.slot == *slot)),
            )
        });
        self.replicas = order.map(|slot| self.replicas[slot]);
        for recovery in self
            .replicas
            .iter_mut()
            .filter_map(|replica| replica.recovery.as_mut())
        {
            recovery.replied_slots = (0..3)
                .map(|slot| (recovery.replied_slots >> order[slot] & 1) << slot)
                .sum();
        }
        let reply_slots = self
            .writers
            .iter_mut()
            .filter_map(|writer| Some(&mut writer.first_reply.as_mut()?.slot));
        for slot in reply_slots.chain(&mut self.bad_disk_slot) {
            *slot = order
                .iter()
                .position(|old_slot| old_slot == slot)
                .expect("`order` is a permutation");
        }
    }
}

/// Disables the action unless `condition` holds.
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl LogModel {
    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Writer(index, action) => self.apply_writer_action(state, index, action),
            Action::Replica(slot, action) => self.apply_replica_action(state, slot, action),
        }
    }

    fn apply_writer_action(
        &self,
        state: &mut State,
        index: usize,
        action: WriterAction,
    ) -> Option<()> {
        let writer = &mut state.writers[index];
        match action {
            WriterAction::BeginTakeover { term } => {
                *writer = Writer {
                    term,
                    ..Writer::default()
                }
            }
            WriterAction::Fence { slot, is_answered } => {
                let log = state.replicas[slot].get_trusted_log()?;
                require(writer.term > log.promised_term.max(1) && !log.is_close_committed())?;
                let vote = Vote::Granted(StoredLog {
                    promised_term: 0,
                    committed_count: 0,
                    ..*log
                });
                if self.defect != Some(Defect::NoFence) {
                    log.promised_term = writer.term;
                }
                if is_answered && writer.base_version.is_none() {
                    self.count_vote(state, index, slot, vote)?;
                }
            }
            WriterAction::AddEntry { is_close } => {
                let has_appended = writer.entries.count > writer.base_version?.1;
                require(
                    (writer.term == 1 || writer.committed_count.is_some())
                        && !writer.entries.is_closed()
                        && !has_appended,
                )?;
                require(is_close || writer.term < self.max_term)?;
                writer
                    .entries
                    .push(writer.term | if is_close { CLOSE } else { 0 });
            }
            WriterAction::Append {
                slot,
                entry_count,
                is_answered,
            } => {
                writer.append_to(state.replicas[slot].get_trusted_log()?, entry_count)?;
                if is_answered && Some(entry_count) > writer.committed_count {
                    self.count_vote(state, index, slot, Vote::Synced(entry_count))?;
                }
            }
            WriterAction::AnnounceCommit { slot } => {
                let log = state.replicas[slot].get_trusted_log()?;
                require(log.promised_term == writer.term && log.last_term == writer.term)?;
                log.raise_committed_count(writer.committed_count?);
            }
            WriterAction::ReceiveStatus => {
                let reply = writer.first_reply.as_mut()?;
                let replica = &state.replicas[reply.slot];
                require(reply.incarnation == replica.incarnation)?;
                reply.incarnation_set = replica.incarnation_set;
            }
        }
        Some(())
    }

    fn count_vote(&self, state: &mut State, index: usize, slot: usize, vote: Vote) -> Option<()> {
        let Replica {
            incarnation,
            incarnation_set,
            ..
        } = state.replicas[slot];
        let writer = &mut state.writers[index];
        let Some(first) = writer.first_reply.take() else {
            writer.first_reply = Some(Reply {
                slot,
                incarnation,
                incarnation_set,
                vote,
            });
            return Some(());
        };
        require(
            first.slot != slot
                && (first.incarnation_set == incarnation_set
                    || self.defect == Some(Defect::NoIncarnationSets)),
        )?;
        match (first.vote, vote) {
            (Vote::Granted(first), Vote::Granted(second)) => {
                let best = std::cmp::max_by_key(first, second, StoredLog::version);
                (writer.base_version, writer.entries) = (Some(best.version()), best.entries);
            }
            (Vote::Synced(first), Vote::Synced(second)) => {
                let count = first.min(second);
                writer.committed_count = Some(count);
                if count > state.acknowledged.count {
                    (state.acknowledged, state.acknowledged_term) =
                        (writer.entries.take_prefix(count), writer.term);
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn apply_replica_action(
        &self,
        state: &mut State,
        slot: usize,
        action: ReplicaAction,
    ) -> Option<()> {
        let mut replica = state.replicas[slot];
        match action {
            ReplicaAction::Restart(disk) => {
                require(state.restart_count < self.max_restart_count)?;
                state.restart_count += 1;
                if disk != Disk::Intact {
                    require(
                        state
                            .bad_disk_slot
                            .replace(slot)
                            .is_none_or(|bad_slot| bad_slot == slot),
                    )?;
                }
                let log = match disk {
                    Disk::Intact => replica.log,
                    Disk::Empty => None,
                    Disk::RolledBack => Some(replica.log?.undo_last_write()?),
                    Disk::Restored => Some(replica.clean_stop?.log),
                };
                let recovery = (self.defect != Some(Defect::NoRecovery)).then(Recovery::default);
                replica = Replica {
                    incarnation: state.restart_count,
                    incarnation_set: 1 << state.restart_count,
                    log,
                    is_archived: false,
                    recovery,
                    slot_incarnations: replica
                        .clean_stop
                        .map_or(0, |_| replica.slot_incarnations | 1 << state.restart_count),
                    clean_stop: replica.clean_stop,
                    is_witness: false,
                };
            }
            ReplicaAction::RestartCleanly { witness_slot, disk } => {
                require(
                    state
                        .replicas
                        .iter()
                        .all(|replica| replica.clean_stop.is_none()),
                )?;
                state.replicas[slot].clean_stop = Some(CleanStop {
                    log: replica.log.filter(|_| replica.recovery.is_none())?,
                    incarnation_set: replica.incarnation_set,
                });
                state.replicas[witness_slot].is_witness = true;
                return self.apply_replica_action(state, slot, ReplicaAction::Restart(disk));
            }
            ReplicaAction::Resume { peer_slot } => {
                let (stop, peer) = (replica.clean_stop?, &mut state.replicas[peer_slot]);
                peer.incarnation_set |= 1 << replica.incarnation;
                replica.incarnation_set |= peer.incarnation_set | stop.incarnation_set;
                let successors = replica.incarnation_set & replica.slot_incarnations;
                let log = replica.log.as_mut()?;
                for (holds, defect) in [
                    (peer.is_witness, Defect::NoWitness),
                    (
                        successors == 1 << replica.incarnation,
                        Defect::NoSuccessorCheck,
                    ),
                    (log.version() == stop.log.version(), Defect::NoVersionCheck),
                ] {
                    require(holds || self.defect == Some(defect))?;
                }
                log.promised_term = log.promised_term.max(stop.log.promised_term);
                replica.recovery.take()?;
                state.bad_disk_slot.take_if(|bad_slot| *bad_slot == slot);
            }
            ReplicaAction::MergeIncarnations { peer_slot } => {
                replica.incarnation_set |= state.replicas[peer_slot].incarnation_set
            }
            ReplicaAction::Fetch { peer_slot } => {
                let peer = &mut state.replicas[peer_slot];
                peer.incarnation_set |= 1 << replica.incarnation & !1;
                if peer.is_archived {
                    replica.drop_archived_call();
                } else if let Some(recovery) = &mut replica.recovery {
                    require(recovery.replied_slots & 1 << peer_slot == 0)?;
                    recovery.replied_slots |= 1 << peer_slot;
                    recovery.needs_tombstone_check |= (peer.recovery.is_some()
                        || peer.log.is_none())
                        && self.defect != Some(Defect::NoTombstoneCheck);
                    peer.log.inspect(|log| {
                        recovery.staged_log.get_or_insert_default().merge_state(log)
                    });
                } else {
                    replica.get_trusted_log()?.merge_state(&StoredLog {
                        promised_term: 0,
                        ..peer.log?
                    });
                }
            }
            ReplicaAction::CheckTombstone => {
                let recovery = replica
                    .recovery
                    .as_mut()
                    .filter(|recovery| recovery.replied_slots.count_ones() == 2)?;
                require(std::mem::take(&mut recovery.needs_tombstone_check))?;
                if state.archive.is_some() {
                    replica.drop_archived_call();
                }
            }
            ReplicaAction::FinishRecovery => {
                let recovery = replica.recovery.take().filter(|recovery| {
                    recovery.replied_slots.count_ones() == 2 && !recovery.needs_tombstone_check
                })?;
                recovery
                    .staged_log
                    .inspect(|log| replica.log.get_or_insert_default().merge_state(log));
                // A replica does not vote on a call that no disk has any state for.
                replica.recovery = replica.log.is_none().then(Recovery::default);
                state.bad_disk_slot.take_if(|bad_slot| *bad_slot == slot);
            }
            ReplicaAction::Archive => {
                state
                    .archive
                    .get_or_insert(replica.log.filter(StoredLog::is_close_committed)?.entries);
                replica.drop_archived_call();
            }
        }
        state.replicas[slot] = replica;
        Some(())
    }
}

impl Model for LogModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first_writer = Writer {
            term: 1,
            base_version: Some((0, 0)),
            ..Writer::default()
        };
        vec![State {
            writers: [first_writer, Writer::default()],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, writer) in state.writers.iter().enumerate() {
            let mut push = |action| actions.push(Action::Writer(index, action));
            // The first writer competes only for term 3.
            (writer.term.max(2 - index as u8) + 1..=self.max_term)
                .for_each(|term| push(WriterAction::BeginTakeover { term }));
            push(WriterAction::AddEntry { is_close: false });
            push(WriterAction::AddEntry { is_close: true });
            push(WriterAction::ReceiveStatus);
            for slot in 0..3 {
                push(WriterAction::AnnounceCommit { slot });

                for is_answered in [false, true] {
                    push(WriterAction::Fence { slot, is_answered });
                    for entry_count in writer
                        .base_version
                        .into_iter()
                        .flat_map(|base| base.1..=writer.entries.count)
                    {
                        push(WriterAction::Append {
                            slot,
                            entry_count,
                            is_answered,
                        });
                    }
                }
            }
        }
        for slot in 0..3 {
            let restarts = [Disk::Intact, Disk::Empty, Disk::RolledBack, Disk::Restored]
                .map(ReplicaAction::Restart);
            let peer_actions = [(slot + 1) % 3, (slot + 2) % 3].map(|peer_slot| {
                [
                    ReplicaAction::MergeIncarnations { peer_slot },
                    ReplicaAction::Fetch { peer_slot },
                    ReplicaAction::Resume { peer_slot },
                    ReplicaAction::RestartCleanly {
                        witness_slot: peer_slot,
                        disk: Disk::Intact,
                    },
                    ReplicaAction::RestartCleanly {
                        witness_slot: peer_slot,
                        disk: Disk::RolledBack,
                    },
                ]
            });
            let own_actions = [
                ReplicaAction::CheckTombstone,
                ReplicaAction::FinishRecovery,
                ReplicaAction::Archive,
            ];
            actions.extend(
                restarts
                    .into_iter()
                    .chain(peer_actions.into_iter().flatten())
                    .chain(own_actions)
                    .map(|action| Action::Replica(slot, action)),
            );
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        self.apply_action(&mut state, action)?;
        require(state != *previous)?;
        if state.restart_count == self.max_restart_count {
            state.clear_restart_state();
            if self.defect != Some(Defect::NoIncarnationSets) {
                state.update_outdated_replies();
            }
        }
        state.sort_slots();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "writers agree on every acknowledged entry",
                |_, state: &State| {
                    state.writers.iter().all(|writer| {
                        writer
                            .entries
                            .take_prefix(writer.committed_count.unwrap_or(0))
                            .is_prefix_of(&state.acknowledged)
                    })
                },
            ),
            Property::always(
                "a started term has all that earlier terms acknowledged",
                |_, state: &State| {
                    let mut later_writers = state.writers.iter().filter(|writer| {
                        writer.committed_count.is_some() && writer.term >= state.acknowledged_term
                    });
                    later_writers.all(|writer| state.acknowledged.is_prefix_of(&writer.entries))
                },
            ),
            Property::always(
                "every quorum that may vote has the acknowledged entries",
                |_, state: &State| {
                    [[0, 1], [0, 2], [1, 2]].into_iter().all(|slots| {
                        let mut pair = slots.map(|slot| state.replicas[slot]);
                        let logs = pair
                            .each_mut()
                            .map(|replica| replica.get_trusted_log().copied());
                        let [Some(first), Some(second)] = logs else {
                            return true;
                        };
                        let best = std::cmp::max_by_key(first, second, StoredLog::version);
                        pair[0].incarnation_set != pair[1].incarnation_set
                            || state.acknowledged.is_prefix_of(&best.entries)
                    })
                },
            ),
            Property::always(
                "a term has one writer",
                |_, State { writers, .. }: &State| {
                    writers[0].term != writers[1].term
                        || writers.iter().any(|writer| writer.base_version.is_none())
                },
            ),
            Property::always(
                "the archive holds exactly the acknowledged entries",
                |_, state: &State| {
                    state
                        .archive
                        .is_none_or(|entries| entries == state.acknowledged)
                },
            ),
            Property::sometimes(
                "a call with entries of the first two terms is archived",
                |model: &Self, state: &State| {
                    let expected: &[u8] = if model.max_term == 1 {
                        &[1 | CLOSE]
                    } else {
                        &[1, 2 | CLOSE]
                    };
                    state
                        .archive
                        .is_some_and(|entries| entries.as_slice() == expected)
                },
            ),
            Property::sometimes(
                "a restarted replica votes in a takeover",
                |model: &Self, state: &State| {
                    model.max_term == 1
                        || model.max_restart_count == 0
                        || state.writers[1].first_reply.is_some_and(|reply| {
                            reply.incarnation > 0 && matches!(reply.vote, Vote::Granted(_))
                        })
                },
            ),
        ]
    }
}

#[cfg(test)]
mod tests;
