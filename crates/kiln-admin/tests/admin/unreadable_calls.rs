//! A call that cannot be read may hold a refusal, or an action that another call forbids.

use kiln_admin::Decision;

use crate::evidence::resolve_action;
use crate::later_calls::{archive_redial, assert_not_executed, execute_batch, park_approval};
use crate::*;

fn get_manifest_path(fixture: &Fixture, call_id: CallId) -> PathBuf {
    let path = kiln_archive::build_manifest_path(call_id);
    fixture.root.path().join(format!("archive/{path}"))
}

#[test]
fn damaged_or_missing_redial_stops_an_execution_whatever_the_index_knows() {
    for (is_indexed, is_deleted) in [(false, false), (false, true), (true, false), (true, true)] {
        let (fixture, admin) = create_admin(&[]);
        let (_, id) = park_approval(&fixture, 1);
        let redial_id = archive_redial(&fixture, 30, &["please cancel the payment"]);
        fixture.archive_calls(&Vec::from_iter(
            (10..20).map(|index| make_call(index, 0, ActionStatus::Succeeded)),
        ));
        if is_indexed {
            admin.rebuild_index().unwrap();
        }
        let path = get_manifest_path(&fixture, redial_id);
        match is_deleted {
            true => fs::remove_file(path).unwrap(),
            false => fs::write(path, "damaged").unwrap(),
        }
        assert_not_executed(&admin, &id, &redial_id.to_string());
        _ = admin.rebuild_index();
        assert_eq!(execute_batch(&admin).succeeded, [""; 0]);
        assert_eq!(
            admin.erase_call(redial_id).unwrap().erased_calls,
            [redial_id]
        );
        assert_not_executed(&admin, &id, "verified as unapplied");
    }
}

#[test]
fn damaged_call_of_an_earlier_day_stops_no_execution() {
    let calls = [make_call(5, 24, ActionStatus::Succeeded)];
    let (fixture, admin) = create_admin(&calls);
    fs::write(get_manifest_path(&fixture, calls[0].id), "damaged").unwrap();
    let [first_id, second_id] = [1, 2].map(|claim| park_approval(&fixture, claim).1);
    resolve_action(&admin, &first_id, Decision::Execute, false).unwrap();
    admin.erase_call(calls[0].id).unwrap();
    assert_eq!(execute_batch(&admin).succeeded, [second_id]);
}

#[test]
fn erasure_of_a_redial_does_not_release_an_action_that_damage_hid() {
    for (is_indexed, is_retention) in [(false, false), (false, true), (true, false), (true, true)] {
        let (fixture, admin) = create_admin(&[]);
        let (call, id) = park_approval(&fixture, 1);
        let (_, other_id) = park_approval(&fixture, 2);
        let redial_id = archive_redial(&fixture, 30, &["please cancel the payment"]);
        if is_indexed {
            admin.rebuild_index().unwrap();
        }
        let path = get_manifest_path(&fixture, call.id);
        let content = fs::read(&path).unwrap();
        fs::write(&path, "damaged").unwrap();
        match is_retention {
            true => _ = admin.erase_before(kiln_net::read_unix_ms()).unwrap_err(),
            false => _ = admin.erase_call(redial_id).unwrap(),
        }
        fs::write(&path, content).unwrap();
        assert_not_executed(&admin, &id, "verified as unapplied");
        assert_eq!(execute_batch(&admin).succeeded, [other_id]);
    }
}
