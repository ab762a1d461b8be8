//! Tools: the agent's side effects.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use kiln_protocol::worker::{ToolResponse, ToolStatus};

/// One attempt at a committed action.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct ToolCall {
    /// The call that committed the action, for tracing.
    pub call_id: String,
    /// The tool's name.
    pub tool: String,
    /// The action's arguments as JSON.
    pub arguments: String,
    /// The same for every attempt. The external system must deduplicate by it.
    pub idempotency_key: String,
}

/// The result of one attempt.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ToolOutcome {
    /// The action took effect, with this JSON result.
    Succeeded(String),
    /// The action definitely had no effect, with this JSON explanation.
    Rejected(String),
    /// This attempt had no effect, which proves nothing about an earlier one. The action is rejected
    /// if this was its first attempt, and otherwise parked.
    AttemptRejected(String),
    /// The outcome is unknown. The platform retries with the same key.
    Retry,
    /// The same after at least this time, of at most 2 minutes.
    RetryAfter(Duration),
    /// No retry can determine the outcome. The platform parks the action for an operator.
    NeedsOperator,
}

impl From<ToolOutcome> for ToolResponse {
    fn from(outcome: ToolOutcome) -> Self {
        let is_attempt_only = matches!(outcome, ToolOutcome::AttemptRejected(_)).then_some(true);
        let retry_delay_ms = match outcome {
            ToolOutcome::RetryAfter(delay) => {
                Some(delay.as_millis().try_into().unwrap_or(u32::MAX))
            }
            _ => None,
        };
        let (status, body) = match outcome {
            ToolOutcome::Succeeded(body) => (ToolStatus::Succeeded, body),
            ToolOutcome::Rejected(body) | ToolOutcome::AttemptRejected(body) => {
                (ToolStatus::Rejected, body)
            }
            ToolOutcome::Retry | ToolOutcome::RetryAfter(_) => (ToolStatus::Retry, String::new()),
            ToolOutcome::NeedsOperator => (ToolStatus::NeedsOperator, String::new()),
        };
        Self {
            status: status.into(),
            body,
            is_attempt_only,
            retry_delay_ms,
            ..Default::default()
        }
    }
}

/// Performs actions. It may be invoked several times, even concurrently, for one action.
pub trait Tool: Send + Sync + 'static {
    /// Makes one attempt, which must end in bounded time.
    fn invoke(&self, call: ToolCall) -> Pin<Box<dyn Future<Output = ToolOutcome> + Send>>;
}

impl<F, Fut> Tool for F
where
    F: Fn(ToolCall) -> Fut + Send + Sync + 'static,
    Fut: Future<Output = ToolOutcome> + Send + 'static,
{
    fn invoke(&self, call: ToolCall) -> Pin<Box<dyn Future<Output = ToolOutcome> + Send>> {
        Box::pin(self(call))
    }
}

/// An agent's tools by name.
#[derive(Clone, Default)]
pub struct Toolbox {
    tools: Arc<BTreeMap<String, Arc<dyn Tool>>>,
}

impl Toolbox {
    /// Adds `tool`, such as an `async fn(ToolCall) -> ToolOutcome`, under `name`.
    #[must_use]
    pub fn with_tool(mut self, name: impl Into<String>, tool: impl Tool) -> Self {
        Arc::make_mut(&mut self.tools).insert(name.into(), Arc::new(tool));
        self
    }

    /// Returns the names of the tools.
    pub fn iter_names(&self) -> impl Iterator<Item = &str> {
        self.tools.keys().map(String::as_str)
    }

    /// Invokes the tool that `call` names.
    pub async fn invoke(&self, call: ToolCall) -> ToolResponse {
        match self.tools.get(&call.tool) {
            Some(tool) => {
                let outcome =
                    crate::panics::catch_async_panic(async { tool.invoke(call).await }).await;
                // The tool may have sent its request before it panicked.
                outcome.unwrap_or(ToolOutcome::NeedsOperator).into()
            }
            // Not a rejection: during an upgrade, another worker may have applied an earlier attempt.
            None => ToolOutcome::NeedsOperator.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    #[test]
    fn dispatches_by_name_and_parks_unknown_and_panicking_tools() {
        let toolbox = Toolbox::default().with_tool("echo", async |call: ToolCall| {
            ToolOutcome::Succeeded(call.arguments)
        });
        let toolbox = toolbox.with_tool("broken", async |_: ToolCall| panic!("a bug"));
        let invoke_tool = |name: &str| {
            block_on(toolbox.invoke(ToolCall {
                tool: name.into(),
                arguments: "7".into(),
                ..Default::default()
            }))
        };
        assert_eq!(
            invoke_tool("echo"),
            ToolOutcome::Succeeded("7".into()).into()
        );
        assert_eq!(invoke_tool("broken").status(), ToolStatus::NeedsOperator);
        assert_eq!(invoke_tool("other").status(), ToolStatus::NeedsOperator);
    }
}
