//! Applies action results to the dialogue state.

use kiln_agent::{ActionResult, ActionStatus, Ending, HeardHistory};

use super::Step;
use super::state::{Notice, Payout, Phase, Topic, push_unique};
use crate::api::{Claim, Operation, Policy, PolicyStatus};

impl Step<'_> {
    /// Adds to the reply each result that the caller did not hear in full.
    pub(super) fn restate_unheard_notices(&mut self) {
        for &notice in &self.state.stated_notices {
            // Talking over the read-back accepts it; the number is hers, not news.
            if notice != Notice::PolicyVerified
                && notice
                    .build_sentence(self.state)
                    .is_some_and(|sentence| !self.input.has_heard(&sentence))
            {
                self.notices.push(notice);
            }
        }
    }

    pub(super) fn add_notice(&mut self, notice: Notice) {
        push_unique(&mut self.notices, notice);
    }

    pub(super) fn apply_result(&mut self, result: &ActionResult) {
        let Some(operation) = Operation::from_tool_name(&result.tool) else {
            return;
        };
        let is_usable = match (operation, result.status()) {
            (Operation::PayOffer, _) => return self.apply_payout_result(result),
            (_, ActionStatus::Delayed) => {
                self.remark = "I am sorry, our claims system is slow today.".into();
                true
            }
            (Operation::LookUpPolicy, ActionStatus::Succeeded) => {
                serde_json::from_str(&result.body)
                    .map(|policy| self.apply_policy(policy))
                    .is_ok()
            }
            (_, ActionStatus::Succeeded) => serde_json::from_str(&result.body)
                .map(|claim| self.apply_claim(claim))
                .is_ok(),
            _ => false,
        };
        if !is_usable {
            self.apply_failure(operation);
        }
    }

    fn apply_policy(&mut self, policy: Policy) {
        // The caller may have corrected the number while this lookup was running.
        if self.state.phase != Phase::VerifyingPolicy
            || policy.policy_number != self.state.policy_number
        {
            return;
        }
        let (phase, notice) = match policy.status {
            PolicyStatus::Verified(_) => (Phase::AwaitingDescription, Notice::PolicyVerified),
            PolicyStatus::NotHolder => (Phase::AwaitingPolicy, Notice::PolicyNotHeld),
            PolicyStatus::Unknown => (Phase::AwaitingPolicy, Notice::PolicyUnknown),
        };
        if phase == Phase::AwaitingPolicy {
            self.count_failure();
        } else {
            self.state.failure_count = 0;
        }
        self.state.phase = phase;
        self.add_notice(notice);
    }

    fn apply_claim(&mut self, mut claim: Claim) {
        if claim.policy_number != self.state.policy_number {
            return;
        }
        match &mut self.state.phase {
            Phase::OpeningClaim => {
                self.state.description.clear();
                self.state.question_count = 0;
                self.add_notice(Notice::ClaimOpened);
            }
            Phase::ClaimOpen(known) if known.offer == claim.offer => {
                // A lookup that raced the payout may predate the payment.
                claim.payment = claim.payment.or(known.payment.take());
            }
            // The offer that she approved stays current until its payout has an outcome.
            Phase::ClaimOpen(known)
                if !matches!(self.state.payout, Payout::Idle | Payout::Offered) =>
            {
                (claim.offer, claim.payment) = (known.offer.clone(), known.payment.take());
            }
            Phase::ClaimOpen(_) => {}
            _ => return,
        }
        let is_paid = claim.payment.is_some();
        if is_paid {
            self.close_offer();
        }
        self.state.phase = Phase::ClaimOpen(claim);
        for topic in std::mem::take(&mut self.state.topics) {
            match (topic, self.state.payout) {
                (Topic::Cover, _) => self.add_notice(Notice::Cover),
                _ if is_paid => self.add_notice(Notice::PayoutOutcome),
                (_, Payout::Committed | Payout::Unconfirmed | Payout::Rejected) => {
                    self.add_notice(Notice::PayoutOutcome)
                }
                (Topic::Status, _) => self.add_notice(Notice::Status),
                (Topic::Payout, Payout::Idle) => self.state.payout = Payout::Offered,
                (Topic::Payout, Payout::Offered | Payout::Interrupted) => {}
            }
        }
    }

    fn apply_payout_result(&mut self, result: &ActionResult) {
        let Phase::ClaimOpen(claim) = &mut self.state.phase else {
            return;
        };
        self.state.payout = match (result.status(), serde_json::from_str(&result.body)) {
            (ActionStatus::Withdrawn, _) => Payout::Interrupted,
            (ActionStatus::Succeeded, Ok(payment)) => {
                claim.payment = Some(payment);
                Payout::Idle
            }
            (ActionStatus::Rejected, _) => {
                self.ending = Ending::Transfer;
                Payout::Rejected
            }
            _ => Payout::Unconfirmed,
        };
        self.add_notice(Notice::PayoutOutcome);
    }

    /// Transfers the call, in a state from which she can ask again if the transfer fails.
    fn apply_failure(&mut self, operation: Operation) {
        match (operation, &self.state.phase) {
            (Operation::LookUpPolicy, Phase::VerifyingPolicy) => {
                self.state.phase = Phase::AwaitingPolicy
            }
            (Operation::OpenClaim, Phase::OpeningClaim) => {
                self.state.phase = Phase::AwaitingDescription;
                self.state.description.clear();
            }
            (Operation::LookUpClaim, Phase::ClaimOpen(_)) => self.state.topics.clear(),
            _ => return,
        }
        self.remark = "I am sorry, our claims system could not complete that request.".into();
        self.ending = Ending::Transfer;
    }

    /// Stops asking for approval, and withdraws an action whose hold was interrupted.
    pub(super) fn close_offer(&mut self) {
        if self.state.payout == Payout::Interrupted {
            self.withdrawn_key = self
                .state
                .get_claim()
                .and_then(|claim| Some(claim.offer.clone()?.offer_id));
        }
        if matches!(self.state.payout, Payout::Offered | Payout::Interrupted) {
            self.state.payout = Payout::Idle;
        }
    }
}
