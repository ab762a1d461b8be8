//! The S3 requests that Kiln's archive uses.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, Query, State};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use axum::{Json, Router};
use parking_lot::Mutex;
use quick_xml::escape::escape;
use serde::Deserialize;
use tokio::net::TcpListener;

use crate::index::{Index, ListQuery, Metadata, format_listing};

const PEER_TIMEOUT: Duration = Duration::from_secs(10);

struct Server {
    urls: Vec<String>,
    own_index: usize,
    client: reqwest::Client,
    index: Mutex<Index>,
    objects: Mutex<HashMap<String, (Metadata, Bytes)>>,
}

type SharedServer = State<Arc<Server>>;
type Reply = Result<Response, StatusCode>;
/// Paths with their new metadata, or `None` for a deletion.
type IndexUpdate = Vec<(String, Option<Metadata>)>;

/// Creates the server with the base URL `urls[own_index]`.
pub fn build_router(urls: Vec<String>, own_index: usize) -> Router {
    let server = Server {
        urls,
        own_index,
        client: reqwest::Client::new(),
        index: Mutex::default(),
        objects: Mutex::default(),
    };
    Router::new()
        .route("/", post(update_index))
        .route("/{bucket}", get(list_objects).post(delete_objects))
        .route("/{bucket}/{*key}", get(get_object).put(put_object))
        .layer(DefaultBodyLimit::max(1 << 30))
        .with_state(Arc::new(server))
}

/// Serves `router` until an error.
pub async fn serve_objects(listener: TcpListener, router: Router) -> std::io::Result<()> {
    axum::serve(
        listener.tap_io(|stream| drop(stream.set_nodelay(true))),
        router,
    )
    .await
}

impl Server {
    /// S3 clients follow no redirect for a request with a body.
    async fn forward_put(
        &self,
        server_index: usize,
        uri: &Uri,
        headers: HeaderMap,
        content: Bytes,
    ) -> Reply {
        let request = self.client.put(format!("{}{uri}", self.urls[server_index]));
        let response = request
            .headers(headers)
            .body(content)
            .timeout(PEER_TIMEOUT)
            .send()
            .await;
        let response = response.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
        Ok((response.status(), response.headers().clone()).into_response())
    }

    /// Returns once every server has applied `update`, so a later read or listing sees it.
    async fn broadcast_update(&self, update: &IndexUpdate) -> Result<(), StatusCode> {
        self.apply_update(update);
        let peer_urls = self
            .urls
            .iter()
            .filter(|&url| *url != self.urls[self.own_index]);
        let requests = peer_urls.map(|url| {
            self.client
                .post(url)
                .json(update)
                .timeout(PEER_TIMEOUT)
                .send()
        });
        for response in futures::future::join_all(requests).await {
            response
                .and_then(reqwest::Response::error_for_status)
                .map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?;
        }
        Ok(())
    }

    fn apply_update(&self, update: &IndexUpdate) {
        for (path, metadata) in update {
            if let Some(metadata) = metadata {
                // Two servers can create an object at once. All must choose the same, or they forward in a loop.
                let mut index = self.index.lock();
                let entry = index.entry(path.clone()).or_insert(*metadata);
                if metadata.server_index <= entry.server_index {
                    *entry = *metadata;
                }
                if entry.server_index != self.own_index {
                    self.objects.lock().remove(path);
                }
            } else {
                self.index.lock().remove(path);
                self.objects.lock().remove(path);
            }
        }
    }
}

async fn update_index(State(server): SharedServer, Json(update): Json<IndexUpdate>) {
    server.apply_update(&update);
}

async fn list_objects(
    State(server): SharedServer,
    Path(bucket): Path<String>,
    Query(query): Query<ListQuery>,
) -> String {
    format_listing(&server.index.lock(), &bucket, &query)
}

