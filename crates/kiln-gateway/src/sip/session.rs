//! One dialog's task. `session/invite.rs` has the offers and answers, `session/transfer.rs` REFER.

mod adoption;
mod answer;
mod invite;
mod outbound;
mod overflow;
mod pending_move;
mod probe;
#[cfg(test)]
mod tests;
mod transfer;

use std::sync::Arc;

use kiln_protocol::CallId;
use kiln_protocol::record::CloseReason;
use rsipstack::sip::{Header, Method, Request, Response, StatusCode, StatusCodeKind};
use rsipstack::transaction::Transaction;
use rsipstack::transport::SipConnection;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

pub(super) use self::adoption::adopt_call;
pub(super) use self::answer::answer_call;
use self::pending_move::{MoveEvent, PendingMove};
use self::probe::ProbeSupport;
use self::transfer::Transfer;
use super::build_header;
use super::client::{
    RequestOptions, UnknownOutcome, exchange_request, read_retry_delay, wait_until,
};
use super::dialog::{Dialog, read_sequence};
use super::key_queue::KeyQueue;
use super::limits::PendingInvite;
use super::sdp::Negotiation;
use super::server::{DialogQueue, SipServer, send_capabilities, send_reply};
use super::session_timer::SessionTimer;
use super::transport::Protocol;
use crate::leg::{Command, Leg, LegEvent, LegOutcome};
use crate::overflow::Caller;
use crate::rtp::{ConfirmedSource, UNORDERED_KEY};

/// How long RTP is still accepted after a BYE, which may have overtaken it.
const LAST_PACKET_DELAY: std::time::Duration = std::time::Duration::from_millis(150);
/// How long after a rejected BYE the carrier's packets show whether the call has moved.
const MEDIA_CHECK_DELAY: std::time::Duration = std::time::Duration::from_secs(1);
const MEDIA_CHECK_COUNT: u32 = 5;
/// How long a BYE is repeated while its rejections have `Retry-After`.
const MAX_BYE_DELAY: std::time::Duration = std::time::Duration::from_secs(120);
/// How long a response waits for a controller to confirm that this gateway is the owner.
const OWNERSHIP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);

/// What a replacement gateway needs to continue the dialog.
#[derive(Clone, Deserialize, Serialize)]
pub(crate) struct SessionState {
    pub(super) dialog: Dialog,
    negotiation: Negotiation,
    protocol: Protocol,
    timer: Option<SessionTimer>,
    /// The carrier has accepted a REFER and has not reported its outcome.
    #[serde(default)]
    has_pending_refer: bool,
    /// A transfer has timed out, and the REFERs below this CSeq may still report their outcomes.
    #[serde(default)]
    first_live_refer: u32,
    /// The CSeq and the attempt of the latest REFERs to desks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    refer_attempts: Vec<(u32, u32)>,
    /// The carrier sends RTP during silence too.
    #[serde(default)]
    is_source_continuous: bool,
    /// It has sent a long silence, and has never paused.
    #[serde(default)]
    sends_all_silence: bool,
    confirmed_source: Option<ConfirmedSource>,
    #[serde(default)]
    probe_support: ProbeSupport,
    /// For the overflow policy. Absent in the state of an earlier release.
    caller: Option<Caller>,
    /// The owners that the dialog had in earlier calls, whose CSeq ranges are used.
    #[serde(default)]
    owner_offset: u16,
}

impl SessionState {
    fn new(dialog: Dialog, negotiation: Negotiation, protocol: Protocol) -> Self {
        Self {
            dialog,
            negotiation,
            protocol,
            timer: None,
            has_pending_refer: false,
            first_live_refer: 0,
            refer_attempts: Vec::new(),
            is_source_continuous: false,
            sends_all_silence: false,
            confirmed_source: None,
            probe_support: ProbeSupport::default(),
            caller: None,
            owner_offset: 0,
        }
    }
}

enum Wakeup {
    Input(Input),
    Leg(LegEvent),
    Move(MoveEvent),
    KeysDue,
    ReinviteDue,
    TransferExpired,
    ReferDue,
    SessionExpired,
}

pub(super) enum Input {
    Request(Box<Transaction>),
    /// The ACK for our 2xx, or `None` if it timed out.
    Ack {
        request: Option<Box<Request>>,
        carries_answer: bool,
    },
    /// The final response to our request, or `None` if the request could not be sent.
    Response(Method, Option<Box<Response>>),
    /// Our re-INVITE has a provisional response.
    Progress,
    ProbeResult {
        is_answered: bool,
    },
}

