//! Serves the queued requests in order, until one needs the caller or the claims system.

use kiln_agent::{Action, Ending};

use super::limits::MAX_CODE_ATTEMPT_COUNT;
use super::notes::append_text;
use super::state::{Confirmation, KnownClaim, Notice, Phase, Request};
use super::{Step, build_action};
use crate::api::{ClaimQuery, Operation, Report};
use crate::language::Text;
use crate::language::loss::TURN_SEPARATOR;

/// Precedes the description in a report that replaces a claim.
const UNOPENED_CLAIM_MARKER: &str = "[no claim was opened: the call ended during its confirmation]";

impl Step<'_> {
    /// Enters the phase that the first open request needs, and returns how the reply ends the call.
    pub(super) fn serve_requests(&mut self) -> Ending {
        let previous_phase = self.state.phase.clone();
        if matches!(previous_phase, Phase::Hold(_)) {
            return Ending::Continue;
        }
        loop {
            let state = &mut *self.state;
            let request = state.requests.first().cloned();
            // A corrected number does not wait for the lookup of the wrong one.
            let is_waiting = matches!(state.phase, Phase::Result(operation)
                if operation != Operation::LookUpPolicy || !matches!(request, Some(Request::Policy(_))));
            let needs_policy = !state.has_policy()
                && !matches!(request, Some(Request::Policy(_)))
                && (state.claims.is_empty()
                    || matches!(request, Some(Request::Claim(_) | Request::Loss(_))));
            self.state.phase = match request {
                // The platform delays an ending until the result of an earlier step's action.
                Some(request @ (Request::Transfer | Request::HangUp))
                    if !self.output.has_started_action =>
                {
                    (state.requests, state.partial_number) = (Vec::new(), None);
                    self.send_transcript();
                    if !is_waiting {
                        self.state.phase = Phase::Idle;
                    }
                    return if request == Request::Transfer {
                        Ending::Transfer
                    } else {
                        Ending::HangUp
                    };
                }
                _ if is_waiting => return Ending::Continue,
                _ if needs_policy => Phase::PolicyNumber,
                None => Phase::Idle,
                Some(request) => match self.serve_request(request.clone(), &previous_phase) {
                    Some(phase) => phase,
                    None => {
                        self.state.remove_requests(|other| *other == request);
                        continue;
                    }
                },
            };
            if self.state.phase != previous_phase {
                self.state.counts.unclear_answer = 0;
            }
            return Ending::Continue;
        }
    }

    /// Returns the phase in which `request` waits, or `None` if it is finished.
    fn serve_request(&mut self, request: Request, previous_phase: &Phase) -> Option<Phase> {
        let state = &mut *self.state;
        match request {
            Request::Policy(number) => {
                state.policy_number = number;
                state.forget_policy();
                self.look_up_policy(None);
            }
            Request::Note(kind, text) => self.send_note(kind, &text),
            Request::Claim(description) if state.is_policy_unchecked => {
                self.file_report(description);
                self.start_questionnaire(None);
            }
            Request::Questions => return self.serve_questions(),
            // The claims system may be back.
            _ if state.is_policy_unchecked && request.needs_lookup() => {
                self.look_up_policy(None);
                return Some(Phase::Result(Operation::LookUpPolicy));
            }
            Request::Verification if !state.claims.is_empty() => {}
            Request::Verification if state.counts.code_attempt < MAX_CODE_ATTEMPT_COUNT => {
                return Some(Phase::SecurityCode);
            }
            Request::Verification => {
                state.remove_requests(|request| {
                    matches!(request, Request::Status | Request::ClaimNumber)
                });
                self.add_notice(Notice::Text(Text::NothingChanged));
            }
            Request::Cancellation(answered) => return self.serve_cancellation(&answered),
            Request::Claim(_) => {
                state.dictations.record_read_back();
                return Some(Phase::Confirmation(Confirmation::Claim));
            }
            // Without a claim, the caller has not confirmed whose policy would get the number.
            Request::Contact(_) if state.claim_index.is_none() => {
                self.report_dropped_request(&request)
            }
            Request::Contact(_) => return Some(Phase::Confirmation(Confirmation::Contact)),
            Request::Loss(_) => return Some(Phase::Loss),
            Request::Cover | Request::Status => match state.claim_index {
                Some(index) if !self.output.fresh_claim_indexes.contains(&index) => {
                    return Some(self.look_up_claim(index));
                }
                index if request == Request::Cover => self.add_notice(Notice::Cover(index)),
                Some(index) => self.add_notice(Notice::Status(index)),
                None => self.add_notice(Notice::Text(Text::NoClaim)),
            },
            Request::ClaimNumber => {
                let notice = state
                    .claim_index
                    .map_or(Notice::Text(Text::NoClaim), Notice::ClaimNumber);
                self.add_notice(notice);
            }
            Request::Payout(declined) => return self.serve_payout(&declined, previous_phase),
            Request::Repetition | Request::Transfer | Request::HangUp => return Some(Phase::Idle),
        }
        None
    }

    /// A report has no consequence before a handler has read it, so it needs no confirmation.
    fn file_report(&mut self, description: String) {
        append_text(&mut self.state.submitted_description, &description);
        if !self.is_reported(&description) {
            let policy_number = self.state.policy_number.clone();
            let losses = self.state.reported_losses.entry(policy_number).or_default();
            append_text(losses, &description);
            self.output.actions.push(self.build_report(description));
        }
        self.add_notice(Notice::Text(Text::ReportFiled));
    }

    /// A reported loss is confirmed as a claim once the claims system answers, and that claim can fail too.
    fn is_reported(&self, description: &str) -> bool {
        let losses = self.state.reported_losses.get(&self.state.policy_number);
        losses.is_some_and(|losses| {
            (description.split(TURN_SEPARATOR))
                .all(|turn| losses.split(TURN_SEPARATOR).any(|loss| loss == turn))
        })
    }

    fn build_report(&self, description: String) -> Action {
        let report = Report {
            policy_number: self.state.policy_number.clone(),
            caller_number: self.input.caller_number.clone(),
            description,
        };
        build_action(Operation::FileReport, &report).in_background()
    }

    /// Builds the report to file if the call ends during a claim's confirmation or its hold.
    /// The caller may have said yes, in a turn that the line's end truncated or lost.
    pub(super) fn build_closing_report(&self) -> Option<Action> {
        let (Phase::Confirmation(Confirmation::Claim) | Phase::Hold(Confirmation::Claim)) =
            self.state.phase
        else {
            return None;
        };
        let loss = self
            .state
            .requests
            .iter()
            .find_map(|request| match request {
                Request::Claim(loss) => Some(loss),
                _ => None,
            })
            .filter(|loss| !self.is_reported(loss))?;
        let mut description = UNOPENED_CLAIM_MARKER.to_owned();
        append_text(&mut description, loss);
        Some(self.build_report(description))
    }

    fn build_claim_query(&self, index: usize) -> ClaimQuery {
        ClaimQuery {
            claim_id: self.state.claims[index].claim.claim_id.clone(),
        }
    }

    fn look_up_claim(&mut self, index: usize) -> Phase {
        self.start_action(Operation::LookUpClaim, &self.build_claim_query(index));
        Phase::Result(Operation::LookUpClaim)
    }

    /// Returns whether a claim other than the one at `index` awaits the result of a payout.
    fn has_other_open_action(&self, index: usize) -> bool {
        (self.state.claims.iter().enumerate())
            .any(|(other, known)| other != index && known.open_action_count > 0)
    }

    fn serve_payout(&mut self, declined: &[usize], previous_phase: &Phase) -> Option<Phase> {
        let state = &*self.state;
        let named_index = self
            .output
            .named_claim_index
            .filter(|index| !declined.contains(index));
        let payable_index = state.find_claim_index(declined, KnownClaim::is_payable);
        let Some(index) = named_index.or(payable_index).or(state.claim_index) else {
            self.add_notice(Notice::Text(Text::NoClaim));
            return None;
        };
        self.select_claim(index);
        let (known, is_fresh) = (
            &self.state.claims[index],
            self.output.fresh_claim_indexes.contains(&index),
        );
        if !known.is_payable() {
            if !is_fresh && known.claim.payment.is_none() {
                return Some(self.look_up_claim(index));
            }
            self.add_notice(Notice::Status(index));
            return None;
        } else if self.state.is_payout_blocked || self.has_other_open_action(index) {
            self.output.remark = Some(Text::NeedsPerson);
            self.state
                .request_transfer("A person must arrange the payout", None);
            return None;
        }
        let phase = Phase::Confirmation(Confirmation::Payout(index));
        // She talked over this in the previous reply, and the question implies it.
        (self.output.notices)
            .retain(|notice| is_fresh || *notice != Notice::Text(Text::ClaimOpened));
        // The current offer arrives while the caller hears the question.
        if !is_fresh && phase != *previous_phase && self.output.withdrawn_claim_index.is_none() {
            let lookup = build_action(Operation::LookUpClaim, &self.build_claim_query(index));
            self.output.actions.push(lookup.in_background());
        }
        Some(phase)
    }

    fn serve_cancellation(&mut self, answered: &[usize]) -> Option<Phase> {
        let state = &*self.state;
        let is_transferring = state.requests.contains(&Request::Transfer);
        let notice = match (
            state.find_claim_index(answered, KnownClaim::is_cancellable),
            state.claim_index,
        ) {
            (Some(index), _) if !self.has_other_open_action(index) => {
                self.output.label_claim_index = Some(index);
                return Some(Phase::Confirmation(Confirmation::Cancellation(index)));
            }
            (Some(_), _) | (None, None) => Text::NothingChanged,
            (None, _) if !answered.is_empty() => return None,
            (None, Some(index)) if state.claims[index].is_sent() => Text::AlreadyRequested,
            (None, Some(index)) => {
                if !is_transferring {
                    self.add_notice(Notice::Outcome(index));
                }
                return None;
            }
        };
        self.add_notice(Notice::Text(notice));
        self.state
            .remove_requests(|request| !matches!(request, Request::Cancellation(_)));
        self.state.request_transfer(
            "The caller wants to stop a payout, which the agent cannot do",
            None,
        );
        None
    }

    /// Forgets every request, and says what was not done. Notes and reports are sent if they can be.
    pub(super) fn drop_requests(&mut self) {
        self.drop_requests_except(|_| false);
    }

    pub(super) fn drop_requests_except(&mut self, is_kept: fn(&Request) -> bool) {
        for request in Vec::from_iter(
            self.state
                .requests
                .extract_if(.., |request| !is_kept(request)),
        ) {
            self.report_dropped_request(&request);
        }
    }

    pub(super) fn report_dropped_request(&mut self, request: &Request) {
        let state = &*self.state;
        let notice = match request {
            Request::Note(kind, text) => return self.send_note(*kind, text),
            Request::Claim(description) if state.is_policy_unchecked => {
                return self.file_report(description.clone());
            }
            Request::Claim(_) => Notice::Text(Text::ClaimNotOpened),
            Request::Contact(_) => Notice::Text(Text::ContactUnchanged),
            Request::Cancellation(_) if state.claims.is_empty() => {
                Notice::Text(Text::NothingChanged)
            }
            Request::Cancellation(answered)
                if state
                    .find_claim_index(answered, KnownClaim::is_cancellable)
                    .is_some() =>
            {
                Notice::Text(Text::PayoutNotCancelled)
            }
            Request::Payout(_) => match state.claim_index {
                Some(index) => Notice::Outcome(index),
                None => return,
            },
            _ => return,
        };
        self.add_notice(notice);
    }
}
