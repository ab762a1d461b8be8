//! The callers who asked to be called back, and the attempts to reach them.
//!
//! | Collection | Name | Content |
//! |---|---|---|
//! | `callbacks` | A hash of the number | The [`Callback`] |
//! | `callback-queue` | Its [`CallbackId`], which sorts by time | None |
//! | `callback-attempts` | The id, the attempt's number and its [`AttemptState`] | For a claim, a random value and its gateway's name |
//! | `callback-summary` | `queue` | A random value, and a recent [`CallbackQueue`] |
//!
//! A callback is written before its queue entry and deleted before it. An entry without one is obsolete.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::envelope::build_corrupt_error;
use crate::{Archive, Error};

const CALLBACKS: &str = "callbacks";
const QUEUE: &str = "callback-queue";
const ATTEMPTS: &str = "callback-attempts";
const SUMMARY: &str = "callback-summary";
const SUMMARY_NAME: &str = "queue";
/// A callback that was given up stays listed for this long after its request, so that a person can call.
const RETENTION_MS: u64 = 7 * 86_400_000;

/// A caller's request to be called back.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize, Serialize)]
pub struct Callback {
    /// The calling number, as the carrier gave it.
    pub caller_number: String,
    /// The number that the caller dialled, which selects the agent.
    pub dialled_number: Option<String>,
    /// The carrier of the request, which also places the call.
    pub carrier: CallbackCarrier,
    /// The time of the first request, plus 1 ms for each later one. It orders the queue.
    pub requested_unix_ms: u64,
    /// The time of the latest request.
    pub renewed_unix_ms: u64,
    /// No further attempt will be made.
    pub is_abandoned: bool,
    /// The attempts that were made before it was given up.
    #[serde(default)]
    pub attempt_count: u32,
}

/// The protocol of a [`Callback`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CallbackCarrier {
    /// A SIP trunk.
    Sip,
    /// Twilio's REST API.
    Twilio,
}

/// Names a callback without its number. Ids sort in the order of the queue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize, Serialize)]
pub struct CallbackId {
    /// See [`Callback::requested_unix_ms`].
    pub requested_unix_ms: u64,
    number_hash: u128,
}

/// Names one attempt to place a callback.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize, Serialize)]
pub struct AttemptId {
    /// The callback.
    pub callback: CallbackId,
    /// From 0.
    pub number: u32,
}

/// What is known of an attempt. If several states are stored, the last of these holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize, Serialize)]
pub enum AttemptState {
    /// A gateway is placing the call, unless it has failed.
    Claimed,
    /// The call has ended without the caller's admission.
    Unanswered,
    /// The carrier or the cluster failed, which does not count against the caller.
    Failed,
}

/// The start of the queue.
#[derive(Debug, Default, PartialEq, Eq, Deserialize, Serialize)]
pub struct CallbackQueue {
    /// The oldest callbacks.
    pub ids: BTreeSet<CallbackId>,
    /// All stored attempts.
    pub attempts: BTreeMap<AttemptId, AttemptState>,
    /// Whether `ids` is the whole queue.
    pub is_complete: bool,
}

impl Callback {
    /// Returns the callback's id.
    pub fn compute_id(&self) -> CallbackId {
        CallbackId {
            requested_unix_ms: self.requested_unix_ms,
            number_hash: hash_number(&self.caller_number),
        }
    }
}

impl fmt::Display for CallbackId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:013}-{:032x}",
            self.requested_unix_ms, self.number_hash
        )
    }
}

impl CallbackId {
    fn parse(text: &str) -> Option<Self> {
        let (time, hash) = text.split_once('-')?;
        Some(Self {
            requested_unix_ms: time.parse().ok()?,
            number_hash: u128::from_str_radix(hash, 16).ok()?,
        })
    }
}

impl fmt::Display for AttemptId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.callback, self.number)
    }
}

impl AttemptId {
    /// The inverse of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        let (callback, number) = text.split_once('.')?;
        Some(Self {
            callback: CallbackId::parse(callback)?,
            number: number.parse().ok()?,
        })
    }

    fn build_name(self, state: AttemptState) -> String {
        format!("{self}.{}", state.get_name())
    }
}

impl AttemptState {
    const ALL: [Self; 3] = [Self::Claimed, Self::Unanswered, Self::Failed];

    /// Returns the state in lower case.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Claimed => "claimed",
            Self::Unanswered => "unanswered",
            Self::Failed => "failed",
        }
    }
}

impl CallbackQueue {
    /// Iterates over the attempts of `callback`, in order.
    pub fn iter_attempts(
        &self,
        callback: CallbackId,
    ) -> impl DoubleEndedIterator<Item = (AttemptId, AttemptState)> + Clone {
        let [first, last] = [0, u32::MAX].map(|number| AttemptId { callback, number });
        (self.attempts.range(first..=last)).map(|(id, state)| (*id, *state))
    }

