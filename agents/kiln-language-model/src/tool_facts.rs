//! What the tools' results show about an outcome.

use serde_json::Value;

use crate::http_tool::{FAILURE_VALUES, SUCCESS_VALUES};

/// Whether an outcome has occurred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Evidence {
    Absent,
    Possible,
    Confirmed,
}

/// What the call knows about one tool.
pub(crate) struct ToolFacts {
    pub name: String,
    pub needs_consent: bool,
    /// Null unless its last call succeeded.
    pub result: Value,
    /// One of its calls has taken effect, or may have.
    pub may_have_applied: bool,
}

impl ToolFacts {
    /// Returns whether the tool itself has taken effect.
    pub fn get_evidence(&self) -> Evidence {
        match (self.result.is_null(), self.may_have_applied) {
            (false, _) => Evidence::Confirmed,
            (true, true) => Evidence::Possible,
            (true, false) => Evidence::Absent,
        }
    }
}

/// Returns the strongest evidence in `value` for one of `words`, as a string or as the name of a field.
pub(crate) fn find_evidence(value: &Value, words: &[&str]) -> Evidence {
    let is_match = |text: &str| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    let evidence = match value {
        Value::String(text) => is_match(text).then_some(Evidence::Confirmed),
        Value::Array(values) => values.iter().map(|value| find_evidence(value, words)).max(),
        Value::Object(fields) => (fields.iter())
            .map(
                |(name, value)| match is_match(name.trim_start_matches("is_")) {
                    true => classify_field(value).max(find_evidence(value, words)),
                    false => find_evidence(value, words),
                },
            )
            .max(),
        _ => None,
    };
    evidence.unwrap_or(Evidence::Absent)
}

/// Classifies the `value` of a field that is named after an outcome.
fn classify_field(value: &Value) -> Evidence {
    match value {
        Value::Bool(true) => Evidence::Confirmed,
        Value::Number(number) if number.as_f64() != Some(0.0) => Evidence::Confirmed,
        Value::Object(fields) if !fields.is_empty() => {
            (fields.get("status")).map_or(Evidence::Confirmed, classify_field)
        }
        Value::Array(values) => {
            (values.iter().map(classify_field).max()).unwrap_or(Evidence::Absent)
        }
        Value::String(text) => {
            let is_listed = |list: &str| {
                list.split(' ')
                    .any(|entry| entry.eq_ignore_ascii_case(text))
            };
            if is_listed(SUCCESS_VALUES) || is_listed("yes") {
                Evidence::Confirmed
            } else if text.is_empty() || is_listed(FAILURE_VALUES) || is_listed("no none") {
                Evidence::Absent
            } else {
                Evidence::Possible
            }
        }
        _ => Evidence::Absent,
    }
}
