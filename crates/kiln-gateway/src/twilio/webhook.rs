//! Twilio's call control: the answer, the reconnection by redirect and the transfer.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use aws_lc_rs::constant_time::verify_slices_are_equal;
use hyper::StatusCode;
use kiln_client::CallCredentials;
use kiln_protocol::CallId;
use kiln_protocol::record::CloseReason;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::message::CustomParameters;
use super::urls::PublicUrls;
use super::{TwilioStream, twiml};
use crate::leg::{CallSource, CarrierState, Command, Leg, LegEvent, LegOutcome, MediaLink};
use crate::signalling::MAX_CALLER_NUMBER_LENGTH;

/// The time from a webhook's response to its stream's `start`.
const STREAM_TIMEOUT: Duration = Duration::from_secs(10);
/// Twilio may ring for 5 s longer than the dial timeout.
const DIAL_MARGIN: Duration = Duration::from_secs(8);

/// The fields of a webhook request.
pub(super) struct Form(pub Vec<(String, String)>);

impl Form {
    fn get_field(&self, name: &str) -> Option<&str> {
        self.0
            .iter()
            .find_map(|(key, value)| (key == name).then_some(value.as_str()))
    }

    fn has_caller_hung_up(&self) -> bool {
        self.get_field("CallStatus") == Some("completed")
    }
}

/// A call whose webhook has been answered and whose stream has not yet started.
struct PendingCall {
    credentials: CallCredentials,
    stream_sender: oneshot::Sender<TwilioStream>,
}

pub(super) struct Webhooks {
    link: MediaLink,
    transfer_to: Option<String>,
    pending_calls: Mutex<FxHashMap<CallId, PendingCall>>,
}

impl Webhooks {
    pub fn new(link: MediaLink, transfer_to: Option<String>) -> Self {
        Self {
            link,
            transfer_to,
            pending_calls: Mutex::default(),
        }
    }

    /// Opens a call and returns the TwiML. A 503 makes the load balancer try another gateway.
    pub async fn answer_call(
        self: Arc<Self>,
        form: &Form,
        urls: &PublicUrls,
    ) -> Result<String, StatusCode> {
        let source = form
            .get_field("From")
            .and_then(build_new_source)
            .ok_or(StatusCode::BAD_REQUEST)?;
        let mut leg = self.link.start_leg(source).await;
        match leg.wait_until_started().await {
            Ok(call) => Ok(self.connect_stream(leg, call.credentials, urls)),
            Err(LegOutcome::GatewayFull) => Err(StatusCode::SERVICE_UNAVAILABLE),
            Err(_) => Ok(twiml::REJECT.to_owned()),
        }
    }

    /// Answers the redirect that follows the end of a stream, on any gateway.
    pub async fn reconnect_call(
        self: Arc<Self>,
        credentials: CallCredentials,
        form: &Form,
        urls: &PublicUrls,
    ) -> String {
        let mut leg = self.adopt_call(&credentials).await;
        if form.has_caller_hung_up() {
            leg.send_command(Command::Close(CloseReason::CallerHungUp))
                .await;
            return twiml::HANG_UP.to_owned();
        }
        let state = leg
            .wait_until_started()
            .await
            .map(|call| CarrierState::decode(&call.carrier_state));
        match (state, &self.transfer_to) {
            (Ok(Some(CarrierState::TwilioTransfer(reason))), Some(number)) => {
                tokio::spawn(hold_during_dial(leg, reason));
                twiml::build_dial(urls, number, &credentials)
            }
            (Ok(_), _) => self.connect_stream(leg, credentials, urls),
            (Err(LegOutcome::Failed), Some(number)) => {
                twiml::build_dial(urls, number, &credentials)
            }
            (Err(_), _) => twiml::HANG_UP.to_owned(),
        }
    }

