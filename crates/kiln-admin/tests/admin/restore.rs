//! What a restore from a backup must not undo.

use std::collections::BTreeSet;

use kiln_admin::detail::ActionState;
use kiln_admin::{CallState, Decision, Resolution, RestoreGuard, Role, Webhook};

use crate::damage::{copy_directory, dismiss_actions, list_parked_calls};
use crate::evidence::{build_toolbox, read_action, resolve_action};
use crate::later_calls::{assert_not_executed, execute_batch, park_approval};
use crate::*;

impl Fixture {
    fn create_backup(&self) {
        copy_directory(
            &self.root.path().join("archive"),
            &self.root.path().join("backup"),
        );
    }

    /// The guard of a log replica on the host that [`Self::open_admin`] calls `host_name`.
    fn create_guard(&self, host_name: &str) -> RestoreGuard {
        RestoreGuard::new(self.archive.clone(), &self.root.path().join(host_name))
    }

    fn delete_from_backup(&self, path: impl ToString) {
        fs::remove_file(self.root.path().join("backup").join(path.to_string())).unwrap();
    }

    /// With `is_overlay`, the backup is copied over the archive's objects.
    fn restore_backup(&self, is_overlay: bool) {
        let archive = self.root.path().join("archive");
        if !is_overlay {
            fs::remove_dir_all(&archive).unwrap();
        }
        copy_directory(&self.root.path().join("backup"), &archive);
    }
}

#[test]
fn revoked_and_replaced_tokens_stay_invalid_through_another_hosts_copy() {
    for is_overlay in [false, true] {
        let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
        for name in ["demoted", "kept", "revoked"] {
            admin.add_operator(name, Role::Administrator).unwrap();
        }
        fixture.create_backup();
        admin.revoke_operator("revoked").unwrap();
        admin.add_operator("demoted", Role::Viewer).unwrap();
        let other_host = fixture.open_admin("other", Settings::default());
        other_host.list_operators().unwrap();
        fixture.restore_backup(is_overlay);
        let mut operators = other_host.list_operators().unwrap();
        operators.retain(|operator| operator.role == Role::Administrator);
        assert!(
            operators.iter().map(|operator| &operator.name).eq(["kept"]),
            "{operators:?}"
        );
    }
}

#[test]
fn files_in_the_data_directory_belong_to_its_owner() {
    use std::os::unix::fs::{MetadataExt, chown};
    let (fixture, _) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let directory = fixture.root.path().join("service");
    fs::create_dir(&directory).unwrap();
    let get_owner = |path: &Path| path.metadata().unwrap().uid();
    if get_owner(&directory) == 0 {
        chown(&directory, Some(1000), Some(1000)).unwrap();
    }
    let admin = fixture.open_admin("service", Settings::default());
    admin.list_operators().unwrap();
    let paths = list_files(&directory);
    assert!(paths.len() >= 2, "{paths:?}");
    for path in paths
        .iter()
        .flat_map(|path| path.ancestors().take_while(|path| *path != directory))
    {
        assert_eq!(get_owner(path), get_owner(&directory), "{path:?}");
    }
}

#[test]
fn resolutions_survive_a_restore() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let [(dismissed, dismissed_id), (paid, paid_id)] =
        [1, 2].map(|claim| park_approval(&fixture, claim));
    fixture.create_backup();
    resolve_action(&admin, &dismissed_id, Decision::Dismiss, false).unwrap();
    resolve_action(&admin, &paid_id, Decision::Execute, false).unwrap();
    let read_actions = || {
        [&dismissed, &paid]
            .map(|call| read_action(&admin, call))
            .map(|action| (action.state, action.audit))
    };
    let expected = read_actions();
    fixture.restore_backup(false);
    assert_eq!(execute_batch(&admin).succeeded, [""; 0]);
    assert_eq!(read_actions(), expected);
}

