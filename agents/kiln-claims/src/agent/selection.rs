//! Decides which of the call's claims the caller means.

use super::Step;
use super::state::{Confirmation, Notice, Phase};
use crate::language::loss::count_shared_subjects;
use crate::language::{Rule, Utterance};

const ORDINAL_RULES: [Rule; 3] = [Rule::FirstClaim, Rule::SecondClaim, Rule::ThirdClaim];

/// Returns whether `utterance` refers to a claim by its position, as in "the other one".
pub(super) fn has_claim_reference(utterance: &Utterance) -> bool {
    utterance.matches_any(&ORDINAL_RULES)
        || utterance.matches_any(&[Rule::LastClaim, Rule::OtherClaim])
}

impl Step<'_> {
    /// Returns the id of the only claim whose subject `utterance` names best, or else of the claim
    /// at the position that it names.
    pub(super) fn find_named_claim(&self, utterance: &Utterance) -> Option<String> {
        let state = &*self.state;
        let counts = Vec::from_iter((state.iter_claims()).map(|(claim, _)| {
            (
                count_shared_subjects(utterance, &claim.description),
                &claim.claim_id,
            )
        }));
        let max_count = counts.iter().map(|(count, _)| *count).max()?;
        let best = Vec::from_iter(counts.iter().filter(|(count, _)| *count == max_count));
        if let [(1.., claim_id)] = best[..] {
            Some(*claim_id)
        } else if let Some(index) = ORDINAL_RULES
            .iter()
            .position(|rule| utterance.matches(*rule))
        {
            state.claim_ids.get(index)
        } else if utterance.matches(Rule::LastClaim) {
            state.claim_ids.last()
        } else if utterance.matches(Rule::OtherClaim) {
            state.other_claims.last().map(|(claim, _)| &claim.claim_id)
        } else {
            None
        }
        .cloned()
    }

    /// Makes the claim that `utterance` refers to the current one. Returns false, and tells the
    /// caller, if that is a loss without a claim or must wait for a result.
    pub(super) fn select_claim(&mut self, utterance: &Utterance) -> bool {
        self.state.has_several_losses |=
            self.state.get_claim().is_some() && has_claim_reference(utterance);
        let state = &*self.state;
        if state.other_claims.is_empty() && state.description.is_empty() {
            return true;
        }
        let count_references = |description: &str| count_shared_subjects(utterance, description);
        let is_describing = state.get_claim().is_none() && !state.description.is_empty();
        let index = match self.find_named_claim(utterance) {
            _ if is_describing => None,
            Some(claim_id) => {
                (state.other_claims.iter()).position(|(claim, _)| claim.claim_id == claim_id)
            }
            None if state.is_between_claims() => (state.other_claims.iter())
                .rposition(|(claim, _)| claim.policy_number == state.policy_number),
            None => None,
        };
        if let Some(index) = index {
            if state.is_awaiting_payout() || state.phase == Phase::VerifyingPolicy {
                self.remark = "Please ask me about that claim again after this request.".into();
                return false;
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
        true
    }
}
