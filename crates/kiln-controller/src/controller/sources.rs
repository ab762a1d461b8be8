//! Connects each call's media paths to its clients, its log and its state machine.

use kiln_liveness::Purpose;
use kiln_media::{Attachment, Effect, Route};
use kiln_protocol::frame::CallerFrame;
use kiln_protocol::ingest::controller_control::Kind as Control;
use kiln_protocol::ingest::{
    Adopt, Adoptable, MoveRequested, RefusalReason, Resume, Resumed, SourceKind, SourceRole,
};
use kiln_protocol::record::PlayoutPosition;
use kiln_protocol::record::record::Kind;
use kiln_protocol::{Message, Timestamp};
use subtle::ConstantTimeEq;

use super::Controller;
use super::host::Removed;
use super::table::{Continuation, HostedCall};
use crate::clients::GatewayView;
use crate::error::ProtocolError;

/// Frames between updates of the point from which a new controller reads the call's audio.
const REPLAY_START_INTERVAL: u32 = 8;

impl HostedCall {
    pub fn build_adoption(&self) -> Adopt {
        Adopt {
            call_id: self.call_id,
            resume_token: self.resume_token.clone(),
            carrier_state: self.carrier_state.clone().unwrap_or_default(),
            ..Default::default()
        }
    }
}

impl Controller {
    pub(super) fn build_attachment(&self, route: Route, resume: &Resume) -> Attachment {
        let client = &self.clients[route.client_index as usize];
        let attach = resume.attach.unwrap_or_default();
        Attachment {
            route,
            source: resume.leg,
            kind: attach.kind(),
            gateway: client.gateway_name.clone().unwrap_or_default(),
            instance_id: client.instance_id,
            source_key: attach.source_key,
            age_ms: attach.age_ms,
            resume_counter: resume.resume_counter,
            acknowledged_count: resume.acknowledged_count(),
            played: PlayoutPosition {
                epoch: resume.played_epoch,
                frame_count: resume.played_frame_count,
            },
        }
    }

    /// Attaches the source of `resume` to a call whose takeover, if any, has completed.
    pub(super) fn attach_source(
        &mut self,
        index: usize,
        route: Route,
        resume: &Resume,
    ) -> Result<(), Removed> {
        // The source may be that of the backlog, and resends from the frames that have been handled.
        if let Err(removed) = self.handle_late_backlog(index) {
            self.clients
                .refuse_stream(route, RefusalReason::Unavailable);
            return Err(removed);
        }
        let attachment = self.build_attachment(route, resume);
        let (hosted, now) = (&mut self.calls[index], self.context.now);
        // A carrier identifies the call of a copy by its id alone.
        let is_authorized = bool::from(hosted.resume_token.ct_eq(&resume.resume_token))
            || attachment.kind == SourceKind::Redundant
                && !attachment.gateway.is_empty()
                && resume.resume_token.is_empty();
        let result = if hosted.resume_token.is_empty() {
            Err(RefusalReason::Unavailable)
        } else if is_authorized
            && hosted.shed.is_some()
            && resume.leg.is_none()
            && attachment.kind != SourceKind::Redundant
        {
            Err(match attachment.kind {
                SourceKind::Stream => RefusalReason::Shed,
                _ => RefusalReason::Superseded,
            })
        } else if is_authorized {
            let view = GatewayView {
                clients: &self.clients,
                call: hosted.call.as_deref(),
                now,
            };
            (hosted.paths).attach_source(now, &attachment, &view, &mut self.media_effects)
        } else {
            Err(RefusalReason::UnknownCall)
        };
        match result {
            Ok(()) => {
                // A retried webhook continues the call, however late the retry is.
                if (hosted.frame_count, resume.leg, attachment.kind)
                    == (0, None, SourceKind::Stream)
                    && let Some(call) = &mut hosted.call
                {
                    call.restart_resume_timeout(&self.context);
                }
                self.clients[route.client_index as usize].set_call_index(route.stream, Some(index))
            }
            Err(reason) => self.clients.refuse_stream(route, reason),
        }
        self.advance_paths(index)
    }

