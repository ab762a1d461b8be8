//! Applies the answer to a yes-or-no question, which may start a longer turn.

use kiln_agent::{Ending, HeardHistory};

use super::state::{Confirmation, Payout};
use super::{Closing, Step};
use crate::language::loss::have_different_causes;
use crate::language::{Rule, Utterance};

/// Returns whether `utterance` answers `confirmation` with yes, or `None` if it is no answer.
fn parse_answer(confirmation: &Confirmation, utterance: &Utterance) -> Option<bool> {
    let is_separate_loss = *confirmation == Confirmation::SeparateLoss;
    if utterance.matches(Rule::SameLoss) && is_separate_loss {
        Some(false)
    } else if utterance.matches_any(&[Rule::Affirmation, Rule::LeadingYes]) {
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
            Confirmation::Loss(description) if is_yes => {
                self.state.description.clone_from(description)
            }
            Confirmation::SeparateLoss if is_yes => self.apply_separate_loss(None),
            Confirmation::Transfer if is_yes => self.closing = Closing::End(Ending::Transfer),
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