#[test]
fn dismissal_survives_the_loss_of_the_last_sequence_entry() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (_, id) = park_approval(&fixture, 1);
    resolve_action(&admin, &id, Decision::Dismiss, false).unwrap();
    let paths = list_files(&fixture.root.path().join("archive/sequences"));
    fs::remove_file(paths.iter().max().unwrap()).unwrap();
    fs::remove_dir_all(fixture.root.path().join("archive/copies")).unwrap();
    assert_not_executed(&admin, &id, "dismissed");
}

#[test]
fn restore_that_loses_calls_stops_the_batch_and_needs_a_verification() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (_, id) = park_approval(&fixture, 1);
    fixture.create_backup();
    crate::consent_call::ConsentCall::new(1, 30, 900).finish_call(&fixture, ActionStatus::Refused);
    admin.list_operators().unwrap();
    fixture.restore_backup(false);
    assert_eq!(execute_batch(&admin).succeeded, [""; 0]);
    assert_not_executed(&admin, &id, "restored");
    let json = r#"{"decision": "execute", "operator": "test", "is_verified_unapplied": true}"#;
    let resolution: Resolution = serde_json::from_str(json).unwrap();
    let action = admin.resolve_action(&id, &resolution, &build_toolbox());
    assert_eq!(action.unwrap().state, ActionState::Succeeded);
}

#[test]
fn erased_call_is_erased_again() {
    for is_overlay in [false, true] {
        let calls = [make_call(1, 0, ActionStatus::Succeeded)];
        let (fixture, admin) = create_admin(&calls);
        fixture.create_backup();
        admin.erase_call(calls[0].id).unwrap();
        fixture.restore_backup(is_overlay);
        admin.reapply_erasures(&mut BTreeSet::new()).unwrap();
        assert_eq!(
            admin.read_call(calls[0].id).unwrap().listing.state,
            CallState::Erased
        );
        for path in list_files(&fixture.root.path().join("archive")) {
            let content = fs::read(&path).unwrap();
            assert!(
                !String::from_utf8_lossy(&content).contains(&calls[0].caller),
                "{path:?}"
            );
        }
    }
}

#[test]
fn action_whose_resolution_no_host_has_kept_is_listed_again() {
    let calls = [make_call(1, 0, ActionStatus::Parked)];
    let (fixture, admin) = create_admin(&calls);
    fixture.create_backup();
    dismiss_actions(&admin, calls[0].id);
    fixture.restore_backup(false);
    fs::remove_dir_all(fixture.root.path().join("index/safeguards")).ok();
    assert_eq!(list_parked_calls(&admin), [calls[0].id].into());
}

#[test]
fn webhook_does_not_retry_a_call_that_the_restore_has_lost() {
    let (fixture, admin) = create_admin(&[make_call(1, 5, ActionStatus::Succeeded)]);
    fixture.create_backup();
    fixture.archive_calls(&[make_call(2, 0, ActionStatus::Succeeded)]);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let settings = Settings {
        webhook_url: Some(format!("http://{}/", listener.local_addr().unwrap())),
        webhook_secret: Some(kiln_archive::Secret("A".repeat(32))),
        ..Settings::default()
    };
    std::thread::spawn(move || listener.incoming().for_each(drop));
    let webhook = Webhook::new(&settings).unwrap().unwrap();
    let count_retries = || {
        admin
            .deliver_calls(&webhook, kiln_net::read_unix_ms())
            .unwrap()
    };
    assert_eq!(count_retries(), 1);
    fixture.restore_backup(false);
    assert_eq!(count_retries(), 0);
}

#[test]
fn access_log_survives_a_restore() {
    let calls = [make_call(1, 0, ActionStatus::Succeeded)];
    let (fixture, admin) = create_admin(&calls);
    fixture.create_backup();
    (admin.record_access("operator-1", kiln_admin::AccessKind::Listen, calls[0].id)).unwrap();
    fixture.restore_backup(false);
    admin.reapply_decisions().unwrap();
    let list = admin.list_accesses(None, None).unwrap();
    assert_eq!(list.accesses.len(), 1, "the access log has lost an entry");
}

