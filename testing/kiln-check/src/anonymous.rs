//! Claims requests that name no caller, which only all shards together can attribute to a call.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{ViolationKey, Violations};

/// What some shards of a run know about the ledger's requests without a caller number.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct AnonymousRequests {
    /// Calls of these shards that made such requests. Their own shard has checked the requests.
    pub(crate) matched_calls: BTreeSet<String>,
    /// The explanation for each request of a call unknown to a shard, by call id and idempotency key.
    pub(crate) unmatched_requests: BTreeMap<String, BTreeMap<String, String>>,
}

impl AnonymousRequests {
    /// Adds the requests of other shards.
    pub fn merge(&mut self, other: Self) {
        self.matched_calls.extend(other.matched_calls);
        for (call_id, requests) in other.unmatched_requests {
            self.unmatched_requests
                .entry(call_id)
                .or_default()
                .extend(requests);
        }
    }

    /// Adds a violation for each request of a call that no shard made. `self` must cover every shard.
    pub fn report_unmatched(self, violations: &mut Violations) {
        for (call_id, requests) in self.unmatched_requests {
            if !self.matched_calls.contains(&call_id) {
                for explanation in requests.into_values() {
                    violations.add(ViolationKey::ActionsUncommitted, 1, &call_id, explanation);
                }
            }
        }
    }
}
