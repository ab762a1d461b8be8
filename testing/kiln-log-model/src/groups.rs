//! A model of one disposable log group, from its entry in the group table to its retirement.
//!
//! It has one call, whose log is either present or absent on a replica; [`crate::LogModel`] covers the
//! entries. Processes 0 to 2 run on the hosts that the group was formed with, and process 3 on a
//! successor in slot 0. Any step may be delayed for ever, which covers partitions and archive outages.
//! The call is never archived, because no property can fail afterwards.
//! The seal is left out: it only steers writers, so a replica may finish at any time.

use stateright::{Model, Property};

const SUCCESSOR: usize = 3;
const FIRST_INCARNATIONS: u16 = 1;
const INCARNATIONS_PER_PROCESS: u8 = 4;

/// A rule left out on purpose, to show that the properties can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupDefect {
    /// A replica creates a call before it has checked the table.
    CreatesUnconfirmed,
    /// It copies a call before it has checked the table.
    CopiesUnconfirmed,
    /// A check of the table also counts for the process's later incarnations.
    KeepsConfirmation,
    /// A replica finishes although it may have lost a call.
    FinishesIncomplete,
    /// A finished replica takes another call.
    VotesAfterFinish,
    /// The late write of an earlier process finishes the slot.
    NoProcessCheck,
    /// A new process leaves its slot finished.
    ClaimKeepsFinish,
    /// One finished slot retires the group.
    RetiresWithOne,
    /// Every empty disk counts as complete, not only the slot's first.
    EmptyDiskIsComplete,
    /// A slot is handed over while another one recovers.
    HandsOverDuringRecovery,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct GroupModel {
    /// The restarts of all processes, and the handover, which counts as one. At most 2.
    pub max_fault_count: u8,
    /// Whether slot 0 may go to its successor.
    pub has_handover: bool,
    /// The rule to leave out, if any.
    pub defect: Option<GroupDefect>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum SlotState {
    /// No process has claimed the slot, which may have no host.
    #[default]
    New,
    /// Holds the process and its count of starts.
    Claimed(u8, u8),
    HandedOver,
    Finished,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    /// A process with an empty disk does nothing until it has claimed its slot.
    is_running: bool,
    start_count: u8,
    has_claimed: bool,
    incarnation_count: u8,
    /// One bit for each known incarnation.
    incarnations: u16,
    /// This incarnation has seen the table name its process, or has resumed an unfinished one that had.
    is_confirmed: bool,
    /// The writer saw this incarnation when it opened the call.
    is_initial: bool,
    is_finished: bool,
    is_complete: bool,
    has_call: bool,
    is_trusted: bool,
    /// A peer has listed the call.
    must_recover: bool,
    /// One bit for each slot that has listed its calls.
    listed_slots: u8,
    /// By slot, the answer to a fetch: whether the peer has the call.
    fetch_replies: [Option<bool>; 3],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    processes: [Process; 4],
    slots: [SlotState; 3],
    is_handed_over: bool,
    is_retired: bool,
    /// By process, the start whose write of `Finished` is on its way to the archive.
    pending_finishes: [Option<u8>; 4],
    is_opened: bool,
    /// Some replica has created the call.
    is_created: bool,
    /// The slot and the incarnation set of the vote that waits for a second one.
    vote: Option<(u8, u16)>,
    is_acknowledged: bool,
    fault_count: u8,
    /// The slots that have lost a disk and not recovered. A disk fails only while there is none.
    damaged_slots: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// It matches a crash record or a clean stop.
    Current,
    Intact,
    /// From before the call.
    Old,
    Empty,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Claims the slot, or confirms the claim for a later incarnation.
    ReadTable,
    Restart(Disk),
    Merge(usize),
    List(usize),
    Fetch(usize),
    Adopt,
    Vote,
    Finish,
    LandFinish,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Open,
    HandOver,
    Process(usize, Step),
}

fn get_slot(index: usize) -> usize {
    index % SUCCESSOR
}

/// The first incarnations of the first three processes share a bit, so all know of them.
fn get_incarnation(index: usize, process: &Process) -> u16 {
    match (index, process.incarnation_count) {
        (..SUCCESSOR, 0) => FIRST_INCARNATIONS,
        (_, count) => 1 << (index as u8 * INCARNATIONS_PER_PROCESS + count),
    }
}

impl State {
    fn is_slot_holder(&self, index: usize) -> bool {
        get_slot(index) != 0 || (index == SUCCESSOR) == self.is_handed_over
    }

    fn iter_slot_holders(&self) -> impl Iterator<Item = &Process> {
        let indexes = (0..=SUCCESSOR).filter(|&index| self.is_slot_holder(index));
        indexes.map(|index| &self.processes[index])
    }
}

impl GroupModel {
    fn has_defect(&self, defect: GroupDefect) -> bool {
        self.defect == Some(defect)
    }

    /// A process that learns of the other process in its slot starts its next incarnation.
    fn merge_incarnations(
        &self,
        index: usize,
        process: &mut Process,
        incarnations: u16,
    ) -> Option<()> {
        let rival_mask = match index {
            0 => 0xf << (SUCCESSOR as u8 * INCARNATIONS_PER_PROCESS),
            SUCCESSOR => 0xf,
            _ => 0,
        };
        let has_new_rival = incarnations & !process.incarnations & rival_mask != 0;
        process.incarnations |= incarnations;
        if has_new_rival {
            process.is_confirmed &= self.has_defect(GroupDefect::KeepsConfirmation);
            (process.is_complete, process.is_trusted) = (false, false);
            // The bound: once for each process.
            (process.incarnation_count == process.start_count).then_some(())?;
            start_incarnation(index, process)?;
        }
        Some(())
    }

    fn apply_action(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Open => {
                (state.processes.iter_mut())
                    .for_each(|process| process.is_initial = process.is_running);
                (!std::mem::replace(&mut state.is_opened, true)).then_some(())
            }
            Action::HandOver => {
                let are_peers_ready = state.processes[1..SUCCESSOR]
                    .iter()
                    .all(|peer| peer.is_complete);
                let is_new = state.slots[0] == SlotState::New;
                (self.has_handover
                    && !state.is_handed_over
                    && !state.is_retired
                    && state.fault_count < self.max_fault_count)
                    .then_some(())?;
                (is_new
                    || are_peers_ready
                    || self.has_defect(GroupDefect::HandsOverDuringRecovery))
                .then_some(())?;
                (state.is_handed_over, state.fault_count) = (true, state.fault_count + 1);
                if !is_new {
                    state.slots[0] = SlotState::HandedOver;
                    state.damaged_slots |= 1;
                }
                Some(())
            }
            Action::Process(index, step) => {
                let mut process = state.processes[index];
                (process.is_running || matches!(step, Step::ReadTable | Step::LandFinish))
                    .then_some(())?;
                self.apply_step(state, index, &mut process, step)?;
                let has_recovered = process.listed_slots.count_ones() == 2
                    && (process.is_trusted || !(process.has_call || process.must_recover));
                process.is_complete |= has_recovered;
                if process.is_complete {
                    (process.listed_slots, process.must_recover) = (0, false);
                    if state.is_slot_holder(index) {
                        state.damaged_slots &= !(1 << get_slot(index));
                    }
                }
                state.processes[index] = process;
                Some(())
            }
        }
    }

    fn apply_step(
        &self,
        state: &mut State,
        index: usize,
        process: &mut Process,
        step: Step,
    ) -> Option<()> {
        let slot = get_slot(index);
        let may_take_call = !process.is_finished || self.has_defect(GroupDefect::VotesAfterFinish);
        match step {
            Step::ReadTable => {
                (state.is_slot_holder(index) && !state.is_retired).then_some(())?;
                if !std::mem::replace(&mut process.has_claimed, true) {
                    let is_first = state.slots[slot] == SlotState::New;
                    process.is_complete |= !process.is_running
                        && (is_first || self.has_defect(GroupDefect::EmptyDiskIsComplete));
                    if state.slots[slot] != SlotState::Finished
                        || !self.has_defect(GroupDefect::ClaimKeepsFinish)
                    {
                        state.slots[slot] = SlotState::Claimed(index as u8, process.start_count);
                    }
                }
                (process.is_running, process.is_confirmed) = (true, true);
                process.incarnations |= FIRST_INCARNATIONS | get_incarnation(index, process);
            }
            Step::Restart(disk) => {
                let loses_data = matches!(disk, Disk::Old | Disk::Empty);
                (state.fault_count < self.max_fault_count
                    && (!loses_data || state.damaged_slots & !(1 << slot) == 0))
                    .then_some(())?;
                // Before any fault, the slots differ only in that slot 0 has a successor.
                (state.fault_count > 0 || index < self.max_fault_count.min(2).into())
                    .then_some(())?;
                state.fault_count += 1;
                state.damaged_slots |= u8::from(loses_data && state.is_slot_holder(index)) << slot;
                let is_current = disk == Disk::Current;
                *process = Process {
                    is_running: disk != Disk::Empty,
                    start_count: process.start_count + 1,
                    incarnation_count: process.incarnation_count,
                    incarnations: process.incarnations * u16::from(is_current),
                    is_confirmed: process.is_confirmed && is_current && !process.is_finished,
                    is_complete: process.is_complete && is_current,
                    has_call: process.has_call && !loses_data,
                    is_trusted: process.is_trusted && is_current,
                    ..Process::default()
                };
                start_incarnation(index, process)?;
            }
            Step::Merge(peer_index) | Step::List(peer_index) | Step::Fetch(peer_index) => {
                // The bound: one process fetches at a time.
                let mut others = (0..=SUCCESSOR).filter(|&other| other != index);
                let is_other_fetching =
                    others.any(|other| state.processes[other].fetch_replies != [None; 3]);
                (!is_other_fetching || !matches!(step, Step::Fetch(_))).then_some(())?;
                let (peer, peer_slot) = (&mut state.processes[peer_index], get_slot(peer_index));
                (peer.is_running && peer_slot != slot).then_some(())?;
                if !matches!(step, Step::Merge(_)) {
                    self.merge_incarnations(peer_index, peer, get_incarnation(index, process))?;
                }
                match step {
                    Step::Fetch(_) => {
                        let may_copy =
                            process.is_confirmed || self.has_defect(GroupDefect::CopiesUnconfirmed);
                        (may_copy && may_take_call && !process.is_trusted && state.is_created)
                            .then_some(())?;
                        process.fetch_replies[peer_slot] = Some(peer.has_call);
                        return Some(());
                    }
                    Step::List(_) => {
                        (!process.is_complete).then_some(())?;
                        process.listed_slots |= 1 << peer_slot;
                        process.must_recover |= peer.has_call;
                    }
                    _ => {}
                }
                self.merge_incarnations(index, process, peer.incarnations)?;
            }
            Step::Adopt => {
                let replies = std::mem::take(&mut process.fetch_replies);
                let mut replies = replies.iter().flatten();
                (may_take_call && replies.clone().count() == 2).then_some(())?;
                process.has_call |= replies.any(|&has_call| has_call);
                (process.is_trusted, process.must_recover) = (process.has_call, false);
            }
            Step::Vote => {
                if !process.has_call {
                    let may_create =
                        process.is_confirmed || self.has_defect(GroupDefect::CreatesUnconfirmed);
                    (process.is_initial && may_create && may_take_call).then_some(())?;
                    (process.has_call, process.is_trusted, state.is_created) = (true, true, true);
                    process.fetch_replies = Default::default();
                }
                process.is_trusted.then_some(())?;
                if state.is_acknowledged {
                    return Some(());
                }
                state.is_acknowledged = (state.vote).is_some_and(|vote| {
                    usize::from(vote.0) != slot && vote.1 == process.incarnations
                });
                state.vote = (!state.is_acknowledged).then_some((slot as u8, process.incarnations));
            }
            Step::Finish => {
                let is_complete =
                    process.is_complete || self.has_defect(GroupDefect::FinishesIncomplete);
                (is_complete
                    && state.is_slot_holder(index)
                    && process.has_claimed
                    && !process.has_call
                    && !process.is_finished)
                    .then_some(())?;
                (process.is_finished, process.fetch_replies) = (true, Default::default());
                state.pending_finishes[index] = Some(process.start_count);
                // Only a later process of the slot can tell a delayed write from a prompt one.
                if state.fault_count == self.max_fault_count {
                    self.apply_step(state, index, process, Step::LandFinish)?;
                }
            }
            Step::LandFinish => {
                let start_count = state.pending_finishes[index].take()?;
                if state.slots[slot] == SlotState::Claimed(index as u8, start_count)
                    || self.has_defect(GroupDefect::NoProcessCheck)
                {
                    state.slots[slot] = SlotState::Finished;
                }
                let empty_slots = (state.slots.iter())
                    .filter(|slot| matches!(slot, SlotState::New | SlotState::Finished));
                state.is_retired |= empty_slots.count()
                    > usize::from(!self.has_defect(GroupDefect::RetiresWithOne));
            }
        }
        Some(())
    }
}

