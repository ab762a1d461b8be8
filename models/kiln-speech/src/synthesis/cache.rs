//! Keeps the audio of the agent's fixed sentences, and of other text that several calls use.
//!
//! The text of only one call may hold that caller's data, so nothing but its hash is kept.

use std::collections::HashMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use kiln_protocol::CallId;

use super::piper::Recording;

/// A full table is emptied. The frequent texts return within seconds.
const MAX_HASH_COUNT: usize = 65_536;
const MAX_SHARED_COUNT: usize = 1_024;

#[derive(Default)]
pub(super) struct RecordingCache {
    fixed: HashMap<String, Arc<Recording>>,
    shared: HashMap<String, Arc<Recording>>,
    /// The first call that used each text, by the text's hash.
    first_calls: HashMap<u64, CallId>,
}

impl RecordingCache {
    pub fn get_recording(&self, text: &str) -> Option<Arc<Recording>> {
        self.fixed.get(text).or(self.shared.get(text)).cloned()
    }

    pub fn insert_fixed(&mut self, text: String, recording: Arc<Recording>) {
        self.fixed.insert(text, recording);
    }

    /// Keeps `recording` if a call other than `call_id` has used `text` before.
    pub fn insert_if_shared(&mut self, text: String, recording: Arc<Recording>, call_id: CallId) {
        if self.first_calls.len() == MAX_HASH_COUNT {
            self.first_calls.clear();
        }
        let hash = self.shared.hasher().hash_one(&text);
        if *self.first_calls.entry(hash).or_insert(call_id) != call_id {
            if self.shared.len() == MAX_SHARED_COUNT {
                self.shared.clear();
            }
            self.shared.insert(text, recording);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn free_text_is_kept_only_once_a_second_call_uses_it() {
        let [first, second] = ["1", "2"].map(|digit| digit.repeat(32).parse().unwrap());
        let mut cache = RecordingCache::default();
        let hits = [first, first, second].map(|call_id| {
            cache.insert_if_shared("Hello.".into(), Arc::default(), call_id);
            cache.get_recording("Hello.").is_some()
        });
        assert_eq!(hits, [false, false, true]);
        assert_eq!(cache.get_recording("Hello?"), None);
    }
}
