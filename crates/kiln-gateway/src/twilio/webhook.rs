//! Twilio's call control: the answer, the reconnection by redirect and the transfer.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use hyper::StatusCode;
use kiln_client::CallCredentials;
use kiln_protocol::CallId;
use kiln_protocol::record::{CloseReason, PlayoutEvidence};
use rustc_hash::FxHashMap;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout, timeout_at};

use super::call_sids::Registration;
use super::message::Start;
use super::overflow::build_refusal;
use super::urls::PublicUrls;
use super::{Failover, TwilioStream, is_sid, twiml};
use crate::leg::{CallSource, CarrierState, Command, Leg, LegEvent, LegOutcome, MediaLink};
use crate::overflow::Caller;
use crate::signalling::MAX_CALLER_NUMBER_LENGTH;

/// The time from a webhook's response to its stream's `start`.
const STREAM_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a redirect waits for a controller. This is under the read timeout in its URL.
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(4);
/// A call ends when this many of its streams in a row have not reached the gateway.
const MAX_MISSING_STREAM_COUNT: u32 = 3;
/// Twilio may ring for 5 s longer than the dial timeout, and retry the outcome's webhook for 15 s, which then
/// waits for [`ADOPTION_TIMEOUT`].
const DIAL_MARGIN: Duration = Duration::from_secs(25);

/// The fields of a webhook request.
pub(super) struct Form(pub Vec<(String, String)>);

impl Form {
    pub fn get_field(&self, name: &str) -> Option<&str> {
        self.0
            .iter()
            .find_map(|(key, value)| (key == name).then_some(value.as_str()))
    }

    /// Returns the numbers of the call. In a callback, the caller is the party that was dialled.
    pub fn parse_caller(&self) -> Option<Caller> {
        let [from, to] = ["From", "To"].map(|name| self.get_field(name));
        match self.get_field("Direction") {
            Some("outbound-api") => parse_caller(to, from),
            _ => parse_caller(from, to),
        }
    }

    /// Returns `CallSid`, or an empty string if it is missing or malformed.
    pub fn get_call_sid(&self) -> String {
        self.get_field("CallSid")
            .filter(|sid| is_sid(sid))
            .unwrap_or_default()
            .to_owned()
    }

    pub fn has_dial_succeeded(&self) -> bool {
        matches!(
            self.get_field("DialCallStatus"),
            Some("completed" | "answered")
        )
    }

    /// Returns whether Twilio will run no further TwiML.
    pub fn has_call_ended(&self) -> bool {
        self.find_close_reason().is_some()
    }

    /// Returns why the call has ended, if it has.
    fn find_close_reason(&self) -> Option<CloseReason> {
        match self.has_dial_succeeded() {
            true => Some(CloseReason::Transferred),
            false => (self.get_field("CallStatus") == Some("completed"))
                .then_some(CloseReason::CallerHungUp),
        }
    }
}

/// A call whose webhook has been answered and whose stream has not yet started.
struct PendingCall {
    credentials: CallCredentials,
    stream_sender: oneshot::Sender<(TwilioStream, String)>,
    missing_stream_count: u32,
}

pub(super) struct Webhooks {
    link: MediaLink,
    pub failover: Arc<Failover>,
    pending_calls: Mutex<FxHashMap<CallId, PendingCall>>,
}

impl Webhooks {
    pub fn new(link: MediaLink, failover: Arc<Failover>) -> Self {
        Self {
            link,
            failover,
            pending_calls: Mutex::default(),
        }
    }

    /// Opens a call or applies the overflow policy, and returns the TwiML. A 503 makes the load balancer
    /// try another gateway.
    pub async fn answer_call(
        self: Arc<Self>,
        form: &Form,
        urls: &PublicUrls,
    ) -> Result<String, StatusCode> {
        let caller = form.parse_caller().ok_or(StatusCode::BAD_REQUEST)?;
        match self.clone().open_call(&caller, form, urls, false).await {
            Ok(document) => Ok(document),
            Err(LegOutcome::GatewayFull) => Err(StatusCode::SERVICE_UNAVAILABLE),
            Err(_) => Ok(build_refusal(
                &self.failover.overflow,
                &caller,
                kiln_net::read_unix_ms(),
                urls,
            )),
        }
    }

