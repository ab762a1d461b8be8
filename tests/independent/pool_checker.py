"""Maps each promise about pools, deferred payouts and reports to its checks."""

from collections.abc import Callable, Iterator

import check_actions
import check_executor
import check_membership
import check_reports
from actions import list_actions, list_applied
from checker import CHECKS, summarize_history
from pool_history import HOST_FAULTS, PoolHistory

PoolCheck = Callable[[PoolHistory], Iterator[str]]


def has_report_after_call(history: PoolHistory) -> bool:
    ends_us = {call.call_id: call.ended_us for call in history.calls}
    reports = (request for request in history.claims_requests if request.path == "/v1/reports")
    return any(report.accepted_us > ends_us[report.call_id] + 30_000_000 for report in reports)


COVERAGE: dict[str, Callable[[PoolHistory], bool]] = {
    "a payout": lambda history: bool(list_applied(history, "pay_offer")),
    "a host fault": lambda history: bool(history.list_faults(HOST_FAULTS, 0, 2**63)),
    "a departure": lambda history: any(run.exit_status == 0 for run in history.host_runs),
    "a refused host": lambda history: any(run.expected_refusal for run in history.host_runs),
    "a report after its call": has_report_after_call,
    "a deferred payout that is sent": lambda history: any(
        deferral.sent_us for deferral in check_executor.list_deferrals(history)
    ),
    "a deferred payout that a later call stops": lambda history: any(
        deferral.related_calls and not deferral.sent_us
        for deferral in check_executor.list_deferrals(history)
    ),
}


def check_coverage(history: PoolHistory) -> Iterator[str]:
    for requirement in history.required_coverage:
        if not COVERAGE[requirement](history):
            yield f"the run lacks {requirement}"


def check_other_actions_finished(history: PoolHistory) -> Iterator[str]:
    """A deferrable action's result may follow its call's log, so `check_reports` judges those."""
    actions = list_actions(history)
    deferrable_ids = {a.action_id for a in actions if a.tool in check_reports.DEFERRABLE_TOOLS}
    for problem in check_actions.check_actions_finished(history):
        if problem.partition(":")[0] not in deferrable_ids:
            yield problem


POOL_CHECKS: dict[str, list[PoolCheck]] = {
    **{key: list(checks) for key, checks in CHECKS.items()},
    "actions_missing": [check_other_actions_finished],
    "admission": [check_membership.check_calls_admitted],
    "coverage": [check_coverage],
    "membership": [
        check_membership.check_joins,
        check_membership.check_exits,
        check_membership.check_nodes_keep_running,
        check_membership.check_stopped_hosts_unpublished,
        check_membership.check_refusals,
    ],
    "executor": [
        check_executor.check_later_calls_stop_executor,
        check_executor.check_deferred_payouts_sent,
        check_executor.check_cancellations_hold,
    ],
    "reports": [
        check_reports.check_reports_filed_once,
        check_reports.check_deferrable_actions_stored,
        check_reports.check_reports_filed_in_time,
        check_reports.check_repetitions_identical,
        check_reports.check_concurrency_limit,
    ],
}


def check_pool_history(history: PoolHistory) -> dict[str, list[str]]:
    problems = {key: [p for c in checks for p in c(history)] for key, checks in POOL_CHECKS.items()}
    return {key: values for key, values in problems.items() if values}


def summarize_pool_history(history: PoolHistory) -> dict[str, float]:
    joins = check_membership.list_observed_joins(history)
    joins_us = [check_membership.measure_join_us(history, run) or 0 for run in joins]
    delays_us = [delay_us for _, delay_us in check_reports.list_filing_delays_us(history)]
    deferrals = list(check_executor.list_deferrals(history))
    return {
        **summarize_history(history),
        "faults": len(history.list_faults((*HOST_FAULTS, "archive", "claims"), 0, 2**63)),
        "joins": len(joins_us),
        "max_join_ms": max(joins_us, default=0) // 1000,
        "departures": sum(run.exit_status == 0 for run in history.host_runs),
        "reports": len(delays_us),
        "max_report_delay_ms": max(delays_us, default=0) // 1000,
        "deferred_payouts": len(deferrals),
        "deferred_payouts_sent": sum(deferral.sent_us is not None for deferral in deferrals),
        "peak_claims_requests": check_reports.count_peak_requests(history),
    }
