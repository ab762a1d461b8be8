//! The insurer's own questions: the `[[claims.question]]` tables, and the order in which they are asked.

mod answer;

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use kiln_agent::spoken::split_words;
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub(crate) use self::answer::{Answer, AnswerContext};
use crate::language::check_composition;

/// These bound the state of a call, which has every answer.
const MAX_QUESTION_COUNT: usize = 40;
const MAX_FIELD_LENGTH: usize = 64;
const MAX_SENTENCE_CHARACTERS: usize = 400;
/// The keys of `on` that every type has.
const ANSWERED: &str = "answered";
const UNKNOWN: &str = "unknown";

/// One `[[claims.question]]` table. `deploy/reference.toml` describes each key.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    pub(crate) field: String,
    pub(crate) prompt: Sentence,
    #[serde(rename = "type")]
    pub(crate) kind: Kind,
    choices: Option<Choices>,
    #[serde(default, skip_serializing)]
    on: BTreeMap<String, FollowUp>,
}

#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    YesNo,
    /// Today or earlier.
    Date,
    /// Today or later.
    FutureDate,
    Amount,
    Choice,
    Text,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "expected a string, or a table with a string for each language"
)]
pub(crate) enum Sentence {
    Single(String),
    ByLanguage(BTreeMap<String, String>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "expected a list of names, or a table with a list of phrases for each name"
)]
enum Choices {
    Names(Vec<String>),
    Phrases(BTreeMap<String, Vec<String>>),
}

/// What follows an answer.
#[derive(Debug, Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct FollowUp {
    pub say: Option<Sentence>,
    /// The `field` of a question.
    ask: Option<String>,
    /// The name of a desk.
    pub transfer: Option<String>,
}

impl Sentence {
    /// `language` must be one that [`Self::validate`] got.
    pub fn get_text(&self, language: &str) -> &str {
        match self {
            Self::Single(text) => text.trim(),
            Self::ByLanguage(texts) => texts[language].trim(),
        }
    }

    fn validate(&self, languages: &[&str]) -> Result<()> {
        let has_every_language = match self {
            Self::Single(_) => languages.len() == 1,
            Self::ByLanguage(texts) => languages.iter().all(|tag| texts.contains_key(*tag)),
        };
        ensure!(
            has_every_language,
            "expected a table with a string for each of the languages {languages:?}"
        );
        for text in languages.iter().map(|tag| self.get_text(tag)) {
            ensure!(text.contains(char::is_alphanumeric), "it has no words");
            ensure!(!text.contains(['{', '}']), "it cannot have placeholders");
            ensure!(
                text.chars().count() <= MAX_SENTENCE_CHARACTERS,
                "it has over {MAX_SENTENCE_CHARACTERS} characters"
            );
        }
        Ok(())
    }
}

impl Question {
    /// Identifies everything on which the meaning of an answer depends.
    pub(crate) fn compute_digest(&self) -> u32 {
        xxhash_rust::xxh3::xxh3_64(serde_json::json!(self).to_string().as_bytes()) as u32
    }

    /// Lists the words of each phrase that selects a choice, with that choice's name. The name is one of its phrases.
    fn list_phrases(&self) -> Vec<(Vec<String>, &str)> {
        let choices = match &self.choices {
            None => Vec::new(),
            Some(Choices::Names(names)) => Vec::from_iter(names.iter().map(|name| (name, &[][..]))),
            Some(Choices::Phrases(table)) => {
                Vec::from_iter(table.iter().map(|(name, phrases)| (name, &phrases[..])))
            }
        };
        let phrases = choices.into_iter().flat_map(|(name, phrases)| {
            (phrases.iter().chain([name])).map(|phrase| (split_words(phrase), name.as_str()))
        });
        phrases.collect()
    }

    /// `value` is null if the caller gave no answer.
    pub(crate) fn find_follow_up(&self, value: &Value) -> Option<&FollowUp> {
        let key = match value {
            Value::Null => return self.on.get(UNKNOWN),
            Value::Bool(true) => "yes",
            Value::Bool(false) => "no",
            Value::String(name) if self.kind == Kind::Choice => name,
            _ => ANSWERED,
        };
        self.on.get(key).or(self.on.get(ANSWERED))
    }

    fn iter_next_fields(&self) -> impl Iterator<Item = &str> {
        self.on
            .values()
            .filter_map(|follow_up| follow_up.ask.as_deref())
    }

