//! Applies the caller's turn to the dialogue state.

use kiln_agent::{Ending, HeardHistory, Trigger};

use super::state::{Confirmation, Notice, Payout, Phase, Topic, push_unique};
use super::{Closing, Step, build_action};
use crate::api::{ClaimQuery, NoteKind, Operation};
use crate::language::loss::is_loss;
use crate::language::number::find_dictation;
use crate::language::{Rule, Utterance};

pub(super) const TOPIC_RULES: [(Rule, Topic); 3] = [
    (Rule::Cover, Topic::Cover),
    (Rule::Status, Topic::Status),
    (Rule::Payout, Topic::Payout),
];

impl Step<'_> {
    pub(super) fn apply_turn(&mut self) {
        let mut text = self.input.transcript.as_str();
        // The star key clears what was typed before it.
        if let Some((_, rest)) = text.rsplit_once('*') {
            text = rest;
            self.state.partial_digits.clear();
        }
        let has_heard_question = self.input.heard.iter().any(|reply| {
            reply
                .text
                .split(' ')
                .take(reply.heard_word_count as usize)
                .any(|word| word.ends_with('?'))
        });
        self.state.has_missed_words &= !has_heard_question;
        let failure_count = self.state.failure_count;
        let earlier_description = self
            .state
            .get_claim()
            .map(|_| self.state.description.clone());
        let utterance = Utterance::parse(text);
        let transfer_request = std::mem::take(&mut self.state.transfer_request);
        let is_accepted = self.accept_read_back(&utterance);
        if (is_accepted || self.state.needs_read_back())
            && self.state.confirmation.is_none()
            && !self.input.has_gap
            && utterance.matches(Rule::Affirmation)
        {
            self.remark = if is_accepted {
                "Thank you."
            } else {
                "Let me read the whole number."
            }
            .into();
        } else {
            self.apply_utterance(&utterance);
        }
        self.resume_interrupted_transfer(&transfer_request, &utterance);
        // "That is a different loss" refers only to the previous turn, or to an open question.
        if self.state.get_claim().is_some()
            && self.state.confirmation.is_none()
            && earlier_description.as_ref() == Some(&self.state.description)
        {
            self.state.description.clear();
        }
        self.state.stated_notices.clear();
        if self.state.has_policy() && self.state.failure_count == failure_count {
            self.state.failure_count = 0;
        }
    }

    fn apply_utterance(&mut self, utterance: &Utterance) {
        let is_typed = self.input.trigger() == Trigger::Keypad;
        let number = find_dictation(
            utterance,
            &self.state.partial_digits,
            &self.state.last_number,
        );
        if utterance.matches(Rule::Emergency) {
            return self.refer_to_emergency_services();
        } else if self.input.has_gap {
            return self.apply_fragment(utterance);
        } else if is_typed && self.state.partial_digits.is_empty() && utterance.words == ["0"] {
            return self.closing = Closing::End(Ending::Transfer);
        } else if self.apply_ending(utterance) || self.apply_payout_refusal(utterance) {
            return;
        }
        let Some(number) = number else {
            return self.apply_words(utterance);
        };
        self.state.confirmation = None;
        self.apply_number(utterance, &number);
        for range in [
            0..number.range.start,
            number.range.end..utterance.words.len(),
        ] {
            self.apply_business(&Utterance::parse(&utterance.get_text(range)));
        }
    }

    /// Applies a turn without a number.
    fn apply_words(&mut self, utterance: &Utterance) {
        if self.repair_dictation(utterance) {
            return;
        } else if utterance.is_unintelligible() {
            self.state.partial_digits.clear();
            return self.reject_turn("I am sorry, I did not catch all of those words.");
        }
        let confirmation = self.state.confirmation.take();
        let partial_digits = std::mem::take(&mut self.state.partial_digits);
        if confirmation
            .as_ref()
            .is_some_and(|confirmation| self.apply_answer(confirmation, utterance))
            || self.apply_business(utterance)
        {
            return;
        }
        if self.apply_aside(utterance) {
            (self.state.confirmation, self.state.partial_digits) = (confirmation, partial_digits);
        } else if utterance.matches(Rule::OtherService) {
            self.remark = "I am sorry, I can only help with claims.".into();
            self.state.confirmation = Some(Confirmation::Transfer);
        } else if self.state.get_claim().is_none()
            && (utterance.matches(Rule::Disclaimer) || utterance.matches(Rule::ClaimWithdrawal))
        {
            self.apply_disclaimer();
        } else if self.is_unclear_policy_correction(utterance) {
            self.discard_policy();
        } else if utterance.matches(Rule::Correction) || utterance.matches(Rule::Denial) {
            self.apply_denial(utterance);
        } else if utterance.matches(Rule::SmallTalk) {
            self.remark = "All right, I am listening, so please go ahead.".into();
            self.count_idle_turn();
        } else {
            self.apply_detail(utterance);
        }
    }

    /// Applies the losses and the questions about a claim in `utterance`. Returns whether it has any.
    pub(super) fn apply_business(&mut self, utterance: &Utterance) -> bool {
        let has_loss = is_loss(utterance);
        let is_separate = self.state.get_claim().is_some()
            && utterance.matches(Rule::SeparateLoss)
            && !utterance.matches(Rule::SameLoss);
        if is_separate {
            // "I have another claim" announces a loss instead of referring to the last one.
            if !utterance.matches(Rule::LossReference) {
                self.state.description.clear();
            }
            self.apply_separate_loss(has_loss.then_some(utterance));
        } else if has_loss {
            self.apply_loss(utterance);
        }
        let mut has_topic = false;
        for (rule, topic) in TOPIC_RULES {
            if utterance.matches(rule) {
                has_topic = true;
                if is_separate || self.select_claim(utterance) {
                    self.request_topic(topic);
                }
            }
        }
        is_separate || has_loss || has_topic
    }

    /// Applies `utterance` as the answer to `confirmation`. Returns whether it is one.
    fn apply_answer(&mut self, confirmation: &Confirmation, utterance: &Utterance) -> bool {
        let is_yes = utterance.matches(Rule::Affirmation);
        if !is_yes && !utterance.matches(Rule::Denial) && !utterance.matches(Rule::SameLoss) {
            return false;
        }
        match confirmation {
            _ if !self
                .input
                .has_heard_before_turn(confirmation.get_question()) =>
            {
                self.state.confirmation = Some(confirmation.clone())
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
        true
    }

    /// Answers a remark about the conversation itself. Returns whether `utterance` is one.
    fn apply_aside(&mut self, utterance: &Utterance) -> bool {
        self.remark = if utterance.matches(Rule::Repeat) {
            for notice in self.state.stated_notices.clone() {
                self.add_notice(notice);
            }
            "Of course."
        } else if utterance.matches(Rule::RecordingQuestion) || utterance.matches(Rule::IdentityQuestion) {
            "I am an automated assistant of Kinross Mutual, and this call is recorded. You can ask for a person at any time."
        } else if utterance.matches(Rule::Wait) && !self.state.is_awaiting_result() && self.notices.is_empty() {
            self.closing = Closing::Pause;
            "Of course, take your time. I will wait, so just speak when you are ready."
        } else {
            return false;
        }
        .into();
        true
    }

    /// Applies "no" or "that is wrong" outside a confirmation.
    fn apply_denial(&mut self, utterance: &Utterance) {
        let is_correction = utterance.matches(Rule::Correction);
        let follows_read_back = self.state.stated_notices.contains(&Notice::PolicyVerified);
        match self.state.phase {
            _ if !is_correction && self.input.has_heard_before_turn("anything else") => {
                self.closing = Closing::End(Ending::HangUp)
            }
            Phase::VerifyingPolicy | Phase::AwaitingDescription
                if self.state.other_claims.is_empty() && (is_correction || follows_read_back) =>
            {
                self.state.phase = Phase::AwaitingPolicy;
                self.remark = "I am sorry about that, let us try once more.".into();
            }
            Phase::ClaimOpen(_) if is_correction => {
                self.add_note(NoteKind::Detail, utterance);
                self.remark =
                    "I am sorry. Please tell me what is wrong, and I will add it to your claim."
                        .into();
            }
            _ => {
                self.remark = "Understood.".into();
                self.count_idle_turn();
            }
        }
    }

    pub(super) fn request_topic(&mut self, topic: Topic) {
        match self.state.get_claim() {
            // The caller has just heard the offer, so another lookup would only delay the approval.
            Some(_) if topic == Topic::Payout && self.state.payout == Payout::Offered => {
                return self.remark.clear();
            }
            Some(claim) if self.state.topics.is_empty() => {
                let query = ClaimQuery {
                    claim_id: claim.claim_id.clone(),
                };
                self.actions
                    .push(build_action(Operation::LookUpClaim, &query));
                self.remark.clear();
                self.state.confirmation = None;
            }
            None if self.state.description.is_empty() => {
                self.remark = "I will come to that once your claim is open.".into()
            }
            _ => {}
        }
        push_unique(&mut self.state.topics, topic);
    }

    pub(super) fn ask_to_repeat(&mut self, remark: &str) {
        self.remark = remark.into();
        self.closing = Closing::RepeatRequest;
    }

    pub(super) fn reject_turn(&mut self, remark: &str) {
        self.ask_to_repeat(remark);
        self.count_failure();
    }

    /// A "yes" or "no" while an action runs only acknowledges the wait, which the result ends.
    pub(super) fn count_idle_turn(&mut self) {
        if self.state.is_awaiting_result() {
            self.remark.clear();
        } else {
            self.count_failure();
        }
    }
}
