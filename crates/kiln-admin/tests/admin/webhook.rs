use std::sync::{Arc, Mutex};

use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use kiln_admin::Webhook;
use kiln_archive::Secret;
use serde_json::Value;

use crate::*;

const HOUR_MS: u64 = 3_600_000;

#[test]
fn calls_are_delivered_at_least_once_across_failures_and_a_lost_index() {
    // The status of the receiver's responses, and the callers of the events that it has accepted.
    let receiver = Arc::new(Mutex::new((StatusCode::OK, Vec::<String>::new())));
    let state = receiver.clone();
    let receive_event = move |Json(event): Json<Value>| async move {
        let (status, callers) = &mut *state.lock().unwrap();
        callers.extend(
            status
                .is_success()
                .then(|| event["data"]["caller"].as_str().unwrap().to_owned()),
        );
        (*status, [("location", "/other")])
    };
    let router = Router::new()
        .route("/", post(receive_event))
        .fallback(StatusCode::OK);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    let settings = Settings {
        webhook_url: Some(format!("http://{}/", listener.local_addr().unwrap())),
        webhook_secret: Some(Secret("A".repeat(32))),
        ..Settings::default()
    };
    runtime.spawn(async { axum::serve(listener, router).await });
    let webhook = Webhook::new(&settings).unwrap().unwrap();
    let fixture = Fixture::new();
    let start_ms = kiln_net::read_unix_ms();
    let run_jobs = |index_name, status, elapsed_hours: u64| {
        receiver.lock().unwrap().0 = status;
        let (admin, unix_ms) = (
            fixture.open_admin(index_name, settings.clone()),
            start_ms + elapsed_hours * HOUR_MS,
        );
        admin.advance_webhook_watermark(unix_ms).unwrap();
        let retry_count = admin.deliver_calls(&webhook, unix_ms).unwrap();
        (std::mem::take(&mut receiver.lock().unwrap().1), retry_count)
    };

    let calls = [(1, 5), (2, 0), (3, 0)]
        .map(|(index, age_hours)| make_call(index, age_hours, ActionStatus::Succeeded));
    fixture.archive_calls(&calls);
    assert_eq!(run_jobs("first", StatusCode::BAD_REQUEST, 0), (vec![], 2));
    assert_eq!(
        run_jobs("first", StatusCode::OK, 0),
        (vec![], 2),
        "a retry waits for its delay"
    );
    assert_eq!(run_jobs("first", StatusCode::FOUND, 24), (vec![], 2));

    fixture
        .open_admin("first", Settings::default())
        .erase_call(calls[2].id)
        .unwrap();
    assert_eq!(
        run_jobs("second", StatusCode::OK, 48),
        (vec![calls[1].caller.clone()], 0)
    );
    assert_eq!(run_jobs("second", StatusCode::OK, 49), (vec![], 0));
    assert_eq!(run_jobs("third", StatusCode::OK, 50), (vec![], 0));

    // The clock was 50 hours ahead.
    let call = SampleCall::new(4, start_ms + HOUR_MS, ActionStatus::Succeeded);
    fixture.archive_calls(std::slice::from_ref(&call));
    assert_eq!(run_jobs("third", StatusCode::OK, 1), (vec![call.caller], 0));

    // A controller's clock is three hours behind.
    let call = make_call(5, 3, ActionStatus::Succeeded);
    fixture.archive_calls(std::slice::from_ref(&call));
    assert_eq!(run_jobs("third", StatusCode::BAD_REQUEST, 2), (vec![], 1));
    assert_eq!(run_jobs("third", StatusCode::BAD_REQUEST, 3), (vec![], 1));
    assert_eq!(
        run_jobs("fourth", StatusCode::OK, 4),
        (vec![call.caller], 0)
    );
    assert_eq!(run_jobs("fourth", StatusCode::OK, 5), (vec![], 0));
    assert_eq!(run_jobs("fifth", StatusCode::OK, 6), (vec![], 0));
}
