use kiln_admin::CallState;
use kiln_admin::detail::ActionState;

use crate::sample_call::{APPROVAL, RESUME_TOKEN};
use crate::*;

fn count_files_containing(fixture: &Fixture, text: &str) -> usize {
    let has_text =
        |path: &&PathBuf| String::from_utf8_lossy(&fs::read(path).unwrap()).contains(text);
    list_files(fixture.root.path())
        .iter()
        .filter(has_text)
        .count()
}

#[test]
fn erasure_leaves_no_trace_of_the_caller_in_any_file() {
    let mut calls = [1, 2, 3].map(|index| make_call(index, 0, ActionStatus::Succeeded));
    calls[1].caller = calls[0].caller.clone();
    let (fixture, admin) = create_admin(&calls);
    let other_admin = fixture.open_admin("other-index", Settings::default());
    let by_caller = || CallQuery {
        caller: Some(calls[0].caller.clone()),
        ..CallQuery::default()
    };
    assert_eq!(
        [&admin, &other_admin].map(|admin| search_ids(admin, by_caller()).len()),
        [2, 2]
    );
    assert_eq!(
        count_files_containing(&fixture, &calls[0].caller),
        5,
        "one pack, two manifests and two indexes"
    );

    assert_eq!(
        admin
            .erase_caller(&calls[0].caller)
            .unwrap()
            .erased_calls
            .len(),
        2
    );
    admin.erase_call(calls[0].id).unwrap();
    assert_eq!(search_ids(&other_admin, by_caller()), []);
    for text in [&calls[0].caller, &calls[0].policy, &calls[1].claim] {
        assert_eq!(count_files_containing(&fixture, text), 0, "{text}");
    }
    for text in [APPROVAL, RESUME_TOKEN, "yes play", "offering"] {
        assert_eq!(
            count_files_containing(&fixture, text),
            1,
            "only the third manifest may hold {text:?}"
        );
    }

    let erased = admin.read_call(calls[0].id).unwrap();
    let actions: Vec<_> = erased
        .actions
        .iter()
        .map(|action| (action.id.clone(), &*action.arguments, action.state))
        .collect();
    assert_eq!(
        actions,
        [(
            format!("{}-1-0-1", calls[0].id),
            r#"{"amount":900}"#,
            ActionState::Succeeded
        )]
    );
    assert_eq!(erased.listing.state, CallState::Erased);
    assert!(fixture.archive.has_manifest(calls[0].id).unwrap());
    assert!(admin.read_call(calls[2].id).unwrap().has_recording);
}

#[test]
fn retention_erases_only_expired_data_and_is_off_by_default() {
    let calls = [
        make_call(1, 47, ActionStatus::Succeeded),
        make_call(2, 49, ActionStatus::Succeeded),
    ];
    let (fixture, default_admin) = create_admin(&calls);
    let pack_name = calls[1].id.to_string();
    let old_pack = fixture
        .root
        .path()
        .join("archive/packs")
        .join(&pack_name[..7])
        .join(&pack_name);
    fs::create_dir(old_pack.parent().unwrap()).unwrap();
    fs::write(&old_pack, "expired audio").unwrap();
    assert_eq!(
        (
            default_admin.enforce_retention().unwrap(),
            old_pack.exists()
        ),
        (0, true)
    );

    let admin = fixture.open_admin(
        "index",
        Settings {
            retention_days: 2.try_into().ok(),
            ..Settings::default()
        },
    );
    assert_eq!(
        (admin.enforce_retention().unwrap(), old_pack.exists()),
        (1, false)
    );
    assert_eq!(admin.enforce_retention().unwrap(), 0);
    assert!(admin.read_call(calls[0].id).unwrap().has_recording);
    assert_eq!(admin.read_call(calls[1].id).unwrap().transcript, []);
}

