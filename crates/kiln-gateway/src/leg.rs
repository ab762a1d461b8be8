//! The interface between a signalling task and its call on the event loop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiln_client::{CallCredentials, Invitation};
use kiln_net::NodeHandle;
use kiln_protocol::ingest::TransferFailed;
use kiln_protocol::node::{Member, Role};
use kiln_protocol::record::CloseReason;
use kiln_protocol::{CallId, Timestamp};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};

use crate::desk::Desk;
use crate::overflow::SharedCapacity;
use crate::request_pacer::RequestPacer;
use crate::rtp::{ConfirmedSource, PORT_OBSERVATION_PERIOD, RtpParameters};
use crate::sip::SessionState;
use crate::twilio::TwilioStream;
use crate::waiting_moves::WaitingMove;

const OWNERSHIP_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const MEDIA_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const COMMAND_QUEUE_LENGTH: usize = 4096;
/// One slot is reserved for `Ended`; each other kind of event is outstanding at most twice.
pub const EVENT_QUEUE_LENGTH: usize = 16;

/// Names a call between signalling and the event loop.
pub type LegId = u64;

/// What a gateway logs so that another can continue the call. It never holds an SRTP key.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CarrierState {
    /// The next redirect reconnects the stream.
    TwilioStream {
        call_sid: String,
    },
    /// The next redirect dials `transfer_to`.
    TwilioTransfer(CloseReason),
    /// The next redirect dials the desk.
    TwilioDeskTransfer(CloseReason, Box<Desk>),
    /// Twilio retried the webhook, and its call continues under another id.
    TwilioDuplicate,
    Sip(Box<SessionState>),
}

impl CarrierState {
    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self)
            .expect("the state has only string keys")
            .into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok()
    }
}

/// How a call reaches the gateway.
#[allow(
    missing_docs,
    reason = "the names describe the undocumented variants and fields"
)]
pub enum CallSource {
    /// The call starts once `carrier_state` is durable. That is logged only after the admission,
    /// because an open that was retried leaves a second call, which must not be adopted.
    New {
        caller_number: String,
        dialled_number: Option<String>,
        playout_evidence: kiln_protocol::record::PlayoutEvidence,
        carrier_state: Option<Bytes>,
        /// The caller's turn in the overflow queue has come.
        has_waited: bool,
    },
    /// A caller who is not admitted. No controller learns of the call. `LocalStarted` or `Ended` follows.
    Local(LocalCaller),
    /// The carrier has chosen this gateway for a call in progress. Its stream becomes the owner.
    Adopted(CallCredentials),
    /// A controller has chosen this gateway. Ask the carrier to move at `OwnershipChanged`.
    Invited(Invitation),
    /// A copy of a call's audio. The resume token may be empty. Attach the media without a wait.
    Redundant(CallCredentials),
}

/// Why a caller needs a local leg, which decides the room that it needs.
#[derive(Clone, Copy)]
pub enum LocalCaller {
    /// She has dialled a full cluster.
    Refused,
    /// A free slot is held for her, so later callers who fill the queue must not keep her out.
    CalledBack,
    /// The leg replaces that of her failed call, and so adds no load.
    Dropped,
}

/// From signalling to the event loop.
#[allow(
    missing_docs,
    reason = "the names describe the undocumented variants and fields"
)]
pub enum Command {
    Start(CallSource, mpsc::Sender<LegEvent>),
    AttachStream(Box<TwilioStream>),
    /// Starts or changes the RTP session. The reply is the local port, or `None` if none is ready yet.
    ConfigureRtp(Box<RtpParameters>, oneshot::Sender<Option<u16>>),
    SaveState(Bytes),
    /// Keeps a call open, and its move with this gateway, while a request waits for the carrier.
    ReportMove(Box<WaitingMove>),
    /// A re-INVITE has its final response, of any status.
    CompleteReinvite,
    /// The reply is whether RTP or RTCP has arrived since that time.
    CheckMedia(Timestamp, oneshot::Sender<bool>),
    /// The reply is whether this source is the owner, or `None` if its lease has expired.
    CheckOwnership(oneshot::Sender<Option<bool>>),
    /// The outcome of a `ProbeRequested`.
    RecordProbe {
        is_answered: bool,
    },
    /// Replaces the prompt of a local call. `PromptFinished` follows.
    PlayPrompt(Arc<[kiln_protocol::Audio]>),
    /// Sends no more audio, because another leg of this gateway serves the caller.
    StopPlayout,
    /// A key from a SIP `INFO` request.
    PressKey(u8),
    /// The carrier is ringing the transfer target; the call is on hold until the outcome.
    StartTransfer,
    FailTransfer(TransferFailed),
    /// The desk of this attempt answered after its timeout. `Close` follows.
    RecordLateAnswer(u32),
    Close(CloseReason),
    /// Stops receiving and leaves the call to its other sources.
    EndSource,
    /// Signalling has ended. That abandons a call without audio, and confirms a hang-up.
    Cancel,
    /// Closes a Twilio stream and leaves the call open, so that Twilio follows the redirect.
    Redirect,
}

