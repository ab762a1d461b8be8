//! Finds, summarizes and compares descriptions of losses.

use std::collections::BTreeSet;
use std::ops::Range;

use kiln_protocol::UNKNOWN_WORD;

use super::{Rule, Utterance};

/// The length of a description that the agent reads back.
const MAX_SUMMARY_WORDS: usize = 14;
const PERILS: [Rule; 5] = [
    Rule::WaterPeril,
    Rule::FirePeril,
    Rule::TheftPeril,
    Rule::AccidentPeril,
    Rule::VehiclePeril,
];

/// Returns whether `utterance` asserts a loss and does not take it back.
pub(crate) fn is_loss(utterance: &Utterance) -> bool {
    let find_last_end = |rule| utterance.iter_matches(rule).map(|range| range.end).max();
    utterance.matches(Rule::Loss)
        && !utterance.matches(Rule::Disclaimer)
        && (!utterance.matches(Rule::Retraction)
            || find_last_end(Rule::Retraction) < find_last_end(Rule::Loss))
}

/// Returns the words of `description` around its first loss, cut at clause boundaries.
pub(crate) fn summarize_loss(description: &str) -> String {
    let utterance = Utterance::parse(description);
    let mut range = 0..utterance.words.len();
    if range.len() > MAX_SUMMARY_WORDS {
        let loss = utterance.iter_matches(Rule::Loss).next().unwrap_or(0..1);
        let boundaries: Vec<usize> = utterance
            .iter_matches(Rule::ClauseStart)
            .map(|range| range.start)
            .chain([range.end])
            .collect();
        let find_last_boundary = |first, last| {
            boundaries
                .iter()
                .copied()
                .rfind(|index| (first..=last).contains(index))
        };
        let start =
            find_last_boundary(loss.start.saturating_sub(MAX_SUMMARY_WORDS / 2), loss.start)
                .unwrap_or(loss.start);
        let max_end = range.end.min(start + MAX_SUMMARY_WORDS);
        range = start..find_last_boundary(loss.end + 1, max_end).unwrap_or(max_end);
        while range.len() > 1 && boundaries.contains(&(range.end - 1)) {
            range.end -= 1;
        }
    }
    utterance.get_text(range).replace(UNKNOWN_WORD, "something")
}

/// Returns whether both descriptions name causes, such as water or theft, and share none.
pub(crate) fn have_different_causes(first: &str, second: &str) -> bool {
    let [first, second] = [first, second]
        .map(Utterance::parse)
        .map(|loss| PERILS.map(|peril| loss.matches(peril)));
    first.contains(&true)
        && second.contains(&true)
        && !std::iter::zip(first, second).any(|(left, right)| left && right)
}

/// Splits `description` at the first clause that starts a loss with another cause.
pub(crate) fn split_losses(description: &str) -> Option<(String, String)> {
    let utterance = Utterance::parse(description);
    if PERILS
        .iter()
        .filter(|peril| utterance.matches(**peril))
        .count()
        < 2
    {
        return None;
    }
    let word_count = utterance.words.len();
    // "My" or "the" may start an object instead of a clause, so the surer boundaries are tried first.
    let statements = Vec::from_iter(utterance.iter_matches(Rule::StatementStart));
    let mut boundaries = (statements.iter().rev())
        .filter(|range| statements.iter().all(|other| other.end != range.start))
        .cloned()
        .chain(utterance.iter_matches(Rule::ClauseStart))
        .map(|range| range.start);
    let (first, rest) = boundaries.find_map(|index| {
        let (first, second) = (
            utterance.get_text(0..index),
            utterance.get_text(index..word_count),
        );
        let are_losses = || {
            [&first, &second]
                .iter()
                .all(|text| is_loss(&Utterance::parse(text)))
        };
        (have_different_causes(&first, &second) && are_losses()).then_some((first, second))
    })?;
    Some(match split_losses(&first) {
        Some((first, second)) => (first, format!("{second} {rest}")),
        None => (first, rest),
    })
}

/// Returns the word indexes of the items and causes in `utterance` that `description` also names.
pub(crate) fn find_shared_subjects(utterance: &Utterance, description: &str) -> Vec<Range<usize>> {
    let description = Utterance::parse(description);
    let causes =
        iter_shared_perils(utterance, &description).flat_map(|peril| utterance.iter_matches(peril));
    iter_shared_items(utterance, &description)
        .chain(causes)
        .collect()
}

/// Counts the items and the kinds of cause in `utterance` that `description` also names.
pub(crate) fn count_shared_subjects(utterance: &Utterance, description: &str) -> usize {
    let description = Utterance::parse(description);
    let items =
        iter_shared_items(utterance, &description).map(|range| &utterance.words[range.start]);
    BTreeSet::from_iter(items).len() + iter_shared_perils(utterance, &description).count()
}

pub(crate) fn has_shared_item(utterance: &Utterance, description: &str) -> bool {
    (iter_shared_items(utterance, &Utterance::parse(description)).next()).is_some()
}

fn iter_shared_items(
    utterance: &Utterance,
    description: &Utterance,
) -> impl Iterator<Item = Range<usize>> {
    (utterance.iter_matches(Rule::Property))
        .filter(|range| description.words.contains(&utterance.words[range.start]))
}

fn iter_shared_perils(
    utterance: &Utterance,
    description: &Utterance,
) -> impl Iterator<Item = Rule> {
    (PERILS.into_iter()).filter(|&peril| utterance.matches(peril) && description.matches(peril))
}
