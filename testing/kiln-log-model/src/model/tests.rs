//! Each rule is needed: without it, a property fails.

use stateright::{Checker, HasDiscoveries};

use super::*;

fn is_violated(model: &LogModel, state: &State) -> bool {
    let fails = |property: &Property<LogModel>| {
        property.expectation.discovery_is_failure() && !(property.condition)(model, state)
    };
    model.properties().iter().any(fails)
}

#[test]
fn search_finds_each_omitted_rule() {
    for (defect, max_term, max_restart_count) in [
        (Defect::NoFence, 2, 0),
        (Defect::NoRecovery, 2, 1),
        (Defect::NoIncarnationSets, 2, 1),
        (Defect::NoVersionCheck, 2, 1),
        (Defect::NoWitness, 1, 2),
        (Defect::NoSuccessorCheck, 1, 2),
        (Defect::NoTombstoneCheck, 1, 2),
    ] {
        let model = LogModel {
            max_term,
            max_restart_count,
            defect: Some(defect),
        };
        let checker = model
            .checker()
            .finish_when(HasDiscoveries::AnyFailures)
            .spawn_dfs()
            .join();
        let is_found = checker
            .discoveries()
            .values()
            .any(|path| is_violated(&model, path.last_state()));
        assert!(is_found, "{defect:?} was not detected");
    }
}

/// The counterexample needs two restarts, which take minutes to search, so it is replayed.
#[test]
fn recovery_without_the_tombstone_check_reopens_an_archived_call() {
    let fetch = |slot, peer_slot| Action::Replica(slot, ReplicaAction::Fetch { peer_slot });
    let actions = [
        build_append(0, 2, 0, false),
        Action::Writer(0, WriterAction::AddEntry { is_close: true }),
        build_append(0, 0, 1, true),
        build_append(0, 1, 1, true),
        Action::Writer(0, WriterAction::AnnounceCommit { slot: 0 }),
        Action::Replica(0, ReplicaAction::Archive),
        fetch(1, 0),
        Action::Replica(0, ReplicaAction::Restart(Disk::Intact)),
        Action::Replica(1, ReplicaAction::Restart(Disk::Intact)),
        fetch(0, 1),
        fetch(0, 2),
        Action::Replica(0, ReplicaAction::FinishRecovery),
        Action::Writer(1, WriterAction::BeginTakeover { term: 2 }),
        build_fence(0),
        build_fence(2),
        build_append(1, 0, 0, true),
        build_append(1, 2, 0, true),
    ];
    assert_eq!(
        replay_actions(&actions, Some(Defect::NoTombstoneCheck)),
        Some(true)
    );
    assert_eq!(replay_actions(&actions, None), None);
}

#[test]
fn copy_of_a_cleanly_stopped_disk_loses_an_entry_without_the_witness_rules() {
    let resume = |peer_slot| Action::Replica(0, ReplicaAction::Resume { peer_slot });
    for (defect, peer_slot) in [(Defect::NoSuccessorCheck, 1), (Defect::NoWitness, 2)] {
        let actions = [
            build_append(0, 0, 0, false),
            Action::Replica(
                0,
                ReplicaAction::RestartCleanly {
                    witness_slot: 1,
                    disk: Disk::Intact,
                },
            ),
            resume(1),
            Action::Writer(0, WriterAction::AddEntry { is_close: false }),
            build_append(0, 0, 1, true),
            build_append(0, 1, 1, true),
            Action::Replica(0, ReplicaAction::Restart(Disk::Restored)),
            resume(peer_slot),
            Action::Replica(2, ReplicaAction::MergeIncarnations { peer_slot: 0 }),
            Action::Writer(1, WriterAction::BeginTakeover { term: 2 }),
            build_fence(0),
            build_fence(2),
            build_append(1, 0, 0, true),
            build_append(1, 2, 0, true),
        ];
        assert_eq!(replay_actions(&actions, Some(defect)), Some(true));
        assert_eq!(replay_actions(&actions[..7], None), Some(false));
        assert_eq!(replay_actions(&actions[..8], None), None);
    }
}

fn build_append(index: usize, slot: usize, entry_count: u8, is_answered: bool) -> Action {
    Action::Writer(
        index,
        WriterAction::Append {
            slot,
            entry_count,
            is_answered,
        },
    )
}

fn build_fence(slot: usize) -> Action {
    let is_answered = true;
    Action::Writer(1, WriterAction::Fence { slot, is_answered })
}

/// Returns whether `actions` violate a property, or `None` if one of them is not allowed.
fn replay_actions(actions: &[Action], defect: Option<Defect>) -> Option<bool> {
    let model = LogModel {
        max_term: 2,
        max_restart_count: 2,
        defect,
    };
    let mut state = model.init_states()[0];
    actions
        .iter()
        .try_for_each(|action| model.apply_action(&mut state, *action))?;
    Some(is_violated(&model, &state))
}
