//! Builds the claims agent from the cluster file's `[claims]` table.

use std::sync::Arc;

use anyhow::{Context, Result};
use kiln_agent::AnyAgent;
use kiln_claims::interpreter::GrammarInterpreter;
use kiln_claims::{ClaimsAgent, Definition, ModelClaimsAgent};
use kiln_cluster::ClusterConfig;
use kiln_language_model::TextCompleter;

use crate::application::LoadedAgent;

const INTERPRETER_KEY: &str = "claims.interpreter";

/// Loads the dialogue for `[agent.NAME]`, which may set the language in which its calls start.
pub(crate) fn load_claims_agent(config: &ClusterConfig, name: &str) -> Result<LoadedAgent> {
    let mut table = config.settings.claims.build_dialogue_table();
    table.remove("interpreter");
    let settings = config.parse_section("claims", &table)?;
    let language = (config.settings.agents.get(name)).and_then(|agent| agent.language.as_deref());
    let load_definition = || {
        let definition = Definition::load(settings, language, &config.resolve_path("".as_ref()))?;
        for (key, desk) in definition.list_desks() {
            config.settings.check_desk_name(&key, desk)?;
        }
        anyhow::Ok(Arc::new(definition))
    };
    let definition = load_definition().with_context(|| config.path.display().to_string())?;
    let Some(table) = &config.settings.claims.interpreter else {
        let agent = ClaimsAgent {
            definition,
            interpreter: GrammarInterpreter,
        };
        return Ok(AnyAgent::from_synchronous(agent).into());
    };
    let completer = TextCompleter::new(
        INTERPRETER_KEY,
        config.parse_section(INTERPRETER_KEY, table)?,
    )
    .with_context(|| format!("{}: `{INTERPRETER_KEY}`", config.path.display()))?;
    Ok(LoadedAgent {
        interpreter_capacity: Some(completer.get_capacity()),
        agent: AnyAgent::from_streaming(ModelClaimsAgent::new(definition, completer)),
    })
}
