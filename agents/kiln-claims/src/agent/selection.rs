//! Decides which of the call's claims the caller means.

use std::ops::Range;

use super::Step;
use super::doubts::Doubt;
use super::payout::{NOT_PAID, build_claim_reference};
use super::state::{Confirmation, Notice, Payout, Phase, Topic, push_unique};
use crate::api::Claim;
use crate::language::loss::{count_shared_subjects, find_shared_subjects, is_loss};
use crate::language::{Rule, Utterance};

/// The first three are in the order of the claims.
pub(super) const POSITION_RULES: [Rule; 6] = [
    Rule::FirstClaim,
    Rule::SecondClaim,
    Rule::ThirdClaim,
    Rule::LastClaim,
    Rule::OtherClaim,
    Rule::CurrentClaim,
];
/// The words that these match cannot change which claim a turn means.
const SELECTION_RULES: [Rule; 6] = [
    Rule::SelectionWord,
    Rule::ClaimWithdrawal,
    Rule::Payout,
    Rule::Status,
    Rule::Cover,
    Rule::PaymentRefusal,
];

/// Returns whether `utterance` refers to a claim by its position, as in "the other one".
pub(super) fn has_claim_reference(utterance: &Utterance) -> bool {
    (POSITION_RULES.iter()).any(|rule| *rule != Rule::CurrentClaim && utterance.matches(*rule))
}

/// Words that refer to a claim.
struct Reference<'a> {
    claim_id: &'a str,
    range: Range<usize>,
    /// `None` for an item or a cause in the claim's description.
    position_rule: Option<Rule>,
}

/// What a turn says about which claim it means.
pub(super) struct Selection {
    /// The likeliest claim, if the turn refers to any.
    pub(super) claim_id: Option<String>,
    /// Every word of the turn is accounted for, and none points to another claim.
    pub(super) is_certain: bool,
    /// The turn names the claim itself, as in "the kitchen offer", and refers to no other.
    is_explicit: bool,
    has_exclusion: bool,
}

