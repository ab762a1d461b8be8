//! Hides card and bank numbers in what is shown of a call. The log itself is unchanged.
//!
//! Recognition errors defeat a checksum, and a bank account has none. So every long number that the
//! caller says or a tool handles is secret, unless its context or a label identifies it as something else.
//!
//! A number is masked from this length, even if it spans pauses or turns:
//!
//! | The English words around it | Digits |
//! |---|---|
//! | "Card number", "security code" or the like directly introduces it | 2 |
//! | A card, an account, a sort code or the like is within 12 words, or in the agent's question | 3 |
//! | Otherwise, a policy, a claim, a phone or the like directly introduces it, or it directly answers a question for one | 13, or exactly 8 |
//! | Otherwise, a card or an account came up earlier in the call, or a word such as "code" or "digits" is near | 3, or 6 after a word such as "about" or "cost" |
//! | None of these | 6, or 8 in groups with other words between them |
//!
//! A label is itself masked, and kept out of the search index, if its key names a card or an account in any case or spelling (`accountNumber`, `account_reference`), or its value has the checksum of a card or an IBAN. The index holds no speech. In a tool's JSON such a key covers everything nested under it, and a number of 6 digits is masked unless its own key explains it, as `policy`, `reference`, `id` and `amount` do.

mod numbers;
mod speech;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use kiln_agent::spoken::{find_amounts, split_words};
use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;
use serde::Serialize;
use serde_json::Value;

use self::numbers::{
    MIN_CARD_DIGITS, Number, Topic, find_key_topic, find_numbers, follows_prefix, is_card_number,
    split_text,
};
pub(crate) use self::speech::{
    has_untranscribed_late_frames, list_possible_policies, list_untranscribed_frames,
};
use crate::detail::{CallDetail, to_milliseconds};

const PLACEHOLDER: &str = "[masked]";
/// The length of a card's security code.
const MIN_PAYMENT_DIGITS: usize = 3;
/// The length of a sort code.
const MIN_UNEXPLAINED_DIGITS: usize = 6;
const ACCOUNT_DIGITS: usize = 8;
/// Shorter parts of a secret occur in other numbers by chance.
const MIN_FRAGMENT_DIGITS: usize = 4;
/// Fields of the API that hold no speech. Every other string is masked, so a new field is safe by default.
const IDENTIFIER_FIELDS: [&str; 7] = [
    "id",
    "call_id",
    "caller",
    "idempotency_key",
    "at",
    "started_at",
    "call_started_at",
];

/// Which numbers of a text are masked. Each variant includes the first.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    /// The call's secrets, and numbers with a payment keyword or a card's checksum.
    Secrets,
    /// For a tool's JSON: long numbers that nothing explains.
    LongNumbers,
    /// For a caller's turn without its position: parts of a secret, however short.
    Fragments,
    /// For a partial transcript, which may have no final one: all but the known harmless numbers.
    UnknownNumbers,
    /// For an utterance that holds a part of a secret.
    AllDigits,
}

/// The secrets of one call.
#[derive(Default)]
pub(crate) struct Mask {
    secrets: Vec<String>,
    /// The numbers in the call's labels whose keys explain them.
    public_numbers: Vec<String>,
    /// Numbers that are harmless, unless a payment keyword is near them.
    explained_numbers: Vec<String>,
    /// The caller's utterances that hold a secret.
    pub frames: Vec<Range<u32>>,
    /// A secret is in audio that arrived late.
    pub has_late_secret: bool,
}