#[test]
fn loss_of_a_calls_last_sequence_entry_is_detected() {
    let (fixture, admin) = create_admin(&[]);
    let mut call = crate::consent_call::ConsentCall::new(1, 30, 900).say_turns(&["yes"]);
    call.finish_call(&fixture, ActionStatus::Succeeded);
    call.append_entries(&fixture, &[kiln_protocol::sequence::EntryKind::Release]);
    assert_eq!(
        admin.verify_archive(None, false).unwrap().problems,
        [].into()
    );
    let paths = list_files(&fixture.root.path().join("archive/sequences"));
    fs::remove_file(paths.iter().max().unwrap()).unwrap();
    fs::remove_dir_all(fixture.root.path().join("archive/copies")).unwrap();
    let problems = admin.verify_archive(None, false).unwrap().problems;
    assert!(
        !problems.is_empty(),
        "`verify` does not name the lost entry"
    );
}

/// Restores a backup that was made during the call. `erase_call` runs before the restore.
fn restore_backup_without_manifest(
    erase_call: impl Fn(&Admin, CallId),
) -> (Fixture, Admin, SampleCall) {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let call = make_call(1, 0, ActionStatus::Succeeded);
    let parts = fixture.archive.put_pack(vec![call.build_audio()]).unwrap();
    fixture.create_backup();
    fixture
        .archive
        .put_manifest(&Manifest {
            parts,
            ..call.build_manifest()
        })
        .unwrap();
    erase_call(&admin, call.id);
    fixture.restore_backup(false);
    (fixture, admin, call)
}

fn has_audio(fixture: &Fixture, call: &SampleCall) -> bool {
    let paths = list_files(&fixture.root.path().join("archive/packs"));
    (paths.iter())
        .any(|path| String::from_utf8_lossy(&fs::read(path).unwrap()).contains(&call.caller))
}

#[test]
fn audio_of_a_call_that_was_in_progress_at_the_backup_is_erased() {
    let (fixture, admin, call) =
        restore_backup_without_manifest(|admin, id| drop(admin.erase_call(id).unwrap()));
    assert!(has_audio(&fixture, &call));
    admin.reapply_erasures(&mut BTreeSet::new()).unwrap();
    assert!(!has_audio(&fixture, &call));

    let (fixture, admin, call) = restore_backup_without_manifest(|_, _| {});
    assert_eq!(admin.erase_call(call.id).unwrap().erased_calls, [call.id]);
    assert!(!has_audio(&fixture, &call));
}

#[test]
fn erasure_by_caller_finds_the_audio_of_a_call_that_a_restore_has_lost() {
    let (fixture, admin, call) =
        restore_backup_without_manifest(|admin, _| admin.reapply_decisions().unwrap());
    assert!(admin.erase_caller("+15550109999").unwrap().is_complete());
    assert!(
        has_audio(&fixture, &call),
        "another caller's erasure removed the audio"
    );
    let report = admin.erase_caller(&call.caller).unwrap();
    assert_eq!(
        (report.is_complete(), report.erased_calls),
        (true, vec![call.id])
    );
    assert!(!has_audio(&fixture, &call), "the caller's audio remains");
}

#[test]
fn archive_that_predates_parked_markers_is_not_reported_as_damaged() {
    let (fixture, admin) = create_admin(&[make_call(1, 0, ActionStatus::Parked)]);
    fs::remove_dir_all(fixture.root.path().join("archive/parked")).unwrap();
    assert_eq!(
        admin.verify_archive(None, false).unwrap().problems,
        [].into()
    );
}

#[test]
fn access_log_returns_from_the_copy_of_a_log_replica() {
    let calls = [make_call(1, 0, ActionStatus::Succeeded)];
    let (fixture, admin) = create_admin(&calls);
    fixture.create_backup();
    (admin.record_access("operator-1", kiln_admin::AccessKind::Listen, calls[0].id)).unwrap();
    let guard = fixture.create_guard("replica");
    guard.synchronize_accesses(&mut None).unwrap();
    fixture.restore_backup(false);
    guard.synchronize_accesses(&mut None).unwrap();
    let admin = fixture.open_admin("new", Settings::default());
    for call_id in [None, Some(calls[0].id)] {
        assert_eq!(
            admin.list_accesses(call_id, None).unwrap().accesses.len(),
            1
        );
    }
}