    /// Lets the paths of a call act on their inputs.
    pub(super) fn advance_paths(&mut self, index: usize) -> Result<(), Removed> {
        let hosted = self.calls.get_mut(index).ok_or(Removed)?;
        let (now, Some(call)) = (self.context.now, hosted.call.as_deref()) else {
            return Ok(());
        };
        let view = GatewayView {
            clients: &self.clients,
            call: Some(call),
            now,
        };
        hosted.paths.advance(now, &view, &mut self.media_effects);
        self.apply_media_effects(index)
    }

    /// Passes one source's `frames` to the paths of a call.
    #[inline]
    pub(super) fn handle_frames(
        &mut self,
        index: usize,
        client_index: usize,
        frames: &[CallerFrame],
    ) -> Result<(), ProtocolError> {
        let Some(hosted @ HostedCall { call: Some(_), .. }) = self.calls.get_mut(index) else {
            return Ok(());
        };
        if (hosted.shed.as_mut()).is_some_and(|shed| shed.defer_frames(client_index, frames)) {
            return Ok(());
        }
        let now = self.context.now;
        let view = GatewayView {
            clients: &self.clients,
            call: hosted.call.as_deref(),
            now,
        };
        let frames = (hosted.paths).push_frames(
            now,
            client_index as u32,
            frames,
            &view,
            &mut self.media_effects,
        )?;
        if self.media_effects.is_empty() && !frames.is_empty() {
            _ = self.append_frames(index, frames);
        } else {
            if !frames.is_empty() {
                self.media_effects
                    .insert(0, Effect::AppendFrames(frames.to_vec()));
            }
            _ = self.apply_media_effects(index);
        }
        Ok(())
    }

    /// Appends `frames` to a call's log, then passes them to the call.
    #[inline]
    fn append_frames(&mut self, index: usize, frames: &[CallerFrame]) -> Result<(), Removed> {
        let hosted = &mut self.calls[index];
        if let Err(error) = self.writer.append_frames(hosted.handle, frames) {
            return Err(self.handle_append_failure(index, error));
        }
        hosted.frame_count += frames.len() as u32;
        self.metrics.caller_frames += frames.len() as u64;
        self.drive_call(index, |call, context| call.handle_frames(frames, context))?;
        // After the call's records are appended, because the replay start depends on them.
        let hosted = &self.calls[index];
        if hosted.frame_count % REPLAY_START_INTERVAL < frames.len() as u32
            && let Some(call) = &hosted.call
        {
            let start = call
                .get_replay_start()
                .min(hosted.paths.merger().get_replay_start());
            self.writer.set_replay_start(hosted.handle, start);
        }
        Ok(())
    }

    fn apply_media_effects(&mut self, index: usize) -> Result<(), Removed> {
        let mut effects = std::mem::take(&mut self.media_effects);
        // The paths have already dropped the playout route, so a `Pause` that an earlier effect causes would be lost.
        if let Some(position) =
            (effects.iter()).position(|effect| matches!(effect, Effect::SuspendPlayout(_)))
        {
            effects[..=position].rotate_right(1);
        }
        let mut remaining = effects.drain(..);
        let result = remaining.try_for_each(|effect| self.apply_media_effect(index, effect));
        // The paths have forgotten these routes, so the removal of the call has not released them.
        for effect in remaining {
            if let Effect::Release(route, terminal) = effect {
                self.clients.release_stream(route, terminal);
            }
        }
        self.media_effects = effects;
        result?;
        self.send_acknowledgements(index);
        self.drive_call(index, |_, _| {})
    }

    #[inline]
    pub(super) fn send_acknowledgements(&mut self, index: usize) {
        let hosted = &mut self.calls[index];
        hosted
            .paths
            .acknowledge_frames(hosted.durable_frame_count, |client_index, ack| {
                self.clients[client_index as usize].push_ack(ack)
            });
    }

