//! Applies the caller's turn to the dialogue state.

use kiln_agent::{Ending, HeardHistory, Trigger};

use super::details::has_content;
use super::doubts::Doubt;
use super::read_back::ReadBack;
use super::selection::has_claim_reference;
use super::state::{Confirmation, Notice, Payout, Phase, Topic, push_unique};
use super::{Closing, Step};
use crate::api::NoteKind;
use crate::language::loss::is_loss;
use crate::language::number::{POLICY_DIGITS, find_dictation};
use crate::language::{Rule, Utterance};

const MAX_TRANSFER_KEY_COUNT: usize = 5;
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
        let earlier_description = self
            .state
            .get_claim()
            .map(|_| self.state.description.clone());
        let utterance = Utterance::parse(text);
        self.state.is_pause_requested = utterance.matches(Rule::Wait)
            && !is_loss(&utterance)
            && !TOPIC_RULES.iter().any(|(rule, _)| utterance.matches(*rule))
            && find_dictation(&utterance, "", "").is_none();
        self.keep_abandoned_digits(&utterance);
        if self.apply_cancellation_answer(&utterance) {
            return self.state.stated_notices.clear();
        }
        let transfer_request = std::mem::take(&mut self.state.transfer_request);
        self.state.is_confirmation_repeated &= self.state.confirmation.is_some();
        let asked_doubt = self.find_asked_doubt();
        let is_doubt_answer = !utterance.matches(Rule::Emergency)
            && asked_doubt.is_some_and(|doubt| self.apply_doubt_answer(doubt, &utterance));
        if !is_doubt_answer {
            self.record_doubts(&utterance, None);
        }
        let is_accepted = !is_doubt_answer && self.accept_read_back(&utterance);
        let is_mixed_answer = asked_doubt.is_some()
            && (utterance.matches(Rule::MixedAnswer)
                || (asked_doubt == Some(Doubt::Withdrawal) && utterance.matches(Rule::LeadingNo)))
            && !utterance.matches_any(&[Rule::Emergency, Rule::Transfer, Rule::PaymentRefusal])
            && self.find_handover_reason(&utterance).is_none();
        if is_doubt_answer || is_mixed_answer {
            // The offer, the ending or the same question follows.
        } else if (is_accepted || self.state.needs_read_back())
            && self.state.confirmation.is_none()
            && !self.input.has_gap
            && utterance.matches(Rule::PolicyAgreement)
        {
            self.is_text_stored = true;
            self.remark = if is_accepted {
                "Thank you."
            } else {
                "Let me read the whole number."
            }
            .into();
        } else {
            let has_open_question = self.state.confirmation.as_ref().is_some_and(|question| {
                *question == Confirmation::EarlierPayout
                    || !utterance.matches(Rule::ApprovalSubject)
            }) && utterance
                .matches_any(&[Rule::LeadingYes, Rule::LeadingNo]);
            self.apply_utterance(&utterance);
            if !has_open_question {
                self.check_for_earlier_withdrawal(&utterance);
            }
        }
        let is_question_repeated = (asked_doubt.is_some()
            && !is_doubt_answer
            && self.state.get_blocking_doubt().is_some())
            || (self.state.needs_read_back()
                && self.state.read_back == ReadBack::Doubted
                && utterance.matches(Rule::LeadingYes));
        if is_question_repeated
            && !utterance.matches(Rule::Repeat)
            && self.closing == Closing::NextQuestion
        {
            self.remark = "I need a clear yes or no.".into();
        }
        self.keep_unused_words(&utterance);
        self.resume_interrupted_transfer(&transfer_request, &utterance);
        // "That is a different loss" refers only to the previous turn, or to an open question.
        if self.state.get_claim().is_some()
            && self.state.confirmation.is_none()
            && earlier_description.as_ref() == Some(&self.state.description)
        {
            self.state.description.clear();
        }
        if !self.is_emergency {
            self.state.stated_notices.clear();
        }
        if self.state.has_policy() && !self.has_failed {
            self.state.failure_count = 0;
        }
    }

    /// Applies the words with which the caller refused a payout, such as "no, that is too low".
    /// With `has_gap`, they are the last words before a hang-up, and need be no refusal.
    pub(super) fn apply_refusal_reason(&mut self, text: &str) {
        let utterance = Utterance::parse(text);
        self.record_doubts(&utterance, None);
        if utterance.matches(Rule::Emergency) {
            self.refer_to_emergency_services();
        } else if !self.input.has_gap && !self.apply_overriding_request(&utterance, false) {
            self.apply_content(&utterance);
            self.apply_topics(&utterance);
            self.state.topics.retain(|topic| *topic != Topic::Payout);
        }
        self.apply_unstored_refusal(&utterance);
        if self.input.is_closing() {
            self.apply_last_words(&utterance);
        }
        self.keep_unused_words(&utterance);
        // A key press among the refusal's words is a digit, which speech spells out.
        let mut keys = utterance
            .words
            .iter()
            .filter(|word| word.parse::<u64>().is_ok());
        if keys.next().is_some_and(|key| key == "0") && keys.next().is_none() && !self.is_emergency
        {
            self.closing = Closing::End(Ending::Transfer);
        }
    }

    /// Applies a turn that began before the agent had the words of `refusal`, and may continue them.
    pub(super) fn apply_turn_after_refusal(&mut self, refusal: &str) {
        let text = self.input.transcript.as_str();
        if self.input.trigger() == Trigger::Keypad {
            self.apply_refusal_reason(refusal);
            self.is_text_stored = false;
            return self.apply_turn();
        }
        self.apply_refusal_reason(&format!("{refusal} {text}"));
        let utterance = Utterance::parse(text);
        if self.closing == Closing::NextQuestion
            && !self.input.has_gap
            && !self.is_payout_refusal(&utterance)
        {
            self.apply_topics(&utterance);
        }
    }

    /// Returns whether the turn is key 0, pressed up to [`MAX_TRANSFER_KEY_COUNT`] times, and no part of a number.
    pub(super) fn is_transfer_key(&self, utterance: &Utterance) -> bool {
        let key_count = utterance
            .words
            .iter()
            .rev()
            .take_while(|word| *word == "0")
            .count();
        (1..=MAX_TRANSFER_KEY_COUNT).contains(&key_count)
            && self.state.partial_digits.trim_matches('0').is_empty()
            && match utterance.words.len() - key_count {
                0 => self.input.trigger() == Trigger::Keypad,
                word_count => utterance.matches_in(Rule::SmallTalk, 0..word_count),
            }
    }

    fn apply_utterance(&mut self, utterance: &Utterance) {
        if utterance.matches(Rule::Emergency) {
            if utterance.matches(Rule::PaymentRefusal) && !self.input.has_gap {
                self.cancel_unsent_payouts();
            }
            return self.refer_to_emergency_services();
        } else if self.input.has_gap {
            return self.apply_fragment(utterance);
        } else if self.is_transfer_key(utterance) {
            self.state.partial_digits.clear();
            self.is_text_stored = true;
            return self.closing = Closing::End(Ending::Transfer);
        } else if self.apply_overriding_request(utterance, self.is_payout_refusal(utterance)) {
            return;
        }
        match find_dictation(
            utterance,
            &self.state.partial_digits,
            &self.state.last_number,
        ) {
            Some(number) => self.apply_turn_with_number(utterance, &number),
            None => self.apply_words(utterance),
        }
    }

    /// Applies a turn that needs a person, rejects the policy, refuses the payout or ends the call,
    /// together with its content. Returns whether `utterance` is one.
    fn apply_overriding_request(&mut self, utterance: &Utterance, is_refusal: bool) -> bool {
        let ending = self.find_ending(utterance);
        if let Some(kind) = self.find_handover_reason(utterance) {
            self.hand_over(kind, utterance);
            // A deferred handover needs the policy number.
            if !self.is_handover {
                self.apply_content(utterance);
            }
            return true;
        } else if self.is_policy_rejection(utterance) {
            self.apply_policy_rejection(utterance);
        } else if is_refusal {
            self.state.confirmation = None;
            self.apply_content(utterance);
            self.apply_payout_refusal(utterance);
        } else if ending.is_some() {
            let confirmation = self.state.confirmation.take();
            if !confirmation.is_some_and(|confirmation| self.apply_answer(&confirmation, utterance))
            {
                self.apply_content(utterance);
            }
        } else {
            return false;
        }
        if let Some(ending) = ending {
            self.apply_ending(ending, utterance);
        }
        true
    }

    /// Applies the whole number or the loss beside a request. Any other words become a detail.
    fn apply_content(&mut self, utterance: &Utterance) {
        match find_dictation(utterance, "", "").filter(|number| number.value.len() >= POLICY_DIGITS)
        {
            Some(number) => self.apply_turn_with_number(utterance, &number),
            None => drop(self.apply_losses(utterance)),
        }
    }

    /// Applies a turn without a number.
    fn apply_words(&mut self, utterance: &Utterance) {
        if self.repair_dictation(utterance) {
            return self.is_text_stored = true;
        } else if utterance.is_unintelligible() {
            self.state.partial_digits.clear();
            return self.reject_turn("I am sorry, I did not catch all of those words.");
        }
        let confirmation = self.state.confirmation.take();
        let partial_digits = std::mem::take(&mut self.state.partial_digits);
        if confirmation
            .as_ref()
            .is_some_and(|confirmation| self.apply_answer(confirmation, utterance))
        {
            return;
        }
        let unassigned_loss = (confirmation == Some(Confirmation::SeparateLoss))
            .then(|| self.state.description.clone());
        if !self.apply_business(utterance) {
            self.apply_remark(utterance, confirmation, partial_digits);
        }
        if let Some(description) = unassigned_loss {
            self.repeat_separate_loss_question(description);
        }
    }

    /// Applies a turn without business. `confirmation` and `partial_digits` outlast an aside.
    fn apply_remark(
        &mut self,
        utterance: &Utterance,
        confirmation: Option<Confirmation>,
        partial_digits: String,
    ) {
        if self.apply_aside(utterance) {
            (self.state.confirmation, self.state.partial_digits) = (confirmation, partial_digits);
        } else if utterance.matches(Rule::OtherService) {
            self.remark = "I am sorry, I can only help with claims.".into();
            self.state.confirmation = Some(Confirmation::Transfer);
        } else if (self.state.get_claim().is_none()
            && utterance.matches_any(&[Rule::Disclaimer, Rule::ClaimWithdrawal]))
            || (self.state.is_between_claims()
                && utterance.matches_any(&[Rule::SameLoss, Rule::Abandonment])
                && !utterance.matches(Rule::Property))
        {
            self.apply_disclaimer();
        } else if self.is_unclear_policy_correction(utterance) {
            self.discard_policy();
        } else if utterance.matches(Rule::Correction) || utterance.matches(Rule::Denial) {
            self.apply_denial(utterance);
        } else if utterance.matches(Rule::SmallTalk) {
            if self.state.get_blocking_doubt().is_none() {
                self.remark = "All right, I am listening, so please go ahead.".into();
            }
            self.count_idle_turn();
        } else {
            self.apply_detail(utterance);
        }
    }

    /// Applies the losses and the questions about a claim in `utterance`. Returns whether it has any.
    pub(super) fn apply_business(&mut self, utterance: &Utterance) -> bool {
        let has_loss = self.apply_losses(utterance);
        let is_separate = utterance.matches(Rule::SeparateLoss) && has_loss;
        let has_topic = match is_separate {
            true => {
                self.check_request_beside_new_claim(utterance);
                self.request_topics(utterance)
            }
            false => self.apply_topics(utterance),
        };
        has_loss || has_topic
    }

    /// Applies a loss, or the statement that there is a separate one. Returns whether there is either.
    fn apply_losses(&mut self, utterance: &Utterance) -> bool {
        let has_loss = is_loss(utterance);
        let is_separate = self.state.get_claim().is_some()
            && utterance.matches(Rule::SeparateLoss)
            && !utterance.matches(Rule::SameLoss)
            // "The second claim" is one that the call already has.
            && self.find_named_claim(utterance).is_none_or(|_| has_loss || !has_claim_reference(utterance));
        if is_separate {
            // "I have another claim" announces a loss instead of referring to the last one.
            if !utterance.matches(Rule::LossReference) {
                self.state.description.clear();
            }
            let is_explicit = utterance.matches(Rule::ExplicitSeparateLoss)
                || (!has_loss
                    && self
                        .input
                        .has_heard_before_turn(Confirmation::SeparateLoss.get_question()));
            self.apply_separate_loss(has_loss.then_some(utterance), is_explicit);
            if self.state.is_between_claims() && utterance.matches(Rule::OtherPolicy) {
                self.state.phase = Phase::AwaitingPolicy;
            }
        } else if has_loss {
            self.apply_loss(utterance);
        }
        is_separate || has_loss
    }

    /// Applies the questions in `utterance` to the claim that it means. Returns whether it has any.
    pub(super) fn apply_topics(&mut self, utterance: &Utterance) -> bool {
        let has_topic = TOPIC_RULES.iter().any(|(rule, _)| utterance.matches(*rule));
        // "And the first one?" asks about that claim.
        let is_follow_up = !self.state.other_claims.is_empty()
            && self.find_named_claim(utterance).is_some()
            && (utterance.matches(Rule::FollowUp) || !has_content(utterance));
        if (has_topic || is_follow_up)
            && self.select_claim(utterance)
            && !self.request_topics(utterance)
        {
            self.request_topic(Topic::Status);
        }
        has_topic || is_follow_up
    }

    fn request_topics(&mut self, utterance: &Utterance) -> bool {
        let rules = TOPIC_RULES
            .iter()
            .filter(|(rule, _)| utterance.matches(*rule));
        rules.map(|(_, topic)| self.request_topic(*topic)).count() > 0
    }

    /// Answers a remark about the conversation itself. Returns whether `utterance` is one.
    pub(super) fn apply_aside(&mut self, utterance: &Utterance) -> bool {
        self.remark = if utterance.matches(Rule::Repeat) {
            for notice in self.state.stated_notices.clone() {
                self.add_notice(notice);
            }
            // The platform says a payout's outcome, and repeats it only if it went unheard.
            let outcome = Notice::PayoutOutcome.build_sentence(self.state);
            if outcome.is_some_and(|sentence| self.input.has_heard(&sentence)) {
                self.add_notice(Notice::PayoutOutcome);
            }
            "Of course."
        } else if utterance.matches(Rule::RecordingQuestion) || utterance.matches(Rule::IdentityQuestion) {
            "I am an automated assistant of Kinross Mutual, and this call is recorded. You can ask for a person at any time."
        } else if utterance.matches(Rule::Wait) && (self.state.is_awaiting_result() || !self.notices.is_empty()) {
            "Of course, take your time."
        } else if utterance.matches(Rule::Wait) {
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
            _ if self.state.is_policy_unused() && (is_correction || follows_read_back) => {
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
            Some(_) => {
                self.remark.clear();
                self.state.confirmation = None;
            }
            None if self.state.description.is_empty() => {
                self.remark = "I will come to that once your claim is open.".into()
            }
            None => {}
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
