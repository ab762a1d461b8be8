//! A streaming client of the Chat Completions API.

use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use eventsource_stream::Eventsource;
use futures::StreamExt;
use kiln_agent::{AgentError, Speech};
use kiln_endpoint::{Capacity, Client, Endpoint, Endpoints, Failure};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::read_secret;
use crate::settings::EndpointSettings;

const DEFAULT_TIMEOUT_MS: u32 = 10_000;
/// Bounds the memory of a response that never ends.
const MAX_RESPONSE_BYTES: usize = 4 << 20;
/// Bounds the history that one completion can add.
const MAX_CALL_COUNT: usize = 32;

/// A tool call as the model wrote it.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FunctionCall {
    pub name: String,
    pub arguments: String,
}

/// The tool calls of one completion, with the `index` and `id` under which each is streamed.
#[derive(Default)]
struct CallAccumulator(Vec<(u64, String, FunctionCall)>);

impl CallAccumulator {
    /// Servers differ: indexes may start at any number or repeat, and ids may be absent.
    fn apply_delta(&mut self, delta: &Value) {
        let index = delta["index"].as_u64().unwrap_or(0);
        let [id, name] = [&delta["id"], &delta["function"]["name"]]
            .map(|value| value.as_str().unwrap_or_default());
        let position = (self.0.iter())
            .rposition(|(call_index, call_id, _)| {
                *call_index == index && (name.is_empty() || id.is_empty() || call_id == id)
            })
            // Without an id, a name after complete arguments starts the next call.
            .filter(|position| {
                name.is_empty()
                    || !id.is_empty()
                    || serde_json::from_str::<Value>(&self.0[*position].2.arguments).is_err()
            });
        let position = position.unwrap_or_else(|| {
            self.0.push((index, id.into(), FunctionCall::default()));
            self.0.len() - 1
        });
        let call = &mut self.0[position].2;
        if call.name != name {
            call.name += name;
        }
        match &delta["function"]["arguments"] {
            Value::Null => {}
            Value::String(text) => call.arguments += text,
            value => call.arguments += &value.to_string(),
        }
    }

    /// Returns the distinct calls in order. If `is_truncated`, the last one needs its own arguments to be valid.
    fn into_calls(self, is_truncated: bool) -> Vec<FunctionCall> {
        let mut calls = Vec::new();
        let complete_count = self.0.len().saturating_sub(is_truncated.into());
        for (index, (_, _, mut call)) in self.0.into_iter().enumerate() {
            if call.arguments.is_empty() && index < complete_count {
                call.arguments = "{}".into();
            }
            if !calls.contains(&call) {
                calls.push(call);
            }
        }
        calls
    }
}

/// Removes the `<think>` block with which some servers start a completion's text.
#[derive(Default)]
struct ReasoningFilter {
    start: String,
    has_reply_started: bool,
}

impl ReasoningFilter {
    /// Appends `fragment`, and returns the new text of the reply.
    fn push_text(&mut self, fragment: &str) -> String {
        self.start += fragment;
        let text = self.start.trim_start();
        if !self.has_reply_started && (text.starts_with("<think>") || "<think>".starts_with(text)) {
            let Some((_, reply)) = text.split_once("</think>") else {
                return String::new();
            };
            self.start = reply.into();
        }
        self.has_reply_started = true;
        std::mem::take(&mut self.start)
    }
}

/// The fields of a request that are the same for every endpoint.
#[derive(Default)]
pub(crate) struct ChatRequest {
    pub messages: Value,
    pub tools: Option<Value>,
    pub requires_tool_call: bool,
}

/// An agent's model and its fallbacks.
pub(crate) struct ChatEndpoints {
    endpoints: Endpoints<ChatClient>,
    /// The longest time until an endpoint accepts a request or the last has failed.
    open_timeout: Duration,
}

impl ChatEndpoints {
    pub fn new(all_settings: Vec<(String, EndpointSettings)>) -> Result<Self> {
        let mut endpoints = Vec::new();
        for (name, settings) in all_settings {
            endpoints.push(Endpoint {
                name,
                max_concurrency: settings.max_concurrency,
                client: ChatClient::new(settings)?,
            });
        }
        Ok(Self {
            open_timeout: endpoints
                .iter()
                .map(|endpoint| endpoint.client.timeout)
                .sum(),
            endpoints: Endpoints::new(endpoints),
        })
    }

    pub fn get_capacity(&self) -> Capacity {
        self.endpoints.get_capacity()
    }

    /// Streams the completion of `request`, to `speech` if `is_text_spoken`, and returns its tool calls,
    /// or `None` if the token limit cut its text off.
    /// No error quotes the response, which may repeat the caller's words.
    pub async fn stream_completion(
        &self,
        request: &ChatRequest,
        is_text_spoken: bool,
        speech: &mut Speech,
    ) -> Result<Option<Vec<FunctionCall>>, AgentError> {
        speech.extend_timeout(self.open_timeout);
        let (response, slot) = (self.endpoints)
            .open_request(|client| client.send_request(request))
            .await?;
        let result = (slot
            .get_client()
            .read_completion(response, is_text_spoken, speech))
        .await;
        match &result {
            Ok(_) => slot.record_success(),
            Err(error) => slot.record_failure(error),
        }
        Ok(result?)
    }
}

struct ChatClient {
    timeout: Duration,
    http: reqwest::Client,
    url: String,
    api_key: Option<String>,
    model: String,
    options: Map<String, Value>,
}

