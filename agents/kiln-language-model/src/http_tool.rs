//! Tools that post their arguments to a URL.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use kiln_agent::{ToolCall, ToolOutcome, Toolbox};
use serde_json::{Value, json};

use crate::response_body::{BodyOutcome, classify_body};
use crate::settings::ToolSettings;
use crate::{Settings, build_client_builder, read_secret};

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
            let http = build_client_builder(&url)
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
    match (status, classify_body(tool, &result)) {
        (200 | 201 | 204, BodyOutcome::Success) => ToolOutcome::Succeeded(result.to_string()),
        (200 | 201, BodyOutcome::Pending) => ToolOutcome::Retry,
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
    fn write_has_a_definite_outcome_only_with_proof() {
        let tool = toml::from_str(
            "description = ''\nurl = '/'\nbusiness_key = 'key'\nrejection_statuses = [402]",
        )
        .unwrap();
        for (status, body, expected) in [
            (204, "", ToolOutcome::Succeeded("{}".into())),
            (402, "{}", ToolOutcome::Rejected("{}".into())),
            (201, r#"{"status":"pending"}"#, ToolOutcome::Retry),
            (504, "", ToolOutcome::Retry),
            (200, r#"{"status":"failed"}"#, ToolOutcome::NeedsOperator),
            (200, "<html>", ToolOutcome::NeedsOperator),
            (404, r#"{"error":"no route"}"#, ToolOutcome::NeedsOperator),
        ] {
            assert_eq!(
                parse_response(&tool, status, body.as_bytes()),
                expected,
                "{status} {body}"
            );
        }
    }

    #[test]
    fn outcome_follows_the_body_in_any_spelling() {
        const READ: &str = "";
        const WRITE: &str = "idempotency_key = 'key'";
        const PAYOUT: &str = "business_key = 'key'\nconsent = {}";
        const CUSTOM: &str =
            "business_key = 'key'\nsuccess_values = ['disbursed']\nrejection_statuses = [200]";
        for (settings, status, body, expected) in [
            (PAYOUT, 200, r#"{"status":"PAID"}"#, "Succeeded"),
            (PAYOUT, 200, "", "NeedsOperator"),
            (PAYOUT, 201, "", "Succeeded"),
            (PAYOUT, 200, r#""declined""#, "NeedsOperator"),
            (PAYOUT, 200, r#""ok""#, "Succeeded"),
            (PAYOUT, 200, r#"[{"status":"failed"}]"#, "NeedsOperator"),
            (PAYOUT, 200, r#"[{"status":"paid"}]"#, "Succeeded"),
            (PAYOUT, 200, r#"{"status":"FAILED"}"#, "NeedsOperator"),
            (PAYOUT, 200, r#"{"status":"canceled"}"#, "NeedsOperator"),
            (PAYOUT, 200, r#"{"status":"on_hold"}"#, "NeedsOperator"),
            (PAYOUT, 201, r#"{"status":"created"}"#, "NeedsOperator"),
            (PAYOUT, 200, r#"{"status":402}"#, "NeedsOperator"),
            (PAYOUT, 200, r#"{"success":false}"#, "NeedsOperator"),
            (PAYOUT, 200, r#"{"errors":[{}]}"#, "NeedsOperator"),
            (PAYOUT, 200, r#"{"status":"PENDING"}"#, "Retry"),
            (PAYOUT, 200, r#"{"error":"","errors":[]}"#, "Succeeded"),
            (CUSTOM, 200, r#"{"status":"Disbursed"}"#, "Succeeded"),
            (CUSTOM, 200, r#"{"status":"Declined"}"#, "Rejected"),
            (CUSTOM, 200, r#"{"status":"ok"}"#, "NeedsOperator"),
            (WRITE, 201, r#"{"status":"open"}"#, "Succeeded"),
            (PAYOUT, 200, r#"{"Status":"FAILED"}"#, "NeedsOperator"),
            (PAYOUT, 200, r#"{"state":"declined"}"#, "NeedsOperator"),
            (PAYOUT, 200, r#"{"result":"Refused"}"#, "NeedsOperator"),
            (PAYOUT, 200, r#"{"success":"false"}"#, "NeedsOperator"),
            (PAYOUT, 200, r#"{"error_code":"limit"}"#, "NeedsOperator"),
            (PAYOUT, 200, r#"{"a":{"status":"held"}}"#, "NeedsOperator"),
            (
                PAYOUT,
                200,
                r#"{"status":"ok","data":{"status":"failed"}}"#,
                "NeedsOperator",
            ),
            (PAYOUT, 200, r#"{"data":{"status":"pending"}}"#, "Retry"),
            (PAYOUT, 200, r#"{"data":{"status":"paid"}}"#, "Succeeded"),
            (
                PAYOUT,
                200,
                r#"{"id":1,"failure_code":null,"is_test":false}"#,
                "Succeeded",
            ),
            (
                PAYOUT,
                200,
                r#"{"status":"paid","email":{"status":"failed"}}"#,
                "Succeeded",
            ),
            (CUSTOM, 200, r#"{"id":1}"#, "NeedsOperator"),
            (CUSTOM, 200, r#"{"a":{"State":"disbursed"}}"#, "Succeeded"),
            (WRITE, 201, r#"{"claim":{"status":"pending"}}"#, "Succeeded"),
            (
                PAYOUT,
                200,
                r#"{"request_status":"ok","a":{"status":"pending"}}"#,
                "Retry",
            ),
            (
                PAYOUT,
                200,
                r#"{"a":{"status":"held"},"claim":{"status":"paid"}}"#,
                "NeedsOperator",
            ),
            (PAYOUT, 200, r#"{"statusCode":402}"#, "NeedsOperator"),
            (
                PAYOUT,
                200,
                r#"{"status":"ok","email_status":"queued"}"#,
                "Succeeded",
            ),
            (
                WRITE,
                200,
                r#"{"visit":{"status":"cancelled"}}"#,
                "Succeeded",
            ),
            (WRITE, 404, "<html>", "NeedsOperator"),
            (READ, 201, r#"{"error":false}"#, "Succeeded"),
            (READ, 200, r#"{"status":"cancelled"}"#, "Succeeded"),
            (READ, 200, r#"{"ok":false}"#, "AttemptRejected"),
            (READ, 303, "", "NeedsOperator"),
            (READ, 404, "{}", "AttemptRejected"),
            ("rejection_statuses = [404]", 404, "{}", "Rejected"),
        ] {
            let tool = toml::from_str(&format!("description = ''\nurl = '/'\n{settings}")).unwrap();
            let outcome = format!("{:?}", parse_response(&tool, status, body.as_bytes()));
            assert!(
                outcome.starts_with(expected),
                "{settings}: {status} {body} is {outcome}"
            );
        }
    }
}
