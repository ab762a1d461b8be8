//! Hides card and bank numbers in what is shown of a call. The log itself is unchanged.
//!
//! Recognition errors defeat a checksum, and a bank account has none. So every long number that the
//! caller says is secret, unless its context or a label identifies it as something else.

mod numbers;

use std::collections::BTreeMap;
use std::ops::Range;

use kiln_protocol::record::Record;
use kiln_protocol::record::record::Kind;
use serde::Serialize;
use serde_json::Value;

use self::numbers::{
    MIN_CARD_DIGITS, Number, Topic, find_numbers, find_topic, is_card_number, split_text,
};
use crate::detail::{CallDetail, to_milliseconds};

const PLACEHOLDER: &str = "[masked]";
/// The length of a card's security code.
const MIN_PAYMENT_DIGITS: usize = 3;
/// The length of a sort code.
const MIN_UNEXPLAINED_DIGITS: usize = 6;
/// Shorter parts of a secret occur in other numbers by chance.
const MIN_FRAGMENT_DIGITS: usize = 4;
/// Fields that hold no speech. Every other string is masked, so a new field is safe by default.
const IDENTIFIER_FIELDS: [&str; 7] = [
    "id",
    "call_id",
    "caller",
    "idempotency_key",
    "at",
    "started_at",
    "call_started_at",
];

/// Which numbers of a text are masked. Each variant includes the previous ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    /// The call's secrets, and numbers with a payment keyword or a card's checksum.
    Secrets,
    /// For a partial transcript, whose digits may differ from the final ones.
    LongNumbers,
    /// For an utterance that holds a part of a secret.
    AllDigits,
}

/// The secrets of one call.
#[derive(Default)]
pub(crate) struct Mask {
    secrets: Vec<String>,
    /// The numbers in the call's labels.
    public_numbers: Vec<String>,
    /// The caller's utterances that hold a secret. They are whole, because word times may be wrong.
    pub frames: Vec<Range<u32>>,
    /// A secret is in audio that arrived late.
    pub has_late_secret: bool,
}

/// Where one of the caller's words came from.
struct WordSource {
    frames: Range<u32>,
    is_late: bool,
    /// The topic of the agent's preceding speech.
    prompt_topic: Option<Topic>,
}

impl Mask {
    pub fn new(records: &[Record]) -> Self {
        let mut mask = Self {
            public_numbers: list_public_numbers(records),
            ..Self::default()
        };
        let (words, sources) = list_caller_words(records);
        for mut number in find_numbers(&words) {
            let sources = &sources[number.words.clone()];
            number.topic = number.topic.max(sources[0].prompt_topic);
            if mask.may_be_secret(&number) {
                let end_frame = sources.iter().map(|source| source.frames.end).max();
                mask.frames
                    .push(sources[0].frames.start..end_frame.unwrap_or(0));
                mask.has_late_secret |= sources.iter().any(|source| source.is_late);
                mask.secrets.push(number.digits);
            }
        }
        mask
    }

    /// Returns `value` as JSON without secrets.
    pub fn mask_value(&self, value: &impl Serialize) -> Value {
        let mut value = serde_json::to_value(value).expect("the API's maps have string keys");
        self.mask_json("", &mut value, Scope::Secrets);
        value
    }

    /// Returns whether `text` repeats a secret.
    pub fn has_secret(&self, text: &str) -> bool {
        self.mask_text("", text, Scope::Secrets).is_some()
    }

    fn may_be_secret(&self, number: &Number) -> bool {
        let remove_number = |digits: String, public: &String| digits.replace(public, "");
        let digits = self
            .public_numbers
            .iter()
            .fold(number.digits.clone(), remove_number);
        let min_length = match number.topic {
            Some(Topic::Payment) => MIN_PAYMENT_DIGITS,
            None => MIN_UNEXPLAINED_DIGITS,
            Some(Topic::Public) => MIN_CARD_DIGITS,
        };
        digits.len() >= min_length || (!digits.is_empty() && is_card_number(&number.digits))
    }

