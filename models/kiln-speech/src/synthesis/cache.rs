//! Keeps the audio of clauses that several calls use, such as "One moment."
//!
//! A clause of only one call may hold that caller's data, so nothing but its hash is kept.

use std::collections::HashMap;
use std::hash::BuildHasher;

use kiln_protocol::CallId;
use kiln_protocol::worker::AudioChunk;

/// A full table is emptied. The frequent clauses return within seconds.
const MAX_HASH_COUNT: usize = 65_536;
const MAX_CLAUSE_COUNT: usize = 1_024;

#[derive(Debug, PartialEq)]
pub(super) enum Lookup {
    Hit(Vec<AudioChunk>),
    /// Another call has used the clause, so it should be inserted.
    Shared,
    Private,
}

#[derive(Default)]
pub(super) struct ClauseCache {
    /// The first call that used each clause, by the hash of its text.
    first_calls: HashMap<u64, CallId>,
    clauses: HashMap<String, Vec<AudioChunk>>,
}

impl ClauseCache {
    pub fn look_up_clause(&mut self, text: &str, call_id: CallId) -> Lookup {
        if let Some(chunks) = self.clauses.get(text) {
            return Lookup::Hit(chunks.clone());
        }
        if self.first_calls.len() == MAX_HASH_COUNT {
            self.first_calls.clear();
        }
        let hash = self.clauses.hasher().hash_one(text);
        match *self.first_calls.entry(hash).or_insert(call_id) == call_id {
            true => Lookup::Private,
            false => Lookup::Shared,
        }
    }

    pub fn insert_clause(&mut self, text: &str, chunks: Vec<AudioChunk>) {
        if self.clauses.len() == MAX_CLAUSE_COUNT {
            self.clauses.clear();
        }
        self.clauses.insert(text.to_owned(), chunks);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn clause_is_kept_only_once_a_second_call_uses_it() {
        let [first, second] = ["1", "2"].map(|digit| digit.repeat(32).parse().unwrap());
        let mut cache = ClauseCache::default();
        let lookups = [first, first, second].map(|call_id| cache.look_up_clause("Hello.", call_id));
        assert_eq!(lookups, [Lookup::Private, Lookup::Private, Lookup::Shared]);
        cache.insert_clause("Hello.", Vec::new());
        assert_eq!(
            cache.look_up_clause("Hello.", first),
            Lookup::Hit(Vec::new())
        );
        assert_eq!(cache.look_up_clause("Hello?", second), Lookup::Private);
    }
}
