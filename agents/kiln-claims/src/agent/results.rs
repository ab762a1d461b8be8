//! Applies action results to the dialogue state.

use kiln_agent::{ActionResult, ActionStatus, Ending, HeardHistory};

use super::doubts::Doubt;
use super::state::{Confirmation, Notice, Payout, Phase, Topic, push_unique};
use super::{Closing, INTRODUCTION, Step, build_action};
use crate::api::{Claim, ClaimQuery, Operation, Policy, PolicyStatus};

impl Step<'_> {
    /// Adds to the reply each statement that the caller did not hear in full.
    pub(super) fn restate_unheard_notices(&mut self) {
        if self.input.state.is_empty() && !self.input.has_heard(INTRODUCTION) {
            self.notices.push(Notice::Introduction);
        }
        for notice in self.state.stated_notices.clone() {
            let sentence = notice.build_sentence(self.state).unwrap_or_default();
            let is_unheard = !sentence.is_empty() && !self.input.has_heard(&sentence);
            // An answer to the platform's request for consent removes the reply before it from `heard`.
            let precedes_answered_offer = self.state.has_stated_offer
                && !(self.input.heard.iter()).any(|reply| reply.text.contains(&sentence));
            match notice {
                // Each question has the read-back until the caller accepts it.
                Notice::PolicyVerified => {}
                Notice::Description => self.state.is_description_unheard = is_unheard,
                Notice::Assumptions => self.state.has_unfamiliar_words |= is_unheard,
                Notice::Status | Notice::Cover | Notice::ClaimOpened if precedes_answered_offer => {
                }
                _ if is_unheard => self.notices.push(notice),
                _ => {}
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
        if operation == Operation::LookUpClaim && result.status() != ActionStatus::Delayed {
            self.state.is_lookup_running = false;
        }
        let is_usable = match (operation, result.status()) {
            (Operation::PayOffer, _) => return self.apply_payout_result(result),
            // The platform retries these, and parks them for an operator if they fail.
            (Operation::AddNote | Operation::NotifyCaller, _) => return,
            (_, ActionStatus::Delayed) => {
                return self.remark = "I am sorry, our claims system is slow today.".into();
            }
            (Operation::LookUpPolicy, ActionStatus::Succeeded) => {
                serde_json::from_str(&result.body)
                    .map(|policy| self.apply_policy(policy))
                    .is_ok()
            }
            (_, ActionStatus::Succeeded) => serde_json::from_str(&result.body)
                .map(|claim| self.apply_claim(operation, claim))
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
        // Numbers near someone else's policy are not tried.
        if notice == Notice::PolicyNotHeld {
            self.state.dictations = Default::default();
        }
        self.state.phase = phase;
        self.add_notice(notice);
        if notice == Notice::PolicyVerified {
            self.store_earlier_claims(policy.unpaid_claims);
        }
    }

    fn apply_claim(&mut self, operation: Operation, claim: Claim) {
        match &mut self.state.phase {
            Phase::OpeningClaim
                if operation == Operation::OpenClaim
                    && claim.policy_number == self.state.policy_number =>
            {
                let claim = self.choose_described_claim(claim);
                self.adopt_earlier_claim(&claim.claim_id);
                self.state.phase = Phase::ClaimOpen(claim);
                self.announce_claim();
            }
            Phase::ClaimOpen(known) if known.claim_id == claim.claim_id => {
                if known.offer != claim.offer && self.state.payout == Payout::Rejected {
                    self.state.payout = Payout::Idle;
                }
                *known = Claim {
                    description: std::mem::take(&mut known.description),
                    policy_number: std::mem::take(&mut known.policy_number),
                    is_existing: known.is_existing,
                    // A lookup that raced the payout may predate the payment.
                    payment: claim.payment.or(known.payment.take()),
                    ..claim
                };
            }
            _ => return,
        }
        self.answer_topics();
    }

    /// Sends the lookup that the caller's questions need. One runs at a time.
    pub(super) fn look_up_claim_if_asked(&mut self) {
        if let Some(claim) = self.state.get_claim()
            && !self.state.topics.is_empty()
            && !self.state.is_lookup_running
        {
            let query = ClaimQuery {
                claim_id: claim.claim_id.clone(),
            };
            self.actions
                .push(build_action(Operation::LookUpClaim, &query));
            self.state.is_lookup_running = true;
        }
    }

    fn answer_topics(&mut self) {
        let Some(claim) = self.state.get_claim() else {
            return;
        };
        let (is_paid, has_offer) = (
            claim.payment.is_some() || claim.is_payment_pending,
            claim.offer.is_some(),
        );
        let is_existing = claim.is_existing;
        if is_paid || !has_offer {
            self.close_offer();
        }
        for topic in std::mem::take(&mut self.state.topics) {
            match (topic, self.state.payout) {
                (Topic::Cover, _) => self.add_notice(Notice::Cover),
                _ if is_paid => self.add_notice(Notice::PayoutOutcome),
                (_, payout) if !matches!(payout, Payout::Idle | Payout::Offered) => {
                    self.add_notice(Notice::PayoutOutcome)
                }
                (Topic::Payout, _) if self.state.is_payout_blocked => {
                    self.remark = "I am sorry, a person must arrange this payout.".into();
                    self.closing = Closing::End(Ending::Transfer);
                }
                // The turn may have refused the payout that it mentions.
                (Topic::Payout, _)
                    if self.state.confirmation == Some(Confirmation::EarlierPayout) =>
                {
                    self.state.is_offer_due = true
                }
                (Topic::Payout, _) if has_offer => {
                    self.state.payout = Payout::Offered;
                    let is_unheard = is_existing && self.state.is_description_unheard;
                    if is_unheard && self.state.has_several_losses {
                        push_unique(&mut self.state.doubts, Doubt::Claim);
                    }
                    let may_mean_other = std::mem::take(&mut self.state.has_unassigned_loss)
                        || is_unheard
                        || (is_existing && self.state.has_several_losses)
                        || !self.state.other_claims.is_empty();
                    if may_mean_other && !self.state.doubts.contains(&Doubt::Claim) {
                        self.add_notice(Notice::Description);
                    }
                }
                (Topic::Status | Topic::Payout, _) => self.add_notice(Notice::Status),
            }
        }
    }

    /// Transfers the call, in a state from which the caller can ask again if the transfer fails.
    fn apply_failure(&mut self, operation: Operation) {
        match (operation, &self.state.phase) {
            (Operation::LookUpPolicy, Phase::VerifyingPolicy) => {
                self.actions.extend(self.build_closing_notes());
                self.state.phase = Phase::AwaitingPolicy
            }
            (Operation::OpenClaim, Phase::OpeningClaim) => {
                self.state.phase = Phase::AwaitingDescription;
                let description = std::mem::take(&mut self.state.description);
                self.append_detail(&description);
            }
            (Operation::LookUpClaim, Phase::ClaimOpen(_)) if !self.state.topics.is_empty() => {
                self.state.topics.clear()
            }
            _ => return,
        }
        self.remark = "I am sorry, our claims system could not complete that request.".into();
        self.closing = Closing::End(Ending::Transfer);
    }
}
