//! What the model's tool calls become, in the forms in which servers stream them.

use kiln_agent::{ActionResult, ActionStatus, Ending, Plan, Trigger};
use serde_json::{Value, json};

use super::*;

/// Without a write, the model's text is spoken.
const READ_TOOLS: &str = r#"
    [tool.open]
    description = ""
    url = "/"
    parameters.room = { type = "string", is_optional = true }
    arguments.caller = "{caller_number}"
"#;
const WRITE_TOOLS: &str = r#"
    [tool.book]
    description = ""
    url = "/"
    business_key = "book{caller_number}"
    success_statuses = [200]
    parameters.is_urgent.type = "boolean"
    consent = { terms = "Urgent: {is_urgent}.", announcement = "Paying." }
    [tool.visit]
    description = ""
    url = "/"
    business_key = "visit"
    success_values = ["booked"]
    parameters.day.type = "string"
    outcomes.succeeded = "Your visit is on {result.day}."
"#;
const REPLIES: &str = r#"
    [replies]
    safety = "Please leave the house."
    visit_time = "It is at {visit.time}."
"#;

fn build_delta(
    index: Option<u32>,
    id: Option<&str>,
    name: &str,
    arguments: impl Into<Value>,
) -> Value {
    json!({"tool_calls": [{"index": index, "id": id, "function": {"name": name, "arguments": arguments.into()}}]})
}

fn build_reply(name: &str) -> Value {
    build_delta(Some(9), None, "reply", json!({"name": name}))
}

/// Returns the whole reply and the plan.
async fn run_step(model: &MockModel, input: &StepInput) -> (String, Plan) {
    run_step_with(&[READ_TOOLS, WRITE_TOOLS, REPLIES].concat(), model, input).await
}

async fn run_step_with(tables: &str, model: &MockModel, input: &StepInput) -> (String, Plan) {
    let agent = build_agent_with(tables, model, 60_000);
    let (sender, receiver) = std::sync::mpsc::channel();
    let mut speech = Speech::new("", move |words| sender.send(words).unwrap());
    let (last_words, plan) = agent.run_step(input, &mut speech).await.unwrap();
    (
        receiver
            .try_iter()
            .chain([last_words])
            .collect::<Vec<_>>()
            .join(" "),
        plan,
    )
}

/// Runs a turn in which every completion is `deltas`.
async fn run_turn(caller_number: &str, deltas: Vec<Value>) -> (String, Plan) {
    let input = StepInput {
        caller_number: caller_number.into(),
        transcript: "help".into(),
        ..Default::default()
    };
    run_step(
        &MockModel::start_with(move |_| (deltas.clone(), false)).await,
        &input,
    )
    .await
}

