//! Handles a client's uplink: opens, closes and caller frames.

use bytes::Bytes;
use kiln_call::Call;
use kiln_media::Route;
use kiln_protocol::frame::{CallerFrame, UplinkFrame, parse_packed};
use kiln_protocol::ingest::client_control::Kind;
use kiln_protocol::ingest::{Uplink, controller_control};
use kiln_protocol::record::{CloseReason, TermStarted, record};
use kiln_protocol::{ConnectionId, Message};

use super::Controller;
use super::host::Removed;
use super::table::{Continuation, HostedCall};
use crate::error::ProtocolError;

const MAX_CALLER_NUMBER_BYTES: usize = 256;
const MAX_RESUME_TOKEN_BYTES: usize = 256;
const MAX_CARRIER_STATE_BYTES: usize = 64 << 10;
const MAX_LATE_PACKET_BYTES: usize = 2048;
/// Calls handled between two prefetch stages of a call; this takes about one memory latency.
const PREFETCH_DISTANCE: usize = 3;
const PREFETCH_STAGE_COUNT: usize = 3;
const NO_POSITION: u32 = u32::MAX;

/// Groups an uplink's frames by call, so that a call sees all its input before it emits audio.
#[derive(Default)]
pub(super) struct FrameGroups {
    /// `(call index, position of its first frame)`.
    heads: Vec<(u32, u32)>,
    /// For each frame, the position of its call's next frame.
    next_positions: Vec<u32>,
    /// For each call index, the position of its last frame so far; `NO_POSITION` between uplinks.
    last_positions: Vec<u32>,
    /// Holds the frames of a call that has more than one.
    gathered: Vec<CallerFrame>,
}

impl FrameGroups {
    fn group_frames(
        &mut self,
        frames: &[UplinkFrame],
        get_call_index: impl Fn(u32) -> Option<usize>,
    ) {
        self.heads.clear();
        self.next_positions.clear();
        self.next_positions.resize(frames.len(), NO_POSITION);
        for (position, frame) in (0..).zip(frames) {
            let Some(call_index) = get_call_index(frame.stream) else {
                continue;
            };
            if self.last_positions.len() <= call_index {
                self.last_positions.resize(call_index + 1, NO_POSITION);
            }
            match std::mem::replace(&mut self.last_positions[call_index], position) {
                NO_POSITION => self.heads.push((call_index as u32, position)),
                previous => self.next_positions[previous as usize] = position,
            }
        }
        for (call_index, _) in &self.heads {
            self.last_positions[*call_index as usize] = NO_POSITION;
        }
    }

    #[inline]
    fn get_group<'a>(
        &'a mut self,
        frames: &'a [UplinkFrame],
        mut position: u32,
    ) -> &'a [CallerFrame] {
        if self.next_positions[position as usize] == NO_POSITION {
            return std::slice::from_ref(&frames[position as usize].frame);
        }
        self.gathered.clear();
        while position != NO_POSITION {
            self.gathered.push(frames[position as usize].frame);
            position = self.next_positions[position as usize];
        }
        &self.gathered
    }
}

fn check_length(field: &'static str, length: usize, limit: usize) -> Result<(), ProtocolError> {
    if length > limit {
        Err(ProtocolError::FieldTooLong {
            field,
            length,
            limit,
        })
    } else {
        Ok(())
    }
}

impl Controller {
    pub(super) fn handle_uplink(
        &mut self,
        client_index: usize,
        payload: Bytes,
    ) -> Result<(), ProtocolError> {
        let uplink = Uplink::decode(payload)?;
        let frames = parse_packed::<UplinkFrame>(&uplink.frames)?;
        self.clients
            .record_uplink(client_index, &uplink, self.context.now);
        for control in uplink.controls {
            if let Some(kind) = control.kind {
                self.handle_control(
                    Route {
                        client_index: client_index as u32,
                        stream: control.stream,
                    },
                    kind,
                )?;
            }
        }
        // The new clock covers this uplink's frames, so the controls above ran with the previous one.
        let client = &mut self.clients[client_index];
        client.clock_us = client.clock_us.max(uplink.clock_us);
        let mut groups = std::mem::take(&mut self.frame_groups);
        groups.group_frames(frames, |stream| client.get_call_index(stream));
        let is_gateway = client.gateway_name.is_some();
        for head_index in 0..groups.heads.len() {
            self.prefetch_calls(&groups.heads, head_index, is_gateway);
            let (call_index, position) = groups.heads[head_index];
            let group = groups.get_group(frames, position);
            for run in group.chunk_by(|left, right| left.leg == right.leg) {
                if !self.defer_late_frames(call_index as usize, client_index, run) {
                    self.handle_frames(call_index as usize, client_index, run)?;
                }
            }
        }
        self.frame_groups = groups;
        for call_id in uplink.waiting_moves {
            self.handle_waiting_move(client_index, call_id);
        }
        for confirmation in uplink.fence_confirmations {
            if let Some(index) = self.clients[client_index].get_call_index(confirmation.stream) {
                _ = self.handle_fence_confirmation(index, confirmation.serial);
            }
        }
        Ok(())
    }

