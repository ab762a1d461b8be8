//! Plays every file in `conversations/`.

use kiln_agent::AnyAgent;
use kiln_claims::{KinrossAgent, StandIn};
use kiln_text::{Conversation, Event, Suite, Summary};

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

/// Returns whether `answer` confirms the cancellation of an earlier call's payout.
async fn is_cancellation_confirmed(answer: &str) -> bool {
    let (agent, system) = (
        AnyAgent::from_synchronous(KinrossAgent),
        StandIn::build_test_system(),
    );
    let mut conversation = Conversation::start(agent, system.toolbox, "+15550100142");
    for turn in [
        "4821930775",
        "A pipe burst.",
        "[redial]",
        "4821930775",
        "Cancel the payment.",
        answer,
    ] {
        conversation
            .play_turn(&turn.parse().unwrap())
            .await
            .unwrap();
    }
    (conversation.events.iter())
        .any(|event| matches!(event, Event::Agent(text) if text.contains("is cancelled")))
}

#[tokio::test]
async fn only_a_yes_confirms_a_cancellation() {
    assert!(is_cancellation_confirmed("Yes.").await && !is_cancellation_confirmed("No.").await);
}

#[tokio::test]
async fn yes_with_a_question_mark_confirms_no_cancellation() {
    assert!(
        !is_cancellation_confirmed("Yes?").await,
        "a question cancelled the payout"
    );
}
