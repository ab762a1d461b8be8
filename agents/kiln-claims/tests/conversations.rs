//! Plays every file in `conversations/`.

use kiln_agent::AnyAgent;
use kiln_claims::{KinrossAgent, StandIn};
use kiln_text::{Suite, Summary};

#[tokio::test]
async fn shipped_conversations_have_their_expected_outcomes() {
    let (agent, mut summary) = (AnyAgent::from_synchronous(KinrossAgent), Summary::default());
    for entry in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/conversations")).unwrap() {
        let suite = Suite::load(&entry.unwrap().path()).unwrap();
        suite
            .run_conversations(&agent, &|| Ok(StandIn::build_test_system()), &mut summary)
            .await
            .unwrap();
    }
    assert!(
        summary.failures.is_empty() && summary.conversation_count >= 500,
        "{summary}"
    );
}
