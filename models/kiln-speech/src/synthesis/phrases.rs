//! Splits a clause into parts of sentences that can be synthesized ahead, and free text.
//!
//! The split depends only on the clause and the templates, so every worker produces the same audio.

use std::ops::Range;

use kiln_consent::number_names::SMALL_NAMES;

/// Spoken in place of a placeholder and around a digit, so that their neighbours have a natural intonation.
const CARRIER_WORD: &str = "nine";
const SENTENCE_ENDS: [char; 3] = ['.', '?', '!'];
const PUNCTUATION: [char; 6] = ['.', '?', '!', ',', ':', ';'];

/// Consecutive words of a clause.
#[derive(Debug, PartialEq)]
pub(super) struct Piece {
    /// The text to synthesize, of which only `words` are played.
    pub source: String,
    pub words: Range<usize>,
    /// `source` is one of [`Phrases::list_sources`].
    pub is_fixed: bool,
}

/// The words of a sentence between two placeholders.
struct Phrase {
    source: String,
    /// The index of the first of `words` in `source`.
    offset: usize,
    words: Vec<String>,
    is_whole_sentence: bool,
}

/// The fixed parts of an agent's sentences. The default has none.
#[derive(Default)]
pub(super) struct Phrases(Vec<Phrase>);

fn is_digit(word: &str) -> bool {
    SMALL_NAMES[..10].contains(&word.strip_suffix(['.', ',']).unwrap_or(word))
}

fn build_digit_piece(word: &str) -> Piece {
    let suffix = if word.ends_with('.') {
        String::new()
    } else {
        format!(" {CARRIER_WORD}.")
    };
    Piece {
        source: format!("{CARRIER_WORD} {word}{suffix}"),
        words: 1..2,
        is_fixed: true,
    }
}

impl Phrases {
    /// In `templates`, a word with `{` is a placeholder.
    pub fn new(templates: &[String]) -> Self {
        let mut phrases = Vec::new();
        for template in templates {
            let words = Vec::from_iter(template.split_whitespace());
            for sentence in words.split_inclusive(|word| word.ends_with(SENTENCE_ENDS)) {
                let fill_word = |word: &&str| match word.rsplit_once('}') {
                    Some((_, suffix)) => format!("{CARRIER_WORD}{suffix}"),
                    None => word.to_string(),
                };
                let source = Vec::from_iter(sentence.iter().map(fill_word)).join(" ");
                let mut offset = 0;
                for run in sentence.split(|word| word.contains('{')) {
                    phrases.extend((!run.is_empty()).then(|| Phrase {
                        source: source.clone(),
                        offset,
                        words: run.iter().map(|word| word.to_string()).collect(),
                        is_whole_sentence: run.len() == sentence.len(),
                    }));
                    offset += run.len() + 1;
                }
            }
        }
        Self(phrases)
    }

    /// Returns the source of every fixed piece, with repetitions. Digits come first.
    pub fn list_sources(&self) -> Vec<String> {
        let digits = ["", ",", "."].into_iter().flat_map(|suffix| {
            (SMALL_NAMES[..10].iter())
                .map(move |name| build_digit_piece(&format!("{name}{suffix}")).source)
        });
        let sentences = self.0.iter().map(|phrase| phrase.source.clone());
        digits
            .filter(|_| !self.0.is_empty())
            .chain(sentences)
            .collect()
    }

