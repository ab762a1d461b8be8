//! The insurer's own questions.

use std::path::Path;

use kiln_agent::{ActionStatus, AnyAgent, Ending};

use crate::conversation::{Conversation, POLICY_WORDS};
use crate::definitions::{
    EXAMPLES_DIRECTORY, assert_suite_passes, build_agent, load_definition, load_file,
};

const HABITABLE: &str =
    "{ field = 'is_habitable', prompt = 'Can you still live in your home?', type = 'yes_no' }";

fn load_agent(questions: &str) -> AnyAgent {
    build_agent(load_definition(&format!("time_zone = 'UTC'\nquestion = [{questions}]")).unwrap())
}

fn start_call(questions: &str) -> Conversation {
    let mut call = Conversation::new();
    call.agent = load_agent(questions);
    call
}

/// Returns the fields that the claims system would get if the call ended now.
fn list_closing_fields(call: &Conversation) -> String {
    let update = call
        .plan
        .closing_actions
        .iter()
        .find(|action| action.tool == "set_fields");
    update.map_or(String::new(), |action| {
        serde_json::from_str::<serde_json::Value>(&action.arguments).unwrap()["fields"].to_string()
    })
}

#[tokio::test]
async fn example_questions_have_their_expected_outcomes() {
    let definition = load_file(
        &Path::new(EXAMPLES_DIRECTORY).join("claims-questions.toml"),
        None,
    );
    assert_suite_passes(
        &build_agent(definition.unwrap()),
        include_str!("questions.toml"),
    )
    .await;
}

