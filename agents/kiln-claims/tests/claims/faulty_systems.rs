//! The tools and the conformance checks against claims systems that are slow or break the rules.

use std::collections::HashMap;
use std::num::NonZeroU16;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::IntoResponse;
use kiln_agent::ToolCall;
use kiln_claims::api::{Claim, Operation, PolicyQuery, Request, Response};
use kiln_claims::conformance::{Fixture, run_checks};
use kiln_claims::system::{Admission, Behavior, ClaimsSystem};
use kiln_claims::{ClaimsClient, ToolSettings, build_toolbox};
use kiln_protocol::worker::ToolStatus;

const PAYMENT: &str = r#"{"offer_id":"o","amount":5,"reference":1}"#;

async fn start_server<H: axum::handler::Handler<T, ()>, T: 'static>(handler: H) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(handler)).into_future());
    url
}

/// Pays until the outcome is known, and returns the arrival time of each request.
async fn record_payout_requests<R: IntoResponse + 'static>(
    latency: Duration,
    build_response: fn(usize) -> R,
) -> Vec<Instant> {
    let arrival_times = Arc::new(Mutex::new(Vec::new()));
    let shared_times = Arc::clone(&arrival_times);
    let url = start_server(move || async move {
        shared_times.lock().unwrap().push(Instant::now());
        tokio::time::sleep(latency).await;
        build_response(shared_times.lock().unwrap().len())
    })
    .await;
    let toolbox = build_toolbox(ToolSettings {
        url,
        ..Default::default()
    })
    .unwrap();
    let call = ToolCall {
        tool: Operation::PayOffer.tool_name().into(),
        arguments: r#"{"offer_id":"o","amount":5}"#.into(),
        ..Default::default()
    };
    let mut status = ToolStatus::Retry;
    while status == ToolStatus::Retry {
        status = toolbox.invoke(call.clone()).await.status();
    }
    assert_eq!(status, ToolStatus::Succeeded);
    arrival_times.lock().unwrap().clone()
}

#[tokio::test]
async fn slow_payout_is_sent_once_and_stays_connected() {
    assert_eq!(
        record_payout_requests(Duration::from_secs(4), |_| PAYMENT)
            .await
            .len(),
        1
    );
}

#[tokio::test]
async fn background_request_recovers_two_lost_responses_in_one_attempt() {
    let request_count = Arc::new(AtomicUsize::new(0));
    let url = start_server(move || async move {
        if request_count.fetch_add(1, Ordering::Relaxed) < 2 {
            std::future::pending::<()>().await;
        }
        "{}"
    })
    .await;
    let toolbox = build_toolbox(ToolSettings {
        url,
        ..Default::default()
    })
    .unwrap();
    let call = ToolCall {
        tool: Operation::AddNote.tool_name().into(),
        ..Default::default()
    };
    assert_eq!(toolbox.invoke(call).await.status(), ToolStatus::Succeeded);
}

