"""Each check of a pool fails when its violation is planted in a correct, synthetic record."""

import dataclasses
import json
from collections.abc import Callable

import check_executor
import check_membership
import check_reports
import pool_checker
import pytest
from history import Call, Fault, Json, PlayedFrame, SentFrame, SpokenWord
from pool_callers import CANCELLATION_PHRASE, DEFERRAL_PHRASE, REPORT_PHRASE
from pool_checker import POOL_CHECKS, PoolCheck
from pool_history import ClaimsRequest, HostRun, PoolHistory, Publication
from scripted_audio import REPLY, WordFrame

S = 1_000_000
Mutation = Callable[[PoolHistory], None]
CASES: list[tuple[Mutation, PoolCheck, str]] = []


def expect_violation(check: PoolCheck, message: str) -> Callable[[Mutation], Mutation]:
    def register_mutation(mutation: Mutation) -> Mutation:
        CASES.append((mutation, check, message))
        return mutation

    return register_mutation


def build_call(
    call_id: str, number: str, policy: str, start_s: int, intent: str, reply: str
) -> Call:
    """The caller says one word after 1 s, and hears `reply` after 2 s."""
    call = Call("sip", number, policy, start_s * S, start_s * S, (start_s + 3) * S, call_id)
    call.sent = [SentFrame((start_s + 1) * S, b"", 0)]
    call.words = [SpokenWord("pipe", 0, 1, intent, True, True, False)]
    for text in reply.split():
        word = WordFrame(REPLY, 0, 1, text, 0, 0, 0, 0, (1, 1), 0)
        call.played.append(PlayedFrame((start_s + 2) * S, (start_s + 2) * S, None, word))
    return call


def build_entry(call: Call, operation: str, key: str, body: Json) -> Json:
    request = {"operation": operation, "idempotency_key": key, "call_id": call.call_id}
    return {
        "request": {**request, "body": json.dumps(body)},
        "caller_number": call.caller_number,
        "event": {"applied": {"status": 200, "body": "{}"}},
    }


def build_history() -> PoolHistory:
    """One report and one deferred payout outlast an outage. A host joins, leaves and is refused."""
    reporter = build_call("report", "+1", "1", 10, "description", REPORT_PHRASE)
    action = {"tool": "file_report", "business_key": "", "arguments": "{}"}
    step = {"turn": 1, "step": 0, "plan": {"actions": [action]}}
    reporter.records = [{"kind": {"step_committed": step}}]
    payee = build_call("payout", "+2", "2", 10, "approval", DEFERRAL_PHRASE)
    report = {"policy_number": "1", "caller_number": "+1", "description": "a pipe burst"}
    return PoolHistory(
        admission_limit=10,
        caller_count=2,
        expects_faults=True,
        expects_refusals=False,
        calls=[reporter, payee],
        faults=[Fault("claims_down", (), 0, 100 * S)],
        ledger=[
            build_entry(reporter, "file_report", "report-1-0-0", report),
            build_entry(payee, "pay_offer", "offer", {}),
        ],
        listed_calls=[],
        parked_actions=[],
        operator_ledger=[],
        node_output="",
        cluster_errors=[],
        accepted_credentials={},
        host_runs=[
            HostRun("h1", "a1", 5 * S, 50 * S, 0, 70 * S, 0, {"gateway-h1-0": {7}}),
            HostRun("h2", "a2", 5 * S, 0, 0, 6 * S, 2, {}, "wrong_key", "invalid certificate"),
        ],
        publications=[
            Publication(t * S, frozenset({"a1"} if 8 <= t <= 52 else ())) for t in range(200)
        ],
        claims_requests=[
            ClaimsRequest("/v1/reports", "report-1-0-0", "report", b"", 12 * S, 13 * S),
            ClaimsRequest("/v1/reports", "report-1-0-0", "report", b"", 158 * S, 159 * S, 159 * S),
            ClaimsRequest("/v1/payouts", "offer", "payout", b"", 110 * S, 111 * S, 111 * S),
        ],
        max_in_flight=1,
        required_coverage=("a report after its call", "a deferred payout that is sent"),
    )


@expect_violation(check_membership.check_joins, "not published within 10 s")
def delay_join(history: PoolHistory) -> None:
    history.publications[1:16] = []


@expect_violation(check_membership.check_exits, "after SIGTERM")
def fail_departure(history: PoolHistory) -> None:
    history.host_runs[0].exit_status = 2


@expect_violation(check_membership.check_exits, "after SIGTERM")
def never_exit(history: PoolHistory) -> None:
    history.host_runs[0].exit_status = None


@expect_violation(check_membership.check_exits, "by itself")
def exit_without_signal(history: PoolHistory) -> None:
    history.host_runs[0].terminated_us = 0


