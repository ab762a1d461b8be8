//! Damaged, missing and restored archive objects.

use std::collections::BTreeSet;

use kiln_admin::Resolution;
use kiln_archive::PackPart;
use kiln_protocol::frame::CallerFrame;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::*;

pub fn dismiss_actions(admin: &Admin, call_id: CallId) {
    let resolution: Resolution =
        serde_json::from_str(r#"{"decision": "dismiss", "operator": "test"}"#).unwrap();
    let actions = admin
        .list_parked_actions(&Default::default())
        .unwrap()
        .actions;
    for action in actions.iter().filter(|action| action.call_id == call_id) {
        admin
            .resolve_action(&action.id, &resolution, &kiln_agent::Toolbox::default())
            .unwrap();
    }
}

pub fn list_parked_calls(admin: &Admin) -> BTreeSet<CallId> {
    let actions = admin
        .list_parked_actions(&Default::default())
        .unwrap()
        .actions;
    actions.iter().map(|action| action.call_id).collect()
}

pub fn copy_directory(source: &Path, target: &Path) {
    for path in list_files(source) {
        let copy = target.join(path.strip_prefix(source).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(path, copy).unwrap();
    }
}

#[test]
fn damage_to_any_object_is_named_and_affects_only_its_calls() {
    let calls = [0, 1, 2, 3, 4, 5].map(|index| {
        make_call(
            index,
            0,
            [ActionStatus::Parked, ActionStatus::Succeeded][index as usize % 2],
        )
    });
    let (fixture, admin) = create_admin(&calls[..3]);
    fixture.archive_calls(&calls[3..]);
    dismiss_actions(&admin, calls[0].id);
    assert!(admin.erase_call(calls[5].id).unwrap().is_complete());
    // The last list of a stream is unreferenced, so these make every other one referenced.
    fixture
        .archive
        .put_manifest(&calls[1].build_manifest())
        .unwrap();
    assert_eq!(
        admin.verify_archive(None, true).unwrap().problems,
        [].into()
    );
    let read_call = |admin: &Admin, call: &SampleCall| {
        let detail = admin.read_call(call.id).ok()?;
        Some((
            serde_json::to_string(&detail).unwrap(),
            admin.read_frames(call.id).ok(),
        ))
    };
    let intact_calls = calls.each_ref().map(|call| read_call(&admin, call));
    let parked_calls = list_parked_calls(&admin);
    assert_eq!(parked_calls, [calls[2].id, calls[4].id].into());
    let pack_paths = calls.each_ref().map(|call| {
        let manifest = fixture.archive.read_manifest(call.id).unwrap().unwrap();
        manifest
            .parts
            .first()
            .map(|part| part.build_pack_path().to_string())
    });

    let root = fixture.root.path().join("archive");
    let mut rng = StdRng::seed_from_u64(1);
    let mut paths = list_files(&root);
    paths.sort();
    for (case_index, (path, fault)) in paths
        .iter()
        .flat_map(|path| ["flip", "truncate", "delete"].map(|fault| (path, fault)))
        .enumerate()
    {
        let name = path.strip_prefix(&root).unwrap().to_str().unwrap();
        let case = format!("{fault} {name}");
        let original = fs::read(path).unwrap();
        let mut content = original.clone();
        // Erased parts are zeros that nothing reads.
        let offsets: Vec<_> = (0..content.len())
            .filter(|&offset| content[offset] != 0)
            .collect();
        let offset = offsets[rng.random_range(0..offsets.len())];
        content[offset] ^= 1 << rng.random_range(0..8);
        match fault {
            "flip" => fs::write(path, content).unwrap(),
            "truncate" => fs::write(path, &content[..offset]).unwrap(),
            _ => fs::remove_file(path).unwrap(),
        }

        let admin = fixture.open_admin(&format!("index-{case_index}"), Settings::default());
        if fault == "delete" && ["kiln-archive", "archive-id"].contains(&name) {
            assert!(
                admin
                    .verify_archive(None, true)
                    .unwrap_err()
                    .to_string()
                    .contains(name),
                "{case}"
            );
            assert!(
                admin.list_parked_actions(&Default::default()).is_err(),
                "{case}"
            );
            fs::write(path, original).unwrap();
            continue;
        }
        let is_last_list = name.starts_with("streams/") && {
            let index: u32 = name.rsplit('/').next().unwrap().parse().unwrap();
            !path.with_file_name((index + 1).to_string()).exists()
        };
        let is_unreferenced = name.starts_with("documents/")
            || name.starts_with("copies/")
            || is_last_list
            || name.starts_with("erasing/")
            || name == "parked/complete";
        let is_detectable = name != "kiln-archive" && !(fault == "delete" && is_unreferenced);
        let problems = admin.verify_archive(None, true).unwrap().problems;
        assert!(
            problems.keys().eq(is_detectable.then_some(name)),
            "{case}: {problems:?}"
        );

        let is_in_object = |index: usize| {
            (name.starts_with("calls/") && name.ends_with(&calls[index].id.to_string()))
                || pack_paths[index].as_deref() == Some(name)
        };
        let listed_ids = search_ids(&admin, CallQuery::default());
        for index in (0..calls.len()).filter(|&index| !is_in_object(index)) {
            assert!(
                read_call(&admin, &calls[index]) == intact_calls[index],
                "{case}: call {index} changed"
            );
            assert!(
                listed_ids.contains(&calls[index].id),
                "{case}: call {index} is unlisted"
            );
        }
        let listed_ids = list_parked_calls(&admin);
        for call_id in parked_calls.difference(&listed_ids) {
            assert!(
                name.starts_with("calls/") && name.ends_with(&call_id.to_string()),
                "{case}: a payout is unlisted"
            );
        }
        fs::write(path, original).unwrap();
    }
}

#[test]
fn index_that_meets_a_damaged_change_list_still_finds_every_call() {
    let calls = [1, 2, 3].map(|index| make_call(index, index, ActionStatus::Succeeded));
    let (fixture, admin) = create_admin(&calls[..1]);
    assert_eq!(search_ids(&admin, CallQuery::default()), [calls[0].id]);
    fixture.archive_calls(&calls[1..]);
    fs::write(
        fixture.root.path().join("archive/streams/import/0/1"),
        "damaged",
    )
    .unwrap();
    let report = admin.erase_caller(&calls[1].caller).unwrap();
    assert_eq!(
        (report.is_complete(), report.erased_calls),
        (true, vec![calls[1].id])
    );
}

/// An archive in memory has a clock that stays at 1970.
#[test]
fn index_finds_the_calls_of_a_replica_whose_clock_is_behind() {
    let calls = [1, 2].map(|index| make_call(index, index, ActionStatus::Parked));
    let fixture = Fixture {
        archive: Archive::in_memory(),
        ..Fixture::new()
    };
    let admin = fixture.open_admin("index", Settings::default());
    for count in 1..=2 {
        fixture.archive_calls(&calls[count - 1..count]);
        assert_eq!(search_ids(&admin, CallQuery::default()).len(), count);
        assert_eq!(list_parked_calls(&admin).len(), count);
    }
}

#[test]
fn new_index_reads_only_the_manifests_that_a_search_needs() {
    let fixture = Fixture {
        archive: Archive::in_memory(),
        ..Fixture::new()
    };
    fixture.archive.confirm_parked_markers().unwrap();
    let mut calls: Vec<_> = (0..1500)
        .map(|index| make_call(index, index / 2, ActionStatus::Succeeded))
        .collect();
    calls[1499].payout_status = ActionStatus::Parked;
    calls.iter().for_each(|call| {
        fixture
            .archive
            .put_manifest(&call.build_manifest())
            .unwrap()
    });
    let admin = fixture.open_admin("index", Settings::default());
    assert_eq!(list_parked_calls(&admin), [calls[1499].id].into());
    assert_eq!(search_ids(&admin, CallQuery::default()).len(), 50);
    let index = fs::read(&list_files(&fixture.root.path().join("index"))[0]).unwrap();
    assert!(!String::from_utf8_lossy(&index).contains(&calls[1400].caller));
    let query = CallQuery {
        caller: Some(calls[1400].caller.clone()),
        ..Default::default()
    };
    assert_eq!(search_ids(&admin, query), [calls[1400].id]);
}

#[test]
fn restored_backup_is_searched_and_played_as_far_as_it_goes() {
    let calls = [1, 2, 3].map(|index| make_call(index, index, ActionStatus::Succeeded));
    let (fixture, admin) = create_admin(&calls[..1]);
    let [root, backup] = ["archive", "backup"].map(|name| fixture.root.path().join(name));
    let frames = admin.read_frames(calls[0].id).unwrap();
    let parts = [0..100, 100..200, 200..400].map(|range| {
        let part = PackPart::from_frames(calls[1].id, range.start as u32, &frames[range]);
        fixture.archive.put_pack(vec![part]).unwrap()[0]
    });
    let manifest = Manifest {
        parts: parts.into(),
        ..calls[1].build_manifest()
    };
    fixture.archive.put_manifest(&manifest).unwrap();
    copy_directory(&root, &backup);
    let missing_pack = parts[1].build_pack_path().to_string();
    fs::remove_file(backup.join(&missing_pack)).unwrap();
    fixture.archive_calls(&calls[2..]);
    assert_eq!(search_ids(&admin, CallQuery::default()).len(), 3);

    fs::remove_dir_all(&root).unwrap();
    copy_directory(&backup, &root);
    assert_eq!(
        search_ids(&admin, CallQuery::default()),
        [calls[0].id, calls[1].id]
    );
    assert!(
        admin
            .verify_archive(None, false)
            .unwrap()
            .problems
            .keys()
            .eq([&missing_pack])
    );
    let [damage] = admin
        .read_call(calls[1].id)
        .unwrap()
        .damaged_objects
        .try_into()
        .unwrap();
    assert!(
        damage.contains("2000 to 4000 ms") && damage.contains(&missing_pack),
        "{damage}"
    );
    let restored_frames = admin.read_frames(calls[1].id).unwrap();
    assert!(restored_frames[..100] == frames[..100] && restored_frames[200..] == frames[200..]);
    let gap = restored_frames[100..200]
        .iter()
        .map(|frame| (frame.sequence, frame.flags));
    assert!(gap.eq((100..200).map(|sequence| (sequence, CallerFrame::LOST))));
}

#[test]
fn erasure_continues_past_a_damaged_pack_and_can_be_repeated() {
    let mut calls = [1, 2].map(|index| make_call(index, 0, ActionStatus::Succeeded));
    calls[1].caller = calls[0].caller.clone();
    let (fixture, admin) = create_admin(&calls[..1]);
    let path = &list_files(&fixture.root.path().join("archive/packs"))[0];
    let original = fs::read(path).unwrap();
    fs::write(path, "").unwrap();
    fixture.archive_calls(&calls[1..]);
    let report = admin.erase_caller(&calls[0].caller).unwrap();
    assert_eq!(
        (report.is_complete(), report.erased_calls),
        (false, vec![calls[1].id])
    );
    fs::write(path, original).unwrap();
    let report = admin.erase_caller(&calls[0].caller).unwrap();
    assert_eq!(
        (report.is_complete(), report.erased_calls),
        (true, vec![calls[0].id])
    );
}

#[test]
fn log_group_that_stopped_with_calls_is_reported_until_it_drains() {
    let (fixture, admin) = create_admin(&[]);
    (0..3).for_each(|slot| fixture.archive.activate_slot(1, slot).unwrap());
    assert_eq!(
        admin
            .list_parked_actions(&Default::default())
            .unwrap()
            .unavailable_log_groups,
        [1]
    );
    assert!(matches!(
        admin.read_call(CallId::new(1, 1, 1)),
        Err(kiln_admin::Error::Log(_))
    ));
    (0..2).for_each(|slot| fixture.archive.deactivate_slot(1, slot).unwrap());
    assert!(
        admin
            .search_calls(&CallQuery::default())
            .unwrap()
            .unavailable_log_groups
            .is_empty()
    );
}

#[test]
fn index_that_is_deleted_while_in_use_is_built_again() {
    let calls = [1, 2].map(|index| make_call(index, index, ActionStatus::Succeeded));
    let (fixture, admin) = create_admin(&calls[..1]);
    assert_eq!(search_ids(&admin, CallQuery::default()), [calls[0].id]);
    fs::remove_dir_all(
        fixture
            .root
            .path()
            .join("index")
            .join(kiln_admin::INDEX_DIRECTORY),
    )
    .unwrap();
    fixture.archive_calls(&calls[1..]);
    assert_eq!(
        search_ids(&admin, CallQuery::default()),
        [calls[0].id, calls[1].id]
    );
}

#[test]
fn files_of_a_file_manager_affect_nothing() {
    let calls = [make_call(1, 0, ActionStatus::Parked)];
    let (fixture, admin) = create_admin(&calls);
    admin
        .add_operator("viewer", kiln_admin::Role::Viewer)
        .unwrap();
    let root = fixture.root.path().join("archive");
    for path in list_files(&root) {
        for directory in path
            .ancestors()
            .skip(1)
            .filter(|path| path.starts_with(&root))
        {
            fs::write(directory.join(".DS_Store"), "foreign").unwrap();
        }
    }
    fs::write(root.join("streams/Thumbs.db"), "foreign").unwrap();
    assert_eq!(list_parked_calls(&admin), [calls[0].id].into());
    assert_eq!(admin.list_operators().unwrap().len(), 1);
    assert_eq!(
        admin.verify_archive(None, true).unwrap().problems,
        [].into()
    );
}
