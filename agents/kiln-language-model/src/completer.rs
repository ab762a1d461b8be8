//! Short completions without tools, for an agent that has another way to go on.

use std::num::NonZeroU32;
use std::time::Duration;

use anyhow::Result;
use kiln_agent::{AgentError, Speech};
use kiln_endpoint::Capacity;
use serde_json::Value;

use crate::chat::{ChatEndpoints, ChatRequest};
use crate::settings::EndpointSettings;

const DEFAULT_TIMEOUT_MS: NonZeroU32 = NonZeroU32::new(500).unwrap();
const DEFAULT_MAX_TOKENS: u32 = 24;
/// Lets the client's own timeout expire first, which counts toward the endpoint's suspension.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(50);

/// A client of one OpenAI-compatible endpoint. It never waits for a slot.
pub struct TextCompleter {
    endpoints: ChatEndpoints,
    timeout: Duration,
}

impl TextCompleter {
    /// `name` stands for the endpoint in logs. `timeout_ms` limits a whole completion.
    pub fn new(name: &str, mut settings: EndpointSettings) -> Result<Self> {
        settings.validate_url("url")?;
        let timeout_ms = *settings.timeout_ms.get_or_insert(DEFAULT_TIMEOUT_MS);
        if !settings.options.contains_key("max_completion_tokens") {
            settings
                .options
                .entry("max_tokens")
                .or_insert(DEFAULT_MAX_TOKENS.into());
        }
        Ok(Self {
            endpoints: ChatEndpoints::new(vec![(name.into(), settings)])?,
            timeout: Duration::from_millis(timeout_ms.get().into()) + TIMEOUT_MARGIN,
        })
    }

    /// Returns the slots, which the workers must divide.
    pub fn get_capacity(&self) -> Capacity {
        self.endpoints.get_capacity()
    }

    /// Returns the longest time that [`Self::fetch_text`] takes.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    /// Returns the completion of `messages`, unless the token limit cuts it off.
    pub async fn fetch_text(&self, messages: Vec<Value>) -> Result<String, AgentError> {
        let request = ChatRequest {
            messages: messages.into(),
            ..Default::default()
        };
        let mut text = Speech::new("", drop);
        let completion = self.endpoints.stream_completion(&request, true, &mut text);
        (tokio::time::timeout(self.timeout, completion).await??)
            .ok_or("the completion reached its token limit")?;
        Ok(text.get_text().into())
    }
}
