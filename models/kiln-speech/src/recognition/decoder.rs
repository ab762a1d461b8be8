//! Finds the best words in the log-probabilities of a CTC model.
//!
//! The search favours runs of number words, so that "six two eight" is not "six to eight". A run has
//! an entry cost, so a lone homophone in a sentence stays. `journal/recognizer.md` has the tuning.

use std::ops::Range;

use crate::synthesis::{NUMBER_WORDS, TENS};

/// The bonus of a digit where the model hears some token, in nats. A constant one would insert digits
/// in pauses.
const SUBSTITUTION_BONUS: f32 = 4.0;
/// The cost of any other number word, relative to a digit.
const COMPOUND_COST: f32 = 3.0;
/// The entry cost of a run among other words.
const RUN_COST: f32 = 4.0;
/// Words that are all numbers replace the best words if they win with this cost for each other token,
/// and there are at least this many of them.
const DICTATION_TESTS: [(f32, usize); 2] = [(6.0, 3), (3.0, 2)];
const OTHER_NUMBER_WORDS: [&str; 3] = ["double", "triple", "hundred"];
/// Words that people say among digits. No digit replaces one that is more likely than not.
const DICTATION_WORDS: [&str; 18] = [
    "oh", "o", "is", "it", "it's", "that's", "and", "then", "no", "not", "sorry", "so", "yes",
    "yeah", "okay", "um", "uh", "number",
];
const BEAM_WIDTH: usize = 16;

/// Whether the caller dictates digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Dictation {
    Unlikely,
    Possible,
    Expected,
}

#[derive(Clone, Copy)]
struct SearchCosts {
    run_entry: f32,
    other_token: f32,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct DecodedWord {
    pub text: String,
    /// The rows of its tokens.
    pub positions: Range<usize>,
    /// That of its least likely token.
    pub probability: f32,
}

#[derive(Clone, Copy)]
struct Hypothesis<'a> {
    score: f32,
    /// The index of the hypothesis that it extends, in the previous position's beam.
    parent_index: usize,
    token_id: usize,
    is_in_number: bool,
    /// The rest of the current number word.
    pending_ids: &'a [usize],
}

pub(super) struct Decoder {
    /// A token that starts a word starts with a space. The id after the last is the blank.
    tokens: Vec<String>,
    /// Each spelling of a number word, and its bonus.
    number_words: Vec<(Vec<usize>, f32)>,
}

/// Returns the digits, and then the other number words.
fn iter_number_words() -> impl Iterator<Item = &'static str> {
    NUMBER_WORDS
        .into_iter()
        .chain(TENS)
        .chain(OTHER_NUMBER_WORDS)
}

fn keep_best_token(row: &mut [f32]) {
    let best = row.iter().copied().fold(f32::MIN, f32::max);
    for value in row.iter_mut().filter(|value| **value < best) {
        *value = f32::NEG_INFINITY;
    }
}

/// Returns the shortest sequences of token ids that spell `text`.
fn find_spellings(tokens: &[String], text: &str) -> Vec<Vec<usize>> {
    let mut spellings = Vec::from_iter(text.is_empty().then(Vec::new));
    for (id, token) in tokens.iter().enumerate() {
        if let Some(rest) = text.strip_prefix(token) {
            spellings.extend(
                find_spellings(tokens, rest)
                    .iter()
                    .map(|ids| [&[id], &ids[..]].concat()),
            );
        }
    }
    let min_length = spellings.iter().map(Vec::len).min();
    spellings.retain(|ids| Some(ids.len()) == min_length);
    spellings
}

impl Decoder {
    pub fn new(tokens: Vec<String>) -> Self {
        let number_words = iter_number_words().enumerate().flat_map(|(index, word)| {
            let bonus = if index < 10 { 0.0 } else { -COMPOUND_COST };
            let spellings = find_spellings(&tokens, &format!(" {word}"));
            spellings.into_iter().map(move |ids| (ids, bonus))
        });
        Self {
            number_words: number_words.collect(),
            tokens,
        }
    }

    /// Returns the length of one position's log-probabilities.
    pub fn get_row_length(&self) -> usize {
        self.tokens.len() + 1
    }

    pub fn decode_words(
        &self,
        log_probabilities: &[f32],
        dictation: Dictation,
    ) -> Vec<DecodedWord> {
        let search_words = |rows: &[f32], run_entry, other_token| {
            self.search_words(
                rows,
                SearchCosts {
                    run_entry,
                    other_token,
                },
            )
        };
        let unbiased_words = search_words(log_probabilities, f32::INFINITY, 0.0);
        if dictation == Dictation::Unlikely {
            return unbiased_words;
        }
        let is_dictation_word = |word: &DecodedWord| DICTATION_WORDS.contains(&word.text.as_str());
        let mut rows = log_probabilities.to_vec();
        for word in unbiased_words {
            if is_dictation_word(&word) && word.probability >= 0.5 {
                (rows
                    .chunks_mut(self.get_row_length())
                    .take(word.positions.end))
                .skip(word.positions.start)
                .for_each(keep_best_token);
            }
        }
        let lone_digit_test =
            (dictation == Dictation::Expected).then_some((DICTATION_TESTS[1].0, 1));
        for (token_cost, min_word_count) in DICTATION_TESTS.into_iter().chain(lone_digit_test) {
            let words = search_words(&rows, 0.0, token_cost);
            let mut others = words.iter().filter(|word| !is_dictation_word(word));
            if others.clone().count() >= min_word_count
                && others.all(|word| iter_number_words().any(|number| number == word.text))
            {
                return words;
            }
        }
        search_words(&rows, RUN_COST, 0.0)
    }

