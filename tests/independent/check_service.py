"""Checks progress, admission and privacy. A system that does nothing fails these."""

import bisect
import itertools
import re
from collections.abc import Iterator
from typing import NamedTuple

import dialogue_pb2
import record_pb2
from actions import list_applied
from history import TRANSPORTS, Call, History
from scripted_audio import REPLY

REPLY_TIMEOUT_US = 10_000_000
# An outage excuses a dropped call only if it alone kept the caller waiting for the reply timeout.
MIN_FATAL_OUTAGE_US = REPLY_TIMEOUT_US
# That wait, and the apology that follows it.
OUTAGE_EFFECT_US = 20_000_000
MAX_UNANSWERED_SHARE = 0.001


class Turn(NamedTuple):
    call: Call
    end_us: int
    # None if no new reply started within REPLY_TIMEOUT_US.
    latency_us: int | None
    # How long after its deadline the caller still waited for a reply.
    overdue_us: int = 0


def compute_reply_deadline_us(call: Call, turn_end_us: int) -> int:
    """Time on hold does not count, because the agent must be silent then."""
    deadline_us = turn_end_us + REPLY_TIMEOUT_US
    for frames, _ in call.holds:
        if frames and turn_end_us < (start_us := call.sent[frames[0]].sent_us) < deadline_us:
            deadline_us += call.sent[frames[-1]].sent_us - start_us
    return deadline_us


def list_turns(call: Call) -> Iterator[Turn]:
    """Yield each turn that awaited a reply, and whose last word reached the log."""
    indexes = call.map_sent_to_logged()
    first_played_us: dict[int, int] = {}
    for frame in call.played:
        if frame.word.kind == REPLY:
            first_played_us.setdefault(frame.word.turn, frame.latest_us)
    replies_us = sorted(first_played_us.values())
    words = [word for word in call.words if word.intent != "backchannel"]
    for word, next_word in itertools.zip_longest(words, words[1:]):
        is_logged = None not in indexes[word.first_frame : word.end_frame]
        if not word.ends_turn or word.end_frame > len(call.sent) or not is_logged:
            continue
        end_us = call.sent[word.end_frame - 1].sent_us
        next_us = call.sent[next_word.first_frame].sent_us if next_word else call.ended_us
        reply_us = next(iter(replies_us[bisect.bisect(replies_us, end_us) :]), None)
        deadline_us = compute_reply_deadline_us(call, end_us)
        if reply_us and reply_us < min(next_us, deadline_us):
            yield Turn(call, end_us, reply_us - end_us)
        elif next_us > deadline_us:
            yield Turn(call, end_us, None, min(next_us, reply_us or next_us) - deadline_us)


def is_delayed_by_outage(turn: Turn, history: History) -> bool:
    """Time in an outage does not count toward the timeout."""
    wait_end_us = turn.end_us + REPLY_TIMEOUT_US + turn.overdue_us
    outage_us = history.measure_outage_us(turn.end_us, wait_end_us, includes_workers=True)
    return history.apply_exemption("turns_in_outage", turn.end_us, outage_us >= turn.overdue_us)


def check_turns_answered(history: History) -> Iterator[str]:
    turns = [turn for call in history.calls for turn in list_turns(call)]
    unanswered = [
        turn
        for turn in turns
        if turn.latency_us is None and not is_delayed_by_outage(turn, history)
    ]
    if len(unanswered) > MAX_UNANSWERED_SHARE * len(turns):
        for turn in unanswered:
            offset_ms = (turn.end_us - turn.call.answered_us) // 1000
            yield f"{turn.call.call_id}: no reply within 10 s to the turn ending at {offset_ms} ms"


def is_dropped(call: Call) -> bool:
    return call.outcome == "lost" or (call.outcome == "ended" and not call.is_ended_by_agent())


def lacks_redirect_gateway(call: Call, history: History) -> bool:
    """Twilio ends a call whose redirect no gateway answers."""
    return call.transport == "twilio" and all(
        history.has_fault(f"gateway-z{zone}", call.ended_us - 1_000_000, call.ended_us)
        for zone in range(3)
    )


def check_call_survives(call: Call, history: History) -> Iterator[str]:
    if not is_dropped(call):
        return
    outage_us = history.measure_outage_us(call.ended_us - OUTAGE_EFFECT_US, call.ended_us)
    has_no_gateway = lacks_redirect_gateway(call, history)
    if not history.apply_exemption(
        "calls_dropped_in_outage", call.call_id, outage_us >= MIN_FATAL_OUTAGE_US or has_no_gateway
    ):
        yield f"the {call.transport} call was dropped after {outage_us // 1000} ms of outage"


