//! Loads a language from its files, and refuses one on which the dialogue's safety cannot rely.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use kiln_agent::pattern::parse_rules;
use kiln_agent::spoken::{Currency, WordListTexts, find_digit_runs};
use kiln_agent::{Prompts, Template};
use kiln_consent::{Grammar, PhraseClass, Script};
use kiln_protocol::dialogue::{Action, ConsentRequest};
use serde::de::DeserializeOwned;
use toml::Table;

use super::number::POLICY_DIGITS;
use super::readings::Readings;
use super::{Language, OFFER_TEMPLATES, Rule, Text, Utterance};

const ENGLISH_TEMPLATES: &str = include_str!("english.toml");
const ENGLISH_GRAMMAR: &str = include_str!("english.grammar");
/// The caller can qualify a yes until its announcement ends.
const MIN_ANNOUNCEMENT_WORDS: usize = 4;
/// No grammar has this word, so it stands for any qualification of an answer.
const FOREIGN_WORD: &str = "xqzw";

/// The contents of a language's files. English has a built-in default for each file, and for each entry of `templates`.
#[derive(Debug, Clone, Default)]
pub(crate) struct LanguageSources {
    /// TOML with the entries of `english.toml`, and the tables `prompts`, `consent`, `word_lists` and `numbers`.
    pub templates: Option<String>,
    /// The rules of `english.grammar`.
    pub grammar: Option<String>,
    /// The platform's grammar of answers to an offer.
    pub consent_grammar: Option<String>,
}

impl Language {
    /// Parses and validates the language with the BCP 47 `tag`.
    pub fn parse(tag: &str, sources: &LanguageSources) -> Result<Self> {
        let is_english = tag.split('-').next() == Some("en");
        for (key, source) in [
            ("templates_file", &sources.templates),
            ("grammar_file", &sources.grammar),
            ("consent_grammar_file", &sources.consent_grammar),
        ] {
            ensure!(is_english || source.is_some(), "`{key}` is required");
            check_composition(source.as_deref().unwrap_or_default())
                .with_context(|| format!("`{key}`"))?;
        }
        let patterns = parse_patterns(sources.grammar.as_deref().unwrap_or(ENGLISH_GRAMMAR));
        let language = Self {
            patterns: patterns.context("`grammar_file`")?,
            consent_grammar: sources.consent_grammar.clone(),
            ..parse_templates(tag, is_english, sources).context("`templates_file`")?
        };
        language.check_texts().context("`templates_file`")?;
        language.check_answers().context("`grammar_file`")?;
        language.check_consent()?;
        Ok(language)
    }

    fn check_texts(&self) -> Result<()> {
        let list_words = |text| Vec::from_iter(self.get_text(text).split_whitespace());
        for (text, expected) in [
            (Text::DigitNames, 10),
            (Text::MonthNames, 12),
            (Text::CurrencyNames, 3),
        ] {
            let (name, count) = (text.get_name(), list_words(text).len());
            ensure!(
                count == expected,
                "`{name}` has {count} words, expected {expected}"
            );
        }
        let digits = Utterance::parse(self, self.get_text(Text::DigitNames));
        ensure!(
            (digits.find_values(find_digit_runs).first())
                .is_some_and(|run| run.value == "0123456789"),
            "`numbers` does not read `digit_names` as the digits 0 to 9"
        );
        for text in [
            Text::ClaimAnnouncement,
            Text::CancellationAnnouncement,
            Text::ContactAnnouncement,
            Text::OfferAnnouncement,
        ] {
            ensure!(
                list_words(text).len() >= MIN_ANNOUNCEMENT_WORDS,
                "`{}` has under {MIN_ANNOUNCEMENT_WORDS} words, which leaves the caller no time to object",
                text.get_name()
            );
        }
        for text in [Text::Introduction, Text::SafetyAdvice, Text::Referral] {
            ensure!(
                self.get_text(text)
                    .contains(self.get_text(Text::EmergencyNumber)),
                "`{}` lacks the `emergency_number`",
                text.get_name()
            );
        }
        Ok(())
    }