#[test]
fn refusal_stops_a_payout_after_the_loss_of_its_sequence_entry() {
    use kiln_protocol::sequence::EntryKind;
    let (fixture, admin) = create_admin(&[]);
    let (call, _) = park_approval(&fixture, 1);
    let redial = crate::consent_call::ConsentCall::new(1, 5, 900);
    redial.append_entries(&fixture, &[EntryKind::Refusal]);
    let root = fixture.root.path().join("archive");
    let path = list_files(&root.join("sequences"))
        .into_iter()
        .max()
        .unwrap();
    fs::remove_file(&path).unwrap();
    assert_eq!(read_action(&admin, &call).state, ActionState::Refused);
    let problems = admin.verify_archive(None, false).unwrap().problems;
    assert!(
        problems.keys().map(|name| root.join(name)).eq([path]),
        "{problems:?}"
    );
}

#[test]
fn loss_of_a_refusal_that_has_no_copy_is_detected() {
    let (fixture, admin) = create_admin(&[]);
    let mut call = crate::consent_call::ConsentCall::new(1, 30, 900).say_turns(&["no"]);
    call.finish_call(&fixture, ActionStatus::Refused);
    call.append_entries(&fixture, &[kiln_protocol::sequence::EntryKind::Refusal]);
    let root = fixture.root.path().join("archive");
    fs::remove_dir_all(root.join("copies")).ok();
    let count_problems = || admin.verify_archive(None, false).unwrap().problems.len();
    assert_eq!(count_problems(), 0);
    fs::remove_file(list_files(&root.join("sequences")).iter().max().unwrap()).unwrap();
    assert_eq!(count_problems(), 1);
}

/// Release 0.2.0's procedure copies the manifests before the markers and the change lists.
#[test]
fn backup_that_names_calls_which_ended_during_it_restores_without_damage() {
    use kiln_archive::{Marker, build_manifest_path};
    for host_name in ["index", "new"] {
        let statuses = [ActionStatus::Succeeded, ActionStatus::Parked];
        let calls =
            [0, 1, 2, 3, 4, 5].map(|index| make_call(index, 0, statuses[index as usize % 2]));
        let (fixture, admin) = create_admin(&calls[..1]);
        calls[1..4]
            .chunks(1)
            .for_each(|calls| fixture.archive_calls(calls));
        fixture
            .archive
            .put_call_marker(Marker::Parked, calls[5].id)
            .unwrap();
        fixture.create_backup();
        calls[2..4]
            .iter()
            .for_each(|call| fixture.delete_from_backup(build_manifest_path(call.id)));
        fixture.archive_calls(&calls[4..]);
        admin.reapply_decisions().unwrap();
        fixture.restore_backup(false);

        let (admin, guard) = (
            fixture.open_admin(host_name, Settings::default()),
            fixture.create_guard(host_name),
        );
        let assert_intact = || {
            let report = admin.verify_archive(None, false).unwrap();
            assert_eq!(report.problems, [].into());
            assert_eq!(
                BTreeSet::from_iter(report.lost_calls),
                [2, 3, 5].map(|index| calls[index].id).into()
            );
        };
        match host_name {
            "new" => guard.inspect_unknown_archive().unwrap(),
            _ => assert_intact(),
        }
        guard.synchronize_decisions().unwrap();
        fixture.archive_calls(&[make_call(6, 0, ActionStatus::Succeeded)]);
        assert_intact();
        let list = admin.search_calls(&CallQuery::default()).unwrap();
        assert_eq!((list.calls.len(), list.damaged_objects), (3, vec![]));
        let list = admin.list_parked_actions(&Default::default()).unwrap();
        assert_eq!((list.actions.len(), list.damaged_objects), (1, vec![]));
        assert_eq!(
            admin.erase_caller(&calls[2].caller).unwrap().erased_calls,
            [calls[2].id]
        );
        assert!(!has_audio(&fixture, &calls[2]));
    }
}

