//! An `[asr.NAME]` or `[tts.NAME]` table.

use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use kiln_protocol::node::Stage;
use reqwest::Url;
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::protocols::Protocol;

/// Controllers accept no longer declared timing.
const MAX_COMPUTE_MS: u32 = 10_000;

/// One speech server and its fallbacks.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PoolSettings {
    pub(crate) protocol: Protocol,
    #[serde(default)]
    url: String,
    #[serde(default)]
    pub(crate) model: String,
    pub(crate) voice: Option<String>,
    api_key_env: Option<String>,
    api_key_file: Option<PathBuf>,
    pub(crate) max_concurrency: Option<NonZeroU32>,
    pub(crate) timeout_ms: Option<NonZeroU32>,
    pub(crate) max_compute_ms: Option<u32>,
    #[serde(default)]
    pub(crate) options: Map<String, Value>,
    #[serde(default, rename = "fallback")]
    pub(crate) fallbacks: Vec<PoolSettings>,
}

impl PoolSettings {
    /// Returns whether the user's own workers serve the pool.
    pub fn is_external(&self) -> bool {
        self.protocol == Protocol::Worker
    }

    /// Lists the paths, for the caller to resolve.
    pub fn list_paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let fallback_paths =
            (self.fallbacks.iter_mut()).flat_map(|server| &mut server.api_key_file);
        self.api_key_file.iter_mut().chain(fallback_paths)
    }

    /// Lists the environment variables that hold keys.
    pub fn list_key_variables(&self) -> impl Iterator<Item = &str> {
        (std::iter::once(self).chain(&self.fallbacks))
            .filter_map(|server| server.api_key_env.as_deref())
    }

    /// Checks everything but the keys, which only some hosts have.
    pub fn validate(&self, stage: Stage) -> Result<()> {
        if self.is_external() {
            ensure!(
                self.url.is_empty() && self.voice.is_none() && self.fallbacks.is_empty(),
                "with `protocol = \"worker\"`, the table has no other key"
            );
            return Ok(());
        }
        self.validate_server(stage)?;
        for (fallback, number) in self.fallbacks.iter().zip(1..) {
            ensure!(
                fallback.fallbacks.is_empty() && fallback.max_compute_ms.is_none(),
                "fallback {number}: `fallback` and `max_compute_ms` belong to the pool's own table"
            );
            (fallback.validate_server(stage)).with_context(|| format!("fallback {number}"))?;
        }
        Ok(())
    }

    fn validate_server(&self, stage: Stage) -> Result<()> {
        ensure!(
            self.protocol.serves_stage(stage),
            "`protocol`: expected {}",
            match stage {
                Stage::Asr => "deepgram or openai for `asr`",
                _ => "cartesia, elevenlabs or openai for `tts`",
            }
        );
        self.parse_url()?;
        ensure!(!self.model.trim().is_empty(), "`model` is required");
        match (stage, self.voice.as_deref().map(str::trim)) {
            (Stage::Tts, None | Some("")) => bail!("`voice` is required"),
            (Stage::Asr, Some(_)) => bail!("`voice` applies only to `tts`"),
            _ => {}
        }
        ensure!(
            self.api_key_env.is_none() || self.api_key_file.is_none(),
            "set only one of `api_key_env` and `api_key_file`"
        );
        // The name appears in errors, so it must not be a key that was pasted by mistake.
        let is_name_byte = |byte: u8| matches!(byte, b'A'..=b'Z' | b'0'..=b'9' | b'_');
        ensure!(
            (self.api_key_env.iter())
                .all(|name| !name.is_empty() && name.bytes().all(is_name_byte)),
            "`api_key_env`: expected the name of a variable, in capitals, digits and `_`, not the key"
        );
        ensure!(
            self.max_compute_ms <= Some(MAX_COMPUTE_MS),
            "`max_compute_ms`: expected at most {MAX_COMPUTE_MS}"
        );
        for name in self.protocol.list_reserved_options() {
            ensure!(
                !self.options.contains_key(*name),
                "`options.{name}`: Kiln sets this parameter"
            );
        }
        Ok(())
    }

    /// Returns the base URL with an HTTP scheme. No error quotes it, because it may hold a secret.
    pub(crate) fn parse_url(&self) -> Result<Url> {
        ensure!(!self.url.is_empty(), "`url` is required");
        let expectation = "`url`: expected https://, http://, wss:// or ws:// and a host";
        let mut url = Url::parse(self.url.trim()).context(expectation)?;
        let scheme = match url.scheme() {
            "http" | "ws" => "http",
            "https" | "wss" => "https",
            _ => bail!(expectation),
        };
        url.set_scheme(scheme).ok().context(expectation)?;
        ensure!(
            url.username().is_empty() && url.password().is_none() && url.query().is_none(),
            "`url`: must have no credentials and no query; use `api_key_file`, `api_key_env` and `options`"
        );
        let path = url.path().trim_end_matches('/');
        let base_path = (self.protocol.list_path_suffixes().iter())
            .find_map(|suffix| path.strip_suffix(suffix))
            .unwrap_or(path)
            .to_owned();
        url.set_path(&base_path);
        Ok(url)
    }

    pub(crate) fn read_key(&self) -> Result<Option<String>> {
        let (text, source) = match (&self.api_key_env, &self.api_key_file) {
            (Some(name), _) => {
                let source = format!("`api_key_env`: the environment variable {name}");
                let text = std::env::var(name).ok();
                (
                    text.with_context(|| format!("{source} is not set"))?,
                    source,
                )
            }
            (None, Some(path)) => {
                let source = format!("`api_key_file`: {}", path.display());
                (
                    std::fs::read_to_string(path).context(source.clone())?,
                    source,
                )
            }
            (None, None) => return Ok(None),
        };
        let key = text.trim_start_matches('\u{feff}').trim();
        ensure!(
            !key.is_empty() && key.bytes().all(|byte| byte.is_ascii_graphic()),
            "{source} must hold only the key: one word of ASCII characters"
        );
        Ok(Some(key.into()))
    }
}
