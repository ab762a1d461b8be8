//! Changes calls in progress through Twilio's REST API.

use std::time::Duration;

use anyhow::ensure;
use reqwest::StatusCode;
use tokio::sync::Semaphore;

use super::AuthTokens;
use crate::TwilioSettings;
use crate::request_pacer::{Priority, RequestPacer};

const DEFAULT_API_URL: &str = "https://api.twilio.com";
/// A timeout does not cancel a request at Twilio, so a repetition could redirect a call twice.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit on a connect and on unacknowledged data, after which another gateway should try.
const NETWORK_TIMEOUT: Duration = Duration::from_millis(2500);
/// Limits the connections that a gateway opens.
const MAX_CONCURRENT_REQUESTS: usize = 512;

/// Twilio's account has too many requests in progress.
#[derive(Debug, thiserror::Error)]
#[error("Twilio's API limits requests")]
struct Throttled {
    retry_delay: Duration,
}

/// A new call, or a change to one.
pub(super) struct ApiRequest {
    url: String,
    form: Vec<(String, String)>,
}

pub(super) struct TwilioApi {
    client: reqwest::Client,
    calls_url: String,
    account_sid: String,
    auth_tokens: AuthTokens,
    connections: Semaphore,
    pacer: RequestPacer,
}

impl TwilioApi {
    /// Returns `None` unless `settings` has an account and its token.
    pub fn new(settings: &TwilioSettings, pacer: RequestPacer) -> anyhow::Result<Option<Self>> {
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
            client: reqwest::Client::builder()
                .no_proxy()
                .connect_timeout(NETWORK_TIMEOUT)
                .tcp_user_timeout(NETWORK_TIMEOUT)
                .timeout(REQUEST_TIMEOUT)
                .build()?,
            calls_url: format!("{api_url}/2010-04-01/Accounts/{account_sid}/Calls"),
            account_sid,
            auth_tokens,
            connections: Semaphore::new(MAX_CONCURRENT_REQUESTS),
            pacer,
        }))
    }

    /// Builds the request that ends the call's two-way stream and runs `twiml` instead.
    pub fn build_redirect(&self, call_sid: &str, twiml: String) -> anyhow::Result<ApiRequest> {
        self.build_request(call_sid, ".json", vec![("Twiml".to_owned(), twiml)])
    }

    /// Builds the request that starts a one-way stream of the caller's audio.
    pub fn build_stream_start(
        &self,
        call_sid: &str,
        url: &str,
        parameters: &[(&str, String)],
    ) -> anyhow::Result<ApiRequest> {
        let name = format!("kiln-{:x}", rand::random::<u32>());
        let mut form = Vec::from(
            [("Url", url), ("Name", &name), ("Track", "inbound_track")]
                .map(|(key, value)| (key.to_owned(), value.to_owned())),
        );
        for ((name, value), number) in parameters.iter().zip(1..) {
            form.extend([
                (format!("Parameter{number}.Name"), (*name).to_owned()),
                (format!("Parameter{number}.Value"), value.clone()),
            ]);
        }
        self.build_request(call_sid, "/Streams.json", form)
    }

    /// Builds the request that places a call.
    pub fn build_new_call<const N: usize>(&self, fields: [(&str, String); N]) -> ApiRequest {
        ApiRequest {
            url: format!("{}.json", self.calls_url),
            form: fields.map(|(name, value)| (name.to_owned(), value)).into(),
        }
    }

    fn build_request(
        &self,
        call_sid: &str,
        suffix: &str,
        form: Vec<(String, String)>,
    ) -> anyhow::Result<ApiRequest> {
        ensure!(is_sid(call_sid), "CallSid {call_sid:?} is malformed");
        let url = format!("{}/{call_sid}{suffix}", self.calls_url);
        Ok(ApiRequest { url, form })
    }

    /// Sends `request` in its turn, and again while Twilio throttles it. If `cancellation` completes
    /// while the request is queued, returns its output.
    pub async fn send_request<T>(
        &self,
        request: &ApiRequest,
        priority: Priority,
        cancellation: impl Future<Output = T>,
    ) -> anyhow::Result<Option<T>> {
        let (ticket, mut retry_delay) = (self.pacer.issue_ticket(priority), None);
        let mut cancellation = std::pin::pin!(cancellation);
        loop {
            let acquisition = async {
                if let Some(delay) = retry_delay {
                    tokio::time::sleep(delay).await;
                }
                let permit = self.pacer.acquire_permit(ticket).await;
                (permit, self.connections.acquire().await)
            };
            let (permit, _connection) = tokio::select! {
                biased;
                output = &mut cancellation => return Ok(Some(output)),
                permits = acquisition => permits,
            };
            let result = self.post_form(request).await;
            let throttled = (result.as_ref().err()).and_then(|error| error.downcast_ref());
            retry_delay = throttled.map(|Throttled { retry_delay }| *retry_delay);
            permit.record_response(retry_delay.is_some());
            if retry_delay.is_none() {
                return result.map(|()| None);
            }
        }
    }

    async fn post_form(&self, request: &ApiRequest) -> anyhow::Result<()> {
        let mut tokens = self.auth_tokens.read_tokens().into_iter();
        let response = loop {
            let builder =
                (self.client.post(&request.url)).basic_auth(&self.account_sid, tokens.next());
            // The URL has the `CallSid`, which unmasks a resume token, so it must not be logged.
            let response =
                (builder.form(&request.form).send().await).map_err(reqwest::Error::without_url)?;
            if response.status() != StatusCode::UNAUTHORIZED || tokens.len() == 0 {
                break response;
            }
        };
        let status = response.status();
        let retry_seconds = (response.headers().get(reqwest::header::RETRY_AFTER))
            .and_then(|value| value.to_str().ok()?.parse::<u16>().ok());
        // Reading the body frees the connection for the next request.
        _ = response.bytes().await;
        ensure!(
            ![
                StatusCode::TOO_MANY_REQUESTS,
                StatusCode::SERVICE_UNAVAILABLE
            ]
            .contains(&status),
            Throttled {
                retry_delay: Duration::from_secs(retry_seconds.unwrap_or(0).into()),
            }
        );
        ensure!(status.is_success(), "Twilio's API answered {status}");
        Ok(())
    }
}

/// Returns whether `text` can be an identifier of Twilio's, and so a segment of a path.
pub(crate) fn is_sid(text: &str) -> bool {
    (1..=64).contains(&text.len()) && text.bytes().all(|byte| byte.is_ascii_alphanumeric())
}
