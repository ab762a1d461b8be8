//! Tools that post their arguments to a URL.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use kiln_agent::{ToolCall, ToolOutcome, Toolbox};
use serde_json::{Value, json};

use crate::response_body::{BodyOutcome, classify_body};
use crate::settings::ToolSettings;
use crate::{Settings, read_secret};

/// The controller's limit for an attempt is 35 s.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// A result is logged, and sent to the model in every later step.
const MAX_RESULT_BYTES: usize = 8 << 10;

/// Builds the tools of `settings`. A tool whose `url` is a path goes to `base_url` with `base_token`.
pub fn build_toolbox(
    settings: &Settings,
    base_url: Option<&str>,
    base_token: Option<&str>,
) -> Result<Toolbox> {
    settings
        .tools
        .iter()
        .try_fold(Toolbox::default(), |toolbox, (name, settings)| {
            let (mut url, mut token) = (
                settings.url.clone(),
                read_secret(settings.token_env.as_deref())?,
            );
            if url.starts_with('/') {
                let base_url = base_url.with_context(|| {
                    format!("`tool.{name}.url` is a path, but `claims.url` is not set")
                })?;
                url.insert_str(0, base_url.trim_end_matches('/'));
                token = token.or(base_token.map(String::from));
            }
            let http = kiln_endpoint::build_http_client(&url)
                .timeout(RESPONSE_TIMEOUT)
                .build()?;
            let tool = Arc::new(HttpTool {
                http,
                url,
                token,
                settings: settings.clone(),
            });
            Ok(toolbox.with_tool(name, move |call: ToolCall| {
                let tool = Arc::clone(&tool);
                async move {
                    tool.send_request(call).await.unwrap_or_else(|error| {
                        tracing::warn!(%error, "tool request failed");
                        if error.is_builder() {
                            ToolOutcome::NeedsOperator
                        } else {
                            ToolOutcome::Retry
                        }
                    })
                }
            }))
        })
}

struct HttpTool {
    http: reqwest::Client,
    url: String,
    token: Option<String>,
    settings: ToolSettings,
}

impl HttpTool {
    async fn send_request(&self, call: ToolCall) -> reqwest::Result<ToolOutcome> {
        let mut request = (self.http.post(&self.url))
            .header("content-type", "application/json")
            .header("idempotency-key", format!("{:?}", call.idempotency_key))
            .header("kiln-call-id", call.call_id)
            .body(call.arguments);
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        let (mut response, mut body) = (request.send().await?, Vec::new());
        while body.len() <= MAX_RESULT_BYTES
            && let Some(chunk) = response.chunk().await?
        {
            body.extend(chunk);
        }
        let status = response.status().as_u16();
        let outcome = parse_response(&self.settings, status, &body);
        if !matches!(outcome, ToolOutcome::Succeeded(_)) {
            tracing::warn!(
                tool = call.tool,
                status,
                body_bytes = body.len(),
                max_body_bytes = MAX_RESULT_BYTES,
                "tool request did not succeed"
            );
        }
        Ok(outcome)
    }
}