fn start_incarnation(index: usize, process: &mut Process) -> Option<()> {
    (process.is_initial, process.incarnation_count) = (false, process.incarnation_count + 1);
    (process.incarnation_count < INCARNATIONS_PER_PROCESS).then_some(())?;
    process.incarnations |= FIRST_INCARNATIONS | get_incarnation(index, process);
    (process.listed_slots, process.fetch_replies) = (0, Default::default());
    Some(())
}

impl Model for GroupModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Open, Action::HandOver]);
        for index in 0..=SUCCESSOR {
            let own_steps = [
                Step::ReadTable,
                Step::Adopt,
                Step::Vote,
                Step::Finish,
                Step::LandFinish,
            ];
            let restarts = [Disk::Current, Disk::Intact, Disk::Old, Disk::Empty].map(Step::Restart);
            let requests = (0..=SUCCESSOR)
                .flat_map(|peer| [Step::Merge(peer), Step::List(peer), Step::Fetch(peer)]);
            let steps = own_steps.into_iter().chain(restarts).chain(requests);
            actions.extend(steps.map(|step| Action::Process(index, step)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        self.apply_action(&mut state, action)?;
        // Clears what no later step reads, so that equivalent states are equal.
        let has_faults_left = state.fault_count < self.max_fault_count;
        for process in &mut state.processes {
            let is_idle = process.is_finished && !self.has_defect(GroupDefect::VotesAfterFinish);
            process.is_initial &= !is_idle && !process.has_call;
            process.is_confirmed &=
                !is_idle && (has_faults_left || state.is_handed_over || !process.is_trusted);
            if state.is_acknowledged {
                process.incarnations = u16::MAX;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(
                "a group with an unarchived call is in the table",
                |_, state: &State| {
                    let new_slots = state.slots.iter().filter(|&&slot| slot == SlotState::New);
                    !state.is_acknowledged || (!state.is_retired && new_slots.count() < 2)
                },
            ),
            Property::always("a host of the group has the call", |_, state: &State| {
                !state.is_acknowledged || state.iter_slot_holders().any(|process| process.has_call)
            }),
            Property::always(
                "any two complete replicas list the call",
                |_, state: &State| {
                    let lacking = (state.iter_slot_holders())
                        .filter(|process| process.is_complete && !process.has_call);
                    !state.is_acknowledged || lacking.count() < 2
                },
            ),
            Property::sometimes(
                "a group retires before it acknowledges a call",
                |_, state: &State| state.is_created && state.is_retired,
            ),
            Property::sometimes("two replicas serve a call", |_, state: &State| {
                state.is_acknowledged && state.slots.contains(&SlotState::New)
            }),
        ]
    }
}

#[cfg(test)]
mod tests {
    use stateright::{Checker, HasDiscoveries};

    use super::*;

    fn is_violated(model: &GroupModel, state: &State) -> bool {
        (model.properties().iter()).any(|property| {
            property.expectation.discovery_is_failure() && !(property.condition)(model, state)
        })
    }

    #[test]
    fn one_restart_breaks_no_property() {
        let model = GroupModel {
            max_fault_count: 1,
            has_handover: false,
            defect: None,
        };
        model.checker().spawn_bfs().join().assert_properties();
    }

    #[test]
    fn search_finds_each_omitted_rule() {
        for defect in [
            GroupDefect::CreatesUnconfirmed,
            GroupDefect::CopiesUnconfirmed,
            GroupDefect::KeepsConfirmation,
            GroupDefect::FinishesIncomplete,
            GroupDefect::VotesAfterFinish,
            GroupDefect::NoProcessCheck,
            GroupDefect::ClaimKeepsFinish,
            GroupDefect::RetiresWithOne,
            GroupDefect::EmptyDiskIsComplete,
        ] {
            let has_handover = defect == GroupDefect::KeepsConfirmation;
            let model = GroupModel {
                max_fault_count: 1,
                has_handover,
                defect: Some(defect),
            };
            let checker = model
                .checker()
                .finish_when(HasDiscoveries::AnyFailures)
                .spawn_bfs()
                .join();
            let is_found =
                (checker.discoveries().values()).any(|path| is_violated(&model, path.last_state()));
            assert!(is_found, "{defect:?} was not detected");
        }
    }

    /// The counterexample needs two faults, which take minutes to search, so it is replayed.
    #[test]
    fn handover_while_a_peer_recovers_loses_the_call() {
        let actions = [
            Action::Process(0, Step::ReadTable),
            Action::Process(1, Step::ReadTable),
            Action::Process(2, Step::ReadTable),
            Action::Open,
            Action::Process(0, Step::Vote),
            Action::Process(1, Step::Vote),
            Action::Process(1, Step::Restart(Disk::Old)),
            Action::HandOver,
        ];
        let replay_actions = |defect| {
            let model = GroupModel {
                max_fault_count: 2,
                has_handover: true,
                defect,
            };
            let state = (actions.iter()).try_fold(State::default(), |state, &action| {
                model.next_state(&state, action)
            })?;
            Some(is_violated(&model, &state))
        };
        assert_eq!(
            replay_actions(Some(GroupDefect::HandsOverDuringRecovery)),
            Some(true)
        );
        assert_eq!(replay_actions(None), None);
    }
}