    /// Returns whether `value`, which is the field `key`, has changed.
    fn mask_json(&self, key: &str, value: &mut Value, scope: Scope) -> bool {
        let mut has_changed = false;
        let masked_text = match value {
            Value::Array(items) => {
                items
                    .iter_mut()
                    .for_each(|item| has_changed |= self.mask_json(key, item, scope));
                return has_changed;
            }
            Value::Object(fields) => {
                let start_ms = fields.get("start_ms").and_then(Value::as_u64);
                let is_in_secret = start_ms.is_some_and(|start_ms| {
                    self.frames.iter().any(|frames| {
                        (to_milliseconds(frames.start)..to_milliseconds(frames.end))
                            .contains(&start_ms)
                    })
                });
                for (key, field) in fields
                    .iter_mut()
                    .filter(|(key, _)| !IDENTIFIER_FIELDS.contains(&key.as_str()))
                {
                    let scope = match key.as_str() {
                        _ if is_in_secret && field.is_string() => Scope::AllDigits,
                        "transcript" => Scope::LongNumbers,
                        _ => Scope::Secrets,
                    };
                    has_changed |= !key.ends_with("_ms") && self.mask_json(key, field, scope);
                }
                return has_changed;
            }
            // A tool's arguments and result are JSON text.
            Value::String(text) => match serde_json::from_str::<Value>(text) {
                Ok(mut object) if object.is_object() => self
                    .mask_json(key, &mut object, scope)
                    .then(|| object.to_string()),
                _ => self.mask_text(key, text, scope),
            },
            Value::Number(number) if number.is_u64() => {
                self.mask_text(key, &number.to_string(), scope)
            }
            _ => None,
        };
        masked_text.map(|text| *value = text.into()).is_some()
    }

    /// Returns `None` if `text`, which is the field `key`, has nothing to mask.
    fn mask_text(&self, key: &str, text: &str, scope: Scope) -> Option<String> {
        let (words, ranges) = split_text(text);
        let mut masked_text = None;
        for mut number in find_numbers(&words).into_iter().rev() {
            let range = ranges[number.words.start].start..ranges[number.words.end - 1].end;
            number.topic = number.topic.or_else(|| find_topic(&split_text(key).0));
            let digits = number.digits.as_str();
            let matches_secret = |secret: &String| {
                secret == digits
                    || (digits.len() >= MIN_FRAGMENT_DIGITS && secret.contains(digits))
                    || (secret.len() >= MIN_UNEXPLAINED_DIGITS && digits.contains(secret))
            };
            let is_secret = match (scope, number.topic) {
                _ if self.public_numbers.contains(&number.digits) => false,
                (Scope::AllDigits, _) => true,
                (Scope::LongNumbers, _) | (_, Some(Topic::Payment))
                    if self.may_be_secret(&number) =>
                {
                    true
                }
                (_, Some(Topic::Public)) if digits.len() < MIN_UNEXPLAINED_DIGITS => false,
                // After a hyphen, it is part of an identifier.
                _ if is_card_number(digits) && !text[..range.start].ends_with('-') => true,
                _ => self.secrets.iter().any(matches_secret),
            };
            if is_secret {
                masked_text
                    .get_or_insert_with(|| text.to_owned())
                    .replace_range(range, PLACEHOLDER);
            }
        }
        masked_text
    }
}

/// Returns `call` without secrets, and without its log records, in which a word has no context.
pub(crate) fn mask_call(mut call: CallDetail) -> Value {
    Mask::new(&std::mem::take(&mut call.records)).mask_value(&call)
}

/// Masks the values that their key or their checksum identifies as a card or bank number.
pub(crate) fn mask_labels(labels: &mut BTreeMap<String, String>) {
    for (key, value) in labels {
        if let Some(masked_value) = Mask::default().mask_text(key, value, Scope::Secrets) {
            *value = masked_value;
        }
    }
}

fn list_public_numbers(records: &[Record]) -> Vec<String> {
    let mut labels = BTreeMap::new();
    for record in records {
        if let Some(Kind::StepCommitted(step)) = &record.kind {
            labels.extend(step.plan.labels.clone());
        }
    }
    mask_labels(&mut labels);
    (labels
        .values()
        .flat_map(|value| find_numbers(&split_text(value).0)))
    .map(|number| number.digits)
    .filter(|digits| digits.len() >= MIN_UNEXPLAINED_DIGITS)
    .collect()
}

