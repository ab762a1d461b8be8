//! What the cluster file's `[claims]` table changes in the dialogue: its languages and its questions.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result, ensure};
use jiff::tz::TimeZone;
use kiln_agent::Prompts;
use kiln_protocol::DEFAULT_LANGUAGE;
use serde::Deserialize;

use crate::language::{Language, LanguageSources, Text};
use crate::questions::{Question, Questions};

/// The dialogue's keys of `[claims]`. `deploy/reference.toml` describes them.
#[derive(Debug, Clone, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DialogueSettings {
    #[serde(rename = "question")]
    questions: Vec<Question>,
    #[serde(rename = "language")]
    languages: BTreeMap<String, LanguageFiles>,
    time_zone: Option<String>,
}

#[derive(Debug, Clone, Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct LanguageFiles {
    templates_file: Option<PathBuf>,
    grammar_file: Option<PathBuf>,
    consent_grammar_file: Option<PathBuf>,
}

impl LanguageFiles {
    fn load_language(&self, tag: &str, directory: &Path) -> Result<Language> {
        let read_file = |path: &Option<PathBuf>| {
            let path = path.as_ref().map(|path| directory.join(path));
            let text = path.map(|path| {
                std::fs::read_to_string(&path)
                    .with_context(|| format!("cannot read {}", path.display()))
            });
            text.transpose()
        };
        let sources = LanguageSources {
            templates: read_file(&self.templates_file)?,
            grammar: read_file(&self.grammar_file)?,
            consent_grammar: read_file(&self.consent_grammar_file)?,
        };
        Language::parse(tag, &sources)
    }
}

/// The validated languages and questions of a [`ClaimsAgent`](crate::ClaimsAgent).
#[derive(Debug)]
pub struct Definition {
    /// Calls start in the first.
    pub(crate) languages: Vec<Language>,
    pub(crate) questions: Questions,
    /// Determines "today".
    pub(crate) time_zone: TimeZone,
}

impl Definition {
    /// Returns English without questions.
    pub fn get_default() -> &'static Arc<Self> {
        static DEFAULT: LazyLock<Arc<Definition>> = LazyLock::new(|| {
            let definition = Definition::load(DialogueSettings::default(), None, Path::new(""));
            Arc::new(definition.expect("the built-in language is valid"))
        });
        &DEFAULT
    }

    /// Loads the files that `settings` names, relative to `directory`. Calls start in `first_language`, or else in English.
    pub fn load(
        mut settings: DialogueSettings,
        first_language: Option<&str>,
        directory: &Path,
    ) -> Result<Self> {
        let first_tag = first_language.unwrap_or(DEFAULT_LANGUAGE);
        // "es-MX" uses the files of "es" unless it has its own.
        let primary_tag = first_tag.split('-').next().unwrap_or_default();
        let first_files = (settings.languages.remove(first_tag))
            .or_else(|| settings.languages.remove(primary_tag));
        ensure!(
            first_files.is_some() || primary_tag == DEFAULT_LANGUAGE,
            "the agent's `language` is {first_tag:?}, but there is no [claims.language.{primary_tag}]"
        );
        let all_files = std::iter::once((first_tag.to_owned(), first_files.unwrap_or_default()))
            .chain(settings.languages);
        let languages = all_files
            .map(|(tag, files)| {
                (files.load_language(&tag, directory))
                    .with_context(|| format!("`claims.language.{tag}`"))
            })
            .collect::<Result<Vec<_>>>()?;
        let tags = Vec::from_iter(languages.iter().map(Language::get_tag));
        Ok(Self {
            questions: Questions::new(settings.questions, &tags)?,
            time_zone: (settings.time_zone.as_deref())
                .map_or_else(|| Ok(TimeZone::system()), TimeZone::get)
                .context("`claims.time_zone`")?,
            languages,
        })
    }

    /// Lists the desk of each question's `transfer`, after the key that names it.
    pub fn list_desks(&self) -> Vec<(String, &str)> {
        self.questions.list_desks()
    }

    /// Lists the sentences of the first language, with their `{placeholders}`.
    pub fn list_templates(&self) -> Vec<&str> {
        let language = &self.languages[0];
        let sentences = self
            .questions
            .iter_sentences()
            .map(|sentence| sentence.get_text(language.get_tag()));
        language.iter_templates().chain(sentences).collect()
    }

    pub(crate) fn build_prompts(&self) -> Prompts {
        let mut all_prompts = self.languages.iter().map(|language| {
            let others = self
                .languages
                .iter()
                .filter(|other| other.get_tag() != language.get_tag());
            let mut sentences = vec![language.get_text(Text::Introduction)];
            sentences.extend(others.map(|other| other.get_text(Text::LanguageOffer)));
            sentences.push(language.get_text(Text::PolicyQuestion));
            Prompts {
                greeting: sentences.join(" "),
                line_fault: Some(language.get_text(Text::LineFault).into()),
                ..language.get_prompts().clone()
            }
        });
        let first = all_prompts.next().expect("a definition has a language");
        Prompts {
            translations: all_prompts.collect(),
            templates: self
                .list_templates()
                .into_iter()
                .map(String::from)
                .collect(),
            ..first
        }
    }
}