#[test]
fn answer_has_one_value_or_the_question_is_repeated() {
    let today = jiff::Timestamp::now()
        .to_zoned(jiff::tz::TimeZone::UTC)
        .date();
    let next_year = format!("the first of may {}", today.year() + 1);
    type TurnsByValue<'a> = &'a [(&'a str, &'a [&'a str])];
    let cases: [(&str, TurnsByValue); 6] = [
        (
            "type = 'yes_no'",
            &[
                (
                    "true",
                    &[
                        "yes",
                        "we can",
                        "yes we can still live there",
                        "we can still live in our home",
                        "i think so",
                        "yes no problem",
                        "just about",
                        "i think we can",
                    ],
                ),
                (
                    "false",
                    &[
                        "no",
                        "we can't",
                        "no we can't",
                        "not really",
                        "sorry no",
                        "i'm afraid not",
                        "we can't live here any more",
                    ],
                ),
                (
                    "null",
                    &[
                        "i don't know",
                        "not sure yet",
                        "no idea",
                        "i can't think",
                        "i'd rather not say",
                    ],
                ),
                (
                    "",
                    &[
                        "yes but there is no water",
                        "no it's fine",
                        "yes it's uninhabitable",
                        "yes the roof is gone",
                        "no it is quite habitable",
                        "no we still can",
                        "no we still live there",
                        "no i'm still here",
                        "no no we can still live here",
                        "yes we were in it",
                        "we could",
                        "yeah we can manage",
                        "no it is uninhabitable",
                        "no problem",
                        "we are fine",
                        "we are staying with my sister",
                        "we can smell damp",
                        "i am here",
                        "okay",
                        "yes no",
                        "<unk>",
                    ],
                ),
            ],
        ),
        (
            "type = 'date'",
            &[
                (
                    "\"2026-03-03\"",
                    &[
                        "the third of march twenty twenty six",
                        "it was on march 3rd 2026 i think",
                        "the 2nd of march 2026 no sorry 3/3/26",
                    ],
                ),
                (
                    "",
                    &[
                        "monday or tuesday",
                        "not yesterday",
                        "tomorrow",
                        &next_year,
                        "a week last tuesday",
                        "monday last week",
                        "a while ago",
                        "on the second floor",
                        "the thirty first of february",
                        "second of the first",
                        "my birthday is the fifth of may and it was long after that",
                        "can i get the payout today",
                        "the <unk> third of march",
                        "it began on monday and ended on friday",
                    ],
                ),
            ],
        ),
        (
            "type = 'future_date'",
            &[("\"2099-05-01\"", &["1 may 2099"]), ("", &["yesterday"])],
        ),
        (
            "type = 'amount'",
            &[
                (
                    "2500",
                    &[
                        "two and a half grand",
                        "about two thousand five hundred",
                        "it was £2,500 or so",
                        "two thousand no sorry two thousand five hundred pounds",
                    ],
                ),
                ("1500", &["a grand and a half", "one and a half thousand"]),
                ("1200000", &["one point two million"]),
                ("12.5", &["twelve pounds fifty"]),
                (
                    "",
                    &[
                        "two or three thousand pounds",
                        "between 200 and 300 pounds",
                        "500 euros",
                        "two rooms are wet",
                        "half a million",
                        "two thousand and a quarter",
                        "a lot",
                        "50 pounds each",
                        "99999999999 pounds",
                    ],
                ),
            ],
        ),
        (
            "type = 'choice', choices = { flat = ['apartment'], house = [], house_boat = [] }",
            &[
                (
                    "\"flat\"",
                    &["it's an apartment", "a house sorry i mean a flat"],
                ),
                ("\"house_boat\"", &["a house boat"]),
                (
                    "",
                    &[
                        "not a flat",
                        "a flat in a house",
                        "a castle",
                        "anything but a flat",
                        "my sister has a house",
                    ],
                ),
            ],
        ),
        (
            "type = 'text'",
            &[
                ("\"my laptop was stolen\"", &["my laptop was stolen"]),
                ("\"four one five five five\"", &["four one five five five"]),
                (
                    "\"my card is [number]\"",
                    &["my card is 4111 1111 1111 1111"],
                ),
                (
                    "",
                    &[
                        "okay",
                        "what do you mean",
                        "i would like the payout",
                        "say that again",
                    ],
                ),
            ],
        ),
    ];
    let mut failures = Vec::new();
    for (kind, values) in cases {
        let question =
            format!("{{ field = 'value', prompt = 'Can you still live in your home?', {kind} }}");
        let agent = load_agent(&question);
        for (value, turn) in values
            .iter()
            .flat_map(|(value, turns)| turns.iter().map(move |turn| (value, turn)))
        {
            let mut call = Conversation::new();
            call.agent = agent.clone();
            let call = call.open_claim().play_turns(&[turn]);
            let (fields, reply) = (list_closing_fields(&call), call.get_last_reply());
            let is_expected = match *value {
                "" => fields.is_empty() && reply.ends_with("your home?"),
                _ => {
                    fields == format!("{{\"value\":{value}}}") && reply.ends_with("Anything else?")
                }
            };
            failures
                .extend((!is_expected).then(|| format!("{turn:?} gave {fields} and {reply:?}")));
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn answer_to_a_changed_question_is_not_read() {
    for changed in [
        "{ field = 'is_habitable', prompt = 'Can you still live in your home? Or must you leave?', type = 'yes_no' }",
        "{ field = 'is_injured', prompt = 'Can you still live in your home?', type = 'yes_no' }",
        "{ field = 'is_habitable', prompt = 'Can you still live in your home?', type = 'text' }",
        "",
    ] {
        let mut call = start_call(HABITABLE).open_claim();
        call.agent = load_agent(changed);
        let call = call.play_turns(&["no"]);
        assert_eq!(
            (list_closing_fields(&call).as_str(), call.plan.ending()),
            ("", Ending::Continue),
            "{changed}"
        );
        let call = call.play_turns(&["no"]);
        assert_eq!(
            list_closing_fields(&call).is_empty(),
            changed.is_empty(),
            "{changed}"
        );
    }
}

#[test]
fn answer_keeps_its_field_when_a_question_is_inserted_before_it() {
    let mut call = start_call(HABITABLE).open_claim();
    call.agent = load_agent(&format!(
        "{{ field = 'has_pets', prompt = 'Do you have pets?', type = 'yes_no' }}, {HABITABLE}"
    ));
    let call = call.play_turns(&["no"]);
    call.assert_reply_contains("Do you have pets?");
    assert_eq!(list_closing_fields(&call), r#"{"is_habitable":false}"#);
}

#[test]
fn answers_about_a_report_are_sent_without_a_claim_and_again_with_it() {
    let mut call = start_call(HABITABLE);
    call.say_turn(POLICY_WORDS);
    call.report_status(ActionStatus::Rejected);
    let call = call.play_turns(&["my kitchen flooded"]);
    call.assert_reply_contains("Can you still live in your home?");
    let call = call.play_turns(&["yes", "am i covered", "yes", "goodbye"]);
    let updates = call
        .stand_in
        .ledger
        .iter()
        .filter(|entry| entry.request.body.contains(r#""is_habitable":true"#));
    assert_eq!(
        Vec::from_iter(updates.map(|entry| entry.request.body.contains("claim_id"))),
        [false, true],
        "{:#?}",
        call.replies
    );
}

#[test]
fn invalid_question_is_refused_with_its_cause() {
    for (keys, expected) in [
        ("type = 'boolean'", "unknown variant `boolean`"),
        (
            "type = 'date', on.no.transfer = 'housing'",
            "`on.no`: the key must be one of [\"answered\", \"unknown\"]",
        ),
        (
            "type = 'yes_no', on.no.desk = 'housing'",
            "unknown field `desk`",
        ),
        (
            "type = 'yes_no', on.no.ask = 'value'",
            "no question after this one has the field \"value\"",
        ),
        (
            "type = 'yes_no', on.no = { ask = 'is_habitable', transfer = 'housing' }",
            "both `ask` and `transfer`",
        ),
        (
            "type = 'yes_no', on.no.say = 'We paid {amount}.'",
            "`on.no.say`: it cannot have placeholders",
        ),
        ("type = 'choice'", "at least two entries"),
        (
            "type = 'choice', choices = { a = ['Flat'], b = ['flat'] }",
            "share the phrase \"flat\"",
        ),
        (
            "type = 'text', choices = ['a', 'b']",
            "needs `type = \"choice\"`",
        ),
        (
            "type = 'text' }, { field = 'value', prompt = 'Who?', type = 'text'",
            "another question has this `field`",
        ),
    ] {
        let table =
            format!("question = [{{ field = 'value', prompt = 'Which?', {keys} }}, {HABITABLE}]");
        let error = load_definition(&table).map(drop).expect_err(expected);
        assert!(format!("{error:#}").contains(expected), "{error:#}");
    }
}
