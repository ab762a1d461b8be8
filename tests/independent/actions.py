"""Reads the actions in the call logs, and the requests that the ledger applied."""

import json
from collections.abc import Iterator
from dataclasses import dataclass

from history import Call, History, Json


@dataclass
class Action:
    call: Call
    step: Json
    action_id: str
    key: str
    business_key: str
    tool: str
    arguments: str
    release: Json | None
    # The record by which the executor may send it after the call.
    deferral: Json | None
    statuses: list[int]
    # The request for consent that the action belongs to.
    consent: Json | None


def list_actions(history: History) -> Iterator[Action]:
    for call in history.calls:
        releases = call.get_records("action_released")
        deferrals = call.get_records("execution_deferred")
        results = call.get_records("action_finished")
        for step in call.get_records("step_committed"):
            requests: list[tuple[Json, Json | None]] = [(a, None) for a in step["plan"]["actions"]]
            if request := step["plan"].get("consent"):
                requests.append((request["action"], request))
            for index, (action, consent) in enumerate(requests):
                record_id = {"turn": step["turn"], "step": step["step"], "index": index}
                action_id = f"{call.call_id}-{step['turn']}-{step['step']}-{index}"
                yield Action(
                    call,
                    step,
                    action_id,
                    action.get("idempotency_key") or action["business_key"] or action_id,
                    action["business_key"],
                    action["tool"],
                    action["arguments"],
                    next((release for release in releases if release["id"] == record_id), None),
                    next((record for record in deferrals if record["id"] == record_id), None),
                    [result["status"] for result in results if result["id"] == record_id],
                    consent,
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