struct Session {
    server: Arc<SipServer>,
    queue: DialogQueue,
    leg: Leg,
    /// `None` while the leg is local.
    call_id: Option<CallId>,
    state: SessionState,
    keys: KeyQueue,
    /// The TCP or TLS connection of the carrier's last request.
    connection: Option<SipConnection>,
    rtp_port: u16,
    is_adopted: bool,
    /// The carrier has this gateway's media address.
    is_established: bool,
    /// Our offer, in a request or a response, has no answer yet.
    is_offer_pending: bool,
    /// The pending offer is from an earlier ownership, so a rival's may still overrule it.
    is_offer_stale: bool,
    /// When to send a re-INVITE, for a session refresh or after a collision.
    reinvite_at: Option<Instant>,
    /// Our re-INVITEs that the carrier has rejected since the last refresh of the session.
    rejection_count: u32,
    role: Role,
    pending_move: Option<PendingMove>,
    expires_at: Option<Instant>,
    /// Present until the ACK of the call's answer.
    pending_invite: Option<PendingInvite>,
    phase: Phase,
    /// The desk of `Phase::Transferring`.
    desk: Option<Box<crate::desk::Desk>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    /// The call's log lets this gateway send re-INVITEs.
    Owner,
    Standby,
    /// The dialog is a recording session, whose end does not end the call.
    Copy,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Active,
    /// A REFER has no outcome yet, and the call is on hold.
    Transferring(Transfer),
    /// The call has left the event loop, and a last REFER has no outcome yet.
    Rescuing(Transfer),
    /// A BYE was sent or received, and the call is leaving the event loop.
    Terminating,
    /// Our BYE has no response yet.
    HangingUp {
        is_platform_failure: bool,
    },
    Ended,
}

impl Phase {
    /// Returns whether a BYE was sent or received.
    fn is_terminated(self) -> bool {
        matches!(
            self,
            Self::Terminating | Self::HangingUp { .. } | Self::Ended
        )
    }

    fn has_leg(self) -> bool {
        !matches!(
            self,
            Self::Rescuing(_) | Self::HangingUp { .. } | Self::Ended
        )
    }

    fn get_transfer(self) -> Option<Transfer> {
        match self {
            Self::Transferring(transfer) | Self::Rescuing(transfer) => Some(transfer),
            _ => None,
        }
    }
}

impl Session {
    fn new(
        server: Arc<SipServer>,
        queue: DialogQueue,
        leg: Leg,
        call_id: Option<CallId>,
        state: SessionState,
    ) -> Self {
        Self {
            server,
            queue,
            leg,
            call_id,
            keys: KeyQueue::new(state.dialog.remote_sequence),
            connection: None,
            rtp_port: 0,
            is_adopted: false,
            is_established: false,
            is_offer_pending: false,
            is_offer_stale: false,
            reinvite_at: None,
            rejection_count: 0,
            role: if state.negotiation.is_recording {
                Role::Copy
            } else {
                Role::Owner
            },
            state,
            pending_move: None,
            expires_at: None,
            pending_invite: None,
            phase: Phase::Active,
            desk: None,
        }
    }

    async fn run(mut self) {
        while self.phase != Phase::Ended {
            match self.wait_for_wakeup().await {
                Wakeup::Leg(LegEvent::Ended(LegOutcome::Failed)) if self.role != Role::Copy => {
                    Box::pin(self.serve_dropped_caller()).await
                }
                wakeup => self.handle_wakeup(wakeup).await,
            }
        }
    }

    /// Dropping the future loses nothing.
    async fn wait_for_wakeup(&mut self) -> Wakeup {
        let transfer = self.phase.get_transfer();
        tokio::select! {
            Some(input) = self.queue.receiver.recv() => Wakeup::Input(input),
            event = self.leg.next_event(), if self.phase.has_leg() => Wakeup::Leg(event),
            event = PendingMove::wait_for_event(&mut self.pending_move) => Wakeup::Move(event),
            () = wait_until(self.keys.deadline) => Wakeup::KeysDue,
            () = wait_until(self.reinvite_at) => Wakeup::ReinviteDue,
            () = wait_until(transfer.map(|transfer| transfer.expires_at)) => Wakeup::TransferExpired,
            () = wait_until(transfer.and_then(|transfer| transfer.retry_at)) => Wakeup::ReferDue,
            () = wait_until(self.expires_at) => Wakeup::SessionExpired,
        }
    }

    async fn handle_wakeup(&mut self, wakeup: Wakeup) {
        match wakeup {
            Wakeup::Input(input) => self.handle_input(input).await,
            Wakeup::Leg(event) => self.handle_leg_event(event).await,
            Wakeup::Move(event) => self.handle_move_event(event).await,
            Wakeup::KeysDue => {
                let keys = self.keys.handle_timeout();
                self.press_keys(keys).await;
            }
            Wakeup::ReinviteDue => self.send_reinvite().await,
            Wakeup::TransferExpired => self.handle_transfer_timeout().await,
            Wakeup::ReferDue => self.repeat_refer(),
            Wakeup::SessionExpired => {
                (self.expires_at, self.pending_move) = (None, None);
                self.close_call(CloseReason::Lost).await;
            }
        }
    }