/// B-tree rebalancing can leave copies of a row in a page's free space, which needs many rows.
#[test]
fn erasure_leaves_no_trace_in_a_large_index() {
    let fixture = Fixture {
        archive: Archive::in_memory(),
        ..Fixture::new()
    };
    let calls: Vec<_> = (1..=6000)
        .map(|index| SampleCall::new(index, 0, ActionStatus::Succeeded))
        .collect();
    let manifests: Vec<_> = calls.iter().map(SampleCall::build_manifest).collect();
    manifests
        .iter()
        .for_each(|manifest| fixture.archive.put_manifest(manifest).unwrap());
    let admin = fixture.open_admin("index", Settings::default());
    admin.rebuild_index().unwrap();

    fixture
        .archive
        .erase_manifests(
            kiln_archive::RETENTION_STREAM,
            &manifests[..2000],
            1,
            |_| Vec::new(),
        )
        .unwrap();
    search_ids(&admin, CallQuery::default());

    let content = fs::read(&list_files(&fixture.root.path().join("index"))[0]).unwrap();
    let claims: std::collections::HashSet<_> = content
        .windows(calls[0].claim.len())
        .filter(|bytes| bytes.starts_with(b"claim-"))
        .collect();
    let count_present = |calls: &[SampleCall]| {
        calls
            .iter()
            .filter(|call| claims.contains(call.claim.as_bytes()))
            .count()
    };
    assert_eq!(
        (count_present(&calls[..2000]), count_present(&calls[2000..])),
        (0, 4000)
    );
}

#[test]
fn retention_spares_calls_that_are_unresolved_damaged_or_live() {
    let statuses = [
        ActionStatus::Succeeded,
        ActionStatus::Parked,
        ActionStatus::Succeeded,
        ActionStatus::Succeeded,
    ];
    let [expired, parked, damaged, mut live] =
        [0, 1, 2, 3].map(|index| make_call(index as u64, 1, statuses[index]));
    live.id = CallId::new(live.id.unix_ms(), 1, 1);
    let (fixture, admin) = create_admin(&[]);
    let archive = &fixture.archive;
    (0..3).for_each(|slot| archive.activate_slot(1, slot).unwrap());
    let calls = [&expired, &parked, &damaged, &live];
    let parts = archive
        .put_pack(calls.map(SampleCall::build_audio).into())
        .unwrap();
    for (call, &part) in calls[..3].iter().zip(&parts) {
        archive
            .put_manifest(&Manifest {
                parts: vec![part],
                ..call.build_manifest()
            })
            .unwrap();
    }
    let manifest_path = kiln_archive::build_manifest_path(damaged.id).to_string();
    fs::write(
        fixture.root.path().join("archive").join(&manifest_path),
        "damaged",
    )
    .unwrap();
    let list_retained_parts = || {
        let error = admin
            .erase_before(kiln_net::read_unix_ms() + 1)
            .unwrap_err();
        assert!(error.to_string().contains(&manifest_path), "{error}");
        [0, 1, 2, 3].map(|index| archive.read_frames(&parts[index..=index], 0..1).is_ok())
    };
    assert_eq!(list_retained_parts(), [false, true, true, true]);
    assert_eq!(
        admin.erase_call(parked.id).unwrap().unresolved_calls,
        [parked.id]
    );
    assert_eq!(
        admin.read_call(parked.id).unwrap().listing.state,
        CallState::Archived
    );
    crate::damage::dismiss_actions(&admin, parked.id);
    assert_eq!(list_retained_parts(), [false, false, true, true]);

    assert_eq!(
        admin.erase_call(damaged.id).unwrap().erased_calls,
        [damaged.id]
    );
    assert_eq!(admin.erase_before(kiln_net::read_unix_ms()).unwrap(), 0);
    assert_eq!(count_files_containing(&fixture, &damaged.caller), 0);
}

#[test]
fn upload_of_a_killed_replica_that_lands_after_an_erasure_is_reported_and_erased() {
    let calls = [make_call(1, 0, ActionStatus::Succeeded)];
    let (fixture, admin) = create_admin(&calls);
    admin.erase_call(calls[0].id).unwrap();
    fixture
        .archive
        .put_pack(vec![calls[0].build_audio()])
        .unwrap();
    assert_eq!(admin.verify_archive(None, true).unwrap().problems.len(), 1);
    admin.finish_erasures(u64::MAX).unwrap();
    assert_eq!(count_files_containing(&fixture, &calls[0].caller), 0);
    assert_eq!(
        fixture
            .archive
            .list_marked_calls(kiln_archive::Marker::Erasing),
        Ok(vec![])
    );
}

