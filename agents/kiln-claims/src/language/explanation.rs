//! Finds the words of a turn that nothing explains.
//!
//! No list has every objection. So a clause counts as harmless only if it is about the loss, or if
//! each of its words is neutral or part of a request that the agent serves. Even about the loss, an unfamiliar word is reported.

use std::ops::Range;
use std::sync::LazyLock;

use rustc_hash::FxHashSet;

use super::{Rule, Utterance};

/// The first matches single words, and the others match phrases.
const EXPLAINED_RULES: [Rule; 19] = [
    Rule::NeutralWord,
    Rule::NeutralPhrase,
    Rule::Transfer,
    Rule::PaymentRefusal,
    Rule::Withdrawal,
    Rule::Payout,
    Rule::Status,
    Rule::Cover,
    Rule::ClaimRequest,
    Rule::NoteRequest,
    Rule::Repeat,
    Rule::Wait,
    Rule::RecordingQuestion,
    Rule::IdentityQuestion,
    Rule::SmallTalk,
    Rule::Denial,
    Rule::SeparateLoss,
    Rule::SameLoss,
    Rule::ContactContext,
];
const LOSS_RULES: [Rule; 2] = [Rule::LossSubject, Rule::Loss];
pub(crate) const NARRATIVE_RULES: [Rule; 2] = [Rule::Bystander, Rule::NarrativeWord];

/// Returns whether `word` is a regular inflection of a word in `everyday_words.txt`. That list has
/// no negation, third person or word about money, identity or insurance.
fn is_everyday_word(word: &str) -> bool {
    static WORDS: LazyLock<FxHashSet<&str>> = LazyLock::new(|| {
        include_str!("everyday_words.txt")
            .split_whitespace()
            .collect()
    });
    let mut stems = [
        "s", "es", "ed", "ing", "ly", "er", "est", "ies", "ied", "ily",
    ]
    .into_iter()
    .filter_map(|suffix| word.strip_suffix(suffix));
    WORDS.contains(word)
        || stems.any(|stem| {
            // "Capped" doubles the last letter of its stem.
            let undoubled = (stem.chars().nth_back(1)).and_then(|letter| stem.strip_suffix(letter));
            undoubled.is_some_and(|stem| WORDS.contains(stem))
                || ["", "e", "y"]
                    .iter()
                    .any(|ending| WORDS.contains(format!("{stem}{ending}").as_str()))
        })
}

/// Returns whether `utterance` is not about the loss, and has a word that is neither explained nor an
/// everyday one. Everyday words can withdraw an approval ("park it"), so this does not suit a turn after an offer.
pub(crate) fn is_unexplained_remark(utterance: &Utterance, context_rules: &[Rule]) -> bool {
    !mentions_loss(utterance) && has_unfamiliar_word(utterance, context_rules)
}

/// Returns, for each word, whether it is neither explained, nor about the loss, nor an everyday one.
fn mark_unfamiliar_words(utterance: &Utterance, context_rules: &[Rule]) -> Vec<bool> {
    let rules = [&LOSS_RULES, context_rules, &[Rule::EverydayPhrase]].concat();
    std::iter::zip(&utterance.words, mark_explained_words(utterance, &rules))
        .map(|(word, is_explained)| !is_explained && !is_everyday_word(word))
        .collect()
}

pub(crate) fn has_unfamiliar_word(utterance: &Utterance, context_rules: &[Rule]) -> bool {
    mark_unfamiliar_words(utterance, context_rules).contains(&true)
}

/// Returns whether a "but" or the like leads from the loss to another subject, in unfamiliar words.
pub(crate) fn has_unexplained_contrast(utterance: &Utterance, context_rules: &[Rule]) -> bool {
    utterance.matches(Rule::Contrast) && {
        let is_about_loss = utterance.mark_matches(&LOSS_RULES);
        let is_unfamiliar =
            mark_unfamiliar_words(utterance, &[context_rules, &NARRATIVE_RULES].concat());
        is_about_loss.contains(&true)
            && utterance.iter_matches(Rule::Contrast).any(|range| {
                !is_about_loss[range.end..].contains(&true)
                    && is_unfamiliar[range.end..].contains(&true)
            })
    }
}

fn mark_explained_words(utterance: &Utterance, context_rules: &[Rule]) -> Vec<bool> {
    let is_matched = utterance.mark_matches(&[&EXPLAINED_RULES, context_rules].concat());
    (std::iter::zip(&utterance.words, is_matched))
        .map(|(word, is_matched)| is_matched || !word.starts_with(char::is_alphabetic))
        .collect()
}

