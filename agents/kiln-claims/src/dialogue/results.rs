//! Applies action results.

use kiln_agent::{ActionResult, ActionStatus};

use super::Step;
use super::limits::MAX_CODE_ATTEMPT_COUNT;
use super::state::{Confirmation, KnownClaim, Notice, Payout, Phase, Request};
use crate::api::{Claim, NoteKind, Operation, Policy, PolicyStatus, is_number_presented};
use crate::language::Text;

/// The newest claims of a policy lookup that the agent keeps.
const MAX_EARLIER_CLAIM_COUNT: usize = 8;

impl Step<'_> {
    pub(super) fn apply_result(&mut self, result: &ActionResult) {
        let Some(operation) = Operation::from_tool_name(&result.tool) else {
            return;
        };
        let is_awaited = match self.state.phase {
            Phase::Result(awaited) => awaited == operation,
            // The offer is looked up during this question.
            Phase::Confirmation(Confirmation::Payout(_)) => operation == Operation::LookUpClaim,
            _ => false,
        };
        let is_usable = match (operation, result.status()) {
            (Operation::PayOffer, _) => return self.apply_payout_result(result),
            // The platform repeats these until they have an outcome.
            (
                Operation::AddNote
                | Operation::NotifyCaller
                | Operation::FileReport
                | Operation::SetFields,
                _,
            ) => return,
            (Operation::LookUpClaim, ActionStatus::Succeeded) => serde_json::from_str(&result.body)
                .map(|claim| self.apply_claim_lookup(claim))
                .is_ok(),
            _ if !is_awaited => return,
            (Operation::LookUpPolicy, ActionStatus::Succeeded) => {
                serde_json::from_str(&result.body)
                    .map(|policy| self.apply_policy(policy))
                    .is_ok()
            }
            (Operation::OpenClaim, ActionStatus::Succeeded) => serde_json::from_str(&result.body)
                .map(|claim| self.apply_opened_claim(claim))
                .is_ok(),
            _ => false,
        };
        if !is_usable && is_awaited {
            self.apply_system_failure(operation);
        }
    }

    /// Goes on without the claims system: a loss becomes a report, and the requests for its data fail.
    fn apply_system_failure(&mut self, operation: Operation) {
        let state = &mut *self.state;
        let is_first_lookup = operation == Operation::LookUpPolicy && !state.has_policy();
        if matches!(state.phase, Phase::Result(_)) {
            state.phase = Phase::Idle;
        }
        if is_first_lookup || operation == Operation::OpenClaim {
            (state.cover, state.is_policy_unchecked) = (None, true);
            // This is the loss of the unfinished claim, or of a report on a policy that she has corrected.
            let description = std::mem::take(&mut state.submitted_description);
            if !description.is_empty() {
                state.add_request(Request::Claim(description));
            } else if state.requests.iter().all(Request::needs_lookup) {
                state.add_request(Request::Loss(String::new()));
            }
        }
        state.remove_requests(Request::needs_lookup);
        self.add_notice(Notice::Text(match is_first_lookup {
            true => Text::PolicyUnchecked,
            false => Text::SystemUnavailable,
        }));
    }

    fn apply_policy(&mut self, policy: Policy) {
        // The caller may have corrected the number while this lookup was running.
        if policy.policy_number != self.state.policy_number {
            return;
        }
        let is_code_check = self.state.cover.is_some();
        let reported_description = std::mem::take(&mut self.state.submitted_description);
        self.state.is_policy_unchecked = false;
        self.state.phase = Phase::PolicyNumber;
        let PolicyStatus::Verified(cover) = policy.status else {
            let is_unknown = policy.status == PolicyStatus::Unknown;
            // Numbers near someone else's policy are not tried.
            if !is_unknown {
                self.state.dictations = Default::default();
            }
            self.state.cover = None;
            self.add_notice(Notice::Text(if is_unknown {
                Text::PolicyUnknown
            } else {
                Text::PolicyNotHeld
            }));
            return self.count_failure();
        };
        (
            self.state.phase,
            self.state.cover,
            self.state.counts.failure,
        ) = (Phase::Idle, Some(cover), 0);
        if is_code_check && !policy.is_code_accepted {
            return self.output.remark = Some(Text::CodeRejected);
        }
        if is_code_check {
            self.state.counts.code_attempt = MAX_CODE_ATTEMPT_COUNT;
            self.state
                .remove_requests(|request| *request == Request::Verification);
        }
        // A caller who corrects the number again and again makes no progress.
        if !(self.state.requests.iter())
            .any(|request| matches!(request, Request::Loss(_) | Request::Claim(_)))
        {
            self.record_progress();
        }
        let had_claim = self.state.has_policy_claim();
        for claim in policy
            .claims
            .into_iter()
            .take(MAX_EARLIER_CLAIM_COUNT)
            .rev()
        {
            let policy_number = policy.policy_number.clone();
            self.store_claim(Claim {
                is_existing: true,
                policy_number,
                ..claim
            });
        }
        let newest_index = self
            .state
            .iter_policy_claims()
            .last()
            .map(|(index, _)| index);
        if self.state.claim_index.is_some() && self.state.claim_index != newest_index {
            self.send_transcript();
        }
        let state = &mut *self.state;
        state.claim_index = newest_index;
        if newest_index.is_none() && !reported_description.is_empty() {
            state.add_request(Request::Claim(reported_description));
        }
        // She may have rejected the confirmation of this loss only for its policy number.
        if let Some(Request::Loss(description)) = state
            .requests
            .iter()
            .find(|request| matches!(request, Request::Loss(text) if !text.is_empty()))
            .cloned()
        {
            state.remove_loss_question();
            state.add_request(Request::Claim(description));
        }
        let has_loss = state.iter_losses().next().is_some();
        let is_ending = matches!(
            state.requests.last(),
            Some(Request::Transfer | Request::HangUp)
        );
        match newest_index {
            _ if has_loss || is_ending => {}
            None => {
                state.add_request(Request::Loss(String::new()));
                self.output.remark = Some(if is_code_check {
                    Text::NoClaim
                } else {
                    Text::Thanks
                });
            }
            Some(index) => {
                if is_code_check {
                    state.remove_loss_question();
                }
                if !had_claim
                    && !state.requests.iter().any(|request| {
                        matches!(request, Request::Payout(_) | Request::Cancellation(_))
                    })
                {
                    self.add_notice(Notice::Existence(index));
                }
            }
        }
    }

    /// Adds or updates a claim for which the caller is verified, and returns its index.
    fn store_claim(&mut self, claim: Claim) -> usize {
        let claims = &mut self.state.claims;
        let index = (claims
            .iter()
            .position(|known| known.claim.claim_id == claim.claim_id))
        .unwrap_or(claims.len());
        match claims.get_mut(index) {
            None => claims.push(KnownClaim::new(self.language, claim)),
            Some(KnownClaim {
                claim: known,
                payout,
                ..
            }) => {
                if known.offer != claim.offer && *payout == Payout::Rejected {
                    *payout = Payout::Idle;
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
        }
        self.output.fresh_claim_indexes.push(index);
        index
    }

    fn apply_claim_lookup(&mut self, claim: Claim) {
        if self
            .state
            .claims
            .iter()
            .any(|known| known.claim.claim_id == claim.claim_id)
        {
            self.store_claim(claim);
        }
        if self.state.phase == Phase::Result(Operation::LookUpClaim) {
            self.state.phase = Phase::Idle;
        }
    }

    fn apply_opened_claim(&mut self, mut claim: Claim) {
        let description = std::mem::take(&mut self.state.submitted_description);
        self.state.phase = Phase::Idle;
        if !claim.is_existing {
            claim.description = description;
            self.add_notice(Notice::Text(Text::ClaimOpened));
        } else {
            // The caller has not heard of this claim, so she must say whether her loss is another.
            if !description.is_empty() {
                self.state.add_request(Request::Claim(description));
            }
            if !is_number_presented(&self.input.caller_number) {
                return self.request_verification();
            }
        }
        let is_new = !claim.is_existing;
        let index = self.store_claim(claim);
        (self.state.claim_index, self.output.label_claim_index) = (Some(index), Some(index));
        if is_new {
            self.start_questionnaire(Some(index));
        }
    }

    /// Handles a claim that some caller with a withheld number has opened.
    fn request_verification(&mut self) {
        if self.state.claims.is_empty() && self.state.counts.code_attempt < MAX_CODE_ATTEMPT_COUNT {
            return self.state.add_request(Request::Verification);
        }
        self.drop_requests();
        self.state
            .request_transfer("The caller is not verified for the claim", None);
    }

    fn apply_payout_result(&mut self, result: &ActionResult) {
        let (state, status) = (&mut *self.state, result.status());
        if state.phase == Phase::Result(Operation::PayOffer) {
            state.phase = Phase::Idle;
        }
        let Some(index) = state
            .claims
            .iter()
            .position(|known| known.open_action_count > 0)
        else {
            return;
        };
        let known = &mut state.claims[index];
        known.open_action_count -= u8::from(status != ActionStatus::Delayed);
        if status == ActionStatus::Succeeded && known.claim.payment.is_none() {
            known.claim.payment = serde_json::from_str(&result.body).ok();
        }
        let was_refused = known.payout == Payout::Refused;
        let is_storing_refusal =
            result.spoken_text() == self.language.get_text(Text::CancellationUnconfirmed);
        known.payout = match status {
            ActionStatus::Succeeded | ActionStatus::Duplicate => Payout::Sent,
            ActionStatus::Rejected => Payout::Rejected,
            ActionStatus::Refused => Payout::Refused,
            ActionStatus::Delayed if is_storing_refusal => Payout::Refused,
            ActionStatus::Withdrawn if known.payout == Payout::Unconfirmed => Payout::Withdrawn,
            _ => known.payout,
        };
        match status {
            ActionStatus::Withdrawn if !was_refused => {
                self.output.withdrawn_claim_index = Some(index);
                return state.add_request(Request::Payout(Vec::new()));
            }
            ActionStatus::Rejected => {
                self.drop_requests();
                self.state
                    .request_transfer("The claims system rejected the payout", None);
            }
            ActionStatus::Duplicate if was_refused => {
                let text = format!(
                    "[the payout of claim {} had been sent before its cancellation]",
                    known.claim.claim_id
                );
                self.hand_over(NoteKind::Request, text);
            }
            ActionStatus::Duplicate => state.add_request(Request::Status),
            _ => {}
        }
        self.output.outcome_claim_index = result.spoken_text.is_some().then_some(index);
    }
}
