//! Posts Twilio's webhooks on a side thread, and decides which failures Twilio would retry.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::Result;
use aws_lc_rs::hmac;
use base64::prelude::{BASE64_STANDARD, Engine};
use kiln_protocol::Timestamp;

use super::api::{ACCOUNT_SID, TwilioApi};
use super::twiml::{Verb, parse_twiml};
use crate::transport::CallKey;

pub(super) const SIGNATURE_HEADER: &str = "x-twilio-signature";
/// Twilio's limit on all attempts of a voice webhook.
const TOTAL_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_RETRY_COUNT: u64 = 5;

/// What the carrier shares with the gateways' Twilio settings.
#[derive(Clone, Default)]
pub struct TwilioAccount {
    /// The signing key.
    pub auth_token: Option<String>,
    /// The base URL that signatures cover, if it is not the listener's own.
    pub public_url: Option<String>,
    /// The REST API that the gateways use.
    pub api: Option<Arc<TwilioApi>>,
}

/// A webhook, with the connection overrides of its URL's fragment.
pub(super) struct WebhookRequest {
    path: String,
    /// Further fields of the form, such as `Digits`.
    pub fields: Vec<(&'static str, String)>,
    /// Identifies the attempt in progress.
    pub attempt_id: u64,
    remaining_retry_count: u64,
    retry_policy: String,
    read_timeout: Duration,
    deadline: Timestamp,
}

impl WebhookRequest {
    pub fn new(url: &str, now: Timestamp) -> Self {
        let (url, fragment) = url.split_once('#').unwrap_or((url, ""));
        let get_override = |prefix| {
            fragment
                .split('&')
                .find_map(|pair| pair.strip_prefix(prefix))
        };
        let get_number = |prefix| get_override(prefix)?.parse::<u64>().ok();
        let authority_and_path = url.split_once("://").map_or(url, |(_, rest)| rest);
        Self {
            path: authority_and_path
                .trim_start_matches(|character| character != '/')
                .to_owned(),
            fields: Vec::new(),
            attempt_id: 0,
            remaining_retry_count: get_number("rc=").unwrap_or(1).min(MAX_RETRY_COUNT),
            retry_policy: get_override("rp=").unwrap_or("ct").to_owned(),
            read_timeout: get_number("rt=").map_or(TOTAL_TIMEOUT, Duration::from_millis),
            deadline: now + TOTAL_TIMEOUT,
        }
    }

    /// Uses up a retry, if the overrides allow one after `error`.
    pub fn take_retry(&mut self, error: &anyhow::Error, now: Timestamp) -> bool {
        let failure = match error.downcast_ref::<reqwest::Error>() {
            Some(error) if error.is_timeout() => "rt",
            Some(error)
                if error
                    .status()
                    .is_some_and(|status| status.is_client_error()) =>
            {
                "4xx"
            }
            // The load balancer answers for a gateway that it cannot reach.
            _ => "5xx",
        };
        let is_allowed = self.remaining_retry_count > 0
            && now < self.deadline
            && self
                .retry_policy
                .split(',')
                .any(|name| name == failure || name == "all");
        self.remaining_retry_count -= u64::from(is_allowed);
        is_allowed
    }
}

pub(super) struct WebhookResponse {
    pub call: CallKey,
    pub attempt_id: u64,
    pub verbs: Result<VecDeque<Verb>>,
}

pub(super) struct WebhookClient {
    runtime: tokio::runtime::Runtime,
    client: reqwest::Client,
    key: Option<hmac::Key>,
    public_url: Option<String>,
    pub dialled_number: String,
    sender: mpsc::Sender<WebhookResponse>,
    pub responses: mpsc::Receiver<WebhookResponse>,
}

impl WebhookClient {
    pub fn new(account: &TwilioAccount) -> Result<Self> {
        let (sender, responses) = mpsc::channel();
        Ok(Self {
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .thread_name("webhook")
                .enable_all()
                .build()?,
            client: reqwest::Client::builder()
                .no_proxy()
                .tls_certs_only([])
                .pool_max_idle_per_host(8)
                .build()?,
            key: (account.auth_token.as_ref())
                .map(|token| hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, token.as_bytes())),
            public_url: account.public_url.clone(),
            dialled_number: "+15550100000".to_owned(),
            sender,
            responses,
        })
    }

    /// Returns the signature of a request to `url`. `form` must be sorted by name.
    pub fn sign_request(&self, url: &str, form: &[(&str, &str)]) -> Option<String> {
        let text = form
            .iter()
            .fold(url.to_owned(), |text, (name, value)| text + name + value);
        Some(BASE64_STANDARD.encode(hmac::sign(self.key.as_ref()?, text.as_bytes())))
    }

    /// Starts an attempt of `request`, whose result arrives in `responses`.
    pub fn post_webhook(
        &self,
        call: CallKey,
        gateway: SocketAddr,
        request: &WebhookRequest,
        call_sid: &str,
        caller_number: &str,
        is_callback: bool,
    ) {
        let WebhookRequest {
            ref path,
            attempt_id,
            ..
        } = *request;
        let (direction, from, to) = match is_callback {
            true => ("outbound-api", &self.dialled_number[..], caller_number),
            false => ("inbound", caller_number, &self.dialled_number[..]),
        };
        let mut form = vec![
            ("AccountSid", ACCOUNT_SID),
            ("CallSid", call_sid),
            ("Direction", direction),
            ("From", from),
            ("To", to),
        ];
        form.extend(
            request
                .fields
                .iter()
                .map(|(name, value)| (*name, &value[..])),
        );
        form.sort_unstable();
        let url = format!("http://{gateway}{path}");
        // `public_url` includes any prefix of the path.
        let signed_url = match (&self.public_url, path.find("/twilio/")) {
            (Some(base_url), Some(offset)) => format!("{base_url}{}", &path[offset..]),
            _ => url.clone(),
        };
        let timeout = request
            .read_timeout
            .min(request.deadline - kiln_net::read_clock());
        let mut request = self.client.post(url).form(&form).timeout(timeout);
        if let Some(signature) = self.sign_request(&signed_url, &form) {
            request = request.header(SIGNATURE_HEADER, signature);
        }
        let sender = self.sender.clone();
        self.runtime.spawn(async move {
            let verbs =
                async { parse_twiml(&request.send().await?.error_for_status()?.text().await?) }
                    .await;
            // It fails only after the transport is dropped.
            let _ = sender.send(WebhookResponse {
                call,
                attempt_id,
                verbs,
            });
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_error_is_retried_only_as_the_fragment_allows() {
        for (fragment, expected_count) in [
            ("", 0),
            ("#rc=3", 0),
            ("#rp=all", 1),
            ("#rc=9&rp=ct,rt,5xx", 5),
        ] {
            let mut request = WebhookRequest::new(
                &format!("https://host/twilio/a?b=1{fragment}"),
                Timestamp::ZERO,
            );
            assert_eq!(request.path, "/twilio/a?b=1");
            let error = anyhow::anyhow!("502");
            assert!(!request.take_retry(&error, Timestamp::ZERO + TOTAL_TIMEOUT));
            let retries = (0..9).filter(|_| request.take_retry(&error, Timestamp::ZERO));
            assert_eq!(retries.count(), expected_count, "{fragment}");
        }
    }
}
