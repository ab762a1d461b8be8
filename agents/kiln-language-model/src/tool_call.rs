//! Converts the model's tool call into an action.

use anyhow::{Context, Result, ensure};
use kiln_agent::Action;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use xxhash_rust::xxh3::xxh3_64;

use crate::settings::{ParameterKind, ToolSettings};

/// A longer string in the terms could change what the caller believes the question to be.
const MAX_WORDS_IN_TERMS: usize = 3;

/// An action in a form that the state can store.
#[derive(PartialEq, Serialize, Deserialize)]
pub(crate) struct ActionFields {
    arguments: Value,
    business_key: Option<String>,
    idempotency_key: Option<String>,
}

impl ActionFields {
    pub fn to_action(&self, tool: &str) -> Action {
        let action = Action::new(tool, self.arguments.clone());
        let action = self
            .business_key
            .iter()
            .fold(action, Action::with_business_key);
        self.idempotency_key
            .iter()
            .fold(action, Action::with_idempotency_key)
    }

    /// Returns the key by which the endpoint deduplicates.
    fn get_key(&self) -> Option<&String> {
        self.idempotency_key.as_ref().or(self.business_key.as_ref())
    }

    /// Returns whether this write can have no effect after `earlier`.
    pub fn repeats(&self, earlier: &Self) -> bool {
        self == earlier
            || (self.business_key.is_some() && self.business_key == earlier.business_key)
    }
}

impl ToolSettings {
    /// Returns the tool's entry in a chat request's `tools`.
    pub fn build_declaration(&self, name: &str) -> Value {
        let required: Vec<_> = self
            .parameters
            .iter()
            .filter(|(_, parameter)| !parameter.is_optional)
            .map(|(name, _)| name)
            .collect();
        let schema = json!({"type": "object", "properties": self.parameters, "required": required});
        json!({"type": "function", "function": {"name": name, "description": self.description, "parameters": schema}})
    }

    /// Builds the action from the model's `arguments` and the `trusted_values` of the call. An error
    /// is a message for the model.
    pub fn build_action(&self, arguments: &str, trusted_values: &Value) -> Result<ActionFields> {
        let supplied: Map<String, Value> =
            serde_json::from_str(arguments).context("the arguments are not a JSON object")?;
        let mut arguments = Map::new();
        for (name, parameter) in &self.parameters {
            let Some(value) = supplied.get(name).filter(|value| !value.is_null()) else {
                ensure!(parameter.is_optional, "{name} is missing");
                continue;
            };
            let has_valid_type = match parameter.kind {
                ParameterKind::String => value.is_string(),
                ParameterKind::Integer => value.is_i64(),
                ParameterKind::Number => value.is_number(),
                ParameterKind::Boolean => value.is_boolean(),
            };
            ensure!(
                has_valid_type
                    && (parameter.choices.is_empty() || parameter.choices.contains(value)),
                "{name} does not match its schema"
            );
            if let (Some(_), Some(text), []) =
                (&self.consent, value.as_str(), &parameter.choices[..])
            {
                let word_count = text
                    .split(|character: char| !character.is_alphanumeric())
                    .filter(|word| !word.is_empty())
                    .count();
                ensure!(
                    (1..=MAX_WORDS_IN_TERMS).contains(&word_count),
                    "{name} must have 1 to {MAX_WORDS_IN_TERMS} words"
                );
            }
            arguments.insert(name.clone(), value.clone());
        }
        for (name, template) in &self.arguments {
            let value = template.as_str().map_or(Ok(template.clone()), |template| {
                render_value(template, trusted_values)
            })?;
            arguments.insert(name.clone(), value);
        }
        let [business_key, idempotency_key] =
            [&self.business_key, &self.idempotency_key].map(|template| {
                template
                    .as_ref()
                    .map(|template| render_key(template, trusted_values))
                    .transpose()
            });
        let mut fields = ActionFields {
            arguments: arguments.into(),
            business_key: business_key?,
            idempotency_key: idempotency_key?,
        };
        // An endpoint would replay an earlier call's answer to other arguments with the same key.
        // The business key's sequence allows one effect, however many idempotency keys there are.
        if !self.parameters.is_empty() || (self.consent.is_none() && !self.arguments.is_empty()) {
            let hash = xxh3_64(fields.arguments.to_string().as_bytes());
            fields.idempotency_key = fields.get_key().map(|key| format!("{key}-{hash:016x}"));
        }
        Ok(fields)
    }
}

pub(crate) fn find_value<'a>(values: &'a Value, path: &str) -> Option<&'a Value> {
    values
        .pointer(&format!("/{}", path.replace('.', "/")))
        .filter(|value| !value.is_null() && (*value != "" || path == "caller_number"))
}

/// A template that is one placeholder keeps the type of its value.
fn render_value(template: &str, values: &Value) -> Result<Value> {
    let path = template
        .strip_prefix('{')
        .and_then(|rest| rest.strip_suffix('}'));
    match path.and_then(|path| find_value(values, path)) {
        Some(value) => Ok(value.clone()),
        None => render_text(template, values).map(Value::from),
    }
}

/// Callers who withhold their number would share a key, and each would get another's result.
fn render_key(template: &str, values: &Value) -> Result<String> {
    let caller_number = values["caller_number"].as_str().unwrap_or_default();
    ensure!(
        caller_number.contains(|character| matches!(character, '1'..='9'))
            || !template.contains("{caller_number}"),
        "this tool needs the caller's number, which is withheld; offer a transfer"
    );
    render_text(template, values)
}

pub(crate) fn render_text(template: &str, values: &Value) -> Result<String> {
    let find_text = |path: &str| {
        find_value(values, path).map(|value| {
            value
                .as_str()
                .map_or_else(|| value.to_string(), String::from)
        })
    };
    kiln_consent::fill_placeholders(template, find_text).with_context(|| {
        format!("{template} is not known yet; call the tool that returns it first")
    })
}
