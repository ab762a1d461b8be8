//! Reads the outcome of a request from the response field that its tool declares.

use serde_json::{Value, json};

use crate::settings::ToolSettings;
use crate::tool_call::find_value;

/// In `success_values`, this matches every value that is not empty, false or in another list.
const ANY_VALUE: &str = "*";

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum BodyOutcome {
    Success,
    /// A declared value proves that the request had no effect.
    Rejection,
    /// An error, which may be a proxy's.
    Failure,
    Pending,
    Unknown,
}

fn is_set(value: &Value) -> bool {
    ![json!(false), json!(0), json!([]), json!({})].contains(value)
}

fn is_listed(values: &[String], value: &Value) -> bool {
    let text = (value.as_str()).map_or_else(|| value.to_string(), String::from);
    values.iter().any(|entry| entry.eq_ignore_ascii_case(&text))
}

/// `result` is null if the body is unreadable.
pub(crate) fn classify_body(tool: &ToolSettings, result: &Value) -> BodyOutcome {
    if result.is_null() {
        return BodyOutcome::Unknown;
    }
    if tool.success_values.is_empty() {
        let has_error = find_value(result, "error").is_some_and(is_set);
        return match has_error || result["success"] == false || result["ok"] == false {
            true => BodyOutcome::Failure,
            false => BodyOutcome::Success,
        };
    }
    match find_value(result, tool.outcome_field.as_deref().unwrap_or("status")) {
        Some(value) if is_listed(&tool.pending_values, value) => BodyOutcome::Pending,
        Some(value) if is_listed(&tool.rejection_values, value) => BodyOutcome::Rejection,
        Some(value) if is_listed(&tool.success_values, value) => BodyOutcome::Success,
        Some(value) if tool.success_values == [ANY_VALUE] && is_set(value) => BodyOutcome::Success,
        _ => BodyOutcome::Unknown,
    }
}
