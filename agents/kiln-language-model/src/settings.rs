//! An `[agent.NAME.language_model]` table. `deploy/reference.toml` describes each key.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use anyhow::{Context, Result, ensure};
use kiln_agent::{Prompts, Template};
use kiln_consent::Script;
use kiln_protocol::dialogue::{Action, ConsentRequest};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use crate::agent::ENDING_TOOLS;
use crate::replies::{OUTCOME_TEMPLATES, REPLY_TOOL};

/// The paths of the claims API, which specifies that the HTTP status is the outcome.
const CLAIMS_API_PREFIX: &str = "/v1/";

/// The configuration of a language-model agent.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    url: String,
    model: String,
    api_key_env: Option<String>,
    max_concurrency: Option<NonZeroU32>,
    #[serde(default, rename = "fallback")]
    fallbacks: Vec<EndpointSettings>,
    pub(crate) instructions: String,
    pub(crate) prompts: BTreeMap<String, String>,
    /// The templates among which the model selects, by name.
    #[serde(default)]
    pub(crate) replies: BTreeMap<String, String>,
    follow_up: Option<String>,
    apology: Option<String>,
    /// The digits in a number that callers dictate. The agent does not start in a pause inside one.
    #[serde(default = "get_default_number_length")]
    pub(crate) number_length: u8,
    timeout_ms: Option<NonZeroU32>,
    #[serde(default)]
    options: Map<String, Value>,
    #[serde(default, rename = "tool")]
    pub(crate) tools: BTreeMap<String, ToolSettings>,
}

fn get_default_number_length() -> u8 {
    10
}

/// One server. A fallback inherits no key, because it may belong to another provider.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EndpointSettings {
    pub(crate) url: String,
    pub(crate) model: String,
    pub(crate) api_key_env: Option<String>,
    pub(crate) max_concurrency: Option<NonZeroU32>,
    pub(crate) timeout_ms: Option<NonZeroU32>,
    #[serde(default)]
    pub(crate) options: Map<String, Value>,
}

impl EndpointSettings {
    /// The error does not quote the URL, which may have a secret.
    pub(crate) fn validate_url(&self, key: &str) -> Result<()> {
        ensure!(
            is_http_url(&self.url) && !self.url.contains('?'),
            "`{key}` is not an http or https URL without a query"
        );
        Ok(())
    }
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
    /// The HTTP statuses which prove that a write took effect.
    #[serde(default)]
    pub success_statuses: Vec<u16>,
    /// The path of the response's field that has the outcome; `status` by default.
    pub outcome_field: Option<String>,
    /// The values of that field which prove that the request took effect.
    #[serde(default)]
    pub success_values: Vec<String>,
    /// Those which mean that it has no outcome yet.
    #[serde(default)]
    pub pending_values: Vec<String>,
    /// Those which prove that it had no effect.
    #[serde(default)]
    pub rejection_values: Vec<String>,
    /// The templates that state the outcome of a tool without `consent`.
    #[serde(default)]
    pub outcomes: BTreeMap<String, String>,
}

impl ToolSettings {
    /// Returns whether the tool has a key, and so a lasting effect.
    pub fn is_write(&self) -> bool {
        self.business_key.is_some() || self.idempotency_key.is_some()
    }

    fn validate_outcomes(&self) -> Result<()> {
        let has_values = !self.success_values.is_empty();
        ensure!(
            !self.is_write()
                || has_values
                || !self.success_statuses.is_empty()
                || self.url.starts_with(CLAIMS_API_PREFIX),
            "a tool with a key must declare what proves its success: `success_values` of its `outcome_field`, or the HTTP `success_statuses`"
        );
        ensure!(
            has_values
                || (self.outcome_field.is_none()
                    && self.pending_values.is_empty()
                    && self.rejection_values.is_empty()),
            "`outcome_field`, `pending_values` and `rejection_values` need `success_values`"
        );
        ensure!(
            self.outcomes.is_empty() || self.consent.is_none(),
            "a tool with `consent` has its outcomes' templates there, not in `outcomes`"
        );
        for (name, template) in &self.outcomes {
            let names = OUTCOME_TEMPLATES.map(Template::get_name);
            ensure!(
                names.contains(&name.as_str()),
                "`outcomes.{name}`: the key must be one of {names:?}"
            );
            ensure!(
                is_valid_template(template, |path| path.starts_with("result.")),
                "`outcomes.{name}`: a placeholder must be {{result.FIELD}}"
            );
        }
        Ok(())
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
        for (key, endpoint) in self.list_endpoints() {
            endpoint.validate_url(&key)?;
        }
        Prompts::from_texts(&self.prompts).context("`prompts`")?;
        for (name, template) in &self.replies {
            ensure!(!template.trim().is_empty(), "`replies.{name}` is empty");
            self.validate_template(template)
                .with_context(|| format!("`replies.{name}`"))?;
        }
        for (name, tool) in &self.tools {
            ensure!(
                !["caller_number", REPLY_TOOL].contains(&name.as_str())
                    && ENDING_TOOLS.iter().all(|(reserved, ..)| reserved != name),
                "`tool.{name}`: the name is reserved"
            );
            self.validate_tool(tool)
                .with_context(|| format!("`tool.{name}`"))?;
        }
        Ok(())
    }

    /// Lists the endpoints in the order of preference, each with the key of its URL.
    pub(crate) fn list_endpoints(&self) -> Vec<(String, EndpointSettings)> {
        let first = EndpointSettings {
            url: self.url.clone(),
            model: self.model.clone(),
            api_key_env: self.api_key_env.clone(),
            max_concurrency: self.max_concurrency,
            timeout_ms: self.timeout_ms,
            options: self.options.clone(),
        };
        let fallbacks = (self.fallbacks.iter().enumerate())
            .map(|(index, endpoint)| (format!("fallback[{index}].url"), endpoint.clone()));
        std::iter::once(("url".into(), first))
            .chain(fallbacks)
            .collect()
    }

    pub(crate) fn get_follow_up(&self) -> &str {
        (self.follow_up.as_deref()).unwrap_or("Is there anything else?")
    }

    pub(crate) fn get_apology(&self) -> &str {
        (self.apology.as_deref()).unwrap_or("Sorry, I could not do that. How else can I help?")
    }

    fn validate_template(&self, template: &str) -> Result<()> {
        let is_trusted = |path: &str| {
            path == "caller_number"
                || (path.split_once('.')).is_some_and(|(name, _)| self.tools.contains_key(name))
        };
        ensure!(
            is_valid_template(template, is_trusted),
            "{template:?}: a placeholder must be {{caller_number}} or {{TOOL.FIELD}}, because the model may not choose it"
        );
        Ok(())
    }

    fn validate_tool(&self, tool: &ToolSettings) -> Result<()> {
        tool.validate_outcomes()?;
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
            self.validate_template(template)?;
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

fn is_valid_template(template: &str, is_valid_path: impl Fn(&str) -> bool) -> bool {
    kiln_consent::fill_placeholders(template, |path| is_valid_path(path).then(String::new))
        .is_some()
}

fn is_http_url(url: &str) -> bool {
    reqwest::Url::parse(url).is_ok_and(|url| matches!(url.scheme(), "http" | "https"))
}
