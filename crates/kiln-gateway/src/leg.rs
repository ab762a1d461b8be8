//! The interface between a signalling task and its call on the event loop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use kiln_client::CallCredentials;
use kiln_net::{NodeHandle, read_clock};
use kiln_protocol::Timestamp;
use kiln_protocol::record::CloseReason;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot, watch};

use crate::rtp::{PORT_OBSERVATION_PERIOD, RtpParameters};
use crate::sip::SessionState;
use crate::twilio::TwilioStream;

const COMMAND_QUEUE_LENGTH: usize = 4096;
/// One slot is reserved for `Ended`; each other kind of event is outstanding at most twice.
const EVENT_QUEUE_LENGTH: usize = 8;

pub(crate) type LegId = u64;

/// What a gateway logs so that another can continue the call. It never holds an SRTP key.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CarrierState {
    /// The next redirect reconnects the stream.
    TwilioStream,
    /// The next redirect dials the transfer target.
    TwilioTransfer(CloseReason),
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

pub(crate) enum CallSource {
    /// The call starts once `carrier_state` is durable. That is logged only after the admission,
    /// because an open that was retried leaves a second call, which must not be adopted.
    New {
        caller_number: String,
        carrier_state: Option<Bytes>,
    },
    Adopted(CallCredentials),
    /// A SIP call of another gateway. Its audio is retained, and it is adopted at `ClaimLeg`.
    Handover(CallCredentials),
}

pub(crate) enum Command {
    Start(CallSource, mpsc::Sender<LegEvent>),
    AttachStream(Box<TwilioStream>),
    /// Starts or changes the RTP session. The reply is the local port, or `None` if none is ready yet.
    ConfigureRtp(Box<RtpParameters>, oneshot::Sender<Option<u16>>),
    /// Replies at the call's first frame. The sender is dropped if the leg ends first.
    NotifyOnFrame(oneshot::Sender<()>),
    SaveState(Bytes),
    /// A key from a SIP `INFO` request.
    PressKey(u8),
    /// The carrier is ringing the transfer target; the call is on hold until the outcome.
    StartTransfer,
    FailTransfer,
    Close(CloseReason),
    /// See [`kiln_client::Client::claim_leg`].
    ClaimLeg {
        carrier_sequence: u32,
    },
    /// Abandons a call that is not yet carrying audio.
    Cancel,
    /// Closes a Twilio stream and leaves the call open, so that Twilio follows the redirect.
    Redirect,
}

pub(crate) enum LegEvent {
    Started(StartedCall),
    /// The state of the last `SaveState` is durable.
    StateSaved,
    /// Answer with `Close` and the same reason, or with `FailTransfer`.
    TransferRequested(CloseReason),
    Ended(LegOutcome),
}

pub(crate) struct StartedCall {
    pub credentials: CallCredentials,
    pub leg_number: u16,
    pub carrier_state: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LegOutcome {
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
    /// Another gateway has the call, so the carrier must not be told anything.
    Moved,
}

/// The signalling thread's access to the event loop.
#[derive(Clone)]
pub(crate) struct MediaLink {
    commands: mpsc::Sender<(LegId, Command)>,
    node: NodeHandle,
    next_leg_id: Arc<AtomicU64>,
    has_capacity: Arc<AtomicBool>,
    is_cut_off: watch::Sender<bool>,
    last_outage_at_us: Arc<AtomicU64>,
}

impl MediaLink {
    pub fn new(node: NodeHandle) -> (Self, mpsc::Receiver<(LegId, Command)>) {
        let (commands, receiver) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        (
            Self {
                commands,
                node,
                next_leg_id: Arc::default(),
                has_capacity: Arc::default(),
                is_cut_off: watch::Sender::new(false),
                last_outage_at_us: Arc::default(),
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

    pub fn is_draining(&self) -> bool {
        self.node.is_draining()
    }

    /// Returns whether a new call would probably be admitted.
    pub fn has_capacity(&self) -> bool {
        self.has_capacity.load(Ordering::Relaxed) && !self.is_draining()
    }

    /// Returns whether every request, even for an existing call, should go to another gateway.
    pub fn is_unavailable(&self) -> bool {
        self.is_draining() || *self.is_cut_off.borrow()
    }

    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.is_cut_off
            .send_if_modified(|value| std::mem::replace(value, is_cut_off) != is_cut_off);
    }

    pub async fn wait_until_cut_off(&self) {
        // Waiting fails only without a sender, and `self` is one.
        _ = self.is_cut_off.subscribe().wait_for(|value| *value).await;
    }

    pub fn record_outage(&self, now: Timestamp) {
        self.last_outage_at_us
            .store(now.as_micros(), Ordering::Relaxed);
    }

    /// Returns whether this gateway lacked a controller with a quorum in the last `duration`.
    pub fn had_outage_within(&self, duration: Duration) -> bool {
        let last_outage_at = Timestamp::from_micros(self.last_outage_at_us.load(Ordering::Relaxed));
        read_clock() - last_outage_at < duration
    }

    pub fn set_capacity(&self, has_capacity: bool) {
        self.has_capacity.store(has_capacity, Ordering::Relaxed);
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
        if self
            .link
            .commands
            .try_send((self.id, Command::Cancel))
            .is_ok()
        {
            self.link.node.wake();
        }
    }
}

impl Leg {
    pub async fn send_command(&self, command: Command) {
        // Sending fails only after the event loop has ended, which `next_event` reports.
        if self.link.commands.send((self.id, command)).await.is_ok() {
            self.link.node.wake();
        }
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
                LegEvent::StateSaved | LegEvent::TransferRequested(_) => {}
            }
        }
    }

    pub async fn wait_until_ended(&mut self) {
        while !matches!(self.next_event().await, LegEvent::Ended(_)) {}
    }

    pub async fn save_state(&self, state: &CarrierState) {
        self.send_command(Command::SaveState(state.encode())).await;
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
