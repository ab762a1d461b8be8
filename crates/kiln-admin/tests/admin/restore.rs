//! What a restore from a backup must not undo.

use std::collections::BTreeSet;

use kiln_admin::detail::ActionState;
use kiln_admin::{CallState, Decision, Resolution, Role, Webhook};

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
#[should_panic(expected = "the access log has lost an entry")]
fn known_issue_access_log_survives_a_restore() {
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
#[should_panic(expected = "the caller's audio remains")]
fn known_issue_erasure_by_caller_finds_the_audio_of_a_call_that_a_restore_has_lost() {
    let (fixture, admin, call) = restore_backup_without_manifest(|_, _| {});
    admin.erase_caller(&call.caller).unwrap();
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
