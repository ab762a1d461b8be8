//! The claims server and the tools, over HTTP.

use std::io::Write;
use std::path::Path;
use std::time::Duration;

use kiln_agent::ToolCall;
use kiln_claims::api::{Claim, LedgerEvent, LedgerFilter, Operation, Request, Response};
use kiln_claims::server::{Server, ServerError, Settings};
use kiln_claims::system::{Admission, Behavior, ClaimsSystem};
use kiln_claims::{ClaimsClient, ToolSettings, build_toolbox};
use kiln_protocol::worker::ToolStatus;
use serde_json::json;
use tokio::runtime::Runtime;

const TOKEN: &str = "test-token";
const POLICY_QUERY: &str = r#"{"policy_number":"4155501234","caller_number":"+441632960001"}"#;

/// A server that stops abruptly when dropped.
struct TestServer {
    runtime: Runtime,
    url: String,
    client: ClaimsClient,
}

impl TestServer {
    fn start(directory: &Path, behavior: Behavior) -> Result<Self, ServerError> {
        let settings = Settings {
            listen: "127.0.0.1:0".parse().unwrap(),
            data_directory: directory.into(),
            token: Some(TOKEN.into()),
            behavior: Behavior {
                lookup_latency_ms: [5.0, 5.0],
                payout_latency_ms: [0.0, 0.0],
                ..behavior
            },
        };
        let runtime = Runtime::new().unwrap();
        let server = runtime.block_on(async { Server::bind(settings) })?;
        let url = format!("http://{}", server.local_addr());
        runtime.spawn(server.serve());
        Ok(Self {
            runtime,
            client: ClaimsClient::new(&url, Some(TOKEN.into())).unwrap(),
            url,
        })
    }

    fn send_request(&self, operation: Operation, key: &str, body: &str) -> Response {
        self.runtime
            .block_on(self.client.send_request(
                &build_request(operation, key, body),
                Duration::from_secs(60),
            ))
            .unwrap()
    }

    /// Returns the body of the request that pays the claim's offer.
    fn open_claim(&self) -> String {
        let body = json!({"policy_number": "4155501234", "caller_number": "+441632960001", "description": "flood"});
        let claim: Claim = serde_json::from_str(
            &self
                .send_request(Operation::OpenClaim, "open", &body.to_string())
                .body,
        )
        .unwrap();
        json!(claim.offer).to_string()
    }

    fn read_events(&self) -> Vec<LedgerEvent> {
        self.runtime
            .block_on(self.client.read_ledger())
            .unwrap()
            .into_iter()
            .map(|entry| entry.event)
            .collect()
    }

    fn count_payments(&self) -> usize {
        self.runtime
            .block_on(self.client.read_ledger())
            .unwrap()
            .iter()
            .filter_map(|entry| entry.parse_payment())
            .count()
    }

    fn invoke_lookups(&self, lookup_count: u32, max_in_flight: u16) -> Vec<ToolStatus> {
        let settings = ToolSettings {
            url: self.url.clone(),
            token: Some(TOKEN.into()),
            max_in_flight: std::num::NonZeroU16::new(max_in_flight).unwrap().into(),
        };
        let toolbox = build_toolbox(settings).unwrap();
        let invocations = (0..lookup_count).map(|index| {
            toolbox.invoke(ToolCall {
                tool: Operation::LookUpPolicy.tool_name().into(),
                arguments: POLICY_QUERY.into(),
                idempotency_key: index.to_string(),
                ..Default::default()
            })
        });
        self.runtime
            .block_on(futures::future::join_all(invocations))
            .iter()
            .map(|response| response.status())
            .collect()
    }
}

fn build_request(operation: Operation, key: &str, body: &str) -> Request {
    Request {
        operation,
        idempotency_key: key.into(),
        call_id: String::new(),
        body: body.into(),
    }
}

#[test]
fn payment_survives_a_restart_with_a_torn_write() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(directory.path(), Behavior::default()).unwrap();
    let offer = server.open_claim();
    let payment = server.send_request(Operation::PayOffer, "first", &offer);
    assert_eq!(payment.status, 200);
    drop(server);
    let mut file = std::fs::File::options()
        .append(true)
        .open(directory.path().join("ledger.jsonl"))
        .unwrap();
    file.write_all(br#"{"request":{"oper"#).unwrap();

    let server = TestServer::start(directory.path(), Behavior::default()).unwrap();
    assert_eq!(
        server.send_request(Operation::PayOffer, "first", &offer),
        payment
    );
    assert_eq!(server.count_payments(), 1);
    // The server deduplicates by key alone, so that the checker can see a duplicate.
    assert_ne!(
        server.send_request(Operation::PayOffer, "second", &offer),
        payment
    );
    assert_eq!(server.count_payments(), 2);
}

#[test]
fn corrupt_ledger_prevents_the_start() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("ledger.jsonl"), "garbage\n").unwrap();
    let error = TestServer::start(directory.path(), Behavior::default())
        .err()
        .unwrap();
    assert!(error.to_string().contains("byte offset 0"), "{error}");
}

