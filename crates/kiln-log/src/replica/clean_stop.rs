//! Resuming after a clean stop with one peer instead of two.
//!
//! A replica that stops records its calls, its incarnation set and one peer's incarnation, the
//! *witness*. No later process of the slot can vote on those calls before the witness's slot has
//! heard from it, by this rule or by a recovery. So if the witness still runs and knows of no such
//! process, the record is current. An old copy of the disk fails that test; an empty one has no record.

use kiln_protocol::Timestamp;

use super::{Phase, Replica};
use crate::incarnation::IncarnationSet;
use crate::wire::{Body, CleanStop, StoppedCall};

impl Replica {
    /// Stops voting for good. The process may exit once [`Self::has_stopped`].
    pub fn stop(&mut self, now: Timestamp) {
        if std::mem::replace(&mut self.phase, Phase::Stopped) == Phase::Stopped {
            return;
        }
        let Some(witness) = self.peers.choose_witness(now) else {
            return;
        };
        let trusted_calls = self.calls.iter().filter(|(_, call)| call.is_trusted);
        let calls = trusted_calls.map(|(&call_id, call)| StoppedCall {
            call_id,
            promised_term: call.log.promised_term,
            claim: call.log.claim,
            version: call.log.version(),
        });
        self.disk.append_entry(Body::CleanStop(CleanStop {
            witness,
            incarnations: self.incarnations.ids().to_vec(),
            calls: calls.collect(),
            is_complete: Some(self.is_complete()),
            is_open: self.is_open().then_some(true),
        }));
        self.disk.journals.entries.commit();
    }

    /// Whether [`Self::stop`] was called and its record is synced.
    pub fn has_stopped(&self) -> bool {
        let journal = &self.disk.journals.entries;
        self.phase == Phase::Stopped && journal.synced_position() == journal.appended_position()
    }

    /// Call once the set of `peer_incarnation` has been merged, as it was after that peer learnt of
    /// this incarnation.
    pub(super) fn resume_if_witnessed(&mut self, peer_incarnation: u64) {
        let Some(record) = self
            .clean_stop
            .take_if(|record| record.witness == peer_incarnation)
        else {
            return;
        };
        if self.has_incarnation_after(&record.incarnations) {
            return;
        }
        if record.is_open() {
            self.confirmed_incarnation = self.incarnation;
        }
        let mut is_complete = record.is_complete();
        for stopped in record.calls {
            // Damage to the journal leaves a call with a lower version, or without a log.
            if let Some(call) = self.calls.get_mut(&stopped.call_id)
                && call.log.version() == stopped.version
                && self.unrecovered_calls.remove(&stopped.call_id)
            {
                call.log.promised_term = call.log.promised_term.max(stopped.promised_term);
                call.log.claim = call.log.claim.max(stopped.claim);
                self.disk
                    .append_entry(Body::State(call.log.build_promise(stopped.call_id)));
                self.trust_call(stopped.call_id);
                self.statistics.resumed_calls += 1;
            }
            is_complete &= (self.calls.get(&stopped.call_id)).is_some_and(|call| call.is_trusted)
                || self.archived_calls.contains(stopped.call_id);
        }
        self.has_complete_journal = is_complete;
        self.recovered_position = self.disk.journals.entries.appended_position();
    }

    /// Whether this slot has had an incarnation between the one that knew `incarnations` and this one.
    pub(super) fn has_incarnation_after(&self, incarnations: &[u64]) -> bool {
        let mut expected = IncarnationSet::default();
        expected.merge(incarnations);
        expected.merge(&[self.incarnation]);
        let expected_count = expected.count_in_slot_of(self.incarnation);
        expected.merge(self.incarnations.ids());
        expected.count_in_slot_of(self.incarnation) > expected_count
    }
}
