//! Changes calls in progress through Twilio's REST API.

use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::sync::Semaphore;

use super::AuthTokens;
use crate::TwilioSettings;

const DEFAULT_API_URL: &str = "https://api.twilio.com";
/// Includes the wait for a permit. A later redirect could disturb a call that has recovered.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
/// Twilio answers 429 when an account has too many requests in progress.
const MAX_CONCURRENT_REQUESTS: usize = 32;

pub(super) struct TwilioApi {
    client: reqwest::Client,
    calls_url: String,
    account_sid: String,
    auth_tokens: AuthTokens,
    permits: Semaphore,
}

impl TwilioApi {
    /// Returns `None` unless `settings` has an account and its token.
    pub fn new(settings: &TwilioSettings) -> anyhow::Result<Option<Self>> {
        let Some((account_sid, auth_tokens)) = settings
            .account_sid
            .clone()
            .zip(AuthTokens::load(settings)?)
        else {
            return Ok(None);
        };
        let api_url = settings
            .api_url
            .as_deref()
            .unwrap_or(DEFAULT_API_URL)
            .trim_end_matches('/');
        Ok(Some(Self {
            client: reqwest::Client::builder().no_proxy().build()?,
            calls_url: format!("{api_url}/2010-04-01/Accounts/{account_sid}/Calls"),
            account_sid,
            auth_tokens,
            permits: Semaphore::new(MAX_CONCURRENT_REQUESTS),
        }))
    }

    /// Ends the call's two-way stream and runs `twiml` instead.
    pub async fn redirect_call(&self, call_sid: &str, twiml: &str) -> anyhow::Result<()> {
        self.post_form(call_sid, ".json", &[("Twiml".to_owned(), twiml)])
            .await
    }

    /// Starts a one-way stream of the caller's audio.
    pub async fn start_stream(
        &self,
        call_sid: &str,
        url: &str,
        parameters: &[(&str, String)],
    ) -> anyhow::Result<()> {
        let name = format!("kiln-{:x}", rand::random::<u32>());
        let mut form = Vec::from(
            [("Url", url), ("Name", &name), ("Track", "inbound_track")]
                .map(|(key, value)| (key.to_owned(), value)),
        );
        for ((name, value), number) in parameters.iter().zip(1..) {
            form.extend([
                (format!("Parameter{number}.Name"), *name),
                (format!("Parameter{number}.Value"), value),
            ]);
        }
        self.post_form(call_sid, "/Streams.json", &form).await
    }

    async fn post_form(
        &self,
        call_sid: &str,
        suffix: &str,
        form: &[(String, &str)],
    ) -> anyhow::Result<()> {
        ensure!(is_sid(call_sid), "CallSid {call_sid:?} is malformed");
        let url = format!("{}/{call_sid}{suffix}", self.calls_url);
        let exchange = async {
            let _permit = self.permits.acquire().await?;
            let body = async {
                let mut tokens = self.auth_tokens.read_tokens().into_iter();
                loop {
                    let request =
                        (self.client.post(&url)).basic_auth(&self.account_sid, tokens.next());
                    let response = request.form(form).send().await?;
                    if response.status() != reqwest::StatusCode::UNAUTHORIZED || tokens.len() == 0 {
                        // Reading the body frees the connection for the next request.
                        break response.error_for_status()?.bytes().await;
                    }
                }
            };
            // The URL has `call_sid`, which unmasks a resume token, so it must not be logged.
            body.await.map_err(reqwest::Error::without_url)?;
            Ok(())
        };
        tokio::time::timeout(REQUEST_TIMEOUT, exchange)
            .await
            .context("Twilio's API did not answer")?
    }
}

/// Returns whether `text` can be an identifier of Twilio's, and so a segment of a path.
pub(crate) fn is_sid(text: &str) -> bool {
    (1..=64).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_alphanumeric())
}
