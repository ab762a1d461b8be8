"""Kiln keeps its promises while nodes of every role fail."""

from checker import check_history, count_exemptions, summarize_history
from faults import BASIC
from history import History


def test_no_promise_is_broken(history: History) -> None:
    violations = check_history(history)
    print("excused:", count_exemptions(history))
    assert not violations, str(violations)


def test_every_fault_is_applied_and_calls_fail_over(history: History) -> None:
    assert {(fault.action, fault.nodes[0].split("-")[0]) for fault in history.faults} == set(BASIC)
    summary = summarize_history(history)
    for name in ("takeovers", "new_legs", "reinvites", "invalid_resumes"):
        assert summary[name] > 0, name
