//! Probes and fences: granting a call's term.

use kiln_protocol::{ConnectionId, Timestamp};

use super::Replica;
use super::catch_up::Priority;
use super::orphans::Activity;
use crate::ProtocolError;
use crate::incarnation::Origin;
use crate::wire::{Body, Fence, FenceOutcome, FenceReply};

impl Replica {
    pub(super) fn handle_fence(
        &mut self,
        connection: ConnectionId,
        fence: &Fence,
        now: Timestamp,
    ) -> Result<(), ProtocolError> {
        let is_probe = fence.term == 0;
        if is_probe {
            self.defer_orphan_report(fence.call_id);
        } else {
            self.create_call_if_initial(fence.call_id, &Origin::parse(&fence.origin)?, now);
        }
        let mut reply = FenceReply {
            request_id: fence.request_id,
            incarnation_digest: self.incarnations.digest(),
            has_active_writer: self
                .calls
                .get(&fence.call_id)
                .is_some_and(|call| self.has_active_writer(&call.activity, now)),
            ..Default::default()
        };
        let outcome = self.decide_fence(connection, fence, &mut reply, now);
        reply.set_outcome(outcome);
        if !is_probe && matches!(outcome, FenceOutcome::Unknown | FenceOutcome::Recovering) {
            self.request_catch_up(fence.call_id, Priority::Urgent, &[], now);
        }
        if outcome == FenceOutcome::Granted {
            self.outbox.send_after_sync(
                connection,
                Body::FenceReply(reply),
                &self.disk.journals.entries,
            );
        } else {
            self.outbox
                .send_control(connection, Body::FenceReply(reply));
        }
        Ok(())
    }

    /// Fills `reply` with the state before the fence, and promises the term if it qualifies.
    fn decide_fence(
        &mut self,
        connection: ConnectionId,
        fence: &Fence,
        reply: &mut FenceReply,
        now: Timestamp,
    ) -> FenceOutcome {
        let call = match self.calls.get_mut(&fence.call_id) {
            Some(call) => call,
            None if self.archived_calls.contains(fence.call_id) => return FenceOutcome::Closed,
            None => return FenceOutcome::Unknown,
        };
        let log = &mut call.log;
        reply.origin = log.origin.encode();
        reply.promised_term = log.promised_term;
        reply.claim = log.claim;
        reply.version = log.version();
        reply.idle_ms = (now - call.activity.requested_at).as_millis() as u32;

        if log.is_close_committed() {
            return FenceOutcome::Closed;
        }
        if !call.is_trusted {
            return FenceOutcome::Recovering;
        }
        if fence.term == 0 {
            // A probe with a claim comes from `Writer::raise_claim`.
            log.claim = log.claim.max(fence.claim.unwrap_or_default());
        }
        let is_claim_valid = match fence.claim {
            Some(claim) => claim >= log.claim,
            None => !reply.has_active_writer,
        };
        if fence.term <= log.promised_term || !is_claim_valid {
            return FenceOutcome::NotGranted;
        }
        log.promised_term = fence.term;
        log.claim = fence.claim.unwrap_or(log.claim);
        call.activity = Activity::from_grant(connection, now);
        self.disk
            .append_entry(Body::State(log.build_promise(fence.call_id)));
        self.statistics.granted_fences += 1;
        FenceOutcome::Granted
    }
}
