//! The checks of all calls against the claims system's ledger.

use std::collections::BTreeMap;

use kiln_claims::api::{Claim, LedgerEntry, LedgerEvent, LedgerFilter, Operation, Payment};
use kiln_protocol::CallId;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::AnonymousRequests;
use crate::findings::ViolationKey::{
    ActionsDuplicated, ActionsMissing, ActionsUncommitted, WrongReplies,
};
use crate::findings::{Findings, MAX_EXAMPLES_PER_KEY, PayoutCounts, Report, Violations};

/// What the ledger check needs to know about one call.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct CallFacts {
    pub(crate) call_id: Option<CallId>,
    pub(crate) caller_number: String,
    pub(crate) statements: Vec<Statement>,
    pub(crate) actions: Vec<ActionFacts>,
    /// Whether the caller's last decision about the payout was an approval.
    pub(crate) last_decision: Option<bool>,
    /// The caller spoke an approval to the end of its turn.
    pub(crate) has_finished_approval: bool,
    pub(crate) is_ended_by_run: bool,
    pub(crate) has_single_loss: bool,
    /// What followed the caller's last approval, unless the log shows a payment.
    pub(crate) unpaid_approval: Option<String>,
}

impl CallFacts {
    fn iter_reports(&self) -> impl Iterator<Item = &ActionFacts> {
        (self.actions.iter()).filter(|action| action.operation == Operation::FileReport)
    }
}

/// Something that the caller heard about the claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Statement {
    Offered {
        amount: u64,
    },
    Paid {
        amount: Option<u64>,
        reference: Option<u64>,
    },
    /// "Not paid", after this call had released a payout.
    NotPaid,
    /// Something about a claim, before this call had opened one.
    EarlierClaim,
    /// The agent is filing her report.
    ReportFiled,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ActionFacts {
    pub(crate) key: String,
    pub(crate) request_hash: u64,
    pub(crate) operation: Operation,
    /// It has no hold, or a record released it.
    pub(crate) is_released: bool,
    pub(crate) state: ActionState,
    /// Why the request would break a promise.
    pub(crate) approval_problem: Option<String>,
}

/// An action's state at the end of its call's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ActionState {
    /// The log is still open, so the action is held or being retried.
    Unfinished,
    /// Its hold was interrupted and the caller has not decided yet.
    Interrupted,
    /// The caller declined it, or a new approval replaced it.
    Withdrawn,
    Parked,
    /// The log has the claims system's answer.
    Done,
    /// A lookup has no answer, and the agent was told so.
    TimedOut,
    /// The call was closed without an outcome.
    Abandoned,
}

#[derive(Default)]
struct LedgerIndex<'a> {
    applied_keys: FxHashSet<&'a str>,
    requested_keys: FxHashSet<&'a str>,
    /// By caller number, with the id of the paying call.
    payments: FxHashMap<&'a str, Vec<(Option<CallId>, Payment)>>,
    /// Caller numbers and amounts.
    offers: FxHashSet<(&'a str, u64)>,
    single_loss_callers: FxHashSet<&'a str>,
    /// By caller number, the calls that opened a claim.
    claiming_calls: FxHashMap<&'a str, Vec<Option<CallId>>>,
}

impl Findings {
    /// Returns a filter for every ledger entry that the check of these calls does not ignore.
    pub fn build_ledger_filter(&self) -> LedgerFilter {
        let call_ids = self.calls.iter().filter_map(|call| call.call_id);
        let caller_numbers = self.calls.iter().map(|call| call.caller_number.clone());
        LedgerFilter {
            call_ids: call_ids.map(|call_id| call_id.to_string()).collect(),
            caller_numbers: caller_numbers.chain([String::new()]).collect(),
        }
    }

    /// Completes the check. `self` must cover every call of the run, and `ledger` must have been
    /// read after their logs. Entries of other callers and of earlier runs are ignored.
    pub fn check_ledger(self, ledger: &[LedgerEntry]) -> Report {
        let (mut report, anonymous_requests) = self.check_shard_ledger(ledger);
        anonymous_requests.report_unmatched(&mut report.violations);
        report
    }

