//! The admin API's routes. `docs/openapi/admin.yaml` specifies them.

use std::fmt::Display;
use std::str::FromStr;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use kiln_protocol::CallId;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use super::Console;
use crate::settings::has_bearer_token;
use crate::{ActionQuery, CallQuery, Error};

const MAX_BODY_BYTES: usize = 16 << 10;

type Shared = State<Arc<Console>>;
type Parameters = Query<Vec<(String, String)>>;

pub(super) fn build_router(console: Arc<Console>) -> Router {
    Router::new()
        .route("/overview", get(get_overview))
        .route("/calls", get(search_calls))
        .route("/calls/{id}", get(get_call))
        .route("/calls/{id}/recording", get(get_recording))
        .route("/actions", get(list_actions))
        .route("/actions/batch", post(execute_batch))
        .route("/actions/{id}/resolution", post(resolve_action))
        .route("/erasures", post(erase_calls))
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .layer(from_fn_with_state(console.clone(), require_token))
        .with_state(console)
}

async fn require_token(State(console): Shared, request: Request, next: Next) -> Response {
    if has_bearer_token(request.headers(), console.admin.settings.token.as_ref()) {
        return next.run(request).await;
    }
    let error = build_error_response(
        StatusCode::UNAUTHORIZED,
        "expected `console.token` as a bearer token",
    );
    ([(header::WWW_AUTHENTICATE, "Bearer")], error).into_response()
}

async fn get_overview(State(console): Shared) -> Response {
    Json(&*console.overview.lock()).into_response()
}

async fn search_calls(console: Shared, Query(parameters): Parameters) -> Response {
    run_blocking(console, move |console| {
        let mut query = CallQuery::default();
        for (name, value) in parameters {
            match (name.as_str(), name.strip_prefix("label.")) {
                (_, Some(key)) => query.labels.push((key.to_owned(), value)),
                ("caller", _) => query.caller = Some(value),
                ("since", _) => query.since = Some(parse_parameter(&name, &value)?),
                ("until", _) => query.until = Some(parse_parameter(&name, &value)?),
                ("before", _) => query.before = Some(parse_parameter(&name, &value)?),
                ("limit", _) => query.limit = parse_parameter(&name, &value)?,
                _ => return Err(reject_parameter(&name)),
            }
        }
        console.admin.search_calls(&query).map(Json)
    })
    .await
}

async fn get_call(console: Shared, Path(id): Path<String>) -> Response {
    run_blocking(console, move |console| {
        console
            .admin
            .read_call(parse_parameter("id", &id)?)
            .map(Json)
    })
    .await
}

async fn get_recording(console: Shared, Path(id): Path<String>) -> Response {
    run_blocking(console, move |console| {
        Ok((
            [(header::CONTENT_TYPE, "audio/wav")],
            console
                .admin
                .export_recording(parse_parameter("id", &id)?)?,
        ))
    })
    .await
}

async fn list_actions(console: Shared, Query(parameters): Parameters) -> Response {
    run_blocking(console, move |console| {
        let mut query = ActionQuery::default();
        for (name, value) in parameters {
            match name.as_str() {
                "all" => query.includes_resolved = parse_parameter(&name, &value)?,
                "search" => query.search = Some(value),
                "after" => query.after = Some(parse_parameter(&name, &value)?),
                "limit" => query.limit = parse_parameter(&name, &value)?,
                _ => return Err(reject_parameter(&name)),
            }
        }
        console.admin.list_parked_actions(&query).map(Json)
    })
    .await
}

async fn execute_batch(console: Shared, body: Bytes) -> Response {
    run_blocking(console, move |console| {
        console
            .admin
            .execute_batch(parse_body(&body)?, &*console.tools)
            .map(Json)
    })
    .await
}

async fn resolve_action(console: Shared, Path(id): Path<String>, body: Bytes) -> Response {
    run_blocking(console, move |console| {
        console
            .admin
            .resolve_action(&id, &parse_body(&body)?, &*console.tools)
            .map(Json)
    })
    .await
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum ErasureTarget {
    Caller(String),
    CallId(CallId),
}

async fn erase_calls(console: Shared, body: Bytes) -> Response {
    run_blocking(console, move |console| match parse_body(&body)? {
        ErasureTarget::Caller(caller) => console.admin.erase_caller(&caller).map(Json),
        ErasureTarget::CallId(call_id) => console.admin.erase_call(call_id).map(Json),
    })
    .await
}

/// Runs `operation` on a blocking thread. It completes even if the client disconnects.
async fn run_blocking<T: IntoResponse>(
    State(console): Shared,
    operation: impl FnOnce(&Console) -> Result<T, Error> + Send + 'static,
) -> Response {
    let Ok(permit) = console.request_permits.clone().try_acquire_owned() else {
        return build_error_response(
            StatusCode::SERVICE_UNAVAILABLE,
            "too many concurrent requests",
        );
    };
    let task = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        operation(&console).into_response()
    });
    task.await
        .unwrap_or_else(|error| build_error_response(StatusCode::INTERNAL_SERVER_ERROR, error))
}

fn parse_parameter<T: FromStr<Err: Display>>(name: &str, value: &str) -> Result<T, Error> {
    value
        .parse()
        .map_err(|error| Error::InvalidRequest(format!("`{name}`: {error}")))
}

fn reject_parameter(name: &str) -> Error {
    Error::InvalidRequest(format!("unknown parameter {name:?}"))
}

fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    serde_json::from_slice(body)
        .map_err(|error| Error::InvalidRequest(format!("invalid request body: {error}")))
}

fn build_error_response(status: StatusCode, message: impl Display) -> Response {
    (status, Json(json!({ "error": message.to_string() }))).into_response()
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self {
            Self::InvalidRequest(_) => StatusCode::BAD_REQUEST,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::Conflict(_) => StatusCode::CONFLICT,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        build_error_response(status, self)
    }
}