#[test]
fn older_manifest_that_a_backup_lacks_is_damage() {
    let calls = [0, 1, 2].map(|index| make_call(index, 0, ActionStatus::Succeeded));
    let (fixture, admin) = create_admin(&calls[..1]);
    fixture.archive_calls(&calls[1..2]);
    fixture.create_backup();
    let path = kiln_archive::build_manifest_path(calls[0].id).to_string();
    fixture.delete_from_backup(&path);
    fixture.archive_calls(&calls[2..]);
    admin.reapply_decisions().unwrap();
    fixture.restore_backup(false);
    admin.reapply_decisions().unwrap();
    assert!(
        admin
            .verify_archive(None, false)
            .unwrap()
            .problems
            .keys()
            .eq([&path])
    );
}

#[test]
fn erasure_by_caller_names_lost_audio_whose_pack_has_no_number() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let call = make_call(1, 0, ActionStatus::Succeeded);
    let part = kiln_archive::PackPart {
        caller_number: None,
        ..call.build_audio()
    };
    fixture.archive.put_pack(vec![part]).unwrap();
    fixture
        .create_guard("index")
        .inspect_unknown_archive()
        .unwrap();
    let report = admin.erase_caller(&call.caller).unwrap();
    assert!(
        report
            .damaged_objects
            .concat()
            .contains(&call.id.to_string()),
        "{report:?}"
    );
    admin.erase_call(call.id).unwrap();
    assert!(admin.erase_caller(&call.caller).unwrap().is_complete());
}

#[test]
fn new_host_of_a_running_cluster_records_no_rollback() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let (_, id) = park_approval(&fixture, 1);
    let closing_id = make_call(2, 0, ActionStatus::Parked).id;
    let marker = kiln_archive::Marker::Parked;
    fixture.archive.put_call_marker(marker, closing_id).unwrap();
    fixture
        .create_guard("index")
        .inspect_unknown_archive()
        .unwrap();
    fixture
        .archive
        .delete_call_marker(marker, closing_id)
        .unwrap();
    assert_eq!(execute_batch(&admin).succeeded, [id]);
}

#[test]
fn audio_without_a_manifest_is_erased_beyond_its_first_hour() {
    let fixture = Fixture::new();
    let call = make_call(1, 5, ActionStatus::Succeeded);
    for elapsed_s in [10, 3630, 5000] {
        put_old_pack(&fixture, &call, elapsed_s);
    }
    fixture
        .open_admin("index", Settings::default())
        .erase_call(call.id)
        .unwrap();
    assert!(!has_audio(&fixture, &call));
}

#[test]
fn refusal_that_takes_the_index_of_a_lost_request_stops_the_payout() {
    let (fixture, admin) = create_admin(&[]);
    let (call, id) = park_approval(&fixture, 1);
    for name in ["archive/sequences", "archive/copies"] {
        fs::remove_dir_all(fixture.root.path().join(name)).unwrap();
    }
    let redial = crate::consent_call::ConsentCall::new(1, 5, 900);
    redial.append_entries(&fixture, &[kiln_protocol::sequence::EntryKind::Refusal]);
    assert_eq!(read_action(&admin, &call).state, ActionState::Refused);
    assert_not_executed(&admin, &id, "refused");
}

#[test]
fn index_finds_a_restored_manifest_that_no_change_list_names() {
    for is_recorded in [false, true] {
        let calls = [0, 1].map(|index| make_call(index, 0, ActionStatus::Succeeded));
        let (fixture, admin) = create_admin(&calls[..1]);
        assert_eq!(search_ids(&admin, CallQuery::default()).len(), 1);
        fixture.archive_calls(&calls[1..]);
        let guard = fixture.create_guard("replica");
        guard.synchronize_decisions().unwrap();
        fixture.create_backup();
        fixture.delete_from_backup("streams/import/0/1");
        fixture.restore_backup(false);
        match is_recorded {
            true => drop(guard.synchronize_decisions().unwrap()),
            false => fixture.archive.invalidate_parked_markers().unwrap(),
        }
        assert_eq!(search_ids(&admin, CallQuery::default()).len(), 2);
    }
}

