//! The rules of a business key's sequence, which orders what all calls and operators do with it.
//!
//! A writer reads the entries, applies [`check_append`] and stores its entry at the next index
//! unless that index is taken. No request is sent before its release is stored.

use std::time::Duration;

use kiln_protocol::CallId;
use kiln_protocol::dialogue::{Action, ActionId};
use kiln_protocol::sequence::{Append, Entry, EntryKind};

/// An object store's modification times have a resolution of one second.
const MAX_AGE_ERROR: Duration = Duration::from_secs(2);

/// Why an entry cannot be appended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    /// The caller refused after the request began.
    #[error("the caller has refused it")]
    Refused,
    /// An operator closed this action.
    #[error("it was already dismissed")]
    Dismissed,
    /// Another action with this key may have taken effect.
    #[error("another action with its business key was already sent")]
    OtherRelease,
    /// This action may have taken effect.
    #[error("it was already sent")]
    OwnRelease,
    /// A later request had other arguments.
    #[error("the caller has since been offered other terms")]
    TermsChanged,
    /// The request was stored once. Storing it again would put it after the refusals that followed it.
    #[error("a restore of the archive has lost its request")]
    RequestLost,
}

/// What a writer does with an entry that no rule forbids.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Store it at the next index.
    Store,
    /// An earlier attempt has stored it at this index.
    Stored(usize),
}

/// Builds an entry about `action`.
pub fn build_entry(
    kind: EntryKind,
    call_id: CallId,
    action_id: ActionId,
    action: &Action,
) -> Entry {
    let terms = format!("{} {}", action.tool, action.arguments);
    Entry {
        kind: kind.into(),
        call_id,
        action_id,
        terms_hash: xxhash_rust::xxh3::xxh3_64(terms.as_bytes()),
        ..Default::default()
    }
}

/// Returns whether two entries are about the same action.
pub fn is_same_action(first: &Entry, second: &Entry) -> bool {
    (first.call_id, first.action_id) == (second.call_id, second.action_id)
}

/// Finds the first entry of `kind` about `action`, other than a retracted release.
fn find_index(entries: &[Entry], kind: EntryKind, action: &Entry) -> Option<usize> {
    (entries.iter()).position(|entry| {
        entry.kind() == kind && is_same_action(entry, action) && !is_retracted(entries, entry)
    })
}

/// Returns whether `entry` is a release that its writer has retracted, and that nobody else has used.
pub fn is_retracted(entries: &[Entry], entry: &Entry) -> bool {
    entry.kind() == EntryKind::Release
        && !is_by_person(entry)
        && find_retraction(entries, entry).is_some()
        && find_index(entries, EntryKind::Resend, entry).is_none()
}

/// Finds the retraction by the writer of `entry`.
fn find_retraction(entries: &[Entry], entry: &Entry) -> Option<usize> {
    entries.iter().position(|stored| {
        stored.kind() == EntryKind::Retraction
            && is_same_action(stored, entry)
            && stored.execution_id == entry.execution_id
    })
}

/// Returns whether an operator, and neither a call nor the executor, wrote `entry`.
pub fn is_by_person(entry: &Entry) -> bool {
    entry.operator.is_some() && entry.execution_id.is_none()
}

/// What a stored refusal has achieved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RefusalOutcome {
    /// Nothing was sent, and no earlier approval can be any more.
    Effective,
    /// A release precedes it, whose writer retracts it unless it has sent the action.
    Pending,
    /// The action was sent.
    TooLate,
}

/// Judges the refusal at `index` of `entries`.
pub fn judge_refusal(entries: &[Entry], index: usize) -> RefusalOutcome {
    let refusal = &entries[index];
    // A call that refuses its own action has not used the release, and retracts it next.
    let release = find_effective_release(entries)
        .filter(|release| entries[..index].contains(release) && !is_same_action(release, refusal));
    match release {
        None => RefusalOutcome::Effective,
        Some(release)
            if find_index(entries, EntryKind::Success, release).is_some()
                || release.call_id == refusal.call_id
                || is_by_person(release) =>
        {
            RefusalOutcome::TooLate
        }
        Some(_) => RefusalOutcome::Pending,
    }
}

/// Returns the release that has taken effect or still may. A sequence has at most one.
pub fn find_effective_release(entries: &[Entry]) -> Option<&Entry> {
    entries.iter().find(|entry| {
        let has_entry = |kind| find_index(entries, kind, entry).is_some();
        entry.kind() == EntryKind::Release
            && !is_retracted(entries, entry)
            && (has_entry(EntryKind::Success)
                || !(has_entry(EntryKind::Rejection) || has_entry(EntryKind::Dismissal)))
    })
}

