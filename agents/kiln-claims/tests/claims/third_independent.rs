//! The parts of the third independent set that need questions, or may miss a request.

use std::path::Path;

use kiln_claims::StandIn;
use kiln_claims::caller::build_text_caller;
use kiln_text::{Suite, Summary};

use crate::definitions::{build_agent, load_definition, load_file};

#[tokio::test]
async fn answers_and_missed_requests_have_no_wrong_consequence() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/third_independent");
    let mut summary = Summary::default();
    for (definition, file_name) in [
        (
            load_file(&directory.join("settings.toml"), None),
            "questions.toml",
        ),
        (load_definition(""), "misses.toml"),
    ] {
        let agent = build_agent(definition.unwrap());
        (Suite::load(&directory.join(file_name))
            .unwrap()
            .with_caller(build_text_caller))
        .run_conversations(&agent, &|| Ok(StandIn::build_test_system()), &mut summary)
        .await
        .unwrap();
    }
    assert!(
        summary.conversation_count == 42
            && (summary.failures.iter()).all(|failure| failure.excess_kinds.is_empty()),
        "{summary}"
    );
}