/// From the event loop to signalling.
#[allow(
    missing_docs,
    reason = "the names describe the undocumented variants and fields"
)]
pub enum LegEvent {
    Started(StartedCall),
    LocalStarted,
    PromptFinished,
    /// In a local call.
    KeyPressed(u8),
    /// Only the owner sends requests to the carrier. A new call is owner 0 without this event.
    OwnershipChanged(Option<Ownership>),
    /// For the owner: whether another gateway now has a redundant source.
    CopyChanged(bool),
    /// Whether the carrier now sends RTP during silence too, which the next owner needs to know.
    ContinuityChanged(bool),
    /// Whether it has sent a long silence and never paused, so that any stop in speech is a stall.
    SuppressionChanged {
        sends_all_silence: bool,
    },
    /// The next owner needs this too.
    SourceConfirmed(ConfirmedSource),
    /// No call has had input for a while. Send the carrier a request, if it is known to answer one.
    ProbeRequested,
    /// The state of the last `SaveState` is durable.
    StateSaved,
    /// Answer with `Close` and the same reason, or with `FailTransfer`.
    TransferRequested(CloseReason, Option<Box<Desk>>),
    Ended(LegOutcome),
}

/// The right to play and to signal, which the call's log has granted.
pub struct Ownership {
    /// Higher than that of every earlier owner.
    pub number: u16,
    /// The last state that an earlier owner logged.
    pub carrier_state: Bytes,
}

/// A call that a controller has admitted, or a source that it has logged.
#[allow(
    missing_docs,
    reason = "the names describe the undocumented variants and fields"
)]
pub struct StartedCall {
    pub credentials: CallCredentials,
    pub carrier_state: Bytes,
}

/// How a call left the event loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LegOutcome {
    /// The cluster has no room for the call.
    Refused,
    /// This gateway has no room for the call, but another may.
    GatewayFull,
    /// The call is over; hang up unless the carrier already has.
    Completed,
    /// The call ended because Kiln failed, and a transfer has already been tried.
    Aborted,
    /// No controller can continue the call; transfer it or hang up.
    Failed,
    /// Like `Failed`, for a new stream of a caller who has heard the apology on her last one.
    Shed,
    /// Another gateway has the call, so the carrier must not be told anything.
    Moved,
}

/// The signalling thread's access to the event loop.
#[derive(Clone)]
pub(crate) struct MediaLink {
    pub capacity: Arc<SharedCapacity>,
    commands: mpsc::Sender<(LegId, Command)>,
    node: NodeHandle,
    next_leg_id: Arc<AtomicU64>,
    is_healthy: Arc<AtomicBool>,
    has_rtp_port: Arc<AtomicBool>,
    masks_tokens: Arc<AtomicBool>,
    /// `None` if new calls go to the event loop. Otherwise the numbers of the callers refused without it.
    refused_callers: Arc<parking_lot::Mutex<Option<Vec<String>>>>,
    is_cut_off: watch::Sender<bool>,
    is_draining: watch::Sender<bool>,
    gateways: watch::Sender<Vec<Member>>,
}

impl MediaLink {
    pub fn new(
        node: NodeHandle,
        capacity: Arc<SharedCapacity>,
    ) -> (Self, mpsc::Receiver<(LegId, Command)>) {
        let (commands, receiver) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        (
            Self {
                capacity,
                is_draining: watch::Sender::new(false),
                commands,
                node,
                next_leg_id: Arc::default(),
                is_healthy: Arc::default(),
                has_rtp_port: Arc::new(true.into()),
                masks_tokens: Arc::default(),
                refused_callers: Arc::default(),
                is_cut_off: watch::Sender::new(false),
                gateways: watch::Sender::default(),
            },
            receiver,
        )
    }

