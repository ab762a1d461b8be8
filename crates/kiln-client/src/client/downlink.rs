//! Handles the controllers' messages.

use std::time::Duration;

use bytes::Bytes;
use kiln_protocol::frame::{AgentFrame, FrameAck, PackedLengthError, parse_packed};
use kiln_protocol::ingest::controller_control::Kind;
use kiln_protocol::ingest::{ControllerControl, Downlink, Opened, Resumed};
use kiln_protocol::{CallId, Timestamp};

use super::{Client, Output};
use crate::call::{Identity, Route, State};
use crate::{CallCredentials, CallHandle, CallOutcome, ClientEvent, Invitation};

/// An `Adopt` that may be this old is ignored, because the controller will have asked another
/// gateway by now. The controller repeats a request that still stands.
const ADOPTION_LIFETIME: Duration = Duration::from_millis(700);
/// Acknowledgements whose calls are prefetched together.
const PREFETCH_BATCH_SIZE: usize = 16;

impl<Id: Copy + Eq> Client<Id> {
    /// Handles a batch from a controller. On an error, close the connection.
    pub fn handle_downlink(
        &mut self,
        now: Timestamp,
        id: Id,
        downlink: &Downlink,
    ) -> Result<(), PackedLengthError> {
        let acks = parse_packed::<FrameAck>(&downlink.acks)?;
        let frames = parse_packed::<AgentFrame>(&downlink.frames)?;
        let Some(connection_index) = self.find_connection(id) else {
            return Ok(());
        };
        self.record_controller_status(now, connection_index, downlink);

        self.connections[connection_index].stamp = downlink.stamp_us.map(Timestamp::from_micros);
        self.connections[connection_index].omits_stamps =
            downlink.echoed_clock_us.is_some() && downlink.stamp_us.is_none();

        // Controls that end a call or a stream follow the batch's acknowledgements and audio.
        let is_ending = |control: &&ControllerControl| match control.kind {
            Some(Kind::Pause(_)) => downlink.stamp_us.is_none(),
            Some(Kind::EndCall(_) | Kind::Refused(_) | Kind::Released(_)) => true,
            _ => false,
        };
        for control in downlink
            .controls
            .iter()
            .filter(|control| !is_ending(control))
        {
            self.handle_control(now, connection_index, control);
        }
        for batch in acks.chunks(PREFETCH_BATCH_SIZE) {
            let connection = &self.connections[connection_index];
            let handles = batch
                .iter()
                .filter_map(|ack| connection.get_call(ack.stream));
            self.prefetch_calls(handles);
            for ack in batch {
                match self.connections[connection_index].get_call(ack.stream) {
                    Some(handle)
                        if matches!(self.calls[handle.index()].state, State::Attached(_)) =>
                    {
                        self.handle_ack(now, handle, ack.next_sequence)
                    }
                    _ => self.handle_detached_ack(connection_index, ack),
                }
            }
        }
        for frame in frames {
            if let Some(handle) = self.connections[connection_index].get_call(frame.stream) {
                self.queue_agent_frame(now, handle, connection_index, frame);
            }
        }
        for control in downlink.controls.iter().filter(is_ending) {
            self.handle_control(now, connection_index, control);
        }
        let age = now - downlink.echoed_clock_us.map_or(now, Timestamp::from_micros);
        let checks = downlink.unanswered_calls.iter().map(|call| (call, true));
        let adoptions = downlink.adoptions.iter().map(|call| (call, false));
        for (adoption, is_duplicate_check) in
            checks.chain(adoptions.filter(|_| age < ADOPTION_LIFETIME))
        {
            self.push_event(ClientEvent::Invited(Invitation {
                credentials: copy_credentials(adoption.call_id, &adoption.resume_token),
                carrier_state: adoption.carrier_state.clone(),
                is_owner_silent: adoption.is_owner_silent(),
                is_optional: adoption.is_optional(),
                is_duplicate_check,
                is_carrier_unheard: adoption.is_carrier_unheard(),
                cause: adoption.cause(),
                connection_index,
            }));
        }
        (self.connections[connection_index].withdrawn_moves).extend(&downlink.withdrawn_moves);
        if self.gateway_report.is_some() {
            (self.connections[connection_index].dropped_callers).extend(&downlink.dropped_callers);
        }
        Ok(())
    }

    /// Reports the acknowledgement of a slow controller that the call has just left. The frames are
    /// kept, because the `Resume` has already told the next controller where they start.
    fn handle_detached_ack(
        &mut self,
        connection_index: usize,
        &FrameAck {
            stream,
            next_sequence,
        }: &FrameAck,
    ) {
        if let Some(&handle) = self.connections[connection_index]
            .detached_calls
            .get(&stream)
            && let Some(call) = self.calls.get(handle.index())
            && matches!(call.state, State::Requested(_))
            && call.detached_route
                == Some(Route {
                    connection_index,
                    stream,
                })
        {
            let frame_count = next_sequence.min(call.next_sequence);
            (self.outputs).push_back(Output::Acknowledged(handle, frame_count));
        }
    }

