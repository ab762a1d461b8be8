//! The `[console]` section of the cluster file.

use std::num::NonZeroU32;
use std::path::PathBuf;

use axum::http::{HeaderMap, HeaderName, header};
use kiln_archive::Secret;
use serde::Deserialize;
use subtle::ConstantTimeEq;

const MIN_TOKEN_LENGTH: usize = 16;

/// Configuration of the console and the administrative commands.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// An administrator's bearer token for the admin API. The console does not start without one.
    pub token: Option<Secret>,
    /// The bearer token of an authenticating proxy, which names the operator in `proxy_user_header`.
    pub proxy_token: Option<Secret>,
    /// The request header in which the proxy names the operator.
    pub proxy_user_header: String,
    /// An HTTP URL that receives each transfer before its desk rings, and each call once it has ended.
    pub webhook_url: Option<String>,
    /// The base64 key that signs the requests to `webhook_url`.
    pub webhook_secret: Option<Secret>,
    /// The bearer token of each node's `/metrics`. Without it, only loopback clients are served.
    pub metrics_token: Option<Secret>,
    /// The console's PEM certificate chain. Defaults to the cluster's node certificate, except on
    /// loopback, where the console serves plain HTTP.
    pub certificate_file: Option<PathBuf>,
    /// The PEM private key of `certificate_file`.
    pub key_file: Option<PathBuf>,
    /// The console erases recordings and transcripts of this age. Unset, nothing is deleted.
    pub retention_days: Option<NonZeroU32>,
    /// How long the external system is known to remember an idempotency key.
    pub idempotency_key_lifetime_hours: u32,
    /// An OTLP/HTTP URL, such as `http://127.0.0.1:4318/v1/traces`, that receives spans for each
    /// turn. It lets a tracing system aggregate stage latencies. Off by default because it needs
    /// a collector and reads every manifest a second time; see `journal/admin.md`.
    pub traces_url: Option<String>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            token: None,
            proxy_token: None,
            proxy_user_header: "x-forwarded-user".to_owned(),
            webhook_url: None,
            webhook_secret: None,
            metrics_token: None,
            certificate_file: None,
            key_file: None,
            retention_days: None,
            idempotency_key_lifetime_hours: 23,
            traces_url: None,
        }
    }
}

impl Settings {
    /// Returns a message that names the first invalid key.
    pub fn validate(&self) -> Result<(), String> {
        for (key, token) in [
            ("token", &self.token),
            ("proxy_token", &self.proxy_token),
            ("metrics_token", &self.metrics_token),
        ] {
            if let Some(Secret(token)) = token
                && (token.len() < MIN_TOKEN_LENGTH
                    || !token.bytes().all(|byte| byte.is_ascii_graphic()))
            {
                return Err(format!(
                    "`console.{key}`: expected at least {MIN_TOKEN_LENGTH} ASCII characters without spaces"
                ));
            }
        }
        if self.certificate_file.is_some() != self.key_file.is_some() {
            return Err(
                "`console.certificate_file` and `console.key_file` must be set together".to_owned(),
            );
        }
        if self.proxy_token.is_some()
            && [&self.token, &self.metrics_token].contains(&&self.proxy_token)
        {
            return Err("`console.proxy_token` must differ from the other tokens".to_owned());
        }
        HeaderName::try_from(&self.proxy_user_header)
            .map_err(|error| format!("`console.proxy_user_header`: {error}"))?;
        for (key, url) in [
            ("traces_url", &self.traces_url),
            ("webhook_url", &self.webhook_url),
        ] {
            if let Some(url) = url
                && !reqwest::Url::parse(url)
                    .is_ok_and(|url| matches!(url.scheme(), "http" | "https"))
            {
                return Err(format!("`console.{key}`: {url:?} is not an HTTP URL"));
            }
        }
        if self.webhook_url.is_some() {
            crate::webhook::parse_secret(self.webhook_secret.as_ref())?;
        }
        Ok(())
    }
}

pub(crate) fn get_bearer_token(headers: &HeaderMap) -> Option<&str> {
    let (scheme, token) = headers
        .get(header::AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some(token)
}

/// Compares the request's bearer token with `token` in constant time.
pub(crate) fn has_bearer_token(headers: &HeaderMap, token: Option<&Secret>) -> bool {
    (get_bearer_token(headers).zip(token)).is_some_and(|(presented, Secret(token))| {
        presented.as_bytes().ct_eq(token.as_bytes()).into()
    })
}