impl Client for ChatClient {
    async fn send_probe(&self) -> Result<(), Failure> {
        let request = ChatRequest {
            messages: json!([{"role": "user", "content": "Say OK."}]),
            ..Default::default()
        };
        let response = self.send_request(&request).await?;
        let result = (self.read_completion(response, false, &mut Speech::new("", drop))).await;
        result
            .map(drop)
            .map_err(|error| Failure::Unavailable(error.into()))
    }
}

impl ChatClient {
    fn new(settings: EndpointSettings) -> Result<Self> {
        let timeout = Duration::from_millis(
            settings
                .timeout_ms
                .map_or(DEFAULT_TIMEOUT_MS, u32::from)
                .into(),
        );
        Ok(Self {
            timeout,
            http: kiln_endpoint::build_http_client(&settings.url)
                .connect_timeout(timeout)
                .read_timeout(timeout)
                .build()?,
            url: format!("{}/chat/completions", settings.url.trim_end_matches('/')),
            api_key: read_secret(settings.api_key_env.as_deref())?,
            model: settings.model,
            options: settings.options,
        })
    }

    fn build_body(&self, request: &ChatRequest) -> Value {
        let mut body = Value::from(self.options.clone());
        if body["max_completion_tokens"].is_null() && body["max_tokens"].is_null() {
            body["max_tokens"] = 200.into();
        }
        if request.requires_tool_call && body["tool_choice"].is_null() {
            body["tool_choice"] = "required".into();
        }
        if let Some(tools) = &request.tools {
            body["tools"] = tools.clone();
        }
        body["model"] = self.model.as_str().into();
        body["messages"] = request.messages.clone();
        body["stream"] = true.into();
        body
    }

    async fn send_request(&self, request: &ChatRequest) -> Result<reqwest::Response, Failure> {
        let mut builder = self.http.post(&self.url).json(&self.build_body(request));
        if let Some(api_key) = &self.api_key {
            builder = builder.bearer_auth(api_key);
        }
        let response =
            (builder.send().await).map_err(|error| Failure::Unavailable(error.into()))?;
        let Err(error) = response.error_for_status_ref() else {
            return Ok(response);
        };
        let retry_after = response.headers().get(reqwest::header::RETRY_AFTER);
        Err(Failure::from_http_status(
            response.status().as_u16(),
            retry_after.and_then(|value| value.to_str().ok()),
            error.into(),
        ))
    }

    async fn read_completion(
        &self,
        response: reqwest::Response,
        is_text_spoken: bool,
        speech: &mut Speech,
    ) -> Result<Option<Vec<FunctionCall>>> {
        let chunks =
            futures::stream::try_unfold((response, 0), |(mut response, byte_count)| async move {
                ensure!(
                    byte_count <= MAX_RESPONSE_BYTES,
                    "it exceeds {MAX_RESPONSE_BYTES} bytes"
                );
                let chunk = response.chunk().await?;
                Ok(chunk.map(|chunk| (chunk.clone(), (response, byte_count + chunk.len()))))
            });
        let mut events = std::pin::pin!(chunks.eventsource());
        let (mut calls, mut is_finished) = (CallAccumulator::default(), false);
        let (mut reasoning_filter, mut is_truncated) = (ReasoningFilter::default(), false);
        // The token limit may cut it off.
        let mut last_word = String::new();
        // Reading to the end lets the next request reuse the connection.
        while let Some(event) = events.next().await {
            let data = match event {
                Ok(event) => event.data,
                Err(eventsource_stream::EventStreamError::Transport(error)) => {
                    bail!("the response of {} broke off: {error:#}", self.url)
                }
                Err(_) => bail!("the response of {} is not an event stream", self.url),
            };
            speech.extend_timeout(self.timeout);
            if data == "[DONE]" {
                is_finished = true;
                continue;
            }
            let chunk: Value = serde_json::from_str(&data)
                .map_err(|_| anyhow!("an event of {} is not JSON", self.url))?;
            ensure!(chunk["error"].is_null(), "{} sent an error event", self.url);
            let choice = &chunk["choices"][0];
            let fragment = choice["delta"]["content"].as_str().unwrap_or_default();
            if is_text_spoken {
                last_word += &reasoning_filter.push_text(fragment);
                let length = last_word
                    .trim_end_matches(|next: char| !next.is_whitespace())
                    .len();
                speech.say_text(last_word.drain(..length).as_str());
            }
            let deltas = choice["delta"]["tool_calls"]
                .as_array()
                .into_iter()
                .flatten();
            for delta in deltas {
                // The text before a tool call is complete, so its last word need not wait.
                speech.say_text(&(std::mem::take(&mut last_word) + " "));
                calls.apply_delta(delta);
            }
            ensure!(
                calls.0.len() <= MAX_CALL_COUNT,
                "{} sent over {MAX_CALL_COUNT} tool calls",
                self.url
            );
            let finish_reason = choice["finish_reason"].as_str();
            if let Some(reason @ ("error" | "abort" | "content_filter")) = finish_reason {
                bail!(
                    "the response of {} ended with the `finish_reason` {reason}",
                    self.url
                );
            }
            is_finished |= finish_reason.is_some();
            is_truncated |= finish_reason == Some("length");
        }
        ensure!(
            is_finished,
            "the response of {} ended before its `finish_reason`",
            self.url
        );
        let is_text_truncated = is_truncated && calls.0.is_empty();
        // A continuation repeats a last word that may be the start of a longer word or number.
        let ends_sentence = (last_word.strip_suffix(['.', '!', '?']))
            .is_some_and(|word| word.ends_with(char::is_alphabetic));
        if !is_text_truncated || ends_sentence {
            speech.say_text(&last_word);
        }
        Ok((!is_text_truncated).then(|| calls.into_calls(is_truncated)))
    }
}
