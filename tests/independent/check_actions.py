"""Checks the claims ledger against the logs and against what each caller said and heard."""

import collections
import json
import re
from collections.abc import Iterator
from dataclasses import dataclass, replace

import dialogue_pb2
from check_line import GAP_FRAME_COUNT
from history import CONFIRMS_SILENCE, SUPPRESSED, Call, History, Json, LoggedFrame, SpokenWord
from scripted_audio import FRAME_US

HOLD_FRAME_COUNT = 150
APPROVAL_WORDS = {"yes", "i", "approve", "go", "ahead", "mm-hmm"}


@dataclass
class Action:
    call: Call
    step: Json
    action_id: str
    key: str
    tool: str
    arguments: str
    release: Json | None
    statuses: list[int]


def list_actions(history: History) -> Iterator[Action]:
    for call in history.calls:
        releases = call.get_records("action_released")
        results = call.get_records("action_finished")
        for step in call.get_records("step_committed"):
            for index, action in enumerate(step["plan"]["actions"]):
                record_id = {"turn": step["turn"], "step": step["step"], "index": index}
                action_id = f"{call.call_id}-{step['turn']}-{step['step']}-{index}"
                yield Action(
                    call,
                    step,
                    action_id,
                    action["business_key"] or action_id,
                    action["tool"],
                    action["arguments"],
                    next((release for release in releases if release["id"] == record_id), None),
                    [result["status"] for result in results if result["id"] == record_id],
                )


def list_applied(history: History, *operations: str) -> list[Json]:
    return select_applied(history.ledger, *operations)


def select_applied(ledger: list[Json], *operations: str) -> list[Json]:
    """Return the requests that took effect, each with `caller_number` and its `response`."""
    return [
        {**entry, **entry["request"], "response": json.loads(entry["event"]["applied"]["body"])}
        for entry in ledger
        if isinstance(entry["event"], dict)
        and entry["event"].get("applied", {}).get("status") == 200
        and (not operations or entry["request"]["operation"] in operations)
    ]


def check_requests_committed(history: History) -> Iterator[str]:
    allowed = {
        (action.call.call_id, action.key, action.tool, action.arguments)
        for action in list_actions(history)
        if action.tool != "pay_offer" or action.release
    }
    for entry in history.ledger:
        request = entry["request"]
        fields = ("call_id", "idempotency_key", "operation", "body")
        if tuple(request[name] for name in fields) not in allowed:
            yield f"no committed and released action matches {request}"


def check_payouts_approved(history: History) -> Iterator[str]:
    for action in list_actions(history):
        if action.tool == "pay_offer" and action.release:
            for problem in check_approval(action, action.release["frame_count"]):
                yield f"{action.action_id}: {problem}"


def find_approval(action: Action, indexes: list[int | None]) -> list[SpokenWord]:
    """Return the spoken words that `action.step` committed."""
    return [
        word
        for word in action.call.words
        if word.intent == "approval"
        and any(
            index is not None and committed["first_frame"] <= index < committed["end_frame"]
            for committed in action.step["words"]
            for index in indexes[word.first_frame : word.end_frame]
        )
    ]


def count_confirmed_frames(call: Call, frames: list[LoggedFrame]) -> int:
    """A suppressed frame may hide an objection until the carrier confirms that it was silence."""
    confirmed_count = 0
    if call.get_optional_frames():
        confirmations = (i + 1 for i, frame in enumerate(frames) if frame.flags & CONFIRMS_SILENCE)
        confirmed_count = max(confirmations, default=0)
    return confirmed_count + sum(not frame.flags & SUPPRESSED for frame in frames[confirmed_count:])


def has_hold_elapsed(call: Call, first_frame: int, end_frame: int) -> bool:
    """Suppressed silence is measured in real time, so a late caller lengthens her pause."""
    elapsed_us = call.sent[end_frame].sent_us - call.sent[first_frame].sent_us
    return end_frame - 1 in call.suppressed_frames and elapsed_us >= HOLD_FRAME_COUNT * FRAME_US


