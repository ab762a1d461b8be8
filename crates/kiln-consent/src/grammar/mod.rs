//! Classifies a caller's whole answer by the phrases that it consists of.

mod words;

use std::sync::{Arc, LazyLock};

use serde::Serialize;

pub(crate) use self::words::split_words;
use crate::pattern::{
    Input, MAX_WORD_COUNT, Offsets, Pattern, filter_offsets, iter_offsets, parse_rules,
};

/// What an answer means for a request for consent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum PhraseClass {
    /// At least one approval phrase, and otherwise only courtesies, interjections and fillers.
    Approval,
    /// A refusal phrase, whatever follows it.
    Refusal,
    /// At least one courtesy, and otherwise only interjections and fillers; or no word. It neither approves nor withdraws.
    Courtesy,
    /// Anything else, such as a question or a condition.
    Other,
}

/// A grammar's text is invalid.
#[derive(Debug, thiserror::Error)]
#[error("grammar rule {rule:?} is invalid: {cause}")]
pub struct GrammarError {
    pub(crate) rule: String,
    pub(crate) cause: String,
}

/// The phrases of one language. A clone shares them.
#[derive(Clone)]
pub struct Grammar {
    approval: Option<Arc<Pattern>>,
    amount: Option<Arc<Pattern>>,
    unit: Option<Arc<Pattern>>,
    refusal: Option<Arc<Pattern>>,
    courtesy: Option<Arc<Pattern>>,
    interjection: Option<Arc<Pattern>>,
    filler: Option<Arc<Pattern>>,
    other: Option<Arc<Pattern>>,
}

impl std::fmt::Debug for Grammar {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_struct("Grammar").finish_non_exhaustive()
    }
}

impl Grammar {
    /// The text of the default grammar.
    pub const ENGLISH: &str = include_str!("english.grammar");

    /// Returns the default grammar.
    pub fn get_english() -> &'static Self {
        static GRAMMAR: LazyLock<Grammar> =
            LazyLock::new(|| Grammar::parse(Grammar::ENGLISH).expect("english.grammar is valid"));
        &GRAMMAR
    }

    /// Parses the notation that `docs/agents.md` describes.
    pub fn parse(text: &str) -> Result<Self, GrammarError> {
        let mut rules = parse_rules(text, split_words)?;
        if let Some(name) = ["approval", "refusal"]
            .into_iter()
            .find(|name| !rules.contains_key(name))
        {
            return Err(GrammarError {
                rule: name.into(),
                cause: "it is missing".into(),
            });
        }
        Ok(Self {
            approval: rules.remove("approval"),
            amount: rules.remove("amount"),
            unit: rules.remove("unit"),
            refusal: rules.remove("refusal"),
            courtesy: rules.remove("courtesy"),
            interjection: rules.remove("interjection"),
            filler: rules.remove("filler"),
            other: rules.remove("other"),
        })
    }

    /// Classifies `answer`. An approval may repeat a number of `terms`, and no other number.
    pub fn classify(&self, answer: &str, terms: &str) -> PhraseClass {
        self.classify_answer(answer, terms, None).0
    }

    /// Returns whether `terms` name a unit, and `words` name one that `terms` lack.
    fn has_other_unit(&self, words: &[String], terms: &[String]) -> bool {
        let is_unit = |word: &String| {
            (self.unit.as_ref())
                .is_some_and(|unit| unit.is_match(&Input::new([word.as_str()].into_iter())))
        };
        terms.iter().any(is_unit)
            && (words.iter()).any(|word| is_unit(word) && !terms.contains(word))
    }

    /// Classifies `answer`, and returns whether it has a number that it may repeat. If the question asked
    /// for `amount`, that is the only such number, and is an approval phrase by itself.
    pub(crate) fn classify_answer(
        &self,
        answer: &str,
        terms: &str,
        amount: Option<&str>,
    ) -> (PhraseClass, bool) {
        let mut words = split_words(answer);
        let has_other_unit = self.has_other_unit(&words, &split_words(terms));
        let (terms, asks_amount) = (split_words(amount.unwrap_or(terms)), amount.is_some());
        let is_truncated = words.len() > MAX_WORD_COUNT;
        words.truncate(MAX_WORD_COUNT);
        words::replace_spelled_numbers(&mut words, &terms);
        let mut input = Input::new(words.iter().map(String::as_str));
        input.number_offsets = filter_offsets((1 << words.len()) - 1, |offset| {
            words[offset].starts_with(char::is_numeric) && terms.contains(&words[offset])
        });
        input.filler_offsets = (self.filler.iter())
            .flat_map(|filler| filler.iter_matches(&input))
            .flatten()
            .fold(0, |offsets, offset| offsets | 1 << offset);
        let find_ends = |rule: &Option<Arc<Pattern>>, starts: Offsets| {
            rule.as_ref()
                .map_or(0, |pattern| pattern.find_ends(&input, starts))
        };
        let find_approval_ends = |starts: Offsets| {
            let amount_ends =
                (starts & input.number_offsets) << 1 | find_ends(&self.amount, starts);
            find_ends(&self.approval, starts) | if asks_amount { amount_ends } else { 0 }
        };
        let find_courtesy_ends = |starts| find_ends(&self.courtesy, starts);
        let find_accepted_ends = |starts| {
            find_approval_ends(starts)
                | find_courtesy_ends(starts)
                | find_ends(&self.interjection, starts)
                | find_ends(&self.filler, starts)
        };
        // Returns the offsets that any number of accepted phrases reach from `starts`.
        let find_boundaries = |starts: Offsets| {
            let (mut reached, mut frontier) = (starts, starts);
            while frontier != 0 {
                frontier = find_accepted_ends(frontier) & !reached;
                reached |= frontier;
            }
            reached
        };

        let boundaries = find_boundaries(1);
        // The longest phrase at an offset wins, so "no problem" is not "no".
        let begins_refusal = |offset: usize| {
            let start = 1 << offset;
            let refusal_ends = find_ends(&self.refusal, start);
            refusal_ends != 0
                && refusal_ends.leading_zeros()
                    <= (find_accepted_ends(start) | find_ends(&self.other, start)).leading_zeros()
        };
        let end: Offsets = 1 << words.len();
        let class = if iter_offsets(boundaries).any(begins_refusal) {
            PhraseClass::Refusal
        } else if boundaries & end == 0
            || is_truncated
            || has_other_unit
            || answer.contains(['?', '¿', '？', '؟'])
            || find_ends(&self.other, end - 1) != 0
        {
            PhraseClass::Other
        } else if words.is_empty() {
            PhraseClass::Courtesy
        } else if find_boundaries(find_approval_ends(boundaries)) & end != 0 {
            PhraseClass::Approval
        } else if find_boundaries(find_courtesy_ends(boundaries)) & end != 0 {
            PhraseClass::Courtesy
        } else {
            PhraseClass::Other
        };
        (class, input.number_offsets != 0)
    }
}