    /// Lists a plain yes first, and then turns that must never count as one.
    fn list_sample_answers(&self) -> [String; 6] {
        let [yes, no] = [Text::YesWord, Text::NoWord].map(|text| self.get_text(text));
        [
            yes.into(),
            no.into(),
            FOREIGN_WORD.into(),
            format!("{yes} {no}"),
            format!("{yes} {FOREIGN_WORD}"),
            format!("{FOREIGN_WORD} {yes}"),
        ]
    }

    fn check_answers(&self) -> Result<()> {
        use Rule::*;
        let answers = self.list_sample_answers();
        let matches = |rule, index: usize| Utterance::parse(self, &answers[index]).matches(rule);
        for rule in [
            ClaimYes,
            SeparateClaimYes,
            PayoutYes,
            CancellationYes,
            ContactYes,
            OfferRemark,
        ] {
            let name = rule.get_name();
            ensure!(
                matches(rule, 0),
                "the rule `{name}` does not match the `yes_word` {:?}",
                answers[0]
            );
            if let Some(index) = (1..answers.len()).find(|index| matches(rule, *index)) {
                bail!(
                    "the rule `{name}` matches {:?}; it must match only a whole yes, from `^` to `$`",
                    answers[index]
                );
            }
        }
        for rule in [PlainNo, SeparateClaimNo, CancellationNo] {
            ensure!(
                matches(rule, 1) && !matches(rule, 0),
                "the rule `{}` must match the `no_word` and not the `yes_word`",
                rule.get_name()
            );
        }
        Ok(())
    }

    fn check_consent(&self) -> Result<()> {
        let grammar = (self.consent_grammar.as_deref())
            .map_or(Ok(Grammar::get_english().clone()), Grammar::parse);
        let (grammar, answers) = (
            grammar.context("`consent_grammar_file`")?,
            self.list_sample_answers(),
        );
        let classes = answers
            .each_ref()
            .map(|answer| grammar.classify(answer, ""));
        ensure!(
            classes[..2] == [PhraseClass::Approval, PhraseClass::Refusal]
                && !classes[2..].contains(&PhraseClass::Approval),
            "`consent_grammar_file`: the `yes_word` alone must be an `approval`, and the `no_word` a `refusal`; {answers:?} are {classes:?}"
        );
        let script = Script::new(&ConsentRequest {
            action: Action {
                arguments: r#"{"amount": 2400}"#.into(),
                business_key: Some("claim".into()),
                ..Default::default()
            },
            templates: self.render_consent_templates(Currency::Gbp),
            grammar: self.consent_grammar.clone(),
            ..Default::default()
        });
        ensure!(
            script.context("`templates_file`")?.get_amount().is_some(),
            "`templates_file`: `offer_terms` must have {{amount}} as a word of its own"
        );
        Ok(())
    }
}

/// A transcript has "í" as one character, so a word with a combining accent would never match.
pub(crate) fn check_composition(text: &str) -> Result<()> {
    ensure!(
        !text.contains(|character| ('\u{300}'..='\u{36f}').contains(&character)),
        "it has combining accents; save it as composed Unicode (NFC)"
    );
    Ok(())
}

fn parse_patterns(grammar: &str) -> Result<Vec<kiln_agent::pattern::Pattern>> {
    let rules = parse_rules(grammar, |word| vec![word.to_lowercase()])?;
    let names = Vec::from_iter(Rule::ALL.iter().map(|rule| rule.get_name()));
    let missing = Vec::from_iter(
        names
            .iter()
            .filter(|name| !rules.contains_key(name.as_str())),
    );
    ensure!(missing.is_empty(), "these rules are missing: {missing:?}");
    Ok(Vec::from_iter(
        names.iter().map(|name| (*rules[name.as_str()]).clone()),
    ))
}

fn take_table<T: DeserializeOwned>(file: &mut Table, key: &str) -> Result<Option<T>> {
    let value = file.remove(key).map(|value| value.try_into()).transpose();
    value.map_err(|error: toml::de::Error| anyhow::anyhow!("`{key}`: {}", error.message()))
}

