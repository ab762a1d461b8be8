//! Turns descriptions into claims.

use kiln_agent::{Ending, Trigger};

use super::details::{MAX_TEXT_CHARACTERS, redact_text};
use super::doubts::Doubt;
use super::read_back::ReadBack;
use super::state::{Confirmation, Notice, Payout, Phase, Topic, push_unique};
use super::{Closing, Step, build_action};
use crate::api::{NewClaim, NoteKind, Operation};
use crate::language::explanation::{has_only_unfamiliar_items, is_bare_loss};
use crate::language::loss::{
    count_shared_subjects, has_shared_item, have_different_causes, split_losses, summarize_loss,
};
use crate::language::{Rule, Utterance};

/// A shorter turn is not offered back as the description of a loss.
const MIN_DESCRIPTION_WORDS: usize = 3;

/// Returns whether the loss in `utterance` may be somebody else's, or unreal.
fn is_hedged(utterance: &Utterance) -> bool {
    utterance.matches(Rule::LossHedge)
        || match utterance.matches(Rule::LossOwnership) {
            true => !utterance.matches(Rule::OwnLoss) && has_only_unfamiliar_items(utterance),
            false => !is_bare_loss(utterance),
        }
}

impl Step<'_> {
    /// Applies a turn that asserts a loss.
    pub(super) fn apply_loss(&mut self, utterance: &Utterance) {
        let repeated_index = (self.state.other_claims.iter()).rposition(|(claim, _)| {
            claim.policy_number == self.state.policy_number
                && count_shared_subjects(utterance, &claim.description) >= 2
        });
        if let Some(index) = repeated_index
            .filter(|_| self.state.is_between_claims() && self.state.description.is_empty())
        {
            self.state.resume_claim(index);
            return self.apply_separate_loss(Some(utterance), false);
        }
        match self.state.phase {
            Phase::ClaimOpen(_) => {}
            Phase::OpeningClaim => return self.apply_loss_while_opening(utterance),
            _ => return self.extend_description(utterance),
        }
        let description = build_description("", utterance);
        let has_new_cause = (self.state.iter_claims())
            .all(|(claim, _)| have_different_causes(&claim.description, &description));
        if has_new_cause && self.state.payout != Payout::Offered {
            self.ask_about_separate_loss();
        }
        self.state.description = description;
        self.note_detail(utterance);
    }

    fn apply_loss_while_opening(&mut self, utterance: &Utterance) {
        let description = build_description("", utterance);
        if self.state.next_description.is_empty()
            && have_different_causes(&self.state.description, &description)
        {
            self.state.next_description = description;
        }
        self.note_detail(utterance);
    }

    pub(super) fn ask_about_separate_loss(&mut self) {
        let state = &mut *self.state;
        state.confirmation = Some(Confirmation::SeparateLoss);
        state.has_several_losses = true;
        self.reset_question_counts();
    }

    /// Applies the caller's statement that a loss is not that of the current claim. `loss` is its
    /// description, if the same turn has one. Unless `is_explicit`, the caller must confirm it.
    pub(super) fn apply_separate_loss(&mut self, loss: Option<&Utterance>, is_explicit: bool) {
        let Some(claim) = self.state.get_claim() else {
            return;
        };
        // The same item and the same cause suggest that the caller is reporting one loss twice.
        let is_repetition =
            loss.is_some_and(|loss| count_shared_subjects(loss, &claim.description) >= 2);
        if let Some(loss) = loss {
            self.state.description = build_description("", loss);
        }
        if !is_explicit
            || is_repetition
            || self.state.is_description_unheard
            || self.state.is_awaiting_result()
        {
            self.add_notice(Notice::Description);
            self.state.confirmation = Some(Confirmation::SeparateLoss);
        } else {
            self.send_details();
            self.state.suspend_claim(Phase::AwaitingDescription);
            if let Some(loss) = loss {
                self.keep_truncated_words(loss);
            }
            if self.state.description.is_empty() {
                self.remark = "All right, I can open another claim for a separate loss.".into();
            }
        }
    }

    /// Applies a turn that is neither a loss nor a request that the agent knows.
    pub(super) fn apply_detail(&mut self, utterance: &Utterance) {
        let is_question = utterance.matches(Rule::Question);
        let may_have_offer = (self.state.get_claim())
            .is_some_and(|claim| claim.is_existing || self.state.has_stated_offer);
        if may_have_offer && utterance.matches(Rule::Acceptance) {
            return self.request_topic(Topic::Payout);
        }
        let is_statement = !is_question && utterance.words.len() >= MIN_DESCRIPTION_WORDS;
        let names_property = is_statement && utterance.matches(Rule::PossibleLoss);
        self.remark = match self.state.phase {
            Phase::ClaimOpen(_) if is_question && !self.state.is_awaiting_result() => {
                "I am sorry, I cannot answer that, but you can ask for a person.".into()
            }
            Phase::OpeningClaim | Phase::ClaimOpen(_) => return self.note_detail(utterance),
            _ if names_property && !self.state.description.is_empty() => {
                return self.extend_description(utterance);
            }
            Phase::AwaitingDescription if !self.state.description.is_empty() => {
                self.note_detail(utterance);
                return self.remark.clear();
            }
            _ if !names_property && utterance.matches(Rule::ClaimRequest) => {
                return self.remark = "Of course, I can help you to make a claim.".into();
            }
            Phase::AwaitingPolicy => "I can help with that once I have your ten digits.".into(),
            // A caller whose loss the grammar does not know can still claim, by confirming it.
            _ if names_property || (is_statement && self.state.failure_count >= 2) => {
                let description = build_description("", utterance);
                return self.state.confirmation = Some(Confirmation::Loss(description));
            }
            _ => "To open a claim, I need to know what was lost or damaged.".into(),
        };
        self.count_idle_turn();
    }

    /// Applies the caller's statement, before a claim is open, that there is nothing to claim.
    pub(super) fn apply_disclaimer(&mut self) {
        let description = std::mem::take(&mut self.state.description);
        if !self.state.other_claims.is_empty() {
            self.append_detail(&description);
        }
        self.state.topics.clear();
        self.remark = "All right, I am not opening a claim for that.".into();
        match self.state.other_claims.len().checked_sub(1) {
            Some(last_index) => self.state.resume_claim(last_index),
            None => self.state.confirmation = Some(Confirmation::Transfer),
        }
    }

    fn extend_description(&mut self, utterance: &Utterance) {
        self.state.description = build_description(&self.state.description, utterance);
        self.keep_truncated_words(utterance);
        self.state.confirmation = None;
        // The gap may hide a negation, so the description counts only once the caller confirms it.
        if self.input.has_gap || (self.state.phase != Phase::AwaitingPolicy && is_hedged(utterance))
        {
            self.ask_about_description();
        } else if self.state.phase == Phase::AwaitingPolicy {
            self.state.is_description_hedged =
                is_hedged(&Utterance::parse(&self.state.description));
        }
        self.remark = match self.state.phase {
            Phase::AwaitingPolicy if !self.input.has_gap => {
                "I am sorry to hear that. I can open a claim for it.".into()
            }
            _ => String::new(),
        };
    }

    fn ask_about_description(&mut self) {
        let description = std::mem::take(&mut self.state.description);
        // Any answer but "yes" leaves it a detail.
        self.append_detail(&description);
        self.state.confirmation = Some(Confirmation::Loss(description));
        self.state.is_description_hedged = false;
    }

    /// Keeps `utterance`, which has just joined the description, as a detail too if that is full.
    fn keep_truncated_words(&mut self, utterance: &Utterance) {
        if self.state.description.chars().count() == MAX_TEXT_CHARACTERS {
            self.append_detail(&redact_text(utterance));
        }
        self.is_text_stored = true;
    }

    /// Returns whether the call has an accepted policy and a description for a new claim.
    pub(super) fn is_claim_ready(&self) -> bool {
        self.state.phase == Phase::AwaitingDescription
            && !self.state.description.is_empty()
            && self.state.read_back == ReadBack::Accepted
    }

    pub(super) fn open_claim_if_described(&mut self) {
        let may_open = match self.closing {
            Closing::NextQuestion | Closing::End(_) => !self.is_handover,
            Closing::RepeatRequest | Closing::Pause => false,
        };
        if may_open && self.is_claim_ready() && self.state.is_description_hedged {
            self.ask_about_description();
            if self.closing == Closing::End(Ending::HangUp)
                && self.input.trigger() != Trigger::ActionResult
            {
                self.closing = Closing::NextQuestion;
            }
        } else if may_open && self.is_claim_ready() {
            if let Some((first, second)) = split_losses(&self.state.description) {
                self.append_detail(&second);
                self.state.description = first;
                self.state.next_description = build_description("", &Utterance::parse(&second));
            }
            let state = &mut *self.state;
            let new_claim = NewClaim {
                policy_number: state.policy_number.clone(),
                caller_number: self.input.caller_number.clone(),
                description: state.description.clone(),
                distinct_from: (state.other_claims.iter())
                    .filter(|(claim, _)| claim.policy_number == state.policy_number)
                    .map(|(claim, _)| claim.claim_id.clone())
                    .collect(),
            };
            self.actions
                .push(build_action(Operation::OpenClaim, &new_claim));
            state.phase = Phase::OpeningClaim;
        }
    }

    /// Announces the current claim, which the claims system has just returned for `description`.
    pub(super) fn announce_claim(&mut self) {
        let description = std::mem::take(&mut self.state.description);
        let loss = Utterance::parse(&description);
        let shared_count = (self.state.get_claim().filter(|claim| claim.is_existing))
            .map(|claim| count_shared_subjects(&loss, &claim.description));
        let fits_earlier_claim = shared_count
            .is_some_and(|count| !self.find_earlier_claims(&loss, count.max(1) + 1).is_empty());
        let Phase::ClaimOpen(claim) = &mut self.state.phase else {
            return;
        };
        self.state.has_several_losses |= claim.is_existing && !self.state.earlier_claims.is_empty();
        if self.state.has_several_losses {
            push_unique(&mut self.state.claim_ids, claim.claim_id.clone());
        }
        if !claim.is_existing {
            claim.description = summarize_loss(&description);
        } else if claim.description != description {
            if fits_earlier_claim || have_different_causes(&claim.description, &description) {
                self.state.confirmation = Some(Confirmation::SeparateLoss);
                self.state.has_several_losses = true;
                self.state.topics.clear();
            }
            if !has_shared_item(&loss, &claim.description) {
                self.state.has_several_losses = true;
                // The caller asked before hearing that the claim is an earlier one.
                if self.state.topics.contains(&Topic::Payout) {
                    push_unique(&mut self.state.doubts, Doubt::Claim);
                }
            }
            claim.description = summarize_loss(&claim.description);
            self.add_note(NoteKind::Detail, &Utterance::parse(&description));
            self.state.description = description;
        } else {
            claim.description = summarize_loss(&description);
        }
        self.reset_question_counts();
        self.state.milestone_count = 0;
        self.add_notice(Notice::ClaimOpened);
        self.add_notice(Notice::Description);
        let next_description = std::mem::take(&mut self.state.next_description);
        if !next_description.is_empty() && self.state.confirmation.is_none() {
            self.state.description = next_description;
            self.state.topics.clear();
            self.ask_about_separate_loss();
            self.add_notice(Notice::OtherLoss);
        }
    }
}

/// Appends `utterance` to `prefix`, without its card numbers.
fn build_description(prefix: &str, utterance: &Utterance) -> String {
    let text = redact_text(utterance);
    let text = format!("{prefix} {}", text.trim_start_matches("and "));
    text.trim_start()
        .chars()
        .take(MAX_TEXT_CHARACTERS)
        .collect()
}
