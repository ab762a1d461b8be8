"""Checks that reports, claims and notes outlast an outage of the claims system."""

import collections
import itertools
import json
from collections.abc import Iterator

from actions import list_actions, list_applied
from pool_callers import REPORT_PHRASE
from pool_history import PoolHistory, find_phrase_us

DEFERRABLE_TOOLS = ("file_report", "open_claim", "add_note")
FILING_TIMEOUT_US = 60_000_000
MAX_LATE_SHARE = 0.01
# Kiln may send a request before the proxy has seen the previous one's connection close.
DISCONNECT_DELAY_US = 100_000


def check_reports_filed_once(history: PoolHistory) -> Iterator[str]:
    """Uses only what the caller said and heard, and what the claims system stored."""
    reports = collections.defaultdict(list)
    for row in list_applied(history, "file_report"):
        reports[row["call_id"]].append(json.loads(row["body"]))
    for call in history.get_admitted_calls():
        words = [word for word in call.words if word.intent == "description"]
        loss_count = sum(word.starts_turn for word in words)
        filed = reports[call.call_id]
        if len(filed) > loss_count:
            yield f"{call.call_id}: {len(filed)} reports were filed for {loss_count} descriptions"
        if find_phrase_us(call, REPORT_PHRASE) and not any(
            report["policy_number"] == call.policy_number
            and report["caller_number"] == call.caller_number
            and any(word.text in report["description"].split() for word in words)
            for report in filed
        ):
            yield f"{call.call_id}: the agent promised a report, and {filed} were filed"


def check_deferrable_actions_stored(history: PoolHistory) -> Iterator[str]:
    """Each is stored without an operator."""
    applied_keys = {row["idempotency_key"] for row in list_applied(history)}
    for action in list_actions(history):
        if action.tool in DEFERRABLE_TOOLS and action.key not in applied_keys:
            yield f"{action.action_id}: {action.tool} was never stored"


def list_filing_delays_us(history: PoolHistory) -> Iterator[tuple[str, int]]:
    """Yield each report's key, and its delay from its first request or a later recovery."""
    requests = [request for request in history.claims_requests if request.path == "/v1/reports"]
    calls = {call.call_id: call for call in history.calls}
    for key in {request.idempotency_key for request in requests}:
        attempts = [request for request in requests if request.idempotency_key == key]
        filed_us = min((r.accepted_us for r in attempts if r.accepted_us), default=2**62)
        promised_us = find_phrase_us(calls[attempts[0].call_id], REPORT_PHRASE)
        start_us = min(attempts[0].received_us, promised_us or 2**62)
        outages = history.list_faults(("claims_down", "archive_down"), start_us, filed_us)
        yield key, max(0, filed_us - max([start_us, *(outage.end_us for outage in outages)]))


def check_reports_filed_in_time(history: PoolHistory) -> Iterator[str]:
    delays = list(list_filing_delays_us(history))
    late = [(key, delay_us) for key, delay_us in delays if delay_us > FILING_TIMEOUT_US]
    if len(late) > MAX_LATE_SHARE * len(delays):
        for key, delay_us in late:
            yield f"{key}: the report was filed {delay_us // 1000} ms after the recovery"


def check_repetitions_identical(history: PoolHistory) -> Iterator[str]:
    contents = collections.defaultdict(set)
    for request in history.claims_requests:
        contents[request.idempotency_key].add((request.path, request.body))
    for key, values in contents.items():
        if len(values) > 1:
            yield f"{key} was sent with different contents: {values}"


def count_peak_requests(history: PoolHistory) -> int:
    intervals = [(r.received_us, r.ended_us - DISCONNECT_DELAY_US) for r in history.claims_requests]
    events = [e for start, end in intervals if start < end for e in ((start, 1), (end, -1))]
    return max(itertools.accumulate(change for _, change in sorted(events)), default=0)


def check_concurrency_limit(history: PoolHistory) -> Iterator[str]:
    if (peak_count := count_peak_requests(history)) > history.max_in_flight:
        yield f"{peak_count} concurrent requests exceed max_in_flight = {history.max_in_flight}"