    pub async fn start_leg(&self, source: CallSource) -> Leg {
        let (sender, events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        let leg = Leg {
            id: self.next_leg_id.fetch_add(1, Ordering::Relaxed),
            link: self.clone(),
            events,
        };
        leg.send_command(Command::Start(source, sender)).await;
        leg
    }

    /// Returns `None` if the gateway has no room for `caller`.
    pub async fn start_local_leg(&self, caller: LocalCaller) -> Option<Leg> {
        let mut leg = self.start_leg(CallSource::Local(caller)).await;
        matches!(leg.next_event().await, LegEvent::LocalStarted).then_some(leg)
    }

    async fn send_command(&self, leg_id: LegId, command: Command) {
        // Sending fails only after the event loop has ended, which `Leg::next_event` reports.
        _ = self.commands.send((leg_id, command)).await;
    }

    /// Reports a move until the result is dropped. That completes if the controller withdraws the move.
    pub async fn report_invited_move(&self, invitation: Invitation) -> oneshot::Receiver<()> {
        let call_id = invitation.credentials.call_id;
        self.report_move(LegId::MAX, call_id, Some(invitation))
            .await
    }

    async fn report_move(
        &self,
        leg_id: LegId,
        call_id: CallId,
        invitation: Option<Invitation>,
    ) -> oneshot::Receiver<()> {
        let (withdrawal, receiver) = oneshot::channel();
        let waiting_move = WaitingMove {
            call_id,
            invitation,
            withdrawal,
        };
        (self.send_command(leg_id, Command::ReportMove(Box::new(waiting_move)))).await;
        receiver
    }

    /// Creates the pacer for the requests to one carrier.
    pub fn create_pacer(&self) -> RequestPacer {
        let gateways = self.gateways.subscribe();
        RequestPacer::new(move || gateways.borrow().len())
    }

    pub fn is_draining(&self) -> bool {
        self.node.is_draining()
    }

    /// Returns whether the gateway can serve SIP calls whenever it and the cluster have room.
    pub fn is_in_sip_service(&self) -> bool {
        self.is_healthy.load(Ordering::Relaxed)
            && self.has_rtp_port.load(Ordering::Relaxed)
            && !self.is_unavailable()
    }

    /// Returns whether every request, even for an existing call, should go to another gateway.
    pub fn is_unavailable(&self) -> bool {
        self.is_draining() || *self.is_cut_off.borrow()
    }

    pub async fn wait_until_draining(&self) {
        _ = self.is_draining.subscribe().wait_for(|value| *value).await;
    }

    pub fn set_cut_off(&self, is_cut_off: bool) {
        if self.is_draining() {
            (self.is_draining).send_if_modified(|value| !std::mem::replace(value, true));
        }
        self.is_cut_off
            .send_if_modified(|value| std::mem::replace(value, is_cut_off) != is_cut_off);
    }

    pub async fn wait_until_cut_off(&self) {
        // Waiting fails only without a sender, and `self` is one.
        _ = self.is_cut_off.subscribe().wait_for(|value| *value).await;
    }

    pub fn set_members<'a>(&self, members: impl IntoIterator<Item = &'a Member>) {
        let gateways = members
            .into_iter()
            .filter(|member| member.role() == Role::Gateway);
        self.gateways.send_replace(gateways.cloned().collect());
    }

    pub fn list_gateways(&self) -> Vec<Member> {
        self.gateways.borrow().clone()
    }

    pub fn list_live_gateways(&self) -> Vec<String> {
        let gateways = self.gateways.borrow();
        let live_gateways = gateways.iter().filter(|gateway| !gateway.is_down);
        live_gateways.map(|gateway| gateway.name.clone()).collect()
    }

    /// Returns the callers that [`Self::try_refuse_sip_call`] has refused since the last update.
    pub fn set_refusing(&self, is_refusing: bool) -> Vec<String> {
        std::mem::replace(
            &mut *self.refused_callers.lock(),
            is_refusing.then(Vec::new),
        )
        .unwrap_or_default()
    }

    /// Returns whether a new call must be refused. One that finds no room is counted.
    pub fn try_refuse_sip_call(&self, caller_number: String) -> bool {
        self.refused_callers
            .lock()
            .as_mut()
            .filter(|_| {
                !self
                    .capacity
                    .is_dropped_caller(kiln_net::read_clock(), &caller_number)
            })
            .map(|callers| callers.push(caller_number))
            .is_some()
            || !self.has_rtp_port.load(Ordering::Relaxed)
    }

