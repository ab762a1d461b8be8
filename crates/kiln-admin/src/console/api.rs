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
use axum::{Extension, Json, Router};
use kiln_protocol::CallId;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::Console;
use super::auth::Session;
use crate::masking::mask_call;
use crate::{AccessKind, ActionQuery, Batch, CallQuery, Error, Resolution, Role};

const MAX_BODY_BYTES: usize = 16 << 10;
const MAX_COUNTED_ACTIONS: u32 = 99;

type Shared = State<Arc<Console>>;
type Parameters = Query<Vec<(String, String)>>;

pub(super) fn build_router(console: Arc<Console>) -> Router {
    let routes = [
        ("/session", Role::Viewer, get(get_session)),
        ("/overview", Role::Viewer, get(get_overview)),
        ("/calls", Role::Viewer, get(search_calls)),
        ("/calls/{id}", Role::Viewer, get(get_call)),
        ("/calls/{id}/recording", Role::Listener, get(get_recording)),
        (
            "/calls/{id}/export/{format}",
            Role::Listener,
            get(export_call),
        ),
        ("/actions", Role::Viewer, get(list_actions)),
        ("/actions/count", Role::Viewer, get(count_actions)),
        ("/actions/batch", Role::Approver, post(execute_batch)),
        (
            "/actions/{id}/resolution",
            Role::Approver,
            post(resolve_action),
        ),
        // The call can claim any caller's number, and so cause a payout.
        (
            "/browser-calls",
            Role::Administrator,
            post(super::talk::issue_ticket),
        ),
        ("/erasures", Role::Administrator, post(erase_calls)),
        ("/accesses", Role::Administrator, get(list_accesses)),
    ];
    (routes.into_iter())
        .fold(Router::new(), |router, (path, role, handler)| {
            router.route(
                path,
                handler.layer(from_fn_with_state((console.clone(), role), require_role)),
            )
        })
        .layer(DefaultBodyLimit::max(MAX_BODY_BYTES))
        .with_state(console)
}

async fn require_role(
    State((console, role)): State<(Arc<Console>, Role)>,
    mut request: Request,
    next: Next,
) -> Result<Response, Error> {
    let session = console.authenticate_request(request.method(), request.headers())?;
    if session.role < role {
        return Err(Error::Forbidden(format!(
            "{} has the role {}, and this needs {}",
            session.name,
            json!(session.role),
            json!(role)
        )));
    }
    request.extensions_mut().insert(session);
    Ok(next.run(request).await)
}

async fn get_session(Extension(session): Extension<Session>) -> Json<Session> {
    Json(session)
}

async fn get_overview(State(console): Shared) -> Json<Value> {
    let overview = console.overview.lock();
    let mut response = json!(*overview);
    response["sample_age_ms"] = json!(overview.get_sample_age().map(|age| age.as_millis() as u64));
    response["job_errors"] = json!(*console.job_errors.lock());
    Json(response)
}

async fn search_calls(
    console: Shared,
    session: Extension<Session>,
    Query(parameters): Parameters,
) -> Response {
    run_blocking(console, move |console| {
        let mut query = CallQuery::default();
        for (name, value) in parameters {
            match (name.as_str(), name.strip_prefix("label.")) {
                (_, Some(key)) => query.labels.push((key.to_owned(), value)),
                ("id", _) => query.id = Some(parse_parameter(&name, &value)?),
                ("caller", _) => query.caller = Some(value),
                ("since", _) => query.since = Some(parse_parameter(&name, &value)?),
                ("until", _) => query.until = Some(parse_parameter(&name, &value)?),
                ("before", _) => query.before = Some(parse_parameter(&name, &value)?),
                ("limit", _) => query.limit = parse_parameter(&name, &value)?,
                _ => return Err(reject_parameter(&name)),
            }
        }
        console
            .admin
            .search_calls_as(&query, session.role)
            .map(Json)
    })
    .await
}

async fn get_call(
    console: Shared,
    session: Extension<Session>,
    Path(id): Path<String>,
) -> Response {
    run_blocking(console, move |console| {
        let call_id = parse_parameter("id", &id)?;
        let response = read_call(console, &session, call_id)?;
        console.record_read(&session, call_id)?;
        Ok(response)
    })
    .await
}

async fn get_recording(
    console: Shared,
    session: Extension<Session>,
    Path(id): Path<String>,
) -> Response {
    run_blocking(console, move |console| {
        let call_id = parse_parameter("id", &id)?;
        let response = read_recording(console, &session, call_id)?;
        console
            .admin
            .record_access(&session.name, AccessKind::Listen, call_id)?;
        Ok(response)
    })
    .await
}