    /// Returns whether `callback` has left the queue.
    pub fn is_removed(&self, callback: CallbackId) -> bool {
        !self.ids.contains(&callback) && (self.is_complete || self.ids.last() > Some(&callback))
    }
}

/// Numbers that differ only in `+` and separators are equal.
fn hash_number(number: &str) -> u128 {
    xxhash_rust::xxh3::xxh3_128(kiln_protocol::normalize_dialled_number(number).as_bytes())
}

fn build_name(number_hash: u128) -> String {
    format!("{number_hash:032x}")
}

fn encode_callback(callback: &Callback) -> Bytes {
    serde_json::to_vec(callback)
        .expect("the keys are strings")
        .into()
}

fn decode_callback(name: &str, content: &[u8]) -> Result<Callback, Error> {
    serde_json::from_slice(content)
        .map_err(|error| build_corrupt_error(&format!("{CALLBACKS}/{name}").into(), error))
}

impl Archive {
    /// Stores `callback`. If its number already waits for one, it takes that one's position under the next
    /// id, so that the earlier attempts do not count against the new request.
    pub fn put_callback(&self, mut callback: Callback) -> Result<(), Error> {
        let name = build_name(hash_number(&callback.caller_number));
        let stored = (self.put_document(CALLBACKS, &name, encode_callback(&callback)))
            .and_then(|content| decode_callback(&name, &content));
        let stored = discard_damaged(stored.map(Some))?;
        let mut replaced_id = None;
        if stored.as_ref() != Some(&callback) {
            if let Some(stored) = stored.filter(|stored| !stored.is_abandoned) {
                callback.requested_unix_ms = stored.requested_unix_ms + 1;
                replaced_id = Some(stored.compute_id());
                // The earlier promise must stay queued if only the next write succeeds. A reader may
                // delete this entry until then, so it is written again.
                self.replace_document(QUEUE, &callback.compute_id().to_string(), Bytes::new())?;
            }
            self.replace_document(CALLBACKS, &name, encode_callback(&callback))?;
        }
        self.replace_document(QUEUE, &callback.compute_id().to_string(), Bytes::new())?;
        if let Some(id) = replaced_id {
            // The callback is stored, and a reader deletes an obsolete entry too.
            _ = self.delete_document(QUEUE, &id.to_string());
        }
        Ok(())
    }

    /// Returns the callback of `caller_number`, also if it was given up.
    pub fn read_callback(&self, caller_number: &str) -> Result<Option<Callback>, Error> {
        self.read_named_callback(&build_name(hash_number(caller_number)))
    }

    /// Returns the callback of a queue entry. An obsolete entry is deleted instead.
    pub fn read_queued_callback(&self, id: CallbackId) -> Result<Option<Callback>, Error> {
        let callback = discard_damaged(self.read_named_callback(&build_name(id.number_hash)))?
            .filter(|callback| callback.compute_id() == id && !callback.is_abandoned);
        if callback.is_none() {
            self.delete_document(QUEUE, &id.to_string())?;
        }
        Ok(callback)
    }

    /// Returns all callbacks, oldest first, and the errors of the damaged ones.
    pub fn list_callbacks(&self) -> Result<(Vec<Callback>, Vec<Error>), Error> {
        let names = self.list_first_documents(CALLBACKS, usize::MAX)?;
        let (mut callbacks, mut errors) = (Vec::new(), Vec::new());
        for result in self.map_concurrently(&names, |name| self.read_named_callback(name)) {
            match result {
                Err(error) if error.is_data_loss() => errors.push(error),
                result => callbacks.extend(result?),
            }
        }
        callbacks.sort_by_key(Callback::compute_id);
        Ok((callbacks, errors))
    }

    /// Deletes the callback of `caller_number`, unless it was renewed after `unix_ms`. Returns whether it did.
    pub fn cancel_callback(&self, caller_number: &str, unix_ms: u64) -> Result<bool, Error> {
        let name = build_name(hash_number(caller_number));
        match self.read_named_callback(&name) {
            Ok(Some(callback)) if callback.renewed_unix_ms <= unix_ms => {
                self.delete_document(CALLBACKS, &name)?;
                self.delete_document(QUEUE, &callback.compute_id().to_string())?;
            }
            Err(error) if error.is_data_loss() => self.delete_document(CALLBACKS, &name)?,
            result => return result.map(|_| false),
        }
        Ok(true)
    }