    /// Returns the TwiML that connects an admitted call.
    pub async fn open_call(
        self: Arc<Self>,
        caller: &Caller,
        form: &Form,
        urls: &PublicUrls,
        has_waited: bool,
    ) -> Result<String, LegOutcome> {
        let call_sid = form.get_call_sid();
        let state = CarrierState::TwilioStream {
            call_sid: call_sid.clone(),
        };
        let source = caller.build_source(PlayoutEvidence::Marks, Some(state.encode()), has_waited);
        let (call_sids, copy_url) = (&self.failover.call_sids, self.failover.choose_copy_url());
        if let Some(credentials) = call_sids.find_unanswered_call(&call_sid) {
            let registration = call_sids.register_call(&call_sid, Some(credentials.call_id));
            let mut leg = self.adopt_call(&credentials).await;
            // An attempt in between may have marked the call as a duplicate.
            leg.save_state(&state).await;
            if let Ok(Ok(_)) = timeout(ADOPTION_TIMEOUT, leg.wait_until_started()).await {
                return Ok(self.connect_stream(leg, registration, credentials, urls, copy_url));
            }
        }
        let registration = call_sids.register_call(&call_sid, None);
        let mut leg = self.link.start_leg(source).await;
        let call = leg.wait_until_started().await?;
        registration.set_call_id(call.credentials.call_id);
        self.failover.overflow.record_admission(caller);
        Ok(self.connect_stream(leg, registration, call.credentials, urls, copy_url))
    }

    /// Answers the redirect that follows the end of a stream or of a dial, on any gateway. After a
    /// failed dial, the caller returns to the agent.
    pub async fn reconnect_call(
        self: Arc<Self>,
        credentials: CallCredentials,
        form: &Form,
        urls: &PublicUrls,
        attempt: twiml::Attempt,
    ) -> String {
        let deadline = Instant::now() + ADOPTION_TIMEOUT;
        let mut leg = self.adopt_call(&credentials).await;
        if let Some(reason) = form.find_close_reason() {
            leg.send_command(Command::Close(reason)).await;
            return twiml::HANG_UP.to_owned();
        }
        if let Some(failure) = attempt.dial_failure {
            leg.send_command(Command::FailTransfer(failure)).await;
            let call_sid = form.get_call_sid();
            leg.save_state(&CarrierState::TwilioStream { call_sid })
                .await;
        }
        let state = match timeout_at(deadline, leg.wait_until_started()).await {
            Ok(result) => result.map(|call| CarrierState::decode(&call.carrier_state)),
            Err(_) => {
                return twiml::build_retry(
                    urls,
                    &credentials,
                    attempt,
                    ADOPTION_TIMEOUT,
                    &self.failover.build_apology(urls, credentials.call_id),
                );
            }
        };
        let dial = match &state {
            _ if attempt.dial_failure.is_some() => None,
            Ok(Some(CarrierState::TwilioTransfer(reason))) => (self.failover.transfer_to.as_ref())
                .map(|target| (*reason, target, twiml::DIAL_TIMEOUT, None)),
            Ok(Some(CarrierState::TwilioDeskTransfer(reason, desk))) => {
                Some((*reason, &desk.target, desk.ring_timeout, Some(desk.attempt)))
            }
            _ => None,
        };
        match (&state, dial) {
            (Ok(Some(state)), Some((reason, target, ring_timeout, desk_attempt))) => {
                // Without a quorum, the caller is better served by the dial than by a wait.
                _ = timeout_at(deadline, log_dial_start(&mut leg, state)).await;
                tokio::spawn(hold_during_dial(leg, reason, ring_timeout));
                twiml::build_dial(urls, target, ring_timeout, desk_attempt, &credentials)
            }
            (Ok(_), _) => {
                let registration = (self.failover.call_sids)
                    .register_call(&form.get_call_sid(), Some(credentials.call_id));
                self.connect_stream(leg, registration, credentials, urls, None)
            }
            (Err(LegOutcome::Failed), _) => self.failover.build_apology(urls, credentials.call_id),
            (Err(LegOutcome::Shed), _) => {
                let verbs = self.failover.build_rescue_verbs(urls, credentials.call_id);
                format!("<Response>{verbs}<Hangup/></Response>")
            }
            // The call has closed as transferred, but the caller is still waiting.
            (Err(_), _) if attempt.dial_failure.is_some() => twiml::build_apology(""),
            (Err(_), _) => twiml::HANG_UP.to_owned(),
        }
    }

