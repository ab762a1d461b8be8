//! A node's or supervisor's `/metrics`, `/healthz` and `/readyz`.

pub(crate) mod listener;

use std::io;
use std::net::{SocketAddr, TcpListener};

use axum::Router;
use axum::extract::{ConnectInfo, Request};
use axum::http::{StatusCode, header};
use axum::routing::get;
use kiln_cluster::{GatewayFormat, HostState, Membership, Topology};
use kiln_net::NodeHandle;
use kiln_protocol::node::{Member, NodeStatus};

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
    let listener = TcpListener::bind(address)?;
    let bound_address = listener.local_addr()?;
    spawn_endpoint(listener, move || node.get_status(), Router::new(), settings)?;
    Ok(bound_address)
}

/// Serves a supervisor's metrics and health, the ready gateways and Prometheus's targets.
pub fn spawn_host_endpoint(
    listener: TcpListener,
    membership: Membership,
    settings: &Settings,
) -> io::Result<()> {
    let serve = |content_type: &'static str, format: fn(&Topology) -> String| {
        let membership = membership.clone();
        get(move || async move {
            (
                [(header::CONTENT_TYPE, content_type)],
                format(&membership.get_config().topology),
            )
        })
    };
    let routes = Router::new()
        .route(
            "/gateways",
            serve("application/json", |hosts| {
                hosts.format_gateways(GatewayFormat::Json)
            }),
        )
        .route(
            "/dispatcher.list",
            serve("text/plain", |hosts| {
                hosts.format_gateways(GatewayFormat::Dispatcher)
            }),
        )
        .route(
            "/targets",
            serve("application/json", Topology::format_scrape_targets),
        );
    let get_status = move || {
        let record = membership.get_record();
        NodeStatus {
            is_ready: record.state() == HostState::Up,
            is_draining: record.state() > HostState::Up,
            total_cpu_us: Some(kiln_net::read_cpu_us()),
            gauges: membership.build_gauges(),
            member: Member {
                name: record.name,
                zone: record.zone,
                ..Member::default()
            },
            ..NodeStatus::default()
        }
    };
    spawn_endpoint(listener, get_status, routes, settings)
}

/// `routes` need the same token as the metrics.
fn spawn_endpoint(
    listener: TcpListener,
    get_status: impl Fn() -> NodeStatus + Clone + Send + Sync + 'static,
    routes: Router,
    settings: &Settings,
) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let server = runtime.block_on(async { listener::create_server(listener) })?;

    let (get_metrics_status, token) = (get_status.clone(), settings.metrics_token.clone());
    let check_token = move |ConnectInfo(peer): ConnectInfo<SocketAddr>, request: Request| {
        let is_allowed = peer.ip().to_canonical().is_loopback()
            || has_bearer_token(request.headers(), token.as_ref());
        let refusal = (
            StatusCode::UNAUTHORIZED,
            "expected `console.metrics_token` as a bearer token\n",
        );
        std::future::ready(is_allowed.then_some(request).ok_or(refusal))
    };
    let get_metrics = move || async move {
        (
            [(header::CONTENT_TYPE, "text/plain; version=0.0.4")],
            encode_status(&get_metrics_status()),
        )
    };
    let get_readiness = move || async move {
        match get_status() {
            status if status.is_ready => (StatusCode::OK, "ready\n"),
            status if status.is_draining => (StatusCode::SERVICE_UNAVAILABLE, "draining\n"),
            _ => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
        }
    };
    let service = routes
        .route("/metrics", get(get_metrics))
        .route_layer(axum::middleware::map_request(check_token))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(get_readiness))
        .into_make_service_with_connect_info::<SocketAddr>();
    std::thread::Builder::new()
        .name("monitoring".to_owned())
        .spawn(move || runtime.block_on(server.serve(service)))?;
    Ok(())
}