#[test]
fn token_is_checked_and_required_off_loopback() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(directory.path(), Behavior::default()).unwrap();
    let client = ClaimsClient::new(&server.url, Some("other".into())).unwrap();
    assert!(server.runtime.block_on(client.read_ledger()).is_err());
    assert!(
        server
            .runtime
            .block_on(server.client.set_added_latency(1))
            .is_ok()
    );
    let settings = Settings {
        listen: "0.0.0.0:0".parse().unwrap(),
        data_directory: directory.path().into(),
        ..Settings::default()
    };
    assert!(matches!(
        Server::bind(settings),
        Err(ServerError::MissingToken(_))
    ));
}

#[test]
fn conflicting_and_excess_requests_are_rejected() {
    let mut system = ClaimsSystem::new(Behavior {
        max_in_flight: 1,
        error_probability: 1.0,
        ..Behavior::default()
    })
    .unwrap();
    system.set_added_latency(Duration::from_secs(20));
    let running = build_request(Operation::LookUpPolicy, "key", POLICY_QUERY);
    assert!(
        matches!(system.start_request(&running).1, Admission::Running(latency) if latency.as_secs() >= 20)
    );
    for (key, body, expected) in [
        ("key", POLICY_QUERY, 409),
        ("key", "{}", 422),
        ("other", POLICY_QUERY, 429),
        ("", POLICY_QUERY, 400),
    ] {
        let (entry, _) = system.start_request(&build_request(Operation::LookUpPolicy, key, body));
        assert_eq!(entry.event, LedgerEvent::Rejected(expected));
    }
    // A retryable error stores nothing under the key.
    assert_eq!(
        system.finish_request(running.clone()).0.event,
        LedgerEvent::Rejected(503)
    );
    assert_eq!(system.start_request(&running).0.event, LedgerEvent::Started);
}

#[test]
fn tools_stay_within_the_concurrency_limit() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(
        directory.path(),
        Behavior {
            max_in_flight: 2,
            ..Behavior::default()
        },
    )
    .unwrap();
    assert_eq!(server.invoke_lookups(20, 2), [ToolStatus::Succeeded; 20]);
    assert!(!server.read_events().contains(&LedgerEvent::Rejected(429)));
}

#[test]
fn tool_recovers_a_lost_response_without_applying_twice() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(
        directory.path(),
        Behavior {
            lost_response_probability: 1.0,
            ..Behavior::default()
        },
    )
    .unwrap();
    assert_eq!(server.invoke_lookups(1, 1), [ToolStatus::Succeeded]);
    let events = server.read_events();
    assert_eq!(
        events
            .iter()
            .filter(|event| matches!(event, LedgerEvent::Applied(_)))
            .count(),
        1
    );
    assert_eq!(events.last(), Some(&LedgerEvent::Replayed));
}

#[test]
fn ledger_search_returns_the_matching_entries_across_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let offer = TestServer::start(directory.path(), Behavior::default())
        .unwrap()
        .open_claim();
    // More entries than one page holds.
    let path = directory.path().join("ledger.jsonl");
    std::fs::write(&path, std::fs::read(&path).unwrap().repeat(10_000)).unwrap();
    let server = TestServer::start(directory.path(), Behavior::default()).unwrap();
    server.send_request(
        Operation::LookUpClaim,
        "anonymous",
        r#"{"claim_id":"unknown"}"#,
    );
    server.send_request(Operation::PayOffer, "pay", &offer);
    let ledger = server
        .runtime
        .block_on(server.client.read_ledger())
        .unwrap();
    let call_id = ledger[0].request.call_id.as_str();
    for (call_id, caller_number, expected_count) in [
        ("other", "+441632960001", 20_002),
        ("other", "", 2),
        (call_id, "other", 20_004),
        ("other", "other", 0),
    ] {
        let filter = LedgerFilter {
            call_ids: vec![call_id.into()],
            caller_numbers: vec![caller_number.into()],
        };
        let entries = server
            .runtime
            .block_on(server.client.search_ledger(&filter))
            .unwrap();
        let expected = ledger.iter().filter(|entry| {
            entry.request.call_id == call_id || entry.caller_number == caller_number
        });
        assert_eq!(entries.len(), expected_count);
        assert!(entries.iter().eq(expected));
    }
}

#[test]
fn payout_with_a_wrong_token_is_retried_and_pays_once_with_the_right_one() {
    let directory = tempfile::tempdir().unwrap();
    let server = TestServer::start(directory.path(), Behavior::default()).unwrap();
    let call = ToolCall {
        tool: Operation::PayOffer.tool_name().into(),
        arguments: server.open_claim(),
        idempotency_key: "offer".into(),
        ..Default::default()
    };
    for (token, expected) in [
        (None, (ToolStatus::Retry, 0)),
        (Some("wrong"), (ToolStatus::Retry, 0)),
        (Some(TOKEN), (ToolStatus::Succeeded, 1)),
    ] {
        let settings = ToolSettings {
            url: server.url.clone(),
            token: token.map(Into::into),
            ..Default::default()
        };
        let toolbox = build_toolbox(settings).unwrap();
        let response = server.runtime.block_on(toolbox.invoke(call.clone()));
        assert_eq!((response.status(), server.count_payments()), expected);
    }
}
