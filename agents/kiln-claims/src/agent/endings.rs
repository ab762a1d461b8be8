//! Emergencies, hang-ups and transfers.

use kiln_agent::Ending;

use super::compose::TRANSFER_ANNOUNCEMENT;
use super::numbers::CARD_DIGITS;
use super::state::{Confirmation, Notice, Payout, Phase};
use super::{Closing, Step};
use crate::api::NoteKind;
use crate::language::number::redact_numbers;
use crate::language::{Rule, Utterance};

/// Consecutive failed turns after which the call is transferred.
const MAX_FAILURE_COUNT: u32 = 4;
/// Recorded announcements after which the agent hangs up. A person may say one by chance.
const MAX_RECORDING_COUNT: u32 = 3;

impl Step<'_> {
    pub(super) fn refer_to_emergency_services(&mut self) {
        self.remark = "This sounds like an emergency. Please get to safety, hang up and call the \
            emergency services on 999 now. Your claim can wait."
            .into();
        self.notices.clear();
        self.state.confirmation = None;
        self.close_offer();
        (self.closing, self.is_emergency) = (Closing::Pause, true);
    }

    /// Applies the words with which the caller refused a payout, such as "no, that is too low".
    pub(super) fn apply_refusal_reason(&mut self) {
        let utterance = Utterance::parse(&self.input.transcript);
        if utterance.matches(Rule::Emergency) {
            self.refer_to_emergency_services();
        } else if !self.input.has_gap {
            self.apply_ending(&utterance);
        }
    }

    /// Ends the agent's part of the call if `utterance` requires it, and returns whether it does.
    pub(super) fn apply_ending(&mut self, utterance: &Utterance) -> bool {
        // A recording with short pauses arrives as one turn.
        let announcements = utterance.iter_matches(Rule::Recording);
        self.state.recording_count +=
            announcements.take(MAX_RECORDING_COUNT as usize).count() as u32;
        if let Some(kind) = self.find_handover_reason(utterance) {
            self.hand_over(kind, utterance);
        } else if utterance.matches(Rule::Transfer) {
            self.state.transfer_request = redact_numbers(utterance, *CARD_DIGITS.start());
            self.closing = Closing::End(Ending::Transfer);
        } else if utterance.matches(Rule::Goodbye)
            || self.state.recording_count >= MAX_RECORDING_COUNT
        {
            if matches!(self.state.payout, Payout::Offered | Payout::Requested) {
                self.close_offer();
                self.add_notice(Notice::PayoutOutcome);
            }
            self.closing = Closing::End(Ending::HangUp);
        } else {
            return false;
        }
        true
    }

    /// Goes on with a transfer that the caller talked over, unless `utterance` objects or makes a request.
    pub(super) fn resume_interrupted_transfer(
        &mut self,
        transfer_request: &str,
        utterance: &Utterance,
    ) {
        let is_interrupted = self.input.heard.last().is_some_and(|reply| {
            reply.text.ends_with(TRANSFER_ANNOUNCEMENT)
                && (reply.heard_word_count as usize) < reply.text.split(' ').count()
        });
        if is_interrupted
            && matches!(self.closing, Closing::NextQuestion | Closing::RepeatRequest)
            && !self.state.is_awaiting_result()
            && !utterance.matches(Rule::OfferRefusal)
        {
            // "Somebody ... forced the door" is no request, and a gap may hide an objection.
            let sentence = format!("{transfer_request} {}", self.input.transcript);
            let is_request_valid = transfer_request.is_empty()
                || utterance.matches(Rule::Affirmation)
                || Utterance::parse(&sentence).matches(Rule::Transfer);
            if self.input.has_gap || !is_request_valid {
                self.state.confirmation = Some(Confirmation::Transfer);
                (self.closing, self.state.has_missed_words) = (Closing::NextQuestion, false);
            } else {
                self.closing = Closing::End(Ending::Transfer);
            }
        }
    }

    pub(super) fn find_handover_reason(&self, utterance: &Utterance) -> Option<NoteKind> {
        let has_claim = matches!(self.state.phase, Phase::OpeningClaim | Phase::ClaimOpen(_));
        [
            (true, Rule::ThirdParty, NoteKind::ThirdParty),
            (true, Rule::BankChange, NoteKind::BankDetails),
            (true, Rule::Complaint, NoteKind::Dispute),
            (
                self.state.has_stated_offer,
                Rule::Objection,
                NoteKind::Dispute,
            ),
            (has_claim, Rule::ClaimWithdrawal, NoteKind::Request),
            (has_claim, Rule::NoClaimRequest, NoteKind::Request),
            // Without a claim, the agent cannot name the payment of an earlier call.
            (
                self.state.get_claim().is_none(),
                Rule::PaymentRefusal,
                NoteKind::Request,
            ),
        ]
        .into_iter()
        .find_map(|(is_applicable, rule, kind)| {
            (is_applicable && utterance.matches(rule)).then_some(kind)
        })
    }

    /// Transfers the call, and records why for the colleague.
    pub(super) fn hand_over(&mut self, kind: NoteKind, utterance: &Utterance) {
        let blocks_payout = matches!(kind, NoteKind::BankDetails | NoteKind::ThirdParty);
        self.add_note(kind, utterance);
        // The refusal also keeps an operator from executing an approval that is parked.
        self.cancels_payout = self.state.payout == Payout::Offered
            || (blocks_payout && self.state.payout == Payout::Idle);
        self.state.is_payout_blocked |= blocks_payout;
        self.remark = match kind {
            NoteKind::BankDetails => "A person must check your bank details.",
            NoteKind::ThirdParty => "A person must handle a claim on someone else's policy.",
            NoteKind::Dispute => "I am sorry about that. A person must review it.",
            NoteKind::Request | NoteKind::Detail | NoteKind::ContactNumber => {
                "A person must handle that request."
            }
        }
        .into();
        self.closing = Closing::End(Ending::Transfer);
    }

    pub(super) fn count_failure(&mut self) {
        self.state.failure_count += 1;
        if self.state.failure_count >= MAX_FAILURE_COUNT {
            self.end_stalled_call();
        }
    }

    /// Transfers the call. If that fails, the caller gets both limits once more, and then a hang-up.
    pub(super) fn end_stalled_call(&mut self) {
        (self.state.failure_count, self.state.question_count) = (0, 0);
        self.remark = "I am sorry, I am having trouble with this request.".into();
        let has_stalled = std::mem::replace(&mut self.state.has_stalled, true);
        self.closing = Closing::End(if has_stalled {
            Ending::HangUp
        } else {
            Ending::Transfer
        });
    }
}
