//! Emergencies, hang-ups and transfers.

use kiln_agent::{Ending, Trigger};

use super::compose::TRANSFER_ANNOUNCEMENT;
use super::details::redact_text;
use super::earlier_claims::objects_to_payout;
use super::state::{Confirmation, Notice, Payout, Phase};
use super::{Closing, Step};
use crate::api::NoteKind;
use crate::language::loss::is_loss;
use crate::language::{Rule, Utterance};

/// Recorded announcements after which the agent hangs up. A person may say one by chance.
const MAX_RECORDING_COUNT: u32 = 3;

impl Step<'_> {
    pub(super) fn refer_to_emergency_services(&mut self) {
        self.remark = "This sounds like an emergency. Please get to safety, hang up and call the \
            emergency services on 999 now. Your claim can wait."
            .into();
        // The caller's next turn gets these, as statements that went unheard.
        self.state.stated_notices = std::mem::take(&mut self.notices);
        (self.closing, self.is_emergency) = (Closing::Pause, true);
    }

    /// Replaces the reply if the caller talked over the referral. The number comes first this time.
    pub(super) fn repeat_referral(&mut self) {
        if self.closing == Closing::End(Ending::Transfer) {
            return self.preface.insert(0, "Please call 999 now.".into());
        } else if !self.is_emergency {
            self.refer_to_emergency_services();
        }
        self.remark = "Please call 999 now. Get to safety, and your claim can wait.".into();
    }

    /// Returns the ending that `utterance` asks for. Call it once for each turn.
    pub(super) fn find_ending(&mut self, utterance: &Utterance) -> Option<Ending> {
        // A recording with short pauses arrives as one turn.
        let announcements = utterance.iter_matches(Rule::Recording);
        self.state.recording_count +=
            announcements.take(MAX_RECORDING_COUNT as usize).count() as u32;
        if utterance.matches(Rule::Transfer) {
            Some(Ending::Transfer)
        } else if (self.state.confirmation.is_some() || self.state.get_claim().is_none())
            && utterance.matches(Rule::ReadBackAffirmation)
        {
            // "That's it" answers the open question.
            None
        } else {
            (utterance.matches(Rule::Goodbye) || self.state.recording_count >= MAX_RECORDING_COUNT)
                .then_some(Ending::HangUp)
        }
    }

    /// Ends the agent's part of the call, unless the rest of `utterance` needs an answer first.
    pub(super) fn apply_ending(&mut self, ending: Ending, utterance: &Utterance) {
        let state = &*self.state;
        let has_unassigned_loss = is_loss(utterance)
            && match state.phase {
                Phase::ClaimOpen(_) | Phase::OpeningClaim => state.confirmation.is_some(),
                _ => !self.is_claim_ready(),
            };
        if ending == Ending::Transfer && utterance.matches(Rule::TransferObjection) {
            return self.state.confirmation = Some(Confirmation::Transfer);
        } else if ending == Ending::Transfer {
            self.state.transfer_request = redact_text(utterance);
        } else if self.closing == Closing::End(Ending::Transfer)
            || has_unassigned_loss
            || (state.confirmation.is_some() && utterance.matches(Rule::LeadingYes))
            || (self.has_raised_doubt && state.is_payout_paused())
            || self.find_handover_reason(utterance).is_some()
        {
            return;
        } else if state.payout == Payout::Idle && self.is_payout_request(utterance) {
            self.apply_topics(utterance);
            return;
        } else if state.payout == Payout::Offered && utterance.matches(Rule::LeadingYes) {
            return self.remark = "Before you go, I need a clear yes or no.".into();
        } else if matches!(state.payout, Payout::Offered | Payout::Requested) {
            self.add_notice(Notice::PayoutOutcome);
        }
        self.closing = Closing::End(ending);
    }

    fn is_payout_request(&self, utterance: &Utterance) -> bool {
        self.state.get_claim().is_some()
            && utterance.matches(Rule::Payout)
            && utterance.matches(Rule::Wish)
            && !utterance.matches(Rule::OfferRefusal)
            && !self.is_payout_refusal(utterance)
            && !self.is_refusal_stored
    }

    /// Keeps the referral, the transfer or the hang-up that a late result follows.
    pub(super) fn restore_conclusion(&mut self) {
        if self.state.has_emergency {
            self.refer_to_emergency_services();
            self.remark =
                "Please call the emergency services on 999 now. Your claim can wait.".into();
        } else if self.input.pending_ending() != Ending::Continue
            && self.closing == Closing::NextQuestion
        {
            self.closing = Closing::End(self.input.pending_ending());
        }
    }

    /// Drops the questions and the offer if the reply ends the dialogue, and delays a hang-up or a
    /// transfer until each cancellation has an outcome.
    pub(super) fn conclude_dialogue(&mut self, is_cancelling: bool) {
        let state = &mut *self.state;
        if self.is_emergency {
            (state.is_transfer_due, state.is_hang_up_due) = (false, false);
        } else if state.is_transfer_due || self.closing == Closing::End(Ending::Transfer) {
            self.closing = Closing::End(Ending::Transfer);
        } else if state.is_hang_up_due && self.input.trigger() == Trigger::ActionResult {
            self.closing = Closing::End(Ending::HangUp);
        }
        state.has_emergency = self.is_emergency;
        state.is_transfer_due = is_cancelling && self.closing == Closing::End(Ending::Transfer);
        state.is_hang_up_due = is_cancelling && self.closing == Closing::End(Ending::HangUp);
        match self.closing {
            Closing::End(_) if is_cancelling => self.closing = Closing::NextQuestion,
            Closing::End(_) => {}
            _ if self.is_emergency => {}
            _ => return,
        }
        state.topics.clear();
        state.proposed_cancellations.clear();
        state.is_transfer_deferred = false;
        (state.confirmation, state.is_offer_due) = (None, false);
        self.close_offer();
    }

    /// Goes on with a transfer that the caller talked over, unless `utterance` makes a request. If it may
    /// object, the agent asks.
    pub(super) fn resume_interrupted_transfer(
        &mut self,
        transfer_request: &str,
        utterance: &Utterance,
    ) {
        let is_interrupted = self.input.pending_ending() == Ending::Transfer
            || self.input.heard.last().is_some_and(|reply| {
                reply.text.ends_with(TRANSFER_ANNOUNCEMENT)
                    && (reply.heard_word_count as usize) < reply.text.split(' ').count()
            });
        let is_objection = utterance.matches_any(&[Rule::OfferRefusal, Rule::TransferObjection]);
        let may_resume = match self.closing {
            Closing::NextQuestion | Closing::RepeatRequest => true,
            // The caller takes leave of the agent, not of the call.
            Closing::End(Ending::HangUp) => utterance.matches(Rule::Goodbye) && !is_objection,
            _ => false,
        };
        if is_interrupted && may_resume && !self.has_new_request() {
            // "Somebody ... forced the door" is no request, and a gap may hide an objection.
            let sentence = format!("{transfer_request} {}", self.input.transcript);
            let is_request_valid = transfer_request.is_empty()
                || utterance.matches_any(&[Rule::Affirmation, Rule::Goodbye])
                || Utterance::parse(&sentence).matches(Rule::Transfer);
            if self.input.has_gap || is_objection || !is_request_valid {
                self.state.confirmation = Some(Confirmation::Transfer);
                (self.closing, self.state.has_missed_words) = (Closing::NextQuestion, false);
            } else {
                self.closing = Closing::End(Ending::Transfer);
            }
        }
    }

    /// Returns whether this turn has asked for something. An ending left no question or offer open.
    fn has_new_request(&self) -> bool {
        let state = &*self.state;
        !state.topics.is_empty()
            || self.is_claim_ready()
            || (state.phase == Phase::VerifyingPolicy && !self.actions.is_empty())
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
            (
                has_claim
                    || self.may_mean_earlier_payout()
                    || (!self.state.has_policy() && self.state.description.is_empty()),
                Rule::ClaimWithdrawal,
                NoteKind::Request,
            ),
            (has_claim, Rule::NoClaimRequest, NoteKind::Request),
            // The claims system may not list the claim of an earlier call.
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
        self.state.is_payout_blocked |= blocks_payout;
        if self.defer_handover(kind, utterance) {
            return;
        }
        self.add_note(kind, utterance);
        let is_objection = objects_to_payout(utterance);
        // A complaint on a redial may be that the approved payout has not arrived.
        let keeps_approval = !is_objection
            && !self.has_unsent_payout()
            && self.state.get_claim().is_some_and(|claim| match kind {
                NoteKind::Dispute => claim.is_existing && !utterance.matches(Rule::AmountDispute),
                _ => self
                    .state
                    .has_only_earlier_approval(claim, self.state.payout),
            });
        let selection = self.resolve_selection(utterance);
        let names_other_claim = (selection.claim_id.filter(|_| selection.is_certain)).map(|id| {
            self.state
                .get_claim()
                .is_none_or(|claim| claim.claim_id != id)
        });
        // Each cancellation waits for the one before, so these are first.
        if blocks_payout || self.state.get_claim().is_none() || names_other_claim.is_none() {
            self.cancel_unsent_payouts();
        }
        if let Some(claim_id) = (is_objection || self.has_unsent_payout())
            .then(|| self.find_named_claim(utterance))
            .flatten()
            && !self.is_refusal_stored
        {
            self.cancel_payout(&claim_id);
        }
        if !keeps_approval && (blocks_payout || names_other_claim != Some(true)) {
            self.cancel_current_payout();
        }
        if is_objection && (blocks_payout || self.may_mean_earlier_payout()) {
            self.cancel_earlier_payouts();
        }
        self.is_handover = true;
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
}
