use std::net::TcpListener;
use std::sync::mpsc;

use axum::body::Bytes;
use axum::routing::post;
use kiln_admin::console::Console;
use kiln_archive::Secret;
use kiln_net::{Node, NodeOptions};
use kiln_protocol::Message;
use kiln_protocol::node::NodeStatus;
use opentelemetry_proto::tonic::trace::v1::TracesData;
use reqwest::{Client, Method, RequestBuilder};
use tokio::runtime::Runtime;

use crate::*;

const TOKEN: &str = "0123456789abcdef";

fn create_client() -> Client {
    // The test certificate is issued for the cluster's name, not for the loopback address.
    Client::builder()
        .no_proxy()
        .danger_accept_invalid_certs(true)
        .build()
        .unwrap()
}

fn send_request(runtime: &Runtime, request: RequestBuilder) -> (u16, String) {
    runtime.block_on(async {
        let response = request.send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    })
}

#[test]
fn api_over_tls_requires_the_token_and_names_invalid_input() {
    let calls = [make_call(1, 0, ActionStatus::Parked)];
    let (fixture, _) = create_admin(&calls);
    let tls_directory = fixture.root.path().join("tls");
    kiln_net::generate_certificates(&tls_directory).unwrap();
    let settings = Settings {
        token: Some(Secret(TOKEN.into())),
        certificate_file: Some(tls_directory.join("node.pem")),
        key_file: Some(tls_directory.join("node.key")),
        ..Settings::default()
    };
    let console = Console::new(
        fixture.open_admin("index", settings),
        kiln_agent::Toolbox::default(),
    );
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || console.serve(listener).unwrap());

    let (runtime, client) = (Runtime::new().unwrap(), create_client());
    // The console answers 503 until it has read the operators.
    let request = client
        .get(format!("https://{address}/api/session"))
        .bearer_auth("unknown");
    let start = std::time::Instant::now();
    while send_request(&runtime, request.try_clone().unwrap()).0 == 503 {
        assert!(
            start.elapsed().as_secs() < 120,
            "the operators were never read"
        );
        std::thread::yield_now();
    }
    for (path, body, expected_status, expected_text) in [
        ("overview", "", 200, "call_capacity"),
        ("calls?caller=%2B15550000001", "", 200, "archived"),
        ("calls?limit=0", "", 400, "`limit`"),
        ("calls?since=soon", "", 400, "`since`"),
        ("calls?policy=1", "", 400, "unknown parameter"),
        ("calls/ID", "", 200, "offering 900 pounds"),
        ("calls/ID0", "", 400, "32 hexadecimal digits"),
        (
            "calls/ffffffffffffffffffffffffffffffff",
            "",
            404,
            "does not exist",
        ),
        ("calls/ID/recording", "", 200, "WAVE"),
        ("actions", "", 200, "hold_incomplete"),
        (
            "actions/ID-1-0-1/resolution",
            r#"{"decision":"dismiss","operator":" "}"#,
            400,
            "`operator`",
        ),
        (
            "actions/ID-1-0-1/resolution",
            r#"{"decision":"dismiss","operator":"a"}"#,
            200,
            "dismissed",
        ),
        (
            "actions/ID-1-0-1/resolution",
            r#"{"decision":"execute","operator":"a"}"#,
            409,
            "already dismissed",
        ),
        ("erasures", "{}", 400, "invalid request body"),
        ("erasures", &" ".repeat(17_000), 413, "limit"),
        (
            "erasures",
            r#"{"caller":"+15550000001"}"#,
            200,
            &calls[0].id.to_string(),
        ),
        ("calls/ID/recording", "", 404, "recording"),
    ] {
        let url = format!(
            "https://{address}/api/{}",
            path.replace("ID", &calls[0].id.to_string())
        );
        let method = if body.is_empty() {
            Method::GET
        } else {
            Method::POST
        };
        let build_request = || client.request(method.clone(), &url).body(body.to_owned());
        assert_eq!(send_request(&runtime, build_request()).0, 401, "{path}");
        assert_eq!(
            send_request(&runtime, build_request().bearer_auth(&TOKEN[..15])).0,
            401,
            "{path}"
        );
        let (status, text) = send_request(&runtime, build_request().bearer_auth(TOKEN));
        assert!(
            status == expected_status && text.contains(expected_text),
            "{path}: {status} {text}"
        );
    }
}