def list_media_gaps(call: Call) -> Iterator[tuple[int, int]]:
    """Yield the first and last send time of each run of frames that the log lacks."""
    missing = {sent for sent, logged in enumerate(call.map_sent_to_logged()) if logged is None}
    missing -= call.get_optional_frames()
    for is_missing, group in itertools.groupby(range(len(call.sent)), lambda i: i in missing):
        if is_missing:
            times_us = [call.sent[index].sent_us for index in group]
            yield times_us[0], times_us[-1]


def check_call_adopted(call: Call, history: History) -> Iterator[str]:
    """RTP to a failed gateway raises no error, so a SIP call can be lost without ending."""
    for start_us, end_us in list_media_gaps(call) if call.transport == "sip" else ():
        if end_us - start_us - history.measure_outage_us(start_us, end_us) > REPLY_TIMEOUT_US:
            yield f"no gateway adopted the call for {(end_us - start_us) // 1000} ms"


def check_recovery(history: History) -> Iterator[str]:
    yield from history.cluster_errors
    states = {row["id"]: row["state"] for row in history.listed_calls}
    for call_id in states.keys() | {call.call_id for call in history.calls if call.logged}:
        if states.get(call_id) != "archived":
            yield f"{call_id}: the state after the run is {states.get(call_id)}, expected archived"


def check_admission(history: History) -> Iterator[str]:
    # Takeovers may exceed a controller's limit, so only the time before the first fault counts.
    end_us = min((fault.start_us for fault in history.faults), default=2**63)
    calls = history.get_admitted_calls()
    events = [(call.answered_us, 1) for call in calls] + [(call.ended_us, -1) for call in calls]
    changes = (change for time_us, change in sorted(events) if time_us < end_us)
    peak_count = max(itertools.accumulate(changes), default=0)
    if peak_count > history.admission_limit:
        yield f"{peak_count} concurrent calls exceed the limit of {history.admission_limit}"
    refused_numbers = {call.caller_number for call in history.calls}
    refused_numbers -= {call.caller_number for call in history.calls if call.outcome != "refused"}
    refused_numbers -= {call.caller_number for call in history.calls if call.answered_us > end_us}
    for row in history.listed_calls:
        if row["caller"] in refused_numbers:
            yield f"{row['id']}: a refused call has a log"


def check_privacy(history: History) -> Iterator[str]:
    secrets = {call.policy_number for call in history.calls} | {"kitchen", "boiler", "roof"}
    for secret in secrets.intersection(re.findall(r"\w+", history.node_output)):
        yield f"the process logs contain {secret!r}"


def check_credentials(history: History) -> Iterator[str]:
    for name, accepted in history.accepted_credentials.items():
        if accepted != ["cluster certificate"]:
            yield f"{name} accepts {accepted}, expected only the cluster certificate"


def has_typed_lookup(call: Call) -> bool:
    return any(
        step["input"]["trigger"] == dialogue_pb2.TRIGGER_KEYPAD
        and call.policy_number in action["arguments"]
        for step in call.get_records("step_committed")
        for action in step["plan"]["actions"]
    )


def check_coverage(history: History) -> Iterator[str]:
    """The run exercised what the other checks judge."""
    paid_call_ids = {row["call_id"] for row in list_applied(history, "pay_offer")}
    requirements: dict[str, bool] = {}
    for transport in TRANSPORTS:
        calls = [call for call in history.calls if call.transport == transport]
        causes = {record["cause"] for call in calls for record in call.get_records("epoch_raised")}
        turns = [turn for call in calls for turn in list_turns(call) if turn.latency_us]
        requirements |= {
            f"an answered {transport} turn for every two callers": (
                2 * len(turns) >= history.caller_count
            ),
            f"a payout over {transport}": any(call.call_id in paid_call_ids for call in calls),
            f"a typed policy number over {transport}": any(map(has_typed_lookup, calls)),
            f"a barge-in over {transport}": record_pb2.EPOCH_CAUSE_BARGE_IN in causes,
            f"a revision over {transport}": record_pb2.EPOCH_CAUSE_REVISION in causes,
        }
    if history.expects_refusals:
        requirements["a refusal"] = any(call.outcome == "refused" for call in history.calls)
    if history.expects_faults:
        requirements["a fault"] = bool(history.faults)
    for requirement, is_met in requirements.items():
        if not is_met:
            yield f"the run lacks {requirement}"