    /// Prefetches for the calls that follow `heads[position]`, because the calls' state exceeds the
    /// level 2 cache. Each stage follows the pointers that the previous stage loaded.
    #[inline]
    fn prefetch_calls(&self, heads: &[(u32, u32)], position: usize, is_gateway: bool) {
        for stage in 0..PREFETCH_STAGE_COUNT {
            let last = position + (PREFETCH_STAGE_COUNT - stage) * PREFETCH_DISTANCE;
            let first = if position == 0 { 0 } else { last };
            for (index, _) in heads.iter().take(last + 1).skip(first) {
                if stage == 0 {
                    self.calls.prefetch_entry(*index as usize);
                } else if let HostedCall {
                    handle,
                    call: Some(call),
                    paths,
                    ..
                } = &self.calls[*index as usize]
                {
                    match stage {
                        1 => {
                            self.writer.prefetch_state(*handle);
                            call.prefetch_state();
                        }
                        _ => {
                            self.writer.prefetch_buffer(*handle);
                            call.prefetch_buffers();
                            if is_gateway {
                                paths.merger().prefetch_anchors();
                            }
                        }
                    }
                }
            }
        }
    }

    fn handle_control(&mut self, route: Route, kind: Kind) -> Result<(), ProtocolError> {
        let client = &self.clients[route.client_index as usize];
        match (kind, client.get_call_index(route.stream)) {
            (Kind::Open(open), _) => {
                client.check_stream_is_free(route.stream)?;
                check_length(
                    "caller_number",
                    open.caller_number.len(),
                    MAX_CALLER_NUMBER_BYTES,
                )?;
                self.handle_open(route, open);
            }
            (Kind::Resume(resume), _) => {
                client.check_stream_is_free(route.stream)?;
                check_length(
                    "resume_token",
                    resume.resume_token.len(),
                    MAX_RESUME_TOKEN_BYTES,
                )?;
                self.start_resume(route, resume);
            }
            (Kind::Detach(_), None) => self.cancel_ringing_call(route),
            // The stream's terminal message is still in flight.
            (_, None) => {}
            (Kind::Detach(_), Some(index)) => _ = self.detach_stream(index, route),
            // The client repeats these after `Resumed`.
            (_, Some(index)) if self.calls[index].takeover.is_some() => {}
            (Kind::RequestRelease(_), Some(index)) => self.handle_release_request(index),
            (Kind::OfferBacklog(_), Some(index)) => self.handle_backlog_offer(index, route),
            (Kind::Close(close), Some(index)) => {
                if let Some(attempt) = close.answered_attempt
                    && self
                        .drive_call(index, |call, context| {
                            call.handle_transfer_answer(attempt, context)
                        })
                        .is_err()
                {
                    return Ok(());
                }
                let hosted = &mut self.calls[index];
                if let Some(shed) = &mut hosted.shed {
                    shed.record_source_end();
                }
                hosted.close_clock_us = close
                    .clock_us
                    .filter(|_| hosted.paths.get_feed_route() == Some(route));
                let paths = &mut hosted.paths;
                let is_redirect =
                    close.may_be_redirect() && paths.is_redirect_possible(self.context.now);
                paths.end_source(
                    route,
                    close.frame_count,
                    (!is_redirect).then_some(close.reason()),
                );
                if is_redirect
                    && paths.can_signal(route)
                    && self.drive_call(index, Call::handle_stream_stop).is_err()
                {
                    return Ok(());
                }
                _ = self.advance_paths(index);
            }
            (Kind::EndSource(end), Some(index)) => {
                // No other stream continues a shed call.
                let reason = self.calls[index].shed.as_mut().map(|shed| {
                    shed.record_source_end();
                    CloseReason::PlatformFailure
                });
                let paths = &mut self.calls[index].paths;
                if end.has_timed_out() {
                    paths.record_stream_timeout(route);
                }
                paths.end_source(route, end.frame_count, reason);
                _ = self.advance_paths(index);
            }
            (_, Some(index)) if !self.calls[index].paths.can_signal(route) => {}
            (Kind::RenewLease(clock_us), Some(index)) => {
                let kind = record::Kind::LeaseRenewed(Default::default());
                _ = self.append_host_record(
                    index,
                    kind,
                    Some(Continuation::RenewLease { route, clock_us }),
                );
            }
            (Kind::Rewind(rewind), Some(index)) if rewind.is_interrupted() => {
                _ = self.drive_call(index, |call, context| {
                    call.handle_interruption(rewind.epoch, rewind.next_index, context)
                });
            }
            (Kind::Rewind(rewind), Some(index)) => {
                _ = self.drive_call(index, |call, context| {
                    call.handle_rewind(rewind.epoch, rewind.next_index, context)
                });
            }
            (Kind::TransferFailed(failure), Some(index)) => {
                _ = self.drive_call(index, |call, context| {
                    call.handle_transfer_failure(failure, context)
                })
            }
            (Kind::LatePacket(packet), Some(index)) => {
                check_length(
                    "late_packet.audio",
                    packet.audio.len(),
                    MAX_LATE_PACKET_BYTES,
                )?;
                _ = self.append_host_record(index, record::Kind::LatePacket(packet), None);
            }
            (Kind::CarrierState(state), Some(index)) => {
                check_length("carrier_state", state.len(), MAX_CARRIER_STATE_BYTES)?;
                // A slice would keep the receive buffer allocated for the whole call.
                let previous_state = self.calls[index]
                    .carrier_state
                    .replace(Bytes::copy_from_slice(&state));
                let continuation = previous_state
                    .is_none()
                    .then_some(Continuation::ConfirmAdoptable);
                _ = self.append_carrier_state(index, continuation);
            }
        }
        Ok(())
    }