#[test]
fn monitoring_endpoint_follows_the_published_status() {
    let node = Node::start(NodeOptions::for_client("node", 0, ClusterAccess::default())).unwrap();
    let address = kiln_admin::spawn_monitoring_endpoint(
        ([127, 0, 0, 1], 0).into(),
        node.handle(),
        &Settings::default(),
    )
    .unwrap();
    let (runtime, client) = (Runtime::new().unwrap(), create_client());
    let get_path = |path| send_request(&runtime, client.get(format!("http://{address}/{path}")));
    assert_eq!((get_path("healthz").0, get_path("readyz").0), (200, 503));

    node.publish_status(NodeStatus {
        is_ready: true,
        counters: [("turns".into(), 7)].into(),
        ..Default::default()
    });
    assert_eq!(get_path("readyz").0, 200);
    assert!(get_path("metrics").1.contains("\nkiln_turns_total 7\n"));

    node.handle().request_drain();
    assert_eq!(get_path("readyz"), (503, "draining\n".to_owned()));
}

#[test]
fn idle_connections_are_closed_and_the_endpoint_recovers() {
    let node = Node::start(NodeOptions::for_client("node", 0, ClusterAccess::default())).unwrap();
    let address = kiln_admin::spawn_monitoring_endpoint(
        ([127, 0, 0, 1], 0).into(),
        node.handle(),
        &Settings::default(),
    )
    .unwrap();
    let connect = |_| std::net::TcpStream::connect(address).unwrap();
    for mut stream in (0..300).map(connect).collect::<Vec<_>>() {
        stream
            .set_read_timeout(Some(std::time::Duration::from_secs(120)))
            .unwrap();
        std::io::Read::read_to_end(&mut stream, &mut Vec::new()).unwrap();
    }
    let request = create_client().get(format!("http://{address}/healthz"));
    assert_eq!(send_request(&Runtime::new().unwrap(), request).0, 200);
}

#[test]
fn spans_are_exported_once_after_a_failure_and_hold_no_transcript() {
    let calls = [make_call(1, 0, ActionStatus::Succeeded)];
    let (fixture, _) = create_admin(&calls);
    let runtime = Runtime::new().unwrap();
    let listener = runtime
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    let address = listener.local_addr().unwrap();
    let (sender, bodies) = mpsc::channel();
    let collector = axum::Router::new()
        .route(
            "/v1/traces",
            post(move |body: Bytes| async move { sender.send(body).unwrap() }),
        )
        .route(
            "/unavailable",
            post(axum::http::StatusCode::SERVICE_UNAVAILABLE),
        )
        .route("/invalid", post(axum::http::StatusCode::BAD_REQUEST));
    runtime.spawn(async { axum::serve(listener, collector).await });

    let export_to = |index_name, path| {
        let settings = Settings {
            traces_url: Some(format!("http://{address}/{path}")),
            ..Settings::default()
        };
        fixture
            .open_admin(index_name, settings)
            .export_traces(&create_client())
            .is_ok()
    };
    assert_eq!(
        ["unavailable", "v1/traces", "v1/traces"].map(|path| export_to("index", path)),
        [false, true, true]
    );
    // A batch that the collector rejects for good is not sent again.
    assert_eq!(
        ["invalid", "v1/traces"].map(|path| export_to("second", path)),
        [true, true]
    );
    let [body] = bodies.try_iter().collect::<Vec<_>>().try_into().unwrap();
    let text = String::from_utf8_lossy(&body);
    assert!(
        !text.contains("yes ")
            && !text.contains(&calls[0].caller)
            && !text.contains(&calls[0].policy)
    );

    let spans = &TracesData::decode(&*body).unwrap().resource_spans[0].scope_spans[0].spans;
    let tts_span = spans.iter().find(|span| span.name == "tts");
    let ancestors = std::iter::successors(tts_span, |child| {
        spans
            .iter()
            .find(|span| span.span_id == child.parent_span_id)
    });
    let durations: Vec<_> = ancestors
        .map(|span| {
            (
                &*span.name,
                (span.end_time_unix_nano - span.start_time_unix_nano) / 1_000_000,
            )
        })
        .collect();
    assert_eq!(
        durations,
        [
            ("tts", 240),
            ("attempt", 400),
            ("turn", 500),
            ("call", 8000)
        ]
    );
}