#[test]
#[should_panic(expected = "the archive holds the caller's number as plain text")]
fn known_issue_stored_data_is_encrypted() {
    let calls = [make_call(1, 0, ActionStatus::Succeeded)];
    let (fixture, _) = create_admin(&calls);
    let paths = list_files(&fixture.root.path().join("archive"));
    let has_number =
        |path| String::from_utf8_lossy(&fs::read(path).unwrap()).contains(&calls[0].caller);
    assert!(
        !paths.iter().any(has_number),
        "the archive holds the caller's number as plain text"
    );
}

#[test]
fn payout_of_an_unreachable_log_group_needs_a_verification_after_a_later_call_was_erased() {
    use crate::consent_call::ConsentCall;
    use crate::later_calls::{assert_not_executed, execute_batch, park_approval};
    for is_retention in [false, true] {
        let (fixture, admin) = create_admin(&[]);
        let mut redial = ConsentCall::new(1, 30, 900).remove_dialogue();
        redial.finish_call(&fixture, ActionStatus::Withdrawn);
        (0..3).for_each(|slot| fixture.archive.activate_slot(1, slot).unwrap());
        match is_retention {
            true => assert_eq!(admin.erase_before(kiln_net::read_unix_ms()).unwrap(), 1),
            false => assert_eq!(
                admin.erase_call(redial.id).unwrap().erased_calls,
                [redial.id]
            ),
        }
        (0..3).for_each(|slot| fixture.archive.deactivate_slot(1, slot).unwrap());
        let mut call = ConsentCall::new(1, 60, 900).say_turns(&["yes"]);
        call.id = CallId::new(call.id.unix_ms(), 1, 1);
        let id = call.finish_call(&fixture, ActionStatus::Parked);
        let (_, other_group_id) = park_approval(&fixture, 2);
        assert_eq!(execute_batch(&admin).succeeded, [other_group_id]);
        assert_not_executed(&admin, &id, "erased while");
    }
}

#[test]
fn erasure_removes_the_tool_result_of_a_resolved_action_and_keeps_its_audit_record() {
    use kiln_agent::{ToolOutcome, Toolbox};
    const DESCRIPTION: &str = "i was in hospital";
    for is_retention in [false, true] {
        let (fixture, admin) = create_admin(&[]);
        let mut call = crate::consent_call::ConsentCall::new(1, 30, 900).remove_consent();
        let id = call.finish_call(&fixture, ActionStatus::Parked);
        let tools = Toolbox::default().with_tool("pay", async |_| {
            ToolOutcome::Succeeded(format!("{DESCRIPTION:?}"))
        });
        let resolution =
            serde_json::from_str(r#"{"decision": "execute", "operator": "test"}"#).unwrap();
        let action = admin.resolve_action(&id, &resolution, &tools).unwrap();
        assert!(action.result.unwrap().contains(DESCRIPTION));
        match is_retention {
            true => assert_eq!(admin.erase_before(kiln_net::read_unix_ms()).unwrap(), 1),
            false => assert!(admin.erase_call(call.id).unwrap().is_complete()),
        }
        admin.finish_erasures(u64::MAX).unwrap();
        for text in [DESCRIPTION, "amount"] {
            assert_eq!(count_files_containing(&fixture, text), 0, "{text}");
        }
        let action = crate::evidence::read_action(&admin, &call);
        assert_eq!(
            (action.state, action.audit.len()),
            (kiln_admin::detail::ActionState::Succeeded, 2)
        );
    }
}

#[test]
fn erasure_is_incomplete_while_the_number_is_logged_in_another_format() {
    let calls = [
        (1, "+447700900123"),
        (2, "07700900123"),
        (3, "+17700900123"),
    ]
    .map(|(index, caller)| {
        let mut call = make_call(index, 1, ActionStatus::Succeeded);
        call.caller = caller.to_owned();
        call
    });
    let (_fixture, admin) = create_admin(&calls);
    let report = admin.erase_caller(&calls[0].caller).unwrap();
    assert_eq!(
        (report.is_complete(), report.erased_calls),
        (false, vec![calls[0].id])
    );
    admin.erase_caller(&calls[1].caller).unwrap();
    assert!(admin.erase_caller(&calls[0].caller).unwrap().is_complete());
}
