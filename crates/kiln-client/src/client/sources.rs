//! Sources of calls that another client opened. They attach to whichever controller hosts the call.

use kiln_liveness::LinkState;
use kiln_protocol::ingest::{EndSource, SourceKind, client_control};
use kiln_protocol::{CallId, Timestamp};
use rand::seq::IteratorRandom;

use super::Client;
use crate::call::{Identity, State};
use crate::{CallCredentials, CallHandle, Invitation};

impl<Id: Copy + Eq> Client<Id> {
    /// Adds a source to a call. Frames may be sent at once. `Attached` or `Ended` follows.
    pub fn attach_source(
        &mut self,
        now: Timestamp,
        credentials: CallCredentials,
        kind: SourceKind,
    ) -> CallHandle {
        let handle = self.insert_source(now, credentials, kind);
        self.start_attempt(now, handle);
        handle
    }

    /// The same for an invitation. If the call still needs an owner, `StateChanged` grants that role.
    pub fn accept_invitation(&mut self, now: Timestamp, invitation: &Invitation) -> CallHandle {
        let handle = self.insert_source(now, invitation.credentials.clone(), SourceKind::Invited);
        if self.connections.contains(invitation.connection_index) {
            self.send_request(now, handle, invitation.connection_index);
        }
        handle
    }

    /// Tells the inviting controller that the request for the move waits for the carrier. Returns false
    /// if that controller is down, so that its successor will invite a gateway anew.
    pub fn report_waiting_invitation(&mut self, invitation: &Invitation) -> bool {
        let index = invitation.connection_index;
        (self.connections.get_mut(index))
            .filter(|_| self.monitor.get_state(index) != LinkState::Down)
            .map(|connection| (connection.waiting_moves).push(invitation.credentials.call_id))
            .is_some()
    }

    /// The same for a source that has become the owner, and so follows the call to any controller.
    pub fn report_waiting_source(&mut self, handle: CallHandle) {
        if let Some(call) = self.calls.get(handle.index())
            && let (State::Attached(route), Identity::Admitted(credentials)) =
                (&call.state, &call.identity)
        {
            (self.connections[route.connection_index].waiting_moves).push(credentials.call_id);
        }
    }

    /// Returns the reported moves that the controllers have withdrawn since the last call.
    pub fn drain_withdrawn_moves(&mut self) -> impl Iterator<Item = CallId> {
        (self.connections.iter_mut())
            .flat_map(|(_, connection)| connection.withdrawn_moves.drain(..))
    }

    /// Ends the source after the frames sent so far, and leaves the call open. `Ended` follows once
    /// those frames are durable.
    pub fn end_source(&mut self, now: Timestamp, handle: CallHandle) {
        self.send_source_end(now, handle, None);
    }

    /// The same for a stream whose end the carrier may not see.
    pub fn report_stream_timeout(&mut self, now: Timestamp, handle: CallHandle) {
        self.send_source_end(now, handle, Some(true));
    }

    fn send_source_end(&mut self, now: Timestamp, handle: CallHandle, has_timed_out: Option<bool>) {
        self.send_last_control(now, handle, |frame_count| {
            client_control::Kind::EndSource(EndSource {
                frame_count,
                has_timed_out,
            })
        });
    }

    /// Draws a controller that may host the call and has not been asked since the last backoff.
    pub(super) fn choose_possible_host(&mut self, handle: CallHandle) -> Option<usize> {
        let tried_connections = &self.calls[handle.index()].tried_connections;
        (self.connections.iter())
            .filter(|(index, connection)| {
                connection.quorum_group_mask != 0
                    && self.monitor.get_state(*index) < LinkState::Suspect
                    && !tried_connections.contains(index)
            })
            .map(|(index, _)| index)
            .choose(&mut self.rng)
    }

    fn insert_source(
        &mut self,
        now: Timestamp,
        credentials: CallCredentials,
        kind: SourceKind,
    ) -> CallHandle {
        let handle = self.insert_call(now, Identity::Admitted(credentials));
        self.source_count += 1;
        let call = &mut self.calls[handle.index()];
        (call.source_kind, call.source_key) = (kind, self.source_count);
        handle
    }
}