/// Returns whether every refusal in `entries`, which precede `request`, is older than the request
/// for consent that the call made at most `elapsed` ago. Only durations are compared, so the clocks
/// of the archive and the call need not agree.
pub fn are_refusals_older(entries: &[Entry], request: &Entry, elapsed: Option<Duration>) -> bool {
    let min_age = elapsed.map(|elapsed| elapsed + elapsed / 1_000 + MAX_AGE_ERROR);
    (entries.iter())
        .filter(|entry| entry.kind() == EntryKind::Refusal)
        .all(|refusal| {
            refusal.call_id == request.call_id
                || (refusal.age_ms.zip(min_age))
                    .is_some_and(|(age_ms, min_age)| Duration::from_millis(age_ms) > min_age)
        })
}

/// Returns how many of `entries` precede the caller's answer or the operator's decision. Once a
/// restore has lost the request that `known_length` counts up to, later entries take those indexes.
pub fn get_known_length(entries: &[Entry], append: &Append) -> u32 {
    let is_request_lost = append.entry.kind() == EntryKind::Release
        && append.known_length != u32::MAX
        && find_index(entries, EntryKind::Request, &append.entry).is_none();
    if is_request_lost {
        0
    } else {
        append.known_length
    }
}

/// Decides whether `append` may follow `entries`.
pub fn check_append(entries: &[Entry], append: &Append) -> Result<Admission, Obstacle> {
    let entry = &append.entry;
    let has_own = |kind| find_index(entries, kind, entry).is_some();
    let unseen = entries
        .get(get_known_length(entries, append) as usize..)
        .unwrap_or_default();
    let stored_index = match entry.kind() {
        EntryKind::Resend | EntryKind::Conflict => {
            entries.iter().position(|stored| stored == entry)
        }
        EntryKind::Retraction => find_retraction(entries, entry),
        kind => find_index(entries, kind, entry),
    };
    let obstacle = match (entry.kind(), stored_index) {
        (EntryKind::Release | EntryKind::Resend, _) if has_own(EntryKind::Dismissal) => {
            Some(Obstacle::Dismissed)
        }
        (EntryKind::Release, _) if is_retracted(entries, entry) => Some(Obstacle::Dismissed),
        (_, Some(index)) => return Ok(Admission::Stored(index)),
        (EntryKind::Request, None) if append.known_length > 0 => Some(Obstacle::RequestLost),
        (EntryKind::Release, None) => find_release_obstacle(entries, unseen, entry),
        (EntryKind::Resend, None) => match find_effective_release(entries) {
            Some(release) if is_same_action(release, entry) => None,
            // The release was retracted since the writer read it, and this would restore it.
            _ => find_release_obstacle(entries, unseen, entry),
        },
        (EntryKind::Dismissal, None) => {
            let is_verified = entry
                .operator
                .as_ref()
                .is_some_and(|operator| operator.is_verified_unapplied);
            // The operator cannot have verified a request that was sent after the verification.
            let unverified = if is_verified { unseen } else { entries };
            let is_sent = [EntryKind::Release, EntryKind::Resend]
                .into_iter()
                .any(|kind| find_index(unverified, kind, entry).is_some());
            (is_sent || has_own(EntryKind::Success)).then_some(Obstacle::OwnRelease)
        }
        // A tool's result is stored whatever precedes it. An operator's confirmation has none, and can lose.
        (EntryKind::Success, None) if entry.operator.is_some() && entry.result.is_none() => {
            (has_own(EntryKind::Dismissal).then_some(Obstacle::Dismissed))
                .or(has_own(EntryKind::Rejection).then_some(Obstacle::OwnRelease))
        }
        _ => None,
    };
    obstacle.map_or(Ok(Admission::Store), Err)
}

fn find_release_obstacle(entries: &[Entry], unseen: &[Entry], release: &Entry) -> Option<Obstacle> {
    let last_request = unseen
        .iter()
        .rfind(|entry| entry.kind() == EntryKind::Request);
    if find_effective_release(entries).is_some() {
        Some(Obstacle::OtherRelease)
    } else if unseen.iter().any(|entry| {
        entry.kind() == EntryKind::Refusal && !(entry.is_unconfirmed() && is_by_person(release))
    }) {
        Some(Obstacle::Refused)
    } else if release.operator.is_some()
        && last_request.is_some_and(|request| request.terms_hash != release.terms_hash)
    {
        Some(Obstacle::TermsChanged)
    } else {
        None
    }
}