    async fn handle_input(&mut self, input: Input) {
        match input {
            Input::Request(transaction) => self.handle_request(transaction).await,
            Input::Response(Method::Bye, response) => {
                self.handle_bye_response(response.as_deref()).await
            }
            _ if matches!(self.phase, Phase::HangingUp { .. }) => {}
            Input::Ack {
                request: Some(ack),
                carries_answer,
            } => self.handle_ack(&ack, carries_answer).await,
            Input::Ack {
                request: None,
                carries_answer,
            } => self.handle_missing_ack(carries_answer).await,
            Input::Response(Method::Invite, response) => {
                self.handle_reinvite_response(response.as_deref()).await
            }
            Input::Response(Method::Refer, response)
                if !response.as_deref().is_some_and(is_success) =>
            {
                self.handle_refer_rejection(response.as_deref().and_then(read_retry_delay))
                    .await
            }
            Input::Response(Method::Refer, _) if matches!(self.phase, Phase::Transferring(_)) => {
                self.state.has_pending_refer = true;
                self.save_state().await;
            }
            Input::Response(..) => {}
            Input::Progress => self.report_move().await,
            Input::ProbeResult { is_answered } => self.handle_probe_result(is_answered).await,
        }
    }

    async fn handle_request(&mut self, transaction: Box<Transaction>) {
        if self.phase.is_terminated() {
            return send_reply(transaction, StatusCode::CallTransactionDoesNotExist, None);
        }
        let request = &transaction.original;
        let (sequence, is_info) = (read_sequence(request), request.method == Method::Info);
        if !(self.state.dialog.accept_sequence(sequence)
            || is_info && self.keys.is_awaited(sequence))
        {
            let has_key = is_info && super::info::read_key(request).is_some();
            self.record_request(sequence, has_key.then_some(UNORDERED_KEY))
                .await;
            return send_reply(transaction, StatusCode::ServerInternalError, None);
        }
        if !is_info {
            // The keys that wait precede a hold or a hang-up.
            self.record_request(sequence, None).await;
            let keys = self.keys.flush_keys();
            self.press_keys(keys).await;
        }
        if Protocol::from_connection(transaction.connection.as_ref()) == self.state.protocol {
            self.connection = transaction.connection.clone();
        }
        match transaction.original.method {
            Method::Invite | Method::Update => self.handle_session_update(transaction).await,
            Method::Notify => self.handle_notify(transaction).await,
            Method::PRack => send_reply(transaction, StatusCode::OK, None),
            Method::Info => {
                let key = super::info::answer_info(transaction);
                self.record_request(sequence, key).await;
            }
            Method::Bye => {
                // Some carriers complete a transfer with a BYE and no final NOTIFY.
                let reason = (self.phase.get_transfer())
                    .map_or(CloseReason::CallerHungUp, |transfer| transfer.reason);
                self.phase = if self.phase.has_leg() {
                    Phase::Terminating
                } else {
                    Phase::Ended
                };
                send_reply(transaction, StatusCode::OK, None);
                tokio::time::sleep(LAST_PACKET_DELAY).await;
                self.close_call(reason).await;
            }
            _ => send_capabilities(transaction),
        }
    }

    async fn record_request(&mut self, sequence: u32, key: Option<u8>) {
        let keys = self.keys.push_request(Instant::now(), sequence, key);
        self.press_keys(keys).await;
    }

    async fn press_keys(&self, keys: Vec<u8>) {
        for key in keys {
            self.leg.send_command(Command::PressKey(key)).await;
        }
    }

    async fn handle_leg_event(&mut self, event: LegEvent) {
        match event {
            LegEvent::TransferRequested(reason, desk) => self.start_transfer(reason, desk).await,
            LegEvent::Ended(_) if self.role == Role::Copy => self.send_bye(false),
            LegEvent::Ended(LegOutcome::Moved) => {
                self.server.record_moved_dialog(&self.state.dialog.key);
                self.phase = Phase::Ended;
            }
            LegEvent::Ended(outcome) => self.send_bye(outcome != LegOutcome::Completed),
            LegEvent::OwnershipChanged(ownership) => self.handle_ownership(ownership).await,
            LegEvent::ContinuityChanged(is_continuous) => {
                self.state.is_source_continuous = is_continuous;
                self.save_state().await;
            }
            LegEvent::SuppressionChanged { sends_all_silence } => {
                self.state.sends_all_silence = sends_all_silence;
                self.save_state().await;
            }
            LegEvent::SourceConfirmed(source) => {
                self.state.confirmed_source = Some(source);
                self.save_state().await;
            }
            LegEvent::ProbeRequested => self.send_probe(),
            LegEvent::Started(_)
            | LegEvent::LocalStarted
            | LegEvent::PromptFinished
            | LegEvent::KeyPressed(_)
            | LegEvent::CopyChanged(_)
            | LegEvent::StateSaved => {}
        }
    }