#[tokio::test]
async fn slow_request_gets_no_hedge_over_the_limit_and_a_waiting_payout_follows_it() {
    let (path_sender, mut paths) = tokio::sync::mpsc::unbounded_channel();
    let url = start_server(move |uri: Uri| async move {
        path_sender.send(uri.path().to_owned()).unwrap();
        if uri.path() == Operation::LookUpPolicy.path() {
            // Longer than the first hedge's delay, and than an attempt's time to spare.
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
        PAYMENT
    })
    .await;
    let max_in_flight = NonZeroU16::new(2).unwrap().into();
    let toolbox = build_toolbox(ToolSettings {
        url,
        max_in_flight,
        ..Default::default()
    })
    .unwrap();
    let invoke_tool = |operation: Operation| {
        toolbox.invoke(ToolCall {
            tool: operation.tool_name().into(),
            arguments: r#"{"offer_id":"o","amount":5}"#.into(),
            ..Default::default()
        })
    };
    let lookups = [Operation::LookUpPolicy; 2].map(invoke_tool);
    let (_, payout) = tokio::join!(futures::future::join_all(lookups), async {
        paths.recv().await;
        paths.recv().await;
        invoke_tool(Operation::PayOffer).await
    });
    assert_eq!(payout.status(), ToolStatus::Succeeded);
    assert_eq!(paths.recv().await.unwrap(), Operation::PayOffer.path());
}

#[tokio::test]
async fn response_passes_retry_after_to_the_call() {
    let url = start_server(async || (StatusCode::ACCEPTED, [("retry-after", "100")])).await;
    let toolbox = build_toolbox(ToolSettings {
        url,
        ..Default::default()
    })
    .unwrap();
    let call = ToolCall {
        tool: Operation::PayOffer.tool_name().into(),
        ..Default::default()
    };
    let delay_ms = toolbox.invoke(call).await.retry_delay_ms();
    assert!((1..=100_000).contains(&delay_ms), "{delay_ms} ms");
}

#[tokio::test]
async fn retry_waits_for_retry_after() {
    let times = record_payout_requests(Duration::ZERO, |count| match count {
        1 => (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "1")]).into_response(),
        _ => PAYMENT.into_response(),
    })
    .await;
    assert!(times[1] - times[0] >= Duration::from_secs(1));
}

#[tokio::test]
async fn every_retried_response_honours_retry_after() {
    fn build_response<const STATUS: u16>(count: usize) -> axum::response::Response {
        let status = StatusCode::from_u16(STATUS).unwrap();
        match count {
            1 => (status, [("retry-after", "1")], r#"{"status":"pending"}"#).into_response(),
            _ => PAYMENT.into_response(),
        }
    }
    let builders = [
        build_response::<200>,
        build_response::<202>,
        build_response::<403>,
        build_response::<500>,
    ];
    let payouts = builders.map(|builder| record_payout_requests(Duration::ZERO, builder));
    for times in futures::future::join_all(payouts).await {
        assert!(times[1] - times[0] >= Duration::from_secs(1));
    }
}

#[tokio::test]
async fn polls_of_a_running_request_back_off() {
    let times = record_payout_requests(Duration::ZERO, |count| match count {
        ..4 => (StatusCode::CONFLICT, ""),
        _ => (StatusCode::OK, PAYMENT),
    })
    .await;
    assert!(times[3] - times[2] >= Duration::from_secs(1));
}

fn execute_request(system: &Mutex<ClaimsSystem>, request: Request) -> Response {
    let mut system = system.lock().unwrap();
    match system.start_request(&request).1 {
        Admission::Answered(response) => response,
        Admission::Running(_) => system.finish_request(request).1.unwrap(),
    }
}

/// Returns the rules that fail. A faulty system stores a payout's key only with the payment,
/// still pays a superseded offer, and lists claims for a withheld number.
async fn list_broken_rules(is_faulty: bool) -> Vec<&'static str> {
    let system = Arc::new(Mutex::new(ClaimsSystem::new(Behavior::default()).unwrap()));
    let request = Request {
        operation: Operation::OpenClaim,
        idempotency_key: "open".into(),
        call_id: String::new(),
        body: r#"{"policy_number":"4821930775","caller_number":"1","description":"flood"}"#.into(),
    };
    let claim: Claim = serde_json::from_str(&execute_request(&system, request).body).unwrap();
    system
        .lock()
        .unwrap()
        .revise_offer(&claim.claim_id, 1800, is_faulty);
    let payout_counts = Arc::new(Mutex::new(HashMap::<String, u32>::new()));
    let url = start_server(
        move |uri: Uri, headers: HeaderMap, body: String| async move {
            let operation = Operation::ALL
                .into_iter()
                .find(|operation| operation.path() == uri.path())
                .unwrap();
            let mut idempotency_key = headers["idempotency-key"].to_str().unwrap().to_owned();
            if is_faulty && operation == Operation::PayOffer {
                // The second request overlaps the first, so it does not find the key.
                let mut payout_counts = payout_counts.lock().unwrap();
                let count = payout_counts.entry(idempotency_key.clone()).or_default();
                *count += 1;
                idempotency_key += &(*count).min(2).to_string();
            }
            let body = match is_faulty && operation == Operation::LookUpPolicy {
                true => body.replace("anonymous", "1"),
                false => body,
            };
            execute_request(
                &system,
                Request {
                    operation,
                    idempotency_key,
                    call_id: String::new(),
                    body,
                },
            )
        },
    )
    .await;
    let fixture = Fixture {
        holder: PolicyQuery {
            policy_number: claim.policy_number,
            caller_number: "1".into(),
            security_code: Some("577039".into()),
        },
        superseded_offer: claim.offer,
        fields: [("is_habitable".into(), false.into())]
            .into_iter()
            .collect(),
    };
    let results = run_checks(&ClaimsClient::new(&url, None).unwrap(), &fixture).await;
    assert_eq!(results.len(), 12);
    results
        .into_iter()
        .filter_map(|result| result.failure.map(|_| result.rule))
        .collect()
}