async fn export_call(
    console: Shared,
    session: Extension<Session>,
    Path((id, format)): Path<(String, String)>,
) -> Response {
    run_blocking(console, move |console| {
        let call_id = parse_parameter("id", &id)?;
        let response = match format.as_str() {
            "json" => read_call(console, &session, call_id)?,
            "wav" => read_recording(console, &session, call_id)?,
            _ => {
                return Err(Error::InvalidRequest(format!(
                    "`format` is {format:?}, expected json or wav"
                )));
            }
        };
        console
            .admin
            .record_access(&session.name, AccessKind::Export, call_id)?;
        let disposition = format!("attachment; filename=\"call-{call_id}.{format}\"");
        Ok(([(header::CONTENT_DISPOSITION, disposition)], response))
    })
    .await
}

fn read_call(console: &Console, session: &Session, call_id: CallId) -> Result<Response, Error> {
    let call = console.admin.read_call(call_id)?;
    Ok(match session.role {
        Role::Administrator => Json(call).into_response(),
        _ => Json(mask_call(call)).into_response(),
    })
}

fn read_recording(
    console: &Console,
    session: &Session,
    call_id: CallId,
) -> Result<Response, Error> {
    let recording = console.admin.build_recording(call_id, session.role)?;
    Ok(([(header::CONTENT_TYPE, "audio/wav")], recording).into_response())
}

async fn list_actions(
    console: Shared,
    session: Extension<Session>,
    Query(parameters): Parameters,
) -> Response {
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
        let mut list = console.admin.list_parked_actions(&query)?;
        let actions = (console.admin.reader.archive()).map_concurrently(
            &std::mem::take(&mut list.actions),
            |action| {
                console.record_read(&session, action.call_id)?;
                console.admin.encode_action(action, session.role)
            },
        );
        let mut response = json!(list);
        response["actions"] = actions.into_iter().collect::<Result<_, _>>()?;
        Ok(Json(response))
    })
    .await
}

/// Discloses nothing of a call, so it is not logged as a read.
async fn count_actions(console: Shared) -> Response {
    run_blocking(console, |console| {
        let list = console.admin.list_parked_actions(&ActionQuery {
            limit: MAX_COUNTED_ACTIONS,
            ..Default::default()
        })?;
        let is_partial = list.is_truncated || !list.unavailable_log_groups.is_empty();
        Ok(Json(
            json!({ "count": list.actions.len(), "is_partial": is_partial }),
        ))
    })
    .await
}

async fn execute_batch(console: Shared, session: Extension<Session>, body: Bytes) -> Response {
    run_blocking(console, move |console| {
        let mut batch: Batch = parse_body(&body)?;
        batch.operator = session.build_audit_name(&batch.operator);
        console
            .admin
            .execute_batch_as(batch, &*console.tools, session.role)
            .map(Json)
    })
    .await
}

async fn resolve_action(
    console: Shared,
    session: Extension<Session>,
    Path(id): Path<String>,
    body: Bytes,
) -> Response {
    run_blocking(console, move |console| {
        let mut resolution: Resolution = parse_body(&body)?;
        resolution.operator = session.build_audit_name(&resolution.operator);
        let action = console
            .admin
            .resolve_action(&id, &resolution, &*console.tools)?;
        console.record_read(&session, action.call_id)?;
        console.admin.encode_action(&action, session.role).map(Json)
    })
    .await
}

async fn erase_calls(console: Shared, session: Extension<Session>, body: Bytes) -> Response {
    run_blocking(console, move |console| {
        console
            .admin
            .erase_with_audit(&parse_body(&body)?, &session.name)
            .map(Json)
    })
    .await
}

async fn list_accesses(console: Shared, Query(parameters): Parameters) -> Response {
    run_blocking(console, move |console| {
        let (mut call_id, mut since) = (None, None);
        for (name, value) in parameters {
            match name.as_str() {
                "call_id" => call_id = Some(parse_parameter(&name, &value)?),
                "since" => since = Some(parse_parameter(&name, &value)?),
                _ => return Err(reject_parameter(&name)),
            }
        }
        console.admin.list_accesses(call_id, since).map(Json)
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

pub(super) fn parse_body<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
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
            Self::Unauthorized => {
                let response = build_error_response(StatusCode::UNAUTHORIZED, self);
                return ([(header::WWW_AUTHENTICATE, "Bearer")], response).into_response();
            }
            Self::Forbidden(_) => StatusCode::FORBIDDEN,
            Self::NotFound(_) => StatusCode::NOT_FOUND,
            Self::Conflict(_) => StatusCode::CONFLICT,
            _ => StatusCode::SERVICE_UNAVAILABLE,
        };
        build_error_response(status, self)
    }
}
