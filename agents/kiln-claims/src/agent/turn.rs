//! Applies the caller's turn to the dialogue state.

use kiln_agent::{Action, ActionStatus, Ending, HeardHistory, Trigger};
use kiln_protocol::UNKNOWN_WORD;
use serde_json::json;

use super::Step;
use super::state::{Notice, Payout, Phase, Topic, push_unique, spell_digits};
use crate::api::{ClaimQuery, Operation, PolicyQuery};
use crate::language::number::{Dictation, NUMBER_DIGITS, correct_last_digit, parse_dictation};
use crate::language::{Intent, Words, classify_utterance};

/// Consecutive failed turns after which the call is transferred.
const MAX_FAILURE_COUNT: u32 = 4;
/// The call log keeps the whole description; the claim gets this many characters.
const MAX_DESCRIPTION_CHARACTERS: usize = 2000;
/// A turn of this length is taken to describe the loss even if it has another purpose.
const MIN_DESCRIPTION_WORDS: usize = 8;
const READ_BACK_REFUSAL_VOCABULARY: &str =
    "no|nope|wait|sorry|thats|that|its|it|is|isnt|not|the|my|right|correct|wrong|number|policy|one";

impl Step<'_> {
    pub(super) fn apply_turn(&mut self) {
        // The star key clears what was typed before it.
        let (text, partial_digits) = match self.input.transcript.rsplit_once('*') {
            Some((_, text)) => (text, String::new()),
            None => (
                self.input.transcript.as_str(),
                self.state.partial_digits.clone(),
            ),
        };
        self.state.partial_digits.clear();
        let stated_notices = std::mem::take(&mut self.state.stated_notices);
        let failure_count = self.state.failure_count;
        if self.input.has_gap {
            return self.ask_to_repeat("I am sorry, the line broke up while you were speaking.");
        }
        let words = Words::parse(text);
        let is_operator_key = self.input.trigger() == Trigger::Keypad
            && partial_digits.is_empty()
            && words.iter().eq(["0"]);
        let unknown_count = words.iter().filter(|word| *word == UNKNOWN_WORD).count();
        match classify_utterance(text) {
            _ if is_operator_key => self.ending = Ending::Transfer,
            Intent::Transfer => self.ending = Ending::Transfer,
            Intent::Number => self.apply_number(&partial_digits, &words),
            Intent::Decline => self.apply_refusal(&words),
            // A quarter of the words is enough to change the meaning. This includes an empty turn.
            _ if unknown_count * 4 >= words.len() => {
                self.reject_turn("I am sorry, I did not catch all of those words.")
            }
            Intent::Repeat => {
                self.remark = "Of course, I will go over that once more.".into();
                self.state.partial_digits = partial_digits;
                stated_notices
                    .into_iter()
                    .for_each(|notice| self.add_notice(notice));
            }
            Intent::Goodbye => self.end_call(),
            Intent::Approve => self.apply_approval(&words),
            Intent::Payout => self.request_topic(Topic::Payout, &words),
            Intent::Status => self.request_topic(Topic::Status, &words),
            Intent::Cover => self.request_topic(Topic::Cover, &words),
            Intent::Detail | Intent::Unrecognized => self.apply_detail(&words),
        }
        let has_policy = !matches!(
            self.state.phase,
            Phase::AwaitingPolicy | Phase::VerifyingPolicy
        );
        if has_policy && self.state.failure_count == failure_count {
            self.state.failure_count = 0;
        }
    }

    fn apply_number(&mut self, partial_digits: &str, words: &Words) {
        let dictation = correct_last_digit(&self.state.last_number, words)
            .unwrap_or_else(|| parse_dictation(partial_digits, words));
        let number = match dictation {
            Dictation::Complete(number) => number,
            Dictation::Partial(digits) => return self.state.partial_digits = digits,
            Dictation::Invalid => {
                return self.reject_turn("I am sorry, I did not get exactly ten digits.");
            }
        };
        let names_policy = match self.state.phase {
            Phase::AwaitingPolicy | Phase::VerifyingPolicy | Phase::AwaitingDescription => true,
            Phase::OpeningClaim | Phase::ClaimOpen(_) => {
                words.contains_any("policy")
                    && number != self.state.policy_number
                    && matches!(self.state.payout, Payout::Idle | Payout::Offered)
            }
        };
        if !names_policy {
            self.remark = format!(
                "Thank you, I noted the number ending {}.",
                spell_digits(&number[NUMBER_DIGITS - 3..])
            );
        } else if number != self.state.policy_number || self.state.phase == Phase::AwaitingPolicy {
            let query = PolicyQuery {
                policy_number: number.clone(),
                caller_number: self.input.caller_number.clone(),
            };
            self.actions.push(Action::new(
                Operation::LookUpPolicy.tool_name(),
                json!(query),
            ));
            self.state.policy_number.clone_from(&number);
            self.state.phase = Phase::VerifyingPolicy;
            self.state.payout = Payout::Idle;
        } else {
            self.add_notice(Notice::PolicyVerified);
        }
        self.state.last_number = number;
    }

    fn apply_approval(&mut self, words: &Words) {
        let (Some(offer), Payout::Offered | Payout::Interrupted) = (
            self.state
                .get_claim()
                .and_then(|claim| claim.offer.as_ref()),
            self.state.payout,
        ) else {
            if words.contains_any("pay|payout|payment|offer|settlement|money") {
                return self.request_topic(Topic::Payout, words);
            }
            self.remark = "All right, I am listening, so please go ahead.".into();
            return self.count_unprompted_answer();
        };
        // A "yes" that itself interrupted the hold repeats an approval that was already valid.
        let repeats_approval = self
            .input
            .results
            .iter()
            .any(|result| result.status() == ActionStatus::Withdrawn);
        if !repeats_approval
            && !self
                .input
                .has_heard_before_turn(&format!("offer is {} pounds", offer.amount))
        {
            self.remark = "Before you decide, please hear the full amount.".into();
            return self.count_failure();
        }
        let action = Action::new(Operation::PayOffer.tool_name(), json!(offer));
        self.actions
            .push(action.with_business_key(&offer.offer_id).with_hold());
        self.state.payout = Payout::Committed;
        self.notices
            .retain(|notice| *notice != Notice::PayoutOutcome);
    }

    fn apply_refusal(&mut self, words: &Words) {
        let is_paid = self
            .state
            .get_claim()
            .is_some_and(|claim| claim.payment.is_some());
        let is_plain_refusal = words.contains_only("no|nope|thanks|thank|you");
        match self.state.payout {
            Payout::Offered | Payout::Interrupted => {
                self.close_offer();
                self.remark = "Understood.".into();
                self.add_notice(Notice::PayoutOutcome);
            }
            _ if is_plain_refusal && self.input.has_heard_before_turn("anything else") => {
                self.end_call()
            }
            payout
                if payout == Payout::Committed
                    || (is_paid && self.notices.contains(&Notice::PayoutOutcome)) =>
            {
                self.remark = "I am sorry, I had already requested that payment.".into();
                self.add_notice(Notice::PayoutOutcome);
            }
            _ if self.state.get_claim().is_some()
                && words.contains_any("pay|payout|payment|account|cancel|stop") =>
            {
                self.add_notice(Notice::PayoutOutcome);
            }
            _ if is_plain_refusal && self.state.get_claim().is_some() => {
                self.remark = "Understood.".into();
                self.count_unprompted_answer();
            }
            _ => self.apply_detail(words),
        }
    }

    fn apply_detail(&mut self, words: &Words) {
        match self.state.phase {
            Phase::VerifyingPolicy | Phase::AwaitingDescription
                if words.contains_any("no|nope|not|isnt|wrong")
                    && words.contains_only(READ_BACK_REFUSAL_VOCABULARY) =>
            {
                self.state.phase = Phase::AwaitingPolicy;
                self.remark = "I am sorry about that, let us try once more.".into();
            }
            Phase::AwaitingPolicy => {
                if words.len() >= MIN_DESCRIPTION_WORDS {
                    self.extend_description();
                }
                self.remark = "I can help with that once I have your ten digits.".into();
                if self.input.has_heard("policy number") {
                    self.count_failure();
                }
            }
            Phase::VerifyingPolicy | Phase::AwaitingDescription => self.extend_description(),
            Phase::OpeningClaim | Phase::ClaimOpen(_) => {
                self.remark = match self.state.payout {
                    Payout::Offered | Payout::Interrupted => "I need a clear yes or no.",
                    _ => "Thank you, I have made a note of those details.",
                }
                .into();
            }
        }
    }

    fn request_topic(&mut self, topic: Topic, words: &Words) {
        // She has just heard the offer, so another lookup would only delay her approval.
        if topic == Topic::Payout && self.state.payout == Payout::Interrupted {
            return;
        }
        match self.state.get_claim() {
            Some(claim) if self.state.topics.is_empty() => {
                let query = ClaimQuery {
                    claim_id: claim.claim_id.clone(),
                };
                self.actions.push(Action::new(
                    Operation::LookUpClaim.tool_name(),
                    json!(query),
                ));
            }
            Some(_) => {}
            None if words.len() >= MIN_DESCRIPTION_WORDS => self.extend_description(),
            None => self.remark = "I will come to that once your claim is open.".into(),
        }
        push_unique(&mut self.state.topics, topic);
    }

    fn extend_description(&mut self) {
        let description = format!("{} {}", self.state.description, self.input.transcript);
        self.state.description = description
            .trim_start()
            .chars()
            .take(MAX_DESCRIPTION_CHARACTERS)
            .collect();
    }

    fn end_call(&mut self) {
        match self.state.payout {
            // Her farewell interrupted the hold; hanging up now would park a payout that she wants.
            Payout::Interrupted if !self.input.has_heard("do you approve") => {
                return self.remark = "Before you go, I need your approval once more.".into();
            }
            Payout::Offered | Payout::Committed => {
                self.close_offer();
                self.add_notice(Notice::PayoutOutcome);
            }
            _ => {}
        }
        self.ending = Ending::HangUp;
    }

    fn ask_to_repeat(&mut self, remark: &str) {
        self.remark = remark.into();
        self.asks_to_repeat = true;
    }

    fn reject_turn(&mut self, remark: &str) {
        self.ask_to_repeat(remark);
        self.count_failure();
    }

    /// A "yes" or "no" while an action runs only acknowledges the wait, which the result ends.
    fn count_unprompted_answer(&mut self) {
        if !self.state.is_awaiting_result() {
            self.count_failure();
        }
    }

    pub(super) fn count_failure(&mut self) {
        self.state.failure_count += 1;
        if self.state.failure_count >= MAX_FAILURE_COUNT {
            self.transfer_stalled_call();
        }
    }

    /// Resets both limits, so that she can try again if the transfer fails.
    pub(super) fn transfer_stalled_call(&mut self) {
        (self.state.failure_count, self.state.question_count) = (0, 0);
        self.remark = "I am sorry, I am having trouble with this request.".into();
        self.ending = Ending::Transfer;
    }
}
