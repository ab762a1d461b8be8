//! Builds agents from the text of a `[claims]` table.

use std::path::Path;
use std::sync::Arc;

use kiln_agent::AnyAgent;
use kiln_claims::caller::build_text_caller;
use kiln_claims::interpreter::GrammarInterpreter;
use kiln_claims::{ClaimsAgent, Definition, StandIn};
use kiln_text::{Suite, Summary};

pub const EXAMPLES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples");

pub fn load_definition(table: &str) -> anyhow::Result<Arc<Definition>> {
    Ok(Arc::new(Definition::load(
        toml::from_str(table)?,
        None,
        Path::new(""),
    )?))
}

/// Loads the `[claims]` table of the file at `path`.
pub fn load_file(path: &Path, language: Option<&str>) -> anyhow::Result<Arc<Definition>> {
    let mut file: toml::Table = toml::from_str(&std::fs::read_to_string(path)?)?;
    let settings = file.remove("claims").unwrap().try_into()?;
    Ok(Arc::new(Definition::load(
        settings,
        language,
        path.parent().unwrap(),
    )?))
}

pub fn build_agent(definition: Arc<Definition>) -> AnyAgent {
    AnyAgent::from_synchronous(ClaimsAgent {
        definition,
        interpreter: GrammarInterpreter,
    })
}

pub async fn assert_suite_passes(agent: &AnyAgent, suite: &str) {
    let mut summary = Summary::default();
    (Suite::parse(suite).unwrap().with_caller(build_text_caller))
        .run_conversations(agent, &|| Ok(StandIn::build_test_system()), &mut summary)
        .await
        .unwrap();
    assert!(
        summary.failures.is_empty() && summary.costly_conversations.is_empty(),
        "{summary}"
    );
}
