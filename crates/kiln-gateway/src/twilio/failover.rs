//! What Twilio does not do by itself: leaving a frozen gateway, and sending a copy to a second one.

use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use kiln_client::CallCredentials;
use kiln_protocol::CallId;
use kiln_protocol::node::Member;
use rand::seq::SliceRandom;
use rustc_hash::FxHashSet;
use tokio::sync::watch;
use tokio::time::timeout;

use super::api::TwilioApi;
use super::call_sids::CallSids;
use super::twiml;
use super::urls::UrlSettings;
use crate::TwilioSettings;
use crate::leg::{CallSource, CarrierState, MediaLink};

/// The time that Twilio gets to start a stream, before it is asked again.
const STREAM_START_TIME: Duration = Duration::from_secs(2);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);
/// A copy that is only changing its controller is back within this time.
const COPY_RESUME_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Failover {
    api: Option<TwilioApi>,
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
    ) -> anyhow::Result<Self> {
        Ok(Self {
            api: TwilioApi::new(settings)?,
            uses_copies: settings.redundant_stream,
            urls,
            link,
            member: member.clone(),
            redirected_calls: Mutex::default(),
            call_sids: CallSids::default(),
        })
    }

    /// Asks Twilio to move a call to this gateway. A controller repeats its request until that happens.
    pub async fn redirect_call(&self, call_sid: &str, credentials: &CallCredentials) {
        let lock_calls = || {
            self.redirected_calls
                .lock()
                .unwrap_or_else(PoisonError::into_inner)
        };
        let call_id = credentials.call_id;
        let Some(api) = self.api.as_ref().filter(|_| lock_calls().insert(call_id)) else {
            return;
        };
        let mut urls = self.urls.build_absolute_urls();
        if self.link.masks_tokens() {
            urls.token_key = call_sid.to_owned();
        }
        let document = twiml::build_connect("", &urls, credentials);
        match api.redirect_call(call_sid, &document).await {
            Ok(()) => tokio::time::sleep(STREAM_START_TIME).await,
            Err(error) => tracing::warn!(%call_id, "cannot redirect a Twilio call: {error:#}"),
        }
        lock_calls().remove(&call_id);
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
            if let Some(url) = self.choose_copy_url()
                && let Err(error) = api
                    .start_stream(call_sid, &url, &twiml::list_copy_parameters(credentials))
                    .await
            {
                tracing::warn!(call_id = %credentials.call_id, "cannot start a redundant Twilio stream: {error:#}");
            }
        }
    }
}
