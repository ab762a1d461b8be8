"""Describes the faults and the calls behind violations, for a run whose files are not at hand."""

import itertools
import json
import re
from collections.abc import Iterator

from history import Call, History, Json

CALLS_PER_KEY = 2
MAX_LINE_LENGTH = 260
OMITTED_FIELDS = ("state", "end_frame", "first_frame", "frames", "history", "templates")

# The time in microseconds, and the description.
Event = tuple[int, str]


def format_value(value: object) -> str:
    """Format a record's field compactly, without empty values and `OMITTED_FIELDS`."""
    if isinstance(value, dict):
        fields = (item for item in value.items() if item[1] and item[0] not in OMITTED_FIELDS)
        return "{" + " ".join(f"{name}={format_value(field)}" for name, field in fields) + "}"
    if isinstance(value, list):
        return "[" + " ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def format_record(record: Json) -> str:
    ((kind, body),) = record["kind"].items()
    if kind in ("step_committed", "step_started"):
        inputs = {name: body["input"].get(name) for name in ("transcript", "has_gap")}
        body = {"id": f"{body['turn']}.{body['step']}", **inputs, "reply": body["reply"]}
    elif kind in ("audio_missing", "gap_detected", "utterance_finalized"):
        body = {"range": [body["first_frame"], body["end_frame"]], **body}
    return f"log {record['frame_count']} {kind} {format_value(body)}"


def list_caller_events(call: Call) -> Iterator[Event]:
    for word in call.words:
        if word.starts_turn or word.ends_turn:
            text = f"says {word.text!r} ({word.intent}), frames {word.first_frame}-{word.end_frame}"
            yield call.sent[word.first_frame].sent_us, text
    for stream in call.streams:
        for frame in call.sent[stream.first_frame :][:1]:
            yield frame.sent_us, str(stream)
    missing = sorted(call.get_missing_frames() - call.get_optional_frames())
    for _, pairs in itertools.groupby(enumerate(missing), lambda pair: pair[1] - pair[0]):
        run = [index for _, index in pairs]
        lost_count = len(call.lost_frames.intersection(run))
        text = f"frames {run[0]}-{run[-1]} are not logged; the line lost {lost_count}"
        yield call.sent[run[0]].sent_us, text
    for (epoch, _), group in itertools.groupby(call.played, lambda f: (f.epoch, f.word.kind)):
        frames = list(group)
        text = " ".join(frame.word.text for frame in frames if frame.word.position == 0)
        duration_ms = (frames[-1].latest_us - frames[0].earliest_us) // 1000
        yield frames[0].earliest_us, f"hears epoch {epoch} for {duration_ms} ms: {text}"
    yield from call.sip_trace
    yield call.ended_us, f"outcome {call.outcome}"


def list_log_events(call: Call) -> Iterator[Event]:
    """Date each record by the caller frame that precedes it in the log."""
    sent_times_us = {frame.audio: frame.sent_us for frame in call.sent}
    frame_times_us = (sent_times_us.get(frame.audio, 0) for frame in call.logged)
    times_us = list(itertools.accumulate(frame_times_us, max, initial=call.answered_us))
    for record in call.records:
        yield times_us[min(record["frame_count"], len(call.logged))], format_record(record)


def describe_call(call: Call, start_us: int) -> Iterator[str]:
    yield f"{call.call_id}: {call.transport} call from {call.caller_number}"
    events = [*list_caller_events(call), *list_log_events(call)]
    for time_us, text in sorted(events, key=lambda event: event[0]):
        yield f"  {(time_us - start_us) / 1e6:.3f} {text}"[:MAX_LINE_LENGTH]


def describe_violations(history: History, violations: dict[str, list[str]]) -> Iterator[str]:
    """Times are in seconds from the first call."""
    start_us = min(call.dialed_us for call in history.calls)
    for fault in history.faults:
        start_s, end_s = (fault.start_us - start_us) / 1e6, (fault.end_us - start_us) / 1e6
        yield (
            f"{start_s:.3f}-{end_s:.3f} {fault.action} for {fault.injected_us // 1000} ms, "
            f"delay_us={fault.delay_us}: {' '.join(fault.nodes)}"
        )[:MAX_LINE_LENGTH]
    examples = (problem for problems in violations.values() for problem in problems[:CALLS_PER_KEY])
    call_ids = set(re.findall(r"[0-9a-f]{32}", " ".join(examples)))
    for call in history.calls:
        if call.call_id in call_ids:
            yield from describe_call(call, start_us)
            lines = (line for line in history.node_output.splitlines() if call.call_id in line)
            yield from (f"  {line}"[:MAX_LINE_LENGTH] for line in itertools.islice(lines, 30))