    /// Gives a started stream to its call, which another gateway's webhook may have opened.
    pub async fn serve_stream(&self, stream: TwilioStream, start: Start) {
        let parameters = start.custom_parameters;
        let (Some(call_id), Some(token)) = (&parameters.call_id, &parameters.token) else {
            if let Some(caller) = parse_caller(parameters.from.as_deref(), parameters.to.as_deref())
            {
                let source = caller.build_source(PlayoutEvidence::Marks, None, false);
                let mut leg = self.link.start_leg(source).await;
                if leg.wait_until_started().await.is_ok() {
                    self.control_call(leg, stream, watch::Sender::default())
                        .await;
                }
            }
            return;
        };
        let Some(credentials) = twiml::parse_credentials(call_id, token) else {
            return;
        };
        // In each case, the audio is retained while its source is being logged.
        if parameters.role.as_deref() == Some(twiml::COPY_ROLE) {
            let leg = self
                .link
                .start_leg(CallSource::Redundant(credentials))
                .await;
            self.control_call(leg, stream, watch::Sender::default())
                .await;
        } else if let Some(pending_call) = self.take_pending_call(&credentials) {
            // If the call has just ended, the stream closes and Twilio follows the redirect.
            drop(pending_call.stream_sender.send((stream, start.call_sid)));
        } else {
            let leg = self.adopt_call(&credentials).await;
            self.serve_owner(leg, stream, &start.call_sid, &credentials)
                .await;
        }
    }

    async fn serve_owner(
        &self,
        leg: Leg,
        stream: TwilioStream,
        call_sid: &str,
        credentials: &CallCredentials,
    ) {
        let (sender, has_copy) = watch::channel(false);
        let _registration =
            (self.failover.call_sids).register_call(call_sid, Some(credentials.call_id));
        tokio::join!(
            self.control_call(leg, stream, sender),
            self.failover.maintain_copy(call_sid, credentials, has_copy)
        );
    }

    async fn adopt_call(&self, credentials: &CallCredentials) -> Leg {
        self.link
            .start_leg(CallSource::Adopted(credentials.clone()))
            .await
    }

    /// Returns the TwiML for a stream, and starts the task that waits for that stream.
    fn connect_stream(
        self: Arc<Self>,
        mut leg: Leg,
        registration: Registration,
        credentials: CallCredentials,
        urls: &PublicUrls,
        copy_url: Option<String>,
    ) -> String {
        let previous = self.take_pending_call(&credentials);
        let missing_stream_count = previous.map_or(0, |call| call.missing_stream_count + 1);
        let first_verb = match (missing_stream_count, copy_url) {
            (MAX_MISSING_STREAM_COUNT.., _) => {
                tracing::warn!(call_id = %credentials.call_id, "ending a call whose streams do not reach {}", urls.stream_url);
                tokio::spawn(async move {
                    leg.send_command(Command::Close(CloseReason::PlatformFailure))
                        .await
                });
                return self.failover.build_apology(urls, credentials.call_id);
            }
            (_, Some(url)) => twiml::build_copy_verb(&url, &credentials),
            (0, None) => String::new(),
            (_, None) => twiml::PAUSE.to_owned(),
        };
        let document = twiml::build_connect(&first_verb, urls, &credentials);
        let (stream_sender, stream_receiver) = oneshot::channel();
        let pending_call = PendingCall {
            credentials: credentials.clone(),
            stream_sender,
            missing_stream_count,
        };
        self.lock_pending_calls()
            .insert(credentials.call_id, pending_call);
        tokio::spawn(async move {
            let _registration = registration;
            // If the leg ends first, the stream finds no pending call and becomes a source itself.
            let result = tokio::select! {
                result = timeout(STREAM_TIMEOUT, stream_receiver) => Some(result),
                () = leg.wait_until_ended() => None,
            };
            match result {
                Some(Ok(Ok((stream, call_sid)))) => {
                    return self.serve_owner(leg, stream, &call_sid, &credentials).await;
                }
                // The log refuses this close if the stream reached another gateway.
                Some(Err(_)) => leg.send_command(Command::Close(CloseReason::Lost)).await,
                _ => {}
            }
            self.lock_pending_calls()
                .retain(|_, call| !call.stream_sender.is_closed());
        });
        document
    }

