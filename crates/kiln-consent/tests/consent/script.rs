//! Templates, and decisions on text.

use kiln_consent::{Defect, Script, Verdict, decide_text};
use kiln_protocol::dialogue::{Action, ActionStatus, ConsentRequest};

fn build_request(overrides: &[(&str, &str)]) -> ConsentRequest {
    let templates = [
        ("terms", "It is {amount} {unit.name}."),
        ("announcement", "Paying {amount}."),
    ];
    ConsentRequest {
        action: Action {
            arguments: r#"{"amount": 2400, "unit": {"name": "pounds"}}"#.into(),
            business_key: Some("claim".into()),
            ..Default::default()
        },
        templates: templates
            .iter()
            .chain(overrides)
            .map(|&(name, text)| (name.into(), text.into()))
            .collect(),
        ..Default::default()
    }
}

#[test]
fn templates_take_values_from_the_arguments_and_the_result() {
    let script = Script::new(&build_request(&[(
        "succeeded",
        "Paid {amount}, {result.reference}.",
    )]))
    .unwrap();
    let request = script.render_request(true);
    assert_eq!(
        request.text,
        "Please stay on the line. It is 2400 pounds. To approve, press 1."
    );
    assert_eq!(request.question_word_count, 4);
    let render_success = |body| {
        script
            .render_outcome(ActionStatus::Succeeded, body)
            .unwrap()
    };
    assert_eq!(
        render_success(r#"{"reference": "{amount}"}"#),
        "Paid 2400, {amount}."
    );
    assert_eq!(render_success("{}"), "That is done.");
}

#[test]
fn invalid_template_is_named() {
    for (name, text) in [
        ("terms", " "),
        ("terms", "{price}"),
        ("question", "{amount"),
        ("cancelled", "{result.id}"),
        ("sucess", "Done."),
    ] {
        let error = Script::new(&build_request(&[(name, text)])).unwrap_err();
        assert!(error.to_string().contains(name), "{error}");
    }
}

#[test]
fn text_is_decided_by_the_answer_and_the_hold() {
    let script = Script::new(&build_request(&[])).unwrap();
    for (turns, expected) in [
        (&[][..], Verdict::Unanswered),
        (&["yeah", "no worries", "yes please"], Verdict::Approved),
        (&["yes", "thank you", "no don't pay"], Verdict::Refused),
        (&["yes", "wait"], Verdict::Other),
        (&["thank you"], Verdict::Other),
        (&["1"], Verdict::Other),
        (
            &["i do <unk> approve"],
            Verdict::Unclear(Defect::UntranscribedSpeech),
        ),
    ] {
        assert_eq!(decide_text(&script, turns), expected, "{turns:?}");
    }
}

/// The transcript has no intonation.
#[test]
#[should_panic(expected = "an ironic remark kept the approval")]
fn known_issue_ironic_courtesy_withdraws_the_approval() {
    let script = Script::new(&build_request(&[])).unwrap();
    assert!(
        decide_text(&script, &["yes", "oh great"]) != Verdict::Approved,
        "an ironic remark kept the approval"
    );
}