def check_approval(action: Action, released_frame_count: int) -> Iterator[str]:
    call = action.call
    indexes = call.map_sent_to_logged()
    approval = find_approval(action, indexes)
    transcript = action.step["input"]["transcript"]
    if not approval or not APPROVAL_WORDS.issuperset(transcript.split()):
        yield f"the transcript {transcript!r} is not an approval that she spoke"
        return

    # An earlier "yes" in the same step may have been a backchannel.
    first_word = next((word for word in reversed(approval) if word.starts_turn), approval[0])
    # A gateway reports the position that it has played when her frame arrives, not when it is sent.
    began_us = call.sent[first_word.first_frame].sent_us + (FRAME_US if call.streams else 0)
    amount = str(json.loads(action.arguments)["amount"])
    if not any(
        frame.word.text == amount and frame.word.position == frame.word.length - 1
        for frame in call.played
        if frame.earliest_us <= began_us
    ):
        yield f"she had not heard the amount {amount} when she began"

    end_frame = approval[-1].end_frame
    for word in call.words:
        is_in_hold = end_frame <= word.first_frame < end_frame + HOLD_FRAME_COUNT
        is_recognizable = word.first_frame + word.end_frame <= 2 * len(call.sent)
        is_objection = is_recognizable and word.text not in APPROVAL_WORDS
        if is_in_hold and is_objection and not has_hold_elapsed(call, end_frame, word.first_frame):
            yield f"she began {word.text!r} {word.first_frame - end_frame} frames into the hold"
    lost_frames = call.get_lost_caller_frames()
    for first in range(end_frame, end_frame + HOLD_FRAME_COUNT - GAP_FRAME_COUNT + 1):
        # A loss is visible only once a later packet arrives.
        if lost_frames.issuperset(range(first, first + GAP_FRAME_COUNT)) and any(indexes[first:]):
            yield f"the line lost 200 ms, {first - end_frame} frames into the hold"
            break
    hold_frames = call.logged[action.step["words"][-1]["end_frame"] : released_frame_count]
    held_frame_count = count_confirmed_frames(call, hold_frames)
    # A SIP carrier also ends an abandoned call with a BYE.
    has_sent_hang_up = call.outcome == "hung_up" or (
        call.transport == "sip" and call.outcome in ("abandoned", "lost")
    )
    has_hung_up = has_sent_hang_up and released_frame_count == len(call.logged)
    if held_frame_count < HOLD_FRAME_COUNT and not has_hung_up:
        yield f"released after {held_frame_count} frames of the hold, without a hang-up"


def check_actions_unique(history: History) -> Iterator[str]:
    history = replace(history, ledger=history.ledger + history.operator_ledger)
    counts = collections.Counter(f"key {row['idempotency_key']}" for row in list_applied(history))
    # Each caller number has one claim.
    counts.update(f"payout to {row['caller_number']}" for row in list_applied(history, "pay_offer"))
    for name, count in counts.items():
        if count > 1:
            yield f"{name} took effect {count} times"


def check_actions_finished(history: History) -> Iterator[str]:
    applied_keys = {row["idempotency_key"] for row in list_applied(history)}
    parked_ids = {row["id"] for row in history.parked_actions}
    executed_keys = {entry["request"]["idempotency_key"] for entry in history.operator_ledger}
    for action in list_actions(history):
        match action.statuses[-1:]:
            case [dialogue_pb2.ACTION_STATUS_SUCCEEDED]:
                is_consistent = action.key in applied_keys
            case [dialogue_pb2.ACTION_STATUS_REJECTED]:
                is_consistent = action.key not in applied_keys
            case [dialogue_pb2.ACTION_STATUS_PARKED]:
                is_consistent = action.action_id in parked_ids and action.key in executed_keys
            case [dialogue_pb2.ACTION_STATUS_WITHDRAWN]:
                is_consistent = action.release is None and is_decided_again(action)
            case _:
                is_consistent = False
        if not is_consistent:
            names = [dialogue_pb2.ActionStatus.Name(status) for status in action.statuses]
            yield f"{action.action_id}: {action.tool} is unfinished or contradicted: {names}"


def is_decided_again(action: Action) -> bool:
    return any(
        action.key in step["plan"]["withdrawn_keys"]
        or any(later["business_key"] == action.key for later in step["plan"]["actions"])
        for step in action.call.get_records("step_committed")
        if step["record_index"] > action.step["record_index"]
    )


def check_statements(history: History) -> Iterator[str]:
    """The ledger confirms each offer and outcome that the agent stated."""
    claims = {row["caller_number"]: row["response"] for row in list_applied(history, "open_claim")}
    payments = {row["caller_number"]: row for row in list_applied(history, "pay_offer")}
    for call in history.calls:
        text = " ".join(frame.word.text for frame in call.played if frame.word.position == 0)
        claim = claims.get(call.caller_number, {})
        payment = payments.get(call.caller_number, {}).get("response", {})
        for pattern, expected in (
            (r"offer is (\d+)", claim.get("offer", {}).get("amount")),
            (r"claim is (now open)", claim and "now open"),
            (r"(\d+) pounds (?:has been|was) (?:already )?paid", payment.get("amount")),
            (r"reference is (\d+)", payment.get("reference")),
        ):
            for match in re.finditer(pattern, text):
                if match[1] != str(expected):
                    yield f"{call.call_id}: she heard {match[0]!r}, and the ledger has {expected}"