/// Returns all of the caller's words in one sequence, because a number may span several turns.
fn list_caller_words(records: &[Record]) -> (Vec<String>, Vec<WordSource>) {
    let (mut entries, mut prompt_topic, mut has_caller_spoken) = (Vec::new(), None, false);
    for record in records {
        let (words, frames, is_late) = match &record.kind {
            Some(Kind::UtteranceFinalized(sound)) => {
                (&sound.words, sound.first_frame..sound.end_frame, false)
            }
            Some(Kind::LateTranscript(late)) => {
                (&late.words, late.position..late.position + 1, true)
            }
            Some(Kind::SegmentStarted(segment)) => {
                let earlier_topic = prompt_topic.filter(|_| !has_caller_spoken);
                (prompt_topic, has_caller_spoken) = (
                    find_topic(&split_text(&segment.text).0).or(earlier_topic),
                    false,
                );
                continue;
            }
            _ => continue,
        };
        has_caller_spoken |= !words.is_empty();
        for word in words.iter().flat_map(|word| split_text(&word.text).0) {
            entries.push((
                word,
                WordSource {
                    frames: frames.clone(),
                    is_late,
                    prompt_topic,
                },
            ));
        }
    }
    entries.sort_by_key(|(_, source)| source.frames.start);
    entries.into_iter().unzip()
}

#[cfg(test)]
mod tests {
    use kiln_protocol::record::{SegmentStarted, UtteranceFinalized, Word};
    use serde_json::json;

    use super::*;

    /// `|` separates utterances, and those that end in `?` are the agent's.
    fn mask_dialogue(dialogue: &str) -> String {
        let utterances = || (0..).step_by(100).zip(dialogue.split('|'));
        let build_record = |(first_frame, text): (u32, &str)| Record {
            kind: Some(match text.ends_with('?') {
                true => Kind::SegmentStarted(SegmentStarted {
                    text: text.into(),
                    ..Default::default()
                }),
                false => Kind::UtteranceFinalized(UtteranceFinalized {
                    first_frame,
                    end_frame: first_frame + 50,
                    words: text
                        .split(' ')
                        .map(|text| Word {
                            text: text.into(),
                            ..Default::default()
                        })
                        .collect(),
                    ..Default::default()
                }),
            }),
            ..Default::default()
        };
        let mask = Mask::new(&Vec::from_iter(utterances().map(build_record)));
        let mask_utterance = |(first_frame, text)| {
            let value =
                mask.mask_value(&json!({ "start_ms": to_milliseconds(first_frame), "text": text }));
            value["text"].as_str().unwrap().replace(PLACEHOLDER, "#")
        };
        Vec::from_iter(utterances().map(mask_utterance)).join("|")
    }

    #[test]
    fn payment_numbers_are_masked_however_they_are_said() {
        for (dialogue, expected) in [
            ("it's 4111-1111-1111-1111 thanks", "it's # thanks"),
            (
                "sort code twenty thirty forty account 12345678",
                "sort code # account #",
            ),
            (
                "the security code is three double one",
                "the security code is #",
            ),
            ("five four <unk> two um nine and then oh seven", "#"),
            ("five|four one|go on?|two nine|oh seven", "#|#|go on?|#|#"),
            (
                "your policy number?|4111111111111112",
                "your policy number?|#",
            ),
            (
                "your policy number?|12345678 is my account",
                "your policy number?|# is my account",
            ),
            (
                "about my claim|which account?|12345678|so one two three four?",
                "about my claim|which account?|#|so #?",
            ),
            ("use GB29NWBK60161331926819 é", "use # é"),
        ] {
            assert_eq!(mask_dialogue(dialogue), expected);
        }
    }

    #[test]
    fn other_numbers_stay_readable() {
        for dialogue in [
            "your policy number?|482|1930|775|is it 4821930775?",
            "my mobile is oh seven seven double oh nine double oh one two three",
            "it cost one hundred and twenty thousand pounds on 3 may 2026",
            "two rooms and one card table",
        ] {
            assert_eq!(mask_dialogue(dialogue), dialogue);
        }
    }

    #[test]
    fn labels_are_masked_by_key_or_checksum() {
        for (key, value, is_masked) in [
            ("policy", "4821930775", false),
            ("claim", "claim-4111111111111111", false),
            ("policy", "4111 1111 1111 1111", true),
            ("sort_code", "20-30-40", true),
            ("payee", "DE89370400440532013000", true),
        ] {
            let mut labels = [(key.to_owned(), value.to_owned())].into();
            mask_labels(&mut labels);
            assert_eq!(labels[key], if is_masked { PLACEHOLDER } else { value });
        }
    }
}