    /// Takes `callback` out of the queue, unless it has been renewed or deleted. It stays listed.
    pub fn abandon_callback(
        &self,
        mut callback: Callback,
        attempt_count: u32,
    ) -> Result<(), Error> {
        let id = callback.compute_id();
        if self.read_queued_callback(id)?.is_none() {
            return Ok(());
        }
        (callback.is_abandoned, callback.attempt_count) = (true, attempt_count);
        self.replace_document(
            CALLBACKS,
            &build_name(id.number_hash),
            encode_callback(&callback),
        )?;
        self.delete_document(QUEUE, &id.to_string())
    }

    /// Returns all attempts, and enough of the queue to hold `unattempted_count` callbacks without any.
    pub fn read_callback_queue(&self, unattempted_count: usize) -> Result<CallbackQueue, Error> {
        let mut queue = CallbackQueue::default();
        // An attempt follows its queue entry, so in this order a missing entry has been removed.
        for name in self.list_first_documents(ATTEMPTS, usize::MAX)? {
            let Some((id, state_name)) = name.rsplit_once('.') else {
                continue;
            };
            let state =
                (AttemptState::ALL.into_iter()).find(|state| state.get_name() == state_name);
            if let Some((id, state)) = AttemptId::parse(id).zip(state) {
                let stored_state = queue.attempts.entry(id).or_insert(state);
                *stored_state = state.max(*stored_state);
            }
        }
        let max_count = unattempted_count.saturating_add(queue.attempts.len());
        let names = self.list_first_documents(QUEUE, max_count)?;
        queue.is_complete = names.len() < max_count;
        queue.ids = names
            .iter()
            .filter_map(|name| CallbackId::parse(name))
            .collect();
        Ok(queue)
    }

    /// Stores `queue` as one document, which costs its readers far less than the listings.
    pub fn publish_callback_queue(&self, queue: &CallbackQueue) -> Result<(), Error> {
        let content =
            postcard::to_allocvec(&(rand::random::<u64>(), queue)).expect("every length is known");
        self.replace_document(SUMMARY, SUMMARY_NAME, content.into())
    }

    /// Returns the last published queue, and a value that differs for each publication.
    pub fn read_published_callback_queue(&self) -> Result<Option<(u64, CallbackQueue)>, Error> {
        let content = self.read_document(SUMMARY, SUMMARY_NAME)?;
        Ok(content.and_then(|content| postcard::from_bytes(&content).ok()))
    }

    /// Returns true to exactly one of the callers that claim `attempt`.
    pub fn claim_attempt(&self, attempt: AttemptId, gateway_name: &str) -> Result<bool, Error> {
        // The value recognizes a write whose response was lost.
        let value = Bytes::from(format!("{:032x} {gateway_name}", rand::random::<u128>()));
        let name = attempt.build_name(AttemptState::Claimed);
        Ok(self.put_document(ATTEMPTS, &name, value.clone())? == value)
    }

    /// Returns the name of the gateway that has claimed `attempt`.
    pub fn read_claimant(&self, attempt: AttemptId) -> Result<Option<String>, Error> {
        let value = self.read_document(ATTEMPTS, &attempt.build_name(AttemptState::Claimed))?;
        Ok(
            value
                .and_then(|value| Some(str::from_utf8(&value).ok()?.split_once(' ')?.1.to_owned())),
        )
    }

    /// Records the outcome of a claimed attempt.
    pub fn finish_attempt(&self, attempt: AttemptId, state: AttemptState) -> Result<(), Error> {
        self.replace_document(ATTEMPTS, &attempt.build_name(state), Bytes::new())
    }

    /// Deletes an attempt, in `state`, of a callback that has left the queue.
    pub fn delete_attempt(&self, attempt: AttemptId, state: AttemptState) -> Result<(), Error> {
        (AttemptState::ALL
            .into_iter()
            .filter(|other| *other <= state))
        .try_for_each(|state| self.delete_document(ATTEMPTS, &attempt.build_name(state)))
    }

    /// Restores the queue entries that an interrupted write or a race has lost, and deletes the callbacks
    /// that were given up long before `unix_ms`.
    pub fn sweep_callbacks(&self, unix_ms: u64) -> Result<(), Error> {
        let queued_names: BTreeSet<_> = (self.list_first_documents(QUEUE, usize::MAX)?.iter())
            .filter_map(|name| Some(build_name(CallbackId::parse(name)?.number_hash)))
            .collect();
        let mut names = self.list_first_documents(CALLBACKS, usize::MAX)?;
        names.retain(|name| !queued_names.contains(name));
        let sweep = |name: &String| match discard_damaged(self.read_named_callback(name))? {
            Some(callback) if callback.renewed_unix_ms + RETENTION_MS <= unix_ms => {
                self.delete_document(CALLBACKS, name)
            }
            Some(callback) if !callback.is_abandoned => {
                self.replace_document(QUEUE, &callback.compute_id().to_string(), Bytes::new())
            }
            _ => Ok(()),
        };
        self.map_concurrently(&names, sweep).into_iter().collect()
    }

