//! One speech server: its address, its key and its idle connections.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result};
use kiln_endpoint::{Client, Failure};
use kiln_protocol::node::Stage;
use kiln_protocol::worker::SpeechOptions;
use reqwest::header::{HeaderMap, HeaderValue, RETRY_AFTER};
use reqwest::{RequestBuilder, Response, Url};
use serde_json::Value;

use crate::PoolSettings;
use crate::error::{build_failure, classify_status, convert_transport_error};
use crate::recognition::Utterance;
use crate::socket::SocketPool;
use crate::synthesis::Clause;

/// The limit on one message, and on a response that is not audio.
pub(crate) const MAX_MESSAGE_BYTES: usize = 4 << 20;

/// The words of [`SAMPLE_AUDIO`].
pub(crate) const SAMPLE_TEXT: &str = "My kitchen flooded last night.";
/// Synthesized with Piper's `en_US-john-medium` voice.
pub(crate) static SAMPLE_AUDIO: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let channels = kiln_audio::wav::decode_wav(include_bytes!("../assets/sample.wav"));
    channels.expect("the sample is a valid WAV file").remove(0)
});

pub(crate) struct Server {
    pub settings: PoolSettings,
    pub stage: Stage,
    pub base_url: Url,
    pub key: Option<String>,
    pub timeout: Duration,
    pub http: reqwest::Client,
    pub sockets: Arc<SocketPool>,
    /// A voice's name means nothing to another vendor or model, so a fallback keeps its own.
    pub accepts_agent_voice: bool,
}

impl Server {
    /// Builds the servers of a pool in the order of preference.
    pub fn build_all(pool: &PoolSettings, stage: Stage) -> Result<Vec<Self>> {
        pool.validate(stage)?;
        let mut servers = vec![Self::new(pool, pool, stage)?];
        for (fallback, number) in pool.fallbacks.iter().zip(1..) {
            servers.push(
                Self::new(fallback, pool, stage).with_context(|| format!("fallback {number}"))?,
            );
        }
        Ok(servers)
    }

    fn new(settings: &PoolSettings, pool: &PoolSettings, stage: Stage) -> Result<Self> {
        let (protocol, base_url, key) = (
            settings.protocol,
            settings.parse_url()?,
            settings.read_key()?,
        );
        let mut headers = HeaderMap::new();
        if let Some(key) = &key {
            let (name, prefix) = protocol.get_key_header();
            let mut value = HeaderValue::from_str(&format!("{prefix}{key}"))?;
            value.set_sensitive(true);
            headers.insert(name, value);
        }
        let builder = kiln_endpoint::build_http_client(base_url.as_str()).default_headers(headers);
        let timeout_ms = (settings.timeout_ms).map_or(protocol.get_default_timeout_ms(), u32::from);
        Ok(Self {
            http: match protocol.is_streaming() {
                true => builder.http1_only().build()?,
                false => builder.build()?,
            },
            timeout: Duration::from_millis(timeout_ms.into()),
            sockets: Arc::default(),
            accepts_agent_voice: (protocol, &settings.voice) == (pool.protocol, &pool.voice),
            settings: settings.clone(),
            stage,
            base_url,
            key,
        })
    }

    pub fn get_voice<'a>(&'a self, clause: &Clause<'a>) -> &'a str {
        let agent_voice = clause.voice.filter(|_| self.accepts_agent_voice);
        agent_voice
            .or(self.settings.voice.as_deref())
            .unwrap_or_default()
    }

    /// Appends `segments` to the base URL, with escapes.
    pub fn build_url(&self, segments: &[&str]) -> Url {
        let mut url = self.base_url.clone();
        let mut path = url.path_segments_mut().expect("an HTTP URL has a path");
        path.pop_if_empty().extend(segments);
        drop(path);
        url
    }

    /// Lists the `options` and then those `defaults` that they do not replace. An array repeats its name.
    pub fn list_parameters(&self, defaults: &[(&str, &str)]) -> Vec<(String, String)> {
        let mut parameters = Vec::new();
        for (name, value) in &self.settings.options {
            let values = value
                .as_array()
                .map_or(std::slice::from_ref(value), Vec::as_slice);
            parameters.extend(values.iter().map(|value| {
                (
                    name.clone(),
                    value
                        .as_str()
                        .map_or_else(|| value.to_string(), String::from),
                )
            }));
        }
        let defaults =
            (defaults.iter()).filter(|(name, _)| !self.settings.options.contains_key(*name));
        parameters.extend(defaults.map(|(name, value)| (name.to_string(), value.to_string())));
        parameters
    }

    /// Returns the JSON object `body` with the `options`.
    pub fn add_options(&self, mut body: Value) -> Value {
        for (name, value) in &self.settings.options {
            body[name] = value.clone();
        }
        body
    }

    pub async fn apply_timeout<T>(
        &self,
        future: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Failure> {
        (tokio::time::timeout(self.timeout, future).await)
            .unwrap_or_else(|_| Err(self.handle_timeout()))
    }

    /// The idle connections are closed too, because the network may have dropped them all.
    pub fn handle_timeout(&self) -> Failure {
        self.sockets.close_idle_sockets();
        let timeout_ms = self.timeout.as_millis();
        build_failure(format!(
            "the server made no progress within `timeout_ms` = {timeout_ms}"
        ))
    }

    /// Sends `request`, and classifies an error status.
    pub async fn send_request(&self, request: RequestBuilder) -> Result<Response, Failure> {
        let response = request
            .send()
            .await
            .map_err(|error| convert_transport_error(error.without_url()))?;
        let status = response.status();
        if status.is_success() || status.is_informational() {
            return Ok(response);
        }
        let retry_after = response.headers().get(RETRY_AFTER).cloned();
        let body = read_body(response).await.unwrap_or_default();
        Err(classify_status(
            status.as_u16(),
            retry_after.as_ref().and_then(|value| value.to_str().ok()),
            &String::from_utf8_lossy(&body),
        ))
    }
}

pub(crate) async fn read_body(mut response: Response) -> Result<Vec<u8>, Failure> {
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await.map_err(convert_transport_error)? {
        body.extend_from_slice(&chunk);
        if body.len() > MAX_MESSAGE_BYTES {
            return Err(build_failure(format!(
                "the response exceeds {MAX_MESSAGE_BYTES} bytes"
            )));
        }
    }
    Ok(body)
}

impl Server {
    /// Sends a short request with the language and voice of `options`.
    pub async fn send_sample(&self, options: Option<&SpeechOptions>) -> Result<(), Failure> {
        let clause = Clause::new("Hello.", options);
        if self.stage == Stage::Asr {
            let mut utterance = Utterance::from_audio(&SAMPLE_AUDIO, clause.language);
            return self
                .recognize_utterance(&mut utterance, &drop)
                .await
                .map(drop);
        }
        let mut synthesis = self.start_synthesis(&clause).await?;
        while !synthesis.read_chunk().await?.is_last {}
        Ok(())
    }
}

impl Client for Server {
    async fn send_probe(&self) -> Result<(), Failure> {
        self.send_sample(None).await
    }
}
