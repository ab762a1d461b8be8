//! One node's `/metrics`, `/healthz` and `/readyz`.

pub(crate) mod listener;

use std::io;
use std::net::SocketAddr;

use axum::Router;
use axum::extract::ConnectInfo;
use axum::http::{HeaderMap, StatusCode, header};
use axum::routing::get;
use kiln_net::NodeHandle;

use crate::Settings;
use crate::prometheus::encode_status;
use crate::settings::has_bearer_token;

/// Serves `node`'s published status on `address` from a background thread, until the process
/// exits. Returns the bound address.
pub fn spawn_monitoring_endpoint(
    address: SocketAddr,
    node: NodeHandle,
    settings: &Settings,
) -> io::Result<SocketAddr> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let listener = std::net::TcpListener::bind(address)?;
    let bound_address = listener.local_addr()?;
    let server = runtime.block_on(async { listener::create_server(listener) })?;

    let (metrics_node, token) = (node.clone(), settings.metrics_token.clone());
    let get_metrics = move |ConnectInfo(peer): ConnectInfo<SocketAddr>, headers: HeaderMap| async move {
        if !peer.ip().to_canonical().is_loopback() && !has_bearer_token(&headers, token.as_ref()) {
            return Err((
                StatusCode::UNAUTHORIZED,
                "expected `console.metrics_token` as a bearer token\n",
            ));
        }
        Ok((
            [(header::CONTENT_TYPE, "text/plain; version=0.0.4")],
            encode_status(&metrics_node.get_status()),
        ))
    };
    let get_readiness = move || async move {
        match node.get_status() {
            status if status.is_ready => (StatusCode::OK, "ready\n"),
            status if status.is_draining => (StatusCode::SERVICE_UNAVAILABLE, "draining\n"),
            _ => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
        }
    };
    let service = Router::new()
        .route("/metrics", get(get_metrics))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(get_readiness))
        .into_make_service_with_connect_info::<SocketAddr>();
    std::thread::Builder::new()
        .name("monitoring".to_owned())
        .spawn(move || runtime.block_on(server.serve(service)))?;
    Ok(bound_address)
}