#[tokio::test]
async fn conformance_checks_pass_the_stand_in_and_fail_a_faulty_system() {
    assert_eq!(list_broken_rules(false).await, [""; 0]);
    assert_eq!(
        list_broken_rules(true).await,
        [
            "another number, a withheld number and a wrong security code get no claim",
            "concurrent and repeated payouts with one key pay once",
            "a payout whose client disconnects pays once",
            "a superseded offer is rejected with its offer_id",
        ]
    );
}

#[tokio::test]
async fn sent_note_keeps_its_permit_after_its_attempt_has_ended() {
    let (event_sender, mut events) = tokio::sync::mpsc::unbounded_channel();
    let url = start_server(move |body: String| async move {
        event_sender.send(format!("{body} started")).unwrap();
        // The system executes a request even if its client disconnects.
        let execution = tokio::spawn(async move {
            tokio::time::sleep(Duration::from_millis(500)).await;
            _ = event_sender.send(format!("{body} finished"));
        });
        execution.await.unwrap();
        "{}"
    })
    .await;
    let toolbox = build_toolbox(ToolSettings {
        url,
        max_in_flight: NonZeroU16::new(2).unwrap().into(),
        ..Default::default()
    })
    .unwrap();
    let send_note = |text: &str| {
        toolbox.invoke(ToolCall {
            tool: Operation::AddNote.tool_name().into(),
            arguments: text.into(),
            ..Default::default()
        })
    };
    // This drops the attempt, as its timeout would.
    tokio::select! {
        biased;
        _ = events.recv() => {}
        _ = send_note("first") => {}
    }
    send_note("second").await;
    let next_event =
        std::iter::from_fn(|| events.try_recv().ok()).find(|event| event != "first started");
    assert_eq!(next_event.unwrap(), "first finished");
}

#[tokio::test]
async fn lookup_is_repeated_and_then_fails_without_an_unknown_outcome() {
    let request_count = Arc::new(AtomicUsize::new(0));
    let shared_count = Arc::clone(&request_count);
    let url = start_server(move || async move {
        shared_count.fetch_add(1, Ordering::Relaxed);
        StatusCode::BAD_GATEWAY
    })
    .await;
    let toolbox = build_toolbox(ToolSettings {
        url,
        ..Default::default()
    });
    let call = ToolCall {
        tool: Operation::LookUpClaim.tool_name().into(),
        arguments: r#"{"claim_id":"c"}"#.into(),
        ..Default::default()
    };
    let response = toolbox.unwrap().invoke(call).await;
    assert_eq!(response.status(), ToolStatus::Rejected);
    assert!((2..=5).contains(&request_count.load(Ordering::Relaxed)));
}
