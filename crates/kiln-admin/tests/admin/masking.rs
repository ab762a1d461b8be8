//! What each role hears of speech that has no transcript.

use kiln_admin::Role;

use crate::*;

/// The last final transcript of a sample call ends here.
const TRANSCRIBED_FRAME_COUNT: usize = 85;

#[test]
fn speech_that_a_hang_up_cut_off_is_silent_unless_an_approver_must_review_it() {
    for (status, role, is_audible) in [
        (ActionStatus::Succeeded, Role::Listener, false),
        (ActionStatus::Succeeded, Role::Approver, false),
        (ActionStatus::Parked, Role::Listener, false),
        (ActionStatus::Parked, Role::Approver, true),
    ] {
        let calls = [make_call(1, 0, status)];
        let (_fixture, admin) = create_admin(&calls);
        let [whole, masked] = [Role::Administrator, role]
            .map(|role| admin.build_recording(calls[0].id, role).unwrap());
        let bytes_per_frame = whole.len() / sample_call::FRAME_COUNT as usize;
        let first_difference = whole
            .iter()
            .zip(&masked)
            .position(|(left, right)| left != right);
        assert_eq!(
            first_difference.map(|offset| offset / bytes_per_frame),
            (!is_audible).then_some(TRANSCRIBED_FRAME_COUNT),
            "{status:?} {role:?}"
        );
    }
}

#[test]
fn only_an_administrator_hears_audio_that_was_logged_on_hold() {
    let mut calls = [make_call(1, 0, ActionStatus::Succeeded)];
    calls[0].frame_flags = kiln_protocol::frame::CallerFrame::ON_HOLD;
    let (_fixture, admin) = create_admin(&calls);
    for role in [Role::Listener, Role::Approver, Role::Administrator] {
        let recording = admin.build_recording(calls[0].id, role).unwrap();
        let channels = kiln_audio::wav::decode_wav(&recording).unwrap();
        let is_audible = channels[0].iter().any(|sample| *sample != 0xFF);
        assert_eq!(is_audible, role == Role::Administrator, "{role:?}");
    }
}

#[test]
fn search_masks_a_policy_label_that_the_caller_gave_as_a_card_number() {
    let (fixture, admin) = create_admin(&[]);
    crate::consent_call::ConsentCall::new(1, 5, 900)
        .set_policy("4111111111")
        .say_turns(&["my card number is 4111111111"])
        .finish_call(&fixture, ActionStatus::Withdrawn);
    crate::consent_call::ConsentCall::new(2, 4, 900)
        .set_policy("4821930775")
        .say_turns(&["my policy number is 4821930775"])
        .finish_call(&fixture, ActionStatus::Withdrawn);
    for (role, expected) in [
        (Role::Viewer, "[masked]"),
        (Role::Listener, "[masked]"),
        (Role::Approver, "[masked]"),
        (Role::Administrator, "4111111111"),
    ] {
        let list = admin.search_calls_as(&CallQuery::default(), role).unwrap();
        let policies = Vec::from_iter(list.calls.iter().map(|call| &call.labels["policy"]));
        assert_eq!(policies, ["4821930775", expected], "{role:?}");
    }
}

#[test]
fn batch_report_masks_a_rejection_for_an_approver() {
    for (role, account) in [
        (Role::Approver, "[masked]"),
        (Role::Administrator, "71936258"),
    ] {
        let (fixture, admin) = create_admin(&[]);
        let (_, id) = crate::later_calls::park_approval(&fixture, 1);
        let build_body = |account| format!(r#"{{"error":"bank account {account} is closed"}}"#);
        let tools = kiln_agent::Toolbox::default().with_tool("pay", move |_| {
            std::future::ready(kiln_agent::ToolOutcome::Rejected(build_body("71936258")))
        });
        let batch = serde_json::from_str(r#"{"operator": "test", "limit": 1}"#).unwrap();
        let report = admin.execute_batch_as(batch, &tools, role).unwrap();
        assert_eq!(
            report.failures,
            [format!("{id} was rejected: {}", build_body(account))]
        );
    }
}

#[test]
fn approver_hears_the_untranscribed_speech_of_a_redial_while_it_needs_a_review() {
    let mut calls = [2, 3].map(|index| make_call(index, 0, ActionStatus::Succeeded));
    calls[0].caller = "07700900001".to_owned();
    let (fixture, admin) = create_admin(&calls);
    let (parked, _) = crate::later_calls::park_approval(&fixture, 1);
    let list_audible = |role| {
        calls.each_ref().map(|call| {
            let [whole, masked] = [Role::Administrator, role]
                .map(|role| admin.build_recording(call.id, role).unwrap());
            whole == masked
        })
    };
    assert_eq!(list_audible(Role::Approver), [true, false]);
    assert_eq!(list_audible(Role::Listener), [false, false]);
    crate::damage::dismiss_actions(&admin, parked.id);
    assert_eq!(list_audible(Role::Approver), [false, false]);
}