    fn handle_control(
        &mut self,
        now: Timestamp,
        connection_index: usize,
        control: &ControllerControl,
    ) {
        let connection = &mut self.connections[connection_index];
        let handle = match control.kind {
            Some(Kind::Refused(_) | Kind::Released(_)) => connection.release_stream(control.stream),
            _ => connection.get_call(control.stream),
        };
        let (Some(handle), Some(kind)) = (handle, &control.kind) else {
            return;
        };
        let call = &mut self.calls[handle.index()];
        match (kind, call.state) {
            (Kind::Opened(opened), State::Requested(route)) => {
                self.handle_opened(now, handle, route, opened)
            }
            (Kind::Resumed(resumed), State::Requested(route)) => {
                self.handle_resumed(now, handle, route, resumed)
            }
            (Kind::SourceState(state), _) => {
                call.owner_number = state.owner_number;
                let mut state = state.clone();
                state.carrier_state = state.carrier_state.as_deref().map(Bytes::copy_from_slice);
                self.push_event(ClientEvent::StateChanged {
                    call: handle,
                    state,
                });
            }
            (Kind::LeaseRenewed(clock_us), _) => {
                call.lease.extend_from(Timestamp::from_micros(*clock_us))
            }
            (Kind::MoveRequested(_), _) => {
                self.push_event(ClientEvent::MoveRequested { call: handle })
            }
            (Kind::Adoptable(_), _) => self.push_event(ClientEvent::Adoptable { call: handle }),
            (Kind::Refused(refused), _) => self.handle_refusal(now, handle, refused.reason()),
            (Kind::Released(released), _) if released.is_closed => {
                call.state = State::Backoff { retry_at: now };
                self.end_call(handle, CallOutcome::Closed);
            }
            (Kind::Released(_), State::Attached(_)) if call.rebalance_target.is_some() => {
                self.complete_rebalance(now, handle)
            }
            (Kind::Released(_), _) => {
                self.clear_route(now, handle);
                self.start_attempt(now, handle);
            }
            (Kind::Pause(_), _) => call.playout.discard_frames(),
            (Kind::SetFence(request), State::Attached(route)) => {
                self.set_fence(handle, route, request)
            }
            (Kind::Fence(epoch), _) if call.playout.raise_epoch(*epoch) => {
                self.push_event(ClientEvent::AudioCancelled { call: handle });
            }
            (Kind::RequestBacklog(_), _) => self.send_backlog(now, handle),
            (Kind::EndCall(end_call), state) if !call.has_answered_end_request(end_call) => {
                call.transfer.clone_from(&end_call.transfer);
                call.turn_end_clock_us = end_call.turn_end_clock_us;
                if let State::Attached(route) = state
                    && end_call.may_move()
                    && call.owner_number.is_some()
                    && self.evacuate_call(now, handle, route)
                {
                    return;
                }
                if end_call.is_shed() {
                    self.withhold_input(handle);
                }
                self.push_event(ClientEvent::EndRequested {
                    call: handle,
                    reason: end_call.reason(),
                });
            }
            _ => {}
        }
    }

    fn handle_opened(&mut self, now: Timestamp, handle: CallHandle, route: Route, opened: &Opened) {
        let credentials = copy_credentials(opened.call_id, &opened.resume_token);
        let call = &mut self.calls[handle.index()];
        call.identity = Identity::Admitted(credentials.clone());
        call.lease.extend_from(call.lease.requested_at);
        self.push_event(ClientEvent::Opened {
            call: handle,
            credentials,
        });
        self.attach_call(now, handle, route);
    }

    fn handle_resumed(
        &mut self,
        now: Timestamp,
        handle: CallHandle,
        route: Route,
        resumed: &Resumed,
    ) {
        let call = &mut self.calls[handle.index()];
        if call.owner_number.is_some() {
            call.lease.extend_from(call.lease.requested_at);
        }
        if call.leg.is_some() {
            self.push_event(ClientEvent::Resumed {
                call: handle,
                term: resumed.term,
            });
            self.handle_ack(now, handle, resumed.next_sequence);
        } else {
            let leg = resumed.leg as u16;
            call.leg = Some(leg);
            for frame in self
                .retention
                .gather_frames(&mut call.unacknowledged_frames)
            {
                frame.leg = leg;
            }
            let carrier_state = Bytes::copy_from_slice(resumed.carrier_state());
            self.push_event(ClientEvent::Attached {
                call: handle,
                carrier_state,
            });
        }
        self.attach_call(now, handle, route);
    }

    /// Sends everything that is unacknowledged to the controller that has accepted the call.
    fn attach_call(&mut self, now: Timestamp, handle: CallHandle, route: Route) {
        let call = &mut self.calls[handle.index()];
        (call.state, call.withheld_from) = (State::Attached(route), None);
        call.late_acks_since = now;
        call.rebalance_target = None;
        call.tried_connections.clear();
        call.playout.reset_controller();
        let connection = &mut self.connections[route.connection_index];
        for (_, control) in &call.unacknowledged_controls {
            connection.push_control(route.stream, control.clone());
        }
        let frames = self
            .retention
            .gather_frames(&mut call.unacknowledged_frames);
        connection.push_frames(route.stream, &*frames);
    }

    #[inline]
    fn handle_ack(&mut self, now: Timestamp, handle: CallHandle, next_sequence: u32) {
        let call = &mut self.calls[handle.index()];
        let frame_count = next_sequence.min(call.next_sequence);
        if call.acknowledge_frames(now, frame_count, &mut self.retention, &mut self.metrics) {
            self.outputs
                .push_back(Output::Acknowledged(handle, frame_count));
        }
    }
}

/// Copies `resume_token`, because a slice would keep the receive buffer allocated for the call.
fn copy_credentials(call_id: CallId, resume_token: &[u8]) -> CallCredentials {
    CallCredentials {
        call_id,
        resume_token: Bytes::copy_from_slice(resume_token),
    }
}