    fn search_words(&self, log_probabilities: &[f32], costs: SearchCosts) -> Vec<DecodedWord> {
        let mut beams = vec![vec![Hypothesis {
            score: 0.0,
            parent_index: 0,
            token_id: self.tokens.len(),
            is_in_number: false,
            pending_ids: &[],
        }]];
        let rows = log_probabilities.chunks(self.get_row_length());
        for (position, row) in rows.clone().enumerate() {
            beams.push(self.extend_beam(&beams[position], row, costs));
        }
        let mut index = (beams[rows.len()].iter())
            .position(|hypothesis| hypothesis.pending_ids.is_empty())
            .unwrap_or(0);
        let mut token_ids = vec![0; beams.len()];
        for (token_id, beam) in token_ids.iter_mut().zip(&beams).rev() {
            (*token_id, index) = (beam[index].token_id, beam[index].parent_index);
        }
        let mut words: Vec<DecodedWord> = Vec::new();
        for (position, (row, &[previous_id, id])) in rows.zip(token_ids.array_windows()).enumerate()
        {
            let Some(token) = self.tokens.get(id).filter(|_| id != previous_id) else {
                continue;
            };
            match words.last_mut().filter(|_| !token.starts_with(' ')) {
                Some(word) => {
                    word.text += token;
                    word.positions.end = position + 1;
                    word.probability = word.probability.min(row[id].exp());
                }
                None => words.push(DecodedWord {
                    text: token.trim_start().into(),
                    positions: position..position + 1,
                    probability: row[id].exp(),
                }),
            }
        }
        words.retain(|word| !word.text.is_empty());
        words
    }

    /// Returns the best hypotheses after one more position, best first.
    fn extend_beam<'a>(
        &'a self,
        beam: &[Hypothesis<'a>],
        row: &[f32],
        costs: SearchCosts,
    ) -> Vec<Hypothesis<'a>> {
        let blank_id = self.tokens.len();
        let best_id = (0..blank_id)
            .max_by(|left, right| row[*left].total_cmp(&row[*right]))
            .expect("there are tokens");
        let substitution_bonus = SUBSTITUTION_BONUS * (1.0 - row[blank_id].exp());
        let mut candidates = Vec::new();
        for (parent_index, parent) in beam.iter().enumerate() {
            let mut add_candidate = |token_id: usize, is_in_number, pending_ids, bonus: f32| {
                candidates.push(Hypothesis {
                    score: parent.score + row[token_id] + bonus,
                    parent_index,
                    token_id,
                    is_in_number,
                    pending_ids,
                })
            };
            for token_id in [blank_id, parent.token_id] {
                add_candidate(token_id, parent.is_in_number, parent.pending_ids, 0.0);
            }
            if let [token_id, pending_ids @ ..] = parent.pending_ids {
                add_candidate(*token_id, true, pending_ids, 0.0);
                continue;
            }
            let entry_cost = if parent.is_in_number {
                0.0
            } else {
                costs.run_entry
            };
            for (ids, bonus) in &self.number_words {
                if ids[0] != parent.token_id {
                    add_candidate(
                        ids[0],
                        true,
                        &ids[1..],
                        bonus + substitution_bonus - entry_cost,
                    );
                }
            }
            if best_id != parent.token_id
                && (!parent.is_in_number || self.tokens[best_id].starts_with(' '))
            {
                add_candidate(best_id, false, &[], -costs.other_token);
            }
        }
        candidates.sort_by(|left, right| right.score.total_cmp(&left.score));
        let mut states = std::collections::HashSet::new();
        (candidates.into_iter())
            .filter(|next| states.insert((next.token_id, next.is_in_number, next.pending_ids)))
            .take(BEAM_WIDTH)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKENS: [&str; 8] = [" oh", " six", " two", " to", "ty", " go", " se", "ven"];

    /// Each row has a best token and one that is 3 nats less likely. "" is the blank.
    fn decode_rows(rows: &[[&str; 2]], dictation: Dictation) -> Vec<DecodedWord> {
        let log_probabilities = rows.iter().flat_map(|row| {
            TOKENS.iter().chain(&[""]).map(|token| {
                let rank = row.iter().position(|other| other == token);
                rank.map_or(-20.0, |rank| -3.0 * rank as f32)
            })
        });
        Decoder::new(TOKENS.map(String::from).into())
            .decode_words(&Vec::from_iter(log_probabilities), dictation)
    }

    #[test]
    fn bias_decides_homophones_only_among_digits() {
        let [six, go, blank, suffix] = [" six", " go", "", "ty"].map(|token| [token; 2]);
        let homophone = [" to", " two"];
        for (rows, dictation, expected) in [
            (
                &[six, homophone, six][..],
                Dictation::Unlikely,
                "six to six",
            ),
            (&[six, homophone, six], Dictation::Possible, "six two six"),
            (&[go, homophone, go], Dictation::Possible, "go to go"),
            (&[six, ["", " two"], six], Dictation::Expected, "six six"),
            (&[six, six, blank], Dictation::Expected, "six"),
            (&[homophone], Dictation::Possible, "to"),
            (&[homophone], Dictation::Expected, "two"),
            (&[go], Dictation::Expected, "go"),
            (
                &[six, [" oh", " two"], six],
                Dictation::Expected,
                "six oh six",
            ),
            (&[six, suffix], Dictation::Expected, "sixty"),
        ] {
            let words = decode_rows(rows, dictation).into_iter();
            assert_eq!(
                Vec::from_iter(words.map(|word| word.text)).join(" "),
                expected
            );
        }
    }

    #[test]
    fn word_spans_its_tokens() {
        let rows = ["", " se", "", "ven", "", " go"].map(|token| [token; 2]);
        let words = decode_rows(&rows, Dictation::Possible);
        assert_eq!(
            [&words[0].positions, &words[1].positions],
            [&(1..4), &(5..6)]
        );
    }
}
