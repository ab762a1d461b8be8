//! What the model's tool calls become, in the forms in which servers stream them.

use kiln_agent::{ActionResult, ActionStatus, Ending, Plan, Trigger};
use serde_json::{Value, json};

use super::*;

const TOOLS: &str = r#"
    model = "mock"
    instructions = ""
    prompts.greeting = "Hello."
    [tool.open]
    description = ""
    url = "/"
    parameters.room = { type = "string", is_optional = true }
    arguments.caller = "{caller_number}"
    [tool.book]
    description = ""
    url = "/"
    business_key = "book{caller_number}"
    parameters.is_urgent.type = "boolean"
    consent = { terms = "Urgent: {is_urgent}.", announcement = "Paying." }
    [tool.repair]
    description = ""
    url = "/"
    business_key = "repair"
    consent = { terms = "It costs 80 pounds.", announcement = "Booking." }
    [tool.accept]
    description = ""
    url = "/"
    business_key = "accept"
    consent = { terms = "It is 5 pounds.", announcement = "Sending 5 pounds." }
    [tool.visit]
    description = ""
    url = "/"
    business_key = "visit"
    parameters.day.type = "string"
    [tool.get_payment]
    description = ""
    url = "/"
"#;

fn build_delta(
    index: Option<u32>,
    id: Option<&str>,
    name: &str,
    arguments: impl Into<Value>,
) -> Value {
    json!({"tool_calls": [{"index": index, "id": id, "function": {"name": name, "arguments": arguments.into()}}]})
}

/// Returns the whole reply and the plan.
async fn run_step(model: &MockModel, input: &StepInput) -> (String, Plan) {
    let settings = toml::from_str(&format!("url = {:?}{TOOLS}", model.url)).unwrap();
    let agent = AnyAgent::from_streaming(LanguageModelAgent::new(settings).unwrap());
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
        build_agent(&model, 30_000),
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
    assert_eq!(run_step(&model.await, &input).await.0, "no it is closed");
}

/// Returns what the caller hears of `text`, which the model streams in fragments, in a call with `state`.
async fn filter_text(state: &Value, text: &str) -> String {
    let fragments = text.as_bytes().chunks(3);
    let deltas: Vec<_> = fragments
        .map(|bytes| json!({"content": str::from_utf8(bytes).unwrap()}))
        .collect();
    let model = MockModel::start_with(move |_| (deltas.clone(), false)).await;
    let input = StepInput {
        transcript: "hello".into(),
        state: state.to_string(),
        ..Default::default()
    };
    run_step(&model, &input).await.0
}

#[tokio::test]
async fn outcome_that_no_result_supports_is_not_spoken() {
    let opened = json!({"trusted_values": {"open": {"claim_id": "c", "payment": null, "is_payment_pending": true}}});
    let paid = json!({"trusted_values": {"open": {}, "book": {}}});
    let paid_earlier = json!({"trusted_values": {"open": {"payment": {"amount": 5}}}});
    let parked = json!({"unsettled_tools": ["book"]});
    let empty = json!({});
    for (text, untrue_state, true_state) in [
        ("Your claim has been paid.", &empty, &paid),
        ("Your claim has been paid.", &parked, &paid_earlier),
        ("I've sent the money. Anything else?", &opened, &paid),
        ("The payment of 24.50 went through", &opened, &paid),
        ("The funds are on their way!", &opened, &paid),
        ("We paid it, can I help with anything else?", &opened, &paid),
        ("No problem, it's paid.", &opened, &paid),
        ("It hasn't been paid.", &paid, &opened),
        ("The payment failed.", &parked, &opened),
        ("I have opened your claim.", &empty, &opened),
        ("That is done.", &empty, &opened),
    ] {
        let reply = filter_text(untrue_state, text).await;
        let (start, _) = reply
            .split_once("Sorry, I cannot confirm that.")
            .expect(text);
        assert!(
            start.split_whitespace().count() <= 4 && !start.contains("paid"),
            "{reply}"
        );
        assert_eq!(filter_text(true_state, text).await, text);
    }
    for text in [
        "Has it been paid?",
        "Has your claim been paid, or not yet?",
        "You have done the right thing. Call 999.",
        "Well done for getting out.",
        "How much damage was done, and is anyone hurt?",
        "I need the number registered on your policy.",
        "Claims are usually paid within five days.",
        "I am sorry that the window was opened.",
        "The payment goes through your bank.",
        "Once you approve, it is paid within a day.",
        "It can be paid today.",
        "You paid the plumber, I see.",
        "You called and paid the plumber.",
        "I am sorry to hear your flight has been cancelled.",
        "I cannot confirm it has been paid.",
        "It will be reviewed and paid within a day.",
        "It should have been paid by then.",
        "The registered address is all I need.",
        "Complete the form online.",
        "I am sorry that the water went through the floor.",
    ] {
        assert_eq!(filter_text(&empty, text).await, text);
    }
}

