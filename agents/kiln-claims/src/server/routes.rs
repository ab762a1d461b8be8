//! The claims server's HTTP handlers.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{DefaultBodyLimit, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::IntoResponse;
use axum::routing::{get, post, put};
use axum::{Json, Router};
use serde::Deserialize;
use subtle::ConstantTimeEq;

use super::SharedState;
use crate::api::{
    CALL_ID_HEADER, IDEMPOTENCY_KEY_HEADER, LatencyFault, LedgerEntry, LedgerFilter, LedgerPage,
    Operation, Request, Response,
};
use crate::system::{Admission, ClaimsSystem, build_error};

const MAX_BODY_BYTES: usize = 64 << 10;
/// A ledger filter takes about 60 bytes for each call of a benchmark.
const MAX_FILTER_BYTES: usize = 256 << 20;
const MAX_HEADER_BYTES: usize = 255;
/// A connection whose response is "lost" is released after this long, far past any client timeout.
const LOST_RESPONSE_TIMEOUT: Duration = Duration::from_secs(300);

pub(super) fn build_router(state: Arc<SharedState>) -> Router {
    let mut router = Router::new();
    for operation in Operation::ALL {
        let handler =
            move |State(state), headers, body| handle_operation(state, operation, headers, body);
        router = router.route(operation.path(), post(handler));
    }
    router
        .route(
            "/v1/ledger",
            get(|state, query| read_ledger(state, query, None)),
        )
        .route(
            "/v1/ledger/search",
            post(|state, query, Json(filter)| read_ledger(state, query, Some(filter)))
                .layer(DefaultBodyLimit::max(MAX_FILTER_BYTES)),
        )
        .route("/faults/latency", put(set_latency_fault))
        .layer(middleware::from_fn_with_state(
            Arc::clone(&state),
            require_token,
        ))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .route("/healthz", get(async || "ok\n"))
        .with_state(state)
}

impl IntoResponse for Response {
    fn into_response(self) -> axum::response::Response {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        (
            status,
            [(header::CONTENT_TYPE, "application/json")],
            self.body,
        )
            .into_response()
    }
}

impl SharedState {
    /// Runs `update` and returns its output once its ledger entry is durable.
    async fn commit_update<T>(
        &self,
        update: impl FnOnce(&mut ClaimsSystem) -> (LedgerEntry, T),
    ) -> T {
        let (offset, output) = {
            let mut system = self.system.lock().expect("no holder of the lock panics");
            let (entry, output) = update(&mut system);
            (self.ledger.append_entry(&entry), output)
        };
        self.ledger.wait_until_durable(offset).await;
        output
    }
}

fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> &'a str {
    headers
        .get(name)
        .and_then(|value| value.to_str().ok())
        .unwrap_or_default()
}

async fn require_token(
    State(state): State<Arc<SharedState>>,
    request: axum::extract::Request,
    next: Next,
) -> axum::response::Response {
    let presented = get_header(request.headers(), "authorization")
        .strip_prefix("Bearer ")
        .unwrap_or_default();
    match &state.token {
        Some(token) if bool::from(token.as_bytes().ct_ne(presented.as_bytes())) => {
            let error = build_error(
                401,
                "the Authorization header lacks the correct bearer token",
            );
            ([(header::WWW_AUTHENTICATE, "Bearer")], error).into_response()
        }
        _ => next.run(request).await,
    }
}

async fn handle_operation(
    state: Arc<SharedState>,
    operation: Operation,
    headers: HeaderMap,
    body: String,
) -> Response {
    // The IETF draft defines the key as a quoted string; many clients send it bare.
    let idempotency_key = get_header(&headers, IDEMPOTENCY_KEY_HEADER)
        .trim_matches('"')
        .to_owned();
    let call_id = get_header(&headers, CALL_ID_HEADER).to_owned();
    if idempotency_key.len().max(call_id.len()) > MAX_HEADER_BYTES {
        return build_error(
            400,
            "Idempotency-Key and Kiln-Call-Id are limited to 255 bytes",
        );
    }
    // A separate task, because a client's disconnect cancels this handler but not the request.
    tokio::spawn(execute_request(
        state,
        Request {
            operation,
            idempotency_key,
            call_id,
            body,
        },
    ))
    .await
    .unwrap_or_else(|_| build_error(500, "the request's task did not complete"))
}

async fn execute_request(state: Arc<SharedState>, request: Request) -> Response {
    let arrived_at = tokio::time::Instant::now();
    match state
        .commit_update(|system| system.start_request(&request))
        .await
    {
        Admission::Answered(response) => return response,
        Admission::Running(latency) => tokio::time::sleep_until(arrived_at + latency).await,
    }
    if let Some(response) = state
        .commit_update(|system| system.finish_request(request))
        .await
    {
        return response;
    }
    tokio::time::sleep(LOST_RESPONSE_TIMEOUT).await;
    build_error(504, "the response was lost")
}

#[derive(Deserialize)]
struct LedgerQuery {
    #[serde(default)]
    offset: u64,
}

async fn read_ledger(
    State(state): State<Arc<SharedState>>,
    Query(query): Query<LedgerQuery>,
    filter: Option<LedgerFilter>,
) -> Result<Json<LedgerPage>, Response> {
    let read_page = move || match filter {
        Some(filter) => state.ledger.search_page(query.offset, &filter),
        None => state.ledger.read_page(query.offset),
    };
    match tokio::task::spawn_blocking(read_page).await {
        Ok(Ok(page)) => Ok(Json(page)),
        Ok(Err(error)) => Err(build_error(400, &error.to_string())),
        Err(error) => Err(build_error(500, &error.to_string())),
    }
}

async fn set_latency_fault(
    State(state): State<Arc<SharedState>>,
    Json(fault): Json<LatencyFault>,
) -> StatusCode {
    let latency = Duration::from_millis(fault.added_latency_ms.into());
    state
        .system
        .lock()
        .expect("no holder of the lock panics")
        .set_added_latency(latency);
    StatusCode::NO_CONTENT
}