    fn apply_media_effect(&mut self, index: usize, effect: Effect) -> Result<(), Removed> {
        match effect {
            Effect::AppendFrames(frames) => self.append_frames(index, &frames)?,
            Effect::AppendRecord(kind) => self.append_media_record(index, *kind)?,
            Effect::Accept {
                route,
                source,
                next_sequence,
            } => {
                let hosted = &self.calls[index];
                let resumed = Resumed {
                    term: hosted.call.as_ref().map_or(0, |call| call.get_epoch().term),
                    leg: source,
                    next_sequence,
                    carrier_state: hosted.carrier_state.clone().filter(|_| source > 0),
                };
                self.clients.send_control(route, Control::Resumed(resumed));
                if source == 0 && hosted.carrier_state.is_some() {
                    self.clients
                        .send_control(route, Control::Adoptable(Adoptable {}));
                }
            }
            Effect::Announce(route, mut state) => {
                if state.role() == SourceRole::Owner && state.owner_number() > 0 {
                    let hosted = &self.calls[index];
                    state.carrier_state = hosted.carrier_state.clone();
                    state.is_speech_interrupted = (hosted.call.as_ref())
                        .map(|call| call.is_speech_interrupted(self.context.now));
                }
                if self.clients[route.client_index as usize].instance_id != 0 {
                    self.clients
                        .send_control(route, Control::SourceState(state));
                }
            }
            Effect::Release(route, terminal) => self.clients.release_stream(route, terminal),
            Effect::SuspendPlayout(route) => self.suspend_playout(index, route)?,
            Effect::ResumePlayout {
                played,
                is_new_owner,
            } => {
                self.reserve_slot(index);
                self.drive_call(index, |call, context| {
                    call.resume_playout(played, is_new_owner, context)
                })?
            }
            // The owner plays its apology without a lease, so only the end of its connection replaces it.
            Effect::InviteOwner { owner: Some(_), .. } if self.calls[index].shed.is_some() => {}
            Effect::InviteOwner {
                owner,
                excluded,
                standby,
                has_owner_failed,
                is_owner_silent,
            } => {
                let adoption = Adopt {
                    is_owner_silent: Some(is_owner_silent),
                    cause: Some(self.calls[index].find_move_cause(has_owner_failed).into()),
                    is_carrier_unheard: owner
                        .map(|route| self.clients.is_carrier_unheard(route.client_index as usize)),
                    ..self.calls[index].build_adoption()
                };
                if has_owner_failed && self.calls[index].frame_count == 0 {
                    self.report_unanswered_call(&adoption);
                }
                self.invite_gateway(adoption, owner, &excluded, standby, has_owner_failed);
            }
            Effect::CloseLine(reason) => {
                self.prepare_hang_up(index, reason);
                let clock_us = self.calls[index].close_clock_us;
                self.drive_call(index, |call, context| {
                    context.client_clock_us =
                        context.client_clock_us.min(clock_us.unwrap_or(u64::MAX));
                    call.handle_close(reason, context)
                })?
            }
            Effect::KeepLogOpen(keeps_open) => {
                let hosted = &mut self.calls[index];
                hosted.has_open_source = keeps_open;
                let deadline = hosted.compute_log_close_time();
                self.drive_call(index, |call, context| {
                    call.defer_log_close(deadline);
                    call.handle_timeout(context);
                })?
            }
        }
        Ok(())
    }

    fn append_media_record(&mut self, index: usize, kind: Kind) -> Result<(), Removed> {
        let mut owner_number = None;
        match &kind {
            Kind::OwnerChanged(owner) => {
                owner_number = Some(owner.number);
                self.metrics.owner_changes += 1;
            }
            Kind::LegStarted(_) => self.metrics.source_changes += 1,
            Kind::LateFrames(late) => {
                self.metrics.late_frames += (late.frames.len() / size_of::<CallerFrame>()) as u64
            }
            _ => {}
        }
        let continuation = Continuation::ConfirmMediaRecord { owner_number };
        self.append_host_record(index, kind.clone(), Some(continuation))?;
        self.drive_call(index, |call, context| {
            call.handle_media_record(&kind, context)
        })
    }