    /// Answers the report of a dial's outcome. After a failure, the caller returns to the agent.
    pub async fn finish_transfer(
        self: Arc<Self>,
        credentials: CallCredentials,
        form: &Form,
        urls: &PublicUrls,
    ) -> String {
        let mut leg = self.adopt_call(&credentials).await;
        if matches!(
            form.get_field("DialCallStatus"),
            Some("completed" | "answered")
        ) {
            leg.send_command(Command::Close(CloseReason::Transferred))
                .await;
        } else if form.has_caller_hung_up() {
            leg.send_command(Command::Close(CloseReason::CallerHungUp))
                .await;
        } else {
            leg.send_command(Command::FailTransfer).await;
            leg.save_state(&CarrierState::TwilioStream).await;
            if leg.wait_until_started().await.is_ok() {
                return self.connect_stream(leg, credentials, urls);
            }
        }
        twiml::HANG_UP.to_owned()
    }

    /// Gives a started stream to its call, which another gateway's webhook may have opened.
    pub async fn serve_stream(&self, stream: TwilioStream, parameters: CustomParameters) {
        let source = match (&parameters.call_id, &parameters.token) {
            (Some(call_id), Some(token)) => {
                twiml::parse_credentials(call_id, token).map(CallSource::Adopted)
            }
            _ => parameters.from.as_deref().and_then(build_new_source),
        };
        let Some(source) = source else { return };
        if let CallSource::Adopted(credentials) = &source
            && let Some(pending_call) = self.take_pending_call(credentials)
        {
            // If the call has just ended, the stream closes and Twilio follows the redirect.
            return drop(pending_call.stream_sender.send(stream));
        }
        // An adopted call's audio is retained while its source is being logged.
        let is_adopted = matches!(source, CallSource::Adopted(_));
        let mut leg = self.link.start_leg(source).await;
        if is_adopted || leg.wait_until_started().await.is_ok() {
            self.control_call(leg, stream).await;
        }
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
        credentials: CallCredentials,
        urls: &PublicUrls,
    ) -> String {
        let (call_id, twiml) = (
            credentials.call_id,
            twiml::build_connect(urls, &credentials),
        );
        let (stream_sender, stream_receiver) = oneshot::channel();
        self.lock_pending_calls().insert(
            call_id,
            PendingCall {
                credentials,
                stream_sender,
            },
        );
        tokio::spawn(async move {
            // If the leg ends first, the stream finds no pending call and claims a leg itself.
            let stream = tokio::select! {
                result = timeout(STREAM_TIMEOUT, stream_receiver) => result.ok().and_then(Result::ok),
                () = leg.wait_until_ended() => None,
            };
            if let Some(stream) = stream {
                return self.control_call(leg, stream).await;
            }
            self.lock_pending_calls()
                .retain(|_, call| !call.stream_sender.is_closed());
            // The log refuses this close if the stream reached another gateway.
            leg.send_command(Command::Close(CloseReason::Lost)).await;
        });
        twiml
    }

    async fn control_call(&self, mut leg: Leg, stream: TwilioStream) {
        leg.send_command(Command::AttachStream(Box::new(stream)))
            .await;
        let mut is_transferring = false;
        loop {
            match leg.next_event().await {
                LegEvent::TransferRequested(_) if self.transfer_to.is_none() => {
                    leg.send_command(Command::FailTransfer).await
                }
                // Any gateway may get the redirect, so the decision to dial goes through the log.
                LegEvent::TransferRequested(reason) => {
                    is_transferring = true;
                    leg.save_state(&CarrierState::TwilioTransfer(reason)).await;
                }
                LegEvent::StateSaved if is_transferring => {
                    leg.send_command(Command::Redirect).await
                }
                LegEvent::StateSaved | LegEvent::Started(_) | LegEvent::OwnershipChanged(_) => {}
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

fn build_new_source(caller_number: &str) -> Option<CallSource> {
    (caller_number.len() <= MAX_CALLER_NUMBER_LENGTH).then(|| CallSource::New {
        dialled_number: None,
        caller_number: caller_number.to_owned(),
        carrier_state: None,
    })
}

/// Keeps the call open while Twilio rings the target. Twilio reports a success only when the
/// transferred call ends, so a dial with no failure by its timeout counts as a success.
async fn hold_during_dial(mut leg: Leg, reason: CloseReason) {
    if reason == CloseReason::Transferred {
        leg.send_command(Command::StartTransfer).await;
        if timeout(twiml::DIAL_TIMEOUT + DIAL_MARGIN, leg.wait_until_ended())
            .await
            .is_ok()
        {
            return;
        }
    }
    leg.send_command(Command::Close(reason)).await;
}