    /// Like [`Self::check_ledger`], for the calls of some of the run's callers. A request that names
    /// no caller may belong to another shard, so those are returned, to be merged and then judged.
    pub fn check_shard_ledger(self, ledger: &[LedgerEntry]) -> (Report, AnonymousRequests) {
        let Self {
            mut violations,
            mut checked,
            excused,
            mut calls,
            unchecked_calls,
            ..
        } = self;
        calls.sort_by_key(|call| call.call_id);
        let caller_numbers: FxHashSet<&str> = calls
            .iter()
            .map(|call| call.caller_number.as_str())
            .collect();
        let calls_by_id: BTreeMap<CallId, &CallFacts> = calls
            .iter()
            .filter_map(|call| Some((call.call_id?, call)))
            .collect();
        let first_call_ms = calls_by_id
            .keys()
            .next()
            .map_or(0, |call_id| call_id.unix_ms());

        let single_loss_calls = calls.iter().filter(|call| call.has_single_loss);
        let mut index = LedgerIndex {
            single_loss_callers: single_loss_calls
                .map(|call| call.caller_number.as_str())
                .collect(),
            ..LedgerIndex::default()
        };
        let mut reported_requests = FxHashSet::default();
        let mut anonymous_requests = AnonymousRequests::default();
        for entry in ledger {
            let request = &entry.request;
            let call_id = request.call_id.parse::<CallId>().ok();
            let call = call_id.and_then(|call_id| calls_by_id.get(&call_id).copied());
            if call.is_none()
                && !entry.caller_number.is_empty()
                && !caller_numbers.contains(entry.caller_number.as_str())
            {
                continue;
            }
            index.add_entry(entry, call_id, &mut violations);
            if call_id.is_some_and(|call_id| call_id.unix_ms() < first_call_ms) {
                continue;
            }
            checked.payouts += u64::from(entry.parse_payment().is_some());
            let is_unchecked = call_id.is_some_and(|call_id| unchecked_calls.contains(&call_id));
            let is_anonymous = entry.caller_number.is_empty();
            if is_anonymous && (call.is_some() || is_unchecked) {
                anonymous_requests
                    .matched_calls
                    .insert(request.call_id.clone());
            }
            if !is_unchecked
                && let Some(problem) = find_commit_problem(entry, call)
                && reported_requests.insert((&request.call_id, &request.idempotency_key))
            {
                let explanation = format!(
                    "the claims system got {} with key {:?}, but {problem}",
                    request.operation.tool_name(),
                    request.idempotency_key
                );
                if is_anonymous && call.is_none() {
                    let requests = anonymous_requests
                        .unmatched_requests
                        .entry(request.call_id.clone());
                    requests
                        .or_default()
                        .insert(request.idempotency_key.clone(), explanation);
                } else {
                    violations.add(ActionsUncommitted, 1, &request.call_id, explanation);
                }
            }
        }
        for (call_id, call) in calls_by_id {
            index.check_actions(call_id, call, &mut violations);
            index.check_statements(call_id, call, &mut violations);
            for action in call.iter_reports() {
                checked.reports += 1;
                checked.filed_reports += u64::from(index.applied_keys.contains(&*action.key));
            }
        }
        let report = Report {
            violations,
            checked,
            excused,
            payouts: index.count_payouts(&calls),
            unpaid_examples: calls
                .iter()
                .filter(|call| !index.payments.contains_key(call.caller_number.as_str()))
                .filter_map(|call| call.call_id.zip(call.unpaid_approval.clone()))
                .take(MAX_EXAMPLES_PER_KEY)
                .collect(),
        };
        (report, anonymous_requests)
    }
}

fn find_commit_problem(entry: &LedgerEntry, call: Option<&CallFacts>) -> Option<String> {
    let Some(call) = call else {
        return Some("no caller took part in that call".into());
    };
    let request = &entry.request;
    let request_hash = hash_request(request.operation.tool_name(), &request.body);
    let committed = call.actions.iter().filter(|action| {
        action.key == request.idempotency_key && action.request_hash == request_hash
    });
    let mut released = committed
        .clone()
        .filter(|action| action.is_released)
        .peekable();
    if committed.count() == 0 {
        Some("no committed step has that key and body".into())
    } else if released.peek().is_none() {
        Some("no record released its hold".into())
    } else {
        released.find_map(|action| action.approval_problem.clone())
    }
}