#[test]
fn call_is_erased_again_although_the_restore_has_lost_the_refusal_of_its_payout() {
    let (fixture, admin) = create_admin(&[]);
    let (call, id) = park_approval(&fixture, 1);
    fixture.create_backup();
    let redial = crate::consent_call::ConsentCall::new(1, 5, 900);
    redial.append_entries(&fixture, &[kiln_protocol::sequence::EntryKind::Refusal]);
    assert!(admin.erase_call(call.id).unwrap().is_complete());
    fixture.restore_backup(false);
    admin.reapply_erasures(&mut BTreeSet::new()).unwrap();
    assert_eq!(
        admin.read_call(call.id).unwrap().listing.state,
        CallState::Erased
    );
    assert_not_executed(&admin, &id, "evidence was erased");
}

#[test]
fn host_that_notices_a_restore_late_does_not_date_it_again() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    fixture.create_backup();
    fixture.archive_calls(&[make_call(1, 0, ActionStatus::Succeeded)]);
    let late_host = fixture.open_admin("late", Settings::default());
    [&admin, &late_host]
        .iter()
        .for_each(|host| host.reapply_decisions().unwrap());
    fixture.restore_backup(false);
    admin.reapply_decisions().unwrap();
    let mut call = crate::consent_call::ConsentCall::new(1, 0, 900).say_turns(&["yes"]);
    let id = call.finish_call(&fixture, ActionStatus::Parked);
    while kiln_net::read_unix_ms() <= call.id.unix_ms() {}
    assert_eq!(
        resolve_action(&late_host, &id, Decision::Execute, false).unwrap(),
        ActionState::Succeeded
    );
}

#[test]
fn restored_call_reads_as_erased_before_it_is_erased_again() {
    let calls = [make_call(1, 0, ActionStatus::Succeeded)];
    let (fixture, admin) = create_admin(&calls);
    fixture.create_backup();
    admin.erase_call(calls[0].id).unwrap();
    fixture.restore_backup(false);
    let list = admin.search_calls(&CallQuery::default()).unwrap();
    let json = serde_json::json!([admin.read_call(calls[0].id).unwrap(), list]).to_string();
    assert!(!json.contains(&calls[0].caller), "{json}");
    assert!(admin.export_recording(calls[0].id).is_err());
}

#[test]
fn release_of_a_lost_call_is_dismissed_once_an_operator_has_verified_it() {
    check_lost_release(false);
}

#[test]
fn release_of_a_lost_call_is_dismissed_after_the_erasure_of_its_audio() {
    check_lost_release(true);
}

fn check_lost_release(is_erased: bool) {
    let (fixture, admin) = create_admin(&[]);
    let lost = crate::consent_call::ConsentCall::new(1, 30, 900);
    lost.append_entries(&fixture, &[kiln_protocol::sequence::EntryKind::Release]);
    if is_erased {
        let part = kiln_archive::PackPart {
            call_id: lost.id,
            ..Default::default()
        };
        fixture.archive.put_pack(vec![part]).unwrap();
        admin.erase_call(lost.id).unwrap();
    }
    let id = (crate::consent_call::ConsentCall::new(1, 5, 900).say_turns(&["yes"]))
        .finish_call(&fixture, ActionStatus::Parked);
    let execute_action = |is_verified: bool, call_ids: &[CallId]| {
        let json = serde_json::json!({
            "decision": "execute", "operator": "test",
            "is_verified_unapplied": is_verified, "reviewed_call_ids": call_ids,
        });
        admin.resolve_action(
            &id,
            &serde_json::from_value(json).unwrap(),
            &build_toolbox(),
        )
    };
    for result in [execute_action(true, &[]), execute_action(false, &[lost.id])] {
        assert!(
            result
                .unwrap_err()
                .to_string()
                .contains(&lost.id.to_string())
        );
    }
    assert_eq!(
        execute_action(true, &[lost.id]).unwrap().state,
        ActionState::Succeeded
    );
}

