//! What the tools' results show about an outcome.

use serde_json::Value;

use crate::response_body::{FAILURE_VALUES, SUCCESS_VALUES};

/// A field whose name has one of these is about what the caller pays.
const CHARGE_STEMS: &str = "premium bill excess deductible instal subscription debit method";
/// A tool whose name starts with one of these has no effect.
const READ_PREFIXES: &str = "get find look check search list verify fetch read query";

pub(crate) fn is_read_name(name: &str) -> bool {
    (READ_PREFIXES.split(' ')).any(|prefix| name.starts_with(prefix)) || name.ends_with("status")
}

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
    /// What its success shows about a payment.
    pub payment_evidence: Evidence,
    pub was_rejected: bool,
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

/// Returns whether the caller has been paid. `words` are the names under which a result may report that.
pub(crate) fn find_payment_evidence(tools: &[ToolFacts], words: &[&str]) -> Evidence {
    let mut payment_tools =
        (tools.iter()).filter(|tool| tool.payment_evidence == Evidence::Confirmed);
    let has_payment_tool = payment_tools.clone().any(|tool| tool.needs_consent);
    // A rejection is about this payment, which another tool's result need not be.
    let is_rejected = payment_tools.any(|tool| tool.was_rejected);
    let own = tools.iter().map(|tool| {
        tool.get_evidence()
            .min(match tool.needs_consent && !has_payment_tool {
                true => Evidence::Possible,
                false => tool.payment_evidence,
            })
    });
    let reported = tools
        .iter()
        .map(|tool| match find_evidence(&tool.result, words) {
            Evidence::Confirmed if is_rejected => Evidence::Possible,
            evidence => evidence,
        });
    own.chain(reported).max().unwrap_or(Evidence::Absent)
}

/// Returns the strongest evidence in `value` for one of `words`, as a string or as the name of a field.
pub(crate) fn find_evidence(value: &Value, words: &[&str]) -> Evidence {
    let is_match = |text: &str| words.iter().any(|word| word.eq_ignore_ascii_case(text));
    let evidence = match value {
        Value::String(text) => is_match(text).then_some(Evidence::Confirmed),
        Value::Array(values) => values.iter().map(|value| find_evidence(value, words)).max(),
        Value::Object(fields) => (fields.iter())
            .filter(|(name, _)| {
                !(CHARGE_STEMS.split(' ')).any(|stem| name.to_lowercase().contains(stem))
            })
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
            let has_receipt = ["amount", "reference"]
                .iter()
                .any(|name| fields.contains_key(*name));
            match fields.get("status").or(fields.get("state")) {
                Some(status) => classify_field(status),
                None if has_receipt => Evidence::Confirmed,
                None if fields.contains_key("method") => Evidence::Absent,
                None => Evidence::Possible,
            }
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