    async fn control_call(
        &self,
        mut leg: Leg,
        stream: TwilioStream,
        has_copy: watch::Sender<bool>,
    ) {
        leg.send_command(Command::AttachStream(Box::new(stream)))
            .await;
        let mut is_transferring = false;
        loop {
            match leg.next_event().await {
                LegEvent::TransferRequested(_, None) if self.failover.transfer_to.is_none() => {
                    leg.send_command(Command::FailTransfer(Default::default()))
                        .await
                }
                // Any gateway may get the redirect, so the decision to dial goes through the log.
                LegEvent::TransferRequested(reason, desk) => {
                    is_transferring = true;
                    let state = desk.map_or(CarrierState::TwilioTransfer(reason), |desk| {
                        CarrierState::TwilioDeskTransfer(reason, desk)
                    });
                    leg.save_state(&state).await;
                }
                LegEvent::StateSaved | LegEvent::ContinuityChanged(_) if is_transferring => {
                    leg.send_command(Command::Redirect).await
                }
                LegEvent::StateSaved
                | LegEvent::ContinuityChanged(_)
                | LegEvent::SuppressionChanged { .. }
                | LegEvent::Started(_)
                | LegEvent::LocalStarted
                | LegEvent::PromptFinished
                | LegEvent::KeyPressed(_)
                | LegEvent::ProbeRequested
                | LegEvent::SourceConfirmed(_)
                | LegEvent::OwnershipChanged(_) => {}
                LegEvent::CopyChanged(value) => _ = has_copy.send_replace(value),
                LegEvent::Ended(_) => return,
            }
        }
    }

    fn take_pending_call(&self, credentials: &CallCredentials) -> Option<PendingCall> {
        let mut pending_calls = self.lock_pending_calls();
        let expected_token = &pending_calls
            .get(&credentials.call_id)?
            .credentials
            .resume_token;
        verify_slices_are_equal(expected_token, &credentials.resume_token).ok()?;
        pending_calls.remove(&credentials.call_id)
    }

    fn lock_pending_calls(&self) -> MutexGuard<'_, FxHashMap<CallId, PendingCall>> {
        self.pending_calls
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }
}

fn parse_caller(from: Option<&str>, to: Option<&str>) -> Option<Caller> {
    let [from, to] = [from, to].map(|number| {
        number
            .filter(|number| number.len() <= MAX_CALLER_NUMBER_LENGTH)
            .map(str::to_owned)
    });
    Some(Caller {
        number: from?,
        dialled_number: to,
    })
}

/// Puts the call on hold, and waits until a frame of the hold is durable. From then on, the controller
/// waits for the dial's outcome even if this gateway fails.
async fn log_dial_start(leg: &mut Leg, state: &CarrierState) {
    leg.send_command(Command::StartTransfer).await;
    leg.save_state(state).await;
    while !matches!(
        leg.next_event().await,
        LegEvent::StateSaved | LegEvent::Ended(_)
    ) {}
}

/// Keeps the call open while Twilio rings the target. Twilio reports a success only when the
/// transferred call ends, so a dial with no failure by its timeout counts as a success.
async fn hold_during_dial(mut leg: Leg, reason: CloseReason, ring_timeout: Duration) {
    if (timeout(ring_timeout + DIAL_MARGIN, leg.wait_until_ended()).await).is_err() {
        leg.send_command(Command::Close(reason)).await;
    }
}
