"""Maps each promise in docs/guarantees.md to its checks, and summarizes a history."""

import collections
import math
from collections.abc import Callable, Iterator

import check_actions
import check_consent
import check_input
import check_keypad
import check_line
import check_playout
import check_service
import check_words
import dialogue_pb2
import record_pb2
from actions import list_actions, list_applied
from history import Call, History

Check = Callable[[History], Iterator[str]]


def apply_to_calls(check: Callable[[Call, History], Iterator[str]]) -> Check:
    return lambda history: (
        f"{call.call_id}: {problem}"
        for call in history.get_admitted_calls()
        for problem in check(call, history)
    )


CHECKS: dict[str, list[Check]] = {
    "frames_lost": [
        apply_to_calls(check_input.check_frames),
        apply_to_calls(check_keypad.check_key_presses),
        apply_to_calls(check_line.check_loss_flags),
        apply_to_calls(check_line.check_hold_music),
    ],
    "words_lost": [
        apply_to_calls(check_words.check_words),
        apply_to_calls(check_words.check_late_words),
    ],
    "stale_audio": [
        apply_to_calls(check_playout.check_stale_audio),
        apply_to_calls(check_line.check_hold_playout),
    ],
    "audio_disorder": [apply_to_calls(check_playout.check_audio_order)],
    "wrong_replies": [
        apply_to_calls(check_playout.check_replies),
        check_playout.check_transcript_hashes,
        check_actions.check_statements,
    ],
    "talk_overs": [apply_to_calls(check_playout.check_talk_overs)],
    "actions_uncommitted": [
        check_actions.check_requests_committed,
        check_actions.check_claims_confirmed,
        check_consent.check_payouts_approved,
        check_consent.check_operator_payouts,
    ],
    "actions_duplicated": [check_actions.check_actions_unique],
    "actions_missing": [check_actions.check_actions_finished],
    "protocol": [apply_to_calls(check_input.check_protocol), check_service.check_credentials],
    "unanswered": [check_service.check_turns_answered],
    "dropped": [
        apply_to_calls(check_service.check_call_survives),
        apply_to_calls(check_service.check_call_adopted),
    ],
    "recovery": [check_service.check_recovery],
    "admission": [check_service.check_admission],
    "privacy": [check_service.check_privacy],
    "coverage": [check_service.check_coverage],
}


def list_violations(history: History, key: str) -> list[str]:
    return [problem for check in CHECKS[key] for problem in check(history)]


def check_history(history: History) -> dict[str, list[str]]:
    return {key: problems for key in CHECKS if (problems := list_violations(history, key))}


def count_exemptions(history: History) -> dict[str, int]:
    """Return how often `check_history` used each exemption."""
    return {name: len(cases) for name, cases in sorted(history.exemptions.items())}


def summarize_history(history: History) -> dict[str, float]:
    counts: dict[str, float] = collections.defaultdict(int)
    latencies_ms: list[float] = []
    for call in history.calls:
        causes = [record["cause"] for record in call.get_records("epoch_raised")]
        for name, count in {
            "calls": bool(call.call_id),
            "refusals": call.outcome == "refused",
            "dropped_calls": check_service.is_dropped(call),
            "caller_frames": len(call.logged),
            "agent_frames": len(call.played),
            "cancellations": len(causes),
            "barge_ins": causes.count(record_pb2.EPOCH_CAUSE_BARGE_IN),
            "revisions": causes.count(record_pb2.EPOCH_CAUSE_REVISION),
            "takeovers": len(call.get_records("term_started")[1:]),
            "new_legs": len(call.get_records("leg_started")),
            "reinvites": len(call.streams[1:]) if call.transport == "sip" else 0,
            "key_presses": sum(frame.keypad != 0 for frame in call.logged),
            "late_frames": len(call.late_audio),
            "rewinds": call.rewind_count,
            "invalid_resumes": len(call.invalid_resumes),
        }.items():
            counts[name] += count
        turns = check_service.list_turns(call)
        latencies_ms += [turn.latency_us // 1000 if turn.latency_us else math.inf for turn in turns]
    return {
        **counts,
        "faults": len(history.faults),
        "payouts": len(list_applied(history, "pay_offer")),
        "withdrawals": sum(
            dialogue_pb2.ACTION_STATUS_WITHDRAWN in action.statuses
            for action in list_actions(history)
        ),
        "parked_actions": len(history.parked_actions),
        "turns": len(latencies_ms),
        "reply_p90_ms": sorted([*latencies_ms, math.inf])[len(latencies_ms) * 9 // 10],
    }
