//! Combines a caller's repeated dictations of a number, each of which may be misheard differently.

use serde::{Deserialize, Serialize};

use crate::language::number::POLICY_DIGITS;

const MAX_DICTATION_COUNT: usize = 8;
/// The costs of a digit that a dictation lacks or adds, and of one that it changes.
const GAP_COST: usize = 2;
const SUBSTITUTION_COST: usize = 3;
/// The weight of the first dictation. Each later one weighs 1 more, which decides ties.
const BASE_WEIGHT: usize = 16;
const BEAM_WIDTH: usize = 48;
const DIGITS: [char; 10] = ['0', '1', '2', '3', '4', '5', '6', '7', '8', '9'];

/// The dictations, of any length, since a policy number was last accepted.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Dictations {
    heard: Vec<String>,
    rejected: Vec<String>,
    /// The length of `heard` at the first read-back.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    read_back_length: Option<usize>,
}

/// The edit distances from a number to each prefix of a dictation.
struct Alignment<'a> {
    dictation: &'a str,
    distances: Vec<usize>,
}

impl<'a> Alignment<'a> {
    fn new(dictation: &'a str) -> Self {
        let distances = (0..=dictation.len())
            .map(|length| length * GAP_COST)
            .collect();
        Self {
            dictation,
            distances,
        }
    }

    fn append_digit(&self, digit: char) -> Self {
        let mut distances =
            Vec::from_iter(self.distances.iter().map(|distance| distance + GAP_COST));
        for (index, heard) in self.dictation.char_indices() {
            distances[index + 1] = distances[index + 1]
                .min(distances[index] + GAP_COST)
                .min(self.distances[index] + SUBSTITUTION_COST * usize::from(heard != digit));
        }
        Self {
            dictation: self.dictation,
            distances,
        }
    }

    /// Returns the least distance to the whole dictation after `digit_count` more digits.
    fn estimate_distance(&self, digit_count: usize) -> usize {
        (self.distances.iter().rev().enumerate())
            .map(|(rest_length, distance)| distance + GAP_COST * rest_length.abs_diff(digit_count))
            .fold(usize::MAX, usize::min)
    }
}

/// Returns whether two dictations differ in at most about half of the shorter one's digits.
fn are_similar(left: &str, right: &str) -> bool {
    let alignment = (left.chars()).fold(Alignment::new(right), |alignment, digit| {
        alignment.append_digit(digit)
    });
    let distance = alignment.estimate_distance(0) - GAP_COST * left.len().abs_diff(right.len());
    2 * distance <= SUBSTITUTION_COST * left.len().min(right.len())
}

/// Returns the policy numbers with the least weighted distance to `dictations`, nearest first.
fn rank_numbers(dictations: &[&String]) -> Vec<(usize, String)> {
    let alignments = Vec::from_iter(dictations.iter().map(|dictation| Alignment::new(dictation)));
    let mut beam = vec![(0, String::new(), alignments)];
    for digit_count in (0..POLICY_DIGITS).rev() {
        let extensions = beam.iter().flat_map(|(_, prefix, alignments)| {
            DIGITS.map(|digit| {
                let alignments = Vec::from_iter(
                    alignments
                        .iter()
                        .map(|alignment| alignment.append_digit(digit)),
                );
                let distances = (alignments.iter().zip(BASE_WEIGHT..))
                    .map(|(alignment, weight)| weight * alignment.estimate_distance(digit_count));
                (distances.sum(), format!("{prefix}{digit}"), alignments)
            })
        });
        beam = extensions.collect();
        beam.sort_by_key(|(distance, ..)| *distance);
        beam.truncate(BEAM_WIDTH);
    }
    Vec::from_iter(
        beam.into_iter()
            .map(|(distance, number, _)| (distance, number)),
    )
}

impl Dictations {
    pub fn record_read_back(&mut self) {
        if !self.heard.is_empty() {
            self.read_back_length.get_or_insert(self.heard.len());
        }
    }

    /// Returns whether the caller has said the number again since the agent first read it back.
    pub fn is_read_back_corrected(&self) -> bool {
        (self.read_back_length).is_some_and(|length| self.heard.len() > length)
    }

    /// Adds the digits `latest`, which correct the number `rejected`. Returns the unrejected number
    /// that agrees best with the dictations, unless one of its digits would be a guess.
    pub fn add_dictation(&mut self, latest: &str, rejected: Option<&str>) -> Option<String> {
        if self.heard.len() == MAX_DICTATION_COUNT {
            *self = Self::default();
        }
        self.heard.push(latest.into());
        self.rejected.extend(rejected.map(String::from));
        let similar = Vec::from_iter(self.heard.iter().filter(|other| are_similar(other, latest)));
        if similar.len() == 1 {
            return None;
        }
        let mut numbers = rank_numbers(&similar);
        let distances = Vec::from_iter(numbers.iter().map(|(distance, _)| *distance));
        numbers.retain(|(_, number)| !self.rejected.contains(number));
        let (distance, number) = numbers.into_iter().next()?;
        // A digit that no dictation supports ties with most other digits.
        let tie_count = distances.iter().filter(|other| **other == distance).count();
        (tie_count <= DIGITS.len() / 2).then_some(number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeated_dictations_repair_each_other() {
        const NUMBER: &str = "2956316376";
        for (heard, expected) in [
            (&["2956916276", NUMBER][..], Some(NUMBER)),
            (&["2956916376", "2958316376", "2956316276"], Some(NUMBER)),
            (&["295631637", "2958316376", "2958316376"], Some(NUMBER)),
            (&["6316376", "295631376"], Some(NUMBER)),
            (&["956316376", "956316376"], None),
            (&[NUMBER, NUMBER], None),
            (&["4821930775", "4821930774", NUMBER], None),
        ] {
            let (mut dictations, mut number, mut rejected) =
                (Dictations::default(), None, None::<String>);
            for latest in heard {
                number = dictations.add_dictation(latest, rejected.as_deref());
                rejected = number.clone().or(Some(latest.to_string()));
            }
            assert_eq!(number.as_deref(), expected, "{heard:?}");
        }
    }
}