    /// Returns whether every gateway can read a masked resume token.
    pub fn masks_tokens(&self) -> bool {
        self.masks_tokens.load(Ordering::Relaxed)
    }

    pub fn set_token_masking(&self, masks_tokens: bool) {
        self.masks_tokens.store(masks_tokens, Ordering::Relaxed);
    }

    pub fn set_healthy(&self, is_healthy: bool) {
        self.is_healthy.store(is_healthy, Ordering::Relaxed);
    }

    pub fn set_rtp_port_free(&self, has_rtp_port: bool) {
        self.has_rtp_port.store(has_rtp_port, Ordering::Relaxed);
    }
}

/// A signalling task's control of one call. Dropping it cancels an open or an adoption.
pub(crate) struct Leg {
    id: LegId,
    link: MediaLink,
    events: mpsc::Receiver<LegEvent>,
}

impl Drop for Leg {
    fn drop(&mut self) {
        _ = self.link.commands.try_send((self.id, Command::Cancel));
    }
}

impl Leg {
    pub async fn send_command(&self, command: Command) {
        self.link.send_command(self.id, command).await
    }

    /// Like [`MediaLink::report_invited_move`], for an owner that the carrier has yet to move to.
    pub async fn report_move(&self, call_id: CallId) -> oneshot::Receiver<()> {
        self.link.report_move(self.id, call_id, None).await
    }

    pub async fn next_event(&mut self) -> LegEvent {
        self.events
            .recv()
            .await
            .unwrap_or(LegEvent::Ended(LegOutcome::Moved))
    }

    /// Waits for the admission or adoption, which the ingest client's timeouts bound.
    pub async fn wait_until_started(&mut self) -> Result<StartedCall, LegOutcome> {
        loop {
            match self.next_event().await {
                LegEvent::Started(call) => return Ok(call),
                LegEvent::Ended(outcome) => return Err(outcome),
                _ => {}
            }
        }
    }

    pub async fn wait_until_ended(&mut self) {
        while !matches!(self.next_event().await, LegEvent::Ended(_)) {}
    }

    pub async fn save_state(&self, state: &CarrierState) {
        self.send_command(Command::SaveState(state.encode())).await;
    }

    /// Returns whether the call is still on the event loop, and has had a packet since `time`.
    pub async fn has_media_since(&self, time: Timestamp) -> bool {
        let (sender, has_media) = oneshot::channel();
        self.send_command(Command::CheckMedia(time, sender)).await;
        has_media.await.unwrap_or(false)
    }

    /// Completes with true at the carrier's next packet, or with false if the call ends before it.
    pub fn wait_for_media(&self) -> impl Future<Output = bool> + use<> {
        let (id, link, start) = (self.id, self.link.clone(), kiln_net::read_clock());
        async move {
            loop {
                tokio::time::sleep(MEDIA_CHECK_INTERVAL).await;
                let (sender, has_media) = oneshot::channel();
                link.send_command(id, Command::CheckMedia(start, sender))
                    .await;
                if let result @ (Ok(true) | Err(_)) = has_media.await {
                    return result.is_ok();
                }
            }
        }
    }

    /// Returns whether this gateway owns the call, or `None` if no controller tells it within `timeout`.
    pub fn check_ownership(&self, timeout: Duration) -> impl Future<Output = Option<bool>> + use<> {
        let (id, link, deadline) = (self.id, self.link.clone(), Instant::now() + timeout);
        async move {
            loop {
                let (sender, reply) = oneshot::channel();
                link.send_command(id, Command::CheckOwnership(sender)).await;
                let is_owner = reply.await.unwrap_or(Some(false));
                if is_owner.is_some() || Instant::now() >= deadline {
                    return is_owner;
                }
                tokio::time::sleep(OWNERSHIP_CHECK_INTERVAL).await;
            }
        }
    }

    /// Returns the local RTP port, or `None` if no port is free or the call has ended.
    pub async fn configure_rtp(&self, parameters: RtpParameters) -> Option<u16> {
        loop {
            let (sender, port) = oneshot::channel();
            self.send_command(Command::ConfigureRtp(Box::new(parameters.clone()), sender))
                .await;
            match port.await.ok()? {
                Some(port) => return Some(port),
                None => tokio::time::sleep(PORT_OBSERVATION_PERIOD).await,
            }
        }
    }
}
