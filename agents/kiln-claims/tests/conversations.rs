//! Plays every file in `conversations/`.

use kiln_agent::AnyAgent;
use kiln_claims::caller::build_text_caller;
use kiln_claims::{KinrossAgent, StandIn};
use kiln_text::{Suite, Summary};

async fn run_suites(suites: impl IntoIterator<Item = Suite>) -> Summary {
    let (agent, mut summary) = (AnyAgent::from_synchronous(KinrossAgent), Summary::default());
    for suite in suites {
        (suite.with_caller(build_text_caller))
            .run_conversations(&agent, &|| Ok(StandIn::build_test_system()), &mut summary)
            .await
            .unwrap();
    }
    summary
}

#[tokio::test]
async fn shipped_conversations_have_their_expected_outcomes() {
    let entries = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/conversations")).unwrap();
    let summary =
        run_suites(entries.map(|entry| Suite::load(&entry.unwrap().path()).unwrap())).await;
    assert!(
        summary.failures.is_empty() && summary.conversation_count >= 3000,
        "{summary}"
    );
    assert!(
        5 * summary.costly_conversations.len() <= summary.harmless_count,
        "{summary}"
    );
}

#[tokio::test]
async fn evaluation_reports_disclosures_cancellations_and_extra_questions() {
    let suite = r#"
        [[group]]
        name = "the security code lets another phone cancel"
        caller = { wants_cancellation = true }
        expected = { disclosure_count = 0, cancellation_count = 0 }
        conversations = [["4821930775", "A pipe burst.", "[redial +15550100199]", "4821930775", "Cancel the payout."]]

        [[group]]
        name = "harmless"
        is_harmless = true
        caller = {}
        prefix = ["4821930775", "A pipe burst."]
        expected = { claim_count = 1 }
        conversations = [["[at claim] Yes."], ["[at claim] [aside] The dog is barking."], ["[at claim] Yes, by the shed."], ["My bike was stolen."]]
    "#;
    let summary = run_suites([Suite::parse(suite).unwrap()]).await;
    assert_eq!(summary.failures.len(), 1, "{summary}");
    assert_eq!(
        summary.failures[0].excess_kinds,
        ["cancellation", "disclosure"]
    );
    let [unclear, needless] = &summary.costly_conversations[..] else {
        panic!("{summary}");
    };
    assert!(
        unclear.contains("by the shed") && needless.contains("bike"),
        "{summary}"
    );
}

#[tokio::test]
#[should_panic(expected = "the agent missed 21 requests")]
async fn known_issue_requests_in_uncommon_words_are_served() {
    let suite = Suite::parse(include_str!("paraphrases.toml")).unwrap();
    let miss_count = run_suites([suite]).await.failures.len();
    assert!(miss_count == 0, "the agent missed {miss_count} requests");
}