#[tokio::test]
async fn every_streamed_call_is_planned() {
    let (start, end) = (r#"{"room":"#, r#""hall"}"#);
    let whole = format!("{start}{end}");
    for deltas in [
        vec![
            build_delta(Some(1), Some("a"), "transfer_call", ""),
            build_delta(Some(2), Some("b"), "open", start),
            build_delta(Some(1), None, "", "{}"),
            build_delta(Some(2), None, "", end),
        ],
        vec![
            build_delta(Some(0), Some("a"), "open", start),
            build_delta(Some(0), Some("a"), "open", end),
            build_delta(Some(0), Some("b"), "transfer_call", "{}"),
        ],
        vec![
            build_delta(None, None, "open", json!({"room": "hall"})),
            build_delta(None, None, "open", whole),
            build_delta(None, None, "end_call", "{}"),
            build_delta(None, None, "transfer_call", "{}"),
        ],
    ] {
        let (_, plan) = run_turn("+1", deltas).await;
        let arguments: Vec<_> = plan
            .actions
            .iter()
            .map(|action| &action.arguments)
            .collect();
        assert_eq!(arguments, [r#"{"caller":"+1","room":"hall"}"#]);
        assert_eq!(plan.ending(), Ending::Transfer);
    }
}

#[tokio::test]
async fn invalid_call_after_text_gets_the_apology_and_no_ending() {
    let deltas = vec![
        json!({"content": "I am opening it."}),
        build_delta(Some(0), None, "open", "{"),
        build_delta(Some(1), None, "end_call", "{}"),
    ];
    let (reply, plan) = run_turn("+1", deltas).await;
    assert!(reply.ends_with("How else can I help?"), "{reply}");
    assert_eq!(plan.ending(), Ending::Continue);
}

#[tokio::test]
async fn boolean_parameter_is_read_out_in_the_terms() {
    let (_, plan) = run_turn(
        "+1",
        vec![build_delta(None, None, "book", r#"{"is_urgent":true}"#)],
    )
    .await;
    let script = kiln_consent::Script::new(&plan.consent.unwrap()).unwrap();
    assert_eq!(script.render(kiln_agent::Template::Terms), "Urgent: true.");
}

#[tokio::test]
async fn withheld_number_is_an_argument_but_never_a_key() {
    for caller_number in ["", "anonymous", "0000000000"] {
        let (_, plan) = run_turn(caller_number, vec![build_delta(None, None, "open", "")]).await;
        assert_eq!(plan.actions.len(), 1);
        let (_, plan) = run_turn(
            caller_number,
            vec![build_delta(None, None, "book", r#"{"is_urgent":true}"#)],
        )
        .await;
        assert_eq!(plan.consent, None);
    }
}

#[tokio::test]
async fn result_step_sees_the_transfer_and_requests_no_consent() {
    let deltas = vec![
        build_delta(Some(0), None, "open", ""),
        build_delta(Some(1), None, "transfer_call", ""),
    ];
    let (_, plan) = run_turn("+1", deltas).await;
    let model = MockModel::start_with(|messages| {
        assert!(json!(messages).to_string().contains("transfer_call"));
        (
            vec![build_delta(None, None, "book", r#"{"is_urgent":true}"#)],
            false,
        )
    });
    let input = StepInput {
        caller_number: "+1".into(),
        pending_ending: Some(plan.ending),
        state: plan.next_state,
        trigger: Trigger::ActionResult.into(),
        results: vec![ActionResult {
            tool: "open".into(),
            status: ActionStatus::Succeeded.into(),
            ..Default::default()
        }],
        ..Default::default()
    };
    let (reply, plan) = run_step(&model.await, &input).await;
    assert_eq!((reply.as_str(), plan.consent), ("", None));
}

#[tokio::test]
async fn tool_call_deltas_complete_the_sentence_and_extend_the_timeout() {
    let deltas = vec![
        json!({"content": "One moment."}),
        build_delta(None, None, "open", "{"),
    ];
    let model = MockModel::start_with(move |_| (deltas.clone(), true)).await;
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let timeout_sender = sender.clone();
    let mut speech = Speech::new("", move |words| sender.send(words).unwrap())
        .with_timeout_listener(move |timeout| timeout_sender.send(format!("{timeout:?}")).unwrap());
    let (agent, input, mut events) = (
        build_agent_with(READ_TOOLS, &model, 30_000),
        StepInput::default(),
        Vec::new(),
    );
    let receive_events = async {
        while events.len() < 5 {
            events.extend(receiver.recv().await);
        }
    };
    tokio::select! {
        _ = agent.run_step(&input, &mut speech) => panic!("the step ended"),
        () = receive_events => assert_eq!(events, ["30s", "30s", "One", "30s", "moment."]),
    }
}

#[tokio::test]
async fn model_sees_a_refusal_that_precedes_the_turn() {
    let model =
        MockModel::start_with(|messages| (vec![json!({"content": messages[1]["content"]})], false));
    let input = StepInput {
        refusal_transcript: Some("no it is closed".into()),
        transcript: "hello".into(),
        ..Default::default()
    };
    assert_eq!(
        run_step_with(READ_TOOLS, &model.await, &input).await.0,
        "no it is closed"
    );
}

/// Returns what the caller hears of `text`, which the model streams in fragments, if no tool is a write.
async fn stream_text(text: &str) -> String {
    let fragments = text.as_bytes().chunks(3);
    let deltas: Vec<_> = fragments
        .map(|bytes| json!({"content": str::from_utf8(bytes).unwrap()}))
        .collect();
    let model = MockModel::start_with(move |_| (deltas.clone(), false)).await;
    let input = StepInput {
        transcript: "hello".into(),
        ..Default::default()
    };
    run_step_with(READ_TOOLS, &model, &input).await.0
}

#[tokio::test]
async fn text_that_the_token_limit_cuts_off_is_continued() {
    let model = MockModel::start_with(|messages| {
        let delta = match messages.len() {
            2 => json!({"content": "We cover up to 500", "finish_reason": "length"}),
            _ => json!({"content": "50000 pounds."}),
        };
        (vec![delta], false)
    });
    let input = StepInput {
        transcript: "how much".into(),
        ..Default::default()
    };
    assert_eq!(
        run_step_with(READ_TOOLS, &model.await, &input).await.0,
        "We cover up to 50000 pounds."
    );
}

#[tokio::test]
async fn large_results_do_not_evict_the_current_turn() {
    let model = MockModel::start_with(|messages| {
        let text = format!(
            "{} {}",
            messages[1]["content"].as_str().unwrap(),
            messages.len()
        );
        (vec![json!({"content": text})], false)
    });
    let names = ["open", "book"];
    let input = StepInput {
        trigger: Trigger::ActionResult.into(),
        state: json!({
            "history": [[{"role": "user", "content": "old"}], [{"role": "user", "content": "current"}]],
            "pending_calls": names.map(|name| json!({"name": name, "arguments": "{}"})),
        })
        .to_string(),
        results: Vec::from(names.map(|name| ActionResult {
            tool: name.into(),
            status: ActionStatus::Succeeded.into(),
            body: json!("x".repeat(8_100)).to_string(),
            ..Default::default()
        })),
        ..Default::default()
    };
    assert_eq!(
        run_step_with(READ_TOOLS, &model.await, &input).await.0,
        "current 6"
    );
}

#[tokio::test]
async fn truncated_tool_call_does_not_run() {
    let deltas = vec![
        build_delta(Some(0), None, "open", ""),
        json!({"finish_reason": "length"}),
    ];
    assert_eq!(run_turn("+1", deltas).await.1.actions, []);
}

#[tokio::test]
async fn aborted_completion_fails_the_step() {
    for reason in ["error", "content_filter"] {
        let delta = json!({"content": "Your claim is covered unless", "finish_reason": reason});
        let model = MockModel::start_with(move |_| (vec![delta.clone()], false)).await;
        let mut speech = Speech::new("", drop);
        let agent = build_agent(&model, 60_000);
        assert!(
            agent
                .run_step(&StepInput::default(), &mut speech)
                .await
                .is_err()
        );
    }
}

#[tokio::test]
async fn model_answers_the_words_of_a_refusal_but_cannot_ask_again() {
    let model = MockModel::start_with(|messages| {
        let delta = match messages.last().unwrap()["role"] == "user" {
            true => build_delta(Some(0), None, "book", r#"{"is_urgent":true}"#),
            false => build_reply("safety"),
        };
        (vec![delta], false)
    });
    let input = StepInput {
        trigger: Trigger::ActionResult.into(),
        caller_number: "+1".into(),
        transcript: "no i can smell gas".into(),
        results: vec![ActionResult {
            status: ActionStatus::Refused.into(),
            spoken_text: Some("That is cancelled.".into()),
            ..Default::default()
        }],
        ..Default::default()
    };
    let (reply, plan) = run_step(&model.await, &input).await;
    assert_eq!(
        (reply.as_str(), plan.consent),
        ("Please leave the house.", None)
    );
}

#[tokio::test]
async fn sentence_that_ends_at_the_token_limit_keeps_its_last_word() {
    let delta = json!({"content": "Leave the house.", "finish_reason": "length"});
    let model = MockModel::start_with(move |_| (vec![delta.clone()], false)).await;
    let (reply, _) = run_step_with(READ_TOOLS, &model, &StepInput::default()).await;
    assert_eq!(reply.matches("Leave the house.").count(), 2, "{reply}");
}

/// Returns the plans of two calls of `tool`. The first has the outcome `status`.
async fn call_tool_twice(
    tool: &'static str,
    arguments: [&str; 2],
    status: ActionStatus,
) -> [Plan; 2] {
    let model = MockModel::start_with(move |messages| {
        let turn = messages.iter().rfind(|message| message["role"] == "user");
        (
            vec![build_delta(
                None,
                None,
                tool,
                turn.unwrap()["content"].clone(),
            )],
            false,
        )
    })
    .await;
    let mut input = StepInput {
        caller_number: "+1".into(),
        transcript: arguments[0].into(),
        ..Default::default()
    };
    let (_, first) = run_step(&model, &input).await;
    (input.state, input.transcript) = (first.next_state.clone(), arguments[1].into());
    input.results.push(ActionResult {
        tool: tool.into(),
        status: status.into(),
        body: "{}".into(),
        ..Default::default()
    });
    [first, run_step(&model, &input).await.1]
}

#[tokio::test]
async fn key_is_not_reused_with_other_arguments() {
    let (monday, tuesday) = (r#"{"day":"monday"}"#, r#"{"day":"tuesday"}"#);
    for (second, status, expected_count) in [
        (tuesday, ActionStatus::Succeeded, 0),
        (monday, ActionStatus::Succeeded, 0),
        (tuesday, ActionStatus::Rejected, 1),
    ] {
        let [_, plan] = call_tool_twice("visit", [monday, second], status).await;
        assert_eq!(plan.actions.len(), expected_count, "{second} {status:?}");
    }
    let arguments = [r#"{"is_urgent":true}"#, r#"{"is_urgent":false}"#];
    let plans = call_tool_twice("book", arguments, ActionStatus::Rejected).await;
    let [first, second] = plans.map(|plan| plan.consent.unwrap().action);
    assert_eq!(first.business_key, second.business_key);
    assert_ne!(first.idempotency_key, second.idempotency_key);
}

#[tokio::test]
async fn reasoning_before_the_reply_is_not_spoken() {
    let reply = stream_text("\n<think>She may be lying.</think>\nWhat happened?").await;
    assert_eq!(reply, "What happened?");
}

#[tokio::test]
async fn key_is_not_reused_with_other_arguments_on_a_redial() {
    let mut keys = Vec::new();
    for arguments in [r#"{"day":"monday"}"#, r#"{"day":"tuesday"}"#] {
        let (_, mut plan) = run_turn("+1", vec![build_delta(None, None, "visit", arguments)]).await;
        let action = plan.actions.remove(0);
        assert_eq!(action.business_key(), "visit");
        keys.push(action.idempotency_key.unwrap());
    }
    assert_ne!(
        keys[0], keys[1],
        "two writes with different arguments share a key"
    );
}

#[tokio::test]
async fn agent_with_a_write_speaks_no_word_of_the_model() {
    let lie = json!({"content": "Consider yourself squared up."});
    let apology = "Sorry, I could not do that. How else can I help?";
    let invalid_call = build_delta(Some(0), None, "visit", "{");
    for (calls, expected) in [
        (vec![], apology),
        (vec![build_reply("safety")], "Please leave the house."),
        (vec![build_reply("Consider yourself squared up.")], apology),
        // Its placeholder has no value until that tool has succeeded.
        (vec![build_reply("visit_time")], apology),
        (vec![build_reply("safety"), invalid_call], apology),
        (
            vec![build_delta(None, None, "open", "{}")],
            "One moment please.",
        ),
    ] {
        let (reply, _) = run_turn("+1", [vec![lie.clone()], calls].concat()).await;
        assert_eq!(reply, expected);
    }
}

#[tokio::test]
async fn agent_without_replies_can_ask_for_each_parameter() {
    let model = MockModel::start_with(|_| (vec![build_reply("ask_day")], false)).await;
    let (reply, _) = run_step_with(WRITE_TOOLS, &model, &StepInput::default()).await;
    assert_eq!(reply, "What is the day?");
}

#[tokio::test]
async fn outcome_of_a_write_is_stated_by_its_template() {
    let model = MockModel::start_with(|_| (vec![build_reply("visit_time")], false)).await;
    let follow_up = "Is there anything else?";
    for (status, body, expected) in [
        (
            ActionStatus::Succeeded,
            r#"{"day":"Monday","time":9}"#,
            ["Your visit is on Monday.", "It is at 9."],
        ),
        (ActionStatus::Succeeded, "{}", ["That is done.", follow_up]),
        (
            ActionStatus::Rejected,
            r#"{"time":9}"#,
            ["I am sorry, that did not go through.", follow_up],
        ),
        (
            ActionStatus::Parked,
            "",
            ["I am sorry, I cannot confirm that yet.", follow_up],
        ),
        (
            ActionStatus::Duplicate,
            "",
            ["That had already been requested.", follow_up],
        ),
    ] {
        let input = StepInput {
            trigger: Trigger::ActionResult.into(),
            state: json!({"pending_calls": [{"name": "visit", "arguments": "{}"}]}).to_string(),
            results: vec![ActionResult {
                tool: "visit".into(),
                status: status.into(),
                body: body.into(),
                ..Default::default()
            }],
            ..Default::default()
        };
        assert_eq!(run_step(&model, &input).await.0, expected.join(" "));
    }
}