#[test]
fn objects_that_root_writes_belong_to_the_archives_owner() {
    use std::os::unix::fs::{MetadataExt, chown};
    let calls = [make_call(1, 0, ActionStatus::Succeeded)];
    let (fixture, admin) = create_admin(&calls);
    let root = fixture.root.path().join("archive");
    let list_paths = || {
        let files = list_files(&root);
        let paths = files.iter().flat_map(|path| path.ancestors());
        BTreeSet::from_iter(
            paths
                .filter(|path| path.starts_with(&root))
                .map(Path::to_owned),
        )
    };
    let get_owner = |path: &Path| path.metadata().unwrap().uid();
    if get_owner(&root) == 0 {
        list_paths()
            .iter()
            .for_each(|path| chown(path, Some(1000), Some(1000)).unwrap());
    }
    admin
        .erase_with_audit(&kiln_admin::ErasureTarget::CallId(calls[0].id), "root")
        .unwrap();
    for path in list_paths() {
        assert_eq!(get_owner(&path), get_owner(&root), "{path:?}");
    }
}

/// Stores the audio as if it had been uploaded `elapsed_s` after the call began.
fn put_old_pack(fixture: &Fixture, call: &SampleCall, elapsed_s: u64) {
    let root = fixture.root.path().join("archive");
    let parts = fixture.archive.put_pack(vec![call.build_audio()]).unwrap();
    let name = CallId::new(call.id.unix_ms() + elapsed_s * 1000, 0, 0).to_string();
    let directory = root.join("packs").join(&name[..7]);
    fs::create_dir_all(&directory).unwrap();
    fs::rename(
        root.join(parts[0].build_pack_path().as_ref()),
        directory.join(name),
    )
    .unwrap();
}

#[test]
fn erasure_by_caller_finds_lost_calls_whose_logs_stayed_open_for_hours() {
    let (fixture, admin) = create_admin(&[make_call(0, 0, ActionStatus::Succeeded)]);
    let calls = [1, 19].map(|age_hours| make_call(age_hours, age_hours, ActionStatus::Parked));
    calls
        .iter()
        .for_each(|call| put_old_pack(&fixture, call, 10));
    fixture
        .create_guard("index")
        .inspect_unknown_archive()
        .unwrap();
    for call in &calls {
        assert_eq!(
            admin.erase_caller(&call.caller).unwrap().erased_calls,
            [call.id]
        );
        assert!(!has_audio(&fixture, call));
    }
}

#[test]
fn retention_erases_a_call_again_after_a_backup_is_copied_over_the_archive() {
    let calls = [make_call(1, 48, ActionStatus::Succeeded)];
    let (fixture, admin) = create_admin(&calls);
    let cutoff_ms = kiln_net::read_unix_ms() + 60_000;
    fixture.create_backup();
    fixture.delete_from_backup("parked/complete");
    for _ in 0..2 {
        assert_eq!(admin.erase_before(cutoff_ms).unwrap(), 1);
        let manifest = fixture.archive.read_manifest(calls[0].id).unwrap();
        assert!(manifest.unwrap().erased_unix_ms.is_some());
        assert_eq!(
            admin.verify_archive(None, true).unwrap().problems,
            [].into()
        );
        fixture.restore_backup(true);
    }
}

#[test]
fn search_finds_an_expired_call_that_was_copied_back_from_a_backup() {
    let calls = [make_call(1, 48, ActionStatus::Succeeded)];
    let (fixture, admin) = create_admin(&calls);
    fixture
        .create_guard("replica")
        .inspect_unknown_archive()
        .unwrap();
    fixture.create_backup();
    fixture.delete_from_backup("parked/complete");
    assert_eq!(admin.erase_before(kiln_net::read_unix_ms()).unwrap(), 1);
    fixture.restore_backup(true);
    assert_eq!(
        admin.erase_caller(&calls[0].caller).unwrap().erased_calls,
        [calls[0].id]
    );
}