impl Step<'_> {
    /// Returns the references in `utterance`, in order.
    fn find_references(&self, utterance: &Utterance) -> Vec<Reference<'_>> {
        let state = &*self.state;
        let mut references = Vec::new();
        for (claim, _) in state.iter_claims() {
            let ranges = find_shared_subjects(utterance, &claim.description);
            references.extend(ranges.into_iter().map(|range| Reference {
                claim_id: &claim.claim_id,
                range,
                position_rule: None,
            }));
        }
        for (index, rule) in POSITION_RULES.into_iter().enumerate() {
            let claim_id = match rule {
                Rule::LastClaim => state.claim_ids.last(),
                Rule::OtherClaim => state.other_claims.last().map(|(claim, _)| &claim.claim_id),
                Rule::CurrentClaim => state.get_claim().map(|claim| &claim.claim_id),
                _ => state.claim_ids.get(index),
            };
            if let Some(claim_id) = claim_id {
                references.extend(utterance.iter_matches(rule).map(|range| Reference {
                    claim_id,
                    range,
                    position_rule: Some(rule),
                }));
            }
        }
        references.sort_by_key(|reference| reference.range.start);
        references
    }

    pub(super) fn resolve_selection(&self, utterance: &Utterance) -> Selection {
        let references = self.find_references(utterance);
        let mut is_explained = utterance.mark_matches(&SELECTION_RULES);
        let mut mark_range = |range: &Range<usize>| {
            is_explained
                .iter_mut()
                .take(range.end)
                .skip(range.start)
                .for_each(|flag| *flag = true)
        };
        let prefixes = Vec::from_iter(utterance.iter_matches(Rule::ExclusionPrefix));
        let suffixes = Vec::from_iter(utterance.iter_matches(Rule::ExclusionSuffix));
        let (mut named_ids, mut excluded_ids) = (Vec::new(), Vec::new());
        for (
            index,
            Reference {
                claim_id,
                range,
                position_rule,
            },
        ) in references.iter().enumerate()
        {
            mark_range(range);
            let previous = references[..index].last();
            let exclusion = (prefixes
                .iter()
                .find(|prefix| prefix.start < range.start && range.start <= prefix.end))
            .or_else(|| suffixes.iter().find(|suffix| suffix.start == range.end));
            if let Some(exclusion) = exclusion {
                mark_range(exclusion);
                excluded_ids.push(*claim_id);
            } else if let Some(previous) =
                previous.filter(|_| *position_rule == Some(Rule::OtherClaim))
            {
                // After a reference, "the other one" is relative to that.
                excluded_ids.push(previous.claim_id);
            } else if !previous.is_some_and(|previous| {
                previous.claim_id == *claim_id && previous.range.end >= range.start
            }) {
                named_ids.push(*claim_id);
            }
        }
        let count_names = |id: &str| named_ids.iter().filter(|named_id| **named_id == id).count();
        let mut candidate_ids = Vec::from_iter(
            (self
                .state
                .iter_claims()
                .map(|(claim, _)| claim.claim_id.as_str()))
            .filter(|id| !excluded_ids.contains(id)),
        );
        if candidate_ids.iter().any(|id| count_names(id) > 0) {
            candidate_ids.retain(|id| count_names(id) > 0);
        }
        candidate_ids.sort_by_key(|id| std::cmp::Reverse(count_names(id)));
        let is_consistent =
            candidate_ids.len() == 1 && excluded_ids.iter().all(|id| count_names(id) == 0);
        // The claims system does not say in which order earlier calls opened their claims.
        let has_unknown_order = self
            .state
            .iter_payouts()
            .filter(|(claim, _)| claim.is_existing)
            .count()
            > 1
            && (references.iter()).any(|reference| {
                reference
                    .position_rule
                    .is_some_and(|rule| rule != Rule::CurrentClaim)
            });
        Selection {
            claim_id: candidate_ids
                .first()
                .filter(|_| !references.is_empty())
                .map(|id| id.to_string()),
            is_certain: !is_explained.contains(&false)
                && (references.is_empty() || is_consistent)
                && !has_unknown_order
                && !self.input.has_gap
                && !utterance.has_unknown_word(),
            is_explicit: is_consistent
                && !has_unknown_order
                && (utterance.iter_matches(Rule::ClaimName)).any(|name| {
                    references
                        .iter()
                        .any(|reference| name.contains(&reference.range.start))
                }),
            has_exclusion: !excluded_ids.is_empty(),
        }
    }

    pub(super) fn find_named_claim(&self, utterance: &Utterance) -> Option<String> {
        self.resolve_selection(utterance).claim_id
    }

    /// Returns the claim that `utterance` is about, if it does more than mention an item of it.
    pub(super) fn find_only_named_claim(&self, utterance: &Utterance) -> Option<&Claim> {
        let selection = self.resolve_selection(utterance);
        let claim_id = selection
            .claim_id
            .filter(|_| selection.is_explicit || selection.is_certain)?;
        Some(self.state.find_claim(&claim_id)?.0)
    }

    /// A request is served for the claim that is being opened, so the caller must confirm one that may name another.
    pub(super) fn check_request_beside_new_claim(&mut self, utterance: &Utterance) {
        let names_claim = || {
            let start = utterance
                .iter_matches(Rule::SeparateLoss)
                .last()
                .map_or(0, |range| range.end);
            let text = utterance.get_text(start.min(utterance.words.len())..utterance.words.len());
            self.find_named_claim(&Utterance::parse(&text)).is_some()
        };
        if self.state.get_claim().is_none()
            && !self.state.description.is_empty()
            && utterance.matches(Rule::Payout)
            && names_claim()
        {
            push_unique(&mut self.state.doubts, Doubt::Claim);
        }
    }

    /// Makes the answer name its claim if `utterance` is about an item that no claim has. If that may
    /// be another loss, the caller must also confirm the claim before an offer.
    fn check_request_for_other_item(&mut self, utterance: &Utterance) {
        if self.state.get_claim().is_some()
            && utterance.matches(Rule::Property)
            && !is_loss(utterance)
            && !utterance.matches(Rule::Cover)
            && self.find_named_claim(utterance).is_none()
        {
            if utterance.matches(Rule::ItemPayout) && utterance.matches(Rule::Payout) {
                match self.state.has_several_losses {
                    true => push_unique(&mut self.state.doubts, Doubt::Claim),
                    false => self.state.has_unassigned_loss = true,
                }
            }
            self.state.has_several_losses = true;
        }
    }

    /// Makes the claim that `utterance` refers to the current one. If that is uncertain, the caller
    /// must confirm it before an offer. Returns false, and tells the caller, if it is a loss without
    /// a claim or must wait for a result.
    pub(super) fn select_claim(&mut self, utterance: &Utterance) -> bool {
        self.state.has_several_losses |=
            self.state.get_claim().is_some() && has_claim_reference(utterance);
        self.check_request_beside_new_claim(utterance);
        self.check_request_for_other_item(utterance);
        let state = &*self.state;
        let is_describing = state.get_claim().is_none() && !state.description.is_empty();
        let has_choice = !state.other_claims.is_empty();
        let selection = (!is_describing
            && (has_choice || utterance.matches(Rule::ExclusionPrefix)))
        .then(|| self.resolve_selection(utterance));
        let count_references = |description: &str| count_shared_subjects(utterance, description);
        let index = selection
            .as_ref()
            .and_then(|selection| match &selection.claim_id {
                Some(claim_id) => {
                    (state.other_claims.iter()).position(|(claim, _)| claim.claim_id == *claim_id)
                }
                None if state.is_between_claims() => (state.other_claims.iter())
                    .rposition(|(claim, _)| claim.policy_number == state.policy_number),
                // The caller has given up on a further policy that was not found.
                None if state.phase == Phase::AwaitingPolicy
                    && state.iter_policy_claims().next().is_none() =>
                {
                    state.other_claims.len().checked_sub(1)
                }
                None => None,
            });
        if let Some(index) = index {
            let answers_offer = state.payout == Payout::Offered && self.has_payout_result();
            if state.is_awaiting_payout()
                || state.phase == Phase::VerifyingPolicy
                || (answers_offer && utterance.matches(Rule::LeadingYes))
            {
                self.remark = "Please ask me about that claim again after this request.".into();
                return false;
            } else if let Some(claim) = state.get_claim().filter(|_| answers_offer) {
                self.preface
                    .push(format!("{NOT_PAID} {}", build_claim_reference(claim)));
            }
            self.send_details();
            self.state.resume_claim(index);
        } else if utterance.matches(Rule::ItemPayout)
            && (state.get_claim()).is_some_and(|claim| {
                count_references(&claim.description) < count_references(&state.description)
            })
        {
            self.state.confirmation = Some(Confirmation::SeparateLoss);
            self.add_notice(Notice::Description);
            return false;
        }
        let state = &mut *self.state;
        if let Some(selection) =
            selection.filter(|selection| state.iter_claims().count() > 1 || selection.has_exclusion)
        {
            if !selection.is_certain && utterance.matches(Rule::Payout) {
                push_unique(&mut state.doubts, Doubt::Claim);
                state.rejected_claim_count = 0;
            } else if selection.is_certain && selection.claim_id.is_some() {
                state.doubts.retain(|doubt| *doubt != Doubt::Claim);
            }
        }
        true
    }

    /// Applies an answer to the question about which claim that names one for certain. Returns whether `utterance` does.
    pub(super) fn apply_claim_choice(&mut self, utterance: &Utterance) -> bool {
        let selection = self.resolve_selection(utterance);
        let is_current =
            selection.claim_id.as_ref() == self.state.get_claim().map(|claim| &claim.claim_id);
        let contradiction = if is_current {
            Rule::LeadingNo
        } else {
            Rule::LeadingYes
        };
        let is_choice = selection.is_certain
            && selection.claim_id.is_some()
            && !utterance.matches_any(&[
                contradiction,
                Rule::Status,
                Rule::Cover,
                Rule::PaymentRefusal,
                Rule::PaymentMention,
                Rule::Question,
            ]);
        if is_choice && self.select_claim(utterance) {
            self.request_topic(Topic::Payout);
        }
        is_choice
    }

    /// Asks about the next claim, after the caller has said that the current one is not meant.
    pub(super) fn propose_next_claim(&mut self) {
        self.state.rejected_claim_count += 1;
        if self.state.rejected_claim_count > self.state.other_claims.len() {
            self.load_earlier_claims(&self.find_earlier_claims(&Utterance::parse(""), 0));
        }
        self.remark = "Understood.".into();
        if self.state.rejected_claim_count > self.state.other_claims.len() {
            (
                self.state.rejected_claim_count,
                self.state.is_description_unheard,
            ) = (0, false);
            self.ask_about_separate_loss();
            return self.close_offer();
        }
        self.send_details();
        self.state.resume_claim(0);
        self.request_topic(Topic::Payout);
    }
}