    pub(super) fn append_term_start(&mut self, index: usize, term: u32) -> Result<(), Removed> {
        let started = TermStarted {
            term,
            controller: self.name.clone(),
            ..Default::default()
        };
        self.append_host_record(index, record::Kind::TermStarted(started), None)
    }

    /// Removes a closed connection. Its calls stay hosted until they are resumed or their resume deadline passes.
    pub(super) fn remove_client(&mut self, connection: ConnectionId) {
        let Some((client_index, client)) = self.clients.remove_client(connection) else {
            return;
        };
        let is_lost = |route: Route| route.client_index as usize == client_index;
        self.admission
            .ringing_calls
            .retain(|call| !is_lost(call.route));
        for index in client.list_call_indexes() {
            if let Some(hosted) = self.calls.get_mut(index) {
                // A takeover continues, because the replicas take seconds to report a removed call.
                if let Some(takeover) = &mut hosted.takeover {
                    takeover.route.take_if(|route| is_lost(*route));
                }
                hosted.paths.detach_routes(is_lost);
                _ = self.advance_paths(index);
            }
        }
    }

    /// The owner detaches in order to move the call. Any other source leaves it here.
    fn detach_stream(&mut self, index: usize, route: Route) -> Result<(), Removed> {
        let hosted = &mut self.calls[index];
        if hosted.takeover.is_none() && !hosted.paths.is_owner(route) {
            hosted.paths.detach_routes(|other| other == route);
            self.clients.release_stream(
                route,
                controller_control::Kind::Released(Default::default()),
            );
            return self.advance_paths(index);
        }
        if let Some((_, Continuation::ConfirmOpen)) = self.calls[index].continuations.front() {
            // Without the resume token, no client can continue the call.
            self.drive_call(index, |call, context| {
                call.handle_close(CloseReason::Lost, context)
            })?;
        }
        self.metrics.calls_detached += 1;
        Err(self.remove_call(index))
    }
}
