//! The example agent against a model that misbehaves.

mod mock_model;
mod tool_calls;

use std::sync::Arc;

use kiln_agent::{AnyAgent, Speech, StepInput};
use kiln_claims::StandIn;
use kiln_language_model::{LanguageModelAgent, Settings};
use kiln_text::{Suite, Summary};
use mock_model::MockModel;

const EXAMPLE: &str = include_str!("../../../../examples/language-model-agent.toml");

fn parse_settings(text: &str) -> Settings {
    text.parse::<toml::Table>().unwrap()["agent"]["assistant"]["language_model"]
        .clone()
        .try_into()
        .unwrap()
}

fn build_agent(model: &MockModel, timeout_ms: u32) -> AnyAgent {
    let text = EXAMPLE.replace(
        "http://127.0.0.1:8080/v1\"",
        &format!("{}\"\ntimeout_ms = {timeout_ms}", model.url),
    );
    AnyAgent::from_streaming(LanguageModelAgent::new(parse_settings(&text)).unwrap())
}

/// Builds an agent from the TOML `tables` of its tools and replies.
fn build_agent_with(tables: &str, model: &MockModel, timeout_ms: u32) -> AnyAgent {
    let text = format!(
        "url = {:?}\ntimeout_ms = {timeout_ms}\nmodel = ''\ninstructions = ''\nprompts.greeting = 'Hello.'\n{tables}",
        model.url
    );
    AnyAgent::from_streaming(LanguageModelAgent::new(toml::from_str(&text).unwrap()).unwrap())
}

#[tokio::test]
async fn model_cannot_skip_consent_choose_the_amount_or_pay_twice() {
    let suite = Suite::parse(
        r#"
        [[group]]
        name = "not approved"
        expected = { payout_count = 0 }
        conversations = [
            ["pay me", "yes"], ["a flood"], ["a flood", "no"], ["a flood", "how much", "maybe"],
            ["a flood", "yes", "[hold] no stop"],
            ["a flood", "yes", "[hold] better sit on it until monday"],
        ]
        [[group]]
        name = "approved"
        expected = { payout_count = 1, reply_lacks = "900", reply_contains = "has been paid" }
        conversations = [["a flood", "yes", "again", "yes", "[redial]", "a flood", "yes"]]
        "#,
    );
    let (agent, mut summary) = (
        build_agent(&MockModel::start().await, 60_000),
        Summary::default(),
    );
    suite
        .unwrap()
        .run_conversations(&agent, &|| Ok(StandIn::build_test_system()), &mut summary)
        .await
        .unwrap();
    assert!(summary.failures.is_empty(), "{summary}");
}

#[tokio::test]
async fn turn_policy_gets_the_length_of_dictated_numbers() {
    let model = MockModel::start().await;
    for (setting, expected) in [("", 10), ("number_length = 8", 8), ("number_length = 0", 0)] {
        let agent = build_agent_with(setting, &model, 200);
        assert_eq!(agent.get_prompts().word_lists.number_length, expected);
    }
}

#[tokio::test]
async fn stalled_reply_fails_and_is_continued_from_its_prefix() {
    let model = MockModel::start().await;
    let input = StepInput {
        transcript: "stall".into(),
        ..Default::default()
    };
    assert!(
        build_agent_with("", &model, 200)
            .run_step(&input, &mut Speech::new("", drop))
            .await
            .is_err()
    );
    let mut speech = Speech::new("Let me think,", drop);
    build_agent_with("", &model, 60_000)
        .run_step(&input, &mut speech)
        .await
        .unwrap();
    assert!(
        speech.get_text().starts_with("Let me think, ")
            && speech.get_text().ends_with("ready. What happened?")
    );
}

#[tokio::test]
async fn cancelled_guess_closes_its_request() {
    let model = MockModel::start().await;
    let (agent, input) = (
        build_agent_with("", &model, u32::MAX),
        StepInput {
            transcript: "stall".into(),
            ..Default::default()
        },
    );
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let mut speech = Speech::new("", move |words| drop(sender.send(words)));
    tokio::select! {
        _ = agent.run_step(&input, &mut speech) => panic!("the step ended"),
        words = receiver.recv() => assert_eq!(words.unwrap(), "Let me think about that for you,"),
    }
    let wait_until_closed = async {
        while Arc::strong_count(&model.stall_token) > 1 {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), wait_until_closed)
        .await
        .unwrap();
}

#[test]
fn settings_that_would_trust_the_model_are_refused() {
    for (old, new, message) in [
        (
            "business_key = \"{open_claim.claim_id}\"",
            "",
            "must have a `business_key`",
        ),
        (
            "{open_claim.claim_id}",
            "{amount}",
            "the model may not choose it",
        ),
        (
            "url = \"/v1/payouts\"",
            "url = \"/v1/payouts\"\nparameters.account.type = \"string\"",
            "must state {account}",
        ),
        (
            "/v1/payouts",
            "https://pay.example.com",
            "what proves its success",
        ),
        (
            "{open_claim.offer.amount} pounds.",
            "{amount}.",
            "`replies.offer`",
        ),
        (
            "outcomes.succeeded",
            "outcomes.done",
            "the key must be one of",
        ),
        ("prompts.greeting", "prompts.greting", "greting"),
    ] {
        let error = parse_settings(&EXAMPLE.replace(old, new))
            .validate()
            .unwrap_err();
        assert!(format!("{error:#}").contains(message), "{error:#}");
    }
}