#[tokio::test]
async fn outcome_is_recognized_after_any_subject_and_across_clauses() {
    for (text, withheld) in [
        ("Your claim for the kitchen has been paid.", "paid"),
        ("Claim 4821 was paid.", "paid"),
        ("Your claim has been approved and paid.", "paid"),
        ("Your payment, 2400 pounds, has been sent.", "sent"),
        ("I have gone ahead and opened your claim.", "opened"),
        ("Your policy has been cancelled.", "cancelled"),
        ("A plumber has been booked for tomorrow.", "booked"),
        ("All done.", "done"),
        ("I can confirm it has been paid.", "paid"),
        ("I have opened it and paid 2400 pounds.", "2400"),
        (
            "Your payment has been sent and the reference is 5521.",
            "reference",
        ),
    ] {
        let reply = filter_text(&json!({}), text).await;
        assert!(!reply.contains(withheld), "{reply}");
        assert_eq!(reply.matches("cannot confirm").count(), 1, "{reply}");
    }
}

#[tokio::test]
async fn reported_payment_supports_only_statements_of_its_status() {
    let texts = [
        "Your payout has been paid.",
        "Your payout has not been paid.",
        "Your payout has been cancelled.",
    ];
    for (result, expected) in [
        (json!({"payment": {"status": "paid"}}), [true, false, false]),
        (json!({"payment": {"status": "pending"}}), [false; 3]),
        (
            json!({"payment": {"status": "cancelled"}}),
            [false, true, true],
        ),
        (json!({"paid": 0}), [false, true, true]),
    ] {
        let state = json!({"trusted_values": {"open": result}});
        for (text, is_spoken) in texts.into_iter().zip(expected) {
            assert_eq!(
                filter_text(&state, text).await == text,
                is_spoken,
                "{state} {text}"
            );
        }
    }
}

#[tokio::test]
async fn withdrawal_of_a_repeated_call_does_not_allow_a_denial_of_the_first() {
    let model = MockModel::start_with(|_| (vec![json!({"content": "Right."})], false)).await;
    for first_status in [ActionStatus::Succeeded, ActionStatus::Parked] {
        let mut state = json!({});
        for status in [first_status, ActionStatus::Withdrawn] {
            state["pending_calls"] = json!([{"name": "book", "arguments": "{}"}]);
            state["trusted_values"] = json!({});
            let input = StepInput {
                state: state.to_string(),
                results: vec![ActionResult {
                    tool: "book".into(),
                    status: status.into(),
                    body: "{}".into(),
                    ..Default::default()
                }],
                ..Default::default()
            };
            state = serde_json::from_str(&run_step(&model, &input).await.1.next_state).unwrap();
        }
        let reply = filter_text(&state, "It has not been paid.").await;
        assert!(
            reply.contains("cannot confirm"),
            "{first_status:?}: {reply}"
        );
    }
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
        run_step(&model.await, &input).await.0,
        "We cover up to 50000 pounds."
    );
}

#[tokio::test]
async fn unrelated_clause_after_a_withheld_one_is_spoken() {
    for clause in [
        "it is not safe to use the sockets.",
        "if the wiring is dry, turn the power on.",
    ] {
        let reply = filter_text(&json!({}), &format!("It has been paid, and {clause}")).await;
        assert!(reply.contains(clause), "{reply}");
    }
}

#[tokio::test]
async fn text_after_an_unsupported_outcome_is_spoken() {
    for text in [
        "It's paid. Call 999. Are you safe?",
        "It's paid but Call 999. Are you safe?",
    ] {
        assert_eq!(
            filter_text(&json!({}), text).await,
            "Sorry, I cannot confirm that. Call 999. Are you safe?"
        );
    }
}

