//! Applies the answer to a yes-or-no question, which may start a longer turn.

use kiln_agent::{Ending, HeardHistory};

use super::state::{Confirmation, Payout, Topic};
use super::{Closing, Step};
use crate::api::NoteKind;
use crate::language::explanation::find_unexplained_clauses;
use crate::language::loss::{count_shared_subjects, have_different_causes, is_loss};
use crate::language::{Rule, Utterance};

/// Returns whether `utterance` answers `confirmation` with yes, or `None` if it is no answer.
fn parse_answer(confirmation: &Confirmation, utterance: &Utterance) -> Option<bool> {
    let is_separate_loss = *confirmation == Confirmation::SeparateLoss;
    if *confirmation == Confirmation::EarlierPayout && is_loss(utterance) {
        None
    } else if *confirmation == Confirmation::EarlierPayout
        && utterance.matches(Rule::PayoutAgreement)
    {
        Some(true)
    } else if utterance.matches(Rule::SameLoss) && is_separate_loss {
        Some(false)
    } else if utterance.matches_any(&[Rule::ReadBackAffirmation, Rule::LeadingYes]) {
        Some(true)
    } else if utterance.matches(Rule::SeparateLoss) && is_separate_loss {
        None
    } else {
        utterance
            .matches_any(&[Rule::Denial, Rule::LeadingNo])
            .then_some(false)
    }
}

impl Step<'_> {
    /// Returns whether the rest of `utterance` may contradict its answer `is_yes` to `confirmation`.
    fn is_answer_unclear(
        &self,
        confirmation: &Confirmation,
        utterance: &Utterance,
        is_yes: bool,
    ) -> bool {
        let has_reservation = || {
            utterance.matches(Rule::LossReservation)
                || !find_unexplained_clauses(utterance, &[Rule::Occasion]).is_empty()
        };
        match (confirmation, is_yes) {
            (Confirmation::SeparateLoss, true) if utterance.matches(Rule::SeparateLoss) => {
                utterance.matches(Rule::NoClaimRequest)
            }
            (Confirmation::SeparateLoss, true) => {
                let names_claim = (self.state.get_claim()).is_some_and(|claim| {
                    count_shared_subjects(utterance, &claim.description)
                        > count_shared_subjects(utterance, &self.state.description)
                });
                names_claim || utterance.matches(Rule::LossLink) || has_reservation()
            }
            (Confirmation::SeparateLoss, false) => {
                !utterance.matches(Rule::SameLoss) && utterance.matches(Rule::LossDistinction)
            }
            (Confirmation::Loss(_), true) => has_reservation(),
            (Confirmation::EarlierPayout, true) => !utterance.matches(Rule::PayoutAgreement),
            _ => false,
        }
    }

    /// Applies `utterance` as the answer to `confirmation`. Returns whether it is one.
    pub(super) fn apply_answer(
        &mut self,
        confirmation: &Confirmation,
        utterance: &Utterance,
    ) -> bool {
        let Some(is_yes) = parse_answer(confirmation, utterance) else {
            return false;
        };
        match confirmation {
            _ if !self
                .input
                .has_heard_before_turn(confirmation.get_question()) =>
            {
                let is_only_answer =
                    utterance.matches_any(&[Rule::Affirmation, Rule::Denial, Rule::SameLoss]);
                self.state.confirmation = is_only_answer.then(|| confirmation.clone());
                return is_only_answer;
            }
            _ if self.is_answer_unclear(confirmation, utterance, is_yes) => {
                self.state.confirmation = Some(confirmation.clone());
                self.remark = "I need a clear yes or no.".into();
                return true;
            }
            Confirmation::Loss(description) if is_yes => {
                self.remove_detail(description);
                self.state.description.clone_from(description)
            }
            Confirmation::SeparateLoss if is_yes => self.apply_separate_loss(None, true),
            Confirmation::Transfer if is_yes => self.closing = Closing::End(Ending::Transfer),
            Confirmation::EarlierPayout => {
                self.remark = "Thank you.".into();
                if is_yes {
                    self.state.unanswered_cancellations.clear();
                }
                match (is_yes, std::mem::take(&mut self.state.is_offer_due)) {
                    (true, true) => self.request_topic(Topic::Payout),
                    (true, false) => {}
                    (false, _) => {
                        self.state.has_enquired = false;
                        self.add_note(NoteKind::Request, utterance);
                        if self
                            .state
                            .get_claim()
                            .is_some_and(|claim| claim.is_existing)
                        {
                            self.cancel_current_payout();
                        }
                        self.cancel_earlier_payouts();
                    }
                }
                return true;
            }
            _ => {
                self.state.description.clear();
                self.remark = "Understood, thank you for making that clear.".into();
            }
        }
        // The rest of the turn is about the loss that the caller has just assigned to the current claim.
        if *confirmation == Confirmation::SeparateLoss && self.state.get_claim().is_some() {
            self.apply_topics(utterance);
        } else {
            self.apply_business(utterance);
        }
        true
    }

    /// Asks once more whether `description` is a separate loss, if the turn that followed the
    /// question neither answered it nor made a request.
    pub(super) fn repeat_separate_loss_question(&mut self, description: String) {
        let state = &mut *self.state;
        state.has_unassigned_loss |= state.topics.contains(&Topic::Payout);
        if state.get_claim().is_none()
            || state.is_awaiting_result()
            || state.payout == Payout::Offered
            || self.closing != Closing::NextQuestion
            || have_different_causes(&description, &state.description)
                && state.confirmation.is_some()
        {
            return;
        }
        if !std::mem::replace(&mut state.is_confirmation_repeated, true) {
            state.confirmation = Some(Confirmation::SeparateLoss);
        }
        if state.confirmation == Some(Confirmation::SeparateLoss) {
            state.description = description;
        }
    }
}