/// Returns the names in the braces of `template`. An unmatched brace is a name that no template has.
fn list_placeholders(template: &str) -> BTreeSet<&str> {
    let parts = template.split('{').skip(1);
    let names = parts.map(|part| part.split_once('}').map_or("{", |(name, _)| name));
    let has_stray_brace = template.matches('}').count() > template.matches('{').count();
    names.chain(has_stray_brace.then_some("}")).collect()
}

/// Checks that `texts` has only keys of `defaults`, with their placeholders, and unless `is_partial` all of them.
fn check_entries(
    prefix: &str,
    texts: &BTreeMap<String, String>,
    defaults: &BTreeMap<String, String>,
    is_partial: bool,
) -> Result<()> {
    for (name, text) in texts {
        let default = defaults
            .get(name)
            .with_context(|| format!("unknown key `{prefix}{name}`"))?;
        ensure!(!text.trim().is_empty(), "`{prefix}{name}` is empty");
        let (found, expected) = (list_placeholders(text), list_placeholders(default));
        if let Some(placeholder) = found.difference(&expected).next() {
            bail!(
                "`{prefix}{name}` has the unknown placeholder {placeholder:?}; its placeholders are {expected:?}"
            );
        } else if let Some(placeholder) = expected.difference(&found).next() {
            bail!("`{prefix}{name}` lacks {{{placeholder}}}, which the caller must hear");
        }
    }
    let missing = defaults.keys().filter(|name| !texts.contains_key(*name));
    let missing = Vec::from_iter(missing.map(|name| format!("{prefix}{name}")));
    ensure!(
        is_partial || missing.is_empty(),
        "these keys are missing: {missing:?}"
    );
    Ok(())
}

/// Returns a language without its grammars.
fn parse_templates(tag: &str, is_english: bool, sources: &LanguageSources) -> Result<Language> {
    let mut file: Table = toml::from_str(sources.templates.as_deref().unwrap_or_default())?;
    let word_lists: Option<WordListTexts> = take_table(&mut file, "word_lists")?;
    let readings: Option<BTreeMap<String, String>> = take_table(&mut file, "numbers")?;
    ensure!(
        is_english || word_lists.is_some(),
        "the table `word_lists` is missing"
    );
    ensure!(
        is_english != readings.is_some(),
        "the table `numbers` is required for each language but English, which has none"
    );

    let mut prompt_texts = take_table(&mut file, "prompts")?.unwrap_or_default();
    let mut default_prompts = Prompts::with_greeting("").list_texts();
    default_prompts.remove("greeting");
    check_entries("prompts.", &prompt_texts, &default_prompts, is_english)?;

    let mut consent_templates: BTreeMap<String, String> =
        take_table(&mut file, "consent")?.unwrap_or_default();
    let default_consent = (Template::ALL.iter())
        .filter(|template| OFFER_TEMPLATES.iter().all(|(other, _)| other != *template))
        .map(|template| (template.get_name().into(), template.get_default().into()));
    let default_consent = BTreeMap::from_iter(default_consent);
    check_entries("consent.", &consent_templates, &default_consent, is_english)?;
    // With another grammar, the platform omits a question whose template the request lacks.
    if sources.consent_grammar.is_some() {
        consent_templates = default_consent
            .into_iter()
            .chain(consent_templates)
            .collect();
    }

    let mut overrides = BTreeMap::new();
    for name in Vec::from_iter(file.keys().cloned()) {
        overrides.extend(take_table(&mut file, &name)?.map(|text| (name, text)));
    }
    let mut texts: BTreeMap<String, String> = toml::from_str(ENGLISH_TEMPLATES)?;
    check_entries("", &overrides, &texts, is_english)?;
    texts.extend(overrides);

    prompt_texts.insert("greeting".into(), String::new());
    let mut prompts = Prompts::from_texts(&prompt_texts)?;
    prompts.language = tag.into();
    prompts.word_lists = word_lists.map_or(prompts.word_lists, Into::into);
    prompts.word_lists.number_length = POLICY_DIGITS as u32;
    Ok(Language {
        templates: Vec::from_iter(Text::ALL.iter().map(|text| texts[&text.get_name()].clone())),
        patterns: Vec::new(),
        prompts,
        consent_templates,
        consent_grammar: None,
        readings: readings.map(Readings::new),
    })
}
