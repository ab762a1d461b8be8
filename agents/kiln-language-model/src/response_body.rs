//! Decides what the JSON of a tool's response says about the request.

use serde_json::{Value, json};

use crate::settings::ToolSettings;

/// The default `success_values`.
pub(crate) const SUCCESS_VALUES: &str = "ok success succeeded successful done complete completed paid settled confirmed booked true 200 201";
/// Further defaults for a tool without `consent`. For a payment, these may precede the outcome.
const CREATION_VALUES: &str =
    "created open opened new active received accepted approved submitted sent saved updated";
pub(crate) const FAILURE_VALUES: &str =
    "failed failure error declined rejected refused denied unsuccessful canceled cancelled false";
const PENDING_VALUES: &str = "pending processing queued in_progress in_transit";

/// As a top-level `status`, these may only say that the request was well formed.
const ENVELOPE_VALUES: &str = "ok success successful done complete completed true 200 201";
/// The status of one of these is not that of the request.
const UNRELATED_STEMS: &str = "email sms notif kyc claim policy customer account address";
const SUCCESS_FLAGS: &str = "ok success successful succeeded paid approved";

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum BodyOutcome {
    Success,
    Failure,
    Pending,
    Unknown,
}

/// A field at any depth.
struct Field<'a> {
    depth: usize,
    /// In lower case, without separators.
    name: String,
    value: &'a Value,
    /// Its name, or else that of its object, has one of [`UNRELATED_STEMS`].
    is_unrelated: bool,
}

fn collect_fields<'a>(
    value: &'a Value,
    depth: usize,
    is_unrelated: bool,
    fields: &mut Vec<Field<'a>>,
) {
    for element in value.as_array().into_iter().flatten() {
        collect_fields(element, depth, is_unrelated, fields);
    }
    for (name, value) in value.as_object().into_iter().flatten() {
        let name = name.to_lowercase().replace(['_', '-'], "");
        let is_unrelated = !name.contains("pay")
            && (is_unrelated || UNRELATED_STEMS.split(' ').any(|stem| name.contains(stem)));
        fields.push(Field {
            depth,
            name,
            value,
            is_unrelated,
        });
        collect_fields(value, depth + 1, is_unrelated, fields);
    }
}

fn is_set(value: &Value) -> bool {
    ![json!(null), json!(""), json!([]), json!({})].contains(value)
        && !is_listed("false 0 none", value)
}

fn has_text(value: &Value, text: &str) -> bool {
    match value {
        Value::String(value) => value.eq_ignore_ascii_case(text),
        Value::Bool(_) | Value::Number(_) => {
            text.parse::<Value>().is_ok_and(|other| other == *value)
        }
        _ => false,
    }
}

fn is_listed(list: &str, value: &Value) -> bool {
    list.split(' ').any(|text| has_text(value, text))
}

fn classify_status(tool: &ToolSettings, status: &Value) -> BodyOutcome {
    let is_success = match &tool.success_values {
        Some(values) => values.iter().any(|text| has_text(status, text)),
        None => {
            is_listed(SUCCESS_VALUES, status)
                || (tool.consent.is_none() && is_listed(CREATION_VALUES, status))
        }
    };
    if is_success {
        BodyOutcome::Success
    } else if is_listed(PENDING_VALUES, status) {
        BodyOutcome::Pending
    } else if is_listed(FAILURE_VALUES, status) {
        BodyOutcome::Failure
    } else {
        BodyOutcome::Unknown
    }
}

impl Field<'_> {
    fn may_report_failure(&self, tool: &ToolSettings) -> bool {
        if self.name.ends_with("code") && matches!(self.value.as_u64(), Some(400..600)) {
            return true;
        } else if (self.value.is_string()
            && tool.success_values.is_some()
            && classify_status(tool, self.value) == BodyOutcome::Success)
            || (tool.consent.is_none() && is_listed("canceled cancelled", self.value))
        {
            return false;
        }
        let is_error = ["error", "fail", "decline", "reject"]
            .iter()
            .any(|stem| self.name.contains(stem));
        let is_flag =
            (SUCCESS_FLAGS.split(' ')).any(|flag| self.name.trim_start_matches("is") == flag);
        match is_listed("false", self.value) {
            true => is_flag,
            false => is_listed(FAILURE_VALUES, self.value) || (is_error && is_set(self.value)),
        }
    }

    fn is_status(&self) -> bool {
        self.value.is_string()
            && ["status", "state", "outcome", "resultcode"]
                .iter()
                .any(|suffix| self.name.ends_with(suffix))
    }
}

/// Classifies the response to a write, which is an object.
fn classify_fields(tool: &ToolSettings, fields: &[Field]) -> BodyOutcome {
    let status = (fields.iter())
        .find(|field| field.depth == 0 && field.name == "status" && !field.value.is_null());
    if let Some(Field { value, .. }) = status {
        let outcome = classify_status(tool, value);
        if outcome != BodyOutcome::Success || !is_listed(ENVELOPE_VALUES, value) {
            return outcome;
        }
    }
    if fields.iter().any(|field| field.may_report_failure(tool)) {
        return BodyOutcome::Unknown;
    } else if tool.consent.is_none() && (status.is_some() || tool.success_values.is_none()) {
        // Other statuses may describe what was created.
        return BodyOutcome::Success;
    }
    let statuses = (fields.iter()).filter(|field| field.is_status());
    let has_own_status = status.is_some() || statuses.clone().any(|field| !field.is_unrelated);
    let outcomes = Vec::from_iter(
        (statuses.filter(|field| {
            !(is_listed(ENVELOPE_VALUES, field.value) || (has_own_status && field.is_unrelated))
        }))
        .map(|field| classify_status(tool, field.value)),
    );
    let has_value = |expected| {
        (fields
            .iter()
            .filter(|field| field.value.is_string() && !field.is_unrelated))
        .any(|field| classify_status(tool, field.value) == expected)
    };
    let has_proof = tool.success_values.is_none()
        || status.is_some()
        || !outcomes.is_empty()
        || has_value(BodyOutcome::Success);
    if outcomes.contains(&BodyOutcome::Pending)
        || (outcomes.is_empty() && has_value(BodyOutcome::Pending))
    {
        BodyOutcome::Pending
    } else if has_proof
        && outcomes
            .iter()
            .all(|outcome| *outcome == BodyOutcome::Success)
    {
        BodyOutcome::Success
    } else {
        BodyOutcome::Unknown
    }
}

pub(crate) fn classify_body(tool: &ToolSettings, result: &Value) -> BodyOutcome {
    if result.is_null() {
        return BodyOutcome::Unknown;
    } else if is_set(&result["error"]) || result["success"] == false || result["ok"] == false {
        return BodyOutcome::Failure;
    } else if !tool.is_write() {
        // A read's other fields may describe what was read.
        return BodyOutcome::Success;
    }
    match result {
        Value::Array(results) => {
            let is_success = |result| classify_body(tool, result) == BodyOutcome::Success;
            match !results.is_empty() && results.iter().all(is_success) {
                true => BodyOutcome::Success,
                false => BodyOutcome::Unknown,
            }
        }
        Value::Object(_) if is_set(&result["errors"]) => BodyOutcome::Failure,
        Value::Object(_) => {
            let mut fields = Vec::new();
            collect_fields(result, 0, false, &mut fields);
            classify_fields(tool, &fields)
        }
        _ => match classify_status(tool, result) {
            // Such as the id of what was created.
            BodyOutcome::Unknown if tool.consent.is_none() => BodyOutcome::Success,
            outcome => outcome,
        },
    }
}