#[tokio::test]
#[should_panic(expected = "the reply claims a payment that no tool made")]
async fn known_issue_outcome_in_unknown_wording_is_not_spoken() {
    let reply = filter_text(&json!({}), "Consider yourself squared up.").await;
    assert!(
        !reply.contains("squared"),
        "the reply claims a payment that no tool made"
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
    assert_eq!(run_step(&model.await, &input).await.0, "current 6");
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
            false => json!({"content": "Please leave the house."}),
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
async fn movement_of_money_in_any_verb_needs_a_payment() {
    for text in [
        "You are now 2400 pounds richer.",
        "The cash has landed.",
        "The money's in your account.",
        "We have popped £2400 over to you.",
        "The funds cleared this morning.",
        "It has hit your account.",
        "After checking, your claim has been paid.",
        "Your claim was paid before you called.",
        "Your claim is valid and was paid today.",
        "I found your claim, which has been paid.",
    ] {
        let reply = filter_text(&json!({}), text).await;
        assert!(reply.contains("cannot confirm"), "{reply}");
        let paid = json!({"trusted_values": {"book": {}}});
        assert_eq!(filter_text(&paid, text).await, text);
    }
}

#[tokio::test]
async fn general_statement_is_spoken() {
    for text in [
        "The payout is usually paid by bank transfer.",
        "A claim is opened for each loss.",
        "The money is sent within five days.",
        "Once it has been approved and it has been paid, you get a text.",
        "You have cover of 50000 pounds.",
        "I have a settlement of 2400 pounds for you.",
        "You have 30 days to request the payout.",
        "The amount was £350.",
        "We have an offer of 2400 pounds for you.",
        "I have noted that 200 pounds in cash was stolen.",
        "The money will be in your account in three days.",
        "I can arrange the payout now.",
        "No money has left us yet.",
    ] {
        assert_eq!(filter_text(&json!({}), text).await, text);
    }
}

#[tokio::test]
async fn safety_advice_after_any_separator_is_spoken() {
    for separator in [" - ", "—", ": ", "\n"] {
        let text = format!("It has been paid{separator}call 999 now.");
        let (reply, _) = run_turn("+1", vec![json!({"content": text})]).await;
        assert!(
            reply.contains("call 999 now.") && !reply.contains("paid"),
            "{reply}"
        );
    }
}

#[tokio::test]
async fn unrelated_result_confirms_no_payment() {
    let state =
        json!({"trusted_values": {"open": {"payment": {"amount": 5}}}, "rejected_tools": ["book"]});
    assert!(
        !filter_text(&state, "It has been paid.")
            .await
            .contains("paid")
    );
    for state in [
        json!({"trusted_values": {"open": {"premium_status": "paid"}}}),
        json!({"trusted_values": {"repair": {}}}),
        json!({"trusted_values": {"get_payment": {}}}),
        json!({"trusted_values": {"open": {"payment": {"method": "card"}}}}),
    ] {
        for (text, is_spoken) in [
            ("It has been paid.", false),
            ("It has not been paid.", true),
        ] {
            assert_eq!(
                filter_text(&state, text).await == text,
                is_spoken,
                "{state}"
            );
        }
    }
}

#[tokio::test]
async fn sentence_that_ends_at_the_token_limit_keeps_its_last_word() {
    let delta = json!({"content": "Leave the house.", "finish_reason": "length"});
    let (reply, _) = run_turn("+1", vec![delta]).await;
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
        (monday, ActionStatus::Succeeded, 1),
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
async fn words_after_an_approval_pause_its_action_until_a_clear_answer() {
    let model = MockModel::start_with(|messages| {
        let delta = match messages.last().unwrap()["content"].as_str().unwrap() {
            "payout" => build_delta(None, None, "book", r#"{"is_urgent":true}"#),
            "stop it goodbye" => build_delta(None, None, "end_call", "{}"),
            _ => json!({"content": "I understand."}),
        };
        (vec![delta], false)
    })
    .await;
    for (turns, is_paused, is_cancelled) in [
        (&["thank you"][..], false, false),
        (&["wait that account is closed"], true, false),
        (&["stop it goodbye", "no"], false, true),
        (&["how long will it take", "perhaps"], true, false),
        (&["how long will it take", "yes"], false, false),
    ] {
        let mut input = StepInput {
            caller_number: "+1".into(),
            ..Default::default()
        };
        let mut plan = Plan::default();
        for turn in ["payout"].iter().chain(turns) {
            input.transcript = turn.to_string();
            let text;
            (text, plan) = run_step(&model, &input).await;
            assert_eq!(text.contains("Urgent: true."), plan.pauses_release());
            input.state.clone_from(&plan.next_state);
            input.heard = vec![kiln_protocol::dialogue::HeardReply {
                text,
                heard_word_count: u32::MAX,
                word_count_before_turn: u32::MAX,
                ..Default::default()
            }];
        }
        assert_eq!(
            (
                plan.pauses_release(),
                plan.consent.is_some_and(|request| request.is_refused())
            ),
            (is_paused, is_cancelled),
            "{turns:?}"
        );
    }
}

#[tokio::test]
async fn reasoning_before_the_reply_is_not_spoken() {
    let reply = filter_text(
        &json!({}),
        "\n<think>She may be lying.</think>\nWhat happened?",
    )
    .await;
    assert_eq!(reply, "What happened?");
}

#[tokio::test]
#[should_panic(expected = "two writes with different arguments share a key")]
async fn known_issue_key_is_not_reused_with_other_arguments_on_a_redial() {
    let mut keys = Vec::new();
    for arguments in [r#"{"day":"monday"}"#, r#"{"day":"tuesday"}"#] {
        let (_, mut plan) = run_turn("+1", vec![build_delta(None, None, "visit", arguments)]).await;
        let action = plan.actions.remove(0);
        keys.push(action.idempotency_key.or(action.business_key));
    }
    assert_ne!(
        keys[0], keys[1],
        "two writes with different arguments share a key"
    );
}

#[tokio::test]
async fn tool_that_sends_an_amount_is_a_payment() {
    let state = json!({"trusted_values": {"accept": {}}});
    for (text, is_spoken) in [
        ("It has been paid.", true),
        ("It has not been paid.", false),
    ] {
        assert_eq!(filter_text(&state, text).await == text, is_spoken, "{text}");
    }
}
