//! Chooses the words by which the agent names a loss.

use kiln_protocol::UNKNOWN_WORD;

use super::{Language, Rule, Text, Utterance};

/// Separates the turns in a description or a note.
pub(crate) const TURN_SEPARATOR: &str = " / ";
/// A turn of at most this many words is quoted whole.
const MAX_WHOLE_WORDS: usize = 6;
const MAX_QUOTE_WORDS: usize = 8;
/// The words of a quotation before its first word of damage.
const MAX_SUBJECT_WORDS: usize = 6;

/// Returns the index at which the clause with the word at `index` starts.
pub(crate) fn find_clause_start(utterance: &Utterance, index: usize) -> usize {
    let first_index = index.saturating_sub(MAX_SUBJECT_WORDS);
    (utterance
        .iter_matches(Rule::ClauseStart)
        .map(|range| range.start))
    .take_while(|start| *start <= index)
    .filter(|start| *start >= first_index)
    .last()
    .unwrap_or(if first_index == 0 { 0 } else { index })
}

/// Returns the clause of `description` that states its first loss, or else its start.
pub(crate) fn quote_loss(language: &Language, description: &str) -> String {
    let mut turns = Vec::from_iter(
        description
            .split(TURN_SEPARATOR)
            .map(|turn| Utterance::parse(language, turn)),
    );
    let index = turns.iter().position(|turn| turn.matches(Rule::Loss));
    let utterance = turns.swap_remove(index.unwrap_or(0));
    let mut range = 0..utterance.words.len();
    if range.is_empty() {
        return language.get_text(Text::UnknownLoss).into();
    } else if range.len() > MAX_WHOLE_WORDS {
        let loss = utterance.iter_matches(Rule::Loss).next();
        range.start = (loss.as_ref()).map_or(0, |loss| find_clause_start(&utterance, loss.start));
        let min_end = loss.map_or(MAX_WHOLE_WORDS, |loss| loss.end);
        let max_end = range.end.min(range.start + MAX_QUOTE_WORDS);
        range.end = (utterance.iter_matches(Rule::ClauseEnd).map(|end| end.start))
            .find(|end| (min_end..max_end).contains(end))
            .unwrap_or(max_end);
        while range.end > min_end
            && utterance.matches_in(Rule::FunctionWord, range.end - 1..range.end)
        {
            range.end -= 1;
        }
    }
    let quote = utterance.get_text(range);
    let quote = quote.trim_end_matches(['.', ',', '!', '?']);
    quote.replace(UNKNOWN_WORD, language.get_text(Text::UnknownWord))
}
