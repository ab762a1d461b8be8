"""Runs one surge beyond the capacity, and reports on it."""

import json
import pickle
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

from checker import count_exemptions
from diagnosis import CALLS_PER_KEY, describe_violations
from overflow_checker import check_overflow_history, count_events
from overflow_history import OverflowHistory
from overflow_recorder import OverflowScenario, record_overflow_history

MAX_WORD_COUNT = 30


def describe_people(history: OverflowHistory, violations: dict[str, list[str]]) -> Iterator[str]:
    """Times are those of `describe_violations`."""
    start_us = min(call.dialed_us for call in history.admitted.calls)
    examples = " ".join(p for problems in violations.values() for p in problems[:CALLS_PER_KEY])
    for call in (call for call in history.phone_calls if call.number in examples):
        times_us = [call.dialed_us, *call.list_key_times_us(), call.ended_us]
        times = " ".join(f"{(time_us - start_us) / 1e6:.1f}" for time_us in times_us)
        yield f"{call.format_name()} {call.reaction or 'dials'}; start, keys and end: {times}"
        yield f"  calls {[segment.call_id for segment in call.segments]}, ended by {call.ended_by}"
        yield f"  heard {' '.join(word.text for word in call.heard_words[-MAX_WORD_COUNT:])}"


def run_overflow_scenario(binary: Path, scenario: OverflowScenario, keeps_files: bool) -> int:
    """Return the exit status."""
    prefix = f"kiln-{scenario.settings.policy}-{scenario.fault_mix}-{scenario.seed}-"
    directory = Path(tempfile.mkdtemp(prefix=prefix))
    print(f"{scenario} in {directory}", flush=True)
    history = record_overflow_history(binary, directory, scenario)
    (directory / "history.pickle").write_bytes(pickle.dumps(history))
    violations = check_overflow_history(history)
    if violations:
        print(*describe_violations(history.admitted, violations), sep="\n")
        print(*describe_people(history, violations), sep="\n")
    print(json.dumps(count_events(history)))
    print("excused:", json.dumps(count_exemptions(history.admitted)))
    for key, problems in violations.items():
        print(f"{key}: {len(problems)}", *problems[:5], sep="\n  ")
    print("FAILED" if violations else "PASSED")
    if not violations and not keeps_files:
        shutil.rmtree(directory)
    return 1 if violations else 0
