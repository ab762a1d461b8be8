//! A language model as the interpreter, against a mock endpoint.

use std::sync::{Arc, Mutex};

use axum::Json;
use axum::http::StatusCode;
use kiln_agent::AnyAgent;
use kiln_claims::{Definition, ModelClaimsAgent};
use kiln_language_model::TextCompleter;
use serde_json::{Value, json};

use crate::definitions::assert_suite_passes;

type Requests = Arc<Mutex<Vec<String>>>;

/// `respond` takes a request's last message. It returns the completion, an error status, or `None` to stall.
async fn start_agent(
    timeout_ms: u32,
    respond: fn(&str) -> Option<Result<&'static str, StatusCode>>,
) -> (AnyAgent, Requests) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let settings = json!({"url": format!("http://{}/v1", listener.local_addr().unwrap()), "model": "mock", "timeout_ms": timeout_ms});
    let requests = Requests::default();
    let shared_requests = Arc::clone(&requests);
    let handler = move |Json(body): Json<Value>| async move {
        let request = body["messages"].as_array().unwrap().last().unwrap()["content"]
            .as_str()
            .unwrap();
        shared_requests.lock().unwrap().push(request.into());
        let Some(response) = respond(request) else {
            return std::future::pending().await;
        };
        response.map(|text| {
            format!(
                "data: {}\n\n",
                json!({"choices": [{"delta": {"content": text}, "finish_reason": "stop"}]})
            )
        })
    };
    let router = axum::Router::new().route("/v1/chat/completions", axum::routing::post(handler));
    tokio::spawn(axum::serve(listener, router).into_future());
    let completer = TextCompleter::new("mock", serde_json::from_value(settings).unwrap()).unwrap();
    (
        AnyAgent::from_streaming(ModelClaimsAgent::new(
            Arc::clone(Definition::get_default()),
            completer,
        )),
        requests,
    )
}

fn build_suite(expected: &str, turns: &str) -> String {
    format!(
        "[[group]]\nname = 'model'\ncaller = {{}}\nprefix = ['4821930775']\nexpected = {{ {expected} }}\nconversations = [{turns}]"
    )
}

#[tokio::test]
async fn model_proposes_what_the_grammar_misses_and_gets_no_number_or_known_turn() {
    let (agent, requests) = start_agent(60_000, |request| {
        Some(Ok(if request.contains("readies") {
            "<think>Slang.</think> Payout, loss_1."
        } else {
            "new_loss"
        }))
    })
    .await;
    let turns = "['A pipe burst.', 'Bung the readies on 4111 1111 1111 1111.', '[at payout] Yes, spot on, go ahead.']";
    assert_suite_passes(&agent, &build_suite("payout_count = 1", turns)).await;
    let expected = ["Listed loss 1: a pipe burst\nCaller: bung the readies on [number]"];
    assert_eq!(*requests.lock().unwrap(), expected);
}

#[tokio::test]
async fn grammar_serves_when_the_model_fails() {
    let failures: [fn(&str) -> _; 6] = [
        |_| None,
        |_| Some(Err(StatusCode::TOO_MANY_REQUESTS)),
        |_| Some(Err(StatusCode::INTERNAL_SERVER_ERROR)),
        |_| Some(Ok("")),
        |_| Some(Ok("I would not say goodbye")),
        |_| Some(Ok("loss_0")),
    ];
    for respond in failures {
        let (agent, requests) = start_agent(1000, respond).await;
        assert_suite_passes(
            &agent,
            &build_suite(
                "payout_count = 1",
                "['A pipe burst.', 'I would like the payout pronto.']",
            ),
        )
        .await;
        assert!(!requests.lock().unwrap().is_empty());
    }
}

#[tokio::test]
async fn model_cannot_overrule_an_objection_or_approve() {
    let (agent, _) = start_agent(60_000, |request| {
        Some(Ok(if request.starts_with("Listed") {
            "payout"
        } else {
            "new_loss"
        }))
    })
    .await;
    let turns = "['A pipe burst.', 'My account is closed, sadly and irritatingly.'], ['A pipe burst.', 'Cough up.', '[at approval] Yes, if you double it.', '[at approval] No.']";
    assert_suite_passes(
        &agent,
        &build_suite("claim_count = 1, payout_count = 0", turns),
    )
    .await;
}

#[test]
fn error_does_not_quote_a_secret() {
    for settings in [
        json!({"url": "http://127.0.0.1/v1?key=sk-secret", "model": "mock"}),
        json!({"url": "http://127.0.0.1/v1", "model": "mock", "api_key_env": "sk-secret"}),
    ] {
        let error = TextCompleter::new("mock", serde_json::from_value(settings).unwrap())
            .err()
            .unwrap();
        assert!(!format!("{error:#}").contains("sk-secret"), "{error:#}");
    }
}