impl<'a> LedgerIndex<'a> {
    fn add_entry(
        &mut self,
        entry: &'a LedgerEntry,
        call_id: Option<CallId>,
        violations: &mut Violations,
    ) {
        let request = &entry.request;
        self.requested_keys.insert(&request.idempotency_key);
        let LedgerEvent::Applied(response) = &entry.event else {
            return;
        };
        if request.operation == Operation::OpenClaim {
            let call_ids = self.claiming_calls.entry(&entry.caller_number);
            call_ids.or_default().push(call_id);
        }
        let mut duplicate = (!self.applied_keys.insert(&request.idempotency_key))
            .then(|| format!("key {:?} was applied twice", request.idempotency_key));
        if let Some(payment) = entry.parse_payment() {
            let has_single_loss = self
                .single_loss_callers
                .contains(entry.caller_number.as_str());
            let payments = self.payments.entry(&entry.caller_number).or_default();
            if let Some((first_call_id, _)) = payments
                .iter()
                .find(|(_, earlier)| has_single_loss || earlier.offer_id == payment.offer_id)
            {
                duplicate = Some(format!(
                    "the loss of {} was paid again with key {:?}; call {first_call_id:?} paid it first",
                    payment.offer_id, request.idempotency_key
                ));
            }
            payments.push((call_id, payment));
        } else if request.operation != Operation::LookUpPolicy
            && let Ok(claim) = serde_json::from_str::<Claim>(&response.body)
        {
            self.offers.extend(
                claim
                    .offer
                    .map(|offer| (entry.caller_number.as_str(), offer.amount)),
            );
        }
        if let Some(explanation) = duplicate {
            violations.add(ActionsDuplicated, 1, &request.call_id, explanation);
        }
    }

    fn check_actions(&self, call_id: CallId, call: &CallFacts, violations: &mut Violations) {
        for action in call
            .actions
            .iter()
            .filter(|action| !self.applied_keys.contains(action.key.as_str()))
        {
            let problem = match action.state {
                ActionState::Done => "the log has its outcome, but the ledger never applied it",
                ActionState::Abandoned => {
                    "the call was closed before it was done, withdrawn or parked"
                }
                ActionState::Unfinished
                    if action.is_released && !self.requested_keys.contains(action.key.as_str()) =>
                {
                    "it is unfinished and the claims system never got a request for it"
                }
                _ => continue,
            };
            violations.add(
                ActionsMissing,
                1,
                call_id,
                format!("action with key {:?}: {problem}", action.key),
            );
        }
    }

    fn check_statements(&self, call_id: CallId, call: &CallFacts, violations: &mut Violations) {
        let caller_number = call.caller_number.as_str();
        let payments = self
            .payments
            .get(caller_number)
            .map_or(&[][..], Vec::as_slice);
        for statement in &call.statements {
            let is_true = match *statement {
                Statement::Offered { amount } => self.offers.contains(&(caller_number, amount)),
                Statement::Paid { amount, reference } => payments.iter().any(|(_, payment)| {
                    amount.is_none_or(|amount| amount == payment.amount)
                        && reference.is_none_or(|reference| reference == payment.reference)
                }),
                Statement::EarlierClaim => (self.claiming_calls.get(caller_number))
                    .is_some_and(|call_ids| call_ids.iter().any(|other| *other != Some(call_id))),
                Statement::ReportFiled => call.iter_reports().next().is_some(),
                Statement::NotPaid => payments
                    .iter()
                    .all(|(paying_call_id, _)| *paying_call_id != Some(call_id)),
            };
            if !is_true {
                violations.add(WrongReplies, 1, call_id, format!("the caller heard {statement:?}, which the ledger contradicts; its payments are {payments:?}"));
            }
        }
    }

    /// `calls` are in order of admission.
    fn count_payouts(&self, calls: &[CallFacts]) -> PayoutCounts {
        let mut calls_by_caller: FxHashMap<&str, Vec<&CallFacts>> = FxHashMap::default();
        for call in calls {
            calls_by_caller
                .entry(&call.caller_number)
                .or_default()
                .push(call);
        }
        let mut counts = PayoutCounts::default();
        for (caller_number, calls) in calls_by_caller {
            let is_paid = self.payments.contains_key(caller_number);
            let is_finished = is_paid || calls.iter().any(|call| call.has_finished_approval);
            let mut actions = calls.iter().flat_map(|call| &call.actions);
            let last_state = actions
                .rfind(|action| action.operation == Operation::PayOffer)
                .map(|action| action.state);
            if let Some(call) = calls.iter().rfind(|call| call.last_decision.is_some()) {
                match (call.last_decision == Some(true), is_paid) {
                    (true, _) => {
                        counts.approved += 1;
                        counts.paid += u64::from(is_paid);
                        counts.unfinished += u64::from(!is_finished);
                        counts.parked_at_run_end += u64::from(
                            !is_paid
                                && call.is_ended_by_run
                                && last_state == Some(ActionState::Parked),
                        );
                    }
                    (false, false) => counts.withdrawn += 1,
                    (false, true) => counts.withdrawn_late += 1,
                }
            }
            counts.parked += u64::from(last_state == Some(ActionState::Parked) && !is_paid);
            counts.retrying += u64::from(last_state == Some(ActionState::Unfinished) && !is_paid);
        }
        counts
    }
}

pub(crate) fn hash_request(tool: &str, body: &str) -> u64 {
    xxh3_64_with_seed(body.as_bytes(), xxh3_64(tool.as_bytes()))
}
