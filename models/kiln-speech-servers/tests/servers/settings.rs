//! Settings, keys and `check_pool`.

use kiln_protocol::node::Stage;
use kiln_speech_mock::Settings;
use kiln_speech_servers::{CheckOptions, Finding, ServerPool, check_pool};
use serde_json::{Value, json};

use crate::harness::*;

const KEY: &str = "sk_secret123";

fn run_check(server: &MockServer, stage: Stage, table: Value) -> Vec<Finding> {
    let options = CheckOptions {
        speech: Default::default(),
        audio: None,
        repeat_count: 1,
    };
    let (mut findings, settings) = (Vec::new(), parse_table(table));
    let mut report = |finding| findings.push(finding);
    (server
        .runtime
        .block_on(check_pool(stage, &settings, &options, &mut report)))
    .unwrap();
    findings
}

#[test]
fn invalid_settings_name_their_key_and_quote_no_secret() {
    for (key, value, expected) in [
        (
            "url",
            json!(format!("https://user:{KEY}@127.0.0.1")),
            "`url`",
        ),
        (
            "url",
            json!(format!("ws://127.0.0.1/?api_key={KEY}")),
            "`url`",
        ),
        ("url", json!("127.0.0.1:80"), "`url`"),
        ("url", json!(""), "`url` is required"),
        ("protocol", json!("deepgram"), "`protocol`"),
        ("voice", json!(null), "`voice`"),
        ("api_key_env", json!(KEY), "`api_key_env`"),
        (
            "api_key_env",
            json!("KILN_UNSET_KEY"),
            "KILN_UNSET_KEY is not set",
        ),
        ("api_key_file", json!("/dev/null"), "must hold only the key"),
        (
            "options",
            json!({"output_format": "mp3"}),
            "`options.output_format`",
        ),
        (
            "fallback",
            json!([{"protocol": "openai"}]),
            "fallback 1: `url`",
        ),
    ] {
        let mut table = json!({"protocol": "cartesia", "url": "ws://127.0.0.1:1", "model": "sonic", "voice": "amy"});
        table[key] = value;
        let error = format!(
            "{:#}",
            ServerPool::new(Stage::Tts, &parse_table(table))
                .err()
                .unwrap()
        );
        assert!(error.contains(expected) && !error.contains(KEY), "{error}");
    }
}

#[test]
fn key_file_as_an_editor_saves_it_authenticates_and_a_wrong_key_is_not_shown() {
    let server = MockServer::start(Settings {
        api_key: Some(KEY.into()),
        ..Default::default()
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    for adapter in RECOGNIZERS.into_iter().chain(SYNTHESIZERS) {
        let mut table = server.build_table(adapter);
        table["api_key_file"] = json!(file.path());
        std::fs::write(&file, format!("\u{feff}{KEY}\r\n")).unwrap();
        assert!(
            Harness::new(adapter.0, table.clone())
                .run_job("hello")
                .is_complete
        );
        if adapter.0 == Stage::Tts {
            std::fs::write(&file, "sk_wrong").unwrap();
            let findings = format!("{:?}", run_check(&server, adapter.0, table));
            assert!(
                findings.contains("401") && findings.contains("wrong key [key]"),
                "{findings}"
            );
        }
    }
}

#[test]
fn url_may_include_the_path_of_the_endpoint() {
    let server = MockServer::start(Settings::default());
    for (adapter, path) in [
        (RECOGNIZERS[1], "/v1/listen"),
        (RECOGNIZERS[2], "/v1/"),
        (SYNTHESIZERS[0], "/tts/websocket"),
        (SYNTHESIZERS[1], "/v1"),
        (SYNTHESIZERS[2], "/v1/audio/speech"),
    ] {
        let mut table = server.build_table(adapter);
        table["url"] = format!("{}{path}", server.url.replace("http", "ws")).into();
        assert!(
            Harness::new(adapter.0, table).run_job("hello").is_complete,
            "{path}"
        );
    }
}

#[test]
fn check_reports_what_a_server_lacks() {
    let server = MockServer::start(Settings::default());
    for adapter in SYNTHESIZERS {
        let findings = run_check(&server, adapter.0, server.build_table(adapter));
        let lacks_times = (findings.iter()).any(
            |finding| matches!(finding, Finding::Lacking(text) if text.starts_with("word times")),
        );
        assert_eq!(lacks_times, adapter.1 == "openai");
        assert!(
            !findings
                .iter()
                .any(|finding| matches!(finding, Finding::Failed(_)))
        );
    }
}