    /// Returns the longest fixed piece at `words[index]`. Only the clause's ends may cut a phrase.
    fn find_fixed_piece(&self, words: &[&str], index: usize) -> Option<Piece> {
        let rest = &words[index..];
        let precedes_digit = |length: usize| rest.get(length).is_some_and(|word| is_digit(word));
        let follows_digit = index == 0 || is_digit(words[index - 1]);
        if is_digit(rest[0]) && (follows_digit || precedes_digit(1) || rest.len() == 1) {
            let is_dictated =
                rest.len() == 1 || rest[0].ends_with(PUNCTUATION) || precedes_digit(1);
            if is_dictated && !self.0.is_empty() {
                return Some(build_digit_piece(rest[0]));
            }
        }
        // An amount is clearer inside its sentence than alone.
        let is_in_sentence = |word: &&&str| !word.ends_with(SENTENCE_ENDS);
        let has_numeral = (words[..index].iter().rev().take_while(is_in_sentence))
            .chain(
                &rest[..rest
                    .len()
                    .min(rest.iter().take_while(is_in_sentence).count() + 1)],
            )
            .any(|word| word.contains(|symbol: char| symbol.is_ascii_digit()));
        let candidates = (self.0.iter()).filter(|phrase| phrase.is_whole_sentence || !has_numeral);
        let matches = candidates.flat_map(|phrase| {
            let skip_counts = 0..if index == 0 { phrase.words.len() } else { 1 };
            skip_counts.filter_map(move |skip_count| {
                let tail = &phrase.words[skip_count..];
                let length = tail.len().min(rest.len());
                // One word of another sentence would have the wrong intonation.
                let is_distinct =
                    length > 1 || tail[0].ends_with(SENTENCE_ENDS) || precedes_digit(1);
                let start = phrase.offset + skip_count;
                (tail[..length] == rest[..length] && is_distinct)
                    .then_some((phrase, start..start + length))
            })
        });
        let (phrase, words) = matches.min_by_key(|(_, words)| std::cmp::Reverse(words.len()))?;
        Some(Piece {
            source: phrase.source.clone(),
            words,
            is_fixed: true,
        })
    }

    pub fn split_clause(&self, text: &str) -> Vec<Piece> {
        let words = Vec::from_iter(text.split_whitespace());
        let (mut pieces, mut index) = (Vec::<Piece>::new(), 0);
        while let Some(word) = words.get(index) {
            let fixed_piece = self.find_fixed_piece(&words, index);
            index += fixed_piece.as_ref().map_or(1, |piece| piece.words.len());
            match (fixed_piece, pieces.last_mut()) {
                (Some(piece), _) => pieces.push(piece),
                (None, Some(last)) if !last.is_fixed && !last.source.ends_with(SENTENCE_ENDS) => {
                    last.source += &format!(" {word}");
                    last.words.end += 1;
                }
                (None, _) => pieces.push(Piece {
                    source: word.to_string(),
                    words: 0..1,
                    is_fixed: false,
                }),
            }
        }
        pieces
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cut_of_a_reply_keeps_its_words_and_synthesizes_little_but_its_free_text() {
        let templates = [
            "A new claim for {loss}, policy {policy}. Is that right?",
            "Thanks.",
        ];
        let phrases = Phrases::new(&templates.map(String::from));
        let text =
            "Thanks. A new claim for two flooded rooms, policy four eight two. Is that right?";
        let words = Vec::from_iter(text.split(' '));
        for cut in 0..=words.len() {
            let clauses = [&words[..cut], &words[cut..]].map(|clause| clause.join(" "));
            let pieces = clauses
                .iter()
                .flat_map(|clause| phrases.split_clause(clause));
            let (mut played, mut free_count) = (Vec::new(), 0);
            for piece in pieces {
                assert_eq!(
                    phrases.list_sources().contains(&piece.source),
                    piece.is_fixed
                );
                played.push(Vec::from_iter(piece.source.split(' '))[piece.words.clone()].join(" "));
                free_count += piece.words.len() * usize::from(!piece.is_fixed);
            }
            assert_eq!(played.join(" "), text);
            assert!(
                free_count <= 4,
                "{free_count} free words with a cut at {cut}"
            );
        }
    }

    #[test]
    fn amount_stays_in_its_sentence() {
        let phrases = Phrases::new(&["Our offer is {amount} pounds. Call 999 now.".into()]);
        let pieces = phrases.split_clause("Our offer is 4300 pounds. Call 999");
        let sources = Vec::from_iter(
            pieces
                .into_iter()
                .map(|piece| (piece.source, piece.is_fixed)),
        );
        assert_eq!(
            sources,
            [
                ("Our offer is 4300 pounds.".into(), false),
                ("Call 999 now.".into(), true)
            ]
        );
    }

    #[test]
    fn without_templates_each_sentence_is_one_piece() {
        let pieces = Phrases::default().split_clause("It is four eight. Goodbye, then.");
        let sources = Vec::from_iter(pieces.into_iter().map(|piece| piece.source));
        assert_eq!(sources, ["It is four eight.", "Goodbye, then."]);
    }
}