async fn put_object(
    State(server): SharedServer,
    Path((bucket, key)): Path<(String, String)>,
    uri: Uri,
    headers: HeaderMap,
    content: Bytes,
) -> Reply {
    let path = format!("{bucket}/{key}");
    let must_be_absent = headers.contains_key(header::IF_NONE_MATCH);
    let expected_etag = headers.get(header::IF_MATCH);
    // Competing conditional writes must meet on one server. Any other new object stays here.
    let current = server.index.lock().get(&path).copied();
    let server_index = match current {
        Some(metadata) => metadata.server_index,
        None if must_be_absent => crc32c::crc32c(path.as_bytes()) as usize % server.urls.len(),
        None => server.own_index,
    };
    if server_index != server.own_index {
        return server
            .forward_put(server_index, &uri, headers, content)
            .await;
    }
    let metadata = Metadata {
        server_index,
        byte_count: content.len(),
        modified: jiff::Timestamp::now(),
    };
    let existing = {
        let mut objects = server.objects.lock();
        let current = objects.get(&path).map(|(current, _)| *current);
        if expected_etag.is_some_and(|expected| {
            current.is_none_or(|current| *expected != current.format_etag())
        }) {
            return Err(StatusCode::PRECONDITION_FAILED);
        }
        let existing = current.filter(|_| must_be_absent);
        if existing.is_none() {
            objects.insert(path.clone(), (metadata, content));
        }
        existing
    };
    // A conflict also confirms the object, and may answer the retry of a failed broadcast.
    server
        .broadcast_update(&vec![(path, existing.or(Some(metadata)))])
        .await?;
    if existing.is_some() {
        return Err(StatusCode::PRECONDITION_FAILED);
    }
    Ok([(header::ETAG, metadata.format_etag())].into_response())
}

async fn get_object(
    State(server): SharedServer,
    Path((bucket, key)): Path<(String, String)>,
    uri: Uri,
    headers: HeaderMap,
) -> Reply {
    let path = format!("{bucket}/{key}");
    let object = server.objects.lock().get(&path).cloned();
    let Some((metadata, content)) = object else {
        return match server.index.lock().get(&path) {
            Some(metadata) if metadata.server_index != server.own_index => {
                let url = format!("{}{uri}", server.urls[metadata.server_index]);
                Ok(Redirect::temporary(&url).into_response())
            }
            _ => Err(StatusCode::NOT_FOUND),
        };
    };
    let modified = metadata.modified.strftime("%a, %d %b %Y %T GMT");
    let version = [
        (header::ETAG, metadata.format_etag()),
        (header::LAST_MODIFIED, modified.to_string()),
    ];
    let Some(range) = headers.get(header::RANGE) else {
        return Ok((version, content).into_response());
    };
    let range = range
        .to_str()
        .ok()
        .and_then(|range| parse_range(range, content.len()));
    let (first, last) = range.ok_or(StatusCode::RANGE_NOT_SATISFIABLE)?;
    let content_range = [(
        header::CONTENT_RANGE,
        format!("bytes {first}-{last}/{}", content.len()),
    )];
    Ok((
        StatusCode::PARTIAL_CONTENT,
        version,
        content_range,
        content.slice(first..=last),
    )
        .into_response())
}

/// Returns the inclusive bounds of `bytes=FIRST-LAST` within `byte_count` bytes.
fn parse_range(range: &str, byte_count: usize) -> Option<(usize, usize)> {
    let (first, last) = range.strip_prefix("bytes=")?.split_once('-')?;
    let first = first.parse().ok()?;
    let last = byte_count.checked_sub(1)?.min(last.parse().ok()?);
    (first <= last).then_some((first, last))
}

async fn delete_objects(
    State(server): SharedServer,
    Path(bucket): Path<String>,
    body: String,
) -> Reply {
    #[derive(Deserialize)]
    struct Request {
        #[serde(rename = "Object")]
        objects: Vec<Object>,
    }
    #[derive(Deserialize)]
    struct Object {
        #[serde(rename = "Key")]
        key: String,
    }
    let request: Request = quick_xml::de::from_str(&body).map_err(|_| StatusCode::BAD_REQUEST)?;
    let mut update = IndexUpdate::new();
    let mut elements = String::new();
    for Object { key } in request.objects {
        update.push((format!("{bucket}/{key}"), None));
        elements += &format!("<Deleted><Key>{}</Key></Deleted>", escape(key));
    }
    server.broadcast_update(&update).await?;
    Ok(format!("<DeleteResult>{elements}</DeleteResult>").into_response())
}
