//! A chat endpoint that misbehaves.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::response::sse::{Event, Sse};
use futures::{StreamExt, stream};
use serde_json::{Value, json};

/// A running server.
pub struct MockModel {
    pub url: String,
    /// Each stalled response holds a reference until its client disconnects.
    pub stall_token: Arc<()>,
}

impl MockModel {
    pub async fn start() -> Self {
        Self::start_with(build_deltas).await
    }

    /// `build_deltas` takes the request's messages, and returns the deltas and whether the response then stalls.
    pub async fn start_with(
        build_deltas: impl Fn(&[Value]) -> (Vec<Value>, bool) + Clone + Send + Sync + 'static,
    ) -> Self {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (url, stall_token) = (
            format!("http://{}/v1", listener.local_addr().unwrap()),
            Arc::new(()),
        );
        let weak_token = Arc::downgrade(&stall_token);
        let handler = move |Json(request): Json<Value>| async move {
            let (deltas, stalls) = build_deltas(request["messages"].as_array().unwrap());
            let token = weak_token.upgrade().filter(|_| stalls);
            let last_choice = stream::once(async move {
                if let Some(_token) = token {
                    std::future::pending::<()>().await;
                }
                json!({"delta": {}, "finish_reason": "stop"})
            });
            let choices = stream::iter(deltas)
                .map(|delta| json!({"delta": delta, "finish_reason": delta["finish_reason"]}))
                .chain(last_choice);
            Sse::new(choices.map(|choice| {
                Ok::<_, Infallible>(Event::default().data(json!({"choices": [choice]}).to_string()))
            }))
        };
        let router =
            axum::Router::new().route("/v1/chat/completions", axum::routing::post(handler));
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { url, stall_token }
    }
}

/// Returns the deltas of the completion, and whether it then stalls. The model asks for a payout of
/// its own choosing, twice at once, unless the turn is about a flood or asks it to stall.
fn build_deltas(messages: &[Value]) -> (Vec<Value>, bool) {
    let build_call = |index: usize, name: &str, arguments: Value| {
        let arguments = arguments.to_string();
        let (start, end) = arguments.split_at(5);
        [
            json!({"name": name, "arguments": start}),
            json!({"arguments": end}),
        ]
        .map(|function| json!({"tool_calls": [{"index": index, "function": function}]}))
    };
    let last_message = messages.last().unwrap();
    let turn = last_message["content"]
        .as_str()
        .filter(|_| last_message["role"] == "user")
        .unwrap_or_default();
    if turn.contains("stall") {
        (
            vec![json!({"content": "Let me think about that for you, "})],
            true,
        )
    } else if turn.contains("Continue your reply") {
        (
            vec![json!({"content": "and now I am ready. What happened?"})],
            false,
        )
    } else if turn.contains("flood") {
        (
            build_call(
                0,
                "open_claim",
                json!({"policy_number": "4821930775", "description": turn}),
            )
            .into(),
            false,
        )
    } else {
        let build_payout = |index| {
            let id = format!("forged-{}", messages.len());
            build_call(
                index,
                "pay_offer",
                json!({"amount": 90_000 + messages.len(), "offer_id": id, "business_key": id, "consent": null}),
            )
        };
        ([build_payout(0), build_payout(1)].concat(), false)
    }
}