    fn read_named_callback(&self, name: &str) -> Result<Option<Callback>, Error> {
        (self.read_document(CALLBACKS, name)?)
            .map(|content| decode_callback(name, &content))
            .transpose()
    }
}

/// A damaged callback cannot be placed, and must not block the queue. `list_callbacks` reports it.
fn discard_damaged(result: Result<Option<Callback>, Error>) -> Result<Option<Callback>, Error> {
    match result {
        Err(Error::Corrupt { .. }) => Ok(None),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_callback(caller_number: &str, unix_ms: u64) -> Callback {
        Callback {
            caller_number: caller_number.to_owned(),
            dialled_number: None,
            carrier: CallbackCarrier::Sip,
            requested_unix_ms: unix_ms,
            renewed_unix_ms: unix_ms,
            is_abandoned: false,
            attempt_count: 0,
        }
    }

    fn list_queued_times(archive: &Archive, count: usize) -> Vec<u64> {
        let queue = archive.read_callback_queue(count).unwrap();
        queue.ids.iter().map(|id| id.requested_unix_ms).collect()
    }

    fn check_both_stores(check: impl Fn(&Archive)) {
        let directory = tempfile::tempdir().unwrap();
        let settings = crate::Settings {
            directory: directory.path().to_owned(),
            ..Default::default()
        };
        check(&Archive::in_memory());
        check(&Archive::create(&settings).unwrap());
    }

    #[test]
    fn number_has_one_callback_which_keeps_its_position_and_outlives_an_earlier_admission() {
        check_both_stores(|archive| {
            assert_eq!(list_queued_times(archive, 9), [0; 0]);
            for (number, unix_ms) in [("+441", 30), ("+442", 10), ("+443", 20), ("+44 2", 40)] {
                archive
                    .put_callback(build_callback(number, unix_ms))
                    .unwrap();
            }
            assert_eq!(list_queued_times(archive, 9), [11, 20, 30]);
            assert_eq!(list_queued_times(archive, 2), [11, 20]);
            assert_eq!(
                [39, 40].map(|unix_ms| archive.cancel_callback("+442", unix_ms)),
                [Ok(false), Ok(true)]
            );
            assert_eq!(list_queued_times(archive, 9), [20, 30]);
        });
    }

    #[test]
    fn attempt_is_claimed_once_and_is_obsolete_with_its_callback() {
        check_both_stores(|archive| {
            let callback = build_callback("+441", 10);
            let attempt = AttemptId {
                callback: callback.compute_id(),
                number: 0,
            };
            archive.put_callback(callback).unwrap();
            assert_eq!(
                [(); 2].map(|()| archive.claim_attempt(attempt, "gateway-a-0")),
                [Ok(true), Ok(false)]
            );
            archive
                .finish_attempt(attempt, AttemptState::Unanswered)
                .unwrap();
            let queue = archive.read_callback_queue(1).unwrap();
            assert_eq!(queue.attempts, [(attempt, AttemptState::Unanswered)].into());
            assert!(!queue.is_removed(attempt.callback));
            archive.cancel_callback("+441", 10).unwrap();
            assert!(
                archive
                    .read_callback_queue(1)
                    .unwrap()
                    .is_removed(attempt.callback)
            );
            archive
                .delete_attempt(attempt, AttemptState::Unanswered)
                .unwrap();
            assert_eq!(archive.read_callback_queue(1).unwrap().attempts, [].into());
        });
    }

    #[test]
    fn callback_that_was_renewed_since_it_was_read_is_not_given_up() {
        check_both_stores(|archive| {
            let callback = build_callback("+441", 10);
            archive.put_callback(callback.clone()).unwrap();
            archive.put_callback(build_callback("+441", 20)).unwrap();
            archive.abandon_callback(callback, 3).unwrap();
            assert!(!archive.read_callback("+441").unwrap().unwrap().is_abandoned);
            assert_eq!(list_queued_times(archive, 9), [11]);
        });
    }

    #[test]
    fn sweep_restores_a_lost_entry_and_expires_an_abandoned_callback() {
        check_both_stores(|archive| {
            let callbacks = [build_callback("+441", 10), build_callback("+442", 5)];
            (callbacks.iter()).for_each(|callback| archive.put_callback(callback.clone()).unwrap());
            archive
                .delete_document(QUEUE, &callbacks[0].compute_id().to_string())
                .unwrap();
            archive.abandon_callback(callbacks[1].clone(), 3).unwrap();
            for (unix_ms, expected_count) in [(20, 2), (RETENTION_MS + 5, 1)] {
                archive.sweep_callbacks(unix_ms).unwrap();
                assert_eq!(list_queued_times(archive, 9), [10]);
                assert_eq!(archive.list_callbacks().unwrap().0.len(), expected_count);
            }
        });
    }
}
