//! Composes a step's reply: the remark, the results, and what the agent needs next.
//!
//! [`classify_reply`](crate::classify_reply) depends on the key phrases of these sentences.

use kiln_agent::{Action, AnswerKind, Ending, Reply};
use serde_json::json;

use super::Step;
use super::state::{Payout, Phase, push_unique};
use crate::api::{NewClaim, Operation};
use crate::language::number::NUMBER_DIGITS;

/// Questions about one request, after which the call is transferred. This bounds every cycle of
/// the dialogue, including those in which no single turn fails.
const MAX_QUESTION_COUNT: u32 = 8;
/// Ends a reply when no request is in progress.
const IDLE_QUESTION: &str = "Is there anything else?";

impl Step<'_> {
    pub(super) fn compose_reply(mut self) -> Reply {
        self.open_claim_if_described();
        self.count_question();
        let mut sentences = vec![std::mem::take(&mut self.remark)];
        for &notice in &self.notices {
            if let Some(sentence) = notice.build_sentence(self.state) {
                sentences.push(sentence);
                push_unique(&mut self.state.stated_notices, notice);
            }
        }
        let (last_sentence, answer_kind) = self.build_last_sentence();
        sentences.push(last_sentence);

        let mut reply = Reply::new(sentences.join(" ").trim_start()).with_ending(self.ending);
        reply = match answer_kind {
            // She may start an incomplete number again, so the missing digits alone do not end her turn.
            AnswerKind::Digits => reply.expect_digits(NUMBER_DIGITS as u32),
            kind => reply.expect_answer(kind),
        };
        if let Some(key) = self.withdrawn_key {
            reply = reply.with_withdrawal(key);
        }
        if !matches!(
            self.state.phase,
            Phase::AwaitingPolicy | Phase::VerifyingPolicy
        ) {
            reply = reply.with_label("policy", &self.state.policy_number);
        }
        if let Some(claim) = self.state.get_claim() {
            reply = reply.with_label("claim", &claim.claim_id);
        }
        self.actions.into_iter().fold(reply, Reply::with_action)
    }

    fn open_claim_if_described(&mut self) {
        if self.state.phase == Phase::AwaitingDescription
            && !self.state.description.is_empty()
            && !self.asks_to_repeat
        {
            let new_claim = NewClaim {
                policy_number: self.state.policy_number.clone(),
                caller_number: self.input.caller_number.clone(),
                description: self.state.description.clone(),
                distinct_from: Vec::new(),
            };
            self.actions.push(Action::new(
                Operation::OpenClaim.tool_name(),
                json!(new_claim),
            ));
            self.state.phase = Phase::OpeningClaim;
        }
    }

    fn count_question(&mut self) {
        let (sentence, _) = self.build_last_sentence();
        let has_number_grown = self.state.partial_digits.len() > self.previous_digit_count;
        if sentence == IDLE_QUESTION {
            self.state.question_count = 0;
        } else if sentence.ends_with('?') && !has_number_grown {
            self.state.question_count += 1;
            if self.state.question_count > MAX_QUESTION_COUNT {
                self.transfer_stalled_call();
            }
        }
    }

    /// Returns a farewell, a question, or the acknowledgement of a request that is still running.
    /// A result plays only after its acknowledgement, so acknowledgements are short.
    fn build_last_sentence(&self) -> (String, AnswerKind) {
        use AnswerKind::{Description, Digits, Open, YesNo};
        let state = &*self.state;
        let has_partial_number = !state.partial_digits.is_empty();
        let needs_approval = matches!(state.payout, Payout::Offered | Payout::Interrupted);
        let (sentence, answer_kind) = match &state.phase {
            _ if self.ending == Ending::HangUp => (
                "Thank you for calling Kinross Mutual, and please take good care of yourself. Goodbye.",
                Open,
            ),
            _ if self.ending == Ending::Transfer => (
                "I am transferring you to a colleague, who will have the record of this call.",
                Open,
            ),
            Phase::ClaimOpen(
                claim @ crate::api::Claim {
                    offer: Some(offer), ..
                },
            ) if needs_approval && state.topics.is_empty() && !has_partial_number => {
                return (
                    format!(
                        "Our settlement offer is {} {}. Do you approve?",
                        offer.amount,
                        claim.get_currency_name()
                    ),
                    YesNo,
                );
            }
            Phase::AwaitingPolicy if has_partial_number => (
                "I have some of the digits. What is the rest of your policy number?",
                Digits,
            ),
            _ if has_partial_number => (
                "I only have part of that number. Could you finish it, or say that again?",
                Digits,
            ),
            Phase::AwaitingPolicy => ("What is your policy number?", Digits),
            Phase::AwaitingDescription if self.asks_to_repeat => {
                ("Could you say that again?", Description)
            }
            _ if self.asks_to_repeat => ("Could you say that again?", Open),
            Phase::VerifyingPolicy => ("One moment, finding that policy.", Open),
            Phase::AwaitingDescription => ("What happened?", Description),
            Phase::OpeningClaim => ("One moment, opening your claim.", Open),
            // This plays in the hold, where a barge-in costs her a new approval.
            Phase::ClaimOpen(_) if state.payout == Payout::Committed => ("One moment.", Open),
            Phase::ClaimOpen(_) if !state.topics.is_empty() => ("One moment while I check.", Open),
            Phase::ClaimOpen(_) => (IDLE_QUESTION, Open),
        };
        (sentence.into(), answer_kind)
    }
}