    /// Closes the call in the log. The BYE, if one is due, follows the end of the leg.
    async fn close_call(&self, reason: CloseReason) {
        self.leg.send_command(Command::Close(reason)).await;
    }

    /// Ends the dialog. The event loop logs the caller's RTP until the session has ended.
    fn send_bye(&mut self, is_platform_failure: bool) {
        if !std::mem::replace(&mut self.phase, Phase::Ended).is_terminated() {
            if self.role != Role::Copy {
                self.phase = Phase::HangingUp {
                    is_platform_failure,
                };
            }
            self.send_request(
                Method::Bye,
                build_bye_headers(is_platform_failure),
                Vec::new(),
            );
        }
    }

    /// A 500 means that another gateway has raised the CSeq. If the audio still comes here, its
    /// re-INVITE has failed, and the caller would stay on a silent line.
    async fn handle_bye_response(&mut self, response: Option<&Response>) {
        let Phase::HangingUp {
            is_platform_failure,
        } = std::mem::replace(&mut self.phase, Phase::Ended)
        else {
            return;
        };
        if response.is_none_or(|response| response.status_code.code() != 500) {
            return;
        }
        self.server.record_moved_dialog(&self.state.dialog.key);
        let check_start = kiln_net::read_clock() + MEDIA_CHECK_DELAY;
        for _ in 0..MEDIA_CHECK_COUNT {
            tokio::time::sleep(MEDIA_CHECK_DELAY).await;
            if self.leg.has_media_since(check_start).await {
                self.state.dialog.start_owner(u16::MAX);
                return self.send_request(
                    Method::Bye,
                    build_bye_headers(is_platform_failure),
                    Vec::new(),
                );
            }
        }
    }

    /// Runs a client transaction in the background. Its final response becomes an [`Input`].
    fn send_request(&mut self, method: Method, headers: Vec<Header>, body: Vec<u8>) {
        let mut request = self
            .state
            .dialog
            .build_request(method, headers.clone(), body);
        if self.server.credential.is_some() {
            self.state.dialog.skip_sequence();
        }
        let (server, inputs) = (self.server.clone(), self.queue.sender.clone());
        let (protocol, connection) = (self.state.protocol, self.connection.clone());
        // A BYE is the dialog's last request, so its repetitions can take the next CSeq numbers.
        let mut last_dialog = (method == Method::Bye).then(|| self.state.dialog.clone());
        tokio::spawn(async move {
            let deadline = Instant::now() + MAX_BYE_DELAY;
            let report_progress = || {
                if method == Method::Invite {
                    _ = inputs.try_send(Input::Progress);
                }
            };
            let response = loop {
                let options = RequestOptions {
                    credential: server.credential.as_ref(),
                    cancel_at: None,
                    report_progress: &report_progress,
                };
                let response = exchange_request(
                    &server.transport,
                    request,
                    protocol,
                    connection.clone(),
                    options,
                )
                .await;
                let retry_at = (response.as_ref().ok().and_then(read_retry_delay))
                    .map(|delay| Instant::now() + delay);
                let (Some(dialog), Some(retry_at)) =
                    (&mut last_dialog, retry_at.filter(|time| *time < deadline))
                else {
                    break response;
                };
                sleep_until(retry_at).await;
                request = dialog.build_request(method, headers.clone(), Vec::new());
                dialog.skip_sequence();
            }
            .inspect_err(|error| tracing::warn!(%method, %error, "cannot send a SIP request"));
            // A NOTIFY or its timeout decides the transfer.
            if response
                .as_ref()
                .is_err_and(|error| error.is::<UnknownOutcome>())
            {
                return;
            }
            // The session may have ended, as it has after a BYE.
            let _ = inputs
                .send(Input::Response(method, response.ok().map(Box::new)))
                .await;
        });
    }
}

fn build_bye_headers(is_platform_failure: bool) -> Vec<Header> {
    Vec::from_iter(is_platform_failure.then(|| build_header("Reason", "SIP;cause=503")))
}

fn is_success(response: &Response) -> bool {
    response.status_code.kind() == StatusCodeKind::Successful
}