fn parse_response(tool: &ToolSettings, status: u16, body: &[u8]) -> ToolOutcome {
    let result: Value = match body.len() {
        // A proxy can answer a payment with an empty 200.
        0 if status == 200 && tool.consent.is_some() => Value::Null,
        0 => json!({}),
        1..=MAX_RESULT_BYTES => serde_json::from_slice(body).unwrap_or_default(),
        _ => Value::Null,
    };
    let is_success_status = match &tool.success_statuses[..] {
        [] => matches!(status, 200 | 201 | 204),
        statuses => statuses.contains(&status),
    };
    match (status, classify_body(tool, &result)) {
        (_, BodyOutcome::Success) if is_success_status => {
            ToolOutcome::Succeeded(result.to_string())
        }
        (200..=299, BodyOutcome::Pending) => ToolOutcome::Retry,
        (200..=299, BodyOutcome::Rejection) => ToolOutcome::Rejected(result.to_string()),
        (200 | 201, BodyOutcome::Unknown) => ToolOutcome::NeedsOperator,
        _ if tool.rejection_statuses.contains(&status) => ToolOutcome::Rejected(result.to_string()),
        (202 | 401 | 403 | 408 | 409 | 425 | 429 | 500.., _) => ToolOutcome::Retry,
        // The error may be a proxy's, which says nothing about an earlier attempt.
        _ if tool.is_write() => ToolOutcome::NeedsOperator,
        // A redirect may follow a request that was applied.
        (..=399, BodyOutcome::Success | BodyOutcome::Unknown) => ToolOutcome::NeedsOperator,
        _ => ToolOutcome::AttemptRejected(result.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn write_has_a_definite_outcome_only_by_its_declared_proof() {
        const READ: &str = "";
        const BY_STATUS: &str =
            "business_key = 'key'\nsuccess_statuses = [201, 204]\nrejection_statuses = [402]";
        const BY_FIELD: &str = "business_key = 'key'\noutcome_field = 'data.state'
            success_values = ['paid']\npending_values = ['queued']\nrejection_values = ['false']";
        const BY_PRESENCE: &str =
            "business_key = 'key'\noutcome_field = 'reference'\nsuccess_values = ['*']";
        const PAYOUT: &str = "business_key = 'key'\nconsent = {}";
        #[rustfmt::skip]
        let cases = [
            (BY_STATUS, 204, "", "Succeeded"),
            (BY_STATUS, 402, "{}", "Rejected"),
            (BY_STATUS, 504, "", "Retry"),
            (BY_STATUS, 200, "{}", "NeedsOperator"),
            (BY_STATUS, 201, "<html>", "NeedsOperator"),
            (BY_STATUS, 201, r#"{"error":"limit"}"#, "NeedsOperator"),
            (BY_STATUS, 404, r#"{"error":"no route"}"#, "NeedsOperator"),
            (BY_FIELD, 200, r#"{"data":{"state":"PAID"},"email":{"status":"held"}}"#, "Succeeded"),
            (BY_FIELD, 200, r#"{"status":"ok","data":{"state":"queued"}}"#, "Retry"),
            (BY_FIELD, 200, r#"{"status":"paid","data":{"state":false}}"#, "Rejected"),
            (BY_FIELD, 200, r#"{"status":"paid","data":{"state":"held"}}"#, "NeedsOperator"),
            (BY_FIELD, 200, r#"{"status":"paid"}"#, "NeedsOperator"),
            (BY_FIELD, 200, r#""paid""#, "NeedsOperator"),
            (BY_FIELD, 204, "", "NeedsOperator"),
            (BY_FIELD, 500, r#"{"data":{"state":"paid"}}"#, "Retry"),
            (BY_PRESENCE, 200, r#"{"reference":7}"#, "Succeeded"),
            (BY_PRESENCE, 200, r#"{"reference":""}"#, "NeedsOperator"),
            (BY_PRESENCE, 200, r#"{"reference":false}"#, "NeedsOperator"),
            (PAYOUT, 200, "", "NeedsOperator"),
            (READ, 201, r#"{"error":false}"#, "Succeeded"),
            (READ, 200, r#"{"status":"cancelled"}"#, "Succeeded"),
            (READ, 200, r#"{"ok":false}"#, "AttemptRejected"),
            (READ, 303, "", "NeedsOperator"),
            (READ, 404, "{}", "AttemptRejected"),
            ("rejection_statuses = [404]", 404, "{}", "Rejected"),
        ];
        for (settings, status, body, expected) in cases {
            let tool = toml::from_str(&format!("description = ''\nurl = '/'\n{settings}")).unwrap();
            let outcome = format!("{:?}", parse_response(&tool, status, body.as_bytes()));
            assert!(
                outcome.starts_with(expected),
                "{settings}: {status} {body} is {outcome}"
            );
        }
    }
}
