//! An `[agent.NAME.language_model]` table. `docs/language-model-agent.md` describes each key.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use kiln_agent::Prompts;
use kiln_consent::Script;
use kiln_protocol::dialogue::{Action, ConsentRequest};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::agent::ENDING_TOOLS;

/// The configuration of a language-model agent.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub(crate) url: String,
    pub(crate) model: String,
    pub(crate) api_key_env: Option<String>,
    pub(crate) instructions: String,
    pub(crate) prompts: BTreeMap<String, String>,
    pub(crate) follow_up: Option<String>,
    pub(crate) apology: Option<String>,
    pub(crate) timeout_ms: Option<std::num::NonZeroU32>,
    #[serde(default)]
    pub(crate) options: Map<String, Value>,
    #[serde(default, rename = "tool")]
    pub(crate) tools: BTreeMap<String, ToolSettings>,
}

#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ToolSettings {
    pub description: String,
    pub url: String,
    pub token_env: Option<String>,
    /// The arguments that the model supplies.
    #[serde(default)]
    pub parameters: BTreeMap<String, Parameter>,
    /// Templates of the arguments that the model cannot choose.
    #[serde(default)]
    pub arguments: Map<String, Value>,
    pub business_key: Option<String>,
    pub idempotency_key: Option<String>,
    /// The templates of the request for consent.
    pub consent: Option<BTreeMap<String, String>>,
    /// The HTTP statuses which prove that a write had no effect.
    #[serde(default)]
    pub rejection_statuses: Vec<u16>,
    /// Replaces the values of a response's `status` field which prove that a write took effect.
    pub success_values: Option<Vec<String>>,
}

impl ToolSettings {
    /// Returns whether the tool has a key, and so a lasting effect.
    pub fn is_write(&self) -> bool {
        self.business_key.is_some() || self.idempotency_key.is_some()
    }
}

/// It serializes to its JSON schema.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Parameter {
    #[serde(rename = "type")]
    pub kind: ParameterKind,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    description: String,
    #[serde(default, rename = "enum", skip_serializing_if = "Vec::is_empty")]
    pub choices: Vec<Value>,
    #[serde(default, skip_serializing)]
    pub is_optional: bool,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ParameterKind {
    String,
    Integer,
    Number,
    Boolean,
}

impl Settings {
    /// Checks everything that needs no secret or connection.
    pub fn validate(&self) -> Result<()> {
        ensure!(
            is_http_url(&self.url),
            "`url`: {:?} is not an http or https URL",
            self.url
        );
        Prompts::from_texts(&self.prompts).context("`prompts`")?;
        for (name, tool) in &self.tools {
            ensure!(
                name != "caller_number"
                    && ENDING_TOOLS.iter().all(|(reserved, ..)| reserved != name),
                "`tool.{name}`: the name is reserved"
            );
            self.validate_tool(tool)
                .with_context(|| format!("`tool.{name}`"))?;
        }
        Ok(())
    }

    fn validate_tool(&self, tool: &ToolSettings) -> Result<()> {
        ensure!(
            tool.url.starts_with('/') || is_http_url(&tool.url),
            "`url`: {:?} is neither an http or https URL nor a path",
            tool.url
        );
        if let Some(name) = tool
            .arguments
            .keys()
            .find(|name| tool.parameters.contains_key(*name))
        {
            anyhow::bail!("{name:?} is in both `parameters` and `arguments`");
        }
        let keys = [&tool.business_key, &tool.idempotency_key]
            .into_iter()
            .flatten()
            .map(String::as_str);
        for template in tool
            .arguments
            .values()
            .filter_map(Value::as_str)
            .chain(keys)
        {
            let is_trusted = |path: &str| {
                path == "caller_number"
                    || path
                        .split_once('.')
                        .is_some_and(|(name, _)| self.tools.contains_key(name))
            };
            ensure!(
                kiln_consent::fill_placeholders(template, |path| is_trusted(path)
                    .then(String::new))
                .is_some(),
                "{template:?}: a placeholder must be {{caller_number}} or {{TOOL.FIELD}}, because the model may not choose it"
            );
        }
        let Some(templates) = &tool.consent else {
            return Ok(());
        };
        // Every type of parameter can be read out. A template's value is unknown until the call.
        let parameters = tool.parameters.keys().map(|name| (name.clone(), 1.into()));
        let arguments: Map<_, _> = parameters.chain(tool.arguments.clone()).collect();
        let action = Action {
            arguments: Value::from(arguments).to_string(),
            business_key: tool.business_key.clone(),
            ..Default::default()
        };
        Script::new(&ConsentRequest {
            action,
            templates: templates.clone().into_iter().collect(),
            ..Default::default()
        })?;
        for (name, parameter) in &tool.parameters {
            ensure!(
                templates["terms"].contains(&format!("{{{name}}}")) && !parameter.is_optional,
                "`consent.terms` must state {{{name}}}, which must not be optional, because the model chooses it"
            );
        }
        Ok(())
    }
}

fn is_http_url(url: &str) -> bool {
    reqwest::Url::parse(url).is_ok_and(|url| matches!(url.scheme(), "http" | "https"))
}
