//! The fixed prompts by name, as configuration files and workers give them.

use std::collections::BTreeMap;

use kiln_protocol::worker::AgentDescription;

use crate::{Prompts, WordLists};

/// A table of prompts is invalid.
#[derive(Debug, thiserror::Error)]
pub enum PromptError {
    /// No prompt has this name.
    #[error("unknown prompt {0:?}")]
    UnknownName(String),
    /// The table has no `greeting`.
    #[error("`greeting` is required")]
    MissingGreeting,
}

impl Prompts {
    /// Builds prompts from `texts`, whose keys are the field names. Only `greeting` has no default.
    pub fn from_texts<'a>(
        texts: impl IntoIterator<Item = (&'a String, &'a String)>,
    ) -> Result<Self, PromptError> {
        let (mut prompts, mut has_greeting) = (Self::with_greeting(""), false);
        for (name, text) in texts {
            if name == "line_fault" {
                prompts.line_fault = Some(text.clone());
                continue;
            }
            let field = prompts
                .list_fields()
                .into_iter()
                .find(|(field_name, _)| field_name == name);
            field
                .ok_or_else(|| PromptError::UnknownName(name.clone()))?
                .1
                .clone_from(text);
            has_greeting |= name == "greeting";
        }
        has_greeting
            .then_some(prompts)
            .ok_or(PromptError::MissingGreeting)
    }

    /// Builds the prompts that a worker has declared.
    pub fn from_description(description: &AgentDescription) -> Result<Self, PromptError> {
        let build_prompts =
            |language: &str, texts, word_lists: &Option<WordLists>, line_fault: &Option<String>| {
                let prompts = Self::from_texts(texts)?;
                Ok(Self {
                    language: language.into(),
                    word_lists: word_lists.clone().unwrap_or(prompts.word_lists),
                    line_fault: line_fault.clone().or(prompts.line_fault),
                    ..prompts
                })
            };
        let translations = (description.translations.iter()).map(|(tag, texts)| {
            build_prompts(tag, &texts.prompts, &texts.word_lists, &texts.line_fault)
        });
        let language = (description.language.as_deref()).unwrap_or(kiln_protocol::DEFAULT_LANGUAGE);
        Ok(Self {
            translations: translations.collect::<Result<_, _>>()?,
            ..build_prompts(
                language,
                &description.prompts,
                &description.word_lists,
                &description.line_fault,
            )?
        })
    }

    /// Returns the texts other than `line_fault` by their field names.
    pub fn list_texts(&self) -> BTreeMap<String, String> {
        self.clone()
            .list_fields()
            .map(|(name, text)| (name.into(), std::mem::take(text)))
            .into()
    }

    fn list_fields(&mut self) -> [(&'static str, &mut String); 7] {
        [
            ("greeting", &mut self.greeting),
            ("filler", &mut self.filler),
            ("still_there", &mut self.still_there),
            ("say_again", &mut self.say_again),
            ("transfer", &mut self.transfer),
            ("transfer_failed", &mut self.transfer_failed),
            ("goodbye", &mut self.goodbye),
        ]
    }
}