    fn validate(&self, questions: &[Self], languages: &[&str]) -> Result<()> {
        ensure!(
            (1..=MAX_FIELD_LENGTH).contains(&self.field.len())
                && (self.field.bytes())
                    .all(|byte| byte.is_ascii_alphanumeric() || b"_-".contains(&byte)),
            "`field` must consist of 1 to {MAX_FIELD_LENGTH} letters, digits, `-` and `_`"
        );
        let field_count = questions
            .iter()
            .filter(|other| other.field == self.field)
            .count();
        ensure!(field_count == 1, "another question has this `field`");
        self.prompt.validate(languages).context("`prompt`")?;
        check_composition(&serde_json::json!(self.choices).to_string()).context("`choices`")?;
        let phrases = self.list_phrases();
        let mut keys = Vec::from_iter(phrases.iter().map(|(_, name)| *name));
        keys.dedup();
        match self.kind {
            Kind::Choice => ensure!(keys.len() >= 2, "`choices` must have at least two entries"),
            _ => ensure!(
                self.choices.is_none(),
                "`choices` needs `type = \"choice\"`"
            ),
        }
        for (words, name) in &phrases {
            ensure!(
                ![ANSWERED, UNKNOWN].contains(name),
                "`choices`: the name {name:?} is reserved"
            );
            ensure!(
                !words.is_empty(),
                "`choices`: {name:?} has a phrase without words"
            );
            if let Some((_, other)) = phrases
                .iter()
                .find(|other| other.0 == *words && other.1 != *name)
            {
                bail!(
                    "`choices`: {name:?} and {other:?} share the phrase {:?}",
                    words.join(" ")
                );
            }
        }
        if self.kind == Kind::YesNo {
            keys = vec!["yes", "no"];
        }
        keys.extend([ANSWERED, UNKNOWN]);
        for (key, follow_up) in &self.on {
            ensure!(
                keys.contains(&key.as_str()),
                "`on.{key}`: the key must be one of {keys:?}"
            );
            (follow_up
                .say
                .iter()
                .try_for_each(|say| say.validate(languages)))
            .with_context(|| format!("`on.{key}.say`"))?;
            let Some(field) = &follow_up.ask else {
                continue;
            };
            ensure!(
                follow_up.transfer.is_none(),
                "`on.{key}` has both `ask` and `transfer`, which ends the questions"
            );
            // Every path is then finite, and every question is on one.
            ensure!(
                (questions
                    .iter()
                    .skip_while(|other| other.field != self.field)
                    .skip(1))
                .any(|other| other.field == *field),
                "`on.{key}.ask`: no question after this one has the field {field:?}"
            );
        }
        Ok(())
    }
}

/// A valid list of questions.
#[derive(Debug, Clone, Default)]
pub(crate) struct Questions(Vec<Question>);

impl Questions {
    pub fn new(questions: Vec<Question>, languages: &[&str]) -> Result<Self> {
        ensure!(
            questions.len() <= MAX_QUESTION_COUNT,
            "`claims.question`: there are over {MAX_QUESTION_COUNT} questions"
        );
        for question in &questions {
            (question.validate(&questions, languages)).with_context(|| {
                format!("`claims.question` with the field {:?}", question.field)
            })?;
        }
        Ok(Self(questions))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn find_by_digest(&self, digest: u32) -> Option<&Question> {
        self.0
            .iter()
            .find(|question| question.compute_digest() == digest)
    }

    /// Returns the first question that `answers` lead to and lack. The target of an `ask` is asked only through it.
    pub fn find_next(&self, answers: &[(String, Value)]) -> Option<&Question> {
        let is_target = |field: &str| {
            self.0
                .iter()
                .flat_map(Question::iter_next_fields)
                .any(|target| target == field)
        };
        let mut roots = self.0.iter().filter(|question| !is_target(&question.field));
        roots.find_map(|mut question| {
            while let Some((_, value)) = answers.iter().find(|(field, _)| *field == question.field)
            {
                let field = question.find_follow_up(value)?.ask.as_ref()?;
                question = self.0.iter().find(|other| other.field == *field)?;
            }
            Some(question)
        })
    }

    /// Lists each `transfer`, after the key that an error should name.
    pub fn list_desks(&self) -> Vec<(String, &str)> {
        let desks = self.0.iter().flat_map(|question| {
            question.on.iter().filter_map(|(key, follow_up)| {
                let key = format!("claims.question.{}.on.{key}.transfer", question.field);
                Some((key, follow_up.transfer.as_deref()?))
            })
        });
        desks.collect()
    }

    pub fn iter_sentences(&self) -> impl Iterator<Item = &Sentence> {
        self.0.iter().flat_map(|question| {
            (question
                .on
                .values()
                .filter_map(|follow_up| follow_up.say.as_ref()))
            .chain([&question.prompt])
        })
    }
}