impl Mask {
    pub fn new(records: &[Record]) -> Self {
        let mut mask = Self::default();
        let steps = || {
            records.iter().filter_map(|record| match &record.kind {
                Some(Kind::StepCommitted(step)) => Some(step),
                _ => None,
            })
        };
        for step in steps() {
            (step.plan.labels.iter()).for_each(|(key, value)| mask.add_label(key, value));
            let amounts = find_amounts(&split_words(&step.reply));
            (mask.explained_numbers).extend(
                amounts
                    .iter()
                    .map(|amount| (amount.value.minor_units / 100).to_string()),
            );
        }
        let mut spoken_numbers = speech::list_caller_numbers(records);
        // An agent can take the start of a card's number for a policy's.
        for number in spoken_numbers.iter().map(|spoken| &spoken.number) {
            if number.is_named_secret
                || (number.topic == Topic::Payment && is_card_number(&number.digits))
            {
                (mask.public_numbers).retain(|public| !number.digits.contains(public));
            }
        }
        let harmless = spoken_numbers.iter().map(|spoken| &spoken.number);
        let harmless = harmless.filter(|number| !mask.may_be_secret(number));
        let harmless = Vec::from_iter(harmless.map(|number| number.digits.clone()));

        // What the agent or a tool calls a card or an account is secret wherever it occurs.
        let mut secrets = Vec::new();
        for step in steps() {
            let mut texts = serde_json::json!({ "labels": step.plan.labels, "reply": step.reply });
            let arguments = step.iter_actions().map(|(_, action)| &*action.arguments);
            let results = step.input.results.iter().map(|result| &*result.body);
            texts["texts"] = arguments.chain(results).collect();
            mask.collect_secrets(&texts, Topic::Unknown, &mut secrets);
        }
        mask.secrets = secrets;
        spoken_numbers.retain(|spoken| {
            spoken.is_secret_fragment
                || mask.may_be_secret(&spoken.number)
                || mask.repeats_secret(&spoken.number.digits)
        });
        mask.explained_numbers.extend(harmless);
        let mut joined_digits = String::new();
        for spoken in spoken_numbers {
            mask.frames.push(spoken.frames);
            mask.has_late_secret |= spoken.is_late;
            joined_digits += &spoken.number.digits;
            mask.secrets.push(spoken.number.digits);
        }
        // The agent may read several groups back as one number.
        mask.secrets.push(joined_digits);
        mask
    }

    /// Returns `value`, an object of the API, as JSON without secrets.
    pub fn mask_value(&self, value: &impl Serialize) -> Value {
        let mut value = serde_json::to_value(value).expect("the API's maps have string keys");
        self.mask_api_value(&mut value, Scope::Secrets);
        value
    }

    /// Returns whether `text` repeats a secret.
    pub fn has_secret(&self, text: &str) -> bool {
        (self.mask_text(text, Topic::Unknown, Scope::Secrets)).is_some()
    }

