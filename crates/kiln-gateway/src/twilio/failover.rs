//! What Twilio does not do by itself: leaving a frozen gateway, and sending a copy to a second one.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, bail};
use kiln_client::{CallCredentials, Invitation};
use kiln_protocol::CallId;
use kiln_protocol::ingest::MoveCause;
use kiln_protocol::node::Member;
use rand::seq::SliceRandom;
use rustc_hash::FxHashSet;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::api::TwilioApi;
use super::call_sids::CallSids;
use super::overflow::{Step, build_rescue};
use super::twiml;
use super::urls::{PublicUrls, UrlSettings};
use crate::TwilioSettings;
use crate::leg::{CallSource, CarrierState, MediaLink};
use crate::overflow::{CallbackSettings, OutboundCall, Overflow, RING_TIMEOUT, parse_phone_number};
use crate::request_pacer::Priority;

/// The time that Twilio gets to start a stream, before it is asked again.
const STREAM_START_TIME: Duration = Duration::from_secs(2);
/// How long the request that ends an abandoned call may wait.
const END_TIMEOUT: Duration = Duration::from_secs(600);
/// The same for a callback, whose claim must not expire while it rings.
const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// A copy that is only changing its controller is back within this time.
const COPY_RESUME_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Failover {
    api: Option<TwilioApi>,
    pub(super) transfer_to: Option<String>,
    pub(super) overflow: Arc<Overflow>,
    uses_copies: bool,
    urls: UrlSettings,
    link: MediaLink,
    member: Member,
    redirected_calls: Mutex<FxHashSet<CallId>>,
    pub(super) call_sids: CallSids,
}

