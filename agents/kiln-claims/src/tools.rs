//! The agent's tools: one HTTP request to the claims system for each [`Operation`].

use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::Duration;

use kiln_agent::{ToolCall, ToolOutcome, Toolbox};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::api::{Operation, Request, Response};
use crate::client::{ClaimsClient, ClientError};

/// A request without a response is sent again after this long, which recovers a lost response.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval between polls of a request that the claims system reports as running.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The limit of one attempt, including its wait for a permit.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);

/// How a `tool` worker reaches the claims system.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ToolSettings {
    /// The claims system's base URL.
    pub url: String,
    /// Its bearer token.
    pub token: Option<String>,
    /// This worker's share of the claims system's concurrency limit.
    pub max_in_flight: NonZeroU16,
}

impl Default for ToolSettings {
    fn default() -> Self {
        Self {
            url: "http://127.0.0.1:7800".into(),
            token: None,
            max_in_flight: const { NonZeroU16::new(33).unwrap() },
        }
    }
}

/// Builds the tools of [`KinrossAgent`](crate::KinrossAgent). Invoking one requires a Tokio runtime.
pub fn build_toolbox(settings: ToolSettings) -> Result<Toolbox, ClientError> {
    let client = ClaimsClient::new(&settings.url, settings.token)?;
    let shared = Arc::new((client, Semaphore::new(settings.max_in_flight.get().into())));
    let tool = move |call: ToolCall| {
        let shared = Arc::clone(&shared);
        async move {
            let (client, permits) = &*shared;
            let Some(request) = build_request(call) else {
                return ToolOutcome::NeedsOperator;
            };
            let attempt = run_attempt(client, permits, &request);
            tokio::time::timeout(ATTEMPT_TIMEOUT, attempt)
                .await
                .unwrap_or(ToolOutcome::Retry)
        }
    };
    Ok(Operation::ALL
        .into_iter()
        .fold(Toolbox::default(), |toolbox, operation| {
            toolbox.with_tool(operation.tool_name(), tool.clone())
        }))
}

/// Holds a permit for as long as the claims system may be executing `request`, because a request
/// that timed out here still counts toward the limit there.
async fn run_attempt(client: &ClaimsClient, permits: &Semaphore, request: &Request) -> ToolOutcome {
    let _permit = permits
        .acquire()
        .await
        .expect("the semaphore is never closed");
    loop {
        match client.send_request(request, RESPONSE_TIMEOUT).await {
            Ok(Response { status: 409, .. }) => tokio::time::sleep(POLL_INTERVAL).await,
            Ok(response) => return parse_response(response),
            Err(error) if error.is_timeout() => {}
            Err(error) => {
                tracing::debug!(%error, "claims request failed");
                return ToolOutcome::Retry;
            }
        }
    }
}

/// Converts a tool call to the request that it sends. Returns `None` for another agent's tool.
pub fn build_request(call: ToolCall) -> Option<Request> {
    Some(Request {
        operation: Operation::from_tool_name(&call.tool)?,
        idempotency_key: call.idempotency_key,
        call_id: call.call_id,
        body: call.arguments,
    })
}

/// Converts the claims system's response to the attempt's outcome.
pub fn parse_response(response: Response) -> ToolOutcome {
    // A proxy's error says nothing about an earlier attempt, so only the API's own is definite.
    let body: serde_json::Value = serde_json::from_str(&response.body).unwrap_or_default();
    match response.status {
        200 | 201 if body.is_object() => ToolOutcome::Succeeded(response.body),
        400 | 404 if body["error"].is_string() => ToolOutcome::Rejected(response.body),
        413 | 422 => ToolOutcome::NeedsOperator,
        _ => ToolOutcome::Retry,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_claims_systems_own_error_is_a_rejection() {
        let parse_not_found = |body: &str| {
            parse_response(Response {
                status: 404,
                body: body.into(),
            })
        };
        assert!(matches!(
            parse_not_found(r#"{"error":"no offer"}"#),
            ToolOutcome::Rejected(_)
        ));
        for body in [r#"{"message":"no route"}"#, "<html>", "[]"] {
            assert!(
                matches!(parse_not_found(body), ToolOutcome::Retry),
                "{body}"
            );
        }
    }
}