    fn mask_label_values<'a>(
        &self,
        labels: impl IntoIterator<Item = (&'a String, &'a mut String)>,
        scope: Scope,
    ) {
        for (key, value) in labels {
            let mut data = Value::from(value.as_str());
            if self.mask_data(&mut data, find_key_topic(key, Topic::Unknown), scope) {
                *value = data.as_str().unwrap_or(PLACEHOLDER).to_owned();
            }
        }
    }

    fn add_label(&mut self, key: &str, value: &str) {
        let topic = find_key_topic(key, Topic::Unknown);
        if Self::default()
            .mask_text(value, topic, Scope::Secrets)
            .is_none()
        {
            let numbers = find_numbers(&split_text(value).0).into_iter();
            let digits = numbers.map(|number| number.digits);
            match topic {
                Topic::Public => &mut self.public_numbers,
                _ => &mut self.explained_numbers,
            }
            .extend(digits.filter(|digits| digits.len() >= MIN_UNEXPLAINED_DIGITS));
        }
    }

    fn collect_secrets(&self, value: &Value, topic: Topic, secrets: &mut Vec<String>) {
        let text = match value {
            Value::Array(items) => {
                return (items.iter()).for_each(|item| self.collect_secrets(item, topic, secrets));
            }
            Value::Object(fields) => {
                return fields.iter().for_each(|(key, field)| {
                    self.collect_secrets(field, find_key_topic(key, topic), secrets)
                });
            }
            Value::String(text) => match parse_container(text) {
                Some(value) => return self.collect_secrets(&value, topic, secrets),
                None => text.clone(),
            },
            value => value.to_string(),
        };
        let numbers = self.list_secret_numbers(&text, topic, Scope::Secrets);
        // A short one may be a balance or a count, which occurs elsewhere by chance.
        secrets.extend(
            (numbers.into_iter().map(|(digits, _)| digits))
                .filter(|digits| digits.len() >= MIN_UNEXPLAINED_DIGITS),
        );
    }

    fn may_be_secret(&self, number: &Number) -> bool {
        let remove_number = |digits: String, public: &String| digits.replace(public, "");
        let digits = (self.public_numbers.iter()).fold(number.digits.clone(), remove_number);
        let min_length = match number.topic {
            // The other digits may have been recognized as words.
            _ if number.is_named_secret => MIN_PAYMENT_DIGITS - 1,
            Topic::Payment => MIN_PAYMENT_DIGITS,
            _ if self.explained_numbers.contains(&digits) => return false,
            Topic::PossiblePayment => MIN_PAYMENT_DIGITS,
            Topic::Unknown | Topic::Quantity => MIN_UNEXPLAINED_DIGITS,
            // No wording rules out that the keyword belongs to another clause.
            Topic::Public if digits.len() == ACCOUNT_DIGITS => ACCOUNT_DIGITS,
            Topic::Public => MIN_CARD_DIGITS,
        };
        digits.len() >= min_length || (!digits.is_empty() && is_card_number(&number.digits))
    }

    fn repeats_secret(&self, digits: &str) -> bool {
        !self.public_numbers.iter().any(|public| public == digits)
            && self.secrets.iter().any(|secret| {
                secret == digits
                    || (digits.len() >= MIN_FRAGMENT_DIGITS && secret.contains(digits))
                    || (secret.len() >= MIN_FRAGMENT_DIGITS && digits.contains(secret))
            })
    }

    fn mask_api_value(&self, value: &mut Value, scope: Scope) {
        match value {
            Value::Array(items) => {
                (items.iter_mut()).for_each(|item| self.mask_api_value(item, scope))
            }
            Value::Object(fields) => {
                let position_key = match fields.get("kind").and_then(Value::as_str) {
                    Some("late_speech") => "at_ms",
                    _ => "start_ms",
                };
                let start_ms = fields.get(position_key).and_then(Value::as_u64);
                let is_in_secret = start_ms.is_some_and(|start_ms| {
                    self.frames.iter().any(|frames| {
                        (to_milliseconds(frames.start)..to_milliseconds(frames.end))
                            .contains(&start_ms)
                    })
                });
                for (key, field) in fields {
                    let scope = match key.as_str() {
                        key if IDENTIFIER_FIELDS.contains(&key) => continue,
                        "labels" => {
                            self.mask_data(field, Topic::Unknown, Scope::Secrets);
                            continue;
                        }
                        _ if is_in_secret && field.is_string() => Scope::AllDigits,
                        "transcript" => Scope::UnknownNumbers,
                        "speech_in_hold" => Scope::Fragments,
                        "arguments" | "result" => Scope::LongNumbers,
                        _ => Scope::Secrets,
                    };
                    self.mask_api_value(field, scope);
                }
            }
            Value::String(_) => _ = self.mask_data(value, Topic::Unknown, scope),
            _ => {}
        }
    }

    /// Masks a text, or JSON whose keys an agent or a tool chose. Returns whether it has changed.
    fn mask_data(&self, value: &mut Value, topic: Topic, scope: Scope) -> bool {
        let mut has_changed = false;
        let masked_text = match value {
            Value::Array(items) => {
                (items.iter_mut())
                    .for_each(|item| has_changed |= self.mask_data(item, topic, scope));
                return has_changed;
            }
            Value::Object(fields) => {
                for (key, mut field) in std::mem::take(fields) {
                    has_changed |= self.mask_data(&mut field, find_key_topic(&key, topic), scope);
                    let masked_key = self.mask_text(&key, topic, scope);
                    has_changed |= masked_key.is_some();
                    fields.insert(masked_key.unwrap_or(key), field);
                }
                return has_changed;
            }
            Value::String(text) => match parse_container(text) {
                Some(mut data) => {
                    (self.mask_data(&mut data, topic, scope)).then(|| data.to_string())
                }
                None => self.mask_text(text, topic, scope),
            },
            Value::Number(number) => self.mask_text(&number.to_string(), topic, scope),
            _ => None,
        };
        masked_text.map(|text| *value = text.into()).is_some()
    }

    /// Returns `None` if `text`, whose key has `topic`, has nothing to mask.
    fn mask_text(&self, text: &str, topic: Topic, scope: Scope) -> Option<String> {
        let mut masked_text = None;
        for (_, range) in self
            .list_secret_numbers(text, topic, scope)
            .into_iter()
            .rev()
        {
            masked_text
                .get_or_insert_with(|| text.to_owned())
                .replace_range(range, PLACEHOLDER);
        }
        masked_text
    }

    /// Returns the digits and the byte range of each number that must be masked.
    fn list_secret_numbers(
        &self,
        text: &str,
        topic: Topic,
        scope: Scope,
    ) -> Vec<(String, Range<usize>)> {
        let is_time = text.contains('-')
            && (text.parse::<jiff::civil::Date>().is_ok()
                || text.parse::<jiff::Timestamp>().is_ok());
        let (words, ranges) = split_text(text);
        let mut secrets = Vec::new();
        for mut number in find_numbers(&words) {
            let range = ranges[number.words.start].start..ranges[number.words.end - 1].end;
            number.topic = number.topic.max(topic);
            let digits = number.digits.as_str();
            let is_part_of =
                |numbers: &[String]| numbers.iter().any(|other| other.contains(digits));
            let is_secret = match (scope, number.topic) {
                _ if self.public_numbers.contains(&number.digits) => false,
                (Scope::AllDigits, _) => true,
                (Scope::Fragments, _) if is_part_of(&self.secrets) => true,
                (Scope::UnknownNumbers, _)
                    if digits.len() >= MIN_PAYMENT_DIGITS
                        && !is_part_of(&self.public_numbers)
                        && !is_part_of(&self.explained_numbers) =>
                {
                    true
                }
                (_, Topic::Payment) if self.may_be_secret(&number) => true,
                (_, Topic::Public) if digits.len() < MIN_UNEXPLAINED_DIGITS => false,
                _ if self.repeats_secret(digits) => true,
                _ if is_time || follows_prefix(text, range.start) => false,
                (Scope::LongNumbers, topic) if topic != Topic::Public => {
                    self.may_be_secret(&number)
                }
                _ => is_card_number(digits),
            };
            secrets.extend(is_secret.then_some((number.digits, range)));
        }
        secrets
    }
}