@expect_violation(check_membership.check_nodes_keep_running, "restarted")
def restart_node(history: PoolHistory) -> None:
    history.host_runs[0].node_process_ids["gateway-h1-0"].add(8)


@expect_violation(check_membership.check_stopped_hosts_unpublished, "still published")
def publish_departed_host(history: PoolHistory) -> None:
    history.publications[58] = Publication(58 * S, frozenset({"a1"}))


@expect_violation(check_membership.check_refusals, "exit status None")
def admit_foreign_host(history: PoolHistory) -> None:
    history.host_runs[1].exit_status = None


@expect_violation(check_membership.check_refusals, "exit status 2")
def omit_cause_of_refusal(history: PoolHistory) -> None:
    history.host_runs[1].error_output = "error"


@expect_violation(check_membership.check_refusals, "started nodes")
def start_foreign_node(history: PoolHistory) -> None:
    history.host_runs[1].node_process_ids["gateway-h2-0"] = {9}


@expect_violation(check_membership.check_calls_admitted, "outcome refused")
def refuse_call_in_claims_outage(history: PoolHistory) -> None:
    history.calls.append(Call("sip", "+3", "3", 20 * S, 20 * S, outcome="refused"))


@expect_violation(check_reports.check_reports_filed_once, "promised a report")
@expect_violation(check_reports.check_deferrable_actions_stored, "never stored")
def lose_report(history: PoolHistory) -> None:
    del history.ledger[0]


@expect_violation(check_reports.check_reports_filed_once, "promised a report")
def file_report_on_other_policy(history: PoolHistory) -> None:
    history.calls[0].policy_number = "9"


@expect_violation(check_reports.check_reports_filed_once, "2 reports")
def file_report_twice(history: PoolHistory) -> None:
    history.ledger.append(history.ledger[0])


@expect_violation(check_reports.check_reports_filed_in_time, "61000 ms")
def file_report_late(history: PoolHistory) -> None:
    history.claims_requests[1].accepted_us = 161 * S


@expect_violation(check_reports.check_repetitions_identical, "different contents")
def change_repeated_request(history: PoolHistory) -> None:
    history.claims_requests[1].body = b"other"


@expect_violation(check_reports.check_concurrency_limit, "exceed")
def overlap_requests(history: PoolHistory) -> None:
    history.claims_requests.append(dataclasses.replace(history.claims_requests[0]))


@expect_violation(check_executor.check_later_calls_stop_executor, "into the call")
def pay_after_redial(history: PoolHistory) -> None:
    history.calls.append(build_call("redial", "+2", "2", 105, "policy", "Kinross"))


@expect_violation(check_executor.check_later_calls_stop_executor, "into the call")
def pay_after_call_from_other_phone(history: PoolHistory) -> None:
    history.calls.append(build_call("other", "+3", "2", 105, "policy", "What happened?"))


@expect_violation(check_executor.check_deferred_payouts_sent, "no other call")
def lose_deferred_payout(history: PoolHistory) -> None:
    del history.ledger[1]


@expect_violation(check_executor.check_deferred_payouts_sent, "not notified")
def park_without_notification(history: PoolHistory) -> None:
    lose_deferred_payout(history)
    pay_after_redial(history)
    history.parked_actions.append({"id": "payout-1-0-0"})


@expect_violation(check_executor.check_cancellations_hold, "cancelled")
def pay_after_cancellation(history: PoolHistory) -> None:
    history.calls.append(build_call("redial", "+2", "2", 120, "objection", CANCELLATION_PHRASE))


@expect_violation(pool_checker.check_coverage, "a deferred payout")
def send_no_payout(history: PoolHistory) -> None:
    del history.claims_requests[2]


@expect_violation(pool_checker.check_other_actions_finished, "unfinished")
def leave_lookup_unfinished(history: PoolHistory) -> None:
    step = history.calls[0].records[0]["kind"]["step_committed"]
    step["plan"]["actions"][0]["tool"] = "look_up_policy"


@pytest.mark.parametrize(("mutation", "check", "message"), CASES)
def test_check_reports_violation(mutation: Mutation, check: PoolCheck, message: str) -> None:
    history = build_history()
    assert not list(check(history))
    mutation(history)
    problems = list(check(history))
    assert any(message in problem for problem in problems), problems


def test_every_pool_check_has_a_mutation() -> None:
    modules = (check_executor, check_membership, check_reports, pool_checker)
    defined = {
        value for module in modules for name, value in vars(module).items() if is_check(name)
    }
    used = {check for checks in POOL_CHECKS.values() for check in checks}
    assert {check for _, check, _ in CASES} == set(filter(callable, defined)) <= used


def is_check(name: str) -> bool:
    return name.startswith("check_") and name != "check_pool_history"
