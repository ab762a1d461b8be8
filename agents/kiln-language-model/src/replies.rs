//! The configured sentences that an agent with a write speaks in place of the model's text.
//!
//! No filter can recognize every wording of an outcome. So the model only selects among these
//! templates, and the outcome of a tool is stated by that tool's template when its result arrives.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use kiln_agent::{ActionResult, ActionStatus, Prompts, Template};
use serde_json::{Value, json};

use crate::Settings;
use crate::settings::ToolSettings;
use crate::tool_call::render_text;

pub(crate) const REPLY_TOOL: &str = "reply";

/// The keys of a tool's `outcomes`.
pub(crate) const OUTCOME_TEMPLATES: [Template; 4] = [
    Template::Succeeded,
    Template::Rejected,
    Template::Unconfirmed,
    Template::Duplicate,
];

/// Templates by name.
pub(crate) struct Replies(BTreeMap<String, String>);

impl Replies {
    /// Returns `None` if the model's text is spoken, because `settings` has no write and no template.
    pub fn new(settings: &Settings, prompts: &Prompts) -> Option<Self> {
        let mut templates = settings.replies.clone();
        if templates.is_empty() {
            (settings.tools.values()).find(|tool| tool.is_write() || !tool.outcomes.is_empty())?;
            let names = (settings.tools.values()).flat_map(|tool| tool.parameters.keys());
            templates.extend(names.map(|name| {
                let question = format!("What is the {}?", name.replace('_', " "));
                (format!("ask_{name}"), question)
            }));
        }
        for (name, text) in [
            ("follow_up", settings.get_follow_up()),
            ("apology", settings.get_apology()),
            ("repeat", &prompts.say_again),
        ] {
            templates.entry(name.into()).or_insert_with(|| text.into());
        }
        Some(Self(templates))
    }

    /// Returns the entry of [`REPLY_TOOL`] in a chat request's `tools`.
    pub fn build_declaration(&self) -> Value {
        let lines = (self.0.iter()).map(|(name, template)| format!("\n{name}: {template}"));
        let description = format!(
            "Say one of these replies. The caller hears nothing else that you write.{}",
            String::from_iter(lines)
        );
        let name = json!({"type": "string", "enum": Vec::from_iter(self.0.keys())});
        let schema = json!({"type": "object", "properties": {"name": name}, "required": ["name"]});
        json!({"type": "function", "function": {"name": REPLY_TOOL, "description": description, "parameters": schema}})
    }

    /// Renders the reply that the model's `arguments` name. An error is a message for the model.
    pub fn render_reply(&self, arguments: &str, trusted_values: &Value) -> Result<String> {
        let arguments: Value = serde_json::from_str(arguments).unwrap_or_default();
        let template = (arguments["name"].as_str())
            .and_then(|name| self.0.get(name))
            .context("no reply has this name")?;
        render_text(template, trusted_values)
    }
}

impl ToolSettings {
    /// Returns the statement of `result`, unless the platform makes it or the tool has none.
    pub(crate) fn render_outcome(&self, result: &ActionResult) -> Option<String> {
        let template = match result.status() {
            _ if self.consent.is_some() => return None,
            ActionStatus::Succeeded => Template::Succeeded,
            ActionStatus::Duplicate => Template::Duplicate,
            ActionStatus::Delayed | ActionStatus::Parked => Template::Unconfirmed,
            ActionStatus::Rejected | ActionStatus::Withdrawn | ActionStatus::Refused => {
                Template::Rejected
            }
        };
        let body: Value = serde_json::from_str(&result.body).unwrap_or_default();
        let text = (self.outcomes.get(template.get_name()))
            .and_then(|text| render_text(text, &json!({"result": body})).ok());
        text.or_else(|| self.is_write().then(|| template.get_default().into()))
    }
}
