//! The `[console]` section of the cluster file.

use std::num::NonZeroU32;
use std::path::PathBuf;

use axum::http::{HeaderMap, header};
use kiln_archive::Secret;
use serde::Deserialize;
use subtle::ConstantTimeEq;

const MIN_TOKEN_LENGTH: usize = 16;

/// Configuration of the console and the administrative commands.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The admin API's bearer token. The console does not start without one.
    pub token: Option<Secret>,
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
        let is_http = |url| {
            reqwest::Url::parse(url).is_ok_and(|url| matches!(url.scheme(), "http" | "https"))
        };
        match &self.traces_url {
            Some(url) if !is_http(url) => {
                Err(format!("`console.traces_url`: {url:?} is not an HTTP URL"))
            }
            _ => Ok(()),
        }
    }
}

/// Compares the request's bearer token with `token` in constant time.
pub(crate) fn has_bearer_token(headers: &HeaderMap, token: Option<&Secret>) -> bool {
    let credentials = headers
        .get(header::AUTHORIZATION)
        .and_then(|value| value.to_str().ok()?.split_once(' '));
    credentials
        .zip(token)
        .is_some_and(|((scheme, presented), Secret(token))| {
            scheme.eq_ignore_ascii_case("bearer")
                && presented.as_bytes().ct_eq(token.as_bytes()).into()
        })
}
