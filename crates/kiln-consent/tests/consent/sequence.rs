//! The rules of a business key's sequence.

use kiln_consent::sequence::{Admission, Obstacle, check_append};
use kiln_protocol::CallId;
use kiln_protocol::sequence::EntryKind::{
    self, Dismissal, Refusal, Rejection, Release, Request, Resend, Retraction, Success,
};
use kiln_protocol::sequence::{Append, Entry, Operator};

/// Each call has one action, with its own terms.
fn build_entry((kind, call_index): (EntryKind, u64)) -> Entry {
    Entry {
        kind: kind.into(),
        call_id: CallId::new(1, 0, call_index),
        terms_hash: call_index,
        ..Default::default()
    }
}

/// Checks an entry of call 0.
fn check_entry(
    entries: &[(EntryKind, u64)],
    kind: EntryKind,
    known_length: u32,
    operator: Option<Operator>,
) -> Result<Admission, Obstacle> {
    let entries: Vec<_> = entries.iter().copied().map(build_entry).collect();
    let entry = Entry {
        operator,
        ..build_entry((kind, 0))
    };
    check_append(
        &entries,
        &Append {
            entry,
            known_length,
            is_deferred: None,
            ..Default::default()
        },
    )
}

#[test]
fn release_follows_the_rules() {
    for (entries, known_length, expected) in [
        (&[(Refusal, 1), (Request, 0)][..], 2, Ok(Admission::Store)),
        (&[(Refusal, 1), (Request, 0)], 0, Err(Obstacle::Refused)),
        (&[(Request, 0), (Refusal, 1)], 1, Err(Obstacle::Refused)),
        (&[(Release, 0), (Refusal, 1)], 0, Ok(Admission::Stored(0))),
        (&[(Release, 1)], 1, Err(Obstacle::OtherRelease)),
        (
            &[(Release, 1), (Success, 1)],
            2,
            Err(Obstacle::OtherRelease),
        ),
        (
            &[(Release, 1), (Dismissal, 1), (Success, 1)],
            3,
            Err(Obstacle::OtherRelease),
        ),
        (&[(Release, 1), (Rejection, 1)], 0, Ok(Admission::Store)),
        (&[(Dismissal, 1)], 0, Ok(Admission::Store)),
        (&[(Dismissal, 0)], 1, Err(Obstacle::Dismissed)),
    ] {
        assert_eq!(
            check_entry(entries, Release, known_length, None),
            expected,
            "{entries:?}"
        );
    }
}

#[test]
fn changed_terms_stop_only_an_operator() {
    let entries = [(Request, 0), (Request, 1)];
    assert_eq!(
        check_entry(&entries, Release, 1, None),
        Ok(Admission::Store)
    );
    assert_eq!(
        check_entry(&entries, Release, 1, Some(Operator::default())),
        Err(Obstacle::TermsChanged)
    );
}

#[test]
fn sent_action_is_dismissed_only_after_a_verification_of_every_send() {
    for (entries, known_length, is_verified_unapplied, is_allowed) in [
        (&[(Request, 0)][..], 1, false, true),
        (&[(Release, 0)], 1, false, false),
        (&[(Release, 0)], 1, true, true),
        (&[(Release, 0)], 0, true, false),
        (&[(Release, 0), (Resend, 0)], 1, true, false),
        (&[(Release, 0), (Success, 0)], 2, true, false),
    ] {
        let operator = Operator {
            is_verified_unapplied,
            ..Default::default()
        };
        assert_eq!(
            check_entry(entries, Dismissal, known_length, Some(operator)).is_ok(),
            is_allowed,
            "{entries:?}"
        );
    }
}

#[test]
fn retraction_voids_only_the_unused_release_of_its_call() {
    let retracted = [(Release, 0), (Retraction, 0), (Refusal, 1)];
    for (entries, kind, is_operator, expected) in [
        (
            &[(Retraction, 0)][..],
            Release,
            false,
            Err(Obstacle::Dismissed),
        ),
        (&retracted[..2], Release, true, Ok(Admission::Store)),
        (&retracted[..2], Dismissal, true, Ok(Admission::Store)),
        (&retracted, Release, true, Err(Obstacle::Refused)),
        (
            &[(Release, 1), (Retraction, 1)],
            Release,
            false,
            Ok(Admission::Store),
        ),
        (
            &[(Release, 1), (Resend, 1), (Retraction, 1)],
            Release,
            false,
            Err(Obstacle::OtherRelease),
        ),
        (
            &[(Release, 0), (Retraction, 0), (Release, 1)],
            Resend,
            true,
            Err(Obstacle::OtherRelease),
        ),
    ] {
        let operator = is_operator.then(Operator::default);
        assert_eq!(
            check_entry(entries, kind, 0, operator),
            expected,
            "{entries:?}"
        );
    }
}
