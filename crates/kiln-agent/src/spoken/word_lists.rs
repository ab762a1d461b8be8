//! The turn policy's word lists, as a file has them.

use kiln_protocol::worker::WordLists;
use serde::Deserialize;

/// The keys of `english_word_lists.toml`. Each is a list of words, separated by spaces.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WordListTexts {
    determiners: String,
    connectives: String,
    subjects: String,
    subordinators: String,
    auxiliaries: String,
    prepositions: String,
    polar_answers: String,
    backchannels: String,
    one_digit: String,
    two_digits: String,
    tens: String,
    date_prefixes: String,
}

fn split_list(words: &str) -> Vec<String> {
    words.split_whitespace().map(str::to_lowercase).collect()
}

impl From<WordListTexts> for WordLists {
    /// Builds lists in which a number may have any length.
    fn from(texts: WordListTexts) -> Self {
        Self {
            determiners: split_list(&texts.determiners),
            connectives: split_list(&texts.connectives),
            subjects: split_list(&texts.subjects),
            subordinators: split_list(&texts.subordinators),
            auxiliaries: split_list(&texts.auxiliaries),
            prepositions: split_list(&texts.prepositions),
            polar_answers: split_list(&texts.polar_answers),
            backchannels: split_list(&texts.backchannels),
            digit_counts: [(&texts.one_digit, 1), (&texts.two_digits, 2)]
                .into_iter()
                .flat_map(|(words, count)| {
                    split_list(words).into_iter().map(move |word| (word, count))
                })
                .collect(),
            tens: split_list(&texts.tens),
            date_prefixes: split_list(&texts.date_prefixes),
            number_length: 0,
        }
    }
}

/// Returns lists for English in which a number may have any length.
pub fn build_english_word_lists() -> WordLists {
    let texts = toml::from_str::<WordListTexts>(include_str!("english_word_lists.toml"));
    texts.expect("the built-in lists are valid").into()
}
