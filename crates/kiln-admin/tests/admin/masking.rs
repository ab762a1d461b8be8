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