impl Failover {
    pub(super) fn new(
        settings: &TwilioSettings,
        urls: UrlSettings,
        member: &Member,
        link: MediaLink,
        overflow: Arc<Overflow>,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            api: TwilioApi::new(settings, link.create_pacer())?,
            transfer_to: settings.transfer_to.clone(),
            overflow,
            uses_copies: settings.redundant_stream,
            urls,
            link,
            member: member.clone(),
            redirected_calls: Mutex::default(),
            call_sids: CallSids::default(),
        })
    }

    /// Asks Twilio to move a call to this gateway, or to end one that no gateway took. A controller
    /// repeats its invitation if the request fails.
    pub async fn redirect_call(&self, call_sid: &str, invitation: Invitation) {
        let lock_calls = || {
            self.redirected_calls
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
        };
        let (call_id, is_abandoned) = (
            invitation.credentials.call_id,
            invitation.cause == MoveCause::Abandoned,
        );
        let Some(api) = self
            .api
            .as_ref()
            .filter(|_| lock_calls().insert(call_id) || is_abandoned)
        else {
            return;
        };
        let result = match is_abandoned {
            true => self.end_call(api, call_sid, call_id).await,
            false => self.move_call(api, call_sid, invitation).await,
        };
        if let Err(error) = result {
            tracing::warn!(%call_id, "cannot redirect a Twilio call: {error:#}");
        }
        lock_calls().remove(&call_id);
    }

    async fn move_call(
        &self,
        api: &TwilioApi,
        call_sid: &str,
        invitation: Invitation,
    ) -> anyhow::Result<()> {
        let mut urls = self.urls.build_absolute_urls();
        if self.link.masks_tokens() {
            urls.token_key = call_sid.to_owned();
        }
        let document = twiml::build_connect("", &urls, &invitation.credentials);
        let (request, priority) = (
            api.build_redirect(call_sid, document)?,
            invitation.cause.into(),
        );
        let mut withdrawal = self.link.report_invited_move(invitation).await;
        let is_sent = api
            .send_request(&request, priority, &mut withdrawal)
            .await?
            .is_none();
        drop(withdrawal);
        if is_sent {
            sleep(STREAM_START_TIME).await;
        }
        Ok(())
    }

    /// Has Twilio say the apology, and then transfer the caller or hang up.
    async fn end_call(
        &self,
        api: &TwilioApi,
        call_sid: &str,
        call_id: CallId,
    ) -> anyhow::Result<()> {
        let document = self.build_apology(&self.urls.build_absolute_urls(), call_id);
        let request = api.build_redirect(call_sid, document)?;
        let cancellation = sleep(END_TIMEOUT);
        (api.send_request(&request, Priority::Background, cancellation)
            .await?)
            .map_or(Ok(()), |()| {
                bail!("Twilio's API throttled the hang-up for {END_TIMEOUT:?}")
            })
    }

    /// Returns the TwiML for a call that Kiln gives up: the apology, then the overflow policy or the transfer.
    pub(super) fn build_apology(&self, urls: &PublicUrls, call_id: CallId) -> String {
        twiml::build_apology(&self.build_rescue_verbs(urls, call_id))
    }

    /// Returns what follows the apology.
    pub(super) fn build_rescue_verbs(&self, urls: &PublicUrls, call_id: CallId) -> String {
        let transfer = (self.transfer_to.as_ref())
            .map(|number| twiml::build_final_dial(number, Some(call_id)));
        (build_rescue(&self.overflow, urls).or(transfer)).unwrap_or_default()
    }

    /// Asks Twilio to dial a callback. Its webhooks, at any gateway, continue it and report its outcome.
    pub async fn place_callback(
        &self,
        settings: &CallbackSettings,
        call: &OutboundCall,
    ) -> anyhow::Result<()> {
        let api = self
            .api
            .as_ref()
            .context("gateway.twilio.account_sid is not set")?;
        let urls = self.urls.build_absolute_urls();
        let request = api.build_new_call([
            ("To", call.destination.clone()),
            (
                "From",
                parse_phone_number(&settings.caller_id).unwrap_or_default(),
            ),
            ("Url", Step::Greet(call.attempt).build_url(&urls)),
            (
                "StatusCallback",
                Step::Report(call.attempt).build_url(&urls),
            ),
            ("Timeout", RING_TIMEOUT.as_secs().to_string()),
        ]);
        (api.send_request(&request, Priority::Background, sleep(DIAL_TIMEOUT))
            .await?)
            .map_or(Ok(()), |()| {
                bail!("Twilio's API throttled the call for {DIAL_TIMEOUT:?}")
            })
    }

    /// Prevents the redirect of a call without audio if another call serves its `call_sid` here.
    pub async fn check_duplicate(&self, call_sid: &str, credentials: CallCredentials) {
        if self
            .call_sids
            .record_unanswered_call(call_sid, &credentials)
        {
            let leg = self.link.start_leg(CallSource::Adopted(credentials)).await;
            leg.save_state(&CarrierState::TwilioDuplicate).await;
        }
    }

    /// Returns the stream URL of another gateway, in another zone if possible, if copies are on.
    pub fn choose_copy_url(&self) -> Option<String> {
        let mut gateways = self.uses_copies.then(|| self.link.list_gateways())?;
        gateways.shuffle(&mut rand::rng());
        let gateway = (gateways
            .iter()
            .filter(|gateway| gateway.name != self.member.name))
        .min_by_key(|gateway| (gateway.is_down, gateway.zone == self.member.zone))?;
        self.urls.build_peer_stream_url(gateway)
    }

    /// Starts a new copy whenever `has_copy` stays false. Returns when its sender is dropped.
    pub async fn maintain_copy(
        &self,
        call_sid: &str,
        credentials: &CallCredentials,
        mut has_copy: watch::Receiver<bool>,
    ) -> Option<()> {
        let api = self.api.as_ref().filter(|_| self.uses_copies)?;
        let mut delay = STREAM_START_TIME;
        loop {
            let copy_start = async { has_copy.wait_for(|has_copy| *has_copy).await.map(drop) };
            if let Ok(result) = timeout(delay, copy_start).await {
                result.ok()?;
                has_copy.wait_for(|has_copy| !has_copy).await.ok()?;
                delay = COPY_RESUME_TIME;
                continue;
            }
            delay = (2 * delay).min(MAX_RETRY_DELAY);
            let Some(url) = self.choose_copy_url() else {
                continue;
            };
            let parameters = twiml::list_copy_parameters(credentials);
            let request = api.build_stream_start(call_sid, &url, &parameters).ok()?;
            let copy_start = async { has_copy.wait_for(|has_copy| *has_copy).await.map(drop) };
            if let Err(error) = api
                .send_request(&request, Priority::Background, copy_start)
                .await
            {
                tracing::warn!(call_id = %credentials.call_id, "cannot start a redundant Twilio stream: {error:#}");
            }
        }
    }
}