    /// Lets any gateway object to the redirect of a call that never had audio.
    fn report_unanswered_call(&mut self, adoption: &Adopt) {
        for (_, client) in self.clients.iter_mut() {
            if client.is_live && client.gateway_name.is_some() && !adoption.carrier_state.is_empty()
            {
                client.push_unanswered_call(adoption.clone());
            }
        }
    }

    /// Asks the best other gateway to take a call. Without one that is better than a working owner's,
    /// the call stays.
    fn invite_gateway(
        &mut self,
        mut adoption: Adopt,
        owner: Option<Route>,
        excluded: &[Route],
        standby: Option<Route>,
        has_owner_failed: bool,
    ) {
        let [owner_index, standby_index] =
            [owner, standby].map(|route| route.map(|route| route.client_index as usize));
        let purpose = (owner_index.filter(|_| !has_owner_failed))
            .and_then(|index| self.clients.find_move_purpose(index))
            .unwrap_or(Purpose::Failover);
        let excluded_indexes: Vec<_> = excluded
            .iter()
            .map(|route| route.client_index as usize)
            .collect();
        // Starved gateways are silent in turn, so a silent one is replaced only while another is stable.
        let is_stable = |(index, _)| {
            self.clients.monitor.is_stable(index) && !excluded_indexes.contains(&index)
        };
        if has_owner_failed && owner.is_some() && !self.clients.iter().any(is_stable) {
            return;
        }
        let target_index = [standby_index, None].into_iter().find_map(|only_index| {
            self.clients.choose_gateway(purpose, |index| {
                excluded_indexes.contains(&index) || only_index.is_some_and(|only| only != index)
            })
        });
        let Some(target_index) = target_index else {
            return;
        };
        let reason = owner_index.and_then(|index| self.clients.monitor.get_avoidance_reason(index));
        tracing::debug!(call_id = %adoption.call_id, ?purpose, ?reason, "inviting another gateway");
        // Closing the stream starts a redirect too, which a requested one would restart.
        if let Some(route) = owner.filter(|route| self.clients[route.client_index as usize].is_live)
            && (self.calls.find_index(adoption.call_id)).is_none_or(|index| {
                !self.calls[index]
                    .paths
                    .is_redirect_pending(self.context.now)
            })
        {
            self.clients
                .send_control(route, Control::MoveRequested(MoveRequested {}));
        }
        if !adoption.carrier_state.is_empty() {
            adoption.is_optional = Some(!matches!(purpose, Purpose::Failover));
            self.clients[target_index].count_invitation();
            self.clients[target_index].push_adoption(adoption);
            self.metrics.adoption_requests += 1;
        }
    }

    /// Lets the calls of each client that has failed, or that should lose its calls, look for another owner.
    pub(super) fn check_gateways(&mut self) {
        let calls: Vec<_> = (self.clients.iter())
            .filter(|(index, client)| {
                !client.is_live || self.clients.find_move_purpose(*index).is_some()
            })
            .flat_map(|(client_index, client)| {
                let indexes = client.list_call_indexes().into_iter();
                indexes.map(move |index| (index, client_index as u32))
            })
            .collect();
        for (index, client_index) in calls {
            if (self.calls.get_mut(index))
                .is_some_and(|hosted| !hosted.paths.has_left_client(client_index))
            {
                _ = self.advance_paths(index);
            }
        }
    }

    /// Logs the carrier state with the resume token, which the controller of an orphan has no other source for.
    pub(super) fn append_carrier_state(
        &mut self,
        index: usize,
        continuation: Option<Continuation>,
    ) -> Result<(), Removed> {
        let state = self.calls[index].build_adoption().encode_to_vec();
        self.append_host_record(index, Kind::CarrierState(state.into()), continuation)
    }
}

impl HostedCall {
    pub fn compute_log_close_time(&self) -> Timestamp {
        if self.has_open_source {
            Timestamp::MAX
        } else {
            self.hang_up_confirmed_at
        }
    }
}
