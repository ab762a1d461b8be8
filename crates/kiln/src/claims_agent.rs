//! Builds the claims agent from the cluster file's `[claims]` table.

use std::sync::Arc;

use anyhow::{Context, Result};
use kiln_agent::AnyAgent;
use kiln_claims::interpreter::GrammarInterpreter;
use kiln_claims::{ClaimsAgent, Definition};
use kiln_cluster::ClusterConfig;

/// Loads the dialogue for `[agent.NAME]`, which may set the language in which its calls start.
pub(crate) fn load_claims_agent(config: &ClusterConfig, name: &str) -> Result<AnyAgent> {
    let settings =
        config.parse_section("claims", &config.settings.claims.build_dialogue_table())?;
    let language = (config.settings.agents.get(name)).and_then(|agent| agent.language.as_deref());
    let load_definition = || {
        let definition = Definition::load(settings, language, &config.resolve_path("".as_ref()))?;
        for (key, desk) in definition.list_desks() {
            config.settings.check_desk_name(&key, desk)?;
        }
        anyhow::Ok(Arc::new(definition))
    };
    Ok(AnyAgent::from_synchronous(ClaimsAgent {
        definition: load_definition().with_context(|| config.path.display().to_string())?,
        interpreter: GrammarInterpreter,
    }))
}
