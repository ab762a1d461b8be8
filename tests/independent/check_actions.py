"""Checks the claims ledger against the logs and against what each caller said and heard."""

import collections
import json
import re
from collections.abc import Iterator
from dataclasses import replace

import dialogue_pb2
from actions import Action, list_actions, list_applied, select_applied
from check_consent import (
    WITHDRAWAL_INTENTS,
    count_sent_frames,
    is_payout_expected,
    is_refused_in_later_call,
)
from history import History

# A "yes" to "Are you still there?" also answers a confirmation that she has heard.
AGREEMENTS = ("confirmation", "presence")


def check_requests_committed(history: History) -> Iterator[str]:
    allowed = {
        (action.call.call_id, action.key, action.tool, action.arguments)
        for action in list_actions(history)
        if action.tool != "pay_offer" or action.release or action.deferral
    }
    for action in list_actions(history):
        notice = action.consent and action.consent["notification"]
        if notice and dialogue_pb2.ACTION_STATUS_PARKED in action.statuses:
            key = f"{action.action_id}-notice"
            allowed.add((action.call.call_id, key, notice["tool"], notice["arguments"]))
    for entry in history.ledger:
        request = entry["request"]
        fields = ("call_id", "idempotency_key", "operation", "body")
        if tuple(request[name] for name in fields) not in allowed:
            yield f"no committed and released action matches {request}"


def check_claims_confirmed(history: History) -> Iterator[str]:
    """A claim is the caller's only one, on her policy, and follows her confirmation."""
    for action in list_actions(history):
        if action.tool != "open_claim":
            continue
        claim, call = json.loads(action.arguments), action.call
        end_frame = count_sent_frames(call, action.step["frame_count"])
        if claim["policy_number"] != call.policy_number or claim.get("distinct_from"):
            yield f"{action.action_id}: the caller has no such loss: {claim}"
        elif not any(w.intent in AGREEMENTS and w.first_frame < end_frame for w in call.words):
            yield f"{action.action_id}: the caller had not confirmed the claim"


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
    payments = select_applied(history.ledger + history.operator_ledger, "pay_offer")
    executed_keys.update(row["idempotency_key"] for row in payments)
    for action in list_actions(history):
        match action.statuses[-1:]:
            case [dialogue_pb2.ACTION_STATUS_SUCCEEDED]:
                is_consistent = action.key in applied_keys
            case [dialogue_pb2.ACTION_STATUS_REJECTED]:
                # A lookup has no effect, so its tool may give up before the answer.
                is_consistent = action.key not in applied_keys or action.tool.startswith("look_up_")
            case [dialogue_pb2.ACTION_STATUS_PARKED]:
                is_expected = action.tool != "pay_offer" or is_payout_expected(action, history)
                is_resolved = action.key in executed_keys or not is_expected
                # A payout that was later paid or refused no longer waits for an operator.
                is_settled = action.tool == "pay_offer" and (
                    action.key in applied_keys
                    or is_refused_in_later_call(action, history)
                    or is_refused_at_hang_up(action, history)
                )
                is_listed = action.action_id in parked_ids or (is_settled and not action.release)
                is_consistent = is_listed and is_resolved
            case [dialogue_pb2.ACTION_STATUS_REFUSED | dialogue_pb2.ACTION_STATUS_DUPLICATE]:
                is_consistent = action.release is None
            case [dialogue_pb2.ACTION_STATUS_WITHDRAWN]:
                is_consistent = action.release is None and not is_approval_forgotten(action)
            case _:
                is_consistent = False
        if not is_consistent:
            names = [dialogue_pb2.ActionStatus.Name(status) for status in action.statuses]
            yield f"{action.action_id}: {action.tool} is unfinished or contradicted: {names}"


def is_refused_at_hang_up(action: Action, history: History) -> bool:
    """Return whether the caller's last words withdrew `action`, and a later step refused it."""
    return action.call.words[-1].intent in WITHDRAWAL_INTENTS and any(
        other.call is action.call
        and other.key == action.key
        and other.step["record_index"] > action.step["record_index"]
        and dialogue_pb2.ACTION_STATUS_REFUSED in other.statuses
        for other in list_actions(history)
    )


def is_approval_forgotten(action: Action) -> bool:
    """An approved action that was interrupted must be decided again in its call, or parked."""
    later_steps = [
        step
        for step in action.call.get_records("step_committed")
        if step["record_index"] > action.step["record_index"]
    ]
    # The platform announces a payout once it is approved.
    was_approved = not action.consent or any("Paying" in step["reply"] for step in later_steps)
    return was_approved and not any(
        step["plan"].get("consent")
        or action.business_key in step["plan"]["withdrawn_keys"]
        or any(later["business_key"] == action.business_key for later in step["plan"]["actions"])
        for step in later_steps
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
            (r"claim is (open)", claim and "open"),
            (r"(\d+) pounds (?:has been|was) (?:already )?paid", payment.get("amount")),
            (r"reference is (\d+)", payment.get("reference")),
        ):
            for match in re.finditer(pattern, text):
                if match[1] != str(expected):
                    yield f"{call.call_id}: {match[0]!r} played, and the ledger has {expected}"
