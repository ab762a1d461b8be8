//! Composes a step's reply: the remark, the results, and what the agent needs next.
//!
//! [`classify_reply`](crate::classify_reply) depends on the key phrases of these sentences.

use std::time::Duration;

use kiln_agent::spoken::spell_digits;
use kiln_agent::{AnswerKind, Ending, Reply};

use super::payout::build_payout;
use super::read_back::ReadBack;
use super::state::{Confirmation, Notice, Payout, Phase, push_unique};
use super::{Closing, Step};
use crate::language::loss::summarize_loss;
use crate::language::number::POLICY_DIGITS;

/// Ends a reply when no request is in progress.
const IDLE_QUESTION: &str = "Is there anything else?";
const LOSS_QUESTION: &str = "What happened?";
/// A result plays only after its acknowledgement, so each word here delays the answer.
const ACKNOWLEDGEMENT: &str = "One moment.";
pub(super) const TRANSFER_ANNOUNCEMENT: &str =
    "I am transferring you to a colleague, who will have the record of this call.";
/// The silence before a reprompt, after the caller has asked for time.
const PAUSE_DURATION: Duration = Duration::from_secs(90);

impl Step<'_> {
    pub(super) fn compose_reply(mut self) -> Reply {
        self.resume_deferred_requests();
        self.defer_ending();
        self.check_policy_of_next_claim();
        self.open_claim_if_described();
        let cancellation = self.start_cancellation();
        self.update_payout_pause();
        let is_cancelling = self.state.has_payout_state(Payout::Cancelling);
        if is_cancelling {
            self.notices
                .retain(|notice| *notice != Notice::PayoutOutcome);
        } else {
            self.apply_question_limits();
        }
        self.conclude_dialogue(is_cancelling);
        self.look_up_claim_if_asked();
        self.name_claim();
        if self.state.has_policy() && self.state.read_back == ReadBack::Accepted {
            self.state.dictations = Default::default();
        }
        if self.state.needs_read_back()
            && !is_cancelling
            && self.state.proposed_cancellations.is_empty()
            && matches!(self.closing, Closing::NextQuestion | Closing::RepeatRequest)
        {
            self.add_notice(Notice::PolicyVerified);
        }
        if matches!(self.closing, Closing::End(_)) {
            self.send_details();
        }
        let (last_sentence, answer_kind) = self.build_last_sentence();
        let requests_consent = last_sentence.is_empty() && self.closing != Closing::Pause;
        if requests_consent
            && self.state.is_description_unheard
            && (self.state.get_claim())
                .is_some_and(|claim| claim.is_existing || self.state.has_several_losses)
        {
            self.add_notice(Notice::Description);
        }
        if requests_consent && std::mem::take(&mut self.state.has_unfamiliar_words) {
            self.add_notice(Notice::Assumptions);
        }
        let mut sentences = std::mem::take(&mut self.preface);
        sentences.push(std::mem::take(&mut self.remark));
        for &notice in &self.notices {
            if let Some(sentence) = notice.build_sentence(self.state) {
                sentences.insert(
                    if notice == Notice::Introduction {
                        0
                    } else {
                        sentences.len()
                    },
                    sentence,
                );
                push_unique(&mut self.state.stated_notices, notice);
            }
        }
        sentences.push(last_sentence);
        sentences.retain(|sentence| !sentence.is_empty());

        let has_unsent_payout = self.has_unsent_payout();
        let mut reply = Reply::new(sentences.join(" ")).accept_last_words();
        let has_request = cancellation.is_some() || (requests_consent && !self.input.is_closing());
        let suspension = (!has_request).then(|| self.start_suspension()).flatten();
        if self.needs_closing_step() {
            reply = reply.request_closing_step();
        }
        reply = match (self.closing, answer_kind) {
            (Closing::End(ending), _) => reply.with_ending(ending),
            (Closing::Pause, _) => reply.with_reprompt_delay(PAUSE_DURATION),
            // An incomplete number may be started again, so the missing digits alone do not end the turn.
            (_, AnswerKind::Digits) => reply.expect_digits(POLICY_DIGITS as u32),
            (_, kind) => reply.expect_answer(kind),
        };
        if self.state.is_pause_requested && !requests_consent {
            reply = reply.with_reprompt_delay(PAUSE_DURATION);
        }
        reply = (self.build_closing_notes().into_iter()).fold(reply, Reply::with_closing_action);
        reply = self.actions.into_iter().fold(reply, Reply::with_action);
        reply = (self.withdrawn_claim_id.into_iter()).fold(reply, Reply::with_withdrawal);
        if let Some((action, consent)) = cancellation {
            reply = reply.cancel_action(action, consent);
        } else if let Some((action, consent)) = suspension {
            reply = reply
                .with_ending(Ending::Continue)
                .suspend_action(action, consent);
        } else if requests_consent
            && let Some((action, consent)) = self.state.get_claim().and_then(build_payout)
        {
            (self.state.payout, self.state.has_stated_offer) = (Payout::Requested, true);
            if let Phase::ClaimOpen(claim) = &self.state.phase
                && claim.is_existing
            {
                push_unique(&mut self.state.reoffered_claim_ids, claim.claim_id.clone());
            }
            reply = reply.request_consent(action, consent);
        }
        if self.state.has_policy() {
            reply = reply.with_label("policy", &self.state.policy_number);
        }
        if self.state.is_payout_paused()
            || (!self.state.due_cancellations.is_empty() && has_unsent_payout)
        {
            reply = reply.pause_release();
        }
        // An operator must review each later call with a claim's label before executing its payout.
        if let Some(claim) = self.state.find_proposed_claim().or(self.state.get_claim()) {
            reply = reply.with_label("claim", &claim.claim_id);
        }
        reply
    }

    /// Starts the statements about a claim with its description, if the caller may mean another.
    fn name_claim(&mut self) {
        let index = (self.notices.iter()).position(|notice| {
            matches!(
                notice,
                Notice::Status | Notice::Cover | Notice::PayoutOutcome
            )
        });
        let is_unheard = self.state.is_description_unheard
            && self
                .state
                .get_claim()
                .is_some_and(|claim| claim.is_existing);
        if let Some(index) = index.filter(|_| self.state.has_several_losses || is_unheard)
            && !self.notices[..index].contains(&Notice::Description)
        {
            self.notices.retain(|notice| *notice != Notice::Description);
            self.notices.insert(index, Notice::Description);
        }
    }

    fn apply_question_limits(&mut self) {
        let (sentence, _) = self.build_last_sentence();
        let has_number_grown = self.state.partial_digits.len() > self.previous_digit_count;
        if sentence.ends_with(IDLE_QUESTION) {
            self.reset_question_counts();
        } else if sentence != ACKNOWLEDGEMENT
            && !matches!(self.closing, Closing::End(_))
            && !has_number_grown
            && !self.is_emergency
        {
            self.count_question();
        }
    }

    /// Returns a farewell, a question or an acknowledgement. It is empty before a pause, and before
    /// the platform's request for consent.
    fn build_last_sentence(&self) -> (String, AnswerKind) {
        use AnswerKind::{Description, Digits, Open, YesNo};
        let state = &*self.state;
        let has_partial_number = !state.partial_digits.is_empty();
        if self.closing == Closing::NextQuestion
            && let Some(question) = state.build_cancellation_question()
        {
            return (question, YesNo);
        }
        let (sentence, answer_kind) = match (self.closing, &state.phase, &state.confirmation) {
            (Closing::End(Ending::Transfer), ..) => (TRANSFER_ANNOUNCEMENT, Open),
            (Closing::End(_), ..) => (
                "Thank you for calling Kinross Mutual, and please take good care of yourself. Goodbye.",
                Open,
            ),
            (Closing::Pause, ..) => ("", Open),
            _ if state.is_transfer_due
                || state.is_hang_up_due
                || (state.needs_read_back() && state.has_payout_state(Payout::Cancelling)) =>
            {
                (ACKNOWLEDGEMENT, Open)
            }
            (_, Phase::AwaitingPolicy, _) if has_partial_number => {
                let digits = spell_digits(&state.partial_digits);
                let hint = if self.closing == Closing::RepeatRequest {
                    " You can also use the keypad."
                } else {
                    ""
                };
                return (
                    format!(
                        "So far I have {digits}.{hint} What is the rest of your policy number?"
                    ),
                    Digits,
                );
            }
            _ if has_partial_number => (
                "I only have part of that number. Could you finish it, or say that again?",
                Digits,
            ),
            (Closing::RepeatRequest, Phase::AwaitingPolicy, _) => (
                "You can also use the keypad. What is your policy number?",
                Digits,
            ),
            (.., None) if state.needs_read_back() => {
                match state.description.is_empty() && state.read_back != ReadBack::Doubted {
                    true => (LOSS_QUESTION, Description),
                    false => ("Is that right?", YesNo),
                }
            }
            (Closing::RepeatRequest, Phase::AwaitingDescription, None) => {
                ("Could you say that again?", Description)
            }
            _ if state.is_payout_paused()
                || (state.payout == Payout::Offered && !state.is_awaiting_result()) =>
            {
                let question = state
                    .get_blocking_doubt()
                    .map(|doubt| doubt.build_question(state));
                return (question.unwrap_or_default(), YesNo);
            }
            (Closing::RepeatRequest, ..) => ("Could you say that again?", Open),
            _ if state.is_awaiting_result() => (ACKNOWLEDGEMENT, Open),
            (_, Phase::AwaitingPolicy, None | Some(Confirmation::Loss(_))) => {
                ("What is your policy number?", Digits)
            }
            (_, Phase::ClaimOpen(_), _) if state.has_missed_words => (
                "The line broke up earlier, so could you say that again?",
                Open,
            ),
            (.., Some(confirmation @ Confirmation::Loss(description))) => {
                return (
                    format!(
                        "I heard: {}. {}",
                        summarize_loss(description),
                        confirmation.get_question()
                    ),
                    YesNo,
                );
            }
            // A further detail is as likely as a yes or no.
            (.., Some(confirmation @ Confirmation::SeparateLoss)) => {
                (confirmation.get_question(), Open)
            }
            (.., Some(confirmation)) => (confirmation.get_question(), YesNo),
            (_, Phase::AwaitingDescription, _) => (LOSS_QUESTION, Description),
            (_, Phase::ClaimOpen(claim), _)
                if claim.is_existing && self.notices.contains(&Notice::ClaimOpened) =>
            {
                return (
                    format!("Tell me if this loss is a different one. {IDLE_QUESTION}"),
                    Open,
                );
            }
            _ => (IDLE_QUESTION, Open),
        };
        (sentence.into(), answer_kind)
    }
}
