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
    for (defect, max_restart_count) in [
        (Defect::NoFence, 0),
        (Defect::NoRecovery, 1),
        (Defect::NoIncarnationSets, 1),
    ] {
        let model = LogModel {
            max_term: 2,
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
    let append = |index, slot, entry_count, is_answered| {
        Action::Writer(
            index,
            WriterAction::Append {
                slot,
                entry_count,
                is_answered,
            },
        )
    };
    let fence = |slot| {
        Action::Writer(
            1,
            WriterAction::Fence {
                slot,
                is_answered: true,
            },
        )
    };
    let fetch = |slot, peer_slot| Action::Replica(slot, ReplicaAction::Fetch { peer_slot });
    let actions = [
        append(0, 2, 0, false),
        Action::Writer(0, WriterAction::AddEntry { is_close: true }),
        append(0, 0, 1, true),
        append(0, 1, 1, true),
        Action::Writer(0, WriterAction::AnnounceCommit { slot: 0 }),
        Action::Replica(0, ReplicaAction::Archive),
        fetch(1, 0),
        Action::Replica(0, ReplicaAction::Restart(Disk::Intact)),
        Action::Replica(1, ReplicaAction::Restart(Disk::Intact)),
        fetch(0, 1),
        fetch(0, 2),
        Action::Replica(0, ReplicaAction::FinishRecovery),
        Action::Writer(1, WriterAction::BeginTakeover { term: 2 }),
        fence(0),
        fence(2),
        append(1, 0, 0, true),
        append(1, 2, 0, true),
    ];
    let replay = |defect| {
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
    };
    assert_eq!(replay(Some(Defect::NoTombstoneCheck)), Some(true));
    assert_eq!(replay(None), None);
}