/// A tool's arguments and result are JSON text.
fn parse_container(text: &str) -> Option<Value> {
    (serde_json::from_str::<Value>(text).ok()).filter(|value| value.is_object() || value.is_array())
}

/// Returns `call` without secrets, and without its log records, in which a word has no context.
pub(crate) fn mask_call(mut call: CallDetail) -> Value {
    Mask::new(&std::mem::take(&mut call.records)).mask_value(&call)
}

/// Applies [`mask_labels`] to the current and the replaced labels of `summary`.
pub(crate) fn mask_summary(summary: &mut kiln_archive::CallSummary) {
    let replaced = (summary.replaced_labels.iter_mut()).map(|label| (&label.key, &mut label.value));
    mask_labels(summary.labels.iter_mut().chain(replaced));
}

/// Masks the values that their key or their checksum identifies as a card or bank number.
pub(crate) fn mask_labels<'a>(labels: impl IntoIterator<Item = (&'a String, &'a mut String)>) {
    Mask::default().mask_label_values(labels, Scope::Secrets);
}

/// Returns `labels` without their call's secrets, or without any digits if `read_records` fails.
pub(crate) fn mask_call_labels(
    labels: &BTreeMap<String, String>,
    read_records: impl FnOnce() -> Option<Vec<Record>>,
) -> BTreeMap<String, String> {
    let mut masked = labels.clone();
    Mask::default().mask_label_values(&mut masked, Scope::AllDigits);
    if masked != *labels
        && let Some(records) = read_records()
    {
        masked.clone_from(labels);
        Mask::new(&records).mask_label_values(&mut masked, Scope::Secrets);
    }
    masked
}
