//! The search keys of a call, derived from its records.

use std::collections::BTreeMap;

use kiln_protocol::Message;
use kiln_protocol::dialogue::ActionStatus;
use kiln_protocol::record::{CloseReason, Record, record::Kind};

/// What a listing shows of a call, live or archived.
#[derive(Clone, PartialEq, Eq, Hash, Message)]
pub struct CallSummary {
    /// The caller's number.
    #[prost(string, tag = 1)]
    pub caller_number: String,
    /// The latest value of each label in the call's plans.
    #[prost(btree_map = "string, string", tag = 2)]
    pub labels: BTreeMap<String, String>,
    /// Number of committed caller turns.
    #[prost(uint32, tag = 3)]
    pub turn_count: u32,
    /// An action was parked for an operator.
    #[prost(bool, tag = 4)]
    pub has_parked_action: bool,
    /// Absent while the call is open.
    #[prost(enumeration = "CloseReason", optional, tag = 5)]
    pub close_reason: Option<i32>,
    /// The labels that later plans replaced with other values.
    #[prost(message, repeated, tag = 6)]
    pub replaced_labels: Vec<ReplacedLabel>,
    /// [`hash_policy`] of each policy in an action's arguments. One that is not verified has no label.
    #[prost(uint32, repeated, tag = 7)]
    pub policy_hashes: Vec<u32>,
}

/// An earlier value of a label.
#[derive(Clone, PartialEq, Eq, Hash, Message)]
pub struct ReplacedLabel {
    /// The label's key.
    #[prost(string, tag = 1)]
    pub key: String,
    /// The earlier value.
    #[prost(string, tag = 2)]
    pub value: String,
}

/// Ignores case and separators. The hash has 24 bits, too few to reveal ten digits of a card.
pub fn hash_policy(policy: &str) -> u32 {
    let text = String::from_iter(policy.matches(char::is_alphanumeric)).to_lowercase();
    xxhash_rust::xxh3::xxh3_64(text.as_bytes()) as u32 >> 8
}

impl CallSummary {
    /// Summarizes a call's `records`.
    pub fn from_records(records: &[crate::LoggedRecord]) -> Self {
        let mut summary = Self::default();
        records
            .iter()
            .for_each(|record| summary.apply_record(&record.body));
        summary
    }

    /// Returns the caller's number from a call's `records`, or else from its `encoded_summary`.
    pub fn find_caller_number(
        records: &[crate::LoggedRecord],
        encoded_summary: &[u8],
    ) -> Option<String> {
        let logged_number =
            records.iter().find_map(
                |record| match Record::decode(&record.body[..]).ok()?.kind? {
                    Kind::CallOpened(opened) => Some(opened.caller_number),
                    _ => None,
                },
            );
        logged_number.or_else(|| {
            let number = Self::decode(encoded_summary).ok()?.caller_number;
            (!number.is_empty()).then_some(number)
        })
    }

    /// Adds `policy` to [`Self::policy_hashes`].
    pub fn add_policy(&mut self, policy: &str) {
        let hash = hash_policy(policy);
        if !self.policy_hashes.contains(&hash) {
            self.policy_hashes.push(hash);
        }
    }

    fn add_policy_arguments(&mut self, arguments: &str) {
        for (key, value) in
            serde_json::from_str::<serde_json::Map<_, _>>(arguments).unwrap_or_default()
        {
            if key.contains("policy") {
                self.add_policy(&value.to_string());
            }
        }
    }

    fn set_label(&mut self, key: String, new_value: String) {
        let previous = self.labels.insert(key.clone(), new_value.clone());
        let replaced = (previous.filter(|value| *value != new_value))
            .map(|value| ReplacedLabel { key, value })
            .filter(|label| !self.replaced_labels.contains(label));
        self.replaced_labels.extend(replaced);
    }

    /// Updates the summary with the next encoded record. Unknown records are ignored.
    pub fn apply_record(&mut self, body: &[u8]) {
        match Record::decode(body).ok().and_then(|record| record.kind) {
            Some(Kind::CallOpened(opened)) => self.caller_number = opened.caller_number,
            Some(Kind::StepCommitted(step)) => {
                self.turn_count = self.turn_count.max(step.turn);
                step.iter_actions()
                    .for_each(|(_, action)| self.add_policy_arguments(&action.arguments));
                for (key, value) in step.plan.labels {
                    self.set_label(key, value);
                }
            }
            Some(Kind::ActionFinished(result)) => {
                self.has_parked_action |= result.status() == ActionStatus::Parked
            }
            Some(Kind::CallClosed(closed)) => self.close_reason = Some(closed.reason),
            _ => {}
        }
    }
}
