"""Maps the promises about overflow, callbacks and shedding to their checks."""

import collections
from collections.abc import Callable, Iterator

import check_callbacks
import check_overflow
import check_shedding
from check_service import check_call_survives
from checker import list_violations
from history import CARRIERS
from overflow_history import OverflowHistory

OverflowCheck = Callable[[OverflowHistory], Iterator[str]]

# These hold for every admitted call, also one that has waited, was called back or is shed.
ADMITTED_CALL_KEYS = (
    *("frames_lost", "words_lost", "stale_audio", "audio_disorder", "wrong_replies", "talk_overs"),
    *("protocol", "recovery", "privacy"),
)


def check_only_shed_calls_fail(history: OverflowHistory) -> Iterator[str]:
    for call in history.admitted.calls:
        if not check_shedding.is_shed(call):
            yield from (f"{call.call_id}: {p}" for p in check_call_survives(call, history.admitted))


def count_events(history: OverflowHistory) -> dict[str, int]:
    counts: collections.Counter[str] = collections.Counter()
    for call in history.phone_calls:
        kind = "attempts" if call.is_callback() else "calls"
        counts[f"{call.transport} {kind}"] += 1
        counts[f"{call.transport} admitted {kind}"] += bool(call.list_admitted_calls())
        counts[f"{call.transport} promises"] += len(call.list_prompt_times_us("confirmation"))
        counts[f"{call.transport} shed"] += sum(map(check_shedding.is_shed, call.segments))
    for wait in check_overflow.list_waits(history):
        counts[f"{wait.phone_call.transport} admitted waits"] += wait.is_admitted
        counts[f"{wait.phone_call.transport} rescues"] += wait.is_rescued
    counts["reserved redials"] = len(list(check_shedding.list_reserved_redials(history)))
    counts["faults"] = len(history.admitted.faults)
    return dict(sorted((+counts).items()))


def check_coverage(history: OverflowHistory) -> Iterator[str]:
    """The run exercised what the other checks judge."""
    counts = collections.Counter(count_events(history))
    names = ["admitted calls"] + ["admitted waits"] * history.settings.has_queue()
    names += ["promises", "admitted attempts"] * (history.settings.policy == "callback")
    names += ["shed"] * any(map(check_shedding.is_shortage, history.admitted.faults))
    for transport in CARRIERS:
        if counts[f"{transport} calls"] == counts[f"{transport} admitted calls"]:
            if not history.settings.has_queue():
                yield f"the run lacks a {transport} call that was not admitted"
        yield from (
            f"the run lacks {transport} {n}" for n in names if not counts[f"{transport} {n}"]
        )


OVERFLOW_CHECKS: dict[str, list[OverflowCheck]] = {
    "overflow": [
        check_overflow.check_policy_applied,
        check_overflow.check_prompts_repeat,
        check_overflow.check_waits_end,
        check_overflow.check_queue_order,
        check_overflow.check_new_calls_wait,
        check_overflow.check_slots_used,
        check_overflow.check_logs_belong_to_admissions,
    ],
    "callbacks": [
        check_callbacks.check_promises_stored,
        check_callbacks.check_promises_kept,
        check_callbacks.check_placed_once,
        check_callbacks.check_confirmation_not_interrupted,
        check_callbacks.check_callback_order,
        check_callbacks.check_callback_rate,
        check_callbacks.check_callback_parties,
    ],
    "shedding": [
        check_shedding.check_failures_announced,
        check_shedding.check_failed_callers_rescued,
        check_shedding.check_apology_waits,
        check_shedding.check_no_dead_air,
        check_shedding.check_shed_in_shortage,
        check_shedding.check_reserve,
    ],
    "dropped": [check_only_shed_calls_fail],
    "coverage": [check_coverage],
}


def check_overflow_history(history: OverflowHistory) -> dict[str, list[str]]:
    violations = {key: list_violations(history.admitted, key) for key in ADMITTED_CALL_KEYS}
    for key, checks in OVERFLOW_CHECKS.items():
        violations[key] = [problem for check in checks for problem in check(history)]
    return {key: problems for key, problems in violations.items() if problems}