pub(crate) fn mentions_loss(utterance: &Utterance) -> bool {
    utterance.matches_any(&LOSS_RULES)
}

/// Returns the word indexes of each clause that is not about the loss and has an unexplained word.
/// `context_rules` explain further words.
pub(crate) fn find_unexplained_clauses(
    utterance: &Utterance,
    context_rules: &[Rule],
) -> Vec<Range<usize>> {
    let is_explained = mark_explained_words(utterance, context_rules);
    let is_about_loss = utterance.mark_matches(&LOSS_RULES);
    iter_clauses(utterance)
        .filter(|clause| {
            !clause.clone().any(|index| is_about_loss[index])
                && clause.clone().any(|index| !is_explained[index])
        })
        .collect()
}

fn iter_clauses(utterance: &Utterance) -> impl Iterator<Item = Range<usize>> {
    let ends = (utterance.iter_matches(Rule::StatementStart)).map(|range| range.start);
    (ends.chain([utterance.words.len()]))
        .scan(0, |start, end| Some(std::mem::replace(start, end)..end))
        // The windows of a long turn overlap, so an end may precede its start.
        .filter(|clause| !clause.is_empty())
}

/// Returns whether a clause that asserts no loss has an unfamiliar word.
pub(crate) fn has_unfamiliar_clause(utterance: &Utterance, context_rules: &[Rule]) -> bool {
    let rules = [context_rules, &NARRATIVE_RULES, &[Rule::DetailWord]].concat();
    let is_unfamiliar = mark_unfamiliar_words(utterance, &rules);
    is_unfamiliar.contains(&true) && {
        let mut is_loss = utterance.mark_matches(&[Rule::Loss]);
        for (is_loss, is_name) in is_loss
            .iter_mut()
            .zip(utterance.mark_matches(&[Rule::LossName]))
        {
            *is_loss &= !is_name;
        }
        iter_clauses(utterance).any(|clause| {
            !is_loss[clause.clone()].contains(&true) && is_unfamiliar[clause].contains(&true)
        })
    }
}

/// Returns whether `utterance` names items only after unfamiliar words, which may name their owner, as in "the vicarage roof".
pub(crate) fn has_only_unfamiliar_items(utterance: &Utterance) -> bool {
    utterance.matches(Rule::Property) && {
        let is_unfamiliar = mark_unfamiliar_words(utterance, &NARRATIVE_RULES);
        (utterance.iter_matches(Rule::Property))
            .all(|item| is_unfamiliar[..item.start].last() == Some(&true))
    }
}

/// Returns whether `utterance` has only neutral words beside its loss, which then can be nobody else's.
pub(crate) fn is_bare_loss(utterance: &Utterance) -> bool {
    !mark_explained_words(
        utterance,
        &[&LOSS_RULES[..], &NARRATIVE_RULES, &[Rule::Occasion]].concat(),
    )
    .contains(&false)
}

/// Returns whether `rule` has a match that ends outside every known phrase and `context_rules`.
pub(crate) fn has_unexplained_match(
    utterance: &Utterance,
    rule: Rule,
    context_rules: &[Rule],
) -> bool {
    utterance.matches(rule) && {
        let is_in_phrase = utterance.mark_matches(&[&EXPLAINED_RULES[1..], context_rules].concat());
        (utterance.iter_matches(rule)).any(|range| is_in_phrase.get(range.end - 1) == Some(&false))
    }
}

/// Returns whether `utterance` starts with unexplained words that may be about the read-back before it.
pub(crate) fn has_read_back_comment(utterance: &Utterance) -> bool {
    let Some(comment) = utterance.iter_matches(Rule::ReadBackComment).next() else {
        return false;
    };
    let start = comment.end - 1;
    let is_explained = utterance.mark_matches(&EXPLAINED_RULES);
    // A later sentence, such as "a pipe burst", ends the comment.
    let is_about_loss = utterance.mark_matches(&LOSS_RULES);
    let ends = utterance
        .iter_matches(Rule::ClauseStart)
        .map(|range| range.start);
    ends.filter(|end| *end > start)
        .take_while(|end| !is_about_loss[start..*end].contains(&true))
        .take(2)
        .any(|end| is_explained[start..end].contains(&false))
}
